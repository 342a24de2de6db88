//! A private store on top of a shared one.
//!
//! The lower store's garbage collector cannot trace through chunks of the upper store. Whoever
//! refers to lower chunks from upper ones must therefore pin a root that reaches them within the
//! lower store.

use std::sync::Arc;

use crate::{Chunk, ChunkHash, ChunkStore, Result, StoreError};

/// Reads from two stores and writes to the upper one.
#[derive(Clone)]
pub struct LayeredStore {
    upper: Arc<dyn ChunkStore>,
    lower: Arc<dyn ChunkStore>,
}

impl LayeredStore {
    /// Returns a store that writes to `upper` and never modifies `lower`.
    pub fn new(upper: Arc<dyn ChunkStore>, lower: Arc<dyn ChunkStore>) -> Self {
        Self { upper, lower }
    }
}

impl ChunkStore for LayeredStore {
    fn get_chunk(&self, hash: &ChunkHash) -> Result<Chunk> {
        if let Some(chunk) = self.find_chunk(hash) {
            return Ok(chunk);
        }
        match self.upper.get_chunk(hash) {
            Err(StoreError::Missing(_)) => self.lower.get_chunk(hash),
            Err(upper_error) => self.lower.get_chunk(hash).map_err(|_| upper_error),
            Ok(chunk) => Ok(chunk),
        }
    }

    fn find_chunk(&self, hash: &ChunkHash) -> Option<Chunk> {
        self.upper.find_chunk(hash).or_else(|| self.lower.find_chunk(hash))
    }

    fn start_read(&self, hash: &ChunkHash) {
        self.upper.start_read(hash);
        self.lower.start_read(hash);
    }

    /// Consults only the upper store: a chunk in the lower one may be unpinned garbage.
    fn contains_chunk(&self, hash: &ChunkHash) -> Result<bool> {
        self.upper.contains_chunk(hash)
    }

    fn put_chunks(&self, chunks: &[Chunk]) -> Result<()> {
        self.upper.put_chunks(chunks)
    }

    fn sync(&self) -> Result<()> {
        self.upper.sync()
    }

    fn create_bulk_writer(&self) -> Result<Arc<dyn ChunkStore>> {
        Ok(Arc::new(Self::new(self.upper.create_bulk_writer()?, self.lower.clone())))
    }
}
