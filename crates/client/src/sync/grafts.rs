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

use crate::pending::PendingCommit;
use crate::{Error, Result};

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
/// it to the log of `branch`, so it is one of the remote's `resumption_indexes`.
///
/// After several restores, the clocks select among those: the entries of the backup were written
/// before the entries that `branch` holds, and the remote's other entries after the restore. They
/// decide alone only if the restore was made by a release that recorded no index.
pub(super) fn find_backup_end(
    remote: &RemoteLog,
    nodes: &NodeStore,
    branch: &Branch,
    max_index: u64,
) -> Result<EntryReference> {
    let mut branches = remote.client.get_database_status()?.branches.into_iter();
    let status = branches.find(|status| status.name == remote.branch_name);
    let resumption_indexes = status.map(|status| status.resumption_indexes).unwrap_or_default();
    let time = branch.get_entry(nodes, branch.find_first_held_index(nodes)?.max(max_index))?.time;
    let (mut older, mut newer) = (0, max_index + 1);
    while newer - older > 1 {
        let middle = u64::midpoint(older, newer);
        let entries = remote.fetch_entries(middle, middle)?;
        *(if entries.iter().all(|it| it.time <= time) { &mut older } else { &mut newer }) = middle;
    }
    let index = resumption_indexes.into_iter().rfind(|index| *index <= older).unwrap_or(older);
    Ok(remote.fetch_entry_reference(index)?)
}

/// Returns a graft for each of `lost_parents`. They form one sequence, which keeps the ancestors of
/// their descendants compact. Only a lost entry is known to descend from `backup_end`. Each
/// graft has `loss_time`, the time of an entry that was written after the lost commits and lost too.
pub(super) fn create_grafts(
    mut lost_parents: Vec<Parent>,
    backup_end: EntryReference,
    loss_time: i64,
) -> Vec<Commit> {
    let is_entry = |parent: &Parent| matches!(parent, Parent::Entry(_));
    lost_parents.sort_by_key(is_entry);
    let mut grafts = Vec::new();
    for lost in &lost_parents {
        let base = is_entry(lost).then_some(Parent::Entry(backup_end));
        grafts.push(Commit::new(CommitContent {
            kind: CommitKind::Graft { missing: lost.get_id() },
            parents: base.into_iter().chain(grafts.last().map(Commit::to_parent)).collect(),
            time: loss_time,
            ..CommitContent::default()
        }));
    }
    grafts
}

/// Returns the last entry that `branch` and the `remote` log both have, which has at most `max_index`.
/// Fails with [`HistoryError::EntryNotHeld`] if `branch` does not reach back to it.
pub(super) fn find_common_entry(
    remote: &RemoteLog,
    nodes: &NodeStore,
    branch: &Branch,
    max_index: u64,
) -> Result<EntryReference> {
    let is_common = |index: u64| -> Result<bool> {
        Ok(index == 0 || branch.contains_entry(nodes, &remote.fetch_entry_reference(index)?)?)
    };
    // The logs usually differ near their ends, and the clone may hold nothing older.
    let mut different = max_index + 1;
    let first_known = branch.find_first_held_index(nodes)? - 1;
    let (mut common, mut step) = (different - 1, 1);
    while !is_common(common)? {
        different = common;
        let limit = if common > first_known { first_known } else { 0 };
        (common, step) = (common.saturating_sub(step).max(limit), step * 2);
    }
    while different - common > 1 {
        let middle = common.midpoint(different);
        *(if is_common(middle)? { &mut common } else { &mut different }) = middle;
    }
    Ok(branch.find_entry_reference(nodes, common)?.unwrap_or_default())
}

/// Like [`find_common_entry`], but returns `None` unless the entries that `branch` holds show it.
pub(super) fn find_held_common_entry(
    remote: &RemoteLog,
    nodes: &NodeStore,
    branch: &Branch,
    max_index: u64,
) -> Result<Option<EntryReference>> {
    let first_known = branch.find_first_held_index(nodes)? - 1;
    match find_common_entry(remote, nodes, branch, max_index) {
        Err(Error::History(HistoryError::EntryNotHeld(_))) => Ok(None),
        result => result.map(|entry| Some(entry).filter(|entry| entry.index >= first_known)),
    }
}
