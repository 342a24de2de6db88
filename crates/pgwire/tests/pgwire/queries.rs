//! Types, syntax, errors, settings and portals.

use std::time::{Duration, UNIX_EPOCH};

use itertools::Itertools;
use serde_json::json;
use tokio_postgres::types::Type;

use crate::support::{ENDLESS_QUERY, TestServer, assert_steps, get_sqlstate, query_text};

#[tokio::test]
async fn every_type_passes_in_binary_and_text() {
    let server = TestServer::start();
    let client = server.connect().await;
    let (time, document) = (UNIX_EPOCH + Duration::from_micros(1_500_000), json!({"a": [1]}));
    let insert = "INSERT INTO samples
                  VALUES ($1, $2, $3, $4, $5, $6, $7, 'A0EEBC999C0B4EF8BB6D6BB9BD380A11')";
    let bytes = vec![0_u8, 255];
    let row_count =
        client.execute(insert, &[&i64::MIN, &0.1, &"é'", &bytes, &true, &time, &document]).await;
    assert_eq!(row_count.unwrap(), 1);
    let row = client.query_one("SELECT * FROM samples WHERE at = $1", &[&time]).await.unwrap();
    assert_eq!(
        (row.get(0), row.get(1), row.get(2), row.get(3), row.get(4), row.get(5), row.get(6)),
        (i64::MIN, 0.1, "é'", bytes, true, time, document)
    );
    assert_eq!(
        query_text(&client, "SELECT * FROM samples").await,
        "-9223372036854775808|0.1|é'|\\x00ff|t|1970-01-01 00:00:01.500000+00|{\"a\":[1]}|\
         a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
    );
    let typed = client.prepare_typed("SELECT $1 + $2, $3", &[Type::INT2, Type::INT4, Type::FLOAT4]);
    let row = client.query_one(&typed.await.unwrap(), &[&-2_i16, &5_i32, &0.5_f32]).await.unwrap();
    assert_eq!((row.get(0), row.get(1)), (3_i64, 0.5_f64));
}

#[tokio::test]
async fn computed_columns_are_typed_before_they_run() {
    let server = TestServer::start();
    let client = server.connect().await;
    let sql = "SELECT count(*), i > 0 AND f, -i * 2, i / r, t || 'x', coalesce(r, 0), $1::int,
                 CASE WHEN f THEN 1 WHEN i = 2 THEN NULL ELSE 2 END, sum(i) OVER (), j ->> 'a'
               FROM samples";
    let statement = client.prepare(sql).await.unwrap();
    assert_eq!(
        statement.columns().iter().map(|column| column.type_().name()).join(" "),
        "int8 bool int8 float8 text float8 int8 int8 int8 text"
    );
    assert_eq!((statement.columns()[0].name(), statement.params()), ("count", &[Type::INT8][..]));
    let mixed = "SELECT 1 UNION ALL SELECT 'text'";
    let rows = client.query(mixed, &[]).await.unwrap();
    assert_eq!(rows.iter().map(|row| row.get::<_, &str>(0)).collect_vec(), ["1", "text"]);
    assert_eq!(query_text(&client, mixed).await, "1, text");
    let overflowing = "SELECT 9223372036854775807 * 3";
    assert_eq!(get_sqlstate(client.query(overflowing, &[]).await), "42804");
    let nested = "SELECT * FROM (SELECT count(*) AS total FROM events) WHERE total > $1";
    assert_eq!(client.query_one(nested, &[&5_i64]).await.unwrap().get::<_, i64>(0), 5000);
    let ambiguous = "SELECT 1 FROM samples WHERE j ->> 'a' > $1";
    assert_eq!(get_sqlstate(client.query(ambiguous, &[&"5"]).await), "42P18");
}

#[tokio::test]
async fn postgresql_syntax_works_or_is_refused() {
    let server = TestServer::start();
    let steps = [
        (r"SELECT E'a\'\tb', $x$it's$x$ /* a /* b */ c */", "a'\tb|it's"),
        ("SELECT '1.6'::float8::int, 'Ab' ~* '^a', 'Ab' !~ '^a', 'Ab' ILIKE 'a%'", "2|t|t|t"),
        ("SELECT DATE '2026-03-01', '\\x01'::bytea", "2026-03-01 00:00:00.000000+00|\\x01"),
        ("SELECT current_user, current_schema(), count(*) FROM public.issues", "ada|public|2"),
        ("SELECT id [1] FROM issues", "42000"),
        ("SELECT 'a'\n'b'", "0A000"),
        ("SELECT INTERVAL '1 day'", "1 day"),
        ("SELECT CAST('1 day' AS interval)", "1 day"),
        ("SELECT now() + at FROM samples", "0A000"),
        ("SELECT 'a' ~~ 'a'", "0A000"),
        ("SELECT @id FROM issues", "42601"),
        ("SELECT * FROM issues FOR UPDATE NOWAIT", "0A000"),
        ("COPY issues TO STDOUT", "0A000"),
        ("-- nothing", ""),
    ];
    assert_steps(&server.connect().await, &steps).await;
}

