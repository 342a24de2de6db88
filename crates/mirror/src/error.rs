//! The errors of this crate.

use anabranch_base::{DecodeError, ErrorCode};
use anabranch_history::{EntryReference, HistoryError};
use anabranch_migrate::MigrateError;
use anabranch_protocol::RemoteError;
use anabranch_store::StoreError;
use anabranch_table::SchemaVersion;
use anabranch_tree::TreeError;

/// The result of an operation on mirrors or migration results.
pub type Result<T, E = MirrorError> = std::result::Result<T, E>;

/// A failed operation. It has published no state that it knew to be wrong.
#[derive(Debug, thiserror::Error)]
pub enum MirrorError {
    /// A file or a chunk cannot be read or written.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A tree cannot be read or written.
    #[error(transparent)]
    Tree(#[from] TreeError),
    /// A migration fails on the rows.
    #[error(transparent)]
    Migrate(#[from] MigrateError),
    /// Entries cannot be replayed.
    #[error(transparent)]
    History(#[from] HistoryError),
    /// The remote refused a request or did not answer.
    #[error(transparent)]
    Remote(#[from] RemoteError),
    /// A record cannot be decoded.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The remote's log lacks an entry that it had before.
    #[error("the remote does not have log entry {} ({:.12}), which it had before", .0.index, .0.id)]
    LostEntry(EntryReference),
    /// The database at this URL has another ID than at the first contact.
    #[error("the database {0} is not the one that was cloned, but has the same name")]
    OtherDatabase(String),
    /// The reply to a request for the entries after this index has no answer to it.
    #[error("the remote did not answer the pull of the entries after {0}")]
    UnansweredPull(u64),
    /// The rows of a mirror differ from the remote's, and the store has removed the branch's mirrors.
    #[error("this host computed wrong rows, and the next pull downloads the remote's instead: {0}")]
    WrongRows(String),
    /// The caller cancelled the migration to this version.
    #[error("migration {0} was aborted")]
    CancelledMigration(SchemaVersion),
    /// The disk lacks the space for a background build.
    #[error(
        "the store's disk has {free_bytes} free bytes, and at least {required_bytes} are needed"
    )]
    LowDiskSpace {
        /// The free space.
        free_bytes: u64,
        /// The estimate of what the build writes.
        required_bytes: u64,
    },
}

impl MirrorError {
    /// Returns the class of this error.
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::Store(error) => error.get_code(),
            Self::Tree(error) => error.get_code(),
            Self::Migrate(error) => error.get_code(),
            Self::History(error) => error.get_code(),
            Self::Remote(error) => error.get_code(),
            Self::Decode(error) => error.get_code(),
            Self::LostEntry(_) | Self::OtherDatabase(_) => ErrorCode::HistoryMismatch,
            Self::WrongRows(_) => ErrorCode::Corrupt,
            Self::UnansweredPull(_) => ErrorCode::Internal,
            Self::CancelledMigration(_) => ErrorCode::Cancelled,
            Self::LowDiskSpace { .. } => ErrorCode::DiskFull,
        }
    }
}
