//! Recovery by clones whose logs do not reach back to the backup.

use anabranch_client::{ConflictPolicy, ErrorCode, PushOptions, Side};
use anabranch_server::{back_up_database, restore_database};

use super::{
    COMMENT_COUNT, INCREMENT, RECOVER, back_up, lose_more_than_a_new_clone_holds,
    push_long_history, restore_backup,
};
use crate::support::{
    Remote, SWITCH, TestClone, assert_converged, assert_fails, format_event_insert,
};

#[test]
fn clone_with_a_short_log_recovers_its_commits_and_none_applies_twice() {
    const COUNTS: &str = "SELECT view_count, (SELECT count(*) FROM comments) FROM issues LIMIT 1";
    let format_sql = |number| format!("{INCREMENT}; INSERT INTO comments VALUES ({number}, 'a')");
    for is_recent_first in [true, false] {
        let (remote, old, recent) = lose_more_than_a_new_clone_holds(is_recent_first, format_sql);
        let other = remote.create_clone("other");
        other.commit_sql(INCREMENT);
        other.sync();
        recent.commit_sql(INCREMENT);
        assert_fails(recent.try_sync(), ErrorCode::HistoryMismatch);
        if is_recent_first {
            let branch = recent.push(RECOVER).unwrap().recovery_branch.unwrap();
            assert_converged(&remote, &[&recent, &other]);
            assert_eq!(recent.query(COUNTS), "259|256");
            assert_eq!(recent.query_at(&branch, COUNTS), "302|300");
            assert_fails(recent.delete_branch(&branch, false), ErrorCode::Usage);
        }
        old.push(RECOVER).unwrap();
        assert_eq!(recent.push(RECOVER).unwrap().recovery_branch, None);
        assert_converged(&remote, &[&old, &recent, &other]);
        assert_eq!(recent.query(COUNTS), "303|300");
    }
}

#[test]
fn merging_the_recovery_branch_repeats_no_increment() {
    let (remote, old, recent) = lose_more_than_a_new_clone_holds(false, |_| INCREMENT.to_owned());
    recent.commit_sql(INCREMENT);
    recent.run_sql(INCREMENT);
    let branch = recent.push(RECOVER).unwrap().recovery_branch.unwrap();
    recent.commit("Count").unwrap();
    assert_fails(recent.merge(&branch, ConflictPolicy::Stop), ErrorCode::Usage);
    recent.sync();
    old.push(RECOVER).unwrap();
    assert_converged(&remote, &[&old, &recent]);
    assert_eq!(old.query("SELECT view_count FROM issues LIMIT 1"), "303");
}

#[test]
fn grafted_commits_supersede_the_backup_and_conflict_with_writes_after_the_restore() {
    let format_sql = |number| format!("UPDATE issues SET title = 'title {number}'");
    let (remote, old, recent) = lose_more_than_a_new_clone_holds(false, format_sql);
    let other = remote.create_clone("other");
    other.commit_sql("UPDATE issues SET title = 'restored' WHERE id = 'b'");
    other.sync();
    assert_fails(recent.push(RECOVER), ErrorCode::Conflict);
    assert_eq!(recent.list_conflicts().unwrap().len(), 1);
    let keep_theirs = ConflictPolicy::Choose(Side::Theirs);
    recent.repository.sync(None, keep_theirs).unwrap();
    assert_fails(old.push(RECOVER), ErrorCode::Conflict);
    old.repository.sync(None, keep_theirs).unwrap();
    assert_converged(&remote, &[&old, &recent, &other]);
    assert_eq!(other.query("SELECT title, view_count FROM issues"), "title 300|1, restored|0");
}

#[test]
fn lowered_maximum_does_not_return_when_a_short_log_is_recovered() {
    let schema =
        "CREATE TABLE jobs (id TEXT PRIMARY KEY, priority INTEGER MERGE MAX, step INTEGER)";
    let rows_sql = "INSERT INTO jobs VALUES ('a', 0, 0), ('b', 100, 0), ('c', 0, 0)";
    for is_recent_first in [true, false] {
        let mut remote = Remote::start(&[schema], rows_sql);
        let client = remote.cluster.create_client("tracker");
        back_up_database(&client, &remote.get_path("backup"), &|_| {}).unwrap();
        let push_priority = |clone: &TestClone, id: &str, priority: u32| {
            clone.commit_sql(&format!("UPDATE jobs SET priority = {priority} WHERE id = '{id}'"));
            clone.sync();
        };
        let mut old = remote.create_clone("old");
        for (id, priority) in [("a", 100), ("b", 5), ("c", 1)] {
            push_priority(&old, id, priority);
        }
        let lost = remote.create_clone("lost");
        for step in 1..=300 {
            lost.commit_sql(&format!("UPDATE jobs SET step = {step} WHERE id = 'c'"));
            lost.sync();
        }
        remote.shares_store = false;
        let mut recent = remote.create_clone("recent");
        for (id, priority) in [("a", 5), ("b", 6), ("c", 2)] {
            push_priority(&recent, id, priority);
        }
        restore_backup(&mut remote, &mut [&mut old, &mut recent]);

        let (first, second, newer_side, expected) = match is_recent_first {
            true => (&recent, &old, Side::Theirs, "5, 6, 2"),
            false => (&old, &recent, Side::Ours, "100, 5, 1"),
        };
        first.push(RECOVER).unwrap();
        assert_eq!(remote.create_clone("observer").query("SELECT priority FROM jobs"), expected);
        assert_fails(second.push(RECOVER), ErrorCode::Conflict);
        assert_eq!(second.list_conflicts().unwrap().len(), 1);
        second.resolve(newer_side, None, &[]).unwrap();
        assert_converged(&remote, &[&old, &recent]);
        assert_eq!(old.query("SELECT priority FROM jobs"), "5, 6, 2");
    }
}

