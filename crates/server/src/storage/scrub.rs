//! Reads every chunk under some roots, and replaces damaged and absent ones by a peer's copy.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anabranch_store::{
    Chunk, ChunkFetcher, ChunkHash, ChunkStore, CopyOptions, StoreError, copy_missing_chunks,
    read_chunk_from_disk,
};
use parking_lot::Mutex;

use super::store::Storage;
use crate::error::Result;

/// Is called before each read with the number of chunks so far. It may sleep or stop the scrub.
pub(crate) type Pace<'a> = &'a (dyn Fn(u64) -> Result<(), StoreError> + Sync);

/// Durably repairs the chunks under `roots`, and returns those that no peer has. The caller keeps
/// `roots` from being collected.
pub(crate) fn scrub_chunks(
    storage: &Storage,
    roots: &[ChunkHash],
    thread_count: usize,
    pace: Pace,
) -> Result<BTreeSet<ChunkHash>> {
    let lost_chunks = Mutex::new(BTreeSet::new());
    let skip_missing = |hash| _ = lost_chunks.lock().insert(hash);
    let options = CopyOptions {
        parallelism: thread_count,
        skip_missing: Some(&skip_missing),
        ..CopyOptions::default()
    };
    let store = ScrubbedStore { storage, pace, chunk_count: AtomicU64::new(0) };
    copy_missing_chunks(&RepairSource(storage), &store, roots, &options)?;
    Ok(lost_chunks.into_inner())
}

/// The page cache or an open descriptor of this node may still have what its disk has lost.
struct RepairSource<'a>(&'a Storage);

impl ChunkFetcher for RepairSource<'_> {
    fn fetch_chunks(&self, hashes: &[ChunkHash]) -> Result<Vec<Chunk>, StoreError> {
        let Storage { view, repairer, .. } = self.0;
        let local = view.fetch_chunks(hashes);
        let local =
            local.inspect(|chunks| repairer.metrics.repaired_chunks.add(chunks.len() as u64));
        local.or_else(|_| repairer.fetch_chunks(hashes))
    }
}

/// The destination of a copy, in which a chunk is present only if the disk returns it intact.
struct ScrubbedStore<'a> {
    storage: &'a Storage,
    pace: Pace<'a>,
    chunk_count: AtomicU64,
}

impl ChunkStore for ScrubbedStore<'_> {
    fn get_chunk(&self, hash: &ChunkHash) -> Result<Chunk, StoreError> {
        self.storage.view.get_chunk(hash)
    }

    fn find_chunk(&self, hash: &ChunkHash) -> Option<Chunk> {
        read_chunk_from_disk(&self.storage.get_disk(), hash)
    }

    /// A copy calls this once for each chunk that it has found.
    fn contains_chunk(&self, _: &ChunkHash) -> Result<bool, StoreError> {
        (self.pace)(self.chunk_count.fetch_add(1, Ordering::Relaxed) + 1).map(|()| true)
    }

    fn put_chunks(&self, chunks: &[Chunk]) -> Result<(), StoreError> {
        self.storage.view.put_chunks(chunks)
    }

    fn sync(&self) -> Result<(), StoreError> {
        self.storage.view.sync()
    }

    fn create_bulk_writer(&self) -> Result<Arc<dyn ChunkStore>, StoreError> {
        // Requests can then read each repaired chunk at once.
        Ok(Arc::new(self.storage.view.clone()))
    }
}
