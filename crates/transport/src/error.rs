//! Errors of the transport.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anabranch_base::{DecodeError, ErrorCode};
use serde::{Deserialize, Serialize};

/// The reason for which a server closes a connection. Its encoding is the same in every protocol
/// version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Refusal {
    /// The class of the reason.
    pub code: ErrorCode,
    /// The reason, for a person.
    pub message: String,
}

impl Refusal {
    /// Returns a refusal with the given class and message.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }
}

/// The failure of a connection. A request that was already sent may still take effect.
#[derive(Clone, Debug, thiserror::Error)]
pub enum TransportError {
    /// The server closed the connection with a reason.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The caller's deadline passed.
    #[error("the call did not complete before its deadline")]
    DeadlineExceeded,
    /// The peer neither sent nor accepted a byte for the given time.
    #[error("the peer did not respond for {0:?}")]
    Silent(Duration),
    /// The server has queued the TLS handshake, and did not get to it in time. No request was sent.
    #[error("the node is overloaded with new connections")]
    Queued,
    /// The peer closed the connection without a reason.
    #[error("the connection was closed")]
    Closed,
    /// A socket operation failed.
    #[error("connection failed: {0}")]
    Io(#[source] Arc<io::Error>),
    /// The listening socket cannot be created.
    #[error("cannot listen on {address}: {source}")]
    Bind {
        /// The requested address.
        address: String,
        /// The operating system's error.
        source: Arc<io::Error>,
    },
    /// The address does not have the form `HOST:PORT`.
    #[error("address {0:?} does not have the form HOST:PORT")]
    InvalidAddress(String),
    /// The address is not a loopback address and no TLS configuration was given.
    #[error(
        "TLS is required because {0} is not a loopback address; set ANABRANCH_CA_FILE for a \
         client, or [tls] for a node"
    )]
    TlsRequired(SocketAddr),
    /// A certificate or key cannot be used.
    #[error("invalid TLS configuration: {0}")]
    InvalidTlsConfiguration(String),
    /// The TLS handshake or a TLS record was rejected.
    #[error("TLS failed: {0}")]
    Tls(#[source] rustls::Error),
    /// A frame is longer than its limit.
    #[error("a message of {length} bytes exceeds the limit of {limit} bytes")]
    FrameTooLong {
        /// The length of the frame's payload.
        length: usize,
        /// The greatest accepted length.
        limit: usize,
    },
    /// The peer sent bytes that the protocol does not allow.
    #[error("protocol violation: {0}")]
    Malformed(String),
}

impl TransportError {
    /// Returns the class of this error.
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::Refused(refusal) => refusal.code,
            Self::DeadlineExceeded
            | Self::Silent(_)
            | Self::Queued
            | Self::Closed
            | Self::Io(_) => ErrorCode::Unavailable,
            Self::Bind { .. } => ErrorCode::Io,
            Self::InvalidAddress(_) | Self::TlsRequired(_) | Self::InvalidTlsConfiguration(_) => {
                ErrorCode::Usage
            }
            Self::Tls(_) => ErrorCode::Unauthorized,
            Self::FrameTooLong { .. } => ErrorCode::Limit,
            Self::Malformed(_) => ErrorCode::InvalidInput,
        }
    }

    /// Returns the refusal that reports this error to the peer.
    pub(crate) fn to_refusal(&self) -> Refusal {
        Refusal::new(self.get_code(), self.to_string())
    }
}

impl From<DecodeError> for TransportError {
    fn from(error: DecodeError) -> Self {
        Self::Malformed(error.to_string())
    }
}

impl From<io::Error> for TransportError {
    fn from(error: io::Error) -> Self {
        if let Some(cause) = error.get_ref().and_then(|cause| cause.downcast_ref::<Self>()) {
            return cause.clone();
        }
        match error.get_ref().and_then(|cause| cause.downcast_ref::<rustls::Error>()) {
            Some(cause) => Self::Tls(cause.clone()),
            None if error.kind() == io::ErrorKind::UnexpectedEof => Self::Closed,
            None => Self::Io(Arc::new(error)),
        }
    }
}
