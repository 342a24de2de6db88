//! The guard: the rules that admit or refuse commits. It changes no row.
//!
//! A *view* is the set of writes in effect for an author, and every rule compares views. The authors
//! of the incoming commits had every commit below the least prefix of their ancestors. An earlier write
//! therefore has one status in all of their views and in the result, unless a later amendment names it,
//! and the guard does not read it.

mod affected_keys;
mod equal_parents;
mod key_check;
mod moved_inserts;
mod older_keys;
mod older_versions;
mod path;
mod possible_sources;
mod queries;
mod references;
mod retired_sources;
mod source_changes;
mod sources;
mod target_history;
mod untraced_sources;
mod violation;
mod window;

pub(super) use self::affected_keys::AffectedKeys;
pub(super) use self::key_check::{DELETE_REASON, RowFindings};
pub(crate) use self::moved_inserts::Instance;
pub(super) use self::path::View;
pub(super) use self::source_changes::SourceChange;
pub(crate) use self::target_history::{KeyHistory, TargetHistory};
pub(super) use self::window::{ReadExtent, find_least_prefix};
