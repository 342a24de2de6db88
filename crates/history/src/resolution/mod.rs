//! Resolving conflicts.
//!
//! A resolution is one more commit of the merge, which descends from both sides. It amends their
//! writes or supersedes them, and no other commit changes. Whoever can run the merge can therefore
//! resolve it: add to the [`Resolution`], merge again with its commit, and repeat until no conflict
//! remains.

mod cascades;
mod causes;
mod children;
mod choice;
mod dependents;
mod effects;
mod equal_inserts;
mod equal_moves;
mod former_keys;
mod identities;
mod increments;
mod key_updates;
mod missed_actions;
mod moved_cells;
mod null_references;
mod obsolete;
mod origins;
mod parents;
mod permanent_moves;
mod postcondition;
mod recovered_rows;
mod repeated_increments;
mod reused_keys;
mod side_effects;
mod sides;
mod successors;
mod trials;
mod uncaused_actions;
mod unrelated_updates;
mod writes;

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, Row, RowId, SchemaVersion};
use serde::{Deserialize, Serialize};

use self::choice::Choice;
use self::postcondition::Scope;
use self::sides::SideWrite;
pub use self::writes::ResolvingWrites;
use crate::resolve::compaction;
pub use crate::resolve::{ConflictOrigin, Side};
use crate::{
    Amendment, AmendmentKind, Branch, Changeset, Commit, CommitContent, CommitId, Conflict,
    ConflictKind, Conflicted, History, MergeOutcome, MergeRequest, Result, RowDelta, RowWrite,
    Timeline,
};

/// A call of [`History::merge`] that found conflicts.
#[derive(Clone, Copy)]
pub struct ConflictedMerge<'a> {
    /// The history that merged.
    pub history: &'a History,
    /// The branch that the commits were merged into.
    pub branch: &'a Branch,
    /// The timeline of `branch`.
    pub timeline: &'a dyn Timeline,
    /// The incoming commits and upgrades.
    pub request: MergeRequest<'a>,
    /// The one of those commits that holds the resolution so far.
    pub resolving_commit: Option<CommitId>,
    /// Those that [`History::merge_and_separate`] added. They too descend from both sides.
    pub separating_commits: &'a [CommitId],
    /// [`crate::Conflicted::branch`] of the result.
    pub merged: &'a Branch,
    /// The side that the incoming commits belong to.
    pub incoming_side: Side,
    /// The branch that they come from. Without it, they cannot win against a delete or a change of
    /// key at a retired version.
    pub incoming_branch: Option<&'a Branch>,
    /// Whether uncommitted changes or other branches may descend from the incoming commits.
    pub has_unmerged_writes: bool,
    /// Whether another local or remote branch has one of our incoming commits.
    pub has_shared_commits: bool,
}

impl<'a> ConflictedMerge<'a> {
    /// Describes the merge of our commits in `request` that returned `conflicted`.
    pub fn new(
        history: &'a History,
        branch: &'a Branch,
        timeline: &'a dyn Timeline,
        request: MergeRequest<'a>,
        conflicted: &'a Conflicted,
    ) -> Self {
        Self {
            history,
            branch,
            timeline,
            request,
            resolving_commit: None,
            separating_commits: &[],
            merged: conflicted.branch.as_ref().unwrap_or(branch),
            incoming_side: Side::Ours,
            incoming_branch: None,
            has_unmerged_writes: false,
            has_shared_commits: false,
        }
    }

    fn get_side_branch(&self, side: Side) -> Option<&Branch> {
        if side == self.incoming_side { self.incoming_branch } else { Some(self.branch) }
    }

    /// Returns `row` of `version` as `side` has it, or `None` if that side's rows are not held. A
    /// side on an older version has the row that the migration makes of the merged older rows.
    pub fn find_side_row(
        &self,
        side: Side,
        version: SchemaVersion,
        row: &RowId,
    ) -> Result<Option<Option<Row>>> {
        let branch = self.get_side_branch(side);
        let Some(branch) = branch.filter(|it| version >= it.get_oldest_held_version()) else {
            return Ok(None);
        };
        if version > branch.get_version() {
            return self.history.get_base_row(self.merged, version, row).map(Some);
        }
        let rows = self.history.get_head_at(branch, version)?;
        Ok(Some(rows.get_row(self.history.get_nodes(), row.table, &row.key)?))
    }
}

