//! Turns pushes away, before they are merged, while more are waiting than the leader can soon commit.
//!
//! A waiting push is not free: it needs keepalives, and its reply grows with every commit that passes it.
//! A long queue would therefore lower the throughput, and grow further. A refused push instead waits in
//! its client, for a time that spreads all refused pushes over the leader's rate.
//! See `journal/decisions/overload.md`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_protocol::Failure;
use parking_lot::Mutex;

/// A push is refused while at least this many are pending, and the oldest has waited for
/// [`MAX_QUEUE_DELAY`]. The count fills a round, so that a slow disk does not limit the throughput.
const MIN_REFUSING_COUNT: usize = 512;
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// It is also refused while the threads that serve clients are this late, which is half of the time
/// after which a client takes the node for silent.
const MAX_LAG: Duration = Duration::from_millis(200);
const LAG_TIMER_DURATION: Duration = Duration::from_millis(50);
/// The leader's rate is that of this many last pushes. Lag is not overload unless they were recent.
const RATE_SAMPLE_COUNT: usize = 256;
/// Clients retry for 10 s by default, which must allow several attempts.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The leader is *busy* for this long after it had this many pending pushes, or after the last refused
/// push was due to return.
const BUSY_DURATION: Duration = Duration::from_secs(1);
const MIN_BUSY_COUNT: usize = 256;

#[derive(Default)]
pub(crate) struct PushPacer(Mutex<PacerState>);

#[derive(Default)]
struct PacerState {
    /// The time at which each pending push was admitted, by its sequence number.
    pending_times: BTreeMap<u64, Instant>,
    next_sequence: u64,
    /// The last admissions.
    recent_times: VecDeque<Instant>,
    /// When the last refused push is due to return.
    last_return_time: Option<Instant>,
    last_busy_time: Option<Instant>,
    /// When the lag timer is due, and how late it was the last time.
    timer: Option<(Instant, Duration)>,
    last_lagging_time: Option<Instant>,
}

impl PacerState {
    fn get_lag(&self, now: Instant) -> Duration {
        let get_lag =
            |(due_time, lag): (_, Duration)| lag.max(now.saturating_duration_since(due_time));
        self.timer.map(get_lag).unwrap_or_default()
    }
}

/// Counts its push as pending.
pub(crate) struct PendingPush<'a> {
    pacer: &'a PushPacer,
    sequence: u64,
}

impl PushPacer {
    /// Measures how late the current runtime runs its tasks.
    pub async fn measure_lag(self: Arc<Self>) {
        let mut lag = Duration::ZERO;
        loop {
            let due_time = Instant::now() + LAG_TIMER_DURATION;
            self.0.lock().timer = Some((due_time, lag));
            tokio::time::sleep_until(due_time.into()).await;
            lag = due_time.elapsed();
            if lag >= MAX_LAG {
                self.0.lock().last_lagging_time = Some(Instant::now());
            }
        }
    }

    /// Returns whether clients may have taken this node for silent within the last `period`.
    pub fn was_lagging(&self, period: Duration) -> bool {
        let state = self.0.lock();
        state.get_lag(Instant::now()) >= MAX_LAG
            || state.last_lagging_time.is_some_and(|time| time.elapsed() < period)
    }

    /// Admits a push that arrives at `now`, or fails with [`Failure::Busy`].
    pub fn admit_push(&self, now: Instant) -> Result<PendingPush<'_>, Failure> {
        let mut state = self.0.lock();
        let get_age = |time: &Instant| now.saturating_duration_since(*time);
        let queue_delay = state.pending_times.values().next().map(get_age).unwrap_or_default();
        let has_backlog =
            state.pending_times.len() >= MIN_REFUSING_COUNT && queue_delay >= MAX_QUEUE_DELAY;
        let sample_period = state.recent_times.iter().nth_back(RATE_SAMPLE_COUNT - 1).map(get_age);
        let is_lagging = state.get_lag(now) >= MAX_LAG
            && sample_period.is_some_and(|period| period < MAX_RETRY_DELAY);
        if let Some(period) = sample_period.filter(|_| has_backlog || is_lagging) {
            let earliest_time = state.last_return_time.unwrap_or(now).max(now + MAX_QUEUE_DELAY);
            let return_time =
                (earliest_time + period / RATE_SAMPLE_COUNT as u32).min(now + MAX_RETRY_DELAY);
            state.last_return_time = Some(return_time);
            return Err(Failure::Busy { retry_delay: return_time - now });
        }
        if sample_period.is_some() {
            state.recent_times.pop_front();
        }
        state.recent_times.push_back(now);
        if state.pending_times.len() >= MIN_BUSY_COUNT {
            state.last_busy_time = Some(now);
        }
        let sequence = state.next_sequence;
        state.next_sequence += 1;
        state.pending_times.insert(sequence, now);
        Ok(PendingPush { pacer: self, sequence })
    }

    /// Returns whether so many pushes are in flight that those of one store would pull the same entries.
    pub fn is_busy(&self, now: Instant) -> bool {
        let state = self.0.lock();
        state.last_busy_time.max(state.last_return_time).is_some_and(|it| now < it + BUSY_DURATION)
    }
}

impl Drop for PendingPush<'_> {
    fn drop(&mut self) {
        self.pacer.0.lock().pending_times.remove(&self.sequence);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_and_slow_queue_refuses_and_spreads_the_refused_pushes() {
        let (pacer, start_time) = (PushPacer::default(), Instant::now());
        let late_time = start_time + 2 * MAX_QUEUE_DELAY;
        let admit =
            |count, time| Vec::from_iter((0..count).map(|_| pacer.admit_push(time).unwrap()));
        drop(admit(2 * MIN_REFUSING_COUNT, start_time));
        let oldest = admit(1, start_time);
        let _others = admit(MIN_REFUSING_COUNT - 1, late_time - MAX_QUEUE_DELAY);

        let refuse = |_| match pacer.admit_push(late_time) {
            Err(Failure::Busy { retry_delay }) => retry_delay,
            _ => panic!("the push was not refused"),
        };
        let delays = Vec::from_iter((0..20_000).map(refuse));
        assert!(delays.is_sorted() && delays[0] > MAX_QUEUE_DELAY);
        assert_eq!(delays[RATE_SAMPLE_COUNT] - delays[0], MAX_QUEUE_DELAY);
        assert_eq!(delays.last(), Some(&MAX_RETRY_DELAY));

        assert!(pacer.is_busy(late_time + MAX_RETRY_DELAY));
        assert!(!pacer.is_busy(late_time + MAX_RETRY_DELAY + BUSY_DURATION));
        drop(oldest);
        admit(1, late_time);
    }

    #[test]
    fn lag_refuses_pushes_only_after_many_recent_ones() {
        let (pacer, time) = (PushPacer::default(), Instant::now());
        pacer.0.lock().timer = Some((time, MAX_LAG));
        (0..RATE_SAMPLE_COUNT).for_each(|_| drop(pacer.admit_push(time).unwrap()));
        assert!(pacer.admit_push(time).is_err());
        assert!(pacer.admit_push(time + MAX_RETRY_DELAY).is_ok());
    }
}
