//! The messages that move commits, entries and trees between a clone and the remote.

use std::collections::BTreeSet;

use anabranch_base::define_hash_type;
use anabranch_history::{
    Branch, ClaimGuard, Commit, CommitId, Conflict, EntryReference, PushPolicy, VersionInfo,
};
use anabranch_migrate::MigrationFile;
use anabranch_table::{ChainHash, SchemaVersion};
use serde::{Deserialize, Serialize};

use super::{EntryBlock, Root, RootRequest, ScriptRequest, ScriptStatus};

/// The branch that every database has.
pub const DEFAULT_BRANCH: &str = "main";

define_hash_type! {
    /// The random ID of a database. A restored backup keeps it; a recreated database does not.
    DatabaseId
}

define_hash_type! {
    /// The random ID of a clone.
    CloneId
}

/// The random ID of a branch, which tells it from an earlier one of its name. A restore and a recovery
/// keep it. The default branch has none, and neither have the branches of releases up to 0.2.0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchId(pub [u8; 8]);

/// Names chunks that one node keeps while a client downloads them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeaseId(pub u64);

/// Names one branch of one database.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BranchPath {
    /// The database's name.
    pub database: String,
    /// The branch's name.
    pub branch: String,
}

impl std::fmt::Display for BranchPath {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "branch {:?} of database {:?}", self.branch, self.database)
    }
}

/// The clone that makes a request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CloneIdentity {
    /// The clone's ID.
    pub id: CloneId,
    /// The name that `remote clones` shows.
    pub name: String,
    /// The clone's schema version.
    pub version: SchemaVersion,
    /// The hash of the clone's migration chain.
    pub chain_hash: ChainHash,
    /// Zero at first, and then the value of the last [`Settlement`] or [`PushStatus::Fenced`].
    pub push_epoch: u64,
    /// The versions below `version` at which the clone holds undelivered work.
    pub work_versions: BTreeSet<SchemaVersion>,
    /// A branch of the remote and an entry. `work_versions` is complete only if that branch has it.
    pub delivered_entry: Option<(String, EntryReference)>,
    /// The IDs that the clone had before `id`.
    pub ancestry: CloneAncestry,
    /// Whether the remote keeps no record of the clone.
    pub is_ephemeral: bool,
}

impl CloneIdentity {
    /// Returns the ID under which the remote keeps the clone's push epoch.
    pub fn get_fence_id(&self) -> CloneId {
        self.ancestry.fence_id.unwrap_or(self.id)
    }
}

/// The maximum length of [`CloneAncestry::former_ids`].
pub const MAX_FORMER_ID_COUNT: usize = 16;

/// Relates a clone to its earlier IDs. A clone cannot tell a reboot from a copy of its disk, so it
/// takes a new ID after either. This type is also part of a clone's stored state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CloneAncestry {
    /// Increases with each change of the clone's state.
    pub generation: u64,
    /// The most recent IDs that the clone may have been the only user of, newest first.
    pub former_ids: Vec<FormerId>,
    /// An earlier ID whose push epoch the clone continues.
    pub fence_id: Option<CloneId>,
}

/// An ID that a clone has replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerId {
    /// The replaced ID.
    pub id: CloneId,
    /// The clone's generation at the replacement. A later one under `id` belongs to another copy.
    pub last_generation: u64,
}

/// A push, a pull, or a push and then a pull.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SyncRequest {
    /// If set, a database with another ID is a history mismatch.
    pub database_id: Option<DatabaseId>,
    /// If set, a log without this entry is a history mismatch, and nothing is pushed.
    pub required_entry: Option<EntryReference>,
    /// The caller. A push needs it; a pull without it leaves no record in `remote clones`.
    pub clone: Option<CloneIdentity>,
    /// The commits to push, ancestors first. They are accepted or refused together.
    pub commits: Vec<Commit>,
    /// If set, the last commit is a claim, and the push is refused unless this guard holds.
    pub claim_guard: Option<ClaimGuard>,
    /// The entries to pull. They are sent whatever the status of the push.
    pub pull: Option<PullRequest>,
    /// The last [`SyncReply::receipt`] that the caller has, or nothing.
    pub receipt: Vec<u8>,
    /// The root that a lazy clone pulls. It is sent whatever the status of the push.
    pub root: Option<RootRequest>,
    /// Scripts for the leader to run, in place of `commits`.
    pub scripts: Option<Box<ScriptRequest>>,
    /// If set, the leader resolves the plain conflicts of `commits` instead of refusing them.
    pub policy: Option<Box<PushPolicy>>,
    /// The last commits of unanswered pushes, whose resolutions the reply is to have.
    pub unreported_commits: Vec<CommitId>,
}

impl SyncRequest {
    /// Returns whether the request has commits or scripts, and so needs the leader.
    pub fn is_write(&self) -> bool {
        !self.commits.is_empty() || self.scripts.is_some()
    }
}

/// Asks for the entries after one entry.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PullRequest {
    /// The caller's last entry. If the remote's log lacks it, the call fails with a history
    /// mismatch and nothing is pushed.
    pub after: EntryReference,
    /// If set, the entries stop before the one that creates the next version.
    pub max_version: Option<SchemaVersion>,
    /// If the pull has more entries than this, the reply has none of them. An overloaded node
    /// may also omit fewer.
    pub max_entry_count: Option<u64>,
    /// Whether the node may answer [`Pulled::is_tree_difference_cheaper`] in place of entries.
    pub accepts_tree_difference: bool,
    /// Whether to wait, for about a second at most, until the log is longer than `after`.
    pub should_wait: bool,
    /// How far the caller's store is with the staged version.
    pub build: Option<BuildReport>,
}

