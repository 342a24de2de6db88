//! Merges a long series of commits into a clone's branch as several entries, in the memory of one.
//!
//! Each batch looks up the writes that its authors had not seen, in a range of the log that has all earlier
//! batches. Their records therefore go to an index in the store, and the log is read only up to its former end.

use anabranch_tree::NodeStore;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::{
    Branch, Commit, History, LogTimeline, Lookup, MergeOutcome, MergeRequest, RecordVisitor,
    Result, Timeline, WriteIndex,
};

/// The tree nodes of the batches are written once they have this size.
const MAX_UNWRITTEN_SIZE: u64 = 1 << 20;
/// The same for their records, which each later batch searches at random.
const MAX_UNFLUSHED_SIZE: usize = 16 << 20;
/// The cache of the nodes that the batches read and write, few of which a later batch needs.
const CACHE_SIZE: usize = 32 << 20;

/// A branch with the batches so far.
pub struct BatchMerge<'a> {
    history: History,
    branch: Branch,
    timeline: BatchTimeline<'a>,
    /// One thread. A batch of row writes is too small for the global pool, whose threads each keep freed memory.
    pool: Option<ThreadPool>,
}

struct BatchTimeline<'a> {
    /// Has the cache that outlasts the merge, because each batch reads the index again.
    nodes: &'a NodeStore,
    start: &'a Branch,
    start_timeline: &'a LogTimeline,
    /// The records of the entries after `start`.
    index: WriteIndex,
}

impl Timeline for BatchTimeline<'_> {
    fn scan(
        &self,
        nodes: &NodeStore,
        branch: &Branch,
        lookup: &Lookup,
        visit: RecordVisitor,
    ) -> Result<()> {
        self.start_timeline.scan(nodes, self.start, lookup, visit)?;
        self.index.scan(self.nodes, branch, lookup, visit)
    }
}

impl<'a> BatchMerge<'a> {
    /// Starts at `start`, which `start_timeline` describes.
    pub fn new(history: &'a History, start: &'a Branch, start_timeline: &'a LogTimeline) -> Self {
        let nodes = history.get_nodes();
        let timeline = BatchTimeline { nodes, start, start_timeline, index: WriteIndex::default() };
        let history = history.with_nodes(&nodes.with_separate_cache(CACHE_SIZE));
        let pool = ThreadPoolBuilder::new().num_threads(1).build().ok();
        Self { history, branch: start.clone(), timeline, pool }
    }

    /// Merges the next batch. If that has conflicts, nothing changes.
    pub fn merge_batch(&mut self, request: MergeRequest) -> Result<BatchResult> {
        let nodes = self.history.get_nodes();
        self.branch.spill_trees_above(nodes, MAX_UNWRITTEN_SIZE)?;
        let index = &mut self.timeline.index;
        if index.get_unflushed_size() > MAX_UNFLUSHED_SIZE {
            *index = index.flush_to_store(&nodes.with_write_through())?.into();
        }
        let is_cheap = |commit: &Commit| {
            commit.list_trees().is_empty()
                && commit
                    .get_oldest_written_version()
                    .is_none_or(|it| it >= self.branch.get_version())
        };
        let merge = || self.history.merge(&self.branch, &self.timeline, request);
        let outcome = match self.pool.as_ref().filter(|_| request.commits.iter().all(is_cheap)) {
            Some(pool) => pool.install(merge),
            None => merge(),
        };
        Ok(match outcome? {
            MergeOutcome::Merged(merged) => {
                self.timeline.index.add_layer(merged.records);
                self.branch = merged.branch;
                BatchResult::Merged(merged.entry.commits.into_iter().map(|it| it.commit).collect())
            }
            MergeOutcome::Unchanged => BatchResult::Merged(Vec::new()),
            MergeOutcome::Conflicted(_) => BatchResult::Conflicted,
        })
    }

    /// Returns the branch with all merged batches.
    pub fn into_branch(self) -> Branch {
        self.branch
    }
}

/// What [`BatchMerge::merge_batch`] did.
pub enum BatchResult {
    /// The branch has every commit, and had lacked these.
    Merged(Vec<Commit>),
    /// The commits have no merged state, although they may have one together with later batches.
    Conflicted,
}
