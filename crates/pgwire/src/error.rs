//! The errors of starting a server, and the errors that a client receives with their SQLSTATE.

use std::io;
use std::net::SocketAddr;

use anabranch_base::ErrorCode;
use anabranch_client::{Error as ClientError, VersionError};
use anabranch_sql::SqlError;
use anabranch_table::ViolationKind;
use pgwire::error::PgWireError;
use pgwire::messages::response::ErrorResponse;

/// A server cannot start.
#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    /// The address cannot be resolved or bound.
    #[error("cannot listen on {address}: {cause}")]
    Listen {
        /// The address as it was given.
        address: String,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The address is not a loopback address, and there is no certificate.
    #[error("{0} is not a loopback address, so it needs TLS")]
    TlsRequired(SocketAddr),
    /// The password, the certificate or its key cannot be used.
    #[error("{0}")]
    InvalidCredentials(String),
}

impl ServeError {
    /// Returns the class of this error.
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::Listen { .. } => ErrorCode::Io,
            Self::TlsRequired(_) => ErrorCode::Usage,
            Self::InvalidCredentials(_) => ErrorCode::InvalidInput,
        }
    }
}

/// SQLSTATE codes, by their PostgreSQL names. The class `VC` is Anabranch's own.
pub(crate) mod sqlstate {
    pub const ADMIN_SHUTDOWN: &str = "57P01";
    pub const CHARACTER_NOT_IN_REPERTOIRE: &str = "22021";
    pub const CHECK_VIOLATION: &str = "23514";
    pub const CONNECTION_FAILURE: &str = "08006";
    pub const DATA_CORRUPTED: &str = "XX001";
    pub const DATA_EXCEPTION: &str = "22000";
    pub const DATATYPE_MISMATCH: &str = "42804";
    pub const DISK_FULL: &str = "53100";
    pub const DUPLICATE_CURSOR: &str = "42P03";
    pub const DUPLICATE_PREPARED_STATEMENT: &str = "42P05";
    pub const FEATURE_NOT_SUPPORTED: &str = "0A000";
    pub const FOREIGN_KEY_VIOLATION: &str = "23503";
    pub const IN_FAILED_SQL_TRANSACTION: &str = "25P02";
    pub const INDETERMINATE_DATATYPE: &str = "42P18";
    pub const INSUFFICIENT_PRIVILEGE: &str = "42501";
    pub const INTEGRITY_CONSTRAINT_VIOLATION: &str = "23000";
    pub const INTERNAL_ERROR: &str = "XX000";
    pub const INVALID_AUTHORIZATION_SPECIFICATION: &str = "28000";
    pub const INVALID_BINARY_REPRESENTATION: &str = "22P03";
    pub const INVALID_CURSOR_NAME: &str = "34000";
    pub const INVALID_PARAMETER_VALUE: &str = "22023";
    pub const INVALID_PASSWORD: &str = "28P01";
    pub const INVALID_SQL_STATEMENT_NAME: &str = "26000";
    pub const INVALID_TEXT_REPRESENTATION: &str = "22P02";
    pub const IO_ERROR: &str = "58030";
    pub const MERGE_CONFLICT: &str = "VC002";
    pub const NO_DATA_FOUND: &str = "P0002";
    pub const NOT_NULL_VIOLATION: &str = "23502";
    pub const OBJECT_NOT_IN_PREREQUISITE_STATE: &str = "55000";
    pub const PROGRAM_LIMIT_EXCEEDED: &str = "54000";
    pub const PROTOCOL_VIOLATION: &str = "08P01";
    pub const QUERY_CANCELED: &str = "57014";
    pub const READ_ONLY_SQL_TRANSACTION: &str = "25006";
    pub const SCHEMA_VERSION: &str = "VC001";
    pub const SERIALIZATION_FAILURE: &str = "40001";
    pub const SYNTAX_ERROR: &str = "42601";
    pub const SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION: &str = "42000";
    pub const TOO_MANY_CONNECTIONS: &str = "53300";
    pub const TRANSACTION_RESOLUTION_UNKNOWN: &str = "08007";
    pub const UNAVAILABLE: &str = "VC003";
    pub const UNDEFINED_COLUMN: &str = "42703";
    pub const UNDEFINED_FUNCTION: &str = "42883";
    pub const UNDEFINED_OBJECT: &str = "42704";
    pub const UNDEFINED_PARAMETER: &str = "42P02";
    pub const UNDEFINED_TABLE: &str = "42P01";
    pub const UNIQUE_VIOLATION: &str = "23505";
}

