//! The state that a connection shares with its virtual tables, functions and hooks.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anabranch_frontend::ColumnReads;
use anabranch_table::{Row, Snapshot, TableId};
use anabranch_tree::NodeStore;

use crate::{QueryLimits, ReadSet, RowSelection, SqlError, TableReads};

/// Which queries a connection accepts, and what its plans may depend on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mode {
    /// Any query, planned from the sizes of the trees.
    Interactive,
    /// Only functions of the stored rows, planned from the schema and the text alone.
    Deterministic,
}

/// The inputs of the running statement. They are dropped when it ends, so an idle connection keeps
/// no chunk store open.
#[derive(Default)]
pub(crate) struct Scope {
    /// Absent while a query is only analyzed, or reads only a bound row.
    pub(crate) data: Option<(NodeStore, Snapshot)>,
    pub(crate) source_rows: Option<Arc<RowSelection>>,
    pub(crate) limits: QueryLimits,
    /// The length of the longest row with which a metered recursion has started.
    pub(crate) exempt_row_bytes: u64,
    /// The result of `now()`, in microseconds since the Unix epoch.
    pub(crate) start_time: i64,
    /// The result of [`anabranch_frontend::CLOCK_FUNCTION`] from its first call on, in the same unit.
    pub(crate) clock_time: Option<i64>,
    /// What the statement has read so far, if it records that.
    pub(crate) read_set: Option<ReadSet>,
    /// The rows that external tables have revealed, even without a `read_set`. No analysis finds them.
    pub(crate) external_reads: ReadSet,
    /// If it records its reads, the columns that can affect its result.
    pub(crate) read_columns: ColumnReads,
}

#[derive(Default)]
pub(crate) struct State {
    pub(crate) scope: Scope,
    /// The number of different tables and views in the query that SQLite is planning.
    pub(crate) planned_table_count: usize,
    /// The bound row, and after it the excluded row of an upsert.
    pub(crate) bound_row: Row,
    /// The typed cause of the error that SQLite is about to return.
    pub(crate) error: Option<SqlError>,
}

/// A handle to the [`State`]. The lock is never held across a call into SQLite.
#[derive(Clone, Default)]
pub(crate) struct Context(Arc<Mutex<State>>);

impl Context {
    pub(crate) fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Passes the running statement's reads of `table` to `record`, if it records its reads.
    pub(crate) fn record_reads(&self, table: TableId, record: impl FnOnce(&mut TableReads)) {
        if let Some(read_set) = &mut self.lock().scope.read_set {
            record(read_set.tables.entry(table).or_default());
        }
    }

    /// Keeps `error` for the connection to return, and gives SQLite an error that aborts the statement.
    pub(crate) fn store_error(&self, error: SqlError) -> rusqlite::Error {
        let message = error.to_string();
        self.lock().error.get_or_insert(error);
        rusqlite::Error::ModuleError(message)
    }
}

impl Scope {
    /// Returns the snapshot of the running statement.
    pub(crate) fn get_data(&self) -> Result<&(NodeStore, Snapshot), SqlError> {
        self.data
            .as_ref()
            .ok_or_else(|| SqlError::Unsupported("reading a table in this expression".into()))
    }
}
