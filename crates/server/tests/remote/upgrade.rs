//! Upgrades of the remote.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_history::ConflictKind;
use anabranch_protocol::{
    BranchPath, BuildReport, DEFAULT_BRANCH, PushStatus, SyncRequest, UpgradeGoal, UpgradeProgress,
    UpgradeState,
};
use anabranch_server::testing::TestCluster;
use anabranch_table::SchemaVersion;

use crate::clone::TestClone;
use crate::{
    DATABASE, clone_tracker, create_node_client, create_tracker, format_bulk_insert, wait_until,
};

const UNIQUE_TITLES: &str = "CREATE UNIQUE INDEX unique_titles ON issues (title);";
const REKEY: &str = "ALTER TABLE issues REKEY id FROM (title);";

#[test]
fn older_client_is_refused_and_delivers_after_upgrading() {
    let cluster = TestCluster::start(3);
    let mut admin = create_tracker(&cluster);
    let mut old = clone_tracker(&cluster);
    let late = old.commit("INSERT INTO issues (id, title) VALUES (2, 'late')");
    admin.write("INSERT INTO issues (id, title) VALUES (1, 'early')");
    admin.upgrade(REKEY);
    admin.write("INSERT INTO issues (title) VALUES ('new')");

    assert_eq!(old.push(&late), PushStatus::VersionMismatch);
    assert_eq!(old.query_integer("SELECT count(*) FROM issues"), 1);
    let old_copy = TestClone::download(Arc::clone(&old.client), Some(SchemaVersion(1)));
    assert_eq!(old_copy.branch.get_tip(), old.branch.get_tip());
    assert_eq!(old_copy.compute_root_hash(), old.compute_root_hash());

    old.migrate();
    assert!(matches!(old.push(&late), PushStatus::Accepted(_)));
    admin.pull();
    assert_eq!(admin.query_integer("SELECT count(*) FROM issues"), 3);
    assert_eq!(admin.compute_root_hash(), old.compute_root_hash());
}

#[test]
fn failing_migration_lists_its_rows_and_succeeds_after_a_correction() {
    let cluster = TestCluster::start(3);
    let mut admin = create_tracker(&cluster);
    admin.write("INSERT INTO issues (id, title) VALUES (1, 'a'), (2, 'a')");
    let UpgradeState::Failed(failure) = admin.request_upgrade(UNIQUE_TITLES, true).unwrap() else {
        panic!("the upgrade did not fail");
    };
    assert_eq!((failure.code, failure.failures[0].rows.len()), (ErrorCode::Constraint, 2));
    admin.write("UPDATE issues SET title = 'b' WHERE id = 2");
    admin.upgrade(UNIQUE_TITLES);
}

#[test]
fn switch_that_needs_recomputation_includes_every_acknowledged_push() {
    const BACKFILL: &str = "
        ALTER TABLE issues ADD COLUMN is_reached BOOLEAN NOT NULL DEFAULT false;
        WITH RECURSIVE reached (id) AS (
          SELECT 1 UNION SELECT issues.id FROM issues JOIN reached ON issues.id = reached.id + 1)
        UPDATE issues SET is_reached = true WHERE id IN (SELECT id FROM reached);";
    let cluster = TestCluster::start(3);
    let mut admin = create_tracker(&cluster);
    admin.write(&format_bulk_insert(1, 5000));
    let mut writer = clone_tracker(&cluster);
    let refused_id = std::thread::scope(|scope| {
        let pushes = scope.spawn(|| {
            (5001..).find(|id| {
                let commit = writer.commit(&format!("INSERT INTO issues (id) VALUES ({id})"));
                writer.push(&commit) == PushStatus::VersionMismatch
            })
        });
        admin.upgrade(BACKFILL);
        pushes.join().unwrap().unwrap()
    });
    assert_eq!(admin.query_integer("SELECT count(*) FROM issues WHERE is_reached"), refused_id - 1);
}

#[test]
fn switch_verifies_a_conversion_before_it_holds_back_pushes() {
    const CONVERSION: &str = "ALTER TABLE issues ALTER title TYPE INTEGER;";
    let cluster = TestCluster::start(1);
    let mut admin = create_tracker(&cluster);
    let titles = "UPDATE issues SET title = iif(id = 7, '0', '') || id";
    admin.write(&format!("{}; {titles}", format_bulk_insert(1, 50_000)));
    std::thread::scope(|scope| {
        let path = BranchPath { database: DATABASE.into(), branch: DEFAULT_BRANCH.into() };
        let _guard = cluster.block_switch_lock(0, &path);
        let upgrade = scope.spawn(|| admin.request_upgrade(CONVERSION, true).unwrap());
        wait_until("the conversion rejects '07'", || upgrade.is_finished());
        assert!(matches!(upgrade.join().unwrap(), UpgradeState::Failed(_)));
    });

    admin.write("UPDATE issues SET title = '7' WHERE id = 7");
    let mut writer = clone_tracker(&cluster);
    let refused_id = std::thread::scope(|scope| {
        let pushes = scope.spawn(|| {
            (50_001..).find(|id| {
                let commit = writer.commit(&format!("INSERT INTO issues VALUES ({id}, '{id}', 0)"));
                writer.push(&commit) == PushStatus::VersionMismatch
            })
        });
        admin.upgrade(CONVERSION);
        pushes.join().unwrap().unwrap()
    });
    assert_eq!(admin.query_integer("SELECT count(*) FROM issues WHERE title = id"), refused_id - 1);
}

