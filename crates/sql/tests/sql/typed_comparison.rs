//! Comparisons with values in other spellings and of other types, with and without an index.

use anabranch_table::Value;

use crate::support::Database;

const UUID: &str = "0a0b0c0d-0000-4000-8000-00000000000f";

fn create_databases() -> [Database; 2] {
    ["", "CREATE INDEX by_time ON t (at); CREATE INDEX by_uuid ON t (u)"].map(|indexes| {
        let mut database = Database::new(&format!("CREATE TABLE t (id INTEGER PRIMARY KEY, at TIMESTAMP, u UUID); {indexes}"));
        database.execute(&format!(
            "INSERT INTO t VALUES (1, '2026-02-28 23:00', NULL), (2, '2026-03-01T10:22:08Z', '{UUID}'),
                (3, '2026-03-01T10:22:08.5Z', 'f0000000-0000-4000-8000-000000000000'), (4, NULL, NULL)"
        ));
        database
    })
}

#[test]
fn timestamp_equals_each_of_its_spellings() {
    for mut database in create_databases() {
        for spelling in [
            "2026-03-01T10:22:08Z",
            "2026-03-01 10:22:08",
            "2026-03-01T12:22:08+02:00",
            "2026-03-01T10:22:08.000000Z",
        ] {
            for (condition, expected) in [
                ("at = $1", "2"),
                ("$1 = at", "2"),
                ("at <> $1", "1; 3"),
                ("at < $1", "1"),
                ("at <= $1", "1; 2"),
                ("$1 < at", "3"),
                ("at IN ($1, '2026-03-01T10:22:08.0Z', '2026-02-28T23:00Z')", "1; 2"),
                ("at BETWEEN '2026-03-01' AND $1", "2"),
                ("(at, id) > ($1, 1)", "2; 3"),
                ("coalesce(at, '2000-01-01') <= $1", "1; 2; 4"),
                ("(SELECT u.at FROM t AS u WHERE u.id = t.id) = $1", "2"),
            ] {
                let sql = format!("SELECT id FROM t WHERE {condition} ORDER BY id");
                assert_eq!(
                    database.query_with(&sql, &[spelling.into()]),
                    expected,
                    "{sql} with {spelling}"
                );
                assert_eq!(
                    database.query(&sql.replace("$1", &format!("'{spelling}'"))),
                    expected,
                    "{sql} with {spelling}"
                );
            }
        }
    }
}

#[test]
fn aggregates_and_the_clock_compare_as_times() {
    for mut database in create_databases() {
        assert_eq!(
            database.query("SELECT max(at) < '2026-03-01 11:00', min(at) FROM t"),
            "1|2026-02-28T23:00:00.000000Z"
        );
        assert_eq!(
            database
                .query("SELECT * FROM (SELECT max(at) AS m FROM t) WHERE m > '2026-03-01 11:00'"),
            ""
        );
        assert_eq!(database.query("SELECT id FROM t WHERE at > datetime(now(), '-2 hours') AND now() < '2026-03-01 13:00'"), "2; 3");
        assert_eq!(database.query("SELECT CURRENT_TIMESTAMP > '2026-03-01 13:00'"), "0");
        let (_, result) =
            database.try_execute("SELECT max(at), (SELECT count(*) FROM t) FROM t", &[]).unwrap();
        assert_eq!(
            [&result.columns[0].name, &result.columns[1].name],
            ["max(at)", "(SELECT count(*) FROM t)"]
        );
        assert!(matches!(result.rows[0][0], Value::Timestamp(_)));
    }
}

#[test]
fn prefix_compares_with_the_canonical_spelling() {
    for mut database in create_databases() {
        for (condition, expected) in [
            ("at >= '2026-03'", "2; 3"),
            ("at < '2026-03'", "1"),
            ("at = '2026-03'", ""),
            ("at < '9999' AND at > ''", "1; 2; 3"),
            ("u >= '0a' AND u < '0b'", "2"),
        ] {
            assert_eq!(
                database.query(&format!("SELECT id FROM t WHERE {condition} ORDER BY id")),
                expected,
                "{condition}"
            );
        }
    }
}

#[test]
fn text_that_is_neither_a_time_nor_a_prefix_is_refused() {
    for mut database in create_databases() {
        let sql = "DELETE FROM t WHERE at < $1 RETURNING id";
        for text in ["now", "yesterday", "infinity", "01/02/2026", "2026-03-01 10:00 PST"] {
            let literal_error = database.get_error(&sql.replace("$1", &format!("'{text}'")));
            let parameter_error = database.try_execute(sql, &[text.into()]).unwrap_err();
            for error in [literal_error, parameter_error] {
                assert!(error.to_string().contains(text), "{error}");
            }
        }
        assert_eq!(database.query_with(sql, &[Value::Null]), "");
        assert_eq!(database.query_with(sql, &["2026-03".into()]), "1");
    }
}