#[test]
fn branch_that_is_recovered_after_a_graft_of_its_source_saves_its_rows() {
    let mut remote = Remote::start_tracker();
    back_up(&remote);
    push_long_history(&remote.create_clone("author"), 1);
    let mut recent = remote.create_clone("recent");
    recent.create_branch("task", None, true).unwrap();
    recent.commit_sql("INSERT INTO comments VALUES (0, 'a')");
    recent.sync();
    recent.switch_branch("main").unwrap();
    restore_backup(&mut remote, &mut [&mut recent]);
    recent.push(RECOVER).unwrap();
    recent.switch_branch("task").unwrap();
    let branch = recent.push(RECOVER).unwrap().recovery_branch.unwrap();
    assert_eq!(recent.query_at(&branch, COMMENT_COUNT), "271");
}

#[test]
fn second_clone_with_a_short_log_keeps_the_rows_that_the_remote_still_lacks() {
    let mut remote = Remote::start_tracker();
    back_up(&remote);
    let mut author = remote.create_clone("author");
    push_long_history(&author, 1);
    remote.shares_store = false;
    let mut older = remote.create_clone("older");
    author.commit_sql("INSERT INTO comments VALUES (0, 'a')");
    author.sync();
    let [mut newer, mut last] = ["newer", "last"].map(|name| remote.create_clone(name));
    restore_backup(&mut remote, &mut [&mut author, &mut older, &mut newer, &mut last]);
    older.push(RECOVER).unwrap();
    let branch = newer.push(RECOVER).unwrap().recovery_branch.unwrap();
    newer.sync();
    assert_eq!(newer.query_at(&branch, COMMENT_COUNT), "271");
    assert_fails(newer.merge(&branch, ConflictPolicy::Stop), ErrorCode::Usage);

    author.push(RECOVER).unwrap();
    assert_eq!(last.push(RECOVER).unwrap().recovery_branch, None);
    assert_converged(&remote, &[&author, &older, &newer, &last]);
    newer.merge(&branch, ConflictPolicy::Stop).unwrap();
    assert_eq!(newer.query(COMMENT_COUNT), "271");
}

#[test]
fn older_clone_does_not_sync_past_a_partial_recovery() {
    let format_sql = |number| format!("INSERT INTO comments VALUES ({number}, 'a')");
    let (remote, old, recent) = lose_more_than_a_new_clone_holds(false, format_sql);
    recent.push(RECOVER).unwrap();
    old.commit_sql("INSERT INTO comments VALUES (0, 'a')");
    assert_fails(old.push(PushOptions::default()), ErrorCode::HistoryMismatch);
    assert_fails(old.try_sync(), ErrorCode::HistoryMismatch);
    old.push(RECOVER).unwrap();
    assert_converged(&remote, &[&old, &recent]);
    assert_eq!(recent.query(COMMENT_COUNT), "301");
}

#[test]
fn clone_that_can_push_no_lost_entry_continues_with_the_remote() {
    for is_old_first in [true, false] {
        let mut remote = Remote::start_tracker();
        back_up(&remote);
        let mut old = remote.create_clone("old");
        push_long_history(&old, 1);
        old.commit_sql(&format_event_insert(11_000));
        old.sync();
        let mut recent = remote.create_clone("recent");
        recent.commit_sql("DELETE FROM events");
        recent.sync();
        let mut reader = remote.create_clone("reader");
        restore_backup(&mut remote, &mut [&mut old, &mut recent, &mut reader]);
        if !is_old_first {
            let branch = reader.push(RECOVER).unwrap().recovery_branch.unwrap();
            reader.sync();
            assert_eq!(reader.query_at(&branch, COMMENT_COUNT), "270");
        }
        for clone in [&old, &recent, &reader] {
            clone.push(RECOVER).unwrap();
        }
        assert_converged(&remote, &[&old, &recent, &reader]);
        let counts = reader.query("SELECT count(*), (SELECT count(*) FROM events) FROM comments");
        assert_eq!(counts, "270|0");
    }
}

