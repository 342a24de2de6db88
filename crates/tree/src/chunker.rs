//! Turns an ascending sequence of entries and existing subtrees into the canonical tree.
//!
//! The chunker holds one unfinished node per level. Every way to create a tree (a build, an edit,
//! a concatenation) feeds it, so all of them give the same nodes. An existing subtree is reused
//! unread when the unfinished nodes at and below its level are empty, because chunking its entries
//! from that state would reproduce it. The exception is a subtree on the right edge of its tree:
//! its nodes ended for lack of entries, so it can be reused only if nothing follows it.

use std::ops::Range;
use std::sync::Arc;

use anabranch_store::{Chunk, ChunkHash};

use crate::boundary::is_boundary;
use crate::budget::BUILD_WORK;
use crate::error::Result;
use crate::node::{
    Children, FORMAT_VERSION, HEADER_LENGTH, Link, MAX_INLINE_VALUE_LENGTH, Node, check_lengths,
    compute_leaf_tag, compute_size, write_entry,
};
use crate::node_store::{CachePolicy, NodeStore};
use crate::tree::Tree;

/// The unfinished node of one level.
struct OpenNode {
    payload: Vec<u8>,
    references: Vec<ChunkHash>,
    /// The in-memory targets of a prefix of `references`.
    children: Children,
}

impl OpenNode {
    fn new(level: u8) -> Self {
        let mut payload = Vec::with_capacity(8 << 10);
        payload.extend([FORMAT_VERSION, level]);
        Self { payload, references: Vec::new(), children: Children::new() }
    }

    fn get_size(&self) -> usize {
        compute_size(self.payload.len(), self.references.len())
    }

    /// Records the in-memory target of the reference at `reference_index`.
    fn push_child(&mut self, reference_index: usize, child: Arc<Node>) {
        self.children.resize(reference_index, None);
        self.children.push(Some(child));
    }
}

pub(crate) struct Chunker {
    nodes: NodeStore,
    levels: Vec<OpenNode>,
    cache_policy: CachePolicy,
    /// The chunk bytes of the nodes created since the last [`Chunker::write_finished_nodes`].
    created_bytes: usize,
}

impl Chunker {
    /// Returns a chunker that reads existing nodes from `nodes` with `cache_policy`.
    pub fn new(nodes: &NodeStore, cache_policy: CachePolicy) -> Self {
        Self { nodes: nodes.clone(), levels: Vec::new(), cache_policy, created_bytes: 0 }
    }

    pub fn nodes(&self) -> &NodeStore {
        &self.nodes
    }

    pub fn created_bytes(&self) -> usize {
        self.created_bytes
    }

    pub fn load_child(&self, parent: &Node, index: usize) -> Result<Arc<Node>> {
        self.nodes.load_child(parent, index, self.cache_policy)
    }

    #[inline]
    fn get_open_node(&mut self, level: u8) -> &mut OpenNode {
        while self.levels.len() <= level.into() {
            self.levels.push(OpenNode::new(self.levels.len() as u8));
        }
        &mut self.levels[usize::from(level)]
    }

    /// Appends a leaf entry.
    #[inline]
    pub fn push_entry(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        check_lengths(key, value)?;
        let tag = compute_leaf_tag(value.len() as u64);
        if value.len() <= MAX_INLINE_VALUE_LENGTH {
            return self.push_encoded(0, key, tag, value, None);
        }
        self.created_bytes += value.len();
        self.push_encoded(0, key, tag, &[], Some(Link::from_node(Node::from_value(value)?)))
    }

    #[inline]
    fn push_encoded(
        &mut self,
        level: u8,
        key: &[u8],
        tag: u64,
        inline_value: &[u8],
        link: Option<Link>,
    ) -> Result<()> {
        let open = self.get_open_node(level);
        let size_before = open.get_size();
        write_entry(&mut open.payload, key, tag, inline_value);
        if let Some(link) = link {
            if let Some(child) = link.node {
                open.push_child(open.references.len(), child);
            }
            open.references.push(link.hash);
        }
        if is_boundary(level, key, size_before, open.get_size()) {
            self.close_node(level)?;
        }
        Ok(())
    }

    /// Appends the `entries` of an existing node, with their subtrees. If they include a subtree
    /// on the right edge of its tree, nothing may be appended afterwards.
    pub fn push_run(&mut self, node: &Node, mut entries: Range<usize>) -> Result<()> {
        let level = node.level();
        while !entries.is_empty() {
            if self.levels.iter().take(level.into()).any(|open| open.get_size() > 0) {
                let child = self.load_child(node, entries.start)?;
                self.push_run(&child, 0..child.len())?;
                entries.start += 1;
                continue;
            }
            let size = self.get_open_node(level).get_size();
            let boundary = find_boundary(node, entries.clone(), size);
            let end = boundary.map_or(entries.end, |index| index + 1);
            self.copy_entries(node, entries.start..end);
            if boundary.is_some() {
                self.close_node(level)?;
            }
            entries.start = end;
        }
        Ok(())
    }

