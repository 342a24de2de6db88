//! Turns a lazy clone into a full one.
//!
//! That is a repair of a store which lacks nearly all of the remote's chunks: each branch's state is
//! downloaded at its own entry, which needs no retained root, and its work is rebuilt on it.

use anabranch_mirror::VersionRange;

use super::repair::restore_branches;
use crate::connections::ConnectionCache;
use crate::storage::{CloneLock, CloneStorage};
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
        let mut update;
        (update, failure) = restore_branches(storage, connections, &lock, &stores, &state)?;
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
