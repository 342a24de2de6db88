//! Stored tables as read-only SQLite virtual tables.
//!
//! A scan returns a superset of the matching rows, and SQLite tests every condition again. A
//! comparison that cannot be mapped to keys exactly therefore costs time, never a wrong answer.

mod cursor;
mod estimate;
mod join_index;
mod key_ranges;
mod plan;
mod planner;
mod read_ahead;
mod read_recorder;
mod search;
mod table;

pub(crate) use estimate::get_size_class;
pub(crate) use table::register_stored_table;
