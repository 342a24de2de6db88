//! Runs the steps of many agents at their times on a bounded number of threads.
//!
//! A process cannot have a thread for each of 34,000 clones: each thread takes four of Linux's 65,530
//! memory mappings.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;

use crate::time::{SIGNAL_POLL_INTERVAL, check_interrupt, get_time};

/// A step waits for a thread only while this many others are running, and its latency includes that.
const MAX_THREAD_COUNT: usize = 4000;

/// Calls `run_step` for each agent at its first time, and again at each time that it returns, until it
/// returns `None`. After an error no further step starts.
pub fn run_steps<A: Send>(
    agents: &mut [A],
    get_first_time: impl Fn(&A) -> Option<u64>,
    run_step: impl Fn(&mut A) -> Result<Option<u64>> + Sync,
) -> Result<()> {
    let mut waiting = BTreeMap::from_iter(
        agents
            .iter_mut()
            .enumerate()
            .filter_map(|(index, agent)| Some(((get_first_time(agent)?, index), agent))),
    );
    let (due_sender, due_receiver) = mpsc::channel::<(usize, &mut A)>();
    let (result_sender, results) = mpsc::channel();
    let due_receiver = Mutex::new(due_receiver);
    let take_due_agent = || due_receiver.lock().recv().ok();
    let run_worker = || {
        while let Some((index, agent)) = take_due_agent() {
            let _ = result_sender.send((run_step(agent), index, agent));
        }
    };
    std::thread::scope(|scope| {
        let (due_sender, mut thread_count, mut running_count) = (due_sender, 0, 0);
        while running_count > 0 || !waiting.is_empty() {
            check_interrupt()?;
            let next_time = waiting.first_key_value().map_or(u64::MAX, |((time, _), _)| *time);
            let delay = next_time.saturating_sub(get_time()).min(SIGNAL_POLL_INTERVAL);
            if let Ok((result, index, agent)) = results.recv_timeout(Duration::from_micros(delay)) {
                running_count -= 1;
                waiting.extend(result?.map(|time| ((time, index), agent)));
            } else if let Some(entry) = waiting.first_entry().filter(|it| it.key().0 <= get_time())
            {
                running_count += 1;
                if thread_count < running_count.min(MAX_THREAD_COUNT) {
                    thread_count += 1;
                    scope.spawn(run_worker);
                }
                let ((_, index), agent) = entry.remove_entry();
                let _ = due_sender.send((index, agent));
            }
        }
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_step_runs_once_and_not_before_its_time() {
        let start_time = get_time();
        let mut agents = vec![Vec::new(); 100];
        let run_step = |times: &mut Vec<u64>| {
            times.push(get_time());
            Ok((times.len() < 3).then(|| start_time + 5000 * times.len() as u64))
        };
        run_steps(&mut agents, |_| Some(start_time), run_step).unwrap();
        assert!(agents.iter().all(|times| times.len() == 3 && times[2] >= start_time + 10_000));
        assert!(
            run_steps(&mut agents, |_| Some(start_time), |_| anyhow::bail!("failure")).is_err()
        );
    }
}
