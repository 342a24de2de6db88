//! Keeps each outcome until its requester has it. See `journal/decisions/durable-outcomes.md`.
//!
//! 1. The state write that settles a claim, a script or a resolution also adds its record to the `ledger`.
//! 2. A `requester` holds a kernel lock for each record that it awaits or reports, so no other reports it.
//! 3. Once the report has reached its reader, the record's ID is written to the file of `receipts`. That
//!    file is not synced, so a power loss can repeat a report.
//! 4. The next state write removes the records that have a receipt.

mod handover;
mod ledger;
mod receipts;
mod report;
mod requester;
mod running_calls;

use std::fmt;

use anabranch_history::CommitId;
use anabranch_protocol::ScriptOutcome;
use serde::{Deserialize, Serialize};

pub(crate) use self::handover::wait_for_earlier_sessions;
pub use self::receipts::Receipt;
pub(crate) use self::report::deliver_report;
pub use self::requester::Reservation;
pub(crate) use self::requester::{Requester, Ticket};
pub use self::running_calls::CallGuard;
pub(crate) use self::running_calls::RunningCalls;
use crate::{Error, ResultSet, WriteListing};

/// Identifies the outcome of a claim, a script or a resolution. A repeated report has the same ID.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize,
)]
pub struct OutcomeId(u64);

impl fmt::Display for OutcomeId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// The contents of a record. Append only.
#[derive(Serialize, Deserialize)]
pub(crate) enum Outcome {
    Resolution {
        conflict_count: usize,
        writes: WriteListing,
    },
    DroppedRows(Vec<String>),
    Claim {
        message: String,
        result: Result<Option<CommitId>, ClaimLoss>,
        result_set: Option<ResultSet>,
    },
    Script {
        message: String,
        outcome: ScriptOutcome,
    },
}

/// Which records an operation reports. Each scope includes the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ReportScope {
    /// Nobody reads the report.
    Nothing,
    /// Resolutions and dropped rows.
    Pull,
    /// Claims.
    Push,
    /// Scripts.
    Sync,
}

impl Outcome {
    /// Returns the smallest scope that includes this outcome.
    fn get_scope(&self) -> ReportScope {
        match self {
            Self::Resolution { .. } | Self::DroppedRows(_) => ReportScope::Pull,
            Self::Claim { .. } => ReportScope::Push,
            Self::Script { .. } => ReportScope::Sync,
        }
    }
}

/// Why a claim was discarded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimLoss {
    /// Whether no row that it matched was taken, so that it can succeed after a pull.
    pub is_stale: bool,
    /// The description of the cause.
    pub reason: String,
}

impl ClaimLoss {
    pub(crate) fn new(reason: impl Into<String>) -> Self {
        Self { is_stale: false, reason: reason.into() }
    }

    pub(crate) fn from_error(error: &Error) -> Self {
        match error {
            Error::ClaimStale(reason) => Self { is_stale: true, reason: reason.clone() },
            Error::ClaimLost(reason) => Self::new(reason),
            error => Self::new(error.to_string()),
        }
    }
}

/// A claim whose outcome the call that made it has not delivered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SettledClaim {
    /// The ID that the claim's error named.
    pub id: OutcomeId,
    /// The message of its commit.
    pub message: String,
    /// The acknowledged commit, unless the claim matched no row, or else why it was discarded.
    pub result: Result<Option<CommitId>, ClaimLoss>,
    /// The last result of an acknowledged claim, if it has one of at most 64 KiB.
    pub result_set: Option<ResultSet>,
}
