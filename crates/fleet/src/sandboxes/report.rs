//! The latencies, round trips and bytes of the sandboxes' steps.

use std::fmt::{self, Display, Write};
use std::path::Path;

use anabranch_base::Timing;
use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::link::Traffic;
use super::sandbox::SandboxResult;
use crate::report::Distribution;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Measure {
    FirstClaim,
    Commit,
    Sync,
    Upgrade,
}

impl Measure {
    const ALL: [Self; 4] = [Self::FirstClaim, Self::Commit, Self::Sync, Self::Upgrade];

    fn get_description(self) -> &'static str {
        match self {
            Self::FirstClaim => "Empty directory until an acknowledged claim",
            Self::Commit => "Commit of 2 to 5 rows",
            Self::Sync => "Sync",
            Self::Upgrade => "Upgrade until ten pending commits are acknowledged",
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Sample {
    pub measure: Measure,
    pub start_time: u64,
    pub duration: u64,
    pub traffic: Traffic,
    /// With `--timing`, that of each of the step's commands.
    pub timings: Vec<Timing>,
}

/// Writes `samples.csv`, whose times are in microseconds.
pub fn write_samples(results: &[SandboxResult], directory: &Path) -> Result<()> {
    let mut text = "sandbox,step,start,duration,round_trips,bytes,commands,computing,without_core,remote,disk_sync,lock\n".to_owned();
    for SandboxResult { index, samples, .. } in results {
        for Sample { measure, start_time, duration, traffic, timings } in samples {
            let Traffic { round_trip_count, byte_count } = traffic;
            write!(
                text,
                "{index},{measure:?},{start_time},{duration},{round_trip_count},{byte_count}"
            )?;
            let parts: [fn(&Timing) -> u64; 6] = [
                |it| it.total_microseconds,
                |it| it.cpu_microseconds,
                |it| it.run_queue_microseconds,
                |it| it.remote.microseconds,
                |it| it.disk_sync.microseconds,
                |it| it.lock.microseconds,
            ];
            for get_part in parts {
                write!(text, ",{}", timings.iter().map(get_part).sum::<u64>())?;
            }
            text.push('\n');
        }
    }
    Ok(std::fs::write(directory.join("samples.csv"), text)?)
}

#[derive(Serialize)]
struct Summary {
    measure: Measure,
    latency: Distribution,
    /// The median, the 99th percentile and the maximum.
    round_trip_counts: [u64; 3],
    byte_counts: [u64; 3],
}

#[derive(Serialize)]
pub struct SandboxReport {
    summaries: Vec<Summary>,
    /// The CPU time of each node since its last start, if the nodes run on this machine.
    node_cpu_seconds: Vec<f64>,
    /// The growth of all nodes' directories during the run.
    remote_growth_bytes: i64,
}

impl SandboxReport {
    pub fn new(results: &[SandboxResult]) -> Self {
        let samples = Vec::from_iter(results.iter().flat_map(|result| &result.samples));
        let summarize = |measure| {
            let select = |get_value: fn(&Sample) -> u64| {
                Vec::from_iter(
                    samples.iter().copied().filter(|it| it.measure == measure).map(get_value),
                )
            };
            Summary {
                measure,
                latency: Distribution::new(select(|sample| sample.duration)),
                round_trip_counts: list_percentiles(select(|it| it.traffic.round_trip_count)),
                byte_counts: list_percentiles(select(|sample| sample.traffic.byte_count)),
            }
        };
        let summaries = Measure::ALL.map(summarize).into();
        Self { summaries, node_cpu_seconds: Vec::new(), remote_growth_bytes: 0 }
    }

    pub fn with_nodes(self, node_cpu_seconds: Vec<f64>, remote_growth_bytes: i64) -> Self {
        Self { node_cpu_seconds, remote_growth_bytes, ..self }
    }
}

fn list_percentiles(mut values: Vec<u64>) -> [u64; 3] {
    values.sort_unstable();
    let get_index = |percent: usize| (values.len() * percent).div_ceil(100).saturating_sub(1);
    [50, 99, 100].map(|percent| values.get(get_index(percent)).copied().unwrap_or_default())
}

impl Display for SandboxReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Summary { measure, latency, round_trip_counts, byte_counts } in &self.summaries {
            let kilobytes = byte_counts.map(|count| count / 1000);
            writeln!(formatter, "{}: {latency}", measure.get_description())?;
            writeln!(
                formatter,
                "  p50, p99, max: round trips {round_trip_counts:?}, kB {kilobytes:?}"
            )?;
        }
        if self.node_cpu_seconds.is_empty() {
            return Ok(());
        }
        let (seconds, megabytes) = (&self.node_cpu_seconds, self.remote_growth_bytes / 1_000_000);
        writeln!(
            formatter,
            "Nodes: {seconds:.1?} s of CPU since their start, {megabytes} MB of growth"
        )
    }
}
