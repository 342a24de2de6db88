//! The deterministic engine and the row evaluators.

use std::ops::{Bound, ControlFlow};

use anabranch_frontend::{Catalog, print_query, resolve_query};
use anabranch_sql::{
    CheckEvaluator, DeterministicEngine, Engine, QueryLimits, RowSelection, SourceRows, SqlError,
    evaluate_constant, find_check_violations,
};
use anabranch_table::{Check, Key, RowChange, Value};

use crate::support::{Database, format_numbers, format_rows};

fn create_database(row_count: u64) -> Database {
    let mut database = Database::new(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, data TEXT, CONSTRAINT small CHECK (n < 1000000), CONSTRAINT flagged CHECK (data ->> 'ok'))",
    );
    database.execute(&format!(
        "{} INSERT INTO t (id, n) SELECT n, n * 10 FROM numbers",
        format_numbers(row_count)
    ));
    database
}

fn run_query(
    database: &Database,
    sql: &str,
    selection: Option<RowSelection>,
    instruction_limit: Option<u64>,
) -> Result<String, SqlError> {
    let source =
        selection.map(|selection| SourceRows { table: database.get_table("t").id, selection });
    let limits = QueryLimits { instruction_limit, ..QueryLimits::default() };
    let source_table = source.as_ref().map(|source| source.table);
    let catalog = Catalog { source_table, ..Catalog::new(&database.transaction.snapshot.schema) };
    let mut rows = Vec::new();
    DeterministicEngine::new().run_query(
        &database.nodes,
        &database.transaction.snapshot,
        &print_query(&resolve_query(&catalog, sql)?),
        source.as_ref(),
        &limits,
        &mut |row| {
            rows.push(row);
            ControlFlow::Continue(())
        },
    )?;
    Ok(format_rows(&rows))
}

fn create_key(id: i64) -> Key {
    Key::from_values([Value::Integer(id)])
}

#[test]
fn only_the_source_table_is_restricted() {
    let database = create_database(5);
    let sql = "SELECT s.id, t.n, (SELECT count(*) FROM t) FROM t JOIN anabranch_source AS s ON t.id = s.id + 1";
    let range =
        RowSelection::Range(Bound::Excluded(create_key(1).0), Bound::Included(create_key(3).0));
    assert_eq!(run_query(&database, sql, Some(range), None).unwrap(), "2|30|5; 3|40|5");
    let keys = RowSelection::Keys([4, 9, 1].map(create_key).into());
    assert_eq!(run_query(&database, sql, Some(keys), None).unwrap(), "4|50|5; 1|20|5");
}

#[test]
fn clock_and_randomness_are_refused() {
    for expression in [
        "random()",
        "now()",
        "CURRENT_TIMESTAMP",
        "CURRENT_DATE",
        "sqlite_version()",
        "date('now')",
        "date('n' || 'OW')",
        "date(CAST('now' AS BLOB))",
        "date('now' || char(0) || 'x')",
        "unixepoch()",
        "strftime('%Y')",
        "datetime('subsec')",
        "datetime('2026-03-01', 'localtime')",
        "timediff('2026-03-01', 'now')",
    ] {
        let result = evaluate_constant(expression);
        assert!(matches!(result, Err(SqlError::Nondeterministic(_))), "{expression}: {result:?}");
    }
    assert_eq!(
        evaluate_constant("datetime('2026-03-01', '+1 day', 'subsec')").unwrap(),
        "2026-03-02 00:00:00.000".into()
    );
}

#[test]
fn unindexed_joins_take_a_linear_number_of_instructions() {
    let database = create_database(5000);
    for sql in [
        "SELECT count(*) FROM t AS a JOIN t AS b ON b.n = a.n + 10",
        "SELECT count(b.id) FROM t AS a LEFT JOIN t AS b ON b.n IS a.n + 10 AND b.data IS NULL",
        "SELECT sum((SELECT count(*) FROM t AS b WHERE b.n = a.n + 10)) FROM t AS a",
    ] {
        assert_eq!(run_query(&database, sql, None, Some(100 * 5000)).unwrap(), "4999", "{sql}");
    }
    let quadratic = run_query(
        &database,
        "SELECT count(*) FROM t AS a, t AS b WHERE a.n + b.n = 0",
        None,
        Some(100 * 5000),
    );
    assert!(matches!(quadratic, Err(SqlError::Evaluation(_))));
}

