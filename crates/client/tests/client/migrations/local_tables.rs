//! Local tables across the branches of different schema versions.

use anabranch_client::{ConflictPolicy, ErrorCode, MigrationSource};

use crate::support::{Remote, TestClone, assert_fails, create_migrations};

const SCHEMA: &str = "CREATE TABLE issues (id INTEGER PRIMARY KEY);
    CREATE LOCAL TABLE drafts (body TEXT PRIMARY KEY, size INTEGER NOT NULL DEFAULT 0 MERGE SUM)";
const ADD_COLUMN: &str = "ALTER TABLE issues ADD COLUMN title TEXT";
const SCALE_SIZES: &str = "UPDATE drafts SET size = size * 10";
const DRAFTS: &str = "SELECT * FROM drafts";

/// Returns a remote at version 2, and a clone at version 1 with one draft and the branch `topic`.
fn start_rollout(migration: &str) -> (Remote, TestClone) {
    let remote = Remote::start(&[SCHEMA, migration], "INSERT INTO issues VALUES (1)");
    let clone = remote.create_clone("clone");
    clone.run_sql("INSERT INTO drafts VALUES ('first', 1)");
    clone.create_branch("topic", None, false).unwrap();
    remote.upgrade_to(2);
    (remote, clone)
}

#[test]
fn a_switch_to_a_newer_branch_migrates_the_local_tables_once() {
    for (migration, expected_rows) in [(ADD_COLUMN, "first|1"), (SCALE_SIZES, "first|10")] {
        let (_remote, clone) = start_rollout(migration);
        clone.create_branch("work", Some("origin/main"), true).unwrap();
        assert_eq!(clone.query(DRAFTS), expected_rows);
        clone.switch_branch("main").unwrap();
        clone.migrate_from_remote();
        clone.delete_branch("topic", false).unwrap();
        clone.sync();
        assert_eq!(clone.query(DRAFTS), expected_rows);
    }
}

#[test]
fn a_switch_from_an_unpublished_migration_to_a_published_one_keeps_the_local_rows() {
    let (_remote, clone) = start_rollout(SCALE_SIZES);
    let files = create_migrations(&[SCHEMA, "CREATE TABLE other (id INTEGER PRIMARY KEY)"]);
    clone.migrate(MigrationSource::Files(&files), None).unwrap();
    clone.create_branch("work", Some("origin/main"), true).unwrap();
    assert_eq!(clone.query(DRAFTS), "first|10");
}

#[test]
fn a_switch_to_an_older_branch_shows_the_unchanged_local_tables() {
    let (remote, clone) = start_rollout(ADD_COLUMN);
    clone.switch_branch("topic").unwrap();
    clone.push(Default::default()).unwrap();
    let newer = remote.create_clone("newer");
    newer.run_sql("INSERT INTO drafts VALUES ('kept', 1), ('deleted', 1)");
    newer.switch_branch("topic").unwrap();
    assert_eq!(newer.query(DRAFTS), "deleted|1, kept|1");
    newer.run_sql("UPDATE drafts SET size = size + 2 WHERE body = 'kept'");
    newer.switch_branch("main").unwrap();
    newer.run_sql("DELETE FROM drafts WHERE body = 'deleted'");
    newer.delete_branch("topic", false).unwrap();
    assert_eq!(newer.query(DRAFTS), "kept|3");
}

/// Writes a draft on `topic` after `main` has migrated, and merges that branch.
fn merge_older_branch(clone: &TestClone) {
    clone.migrate_from_remote();
    clone.switch_branch("topic").unwrap();
    clone.commit_sql("INSERT INTO issues VALUES (2); INSERT INTO drafts VALUES ('second', 2)");
    clone.switch_branch("main").unwrap();
    clone.merge("topic", ConflictPolicy::default()).unwrap();
}

#[test]
fn deleting_an_older_branch_moves_its_local_writes() {
    let (_remote, clone) = start_rollout(ADD_COLUMN);
    merge_older_branch(&clone);
    clone.delete_branch("topic", false).unwrap();
    clone.sync();
    assert_eq!(clone.query(DRAFTS), "first|1, second|2");
}

#[test]
fn deleting_an_older_branch_is_refused_until_its_local_writes_are_migrated() {
    let (_remote, clone) = start_rollout(SCALE_SIZES);
    merge_older_branch(&clone);
    assert_fails(clone.delete_branch("topic", false), ErrorCode::Usage);
    clone.switch_branch("topic").unwrap();
    clone.migrate(MigrationSource::Branch("main"), None).unwrap();
    clone.switch_branch("main").unwrap();
    clone.delete_branch("topic", false).unwrap();
    clone.sync();
    assert_eq!(clone.query(DRAFTS), "first|10, second|20");
}

#[test]
fn deleting_a_newer_branch_is_refused_only_if_it_has_local_writes() {
    let (_remote, clone) = start_rollout(SCALE_SIZES);
    for name in ["unchanged", "changed"] {
        clone.create_branch(name, Some("origin/main"), true).unwrap();
        if name == "changed" {
            clone.run_sql("INSERT INTO drafts VALUES ('second', 2)");
        }
        clone.switch_branch("main").unwrap();
        assert_eq!(clone.delete_branch(name, false).is_ok(), name == "unchanged");
    }
    clone.migrate(MigrationSource::Branch("changed"), None).unwrap();
    clone.delete_branch("changed", false).unwrap();
    assert_eq!(clone.query(DRAFTS), "first|10, second|2");
}

