//! Selects the nodes that a reader without the tree is about to need, so that one reply has them all.

use std::collections::HashSet;
use std::sync::Arc;

use anabranch_store::{Chunk, ChunkHash};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::cursor::Direction;
use crate::error::Result;
use crate::node::{Node, VALUE_LEVEL};
use crate::node_store::{CachePolicy, NodeStore};
use crate::tree::Tree;

/// Where a descent from a subtree ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PathTarget {
    /// At the subtree's own chunk, which need not be a node.
    Node,
    /// At the leaf that holds or would hold this key, and at the key's out-of-line value.
    Key(Bytes),
    /// At the entry that has this many smaller keys in the subtree, or else at the last one.
    Rank(u64),
}

/// Asks for the nodes from one subtree down to a leaf.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathQuery {
    /// The first node that the reader lacks.
    pub subtree: ChunkHash,
    /// The key of the parent's entry for `subtree`, or `None` for the root of a tree. A descent by
    /// this key shows that a tree contains the subtree.
    pub last_key: Option<Bytes>,
    /// The end of the path.
    pub target: PathTarget,
    /// The direction of the read-ahead.
    pub direction: Direction,
    /// The length of the further chunks of the subtree to add after the target, in bytes.
    pub read_ahead_bytes: u32,
    /// If set, the read-ahead stops at the leaf of this key.
    pub end_key: Option<Bytes>,
}

impl PathQuery {
    /// Returns a query for the path from the root `subtree` to `target`, without a read-ahead.
    pub fn new(subtree: ChunkHash, target: PathTarget) -> Self {
        let direction = Direction::Forward;
        Self { subtree, last_key: None, target, direction, read_ahead_bytes: 0, end_key: None }
    }
}

/// Collects the chunks of paths, each once and after its parent.
pub struct PathCollector<'a> {
    nodes: &'a NodeStore,
    chunks: Vec<Chunk>,
    /// The collected chunks, and those that the reader has.
    known: HashSet<ChunkHash>,
    /// The length of the collected chunks.
    length: usize,
    /// The length of all visited chunks, which measures the work.
    visited_length: usize,
    max_length: usize,
}

/// Queries share their upper nodes, so the visited length may exceed the collected one by this factor.
const MAX_VISIT_FACTOR: usize = 8;

impl<'a> PathCollector<'a> {
    /// Returns a collector that stops at `max_length` bytes of chunks. Only a first chunk can be longer.
    pub fn new(nodes: &'a NodeStore, max_length: usize) -> Self {
        let (chunks, known) = Default::default();
        Self { nodes, chunks, known, length: 0, visited_length: 0, max_length }
    }

    /// Returns whether further queries would add nothing.
    pub fn is_full(&self) -> bool {
        self.length >= self.max_length || self.visited_length >= self.max_length * MAX_VISIT_FACTOR
    }

    /// Returns the collected chunks.
    pub fn into_chunks(self) -> Vec<Chunk> {
        self.chunks
    }

    /// Adds `subtree`, which is the chunk that `query` names, and the chunks of its path. After an
    /// error, the chunks that were read remain collected.
    pub fn add_query(&mut self, subtree: Chunk, query: &PathQuery) -> Result<()> {
        if !self.add_chunk(&subtree) || query.target == PathTarget::Node {
            return Ok(());
        }
        self.add_path(Arc::new(Node::decode(subtree, Vec::new())?), query)
    }

    /// Adds the path of `tree`, which may be in memory, to `target`.
    pub fn add_tree_path(&mut self, tree: &Tree, target: PathTarget) -> Result<()> {
        let Some(root) = tree.load_root(self.nodes)? else { return Ok(()) };
        let query = PathQuery::new(root.hash(), target);
        self.add_path(root, &query)
    }

    /// Omits the path of `tree` to `target` from later additions, because the reader has it.
    pub fn omit_tree_path(&mut self, tree: &Tree, target: PathTarget) -> Result<()> {
        let mut path = PathCollector::new(self.nodes, self.max_length);
        path.add_tree_path(tree, target)?;
        self.known.extend(path.known);
        Ok(())
    }