pub(crate) type Result<T, E = WireError> = std::result::Result<T, E>;

/// An error as the client receives it.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub(crate) struct WireError {
    sqlstate: &'static str,
    message: String,
    hint: Option<String>,
    constraint_name: Option<String>,
    /// PostgreSQL's description of a duplicate key, from which ORMs take its columns.
    detail: Option<String>,
    /// Whether the connection belongs to another schema version than the clone.
    pub is_outdated_connection: bool,
    /// Whether the connection ends.
    pub is_fatal: bool,
}

impl WireError {
    pub fn new(sqlstate: &'static str, message: impl Into<String>) -> Self {
        let message = message.into();
        Self {
            sqlstate,
            message,
            hint: None,
            constraint_name: None,
            detail: None,
            is_outdated_connection: false,
            is_fatal: false,
        }
    }

    pub fn create_fatal(sqlstate: &'static str, message: impl Into<String>) -> Self {
        Self { is_fatal: true, ..Self::new(sqlstate, message) }
    }

    pub fn into_fatal(self) -> Self {
        Self { is_fatal: true, ..self.with_hint("connect again") }
    }

    /// Keeps [`Self::is_outdated_connection`] only if `is_possible`.
    pub fn with_outdated_connection(self, is_possible: bool) -> Self {
        Self { is_outdated_connection: self.is_outdated_connection && is_possible, ..self }
    }

    pub fn with_hint(self, hint: impl Into<String>) -> Self {
        Self { hint: Some(hint.into()), ..self }
    }

    /// Returns an error that passes through the engine and converts back to `self`.
    pub fn into_sql_error(self) -> SqlError {
        SqlError::External { code: ErrorCode::Sql, cause: Box::new(self) }
    }

    /// Keeps this error from advising a retry of a request in which a transaction has committed.
    pub fn follow_commit(self) -> Self {
        if self.sqlstate != sqlstate::UNAVAILABLE {
            return self;
        }
        let message =
            format!("a transaction committed, but what followed failed: {}", self.message);
        Self::new(sqlstate::TRANSACTION_RESOLUTION_UNKNOWN, message)
            .with_hint("repeat only the statements after that COMMIT")
    }

    /// Keeps this error from implying the rollback of a write that the remote has committed.
    pub fn follow_remote_write(self) -> Self {
        if self.sqlstate == sqlstate::TRANSACTION_RESOLUTION_UNKNOWN {
            return self;
        }
        let message =
            format!("the remote committed a write, but what followed failed: {}", self.message);
        Self::new(sqlstate::TRANSACTION_RESOLUTION_UNKNOWN, message)
            .with_hint("repeat only the statements after that write")
    }

    /// Returns the error for a result that cannot be kept, from a statement that `commits` by itself or not.
    pub fn explain_spool_failure(self, commits: bool) -> Self {
        let directory = std::env::temp_dir();
        let message =
            format!("cannot buffer the result in {}: {}", directory.display(), self.message);
        if !commits {
            return Self::new(sqlstate::IO_ERROR, message);
        }
        Self::new(sqlstate::TRANSACTION_RESOLUTION_UNKNOWN, message)
            .with_hint("the write may have been applied; check the rows before you repeat it")
    }

    pub fn into_response(self) -> ErrorResponse {
        /// Clients limit the length of a message, and this text can quote any value.
        const MAX_FIELD_LENGTH: usize = 2000;
        let severity = if self.is_fatal { "FATAL" } else { "ERROR" };
        let fields = [
            (b'S', Some(severity)),
            (b'V', Some(severity)),
            (b'C', Some(self.sqlstate)),
            (b'M', Some(&self.message)),
            (b'D', self.detail.as_deref()),
            (b'H', self.hint.as_deref()),
            (b'n', self.constraint_name.as_deref()),
        ];
        let format_field = |(code, text): (u8, Option<&str>)| {
            Some((code, format!("{:.MAX_FIELD_LENGTH$}", text?.replace('\0', "\\0"))))
        };
        ErrorResponse::new(fields.into_iter().filter_map(format_field).collect())
    }
}

