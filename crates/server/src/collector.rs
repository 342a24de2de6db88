//! Schedules the garbage collection of the node's store and lists its roots. No request waits for it.

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_store::{ChunkHash, GcOptions, GcReport, StoreError};
use anabranch_tree::list_retained_chunks;

use crate::builds::Builds;
use crate::cluster_handle::{ClusterHandle, RetainedRoots};
use crate::error::{Result, ServerError};
use crate::metrics::Metrics;
use crate::state::DatabaseReference;
use crate::state_store::StateStore;
use crate::storage::Storage;
use crate::task::{StopSignal, run_blocking};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How long a collection waits for write guards. A checkpoint holds one until it is durable.
const WRITER_TIMEOUT: Duration = Duration::from_secs(60);
/// The same for an exhaustive collection, whose caller waits.
const EXHAUSTIVE_WRITER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a collection waits for jobs to close the segments that it has released.
const READER_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest that uploads can postpone a collection.
const MAX_COLLECTION_DELAY: Duration = Duration::from_secs(3600);
/// How long after a collection has read the roots a request can still read an older state.
const SEGMENT_RELEASE_DELAY: Duration = Duration::from_secs(20);
/// How long checkpoints and leases keep the trees of a version that the state has released.
const VERSION_RELEASE_DELAY: Duration = Duration::from_secs(150);
/// The same after a start, when no lease exists. It exceeds the interval of checkpoints.
const STARTUP_RELEASE_DELAY: Duration = Duration::from_secs(70);
/// The time from a failed collection to the next one, if the store does not grow.
const RETRY_DELAY: Duration = Duration::from_secs(150);
/// It leaves a quarter of a cloud disk to the log and the checkpoints.
const COLLECTION_BYTES_PER_SECOND: u64 = 90 << 20;

pub(crate) struct GarbageCollector {
    pub cluster: Arc<ClusterHandle>,
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
    pub builds: Arc<Builds>,
    pub metrics: Arc<Metrics>,
    pub stop_signal: StopSignal,
}