#[test]
fn bulk_commit_merges_beside_late_and_ordinary_pushes() {
    const PUSH_COUNT: i64 = 150;
    let cluster = TestCluster::start(3);
    let mut admin = create_tracker(&cluster);
    admin.write(&format_bulk_insert(1, 10));
    let create_increments = |clone: &TestClone| -> Vec<_> {
        let sql = "UPDATE issues SET views = views + 1 WHERE id = 1";
        (0..PUSH_COUNT).map(|_| clone.commit(sql)).collect()
    };
    let late = create_increments(&admin);
    admin.upgrade("ALTER TABLE issues ADD COLUMN body TEXT;");
    let bulk = format!("{}; UPDATE issues SET views = views + 1", format_bulk_insert(11, 100_000));
    let ordinary = [(); 4].map(|()| create_increments(&admin));
    let sequences = [late, vec![admin.commit(&bulk)]];
    std::thread::scope(|scope| {
        for commits in sequences.iter().chain(&ordinary) {
            scope.spawn(|| {
                for commit in commits.chunks(1) {
                    let request = SyncRequest { pull: None, ..admin.create_request(commit) };
                    let status = admin.send(request).unwrap().push_status;
                    assert!(matches!(status, Some(PushStatus::Accepted(_))), "{status:?}");
                }
            });
        }
    });
    admin.pull();
    assert_eq!(admin.query_integer("SELECT sum(views) FROM issues"), 100_000 + 5 * PUSH_COUNT);
}

#[test]
fn invalid_migrations_are_refused_at_once() {
    let cluster = TestCluster::start(1);
    let (mut admin, stale) = (create_tracker(&cluster), clone_tracker(&cluster));
    let error = admin.request_upgrade("UPDATE issues SET views = random();", true).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::Nondeterministic);
    admin.upgrade(UNIQUE_TITLES);
    let error = stale.request_upgrade(REKEY, true).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::SchemaVersion);
    let repeated = stale.request_upgrade(UNIQUE_TITLES, true).unwrap();
    assert_eq!(repeated, UpgradeState::Switched { entry_index: 2 });
}

#[test]
fn staged_upgrade_refuses_pushes_that_break_it_until_it_is_cancelled() {
    let cluster = TestCluster::start(3);
    let mut admin = create_tracker(&cluster);
    admin.write("INSERT INTO issues (id, title) VALUES (1, 'a')");
    assert_eq!(admin.request_upgrade(UNIQUE_TITLES, false).unwrap(), UpgradeState::Staged);
    let migrations = admin.client.get_migrations(DEFAULT_BRANCH, SchemaVersion(0)).unwrap();
    assert_eq!((migrations.published.len(), &*migrations.staged.unwrap().text), (1, UNIQUE_TITLES));
    let error = admin.request_upgrade(REKEY, false).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::SchemaVersion);

    admin.write("INSERT INTO issues (id, title) VALUES (2, 'b')");
    let duplicate = admin.commit("INSERT INTO issues (id, title) VALUES (3, 'b')");
    let PushStatus::Conflicted(conflicts) = admin.push(&duplicate) else { panic!("no conflict") };
    assert_eq!(conflicts[0].kind, ConflictKind::Migration);
    admin.client.cancel_upgrade(DEFAULT_BRANCH).unwrap();
    assert!(matches!(admin.push(&duplicate), PushStatus::Accepted(_)));
}

#[test]
fn staged_upgrade_survives_a_restart_of_all_nodes() {
    let mut cluster = TestCluster::start_for_failover();
    let mut admin = create_tracker(&cluster);
    admin.write(&format_bulk_insert(1, 30_000));
    assert_eq!(admin.request_upgrade(REKEY, false).unwrap(), UpgradeState::Staged);
    (0..3).for_each(|index| cluster.stop_node(index));
    (0..3).for_each(|index| cluster.start_node(index));
    admin.write("INSERT INTO issues (id, title) VALUES (0, 'after the restart')");
    admin.upgrade(REKEY);
    assert_eq!(admin.query_integer("SELECT count(*) FROM issues"), 30_001);
}

