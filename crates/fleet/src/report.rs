//! The measurements of a run, computed from its records.
//!
//! A failed sync is a miss: it ranks above every latency, and a percentile that falls on one has
//! no value. Version refusals are counted apart.

use std::collections::HashMap;
use std::fmt::{self, Display};
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::Result;
use serde::Serialize;

use crate::check::RunRecords;
use crate::check::verdict::Verdict;
use crate::disk_peaks::DiskPeak;
use crate::driver::cost::HostCost;
use crate::node_logs::NodeJobs;
use crate::record::{Operation, Record, SyncCause, SyncOutput};
use crate::time::{MILLISECOND, convert_to_seconds};
use crate::workload::Workload;

const MISS: u64 = u64::MAX;

/// Percentiles in milliseconds. `None` is a miss, or a distribution without samples.
#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Distribution {
    count: usize,
    pub p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    p999_ms: Option<f64>,
    max_ms: Option<f64>,
}

impl Distribution {
    pub fn new(mut durations: Vec<u64>) -> Self {
        durations.sort_unstable();
        let get_percentile = |per_mille: usize| {
            let rank = (durations.len() * per_mille).div_ceil(1000).checked_sub(1)?;
            (durations[rank] != MISS).then(|| durations[rank] as f64 / MILLISECOND as f64)
        };
        let [p50_ms, p99_ms, p999_ms, max_ms] = [500, 990, 999, 1000].map(get_percentile);
        Self { count: durations.len(), p50_ms, p99_ms, p999_ms, max_ms }
    }
}

impl Display for Distribution {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.count == 0 {
            return write!(formatter, "no samples");
        }
        let [p50, p99, p999, max] = [self.p50_ms, self.p99_ms, self.p999_ms, self.max_ms]
            .map(|value| value.map_or("miss".to_owned(), |value| format!("{value:.1} ms")));
        write!(formatter, "p50 {p50}, p99 {p99}, p99.9 {p999}, max {max} ({} samples)", self.count)
    }
}

/// One scheduled sync of a measured clone.
struct Sample<'a> {
    record: &'a Record,
    due_time: u64,
    class: SampleClass,
    output: Option<&'a SyncOutput>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum SampleClass {
    Synced,
    Conflicted,
    Failed,
    Refused,
    DuringUpgrade,
}

impl<'a> Sample<'a> {
    fn from_record(record: &'a Record) -> Option<Self> {
        let Operation::Sync { cause, output } = &record.operation else { return None };
        let (SyncCause::Scheduled(due_time) | SyncCause::DuringUpgrade(due_time)) = *cause else {
            return None;
        };
        let class = match cause {
            _ if record.outcome.is_version_refusal() => SampleClass::Refused,
            _ if !record.outcome.is_success() => SampleClass::Failed,
            SyncCause::DuringUpgrade(_) => SampleClass::DuringUpgrade,
            _ if record.has_resolved_conflict() => SampleClass::Conflicted,
            _ => SampleClass::Synced,
        };
        Some(Self { record, due_time, class, output: output.as_ref() })
    }

    fn get_latency(&self) -> u64 {
        self.record.end.saturating_sub(self.due_time)
    }

    /// Returns what the sample contributes to a percentile, if anything.
    fn get_ranked_latency(&self) -> Option<u64> {
        match self.class {
            SampleClass::Refused => None,
            SampleClass::Failed => Some(MISS),
            _ => Some(self.get_latency()),
        }
    }
}

#[derive(Serialize)]
pub struct Report {
    workload: Workload,
    /// Every scheduled sync that was not refused for its version.
    sync: Distribution,
    /// Those without a conflict or an upgrade of their own. Every failed sync is among them.
    plain_sync: Distribution,
    /// Those that resolved a conflict, and were not due during their clone's upgrade.
    conflicted_sync: Distribution,
    during_upgrade_sync: Distribution,
    failed_sync_count: usize,
    refused_sync_count: usize,
    bytes_sent: u64,
    bytes_received: u64,
    pulled_commit_count: u64,
    commit: Distribution,
    claim: Distribution,
    /// From a switch of the remote until the clone's next acknowledgement at that version.
    unable_to_push: Distribution,
    /// From the start of the `migrate` that changed the version until the next acknowledgement.
    upgrade_to_acknowledgement: Distribution,
    /// The longest time for which a push was outstanding and the remote acknowledged none.
    longest_acknowledgement_gap_ms: f64,
    /// The duration of each successful `push --upgrade`.
    switch_seconds: Vec<f64>,
    /// The scheduled syncs of simulated clones that were not refused. A long latency means that
    /// the remote got less load than was planned.
    simulated_sync: Distribution,
    /// The commits of all agents during the schedule.
    commits_per_hour: u64,
    /// The greatest values among the hosts.
    steady_host_cost: Option<HostCost>,
    rollout_host_cost: Option<HostCost>,
    initial_host_disk_bytes: u64,
    final_host_disk_bytes: u64,
    pub remote_disk_bytes: Option<u64>,
    /// The administrator's clone uses the first store.
    store_peaks: Vec<DiskPeak>,
    /// These two are known only for a local cluster.
    pub node_peaks: Vec<DiskPeak>,
    pub node_jobs: Option<NodeJobs>,
    pub checks: Verdict,
}

