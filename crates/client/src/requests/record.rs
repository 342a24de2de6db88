//! The record of a request, and what a sync reports of one that was in doubt.

use anabranch_base::{ErrorCode, Record};
use anabranch_history::CommitId;
use anabranch_protocol::{ScriptOutcome, ScriptRequest};
use anabranch_sql::{ResultSet, SqlError};
use anabranch_store::Lock;
use anabranch_tree::{LayeredTree, VisitTrees};
use serde::{Deserialize, Serialize};

use crate::storage::{CloneStorage, Update};
use crate::{Error, Result};

/// Locks of the clone's own store. The first two give requests and settlements their turns.
const REQUEST_LOCK: &str = "request";
const SETTLEMENT_LOCK: &str = "settlement";
/// Held by the process that has recorded the request. It is taken and tested under the clone's lock.
const RUNNING_LOCK: &str = "running-request";

/// Waits for the right to make a request.
pub(crate) fn lock_requests(storage: &CloneStorage) -> Result<Lock> {
    wait_for_lock(storage, REQUEST_LOCK)
}

/// Waits for the right to settle a request.
pub(crate) fn lock_settlements(storage: &CloneStorage) -> Result<Lock> {
    wait_for_lock(storage, SETTLEMENT_LOCK)
}

fn wait_for_lock(storage: &CloneStorage, name: &str) -> Result<Lock> {
    let timeout = storage.get_options().lock_timeout;
    storage.get_stores().get_own_store().lock_with_timeout(name, timeout)?.ok_or_else(|| {
        let message =
            format!("another process has waited for a script on the remote for {timeout:?}");
        Error::refuse(ErrorCode::Unavailable, message)
    })
}

/// A request whose outcome the clone has not reported.
#[derive(Serialize, Deserialize)]
pub(crate) struct RecordedRequest {
    pub remote_name: String,
    pub branch_name: String,
    pub request: ScriptRequest,
}

impl Record for RecordedRequest {
    const NAME: &'static str = "request for scripts";
    const FORMAT_VERSION: u8 = 1;
}

impl VisitTrees for RecordedRequest {
    fn visit_trees(&self, _visit: &mut dyn FnMut(&LayeredTree)) {}
}

impl Update {
    /// Marks the request that is about to be recorded as running, until the result is dropped.
    pub(crate) fn mark_request_running(&self) -> Result<Lock> {
        wait_for_lock(&self.storage, RUNNING_LOCK)
    }

    /// Returns the recorded request, unless it is still running.
    pub(crate) fn read_request_in_doubt(&self) -> Result<Option<RecordedRequest>> {
        let is_running = self.stores.get_own_store().try_lock(RUNNING_LOCK)?.is_none();
        let object = self.state.request_in_doubt.filter(|_| !is_running);
        Ok(object.map(|hash| self.stores.get_nodes().get_object(&hash)).transpose()?)
    }

    pub(crate) fn require_no_request(&self) -> Result<()> {
        match self.state.request_in_doubt {
            None => Ok(()),
            Some(_) => Err(Error::refuse_with_hint(
                ErrorCode::Usage,
                "cannot run a script on the remote while the outcome of an earlier one is unknown",
                "run `anabranch sync`, which prints that outcome",
            )),
        }
    }
}

/// A script for the remote that was in doubt.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SettledScript {
    /// The message of its commit.
    pub message: String,
    /// The result of each statement that has one.
    pub results: Vec<ResultSet>,
    /// The number of rows that it inserted, updated or deleted.
    pub changed_row_count: u64,
    /// Its commit, if it changed a row.
    pub commit: Option<CommitId>,
    /// The class and the message of its error. It had no effect then, unless the class is `InDoubt`.
    pub error: Option<(ErrorCode, String)>,
}

impl SettledScript {
    pub(crate) fn new(message: String, outcome: ScriptOutcome) -> Self {
        match outcome.map_err(SqlError::from) {
            Ok((output, commit)) => {
                let (results, changed_row_count) = (output.results, output.changed_row_count);
                Self { message, results, changed_row_count, commit, error: None }
            }
            Err(error) => Self {
                message,
                error: Some((error.get_code(), error.to_string())),
                ..Self::default()
            },
        }
    }
}
