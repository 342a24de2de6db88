//! A local cluster whose nodes are child processes, so that each can be failed separately.

use std::fs::{self, File};
use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::driver::{Progress, RunDirectories};
use crate::faults::shim::{ShimControl, build_shim};
use crate::ports::{PortReservation, reserve_ports};
use crate::process::Process;
use crate::product::{BULK_TIMEOUT, Product, convert_path};
use crate::rekey::usage::Usage;
use crate::sandboxes::link::DelayedLink;
use crate::time::{MILLISECOND, SECOND, get_time, retry_until, sleep_until};

const ELECTION_TIMEOUT: u64 = 60 * SECOND;
const POLL_INTERVAL: u64 = 50 * MILLISECOND;

#[derive(Deserialize)]
struct Description {
    url: String,
    token: String,
    ca_file: Option<PathBuf>,
    nodes: Vec<NodeDescription>,
}

#[derive(Deserialize)]
pub struct NodeDescription {
    pub address: SocketAddr,
    pub data_directory: PathBuf,
    config_file: PathBuf,
    /// Absent in the output of release 0.1.0.
    witness_file: Option<PathBuf>,
}

impl NodeDescription {
    /// Returns the directory with the node's configuration and its data directory.
    pub fn get_directory(&self) -> &Path {
        self.config_file.parent().expect("the path of a file has a parent")
    }
}

pub struct Node {
    pub description: NodeDescription,
    /// The binary and the environment of the node's next start.
    pub product: Product,
    /// Whether each start finds no witness, as after a reboot.
    pub loses_witness: bool,
    pub log_path: PathBuf,
    process: Option<Process>,
}

impl Node {
    pub fn is_running(&mut self) -> bool {
        self.process.as_mut().is_some_and(Process::is_running)
    }

    pub fn is_paused(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.get_directory().is_paused())
    }

    /// Starts the node unless it is running.
    pub fn start_process(&mut self) -> Result<()> {
        if !self.is_running() {
            if self.loses_witness {
                self.remove_witness();
            }
            let log = File::options().create(true).append(true).open(&self.log_path)?;
            let config_file = convert_path(&self.description.config_file)?;
            let mut command = self.product.create_command(&["server", "--config", config_file]);
            self.process = Some(Process::spawn(command.stdout(log.try_clone()?).stderr(log))?);
        }
        Ok(())
    }

    /// Returns the sum of the samples of the metric `name`.
    pub fn read_metric(&self, name: &str) -> Result<f64> {
        let log = fs::read_to_string(&self.log_path)?;
        let (_, rest) = log.rsplit_once("monitoring_address").context("no monitoring address")?;
        let address = rest.split('"').find_map(|it| it.parse::<SocketAddr>().ok());
        let mut stream = TcpStream::connect(address.context("invalid monitoring address")?)?;
        stream.write_all(b"GET /metrics HTTP/1.1\r\n\r\n")?;
        let (response, prefix) = (std::io::read_to_string(stream)?, format!("anabranch_{name}"));
        let samples =
            response.lines().filter(|line| line.split(['{', ' ']).next() == Some(&prefix));
        samples.map(|line| Ok(line.rsplit(' ').next().unwrap_or_default().parse::<f64>()?)).sum()
    }

    fn remove_witness(&self) {
        self.description.witness_file.iter().for_each(|path| _ = fs::remove_file(path));
    }

    /// Sends SIGKILL and waits for the process to end.
    pub fn kill_process(&mut self) {
        self.process = None;
    }

    pub fn send_signal(&mut self, signal: Signal) {
        if let Some(process) = &mut self.process {
            process.send_signal(signal);
        }
    }
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub database_url: String,
    /// The admin token.
    pub token: String,
    pub ca_file: Option<PathBuf>,
    /// The binary with the admin token.
    pub client: Product,
    pub directory: PathBuf,
    port_reservations: Vec<PortReservation>,
}

impl Cluster {
    /// Configures `node_count` nodes without starting them.
    pub fn create(
        product: &Product,
        directories: &RunDirectories,
        node_count: usize,
        uses_tls: bool,
    ) -> Result<Self> {
        let reservation = reserve_ports(node_count)?;
        let cluster = Self::create_at(product, directories, &reservation.addresses, uses_tls)?;
        Ok(Self { port_reservations: vec![reservation], ..cluster })
    }

