//! A real cluster inside the calling process, for tests. Every function panics on failure.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_protocol::{
    BranchPath, ClientOptions, Credentials, NodeRole, RemoteClient, RemoteUrl,
};
use anabranch_transport::TransportError;
use futures_util::FutureExt;
use tempfile::TempDir;
use tokio::sync::{OwnedMutexGuard, OwnedRwLockReadGuard};

use crate::cluster::ports::Reservation;
use crate::cluster::{ClusterReport, InitOptions, initialize_cluster};
pub use crate::storage::cold_disk::ColdDisk;
use crate::{Config, Limits, RunningNode, ServerError, Timeouts};

/// The silence timeout of clients in tests that are not about failover. It suits a loaded machine.
pub const LONG_SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// No follower of a running leader campaigns, even on a loaded machine. The low minimum keeps the
/// first election short.
pub const LONG_TIMEOUTS: Timeouts = Timeouts {
    heartbeat_interval_ms: 50,
    election_timeout_min_ms: 200,
    election_timeout_max_ms: 5000,
};
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Nodes on loopback ports, with their files in a temporary directory.
pub struct TestCluster {
    /// `None` for a stopped node. Declared first, so that nodes stop before their files go.
    nodes: Vec<Option<RunningNode>>,
    report: ClusterReport,
    directory: TempDir,
}

impl TestCluster {
    /// Starts `node_count` voters and waits until all serve. Several voters have [`LONG_TIMEOUTS`].
    pub fn start(node_count: usize) -> Self {
        Self::start_with(node_count, false, create_limits())
    }

    /// Starts three voters with the default timeouts, for a test that stops nodes.
    pub fn start_for_failover() -> Self {
        Self::start_for_failover_with(3, create_limits())
    }

    /// Like [`TestCluster::start_for_failover`], with `node_count` voters and `limits`.
    pub fn start_for_failover_with(node_count: usize, limits: Limits) -> Self {
        Self::initialize(node_count, InitOptions { limits, ..InitOptions::default() })
    }

    /// Like [`TestCluster::start`], with TLS if `uses_tls`, and with `limits`.
    pub fn start_with(node_count: usize, uses_tls: bool, limits: Limits) -> Self {
        // A sole voter holds no election, and long timeouts would only delay its restarts.
        let timeouts = if node_count == 1 { Timeouts::default() } else { LONG_TIMEOUTS };
        let options =
            InitOptions { is_tls_forced: uses_tls, limits, timeouts, ..InitOptions::default() };
        Self::initialize(node_count, options)
    }

    fn initialize(node_count: usize, options: InitOptions) -> Self {
        let directory = create_test_directory();
        let options = InitOptions { addresses: create_addresses(node_count), ..options };
        let report = initialize_cluster(directory.path(), &options).expect("cannot initialize");
        let mut cluster = Self { nodes: Vec::new(), report, directory };
        cluster.nodes.resize_with(node_count, || None);
        (0..node_count).for_each(|index| cluster.start_node(index));
        cluster.wait_until_serving();
        cluster
    }

    /// Returns the addresses, directories and the admin token. Its roles are not maintained.
    pub fn get_report(&self) -> &ClusterReport {
        &self.report
    }

    /// Returns the URL of `database`, which need not exist.
    pub fn get_url(&self, database: &str) -> RemoteUrl {
        format!("{}/{database}", self.report.url).parse().expect("invalid database name")
    }

    /// Returns the admin's credentials.
    pub fn get_credentials(&self) -> Credentials {
        self.report.load_credentials().expect("cannot read the credentials")
    }

    /// Returns an admin's client of `database`, with the options of [`create_client_options`].
    pub fn create_client(&self, database: &str) -> RemoteClient {
        RemoteClient::new(self.get_url(database), &self.get_credentials(), create_client_options())
            .expect("cannot create a client")
    }

    /// Returns the running node with `index`.
    pub fn get_node(&self, index: usize) -> &RunningNode {
        self.nodes[index].as_ref().expect("the node is stopped")
    }

    /// Starts the stopped node with `index` and returns without waiting for it.
    pub fn start_node(&mut self, index: usize) {
        let config = Config::load(&self.report.nodes[index].config_file).expect("invalid config");
        let deadline = Instant::now() + WAIT_TIMEOUT;
        self.nodes[index] = loop {
            match RunningNode::start(config.clone()) {
                // A child process that another test forks holds a closed listener until its exec.
                Err(ServerError::Transport(TransportError::Bind { .. }))
                    if Instant::now() < deadline =>
                {
                    std::thread::sleep(POLL_INTERVAL);
                }
                result => break Some(result.expect("cannot start a node")),
            }
        };
    }

