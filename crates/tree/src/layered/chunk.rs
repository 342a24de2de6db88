//! The chunks that hold deltas.
//!
//! ```text
//! pack payload  = version:u8 0xfe field(block)+
//! index payload = version:u8 0xfd (field(first key) field(last key) field(filter) field(totals))+
//! field(bytes)  = varint(length) bytes
//! ```
//!
//! Each stored chunk dirties a page of the store's index, so the new blocks of all trees that are
//! persisted together share packs. A pack has no references, so a superseded block in it keeps no
//! other chunk alive. An index references the pack of each of its blocks.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use anabranch_base::{decode, encode, read_varint, write_varint};
use anabranch_store::{Chunk, ChunkHash};
use bytes::{Buf, Bytes};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::LayeredTree;
use super::block::{Block, Summary};
use super::delta::{BlockLink, Delta, DeltaLink};
use crate::cache::CacheItem;
use crate::error::{Result, TreeError};
use crate::node::{FORMAT_VERSION, HEADER_LENGTH};
use crate::node_store::{NodeStore, remove_repeats};

/// The size at which a block or a pack ends. A smaller one means more chunks to write, and a larger
/// one more bytes to read for one key. See `journal/decisions/deltas.md`.
pub(super) const BLOCK_SIZE: usize = 32 << 10;
/// From this many packs on, the thread pool hashes and compresses them. One merge creates fewer.
pub(crate) const PARALLEL_PACK_COUNT: usize = 64;
const PACK_KIND: u8 = 0xfe;
const INDEX_KIND: u8 = 0xfd;

/// Names a block in a pack, or an index.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Address {
    pub hash: ChunkHash,
    /// The number of blocks before this one in the pack, or 0 for an index.
    position: u32,
}

impl Address {
    pub fn create_error(self, reason: &'static str) -> TreeError {
        TreeError::InvalidDelta { hash: self.hash, reason }
    }
}

/// A chunk that was created in memory.
pub(crate) struct NewChunk {
    pub chunk: Chunk,
    /// The ID of the node store that the chunk was last written to, or 0.
    pub store_id: AtomicU64,
}

impl NewChunk {
    fn new(references: &[ChunkHash], payload: &[u8]) -> Arc<Self> {
        Arc::new(Self { chunk: Chunk::new(references, payload), store_id: AtomicU64::new(0) })
    }

    pub(super) fn get_address(&self, position: u32) -> Address {
        Address { hash: self.chunk.hash(), position }
    }

    pub(super) fn is_persisted(&self) -> bool {
        self.store_id.load(Ordering::Acquire) != 0
    }
}

fn write_field(payload: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(payload, bytes.len() as u64);
    payload.extend_from_slice(bytes);
}

fn split_fields(mut bytes: Bytes) -> Option<Vec<Bytes>> {
    let mut fields = Vec::new();
    while !bytes.is_empty() {
        let mut offset = 0;
        let length = usize::try_from(read_varint(&bytes, &mut offset)?).ok()?;
        bytes.advance(offset);
        fields.push((length <= bytes.len()).then(|| bytes.split_to(length))?);
    }
    Some(fields)
}

/// Gives a location to each of `blocks` that has none, in the first pack that has room for it.
pub(super) fn pack_blocks<'a>(blocks: impl IntoIterator<Item = &'a BlockLink>) {
    /// Bounds the search, which would otherwise be quadratic.
    const OPEN_PACK_COUNT: usize = 16;
    let mut packs: Vec<(usize, Vec<&BlockLink>)> = Vec::new();
    for link in blocks.into_iter().filter(|link| link.location.get().is_none()) {
        let size = link.summary.size as usize;
        let mut open_packs = packs.iter_mut().rev().take(OPEN_PACK_COUNT);
        match open_packs.find(|(pack_size, _)| pack_size + size <= BLOCK_SIZE) {
            Some((pack_size, links)) => {
                *pack_size += size;
                links.push(link);
            }
            None => packs.push((size, vec![link])),
        }
    }
    let create_pack = |(size, links): &(usize, Vec<&BlockLink>)| {
        let mut payload = Vec::with_capacity(HEADER_LENGTH + size + 4 * links.len());
        payload.extend([FORMAT_VERSION, PACK_KIND]);
        for link in links {
            let block = link.block.get().expect("a link without a location has its block");
            write_field(&mut payload, block.bytes());
        }
        let chunk = NewChunk::new(&[], &payload);
        for (position, link) in (0..).zip(links) {
            // If another thread has packed the block meanwhile, that location stays.
            link.location.get_or_init(|| (chunk.get_address(position), Some(chunk.clone())));
        }
    };
    if packs.len() < PARALLEL_PACK_COUNT {
        return packs.iter().for_each(create_pack);
    }
    packs.par_iter().for_each(|pack| {
        create_pack(pack);
        // The index of so large a delta needs the filters next.
        pack.1.iter().for_each(|link| _ = link.get_filter());
    });
}

