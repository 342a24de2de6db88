//! What a lazy clone does without its remote, with a small or damaged cache, and in the commands that differ.

use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{
    CloneRequest, ErrorCode, MigrationSource, Options, PushOptions, Repository, Side,
    TransactionStatus,
};
use anabranch_protocol::{RemoteError, Role, TokenRestrictions};
use anabranch_server::{Limits, back_up_database};

use super::{MIGRATIONS, create_lazy_clone, format_rows, remove_cache, start_remote};
use crate::backups::restore_backup;
use crate::support::{
    Remote, SWITCH, TestClone, assert_converged, assert_fails, copy_directory, measure_directory,
    start_node,
};

const SCAN: &str = "SELECT count(*), sum(length(body)), sum(view_count) FROM issues";

/// Opens the clone `name` so that every fetch fails, while pushes and roots still arrive.
fn open_without_fetches(remote: &Remote, name: &str) -> TestClone {
    let refuse = |_: &mut _, _| Err(RemoteError::new(ErrorCode::Unavailable, "injected"));
    remote
        .open_clone(name, Options { reply_filter: Some(Arc::new(refuse)), ..remote.get_options() })
}

#[test]
fn offline_clone_reads_and_writes_what_it_has_cached() {
    let mut remote = start_remote(6000);
    let title = "SELECT title FROM issues WHERE id = 10";
    create_lazy_clone(&remote, "agent").query(title);
    remote.cluster.stop_node(0);
    let options =
        Options { retry_timeout: Some(Duration::from_millis(50)), ..remote.get_options() };
    let clone = remote.open_clone("agent", options);
    assert_eq!(clone.query(title), "issue 10");
    let mut connection = clone.connect_sql().unwrap();
    let error = connection.query("SELECT title FROM issues WHERE id = 5000", &[]).unwrap_err();
    assert_eq!((error.get_code(), error.get_code().get_exit_status()), (ErrorCode::NotCached, 5));
    assert_fails(connection.query("UPDATE issues SET view_count = 1", &[]), ErrorCode::NotCached);
    assert!(!clone.get_status().unwrap().is_dirty);

    // A miss fails the open transaction, and leaves the connection usable.
    connection.query("BEGIN", &[]).unwrap();
    assert_fails(connection.query(SCAN, &[]), ErrorCode::NotCached);
    assert_eq!(connection.get_transaction_status(), TransactionStatus::Failed);
    connection.query("ROLLBACK", &[]).unwrap();
    connection.query("INSERT INTO leases VALUES (10)", &[]).unwrap();
    clone.commit_sql("UPDATE issues SET title = 'issue ab' WHERE id = 10");
    clone.collect_garbage(false).unwrap();

    remote.cluster.start_node(0);
    let clone = remote.open_clone("agent", remote.get_options());
    assert_converged(&remote, &[&clone]);
    assert_eq!([clone.query(title), clone.query("SELECT * FROM leases")], ["issue ab", "10"]);
}

#[test]
fn commit_and_push_fetch_nothing_after_the_cache_is_lost() {
    let remote = start_remote(6000);
    remote.upgrade_to(2);
    let clone = create_lazy_clone(&remote, "agent");
    clone.commit_sql("UPDATE issues SET view_count = view_count + 1 WHERE id = 100");
    for id in [1000, 3000, 5000] {
        clone.run_sql(&format!("UPDATE events SET kind = 'edited' WHERE issue_id = {id}"));
        clone.run_sql(&format!("DELETE FROM issues WHERE id = {id} + 1"));
        clone.run_sql(&format!("INSERT INTO comments VALUES (7000 + {id}, 'new', {id})"));
    }
    remove_cache(&clone);
    clone.collect_garbage(false).unwrap();

    let clone = open_without_fetches(&remote, "agent");
    clone.commit("edits").unwrap().unwrap();
    assert_eq!(clone.push(PushOptions::default()).unwrap().acknowledged_commits.len(), 2);
    let sql =
        "SELECT (SELECT count(*) FROM events WHERE kind = 'edited'), count(*), sum(view_count),
                 (SELECT count(*) FROM comments WHERE text = 'new') FROM issues";
    assert_eq!(remote.create_clone("full").query(sql), "3|5997|1|3");
}

