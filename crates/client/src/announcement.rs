//! Tells the remote which schema versions a clone needs, outside a sync.

use std::collections::BTreeSet;
use std::time::Duration;

use anabranch_table::SchemaVersion;

use crate::connections::ConnectionCache;
use crate::remote::list_work_versions;
use crate::storage::{CloneStorage, Update};
use crate::{Options, Result, WriteListing};

/// A command that also works offline waits only this long for the remote.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(1);

/// Tells the remote which versions the clone needs, so that none is retired unnoticed. The next
/// sync does the same, so a failure here loses nothing.
pub(crate) fn announce_clone(storage: &CloneStorage, connections: &ConnectionCache) {
    let announce = || -> Result<()> {
        let workspace = storage.load_workspace()?;
        if workspace.state.mode.is_ephemeral {
            return Ok(());
        }
        let mut remote = connections.get_remote_branch(&workspace, None)?;
        // The remote records no request for a branch that was never pushed.
        let upstream = workspace.state.branch.upstream.clone();
        remote.upstream =
            upstream.filter(|it| it.remote == remote.upstream.remote).unwrap_or(remote.upstream);
        remote.request_status(&workspace.stores).map(drop)
    };
    announce().ok();
}

/// Saves the clone after a merge or a revert. If that has added work at a version that
/// `earlier_versions` lacks, this tells the remote, which may know of no other work at that version.
pub(crate) fn finish_merge(
    update: Update,
    earlier_versions: &BTreeSet<SchemaVersion>,
) -> Result<()> {
    let has_old_work = list_work_versions(&update).is_ok_and(|it| !it.is_subset(earlier_versions));
    let storage = update.storage.clone();
    update.finish()?;
    if has_old_work {
        announce_if_online(&storage);
    }
    Ok(())
}

/// Like [`finish_merge`], and keeps the listing of the merge's resolution until it is delivered.
pub(crate) fn finish_resolution(
    mut update: Update,
    earlier_versions: &BTreeSet<SchemaVersion>,
    conflict_count: usize,
    writes: &WriteListing,
) -> Result<()> {
    let reservation = update.record_resolution(conflict_count, writes.clone())?;
    let storage = update.storage.clone();
    finish_merge(update, earlier_versions)?;
    storage.deliver_outcomes(Vec::from_iter(reservation), false);
    Ok(())
}

/// Tells the remote which versions the clone needs, unless that takes [`ANNOUNCEMENT_TIMEOUT`].
pub(crate) fn announce_if_online(storage: &CloneStorage) {
    announce_clone(storage, &create_short_timeout_connections(storage));
}

/// Returns connections for a command that must also work offline.
pub(crate) fn create_short_timeout_connections(storage: &CloneStorage) -> ConnectionCache {
    let retry_timeout = Some(ANNOUNCEMENT_TIMEOUT);
    let options = Options { retry_timeout, ..Options::clone(storage.get_options()) };
    ConnectionCache::new(options.into())
}
