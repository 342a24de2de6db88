//! What the builds of several branches share, what each switch checks, and which builds it waits for.

use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_protocol::{DEFAULT_BRANCH, UpgradeState};
use anabranch_server::testing::TestCluster;
use anabranch_table::SchemaVersion;

use crate::clone::TestClone;
use crate::{DATABASE, create_tracker, format_bulk_insert, wait_until};

const REKEY: &str = "ALTER TABLE issues REKEY id FROM (title);";
const CONVERSION: &str = "ALTER TABLE issues ALTER title TYPE INTEGER;";
const ADD_COLUMN: &str = "ALTER TABLE issues ADD COLUMN body TEXT;";
const LOCAL_INSERT: &str = "CREATE LOCAL TABLE seen (id INTEGER PRIMARY KEY, title TEXT NOT NULL);
    INSERT INTO seen SELECT id, title FROM issues;";

/// Creates the remote branch `name` at the head of the default branch, and returns a clone of it.
fn create_branch(main: &TestClone, name: &str) -> TestClone {
    let mut clone = TestClone::download(Arc::clone(&main.client), None);
    main.client.create_branch(name, DEFAULT_BRANCH, clone.branch.get_tip()).unwrap();
    clone.branch_name = name.into();
    clone
}

fn assert_rejected(clone: &TestClone, migration: &str) {
    let state = clone.request_upgrade(migration, true).unwrap();
    let is_rejected =
        matches!(&state, UpgradeState::Failed(it) if it.code == ErrorCode::Constraint);
    assert!(is_rejected, "{}: {migration}: {state:?}", clone.branch_name);
}

#[test]
fn each_branch_checks_its_own_rows_whichever_branch_has_the_version() {
    for (migration, title) in [(CONVERSION, "'01234'"), (LOCAL_INSERT, "NULL")] {
        let cluster = TestCluster::start(1);
        let mut main = create_tracker(&cluster);
        main.write("INSERT INTO issues (id, title) VALUES (1, '1')");
        let [mut trial, second_trial, follower] =
            ["trial", "second", "follower"].map(|name| create_branch(&main, name));
        trial.upgrade(migration);
        for mut clone in [second_trial, main, follower] {
            clone.write(&format!("INSERT INTO issues (id, title) VALUES (2, {title})"));
            assert_rejected(&clone, migration);
            clone.write("UPDATE issues SET title = '2' WHERE id = 2");
            clone.upgrade(migration);
            assert_eq!(clone.query_integer("SELECT sum(title) FROM issues"), 3);
        }
    }
}

#[test]
fn branch_follows_a_conversion_although_it_inherited_a_row_that_was_corrected_later() {
    for migrations in [&[][..], &[ADD_COLUMN]] {
        let cluster = TestCluster::start(1);
        let mut main = create_tracker(&cluster);
        main.write("INSERT INTO issues (id, title) VALUES (1, '01')");
        let [mut valid, mut invalid] = ["valid", "invalid"].map(|name| create_branch(&main, name));
        main.write("UPDATE issues SET title = '1'");
        valid.write("INSERT INTO issues (id, title) VALUES (2, '2')");
        invalid.write("INSERT INTO issues (id, title) VALUES (2, '02')");
        for clone in [&mut main, &mut valid, &mut invalid] {
            migrations.iter().for_each(|migration| clone.upgrade(migration));
        }
        main.upgrade(CONVERSION);
        valid.upgrade(CONVERSION);
        assert_eq!(valid.query_integer("SELECT sum(title) FROM issues"), 3);
        assert_rejected(&invalid, CONVERSION);
    }
}

