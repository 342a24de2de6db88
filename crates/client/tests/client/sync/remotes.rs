//! A clone exchanges commits only with the database that the user means.

use anabranch_client::{ConflictPolicy, ErrorCode, PushOptions, ResetMode};

use crate::support::{Remote, TestClone, assert_fails};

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