impl GarbageCollector {
    /// Collects whenever the store asks for it, until the runtime stops.
    pub async fn collect_periodically(self: Arc<Self>) {
        let mut idle_time = Instant::now();
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            // A client that repeats a refused upload must not postpone the collection that it needs.
            if !self.storage.leases.has_recent_upload()
                || self.storage.require_free_space().is_err()
            {
                idle_time = Instant::now();
            } else if idle_time.elapsed() < MAX_COLLECTION_DELAY {
                continue;
            }
            let is_due = |collector: &Self| {
                let disk = collector.storage.get_disk();
                Ok(collector.may_collect() && disk.should_collect_garbage()?)
            };
            if report_failure(run_blocking(&self, is_due).await) == Some(true) {
                idle_time = Instant::now();
                // The next collection can start while this one waits to close its segments.
                let collector = Arc::clone(&self);
                tokio::spawn(async move {
                    let result = run_blocking(&collector, |it| it.collect_garbage(false)).await;
                    if report_failure(result).is_none() {
                        collector.request_collection_after(RETRY_DELAY).await;
                    }
                });
            }
        }
    }

    /// A node that is catching up keeps the chunks of interrupted copies, unless it needs their space to go on.
    fn may_collect(&self) -> bool {
        let is_state_loaded = self.states.get_applied().generation > 0;
        self.cluster.is_serving() || is_state_loaded && self.storage.require_free_space().is_err()
    }

    /// Retiring a version or deleting a branch shrinks the live size without growing the store.
    pub async fn request_collections(self: Arc<Self>) {
        // The previous process may have ended before its request, or during the collection.
        tokio::spawn(Arc::clone(&self).request_collection_after(STARTUP_RELEASE_DELAY));
        let mut previous_versions = HashSet::new();
        loop {
            let versions: HashSet<_> = self
                .states
                .get_applied()
                .list_logs()
                .map(|log| (log.id, log.branch.get_oldest_held_version()))
                .collect();
            let is_released = !previous_versions.is_subset(&versions);
            previous_versions = versions;
            if is_released {
                Arc::clone(&self).request_collection_after(VERSION_RELEASE_DELAY).await;
            }
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    async fn request_collection_after(self: Arc<Self>, delay: Duration) {
        tokio::time::sleep(delay).await;
        drop(self.storage.get_disk().request_garbage_collection());
    }

    /// Deletes the chunks that this node no longer needs. Unless `is_exhaustive`, running requests
    /// get time to finish before the deleted files are closed.
    pub fn collect_garbage(&self, is_exhaustive: bool) -> Result<GcReport> {
        let start_time = Instant::now();
        let list_roots = || self.list_live_roots().map_err(ServerError::into_store_error);
        let is_cancelled = || self.stop_signal.is_set();
        // The chunks that only an unreadable file refers to would count as garbage.
        let is_aborted = || self.storage.repairer.damage.has_unreadable_file();
        let release_views = |paths: &[PathBuf]| self.storage.view.release_segments(paths);
        let is_lost = |hash: &ChunkHash| self.storage.repairer.damage.is_lost(hash);
        let options = GcOptions {
            is_lost: Some(&is_lost),
            is_cancelled: Some(&is_cancelled),
            is_aborted: Some(&is_aborted),
            extra_roots: Some(&list_roots),
            is_exhaustive,
            writer_timeout: if is_exhaustive { EXHAUSTIVE_WRITER_TIMEOUT } else { WRITER_TIMEOUT },
            release_views: Some(&release_views),
            release_delay: if is_exhaustive { Duration::ZERO } else { SEGMENT_RELEASE_DELAY },
            reader_timeout: READER_TIMEOUT,
            max_bytes_per_second: Some(COLLECTION_BYTES_PER_SECOND),
            ..GcOptions::default()
        };
        let store = self.storage.get_disk().reopen()?;
        let report = store.collect_garbage(&options).inspect_err(|error| {
            // Reading the chunk repairs it for the next collection. One that no peer has may belong
            // only to retained roots.
            if let StoreError::Corrupt { hash, .. } = error
                && self.storage.get_nodes().get_chunk_store().get_chunk(hash).is_err()
            {
                self.storage.roots.discard_all();
            }
        })?;
        if is_exhaustive {
            // An automatic collection may still delay the release of its segments.
            self.storage.view.release_removed_segments();
        }
        self.metrics.garbage_collection_duration.record(start_time.elapsed());
        tracing::info!(report.bytes_before, report.bytes_after, "collected garbage");
        Ok(report)
    }

    /// Writes nothing, so that it also succeeds on a full disk. Trees move from builds and leases into
    /// states, and are read in that order.
    fn list_live_roots(&self) -> Result<Vec<ChunkHash>> {
        let mut runs = self.builds.list_runs();
        let mut roots = self.storage.leases.list_roots();
        roots.extend(self.storage.roots.list_objects());
        let (states, staged_runs) = self.states.list_live_states();
        runs.extend(staged_runs);
        for state in states {
            roots.extend(list_retained_chunks(self.storage.get_nodes(), &*state));
            roots.extend(state.suspended.values().map(DatabaseReference::get_root));
        }
        for run in &runs {
            roots.extend(list_retained_chunks(self.storage.get_nodes(), run));
        }
        let RetainedRoots { checkpoints, dependencies } = self.cluster.list_retained_roots()?;
        roots.extend(checkpoints.into_iter().chain(dependencies));
        roots.extend(*self.storage.checkpoint_root.lock());
        Ok(roots)
    }
}

fn report_failure<T>(result: Result<T>) -> Option<T> {
    let report = |error: &ServerError| {
        if !matches!(error.get_code(), ErrorCode::Unavailable | ErrorCode::Cancelled) {
            tracing::warn!(%error, "cannot collect garbage");
        }
    };
    result.inspect_err(report).ok()
}
