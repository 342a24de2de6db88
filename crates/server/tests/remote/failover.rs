//! Nodes that answer but must not be used, and the first pushes of a new leader.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anabranch_base::{ErrorCode, Record};
use anabranch_protocol::{
    BranchPath, ClientOptions, Credentials, DEFAULT_BRANCH, Failure, PushStatus, RemoteClient,
    RemoteUrl, Request, SyncRequest, UpgradeState,
};
use anabranch_server::cluster::recover_cluster;
use anabranch_server::testing::TestCluster;
use anabranch_server::{Limits, back_up_database, restore_database};
use anabranch_table::SchemaVersion;
use anabranch_transport::{Channel, Refusal, Server, Service, ServiceLimits};
use bytes::Bytes;

use crate::access::{connect, send};
use crate::clone::TestClone;
use crate::{DATABASE, clone_tracker, create_tracker, wait_until};

fn create_sync(request: SyncRequest) -> Vec<u8> {
    let path = BranchPath { database: DATABASE.into(), branch: DEFAULT_BRANCH.into() };
    Request::Sync(path, Box::new(request)).to_record()
}

fn create_client_with_hint(url: RemoteUrl, credentials: &Credentials, hint: &str) -> RemoteClient {
    let retry_timeout = Duration::from_secs(60);
    let options = ClientOptions {
        retry_timeout,
        leader_hint: Some(hint.to_owned()),
        ..ClientOptions::default()
    };
    RemoteClient::new(url, credentials, options).unwrap()
}

#[test]
fn node_without_a_leader_answers_no_waiting_pull() {
    let mut cluster = TestCluster::start_for_failover();
    let (mut writer, reader) = (create_tracker(&cluster), clone_tracker(&cluster));
    writer.write("INSERT INTO issues (id) VALUES (1)");
    let mut request = reader.create_request(&[]);
    request.pull.as_mut().unwrap().should_wait = true;
    let (request, token) = (create_sync(request), cluster.get_credentials().token);
    let mut connection = connect(&cluster, 0, &token);
    wait_until("the node answers", || send(&mut connection, &request).unwrap().is_none());
    (1..3).for_each(|index| cluster.stop_node(index));
    assert_eq!(send(&mut connection, &request).unwrap(), Some(ErrorCode::Unavailable));
}

/// Returns the address of a proxy to `target` that serves each connection only after `delay`.
fn start_delaying_proxy(target: String, delay: Duration) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let copy_bytes = |mut source: &TcpStream, mut destination: &TcpStream| {
        drop(std::io::copy(&mut source, &mut destination));
        drop(destination.shutdown(Shutdown::Write));
    };
    let serve_connection = move |client: TcpStream, target: String| {
        std::thread::sleep(delay);
        let Ok(node) = TcpStream::connect(target) else { return };
        std::thread::scope(|scope| {
            scope.spawn(|| copy_bytes(&client, &node));
            copy_bytes(&node, &client);
        });
    };
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let target = target.clone();
            std::thread::spawn(move || serve_connection(client, target));
        }
    });
    address
}

#[test]
fn node_whose_every_answer_takes_longer_than_the_silence_timeout_is_usable() {
    let cluster = TestCluster::start(1);
    let mut writer = create_tracker(&cluster);
    writer.write("INSERT INTO issues (id) VALUES (1)");
    let node_address = cluster.get_report().nodes[0].address.clone();
    let address = start_delaying_proxy(node_address, Duration::from_millis(700));
    let url = RemoteUrl::from_addresses(vec![address.clone()]).unwrap();
    let url = url.with_database(DATABASE).unwrap();
    let client = create_client_with_hint(url, &cluster.get_credentials(), &address);
    let get_tip = |client: &RemoteClient| client.get_database_status().unwrap().branches[0].tip;
    assert_eq!(get_tip(&client), get_tip(&cluster.create_client(DATABASE)));
}

