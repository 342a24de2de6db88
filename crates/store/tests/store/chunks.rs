//! Encodings, and the `ChunkStore` contract for every implementation.

use std::path::Path;
use std::sync::Arc;

use anabranch_base::{ErrorCode, compute_hash, decode, encode, format_hash};
use anabranch_store::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::*;

#[test]
fn chunk_has_pinned_bytes() {
    let chunk = Chunk::new(&[ChunkHash([7; 32])], b"ab");
    assert_eq!(chunk.bytes(), &[&[1][..], &[7; 32], b"ab"].concat());
    assert_eq!(chunk.hash().0, compute_hash(chunk.bytes()));
    let parsed = Chunk::from_bytes(chunk.bytes().clone()).unwrap();
    assert_eq!((parsed.references(), parsed.payload()), (&[ChunkHash([7; 32])][..], &b"ab"[..]));
    for invalid in [&[][..], &[1, 0], &[0x80, 0], &[0xff; 9]] {
        assert_eq!(
            Chunk::from_bytes(invalid.to_vec().into()).unwrap_err().get_code(),
            ErrorCode::Corrupt
        );
    }
}

#[test]
fn segment_and_state_file_have_pinned_bytes() {
    let process = SimulatedFileSystem::new(0);
    let chunk = Chunk::new(&[ChunkHash([7; 32])], b"payload");
    create_store(&process).put_chunks(std::slice::from_ref(&chunk)).unwrap();
    StateFile::create(process.to_shared(), Path::new("/state"), &[chunk.hash()], b"ab").unwrap();
    let paths = [&list_segments(&process)[0].0, Path::new("/state"), Path::new("/store/control")];
    let bytes = paths.map(|path| process.read_file(path).unwrap()).concat();
    assert_eq!(
        format_hash(&compute_hash(&bytes)),
        "bf0a895c31ccdbcb840860cd8d15f6dc824e248cb5f6e64317781057c8f97d9c"
    );
}

#[test]
fn packed_chunks_round_trip_within_limit() {
    let chunks = build_tree(create_leaves(0..20, 1000)).1;
    let packed = PackedChunks::pack(&chunks);
    assert_eq!(packed.unpack(1 << 20).unwrap(), chunks);
    assert_eq!(packed.unpack(1000).unwrap_err().get_code(), ErrorCode::Limit);
    assert_eq!(PackedChunks::pack(&[]).unpack(0).unwrap(), []);
}

#[test]
fn mutated_packed_chunks_never_panic() {
    let original = encode(&PackedChunks::pack(&build_tree(create_leaves(0..10, 20)).1));
    let mut random = StdRng::seed_from_u64(1);
    let mut rejected_count = 0;
    for _ in 0..20_000 {
        let mut bytes = original.clone();
        for _ in 0..random.random_range(1..4) {
            bytes[random.random_range(0..original.len())] = random.random();
        }
        match decode::<PackedChunks>("chunks", &bytes).map(|packed| packed.unpack(1 << 20)) {
            Ok(Ok(chunks)) => chunks.iter().for_each(|chunk| {
                assert_eq!(&Chunk::new(chunk.references(), chunk.payload()), chunk);
            }),
            _ => rejected_count += 1,
        }
    }
    assert!(rejected_count > 1000);
}

fn check_contract(store: &dyn ChunkStore) {
    let mut chunks = create_leaves(0..6000, 1500);
    chunks.extend([Chunk::new(&[], b""), create_leaf(1, 5 << 20), create_leaf(0, 1500)]);
    let hash = chunks[0].hash();
    assert!(matches!(store.get_chunk(&hash), Err(StoreError::Missing(missing)) if missing == hash));
    assert!(!store.contains_chunk(&hash).unwrap());
    std::thread::scope(|scope| {
        for part in chunks.chunks(1000) {
            scope
                .spawn(move || part.chunks(100).for_each(|batch| store.put_chunks(batch).unwrap()));
        }
    });
    for chunk in &chunks {
        assert_eq!(store.get_chunk(&chunk.hash()).unwrap().bytes(), chunk.bytes());
        assert!(store.contains_chunk(&chunk.hash()).unwrap());
    }
    store.sync().unwrap();
}

