//! Each commit that a forced retirement takes off a branch is named, and its rows can be shown.

use anabranch_client::{CloneRequest, CommitId, Error, SchemaVersion, VersionError};
use anabranch_protocol::DEFAULT_BRANCH;

use super::{EDIT_REKEYED_TABLE, SELECT_NOTES, publish_version, start_remote, try_retire};
use crate::support::TestClone;

#[track_caller]
fn list_reported_commits<T: std::fmt::Debug>(result: anabranch_client::Result<T>) -> Vec<CommitId> {
    match result {
        Err(Error::SchemaVersion(VersionError::Undeliverable { commits, .. })) => commits,
        other => panic!("no commit is reported: {other:?}"),
    }
}

fn insert_note(clone: &TestClone, id: &str) -> CommitId {
    clone.commit_sql(&format!("INSERT INTO notes (id) VALUES ('{id}')"))
}

#[test]
fn a_second_retirement_names_the_commit_that_the_first_left_deliverable() {
    let (remote, admin) = start_remote();
    let clone = remote.create_clone("clone");
    let first_id = insert_note(&clone, "first");
    publish_version(&admin, 2);
    clone.migrate_from_remote();
    let second_id = insert_note(&clone, "second");
    assert!(try_retire(&remote, true));
    assert_eq!(list_reported_commits(clone.try_pull()), [first_id]);

    publish_version(&admin, 3);
    let client = remote.cluster.create_client("tracker");
    client.retire_version(DEFAULT_BRANCH, SchemaVersion(2), true).unwrap();
    clone.migrate_from_remote();
    assert_eq!(list_reported_commits(clone.try_sync()), [second_id]);
    clone.sync();
    assert_eq!(clone.query(SELECT_NOTES), "");
    assert_eq!(clone.query_at("retired-version-2", SELECT_NOTES), "second");
}

#[test]
fn show_lists_the_undeliverable_rows_that_were_uncommitted_during_the_migration() {
    let (remote, admin) = start_remote();
    let clone = remote.create_clone("clone");
    publish_version(&admin, 2);
    clone.run_sql(EDIT_REKEYED_TABLE);
    clone.migrate_from_remote();
    clone.commit("Edit").unwrap();
    assert!(try_retire(&remote, true));
    let [id] = list_reported_commits(clone.try_sync())[..] else { panic!("not one commit") };
    for _ in 0..2 {
        let mut rows = Vec::new();
        let visit = &mut |row| {
            rows.push(format!("{row:?}"));
            Ok(())
        };
        clone.show(&id.to_string(), visit).unwrap();
        assert!(rows.len() == 1 && rows[0].contains("edited"), "{rows:?}");
        clone.sync();
    }
}

#[test]
fn the_branch_of_a_lazy_clone_has_the_rows_of_its_undeliverable_commits() {
    let (remote, admin) = start_remote();
    let request = CloneRequest { is_lazy: true, ..CloneRequest::default() };
    let clone = remote.create_clone_with("clone", request);
    let id = insert_note(&clone, "committed");
    clone.run_sql("INSERT INTO notes (id) VALUES ('uncommitted')");
    publish_version(&admin, 2);
    assert!(try_retire(&remote, true));
    let migrate = || clone.migrate(anabranch_client::MigrationSource::Remote, None);
    let reported = list_reported_commits(migrate());
    assert_eq!((reported.len(), reported[0]), (2, id));
    assert_eq!(migrate().unwrap().schema_version, SchemaVersion(2));
    insert_note(&clone, "later");
    clone.sync();
    assert_eq!(remote.create_clone("reader").query(SELECT_NOTES), "later");
    assert_eq!(clone.query_at("retired-version-1", SELECT_NOTES), "committed, uncommitted");
    for (id, expected) in std::iter::zip(reported, ["\"committed", "uncommitted"]) {
        let mut rows = Vec::new();
        let visit = &mut |row| {
            rows.push(format!("{row:?}"));
            Ok(())
        };
        clone.show(&id.to_string(), visit).unwrap();
        assert!(rows.len() == 1 && rows[0].contains(expected), "{rows:?}");
    }
}
