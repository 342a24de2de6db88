//! The messages of upgrades, status reports, tokens and backups. Times are seconds since the Unix
//! epoch.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use anabranch_base::ErrorCode;
use anabranch_history::{EntryReference, VersionInfo};
use anabranch_migrate::RowFailure;
use anabranch_store::ChunkHash;
use anabranch_table::{ChainHash, RootHash, SchemaVersion};
use serde::{Deserialize, Serialize};

use super::{CloneId, DatabaseId, LeaseId};
use crate::RemoteError;

/// What a token may do. Each role includes the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Clone, pull, back up and read status.
    Read,
    /// Push, and create and delete branches.
    Write,
    /// Create databases, upgrade, and manage nodes and tokens.
    Admin,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
        })
    }
}

impl FromStr for Role {
    type Err = RemoteError;

    fn from_str(text: &str) -> Result<Self, RemoteError> {
        let mut roles = [Self::Read, Self::Write, Self::Admin].into_iter();
        roles.find(|role| role.to_string() == text).ok_or_else(|| {
            RemoteError::new(ErrorCode::Usage, format!("role {text:?} is not read, write or admin"))
        })
    }
}

/// What the remote knows about a token, apart from its hash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenRecord {
    /// The ID that log entries record.
    pub id: u64,
    /// The admin's label.
    pub name: String,
    /// What the token may do.
    pub role: Role,
    /// When it was created; absent for the cluster's first token.
    pub creation_time: Option<u64>,
    /// When it stops being valid.
    pub expiry_time: Option<u64>,
    /// Whether an admin revoked it.
    pub is_revoked: bool,
    /// What it may not do although its role allows it.
    pub restrictions: super::TokenRestrictions,
}

/// How far an upgrade has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum UpgradeState {
    /// The nodes are running the migration.
    Building(UpgradeProgress),
    /// A quorum holds the new version durably, and the switch has not been requested.
    Staged,
    /// The branch is at the new version, since the entry with this index.
    Switched {
        /// The index of the upgrade entry.
        entry_index: u64,
    },
    /// The migration fails on the branch's rows. The branch is unchanged.
    Failed(UpgradeFailure),
    /// The upgrade was cancelled or never started.
    Absent,
}

/// The progress of one node's migration run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpgradeProgress {
    /// What the node is doing.
    pub phase: String,
    /// The finished units of `phase`.
    pub done: u64,
    /// All units of `phase`.
    pub total: u64,
}

/// Why a migration cannot be applied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UpgradeFailure {
    /// The class of the error.
    pub code: ErrorCode,
    /// The description, which names the first rows.
    pub message: String,
    /// The rejected rows of the previous version, up to a limit.
    pub failures: Vec<RowFailure>,
}

/// An upgrade that has been started and has neither switched nor been cancelled.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UpgradeStatus {
    /// The version that it creates.
    pub version: SchemaVersion,
    /// The migration's name.
    pub name: String,
    /// The chain hash of `version`.
    pub chain_hash: ChainHash,
    /// How far it has come.
    pub state: UpgradeState,
}

/// The state of one branch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BranchStatus {
    /// The branch's name.
    pub name: String,
    /// Its ID.
    pub id: Option<super::BranchId>,
    /// Its last entry.
    pub tip: EntryReference,
    /// The number of users' commits in its log.
    pub commit_count: u64,
    /// The root hash of its newest version.
    pub root_hash: RootHash,
    /// Element `n` describes version `n + 1`.
    pub chain: Vec<VersionInfo>,
    /// Versions below this one are retired.
    pub first_live_version: SchemaVersion,
    /// The versions whose migrations this release cannot reproduce. Their rows must be copied.
    pub irreproducible_versions: Vec<SchemaVersion>,
    /// The indexes, in ascending order, of the entries after which the log may differ from an earlier
    /// one of this name: where the branch was created, restored, or resumed by `cluster recover`.
    pub resumption_indexes: Vec<u64>,
    /// Whether the log may have recovered commits whose lost ancestors no clone has recovered yet.
    pub has_lost_commits: bool,
    /// The pending or failed upgrade.
    pub upgrade: Option<UpgradeStatus>,
}

/// The state of one database.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DatabaseStatus {
    /// The database's name.
    pub name: String,
    /// Its ID.
    pub id: DatabaseId,
    /// Whether it refuses pushes.
    pub is_frozen: bool,
    /// Its branches, ordered by name.
    pub branches: Vec<BranchStatus>,
}

/// What the remote last heard from a clone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CloneRecord {
    /// The clone's ID.
    pub id: CloneId,
    /// Its name.
    pub name: String,
    /// The branch that it last synced.
    pub branch: String,
    /// Its schema version.
    pub version: SchemaVersion,
    /// When it last pushed or pulled.
    pub contact_time: u64,
    /// Its last refused push.
    pub last_refusal: Option<PushRefusal>,
    /// The older versions at which it holds undelivered work. They are unknown for a clone of release
    /// 0.1.0, and for one that has entries which the remote has lost.
    pub work_versions: Option<BTreeSet<SchemaVersion>>,
    /// The generation of its state, which orders its contacts.
    pub generation: u64,
}

/// A refused push.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PushRefusal {
    /// When it was refused.
    pub time: u64,
    /// Why it was refused.
    pub code: ErrorCode,
}

/// A node's part in the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    /// It orders pushes.
    Leader,
    /// It votes.
    Follower,
    /// It does not vote: a replica, or a node that is starting or catching up.
    Learner,
    /// It does not answer.
    Down,
}

impl fmt::Display for NodeRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Leader => "leader",
            Self::Follower => "follower",
            Self::Learner => "learner",
            Self::Down => "down",
        })
    }
}

/// One node's view of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node's `HOST:PORT`.
    pub address: String,
    /// Its part in the cluster.
    pub role: NodeRole,
    /// Whether it has caught up and answers reads.
    pub is_serving: bool,
    /// Its Raft term.
    pub term: u64,
    /// The index of the last Raft entry that it applied.
    pub applied_index: u64,
    /// Why it does not serve, while it recovers or cannot apply the next entry.
    pub recovery_reason: Option<String>,
    /// Set while it holds acknowledged writes that another node's history lacks.
    pub alarm: Option<String>,
    /// What it lacks.
    pub damage: NodeDamage,
}

/// The damage that a node could not repair from its peers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDamage {
    /// Whether the node has met damage whose extent it is still determining.
    pub is_scrub_pending: bool,
    /// The number of chunks that the node needs and no peer has.
    pub unrepairable_chunk_count: u64,
    /// The databases that the node cannot serve, each with its ID in hexadecimal.
    pub suspended_databases: std::collections::BTreeMap<String, String>,
}

impl NodeStatus {
    /// Returns the status of a node that does not answer.
    pub fn create_down(address: String) -> Self {
        Self {
            address,
            role: NodeRole::Down,
            is_serving: false,
            term: 0,
            applied_index: 0,
            recovery_reason: None,
            alarm: None,
            damage: NodeDamage::default(),
        }
    }
}

/// The state of a cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// Its members.
    pub nodes: Vec<NodeStatus>,
    /// Its databases, ordered by name.
    pub databases: Vec<DatabaseStatus>,
}

/// A consistent state of a database whose chunks one node keeps while they are downloaded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupLease {
    /// The object from which all of the database's chunks are reachable.
    pub root: ChunkHash,
    /// What the object holds.
    pub status: DatabaseStatus,
    /// The lease that keeps the chunks.
    pub lease: LeaseId,
}
