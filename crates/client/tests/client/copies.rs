//! Clones and stores that other programs restore, replace, image and mount elsewhere.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anabranch_client::{ErrorCode, Options, Repository};

use crate::support::{
    INCREMENT, Remote, SWITCH, TRACKER_MIGRATIONS, TRACKER_ROWS, TestClone, assert_converged,
    assert_fails, copy_directory, format_event_insert, run_with_both_stores,
};

const ISSUE_IDS: &str = "SELECT id FROM issues ORDER BY id";
const EVENT_COUNT: &str = "SELECT count(kind) FROM events WHERE kind NOT LIKE '%+'";

/// How a directory returns to a snapshot.
#[derive(Clone, Copy, Debug)]
enum Restore {
    /// Files keep their inodes, and newer files stay.
    InPlace,
    /// Files get new inodes, as from `tar`, and newer files stay.
    FileByFile,
    ByReplacement,
}

impl Restore {
    fn run(self, snapshot: &Path, directory: &Path) {
        match self {
            Self::InPlace => {}
            Self::FileByFile => remove_common_files(snapshot, directory),
            Self::ByReplacement => fs::remove_dir_all(directory).unwrap(),
        }
        copy_directory(&snapshot.join("."), directory);
    }
}

fn remove_common_files(snapshot: &Path, directory: &Path) {
    for entry in fs::read_dir(snapshot).unwrap().map(Result::unwrap) {
        match directory.join(entry.file_name()) {
            path if path.is_dir() => remove_common_files(&entry.path(), &path),
            path => drop(fs::remove_file(path)),
        }
    }
}

fn start_remote() -> Remote {
    let rows_sql = format!("{TRACKER_ROWS} {}", format_event_insert(3000));
    Remote { shares_store: true, ..Remote::start_on_disk(&TRACKER_MIGRATIONS, &rows_sql) }
}

fn insert_issue(clone: &TestClone, id: &str) {
    clone.commit_sql(&format!("INSERT INTO issues (id) VALUES ('{id}')"));
}

fn open_without_retries(remote: &Remote, name: &str) -> TestClone {
    remote.open_clone(name, Options { retry_timeout: Some(Duration::ZERO), ..remote.get_options() })
}

#[test]
fn restored_store_changes_no_row_or_commit_of_its_clones() {
    for restore in [Restore::InPlace, Restore::FileByFile, Restore::ByReplacement] {
        for (keeps_handles, is_collected) in
            [(false, false), (true, false), (false, true), (true, true)]
        {
            let remote = start_remote();
            let (store, snapshot) =
                (remote.get_store_directory().unwrap(), remote.get_path("snapshot"));
            let (idle, pulled) = (remote.create_clone("idle"), remote.create_clone("pulled"));
            copy_directory(&store, &snapshot);
            insert_issue(&pulled, "pushed");
            pulled.sync();
            if is_collected {
                pulled.collect_garbage(false).unwrap();
            }
            let names = ["idle", "pulled", "later"];
            let mut clones = [idle, pulled, remote.create_clone("later")];
            clones.iter().zip(names).for_each(|(clone, name)| insert_issue(clone, name));

            restore.run(&snapshot, &store);
            if !keeps_handles {
                clones = names.map(|name| remote.open_clone(name, remote.get_options()));
            }
            let expected = ["a, b, idle", "a, b, pulled, pushed", "a, b, later, pushed"];
            for (clone, expected) in clones.iter().zip(expected).rev() {
                clone.commit_sql(&format!("{INCREMENT} WHERE id = 'a'"));
                assert_eq!(clone.query(ISSUE_IDS), expected, "{restore:?}");
            }
            assert_converged(&remote, &clones.each_ref());
            let reopened = remote.open_clone("idle", remote.get_options());
            assert_eq!(reopened.query(ISSUE_IDS), "a, b, idle, later, pulled, pushed");
            assert_eq!(reopened.query("SELECT sum(view_count) FROM issues"), "3");
        }
    }
}

#[test]
fn migration_ignores_a_result_whose_chunks_a_restore_has_removed() {
    use Restore::{ByReplacement, FileByFile, InPlace};
    for (restore, was_replaced, is_version_1) in
        [(FileByFile, false, false), (InPlace, true, false), (InPlace, false, true)]
    {
        let remote = start_remote();
        let (store, snapshot) =
            (remote.get_store_directory().unwrap(), remote.get_path("snapshot"));
        insert_issue(&remote.create_clone("clone"), "pending");
        copy_directory(&store, &snapshot);
        if is_version_1 {
            fs::remove_dir_all(snapshot.join("leases")).unwrap();
            fs::remove_file(snapshot.join("pins/sentinel.path")).unwrap();
            let paths = fs::read_dir(&snapshot).unwrap().map(|entry| entry.unwrap().path());
            let mut paths = paths.filter(|path| path.to_string_lossy().contains("/verified-"));
            fs::remove_file(paths.next().unwrap()).unwrap();
        }
        if was_replaced {
            ByReplacement.run(&snapshot, &store);
        }
        remote.upgrade_to(2).sync();
        restore.run(&snapshot, &store);
        let clone = remote.open_clone("clone", remote.get_options());
        clone.migrate_to(2);
        clone.sync();
        assert_eq!(clone.query(EVENT_COUNT), "3002");
        assert_eq!(remote.create_clone("new").query(ISSUE_IDS), "a, b, pending");
    }
}

