//! The setting `commit_mode`, on clones of a remote.

use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{CloneRequest, Options, PushOptions, Repository};
use anabranch_pgwire::ServerOptions;
use anabranch_server::Limits;
use anabranch_server::testing::{LONG_SILENCE_TIMEOUT, TestCluster};
use tokio::task::block_in_place;

use crate::support::{PASSWORD, TestServer, assert_steps, connect_with, get_sqlstate, query_text};

const TAKE_ISSUE: &str = "UPDATE issues SET owner = $1
    WHERE id = (SELECT min(id) FROM issues WHERE owner IS NULL) RETURNING id";

fn create_options(cluster: &TestCluster, retry_timeout: Duration) -> Options {
    Options {
        credentials: Some(cluster.get_credentials()),
        retry_timeout: Some(retry_timeout),
        silence_timeout: Some(LONG_SILENCE_TIMEOUT),
        ..Options::default()
    }
}

/// Starts a remote whose database has three issues without an owner.
fn start_remote() -> TestCluster {
    let cluster = TestCluster::start_with(1, false, Limits { cache_mib: 64, ..Limits::default() });
    let (directory, options) =
        (tempfile::tempdir().unwrap(), create_options(&cluster, Duration::from_secs(60)));
    let founder = Repository::init(directory.path(), None, options).unwrap();
    let mut connection = founder.connect_sql().unwrap();
    connection.query("CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)", &[]).unwrap();
    connection.query("INSERT INTO issues (id) VALUES (1), (2), (3)", &[]).unwrap();
    founder.commit("Add issues").unwrap();
    founder.add_remote("origin", &cluster.get_url("tracker").to_string()).unwrap();
    founder.push(PushOptions::default()).unwrap();
    cluster
}

