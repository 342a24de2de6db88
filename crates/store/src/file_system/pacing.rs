//! Keeps bulk work from delaying other processes.
//!
//! A disk serves its queue in about the order of arrival, so a small `fdatasync` waits for the
//! bytes in flight, whatever their rate. The bulk threads of a process therefore share a limit on
//! those bytes, and below normal priority they also stay under a throttled disk's rate. A thread's [`BulkPriority`] is its scheduling policy and nice value, which the
//! threads that it starts inherit. The measurements are in `journal/decisions/bulk-pacing.md`.

use std::cell::Cell;
use std::collections::VecDeque;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use anabranch_base::read_run_queue_time;
use parking_lot::{Condvar, Mutex};

pub(super) use self::platform::start_read;
use super::rate_control::{MIN_REQUEST_BYTES, MIN_STALL, RateControl};

/// A read that misses the page cache loads the aligned windows of this size that it touches. This
/// replaces the kernel's readahead, which would queue megabytes for each thread.
const READ_WINDOW_SIZE: u64 = 256 << 10;

/// A scattered read loads its whole window once this many of its pages are cached. The requests for those
/// have cost a cloud disk about as much as the window does, so the cost is at most twice the optimum.
const MIN_DEMANDED_PAGE_COUNT: u64 = 8;

/// On a file system that discards freed blocks, freeing occupies the disk for about as long as a
/// transfer of this fraction of the bytes.
const FREEING_COST_DIVISOR: u64 = 8;

/// A sync of at most this many dirty pages is not paced, because its caller may hold a lock.
const MAX_UNPACED_PAGE_COUNT: u64 = 16;
/// The rate of a thread after [`enable_paced_writeback`].
const WRITEBACK_BYTES_PER_SECOND: f64 = (24 << 20) as f64;
const WRITEBACK_POLL_INTERVAL: Duration = Duration::from_micros(250);
/// Other writers of the same pages could otherwise prolong the wait without end.
const WRITEBACK_TIMEOUT: Duration = Duration::from_secs(1);

static QUEUE: AdmissionQueue = AdmissionQueue::new();

/// Indexed by [`Direction`], because a disk may have separate quotas.
static RATES: LazyLock<[Mutex<RateControl>; 2]> =
    LazyLock::new(|| [(); 2].map(|()| Mutex::new(RateControl::new(Instant::now()))));

thread_local!(static READS_RANDOMLY: Cell<bool> = const { Cell::new(false) });

thread_local!(static WRITEBACK_DEADLINE: Cell<Option<Instant>> = const { Cell::new(None) });

#[derive(Clone, Copy)]
pub(super) enum Direction {
    Read,
    Write,
}

/// The share of the processors and of the disk that a bulk thread takes. It applies only on Linux.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BulkPriority {
    /// An equal share of the processors, and a disk queue that is long enough for full throughput.
    #[default]
    Normal,
    /// A third of the share of other threads, and a short disk queue. With a smaller share, a
    /// migration on a busy host would starve.
    Low,
    /// Only idle processors, and the disk queue of [`BulkPriority::Low`]. It is for work that nothing
    /// waits for, because it starves on a busy host.
    Idle,
}

impl BulkPriority {
    /// Calls `run` on a new thread with this priority, or with the caller's if that is lower. The
    /// caller's thread is not used, because it could not regain its own priority.
    pub fn run_thread<T: Send>(self, run: impl Fn() -> T + Sync) -> T {
        let run_lowered = || {
            platform::set_priority(self);
            run()
        };
        std::thread::scope(|scope| {
            match std::thread::Builder::new().spawn_scoped(scope, run_lowered) {
                Ok(thread) => {
                    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
                }
                Err(_) => run(),
            }
        })
    }

    /// Lowers the calling thread to this priority for the rest of its life. It must precede the
    /// thread's first file operation. Unlike those of [`Self::run_thread`], its reads are taken as
    /// scattered, so they load a window only after several misses in it.
    pub fn apply_to_current_thread(self) {
        READS_RANDOMLY.set(true);
        platform::set_priority(self);
    }