#[test]
fn cache_stays_within_its_size_and_damage_is_a_miss() {
    const CACHE_SIZE: u64 = 200_000;
    let remote = start_remote(30_000);
    let (expected, directory) = (
        remote.create_clone("full").query(SCAN),
        create_lazy_clone(&remote, "agent").get_metadata_directory().join("cache"),
    );
    let open_clone =
        || remote.open_clone("agent", Options { cache_size: CACHE_SIZE, ..remote.get_options() });
    let clone = open_clone();
    for id in (1..30_000).step_by(30) {
        assert_eq!(
            clone.query(&format!("SELECT title FROM issues WHERE id = {id}")),
            format!("issue {id}")
        );
    }
    assert!(clone.get_bytes_received() > 3 * CACHE_SIZE);
    assert!(measure_directory(&directory) < CACHE_SIZE + 50_000);

    for generation in std::fs::read_dir(&directory).unwrap().flatten() {
        let segments = std::fs::read_dir(generation.path().join("segments")).unwrap().flatten();
        for path in segments.map(|it| it.path()).chain([generation.path().join("control")]) {
            let mut bytes = std::fs::read(&path).unwrap();
            bytes.iter_mut().step_by(97).for_each(|byte| *byte ^= 0x55);
            std::fs::write(path, bytes).unwrap();
        }
    }
    assert_eq!(open_clone().query(SCAN), expected);
    assert!(open_clone().verify().unwrap().is_partial);
}

#[test]
fn verify_finds_damage_of_the_clones_own_store_and_repair_fetches_what_the_remote_has() {
    let remote = start_remote(6000);
    let clone = create_lazy_clone(&remote, "agent");
    clone.run_sql(
        "UPDATE issues SET title = 'edited' WHERE id = 3000; INSERT INTO leases VALUES (1)",
    );
    let report = clone.verify().unwrap();
    assert_eq!(
        (report.is_partial, report.row_count, report.root_hash),
        (true, 1, clone.get_root())
    );
    std::fs::remove_dir_all(clone.get_metadata_directory().join("store")).unwrap();
    remove_cache(&clone);

    let path = remote.get_path("agent");
    let clone = remote.wrap(Repository::open_for_repair(&path, remote.get_options()).unwrap());
    assert_fails(clone.verify(), ErrorCode::Missing);
    assert_eq!(
        clone.repair().unwrap(),
        anabranch_client::VerifyReport { is_repaired: true, ..report }
    );
    open_without_fetches(&remote, "agent").commit("edit").unwrap().unwrap();
    assert_converged(&remote, &[&clone]);
    assert_eq!(clone.query("SELECT title FROM issues WHERE id = 3000"), "edited");
}

#[test]
fn completed_clone_keeps_its_work_and_needs_no_remote() {
    let mut remote = start_remote(12_000);
    let (clone, writer) = (create_lazy_clone(&remote, "agent"), remote.create_clone("writer"));
    let mut connection = clone.connect_sql().unwrap();
    clone.create_branch("topic", None, true).unwrap();
    clone.commit_sql("UPDATE issues SET view_count = 1");
    clone.switch_branch("main").unwrap();
    clone.commit_sql("UPDATE issues SET title = 'committed' WHERE id = 10");
    clone.run_sql(
        "UPDATE issues SET title = 'uncommitted' WHERE id = 9000; INSERT INTO leases VALUES (1)",
    );
    writer.commit_sql("UPDATE issues SET title = 'later' WHERE id = 20");
    writer.sync();
    let (root, rows) = (clone.get_root(), clone.query_at("topic", SCAN));

    remote.open_clone("agent", remote.get_options()).fetch_complete().unwrap();
    assert!(!clone.get_metadata_directory().join("cache").exists());
    remote.cluster.stop_node(0);
    let report = clone.verify().unwrap();
    assert_eq!((report.is_partial, report.root_hash, report.row_count), (false, root, 36_001));
    assert_eq!(clone.query_at("topic", SCAN), rows);
    // A connection from before continues on the full clone.
    connection.query("UPDATE issues SET title = 'offline' WHERE id = 5000", &[]).unwrap();

    remote.cluster.start_node(0);
    clone.commit("edits").unwrap();
    assert_converged(&remote, &[&clone]);
    assert!(!clone.get_status().unwrap().is_lazy);
    assert_eq!(
        clone.query("SELECT title FROM issues WHERE id IN (10, 20, 5000, 9000)"),
        "committed, later, offline, uncommitted"
    );
}

#[test]
fn bulk_commit_on_an_expired_root_is_delivered_with_a_restricted_token() {
    let remote = start_remote(12_000);
    let (clone, writer) = (create_lazy_clone(&remote, "agent"), remote.create_clone("writer"));
    let restrictions = TokenRestrictions { database: Some("tracker".into()), ..Default::default() };
    let admin = remote.cluster.create_client("tracker");
    let token = admin.create_restricted_token(Role::Write, "agent", None, restrictions).unwrap().0;
    let credentials = Some(anabranch_client::Credentials::from_token(token));
    let open_clone = || {
        remote.open_clone(
            "agent",
            Options { credentials: credentials.clone(), ..remote.get_options() },
        )
    };
    writer.commit_sql("UPDATE issues SET title = 'first' WHERE id % 10 = 0");
    writer.sync();
    open_clone().sync();
    open_clone().commit_sql("UPDATE issues SET view_count = view_count + 1 WHERE id > 1000");
    writer.commit_sql("UPDATE issues SET view_count = view_count + 5 WHERE id IN (10, 9000)");
    writer.sync();
    remove_cache(&clone);
    remote.cluster.expire_roots();
    let clone = open_clone();
    assert_converged(&remote, &[&clone, &writer]);
    assert_eq!(clone.query("SELECT sum(view_count) FROM issues"), "11010");
}

