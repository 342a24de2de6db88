//! INSERT, UPDATE and DELETE.
//!
//! A statement becomes one query over the snapshot that it starts from, so it never reads its own
//! writes. The query's rows are written to a copy of that snapshot, which replaces the original only
//! if every constraint holds.

mod computed_keys;
mod executor;
mod foreign_keys;
mod increments;
mod plan;
mod read_tracker;
mod row_origins;
mod row_writer;
mod sequence_log;
mod write_buffer;

pub(crate) use computed_keys::{is_integer, is_reference};
pub(crate) use executor::execute_dml;
pub(crate) use plan::DmlPlan;
pub use sequence_log::SequenceLog;
