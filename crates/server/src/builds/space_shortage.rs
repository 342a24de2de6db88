//! Decides when a build that did not fit on the disk starts again.

use std::time::{Duration, Instant};

/// A further attempt needs this fraction more free space than the failed one had at its start.
const GROWTH_DIVISOR: u64 = 8;
/// Otherwise it follows after this multiple of the failed attempt's duration, because another program may
/// have taken the space only for a while.
const DELAY_FACTOR: u32 = 10;
const MIN_DELAY: Duration = Duration::from_secs(60);

pub(super) struct SpaceShortage {
    required_bytes: u64,
    retry_time: Instant,
}

impl SpaceShortage {
    /// The attempt that fails now began at `start_time` with `free_bytes`.
    pub fn new(start_time: Instant, free_bytes: u64) -> Self {
        Self {
            required_bytes: free_bytes.saturating_add(free_bytes / GROWTH_DIVISOR),
            retry_time: Instant::now() + MIN_DELAY.max(start_time.elapsed() * DELAY_FACTOR),
        }
    }

    pub fn should_retry(&self, free_bytes: u64) -> bool {
        free_bytes > self.required_bytes || Instant::now() >= self.retry_time
    }
}
