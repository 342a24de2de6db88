//! A claim whose outcome is unknown takes effect whole, on its own remote, and hides no refusal.

use std::time::Duration;

use anabranch_client::{
    ConflictPolicy, ErrorCode, MigrationSource, Options, PushOptions, ResetMode, Side,
};

use crate::support::{INCREMENT, Remote, TestClone, assert_fails, copy_directory};

const CLAIM: &str = "UPDATE issues SET assignee = 'me' WHERE id = 'a' AND assignee IS NULL";

/// Makes `sql` a claim of a new clone while the remote is down.
fn create_claim_in_doubt(remote: &mut Remote, sql: &str) -> TestClone {
    let clone = remote.create_clone("clone");
    remote.cluster.stop_node(0);
    let options = Options { retry_timeout: Some(Duration::ZERO), ..remote.get_options() };
    let script_options = anabranch_client::ScriptOptions {
        commit_message: Some("claim"),
        is_claim: true,
        ..Default::default()
    };
    assert_fails(
        remote.open_clone("clone", options).run_script(sql, script_options),
        ErrorCode::Unavailable,
    );
    remote.cluster.start_node(0);
    clone
}

#[test]
fn push_reports_the_refusal_of_a_commit_that_follows_an_accepted_claim() {
    let mut remote = Remote::start_tracker();
    let clone = create_claim_in_doubt(&mut remote, CLAIM);
    // The copy delivers the claim, as an attempt without an answer would.
    copy_directory(clone.get_directory(), &remote.get_path("copy"));
    remote.open_clone("copy", remote.get_options()).sync();
    clone.commit_sql(INCREMENT);
    remote.upgrade_to(2);
    assert_fails(clone.push(PushOptions::default()), ErrorCode::SchemaVersion);
    assert_eq!((clone.count_unpushed(), clone.get_status().unwrap().claim_in_doubt), (1, None));
}

#[test]
fn claim_keeps_its_local_writes() {
    let schema = "CREATE TABLE issues (id TEXT PRIMARY KEY, assignee TEXT);
        CREATE LOCAL TABLE projects (id INTEGER PRIMARY KEY);
        CREATE LOCAL TABLE tasks (id INTEGER PRIMARY KEY REFERENCES projects (id));
        CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY)";
    let migrations = [schema, "ALTER TABLE tasks ADD COLUMN note TEXT"];
    let mut remote = Remote::start(&migrations, "INSERT INTO issues VALUES ('a', NULL)");
    let sql = format!("{CLAIM}; INSERT INTO projects VALUES (1); INSERT INTO tasks VALUES (1)");
    let clone = create_claim_in_doubt(&mut remote, &sql);
    clone.run_sql("INSERT INTO notes VALUES (7)");
    assert_fails(
        clone.run_script("INSERT INTO projects VALUES (1)", Default::default()),
        ErrorCode::Usage,
    );
    assert_fails(clone.migrate(MigrationSource::Files(&clone.migrations), None), ErrorCode::Usage);
    clone.sync();
    assert_eq!(
        clone.query("SELECT assignee, tasks.id, notes.id FROM issues, tasks, notes"),
        "me|1|7"
    );
    clone.migrate_to(2);
    assert_eq!(clone.query("SELECT * FROM tasks"), "1|NULL");
}

#[test]
fn claim_is_not_sent_to_another_remote() {
    let mut remote = Remote::start_tracker();
    let clone = create_claim_in_doubt(&mut remote, CLAIM);
    clone.add_remote("mirror", &remote.cluster.get_url("mirror").to_string()).unwrap();
    assert_fails(clone.repository.sync(Some("mirror"), ConflictPolicy::Stop), ErrorCode::Usage);
    remote.create_clone("winner").claim(&CLAIM.replace("'me'", "'winner'")).unwrap();
    assert_fails(clone.try_sync(), ErrorCode::Conflict);
    clone.repository.sync(Some("mirror"), ConflictPolicy::Stop).unwrap();
    clone.sync();
    assert_eq!(clone.query("SELECT assignee FROM issues WHERE id = 'a'"), "winner");
}

