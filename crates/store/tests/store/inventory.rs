//! The list of a store's files, and reads that bypass open descriptors.

use anabranch_base::ErrorCode;
use anabranch_store::*;

use crate::support::*;

fn publish_tree(store: &DiskStore, first_value: u64) -> Result<ChunkHash> {
    let (root, chunks) = build_tree(create_leaves(first_value..first_value + 20, 1500));
    store.put_chunks(&chunks)?;
    store.sync()?;
    store.update_inventory()?;
    store.write_reference("head", &root).map(|()| root)
}

fn collect_all(store: &DiskStore) -> Result<GcReport> {
    store.collect_garbage(&GcOptions { is_exhaustive: true, ..GcOptions::default() })
}

#[test]
fn deleted_or_truncated_segment_is_reported_and_stops_the_collector() {
    for is_truncated in [false, true] {
        let process = SimulatedFileSystem::new(0);
        let store = create_store(&process);
        assert_eq!(store.check_inventory().unwrap(), InventoryStatus::Absent);
        store.create_inventory().unwrap();
        let root = publish_tree(&store, 0).unwrap();
        collect_all(&store).unwrap();
        let (path, length) = list_segments(&process).remove(0);
        publish_tree(&store, 100).unwrap();
        assert_eq!(store.check_inventory().unwrap(), InventoryStatus::Complete);
        assert!(read_chunk_from_disk(&store, &root).is_some());

        match is_truncated {
            true => process.open(&path, OpenMode::ReadWrite).unwrap().set_length(length / 2),
            false => process.remove_file(&path),
        }
        .unwrap();
        assert_eq!(read_chunk_from_disk(&store, &root), None);
        assert_eq!(store.update_inventory().unwrap_err().get_code(), ErrorCode::Corrupt);
        assert_eq!(collect_all(&store).unwrap_err().get_code(), ErrorCode::Corrupt);
        let status = open_store(&process).check_inventory().unwrap();
        assert_eq!(status, InventoryStatus::Incomplete(path));
    }
}

#[test]
fn power_loss_at_any_step_leaves_a_complete_inventory() {
    for mutation_count in 0.. {
        let process = SimulatedFileSystem::new(mutation_count);
        let store = create_store(&process);
        store.create_inventory().unwrap();
        process.kill_after(mutation_count);
        let run_round =
            |round: u64| publish_tree(&store, round * 10).and_then(|_| collect_all(&store));
        let result = (0..3).try_for_each(|round| run_round(round).map(drop));
        let status = open_store(&process.lose_power()).check_inventory().unwrap();
        assert_eq!(status, InventoryStatus::Complete, "after {mutation_count} mutations");
        if result.is_ok() {
            assert!(mutation_count > 50);
            break;
        }
    }
}

#[test]
fn update_during_a_collection_lists_no_segment_that_is_being_removed() {
    let process = SimulatedFileSystem::new(0);
    let store = create_store(&process);
    store.create_inventory().unwrap();
    publish_tree(&store, 0).unwrap();
    let (collector, writer) = (process.spawn_process(), store.clone());
    collector.set_operation_hook(move || {
        let is_unlocked = writer.try_lock("inventory").unwrap().is_some();
        if is_unlocked {
            writer.update_inventory().unwrap();
        }
    });
    assert_eq!(collect_all(&open_store(&collector)).unwrap().removed_segment_count, 1);
    assert_eq!(store.check_inventory().unwrap(), InventoryStatus::Complete);
}

#[test]
fn sync_does_not_confirm_chunks_that_only_an_unlinked_segment_has() {
    for is_replaced in [true, false] {
        let process = SimulatedFileSystem::new(0);
        let store = create_store(&process);
        put_tree(&store, create_leaves(0..8, 100));
        store.sync().unwrap();
        let (path, _) = list_segments(&process).remove(0);
        match is_replaced {
            true => process.write_file_atomically(&path, &process.read_file(&path).unwrap()),
            false => process.remove_file(&path),
        }
        .unwrap();
        let root = put_tree(&store, create_leaves(8..16, 100));
        store.sync().unwrap();
        assert_eq!(read_leaves(&open_store(&process), &root).unwrap().len(), 8);
        assert_eq!(store.is_stale().unwrap(), is_replaced);
    }
}

#[test]
fn deleted_segment_that_the_inventory_lacks_is_reported_after_a_later_sync() {
    let process = SimulatedFileSystem::new(0);
    let store = create_store(&process);
    store.create_inventory().unwrap();
    put_tree(&store, create_leaves(0..8, 100));
    store.sync().unwrap();
    let (path, _) = list_segments(&process).remove(0);
    process.remove_file(&path).unwrap();
    put_tree(&store, create_leaves(8..16, 100));
    store.sync().unwrap();
    assert_eq!(store.check_inventory().unwrap(), InventoryStatus::Incomplete(path));
    store.remove_inventory().unwrap();
    store.create_inventory().unwrap();
    assert_eq!(store.check_inventory().unwrap(), InventoryStatus::Complete);
}

#[test]
fn deleted_segments_are_restored_from_their_descriptors() {
    let process = SimulatedFileSystem::new(0);
    let store = create_store(&process);
    store.create_inventory().unwrap();
    publish_tree(&store, 0).unwrap();
    let sealed_root = publish_tree(&store, 100).unwrap();
    collect_all(&store).unwrap();
    let unsynced_root = put_tree(&store, create_leaves(200..208, 100));
    let segments = list_segments(&process);
    segments.iter().for_each(|(path, _)| process.remove_file(path).unwrap());

    assert!(store.restore_deleted_segments().unwrap() > 28);
    assert_eq!(list_segments(&process), segments, "the collected segment must stay deleted");
    assert_eq!(store.check_inventory().unwrap(), InventoryStatus::Complete);
    assert_eq!(store.restore_deleted_segments().unwrap(), 0);
    let later_root = publish_tree(&store, 300).unwrap();
    let store = open_store(&process.lose_power());
    for (root, leaf_count) in [(sealed_root, 20), (unsynced_root, 8), (later_root, 20)] {
        assert_eq!(read_leaves(&store, &root).unwrap().len(), leaf_count);
    }
}

#[test]
fn collection_keeps_the_descendants_of_a_segment_that_is_restored_meanwhile() {
    for operation_count in 0.. {
        let process = SimulatedFileSystem::new(0);
        let store = create_store(&process);
        store.create_inventory().unwrap();
        let child = publish_tree(&store, 0).unwrap();
        collect_all(&store).unwrap();
        let parent = Chunk::new(&[child], b"parent");
        store.put_chunks(std::slice::from_ref(&parent)).unwrap();
        store.sync().and_then(|()| store.update_inventory()).unwrap();
        store.write_reference("head", &parent.hash()).unwrap();
        process.remove_file(&list_segments(&process).pop().unwrap().0).unwrap();

        let (collector, node) = (process.spawn_process(), store.clone());
        let counter = std::sync::atomic::AtomicU64::new(0);
        collector.set_operation_hook(move || {
            if counter.fetch_add(1, std::sync::atomic::Ordering::Relaxed) == operation_count
                && node.try_lock("inventory").unwrap().is_some()
            {
                node.restore_deleted_segments().unwrap();
            }
        });
        let result = open_store(&collector).collect_garbage(&GcOptions::default());
        let is_restored_late = store.restore_deleted_segments().unwrap() > 0;
        assert_eq!(read_leaves(&open_store(&process), &child).unwrap().len(), 20);
        if is_restored_late {
            assert_eq!(result.unwrap_err().get_code(), ErrorCode::Corrupt);
            break;
        }
    }
}
