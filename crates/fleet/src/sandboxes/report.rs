//! The latencies, round trips and bytes of the sandboxes' steps.

use std::fmt::{self, Display};

use serde::Serialize;

use super::link::Traffic;
use crate::report::Distribution;

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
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

pub struct Sample {
    pub measure: Measure,
    pub duration: u64,
    pub traffic: Traffic,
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
    /// The CPU time of each node since its last start.
    node_cpu_seconds: Vec<f64>,
    /// The growth of all nodes' directories during the run.
    remote_growth_bytes: i64,
}

impl SandboxReport {
    pub fn new(samples: &[Sample], node_cpu_seconds: Vec<f64>, remote_growth_bytes: i64) -> Self {
        let summarize = |measure| {
            let select = |get_value: fn(&Sample) -> u64| {
                Vec::from_iter(samples.iter().filter(|it| it.measure == measure).map(get_value))
            };
            Summary {
                measure,
                latency: Distribution::new(select(|sample| sample.duration)),
                round_trip_counts: list_percentiles(select(|it| it.traffic.round_trip_count)),
                byte_counts: list_percentiles(select(|sample| sample.traffic.byte_count)),
            }
        };
        Self {
            summaries: Measure::ALL.map(summarize).into(),
            node_cpu_seconds,
            remote_growth_bytes,
        }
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
        let (seconds, megabytes) = (&self.node_cpu_seconds, self.remote_growth_bytes / 1_000_000);
        writeln!(
            formatter,
            "Nodes: {seconds:.1?} s of CPU since their start, {megabytes} MB of growth"
        )
    }
}
