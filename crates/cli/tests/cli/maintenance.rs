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
fn copy_that_starts_when_a_write_exits_is_whole_although_the_write_started_a_collection() {
    let sandbox = Sandbox::new();
    let clone = sandbox.init_clone("db", "CREATE TABLE t (id INTEGER PRIMARY KEY, data BLOB)");
    let directory = sandbox.get_directory().join("db/.anabranch/store");
    let open_store = || DiskStore::open(Arc::new(OsFileSystem), &directory).unwrap();
    let mut collection_count = 0;
    for index in 0..12 {
        clone.run_json(&["sql", "REPLACE INTO t VALUES (1, randomblob(1000000))"]);
        // The copy lists the files at once, and reads them after the collector has done its work.
        sandbox.run_shell("cd db && find . > ../files");
        let store = open_store();
        if store.should_collect_garbage().unwrap() || store.is_collecting_garbage().unwrap() {
            collection_count += 1;
            wait_until("the collection has started", || {
                !open_store().should_collect_garbage().unwrap()
            });
            std::thread::sleep(std::time::Duration::from_millis(300));
        }
        sandbox.run_shell(&format!(
            "mkdir copy{index} && tar -C db -cf - --no-recursion --ignore-failed-read -T files \
             | tar -C copy{index} -xf -"
        ));
        let report = sandbox.get_clone(&format!("copy{index}")).run_json(&["verify"]);
        assert_eq!(report["row_count"], 1);
    }
    assert!(collection_count > 0, "each write has waited for its collection");
    wait_until("the collections have freed the space", || {
        let store = open_store();
        !store.is_collecting_garbage().unwrap() && store.get_usage().unwrap().total_bytes < 10 << 20
    });
}

#[test]
fn copy_that_outlasts_the_automatic_collection_is_whole() {
    let sandbox = Sandbox::new();
    let clone = sandbox.init_clone("db", "CREATE TABLE t (id INTEGER PRIMARY KEY, data BLOB)");
    let directory = sandbox.get_directory().join("db/.anabranch/store");
    let open_store = || DiskStore::open(Arc::new(OsFileSystem), &directory).unwrap();
    let get_size = || open_store().get_usage().unwrap().total_bytes;
    clone.run_json(&["sql", "INSERT INTO t VALUES (2, randomblob(100000))"]);
    let has_deferred = (0..40).any(|_| {
        clone.run_json(&["sql", "REPLACE INTO t VALUES (1, randomblob(1000000))"]);
        // The copy lists the files at once, and reads them after the collector has exited.
        sandbox.run_shell("cd db && find . > ../files");
        let store = open_store();
        wait_until("any collector has exited", || {
            (store.find_deferral_tag().is_some() || !store.should_collect_garbage().unwrap())
                && !store.is_collecting_garbage().unwrap()
        });
        store.find_deferral_tag().is_some()
    });
    assert!(has_deferred, "no collection has copied a segment");
    let size = get_size();
    // This is the collector that a fetch daemon starts.
    clone.run_json(&["gc", "--auto", "--detached"]);
    sandbox.run_shell(
        "mkdir copy && tar -C db -cf - --no-recursion --ignore-failed-read -T files | tar -C copy -xf -",
    );
    assert_eq!(sandbox.get_clone("copy").run_json(&["verify"])["row_count"], 2);
    assert_eq!(get_size(), size);
    clone.run_json(&["sql", "REPLACE INTO t VALUES (1, randomblob(100000))"]);
    wait_until("the next write has freed the space", || get_size() < size);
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
