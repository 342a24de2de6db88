//! REKEY: the duplicate rules, lineage, and real data.

use anabranch_migrate::MigrateError;
use anabranch_table::Value;

use crate::fixture::{Database, create_tracker};

const KEEP: &str = "ALTER TABLE events REKEY id ORDERED BY created_at ON DUPLICATE KEEP";

#[test]
fn keep_gives_identical_rows_ordinals_and_one_group() {
    let mut migration = create_tracker().migrate(KEEP);
    let [first, second, single] =
        ["1", "2", "3"].map(|key| migration.input.get_row_id("events", &[key]));
    let targets = migration.find_targets(&first);
    assert_eq!((targets.len(), &migration.find_targets(&second)), (2, &targets));
    for target in &targets {
        let sources = migration.list_sources(target);
        assert_eq!(Vec::from_iter(sources.iter().map(|source| &source.row)), [&first, &second]);
        assert!(
            sources
                .iter()
                .all(|source| source.is_one_of_identical && source.copied_columns.len() == 3)
        );
    }
    assert!(!migration.list_sources(&migration.find_targets(&single)[0])[0].is_one_of_identical);

    migration.apply_late_change("DELETE FROM events WHERE id = 1");
    assert_eq!(migration.find_targets(&second), targets[..1]);
    assert_eq!(migration.find_targets(&first), []);
}

#[test]
fn keys_equal_those_of_later_inserts_and_follow_time() {
    let mut output = create_tracker().migrate(KEEP).get_output();
    let (expected, times) = (
        output.query("SELECT * FROM events"),
        output.query("SELECT group_concat(date(created_at) ORDER BY id) FROM events"),
    );
    assert_eq!(times, "2026-01-01,2026-01-01,2026-01-02,2026-01-03");
    output.execute(
        "DELETE FROM events; INSERT INTO events (issue_id, kind, created_at) VALUES ('gone', 'closed', '2026-01-03'),
           ('a', 'created', '2026-01-01'), ('c', 'created', '2026-01-02'), ('a', 'created', '2026-01-01')",
    );
    assert_eq!(output.query("SELECT * FROM events"), expected);
}

#[test]
fn second_rekey_changes_no_tree() {
    let output = create_tracker().migrate(KEEP).get_output();
    assert_eq!(output.migrate(KEEP).get_output().get_tables(), output.get_tables());
}

#[test]
fn collapse_keeps_the_smallest_row_and_reports_late_drops() {
    let mut migration = create_tracker()
        .migrate("ALTER TABLE events REKEY id FROM (issue_id) ON DUPLICATE COLLAPSE");
    let earlier_run = migration.run.clone();
    migration.apply_late_change("INSERT INTO events VALUES (5, 'c', 'claimed', '2026-01-02')");
    assert_eq!(
        migration.query("SELECT issue_id, kind FROM events"),
        "a|created; c|claimed; gone|closed"
    );

    let list_drops = |earlier_run| {
        let drops = migration
            .plan
            .list_dropped_rows(&migration.input.nodes, &migration.run, earlier_run, 10)
            .unwrap();
        let mut rows = Vec::from_iter(drops.into_iter().map(|dropped| dropped.row.unwrap()));
        rows.sort();
        rows
    };
    let [early_drop, late_drop] =
        ["2", "3"].map(|key| migration.input.get_row_id("events", &[key]));
    assert_eq!(list_drops(None), [early_drop, late_drop.clone()]);
    assert_eq!(list_drops(Some(&earlier_run)), std::slice::from_ref(&late_drop));
    let sources = migration.list_sources(&migration.find_targets(&late_drop)[0]);
    assert_eq!(Vec::from_iter(sources.iter().map(|source| source.copied_columns.len())), [2, 3]);
}

#[test]
fn fail_lists_the_duplicates_and_succeeds_once_they_are_corrected() {
    let (mut database, sql) = (create_tracker(), "\nALTER TABLE events REKEY id");
    let message = database.try_migrate(sql).map(drop).unwrap_err().to_string();
    assert!(message.contains("0002_test.sql:2: duplicate key: 2 rows of events"), "{message}");
    assert!(message.ends_with("rows: events (id = 1), events (id = 2)"), "{message}");
    database.execute("DELETE FROM events WHERE id = 2");
    assert_eq!(database.migrate(sql).query("SELECT count(*) FROM events"), "3");
}

