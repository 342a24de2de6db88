//! Keeps background work from taking the disk space that the clones' commits need.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anabranch_base::ErrorCode;
use anabranch_store::{Chunk, ChunkHash, ChunkStore, DiskStore, StoreError};

/// Background work leaves this much space free, or half of what was free at its start.
const MAX_RESERVE_BYTES: u64 = 256 << 20;
/// What a bulk writer may have accepted and not written, between two checks of the free space.
const BUFFERED_BYTES: u64 = 5 << 20;
const CHECK_INTERVAL_BYTES: u64 = 1 << 20;

/// Returns the free space on the disk of `store`, or `u64::MAX` if that is unknown.
pub(crate) fn get_free_bytes(store: &DiskStore) -> u64 {
    store.get_file_system().get_free_bytes(store.directory()).unwrap_or(u64::MAX)
}

/// A writer whose puts fail with [`ErrorCode::DiskFull`] while the disk still has room for others.
pub(crate) struct SpaceLimitedWriter {
    writer: Arc<dyn ChunkStore>,
    store: Arc<DiskStore>,
    reserve_bytes: u64,
    put_bytes: AtomicU64,
}

impl SpaceLimitedWriter {
    /// `writer` writes to `store`.
    pub fn new(writer: Arc<dyn ChunkStore>, store: &Arc<DiskStore>) -> Self {
        let reserve_bytes = MAX_RESERVE_BYTES.min(get_free_bytes(store) / 2);
        Self { writer, store: Arc::clone(store), reserve_bytes, put_bytes: AtomicU64::new(0) }
    }
}

impl ChunkStore for SpaceLimitedWriter {
    fn get_chunk(&self, hash: &ChunkHash) -> Result<Chunk, StoreError> {
        self.writer.get_chunk(hash)
    }

    fn find_chunk(&self, hash: &ChunkHash) -> Option<Chunk> {
        self.writer.find_chunk(hash)
    }

    fn start_read(&self, hash: &ChunkHash) {
        self.writer.start_read(hash);
    }

    fn contains_chunk(&self, hash: &ChunkHash) -> Result<bool, StoreError> {
        self.writer.contains_chunk(hash)
    }

    fn put_chunks(&self, chunks: &[Chunk]) -> Result<(), StoreError> {
        let length: u64 = chunks.iter().map(|chunk| chunk.payload().len() as u64).sum();
        let start = self.put_bytes.fetch_add(length, Ordering::Relaxed);
        if start / CHECK_INTERVAL_BYTES != (start + length) / CHECK_INTERVAL_BYTES {
            let free_bytes = get_free_bytes(&self.store);
            if free_bytes < self.reserve_bytes + length + start.min(BUFFERED_BYTES) {
                let message = format!(
                    "the disk of {} has {free_bytes} free bytes, of which background work leaves {} to commits",
                    self.store.directory().display(),
                    self.reserve_bytes
                );
                return Err(StoreError::External { code: ErrorCode::DiskFull, message });
            }
        }
        self.writer.put_chunks(chunks)
    }

    fn sync(&self) -> Result<(), StoreError> {
        self.writer.sync()
    }

    fn create_bulk_writer(&self) -> Result<Arc<dyn ChunkStore>, StoreError> {
        let (writer, store) = (self.writer.create_bulk_writer()?, Arc::clone(&self.store));
        let put_bytes = AtomicU64::new(0);
        Ok(Arc::new(Self { writer, store, reserve_bytes: self.reserve_bytes, put_bytes }))
    }
}
