//! The `serve` command. The protocol is tested in `anabranch-pgwire`.

use std::io::{BufRead, BufReader, Lines};
use std::pin::Pin;
use std::process::ChildStdout;
use std::time::{Duration, Instant};

use futures_util::TryStreamExt;
use rustix::process::Signal;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_postgres::{Client, Error, NoTls, RowStream};

use crate::support::{
    CloneDirectory, LARGE_RESULT_BYTES, Process, Sandbox, TIMEOUT, WIDE_ROW_BYTES,
    format_wide_query,
};

const GRACE_PERIOD: Duration = Duration::from_secs(5);

/// A running `serve` and what it announced.
struct ServeProcess {
    process: Process,
    stdout: Lines<BufReader<ChildStdout>>,
    url: String,
    password: String,
}

impl ServeProcess {
    fn start(clone: &CloneDirectory) -> Self {
        Self::start_with(clone, &[])
    }

    fn start_with(clone: &CloneDirectory, options: &[&str]) -> Self {
        let arguments = [&["serve", "--listen", "127.0.0.1:0", "--json"], options].concat();
        let mut process = Process::spawn_piped(&mut clone.create_command(&arguments));
        let mut stdout = BufReader::new(process.get_child().stdout.take().unwrap()).lines();
        let announcement: serde_json::Value =
            serde_json::from_str(&stdout.next().unwrap().unwrap()).unwrap();
        let [url, password] =
            ["url", "password"].map(|name| announcement[name].as_str().unwrap().to_owned());
        Self { process, stdout, url, password }
    }

    /// Returns a client, and the task that ends with its connection.
    async fn connect(&self) -> (Client, JoinHandle<Result<(), Error>>) {
        let mut config: tokio_postgres::Config = self.url.parse().unwrap();
        let (client, connection) = config.password(&self.password).connect(NoTls).await.unwrap();
        (client, tokio::spawn(connection))
    }

    /// Returns the rows of `query` after the first, whose arrival shows that the query has started.
    async fn start_query(&self, query: &str) -> Pin<Box<RowStream>> {
        let (client, _) = self.connect().await;
        let mut rows = Box::pin(client.query_raw(query, [0_i64; 0]).await.unwrap());
        rows.try_next().await.unwrap().unwrap();
        rows
    }
}

/// Returns the row count of a result of [`ServeProcess::start_query`], including the first row.
async fn count_rows(rows: Pin<Box<RowStream>>) -> Result<u64, Error> {
    let row_count = rows.try_fold(1, async |row_count, _| Ok(row_count + 1));
    timeout(TIMEOUT, row_count).await.expect("the query ends")
}

#[test]
fn serve_announces_itself_and_stops_on_sigterm() {
    let sandbox = Sandbox::new();
    let clone = sandbox.init_clone("db", "SELECT 1");
    let mut server = ServeProcess::start(&clone);
    assert_eq!(server.password.len(), 32);
    let address = server.url.split(['@', '/']).nth(3).unwrap();
    let _client = std::net::TcpStream::connect(address).unwrap();
    clone.expect_error(&["serve", "--listen", address], "io");
    server.process.send_signal(Signal::TERM);
    server.process.wait_for_output().expect_success();
    assert!(server.stdout.next().is_none());
}

#[tokio::test]
async fn serve_sends_a_large_result_in_bounded_memory() {
    let sandbox = Sandbox::new();
    let mut server = ServeProcess::start(&sandbox.init_clone("db", "SELECT 1"));
    let row_count = LARGE_RESULT_BYTES / WIDE_ROW_BYTES;
    let rows = server.start_query(&format_wide_query(&format!("LIMIT {row_count}"))).await;
    assert_eq!(count_rows(rows).await.unwrap(), row_count);
    let peak_bytes = server.process.read_peak_memory();
    assert!(peak_bytes < LARGE_RESULT_BYTES / 2, "the server took {peak_bytes} bytes");
}

