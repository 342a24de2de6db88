//! Reads nodes through the cache, and writes in-memory nodes and objects to the chunk store.
//!
//! An in-memory node records which node store it was written to. It is marked only after the
//! write succeeds and only together with all its in-memory descendants, so a marked node never
//! hides an unwritten one.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anabranch_base::Record;
use anabranch_store::{Chunk, ChunkHash, ChunkStore, read_without_blocking};
use bytes::Bytes;
use rayon::prelude::*;

use crate::batch::map_batch;
use crate::budget::{READ_WORK, WRITE_WORK, WorkBudget};
use crate::cache::Cache;
use crate::error::{Result, TreeError};
use crate::fetch::PathFetcher;
use crate::layered::{
    DeltaScope, LayeredTree, NewChunk, PARALLEL_PACK_COUNT, StoredChunk, collect_new_chunks,
};
use crate::node::{Children, Link, Node, VALUE_LEVEL};
use crate::tree::Tree;

const DEFAULT_CACHE_SIZE: usize = 256 << 20;
const NODES_PER_WRITE: usize = 128;
const PACKS_PER_WRITE: usize = 8;
/// From this many nodes on, several threads write: the store compresses in the calling thread.
const PARALLEL_NODE_COUNT: usize = 384;

/// Whether a node that is read from the chunk store enters the cache.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CachePolicy {
    Insert,
    /// For long scans, which would otherwise evict the working set.
    LookupOnly,
    /// For validation, which must prove that the chunk store has the node.
    Bypass,
}

/// A value that holds trees.
pub trait VisitTrees {
    /// Calls `visit` on every tree, in an order that depends only on the value.
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree));
}

impl VisitTrees for Tree {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        visit(&self.clone().into());
    }
}

impl VisitTrees for LayeredTree {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        visit(self);
    }
}

struct Caches {
    nodes: Cache<Node, 64>,
    /// A tree keeps the deltas that it has read, so lookups are rare and need no shards.
    deltas: Cache<StoredChunk, 1>,
}

impl Caches {
    fn new(size: usize) -> Arc<Self> {
        Arc::new(Self { nodes: Cache::new(size), deltas: Cache::new(size / 4) })
    }
}

/// A chunk store with a bounded cache of decoded nodes. Clones share both.
#[derive(Clone)]
pub struct NodeStore {
    chunks: Arc<dyn ChunkStore>,
    cache: Arc<Caches>,
    /// Identifies `chunks` within this process. Never 0.
    id: u64,
    is_write_through: bool,
    has_short_merges: bool,
    has_read_ahead: bool,
    delta_scope: Option<DeltaScope>,
    fetcher: Option<Arc<dyn PathFetcher>>,
    budget: Option<Arc<WorkBudget>>,
    /// Counts the bytes of the values that lookups return.
    lookup_budget: Option<Arc<WorkBudget>>,
}

impl NodeStore {
    /// Returns a node store whose cache grows on demand to 256 MiB of nodes and 64 MiB of deltas.
    pub fn new(chunks: Arc<dyn ChunkStore>) -> Self {
        Self::with_cache_size(chunks, DEFAULT_CACHE_SIZE)
    }

    /// Returns a node store whose cache grows on demand to `cache_size` bytes of nodes, and a
    /// quarter as much of deltas.
    pub fn with_cache_size(chunks: Arc<dyn ChunkStore>, cache_size: usize) -> Self {
        Self::from_parts(chunks, Caches::new(cache_size))
    }

    /// Returns a handle with an empty cache of `cache_size` bytes, for work that reads and writes many nodes once.
    pub fn with_separate_cache(&self, cache_size: usize) -> Self {
        Self { cache: Caches::new(cache_size), ..self.clone() }
    }

    /// Returns a node store over `chunks` that shares this one's cache, fetcher and budget.
    pub fn with_chunk_store(&self, chunks: Arc<dyn ChunkStore>) -> Self {
        let (fetcher, budget) = (self.fetcher.clone(), self.budget.clone());
        Self { fetcher, budget, ..Self::from_parts(chunks, self.cache.clone()) }
    }

    /// Returns a handle with a new cache of the same size.
    pub fn with_empty_cache(&self) -> Self {
        let Caches { nodes, deltas } = &*self.cache;
        let caches = Caches { nodes: nodes.create_empty(), deltas: deltas.create_empty() };
        Self { cache: Arc::new(caches), ..self.clone() }
    }

    /// Returns a handle whose operations fail with [`TreeError::Cancelled`] once they exceed `budget`.
    pub fn with_budget(&self, budget: &Arc<WorkBudget>) -> Self {
        Self { budget: Some(Arc::clone(budget)), ..self.clone() }
    }

