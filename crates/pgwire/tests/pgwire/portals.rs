//! Portals, pipelines and cancel requests, as drivers other than tokio-postgres use them.

use std::io::{Read, Write};
use std::net::TcpStream;

use anabranch_client::{Options, Repository};
use anabranch_pgwire::ServerOptions;
use tokio_postgres::NoTls;

use crate::lifecycle::{frame_message, open_session};
use crate::support::{PASSWORD, TestServer, assert_steps, get_sqlstate, query_text};

/// Returns the messages that run `sql` with untyped `parameters`.
fn frame_statement(sql: &str, parameters: &[&str]) -> Vec<u8> {
    let mut bind = vec![0, 0, 0, 0, 0, parameters.len() as u8];
    for parameter in parameters {
        bind.extend([&(parameter.len() as u32).to_be_bytes(), parameter.as_bytes()].concat());
    }
    bind.extend([0, 0]);
    let parse = frame_message(b"P", format!("\0{sql}\0\0\0").as_bytes());
    [parse, frame_message(b"B", &bind), frame_message(b"E", &[0; 5])].concat()
}

/// Sends `messages`, and reads up to a reply with `last_tag`. Returns the SQLSTATE of an error.
fn exchange_messages(socket: &mut TcpStream, messages: &[&[u8]], last_tag: u8) -> Option<String> {
    socket.write_all(&messages.concat()).unwrap();
    let (mut header, mut sqlstate) = ([0; 5], None);
    while header[0] != last_tag {
        socket.read_exact(&mut header).unwrap();
        let mut body = vec![0; u32::from_be_bytes(*header.last_chunk().unwrap()) as usize - 4];
        socket.read_exact(&mut body).unwrap();
        let mut fields = body.split(|byte| *byte == 0).filter(|_| header[0] == b'E');
        let code = fields.find_map(|field| field.strip_prefix(b"C"));
        sqlstate = code.map(|code| String::from_utf8_lossy(code).into_owned()).or(sqlstate);
    }
    sqlstate
}

const SYNC: &[u8] = b"S\0\0\0\x04";
const FLUSH: &[u8] = b"H\0\0\0\x04";

#[tokio::test]
async fn query_with_a_row_limit_counts_as_a_read() {
    // The second query is still running when its transaction writes.
    for query in [
        "SELECT view_count FROM issues WHERE id = 'a'",
        "SELECT view_count, hex(zeroblob(1000)) FROM issues, events",
    ] {
        let server = TestServer::start();
        let mut client = server.connect().await;
        client.batch_execute("SELECT anabranch_create_branch('other')").await.unwrap();
        for branch in ["other", "main"] {
            client.execute("SELECT anabranch_switch($1)", &[&branch]).await.unwrap();
            let transaction = client.transaction().await.unwrap();
            let portal = transaction.bind(query, &[]).await.unwrap();
            let next = transaction.query_portal(&portal, 1).await.unwrap()[0].get::<_, i64>(0) + 1;
            let update = "UPDATE issues SET view_count = $1 WHERE id = 'a'";
            transaction.execute(update, &[&next]).await.unwrap();
            transaction.execute("SELECT anabranch_commit($1)", &[&branch]).await.unwrap();
            transaction.commit().await.unwrap();
        }
        assert_eq!(query_text(&client, "SELECT anabranch_merge('other')").await, "VC002");
    }
}

#[tokio::test]
async fn query_with_a_row_limit_returns_no_row_of_a_later_snapshot() {
    let server = TestServer::start();
    let (mut client, other) = (server.connect().await, server.connect().await);
    let (transaction, query) =
        (client.transaction().await.unwrap(), "SELECT view_count FROM issues");
    transaction.query(query, &[]).await.unwrap();
    other.batch_execute("UPDATE issues SET view_count = view_count + 1").await.unwrap();
    transaction.batch_execute("SELECT anabranch_commit('message')").await.unwrap();
    let unchanged = transaction.bind("SELECT 7", &[]).await.unwrap();
    assert_eq!(transaction.query_portal(&unchanged, 1).await.unwrap()[0].get::<_, i64>(0), 7);
    let portal = transaction.bind(query, &[]).await.unwrap();
    let error = transaction.query_portal(&portal, 1).await.unwrap_err();
    assert_eq!(error.code().unwrap().code(), "40001");
}

