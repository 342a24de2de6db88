//! The requests of clients and the replies of nodes.
//!
//! A request is one [`Request`] record. Its response is a `Result<Reply, Failure>` whose reply
//! type is named in the variant's comment. Fields and variants are positional: append only. Every
//! request is safe to repeat.

mod administration;
mod change;
mod entries;
mod feed;
mod lazy;
mod scope;
mod script;
mod sync;

use std::time::Duration;

use anabranch_base::{ErrorCode, Record};
use anabranch_history::{EntryReference, Parent, TimelineQuery};
use anabranch_store::{ChunkHash, PackedChunks};
use anabranch_table::{ChainHash, SchemaVersion};
use anabranch_tree::PathQuery;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::administration::*;
pub use self::change::{Change, ExpectedHistory, Fence};
pub use self::entries::EntryBlock;
pub use self::feed::*;
pub use self::lazy::*;
pub use self::scope::{Scope, TokenRestrictions};
pub use self::script::*;
pub use self::sync::*;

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
    /// Waits briefly for the upgrade to `chain_hash` to end. Replies with an [`UpgradeState`].
    /// `store_timeout` limits how long this leader delays the switch for stores that build the version.
    PollUpgrade { path: BranchPath, chain_hash: ChainHash, store_timeout: Option<Duration> },
    /// Replies with a [`DatabaseStatus`].
    GetDatabaseStatus { database: String },
    /// Replies with the [`CloneRecord`]s of the clones that have contacted `database`.
    ListClones { database: String },
    /// Persists all of `database` as one object. Replies with a [`BackupLease`].
    GetBackup { database: String },
    /// Replies with a [`ClusterStatus`].
    GetClusterStatus,
    /// Replies with the [`NodeStatus`] of the contacted node, even if it has no quorum.
    GetNodeStatus,
    /// Replies with all [`TokenRecord`]s.
    ListTokens,
    /// Replies with a new [`Fence`] for a change, which may delete the branch `deleted_branch`.
    GetFence { deleted_branch: Option<BranchPath> },
    /// Executes the change unless the fence is superseded.
    Change(Fence, Change),
    /// Passes the encoded `request` to the leader if that is at `leader_address`, and responds with the
    /// leader's response. `follows_failure` says that the same call has just failed to reach the leader.
    Relay { leader_address: String, request: Bytes, follows_failure: bool },
    /// Replies with a [`Root`] of the branch, which must continue `history`.
    GetRoot { path: BranchPath, history: ExpectedHistory, request: RootRequest },
    /// Replies with [`PackedChunks`] for `queries`, whose subtrees belong to some of `roots`. The
    /// first chunk is the subtree of the first query.
    GetPaths { database: String, roots: Vec<RootId>, queries: Vec<PathQuery> },
    /// Replies with the [`anabranch_history::TimelineRecords`] up to `entry`, for a non-empty prefix
    /// of `queries`. The reply is `None` if no branch of the database has the entry.
    ScanTimeline { path: BranchPath, entry: EntryReference, queries: Vec<TimelineQuery> },
    /// Replies with a [`FeedPage`].
    ReadFeed(BranchPath, Box<FeedRequest>),
    /// Replies with the [`Trace`] of `request`. Any branch of the database may have its entry.
    Trace { path: BranchPath, request: Box<TraceRequest> },
    /// Replies with the address and the [`NodeRole`] of each member, as far as the node knows them.
    ListMembers,
}

impl Request {
    /// Returns the name of the variant, or of its [`Change`].
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Change(_, change) => change.into(),
            request => request.into(),
        }
    }

    /// Returns the weakest role that may make this request.
    pub fn get_required_role(&self) -> Role {
        match self {
            Self::Sync(_, request) if !request.is_write() => Role::Read,
            Self::GetEntries { .. }
            | Self::GetBranch { .. }
            | Self::GetChunks { .. }
            | Self::GetMigrations { .. }
            | Self::PollUpgrade { store_timeout: None, .. }
            | Self::GetDatabaseStatus { .. }
            | Self::ListClones { .. }
            | Self::GetBackup { .. }
            | Self::GetClusterStatus
            | Self::GetNodeStatus
            | Self::GetFence { .. }
            | Self::GetRoot { .. }
            | Self::GetPaths { .. }
            | Self::ScanTimeline { .. }
            | Self::Trace { .. }
            | Self::ReadFeed(..)
            | Self::ListMembers
            | Self::Relay { .. } => Role::Read,
            Self::Sync(..)
            | Self::FindMissingChunks { .. }
            | Self::PutChunks { .. }
            | Self::SettleCommits { .. }
            | Self::PollUpgrade { .. }
            | Self::Change(
                _,
                Change::CreateBranch { .. }
                | Change::RecoverBranch { .. }
                | Change::DeleteBranch { .. },
            ) => Role::Write,
            Self::Change(..) | Self::ListTokens => Role::Admin,
        }
    }
}

impl Record for Request {
    const NAME: &'static str = "request";
    const FORMAT_VERSION: u8 = 1;
    const IS_MESSAGE: bool = true;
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
    /// No attempt with the request's fence has had an effect or will have one. A sender that still
    /// intends the change repeats it with this fence.
    #[error("a later change has superseded the request")]
    Superseded(Fence),
    /// The request had no effect because the node has a backlog. The client should repeat it there.
    #[error("the node is overloaded")]
    Busy {
        /// The time after which the node expects to have room.
        retry_delay: std::time::Duration,
    },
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
