//! Makes uncommitted changes apply once, although each copy of a clone can commit them.
//!
//! Saved edits get a random ID, which their commit lists among its `replaced_commits`. A log that has
//! one commit with that ID then recognizes another as a repetition. That needs no detection of the copy.
//! A copy that is detected also stashes the edits, so that its own writes form a separate commit. Those
//! writes never retract the inherited ones, because a retraction would not reach the commit of another copy.

use std::collections::HashMap;

use anabranch_base::Hasher;
use anabranch_history::{Changeset, Commit, CommitId, ReplacedCommit, RowDelta, TableWrites};
use anabranch_table::{MergeRule, Schema};

use super::workspace::WorkingSet;
use super::{CloneState, CloneStorage, Stores, Workspace};
use crate::Result;
use crate::commit_factory::CommitFactory;
use crate::uncommitted::{count_inherited_commits, stash_as_inherited};

impl WorkingSet {
    /// Gives the edited rows an ID that depends on the result of `get_seed`, unless they have one.
    pub(super) fn assign_edits_id<const N: usize>(&mut self, get_seed: impl FnOnce() -> [u8; N]) {
        if !self.tables.is_empty() && !self.replaced_commits.iter().any(|it| it.is_uncommitted()) {
            let id = CommitId(Hasher::with_domain("edits").update(&get_seed()).finalize());
            self.replaced_commits.push(ReplacedCommit::for_uncommitted_changes(id));
        }
    }

    /// Gives an ID to edits that an earlier release has saved. Every copy of `state` derives the same.
    pub(super) fn derive_edits_id(&mut self, state: &CloneState) {
        // The resolution of a stopped merge names the commit of the edits by its ID.
        if let (Some(object), None) = (state.working_set, &state.stopped_merge) {
            self.assign_edits_id(|| {
                Hasher::with_domain("seed").update(&state.id.0).update(&object.0).finalize()
            });
        }
    }

    /// Returns the originals of a commit that records the edits as `changeset`.
    pub(super) fn list_originals(
        &self,
        schema: &Schema,
        changeset: &Changeset,
    ) -> Vec<ReplacedCommit> {
        let mut originals = self.replaced_commits.clone();
        if originals.iter().any(|it| it.is_uncommitted()) && is_idempotent(schema, changeset) {
            originals.retain(|it| !it.is_uncommitted());
        }
        originals
    }
}

/// Returns whether two concurrent commits with `changeset` merge as one. Increments add up, and a second
/// insert can make another row or restore a deleted one.
fn is_idempotent(schema: &Schema, changeset: &Changeset) -> bool {
    changeset.tables.iter().all(|(id, writes)| {
        let (Some(table), TableWrites::Rows(writes)) = (schema.get_table(*id), writes) else {
            return false;
        };
        let is_sum =
            |id| table.get_column(id).is_some_and(|it| it.merge_rule == Some(MergeRule::Sum));
        writes.iter().all(|write| match &write.delta {
            RowDelta::Insert(_) => false,
            RowDelta::Update(cells) => !cells.iter().any(|cell| is_sum(cell.column)),
            RowDelta::Delete(_) => true,
        })
    })
}

/// Returns `state`, which may be that of a copy, with its uncommitted changes stashed and marked as inherited.
/// Edited rows that cannot apply twice stay as they are, unless they follow unmarked stashed commits.
pub(super) fn stash_inherited_edits(
    storage: &CloneStorage,
    stores: &Stores,
    state: &CloneState,
) -> Result<CloneState> {
    if state.working_set.is_none() || state.stopped_merge.is_some() {
        return Ok(state.clone());
    }
    let mut workspace = Workspace::load(stores.clone(), state.clone())?;
    let commits = workspace.get_working_set().get_stashed_commits();
    let has_unmarked_commits = count_inherited_commits(commits) < commits.len();
    if has_unmarked_commits || !workspace.get_working_set().tables.is_empty() {
        let mut stashed = workspace.clone();
        stash_as_inherited(&CommitFactory::new(storage.get_options()), &mut stashed)?;
        let commit = stashed.get_working_set().get_stashed_commits().last();
        if has_unmarked_commits || commit.is_some_and(|it| !it.replaced_commits.is_empty()) {
            workspace = stashed;
        } else {
            // A new ID keeps the later writes of two copies from counting as repetitions.
            workspace.edit_working_set().replaced_commits.retain(|it| !it.is_uncommitted());
        }
    }
    workspace.store_objects()?;
    Ok(workspace.state)
}

/// Returns whether `commit` records saved edits, and `other` has each of its writes. That is the case if
/// another copy has written further rows before it committed those edits.
pub(crate) fn are_inherited_edits_included(commit: &Commit, other: &Commit) -> bool {
    let [changeset] = &commit.changesets[..] else { return false };
    // The net writes of a squash can be those of one original, although it also undoes another.
    matches!(&commit.replaced_commits[..], [it] if it.is_uncommitted())
        && commit.amendments.is_empty()
        && other.changesets.iter().any(|it| includes_writes(it, changeset))
}

fn includes_writes(all: &Changeset, some: &Changeset) -> bool {
    let writes: HashMap<_, _> = all.list_row_writes().collect();
    all.version == some.version
        && some
            .tables
            .iter()
            .all(|it| matches!(it.1, TableWrites::Rows(_)) || all.tables.contains(it))
        && some.list_row_writes().all(|(row, write)| {
            writes.get(&row).is_some_and(|it| (&it.delta, it.kind) == (&write.delta, write.kind))
        })
}