#[tokio::test]
async fn portal_returns_the_rows_from_when_it_was_bound() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    for row_limit in [0, 9000] {
        let transaction = client.transaction().await.unwrap();
        let portal = transaction.bind("SELECT id FROM events", &[]).await.unwrap();
        transaction.batch_execute("DELETE FROM events").await.unwrap();
        assert_eq!(transaction.query_portal(&portal, row_limit).await.unwrap().len(), 5000);
    }
}

#[tokio::test]
async fn only_the_name_of_a_call_is_shortened() {
    let server = TestServer::start();
    let client = server.connect().await;
    client.batch_execute(r#"CREATE TABLE prices ("cost(usd)" REAL)"#).await.unwrap();
    let statement =
        client.prepare(r#"SELECT *, 1 AS "cost(eur)", count(*) FROM prices"#).await.unwrap();
    let names: Vec<_> = statement.columns().iter().map(|column| column.name()).collect();
    assert_eq!(names, ["cost(usd)", "cost(eur)", "count"]);
}

#[tokio::test]
async fn parameter_that_is_also_text_keeps_its_spelling_or_is_refused() {
    let server = TestServer::start();
    let mut socket = open_session(&server).await;
    for (value, expected) in [("007", Some("42P18")), ("7", None)] {
        let delete = frame_statement("DELETE FROM events WHERE sequence = $1 OR id = $1", &[value]);
        assert_eq!(exchange_messages(&mut socket, &[&delete, SYNC], b'Z').as_deref(), expected);
    }
    assert_eq!(query_text(&server.connect().await, "SELECT count(*) FROM events").await, "4999");
}

#[tokio::test]
async fn failed_write_before_a_flush_releases_the_lock() {
    let server = TestServer::start();
    let mut socket = open_session(&server).await;
    let insert = frame_statement("INSERT INTO issues (id) VALUES ('a')", &[]);
    assert_eq!(exchange_messages(&mut socket, &[&insert, FLUSH], b'E').unwrap(), "23505");
    assert_steps(&server.connect().await, &[("INSERT INTO issues (id) VALUES ('c')", "")]).await;
}

#[tokio::test]
async fn lone_write_whose_portal_is_closed_never_conflicts() {
    let server = TestServer::start();
    let mut socket = open_session(&server).await;
    const INCREMENT: &str = "UPDATE issues SET view_count = view_count + 1 WHERE id = 'a'";
    let close = frame_message(b"C", b"P\0");
    // The reply to `Bind` shows that the server has read what it was sent, and waits for more.
    exchange_messages(&mut socket, &[&frame_statement(INCREMENT, &[]), &close], b'2');
    let client = server.connect().await;
    client.batch_execute(INCREMENT).await.unwrap();
    assert_eq!(exchange_messages(&mut socket, &[SYNC], b'Z'), None);
    assert_eq!(query_text(&client, "SELECT max(view_count) FROM issues").await, "2");
}

#[tokio::test]
async fn cancel_request_stops_a_message_of_short_statements() {
    let server = TestServer::start();
    let connect_socket = || {
        let socket = TcpStream::connect(server.address).unwrap();
        socket.set_nonblocking(true).unwrap();
        (tokio::net::TcpStream::from_std(socket.try_clone().unwrap()).unwrap(), socket)
    };
    let (stream, mut socket) = connect_socket();
    let (client, _) = server.create_config().connect_raw(stream, NoTls).await.unwrap();
    socket.set_nonblocking(false).unwrap();
    // The results exceed the socket's buffers, so the statements wait until they are read.
    let script = format!("DELETE FROM events; {}\0", "SELECT hex(zeroblob(20000));".repeat(3000));
    exchange_messages(&mut socket, &[&frame_message(b"Q", script.as_bytes())], b'D');
    let (stream, mut cancel_socket) = connect_socket();
    client.cancel_token().cancel_query_raw(stream, NoTls).await.unwrap();
    cancel_socket.set_nonblocking(false).unwrap();
    cancel_socket.read_to_end(&mut Vec::new()).unwrap();
    assert_eq!(exchange_messages(&mut socket, &[], b'Z').unwrap(), "57014");
    assert_eq!(
        exchange_messages(&mut socket, &[&frame_statement("SELECT 1", &[]), SYNC], b'Z'),
        None
    );
    assert_eq!(query_text(&server.connect().await, "SELECT count(*) FROM events").await, "5000");
}

#[tokio::test]
async fn pool_can_reset_a_connection() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    let transaction = client.transaction().await.unwrap();
    let portal = transaction.bind("SELECT 1", &[]).await.unwrap();
    let reset = "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL;";
    transaction.batch_execute(reset).await.unwrap();
    assert_eq!(get_sqlstate(transaction.query_portal(&portal, 0).await), "34000");
}

#[tokio::test]
async fn later_portals_have_the_types_that_were_last_described() {
    let server = TestServer::start();
    let mut socket = open_session(&server).await;
    let parse = frame_message(b"P", b"s\0SELECT '[1767225600]' ->> 0\0\0\0");
    let (describe, execute) = (frame_message(b"D", b"P\0"), frame_message(b"E", &[0; 5]));
    let bind = frame_message(b"B", b"\0s\0\0\0\0\0\0\x01\0\x01");
    assert_eq!(
        exchange_messages(&mut socket, &[&parse, &bind, &describe, &execute, SYNC], b'Z'),
        None
    );
    exchange_messages(&mut socket, &[&bind, &execute, SYNC], b'2');
    let expected =
        frame_message(b"D", &[&[0, 1, 0, 0, 0, 8], &1_767_225_600_i64.to_be_bytes()[..]].concat());
    let mut actual = vec![0; expected.len()];
    socket.read_exact(&mut actual).unwrap();
    assert_eq!(actual, expected);
}

#[tokio::test]
async fn failed_portal_stays_failed_after_a_rollback_to_a_savepoint() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    let transaction = client.transaction().await.unwrap();
    let query = "SELECT iif(sequence = 5, 'none', '1')::int FROM events";
    let portal = transaction.bind(query, &[]).await.unwrap();
    assert_eq!(transaction.query_portal(&portal, 4).await.unwrap().len(), 4);
    transaction.batch_execute("SAVEPOINT s").await.unwrap();
    assert_eq!(get_sqlstate(transaction.query_portal(&portal, 4).await), "22P02");
    transaction.batch_execute("ROLLBACK TO s").await.unwrap();
    assert_eq!(get_sqlstate(transaction.query_portal(&portal, 4).await), "55000");
}