    /// Returns the priority of the calling thread, or `None` if it is not a bulk thread.
    pub(super) fn get_current() -> Option<Self> {
        thread_local!(static PRIORITY: Option<BulkPriority> = platform::read_priority());
        PRIORITY.try_with(|priority| *priority).ok().flatten()
    }

    fn get_max_bytes_in_flight(self) -> usize {
        match self {
            Self::Normal => 64 << 20,
            Self::Low | Self::Idle => 2 << 20,
        }
    }

    /// Returns the largest transfer. Two fit in the limit, so the disk is not idle between them.
    pub(super) fn get_max_transfer_length(self) -> usize {
        self.get_max_bytes_in_flight() / 2
    }

    /// Calls `transfer` once the rate allows it, and `length` more bytes may be in flight.
    pub(super) fn run_transfer<T>(
        self,
        direction: Direction,
        length: usize,
        transfer: impl FnOnce() -> T,
    ) -> T {
        if self == Self::Normal {
            return self.run_admitted(length, transfer);
        }
        self.run_rate_limited(direction, length, Duration::ZERO..Duration::MAX, transfer)
    }

    /// Like [`Self::run_transfer`], but the wait for the rate is within `delays`. Later transfers make up for
    /// a shortened one.
    fn run_rate_limited<T>(
        self,
        direction: Direction,
        length: usize,
        delays: Range<Duration>,
        transfer: impl FnOnce() -> T,
    ) -> T {
        let delay = RATES[direction as usize].lock().reserve_transfer(length, Instant::now());
        std::thread::sleep(delay.clamp(delays.start, delays.end));
        self.run_admitted(length, || {
            let (timer, result) = (TransferTimer::start(), transfer());
            timer.record_transfer(direction, length);
            result
        })
    }

    fn run_admitted<T>(self, length: usize, run: impl FnOnce() -> T) -> T {
        let _permit = QUEUE.acquire_permit(length, self.get_max_bytes_in_flight());
        run()
    }

    /// Calls `free`, which frees the bytes that `get_length` returns. A bulk thread paces it.
    pub(super) fn run_freeing<T>(get_length: impl FnOnce() -> u64, free: impl FnOnce() -> T) -> T {
        let Some(priority) = Self::get_current() else { return free() };
        match (get_length() / FREEING_COST_DIVISOR).min(u32::MAX.into()) {
            0 => free(),
            length => priority.run_admitted(length as usize, free),
        }
    }

    /// Prepares a read of `range` through the page cache. Errors are left to the actual read.
    pub(super) fn prepare_read(self, file: &File, range: Range<u64>) {
        if !READS_RANDOMLY.get() || range.end - range.start >= READ_WINDOW_SIZE {
            self.load_range(file, range);
        } else if !range.is_empty() && is_cached(file, &range) == Some(false) {
            if is_window_in_demand(file, range.start) {
                return self.load_range(file, range);
            }
            self.fill_cache(file, range.clone(), range);
        }
    }

    /// Brings the windows that `range` touches into the page cache, in paced transfers.
    pub(super) fn load_range(self, file: &File, range: Range<u64>) {
        for window_index in range.start / READ_WINDOW_SIZE..range.end.div_ceil(READ_WINDOW_SIZE) {
            let window = window_index * READ_WINDOW_SIZE..(window_index + 1) * READ_WINDOW_SIZE;
            let part = range.start.max(window.start)..range.end.min(window.end);
            match is_cached(file, &part) {
                Some(true) => {}
                Some(false) => drop(self.fill_cache(file, part, window)),
                // Waiting for a permit would also delay every read of cached data.
                None => platform::start_read(file, &window),
            }
        }
    }