    fn add_path(&mut self, mut node: Arc<Node>, query: &PathQuery) -> Result<()> {
        let mut rank = if let PathTarget::Rank(rank) = query.target { rank } else { 0 };
        let mut path = Vec::new();
        while self.add_chunk(node.chunk()) && node.level() != VALUE_LEVEL {
            let index = match &query.target {
                PathTarget::Node => return Ok(()),
                PathTarget::Key(key) => node.find_child(key),
                PathTarget::Rank(_) => find_child_by_rank(&node, &mut rank),
            };
            let is_other_key = node.is_leaf()
                && matches!(&query.target, PathTarget::Key(key) if key != node.get_key(index));
            path.push((Arc::clone(&node), index));
            if (is_other_key && query.read_ahead_bytes == 0) || !self.is_readable(&node, index) {
                break;
            }
            node = self.nodes.load_child(&node, index, CachePolicy::Insert)?;
        }
        let end = self.visited_length.saturating_add(query.read_ahead_bytes as usize);
        for (node, index) in path.iter().rev() {
            let siblings = match query.direction {
                Direction::Forward => index + 1..node.len(),
                Direction::Backward => 0..*index,
            };
            self.add_children(node, siblings, query, end)?;
        }
        Ok(())
    }

    /// Adds the subtrees at `indexes` of `parent` in scan order, until `visited_length` reaches `end`.
    fn add_children(
        &mut self,
        parent: &Node,
        mut indexes: std::ops::Range<usize>,
        query: &PathQuery,
        end: usize,
    ) -> Result<()> {
        match (&query.end_key, query.direction) {
            (Some(key), Direction::Forward) => {
                indexes.end = indexes.end.min(parent.find_child(key) + 1);
            }
            (Some(key), Direction::Backward) => {
                indexes.start = indexes.start.max(parent.find_child(key));
            }
            (None, _) => {}
        }
        while self.visited_length < end
            && !self.is_full()
            && let Some(index) = query.direction.take_next(&mut indexes)
        {
            if !self.is_readable(parent, index) {
                continue;
            }
            let child = self.nodes.load_child(parent, index, CachePolicy::LookupOnly)?;
            if self.add_chunk(child.chunk()) && child.level() != VALUE_LEVEL {
                self.add_children(&child, 0..child.len(), query, end)?;
            }
        }
        Ok(())
    }

    /// Returns whether entry `index` of `node` names a child, or a value that fits.
    fn is_readable(&self, node: &Node, index: usize) -> bool {
        let free_length = self.max_length.saturating_sub(self.length) as u64;
        !node.is_leaf()
            || (node.get_inline_value(index).is_none() && node.get_child_count(index) < free_length)
    }

    /// Returns false if the collector was full.
    fn add_chunk(&mut self, chunk: &Chunk) -> bool {
        if self.is_full() {
            return false;
        }
        self.visited_length += chunk.bytes().len();
        if self.known.insert(chunk.hash()) {
            self.length += chunk.bytes().len();
            self.chunks.push(chunk.clone());
        }
        true
    }
}

/// Returns the entry of `node` that holds `rank`, or else the last one, and makes `rank` relative to it.
pub(crate) fn find_child_by_rank(node: &Node, rank: &mut u64) -> usize {
    let last_index = node.len() - 1;
    if node.is_leaf() {
        return usize::try_from(*rank).map_or(last_index, |index| index.min(last_index));
    }
    let mut index = 0;
    while index < last_index
        && let Some(remainder) = rank.checked_sub(node.get_child_count(index))
    {
        (*rank, index) = (remainder, index + 1);
    }
    index
}

impl Tree {
    /// Returns whether the descent to the `last_key` of `query` passes through its subtree.
    pub fn contains_subtree(&self, nodes: &NodeStore, query: &PathQuery) -> Result<bool> {
        if self.root_hash() == Some(query.subtree) {
            return Ok(true);
        }
        let (Some(key), Some(mut node)) = (&query.last_key, self.load_root(nodes)?) else {
            return Ok(false);
        };
        loop {
            let index = node.find_child(key);
            if node.get_references(index..index + 1).contains(&query.subtree) {
                return Ok(true);
            }
            if node.is_leaf() {
                return Ok(false);
            }
            node = nodes.load_child(&node, index, CachePolicy::Insert)?;
        }
    }
}