#[tokio::test]
async fn untyped_date_with_an_offset_keeps_its_day_or_is_refused() {
    let server = TestServer::start();
    let mut socket = open_session(&server).await;
    for (value, expected) in [("$1", Some("42P18")), ("$1::date", None)] {
        let insert = frame_statement(
            &format!("INSERT INTO samples (at) VALUES ({value})"),
            &["2026-03-01 +01"],
        );
        assert_eq!(exchange_messages(&mut socket, &[&insert, SYNC], b'Z').as_deref(), expected);
    }
    assert_eq!(
        query_text(&server.connect().await, "SELECT date(at) FROM samples").await,
        "2026-03-01"
    );
}

#[tokio::test]
async fn statement_timeout_ends_a_wait_for_the_lock() {
    let server = TestServer::start();
    let mut holder = server.repository.connect_sql().unwrap();
    holder.begin_exclusive_transaction().unwrap();
    let steps = [
        ("SET statement_timeout = 100", ""),
        ("DELETE FROM events", "57014"),
        ("DELETE FROM events; DELETE FROM issues", "57014"),
        ("SET statement_timeout = 0", ""),
        ("SELECT count(*) FROM events", "5000"),
    ];
    assert_steps(&server.connect().await, &steps).await;
}

#[tokio::test]
async fn failure_after_a_commit_in_the_same_message_permits_no_retry() {
    let directory = tempfile::tempdir().unwrap();
    let options = Options { lock_timeout: std::time::Duration::ZERO, ..Options::default() };
    let repository = Repository::init(directory.path(), None, options).unwrap();
    let options = ServerOptions { password: PASSWORD, certificate: None, max_connection_count: 1 };
    let server = TestServer::serve_clone(repository, directory.into(), options);
    let mut holder = server.repository.connect_sql().unwrap();
    holder.begin_exclusive_transaction().unwrap();
    let steps = [
        ("BEGIN; COMMIT; CREATE TABLE t (n INTEGER)", "08007"),
        ("CREATE TABLE t (n INTEGER)", "VC003"),
    ];
    assert_steps(&server.connect().await, &steps).await;
}

