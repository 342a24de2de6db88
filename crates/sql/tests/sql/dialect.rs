//! Parameters, PostgreSQL syntax, views, added functions and tables, and statement descriptions.

use std::sync::Arc;

use anabranch_sql::{ExternalFunction, ExternalTable, SqlError, Statement};
use anabranch_table::{ColumnType, Value};

use crate::support::Database;

const SCHEMA: &str =
    "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, at TIMESTAMP, done BOOLEAN, data JSON)";

#[test]
fn parameters_are_bound_by_number() {
    let mut database = Database::new("");
    let parameters = ["a".into(), "b".into()];
    assert_eq!(database.query_with("SELECT $2, $1, $2", &parameters), "b|a|b");
    assert_eq!(database.query_with("SELECT ?, ?", &parameters), "a|b");
    assert_eq!(database.query_with("SELECT :x, :y, :x", &parameters), "a|b|a");
    assert!(matches!(
        database.get_error("SELECT $1"),
        SqlError::ParameterCount { expected: 1, actual: 0 }
    ));
}

#[test]
fn postgresql_syntax_works() {
    let mut database = Database::new(SCHEMA);
    database.execute("INSERT INTO public.t (id, name) VALUES (1, 'Ab')");
    assert_eq!(
        database
            .query_with("SELECT $1::int + 1, 'x'::text, -1.5::int, 1::float8 / 2", &["41".into()]),
        "42|x|-2|0.5"
    );
    assert_eq!(
        database.query("SELECT count(*)::text || 'x', CASE WHEN 1 THEN 't' END::boolean FROM t"),
        "1x|true"
    );
    assert_eq!(database.query("SELECT end::int FROM (SELECT '7' AS end)"), "7");
    let midnight = "2026-03-01T00:00:00.000000Z";
    for sql in [
        "'2026-03-01'::timestamptz",
        "'2026-03-01 23:59'::date",
        "CAST('2026-03-01' AS TIMESTAMP)",
        "TIMESTAMP '2026-03-01'",
    ] {
        assert_eq!(database.query(&format!("SELECT {sql}")), midnight);
    }
    assert_eq!(
        database.query("SELECT id FROM t WHERE name ILIKE 'a%' AND name REGEXP '^A.$'"),
        "1"
    );
    assert!(matches!(database.get_error("SELECT 'x'::int"), SqlError::Type(_)));
}

#[test]
fn postgresql_syntax_that_sqlite_would_misread_is_refused() {
    let mut database = Database::new("CREATE TABLE t (e TEXT, tags JSON)");
    for sql in [
        "SELECT E'a\\n' FROM t",
        "SELECT tags[1] FROM t",
        "SELECT $a$x$a$",
        "SELECT '1.5'::interval day",
        "SELECT 'abc'::varchar(2)",
        "SELECT '{1}'::int[]",
    ] {
        assert!(matches!(database.get_error(sql), SqlError::Unsupported(_)), "{sql}");
    }
}

#[test]
fn views_see_current_rows_and_keep_types() {
    let mut database = Database::new(&format!(
        "{SCHEMA}; CREATE VIEW open (key, flag) AS SELECT id, done FROM t WHERE NOT done;
        CREATE VIEW recent AS SELECT * FROM open WHERE key > '1'::int"
    ));
    assert_eq!(database.query("SELECT * FROM recent"), "");
    database.execute("INSERT INTO t (id, done) VALUES (1, FALSE), (2, FALSE), (3, TRUE)");
    assert_eq!(database.query("SELECT * FROM recent"), "2|false");
    assert!(matches!(database.get_error("DELETE FROM open"), SqlError::Unsupported(_)));
}

#[test]
fn json_functions_read_json_columns() {
    let mut database = Database::new(SCHEMA);
    database.execute(r#"INSERT INTO t (id, data) VALUES (1, '{"tags": [3, 4]}')"#);
    assert_eq!(
        database.query("SELECT data ->> '$.tags[0]', value FROM t, json_each(data, '$.tags')"),
        "3|3; 3|4"
    );
}

#[test]
fn statement_is_planned_again_after_a_migration() {
    let mut database = Database::new("CREATE TABLE t (id INTEGER PRIMARY KEY)");
    database.execute("INSERT INTO t VALUES (1)");
    assert_eq!(database.query("SELECT * FROM t"), "1");
    database.migrate("ALTER TABLE t ADD COLUMN n INTEGER NOT NULL DEFAULT 5").unwrap();
    assert_eq!(database.query("SELECT * FROM t"), "1|5");
}

#[test]
fn registered_tables_and_functions_are_callable() {
    let mut database = Database::new("");
    database.engine.register_table(ExternalTable {
        extended_columns: Vec::new(),
        name: "information_schema.repeat".into(),
        columns: vec![("is_last".into(), ColumnType::Boolean)],
        parameters: vec!["count".into()],
        list_reads: None,
        read: Arc::new(|_, arguments, _| {
            let count = if let Value::Integer(count) = arguments[0] { count } else { 1 };
            Ok(Box::new((1..=count).map(move |number| Ok(vec![(number == count).into()]))))
        }),
    });
    let body = Arc::new(|_: &anabranch_table::Snapshot, arguments: &[Value]| {
        Ok(format!("<{}>", arguments[0]).into())
    });
    database.engine.register_function(ExternalFunction {
        name: "wrap".into(),
        argument_count: Some(1),
        body,
    });
    assert_eq!(
        database.query("SELECT *, wrap(count) FROM information_schema.repeat(2)"),
        "false|<2>; true|<2>"
    );
    assert_eq!(database.query("SELECT * FROM information_schema.repeat"), "true");
}

#[test]
fn description_has_parameter_and_column_types() {
    let mut database = Database::new(SCHEMA);
    let format = |types: Vec<Option<ColumnType>>| {
        types.iter().map(|name| name.map_or("?", ColumnType::as_str)).collect::<Vec<_>>().join(" ")
    };
    for (sql, parameters, columns) in [
        (
            "SELECT *, count(*) FROM t WHERE at > $2 AND $1 = t.id LIMIT $3",
            "INTEGER TIMESTAMP INTEGER",
            "INTEGER TEXT TIMESTAMP BOOLEAN JSON INTEGER",
        ),
        (
            "SELECT max(at) m, id + 1 FROM t WHERE done IN (?, ?) AND id NOT BETWEEN ? AND ?",
            "BOOLEAN BOOLEAN INTEGER INTEGER",
            "TIMESTAMP INTEGER",
        ),
        (
            "SELECT $1::uuid, $2 FROM t WHERE (at, id) > ($3, $4)",
            "UUID ? TIMESTAMP INTEGER",
            "UUID ?",
        ),
        ("INSERT INTO t (done, id) VALUES ($1, $2) RETURNING at", "BOOLEAN INTEGER", "TIMESTAMP"),
        ("UPDATE t SET data = ?, id = id + ? WHERE name LIKE ?", "JSON INTEGER TEXT", ""),
    ] {
        let description = database
            .engine
            .describe(&database.transaction.snapshot, &Statement::parse(sql).unwrap(), &[])
            .unwrap();
        assert_eq!(format(description.parameter_types), parameters, "{sql}");
        assert_eq!(
            format(description.columns.iter().map(|column| column.column_type).collect()),
            columns,
            "{sql}"
        );
    }
}
