//! Migrations and late commits that a restore has lost.

use anabranch_client::{ConflictPolicy, ErrorCode, PushOptions, SchemaVersion, Side};
use anabranch_server::back_up_database;

use super::{
    INCREMENT, RECOVER, back_up, lose_more_than_a_new_clone_holds, push_long_history,
    restore_backup,
};
use crate::support::{
    Remote, SWITCH, TestClone, assert_converged, assert_fails, create_migrations,
    format_event_insert,
};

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
