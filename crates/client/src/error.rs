//! The errors of this crate, each with the command that gets the user further.

use anabranch_base::{DecodeError, ErrorCode};
use anabranch_history::{CommitId, HistoryError};
use anabranch_migrate::MigrateError;
use anabranch_mirror::{MirrorError, MissingHistory};
use anabranch_protocol::RemoteError;
use anabranch_sql::SqlError;
use anabranch_store::StoreError;
use anabranch_table::{SchemaVersion, TableError};
use anabranch_transfer::TransferError;
use anabranch_tree::TreeError;
use itertools::Itertools;

/// The most commit IDs that a hint lists.
const MAX_HINTED_COMMIT_COUNT: usize = 20;

/// The result of an operation on a clone.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failed operation on a clone. Unless a variant says otherwise, the clone is unchanged.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file or a chunk cannot be read or written.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A tree cannot be read or written.
    #[error(transparent)]
    Tree(#[from] TreeError),
    /// A row or a key is invalid or cannot be read.
    #[error(transparent)]
    Table(#[from] TableError),
    /// A statement failed.
    #[error(transparent)]
    Sql(#[from] SqlError),
    /// A migration is invalid or fails on the rows.
    #[error(transparent)]
    Migrate(#[from] MigrateError),
    /// A file cannot be imported or exported.
    #[error(transparent)]
    Transfer(#[from] TransferError),
    /// History cannot be merged or replayed.
    #[error(transparent)]
    History(#[from] HistoryError),
    /// The remote refused a request or did not answer.
    #[error(transparent)]
    Remote(#[from] RemoteError),
    /// The store's copy of a remote branch cannot be advanced, for a reason that has no other variant.
    #[error(transparent)]
    Mirror(MirrorError),
    /// A stored record cannot be decoded.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The schema versions of two parties do not allow the operation.
    #[error(transparent)]
    SchemaVersion(#[from] VersionError),
    /// A merge stopped. The clone reads as before, and [`crate::Repository::list_conflicts`] has
    /// the details.
    #[error("the merge has {conflict_count} conflict(s); the first: {first}")]
    Conflict {
        /// The number of conflicts.
        conflict_count: usize,
        /// The description of the first one.
        first: String,
    },
    /// A write failed at a point where it may have taken effect, in the clone or on the remote. If
    /// the cause is an unavailable remote, the error has that class.
    #[error("the write may have taken effect: {0}")]
    InDoubt(#[source] Box<Error>),
    /// The cause of an [`Error::InDoubt`] of a claim or a script, whose outcome a later sync reports.
    #[error("{cause}; the ID of its outcome is {id}")]
    Unsettled {
        /// The ID under which the sync reports it.
        id: crate::OutcomeId,
        /// Whether a session made the request, so that no command reports it.
        is_in_session: bool,
        /// Why the operation failed.
        #[source]
        cause: Box<Error>,
    },
    /// A sync or a pull failed after its policy had resolved conflicts. The clone keeps that
    /// resolution, so no later command reports it. The error has the class and the hint of `cause`.
    #[error("{cause}; before that, the policy resolved {resolved_conflict_count} conflict(s){}{}{}",
        .discarded_writes.iter().map(|write| format!("; it discarded {write}")).collect::<String>(),
        .accepted_losses.iter().map(|loss| format!("; it accepted {loss}")).collect::<String>(),
        .outcome_ids.iter().map(|id| format!("; the ID of a resolution is {id}")).collect::<String>())]
    AfterResolution {
        /// The number of conflicts.
        resolved_conflict_count: usize,
        /// The writes that the resolution has discarded.
        discarded_writes: Vec<crate::ListedWrite>,
        /// The rows whose loss in a migration it has accepted.
        accepted_losses: Vec<crate::AcceptedLoss>,
        /// The ID of each resolution.
        outcome_ids: Vec<crate::OutcomeId>,
        /// Empty once the error has left this crate.
        #[doc(hidden)]
        reservations: Vec<crate::Reservation>,
        /// Why the operation failed.
        #[source]
        cause: Box<Error>,
    },
    /// A claim was discarded.
    #[error("the claim was discarded: {0}")]
    ClaimLost(String),
    /// A claim was discarded although no row that it matched was taken. After a pull, it can succeed.
    #[error("the claim was discarded because its reads are stale: {0}")]
    ClaimStale(String),
    /// Another transaction changed a row that this one changed. A retry is safe.
    #[error("the transaction was rolled back: {0}")]
    Serialization(String),
    /// A statement ran in a transaction that an earlier statement had failed.
    #[error("the transaction has failed, so statements are ignored until ROLLBACK")]
    FailedTransaction,
    /// A statement that writes ran in a transaction that was begun with `READ ONLY`.
    #[error("the transaction is read-only")]
    ReadOnlyTransaction,
    /// The operation cannot be done as asked.
    #[error("{message}")]
    Refused {
        /// The class of the error.
        code: ErrorCode,
        /// What is wrong.
        message: String,
        /// What to do instead.
        hint: Option<String>,
    },
}

/// A mismatch of schema versions.
#[derive(Debug, thiserror::Error)]
pub enum VersionError {
    /// The other branch has migrations that the clone lacks.
    #[error("this clone is at schema version {local}, but {other} is at version {other_version}")]
    Older {
        /// The clone's version.
        local: SchemaVersion,
        /// Names the other branch.
        other: String,
        /// Its version.
        other_version: SchemaVersion,
    },
    /// The branch to merge has migrations that the current branch lacks.
    #[error(
        "this branch is at schema version {local}, but {source_name} is at version {source_version}"
    )]
    OlderThanSource {
        /// The current branch's version.
        local: SchemaVersion,
        /// Names the branch to merge.
        source_name: String,
        /// Its version.
        source_version: SchemaVersion,
    },
    /// The clone has migrations that the remote lacks.
    #[error("this clone is at schema version {local}, but the remote is at version {remote}")]
    Newer {
        /// The clone's version.
        local: SchemaVersion,
        /// The remote's version.
        remote: SchemaVersion,
    },
    /// Two chains have different migrations under one number.
    #[error(
        "this clone (schema version {local}) and {other} (schema version {other_version}) \
         have different migrations number {first_different}"
    )]
    Diverged {
        /// The clone's version.
        local: SchemaVersion,
        /// Names the other chain.
        other: String,
        /// Its version.
        other_version: SchemaVersion,
        /// The first version whose chain hashes differ.
        first_different: SchemaVersion,
    },
    /// A file differs from the applied migration of its number.
    #[error(
        "{file_name} differs from the migration {version} that this clone (schema version {local}) \
         has applied"
    )]
    ChangedFile {
        /// The clone's version.
        local: SchemaVersion,
        /// The name of the file.
        file_name: String,
        /// Its version.
        version: SchemaVersion,
    },
    /// Commits wrote to a retired version or to an input of an irreproducible migration. The
    /// operation went on without them.
    #[error("{} commit(s) cannot be delivered and are kept on the branch {branch:?}: {cause}", commits.len())]
    Undeliverable {
        /// The commits, oldest first.
        commits: Vec<CommitId>,
        /// Why the first of them cannot be delivered.
        cause: String,
        /// The branch that has the commits.
        branch: String,
    },
    /// The caller requires another version than the clone's.
    #[error("this clone is at schema version {local}, but the caller expects version {expected}")]
    Unexpected {
        /// The clone's version.
        local: SchemaVersion,
        /// The version of the connection or of the command.
        expected: SchemaVersion,
    },
}

