//! A backup under load, a restore, and clones that are ahead of the restored remote.

use anabranch_client::{CommitId, ConflictPolicy, ErrorCode, PushOptions, SchemaVersion, Side};
use anabranch_server::testing::TestCluster;
use anabranch_server::{back_up_database, restore_database};

use crate::support::{
    Remote, SWITCH, TRACKER_MIGRATIONS, TRACKER_ROWS, TestClone, assert_converged, assert_fails,
    copy_directory, create_migrations, format_event_insert,
};

const INCREMENT: &str = "UPDATE issues SET view_count = view_count + 1 WHERE id = 'a'";
pub const RECOVER: PushOptions = PushOptions { recovers_lost_commits: true, ..SWITCH };

/// Returns the IDs of the commits of `clone`, oldest first.
fn list_commits(clone: &TestClone) -> Vec<CommitId> {
    let mut ids: Vec<_> = clone.read_log(None).unwrap().map(|commit| commit.unwrap().id).collect();
    ids.reverse();
    ids
}

/// Replaces the cluster of `remote` by one that has only the backup, and points `clones` at it.
pub fn restore_backup(remote: &mut Remote, clones: &mut [&mut TestClone]) {
    remote.cluster = TestCluster::start(1);
    restore_database(&remote.get_path("backup"), &remote.cluster.create_client("tracker")).unwrap();
    for clone in clones {
        clone.set_remote_url("origin", &remote.get_url()).unwrap();
        let name = clone.get_directory().file_name().unwrap().to_str().unwrap().to_owned();
        **clone = remote.open_clone(&name, remote.get_options());
    }
}

#[test]
fn backup_under_load_restores_its_root_and_history_and_clones_recover_the_later_commits() {
    for shares_store in [false, true] {
        let rows_sql = format!("{TRACKER_ROWS} {}", format_event_insert(20_000));
        let mut remote = Remote { shares_store, ..Remote::start(&TRACKER_MIGRATIONS, &rows_sql) };
        remote.upgrade_to(2);
        let [mut first, mut second, mut idle] =
            ["first", "second", "idle"].map(|name| remote.create_clone(name));
        let client = remote.cluster.create_client("tracker");
        let mut increment_count = 0;
        let mut write = || {
            for clone in [&first, &second] {
                clone.commit_sql(INCREMENT);
                clone.sync();
                increment_count += 1;
            }
        };
        write();
        let backup = std::thread::scope(|scope| {
            let backup =
                scope.spawn(|| back_up_database(&client, &remote.get_path("backup"), &|_| {}));
            while !backup.is_finished() {
                write();
            }
            backup.join().unwrap().unwrap()
        });
        write();
        let all_commits = list_commits(&second);

        restore_backup(&mut remote, &mut [&mut first, &mut second, &mut idle]);
        let restored = remote.create_clone("restored");
        assert_eq!(restored.verify().unwrap().root_hash, backup.branches[0].root_hash);
        let restored_commits = list_commits(&restored);
        assert!(restored_commits.len() >= 3 && restored_commits.len() + 2 <= all_commits.len());
        assert!(all_commits.starts_with(&restored_commits));

        // The restored log grows past the lost entries, so their indexes now name other entries.
        for _ in restored_commits.len()..=all_commits.len() {
            idle.commit_sql("UPDATE issues SET view_count = view_count + 1 WHERE id = 'b'");
            idle.sync();
        }
        first.commit_sql(INCREMENT);
        for clone in [&first, &second] {
            let root = clone.get_root();
            assert_fails(clone.try_sync(), ErrorCode::HistoryMismatch);
            assert_fails(clone.try_pull(), ErrorCode::HistoryMismatch);
            assert_eq!(clone.get_root(), root);
            clone.push(RECOVER).unwrap();
        }
        assert_converged(&remote, &[&first, &second, &idle, &restored]);
        let view_count = restored.query("SELECT view_count FROM issues WHERE id = 'a'");
        assert_eq!(view_count, (increment_count + 1).to_string());
        let recovered_commits = list_commits(&restored);
        assert!(all_commits.iter().all(|id| recovered_commits.contains(id)));
    }
}

