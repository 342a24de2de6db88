//! Opens the store, writes trees to it, and copies chunks into it.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, History};
use anabranch_protocol::{Failure, MAX_HASH_COUNT};
use anabranch_store::{
    Chunk, ChunkFetcher, ChunkHash, ChunkStore, CopyOptions, DiskStore, FileSystem, IoResultExt,
    OsFileSystem, PackedChunks, StoreError, StoreJob, StoreKind, copy_missing_chunks,
};
use anabranch_tree::bulk::EvaluationLimits;
use anabranch_tree::{BulkContext, LayeredTree, NodeStore, VisitTrees, persist_trees};
use parking_lot::Mutex;

use super::leases::{LeasePurpose, Leases};
use super::paced_writes::BackgroundWriter;
use super::repair::{Repairer, RepairingStore};
use super::view::SharedView;
use crate::config::Config;
use crate::error::{Result, ServerError};
use crate::peer::CopyScope;
use crate::roots::{RootKey, RootRegistry};
use crate::state::{DatabaseReference, FlushedIndexes, State};

/// One merge may hold this fraction of `request_memory_mib` in rows. Five merges can run at once, and
/// each also has its rows encoded in tree nodes.
const MERGE_MEMORY_DIVISOR: usize = 4;
/// Uploads and their copies stop below this much free disk space, which the Raft log may need.
const MIN_FREE_BYTES: u64 = 128 << 20;

pub(crate) struct Storage {
    pub view: SharedView,
    /// Reads and writes trees through a store that repairs damaged chunks.
    pub history: History,
    /// Like `history`, for trees that the node may lack. An absent chunk is an error.
    pub unrepaired_history: History,
    pub repairer: Arc<Repairer>,
    pub leases: Leases,
    pub background_writer: BackgroundWriter,
    pub roots: RootRegistry,
    /// The root of the newest checkpoint.
    pub checkpoint_root: Mutex<Option<ChunkHash>>,
    /// Held during the response to a lost file, so that no scrub starts or ends meanwhile.
    pub(super) file_repair_mutex: Mutex<()>,
}

impl Storage {
    pub fn open(config: &Config, repairer: Repairer) -> Result<Self> {
        let view = SharedView::new(open_store(&config.data_directory.join("store"))?);
        let scratch_directory = config.data_directory.join("scratch");
        let file_system = Arc::new(OsFileSystem);
        let removal = file_system.remove_directory_all(&scratch_directory);
        removal.with_path("remove", &scratch_directory)?;

        let repairer = Arc::new(repairer);
        let chunks = RepairingStore::new(Arc::new(view.clone()), Arc::clone(&repairer));
        let nodes = NodeStore::with_cache_size(Arc::new(chunks), config.limits.cache_mib << 20);
        let nodes = nodes.with_read_ahead();
        let bulk = BulkContext::new(&nodes)
            .with_scratch_directory(file_system, scratch_directory)
            .with_memory_limit(config.limits.upgrade_memory_mib << 20);
        let default_thread_count = bulk.get_thread_count().div_ceil(2);
        let bulk = bulk
            .with_thread_count(config.limits.upgrade_thread_count.unwrap_or(default_thread_count));
        let limits = EvaluationLimits {
            cpu_time: std::time::Duration::from_secs(config.limits.query_cpu_seconds),
            output_bytes: config.limits.query_output_mib.saturating_mul(1 << 20),
            report_excess: None,
        };
        let (leases, checkpoint_root) = Default::default();
        let history = History::new(bulk)
            .with_evaluation_limits(limits)
            .with_max_merge_size(config.limits.get_request_memory() / MERGE_MEMORY_DIVISOR);
        let unrepaired_nodes = nodes.with_chunk_store(Arc::new(view.clone()));
        Ok(Self {
            roots: RootRegistry::load(&view.get_store(), &unrepaired_nodes),
            unrepaired_history: history.with_nodes(&unrepaired_nodes),
            view,
            history,
            repairer,
            leases,
            background_writer: BackgroundWriter::default(),
            checkpoint_root,
            file_repair_mutex: Mutex::default(),
        })
    }