#[test]
fn every_store_satisfies_the_contract() {
    let directory = tempfile::tempdir().unwrap();
    let create =
        |name| DiskStore::create(Arc::new(OsFileSystem), &directory.path().join(name)).unwrap();
    check_contract(&MemoryStore::new());
    check_contract(&create("plain"));
    check_contract(&*create("bulk").create_bulk_writer().unwrap());
    check_contract(&LayeredStore::new(Arc::new(create("upper")), Arc::new(create("lower"))));
    check_contract(&create_store(&SimulatedFileSystem::new(0)));
}

#[test]
fn layered_store_sees_later_writes_below_and_writes_above() {
    let process = SimulatedFileSystem::new(0);
    let (upper, lower) = (MemoryStore::new(), create_store(&process));
    let layered = LayeredStore::new(Arc::new(upper.clone()), Arc::new(lower));
    let chunks = create_leaves(0..2, 10);
    assert!(layered.get_chunk(&chunks[0].hash()).is_err());
    open_store(&process.spawn_process()).put_chunks(&chunks[..1]).unwrap();
    assert_eq!(layered.get_chunk(&chunks[0].hash()).unwrap(), chunks[0]);
    assert!(!layered.contains_chunk(&chunks[0].hash()).unwrap());
    layered.put_chunks(&chunks[1..]).unwrap();
    assert_eq!(upper.list_chunks(), chunks[1..]);
}

#[test]
fn short_lived_processes_share_a_segment_and_sync_once() {
    let disk = SimulatedFileSystem::new(0);
    create_store(&disk).put_chunks(&[create_leaf(0, 100)]).unwrap();
    for value in 1..50 {
        let process = disk.spawn_process();
        let store = open_store(&process);
        store.put_chunks(&[create_leaf(value, 100)]).unwrap();
        store.sync().unwrap();
        store.sync().unwrap();
        assert_eq!(process.get_sync_count(), 1);
    }
    let segments = list_segments(&disk);
    assert_eq!(segments.len(), 1);
    open_store(&disk).put_chunks(&create_leaves(0..50, 100)).unwrap();
    assert_eq!(list_segments(&disk), segments, "a repeated put wrote again");
}

#[test]
fn references_accept_any_name() {
    let store = create_store(&SimulatedFileSystem::new(0));
    let names = ["", "..", "a/%41", "a/B", "a/b", "é"];
    for (index, name) in names.iter().enumerate() {
        store.write_reference(name, &ChunkHash([index as u8; 32])).unwrap();
    }
    let list = |prefix| {
        store.list_references(prefix).unwrap().into_iter().map(|(name, _)| name).collect::<Vec<_>>()
    };
    assert_eq!(list(""), names);
    store.delete_reference("a/B").unwrap();
    assert_eq!(list("a/"), ["a/%41", "a/b"]);
    assert_eq!(store.read_reference("a/b").unwrap(), Some(ChunkHash([4; 32])));
    assert_eq!(store.read_reference("a/B").unwrap(), None);
    assert_eq!(store.read_reference(&"x".repeat(300)).unwrap_err().get_code(), ErrorCode::Limit);
}

#[test]
fn named_lock_excludes_until_dropped_or_killed() {
    let process = SimulatedFileSystem::new(0);
    let (store, other) = (create_store(&process), open_store(&process.spawn_process()));
    let _lock = store.try_lock("a").unwrap().unwrap();
    assert!(store.try_lock("a").unwrap().is_none());
    assert!(other.lock_with_timeout("a", std::time::Duration::from_millis(1)).unwrap().is_none());
    assert!(other.try_lock("b").unwrap().is_some());
    assert!(store.try_lock("b").unwrap().is_some());
    process.kill();
    assert!(other.try_lock("a").unwrap().is_some());
}