#[test]
fn uuid_equals_each_of_its_spellings() {
    for mut database in create_databases() {
        for spelling in [UUID.to_uppercase(), UUID.replace('-', "")] {
            assert_eq!(
                database.query(&format!("SELECT id, u FROM t WHERE u = '{spelling}'")),
                format!("2|{UUID}")
            );
            assert_eq!(
                database.query_with("SELECT id FROM t WHERE u > ?", &[spelling.into()]),
                "3"
            );
        }
    }
}

#[test]
fn other_collation_does_not_use_the_index_order() {
    let mut database = Database::new("CREATE TABLE t (name TEXT PRIMARY KEY)");
    database.execute("INSERT INTO t VALUES ('a'), ('B'), ('A ')");
    assert_eq!(database.query("SELECT name FROM t WHERE name = 'b' COLLATE NOCASE"), "B");
    assert_eq!(database.query("SELECT name FROM t ORDER BY name COLLATE NOCASE"), "a; A ; B");
}

#[test]
fn boolean_equals_its_spelling_as_a_literal() {
    let mut database = Database::new("CREATE TABLE t (id INTEGER PRIMARY KEY, done BOOLEAN)");
    database.execute("INSERT INTO t VALUES (1, TRUE), (2, FALSE)");
    assert_eq!(database.query("SELECT id FROM t WHERE t.done = 'true' AND done <> 'f'"), "1");
    assert_eq!(
        database.query("SELECT count(*) FROM (SELECT 'true' AS done FROM t) WHERE done = 'true'"),
        "2"
    );
}

#[test]
fn texts_that_equal_one_number_are_sorted_by_the_next_key_column() {
    let mut database = Database::new("CREATE TABLE t (a TEXT, b INTEGER, PRIMARY KEY (a, b))");
    database.execute("INSERT INTO t VALUES ('05', 2), ('5', 3), ('5.0', 1), ('6', 0), ('x', 0)");
    assert_eq!(database.query("SELECT b FROM t WHERE a = 5::int ORDER BY b"), "1; 2; 3");
    assert_eq!(database.query("SELECT b FROM t WHERE a = 5::real ORDER BY b DESC"), "3; 2; 1");
    assert_eq!(database.query("SELECT b FROM t WHERE a = 5::int ORDER BY a DESC"), "1; 3; 2");
    assert_eq!(database.query("SELECT b FROM t WHERE a = 5 ORDER BY b"), "3");
}

#[test]
fn alias_denotes_a_result_before_a_compound_query_converts_it() {
    let [mut database, _] = create_databases();
    for first_arm in [
        "SELECT date(at) AS day FROM t WHERE day = '2026-03-01' GROUP BY day",
        "SELECT max(date(at)) AS day FROM t HAVING length(day) = 10",
        "SELECT '2026-03-01' AS day FROM t WHERE date(at) = day GROUP BY 1",
    ] {
        assert_eq!(
            database.query(&format!("{first_arm} UNION ALL SELECT min(at) FROM t")),
            "2026-03-01T00:00:00.000000Z; 2026-02-28T23:00:00.000000Z",
            "{first_arm}"
        );
    }
}

#[test]
fn text_keeps_its_spelling_beside_a_typed_value() {
    let [mut database, _] = create_databases();
    database.migrate("CREATE TABLE settings (name TEXT PRIMARY KEY, value TEXT)").unwrap();
    database.execute(
        "INSERT INTO settings SELECT 'build', '20260301' UNION ALL SELECT 'start', min(at) FROM t",
    );
    assert_eq!(
        database.query("SELECT value FROM settings"),
        "20260301; 2026-02-28T23:00:00.000000Z"
    );
    assert_eq!(
        database.query("SELECT nullif(value, at) FROM settings, t WHERE id = 1"),
        "20260301; NULL"
    );
}

#[test]
fn cast_to_numeric_reads_text_as_sqlite_does_and_rounds_no_integer() {
    let mut database = Database::new("");
    assert_eq!(
        database.query("SELECT CAST('3 kg' AS NUMERIC) / 2, CAST('' AS DECIMAL(9, 2))"),
        "1.5|0.0"
    );
    for cast in ["CAST('9007199254740993' AS NUMERIC)", "'9007199254740993'::numeric"] {
        let error = database.get_error(&format!("SELECT {cast}"));
        assert!(error.to_string().contains("9007199254740993"), "{error}");
    }
}

#[test]
fn row_values_without_an_affinity_are_searched_by_key() {
    let mut database = Database::new("CREATE TABLE t (a TEXT, b INTEGER, PRIMARY KEY (a, b))");
    database.execute("INSERT INTO t VALUES ('05', 2), ('5', 2), ('5.0', 2), ('x', 1)");
    for rows in [
        "VALUES (5, '2'), ($1, 1)",
        r#"SELECT value ->> 0, value ->> 1 FROM json_each('[[5, "2"], ["x", 1]]')"#,
    ] {
        let sql = format!("SELECT a FROM t WHERE (a, b) IN ({rows})");
        assert_eq!(database.query_with(&sql, &["x".into()]), "5; x");
        assert!(database.explain(&sql)[0].starts_with("t: search primary key"), "{sql}");
    }
}
