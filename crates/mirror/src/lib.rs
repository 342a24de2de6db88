//! What the processes of a host share: copies of remote branches, and migration results.
//!
//! A [`Mirror`] is a state of a remote branch that holds a range of schema versions. It
//! stops before the upgrade entry above that range. Usually a store has one for each live version,
//! which holds that version alone. Merging work of an older version needs a wider one.
//!
//! Whichever process first needs an entry applies it for all, and a mirror has one writer at a time.
//! Everything here is a cache of the remote, and every state is immutable. A writer that was replaced
//! while it was paused can therefore waste work, but cannot do harm.
//!
//! The hash chain verifies every entry at once. The rows of a mirror's last entries, its *tail*, may
//! be deltas, whose root hash a compaction verifies within the limits of the [`TailPolicy`].
//!
//! A caller holds a write guard of the store from the call that returns a mirror until it has pinned
//! that mirror. [`Mirrors::prepare_pull`] and [`FetchDaemon`] need none.

mod catalog;
mod catch_up;
mod compaction;
mod daemon;
mod download;
mod entry_indexes;
mod error;
mod extension;
mod heartbeat;
mod hint_file;
mod lazy;
mod lock;
mod memory_budget;
mod mirrors;
mod mismatch;
mod progress;
mod range;
mod receipt;
mod remote;
mod run_cache;
mod skipping_clones;
mod space_limit;
mod store;
mod tail;
mod unused_mirrors;
mod unused_versions;
mod upgrade_builder;
mod verdicts;
mod warning;
mod wide_mirrors;
mod work_lock;
mod writer;

pub use catalog::{
    Catalog, Mirror, discard_mirrors, list_branch_mirrors, remove_mirrors,
    remove_superseded_mirrors,
};
pub use compaction::compact_mirrors;
pub use daemon::FetchDaemon;
pub use download::{Downloader, MAX_GAP_COMMIT_COUNT};
pub use entry_indexes::read_entry_index;
pub use error::{MirrorError, Result};
pub use lazy::{
    Connector, FailureLog, FetchingStore, LazySource, Operation, RebuildPermit, ReplyFilter,
    ScriptScope,
};
pub use mirrors::{Mirrors, PreparedPull};
pub use progress::{Progress, ProgressCallback};
pub use range::{MissingHistory, VersionRange};
pub use remote::RemoteLog;
pub use run_cache::{CachedRun, RunCache, find_upgrades};
pub use store::{MirrorStore, get_scratch_directory};
pub use tail::TailPolicy;
pub use unused_mirrors::{MirrorKey, remove_unused_mirrors};
pub use unused_versions::{remove_retired_versions, remove_unpublished_result};
pub use verdicts::{Verdicts, list_verdicts, read_verdicts};
pub use warning::{Warning, WarningCallback};
