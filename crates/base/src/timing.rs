//! Accounts for the time of one operation on one thread: computing, or waiting and for what.

use std::cell::Cell;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// What a thread waits for.
#[derive(Clone, Copy)]
pub enum WaitCause {
    /// A connection, a reply, or the next attempt at a request.
    Remote,
    /// `fdatasync` or `fsync`.
    DiskSync,
    /// Another process that holds a lock.
    Lock,
}

/// The waits of one cause.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Waits {
    /// The number of waits.
    pub count: u64,
    /// Their duration in microseconds, without the CPU time that the thread used in them.
    pub microseconds: u64,
}

/// Where the time of an operation went. Disk reads and waits for other threads are the remainder.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Timing {
    /// The elapsed time.
    pub total_microseconds: u64,
    /// The thread's CPU time.
    pub cpu_microseconds: u64,
    /// The time in which the thread was ready but had no core. It overlaps the waits.
    pub run_queue_microseconds: u64,
    /// The bytes that the thread read from disks instead of the page cache.
    pub disk_read_bytes: u64,
    /// See [`WaitCause::Remote`].
    pub remote: Waits,
    /// See [`WaitCause::DiskSync`].
    pub disk_sync: Waits,
    /// See [`WaitCause::Lock`].
    pub lock: Waits,
}

thread_local! {
    /// The waits by cause, while a timer runs and no wait is in progress.
    static WAITS: Cell<Option<[Waits; 3]>> = const { Cell::new(None) };
}

/// Runs `wait`, and adds it to this thread's timer, if there is one. A nested wait counts as part of this one.
pub fn record_wait<T>(cause: WaitCause, wait: impl FnOnce() -> T) -> T {
    let Some(mut waits) = WAITS.take() else { return wait() };
    let (start_time, start_cpu_time) = (Instant::now(), read_cpu_time());
    let result = wait();
    let cpu_time = read_cpu_time().saturating_sub(start_cpu_time);
    let totals = &mut waits[cause as usize];
    totals.count += 1;
    totals.microseconds += start_time.elapsed().saturating_sub(cpu_time).as_micros() as u64;
    WAITS.set(Some(waits));
    result
}

/// Measures the thread that starts it, until that thread stops it.
pub struct Timer {
    start_time: Instant,
    start_cpu_time: Duration,
    start_counters: [u64; 2],
}

impl Timer {
    /// Starts measuring, instead of any earlier timer of this thread.
    pub fn start() -> Self {
        WAITS.set(Some(Default::default()));
        let start_counters = read_kernel_counters();
        Self { start_time: Instant::now(), start_cpu_time: read_cpu_time(), start_counters }
    }

    /// Returns the time since the start.
    pub fn stop(self) -> Timing {
        let [remote, disk_sync, lock] = WAITS.take().unwrap_or_default();
        let total_time = self.start_time.elapsed();
        let cpu_time = read_cpu_time().saturating_sub(self.start_cpu_time);
        let counters = read_kernel_counters();
        let subtract = |index: usize| counters[index].saturating_sub(self.start_counters[index]);
        Timing {
            total_microseconds: total_time.as_micros() as u64,
            cpu_microseconds: cpu_time.as_micros() as u64,
            run_queue_microseconds: subtract(0) / 1000,
            disk_read_bytes: subtract(1),
            remote,
            disk_sync,
            lock,
        }
    }
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// Returns the thread's nanoseconds in the run queue and its `read_bytes`, or 0 if the kernel does not count them.
fn read_kernel_counters() -> [u64; 2] {
    [read_run_queue_time().as_nanos() as u64, read_counter("/proc/thread-self/io", 9)]
}

/// Returns how long the calling thread has waited for a processor, or zero if the kernel does not count that.
pub fn read_run_queue_time() -> Duration {
    Duration::from_nanos(read_counter("/proc/thread-self/schedstat", 1))
}

fn read_counter(path: &str, field_index: usize) -> u64 {
    let text = std::fs::read_to_string(path).unwrap_or_default();
    text.split_whitespace().nth(field_index).and_then(|field| field.parse().ok()).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timer_counts_the_outermost_waits_of_its_thread() {
        record_wait(WaitCause::Lock, || ());
        let timer = Timer::start();
        let sleep = || std::thread::sleep(Duration::from_millis(1));
        record_wait(WaitCause::Remote, || record_wait(WaitCause::Lock, sleep));
        record_wait(WaitCause::Remote, || ());
        std::thread::spawn(|| record_wait(WaitCause::DiskSync, || ())).join().unwrap();
        let timing = timer.stop();
        assert_eq!([timing.remote.count, timing.disk_sync.count, timing.lock.count], [2, 0, 0]);
        assert!(timing.remote.microseconds <= timing.total_microseconds);
    }
}
