//! Keeps background transfers below the rate at which a disk is throttled.
//!
//! A cloud disk grants a quota of bytes and requests for each period. Once that is used up, every
//! `fdatasync` waits for the next period, however few bytes are in flight. The quota is unknown, so
//! it is measured whenever transfers stall. See `journal/decisions/bulk-pacing.md`.

use std::time::{Duration, Instant};

/// A transfer that takes this long has stalled.
pub(super) const MIN_STALL: Duration = Duration::from_millis(8);
/// The least time over which a rate is measured. It spans several periods of a quota.
const WINDOW: Duration = Duration::from_millis(500);
/// The disk is saturated if this many stalls take this fraction of a window.
const MIN_STALL_COUNT: u32 = 2;
const MIN_STALLED_FRACTION: f64 = 0.1;
/// The share of the measured rate that background transfers take.
const RATE_SHARE: f64 = 0.8;
/// While it probes for a higher rate, the limit grows by this factor in each window that has reached it.
const GROWTH_FACTOR: f64 = 1.2;
/// After a temporary stall, it returns to its share of the known capacity by this factor.
const RECOVERY_FACTOR: f64 = 2.0;
/// The time until the next probe grows by this factor whenever a probe has found no higher rate.
const HOLD_FACTOR: u32 = 4;
const MIN_HOLD_TIME: Duration = Duration::from_secs(1);
const MAX_HOLD_TIME: Duration = Duration::from_secs(60);
/// A limit that ends the stalls of a quota leaves this much time without a saturated window. If
/// [`MAX_SATURATION_COUNT`] of them follow each other sooner, the stalls have another cause, such as a
/// hypervisor that pauses the machine, and there is no limit for [`SUSPENSION_TIME`].
const MIN_UNSATURATED_TIME: Duration = Duration::from_secs(10);
const MAX_SATURATION_COUNT: u32 = 8;
const SUSPENSION_TIME: Duration = Duration::from_secs(30);
/// The limit stays during a suspension if this many windows without stalls, each with this share of the
/// capacity, have come between those saturated ones.
const MIN_UNSATURATED_COUNT: u32 = 2 * MAX_SATURATION_COUNT;
const MIN_UNSATURATED_SHARE: f64 = 0.6;
const MIN_BYTES_PER_SECOND: f64 = (24 << 20) as f64;
/// A quota of requests ends as soon as one of bytes does if a request has about this length.
pub(super) const MIN_REQUEST_BYTES: usize = 48 << 10;
/// A transfer may make up for this much unused time, because a sleep always ends late.
const MAX_CREDIT: Duration = Duration::from_millis(5);
/// No transfer waits longer than this, although earlier ones have not waited for their turn.
const MAX_DEBT: Duration = Duration::from_secs(2);

/// The limit of a process's background transfers in one direction.
pub(super) struct RateControl {
    /// In bytes a second. `None` until the disk has been saturated.
    limit: Option<f64>,
    /// The highest rate of a window since the disk was last found to be slower.
    capacity: f64,
    /// The capacity before the running probe.
    probe_start_capacity: Option<f64>,
    /// The rate of the last saturated window, and whether a later one has reached the limit without stalls.
    saturated_rate: f64,
    has_held_limit: bool,
    /// The windows that have reached the limit without stalls since the first of the counted saturations.
    unsaturated_count: u32,
    next_start: Instant,
    hold_time: Duration,
    probe_time: Instant,
    /// The saturated windows since the last gap of [`MIN_UNSATURATED_TIME`].
    saturation_count: u32,
    last_saturation_time: Instant,
    suspension_end: Instant,
    window: Window,
}

struct Window {
    start: Instant,
    byte_count: usize,
    stall_count: u32,
    stalled_time: Duration,
    last_stall_end: Instant,
    has_reached_limit: bool,
}

impl Window {
    fn new(start: Instant) -> Self {
        Self {
            start,
            byte_count: 0,
            stall_count: 0,
            stalled_time: Duration::ZERO,
            last_stall_end: start,
            has_reached_limit: false,
        }
    }
}

