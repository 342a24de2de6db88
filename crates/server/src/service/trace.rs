//! Repeats a lazy clone's statements or merge without any effect, and returns what they read.
//!
//! The clone's own reads are sequential, so each absent chunk would cost it a round trip. A trace is only
//! a prefetch: whatever ends it, an error included, the reply has what was read until then.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_history::{
    Branch, History, MergeRequest, RecordingTimeline, TimelineQuery, TimelineRecords, TracedMerge,
};
use anabranch_protocol::{
    BranchPath, MAX_KNOWN_CHUNK_COUNT, Trace, TraceRequest, TracedWork, get_hash_prefix,
};
use anabranch_sql::{ScriptEngine, Transaction};
use anabranch_store::{
    Chunk, ChunkHash, ChunkStore, LayeredStore, MemoryStore, PackedChunks, StoreError,
};
use anabranch_tree::bulk::EvaluationLimits;
use anabranch_tree::{BulkContext, DeltaScope, NodeStore};
use parking_lot::Mutex;

use super::lazy::{LazyHandler, find_branch_with_entry};
use crate::error::{Result, ServerError, check_limit};
use crate::roots::RootTarget;
use crate::state::{BranchLog, State};
use crate::storage::Storage;
use crate::task::{catch_panic, run_blocking};

/// A trace ends when its reply has this many uncompressed bytes of chunks, or of history records.
const MAX_REPLY_BYTES: usize = 4 << 20;
/// It also ends when it has read this many bytes, including chunks that the clone has.
const MAX_READ_BYTES: usize = 32 << 20;
/// It also ends after this time, which matters only if the disk is slow.
const TIMEOUT: Duration = Duration::from_secs(2);
/// The memory of its decoded nodes, of its merge, and of one step of a migration.
const MAX_MEMORY_BYTES: usize = 16 << 20;
const MIGRATION_CPU_TIME: Duration = Duration::from_millis(200);
/// The most commits that are replayed or undone for its root.
const MAX_ROOT_DISTANCE: u64 = 2000;
/// The most entries without commits that are skipped after the entry of a merge.
const MAX_EMPTY_ENTRY_COUNT: usize = 64;

impl LazyHandler {
    pub(super) async fn trace_work(
        &self,
        state: Arc<State>,
        path: BranchPath,
        request: TraceRequest,
    ) -> Result<Trace> {
        check_limit("known_chunks", request.known_chunks.len(), MAX_KNOWN_CHUNK_COUNT)?;
        // A tree of the caller's choice could belong to another database.
        if let TracedWork::Merge(merge) = &request.work
            && merge.commits.iter().any(|commit| !commit.list_trees().is_empty())
        {
            return Err(ServerError::refuse(ErrorCode::InvalidInput, "a bulk commit has no trace"));
        }
        let (request, current) = (Arc::new(request), Arc::clone(&state));
        let work = Arc::clone(&request);
        let list = move |storage: &Storage| list_targets(storage, &current, &path, &work.work);
        let mut roots = Vec::new();
        for target in run_blocking(&self.storage, list).await? {
            let root = self.retainer.builder.build_root(&state, &target, MAX_ROOT_DISTANCE).await?;
            let Some(root) = root else { break };
            self.retainer.record_sent_root(&root);
            roots.push((root.branch, Arc::clone(root.state.get_log(&target.path)?)));
        }
        let limit = match request.work {
            TracedWork::Script { .. } => &self.script_traces,
            TracedWork::Merge(_) => &self.merge_traces,
        };
        let permit = Arc::clone(limit).acquire_owned().await;
        let run = move |storage: &Storage| {
            let _permit = permit;
            Ok(catch_panic(|| Ok(run_trace(storage, &roots, &request))).unwrap_or_default())
        };
        run_blocking(&self.storage, run).await
    }
}

/// Returns the roots to run `work` on. A merge also runs after the next entry if that is an upgrade,
/// because the clone then propagates the same commits through its migration.
fn list_targets(
    storage: &Storage,
    state: &State,
    path: &BranchPath,
    work: &TracedWork,
) -> Result<Vec<RootTarget>> {
    let (entry, oldest_version) = match work {
        TracedWork::Script { entry, oldest_version, .. } => (entry, *oldest_version),
        TracedWork::Merge(merge) => (&merge.entry, merge.versions.0),
    };
    let nodes = storage.get_nodes();
    let Some(path) = find_branch_with_entry(nodes, state, path, entry)? else {
        return Ok(Vec::new());
    };
    let (log, mut indexes) = (&state.get_log(&path)?.branch, vec![entry.index]);
    if let TracedWork::Merge(TracedMerge { versions: (_, newest_version), .. }) = work {
        let later_count = log.count_commits_after(nodes, entry.index)?;
        for index in (entry.index + 1..=log.get_tip().index).take(MAX_EMPTY_ENTRY_COUNT) {
            if log.count_commits_after(nodes, index)? < later_count {
                break;
            }
            if log.get_version_at(index) > *newest_version {
                indexes.push(index);
                break;
            }
            indexes[0] = index;
        }
    }
    indexes.retain(|&index| log.get_version_at(index) >= log.get_first_live_version());
    let create_target = |index| RootTarget::from_entry_index(path.clone(), index, oldest_version);
    Ok(indexes.into_iter().map(create_target).collect())
}

