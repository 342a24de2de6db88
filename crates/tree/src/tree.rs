//! The tree handle, and its reads by key and by rank.

use std::ops::Bound;
use std::sync::Arc;

use anabranch_store::ChunkHash;
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::error::Result;
use crate::node::{Link, Node};
use crate::node_store::{CachePolicy, NodeStore};
use crate::paths::PathTarget;

/// An immutable ordered map from bytes to bytes. The default is the empty tree.
///
/// Clones are cheap. Trees are equal if their entries are. The serialized form is the root hash
/// and the entry count, so a tree must be persisted before that form is used.
#[derive(Clone, Default)]
pub struct Tree {
    pub(crate) root: Option<Link>,
}

/// The keys from `start` inclusive to `end` exclusive. `None` is unbounded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    /// The smallest key in the range.
    pub start: Option<Bytes>,
    /// The smallest key above the range.
    pub end: Option<Bytes>,
}

impl KeyRange {
    /// Returns the consecutive ranges that the ascending `split_keys` divide all keys into.
    pub(crate) fn from_split_keys(mut split_keys: Vec<Bytes>) -> Vec<Self> {
        split_keys.dedup();
        let mut start = None;
        let ends = split_keys.into_iter().map(Some).chain([None]);
        ends.map(|end| Self { start: std::mem::replace(&mut start, end.clone()), end }).collect()
    }

    /// Returns at most `count` ranges that hold equal shares of `entry_count` entries.
    pub(crate) fn split_by_rank(
        entry_count: u64,
        count: usize,
        get_key_at: impl Fn(u64) -> Result<Option<Bytes>>,
    ) -> Result<Vec<Self>> {
        let count = entry_count.min(count as u64);
        let mut split_keys = Vec::new();
        for index in 1..count {
            let rank = u128::from(entry_count) * u128::from(index) / u128::from(count);
            split_keys.extend(get_key_at(rank as u64)?);
        }
        Ok(Self::from_split_keys(split_keys))
    }

    /// Returns the lower bound for [`Tree::range`].
    pub fn start_bound(&self) -> Bound<&[u8]> {
        self.start.as_deref().map_or(Bound::Unbounded, Bound::Included)
    }

    /// Returns the upper bound for [`Tree::range`].
    pub fn end_bound(&self) -> Bound<&[u8]> {
        self.end.as_deref().map_or(Bound::Unbounded, Bound::Excluded)
    }

    /// Returns whether `key` is in the range.
    pub fn contains(&self, key: &[u8]) -> bool {
        self.start.as_deref().is_none_or(|start| start <= key)
            && self.end.as_deref().is_none_or(|end| key < end)
    }
}

impl Tree {
    /// Returns the persisted tree with the root `hash`, reading the root for its entry count.
    pub fn load(nodes: &NodeStore, hash: &ChunkHash) -> Result<Self> {
        let root = Node::decode(nodes.get_chunk_store().get_chunk(hash)?, Vec::new())?;
        Ok(Self { root: Some(Link::from_node(root)) }.to_stored())
    }

    /// The hash of the root node, or `None` for the empty tree.
    pub fn root_hash(&self) -> Option<ChunkHash> {
        self.root.as_ref().map(|root| root.hash)
    }

    /// The number of entries.
    pub fn len(&self) -> u64 {
        self.root.as_ref().map_or(0, |root| root.entry_count)
    }

    /// Returns whether the tree has no entries.
    pub fn is_empty(&self) -> bool {
        self.root.is_none()
    }

    /// Returns the same tree without its in-memory nodes. The tree must have been persisted.
    pub fn to_stored(&self) -> Self {
        Self { root: self.root.as_ref().map(|root| Link { node: None, ..*root }) }
    }

    /// Returns an upper bound of the chunk bytes that exist only in memory, in constant time.
    pub fn get_unpersisted_bytes(&self) -> u64 {
        let root = self.get_memory_root().filter(|root| root.get_store_id() == 0);
        root.map_or(0, |root| root.retained_bytes())
    }

    pub(crate) fn get_memory_root(&self) -> Option<&Arc<Node>> {
        self.root.as_ref()?.node.as_ref()
    }