impl VersionError {
    fn get_hint(&self) -> String {
        match self {
            Self::Older { .. } => "run `anabranch migrate`, then repeat the command".into(),
            Self::OlderThanSource { source_name, .. } => format!(
                "run `anabranch migrate --from-branch {source_name}` and repeat the command; \
                 `anabranch push --upgrade` then upgrades this branch on the remote"
            ),
            Self::Newer { .. } => {
                "run `anabranch push --upgrade` with an admin token, or `anabranch migrate abort`"
                    .into()
            }
            Self::Diverged { .. } => "run `anabranch migrate abort`, then `anabranch migrate`; \
                 give your own migration the next free number"
                .into(),
            Self::ChangedFile { local, .. } => format!(
                "move the change to {:04}_NAME.sql, or undo an unpublished migration with \
                 `anabranch migrate abort` and repeat the command",
                local.0 + 1
            ),
            Self::Undeliverable { commits, branch, .. } => format!(
                "print their rows with `anabranch show COMMIT` ({:.12}; `anabranch log {branch}` \
                 lists all), write them again at this schema version, and repeat the command",
                commits.iter().take(MAX_HINTED_COMMIT_COUNT).format(", ")
            ),
            Self::Unexpected { local, expected } if local < expected => {
                format!("run `anabranch migrate --to {expected}`")
            }
            Self::Unexpected { local, .. } => {
                format!(
                    "reconnect or run `SET schema_version = {local}`, with a tool that supports it"
                )
            }
        }
    }
}

