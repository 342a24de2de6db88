//! A backup can hold a deleted branch whose name a lost branch has reused.

use anabranch_client::{ConflictPolicy, ErrorCode, PushOptions};

use crate::backups::{RECOVER, back_up, restore_backup};
use crate::support::{Remote, assert_fails};

const INCREMENT: &str = "UPDATE issues SET view_count = view_count + 1 WHERE id = 'a'";

/// Both branches named `task` inherit a commit of `release`, which the backup lacks.
fn check_branch_of_deleted_source(is_source_deleted_first: bool, has_pulled: bool) {
    let mut remote = Remote::start_tracker();
    let [discarded, mut clone] = ["discarded", "clone"].map(|name| remote.create_clone(name));
    let client = remote.cluster.create_client("tracker");
    clone.create_branch("release", None, true).unwrap();
    clone.commit_sql(INCREMENT);
    clone.sync();
    clone.create_branch("task", None, true).unwrap();
    discarded.create_branch("task", Some("origin/release"), true).unwrap();
    discarded.commit_sql("DELETE FROM events");
    if !is_source_deleted_first {
        discarded.sync();
    }
    client.delete_branch("release").unwrap();
    discarded.sync();
    back_up(&remote);
    client.delete_branch("task").unwrap();
    clone.commit_sql(INCREMENT);
    clone.push(PushOptions::default()).unwrap();
    if has_pulled {
        clone.sync();
    }
    restore_backup(&mut remote, &mut [&mut clone]);
    assert_fails(clone.push(RECOVER), ErrorCode::Usage);
    remote.cluster.create_client("tracker").delete_branch("task").unwrap();
    clone.push(RECOVER).unwrap();
    let query = "SELECT sum(view_count), (SELECT count(*) FROM events) FROM issues";
    assert_eq!(clone.query_at("origin/task", query), "2|2");
}

#[test]
fn lost_branch_is_not_merged_with_a_deleted_one_that_was_forked_from_its_deleted_source() {
    check_branch_of_deleted_source(false, true);
}

#[test]
fn unpulled_branch_is_not_merged_with_a_deleted_one_that_was_forked_from_its_deleted_source() {
    check_branch_of_deleted_source(false, false);
}

#[test]
fn lost_branch_is_not_merged_with_a_deleted_one_that_has_copied_its_deleted_source() {
    check_branch_of_deleted_source(true, true);
}

#[test]
fn unpulled_branch_is_not_merged_with_a_deleted_one_that_has_copied_its_deleted_source() {
    check_branch_of_deleted_source(true, false);
}

#[test]
fn lost_branch_is_not_merged_with_a_deleted_one_that_has_merged_the_same_commit_of_main() {
    let mut remote = Remote::start_tracker();
    let [discarded, mut clone, author] =
        ["discarded", "clone", "author"].map(|name| remote.create_clone(name));
    author.commit_sql(INCREMENT);
    author.sync();
    for clone in [&discarded, &clone] {
        clone.create_branch("task", None, true).unwrap();
        clone.merge("origin/main", ConflictPolicy::Stop).unwrap();
    }
    discarded.commit_sql("DELETE FROM events");
    discarded.sync();
    back_up(&remote);
    remote.cluster.create_client("tracker").delete_branch("task").unwrap();
    clone.commit_sql(INCREMENT);
    clone.sync();
    restore_backup(&mut remote, &mut [&mut clone]);
    assert_fails(clone.push(RECOVER), ErrorCode::Usage);
    remote.cluster.create_client("tracker").delete_branch("task").unwrap();
    clone.push(RECOVER).unwrap();
    let query = "SELECT sum(view_count), (SELECT count(*) FROM events) FROM issues";
    assert_eq!(clone.query_at("origin/task", query), "2|2");
}
