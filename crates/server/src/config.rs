//! The configuration file of one node. `docs/operations.md` describes each key.

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_store::IoResultExt;
use anabranch_transport::{ClientTls, ServerTls};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::error::{Result, ServerError};

/// What `cluster init` of release 0.1.0 wrote. It is inside the node's directory, so it is ignored.
const OBSOLETE_WITNESS_FILE: &str = "witness";
/// With less, the pages and batches of ordinary clients would not fit.
const MIN_REQUEST_MEMORY_MIB: usize = 128;
/// The transport counts its bytes in 32 bits.
const MAX_REQUEST_MEMORY_MIB: usize = 4095;
const MAX_ELECTION_TIMEOUT_MS: u64 = 60_000;

/// The settings of one node. In a file, relative paths start at the file's directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The same random value on all nodes of a cluster.
    pub cluster_id: String,
    /// The `HOST:PORT` at which clients and other nodes reach this node.
    pub address: String,
    /// The `HOST:PORT` to bind, if it differs from `address`.
    pub listen_address: Option<String>,
    /// The `HOST:PORT` of the HTTP endpoints `/health` and `/metrics`.
    pub monitoring_address: Option<String>,
    /// The addresses of the cluster's first voters, through which a new node finds the others.
    pub initial_voters: Vec<String>,
    /// The hash of the first admin token.
    pub initial_token_hash: String,
    /// The directory of the Raft log and the chunk store.
    pub data_directory: PathBuf,
    /// The file with the secret that authenticates calls between nodes.
    pub node_credential_file: PathBuf,
    /// The one-use marker that lets a first voter start with an empty disk.
    pub bootstrap_file: PathBuf,
    /// A file that is never rolled back together with `data_directory`. It lets a restarted voter
    /// prove its disk current while another voter is down. The default is in `/dev/shm`.
    pub witness_file: Option<PathBuf>,
    /// The file that holds the process ID and stays locked while the node runs.
    pub pid_file: Option<PathBuf>,
    /// `error`, `warn`, `info`, `debug` or `trace`. The default is `info`.
    pub log_level: Option<String>,
    /// The certificates, which every address but a loopback one requires.
    pub tls: Option<TlsFiles>,
    /// The bounds on memory and load.
    #[serde(default)]
    pub limits: Limits,
    /// The timeouts of failure detection, which should be the same on every node.
    #[serde(default, skip_serializing_if = "Timeouts::is_default")]
    pub timeouts: Timeouts,
}

/// The PEM files of a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The authority that signed the certificates of all nodes.
    pub ca_file: PathBuf,
    /// This node's certificate chain.
    pub certificate_file: PathBuf,
    /// This node's private key.
    pub key_file: PathBuf,
}

/// The bounds on a node's memory and load.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// The most client connections.
    pub max_connection_count: usize,
    /// The most pushes that wait for their status.
    pub max_pending_push_count: usize,
    /// The memory for processing large requests. It also bounds the requests and replies in transit.
    pub request_memory_mib: usize,
    /// The size of the cache of tree nodes.
    pub cache_mib: usize,
    /// The size of unwritten tree nodes at which a checkpoint starts.
    pub checkpoint_mib: u64,
    /// The number of Raft entries at which a checkpoint starts.
    pub checkpoint_entry_count: u64,
    /// The most commits that a pull always replays. A clone that lacks more may copy trees instead.
    pub tree_difference_commit_count: u64,
    /// The rate at which the store is read to find damage. A known fault raises it tenfold.
    pub scrub_chunks_per_second: NonZeroU32,
    /// The memory of one migration run.
    pub upgrade_memory_mib: usize,
    /// The threads of one migration run. The default is half of the cores.
    pub upgrade_thread_count: Option<usize>,
    /// The processor time of one task of a migration's query, before the allowance for its input.
    pub query_cpu_seconds: u64,
    /// The size of that task's results or temporary files, before the allowance for its input.
    pub query_output_mib: u64,
    /// How long the state that a lazy clone reads is retained after its last use.
    pub root_retention_seconds: u64,
    /// The most commits that a read replays or undoes to rebuild such a state.
    pub root_rebuild_commit_count: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_connection_count: 16_384,
            max_pending_push_count: 8192,
            request_memory_mib: 1024,
            cache_mib: 1024,
            checkpoint_mib: 256,
            checkpoint_entry_count: 8000,
            tree_difference_commit_count: 50_000,
            scrub_chunks_per_second: const { NonZeroU32::new(200).unwrap() },
            upgrade_memory_mib: 1024,
            upgrade_thread_count: None,
            query_cpu_seconds: 30,
            query_output_mib: 1024,
            root_retention_seconds: 3600,
            root_rebuild_commit_count: 50_000,
        }
    }
}

