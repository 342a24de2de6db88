//! The settings of a node.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anabranch_store::{FileSystem, OsFileSystem};
use anabranch_transport::ClientTls;
use openraft::SnapshotPolicy;

use crate::ConsensusError;

const MIN_REPLY_TIMEOUT: Duration = Duration::from_millis(500);

/// The settings of a node.
#[derive(Clone)]
pub struct Config {
    /// Distinguishes this cluster from every other, including one restored from its backup.
    pub cluster_id: String,
    /// The `HOST:PORT` at which the other nodes reach this one. It names the node's position in the
    /// cluster, which outlives a node ID.
    pub address: String,
    /// The addresses of the first voters, the same on each of them. A node without a log contacts
    /// them to join, so at least one must still belong to a member.
    pub initial_voters: Vec<String>,
    /// The node keeps its log in the subdirectory `raft`.
    pub data_directory: PathBuf,
    /// The secret that all nodes of the cluster share.
    pub node_credential: String,
    /// The certificate authorities of the other nodes. Required unless all are on loopback.
    pub tls: Option<ClientTls>,
    /// The marker that permits this node to create the cluster's first log entry. The node removes
    /// it after use.
    pub bootstrap_path: PathBuf,
    /// A file that proves at restart that the log was not rolled back, so that the node resumes
    /// without hearing from other voters. It costs one unsynced write for each sync of the log.
    pub witness: Option<WitnessLocation>,
    /// The file system of every path above.
    pub file_system: Arc<dyn FileSystem>,
    /// The timeouts, which should be the same on every node.
    pub timeouts: Timeouts,
    /// The number of applied entries after which the node creates a checkpoint.
    pub checkpoint_entry_count: u64,
    /// The total length of applied payloads after which the node creates a checkpoint. The log is
    /// held in memory back to the checkpoint before the last.
    pub checkpoint_bytes: u64,
    /// Bounds the payloads that a slow follower keeps in memory. It refuses entries while it has more
    /// than this committed after its checkpoint. The leader keeps at most this much for it before the
    /// checkpoint before the last, and then sends it a checkpoint.
    pub max_backlog_bytes: usize,
    /// The preallocated length of a log segment.
    pub segment_length: u64,
}

/// The path of a witness, which must never be restored together with the data directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WitnessLocation {
    /// The witness is valid only during the boot that wrote it.
    Volatile(PathBuf),
    /// The witness is also valid after a clean shutdown and a reboot.
    Persistent(PathBuf),
}

impl WitnessLocation {
    /// Returns the path of the file.
    pub fn get_path(&self) -> &Path {
        let (Self::Volatile(path) | Self::Persistent(path)) = self;
        path
    }
}

/// The timeouts of failure detection. They affect availability, never safety.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeouts {
    /// The time between the leader's heartbeats.
    pub heartbeat_interval: Duration,
    /// The lower bound of the random delay before a follower campaigns.
    pub election_timeout_min: Duration,
    /// The upper bound of that delay. It is also the time for which a follower refuses to vote
    /// after hearing from the leader, and the random delay starts only when that time has passed.
    pub election_timeout_max: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(50),
            election_timeout_min: Duration::from_millis(200),
            election_timeout_max: Duration::from_millis(350),
        }
    }
}

impl Timeouts {
    /// Returns the shortest silence of a leader after which a follower campaigns.
    pub(crate) fn get_leader_timeout(&self) -> Duration {
        self.election_timeout_max + self.election_timeout_min
    }

    /// Returns the silence after which a connection is replaced. It exceeds a whole election.
    pub(crate) fn get_silence_timeout(&self) -> Duration {
        3 * self.election_timeout_max
    }

    /// Returns the time within which a healthy node answers a request from memory.
    pub(crate) fn get_reply_timeout(&self) -> Duration {
        self.election_timeout_max.max(MIN_REPLY_TIMEOUT)
    }
}

impl Config {
    /// Returns the default settings for the given node.
    pub fn new(
        cluster_id: String,
        address: String,
        initial_voters: Vec<String>,
        data_directory: impl Into<PathBuf>,
        node_credential: String,
    ) -> Self {
        let data_directory = data_directory.into();
        Self {
            cluster_id,
            address,
            initial_voters,
            bootstrap_path: data_directory.join("bootstrap"),
            data_directory,
            node_credential,
            tls: None,
            witness: None,
            file_system: Arc::new(OsFileSystem),
            timeouts: Timeouts::default(),
            checkpoint_entry_count: 10_000,
            checkpoint_bytes: 32 << 20,
            max_backlog_bytes: 256 << 20,
            segment_length: 8 << 20,
        }
    }

    pub(crate) fn validate(&self) -> Result<(), ConsensusError> {
        let distinct_count = self.initial_voters.iter().collect::<BTreeSet<_>>().len();
        let is_inside_data =
            |witness: &WitnessLocation| witness.get_path().starts_with(&self.data_directory);
        let problem = if self.cluster_id.is_empty() || self.cluster_id.contains('\n') {
            "cluster_id must be one non-empty line"
        } else if self.node_credential.is_empty() {
            "node_credential must not be empty"
        } else if distinct_count == 0 || distinct_count != self.initial_voters.len() {
            "initial_voters must be a non-empty list of distinct addresses"
        } else if self.witness.as_ref().is_some_and(is_inside_data) {
            "the witness must be outside data_directory"
        } else if self.checkpoint_entry_count == 0 || self.checkpoint_bytes == 0 {
            "checkpoint_entry_count and checkpoint_bytes must be positive"
        } else {
            return Ok(());
        };
        Err(ConsensusError::InvalidArgument(problem.into()))
    }

    pub(crate) fn to_raft_config(&self) -> Result<openraft::Config, ConsensusError> {
        let to_milliseconds = |duration: Duration| duration.as_millis() as u64;
        let config = openraft::Config {
            cluster_name: self.cluster_id.clone(),
            heartbeat_interval: to_milliseconds(self.timeouts.heartbeat_interval),
            election_timeout_min: to_milliseconds(self.timeouts.election_timeout_min),
            election_timeout_max: to_milliseconds(self.timeouts.election_timeout_max),
            enable_pre_vote: Some(true),
            // A leader that can send but not receive must fall silent, or no follower campaigns.
            quorum_loss_probe_interval: Some(to_milliseconds(self.timeouts.get_silence_timeout())),
            // This campaign would skip the pre-vote and depose a successor.
            enable_leader_restore: Some(false),
            // The safety of a rolled-back follower comes from `recovery`, not from this setting.
            allow_log_reversion: Some(true),
            // Otherwise a slow `apply` blocks the task that sends heartbeats.
            enable_unbounded_state_machine_buffer: Some(true),
            broadcast_submitted_on_append: Some(true),
            max_payload_entries: 4096,
            backoff: Some("10ms 20ms ...200ms".into()),
            // `Session::compact_log` triggers both, because it also counts bytes.
            snapshot_policy: SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: u32::MAX.into(),
            ..openraft::Config::default()
        };
        config.validate().map_err(|error| ConsensusError::InvalidArgument(error.to_string()))
    }
}