#[test]
fn silence_timeout_decides_whether_a_slow_node_is_reached_without_retries() {
    let cluster = TestCluster::start(1);
    let node_address = cluster.get_report().nodes[0].address.clone();
    let address = start_delaying_proxy(node_address, Duration::from_secs(2));
    let get_error_code = |milliseconds| {
        let url = RemoteUrl::from_addresses(vec![address.clone()]).unwrap();
        let silence_timeout = Duration::from_millis(milliseconds);
        let options =
            ClientOptions { retry_timeout: Duration::ZERO, silence_timeout, leader_hint: None };
        let client = RemoteClient::new(url, &cluster.get_credentials(), options);
        client.and_then(|client| client.get_node_status()).err().map(|error| error.get_code())
    };
    assert_eq!(get_error_code(99), Some(ErrorCode::Usage));
    assert_eq!(get_error_code(100), Some(ErrorCode::Unavailable));
    assert_eq!(get_error_code(60_000), None);
}

/// Answers each request as busy, and counts them.
#[derive(Default)]
struct BusyService(AtomicU64);

impl Service for BusyService {
    type Session = ();

    async fn authenticate(&self, _: &str) -> Result<(), Refusal> {
        Ok(())
    }

    async fn handle_request(&self, (): &(), _: Bytes) -> Bytes {
        self.0.fetch_add(1, Ordering::SeqCst);
        let retry_delay = Duration::from_millis(400);
        anabranch_base::encode(&Err::<(), _>(Failure::Busy { retry_delay })).into()
    }
}

#[test]
fn client_obeys_the_delay_of_a_busy_node_and_stays_with_it() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let nodes = [(); 2]
        .map(|()| (Server::bind("127.0.0.1:0", None).unwrap(), Arc::<BusyService>::default()));
    let addresses = nodes.each_ref().map(|(server, service)| {
        server.register(Channel::Client, Arc::clone(service), ServiceLimits::default());
        server.get_local_address().to_string()
    });
    let options = ClientOptions {
        retry_timeout: Duration::from_secs(1),
        silence_timeout: Duration::from_secs(60),
        leader_hint: Some(addresses[0].clone()),
    };
    let url = RemoteUrl::from_addresses(addresses.to_vec()).unwrap();
    let credentials = Credentials { token: String::new(), ca_certificate: None };
    let error =
        RemoteClient::new(url, &credentials, options).unwrap().get_node_status().unwrap_err();
    assert_eq!(
        (error.get_code(), error.may_have_been_delivered()),
        (ErrorCode::Unavailable, false)
    );
    let counts = nodes.each_ref().map(|(_, service)| service.0.load(Ordering::SeqCst));
    assert!(matches!(counts, [2..=5, 0]), "the nodes got {counts:?} requests");
}

#[test]
fn node_that_rejects_the_connection_does_not_end_the_call() {
    for uses_tls in [true, false] {
        let [cluster, other] =
            [(); 2].map(|()| TestCluster::start_with(1, uses_tls, Limits::default()));
        let [address, other_address] =
            [&cluster, &other].map(|it| it.get_report().nodes[0].address.clone());
        // A listed node's refusal of the token is final, but its certificate is not.
        let listed = uses_tls.then(|| other_address.clone()).into_iter().chain([address]);
        let url =
            RemoteUrl::from_addresses(listed.collect()).unwrap().with_database(DATABASE).unwrap();
        let client = create_client_with_hint(url, &cluster.get_credentials(), &other_address);
        client.create_database().unwrap();
    }
}

/// Sends `request` to the node at index `leader` through the next node.
fn relay_request(
    cluster: &TestCluster,
    leader: usize,
    token: &str,
    request: &[u8],
    follows_failure: bool,
) -> Option<ErrorCode> {
    let leader_address = cluster.get_report().nodes[leader].address.clone();
    let request =
        Request::Relay { leader_address, request: request.to_vec().into(), follows_failure }
            .to_record();
    send(&mut connect(cluster, (leader + 1) % 3, token), &request).unwrap()
}

