//! The errors of tree operations and bulk jobs.

use std::path::PathBuf;

use anabranch_base::{DecodeError, ErrorCode};
use anabranch_store::{ChunkHash, StoreError};

use crate::node::{FORMAT_VERSION, MAX_KEY_LENGTH, MAX_VALUE_LENGTH};

/// The result of a tree operation.
pub type Result<T, E = TreeError> = std::result::Result<T, E>;

/// The failure of a tree operation or a bulk job.
#[derive(Debug, thiserror::Error)]
pub enum TreeError {
    /// The chunk store failed, or lacks a chunk.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// An object or a checkpoint record cannot be decoded.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// A chunk is not a valid node, or contradicts its parent.
    #[error("tree node {hash} is invalid: {reason}")]
    InvalidNode {
        /// The hash of the chunk.
        hash: ChunkHash,
        /// The rule that the node violates.
        reason: &'static str,
    },
    /// A chunk is not a valid delta, or contradicts the link to it or the layers below it.
    #[error("delta {hash} is invalid: {reason}")]
    InvalidDelta {
        /// The hash of the chunk.
        hash: ChunkHash,
        /// The rule that the delta violates.
        reason: &'static str,
    },
    /// A node has a format version that this release does not read.
    #[error(
        "tree node {hash} has format version {actual}, but this release reads version \
         {FORMAT_VERSION}"
    )]
    UnsupportedVersion {
        /// The hash of the chunk.
        hash: ChunkHash,
        /// The version that was read.
        actual: u8,
    },
    /// A key is longer than [`MAX_KEY_LENGTH`].
    #[error("a key of {length} bytes exceeds the limit of {MAX_KEY_LENGTH} bytes")]
    KeyTooLong {
        /// The length of the key in bytes.
        length: usize,
    },
    /// A value is longer than [`MAX_VALUE_LENGTH`].
    #[error("a value of {length} bytes exceeds the limit of {MAX_VALUE_LENGTH} bytes")]
    ValueTooLong {
        /// The length of the value in bytes.
        length: usize,
    },
    /// Keys that must be strictly ascending are not, or a key is outside its task's range.
    #[error("key \"{}\" is repeated or out of order", key.escape_ascii())]
    UnsortedKey {
        /// The offending key.
        key: Vec<u8>,
    },
    /// A spill file is missing, truncated or fails its checksum.
    #[error("spill file {} is damaged at offset {offset}", path.display())]
    SpillDamaged {
        /// The path of the file.
        path: PathBuf,
        /// The offset of the damaged block.
        offset: u64,
    },
    /// A job with checkpoints stopped before it filled the disk.
    #[error(
        "the disk of {} has {} MiB free, but the job continues only with at least {} MiB",
        path.display(), free_bytes >> 20, reserve_bytes >> 20
    )]
    LowDiskSpace {
        /// The directory of the store.
        path: PathBuf,
        /// The free space on its disk.
        free_bytes: u64,
        /// The free space without which no task starts.
        reserve_bytes: u64,
    },
    /// The cancellation flag of the bulk context was set, or a work budget is exceeded.
    #[error("the operation was cancelled")]
    Cancelled,
}

impl TreeError {
    /// Returns the class of this error.
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::Store(error) => error.get_code(),
            Self::Decode(error) => error.get_code(),
            Self::InvalidNode { .. } | Self::InvalidDelta { .. } | Self::SpillDamaged { .. } => {
                ErrorCode::Corrupt
            }
            Self::UnsupportedVersion { .. } => ErrorCode::UnsupportedFormat,
            Self::KeyTooLong { .. } | Self::ValueTooLong { .. } => ErrorCode::Limit,
            Self::UnsortedKey { .. } => ErrorCode::Internal,
            Self::LowDiskSpace { .. } => ErrorCode::DiskFull,
            Self::Cancelled => ErrorCode::Cancelled,
        }
    }
}
