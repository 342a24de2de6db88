//! The requests other than pushes that change the remote, and their fences.
//!
//! An attempt can arrive long after its sender has repeated it or has stopped. Each attempt therefore
//! states how many changes its sender had seen. The leader executes it only if no later change has
//! the same subject, and executes at most one attempt of a call.

use anabranch_history::EntryReference;
use anabranch_migrate::MigrationFile;
use anabranch_store::ChunkHash;
use anabranch_table::{ChainHash, SchemaVersion};
use serde::{Deserialize, Serialize};

use super::{BranchPath, DatabaseId, Role};
use crate::TokenHash;

/// The state of the remote on which the sender of a [`Change`] has based it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// A random number that all attempts with this fence share.
    pub id: [u8; 16],
    /// The number of changes that the remote had recorded.
    pub change_count: u64,
    /// The last entry of the branch that the change deletes. `None` accepts any entry.
    pub deleted_tip: Option<EntryReference>,
}

/// The history that a clone expects the remote's branch to continue.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ExpectedHistory {
    /// If set, a database with another ID is a history mismatch.
    pub database_id: Option<DatabaseId>,
    /// If set, a log without this entry is a history mismatch.
    pub entry: Option<EntryReference>,
}

/// A change of the remote. It replies with `()` unless its comment names another type.
#[derive(Clone, Debug, Serialize, Deserialize, strum::EnumCount, strum::IntoStaticStr)]
#[allow(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Change {
    /// Starts to build the version that `migration` creates, whose chain hash is `chain_hash`, and
    /// to switch to it if `should_switch`. Nothing starts unless the branch continues `history`.
    StartUpgrade {
        path: BranchPath,
        history: ExpectedHistory,
        migration: MigrationFile,
        chain_hash: ChainHash,
        should_switch: bool,
    },
    /// Discards the staged version, if there is one.
    CancelUpgrade { path: BranchPath },
    /// Retires `version` and all older ones.
    RetireVersion { path: BranchPath, version: SchemaVersion, is_forced: bool },
    /// Creates `database` with `id` unless it exists. Replies with its [`DatabaseId`].
    CreateDatabase { database: String, id: DatabaseId },
    /// Deletes `database` if its ID is `id`.
    DeleteDatabase { database: String, id: DatabaseId },
    /// Creates a branch whose log is that of `source` up to `entry`.
    CreateBranch { path: BranchPath, source: String, entry: EntryReference, id: super::BranchId },
    /// Deletes a branch if it exists.
    DeleteBranch { path: BranchPath },
    /// Makes `database` refuse or accept pushes, upgrades and retirements.
    SetFrozen { database: String, is_frozen: bool },
    /// Creates `database` from the uploaded backup object `root`.
    RestoreDatabase { database: String, root: ChunkHash },
    /// Adds the node at `address`, or changes whether it votes.
    AddNode { address: String, is_voter: bool },
    /// Removes the node at `address`.
    RemoveNode { address: String },
    /// Registers the token with `hash`. Replies with its [`super::TokenRecord`].
    CreateToken {
        hash: TokenHash,
        role: Role,
        name: String,
        lifetime_seconds: Option<u64>,
        restrictions: super::TokenRestrictions,
    },
    /// Revokes the token with `id` and closes its connections.
    RevokeToken { id: u64 },
    /// Removes the records of the clones that have not contacted `database` for `inactive_for`.
    ForgetClones { database: String, inactive_for: std::time::Duration },
    /// Like `CreateBranch`, for the lost branch that had `id`. Its scripts may have run without a record.
    RecoverBranch { path: BranchPath, source: String, entry: EntryReference, id: super::BranchId },
    /// Like `CreateDatabase`, for the one with `id` that a forced recovery has lost. Has an empty reply.
    RecoverDatabase { database: String, id: DatabaseId },
}

impl Change {
    /// Returns the branch that this change deletes.
    pub fn get_deleted_branch(&self) -> Option<&BranchPath> {
        match self {
            Self::DeleteBranch { path } => Some(path),
            _ => None,
        }
    }
}
