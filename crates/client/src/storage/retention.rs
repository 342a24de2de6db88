//! Copies into a lazy clone's own store the remote's chunks that delivering its work reads.
//!
//! The clone can then commit, push and pull although its cache is empty and the remote has discarded its
//! root. The chunks are found by making those reads. They form paths from the branch's trees, so garbage
//! collection keeps them for as long as the branch has that root.

use std::collections::HashMap;
use std::sync::Arc;

use anabranch_history::{
    BULK_ROW_COUNT, Branch, Changeset, Commit, CommitContent, History, TableWrites,
};
use anabranch_sql::ReadLog;
use anabranch_store::{Chunk, ChunkHash, ChunkStore, StoreError};
use anabranch_tree::NodeStore;
use parking_lot::Mutex;

use super::{WorkingSet, Workspace};
use crate::Result;
use crate::pending::list_pending_commits;

/// The node cache of the reads, which must not hide a chunk that an earlier operation has read.
const NODE_CACHE_SIZE: usize = 32 << 20;

/// Up to this many changed rows of a table, each transaction makes all reads of a commit. Beyond that it makes
/// those of its own rows, so that its cost stays constant. A commit can then need a few further chunks, for which
/// the remote rebuilds the root.
const MAX_REREAD_ROW_COUNT: usize = 128;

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
            // A copy in the state file would not last, because a stored root does not lead to it.
            if !self.stores.shared.contains_chunk(&hash)? {
                chunks.push(chunk);
            }
        }
        if !chunks.is_empty() {
            self.stores.shared.put_chunks(&chunks)?;
        }
        Ok(())
    }

    /// Reads the schemas and the end of the log, as a push and a pull do.
    fn read_log_inputs(&self) -> Result<()> {
        let (nodes, state) = (self.stores.get_nodes(), &self.state.branch);
        self.get_snapshot()?;
        crate::remote::list_work_versions(self)?;
        list_pending_commits(nodes, self.get_head(), state, state.published.index).map(drop)
    }

    /// Records the uncommitted changes as a commit does, unless a table has more than `max_row_count`.
    /// Returns whether it did.
    fn read_commit_inputs(&self, max_row_count: usize) -> Result<bool> {
        let WorkingSet { tables, reads, .. } = self.get_working_set();
        if tables.is_empty() {
            return Ok(true);
        }
        self.read_change_inputs(self.get_clean_branch(), reads, max_row_count)
    }

    /// Records the change from `saved`, which has the same commits, as if that were committed.
    fn read_transaction_inputs(&self, saved: &Workspace) -> Result<bool> {
        let tables = saved.get_working_set().tables.keys();
        let tables = tables.map(|&table| (table, TableWrites::Rows(Vec::new()))).collect();
        let changesets = vec![Changeset { version: self.get_version(), tables }];
        let commit = Commit::new(CommitContent { changesets, ..CommitContent::default() });
        let start = self.get_history().append_commit(
            self.get_clean_branch(),
            commit,
            &saved.get_snapshot()?,
        )?;
        self.read_change_inputs(&start, &ReadLog::default(), BULK_ROW_COUNT)
    }

    fn read_change_inputs(
        &self,
        start: &Branch,
        reads: &ReadLog,
        max_row_count: usize,
    ) -> Result<bool> {
        let history = self.get_history();
        let (before, after) = (history.get_head(start)?, self.get_snapshot()?);
        for table in after.schema.tables.values().filter(|table| !table.is_local) {
            let [before, after] = [&before, &after].map(|rows| rows.get_rows_tree(table.id));
            if before.diff(history.get_nodes(), &after).nth(max_row_count).transpose()?.is_some() {
                return Ok(false);
            }
        }
        Ok(history.record_changeset(start, &after, reads).map(|_| true)?)
    }

    /// Reads what delivering this state's work needs, unless that of `saved` needs it too.
    fn read_delivery_inputs(&self, saved: Option<&Workspace>) -> Result<()> {
        let (state, clean) = (&self.state.branch, self.get_clean_branch());
        if saved.is_none_or(|it| {
            it.state.branch.pins != state.pins || it.get_version() != self.get_version()
        }) {
            self.read_log_inputs()?;
        }
        // `status` compares the stashed changes with the head, also without the remote.
        if self.get_working_set().stashed.is_some() {
            crate::status::build_status(self, ())?;
        }
        let saved = saved.filter(|it| {
            it.state.branch.head == state.head && it.get_clean_branch().get_tip() == clean.get_tip()
        });
        match saved {
            Some(saved) if !self.read_commit_inputs(MAX_REREAD_ROW_COUNT)? => {
                self.read_transaction_inputs(saved).map(drop)
            }
            Some(_) => Ok(()),
            // A larger change becomes a bulk write. That names whole trees, which only the remote can keep.
            None => self.read_commit_inputs(BULK_ROW_COUNT).map(drop),
        }
    }

    /// Reads the chunks that are certain to be retained.
    pub(crate) fn read_retained_inputs(&self) -> Result<()> {
        self.read_log_inputs()?;
        self.read_commit_inputs(MAX_REREAD_ROW_COUNT).map(drop)
    }
}
