//! Commits that reach the remote after a migration which drops or moves rows because of them.

use anabranch_client::{
    ConflictKind, ConflictPolicy, ErrorCode, MigrationSource, PushOptions, Repository, Side,
    UpgradeMode,
};

use crate::support::*;

const SCHEMA: &str = "
    CREATE TABLE users (id TEXT PRIMARY KEY, email TEXT NOT NULL, state TEXT);
    CREATE TABLE posts (id TEXT PRIMARY KEY, user_id TEXT REFERENCES users (id) ON DELETE CASCADE);
    CREATE TABLE notes (id TEXT PRIMARY KEY);";
const ROWS: &str = "INSERT INTO users VALUES ('u5', 'x', 'open'), ('u6', 'y', 'open');
    INSERT INTO posts VALUES ('p1', 'u5')";

const DELETE_CLOSED: &str = "DELETE FROM users WHERE state = 'closed'";
const CLOSE_USER: &str = "UPDATE users SET state = 'closed' WHERE id = 'u5'";
const INSERT_DUPLICATE: &str = "INSERT INTO users VALUES ('u1', 'x', 'open')";
const COUNT_STATES: &str = "CREATE TABLE states (state TEXT PRIMARY KEY, user_count INTEGER);
    INSERT INTO states SELECT state, count(*) FROM users GROUP BY state";

const SELECT_IDS: &str = "SELECT id FROM users UNION SELECT id FROM posts ORDER BY 1";
const SELECT_EMAILS: &str = "SELECT email FROM users ORDER BY 1";
const SELECT_AUTHORS: &str = "SELECT email FROM posts JOIN users ON users.id = user_id";

/// Returns a remote that has run `migration`, and two clones that have not.
fn start_upgraded_remote(migration: &str) -> (Remote, [TestClone; 2]) {
    let remote = Remote::start(&[SCHEMA, migration], ROWS);
    let clones = ["late", "other"].map(|name| remote.create_clone(name));
    remote.upgrade_to(2);
    (remote, clones)
}

fn commit_late(clone: &TestClone, sql: &str) {
    clone.commit_sql(sql);
    clone.migrate_from_remote();
}

#[test]
fn late_commit_that_loses_rows_in_a_migration_conflicts() {
    let deduplicate =
        "DELETE FROM users WHERE id NOT IN (SELECT min(id) FROM users GROUP BY email)";
    for (migration, sql, accepted_ids) in [
        (deduplicate, INSERT_DUPLICATE, "u1, u6"),
        (DELETE_CLOSED, CLOSE_USER, "u6"),
        (DELETE_CLOSED, "INSERT INTO users VALUES ('u7', 'z', 'closed')", "p1, u5, u6"),
    ] {
        for (side, expected) in [(Side::Ours, accepted_ids), (Side::Theirs, "p1, u5, u6")] {
            let (remote, [late, _]) = start_upgraded_remote(migration);
            commit_late(&late, &format!("{sql}; INSERT INTO notes VALUES ('unrelated')"));
            assert_fails(late.try_sync(), ErrorCode::Conflict);
            assert_eq!(late.list_conflicts().unwrap()[0].kind, ConflictKind::Migration);
            assert_eq!(remote.create_clone("reader").query(SELECT_IDS), "p1, u5, u6");

            late.resolve(side, None, &[]).unwrap();
            assert_converged(&remote, &[&late]);
            assert_eq!(late.query(SELECT_IDS), expected, "{side:?}: {sql}");
            assert_eq!(late.query("SELECT id FROM notes"), "unrelated");
        }
    }
}