    /// Appends all entries of the tree or right-edge subtree at `node`, so that more can follow.
    pub fn push_tree(&mut self, node: &Node) -> Result<()> {
        if node.is_leaf() {
            return self.push_run(node, 0..node.len());
        }
        self.push_run(node, 0..node.len() - 1)?;
        self.push_tree(&*self.load_child(node, node.len() - 1)?)
    }

    fn copy_entries(&mut self, node: &Node, entries: Range<usize>) {
        let open = &mut self.levels[usize::from(node.level())];
        let children = node.children().get(node.get_reference_range(entries.clone()));
        for (offset, child) in children.unwrap_or_default().iter().enumerate() {
            // Dropping written children keeps the memory of a long-lived tree bounded.
            if let Some(child) = child.as_ref().filter(|child| !self.nodes.is_written(child)) {
                open.push_child(open.references.len() + offset, child.clone());
            }
        }
        open.references.extend_from_slice(node.get_references(entries.clone()));
        open.payload.extend_from_slice(node.get_encoded_entries(entries));
    }

    /// Returns the unfinished node of `level` as a node, and empties it.
    fn take_node(&mut self, level: u8) -> Result<Node> {
        self.nodes.add_work(BUILD_WORK)?;
        let open = &mut self.levels[usize::from(level)];
        let chunk = Chunk::new(&open.references, &open.payload);
        let mut children = Children::new();
        if !open.children.is_empty() {
            children.reserve_exact(open.references.len());
            children.append(&mut open.children);
            children.resize(open.references.len(), None);
        }
        open.payload.truncate(HEADER_LENGTH);
        open.references.clear();
        self.created_bytes += chunk.bytes().len();
        Node::decode(chunk, children)
    }

    fn close_node(&mut self, level: u8) -> Result<()> {
        let node = Arc::new(self.take_node(level)?);
        let entry_count = node.entry_count();
        let link = Link { hash: node.hash(), entry_count, node: Some(node.clone()) };
        self.push_encoded(level + 1, node.get_last_key(), entry_count, &[], Some(link))
    }

    /// Writes the finished nodes to the chunk store, bypassing the cache, and releases them.
    pub fn write_finished_nodes(&mut self) -> Result<()> {
        let mut unwritten = Vec::new();
        for child in self.levels.iter().rev().flat_map(|open| &open.children) {
            self.nodes.collect_unwritten(child.as_ref(), &mut unwritten);
        }
        let chunks: Vec<_> = unwritten.iter().map(|node| node.chunk().clone()).collect();
        self.nodes.get_chunk_store().put_chunks(&chunks)?;
        self.levels.iter_mut().for_each(|open| open.children.clear());
        self.created_bytes = 0;
        Ok(())
    }

    /// Releases the finished nodes unwritten, after which only the hash and the length of the tree
    /// are usable. The children of unfinished nodes stay, because one of them may become the root.
    pub fn discard_finished_nodes(&mut self) {
        for child in self.levels.iter_mut().flat_map(|open| &mut open.children).flatten() {
            *child = child.to_childless();
        }
    }

    /// Ends the unfinished nodes and returns the tree.
    pub fn finish(mut self) -> Result<Tree> {
        let mut level = 0;
        let mut root = loop {
            match self.levels.iter().rposition(|open| open.get_size() > 0) {
                None => return Ok(Tree::default()),
                Some(top_level) if top_level == usize::from(level) => {
                    break Link::from_node(self.take_node(level)?);
                }
                Some(_) if self.levels[usize::from(level)].get_size() > 0 => {
                    self.close_node(level)?;
                }
                Some(_) => {}
            }
            level += 1;
        };
        // The root is the lowest node that covers all entries.
        let mut node = self.nodes.load_root(&root, self.cache_policy)?;
        while !node.is_leaf() && node.len() == 1 {
            root = node.get_link(0);
            node = self.load_child(&node, 0)?;
        }
        Ok(Tree { root: Some(root) })
    }
}

/// Returns the first of `entries` that ends a node when they are appended to `size` bytes.
fn find_boundary(node: &Node, entries: Range<usize>, size: usize) -> Option<usize> {
    let start_size = node.get_prefix_size(entries.start);
    // At unchanged sizes the rule repeats its decisions: only the last entry can be a boundary.
    let first_candidate = if size == start_size { node.len() - 1 } else { entries.start };
    (first_candidate..entries.end).find(|&index| {
        let size_before = size + node.get_prefix_size(index) - start_size;
        let size_after = size + node.get_prefix_size(index + 1) - start_size;
        is_boundary(node.level(), node.get_key(index), size_before, size_after)
    })
}
