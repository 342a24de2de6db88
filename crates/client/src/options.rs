//! The settings of one handle to a clone. None of them is stored in the clone.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anabranch_mirror::{ReplyFilter, TailPolicy};
use anabranch_protocol::{ClientOptions, Credentials, RemoteClient, RemoteError, RemoteUrl};
use anabranch_store::{BulkPriority, ChunkHash, DEFAULT_LEASE_TIMEOUT, FileSystem, OsFileSystem};

use crate::{Progress, ProgressCallback, WarningCallback};

/// Returns a client of the remote at the URL. It may be one that an earlier handle has used.
pub type ClientFactory =
    Arc<dyn Fn(RemoteUrl, ClientOptions) -> Result<Arc<RemoteClient>, RemoteError> + Send + Sync>;

/// Who collects garbage when a write finds that it is due, and compacts the store after a large pull.
#[derive(Clone, Default)]
pub enum GarbageCollector {
    /// A background thread of this process. It suits long-lived processes.
    #[default]
    Thread,
    /// The callback receives the clone's directory and should start a process that outlives the
    /// caller and calls [`crate::Repository::collect_garbage`].
    External(Arc<dyn Fn(&Path) + Send + Sync>),
    /// Nobody, until [`crate::Repository::collect_garbage`] is called.
    Manual,
}

/// The settings of a [`crate::Repository`].
#[derive(Clone)]
pub struct Options {
    /// The author of commits. By default `ANABRANCH_AUTHOR`, or else the system user.
    pub author: Option<String>,
    /// The remote's credentials. By default those of [`Credentials::load`].
    pub credentials: Option<Credentials>,
    /// Lets connections outlive the handle. The factory then chooses the credentials.
    pub client_factory: Option<ClientFactory>,
    /// How long a request is retried while the remote is unavailable. `None` is the protocol's
    /// default.
    pub retry_timeout: Option<Duration>,
    /// How long a node may send nothing before another one is tried. `None` is the protocol's
    /// default.
    pub silence_timeout: Option<Duration>,
    /// How long a write waits for another writer of the same clone.
    pub lock_timeout: Duration,
    /// The memory that a migration or an import may use, in bytes, including the node cache.
    pub memory_limit: Option<usize>,
    /// The disk space for the data that a lazy clone has fetched, in bytes.
    pub cache_size: u64,
    /// The number of threads that a migration or an import may use.
    pub thread_count: Option<usize>,
    /// The priority of bulk work. By default a migration has a low one, which keeps the commits and
    /// syncs of other clones fast, and all other work has a normal one.
    pub priority: Option<BulkPriority>,
    /// Makes every SQL connection refuse writes, including the version control functions.
    pub is_sql_read_only: bool,
    /// Lets the next push skip one disk sync. In exchange, the clone's unpushed commits count as in doubt
    /// in any other mount of its file system, such as in another container, as they do after a reboot.
    pub defers_push_marks: bool,
    /// Makes an outcome count as delivered only once its [`crate::Receipt`] is confirmed, and not when a
    /// call returns it. See [`crate::Repository::take_receipt`].
    pub defers_receipts: bool,
    /// Receives warnings.
    pub warnings: Option<WarningCallback>,
    /// Receives progress reports.
    pub progress: Option<ProgressCallback>,
    /// Who collects garbage.
    pub garbage_collector: GarbageCollector,
    /// When pulled commits are compacted into the store's trees and verified.
    pub tail_policy: TailPolicy,
    /// How long a collection keeps the shared data of an unused clone that it cannot find, such as
    /// one in another container. That clone later downloads the data again.
    pub lease_timeout: Duration,
    /// The file system. Tests substitute one that simulates crashes.
    pub file_system: Arc<dyn FileSystem>,
    /// Sees the replies to a lazy clone's fetches. Tests substitute one that injects faults.
    pub reply_filter: Option<ReplyFilter>,
    /// Receives a chunk that a saved state needs and that its pins in the shared store do not reach. Tests set
    /// it. Every write then reads the whole clone.
    pub unpinned_chunk_callback: Option<Arc<dyn Fn(ChunkHash) + Send + Sync>>,
    /// Returns the time of commits, in microseconds since the Unix epoch.
    pub clock: Arc<dyn Fn() -> i64 + Send + Sync>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            author: None,
            credentials: None,
            client_factory: None,
            retry_timeout: None,
            silence_timeout: None,
            lock_timeout: Duration::from_secs(60),
            memory_limit: None,
            cache_size: 256 << 20,
            thread_count: None,
            priority: None,
            is_sql_read_only: false,
            defers_push_marks: true,
            defers_receipts: false,
            warnings: None,
            progress: None,
            garbage_collector: GarbageCollector::default(),
            tail_policy: TailPolicy::default(),
            lease_timeout: DEFAULT_LEASE_TIMEOUT,
            file_system: Arc::new(OsFileSystem),
            reply_filter: None,
            unpinned_chunk_callback: None,
            clock: Arc::new(read_system_clock),
        }
    }
}

impl Options {
    pub(crate) fn get_author(&self) -> String {
        let variables = ["ANABRANCH_AUTHOR", "USER", "LOGNAME"].into_iter();
        let mut names = variables.filter_map(|name| std::env::var(name).ok());
        let from_environment = || names.find(|name| !name.is_empty());
        self.author.clone().or_else(from_environment).unwrap_or_else(|| "unknown".to_owned())
    }

    pub(crate) fn report_progress(&self, phase: &str, done: u64, total: u64) {
        if let Some(callback) = &self.progress {
            callback(&Progress { phase: phase.to_owned(), done, total });
        }
    }
}

fn read_system_clock() -> i64 {
    let elapsed = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
    i64::try_from(elapsed.as_micros()).unwrap_or(i64::MAX)
}