    /// Loads `range` into the page cache unless its `part` is there, and returns the bytes that this has read.
    ///
    /// The threads of a merge miss the same window at the same time. The rate therefore delays a thread only
    /// after its read has started, so that the others find the window and do not pay for it again.
    fn fill_cache(self, file: &File, part: Range<u64>, range: Range<u64>) -> usize {
        // The pages beyond the end of the file are never cached.
        let file_length = file.metadata().map_or(u64::MAX, |metadata| metadata.len());
        if part.start >= file_length {
            return 0;
        }
        let [part, range] = [part, range].map(|it| it.start..it.end.min(file_length));
        let length = (range.end - range.start) as usize;
        let permit = QUEUE.acquire_permit(length, self.get_max_bytes_in_flight());
        let timer = (self != Self::Normal).then(TransferTimer::start);
        if is_cached(file, &part) == Some(true) {
            return 0;
        }
        platform::start_read(file, &range);
        let _ = file.read_at(&mut [0], part.start);
        drop(permit);
        if let Some(timer) = timer {
            timer.record_transfer(Direction::Read, length);
            let delay =
                RATES[Direction::Read as usize].lock().reserve_transfer(length, Instant::now());
            std::thread::sleep(delay);
        }
        length
    }
}

/// Measures how long the disk takes for a transfer. A thread of low priority also waits for a processor
/// afterwards, which says nothing about the disk.
struct TransferTimer {
    start_time: Instant,
    run_queue_time: Duration,
}

impl TransferTimer {
    fn start() -> Self {
        Self { run_queue_time: read_run_queue_time(), start_time: Instant::now() }
    }

    fn record_transfer(self, direction: Direction, length: usize) {
        let end_time = Instant::now();
        let start_time = self.compute_start_time(end_time, read_run_queue_time);
        RATES[direction as usize].lock().record_transfer(length, start_time, end_time);
    }

    /// Returns when a transfer that ended at `end_time` would have started without the wait for a processor.
    fn compute_start_time(
        &self,
        end_time: Instant,
        read_run_queue_time: impl Fn() -> Duration,
    ) -> Instant {
        if end_time - self.start_time < MIN_STALL {
            return self.start_time;
        }
        end_time.min(self.start_time + read_run_queue_time().saturating_sub(self.run_queue_time))
    }
}

/// Spreads the large buffered writes and the syncs of the calling thread over time, for the rest of its life.
///
/// Until `deadline` they have a low fixed rate, and afterwards at least that rate. They count toward the
/// limit of the bulk threads, which yield to them. The thread's priority and its reads do not change.
pub fn enable_paced_writeback(deadline: Instant) {
    WRITEBACK_DEADLINE.set(Some(deadline));
}

/// Starts to write `range` to the disk. After [`enable_paced_writeback`] it also waits for that.
pub(super) fn start_writeback(file: &File, range: Range<u64>) {
    if WRITEBACK_DEADLINE.get().is_none() || !write_dirty_pages(file, range.clone()) {
        platform::start_write(file, &range);
    }
}

/// On a background thread, writes the dirty pages of `file`, which a sync would send in one burst.
pub(super) fn prepare_sync(file: &File) {
    let is_background = BulkPriority::get_current().is_some_and(|it| it != BulkPriority::Normal);
    if (is_background || WRITEBACK_DEADLINE.get().is_some())
        && let Ok(range) = file.metadata().map(|metadata| 0..metadata.len())
        && platform::count_pages(file, &range)
            .is_some_and(|counts| counts.dirty_count > MAX_UNPACED_PAGE_COUNT)
    {
        write_dirty_pages(file, range);
    }
}

/// Sends the dirty pages of `range` to the disk in paced parts. Returns false if the kernel does not tell
/// which pages are dirty.
fn write_dirty_pages(file: &File, range: Range<u64>) -> bool {
    let Some(counts) = platform::count_pages(file, &range) else { return false };
    // Scattered pages take a request each.
    let length = range.end - range.start;
    let cost = length.min(counts.dirty_count * MIN_REQUEST_BYTES as u64) as usize;
    if cost > BulkPriority::Low.get_max_transfer_length() {
        let middle = range.start + (length / 2).next_multiple_of(READ_WINDOW_SIZE);
        write_dirty_pages(file, range.start..middle);
        write_dirty_pages(file, middle..range.end);
    } else if cost > 0 {
        let delays = compute_writeback_delays(cost, WRITEBACK_DEADLINE.get(), Instant::now());
        BulkPriority::Low.run_rate_limited(Direction::Write, cost, delays, || {
            platform::start_write(file, &range);
            wait_for_writeback(file, &range);
        });
    }
    true
}

