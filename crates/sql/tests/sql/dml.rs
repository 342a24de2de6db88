//! INSERT, UPDATE, DELETE, upsert and RETURNING.

use anabranch_sql::SqlError;
use anabranch_table::{Value, ViolationKind};

use crate::support::{Database, format_numbers};

const SCHEMA: &str = "CREATE TABLE t (
    id INTEGER PRIMARY KEY, name TEXT UNIQUE, n INTEGER NOT NULL DEFAULT 7 CHECK (n >= 0), note TEXT DEFAULT 'none')";

fn create_database() -> Database {
    let mut database = Database::new(SCHEMA);
    database
        .execute("INSERT INTO t VALUES (1, 'a', 10, NULL), (2, 'b', 20, NULL), (3, 'c', 30, NULL)");
    database
}

#[test]
fn omitted_column_takes_its_default_and_explicit_null_does_not() {
    let mut database = Database::new(SCHEMA);
    database.execute(
        "INSERT INTO t (id) VALUES (1); INSERT INTO t (id, note) VALUES (2, NULL), (3, DEFAULT)",
    );
    assert_eq!(database.query("SELECT * FROM t"), "1|NULL|7|none; 2|NULL|7|NULL; 3|NULL|7|none");
    assert_eq!(database.query("UPDATE t SET note = DEFAULT WHERE id = 2 RETURNING note"), "none");
}

#[test]
fn default_values_evaluates_the_clock() {
    let mut database = Database::new(
        "CREATE TABLE t (at TIMESTAMP DEFAULT CURRENT_TIMESTAMP, b BOOLEAN DEFAULT TRUE, x TEXT)",
    );
    assert_eq!(
        database.query("INSERT INTO t DEFAULT VALUES RETURNING *"),
        "2026-03-01T12:00:00.000000Z|true|NULL"
    );
}

#[test]
fn values_are_converted_without_loss_or_refused() {
    let mut database =
        Database::new("CREATE TABLE t (i INTEGER, r REAL, s TEXT, b BOOLEAN, j JSON, x BLOB)");
    let (_, result) = database
        .try_execute("INSERT INTO t VALUES ('5', 2, 7, 'true', '[1]', x'00') RETURNING *", &[])
        .unwrap();
    let expected =
        [5.into(), 2.0.into(), "7".into(), true.into(), Value::Json("[1]".into()), vec![0].into()];
    assert_eq!(result.rows, [expected]);
    for (column, value) in
        [("i", "1.5"), ("i", "'x'"), ("b", "2"), ("j", "'{'"), ("x", "'text'"), ("s", "x'00'")]
    {
        let error = database.get_error(&format!("INSERT INTO t ({column}) VALUES ({value})"));
        assert!(matches!(error, SqlError::Type(_)), "{error:?}");
        assert!(error.to_string().contains(&format!("t.{column}")), "{error}");
    }
}

#[test]
fn failed_statement_writes_none_of_its_rows() {
    let mut database = create_database();
    assert_eq!(
        database.get_violation("INSERT INTO t (id) VALUES (8), (9), (1)"),
        ViolationKind::Unique
    );
    assert_eq!(
        database.get_violation("INSERT INTO t (id, name) VALUES (8, 'x'), (9, 'x')"),
        ViolationKind::Unique
    );
    assert_eq!(database.get_violation("UPDATE t SET n = 25 - n"), ViolationKind::Check);
    assert_eq!(database.get_violation("UPDATE t SET n = nullif(n, 30)"), ViolationKind::NotNull);
    assert_eq!(database.get_violation("INSERT INTO t (name) VALUES ('x')"), ViolationKind::NotNull);
}

#[test]
fn ignore_skips_rows_and_returning_omits_them() {
    let mut database = create_database();
    let sql = "INSERT OR IGNORE INTO t (id, name, n) VALUES (1, 'x', 1), (4, 'a', 1), (5, 'y', -1), (6, 'y', NULL), (7, 'y', 1) RETURNING id";
    assert_eq!(database.query(sql), "7");
    assert_eq!(database.execute("UPDATE OR IGNORE t SET name = 'a' WHERE id > 1"), 0);
}

