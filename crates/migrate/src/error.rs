//! The errors of compiling and running a migration.

use std::path::PathBuf;

use anabranch_base::{DecodeError, ErrorCode};
use anabranch_sql::{SqlError, StatementError};
use anabranch_table::{ChainHash, RowId, SchemaVersion, TableError};
use anabranch_tree::TreeError;
use serde::{Deserialize, Serialize};

use crate::MigrationFile;
use crate::file::MAX_MIGRATION_BYTES;

/// The result of a migration operation.
pub type Result<T, E = MigrateError> = std::result::Result<T, E>;

/// The number of failures that the message of [`MigrateError::RowsRejected`] lists.
const DISPLAYED_FAILURE_COUNT: usize = 50;

/// The most input rows of a step that is computed over a store which fetches them.
pub(crate) const MAX_FETCHED_ROW_COUNT: u64 = 100_000;

/// Rows that a migration cannot transform.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowFailure {
    /// The statement, the violated rule and the keys of the rows.
    pub message: String,
    /// The names of the columns involved.
    pub columns: Vec<String>,
    /// The rows of the migration's input that cause the failure. Constant rows have none.
    pub rows: Vec<RowId>,
}

/// A migration that cannot be read, compiled or applied.
#[derive(Debug, thiserror::Error)]
pub enum MigrateError {
    /// A statement cannot be compiled.
    #[error("{location}: {cause}")]
    Statement {
        /// The file name, and the line on which the statement starts.
        location: String,
        /// Why it cannot be compiled.
        cause: Box<MigrateError>,
    },
    /// The result could differ between clones.
    #[error("the statement is not deterministic: {cause}")]
    Nondeterministic {
        /// What the result depends on, besides the rows.
        cause: String,
        /// How to write the statement instead.
        hint: &'static str,
    },
    /// A migration cannot give a statement the meaning that it has in a transaction.
    #[error("{feature} is not supported in a migration")]
    Unsupported {
        /// The part of the statement.
        feature: String,
        /// How to write the statement instead.
        hint: &'static str,
    },
    /// The meaning of a new file depends on its dialect, and it names none. See [`crate::Plan::compile_in_dialect`].
    #[error(
        "its comparisons of JSON values or times, or its PostgreSQL syntax, meant something else in release 0.2.0"
    )]
    MissingDialect,
    /// The default of a column is no value of the column's type.
    #[error("the default {default:.100} does not fit column {column}: {cause}")]
    InvalidDefault {
        /// The table and the column.
        column: String,
        /// The SQL expression.
        default: String,
        /// Why its value has no conversion.
        cause: Box<TableError>,
    },
    /// The migration fails on some rows. Nothing was changed.
    #[error("{}", format_failures(failures, *total_count))]
    RowsRejected {
        /// The first failures of the first step that has any, in a canonical order.
        failures: Vec<RowFailure>,
        /// The number of failures in that step. Violations of UNIQUE and foreign key constraints
        /// are counted only until `failures` is full.
        total_count: u64,
    },
    /// A file does not have the version that follows the schema.
    #[error("migration {actual} cannot be applied to schema version {previous}")]
    VersionMismatch {
        /// The version of the schema.
        previous: SchemaVersion,
        /// The version of the file.
        actual: SchemaVersion,
    },
    /// A snapshot or a run does not belong to the plan that it was given to.
    #[error("the {subject} has chain hash {actual:.12}, but the migration needs {expected:.12}")]
    ChainMismatch {
        /// `input` or `run`.
        subject: &'static str,
        /// The hash that the plan was compiled for.
        expected: ChainHash,
        /// The hash that was given.
        actual: ChainHash,
    },
    /// Another release computed a stored run with other steps. [`crate::Plan::propagate`] renews it.
    #[error("the stored run of migration {0} was computed by another release")]
    OutdatedRun(SchemaVersion),
    /// An applied migration would have to be computed again, and this release cannot compile it.
    #[error("this release cannot compute migration {version}: {cause}")]
    Uncompilable {
        /// The version that the migration creates.
        version: SchemaVersion,
        /// The compilation error.
        cause: String,
    },
    /// A step would have to be computed from more rows than a lazy clone fetches for that.
    #[error(
        "this lazy clone would have to fetch {row_count} rows to compute the step \"{step}\", but the limit is {MAX_FETCHED_ROW_COUNT}"
    )]
    TooManyFetchedRows {
        /// The description of the step.
        step: String,
        /// The number of rows in the tables that it reads.
        row_count: u64,
    },
    /// A migration file or its directory breaks the naming or encoding rules.
    #[error("{}: {reason}", path.display())]
    InvalidFile {
        /// The file or directory.
        path: PathBuf,
        /// The rule.
        reason: String,
    },
    /// A migration file is larger than a remote accepts.
    #[error("{file_name} has {byte_count} bytes, which exceeds the limit of {MAX_MIGRATION_BYTES}")]
    TooLarge {
        /// The name of the file.
        file_name: String,
        /// The length of its name and text.
        byte_count: usize,
    },
    /// A migration file or its directory cannot be read.
    #[error("cannot read {}: {source}", path.display())]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The operating system's error.
        source: std::io::Error,
    },
    /// SQL cannot be parsed, prepared or evaluated.
    #[error(transparent)]
    Sql(#[from] SqlError),
    /// A schema is invalid, or stored rows cannot be read.
    #[error(transparent)]
    Table(#[from] TableError),
    /// A tree or a bulk job failed.
    #[error(transparent)]
    Tree(#[from] TreeError),
    /// A lineage entry or a failure record is damaged.
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

impl MigrateError {
    /// Returns the class of this error.
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::Statement { cause, .. } => cause.get_code(),
            Self::Nondeterministic { .. } => ErrorCode::Nondeterministic,
            Self::Unsupported { .. } | Self::Uncompilable { .. } | Self::MissingDialect => {
                ErrorCode::Sql
            }
            Self::RowsRejected { .. } | Self::InvalidDefault { .. } => ErrorCode::Constraint,
            Self::VersionMismatch { .. } | Self::ChainMismatch { .. } => ErrorCode::SchemaVersion,
            Self::OutdatedRun(_) => ErrorCode::UnsupportedFormat,
            Self::InvalidFile { .. } => ErrorCode::InvalidInput,
            Self::TooLarge { .. } | Self::TooManyFetchedRows { .. } => ErrorCode::Limit,
            Self::Io { source, .. } if source.kind() == std::io::ErrorKind::NotFound => {
                ErrorCode::NotFound
            }
            Self::Io { source, .. } => ErrorCode::from_io_error(source),
            Self::Sql(error) => error.get_code(),
            Self::Table(error) => error.get_code(),
            Self::Tree(error) => error.get_code(),
            Self::Decode(error) => error.get_code(),
        }
    }

    /// Returns what the user can do about this error.
    pub fn get_hint(&self) -> Option<&'static str> {
        match self {
            Self::Statement { cause, .. } => cause.get_hint(),
            Self::Nondeterministic { hint, .. } | Self::Unsupported { hint, .. } => Some(hint),
            Self::MissingDialect => Some("start the file with `PRAGMA anabranch_dialect = 3;`"),
            Self::InvalidDefault { .. } => Some(
                "write a default of the column's type; before a change of the type, run ALTER COLUMN \
                 ... DROP DEFAULT, because USING converts only the rows",
            ),
            Self::Uncompilable { .. } => Some(
                "if the migration is not published, run `anabranch migrate abort` and correct the file",
            ),
            Self::TooLarge { .. } => {
                Some("split the file, or load the rows with `anabranch import`")
            }
            Self::TooManyFetchedRows { .. } => Some(
                "run `anabranch fetch --complete` to download all data, then repeat the command",
            ),
            Self::RowsRejected { .. } => Some(
                "correct the rows with an ordinary commit (or pull one), or resolve what \
                 `anabranch conflicts` lists, then repeat the command; a REKEY accepts duplicates with ON DUPLICATE KEEP or COLLAPSE",
            ),
            _ => None,
        }
    }

    /// Returns whether the cause is a syntax error, or a table or column that does not exist.
    pub fn is_syntax_or_name_error(&self) -> bool {
        match self {
            Self::Statement { cause, .. } => cause.is_syntax_or_name_error(),
            Self::Sql(
                SqlError::Syntax(_) | SqlError::UnknownTable(_) | SqlError::UnknownColumn(_),
            ) => true,
            _ => false,
        }
    }

    /// Returns whether this is [`Self::MissingDialect`], with or without a location.
    pub fn is_missing_dialect(&self) -> bool {
        match self {
            Self::Statement { cause, .. } => cause.is_missing_dialect(),
            error => matches!(error, Self::MissingDialect),
        }
    }

    pub(crate) fn nondeterministic(cause: impl Into<String>, hint: &'static str) -> Self {
        Self::Nondeterministic { cause: cause.into(), hint }
    }

    /// Returns the error for a statement that contradicts the schema.
    pub(crate) fn invalid(message: String) -> Self {
        SqlError::Invalid(message).into()
    }

    pub(crate) fn unsupported(feature: &str) -> Self {
        SqlError::Unsupported(format!("{feature} in a migration")).into()
    }

    /// Adds the definition through which a statement is not deterministic, such as `in view v`.
    pub(crate) fn qualify_cause(self, context: &str) -> Self {
        match self {
            Self::Nondeterministic { cause, hint } => {
                Self::nondeterministic(format!("{context}, {cause}"), hint)
            }
            error => error,
        }
    }

    pub(crate) fn locate(self, file: &MigrationFile, line: Option<usize>) -> Self {
        let location =
            file.get_file_name() + &line.map(|line| format!(":{line}")).unwrap_or_default();
        Self::Statement { location, cause: Box::new(self) }
    }
}

fn format_failures(failures: &[RowFailure], total_count: u64) -> String {
    let noun = if total_count == 1 { "failure" } else { "failures" };
    let mut text =
        format!("the migration changed nothing, because the rows cause {total_count} {noun}:");
    let displayed = &failures[..failures.len().min(DISPLAYED_FAILURE_COUNT)];
    displayed.iter().for_each(|failure| text += &format!("\n  {}", failure.message));
    match total_count.saturating_sub(displayed.len() as u64) {
        0 => text,
        remaining_count => format!("{text}\n  and {remaining_count} more"),
    }
}

impl From<StatementError> for MigrateError {
    fn from(error: StatementError) -> Self {
        SqlError::from(error).into()
    }
}
