//! Keeping a store current without moving any clone.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

use anabranch_mirror::{FetchDaemon, MirrorError, RemoteLog, VersionRange};
use anabranch_protocol::{DatabaseId, RemoteUrl};
use anabranch_store::StoreError;
use anabranch_table::SchemaVersion;

use super::report::{Meter, SyncReport};
use super::round_trip::{PullTarget, fetch_mirror};
use crate::connections::{ConnectionCache, find_leader_hint};
use crate::remote::open_client;
use crate::storage::{CloneStorage, Stores};
use crate::{Error, GarbageCollector, Options, Result};

/// How often the daemon of a lazy clone checks whether it has to stop.
const LAZY_POLL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(200);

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
    mirrors.record_use();
    let old_count = mirrors
        .get_catalog()
        .find_start(range)?
        .map_or(0, |mirror| mirror.branch.get_commit_count());
    // A lazy clone has no mirror, so only a pull changes what it holds.
    workspace.require_full_clone("fetch commits without pulling them")?;
    let target = PullTarget { range, head: None, warm_paths: Vec::new(), is_clean: false };
    let new_count = fetch_mirror(&mut remote, &workspace.stores, &target, None)?
        .mirror
        .branch
        .get_commit_count();
    let pulled_commit_count = new_count.saturating_sub(old_count);
    let report = meter.finish(SyncReport { pulled_commit_count, ..SyncReport::default() });
    storage.collect_garbage_if_due(&workspace.stores);
    Ok(report)
}

/// What a fetch daemon needs to know of a clone.
#[derive(Clone, Debug)]
pub struct DaemonTarget {
    /// The absolute path of the clone.
    pub clone_directory: PathBuf,
    /// The shared store, or the own store of a lazy clone.
    pub store_directory: PathBuf,
    /// The remote of the current branch.
    pub url: RemoteUrl,
    /// The address of its last known leader.
    pub leader_hint: Option<String>,
    /// The remote branch that the store mirrors. A lazy clone has none.
    pub branch: Option<String>,
    database_id: Option<DatabaseId>,
    version: SchemaVersion,
}

impl DaemonTarget {
    /// Like [`crate::Repository::follow`], without any file of the clone, which can therefore be
    /// deleted or unmounted. It also returns when the store is replaced, and when a collection is due
    /// but the clone is gone. Only [`GarbageCollector::External`] collects.
    pub fn follow(&self, options: &Options, should_stop: &AtomicBool) -> Result<()> {
        let Some(branch_name) = self.branch.clone() else { return Ok(()) };
        let client = open_client(self.url.clone(), options, None)?;
        let remote = RemoteLog { client, branch_name, database_id: self.database_id };
        let mut daemon = FetchDaemon::new(remote, self.version);
        let mut stores = Stores::open_shared(options, &self.store_directory)?;
        let fingerprint = stores.shared.read_fingerprint()?;
        while !should_stop.load(Ordering::Relaxed)
            && stores.shared.read_fingerprint()? == fingerprint
            && !stores.shared.has_moved_segments()?
        {
            stores = stores.get_current_view();
            match daemon.poll_remote(&stores.mirror_store) {
                Err(MirrorError::Store(StoreError::StaleHandle(_))) => break,
                result => result?,
            }
            if let GarbageCollector::External(start_collection) = &options.garbage_collector
                && stores.take_due_maintenance()
            {
                if CloneStorage::inspect_clone(&self.clone_directory).ok().map(|it| it.0).as_ref()
                    != Some(&self.store_directory)
                {
                    break;
                }
                start_collection(&self.clone_directory);
            }
        }
        Ok(())
    }
}

/// Implements [`crate::Repository::get_daemon_target`].
pub(crate) fn get_daemon_target(storage: &CloneStorage) -> Result<Option<DaemonTarget>> {
    let (state, stores) = (storage.read_state()?, storage.get_stores());
    let has_daemon = state.store_directory.is_some() || state.mode.is_lazy;
    let upstream = state.branch.upstream.as_ref().filter(|_| has_daemon);
    let Some((upstream, config)) =
        upstream.and_then(|it| Some((it, state.remotes.get(&it.remote)?)))
    else {
        return Ok(None);
    };
    let url = config.url.parse()?;
    Ok(Some(DaemonTarget {
        clone_directory: storage.get_directory().to_owned(),
        store_directory: stores.shared.directory().to_owned(),
        leader_hint: find_leader_hint(config, &url, Some(&stores)),
        url,
        branch: (!state.mode.is_lazy).then(|| upstream.branch.clone()),
        database_id: config.database_id,
        version: state.branch.published_version,
    }))
}

/// Implements [`crate::Repository::follow`].
pub(crate) fn follow_current_branch(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    remote: Option<&str>,
    should_stop: &AtomicBool,
) -> Result<()> {
    let workspace = storage.load_workspace()?;
    let (remote, version) =
        (connections.get_remote_branch(&workspace, remote)?, workspace.get_version());
    drop(workspace);
    let create_daemon = |url: &RemoteUrl| {
        // A client of its own, without the leader's address, spreads daemons over the nodes.
        let client = open_client(url.clone(), storage.get_options(), None)?;
        Ok::<_, Error>(FetchDaemon::new(RemoteLog { client, ..remote.to_log() }, version))
    };
    let mut url = remote.client.get_url().clone();
    let mut daemon = create_daemon(&url)?;
    while !should_stop.load(Ordering::Relaxed) {
        storage.get_cache().revalidate(storage.get_options())?;
        if let Some(config) = storage.read_state()?.remotes.get(&remote.upstream.remote)
            && config.url != url.to_string()
        {
            url = config.url.parse()?;
            daemon = create_daemon(&url)?;
        }
        // The daemon of a lazy clone only keeps its workers, with their open connections.
        if storage.read_state()?.mode.is_lazy {
            std::thread::sleep(LAZY_POLL_INTERVAL);
            continue;
        }
        let stores = storage.get_cache().renew_stores().with_lazy_source(None);
        match daemon.poll_remote(&stores.mirror_store) {
            // The store was replaced during the wait. The next iteration opens the new one.
            Err(MirrorError::Store(StoreError::StaleHandle(_))) => continue,
            result => result?,
        }
        storage.collect_garbage_if_due(&stores);
    }
    Ok(())
}
