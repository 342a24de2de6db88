//! ORMs, query builders and the SQL that they send give the answers of a PostgreSQL server.

use std::path::{Path, PathBuf};
use std::process::Command;

use itertools::Itertools;
use tokio_postgres::Client;

use crate::external_drivers::get_driver_path;
use crate::postgresql_comparison::PostgresqlServer;
use crate::support::{PASSWORD, TestServer, query_text};

const TRACKER: &str = include_str!("libraries/tracker.sql");
/// Lines of `statement => rows`, or of `statement => refused` where PostgreSQL may have an answer.
const STATEMENTS: &str = include_str!("libraries/statements.txt");
const REFUSAL: &str = "refused";

fn list_statements() -> impl Iterator<Item = (&'static str, &'static str)> {
    STATEMENTS
        .lines()
        .map(|line| line.rsplit_once(" =>").unwrap())
        .map(|(sql, rows)| (sql, rows.trim_start()))
}

#[tokio::test]
async fn statements_of_libraries_have_their_expected_rows_or_are_refused() {
    let server = TestServer::start_empty();
    let client = server.connect().await;
    client.batch_execute(TRACKER).await.unwrap();
    for (sql, expected) in list_statements() {
        match expected {
            REFUSAL => assert!(
                client.simple_query(sql).await.is_err_and(|it| it.code().is_some()),
                "{sql}"
            ),
            _ => assert_eq!(query_text(&client, sql).await, expected, "{sql}"),
        }
    }
}

#[tokio::test]
async fn list_parameter_searches_the_primary_key() {
    let server = TestServer::start();
    let (client, ids) =
        (server.connect().await, (1..=20_000).map(|it| format!("e{it:04}")).collect_vec());
    let query = "SELECT count(*), array_agg(sequence ORDER BY id) FILTER (WHERE sequence < 3) FROM events WHERE id = ANY($1)";
    let row = client.query_one(query, &[&ids]).await.unwrap();
    assert_eq!((row.get::<_, i64>(0), row.get::<_, Vec<i64>>(1)), (5000, vec![1, 2]));
    let plan = client.query(&format!("EXPLAIN {query}"), &[&ids]).await.unwrap();
    assert!(
        plan.iter().any(|row| row.get::<_, &str>(3).contains("search primary key")),
        "{plan:?}"
    );
}

async fn connect_both(postgresql: &PostgresqlServer, server: &TestServer) -> [Client; 2] {
    let clients = [postgresql.connect().await, server.connect().await];
    for client in &clients {
        client.batch_execute(TRACKER).await.unwrap();
    }
    clients
}

#[tokio::test]
#[ignore = "needs the programs that .ci/install-drivers installs"]
async fn postgresql_has_the_expected_rows_and_the_same_arithmetic_of_times() {
    let (postgresql, server) = (PostgresqlServer::start(), TestServer::start_empty());
    let [reference, client] = connect_both(&postgresql, &server).await;
    for (sql, expected) in list_statements().filter(|(_, expected)| *expected != REFUSAL) {
        assert_eq!(query_text(&reference, sql).await, expected, "{sql}");
    }
    let quantities = ["0", "1", "-1", "13", "0.3", "-2.75", "400.001"];
    let units = ["years", "mon", "week", "d", "hours", "min", "s", "ms"];
    let intervals = quantities
        .iter()
        .cartesian_product(units)
        .map(|(number, unit)| format!("interval '{number} {unit}'"));
    let intervals =
        intervals.chain(["interval '1 year -13 days +25:01:00.5'".into()]).collect_vec();
    let time_fields = [
        "year", "isoyear", "quarter", "month", "week", "day", "doy", "dow", "isodow", "hour",
        "minute", "second", "epoch",
    ];
    let truncations =
        ["year", "quarter", "month", "week", "day", "hour", "minute", "second", "milliseconds"];
    for left in &intervals {
        let time = format!("created_at - {left}");
        let values = (intervals.iter().map(|right| format!("{left} + {right}, {left} < {right}")))
            .chain(
                ["0.1", "-3", "7.5"].map(|number| format!("{left} * {number}, {left} / {number}")),
            )
            .chain(
                ["year", "month", "day", "hour", "second", "epoch"]
                    .map(|it| format!("date_part('{it}', {left})::text")),
            )
            .chain(time_fields.map(|field| format!("date_part('{field}', {time})::text")))
            .chain(truncations.map(|field| format!("date_trunc('{field}', {time})::text")))
            .chain([format!("({time})::text, {time} - created_at")]);
        let sql = format!("SELECT {} FROM issues ORDER BY id", values.format(", "));
        let expected = query_text(&reference, &sql).await;
        assert!(expected.contains('|'), "{left}: {expected}");
        assert_eq!(query_text(&client, &sql).await, expected, "{left}");
    }
    let documents = [
        "1",
        "1.0",
        r#""a""#,
        "null",
        "[]",
        "{}",
        r#"["a", 1, [2]]"#,
        "[[2]]",
        "[2]",
        r#"{"a": {"b": [1, 2]}, "0": 1}"#,
        r#"{"a": {}}"#,
    ];
    for (left, right) in documents.iter().cartesian_product(documents) {
        let sql = format!(
            "SELECT d @> '{right}', d ? 'a', d #> '{{a,b,-1}}', d #>> '{{0}}' FROM (SELECT '{left}'::jsonb AS d) AS s"
        );
        assert_eq!(query_text(&client, &sql).await, query_text(&reference, &sql).await, "{sql}");
    }
}