    /// Configures one more node. No node may have started.
    pub fn add_node(self, product: &Product, directories: &RunDirectories) -> Result<Self> {
        // In the directory of an existing cluster, `cluster init` adds nodes.
        let mut cluster = Self::create(product, directories, 1, self.ca_file.is_some())?;
        cluster.port_reservations.extend(self.port_reservations);
        Ok(cluster)
    }

    fn create_at(
        product: &Product,
        directories: &RunDirectories,
        addresses: &[String],
        uses_tls: bool,
    ) -> Result<Self> {
        let (directory, addresses) = (directories.work.path().join("cluster"), addresses.join(","));
        let mut arguments =
            vec!["cluster", "init", "--data", convert_path(&directory)?, "--addresses", &addresses];
        arguments.extend(uses_tls.then_some("--tls"));
        let description: Description = product.query_json(&arguments, BULK_TIMEOUT)?;
        let create_node = |(index, description)| Node {
            description,
            product: product.clone(),
            loses_witness: false,
            log_path: directories.output.join(format!("node-{index}.log")),
            process: None,
        };
        Ok(Self {
            nodes: description.nodes.into_iter().enumerate().map(create_node).collect(),
            database_url: format!("{}/tracker", description.url),
            token: description.token.clone(),
            ca_file: description.ca_file.clone(),
            client: product
                .with_variables([("ANABRANCH_TOKEN", description.token.into())])
                .with_variables(description.ca_file.map(|path| ("ANABRANCH_CA_FILE", path.into()))),
            directory,
            port_reservations: Vec::new(),
        })
    }

    /// Replaces the existing setting `key` in each node's configuration, or removes it.
    pub fn replace_setting(&self, key: &str, value: u64) -> Result<()> {
        let prefix = format!("\n{key} = ");
        for node in &self.nodes {
            let path = &node.description.config_file;
            let config = fs::read_to_string(path)?;
            let parts = config.split_once(&prefix);
            let (before, rest) =
                parts.with_context(|| format!("{} lacks {key}", path.display()))?;
            let after = rest.split_once('\n').unwrap_or_default().1;
            fs::write(path, format!("{before}{prefix}{value}\n{after}"))?;
        }
        Ok(())
    }

    /// Makes the peak resident memory of each node its current one.
    pub fn reset_peak_memory(&self) -> Result<()> {
        let mut processes = self.nodes.iter().flat_map(|node| &node.process);
        Ok(processes.try_for_each(|it| it.get_directory().reset_peak_memory())?)
    }

    /// Returns the largest peak resident memory of a node.
    pub fn read_peak_mib(&self) -> u64 {
        self.list_usage().iter().map(|usage| usage.peak_resident_mib).max().unwrap_or(0)
    }

    /// Returns the resources of each node's process, which are zero for a stopped node.
    pub fn list_usage(&self) -> Vec<Usage> {
        let read_usage = |node: &Node| {
            let mut usage = Usage::default();
            node.process.iter().for_each(|process| usage.sample_process(process));
            usage
        };
        self.nodes.iter().map(read_usage).collect()
    }

    /// Starts the nodes that are not running.
    pub fn start_nodes(&mut self) -> Result<()> {
        self.nodes.iter_mut().try_for_each(Node::start_process)
    }

    /// Starts a new cluster with TLS, and waits until every node votes.
    pub fn start(
        product: &Product,
        directories: &RunDirectories,
        node_count: usize,
    ) -> Result<Self> {
        Self::create(product, directories, node_count, true)?.start_voters()
    }

    /// Like [`Self::start`], on `addresses` or else on three free ones.
    pub fn start_with_tls(
        product: &Product,
        directories: &RunDirectories,
        addresses: &[String],
    ) -> Result<Self> {
        if addresses.is_empty() {
            return Self::start(product, directories, 3);
        }
        Self::create_at(product, directories, addresses, true)?.start_voters()
    }

    /// Starts nodes that their peers and their clients reach only through the returned link.
    pub fn start_distant(
        product: &Product,
        directories: &RunDirectories,
        node_count: usize,
        round_trip_ms: u64,
    ) -> Result<(Self, DelayedLink)> {
        let (mut cluster, path) =
            (Self::create(product, directories, node_count, true)?, directories.work.path());
        let addresses = Vec::from_iter(cluster.nodes.iter().map(|node| node.description.address));
        let link = DelayedLink::start(&addresses, Duration::from_millis(round_trip_ms))?;
        let control = ShimControl::create(path.join("shim-control"))?;
        let variables = control.list_variables(&build_shim(path)?, &link.port_map);
        for product in
            cluster.nodes.iter_mut().map(|node| &mut node.product).chain([&mut cluster.client])
        {
            *product = product.with_variables(variables.clone());
        }
        Ok((cluster.start_voters()?, link))
    }

