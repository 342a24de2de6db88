//! An author whose migration number was taken delivers the commits that use that migration.

use anabranch_client::{ConflictPolicy, ErrorCode, MigrationSource};

use crate::support::{Remote, SWITCH, TestClone, assert_fails, create_migrations};

const SCHEMA: &str = "CREATE TABLE issues (
    id INTEGER PRIMARY KEY, title TEXT, views INTEGER NOT NULL DEFAULT 0 MERGE SUM)";
const OWN_MIGRATION: &str = "ALTER TABLE issues ADD priority INTEGER;
    CREATE TABLE notes (id INTEGER PRIMARY KEY, issue_id INTEGER REFERENCES issues)";
const KEPT_BRANCH: &str = "aborted-migration-2";
const ISSUES: &str = "SELECT id, title, views, priority FROM issues";

/// Returns an author who has published [`OWN_MIGRATION`] after `other_migration`, and has commits on it
/// from when it had the number 2.
fn renumber_migration(other_migration: &str) -> (Remote, TestClone) {
    let rows = "INSERT INTO issues (id, title) VALUES (1, 'first'), (3, 'third')";
    let remote = Remote::start(&[SCHEMA, other_migration, OWN_MIGRATION], rows);
    let author = remote.create_clone("author");
    author.commit_sql("UPDATE issues SET views = views + 100 WHERE id = 1");
    let files = create_migrations(&[SCHEMA, OWN_MIGRATION]);
    author.migrate(MigrationSource::Files(&files), None).unwrap();
    // The abort replays this commit, and keeps the others.
    author.commit_sql("UPDATE issues SET views = views + 10 WHERE id = 1");
    author.commit_sql("UPDATE issues SET views = views + 1, priority = 5 WHERE id = 1");
    author.commit_sql(
        "INSERT INTO issues VALUES (2, 'second', 0, 1); INSERT INTO notes VALUES (1, 2);
         DELETE FROM issues WHERE id = 3",
    );
    remote.upgrade_to(2);
    author.abort_migration().unwrap();
    author.migrate_from_remote();
    author.sync();
    author.migrate_to(3);
    author.push(SWITCH).unwrap();
    author.sync();
    (remote, author)
}

#[test]
fn commits_of_a_renumbered_migration_are_merged_once() {
    let other = "ALTER TABLE issues ADD owner TEXT DEFAULT 'none'; CREATE TABLE tags (id INTEGER PRIMARY KEY)";
    let (remote, author) = renumber_migration(other);
    author.commit_sql("UPDATE issues SET views = views + 1000, owner = 'ann' WHERE id = 1");
    for _ in 0..2 {
        author.merge(KEPT_BRANCH, ConflictPolicy::Stop).unwrap();
        author.sync();
    }
    author.switch_branch(KEPT_BRANCH).unwrap();
    author.commit_sql("UPDATE issues SET views = views + 10000 WHERE id = 1");
    author.switch_branch("main").unwrap();
    author.merge(KEPT_BRANCH, ConflictPolicy::Stop).unwrap();
    author.sync();
    let reader = remote.create_clone("reader");
    assert_eq!(reader.query(ISSUES), "1|first|11111|5, 2|second|0|1");
    assert_eq!(reader.query("SELECT owner FROM issues"), "ann, none");
    assert_eq!(reader.query("SELECT * FROM notes"), "1|2");
    author.verify().unwrap();
}

#[test]
fn conflicting_commit_of_a_renumbered_migration_changes_nothing() {
    for (write, undo) in [
        ("UPDATE issues SET priority = 7 WHERE id = 1", "UPDATE issues SET priority = NULL"),
        ("UPDATE issues SET owner = 'ann' WHERE id = 3", "UPDATE issues SET owner = NULL"),
    ] {
        let (_remote, author) = renumber_migration("ALTER TABLE issues ADD owner TEXT");
        author.commit_sql(write);
        let root = author.get_root();
        assert_fails(author.merge(KEPT_BRANCH, ConflictPolicy::Stop), ErrorCode::Conflict);
        assert_eq!(author.get_root(), root);
        author.commit_sql(undo);
        author.merge(KEPT_BRANCH, ConflictPolicy::Stop).unwrap();
        assert_eq!(author.query(ISSUES), "1|first|111|5, 2|second|0|1");
    }
}

#[test]
fn commits_are_not_repeated_past_a_migration_that_rewrites_their_table() {
    let (_remote, author) = renumber_migration("UPDATE issues SET title = upper(title)");
    assert_fails(author.merge(KEPT_BRANCH, ConflictPolicy::Stop), ErrorCode::SchemaVersion);
}
