//! What a collection keeps and removes.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anabranch_base::ErrorCode;
use anabranch_store::*;

use crate::support::*;

fn collect(store: &DiskStore) -> GcReport {
    store.collect_garbage(&GcOptions::inline()).unwrap()
}

#[test]
fn roots_survive_and_garbage_does_not() {
    let process = SimulatedFileSystem::new(0);
    let store = create_store(&process);
    let [referenced, pinned, extra, garbage] =
        [0..20, 20..40, 40..60, 60..500].map(|values| put_tree(&store, create_leaves(values, 500)));
    store.write_reference("head", &referenced).unwrap();
    let absent = ChunkHash([9; 32]);
    let state_file =
        StateFile::create(process.to_shared(), Path::new("/state"), &[pinned, absent], b"")
            .unwrap();
    store.register_pin("clone", &state_file).unwrap();
    let options = GcOptions { extra_roots: Some(&|| Ok(vec![extra])), ..GcOptions::default() };

    let mutation_count = process.get_mutation_count();
    let estimate = store.collect_garbage(&GcOptions { dry_run: true, ..options }).unwrap();
    assert_eq!(process.get_mutation_count(), mutation_count);
    let report = store.collect_garbage(&options).unwrap();
    assert_eq!((estimate.live_chunk_count, report.live_chunk_count), (72, 72));
    assert!(report.bytes_after < report.bytes_before / 4, "{report:?}");

    let current = store.get_current_view();
    assert_eq!(current.verify(&[extra], None).unwrap().chunk_count, 72);
    assert_eq!(current.get_chunk(&garbage).unwrap_err().get_code(), ErrorCode::Missing);
    assert_eq!(read_leaves(&store, &garbage).unwrap().len(), 440, "the old view lost its snapshot");
}

#[test]
fn pin_survives_a_move_with_its_store_and_ends_with_its_file() {
    let process = SimulatedFileSystem::new(0);
    let store = DiskStore::create(process.to_shared(), Path::new("/clone/store")).unwrap();
    let root = put_tree(&store, create_leaves(0..8, 100));
    let state_file =
        StateFile::create(process.to_shared(), Path::new("/clone/state"), &[root], b"").unwrap();
    for id in ["first", "first", "second", "third"] {
        store.register_pin(id, &state_file).unwrap();
    }
    store.unregister_pin("third").unwrap();
    process.rename(Path::new("/clone"), Path::new("/moved")).unwrap();
    let store = DiskStore::open(process.to_shared(), Path::new("/moved/store")).unwrap();
    assert_eq!(collect(&store).live_chunk_count, 9);
    process.remove_file(Path::new("/moved/state")).unwrap();
    assert_eq!(
        store.list_pins().unwrap(),
        ["first", "second"].map(|id| Pin { id: id.into(), is_alive: false })
    );
    let report = collect(&store);
    assert_eq!((report.removed_pin_count, report.bytes_after), (2, 0));
}

