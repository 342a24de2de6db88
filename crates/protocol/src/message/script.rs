//! The messages for scripts that the leader runs.

use anabranch_history::{CommitId, EntryReference};
use anabranch_sql::{Script, ScriptFailure, ScriptOutput};
use anabranch_table::{ChainHash, SchemaVersion};
use serde::{Deserialize, Serialize};

use super::{BranchId, CloneId};

/// The most scripts in one request.
pub const MAX_SCRIPT_COUNT: usize = 256;
/// The longest commit message of a script, and the longest author, in bytes.
pub const MAX_SCRIPT_MESSAGE_LENGTH: usize = 64 << 10;

/// Identifies a [`ScriptRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestId {
    /// The ID that the clone had when it recorded the request. The remote keeps the outcomes of
    /// the last request of each.
    pub clone: CloneId,
    /// Greater than that of the clone's earlier requests, which can then no longer run.
    pub sequence: u64,
    /// Tells apart the requests of copies of a clone.
    pub nonce: u64,
}

/// Scripts that the leader runs in order, each as one transaction and at most once. This type is also
/// a part of a clone's stored state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScriptRequest {
    /// Equal in every attempt.
    pub id: RequestId,
    /// The last entry that the clone knew of when it recorded the request.
    pub last_entry: EntryReference,
    /// The ID of the branch then, if the clone knew it.
    pub branch_id: Option<BranchId>,
    /// Whether an earlier command may have sent the request.
    pub is_repeated: bool,
    /// The version that the branch must be at.
    pub version: SchemaVersion,
    /// The hash of the migration chain that the branch must have.
    pub chain_hash: ChainHash,
    /// The author of the commits.
    pub author: String,
    /// Each script with the message of its commit.
    pub scripts: Vec<(Script, String)>,
}

/// What a script has returned, and its commit if it changed a row. A failed one had no effect.
pub type ScriptOutcome = Result<(ScriptOutput, Option<CommitId>), ScriptFailure>;

/// What the remote did with a [`ScriptRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ScriptStatus {
    /// The outcome of each script, which is durable on a quorum. Every attempt gets the same.
    Finished(Vec<ScriptOutcome>),
    /// This attempt ran nothing, because the remote cannot tell whether an earlier one did.
    Forgotten {
        /// The smallest [`RequestId::sequence`] of a new request of the clone.
        next_sequence: u64,
    },
}