fn iter_measured_records(run: &RunRecords) -> impl Iterator<Item = &Record> {
    run.records.iter().filter(|record| run.hosts[0].workload.is_measured(record.clone))
}

impl Report {
    pub fn new(run: &RunRecords, checks: Verdict) -> Self {
        use SampleClass::{Conflicted, DuringUpgrade, Failed, Refused, Synced};
        let samples: Vec<Sample> =
            iter_measured_records(run).filter_map(Sample::from_record).collect();
        let count_samples = |class| samples.iter().filter(|sample| sample.class == class).count();
        let sum_outputs = |get: fn(&SyncOutput) -> u64| {
            samples.iter().filter_map(|sample| sample.output).map(get).sum()
        };
        let measure_commands = |is_selected: fn(&Record) -> bool| {
            let records = iter_measured_records(run).filter(|record| is_selected(record));
            Distribution::new(
                records.map(|record| record.end.saturating_sub(record.start)).collect(),
            )
        };
        let measure_syncs = |classes: &[SampleClass]| {
            let selected = samples.iter().filter(|sample| classes.contains(&sample.class));
            Distribution::new(selected.filter_map(Sample::get_ranked_latency).collect())
        };
        let switches: Vec<&Record> = (run.records.iter())
            .filter(|record| {
                matches!(record.operation, Operation::Switch) && record.outcome.is_success()
            })
            .collect();
        let (unable_to_push, upgrade_to_acknowledgement) =
            measure_upgrades(iter_measured_records(run), &switches);
        let workload = &run.hosts[0].workload;
        let simulated_syncs = (run.records.iter())
            .filter(|record| workload.is_simulated(record.clone))
            .filter_map(|record| Sample::from_record(record)?.get_ranked_latency());
        let end_time = run.hosts[0].start_time + workload.get_duration();
        let commits = (run.records.iter())
            .filter(|it| matches!(it.operation, Operation::Commit(_)) && it.end <= end_time);
        Self {
            workload: workload.clone(),
            sync: measure_syncs(&[Synced, Failed, Conflicted, DuringUpgrade]),
            plain_sync: measure_syncs(&[Synced, Failed]),
            conflicted_sync: measure_syncs(&[Conflicted]),
            during_upgrade_sync: measure_syncs(&[DuringUpgrade]),
            failed_sync_count: count_samples(Failed),
            refused_sync_count: count_samples(Refused),
            bytes_sent: sum_outputs(|output| output.bytes_sent),
            bytes_received: sum_outputs(|output| output.bytes_received),
            pulled_commit_count: sum_outputs(|output| output.pulled_commit_count),
            commit: measure_commands(|record| {
                matches!(record.operation, Operation::Commit(_)) && record.outcome.is_success()
            }),
            claim: measure_commands(|record| {
                matches!(record.operation, Operation::Claim(_))
                    && !record.outcome.is_version_refusal()
            }),
            unable_to_push,
            upgrade_to_acknowledgement,
            longest_acknowledgement_gap_ms: find_longest_gap(&run.records) as f64
                / MILLISECOND as f64,
            switch_seconds: (switches.iter())
                .map(|record| convert_to_seconds(record.end.saturating_sub(record.start)))
                .collect(),
            simulated_sync: Distribution::new(simulated_syncs.collect()),
            commits_per_hour: commits.count() as u64 * 3600 / workload.duration_seconds,
            steady_host_cost: run
                .hosts
                .iter()
                .filter_map(|it| it.steady_cost)
                .reduce(HostCost::max),
            rollout_host_cost: run
                .hosts
                .iter()
                .filter_map(|it| it.rollout_cost)
                .reduce(HostCost::max),
            initial_host_disk_bytes: run.hosts.iter().map(|host| host.initial_disk_bytes).sum(),
            final_host_disk_bytes: run.hosts.iter().map(|host| host.final_disk_bytes).sum(),
            remote_disk_bytes: None,
            store_peaks: run.hosts.iter().flat_map(|host| host.store_peaks.clone()).collect(),
            node_peaks: Vec::new(),
            node_jobs: None,
            checks,
        }
    }