    /// Returns a handle with which [`LayeredTree::get`] fails with [`TreeError::Cancelled`] once the values
    /// that it has found exceed `max_size` bytes in total.
    pub fn with_lookup_limit(&self, max_size: u64) -> Self {
        Self { lookup_budget: Some(Arc::new(WorkBudget::new(max_size))), ..self.clone() }
    }

    /// Counts a value of `size` bytes against the [lookup limit](Self::with_lookup_limit), if there is one.
    #[inline]
    pub(crate) fn add_lookup_size(&self, size: usize) -> Result<()> {
        self.lookup_budget.as_ref().map_or(Ok(()), |budget| budget.add_work(size as u64))
    }

    /// Returns a handle whose edits and diffs read several nodes from the disk at once.
    ///
    /// It is off by default, because it costs a system call for each node that is only in the page cache.
    /// Turn it on where batches meet a cold disk. See `journal/decisions/cold-pushes.md`.
    pub fn with_read_ahead(&self) -> Self {
        Self { has_read_ahead: true, ..self.clone() }
    }

    /// Returns whether [`Tree::start_key_reads`] has an effect.
    #[inline]
    pub fn has_read_ahead(&self) -> bool {
        let allows_reads = |budget: &WorkBudget| budget.allows_disk_reads() || budget.has_polls();
        self.has_read_ahead && self.budget.as_deref().is_none_or(allows_reads)
    }

    /// Starts the read of a chunk. Its lookup may need the disk too, and waits only if the budget allows it.
    pub(crate) fn start_read(&self, hash: &ChunkHash) {
        match self.budget.as_deref().is_none_or(WorkBudget::allows_disk_reads) {
            true => self.chunks.start_read(hash),
            false => read_without_blocking(|| self.chunks.start_read(hash)),
        }
    }

    /// Counts `work` against the budget, if there is one.
    #[inline]
    pub fn add_work(&self, work: u64) -> Result<()> {
        self.budget.as_ref().map_or(Ok(()), |budget| budget.add_work(work))
    }

    /// Fails, before an operation that does not count as it runs, unless `work` remains in the budget.
    pub(crate) fn require_work(&self, work: u64) -> Result<()> {
        self.budget.as_ref().map_or(Ok(()), |budget| budget.require_work(work))
    }

    /// Returns this handle with the source of the nodes that its chunk store lacks.
    pub fn with_fetcher(self, fetcher: Option<Arc<dyn PathFetcher>>) -> Self {
        Self { fetcher, ..self }
    }

    /// Returns the source of the nodes that the chunk store lacks.
    #[inline]
    pub fn get_fetcher(&self) -> Option<&Arc<dyn PathFetcher>> {
        self.fetcher.as_ref()
    }

