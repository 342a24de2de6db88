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

#[test]
fn collection_has_removed_the_segments_of_a_clone_when_the_write_that_started_it_exits() {
    let sandbox = Sandbox::new();
    let clone = sandbox.init_clone("db", "CREATE TABLE t (id INTEGER PRIMARY KEY, data BLOB)");
    let directory = sandbox.get_directory().join("db/.anabranch/store");
    let list_segments = || sandbox.run_shell("ls db/.anabranch/store/segments").stdout;
    for _ in 0..12 {
        clone.run_json(&["sql", "REPLACE INTO t VALUES (1, randomblob(1000000))"]);
        let segments = list_segments();
        wait_until("no collection is due or running", || {
            let store = DiskStore::open(Arc::new(OsFileSystem), &directory).unwrap();
            !store.should_collect_garbage().unwrap() && !store.is_collecting_garbage().unwrap()
        });
        assert_eq!(list_segments(), segments);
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
