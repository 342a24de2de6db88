//! Copies into a lazy clone's own store the remote's chunks that delivering its work reads.
//!
//! The clone can then commit, push and pull although its cache is empty and the remote has discarded its
//! root. The chunks are found by making those reads. They form paths from the branch's trees, so garbage
//! collection keeps them for as long as the branch has that root.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use anabranch_history::{Branch, Changeset, Commit, CommitContent, History, TableWrites};
use anabranch_protocol::DEFAULT_BRANCH;
use anabranch_sql::ReadLog;
use anabranch_store::{Chunk, ChunkHash, ChunkStore, StoreError};
use anabranch_tree::{Direction, NodeStore};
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

/// The bytes of recorded chunks at which they are written, so that a bulk write needs constant memory.
const MAX_RECORDED_SIZE: usize = 16 << 20;

/// The most entries of other clones that one pull of a branch other than the default one retains.
const MAX_RETAINED_ENTRY_COUNT: u64 = 256;

/// Copies the chunks that are read through it to `destination`.
struct RecordingStore {
    inner: Arc<dyn ChunkStore>,
    /// A copy in the state file would not last, because a stored root does not lead to it.
    destination: Arc<dyn ChunkStore>,
    recording: Mutex<Recording>,
}

#[derive(Default)]
struct Recording {
    chunks: HashMap<ChunkHash, Chunk>,
    size: usize,
    /// The first failure of a write, which the read that caused it cannot return.
    error: Option<StoreError>,
}

impl RecordingStore {
    fn record_chunk(&self, chunk: &Chunk) {
        let mut recording = self.recording.lock();
        recording.chunks.insert(chunk.hash(), chunk.clone());
        recording.size += chunk.payload().len();
        if recording.size >= MAX_RECORDED_SIZE {
            recording.error = self.write_chunks(std::mem::take(&mut *recording)).err();
        }
    }

