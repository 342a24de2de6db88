//! Cluster files, status, membership, freezing, limits and monitoring.

use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;

use anabranch_base::ErrorCode;
use anabranch_protocol::{NodeRole, PushStatus};
use anabranch_server::cluster::{
    InitOptions, get_cluster_status, initialize_cluster, recover_cluster,
};
use anabranch_server::testing::{TestCluster, create_addresses};
use anabranch_server::{Config, Limits, RunningNode};

use crate::{create_tracker, wait_until};

/// Returns the whole HTTP response of the node with `index`.
pub fn fetch_page(cluster: &TestCluster, index: usize, path: &str) -> String {
    let address = cluster.get_node(index).get_monitoring_address().unwrap();
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    write!(stream, "GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn initialization_off_loopback_writes_certificates_and_private_secrets() {
    let directory = tempfile::tempdir().unwrap();
    let addresses = ["a.invalid:7000", "b.invalid:7000", "c.invalid:7000"].map(String::from);
    let options = InitOptions { addresses: addresses.into(), ..InitOptions::default() };
    let report = initialize_cluster(directory.path(), &options).unwrap();
    assert_eq!(report.url, "anabranch://a.invalid:7000,b.invalid:7000,c.invalid:7000");
    let config = Config::load(&report.nodes[1].config_file).unwrap();
    assert_eq!((&*config.address, &config.witness_file), ("b.invalid:7000", &None));
    assert!(report.nodes[1].witness_file.starts_with("/dev/shm"));
    for path in [config.node_credential_file, config.tls.unwrap().key_file] {
        assert_eq!(std::fs::metadata(path).unwrap().permissions().mode() & 0o077, 0);
    }
    assert!(
        !std::fs::read_to_string(&report.nodes[1].config_file).unwrap().contains(&report.token)
    );

    // A repeat must not let a node that has lost its disk start a second cluster.
    std::fs::remove_file(&config.bootstrap_file).unwrap();
    assert_eq!(initialize_cluster(directory.path(), &options).unwrap().token, report.token);
    assert!(!config.bootstrap_file.exists());
}

#[test]
fn status_reports_each_role() {
    let mut cluster = TestCluster::start_for_failover();
    let clone = create_tracker(&cluster);
    let stopped = cluster.wait_until_serving();
    cluster.stop_node(stopped);
    let directory = cluster.get_report().nodes[0].config_file.ancestors().nth(2).unwrap();
    wait_until("both reports show a leader, a follower and a node that is down", || {
        let local = get_cluster_status(directory).unwrap().nodes.into_iter().map(|node| node.role);
        let remote = clone.client.get_cluster_status().unwrap().nodes.into_iter().map(|n| n.role);
        [local.collect::<Vec<_>>(), remote.collect()].iter().all(|roles| {
            [NodeRole::Leader, NodeRole::Follower, NodeRole::Down].iter().all(|r| roles.contains(r))
        })
    });
    assert_eq!(get_cluster_status(directory).unwrap().nodes[stopped].role, NodeRole::Down);
}

#[test]
fn node_is_not_added_under_a_second_spelling_of_its_address() {
    let cluster = TestCluster::start(1);
    let client = create_tracker(&cluster).client;
    let address = cluster.get_report().nodes[0].address.clone();
    let alias = address.replace(':', ":0");
    // A node that does not answer in time counts as not started yet.
    wait_until("the alias is refused", || match client.add_node(&alias, true) {
        Ok(()) => client.remove_node(&alias).map(|()| false).unwrap(),
        Err(error) => error.to_string().contains(&format!("has the address {address}")),
    });
    assert_eq!(client.get_cluster_status().unwrap().nodes.len(), 1);
}

#[test]
fn alias_that_was_added_while_its_node_was_stopped_is_reported_as_down() {
    let mut cluster = TestCluster::start_for_failover();
    let client = create_tracker(&cluster).client;
    let alias = cluster.get_report().nodes[2].address.replace(':', ":0");
    cluster.stop_node(2);
    client.add_node(&alias, true).unwrap();
    cluster.start_node(2);
    wait_until("only the alias is down", || {
        let nodes = client.get_cluster_status().unwrap().nodes;
        nodes.iter().filter(|it| it.role == NodeRole::Down).map(|it| &it.address).eq([&alias])
    });
}

#[test]
fn voter_is_replaced_online() {
    let mut cluster = TestCluster::start_for_failover();
    let mut clone = create_tracker(&cluster);
    let added = cluster.create_node();
    cluster.start_node(added);
    clone.client.add_node(&cluster.get_report().nodes[added].address, true).unwrap();
    wait_until("the node votes", || cluster.get_node(added).get_status().role != NodeRole::Learner);
    clone.client.remove_node(&cluster.get_report().nodes[0].address).unwrap();
    cluster.stop_node(0);
    wait_until("the node is gone", || clone.client.get_cluster_status().unwrap().nodes.len() == 3);
    cluster.stop_node(1);
    clone.write("INSERT INTO issues (id) VALUES (1)");
}

#[test]
fn frozen_database_serves_pulls_and_refuses_pushes() {
    let cluster = TestCluster::start(1);
    let mut clone = create_tracker(&cluster);
    let commit = clone.commit("INSERT INTO issues (id) VALUES (1)");
    clone.client.set_frozen(true).unwrap();
    let error = clone.sync(std::slice::from_ref(&commit)).unwrap_err();
    assert_eq!(
        (error.get_code(), error.may_have_been_delivered()),
        (ErrorCode::Unavailable, false)
    );
    assert_eq!(error.to_string(), "database \"tracker\" is frozen and accepts no pushes");
    clone.pull();
    clone.client.set_frozen(false).unwrap();
    assert!(matches!(clone.push(&commit), PushStatus::Accepted(_)));
}

#[test]
fn recreated_database_is_a_history_mismatch() {
    let cluster = TestCluster::start(1);
    let mut clone = create_tracker(&cluster);
    let id = clone.client.create_database().unwrap();
    clone.client.delete_database(id).unwrap();
    assert_eq!(clone.sync(&[]).unwrap_err().get_code(), ErrorCode::NotFound);
    create_tracker(&cluster);
    assert_eq!(clone.sync(&[]).unwrap_err().get_code(), ErrorCode::HistoryMismatch);
}

#[test]
fn full_queue_is_refused_without_a_retry() {
    let limits = Limits { max_pending_push_count: 0, ..Limits::default() };
    let cluster = TestCluster::start_with(1, false, limits);
    let error = cluster.create_client("a").create_database().unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::Unavailable);
    assert_eq!(error.to_string(), "the remote is overloaded: 0 pushes are pending");
}

