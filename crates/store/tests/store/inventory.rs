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

fn create_tracked_store(process: &SimulatedFileSystem, has_inventory: bool) -> DiskStore {
    let store = create_store(process);
    store.start_tracking_segments().unwrap();
    if has_inventory {
        store.create_inventory().unwrap();
    }
    store
}

fn delete_segments(process: &SimulatedFileSystem) {
    list_segments(process).iter().for_each(|(path, _)| process.remove_file(path).unwrap());
}

fn count_leaves_after_power_loss(process: &SimulatedFileSystem, root: &ChunkHash) -> usize {
    read_leaves(&open_store(&process.lose_power()), root).unwrap().len()
}

#[test]
fn deleted_segment_of_a_job_is_restored_after_the_job() {
    for has_inventory in [false, true] {
        let process = SimulatedFileSystem::new(0);
        let store = create_tracked_store(&process, has_inventory);
        let job = store.begin_job().unwrap();
        let root = put_tree(job.get_store(), create_leaves(0..8, 100));
        delete_segments(&process);
        assert!(matches!(store.check_inventory().unwrap(), InventoryStatus::Incomplete(_)));
        assert_eq!(store.restore_deleted_segments().unwrap(), 0, "the job can still append");
        drop(job.finish().unwrap());
        assert_eq!(store.update_inventory().unwrap_err().get_code(), ErrorCode::Corrupt);
        assert!(store.restore_deleted_segments().unwrap() > 8);
        store.update_inventory().unwrap();
        assert_eq!(count_leaves_after_power_loss(&process, &root), 8);
    }
}

#[test]
fn deleted_directory_is_restored_without_the_collected_segments() {
    let process = SimulatedFileSystem::new(0);
    let store = create_tracked_store(&process, false);
    publish_tree(&store, 0).unwrap();
    let root = publish_tree(&store, 100).unwrap();
    collect_all(&store).unwrap();
    assert_eq!(store.check_inventory().unwrap(), InventoryStatus::Absent);
    let segments = list_segments(&process);
    process.remove_directory_all("/store/segments".as_ref()).unwrap();
    assert!(store.restore_deleted_segments().unwrap() > 20);
    assert_eq!(list_segments(&process), segments);
    assert_eq!(count_leaves_after_power_loss(&process, &root), 20);
}

#[test]
fn restoration_that_found_no_space_succeeds_later() {
    let process = SimulatedFileSystem::new(0);
    let store = create_tracked_store(&process, true);
    let root = publish_tree(&store, 0).unwrap();
    delete_segments(&process);
    process.set_capacity(Some(process.get_used_bytes()));
    assert_eq!(store.restore_deleted_segments().unwrap_err().get_code(), ErrorCode::DiskFull);
    assert!(store.are_listed_records_readable().unwrap());
    store.remove_inventory().unwrap();
    assert_eq!(store.check_inventory().unwrap(), InventoryStatus::Absent);
    process.set_capacity(None);
    assert!(store.restore_deleted_segments().unwrap() > 20);
    assert_eq!(count_leaves_after_power_loss(&process, &root), 20);
}

#[test]
fn truncated_segment_of_a_tracked_store_is_unreadable() {
    let process = SimulatedFileSystem::new(0);
    let store = create_tracked_store(&process, true);
    publish_tree(&store, 0).unwrap();
    let (path, length) = list_segments(&process).remove(0);
    process.open(&path, OpenMode::ReadWrite).unwrap().set_length(length - 1).unwrap();
    assert!(!store.are_listed_records_readable().unwrap());
}

#[test]
fn collection_marks_through_a_deleted_segment_and_keeps_other_copies() {
    let process = SimulatedFileSystem::new(0);
    let store = create_tracked_store(&process, true);
    let (child, chunks) = build_tree(create_leaves(0..20, 1500));
    let (duplicate, duplicate_chunks) = build_tree(create_leaves(100..108, 1500));
    let parent = Chunk::new(&[child, duplicate], b"parent");
    store.put_chunks(std::slice::from_ref(&parent)).unwrap();
    store.put_chunks(&duplicate_chunks).unwrap();
    store.sync().and_then(|()| store.write_reference("head", &parent.hash())).unwrap();
    collect_all(&store).unwrap();
    delete_segments(&process);
    store.remove_inventory().unwrap();
    store.put_chunks(&[chunks, duplicate_chunks].concat()).unwrap();
    let garbage = put_tree(&store, create_leaves(200..208, 1500));
    store.sync().unwrap();

    assert_eq!(collect_all(&store).unwrap().removed_segment_count, 1);
    let reader = open_store(&process);
    assert!(reader.get_chunk(&garbage).is_err());
    assert_eq!(read_leaves(&reader, &child).unwrap().len(), 20);
    assert_eq!(read_leaves(&reader, &duplicate).unwrap().len(), 8);
}

#[test]
fn collection_keeps_the_originals_if_its_output_is_deleted() {
    let process = SimulatedFileSystem::new(0);
    let store = create_tracked_store(&process, true);
    // More than one batch of copies, after each of which the collector polls for a cancellation.
    let root = put_tree(&store, create_leaves(0..300, 10_000));
    store.sync().and_then(|()| store.write_reference("head", &root)).unwrap();
    let originals = list_segments(&process);
    let delete_output = || {
        for (path, _) in list_segments(&process).iter().filter(|it| !originals.contains(it)) {
            process.remove_file(path).unwrap();
            // A node does this, because it cannot restore a locked segment.
            store.remove_inventory().unwrap();
        }
        false
    };
    let options = GcOptions {
        is_exhaustive: true,
        is_cancelled: Some(&delete_output),
        ..GcOptions::default()
    };
    assert_eq!(store.collect_garbage(&options).unwrap_err().get_code(), ErrorCode::Corrupt);
    assert_eq!(count_leaves_after_power_loss(&process, &root), 300);
}

#[test]
fn aborted_collection_releases_the_segments_that_it_has_removed() {
    let process = SimulatedFileSystem::new(0);
    let store = create_tracked_store(&process, true);
    publish_tree(&store, 0).unwrap();
    let (path, _) = list_segments(&process).remove(0);
    let is_aborted = || !process.exists(&path).unwrap();
    let released_paths = std::sync::Mutex::new(Vec::new());
    let release_views = |paths: &[_]| released_paths.lock().unwrap().extend_from_slice(paths);
    let options = GcOptions {
        is_exhaustive: true,
        is_aborted: Some(&is_aborted),
        release_views: Some(&release_views),
        release_delay: std::time::Duration::from_millis(300),
        ..GcOptions::default()
    };
    assert_eq!(store.collect_garbage(&options).unwrap_err().get_code(), ErrorCode::Cancelled);
    assert_eq!(*released_paths.lock().unwrap(), std::slice::from_ref(&path));
}
