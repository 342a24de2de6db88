//! Requests for the leader to run scripts.
//!
//! A clone makes one request at a time, and records it durably before it sends it. The record is
//! removed together with the pull of its commits. One that stays is *in doubt*: `sync` sends it again,
//! and the remote answers with the outcomes that it has kept. The scripts that the threads of one
//! handle submit meanwhile share the next request.

mod queue;
mod record;

use anabranch_history::CommitId;
use anabranch_sql::{Script, ScriptOutput};
use anabranch_table::{ChainHash, SchemaVersion};

pub(crate) use self::queue::ScriptQueue;
pub use self::record::SettledScript;
pub(crate) use self::record::{RecordedRequest, lock_requests, lock_settlements};
use crate::SyncReport;

/// The schema and the branch that a script is written for.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct ScriptTarget {
    pub version: (SchemaVersion, ChainHash),
    pub branch_name: Option<String>,
}

/// Scripts with their commit messages.
pub(crate) type ScriptList = Vec<(Script, String)>;

/// A script that the remote has run, and whose commit the clone has pulled.
pub(crate) struct FinishedScript {
    pub output: ScriptOutput,
    pub commit: Option<CommitId>,
    pub report: SyncReport,
}
