//! Chooses the one process of a store that advances a mirror.
//!
//! A lock is the right to continue the mirror from one entry. A paused writer therefore delays the
//! others only until one of them has moved the mirror. The locks only avoid duplicate work, so
//! every wait has a timeout. See `journal/decisions/waiting-for-a-mirror.md`.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anabranch_store::{DiskStore, Lock, poll_until_some};

use crate::heartbeat::{HolderMonitor, run_with_heartbeat};
use crate::{Mirror, Result};

/// The least time without progress after which a writer is replaced.
pub(crate) const MIN_WRITER_TIMEOUT: Duration = Duration::from_millis(500);
const POLL_INTERVALS: RangeInclusive<Duration> =
    Duration::from_micros(400)..=Duration::from_millis(50);
/// The concurrent pulls of a mirror that receive their entries even from a busy leader. Each one may repeat
/// the entries of the others. See `journal/decisions/reply-permits.md`.
const REPLY_PERMIT_COUNT: usize = 2;

/// The locks of one mirror.
pub(crate) struct MirrorLock<'a> {
    pub store: &'a DiskStore,
    /// The name of the mirror's reference.
    pub reference: String,
}

/// The right to continue a mirror from one entry.
pub(crate) struct WriterLock {
    _lock: Lock,
    name: String,
    /// Until then no other writer starts from the same entry. `None` if one has.
    exclusive_until: Option<Instant>,
}

impl WriterLock {
    pub fn is_exclusive(&self) -> bool {
        self.exclusive_until.is_some_and(|deadline| Instant::now() < deadline)
    }

    /// Calls `work`, during which no other process of `store` replaces this writer unless it is paused.
    pub fn run_long_step<T>(&self, store: &DiskStore, work: impl FnOnce() -> T) -> T {
        run_with_heartbeat(store, &self.name, work)
    }
}

/// What a process waits for, and for how long.
pub(crate) struct WaitOptions {
    /// The wait ends without the lock once the mirror has the entry with this index.
    pub last_index: u64,
    /// The time without progress after which the writer is taken as paused.
    pub timeout: Duration,
}

impl MirrorLock<'_> {
    /// Announces a fetch daemon of the mirror until the result is dropped, unless there is one.
    pub fn register_daemon(&self) -> Result<Option<Lock>> {
        Ok(self.store.try_polled_lock(&self.format_daemon_name())?)
    }

    /// Returns whether a fetch daemon follows and compacts the mirror.
    pub fn has_daemon(&self) -> bool {
        self.is_locked(&self.format_daemon_name())
    }

    /// Returns one of the mirror's permits for a reply of any length, unless other pulls hold all of them.
    pub fn try_acquire_reply_permit(&self) -> Option<Lock> {
        let mut names = (0..REPLY_PERMIT_COUNT).map(|it| format!("{}-reply-{it}", self.reference));
        // A pull works without a permit, so an error counts as none.
        names.find_map(|name| self.store.try_polled_lock(&name).ok().flatten())
    }

    /// Returns whether another process is continuing `mirror`.
    pub fn has_writer(&self, mirror: &Mirror) -> bool {
        self.is_locked(&self.format_writer_name(mirror, 0))
    }

    /// Takes the right to continue `mirror` after `replaced_count` writers have timed out on it.
    pub fn try_acquire(&self, mirror: &Mirror, replaced_count: u32) -> Result<Option<WriterLock>> {
        let exclusive_until = (replaced_count == 0).then(|| Instant::now() + MIN_WRITER_TIMEOUT);
        let name = self.format_writer_name(mirror, replaced_count);
        let lock = self.store.try_polled_lock(&name)?;
        Ok(lock.map(|lock| WriterLock { _lock: lock, name, exclusive_until }))
    }

    /// Returns the latest mirror, with the right to continue it unless it has the awaited entry.
    /// `expected` is an earlier result of `read_mirror`. Returns `None` if the mirror was removed.
    ///
    /// After each timeout the waiters move to the next lock, so that one process replaces a paused
    /// writer. If all of them did the work, a saturated host would never recover.
    pub fn acquire(
        &self,
        expected: &Mirror,
        options: &WaitOptions,
        read_mirror: impl Fn() -> Result<Option<Mirror>>,
    ) -> Result<Option<(Mirror, Option<WriterLock>)>> {
        let is_finished = |mirror: &Mirror| mirror.get_last_index() >= options.last_index;
        let mut monitor = HolderMonitor::new();
        let (mut mirror, mut replaced_count, mut known_hash) = (expected.clone(), 0, None);
        poll_until_some(POLL_INTERVALS, || {
            let mut lock = None;
            if !is_finished(&mirror)
                && !self.is_locked(&self.format_writer_name(&mirror, replaced_count))
            {
                lock = self.try_acquire(&mirror, replaced_count)?;
            }
            if lock.is_none() && !is_finished(&mirror) {
                let hash = self.store.peek_reference(&self.reference)?;
                if std::mem::replace(&mut known_hash, hash) == hash {
                    let name = self.format_writer_name(&mirror, replaced_count);
                    if monitor.has_stalled(self.store, &name, options.timeout) {
                        (replaced_count, monitor) = (replaced_count + 1, HolderMonitor::new());
                    }
                    return Ok(None);
                }
            }
            // This read follows the lock, because the previous writer moves the mirror last.
            let Some(latest) = read_mirror()? else { return Ok(Some(None)) };
            if latest.get_last_index() != mirror.get_last_index() {
                (lock, replaced_count, monitor) = (None, 0, HolderMonitor::new());
            }
            if lock.is_some() || is_finished(&latest) {
                return Ok(Some(Some((latest, lock))));
            }
            mirror = latest;
            Ok(None)
        })
    }

    /// An error counts as unlocked, so that taking the lock reports it.
    fn is_locked(&self, name: &str) -> bool {
        self.store.is_polled_lock_held(name).unwrap_or(false)
    }

    fn format_daemon_name(&self) -> String {
        format!("{}-daemon", self.reference)
    }

    fn format_writer_name(&self, mirror: &Mirror, replaced_count: u32) -> String {
        format!("{}-{}-{replaced_count}", self.reference, mirror.get_last_index())
    }
}
