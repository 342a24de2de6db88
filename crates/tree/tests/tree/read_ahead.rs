//! The disk reads of edits and diffs overlap.

use std::collections::HashSet;
use std::sync::Arc;

use anabranch_store::{Chunk, ChunkHash, ChunkStore, MemoryStore, StoreError};
use anabranch_tree::{Edit, NodeStore, Preloader, Tree};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::support::*;

const EDIT_COUNT: usize = 400;

/// A disk that finishes all started reads whenever its caller waits for one.
#[derive(Default)]
struct SlowStore {
    inner: MemoryStore,
    state: Mutex<DiskState>,
}

#[derive(Default)]
struct DiskState {
    started: HashSet<ChunkHash>,
    finished: HashSet<ChunkHash>,
    wait_count: usize,
    max_started_count: usize,
}

impl ChunkStore for SlowStore {
    fn get_chunk(&self, hash: &ChunkHash) -> Result<Chunk, StoreError> {
        let state = &mut *self.state.lock();
        if state.finished.insert(*hash) {
            state.wait_count += 1;
            state.finished.extend(state.started.drain());
        }
        self.inner.get_chunk(hash)
    }

    fn find_chunk(&self, hash: &ChunkHash) -> Option<Chunk> {
        self.inner.find_chunk(hash).filter(|_| self.state.lock().finished.contains(hash))
    }

    fn start_read(&self, hash: &ChunkHash) {
        let state = &mut *self.state.lock();
        state.started.extend(Some(*hash).filter(|hash| !state.finished.contains(hash)));
        state.max_started_count = state.max_started_count.max(state.started.len());
    }

    fn contains_chunk(&self, hash: &ChunkHash) -> Result<bool, StoreError> {
        self.inner.contains_chunk(hash)
    }

    fn put_chunks(&self, chunks: &[Chunk]) -> Result<(), StoreError> {
        self.inner.put_chunks(chunks)
    }

    fn sync(&self) -> Result<(), StoreError> {
        Ok(())
    }

    fn create_bulk_writer(&self) -> Result<Arc<dyn ChunkStore>, StoreError> {
        self.inner.create_bulk_writer()
    }
}

#[test]
fn read_ahead_overlaps_the_reads_of_edits_and_diffs_and_adds_few() {
    let store = Arc::new(SlowStore::default());
    let nodes = NodeStore::new(store.clone());
    let model = Shape::Rows.generate_model(&mut StdRng::seed_from_u64(0), 100_000);
    let keys = model.keys().step_by(model.len() / EDIT_COUNT);
    let edits = Vec::from_iter(keys.map(|key| Edit::put(key.clone(), "new")));
    let old = store_tree(&nodes, &build_tree(&nodes, &model));
    let new = store_tree(&nodes, &old.apply(&nodes, &edits).unwrap());
    let apply_batches = |nodes: &NodeStore| {
        let apply = |tree: Tree, edits| tree.apply(nodes, edits).unwrap();
        assert_eq!(edits.chunks(80).fold(old.clone(), apply), new);
    };
    let list_differences = |nodes: &NodeStore| {
        let keys = old.diff(nodes, &new).map(|difference| difference.unwrap().key);
        assert!(keys.eq(edits.iter().map(|edit| edit.key.clone())));
    };
    for operation in [&apply_batches as &dyn Fn(&NodeStore), &list_differences] {
        let [serial, overlapped] = [false, true].map(|has_read_ahead| {
            let nodes = NodeStore::new(store.clone());
            let mut preloader = Preloader::new(&nodes, usize::MAX, usize::MAX);
            [&old, &new].into_iter().for_each(|tree| preloader.preload_tree(tree).unwrap());
            *store.state.lock() = DiskState::default();
            operation(&if has_read_ahead { nodes.with_read_ahead() } else { nodes });
            std::mem::take(&mut *store.state.lock())
        });
        // An edit that moves a boundary also reads the next leaf, which no key names.
        let wait_counts = [serial.wait_count, overlapped.wait_count];
        assert!(
            wait_counts[0] >= EDIT_COUNT && wait_counts[1] * 4 < wait_counts[0],
            "{wait_counts:?}"
        );
        // A diff can start the read of a leaf whose counterpart lies beyond the other side's window.
        assert!(overlapped.finished.len() <= serial.finished.len() * 21 / 20);
        assert!(overlapped.max_started_count <= 16, "{}", overlapped.max_started_count);
    }
}

#[test]
fn polls_of_a_stalled_disk_are_bounded_and_never_block() {
    let store = Arc::new(SlowStore::default());
    let nodes = NodeStore::new(store.clone());
    let model = Shape::Rows.generate_model(&mut StdRng::seed_from_u64(0), 1000);
    let tree = store_tree(&nodes, &build_tree(&nodes, &model));
    for (max_poll_count, expected_count) in [(0, 0), (3, 3), (1000, 10)] {
        let budget = anabranch_tree::WorkBudget::new(u64::MAX).without_disk_reads();
        let budget = Arc::new(budget.with_read_polls(max_poll_count));
        let nodes = NodeStore::new(store.clone()).with_read_ahead().with_budget(&budget);
        assert!(tree.get(&nodes, model.keys().next().unwrap()).is_err() && budget.is_exceeded());
        assert_eq!((budget.get_poll_count(), store.state.lock().wait_count), (expected_count, 0));
    }
}
