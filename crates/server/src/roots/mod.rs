//! The roots that lazy clones read.
//!
//! A node writes and retains a root only when some node has sent it to a client, so the cost follows
//! the use of lazy clones. Trees are canonical and entries can be undone, so a root is a cache: a node
//! that lacks one builds the same chunks from its log. See `journal/decisions/root-retention.md`.

mod builder;
mod registry;
mod retainer;

pub(crate) use self::builder::{RootBuilder, RootTarget};
pub(crate) use self::registry::{RootKey, RootRegistry, RootSeries};
pub(crate) use self::retainer::RootRetainer;
