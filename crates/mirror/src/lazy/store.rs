//! A chunk store that fetches what it lacks.

use std::sync::Arc;

use anabranch_store::{Chunk, ChunkHash, ChunkStore, StoreError};
use anabranch_tree::{PathFetcher, PathQuery, PathTarget};

use super::LazySource;

/// Writes to a clone's own store, and reads that, the cache and the remote.
pub struct FetchingStore {
    own: Arc<dyn ChunkStore>,
    source: Arc<LazySource>,
}

impl FetchingStore {
    /// Returns a store that adds the chunks of `source` to those of `own`.
    pub fn new(own: Arc<dyn ChunkStore>, source: Arc<LazySource>) -> Self {
        Self { own, source }
    }

    /// Returns the subtree chunk of the first of `queries`, for which `find_chunk` has failed.
    fn fetch_chunk(&self, hash: &ChunkHash, queries: &[PathQuery]) -> Result<Chunk, StoreError> {
        let own_error = match self.own.get_chunk(hash) {
            Ok(chunk) => return Ok(chunk),
            Err(error) => error,
        };
        let cached = self.source.get_cache().refresh_and_find_chunk(hash);
        cached.map_or_else(|| self.source.request_paths(hash, queries), Ok).map_err(|error| {
            if matches!(own_error, StoreError::Missing(_)) { error } else { own_error }
        })
    }
}

impl ChunkStore for FetchingStore {
    fn get_chunk(&self, hash: &ChunkHash) -> Result<Chunk, StoreError> {
        match self.find_chunk(hash) {
            Some(chunk) => Ok(chunk),
            None => self.fetch_chunk(hash, &[PathQuery::new(*hash, PathTarget::Node)]),
        }
    }

    /// Never uses the network.
    fn find_chunk(&self, hash: &ChunkHash) -> Option<Chunk> {
        self.own.find_chunk(hash).or_else(|| self.source.find_chunk(hash))
    }

    /// Consults only the clone's own store, because the cache can evict the chunk.
    fn contains_chunk(&self, hash: &ChunkHash) -> Result<bool, StoreError> {
        self.own.contains_chunk(hash)
    }

    fn put_chunks(&self, chunks: &[Chunk]) -> Result<(), StoreError> {
        self.own.put_chunks(chunks)
    }

    fn sync(&self) -> Result<(), StoreError> {
        self.own.sync()
    }

    fn create_bulk_writer(&self) -> Result<Arc<dyn ChunkStore>, StoreError> {
        Ok(Arc::new(Self::new(self.own.create_bulk_writer()?, Arc::clone(&self.source))))
    }
}

impl PathFetcher for FetchingStore {
    fn fetch_paths(&self, queries: &[PathQuery]) -> Result<(), StoreError> {
        queries.first().map_or(Ok(()), |first| self.fetch_chunk(&first.subtree, queries).map(drop))
    }
}
