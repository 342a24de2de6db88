//! Limits on one statement. Exceeding one is a [`SqlError::Limit`](crate::SqlError::Limit).

pub use anabranch_frontend::limits::*;

/// The length of a statement's text.
pub const MAX_STATEMENT_BYTES: usize = 128 << 20;
/// The length of a text or blob that an expression computes.
pub const MAX_COMPUTED_VALUE_BYTES: usize = 512 << 20;
/// The number of times that `ON UPDATE` actions may cause further updates.
pub const MAX_CASCADE_UPDATE_ROUNDS: usize = 1000;
