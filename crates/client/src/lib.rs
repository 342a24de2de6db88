//! The Anabranch library: a clone of a versioned SQL database.
//!
//! A [`Repository`] is a handle to a clone on disk. It commits, branches, migrates and syncs. A
//! [`Connection`] runs SQL on it. Every operation is blocking, atomic and safe beside other
//! processes, and what it reports as done is durable.
//!
//! ```
//! use anabranch_client::{Options, Repository, Value};
//!
//! # fn main() -> anabranch_client::Result<()> {
//! # let directory = tempfile::tempdir().unwrap();
//! let repository = Repository::init(directory.path(), None, Options::default())?;
//! let mut connection = repository.connect_sql()?;
//! connection.query("CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT NOT NULL)", &[])?;
//! connection.query("INSERT INTO issues VALUES ($1, $2)", &["a-1".into(), "First".into()])?;
//! repository.commit("Add the first issue")?;
//!
//! let result = connection.query("SELECT title FROM issues", &[])?;
//! assert_eq!(result.rows, [[Value::from("First")]]);
//! assert_eq!(repository.get_status()?.unpushed_commit_count, 1);
//! # Ok(())
//! # }
//! ```

mod announcement;
mod commit;
mod commit_factory;
mod connections;
mod error;
mod feed;
mod maintenance;
mod merging;
mod options;
mod outcomes;
mod pending;
mod remote;
mod report_json;
mod repository;
mod requests;
mod revisions;
mod sql;
mod status;
mod storage;
mod sync;
mod transfer;
mod uncommitted;
mod upgrade;

pub use anabranch_base::ErrorCode;
pub use anabranch_history::{CommitId, ConflictKind};
pub use anabranch_migrate::{MigrationFile, UndeclaredReference, read_migration_directory};
pub use anabranch_mirror::{Progress, ProgressCallback, TailPolicy, Warning, WarningCallback};
pub use anabranch_protocol::{Credentials, Cursor, FeedCommitInfo};
pub use anabranch_sql::{Outcome, ResultColumn, ResultSet, RowSink, SqlError, Statement};
pub use anabranch_store::BulkPriority;
pub use anabranch_table::{ChainHash, ColumnType, RootHash, Row, SchemaVersion, Value};
pub use anabranch_transfer::{DateOrder, Format, ImportOptions, ImportReport};

pub use error::{Error, Result, VersionError};
pub use feed::{
    Changes, FollowOptions, WatchCursor, WatchOptions, WatchStart, WatchedCommit, Watcher,
};
pub use maintenance::{GarbageReport, VerifyReport};
pub use merging::{
    AcceptedLoss, ConflictPolicy, ConflictReport, ListedWrite, MergeReport, NamedRow,
    ResolveReport, Side, WriteListing,
};
pub use options::{ClientFactory, GarbageCollector, Options};
pub use outcomes::{CallGuard, ClaimLoss, OutcomeId, Receipt, Reservation, SettledClaim};
pub use remote::DEFAULT_REMOTE;
pub use repository::Repository;
pub use requests::SettledScript;
pub use revisions::{BranchInfo, CommitInfo, ResetMode, RevertReport, RowDifference, RowRevision};
pub use sql::{
    CommitMode, Connection, JsonCell, JsonRow, ScriptOptions, ScriptReport, TransactionStatus,
    has_side_effects, is_connection_setting, make_names_distinct,
};
pub use status::Status;
pub use sync::{CloneRequest, DaemonTarget, PushOptions, SyncReport, UpgradeMode};
pub use transfer::SqliteImportReport;
pub use upgrade::{
    AbortReport, CheckedMigration, MigrateReport, MigrationSource, MigrationStatus, RowCountChange,
};

#[cfg(doctest)]
#[doc = include_str!("../../../docs/library.md")]
struct LibraryManual;
