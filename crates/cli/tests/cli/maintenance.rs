//! Garbage collection and repair, when every client is a short-lived process.

use std::sync::Arc;

use anabranch_store::{DiskStore, OsFileSystem};

use crate::support::{Sandbox, wait_until};

#[test]
fn writes_start_a_collection_that_outlives_them() {
    const ROW_SIZE: u64 = 1 << 20;
    const WRITE_COUNT: u64 = 40;
    let sandbox = Sandbox::new();
    let clone = sandbox.init_clone("db", "CREATE TABLE t (id INTEGER PRIMARY KEY, data BLOB)");
    for _ in 0..WRITE_COUNT {
        clone.run_json(&["sql", &format!("REPLACE INTO t VALUES (1, randomblob({ROW_SIZE}))")]);
    }
    wait_until("most of the overwritten rows are collected", || {
        // A collection that was running during the last write may have kept that write's garbage.
        clone.run_json(&["sql", "REPLACE INTO t VALUES (2, randomblob(8))"]);
        let usage = sandbox.run_shell("du -sk db").stdout;
        let kibibyte_count: u64 = usage.split_whitespace().next().unwrap().parse().unwrap();
        kibibyte_count << 10 < WRITE_COUNT * ROW_SIZE / 2
    });
    assert_eq!(clone.query_cell("SELECT length(data) FROM t WHERE id = 1"), ROW_SIZE);
}

/// Waits until no collection of the clone `db` is running or about to start. Returns whether one has left
/// segments to the next write.
fn wait_for_collector(sandbox: &Sandbox) -> bool {
    let directory = sandbox.get_directory().join("db/.anabranch/store");
    let store = DiskStore::open(Arc::new(OsFileSystem), &directory).unwrap();
    wait_until("no collection is due or running", || {
        (store.has_deferred_removal().unwrap() || !store.should_collect_garbage().unwrap())
            && !store.is_collecting_garbage().unwrap()
    });
    store.has_deferred_removal().unwrap()
}

fn measure_segments(sandbox: &Sandbox) -> u64 {
    let directory = sandbox.get_directory().join("db/.anabranch/store");
    DiskStore::open(Arc::new(OsFileSystem), &directory).unwrap().get_usage().unwrap().total_bytes
}

#[test]
fn copy_that_starts_when_a_write_exits_is_whole_however_long_it_takes() {
    let sandbox = Sandbox::new();
    let clone = sandbox.init_clone("db", "CREATE TABLE t (id INTEGER PRIMARY KEY, data BLOB)");
    clone.run_json(&["sql", "INSERT INTO t VALUES (2, randomblob(100000))"]);
    let (mut removal_count, mut size_before_removal) = (0, None);
    for index in 0..20 {
        clone.run_json(&["sql", "REPLACE INTO t VALUES (1, randomblob(1000000))"]);
        // The copy lists the files at once, and reads them after the collector has exited.
        sandbox.run_shell("cd db && find . > ../files");
        if let Some(size) = size_before_removal.take() {
            assert!(measure_segments(&sandbox) < size, "the write has freed no space");
            removal_count += 1;
        }
        if wait_for_collector(&sandbox) {
            size_before_removal = Some(measure_segments(&sandbox));
            // This is the collector that a fetch daemon starts.
            clone.run_json(&["gc", "--auto", "--detached"]);
        }
        let output = sandbox.run_shell(&format!(
            "mkdir copy{index} && tar -C db -cf copy.tar --no-recursion -T files \
             && tar -C copy{index} -xf copy.tar"
        ));
        assert!(output.status.success(), "a listed file has vanished: {output:?}");
        let copy = sandbox.get_clone(&format!("copy{index}"));
        // The copy's first write must not remove what the original's collector has listed.
        copy.run_json(&["sql", "INSERT INTO t VALUES (3, x'00')"]);
        assert_eq!(copy.run_json(&["verify"])["row_count"], 3);
    }
    assert!(removal_count > 0, "no collection has left segments");
}

#[test]
fn write_after_a_restore_removes_nothing_that_the_last_collection_has_found_dead() {
    let restores = ["cp -a backup/. db/", "cp backup/.anabranch/state db/.anabranch/state"];
    for restore in restores {
        let sandbox = Sandbox::new();
        let clone = sandbox.init_clone("db", "CREATE TABLE t (id INTEGER PRIMARY KEY, data BLOB)");
        clone.run_json(&["sql", "INSERT INTO t VALUES (2, randomblob(900000))"]);
        sandbox.run_shell("cp -a db backup");
        let has_deferred = (0..40).any(|_| {
            clone
                .run_json(&["sql", "DELETE FROM t; INSERT INTO t VALUES (1, randomblob(1000000))"]);
            wait_for_collector(&sandbox)
        });
        assert!(has_deferred, "no collection has left segments");
        sandbox.run_shell(restore);
        clone.run_json(&["sql", "INSERT INTO t VALUES (3, x'00')"]);
        assert_eq!(clone.query_cell("SELECT sum(length(data)) FROM t"), 900_001, "{restore}");
        assert_eq!(clone.run_json(&["verify"])["row_count"], 2);
    }
}

#[test]
fn a_deleted_shared_store_is_an_error_until_it_is_repaired() {
    let sandbox = Sandbox::with_cluster(1);
    sandbox.publish_clone("a", "CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1)");
    sandbox.run_json(&["clone", sandbox.get_database_url(), "b", "--store", "store"]);
    let clone = sandbox.get_clone("b");
    clone.run_json(&["sql", "INSERT INTO t VALUES (2)", "--commit", "Add 2"]);
    let root_hash = clone.get_root_hash();

    std::fs::remove_dir_all(sandbox.get_directory().join("store")).unwrap();
    let output = clone.run_command(&["sql", "SELECT * FROM t"]);
    assert_eq!((output.status.code(), &*output.stdout), (Some(1), ""));
    assert!(output.stderr.contains("anabranch verify --repair"), "{output:?}");

    let report = clone.run_json(&["verify", "--repair"]);
    assert_eq!((&report["repaired"], &report["root_hash"]), (&true.into(), &root_hash.into()));
    assert_eq!(clone.run_json(&["sync"])["acknowledged_commits"].as_array().unwrap().len(), 1);
}
