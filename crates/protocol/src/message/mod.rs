//! The requests of clients and the replies of nodes.
//!
//! A request is one [`Request`] record. Its response is a `Result<Reply, Failure>` whose reply
//! type is named in the variant's comment. Fields and variants are positional: append only. Every
//! request is safe to repeat.

mod administration;
mod entries;
mod sync;

use anabranch_base::{ErrorCode, Record};
use anabranch_history::{EntryReference, Parent};
use anabranch_migrate::MigrationFile;
use anabranch_store::{ChunkHash, PackedChunks};
use anabranch_table::{ChainHash, SchemaVersion};
use serde::{Deserialize, Serialize};

pub use self::administration::*;
pub use self::entries::EntryBlock;
pub use self::sync::*;
use crate::TokenHash;

/// The largest request that a node reads, in bytes.
pub const MAX_REQUEST_LENGTH: usize = 96 << 20;
/// The largest uncompressed batch of chunks in either direction, in bytes.
pub const MAX_CHUNK_BATCH_LENGTH: usize = 96 << 20;
/// The most chunk hashes in one request.
pub const MAX_HASH_COUNT: usize = 16_384;

/// A call from a client to a node.
#[derive(Clone, Debug, Serialize, Deserialize, strum::EnumCount, strum::IntoStaticStr)]
#[allow(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Request {
    /// Pushes, pulls, or both. Replies with a [`SyncReply`].
    Sync(BranchPath, Box<SyncRequest>),
    /// Replies with [`EntryBlock`]s for a non-empty prefix of the entries `first..=last`.
    GetEntries { path: BranchPath, first: u64, last: u64 },
    /// Persists the branch at `version`, or at its newest, together with the live versions from
    /// `oldest_version` on. Replies with a [`BranchLease`].
    GetBranch {
        path: BranchPath,
        version: Option<SchemaVersion>,
        oldest_version: Option<SchemaVersion>,
    },
    /// Renews `lease` and replies with [`PackedChunks`] for a non-empty prefix of `hashes`.
    GetChunks { hashes: Vec<ChunkHash>, lease: Option<LeaseId> },
    /// Replies with the `hashes` that the leader lacks.
    FindMissingChunks { hashes: Vec<ChunkHash> },
    /// Stores `chunks` on the leader, for a later push or restore. Replies with `()`.
    PutChunks { chunks: PackedChunks },
    /// Replies with the [`Migrations`] above version `after`.
    GetMigrations { path: BranchPath, after: SchemaVersion },
    /// Invalidates the pushes of `clone` up to `push_epoch`. Replies with a [`Settlement`].
    SettleCommits { path: BranchPath, clone: CloneId, push_epoch: u64, commits: Vec<Parent> },
    /// Starts to build the version that `migration` creates, whose chain hash is `chain_hash`, and
    /// to switch to it if `should_switch`. Replies with `()`.
    StartUpgrade {
        path: BranchPath,
        migration: MigrationFile,
        chain_hash: ChainHash,
        should_switch: bool,
    },
    /// Waits briefly for the upgrade to `chain_hash` to end. Replies with an [`UpgradeState`].
    PollUpgrade { path: BranchPath, chain_hash: ChainHash },
    /// Discards the staged version, if there is one. Replies with `()`.
    CancelUpgrade { path: BranchPath },
    /// Retires `version` and all older ones. Replies with `()`.
    RetireVersion { path: BranchPath, version: SchemaVersion, is_forced: bool },
    /// Creates `database` with `id` unless it exists. Replies with its [`DatabaseId`].
    CreateDatabase { database: String, id: DatabaseId },
    /// Deletes `database` if its ID is `id`. Replies with `()`.
    DeleteDatabase { database: String, id: DatabaseId },
    /// Creates a branch whose log is that of `source` up to `entry`. Replies with `()`.
    CreateBranch { path: BranchPath, source: String, entry: EntryReference },
    /// Deletes a branch if it exists. Replies with `()`.
    DeleteBranch { path: BranchPath },
    /// Replies with a [`DatabaseStatus`].
    GetDatabaseStatus { database: String },
    /// Replies with the [`CloneRecord`]s of the clones that have contacted `database`.
    ListClones { database: String },
    /// Makes `database` refuse or accept pushes. Replies with `()`.
    SetFrozen { database: String, is_frozen: bool },
    /// Persists all of `database` as one object. Replies with a [`BackupLease`].
    GetBackup { database: String },
    /// Creates `database` from the uploaded backup object `root`. Replies with `()`.
    RestoreDatabase { database: String, root: ChunkHash },
    /// Replies with a [`ClusterStatus`].
    GetClusterStatus,
    /// Replies with the [`NodeStatus`] of the contacted node, even if it has no quorum.
    GetNodeStatus,
    /// Adds the node at `address`, or changes whether it votes. Replies with `()`.
    AddNode { address: String, is_voter: bool },
    /// Removes the node at `address`. Replies with `()`.
    RemoveNode { address: String },
    /// Registers the token with `hash`. Replies with its [`TokenRecord`].
    CreateToken { hash: TokenHash, role: Role, name: String, lifetime_seconds: Option<u64> },
    /// Replies with all [`TokenRecord`]s.
    ListTokens,
    /// Revokes the token with `id` and closes its connections. Replies with `()`.
    RevokeToken { id: u64 },
}