    fn write_chunks(&self, recording: Recording) -> Result<(), StoreError> {
        recording.error.map_or(Ok(()), Err)?;
        let mut chunks = Vec::new();
        for (hash, chunk) in recording.chunks {
            if !self.destination.contains_chunk(&hash)? {
                chunks.push(chunk);
            }
        }
        if chunks.is_empty() { Ok(()) } else { self.destination.put_chunks(&chunks) }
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
            destination: self.stores.shared.clone(),
            recording: Mutex::default(),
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
        Ok(store.write_chunks(std::mem::take(&mut *store.recording.lock()))?)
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
    fn read_commit_inputs(&self, max_row_count: Option<usize>) -> Result<bool> {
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
        self.read_change_inputs(&start, &ReadLog::default(), None)
    }

    fn read_change_inputs(
        &self,
        start: &Branch,
        reads: &ReadLog,
        max_row_count: Option<usize>,
    ) -> Result<bool> {
        let history = self.get_history();
        let (before, after) = (history.get_head(start)?, self.get_snapshot()?);
        for table in after.schema.tables.values().filter(|table| !table.is_local) {
            let [before, after] = [&before, &after].map(|rows| rows.get_rows_tree(table.id));
            if let Some(count) = max_row_count
                && before.diff(history.get_nodes(), &after).nth(count).transpose()?.is_some()
            {
                return Ok(false);
            }
        }
        let changeset = history.record_changeset(start, &after, reads)?;
        changeset.iter().try_for_each(|it| self.read_bulk_writes(it)).map(|()| true)
    }

    /// Lists the rows of the bulk writes of `changeset`, as `show` does. Their trees share chunks with the remote's,
    /// which no node rebuilds once their version is retired.
    fn read_bulk_writes(&self, changeset: &Changeset) -> Result<()> {
        let history = self.get_history();
        for (table, writes) in &changeset.tables {
            if let TableWrites::Bulk(_) = writes {
                let schema = history.get_schema(self.get_head(), changeset.version)?;
                for delta in writes.list_deltas(history.get_nodes(), schema.require_table(*table)?)
                {
                    delta?;
                }
            }
        }
        Ok(())
    }

    /// Returns the unpulled commits with a bulk write after the entry with `index`, and the stashed ones.
    fn list_bulk_commits(&self, index: u64) -> Result<Vec<Commit>> {
        let (nodes, mut commits) = (self.stores.get_nodes(), Vec::new());
        let is_bulk = |commit: &&Commit| !commit.list_trees().is_empty();
        let indexes = index.max(self.state.branch.published.index) + 1..=u64::MAX;
        for entry in self.get_head().read_entries(nodes, indexes, Direction::Forward)? {
            commits.extend(entry?.commits.iter().map(|it| &it.commit).filter(is_bulk).cloned());
        }
        commits
            .extend(self.get_working_set().get_stashed_commits().iter().filter(is_bulk).cloned());
        Ok(commits)
    }

    /// Reads the bulk writes of the commits that `saved`, an earlier state of this branch, lacks.
    fn read_new_bulk_commits(&self, saved: &Workspace) -> Result<()> {
        let (head, saved_tip) = (self.get_head(), saved.get_head().get_tip());
        let is_extended = saved.state.branch.published == self.state.branch.published
            && (saved_tip == self.state.branch.published
                || head.contains_entry(self.stores.get_nodes(), &saved_tip)?);
        let index = if is_extended { saved_tip.index } else { 0 };
        let mut commits = self.list_bulk_commits(index)?;
        if !commits.is_empty() {
            let ids: HashSet<_> = saved.list_bulk_commits(index)?.iter().map(Commit::id).collect();
            commits.retain(|commit| !ids.contains(&commit.id()));
        }
        let mut changesets = commits.iter().flat_map(|it| it.list_affected_changesets());
        changesets.try_for_each(|changeset| self.read_bulk_writes(changeset))
    }

    /// Reads the entries that this branch has pulled since `saved`, if the clone writes and the remote can delete
    /// the upstream. A merge into another branch needs them, and no node rebuilds the root of a deleted branch.
    fn read_pulled_entries(&self, saved: &Workspace) -> Result<()> {
        let (state, start) = (&self.state.branch, saved.state.branch.published.index);
        let max_index = saved.get_head().get_tip().index + MAX_RETAINED_ENTRY_COUNT;
        if state.upstream.as_ref().is_some_and(|it| it.branch != DEFAULT_BRANCH)
            && (self.state.delivery.has_pushed() || !state.tips.is_empty())
            && (start + 1..=max_index).contains(&state.published.index)
        {
            // The path to the entry with `start` has changed too.
            let (nodes, indexes) = (self.stores.get_nodes(), start.max(1)..=state.published.index);
            for entry in self.get_head().read_encoded_entries(nodes, indexes, Direction::Forward)? {
                entry?;
            }
        }
        Ok(())
    }

    /// Reads what delivering this state's work needs, unless that of `saved` needs it too.
    fn read_delivery_inputs(&self, saved: Option<&Workspace>) -> Result<()> {
        let (state, clean) = (&self.state.branch, self.get_clean_branch());
        if saved.is_none_or(|it| {
            it.state.branch.pins != state.pins || it.get_version() != self.get_version()
        }) {
            self.read_log_inputs()?;
        }
        if let Some(saved) = saved.filter(|it| it.state.branch_name == self.state.branch_name) {
            self.read_pulled_entries(saved)?;
            self.read_new_bulk_commits(saved)?;
        }
        // `status` compares the stashed changes with the head, also without the remote.
        if self.get_working_set().stashed.is_some() {
            crate::status::build_status(self, ())?;
        }
        let saved = saved.filter(|it| {
            it.state.branch.head == state.head && it.get_clean_branch().get_tip() == clean.get_tip()
        });
        match saved {
            Some(saved) if !self.read_commit_inputs(Some(MAX_REREAD_ROW_COUNT))? => {
                self.read_transaction_inputs(saved).map(drop)
            }
            Some(_) => Ok(()),
            None => self.read_commit_inputs(None).map(drop),
        }
    }

    /// Reads the chunks that are certain to be retained.
    pub(crate) fn read_retained_inputs(&self) -> Result<()> {
        self.read_log_inputs()?;
        self.read_commit_inputs(Some(MAX_REREAD_ROW_COUNT)).map(drop)
    }
}