fn get_script_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/pgwire/libraries").join(name)
}

/// Returns the lines that `script` prints for the server at `host` and `port`.
fn run_script(script: &str, argument: &str, host: &Path, port: u16) -> Vec<String> {
    // Prisma generates its client in a directory below the one that has its package.
    let directory = tempfile::tempdir_in(get_driver_path("")).unwrap();
    let program =
        if script.ends_with(".py") { get_driver_path("venv/bin/python") } else { "node".into() };
    let mut command = Command::new(program);
    command.arg(get_script_path(script)).arg(argument).current_dir(&directory);
    command
        .env("NODE_PATH", get_driver_path("node_modules"))
        .env("PGHOST", host)
        .env("PGPORT", port.to_string());
    command.envs([("PGUSER", "postgres"), ("PGDATABASE", "postgres"), ("PGPASSWORD", PASSWORD)]);
    let output = command.envs([("PYTHONDONTWRITEBYTECODE", "1"), ("TZ", "UTC")]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().lines().map(str::to_owned).collect()
}

/// Asserts that each of the `call_count` calls of `script` succeeds, with the result that it has in PostgreSQL.
async fn compare_script(script: &'static str, argument: &'static str, call_count: usize) {
    let (postgresql, server) = (PostgresqlServer::start(), TestServer::start_empty());
    drop(connect_both(&postgresql, &server).await);
    let expected = run_script(script, argument, postgresql.get_host(), 5432);
    let actual = run_script(script, argument, "127.0.0.1".as_ref(), server.address.port());
    assert_eq!([expected.len(), actual.len()], [call_count; 2]);
    for (actual, expected) in actual.iter().zip(&expected) {
        assert!(!expected.contains(": ERROR"), "{expected}");
        assert_eq!(actual, expected);
    }
}

#[tokio::test]
#[ignore = "needs the programs that .ci/install-drivers installs"]
async fn sqlalchemy_and_pandas_agree_with_postgresql() {
    compare_script("sqlalchemy_calls.py", "psycopg", 50).await;
    compare_script("sqlalchemy_calls.py", "psycopg2", 50).await;
}

#[tokio::test]
#[ignore = "needs the programs that .ci/install-drivers installs"]
async fn lists_and_intervals_of_python_drivers_agree_with_postgresql() {
    compare_script("driver_calls.py", "", 91).await;
}

#[tokio::test]
#[ignore = "needs the programs that .ci/install-drivers installs"]
async fn django_agrees_with_postgresql() {
    compare_script("django_calls.py", "", 28).await;
}

#[tokio::test]
#[ignore = "needs the programs that .ci/install-drivers installs"]
async fn prisma_agrees_with_postgresql() {
    compare_script("prisma_calls.cjs", "engine", 24).await;
    compare_script("prisma_calls.cjs", "adapter", 24).await;
}

#[tokio::test]
#[ignore = "needs the programs that .ci/install-drivers installs"]
async fn query_builders_of_node_agree_with_postgresql() {
    compare_script("query_builder_calls.cjs", "", 19).await;
}