#[test]
fn pin_on_another_file_system_ends_with_its_path() {
    let (directory, other) =
        (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    let store = DiskStore::create(Arc::new(OsFileSystem), directory.path()).unwrap();
    let root = put_tree(&store, create_leaves(0..8, 100));
    let state_file =
        StateFile::create(Arc::new(OsFileSystem), &other.path().join("state"), &[root], b"")
            .unwrap();
    store.register_pin("clone", &state_file).unwrap();
    assert_eq!(collect(&store).live_chunk_count, 9);
    drop(other);
    assert_eq!(collect(&store).removed_pin_count, 1);
}

#[test]
fn write_guard_postpones_collection_until_its_process_dies() {
    let process = SimulatedFileSystem::new(0);
    let (writer, collector) = (create_store(&process), open_store(&process.spawn_process()));
    let _guard = writer.begin_write().unwrap();
    put_tree(&writer, create_leaves(0..8, 100));
    assert_eq!(
        collector.collect_garbage(&GcOptions::inline()).unwrap_err().get_code(),
        ErrorCode::Unavailable
    );
    let options = GcOptions { is_cancelled: Some(&|| true), ..GcOptions::default() };
    assert_eq!(collector.collect_garbage(&options).unwrap_err().get_code(), ErrorCode::Cancelled);
    process.kill();
    assert_eq!(collect(&collector).bytes_after, 0);
}

#[test]
fn chunk_of_a_removed_segment_is_rewritten_when_relied_on() {
    let process = SimulatedFileSystem::new(0);
    let store = create_store(&process);
    let hash = put_tree(&store, create_leaves(0..1, 100));
    assert_eq!(collect(&store).bytes_after, 0);
    assert!(store.contains_chunk(&hash).unwrap());
    assert!(open_store(&process).get_chunk(&hash).is_ok());
}

#[test]
fn duplicates_are_removed() {
    let store = create_store(&SimulatedFileSystem::new(0));
    let sizes = [(); 3].map(|()| {
        store.write_reference("head", &put_tree(&store, create_leaves(0..200, 500))).unwrap();
        collect(&store).bytes_after
    });
    assert_eq!(sizes, [sizes[0]; 3]);
}

#[test]
fn full_disk_regains_the_space_of_dead_segments() {
    let process = SimulatedFileSystem::new(0);
    let store = create_store(&process);
    let root = put_tree(&store, create_leaves(0..8, 1000));
    put_tree(&store, create_leaves(8..5000, 2000));
    store.write_reference("head", &root).unwrap();
    store.put_chunks(&create_leaves(5000..9000, 2000)).unwrap();
    process.set_capacity(Some(process.get_used_bytes()));
    assert!(collect(&store).bytes_after < 64 << 10);
    assert_eq!(read_leaves(&open_store(&process), &root).unwrap().len(), 8);
}

#[test]
fn store_stays_below_three_times_its_live_size() {
    let disk = SimulatedFileSystem::new(0);
    let mut leaves = create_leaves(0..4096, 3000);
    let store = create_store(&disk);
    let mut root = put_tree(&store, leaves.clone());
    store.write_reference("head", &root).unwrap();
    let compact_bytes = store.get_usage().unwrap().total_bytes;
    let mut collection_count = 0;
    for round in 1..=120 {
        let store = open_store(&disk.spawn_process());
        let changed = create_leaves((0..200).map(|index| round * 10_000 + index), 3000);
        for (index, leaf) in changed.iter().enumerate() {
            leaves[(round as usize * 611 + index * 17) % 4096] = leaf.clone();
        }
        let chunks;
        (root, chunks) = build_tree(leaves.clone());
        store.put_chunks(&[&changed, &chunks[4096..]].concat()).unwrap();
        store.write_reference("head", &root).unwrap();
        assert!(store.get_usage().unwrap().total_bytes < 3 * compact_bytes);
        if store.should_collect_garbage().unwrap() {
            collect(&store);
            assert!(!store.should_collect_garbage().unwrap());
            collection_count += 1;
        }
    }
    assert!((8..24).contains(&collection_count), "{collection_count}");
    assert_eq!(read_leaves(&open_store(&disk), &root).unwrap(), leaves);
}

#[test]
fn collection_spares_a_copy_that_replaces_the_store() {
    let parent = tempfile::tempdir().unwrap();
    let [directory, backup] = ["store", "backup"].map(|name| parent.path().join(name));
    let store = DiskStore::create(Arc::new(OsFileSystem), &directory).unwrap();
    let root = put_tree(&store, create_leaves(0..8, 100));
    store.write_reference("head", &root).unwrap();
    let copy = std::process::Command::new("cp").arg("-r").args([&directory, &backup]).status();
    assert!(copy.unwrap().success());
    store.delete_reference("head").unwrap();

    // The last call for extra roots follows the scan of the references.
    let call_count = AtomicUsize::new(0);
    let restore_backup = || {
        if call_count.fetch_add(1, Ordering::Relaxed) == 2 {
            std::fs::remove_dir_all(&directory).unwrap();
            std::fs::rename(&backup, &directory).unwrap();
        }
        Ok(Vec::new())
    };
    let options = GcOptions { extra_roots: Some(&restore_backup), ..GcOptions::default() };
    let result = store.collect_garbage(&options);

    let restored = DiskStore::open(Arc::new(OsFileSystem), &directory).unwrap();
    assert_eq!(read_leaves(&restored, &root).unwrap().len(), 8);
    assert!(matches!(result, Err(StoreError::StaleHandle(_))));
}

#[test]
fn collection_is_due_early_on_a_nearly_full_disk() {
    let process = SimulatedFileSystem::new(0);
    process.report_capacity();
    let store = create_store(&process);
    store.write_reference("head", &put_tree(&store, create_leaves(0..200, 100_000))).unwrap();
    collect(&store);
    process.set_capacity(Some(process.get_used_bytes() + (12 << 20)));
    assert!(!store.should_collect_garbage().unwrap());
    put_tree(&store, create_leaves(200..280, 100_000));
    assert!(store.should_collect_garbage().unwrap());
    process.set_capacity(Some(1 << 30));
    assert!(!store.should_collect_garbage().unwrap());
}

#[test]
fn live_write_makes_no_collection_due_and_hides_no_garbage() {
    let store = create_store(&SimulatedFileSystem::new(0));
    store.write_reference("head", &put_tree(&store, create_leaves(0..80, 100_000))).unwrap();
    collect(&store);
    let write_version = |name, indexes| {
        store.run_live_write(|| {
            store
                .write_reference(name, &put_tree(&store, create_leaves(indexes, 100_000)))
                .unwrap();
            assert!(!store.should_collect_garbage().unwrap());
        });
        store.should_collect_garbage().unwrap()
    };
    assert!(!write_version("second", 100..300));
    put_tree(&store, create_leaves(1000..1300, 100_000));
    assert!(write_version("third", 300..340));
}

#[test]
fn garbage_that_is_written_during_a_collection_makes_another_due() {
    let store = create_store(&SimulatedFileSystem::new(0));
    store.write_reference("head", &put_tree(&store, create_leaves(0..20, 100_000))).unwrap();
    let write_garbage = || {
        put_tree(&store, create_leaves(100..300, 100_000));
        Ok(Vec::new())
    };
    let options = GcOptions { extra_roots: Some(&write_garbage), ..GcOptions::default() };
    store.collect_garbage(&options).unwrap();
    assert!(store.should_collect_garbage().unwrap());
    collect(&store);
    assert!(!store.should_collect_garbage().unwrap());
}

#[test]
fn request_during_a_collection_makes_another_due() {
    let store = create_store(&SimulatedFileSystem::new(0));
    store.write_reference("head", &put_tree(&store, create_leaves(0..80, 100_000))).unwrap();
    let request = || store.request_garbage_collection().map(|()| Vec::new());
    store
        .collect_garbage(&GcOptions { extra_roots: Some(&request), ..GcOptions::default() })
        .unwrap();
    assert!(store.should_collect_garbage().unwrap());
    collect(&store);
    assert!(!store.should_collect_garbage().unwrap());
}

#[test]
fn removed_segment_is_not_truncated_under_a_reader_or_a_linked_copy() {
    let (directory, simulated) = (tempfile::tempdir().unwrap(), SimulatedFileSystem::new(0));
    for file_system in [Arc::new(OsFileSystem), simulated.to_shared()] {
        let store = DiskStore::create(file_system, &directory.path().join("store")).unwrap();
        let put_garbage = || put_tree(&store.reopen().unwrap(), create_leaves(0..8, 100));

        let (root, reader) = (put_garbage(), store.reopen().unwrap());
        reader.refresh().unwrap();
        assert_eq!(collect(&store).bytes_after, 0);
        assert_eq!(read_leaves(&reader, &root).unwrap().len(), 8);

        let root = put_garbage();
        let copy = store.reopen().unwrap().link_copy(&directory.path().join("copy")).unwrap();
        assert_eq!(collect(&store).bytes_after, 0);
        assert_eq!(read_leaves(&copy, &root).unwrap().len(), 8);
    }
}

#[test]
fn power_loss_never_restores_a_truncated_segment() {
    let collect_until_killed = |seed, mutation_count, has_reader: bool| {
        let disk = SimulatedFileSystem::new(seed);
        let store = create_store(&disk);
        put_tree(&store, create_leaves(0..8, 100));
        store.sync().unwrap();
        let _reader = has_reader.then_some(store);
        let collector = disk.spawn_process();
        collector.kill_after(mutation_count);
        let _ = open_store(&collector).collect_garbage(&GcOptions::default());
        let result = open_store(&disk.lose_power()).get_chunk(&create_leaf(0, 100).hash());
        assert!(matches!(result, Ok(_) | Err(StoreError::Missing(_))), "seed {seed}: {result:?}");
        collector.get_mutation_count()
    };
    let [total_count, count_without_truncation] =
        [false, true].map(|has_reader| collect_until_killed(0, 1000, has_reader));
    assert!(total_count > count_without_truncation);
    for seed in 0..1000 {
        collect_until_killed(seed, seed % (total_count + 1), false);
    }
}

#[test]
fn segment_whose_live_records_do_not_fit_on_the_disk_is_kept() {
    let process = SimulatedFileSystem::new(0);
    let store = create_store(&process);
    let root = put_tree(&store, create_leaves(0..80, 100_000));
    store.write_reference("head", &root).unwrap();
    let used_bytes = process.get_used_bytes();
    process.report_capacity();
    let limit_capacity = || process.set_capacity(Some(used_bytes * 3 / 2));
    let options = GcOptions { is_exhaustive: true, ..GcOptions::default() };
    limit_capacity();
    assert_eq!(store.collect_garbage(&options).unwrap().copied_bytes, 0);

    // Another program takes the space after the copy has started.
    process.set_capacity(None);
    let fill_disk = || {
        if list_segments(&process).len() > 1 {
            limit_capacity();
        }
        false
    };
    let result = store.collect_garbage(&GcOptions { is_cancelled: Some(&fill_disk), ..options });
    assert_eq!(result.unwrap_err().get_code(), ErrorCode::DiskFull);
    assert!(process.get_used_bytes() < used_bytes + (100 << 10));
    assert_eq!(read_leaves(&open_store(&process), &root).unwrap().len(), 80);
}

#[test]
fn collection_keeps_unrelated_files_among_pins_and_leases() {
    let process = SimulatedFileSystem::new(0);
    let store = create_store(&process);
    for name in ["leases", "pins/drafts", "pins/drafts.path"] {
        process.create_directory_all(&Path::new("/store").join(name)).unwrap();
    }
    let paths = ["pins/notes", "pins/notes.txt", "leases/notes", "leases/notes.txt"]
        .map(|name| Path::new("/store").join(name));
    paths.iter().for_each(|path| process.write_file_atomically(path, b"text").unwrap());
    let lease_timeout = std::time::Duration::ZERO;
    store.collect_garbage(&GcOptions { lease_timeout, ..GcOptions::default() }).unwrap();
    paths.iter().for_each(|path| assert_eq!(process.read_file(path).unwrap(), b"text"));
}

#[test]
fn deferred_segments_stay_until_a_later_call_removes_them() {
    let process = SimulatedFileSystem::new(0);
    let store = create_store(&process);
    let [root, garbage] = [0..40, 40..200].map(|it| put_tree(&store, create_leaves(it, 200_000)));
    store.write_reference("head", &root).unwrap();
    let old_segments = list_segments(&process);
    let state_file = StateFile::create(process.to_shared(), Path::new("/state"), &[], b"").unwrap();
    let state = state_file.read().unwrap();
    let options = GcOptions { deferral_owner: Some(&state_file), ..GcOptions::inline() };

    let first = store.collect_garbage(&options).unwrap();
    assert!(first.copied_bytes > 0 && first.removed_bytes == 0, "{first:?}");
    assert!(store.has_deferred_removal().unwrap());
    // A slow copy has only the segments that it listed before the collection.
    let copy = process.copy_disk(1);
    for (path, _) in
        list_segments(&copy).iter().filter(|it| old_segments.iter().all(|old| old.0 != it.0))
    {
        copy.remove_file(path).unwrap();
    }
    assert_eq!(read_leaves(&open_store(&copy), &root).unwrap().len(), 40);

    // The copy lacks the new segments, so the list does not hold for it.
    open_store(&copy).remove_deferred_segments(&state).unwrap();
    assert_eq!(read_leaves(&open_store(&copy), &root).unwrap().len(), 40);

    // A state without the tag removes nothing, and the next collection need not copy again.
    let segments = list_segments(&process);
    let state = state_file.replace(&state, StateContents::default()).unwrap();
    store.remove_deferred_segments(&state).unwrap();
    assert_eq!(list_segments(&process), segments);
    assert!(store.should_collect_garbage().unwrap());
    assert_eq!(store.collect_garbage(&options).unwrap().copied_bytes, 0);
    assert_eq!(list_segments(&process), segments);

    // A writer that relies on a dead chunk after the collection gets a copy of it.
    assert!(store.contains_chunk(&garbage).unwrap());
    store.sync().unwrap();
    store.remove_deferred_segments(&state).unwrap();
    open_store(&process).get_chunk(&garbage).unwrap();
    assert!(!store.has_deferred_removal().unwrap() && !store.should_collect_garbage().unwrap());
    assert!(store.get_usage().unwrap().total_bytes < first.bytes_before / 2);
    assert_eq!(read_leaves(&open_store(&process), &root).unwrap().len(), 40);
}

#[test]
fn deferred_segments_are_removed_only_for_a_successor_of_the_marked_state() {
    for is_restored in [false, true] {
        let process = SimulatedFileSystem::new(0);
        let store = create_store(&process);
        let [root, sibling_root] =
            [0..40, 40..200].map(|it| put_tree(&store, create_leaves(it, 200_000)));
        store.sync().unwrap();
        // Both histories have the same generation.
        let [state_file, sibling_file] = [("/state", root), ("/sibling", sibling_root)]
            .map(|(path, root)| {
                StateFile::create(process.to_shared(), Path::new(path), &[root], b"")
            })
            .map(Result::unwrap);
        let options = GcOptions { deferral_owner: Some(&state_file), ..GcOptions::inline() };
        let report = store.collect_garbage(&options).unwrap();

        let file = if is_restored { &sibling_file } else { &state_file };
        let mut state = file.read().unwrap();
        for payload in [&[0; 200][..], b"second"] {
            let new_state = file.replace(&state, StateContents::new(&state.references, payload));
            let new_state = new_state.unwrap();
            store.advance_collection_tag(&state, &new_state).unwrap();
            state = new_state;
        }
        store.remove_deferred_segments(&state).unwrap();

        let leaves = read_leaves(&open_store(&process), &state.references[0]).unwrap();
        assert_eq!(leaves.len(), if is_restored { 160 } else { 40 });
        let has_shrunk = store.get_usage().unwrap().total_bytes < report.bytes_before / 2;
        assert_eq!(has_shrunk, !is_restored);
    }
}
