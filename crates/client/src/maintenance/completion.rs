//! Turns a lazy clone into a full one.
//!
//! That is a repair of a store which lacks nearly all of the remote's chunks: each branch's state is
//! downloaded at its own entry, which needs no retained root, and its work is rebuilt on it.

use anabranch_mirror::VersionRange;

use super::repair::{BranchFailure, restore_branches};
use crate::connections::ConnectionCache;
use crate::storage::{CloneLock, CloneStorage, Workspace};
use crate::{Error, ErrorCode, Result, SyncReport};

/// Implements [`crate::Repository::fetch_complete`].
pub(crate) fn complete_clone(
    storage: &CloneStorage,
    connections: &ConnectionCache,
) -> Result<SyncReport> {
    let (workspace, received_bytes) = (storage.load_workspace()?, connections.get_bytes_received());
    let Some(source) = workspace.stores.get_lazy_source() else { return Ok(SyncReport::default()) };
    // The long download needs no lock.
    let (stores, state) = (workspace.stores.with_lazy_source(None), &workspace.state);
    let _guards = stores.begin_write()?;
    let range = VersionRange::from_version(state.branch.published_version);
    let mirrors = connections.open_origin_mirrors(&stores, state, &state.branch)?;
    match mirrors.fetch_mirror(range) {
        // The branch may be restored from another version or another remote branch.
        Err(error)
            if matches!(error.get_code(), ErrorCode::SchemaVersion | ErrorCode::NotFound) => {}
        result => drop(result?),
    }

    let lock = CloneLock::acquire(storage)?;
    let mut state = lock.load_state()?;
    let mut failure = None;
    if std::mem::take(&mut state.mode.is_lazy) {
        let stores = lock.stores.get_current_view().with_lazy_source(None);
        let (mut update, branch_failure) =
            restore_branches(storage, connections, &lock, &stores, &state)?;
        if let Some(branch_failure) = branch_failure {
            // After a restore of the remote, only a full clone can run `push --recover`.
            let is_restored = branch_failure.cause.get_code() == ErrorCode::HistoryMismatch
                && !is_upstream_replaced(connections, &update, &branch_failure.branch_name)?;
            if branch_failure.branch_name != state.branch_name || !is_restored {
                return Err(create_refusal(&branch_failure, &state.branch_name, is_restored));
            }
            failure = Some(branch_failure.explain(&update));
        }
        // A branch without rows keeps only its commits.
        if let Some(cause) = failure.as_ref().filter(|_| update.get_working_set().is_dirty()) {
            let hint = "run `anabranch commit`, then repeat the command";
            return Err(Error::refuse_with_hint(cause.get_code(), cause.to_string(), hint));
        }
        update.save()?;
    }
    source.get_cache().clear()?;
    failure.map_or(Ok(()), Err)?;
    let bytes_received = connections.get_bytes_received() - received_bytes;
    Ok(SyncReport { bytes_received, ..SyncReport::default() })
}

/// Returns whether the upstream of the branch `name` was deleted, and another remote branch has its name.
fn is_upstream_replaced(
    connections: &ConnectionCache,
    workspace: &Workspace,
    name: &str,
) -> Result<bool> {
    let (Workspace { stores, state, .. }, saved) = (workspace, workspace.read_saved_branches()?.0);
    let upstream = saved.get(name).unwrap_or(&state.branch).upstream.as_ref();
    let Some(upstream) = upstream.filter(|it| it.branch_id.is_some()) else { return Ok(false) };
    let remote = connections.get_anonymous_branch(stores, state, upstream.clone())?;
    let branches = remote.client.get_database_status()?.branches;
    Ok(branches.iter().any(|it| it.name == upstream.branch && upstream.differs_from(it.id)))
}

/// Returns the error for a clone that stays lazy because of `failure`. `is_restored` says whether a restore
/// of the remote can explain it.
fn create_refusal(failure: &BranchFailure, current_branch_name: &str, is_restored: bool) -> Error {
    let BranchFailure { branch_name: name, cause } = failure;
    let step = match (cause.get_code(), name == current_branch_name) {
        (ErrorCode::SchemaVersion, true) => "run `anabranch sync --migrate`".to_owned(),
        _ if is_restored => {
            format!("if the remote was restored from a backup, run `anabranch switch {name}`")
        }
        _ => format!(
            "on another branch, run `anabranch merge {name}` if you need its commits, and \
             `anabranch branch -D {name}`"
        ),
    };
    Error::refuse_with_hint(
        cause.get_code(),
        format!(
            "the rows of the branch {name:?} cannot be downloaded, so the clone stays lazy: {cause}"
        ),
        format!("{step}, then repeat the command"),
    )
}
