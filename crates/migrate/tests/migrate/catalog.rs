//! The shapes of data migration that a real work tracker shipped, each crossed by a late change.

use crate::fixture::{Database, create_tracker};

#[test]
fn constant_rows_join_late_rows_and_collide_with_them() {
    let mut migration =
        create_tracker().migrate("INSERT INTO config VALUES ('limit', '10'), ('mode', DEFAULT)");
    migration.apply_late_change("INSERT INTO config VALUES ('late', '1')");
    assert_eq!(
        migration.query("SELECT * FROM config WHERE key != 'statuses'"),
        "late|1; limit|10; mode|NULL"
    );
    let failures = migration.list_late_failures("INSERT INTO config VALUES ('limit', '20')");
    assert_eq!(failures[0].rows, [migration.input.get_row_id("config", &["limit"])]);
}

#[test]
fn insert_or_ignore_yields_to_a_late_row_and_returns_when_it_is_deleted() {
    let mut migration = create_tracker()
        .migrate("INSERT OR IGNORE INTO config SELECT 'limit', 40 - id * 10 FROM comments");
    let query = "SELECT value FROM config WHERE key = 'limit'";
    assert_eq!(migration.query(query), "10");
    assert_eq!(
        migration.apply_late_change("INSERT INTO config VALUES ('limit', '20')").query(query),
        "20"
    );
    assert_eq!(migration.apply_late_change("DELETE FROM config").query(query), "10");
}

#[test]
fn constant_row_is_no_copy_of_the_deleted_row_whose_key_it_takes() {
    let migration = create_tracker()
        .migrate("DELETE FROM config; INSERT INTO config VALUES ('statuses', '[]')");
    let row = migration.input.get_row_id("config", &["statuses"]);
    assert_eq!((migration.list_sources(&row), migration.find_targets(&row)), (vec![], vec![]));
}

#[test]
fn row_local_transform_applies_to_late_rows() {
    let mut migration = create_tracker().migrate(
        "UPDATE issues SET status = 'done', priority = priority * 10 WHERE status = 'closed'",
    );
    migration.apply_late_change("UPDATE issues SET status = 'closed' WHERE id = 'a'; UPDATE issues SET status = 'open' WHERE id = 'b'");
    assert_eq!(
        migration.query("SELECT id, status, priority FROM issues"),
        "a|done|10; b|open|2; c|open|NULL"
    );
    migration.apply_late_change("UPDATE issues SET kind = 'epic' WHERE id = 'a'");
    assert_eq!(
        migration.query("SELECT kind, priority FROM issues WHERE status = 'done'"),
        "epic|10"
    );
}

#[test]
fn filter_drops_and_restores_late_rows() {
    let mut migration = create_tracker().migrate("DELETE FROM events WHERE kind = 'created'");
    migration.apply_late_change("UPDATE events SET kind = 'edited' WHERE id = 1; INSERT INTO events (id, kind) VALUES (5, 'created')");
    assert_eq!(migration.query("SELECT id FROM events"), "1; 4");
    assert_eq!(migration.find_targets(&migration.input.get_row_id("events", &["5"])), []);
}

const MOVE: &str = "
    CREATE TABLE wisps (id TEXT PRIMARY KEY, status TEXT);
    CREATE TABLE wisp_comments (id INTEGER PRIMARY KEY, wisp_id TEXT REFERENCES wisps, body TEXT);
    INSERT INTO wisps SELECT id, status FROM issues WHERE kind = 'agent';
    INSERT INTO wisp_comments SELECT * FROM comments WHERE issue_id IN (SELECT id FROM issues WHERE kind = 'agent');
    DELETE FROM issues WHERE kind = 'agent';
";

#[test]
fn move_between_tables_follows_a_late_change_of_the_owner() {
    let mut migration = create_tracker().migrate(MOVE);
    assert!(!migration.plan.needs_recomputation());
    assert_eq!(migration.query("SELECT * FROM wisp_comments"), "3|c|three");
    migration.apply_late_change(
        "UPDATE issues SET kind = iif(id = 'a', 'agent', 'bug') WHERE id != 'b'",
    );
    assert_eq!(migration.query("SELECT * FROM wisp_comments"), "1|a|one; 2|a|two");
    assert_eq!(migration.query("SELECT * FROM comments"), "3|c|three");
    assert_eq!(migration.query("SELECT * FROM labels"), "c|blue");

    let (source, target) = (
        migration.input.get_row_id("issues", &["a"]),
        migration.get_output().get_row_id("wisps", &["a"]),
    );
    assert_eq!(migration.find_targets(&source), std::slice::from_ref(&target));
    let sources = migration.list_sources(&target);
    assert_eq!((sources.len(), &sources[0].row, sources[0].copied_columns.len()), (1, &source, 1));
    assert!(!migration.plan.lineage_map().is_identity(source.table));
}