impl History {
    /// Like [`History::merge`], and makes `winner` win every conflict with a further commit in the
    /// same entry. The incoming commits are [`Side::Ours`]. `header` has the other fields of that
    /// commit, with parents that cover both sides. Conflicts that `winner` cannot win are returned.
    pub fn merge_and_resolve(
        &self,
        branch: &Branch,
        timeline: &dyn Timeline,
        request: MergeRequest,
        header: &CommitContent,
        winner: Side,
    ) -> Result<MergeOutcome> {
        if self.uses_guard() {
            let options = crate::resolve::ResolveOptions {
                header,
                incoming_side: Side::Ours,
                incoming_branch: None,
                is_unattended: false,
            };
            let resolved =
                self.resolve_conflicts(branch, timeline, request, &options, |_| Some(winner))?;
            return Ok(resolved.outcome);
        }
        let (mut resolution, mut commit) = (Resolution::default(), None);
        loop {
            let commits = &[request.commits, commit.as_slice()].concat();
            let request = MergeRequest {
                commits,
                keeps_conflicted_rows: true,
                lists_all_conflicts: true,
                ..request
            };
            let outcome = self.merge(branch, timeline, request)?;
            let MergeOutcome::Conflicted(conflicted) = &outcome else { return Ok(outcome) };
            let merge = ConflictedMerge {
                resolving_commit: commit.as_ref().map(Commit::id),
                ..ConflictedMerge::new(self, branch, timeline, request, conflicted)
            };
            if !resolution.choose_side(&merge, &conflicted.conflicts, winner)? {
                return Ok(outcome);
            }
            let mut content = resolution.to_commit_content(header.clone());
            self.compact_amendments(merge.merged, &mut content.amendments)?;
            commit = Some(Commit::new(content));
        }
    }
}

/// The version, the commit, the row and the updated column of an amended write.
type AmendedPart = (SchemaVersion, CommitId, RowId, Option<ColumnId>);

/// A `moved` conflict that [`Side::Ours`] has won.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct WonMove {
    winners: Vec<AmendedPart>,
    losers: Vec<AmendedPart>,
}

/// The content of a resolving commit so far.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Resolution {
    /// The writes that supersede those of both sides.
    pub writes: ResolvingWrites,
    amendments: BTreeMap<AmendedPart, (AmendmentKind, RowDelta)>,
    accepted_consequences: BTreeSet<(SchemaVersion, RowId)>,
    /// The rows of the conflicts for which a side was chosen.
    decided_rows: BTreeSet<(SchemaVersion, RowId)>,
    won_moves: Vec<WonMove>,
    scope: Scope,
}

/// A [`Resolution`] in a stopped merge of format version 2.
#[derive(Deserialize)]
pub struct Version2Resolution {
    writes: ResolvingWrites,
    amendments: BTreeMap<AmendedPart, (AmendmentKind, RowDelta)>,
    accepted_consequences: BTreeSet<(SchemaVersion, RowId)>,
    decided_rows: BTreeSet<(SchemaVersion, RowId)>,
    won_moves: Vec<WonMove>,
}

impl From<Version2Resolution> for Resolution {
    fn from(old: Version2Resolution) -> Self {
        let Version2Resolution {
            writes,
            amendments,
            accepted_consequences,
            decided_rows,
            won_moves,
        } = old;
        let scope = Scope {
            named_rows: decided_rows.iter().map(|(version, row)| (row.clone(), *version)).collect(),
            assigned_rows: writes.list_rows().map(|(_, row)| row.clone()).collect(),
            ..Scope::default()
        };
        Self { writes, amendments, accepted_consequences, decided_rows, won_moves, scope }
    }
}

impl From<ResolvingWrites> for Resolution {
    fn from(writes: ResolvingWrites) -> Self {
        Self { writes, ..Self::default() }
    }
}