/// Returns the least and the greatest wait at `time` before a thread with `deadline` writes `length` bytes.
fn compute_writeback_delays(
    length: usize,
    deadline: Option<Instant>,
    time: Instant,
) -> Range<Duration> {
    let delay = Duration::from_secs_f64(length as f64 / WRITEBACK_BYTES_PER_SECOND);
    match deadline {
        Some(deadline) if time < deadline => delay..delay,
        Some(_) => Duration::ZERO..delay,
        None => Duration::ZERO..Duration::MAX,
    }
}

/// It polls, because a wait in the kernel would take the report of a failed write from the next sync.
fn wait_for_writeback(file: &File, range: &Range<u64>) {
    let start_time = Instant::now();
    while platform::count_pages(file, range).is_some_and(|counts| counts.writeback_count > 0)
        && start_time.elapsed() < WRITEBACK_TIMEOUT
    {
        std::thread::sleep(WRITEBACK_POLL_INTERVAL);
    }
}

/// The pages of a range of a file.
struct PageCounts {
    total_count: u64,
    /// Those that are cached or being read.
    cached_count: u64,
    dirty_count: u64,
    /// Those that are being written.
    writeback_count: u64,
}

/// Returns whether all of `range` is cached or being read, or `None` if the kernel does not tell.
fn is_cached(file: &File, range: &Range<u64>) -> Option<bool> {
    count_uncached_pages(file, range).map(|count| count == 0)
}

pub(super) fn count_uncached_pages(file: &File, range: &Range<u64>) -> Option<u64> {
    platform::count_pages(file, range).map(|it| it.total_count.saturating_sub(it.cached_count))
}

/// Returns whether scattered reads have loaded [`MIN_DEMANDED_PAGE_COUNT`] pages of the window at `offset`.
fn is_window_in_demand(file: &File, offset: u64) -> bool {
    let start = offset / READ_WINDOW_SIZE * READ_WINDOW_SIZE;
    platform::count_pages(file, &(start..start + READ_WINDOW_SIZE))
        .is_some_and(|counts| counts.cached_count >= MIN_DEMANDED_PAGE_COUNT)
}

/// Admits transfers in the order of their arrival, so that short ones do not starve long ones.
struct AdmissionQueue(Mutex<QueueState>);

struct QueueState {
    bytes_in_flight: usize,
    /// Each waiter has its own condition, so that a finished transfer wakes only one thread.
    waiters: VecDeque<Arc<Condvar>>,
}

struct Permit<'a> {
    queue: &'a AdmissionQueue,
    length: usize,
}

impl QueueState {
    fn notify_first_waiter(&self) {
        self.waiters.front().map(|waiter| waiter.notify_one());
    }
}

impl AdmissionQueue {
    const fn new() -> Self {
        Self(Mutex::new(QueueState { bytes_in_flight: 0, waiters: VecDeque::new() }))
    }

    /// Waits until `length` more bytes fit in `limit`, or nothing is in flight.
    fn acquire_permit(&self, length: usize, limit: usize) -> Permit<'_> {
        let (waiter, mut state) = (Arc::new(Condvar::new()), self.0.lock());
        state.waiters.push_back(waiter.clone());
        waiter.wait_while(&mut state, |state| {
            !Arc::ptr_eq(&state.waiters[0], &waiter)
                || state.bytes_in_flight > limit.saturating_sub(length)
        });
        state.waiters.pop_front();
        state.bytes_in_flight += length;
        state.notify_first_waiter();
        Permit { queue: self, length }
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.0.lock();
        state.bytes_in_flight -= self.length;
        state.notify_first_waiter();
    }
}

/// These calls are hints: a failure affects only speed.
#[cfg(target_os = "linux")]
mod platform {
    use std::os::fd::AsRawFd;

    use super::{BulkPriority, File, PageCounts, Range};