#[test]
fn key_lookup_splits_a_column_by_the_existence_of_a_late_row() {
    let mut migration = create_tracker().migrate(
        "ALTER TABLE dependencies ADD COLUMN internal TEXT;
         UPDATE dependencies SET internal = CASE WHEN target LIKE 'external:%' THEN NULL
           WHEN target IN (SELECT id FROM issues) THEN target ELSE 'missing' END",
    );
    assert!(!migration.plan.needs_recomputation());
    assert_eq!(migration.query("SELECT issue_id, internal FROM dependencies"), "a|b; c|NULL");
    migration.apply_late_change("DELETE FROM issues WHERE id = 'b'");
    assert_eq!(migration.query("SELECT issue_id, internal FROM dependencies"), "a|missing; c|NULL");
}

#[test]
fn orphans_are_deleted_before_a_foreign_key_is_added() {
    let mut migration = create_tracker().migrate(
        "DELETE FROM events WHERE issue_id NOT IN (SELECT id FROM issues);
         ALTER TABLE events ADD FOREIGN KEY (issue_id) REFERENCES issues",
    );
    assert!(!migration.plan.needs_recomputation());
    migration.apply_late_change("INSERT INTO issues (id) VALUES ('gone'); DELETE FROM issues WHERE id = 'a'; INSERT INTO events (id) VALUES (5)");
    assert_eq!(migration.query("SELECT id FROM events"), "3; 4; 5");
    // NULL is not in the empty set.
    assert_eq!(
        migration.apply_late_change("DELETE FROM issues").query("SELECT id FROM events"),
        ""
    );
}

#[test]
fn update_from_keeps_the_larger_counter() {
    let database = Database::new(
        "CREATE TABLE counters (id TEXT PRIMARY KEY, n INTEGER); CREATE TABLE twins (id TEXT PRIMARY KEY, n INTEGER)",
        "INSERT INTO counters VALUES ('a', 1), ('b', 5); INSERT INTO twins VALUES ('a', 3), ('c', 7)",
    );
    let mut migration = database.migrate(
        "UPDATE counters SET n = max(counters.n, twins.n) FROM twins WHERE twins.id = counters.id;
         INSERT INTO counters SELECT * FROM twins WHERE true ON CONFLICT (id) DO NOTHING; DROP TABLE twins",
    );
    migration.apply_late_change(
        "INSERT INTO twins VALUES ('b', 9); INSERT INTO counters VALUES ('c', 8)",
    );
    assert_eq!(migration.query("SELECT * FROM counters"), "a|3; b|9; c|8");
}

#[test]
fn correlated_count_includes_late_rows() {
    let mut migration = create_tracker().migrate(
        "ALTER TABLE issues ADD COLUMN event_count INTEGER NOT NULL DEFAULT 0 MERGE SUM;
         UPDATE issues SET event_count = (SELECT count(*) FROM events WHERE issue_id = issues.id)",
    );
    assert!(!migration.plan.needs_recomputation());
    migration.apply_late_change(
        "UPDATE events SET issue_id = 'b' WHERE id = 1; INSERT INTO issues (id) VALUES ('gone')",
    );
    assert_eq!(migration.query("SELECT id, event_count FROM issues"), "a|1; b|1; c|1; gone|1");
}

#[test]
fn group_by_updates_only_the_late_groups() {
    let mut migration = create_tracker().migrate(
        "CREATE TABLE totals (kind TEXT PRIMARY KEY, n INTEGER, last INTEGER);
         INSERT INTO totals SELECT kind, count(*), max(id) FROM events GROUP BY kind",
    );
    assert!(!migration.plan.needs_recomputation());
    migration.apply_late_change("UPDATE events SET kind = 'edited' WHERE id IN (3, 4)");
    assert_eq!(migration.query("SELECT * FROM totals"), "created|2|2; edited|2|4");
    assert_eq!(
        migration.list_sources(&migration.get_output().get_row_id("totals", &["edited"])),
        []
    );
    let failures = migration.list_late_failures("INSERT INTO events (id) VALUES (9)");
    assert_eq!(failures[0].rows, [migration.input.get_row_id("events", &["9"])]);
}

