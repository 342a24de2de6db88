//! The state that the statements of one transaction share.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{SystemTime, UNIX_EPOCH};

use anabranch_table::{HiddenKeyGenerator, RowId, Snapshot, TableId};
use anabranch_tree::NodeStore;

use crate::dml::SequenceLog;
use crate::numbered_tables::NumberingQueries;
use crate::{NumberedTables, OperationLog, ReadLog, ReadSet, SqlError};

/// The rows that a transaction has written with the values that they had at its start. No difference
/// of snapshots shows those writes.
#[derive(Clone)]
pub struct UnchangedRows {
    /// The rows at the start of the transaction.
    pub start: Snapshot,
    /// In the order of their writes. The list is incomplete if it is longer than [`Self::MAX_COUNT`].
    pub rows: Vec<RowId>,
}

impl UnchangedRows {
    /// The number of rows above which no more are listed.
    pub const MAX_COUNT: usize = 1_000_000;
}

/// What the forks of a transaction have read.
#[derive(Default)]
pub(crate) struct ForkReads {
    /// The reads of the statements that have ended, until the transaction takes them.
    pub(crate) finished: ReadSet,
    /// For each running statement, all that it can read. It may have returned some rows already.
    pub(crate) running: Vec<Arc<ReadSet>>,
}

/// A snapshot and the writes made to it. A statement changes it entirely or not at all, and a clone
/// of it is a savepoint.
#[derive(Clone)]
pub struct Transaction {
    /// The rows, with the writes so far.
    pub snapshot: Snapshot,
    /// What the transaction had read of each row that its DML statements matched.
    pub reads: ReadLog,
    /// The rows at the start of `reads`, or a later state that still has all of their keys. A statement
    /// sets it when it adds the first operation.
    pub(crate) log_start: Option<Snapshot>,
    /// Everything that its statements have read, even those that failed. A caller may set `None`,
    /// which saves the recording, if the transaction is no claim and no write follows a read.
    pub read_set: Option<ReadSet>,
    /// What the last statement read. It is recorded only if the caller sets `Some`.
    pub last_reads: Option<ReadSet>,
    /// The operations of the last statement that has edited rows, from the rows before it.
    pub last_operations: Option<OperationLog>,
    /// A rollback that restores `reads` must restore this too, because it has the marks that `reads` still lacks.
    pub sequences: SequenceLog,
    pub(crate) numbering: NumberingQueries,
    start_time: i64,
    /// The source of the keys of rows in tables without a primary key.
    pub hidden_keys: HiddenKeyGenerator,
    /// Whether a large statement, even one that failed, has written chunks to the store.
    pub has_stored_chunks: bool,
    /// Whether `snapshot` has the rows of local tables. That of a revision lacks them.
    pub has_local_rows: bool,
    /// The tables of a revision whose rows depend on an irreproducible migration. No statement may read them.
    pub unknown_tables: BTreeSet<TableId>,
    /// What the earlier transactions have read that one commit will share with this one.
    pub uncommitted_reads: Option<Arc<dyn AsRef<ReadLog> + Send + Sync>>,
    /// Recorded only if the caller sets `Some`, and there is a `read_set`.
    pub unchanged_rows: Option<UnchangedRows>,
    fork_reads: Arc<Mutex<ForkReads>>,
    /// Whether the reads of its statements go to `fork_reads`.
    pub(crate) is_recording_fork: bool,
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
            log_start: None,
            read_set: Some(ReadSet::default()),
            last_reads: None,
            last_operations: None,
            sequences: SequenceLog::default(),
            numbering: NumberingQueries::default(),
            start_time,
            hidden_keys,
            has_stored_chunks: false,
            has_local_rows: true,
            unknown_tables: BTreeSet::new(),
            uncommitted_reads: None,
            unchanged_rows: None,
            fork_reads: Arc::default(),
            is_recording_fork: false,
        }
    }

    /// Makes the queries of this transaction count for the inserts of all others that have `tables`.
    pub fn with_numbered_tables(mut self, tables: Arc<dyn NumberedTables>) -> Self {
        self.numbering.shared = Some(tables);
        self
    }

    /// Continues with the rows `snapshot`, to which the edits that `reads` describes have turned `start`.
    pub fn replace_rows(&mut self, start: Snapshot, snapshot: Snapshot, reads: ReadLog) {
        (self.log_start, self.snapshot, self.reads) = (Some(start), snapshot, reads);
    }

    /// Makes `snapshot` the rows. `reads` describes the edits that lead to it from the present ones.
    pub fn apply_edits(
        &mut self,
        nodes: &NodeStore,
        snapshot: Snapshot,
        reads: &ReadLog,
    ) -> Result<(), SqlError> {
        if self.reads.operations.is_empty() && !reads.operations.is_empty() {
            self.log_start = Some(self.snapshot.clone());
        }
        let start = self.log_start.as_ref().unwrap_or(&self.snapshot);
        self.has_stored_chunks |=
            self.reads.append_log(nodes, reads, [start, &self.snapshot, &snapshot])?;
        (self.snapshot, self.last_operations) = (snapshot, Some(reads.operations.clone()));
        Ok(())
    }

    /// Returns a transaction for queries on the current rows, which may run on another thread. What it
    /// reads counts as read by this one.
    pub fn fork(&self) -> Self {
        Self {
            fork_reads: Arc::clone(&self.fork_reads),
            is_recording_fork: self.is_recording_fork || self.read_set.is_some(),
            read_set: None,
            numbering: self.numbering.clone(),
            has_local_rows: self.has_local_rows,
            unknown_tables: self.unknown_tables.clone(),
            ..Self::with_start_time(self.snapshot.clone(), self.start_time, &[])
        }
    }

    /// Adds what the forks have read so far to [`Self::read_set`]. Each DML statement starts with this.
    pub fn collect_fork_reads(&mut self) {
        let Some(read_set) = &mut self.read_set else { return };
        let mut forks = self.fork_reads.lock().unwrap_or_else(PoisonError::into_inner);
        read_set.merge(std::mem::take(&mut forks.finished));
        forks.running.iter().for_each(|reads| read_set.merge(ReadSet::clone(reads)));
    }

    pub(crate) fn lock_fork_reads(&self) -> MutexGuard<'_, ForkReads> {
        self.fork_reads.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the logs of the statements since the last commit.
    pub(crate) fn list_read_logs(&self) -> impl Iterator<Item = &ReadLog> {
        let earlier = self.uncommitted_reads.iter().map(|reads| (**reads).as_ref());
        earlier.chain([&self.reads])
    }

    /// Returns the value of `now()`, in microseconds since the Unix epoch.
    pub fn get_start_time(&self) -> i64 {
        self.start_time
    }
}