#[test]
fn late_row_that_collides_with_a_different_row_in_a_copy_conflicts() {
    for (verb, state) in [("INSERT OR IGNORE", "state"), ("REPLACE", "upper(state)")] {
        let migration = format!(
            "CREATE TABLE accounts (email TEXT PRIMARY KEY, state TEXT);
             {verb} INTO accounts SELECT email, {state} FROM users; DROP TABLE posts; DROP TABLE users"
        );
        // The late row wins the collision, loses it, or equals the existing row.
        for late_state in ["busy", "shut", "open"] {
            let (remote, [late, _]) = start_upgraded_remote(&migration);
            commit_late(&late, &format!("INSERT INTO users VALUES ('u1', 'x', '{late_state}')"));
            if late_state != "open" {
                assert_fails(late.try_sync(), ErrorCode::Conflict);
                late.resolve(Side::Theirs, None, &[]).unwrap();
            }
            assert_converged(&remote, &[&late]);
            assert_eq!(late.query("SELECT lower(state) FROM accounts"), "open, open");
        }
    }
}

#[test]
fn late_commit_with_only_intended_effects_is_delivered() {
    let change_email = "UPDATE users SET email = 'z' WHERE id = 'u5'";
    let copy_emails = "CREATE TABLE emails (email TEXT PRIMARY KEY);
        INSERT INTO emails SELECT DISTINCT email FROM users; DROP TABLE posts; DROP TABLE users";
    let number_duplicates = "ALTER TABLE users REKEY id FROM (email, state) ON DUPLICATE KEEP";
    for (migration, sql, query, expected) in [
        ("ALTER TABLE users REKEY id FROM (email)", change_email, SELECT_AUTHORS, "z"),
        (DELETE_CLOSED, "DELETE FROM users WHERE id = 'u5'", SELECT_IDS, "u6"),
        (COUNT_STATES, "UPDATE users SET state = 'closed'", "SELECT state FROM states", "closed"),
        (copy_emails, INSERT_DUPLICATE, "SELECT email FROM emails", "x, y"),
        (number_duplicates, INSERT_DUPLICATE, SELECT_EMAILS, "x, x, y"),
        ("ALTER TABLE users DROP COLUMN state", CLOSE_USER, SELECT_EMAILS, "x, y"),
    ] {
        let (remote, [late, _]) = start_upgraded_remote(migration);
        commit_late(&late, sql);
        assert_converged(&remote, &[&late]);
        assert_eq!(late.query(query), expected, "{migration}");
    }
}

#[test]
fn concurrent_writes_to_a_dropped_column_do_not_conflict() {
    let (remote, [late, other]) = start_upgraded_remote("ALTER TABLE users DROP COLUMN state");
    commit_late(&late, CLOSE_USER);
    commit_late(&other, "UPDATE users SET state = 'banned', email = 'z' WHERE id = 'u5'");
    assert_converged(&remote, &[&late, &other]);
    assert_eq!(late.query(SELECT_EMAILS), "y, z");
}

#[test]
fn repeated_push_reports_only_the_duplicates_that_its_first_attempt_collapsed() {
    let (remote, [late, other]) =
        start_upgraded_remote("ALTER TABLE users REKEY id FROM (email) ON DUPLICATE COLLAPSE");
    commit_late(&late, "INSERT INTO users VALUES ('u7', 'x', 'open')");
    commit_late(&other, "INSERT INTO users VALUES ('u8', 'y', 'open')");
    // A copy repeats the push, as a clone does whose reply was lost.
    crate::support::copy_directory(late.get_directory(), &remote.get_path("copy"));
    let expected = late.sync().dropped_rows;
    assert_eq!((expected.len(), other.sync().dropped_rows.len()), (1, 1));
    assert_eq!(remote.open_clone("copy", remote.get_options()).sync().dropped_rows, expected);
}

#[test]
fn collapsed_late_duplicate_is_reported_once() {
    let (remote, [late, other]) =
        start_upgraded_remote("ALTER TABLE users REKEY id FROM (email) ON DUPLICATE COLLAPSE");
    commit_late(&late, "INSERT INTO users VALUES ('u7', 'x', 'open')");
    commit_late(&other, "INSERT INTO users VALUES ('u8', 'z', 'open')");
    let dropped_rows = late.sync().dropped_rows;
    assert!(matches!(&dropped_rows[..], [row] if row.contains("'u7'")), "{dropped_rows:?}");
    assert!(other.sync().dropped_rows.is_empty());
    assert_converged(&remote, &[&late, &other]);
    assert_eq!(late.query(SELECT_EMAILS), "x, y, z");
}

