//! Statements whose meaning depends on what a name or an operand resolves to.

use anabranch_sql::{SqlError, Statement};
use anabranch_table::{Check, ColumnType, Value};
use rand::prelude::*;

use crate::support::Database;

fn create_database() -> Database {
    let mut database = Database::new(
        "CREATE TABLE issues (id INTEGER PRIMARY KEY, pinned BOOLEAN, at TIMESTAMP, score REAL);
        CREATE TABLE imports (id INTEGER PRIMARY KEY, pinned TEXT, at TEXT, code TEXT UNIQUE);
        CREATE INDEX by_time ON issues (at);
        CREATE VIEW imported AS SELECT * FROM imports;
        CREATE VIEW renamed (id, at, pinned) AS SELECT id, pinned, at FROM issues",
    );
    database.execute(
        "INSERT INTO issues VALUES (1, TRUE, '2027-01-08 10:00', 2.5), (2, FALSE, NULL, 3.5);
        INSERT INTO imports VALUES (1, 'true', '2027-01-08 10:00', NULL), (2, '1', '20270108', NULL)",
    );
    database
}

#[track_caller]
fn assert_results(database: &mut Database, cases: &[(&str, &str)]) {
    for (sql, expected) in cases {
        assert_eq!(database.query(sql), *expected, "{sql}");
    }
}

#[test]
fn column_has_the_type_of_the_item_that_it_resolves_to() {
    assert_results(
        &mut create_database(),
        &[
            ("SELECT s.id FROM issues JOIN imported s USING (id) WHERE s.pinned = 'true'", "1"),
            ("SELECT id FROM renamed WHERE at = 'yes' AND pinned = '2027-01-08T11:00+01'", "1"),
            (
                "SELECT id FROM imports WHERE EXISTS (SELECT 1 FROM issues WHERE 'f' = pinned AND id = imports.id)",
                "2",
            ),
            (
                "WITH issues AS (SELECT * FROM imports) SELECT id FROM issues WHERE pinned = 'true'",
                "1",
            ),
            (
                "WITH issues AS (SELECT * FROM imports) SELECT id FROM renamed WHERE at IN ('no')",
                "2",
            ),
            ("SELECT pinned AS code FROM issues WHERE code IS NOT 'false'", "true"),
            ("SELECT CASE pinned WHEN 'true' THEN 'on' ELSE 'off' END FROM issues", "on; off"),
            ("SELECT rowid, j.rowid FROM (SELECT 'own' AS rowid), json_each('[7]') j", "own|0"),
            ("SELECT id FROM imports NATURAL JOIN issues", "1"),
            ("SELECT id FROM imports WHERE (at, pinned) IN (SELECT at, pinned FROM issues)", "1"),
            ("SELECT id FROM issues WHERE (id, at) = (SELECT id, at FROM imports ORDER BY 2)", "1"),
            (
                "DELETE FROM issues WHERE issues.pinned <> 'true' AND id IN (SELECT id FROM imports) RETURNING id",
                "2",
            ),
            ("SELECT id FROM issues", "1"),
        ],
    );
}

#[test]
fn text_computed_from_a_timestamp_compares_as_text() {
    assert_results(
        &mut create_database(),
        &[
            ("SELECT strftime('%Y%m%d', max(at)) >= '202701' FROM issues", "1"),
            ("SELECT substr(coalesce(at, now()), 1, 10) = '2027-01-08 00:00' FROM issues", "0; 0"),
            (
                "SELECT at::text = '2027-01-08 10:00', CAST(at AS TEXT) > '2027-01-08 11' FROM issues LIMIT 1",
                "0|1",
            ),
        ],
    );
}

#[test]
fn alternatives_to_a_timestamp_become_timestamps() {
    assert_results(
        &mut create_database(),
        &[
            ("SELECT id FROM issues ORDER BY coalesce(at, '2027-01-08 11:00')", "1; 2"),
            (
                "SELECT id FROM issues WHERE CASE WHEN pinned THEN at ELSE 'never' END < '2027-01-08 11:00'",
                "1",
            ),
            (
                "SELECT max(at, datetime(at, '+1 hour')) FROM issues",
                "2027-01-08T11:00:00.000000Z; NULL",
            ),
            (
                "SELECT count(at) FROM (SELECT '2027-01-08 10:00' AS at UNION SELECT at FROM issues)",
                "1",
            ),
            (
                "SELECT at FROM issues WHERE 0 UNION ALL SELECT at FROM imports",
                "2027-01-08 10:00; 20270108",
            ),
            (
                "WITH RECURSIVE hours (at) AS (SELECT max(at) FROM issues UNION ALL
               SELECT datetime(at, '+1 hour') FROM hours WHERE at < '2027-01-08 12:00')
             SELECT count(*), max(at) FROM hours",
                "3|2027-01-08T12:00:00.000000Z",
            ),
            (
                "INSERT INTO imports (id, at) VALUES (3, now()), (4, '2027-01-08') RETURNING length(at)",
                "27; 10",
            ),
        ],
    );
}

