//! Recovery from a clone whose log does not reach back to the backup that the remote was restored from.
//!
//! The clone's oldest commits then name parents that neither side has. A graft substitutes for each
//! of those, so the commits are pushed with their own IDs. A clone with a longer log can deliver the
//! rest at any later time, and no commit applies twice.

use std::collections::HashSet;

use anabranch_history::{
    Branch, Commit, CommitContent, CommitKind, EntryReference, HistoryError, Parent,
};
use anabranch_mirror::RemoteLog;
use anabranch_tree::NodeStore;
use itertools::Itertools;

use crate::Result;
use crate::pending::PendingCommit;

/// Returns the index of the last entry that `branch` lacks, or whose trees it lacks.
pub(super) fn find_last_absent_index(nodes: &NodeStore, branch: &Branch) -> Result<u64> {
    match branch.read_history(nodes, branch.get_tip().index)?.find_map(|entry| entry.err()) {
        Some(HistoryError::EntryNotHeld(index)) => Ok(index),
        Some(error) => Err(error.into()),
        None => Ok(0),
    }
}

/// Returns the parents of `pending` that are not among them.
pub(super) fn list_outside_parents(pending: &[PendingCommit]) -> Vec<Parent> {
    let ids: HashSet<_> = pending.iter().map(|pending| pending.commit.id()).collect();
    let parents = pending.iter().flat_map(|pending| pending.commit.parents.iter().copied());
    parents.filter(|parent| !ids.contains(&parent.get_id())).unique_by(Parent::get_id).collect()
}

/// Returns the last entry of the backup, given that its index is at most `max_index`. No hash links
/// it to the log of `branch`. But the entries of the backup were written before the entries that
/// `branch` holds, and the remote's other entries after the restore.
pub(super) fn find_backup_end(
    remote: &RemoteLog,
    nodes: &NodeStore,
    branch: &Branch,
    max_index: u64,
) -> Result<EntryReference> {
    let time = branch.get_entry(nodes, branch.find_first_held_index(nodes)?.max(max_index))?.time;
    let (mut older, mut newer) = (0, max_index + 1);
    while newer - older > 1 {
        let middle = u64::midpoint(older, newer);
        let entries = remote.fetch_entries(middle, middle)?;
        *(if entries.iter().all(|it| it.time <= time) { &mut older } else { &mut newer }) = middle;
    }
    Ok(remote.fetch_entry_reference(older)?)
}

/// Returns a graft for each of `lost_parents`. They form one sequence, which keeps the ancestors of
/// their descendants compact. Only a lost entry is known to descend from `backup_end`.
pub(super) fn create_grafts(
    mut lost_parents: Vec<Parent>,
    backup_end: EntryReference,
) -> Vec<Commit> {
    let is_entry = |parent: &Parent| matches!(parent, Parent::Entry(_));
    lost_parents.sort_by_key(is_entry);
    let mut grafts = Vec::new();
    for lost in &lost_parents {
        let base = is_entry(lost).then_some(Parent::Entry(backup_end));
        grafts.push(Commit::new(CommitContent {
            kind: CommitKind::Graft { missing: lost.get_id() },
            parents: base.into_iter().chain(grafts.last().map(Commit::to_parent)).collect(),
            ..CommitContent::default()
        }));
    }
    grafts
}