#[test]
fn linked_copy_is_independent() {
    let directory = tempfile::tempdir().unwrap();
    let store = DiskStore::create(Arc::new(OsFileSystem), &directory.path().join("a")).unwrap();
    let root = put_tree(&store, create_leaves(0..100, 100));
    store.write_reference("head", &root).unwrap();
    let copy = store.link_copy(&directory.path().join("b")).unwrap();
    let later_root = put_tree(&store, create_leaves(100..110, 100));
    assert!(!copy.contains_chunk(&later_root).unwrap());
    store.delete_reference("head").unwrap();
    assert_eq!(store.collect_garbage(&GcOptions::default()).unwrap().bytes_after, 0);
    assert_eq!(copy.read_reference("head").unwrap(), Some(root));
    assert_eq!(read_leaves(&copy, &root).unwrap(), create_leaves(0..100, 100));
}

#[test]
fn concurrent_large_puts_are_visible_to_another_handle() {
    let directory = tempfile::tempdir().unwrap();
    let open = || DiskStore::create(Arc::new(OsFileSystem), directory.path()).unwrap();
    let (writers, reader) = ([open(), open()], open());
    // Enough chunks that the writers map the index of a segment, and fill several.
    let chunks = create_leaves(0..24_000, 1500);
    std::thread::scope(|scope| {
        for (part, writer) in chunks.chunks(4000).zip(writers.iter().cycle()) {
            scope.spawn(|| part.chunks(200).for_each(|batch| writer.put_chunks(batch).unwrap()));
        }
    });
    for chunk in &chunks {
        assert_eq!(reader.get_chunk(&chunk.hash()).unwrap().bytes(), chunk.bytes());
    }
}

#[test]
fn large_put_of_duplicates_takes_no_space() {
    let store = create_store(&SimulatedFileSystem::new(0));
    let measure_put = |chunks: &[Chunk]| {
        let byte_count = store.get_usage().unwrap().total_bytes;
        store.put_chunks(chunks).unwrap();
        store.get_usage().unwrap().total_bytes - byte_count
    };
    let chunks = create_leaves(0..20, 16_000);
    assert!(measure_put(&chunks) > 200_000);
    assert_eq!(measure_put(&chunks), 0);
    assert!(measure_put(&create_leaves([21; 20], 16_000)) < 17_000);
}

#[test]
#[cfg(target_os = "linux")]
fn mapping_of_a_sparse_file_needs_no_disk_space_once_it_is_usable() {
    use std::os::unix::fs::MetadataExt;
    use std::sync::atomic::Ordering;

    const LENGTH: u64 = 1 << 20;
    for directory in [tempfile::tempdir_in("/dev/shm").unwrap(), tempfile::tempdir().unwrap()] {
        let path = directory.path().join("sparse");
        let count_blocks = || path.metadata().unwrap().blocks();
        let file = OsFileSystem.open(&path, OpenMode::CreateNew).unwrap();
        file.set_length(LENGTH).unwrap();
        let (mapping, block_count) = (file.map_prefix(LENGTH as usize).unwrap(), count_blocks());
        assert!((0..LENGTH as usize / 8).all(|index| mapping.load_word(index) == 0));
        assert_eq!(count_blocks(), block_count);

        let read_only =
            OsFileSystem.open(&path, OpenMode::Read).unwrap().map_prefix(LENGTH as usize);
        assert!(read_only.is_none_or(|mapping| mapping.as_writable_words().is_none()));
        let (is_reserved, block_count) = (file.reserve_for_stores(LENGTH), count_blocks());
        for word in mapping.as_writable_words().unwrap().iter().filter(|_| is_reserved) {
            word.store(1, Ordering::Relaxed);
        }
        assert_eq!(count_blocks(), block_count);
    }
}
