//! Tells which side of a merge has made or amended a write.
//!
//! Both sides have every commit below the greatest prefix of the incoming commits' ancestors, so no
//! lookup reads earlier records, except for a write that a later commit amends.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use anabranch_table::{RowId, SchemaVersion};
use itertools::Itertools;

use super::{ConflictedMerge, Side};
use crate::history::get_table;
use crate::merge::{KeyHistory, TargetHistory, WriteReader, index_commits, visit_entries};
use crate::stamp::{Stamp, find_heads};
use crate::{Commit, CommitId, Entry, Operation, Result, WriteTarget};

/// The cache of key histories is cleared when it has this many.
const MAX_CACHED_KEY_COUNT: usize = 4096;

/// The operations of one commit, by each of their targets.
type OperationIndex = HashMap<WriteTarget, Arc<Operation>>;

/// Attributes commits to the sides of one merge, and reads their writes.
pub(super) struct Sides<'a> {
    pub merge: &'a ConflictedMerge<'a>,
    pub writes: WriteReader<'a>,
    pub incoming: &'a Entry,
    /// The commits of the incoming side that have no descendant on that side.
    incoming_tips: Vec<Stamp>,
    /// The incoming side has pulled the commits below this position, perhaps after its own last one.
    pulled_position: u64,
    /// The resolving commit, and the parts in which it is pushed.
    resolving_ids: BTreeSet<CommitId>,
    /// Both sides have every commit below this position.
    pub first_position: u64,
    keys: RefCell<HashMap<(SchemaVersion, RowId), Arc<KeyHistory>>>,
    operations: RefCell<HashMap<CommitId, OperationIndex>>,
}

