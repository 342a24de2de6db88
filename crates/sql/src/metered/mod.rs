//! Scripts that run within a counted budget of work, for a server that runs those of its clients.
//!
//! One unit is about 10 ns of processor time or 8 bytes of memory. The budget belongs to the thread,
//! because SQLite's allocator has no other context. See `journal/decisions/remote-scripts.md`.

mod allocator;
mod budget;
mod functions;
mod script;

pub(crate) use allocator::install_counting_allocator;
pub use budget::MAX_SCRIPT_PROCESSOR_TIME;
pub(crate) use budget::{
    MAX_EXPANDED_NODE_COUNT, MAX_VALUE_BYTES, charge_fetched_row, charge_instructions,
    charge_lookup, charge_lookups, charge_read_row, charge_written_row, get_row_limit, is_metered,
    watch_connection, with_failing_allocations,
};
pub(crate) use functions::{charge_call, register_metered_functions};
pub use script::{Script, ScriptEngine, ScriptFailure, ScriptOutput, ScriptStatement};