#[test]
fn a_rehearsal_runs_the_steps_of_local_tables() {
    let (_remote, clone) = start_rollout("CREATE UNIQUE INDEX drafts_size ON drafts (size)");
    clone.run_sql("INSERT INTO drafts VALUES ('second', 1)");
    let files = create_migrations(&[SCHEMA, "CREATE UNIQUE INDEX drafts_size ON drafts (size)"]);
    assert_fails(clone.check_migrations(&files, true), ErrorCode::Constraint);
}

#[test]
fn leading_zeros_stop_a_conversion_only_until_it_is_published() {
    let migrations = [
        "CREATE TABLE offices (id INTEGER PRIMARY KEY, code TEXT)",
        "ALTER TABLE offices ALTER code TYPE INTEGER",
    ];
    let remote = Remote::start(&migrations, "INSERT INTO offices VALUES (1, '1234')");
    let clone = remote.create_clone("clone");
    clone.run_sql("INSERT INTO offices VALUES (2, '01234')");
    let migrate = || clone.migrate(MigrationSource::Files(&remote.migrations), None);
    assert_fails(migrate(), ErrorCode::Constraint);
    clone.commit("Add an office").unwrap();
    assert_fails(migrate(), ErrorCode::Constraint);
    remote.upgrade_to(2);
    migrate().unwrap();
    assert_eq!(clone.query("SELECT code FROM offices"), "1234, 1234");
}

#[test]
fn equal_local_writes_of_two_versions_conflict_until_one_is_undone() {
    let schema = "CREATE TABLE issues (id INTEGER PRIMARY KEY);
        CREATE LOCAL TABLE usage (id INTEGER PRIMARY KEY, total INTEGER);
        CREATE LOCAL TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP)";
    for (write, undo) in [
        ("UPDATE usage SET total = total + 1", "UPDATE usage SET total = total - 1"),
        ("INSERT INTO events (kind) VALUES ('retried')", "DELETE FROM events"),
    ] {
        let remote = Remote::start(&[schema, ADD_COLUMN], "INSERT INTO issues VALUES (1)");
        let clone = remote.create_clone("clone");
        clone.run_sql("INSERT INTO usage VALUES (1, 0)");
        clone.create_branch("topic", None, false).unwrap();
        clone.migrate_to(2);
        clone.run_sql(write);
        clone.switch_branch("topic").unwrap();
        clone.run_sql(write);
        assert_fails(clone.migrate(MigrationSource::Branch("main"), None), ErrorCode::Conflict);
        clone.run_sql(undo);
        clone.migrate_to(2);
        clone.run_sql(write);
        assert_eq!(clone.query("SELECT total + (SELECT count(*) FROM events) FROM usage"), "2");
    }
}

const COPY_ISSUES: &str = "INSERT INTO drafts SELECT 'issue ' || id, id FROM issues";

#[test]
fn a_switch_does_not_fail_on_the_synced_rows_of_the_branch_that_it_leaves() {
    let cases = [(SCALE_SIZES, "first|10"), (COPY_ISSUES, "first|1, issue 1|1")];
    for (statement, expected_rows) in cases {
        let (_remote, clone) =
            start_rollout(&format!("ALTER TABLE issues ADD CHECK (id < 5); {statement}"));
        clone.commit_sql("INSERT INTO issues VALUES (7)");
        clone.create_branch("work", Some("origin/main"), true).unwrap();
        assert_eq!(clone.query(DRAFTS), expected_rows);
    }
}

#[test]
fn a_new_clone_runs_the_local_statements_of_every_migration() {
    let schema = format!("{SCHEMA}; INSERT INTO drafts VALUES ('seed', 2)");
    let migrations = [&schema, COPY_ISSUES, ADD_COLUMN, SCALE_SIZES];
    let remote = Remote::start(&migrations, "INSERT INTO issues VALUES (1)");
    let early = remote.create_clone("early");
    assert_eq!(early.query(DRAFTS), "seed|2");
    remote.upgrade_to(4);
    early.migrate_from_remote();
    for clone in [early, remote.create_clone("late")] {
        clone.sync();
        assert_eq!(clone.query(DRAFTS), "issue 1|10, seed|20");
    }
}

#[test]
fn an_older_branch_has_the_rows_of_a_local_table_that_got_a_column_and_an_index() {
    let (remote, clone) =
        start_rollout("ALTER TABLE drafts ADD tag TEXT; CREATE INDEX by_tag ON drafts (tag)");
    clone.switch_branch("topic").unwrap();
    clone.push(Default::default()).unwrap();
    let newer = remote.create_clone("newer");
    newer.run_sql("INSERT INTO drafts VALUES ('kept', 1, 'red')");
    newer.switch_branch("topic").unwrap();
    assert_eq!(newer.query(DRAFTS), "kept|1");
    newer.run_sql("UPDATE drafts SET size = size + 2");
    newer.migrate(MigrationSource::Branch("main"), None).unwrap();
    assert_eq!(newer.query("SELECT * FROM drafts WHERE tag = 'red'"), "kept|3|red");
}