#[test]
fn result_of_a_date_function_compares_with_a_timestamp_as_a_time() {
    let mut database = create_database();
    let parse = |text| ColumnType::Timestamp.parse_text(text).unwrap();
    let expired = "SELECT id FROM issues WHERE datetime(at, '+5 minutes') < $1";
    for (text, expected) in [("2027-01-08T10:01:00Z", ""), ("2027-01-08T10:06:00Z", "1")] {
        assert_eq!(database.query_with(expired, &[parse(text)]), expected);
        assert_eq!(database.query_with(expired, &[text.into()]), expected);
    }
    assert_eq!(database.query(&expired.replace("$1", "(SELECT max(at) FROM issues)")), "");
    let same_day = "DELETE FROM issues WHERE date(at) = $1 RETURNING id";
    assert_eq!(database.query_with(same_day, &[parse("2027-01-08")]), "1");
}

#[test]
fn cached_plan_follows_the_types_of_its_parameters() {
    let mut database = create_database();
    let (sql, text) = ("SELECT id FROM imports WHERE at = $1", "2027-01-08T00:00:00.000000Z");
    for _ in 0..2 {
        assert_eq!(database.query_with(sql, &[text.into()]), "");
        assert_eq!(
            database.query_with(sql, &[ColumnType::Timestamp.parse_text(text).unwrap()]),
            "2"
        );
    }
    for value in ["true".into(), true.into(), 1.into()] {
        let sql = "SELECT id FROM issues WHERE pinned = $1 OR NOT $1";
        assert_eq!(database.query_with(sql, &[value]), "1");
    }
}

#[test]
fn converted_operands_still_use_an_index() {
    for operand in ["?", "'2027-01-08'", "datetime('now', '-1 day')", "(SELECT '2027' || '-01-08')"]
    {
        let plan =
            create_database().explain(&format!("SELECT id FROM issues WHERE at = {operand}"));
        assert_eq!(plan, ["issues: search covering index by_time (at = ?)"], "{operand}");
    }
}

#[test]
fn operations_without_a_meaning_for_their_types_are_refused() {
    let mut database = create_database();
    for (condition, expected) in [
        ("(now()) - at > 60", "another type beside an interval"),
        ("(now()) - 60 > at", "arithmetic on a TIMESTAMP"),
        ("1 + (SELECT pinned FROM renamed)", "arithmetic on a TIMESTAMP"),
        ("(SELECT avg(at) FROM issues)", "arithmetic on a TIMESTAMP"),
        ("at < unixepoch('now')", "cannot compare a TIMESTAMP with a number"),
        ("strftime('%s', 'now') > at", "does not start with a year"),
        ("pinned <> 'ture'", "cannot compare 'ture' with a BOOLEAN"),
        (
            "(SELECT pinned FROM issues UNION SELECT pinned FROM imports) = 'true'",
            "BOOLEAN or text",
        ),
        ("(SELECT max(issues.id))", "misuse of aggregate"),
    ] {
        let error = database.get_error(&format!("DELETE FROM issues WHERE {condition}"));
        assert!(error.to_string().contains(expected), "{condition}: {error}");
    }
    assert_eq!(
        database.query("SELECT imports.at - 1 FROM issues JOIN imports USING (id)"),
        "2026; 20270107"
    );
}