    /// Writes `report.json`.
    pub fn write_summary(&self, directory: &Path) -> Result<()> {
        Ok(fs::write(directory.join("report.json"), serde_json::to_vec_pretty(self)?)?)
    }
}

/// Writes `samples.csv`, with one line for each scheduled sync.
pub fn write_samples(run: &RunRecords, directory: &Path) -> Result<()> {
    let mut file = BufWriter::new(File::create(directory.join("samples.csv"))?);
    writeln!(
        file,
        "due_seconds,latency_ms,class,clone,schema_version,pulled_commit_count,\
             bytes_sent,bytes_received"
    )?;
    for sample in iter_measured_records(run).filter_map(Sample::from_record) {
        let due = convert_to_seconds(sample.due_time - run.hosts[0].start_time);
        let latency = sample.get_latency() as f64 / MILLISECOND as f64;
        let Record { clone, schema_version, .. } = sample.record;
        let SyncOutput { pulled_commit_count, bytes_sent, bytes_received, .. } =
            sample.output.cloned().unwrap_or_default();
        writeln!(
            file,
            "{due:.6},{latency:.3},{:?},{clone},{schema_version},{pulled_commit_count},\
                 {bytes_sent},{bytes_received}",
            sample.class
        )?;
    }
    Ok(file.flush()?)
}

/// Returns the distributions `unable_to_push` and `upgrade_to_acknowledgement`.
fn measure_upgrades<'a>(
    records: impl Iterator<Item = &'a Record>,
    switches: &[&Record],
) -> (Distribution, Distribution) {
    let (mut outages, mut upgrades) = (Vec::new(), Vec::new());
    let mut acknowledged_versions: HashMap<u32, u32> = HashMap::new();
    let mut upgrade_starts: HashMap<u32, u64> = HashMap::new();
    for record in records {
        if let Operation::Migrate { output: Some(output), .. } = &record.operation
            && !output.applied.is_empty()
        {
            upgrade_starts.entry(record.clone).or_insert(record.start);
        }
        if !(record.is_push() && record.outcome.is_success()) {
            continue;
        }
        let previous =
            acknowledged_versions.insert(record.clone, record.schema_version).unwrap_or(1);
        let switch = switches.iter().find(|switch| switch.schema_version == previous + 1);
        if let Some(switch) = switch.filter(|_| record.schema_version > previous) {
            outages.push(record.end.saturating_sub(switch.end));
        }
        let start = upgrade_starts.remove(&record.clone);
        upgrades.extend(start.map(|start| record.end.saturating_sub(start)));
    }
    (Distribution::new(outages), Distribution::new(upgrades))
}

/// Returns the longest interval that starts at a push, or at an acknowledgement while a push is
/// outstanding, and ends at the next acknowledgement. Idle time is no gap.
fn find_longest_gap(records: &[Record]) -> u64 {
    let pushes = records.iter().filter(|record| {
        record.is_push() && (record.outcome.is_success() || record.outcome.is_indeterminate())
    });
    let successes = pushes.clone().filter(|record| record.outcome.is_success());
    let mut times: Vec<u64> = successes.map(|record| record.end).collect();
    times.sort_unstable();
    let measure_gap = |push: &Record| {
        let (mut longest, mut previous) = (0, push.start);
        for &time in &times[times.partition_point(|&time| time < push.start)..] {
            (longest, previous) = (longest.max(time - previous), time);
            if time >= push.end {
                break;
            }
        }
        longest
    };
    pushes.map(measure_gap).max().unwrap_or(0)
}

