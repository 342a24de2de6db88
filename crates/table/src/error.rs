//! The errors of this crate.

use anabranch_base::ErrorCode;
use anabranch_tree::TreeError;

use crate::{ColumnType, IndexId, TableId};

/// The result of a table operation.
pub type Result<T, E = TableError> = std::result::Result<T, E>;

/// A failed table operation. Rows that break a constraint together are a [`crate::Violation`].
#[derive(Debug, thiserror::Error)]
pub enum TableError {
    /// A tree cannot be read or written.
    #[error(transparent)]
    Tree(#[from] TreeError),
    /// A value has no lossless conversion to a column type.
    #[error("{value} is not a valid {column_type}: {reason}")]
    InvalidValue {
        /// The value as an SQL literal, abbreviated if it is long.
        value: String,
        /// The requested type.
        column_type: ColumnType,
        /// What the type accepts.
        reason: &'static str,
    },
    /// A cell cannot be stored in its column.
    #[error("column {table}.{column}: {cause}")]
    InvalidCell {
        /// The name of the table.
        table: String,
        /// The name of the column.
        column: String,
        /// Why the value was refused.
        cause: Box<TableError>,
    },
    /// A NOT NULL column holds NULL.
    #[error("NOT NULL constraint failed: {table}.{column}")]
    NotNull {
        /// The name of the table.
        table: String,
        /// The name of the column.
        column: String,
    },
    /// A row or a key has the wrong number of values.
    #[error("{subject} has {expected} column(s), but {actual} value(s) were given")]
    ValueCount {
        /// The table or key.
        subject: String,
        /// The number of columns.
        expected: usize,
        /// The number of values.
        actual: usize,
    },
    /// One of the [`crate::limits`] is exceeded.
    #[error("{subject} is {actual}, above the limit of {limit}")]
    Limit {
        /// The limited quantity.
        subject: String,
        /// Its value.
        actual: usize,
        /// Its largest allowed value.
        limit: usize,
    },
    /// A schema contradicts itself.
    #[error("{0}")]
    InvalidSchema(String),
    /// The schema has no table with this ID.
    #[error("the schema has no table with ID {0}")]
    UnknownTable(TableId),
    /// The table has no index with this ID.
    #[error("table {table} has no index with ID {index}")]
    UnknownIndex {
        /// The name of the table.
        table: String,
        /// The requested index.
        index: IndexId,
    },
    /// Stored bytes are not an encoding of a key or a row.
    #[error("a stored {subject} cannot be decoded: {reason}")]
    Malformed {
        /// `key` or `row`.
        subject: &'static str,
        /// What the decoder found.
        reason: &'static str,
    },
    /// An index disagrees with its table's rows.
    #[error("index {index} of table {table} is inconsistent: {reason}")]
    InconsistentIndex {
        /// The name of the table.
        table: String,
        /// The name of the index.
        index: String,
        /// How the index differs from the rows.
        reason: String,
    },
}

impl TableError {
    /// Returns the class of this error.
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::Tree(error) => error.get_code(),
            Self::InvalidCell { cause, .. } => cause.get_code(),
            Self::InvalidValue { .. } | Self::NotNull { .. } => ErrorCode::Constraint,
            Self::ValueCount { .. } => ErrorCode::InvalidInput,
            Self::Limit { .. } => ErrorCode::Limit,
            Self::InvalidSchema(_) => ErrorCode::Sql,
            Self::UnknownTable(_) | Self::UnknownIndex { .. } => ErrorCode::NotFound,
            Self::Malformed { .. } | Self::InconsistentIndex { .. } => ErrorCode::Corrupt,
        }
    }
}

/// Fails if `actual` is above `limit`.
pub(crate) fn check_limit(
    actual: usize,
    limit: usize,
    get_subject: impl FnOnce() -> String,
) -> Result<()> {
    if actual > limit {
        return Err(TableError::Limit { subject: get_subject(), actual, limit });
    }
    Ok(())
}
