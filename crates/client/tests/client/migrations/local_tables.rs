//! Local tables across the branches of different schema versions.

use std::sync::{Arc, Mutex};

use anabranch_client::{
    ConflictPolicy, ErrorCode, MigrationSource, Options, Repository, SchemaVersion, Warning,
};
use anabranch_protocol::DEFAULT_BRANCH;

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

/// Returns a clone that was created at version 2, while the remote's branch `topic` is at version 1.
fn clone_after_rollout(migration: &str) -> (Remote, TestClone) {
    let schema = format!("{SCHEMA}; INSERT INTO drafts VALUES ('seed', 2)");
    let remote = Remote::start(&[&schema, migration], "INSERT INTO issues VALUES (1)");
    let author = remote.create_clone("author");
    author.create_branch("topic", None, true).unwrap();
    author.push(Default::default()).unwrap();
    remote.upgrade_to(2);
    let clone = remote.create_clone("clone");
    (remote, clone)
}

#[test]
fn an_older_branch_has_the_own_writes_to_a_local_table_that_a_migration_wrote() {
    for (migration, expected_rows) in [
        ("INSERT INTO drafts VALUES ('new', 7)", "new|8, own|4, seed|4"),
        ("ALTER TABLE drafts ADD tag TEXT; UPDATE drafts SET tag = upper(body)", "own|4, seed|4"),
        ("DELETE FROM drafts WHERE size > 100", "own|4, seed|4"),
    ] {
        let (_remote, clone) = clone_after_rollout(migration);
        let select = "SELECT body, size FROM drafts";
        clone.run_sql("INSERT INTO drafts (body, size) VALUES ('own', 2)");
        clone.run_sql("UPDATE drafts SET size = size + 1");
        clone.switch_branch("topic").unwrap();
        assert_eq!(clone.query(select), "own|3, seed|3", "{migration}");
        clone.run_sql("UPDATE drafts SET size = size + 1");
        clone.migrate(MigrationSource::Branch("main"), None).unwrap();
        assert_eq!(clone.query(select), expected_rows, "{migration}");
    }
}

#[test]
fn a_switch_to_an_older_branch_is_refused_if_local_writes_cannot_be_converted() {
    for migration in [
        SCALE_SIZES,
        COPY_ISSUES,
        "ALTER TABLE drafts DROP size",
        "CREATE LOCAL TABLE copy (body TEXT PRIMARY KEY); INSERT INTO copy SELECT body FROM drafts;
         DROP TABLE drafts; ALTER TABLE copy RENAME TO drafts",
    ] {
        let (remote, clone) = clone_after_rollout(migration);
        clone.run_sql("INSERT INTO drafts (body) VALUES ('own')");
        let rows = clone.query(DRAFTS);
        assert_fails(clone.switch_branch("topic"), ErrorCode::SchemaVersion);
        assert_eq!(clone.query(DRAFTS), rows);
        clone.run_sql("DELETE FROM drafts");
        clone.switch_branch("topic").unwrap();
        assert_eq!(clone.query(DRAFTS), "");

        let unwritten = remote.create_clone("unwritten");
        unwritten.switch_branch("topic").unwrap();
        assert_eq!(unwritten.query(DRAFTS), "seed|2", "{migration}");
    }
}

/// Returns a clone of the last of `migrations` after all others were retired, and its warnings.
fn clone_after_retirement(migrations: &[&str]) -> (Remote, TestClone, Vec<Warning>) {
    let remote = Remote::start(migrations, "INSERT INTO issues (id) VALUES (1), (2)");
    let version = migrations.len() as u32;
    let client = remote.upgrade_to(version).get_remote_client(None).unwrap();
    client.retire_version(DEFAULT_BRANCH, SchemaVersion(version - 1), true).unwrap();
    let warnings = Arc::new(Mutex::new(Vec::new()));
    let sink = Arc::clone(&warnings);
    let options = Options {
        warnings: Some(Arc::new(move |warning| sink.lock().unwrap().push(warning.clone()))),
        ..remote.get_options()
    };
    let path = remote.get_path("clone");
    let clone = Repository::clone_from(&remote.get_url(), &path, Default::default(), options);
    let (clone, warnings) = (remote.wrap(clone.unwrap()), warnings.lock().unwrap().clone());
    (remote, clone, warnings)
}

