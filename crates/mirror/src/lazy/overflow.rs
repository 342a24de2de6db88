//! The last fetched chunks that the cache could not store, as on a full disk.
//!
//! A read takes each fetched node from the store again. Without this buffer it would request the node a
//! second time by its hash alone, which a restricted token may not do.

use std::collections::{HashMap, VecDeque};

use anabranch_store::{Chunk, ChunkHash};

/// Several replies fit, so that concurrent reads do not evict each other's chunks.
const MAX_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(super) struct OverflowBuffer {
    chunks: HashMap<ChunkHash, Chunk>,
    /// The oldest first.
    order: VecDeque<ChunkHash>,
    byte_count: usize,
}

impl OverflowBuffer {
    /// Evicts only the chunks of earlier calls.
    pub fn add_chunks(&mut self, chunks: &[Chunk]) {
        while self.byte_count > MAX_BYTES
            && let Some(oldest) = self.order.pop_front().and_then(|hash| self.chunks.remove(&hash))
        {
            self.byte_count -= oldest.bytes().len();
        }
        for chunk in chunks {
            if self.chunks.insert(chunk.hash(), chunk.clone()).is_none() {
                self.order.push_back(chunk.hash());
                self.byte_count += chunk.bytes().len();
            }
        }
    }

    pub fn find_chunk(&self, hash: &ChunkHash) -> Option<Chunk> {
        self.chunks.get(hash).cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_chunks_are_evicted_beyond_the_limit() {
        let chunks = Vec::from_iter((0..4).map(|byte| Chunk::new(&[], &vec![byte; MAX_BYTES / 3])));
        let mut buffer = OverflowBuffer::default();
        chunks.chunks(1).for_each(|chunk| buffer.add_chunks(chunk));
        let is_present = |chunk: &Chunk| buffer.find_chunk(&chunk.hash()).is_some();
        assert_eq!(Vec::from_iter(chunks.iter().map(is_present)), [false, true, true, true]);
    }
}
