//! The storage of a lazy clone, which holds roots of the remote without the chunks below them.
//!
//! A [`FetchingStore`] reads the clone's own store, then a cache, and then the remote. A received chunk is
//! named by the hash of its bytes, so it is used only where a parent refers to exactly those bytes.
//! [`FailureLog`] lets the caller fail an operation whose code has discarded the error of a fetch.

mod failures;
mod overflow;
mod roots;
mod runs;
mod source;
mod store;
mod timeline;
mod trace;

pub use failures::{FailureLog, Operation};
pub use source::{Connector, LazySource, RebuildPermit, ReplyFilter};
pub use store::FetchingStore;
pub use trace::ScriptScope;