#[test]
fn a_local_statement_reads_a_live_version_if_its_previous_one_is_retired() {
    let schema = format!("{SCHEMA}; ALTER TABLE issues ADD weight INTEGER NOT NULL DEFAULT 5");
    let later = "ALTER TABLE issues DROP weight, ADD title TEXT DEFAULT 'x';
        UPDATE issues SET title = id; ALTER TABLE issues RENAME TO tickets";
    let (_remote, clone, warnings) = clone_after_retirement(&[&schema, COPY_ISSUES, later]);
    assert_eq!((clone.query(DRAFTS).as_str(), warnings), ("issue 1|1, issue 2|2", vec![]));

    // The lookup needs a hidden index of the synced table.
    let count = "INSERT INTO drafts VALUES ('five', 5), ('six', 6);
        UPDATE drafts SET size = (SELECT count(*) FROM issues WHERE weight = drafts.size)";
    let (_remote, clone, warnings) = clone_after_retirement(&[&schema, count]);
    assert_eq!((clone.query(DRAFTS).as_str(), warnings), ("five|2, six|0", vec![]));
}

#[test]
fn a_local_statement_that_lacks_its_input_leaves_the_other_local_rows() {
    let schema = format!(
        "{SCHEMA}; INSERT INTO drafts VALUES ('seed', 2); ALTER TABLE issues ADD weight INTEGER DEFAULT 5;
         CREATE LOCAL TABLE limits (id INTEGER PRIMARY KEY, weight INTEGER)"
    );
    for statements in [
        "INSERT INTO drafts SELECT 'heaviest', max(weight) FROM issues",
        "INSERT INTO limits SELECT 1, max(weight) FROM issues; ALTER TABLE limits ALTER weight SET NOT NULL",
    ] {
        let migration = format!(
            "{statements}; INSERT INTO drafts VALUES ('next', 3); UPDATE issues SET weight = weight * 10"
        );
        let (_remote, clone, warnings) = clone_after_retirement(&[&schema, &migration]);
        assert_eq!(clone.query(DRAFTS), "next|3, seed|2");
        assert_eq!(clone.query("SELECT * FROM limits"), "");
        assert!(matches!(warnings[..], [Warning::IncompleteLocalTables(_), ..]));
    }
}

#[test]
fn a_second_branch_derives_local_rows_only_from_the_commits_that_the_first_lacks() {
    let migrations = [
        "CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT)",
        "CREATE LOCAL TABLE own_notes (id INTEGER PRIMARY KEY, body TEXT);
         INSERT INTO own_notes SELECT * FROM notes; DROP TABLE notes",
    ];
    let rows = "INSERT INTO notes VALUES (1, 'old'), (2, 'old'), (3, 'old')";
    let main_sql = "UPDATE notes SET body = 'main' WHERE id = 1; DELETE FROM notes WHERE id = 2;
        INSERT INTO notes VALUES (4, 'main')";
    let topic_sql =
        "UPDATE notes SET body = 'topic' WHERE id = 3; INSERT INTO notes VALUES (5, 'topic')";
    for order in [["main", "topic"], ["topic", "main"]] {
        for (has_topic_commit, is_synced) in [(false, true), (true, true), (true, false)] {
            let remote = Remote::start(&migrations, rows);
            let clone = remote.create_clone("clone");
            // Both branches have this commit, although a sync moves it to another entry of main.
            clone.commit_sql("INSERT INTO notes VALUES (6, 'both'), (7, 'both')");
            clone.create_branch("topic", None, true).unwrap();
            if has_topic_commit {
                clone.commit_sql(topic_sql);
            }
            clone.switch_branch("main").unwrap();
            clone.commit_sql(&format!("{main_sql}; DELETE FROM notes WHERE id = 7"));
            if is_synced {
                clone.sync();
            }
            for name in order {
                clone.switch_branch(name).unwrap();
                clone.migrate_to(2);
            }
            let expected_rows = match has_topic_commit {
                true => "1|main, 3|topic, 4|main, 5|topic, 6|both",
                false => "1|main, 3|old, 4|main, 6|both",
            };
            assert_eq!(
                clone.query("SELECT * FROM own_notes"),
                expected_rows,
                "{order:?} {is_synced}"
            );
        }
    }
}

