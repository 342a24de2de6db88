//! `fleet failover`: how long clients of the command line get no acknowledgement when the leader
//! fails under load, and how long they are slow when it is degraded.
//!
//! Trials run in the first and the last quarter of a checked run. In between, the rollout refuses
//! most clones, so the remote would not be under load.

use anyhow::Result;

use super::coverage::Coverage;
use super::scenario::Scenario;
use super::schedule::{Episode, Fault, Target};
use super::shim::build_shim;
use crate::check::RunRecords;
use crate::driver::DirectoryOptions;
use crate::product::Product;
use crate::record::{Operation, Record};
use crate::report::Distribution;
use crate::time::{SECOND, convert_to_seconds};
use crate::workload::Workload;

const FAILURES: [Fault; 3] = [
    Fault::Kill(Target::Leader),
    Fault::Pause(Target::Leader),
    Fault::Isolate {
        target: Target::Leader,
        blocks_input: true,
        blocks_output: true,
        includes_clients: true,
    },
];
const DEGRADATIONS: [Fault; 2] =
    [Fault::SlowLinks(Target::Leader), Fault::IsolateFromClients(Target::Leader)];
/// A trial is the time before the fault, the fault, and the return of the old leader.
const FAULT_OFFSET: u64 = SECOND;
const RETURN_DURATION: u64 = 2 * SECOND;
/// Latency is normal in an interval of this length if its median exceeds that before the fault by less
/// than [`MAX_EXCESS_LATENCY_MS`].
const LATENCY_INTERVAL: u64 = SECOND / 10;
const MAX_EXCESS_LATENCY_MS: f64 = 50.0;

#[derive(clap::Args)]
pub struct FailoverOptions {
    /// Trials of each fault
    #[arg(long = "trials", value_name = "N", default_value_t = 4)]
    trial_count: u64,
    #[arg(long = "clones", value_name = "N", default_value_t = 100)]
    clone_count: u32,
    /// Syncs an hour, by all clones together
    #[arg(long = "rate", value_name = "SYNCS_PER_HOUR", default_value_t = 2_000_000)]
    syncs_per_hour: u64,
    /// Make the leader 120 ms slower, or unreachable for clients, in place of the failures
    #[arg(long = "degraded")]
    is_degraded: bool,
    #[command(flatten)]
    directories: DirectoryOptions,
}

impl FailoverOptions {
    fn list_faults(&self) -> &'static [Fault] {
        if self.is_degraded { &DEGRADATIONS } else { &FAILURES }
    }

    fn get_fault_duration(&self) -> u64 {
        if self.is_degraded { 7 * SECOND } else { 2 * SECOND }
    }

    fn create_scenario(&self) -> Result<Scenario> {
        let episode_count = self.trial_count * self.list_faults().len() as u64;
        let trial_duration = FAULT_OFFSET + self.get_fault_duration() + RETURN_DURATION;
        let quarter_episode_count = episode_count.div_ceil(2);
        let duration_seconds = 4 * quarter_episode_count * trial_duration / SECOND;
        let workload = Workload {
            syncs_per_hour: self.syncs_per_hour,
            store_count: None,
            is_staged: true,
            ..Workload::new_small(600_000, self.clone_count, duration_seconds, 1)
        };
        workload.validate()?;
        let create_episode = |(index, fault): (u64, Fault)| {
            let slot = index + index / quarter_episode_count * 2 * quarter_episode_count;
            let offset = slot * trial_duration + FAULT_OFFSET;
            Episode {
                offset,
                duration: self.get_fault_duration(),
                faults: vec![fault],
                needs_healed_cluster: false,
            }
        };
        let schedule =
            (0..episode_count).zip(self.list_faults().iter().copied().cycle()).map(create_episode);
        let (schedule, settings) = (schedule.collect(), Vec::new());
        Ok(Scenario {
            workload,
            voter_count: 3,
            uses_tls: true,
            loses_witnesses: false,
            settings,
            schedule,
            interrupts_clients: false,
            has_feature_workload: false,
            changes_membership: false,
        })
    }
}