#[test]
fn theirs_retracts_a_write_that_changes_only_which_rows_collapse() {
    let schema = "CREATE TABLE users (id TEXT PRIMARY KEY, email TEXT, state TEXT, note TEXT)";
    let collapse = "ALTER TABLE users REKEY id ON DUPLICATE KEEP;
        ALTER TABLE users REKEY id FROM (email) ON DUPLICATE COLLAPSE";
    // Each update makes the collapsed row inherit the write to the state of u2.
    for (row, sql) in [
        ("'x', 'open', 'a'", "UPDATE users SET note = 'b' WHERE id = 'u2'"),
        ("'y', 'open', 'b'", "UPDATE users SET email = 'x' WHERE id = 'u2'"),
    ] {
        for last_migrations in [&[][..], &["CREATE TABLE notes (id TEXT PRIMARY KEY)"]] {
            let rows = format!(
                "INSERT INTO users VALUES ('u1', 'x', 'open', 'a'), ('u2', {row}), ('u3', 'z', '', '')"
            );
            let migrations = [&[schema, collapse], last_migrations].concat();
            let remote = Remote::start(&migrations, &rows);
            let [late, other] = ["late", "other"].map(|name| remote.create_clone(name));
            let admin = remote.upgrade_to(migrations.len() as u32);
            admin.commit_sql("UPDATE users SET state = 'closed' WHERE email = 'x'");
            other.commit_sql("UPDATE users SET state = 'waiting' WHERE id = 'u2'");
            commit_late(&other, "UPDATE users SET state = 'open' WHERE id = 'u2'");
            assert_converged(&remote, &[&other, &admin]);
            let select_users = "SELECT * FROM users WHERE email < 'z'";
            let expected = admin.query(select_users);

            commit_late(&late, &format!("{sql}; UPDATE users SET note = 'kept' WHERE id = 'u3'"));
            assert_fails(late.try_sync(), ErrorCode::Conflict);
            assert_eq!(late.list_conflicts().unwrap()[0].kind, ConflictKind::Cell);
            late.resolve(Side::Theirs, None, &[]).unwrap();
            assert_converged(&remote, &[&late, &admin]);
            assert_eq!(admin.query(select_users), expected);
            assert_eq!(admin.query("SELECT note FROM users WHERE email = 'z'"), "kept");
        }
    }
}

#[test]
fn theirs_keeps_the_delete_of_a_row_whose_identical_copy_a_cleanup_would_drop() {
    let number_duplicates = "ALTER TABLE users REKEY id ON DUPLICATE KEEP";
    let rows = "INSERT INTO users VALUES ('u1', 'x', 'open'), ('u2', 'x', 'open')";
    for (side, expected) in [(Side::Ours, ""), (Side::Theirs, "x")] {
        let remote = Remote::start(&[SCHEMA, number_duplicates, DELETE_CLOSED], rows);
        let late = remote.create_clone("late");
        remote.upgrade_to(3);
        late.commit_sql(
            "DELETE FROM users WHERE id = 'u2'; INSERT INTO notes VALUES ('unrelated')",
        );
        late.migrate_to(2);
        commit_late(&late, "UPDATE users SET state = 'closed'");
        assert_fails(late.try_sync(), ErrorCode::Conflict);
        late.resolve(side, None, &[]).unwrap();
        assert_converged(&remote, &[&late]);
        assert_eq!(late.query(SELECT_EMAILS), expected);
        assert_eq!(late.query("SELECT id FROM notes"), "unrelated");
    }
}

#[test]
fn commit_acknowledged_before_the_migration_merges_into_a_migrated_branch() {
    let remote = Remote::start(&[SCHEMA, DELETE_CLOSED], ROWS);
    let [topic, writer] = ["topic", "writer"].map(|name| remote.create_clone(name));
    topic.create_branch("topic", None, true).unwrap();
    writer.commit_sql(CLOSE_USER);
    writer.sync();
    remote.upgrade_to(2);
    commit_late(&topic, "INSERT INTO users VALUES ('u7', 'z', 'open')");
    topic.merge("origin/main", ConflictPolicy::Stop).unwrap();
    assert_eq!(topic.query(SELECT_IDS), "u6, u7");
}

