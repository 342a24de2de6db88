//! The errors of this crate.

use std::fmt::{self, Write};

use anabranch_base::ErrorCode;
use anabranch_migrate::MigrateError;
use anabranch_sql::{SqlError, StatementError};
use anabranch_table::TableError;
use anabranch_tree::TreeError;

/// The result of an import or export.
pub type Result<T, E = TransferError> = std::result::Result<T, E>;

/// Why one record of a file cannot be imported.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowError {
    /// The line on which the record starts, from 1. For an SQLite table, the position of the row.
    pub line: u64,
    /// [`ErrorCode::InvalidInput`] for malformed text, otherwise the class of the broken rule.
    pub code: ErrorCode,
    /// The column, the value and the cause.
    pub message: String,
    /// The option or change that makes the record acceptable, if one is known.
    pub hint: Option<&'static str>,
}

impl RowError {
    /// Returns an error without a line, which the caller that knows it fills in.
    pub(crate) fn new(code: ErrorCode, message: impl fmt::Display) -> Self {
        Self { line: 0, code, message: message.to_string(), hint: None }
    }

    pub(crate) fn from_syntax(message: impl fmt::Display) -> Self {
        Self::new(ErrorCode::InvalidInput, message)
    }

    pub(crate) fn with_hint(self, hint: &'static str) -> Self {
        Self { hint: Some(hint), ..self }
    }

    pub(crate) fn with_line(self, line: u64) -> Self {
        Self { line, ..self }
    }
}

impl From<TableError> for RowError {
    fn from(error: TableError) -> Self {
        Self::new(error.get_code(), error)
    }
}

/// A failed import or export. A failed import changes nothing.
#[derive(Debug, thiserror::Error)]
pub enum TransferError {
    /// The file cannot be read or written.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// Rows cannot be read or stored.
    #[error(transparent)]
    Table(#[from] TableError),
    /// The table does not exist, or a default or a CHECK constraint cannot be evaluated.
    #[error(transparent)]
    Sql(#[from] SqlError),
    /// A translated SQLite schema cannot be compiled.
    #[error(transparent)]
    Migrate(#[from] MigrateError),
    /// An SQLite file cannot be read.
    #[error("the SQLite database cannot be read: {0}")]
    Sqlite(#[from] rusqlite::Error),
    /// An option has an invalid value.
    #[error("{0}")]
    InvalidOption(String),
    /// Records are malformed or break a constraint.
    #[error("nothing was imported into table {table}:{}", format_errors(unit, errors))]
    RowsRejected {
        /// The name of the table.
        table: String,
        /// What [`RowError::line`] counts: `line` or `row`.
        unit: &'static str,
        /// The first errors, at least one, in order.
        errors: Vec<RowError>,
    },
}

fn format_errors(unit: &str, errors: &[RowError]) -> String {
    let mut text = String::new();
    for error in errors {
        let _ = write!(text, "\n  {unit} {}: {}", error.line, error.message);
    }
    if errors.len() >= crate::collector::MAX_ERROR_COUNT {
        let _ = write!(text, "\n  (stopped after {} errors)", errors.len());
    }
    text
}

impl From<TreeError> for TransferError {
    fn from(error: TreeError) -> Self {
        Self::Table(error.into())
    }
}

impl TransferError {
    /// Returns the class of this error.
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::Io(error) => ErrorCode::from_io_error(error),
            Self::Table(error) => error.get_code(),
            Self::Sql(error) => error.get_code(),
            Self::Migrate(error) => error.get_code(),
            Self::Sqlite(_) => ErrorCode::InvalidInput,
            Self::InvalidOption(_) => ErrorCode::Usage,
            Self::RowsRejected { errors, .. } => {
                errors.first().map_or(ErrorCode::InvalidInput, |error| error.code)
            }
        }
    }

    /// Returns the option or change that resolves the first error that has one.
    pub fn get_hint(&self) -> Option<&'static str> {
        match self {
            Self::RowsRejected { errors, .. } => errors.iter().find_map(|error| error.hint),
            _ => None,
        }
    }
}

impl From<StatementError> for TransferError {
    fn from(error: StatementError) -> Self {
        SqlError::from(error).into()
    }
}