#[test]
fn upgrade_under_load_survives_the_loss_of_the_leader() {
    let mut cluster = TestCluster::start_for_failover();
    let mut admin = create_tracker(&cluster);
    admin.write(&format_bulk_insert(1, 100_000));
    let mut writer = clone_tracker(&cluster);
    let (leader, is_done) = (cluster.wait_until_serving(), AtomicBool::new(false));
    let observer = cluster.create_client(DATABASE);
    let written_count = std::thread::scope(|scope| {
        let writes = scope.spawn(|| {
            let mut id = 0;
            while !is_done.load(Ordering::Relaxed) {
                id -= 1;
                let commit =
                    writer.commit(&format!("INSERT INTO issues (id, title) VALUES ({id}, '{id}')"));
                if writer.push(&commit) == PushStatus::VersionMismatch {
                    writer.migrate();
                    assert!(matches!(writer.push(&commit), PushStatus::Accepted(_)));
                    break;
                }
            }
            -id
        });
        scope.spawn(|| {
            admin.upgrade(REKEY);
            is_done.store(true, Ordering::Relaxed);
        });
        wait_until("the upgrade has started", || {
            let branch = observer.get_database_status().unwrap().branches.remove(0);
            branch.upgrade.is_some() || branch.chain.len() == 2
        });
        cluster.stop_node(leader);
        writes.join().unwrap()
    });
    admin.pull();
    assert_eq!(admin.query_integer("SELECT count(*) FROM issues"), 100_000 + written_count);
    cluster.start_node(leader);
    let status = create_node_client(&cluster, leader).get_database_status().unwrap();
    assert_eq!(status.branches[0].root_hash, admin.compute_root_hash());
}

#[test]
fn version_with_known_clones_is_retired_only_by_force() {
    let cluster = TestCluster::start(3);
    let mut admin = create_tracker(&cluster);
    let follower = (cluster.wait_until_serving() + 1) % 3;
    let mut old = TestClone::download(create_node_client(&cluster, follower), None);
    let late = old.commit("INSERT INTO issues (id) VALUES (1)");
    admin.upgrade(UNIQUE_TITLES);
    assert_eq!(old.push(&late), PushStatus::VersionMismatch);

    let clones = admin.client.list_clones().unwrap();
    let record = clones.iter().find(|record| record.id == old.id).unwrap();
    assert_eq!((clones.len(), record.version), (2, SchemaVersion(1)));
    assert_eq!(record.last_refusal.unwrap().code, ErrorCode::SchemaVersion);
    let retire = |version, is_forced| {
        admin.client.retire_version(DEFAULT_BRANCH, SchemaVersion(version), is_forced)
    };
    assert!(retire(1, false).unwrap_err().to_string().contains(&record.name));
    assert_eq!(retire(2, true).unwrap_err().get_code(), ErrorCode::Usage);
    retire(1, true).unwrap();

    old.migrate();
    assert_eq!(old.push(&late), PushStatus::RetiredVersion(SchemaVersion(1)));
    let error = old.client.get_branch(DEFAULT_BRANCH, Some(SchemaVersion(1))).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::SchemaVersion);
}

#[test]
fn switch_waits_for_the_stores_that_report_progress_unless_its_timeout_ends() {
    let cluster = TestCluster::start(3);
    let mut admin = create_tracker(&cluster);
    admin.write(&format_bulk_insert(1, 25_000));
    for (text, ends_by_timeout) in [(REKEY, false), (UNIQUE_TITLES, true)] {
        assert_eq!(admin.request_upgrade(text, false).unwrap(), UpgradeState::Staged);
        let version = admin.branch.get_version();
        let file = admin.client.get_migrations(DEFAULT_BRANCH, version).unwrap().staged.unwrap();
        let (_, chain_hash) = admin.send(SyncRequest::default()).unwrap().staged.unwrap();
        // Each node serves one store.
        let stores =
            [0, 1, 2].map(|it| TestClone::download(create_node_client(&cluster, it), None));
        let report = |finished_count: u64| {
            for (builder_id, store) in (0..).zip(&stores) {
                let (mut request, is_finished) =
                    (store.create_request(&[]), builder_id < finished_count);
                request.pull.as_mut().unwrap().build =
                    Some(BuildReport { builder_id, chain_hash, progress_count: 0, is_finished });
                store.send(request).unwrap();
            }
        };
        // A node ignores reports until it has applied the upgrade, which the first pull ensures.
        report(1);
        report(1);
        let switch = |store_timeout, observe: &mut dyn FnMut(&UpgradeProgress)| {
            let (goal, history) = (UpgradeGoal::Switch { store_timeout }, Default::default());
            admin.client.upgrade(DEFAULT_BRANCH, history, file.clone(), chain_hash, goal, observe)
        };
        let mut finished_counts = Vec::new();
        let state = switch(None, &mut |progress| {
            if progress.phase != "waiting for stores" {
                return report(finished_counts.last().map_or(1, |count| count + 1));
            }
            assert_eq!(progress.total, 3);
            finished_counts.push(progress.done);
            match ends_by_timeout {
                true => drop(switch(Some(Duration::ZERO), &mut |_| report(1)).unwrap()),
                false => report(progress.done + 1),
            }
        });
        assert!(matches!(state, Ok(UpgradeState::Switched { .. })), "{state:?}");
        finished_counts.dedup();
        assert_eq!(finished_counts, if ends_by_timeout { vec![1] } else { vec![1, 2] });
        admin.migrate();
    }
}
