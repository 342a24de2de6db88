//! Recovering branches other than `main` after a restore.

use anabranch_client::{ConflictPolicy, ErrorCode, PushOptions, SchemaVersion};

use super::{COMMENT_COUNT, INCREMENT, RECOVER, back_up, push_long_history, restore_backup};
use crate::support::{Remote, SWITCH, assert_fails, format_event_insert};

#[test]
fn recovered_branch_keeps_the_rows_that_it_inherited() {
    let mut remote = Remote::start_tracker();
    let mut clone = remote.create_clone("clone");
    push_long_history(&clone, 1);
    back_up(&remote);
    clone.create_branch("task", None, true).unwrap();
    clone.commit_sql("INSERT INTO comments VALUES (0, 'a')");
    clone.sync();
    restore_backup(&mut remote, &mut [&mut clone]);
    assert_eq!(clone.push(RECOVER).unwrap().recovery_branch, None);
    clone.sync();
    assert_eq!(clone.query(COMMENT_COUNT), "271");
    assert_eq!(remote.create_clone("other").query_at("origin/task", COMMENT_COUNT), "271");
}

#[test]
fn branch_with_an_unknown_start_is_not_recovered_without_its_rows() {
    let mut remote = Remote::start_tracker();
    back_up(&remote);
    let author = remote.create_clone("author");
    author.create_branch("task", None, true).unwrap();
    push_long_history(&author, 1);
    let mut recent = remote.create_clone("recent");
    recent.create_branch("task", Some("origin/task"), true).unwrap();
    recent.sync();
    restore_backup(&mut remote, &mut [&mut recent]);
    assert_fails(recent.push(RECOVER), ErrorCode::HistoryMismatch);
    let status = remote.cluster.create_client("tracker").get_database_status().unwrap();
    assert_eq!((status.branches.len(), recent.query(COMMENT_COUNT).as_str()), (1, "270"));
}

#[test]
fn unpushed_branch_that_starts_at_a_lost_entry_can_be_pushed_and_merged() {
    let mut remote = Remote::start_tracker();
    back_up(&remote);
    let mut old = remote.create_clone("old");
    push_long_history(&old, 1);
    let mut recent = remote.create_clone("recent");
    for (clone, name) in [(&old, "first"), (&recent, "second")] {
        clone.create_branch(name, None, true).unwrap();
        clone.commit_sql(INCREMENT);
        clone.switch_branch("main").unwrap();
    }
    restore_backup(&mut remote, &mut [&mut old, &mut recent]);
    for clone in [&old, &recent] {
        clone.push(RECOVER).unwrap();
        clone.sync();
    }
    recent.merge("second", ConflictPolicy::Stop).unwrap();
    recent.sync();
    for (clone, name) in [(&old, "first"), (&recent, "second")] {
        clone.switch_branch(name).unwrap();
        assert_fails(clone.push(PushOptions::default()), ErrorCode::HistoryMismatch);
        clone.push(RECOVER).unwrap();
        clone.sync();
    }
    let other = remote.create_clone("other");
    for name in ["main", "origin/first", "origin/second"] {
        let query = "SELECT sum(view_count), (SELECT count(*) FROM comments) FROM issues";
        assert_eq!(other.query_at(name, query), "1|270", "{name}");
    }
}

#[test]
fn pushed_branch_is_not_deleted_while_the_restored_remote_lacks_its_commits() {
    let mut remote = Remote::start_tracker();
    let mut clone = remote.create_clone("clone");
    let push_increment = |name: &str| {
        clone.switch_branch(name).or_else(|_| clone.create_branch(name, None, true)).unwrap();
        clone.commit_sql(INCREMENT);
        clone.sync();
        clone.switch_branch("main").unwrap();
    };
    ["intact", "shortened"].into_iter().for_each(push_increment);
    back_up(&remote);
    ["shortened", "absent", "merged"].into_iter().for_each(push_increment);
    restore_backup(&mut remote, &mut [&mut clone]);
    clone.delete_branch("intact", false).unwrap();
    for name in ["shortened", "absent", "merged"] {
        assert_fails(clone.delete_branch(name, false), ErrorCode::Usage);
        if name == "merged" {
            clone.merge(name, ConflictPolicy::Stop).unwrap();
        } else {
            clone.switch_branch(name).unwrap();
            clone.push(RECOVER).unwrap();
            clone.switch_branch("main").unwrap();
        }
        clone.delete_branch(name, false).unwrap();
    }
}

#[test]
fn author_recovers_a_bulk_commit_of_a_branch_whose_log_it_has_downloaded() {
    let mut remote = Remote::start_tracker();
    back_up(&remote);
    let mut author = remote.create_clone("author");
    author.create_branch("task", None, true).unwrap();
    author.commit_sql(&format_event_insert(11_000));
    author.sync();
    restore_backup(&mut remote, &mut [&mut author]);
    assert_eq!(author.push(RECOVER).unwrap().recovery_branch, None);
    author.collect_garbage(false).unwrap();
    author.verify().unwrap();
    let other = remote.create_clone("other");
    assert_eq!(other.query_at("origin/task", "SELECT count(*) FROM events"), "11002");
}

