//! The change feed of a remote branch, and pulls that wait for it.
//!
//! The remote lists the changes, so a watcher needs neither the clone's rows nor its schema version.

mod cursor;
mod following;
mod overlap;
mod waiting;
mod watcher;

pub use self::cursor::WatchCursor;
pub use self::following::FollowOptions;
pub(crate) use self::following::keep_pulled;
pub(crate) use self::waiting::{pull_after_waiting, wait_for_commit};
pub(crate) use self::watcher::start_watcher;
pub use self::watcher::{Changes, WatchOptions, WatchStart, WatchedCommit, Watcher};
