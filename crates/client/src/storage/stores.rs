//! A clone's chunk stores.
//!
//! The shared store holds what the remote also has, and migration results. The private store holds
//! what only this clone has, and its chunks may refer to shared ones. A clone without `--store`
//! uses one store in both roles.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anabranch_history::History;
use anabranch_mirror::{
    FetchingStore, LazySource, MirrorStore, RebuildPermit, get_scratch_directory,
};
use anabranch_store::{
    Chunk, ChunkHash, ChunkStore, DiskStore, FileSystem, InlineBuffers, InlineStore, LayeredStore,
    StoreError, WriteGuard,
};
use anabranch_tree::{BulkContext, DeltaScope, NodeStore, PathFetcher};

use crate::{GarbageCollector, Options, Result};

pub(super) const STORE_DIRECTORY: &str = "store";

/// A constructor of [`DiskStore`].
pub(crate) type OpenStore = fn(Arc<dyn FileSystem>, &Path) -> Result<DiskStore, StoreError>;

/// One view of the stores. It keeps the files that it has seen open, so the snapshots read through
/// it survive garbage collection.
#[derive(Clone)]
pub(crate) struct Stores {
    pub file_system: Arc<dyn FileSystem>,
    pub shared: Arc<DiskStore>,
    /// `None` if `shared` is inside the clone.
    pub private: Option<Arc<DiskStore>>,
    /// Reads both stores, and writes to the state file or the private store.
    pub chunks: Arc<InlineStore>,
    /// Reads and writes `chunks`.
    pub history: History,
    /// The shared store, as the holder of mirrors and migration results.
    pub mirror_store: MirrorStore,
}

impl Stores {
    /// Opens the stores of the clone whose metadata is in `directory` with `open_store`.
    pub fn open(
        options: &Options,
        directory: &Path,
        shared_directory: Option<&Path>,
        open_store: OpenStore,
    ) -> Result<Self> {
        let open = |directory: &Path| -> Result<Arc<DiskStore>> {
            Ok(Arc::new(open_store(Arc::clone(&options.file_system), directory)?))
        };
        let own = open(&directory.join(STORE_DIRECTORY))?;
        let (shared, private) = match shared_directory {
            Some(shared_directory) => (open(shared_directory)?, Some(own)),
            None => (own, None),
        };
        Ok(Self::new(options, shared, private, None))
    }

    /// Opens a shared store without any of its clones.
    pub fn open_shared(options: &Options, directory: &Path) -> Result<Self> {
        let shared = DiskStore::open(Arc::clone(&options.file_system), directory)?;
        let mut stores = Self::new(options, Arc::new(shared), None, None);
        // This store is outside any clone, so every collector may compact it.
        let has_collector = !matches!(options.garbage_collector, GarbageCollector::Manual);
        stores.mirror_store.compaction_request = has_collector.then(Arc::default);
        Ok(stores)
    }

    /// Returns whether a collection or a compaction is due, which the caller must then start.
    pub fn take_due_maintenance(&self) -> bool {
        let request = self.mirror_store.compaction_request.as_ref();
        request.is_some_and(|request| request.swap(false, Ordering::AcqRel))
            || self.list_stores().any(|store| store.should_collect_garbage().unwrap_or(false))
    }

    /// Returns the same stores without any open file or cached node of this view.
    pub fn reopen(&self, options: &Options) -> Result<Self> {
        let private = self.private.as_ref().map(|private| private.reopen()).transpose()?;
        let (shared, source) = (Arc::new(self.shared.reopen()?), self.get_lazy_source().cloned());
        let mut stores = Self::new(options, shared, private.map(Arc::new), source);
        let request = self.mirror_store.compaction_request.as_ref();
        stores.mirror_store.compaction_request = request.map(|_| Arc::default());
        Ok(stores)
    }

    /// Returns these stores as those of a lazy clone with `lazy_source`, or else of a full one.
    pub fn with_lazy_source(&self, lazy_source: Option<Arc<LazySource>>) -> Self {
        let mirror_store = MirrorStore { lazy_source, ..self.mirror_store.clone() };
        Self::assemble(mirror_store, self.chunks.get_siblings())
    }

    /// Returns these stores without the nodes and schemas that earlier reads have cached in memory.
    pub fn with_empty_caches(&self) -> Self {
        let nodes = NodeStore::new(Arc::clone(&self.shared) as _);
        let history = History::new(self.history.get_context().clone().with_nodes(&nodes));
        Self::assemble(
            MirrorStore { history, ..self.mirror_store.clone() },
            self.chunks.get_siblings(),
        )
    }

    /// Makes the remote rebuild an expired root that a lazy clone reads, until the result is dropped.
    pub fn permit_rebuilds(&self) -> Option<RebuildPermit> {
        self.get_lazy_source().map(|source| source.permit_rebuilds())
    }

