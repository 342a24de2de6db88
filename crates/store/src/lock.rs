//! Kernel locks with timeouts.
//!
//! Every lock that protects data is a byte range of a file that holds data, so there is no lock file
//! whose removal would admit a second writer.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_base::{WaitCause, record_wait};

use crate::{File, LockMode};

const POLL_INTERVALS: RangeInclusive<Duration> =
    Duration::from_micros(50)..=Duration::from_millis(20);

/// A kernel lock, released when it is dropped or its process dies.
#[must_use = "the lock is released when it is dropped"]
pub struct Lock {
    file: Arc<dyn File>,
    range: Range<u64>,
    process_id: u32,
}

impl Lock {
    /// Locks `range` of `file`, or returns `None` if it is still locked after `timeout`. Locks
    /// taken through the same open `file` do not exclude each other.
    pub fn acquire(
        file: Arc<dyn File>,
        range: Range<u64>,
        mode: LockMode,
        timeout: Duration,
    ) -> io::Result<Option<Self>> {
        let is_acquired = wait_until(timeout, || file.try_lock(range.clone(), mode))?;
        Ok(is_acquired.then(|| Self { file, range, process_id: std::process::id() }))
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        // Closing is not enough: a child process shares the descriptor between fork and exec.
        // A forked child drops its copy of this value, and would release the lock of its parent.
        if self.process_id == std::process::id() {
            let _ = self.file.unlock(self.range.clone());
        }
    }
}

/// Polls `condition` at least once, and returns whether it became true within `timeout`.
pub(crate) fn wait_until<E>(
    timeout: Duration,
    mut condition: impl FnMut() -> Result<bool, E>,
) -> Result<bool, E> {
    let start = Instant::now();
    poll_until_some(POLL_INTERVALS, || {
        let is_true = condition()?;
        Ok((is_true || start.elapsed() >= timeout).then_some(is_true))
    })
}

/// Calls `attempt` until it returns a value or fails. Within `intervals`, each pause is an eighth
/// of the time waited so far, which bounds the added latency.
pub fn poll_until_some<T, E>(
    intervals: RangeInclusive<Duration>,
    mut attempt: impl FnMut() -> Result<Option<T>, E>,
) -> Result<T, E> {
    let start = Instant::now();
    loop {
        if let Some(value) = attempt()? {
            return Ok(value);
        }
        let delay = (start.elapsed() / 8).clamp(*intervals.start(), *intervals.end());
        record_wait(WaitCause::Lock, || std::thread::sleep(delay));
    }
}
