//! `cluster up` and `cluster down`: the nodes of a cluster as detached processes on this host.

use std::fs::File;
use std::net::Ipv4Addr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anabranch_base::{BackgroundRole, ErrorCode, spawn_background_process};
use anabranch_protocol::NodeRole;
use anabranch_store::{FileSystem, IoResultExt, OsFileSystem};
use rustix::process::{Pid, Signal, kill_process};

use super::initialize::require_unused;
use super::ports::Reservation;
use super::{
    CLUSTER_FILE, ClusterReport, InitOptions, NodeReport, get_cluster_status, get_node_directory,
    initialize_cluster, read_cluster,
};
use crate::error::{Result, ServerError};

const DEFAULT_NODE_COUNT: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const START_TIMEOUT: Duration = Duration::from_secs(120);
/// How long `cluster up` waits for nodes that are catching up while the others already serve.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a node has to exit after each signal.
const STOP_TIMEOUT: Duration = Duration::from_secs(15);

/// The arguments of [`start_cluster`]. An existing cluster keeps its nodes and ports.
#[derive(Clone, Debug, Default)]
pub struct UpOptions {
    /// The number of voters. The default is 3.
    pub node_count: Option<usize>,
    /// The port of the first node; the others follow it. The default is free ports.
    pub base_port: Option<u16>,
}

/// Creates the cluster in `directory` if there is none, starts each node that is not running as
/// `CURRENT_EXE server --config FILE`, and returns when the cluster serves.
pub fn start_cluster(directory: &Path, options: &UpOptions) -> Result<ClusterReport> {
    OsFileSystem.create_directory_all(directory).with_path("create", directory)?;
    let lock = File::open(directory).and_then(|file| file.lock().map(|()| file));
    let _lock = lock.with_path("lock", directory)?;
    // The reservations last until the nodes listen.
    let reservations;
    if !directory.join(CLUSTER_FILE).exists() {
        // After an interrupted first run, the new addresses would become further nodes of that cluster.
        require_unused(&get_node_directory(directory, 0))?;
        reservations = reserve_addresses(options)?;
        let addresses = reservations.iter().map(Reservation::get_address).collect();
        initialize_cluster(directory, &InitOptions { addresses, ..InitOptions::default() })?;
    }
    let mut children = Vec::new();
    for node in read_cluster(directory)?.nodes.into_iter().filter(|node| node.pid.is_none()) {
        children.push((spawn_node(&node)?, node));
    }
    let start_time = Instant::now();
    loop {
        for (child, node) in &mut children {
            check_running(child, node)?;
        }
        let report = get_cluster_status(directory)?;
        let is_ready = |node: &NodeReport| {
            let is_started = children.iter().any(|(_, started)| started.address == node.address);
            node.is_serving || !is_started || start_time.elapsed() > CATCH_UP_TIMEOUT
        };
        let has_leader =
            report.nodes.iter().any(|node| node.role == NodeRole::Leader && node.is_serving);
        if has_leader && report.nodes.iter().all(is_ready) {
            return Ok(report);
        }
        if start_time.elapsed() > START_TIMEOUT {
            return Err(ServerError::create_unavailable(format!(
                "the cluster has no leader after {START_TIMEOUT:?}; see {}/node*/node.log",
                directory.display()
            )));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Stops the running nodes of the cluster in `directory`. Its data stays.
pub fn stop_cluster(directory: &Path) -> Result<ClusterReport> {
    let mut report = read_cluster(directory)?;
    // A paused process handles SIGTERM only after SIGCONT.
    for signals in [&[Signal::TERM, Signal::CONT][..], &[Signal::KILL]] {
        for pid in report.nodes.iter().filter_map(|node| Pid::from_raw(node.pid? as i32)) {
            // A process that has exited meanwhile is not an error; one that remains is, below.
            signals.iter().for_each(|&signal| _ = kill_process(pid, signal));
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        while Instant::now() < deadline {
            report = read_cluster(directory)?;
            if report.nodes.iter().all(|node| node.pid.is_none()) {
                return Ok(report);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
    let pids: Vec<_> = report.nodes.iter().filter_map(|node| node.pid).collect();
    Err(ServerError::create_unavailable(format!("processes {pids:?} did not exit")))
}

fn reserve_addresses(options: &UpOptions) -> Result<Vec<Reservation>> {
    let node_count = options.node_count.unwrap_or(DEFAULT_NODE_COUNT);
    let Some(base_port) = options.base_port else {
        return Reservation::acquire_any(Ipv4Addr::LOCALHOST, node_count);
    };
    let ports = (0..node_count).map(|index| usize::from(base_port) + index);
    ports.map(|port| Reservation::acquire(format!("127.0.0.1:{port}"))).collect()
}

fn get_log_path(node: &NodeReport) -> PathBuf {
    node.config_file.with_file_name("node.log")
}

fn spawn_node(node: &NodeReport) -> Result<Child> {
    let log_path = get_log_path(node);
    let log = File::options().create(true).append(true).mode(0o600).open(&log_path);
    let executable = std::env::current_exe().with_path("find", Path::new("this executable"))?;
    let mut command = Command::new(&executable);
    command.args(["server", "--config"]).arg(&node.config_file).env_remove("ANABRANCH_TOKEN");
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log.with_path("open", &log_path)?);
    command.current_dir("/");
    Ok(spawn_background_process(command, BackgroundRole::Server).with_path("run", &executable)?)
}

fn check_running(child: &mut Child, node: &NodeReport) -> Result<()> {
    let Ok(Some(status)) = child.try_wait() else { return Ok(()) };
    let log_path = get_log_path(node);
    let log = std::fs::read_to_string(&log_path).unwrap_or_default();
    let message = format!(
        "node {} ended with {status}; the last line of {} is: {}",
        node.address,
        log_path.display(),
        log.lines().last().unwrap_or_default()
    );
    Err(ServerError::refuse(ErrorCode::Io, message))
}
