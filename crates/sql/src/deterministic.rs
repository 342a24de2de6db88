//! Queries whose result is a function of the stored rows, for migrations.
//!
//! Plans depend only on the schema and the text, functions are limited to
//! [`DETERMINISTIC_FUNCTIONS`](crate::DETERMINISTIC_FUNCTIONS), and a date function fails if it would
//! read the clock. Dependence on row order and on local tables is for the caller to refuse.

use std::collections::BTreeSet;
use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use anabranch_frontend::{ColumnReads, PrintedQuery};
use anabranch_table::{Key, Row, Schema, Snapshot, TableId};
use anabranch_tree::NodeStore;
use bytes::Bytes;

use crate::sqlite::{Connection, ConnectionOptions, Mode, Query, Scope};
use crate::{ResultColumn, SqlError};

/// The number of connections that an engine keeps. Each step of a migration has its own schema.
const MAX_CONNECTION_COUNT: usize = 16;
/// The growth of a row of a recursion that is never charged. It covers a path of 200 UUIDs.
const FREE_GROWTH_BYTES: u64 = 8 << 10;
/// The further growth of one row of a limited recursion, which is the length of a stored row.
const MAX_RECURSION_ROW_BYTES: u64 = 64 << 20;

/// The rows that a query sees as [`SOURCE_TABLE`](crate::SOURCE_TABLE). The table's own name still
/// denotes all its rows.
#[derive(Clone, Debug)]
pub struct SourceRows {
    /// The table that holds the rows.
    pub table: TableId,
    /// Which of its rows are visible.
    pub selection: RowSelection,
}

/// A subset of the rows of a table.
#[derive(Clone, Debug)]
pub enum RowSelection {
    /// The rows between two encoded keys, in key order.
    Range(Bound<Bytes>, Bound<Bytes>),
    /// The rows with these keys, in this order. Absent keys are skipped.
    Keys(Vec<Key>),
}

/// When to stop a running query.
#[derive(Clone, Default)]
pub struct QueryLimits {
    /// The approximate number of SQLite instructions after which the query fails with
    /// [`SqlError::Evaluation`].
    pub instruction_limit: Option<u64>,
    /// The total length by which the rows of a metered query's recursions may exceed the longest row
    /// that they start with, before it fails with [`SqlError::Evaluation`]. An instruction takes longer
    /// with longer values, so the number of instructions alone bounds neither time nor space.
    pub recursion_byte_limit: Option<u64>,
    /// Polled while the query runs. It fails with [`SqlError::Cancelled`] once this returns true.
    pub is_cancelled: Option<Arc<dyn Fn() -> bool + Send + Sync>>,
}

impl QueryLimits {
    /// Charges one row of a recursion, which has grown by `growth_bytes`.
    pub(crate) fn consume_recursion_bytes(&mut self, growth_bytes: u64) -> Result<(), SqlError> {
        let byte_count = growth_bytes.saturating_sub(FREE_GROWTH_BYTES);
        let Some(remaining) = &mut self.recursion_byte_limit else { return Ok(()) };
        if byte_count > MAX_RECURSION_ROW_BYTES.min(*remaining) {
            let message =
                "the rows of a recursive query exceeded their size limit, as they do on a cycle";
            return Err(SqlError::Evaluation(message.into()));
        }
        *remaining -= byte_count;
        Ok(())
    }

    pub(crate) fn consume_instructions(&mut self, instruction_count: u64) -> Result<(), SqlError> {
        if self.is_cancelled.as_ref().is_some_and(|is_cancelled| is_cancelled()) {
            return Err(SqlError::Cancelled);
        }
        if let Some(remaining) = &mut self.instruction_limit {
            let create_error =
                || SqlError::Evaluation("the query exceeded its instruction limit".into());
            *remaining = remaining.checked_sub(instruction_count).ok_or_else(create_error)?;
        }
        Ok(())
    }
}

/// What a query returns and uses, including through views.
#[derive(Clone, Debug, Default)]
pub struct QueryInfo {
    /// The result columns.
    pub columns: Vec<ResultColumn>,
    /// The columns that are read from each table. Reads of the source rows count for their table.
    pub reads: ColumnReads,
    /// For a client's query, the tables whose next key can be computed from its result.
    pub numbered_tables: BTreeSet<TableId>,
}

/// Runs deterministic queries on any schema. Use one engine per thread.
#[derive(Default)]
pub struct DeterministicEngine {
    /// Each connection with its source table; the most recently used is last.
    connections: Vec<(Option<TableId>, Connection)>,
}

impl DeterministicEngine {
    /// Returns an engine. It opens no connection until the first query.
    pub fn new() -> Self {
        Self::default()
    }

    /// Fails unless SQLite accepts `query` and all its functions are deterministic.
    pub fn check_query(
        &mut self,
        schema: &Arc<Schema>,
        query: &PrintedQuery,
        source_table: Option<TableId>,
    ) -> Result<(), SqlError> {
        self.compile(schema, query, source_table).map(drop)
    }

    /// Runs `query` on `snapshot` and passes each row to `visit`.
    pub fn run_query(
        &mut self,
        nodes: &NodeStore,
        snapshot: &Snapshot,
        query: &PrintedQuery,
        source: Option<&SourceRows>,
        limits: &QueryLimits,
        visit: &mut dyn FnMut(Row) -> ControlFlow<()>,
    ) -> Result<(), SqlError> {
        let (connection, query) =
            self.compile(&snapshot.schema, query, source.map(|source| source.table))?;
        let _scope = connection.enter_scope(Scope {
            external_reads: Default::default(),
            read_set: None,
            read_columns: Default::default(),
            data: Some((nodes.clone(), snapshot.clone())),
            source_rows: source.map(|source| Arc::new(source.selection.clone())),
            limits: limits.clone(),
            exempt_row_bytes: 0,
            start_time: 0,
            clock_time: None,
        });
        connection.run(&query, &[], |row| Ok(visit(std::mem::take(row))))
    }

    fn compile(
        &mut self,
        schema: &Arc<Schema>,
        query: &PrintedQuery,
        source_table: Option<TableId>,
    ) -> Result<(&Connection, Query), SqlError> {
        let is_match = |(table, connection): &(_, Connection)| {
            *table == source_table && connection.has_schema(schema)
        };
        let entry = match self.connections.iter().rposition(is_match) {
            Some(index) => self.connections.remove(index),
            None => {
                let options = ConnectionOptions { source_table, ..ConnectionOptions::default() };
                (source_table, Connection::open(schema, Mode::Deterministic, &options)?)
            }
        };
        if self.connections.len() == MAX_CONNECTION_COUNT {
            self.connections.remove(0);
        }
        let (_, connection) = self.connections.push_mut(entry);
        if connection.is_cache_full() {
            connection.clear_cache();
        }
        let query = connection.compile_printed(query.clone())?;
        Ok((connection, query))
    }
}