#[test]
fn clone_recovers_an_upgrade_that_the_backup_lacks() {
    for shares_store in [false, true] {
        let mut remote = Remote { shares_store, ..Remote::start_tracker() };
        let client = remote.cluster.create_client("tracker");
        back_up_database(&client, &remote.get_path("backup"), &|_| {}).unwrap();
        let mut clone = remote.create_clone("clone");
        clone.commit_sql(
            "DELETE FROM events WHERE id = 'e1'; INSERT INTO comments VALUES ('c', 'a')",
        );
        clone.sync();
        remote.upgrade_to(3);
        clone.migrate_from_remote();
        clone.commit_sql(INCREMENT);
        clone.sync();
        let root = clone.get_root();

        restore_backup(&mut remote, &mut [&mut clone]);
        clone.try_sync().unwrap_err();
        assert_eq!(clone.push(RECOVER).unwrap().upgraded_versions.len(), 2);
        assert_converged(&remote, &[&clone]);
        assert_eq!(clone.get_root(), root);
    }
}

/// Returns a remote that was restored from a backup, a clone from before the backup that had pushed
/// `sql` 300 times, and a clone from after those pushes that had pushed one increment.
fn lose_more_than_a_new_clone_holds(
    shares_store: bool,
    format_sql: impl Fn(u32) -> String,
) -> (Remote, TestClone, TestClone) {
    let mut remote = Remote::start_tracker();
    let client = remote.cluster.create_client("tracker");
    back_up_database(&client, &remote.get_path("backup"), &|_| {}).unwrap();
    let mut old = remote.create_clone("old");
    for number in 1..=300 {
        old.commit_sql(&format_sql(number));
        // Some commits have a lost commit as a parent, and not only a lost entry.
        if number % 7 == 0 {
            old.sync()
        } else {
            old.push(PushOptions::default()).unwrap()
        };
    }
    remote.shares_store = shares_store;
    let mut recent = remote.create_clone("recent");
    recent.commit_sql(INCREMENT);
    recent.sync();
    old.sync();
    restore_backup(&mut remote, &mut [&mut old, &mut recent]);
    (remote, old, recent)
}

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
fn clone_recovers_its_commit_without_the_trees_of_a_lost_bulk_commit() {
    let mut remote = Remote::start_tracker();
    let client = remote.cluster.create_client("tracker");
    back_up_database(&client, &remote.get_path("backup"), &|_| {}).unwrap();
    let mut old = remote.create_clone("old");
    old.commit_sql(&format_event_insert(11_000));
    old.sync();
    let mut recent = remote.upgrade_to(2);
    recent.commit_sql(INCREMENT);
    recent.sync();
    restore_backup(&mut remote, &mut [&mut old, &mut recent]);
    recent.push(RECOVER).unwrap();
    old.migrate_to(2);
    old.push(RECOVER).unwrap();
    assert_converged(&remote, &[&old, &recent]);
    let counts = recent.query("SELECT sum(view_count), (SELECT count(*) FROM events) FROM issues");
    assert_eq!(counts, "1|11002");
}

/// Pushes more entries than a new clone holds, each with one comment.
pub fn push_long_history(clone: &TestClone, first_id: u32) {
    for id in first_id..first_id + 270 {
        clone.commit_sql(&format!("INSERT INTO comments VALUES ({id}, 'a')"));
        clone.sync();
    }
}

pub fn back_up(remote: &Remote) {
    let client = remote.cluster.create_client("tracker");
    back_up_database(&client, &remote.get_path("backup"), &|_| {}).unwrap();
}

const COMMENT_COUNT: &str = "SELECT count(*) FROM comments";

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