impl Sides<'_> {
    /// Calls `operation` with the sides of `merge`.
    pub fn run<T>(
        merge: &ConflictedMerge,
        operation: impl FnOnce(&Sides) -> Result<T>,
    ) -> Result<T> {
        Self::run_with_window(merge, false, operation)
    }

    /// Like [`Self::run`]. With `reads_pulled_writes`, the lookups also return the writes that both sides have,
    /// but that one of the incoming commits lacks.
    pub fn run_with_window<T>(
        merge: &ConflictedMerge,
        reads_pulled_writes: bool,
        operation: impl FnOnce(&Sides) -> Result<T>,
    ) -> Result<T> {
        let ConflictedMerge { history, branch, timeline, request, parts, .. } = *merge;
        let (mut reader, incoming) = index_commits(history, branch, timeline, request)?;
        reader.load_recovery_grafts(&incoming)?;
        let commits = incoming.commits.iter().map(|accepted| &accepted.commit);
        let resolving = commits.clone().rfind(|it| Some(it.id()) == merge.resolving_commit);
        let pushed_parts = commits.filter(|it| {
            resolving.is_some_and(|whole| it.is_resolution_part() && it.nonce == whole.nonce)
                && !parts.contains(&it.id())
        });
        let resolving_ids: BTreeSet<_> = pushed_parts.chain(resolving).map(Commit::id).collect();
        let stamps = incoming.list_stamped_commits().map(|(stamp, _)| stamp);
        let stamps = stamps.filter(|it| !resolving_ids.contains(&it.id) && !parts.contains(&it.id));
        let stamps = stamps.collect_vec();
        let incoming_tips = find_heads(stamps.iter(), |it| it).into_iter().cloned().collect_vec();
        let prefix = match reads_pulled_writes {
            true => incoming.commits.iter().map(|it| it.ancestors.get_prefix()).min(),
            false => incoming_tips.iter().map(|tip| tip.ancestors.get_prefix()).max(),
        };
        operation(&Sides {
            merge,
            writes: WriteReader { history, branch: merge.merged, reader: &reader },
            incoming: &incoming,
            incoming_tips,
            pulled_position: find_pulled_position(merge)?,
            resolving_ids,
            first_position: prefix.unwrap_or(u64::MAX).min(branch.end_position),
            keys: RefCell::default(),
            operations: RefCell::default(),
        })
    }

    /// Returns whether `stamp` is the resolving commit or a part of it.
    pub fn is_resolving(&self, stamp: &Stamp) -> bool {
        self.resolving_ids.contains(&stamp.id)
    }

    /// Returns whether `stamp` is one of [`ConflictedMerge::parts`].
    pub fn is_part(&self, stamp: &Stamp) -> bool {
        self.merge.parts.contains(&stamp.id)
    }

    /// Returns the side that alone has the commit `stamp`.
    pub fn find_side(&self, stamp: &Stamp) -> Option<Side> {
        let incoming_side = self.merge.incoming_side;
        if stamp.position < self.merge.branch.end_position {
            let is_common = stamp.position < self.pulled_position
                || self.incoming_tips.iter().any(|tip| tip.descends_from(stamp));
            return (!is_common).then_some(incoming_side.to_opposite());
        }
        let side = if self.is_part(stamp) { Side::Ours } else { incoming_side };
        (!self.is_resolving(stamp)).then_some(side)
    }

    /// Returns whether `side` has the commit `stamp`.
    pub fn has_commit(&self, side: Side, stamp: &Stamp) -> bool {
        !self.is_resolving(stamp) && self.find_side(stamp) != Some(side.to_opposite())
    }

    pub fn get_oldest_amendable_version(&self) -> SchemaVersion {
        self.merge.oldest_live_version.max(self.merge.branch.first_live_version)
    }

    /// Returns whether an amendment of a write at `version` can be delivered.
    pub fn is_amendable(&self, version: SchemaVersion) -> bool {
        version >= self.get_oldest_amendable_version()
    }

    /// Returns the writes to `row` and its cells on which the sides can differ.
    pub fn read_key(&self, version: SchemaVersion, row: &RowId) -> Result<Arc<KeyHistory>> {
        let (mut keys, id) = (self.keys.borrow_mut(), (version, row.clone()));
        if let Some(key) = keys.get(&id) {
            return Ok(Arc::clone(key));
        }
        if keys.len() >= MAX_CACHED_KEY_COUNT {
            keys.clear();
        }
        let key = self.writes.read_key(version, row, self.first_position)?;
        keys.insert(id, Arc::clone(&key));
        Ok(key)
    }

    /// Like [`Self::read_key`], for one key or cell.
    pub fn read_target(&self, target: &WriteTarget) -> Result<TargetHistory> {
        let schema = self.merge.history.get_schema(self.merge.merged, target.version)?;
        let table = get_table(&schema, target.row.table)?;
        Ok(self.read_key(target.version, &target.row)?.select_target(table, target.column))
    }

    /// Returns the commits of `side` alone that write or amend the target of `history`, oldest first.
    pub fn list_exclusive<'h>(&self, side: Side, history: &'h TargetHistory) -> Vec<&'h Stamp> {
        let amending = history.list_amended().flat_map(|it| it.get_amendments()).map(|it| &it.0);
        let stamps = history.list_writes().map(|write| &write.stamp).chain(amending);
        let stamps = stamps.filter(|stamp| self.find_side(stamp) == Some(side));
        stamps.sorted_by_key(|it| it.position).dedup_by(|a, b| a.position == b.position).collect()
    }

    /// Returns the operation to which the write or the amendment of `target` by the commit `stamp`
    /// belongs, if that has further targets.
    pub fn find_operation(
        &self,
        stamp: &Stamp,
        target: &WriteTarget,
    ) -> Result<Option<Arc<Operation>>> {
        let mut operations = self.operations.borrow_mut();
        if let Some(index) = operations.get(&stamp.id) {
            return Ok(index.get(target).cloned());
        }
        let commit = self.read_commit(stamp)?;
        let listed = self.merge.history.list_operations(self.merge.merged, &commit)?;
        let index = operations.entry(stamp.id).or_default();
        for operation in listed.into_iter().map(Arc::new) {
            index.extend(operation.targets.iter().map(|it| (it.clone(), operation.clone())));
        }
        Ok(index.get(target).cloned())
    }

    pub fn read_commit(&self, stamp: &Stamp) -> Result<Commit> {
        let ConflictedMerge { history, branch, .. } = *self.merge;
        match stamp.position.checked_sub(branch.end_position) {
            Some(index) => Ok(self.incoming.commits[index as usize].commit.clone()),
            None => branch.get_commit_at(history.get_nodes(), stamp.position),
        }
    }

    /// Returns the commits of `side` alone, newest first. For the side of the branch, this reads every
    /// entry that the incoming side lacks.
    pub fn list_commits(&self, side: Side) -> Result<Vec<(Stamp, Commit)>> {
        let mut commits = Vec::new();
        let mut add_entry = |entry: &Entry| {
            let stamped = entry.list_stamped_commits();
            let exclusive = stamped.filter(|(stamp, _)| self.find_side(stamp) == Some(side));
            commits.extend(exclusive.map(|(stamp, commit)| (stamp, commit.clone())));
        };
        add_entry(self.incoming);
        if side != self.merge.incoming_side {
            let nodes = self.merge.history.get_nodes();
            visit_entries(nodes, self.merge.branch, self.first_position, add_entry)?;
        }
        commits.sort_by_key(|(stamp, _)| std::cmp::Reverse(stamp.position));
        Ok(commits)
    }
}

/// Returns the position after the last entry that the logs of both sides have, as far as they hold it.
fn find_pulled_position(merge: &ConflictedMerge) -> Result<u64> {
    let Some(incoming) = merge.incoming_branch else { return Ok(merge.pulled_position) };
    let (nodes, branch) = (merge.history.get_nodes(), merge.branch);
    let (mut low, mut high, mut position) = (0, branch.tip.index.min(incoming.tip.index) + 1, 0);
    // That entry is usually near the end, and a lazy clone fetches each older one that is read.
    let mut distance = 1_u64;
    while low < high {
        let index = low.midpoint(high).max(high.saturating_sub(distance));
        distance = distance.saturating_mul(2);
        match [branch, incoming].map(|log| log.find_entry_end(nodes, index)) {
            [Err(crate::HistoryError::EntryNotHeld(_)), _]
            | [_, Err(crate::HistoryError::EntryNotHeld(_))] => low = index + 1,
            [end, other] => match (end?, other?) {
                (Some(end), Some(other)) if end == other => (low, position) = (index + 1, end.1),
                _ => high = index,
            },
        }
    }
    Ok(position)
}