    /// Returns the source of the chunks that a lazy clone lacks.
    pub fn get_lazy_source(&self) -> Option<&Arc<LazySource>> {
        self.mirror_store.lazy_source.as_ref()
    }

    fn new(
        options: &Options,
        shared: Arc<DiskStore>,
        private: Option<Arc<DiskStore>>,
        lazy_source: Option<Arc<LazySource>>,
    ) -> Self {
        let (file_system, chunks) = (Arc::clone(shared.get_file_system()), Arc::clone(&shared));
        let mut context = match options.memory_limit {
            Some(limit) => BulkContext::new(&NodeStore::with_cache_size(chunks, limit / 8))
                .with_memory_limit(limit - limit / 8),
            None => BulkContext::new(&NodeStore::new(chunks)),
        };
        context = context
            .with_scratch_directory(Arc::clone(&file_system), get_scratch_directory(&shared));
        if let Some(priority) = options.priority {
            context = context.with_priority(priority);
        }
        if let Some(thread_count) = options.thread_count {
            context = context.with_thread_count(thread_count);
        }
        if let Some(callback) = options.progress.clone() {
            context = context.with_progress(move |progress| callback(&progress.into()));
        }
        let is_own_store = private.is_none();
        Self::assemble(
            MirrorStore {
                chunks: shared,
                history: History::new(context),
                local_source: private,
                lazy_source,
                tail_policy: options.tail_policy,
                compaction_request: match options.garbage_collector {
                    GarbageCollector::Manual => None,
                    // A copy of the clone could get the new reference without its chunks.
                    GarbageCollector::External(_) if is_own_store => None,
                    _ => Some(Arc::default()),
                },
                progress: options.progress.clone(),
                warnings: options.warnings.clone(),
            },
            &InlineBuffers::default(),
        )
    }

    /// Returns a view without the files that garbage collection has deleted. It shares the caches.
    pub fn get_current_view(&self) -> Self {
        let shared = Arc::new(self.shared.get_current_view());
        let private = self.private.as_ref().map(|private| Arc::new(private.get_current_view()));
        Self::assemble(
            MirrorStore { chunks: shared, local_source: private, ..self.mirror_store.clone() },
            self.chunks.get_siblings(),
        )
    }

    /// Returns the stores of `mirror_store`, whose history supplies only the caches and settings.
    fn assemble(mut mirror_store: MirrorStore, buffers: &InlineBuffers) -> Self {
        let (shared, private) =
            (Arc::clone(&mirror_store.chunks), mirror_store.local_source.clone());
        let (file_system, template) = (Arc::clone(shared.get_file_system()), &mirror_store.history);
        let (mut lower, mut fetcher) = (Arc::clone(&shared) as Arc<dyn ChunkStore>, None);
        if let Some(source) = &mirror_store.lazy_source {
            let store = Arc::new(FetchingStore::new(lower, Arc::clone(source)));
            (lower, fetcher) = (store.clone(), Some(store as Arc<dyn PathFetcher>));
        }
        let timeline_source = mirror_store.lazy_source.clone().map(|source| source as _);
        let template = template.clone().with_remote_timeline(timeline_source);
        let create_history = |chunks: Arc<dyn ChunkStore>| {
            let nodes = template.get_nodes().with_chunk_store(chunks).with_fetcher(fetcher.clone());
            template.with_context(template.get_context().clone().with_nodes(&nodes))
        };
        let shared_history = create_history(Arc::clone(&lower));
        let chunks = Arc::new(buffers.create_store(match &private {
            Some(private) => Arc::new(LayeredStore::new(Arc::clone(private) as _, lower)),
            None => lower,
        }));
        let history = create_history(Arc::clone(&chunks) as _);
        let history =
            history.with_nodes(&history.get_nodes().with_deferred_edits(DeltaScope::Private));
        mirror_store.history = shared_history;
        Self { file_system, shared, private, chunks, history, mirror_store }
    }

    pub fn get_nodes(&self) -> &NodeStore {
        self.history.get_nodes()
    }

    /// Returns the store that only this clone uses.
    pub fn get_own_store(&self) -> &DiskStore {
        self.private.as_ref().unwrap_or(&self.shared)
    }

    pub fn list_stores(&self) -> impl Iterator<Item = &DiskStore> {
        self.private.iter().chain([&self.shared]).map(Arc::as_ref)
    }

    /// Keeps garbage collection from removing what is read or written until the guards are dropped.
    pub fn begin_write(&self) -> Result<Vec<WriteGuard>> {
        Ok(self.list_stores().map(DiskStore::begin_write).collect::<Result<_, _>>()?)
    }

    /// Returns a durable chunk of the shared store that refers to `roots`.
    pub fn put_pins(&self, roots: &[ChunkHash]) -> Result<ChunkHash> {
        let chunk = Chunk::new(roots, &[]);
        self.shared.put_chunks(std::slice::from_ref(&chunk))?;
        self.shared.sync()?;
        Ok(chunk.hash())
    }
}