/// Like `rsync`, restores the files of `snapshot` that `directory` lacks or has with other contents.
fn restore_changed_files(snapshot: &Path, directory: &Path) {
    for entry in fs::read_dir(snapshot).unwrap().map(Result::unwrap) {
        let (source, target) = (entry.path(), directory.join(entry.file_name()));
        if source.is_dir() {
            fs::create_dir_all(&target).unwrap();
            restore_changed_files(&source, &target);
        } else if fs::read(&source).ok() != fs::read(&target).ok() {
            fs::remove_file(&target).ok();
            fs::copy(&source, &target).unwrap();
        }
    }
}

#[test]
fn new_clone_downloads_what_a_restore_of_only_the_changed_files_has_removed() {
    let remote = start_remote();
    let (store, snapshot) = (remote.get_store_directory().unwrap(), remote.get_path("snapshot"));
    let clone = remote.create_clone("clone");
    copy_directory(&store, &snapshot);
    clone.migrate_to(2);
    clone.push(SWITCH).unwrap();
    clone.commit_sql("UPDATE events SET kind = hex(randomblob(50))");
    clone.sync();
    drop(clone);
    restore_changed_files(&snapshot, &store);
    let clone = remote.create_clone("new");
    assert_eq!(clone.query(EVENT_COUNT), "3002");
    clone.verify().unwrap();
}

#[test]
fn open_handle_follows_a_clone_that_is_restored_in_place() {
    run_with_both_stores(|remote| {
        let (served, snapshot) = (remote.create_clone("clone"), remote.get_path("snapshot"));
        let open_other = || remote.open_clone("clone", remote.get_options());
        copy_directory(served.get_directory(), &snapshot);
        // One of these counts makes the restored state reach the generation that `served` has read.
        for discarded_count in 0..4 {
            (0..discarded_count)
                .for_each(|index| insert_issue(&open_other(), &format!("x{index}")));
            served.query(ISSUE_IDS);
            Restore::InPlace.run(&snapshot, served.get_directory());
            ["c", "d", "e"].iter().for_each(|id| insert_issue(&open_other(), id));
            assert_eq!(served.query(ISSUE_IDS), "a, b, c, d, e");
            insert_issue(&served, "served");
            assert_eq!(open_other().query(ISSUE_IDS), "a, b, c, d, e, served");
            open_other().verify().unwrap();
            Restore::InPlace.run(&snapshot, served.get_directory());
            assert_eq!(served.query(ISSUE_IDS), "a, b");
        }
    });
}

#[test]
fn open_handle_writes_to_the_moved_store_of_its_clone() {
    run_with_both_stores(|remote| {
        let served = remote.create_clone("clone");
        served.commit_sql(&format_event_insert(5000));
        let (store, moved) =
            (served.get_directory().join(".anabranch/store"), remote.get_path("moved"));
        copy_directory(&store, &moved);
        fs::remove_dir_all(&store).unwrap();
        std::os::unix::fs::symlink(&moved, &store).unwrap();
        served.commit_sql("UPDATE events SET kind = hex(randomblob(40))");
        let other = remote.open_clone("clone", remote.get_options());
        assert_eq!(other.query("SELECT count(*) FROM events WHERE length(kind) = 80"), "5002");
        other.verify().unwrap();
    });
}

#[test]
fn restored_clone_downloads_what_the_store_has_collected_since() {
    for restore in [Restore::InPlace, Restore::ByReplacement] {
        let remote = start_remote();
        let (clone, snapshot) = (remote.create_clone("clone"), remote.get_path("snapshot"));
        clone.run_sql("INSERT INTO issues (id) VALUES ('uncommitted')");
        copy_directory(clone.get_directory(), &snapshot);
        clone.commit_sql("UPDATE events SET kind = kind || '+'");
        clone.sync();
        clone.collect_garbage(false).unwrap();
        restore.run(&snapshot, clone.get_directory());
        let restored = remote.open_clone("clone", remote.get_options());
        assert_eq!(restored.query(EVENT_COUNT), "3002");
        assert_eq!(restored.query(ISSUE_IDS), "a, b, uncommitted");
        restored.try_pull().unwrap();
        let records = remote.cluster.create_client("tracker").list_clones().unwrap();
        assert_eq!(records.iter().filter(|record| record.name == "clone").count(), 2);
    }
}

