//! The bytes on a connection. Integers are little-endian.
//!
//! ```text
//! preamble: "ANBR" | version: u16 | channel: u8 | uses_tls: u8     (client, always plaintext)
//! frame:    length: u32 | call_id: u32 | kind: u8 | payload         (inside TLS, if selected)
//! ```

use std::time::Duration;

use anabranch_base::{ErrorCode, decode, encode};
use bytes::Bytes;

use crate::{Refusal, TransportError};

/// The version of the framing and of the messages that it carries.
pub const PROTOCOL_VERSION: u16 = 4;

const MAGIC: [u8; 4] = *b"ANBR";
pub(crate) const PREAMBLE_LENGTH: usize = 8;
pub(crate) const HEADER_LENGTH: usize = 9;
/// The payload limit of every frame that is not a request or a response.
const MAX_CONTROL_LENGTH: usize = 4096;
/// The most that a reader allocates ahead of the bytes that have arrived.
pub(crate) const MAX_RESERVED_LENGTH: usize = 1 << 20;
/// The size of the buffers that combine small frames into one system call.
pub(crate) const BUFFER_LENGTH: usize = 16 << 10;
pub(crate) const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(50);

/// The service that a connection addresses. Each channel has its own credentials and limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// Calls from clones and administrators.
    Client = 0,
    /// Calls between the nodes of a cluster.
    Node = 1,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Preamble {
    pub channel: Channel,
    pub uses_tls: bool,
}

impl Preamble {
    pub fn encode(self) -> [u8; PREAMBLE_LENGTH] {
        let [m0, m1, m2, m3] = MAGIC;
        let [v0, v1] = PROTOCOL_VERSION.to_le_bytes();
        [m0, m1, m2, m3, v0, v1, self.channel as u8, self.uses_tls.into()]
    }

    /// Reads the one field that has the same position in every protocol version.
    pub fn has_tls_flag(bytes: [u8; PREAMBLE_LENGTH]) -> bool {
        bytes[PREAMBLE_LENGTH - 1] == 1
    }

    pub fn decode(bytes: [u8; PREAMBLE_LENGTH]) -> Result<Self, Refusal> {
        let [m0, m1, m2, m3, v0, v1, channel, uses_tls] = bytes;
        let invalid = || Refusal::new(ErrorCode::InvalidInput, "invalid connection preamble");
        if [m0, m1, m2, m3] != MAGIC {
            return Err(invalid());
        }
        let version = u16::from_le_bytes([v0, v1]);
        if version != PROTOCOL_VERSION {
            let message = format!(
                "the client uses protocol version {version}, the server {PROTOCOL_VERSION}"
            );
            return Err(Refusal::new(ErrorCode::UnsupportedFormat, message));
        }
        let channel = match (channel, uses_tls) {
            (0, 0 | 1) => Channel::Client,
            (1, 0 | 1) => Channel::Node,
            _ => return Err(invalid()),
        };
        Ok(Self { channel, uses_tls: uses_tls == 1 })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FrameKind {
    /// The client's first frame.
    Credential = 1,
    Request = 2,
    /// The client no longer waits for the response to `call_id`.
    Cancel = 3,
    Response = 4,
    Keepalive = 5,
    /// The server's last frame.
    Refusal = 6,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub kind: FrameKind,
    pub call_id: u32,
    pub length: usize,
}

impl Header {
    /// Decodes a header. `message_limit` bounds the payload of a request or a response.
    pub fn decode(
        bytes: [u8; HEADER_LENGTH],
        message_limit: usize,
    ) -> Result<Self, TransportError> {
        let [l0, l1, l2, l3, c0, c1, c2, c3, kind] = bytes;
        let (kind, limit) = match kind {
            1 => (FrameKind::Credential, MAX_CONTROL_LENGTH),
            2 => (FrameKind::Request, message_limit),
            3 => (FrameKind::Cancel, 0),
            4 => (FrameKind::Response, message_limit),
            5 => (FrameKind::Keepalive, 0),
            6 => (FrameKind::Refusal, MAX_CONTROL_LENGTH),
            _ => return Err(TransportError::Malformed(format!("unknown frame kind {kind}"))),
        };
        let length = u32::from_le_bytes([l0, l1, l2, l3]) as usize;
        if length > limit {
            return Err(TransportError::FrameTooLong { length, limit });
        }
        Ok(Self { kind, call_id: u32::from_le_bytes([c0, c1, c2, c3]), length })
    }

    /// Returns the error for a frame that is not valid at this point of the connection.
    pub fn to_unexpected_error(self) -> TransportError {
        let Self { kind, call_id, .. } = self;
        TransportError::Malformed(format!("unexpected {kind:?} frame with call_id {call_id}"))
    }

    /// Interprets a frame from the server: the payload of a response, or `None` for a keepalive.
    pub fn into_response(self, payload: Bytes) -> Result<Option<Bytes>, TransportError> {
        match self.kind {
            FrameKind::Response => Ok(Some(payload)),
            FrameKind::Keepalive => Ok(None),
            FrameKind::Refusal => Err(decode::<Refusal>("refusal", &payload)?.into()),
            _ => Err(self.to_unexpected_error()),
        }
    }
}

/// Returns the header of a frame with a payload of `length` bytes.
pub(crate) fn encode_header(
    kind: FrameKind,
    call_id: u32,
    length: usize,
) -> Result<[u8; HEADER_LENGTH], TransportError> {
    let [l0, l1, l2, l3] = u32::try_from(length)
        .map_err(|_| TransportError::FrameTooLong { length, limit: u32::MAX as usize })?
        .to_le_bytes();
    let [c0, c1, c2, c3] = call_id.to_le_bytes();
    Ok([l0, l1, l2, l3, c0, c1, c2, c3, kind as u8])
}

/// A frame that waits to be written.
pub(crate) struct Frame {
    pub kind: FrameKind,
    pub call_id: u32,
    pub payload: Bytes,
}

impl Frame {
    pub fn new_empty(kind: FrameKind, call_id: u32) -> Self {
        Self { kind, call_id, payload: Bytes::new() }
    }

    pub fn from_refusal(refusal: &Refusal) -> Self {
        Self { kind: FrameKind::Refusal, call_id: 0, payload: encode(refusal).into() }
    }
}