#[test]
fn monitoring_reports_health_and_counts() {
    let cluster = TestCluster::start(1);
    create_tracker(&cluster).write("INSERT INTO issues (id) VALUES (1)");
    let health = fetch_page(&cluster, 0, "/health");
    assert!(health.starts_with("HTTP/1.1 200") && health.ends_with("leader\n"), "{health}");
    let metrics = fetch_page(&cluster, 0, "/metrics");
    assert!(metrics.contains("anabranch_pushes_total{verdict=\"accepted\"} 1\n"));
    assert!(metrics.contains("anabranch_schema_version{database=\"tracker\",branch=\"main\"} 1\n"));
    assert!(fetch_page(&cluster, 0, "/other").starts_with("HTTP/1.1 404"));
}

#[test]
fn sole_voter_keeps_leading_beyond_the_election_timeout() {
    let cluster = TestCluster::start(1);
    let mut clone = create_tracker(&cluster);
    let (node, start_time) = (cluster.get_node(0), std::time::Instant::now());
    let term = node.get_status().term;
    let timeouts = anabranch_consensus::Timeouts::default();
    wait_until("the node has been idle for several election timeouts", || {
        let has_timed_out = start_time.elapsed() > 4 * timeouts.election_timeout_max;
        let status = node.get_status();
        assert_eq!((status.role, status.is_serving, status.term), (NodeRole::Leader, true, term));
        has_timed_out
    });
    clone.write("INSERT INTO issues (id) VALUES (1)");
    assert_eq!(node.get_status().term, term);
}

#[test]
#[ignore = "needs openssl"]
fn certificates_pass_strict_verification() {
    let directory = tempfile::tempdir().unwrap();
    // The second call signs with the stored key of the authority.
    for addresses in [["a.invalid:7000", "192.0.2.1:7000"], ["b.invalid:7000", "[::1]:7000"]] {
        let addresses = addresses.map(String::from).into();
        let options = InitOptions { addresses, ..InitOptions::default() };
        initialize_cluster(directory.path(), &options).unwrap();
    }
    let output = std::process::Command::new("openssl")
        .args(["verify", "-x509_strict", "-purpose", "sslserver", "-CAfile", "ca.pem"])
        .args((1..=4).map(|number| format!("node{number}/node.pem")))
        .current_dir(directory.path())
        .output()
        .expect("this test needs the openssl program");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn diverged_node_shows_its_alarm_in_the_metrics() {
    let mut cluster = TestCluster::start_for_failover();
    let mut clone = create_tracker(&cluster);
    cluster.stop_node(2);
    clone.write("INSERT INTO issues (id) VALUES (1)");
    (0..2).for_each(|index| cluster.stop_node(index));
    cluster.start_node(2);
    recover_cluster(&cluster.get_report().nodes[2].config_file, None).unwrap();
    cluster.start_node(0);
    let has_alarm = |index| fetch_page(&cluster, index, "/metrics").contains("_is_diverged 1\n");
    wait_until("the returning node raises the alarm", || has_alarm(0));
    assert!(!has_alarm(2));
    assert!(fetch_page(&cluster, 0, "/health").starts_with("HTTP/1.1 503"));
}

#[test]
fn timeouts_in_the_configuration_are_checked() {
    let directory = tempfile::tempdir().unwrap();
    let options = InitOptions { addresses: create_addresses(3), ..InitOptions::default() };
    let path = initialize_cluster(directory.path(), &options).unwrap().nodes.remove(0).config_file;
    let text = std::fs::read_to_string(&path).unwrap();
    for setting in [
        "heartbeat_interval_ms = 0",
        "election_timeout_min_ms = 350",
        "election_timeout_max_ms = 60001",
    ] {
        std::fs::write(&path, format!("{text}[timeouts]\n{setting}\n")).unwrap();
        let error = RunningNode::start(Config::load(&path).unwrap()).err().unwrap();
        assert_eq!(error.get_code(), ErrorCode::InvalidInput);
        let expected = format!("{})", setting.replace("= ", "("));
        assert!(error.to_string().contains(&expected), "{error}");
    }
}
