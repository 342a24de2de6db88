//! Writes that overlap a move of the store to another file system.

use std::path::Path;
use std::time::Duration;

use anabranch_store::*;

use crate::support::*;

fn publish_tree(store: &dyn ChunkStore, disk: &DiskStore, first_value: u64) -> ChunkHash {
    let root = put_tree(store, create_leaves(first_value..first_value + 20, 1500));
    store.sync().unwrap();
    disk.write_reference(&first_value.to_string(), &root).unwrap();
    root
}

fn list_links(store: &DiskStore) -> Vec<String> {
    let names = store.get_file_system().list_directory(store.directory().parent().unwrap());
    names.unwrap().into_iter().filter(|name| name.contains("-link-")).collect()
}

/// Copies the segments, calls `write`, deletes the originals, and returns the store with the copies.
fn move_segments(process: &SimulatedFileSystem, write: impl FnOnce()) -> DiskStore {
    let (segments, copy) = (list_segments(process), Path::new("/copy"));
    process.create_directory(copy).unwrap();
    for (path, _) in &segments {
        let bytes = process.read_file(path).unwrap();
        process.write_file_atomically(&copy.join(path.file_name().unwrap()), &bytes).unwrap();
    }
    write();
    let directory = segments[0].0.parent().unwrap();
    process.remove_directory_all(directory).unwrap();
    process.rename(copy, directory).unwrap();
    process.sync_directory(directory.parent().unwrap()).unwrap();
    open_store(process)
}

#[test]
fn writes_during_a_move_are_adopted() {
    for (is_bulk, is_collected) in [(false, false), (false, true), (true, false), (true, true)] {
        let process = SimulatedFileSystem::new(0);
        let store = create_store(&process);
        let mut roots = vec![(publish_tree(&store, &store, 0), 20)];
        let moved = move_segments(&process, || {
            let linking = store.with_segment_links();
            roots.push((publish_tree(&linking, &store, 100), 20));
            if is_bulk {
                let writer = linking.create_bulk_writer().unwrap();
                let root = put_tree(&*writer, create_leaves(200..300, 100_000));
                writer.sync().and_then(|()| store.write_reference("bulk", &root)).unwrap();
                roots.push((root, 100));
            }
            if is_collected {
                let options = GcOptions { is_exhaustive: true, ..GcOptions::default() };
                store.collect_garbage(&options).unwrap();
            }
        });
        assert!(read_leaves(&moved, &roots[1].0).is_err());
        let old_links = list_links(&moved);
        moved.adopt_linked_segments().unwrap();
        assert!(list_links(&moved).iter().all(|name| !old_links.contains(name)));
        let moved = open_store(&process.lose_power());
        for (root, leaf_count) in roots {
            assert_eq!(read_leaves(&moved, &root).unwrap().len(), leaf_count);
        }
    }
}

#[test]
fn complete_copy_does_not_grow_and_loses_its_links() {
    let process = SimulatedFileSystem::new(0);
    let store = create_store(&process);
    publish_tree(&store.with_segment_links(), &store, 0);
    store.adopt_linked_segments().unwrap();
    assert_eq!(list_links(&store).len(), 1);
    let (segments, moved) = (list_segments(&process), move_segments(&process, || {}));
    moved.adopt_linked_segments().unwrap();
    assert_eq!((list_segments(&process), list_links(&moved)), (segments, Vec::new()));
}

#[test]
fn link_ends_with_its_segment() {
    let process = SimulatedFileSystem::new(0);
    let store = create_store(&process);
    publish_tree(&store, &store, 0);
    assert_eq!(list_links(&store).len(), 0);
    publish_tree(&store.with_segment_links(), &store, 100);
    assert_eq!(list_links(&store).len(), 1);
    ["0", "100"].iter().for_each(|name| store.delete_reference(name).unwrap());
    store.collect_garbage(&GcOptions::default()).unwrap();
    assert_eq!((list_segments(&process).len(), list_links(&store).len()), (0, 0));
}

#[test]
fn new_link_removes_those_of_segments_that_have_not_changed_for_a_day() {
    let directory = tempfile::tempdir().unwrap();
    let store = DiskStore::create(std::sync::Arc::new(OsFileSystem), &directory.path().join("s"));
    let store = store.unwrap().with_segment_links();
    publish_tree(&store, &store, 0);
    let old_links = list_links(&store);
    let file = std::fs::File::open(directory.path().join(&old_links[0])).unwrap();
    file.set_modified(std::time::SystemTime::now() - Duration::from_secs(25 * 3600)).unwrap();
    store.create_bulk_writer().unwrap().put_chunks(&create_leaves(0..100, 100_000)).unwrap();
    assert!(list_links(&store).len() == 1 && list_links(&store) != old_links);
}
