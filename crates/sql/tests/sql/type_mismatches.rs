//! Parameters and literals that SQLite would compare as another type than was meant.

use anabranch_sql::{Description, SqlError, Statement};
use anabranch_table::{ColumnType, Value};

use crate::support::Database;

fn create_database() -> Database {
    let mut database = Database::new(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, code TEXT, data JSON, digest BLOB, at TIMESTAMP, u UUID, flag BOOLEAN)",
    );
    database.execute(
        "INSERT INTO t (id, code, digest, at) VALUES (1, '2020-01-01', X'610062', '2020-01-01')",
    );
    database
}

fn describe_query(sql: &str) -> Description {
    let Database { mut engine, transaction, .. } = create_database();
    engine.describe(&transaction.snapshot, &Statement::parse(sql).unwrap(), &[]).unwrap()
}

#[test]
fn parameter_takes_its_type_through_subqueries() {
    use ColumnType::{Boolean, Integer, Text};
    for (sql, expected) in [
        ("WITH s AS (SELECT $1 AS low) DELETE FROM t WHERE id + 1 < (SELECT low FROM s)", Integer),
        ("SELECT 1 FROM t WHERE id + 1 IN (VALUES ($1))", Integer),
        (
            "SELECT 1 FROM t, (SELECT coalesce(x, NULL) AS y FROM (SELECT $1 AS x)) WHERE id + 1 > y",
            Integer,
        ),
        ("SELECT 1 FROM t WHERE (id + 1, 2) = (SELECT $1, 2)", Integer),
        (
            "WITH RECURSIVE r (n) AS (SELECT $1 UNION ALL SELECT n + 1 FROM r WHERE n < 9) SELECT n FROM r",
            Integer,
        ),
        ("WITH s (x) AS (SELECT $1) SELECT id FROM t EXCEPT SELECT x FROM s", Integer),
        ("WITH s (is_on) AS (SELECT $1) SELECT 1 FROM s WHERE is_on", Boolean),
        ("WITH s (x) AS (SELECT $1) SELECT 1 FROM s, t WHERE code = x", Text),
    ] {
        let description = describe_query(sql);
        assert_eq!(description.parameter_types, [Some(expected)], "{sql}");
        assert!(description.ambiguous_parameters.is_empty(), "{sql}");
    }
}

#[test]
fn parameter_with_two_readings_is_reported() {
    for (condition, is_ambiguous, is_respelled) in [
        ("data ->> 'n' > (SELECT $1)", true, false),
        ("data ->> 'n' > coalesce($1, NULL)", true, false),
        ("code = $1 OR id + 1 > $1", true, false),
        ("code = $1 OR id = $1", false, false),
        ("code = $1 OR EXISTS (SELECT 1 FROM (SELECT id AS n FROM t) WHERE n = $1)", false, false),
        (
            "code = $1 OR EXISTS (SELECT 1 FROM (SELECT id + 1 AS n FROM t) WHERE n = $1)",
            true,
            false,
        ),
        ("at > $1 AND date(at) <= $1 OR $1 = ''", false, false),
        ("EXISTS (SELECT 1 FROM (SELECT $1 AS x) WHERE id = x OR code LIKE x)", false, true),
        ("EXISTS (SELECT 1 FROM (SELECT $1 AS x) WHERE id = x OR code = x || '')", false, true),
        ("EXISTS (SELECT 1 FROM (SELECT $1 AS x) WHERE id = x OR instr(code, x))", false, true),
        ("id = $1 OR code = $1", false, true),
        ("at > $1 OR code LIKE $1", false, true),
        ("id = $1 OR code = $1::text OR code = 'x' || $1", false, false),
    ] {
        let description = describe_query(&format!("SELECT 1 FROM t WHERE {condition}"));
        let actual =
            (description.ambiguous_parameters == [0], description.respelled_parameters == [0]);
        assert_eq!(actual, (is_ambiguous, is_respelled), "{condition}");
    }
}

