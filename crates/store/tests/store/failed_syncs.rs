//! A process that is killed directly after a failed sync, and the later users of its records.

use anabranch_store::*;

use crate::support::{create_leaves, create_store, list_hashes, open_store};

/// Puts `chunks` in a process whose sync fails, and that is killed before its next operation.
fn put_without_writing(disk: &SimulatedFileSystem, chunks: &[Chunk]) {
    let process = disk.spawn_process();
    let store = open_store(&process);
    store.put_chunks(chunks).unwrap();
    let (hooked, sync_count) = (process.clone(), process.get_sync_count());
    process.set_operation_hook(move || {
        if hooked.get_sync_count() > sync_count {
            hooked.kill();
        }
    });
    process.fail_next_sync();
    store.sync().unwrap_err();
    process.set_operation_hook(|| {});
}

fn create_disk_with_segment() -> SimulatedFileSystem {
    let disk = SimulatedFileSystem::new(0);
    let store = create_store(&disk);
    store.put_chunks(&create_leaves([0], 100)).and_then(|()| store.sync()).unwrap();
    disk
}

fn assert_durable(disk: &SimulatedFileSystem, chunks: &[Chunk]) {
    let store = open_store(&disk.lose_all_unsynced());
    for chunk in chunks {
        assert_eq!(store.get_chunk(&chunk.hash()).unwrap(), *chunk);
    }
}

#[test]
fn repeated_put_is_durable() {
    let (disk, chunks) = (create_disk_with_segment(), create_leaves(1..9, 3000));
    put_without_writing(&disk, &chunks);
    let store = open_store(&disk.spawn_process());
    store.put_chunks(&chunks).and_then(|()| store.sync()).unwrap();
    assert_durable(&disk, &chunks);
}

#[test]
fn confirmed_chunk_is_durable_also_after_a_successful_sync_of_another_process() {
    for has_other_sync in [false, true] {
        let (disk, chunks) = (create_disk_with_segment(), create_leaves(1..9, 3000));
        put_without_writing(&disk, &chunks);
        if has_other_sync {
            let other = open_store(&disk.spawn_process());
            other.put_chunks(&create_leaves([9], 100)).and_then(|()| other.sync()).unwrap();
        }
        let store = open_store(&disk.spawn_process());
        assert!(list_hashes(&chunks).iter().all(|hash| store.contains_chunk(hash).unwrap()));
        store.sync().unwrap();
        assert_durable(&disk, &chunks);
    }
}

#[test]
fn collection_keeps_the_durable_copy_of_a_chunk() {
    let (disk, chunks) = (create_disk_with_segment(), create_leaves(1..9, 300_000));
    put_without_writing(&disk, &chunks);
    // A bulk writer has a segment of its own, which is mostly garbage here.
    let store = open_store(&disk.spawn_process());
    let (writer, root) =
        (store.create_bulk_writer().unwrap(), Chunk::new(&list_hashes(&chunks), b""));
    writer.put_chunks(&[chunks.clone(), create_leaves(9..40, 300_000)].concat()).unwrap();
    writer.put_chunks(std::slice::from_ref(&root)).and_then(|()| writer.sync()).unwrap();
    drop(writer);
    store.write_reference("root", &root.hash()).unwrap();
    assert!(store.collect_garbage(&GcOptions::default()).unwrap().removed_segment_count > 0);
    assert_durable(&disk, &chunks);
}
