//! Keeping a store current without moving any clone.

use std::sync::atomic::{AtomicBool, Ordering};

use anabranch_mirror::{FetchDaemon, RemoteLog, VersionRange};

use super::report::{Meter, SyncReport};
use super::round_trip::{PullTarget, fetch_mirror};
use crate::Result;
use crate::connections::ConnectionCache;
use crate::remote::open_client;
use crate::storage::CloneStorage;

/// Implements [`crate::Repository::fetch`].
pub(crate) fn fetch_entries(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    remote: Option<&str>,
) -> Result<SyncReport> {
    let workspace = storage.load_workspace()?;
    let mut remote = connections.get_remote_branch(&workspace, remote)?;
    let meter = Meter::start(&remote);
    let range = VersionRange::from_version(workspace.get_version());
    let mirrors = remote.open_mirrors(&workspace.stores)?;
    let old_count = mirrors
        .get_catalog()
        .find_start(range)?
        .map_or(0, |mirror| mirror.branch.get_commit_count());
    let target = PullTarget { range, head: None };
    let new_count = fetch_mirror(&mut remote, &workspace.stores, &target, None)?
        .mirror
        .branch
        .get_commit_count();
    let pulled_commit_count = new_count.saturating_sub(old_count);
    let report = meter.finish(SyncReport { pulled_commit_count, ..SyncReport::default() });
    storage.collect_garbage_if_due(&workspace.stores);
    Ok(report)
}

/// Implements [`crate::Repository::follow`].
pub(crate) fn run_fetch_daemon(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    remote: Option<&str>,
    should_stop: &AtomicBool,
) -> Result<()> {
    let workspace = storage.load_workspace()?;
    let remote = connections.get_remote_branch(&workspace, remote)?.to_log();
    // A client of its own, without the leader's address, spreads daemons over the nodes.
    let client = open_client(remote.client.get_url().clone(), storage.get_options(), None)?;
    let remote = RemoteLog { client, ..remote };
    let mut daemon = FetchDaemon::new(remote, workspace.get_version());
    drop(workspace);
    while !should_stop.load(Ordering::Relaxed) {
        storage.get_cache().revalidate(storage.get_options())?;
        let stores = storage.get_cache().renew_stores();
        daemon.poll_remote(&stores.mirror_store)?;
        storage.collect_garbage_if_due(&stores);
    }
    Ok(())
}
