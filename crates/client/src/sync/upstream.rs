//! Attaches a local branch to a remote branch that it has not been exchanging commits with.
//!
//! All logs start from the same empty entry, so any two have a common prefix. The local entries
//! after it are delivered like unpushed commits. That one mechanism serves a first push, a new
//! branch, a second remote, and a remote that was restored from an older backup.

mod branch_creation;
mod branch_identity;

use anabranch_base::ErrorCode;
use anabranch_history::{EntryReference, HistoryError, Parent};
use anabranch_mirror::{Downloader, MissingHistory};
use anabranch_protocol::{DEFAULT_BRANCH, PushStatus, SyncReply, SyncRequest};
use anabranch_table::SchemaVersion;
use anabranch_tree::{Direction, Tree};

use self::branch_creation::create_remote_branch;
use self::branch_identity::{
    create_unlinked_error, is_unidentified, require_no_other_commits, require_same_id,
};
use super::exchange::{Exchange, StepResult};
use super::grafts::{
    create_grafts, find_backup_end, find_common_entry, find_held_common_entry,
    find_last_absent_index, list_outside_parents,
};
use super::lost_migrations::check_lost_migrations;
use crate::merging::widen_branch;
use crate::pending::list_pending_commits;
use crate::remote::create_version_error;
use crate::revisions::{RECOVERY_BRANCH, record_pushed_commits};
use crate::storage::{PushProgress, is_data_loss};
use crate::{Error, Result};

/// Why a branch is attached.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Attachment {
    Pull,
    /// The database and the branch are created if they do not exist.
    Push,
    /// Like `Push`, and the common prefix is searched even for the branch's own upstream.
    Recover,
    /// Like `Pull`, and the common prefix is searched even for the branch's own upstream.
    Rewind,
}

/// Makes the remote branch the upstream. Returns whether its log is empty, as far as is known.
/// Only the first request, which waits for an unavailable remote, runs without the clone's lock.
pub(super) fn attach_upstream(exchange: &mut Exchange, attachment: Attachment) -> StepResult<bool> {
    let state = &exchange.update.state.branch;
    if state.upstream.as_ref() == Some(&exchange.remote.upstream)
        && matches!(attachment, Attachment::Pull | Attachment::Push)
    {
        return Ok(state.published.index == 0 && state.progress.upstream_version.0 == 0);
    }
    let (state, head) = (state.clone(), exchange.update.get_head().clone());
    let reply = exchange.call_remote(|remote, stores| match remote.request_status(stores) {
        Err(error)
            if error.get_code() == ErrorCode::NotFound
                && matches!(attachment, Attachment::Push | Attachment::Recover) =>
        {
            create_remote_branch(remote, stores, &state, &head, attachment)
        }
        reply => reply,
    })?;
    let is_identified =
        attachment != Attachment::Recover || require_same_id(exchange, reply.branch_id)?;
    let (mut missing, mut is_grafted) = (MissingHistory::default(), false);
    let index = loop {
        match find_common_index(exchange, reply.tip) {
            Ok(index) => break index,
            Err(error) => error.record_missing_history(&mut missing)?,
        }
        match widen_branch(exchange.update, exchange.connections, missing) {
            Err(error)
                if attachment == Attachment::Recover
                    && matches!(
                        error.get_code(),
                        ErrorCode::HistoryMismatch | ErrorCode::Missing
                    ) =>
            {
                if !retain_lost_trees(exchange, reply.tip)? {
                    is_grafted = true;
                    break graft_log(exchange, &reply)?;
                }
                missing = MissingHistory::default();
            }
            result => result?,
        }
    };
    if !is_identified && !is_grafted {
        require_no_other_commits(exchange, index, reply.tip.index)?;
    }
    let version = SchemaVersion(reply.chain.len() as u32);
    if !is_grafted {
        check_lost_migrations(exchange, attachment, index, version)?;
    }
    let (head, old_state) =
        (exchange.update.get_head().clone(), exchange.update.state.branch.clone());
    record_pushed_commits(exchange.update, &head, &old_state)?;
    let (mut position, mut commit_count) = (head.get_end_position(), head.get_commit_count());
    for entry in head.read_entries(
        exchange.update.stores.get_nodes(),
        index + 1..=u64::MAX,
        Direction::Backward,
    )? {
        let entry = entry?;
        position = entry.first_position;
        commit_count -= entry.count_visible_commits();
    }
    let state = &mut exchange.update.state.branch;
    let mut progress = PushProgress::new(index, position, commit_count, version);
    // Commits that were sent to another upstream are not in doubt on this one.
    if matches!(attachment, Attachment::Recover | Attachment::Rewind) {
        progress.copy_commits_in_doubt(&state.progress);
    }
    // No entry follows the graft, so no push would replace the lost entry that requests require.
    if is_grafted && index == state.published.index {
        progress.set_acknowledging_entry(reply.tip);
    }
    exchange.remote.upstream.branch_id = reply.branch_id;
    (state.upstream, state.progress) = (Some(exchange.remote.upstream.clone()), progress);
    exchange.remote.record_contact(exchange.update);
    Ok(reply.tip.index == 0)
}

