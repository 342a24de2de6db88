//! Resolutions and reverts. Each adds one commit of amendments, and no other commit changes.
//!
//! A resolution *restores* keys and cells: it discards what the losing side did to them, and confirms
//! what the winning side did. Its commit descends from both sides. Whoever can run the merge can
//! therefore resolve it: add to the [`Resolution`], merge again with its commit, and repeat until no
//! conflict remains. Each round discards at least one write, so the repetition ends.

mod causes;
mod choice;
mod compaction;
mod dependents;
mod duplicates;
mod flatten;
mod origins;
mod plain;
mod reconciliation;
mod recovery;
mod recovery_order;
mod restore;
mod revert;
mod rounds;
mod separation;
mod sides;
mod statements;
mod superseded;
mod trials;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{Row, RowId, SchemaVersion};
use serde::{Deserialize, Serialize};

use self::duplicates::Moves;
pub use self::duplicates::compute_copy_identity;
pub use self::origins::ConflictOrigin;
pub use self::plain::{LateResolution, PushPolicy};
use self::restore::{Restore, list_amendments};
pub use self::rounds::{ResolveOptions, ResolvedMerge};
pub use self::separation::SeparationOptions;
use self::sides::Sides;
pub use self::statements::{AssignedCell, ExpectedParent};
use crate::{
    Branch, CommitContent, CommitId, Conflict, Conflicted, History, MergeRequest, Result, Timeline,
    WriteId, WriteTarget,
};

/// One side of a conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Side {
    /// The clone's current branch and its uncommitted changes.
    Ours,
    /// The remote, or the branch that is being merged.
    Theirs,
}

impl Side {
    /// Returns the other side.
    pub fn to_opposite(self) -> Self {
        match self {
            Self::Ours => Self::Theirs,
            Self::Theirs => Self::Ours,
        }
    }
}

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
    /// Those that hold a user's statements, and the choices before them. They descend from both
    /// sides, but count as [`Side::Ours`].
    pub parts: &'a [CommitId],
    /// No write of an older version is amended, because no remote would accept that.
    pub oldest_live_version: SchemaVersion,
    /// [`Conflicted::branch`] of the result.
    pub merged: &'a Branch,
    /// The side that the incoming commits belong to.
    pub incoming_side: Side,
    /// The branch that they come from.
    pub incoming_branch: Option<&'a Branch>,
    /// Without that branch, the position below which it has pulled every commit.
    pub pulled_position: u64,
    /// Whether a choice may merge amendments of older versions to learn if it can do without them.
    pub allows_late_trials: bool,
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
            parts: &[],
            oldest_live_version: branch.get_first_live_version(),
            merged: conflicted.branch.as_ref().unwrap_or(branch),
            incoming_side: Side::Ours,
            incoming_branch: None,
            pulled_position: 0,
            allows_late_trials: true,
        }
    }

    /// Returns `row` of `version` as `side` has it, or `None` if that side's rows are not held. A
    /// side on an older version has the row that the migration makes of the merged older rows.
    pub fn find_side_row(
        &self,
        side: Side,
        version: SchemaVersion,
        row: &RowId,
    ) -> Result<Option<Option<Row>>> {
        let branch =
            if side == self.incoming_side { self.incoming_branch } else { Some(self.branch) };
        let Some(branch) = branch.filter(|it| version >= it.get_oldest_held_version()) else {
            return Ok(None);
        };
        if version > branch.get_version() {
            return self.history.get_base_row(self.merged, version, row).map(Some);
        }
        let rows = self.history.get_head_at(branch, version)?;
        Ok(Some(rows.get_row(self.history.get_nodes(), row.table, &row.key)?))
    }

    /// Returns whether the sides disagree on whether a write to a cause of `conflict` is in effect.
    pub fn is_disputed(&self, conflict: &Conflict) -> Result<bool> {
        Sides::run(self, |sides| {
            for target in conflict.causes.iter().filter(|it| sides.is_amendable(it.version)) {
                if sides.read_target(target)?.is_disputed() {
                    return Ok(true);
                }
            }
            Ok(false)
        })
    }
}

/// The writes that a resolution or a revert has decided on.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WriteReport {
    /// The writes that are no longer in effect.
    pub discarded: Vec<WriteId>,
    /// The writes that have won a conflict, or that are in effect again.
    pub kept: Vec<WriteId>,
    /// The writes that a revert has left as they are, because they were not in effect.
    pub skipped: Vec<WriteId>,
    /// The rows that a migration drops or changes because a late write has won.
    pub accepted_losses: Vec<(SchemaVersion, RowId)>,
}

/// The choices of one merge so far.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Resolution {
    restores: BTreeMap<WriteTarget, Restore>,
    /// The number of operation indexes that `restores` have taken.
    operation_count: u32,
    moves: Moves,
    accepted_consequences: BTreeSet<(SchemaVersion, RowId)>,
    /// The rows of the conflicts for which a side was chosen.
    decided_rows: BTreeSet<(SchemaVersion, RowId)>,
}

impl Resolution {
    /// Returns whether nothing has been resolved.
    pub fn is_empty(&self) -> bool {
        self.restores.is_empty() && self.moves.is_empty() && self.accepted_consequences.is_empty()
    }

    /// Returns whether a side has been chosen for a conflict that names `row` of `version`.
    pub fn contains(&self, version: SchemaVersion, row: &RowId) -> bool {
        self.decided_rows.contains(&(version, row.clone()))
    }

    /// Returns the writes that were in effect on only one side, and that the choices have decided on.
    pub fn create_report(&self) -> WriteReport {
        let accepted_losses = self.accepted_consequences.iter().cloned().collect();
        let mut report = WriteReport { accepted_losses, ..WriteReport::default() };
        self.restores
            .iter()
            .for_each(|(target, restore)| restore.add_to_report(target, &mut report));
        report
    }

    /// Returns `header` with this resolution as its content. Its parents must cover both sides.
    pub fn to_commit_content(&self, header: CommitContent) -> CommitContent {
        let (mut restores, mut changesets) = (Cow::Borrowed(&self.restores), Vec::new());
        if !self.moves.is_empty() {
            changesets = self.moves.add_to_restores(restores.to_mut(), self.operation_count);
        }
        CommitContent {
            changesets,
            amendments: list_amendments(&restores),
            accepted_consequences: self.accepted_consequences.iter().cloned().collect(),
            ..header
        }
    }
}