fn serve_new_clone(cluster: &TestCluster) -> TestServer {
    let (directory, url) = (tempfile::tempdir().unwrap(), cluster.get_url("tracker").to_string());
    let options = create_options(cluster, Duration::from_secs(2));
    let clone = Repository::clone_from(&url, directory.path(), CloneRequest::default(), options);
    let options =
        ServerOptions { password: PASSWORD, certificate: None, max_connection_count: 100 };
    TestServer::serve_clone(clone.unwrap(), Arc::new(directory), options)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn lost_claim_is_a_serialization_failure_and_its_retry_succeeds() {
    let cluster = start_remote();
    let servers = [serve_new_clone(&cluster), serve_new_clone(&cluster)];
    let (ada, bob) = (servers[0].connect().await, servers[1].connect().await);
    for client in [&ada, &bob] {
        client.batch_execute("SET commit_mode = claim").await.unwrap();
    }
    assert_eq!(ada.query_one(TAKE_ISSUE, &[&"ada"]).await.unwrap().get::<_, i64>(0), 1);
    assert_eq!(get_sqlstate(bob.query(TAKE_ISSUE, &[&"bob"]).await), "40001");
    assert_eq!(bob.query_one(TAKE_ISSUE, &[&"bob"]).await.unwrap().get::<_, i64>(0), 2);
    let steps = [
        ("BEGIN; SELECT min(id) FROM issues WHERE owner IS NULL", "2"),
        ("UPDATE issues SET owner = 'ada' WHERE id = 2", ""),
        ("COMMIT", "40001"),
        ("SELECT owner FROM issues", "ada, bob, NULL"),
    ];
    assert_steps(&ada, &steps).await;
    block_in_place(|| drop(cluster));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn write_that_the_remote_may_lack_invites_no_retry() {
    let mut cluster = start_remote();
    let server = serve_new_clone(&cluster);
    let client = server.connect().await;
    let steps =
        [("SET commit_mode = sync", ""), ("UPDATE issues SET owner = 'a' WHERE id = 1", "")];
    assert_steps(&client, &steps).await;
    let other = serve_new_clone(&cluster);
    assert_eq!(
        query_text(&other.connect().await, "SELECT owner FROM issues").await,
        "a, NULL, NULL"
    );
    block_in_place(|| cluster.stop_node(0));
    let steps = [
        ("BEGIN; UPDATE issues SET owner = 'b' WHERE id = 2; COMMIT", "08007"),
        ("SET commit_mode = claim", ""),
        ("UPDATE issues SET owner = 'c' WHERE id = 3", "08007"),
        ("SELECT owner FROM issues", "a, b, NULL"),
    ];
    assert_steps(&client, &steps).await;
    block_in_place(|| drop(cluster));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn reset_restores_the_mode_of_the_connection_string() {
    let cluster = start_remote();
    let server = serve_new_clone(&cluster);
    let client = connect_with(server.create_config().options("-c commit_mode=sync")).await.unwrap();
    for reset in ["RESET commit_mode", "RESET ALL", "DISCARD ALL", "SET commit_mode TO DEFAULT"] {
        let steps = [
            ("SET commit_mode = 'claim'; SHOW commit_mode", "claim"),
            (reset, ""),
            ("SHOW commit_mode", "sync"),
        ];
        assert_steps(&client, &steps).await;
    }
    assert_eq!(query_text(&client, "SET commit_mode = fast").await, "22023");
    block_in_place(|| drop(cluster));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn remote_mode_needs_no_retry_and_refuses_a_write_inside_begin() {
    let mut cluster = start_remote();
    let servers = [serve_new_clone(&cluster), serve_new_clone(&cluster)];
    let (ada, bob) = (servers[0].connect().await, servers[1].connect().await);
    for (client, expected) in [(&ada, 1), (&bob, 2)] {
        client.batch_execute("SET commit_mode = remote").await.unwrap();
        assert_eq!(
            client.query_one(TAKE_ISSUE, &[&"a_"]).await.unwrap().get::<_, i64>(0),
            expected
        );
    }
    let steps = [
        ("INSERT INTO issues VALUES (1, NULL)", "23505"),
        ("BEGIN; DELETE FROM issues", "55000"),
        ("ROLLBACK", ""),
        // The remote reads the statement in the dialect of the wire.
        (
            r"UPDATE issues SET owner = 'b' WHERE owner LIKE 'a\_'; SELECT owner FROM issues",
            "b, b, NULL",
        ),
    ];
    assert_steps(&ada, &steps).await;
    block_in_place(|| cluster.stop_node(0));
    assert_eq!(get_sqlstate(ada.query(TAKE_ISSUE, &[&"ada"]).await), "08007");
    assert_eq!(get_sqlstate(ada.query(TAKE_ISSUE, &[&"ada"]).await), "55000");
    block_in_place(|| (cluster.start_node(0), cluster.wait_until_serving()));
    let report = query_text(&ada, "SELECT anabranch_sync()").await;
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    assert_eq!(report["settled_scripts"][0]["rows"], serde_json::json!([{"id": 3}]));
    assert_eq!(ada.execute(TAKE_ISSUE, &[&"ada"]).await.unwrap(), 0);
    block_in_place(|| drop(cluster));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn locking_query_keeps_the_reads_of_a_claim_and_runs_in_the_other_modes() {
    let cluster = start_remote();
    let servers = [serve_new_clone(&cluster), serve_new_clone(&cluster)];
    let (ada, bob) = (servers[0].connect().await, servers[1].connect().await);
    let query = "BEGIN; SELECT owner FROM issues WHERE id = 1 FOR UPDATE";
    let steps = [
        ("SET commit_mode = sync", ""),
        (query, "NULL"),
        ("UPDATE issues SET owner = 'ada' WHERE id = 1; COMMIT", ""),
    ];
    assert_steps(&ada, &steps).await;
    let steps = [
        ("SET commit_mode = claim", ""),
        (query, "NULL"),
        ("UPDATE issues SET owner = 'bob' WHERE id = 3; COMMIT", "40001"),
        ("SET commit_mode = remote", ""),
        (&TAKE_ISSUE.replace("$1", "'bob'").replace("NULL", "NULL FOR UPDATE SKIP LOCKED"), "2"),
        ("SELECT owner FROM issues", "ada, bob, NULL"),
    ];
    assert_steps(&bob, &steps).await;
    block_in_place(|| drop(cluster));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn error_after_a_remote_write_of_the_same_message_invites_no_retry() {
    let cluster = start_remote();
    let server = serve_new_clone(&cluster);
    let client = server.connect().await;
    let steps = [
        ("SET commit_mode = remote", ""),
        ("SELECT 1; SELECT * FROM absent; DELETE FROM issues", "42P01"),
        ("SELECT 1; DELETE FROM issues WHERE id = 1; SELECT * FROM absent", "08007"),
        ("SELECT 1; DELETE FROM issues WHERE id = 2; SELECT 1; DELETE FROM issues", "55000"),
        ("SELECT id FROM issues", "2, 3"),
    ];
    assert_steps(&client, &steps).await;
    block_in_place(|| drop(cluster));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn commit_function_syncs_in_every_mode_but_manual() {
    let cluster = start_remote();
    let server = serve_new_clone(&cluster);
    let client = server.connect().await;
    for (mode, expected) in [("sync", "0"), ("claim", "0"), ("remote", "0"), ("manual", "1")] {
        client.batch_execute("SET commit_mode = manual").await.unwrap();
        client.execute("UPDATE issues SET owner = $1", &[&mode]).await.unwrap();
        client.batch_execute(&format!("SET commit_mode = {mode}")).await.unwrap();
        client.batch_execute("SELECT anabranch_commit('assign')").await.unwrap();
        assert_steps(&client, &[("SELECT unpushed_commit_count FROM anabranch_status", expected)])
            .await;
    }
    block_in_place(|| drop(cluster));
}
