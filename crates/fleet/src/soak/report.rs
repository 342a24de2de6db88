//! The measurements of each tenth of a soak run.

use std::fmt::{self, Display};

use serde::Serialize;

use super::resources::ResourceSample;
use super::{CLONES_PER_STORE, HOST_NAMES};
use crate::report::Distribution;
use crate::time::convert_to_seconds;

const PERIOD_COUNT: u64 = 10;

#[derive(Clone, Copy)]
pub struct SyncSample {
    pub host_index: usize,
    pub offset: u64,
    pub latency: u64,
    /// Whether the clone's shared store or the leader's store was being collected.
    pub is_during_collection: bool,
}

/// The sizes of copies without garbage.
#[derive(Clone, Copy, Serialize)]
pub struct CompactSizes {
    /// A new clone before the run.
    pub initial_bytes: u64,
    /// A new clone after the run, which has the rows but no history.
    pub row_bytes: u64,
    /// A shared store after `gc`: the rows and the log.
    pub host_bytes: u64,
    /// A backup: the rows, the log and the write index.
    pub node_bytes: u64,
}

#[derive(Serialize)]
struct SyncLatency {
    all: Distribution,
    during_collection: Distribution,
    without_collection: Distribution,
}

impl SyncLatency {
    /// Returns the latency on each host of the `syncs` that `is_selected` accepts.
    fn summarize_hosts(
        syncs: &[SyncSample],
        is_selected: impl Fn(&SyncSample) -> bool,
    ) -> [Self; HOST_NAMES.len()] {
        std::array::from_fn(|host_index| {
            let summarize = |states: &[bool]| {
                let syncs = syncs.iter().filter(|sync| {
                    sync.host_index == host_index
                        && states.contains(&sync.is_during_collection)
                        && is_selected(sync)
                });
                Distribution::new(syncs.map(|sync| sync.latency).collect())
            };
            Self {
                all: summarize(&[false, true]),
                during_collection: summarize(&[true]),
                without_collection: summarize(&[false]),
            }
        })
    }
}

/// The highest values in one period.
#[derive(Serialize)]
struct DiskUse {
    byte_count: u64,
    /// The ratio to a compact copy with history, whose size is interpolated over the run.
    ratio: f64,
}

#[derive(Serialize)]
struct Period {
    sync: [SyncLatency; HOST_NAMES.len()],
    node_memory_bytes: u64,
    daemon_memory_bytes: u64,
    collector_memory_bytes: u64,
    node_cpu_seconds: f64,
    daemon_cpu_seconds: f64,
    node_disk: DiskUse,
    host_disk: [DiskUse; HOST_NAMES.len()],
    disk_bytes_per_clone: u64,
}

#[derive(Serialize)]
pub struct SoakReport {
    commit_count: u64,
    duration_seconds: f64,
    compact_sizes: CompactSizes,
    sync: [SyncLatency; HOST_NAMES.len()],
    periods: Vec<Period>,
}

