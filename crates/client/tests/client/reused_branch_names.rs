//! A backup can hold a deleted branch whose name a lost branch has reused.

use anabranch_client::{CloneRequest, ConflictPolicy, ErrorCode, PushOptions};

use crate::backups::{RECOVER, back_up, push_long_history, restore_backup};
use crate::support::{Remote, TestClone, assert_fails};

const INCREMENT: &str = "UPDATE issues SET view_count = view_count + 1 WHERE id = 'a'";

/// Restores the backup. `clone` must recover its branch `task` only after the remote's is deleted.
#[track_caller]
fn assert_recovery_needs_free_name(remote: &mut Remote, clone: &mut TestClone, expected: &str) {
    restore_backup(remote, &mut [clone]);
    assert_fails(clone.push(RECOVER), ErrorCode::Usage);
    remote.cluster.create_client("tracker").delete_branch("task").unwrap();
    clone.push(RECOVER).unwrap();
    let query = "SELECT sum(view_count), (SELECT count(*) FROM events) FROM issues";
    assert_eq!(clone.query_at("origin/task", query), expected);
}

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
    assert_recovery_needs_free_name(&mut remote, &mut clone, "2|2");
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
    assert_recovery_needs_free_name(&mut remote, &mut clone, "2|2");
}

#[test]
fn clone_with_a_short_log_does_not_recover_into_or_fork_from_a_deleted_branch() {
    let mut remote = Remote::start_tracker();
    let [discarded, author] = ["discarded", "author"].map(|name| remote.create_clone(name));
    discarded.create_branch("task", None, true).unwrap();
    discarded.commit_sql("DELETE FROM events");
    discarded.sync();
    back_up(&remote);
    remote.cluster.create_client("tracker").delete_branch("task").unwrap();
    author.create_branch("task", None, true).unwrap();
    push_long_history(&author, 1);
    let request = CloneRequest { branch: Some("task"), ..CloneRequest::default() };
    let (mut cloned, mut switched) =
        (remote.create_clone_with("cloned", request), remote.create_clone("switched"));
    switched.switch_branch("task").unwrap();
    restore_backup(&mut remote, &mut [&mut cloned, &mut switched]);
    for clone in [&cloned, &switched] {
        assert_fails(clone.push(RECOVER), ErrorCode::Usage);
        clone.create_branch("renamed", None, true).unwrap();
        assert_fails(clone.push(RECOVER), ErrorCode::HistoryMismatch);
        assert_eq!(clone.query("SELECT count(*) FROM events"), "2");
        assert_eq!(clone.query_at("origin/task", "SELECT count(*) FROM comments"), "0");
    }
}

#[test]
fn recovered_branch_keeps_its_id_and_a_branch_from_after_the_restore_has_another() {
    for is_name_taken in [false, true] {
        let mut remote = Remote::start_tracker();
        back_up(&remote);
        let mut clones = ["first", "second"].map(|name| remote.create_clone(name));
        for clone in &clones {
            clone.create_branch("task", None, true).unwrap();
            clone.commit_sql(INCREMENT);
            clone.push(PushOptions::default()).unwrap();
        }
        restore_backup(&mut remote, &mut clones.each_mut());
        let other = remote.create_clone("other");
        if is_name_taken {
            other.create_branch("task", None, true).unwrap();
            other.commit_sql("DELETE FROM events");
            other.sync();
            assert_fails(clones[0].push(RECOVER), ErrorCode::Usage);
            remote.cluster.create_client("tracker").delete_branch("task").unwrap();
        }
        clones.iter().for_each(|clone| _ = clone.push(RECOVER).unwrap());
        let query = "SELECT sum(view_count), (SELECT count(*) FROM events) FROM issues";
        assert_eq!(clones[0].query_at("origin/task", query), "2|2");
    }
}

#[test]
fn clone_that_continues_on_a_recreated_branch_takes_its_id() {
    let mut remote = Remote::start_tracker();
    let [discarded, mut clone] = ["discarded", "clone"].map(|name| remote.create_clone(name));
    for clone in [&discarded, &clone] {
        clone.create_branch("task", None, true).unwrap();
        clone.sync();
    }
    discarded.commit_sql("DELETE FROM events");
    discarded.sync();
    back_up(&remote);
    remote.cluster.create_client("tracker").delete_branch("task").unwrap();
    let creator = remote.create_clone("creator");
    creator.create_branch("task", None, true).unwrap();
    creator.sync();
    clone.commit_sql(INCREMENT);
    clone.sync();
    restore_backup(&mut remote, &mut [&mut clone]);
    assert_fails(clone.push(RECOVER), ErrorCode::Usage);
}

#[test]
fn lost_branch_is_not_merged_with_a_deleted_one_that_has_its_name_in_the_backup() {
    for (name, has_pulled) in
        [("task", true), ("task", false), ("renamed", true), ("renamed", false)]
    {
        let mut remote = Remote::start_tracker();
        let [discarded, mut clone] = ["discarded", "clone"].map(|name| remote.create_clone(name));
        discarded.create_branch("task", None, true).unwrap();
        discarded.commit_sql("DELETE FROM events");
        discarded.sync();
        back_up(&remote);
        remote.cluster.create_client("tracker").delete_branch("task").unwrap();
        clone.create_branch("task", None, true).unwrap();
        clone.commit_sql(INCREMENT);
        clone.push(PushOptions::default()).unwrap();
        if has_pulled {
            clone.sync();
        }
        restore_backup(&mut remote, &mut [&mut clone]);
        assert_fails(clone.push(RECOVER), ErrorCode::Usage);
        match name {
            "task" => remote.cluster.create_client("tracker").delete_branch(name).unwrap(),
            _ => clone.create_branch(name, None, true).unwrap(),
        }
        clone.push(RECOVER).unwrap();
        let query = "SELECT sum(view_count), (SELECT count(*) FROM events) FROM issues";
        assert_eq!(remote.create_clone("other").query_at(&format!("origin/{name}"), query), "1|2");
    }
}

#[test]
fn lost_branch_is_not_merged_with_a_deleted_one_that_started_from_the_same_branch() {
    let mut remote = Remote::start_tracker();
    let [discarded, mut clone] = ["discarded", "clone"].map(|name| remote.create_clone(name));
    for clone in [&discarded, &clone] {
        clone.create_branch("release", None, true).unwrap();
        clone.commit_sql(INCREMENT);
        clone.sync();
        clone.create_branch("task", None, true).unwrap();
    }
    discarded.commit_sql("DELETE FROM events");
    discarded.sync();
    back_up(&remote);
    remote.cluster.create_client("tracker").delete_branch("task").unwrap();
    clone.commit_sql(INCREMENT);
    clone.sync();
    assert_recovery_needs_free_name(&mut remote, &mut clone, "3|2");
}