impl Request {
    /// Returns the name of the variant.
    pub fn get_name(&self) -> &'static str {
        self.into()
    }

    /// Returns the weakest role that may make this request.
    pub fn get_required_role(&self) -> Role {
        match self {
            Self::Sync(_, request) if request.commits.is_empty() => Role::Read,
            Self::GetEntries { .. }
            | Self::GetBranch { .. }
            | Self::GetChunks { .. }
            | Self::GetMigrations { .. }
            | Self::PollUpgrade { .. }
            | Self::GetDatabaseStatus { .. }
            | Self::ListClones { .. }
            | Self::GetBackup { .. }
            | Self::GetClusterStatus
            | Self::GetNodeStatus => Role::Read,
            Self::Sync(..)
            | Self::FindMissingChunks { .. }
            | Self::PutChunks { .. }
            | Self::SettleCommits { .. }
            | Self::CreateBranch { .. }
            | Self::DeleteBranch { .. } => Role::Write,
            Self::StartUpgrade { .. }
            | Self::CancelUpgrade { .. }
            | Self::RetireVersion { .. }
            | Self::CreateDatabase { .. }
            | Self::DeleteDatabase { .. }
            | Self::SetFrozen { .. }
            | Self::RestoreDatabase { .. }
            | Self::AddNode { .. }
            | Self::RemoveNode { .. }
            | Self::CreateToken { .. }
            | Self::ListTokens
            | Self::RevokeToken { .. } => Role::Admin,
        }
    }
}

impl Record for Request {
    const NAME: &'static str = "request";
    const FORMAT_VERSION: u8 = 1;
}

/// Why a node did not produce a reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// The request had no effect, and another node or a later attempt would refuse it too.
    #[error("{message}")]
    Refused {
        /// The class of the error.
        code: ErrorCode,
        /// The description for the user.
        message: String,
    },
    /// The request had no effect because it needs the leader.
    #[error("the node is not the leader")]
    NotLeader {
        /// The leader, if the node knows one.
        leader_address: Option<String>,
    },
    /// The request had no effect. Another node or a later attempt may succeed.
    #[error("{0}")]
    Unavailable(String),
    /// The request had no effect because the node is at a limit. The client should not retry soon.
    #[error("the remote is overloaded: {0}")]
    Overloaded(String),
    /// The request may have taken effect, or still may.
    #[error("{0}")]
    OutcomeUnknown(String),
    /// The request had no effect because the leader lacks these chunks of the trees that it names.
    #[error("the leader lacks {} uploaded chunks", .0.len())]
    MissingChunks(Vec<ChunkHash>),
}

impl Failure {
    /// Returns the class of this failure.
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::Refused { code, .. } => *code,
            _ => ErrorCode::Unavailable,
        }
    }

    /// Returns a [`Failure::Refused`].
    pub fn refuse(code: ErrorCode, message: impl Into<String>) -> Self {
        Self::Refused { code, message: message.into() }
    }
}
