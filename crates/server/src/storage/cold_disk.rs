//! A simulated page cache for tests, whose misses can be made to wait.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use anabranch_store::ChunkHash;
use parking_lot::{Mutex, RwLock};

/// The page cache of one node. It starts empty, and keeps each chunk that the node reads or writes.
#[derive(Default)]
pub struct ColdDisk {
    cached: Mutex<HashSet<ChunkHash>>,
    gate: RwLock<()>,
    waiting_count: AtomicUsize,
    is_fast: AtomicBool,
}

impl ColdDisk {
    /// Makes each read of an uncached chunk wait until the result is dropped.
    pub fn block_reads(&self) -> impl Drop + use<'_> {
        self.gate.write()
    }

    /// With `is_fast`, a read that the node starts has finished at its next poll. By default none finishes.
    pub fn set_fast(&self, is_fast: bool) {
        self.is_fast.store(is_fast, Ordering::Relaxed);
    }

    /// Returns the number of threads that wait for the disk.
    pub fn count_waiting_reads(&self) -> usize {
        self.waiting_count.load(Ordering::Relaxed)
    }

    /// Removes all chunks from the cache.
    pub fn evict_chunks(&self) {
        self.cached.lock().clear();
    }

    pub(super) fn is_cached(&self, hash: &ChunkHash) -> bool {
        self.cached.lock().contains(hash)
    }

    pub(super) fn add_chunks(&self, hashes: impl IntoIterator<Item = ChunkHash>) {
        self.cached.lock().extend(hashes);
    }

    pub(super) fn start_read(&self, hash: &ChunkHash) {
        self.add_chunks(self.is_fast.load(Ordering::Relaxed).then_some(*hash));
    }

    pub(super) fn load_chunk(&self, hash: &ChunkHash) {
        if !self.is_cached(hash) {
            self.waiting_count.fetch_add(1, Ordering::Relaxed);
            drop(self.gate.read());
            self.waiting_count.fetch_sub(1, Ordering::Relaxed);
            self.add_chunks([*hash]);
        }
    }
}
