//! SQL on a clone.
//!
//! A transaction reads one snapshot, whatever happens to the clone meanwhile. A single statement or
//! a script that writes holds the clone's lock, and so never conflicts. An explicit transaction
//! takes the lock only to commit, and fails if another one has changed a row that it changed.

mod claim_result;
mod commit_mode;
mod concurrent_changes;
mod connection;
mod edit_parts;
mod json;
mod moved_rows;
mod numbered_tables;
mod parameters;
mod procedures;
mod remote_script;
mod running_claim;
mod script;
mod system_tables;
mod tracing;
mod transaction;

pub use commit_mode::CommitMode;
pub use connection::{Connection, TransactionStatus, is_connection_setting};
pub(crate) use connection::{connect_sql, connect_sql_at, require_branch};
pub use json::{JsonCell, JsonRow, make_names_distinct};
pub(crate) use numbered_tables::mark_copied_tables;
pub use procedures::has_side_effects;
pub use script::{ScriptOptions, ScriptReport};
pub(crate) use transaction::{OpenTransaction, edit_rows, find_first_violation};