#[tokio::test]
async fn pipeline_that_starts_with_a_write_holds_the_lock_only_for_a_while() {
    const INCREMENT: &str = "UPDATE issues SET view_count = view_count + 1 WHERE id = 'a'";
    let server = TestServer::start();
    let increment = frame_statement(INCREMENT, &[]);
    let mut sockets =
        [open_session(&server).await, open_session(&server).await, open_session(&server).await];
    std::thread::scope(|scope| {
        for socket in &mut sockets {
            scope.spawn(|| {
                for _ in 0..50 {
                    assert_eq!(
                        exchange_messages(socket, &[&increment, &increment, SYNC], b'Z'),
                        None
                    );
                }
            });
        }
    });
    // This pipeline stalls, so another writer proceeds, and it has snapshot isolation.
    exchange_messages(&mut sockets[0], &[&increment, &increment, FLUSH], b'C');
    let client = server.connect().await;
    client.batch_execute(INCREMENT).await.unwrap();
    assert_eq!(exchange_messages(&mut sockets[0], &[SYNC], b'Z').unwrap(), "40001");
    assert_eq!(query_text(&client, "SELECT max(view_count) FROM issues").await, "301");
}

#[tokio::test]
async fn date_with_an_offset_is_refused_wherever_it_becomes_a_time() {
    let server = TestServer::start();
    let mut socket = open_session(&server).await;
    for (sql, expected) in [
        ("DELETE FROM samples WHERE date(at) < $1", Some("42P18")),
        ("DELETE FROM samples WHERE coalesce(date(at), '2000-01-01') < $1", Some("42P18")),
        ("DELETE FROM samples WHERE t = $1", None),
        ("DELETE FROM samples WHERE at < datetime($1)", None),
        ("DELETE FROM samples WHERE at IN (SELECT $1)", Some("42P18")),
        ("INSERT INTO samples (at) VALUES (coalesce($1, current_date))", Some("42P18")),
        ("INSERT INTO samples (at) SELECT * FROM (VALUES ($1))", Some("42P18")),
        ("UPDATE samples SET at = (SELECT $1)", Some("42P18")),
        ("DELETE FROM samples WHERE date(at) < $1::date", None),
        ("INSERT INTO samples (t, at) VALUES ($1, now())", None),
    ] {
        let statement = frame_statement(sql, &["2026-03-01 +01"]);
        let sqlstate = exchange_messages(&mut socket, &[&statement, SYNC], b'Z');
        assert_eq!(sqlstate.as_deref(), expected, "{sql}");
    }
    let client = server.connect().await;
    assert_eq!(query_text(&client, "SELECT t FROM samples").await, "2026-03-01 +01");
}

#[tokio::test]
async fn expression_is_not_named_after_its_first_call() {
    let server = TestServer::start();
    let sql = "SELECT count(*) - count(slug), max(id) OR min(id), count(*) FILTER (WHERE 1) OVER () FROM issues";
    let statement = server.connect().await.prepare(sql).await.unwrap();
    let names: Vec<_> = statement.columns().iter().map(|column| column.name()).collect();
    assert_eq!(names, ["count(*) - count(slug)", "max(id) OR min(id)", "count"]);
}

#[tokio::test]
async fn untyped_bytes_and_reals_are_not_read_as_another_type() {
    let server = TestServer::start();
    let mut socket = open_session(&server).await;
    for (sql, value, expected) in [
        ("INSERT INTO samples (i, b) VALUES (3, $1)", r"\x00ff", None),
        ("UPDATE samples SET b = CAST($1 AS BLOB)", r"\x01", Some("42P18")),
        ("UPDATE samples SET i = length($1)", r"\x01", Some("42P18")),
        ("UPDATE samples SET t = $1", r"\x01", None),
        ("UPDATE samples SET r = $1::float8 * i / 2", "1.0", None),
        ("UPDATE samples SET r = $1 * i / 2", "1.0", Some("42P18")),
        ("UPDATE samples SET i = i + $1", "1.0", None),
    ] {
        let statement = frame_statement(sql, &[value]);
        let sqlstate = exchange_messages(&mut socket, &[&statement, SYNC], b'Z');
        assert_eq!(sqlstate.as_deref(), expected, "{sql}");
    }
    let rows = query_text(&server.connect().await, "SELECT i, r, t, hex(b) FROM samples").await;
    assert_eq!(rows, r"4|1.5|\x01|00FF");
}

