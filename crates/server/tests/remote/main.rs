//! Tests of a real cluster through the protocol's client.

mod access;
mod backup;
mod builds;
mod clone;
mod cold_disk;
mod damage;
mod delayed_changes;
mod failover;
mod faults;
mod fuzzing;
mod later_releases;
mod lazy;
mod memory;
mod operations;
mod restrictions;
mod scheduling;
mod sync;
mod upgrade;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_protocol::{Credentials, RemoteClient, RemoteUrl};
use anabranch_server::testing::{TestCluster, create_client_options};

use crate::clone::TestClone;

const DATABASE: &str = "tracker";
const SCHEMA: &str = "
    CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, views INTEGER NOT NULL DEFAULT 0 MERGE SUM);
    CREATE INDEX issues_by_title ON issues (title);";

/// Creates the database at version 1 and returns a clone of it.
fn create_tracker(cluster: &TestCluster) -> TestClone {
    let client = Arc::new(cluster.create_client(DATABASE));
    client.create_database().unwrap();
    let mut clone = TestClone::download(client, None);
    clone.upgrade(SCHEMA);
    clone
}

/// Returns a further clone with its own client.
fn clone_tracker(cluster: &TestCluster) -> TestClone {
    TestClone::download(Arc::new(cluster.create_client(DATABASE)), None)
}

/// Returns a client whose URL lists only the node with `index`.
fn create_node_client(cluster: &TestCluster, index: usize) -> Arc<RemoteClient> {
    let address = cluster.get_report().nodes[index].address.clone();
    let url = RemoteUrl::from_addresses(vec![address]).unwrap().with_database(DATABASE).unwrap();
    Arc::new(create_client(url, &cluster.get_credentials()))
}

fn create_client(url: RemoteUrl, credentials: &Credentials) -> RemoteClient {
    RemoteClient::new(url, credentials, create_client_options()).unwrap()
}

/// Returns a statement that inserts the issues `first..=last`.
fn format_bulk_insert(first: u64, last: u64) -> String {
    format!(
        "WITH RECURSIVE n(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n WHERE i < {last})
         INSERT INTO issues (id, title) SELECT i, 'issue ' || i FROM n"
    )
}

fn wait_until(description: &str, mut is_true: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_true() {
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}
