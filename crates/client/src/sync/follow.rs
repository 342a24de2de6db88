//! Keeping a store current without moving any clone.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_protocol::PullRequest;
use anabranch_store::Lock;
use anabranch_table::SchemaVersion;

use super::mirror::MAX_REPLY_ENTRY_COUNT;
use super::remote::open_client;
use super::{Meter, Mirrors, RemoteBranch, SyncReport, VersionRange};
use crate::connections::ConnectionCache;
use crate::storage::{CloneStorage, Stores};
use crate::upgrade::RunCache;
use crate::{Options, Result};

/// How long a follower pauses when it cannot advance.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Implements [`crate::Repository::fetch`].
pub(crate) fn fetch_entries(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    remote: Option<&str>,
) -> Result<SyncReport> {
    let workspace = storage.load_workspace()?;
    let _guards = workspace.stores.begin_write()?;
    let mut remote = connections.get_remote_branch(&workspace, remote)?;
    let meter = Meter::start(&remote);
    let range = VersionRange::from_version(workspace.get_version());
    let mirrors = Mirrors::open(&workspace.stores, storage.get_options(), &mut remote)?;
    let old_count = mirrors.find_start(range)?.map_or(0, |mirror| mirror.branch.get_commit_count());
    let new_count = mirrors.fetch(range)?.0.branch.get_commit_count();
    let pulled_commit_count = new_count.saturating_sub(old_count);
    let report = meter.finish(SyncReport { pulled_commit_count, ..SyncReport::default() });
    drop(_guards);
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
    let mut remote =
        RemoteBranch { identity: None, ..connections.get_remote_branch(&workspace, remote)? };
    // A client of its own, without the leader's address, spreads followers over the nodes.
    let client =
        Arc::new(open_client(remote.client.get_url().clone(), storage.get_options(), None)?);
    remote.client = Arc::clone(&client);
    let version = workspace.get_version();
    let mut follower = Follower { remote, version, is_superseded: false, registration: None };
    drop(workspace);
    let mut connection_pool = None;
    while !should_stop.load(Ordering::Relaxed) {
        connection_pool = connection_pool.or_else(|| client.start_connection_pool());
        storage.get_cache().revalidate(storage.get_options())?;
        let stores = storage.get_cache().renew_stores();
        match follower.apply_next_entries(&stores, storage.get_options()) {
            Err(error)
                if matches!(error.get_code(), ErrorCode::Unavailable | ErrorCode::DiskFull) =>
            {
                follower.registration = None;
                std::thread::sleep(RETRY_INTERVAL);
            }
            result => result?,
        }
        storage.collect_garbage_if_due(&stores);
    }
    Ok(())
}

struct Follower {
    remote: RemoteBranch,
    version: SchemaVersion,
    /// Whether the remote has left `version`, so that no further entry of it can arrive.
    is_superseded: bool,
    /// Tells the pulls at `version` to wait for this process.
    registration: Option<Lock>,
}

impl Follower {
    fn advance_version(&mut self, version: SchemaVersion) {
        if version > self.version {
            (self.version, self.is_superseded, self.registration) = (version, false, None);
        }
    }

    /// Waits about a second at most for entries of the store's newest version, and applies them.
    fn apply_next_entries(&mut self, stores: &Stores, options: &Options) -> Result<()> {
        let mut mirrors = Mirrors::open(stores, options, &mut self.remote)?;
        mirrors.is_follower = true;
        self.advance_version(mirrors.find_newest_version()?.unwrap_or_default());
        let range = VersionRange::from_version(self.version);
        if self.registration.is_none() {
            self.registration = mirrors.get_lock(range).register_follower()?;
        }
        // Garbage collection waits for writers, so no guard is held while this waits for entries.
        let waited = mirrors.find_start(range).ok().flatten().and_then(|start| {
            let request = PullRequest {
                should_wait: !self.is_superseded,
                max_entry_count: Some(MAX_REPLY_ENTRY_COUNT),
                ..mirrors.create_pull_request(&start, range)
            };
            mirrors.request_entries(request).ok()
        });
        let guards = stores.begin_write()?;
        let (mirror, reply) = match (waited, mirrors.find_start(range)?) {
            (Some(mut reply), Some(start)) => (mirrors.advance(start, range, &mut reply)?, reply),
            _ => mirrors.fetch(range)?,
        };
        drop(guards);
        let next = reply.chain.get(mirror.branch.get_version().0 as usize);
        self.is_superseded = next.is_some();
        match next {
            Some(next) if RunCache::contains(stores, &next.chain_hash)? => {
                self.advance_version(SchemaVersion(self.version.0 + 1));
            }
            Some(_) => std::thread::sleep(RETRY_INTERVAL),
            None => {}
        }
        Ok(())
    }
}