    fn start_voters(mut self) -> Result<Self> {
        self.start_nodes()?;
        self.wait_for_voters(ELECTION_TIMEOUT)?;
        Ok(self)
    }

    /// Returns the CPU time that each node's process has consumed, or 0 where it is unknown.
    pub fn list_cpu_seconds(&self) -> Vec<f64> {
        let read_cpu_seconds =
            |node: &Node| node.process.as_ref()?.get_directory().read_cpu_seconds();
        self.nodes.iter().map(|node| read_cpu_seconds(node).unwrap_or_default()).collect()
    }

    fn list_roles(&self) -> Result<Vec<String>> {
        let arguments = ["cluster", "status", "--data", convert_path(&self.directory)?];
        let status: Value = self.client.query_json(&arguments, 5 * SECOND)?;
        let nodes = status["nodes"].as_array().context("`cluster status` lists no nodes")?;
        Ok(nodes.iter().map(|node| node["role"].as_str().unwrap_or_default().to_owned()).collect())
    }

    /// Returns the index of a node that reports itself as the leader.
    pub fn find_leader(&self) -> Result<usize> {
        self.list_roles()?.iter().position(|role| role == "leader").context("no node is the leader")
    }

    /// Waits until one node leads and all others follow.
    pub fn wait_for_voters(&self, timeout: u64) -> Result<()> {
        retry_until(get_time() + timeout, POLL_INTERVAL, || {
            let roles = self.list_roles()?;
            let count_nodes = |expected| roles.iter().filter(|role| *role == expected).count();
            let is_healthy =
                count_nodes("leader") == 1 && count_nodes("follower") + 1 == roles.len();
            ensure!(is_healthy, "the nodes have the roles {roles:?}");
            Ok(())
        })
    }

    /// Waits until every node votes, has scrubbed its store since it started, and lacks nothing.
    pub fn wait_until_healed(&self, timeout: u64) -> Result<()> {
        let intact = json!({
            "is_scrub_pending": false, "unrepairable_chunk_count": 0, "suspended_databases": {},
        });
        retry_until(get_time() + timeout, POLL_INTERVAL, || {
            self.wait_for_voters(0)?;
            for node in &self.nodes {
                let log = fs::read_to_string(&node.log_path)?;
                let has_scrubbed = log.rfind("scrubbed the store") > log.rfind("\"started\"");
                ensure!(has_scrubbed, "{} shows no scrub", node.log_path.display());
            }
            let arguments = ["remote", "status", "--url", &self.database_url];
            let status: Value = self.client.query_json(&arguments, 5 * SECOND)?;
            for node in status["nodes"].as_array().context("`remote status` lists no nodes")? {
                ensure!(node["is_serving"] == true && node["damage"] == intact, "unhealed: {node}");
            }
            Ok(())
        })
    }

    pub fn wait_for_leader(&self) -> Result<usize> {
        retry_until(get_time() + ELECTION_TIMEOUT, POLL_INTERVAL, || self.find_leader())
    }

    /// Kills the leader and starts it again after `downtime`.
    pub fn restart_leader(&mut self, downtime: u64, progress: Progress) -> Result<()> {
        self.restart_node(self.wait_for_leader()?, downtime, progress)
    }

    /// Like [`Self::restart_leader`], for a caller that knows the leader.
    pub fn restart_node(
        &mut self,
        old_leader: usize,
        downtime: u64,
        progress: Progress,
    ) -> Result<()> {
        self.nodes[old_leader].kill_process();
        let restart_time = get_time() + downtime;
        progress.print_message(format_args!("Killed the leader, node {old_leader}, with SIGKILL"));
        let new_leader = self.wait_for_leader()?;
        progress.print_message(format_args!("Node {new_leader} is the new leader"));
        sleep_until(restart_time)?;
        progress.print_message(format_args!("Restarting node {old_leader}"));
        self.start_nodes()
    }
}