impl RateControl {
    pub fn new(time: Instant) -> Self {
        Self {
            limit: None,
            capacity: 0.0,
            probe_start_capacity: None,
            saturated_rate: 0.0,
            has_held_limit: false,
            unsaturated_count: 0,
            next_start: time,
            hold_time: MIN_HOLD_TIME,
            probe_time: time,
            saturation_count: 0,
            last_saturation_time: time,
            suspension_end: time,
            window: Window::new(time),
        }
    }

    /// Returns how long a transfer of `length` bytes that is ready at `time` has to wait.
    pub fn reserve_transfer(&mut self, length: usize, time: Instant) -> Duration {
        let Some(limit) = self.limit else { return Duration::ZERO };
        let earliest_start = time.checked_sub(MAX_CREDIT).unwrap_or(time);
        let start = self.next_start.clamp(earliest_start, time + MAX_DEBT);
        self.next_start = start + Duration::from_secs_f64(get_cost(length) as f64 / limit);
        self.window.has_reached_limit |= start > time;
        start.saturating_duration_since(time)
    }

    /// Records a transfer of `length` bytes that the disk had from `start` to `end`.
    pub fn record_transfer(&mut self, length: usize, start: Instant, end: Instant) {
        let window = &mut self.window;
        if start > window.start + 2 * WINDOW {
            // A pause says nothing about the disk.
            *window = Window::new(start);
        }
        window.byte_count += get_cost(length);
        // Concurrent transfers share a stall.
        let stall = end.saturating_duration_since(start.max(window.last_stall_end));
        if stall >= MIN_STALL {
            window.stall_count += 1;
            (window.stalled_time, window.last_stall_end) = (window.stalled_time + stall, end);
        }
        let duration = end.saturating_duration_since(window.start);
        if duration < WINDOW {
            return;
        }
        let window = std::mem::replace(window, Window::new(end));
        let rate = window.byte_count as f64 / duration.as_secs_f64();
        self.capacity = self.capacity.max(rate);
        if window.stall_count >= MIN_STALL_COUNT
            && window.stalled_time >= duration.mul_f64(MIN_STALLED_FRACTION)
        {
            self.record_saturation(rate, end);
        } else if window.has_reached_limit {
            self.unsaturated_count += u32::from(rate >= self.capacity * MIN_UNSATURATED_SHARE);
            self.raise_limit(end);
        }
    }

    /// Adjusts the limit to a window that ended at `time` and reached it without stalls.
    fn raise_limit(&mut self, time: Instant) {
        let Some(limit) = &mut self.limit else { return };
        self.has_held_limit = true;
        let safe_limit = self.capacity * RATE_SHARE;
        if *limit < safe_limit && self.probe_start_capacity.is_none() {
            *limit = safe_limit.min(*limit * RECOVERY_FACTOR);
        } else if time >= self.probe_time {
            self.probe_start_capacity.get_or_insert(self.capacity);
            *limit *= GROWTH_FACTOR;
        }
    }

    /// Adjusts the limit to a window that ended at `time` and stalled at `rate` bytes a second.
    fn record_saturation(&mut self, rate: f64, time: Instant) {
        if time < self.suspension_end {
            return;
        }
        if time > self.last_saturation_time + MIN_UNSATURATED_TIME {
            (self.saturation_count, self.unsaturated_count) = (0, 0);
        }
        (self.saturation_count, self.last_saturation_time) = (self.saturation_count + 1, time);
        if self.saturation_count == MAX_SATURATION_COUNT {
            return self.suspend_control(time);
        }
        let is_repeated = std::mem::take(&mut self.has_held_limit)
            && (1.0 / GROWTH_FACTOR..GROWTH_FACTOR).contains(&(rate / self.saturated_rate));
        let probe_start_capacity = self.probe_start_capacity.take();
        if is_repeated && rate < self.capacity / GROWTH_FACTOR {
            // The stalls have ended below this rate and returned at it, so the disk has become slower.
            self.capacity = rate;
            self.hold_capacity(MIN_HOLD_TIME * HOLD_FACTOR, time);
        } else if let Some(capacity) = probe_start_capacity {
            let is_confirmed = self.capacity < capacity * GROWTH_FACTOR;
            let hold_time = if is_confirmed { self.hold_time * HOLD_FACTOR } else { MIN_HOLD_TIME };
            self.hold_capacity(hold_time, time);
        } else {
            self.probe_time = self.probe_time.max(time + MIN_HOLD_TIME);
        }
        self.saturated_rate = rate;
        self.limit = Some(MIN_BYTES_PER_SECOND.max(rate * RATE_SHARE));
    }

