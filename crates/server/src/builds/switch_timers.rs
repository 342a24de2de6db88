//! The timers that bound the wait for a switch once a quorum has built the version.
//!
//! The leader exchanges them with the other nodes at each poll, so its successor continues the same
//! wait. They only delay a switch, so they are kept in memory. Nodes exchange durations, and
//! therefore need no common clock.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// The wait for the switch if no client has set `--wait`.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30 * 60);

/// The timers at one instant. Each is `None` until it is started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SwitchTimers {
    /// The time for which the switch has been requested and built on a quorum.
    pub elapsed: Option<Duration>,
    /// The shortest limit of `elapsed` that a client has set.
    pub timeout: Option<Duration>,
    /// The remaining wait for the nodes that have not built the version.
    pub straggler_timeout: Option<Duration>,
}

impl SwitchTimers {
    /// Returns whether the switch has waited for its timeout, and for at least `min_timeout`.
    pub fn has_timed_out(&self, min_timeout: Duration) -> bool {
        self.elapsed >= Some(self.timeout.unwrap_or(DEFAULT_TIMEOUT).max(min_timeout))
    }

    pub fn has_straggler_timed_out(&self) -> bool {
        self.straggler_timeout == Some(Duration::ZERO)
    }
}

/// [`SwitchTimers`] that follow this node's clock.
pub(super) struct RunningTimers {
    timers: SwitchTimers,
    update_time: Instant,
}

impl RunningTimers {
    pub fn new(time: Instant) -> Self {
        Self { timers: SwitchTimers::default(), update_time: time }
    }

    /// Keeps the earlier of each deadline of these timers and of `other`, and returns the result at `time`.
    pub fn merge_timers(&mut self, other: SwitchTimers, time: Instant) -> SwitchTimers {
        let interval = time.saturating_duration_since(self.update_time);
        let SwitchTimers { elapsed, timeout, straggler_timeout } = self.timers;
        let find_minimum = |values: [Option<Duration>; 2]| values.into_iter().flatten().min();
        let straggler_timeout = straggler_timeout.map(|it| it.saturating_sub(interval));
        self.update_time += interval;
        self.timers = SwitchTimers {
            elapsed: elapsed.map(|it| it.saturating_add(interval)).max(other.elapsed),
            timeout: find_minimum([timeout, other.timeout]),
            straggler_timeout: find_minimum([straggler_timeout, other.straggler_timeout]),
        };
        self.timers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn successor_continues_the_timers_that_it_has_received() {
        let (start_time, seconds) = (Instant::now(), Duration::from_secs);
        let started = SwitchTimers {
            elapsed: Some(Duration::ZERO),
            timeout: None,
            straggler_timeout: Some(seconds(30)),
        };
        let [mut leader, mut successor] = [(); 2].map(|()| RunningTimers::new(start_time));
        leader.merge_timers(started, start_time + seconds(100));
        let limit = SwitchTimers { timeout: Some(seconds(60)), ..SwitchTimers::default() };
        let sent = leader.merge_timers(limit, start_time + seconds(110));
        successor.merge_timers(sent, start_time + seconds(110));

        // The successor starts the timers at each poll, which must not extend them.
        let timeouts = [129, 130, 159, 160].map(|second| {
            let timers = successor.merge_timers(started, start_time + seconds(second));
            (timers.has_straggler_timed_out(), timers.has_timed_out(Duration::ZERO))
        });
        assert_eq!(timeouts, [(false, false), (true, false), (true, false), (true, true)]);
    }
}
