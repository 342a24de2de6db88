//! Starts, stops, partitions and damages the nodes of a test cluster.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_consensus::{
    Config, ConsensusError, Leadership, LogError, Node, Proposal, Role, Status, WitnessLocation,
    prepare_bootstrap,
};
use anabranch_transport::Server;
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::application::{BLOB_FLAG, Blobs, ListApplication, encode_value};
use crate::proxy::{Backend, BlockedRoutes, Route, start_proxy};

/// The limit on waiting for something that must happen.
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// More than the time for which a node delays a recovery that it cannot prove safe.
const MIN_OBSERVATION_PERIOD: Duration = Duration::from_millis(2500);

#[derive(Clone)]
pub struct Process {
    pub node: Node,
    pub application: Arc<ListApplication>,
}

impl Process {
    pub fn get_leadership(&self) -> Option<Leadership> {
        *self.node.watch_leadership().borrow()
    }

    pub fn propose_value(&self, leadership: Leadership, value: u64) -> Proposal {
        let has_blob = value & BLOB_FLAG != 0;
        if has_blob {
            self.application.blobs.lock().insert(value);
        }
        self.node.propose(leadership, encode_value(value), has_blob)
    }

    pub async fn read_values(&self, timeout: Duration) -> Result<Vec<u64>, ConsensusError> {
        self.node.wait_for_read_barrier(timeout).await?;
        Ok(self.application.values.lock().clone())
    }
}

pub struct Host {
    pub config: Config,
    pub blobs: Blobs,
    backend: Backend,
    running: Mutex<Option<(Process, Server)>>,
}

/// A copy of the durable state of a host.
#[derive(Clone, Default)]
pub struct DiskImage {
    segments: Vec<(PathBuf, Vec<u8>)>,
    blobs: BTreeSet<u64>,
}

pub struct Cluster {
    pub hosts: Vec<Host>,
    blocked_routes: BlockedRoutes,
    _directory: TempDir,
}

impl Cluster {
    pub async fn start(voter_count: usize) -> Self {
        Self::start_with(voter_count, 0, |_| {}).await
    }

    /// Starts the voters. The `spare_count` hosts after them are neither members nor running.
    pub async fn start_with(
        voter_count: usize,
        spare_count: usize,
        configure: impl Fn(&mut Config),
    ) -> Self {
        let cluster = Self::create(voter_count, spare_count, configure).await;
        cluster.bootstrap_voters().await;
        cluster
    }

    pub async fn bootstrap_voters(&self) {
        let voter_count = self.hosts[0].config.initial_voters.len();
        for index in 0..voter_count {
            prepare_bootstrap(&self.hosts[index].config).unwrap();
            self.start_node(index).await;
        }
        self.wait_until_serving(0..voter_count).await;
    }

    /// Defines the hosts without bootstrap markers, and starts none.
    pub async fn create(
        voter_count: usize,
        spare_count: usize,
        configure: impl Fn(&mut Config),
    ) -> Self {
        let directory = TempDir::new().unwrap();
        let blocked_routes = BlockedRoutes::default();
        let (mut addresses, mut backends) = (Vec::new(), Vec::new());
        for _ in 0..voter_count + spare_count {
            let backend = Backend::default();
            addresses.push(start_proxy(backend.clone(), blocked_routes.clone()).await);
            backends.push(backend);
        }
        // A node that is sent to a reused port must find that it has reached another cluster.
        let cluster_id = directory.path().display().to_string();
        let hosts = backends.into_iter().enumerate().map(|(index, backend)| {
            let mut config = Config::new(
                cluster_id.clone(),
                addresses[index].clone(),
                addresses[..voter_count].to_vec(),
                directory.path().join(format!("node{index}")),
                "secret".into(),
            );
            config.segment_length = 32 << 10;
            configure(&mut config);
            Host { config, blobs: Blobs::default(), backend, running: Mutex::default() }
        });
        Self { hosts: hosts.collect(), blocked_routes, _directory: directory }
    }

    pub fn get_address(&self, index: usize) -> &str {
        &self.hosts[index].config.address
    }

    pub fn find_process(&self, index: usize) -> Option<Process> {
        self.hosts[index].running.lock().as_ref().map(|(process, _)| process.clone())
    }

    pub fn get_process(&self, index: usize) -> Process {
        self.find_process(index).unwrap()
    }