#[test]
fn check_uses_column_affinity_and_refuses_other_rows() {
    let table = create_database(1).get_table("t");
    let compile = |expression: &str| {
        let mut table = (*table).clone();
        table.checks = vec![Check { name: "c".into(), expression: expression.into() }];
        CheckEvaluator::new(&table)
    };
    let row: [Value; 3] = [1.into(), 10.into(), Value::Null];
    let evaluator = compile("t.n = '10' AND id + n = 11").unwrap();
    assert_eq!(evaluator.find_violations(&table.encode_key(&row), &row).unwrap(), []);
    for expression in ["(SELECT 1 FROM t)", "sum(n)", "?", "absent", "1), (2"] {
        assert!(compile(expression).is_err(), "{expression}");
    }
}

#[test]
fn check_is_violated_when_false_or_failing_and_not_when_null() {
    let table = create_database(1).get_table("t");
    let rows = [(1, Value::Null, "{}"), (2, 1_000_000.into(), r#"{"ok": 1}"#), (3, 1.into(), "{")];
    let changes = rows.map(|(id, n, data)| RowChange {
        key: create_key(id),
        before: None,
        after: Some(vec![id.into(), n, data.into()]),
    });
    let violations = find_check_violations(&table, &changes).unwrap();
    let actual: Vec<_> = violations
        .iter()
        .map(|violation| {
            (
                &*violation.constraint_name,
                violation.columns.join(","),
                violation.rows[0].key.clone(),
            )
        })
        .collect();
    assert_eq!(
        actual,
        [("small", "n".into(), create_key(2)), ("flagged", "data".into(), create_key(3))]
    );
}

#[test]
fn engines_and_evaluators_can_move_between_threads() {
    fn assert_send<T: Send>() {}
    assert_send::<(Engine, DeterministicEngine, CheckEvaluator)>();
}

#[test]
fn join_of_text_with_a_typed_column_takes_a_linear_number_of_instructions() {
    for (column_type, spelling) in
        [("UUID", "printf('%032X', n)"), ("TIMESTAMP", "datetime(n, 'unixepoch')")]
    {
        let mut database = Database::new(&format!(
            "CREATE TABLE t (id INTEGER PRIMARY KEY, typed {column_type}); CREATE TABLE u (text TEXT PRIMARY KEY)"
        ));
        let numbers = format_numbers(2000);
        database.execute(&format!(
            "{numbers} INSERT INTO t SELECT n, iif(n > 1000, NULL, {spelling}) FROM numbers;
            {numbers} INSERT INTO u SELECT iif(n % 2, n, {spelling}) FROM numbers;
            INSERT INTO u SELECT typed FROM t WHERE id = 1000"
        ));
        for (sql, expected) in [
            ("SELECT count(*), count(text) FROM t LEFT JOIN u ON text = typed", "2001|501"),
            ("SELECT count(*), count(id) FROM u LEFT JOIN t ON text = typed", "2001|501"),
            ("SELECT count(*) FROM t WHERE EXISTS (SELECT 1 FROM u WHERE typed = text)", "500"),
            (
                "SELECT count(*), count(b.id) FROM t a CROSS JOIN u LEFT JOIN t b ON text = a.typed AND b.id = 1 WHERE a.id < 5",
                "8004|2",
            ),
        ] {
            assert_eq!(
                run_query(&database, sql, None, Some(200 * 2000)).unwrap(),
                expected,
                "{sql}"
            );
            assert_eq!(database.query(sql), expected, "{sql}");
        }
    }
}

#[test]
fn unused_columns_of_a_view_are_not_printed() {
    let mut database = create_database(2);
    database.migrate("CREATE VIEW v AS SELECT * FROM t; CREATE VIEW w AS SELECT * FROM v").unwrap();
    let sql = "SELECT a.id, (SELECT b.n) FROM w a JOIN w b ON b.id > a.id";
    let catalog = Catalog::new(&database.transaction.snapshot.schema);
    let printed = print_query(&resolve_query(&catalog, sql).unwrap()).sql;
    assert!(!printed.contains("data"), "{printed}");
    assert_eq!(database.query(sql), "1|20");
    assert_eq!(database.query("SELECT * FROM w WHERE n = 10"), "1|10|NULL");
}