/// Prints the effect of each fault, and returns whether all checks passed.
pub fn measure_failover(options: &FailoverOptions, product: &Product) -> Result<bool> {
    let scenario = options.create_scenario()?;
    let directories = options.directories.create_directories()?;
    let shim_library = build_shim(directories.work.path())?;
    let verdict = scenario.run(product, &shim_library, &directories, &mut Coverage::default())?;
    let run = RunRecords::read(std::slice::from_ref(&directories.output))?;
    let pushes = run.records.iter().filter(|record| has_acknowledged_commit(record));
    let pushes: Vec<(u64, u64)> = pushes.map(|record| (record.start, record.end)).collect();

    println!("Promises\n{verdict}");
    for &fault in options.list_faults() {
        let (mut gaps, mut slow_times, mut latencies) = (Vec::new(), Vec::new(), Vec::new());
        let mut acknowledgement_count = 0;
        for episode in scenario.schedule.iter().filter(|episode| episode.faults == [fault]) {
            let fault_time = run.hosts[0].start_time + episode.offset;
            let end_time = fault_time + episode.duration + RETURN_DURATION;
            let [first, next, last] = [fault_time - FAULT_OFFSET, fault_time, end_time]
                .map(|time| pushes.partition_point(|&(start, _)| start < time));
            acknowledgement_count += next - first;
            gaps.extend(list_gaps(&pushes[next..]).into_iter().take((last - next).max(1)).max());
            slow_times.push(measure_slow_time(&pushes, fault_time, episode.duration));
            latencies.extend(pushes[next..last].iter().map(|(start, end)| end - start));
        }
        let rate =
            acknowledgement_count as f64 / convert_to_seconds(options.trial_count * FAULT_OFFSET);
        println!("{}, at {rate:.0} acknowledgements a second", fault.get_name());
        println!("  longest gap of each trial   {}", Distribution::new(gaps));
        println!("  time until normal latency   {}", Distribution::new(slow_times));
        println!("  syncs after the fault       {}", Distribution::new(latencies));
    }
    Ok(verdict.is_clean())
}

/// Returns the time from `fault_time` until the end of the last interval without normal latency.
fn measure_slow_time(pushes: &[(u64, u64)], fault_time: u64, duration: u64) -> u64 {
    let compute_median = |time: u64, length: u64| {
        let started = pushes.iter().filter(|(start, _)| (time..time + length).contains(start));
        Distribution::new(started.map(|(start, end)| end - start).collect()).p50_ms
    };
    let limit = compute_median(fault_time - FAULT_OFFSET, FAULT_OFFSET).unwrap_or_default()
        + MAX_EXCESS_LATENCY_MS;
    let is_slow = |index: &u64| {
        let median = compute_median(fault_time + index * LATENCY_INTERVAL, LATENCY_INTERVAL);
        median.is_none_or(|median| median > limit)
    };
    (0..duration / LATENCY_INTERVAL)
        .rfind(is_slow)
        .map_or(0, |index| (index + 1) * LATENCY_INTERVAL)
}

/// A sync without commits does not count, because a new leader serves reads before it takes pushes.
fn has_acknowledged_commit(record: &Record) -> bool {
    match &record.operation {
        Operation::Sync { output: Some(output), .. } => !output.acknowledged_commits.is_empty(),
        Operation::Claim(_) => record.outcome.is_success(),
        _ => false,
    }
}

/// For each of the successful `pushes`, in order of their start, returns the time from that start
/// until the first end of a push that started no earlier. Earlier pushes do not count, because a
/// client may still be applying an old answer long after the leader has failed.
fn list_gaps(pushes: &[(u64, u64)]) -> Vec<u64> {
    let mut gaps = vec![0; pushes.len()];
    let mut first_end = u64::MAX;
    for (gap, &(start, end)) in gaps.iter_mut().zip(pushes).rev() {
        first_end = first_end.min(end);
        *gap = first_end.saturating_sub(start);
    }
    gaps
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_earlier_push_does_not_shorten_a_gap() {
        assert_eq!(list_gaps(&[(0, 400), (10, 900), (500, 700)]), [400, 690, 200]);
    }
}