#[test]
fn claim_with_an_invalid_token_is_not_in_doubt() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    let mut options = remote.get_options();
    options.credentials.as_mut().unwrap().token = "invalid".to_owned();
    assert_fails(remote.open_clone("clone", options).claim(CLAIM), ErrorCode::Unauthorized);
    clone.sync();
    assert_eq!(clone.query("SELECT count(assignee) FROM issues"), "0");
}

#[test]
fn push_that_settles_a_claim_with_local_writes_also_brings_its_other_rows() {
    let mut remote = Remote::start_tracker();
    let clone =
        create_claim_in_doubt(&mut remote, &format!("{CLAIM}; INSERT INTO leases VALUES ('a')"));
    clone.push(PushOptions::default()).unwrap();
    assert_eq!(clone.query("SELECT assignee FROM issues WHERE id IN (SELECT * FROM leases)"), "me");
}

#[test]
fn command_without_a_pull_does_not_apply_the_local_writes_of_a_claim() {
    let mut remote = Remote::start_tracker();
    let clone =
        create_claim_in_doubt(&mut remote, &format!("{CLAIM}; INSERT INTO leases VALUES ('a')"));
    copy_directory(clone.get_directory(), &remote.get_path("copy"));
    remote.open_clone("copy", remote.get_options()).sync();
    assert_fails(clone.create_branch("task", None, false), ErrorCode::Usage);
    assert_eq!(clone.query("SELECT count(*) FROM leases"), "0");
    clone.sync();
    clone.create_branch("task", None, false).unwrap();
    assert_eq!(clone.query("SELECT assignee FROM issues WHERE id IN (SELECT * FROM leases)"), "me");
}

#[test]
fn claim_that_is_settled_after_a_refusal_applies_its_local_writes_without_an_error() {
    let mut remote = Remote::start_tracker();
    let clone =
        create_claim_in_doubt(&mut remote, &format!("{CLAIM}; INSERT INTO leases VALUES ('a')"));
    copy_directory(clone.get_directory(), &remote.get_path("copy"));
    remote.open_clone("copy", remote.get_options()).sync();
    clone.commit_sql(INCREMENT);
    remote.upgrade_to(2);
    assert_fails(clone.try_sync(), ErrorCode::SchemaVersion);
    assert_eq!(clone.query("SELECT * FROM leases"), "a");
}

/// Selects the number of synced rows and of local rows that `create_accepted_claim` has written.
const CLAIM_ROW_COUNTS: &str = "SELECT count(assignee), (SELECT count(*) FROM leases) FROM issues";

/// Returns a clone with a claim in doubt that has a local write and that the remote has accepted.
fn create_accepted_claim(remote: &mut Remote) -> TestClone {
    let clone = create_claim_in_doubt(remote, &format!("{CLAIM}; INSERT INTO leases VALUES ('a')"));
    copy_directory(clone.get_directory(), &remote.get_path("copy"));
    remote.open_clone("copy", remote.get_options()).sync();
    clone
}

#[test]
fn sync_that_stops_at_a_conflict_applies_no_part_of_a_claim() {
    for is_committed in [false, true] {
        let mut remote = Remote::start_tracker();
        let clone = create_accepted_claim(&mut remote);
        let other = remote.create_clone("other");
        other.commit_sql("UPDATE issues SET title = 'theirs' WHERE id = 'b'");
        other.sync();
        clone.run_sql("UPDATE issues SET title = 'ours' WHERE id = 'b'");
        if is_committed {
            clone.commit("edit").unwrap();
        }
        for _ in 0..2 {
            assert_fails(clone.try_sync(), ErrorCode::Conflict);
            assert_eq!(clone.query(CLAIM_ROW_COUNTS), "0|0");
        }
        clone.resolve(Side::Ours, None, &[]).unwrap();
        assert_eq!(clone.query(CLAIM_ROW_COUNTS), "1|1");
        clone.sync();
        assert_eq!((clone.query(CLAIM_ROW_COUNTS).as_str(), clone.count_unpushed()), ("1|1", 0));
    }
}