    /// Keeps the node with `index` from writing checkpoints until the result is dropped.
    pub fn block_checkpoints(&self, index: usize) -> OwnedMutexGuard<()> {
        Arc::clone(&self.get_node(index).components.checkpointer.gate).blocking_lock_owned()
    }

    /// Keeps the node with `index` from holding back the pushes to `path` until the result is dropped.
    pub fn block_switch_lock(&self, index: usize, path: &BranchPath) -> OwnedRwLockReadGuard<()> {
        let state = self.get_node(index).components.states.get_applied();
        let lock = Arc::clone(&state.get_log(path).expect("the branch does not exist").switch_lock);
        lock.try_read_owned().expect("a switch holds the lock")
    }

    /// Keeps the node with `index` from preparing late and bulk pushes to `table` of `path`, and to
    /// related tables, until the result is dropped.
    pub fn block_preparations(
        &self,
        index: usize,
        path: &BranchPath,
        table: &str,
    ) -> impl Drop + use<> {
        let components = &self.get_node(index).components;
        let log =
            Arc::clone(components.states.get_applied().get_log(path).expect("no such branch"));
        let head = components.storage.history.get_head(&log.branch).expect("no head");
        let tables = [head.schema.find_table(table).expect("no such table").id].into();
        log.preparation_locks
            .lock_tables(&tables)
            .now_or_never()
            .expect("a preparation holds the lock")
    }

    /// Gives the node with `index` an empty page cache, until the node stops.
    pub fn simulate_cold_disk(&self, index: usize) -> Arc<ColdDisk> {
        Arc::clone(self.get_node(index).components.storage.view.cold_disk.get_or_init(Arc::default))
    }

    /// Returns whether the node with `index` has a run of each pending upgrade on the applied head.
    pub fn are_builds_current(&self, index: usize) -> bool {
        let components = &self.get_node(index).components;
        let state = components.states.get_applied();
        state.list_active_upgrades().all(|(path, upgrade)| {
            let branch = &state.get_log(path).expect("no such branch").branch;
            let root = components.storage.history.compute_root_hash(branch).expect("no root");
            let run = components.builds.find_build(upgrade.id).and_then(|it| it.get_status().run);
            run.is_some_and(|run| run.get_input_root() == root)
        })
    }

    /// Returns a number whose changes make the node with `index` write a checkpoint soon.
    pub fn get_bulk_generation(&self, index: usize) -> u64 {
        crate::backlog::sum_bulk_generations(&self.get_node(index).components.states.get_applied())
    }

    /// Returns whether the node with `index` has a run of a pending upgrade.
    pub fn has_built_upgrades(&self, index: usize) -> bool {
        !self.get_node(index).components.builds.list_runs().is_empty()
    }

    /// Returns how many builds of the node with `index` have run a whole migration.
    pub fn count_full_builds(&self, index: usize) -> u64 {
        self.get_node(index).components.metrics.full_builds.get()
    }

    /// Keeps the builds of the node with `index` from doing bulk work until the result is dropped.
    pub fn block_bulk_builds(&self, index: usize) -> impl Drop + use<> {
        self.get_node(index).components.builds.queue.create_ticket(crate::state::UpgradeId(0))
    }

    /// Returns how many roots of lazy clones the node with `index` retains.
    pub fn count_retained_roots(&self, index: usize) -> usize {
        self.get_node(index).components.storage.roots.count_roots()
    }

    /// Returns how many roots the node with `index` has written since its start, and how many commits
    /// it has replayed or undone for them.
    pub fn count_root_work(&self, index: usize) -> (u64, u64) {
        let metrics = &self.get_node(index).components.metrics;
        (metrics.written_roots.get(), metrics.root_distance.get())
    }

    /// Returns how many pushes the running nodes have accepted or refused for a conflict.
    pub fn count_pushes(&self) -> u64 {
        let metrics = self.nodes.iter().flatten().map(|node| &node.components.metrics);
        metrics.map(|it| it.accepted_pushes.get() + it.conflicted_pushes.get()).sum()
    }

    /// Returns how many pulls of entries the running nodes have served, with or without a push.
    pub fn count_pulls(&self) -> u64 {
        self.nodes.iter().flatten().map(|node| node.components.metrics.pulls.get()).sum()
    }

