//! Chunks that a state file holds inline.

use std::path::Path;
use std::sync::Arc;

use anabranch_store::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::{Result, create_leaf, create_store, read_leaves};

const STATE_PATH: &str = "/state";

/// A handle to a list of leaves. Each append adds a leaf and a new root.
struct Handle {
    store: DiskStore,
    state_file: StateFile,
    buffers: InlineBuffers,
}

impl Handle {
    fn create(process: &SimulatedFileSystem) -> Self {
        let state_file = StateFile::create(process.to_shared(), Path::new(STATE_PATH), &[], b"");
        create_store(process).register_pin("list", &state_file.unwrap()).unwrap();
        Self::open(process)
    }

    fn open(process: &SimulatedFileSystem) -> Self {
        Self {
            store: DiskStore::open(process.to_shared(), Path::new("/store")).unwrap(),
            state_file: StateFile::open(process.to_shared(), Path::new(STATE_PATH)).unwrap(),
            buffers: InlineBuffers::default(),
        }
    }

    fn load_state(&self) -> Result<(State, InlineStore)> {
        let state = self.state_file.read()?;
        let chunks = self.buffers.create_store(Arc::new(self.store.get_current_view()));
        chunks.load_state(&state).map(|()| (state, chunks))
    }

    fn append_leaf(&self, leaf: &Chunk, uses_bulk_writer: bool) -> Result<()> {
        let _guard = self.store.begin_write()?;
        let (state, chunks) = self.load_state()?;
        let children: Vec<_> =
            state.references.first().into_iter().copied().chain([leaf.hash()]).collect();
        let root = Chunk::new(&children, b"");
        let roots = [root.hash()];
        chunks.put_chunks(std::slice::from_ref(leaf))?;
        if uses_bulk_writer {
            let writer = chunks.create_bulk_writer()?;
            writer.put_chunks(&[root]).and_then(|()| writer.sync())?;
        } else {
            chunks.put_chunks(&[root])?;
        }
        chunks.write_state(&roots, b"", |contents| {
            self.state_file.replace(&state, contents).map(drop)
        })
    }

    fn list_leaves(&self) -> Vec<Chunk> {
        let (state, chunks) = self.load_state().unwrap();
        state.references.first().map_or(Vec::new(), |root| read_leaves(&chunks, root).unwrap())
    }

    fn collect_garbage(&self) {
        self.store
            .collect_garbage(&GcOptions { is_exhaustive: true, ..GcOptions::default() })
            .unwrap();
    }
}

#[test]
fn small_changes_cost_one_sync_until_they_spill() {
    let process = SimulatedFileSystem::new(0);
    let (handle, mut sync_counts, mut readers) = (Handle::create(&process), Vec::new(), Vec::new());
    for value in 0..100 {
        let old_count = process.get_sync_count();
        handle.append_leaf(&create_leaf(2 * value + 1, 1000), false).unwrap();
        sync_counts.push(process.get_sync_count() - old_count);
        // The buffers of idle readers must not bring spilled chunks back into the state.
        readers.push(handle.load_state().unwrap());
    }
    assert_eq!(sync_counts.iter().filter(|&&count| count == 1).count(), 97, "{sync_counts:?}");
    handle.collect_garbage();
    for (index, (state, chunks)) in readers.iter().enumerate() {
        assert_eq!(read_leaves(chunks, &state.references[0]).unwrap().len(), index + 1);
    }
}

#[test]
fn state_takes_along_a_chunk_that_was_put_through_a_dropped_store() {
    let process = SimulatedFileSystem::new(0);
    let (handle, leaf) = (Handle::create(&process), create_leaf(1, 100));
    let (_, earlier) = handle.load_state().unwrap();
    earlier.put_chunks(std::slice::from_ref(&leaf)).unwrap();
    let _buffers = handle.buffers.retain_buffers();
    drop(earlier);
    let (state, chunks) = handle.load_state().unwrap();
    chunks
        .write_state(&[leaf.hash()], b"", |contents| handle.state_file.replace(&state, contents))
        .unwrap();
    assert_eq!(Handle::open(&process.lose_all_unsynced()).list_leaves(), [leaf]);
}

#[test]
fn acknowledged_chunks_survive_spills_collections_and_power_losses() {
    for seed in 0..150 {
        let (mut random, mut disk) = (StdRng::seed_from_u64(seed), SimulatedFileSystem::new(seed));
        Handle::create(&disk);
        let mut expected = Vec::new();
        for value in 0..16 {
            let length = [100, 3000, 12_000, 12_000, 20_000, 300_000][random.random_range(0..6)];
            let (leaf, process) = (create_leaf(value, length), disk.spawn_process());
            let handle = Handle::open(&process);
            process.kill_after(random.random_range(0..20));
            if random.random_ratio(1, 8) {
                process.fail_next_sync();
            }
            let result = handle.append_leaf(&leaf, random.random_ratio(1, 6));
            process.kill();
            if random.random() {
                Handle::open(&disk).collect_garbage();
            }
            disk = match random.random_range(0..3) {
                0 => disk.lose_power(),
                1 => disk.lose_all_unsynced(),
                _ => disk,
            };
            let handle = Handle::open(&disk);
            handle.state_file.make_durable(&handle.state_file.read().unwrap()).unwrap();
            let actual = handle.list_leaves();
            expected.extend((result.is_ok() || actual.len() > expected.len()).then_some(leaf));
            assert_eq!(actual, expected, "seed {seed}");
        }
    }
}
