//! Stores that another program moves or replaces.

use std::fs;

use anabranch_client::{CloneRequest, ErrorCode, Repository};
use anabranch_store::{Chunk, ChunkStore, DiskStore};

use crate::support::{Remote, assert_fails, copy_directory, format_event_insert};

#[test]
fn collection_keeps_the_work_of_a_clone_whose_own_store_was_moved_and_shared() {
    let remote = Remote::start_tracker();
    remote.create_clone("owner").commit_sql(&format_event_insert(5000));
    let (old_path, path) = (remote.get_path("owner/.anabranch/store"), remote.get_path("moved"));
    fs::rename(&old_path, &path).unwrap();
    std::os::unix::fs::symlink(&path, &old_path).unwrap();
    let request = CloneRequest { store_directory: Some(&path), ..CloneRequest::default() };
    let other = Repository::clone_from(
        &remote.get_url(),
        &remote.get_path("other"),
        request,
        remote.get_options(),
    );
    let other = other.unwrap();
    assert_fails(other.collect_garbage(false), ErrorCode::Usage);

    remote.open_clone("owner", remote.get_options()).collect_garbage(false).unwrap();
    assert_eq!(remote.open_clone("owner", remote.get_options()).verify().unwrap().row_count, 5004);
    assert_eq!(other.verify().unwrap().row_count, 4);
}

#[test]
fn open_handle_writes_no_reference_to_a_store_that_has_replaced_its_own() {
    let remote = Remote::start_tracker();
    let (path, file_system) = (remote.get_path("store"), remote.get_options().file_system);
    let (store, chunk) =
        (DiskStore::create(file_system.clone(), &path).unwrap(), Chunk::new(&[], b"new"));
    copy_directory(&path, &remote.get_path("backup"));
    store.put_chunks(std::slice::from_ref(&chunk)).unwrap();
    fs::rename(&path, remote.get_path("replaced")).unwrap();
    fs::rename(remote.get_path("backup"), &path).unwrap();
    store.write_reference("root", &chunk.hash()).unwrap_err();
    assert_eq!(DiskStore::open(file_system, &path).unwrap().read_reference("root").unwrap(), None);
}

#[test]
fn moved_clone_finds_a_store_that_was_named_through_the_clone() {
    let remote = Remote::start_tracker();
    let (path, store_path) = (remote.get_path("old"), remote.get_path("old/../store"));
    fs::create_dir(&path).unwrap();
    let request = CloneRequest { store_directory: Some(&store_path), ..CloneRequest::default() };
    Repository::clone_from(&remote.get_url(), &path, request, remote.get_options()).unwrap();
    fs::rename(&path, remote.get_path("new")).unwrap();
    assert_eq!(
        remote.open_clone("new", remote.get_options()).query("SELECT id FROM issues"),
        "a, b"
    );
}

#[test]
fn store_whose_path_is_not_utf_8_is_refused() {
    use std::os::unix::ffi::OsStrExt;
    let directory = tempfile::tempdir().unwrap();
    let store_path = directory.path().join(std::ffi::OsStr::from_bytes(b"caf\xe9"));
    let result =
        Repository::init(&directory.path().join("clone"), Some(&store_path), Default::default());
    assert_fails(result, ErrorCode::Usage);
}

#[test]
fn copy_with_hard_links_is_readable_and_cannot_change_the_original() {
    let remote = Remote::start_tracker();
    remote.create_clone("original");
    let paths = ["original", "copy"].map(|name| remote.get_path(name));
    assert!(std::process::Command::new("cp").arg("-al").args(&paths).status().unwrap().success());
    let copy = remote.open_clone("copy", remote.get_options());
    assert_fails(copy.run_script("DELETE FROM issues", Default::default()), ErrorCode::Usage);
    assert_eq!(copy.query("SELECT id FROM issues"), "a, b");
    fs::remove_dir_all(&paths[1]).unwrap();
    let original = remote.open_clone("original", remote.get_options());
    original.commit_sql("DELETE FROM issues WHERE id = 'b'");
    assert_eq!(original.query("SELECT id FROM issues"), "a");
}

#[test]
fn store_that_a_clone_and_its_copy_reach_through_a_link_is_not_collected() {
    let remote = Remote::start_tracker();
    remote.create_clone("original");
    let [link, copied_link, target] =
        ["original/.anabranch/store", "copy/.anabranch/store", "moved"]
            .map(|it| remote.get_path(it));
    fs::rename(&link, &target).unwrap();
    std::os::unix::fs::symlink(&target, &link).unwrap();
    let paths = ["original", "copy"].map(|name| remote.get_path(name));
    assert!(std::process::Command::new("cp").arg("-a").args(&paths).status().unwrap().success());
    let open_clone = |name| remote.open_clone(name, remote.get_options());
    open_clone("original").commit_sql(&format_event_insert(5000));
    for name in ["copy", "original"] {
        assert_fails(open_clone(name).collect_garbage(false), ErrorCode::Usage);
    }

    fs::remove_file(&copied_link).unwrap();
    copy_directory(&target, &copied_link);
    fs::remove_file(target.join("linked-by-copy")).unwrap();
    for (name, row_count) in [("copy", 4), ("original", 5004)] {
        open_clone(name).collect_garbage(false).unwrap();
        assert_eq!(open_clone(name).verify().unwrap().row_count, row_count);
    }
}

#[test]
fn private_store_of_a_clone_cannot_be_shared() {
    let remote = Remote { shares_store: true, ..Remote::start_tracker() };
    remote.create_clone("owner");
    let [store, link] = ["owner/.anabranch/store", "link"].map(|name| remote.get_path(name));
    std::os::unix::fs::symlink(&store, &link).unwrap();
    let init = |path| Repository::init(&remote.get_path("other"), Some(path), remote.get_options());
    assert_fails(init(&store), ErrorCode::Usage);
    assert_fails(init(&link), ErrorCode::Usage);
    let moved = remote.get_path("moved");
    fs::rename(&store, &moved).unwrap();
    assert_fails(init(&moved).unwrap().collect_garbage(false), ErrorCode::Usage);
}