pub(super) fn create_index_chunk(blocks: &[Arc<BlockLink>]) -> Arc<NewChunk> {
    let (mut references, mut payload) = (Vec::new(), vec![FORMAT_VERSION, INDEX_KIND]);
    for link in blocks {
        let Address { hash, position } = link.get_address();
        references.push(hash);
        let totals = encode(&(position, link.summary));
        for field in [&link.first_key, &link.last_key, link.get_filter(), &totals] {
            write_field(&mut payload, field);
        }
    }
    NewChunk::new(&references, &payload)
}

/// Packs the new deltas of `trees` together, and returns their chunks.
pub(crate) fn collect_new_chunks(trees: &[LayeredTree]) -> Vec<Arc<NewChunk>> {
    let links = trees.iter().flat_map(LayeredTree::get_deltas);
    let deltas = Vec::from_iter(links.filter_map(DeltaLink::get_new_delta));
    let mut blocks = Vec::from_iter(deltas.iter().flat_map(|delta| &delta.blocks).cloned());
    remove_repeats(&mut blocks);
    pack_blocks(blocks.iter().map(Arc::as_ref));
    let packs = blocks.iter().filter_map(|link| link.location.get()?.1.as_ref());
    packs.chain(deltas.iter().filter_map(|delta| delta.get_index_chunk())).cloned().collect()
}

/// A pack or an index that was read from the chunk store.
pub(crate) struct StoredChunk {
    hash: ChunkHash,
    contents: Contents,
}

enum Contents {
    /// Each block is decoded on its first use, as a delta of one block.
    Pack(Vec<(Bytes, OnceLock<Option<Arc<Delta>>>)>),
    Index(Arc<Delta>),
}

impl StoredChunk {
    fn decode(chunk: &Chunk) -> Option<Self> {
        let &[FORMAT_VERSION, kind, ..] = chunk.payload() else { return None };
        let fields = split_fields(chunk.payload_bytes().slice(HEADER_LENGTH..))?;
        let contents = match (kind, chunk.references()) {
            (PACK_KIND, []) => {
                Contents::Pack(fields.into_iter().map(|bytes| (bytes, OnceLock::new())).collect())
            }
            (INDEX_KIND, references @ [_, _, ..]) if fields.len() == 4 * references.len() => {
                Contents::Index(Arc::new(decode_index(fields.as_chunks().0, references)?))
            }
            _ => return None,
        };
        Some(Self { hash: chunk.hash(), contents })
    }

    fn find_delta(&self, address: Address) -> Option<Arc<Delta>> {
        let (bytes, delta) = match &self.contents {
            Contents::Index(delta) => return (address.position == 0).then(|| delta.clone()),
            Contents::Pack(blocks) => blocks.get(address.position as usize)?,
        };
        let decode_block = || {
            let mut link = BlockLink::from_block(Block::decode(bytes.clone())?);
            link.location = (address, None).into();
            Some(Arc::new(Delta::new(vec![Arc::new(link)])))
        };
        delta.get_or_init(decode_block).clone()
    }
}

fn decode_index(entries: &[[Bytes; 4]], references: &[ChunkHash]) -> Option<Delta> {
    let mut blocks: Vec<Arc<BlockLink>> = Vec::with_capacity(entries.len());
    for ([first_key, last_key, filter, totals], &hash) in entries.iter().cloned().zip(references) {
        if first_key > last_key || blocks.last().is_some_and(|it| it.last_key >= first_key) {
            return None;
        }
        let (position, summary) = decode("delta block totals", &totals).ok()?;
        let location = (Address { hash, position }, None).into();
        let (filter, block) = (filter.into(), OnceLock::new());
        blocks.push(Arc::new(BlockLink { first_key, last_key, summary, filter, block, location }));
    }
    Some(Delta::new(blocks))
}

impl CacheItem for StoredChunk {
    fn get_hash(&self) -> ChunkHash {
        self.hash
    }

    /// An index keeps the blocks that were read through it, so all of them count.
    fn get_memory_size(&self) -> usize {
        let encoded_size = match &self.contents {
            Contents::Pack(blocks) => blocks.iter().map(|(bytes, _)| bytes.len() + 512).sum(),
            Contents::Index(delta) => delta.summary.size as usize,
        };
        encoded_size.saturating_add(encoded_size / 2)
    }
}

/// Returns the delta at `address`, checked against the `summary` in the link to it.
pub(super) fn load_delta(
    nodes: &NodeStore,
    address: Address,
    summary: Summary,
) -> Result<Arc<Delta>> {
    let create_error = || address.create_error("its encoding is malformed or exceeds a size limit");
    let chunk = match nodes.get_delta_cache().get(&address.hash) {
        Some(chunk) => chunk,
        None => {
            let chunk = nodes.get_chunk_store().get_chunk(&address.hash)?;
            if let Some(&actual) = chunk.payload().first().filter(|&&it| it != FORMAT_VERSION) {
                return Err(TreeError::UnsupportedVersion { hash: address.hash, actual });
            }
            let chunk = Arc::new(StoredChunk::decode(&chunk).ok_or_else(create_error)?);
            nodes.get_delta_cache().insert(chunk.clone());
            chunk
        }
    };
    let delta = chunk.find_delta(address).ok_or_else(create_error)?;
    if delta.summary != summary {
        return Err(address.create_error("its totals differ from those in the link to it"));
    }
    Ok(delta)
}
