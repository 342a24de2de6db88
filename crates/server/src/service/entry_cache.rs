//! Compressed blocks of log entries.
//!
//! Every store pulls every entry, but each from another position. Blocks therefore end at multiples
//! of a fixed length, so that all pulls share all blocks but their first and their last.

use anabranch_protocol::EntryBlock;
use anabranch_tree::NodeStore;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::error::Result;
use crate::state::{BranchLog, BranchLogId};

const BLOCK_ENTRY_COUNT: u64 = 64;
/// The uncompressed size at which a block ends early.
const MAX_BLOCK_BYTES: usize = 1 << 20;
/// The compressed size at which a page ends.
const MAX_PAGE_BYTES: usize = 4 << 20;
/// A page also ends at this multiple of that size before compression, since a clone decodes it whole.
const MAX_PAGE_EXPANSION: usize = 4;
/// A page ends before a longer entry.
const MAX_ENTRY_BYTES: usize = 6 << 20;
const CACHE_BYTES: u64 = 128 << 20;
const ESTIMATED_BLOCK_COUNT: usize = 8192;

/// A log, and the first and the last index that the block may hold.
type BlockKey = (BranchLogId, u64, u64);

#[derive(Clone)]
struct BlockWeighter;

impl Weighter<BlockKey, EntryBlock> for BlockWeighter {
    fn weight(&self, _: &BlockKey, block: &EntryBlock) -> u64 {
        (block.get_compressed_length() + size_of::<(BlockKey, EntryBlock)>()) as u64
    }
}

pub(super) struct EntryCache(Cache<BlockKey, EntryBlock, BlockWeighter>);

impl Default for EntryCache {
    fn default() -> Self {
        Self(Cache::with_weighter(ESTIMATED_BLOCK_COUNT, CACHE_BYTES, BlockWeighter))
    }
}

impl EntryCache {
    /// Returns a prefix of the entries `first..=last`, which the committed `log` must have. It is
    /// empty if the first of them is long.
    pub fn read_page(
        &self,
        nodes: &NodeStore,
        log: &BranchLog,
        mut first: u64,
        last: u64,
    ) -> Result<Vec<EntryBlock>> {
        let (mut blocks, mut byte_count) = (Vec::new(), 0);
        while first <= last && byte_count < MAX_PAGE_BYTES {
            let end = last.min(first.next_multiple_of(BLOCK_ENTRY_COUNT));
            let read = || read_block(nodes, log, first, end);
            let block = self.0.get_or_insert_with(&(log.id, first, end), read)?;
            if block.get_entry_count() == 0 {
                break;
            }
            first += block.get_entry_count();
            byte_count += block
                .get_compressed_length()
                .max(block.get_uncompressed_length() / MAX_PAGE_EXPANSION);
            blocks.push(block);
        }
        Ok(blocks)
    }
}

fn read_block(nodes: &NodeStore, log: &BranchLog, first: u64, last: u64) -> Result<EntryBlock> {
    let (mut records, mut byte_count) = (Vec::new(), 0);
    for record in log.branch.read_short_entries(nodes, first..=last, MAX_ENTRY_BYTES)? {
        let record = record?;
        byte_count += record.len();
        records.push(record);
        if byte_count >= MAX_BLOCK_BYTES {
            break;
        }
    }
    Ok(EntryBlock::compress_records(&records))
}
