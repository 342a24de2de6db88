//! `fleet failover`: how long clients of the command line get no acknowledgement when the leader
//! fails under load.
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

const FAULTS: [Fault; 3] = [
    Fault::Kill(Target::Leader),
    Fault::Pause(Target::Leader),
    Fault::Isolate {
        target: Target::Leader,
        blocks_input: true,
        blocks_output: true,
        includes_clients: true,
    },
];
/// A trial is the time before the fault, the fault, and the return of the old leader.
const TRIAL_SECONDS: u64 = 5;
const FAULT_OFFSET: u64 = SECOND;
const FAULT_DURATION: u64 = 2 * SECOND;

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
    #[command(flatten)]
    directories: DirectoryOptions,
}

impl FailoverOptions {
    fn create_scenario(&self) -> Result<Scenario> {
        let episode_count = self.trial_count * FAULTS.len() as u64;
        let quarter_episode_count = episode_count.div_ceil(2);
        let duration_seconds = 4 * quarter_episode_count * TRIAL_SECONDS;
        let workload = Workload {
            syncs_per_hour: self.syncs_per_hour,
            store_count: None,
            is_staged: true,
            ..Workload::new_small(600_000, self.clone_count, duration_seconds, 1)
        };
        workload.validate()?;
        let create_episode = |(index, fault): (u64, Fault)| {
            let slot = index + index / quarter_episode_count * 2 * quarter_episode_count;
            let offset = slot * TRIAL_SECONDS * SECOND + FAULT_OFFSET;
            Episode {
                offset,
                duration: FAULT_DURATION,
                faults: vec![fault],
                needs_healed_cluster: false,
            }
        };
        let schedule = (0..episode_count).zip(FAULTS.into_iter().cycle()).map(create_episode);
        let (schedule, settings) = (schedule.collect(), Vec::new());
        Ok(Scenario {
            workload,
            voter_count: 3,
            uses_tls: false,
            loses_witnesses: false,
            settings,
            schedule,
            interrupts_clients: false,
            has_feature_workload: false,
            changes_membership: false,
        })
    }
}

/// Prints the longest gap of each trial, and returns whether all checks passed.
pub fn measure_failover(options: &FailoverOptions, product: &Product) -> Result<bool> {
    let scenario = options.create_scenario()?;
    let directories = options.directories.create_directories()?;
    let shim_library = build_shim(directories.work.path())?;
    let verdict = scenario.run(product, &shim_library, &directories, &mut Coverage::default())?;
    let run = RunRecords::read(std::slice::from_ref(&directories.output))?;
    let pushes = run.records.iter().filter(|record| has_acknowledged_commit(record));
    let pushes: Vec<(u64, u64)> = pushes.map(|record| (record.start, record.end)).collect();

    println!("Promises\n{verdict}\nLongest acknowledgement gap of each trial");
    for fault in FAULTS {
        let (mut gaps, mut acknowledgement_count) = (Vec::new(), 0);
        for episode in scenario.schedule.iter().filter(|episode| episode.faults == [fault]) {
            let fault_time = run.hosts[0].start_time + episode.offset;
            let end_time = fault_time + TRIAL_SECONDS * SECOND - FAULT_OFFSET;
            let [first, next, last] = [fault_time - FAULT_OFFSET, fault_time, end_time]
                .map(|time| pushes.partition_point(|&(start, _)| start < time));
            acknowledgement_count += next - first;
            gaps.extend(list_gaps(&pushes[next..]).into_iter().take((last - next).max(1)).max());
        }
        let rate =
            acknowledgement_count as f64 / convert_to_seconds(options.trial_count * FAULT_OFFSET);
        let (name, gaps) = (fault.get_name(), Distribution::new(gaps));
        println!("  {name:<10} {gaps}; {rate:.0} acknowledgements a second before the fault");
    }
    Ok(verdict.is_clean())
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
