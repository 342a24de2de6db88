//! The state that the statements of one transaction share.

use std::hash::{BuildHasher, RandomState};
use std::time::{SystemTime, UNIX_EPOCH};

use anabranch_table::{HiddenKeyGenerator, Snapshot};

use crate::{ReadLog, ReadSet};

/// A snapshot and the writes made to it. A statement changes it entirely or not at all, and a clone
/// of it is a savepoint.
#[derive(Clone)]
pub struct Transaction {
    /// The rows, with the writes so far.
    pub snapshot: Snapshot,
    /// What the transaction had read of each row that its DML statements matched.
    pub reads: ReadLog,
    /// Everything that its statements have read, even those that failed. A caller may set `None`,
    /// which saves the recording, if the transaction is no claim and no write follows a read.
    pub read_set: Option<ReadSet>,
    start_time: i64,
    /// The source of the keys of rows in tables without a primary key.
    pub hidden_keys: HiddenKeyGenerator,
    /// Whether a large statement, even one that failed, has written chunks to the store.
    pub has_stored_chunks: bool,
}

impl Transaction {
    /// Starts a transaction now. `clone_id` keeps its hidden keys apart from those of other clones.
    pub fn new(snapshot: Snapshot, clone_id: &[u8]) -> Self {
        let start_time = SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .map_or(0, |elapsed| elapsed.as_micros() as i64);
        let nonce = RandomState::new().hash_one(start_time);
        Self::with_start_time(snapshot, start_time, &[clone_id, &nonce.to_le_bytes()].concat())
    }

    /// Starts a reproducible transaction. No two may have the same `start_time` and `key_salt`.
    pub fn with_start_time(snapshot: Snapshot, start_time: i64, key_salt: &[u8]) -> Self {
        let hidden_keys = HiddenKeyGenerator::new(start_time, key_salt);
        Self {
            snapshot,
            reads: ReadLog::default(),
            read_set: Some(ReadSet::default()),
            start_time,
            hidden_keys,
            has_stored_chunks: false,
        }
    }

    /// Returns the value of `now()`, in microseconds since the Unix epoch.
    pub fn get_start_time(&self) -> i64 {
        self.start_time
    }
}
