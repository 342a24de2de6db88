//! The fetch daemon, which keeps a mirror current so that pulls find their entries applied.

use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_store::Lock;
use anabranch_table::SchemaVersion;

use crate::compaction::BackgroundCompactor;
use crate::upgrade_builder::UpgradeBuilder;
use crate::{
    MirrorError, MirrorStore, Mirrors, RemoteLog, Result, RunCache, VersionRange, Warning,
};

/// How long the daemon pauses when it cannot advance.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// The least time between two batches, each of which syncs the disk. See `journal/decisions/daemon-batches.md`.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(100);

/// Applies a remote branch's entries to a store as they appear. It moves to a new schema version
/// once the store has that migration's result.
pub struct FetchDaemon {
    remote: RemoteLog,
    version: SchemaVersion,
    /// Whether the remote has left `version`, so that no further entry of it can arrive.
    is_superseded: bool,
    /// Tells the pulls at `version` that this process advances and compacts their mirror.
    registration: Option<Lock>,
    compactor: BackgroundCompactor,
    /// The version before the last change of `version`, until its mirror has been checked for a tail.
    left_version: Option<SchemaVersion>,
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
            compactor: BackgroundCompactor::default(),
            left_version: None,
            next_batch_time: Instant::now(),
            builder: UpgradeBuilder::new(),
        }
    }

    /// Waits about a second at most for entries, and applies them. An unavailable remote and a
    /// full disk are not errors, because a later call can succeed.
    pub fn poll_remote(&mut self, store: &MirrorStore) -> Result<()> {
        std::thread::sleep(self.next_batch_time.saturating_duration_since(Instant::now()));
        // No root hash checks these rows yet, so each batch reads its inputs through the store's checksums.
        // A bit that flipped in a cache would reach every clone. See `journal/bugs/fixed/flipped-bit-in-tail.md`.
        let history = store.history.with_nodes(&store.history.get_nodes().with_empty_cache());
        match self.apply_next_entries(&MirrorStore { history, ..store.clone() }) {
            // The next call downloads the mirror again.
            Err(MirrorError::WrongRows(cause)) => {
                store.report_warning(&Warning::WrongRows(cause));
                Ok(())
            }
            Err(error)
                if matches!(error.get_code(), ErrorCode::Unavailable | ErrorCode::DiskFull) =>
            {
                std::thread::sleep(RETRY_INTERVAL);
                Ok(())
            }
            result => result,
        }
    }

    fn advance_version(&mut self, version: SchemaVersion) {
        if version > self.version {
            self.left_version = Some(self.version);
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
        // This precedes the request, because the tail must not wait for an unavailable remote.
        let reference = mirrors.get_catalog().get_reference_name(range);
        self.compactor.start_if_due(store, &reference, self.is_superseded);
        // Garbage collection waits for writers, so no guard is held while this waits for entries.
        // Nor is one held while it retries an unavailable remote.
        let waited = match mirrors.prepare_pull(range).ok().flatten() {
            Some(mut pull) => {
                pull.request.should_wait = !self.is_superseded;
                pull.request.build = self.builder.create_report();
                mirrors.request_entries(pull.request.clone()).map(|reply| Some((pull, reply)))
            }
            None => self.remote.client.get_database_status().map(|_| None).map_err(Into::into),
        };
        let waited = match waited {
            Err(error) if error.get_code() == ErrorCode::Unavailable => return Err(error),
            waited => waited.ok().flatten(),
        };
        self.next_batch_time = Instant::now() + MIN_BATCH_INTERVAL;
        let guard = store.chunks.begin_write()?;
        let (mirror, reply) = match waited {
            Some((pull, reply)) => (mirrors.complete_pull(pull, &reply)?, reply),
            None => mirrors.fetch_mirror(range)?,
        };
        drop(guard);
        // Replaying the upgrade has compacted that mirror, but a download of the new one has not.
        if let Some(range) = self.left_version.take().map(VersionRange::from_version)
            && let Ok(Some(left)) = mirrors.get_catalog().read_mirror(range)
        {
            store.request_compaction(&left.branch);
        }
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
