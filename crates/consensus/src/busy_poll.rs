//! Keeps one worker of a runtime awake while a request is in flight.
//!
//! A write passes between threads several times. On a nearly idle virtual machine each of them has
//! to wait for a halted processor, which takes longer than its work. A worker that polls receives
//! tasks and input at once. See `journal/decisions/push-latency.md`.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{Handle, RuntimeFlavor};

/// The longest uninterrupted polling.
const MAX_POLL_DURATION: Duration = Duration::from_millis(15);
/// Polling takes at most the reciprocal of this as its share of one processor.
const DUTY_CYCLE_DIVISOR: u32 = 8;
/// The period over which that share is averaged.
const BUDGET_PERIOD: Duration = Duration::from_secs(4);
/// With fewer processors, polling would delay the work that it waits for.
const MIN_PROCESSOR_COUNT: usize = 4;

/// Busy-polls one runtime on request, within a budget of processor time.
pub struct BusyPoller {
    /// `None` if polling is disabled.
    runtime: Option<Handle>,
    state: Arc<Mutex<PollState>>,
}

struct PollState {
    /// The guards of the running task.
    guards: Weak<()>,
    /// The time at which the budget is full again.
    refill_time: Instant,
}

/// Polling ends when the last guard is dropped.
pub struct BusyPollGuard {
    _count: Arc<()>,
}

impl BusyPoller {
    /// Returns a poller for the workers of `runtime`.
    pub fn new(runtime: Handle) -> Self {
        let count_processors = || std::thread::available_parallelism().map_or(1, usize::from);
        let is_enabled = runtime.runtime_flavor() == RuntimeFlavor::MultiThread
            && count_processors() >= MIN_PROCESSOR_COUNT;
        let state = PollState { guards: Weak::new(), refill_time: Instant::now() };
        let runtime = is_enabled.then_some(runtime);
        Self { runtime, state: Arc::new(Mutex::new(state)) }
    }

    /// Starts polling unless a guard exists. Returns `None` if the budget is exhausted.
    pub fn start_polling(&self) -> Option<BusyPollGuard> {
        let (runtime, mut state) = (self.runtime.as_ref()?, self.state.lock());
        if let Some(count) = state.guards.upgrade() {
            return Some(BusyPollGuard { _count: count });
        }
        let start_time = Instant::now();
        if state.refill_time > start_time + BUDGET_PERIOD {
            return None;
        }
        let count = Arc::new(());
        state.guards = Arc::downgrade(&count);
        drop(state);
        let (guards, state) = (Arc::downgrade(&count), Arc::clone(&self.state));
        runtime.spawn(async move {
            while guards.strong_count() > 0 && start_time.elapsed() < MAX_POLL_DURATION {
                // The kernel may have queued a thread that this one woke on the same processor.
                std::thread::yield_now();
                tokio::task::yield_now().await;
            }
            let refill_time = &mut state.lock().refill_time;
            let cost = start_time.elapsed().min(MAX_POLL_DURATION) * DUTY_CYCLE_DIVISOR;
            *refill_time = start_time.max(*refill_time) + cost;
        });
        Some(BusyPollGuard { _count: count })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn polling_ends_while_a_guard_exists_and_does_not_start_without_budget() {
        let runtime = Handle::current();
        let poller =
            BusyPoller { runtime: Some(runtime.clone()), ..BusyPoller::new(runtime.clone()) };
        let initial_time = poller.state.lock().refill_time;
        let guards = [poller.start_polling(), poller.start_polling()];
        assert_eq!(runtime.metrics().num_alive_tasks(), 1);
        while runtime.metrics().num_alive_tasks() > 0 {
            tokio::task::yield_now().await;
        }
        drop(guards);
        let cost = poller.state.lock().refill_time - initial_time;
        assert!(cost >= MAX_POLL_DURATION * DUTY_CYCLE_DIVISOR);
        poller.state.lock().refill_time += Duration::from_secs(3600);
        assert!(poller.start_polling().is_none());
    }
}
