//! Error codes, hash identifiers, the versioned record encoding, the user's directories, timers and background
//! processes.

mod background_process;
mod codec;
mod environment;
mod error_code;
mod extension;
mod hash;
mod metered;
mod timing;
mod varint;

pub use background_process::{BackgroundRole, spawn_background_process};
pub use codec::{
    DecodeError, Record, append_encoded, decode, decode_message, decode_prefix, encode,
};
pub use environment::{UserDirectory, get_variable};
pub use error_code::ErrorCode;
pub use hash::{HASH_LENGTH, Hasher, ParseHashError, compute_hash, format_hash, parse_hash};
pub use timing::{Timer, Timing, WaitCause, Waits, read_run_queue_time, record_wait};
pub use varint::{read_varint, write_varint};
