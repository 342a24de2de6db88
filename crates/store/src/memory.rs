//! A chunk store without durability.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::RwLock;

use crate::{Chunk, ChunkHash, ChunkStore, Result, StoreError};

/// A chunk store in memory. Clones share their contents.
#[derive(Clone, Default)]
pub struct MemoryStore {
    read_count: Arc<AtomicUsize>,
    chunks: Arc<RwLock<HashMap<ChunkHash, Chunk>>>,
    read_bytes: Arc<AtomicUsize>,
}

impl MemoryStore {
    /// Returns an empty store.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns how often a chunk has been read, for tests that bound the cost of an operation.
    pub fn get_read_count(&self) -> usize {
        self.read_count.load(Ordering::Relaxed)
    }

    /// Returns the number of distinct chunks.
    pub fn get_chunk_count(&self) -> usize {
        self.chunks.read().len()
    }

    /// Returns the total length of the chunks that have been read.
    pub fn get_read_bytes(&self) -> usize {
        self.read_bytes.load(Ordering::Relaxed)
    }

    /// Returns all chunks, ordered by hash.
    pub fn list_chunks(&self) -> Vec<Chunk> {
        let mut chunks: Vec<_> = self.chunks.read().values().cloned().collect();
        chunks.sort_unstable_by_key(Chunk::hash);
        chunks
    }

    /// Removes a chunk and returns it.
    pub fn remove_chunk(&self, hash: &ChunkHash) -> Option<Chunk> {
        self.chunks.write().remove(hash)
    }
}

impl ChunkStore for MemoryStore {
    fn get_chunk(&self, hash: &ChunkHash) -> Result<Chunk> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        let chunk = self.chunks.read().get(hash).cloned().ok_or(StoreError::Missing(*hash))?;
        self.read_bytes.fetch_add(chunk.bytes().len(), Ordering::Relaxed);
        Ok(chunk)
    }

    fn contains_chunk(&self, hash: &ChunkHash) -> Result<bool> {
        Ok(self.chunks.read().contains_key(hash))
    }

    fn put_chunks(&self, chunks: &[Chunk]) -> Result<()> {
        self.chunks
            .write()
            .extend(chunks.iter().map(|chunk| (chunk.hash(), chunk.clone().without_body())));
        Ok(())
    }

    fn sync(&self) -> Result<()> {
        Ok(())
    }

    fn create_bulk_writer(&self) -> Result<Arc<dyn ChunkStore>> {
        Ok(Arc::new(self.clone()))
    }
}
