//! Writes to rows that a retired schema version has given another key.

use anabranch_client::{ConflictPolicy, ErrorCode, MigrationSource, SchemaVersion, Side};
use anabranch_protocol::DEFAULT_BRANCH;

use crate::support::*;

const MIGRATIONS: [&str; 3] = [
    "CREATE TABLE users (id TEXT PRIMARY KEY, name TEXT, role TEXT, state TEXT)",
    "ALTER TABLE users REKEY id FROM (name)",
    "CREATE TABLE notes (id TEXT PRIMARY KEY)",
];
const INSERT_USERS: &str =
    "INSERT INTO users VALUES ('1', 'ada', 'admin', 'open'), ('2', 'bob', 'guest', 'open')";
const INSERT_IN_BULK: &str = "INSERT INTO users (id, name)
    WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 10001)
    SELECT 'bulk' || n, 'bulk' || n FROM numbers";
const RENAME_ADMIN: &str = "UPDATE users SET name = 'eve' WHERE id = '1'";
const SWAP_NAMES: &str = "UPDATE users SET name = iif(id = '1', 'bob', 'ada')";
const DELETE_ADMIN: &str = "DELETE FROM users WHERE role = 'admin'";
const CLOSE_ADMIN: &str = "UPDATE users SET state = 'closed' WHERE role = 'admin'";
const SELECT_USERS: &str = "SELECT role, state FROM users WHERE role IS NOT NULL ORDER BY role";

/// Why the remote and the writer have different rows at version 1.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Cause {
    UndeliverableCommit,
    UnseenCommitBeforeUpgrade,
    UnseenLateCommit,
}

const FORCED_CAUSES: [Cause; 2] = [Cause::UndeliverableCommit, Cause::UnseenCommitBeforeUpgrade];

fn retire_version(remote: &Remote, version: u32) {
    let client = remote.cluster.create_client("tracker");
    client.retire_version(DEFAULT_BRANCH, SchemaVersion(version), true).unwrap();
}

/// Returns a clone at `version`. Either it or `remote` has run `old_sql` at version 1.
fn diverge_at_version_1(remote: &Remote, cause: Cause, old_sql: &str, version: u32) -> TestClone {
    let [writer, other] = ["writer", "other"].map(|name| remote.create_clone(name));
    (if cause == Cause::UndeliverableCommit { &writer } else { &other }).commit_sql(old_sql);
    if cause == Cause::UnseenCommitBeforeUpgrade {
        other.sync();
    }
    writer.migrate_to(version);
    remote.upgrade_to(version);
    if cause == Cause::UnseenLateCommit {
        writer.sync();
        other.migrate_from_remote();
        other.sync();
    }
    writer
}

fn retire_and_keep_commits(remote: &Remote, writer: &TestClone, cause: Cause, version: u32) {
    retire_version(remote, version);
    if cause == Cause::UndeliverableCommit {
        assert_fails(writer.try_sync(), ErrorCode::SchemaVersion);
    }
}

#[track_caller]
fn assert_moved(clone: &TestClone) {
    let kinds = clone.list_conflicts().unwrap().into_iter().map(|it| it.kind.as_str());
    assert_eq!(Vec::from_iter(kinds), ["moved"]);
}

