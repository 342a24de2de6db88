//! The columns that DML statements log as read.

use anabranch_sql::{ReadLog, RowSource};
use anabranch_table::{Key, RowId, Value};

use crate::support::{Database, format_numbers};

fn create_database() -> Database {
    let mut database = Database::new(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, status TEXT, n INTEGER, owner TEXT);
        CREATE TABLE other (status TEXT PRIMARY KEY, weight INTEGER);
        CREATE VIEW unowned AS SELECT id FROM t WHERE owner IS NULL",
    );
    database.execute("INSERT INTO t VALUES (1, 'open', 0, NULL), (2, 'closed', 0, 'x'); INSERT INTO other VALUES ('open', 1)");
    database
}

/// Returns the logged columns of one row as `filter / assignment`.
fn get_reads(database: &Database, id: i64) -> String {
    let table = database.get_table("t");
    let mut reads = database
        .transaction
        .reads
        .get_read_columns(&RowId { table: table.id, key: Key::from_values([Value::Integer(id)]) });
    reads.assignment.remove(&anabranch_sql::ReadColumns::COMPUTED_KEY);
    let get_name = |id| table.get_column_names(&[id]).remove(0);
    let [filter, assignment] = [reads.filter, reads.assignment]
        .map(|ids| Vec::from_iter(ids.into_iter().map(get_name)).join(","));
    format!("{filter} / {assignment}")
}

#[test]
fn reads_are_logged_for_matched_rows_only() {
    for (sql, expected) in [
        ("UPDATE t SET n = 5 WHERE id = 1", "id / "),
        ("UPDATE t SET n = n + 1 WHERE status = 'open'", "status / n"),
        ("UPDATE t SET n = 0 WHERE status = 'open'", "status / "),
        ("UPDATE t SET n = (SELECT max(n) FROM t AS u) WHERE id = 1", "id / n"),
        (
            "UPDATE t SET n = 1 WHERE id = (SELECT id FROM t WHERE status = 'open' ORDER BY n LIMIT 1)",
            "id,status,n / ",
        ),
        ("UPDATE t SET owner = 'me' WHERE id IN (SELECT id FROM unowned)", "id,owner / "),
        (
            "UPDATE t SET n = 1 WHERE id IN (SELECT id FROM t JOIN other USING (status))",
            "id,status / ",
        ),
        ("UPDATE t SET n = (SELECT weight FROM other WHERE status = 'open') WHERE id = 1", "id / "),
        ("UPDATE t SET n = 1 WHERE id = 1 RETURNING owner", "id / "),
        ("DELETE FROM t WHERE status = 'open'", "status / "),
        (
            "INSERT INTO t (id, n) VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = n + excluded.n WHERE owner IS NULL",
            "owner / n",
        ),
        (
            "INSERT INTO t (id, n) VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = excluded.n",
            " / ",
        ),
        ("REPLACE INTO t (id, n) VALUES (1, (SELECT max(n) + 1 FROM t))", " / n"),
    ] {
        let mut database = create_database();
        assert!(database.transaction.reads.is_empty());
        assert_eq!(database.execute(sql), 1, "{sql}");
        assert_eq!(get_reads(&database, 1), expected, "{sql}");
        assert_eq!(get_reads(&database, 2), " / ", "{sql}");
    }
}

#[test]
fn first_upsert_of_a_counter_logs_the_increment() {
    let mut database = create_database();
    database
        .execute("INSERT INTO t (id, n) VALUES (3, 1) ON CONFLICT (id) DO UPDATE SET n = n + 1");
    assert_eq!(get_reads(&database, 3), " / n");
}

#[test]
fn bulk_statement_is_logged_for_the_whole_table() {
    let mut database = create_database();
    database.execute(&format!(
        "{} INSERT INTO t (id, n) SELECT n + 2, 0 FROM numbers",
        format_numbers(10_000)
    ));
    database.execute("UPDATE t SET owner = 'me' WHERE status = 'open'; UPDATE t SET n = n + 1");
    assert_eq!([get_reads(&database, 1), get_reads(&database, 9000)], ["status / n", " / n"]);
    let bytes = anabranch_base::encode(&database.transaction.reads);
    assert!(bytes.len() < 32, "{} bytes", bytes.len());
    assert_eq!(
        anabranch_base::decode::<ReadLog>("read log", &bytes).unwrap(),
        database.transaction.reads
    );
}