    pub fn get_status(&self, index: usize) -> Status {
        self.find_process(index).map(|process| process.node.get_status()).unwrap_or_default()
    }

    pub async fn start_node(&self, index: usize) {
        self.try_start_node(index).await.unwrap();
    }

    pub async fn try_start_node(&self, index: usize) -> Result<(), ConsensusError> {
        let host = &self.hosts[index];
        let server = Server::bind("127.0.0.1:0", None).unwrap();
        let application = ListApplication { blobs: host.blobs.clone(), ..Default::default() };
        let application = Arc::new(application);
        let deadline = Instant::now() + TIMEOUT;
        let node = loop {
            match Node::start(host.config.clone(), application.clone(), &server) {
                // A previous node on this host may still be closing its log.
                Err(ConsensusError::Log(LogError::Locked(_))) if Instant::now() < deadline => {
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
                result => break result?,
            }
        };
        *host.backend.lock() = Some(server.get_local_address());
        *host.running.lock() = Some((Process { node, application }, server));
        Ok(())
    }

    /// Stops a node. It is cut off first, so that its peers observe a crash.
    pub async fn kill_node(&self, index: usize) {
        let blocked_routes = self.blocked_routes.borrow().clone();
        self.isolate_node(index);
        *self.hosts[index].backend.lock() = None;
        let (process, server) = self.hosts[index].running.lock().take().unwrap();
        drop(server);
        process.node.shutdown().await;
        self.blocked_routes.send_replace(blocked_routes);
    }

    pub async fn shut_down_node(&self, index: usize) {
        self.get_process(index).node.shutdown().await;
        self.kill_node(index).await;
    }

    pub fn block_route(&self, sender: usize, receiver: usize) {
        let route = (self.get_address(sender).to_owned(), self.get_address(receiver).to_owned());
        self.blocked_routes.send_modify(|blocked| _ = blocked.insert(route));
    }

    /// Makes new connections to a node fail. Those that it opens itself still work.
    pub fn refuse_connections(&self, index: usize) {
        *self.hosts[index].backend.lock() = None;
    }

    pub fn isolate_node(&self, index: usize) {
        for other in 0..self.hosts.len() {
            self.block_route(index, other);
            self.block_route(other, index);
        }
    }

    pub fn restore_routes(&self, first: usize, second: usize) {
        let pair = [first, second].map(|index| self.get_address(index));
        let is_between =
            |(sender, receiver): &Route| pair.contains(&&**sender) && pair.contains(&&**receiver);
        self.blocked_routes.send_modify(|blocked| blocked.retain(|route| !is_between(route)));
    }

    pub fn heal_network(&self) {
        self.blocked_routes.send_replace(BTreeSet::new());
    }

    pub fn list_segments(&self, index: usize) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.hosts[index].config.data_directory.join("raft")).unwrap();
        let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "log"));
        paths.sort();
        paths
    }

    pub fn copy_disk(&self, index: usize) -> DiskImage {
        let read_segment = |path: PathBuf| Some((path.clone(), fs::read(path).ok()?));
        let segments = self.list_segments(index).into_iter().filter_map(read_segment).collect();
        DiskImage { segments, blobs: self.hosts[index].blobs.lock().clone() }
    }

    /// Replaces the disk of a stopped node. The default image is an empty disk.
    pub fn replace_disk(&self, index: usize, image: &DiskImage) {
        self.list_segments(index).iter().for_each(|path| fs::remove_file(path).unwrap());
        image.segments.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        *self.hosts[index].blobs.lock() = image.blobs.clone();
    }

    /// Flips a bit in the first batch of a stopped node's last segment.
    pub fn damage_disk(&self, index: usize) {
        let path = self.list_segments(index).pop().unwrap();
        let mut bytes = fs::read(&path).unwrap();
        bytes[60] ^= 1;
        fs::write(path, bytes).unwrap();
    }

    pub async fn wait_until<T>(&self, expectation: &str, find: impl Fn() -> Option<T>) -> T {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            if let Some(value) = find() {
                return value;
            }
            if Instant::now() > deadline {
                let statuses: Vec<_> = (0..self.hosts.len())
                    .map(|index| format!("{:?}", self.get_status(index)))
                    .collect();
                panic!("expected {expectation}:\n{}", statuses.join("\n"));
            }
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }

    pub async fn wait_for_status(
        &self,
        index: usize,
        condition: impl Fn(&Status) -> bool,
    ) -> Status {
        let expectation = format!("a status of node {index}");
        self.wait_until(&expectation, || Some(self.get_status(index)).filter(&condition)).await
    }

    /// Waits until each of the nodes is a serving voter.
    pub async fn wait_until_serving(&self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            self.wait_for_status(index, |status| {
                status.is_serving
                    && matches!(status.role, Role::Leader | Role::Follower)
                    && status.applied_index == status.last_log_index
                    && status
                        .members
                        .iter()
                        .filter(|member| member.address == self.get_address(index))
                        .count()
                        == 1
            })
            .await;
        }
    }

    /// Returns the running node that has the leadership of the greatest term.
    pub fn find_leader(&self) -> Option<(usize, Process, Leadership)> {
        (0..self.hosts.len())
            .filter_map(|index| {
                let process = self.find_process(index)?;
                let leadership = process.get_leadership()?;
                Some((index, process, leadership))
            })
            .max_by_key(|(_, process, _)| process.node.get_status().term)
    }

    pub async fn wait_for_leader(&self) -> (usize, Process, Leadership) {
        self.wait_until("a leader", || self.find_leader()).await
    }

    /// Returns the index of the leader and of the first two other nodes.
    pub async fn wait_for_roles(&self) -> [usize; 3] {
        let (leader, ..) = self.wait_for_leader().await;
        let mut others = (0..).filter(|index| *index != leader);
        [leader, others.next().unwrap(), others.next().unwrap()]
    }

    /// Appends each value exactly once, across changes of leader, provided that no earlier proposal
    /// of it is pending.
    pub async fn write_values(&self, values: impl IntoIterator<Item = u64>) {
        let values: Vec<u64> = values.into_iter().collect();
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let (_, process, leadership) = self.wait_for_leader().await;
            let applied: BTreeSet<u64> =
                process.application.values.lock().iter().copied().collect();
            let missing_values = values.iter().filter(|value| !applied.contains(value));
            let proposals: Vec<_> =
                missing_values.map(|&value| process.propose_value(leadership, value)).collect();
            if futures_util::future::try_join_all(proposals).await.is_ok() {
                return;
            }
            assert!(Instant::now() < deadline, "the values were not committed");
        }
    }

    pub async fn read_values(&self, index: usize) -> Vec<u64> {
        self.wait_for_status(index, |status| status.is_serving).await;
        self.get_process(index).read_values(TIMEOUT).await.unwrap()
    }

    pub async fn assert_values(
        &self,
        indexes: impl IntoIterator<Item = usize>,
        expected: impl IntoIterator<Item = u64>,
    ) {
        let expected: Vec<u64> = expected.into_iter().collect();
        for index in indexes {
            assert_eq!(self.read_values(index).await, expected, "node {index}");
        }
    }

    /// Asserts that none of the nodes leads or answers a read, until each has failed to recover
    /// twice more. A running node tries that only after a whole election has had time to finish.
    pub async fn assert_unavailable(&self, indexes: &[usize]) {
        let get_count = |index: &usize| self.get_status(*index).counters.recovery_attempt_count;
        // A learner may go on hearing from a leader that has no quorum.
        let is_voter = |index: &usize| self.get_status(*index).role != Role::Learner;
        let final_counts: Vec<_> =
            indexes.iter().map(|index| get_count(index) + 2 * u64::from(is_voter(index))).collect();
        let start_time = Instant::now();
        while indexes.iter().zip(&final_counts).any(|(index, count)| get_count(index) < *count)
            || start_time.elapsed() < MIN_OBSERVATION_PERIOD
        {
            assert!(start_time.elapsed() < TIMEOUT, "nodes {indexes:?} do not try to recover");
            for &index in indexes {
                let process = self.get_process(index);
                assert_eq!(process.get_leadership(), None, "node {index}");
                let values = process.read_values(Duration::from_millis(20)).await;
                assert!(values.is_err(), "node {index} returned {values:?}");
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

/// Makes elections rare, for a test that asserts that none happens on a loaded machine.
pub fn lengthen_timeouts(config: &mut Config) {
    config.timeouts.election_timeout_min = Duration::from_millis(700);
    config.timeouts.election_timeout_max = Duration::from_millis(1000);
}

pub fn enable_witness(config: &mut Config) {
    config.witness =
        Some(WitnessLocation::Persistent(config.data_directory.with_extension("witness")));
}
