//! What a statement returns.

use anabranch_table::{ColumnType, Row, Value};
use serde::{Deserialize, Serialize};

use crate::{ExtendedType, SqlError};

/// A column of a result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultColumn {
    /// The alias, the column name or the text of the expression.
    pub name: String,
    /// The type, if the statement determines one for all rows.
    pub column_type: Option<ColumnType>,
    /// The array or interval that its TEXT values spell.
    pub extended_type: Option<ExtendedType>,
}

/// Receives a result as it is computed. A statement can still fail after some of its rows.
pub trait RowSink {
    /// Starts a result. It is not called for DML without `RETURNING`.
    fn begin(&mut self, columns: &[ResultColumn]) -> Result<(), SqlError>;

    /// Receives one row. An error aborts the statement.
    fn push_row(&mut self, row: &[Value]) -> Result<(), SqlError>;

    /// States that all results so far are void, because their script runs again. A sink that keeps
    /// more than the last result must override it.
    fn discard_results(&mut self) {}
}

/// A sink that keeps the last result in memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultSet {
    /// The columns.
    pub columns: Vec<ResultColumn>,
    /// The rows.
    pub rows: Vec<Row>,
}

impl ResultSet {
    /// Passes this result to `sink`.
    pub fn write_to(&self, sink: &mut dyn RowSink) -> Result<(), SqlError> {
        sink.begin(&self.columns)?;
        self.rows.iter().try_for_each(|row| sink.push_row(row))
    }
}

impl RowSink for ResultSet {
    fn begin(&mut self, columns: &[ResultColumn]) -> Result<(), SqlError> {
        *self = Self { columns: columns.to_vec(), rows: Vec::new() };
        Ok(())
    }

    fn push_row(&mut self, row: &[Value]) -> Result<(), SqlError> {
        self.rows.push(row.to_vec());
        Ok(())
    }
}

/// The effect of a statement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// The number of rows inserted, updated or deleted. As in SQLite, it counts an update that keeps
    /// the old values, and omits the effects of REPLACE and foreign key actions.
    pub changed_row_count: u64,
}

/// The signature of a statement.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Description {
    /// One element per parameter: its type, if the statement implies one.
    pub parameter_types: Vec<Option<ColumnType>>,
    /// The indexes of the parameters that are compared with something and have no type, or are
    /// text only by inference and compared with a number. For them, a number and its text give
    /// different results.
    pub ambiguous_parameters: Vec<usize>,
    /// The indexes of the parameters that take another type than text from one use, and are text in
    /// another. That use sees the canonical spelling of the value, not the one that was given.
    pub respelled_parameters: Vec<usize>,
    /// The indexes of the parameters without a declared type whose spelling some use sees.
    pub text_parameters: Vec<usize>,
    /// The indexes of the parameters without a declared type that are elements of an array or of a JSON value.
    pub element_parameters: Vec<usize>,
    /// The indexes of the parameters that are text only by inference, and that some use requires to be a BLOB.
    pub blob_parameters: Vec<usize>,
    /// Those of `blob_parameters` that are text only because they are compared with `''`, as in `nullif($1, '')`.
    pub nullable_blob_parameters: Vec<usize>,
    /// Whether the statement has the operator `/`, which truncates the quotient of two integers.
    pub has_division: bool,
    /// The indexes of the parameters that are only ever cast to `DATE`.
    pub date_parameters: Vec<usize>,
    /// The indexes of the other parameters without a declared type that some use reads as a time.
    pub time_parameters: Vec<usize>,
    /// The indexes of the parameters without a declared type that are only ever cast to a time without
    /// a zone.
    pub local_time_parameters: Vec<usize>,
    /// The indexes of the parameters that are cast with `::int`.
    pub rounded_parameters: Vec<usize>,
    /// The index of each TEXT parameter that spells an array or an interval, with that type.
    pub extended_parameters: Vec<(usize, ExtendedType)>,
    /// The result columns. The type of a computed one is a prediction: a BOOLEAN may arrive as 0
    /// or 1, and a REAL as an INTEGER. DML without `RETURNING` has none.
    pub columns: Vec<ResultColumn>,
}