#[test]
fn changed_column_counts_as_read_if_an_earlier_statement_read_it_in_that_row() {
    for (earlier, expected) in [
        ("SELECT n FROM t WHERE id = 1", "id / n"),
        ("SELECT sum(n) FROM t", "id / n"),
        ("SELECT n FROM t ORDER BY id LIMIT 1", "id / n"),
        ("SELECT n FROM t WHERE status = 'open'", "id / n"),
        ("SELECT n FROM t WHERE status = 'open'; UPDATE t SET status = 'x'", "id / status,n"),
        ("UPDATE t SET owner = 'me' RETURNING n", "id / n"),
        ("UPDATE other SET weight = (SELECT n FROM t WHERE id = 1)", "id / n"),
        ("SELECT owner FROM t WHERE id = 1", "id / "),
        ("SELECT n FROM t WHERE id = 2", "id / "),
        ("SELECT n FROM t ORDER BY id DESC LIMIT 1", "id / "),
        ("SELECT n FROM t WHERE status = 'closed'", "id / "),
        ("SELECT a.n, b.owner FROM t a, t b WHERE a.id = 2 AND b.id = 1", "id / "),
    ] {
        let mut database = create_database();
        database.execute(&format!("{earlier}; UPDATE t SET n = 5 WHERE id = 1; SELECT n FROM t"));
        assert_eq!(get_reads(&database, 1), expected, "{earlier}");
    }
}

#[test]
fn insert_counts_as_read_if_an_earlier_statement_found_no_row() {
    let mut database = create_database();
    database.execute("SELECT n FROM t WHERE id = 3; INSERT INTO t (id, n) VALUES (3, 1), (4, 1)");
    assert_eq!([get_reads(&database, 3), get_reads(&database, 4)], [" / n", " / "]);
}

#[test]
fn read_counts_for_a_row_that_one_statement_removes_and_writes_again() {
    let mut database = create_database();
    database.execute(
        "SELECT n FROM t WHERE status = 'open'; REPLACE INTO t VALUES (1, 'taken', 1, NULL)",
    );
    assert_eq!(get_reads(&database, 1), " / status,n");
}

#[test]
fn reads_move_with_their_row() {
    for script in [
        "UPDATE t SET n = n + 1 WHERE id = 1; UPDATE t SET id = 5 WHERE id = 1",
        "SELECT n FROM t WHERE id = 1; UPDATE t SET id = 5, n = 1 WHERE id = 1",
        "SELECT n FROM t WHERE id = 1; UPDATE t SET id = 5 WHERE id = 1; UPDATE t SET n = 1 WHERE id = 5",
        "UPDATE t SET id = 5 WHERE id = 1 RETURNING n; UPDATE t SET n = 1 WHERE id = 5",
        "INSERT INTO t (id) VALUES (1) ON CONFLICT DO UPDATE SET id = 5, n = n + 1",
    ] {
        let mut database = create_database();
        database.execute(script);
        let moved = get_reads(&database, 5);
        assert!(moved.ends_with("/ n"), "{script}: {moved}");
        let [former, new] = [1, 5].map(|id| Key::from_values([Value::Integer(id)]));
        let row = RowId { table: database.get_table("t").id, key: new };
        let source = database.transaction.reads.operations.find_source(&database.nodes, &row);
        assert_eq!(source.unwrap(), RowSource::Key(former), "{script}");
        assert_eq!(get_reads(&database, 2), " / ", "{script}");
    }
}

#[test]
fn reads_of_a_fork_count_for_its_transaction() {
    for (query, expected) in
        [("SELECT n FROM t WHERE id = 1", "id / n"), ("SELECT n FROM t WHERE id = 2", "id / ")]
    {
        let mut database = create_database();
        let fork = database.transaction.fork();
        let transaction = std::mem::replace(&mut database.transaction, fork);
        database.execute(query);
        database.transaction = transaction;
        database.execute("UPDATE t SET n = 5 WHERE id = 1");
        assert_eq!(get_reads(&database, 1), expected, "{query}");
    }
}