const MOVED_NOTES: [&str; 2] = [
    "CREATE TABLE notes (id TEXT PRIMARY KEY, body TEXT)",
    "CREATE LOCAL TABLE own_notes (id TEXT PRIMARY KEY, body TEXT);
     INSERT INTO own_notes SELECT * FROM notes; DROP TABLE notes",
];

#[test]
fn a_migration_that_is_repeated_after_an_abort_derives_the_current_rows() {
    for commits_before_abort in [false, true] {
        let remote = Remote::start(&MOVED_NOTES, "INSERT INTO notes VALUES ('a', 'first')");
        let clone = remote.create_clone("clone");
        clone.run_sql("UPDATE notes SET body = 'second'");
        clone.migrate_to(2);
        if commits_before_abort {
            clone.commit("Edit the note").unwrap();
        }
        clone.abort_migration().unwrap();
        clone.commit_sql("UPDATE notes SET body = 'third'");
        clone.migrate_to(2);
        assert_eq!(clone.query("SELECT * FROM own_notes"), "a|third");
    }
}

#[test]
fn a_third_branch_derives_its_changes_to_the_rows_of_both_earlier_ones() {
    for (has_unmerged_commit, expected_rows) in
        [(false, "x|new, y|new"), (true, "x|new, y|new, z|own")]
    {
        let remote = Remote::start(&MOVED_NOTES, "INSERT INTO notes VALUES ('a', 'first')");
        let clone = remote.create_clone("clone");
        for name in ["x", "y"] {
            clone.create_branch(name, Some("main"), true).unwrap();
            clone.commit_sql(&format!(
                "INSERT INTO notes VALUES ('{name}', 'old'), ('{name}2', 'old')"
            ));
        }
        clone.switch_branch("main").unwrap();
        for name in ["x", "y"] {
            clone.merge(name, ConflictPolicy::Stop).unwrap();
        }
        clone.commit_sql(
            "UPDATE notes SET body = 'new'; DELETE FROM notes WHERE id NOT IN ('x', 'y')",
        );
        for name in ["x", "y", "main"] {
            clone.switch_branch(name).unwrap();
            if has_unmerged_commit && name == "y" {
                clone.commit_sql("INSERT INTO notes VALUES ('z', 'own')");
            }
            clone.migrate_to(2);
        }
        assert_eq!(clone.query("SELECT * FROM own_notes"), expected_rows);
    }
}

#[test]
fn a_stale_branch_keeps_the_local_copy_of_a_row_that_was_uncommitted() {
    let copied_notes = [MOVED_NOTES[0], MOVED_NOTES[1].trim_end_matches("; DROP TABLE notes")];
    for migrations in [MOVED_NOTES, copied_notes] {
        let remote = Remote::start(&migrations, "INSERT INTO notes VALUES ('a', 'first')");
        let clone = remote.create_clone("clone");
        clone.create_branch("topic", None, false).unwrap();
        clone.run_sql("INSERT INTO notes VALUES ('b', 'second')");
        clone.migrate_to(2);
        clone.commit("Add a note").unwrap();
        clone.switch_branch("topic").unwrap();
        clone.migrate_to(2);
        assert_eq!(clone.query("SELECT * FROM own_notes"), "a|first, b|second");
    }
}