impl Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_size = |bytes: u64| format!("{:.1} MB", bytes as f64 / 1e6);
        let success_count = self.sync.count - self.failed_sync_count;
        let get_mean = |total: u64| total / success_count.max(1) as u64;
        let [initial, last] =
            [self.initial_host_disk_bytes, self.final_host_disk_bytes].map(format_size);
        let remote = self.remote_disk_bytes.map_or("not measured".to_owned(), format_size);
        let format_cost =
            |cost: Option<HostCost>| cost.map_or("not measured".to_owned(), |it| it.to_string());
        let format_peaks = |peaks: &[DiskPeak]| match peaks {
            [] => "not measured".to_owned(),
            _ => Vec::from_iter(peaks.iter().map(DiskPeak::to_string)).join(", "),
        };
        let jobs = self.node_jobs.as_ref().map_or("not measured".to_owned(), NodeJobs::to_string);
        let lines = [
            ("sync", self.sync.to_string()),
            ("  no conflict or own upgrade", self.plain_sync.to_string()),
            ("  with a conflict", self.conflicted_sync.to_string()),
            ("  during own upgrade", self.during_upgrade_sync.to_string()),
            ("failed syncs", self.failed_sync_count.to_string()),
            ("version refusals", self.refused_sync_count.to_string()),
            ("mean bytes sent", get_mean(self.bytes_sent).to_string()),
            ("mean bytes received", get_mean(self.bytes_received).to_string()),
            ("mean commits pulled", get_mean(self.pulled_commit_count).to_string()),
            ("commit", self.commit.to_string()),
            ("claim", self.claim.to_string()),
            ("remote upgrades", format!("{:.2?} s", self.switch_seconds)),
            ("unable to push", self.unable_to_push.to_string()),
            ("upgrade to acknowledgement", self.upgrade_to_acknowledgement.to_string()),
            (
                "longest acknowledgement gap",
                format!("{:.1} ms", self.longest_acknowledgement_gap_ms),
            ),
            ("sync of a simulated clone", self.simulated_sync.to_string()),
            ("commits an hour", self.commits_per_hour.to_string()),
            ("a host before the rollout", format_cost(self.steady_host_cost)),
            ("a host during the rollout", format_cost(self.rollout_host_cost)),
            ("disk on hosts", format!("{initial} before, {last} after")),
            ("disk on the remote", remote),
            ("peak disk of each store", format_peaks(&self.store_peaks)),
            ("peak disk of each node", format_peaks(&self.node_peaks)),
            ("jobs of the nodes", jobs),
        ];
        write!(formatter, "Promises\n{}\nMeasurements\n", self.checks)?;
        lines.iter().try_for_each(|(name, value)| writeln!(formatter, "  {name:<28} {value}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{MigrateOutput, Outcome};

    fn create_sync(version: u32, start: u64, end: u64, outcome: Outcome) -> Record {
        let operation = Operation::Sync { cause: SyncCause::Scheduled(start), output: None };
        Record { clone: 0, schema_version: version, start, end, outcome, operation }
    }

    #[test]
    fn a_percentile_on_a_failed_sync_has_no_value() {
        let mut durations: Vec<u64> = (1..=99).map(|value| value * MILLISECOND).collect();
        durations.push(MISS);
        let expected = Distribution {
            count: 100,
            p50_ms: Some(50.0),
            p99_ms: Some(99.0),
            p999_ms: None,
            max_ms: None,
        };
        assert_eq!(Distribution::new(durations), expected);
        assert_eq!(Distribution::new(Vec::new()), Distribution::default());
    }

    #[test]
    fn a_gap_spans_failed_pushes_but_not_idle_time() {
        let records = [
            create_sync(1, 0, 10, Outcome::Success),
            create_sync(1, 5000, 5100, Outcome::TimedOut),
            create_sync(1, 5200, 5300, Outcome::Success),
        ];
        assert_eq!(find_longest_gap(&records), 300);
    }

    #[test]
    fn a_clone_that_skips_a_version_is_unable_to_push_from_the_first_switch() {
        let switches = [2, 3].map(|version| Record {
            operation: Operation::Switch,
            ..create_sync(version, 0, u64::from(version) * 1000, Outcome::Success)
        });
        let output = Some(MigrateOutput { applied: vec![2, 3], resumed: false });
        let operation = Operation::Migrate { is_rerun: false, output };
        let records = [
            Record { operation, ..create_sync(1, 7000, 8000, Outcome::Success) },
            create_sync(3, 8000, 9000, Outcome::Success),
            create_sync(3, 20_000, 21_000, Outcome::Success),
        ];
        let (outages, upgrades) = measure_upgrades(records.iter(), &switches.each_ref());
        assert_eq!(
            (outages, upgrades),
            (Distribution::new(vec![7000]), Distribution::new(vec![2000]))
        );
    }
}