#[test]
fn text_that_would_be_compared_as_another_type_is_refused() {
    let mut database = create_database();
    for condition in [
        r"digest <> '\x610062'",
        r"digest NOT IN (X'00', '\x00')",
        r"digest <> coalesce(NULL, '\x610062')",
        r"digest <> 'a\000b'",
        r"digest NOT IN (VALUES ('\x610062'))",
        r"coalesce(digest, '') <> (SELECT '\x610062')",
        r"digest <> 'a\000b'::bytea",
        "coalesce(id > 7, 'true')",
        "at IN (SELECT at FROM t EXCEPT SELECT code FROM t)",
        "EXISTS (SELECT code FROM t INTERSECT SELECT u FROM t)",
        "EXISTS (SELECT flag FROM t UNION SELECT code FROM t)",
    ] {
        let sql = format!("DELETE FROM t WHERE {condition}");
        assert!(matches!(database.get_error(&sql), SqlError::Invalid(_)), "{condition}");
        assert!(database.migrate(&sql).is_err(), "{condition}");
        let view = format!("CREATE VIEW v AS SELECT id FROM t WHERE {condition}");
        assert!(database.migrate(&view).is_err(), "{condition}");
    }
    assert_eq!(database.query("SELECT id FROM t WHERE digest <> 'abc'"), "1");
    assert_eq!(database.query(r"SELECT id FROM t WHERE digest = '\x610062'::bytea"), "1");
    assert_eq!(database.query("SELECT at FROM t EXCEPT SELECT code::timestamp FROM t"), "");
}

#[test]
fn number_is_never_compared_with_a_timestamp() {
    for bound in ["coalesce($1, now())", "(SELECT coalesce($1, now()))"] {
        let sql = format!("DELETE FROM t WHERE at > {bound}");
        let result = create_database().try_execute(&sql, &[Value::Integer(1_767_225_600)]);
        assert!(matches!(result, Err(SqlError::Invalid(_))), "{bound}");
    }
}

#[test]
fn parameter_that_no_column_can_hold_is_refused() {
    for value in [Value::Real(f64::NAN), Value::Timestamp(1_767_225_600_000_000_000)] {
        let result = create_database().try_execute("SELECT $1", &[value]);
        assert!(matches!(result, Err(SqlError::Type(_))), "{result:?}");
    }
}

#[test]
fn date_function_reads_a_parameter_whose_offset_has_no_minutes() {
    let mut database = create_database();
    for (sql, parameter, expected) in [
        ("SELECT datetime($1, '-1 day')", "2026-03-01 10:00:00+00", "2026-02-28 10:00:00"),
        ("SELECT strftime('%H:%M', coalesce($1, 'now'))", "2026-03-01 10:00:00.5-0530", "15:30"),
        ("SELECT date($1)", "2026-03-01 +01", "2026-03-01"),
        ("SELECT date($1, 'unixepoch')", "20260301", "1970-08-23"),
        ("SELECT time($1)", "10:00-02:00", "12:00:00"),
    ] {
        assert_eq!(database.query_with(sql, &[parameter.into()]), expected, "{sql}");
    }
}

#[test]
fn year_before_the_common_era_is_not_read_as_one_of_it() {
    let error = create_database().get_error("UPDATE t SET at = '0044-03-15 12:00:00+00 BC'");
    assert!(matches!(error, SqlError::Type(_)), "{error}");
}

#[test]
fn parameter_is_a_date_only_if_each_use_casts_it_to_one() {
    for (condition, is_date) in
        [("at::date = $1::date", true), ("at::date = $1::date AND at > $1", false)]
    {
        let description = describe_query(&format!("SELECT 1 FROM t WHERE {condition}"));
        assert_eq!(description.date_parameters == [0], is_date, "{condition}");
    }
}

#[test]
fn range_frame_with_an_offset_is_refused_over_times() {
    let mut database = create_database();
    let format_query = |key, frame| format!("SELECT count(*) OVER (ORDER BY {key} {frame}) FROM t");
    for key in ["at", "date(at)", "coalesce(at, now())"] {
        let error = database.get_error(&format_query(key, "RANGE 86400 PRECEDING")).to_string();
        assert!(error.contains("unixepoch()"), "{key}: {error}");
    }
    for (key, frame) in [
        ("unixepoch(at)", "RANGE 86400 PRECEDING"),
        ("at", "RANGE UNBOUNDED PRECEDING"),
        ("at", "ROWS 1 PRECEDING"),
        ("at", "GROUPS 1 PRECEDING"),
    ] {
        assert_eq!(database.query_with(&format_query(key, frame), &[]), "1", "{key} {frame}");
    }
}