impl From<MirrorError> for Error {
    fn from(error: MirrorError) -> Self {
        match error {
            MirrorError::Store(error) => error.into(),
            MirrorError::Tree(error) => error.into(),
            MirrorError::Migrate(error) => error.into(),
            MirrorError::History(error) => error.into(),
            MirrorError::Remote(error) => error.into(),
            MirrorError::Decode(error) => error.into(),
            error => Self::Mirror(error),
        }
    }
}

impl Error {
    /// Returns a [`Error::Refused`] without a hint.
    pub fn refuse(code: ErrorCode, message: impl Into<String>) -> Self {
        Self::Refused { code, message: message.into(), hint: None }
    }

    /// Returns a [`Error::Refused`] with a hint.
    pub fn refuse_with_hint(
        code: ErrorCode,
        message: impl Into<String>,
        hint: impl Into<String>,
    ) -> Self {
        Self::Refused { code, message: message.into(), hint: Some(hint.into()) }
    }

    /// Returns this error as the cause of an [`Error::InDoubt`], unless it is one.
    pub(crate) fn into_in_doubt(self) -> Self {
        if let Self::InDoubt(_) = self { self } else { Self::InDoubt(self.into()) }
    }

    /// Adds to `missing` the history that this error names. Returns the error if that is nothing
    /// new, so that a retry would not help.
    pub(crate) fn record_missing_history(self, missing: &mut MissingHistory) -> Result<()> {
        match &self {
            Self::History(error) if missing.insert(error) => Ok(()),
            _ => Err(self),
        }
    }