#[test]
fn branches_that_upgrade_together_or_later_share_one_run() {
    let cluster = TestCluster::start(1);
    let mut main = create_tracker(&cluster);
    main.write(&format_bulk_insert(1, 25_000));
    let mut clones = Vec::from_iter((1..=4).map(|id| {
        let mut clone = create_branch(&main, &format!("task{id}"));
        clone.write(&format!("UPDATE issues SET title = 'edited' WHERE id = {id}"));
        clone
    }));
    let (build_count, mut last) = (cluster.count_full_builds(0), clones.remove(0));
    std::thread::scope(|scope| {
        clones.iter_mut().for_each(|clone| drop(scope.spawn(|| clone.upgrade(REKEY))));
    });
    main.upgrade(REKEY);
    // The node needs no position in the queue for a small difference.
    let _ticket = cluster.block_bulk_builds(0);
    last.upgrade(REKEY);
    assert_eq!(cluster.count_full_builds(0) - build_count, 1);
    for clone in clones.iter().chain([&last]) {
        assert_eq!(clone.query_integer("SELECT count(*) FROM issues WHERE title = 'edited'"), 1);
    }
}

#[test]
fn leader_without_a_run_hands_over_and_then_builds_ahead_of_its_queue() {
    let cluster = TestCluster::start(3);
    let mut main = create_tracker(&cluster);
    main.write(&format_bulk_insert(1, 25_000));
    let leader = cluster.wait_until_serving();
    let build_count = cluster.count_full_builds(leader);
    let _ticket = cluster.block_bulk_builds(leader);
    main.upgrade(REKEY);
    assert_eq!(main.query_integer("SELECT count(*) FROM issues"), 25_000);
    wait_until("the former leader builds", || cluster.count_full_builds(leader) > build_count);
}

fn collect_garbage(cluster: &TestCluster) {
    // An attempt may find the store locked by an automatic collection.
    wait_until("the node collects garbage", || cluster.get_node(0).collect_garbage().is_ok());
}

#[test]
fn node_collects_garbage_while_a_migration_runs() {
    let cluster = TestCluster::start(1);
    let mut main = create_tracker(&cluster);
    main.write(&format_bulk_insert(1, 25_000));
    let build_count = cluster.count_full_builds(0);
    // This takes minutes, so only the cancellation ends it.
    let migration =
        "UPDATE issues SET title = length(replace(hex(zeroblob(2000000 + id)), '0', 'ab'));";
    std::thread::scope(|scope| {
        scope.spawn(|| main.request_upgrade(migration, false));
        wait_until("the build runs", || cluster.count_full_builds(0) > build_count);
        collect_garbage(&cluster);
        assert!(!cluster.has_built_upgrades(0));
        main.client.cancel_upgrade(DEFAULT_BRANCH).unwrap();
    });
}

#[test]
fn collections_keep_what_a_waiting_or_running_build_needs() {
    let cluster = TestCluster::start(1);
    let mut main = create_tracker(&cluster);
    main.write(&format_bulk_insert(1, 25_000));
    let mut writer = TestClone::download(Arc::clone(&main.client), None);
    let run_beside_collections = |work: &mut (dyn FnMut() + Send)| {
        std::thread::scope(|scope| {
            let ticket = cluster.block_bulk_builds(0);
            let thread = scope.spawn(work);
            wait_until("the build waits in the queue", || {
                let upgrade = cluster
                    .create_client(DATABASE)
                    .get_migrations(DEFAULT_BRANCH, SchemaVersion(0));
                upgrade.unwrap().staged.is_some()
            });
            collect_garbage(&cluster);
            drop(ticket);
            while !thread.is_finished() {
                collect_garbage(&cluster);
            }
        });
    };
    run_beside_collections(&mut || drop(main.request_upgrade(REKEY, false).unwrap()));
    // Propagating this change repeats the rekey.
    run_beside_collections(&mut || {
        writer.write("UPDATE issues SET title = 'edited ' || id");
        wait_until("the build is current", || cluster.are_builds_current(0));
    });
    main.pull();
    main.upgrade(REKEY);
    collect_garbage(&cluster);
    let clone = TestClone::download(Arc::clone(&main.client), None);
    assert_eq!(
        clone.query_integer("SELECT count(*) FROM issues WHERE title LIKE 'edited %'"),
        25_000
    );
}
