//! The result of `fleet throughput`.

use std::fmt::Write;
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use serde::Serialize;

use crate::report::Distribution;

/// The due time and the end time of each push of one connection.
pub type PushTimes = Vec<Range<u64>>;

#[derive(Serialize)]
pub struct ThroughputReport {
    pub pushes_per_second: f64,
    pub ordinary_pushes: Distribution,
    pub late_pushes: Distribution,
    /// The duration of the bulk push, the first clones, the upgrade or the restart.
    pub event_seconds: Option<f64>,
    /// The ordinary pushes that overlap that event.
    pub pushes_during_event: Distribution,
    /// The least-served connection's acknowledgements, as a fraction of those of the first
    /// connection to finish, at that moment.
    pub least_served_fraction: f64,
    /// The leader is first. Empty after a restart.
    pub nodes: Vec<NodeCost>,
    /// The time after the last acknowledgement until every node had applied it.
    pub follower_lag_seconds: f64,
}

#[derive(Serialize)]
pub struct NodeCost {
    pub cpu_microseconds_per_push: f64,
    /// An upper bound of the disk writes, because the kernel counts a whole large folio for each append
    /// to the Raft log. Zero if the node's data is in memory.
    pub dirtied_megabytes_per_second: f64,
    pub peak_resident_mib: u64,
}

impl std::fmt::Display for ThroughputReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        writeln!(formatter, "Pushes a second: {:.0}", self.pushes_per_second)?;
        writeln!(formatter, "Ordinary pushes: {}", self.ordinary_pushes)?;
        writeln!(formatter, "Late pushes: {}", self.late_pushes)?;
        if let Some(seconds) = self.event_seconds {
            let pushes = &self.pushes_during_event;
            writeln!(formatter, "Ordinary pushes during the event of {seconds:.2} s: {pushes}")?;
        }
        let percent = 100.0 * self.least_served_fraction;
        writeln!(formatter, "Least-served connection: {percent:.0}% of the best-served")?;
        for (index, node) in self.nodes.iter().enumerate() {
            writeln!(
                formatter,
                "{}: {:.0} µs of CPU for a push, {:.1} MB dirtied a second, at most {} MiB",
                if index == 0 { "Leader" } else { "Follower" },
                node.cpu_microseconds_per_push,
                node.dirtied_megabytes_per_second,
                node.peak_resident_mib
            )?;
        }
        write!(formatter, "Follower lag at the end: {:.3} s", self.follower_lag_seconds)
    }
}

/// Returns the latency of the pushes that overlap `period`.
pub fn summarize_pushes(times: &[PushTimes], period: Range<u64>) -> Distribution {
    let pushes = times.iter().flatten().filter(|it| it.start < period.end && period.start < it.end);
    Distribution::new(pushes.map(|push| push.end - push.start).collect())
}

pub fn compute_least_served_fraction(times: &[PushTimes]) -> f64 {
    let get_end_time = |times: &PushTimes| times.last().map_or(u64::MAX, |time| time.end);
    let Some(first) = times.iter().min_by_key(|times| get_end_time(times)) else { return 0.0 };
    let count_served = |times: &PushTimes| times.partition_point(|t| t.end <= get_end_time(first));
    times.iter().map(count_served).min().unwrap_or(0) as f64 / first.len() as f64
}

/// Writes one CSV line for each push of each named class.
pub fn write_samples(path: &Path, classes: &[(&str, &[PushTimes])]) -> Result<()> {
    let mut text = String::from("class,due_time_us,latency_us\n");
    for (class, times) in classes {
        for push in times.iter().flatten() {
            writeln!(text, "{class},{},{}", push.start, push.end - push.start)?;
        }
    }
    Ok(std::fs::write(path, text)?)
}