/// The writes on the second remote precede the lost ones, as they seem to under a clock that is behind.
#[test]
fn recovered_commit_conflicts_with_a_write_after_the_restore_whatever_its_time() {
    let mut remote = Remote::start_tracker();
    back_up(&remote);
    let original = std::mem::replace(&mut remote.cluster, TestCluster::start(1));
    restore_database(&remote.get_path("backup"), &remote.cluster.create_client("tracker")).unwrap();
    let other = remote.create_clone("other");
    other.commit_sql("UPDATE issues SET title = 'after the restore' WHERE id = 'a'");
    other.sync();

    let restored = std::mem::replace(&mut remote.cluster, original);
    push_long_history(&remote.create_clone("lost"), 1);
    let recent = remote.create_clone("recent");
    recent.commit_sql("UPDATE issues SET title = 'lost' WHERE id = 'a'");
    recent.sync();
    remote.cluster = restored;
    recent.set_remote_url("origin", &remote.get_url()).unwrap();
    assert_fails(
        remote.open_clone("recent", remote.get_options()).push(RECOVER),
        ErrorCode::Conflict,
    );
    other.sync();
    assert_eq!(other.query("SELECT title FROM issues WHERE id = 'a'"), "after the restore");
}

#[test]
fn recovered_maximum_does_not_hide_a_later_write_after_a_lost_decrease() {
    let schema = "CREATE TABLE jobs (id TEXT PRIMARY KEY, priority INTEGER MERGE MAX);
        CREATE TABLE comments (id INTEGER PRIMARY KEY, job_id TEXT)";
    let mut remote = Remote::start(&[schema], "INSERT INTO jobs VALUES ('a', 0)");
    back_up(&remote);
    let push_priority = |name: &str, priority: u32| {
        let clone = remote.create_clone(name);
        clone.commit_sql(&format!("UPDATE jobs SET priority = {priority}"));
        clone.sync();
        clone
    };
    let mut old = push_priority("old", 100);
    push_long_history(&push_priority("lost", 5), 1);
    let mut recent = push_priority("recent", 6);
    restore_backup(&mut remote, &mut [&mut old, &mut recent]);
    old.push(RECOVER).unwrap();
    assert_fails(recent.push(RECOVER), ErrorCode::Conflict);
    recent.resolve(Side::Ours, None, &[]).unwrap();
    assert_converged(&remote, &[&old, &recent]);
    assert_eq!(old.query("SELECT priority FROM jobs"), "6");
}

