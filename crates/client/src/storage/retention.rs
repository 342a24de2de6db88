//! Copies into a lazy clone's own store the remote's chunks that delivering its work reads.
//!
//! The clone can then commit, push and pull although its cache is empty and the remote has discarded its
//! root. The chunks are found by making those reads. They form paths from the branch's trees, so garbage
//! collection keeps them for as long as the branch has that root.

use std::collections::HashMap;
use std::sync::Arc;

use anabranch_history::{BULK_ROW_COUNT, Changeset, Commit, CommitContent, History, TableWrites};
use anabranch_sql::ReadLog;
use anabranch_store::{Chunk, ChunkHash, ChunkStore, StoreError};
use anabranch_table::Snapshot;
use anabranch_tree::NodeStore;
use parking_lot::Mutex;

use super::Workspace;
use crate::Result;
use crate::pending::list_pending_commits;

/// The node cache of the reads, which must not hide a chunk that an earlier operation has read.
const NODE_CACHE_SIZE: usize = 32 << 20;

/// Records the chunks that are read through it.
struct RecordingStore {
    inner: Arc<dyn ChunkStore>,
    chunks: Mutex<HashMap<ChunkHash, Chunk>>,
}

impl RecordingStore {
    fn record_chunk(&self, chunk: &Chunk) {
        self.chunks.lock().insert(chunk.hash(), chunk.clone());
    }
}

impl ChunkStore for RecordingStore {
    fn get_chunk(&self, hash: &ChunkHash) -> Result<Chunk, StoreError> {
        self.inner.get_chunk(hash).inspect(|chunk| self.record_chunk(chunk))
    }

    fn find_chunk(&self, hash: &ChunkHash) -> Option<Chunk> {
        self.inner.find_chunk(hash).inspect(|chunk| self.record_chunk(chunk))
    }

    fn contains_chunk(&self, hash: &ChunkHash) -> Result<bool, StoreError> {
        self.inner.contains_chunk(hash)
    }

    fn put_chunks(&self, chunks: &[Chunk]) -> Result<(), StoreError> {
        self.inner.put_chunks(chunks)
    }

    fn sync(&self) -> Result<(), StoreError> {
        self.inner.sync()
    }

    fn create_bulk_writer(&self) -> Result<Arc<dyn ChunkStore>, StoreError> {
        self.inner.create_bulk_writer()
    }
}

impl Workspace {
    /// Retains the inputs of this state's work, which are durable after the next sync of the store. Those
    /// of `saved`, the clone's present state, are retained already.
    pub(crate) fn retain_delivery_inputs(&self, saved: Option<&Workspace>) -> Result<()> {
        let get_objects = |it: &Workspace| (it.state.branch.head, it.state.working_set);
        if !self.state.mode.is_lazy || saved.is_some_and(|it| get_objects(it) == get_objects(self))
        {
            return Ok(());
        }
        let (nodes, mut reader) = (self.stores.get_nodes(), self.clone());
        let store = Arc::new(RecordingStore {
            inner: Arc::clone(nodes.get_chunk_store()),
            chunks: Mutex::default(),
        });
        let mut recording_nodes = NodeStore::with_cache_size(store.clone(), NODE_CACHE_SIZE)
            .with_fetcher(nodes.get_fetcher().cloned());
        if let Some(scope) = nodes.get_delta_scope() {
            recording_nodes = recording_nodes.with_deferred_edits(scope);
        }
        // A new history has no cached schema.
        let context = self.get_history().get_context().clone();
        reader.stores.history = History::new(context.with_nodes(&recording_nodes));
        reader.read_delivery_inputs(saved)?;

        let mut chunks = Vec::new();
        for (hash, chunk) in std::mem::take(&mut *store.chunks.lock()) {
            if !self.stores.chunks.contains_chunk(&hash)? {
                chunks.push(chunk);
            }
        }
        if !chunks.is_empty() {
            self.stores.shared.put_chunks(&chunks)?;
        }
        Ok(())
    }

    /// Reads what delivering this state's work needs, unless that of `saved` needs it too.
    pub(crate) fn read_delivery_inputs(&self, saved: Option<&Workspace>) -> Result<()> {
        let (history, state) = (self.get_history(), &self.state.branch);
        let rows = self.get_snapshot()?;
        if saved.is_none_or(|it| {
            it.state.branch.pins != state.pins || it.get_version() != self.get_version()
        }) {
            crate::remote::list_work_versions(self)?;
            list_pending_commits(
                history.get_nodes(),
                self.get_head(),
                state,
                state.published.index,
            )?;
        }
        if self.get_working_set().tables.is_empty() {
            return Ok(());
        }
        let clean = self.get_clean_branch();
        let has_same_start = |it: &&Workspace| {
            it.state.branch.head == state.head && it.get_clean_branch().get_tip() == clean.get_tip()
        };
        let (start, reads) = match saved.filter(has_same_start) {
            // Only the rows that differ from the saved ones are read, so many small transactions stay cheap.
            Some(saved) if !saved.get_working_set().tables.is_empty() => {
                let tables = saved.get_working_set().tables.keys();
                let tables = tables.map(|&table| (table, TableWrites::Rows(Vec::new()))).collect();
                let changesets = vec![Changeset { version: self.get_version(), tables }];
                let commit = Commit::new(CommitContent { changesets, ..CommitContent::default() });
                (
                    &history.append_commit(clean, commit, &saved.get_snapshot()?)?,
                    &ReadLog::default(),
                )
            }
            _ => (clean, &self.get_working_set().reads),
        };
        if !is_bulk_change(history.get_nodes(), &history.get_head(start)?, &rows)? {
            history.record_changeset(start, &rows, reads)?;
        }
        Ok(())
    }
}

/// Returns whether a commit of the change names whole trees, which only the remote can keep.
fn is_bulk_change(nodes: &NodeStore, before: &Snapshot, after: &Snapshot) -> Result<bool> {
    for table in after.schema.tables.values().filter(|table| !table.is_local) {
        let mut differences =
            before.get_rows_tree(table.id).diff(nodes, &after.get_rows_tree(table.id));
        if differences.nth(BULK_ROW_COUNT).transpose()?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}
