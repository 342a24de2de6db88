//! The stable classification of every error that reaches a user.

use serde::de::IntoDeserializer;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The class of an error. The variant order is part of the protocol: append only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum ErrorCode {
    /// The command or call is malformed, or not valid in the clone's current state.
    Usage,
    /// A merge has conflicts, or a claim was lost.
    Conflict,
    /// The schema versions of two parties do not allow the operation.
    SchemaVersion,
    /// The remote or a lock did not answer in time. A retry is safe.
    Unavailable,
    /// A statement cannot be parsed, prepared or evaluated.
    Sql,
    /// A row violates a type or a constraint.
    Constraint,
    /// A migration could give different results on different clones.
    Nondeterministic,
    /// Stored or received data fails its checksum or cannot be decoded.
    Corrupt,
    /// Stored data that should exist is absent.
    Missing,
    /// The file system has no space left.
    DiskFull,
    /// The token is missing, wrong, expired, revoked or too weak.
    Unauthorized,
    /// A named database, branch, revision, table or file does not exist.
    NotFound,
    /// An input file or a message is malformed.
    InvalidInput,
    /// A documented limit is exceeded.
    Limit,
    /// The operation was cancelled.
    Cancelled,
    /// The remote lacks a log entry that the clone has.
    HistoryMismatch,
    /// The format or protocol version is not one that this release reads.
    UnsupportedFormat,
    /// The operating system reported another error.
    Io,
    /// An internal invariant does not hold.
    Internal,
    /// The write may have taken effect, so a retry may apply it twice.
    InDoubt,
    /// A lazy clone needs data and cannot reach the remote. A retry is safe.
    NotCached,
    /// The remote no longer has the state that a lazy clone reads. A pull replaces it.
    RootExpired,
    /// A script for the remote did not change the expected number of rows, and had no effect.
    RowCountMismatch,
}

impl ErrorCode {
    /// Returns the value of `error.code` in JSON output.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Usage => "usage",
            Self::Conflict => "conflict",
            Self::SchemaVersion => "schema_version",
            Self::Unavailable => "unavailable",
            Self::Sql => "sql",
            Self::Constraint => "constraint",
            Self::Nondeterministic => "nondeterministic",
            Self::Corrupt => "corrupt",
            Self::Missing => "missing",
            Self::DiskFull => "disk_full",
            Self::Unauthorized => "unauthorized",
            Self::NotFound => "not_found",
            Self::InvalidInput => "invalid_input",
            Self::Limit => "limit",
            Self::Cancelled => "cancelled",
            Self::HistoryMismatch => "history_mismatch",
            Self::UnsupportedFormat => "unsupported_format",
            Self::Io => "io",
            Self::Internal => "internal",
            Self::InDoubt => "in_doubt",
            Self::RowCountMismatch => "row_count_mismatch",
            Self::NotCached => "not_cached",
            Self::RootExpired => "root_expired",
        }
    }

    /// Returns the exit status of a command that fails with this code.
    pub fn get_exit_status(self) -> u8 {
        match self {
            Self::Usage => 2,
            Self::Conflict | Self::RowCountMismatch => 3,
            Self::SchemaVersion => 4,
            Self::Unavailable | Self::NotCached => 5,
            Self::InDoubt => 6,
            _ => 1,
        }
    }

    /// Classifies an operating system error.
    pub fn from_io_error(error: &std::io::Error) -> Self {
        match error.kind() {
            std::io::ErrorKind::StorageFull | std::io::ErrorKind::QuotaExceeded => Self::DiskFull,
            _ => Self::Io,
        }
    }
}

impl Serialize for ErrorCode {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for ErrorCode {
    /// A code of a later release reads as `UnsupportedFormat`, so that its message reaches the user.
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let index =
            IntoDeserializer::<D::Error>::into_deserializer(u32::deserialize(deserializer)?);
        Ok(Self::deserialize(index).unwrap_or(Self::UnsupportedFormat))
    }
}

impl std::fmt::Display for ErrorCode {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.as_str())
    }
}