#[test]
fn third_part_of_a_lost_history_does_not_restore_a_maximum_of_the_first() {
    let schema = "CREATE TABLE jobs (id TEXT PRIMARY KEY, priority INTEGER MERGE MAX);
        CREATE TABLE comments (id INTEGER PRIMARY KEY, job_id TEXT)";
    let mut remote = Remote::start(&[schema], "INSERT INTO jobs VALUES ('a', 0)");
    back_up(&remote);
    let mut first = remote.create_clone("first");
    first.commit_sql("UPDATE jobs SET priority = 7");
    push_long_history(&first, 1);
    first.commit_sql("UPDATE jobs SET priority = 8");
    first.sync();
    let [mut second, mut third] = ["second", "third"].map(|name| remote.create_clone(name));
    third.commit_sql("UPDATE jobs SET priority = 4");
    third.sync();
    restore_backup(&mut remote, &mut [&mut first, &mut second, &mut third]);
    second.push(RECOVER).unwrap();
    first.push(RECOVER).unwrap();
    assert_fails(third.push(RECOVER), ErrorCode::Conflict);
    third.resolve(Side::Ours, None, &[]).unwrap();
    assert_converged(&remote, &[&first, &second, &third]);
    assert_eq!(first.query("SELECT priority FROM jobs"), "4");
}

#[test]
fn new_clone_does_not_shorten_the_log_of_another_clone_of_its_store() {
    let mut remote = Remote { shares_store: true, ..Remote::start_tracker() };
    back_up(&remote);
    let mut old = remote.create_clone("old");
    old.commit_sql(&format_event_insert(11_000));
    push_long_history(&old, 1);
    remote.shares_store = false;
    push_long_history(&remote.upgrade_to(2), 1000);
    remote.shares_store = true;
    remote.create_clone("new");
    old.migrate_to(2);
    old.sync();
    old.collect_garbage(false).unwrap();
    old.verify().unwrap();
    restore_backup(&mut remote, &mut [&mut old]);
    assert_eq!(old.push(RECOVER).unwrap().recovery_branch, None);
    assert_converged(&remote, &[&old]);
    assert_eq!(old.query(COMMENT_COUNT), "540");
    assert_eq!(old.query("SELECT count(*) FROM events"), "11002");
}

#[test]
fn recovery_does_not_shorten_the_log_of_its_clone() {
    let remote = Remote::start_tracker();
    let (clone, client) = (remote.create_clone("clone"), remote.cluster.create_client("tracker"));
    for (name, first_id) in [("older", 1), ("newer", 1000)] {
        back_up_database(&client, &remote.get_path(name), &|_| {}).unwrap();
        push_long_history(&clone, first_id);
    }
    for name in ["newer", "older"] {
        client.delete_database(client.get_database_status().unwrap().id).unwrap();
        restore_database(&remote.get_path(name), &client).unwrap();
        assert_eq!(clone.push(RECOVER).unwrap().recovery_branch, None);
        assert_converged(&remote, &[&clone]);
        assert_eq!(clone.query(COMMENT_COUNT), "540");
    }
}

#[test]
fn pull_from_a_downloaded_mirror_keeps_the_log_and_the_bulk_trees_of_its_clone() {
    for is_log_long in [false, true] {
        let mut remote = Remote::start_tracker();
        back_up(&remote);
        let mut clone = remote.create_clone("clone");
        clone.commit_sql(&format_event_insert(11_000));
        clone.commit_sql("UPDATE events SET kind = 'updated'");
        clone.sync();
        if is_log_long {
            push_long_history(&clone, 1);
        }
        // On a branch of a newer version, a collection removes the mirror of the default branch.
        clone.create_branch("task", None, true).unwrap();
        clone.migrate_to(2);
        clone.push(SWITCH).unwrap();
        clone.sync();
        clone.collect_garbage(false).unwrap();
        clone.switch_branch("main").unwrap();
        clone.delete_branch("task", true).unwrap();
        clone.sync();
        clone.collect_garbage(false).unwrap();
        clone.verify().unwrap();
        restore_backup(&mut remote, &mut [&mut clone]);
        assert_eq!(clone.push(RECOVER).unwrap().recovery_branch, None);
        assert_converged(&remote, &[&clone]);
        assert_eq!(clone.query(COMMENT_COUNT), if is_log_long { "270" } else { "0" });
        assert_eq!(clone.query("SELECT count(*) FROM events WHERE kind = 'updated'"), "11002");
    }
}

#[test]
fn reset_to_a_downloaded_revision_keeps_the_log_and_the_bulk_trees_of_its_clone() {
    for revision in ["origin/main", "origin/main~1"] {
        let mut remote = Remote::start_tracker();
        back_up(&remote);
        let mut clone = remote.create_clone("clone");
        clone.commit_sql(&format_event_insert(11_000));
        push_long_history(&clone, 1);
        clone.create_branch("task", None, true).unwrap();
        clone.migrate_to(2);
        clone.push(SWITCH).unwrap();
        clone.sync();
        clone.collect_garbage(false).unwrap();
        clone.switch_branch("main").unwrap();
        clone.reset(revision, anabranch_client::ResetMode::Hard).unwrap();
        let root = clone.get_root();
        restore_backup(&mut remote, &mut [&mut clone]);
        assert_eq!(clone.push(RECOVER).unwrap().recovery_branch, None, "{revision}");
        assert_eq!(remote.create_clone("new").get_root(), root);
    }
}