#[test]
fn global_aggregate_is_recomputed() {
    let mut migration =
        create_tracker().migrate("INSERT INTO config SELECT 'sequence', max(id) FROM events");
    assert_eq!(migration.plan.describe_steps()[0].recomputed_for, ["events"]);
    migration.apply_late_change("INSERT INTO events (id) VALUES (70)");
    assert_eq!(migration.query("SELECT value FROM config WHERE key = 'sequence'"), "70");
}

#[test]
fn recursive_backfill_spreads_a_late_change_to_any_depth() {
    let mut migration = create_tracker().migrate(
        "ALTER TABLE issues ADD COLUMN is_blocked BOOLEAN NOT NULL DEFAULT false;
         WITH RECURSIVE blocked (id) AS (
           SELECT d.issue_id FROM dependencies d JOIN issues t ON t.id = d.target WHERE t.status = 'open'
           UNION SELECT child.id FROM issues child JOIN blocked ON child.parent_id = blocked.id)
         UPDATE issues SET is_blocked = true WHERE id IN (SELECT id FROM blocked)",
    );
    assert!(migration.plan.needs_recomputation());
    let query = "SELECT id FROM issues WHERE is_blocked";
    assert_eq!(migration.query(query), "");
    assert_eq!(
        migration.apply_late_change("UPDATE issues SET status = 'open'").query(query),
        "a; b; c"
    );
    assert_eq!(
        migration
            .apply_late_change("UPDATE issues SET parent_id = NULL WHERE id = 'c'")
            .query(query),
        "a; b"
    );
}

#[test]
fn late_cycle_fails_an_unbounded_recursion() {
    let mut migration = create_tracker().migrate(
        "WITH RECURSIVE chain (id) AS (
           SELECT 'a' UNION ALL SELECT child.id FROM issues child JOIN chain ON child.parent_id = chain.id)
         INSERT INTO config SELECT 'size', count(*) FROM chain",
    );
    let failures = migration.list_late_failures("UPDATE issues SET parent_id = 'c' WHERE id = 'a'");
    assert!(failures[0].message.contains("instruction limit"), "{failures:?}");
}