fn run_trace(
    storage: &Storage,
    roots: &[(Branch, Arc<BranchLog>)],
    request: &TraceRequest,
) -> Trace {
    let recorder = Arc::new(RecordingStore {
        inner: Arc::new(storage.view.clone()),
        known_prefixes: request.known_chunks.iter().copied().collect(),
        deadline: Instant::now() + TIMEOUT,
        recording: Mutex::default(),
    });
    let history = create_history(&storage.history, Arc::clone(&recorder));
    let mut lookups: Vec<(TimelineQuery, TimelineRecords)> = Vec::new();
    for (root, log) in roots {
        match &request.work {
            TracedWork::Script { script, .. } => {
                if let Ok(rows) = history.get_head(root) {
                    let mut engine = ScriptEngine::new(history.get_nodes().clone());
                    let mut transaction = Transaction::new(rows, &[]);
                    engine.trace_script(&mut transaction, script);
                    // The clone makes the reads of a commit after each write, to retain their chunks.
                    drop(history.record_changeset(root, &transaction.snapshot, &transaction.reads));
                }
            }
            TracedWork::Merge(TracedMerge { commits, .. }) => {
                let (index, max_length) = (&log.index, MAX_REPLY_BYTES / roots.len());
                let timeline = RecordingTimeline::new(storage.get_nodes(), index, max_length);
                let request =
                    MergeRequest { commits, checks_late_commits: true, ..Default::default() };
                drop(history.merge(root, &timeline, request));
                lookups.extend(timeline.into_lookups());
            }
        }
    }
    let Recording { chunks, is_truncated, .. } = std::mem::take(&mut *recorder.recording.lock());
    Trace { chunks: PackedChunks::pack(&chunks), lookups, is_truncated }
}

/// Returns a history that edits trees as a clone does, reads through `recorder`, and writes to memory.
fn create_history(template: &History, recorder: Arc<RecordingStore>) -> History {
    let chunks = Arc::new(LayeredStore::new(Arc::new(MemoryStore::default()), recorder));
    let nodes = NodeStore::with_cache_size(chunks, MAX_MEMORY_BYTES);
    let context = BulkContext::new(&nodes.with_deferred_edits(DeltaScope::Private));
    let (cpu_time, output_bytes) = (MIGRATION_CPU_TIME, MAX_MEMORY_BYTES as u64);
    (template.with_context(context.with_thread_count(1).with_memory_limit(MAX_MEMORY_BYTES)))
        .with_evaluation_limits(EvaluationLimits { cpu_time, output_bytes, report_excess: None })
        .with_max_merge_size(MAX_MEMORY_BYTES)
}

/// Reads the node's store until a limit, and keeps the chunks that the clone lacks.
struct RecordingStore {
    inner: Arc<dyn ChunkStore>,
    known_prefixes: HashSet<u32>,
    deadline: Instant,
    recording: Mutex<Recording>,
}

#[derive(Default)]
struct Recording {
    chunks: Vec<Chunk>,
    hashes: HashSet<ChunkHash>,
    reply_bytes: usize,
    read_bytes: usize,
    /// Whether the reply is full.
    is_truncated: bool,
}

impl ChunkStore for RecordingStore {
    fn get_chunk(&self, hash: &ChunkHash) -> Result<Chunk, StoreError> {
        let recording = self.recording.lock();
        if recording.is_truncated
            || recording.read_bytes > MAX_READ_BYTES
            || Instant::now() > self.deadline
        {
            return Err(StoreError::Cancelled);
        }
        drop(recording);
        let chunk = self.inner.get_chunk(hash)?;
        let (mut recording, length) = (self.recording.lock(), chunk.bytes().len());
        recording.read_bytes += length;
        if !self.known_prefixes.contains(&get_hash_prefix(hash)) && recording.hashes.insert(*hash) {
            recording.reply_bytes += length;
            recording.is_truncated = recording.reply_bytes > MAX_REPLY_BYTES;
            if !recording.is_truncated {
                recording.chunks.push(chunk.clone());
            }
        }
        Ok(chunk)
    }

    fn contains_chunk(&self, _: &ChunkHash) -> Result<bool, StoreError> {
        Ok(false)
    }

    fn put_chunks(&self, _: &[Chunk]) -> Result<(), StoreError> {
        Err(StoreError::Cancelled)
    }

    fn sync(&self) -> Result<(), StoreError> {
        Ok(())
    }

    fn create_bulk_writer(&self) -> Result<Arc<dyn ChunkStore>, StoreError> {
        Err(StoreError::Cancelled)
    }
}