#[tokio::test]
async fn errors_have_their_sqlstate() {
    let server = TestServer::start();
    let steps = [
        ("SELECT * FROM absent", "42P01"),
        ("SELECT absent", "42703"),
        ("SELECT absent()", "42883"),
        ("SELECT 'x'::int", "22P02"),
        ("INSERT INTO issues (id) VALUES ('a')", "23505"),
        ("INSERT INTO events VALUES ('x', 'absent', 1)", "23503"),
        ("UPDATE issues SET view_count = -1", "23514"),
        ("UPDATE issues SET view_count = NULL", "23502"),
        ("SELECT * FROM anabranch_log('absent')", "42704"),
    ];
    assert_steps(&server.connect().await, &steps).await;
}

#[tokio::test]
async fn settings_are_honored_or_refused() {
    let server = TestServer::start();
    let steps = [
        ("SET application_name = 'tool'; SHOW application_name", "tool"),
        ("SET extra_float_digits = 3; SET DateStyle TO ISO; SET TIME ZONE 'UTC'", ""),
        ("SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED", ""),
        ("SHOW TRANSACTION ISOLATION LEVEL; SHOW schema_version", "repeatable read, 1"),
        ("SET client_encoding = 'LATIN1'", "22023"),
        ("SET TIME ZONE 'Asia/Tokyo'", "22023"),
        ("SHOW absent", "42704"),
        ("SET statement_timeout = '10ms'", ""),
        (&format!("SELECT count(*) FROM ({ENDLESS_QUERY})"), "57014"),
        ("DISCARD ALL; SHOW statement_timeout", "0"),
    ];
    assert_steps(&server.connect().await, &steps).await;
}

#[tokio::test]
async fn portals_are_lazy_and_keep_their_snapshot() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    let transaction = client.transaction().await.unwrap();
    let endless = transaction.bind(ENDLESS_QUERY, &[]).await.unwrap();
    let events = transaction.bind("SELECT sequence FROM events ORDER BY id", &[]).await.unwrap();
    let deleted = transaction.bind("DELETE FROM events RETURNING sequence", &[]).await.unwrap();
    let mut totals = [0_i64; 2];
    for round in 0..3 {
        let rows = transaction.query_portal(&endless, 2).await.unwrap();
        let expected = [2 * round + 1, 2 * round + 2];
        assert_eq!(rows.iter().map(|row| row.get::<_, i64>(0)).collect_vec(), expected);
        for (portal, total) in [&events, &deleted].into_iter().zip(&mut totals) {
            let rows = transaction.query_portal(portal, 2000).await.unwrap();
            assert_eq!(rows.len(), if round < 2 { 2000 } else { 1000 });
            *total += rows.iter().map(|row| row.get::<_, i64>(0)).sum::<i64>();
        }
    }
    assert_eq!(totals, [5000 * 5001 / 2; 2]);
    let failing = transaction.bind("SELECT json('{')", &[]).await.unwrap();
    assert_eq!(get_sqlstate(transaction.query_portal(&failing, 1).await), "22000");
    transaction.rollback().await.unwrap();
    assert_eq!(query_text(&client, "SELECT count(*) FROM events").await, "5000");
}

#[tokio::test]
async fn information_schema_describes_the_tables() {
    let server = TestServer::start();
    let steps = [
        (
            "SELECT table_name, table_type FROM information_schema.tables ORDER BY 1",
            "events|BASE TABLE, issues|BASE TABLE, samples|BASE TABLE, viewed_issues|VIEW",
        ),
        (
            "SELECT c.column_name, data_type, is_nullable, column_default
             FROM information_schema.columns c WHERE table_name = 'issues' ORDER BY ordinal_position",
            "id|text|NO|NULL, slug|text|YES|NULL, view_count|bigint|NO|0",
        ),
        (
            "SELECT constraint_type, column_name FROM information_schema.table_constraints t
             JOIN information_schema.key_column_usage USING (constraint_name)
             WHERE t.table_name = 'events' ORDER BY 1",
            "FOREIGN KEY|issue_id, PRIMARY KEY|id",
        ),
        ("SELECT count(*) FROM pg_attribute WHERE attrelid = 'samples'::regclass", "8"),
    ];
    assert_steps(&server.connect().await, &steps).await;
}
