//! The error of every call to a remote.

use anabranch_base::{DecodeError, ErrorCode};
use anabranch_store::{ChunkHash, StoreError};

/// A failed call. Conflicts and version refusals of a push are not errors: see
/// [`crate::PushStatus`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct RemoteError {
    code: ErrorCode,
    message: String,
    may_have_been_delivered: bool,
    /// The chunks to upload before the call is repeated.
    pub(crate) missing_chunks: Vec<ChunkHash>,
}

impl RemoteError {
    /// Returns the error of a request that had no effect.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self {
            code,
            message: message.into(),
            may_have_been_delivered: false,
            missing_chunks: Vec::new(),
        }
    }

    /// Returns the class of this error.
    pub fn get_code(&self) -> ErrorCode {
        self.code
    }

    /// Returns whether the request may have taken effect, or still may. If this is false for a
    /// push, this call did not deliver its commits and never will.
    pub fn may_have_been_delivered(&self) -> bool {
        self.may_have_been_delivered
    }

    pub(crate) fn with_delivery(mut self, may_have_been_delivered: bool) -> Self {
        self.may_have_been_delivered |= may_have_been_delivered;
        self
    }
}

impl From<DecodeError> for RemoteError {
    fn from(error: DecodeError) -> Self {
        Self::new(error.get_code(), error.to_string())
    }
}

impl From<StoreError> for RemoteError {
    fn from(error: StoreError) -> Self {
        Self::new(error.get_code(), error.to_string())
    }
}
