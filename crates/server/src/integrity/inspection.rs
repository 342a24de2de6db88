//! The routine scrub, which looks for damage without keeping a state from garbage collection.
//!
//! It reads the chunks in the order of their hashes, so its position holds for any state. Only the listing of
//! a batch needs a lease. A chunk that is absent afterwards may have been collected, so it counts as damage
//! only if the state at the next listing still reaches it.

use std::collections::{BTreeSet, HashSet};

use anabranch_store::{ChunkHash, ChunkStore, DiskStore, StoreError, read_chunk_from_disk};

use crate::error::Result;

/// The most hashes in a batch, and in the set that avoids repeated visits.
pub(super) const MAX_BATCH_LENGTH: usize = 1 << 20;

/// The node's store, as an inspection uses it.
pub(super) trait InspectedStore {
    /// Returns the current view, which the caller must not keep.
    fn get_disk(&self) -> DiskStore;

    /// Calls `visit` with the roots of the current state, which are not collected meanwhile.
    fn lease_roots<T>(&self, visit: impl FnOnce(&[ChunkHash]) -> Result<T>) -> Result<T>;

    /// Precedes each read of a listing. It may sleep or stop the inspection.
    fn pace_listing(&self) -> Result<()>;

    /// The same for each read of a batch, with the number of those so far.
    fn pace_read(&self, chunk_count: u64) -> Result<()>;
}

/// Returns a chunk that the disk does not return intact. Otherwise it has read every chunk that was
/// reachable all the time.
pub(super) fn find_damaged_chunk(
    store: &impl InspectedStore,
    batch_length: usize,
) -> Result<Option<ChunkHash>> {
    let (mut last_hash, mut absent, mut chunk_count) = (None, HashSet::new(), 0);
    loop {
        let list = |roots: &[_]| list_batch(store, roots, last_hash, &absent, batch_length);
        let batch = match store.lease_roots(list)? {
            Listing::Batch(batch) => batch,
            Listing::Damaged(hash) => return Ok(Some(hash)),
        };
        absent.clear();
        for hash in &batch {
            chunk_count += 1;
            store.pace_read(chunk_count)?;
            let disk = store.get_disk();
            if read_chunk_from_disk(&disk, hash).is_none() {
                if let Err(StoreError::Corrupt { .. }) = disk.get_chunk(hash) {
                    return Ok(Some(*hash));
                }
                absent.insert(*hash);
            }
        }
        if batch.len() < batch_length && absent.is_empty() {
            return Ok(None);
        }
        last_hash = batch.last().copied();
    }
}

enum Listing {
    Batch(BTreeSet<ChunkHash>),
    Damaged(ChunkHash),
}

/// Lists the least `batch_length` hashes after `last_hash` that `roots` reach, and reads those of `absent` again.
fn list_batch(
    store: &impl InspectedStore,
    roots: &[ChunkHash],
    last_hash: Option<ChunkHash>,
    absent: &HashSet<ChunkHash>,
    batch_length: usize,
) -> Result<Listing> {
    let (mut pending, mut expanded, mut batch) = (roots.to_vec(), HashSet::new(), BTreeSet::new());
    while let Some(hash) = pending.pop() {
        if Some(hash) > last_hash && batch.insert(hash) && batch.len() > batch_length {
            batch.pop_last();
        }
        let disk = store.get_disk();
        if expanded.contains(&hash) || !absent.contains(&hash) && disk.is_indexed_as_leaf(&hash) {
            continue;
        }
        store.pace_listing()?;
        let chunk = match absent.contains(&hash) {
            true => read_chunk_from_disk(&disk, &hash),
            false => disk.get_chunk(&hash).ok(),
        };
        let Some(chunk) = chunk else { return Ok(Listing::Damaged(hash)) };
        if expanded.len() < MAX_BATCH_LENGTH {
            expanded.insert(hash);
        }
        pending.extend(chunk.references());
    }
    Ok(Listing::Batch(batch))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::path::Path;

    use anabranch_store::{Chunk, GcOptions, SimulatedFileSystem};

    use super::*;

    const LEAF_COUNT: u64 = 40;

    /// Before read number `change_count` it collects all that `kept_root` does not reach, and then has
    /// the state `next_root`.
    struct ChangingStore {
        disk: DiskStore,
        root: Cell<ChunkHash>,
        kept_root: ChunkHash,
        next_root: Chunk,
        change_count: u64,
        read_count: Cell<u64>,
    }

    impl InspectedStore for ChangingStore {
        fn get_disk(&self) -> DiskStore {
            self.disk.reopen().unwrap()
        }

        fn lease_roots<T>(&self, visit: impl FnOnce(&[ChunkHash]) -> Result<T>) -> Result<T> {
            visit(&[self.root.get()])
        }

        fn pace_listing(&self) -> Result<()> {
            Ok(())
        }

        fn pace_read(&self, chunk_count: u64) -> Result<()> {
            self.read_count.set(chunk_count);
            if chunk_count == self.change_count {
                self.disk.write_reference("head", &self.kept_root)?;
                let options = GcOptions { is_exhaustive: true, ..GcOptions::default() };
                self.disk.collect_garbage(&options)?;
                self.disk.put_chunks(std::slice::from_ref(&self.next_root))?;
                self.root.set(self.next_root.hash());
            }
            Ok(())
        }
    }

    /// Returns a store whose state loses its first `removed_count` leaves, and the leaves.
    fn create_store(removed_count: usize, change_count: u64) -> (ChangingStore, Vec<ChunkHash>) {
        let file_system = SimulatedFileSystem::new(0).to_shared();
        let disk = DiskStore::create(file_system, Path::new("/store")).unwrap();
        let leaves = Vec::from_iter((0..LEAF_COUNT).map(|it| Chunk::new(&[], &it.to_le_bytes())));
        let hashes = Vec::from_iter(leaves.iter().map(Chunk::hash));
        let roots = [&hashes[..], &hashes[removed_count..]].map(|it| Chunk::new(it, &[]));
        disk.put_chunks(&leaves).and_then(|()| disk.put_chunks(&roots)).unwrap();
        disk.sync().unwrap();
        let (root, kept_root) = (roots[0].hash().into(), roots[1].hash());
        let (next_root, read_count) = (roots[1].clone(), Cell::new(0));
        (ChangingStore { disk, root, kept_root, next_root, change_count, read_count }, hashes)
    }

    #[test]
    fn each_chunk_is_read_once_for_any_batch_length() {
        for batch_length in [1, 7, 41, 100] {
            let (store, _) = create_store(0, 0);
            assert_eq!(find_damaged_chunk(&store, batch_length).unwrap(), None);
            assert_eq!(store.read_count.get(), LEAF_COUNT + 1);
        }
    }

    #[test]
    fn collected_chunks_are_no_damage() {
        for (batch_length, change_count) in [(7, 1), (7, 10), (100, 1), (100, 30)] {
            let (store, _) = create_store(20, change_count);
            assert_eq!(find_damaged_chunk(&store, batch_length).unwrap(), None);
        }
    }

    #[test]
    fn absent_chunk_that_the_state_still_needs_is_damage() {
        for batch_length in [7, 100] {
            let (mut store, leaves) = create_store(1, 1);
            store.next_root = Chunk::new(&leaves, b"next");
            assert_eq!(find_damaged_chunk(&store, batch_length).unwrap(), Some(leaves[0]));
        }
    }
}
