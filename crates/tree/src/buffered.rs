//! A tree that takes edits in any order, in bounded memory.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::{Edit, LayeredTree, NodeStore, Result, persist_trees};

/// The size of the buffered entries at which they are applied and written to the store.
const MAX_BUFFERED_SIZE: usize = 16 << 20;

/// The approximate memory of a buffered entry beyond its key and value.
const ENTRY_OVERHEAD: usize = 128;

/// A [`LayeredTree`] with insertions that are applied in sorted batches. Lookups see the buffer.
pub struct BufferedTree<'a> {
    nodes: &'a NodeStore,
    tree: LayeredTree,
    entries: BTreeMap<Bytes, Bytes>,
    buffered_size: usize,
    has_stored_chunks: bool,
}

impl<'a> BufferedTree<'a> {
    /// Starts with the entries of `tree`.
    pub fn new(nodes: &'a NodeStore, tree: LayeredTree) -> Self {
        Self { nodes, tree, entries: BTreeMap::new(), buffered_size: 0, has_stored_chunks: false }
    }

    /// Returns whether there are no entries.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.tree.is_empty()
    }

    /// Returns whether the buffer has overflowed, so that chunks were written to the store.
    pub fn has_stored_chunks(&self) -> bool {
        self.has_stored_chunks
    }

    /// Returns the value of `key`.
    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        match self.entries.get(key) {
            Some(value) => Ok(Some(value.clone())),
            None => self.tree.get(self.nodes, key),
        }
    }

    /// Sets the value of `key`.
    pub fn insert(&mut self, key: Bytes, value: Bytes) -> Result<()> {
        self.buffered_size += key.len() + value.len() + ENTRY_OVERHEAD;
        self.entries.insert(key, value);
        if self.buffered_size > MAX_BUFFERED_SIZE {
            self.has_stored_chunks = true;
            let tree = self.flush()?;
            persist_trees(self.nodes, [&tree])?;
            (self.tree, self.buffered_size) = (tree.to_stored(), 0);
        }
        Ok(())
    }

    /// Applies the buffer in memory, and returns the tree with all entries.
    pub fn flush(&mut self) -> Result<LayeredTree> {
        if !self.entries.is_empty() {
            let entries = std::mem::take(&mut self.entries).into_iter();
            let edits = Vec::from_iter(entries.map(|(key, value)| Edit::put(key, value)));
            self.tree = self.tree.apply(self.nodes, &edits)?;
        }
        Ok(self.tree.clone())
    }
}