/// Every duration here is a lower bound, which load cannot violate.
#[tokio::test]
async fn sigterm_gives_running_statements_five_seconds() {
    let sandbox = Sandbox::new();
    let mut server = ServeProcess::start(&sandbox.init_clone("db", "SELECT 1"));
    let (_idle_client, idle_connection) = server.connect().await;
    // This result exceeds the socket buffers, so its statement runs until the client reads it.
    let finite = server.start_query(&format_wide_query("LIMIT 10000")).await;
    let endless = server.start_query(&format_wide_query("WHERE n <= 2000")).await;
    let endless = tokio::spawn(async { (count_rows(endless).await, Instant::now()) });

    let signal_time = Instant::now();
    server.process.send_signal(Signal::TERM);
    timeout(TIMEOUT, idle_connection).await.unwrap().unwrap().unwrap_err();
    match count_rows(finite).await {
        Ok(row_count) => assert_eq!(row_count, 10_000),
        Err(error) => assert!(signal_time.elapsed() >= GRACE_PERIOD, "{error:?}"),
    }
    let (result, end_time) = endless.await.unwrap();
    assert!(result.is_err() && end_time >= signal_time + GRACE_PERIOD, "{result:?}");
    server.process.wait_for_output().expect_success();
}

#[tokio::test]
async fn a_result_that_cannot_be_buffered_leaves_its_write_in_doubt() {
    let mut sandbox = Sandbox::new();
    sandbox.init_clone("db", "CREATE TABLE t (n INTEGER); INSERT INTO t VALUES (0)");
    sandbox.set_variable("TMPDIR", sandbox.get_directory().join("absent"));
    let server = ServeProcess::start(&sandbox.get_clone("db"));
    let (client, _) = server.connect().await;
    let result = client.batch_execute("UPDATE t SET n = 1 RETURNING zeroblob(700000)").await;
    assert_eq!(result.unwrap_err().code().unwrap().code(), "08007");
    assert_eq!(client.query_one("SELECT n FROM t", &[]).await.unwrap().get::<_, i64>(0), 1);
}

#[tokio::test]
async fn read_only_follower_shows_new_commits_and_refuses_every_write() {
    let sandbox = Sandbox::with_cluster(1);
    let writer = sandbox.publish_clone("writer", "CREATE TABLE t (id INTEGER PRIMARY KEY)");
    let viewer = sandbox.create_clone("viewer");
    let server = ServeProcess::start_with(&viewer, &["--follow", "--read-only"]);
    let (client, _) = server.connect().await;
    writer.run_json(&["sql", "INSERT INTO t VALUES (1)", "--commit", "Add 1", "--sync"]);
    let deadline = Instant::now() + TIMEOUT;
    while client.query("SELECT id FROM t", &[]).await.unwrap().is_empty() {
        assert!(Instant::now() < deadline, "the server has not pulled the commit");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let status = viewer.run_json(&["status"]);
    for script in [
        "DELETE FROM t",
        "BEGIN READ WRITE; INSERT INTO t VALUES (2); COMMIT",
        "SELECT 1; UPDATE t SET id = 2 RETURNING id",
        "CREATE LOCAL TABLE u (id INTEGER PRIMARY KEY)",
        "SELECT anabranch_revert('HEAD')",
        "SELECT anabranch_create_branch('other')",
    ] {
        let error = client.batch_execute(script).await.unwrap_err();
        assert_eq!(error.code().unwrap().code(), "25006", "{script}: {error:?}");
        client.batch_execute("ROLLBACK").await.unwrap();
    }
    assert_eq!(viewer.run_json(&["status"]), status);
    sandbox.init_clone("alone", "SELECT 1").expect_error(&["serve", "--follow"], "usage");
}

#[tokio::test]
async fn serve_fetches_the_rows_of_a_lazy_clone_and_outlasts_its_completion() {
    let sandbox = Sandbox::with_cluster(1);
    let agent = crate::lazy::create_lazy_clone(&sandbox);
    let server = ServeProcess::start(&agent);
    let (client, _connection) = server.connect().await;
    for (id, expected_sum) in [(5000_i64, 1_i64), (15_000, 2)] {
        let increment = "UPDATE t SET count = count + 1 WHERE id = $1";
        assert_eq!(client.execute(increment, &[&id]).await.unwrap(), 1);
        for call in ["SELECT anabranch_commit('Count')", "SELECT anabranch_sync()"] {
            client.batch_execute(call).await.unwrap();
        }
        let row = client.query_one("SELECT sum(count), count(*) FROM t", &[]).await.unwrap();
        assert_eq!((row.get(0), row.get(1)), (expected_sum, 20_000_i64));
        agent.run_json(&["fetch", "--complete"]);
    }
    assert_eq!(agent.run_json(&["verify"])["row_count"], 20_000);
    assert_eq!(sandbox.create_clone("fresh").query_cell("SELECT sum(count) FROM t"), 2);
}
