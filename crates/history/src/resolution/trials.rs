//! Finds the cells that cause a conflict which names only their rows.
//!
//! A migration can fail or drop a row because of any cell, through any chain of statements and later
//! migrations. So the merge itself is repeated with some of the losing updates undone.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, TableId};
use itertools::Itertools;

use super::choice::Choice;
use super::sides::SideWrite;
use super::{ConflictedMerge, Resolution};
use crate::{
    Commit, CommitContent, Conflict, ConflictKind, MergeOutcome, MergeRequest, Parent, Result,
};

type TableColumn = (TableId, ColumnId);

/// The updates of the losing side among which the cause of one conflict is sought.
struct Candidates<'a> {
    conflict: &'a Conflict,
    updates: BTreeMap<TableColumn, Vec<SideWrite>>,
}

/// The result of the search for one conflict.
pub(super) enum Cause {
    /// Undoing these updates removes the conflict, and each of their columns is needed for that.
    Updates(Vec<SideWrite>),
    /// The row has one losing write, or the conflict remains without the losing updates.
    Row,
    /// The merge does not have the conflict, so only the remote can find it.
    Unknown,
}

impl Choice<'_> {
    /// Returns whether the columns of `conflict` do not tell which cells of its rows cause it.
    pub fn needs_trials(conflict: &Conflict) -> bool {
        conflict.kind == ConflictKind::Migration
            || (conflict.kind == ConflictKind::Check && conflict.columns.is_empty())
    }

    /// Returns the cause of each of `conflicts` among the losing side's writes to its rows.
    pub fn find_causes_by_trials(&self, conflicts: &[&Conflict]) -> Result<Vec<Cause>> {
        let mut causes = Vec::from_iter(conflicts.iter().map(|_| Cause::Row));
        let mut open = BTreeMap::new();
        for (index, &conflict) in conflicts.iter().enumerate() {
            let whole_rows = Conflict { columns: Vec::new(), ..conflict.clone() };
            let writes = self.list_conflicting_writes(self.winner.to_opposite(), &whole_rows)?;
            let (write_count, mut updates) = (writes.len(), BTreeMap::<_, Vec<_>>::new());
            for write in writes {
                if let (_, _, row, Some(column)) = write.to_part() {
                    updates.entry((row.table, column)).or_default().push(write);
                }
            }
            if write_count > 1 && !updates.is_empty() {
                open.insert(index, Candidates { conflict, updates });
            }
        }
        let reproduced = self.list_remaining(&open, |_| false)?;
        for (index, _) in open.extract_if(.., |index, _| !reproduced.contains(index)) {
            causes[index] = Cause::Unknown;
        }
        let remaining = self.list_remaining(&open, |_| true)?;
        open.retain(|index, _| !remaining.contains(index));
        let columns: BTreeSet<_> =
            open.values().flat_map(|it| it.updates.keys()).copied().collect();
        for column in columns {
            let remaining = self.list_remaining(&open, |other| other != column)?;
            for (index, Candidates { updates, .. }) in &mut open {
                if !remaining.contains(index) && updates.len() > 1 {
                    updates.remove(&column);
                }
            }
        }
        for (index, Candidates { updates, .. }) in open {
            causes[index] = Cause::Updates(updates.into_values().flatten().collect());
        }
        Ok(causes)
    }

    /// Like [`Self::list_remaining_conflicts`], for the candidates of the columns that `is_undone` accepts.
    fn list_remaining(
        &self,
        open: &BTreeMap<usize, Candidates>,
        is_undone: impl Fn(TableColumn) -> bool,
    ) -> Result<BTreeSet<usize>> {
        let updates = open.values().flat_map(|it| &it.updates).filter(|it| is_undone(*it.0));
        self.list_remaining_conflicts(
            &Vec::from_iter(open.iter().map(|(index, it)| (*index, it.conflict))),
            updates.flat_map(|(_, writes)| writes),
            |_, _| true,
        )
    }

    /// Merges without the `undone` writes. Returns the indexes of the `open` conflicts that remain, or
    /// that another conflict may hide. `is_same` tells whether two conflicts of one row are the same.
    pub fn list_remaining_conflicts<'w>(
        &self,
        open: &[(usize, &Conflict)],
        undone: impl Iterator<Item = &'w SideWrite>,
        is_same: impl Fn(&Conflict, &Conflict) -> bool,
    ) -> Result<BTreeSet<usize>> {
        let Some((_, first)) = open.first() else { return Ok(BTreeSet::new()) };
        let mut trial = Resolution::default();
        trial.amendments.extend(undone.map(|it| (it.to_part(), (it.undo, it.delta.clone()))));
        let mut conflicts = merge_trial(self.merge, &trial)?;
        conflicts.retain(|it| it.version <= self.version);
        let is_hidden = conflicts.iter().any(|it| match first.kind {
            _ if it.version < self.version => true,
            ConflictKind::Migration => it.kind != ConflictKind::Migration,
            _ => false,
        });
        let by_row = conflicts.iter().into_group_map_by(|it| it.rows.first());
        let remains = |conflict: &Conflict| {
            let others = conflict.rows.iter().filter_map(|row| by_row.get(&Some(row)));
            is_hidden || others.flatten().any(|other| is_same(conflict, other))
        };
        Ok(open.iter().filter(|(_, it)| remains(it)).map(|(index, _)| *index).collect())
    }
}

/// Returns the conflicts of `merge` with a further commit that has the amendments of `trial`.
fn merge_trial(merge: &ConflictedMerge, trial: &Resolution) -> Result<Vec<Conflict>> {
    let ConflictedMerge { history, branch, timeline, request, merged, .. } = *merge;
    let schemas = request.commits.iter().map(|it| (it.get_required_version(), it.chain_hash));
    let own_schema = (branch.get_version(), branch.get_chain_hash());
    let (schema_version, chain_hash) =
        schemas.chain([own_schema]).max_by_key(|(version, _)| *version).unwrap_or(own_schema);
    let covered: BTreeSet<_> =
        request.commits.iter().flat_map(|it| &it.parents).map(Parent::get_id).collect();
    let tips = request.commits.iter().filter(|it| !covered.contains(&it.id()));
    let parents = [Parent::Entry(branch.get_tip())].into_iter().chain(tips.map(Commit::to_parent));
    let header = CommitContent {
        parents: parents.collect(),
        schema_version,
        chain_hash,
        ..Default::default()
    };
    let mut content = trial.to_commit_content(header);
    history.compact_amendments(merged, &mut content.amendments)?;
    let commits = &[request.commits, &[Commit::new(content)]].concat();
    let request =
        MergeRequest { commits, checks_late_commits: true, lists_all_conflicts: true, ..request };
    Ok(match history.merge(branch, timeline, request)? {
        MergeOutcome::Conflicted(conflicted) => conflicted.conflicts,
        MergeOutcome::Merged(_) | MergeOutcome::Unchanged => Vec::new(),
    })
}