impl From<ClientError> for WireError {
    fn from(error: ClientError) -> Self {
        let error = match error {
            ClientError::Sql(SqlError::External { code, cause }) => match cause.downcast() {
                Ok(error) => return *error,
                Err(cause) => SqlError::External { code, cause }.into(),
            },
            error => error,
        };
        let violation =
            if let ClientError::Sql(SqlError::Constraint(it)) = &error { Some(it) } else { None };
        let constraint_name = violation.map(|violation| violation.constraint_name.clone());
        let duplicate = violation.filter(|violation| violation.kind == ViolationKind::Unique);
        let detail =
            duplicate.map(|it| format!("Key ({})=(...) already exists.", it.columns.join(", ")));
        let is_outdated_connection =
            matches!(error, ClientError::SchemaVersion(VersionError::Unexpected { .. }));
        let converted = Self::new(get_sqlstate(&error), error.to_string());
        Self {
            hint: error.get_hint(),
            constraint_name,
            detail,
            is_outdated_connection,
            ..converted
        }
    }
}

impl From<SqlError> for WireError {
    fn from(error: SqlError) -> Self {
        ClientError::from(error).into()
    }
}

impl From<io::Error> for WireError {
    fn from(error: io::Error) -> Self {
        Self::create_fatal(sqlstate::CONNECTION_FAILURE, error.to_string())
    }
}

impl From<PgWireError> for WireError {
    fn from(error: PgWireError) -> Self {
        Self::create_fatal(sqlstate::PROTOCOL_VIOLATION, error.to_string())
    }
}

fn get_sqlstate(error: &ClientError) -> &'static str {
    use sqlstate::*;
    match (error, error.get_code()) {
        (ClientError::Serialization(_), _) => SERIALIZATION_FAILURE,
        (ClientError::FailedTransaction, _) => IN_FAILED_SQL_TRANSACTION,
        (ClientError::ReadOnlyTransaction, _) => READ_ONLY_SQL_TRANSACTION,
        (ClientError::Sql(error), _) if let Some(code) = find_statement_sqlstate(error) => code,
        (_, ErrorCode::SchemaVersion) => SCHEMA_VERSION,
        (_, ErrorCode::Conflict) => MERGE_CONFLICT,
        (_, ErrorCode::Unavailable | ErrorCode::NotCached) => UNAVAILABLE,
        (_, ErrorCode::Usage | ErrorCode::HistoryMismatch | ErrorCode::RootExpired) => {
            OBJECT_NOT_IN_PREREQUISITE_STATE
        }
        (_, ErrorCode::Sql | ErrorCode::Nondeterministic) => SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION,
        (_, ErrorCode::Constraint) => INTEGRITY_CONSTRAINT_VIOLATION,
        (_, ErrorCode::Corrupt | ErrorCode::Missing) => DATA_CORRUPTED,
        (_, ErrorCode::DiskFull) => DISK_FULL,
        (_, ErrorCode::Unauthorized) => INSUFFICIENT_PRIVILEGE,
        (_, ErrorCode::NotFound) => UNDEFINED_OBJECT,
        (_, ErrorCode::InvalidInput) => INVALID_PARAMETER_VALUE,
        (_, ErrorCode::Limit) => PROGRAM_LIMIT_EXCEEDED,
        (_, ErrorCode::Cancelled) => QUERY_CANCELED,
        (_, ErrorCode::UnsupportedFormat) => FEATURE_NOT_SUPPORTED,
        // Not 40003, because drivers retry the errors of class 40.
        (_, ErrorCode::InDoubt) => TRANSACTION_RESOLUTION_UNKNOWN,
        (_, ErrorCode::RowCountMismatch) => NO_DATA_FOUND,
        (_, ErrorCode::Io) => IO_ERROR,
        (_, ErrorCode::Internal) => INTERNAL_ERROR,
    }
}

fn find_statement_sqlstate(error: &SqlError) -> Option<&'static str> {
    use sqlstate::*;
    Some(match error {
        SqlError::Syntax(_) => SYNTAX_ERROR,
        SqlError::UnknownTable(_) => UNDEFINED_TABLE,
        SqlError::UnknownColumn(_) => UNDEFINED_COLUMN,
        SqlError::UnknownFunction(_) => UNDEFINED_FUNCTION,
        SqlError::Unsupported(_) => FEATURE_NOT_SUPPORTED,
        SqlError::ParameterCount { .. } => UNDEFINED_PARAMETER,
        SqlError::Evaluation(_) => DATA_EXCEPTION,
        SqlError::Type(_) => INVALID_TEXT_REPRESENTATION,
        SqlError::Constraint(violation) => match violation.kind {
            ViolationKind::Unique => UNIQUE_VIOLATION,
            ViolationKind::ForeignKey => FOREIGN_KEY_VIOLATION,
            ViolationKind::Check => CHECK_VIOLATION,
            ViolationKind::NotNull => NOT_NULL_VIOLATION,
        },
        _ => return None,
    })
}