    /// Waits until every running node has a checkpoint that covers the whole log.
    pub fn write_checkpoints(&self) {
        let nodes = self.nodes.iter().flatten();
        let nodes = Vec::from_iter(nodes.flat_map(|node| node.components.cluster.get_node()));
        let deadline = Instant::now() + WAIT_TIMEOUT;
        loop {
            let last_index = nodes.iter().map(|node| node.get_status().last_log_index).max();
            if nodes.iter().all(|node| Some(node.get_status().checkpoint_index) >= last_index) {
                return;
            }
            assert!(Instant::now() < deadline, "no checkpoint covers the entry {last_index:?}");
            nodes.iter().for_each(|node| node.request_checkpoint());
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Makes every running node forget the roots of lazy clones, and delete the chunks that only those
    /// need. A read rebuilds such a root unless [`Limits::root_rebuild_commit_count`] is too low.
    pub fn expire_roots(&self) {
        // The state of a lagging follower or of an older checkpoint can have the trees of a root.
        self.write_checkpoints();
        // A notice that is on its way would restore its root.
        let nodes = || self.nodes.iter().flatten();
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while !nodes().chain(nodes()).all(|node| node.components.root_retainer.is_idle()) {
            assert!(Instant::now() < deadline, "the nodes keep building roots");
            std::thread::sleep(POLL_INTERVAL);
        }
        for node in nodes() {
            let storage = &node.components.storage;
            storage.roots.discard_all();
            storage.save_root_list().expect("cannot save the list of roots");
            // An automatic collection may hold the lock, and waits for readers before it releases it.
            let deadline = Instant::now() + WAIT_TIMEOUT;
            while let Err(error) = node.collect_garbage() {
                assert!(Instant::now() < deadline, "cannot collect garbage: {error}");
                std::thread::sleep(POLL_INTERVAL);
            }
        }
    }

    /// Shuts the node with `index` down gracefully.
    pub fn stop_node(&mut self, index: usize) {
        self.nodes[index] = None;
    }

    /// Stops the node with `index` without telling its peers or finishing any work.
    pub fn kill_node(&mut self, index: usize) {
        self.nodes[index].take().expect("the node is stopped").kill();
    }

    /// Writes the files of a further node, which is neither started nor a member. Returns its index.
    pub fn create_node(&mut self) -> usize {
        let addresses = create_addresses(1);
        let config = Config::load(&self.report.nodes[0].config_file).expect("invalid config");
        let options = InitOptions { addresses, limits: config.limits, ..InitOptions::default() };
        self.report =
            initialize_cluster(self.directory.path(), &options).expect("cannot add a node");
        self.nodes.push(None);
        self.nodes.len() - 1
    }

    /// Waits until every running node serves and one of them leads. Returns the leader's index.
    pub fn wait_until_serving(&self) -> usize {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        loop {
            let statuses: Vec<_> =
                self.nodes.iter().map(|node| node.as_ref().map(RunningNode::get_status)).collect();
            let mut roles = statuses.iter().map(|status| status.as_ref().map(|status| status.role));
            if let Some(leader) = roles.position(|role| role == Some(NodeRole::Leader))
                && statuses.iter().flatten().all(|status| status.is_serving)
            {
                return leader;
            }
            assert!(Instant::now() < deadline, "the cluster does not serve: {statuses:?}");
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        // The leader stops last, or it would wait for a successor that lacks a quorum.
        self.nodes.sort_by_cached_key(|node| {
            node.as_ref().is_some_and(|node| node.get_status().role == NodeRole::Leader)
        });
        self.report.nodes.iter().for_each(|node| _ = std::fs::remove_file(&node.witness_file));
    }
}

/// Creates a temporary directory, in memory if `/dev/shm` has ample space. The tests start
/// thousands of remotes, whose syncs can saturate a disk until requests time out.
pub fn create_test_directory() -> TempDir {
    const MEMORY_DIRECTORY: &str = "/dev/shm";
    const MIN_AVAILABLE_BYTES: u64 = 8 << 30;
    let has_space = rustix::fs::statvfs(MEMORY_DIRECTORY)
        .is_ok_and(|status| status.f_bavail * status.f_frsize >= MIN_AVAILABLE_BYTES);
    let directory = has_space.then(|| tempfile::tempdir_in(MEMORY_DIRECTORY).ok()).flatten();
    directory.unwrap_or_else(|| tempfile::tempdir().expect("cannot create a temporary directory"))
}

fn create_limits() -> Limits {
    Limits { cache_mib: 64, ..Limits::default() }
}

/// Returns the options of a client whose timeouts suit a loaded machine.
pub fn create_client_options() -> ClientOptions {
    ClientOptions {
        retry_timeout: WAIT_TIMEOUT,
        silence_timeout: LONG_SILENCE_TIMEOUT,
        leader_hint: None,
    }
}

/// Returns `count` free addresses on a random host of 127.0.0.0/8, so that no concurrent test can
/// take a port between its selection and its use, or while its node is stopped.
pub fn create_addresses(count: usize) -> Vec<String> {
    let host =
        Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
    let reservations = Reservation::acquire_any(host, count).expect("no free ports");
    reservations.iter().map(Reservation::get_address).collect()
}
