//! The background work of a node. No request waits for any of it.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_consensus::draw_checkpoint_fraction;
use anabranch_store::{ChunkHash, GcOptions, GcReport, StoreError};

use crate::context::Context;
use crate::error::{Result, ServerError};
use crate::replica::{RetainedRoots, list_retained_roots};
use crate::upgrade::maintain_runs;

const MEMORY_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A changed state is checkpointed at least this often, which bounds the replay after a restart.
const MAX_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(60);
/// The leader refuses pushes while this many times `checkpoint_mib` are unwritten.
const MAX_CHECKPOINT_BACKLOG: u64 = 8;
const CONTACT_INTERVAL: Duration = Duration::from_secs(2);
const COLLECTION_INTERVAL: Duration = Duration::from_secs(5);
/// The longest that uploads can postpone a collection.
const MAX_COLLECTION_DELAY: Duration = Duration::from_secs(3600);
/// How long requests that read an older state keep the segments that a collection has deleted.
const SEGMENT_RELEASE_DELAY: Duration = Duration::from_secs(20);
const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// How long checkpoints and leases keep the trees of a version that the state has released.
const VERSION_RELEASE_DELAY: Duration = Duration::from_secs(150);
const COLLECTION_BYTES_PER_SECOND: u64 = 200 << 20;

/// Starts the tasks, which end with the current runtime.
pub(crate) fn start_maintenance(context: &Arc<Context>) {
    tokio::spawn(bound_memory(Arc::clone(context)));
    tokio::spawn(replicate_contacts(Arc::clone(context)));
    tokio::spawn(maintain_runs(Arc::clone(context)));
    tokio::spawn(collect_garbage(Arc::clone(context)));
    tokio::spawn(request_collections(Arc::clone(context)));
}

async fn bound_memory(context: Arc<Context>) {
    let limit = context.config.limits.checkpoint_mib << 20;
    let (mut request_time, mut fraction) = (Instant::now(), draw_checkpoint_fraction());
    while let Ok(node) = context.cluster.get_node() {
        let byte_count = context.replica.get_state().get_unpersisted_bytes();
        let status = node.get_status();
        let is_due = request_time.elapsed() > MAX_CHECKPOINT_INTERVAL.mul_f64(fraction)
            && status.applied_index > status.checkpoint_index;
        if byte_count as f64 > limit as f64 * fraction || is_due {
            node.request_checkpoint();
            (request_time, fraction) = (Instant::now(), draw_checkpoint_fraction());
        }
        let is_exhausted = byte_count > limit.max(64 << 20) * MAX_CHECKPOINT_BACKLOG;
        context.pipeline.is_memory_exhausted.store(is_exhausted, Ordering::Relaxed);
        context.pipeline.release_stale_head(&context);
        tokio::time::sleep(MEMORY_CHECK_INTERVAL).await;
    }
}

async fn replicate_contacts(context: Arc<Context>) {
    loop {
        tokio::time::sleep(CONTACT_INTERVAL).await;
        // This fails on every node but the leader, which takes their contacts from them.
        drop(context.replicate_contacts().await);
    }
}

async fn collect_garbage(context: Arc<Context>) {
    let mut idle_time = Instant::now();
    loop {
        tokio::time::sleep(COLLECTION_INTERVAL).await;
        if !context.storage.leases.has_recent_upload() {
            idle_time = Instant::now();
        } else if idle_time.elapsed() < MAX_COLLECTION_DELAY {
            continue;
        }
        let collect = |context: &Context| {
            let is_due = context.get_node_status().is_serving
                && context.storage.get_disk().should_collect_garbage()?;
            is_due.then(|| context.collect_garbage(false)).transpose()
        };
        match context.run_blocking(collect).await {
            Ok(None) => {}
            Ok(Some(_)) => idle_time = Instant::now(),
            Err(error)
                if matches!(error.get_code(), ErrorCode::Unavailable | ErrorCode::Cancelled) => {}
            Err(error) => tracing::warn!(%error, "cannot collect garbage"),
        }
    }
}

/// Retiring a version or deleting a branch shrinks the live size without growing the store.
async fn request_collections(context: Arc<Context>) {
    let mut previous_versions = HashSet::new();
    loop {
        let versions: HashSet<_> = context
            .replica
            .get_state()
            .list_logs()
            .map(|log| (log.id, log.branch.get_oldest_held_version()))
            .collect();
        let is_released = !previous_versions.is_subset(&versions);
        previous_versions = versions;
        if is_released {
            tokio::time::sleep(VERSION_RELEASE_DELAY).await;
            drop(context.storage.get_disk().request_garbage_collection());
        }
        tokio::time::sleep(COLLECTION_INTERVAL).await;
    }
}

impl Context {
    /// Deletes the chunks that this node no longer needs. Unless `is_exhaustive`, running requests
    /// get time to finish before the deleted files are closed.
    pub fn collect_garbage(&self, is_exhaustive: bool) -> Result<GcReport> {
        let start_time = Instant::now();
        let list_roots = || self.list_live_roots().map_err(ServerError::into_store_error);
        let is_cancelled = || self.is_stopping.load(Ordering::Relaxed);
        let release_views = || {
            let deadline = Instant::now() + SEGMENT_RELEASE_DELAY;
            while !is_exhaustive && !is_cancelled() && Instant::now() < deadline {
                std::thread::sleep(STOP_CHECK_INTERVAL);
            }
            if !is_cancelled() {
                self.storage.view.release_removed_segments();
            }
        };
        let is_lost = |hash: &ChunkHash| self.storage.repairer.damage.is_lost(hash);
        let options = GcOptions {
            is_lost: Some(&is_lost),
            is_cancelled: Some(&is_cancelled),
            extra_roots: Some(&list_roots),
            is_exhaustive,
            writer_timeout: COLLECTION_INTERVAL,
            release_views: Some(&release_views),
            reader_timeout: COLLECTION_INTERVAL,
            max_bytes_per_second: Some(COLLECTION_BYTES_PER_SECOND),
            ..GcOptions::default()
        };
        let store = self.storage.get_disk().reopen()?;
        let report = store.collect_garbage(&options).inspect_err(|error| {
            // Reading the chunk repairs it for the next collection.
            if let StoreError::Corrupt { hash, .. } = error {
                drop(self.storage.get_nodes().get_chunk_store().get_chunk(hash));
            }
        })?;
        self.metrics.garbage_collection_duration.record(start_time.elapsed());
        tracing::info!(report.bytes_before, report.bytes_after, "collected garbage");
        Ok(report)
    }

    /// Writes what is in memory, so that the collector can trace it. Values move from the head to
    /// the proposals to the applied state, and are read in that order.
    fn list_live_roots(&self) -> Result<Vec<ChunkHash>> {
        let (head, staged) = self.pipeline.get_head().unzip();
        let mut runs = self.builds.list_runs();
        runs.extend(staged.into_iter().flatten().map(|upgrade| upgrade.run));
        let mut roots = self.storage.leases.list_roots();
        for state in head.into_iter().chain(self.replica.list_states()) {
            roots.extend(self.storage.persist_state_trees(&state)?);
        }
        for run in &runs {
            roots.extend(self.storage.persist_trees(run)?);
        }
        let RetainedRoots { checkpoints, dependencies } = list_retained_roots(&self.cluster)?;
        roots.extend(checkpoints.into_iter().chain(dependencies));
        roots.extend(*self.storage.checkpoint_root.lock());
        Ok(roots)
    }
}
