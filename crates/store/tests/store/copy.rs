//! `copy_missing_chunks`.

use std::sync::atomic::{AtomicUsize, Ordering};

use anabranch_base::ErrorCode;
use anabranch_store::*;

use crate::support::*;

struct Fetcher<F>(F);

impl<F: Fn(&[ChunkHash]) -> Result<Vec<Chunk>> + Sync> ChunkFetcher for Fetcher<F> {
    fn fetch_chunks(&self, hashes: &[ChunkHash]) -> Result<Vec<Chunk>> {
        self.0(hashes)
    }
}

#[test]
fn cost_follows_the_difference() {
    let (source, destination) = (MemoryStore::new(), MemoryStore::new());
    let mut leaves = create_leaves(0..32_768, 8);
    let old_root = put_tree(&source, leaves.clone());
    let report =
        copy_missing_chunks(&source, &destination, &[old_root], &CopyOptions::default()).unwrap();
    assert_eq!(report.copied_chunk_count as usize, source.get_chunk_count());

    leaves[5] = create_leaf(1 << 20, 8);
    leaves[20_000] = create_leaf(1 << 21, 8);
    let root = put_tree(&source, leaves.clone());
    let options = CopyOptions { complete_roots: &[old_root], ..CopyOptions::default() };
    let report = copy_missing_chunks(&source, &destination, &[root], &options).unwrap();
    // The root and five levels below it on two paths.
    assert_eq!(report.copied_chunk_count, 11);
    assert!(report.read_chunk_count <= 11, "{report:?}");
    assert_eq!(read_leaves(&destination, &root).unwrap(), leaves);
}

#[test]
fn copy_during_a_garbage_collection_writes_only_the_difference() {
    let (source, destination) = (MemoryStore::new(), create_store(&SimulatedFileSystem::new(0)));
    let mut leaves = create_leaves(0..4096, 2000);
    let trees = [leaves.clone(), create_leaves(10_000..10_500, 100)];
    let object = Chunk::new(&trees.map(|leaves| put_tree(&destination, leaves)), b"");
    destination.put_chunks(std::slice::from_ref(&object)).unwrap();
    destination.write_reference("head", &object.hash()).unwrap();
    for index in (0..leaves.len()).step_by(FANOUT) {
        leaves[index] = create_leaf((1 << 20) + index as u64, 8);
    }
    let root = put_tree(&source, leaves.clone());
    let growth = std::sync::OnceLock::new();
    let copy = || {
        growth.get_or_init(|| {
            let get_size = || destination.get_usage().unwrap().total_bytes;
            let options = CopyOptions { complete_roots: &[object.hash()], ..Default::default() };
            let old_size = get_size();
            copy_missing_chunks(&source, &destination, &[root], &options).unwrap();
            get_size() - old_size
        });
        Ok(vec![root])
    };
    destination
        .collect_garbage(&GcOptions { extra_roots: Some(&copy), ..Default::default() })
        .unwrap();
    // The unchanged leaves take about 5 MB.
    assert!(growth.get().is_some_and(|&bytes| bytes < 1 << 20), "{growth:?}");
    assert_eq!(read_leaves(&destination, &root).unwrap(), leaves);
}

#[test]
fn interrupted_copy_resumes_after_power_loss() {
    let source = MemoryStore::new();
    let leaves = create_leaves(0..3000, 8);
    let root = put_tree(&source, leaves.clone());
    let mut process = SimulatedFileSystem::new(0);
    let complete_root = put_tree(&create_store(&process), leaves[..64].to_vec());
    let options =
        CopyOptions { batch_size: 16, complete_roots: &[complete_root], ..CopyOptions::default() };
    let fetched_count = AtomicUsize::new(0);
    for limit in (1..).map(|attempt| attempt * 500) {
        let fetcher = Fetcher(|hashes: &[ChunkHash]| {
            if fetched_count.load(Ordering::Relaxed) >= limit {
                return Err(StoreError::Cancelled);
            }
            let prefix = &hashes[..hashes.len().min(5)];
            fetched_count.fetch_add(prefix.len(), Ordering::Relaxed);
            source.fetch_chunks(prefix)
        });
        let result = copy_missing_chunks(&fetcher, &open_store(&process), &[root], &options);
        process = process.lose_all_unsynced();
        if result.is_ok() {
            break;
        }
    }
    assert_eq!(read_leaves(&open_store(&process), &root).unwrap(), leaves);
    assert_eq!(fetched_count.into_inner(), source.get_chunk_count() - 73);
}

#[test]
fn copy_repairs_a_damaged_chunk() {
    let (source, process) = (MemoryStore::new(), SimulatedFileSystem::new(0));
    let (store, leaves) = (create_store(&process), create_leaves(0..100, 100));
    put_tree(&source, leaves.clone());
    let root = put_tree(&store, leaves.clone());
    damage_chunk(&process, &leaves[42]);
    assert_eq!(store.verify(&[root], None).unwrap().corrupt_chunks, [leaves[42].hash()]);
    let report = copy_missing_chunks(&source, &store, &[root], &CopyOptions::default()).unwrap();
    assert_eq!(report.copied_chunk_count, 1);
    assert!(store.verify(&[root], None).unwrap().is_intact());
}

#[test]
fn wrong_answers_of_the_source_are_rejected() {
    let (expected, other) = (create_leaf(0, 8), create_leaf(1, 8));
    for (answer, code) in [(vec![], ErrorCode::Missing), (vec![other], ErrorCode::Corrupt)] {
        let (fetcher, destination) =
            (Fetcher(|_: &[ChunkHash]| Ok(answer.clone())), MemoryStore::new());
        let result = copy_missing_chunks(
            &fetcher,
            &destination,
            &[expected.hash()],
            &CopyOptions::default(),
        );
        assert_eq!(result.unwrap_err().get_code(), code);
        assert_eq!(destination.get_chunk_count(), 0);
    }
}
