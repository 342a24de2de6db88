//! A clone exchanges commits only with the database that the user means.

use anabranch_client::{ConflictPolicy, ErrorCode, PushOptions, ResetMode, SchemaVersion};

use crate::support::{INCREMENT, Remote, SWITCH, TestClone, assert_fails, copy_directory};

/// Creates the database `name` with the tracker's schema and one issue, and returns its clone.
fn create_unrelated_database(remote: &Remote, name: &str) -> TestClone {
    let clone = remote.init("unrelated");
    clone.migrate_to(1);
    clone.commit_sql("INSERT INTO issues (id) VALUES ('unrelated')");
    clone.add_remote("origin", &remote.cluster.get_url(name).to_string()).unwrap();
    clone.push(PushOptions::default()).unwrap();
    clone
}

#[test]
fn revision_of_a_recreated_database_is_refused() {
    let remote = Remote::start_tracker();
    let (clone, client) = (remote.create_clone("clone"), remote.cluster.create_client("tracker"));
    client.delete_database(client.get_database_status().unwrap().id).unwrap();
    create_unrelated_database(&remote, "tracker");
    assert_fails(clone.read_snapshot(Some("origin/main")), ErrorCode::HistoryMismatch);
    assert_fails(clone.merge("origin/main", ConflictPolicy::Stop), ErrorCode::HistoryMismatch);
    assert_fails(clone.reset("origin/main", ResetMode::Hard), ErrorCode::HistoryMismatch);
    assert_eq!(clone.query("SELECT id FROM issues"), "a, b");
}

#[test]
fn pushed_branch_of_a_recreated_database_is_not_deleted() {
    let remote = Remote::start_tracker();
    let (clone, client) = (remote.create_clone("clone"), remote.cluster.create_client("tracker"));
    clone.create_branch("task", None, true).unwrap();
    clone.commit_sql(INCREMENT);
    clone.sync();
    clone.switch_branch("main").unwrap();
    client.delete_database(client.get_database_status().unwrap().id).unwrap();
    create_unrelated_database(&remote, "tracker");
    assert_fails(clone.delete_branch("task", false), ErrorCode::Usage);
}

#[test]
fn last_copy_of_a_deleted_remote_branch_is_not_deleted() {
    let remote = Remote::start_tracker();
    let [clone, other] = ["clone", "other"].map(|name| remote.create_clone(name));
    clone.create_branch("task", None, true).unwrap();
    clone.commit_sql(INCREMENT);
    clone.sync();
    clone.create_branch("copy", None, false).unwrap();
    clone.switch_branch("main").unwrap();
    other.merge("origin/task", ConflictPolicy::Stop).unwrap();
    remote.cluster.create_client("tracker").delete_branch("task").unwrap();
    clone.delete_branch("copy", false).unwrap();
    assert_fails(clone.delete_branch("task", false), ErrorCode::Usage);
    other.sync();
    clone.try_pull().unwrap();
    clone.delete_branch("task", false).unwrap();
}

fn push_to(
    clone: &TestClone,
    remote: &str,
) -> anabranch_client::Result<anabranch_client::SyncReport> {
    clone.push(PushOptions { remote: Some(remote), ..PushOptions::default() })
}

#[test]
fn naming_a_remote_does_not_change_the_default() {
    let remote = Remote::start_tracker();
    let (clone, reader) = (remote.create_clone("clone"), remote.create_clone("reader"));
    clone.add_remote("mirror", &remote.cluster.get_url("mirror").to_string()).unwrap();
    clone.commit_sql(INCREMENT);
    push_to(&clone, "mirror").unwrap();
    assert_eq!(clone.count_unpushed(), 1);
    clone.sync();
    reader.sync();
    assert_eq!(reader.query("SELECT view_count FROM issues"), "1, 1");

    clone.repository.sync(Some("mirror"), ConflictPolicy::Stop).unwrap();
    clone.commit_sql(INCREMENT);
    clone.sync();
    reader.sync();
    assert_eq!(reader.query("SELECT view_count FROM issues"), "2, 2");
}

#[test]
fn first_remote_is_the_default_of_a_clone_without_origin() {
    let remote = Remote::start_tracker();
    let clone = remote.init("clone");
    clone.migrate_to(1);
    clone.add_remote("production", &remote.get_url()).unwrap();
    clone.sync();
    clone.add_remote("mirror", &remote.cluster.get_url("mirror").to_string()).unwrap();
    clone.repository.sync(Some("mirror"), ConflictPolicy::Stop).unwrap();
    clone.commit_sql(INCREMENT);
    clone.sync();
    assert_eq!(remote.create_clone("reader").query("SELECT view_count FROM issues"), "1, 1");
}

#[test]
fn clone_of_an_unrelated_database_exchanges_no_commit() {
    let remote = Remote::start_tracker();
    let clone = create_unrelated_database(&remote, "staging");
    clone.add_remote("production", &remote.get_url()).unwrap();
    assert_fails(push_to(&clone, "production"), ErrorCode::HistoryMismatch);
    assert_fails(clone.pull(Some("production"), ConflictPolicy::Stop), ErrorCode::HistoryMismatch);
    assert_fails(clone.merge("production/main", ConflictPolicy::Stop), ErrorCode::HistoryMismatch);
    clone.create_branch("topic", None, true).unwrap();
    assert_fails(push_to(&clone, "production"), ErrorCode::HistoryMismatch);
    assert_eq!(clone.query("SELECT id FROM issues"), "unrelated");
    let status = remote.cluster.create_client("tracker").get_database_status().unwrap();
    assert_eq!(Vec::from_iter(status.branches.iter().map(|it| it.commit_count)), [1]);
}