#[tokio::test]
async fn untyped_parameter_that_is_concatenated_with_a_blob_is_a_blob() {
    let server = TestServer::start();
    let client = server.connect().await;
    let sql = "SELECT hex(X'41' || $1 || $2), 'a' || $3";
    let row = client.query_one(sql, &[&&[0_u8, 255][..], &&[66_u8][..], &"b"]).await.unwrap();
    assert_eq!([row.get::<_, &str>(0), row.get(1)], ["4100FF42", "ab"]);
    let row = client.query_one("SELECT hex(coalesce(X'41', '') || $1)", &[&&[0_u8][..]]).await;
    assert_eq!(row.unwrap().get::<_, &str>(0), "4100");
    assert!(client.prepare("SELECT X'41' || coalesce($1, '')").await.is_err());
    assert!(client.prepare("SELECT X'41' || coalesce($1, X'') || $2::text").await.is_ok());
    assert!(client.query(r"SELECT hex(X'41' || '\x42')", &[]).await.is_err());
}

#[tokio::test]
async fn end_of_day_follows_the_times_of_that_day_beside_a_parameter() {
    let server = TestServer::start();
    let client = server.connect().await;
    for (condition, parameter) in [
        ("<= coalesce($1, '2027-01-01 24:00:00')", None),
        ("<= coalesce($1, '2027-01-01 24:00:00')", Some("2027-01-01T23:00:00+00:00")),
        ("<= coalesce($1, '2020-01-01')", Some("2027-01-01 24:00:00")),
        ("<= $1", Some("2027-01-01 24:00:00")),
        ("BETWEEN $1 AND '2027-01-01 24:00:00'", Some("2027-01-01T00:00:00+00:00")),
    ] {
        let sql = format!(
            "SELECT group_concat(column1) FROM (VALUES (1, '2027-01-01 20:00'), (2, '2027-01-02 01:00'))
             WHERE datetime(column2) {condition}"
        );
        let row = client.query_one(&sql, &[&parameter]).await.unwrap();
        assert_eq!(row.get::<_, Option<&str>>(0), Some("1"), "{condition} with {parameter:?}");
    }
    let sql = "SELECT now() <= coalesce(nullif(now(), now()), '2027-01-01 24:00:00')";
    let error = client.query_one(sql, &[]).await.unwrap_err();
    assert!(error.as_db_error().unwrap().message().contains("cannot compare"), "{error:?}");
}

#[tokio::test]
async fn computed_end_of_day_follows_the_times_of_that_day() {
    let server = TestServer::start();
    let client = server.connect().await;
    let query = "SELECT group_concat(column1) FROM (VALUES (1, '2027-01-01 20:00'), (2, '2027-01-02 01:00'))
        WHERE column2::TIMESTAMP";
    for condition in [
        "<= $1 || ' 24:00:00'",
        "<= $1 || ' 24:00:00 UTC'",
        "<= $1 || ' 23:59:59'",
        "<= strftime('%F 24:00', $1)",
        "BETWEEN $1::TEXT AND date('2027-01-01') || ' 24:00:00'",
    ] {
        let row = client.query_one(&format!("{query} {condition}"), &[&"2027-01-01"]).await;
        assert_eq!(row.unwrap().get::<_, Option<&str>>(0), Some("1"), "{condition}");
    }
    let sql = format!("{query} <= date('2027-01-01') || ' 24:00:00'");
    let error = client.query_one(&sql, &[]).await.unwrap_err();
    assert!(error.as_db_error().unwrap().message().contains("cannot compare"), "{error:?}");
}

#[tokio::test]
async fn parameter_that_starts_with_a_date_equals_the_same_text_beside_a_time() {
    let server = TestServer::start();
    let client = server.connect().await;
    let sql = "SELECT count(*) FROM (VALUES (lower('2027-01-01 standup'))) WHERE coalesce(column1, now()) = $1";
    let row = client.query_one(sql, &[&"2027-01-01 standup"]).await.unwrap();
    assert_eq!(row.get::<_, i64>(0), 1);
}

#[tokio::test]
async fn indirect_parameter_has_the_type_of_a_direct_one() {
    let server = TestServer::start();
    let client = server.connect().await;
    for bound in ["coalesce($1, datetime('now'))", "(SELECT $1)", "CASE WHEN 1 THEN $1 END"] {
        let sql = format!("SELECT count(*) WHERE datetime('2026-03-01 20:00') < {bound}");
        let row = client.query_one(&sql, &[&"2026-03-01T09:00:00.000+00:00"]).await.unwrap();
        assert_eq!(row.get::<_, i64>(0), 0, "{bound}");
    }
    let sql = "WITH settings (fallback) AS (SELECT $1), t (n) AS (VALUES (NULL), (20))
        SELECT max(coalesce(n, fallback)) FROM t, settings";
    assert_eq!(client.query_one(sql, &[&7_i64]).await.unwrap().get::<_, i64>(0), 20);
    let sql = "SELECT CAST(coalesce(column1, 0) AS REAL) FROM (VALUES ($1))";
    assert_eq!(client.query_one(sql, &[&"0.5"]).await.unwrap().get::<_, f64>(0), 0.5);
}

