//! A delta: immutable sorted edits of one tree, divided into blocks that are read on demand.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::block::{Block, Entry, Summary};
use super::chunk::{Address, NewChunk, create_index_chunk, load_delta, pack_blocks};
use super::filter::{KeyHash, build_filter, may_contain};
use super::key_heads::KeyHeads;
use crate::error::Result;
use crate::node_store::NodeStore;

/// Who reads a delta. Deltas of different scopes are never merged, so a private edit does not copy
/// shared deltas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeltaScope {
    /// All clones of a store. These deltas grow until their owner compacts the tree.
    Shared,
    /// One clone. An edit compacts the tree if these deltas would become large.
    Private,
}

/// What a delta knows about a block without reading it.
pub(super) struct BlockLink {
    pub first_key: Bytes,
    pub last_key: Bytes,
    pub summary: Summary,
    /// Set unless `block` is.
    pub filter: OnceLock<Bytes>,
    /// Set unless `location` is.
    pub block: OnceLock<Arc<Block>>,
    /// A new block gets its location, and the chunk that holds it, when it is first needed.
    pub location: OnceLock<(Address, Option<Arc<NewChunk>>)>,
}

impl BlockLink {
    pub fn from_block(block: Block) -> Self {
        Self {
            first_key: block.share_slice(block.get_key(0)),
            last_key: block.share_slice(block.get_key(block.len() - 1)),
            summary: block.get_summary(),
            filter: OnceLock::new(),
            block: Arc::new(block).into(),
            location: OnceLock::new(),
        }
    }

    #[inline]
    pub fn get_filter(&self) -> &[u8] {
        self.filter.get_or_init(|| {
            let block = self.block.get().expect("a link without a filter has its block");
            // A secondary index, whose values are empty, is read only by range.
            let has_values = (0..block.len())
                .any(|index| !block.get_value(index).unwrap_or_default().is_empty());
            let key_count = if has_values { block.len() } else { 0 };
            build_filter((0..key_count).map(|index| block.get_key(index)))
        })
    }

    pub fn get_address(&self) -> Address {
        pack_blocks([self]);
        self.location.get().expect("packing sets the location").0
    }

    #[inline]
    pub fn load(&self, nodes: &NodeStore) -> Result<&Arc<Block>> {
        self.block.get().map_or_else(|| self.load_stored(nodes), Ok)
    }

    fn load_stored(&self, nodes: &NodeStore) -> Result<&Arc<Block>> {
        let address = self.get_address();
        if let [link] = &load_delta(nodes, address, self.summary)?.blocks[..]
            && (&link.first_key, &link.last_key) == (&self.first_key, &self.last_key)
            && let Some(block) = link.block.get()
        {
            return Ok(self.block.get_or_init(|| block.clone()));
        }
        Err(address.create_error("it is not the block that its index describes"))
    }
}

/// One or more blocks with disjoint, ascending key ranges.
pub(super) struct Delta {
    pub blocks: Vec<Arc<BlockLink>>,
    pub summary: Summary,
    /// The heads of the blocks' last keys.
    key_heads: KeyHeads,
    /// For each block, the length change of the blocks before it.
    rank_changes: Vec<i64>,
    /// The chunk that lists the blocks, if there are several and the delta is new.
    index_chunk: OnceLock<Arc<NewChunk>>,
}

impl Delta {
    pub fn new(blocks: Vec<Arc<BlockLink>>) -> Self {
        let (mut summary, mut rank_changes) = (Summary::default(), Vec::new());
        for block in &blocks {
            rank_changes.push(summary.length_change);
            summary = summary.add(block.summary);
        }
        let key_heads = KeyHeads::new(&blocks, |block| &block.last_key);
        Self { blocks, summary, key_heads, rank_changes, index_chunk: OnceLock::new() }
    }

    /// Returns the number of blocks whose keys are all less than `key`.
    #[inline]
    pub fn find_block(&self, key: &[u8]) -> usize {
        self.key_heads.partition_point(&self.blocks, key, |block| *block.last_key < *key)
    }

    /// Returns whether the key range of one of the blocks intersects that of `other`.
    pub fn overlaps_block(&self, other: &BlockLink) -> bool {
        let block = self.blocks.get(self.find_block(&other.first_key));
        block.is_some_and(|block| block.first_key <= other.last_key)
    }

