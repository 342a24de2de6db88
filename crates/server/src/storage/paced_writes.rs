//! Writes the trees that a node holds in memory without delaying its Raft log.
//!
//! Those are about 100 MB, which a throttled disk takes a second to accept. Sent at once, they would use up
//! its quota for that time. See `journal/decisions/syncs-beside-background-work.md`.

use std::time::{Duration, Instant};

use anabranch_store::enable_paced_writeback;
use parking_lot::Mutex;

/// It is small, so that the work leaves processors to pushes.
const THREAD_COUNT: usize = 2;
/// No write is spread over more than this.
const MAX_SPREAD_TIME: Duration = Duration::from_secs(5);

/// Runs one write at a time, because two would write mostly the same tree nodes.
#[derive(Default)]
pub(crate) struct BackgroundWriter(Mutex<()>);

impl BackgroundWriter {
    /// Calls `write` in a thread pool of its own. For `spread_time` it waits for an earlier write, and then
    /// writes at a low rate. Afterwards it takes the rate of the node's background transfers. With a
    /// `spread_time` of zero it takes the whole disk.
    pub fn run_write<T: Send>(&self, spread_time: Duration, write: impl FnOnce() -> T + Send) -> T {
        let deadline = Instant::now() + spread_time.min(MAX_SPREAD_TIME);
        let mut builder = rayon::ThreadPoolBuilder::new()
            .num_threads(THREAD_COUNT)
            .thread_name(|_| "checkpoint".into());
        if !spread_time.is_zero() {
            builder = builder.start_handler(move |_| enable_paced_writeback(deadline));
        }
        let _lock = self.0.try_lock_until(deadline);
        match builder.build() {
            Ok(pool) => pool.install(write),
            Err(_) => write(),
        }
    }
}