#[test]
fn recent_clone_migrates_and_recovers_after_an_upgrade_of_the_restored_remote() {
    let (remote, old, recent) = lose_more_than_a_new_clone_holds(false, |_| INCREMENT.to_owned());
    remote.upgrade_to(2);
    for clone in [&old, &recent] {
        assert_fails(clone.push(RECOVER), ErrorCode::SchemaVersion);
        clone.migrate_from_remote();
        clone.push(RECOVER).unwrap();
    }
    assert_converged(&remote, &[&old, &recent]);
    assert_eq!(old.query("SELECT view_count FROM issues LIMIT 1"), "301");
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
fn maximum_that_was_never_lost_merges_after_a_complete_recovery() {
    let schema = "CREATE TABLE jobs (id TEXT PRIMARY KEY, priority INTEGER MERGE MAX);
        CREATE TABLE comments (id INTEGER PRIMARY KEY, job_id TEXT)";
    for is_offline_first in [false, true] {
        let mut remote = Remote::start(&[schema], "INSERT INTO jobs VALUES ('a', 0)");
        back_up(&remote);
        let [mut old, mut offline] = ["old", "offline"].map(|name| remote.create_clone(name));
        offline.commit_sql("UPDATE jobs SET priority = 9");
        push_long_history(&old, 1);
        remote.shares_store = false;
        let mut recent = remote.create_clone("recent");
        restore_backup(&mut remote, &mut [&mut old, &mut offline, &mut recent]);
        recent.push(RECOVER).unwrap().recovery_branch.unwrap();
        old.push(RECOVER).unwrap();
        recent.sync();
        recent.commit_sql("UPDATE jobs SET priority = 3");
        (if is_offline_first { &offline } else { &recent }).sync();
        assert_converged(&remote, &[&offline, &recent, &old]);
        assert_eq!(old.query("SELECT priority FROM jobs"), "9");
    }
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
fn late_commits_follow_a_lost_migration_again() {
    let migrations = [
        "CREATE TABLE items (id INTEGER PRIMARY KEY, code TEXT)",
        "ALTER TABLE items ALTER COLUMN code TYPE INTEGER; CREATE UNIQUE INDEX codes ON items (code)",
    ];
    let mut remote = Remote::start(&migrations, "INSERT INTO items VALUES (1, '5')");
    back_up(&remote);
    let authors = ["first", "second"].map(|name| remote.create_clone(name));
    let mut admin = remote.upgrade_to(2);
    // The first author accepts the loss of the zeros, and the second yields to its number.
    for ((id, side), author) in [(2, Side::Ours), (3, Side::Theirs)].into_iter().zip(&authors) {
        author.commit_sql(&format!("INSERT INTO items VALUES ({id}, '007')"));
        author.migrate_from_remote();
        author.repository.sync(None, ConflictPolicy::Choose(side)).unwrap();
    }
    admin.commit_sql("INSERT INTO items VALUES (4, 4)");
    admin.sync();
    restore_backup(&mut remote, &mut [&mut admin]);
    admin.push(RECOVER).unwrap();
    assert_converged(&remote, &[&admin]);
    assert_eq!(admin.query("SELECT * FROM items"), "1|5, 2|7, 4|4");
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
fn lost_migrations_are_aborted_and_their_commits_follow_the_one_that_replaces_them() {
    let schema = "CREATE TABLE items (id INTEGER PRIMARY KEY, total INTEGER MERGE SUM);
        CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY)";
    let lost = [schema, "DELETE FROM items WHERE id > 1", "ALTER TABLE items ADD COLUMN note TEXT"];
    let increment = "UPDATE items SET total = total + 1 WHERE id = 1";
    for last_version in [2, 3] {
        let mut remote = Remote::start(&lost, "INSERT INTO items VALUES (1, 0), (2, 0)");
        back_up(&remote);
        let [mut first, mut second] = ["first", "second"].map(|name| remote.create_clone(name));
        first.run_sql("INSERT INTO notes VALUES (7)");
        first.commit_sql(increment);
        first.sync();
        for version in 2..=last_version {
            remote.upgrade_to(version);
            for clone in [&first, &second, &first] {
                clone.migrate_to(version);
                clone.commit_sql(increment);
                clone.sync();
            }
        }
        assert_fails(first.abort_migration(), ErrorCode::Usage);
        second.commit_sql(increment);
        second.run_sql(increment);

        restore_backup(&mut remote, &mut [&mut first, &mut second]);
        remote.migrations = create_migrations(&[schema, "DELETE FROM items WHERE id < 0"]);
        let admin = remote.create_clone("admin");
        admin.migrate_to(2);
        admin.push(SWITCH).unwrap();
        assert_fails(first.push(RECOVER), ErrorCode::SchemaVersion);
        for clone in [&first, &second] {
            for _ in 2..=last_version {
                assert_eq!(clone.abort_migration().unwrap().skipped_commits, []);
            }
            clone.migrate_from_remote();
            clone.sync();
        }
        second.commit("Count").unwrap();
        assert_converged(&remote, &[&first, &second]);
        assert_eq!(first.query("SELECT * FROM items"), format!("1|{}, 2|0", 3 * last_version));
        assert_eq!(first.query("SELECT * FROM notes"), "7");
    }
}

#[test]
fn recovered_branch_gets_the_migrations_and_the_bulk_commits_that_main_has_again() {
    let mut remote = Remote::start_tracker();
    push_long_history(&remote.create_clone("author"), 1);
    back_up(&remote);
    let mut old = remote.create_clone("old");
    old.commit_sql("INSERT INTO comments VALUES (0, 'a')");
    old.commit_sql(&format_event_insert(11_000));
    old.migrate_to(2);
    old.push(SWITCH).unwrap();
    old.sync();
    let mut recent = remote.create_clone("recent");
    recent.create_branch("task", None, true).unwrap();
    recent.commit_sql(INCREMENT);
    recent.sync();
    restore_backup(&mut remote, &mut [&mut old, &mut recent]);
    old.push(RECOVER).unwrap();
    let options = PushOptions { recovers_lost_commits: true, ..PushOptions::default() };
    assert_eq!(recent.push(options).unwrap().recovery_branch, None);
    let query =
        "SELECT sum(view_count), (SELECT count(*) FROM comments), (SELECT count(*) FROM events)
        FROM issues";
    assert_eq!(remote.create_clone("other").query_at("origin/task", query), "1|271|11002");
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
fn settlement_does_not_hide_that_the_remote_lacks_the_ancestors_of_a_recovered_commit() {
    let mut remote = Remote::start_tracker();
    back_up(&remote);
    let author = remote.create_clone("author");
    push_long_history(&author, 1);
    author.commit_sql(INCREMENT);
    // The unpushed commit of a copy is in doubt.
    copy_directory(author.get_directory(), &remote.get_path("copy"));
    author.sync();
    let mut copy = remote.open_clone("copy", remote.get_options());
    let mut recent = remote.create_clone("recent");
    restore_backup(&mut remote, &mut [&mut copy, &mut recent]);
    recent.push(RECOVER).unwrap();
    copy.create_branch("task", None, false).unwrap();
    assert_fails(copy.try_sync(), ErrorCode::HistoryMismatch);
    copy.push(RECOVER).unwrap();
    assert_converged(&remote, &[&copy, &recent]);
    assert_eq!(recent.query(COMMENT_COUNT), "270");
    assert_eq!(recent.query("SELECT sum(view_count) FROM issues"), "1");
}

#[test]
fn retirement_waits_for_a_late_commit_that_a_restore_has_lost() {
    let mut remote = Remote::start_tracker();
    let mut late = remote.create_clone("late");
    late.commit_sql(INCREMENT);
    let publisher = remote.open_clone("founder", remote.get_options());
    publisher.migrate_to(2);
    publisher.push(SWITCH).unwrap();
    publisher.sync();
    // This replicates the records of the clones.
    remote.cluster.create_client("tracker").list_clones().unwrap();
    back_up(&remote);
    late.migrate_to(2);
    late.sync();
    restore_backup(&mut remote, &mut [&mut late]);
    let client = remote.cluster.create_client("tracker");
    let retire_version_1 = || client.retire_version("main", SchemaVersion(1), false);
    let assert_refused = || {
        let error = retire_version_1().unwrap_err();
        assert!(error.to_string().contains("[\"late\"]"), "{error}");
    };
    assert_fails(late.try_sync(), ErrorCode::HistoryMismatch);
    assert_refused();
    late.fetch(None).unwrap();
    assert_refused();
    late.push(RECOVER).unwrap();
    late.sync();
    retire_version_1().unwrap();
    assert_eq!(remote.create_clone("other").query("SELECT sum(view_count) FROM issues"), "1");
}

#[test]
fn clone_with_the_whole_log_recovers_a_branch_without_publishing_its_migrations_again() {
    for is_retired in [false, true] {
        let mut remote = Remote::start_tracker();
        back_up(&remote);
        let mut clone = remote.create_clone("clone");
        clone.create_branch("task", None, true).unwrap();
        clone.commit_sql(INCREMENT);
        clone.sync();
        restore_backup(&mut remote, &mut [&mut clone]);
        if is_retired {
            remote.upgrade_to(2);
            let client = remote.cluster.create_client("tracker");
            client.retire_version("main", SchemaVersion(1), true).unwrap();
        }
        // Only an empty branch can take the commits of a version that main has retired.
        assert_eq!(clone.push(RECOVER).unwrap().upgraded_versions.len(), usize::from(is_retired));
        let query = "SELECT sum(view_count) FROM issues";
        assert_eq!(remote.create_clone("other").query_at("origin/task", query), "1");
    }
}

#[test]
fn recovered_late_commit_conflicts_only_if_it_loses_a_row_that_nobody_has_accepted() {
    let migrations = [
        "CREATE TABLE issues (id INTEGER PRIMARY KEY, state TEXT);
         CREATE TABLE comments (id INTEGER PRIMARY KEY,
             issue_id INTEGER REFERENCES issues (id) ON DELETE CASCADE)",
        "ALTER TABLE comments ADD COLUMN body TEXT",
        "DELETE FROM issues WHERE state = 'closed'",
    ];
    let (close, comment) =
        ("UPDATE issues SET state = 'closed'", "INSERT INTO comments VALUES (7, 1)");
    // Without a side, both commits are lost.
    for (lost_sql, other_sql, side, expected) in [
        (close, comment, Some(Side::Theirs), "1|1"),
        (close, comment, Some(Side::Ours), "0|0"),
        (comment, close, Some(Side::Theirs), "0|0"),
        (comment, close, Some(Side::Ours), "0|0"),
        (close, comment, None, "0|0"),
    ] {
        let mut remote = Remote::start(&migrations, "INSERT INTO issues VALUES (1, 'open')");
        let [mut lost, mut other] = ["lost", "other"].map(|name| remote.create_clone(name));
        lost.commit_sql(lost_sql);
        other.commit_sql(other_sql);
        remote.upgrade_to(3);
        back_up(&remote);
        let deliver_commits = |clone: &TestClone| {
            clone.migrate_to(3);
            clone.pull(None, ConflictPolicy::Choose(Side::Ours)).unwrap();
            clone.sync();
        };
        if side.is_none() {
            deliver_commits(&other);
        }
        deliver_commits(&lost);
        restore_backup(&mut remote, &mut [&mut lost, &mut other]);
        if let Some(side) = side {
            deliver_commits(&other);
            assert_fails(lost.push(RECOVER), ErrorCode::Conflict);
            lost.resolve(side, None, &[]).unwrap();
        } else {
            lost.push(RECOVER).unwrap();
        }
        assert_converged(&remote, &[&lost]);
        let query = "SELECT (SELECT count(*) FROM issues), (SELECT count(*) FROM comments)";
        assert_eq!(lost.query(query), expected, "{lost_sql}: {side:?}");
    }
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
fn lost_migration_is_aborted_on_a_branch_that_was_never_pushed() {
    let schema = "CREATE TABLE items (id INTEGER PRIMARY KEY)";
    let mut remote = Remote::start(&[schema, "DELETE FROM items"], "INSERT INTO items VALUES (1)");
    back_up(&remote);
    remote.upgrade_to(2);
    let mut clone = remote.create_clone("clone");
    clone.create_branch("task", None, true).unwrap();
    clone.commit_sql("INSERT INTO items VALUES (2)");
    restore_backup(&mut remote, &mut [&mut clone]);
    assert_eq!(clone.abort_migration().unwrap().skipped_commits, []);
    clone.sync();
    let other = remote.create_clone("other");
    assert_eq!(other.query("SELECT * FROM items"), "1");
    assert_eq!(other.query_at("origin/task", "SELECT * FROM items"), "1, 2");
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
    restore_backup(&mut remote, &mut [&mut clone]);
    assert_fails(clone.push(RECOVER), ErrorCode::Usage);
    remote.cluster.create_client("tracker").delete_branch("task").unwrap();
    clone.push(RECOVER).unwrap();
    let query = "SELECT sum(view_count), (SELECT count(*) FROM events) FROM issues";
    assert_eq!(clone.query_at("origin/task", query), "3|2");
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