#[test]
fn one_row_becomes_many() {
    let mut migration = create_tracker().migrate(
        "INSERT INTO labels SELECT issues.id, tag.value FROM issues, json_each(issues.tags) AS tag
         UNION ALL SELECT id, 'kind:' || kind FROM issues WHERE priority = 2",
    );
    assert!(!migration.plan.needs_recomputation());
    migration.apply_late_change(r#"UPDATE issues SET tags = '["y","z"]' WHERE id = 'a'"#);
    assert_eq!(migration.query("SELECT * FROM labels"), "a|red; a|y; a|z; b|kind:task; c|blue");
    assert_eq!(migration.find_targets(&migration.input.get_row_id("issues", &["a"])).len(), 3);
    let failures = migration.list_late_failures("INSERT INTO labels VALUES ('a', 'z')");
    assert_eq!(
        failures[0].rows,
        [
            migration.input.get_row_id("issues", &["a"]),
            migration.input.get_row_id("labels", &["a", "z"])
        ]
    );
}

#[test]
fn configuration_value_becomes_rows_if_the_table_is_empty() {
    let mut migration = create_tracker().migrate(
        "INSERT INTO notes SELECT status.value FROM config, json_each(config.value) AS status
         WHERE config.key = 'statuses' AND NOT EXISTS (SELECT 1 FROM notes)",
    );
    assert_eq!(migration.query("SELECT * FROM notes"), "parked; review");
    assert_eq!(
        migration
            .apply_late_change("INSERT INTO notes VALUES ('own')")
            .query("SELECT * FROM notes"),
        "own"
    );
}

#[test]
fn renamed_status_writes_an_event_with_a_derived_key() {
    let database = create_tracker()
        .migrate("ALTER TABLE events REKEY id ORDERED BY created_at ON DUPLICATE KEEP")
        .get_output();
    let mut migration = database.migrate(
        "INSERT INTO events (issue_id, kind, created_at) SELECT id, 'created', '2026-01-01' FROM issues WHERE status = 'open';
         UPDATE issues SET status = 'todo' WHERE status = 'open'",
    );
    let query =
        "SELECT issue_id, count(*) FROM events WHERE created_at < '2026-01-02' GROUP BY issue_id";
    assert_eq!(migration.query(query), "a|3; c|1");
    migration.apply_late_change(
        "INSERT INTO events (issue_id, kind, created_at) VALUES ('a', 'created', '2026-01-01')",
    );
    assert_eq!(migration.query(query), "a|4; c|1");
    migration.apply_late_change("DELETE FROM events WHERE id = (SELECT min(id) FROM events)");
    assert_eq!(migration.query(query), "a|3; c|1");
}

#[test]
fn duplicate_edges_keep_the_smallest_key() {
    let mut migration = create_tracker().migrate(
        "DELETE FROM events WHERE id > (SELECT min(id) FROM events AS twin WHERE twin.issue_id = events.issue_id AND twin.kind = events.kind);
         CREATE UNIQUE INDEX one_event ON events (issue_id, kind)",
    );
    assert!(!migration.plan.needs_recomputation());
    assert_eq!(migration.query("SELECT id FROM events"), "1; 3; 4");
    assert_eq!(
        migration
            .apply_late_change("DELETE FROM events WHERE id = 1")
            .query("SELECT id FROM events"),
        "2; 3; 4"
    );
}

#[test]
fn table_rebuild_keeps_the_lineage_of_its_cells() {
    let mut migration = create_tracker().migrate(
        "CREATE VIEW kinds AS SELECT DISTINCT kind FROM events;
         CREATE TABLE rebuilt (kind TEXT, id INTEGER PRIMARY KEY, issue_id TEXT);
         INSERT INTO rebuilt SELECT kind, id, upper(issue_id) FROM events;
         DROP TABLE events; ALTER TABLE rebuilt RENAME TO events",
    );
    assert_eq!(
        migration.apply_late_change("DELETE FROM events WHERE id = 4").query("SELECT * FROM kinds"),
        "created"
    );
    let sources = migration.list_sources(&migration.get_output().get_row_id("events", &["3"]));
    assert_eq!(sources[0].row, migration.input.get_row_id("events", &["3"]));
    assert_eq!(
        Vec::from_iter(
            sources[0].copied_columns.iter().map(|(target, source)| (target.0, source.0))
        ),
        [(0, 2)]
    );
}

#[test]
fn local_tables_are_migrated_apart_and_may_read_synced_ones() {
    let mut database = create_tracker()
        .migrate("CREATE LOCAL TABLE leases (issue_id TEXT PRIMARY KEY, owner TEXT)")
        .get_output();
    database.execute("INSERT INTO leases VALUES ('a', 'me'), ('b', 'you')");
    let migration = database.migrate(
        "DELETE FROM leases WHERE issue_id IN (SELECT id FROM issues WHERE status = 'closed');
         ALTER TABLE leases ADD COLUMN n INTEGER; CREATE INDEX leases_by_n ON leases (n);
         UPDATE leases SET n = (SELECT count(*) FROM events WHERE issue_id = leases.issue_id);
         CREATE LOCAL TABLE local_events (id INTEGER PRIMARY KEY); INSERT INTO local_events SELECT id FROM events;
         DROP TABLE events; UPDATE issues SET status = 'closed'",
    );
    let mut output = migration.get_output();
    assert_eq!(output.query("SELECT * FROM leases"), "");
    let root = output.snapshot.get_root_hash().unwrap();
    let local = migration.plan.migrate_local_tables(
        &database.create_context(),
        &anabranch_migrate::SyncedInput::Run(migration.run.clone()),
        &database.snapshot.tables,
    );
    output.snapshot.tables.extend(local.unwrap().tables);
    assert_eq!(output.query("SELECT * FROM leases WHERE n = 2"), "a|me|2");
    assert_eq!(output.query("SELECT count(*) FROM local_events"), "4");
    assert_eq!(output.snapshot.get_root_hash().unwrap(), root);
}