impl Resolution {
    /// Returns whether nothing has been resolved.
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
            && self.amendments.is_empty()
            && self.accepted_consequences.is_empty()
    }

    /// Returns whether `row` of `version` has been written, or a side has been chosen for it.
    pub fn contains(&self, version: SchemaVersion, row: &RowId) -> bool {
        self.writes.contains(version, row) || self.decided_rows.contains(&(version, row.clone()))
    }

    /// Records that the writes resolve `conflict`, although they may be to only some of its rows.
    pub fn record_decided_rows(&mut self, Conflict { version, rows, .. }: &Conflict) {
        self.decided_rows.extend(rows.iter().map(|row| (*version, row.clone())));
    }

    /// Returns the rows that the resolved conflicts have named.
    pub fn list_decided_rows(&self) -> impl Iterator<Item = &(SchemaVersion, RowId)> {
        self.decided_rows.iter()
    }

    /// Makes `winner` win `conflicts`, which are some or all of those of `merge`. Returns `false`,
    /// and changes nothing, if that is possible for none of them. Fails with
    /// [`crate::HistoryError::RefusedChoice`] if `ours` would give a row of the loser another parent.
    pub fn choose_side(
        &mut self,
        merge: &ConflictedMerge,
        conflicts: &[Conflict],
        winner: Side,
    ) -> Result<bool> {
        if conflicts.first().is_some_and(|conflict| conflict.kind == ConflictKind::Undone) {
            return self.accept_side_effects(merge, conflicts, winner);
        }
        self.add_choice(merge, conflicts, winner, false)
    }

    /// Makes the side that `merge` shows win `conflicts`, whose rows a user has written. The children
    /// of both sides refer to those rows.
    pub fn keep_written_rows(
        &mut self,
        merge: &ConflictedMerge,
        conflicts: &[Conflict],
    ) -> Result<()> {
        self.add_choice(merge, conflicts, merge.incoming_side.to_opposite(), true).map(drop)
    }

    fn add_choice(
        &mut self,
        merge: &ConflictedMerge,
        conflicts: &[Conflict],
        winner: Side,
        keeps_children: bool,
    ) -> Result<bool> {
        let Some(version) = conflicts.first().map(|it| it.version) else { return Ok(false) };
        let conflicts = conflicts.iter().map(|conflict| parents::add_parent_row(merge, conflict));
        let conflicts = &conflicts.collect::<Result<Vec<_>>>()?;
        let mut next = self.clone();
        Choice::run(merge, version, winner, |choice| {
            let choice = &choice.exclude_updates_without_move(conflicts)?;
            choice.resolve(&mut next, conflicts, keeps_children)?;
            let rows = conflicts.iter().filter_map(|conflict| conflict.rows.first());
            let mut inserted = rows.filter(|row| {
                let delta = next.writes.find_delta(version, row);
                matches!(delta, Some(RowDelta::Insert(_)))
                    && delta != self.writes.find_delta(version, row)
            });
            inserted.try_for_each(|row| choice.check_decided_key(self, row))
        })?;
        if next.writes == self.writes
            && next.amendments == self.amendments
            && next.accepted_consequences == self.accepted_consequences
        {
            return Ok(false);
        }
        if winner == Side::Theirs {
            next.restore_losers();
        }
        conflicts.iter().for_each(|conflict| next.record_decided_rows(conflict));
        *self = next;
        Ok(true)
    }

    /// Removes the confirmations at the retired `version`, whose writes nobody can retract any more.
    /// Returns whether there were any.
    pub fn remove_retired_confirmations(&mut self, version: SchemaVersion) -> bool {
        let amendment_count = self.amendments.len();
        self.amendments
            .retain(|part, (kind, _)| (part.0, *kind) != (version, AmendmentKind::Confirm));
        self.amendments.len() < amendment_count
    }

    fn amend_write(&mut self, kind: AmendmentKind, write: SideWrite) {
        self.amendments.insert(write.to_part(), (kind, write.delta));
    }

    /// Restores the writes that lost to a move which a later choice has retracted.
    fn restore_losers(&mut self) {
        self.won_moves.retain(|WonMove { winners, losers }| {
            let is_retracted =
                |part| matches!(self.amendments.get(part), Some((AmendmentKind::Retract, _)));
            let is_undone = !winners.is_empty() && winners.iter().all(is_retracted);
            if is_undone {
                losers.iter().for_each(|part| drop(self.amendments.remove(part)));
            }
            !is_undone
        });
    }

    /// Returns `header` with this resolution as its content. Its parents must cover both sides.
    pub fn to_commit_content(&self, header: CommitContent) -> CommitContent {
        let mut groups: BTreeMap<_, BTreeMap<RowId, RowWrite>> = BTreeMap::new();
        for ((version, target, row, _), (kind, delta)) in &self.amendments {
            let writes = groups.entry((*version, *target, *kind)).or_default();
            match (writes.get_mut(row).map(|write| &mut write.delta), delta) {
                (Some(RowDelta::Update(cells)), RowDelta::Update(more)) => {
                    cells.extend_from_slice(more)
                }
                _ => drop(
                    writes
                        .insert(row.clone(), RowWrite::from_delta(row.key.clone(), delta.clone())),
                ),
            }
        }
        let amendments = groups.into_iter().map(|((version, target, kind), writes)| Amendment {
            target,
            kind,
            writes: Changeset::from_rows(version, &writes),
        });
        let changesets = self.writes.to_changesets();
        let accepted_consequences = self.accepted_consequences.iter().cloned().collect();
        CommitContent {
            changesets,
            amendments: amendments.collect(),
            accepted_consequences,
            ..header
        }
    }
}