#[test]
fn literal_that_would_compare_by_its_spelling_is_refused() {
    let mut database = create_database();
    for (condition, hint) in [
        ("id + 1 < '3'", "without quotes"),
        ("'2' > abs(id)", "without quotes"),
        ("round(score) IN ('3', '4')", "without quotes"),
        ("id IN (SELECT id FROM issues GROUP BY id HAVING count(*) < '1')", "without quotes"),
        ("(SELECT count(*) FROM imports) < '1'", "without quotes"),
        ("EXISTS (SELECT count(*) AS total FROM imports HAVING total < '1')", "without quotes"),
        (
            "EXISTS (WITH c (n) AS (SELECT count(*) FROM imports) SELECT 1 FROM c WHERE n < '1')",
            "without quotes",
        ),
        ("(SELECT 1 UNION SELECT count(*) FROM imports) < '1'", "without quotes"),
        ("datetime(at) > '2027-01-08 11:00:00+02:00'", "::TIMESTAMP"),
        ("datetime(at) < '2027-01-08T09:00Z'", "::TIMESTAMP"),
    ] {
        let error = database.get_error(&format!("DELETE FROM issues WHERE {condition}"));
        assert!(error.to_string().contains(hint), "{condition}: {error}");
    }
    assert_results(
        &mut database,
        &[
            ("SELECT id FROM issues WHERE id < '2' AND CAST(score AS REAL) < '3'", "1"),
            ("SELECT id FROM issues WHERE abs(id) <> ''", "1; 2"),
            ("SELECT id FROM renamed WHERE id < '2'", "1"),
            ("SELECT id FROM issues WHERE datetime(at) < '2027-01-08 11:00'", "1"),
            ("SELECT id FROM issues WHERE datetime(at) > '2027-01-08T09:00Z'::TIMESTAMP", "1"),
        ],
    );
}

#[test]
fn stored_check_that_would_be_refused_keeps_its_table_writable() {
    let mut database = create_database();
    let table = database.get_table("issues").id;
    let schema = std::sync::Arc::make_mut(&mut database.transaction.snapshot.schema);
    let check = Check { name: "recent".into(), expression: "at - 2000 > 0".into() };
    schema.get_table_mut(table).unwrap().checks.push(check);
    assert_eq!(database.execute("INSERT INTO issues (id, at) VALUES (3, '2026-01-01')"), 1);
    database.get_violation("INSERT INTO issues (id, at) VALUES (4, '1999-01-01')");
}

#[test]
fn row_assignment_takes_all_values_from_one_row() {
    let mut database = Database::new(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, x TEXT, y TEXT, done JSON);
        CREATE TABLE u (id INTEGER PRIMARY KEY, k INTEGER, x TEXT, y TEXT, done BOOLEAN);
        CREATE INDEX u_x ON u (k, x); CREATE INDEX u_y ON u (k, y)",
    );
    database.execute(
        "INSERT INTO t (id) VALUES (1), (2); INSERT INTO u VALUES (1, 1, 'a', 'z', TRUE), (2, 1, 'b', 'y', FALSE)",
    );
    let rows =
        database.query("UPDATE t SET (x, y) = (SELECT x, y FROM u WHERE k = t.id) RETURNING x, y");
    assert!(["a|z; NULL|NULL", "b|y; NULL|NULL"].contains(&&*rows), "{rows}");
    assert_results(
        &mut database,
        &[
            (
                "UPDATE t SET y = 1, (x, done) = (SELECT x, done FROM u ORDER BY y) WHERE id = 1 RETURNING *",
                "1|b|1|false",
            ),
            (
                "UPDATE t SET (x, y) = (SELECT x, y FROM u ORDER BY id), x = 'last' WHERE id = 1 RETURNING x, y",
                "last|z",
            ),
            (
                "INSERT INTO t (id, x) VALUES (2, 'b') ON CONFLICT DO UPDATE
             SET (x, y) = (SELECT y, x FROM u WHERE x = excluded.x) RETURNING x, y",
                "y|b",
            ),
        ],
    );
}

#[test]
fn merged_column_of_a_full_join_keeps_its_type_and_affinity() {
    let mut database = create_database();
    assert_results(
        &mut database,
        &[
            ("SELECT id FROM issues FULL JOIN imports USING (id) WHERE id = '2'", "2"),
            ("SELECT id FROM renamed FULL JOIN imports USING (id) WHERE id = '2'", "2"),
            (
                "SELECT pinned FROM issues a FULL JOIN issues b USING (pinned) WHERE pinned = 'no'",
                "false",
            ),
        ],
    );
    let collated = "(SELECT * FROM (SELECT code COLLATE NOCASE FROM imports))";
    let error =
        database.get_error(&format!("SELECT code FROM {collated} NATURAL FULL JOIN imports"));
    assert!(matches!(error, SqlError::Unsupported(_)), "{error:?}");
}