#[test]
fn write_to_a_row_that_a_retired_version_may_have_moved_is_a_conflict() {
    let rename_in_bulk = &format!("{RENAME_ADMIN}; {INSERT_IN_BULK}")[..];
    let mut cases = vec![(Cause::UnseenLateCommit, rename_in_bulk, DELETE_ADMIN, "guest|open")];
    let swap_in_bulk = &format!("{SWAP_NAMES}; {INSERT_IN_BULK}");
    for cause in FORCED_CAUSES {
        cases.extend([
            (cause, RENAME_ADMIN, DELETE_ADMIN, "guest|open"),
            (cause, SWAP_NAMES, DELETE_ADMIN, "guest|open"),
            (cause, SWAP_NAMES, CLOSE_ADMIN, "admin|closed, guest|open"),
            (cause, swap_in_bulk, CLOSE_ADMIN, "admin|closed, guest|open"),
        ]);
    }
    for (cause, old_sql, sql, expected) in cases {
        for (version, retired_version, should_commit, resolves_with_sql) in
            [(2, 1, true, true), (3, 1, false, true), (3, 2, true, false)]
        {
            println!("{cause:?}, {old_sql}, {sql}, versions {retired_version} and {version}");
            let remote = Remote::start(&MIGRATIONS, INSERT_USERS);
            let writer = diverge_at_version_1(&remote, cause, old_sql, version);
            writer.run_sql(sql);
            if should_commit {
                writer.commit("Write").unwrap();
            }
            retire_and_keep_commits(&remote, &writer, cause, retired_version);
            assert_fails(writer.try_sync(), ErrorCode::Conflict);
            assert_moved(&writer);
            let hint = writer.resolve(Side::Ours, None, &[]).unwrap_err().get_hint().unwrap();
            assert!(hint.contains("resolve --sql"), "{hint}");
            if !resolves_with_sql || writer.resolve_with_sql(sql).unwrap().remaining_count > 0 {
                writer.resolve(Side::Theirs, None, &[]).unwrap();
            }
            if !resolves_with_sql {
                assert_eq!(writer.query(SELECT_USERS), "admin|open, guest|open");
                writer.run_sql(sql);
            }
            writer.commit("Write").unwrap();
            assert_converged(&remote, &[&writer]);
            assert_eq!(writer.query(SELECT_USERS), expected);
        }
    }
}

#[test]
fn write_to_a_row_that_a_retired_version_cannot_have_moved_is_delivered() {
    let insert = "INSERT INTO users VALUES ('3', 'eve', 'admin', 'open')";
    let mut cases = vec![
        (Cause::UndeliverableCommit, insert, DELETE_ADMIN, "bob|open"),
        (Cause::UnseenCommitBeforeUpgrade, DELETE_ADMIN, DELETE_ADMIN, "bob|open"),
        (Cause::UnseenLateCommit, DELETE_ADMIN, DELETE_ADMIN, "bob|open"),
    ];
    let (demote, close) = ("UPDATE users SET role = 'none'", "UPDATE users SET state = 'closed'");
    cases.extend(FORCED_CAUSES.map(|cause| (cause, demote, close, "ada|closed, bob|closed")));
    for (cause, old_sql, sql, expected) in cases {
        let remote = Remote::start(&MIGRATIONS, INSERT_USERS);
        let writer = diverge_at_version_1(&remote, cause, old_sql, 3);
        writer.commit_sql(sql);
        retire_and_keep_commits(&remote, &writer, cause, 1);
        assert_converged(&remote, &[&writer]);
        assert_eq!(writer.query("SELECT name, state FROM users ORDER BY name"), expected);
    }
}

#[test]
fn delete_of_an_identical_row_conflicts_if_the_insert_of_the_other_is_undeliverable() {
    let cause = Cause::UndeliverableCommit;
    let insert = "INSERT INTO users VALUES ('3', 'ada', 'admin', 'open')";
    let rekey = "ALTER TABLE users REKEY id FROM (name, role, state) ON DUPLICATE KEEP";
    let remote = Remote::start(&[MIGRATIONS[0], rekey], INSERT_USERS);
    let writer = diverge_at_version_1(&remote, cause, insert, 2);
    writer
        .commit_sql("DELETE FROM users WHERE id = (SELECT min(id) FROM users WHERE name = 'ada')");
    retire_and_keep_commits(&remote, &writer, cause, 1);
    assert_fails(writer.try_sync(), ErrorCode::Conflict);
    writer.resolve(Side::Theirs, None, &[]).unwrap();
    assert_converged(&remote, &[&writer]);
    assert_eq!(writer.query(SELECT_USERS), "admin|open, guest|open");
}

