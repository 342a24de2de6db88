//! The fetch daemon, which keeps a mirror current so that pulls find their entries applied.

use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_store::Lock;
use anabranch_table::SchemaVersion;

use crate::upgrade_builder::UpgradeBuilder;
use crate::{MirrorStore, Mirrors, RemoteLog, Result, RunCache, VersionRange};

/// How long the daemon pauses when it cannot advance.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// The least time between two batches, each of which syncs the disk. See `journal/daemon-batches.md`.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(100);

/// Applies a remote branch's entries to a store as they appear. It moves to a new schema version
/// once the store has that migration's result.
pub struct FetchDaemon {
    remote: RemoteLog,
    version: SchemaVersion,
    /// Whether the remote has left `version`, so that no further entry of it can arrive.
    is_superseded: bool,
    /// Tells the pulls at `version` to wait for this process.
    registration: Option<Lock>,
    next_batch_time: Instant,
    builder: UpgradeBuilder,
}

impl FetchDaemon {
    /// Returns a daemon that starts at `version`, or at the store's newest if that is later.
    pub fn new(remote: RemoteLog, version: SchemaVersion) -> Self {
        Self {
            remote,
            version,
            is_superseded: false,
            registration: None,
            next_batch_time: Instant::now(),
            builder: UpgradeBuilder::new(),
        }
    }

    /// Returns whether the daemon is building the remote's next schema version in the background.
    pub fn is_building(&self) -> bool {
        self.builder.is_building()
    }

    /// Waits about a second at most for entries, and applies them. An unavailable remote and a
    /// full disk are not errors, because a later call can succeed.
    pub fn poll_remote(&mut self, store: &MirrorStore) -> Result<()> {
        if let Some(delay) = self.next_batch_time.checked_duration_since(Instant::now()) {
            // Meanwhile a pull does not wait for the daemon, and applies the entries of its own reply.
            self.registration = None;
            std::thread::sleep(delay);
        }
        match self.apply_next_entries(store) {
            Err(error)
                if matches!(error.get_code(), ErrorCode::Unavailable | ErrorCode::DiskFull) =>
            {
                self.registration = None;
                std::thread::sleep(RETRY_INTERVAL);
                Ok(())
            }
            result => result,
        }
    }

    fn advance_version(&mut self, version: SchemaVersion) {
        if version > self.version {
            (self.version, self.is_superseded, self.registration) = (version, false, None);
        }
    }

    fn apply_next_entries(&mut self, store: &MirrorStore) -> Result<()> {
        let mut mirrors = Mirrors::open(store, self.remote.clone())?;
        mirrors.is_daemon = true;
        self.remote.database_id = mirrors.get_remote_log().database_id;
        self.advance_version(mirrors.get_catalog().find_newest_version()?.unwrap_or_default());
        let range = VersionRange::from_version(self.version);
        if self.registration.is_none() {
            self.registration = mirrors.get_catalog().get_lock(range).register_daemon()?;
        }
        // Garbage collection waits for writers, so no guard is held while this waits for entries.
        let waited = mirrors.prepare_pull(range).ok().flatten().and_then(|mut pull| {
            pull.request.should_wait = !self.is_superseded;
            pull.request.build = self.builder.create_report();
            mirrors.request_entries(pull.request.clone()).ok().map(|reply| (pull, reply))
        });
        self.next_batch_time = Instant::now() + MIN_BATCH_INTERVAL;
        let guard = store.chunks.begin_write()?;
        let (mirror, reply) = match waited {
            Some((pull, reply)) => (mirrors.complete_pull(pull, &reply)?, reply),
            None => mirrors.fetch_mirror(range)?,
        };
        drop(guard);
        self.builder.follow_reply(&mirrors, &mirror.branch, &reply);
        let next = reply.chain.get(mirror.branch.get_version().0 as usize);
        self.is_superseded = next.is_some();
        match next {
            Some(next) if RunCache::contains(store, &next.chain_hash)? => {
                self.advance_version(SchemaVersion(self.version.0 + 1));
            }
            Some(_) => std::thread::sleep(RETRY_INTERVAL),
            None => {}
        }
        Ok(())
    }
}