#[test]
fn names_in_dml_resolve_by_scope() {
    assert_results(&mut create_database(), &[
        (
            "INSERT INTO imports (id, code) VALUES (1, 'new') ON CONFLICT DO UPDATE
             SET code = excluded.code || (SELECT excluded.id FROM issues AS excluded WHERE NOT pinned) RETURNING code",
            "new2",
        ),
        (
            "UPDATE issues SET score = length(b.at) FROM imports a JOIN imported b USING (id)
             WHERE a.id = 3 - issues.id RETURNING id, score",
            "1|8.0; 2|16.0",
        ),
        ("DELETE FROM issues AS i WHERE i.id = 2 RETURNING i.id, issues.pinned", "2|false"),
        ("DELETE FROM imports RETURNING id ORDER BY id LIMIT 1, 5", "2"),
    ]);
}

#[test]
fn postgresql_operators_and_casts_have_postgresqls_results() {
    assert_results(
        &mut create_database(),
        &[
            (
                "SELECT 'Alpha' ~* json_object('p', '^a') ->> 'p', 'Alpha' !~* '^' || 'a', NOT 'b' ~ 'a'",
                "1|0|1",
            ),
            ("SELECT 3 / CAST(2 AS NUMERIC), CAST(7 AS DECIMAL) / 2", "1.5|3.5"),
            ("SELECT 2.5::float8::int, 2.5::int, (5 / 2::numeric)::int, -2.5::int", "2|3|3|-3"),
            ("SELECT score::int, pinned::text FROM issues", "2|true; 4|false"),
            ("SELECT pinned FROM issues WHERE id = 1 UNION ALL SELECT id FROM issues", "1; 1; 2"),
            ("SELECT pinned FROM issues WHERE id = 1 UNION ALL SELECT FALSE", "true; false"),
        ],
    );
    let error = create_database().get_error("SELECT CAST(9007199254740993 AS NUMERIC)");
    assert!(matches!(error, SqlError::Type(_)), "{error:?}");
}

#[test]
fn real_in_a_text_column_is_spelled_as_sqlite_spells_it() {
    let mut database = create_database();
    let sql = "UPDATE imports SET at = $1 WHERE id = 1 RETURNING at, at = $1 AND at = $1::text";
    assert_eq!(database.query_with(sql, &[1e18.into()]), "1.0e+18|1");
    let mut random = StdRng::seed_from_u64(1);
    for real in (0..2000).map(|_| f64::from_bits(random.random())).filter(|real| !real.is_nan()) {
        assert!(database.query_with(sql, &[real.into()]).ends_with("|1"), "{real:?}");
    }
}

#[test]
fn description_follows_scopes() {
    let mut database = create_database();
    let format = |types: Vec<Option<ColumnType>>| {
        types.iter().map(|name| name.map_or("?", ColumnType::as_str)).collect::<Vec<_>>().join(" ")
    };
    for (sql, parameters, columns) in [
        (
            "SELECT r.at, i.at FROM renamed r, imports i WHERE r.pinned < $1 AND i.pinned = $2",
            "TIMESTAMP TEXT",
            "BOOLEAN TEXT",
        ),
        (
            "DELETE FROM issues WHERE id > 0 AND NOT $1 RETURNING id + $2 > $3",
            "BOOLEAN INTEGER INTEGER",
            "BOOLEAN",
        ),
        (
            "UPDATE issues SET (pinned, at) = (SELECT $1, $2), score = iif($3, $4, -$5)",
            "BOOLEAN TIMESTAMP BOOLEAN REAL REAL",
            "",
        ),
        ("INSERT INTO issues (id, at) SELECT $1, coalesce($2, now())", "INTEGER TIMESTAMP", ""),
        (
            "WITH c AS (SELECT count(*) AS n FROM issues) SELECT n, lag(n, $1) OVER () FROM c",
            "INTEGER",
            "INTEGER INTEGER",
        ),
        (
            "SELECT pinned, id FROM issues UNION ALL SELECT id, score FROM issues",
            "",
            "INTEGER REAL",
        ),
    ] {
        let (snapshot, statement) =
            (&database.transaction.snapshot, Statement::parse(sql).unwrap());
        let description = database.engine.describe(snapshot, &statement, &[]).unwrap();
        assert_eq!(format(description.parameter_types), parameters, "{sql}");
        let column_types = description.columns.iter().map(|column| column.column_type);
        assert_eq!(format(column_types.collect()), columns, "{sql}");
    }
    let sql =
        "SELECT ID, i.at, id+$1, id AS \"a b\", id::text, * FROM (SELECT id, at FROM issues) i";
    let (_, result) = database.try_execute(sql, &[Value::Null]).unwrap();
    let names: Vec<_> = result.columns.iter().map(|column| &*column.name).collect();
    assert_eq!(names, ["id", "at", "id+$1", "a b", "text", "id", "at"]);
}
