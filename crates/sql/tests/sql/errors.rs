//! Error classes, limits, cancellation, damaged storage and malformed statements.

use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_sql::{Engine, ExternalFunction, SqlError, tokenize};
use anabranch_store::MemoryStore;
use anabranch_table::Value;
use anabranch_tree::{LayeredTree, NodeStore, persist_trees};
use rand::prelude::*;

use crate::support::{Database, format_numbers};

const SCHEMA: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, at TIMESTAMP); CREATE INDEX by_name ON t (name)";

#[test]
fn errors_are_classified() {
    let mut database = Database::new(SCHEMA);
    for (sql, expected) in [
        ("SELEKT 1", "Syntax"),
        ("SELECT 1 +", "Syntax"),
        ("SELECT (1", "Syntax"),
        ("SELECT * FROM absent", "UnknownTable(\"absent\")"),
        ("DELETE FROM absent", "UnknownTable(\"absent\")"),
        ("SELECT \"absent\" FROM t", "UnknownColumn"),
        ("SELECT rowid FROM t", "UnknownColumn"),
        ("UPDATE t SET absent = 1", "UnknownColumn"),
        ("SELECT absent()", "UnknownFunction(\"absent\")"),
        ("SELECT id FROM t, t AS u", "Invalid"),
        ("SELECT json('{')", "Evaluation"),
        ("SELECT 'a' REGEXP '('", "Evaluation"),
        ("SELECT CAST(x'ff' AS TEXT)", "Evaluation"),
        ("SELECT zeroblob(600000000)", "Limit"),
        ("SELECT $40000", "Limit"),
    ] {
        let error = format!("{:?}", database.get_error(sql));
        assert!(error.starts_with(expected), "{sql}: {error}");
    }
}

#[test]
fn sqlite_internals_and_files_are_unreachable() {
    let mut database = Database::new(SCHEMA);
    for sql in [
        "ATTACH ':memory:' AS other",
        "PRAGMA table_info(t)",
        "VACUUM",
        "EXPLAIN PRAGMA page_size",
        "SELECT load_extension('absent')",
        "SELECT last_insert_rowid()",
        "SELECT * FROM pragma_table_info('t')",
        "SELECT count(*) FROM sqlite_schema",
        "SELECT * FROM dbstat",
    ] {
        let error = database.get_error(sql);
        assert!(
            matches!(error, SqlError::Unsupported(_) | SqlError::UnknownTable(_)),
            "{sql}: {error:?}"
        );
    }
}

#[test]
fn deep_nesting_is_a_limit_error() {
    let mut database = Database::new("");
    let nest = |depth| format!("SELECT {}1{}", "(SELECT ".repeat(depth), ")".repeat(depth));
    assert_eq!(database.query(&nest(30)), "1");
    for sql in [
        nest(100_000),
        format!("SELECT 1{}", "::int".repeat(100_000)),
        format!("SELECT 1{}", " + 1".repeat(5000)),
        format!("SELECT {}1", "NOT ".repeat(100_000)),
    ] {
        assert_eq!(database.get_error(&sql).get_code(), ErrorCode::Limit, "{sql:.40}");
    }
}

#[test]
fn interrupt_cancels_only_the_running_statement() {
    let mut database = Database::new(SCHEMA);
    let handle = database.engine.get_interrupt_handle();
    let body = Arc::new(move |_: &anabranch_table::Snapshot, _: &[Value]| {
        handle.interrupt();
        Ok(Value::Null)
    });
    database.engine.register_function(ExternalFunction {
        name: "interrupt".into(),
        argument_count: Some(0),
        body,
    });
    let numbers = format_numbers(u64::MAX >> 1);
    for sql in [
        "SELECT count(interrupt()) FROM numbers",
        "INSERT INTO t (id, name) SELECT n, iif(n = 9, interrupt()) FROM numbers",
    ] {
        assert!(matches!(database.get_error(&format!("{numbers} {sql}")), SqlError::Cancelled));
    }
    assert_eq!(
        database.query(&format!("{} SELECT count(*) FROM numbers", format_numbers(9000))),
        "9000"
    );
}

#[test]
fn missing_chunks_are_an_error_and_never_an_empty_result() {
    let mut database = Database::new(SCHEMA);
    database.execute(&format!(
        "{} INSERT INTO t (id, name) SELECT n, n FROM numbers",
        format_numbers(5000)
    ));
    for trees in database.transaction.snapshot.tables.values_mut() {
        persist_trees(&database.nodes, trees.indexes.values().chain([&trees.rows])).unwrap();
        *trees = trees.map_trees(LayeredTree::to_stored);
    }
    database.engine = Engine::new(NodeStore::new(Arc::new(MemoryStore::default())));
    for sql in [
        "SELECT * FROM t",
        "SELECT 1 WHERE EXISTS (SELECT 1 FROM t WHERE name = '5')",
        "SELECT * FROM t WHERE id IN (1, 2) AND name = '1'",
        "INSERT INTO t (id) VALUES (0)",
        "DELETE FROM t WHERE id = 1",
    ] {
        assert_eq!(database.get_error(sql).get_code(), ErrorCode::Missing, "{sql}");
    }
}

#[test]
fn mutated_statements_never_panic() {
    let corpus = [
        "WITH a (x) AS (SELECT $1::int) SELECT max(at), CAST(x AS UUID), CASE WHEN 1 THEN 'é' END::text FROM t, a WHERE (at, id) > (?, ?)",
        "INSERT OR IGNORE INTO t AS u (id, name) VALUES (1, DEFAULT), (:a, hex(x'00')) ON CONFLICT (id) DO UPDATE SET (name, at) = (excluded.name, now()) WHERE 1 RETURNING *",
        "UPDATE t SET name = (SELECT count(*) FROM t), at = TIMESTAMP '2026-01-01' FROM t AS [o] WHERE o.id IS DISTINCT FROM t.id ORDER BY 1 LIMIT 2.0e0",
        "DELETE FROM public.t WHERE id NOT BETWEEN 1 AND $2 AND \"name\" IN (?, 'a''b') RETURNING coalesce(at, now()) > '2026'",
        "SET a.b TO 'c' ; ROLLBACK TO SAVEPOINT s",
    ];
    let statements =
        corpus.map(|sql| tokenize(sql).unwrap().iter().map(|token| token.text).collect::<Vec<_>>());
    let vocabulary =
        [statements.concat(), vec!["'", "\"", "/*", "--", "[", "$", "\0", "0x", "1e"]].concat();
    let mut database = Database::new(SCHEMA);
    let mut random = StdRng::seed_from_u64(1);
    let mut success_count = 0;
    for _ in 0..20_000 {
        let mut tokens = statements.choose(&mut random).unwrap().clone();
        for _ in 0..random.random_range(1..=3) {
            let start = random.random_range(0..=tokens.len());
            let end = tokens.len().min(start + random.random_range(0..3));
            let insert_count = random.random_range(0..2);
            tokens.splice(start..end, vocabulary.sample(&mut random, insert_count).copied());
        }
        let sql = tokens.join(if random.random_ratio(1, 20) { "" } else { " " });
        if let Ok(statement) = anabranch_sql::Statement::parse(&sql) {
            let _ = database.engine.describe(&database.transaction.snapshot, &statement, &[]);
        }
        match database.try_execute(&sql, &vec![Value::Integer(1); 9]) {
            Ok(_) => success_count += 1,
            Err(error) => assert_ne!(error.get_code(), ErrorCode::Internal, "{sql}: {error}"),
        }
    }
    assert!(success_count > 500, "only {success_count} statements were valid");
}