    /// Returns the store itself, whose reads are never repaired. Untrusted hashes are looked up here.
    pub fn get_disk(&self) -> DiskStore {
        self.view.get_store()
    }

    /// Fails with `disk_full` unless the disk has room for chunks that no entry needs yet.
    pub fn require_free_space(&self) -> Result<()> {
        if OsFileSystem
            .get_free_bytes(self.get_disk().directory())
            .is_some_and(|it| it < MIN_FREE_BYTES)
        {
            let message =
                format!("the node's disk has less than {} MiB free", MIN_FREE_BYTES >> 20);
            return Err(ServerError::refuse(ErrorCode::DiskFull, message));
        }
        Ok(())
    }

    pub fn get_nodes(&self) -> &NodeStore {
        self.history.get_nodes()
    }

    /// Like [`Self::get_nodes`], but reads and writes through the handle of `job`.
    pub fn create_job_nodes(&self, job: &StoreJob) -> NodeStore {
        let chunks =
            RepairingStore::new(Arc::new(job.get_store().clone()), Arc::clone(&self.repairer));
        self.get_nodes().with_chunk_store(Arc::new(chunks)).with_read_ahead()
    }

    /// Returns the root of a lazy clone with `key`, if the node retains it.
    pub fn find_retained_root(&self, key: &RootKey) -> Result<Option<Branch>> {
        let load = |object| self.unrepaired_history.get_nodes().get_object(&object);
        Ok(self.roots.find_object(key).map(load).transpose()?)
    }

    pub fn save_root_list(&self) -> Result<()> {
        self.roots.save(&self.get_disk(), self.get_nodes())
    }

    /// Reads a non-empty prefix of `hashes`. `repair` stores the chunk that its argument names.
    pub fn read_chunks_with_repair(
        &self,
        hashes: &[ChunkHash],
        repair: impl Fn(StoreError) -> Result<Chunk>,
    ) -> Result<PackedChunks> {
        let disk = self.get_disk();
        loop {
            match disk.fetch_chunks(hashes) {
                Ok(chunks) => return Ok(PackedChunks::pack(&chunks)),
                // Reading it back ends the loop if the repair had no effect.
                Err(error) => drop(disk.get_chunk(&repair(error)?.hash())?),
            }
        }
    }

    /// Writes the trees of `value` without a sync, and returns their roots.
    pub fn persist_trees(&self, value: &impl VisitTrees) -> Result<Vec<ChunkHash>> {
        let mut trees = Vec::new();
        value.visit_trees(&mut |tree| trees.push(tree.clone()));
        persist_trees(self.get_nodes(), &trees)?;
        Ok(trees.iter().flat_map(LayeredTree::list_references).collect())
    }

    /// Like [`Storage::persist_trees`], and also returns the roots of the suspended databases.
    pub fn persist_state_trees(&self, state: &State) -> Result<Vec<ChunkHash>> {
        let mut roots = self.persist_trees(state)?;
        roots.extend(state.suspended.values().map(DatabaseReference::get_root));
        Ok(roots)
    }

    /// Writes the data that `state` holds only in memory, without a sync, so that it can be freed.
    /// A failure is transient, because this reads only write indexes, which are rebuilt if damaged.
    pub fn spill_state(&self, state: &mut State) -> Result<()> {
        let mut flushed = FlushedIndexes::default();
        let result = state.persist(self.get_nodes(), &mut flushed);
        result.map_err(|error| ServerError::create_unavailable(error.to_string()))?;
        state.adopt_flushed(self.get_nodes(), &flushed);
        Ok(())
    }

    /// Makes the written chunks durable and lists their files, before the Raft log refers to them.
    pub fn sync_chunks(&self) -> Result<()> {
        let disk = self.get_disk();
        disk.sync()?;
        disk.update_inventory().map_err(|error| match error {
            // The scrubber finds the same loss and repairs it.
            StoreError::CorruptFile { .. } => ServerError::create_unavailable(error.to_string()),
            error => error.into(),
        })
    }

