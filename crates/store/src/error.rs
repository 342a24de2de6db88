//! The errors of this crate.

use std::io;
use std::path::{Path, PathBuf};

use anabranch_base::ErrorCode;

use crate::ChunkHash;

/// A failure of a chunk store or a state file.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The store has no copy of the chunk.
    #[error("chunk {0} is missing")]
    Missing(ChunkHash),
    /// Every copy of the chunk is damaged. Putting a good copy repairs it.
    #[error("chunk {hash} is corrupt: {reason}")]
    Corrupt {
        /// The requested chunk.
        hash: ChunkHash,
        /// Which check failed, and where.
        reason: String,
    },
    /// A file fails its checksum or has another type than expected.
    #[error("{} is corrupt: {reason}", path.display())]
    CorruptFile {
        /// The damaged file.
        path: PathBuf,
        /// Which check failed.
        reason: String,
    },
    /// Received bytes are not a valid chunk or batch of chunks.
    #[error("malformed chunk data: {0}")]
    Malformed(String),
    /// A file was written by a release with another format.
    #[error("{} has format version {actual}, but this release reads version {expected}", path.display())]
    UnsupportedFormat {
        /// The file that was read.
        path: PathBuf,
        /// The version that this release writes.
        expected: u32,
        /// The version in the file.
        actual: u32,
    },
    /// The store or state file does not exist.
    #[error("{} does not exist", .0.display())]
    NotFound(PathBuf),
    /// The path of an open file no longer leads to it. Only a new handle can write.
    #[error("another program has removed or replaced {}", .0.display())]
    StaleHandle(PathBuf),
    /// A value exceeds a size limit.
    #[error("{object} has {actual} bytes, but the limit is {limit}")]
    TooLarge {
        /// What was measured.
        object: &'static str,
        /// The maximum length in bytes.
        limit: usize,
        /// The actual length in bytes.
        actual: usize,
    },
    /// Another process holds a lock that the operation needs. A retry is safe.
    #[error("{0}")]
    Busy(String),
    /// The caller's cancellation callback returned true.
    #[error("the operation was cancelled")]
    Cancelled,
    /// The operating system reported an error.
    #[error("cannot {operation} {}: {source}", path.display())]
    Io {
        /// The verb of the failed operation.
        operation: &'static str,
        /// The file or directory.
        path: PathBuf,
        /// The error of the operating system.
        source: io::Error,
    },
    /// A write of a state file failed after the new state may have become visible. The error has the
    /// class of its cause, because only the caller knows whether a repeat is harmless.
    #[error(transparent)]
    InDoubt(Box<StoreError>),
    /// A [`ChunkFetcher`](crate::ChunkFetcher) or a callback failed outside this crate.
    #[error("{message}")]
    External {
        /// The class of the original error.
        code: ErrorCode,
        /// The text of the original error.
        message: String,
    },
}

impl StoreError {
    /// Returns the class of this error.
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::Missing(_) => ErrorCode::Missing,
            Self::Corrupt { .. } | Self::CorruptFile { .. } | Self::Malformed(_) => {
                ErrorCode::Corrupt
            }
            Self::UnsupportedFormat { .. } => ErrorCode::UnsupportedFormat,
            Self::NotFound(_) => ErrorCode::NotFound,
            Self::StaleHandle(_) => ErrorCode::Usage,
            Self::TooLarge { .. } => ErrorCode::Limit,
            Self::Busy(_) => ErrorCode::Unavailable,
            Self::Cancelled => ErrorCode::Cancelled,
            Self::Io { source, .. } => ErrorCode::from_io_error(source),
            Self::InDoubt(cause) => cause.get_code(),
            Self::External { code, .. } => *code,
        }
    }

    /// Returns whether the operating system reported `EIO`, as for an unreadable sector.
    pub(crate) fn is_device_error(&self) -> bool {
        let code = rustix::io::Errno::IO.raw_os_error();
        matches!(self, Self::Io { source, .. } if source.raw_os_error() == Some(code))
    }

    pub(crate) fn check_length(
        object: &'static str,
        actual: usize,
        limit: usize,
    ) -> Result<(), Self> {
        if actual > limit { Err(Self::TooLarge { object, limit, actual }) } else { Ok(()) }
    }
}

/// Converts I/O errors to [`StoreError::Io`].
pub trait IoResultExt<T> {
    /// Attaches the verb of the failed `operation` and the `path` that it applied to.
    fn with_path(self, operation: &'static str, path: &Path) -> Result<T, StoreError>;
}

impl<T> IoResultExt<T> for io::Result<T> {
    fn with_path(self, operation: &'static str, path: &Path) -> Result<T, StoreError> {
        self.map_err(|source| StoreError::Io { operation, path: path.to_owned(), source })
    }
}

/// Maps an error of the given `kind` to `None`.
pub(crate) fn ignore_kind<T>(kind: io::ErrorKind, result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == kind => Ok(None),
        result => result.map(Some),
    }
}

/// Maps [`io::ErrorKind::NotFound`] to `None`.
pub(crate) fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    ignore_kind(io::ErrorKind::NotFound, result)
}