#[test]
fn leader_hands_over_to_a_relay_only_if_most_attempts_to_reach_it_fail() {
    let cluster = TestCluster::start(3);
    let (clone, token) = (create_tracker(&cluster), cluster.get_credentials().token);
    let push =
        create_sync(clone.create_request(&[clone.commit("INSERT INTO issues (id) VALUES (1)")]));
    let leader = cluster.wait_until_serving();
    // One lost packet starts a relay, which then carries many pushes.
    assert_eq!(relay_request(&cluster, leader, &token, &push, true), None);
    for _ in 0..25 {
        assert_eq!(relay_request(&cluster, leader, &token, &push, false), None);
        std::thread::sleep(Duration::from_millis(100));
    }
    wait_until("the follower leads", || {
        (0..5).for_each(|_| _ = relay_request(&cluster, leader, &token, &push, true));
        cluster.wait_until_serving() == (leader + 1) % 3
    });
    assert_eq!(relay_request(&cluster, leader, &token, &push, true), Some(ErrorCode::Unavailable));
    assert_eq!(clone_tracker(&cluster).query_integer("SELECT count(*) FROM issues"), 1);
}

#[test]
fn follower_relays_a_push_to_the_leader() {
    let cluster = TestCluster::start(3);
    let mut clone = create_tracker(&cluster);
    let push =
        create_sync(clone.create_request(&[clone.commit("INSERT INTO issues (id) VALUES (1)")]));
    let (reader, _) = clone.client.create_token(anabranch_protocol::Role::Read, "", None).unwrap();
    let relay =
        |token: &str| relay_request(&cluster, cluster.wait_until_serving(), token, &push, false);
    wait_until("the leader refuses the token", || relay(&reader) == Some(ErrorCode::Unauthorized));
    wait_until("the leader accepts the push", || relay(&cluster.get_credentials().token).is_none());
    clone.pull();
    assert_eq!(clone.query_integer("SELECT count(*) FROM issues"), 1);
}

#[test]
fn first_push_of_a_new_leader_is_checked_against_the_staged_migration() {
    let mut cluster = TestCluster::start_for_failover();
    let mut clone = create_tracker(&cluster);
    clone.write("INSERT INTO issues (id, title) VALUES (1, 'a')");
    let migration = "CREATE UNIQUE INDEX unique_titles ON issues (title);";
    assert_eq!(clone.request_upgrade(migration, false).unwrap(), UpgradeState::Staged);
    let duplicate = clone.commit("INSERT INTO issues (id, title) VALUES (2, 'a')");
    for _ in 0..4 {
        wait_until("all nodes have built the version", || {
            (0..3).all(|it| cluster.has_built_upgrades(it))
        });
        let leader = cluster.wait_until_serving();
        cluster.stop_node(leader);
        assert!(matches!(clone.push(&duplicate), PushStatus::Conflicted(_)));
        cluster.start_node(leader);
        cluster.wait_until_serving();
    }
}

#[test]
fn diverged_node_cannot_take_over_a_cluster_that_has_a_leader() {
    let mut cluster = TestCluster::start_for_failover();
    let mut clone = create_tracker(&cluster);
    cluster.stop_node(2);
    clone.write("INSERT INTO issues (id) VALUES (1)");
    (0..2).for_each(|index| cluster.stop_node(index));
    cluster.start_node(2);
    recover_cluster(&cluster.get_report().nodes[2].config_file, None).unwrap();
    clone_tracker(&cluster).write("INSERT INTO issues (id) VALUES (2)");
    cluster.start_node(0);
    wait_until("the node raises the alarm", || cluster.get_node(0).get_status().alarm.is_some());
    let error = recover_cluster(&cluster.get_report().nodes[0].config_file, None).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::Usage);
    assert_eq!(clone_tracker(&cluster).query_integer("SELECT sum(id) FROM issues"), 2);
    let main = clone.client.get_database_status().unwrap().branches.remove(0);
    assert_eq!(main.resumption_indexes, [1]);
}

