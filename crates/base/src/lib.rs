//! Error codes, hash identifiers, the versioned record encoding and the user's directories.

mod codec;
mod environment;
mod error_code;
mod extension;
mod hash;
mod metered;
mod varint;

pub use codec::{
    DecodeError, Record, append_encoded, decode, decode_message, decode_prefix, encode,
};
pub use environment::{UserDirectory, get_variable};
pub use error_code::ErrorCode;
pub use hash::{HASH_LENGTH, Hasher, ParseHashError, compute_hash, format_hash, parse_hash};
pub use varint::{read_varint, write_varint};