    fn hold_capacity(&mut self, hold_time: Duration, time: Instant) {
        self.hold_time = hold_time.min(MAX_HOLD_TIME);
        self.probe_time = time + self.hold_time;
    }

    /// Ignores stalls for [`SUSPENSION_TIME`]. The capacity still limits the rate if probes have confirmed it,
    /// or if the limit has ended the stalls most of the time.
    fn suspend_control(&mut self, time: Instant) {
        let (capacity, suspension_end) = (self.capacity, time + SUSPENSION_TIME);
        let limit = (self.hold_time > MIN_HOLD_TIME * HOLD_FACTOR
            || self.unsaturated_count >= MIN_UNSATURATED_COUNT)
            .then_some(MIN_BYTES_PER_SECOND.max(capacity * RATE_SHARE));
        *self =
            Self { limit, capacity, probe_time: suspension_end, suspension_end, ..Self::new(time) };
    }
}

fn get_cost(length: usize) -> usize {
    length.max(MIN_REQUEST_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(100);
    const DURATION: Duration = Duration::from_secs(300);

    /// Simulates transfers of `length` bytes on a disk of 1 GB/s with the quota that `get_quota` returns
    /// for each period. Returns the bytes a second, and the fraction of the time in which a small sync
    /// would wait for more than 5 ms.
    fn simulate_transfers(length: usize, get_quota: impl Fn(u32) -> usize) -> (f64, f64) {
        let origin = Instant::now();
        let (mut control, mut time) = (RateControl::new(origin), Duration::ZERO);
        let (mut period, mut used_bytes, mut total_bytes) = (0, 0, 0);
        let mut blocked_time = Duration::ZERO;
        while time < DURATION {
            time += control.reserve_transfer(length, origin + time);
            let start = time;
            if time >= PERIOD * (period + 1) {
                (period, used_bytes) = (time.div_duration_f64(PERIOD) as u32, 0);
            }
            if used_bytes >= get_quota(period) {
                (period, used_bytes, time) = (period + 1, 0, PERIOD * (period + 1));
                blocked_time += (time - start).saturating_sub(Duration::from_millis(5));
            }
            (used_bytes, total_bytes) = (used_bytes + length, total_bytes + length);
            time += Duration::from_nanos(length as u64);
            control.record_transfer(length, origin + start, origin + time);
        }
        (total_bytes as f64 / time.as_secs_f64(), blocked_time.div_duration_f64(time))
    }

    #[test]
    fn transfers_take_most_of_a_quota_and_rarely_exhaust_it() {
        for (length, quota) in [(1 << 20, 13 << 20), (256 << 10, 5 << 20), (4096, 300 * 4096)] {
            let (rate, blocked_fraction) = simulate_transfers(length, |_| quota);
            let share = rate / (quota as f64 / PERIOD.as_secs_f64());
            assert!(
                share > 0.7 && blocked_fraction < 0.005,
                "{length}: {share}, {blocked_fraction}"
            );
        }
    }

    #[test]
    fn occasional_stalls_cost_little_throughput() {
        let get_quota = |period| if period % 200 < 5 { 4 << 20 } else { usize::MAX };
        let (rate, _) = simulate_transfers(1 << 20, get_quota);
        assert!(rate > 0.4e9, "{rate}");
        assert_eq!(simulate_transfers(1 << 20, |_| usize::MAX).1, 0.0);
    }

    #[test]
    fn transfers_yield_when_others_take_most_of_a_quota() {
        let get_quota = |period| if period < 600 { 13 << 20 } else { 4 << 20 };
        let (_, blocked_fraction) = simulate_transfers(256 << 10, get_quota);
        assert!(blocked_fraction < 0.015, "{blocked_fraction}");
    }

    /// Records a window from `time` on that transfers `rate` MB a second, and returns the new limit in that unit.
    fn record_window(
        control: &mut RateControl,
        time: &mut Instant,
        rate: usize,
        is_stalled: bool,
    ) -> u64 {
        control.window.has_reached_limit = true;
        for _ in 0..5 {
            *time += PERIOD;
            let start = *time - if is_stalled { PERIOD / 2 } else { Duration::ZERO };
            control.record_transfer(rate * 100_000, start, *time);
        }
        control.limit.map_or(0, |limit| (limit / 1e6).round() as u64)
    }

    #[test]
    fn limit_returns_to_the_known_capacity_after_a_burst_of_another_writer() {
        let mut time = Instant::now();
        let mut control = RateControl::new(time);
        let windows = [(125, true), (40, true), (40, true), (32, false), (64, false)];
        let limits = windows
            .map(|(rate, is_stalled)| record_window(&mut control, &mut time, rate, is_stalled));
        assert_eq!(limits, [100, 32, 32, 64, 100]);
    }

    #[test]
    fn probe_that_ends_at_a_lower_rate_postpones_the_next_one() {
        let mut time = Instant::now();
        let mut control = RateControl::new(time);
        let windows = [
            (125, true),
            (100, false),
            (100, false),
            (80, true),
            (64, false),
            (100, false),
            (100, false),
        ];
        let limits = windows
            .map(|(rate, is_stalled)| record_window(&mut control, &mut time, rate, is_stalled));
        assert_eq!(limits, [100, 100, 120, 64, 100, 100, 100]);
    }

    #[test]
    fn suspension_keeps_a_limit_that_has_ended_the_stalls_most_of_the_time() {
        let limits = [1, 3].map(|unsaturated_count| {
            let mut time = Instant::now();
            let mut control = RateControl::new(time);
            let mut limit = record_window(&mut control, &mut time, 125, true);
            for _ in 1..MAX_SATURATION_COUNT {
                for _ in 0..unsaturated_count {
                    control.probe_time = time + MAX_HOLD_TIME;
                    record_window(&mut control, &mut time, 100, false);
                }
                limit = record_window(&mut control, &mut time, 110, true);
            }
            limit
        });
        assert_eq!(limits, [0, 100]);
    }

    #[test]
    fn stalls_that_do_not_depend_on_the_rate_cost_little_throughput() {
        const LENGTH: usize = 256 << 10;
        const TRANSFER_TIME: Duration = Duration::from_micros(250);
        for pause in [15, 30, 50].map(Duration::from_millis) {
            let origin = Instant::now();
            let (mut control, mut time) = (RateControl::new(origin), Duration::ZERO);
            let mut transfer_count = 0;
            while time < DURATION {
                time += control.reserve_transfer(LENGTH, origin + time);
                let start = time;
                // A hypervisor pauses the machine at the start of each period.
                let phase = Duration::from_nanos((time.as_nanos() % PERIOD.as_nanos()) as u64);
                time += pause.saturating_sub(phase) + TRANSFER_TIME;
                control.record_transfer(LENGTH, origin + start, origin + time);
                transfer_count += 1;
            }
            let running_time = time.mul_f64(1.0 - pause.div_duration_f64(PERIOD));
            let share = (TRANSFER_TIME * transfer_count).div_duration_f64(running_time);
            assert!(share > 0.75, "{pause:?}: {share}");
        }
    }
}
