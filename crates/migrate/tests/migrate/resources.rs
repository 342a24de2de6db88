//! A step's memory is bounded whatever its rows, and so is its time if the context has limits.

use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_tree::bulk::EvaluationLimits;

use crate::fixture::Database;

fn create_events(row_count: usize) -> Database {
    Database::new(
        "CREATE TABLE events (id TEXT PRIMARY KEY, kind INTEGER, payload TEXT)",
        &format!(
            "WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < {row_count})
             INSERT INTO events SELECT i, i % 3 * (i > 1), printf('%01000d', (i + 7) % 5000) FROM series"
        ),
    )
}

#[test]
fn group_that_is_read_twice_has_the_result_of_one_in_memory() {
    // Each group has 2 MB, and its origins have different lengths.
    let database = create_events(6000);
    let mut migration = database.migrate(
        "CREATE TABLE samples (kind INTEGER PRIMARY KEY, payload TEXT);
         INSERT OR IGNORE INTO samples SELECT kind, payload FROM events;
         ALTER TABLE events REKEY id FROM (kind) ON DUPLICATE COLLAPSE",
    );
    let select = "SELECT kind, CAST(payload AS INTEGER) FROM samples";
    assert_eq!(migration.query(select), "0|2; 1|0; 2|1");
    assert_eq!(migration.run.count_dropped_rows(), 5997);
    // The propagation holds its groups in memory, and is compared with a bulk run.
    migration.apply_late_change("DELETE FROM events WHERE id IN ('4993', '4994', '4995')");
    assert_eq!(migration.query(select), "0|5; 1|3; 2|4");

    let failures = database.list_failures("ALTER TABLE events REKEY id FROM (kind)");
    assert!(failures.iter().any(|it| it.message.contains("2001 rows")), "{failures:?}");
}

#[test]
fn query_that_exceeds_a_limit_of_its_context_fails() {
    let database = create_events(2000);
    for (select, cpu_time, expected_key) in [
        ("SELECT count(*)", Duration::ZERO, "query_cpu_seconds"),
        ("SELECT a.payload || b.payload || c.payload", Duration::MAX, "query_output_mib"),
    ] {
        let sql = format!(
            "CREATE TABLE results (value TEXT); INSERT INTO results {select}
             FROM events a, events b, events c, events d WHERE a.id || b.id || c.id || d.id <> ''"
        );
        let limits = EvaluationLimits { cpu_time, output_bytes: 0, report_excess: None };
        let context = database.create_context().with_evaluation_limits(Some(limits));
        let error = database.compile(&sql).unwrap().run(&context, &database.snapshot).unwrap_err();
        assert_eq!(error.get_code(), ErrorCode::Limit, "{error}");
        assert!(error.to_string().contains(expected_key), "{error}");
    }
}

#[test]
fn sum_fails_only_if_its_total_overflows() {
    let rows = "INSERT INTO offers VALUES (1, 9223372036854775807), (2, 1), (3, -5)";
    let database =
        Database::new("CREATE TABLE offers (id INTEGER PRIMARY KEY, amount INTEGER)", rows);
    let mut migration = database.migrate(
        "CREATE TABLE totals (id INTEGER PRIMARY KEY, total INTEGER);
         INSERT INTO totals SELECT 1, sum(amount) FROM offers",
    );
    assert_eq!(migration.query("SELECT total FROM totals"), "9223372036854775803");
    assert_eq!(migration.list_late_failures("DELETE FROM offers WHERE id = 3").len(), 1);
}
