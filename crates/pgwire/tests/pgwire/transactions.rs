//! Transactions, concurrency and migrations under open connections.

use tokio_postgres::Client;

use crate::support::{TestServer, assert_steps, connect_with, get_sqlstate, query_text};

#[tokio::test]
async fn message_and_transaction_are_atomic() {
    let server = TestServer::start();
    let steps = [
        ("DELETE FROM events; INSERT INTO issues (id) VALUES ('a')", "23505"),
        ("BEGIN; DELETE FROM events; SELECT absent", "42703"),
        ("SELECT 1", "25P02"),
        ("COMMIT; SELECT count(*) FROM events", "5000"),
        ("BEGIN; DELETE FROM issues WHERE id = 'b'; SAVEPOINT s; SELECT (", "42601"),
        ("BEGIN; DELETE FROM issues WHERE id = 'b'; SAVEPOINT s; DELETE FROM issues", ""),
        ("SELECT (", "42601"),
        ("ROLLBACK TO s; COMMIT; SELECT id FROM issues", "a"),
        ("BEGIN; SET TRANSACTION READ ONLY; DELETE FROM events", "25006"),
        ("ROLLBACK; DELETE FROM events; SELECT anabranch_switch('main')", "55000"),
        ("SELECT count(*) FROM events; SELECT dirty FROM anabranch_status", "5000, t"),
    ];
    assert_steps(&server.connect().await, &steps).await;
}

/// Increments by reading and then writing, and repeats after a serialization failure.
async fn increment_in_transaction(client: &mut Client) {
    loop {
        let transaction = client.transaction().await.unwrap();
        let row = transaction.query_one("SELECT view_count FROM issues WHERE id = 'a'", &[]).await;
        let next = row.unwrap().get::<_, i64>(0) + 1;
        let update = "UPDATE issues SET view_count = $1 WHERE id = 'a'";
        transaction.execute(update, &[&next]).await.unwrap();
        match transaction.commit().await {
            Ok(()) => return,
            failure => assert_eq!(get_sqlstate(failure), "40001"),
        }
    }
}

#[tokio::test]
async fn concurrent_clients_lose_no_update() {
    const INCREMENT: &str = "UPDATE issues SET view_count = view_count + 1 WHERE id = 'a'";
    let server = TestServer::start();
    let mut tasks = tokio::task::JoinSet::new();
    for _ in 0..6 {
        let mut client = server.connect().await;
        tasks.spawn(async move {
            for _ in 0..10 {
                increment_in_transaction(&mut client).await;
                client.execute(INCREMENT, &[]).await.unwrap();
                client.batch_execute(&format!("{INCREMENT}; {INCREMENT}")).await.unwrap();
            }
        });
    }
    tasks.join_all().await;
    let client = server.connect().await;
    assert_eq!(query_text(&client, "SELECT max(view_count) FROM issues").await, "240");
}

#[tokio::test]
async fn connections_across_a_migration_get_complete_results_or_the_version_error() {
    const QUERY: &str = "SELECT id FROM events";
    let server = TestServer::start();
    let (mut reader, idle, writer) =
        (server.connect().await, server.connect().await, server.connect().await);
    let prepared = idle.prepare(QUERY).await.unwrap();
    writer.batch_execute("BEGIN; DELETE FROM events WHERE sequence = 1").await.unwrap();
    let transaction = reader.transaction().await.unwrap();
    let portal = transaction.bind(QUERY, &[]).await.unwrap();
    assert_eq!(transaction.query_portal(&portal, 10).await.unwrap().len(), 10);

    let late = server.connect().await;
    server.migrate();

    let rest = transaction.query_portal(&portal, 0).await.unwrap();
    assert_eq!((rest.len(), rest[4989].get(0)), (4990, "e5000"));
    assert_eq!(transaction.query(QUERY, &[]).await.unwrap().len(), 5000);
    transaction.commit().await.unwrap();
    assert_eq!(query_text(&reader, QUERY).await, "VC001");
    assert_eq!(query_text(&writer, "COMMIT").await, "VC001");
    assert_eq!(get_sqlstate(idle.query(&prepared, &[]).await), "VC001");
    assert_eq!(query_text(&late, "BEGIN; COMMIT; SELECT 1").await, "VC001");
    let steps = [
        ("SET schema_version = 3", "VC001"),
        ("SET schema_version = 2; SELECT count(*), min(length(id)) FROM events", "5000|36"),
    ];
    assert_steps(&idle, &steps).await;
    // The statement was described with a TEXT column, which is now a UUID.
    assert_eq!(get_sqlstate(idle.query(&prepared, &[]).await), "0A000");
    let old_tool = connect_with(server.create_config().options("-c schema_version=1")).await;
    assert_eq!(get_sqlstate(old_tool), "VC001");
}

#[tokio::test]
async fn transaction_modes_apply_and_are_shown() {
    let server = TestServer::start();
    let steps = [
        ("SET TRANSACTION READ ONLY; DELETE FROM issues", "25006"),
        ("SELECT 1; SET TRANSACTION READ ONLY; DELETE FROM issues", "25006"),
        ("SET TRANSACTION READ ONLY; CREATE TABLE t (id INTEGER)", "25006"),
        ("SET TRANSACTION READ ONLY; SELECT anabranch_commit('Nothing')", "25006"),
        ("SELECT count(*) FROM issues", "2"),
        ("SET TRANSACTION READ ONLY; SHOW transaction_read_only", "on"),
        ("BEGIN ISOLATION LEVEL SERIALIZABLE; SHOW TRANSACTION ISOLATION LEVEL", "serializable"),
        ("COMMIT; SHOW transaction_isolation; SHOW transaction_read_only", "repeatable read, off"),
    ];
    assert_steps(&server.connect().await, &steps).await;
}

#[tokio::test]
async fn switch_moves_only_its_own_connection() {
    let server = TestServer::start();
    let (client, switcher) = (server.connect().await, server.connect().await);
    let count = "SELECT count(*) FROM issues";
    let insert = "INSERT INTO issues (id) VALUES ('c')";
    assert_steps(&switcher, &[("SELECT anabranch_create_branch('draft')", "draft")]).await;
    assert_steps(&switcher, &[("SELECT anabranch_switch('draft')", "draft"), (count, "2")]).await;
    for sql in [
        count,
        insert,
        "BEGIN; DELETE FROM issues",
        "CREATE TABLE t (id INTEGER)",
        "SELECT anabranch_commit('Edit')",
        "SELECT anabranch_reset('HEAD~1', 'hard')",
        "SET branch = 'main'",
    ] {
        assert_steps(&client, &[(sql, "55000"), ("ROLLBACK", "")]).await;
    }
    assert_eq!(crate::support::get_sqlstate(client.execute(insert, &[]).await), "55000");
    let mut config = server.create_config();
    let refused = crate::support::connect_with(config.options("-c branch=main")).await;
    assert_eq!(crate::support::get_sqlstate(refused), "55000");

    // A failed switch leaves the connection's branch as it was.
    assert_steps(&client, &[("SELECT anabranch_switch('absent')", "42704"), (insert, "55000")])
        .await;
    assert_steps(&client, &[("SHOW branch", "main"), ("SELECT anabranch_switch('main')", "main")])
        .await;
    assert_steps(&client, &[(insert, ""), (count, "3")]).await;
    assert_steps(&switcher, &[(count, "55000"), ("SET branch = 'main'", ""), (count, "3")]).await;
}