/// A downloaded log lacks the trees of bulk commits. This collects those of the last entries that the
/// remote has lost from the clone's stores and from the remote. Returns whether it found any.
fn retain_lost_trees(exchange: &mut Exchange, remote_tip: EntryReference) -> Result<bool> {
    let (stores, old_head) = (exchange.update.stores.clone(), exchange.update.get_head().clone());
    let (log, nodes, state) =
        (exchange.remote.to_log(), stores.get_nodes(), &exchange.update.state.branch);
    let max_index = state.published.index.min(remote_tip.index);
    let first_index = match find_held_common_entry(&log, nodes, &old_head, max_index)? {
        Some(entry) => entry.index + 1,
        None => old_head.find_first_held_index(nodes)?,
    };
    let downloader = Downloader { store: &stores.mirror_store, remote: &log };
    let (mut head, mut retained_roots) = (old_head.clone(), Vec::new());
    for entry in old_head.read_entries(nodes, first_index..=u64::MAX, Direction::Backward)? {
        let entry = entry?;
        if head.require_trees(&entry).is_ok() {
            continue;
        }
        let roots = Vec::from_iter(entry.list_trees().iter().filter_map(Tree::root_hash));
        match downloader.download_chunks(&roots, &[]) {
            Err(error) if is_data_loss(error.get_code()) => break,
            result => result?,
        }
        head.retain_trees(&entry);
        retained_roots.extend(roots);
    }
    if retained_roots.is_empty() {
        return Ok(false);
    }
    exchange.update.add_pins([stores.put_pins(&retained_roots)?])?;
    exchange.update.set_head(head);
    Ok(true)
}

/// Gives the remote, whose state is `status`, a graft for each lost parent of the commits that the
/// clone holds. Returns the index of the entry that those commits follow.
fn graft_log(exchange: &mut Exchange, status: &SyncReply) -> Result<u64> {
    let (stores, head) = (exchange.update.stores.clone(), exchange.update.get_head());
    let index = find_last_absent_index(stores.get_nodes(), head)?;
    let held =
        list_pending_commits(stores.get_nodes(), head, &exchange.update.state.branch, index)?;
    let published = exchange.update.state.branch.published;
    let mut parents = list_outside_parents(&held);
    if held.is_empty() {
        parents.push(Parent::Entry(published));
    }
    let present_ids = exchange.remote.settle_commits(&parents)?;
    parents.retain(|parent| !present_ids.contains(&parent.get_id()));
    if parents.is_empty() {
        // The remote also reports a parent for which it has only a graft. A branch that starts after
        // that graft never receives the older commits that are recovered to its source. Without
        // the older entries, the clone cannot check the result of a lost migration either.
        let branches = exchange.remote.client.get_database_status()?.branches;
        if exchange.remote.get_name() != DEFAULT_BRANCH
            || status.chain.len() < exchange.update.state.branch.published_version.0 as usize
            || branches.iter().any(|it| it.name == DEFAULT_BRANCH && it.has_lost_commits)
        {
            save_recovery_branch(exchange)?;
        }
        return Ok(index);
    }
    if is_unidentified(&exchange.update.state.branch, exchange.remote.get_name()) {
        return Err(create_unlinked_error(exchange.remote.get_name()));
    }
    let (log, nodes, max_index) =
        (exchange.remote.to_log(), stores.get_nodes(), index.min(status.tip.index));
    let backup_end = match find_held_common_entry(&log, nodes, head, max_index)? {
        Some(entry) => entry,
        None => find_backup_end(&log, nodes, head, max_index)?,
    };
    let loss_time = match head.get_entry(nodes, published.index) {
        // A clone that has lost its store holds no entry.
        Err(HistoryError::EntryNotHeld(_)) => held.first().map_or(0, |it| it.commit.time),
        entry => entry?.time,
    };
    let commits = create_grafts(parents, backup_end, loss_time);

    // The remote may have lost migrations too, and a graft fits every version.
    let mut remote = exchange.remote.clone();
    if let Some(identity) = &mut remote.identity {
        identity.version = SchemaVersion(status.chain.len() as u32);
        identity.chain_hash = status.chain.last().map(|it| it.chain_hash).unwrap_or_default();
    }
    let request = SyncRequest { commits, ..SyncRequest::default() };
    let reply = remote.send_request(&stores, request)?.reply;
    if !matches!(reply.push_status, Some(PushStatus::Accepted(..))) {
        return Err(create_version_error(exchange.update.get_head(), &reply.chain));
    }
    save_recovery_branch(exchange)?;
    Ok(index)
}

/// Copies the current branch to a local one, which keeps the rows that the remote may lack.
pub(super) fn save_recovery_branch(exchange: &mut Exchange) -> Result<()> {
    exchange.update.store_objects()?;
    let state = exchange.update.state.branch.clone();
    exchange.report.recovery_branch = Some(exchange.update.add_branch(RECOVERY_BRANCH, state)?);
    Ok(())
}

/// Returns the index of the last entry that the clone's log and the remote's both have, after
/// making sure that the clone holds all of its later entries.
fn find_common_index(exchange: &Exchange, remote_tip: EntryReference) -> Result<u64> {
    let (stores, head) = (&exchange.update.stores, exchange.update.get_head());
    let max_index = exchange.update.state.branch.published.index.min(remote_tip.index);
    let common =
        find_common_entry(&exchange.remote.to_log(), stores.get_nodes(), head, max_index)?.index;
    let later_count = (head.get_tip().index - common) as usize;
    let mut later_entries =
        head.read_history(stores.get_nodes(), head.get_tip().index)?.take(later_count);
    later_entries
        .try_for_each(|entry| entry.map(drop))
        .map_err(|error: HistoryError| Error::from(error))?;
    Ok(common)
}