    /// Makes the written chunks under `roots` durable, and keeps them for the time of a lease.
    pub fn sync_roots(&self, roots: Vec<ChunkHash>) -> Result<()> {
        if !self.are_roots_durable(&roots) {
            self.sync_chunks()?;
        }
        self.leases.grant(LeasePurpose::Copy, roots);
        Ok(())
    }

    /// Returns whether leases show that all chunks under `roots` are present and durable.
    pub fn are_roots_durable(&self, roots: &[ChunkHash]) -> bool {
        roots.is_empty() || {
            let copied_roots = HashSet::<_>::from_iter(self.leases.list_copied_roots());
            roots.iter().all(|root| copied_roots.contains(root))
        }
    }

    /// Makes the chunks under `roots` present and durable, and keeps them for the time of a lease.
    /// A chunk that `source` reports as missing is lost on every node, and is left out.
    pub fn copy_chunks(
        &self,
        source: &dyn ChunkFetcher,
        roots: Vec<ChunkHash>,
        scope: CopyScope,
    ) -> Result<()> {
        let _guard = self.get_disk().begin_write()?;
        // Every later Raft entry waits for this call, which usually follows the leader's distribution.
        if scope == CopyScope::NewChunks && self.are_roots_durable(&roots) {
            return self.sync_roots(roots);
        }
        let mut complete_roots = self.leases.list_copied_roots();
        complete_roots.extend(*self.checkpoint_root.lock());
        let skip_missing = |hash| self.repairer.damage.add_lost_chunk(hash);
        let options = CopyOptions {
            complete_roots: if scope == CopyScope::NewChunks { &complete_roots } else { &[] },
            skip_missing: Some(&skip_missing),
            ..CopyOptions::default()
        };
        copy_missing_chunks(source, &self.view, &roots, &options)?;
        self.sync_chunks()?;
        self.leases.grant(LeasePurpose::Copy, roots);
        Ok(())
    }

    /// Like [`Storage::copy_chunks`] for chunks that a client has uploaded. Fails with the hashes
    /// of some absent chunks if the upload is incomplete.
    pub fn adopt_upload(&self, roots: Vec<ChunkHash>, scope: CopyScope) -> Result<()> {
        let fetcher = MissingChunkRecorder::default();
        let result = self.copy_chunks(&fetcher, roots, scope);
        let mut missing = fetcher.0.into_inner();
        missing.sort();
        missing.truncate(MAX_HASH_COUNT);
        if missing.is_empty() { result } else { Err(Failure::MissingChunks(missing).into()) }
    }
}

/// Opens or creates the store, and replaces whatever it has lost other than chunks.
fn open_store(directory: &Path) -> Result<DiskStore> {
    let file_system: Arc<dyn FileSystem> = Arc::new(OsFileSystem);
    StoreKind::Node.require(&file_system, directory)?;
    // Opening writes nothing, so a node also starts on a full disk.
    let open = |error| DiskStore::open(Arc::new(OsFileSystem), directory).or(Err(error));
    let store = DiskStore::open_for_repair(Arc::new(OsFileSystem), directory).or_else(open)?;
    if let Err(error) = StoreKind::Node.write_mark(&*file_system, directory) {
        tracing::warn!(%error, "cannot mark the store as a node's");
    }
    store.start_tracking_segments()?;
    Ok(store)
}

/// A source that has no chunk and records which ones it was asked for.
#[derive(Default)]
struct MissingChunkRecorder(Mutex<Vec<ChunkHash>>);

impl ChunkFetcher for MissingChunkRecorder {
    fn fetch_chunks(&self, hashes: &[ChunkHash]) -> Result<Vec<Chunk>, StoreError> {
        self.0.lock().extend(hashes);
        Ok(Vec::new())
    }
}
