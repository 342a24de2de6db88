//! The `cluster` commands: the files of a new cluster, and its nodes as local processes.
//!
//! ```text
//! DIRECTORY/cluster.toml       the addresses; written last, so it marks a complete directory
//!           admin.token        the first token
//!           ca.pem, ca.key     the certificate authority, with TLS only
//!           node1/config.toml  with the node's credential, certificate and key beside it
//!           node1/data/        the only files that the node's state is in
//! ```

mod certificates;
mod initialize;
mod local;
pub(crate) mod ports;
mod recover;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anabranch_base::ErrorCode;
pub use anabranch_consensus::RecoveryReport;
use anabranch_protocol::{
    ClientOptions, Credentials, NodeRole, NodeStatus, RemoteClient, RemoteUrl,
};
use serde::{Deserialize, Serialize};

pub use self::initialize::{InitOptions, initialize_cluster};
pub use self::local::{UpOptions, start_cluster, stop_cluster};
pub use self::recover::recover_cluster;
use crate::Config;
use crate::config::{read_text, read_toml};
use crate::error::{Result, ServerError};
use crate::process::read_running_pid;
use crate::witness_file::get_witness_location;

const CLUSTER_FILE: &str = "cluster.toml";
const TOKEN_FILE: &str = "admin.token";
const CA_FILE: &str = "ca.pem";
const CONFIG_FILE: &str = "config.toml";

/// The JSON output of the `cluster` commands.
#[derive(Clone, Serialize)]
pub struct ClusterReport {
    /// The cluster's URL, without a database.
    pub url: String,
    /// The first admin token. `cluster init` leaves it empty if the directory no longer has it.
    pub token: String,
    /// The certificate that clients must trust, if the cluster uses TLS.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ca_file: Option<PathBuf>,
    /// The nodes, in the order of `url`.
    pub nodes: Vec<NodeReport>,
}

/// One node of a [`ClusterReport`].
#[derive(Clone, Debug, Serialize)]
pub struct NodeReport {
    /// The ID of its process, if that runs on this host.
    pub pid: Option<u32>,
    /// Its `HOST:PORT`.
    pub address: String,
    /// The directory of its state.
    pub data_directory: PathBuf,
    /// The argument of `server --config`.
    pub config_file: PathBuf,
    /// The file that proves its disk current.
    pub witness_file: PathBuf,
    /// Its part in the cluster. A paused node is down but has a `pid`.
    pub role: NodeRole,
    /// Whether it has caught up and answers reads.
    pub is_serving: bool,
    /// See [`NodeStatus::recovery_reason`].
    pub recovery_reason: Option<String>,
    /// See [`NodeStatus::alarm`].
    pub alarm: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct ClusterFile {
    addresses: Vec<String>,
}

impl ClusterReport {
    /// Returns the admin's credentials.
    pub fn load_credentials(&self) -> Result<Credentials> {
        let ca_certificate = self.ca_file.as_deref().map(read_text).transpose()?;
        Ok(Credentials { token: self.token.clone(), ca_certificate: ca_certificate.map(Vec::from) })
    }
}

/// Asks each node of the cluster in `directory` for its role.
pub fn get_cluster_status(directory: &Path) -> Result<ClusterReport> {
    let mut report = read_cluster(directory)?;
    let credentials = &report.load_credentials()?;
    let results: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (report.nodes.iter_mut())
            .map(|node| {
                scope.spawn(move || {
                    let status = fetch_node_status(&node.address, credentials)?;
                    (node.role, node.is_serving) = (status.role, status.is_serving);
                    (node.recovery_reason, node.alarm) = (status.recovery_reason, status.alarm);
                    Ok::<_, ServerError>(())
                })
            })
            .collect();
        let results = threads.into_iter().map(|thread| thread.join());
        results.map(|it| it.unwrap_or_else(|panic| std::panic::resume_unwind(panic))).collect()
    });
    // If another node answers, an error such as an expired certificate concerns only its own node.
    let has_answer = report.nodes.iter().any(|node| node.role != NodeRole::Down);
    for (node, result) in report.nodes.iter_mut().zip(results) {
        match result {
            Err(error) if has_answer => node.recovery_reason = Some(error.to_string()),
            result => result?,
        }
    }
    Ok(report)
}

fn fetch_node_status(address: &str, credentials: &Credentials) -> Result<NodeStatus> {
    let url = RemoteUrl::from_addresses(vec![address.to_owned()])?;
    let options = ClientOptions { retry_timeout: Duration::ZERO, ..ClientOptions::default() };
    let fetch_status = |credentials: &Credentials| {
        RemoteClient::new(url.clone(), credentials, options.clone())?.get_node_status()
    };
    // The first admin token may have been revoked.
    let result = fetch_status(credentials).or_else(|error| match Credentials::load(&url) {
        Ok(Credentials { token, .. }) if error.get_code() == ErrorCode::Unauthorized => {
            fetch_status(&Credentials { token, ..credentials.clone() })
        }
        _ => Err(error),
    });
    match result {
        Err(error) if error.get_code() == ErrorCode::Unavailable => {
            Ok(NodeStatus::create_down(address.to_owned()))
        }
        result => Ok(result?),
    }
}

/// Returns what the files in `directory` say, with every role as down.
fn read_cluster(directory: &Path) -> Result<ClusterReport> {
    read_cluster_files(directory, AbsentFiles::Fail)
}

/// What to do about a token or a node's directory that has moved to another host.
#[derive(Clone, Copy, PartialEq)]
enum AbsentFiles {
    Fail,
    Omit,
}

fn read_cluster_files(directory: &Path, absent_files: AbsentFiles) -> Result<ClusterReport> {
    let is_read = |path: &PathBuf| absent_files == AbsentFiles::Fail || path.exists();
    let directory = &make_absolute(directory)?;
    if !directory.join(CLUSTER_FILE).exists() {
        let message = format!("{} holds no cluster; run `cluster up`", directory.display());
        return Err(ServerError::refuse(ErrorCode::NotFound, message));
    }
    let ClusterFile { addresses } = read_toml(&directory.join(CLUSTER_FILE))?;
    let config_files =
        (0..addresses.len()).map(|index| get_node_directory(directory, index).join(CONFIG_FILE));
    let token = Some(directory.join(TOKEN_FILE)).filter(is_read).map(|path| read_text(&path));
    let read_node = |config_file: PathBuf| {
        let config = Config::load(&config_file)?;
        let witness_file = get_witness_location(&config).get_path().to_owned();
        let Config { address, data_directory, pid_file, .. } = config;
        let pid = pid_file.as_deref().and_then(read_running_pid);
        let role = NodeRole::Down;
        Ok(NodeReport {
            pid,
            address,
            data_directory,
            config_file,
            witness_file,
            role,
            is_serving: false,
            recovery_reason: None,
            alarm: None,
        })
    };
    Ok(ClusterReport {
        nodes: config_files.filter(is_read).map(read_node).collect::<Result<_>>()?,
        url: RemoteUrl::from_addresses(addresses)?.to_string(),
        token: token.transpose()?.unwrap_or_default().trim().to_owned(),
        ca_file: Some(directory.join(CA_FILE)).filter(|path| path.exists()),
    })
}

fn get_node_directory(directory: &Path, index: usize) -> PathBuf {
    directory.join(format!("node{}", index + 1))
}

fn make_absolute(path: &Path) -> Result<PathBuf> {
    Ok(anabranch_store::IoResultExt::with_path(std::path::absolute(path), "resolve", path)?)
}
