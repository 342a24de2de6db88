//! A backup under load, a restore, and clones that are ahead of the restored remote.

mod branches;
mod migrations;
mod short_logs;

use anabranch_client::{CommitId, ErrorCode, PushOptions, Side};
use anabranch_server::testing::TestCluster;
use anabranch_server::{back_up_database, restore_database};

use crate::support::{
    Remote, SWITCH, TRACKER_MIGRATIONS, TRACKER_ROWS, TestClone, assert_converged, assert_fails,
    copy_directory, format_event_insert,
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