#[test]
fn history_is_readable_after_a_sync_that_an_older_remote_branch_has_refused() {
    let remote = Remote::start_tracker();
    let (clone, other) = (remote.create_clone("clone"), remote.create_clone("other"));
    other.create_branch("task", None, true).unwrap();
    other.commit_sql("INSERT INTO issues (id) VALUES ('task')");
    other.sync();
    clone.commit_sql("INSERT INTO issues (id) VALUES ('main')");
    clone.sync();
    remote.upgrade_to(2);
    clone.migrate_from_remote();
    clone.sync();
    clone.create_branch("task", None, true).unwrap();
    assert_fails(clone.try_sync(), ErrorCode::SchemaVersion);
    assert_eq!(clone.query_at("HEAD~1", "SELECT id FROM issues"), "a, b");
    clone.merge("origin/task", ConflictPolicy::Stop).unwrap();
    clone.push(crate::support::SWITCH).unwrap();
    other.migrate_from_remote();
    other.sync();
    assert_eq!(other.query("SELECT id FROM issues"), "a, b, main, task");
}

#[test]
fn older_clone_keeps_the_rows_of_a_commit_that_a_copy_delivered_after_the_upgrade() {
    let remote = Remote::start_tracker();
    let original = remote.create_clone("original");
    original.commit_sql(INCREMENT);
    copy_directory(original.get_directory(), &remote.get_path("copy"));
    let copy = remote.open_clone("copy", remote.get_options());
    remote.upgrade_to(2);
    original.migrate_from_remote();
    original.sync();
    copy.create_branch("topic", None, false).unwrap();
    assert_fails(copy.try_sync(), ErrorCode::SchemaVersion);
    assert_eq!(copy.query("SELECT view_count FROM issues"), "1, 1");
}

#[test]
fn stale_leader_at_an_unlisted_address_is_dropped() {
    let (remote, other) = (Remote::start_tracker(), Remote::start_tracker());
    let leader_hint = Some(other.cluster.get_url("tracker").get_addresses()[0].clone());
    let options = anabranch_protocol::ClientOptions { leader_hint, ..Default::default() };
    let (url, credentials) = (remote.cluster.get_url("tracker"), remote.cluster.get_credentials());
    let client = anabranch_protocol::RemoteClient::new(url, &credentials, options).unwrap();
    client.settle_commits("main", Default::default(), 0, &[]).unwrap();
}

#[test]
fn retirement_waits_for_a_late_commit_that_only_a_second_remote_has() {
    let remote = Remote::start_tracker();
    let (clone, client) = (remote.create_clone("clone"), remote.cluster.create_client("tracker"));
    clone.commit_sql(INCREMENT);
    let publisher = remote.open_clone("founder", remote.get_options());
    publisher.migrate_to(2);
    publisher.push(SWITCH).unwrap();
    publisher.sync();
    clone.migrate_to(2);
    clone.add_remote("mirror", &remote.cluster.get_url("mirror").to_string()).unwrap();
    push_to(&clone, "mirror").unwrap();
    clone.pull(Some("mirror"), ConflictPolicy::Stop).unwrap();
    clone.try_pull().unwrap();
    let error = client.retire_version("main", SchemaVersion(1), false).unwrap_err();
    assert!(error.to_string().contains("[\"clone\"]"), "{error}");
    clone.pull(Some("mirror"), ConflictPolicy::Stop).unwrap();
    clone.sync();
    client.retire_version("main", SchemaVersion(1), false).unwrap();
    assert_eq!(remote.create_clone("other").query("SELECT view_count FROM issues"), "1, 1");
}

#[test]
fn retirement_waits_for_a_late_commit_that_a_saved_branch_has_synced_to_a_second_remote() {
    let remote = Remote::start_tracker();
    let (clone, client) = (remote.create_clone("clone"), remote.cluster.create_client("tracker"));
    clone.commit_sql(INCREMENT);
    let publisher = remote.open_clone("founder", remote.get_options());
    publisher.migrate_to(2);
    publisher.push(SWITCH).unwrap();
    publisher.sync();
    publisher.create_branch("task", None, true).unwrap();
    publisher.sync();
    clone.migrate_from_remote();
    clone.add_remote("mirror", &remote.cluster.get_url("mirror").to_string()).unwrap();
    clone.repository.sync(Some("mirror"), ConflictPolicy::Stop).unwrap();
    clone.switch_branch("task").unwrap();
    clone.try_pull().unwrap();
    let error = client.retire_version("main", SchemaVersion(1), false).unwrap_err();
    assert!(error.to_string().contains("[\"clone\"]"), "{error}");
    clone.switch_branch("main").unwrap();
    clone.sync();
    client.retire_version("main", SchemaVersion(1), false).unwrap();
    assert_eq!(remote.create_clone("other").query("SELECT view_count FROM issues"), "1, 1");
}