    #[inline]
    pub fn find_entry(
        &self,
        nodes: &NodeStore,
        key: &[u8],
        hash: KeyHash,
    ) -> Result<Option<Entry>> {
        match self.blocks.get(self.find_block(key)) {
            Some(link) if may_contain(link.get_filter(), hash) && *link.first_key <= *key => {
                let block = link.load(nodes)?;
                Ok(block.find_key(key).map(|index| Entry::new(block.clone(), index)))
            }
            _ => Ok(None),
        }
    }

    /// Returns the length change of the entries whose keys are less than `key`.
    pub fn get_rank_change(&self, nodes: &NodeStore, key: &[u8]) -> Result<i64> {
        let index = self.find_block(key);
        let Some(link) = self.blocks.get(index) else { return Ok(self.summary.length_change) };
        if *key <= *link.first_key {
            return Ok(self.rank_changes[index]);
        }
        let block = link.load(nodes)?;
        let change = block.get_rank_change(block.find_lower_bound(key));
        Ok(self.rank_changes[index].saturating_add(change))
    }

    /// Returns the index chunk of a new delta. A delta of one block needs none.
    pub fn get_index_chunk(&self) -> Option<&Arc<NewChunk>> {
        let create_chunk = || create_index_chunk(&self.blocks);
        (self.blocks.len() > 1).then(|| self.index_chunk.get_or_init(create_chunk))
    }

    /// Returns the address of a new delta and its chunk, if it has been given an address.
    fn find_location(&self) -> Option<(Address, Option<&Arc<NewChunk>>)> {
        match &self.blocks[..] {
            [block] => block.location.get().map(|(address, chunk)| (*address, chunk.as_ref())),
            _ => self.index_chunk.get().map(|chunk| (chunk.get_address(0), Some(chunk))),
        }
    }
}

/// A tree's reference to a delta.
#[derive(Clone)]
pub(super) struct DeltaLink {
    pub scope: DeltaScope,
    pub summary: Summary,
    target: Target,
}

#[derive(Clone)]
enum Target {
    /// The delta was created in memory, and may not have been written yet.
    New(Arc<Delta>),
    Stored(Address, OnceLock<Arc<Delta>>),
}

impl DeltaLink {
    pub fn new(scope: DeltaScope, delta: Arc<Delta>) -> Self {
        Self { scope, summary: delta.summary, target: Target::New(delta) }
    }

    pub fn to_stored(&self) -> Self {
        Self { target: Target::Stored(self.get_address(), OnceLock::new()), ..*self }
    }

    pub fn get_new_delta(&self) -> Option<&Arc<Delta>> {
        match &self.target {
            Target::New(delta) => Some(delta),
            Target::Stored(..) => None,
        }
    }

    /// Returns the address. A new delta that was not packed with others gets chunks of its own.
    pub fn get_address(&self) -> Address {
        match &self.target {
            Target::New(delta) => match delta.get_index_chunk() {
                Some(chunk) => chunk.get_address(0),
                None => delta.blocks[0].get_address(),
            },
            Target::Stored(address, _) => *address,
        }
    }

    fn find_location(&self) -> Option<(Address, Option<&Arc<NewChunk>>)> {
        match &self.target {
            Target::New(delta) => delta.find_location(),
            Target::Stored(address, _) => Some((*address, None)),
        }
    }

    pub fn is_persisted(&self) -> bool {
        self.find_location().is_some_and(|(_, chunk)| chunk.is_none_or(|it| it.is_persisted()))
    }

    pub fn is_identical(&self, other: &Self) -> bool {
        let find_address = |link: &Self| link.find_location().map(|(address, _)| address);
        match (&self.target, &other.target) {
            (Target::New(delta), Target::New(other)) if Arc::ptr_eq(delta, other) => true,
            _ => find_address(self).is_some_and(|address| find_address(other) == Some(address)),
        }
    }

    #[inline]
    pub fn load(&self, nodes: &NodeStore) -> Result<&Arc<Delta>> {
        match &self.target {
            Target::New(delta) => Ok(delta),
            Target::Stored(address, cell) => match cell.get() {
                Some(delta) => Ok(delta),
                None => load_delta(nodes, *address, self.summary).map(|it| cell.get_or_init(|| it)),
            },
        }
    }
}

impl Serialize for DeltaLink {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.get_address(), self.scope, self.summary).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for DeltaLink {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (address, scope, summary) = Deserialize::deserialize(deserializer)?;
        Ok(Self { scope, summary, target: Target::Stored(address, OnceLock::new()) })
    }
}