#[test]
fn bulk_delete_is_repeated_on_a_row_that_a_retired_version_moved() {
    let remote = Remote::start(&MIGRATIONS, &format!("{INSERT_USERS}; {INSERT_IN_BULK}"));
    let late = remote.create_clone("late");
    late.commit_sql(RENAME_ADMIN);
    remote.upgrade_to(2);
    let writer = remote.create_clone("writer");
    writer.commit_sql("DELETE FROM users WHERE name <> 'bob'");
    late.migrate_from_remote();
    late.sync();
    retire_version(&remote, 1);
    assert_eq!(remote.sync_until_conflict(&writer), "moved: users, users");
    assert_fails(writer.resolve(Side::Ours, None, &[]), ErrorCode::Conflict);
    writer.resolve(Side::Theirs, None, &[]).unwrap();
    assert_eq!(writer.query("SELECT name FROM users ORDER BY name"), "bob, eve");
    writer.commit_sql("DELETE FROM users WHERE name <> 'bob'");
    assert_converged(&remote, &[&writer, &late]);
    assert_eq!(late.query("SELECT name FROM users"), "bob");
}

#[test]
fn delete_of_a_moved_row_conflicts_between_branches_of_which_one_has_retired_the_version() {
    for (source, target) in [("topic", DEFAULT_BRANCH), (DEFAULT_BRANCH, "topic")] {
        let remote = Remote::start(&MIGRATIONS, INSERT_USERS);
        let clone = remote.create_clone("clone");
        clone.create_branch("topic", None, true).unwrap();
        clone.commit_sql(RENAME_ADMIN);
        clone.sync();
        remote.upgrade_to(2);
        clone.migrate(MigrationSource::Branch("origin/main"), None).unwrap();
        retire_version(&remote, 1);
        clone.switch_branch(DEFAULT_BRANCH).unwrap();
        clone.migrate_from_remote();
        clone.sync();
        assert_fails(clone.merge("topic", ConflictPolicy::Stop), ErrorCode::SchemaVersion);
        clone.merge("topic", ConflictPolicy::Stop).unwrap();
        clone.delete_branch("retired-version-1", true).unwrap();

        clone.switch_branch(source).unwrap();
        clone.commit_sql(DELETE_ADMIN);
        clone.switch_branch(target).unwrap();
        assert_fails(clone.merge(source, ConflictPolicy::Stop), ErrorCode::Conflict);
        assert_moved(&clone);
        // The side that has not deleted the row wins.
        assert_eq!(clone.resolve(Side::Ours, None, &[]).unwrap().remaining_count, 0);
        clone.commit_sql(DELETE_ADMIN);
        clone.push(SWITCH).unwrap();
        assert_eq!(clone.query(SELECT_USERS), "guest|open");
    }
}

#[test]
fn write_to_a_child_conflicts_if_a_retired_version_exchanged_the_keys_of_the_parents() {
    let tasks = "CREATE TABLE tasks (user_id TEXT PRIMARY KEY REFERENCES users (id), title TEXT, state TEXT)";
    let schema = format!("{}; {tasks}", MIGRATIONS[0]);
    let insert_tasks = "INSERT INTO tasks VALUES ('1', 'first', 'open'), ('2', 'second', 'open')";
    let sql = "UPDATE tasks SET state = 'closed' WHERE title = 'first'";
    for cause in FORCED_CAUSES {
        let remote =
            Remote::start(&[&schema, MIGRATIONS[1]], &format!("{INSERT_USERS}; {insert_tasks}"));
        let writer = diverge_at_version_1(&remote, cause, SWAP_NAMES, 2);
        writer.commit_sql(sql);
        retire_and_keep_commits(&remote, &writer, cause, 1);
        assert_eq!(remote.sync_until_conflict(&writer), "moved: tasks");
        assert_eq!(writer.resolve(Side::Theirs, None, &[]).unwrap().remaining_count, 0);
        writer.commit_sql(sql);
        assert_converged(&remote, &[&writer]);
        assert_eq!(writer.query("SELECT state FROM tasks ORDER BY title"), "closed, open");
    }
}
