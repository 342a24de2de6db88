//! Errors of a node and of its log.

use std::io;
use std::path::{Path, PathBuf};

use anabranch_base::ErrorCode;
use anabranch_transport::Refusal;

/// The failure of an operation on a [`Node`](crate::Node).
#[derive(Debug, thiserror::Error)]
pub enum ConsensusError {
    /// The operation was not started because this node does not lead the cluster.
    #[error("this node is not the leader")]
    NotLeader {
        /// The leader, if this node has heard from one recently.
        leader_address: Option<String>,
    },
    /// The operation did not complete. It may still take effect.
    #[error("{0}")]
    Unavailable(String),
    /// A call to another node failed.
    #[error("node {address}: {refusal}")]
    Peer {
        /// The address of that node.
        address: String,
        /// The class and description of the failure.
        refusal: Refusal,
    },
    /// A setting or an argument is not valid.
    #[error("{0}")]
    InvalidArgument(String),
    /// The log cannot be used.
    #[error(transparent)]
    Log(#[from] LogError),
}

impl ConsensusError {
    /// Returns the class of this error.
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::NotLeader { .. } | Self::Unavailable(_) => ErrorCode::Unavailable,
            Self::Peer { refusal, .. } => refusal.code,
            Self::InvalidArgument(_) => ErrorCode::Usage,
            Self::Log(error) => error.get_code(),
        }
    }

    pub(crate) fn unavailable(reason: impl ToString) -> Self {
        Self::Unavailable(reason.to_string())
    }
}

/// The failure to open or write the log.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    /// A file operation failed.
    #[error("{}: {source}", path.display())]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The operating system's error.
        source: io::Error,
    },
    /// Data that was durable is corrupt or absent.
    #[error("{} is damaged: {reason}", path.display())]
    Damaged {
        /// The file or directory.
        path: PathBuf,
        /// What the check found.
        reason: String,
    },
    /// A segment was written by a release with another format.
    #[error("{} has format version {actual}, but this release reads {expected}", path.display())]
    UnsupportedVersion {
        /// The segment.
        path: PathBuf,
        /// The version that this release writes.
        expected: u32,
        /// The version of the segment.
        actual: u32,
    },
    /// The log or the bootstrap marker belongs to another cluster or to another node.
    #[error("{} belongs to {actual}, but the configuration is for {expected}", path.display())]
    WrongOwner {
        /// The directory or marker.
        path: PathBuf,
        /// The configured node and cluster.
        expected: String,
        /// The stored node and cluster.
        actual: String,
    },
    /// Another process uses the log.
    #[error("{} is in use by another process", .0.display())]
    Locked(PathBuf),
}

impl LogError {
    /// Returns the class of this error.
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::Io { source, .. } => ErrorCode::from_io_error(source),
            Self::Damaged { .. } => ErrorCode::Corrupt,
            Self::UnsupportedVersion { .. } => ErrorCode::UnsupportedFormat,
            Self::WrongOwner { .. } => ErrorCode::Usage,
            Self::Locked(_) => ErrorCode::Unavailable,
        }
    }

    pub(crate) fn damaged(path: &Path, reason: impl ToString) -> Self {
        Self::Damaged { path: path.to_owned(), reason: reason.to_string() }
    }
}

/// Attaches a path to an I/O error.
pub(crate) trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T, LogError>;
}

impl<T> WithPath<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T, LogError> {
        self.map_err(|source| LogError::Io { path: path.to_owned(), source })
    }
}
