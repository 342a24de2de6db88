//! Tables and functions that the caller adds to an [`Engine`](crate::Engine).

use std::sync::Arc;

use anabranch_frontend::{Column, ValueType};
use anabranch_table::{ColumnType, Row, Snapshot, Value};

use crate::{ExtendedType, ReadSet, SqlError};

/// The rows of an [`ExternalTable`], each with one value per column.
pub type ExternalRows = Box<dyn Iterator<Item = Result<Row, SqlError>>>;

type TableReader =
    dyn Fn(&Snapshot, &[Value], UsedColumns) -> Result<ExternalRows, SqlError> + Send + Sync;
type ReadLister = fn(&Snapshot, &[Value], UsedColumns) -> ReadSet;
type FunctionBody = dyn Fn(&Snapshot, &[Value]) -> Result<Value, SqlError> + Send + Sync;

/// The columns of an [`ExternalTable`] that a statement reads.
#[derive(Clone, Copy, Debug)]
pub struct UsedColumns(pub(crate) u64);

impl UsedColumns {
    /// Returns whether the column at `column_index` may be read.
    pub fn contains(self, column_index: usize) -> bool {
        // SQLite's last bit stands for all further columns.
        self.0 & (1 << column_index.min(63)) != 0
    }
}

/// A read-only table or table-valued function. A stored table of the same name hides it.
#[derive(Clone)]
pub struct ExternalTable {
    /// The name. `information_schema.tables` is one name with a dot in it.
    pub name: String,
    /// The name and type of each column.
    pub columns: Vec<(String, ColumnType)>,
    /// The index of each TEXT column that spells an array or an interval, with that type.
    pub extended_columns: Vec<(usize, ExtendedType)>,
    /// The names of at most 30 arguments, which must differ from those of the columns.
    pub parameters: Vec<String>,
    /// Starts a scan, given the statement's snapshot, one value per parameter (NULL if omitted), and
    /// the columns whose values matter.
    pub read: Arc<TableReader>,
    /// Returns the stored rows whose cells a scan with the same arguments can reveal.
    pub list_reads: Option<ReadLister>,
}

impl ExternalTable {
    /// Returns the columns, and after them the parameters as hidden columns.
    pub(crate) fn list_columns(&self) -> Vec<Column> {
        let columns = self.columns.iter().map(|(name, known)| (name, (*known).into(), false));
        let parameters = self.parameters.iter().map(|name| (name, ValueType::UNKNOWN, true));
        let create_column = |(name, value_type, is_hidden): (&String, _, _)| Column {
            name: name.clone(),
            value_type,
            is_hidden,
        };
        let mut columns: Vec<_> = columns.chain(parameters).map(create_column).collect();
        for (index, extended_type) in &self.extended_columns {
            columns[*index].value_type = extended_type.to_value_type();
        }
        columns
    }
}

/// A scalar function. It runs once for every evaluation, so it may have side effects.
#[derive(Clone)]
pub struct ExternalFunction {
    /// The name.
    pub name: String,
    /// The number of arguments, or `None` for any number.
    pub argument_count: Option<u8>,
    /// Computes the result, given the statement's snapshot and the arguments.
    pub body: Arc<FunctionBody>,
}
