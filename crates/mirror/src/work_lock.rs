//! Chooses the one process of a store that does work which all of its processes need.
//!
//! The lock only avoids duplicate work, so a holder that shows no progress is replaced. Exactly one of
//! the waiting processes replaces it. If all of them did, a saturated host would never recover.

use std::ops::RangeInclusive;
use std::time::Duration;

use anabranch_store::{DiskStore, Lock, poll_until_some};

use crate::Result;
use crate::heartbeat::{HolderMonitor, run_with_heartbeat};

pub(crate) const POLL_INTERVALS: RangeInclusive<Duration> =
    Duration::from_millis(1)..=Duration::from_millis(50);

/// One process's wait for the right to do the work `name`.
pub(crate) struct WorkLock<'a> {
    store: &'a DiskStore,
    name: String,
    /// The time without progress after which the holder is replaced. Each replacement doubles it.
    timeout: Duration,
    monitor: HolderMonitor,
    replaced_count: u32,
}

impl<'a> WorkLock<'a> {
    pub fn new(store: &'a DiskStore, name: String, timeout: Duration) -> Self {
        Self { store, name, timeout, monitor: HolderMonitor::new(), replaced_count: 0 }
    }

    /// Takes the lock, unless another process holds it and has not timed out.
    pub fn try_acquire(&mut self) -> Result<Option<Lock>> {
        if self.monitor.has_stalled(self.store, &self.format_name(), self.timeout) {
            self.replaced_count += 1;
            (self.timeout, self.monitor) = (self.timeout.saturating_mul(2), HolderMonitor::new());
        }
        Ok(self.store.try_polled_lock(&self.format_name())?)
    }

    /// Waits for the lock, and calls `work` with it and with a heartbeat.
    pub fn run<T>(mut self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let _lock = poll_until_some(POLL_INTERVALS, || self.try_acquire())?;
        self.run_with_heartbeat(work)
    }

    /// Calls `work` with the heartbeat of the lock that [`Self::try_acquire`] has returned.
    pub fn run_with_heartbeat<T>(&self, work: impl FnOnce() -> T) -> T {
        run_with_heartbeat(self.store, &self.format_name(), work)
    }

    /// Returns the name of the lock that this process waits for.
    fn format_name(&self) -> String {
        match self.replaced_count {
            0 => self.name.clone(),
            count => format!("{}-{count}", self.name),
        }
    }

    /// Restarts the holder's timeout.
    pub fn record_progress(&mut self) {
        self.monitor = HolderMonitor::new();
    }

    /// Returns whether an earlier holder has timed out, and so may still own its files.
    pub fn has_replaced_holder(&self) -> bool {
        self.replaced_count > 0
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use anabranch_store::OsFileSystem;

    use super::*;

    #[test]
    fn one_of_the_waiters_replaces_a_holder_that_has_timed_out() {
        let directory = tempfile::tempdir().unwrap();
        let store = DiskStore::create(Arc::new(OsFileSystem), &directory.path().join("store"));
        let store = store.unwrap();
        let create_lock = |timeout| WorkLock::new(&store, "work".to_owned(), timeout);
        let _holder = create_lock(Duration::MAX).try_acquire().unwrap().unwrap();
        assert!(create_lock(Duration::MAX).try_acquire().unwrap().is_none());
        let locks = [(); 8].map(|()| create_lock(Duration::ZERO).try_acquire().unwrap());
        assert_eq!(locks.iter().flatten().count(), 1);
    }
}
