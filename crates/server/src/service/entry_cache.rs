//! Compressed blocks of log entries.
//!
//! Every store pulls every entry, but each from another position and up to another one. A block therefore
//! is an aligned range of one of a few lengths, so that all pulls share all of their blocks, and an entry
//! is compressed at most once for each length.

use anabranch_protocol::EntryBlock;
use anabranch_tree::NodeStore;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::error::Result;
use crate::state::{BranchLog, BranchLogId};

/// The numbers of entries in a block. Longer blocks compress better.
const BLOCK_LENGTHS: [u64; 4] = [64, 16, 4, 1];
/// The uncompressed size at which a block ends early.
const MAX_BLOCK_BYTES: usize = 1 << 20;
/// The compressed size at which a page ends.
const MAX_PAGE_BYTES: usize = 4 << 20;
/// A page also ends at this multiple of that size before compression, since a clone decodes it whole.
const MAX_PAGE_EXPANSION: usize = 4;
/// A page ends before a longer entry.
const MAX_ENTRY_BYTES: usize = 6 << 20;
const CACHE_BYTES: u64 = 128 << 20;
/// The shorter blocks are needed only at the end of a log, and must not displace the others.
const SHORT_BLOCK_CACHE_BYTES: u64 = 16 << 20;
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

type BlockCache = Cache<BlockKey, EntryBlock, BlockWeighter>;

pub(super) struct EntryCache {
    long_blocks: BlockCache,
    short_blocks: BlockCache,
}

impl Default for EntryCache {
    fn default() -> Self {
        let [long_blocks, short_blocks] = [CACHE_BYTES, SHORT_BLOCK_CACHE_BYTES]
            .map(|capacity| Cache::with_weighter(ESTIMATED_BLOCK_COUNT, capacity, BlockWeighter));
        Self { long_blocks, short_blocks }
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
            let (end, cache) = self.select_block(first, last);
            let read = || read_block(nodes, log, first, end);
            let block = cache.get_or_insert_with(&(log.id, first, end), read)?;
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

    /// Returns whether [`Self::read_page`] has to compress at most `limit` entries.
    pub fn is_mostly_cached(&self, log: &BranchLog, mut first: u64, last: u64, limit: u64) -> bool {
        let mut uncached_count = 0;
        while first <= last && uncached_count <= limit {
            let (end, cache) = self.select_block(first, last);
            uncached_count +=
                (end + 1 - first) * u64::from(!cache.contains_key(&(log.id, first, end)));
            first = end + 1;
        }
        uncached_count <= limit
    }

    /// Returns the last index and the cache of the block that starts at index `first`.
    fn select_block(&self, first: u64, last: u64) -> (u64, &BlockCache) {
        let length = select_block_length(first, last);
        let cache = if length == BLOCK_LENGTHS[0] { &self.long_blocks } else { &self.short_blocks };
        (first + length - 1, cache)
    }
}

/// Returns the length of the longest block that starts at index `first` and does not pass `last`.
fn select_block_length(first: u64, last: u64) -> u64 {
    let fits = |length: &u64| (first - 1).is_multiple_of(*length) && last - first >= length - 1;
    BLOCK_LENGTHS.into_iter().find(fits).expect("a block of one entry fits")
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn all_pulls_together_compress_an_entry_once_for_each_block_length() {
        let (entry_count, mut blocks) = (256, BTreeSet::new());
        for (mut first, last) in
            (1..=entry_count).flat_map(|a| (a..=entry_count).map(move |b| (a, b)))
        {
            let mut block_count = 0;
            while first <= last {
                let length = select_block_length(first, last);
                blocks.insert((first, length));
                (first, block_count) = (first + length, block_count + 1);
            }
            assert_eq!(first, last + 1);
            assert!(block_count <= 20, "a pull up to entry {last} has {block_count} blocks");
        }
        let compressed_count: u64 = blocks.iter().map(|(_, length)| length).sum();
        assert_eq!(compressed_count, entry_count * BLOCK_LENGTHS.len() as u64);
    }
}