#[test]
fn commands_that_need_all_rows_are_refused_with_a_hint() {
    let migrations = [MIGRATIONS[0], "CREATE INDEX issues_by_title ON issues (title);"];
    let remote = Remote::start(&migrations, &format_rows(100_001));
    let clone = create_lazy_clone(&remote, "agent");
    let (files, received_bytes) = (&remote.migrations, clone.get_bytes_received());
    let recovery = PushOptions { recovers_lost_commits: true, ..PushOptions::default() };
    for (result, code) in [
        (clone.add_remote("other", &remote.get_url()), ErrorCode::Usage),
        (clone.push(recovery).map(drop), ErrorCode::Usage),
        (clone.fetch(None).map(drop), ErrorCode::Usage),
        (clone.check_migrations(files, true).map(drop), ErrorCode::Usage),
        (clone.migrate(MigrationSource::Files(files), None).map(drop), ErrorCode::Limit),
    ] {
        let error = result.unwrap_err();
        assert_eq!(error.get_code(), code, "{error}");
        assert!(error.get_hint().unwrap().contains("fetch --complete"), "{error}");
    }
    assert!(clone.get_bytes_received() - received_bytes < 20_000);
    assert_eq!(clone.get_status().unwrap().migrating_to, None);

    // Once the migration is published, the same file takes the remote's result.
    let admin = remote.open_clone("founder", remote.get_options());
    admin.migrate_to(2);
    admin.push(SWITCH).unwrap();
    clone.migrate_to(2);
    assert_eq!(clone.query("SELECT id FROM issues WHERE title = 'issue 77777'"), "77777");
    assert!(clone.get_bytes_received() - received_bytes < 200_000);

    let (path, store) = (remote.get_path("shared"), remote.get_path("store"));
    let request =
        CloneRequest { is_lazy: true, store_directory: Some(&store), ..Default::default() };
    assert_fails(
        Repository::clone_from(&remote.get_url(), &path, request, remote.get_options()),
        ErrorCode::Usage,
    );
    assert!(!path.exists() && !store.exists());
}

#[test]
fn operation_that_discards_a_failed_fetch_neither_writes_nor_succeeds() {
    let remote = start_remote(6000);
    create_lazy_clone(&remote, "agent");
    let clone = open_without_fetches(&remote, "agent");
    for should_write in [false, true] {
        let result = clone.edit_rows(|context, transaction| {
            let schema = Arc::clone(&transaction.snapshot.schema);
            let rows = transaction.snapshot.get_rows_tree(schema.find_table("issues").unwrap().id);
            let is_absent = rows.get(context.nodes(), b"key").unwrap_or_default().is_none();
            if is_absent && should_write {
                let options = anabranch_client::ImportOptions::default();
                let input = "issue_id\n1\n".as_bytes();
                anabranch_transfer::import_rows(context, transaction, "leases", input, &options)?;
            }
            Ok(is_absent)
        });
        assert_fails(result, ErrorCode::NotCached);
        assert_eq!(clone.query("SELECT count(*) FROM leases"), "0");
    }
}

#[test]
fn unpushed_work_reaches_a_remote_that_a_restore_has_rolled_back() {
    let mut remote = start_remote(6000);
    back_up_database(&remote.cluster.create_client("tracker"), &remote.get_path("backup"), &|_| {})
        .unwrap();
    let writer = remote.create_clone("writer");
    for id in 1..100 {
        writer.commit_sql(&format!("UPDATE issues SET title = 'lost' WHERE id = {id}"));
        writer.sync();
    }
    let mut clone = create_lazy_clone(&remote, "agent");
    clone.commit_sql("UPDATE issues SET view_count = view_count + 1 WHERE id = 2000");
    clone.run_sql("UPDATE issues SET view_count = view_count + 2 WHERE id = 4000");
    remove_cache(&clone);
    restore_backup(&mut remote, &mut [&mut clone]);

    assert_fails(clone.try_sync(), ErrorCode::HistoryMismatch);
    assert!(clone.fetch_complete().unwrap_err().get_hint().unwrap().contains("anabranch commit"));
    clone.commit("edit").unwrap().unwrap();
    assert!(clone.fetch_complete().unwrap_err().get_hint().unwrap().contains("push --recover"));
    clone.push(PushOptions { recovers_lost_commits: true, ..PushOptions::default() }).unwrap();
    clone.sync();
    let sql = "SELECT id, view_count FROM issues WHERE view_count > 0 OR title = 'lost'";
    assert_eq!([clone.query(sql), remote.create_clone("fresh").query(sql)], ["2000|1, 4000|2"; 2]);
}