#[test]
fn rekey_adds_its_column_to_a_table_with_another_key() {
    let mut migration =
        create_tracker().migrate("ALTER TABLE dependencies REKEY id FROM (issue_id, target)");
    migration.apply_late_change("UPDATE dependencies SET kind = 'related' WHERE issue_id = 'a'");
    assert_eq!(
        migration.query("SELECT issue_id, kind, length(id) FROM dependencies"),
        "a|related|36; c|blocks|36"
    );
}

#[test]
#[ignore = "needs the data sets in the directory ANABRANCH_TEST_DATA"]
fn data_set_real_events_keep_or_lose_their_identical_copies() {
    const COLUMNS: [&str; 8] = [
        "id",
        "issue_id",
        "event_type",
        "actor",
        "old_value",
        "new_value",
        "comment",
        "created_at",
    ];
    let path = anabranch_manual::get_data_set_path("tracker/events.jsonl");
    let lines = std::fs::read_to_string(path).unwrap();
    let format_row = |line: &str| {
        let event: serde_json::Value = serde_json::from_str(line).unwrap();
        let cells = COLUMNS.map(|column| {
            event[column]
                .as_str()
                .map_or(event[column].to_string(), |text| Value::Text(text.into()).to_sql_literal())
        });
        format!("({})", cells.join(", "))
    };
    let database = Database::new(
        "CREATE TABLE events (id INTEGER PRIMARY KEY, issue_id TEXT, event_type TEXT, actor TEXT, old_value TEXT, new_value TEXT, comment TEXT, created_at TIMESTAMP);
         CREATE INDEX events_by_issue ON events (issue_id, created_at)",
        &format!("INSERT INTO events VALUES {}", lines.lines().map(format_row).collect::<Vec<_>>().join(", ")),
    );
    assert_eq!(database.migrate(KEEP).query("SELECT count(*) FROM events"), "2123");
    let collapse = database.migrate(&KEEP.replace("KEEP", "COLLAPSE"));
    assert_eq!(
        (collapse.query("SELECT count(*) FROM events").as_str(), collapse.run.count_dropped_rows()),
        ("2101", 22)
    );
    let Err(MigrateError::RowsRejected { failures, total_count }) =
        database.try_migrate(&KEEP.replace("KEEP", "FAIL"))
    else {
        panic!("the rekey must fail");
    };
    assert_eq!(
        (total_count, failures.iter().map(|failure| failure.rows.len()).sum::<usize>()),
        (19, 41)
    );
}

#[test]
fn columns_that_keep_replaced_keys_are_named() {
    let database = Database::new(
        "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, parent TEXT);
         CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
         CREATE TABLE events (
           id INTEGER PRIMARY KEY, issue TEXT, declared TEXT REFERENCES issues, actor INTEGER, size INTEGER)",
        "INSERT INTO issues VALUES ('a-1', 'one', NULL), ('a-2', 'two', 'a-1');
         INSERT INTO users VALUES (1, 'ann'), (2, 'bob');
         INSERT INTO events VALUES (1, 'a-1', 'a-1', 1, 1), (2, 'gone', 'a-2', 2, 40), (3, NULL, NULL, 2, 50)",
    );
    for (migration, expected) in [
        ("ALTER TABLE issues REKEY id FROM (title)", "issues.parent 1/1, events.issue 1/2"),
        ("ALTER TABLE users REKEY id", "events.actor 3/3"),
        (
            "ALTER TABLE events ADD FOREIGN KEY (actor) REFERENCES users; ALTER TABLE users REKEY id",
            "",
        ),
        ("ALTER TABLE users REKEY id; ALTER TABLE events DROP actor", ""),
        ("ALTER TABLE users REKEY new_id FROM (name)", ""),
    ] {
        let plan = database.compile(migration).unwrap();
        let run = plan
            .run(&anabranch_tree::BulkContext::new(&database.nodes), &database.snapshot)
            .unwrap();
        let references = plan.find_undeclared_references(&database.nodes, &run).unwrap();
        let names = references.iter().map(|it| {
            format!("{}.{} {}/{}", it.table, it.column, it.matching_count, it.sampled_count)
        });
        assert_eq!(Vec::from_iter(names).join(", "), expected, "{migration}");
    }
}