#[test]
fn open_handle_of_a_recreated_clone_reads_no_stale_rows() {
    run_with_both_stores(|remote| {
        let stale = remote.create_clone("clone");
        let mut connection = stale.connect_sql().unwrap();
        connection.query(ISSUE_IDS, &[]).unwrap();
        fs::remove_dir_all(stale.get_directory()).unwrap();
        insert_issue(&remote.create_clone("clone"), "new");
        assert_fails(connection.query(ISSUE_IDS, &[]), ErrorCode::Usage);
        assert!(stale.get_status().unwrap_err().get_hint().unwrap().contains("reopen the clone"));
    });
}

/// A symbolic link into another file system stands in for a container's mount: two clones have one
/// path, and neither can be linked from the store.
#[test]
fn clone_in_another_container_keeps_its_data_until_its_lease_expires_and_then_repairs_itself() {
    let mut remote = start_remote();
    // On the store's file system, a hard link would keep the lease alive past its timeout.
    let store_device = fs::metadata(remote.directory.path()).unwrap().dev();
    let volume_parent = ["/dev/shm", env!("CARGO_TARGET_TMPDIR"), "/var/tmp"]
        .into_iter()
        .find(|path| fs::metadata(path).is_ok_and(|metadata| metadata.dev() != store_device))
        .expect("the test needs a file system other than that of the temporary directory");
    let volumes = [(); 2].map(|()| tempfile::tempdir_in(volume_parent).unwrap());
    let mount_point = remote.get_path("workspace");
    let mount = |index: usize| {
        fs::remove_file(&mount_point).ok();
        std::os::unix::fs::symlink(volumes[index].path(), &mount_point).unwrap();
    };
    mount(0);
    insert_issue(&remote.create_clone("workspace/clone"), "pending");
    mount(1);
    let busy = remote.create_clone("workspace/clone");
    busy.commit_sql("UPDATE events SET kind = kind || '+'");
    busy.sync();
    let leased_bytes = busy.collect_garbage(false).unwrap().bytes_after;
    remote.cluster.stop_node(0);
    mount(0);
    assert_eq!(open_without_retries(&remote, "workspace/clone").query(EVENT_COUNT), "3002");

    mount(1);
    // A clone would otherwise restore its state by rewinding the mirror.
    for entry in fs::read_dir(remote.get_store_directory().unwrap().join("references")).unwrap() {
        fs::remove_file(entry.unwrap().path()).unwrap();
    }
    let options = Options { lease_timeout: Duration::ZERO, ..remote.get_options() };
    let report = Repository::open(busy.get_directory(), options).unwrap().collect_garbage(false);
    assert!(report.unwrap().bytes_after < leased_bytes - (10 << 10));
    mount(0);
    let idle = open_without_retries(&remote, "workspace/clone");
    assert_fails(idle.get_status(), ErrorCode::Unavailable);
    idle.set_remote_url("origin", &remote.get_url()).unwrap();
    remote.cluster.start_node(0);
    let idle = remote.open_clone("workspace/clone", remote.get_options());
    assert_eq!(idle.query(EVENT_COUNT), "3002");
    idle.sync();
    assert_eq!(remote.create_clone("new").query(ISSUE_IDS), "a, b, pending");
}

#[test]
fn new_clone_ignores_a_mirror_whose_chunks_a_restore_has_removed() {
    let remote = start_remote();
    let (store, snapshot) = (remote.get_store_directory().unwrap(), remote.get_path("snapshot"));
    remote.create_clone("first");
    copy_directory(&store, &snapshot);
    remote.upgrade_to(2).sync();
    Restore::InPlace.run(&snapshot, &store);
    let clone = remote.create_clone("new");
    assert_eq!(clone.query(EVENT_COUNT), "3002");
    clone.verify().unwrap();
}

#[test]
fn store_keeps_the_unrelated_files_of_its_directory() {
    let remote = Remote { shares_store: true, ..Remote::start_tracker() };
    let directory = remote.get_store_directory().unwrap();
    fs::create_dir(&directory).unwrap();
    let paths = ["verified-users", "generation-1", "generation-z"].map(|name| directory.join(name));
    paths.iter().for_each(|path| fs::write(path, "text").unwrap());
    remote.create_clone("clone").sync();
    paths.iter().for_each(|path| assert_eq!(fs::read_to_string(path).unwrap(), "text"));
}