#[tokio::test]
async fn indirect_parameter_is_not_sorted_as_text_among_literal_numbers() {
    let server = TestServer::start();
    let client = server.connect().await;
    let source = "WITH v (n) AS (VALUES ($1), (NULL)), w (n) AS (SELECT coalesce(n, 20) FROM v)";
    for query in [
        "SELECT max(coalesce(n, 20)) FROM v",
        "SELECT min(CASE WHEN n IS NULL THEN 20 ELSE n END) FROM v",
        "SELECT n FROM w ORDER BY 1",
        "SELECT max(coalesce(nullif(n, ''), 20)) FROM v",
        "SELECT count(*) FROM w GROUP BY n",
        "SELECT DISTINCT n FROM w",
        "SELECT count(DISTINCT n) FROM w",
        "SELECT group_concat(n ORDER BY n) FROM w",
        "SELECT rank() OVER (ORDER BY n) FROM w",
        "SELECT count(*) OVER (PARTITION BY n) FROM w",
        "SELECT n FROM w UNION SELECT n FROM w",
        "SELECT n FROM v UNION ALL SELECT 20 ORDER BY 1",
    ] {
        let sql = format!("{source} {query}");
        let error = client.query(&sql, &[&"7"]).await.unwrap_err();
        assert_eq!(error.code().map(|code| code.code()), Some("42P18"), "{query}");
        client.query(&sql, &[&"none"]).await.unwrap();
        client.query(&sql.replace("$1", "$1::int"), &[&7_i64]).await.unwrap();
    }
    let sql = format!("{source} SELECT max(CAST(n AS INTEGER)) FROM w");
    assert_eq!(client.query_one(&sql, &[&"7"]).await.unwrap().get::<_, i64>(0), 20);
}

#[tokio::test]
async fn indirect_numeric_parameter_keeps_its_spelling_or_is_refused() {
    let server = TestServer::start();
    let mut socket = open_session(&server).await;
    for (parameter, value, expected) in
        [("$1", "1.10", Some("42P18")), ("$1", "1.2", None), ("$1::text", "1.30", None)]
    {
        let sql = format!("INSERT INTO issues (id) SELECT column1 FROM (VALUES ({parameter}))");
        let header = format!("\0{sql}\0\0\x01");
        let parse = frame_message(b"P", &[header.as_bytes(), &1700_u32.to_be_bytes()].concat());
        let execution = &frame_statement(&sql, &[value])[parse.len() - 4..];
        assert_eq!(
            exchange_messages(&mut socket, &[&parse, execution, SYNC], b'Z').as_deref(),
            expected
        );
    }
    let query = "SELECT id FROM issues WHERE id LIKE '1%'";
    assert_eq!(query_text(&server.connect().await, query).await, "1.2, 1.30");
}

#[tokio::test]
async fn only_the_hour_24_is_respelled_or_refused() {
    let server = TestServer::start();
    let client = server.connect().await;
    for text in ["closed", "12:00 lunch", "10 items"] {
        let sql = format!("SELECT nullif($1 || ' {text}', '2027-01-01 20:00'::TIMESTAMP)");
        let row = client.query_one(&sql, &[&"2027-01-01"]).await.unwrap();
        assert_eq!(row.get::<_, &str>(0), format!("2027-01-01 {text}"));
    }
    let sql = "SELECT '2027-01-01 10:00'::TIMESTAMP <= date('2027-01-01') || ' ' || '24:00'";
    let error = client.query_one(sql, &[]).await.unwrap_err();
    assert!(error.as_db_error().unwrap().message().contains("cannot compare"), "{error:?}");
    let sql = "SELECT '2027-01-01 10:00'::TIMESTAMP <= date('2027-01-01') || ' 10:' || '24:00'";
    assert!(client.query_one(sql, &[]).await.unwrap().get::<_, bool>(0));
}
