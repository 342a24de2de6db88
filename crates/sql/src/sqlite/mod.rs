//! The SQLite connection and what is registered on it.

mod connection;
mod context;
mod conversions;
mod date_functions;
mod exact_sum;
mod functions;
mod json_value;
mod postgresql;
mod row_table;
mod source;
mod startup;
mod types;

pub(crate) use connection::{Connection, ConnectionOptions, Query};
pub(crate) use context::{Context, Mode, Scope};
pub use functions::DETERMINISTIC_FUNCTIONS;
pub(crate) use functions::ROW_COUNT_FUNCTION;
pub use source::require_pinned_sqlite;
pub(crate) use types::{SqliteValue, declare_column};
