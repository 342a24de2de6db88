//! Authentication, limits, cancellation, malformed input and shutdown.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use anabranch_client::{Options, Repository, ResultSet};
use anabranch_pgwire::{ServeError, Server, ServerOptions};
use rand::prelude::*;
use tokio_postgres::NoTls;

use crate::support::{
    ENDLESS_QUERY, PASSWORD, TestServer, assert_steps, connect_with, get_sqlstate, query_text,
};

#[tokio::test]
async fn wrong_password_and_excess_connection_are_refused() {
    let server = TestServer::start_with(None, 1);
    assert_eq!(get_sqlstate(connect_with(server.create_config().password("wrong")).await), "28P01");
    let client = server.connect().await;
    assert_eq!(get_sqlstate(connect_with(&server.create_config()).await), "53300");

    // A full server still takes cancel requests. One that precedes the statement has no effect.
    let sql = format!("SELECT count(*) FROM ({ENDLESS_QUERY})");
    let cancel_repeatedly = async {
        loop {
            client.cancel_token().cancel_query(NoTls).await.unwrap();
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        sqlstate = query_text(&client, &sql) => assert_eq!(sqlstate, "57014"),
        () = cancel_repeatedly => unreachable!(),
    }
}

#[test]
fn address_other_than_loopback_needs_tls() {
    let repository = TestServer::start().repository.clone();
    let options = ServerOptions { password: PASSWORD, certificate: None, max_connection_count: 1 };
    let result = Server::bind(repository, "0.0.0.0:0", options);
    assert!(matches!(result, Err(ServeError::TlsRequired(_))));
}

#[tokio::test]
async fn shutdown_ends_every_session_and_rolls_back() {
    let mut server = TestServer::start();
    let (idle, busy) = (server.connect().await, server.connect().await);
    // The commit makes the open transaction hold the clone's lock.
    idle.batch_execute("BEGIN; DELETE FROM events; SELECT anabranch_commit('x')").await.unwrap();
    // This client stops reading: `stop` blocks the thread that runs its connection.
    let _rows = busy.query_raw(ENDLESS_QUERY, [0_i64; 0]).await.unwrap();
    let _silent = TcpStream::connect(server.address).unwrap();
    server.stop();
    assert!(idle.simple_query("COMMIT").await.is_err());
    let mut connection = server.repository.connect_sql().unwrap();
    let result = connection.query("DELETE FROM events RETURNING id", &[]).unwrap();
    assert_eq!(result.rows.len(), 5000);
}

#[tokio::test]
async fn write_to_a_recreated_clone_is_refused_until_the_hinted_restart() {
    const WRITE: &str = "CREATE TABLE notes (id INTEGER PRIMARY KEY)";
    let mut server = TestServer::start();
    let earlier_client = server.connect().await;
    std::fs::remove_dir_all(server.directory.path()).unwrap();
    let recreated = Repository::init(server.directory.path(), None, Options::default()).unwrap();
    let (sql, options) = ("CREATE TABLE recreated (id INTEGER PRIMARY KEY)", Default::default());
    recreated
        .connect_sql()
        .unwrap()
        .execute_script(sql, options, &mut ResultSet::default())
        .unwrap();
    for error in [
        earlier_client.batch_execute("SELECT * FROM recreated").await.unwrap_err(),
        earlier_client.batch_execute(WRITE).await.unwrap_err(),
        connect_with(&server.create_config()).await.unwrap_err(),
    ] {
        let error = error.as_db_error().unwrap();
        assert_eq!(error.code().code(), "55000", "{error}");
        assert!(error.hint().unwrap().starts_with("reopen the clone: restart `anabranch serve`"));
    }
    server.restart();
    let client = server.connect().await;
    client.batch_execute("SELECT * FROM recreated").await.unwrap();
    client.batch_execute(WRITE).await.unwrap();
}

pub fn frame_message(tag: &[u8], body: &[u8]) -> Vec<u8> {
    [tag, &(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

/// Sends `bytes`, ends the output, and returns everything that the server answers.
fn exchange_bytes(mut socket: TcpStream, bytes: &[u8]) -> Vec<u8> {
    let mut reply = Vec::new();
    // The server may reset the connection at any point.
    let _ = socket.write_all(bytes).and_then(|()| socket.shutdown(Shutdown::Write));
    let _ = socket.read_to_end(&mut reply);
    reply
}

/// Returns the socket of a session that tokio-postgres has authenticated.
pub async fn open_session(server: &TestServer) -> TcpStream {
    let socket = TcpStream::connect(server.address).unwrap();
    socket.set_nonblocking(true).unwrap();
    let stream = tokio::net::TcpStream::from_std(socket.try_clone().unwrap()).unwrap();
    drop(server.create_config().connect_raw(stream, NoTls).await.unwrap());
    socket.set_nonblocking(false).unwrap();
    socket
}

#[tokio::test]
async fn malformed_messages_never_panic_or_skip_authentication() {
    let server = TestServer::start();
    let startup = frame_message(b"", b"\0\x03\0\0user\0ada\0\0");
    let handshake = [
        frame_message(b"", &80_877_103_u32.to_be_bytes()),
        startup.clone(),
        frame_message(b"p", b"SCRAM-SHA-256\0\0\0\0\x0cn,,n=,r=abcd"),
        frame_message(b"p", b"c=biws,r=abcd,p=AAAA"),
    ];
    let requests = [
        frame_message(b"P", b"s\0SELECT $1 + 1, id FROM issues\0\0\x01\0\0\0\x17"),
        frame_message(b"B", b"p\0s\0\0\x01\0\x01\0\x01\0\0\0\x04\0\0\0\x07\0\x01\0\x01"),
        frame_message(b"D", b"Pp\0"),
        frame_message(b"E", b"p\0\0\0\0\x01"),
        frame_message(b"E", b"p\0\0\0\0\x05"),
        frame_message(b"C", b"Ss\0"),
        frame_message(b"S", b""),
        frame_message(b"Q", b"SELECT 'done'\0"),
    ];
    let contains = |reply: &[u8], text: &[u8]| reply.windows(text.len()).any(|part| part == text);
    let reply = exchange_bytes(open_session(&server).await, &requests.concat());
    assert!(contains(&reply, b"SELECT 1\0") && !contains(&reply, b"ERROR"), "{reply:?}");
    let socket = TcpStream::connect(server.address).unwrap();
    let reply = exchange_bytes(socket, &[startup, requests[7].clone()].concat());
    assert!(contains(&reply, b"08P01") && !contains(&reply, b"done"), "{reply:?}");

    let mut random = StdRng::seed_from_u64(1);
    for round in 0..1200 {
        let (socket, mut bytes) = match round % 4 {
            0 => (open_session(&server).await, requests.concat()),
            _ => (TcpStream::connect(server.address).unwrap(), handshake.concat()),
        };
        for _ in 0..random.random_range(1..4) {
            *bytes.choose_mut(&mut random).unwrap() =
                *b"\0\x01\x04\xffPS,=".choose(&mut random).unwrap();
        }
        exchange_bytes(socket, &bytes);
    }
    assert_eq!(query_text(&server.connect().await, "SELECT count(*) FROM issues").await, "2");
}

/// Sends `request`, and reads replies up to one with `last_tag`. None may be an error.
fn exchange_messages(socket: &mut TcpStream, request: &[u8], last_tag: u8) {
    socket.write_all(request).unwrap();
    let mut header = [0; 5];
    while header[0] != last_tag {
        socket.read_exact(&mut header).unwrap();
        let mut body = vec![0; u32::from_be_bytes(*header.last_chunk().unwrap()) as usize - 4];
        socket.read_exact(&mut body).unwrap();
        assert_ne!(header[0], b'E', "{}", String::from_utf8_lossy(&body));
    }
}

#[tokio::test]
async fn lone_write_before_a_flush_never_conflicts_and_blocks_nobody_for_long() {
    let server = TestServer::start();
    let increment = [
        frame_message(
            b"P",
            b"\0UPDATE issues SET view_count = view_count + 1 WHERE id = 'a'\0\0\0",
        ),
        frame_message(b"B", &[0; 8]),
        frame_message(b"E", &[0; 5]),
        frame_message(b"H", &[]),
    ]
    .concat();
    let sync = frame_message(b"S", &[]);
    let mut sockets =
        [open_session(&server).await, open_session(&server).await, open_session(&server).await];
    std::thread::scope(|scope| {
        for socket in &mut sockets {
            scope.spawn(|| {
                for _ in 0..50 {
                    exchange_messages(socket, &increment, b'C');
                    exchange_messages(socket, &sync, b'Z');
                }
            });
        }
    });
    exchange_messages(&mut sockets[0], &increment, b'C');
    let client = server.connect().await;
    assert_steps(&client, &[("UPDATE issues SET view_count = 7 WHERE id = 'b'", "")]).await;
    exchange_messages(&mut sockets[0], &sync, b'Z');
    assert_steps(&client, &[("SELECT view_count FROM issues ORDER BY id", "151, 7")]).await;
}

#[tokio::test]
async fn write_whose_sync_fails_has_no_effect_or_an_unknown_resolution() {
    // A long row is synced in the store before the state file. A short one is in the state file.
    for (body_length, sync_index, expected_sqlstate, expected_count) in
        [(50_000, 0, "53100", "0"), (50_000, 1, "08007", "1"), (1, 0, "08007", "1")]
    {
        let process = anabranch_store::SimulatedFileSystem::new(0);
        let options = Options { file_system: process.to_shared(), ..Options::default() };
        let repository = Repository::init("/clone".as_ref(), None, options).unwrap();
        let options =
            ServerOptions { password: PASSWORD, certificate: None, max_connection_count: 1 };
        let server =
            TestServer::serve_clone(repository, tempfile::tempdir().unwrap().into(), options);
        let client = server.connect().await;
        client.batch_execute("CREATE TABLE t (id INTEGER PRIMARY KEY, body BLOB)").await.unwrap();
        let insert = format!("INSERT INTO t VALUES (1, randomblob({body_length}))");
        let (hooked, failing_count) = (process.clone(), process.get_sync_count() + sync_index);
        process.set_operation_hook(move || {
            if hooked.get_sync_count() == failing_count {
                hooked.fail_next_sync();
            }
        });
        assert_eq!(get_sqlstate(client.batch_execute(&insert).await), expected_sqlstate);
        assert_eq!(query_text(&client, "SELECT count(*) FROM t").await, expected_count);
    }
}