#[test]
fn pull_settles_an_accepted_claim_so_that_a_later_commit_can_be_reset() {
    let mut remote = Remote::start_tracker();
    let clone = create_accepted_claim(&mut remote);
    clone.commit_sql(INCREMENT);
    clone.try_pull().unwrap();
    assert_eq!(clone.query(CLAIM_ROW_COUNTS), "1|1");
    clone.reset("origin/main", ResetMode::Hard).unwrap();
    clone.sync();
    assert_eq!(clone.query(CLAIM_ROW_COUNTS), "1|1");
    assert_eq!(clone.query("SELECT sum(view_count) FROM issues"), "0");
}

#[test]
fn accepted_claim_does_not_block_the_migration_that_its_sync_asks_for() {
    for (is_retired, has_commit) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut remote = Remote::start_tracker();
        let clone = create_accepted_claim(&mut remote);
        if has_commit {
            clone.commit_sql(INCREMENT);
        }
        remote.upgrade_to(2);
        if is_retired {
            let client = remote.cluster.create_client("tracker");
            client.retire_version("main", anabranch_client::SchemaVersion(1), true).unwrap();
        }
        assert_fails(clone.try_sync(), ErrorCode::SchemaVersion);
        assert_eq!(clone.query(CLAIM_ROW_COUNTS), "1|1", "{is_retired}, {has_commit}");
        clone.migrate_from_remote();
        assert_eq!(clone.try_sync().is_err(), is_retired && has_commit);
        clone.sync();
        assert_eq!(clone.query(CLAIM_ROW_COUNTS), "1|1");
    }
}

#[test]
fn sync_settles_the_claim_of_a_clone_that_is_newer_than_its_remote() {
    let mut remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    clone.migrate_to(2);
    remote.cluster.stop_node(0);
    let options = Options { retry_timeout: Some(Duration::ZERO), ..remote.get_options() };
    assert_fails(remote.open_clone("clone", options).claim(CLAIM), ErrorCode::Unavailable);
    remote.cluster.start_node(0);
    assert!(clone.get_status().unwrap().claim_in_doubt.is_some());
    assert_fails(clone.try_sync(), ErrorCode::SchemaVersion);
    assert_eq!(clone.get_status().unwrap().claim_in_doubt, None);
    assert_eq!(clone.query(CLAIM_ROW_COUNTS), "0|0");
}

#[test]
fn merge_or_reset_that_brings_an_accepted_claim_applies_its_local_writes() {
    for is_reset in [false, true] {
        let mut remote = Remote::start_tracker();
        let clone = create_accepted_claim(&mut remote);
        clone.commit_sql(INCREMENT);
        if is_reset {
            clone.reset("HEAD~1", ResetMode::Hard).unwrap();
            assert_eq!(clone.query(CLAIM_ROW_COUNTS), "0|0");
            clone.reset("origin/main", ResetMode::Hard).unwrap();
        } else {
            clone.merge("origin/main", ConflictPolicy::Stop).unwrap();
        }
        assert_eq!(clone.query(CLAIM_ROW_COUNTS), "1|1");
        clone.sync();
        assert_eq!(clone.query(CLAIM_ROW_COUNTS), "1|1");
    }
}

#[test]
fn merge_into_a_log_without_the_parent_of_an_accepted_claim_applies_its_local_writes() {
    let mut remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    clone.commit_sql(INCREMENT);
    clone.sync();
    remote.cluster.stop_node(0);
    let options = Options { retry_timeout: Some(Duration::ZERO), ..remote.get_options() };
    let sql = format!("{CLAIM}; INSERT INTO leases VALUES ('a')");
    assert_fails(remote.open_clone("clone", options).claim(&sql), ErrorCode::Unavailable);
    remote.cluster.start_node(0);
    copy_directory(clone.get_directory(), &remote.get_path("copy"));
    remote.open_clone("copy", remote.get_options()).sync();
    clone.reset("HEAD~1", ResetMode::Hard).unwrap();
    assert_eq!(clone.query(CLAIM_ROW_COUNTS), "0|0");
    clone.merge("origin/main", ConflictPolicy::Stop).unwrap();
    assert_eq!(clone.query(CLAIM_ROW_COUNTS), "1|1");
    clone.sync();
    assert_eq!(clone.query(CLAIM_ROW_COUNTS), "1|1");
}
