//! `DECLARE`, `FETCH` and `FOR UPDATE`.

use std::time::Duration;

use crate::support::{ENDLESS_QUERY, TestServer, assert_steps, query_text};

#[tokio::test]
async fn cursor_keeps_its_rows_and_outlives_only_a_commit_if_it_is_held() {
    let server = TestServer::start();
    let client = server.connect().await;
    let endless = format!(
        "BEGIN; DECLARE endless CURSOR FOR {ENDLESS_QUERY}; FETCH 2 FROM endless; ROLLBACK"
    );
    let steps = [
        ("DECLARE c CURSOR FOR SELECT 1", "42000"),
        ("BEGIN; DECLARE c CURSOR FOR SELECT id FROM events ORDER BY id", ""),
        ("DECLARE held NO SCROLL CURSOR WITH HOLD FOR SELECT id FROM issues ORDER BY id", ""),
        ("DELETE FROM issues; FETCH c; FETCH FORWARD 2 IN c", "e0001, e0002, e0003"),
        ("COMMIT; FETCH ALL FROM held; FETCH held", "a, b"),
        ("FETCH c", "34000"),
        ("FETCH BACKWARD 1 FROM held", "0A000"),
        ("CLOSE held", ""),
        ("CLOSE held", "34000"),
        ("BEGIN; DECLARE held CURSOR WITH HOLD FOR SELECT 1; ROLLBACK; FETCH held", "34000"),
        (&endless, "1, 2"),
    ];
    assert_steps(&client, &steps).await;
}

#[tokio::test]
async fn locking_query_excludes_other_writers_and_reads_their_rows() {
    let server = TestServer::start();
    let (first, second) = (server.connect().await, server.connect().await);
    let query = "SELECT view_count FROM issues WHERE id = 'a' FOR UPDATE";
    assert_steps(&second, &[("BEGIN", "")]).await;
    assert_steps(&first, &[("BEGIN", ""), (query, "0")]).await;
    let mut waiting = Box::pin(query_text(&second, query));
    assert!(tokio::time::timeout(Duration::from_millis(200), &mut waiting).await.is_err());
    assert_steps(&first, &[("UPDATE issues SET view_count = 1 WHERE id = 'a'; COMMIT", "")]).await;
    assert_eq!(waiting.await, "1");
    let update = "UPDATE issues SET view_count = 2 WHERE id = 'a'; COMMIT; SELECT max(view_count) FROM issues";
    assert_steps(&second, &[(update, "2"), ("BEGIN READ ONLY", ""), (query, "25006")]).await;
}
