//! The errors of this crate.

use anabranch_base::ErrorCode;
use anabranch_frontend::StatementError;
use anabranch_table::{TableError, Violation};
use anabranch_tree::TreeError;

/// A failed statement. It has changed nothing.
#[derive(Debug, thiserror::Error)]
pub enum SqlError {
    /// The text is not SQL.
    #[error("syntax error: {0}")]
    Syntax(String),
    /// No table or view has this name.
    #[error("no such table: {0}")]
    UnknownTable(String),
    /// No column in scope has this name.
    #[error("no such column: {0}")]
    UnknownColumn(String),
    /// No function has this name.
    #[error("no such function: {0}")]
    UnknownFunction(String),
    /// The statement uses a feature that the dialect lacks.
    #[error("{0} is not supported")]
    Unsupported(String),
    /// The statement is well-formed but has no meaning, for example with an ambiguous column.
    #[error("{0}")]
    Invalid(String),
    /// Fewer values were supplied than the statement has parameters.
    #[error("the statement has {expected} parameter(s), but {actual} value(s) were given")]
    ParameterCount {
        /// The largest parameter number in the statement.
        expected: usize,
        /// The number of supplied values.
        actual: usize,
    },
    /// An expression failed at run time, for example on malformed JSON or integer overflow.
    #[error("{0}")]
    Evaluation(String),
    /// A value has no conversion to the type of its column or cast.
    #[error("{0}")]
    Type(TableError),
    /// A row violates NOT NULL, CHECK, UNIQUE, the primary key or a foreign key.
    #[error("{}", .0.message)]
    Constraint(Box<Violation>),
    /// A statement gives a content key a value other than the derived one.
    #[error("content key {table}.{column} must be {expected}, but the statement gives it {actual}")]
    ContentKey {
        /// The name of the table.
        table: String,
        /// The name of the key column.
        column: String,
        /// The derived or stored key, as an SQL literal.
        expected: String,
        /// The supplied value, as an SQL literal.
        actual: String,
    },
    /// A migration or a CHECK constraint uses something that differs between clones.
    #[error("{0} is not deterministic")]
    Nondeterministic(String),
    /// One of the [`limits`](crate::limits) is exceeded.
    #[error("{0}")]
    Limit(String),
    /// The statement was interrupted.
    #[error("the statement was cancelled")]
    Cancelled,
    /// Stored rows cannot be read or written, or a row exceeds a size limit.
    #[error(transparent)]
    Storage(TableError),
    /// A row sink, or a table or function that the caller registered, failed.
    #[error("{cause}")]
    External {
        /// The class of `cause`.
        code: ErrorCode,
        /// The caller's error.
        cause: Box<dyn std::error::Error + Send + Sync>,
    },
    /// SQLite itself failed, for example on writing the temporary file of a sort.
    #[error("SQLite failed: {message}")]
    Sqlite {
        /// The class of the failure.
        code: ErrorCode,
        /// SQLite's description.
        message: String,
    },
}

impl SqlError {
    /// Returns the class of this error.
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::Syntax(_)
            | Self::UnknownTable(_)
            | Self::UnknownColumn(_)
            | Self::UnknownFunction(_)
            | Self::Unsupported(_)
            | Self::Invalid(_)
            | Self::ParameterCount { .. }
            | Self::Evaluation(_) => ErrorCode::Sql,
            Self::Type(_) | Self::Constraint(_) | Self::ContentKey { .. } => ErrorCode::Constraint,
            Self::Nondeterministic(_) => ErrorCode::Nondeterministic,
            Self::Limit(_) => ErrorCode::Limit,
            Self::Cancelled => ErrorCode::Cancelled,
            Self::Storage(cause) => cause.get_code(),
            Self::External { code, .. } | Self::Sqlite { code, .. } => *code,
        }
    }

    /// Classifies an error from preparing a statement. SQLite distinguishes these only by message.
    pub(crate) fn from_prepare_error(error: rusqlite::Error) -> Self {
        const LIMIT_PHRASES: [&str; 5] =
            ["too many", "too large", "Recursion limit", "stack overflow", "at most"];
        let message = match Self::from(error) {
            Self::Evaluation(message) => message,
            other => return other,
        };
        if let Some(name) = message.strip_prefix("no such function: ") {
            Self::UnknownFunction(name.to_owned())
        } else if let Some(position) = message.strip_suffix(": syntax error") {
            Self::Syntax(position.to_owned())
        } else if message == "incomplete input" || message.starts_with("unrecognized token") {
            Self::Syntax(message)
        } else if LIMIT_PHRASES.iter().any(|phrase| message.contains(phrase)) {
            Self::Limit(message)
        } else {
            Self::Invalid(message)
        }
    }
}

impl From<rusqlite::Error> for SqlError {
    fn from(error: rusqlite::Error) -> Self {
        use rusqlite::ErrorCode as SqliteCode;
        let (sqlite_code, message) = match error {
            rusqlite::Error::SqlInputError { error, msg, .. } => (Some(error.code), msg),
            error => (error.sqlite_error_code(), error.to_string()),
        };
        let code = match sqlite_code {
            Some(SqliteCode::Unknown | SqliteCode::TypeMismatch) => {
                return Self::Evaluation(message);
            }
            Some(SqliteCode::OperationInterrupted) => return Self::Cancelled,
            Some(SqliteCode::TooBig) => return Self::Limit(message),
            Some(SqliteCode::DiskFull) => ErrorCode::DiskFull,
            Some(
                SqliteCode::SystemIoFailure | SqliteCode::CannotOpen | SqliteCode::OutOfMemory,
            ) => ErrorCode::Io,
            _ => ErrorCode::Internal,
        };
        Self::Sqlite { code, message }
    }
}

impl From<StatementError> for SqlError {
    fn from(error: StatementError) -> Self {
        match error {
            StatementError::Syntax(message) => Self::Syntax(message),
            StatementError::UnknownTable(name) => Self::UnknownTable(name),
            StatementError::UnknownColumn(name) => Self::UnknownColumn(name),
            StatementError::Unsupported(subject) => Self::Unsupported(subject),
            StatementError::Invalid(message) => Self::Invalid(message),
            StatementError::Limit(message) => Self::Limit(message),
        }
    }
}

impl From<TableError> for SqlError {
    fn from(error: TableError) -> Self {
        match &error {
            TableError::InvalidValue { .. } | TableError::InvalidCell { .. }
                if error.get_code() != ErrorCode::Limit =>
            {
                Self::Type(error)
            }
            TableError::Tree(TreeError::Cancelled) => Self::Cancelled,
            _ => Self::Storage(error),
        }
    }
}

impl From<TreeError> for SqlError {
    fn from(error: TreeError) -> Self {
        Self::Storage(error.into())
    }
}

impl From<Violation> for SqlError {
    fn from(violation: Violation) -> Self {
        Self::Constraint(Box::new(violation))
    }
}
