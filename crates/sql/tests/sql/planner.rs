//! The choice of tree for each kind of condition and order.

use crate::support::{Database, format_numbers};

fn create_database() -> Database {
    Database::new(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, status TEXT, owner TEXT, at TIMESTAMP, body TEXT);
        CREATE INDEX by_status ON t (status, at); CREATE INDEX by_owner ON t (owner)",
    )
}

#[test]
fn conditions_and_orders_use_trees() {
    let mut database = create_database();
    for (query, expected) in [
        ("* FROM t WHERE id = 5 AND owner = 'x'", "t: search primary key (id = ?)"),
        (
            "* FROM t WHERE id > 5 AND id <= 9 ORDER BY id DESC",
            "t: search primary key (id > ? AND id <= ?) descending",
        ),
        ("* FROM t WHERE owner IS NULL", "t: search index by_owner (owner IS NULL)"),
        (
            "* FROM t WHERE owner IN ('a', 'b') ORDER BY owner, id",
            "t: search index by_owner (owner IN (?))",
        ),
        (
            "id FROM t WHERE status = ? AND at < ?",
            "t: search covering index by_status (status = ? AND at < ?)",
        ),
        (
            "* FROM t WHERE status = ? ORDER BY at DESC, id DESC",
            "t: search index by_status (status = ?) descending",
        ),
        (
            "* FROM t WHERE status = ? ORDER BY at DESC, id",
            "t: search index by_status (status = ?), sort",
        ),
        ("* FROM t ORDER BY owner LIMIT 3", "t: scan index by_owner"),
        ("max(id) FROM t", "t: scan primary key descending"),
        (
            "* FROM t WHERE id = 1 OR owner = 'a'",
            "t: search primary key (id = ?), t: search index by_owner (owner = ?)",
        ),
        ("id FROM t", "t: scan primary key"),
        ("count(*) FROM t", ""),
        ("(SELECT count(*) AS n FROM t) + 1", ""),
    ] {
        assert_eq!(database.explain(&format!("SELECT {query}")).join(", "), expected, "{query}");
    }
}

#[test]
fn operands_decide_between_indexes_at_run_time() {
    let mut database = create_database();
    // Rows 1 to 200 are open, and later rows have earlier times. Each owner has 100 or 900 rows.
    database.execute(&format!(
        "{} INSERT INTO t (id, status, owner, at)
        SELECT n, iif(n <= 200, 'open', 'closed'), iif(n % 10 = 0, 'rare', 'common'), datetime(-n, 'unixepoch') FROM numbers",
        format_numbers(1000)
    ));
    let sql = "SELECT id FROM t WHERE status IN (?) AND owner = ? LIMIT 2";
    assert_eq!(
        database.explain(sql),
        ["t: search index by_status (status = ?) or search index by_owner (owner = ?)"]
    );
    // The order of the rows shows which index was read.
    assert_eq!(database.query_with(sql, &["open".into(), "common".into()]), "199; 198");
    assert_eq!(database.query_with(sql, &["open".into(), "rare".into()]), "10; 20");
}

#[test]
fn join_order_follows_the_table_sizes_as_they_change() {
    let mut database = Database::new(
        "CREATE TABLE a (id INTEGER PRIMARY KEY); CREATE TABLE b (id INTEGER PRIMARY KEY)",
    );
    let fill = |table: &str, count| {
        format!("{} INSERT INTO {table} SELECT n FROM numbers", format_numbers(count))
    };
    let sql = "SELECT * FROM a JOIN b USING (id)";
    database.execute(&fill("a", 20_000));
    assert_eq!(database.explain(sql), ["b: scan primary key", "a: search primary key (id = ?)"]);
    database.execute(&format!("DELETE FROM a; {}", fill("b", 20_000)));
    assert_eq!(database.explain(sql), ["a: scan primary key", "b: search primary key (id = ?)"]);
}

#[test]
fn page_joined_with_subqueries_is_sorted_instead_of_scanned() {
    let mut database = create_database();
    let numbers = format_numbers(20_000);
    database
        .execute(&format!("{numbers} INSERT INTO t (id, owner) SELECT n, n % 500 FROM numbers"));
    let joins = ["a", "b", "c", "d"].map(|alias| {
        format!(
            "LEFT JOIN (SELECT id, count(*) FROM t WHERE id IN page GROUP BY id) {alias}
             ON {alias}.id = i.id"
        )
    });
    let query = format!(
        "WITH page AS (SELECT id FROM t WHERE owner = '7' LIMIT 3)
         SELECT i.id FROM page JOIN t i ON i.id = page.id {} ORDER BY i.id DESC",
        joins.join(" ")
    );
    let plan = database.explain(&query).join(", ");
    assert!(plan.contains("i: search primary key (id = ?)"), "{plan}");
    assert_eq!(database.query(&query), "1007; 507; 7");
}

#[test]
fn in_subquery_keeps_its_collation_and_affinity_on_an_indexed_column() {
    let mut database = create_database();
    database.execute(
        "INSERT INTO t (id, owner, body) VALUES (1, 'a', 'A'), (2, 'A', 'A'), (5, '05', 'A')",
    );
    for (condition, expected) in [
        ("owner IN (SELECT body COLLATE NOCASE FROM t)", "1; 2"),
        ("owner IN (SELECT trim(body COLLATE NOCASE) FROM t)", "1; 2"),
        ("owner IN (SELECT 'x' UNION SELECT 'a ' COLLATE RTRIM)", "1"),
        ("owner IN (VALUES ('A' COLLATE NOCASE))", "1; 2"),
        ("(owner, id) IN (SELECT body COLLATE NOCASE, id FROM t)", "1; 2"),
        ("(owner, body) IN (SELECT id, body FROM t)", "5"),
        ("(owner, body) IN (VALUES (CAST(5 AS REAL), 'A'))", "5"),
        ("owner IN (SELECT id FROM t)", "5"),
        ("(id, id) IN (SELECT 2, 2 EXCEPT VALUES (0, 4), (2, 3))", "2"),
    ] {
        let sql = format!("SELECT id FROM t WHERE {condition} ORDER BY id");
        assert_eq!(database.query(&sql), expected, "{condition}");
    }
    let plan =
        database.explain("SELECT * FROM t WHERE (owner, body) IN (SELECT body, body FROM t u)");
    assert_eq!(plan[0], "t: search index by_owner (owner = ?)");
}

#[test]
fn null_test_in_a_left_join_keeps_every_left_row() {
    let mut database = create_database();
    database.execute("INSERT INTO t (id, owner) VALUES (1, 'a'), (2, NULL)");
    for (test, expected) in [("IS NULL", "2|2; 1|NULL"), ("IS NOT NULL", "2|NULL; 1|1")] {
        let sql = format!(
            "SELECT t.id, u.id FROM t LEFT JOIN t u ON u.id = t.id AND t.owner {test} ORDER BY t.owner"
        );
        assert_eq!(database.query(&sql), expected, "{test}");
    }
}
