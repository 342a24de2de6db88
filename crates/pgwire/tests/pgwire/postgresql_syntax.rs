//! The types and the syntax that only PostgreSQL has give its answer through `serve`, or are refused.

use itertools::{Itertools, iproduct};
use tokio_postgres::types::Type;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::postgresql_comparison::PostgresqlServer;
use crate::support::TestServer;

const SETUP: &str = r#"
    CREATE TABLE d (id BIGINT PRIMARY KEY, m JSONB, t TEXT, b BYTEA, at TIMESTAMPTZ, r FLOAT8);
    INSERT INTO d VALUES
      (1, '{"n": 10, "done": true, "s": "b"}', 'row_count', 'abc'::bytea, '2026-03-01 10:22:08.5', 3),
      (2, '{"n": 9, "done": false, "s": null}', '50% Élan', NULL, '2026-03-01', 1e15),
      (3, '{"s":"b","done":true,"n":10.0}', E'a\\b\nc', NULL, NULL, 0.00001),
      (4, NULL, 'rows', NULL, NULL, NULL);
    CREATE INDEX d_m ON d (m);"#;

/// Each statement with the first column of PostgreSQL's answer. A condition stands for the IDs of its rows.
#[rustfmt::skip]
const ANSWERS: &[(&str, &str)] = &[
    ("(m -> 'n') > '9'::jsonb", "1 3"),
    ("m -> 'n' > '9'", "1 3"),
    ("'10' <= m -> 'n'", "1 3"),
    ("m -> 'n' BETWEEN '2' AND '9.5'", "2"),
    ("m -> 'n' IN ('1e1'::jsonb, '3'::jsonb)", "1 3"),
    ("m -> 'n' IN (SELECT m -> 'n' FROM d WHERE id = 3)", "1 3"),
    ("(m -> 'n', id) > ('10'::jsonb, 1)", "3"),
    (r#"m = '{"done":true,"n":10,"s":"\u0062"}'"#, "1 3"),
    ("m IS DISTINCT FROM (SELECT m FROM d WHERE id = 1)", "2 4"),
    ("m -> 's' = 'null'::jsonb", "2"),
    ("m -> 'absent' IS NULL", "1 2 3 4"),
    ("nullif(m -> 'n', '10') IS NULL", "1 3 4"),
    ("CASE m -> 'n' WHEN '10.00' THEN TRUE END", "1 3"),
    ("m ->> 'done' = 'true'", "1 3"),
    ("m ->> 'n' IN ('9', '10')", "1 2"),
    ("m ->> 'n' < '5'", "1 3"),
    ("coalesce(m ->> 'done', 'false') = 'false'", "2 4"),
    ("m ->> 'done' LIKE 't%'", "1 3"),
    ("upper((m ->> 'done')::text) LIKE upper('%ls%')", "2"),
    ("m ->> 's' IS NULL", "2 4"),
    ("(m ->> 'done')::boolean AND (m ->> 'n')::float8 > 9", "1 3"),
    ("SELECT id FROM d WHERE id < 4 ORDER BY m -> 'n', id", "2 1 3"),
    ("SELECT id FROM d WHERE id < 4 ORDER BY m::jsonb, id", "2 1 3"),
    ("SELECT m -> 'n' AS n FROM d WHERE id < 3 ORDER BY n", "9 10"),
    ("SELECT m -> 'n' FROM d WHERE id < 3 UNION ALL SELECT '9.5'::jsonb ORDER BY 1", "9 9.5 10"),
    ("SELECT id FROM (SELECT id, m -> 'n' AS n FROM d) s WHERE n < '10' ORDER BY id", "2"),
    ("SELECT rank() OVER (ORDER BY m -> 'n') FROM d WHERE id < 4 ORDER BY id", "2 1 2"),
    ("SELECT count(*) FROM d GROUP BY m ORDER BY 1", "1 1 2"),
    ("SELECT count(DISTINCT m) FROM d", "2"),
    ("SELECT count(*) FROM (SELECT DISTINCT m FROM d) s", "3"),
    ("SELECT count(*) FROM (SELECT m FROM d WHERE id = 1 INTERSECT SELECT m FROM d WHERE id = 3) s", "1"),
    ("SELECT count(*) FROM d JOIN (SELECT m FROM d) s USING (m)", "5"),
    ("SELECT m ->> 'done' FROM d ORDER BY id", "true false true NULL"),
    ("SELECT (SELECT m ->> 'done' FROM d WHERE id = 1) UNION ALL SELECT m ->> 'done' FROM d WHERE id = 2", "true false"),
    (r#"SELECT '{"a":1,"a":[2,3]}'::jsonb -> 'a' -> -1"#, "3"),
    (r#"SELECT '{"[0]":{"$ref":{"a\"b":1}}}'::jsonb -> '[0]' -> '$ref' ->> 'a"b'"#, "1"),
    (r#"SELECT '{"a":{"b":  1}}'::json ->> 'a'"#, r#"{"b":  1}"#),
    (r#"SELECT '{"b":1,  "a":2}'::jsonb"#, r#"{"a": 2, "b": 1}"#),
    ("SELECT '2026-03-01 10:00'::timestamp::text", "2026-03-01 10:00:00"),
    ("SELECT 'is ' || (m ->> 'done') FROM d WHERE id = 1", "is true"),
    (r#"SELECT '{"a":{"bb":1,"c":[1,2]}}'::jsonb ->> 'a'"#, r#"{"c": [1, 2], "bb": 1}"#),
    (r#"SELECT x FROM (SELECT '[1.50, true]'::jsonb ->> 0 AS x) s WHERE x = '1.50'"#, "1.50"),
    (r#"SELECT '{"a":1}'::jsonb || '{"b":2}'::jsonb"#, r#"{"a": 1, "b": 2}"#),
    (r#"SELECT m || '{"n":[]}' FROM d WHERE id = 2"#, r#"{"n": [], "s": null, "done": false}"#),
    (r"t LIKE '%\_%'", "1"),
    (r"t NOT LIKE '%\%%'", "1 3 4"),
    (r"t LIKE '%\\%'", "3"),
    (r"t::text LIKE '%' || replace('_', '_', E'\\_') || '%'", "1"),
    (r"t LIKE '%\%' ESCAPE '!'", "3"),
    (r"t ILIKE '%\% éLAN'", "2"),
    ("t ~ '(?s)b.c' OR t ~* '^ROWS'", "3 4"),
    ("SELECT at::text FROM d WHERE id < 3 ORDER BY id", "2026-03-01 10:22:08.5+00 2026-03-01 00:00:00+00"),
    ("SELECT at::date::text FROM d WHERE id = 1", "2026-03-01"),
    ("SELECT r::text FROM d ORDER BY id", "3 1e+15 1e-05 NULL"),
    ("SELECT 0.5::float4", "0.5"),
    (r#"m @> '{"n": 9}'"#, "2"),
    ("m #>> '{n}' = '9' AND m ? 'n'", "2"),
    ("at = '2026-03-01 02:00+02'::timestamptz", "2"),
    (r"SELECT b || '\xff'::bytea || b FROM d WHERE id = 1", r"\x616263ff616263"),
];

/// Statements that PostgreSQL answers, each with a part of the error that they get here.
#[rustfmt::skip]
const REFUSALS: &[(&str, &str)] = &[
    ("SELECT m - 'n' FROM d", "the operator - is not supported on JSON"),
    ("SELECT id FROM d ORDER BY m", "the order of a JSON column"),
    ("m > '{}'", "the order of a JSON column"),
    ("m @? '$.n'", "unrecognized token"),
    ("SELECT jsonb_set(m, '{n}', '1') FROM d", "path"),
    ("SELECT id FROM (SELECT id, m ->> 'done' AS x FROM d) s WHERE x = 'true'", "this result of ->>"),
    ("t ~ 'b.c'", "matches a line break"),
    ("SELECT t::char FROM d", "one character"),
    ("SELECT 0.1::float4", "32-bit floats"),
    ("SELECT r::float4 FROM d", "32-bit floats"),
    ("SELECT '2026-03-01 00:30+02'::timestamp", "no time zone"),
    ("SELECT (date(at) || ' 00:30+02')::date FROM d", "no time zone"),
    ("at::date = '2026-03-01 10:00'", "with a date"),
    ("b = 'abc'", "with a BLOB"),
    (r"SELECT (t || '\000')::bytea FROM d WHERE id = 1", "escape format"),
    (r"CREATE VIEW v AS SELECT id FROM d WHERE t LIKE '%\_%'", "LIKE without ESCAPE"),
];

const DOCUMENTS: [&str; 30] = [
    "null",
    "true",
    "false",
    "0",
    "-0.00",
    "1",
    "1.0",
    "10",
    "9",
    "1e1",
    "1.50e-3",
    "-9",
    "-10",
    "-9.5",
    "9007199254740993",
    "9007199254740992",
    r#""""#,
    r#""a""#,
    r#""\u0061\n""#,
    r#""é""#,
    "[]",
    "[null]",
    "[2]",
    "[1, 1]",
    "[[]]",
    "{}",
    r#"{"b": 1}"#,
    r#"{"aa": 1, "c": 2}"#,
    r#"{"c": 0, "c": 2, "aa": 1}"#,
    r#"{"b": 9, "d": 0}"#,
];

/// Returns the first column of the rows of `text`, or the error message.
async fn run_statement(client: &Client, text: &str) -> Result<String, String> {
    let sql = match text.starts_with("SELECT") || text.starts_with("CREATE") {
        true => text.to_owned(),
        false => format!("SELECT id FROM d WHERE {text} ORDER BY id"),
    };
    let messages = client.simple_query(&sql).await;
    let messages = messages.map_err(|error| error.as_db_error().unwrap().message().to_owned())?;
    let mut cells = messages.iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => Some(row.get(0).unwrap_or("NULL")),
        _ => None,
    });
    Ok(cells.join(" "))
}

async fn assert_answers(client: &Client) {
    client.batch_execute(SETUP).await.unwrap();
    let mut failures = Vec::new();
    for (text, expected) in ANSWERS {
        let actual = run_statement(client, text).await;
        if actual.as_deref() != Ok(expected) {
            failures.push(format!("{text}: expected {expected}, found {actual:?}"));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    for (condition, parameter, expected) in [
        ("t LIKE $1", r"%\_%", vec![1]),
        ("t ILIKE $1", "%ÉLAN", vec![2]),
        ("m ->> 'done' = $1", "false", vec![2]),
        ("m ->> 'n' = $1", "10", vec![1]),
        ("m -> 'n' > $1::jsonb", "9", vec![1, 3]),
        ("m -> $1 > '9'", "n", vec![1, 3]),
    ] {
        let sql = format!("SELECT id FROM d WHERE {condition} ORDER BY id");
        let rows = client.query_typed(&sql, &[(&parameter, Type::TEXT)]).await.unwrap();
        assert_eq!(rows.iter().map(|row| row.get::<_, i64>(0)).collect_vec(), expected, "{sql}");
    }
}

#[tokio::test]
async fn postgresql_syntax_has_postgresql_answer_or_is_refused() {
    let server = TestServer::start();
    let client = server.connect().await;
    assert_answers(&client).await;
    for (text, cause) in REFUSALS {
        let result = run_statement(&client, text).await;
        assert!(result.as_ref().is_err_and(|error| error.contains(cause)), "{text}: {result:?}");
    }
}

#[tokio::test]
#[ignore = "needs the programs that .ci/install-drivers installs"]
async fn expected_answers_are_those_of_postgresql() {
    let postgresql = PostgresqlServer::start();
    let reference = postgresql.connect().await;
    assert_answers(&reference).await;
    for (text, _) in REFUSALS {
        assert_eq!(run_statement(&reference, text).await.err(), None, "{text}");
    }
}

#[tokio::test]
#[ignore = "needs the programs that .ci/install-drivers installs"]
async fn jsonb_order_text_and_concatenation_agree_with_postgresql() {
    let (postgresql, server) = (PostgresqlServer::start(), TestServer::start());
    let (reference, client) = (postgresql.connect().await, server.connect().await);
    let templates =
        ["@ < #", "@ = #", "@ || #", "(@ || #) ->> 0", "@::text", "(@ || '[]') < (# || '[]')"];
    for (left, right, template) in iproduct!(DOCUMENTS, DOCUMENTS, templates) {
        let [left, right] = [left, right].map(|text| format!("'{text}'::jsonb"));
        let sql = format!("SELECT {}", template.replace('@', &left).replace('#', &right));
        let expected = run_statement(&reference, &sql).await.unwrap();
        assert_eq!(run_statement(&client, &sql).await, Ok(expected), "{sql}");
    }
}
