//! The errors of this crate.

use anabranch_base::{DecodeError, ErrorCode};
use anabranch_migrate::MigrateError;
use anabranch_sql::SqlError;
use anabranch_table::{SchemaVersion, TableError};
use anabranch_tree::TreeError;

use crate::{CommitId, EntryReference};

/// The result of a history operation.
pub type Result<T, E = HistoryError> = std::result::Result<T, E>;

/// A failed history operation. Conflicts are not errors: see [`crate::MergeOutcome`].
#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    /// A tree cannot be read or written.
    #[error(transparent)]
    Tree(#[from] TreeError),
    /// A row cannot be read or written.
    #[error(transparent)]
    Table(#[from] TableError),
    /// A CHECK constraint cannot be evaluated.
    #[error(transparent)]
    Sql(#[from] SqlError),
    /// A migration cannot be compiled or run.
    #[error(transparent)]
    Migrate(#[from] MigrateError),
    /// A stored record cannot be decoded.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// A commit names a parent that the branch lacks.
    #[error("commit {commit:.12} descends from {parent:.12}, which the branch lacks")]
    UnknownParent {
        /// The refused commit.
        commit: CommitId,
        /// The commit or entry that it names.
        parent: CommitId,
    },
    /// The branch has a commit that `commit` replaces, or that replaces it or one of its originals.
    #[error(
        "commit {commit:.12} repeats writes of commit {other:.12}, because one copy of a clone has \
         committed or rewritten what another copy has too"
    )]
    RepeatedCommit {
        /// The refused commit.
        commit: CommitId,
        /// The commit of the branch.
        other: CommitId,
    },
    /// A commit does not fit the schema.
    #[error("commit {commit:.12} is invalid: {reason}")]
    InvalidCommit {
        /// The refused commit.
        commit: CommitId,
        /// What is wrong with it.
        reason: String,
    },
    /// A commit was written on a migration chain that the branch does not have.
    #[error("commit {commit:.12} was written on a schema version {version} that this branch lacks")]
    ChainMismatch {
        /// The refused commit.
        commit: CommitId,
        /// The version at which it was written.
        version: SchemaVersion,
    },
    /// The operation needs a version that an admin has retired.
    #[error("schema version {0} is retired")]
    RetiredVersion(SchemaVersion),
    /// A late commit writes to an input of a migration that this release cannot compute again.
    #[error(
        "migration {version} accepts no late write to {table}, because this release cannot \
         reproduce its stored result"
    )]
    IrreproducibleMigration {
        /// The version that the migration creates.
        version: SchemaVersion,
        /// The name of the input table.
        table: String,
    },
    /// The operation needs the trees of a version that this branch value does not hold.
    #[error("the rows of schema version {0} are not stored here")]
    VersionNotHeld(SchemaVersion),
    /// The operation needs a log entry that this branch value does not hold.
    #[error("log entry {0} is not stored here")]
    EntryNotHeld(u64),
    /// An entry does not follow the branch's last entry.
    #[error("log entry {index} does not follow entry {} ({:.12})", tip.index, tip.id)]
    BrokenLog {
        /// The index of the offending entry.
        index: u64,
        /// The branch's last entry.
        tip: EntryReference,
    },
    /// Replaying an entry did not produce the hash that the entry records.
    #[error(
        "the {subject} of schema version {version} at log entry {index} is {actual}, \
         but the log records {expected}"
    )]
    HashMismatch {
        /// Which hash differs.
        subject: &'static str,
        /// The version whose trees differ.
        version: SchemaVersion,
        /// The index of the entry.
        index: u64,
        /// The hash in the log.
        expected: String,
        /// The computed hash.
        actual: String,
    },
    /// A merge needs more memory than [`crate::History::with_max_merge_size`] allows.
    #[error(
        "merging the commits needs more than {max_size} bytes for their rows and those rows' history"
    )]
    MemoryLimit {
        /// The limit.
        max_size: usize,
    },
    /// The earlier pushes of a batch have used its memory. The push can be repeated.
    #[error("the other pushes of the batch have used its memory")]
    BatchFull,
    /// A CHECK constraint may take long on the merged rows. The push needs
    /// [`crate::History::prepare_pushes`].
    #[error("checking the merged rows would delay the other pushes of the batch")]
    ExpensiveCheck,
    /// The resolution of a push with [`crate::LateResolution::Deferred`] would be a late commit.
    #[error("resolving the conflicts of the push would write to an older schema version")]
    DeferredResolution,
    /// A migration does not give the result that the entry of its upgrade records.
    #[error("migration {version} does not give the result that the log records: {cause}")]
    DivergedMigration {
        /// The version that the migration creates.
        version: SchemaVersion,
        /// How the results differ.
        cause: String,
    },
    /// The side that was chosen for a conflict would give wrong rows.
    #[error("that side cannot win the conflict: {0}")]
    RefusedChoice(String),
    /// Stored history contradicts the schema or itself.
    #[error("the stored history is inconsistent: {0}")]
    Inconsistent(String),
}

impl HistoryError {
    /// Returns the class of this error.
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::Tree(error) => error.get_code(),
            Self::Table(error) => error.get_code(),
            Self::Sql(error) => error.get_code(),
            Self::Migrate(error) => error.get_code(),
            Self::Decode(error) => error.get_code(),
            Self::MemoryLimit { .. } => ErrorCode::Limit,
            Self::RepeatedCommit { .. } => ErrorCode::Conflict,
            Self::BatchFull | Self::ExpensiveCheck | Self::DeferredResolution => {
                ErrorCode::Unavailable
            }
            Self::RefusedChoice(_) => ErrorCode::Conflict,
            Self::InvalidCommit { .. } => ErrorCode::InvalidInput,
            Self::ChainMismatch { .. }
            | Self::RetiredVersion(_)
            | Self::IrreproducibleMigration { .. } => ErrorCode::SchemaVersion,
            Self::VersionNotHeld(_) | Self::EntryNotHeld(_) => ErrorCode::Missing,
            Self::BrokenLog { .. } | Self::UnknownParent { .. } => ErrorCode::HistoryMismatch,
            Self::HashMismatch { .. } | Self::DivergedMigration { .. } | Self::Inconsistent(_) => {
                ErrorCode::Corrupt
            }
        }
    }
}