#[test]
fn replace_deletes_every_conflicting_row() {
    let mut database = create_database();
    assert_eq!(database.execute("REPLACE INTO t (id, name, n) VALUES (1, 'b', NULL)"), 1);
    assert_eq!(database.query("SELECT id, name, n FROM t"), "1|b|7; 3|c|30");
}

#[test]
fn unique_keys_are_checked_at_the_end_of_an_update() {
    let mut database = create_database();
    database.execute("UPDATE t SET id = id + 1; UPDATE t SET name = CASE name WHEN 'a' THEN 'c' WHEN 'c' THEN 'a' ELSE name END");
    assert_eq!(database.query("SELECT id, name, n FROM t"), "2|c|10; 3|b|20; 4|a|30");
    assert_eq!(database.get_violation("UPDATE t SET id = 4 WHERE id = 2"), ViolationKind::Unique);
    assert_eq!(database.get_violation("UPDATE t SET name = 'z'"), ViolationKind::Unique);
}

#[test]
fn statement_does_not_read_its_own_writes() {
    let mut database = create_database();
    assert_eq!(database.execute("INSERT INTO t (id, n) SELECT id + 10, n FROM t"), 3);
    database.execute("UPDATE t SET n = (SELECT sum(n) FROM t)");
    assert_eq!(database.query("SELECT DISTINCT n FROM t"), "120");
}

#[test]
fn upsert_resolves_unqualified_names_to_the_stored_row() {
    let mut database = create_database();
    let sql = "INSERT INTO t (id, name, n) VALUES (1, 'x', 5), (1, 'x', 6), (2, 'x', 99), (9, 'c', 1), (4, 'd', 1)
        ON CONFLICT (id) DO UPDATE SET n = n + excluded.n WHERE excluded.n < t.n ON CONFLICT DO NOTHING RETURNING id, n";
    assert_eq!(database.query(sql), "1|15; 1|21; 4|1");
    let sql = "INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET name = 'b'";
    assert_eq!(database.get_violation(sql), ViolationKind::Unique);
    assert_eq!(
        database.get_violation("INSERT INTO t (id) VALUES (1) ON CONFLICT (name) DO NOTHING"),
        ViolationKind::Unique
    );
    assert!(matches!(
        database.get_error("INSERT INTO t (id) VALUES (1) ON CONFLICT (n) DO NOTHING"),
        SqlError::Invalid(_)
    ));
}

#[test]
fn update_from_changes_each_row_once() {
    let mut database = create_database();
    let sql = "WITH d (id, delta) AS (VALUES (1, 5), (1, 5), (3, 1)) UPDATE t AS x SET n = n + delta FROM d WHERE d.id = x.id";
    assert_eq!(database.execute(sql), 2);
    assert_eq!(database.query("SELECT n FROM t"), "15; 20; 31");
}

#[test]
fn row_value_assignment_and_limit_are_supported() {
    let mut database = create_database();
    database.execute("UPDATE t SET (n, note) = (SELECT t.id * 2, upper(t.name)); UPDATE t SET (name, n) = ('z', n + 1) ORDER BY n DESC LIMIT 1");
    assert_eq!(
        database.query("DELETE FROM t WHERE n IS DISTINCT FROM 2 RETURNING name, n, note"),
        "b|4|B; z|7|C"
    );
}

#[test]
fn common_table_expression_does_not_hide_the_target() {
    let mut database = create_database();
    assert_eq!(
        database.execute("WITH t AS (SELECT 2 AS id) DELETE FROM t WHERE id IN (SELECT id FROM t)"),
        1
    );
}

