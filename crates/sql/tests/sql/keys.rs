//! Content keys, hidden keys and local tables.

use anabranch_sql::{SqlError, Transaction};
use anabranch_table::ViolationKind;

use crate::support::{Database, format_numbers};

fn create_database(rule: &str) -> Database {
    Database::new(&format!(
        "CREATE TABLE c (id UUID PRIMARY KEY, body TEXT, at TIMESTAMP NOT NULL,
            CONTENT KEY id FROM (body, at) ORDERED BY at ON DUPLICATE {rule})"
    ))
}

#[test]
fn content_key_depends_on_values_and_not_on_their_spelling() {
    let (mut first, mut second) = (create_database("FAIL"), create_database("FAIL"));
    let key = first.query("INSERT INTO c (body, at) VALUES ('x', '2026-03-01 10:00') RETURNING id");
    assert_eq!(
        second.query("INSERT INTO c VALUES (NULL, 'x', '2026-03-01T11:00:00+01:00') RETURNING id"),
        key
    );
    assert_eq!(
        first.get_violation("INSERT INTO c (body, at) VALUES ('x', '2026-03-01T10:00Z')"),
        ViolationKind::Unique
    );
    assert_eq!(
        first.execute(
            "INSERT INTO c (body, at) VALUES ('x', '2026-03-01T10:00Z') ON CONFLICT DO NOTHING"
        ),
        0
    );
}

#[test]
fn content_key_never_changes() {
    let mut database = create_database("FAIL");
    let key = database.query("INSERT INTO c (body, at) VALUES ('x', '2026-03-01') RETURNING id");
    assert_eq!(database.query("UPDATE c SET body = 'y', id = id RETURNING id"), key);
    let error = database.get_error("UPDATE c SET id = '00000000-0000-0000-0000-000000000001'");
    assert!(matches!(error, SqlError::ContentKey { .. }), "{error:?}");
}

#[test]
fn supplied_content_key_must_be_the_derived_one() {
    for rule in ["FAIL", "KEEP"] {
        let mut database = create_database(rule);
        let key =
            database.query("INSERT INTO c (body, at) VALUES ('x', '2026-03-01') RETURNING id");
        let insert = |body| {
            format!("INSERT INTO c VALUES ('{}', '{body}', '2026-03-01')", key.to_uppercase())
        };
        assert_eq!(database.get_violation(&insert("x")), ViolationKind::Unique);
        database.execute("DELETE FROM c");
        assert!(matches!(database.get_error(&insert("y")), SqlError::ContentKey { .. }));
        assert_eq!(database.execute(&insert("x")), 1);
    }
}

#[test]
fn identical_rows_take_the_smallest_free_ordinal() {
    let mut database = create_database("KEEP");
    let insert = |count| {
        format!(
            "{} INSERT INTO c (body, at) SELECT 'x', '2026-03-01' FROM numbers RETURNING id",
            format_numbers(count)
        )
    };
    let keys = database.query(&insert(5000));
    assert_eq!(database.query("SELECT count(*) FROM c"), "5000");
    let second_key = keys.split("; ").nth(1).unwrap();
    database.execute(&format!("DELETE FROM c WHERE id = '{second_key}'"));
    assert_eq!(database.query(&insert(1)), second_key);
}

#[test]
fn row_that_was_edited_is_no_duplicate_of_its_former_content() {
    for rule in ["FAIL", "COLLAPSE"] {
        let mut database = create_database(rule);
        let insert = "INSERT OR IGNORE INTO c (body, at) VALUES ('x', '2026-03-01'), ('x', '2026-03-01') RETURNING id";
        let first_key = database.query(insert);
        database.execute("UPDATE c SET body = 'edited'");
        let second_key = database.query(insert);
        let expected = format!("{first_key}|edited; {second_key}|x");
        assert_eq!(database.query("SELECT id, body FROM c"), expected);
        assert_eq!(database.query(insert), "");

        // The duplicate is found behind a free ordinal too.
        database.execute("DELETE FROM c WHERE body = 'edited'");
        assert_eq!(database.query(insert), "");
        let supplied = format!("INSERT INTO c VALUES ('{first_key}', 'x', '2026-03-01')");
        assert_eq!(database.get_violation(&supplied), ViolationKind::Unique);
        database.execute("UPDATE c SET body = 'edited'");
        assert_eq!(database.query(insert), first_key);
    }
}

#[test]
fn rows_without_a_key_keep_their_order_and_differ_between_clones() {
    let compute_root = |clone_id: &[u8]| {
        let mut database = Database::new("CREATE TABLE t (x INTEGER)");
        database.transaction =
            Transaction::with_start_time(database.transaction.snapshot.clone(), 1, clone_id);
        database.execute("INSERT INTO t VALUES (3), (1), (3); INSERT INTO t VALUES (2); UPDATE t SET x = 9 WHERE x = 1");
        assert_eq!(database.query("SELECT * FROM t"), "3; 9; 3; 2");
        database.transaction.snapshot.get_root_hash().unwrap()
    };
    assert_eq!(compute_root(b"a"), compute_root(b"a"));
    assert_ne!(compute_root(b"a"), compute_root(b"b"));
}

#[test]
fn local_rows_are_readable_and_outside_the_root_hash() {
    let mut database = Database::new("CREATE LOCAL TABLE leases (id TEXT PRIMARY KEY)");
    let root = database.transaction.snapshot.get_root_hash().unwrap();
    database.execute("INSERT INTO leases VALUES ('a')");
    assert_eq!(database.query("SELECT * FROM leases"), "a");
    assert_eq!(database.transaction.snapshot.get_root_hash().unwrap(), root);
}
