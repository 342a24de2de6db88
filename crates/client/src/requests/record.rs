//! The record of a request, and what a sync reports of one that was in doubt.

use std::collections::BTreeMap;

use anabranch_base::{DecodeError, ErrorCode, Record, decode};
use anabranch_history::CommitId;
use anabranch_protocol::{ScriptOutcome, ScriptRequest};
use anabranch_sql::{ResultSet, SqlError};
use anabranch_store::Lock;
use anabranch_tree::{LayeredTree, VisitTrees};
use serde::{Deserialize, Serialize};

use crate::outcomes::{Outcome, Ticket};
use crate::storage::{CloneStorage, Update};
use crate::{Error, OutcomeId, Result};

/// Locks of the clone's own store. The first two give the requests of a slot, and settlements, their turns.
const REQUEST_LOCK: &str = "request";
const SETTLEMENT_LOCK: &str = "settlement";
/// Held by the process that has recorded the request of a slot. It is taken and tested under the clone's lock.
const RUNNING_LOCK: &str = "running-request";

/// Waits for the right to make a request in `slot`.
pub(crate) fn lock_slot(storage: &CloneStorage, slot: usize) -> Result<Lock> {
    wait_for_lock(storage, &format!("{REQUEST_LOCK}-{slot}"))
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

/// A request whose outcome the clone has not recorded.
#[derive(Serialize, Deserialize)]
pub(crate) struct RecordedRequest {
    pub remote_name: String,
    pub branch_name: String,
    pub request: ScriptRequest,
    /// One for each script.
    pub tickets: Vec<Ticket>,
}

/// The recorded requests by slot.
#[derive(Default, Serialize, Deserialize)]
struct RecordedRequests(BTreeMap<usize, RecordedRequest>);

impl Record for RecordedRequests {
    const NAME: &'static str = "requests for scripts";
    const FORMAT_VERSION: u8 = 2;

    fn decode_older_version(_: u8, body: &[u8]) -> Result<Self, DecodeError> {
        let requests: BTreeMap<usize, (String, String, ScriptRequest)> = decode(Self::NAME, body)?;
        let add_tickets =
            |(slot, (remote_name, branch_name, request)): (_, (_, _, ScriptRequest))| {
                let create_ticket = |index| Ticket::from_older_record(request.id.nonce, index);
                let tickets = (0..request.scripts.len()).map(create_ticket).collect();
                (slot, RecordedRequest { remote_name, branch_name, request, tickets })
            };
        Ok(Self(requests.into_iter().map(add_tickets).collect()))
    }
}

impl VisitTrees for RecordedRequests {
    fn visit_trees(&self, _visit: &mut dyn FnMut(&LayeredTree)) {}
}

impl Update {
    /// Marks the request that is about to be recorded in `slot` as running, until the result is dropped.
    pub(crate) fn mark_request_running(&self, slot: usize) -> Result<Lock> {
        wait_for_lock(&self.storage, &format!("{RUNNING_LOCK}-{slot}"))
    }

    fn read_requests(&self) -> Result<RecordedRequests> {
        let object =
            self.state.delivery.request_in_doubt.map(|it| self.stores.get_nodes().get_object(&it));
        Ok(object.transpose()?.unwrap_or_default())
    }

    /// Replaces the request of `slot`, without saving that.
    pub(crate) fn set_request(
        &mut self,
        slot: usize,
        request: Option<RecordedRequest>,
    ) -> Result<()> {
        let mut requests = self.read_requests()?;
        requests.0.remove(&slot);
        requests.0.extend(request.map(|request| (slot, request)));
        let put_object = || self.stores.get_nodes().put_object(&requests, &[]);
        self.state.delivery.request_in_doubt =
            (!requests.0.is_empty()).then(put_object).transpose()?;
        Ok(())
    }

    /// Replaces the request of `slot` by the `outcomes` of its scripts, without saving that.
    pub(crate) fn record_script_outcomes(
        &mut self,
        slot: usize,
        outcomes: Vec<ScriptOutcome>,
    ) -> Result<()> {
        let Some(record) = self.read_requests()?.0.remove(&slot) else { return Ok(()) };
        let scripts = record.request.scripts.into_iter().zip(outcomes);
        let outcomes = scripts.map(|((_, message), outcome)| Outcome::Script { message, outcome });
        self.record_outcomes(record.tickets.into_iter().zip(outcomes))?;
        self.set_request(slot, None)
    }

    /// Returns the recorded requests that are not running, by slot.
    pub(crate) fn list_requests_in_doubt(&self) -> Result<Vec<(usize, RecordedRequest)>> {
        let mut requests = Vec::new();
        for (slot, request) in self.read_requests()?.0 {
            let lock = self.stores.get_own_store().try_lock(&format!("{RUNNING_LOCK}-{slot}"))?;
            requests.extend(lock.map(|_| (slot, request)));
        }
        Ok(requests)
    }

    /// Returns the ticket of each recorded script, and whether its request is running.
    pub(crate) fn list_script_tickets(&self) -> Result<Vec<(Ticket, bool)>> {
        let (in_doubt, mut tickets) = (self.list_requests_in_doubt()?, Vec::new());
        for (slot, request) in self.read_requests()?.0 {
            let is_running = in_doubt.iter().all(|(other, _)| *other != slot);
            tickets.extend(request.tickets.into_iter().map(|ticket| (ticket, is_running)));
        }
        Ok(tickets)
    }

    pub(crate) fn require_no_request_in_doubt(&self) -> Result<()> {
        if self.list_requests_in_doubt()?.is_empty() {
            return Ok(());
        }
        Err(Error::refuse_with_hint(
            ErrorCode::Usage,
            "cannot run a script on the remote while the outcome of an earlier one is unknown",
            "run `anabranch sync`, which prints that outcome",
        ))
    }
}

/// A script for the remote whose outcome the call that ran it has not delivered.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SettledScript {
    /// The ID that the script's error named.
    pub id: OutcomeId,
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
    pub(crate) fn new(id: OutcomeId, message: String, outcome: ScriptOutcome) -> Self {
        match outcome.map_err(SqlError::from) {
            Ok((output, commit)) => {
                let (results, changed_row_count) = (output.results, output.changed_row_count);
                Self { id, message, results, changed_row_count, commit, error: None }
            }
            Err(error) => Self {
                id,
                message,
                error: Some((error.get_code(), error.to_string())),
                ..Self::default()
            },
        }
    }
}