/// A store's progress with the staged version. The remote delays the switch while it advances.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuildReport {
    /// A random number that all reports of one fetch daemon share.
    pub builder_id: u64,
    /// The chain hash of the version.
    pub chain_hash: ChainHash,
    /// Changes whenever the build has advanced.
    pub progress_count: u64,
    /// Whether the store has the version, or has given up.
    pub is_finished: bool,
}

/// The answer to a [`SyncRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SyncReply {
    /// The database's ID.
    pub database_id: DatabaseId,
    /// The branch's ID.
    pub branch_id: Option<BranchId>,
    /// The status of the push, if the request had commits.
    pub push_status: Option<PushStatus>,
    /// If late commits were accepted, descriptions of the first rows that `ON DUPLICATE COLLAPSE`
    /// dropped during the push.
    pub dropped_rows: Vec<String>,
    /// The branch's last entry.
    pub tip: EntryReference,
    /// Element `n` describes version `n + 1`.
    pub chain: Vec<VersionInfo>,
    /// Versions below this one are retired.
    pub first_live_version: SchemaVersion,
    /// The versions whose migrations this release cannot reproduce. Their rows must be copied.
    pub irreproducible_versions: Vec<SchemaVersion>,
    /// The version and chain hash of the staged upgrade.
    pub staged: Option<(SchemaVersion, ChainHash)>,
    /// The answer to the pull, if the request had one.
    pub pulled: Option<Pulled>,
    /// Proves what the remote had committed. It stops a sole voter that is rolled back later.
    pub receipt: Vec<u8>,
    /// The answer to [`SyncRequest::root`], if the request had one, unless its version is retired.
    pub root: Option<Box<Root>>,
    /// The answer to [`SyncRequest::scripts`], if the request had any.
    pub script_status: Option<ScriptStatus>,
    /// The commits that a [`SyncRequest::policy`] has added, in this request or an earlier one, for the
    /// accepted commits of a request with a policy and for [`SyncRequest::unreported_commits`].
    pub resolutions: Vec<Commit>,
    /// With a root, the leader that the node knows. It saves a new clone's first push a second connection.
    #[serde(with = "leader_extension")]
    pub leader_address: Option<String>,
}

/// Encodes [`SyncReply::leader_address`] as an optional field after the end of the message, which is where
/// the reply of the build 7ea545e ends. The field is always written, and is empty for `None`.
mod leader_extension {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    const TAG: u32 = 2;

    pub(super) fn serialize<S: Serializer>(
        address: &Option<String>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        (TAG, address.as_deref().unwrap_or_default()).serialize(serializer)
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<String>, D::Error> {
        match <(u32, String)>::deserialize(deserializer) {
            Ok((TAG, address)) => Ok(Some(address).filter(|it| !it.is_empty())),
            Ok((tag, _)) => {
                Err(D::Error::custom(format!("the first field has tag {tag}, not {TAG}")))
            }
            // The message has ended. The address is only a hint, so a truncated one is ignored too.
            Err(_) => Ok(None),
        }
    }
}

/// What the remote did with a push.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PushStatus {
    /// All commits are durable on a quorum, in this entry or earlier ones.
    Accepted(EntryReference),
    /// Nothing was merged. The conflicts are against the log up to [`SyncReply::tip`] at most.
    Conflicted(Vec<Conflict>),
    /// Nothing was merged, because the clone's version or chain hash is not the branch's. Commits
    /// that an earlier push delivered remain accepted.
    VersionMismatch,
    /// Nothing was merged, because a commit writes to this retired version.
    RetiredVersion(SchemaVersion),
    /// Nothing was merged, because a commit writes to an input of this irreproducible migration.
    IrreproducibleMigration(SchemaVersion),
    /// Nothing was merged, because the clone's commits were settled after its `push_epoch`.
    Fenced {
        /// The value that a deliberate push must carry.
        push_epoch: u64,
    },
}

/// The first page of the entries that a [`PullRequest`] asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pulled {
    /// The entries directly after [`PullRequest::after`]; see [`EntryBlock::decode_entries`].
    pub blocks: Vec<EntryBlock>,
    /// The index at which the pull is complete. If `blocks` end earlier, `GetEntries` has the rest.
    pub last_index: u64,
    /// If set, `blocks` is empty because copying the trees of `GetBranch` costs less.
    pub is_tree_difference_cheaper: bool,
}

/// A branch value whose chunks one node keeps while they are downloaded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BranchLease {
    /// The database's ID.
    pub database_id: DatabaseId,
    /// The branch, holding the requested versions and no log: at the tip for the newest version, and directly
    /// before the next upgrade entry for an older one.
    pub branch: Branch,
    /// The remote branch's newest version.
    pub newest_version: SchemaVersion,
    /// The lease that keeps the chunks.
    pub lease: LeaseId,
}

/// The migrations of a branch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Migrations {
    /// Element `n` describes version `n + 1`.
    pub chain: Vec<VersionInfo>,
    /// Versions below this one are retired.
    pub first_live_version: SchemaVersion,
    /// The versions whose migrations this release cannot reproduce. Their rows must be copied.
    pub irreproducible_versions: Vec<SchemaVersion>,
    /// The published migrations above the requested version, in order.
    pub published: Vec<MigrationFile>,
    /// The migration that is staged for the next version.
    pub staged: Option<MigrationFile>,
}

/// The final outcome of commits that were in doubt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settlement {
    /// The commits that the branch has. No earlier attempt can deliver the others any more.
    pub accepted: Vec<CommitId>,
    /// The value of [`CloneIdentity::push_epoch`] for later pushes.
    pub push_epoch: u64,
}