    fn from_parts(chunks: Arc<dyn ChunkStore>, cache: Arc<Caches>) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        let id = NEXT_ID.fetch_add(1, Ordering::Relaxed);
        let (delta_scope, fetcher, budget) = Default::default();
        Self {
            chunks,
            cache,
            id,
            is_write_through: false,
            has_short_merges: false,
            has_read_ahead: false,
            delta_scope,
            fetcher,
            budget,
            lookup_budget: None,
        }
    }

    /// Returns a handle for edits whose results supersede their inputs and will be persisted.
    ///
    /// [`Tree::apply`] then does not cache the nodes that it replaces, and a large batch puts its
    /// new nodes as it finishes them, so its memory is bounded. If the chunk store is garbage
    /// collected, the caller holds a write guard until it has published the results.
    pub fn with_write_through(&self) -> Self {
        Self { is_write_through: true, ..self.clone() }
    }

    /// Returns a handle with which [`LayeredTree::apply`] records small batches as deltas of `scope`.
    ///
    /// That writes a few chunks instead of several for each edit. It is off by default because a
    /// root hash then needs a compaction: use it where few states are hashed. See `journal/decisions/deltas.md`.
    pub fn with_deferred_edits(&self, scope: DeltaScope) -> Self {
        Self { delta_scope: Some(scope), ..self.clone() }
    }

    /// Returns a handle with which every edit gives a canonical tree.
    pub fn with_eager_edits(&self) -> Self {
        Self { delta_scope: None, ..self.clone() }
    }

    /// Returns the scope of new deltas, or `None` if edits are eager.
    pub fn get_delta_scope(&self) -> Option<DeltaScope> {
        self.delta_scope
    }

    /// Returns the number of edits that cost as much through this handle as `edit_count` eager ones.
    /// Callers scale the size from which a batch repays the thread pool.
    pub fn scale_edit_count(&self, edit_count: usize) -> usize {
        const DEFERRED_EDITS_PER_EAGER_EDIT: usize = 16;
        edit_count * if self.delta_scope.is_some() { DEFERRED_EDITS_PER_EAGER_EDIT } else { 1 }
    }

    /// Returns a handle whose edits leave large merges of deltas to a later edit through another handle.
    pub fn with_short_merges(&self) -> Self {
        Self { has_short_merges: true, ..self.clone() }
    }

    pub(crate) fn has_short_merges(&self) -> bool {
        self.has_short_merges
    }

    pub(crate) fn is_write_through(&self) -> bool {
        self.is_write_through
    }

    /// Returns the underlying chunk store.
    pub fn get_chunk_store(&self) -> &Arc<dyn ChunkStore> {
        &self.chunks
    }

    /// Writes `object` and the unwritten nodes and deltas of its trees, without a sync. The
    /// object's chunk references the roots of the trees, their deltas, and then `extra_references`.
    pub fn put_object<T: Record + VisitTrees>(
        &self,
        object: &T,
        extra_references: &[ChunkHash],
    ) -> Result<ChunkHash> {
        let trees = list_trees([object]);
        // Packing gives the deltas the addresses that the object's encoding contains.
        let delta_chunks = collect_new_chunks(&trees);
        let roots = trees.iter().filter_map(|tree| tree.get_canonical_layer().root_hash());
        let deltas = BTreeSet::from_iter(trees.iter().flat_map(LayeredTree::list_delta_references));
        let references =
            Vec::from_iter(roots.chain(deltas).chain(extra_references.iter().copied()));
        let chunk = Chunk::new(&references, &object.to_record());
        let hash = chunk.hash();
        self.write_trees(&trees, delta_chunks, Some(chunk))?;
        Ok(hash)
    }

    /// Reads an object that [`NodeStore::put_object`] wrote.
    pub fn get_object<T: Record>(&self, hash: &ChunkHash) -> Result<T> {
        Ok(T::from_record(self.chunks.get_chunk(hash)?.payload())?)
    }

    /// Returns whether this store has every node that `value` holds in memory, and `value` has no
    /// deltas, so that its stored form can replace it.
    pub fn has_written_trees(&self, value: &impl VisitTrees) -> bool {
        let mut is_written = true;
        value.visit_trees(&mut |tree| {
            let root = tree.as_canonical().map(Tree::get_memory_root);
            is_written &= root.is_some_and(|root| root.is_none_or(|root| self.is_written(root)));
        });
        is_written
    }

    pub(crate) fn is_written(&self, node: &Node) -> bool {
        node.get_store_id() == self.id
    }

    /// Appends the unwritten nodes at and below `node` to `unwritten`, children first.
    pub(crate) fn collect_unwritten(
        &self,
        node: Option<&Arc<Node>>,
        unwritten: &mut Vec<Arc<Node>>,
    ) {
        if let Some(node) = node.filter(|node| !self.is_written(node)) {
            for child in node.children() {
                self.collect_unwritten(child.as_ref(), unwritten);
            }
            unwritten.push(node.clone());
        }
    }

    fn write_trees(
        &self,
        trees: &[LayeredTree],
        mut delta_chunks: Vec<Arc<NewChunk>>,
        object: Option<Chunk>,
    ) -> Result<()> {
        let mut nodes = Vec::new();
        for tree in trees {
            self.collect_unwritten(tree.get_canonical_layer().get_memory_root(), &mut nodes);
        }
        delta_chunks.retain(|chunk| chunk.store_id.load(Ordering::Acquire) != self.id);
        // Versions of a tree that are persisted together share nodes and deltas.
        remove_repeats(&mut nodes);
        remove_repeats(&mut delta_chunks);
        self.require_work(nodes.len() as u64 * WRITE_WORK)?;
        let mut other_chunks = Vec::from_iter(delta_chunks.iter().map(|it| it.chunk.clone()));
        if other_chunks.len() >= PARALLEL_PACK_COUNT {
            other_chunks
                .par_chunks(PACKS_PER_WRITE)
                .try_for_each(|it| self.chunks.put_chunks(it))?;
            other_chunks.clear();
        }
        other_chunks.extend(object);
        if nodes.len() >= PARALLEL_NODE_COUNT {
            let batches: Vec<_> = nodes.chunks(NODES_PER_WRITE).collect();
            let write_batch = |batch: &&[_]| self.write_batch(batch, Vec::new());
            map_batch::<_, _, Result<()>>(&batches, nodes.len(), 0, write_batch)?;
            self.write_batch(&[], other_chunks)?;
        } else {
            self.write_batch(&nodes, other_chunks)?;
        }
        nodes.iter().for_each(|node| node.set_store_id(self.id));
        delta_chunks.iter().for_each(|chunk| chunk.store_id.store(self.id, Ordering::Release));
        Ok(())
    }

    fn write_batch(&self, nodes: &[Arc<Node>], other_chunks: Vec<Chunk>) -> Result<()> {
        let chunks: Vec<_> =
            nodes.iter().map(|node| node.chunk().clone()).chain(other_chunks).collect();
        if !chunks.is_empty() {
            self.chunks.put_chunks(&chunks)?;
        }
        nodes.iter().for_each(|node| self.cache.nodes.insert(node.to_childless()));
        Ok(())
    }

    pub(crate) fn get_delta_cache(&self) -> &Cache<StoredChunk, 1> {
        &self.cache.deltas
    }

    pub(crate) fn find_cached_node(&self, hash: &ChunkHash) -> Option<Arc<Node>> {
        self.cache.nodes.get(hash)
    }

    pub(crate) fn cache_node(&self, node: Arc<Node>) {
        self.cache.nodes.insert(node);
    }

    /// Returns the target of `link`, checked against the link's entry count.
    fn load_link(&self, link: Link, policy: CachePolicy) -> Result<Arc<Node>> {
        let find_cached =
            || (policy != CachePolicy::Bypass).then(|| self.cache.nodes.get(&link.hash))?;
        self.add_work(1)?;
        let node = match link.node.or_else(find_cached) {
            Some(node) => node,
            None => {
                let chunk = self.read_chunk(&link.hash)?;
                let node = Arc::new(Node::decode(chunk, Children::new())?);
                if policy == CachePolicy::Insert {
                    self.cache.nodes.insert(node.clone());
                }
                node
            }
        };
        if node.entry_count() != link.entry_count {
            return Err(node.create_error("its entry count differs from the one in its parent"));
        }
        Ok(node)
    }

    fn read_chunk(&self, hash: &ChunkHash) -> Result<Chunk> {
        self.add_work(READ_WORK)?;
        if let Some(budget) = &self.budget {
            // The first call of `start` may only load the store's index, so each poll repeats it.
            let (start, find) = (|| self.chunks.start_read(hash), || self.chunks.find_chunk(hash));
            match read_without_blocking(|| find().or_else(|| budget.poll_read(start, find))) {
                Some(chunk) => return Ok(chunk),
                None => budget.add_disk_read()?,
            }
        }
        Ok(self.chunks.get_chunk(hash)?)
    }

    /// Returns the root of the subtree at `link`.
    pub(crate) fn load_root(&self, link: &Link, policy: CachePolicy) -> Result<Arc<Node>> {
        let node = self.load_link(link.clone(), policy)?;
        if node.level() == VALUE_LEVEL {
            let reason = "it holds a value where a tree is expected";
            return Err(TreeError::InvalidNode { hash: link.hash, reason });
        }
        Ok(node)
    }

    /// Returns the child or value node of entry `index`.
    pub(crate) fn load_child(
        &self,
        parent: &Node,
        index: usize,
        policy: CachePolicy,
    ) -> Result<Arc<Node>> {
        self.fetch_child(parent, index)?;
        self.load_child_link(parent, parent.get_link(index), policy)
    }

    /// Returns the target of one of the links of `parent`. The level check bounds every descent.
    pub(crate) fn load_child_link(
        &self,
        parent: &Node,
        link: Link,
        policy: CachePolicy,
    ) -> Result<Arc<Node>> {
        let child = self.load_link(link, policy)?;
        if child.level() != parent.get_child_level() {
            return Err(child.create_error("its level is not one below its parent's"));
        }
        Ok(child)
    }

    /// Returns the value of entry `index` of `leaf`.
    pub(crate) fn load_value(
        &self,
        leaf: &Node,
        index: usize,
        policy: CachePolicy,
    ) -> Result<Bytes> {
        if let Some(value) = leaf.get_inline_value(index) {
            return Ok(leaf.share_slice(value));
        }
        let node = self.load_child(leaf, index, policy)?;
        Ok(node.share_slice(node.get_contents()))
    }
}

impl std::fmt::Debug for NodeStore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("NodeStore").field("id", &self.id).finish_non_exhaustive()
    }
}

/// Writes the unwritten in-memory nodes and deltas of `trees`, without a sync.
///
/// A repeated call writes nothing, and a failed call can be retried. Nodes that the trees do not
/// hold in memory must already be readable from `nodes`.
pub fn persist_trees<'a, T: VisitTrees + 'a>(
    nodes: &NodeStore,
    trees: impl IntoIterator<Item = &'a T>,
) -> Result<()> {
    let trees = list_trees(trees);
    nodes.write_trees(&trees, collect_new_chunks(&trees), None)
}

fn list_trees<'a, T: VisitTrees + 'a>(values: impl IntoIterator<Item = &'a T>) -> Vec<LayeredTree> {
    let mut trees = Vec::new();
    values.into_iter().for_each(|value| value.visit_trees(&mut |tree| trees.push(tree.clone())));
    trees
}

/// Keeps the first of the `items` that point to the same allocation.
pub(crate) fn remove_repeats<T>(items: &mut Vec<Arc<T>>) {
    let mut seen = HashSet::with_capacity(items.len());
    items.retain(|item| seen.insert(Arc::as_ptr(item)));
}