#[test]
fn late_update_of_a_row_that_an_accepted_consequence_dropped_conflicts() {
    let migrations = [SCHEMA, "ALTER TABLE users REKEY id", DELETE_CLOSED];
    let remote = Remote::start(&migrations, ROWS);
    let [first, second] = ["first", "second"].map(|name| remote.create_clone(name));
    remote.upgrade_to(3);
    commit_late(&first, "UPDATE users SET state = 'closed', email = 'a' WHERE id = 'u6'");
    Repository::sync(&first, None, ConflictPolicy::Choose(Side::Ours)).unwrap();
    commit_late(&second, "UPDATE users SET email = 'b' WHERE id = 'u6'");
    assert_fails(second.try_sync(), ErrorCode::Conflict);
    second.resolve_with_sql("UPDATE users SET email = 'b' WHERE id = 'u6'").unwrap();
    assert_eq!(second.list_conflicts().unwrap()[0].kind, ConflictKind::Migration);
    second.resolve(Side::Ours, None, &[]).unwrap();
    assert_converged(&remote, &[&first, &second]);
    assert_eq!(second.query(SELECT_EMAILS), "x");
}

#[test]
fn older_commit_of_a_branch_that_pushed_the_migration_conflicts_in_the_merge() {
    for (source, side, expected) in
        [("topic", Side::Ours, "p1, u5, u6"), ("origin/topic", Side::Theirs, "u6")]
    {
        let remote = Remote::start(&[SCHEMA, DELETE_CLOSED], ROWS);
        let clone = remote.create_clone("clone");
        clone.create_branch("topic", None, true).unwrap();
        clone.commit_sql(&format!("{CLOSE_USER}; INSERT INTO notes VALUES ('unrelated')"));
        clone.sync();
        remote.upgrade_to(2);
        clone.migrate(MigrationSource::Branch("origin/main"), None).unwrap();
        clone.push(SWITCH).unwrap();
        clone.sync();

        clone.switch_branch("main").unwrap();
        clone.migrate_from_remote();
        clone.sync();
        assert_fails(clone.merge(source, ConflictPolicy::Stop), ErrorCode::Conflict);
        assert_eq!(clone.list_conflicts().unwrap()[0].kind, ConflictKind::Migration);
        clone.resolve(side, None, &[]).unwrap();
        assert_converged(&remote, &[&clone]);
        assert_eq!(clone.query(SELECT_IDS), expected);
        assert_eq!(clone.query("SELECT id FROM notes"), "unrelated");
    }
}

#[test]
fn cleanup_that_a_branch_published_first_does_not_conflict_with_its_older_commits() {
    for source in ["topic", "origin/topic"] {
        for upgrades_main_first in [false, true] {
            let add_title = "ALTER TABLE posts ADD COLUMN title TEXT";
            let remote = Remote::start(&[SCHEMA, add_title, DELETE_CLOSED], ROWS);
            let clone = remote.create_clone("clone");
            clone.create_branch("topic", None, true).unwrap();
            clone.commit_sql(&format!("{CLOSE_USER}; INSERT INTO notes VALUES ('unrelated')"));
            clone.sync();
            remote.upgrade_to(2);
            clone.migrate(MigrationSource::Branch("origin/main"), None).unwrap();
            clone.commit_sql("INSERT INTO users VALUES ('u7', 'z', 'closed')");
            clone.migrate_to(3);
            clone.push(SWITCH).unwrap();
            clone.sync();

            clone.switch_branch("main").unwrap();
            clone.migrate(MigrationSource::Branch(source), None).unwrap();
            if upgrades_main_first {
                clone.push(SWITCH).unwrap();
            }
            clone.merge(source, ConflictPolicy::Stop).unwrap();
            clone.push(SWITCH).unwrap();
            assert_converged(&remote, &[&clone]);
            assert_eq!(clone.query(SELECT_IDS), "u6");
            assert_eq!(clone.query("SELECT id FROM notes"), "unrelated");
        }
    }
}

