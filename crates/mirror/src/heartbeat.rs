//! Shows other processes that the holder of a lock is running, however long its work takes.
//!
//! The holder takes and releases a second lock in turn. That needs no disk space, and leaves no file.

use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use anabranch_store::DiskStore;

const HELD_DURATION: Duration = Duration::from_millis(200);
const RELEASED_DURATION: Duration = Duration::from_millis(100);
/// A holder whose heartbeat has not changed for this long is taken as paused.
const TIMEOUT: Duration = Duration::from_secs(3);
/// Most waits are shorter than this, and so test no second lock.
const FIRST_TEST_DELAY: Duration = Duration::from_millis(100);

fn format_heartbeat_name(lock_name: &str) -> String {
    format!("{lock_name}-heartbeat")
}

/// Calls `work`, while another thread gives the heartbeat of the polled lock `lock_name`.
pub(crate) fn run_with_heartbeat<T>(
    store: &DiskStore,
    lock_name: &str,
    work: impl FnOnce() -> T,
) -> T {
    std::thread::scope(|scope| {
        let (_sender, receiver) = channel::<()>();
        let is_running = move |time| receiver.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
        let toggle_lock = move || {
            while is_running(RELEASED_DURATION) {
                let _lock = store.try_polled_lock(&format_heartbeat_name(lock_name));
                is_running(HELD_DURATION);
            }
        };
        // Without a heartbeat, a waiting process only repeats the work.
        std::thread::Builder::new().name("heartbeat".into()).spawn_scoped(scope, toggle_lock).ok();
        work()
    })
}

/// A waiting process's view of the holder of one lock.
pub(crate) struct HolderMonitor {
    progress_time: Instant,
    is_heartbeat_held: bool,
    heartbeat_time: Option<Instant>,
}

impl HolderMonitor {
    /// Starts to watch a holder that has just been found, or has just shown progress.
    pub fn new() -> Self {
        Self { progress_time: Instant::now(), is_heartbeat_held: false, heartbeat_time: None }
    }

    /// Returns whether the holder of `lock_name` has had `timeout`, and has no heartbeat. Call it at each poll.
    pub fn has_stalled(&mut self, store: &DiskStore, lock_name: &str, timeout: Duration) -> bool {
        let elapsed = self.progress_time.elapsed();
        if elapsed >= FIRST_TEST_DELAY.min(timeout) {
            let is_held =
                store.is_polled_lock_held(&format_heartbeat_name(lock_name)).unwrap_or(false);
            if std::mem::replace(&mut self.is_heartbeat_held, is_held) != is_held {
                self.heartbeat_time = Some(Instant::now());
            }
        }
        elapsed >= timeout && self.heartbeat_time.is_none_or(|time| time.elapsed() >= TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use anabranch_store::SimulatedFileSystem;

    use super::*;

    #[test]
    fn holder_has_stalled_only_without_a_recent_heartbeat() {
        let file_system = SimulatedFileSystem::new(0).to_shared();
        let store = DiskStore::create(file_system, Path::new("/store")).unwrap();
        let mut monitor = HolderMonitor::new();
        assert!(!monitor.has_stalled(&store, "work", Duration::MAX));
        assert!(monitor.has_stalled(&store, "work", Duration::ZERO));
        // The loop ends only if the heartbeat starts and then counts as progress.
        run_with_heartbeat(&store, "work", || {
            while monitor.has_stalled(&store, "work", Duration::ZERO) {
                std::thread::sleep(Duration::from_millis(5));
            }
        });
        // A paused holder keeps the lock of its heartbeat.
        let _lock = store.try_polled_lock(&format_heartbeat_name("work")).unwrap().unwrap();
        monitor.is_heartbeat_held = true;
        monitor.heartbeat_time = Instant::now().checked_sub(TIMEOUT);
        assert!(monitor.has_stalled(&store, "work", Duration::ZERO));
    }
}
