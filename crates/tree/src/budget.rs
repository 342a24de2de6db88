//! Counts the work of an operation as it runs, and stops it at a limit.
//!
//! Every query, merge and migration reads and builds trees, so counting there also bounds the
//! operations whose cost nobody has estimated. One unit is about the time to process one row.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use crate::error::{Result, TreeError};

/// The work of reading, verifying and decoding a chunk that is in the page cache.
pub(crate) const READ_WORK: u64 = 24;
/// The work of encoding and hashing a new node.
pub(crate) const BUILD_WORK: u64 = 8;
/// The work of compressing and writing a node.
pub(crate) const WRITE_WORK: u64 = 32;
/// The pause before each poll of a read. See [`WorkBudget::with_read_polls`].
const READ_POLL_INTERVAL: Duration = Duration::from_micros(200);
/// The most polls of one read, after which the disk counts as slow.
const MAX_POLLS_PER_READ: usize = 10;

/// The limit of one operation, which its threads share. See [`crate::NodeStore::with_budget`].
///
/// A caller that finds it exceeded must discard the operation's result, even a successful one,
/// because the operation may have handled the error.
#[derive(Debug)]
pub struct WorkBudget {
    max_work: u64,
    work: AtomicU64,
    max_disk_read_count: u64,
    disk_read_count: AtomicU64,
    max_poll_count: u64,
    poll_count: AtomicU64,
    /// Set when work was refused before it began.
    is_stopped: AtomicBool,
}

impl WorkBudget {
    /// Returns a budget of `max_work` units.
    pub fn new(max_work: u64) -> Self {
        let (work, disk_read_count, max_poll_count, poll_count, is_stopped) = Default::default();
        Self {
            max_work,
            work,
            max_disk_read_count: u64::MAX,
            disk_read_count,
            max_poll_count,
            poll_count,
            is_stopped,
        }
    }

    /// Returns a budget that the first read of a chunk outside the page cache exceeds too.
    pub fn without_disk_reads(self) -> Self {
        self.with_disk_reads(0)
    }

    /// Returns a budget that allows only `max_disk_read_count` reads of chunks outside the page cache.
    pub fn with_disk_reads(self, max_disk_read_count: u64) -> Self {
        Self { max_disk_read_count, ..self }
    }

    /// Returns a budget under which a read of a chunk outside the page cache is started and then polled, every
    /// 0.2 ms, up to 10 times, and `max_poll_count` times for all reads. Only a read that outlasts its polls
    /// counts as a disk read. Unlike a blocking read, polling bounds the wait however slow the disk is.
    pub fn with_read_polls(self, max_poll_count: u64) -> Self {
        Self { max_poll_count, ..self }
    }

    /// Returns the number of polls that have been made.
    pub fn get_poll_count(&self) -> u64 {
        self.poll_count.load(Ordering::Relaxed).min(self.max_poll_count)
    }

    /// Calls `start` and, after a pause, `find`, until that has a result or the read has no poll left.
    pub(crate) fn poll_read<T>(&self, start: impl Fn(), find: impl Fn() -> Option<T>) -> Option<T> {
        (0..MAX_POLLS_PER_READ).take_while(|_| self.has_polls()).find_map(|_| {
            self.poll_count.fetch_add(1, Ordering::Relaxed);
            start();
            std::thread::sleep(READ_POLL_INTERVAL);
            find()
        })
    }

    pub(crate) fn has_polls(&self) -> bool {
        self.get_poll_count() < self.max_poll_count && !self.is_exceeded()
    }

    /// Returns the number of reads that needed the disk, including a refused one.
    pub fn get_disk_read_count(&self) -> u64 {
        self.disk_read_count.load(Ordering::Relaxed)
    }

    /// Counts a read that needs the disk. Fails, and exceeds the budget, if it is not allowed.
    pub(crate) fn add_disk_read(&self) -> Result<()> {
        let count = self.disk_read_count.fetch_add(1, Ordering::Relaxed);
        if count < self.max_disk_read_count { Ok(()) } else { Err(self.stop()) }
    }

    /// Counts `work`, and fails with [`TreeError::Cancelled`] if the budget is then exceeded.
    #[inline]
    pub fn add_work(&self, work: u64) -> Result<()> {
        self.work.fetch_add(work, Ordering::Relaxed);
        if self.is_exceeded() { Err(TreeError::Cancelled) } else { Ok(()) }
    }

    /// Returns the work that has been counted.
    pub fn get_work(&self) -> u64 {
        self.work.load(Ordering::Relaxed)
    }

    /// Returns whether the budget has stopped the operation.
    #[inline]
    pub fn is_exceeded(&self) -> bool {
        self.get_work() > self.max_work || self.is_stopped.load(Ordering::Relaxed)
    }

    /// Fails, and exceeds the budget, unless `work` remains.
    pub(crate) fn require_work(&self, work: u64) -> Result<()> {
        let is_available = self.get_work().saturating_add(work) <= self.max_work;
        if is_available { Ok(()) } else { Err(self.stop()) }
    }

    pub(crate) fn allows_disk_reads(&self) -> bool {
        self.get_disk_read_count() < self.max_disk_read_count
    }

    fn stop(&self) -> TreeError {
        self.is_stopped.store(true, Ordering::Relaxed);
        TreeError::Cancelled
    }
}
