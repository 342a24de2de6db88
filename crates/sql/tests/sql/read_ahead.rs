//! Scans that are long enough for worker threads.

use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_sql::Engine;
use anabranch_store::MemoryStore;
use anabranch_tree::{DeltaScope, LayeredTree, NodeStore, persist_trees};

use crate::support::{Database, format_numbers};

#[test]
fn long_scans_return_the_rows_of_sqlite_in_order() {
    check_long_scans(&[]);
}

#[test]
fn long_scans_and_join_indexes_see_deltas() {
    check_long_scans(&[
        (DeltaScope::Shared, "DELETE FROM t WHERE id % 11 = 0 OR id BETWEEN 12000 AND 17000"),
        (DeltaScope::Shared, "UPDATE t SET a = 1 - a, c = c + 1 WHERE id % 97 = 0"),
        (DeltaScope::Private, "INSERT INTO t SELECT id - 1, a, b, c, 'y' FROM t WHERE id % 55 = 1"),
        (DeltaScope::Private, "DELETE FROM t WHERE id % 970 = 0"),
    ]);
}

/// Compares queries with SQLite after `edits`, which become deltas.
fn check_long_scans(edits: &[(DeltaScope, &str)]) {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b TEXT, c REAL, body TEXT);
        CREATE INDEX by_a ON t (a); CREATE INDEX by_c ON t (c)";
    // The long bodies divide one part into several batches.
    let insert = format!(
        "{} INSERT INTO t SELECT n, n % 2, nullif(n % 7, 3), n * 37 % 1000 / 4.0,
          printf('%.*c', iif(n BETWEEN 20000 AND 20005, 600000, 3), 'x') FROM numbers",
        format_numbers(40_001)
    );
    let mut database = Database::new(schema);
    database.execute(&insert);
    let reference = rusqlite::Connection::open_in_memory().unwrap();
    reference.execute_batch(&format!("{schema}; {insert}")).unwrap();
    for &(scope, sql) in edits {
        database.defer_edits(scope);
        database.execute(sql);
        reference.execute_batch(sql).unwrap();
        assert!(database.has_deltas());
    }
    for query in [
        "count(*) FROM t",
        "u.id FROM t CROSS JOIN t u ON u.body = printf('%.*c', t.id, 'y') WHERE t.id < 9 UNION SELECT 0",
        "id + length(body) FROM t",
        "id FROM t WHERE id > 7 AND id <= 39000 ORDER BY id DESC",
        "id FROM t WHERE b = '2' AND id < 39990",
        "id FROM t WHERE b = 2 AND body = 'xxx'",
        "id FROM t WHERE b IS NULL ORDER BY id DESC",
        "id FROM t WHERE b IS (SELECT NULL)",
        "count(*) FROM t WHERE b = (SELECT NULL)",
        "id FROM t WHERE a IN (0, 1) ORDER BY a, id",
        "id FROM t WHERE a IN (0, 1) AND b = '5' ORDER BY a DESC, id DESC",
        "id FROM t WHERE a = 1 AND c > 10 AND c <= 240.25 ORDER BY +id",
        "id FROM t WHERE a >= 1 AND c < 60 AND b = '1' ORDER BY +id",
        "id FROM t ORDER BY id LIMIT 3 OFFSET 9000",
        "(SELECT u.id FROM t u WHERE u.id + 0 > 9000 + t.id ORDER BY u.id) FROM t WHERE id < 5",
        "count(*) FROM t CROSS JOIN t u ON u.b = t.b WHERE t.id < 9",
    ] {
        let sql = format!("SELECT {query}");
        let mut statement = reference.prepare(&sql).unwrap();
        let rows = statement.query_map([], |row| row.get::<_, i64>(0)).unwrap();
        let expected: Vec<_> = rows.map(|value| value.unwrap().to_string()).collect();
        assert!(!expected.is_empty() && database.query(&sql) == expected.join("; "), "{sql}");
    }
}

#[test]
fn a_missing_leaf_fails_exactly_the_scans_that_reach_it() {
    let mut database = Database::new(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b TEXT); CREATE INDEX by_a ON t (a)",
    );
    database.execute(&format!(
        "{} INSERT INTO t SELECT n, n, iif(n = 20000, 'removed', 'kept') FROM numbers",
        format_numbers(30_000)
    ));
    let store = Arc::new(MemoryStore::default());
    for trees in database.transaction.snapshot.tables.values_mut() {
        let nodes = NodeStore::new(store.clone());
        persist_trees(&nodes, trees.indexes.values().chain([&trees.rows])).unwrap();
        *trees = trees.map_trees(LayeredTree::to_stored);
    }
    let mut chunks = store.list_chunks().into_iter();
    let leaf = chunks.find(|chunk| chunk.bytes().windows(7).any(|bytes| bytes == b"removed"));
    store.remove_chunk(&leaf.unwrap().hash());
    database.engine = Engine::new(NodeStore::new(store));
    for order in ["id", "a"] {
        let sql = format!("SELECT id, b FROM t ORDER BY {order}");
        assert_eq!(database.get_error(&sql).get_code(), ErrorCode::Missing, "{sql}");
        assert_eq!(database.query(&format!("{sql} LIMIT 1 OFFSET 18999")), "19000|kept");
    }
}
