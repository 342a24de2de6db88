//! A canonical tree with edits that have not been applied to it yet.
//!
//! An edit of a canonical tree rewrites a path of nodes. A layered tree instead records each batch
//! as a delta, merges deltas of similar size, and leaves the nodes to a later compaction. Reads
//! take each key from the newest layer that has it.

mod apply;
mod block;
mod builder;
mod chunk;
mod compact;
mod cursor;
mod delta;
mod diff;
mod filter;
mod key_heads;
mod merge;
mod rank;

use std::borrow::Cow;
use std::sync::Arc;

use anabranch_store::ChunkHash;
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::apply::Change;
use self::block::{Entry, Summary};
pub(crate) use self::chunk::{NewChunk, PARALLEL_PACK_COUNT, StoredChunk, collect_new_chunks};
pub use self::cursor::LayeredCursor;
use self::delta::DeltaLink;
pub use self::delta::DeltaScope;
pub use self::diff::LayeredDiff;
use self::filter::KeyHash;
use crate::error::Result;
use crate::node::Link;
use crate::node_store::NodeStore;
use crate::tree::Tree;

/// An immutable ordered map: a canonical [`Tree`] under a few sorted deltas. Clones are cheap.
///
/// Equal entries have many representations, so this type has neither `Eq` nor a stored root hash.
/// Without deltas it serializes exactly as its canonical tree. Persist a tree before serializing
/// it, so that its new deltas share chunks with those of other trees.
#[derive(Clone, Default)]
pub struct LayeredTree {
    canonical: Tree,
    /// Oldest first, and never empty.
    deltas: Option<Arc<[DeltaLink]>>,
}

impl From<Tree> for LayeredTree {
    fn from(canonical: Tree) -> Self {
        Self { canonical, deltas: None }
    }
}

impl LayeredTree {
    fn with_deltas(&self, deltas: Vec<DeltaLink>) -> Self {
        let deltas = (!deltas.is_empty()).then(|| deltas.into());
        Self { canonical: self.canonical.clone(), deltas }
    }

    #[inline]
    fn get_deltas(&self) -> &[DeltaLink] {
        self.deltas.as_deref().unwrap_or_default()
    }

    fn get_summary(&self) -> Summary {
        self.get_deltas().iter().map(|link| link.summary).fold(Summary::default(), Summary::add)
    }

    /// The number of entries.
    pub fn len(&self) -> u64 {
        self.canonical.len().saturating_add_signed(self.get_summary().length_change)
    }

    /// Returns whether the tree has no entries.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the canonical tree of the entries, if there are no deltas.
    pub fn as_canonical(&self) -> Option<&Tree> {
        self.deltas.is_none().then_some(&self.canonical)
    }

    /// Returns the tree under the deltas, which lacks their edits.
    pub fn get_canonical_layer(&self) -> &Tree {
        &self.canonical
    }

    /// Returns this tree without its private deltas, or `None` if it has no shared ones.
    pub fn get_shared_layers(&self) -> Option<Self> {
        let links = self.get_deltas().iter().take_while(|link| link.scope == DeltaScope::Shared);
        Some(self.with_deltas(links.cloned().collect())).filter(|tree| tree.deltas.is_some())
    }

    /// Returns the number of deltas, each of which a read consults.
    pub fn get_delta_count(&self) -> usize {
        self.get_deltas().len()
    }

    /// Returns the number of edits in the deltas.
    pub fn get_delta_entry_count(&self) -> u64 {
        self.get_summary().entry_count
    }

    /// Returns the size of the edits in the deltas, in bytes.
    pub fn get_delta_size(&self) -> u64 {
        self.get_summary().size
    }

    /// Returns the chunks from which all chunks of this tree are reachable.
    pub fn list_references(&self) -> Vec<ChunkHash> {
        self.canonical.root_hash().into_iter().chain(self.list_delta_references()).collect()
    }

    /// Returns the chunks from which all chunks of the deltas are reachable.
    pub fn list_delta_references(&self) -> impl Iterator<Item = ChunkHash> {
        self.get_deltas().iter().map(|link| link.get_address().hash)
    }

    /// Returns the same tree without its in-memory nodes and deltas. It must have been persisted.
    pub fn to_stored(&self) -> Self {
        let deltas = self.get_deltas().iter().map(DeltaLink::to_stored).collect();
        Self::from(self.canonical.to_stored()).with_deltas(deltas)
    }

    /// Returns an upper bound of the bytes of nodes and edits that exist only in memory.
    pub fn get_unpersisted_bytes(&self) -> u64 {
        let links = self.get_deltas().iter().filter(|link| !link.is_persisted());
        let sizes = links.map(|link| link.summary.size);
        sizes.fold(self.canonical.get_unpersisted_bytes(), u64::saturating_add)
    }

    /// Returns the newest edit of `key`.
    #[inline]
    fn find_edit(&self, nodes: &NodeStore, key: &[u8]) -> Result<Option<Entry>> {
        let Some(deltas) = &self.deltas else { return Ok(None) };
        let hash = KeyHash::new(key);
        for link in deltas.iter().rev() {
            if let Some(entry) = link.load(nodes)?.find_entry(nodes, key, hash)? {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }

    /// Returns whether a delta decides the value of `key`.
    pub(crate) fn has_edit(&self, nodes: &NodeStore, key: &[u8]) -> Result<bool> {
        Ok(self.find_edit(nodes, key)?.is_some())
    }

    /// Returns the value of `key`.
    pub fn get(&self, nodes: &NodeStore, key: &[u8]) -> Result<Option<Bytes>> {
        let value = match self.find_edit(nodes, key)? {
            Some(entry) => entry.share_value(),
            None => self.canonical.get(nodes, key)?,
        };
        nodes.add_lookup_size(value.as_ref().map_or(0, Bytes::len))?;
        Ok(value)
    }

    /// Returns whether the tree has `key`.
    pub fn contains_key(&self, nodes: &NodeStore, key: &[u8]) -> Result<bool> {
        match self.find_edit(nodes, key)? {
            Some(entry) => Ok(entry.value().is_some()),
            None => self.canonical.contains_key(nodes, key),
        }
    }
}

impl std::fmt::Debug for LayeredTree {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.canonical.fmt(formatter)?;
        let mut links = self.get_deltas().iter();
        links.try_for_each(|link| write!(formatter, " + Delta({})", link.summary.entry_count))
    }
}

/// The serialized form. The first two variants have the encoding of a [`Tree`].
#[derive(Serialize, Deserialize)]
enum StoredTree<'a> {
    Empty,
    Canonical(ChunkHash, u64),
    Layered(Tree, Cow<'a, [DeltaLink]>),
}

impl Serialize for LayeredTree {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let stored = match (&self.deltas, self.canonical.root_hash()) {
            (None, None) => StoredTree::Empty,
            (None, Some(hash)) => StoredTree::Canonical(hash, self.canonical.len()),
            (Some(deltas), _) => StoredTree::Layered(self.canonical.clone(), Cow::Borrowed(deltas)),
        };
        stored.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for LayeredTree {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match StoredTree::deserialize(deserializer)? {
            StoredTree::Empty => Self::default(),
            StoredTree::Canonical(hash, entry_count) => {
                Tree { root: Some(Link { hash, entry_count, node: None }) }.into()
            }
            StoredTree::Layered(tree, deltas) => Self::from(tree).with_deltas(deltas.into_owned()),
        })
    }
}
