//! The commit modes of a connection, and the sync that migrates.

use std::time::Duration;

use anabranch_client::{
    CommitMode, ConflictPolicy, Connection, Error, ErrorCode, Options, SchemaVersion, Side,
};

use crate::support::{
    INCREMENT, Remote, TestClone, assert_converged, assert_fails, copy_directory, format_rows,
};

const TAKE_ISSUE: &str = "UPDATE issues SET assignee = $1
    WHERE id = (SELECT min(id) FROM issues WHERE assignee IS NULL) RETURNING id";

fn connect_in_mode(clone: &TestClone, mode: CommitMode) -> Connection {
    let mut connection = clone.connect_sql().unwrap();
    connection.set_commit_mode(mode).unwrap();
    connection
}

fn list_messages(clone: &TestClone, count: usize) -> Vec<String> {
    clone.read_log(None).unwrap().take(count).map(|commit| commit.unwrap().message).collect()
}

#[test]
fn sync_mode_delivers_each_transaction_that_writes() {
    let remote = Remote::start_tracker();
    let (clone, other) = (remote.create_clone("clone"), remote.create_clone("other"));
    let mut connection = connect_in_mode(&clone, CommitMode::Sync);
    for sql in [
        INCREMENT,
        "SELECT * FROM issues",
        "BEGIN",
        INCREMENT,
        "ROLLBACK",
        "BEGIN",
        INCREMENT,
        "SET commit_message = 'Count twice'",
        INCREMENT,
        "COMMIT",
    ] {
        connection.query(sql, &[]).unwrap();
    }
    assert_eq!(other.sync().pulled_commit_count, 2);
    assert_eq!(other.query("SELECT view_count FROM issues"), "3, 3");
    assert_eq!(list_messages(&other, 2), ["Count twice", INCREMENT]);
}

#[test]
fn failed_sync_keeps_the_commit_and_advises_no_retry() {
    let mut remote = Remote::start_tracker();
    remote.create_clone("clone");
    let retry_timeout = Some(Duration::from_millis(100));
    let clone = remote.open_clone("clone", Options { retry_timeout, ..remote.get_options() });
    let mut connection = connect_in_mode(&clone, CommitMode::Sync);
    remote.cluster.stop_node(0);
    assert_fails(connection.query(INCREMENT, &[]), ErrorCode::InDoubt);
    connection.query("BEGIN", &[]).unwrap();
    connection.query(INCREMENT, &[]).unwrap();
    assert_fails(connection.query("COMMIT", &[]), ErrorCode::InDoubt);
    connection.set_commit_mode(CommitMode::Claim).unwrap();
    assert_fails(connection.query(INCREMENT, &[]), ErrorCode::InDoubt);
    remote.cluster.start_node(0);
    let clone = remote.open_clone("clone", remote.get_options());
    assert_converged(&remote, &[&clone]);
    assert_eq!(clone.query("SELECT view_count FROM issues"), "3, 3");
}

#[test]
fn retry_of_a_lost_claim_takes_the_next_issue() {
    for statements in [&[TAKE_ISSUE][..], &["BEGIN", TAKE_ISSUE, "COMMIT"]] {
        let remote = Remote::start_tracker();
        let clones = ["ada", "bob"].map(|name| remote.create_clone(name));
        let [mut ada, mut bob] = clones.each_ref().map(|it| connect_in_mode(it, CommitMode::Claim));
        let take_issue = |connection: &mut Connection, name: &str| {
            let run = |sql: &&str| connection.query(sql, &[name.into()]).map(|it| format_rows(&it));
            statements.iter().map(run).collect::<Result<String, _>>()
        };
        assert_eq!(take_issue(&mut ada, "ada").unwrap(), "a");
        assert!(matches!(take_issue(&mut bob, "bob"), Err(Error::Serialization(_))));
        assert_eq!(take_issue(&mut bob, "bob").unwrap(), "b");
        assert_converged(&remote, &clones.each_ref());
        assert_eq!(clones[0].query("SELECT assignee FROM issues"), "ada, bob");
    }
}