#[test]
fn commit_from_before_a_cleanup_of_main_merges_through_any_branch() {
    for source in ["main", "fork", "origin/fork"] {
        let remote = Remote::start(&[SCHEMA, DELETE_CLOSED], ROWS);
        let clone = remote.create_clone("clone");
        clone.create_branch("topic", None, false).unwrap();
        clone.commit_sql(CLOSE_USER);
        clone.migrate_to(2);
        clone.push(SWITCH).unwrap();
        clone.sync();
        clone.create_branch("fork", None, true).unwrap();
        clone.sync();

        clone.switch_branch("topic").unwrap();
        clone.commit_sql("INSERT INTO users VALUES ('u7', 'z', 'open')");
        clone.migrate_to(2);
        clone.merge(source, ConflictPolicy::Stop).unwrap();
        assert_eq!(clone.query(SELECT_IDS), "u6, u7", "{source}");
    }
}

#[test]
fn later_migration_of_a_branch_does_not_exempt_its_commits_from_a_copied_cleanup() {
    for upgrade in [UpgradeMode::Stage, UpgradeMode::Switch] {
        let remote = Remote::start(&[SCHEMA, DELETE_CLOSED, COUNT_STATES], ROWS);
        let [topic, main] = ["topic", "main"].map(|name| remote.create_clone(name));
        topic.create_branch("topic", None, true).unwrap();
        topic.commit_sql(CLOSE_USER);
        topic.sync();
        main.migrate_to(2);
        main.push(PushOptions { upgrade, ..SWITCH }).unwrap();
        topic.migrate_to(3);
        topic.push(SWITCH).unwrap();

        main.migrate_to(3);
        main.push(SWITCH).unwrap();
        assert_fails(main.merge("origin/topic", ConflictPolicy::Stop), ErrorCode::Conflict);
        assert_eq!(main.list_conflicts().unwrap()[0].kind, ConflictKind::Migration);
        main.resolve(Side::Ours, None, &[]).unwrap();
        assert_converged(&remote, &[&main]);
        assert_eq!(main.query(SELECT_IDS), "p1, u5, u6");
    }
}

#[test]
fn accepted_consequence_does_not_cover_a_concurrent_late_write() {
    let add_title = "ALTER TABLE posts ADD COLUMN title TEXT";
    for (accepting_version, other_version, sql, has_conflict) in [
        (1, 1, "UPDATE users SET email = 'z' WHERE id = 'u5'", true),
        (2, 1, "UPDATE users SET email = 'z' WHERE id = 'u5'", true),
        (1, 2, "UPDATE users SET email = 'z' WHERE id = 'u5'", true),
        (1, 2, "UPDATE posts SET title = 'new'", true),
        (1, 1, "UPDATE users SET email = 'z' WHERE id = 'u6'", false),
    ] {
        for (side, expected) in [(Side::Ours, "u6"), (Side::Theirs, "p1, u5, u6")] {
            let remote = Remote::start(&[SCHEMA, add_title, DELETE_CLOSED], ROWS);
            let [late, other] = ["late", "other"].map(|name| remote.create_clone(name));
            remote.upgrade_to(2);
            for (clone, version) in [(&late, accepting_version), (&other, other_version)] {
                if version == 2 {
                    clone.migrate_from_remote();
                    clone.sync();
                }
            }
            remote.upgrade_to(3);
            commit_late(&late, CLOSE_USER);
            assert_fails(late.try_sync(), ErrorCode::Conflict);
            late.resolve(Side::Ours, None, &[]).unwrap();
            commit_late(&other, sql);
            other.sync();

            if has_conflict {
                assert_fails(late.try_sync(), ErrorCode::Conflict);
                assert_eq!(late.list_conflicts().unwrap()[0].kind, ConflictKind::Migration);
                late.resolve(side, None, &[]).unwrap();
            }
            assert_converged(&remote, &[&late, &other]);
            assert_eq!(late.query(SELECT_IDS), if has_conflict { expected } else { "u6" }, "{sql}");
        }
    }
}