    /// The number of `cachestat` (Linux 6.5), which the `libc` crate lacks on most targets.
    const SYS_CACHESTAT: libc::c_long = 451;

    const LOW_NICE_VALUE: libc::c_int = 5;

    fn read_nice_value() -> libc::c_int {
        // SAFETY: the call takes no pointers.
        unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) }
    }

    pub fn read_priority() -> Option<BulkPriority> {
        // SAFETY: the call takes no pointers. Unlike musl's wrapper, it acts on the calling thread.
        match unsafe { libc::syscall(libc::SYS_sched_getscheduler, 0) } as libc::c_int {
            libc::SCHED_BATCH if read_nice_value() < LOW_NICE_VALUE => Some(BulkPriority::Normal),
            libc::SCHED_BATCH => Some(BulkPriority::Low),
            libc::SCHED_IDLE => Some(BulkPriority::Idle),
            _ => None,
        }
    }

    /// Never raises the priority. A batch thread does not preempt others when it wakes, and any
    /// other thread preempts an idle one at once.
    pub fn set_priority(priority: BulkPriority) {
        if read_priority().is_none() || priority == BulkPriority::Idle {
            let is_idle = priority == BulkPriority::Idle;
            let policy = if is_idle { libc::SCHED_IDLE } else { libc::SCHED_BATCH };
            let parameter = 0 as libc::c_int;
            // SAFETY: the kernel's `sched_param` is one integer, which the call only reads.
            unsafe { libc::syscall(libc::SYS_sched_setscheduler, 0, policy, &raw const parameter) };
        }
        if priority == BulkPriority::Low && read_nice_value() < LOW_NICE_VALUE {
            // SAFETY: the call takes no pointers. On Linux it acts on the calling thread.
            unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, LOW_NICE_VALUE) };
        }
    }

    pub fn count_pages(file: &File, range: &Range<u64>) -> Option<PageCounts> {
        let (request, mut counts) = ([range.start, range.end - range.start], [0_u64; 5]);
        // SAFETY: the arrays have the layouts of `cachestat_range` and `cachestat`, and `sysconf`
        // takes no pointers.
        let (status, page_size) = unsafe {
            let (request, counts) = (&raw const request, &raw mut counts);
            let status = libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), request, counts, 0);
            (status, libc::sysconf(libc::_SC_PAGESIZE) as u64)
        };
        let total_count = range.end.div_ceil(page_size) - range.start / page_size;
        let [cached_count, dirty_count, writeback_count, ..] = counts;
        let counts = PageCounts { total_count, cached_count, dirty_count, writeback_count };
        (status == 0).then_some(counts)
    }

    /// It does not wait, because that would take the report of a failed write from the next sync.
    pub fn start_write(file: &File, range: &Range<u64>) {
        let (offset, length) = (range.start as _, (range.end - range.start) as _);
        // SAFETY: the descriptor is open, and the call takes no pointers.
        unsafe {
            libc::sync_file_range(file.as_raw_fd(), offset, length, libc::SYNC_FILE_RANGE_WRITE)
        };
    }

    pub fn start_read(file: &File, range: &Range<u64>) {
        // The kernel takes a length of zero as the rest of the file.
        if let length @ Some(_) = std::num::NonZero::new(range.end - range.start) {
            let _ = rustix::fs::fadvise(file, range.start, length, rustix::fs::Advice::WillNeed);
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod platform {
    use super::{BulkPriority, File, PageCounts, Range};

    pub fn read_priority() -> Option<BulkPriority> {
        None
    }

    pub fn set_priority(_: BulkPriority) {}

    pub fn count_pages(_: &File, _: &Range<u64>) -> Option<PageCounts> {
        None
    }

    pub fn start_write(_: &File, _: &Range<u64>) {}

    pub fn start_read(_: &File, _: &Range<u64>) {}
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;
    use crate::{FileSystem, OpenMode, OsFileSystem};

    #[test]
    fn admitted_transfers_stay_within_the_limit_unless_alone() {
        let (queue, total_length) = (AdmissionQueue::new(), AtomicUsize::new(0));
        let run_transfers = |length: usize| {
            for _ in 0..500 {
                let _permit = queue.acquire_permit(length, 10);
                let other_length = total_length.fetch_add(length, Ordering::SeqCst);
                assert!(other_length == 0 || other_length + length <= 10);
                total_length.fetch_sub(length, Ordering::SeqCst);
            }
        };
        std::thread::scope(|scope| {
            for length in [1, 3, 4, 6, 9, 25] {
                scope.spawn(move || run_transfers(length));
            }
        });
        assert_eq!(queue.0.lock().bytes_in_flight, 0);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn low_priority_is_inherited_and_never_raised() {
        let caller_priority = platform::read_priority();
        let priority = BulkPriority::Low
            .run_thread(|| BulkPriority::Normal.run_thread(BulkPriority::get_current));
        assert_eq!(priority, Some(BulkPriority::Low));
        assert_eq!(platform::read_priority(), caller_priority);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn only_the_first_miss_of_a_window_counts_as_a_transfer() {
        const LENGTH: u64 = 8 << 10;
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(&[1; LENGTH as usize], 0).and_then(|()| file.sync_data()).unwrap();
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        // A file in memory is never evicted, and an old kernel does not tell.
        let Some(was_cached) = is_cached(&file, &(0..LENGTH)) else { return };
        let fill = |part| BulkPriority::Low.fill_cache(&file, part, 0..READ_WINDOW_SIZE) as u64;
        let lengths = [0..LENGTH, 0..LENGTH, 0..2 * LENGTH, LENGTH..2 * LENGTH].map(fill);
        assert_eq!(lengths, [if was_cached { 0 } else { LENGTH }, 0, 0, 0]);
    }

    #[test]
    fn paced_writeback_has_a_fixed_rate_until_its_deadline_and_no_lower_one_afterwards() {
        let (time, second) = (Instant::now(), Duration::from_secs(1));
        let length = WRITEBACK_BYTES_PER_SECOND as usize;
        let delays = [Some(time + second), Some(time), None]
            .map(|deadline| compute_writeback_delays(length, deadline, time));
        assert_eq!(delays, [second..second, Duration::ZERO..second, Duration::ZERO..Duration::MAX]);
    }

    #[test]
    fn paced_writeback_leaves_no_page_for_the_sync() {
        const LENGTH: u64 = 3 << 20;
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(&vec![1; LENGTH as usize], 0).unwrap();
        let write = || {
            enable_paced_writeback(Instant::now());
            start_writeback(&file, 0..LENGTH / 2);
            prepare_sync(&file);
        };
        std::thread::scope(|scope| scope.spawn(write).join()).unwrap();
        assert_eq!(platform::count_pages(&file, &(0..LENGTH)).map_or(0, |it| it.dirty_count), 0);
    }

    #[test]
    fn wait_for_a_processor_is_no_part_of_a_transfer() {
        let (start_time, to_duration) = (Instant::now(), Duration::from_millis);
        let timer = TransferTimer { start_time, run_queue_time: to_duration(100) };
        let end_time = start_time + to_duration(30);
        let durations = [100, 128, 200]
            .map(|total| end_time - timer.compute_start_time(end_time, || to_duration(total)));
        assert_eq!(durations, [30, 2, 0].map(to_duration));
    }

    #[test]
    fn paced_transfers_preserve_the_bytes() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        let storage: Vec<u8> = (0..3 << 20).map(|index: u32| (index % 251) as u8).collect();
        let expected = &storage[storage.as_ptr().align_offset(4096)..][..5 << 19];
        for mode in [OpenMode::CreateNew, OpenMode::Direct] {
            BulkPriority::Low.run_thread(|| {
                let file = OsFileSystem.open(&path, mode).unwrap();
                file.set_length(0).and_then(|()| file.write_all_at(expected, 4096)).unwrap();
                let mut buffer = vec![0; 4 << 20];
                let start = buffer.as_ptr().align_offset(4096);
                let length = file.read_at(&mut buffer[start..][..3 << 20], 4096).unwrap();
                assert!(buffer[start..][..length] == *expected, "{mode:?}");
            });
        }
    }
}