#[test]
fn recovery_is_refused_while_a_peer_has_another_protocol_version() {
    use std::io::{Read, Write};
    let mut cluster = TestCluster::start_for_failover();
    (0..2).for_each(|index| cluster.stop_node(index));
    let nodes = &cluster.get_report().nodes;
    let (listener, survivor) =
        (std::net::TcpListener::bind(&nodes[0].address).unwrap(), nodes[2].address.clone());
    // The peer returns what the survivor itself answers to a connection of protocol version 9.
    let refuse_connection = move |mut client: std::net::TcpStream| {
        let mut bytes = [0; 4096];
        let length = client.read(&mut bytes)?;
        bytes[4] = 9;
        let mut server = std::net::TcpStream::connect(&survivor)?;
        server.write_all(&bytes[..length])?;
        std::io::copy(&mut server, &mut client)?;
        std::io::copy(&mut client, &mut std::io::sink())
    };
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let refuse_connection = refuse_connection.clone();
            std::thread::spawn(move || refuse_connection(client));
        }
    });
    let error = recover_cluster(&nodes[2].config_file, None).unwrap_err();
    assert!(error.to_string().contains("protocol version 9"), "{error}");
}

#[test]
fn retirement_waits_for_a_clone_that_is_ahead_of_the_restored_backup() {
    let (cluster, directory) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    let client = create_tracker(&cluster).client;
    back_up_database(&client, directory.path(), &|_| {}).unwrap();
    let mut ahead = clone_tracker(&cluster);
    ahead.write("INSERT INTO issues (id) VALUES (1)");

    let restored = TestCluster::start(1);
    ahead.client = Arc::new(restored.create_client(DATABASE));
    restore_database(directory.path(), &ahead.client).unwrap();
    assert_eq!(ahead.sync(&[]).unwrap_err().get_code(), ErrorCode::HistoryMismatch);
    let clones = ahead.client.list_clones().unwrap();
    let record = clones.iter().find(|record| record.id == ahead.id).unwrap();
    assert_eq!(record.version, SchemaVersion(1));
    TestClone::download(ahead.client.clone(), None).upgrade("CREATE TABLE notes (body TEXT);");
    let error = ahead.client.retire_version(DEFAULT_BRANCH, SchemaVersion(1), false).unwrap_err();
    assert!(error.to_string().contains(&record.name), "{error}");
}

#[test]
fn push_that_a_freeze_refuses_records_its_clone() {
    let cluster = TestCluster::start(1);
    let mut clone = create_tracker(&cluster);
    clone.client.set_frozen(true).unwrap();
    clone.id = Default::default();
    let commit = clone.commit("INSERT INTO issues (id) VALUES (1)");
    clone.sync(&[commit]).unwrap_err();
    wait_until("the clone is recorded", || {
        clone.client.list_clones().unwrap().iter().any(|record| record.id == clone.id)
    });
}

/// Refuses the first request, and holds each later one for `hold_time` before it loses its outcome.
struct HoldingService {
    request_count: AtomicU64,
    hold_time: Duration,
}

impl Service for HoldingService {
    type Session = ();

    async fn authenticate(&self, _: &str) -> Result<(), Refusal> {
        Ok(())
    }

    async fn handle_request(&self, (): &(), _: Bytes) -> Bytes {
        let failure = match self.request_count.fetch_add(1, Ordering::SeqCst) {
            0 => Failure::Busy { retry_delay: Duration::from_millis(1) },
            _ => {
                tokio::time::sleep(self.hold_time).await;
                Failure::OutcomeUnknown("the leader has changed".into())
            }
        };
        anabranch_base::encode(&Err::<(), _>(failure)).into()
    }
}

#[test]
fn wait_in_the_queue_of_a_node_restarts_the_retry_timeout_once() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let (server, timeout) = (Server::bind("127.0.0.1:0", None).unwrap(), Duration::from_secs(2));
    let service = Arc::new(HoldingService { request_count: 0.into(), hold_time: timeout * 5 / 2 });
    server.register(Channel::Client, Arc::clone(&service), ServiceLimits::default());
    let options =
        ClientOptions { retry_timeout: timeout, silence_timeout: timeout, leader_hint: None };
    let url = RemoteUrl::from_addresses(vec![server.get_local_address().to_string()]).unwrap();
    let credentials = Credentials { token: String::new(), ca_certificate: None };
    let error =
        RemoteClient::new(url, &credentials, options).unwrap().get_node_status().unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::Unavailable);
    assert_eq!(service.request_count.load(Ordering::SeqCst), 3);
}