#[test]
fn statement_on_an_expired_root_fails_until_a_sync_which_delivers_all_work() {
    let limits = Limits { cache_mib: 64, root_rebuild_commit_count: 0, ..Limits::default() };
    let remote = Remote::start_on(start_node(limits), &MIGRATIONS, &format_rows(12_000));
    let writer = remote.create_clone("writer");
    // The log keeps the trees of the first commit, which is a bulk write.
    writer.commit_sql("UPDATE issues SET title = 'first' WHERE id % 10 = 0");
    writer.sync();
    // A slow run reaches a periodic checkpoint, which has the trees of the clones' root.
    remote.cluster.write_checkpoints();
    let [idle, bulk, conflicting] =
        ["idle", "bulk", "conflicting"].map(|it| create_lazy_clone(&remote, it));
    bulk.run_sql("UPDATE issues SET view_count = view_count + 1");
    conflicting.commit_sql("UPDATE issues SET title = 'ours' WHERE id = 500");
    writer.commit_sql("UPDATE issues SET title = 'theirs' WHERE id % 10 = 0");
    writer.sync();
    let open_expired_clone = |clone: &TestClone| {
        remove_cache(clone);
        remote.cluster.expire_roots();
        remote.wrap(Repository::open(clone.get_directory(), remote.get_options()).unwrap())
    };

    let idle = open_expired_clone(&idle);
    let error = idle.connect_sql().unwrap().query(SCAN, &[]).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::RootExpired, "{error}");
    assert!(error.get_hint().unwrap().contains("anabranch sync"));
    idle.sync();
    assert_eq!(idle.query(SCAN), writer.query(SCAN));

    open_expired_clone(&bulk).commit("bulk").unwrap().unwrap();
    open_expired_clone(&bulk).sync();
    assert_fails(open_expired_clone(&conflicting).try_sync(), ErrorCode::Conflict);
    open_expired_clone(&conflicting).resolve(Side::Ours, None, &[]).unwrap();
    open_expired_clone(&conflicting).sync();
    writer.sync();
    assert_eq!(
        writer.query(
            "SELECT sum(view_count), sum(title = 'ours'), sum(title = 'theirs') FROM issues"
        ),
        "12000|1|1199"
    );
}

#[test]
fn restricted_token_reads_the_history_of_a_row_of_a_bulk_commit() {
    let remote = start_remote(20_000).with_restricted_token();
    let clone = create_lazy_clone(&remote, "agent");
    let revisions = clone.read_row_history(None, "issues", &["3005"]).unwrap();
    let revisions = Vec::from_iter(revisions.map(|it| format!("{:?}", it.unwrap().difference)));
    assert!(revisions.len() == 1 && revisions[0].contains("issue 3005"), "{revisions:?}");
}

#[test]
fn miss_in_a_deleted_database_is_not_worth_repeating() {
    let remote = start_remote(6000);
    let (clone, admin) =
        (create_lazy_clone(&remote, "agent"), remote.cluster.create_client("tracker"));
    admin.delete_database(admin.get_database_status().unwrap().id).unwrap();
    assert_fails(clone.connect_sql().unwrap().query(SCAN, &[]), ErrorCode::RootExpired);
}

#[test]
fn copy_with_pending_work_needs_no_fetch_to_commit_and_push() {
    let remote = start_remote(6000).with_restricted_token();
    let writer = remote.open_clone("founder", remote.get_options());
    for id in 1..=60 {
        writer.commit_sql(&format!("UPDATE issues SET title = 'earlier' WHERE id = {id}"));
        writer.sync();
    }
    let clone = create_lazy_clone(&remote, "agent");
    clone.commit_sql("UPDATE issues SET view_count = view_count + 1 WHERE id = 2000");
    clone.run_sql("UPDATE issues SET view_count = view_count + 2 WHERE id = 4000");
    remove_cache(&clone);
    copy_directory(&remote.get_path("agent"), &remote.get_path("copy"));

    let copy = open_without_fetches(&remote, "copy");
    copy.commit("edit").unwrap().unwrap();
    copy.push(PushOptions::default()).unwrap();
    clone.commit("edit").unwrap().unwrap();
    clone.sync();
    writer.sync();
    assert_eq!(
        writer.query("SELECT id, view_count FROM issues WHERE view_count > 0"),
        "2000|1, 4000|2"
    );
}