#[test]
fn single_statement_in_claim_mode_is_guarded_by_all_that_it_read() {
    let remote = Remote::start_tracker();
    let (clone, other) = (remote.create_clone("clone"), remote.create_clone("other"));
    other.claim("INSERT INTO issues (id) VALUES ('0')").unwrap();
    let mut connection = connect_in_mode(&clone, CommitMode::Claim);
    assert!(matches!(connection.query(TAKE_ISSUE, &["ada".into()]), Err(Error::Serialization(_))));
    assert_eq!(format_rows(&connection.query(TAKE_ISSUE, &["ada".into()]).unwrap()), "0");
}

#[test]
fn mode_needs_a_remote_and_precedes_the_writes_of_its_transaction() {
    let remote = Remote::start_tracker();
    let mut connection = remote.init("alone").connect_sql().unwrap();
    assert_fails(connection.query("SET commit_mode = sync", &[]), ErrorCode::Usage);
    let mut connection = remote.create_clone("clone").connect_sql().unwrap();
    assert_fails(connection.query("SET commit_mode = fast", &[]), ErrorCode::InvalidInput);
    connection.query("BEGIN", &[]).unwrap();
    connection.query("SET commit_mode = claim", &[]).unwrap();
    connection.query(INCREMENT, &[]).unwrap();
    assert_fails(connection.query("SET commit_mode = manual", &[]), ErrorCode::Usage);
}

#[test]
fn sync_that_migrates_delivers_late_commits_with_its_policy() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    let migrate_and_sync = |policy| clone.migrate_and_sync(None, policy);
    let (migration, _) = migrate_and_sync(ConflictPolicy::Stop).unwrap();
    assert_eq!((migration.applied, migration.schema_version), (vec![], SchemaVersion(1)));

    clone.commit_sql("INSERT INTO comments VALUES ('c', 'a'); UPDATE issues SET title = 'late'");
    remote.upgrade_to(2);
    let admin = remote.upgrade_to(3);
    admin.commit_sql("UPDATE issues SET title = 'new' WHERE id = 'a'");
    admin.sync();
    let (migration, report) = migrate_and_sync(ConflictPolicy::Choose(Side::Theirs)).unwrap();
    assert_eq!(migration.applied, [2, 3].map(SchemaVersion));
    assert_eq!(report.resolved_conflict_count, 1);
    assert_converged(&remote, &[&clone, &admin]);
    assert_eq!(admin.query("SELECT title, comment_count FROM issues"), "new|1, late|0");
}

#[test]
fn sync_that_migrates_reports_the_outcome_of_a_claim_in_doubt() {
    for has_arrived in [false, true] {
        let mut remote = Remote::start_tracker();
        let clone = remote.create_clone("clone");
        remote.cluster.stop_node(0);
        let options = Options { retry_timeout: Some(Duration::ZERO), ..remote.get_options() };
        let claim = "UPDATE issues SET assignee = 'ada' WHERE id = 'a'";
        assert_fails(remote.open_clone("clone", options).claim(claim), ErrorCode::Unavailable);
        remote.cluster.start_node(0);
        if has_arrived {
            copy_directory(clone.get_directory(), &remote.get_path("copy"));
            remote.open_clone("copy", remote.get_options()).sync();
        }
        remote.upgrade_to(2);
        match clone.migrate_and_sync(None, ConflictPolicy::Stop) {
            Ok((_, report)) if has_arrived => assert_eq!(report.acknowledged_commits.len(), 1),
            result => {
                assert!(!has_arrived && matches!(result, Err(Error::ClaimLost(_))), "{result:?}")
            }
        }
        clone.sync();
        let expected = if has_arrived { "ada" } else { "NULL" };
        assert_eq!(clone.query("SELECT assignee FROM issues WHERE id = 'a'"), expected);
    }
}
