//! Decides the priority at which a built version follows its mirror, and when it has caught up.
//!
//! Each pass propagates the commits that arrived during the previous one. The passes therefore shrink only
//! while the host propagates faster than the fleet commits.

use std::time::Duration;

use anabranch_store::BulkPriority;

/// The least pause between two passes of a store that has caught up. A shorter pass has caught up.
pub(crate) const FOLLOW_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct CatchUp {
    previous_duration: Option<Duration>,
    /// Whether passes of background priority have not gained on the fleet.
    is_lagging: bool,
    has_caught_up: bool,
}

impl CatchUp {
    /// Returns the priority of the next pass.
    pub fn get_priority(&self) -> BulkPriority {
        if self.is_lagging { BulkPriority::Normal } else { BulkPriority::Idle }
    }

    /// Records a pass that took `duration`, and returns whether the switch should stop waiting for this store.
    ///
    /// The wait goes on while the passes halve. If they do not, they get normal priority. If they do not
    /// halve with that either, as on a disk that barely keeps up, waiting gains nothing.
    pub fn record_pass(&mut self, duration: Duration) -> bool {
        let previous = self.previous_duration.replace(duration).unwrap_or(Duration::MAX);
        if duration < FOLLOW_INTERVAL {
            (self.is_lagging, self.has_caught_up) = (false, true);
        } else if self.has_caught_up {
            // The pauses keep passes from halving, so only growth shows that the store falls behind.
            self.is_lagging |= duration > previous.max(4 * FOLLOW_INTERVAL);
        } else if duration > previous / 2 {
            self.has_caught_up = std::mem::replace(&mut self.is_lagging, true);
        }
        self.has_caught_up
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the duration of each pass until the switch stops waiting, in seconds. A pass takes the first of
    /// `ratios` times as long as the previous one in the background, and the second with normal priority.
    fn simulate_passes(ratios: [f64; 2]) -> Vec<f64> {
        let (mut catch_up, mut durations) = (CatchUp::default(), vec![64.0]);
        while !catch_up.record_pass(Duration::from_secs_f64(durations[durations.len() - 1])) {
            let ratio = ratios[usize::from(catch_up.get_priority() == BulkPriority::Normal)];
            durations.push(durations[durations.len() - 1] * ratio);
        }
        durations
    }

    #[test]
    fn passes_that_halve_keep_their_priority() {
        assert_eq!(simulate_passes([0.125, 0.0]), [64.0, 8.0, 1.0, 0.125]);
    }

    #[test]
    fn passes_that_do_not_halve_get_normal_priority() {
        assert_eq!(simulate_passes([2.0, 0.125]), [64.0, 128.0, 16.0, 2.0, 0.25]);
    }

    #[test]
    fn store_delays_the_switch_only_while_its_passes_halve_at_some_priority() {
        let counts = [0.001, 0.1, 0.6, 1.0, 3.0].map(|it| simulate_passes([it; 2]).len());
        assert_eq!(counts, [2, 4, 3, 3, 3]);
    }

    #[test]
    fn store_that_falls_behind_later_gets_normal_priority_until_it_catches_up() {
        let mut catch_up = CatchUp::default();
        let is_normal = [0.1, 1.0, 1.0, 3.0, 1.0, 0.4].map(|seconds| {
            assert!(catch_up.record_pass(Duration::from_secs_f64(seconds)));
            catch_up.get_priority() == BulkPriority::Normal
        });
        assert_eq!(is_normal, [false, false, false, true, true, false]);
    }
}