#[test]
fn clauses_that_only_select_allows_are_refused() {
    let mut database = create_database();
    for sql in [
        "UPDATE t SET n = max(n)",
        "UPDATE t SET n = row_number() OVER ()",
        "DELETE FROM t WHERE 1 GROUP BY note",
        "DELETE FROM t WHERE 0 UNION SELECT x'00'",
        "DELETE FROM t RETURNING count(*)",
        "DELETE FROM t WHERE",
        "INSERT INTO t (id, n) VALUES (5)",
        "INSERT INTO t (id, id) VALUES (5, 6)",
    ] {
        assert!(
            matches!(database.get_error(sql), SqlError::Syntax(_) | SqlError::Invalid(_)),
            "{sql}"
        );
    }
}

#[test]
fn statement_larger_than_the_write_buffer_keeps_constraints_and_indexes() {
    let mut database = Database::new(SCHEMA);
    let insert = format!(
        "{} INSERT INTO t SELECT n, 'n' || n, n, hex(zeroblob(1000)) FROM numbers",
        format_numbers(40_000)
    );
    assert_eq!(
        database.get_violation(&format!("{insert} UNION ALL SELECT 0, 'n1', 0, ''")),
        ViolationKind::Unique
    );
    assert_eq!(database.execute(&insert), 40_000);
    assert_eq!(database.execute("UPDATE t SET id = id + 1, name = 'n' || (id + 1)"), 40_000);
    assert_eq!(
        database.query("SELECT count(*), min(id), sum(id - n) FROM t WHERE name > ''"),
        "40000|2|40000"
    );
    assert_eq!(database.query("SELECT n FROM t WHERE name = 'n40001'"), "40000");
}

#[test]
fn returning_and_upserts_do_not_compute_a_random_common_table_again() {
    let mut database = Database::new("CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)");
    database.execute("INSERT INTO t VALUES (1, 0)");
    let with =
        "WITH r (v) AS (SELECT random()), copy (v) AS (SELECT v FROM r), c (v) AS (SELECT 7)";
    let upsert = "INSERT INTO t VALUES (1, (SELECT v FROM r)) ON CONFLICT DO UPDATE SET n =";
    for statement in [
        "UPDATE t SET n = (SELECT v FROM r) RETURNING (SELECT v FROM r)",
        "UPDATE t SET n = (SELECT v FROM r) RETURNING (SELECT v FROM copy)",
        "DELETE FROM t RETURNING (SELECT v FROM r)",
        &format!("{upsert} (SELECT v FROM r)"),
    ] {
        let error = database.get_error(&format!("{with} {statement}")).to_string();
        assert!(error.contains("random values"), "{statement}: {error}");
    }
    let sql = format!("{with} {upsert} excluded.n RETURNING (SELECT v FROM c), typeof(random())");
    assert!(database.query(&sql).starts_with('7'));
}

#[test]
fn returning_and_upserts_read_the_same_clock_as_their_common_table() {
    let mut database = Database::new("CREATE TABLE t (id INTEGER PRIMARY KEY, token TEXT)");
    database.execute("INSERT INTO t VALUES (1, NULL)");
    for time in ["strftime('%F %R:%f', 'now')", "strftime('%F %R:%f') || CURRENT_TIME"] {
        // The recursion only delays the second read. No timing can fail the assertions.
        let with = format!(
            "WITH RECURSIVE s (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 50000),
             c AS MATERIALIZED (SELECT {time} AS v, count(*) FROM s)"
        );
        let update = "UPDATE t SET token = (SELECT v FROM c)
            RETURNING iif(token = (SELECT v FROM c) AND token > '2020', 'equal', 'different')";
        assert_eq!(database.query(&format!("{with} {update}")), "equal");
        let upsert = "INSERT INTO t VALUES (1, (SELECT v FROM c)) ON CONFLICT DO UPDATE
            SET token = iif(excluded.token = (SELECT v FROM c), 'equal', 'different') RETURNING token";
        assert_eq!(database.query(&format!("{with} {upsert}")), "equal");
    }
}
