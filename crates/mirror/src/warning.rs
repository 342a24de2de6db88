//! Events that do not make an operation fail, but that its user must learn of.

use std::sync::Arc;

use anabranch_table::SchemaVersion;

/// Receives warnings.
pub type WarningCallback = Arc<dyn Fn(&Warning) + Send + Sync>;

/// Something unusual that an operation did.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Warning {
    /// The rows of a version were copied from the remote, because the remote has found that this
    /// release cannot reproduce its migration.
    #[error("copied schema version {0} from the remote, because its migration is irreproducible")]
    IrreproducibleMigration(SchemaVersion),
    /// The rows of a version were copied from the remote, because this host computed others. Unless
    /// an earlier release published the migration, the cause is a bug or faulty hardware.
    #[error(
        "copied schema version {version} from the remote, because its migration diverged: {cause}"
    )]
    DivergedMigration {
        /// The version that the migration creates.
        version: SchemaVersion,
        /// How the local result differs.
        cause: String,
    },
    /// The fetch daemon could not build a version ahead. The first `migrate` on the store does so.
    #[error("cannot build schema version {version} in the background: {cause}")]
    BuildFailed {
        /// The version that the migration creates.
        version: SchemaVersion,
        /// The error that ended the build.
        cause: String,
    },
    /// The rows that the store or the clone had since the last compaction differ from the remote's.
    /// The cause is a bug or faulty hardware.
    #[error(
        "recent reads may have returned wrong rows, which a pull replaces by the remote's: {0}"
    )]
    WrongRows(String),
    /// The fetch daemon could not compact its mirror. It tries again.
    #[error("cannot compact the store's mirror: {0}")]
    CompactionFailed(String),
    /// A statement of a migration could not give the clone's local tables all of its rows.
    #[error("the local tables may lack rows: {0}")]
    IncompleteLocalTables(String),
    /// A clone that is kept pulled cannot pull for now.
    #[error("the clone is falling behind the remote: {0}")]
    PullFailed(String),
}
