//! Loads the internal nodes of trees into the cache, so that a lookup reads only its leaf.

use std::collections::HashSet;

use anabranch_store::ChunkHash;

use crate::cache::CacheItem;
use crate::error::Result;
use crate::node::Node;
use crate::node_store::{CachePolicy, NodeStore};
use crate::tree::Tree;

/// One pass over any number of trees. It ends at the first of two limits.
pub struct Preloader<'a> {
    nodes: &'a NodeStore,
    remaining_size: usize,
    remaining_read_count: usize,
    /// Trees of several versions share subtrees.
    visited: HashSet<ChunkHash>,
}

impl<'a> Preloader<'a> {
    /// Returns a pass that visits nodes of `max_size` bytes, and reads `max_read_count` of them.
    pub fn new(nodes: &'a NodeStore, max_size: usize, max_read_count: usize) -> Self {
        let visited = HashSet::new();
        Self { nodes, remaining_size: max_size, remaining_read_count: max_read_count, visited }
    }

    /// Returns whether a further pass would load more nodes.
    pub fn has_reached_read_limit(&self) -> bool {
        self.remaining_read_count == 0
    }

    /// Caches the internal nodes of `tree`, and marks those that are cached as recently used.
    pub fn preload_tree(&mut self, tree: &Tree) -> Result<()> {
        tree.load_root(self.nodes)?.map_or(Ok(()), |root| self.preload_children(&root))
    }

    fn preload_children(&mut self, parent: &Node) -> Result<()> {
        for index in (0..parent.len()).filter(|_| parent.level() > 1) {
            if self.remaining_size == 0 || self.has_reached_read_limit() {
                break;
            }
            let link = parent.get_link(index);
            if self.visited.insert(link.hash) {
                let is_read =
                    link.node.is_none() && self.nodes.find_cached_node(&link.hash).is_none();
                self.remaining_read_count -= usize::from(is_read);
                let child = self.nodes.load_child_link(parent, link, CachePolicy::Insert)?;
                self.remaining_size = self.remaining_size.saturating_sub(child.get_memory_size());
                self.preload_children(&child)?;
            }
        }
        Ok(())
    }
}