impl SoakReport {
    pub fn new(
        syncs: &[SyncSample],
        resources: &[ResourceSample],
        compact_sizes: CompactSizes,
        commit_count: u64,
    ) -> Self {
        let duration = resources.last().map_or(0, |sample| sample.offset) + 1;
        let summarize_period = |index| {
            let contains_offset = |offset| offset * PERIOD_COUNT / duration == index;
            let samples = resources.iter().filter(|sample| contains_offset(sample.offset));
            let find_peak = |get: &dyn Fn(&ResourceSample) -> u64| {
                samples.clone().map(get).max().unwrap_or_default()
            };
            let sum_increases = |get: fn(&ResourceSample) -> f64| {
                let pairs = resources.windows(2).filter(|pair| contains_offset(pair[1].offset));
                pairs.map(|pair| get(&pair[1]) - get(&pair[0])).sum()
            };
            let summarize_disk = |final_bytes: u64, get: &dyn Fn(&ResourceSample) -> u64| {
                let initial_bytes = compact_sizes.initial_bytes as f64;
                let growth_rate = (final_bytes as f64 - initial_bytes) / duration as f64;
                let ratios = samples.clone().map(|sample| {
                    get(sample) as f64 / (initial_bytes + growth_rate * sample.offset as f64)
                });
                DiskUse { byte_count: find_peak(get), ratio: ratios.fold(0.0, f64::max) }
            };
            Period {
                sync: SyncLatency::summarize_hosts(syncs, |sync| contains_offset(sync.offset)),
                node_memory_bytes: find_peak(&|sample| sample.node_memory),
                daemon_memory_bytes: find_peak(&|sample| sample.daemon_memory),
                collector_memory_bytes: find_peak(&|sample| sample.collector_memory),
                node_cpu_seconds: sum_increases(|sample| sample.node_cpu_seconds),
                daemon_cpu_seconds: sum_increases(|sample| sample.daemon_cpu_seconds),
                node_disk: summarize_disk(compact_sizes.node_bytes, &|sample| sample.node_disk),
                host_disk: std::array::from_fn(|host| {
                    summarize_disk(compact_sizes.host_bytes, &|sample| sample.host_disk[host])
                }),
                disk_bytes_per_clone: find_peak(&|sample| sample.clone_disk)
                    / u64::from(CLONES_PER_STORE),
            }
        };
        Self {
            commit_count,
            duration_seconds: convert_to_seconds(duration),
            compact_sizes,
            sync: SyncLatency::summarize_hosts(syncs, |_| true),
            periods: (0..PERIOD_COUNT).map(summarize_period).collect(),
        }
    }
}

impl Display for SyncLatency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { all, during_collection, without_collection } = self;
        write!(formatter, "{all} | {during_collection} | {without_collection}")
    }
}

impl Display for DiskUse {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} MB ({:.2})", self.byte_count / 1_000_000, self.ratio)
    }
}

impl Display for SoakReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { commit_count, duration_seconds, compact_sizes: sizes, .. } = self;
        writeln!(formatter, "{commit_count} commits in {duration_seconds:.0} s")?;
        let mut write_table = |title: &str, format_row: &dyn Fn(&Period) -> String| {
            writeln!(formatter, "\n{title}")?;
            let mut periods = (1..).zip(&self.periods);
            periods
                .try_for_each(|(tenth, it)| writeln!(formatter, "{tenth:2} | {}", format_row(it)))
        };
        const SYNC_COLUMNS: &str = "all | during a collection | otherwise";
        for (host, name) in HOST_NAMES.iter().enumerate() {
            let title = format!("Syncs on the host {name}, by tenth: {SYNC_COLUMNS}");
            write_table(&title, &|period| period.sync[host].to_string())?;
        }
        write_table("Peak resident memory: node | fetch daemon | collector", &|it| {
            let sizes = [it.node_memory_bytes, it.daemon_memory_bytes, it.collector_memory_bytes];
            sizes.map(|byte_count| format!("{} MiB", byte_count >> 20)).join(" | ")
        })?;
        write_table("CPU time: all nodes | fetch daemon", &|period| {
            format!("{:.1} s | {:.1} s", period.node_cpu_seconds, period.daemon_cpu_seconds)
        })?;
        let title = format!(
            "Peak disk use (ratio to a compact copy with history): node | {} | each clone",
            HOST_NAMES.join(" | ")
        );
        write_table(&title, &|period| {
            let (node, [first, second]) = (&period.node_disk, &period.host_disk);
            format!("{node} | {first} | {second} | {} kB", period.disk_bytes_per_clone / 1000)
        })?;
        writeln!(formatter, "\nSyncs in the whole run: {SYNC_COLUMNS}")?;
        for (name, latency) in HOST_NAMES.iter().zip(&self.sync) {
            writeln!(formatter, "{name} | {latency}")?;
        }
        let [rows, host, node] = [
            (sizes.row_bytes, sizes.initial_bytes),
            (sizes.host_bytes, sizes.row_bytes),
            (sizes.node_bytes, sizes.row_bytes),
        ]
        .map(|(total_bytes, other_bytes)| total_bytes.saturating_sub(other_bytes) / commit_count);
        write!(
            formatter,
            "Bytes for each commit: {rows} of rows, {host} of history on a host, {node} on a node"
        )
    }
}
