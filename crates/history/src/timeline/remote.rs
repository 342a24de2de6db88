//! Lookups into the write index of a remote, for a clone that does not hold the log.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Asks for the records of `subject` at `first_position` or later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineQuery {
    /// The start of the records' keys.
    pub subject: Bytes,
    /// The smallest position.
    pub first_position: u64,
}

/// The answer to a [`TimelineQuery`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineRecords {
    /// The position and the value of each record, oldest first.
    pub records: Vec<(u64, Bytes)>,
    /// If set, the records from this position on did not fit.
    pub next_position: Option<u64>,
}
