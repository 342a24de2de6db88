//! The errors of this crate, and how a node reports them to clients and to the consensus module.

use anabranch_base::{DecodeError, ErrorCode};
use anabranch_consensus::{ApplicationError, ConsensusError};
use anabranch_history::HistoryError;
use anabranch_migrate::MigrateError;
use anabranch_protocol::{Failure, RemoteError};
use anabranch_store::StoreError;
use anabranch_transport::TransportError;
use anabranch_tree::TreeError;

pub(crate) type Result<T, E = ServerError> = std::result::Result<T, E>;

/// A failure of a node or of a cluster command.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    /// A chunk or a file cannot be read or written.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A tree cannot be read or written.
    #[error(transparent)]
    Tree(#[from] TreeError),
    /// A migration cannot be compiled or run.
    #[error(transparent)]
    Migrate(#[from] MigrateError),
    /// A log cannot be read or extended.
    #[error(transparent)]
    History(#[from] HistoryError),
    /// A record cannot be decoded.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The node cannot reach its peers or its Raft log.
    #[error(transparent)]
    Consensus(#[from] ConsensusError),
    /// The node cannot listen.
    #[error(transparent)]
    Transport(#[from] TransportError),
    /// A call to a remote failed.
    #[error(transparent)]
    Remote(#[from] RemoteError),
    /// A certificate cannot be generated.
    #[error("cannot generate a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    /// A request is not served, for a reason that its client receives unchanged.
    #[error(transparent)]
    Failed(#[from] Failure),
}

impl ServerError {
    pub(crate) fn refuse(code: ErrorCode, message: impl Into<String>) -> Self {
        Failure::refuse(code, message).into()
    }

    pub(crate) fn create_unavailable(reason: impl Into<String>) -> Self {
        Failure::Unavailable(reason.into()).into()
    }

    /// Returns the class of this error.
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::Store(error) => error.get_code(),
            Self::Tree(error) => error.get_code(),
            Self::Migrate(error) => error.get_code(),
            Self::History(error) => error.get_code(),
            Self::Decode(error) => error.get_code(),
            Self::Consensus(error) => error.get_code(),
            Self::Transport(error) => error.get_code(),
            Self::Remote(error) => error.get_code(),
            Self::Certificate(_) => ErrorCode::InvalidInput,
            Self::Failed(failure) => failure.get_code(),
        }
    }

    /// Returns whether the cause lies in this node, so that another node may succeed.
    pub(crate) fn is_local(&self) -> bool {
        use ErrorCode::{Cancelled, Corrupt, DiskFull, Io, Missing, Unavailable};
        matches!(self.get_code(), Cancelled | Corrupt | DiskFull | Io | Missing | Unavailable)
    }

    /// Returns whether the same work can succeed later on this node, with the same stored data.
    pub(crate) fn is_transient(&self) -> bool {
        use ErrorCode::{Cancelled, DiskFull, Io, Unavailable, UnsupportedFormat};
        matches!(self.get_code(), Cancelled | DiskFull | Io | Unavailable | UnsupportedFormat)
    }

    pub(crate) fn into_store_error(self) -> StoreError {
        match self {
            Self::Store(error) => error,
            error => StoreError::External { code: error.get_code(), message: error.to_string() },
        }
    }
}

/// Returns whether an error with `code` means that stored data is absent or wrong.
pub(crate) fn is_damage(code: ErrorCode) -> bool {
    matches!(code, ErrorCode::Missing | ErrorCode::Corrupt)
}

/// Fails if `count` of `subject` exceeds `limit`.
pub(crate) fn check_limit(subject: &str, count: usize, limit: usize) -> Result<()> {
    if count > limit {
        let message = format!("{count} {subject} exceed the limit of {limit}");
        return Err(ServerError::refuse(ErrorCode::Limit, message));
    }
    Ok(())
}

impl From<tokio::task::JoinError> for ServerError {
    fn from(error: tokio::task::JoinError) -> Self {
        Failure::OutcomeUnknown(format!("the request failed: {error}")).into()
    }
}

impl From<ServerError> for Failure {
    fn from(error: ServerError) -> Self {
        match error {
            ServerError::Failed(failure) => failure,
            ServerError::Consensus(ConsensusError::NotLeader { leader_address }) => {
                Self::NotLeader { leader_address }
            }
            error if error.is_local() => {
                if error.get_code() != ErrorCode::Unavailable {
                    tracing::error!(%error, "cannot serve a request");
                }
                Self::Unavailable(error.to_string())
            }
            error => Self::refuse(error.get_code(), error.to_string()),
        }
    }
}

impl From<ServerError> for ApplicationError {
    /// A committed command or checkpoint is valid, so a failure that does not pass by itself means
    /// that this node's state is wrong.
    fn from(error: ServerError) -> Self {
        let create = if error.is_transient() { Self::Transient } else { Self::Damaged };
        create(error.to_string())
    }
}
