//! The encoding of responses, to clients and to other nodes alike.

use anabranch_base::{decode_message, encode};
use anabranch_protocol::Failure;
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::Result;

pub(crate) fn encode_reply<T: Serialize>(value: &T) -> Bytes {
    encode(&Ok::<_, Failure>(value)).into()
}

/// Encodes the reply in `result`, and leaves an error to the caller.
pub(crate) fn encode_result<T: Serialize>(result: Result<T>) -> Result<Bytes> {
    result.map(|value| encode_reply(&value))
}

pub(crate) fn encode_failure(failure: &Failure) -> Bytes {
    encode(&Err::<(), _>(failure)).into()
}

pub(crate) fn decode_response<T: DeserializeOwned>(response: &[u8]) -> Result<T> {
    Ok(decode_message::<Result<T, Failure>>("peer response", response)??)
}
