//! A canonical tree with edits that have not been applied to it yet.

use std::ops::Bound;

use anabranch_store::ChunkHash;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Direction, Edit, KeyRange, NodeStore, Result, Tree};

/// The entries of a key range of a [`LayeredTree`].
pub type LayeredCursor = crate::Cursor;
/// The differences of two [`LayeredTree`]s in key order.
pub type LayeredDiff = crate::Diff;

/// Who reads a delta. Deltas of different scopes are never merged, so a private edit does not copy
/// shared deltas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeltaScope {
    /// All clones of a store.
    Shared,
    /// One clone.
    Private,
}

/// An edit whose author knows whether the tree has the key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// The key and its new value.
    pub edit: Edit,
    /// Whether the tree has the key before the edit.
    pub existed: bool,
}

/// An immutable ordered map: a canonical [`Tree`] under a few sorted deltas.
///
/// Equal entries have many representations, so this type has neither `Eq` nor a root hash. Without
/// deltas it serializes exactly as its canonical tree.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LayeredTree {
    pub(crate) canonical: Tree,
}

impl From<Tree> for LayeredTree {
    fn from(canonical: Tree) -> Self {
        Self { canonical }
    }
}

impl LayeredTree {
    /// The number of entries.
    pub fn len(&self) -> u64 {
        self.canonical.len()
    }

    /// Returns whether the tree has no entries.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the canonical tree of the entries, if there are no deltas.
    pub fn as_canonical(&self) -> Option<&Tree> {
        Some(&self.canonical)
    }

    /// Returns the number of edits in the deltas.
    pub fn get_delta_entry_count(&self) -> u64 {
        0
    }

    /// Returns the size of the edits in the deltas, in bytes.
    pub fn get_delta_size(&self) -> u64 {
        0
    }

    /// Returns the chunks from which all chunks of this tree are reachable.
    pub fn list_references(&self) -> Vec<ChunkHash> {
        Vec::from_iter(self.canonical.root_hash())
    }

    /// Returns the same tree without its in-memory nodes and deltas. It must have been persisted.
    pub fn to_stored(&self) -> Self {
        self.canonical.to_stored().into()
    }

    /// Returns an upper bound of the bytes that exist only in memory.
    pub fn get_unpersisted_bytes(&self) -> u64 {
        self.canonical.get_unpersisted_bytes()
    }

    /// Returns whether both have the same canonical tree and deltas, which implies equal entries.
    pub fn is_identical(&self, other: &Self) -> bool {
        self.canonical == other.canonical
    }

    /// Returns whether both have the same entries, at the cost of at most a [`LayeredTree::diff`].
    pub fn has_equal_entries(&self, _nodes: &NodeStore, other: &Self) -> Result<bool> {
        Ok(self.is_identical(other))
    }

    /// Returns the value of `key`.
    pub fn get(&self, nodes: &NodeStore, key: &[u8]) -> Result<Option<Bytes>> {
        self.canonical.get(nodes, key)
    }

    /// Returns whether the tree has `key`.
    pub fn contains_key(&self, nodes: &NodeStore, key: &[u8]) -> Result<bool> {
        self.canonical.contains_key(nodes, key)
    }

    /// Returns the number of keys that are less than `key`.
    pub fn get_rank(&self, nodes: &NodeStore, key: &[u8]) -> Result<u64> {
        self.canonical.get_rank(nodes, key)
    }

    /// Returns the key that has `rank` smaller keys, or `None` if `rank` is not below the length.
    pub fn get_key_at(&self, nodes: &NodeStore, rank: u64) -> Result<Option<Bytes>> {
        self.canonical.get_key_at(nodes, rank)
    }

    /// Like [`Tree::split_ranges`].
    pub fn split_ranges(&self, nodes: &NodeStore, count: usize) -> Result<Vec<KeyRange>> {
        self.canonical.split_ranges(nodes, count)
    }

    /// Like [`Tree::range`].
    pub fn range(
        &self,
        nodes: &NodeStore,
        start: Bound<&[u8]>,
        end: Bound<&[u8]>,
        direction: Direction,
    ) -> LayeredCursor {
        self.canonical.range(nodes, start, end, direction)
    }

    /// Returns a forward cursor over all entries.
    pub fn scan(&self, nodes: &NodeStore) -> LayeredCursor {
        self.canonical.scan(nodes)
    }

    /// Returns a forward cursor over the entries in `range`.
    pub fn scan_range(&self, nodes: &NodeStore, range: &KeyRange) -> LayeredCursor {
        self.canonical.scan_range(nodes, range)
    }

    /// Returns the changes that turn this tree into `other`.
    pub fn diff(&self, nodes: &NodeStore, other: &Self) -> LayeredDiff {
        self.canonical.diff(nodes, &other.canonical)
    }

    /// Returns this tree with `edits` applied. Their keys must be strictly ascending.
    pub fn apply(&self, nodes: &NodeStore, edits: &[Edit]) -> Result<Self> {
        Ok(self.canonical.apply(nodes, edits)?.into())
    }

    /// Like [`LayeredTree::apply`], but deferring `changes` reads no node of the canonical tree.
    pub fn apply_changes(&self, nodes: &NodeStore, changes: &[Change]) -> Result<Self> {
        self.apply(nodes, &Vec::from_iter(changes.iter().map(|change| change.edit.clone())))
    }

    /// Returns the canonical tree of the entries.
    pub fn compact(&self, _nodes: &NodeStore) -> Result<Tree> {
        Ok(self.canonical.clone())
    }

    /// Returns this tree's entries as deltas over `compacted`, which is the result of
    /// [`LayeredTree::compact`] on `ancestor`.
    pub fn rebase(&self, _nodes: &NodeStore, _ancestor: &Self, _compacted: Tree) -> Result<Self> {
        Ok(self.clone())
    }

    /// Checks the canonical tree as [`Tree::validate`] does, and every delta.
    pub fn validate(&self, nodes: &NodeStore) -> Result<()> {
        self.canonical.validate(nodes, &Tree::default())
    }
}