impl Limits {
    /// Returns `request_memory_mib` in bytes.
    pub(crate) fn get_request_memory(&self) -> usize {
        self.request_memory_mib.clamp(MIN_REQUEST_MEMORY_MIB, MAX_REQUEST_MEMORY_MIB) << 20
    }
}

/// The timeouts of failure detection. They affect availability, never safety.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timeouts {
    /// The time between the leader's heartbeats.
    pub heartbeat_interval_ms: u64,
    /// The lower bound of the random delay before a follower campaigns.
    pub election_timeout_min_ms: u64,
    /// The upper bound of that delay, which starts when the leader has been silent for this long.
    pub election_timeout_max_ms: u64,
}

impl Default for Timeouts {
    fn default() -> Self {
        let defaults = anabranch_consensus::Timeouts::default();
        Self {
            heartbeat_interval_ms: defaults.heartbeat_interval.as_millis() as u64,
            election_timeout_min_ms: defaults.election_timeout_min.as_millis() as u64,
            election_timeout_max_ms: defaults.election_timeout_max.as_millis() as u64,
        }
    }
}

impl Timeouts {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }

    fn to_consensus_timeouts(self) -> Result<anabranch_consensus::Timeouts> {
        let (heartbeat, min, max) = (
            self.heartbeat_interval_ms,
            self.election_timeout_min_ms,
            self.election_timeout_max_ms,
        );
        if !(0 < heartbeat && heartbeat < min && min < max && max <= MAX_ELECTION_TIMEOUT_MS) {
            let message = format!(
                "timeouts must satisfy 0 < heartbeat_interval_ms ({heartbeat}) < \
                 election_timeout_min_ms ({min}) < election_timeout_max_ms ({max}) <= \
                 {MAX_ELECTION_TIMEOUT_MS}"
            );
            return Err(ServerError::refuse(ErrorCode::InvalidInput, message));
        }
        Ok(anabranch_consensus::Timeouts {
            heartbeat_interval: Duration::from_millis(heartbeat),
            election_timeout_min: Duration::from_millis(min),
            election_timeout_max: Duration::from_millis(max),
        })
    }
}

impl Config {
    /// Reads the file at `path` and makes its paths absolute.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = read_toml(path)?;
        let directory = std::path::absolute(path).with_path("resolve", path)?.with_file_name("");
        config.witness_file.take_if(|path| path.as_os_str() == OBSOLETE_WITNESS_FILE);
        let tls_paths = config
            .tls
            .iter_mut()
            .flat_map(|tls| [&mut tls.ca_file, &mut tls.certificate_file, &mut tls.key_file]);
        [&mut config.data_directory, &mut config.node_credential_file, &mut config.bootstrap_file]
            .into_iter()
            .chain(&mut config.witness_file)
            .chain(&mut config.pid_file)
            .chain(tls_paths)
            .for_each(|path| *path = directory.join(&path));
        Ok(config)
    }

    pub(crate) fn load_server_tls(&self) -> Result<Option<ServerTls>> {
        let Some(tls) = &self.tls else { return Ok(None) };
        let (chain, key) = (read_text(&tls.certificate_file)?, read_text(&tls.key_file)?);
        Ok(Some(ServerTls::from_pem(chain.as_bytes(), key.as_bytes())?))
    }

    /// Returns the settings of the consensus layer, without a witness.
    pub(crate) fn load_consensus_config(&self) -> Result<anabranch_consensus::Config> {
        let credential = read_text(&self.node_credential_file)?.trim().to_owned();
        if credential.is_empty() {
            let message = format!("{} is empty", self.node_credential_file.display());
            return Err(ServerError::refuse(ErrorCode::InvalidInput, message));
        }
        let mut config = anabranch_consensus::Config::new(
            self.cluster_id.clone(),
            self.address.clone(),
            self.initial_voters.clone(),
            &self.data_directory,
            credential,
        );
        if let Some(tls) = &self.tls {
            config.tls = Some(ClientTls::from_pem(read_text(&tls.ca_file)?.as_bytes())?);
        }
        config.bootstrap_path = self.bootstrap_file.clone();
        config.checkpoint_entry_count = self.limits.checkpoint_entry_count;
        config.timeouts = self.timeouts.to_consensus_timeouts()?;
        Ok(config)
    }
}

pub(crate) fn read_text(path: &Path) -> Result<String> {
    Ok(std::fs::read_to_string(path).with_path("read", path)?)
}

pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    toml::from_str(&read_text(path)?).map_err(|error| {
        let message = format!("{} is invalid: {error}", path.display());
        ServerError::refuse(ErrorCode::InvalidInput, message)
    })
}
