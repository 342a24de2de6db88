//! The store that holds mirrors and migration results.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anabranch_history::{Branch, History};
use anabranch_store::{BulkPriority, ChunkStore, DiskStore};
use anabranch_tree::NodeStore;

use crate::{LazySource, Progress, ProgressCallback, Result, TailPolicy, Warning, WarningCallback};

const SCRATCH_DIRECTORY: &str = "scratch";

/// One view of a host's shared store.
#[derive(Clone)]
pub struct MirrorStore {
    /// The store's chunks, references and locks.
    pub chunks: Arc<DiskStore>,
    /// Reads and writes `chunks` alone.
    pub history: History,
    /// Another store of this host. A chunk that it has is copied from there and not downloaded.
    pub local_source: Option<Arc<DiskStore>>,
    /// Present if the store belongs to a lazy clone. `history` then also reads the remote's chunks.
    pub lazy_source: Option<Arc<LazySource>>,
    /// When mirrors defer entries, and when they are compacted.
    pub tail_policy: TailPolicy,
    /// A pull sets this if it leaves a tail that no fetch daemon compacts. Its owner then starts
    /// [`crate::compact_mirrors`] in the background. Without it, such a pull leaves no tail.
    pub compaction_request: Option<Arc<AtomicBool>>,
    /// Receives progress reports.
    pub progress: Option<ProgressCallback>,
    /// Receives warnings.
    pub warnings: Option<WarningCallback>,
}

impl MirrorStore {
    /// Returns whether [`Self::compaction_request`] is set.
    pub fn has_compaction_request(&self) -> bool {
        self.compaction_request.as_ref().is_some_and(|request| request.load(Ordering::Acquire))
    }

    /// Asks the store's owner for a background compaction if the mirror `branch` has a tail.
    pub(crate) fn request_compaction(&self, branch: &Branch) {
        if let Some(request) = self.compaction_request.as_ref().filter(|_| branch.has_deltas()) {
            request.store(true, Ordering::Release);
        }
    }

    /// Returns a view for work of low priority. It has its own handle and cache, so that the syncs and
    /// reads of this one never wait for that work.
    pub(crate) fn open_background_view(&self) -> Result<Self> {
        let chunks = Arc::new(self.chunks.reopen()?);
        let context = (self.history.get_context().clone())
            .with_nodes(&NodeStore::new(Arc::clone(&chunks) as _))
            .with_priority(BulkPriority::Idle);
        Ok(Self { chunks, history: History::new(context), local_source: None, ..self.clone() })
    }

    /// Returns a view that reads and writes through `handle`, which is another one of the same store.
    pub(crate) fn with_handle(&self, handle: DiskStore) -> Self {
        let chunks = Arc::new(handle);
        let nodes = self.history.get_nodes().with_chunk_store(Arc::clone(&chunks) as _);
        Self { chunks, history: self.history.with_nodes(&nodes), ..self.clone() }
    }

    /// Returns a node store that writes a large result sequentially while it is built, to a segment that no
    /// pull has to sync. The caller syncs its chunk store.
    pub(crate) fn create_bulk_nodes(&self) -> Result<NodeStore> {
        let writer = self.chunks.create_bulk_writer()?;
        Ok(self.history.get_nodes().with_chunk_store(writer).with_write_through())
    }

    /// Returns the priority of work for which commands may wait, and which therefore must not starve.
    pub(crate) fn get_awaited_priority(&self) -> BulkPriority {
        match self.history.get_context().get_priority() {
            BulkPriority::Idle => BulkPriority::Low,
            _ => BulkPriority::Normal,
        }
    }

    /// Calls `run` in a thread pool of `priority`, for work with scattered reads. The global pool is left
    /// to the pulls. Below normal priority, the pool has a quarter of the threads.
    pub(crate) fn run_in_pool<T: Send>(
        &self,
        priority: BulkPriority,
        run: impl Fn() -> T + Sync,
    ) -> T {
        let divisor = if priority == BulkPriority::Normal { 1 } else { 4 };
        let thread_count = self.history.get_context().get_thread_count().div_ceil(divisor);
        Self::run_on_threads(thread_count, priority, run)
    }

    /// Like [`Self::run_in_pool`], with all threads at any priority.
    pub(crate) fn run_in_full_pool<T: Send>(
        &self,
        priority: BulkPriority,
        run: impl Fn() -> T + Sync,
    ) -> T {
        Self::run_on_threads(self.history.get_context().get_thread_count(), priority, run)
    }

    fn run_on_threads<T: Send>(
        thread_count: usize,
        priority: BulkPriority,
        run: impl Fn() -> T + Sync,
    ) -> T {
        let builder = rayon::ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .start_handler(move |_| priority.apply_to_current_thread());
        builder.build().map_or_else(|_| run(), |pool| pool.install(&run))
    }

    pub(crate) fn report_progress(&self, phase: &str, done: u64, total: u64) {
        if let Some(callback) = &self.progress {
            callback(&Progress { phase: phase.to_owned(), done, total });
        }
    }

    pub(crate) fn report_warning(&self, warning: &Warning) {
        self.warnings.iter().for_each(|callback| callback(warning));
    }
}

/// Returns the directory for the spill files and checkpoints of work on `store`.
pub fn get_scratch_directory(store: &DiskStore) -> PathBuf {
    store.directory().join(SCRATCH_DIRECTORY)
}