    /// Returns the class of this error.
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::Store(error) => error.get_code(),
            Self::Tree(error) => error.get_code(),
            Self::Table(error) => error.get_code(),
            Self::Sql(error) => error.get_code(),
            Self::Migrate(error) => error.get_code(),
            Self::Transfer(error) => error.get_code(),
            Self::History(error) => error.get_code(),
            Self::Remote(error) => error.get_code(),
            Self::Mirror(error) => error.get_code(),
            Self::Decode(error) => error.get_code(),
            Self::SchemaVersion(_) => ErrorCode::SchemaVersion,
            Self::Conflict { .. }
            | Self::ClaimLost(_)
            | Self::ClaimStale(_)
            | Self::Serialization(_) => ErrorCode::Conflict,
            Self::FailedTransaction | Self::ReadOnlyTransaction => ErrorCode::Sql,
            Self::InDoubt(cause) => match cause.get_code() {
                ErrorCode::Unavailable | ErrorCode::NotCached => ErrorCode::Unavailable,
                _ => ErrorCode::InDoubt,
            },
            Self::Unsettled { cause, .. } | Self::AfterResolution { cause, .. } => cause.get_code(),
            Self::Refused { code, .. } => *code,
        }
    }

    /// Returns what the user can do next, as a command where there is one.
    pub fn get_hint(&self) -> Option<String> {
        let hint = match (self, self.get_code()) {
            (Self::Refused { hint: Some(hint), .. }, _) => hint,
            (Self::AfterResolution { cause, .. }, _) => return cause.get_hint(),
            (Self::SchemaVersion(error), _) => return Some(error.get_hint()),
            (Self::Conflict { .. }, _) => {
                "run `anabranch conflicts`, then `anabranch resolve` with --ours, --theirs or --sql"
            }
            (Self::ClaimLost(_), _) => "run `anabranch pull` to see the current rows",
            (Self::ClaimStale(_), _) => "run `anabranch pull`, then repeat the claim",
            (Self::InDoubt(cause), _)
                if matches!(**cause, Self::Unsettled { is_in_session: true, .. }) =>
            {
                "sync on this connection, or close it and sync on a new one, to learn the outcome"
            }
            (Self::InDoubt(_), ErrorCode::Unavailable) => {
                "run `anabranch sync` to learn the outcome"
            }
            (Self::InDoubt(_), _) => {
                "remove the cause and run `anabranch sync` if the clone has a remote; then check the \
                 rows before you repeat the command"
            }
            (Self::History(HistoryError::RetiredVersion(_)), _) => {
                "run `anabranch sync` and repeat the command; if it needs the rows of that version, \
                 as a revert does, write the change with SQL instead"
            }
            (Self::History(HistoryError::RepeatedCommit { .. }), _) => {
                "run `anabranch commit` and `anabranch sync`, or the `anabranch merge` that stopped"
            }
            (Self::Serialization(_), _) => "repeat the transaction",
            (Self::Store(StoreError::StaleHandle(_)), _) => {
                "reopen the clone: restart `anabranch serve` or the command that has it open, or \
                 call `Repository::open` again"
            }
            (Self::Sql(SqlError::UnknownTable(_)), _) => "run `anabranch schema` to see the tables",
            (Self::Transfer(TransferError::Sql(SqlError::UnknownTable(_))), _) => {
                "run `anabranch schema` to see the tables; a migration with CREATE TABLE adds one"
            }
            (Self::Migrate(error) | Self::History(HistoryError::Migrate(error)), _)
                if error.get_hint().is_some() =>
            {
                error.get_hint()?
            }
            (Self::Transfer(error), _) if error.get_hint().is_some() => error.get_hint()?,
            // The protocol has one code for all absent objects.
            (_, ErrorCode::NotFound)
                if self.to_string().starts_with("the remote has no branch ") =>
            {
                "if that branch was deleted, run `anabranch switch -c NEW_BRANCH` and `anabranch \
                 sync` to publish your commits again, or `anabranch switch main` and `anabranch \
                 merge BRANCH`"
            }
            (_, ErrorCode::Corrupt | ErrorCode::Missing) => "run `anabranch verify --repair`",
            (_, ErrorCode::DiskFull) => {
                "free disk space or run `anabranch gc`, then repeat the command"
            }
            (_, ErrorCode::Unavailable) => "repeat the command; no commit is ever applied twice",
            (_, ErrorCode::NotCached) => "repeat the command when the remote is reachable",
            (_, ErrorCode::RootExpired) => "run `anabranch sync`, then repeat the command",
            (_, ErrorCode::Unauthorized) if self.to_string().contains(" to the author ") => {
                "set ANABRANCH_AUTHOR, and make the commits again with `anabranch reset REVISION` \
                 and `anabranch commit`"
            }
            (_, ErrorCode::Unauthorized) if self.to_string().contains(" is restricted") => {
                "`anabranch token list` with an admin token shows what each token may do"
            }
            (_, ErrorCode::Unauthorized) => {
                "check the token and the certificate authority: ANABRANCH_TOKEN and \
                 ANABRANCH_CA_FILE override ~/.config/anabranch/credentials.toml"
            }
            (_, ErrorCode::HistoryMismatch) => {
                "if the remote was restored from a backup, run `anabranch push --recover` to push \
                 the commits that it lost; add `--upgrade` if it also lost migrations"
            }
            _ => return None,
        };
        Some(hint.to_owned())
    }
}