    pub(crate) fn load_root(&self, nodes: &NodeStore) -> Result<Option<Arc<Node>>> {
        self.root.as_ref().map(|root| nodes.load_root(root, CachePolicy::Insert)).transpose()
    }

    /// Returns the leaf that is reached by following the child indexes from `choose_child`.
    #[inline]
    fn find_leaf(
        &self,
        nodes: &NodeStore,
        mut choose_child: impl FnMut(&Node) -> usize,
    ) -> Result<Option<Arc<Node>>> {
        let Some(mut node) = self.load_root(nodes)? else { return Ok(None) };
        while !node.is_leaf() {
            node = nodes.load_child(&node, choose_child(&node), CachePolicy::Insert)?;
            // Higher levels are small enough to stay in the processor's cache.
            if node.level() <= 1 {
                node.prefetch();
            }
        }
        Ok(Some(node))
    }

    /// Returns the value of `key`.
    pub fn get(&self, nodes: &NodeStore, key: &[u8]) -> Result<Option<Bytes>> {
        self.fetch_key(nodes, key)?;
        let Some(leaf) = self.find_leaf(nodes, |node| node.find_child(key))? else {
            return Ok(None);
        };
        let index = leaf.find_key(key).ok();
        index.map(|index| nodes.load_value(&leaf, index, CachePolicy::Insert)).transpose()
    }

    /// Returns whether the tree has `key`, without reading an out-of-line value.
    pub fn contains_key(&self, nodes: &NodeStore, key: &[u8]) -> Result<bool> {
        self.fetch_key(nodes, key)?;
        let leaf = self.find_leaf(nodes, |node| node.find_child(key))?;
        Ok(leaf.is_some_and(|leaf| leaf.find_key(key).is_ok()))
    }

    /// Returns the number of keys that are less than `key`.
    pub fn get_rank(&self, nodes: &NodeStore, key: &[u8]) -> Result<u64> {
        self.fetch_key(nodes, key)?;
        let mut rank = 0;
        let leaf = self.find_leaf(nodes, |node| {
            let child_index = node.find_child(key);
            rank += (0..child_index).map(|index| node.get_child_count(index)).sum::<u64>();
            child_index
        })?;
        Ok(rank + leaf.map_or(0, |leaf| leaf.find_lower_bound(key) as u64))
    }

    /// Returns the key that has `rank` smaller keys, or `None` if `rank` is not below the length.
    pub fn get_key_at(&self, nodes: &NodeStore, mut rank: u64) -> Result<Option<Bytes>> {
        if rank >= self.len() {
            return Ok(None);
        }
        self.fetch_path(nodes, PathTarget::Rank(rank), None)?;
        // Each loaded node is checked against its parent's count, so `rank` stays within it.
        let leaf = self.find_leaf(nodes, |node| {
            let mut index = 0;
            while let Some(remainder) = rank.checked_sub(node.get_child_count(index)) {
                (rank, index) = (remainder, index + 1);
            }
            index
        })?;
        Ok(leaf.map(|leaf| Bytes::copy_from_slice(leaf.get_key(rank as usize))))
    }

    /// Divides all keys into at least one and at most `count` ascending ranges that hold equal
    /// numbers of entries.
    pub fn split_ranges(&self, nodes: &NodeStore, count: usize) -> Result<Vec<KeyRange>> {
        KeyRange::split_by_rank(self.len(), count, |rank| self.get_key_at(nodes, rank))
    }

    fn get_identity(&self) -> Option<(ChunkHash, u64)> {
        self.root.as_ref().map(|root| (root.hash, root.entry_count))
    }
}

impl PartialEq for Tree {
    fn eq(&self, other: &Self) -> bool {
        self.get_identity() == other.get_identity()
    }
}

impl Eq for Tree {}

impl std::hash::Hash for Tree {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.get_identity().hash(state);
    }
}

impl std::fmt::Debug for Tree {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.get_identity() {
            Some((hash, entry_count)) => write!(formatter, "Tree({hash:.12}, {entry_count})"),
            None => formatter.write_str("Tree(empty)"),
        }
    }
}

impl Serialize for Tree {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.get_identity().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Tree {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let identity = Option::<(ChunkHash, u64)>::deserialize(deserializer)?;
        Ok(Self {
            root: identity.map(|(hash, entry_count)| Link { hash, entry_count, node: None }),
        })
    }
}
