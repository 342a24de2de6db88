//! Requests for the leader to run scripts.
//!
//! A clone has two slots for requests, and records each durably before it sends it. The record is
//! replaced by those of its outcomes together with the pull of its commits. One that stays is *in doubt*: `sync` sends it again,
//! and the remote answers with the outcomes that it has kept. The scripts that the threads of one
//! handle submit meanwhile share the next request.

mod queue;
mod record;

use anabranch_history::CommitId;
use anabranch_sql::{Script, ScriptOutput};
use anabranch_table::{ChainHash, SchemaVersion};

pub(crate) use self::queue::ScriptQueue;
pub use self::record::SettledScript;
pub(crate) use self::record::{RecordedRequest, lock_settlements, lock_slot};
use crate::{Reservation, SyncReport};

/// The schema and the branch that a script is written for.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct ScriptTarget {
    pub version: (SchemaVersion, ChainHash),
    pub branch_name: Option<String>,
    /// Whether the clone also pulls after a script that succeeds without a change.
    pub requires_pull: bool,
}

/// The number of requests that a clone can make at a time. The remote keeps a record for each slot.
const SLOT_COUNT: usize = 2;

/// The contents of one request.
pub(crate) struct ScriptBatch {
    pub slot: usize,
    pub target: ScriptTarget,
    /// Each with its commit message.
    pub scripts: Vec<(Script, String)>,
    /// The outcome of each script.
    pub reservations: Vec<Reservation>,
}

/// A script that the remote has run, and whose commit the clone has pulled.
pub(crate) struct FinishedScript {
    pub output: ScriptOutput,
    pub commit: Option<CommitId>,
    pub report: SyncReport,
}
