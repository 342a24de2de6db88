//! A branch that started before a late commit gets that commit after its version is retired.

use anabranch_client::{ConflictPolicy, ErrorCode};

use super::{SELECT_NOTES, commit_note, publish_version, start_remote, try_retire};
use crate::support::{Remote, TestClone, assert_fails};

/// Returns a clone on the unpushed branch `task`, which lacks the note `late` of the retired version 1.
fn start_branch_before_late_commit() -> (Remote, TestClone, TestClone) {
    let (remote, admin) = start_remote();
    let late = remote.create_clone("late");
    commit_note(&late, "late");
    publish_version(&admin, 2);
    let worker = remote.create_clone("worker");
    worker.create_branch("task", None, true).unwrap();
    commit_note(&worker, "task");
    late.migrate_from_remote();
    late.sync();
    admin.sync();
    assert!(try_retire(&remote, false));
    (remote, admin, worker)
}

#[test]
fn a_branch_that_is_first_pushed_afterwards_starts_after_the_late_commit() {
    let (_remote, admin, worker) = start_branch_before_late_commit();
    worker.push(Default::default()).unwrap();
    worker.merge("origin/main", ConflictPolicy::Stop).unwrap();
    assert_eq!(worker.query(SELECT_NOTES), "late, task");
    worker.sync();
    admin.merge("origin/task", ConflictPolicy::Stop).unwrap();
    assert_eq!(admin.query(SELECT_NOTES), "late, task");
}

#[test]
fn the_merge_of_another_branch_waits_for_that_of_main() {
    let (_remote, admin, worker) = start_branch_before_late_commit();
    admin.create_branch("feature", None, true).unwrap();
    commit_note(&admin, "feature");
    admin.sync();
    for _ in 0..2 {
        assert_fails(
            worker.merge("origin/feature", ConflictPolicy::Stop),
            ErrorCode::SchemaVersion,
        );
    }
    worker.merge("origin/main", ConflictPolicy::Stop).unwrap();
    worker.merge("origin/feature", ConflictPolicy::Stop).unwrap();
    assert_eq!(worker.query(SELECT_NOTES), "feature, late, task");
}

#[test]
fn branch_refuses_a_revert_at_a_version_that_main_has_retired() {
    let (remote, admin) = start_remote();
    commit_note(&admin, "old");
    let id = admin.read_log(None).unwrap().next().unwrap().unwrap().id.to_string();
    publish_version(&admin, 2);
    admin.create_branch("task", None, true).unwrap();
    commit_note(&admin, "task");
    admin.sync();
    assert!(try_retire(&remote, false));
    let notes = admin.query(SELECT_NOTES);
    assert_fails(admin.revert(&id), ErrorCode::SchemaVersion);
    assert_eq!((admin.query(SELECT_NOTES), admin.count_unpushed()), (notes, 0));
    admin.commit_sql("DELETE FROM notes");
    admin.switch_branch("main").unwrap();
    admin.merge("task", ConflictPolicy::Stop).unwrap();
    admin.sync();
    assert_eq!(admin.query_at("origin/main", SELECT_NOTES), "");
}