#[test]
fn branch_is_not_deleted_unless_the_remote_confirms_its_commits() {
    let mut remote = Remote::start_tracker();
    let mut clone = remote.create_clone("clone");
    clone.create_branch("task", None, true).unwrap();
    clone.sync();
    back_up(&remote);
    clone.commit_sql("UPDATE issues SET title = 'lost'");
    clone.sync();
    clone.switch_branch("main").unwrap();
    let former_options = remote.get_options();
    restore_backup(&mut remote, &mut [&mut clone]);
    remote.open_clone("clone", former_options).delete_branch("task", false).unwrap_err();

    let other = remote.create_clone("other");
    other.create_branch("task", Some("origin/task"), true).unwrap();
    other.commit_sql("UPDATE issues SET title = 'restored'");
    other.sync();
    clone.switch_branch("task").unwrap();
    assert_fails(clone.push(RECOVER), ErrorCode::Conflict);
    clone.switch_branch("main").unwrap();
    assert_fails(clone.delete_branch("task", false), ErrorCode::Usage);
    assert_eq!(clone.query_at("task", "SELECT DISTINCT title FROM issues"), "lost");
}

#[test]
fn branch_that_another_clone_has_recovered_before_a_second_restore_is_recovered() {
    for has_pulled in [false, true] {
        let mut remote = Remote::start_tracker();
        back_up(&remote);
        let [mut first, mut second] = ["first", "second"].map(|name| remote.create_clone(name));
        for clone in [&first, &second] {
            clone.create_branch("task", None, true).unwrap();
            clone.commit_sql(INCREMENT);
            clone.push(PushOptions::default()).unwrap();
            if has_pulled {
                clone.sync();
            }
        }
        second.sync();
        restore_backup(&mut remote, &mut [&mut first]);
        first.push(RECOVER).unwrap();
        back_up(&remote);
        restore_backup(&mut remote, &mut [&mut second]);
        second.push(RECOVER).unwrap();
        assert_eq!(second.query_at("origin/task", "SELECT sum(view_count) FROM issues"), "2");
    }
}

#[test]
fn earlier_restore_does_not_count_as_the_start_of_a_recovered_branch() {
    let mut remote = Remote::start_tracker();
    let [mut first, mut second] = ["first", "second"].map(|name| remote.create_clone(name));
    first.create_branch("task", None, true).unwrap();
    first.commit_sql(INCREMENT);
    first.sync();
    second.switch_branch("task").unwrap();
    back_up(&remote);
    restore_backup(&mut remote, &mut [&mut first, &mut second]);
    first.commit_sql(INCREMENT);
    first.sync();
    std::fs::remove_dir_all(remote.get_path("backup")).unwrap();
    back_up(&remote);
    second.commit_sql(INCREMENT);
    second.push(PushOptions::default()).unwrap();
    restore_backup(&mut remote, &mut [&mut first, &mut second]);
    second.push(RECOVER).unwrap();
    first.sync();
    assert_eq!(first.query("SELECT sum(view_count) FROM issues"), "3");
}

#[test]
fn branch_that_is_recovered_after_a_retirement_gets_no_later_commit_of_main() {
    let mut remote = Remote::start_tracker();
    let mut late = remote.create_clone("late");
    late.commit_sql("UPDATE issues SET view_count = view_count + 10");
    remote.upgrade_to(2);
    back_up(&remote);
    let mut clone = remote.create_clone("clone");
    clone.create_branch("task", None, true).unwrap();
    clone.commit_sql(INCREMENT);
    clone.sync();
    restore_backup(&mut remote, &mut [&mut clone, &mut late]);
    late.migrate_to(2);
    late.sync();
    remote.cluster.create_client("tracker").retire_version("main", SchemaVersion(1), true).unwrap();
    clone.push(RECOVER).unwrap();
    clone.sync();
    assert_eq!(clone.query("SELECT sum(view_count) FROM issues"), "1");
}

#[test]
fn unpulled_branch_without_a_commit_in_the_backup_is_recovered_in_place_only_if_it_is_the_same() {
    let query = "SELECT sum(view_count), (SELECT count(*) FROM events) FROM issues";
    for (is_same_branch, has_commit_of_main) in [(false, false), (true, false), (false, true)] {
        let mut remote = Remote::start_tracker();
        let [other, mut clone] = ["other", "clone"].map(|name| remote.create_clone(name));
        if has_commit_of_main {
            clone.commit_sql("UPDATE issues SET title = 'inherited'");
            clone.push(PushOptions::default()).unwrap();
            other.sync();
        }
        other.create_branch("task", None, true).unwrap();
        other.commit_sql("DELETE FROM events");
        other.sync();
        back_up(&remote);
        if !is_same_branch {
            remote.cluster.create_client("tracker").delete_branch("task").unwrap();
        }
        clone.create_branch("task", None, true).unwrap();
        for _ in 0..2 {
            clone.commit_sql(INCREMENT);
            clone.push(PushOptions::default()).unwrap();
        }
        restore_backup(&mut remote, &mut [&mut clone]);
        if is_same_branch {
            clone.push(RECOVER).unwrap();
            assert_eq!(clone.query_at("origin/task", query), "2|0");
            continue;
        }
        assert_fails(clone.push(RECOVER), ErrorCode::Usage);
        clone.create_branch("renamed", None, true).unwrap();
        clone.push(RECOVER).unwrap();
        assert_eq!(clone.query_at("origin/renamed", query), "2|2");
        assert_eq!(clone.query_at("origin/task", query), "0|0");
    }
}

#[test]
fn unpulled_branch_is_recovered_in_place_if_the_backup_has_its_first_commit() {
    let mut remote = Remote::start_tracker();
    let mut clone = remote.create_clone("clone");
    clone.create_branch("task", None, true).unwrap();
    // The first entry of the branch has no commit.
    clone.migrate_to(2);
    for index in 0..3 {
        clone.commit_sql(INCREMENT);
        clone.push(SWITCH).unwrap();
        if index == 0 {
            back_up(&remote);
        }
    }
    restore_backup(&mut remote, &mut [&mut clone]);
    clone.push(RECOVER).unwrap();
    assert_eq!(clone.query_at("origin/task", "SELECT sum(view_count) FROM issues"), "3");
}
