//! The interface between chunk storage and everything built on it.

use std::sync::Arc;

use crate::{Chunk, ChunkHash, Result};

/// A map from hash to chunk. The presence of a chunk does not imply that of its references.
pub trait ChunkStore: Send + Sync {
    /// Returns the verified chunk, even if another process wrote it after this handle was opened.
    ///
    /// # Errors
    ///
    /// [`Missing`](crate::StoreError::Missing) if there is no copy, and
    /// [`Corrupt`](crate::StoreError::Corrupt) if every copy is damaged.
    fn get_chunk(&self, hash: &ChunkHash) -> Result<Chunk>;

    /// Like [`ChunkStore::get_chunk`], but a miss is cheap and inconclusive.
    fn find_chunk(&self, hash: &ChunkHash) -> Option<Chunk> {
        self.get_chunk(hash).ok()
    }

    /// Starts to load the chunk from the disk, so that a later read waits less. It is only a hint.
    fn start_read(&self, _hash: &ChunkHash) {}

    /// Returns whether a writer may refer to the chunk as if it had just put it.
    fn contains_chunk(&self, hash: &ChunkHash) -> Result<bool>;

    /// Stores `chunks`, readable at once and durable after [`ChunkStore::sync`]. A good copy takes
    /// precedence over a damaged one. After an error, any subset may have been stored.
    fn put_chunks(&self, chunks: &[Chunk]) -> Result<()>;

    /// Makes durable every chunk that this handle put, or for which `contains_chunk` was true.
    fn sync(&self) -> Result<()>;

    /// Returns a handle to the same store that buffers puts from many threads into large writes.
    ///
    /// Its puts are readable through it at once, and through other handles after **its** `sync`.
    /// It creates no file for a small volume. After an error it must be replaced.
    fn create_bulk_writer(&self) -> Result<Arc<dyn ChunkStore>>;
}
