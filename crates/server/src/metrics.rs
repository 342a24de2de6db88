//! Counters and histograms in the Prometheus text format.

use std::fmt::{Display, Write};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// The upper bounds of the histogram buckets, in microseconds.
const BUCKET_BOUNDS: [u64; 14] = [
    250, 500, 1_000, 2_000, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000,
    5_000_000, 30_000_000,
];

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }

    pub fn set(&self, value: u64) {
        self.0.store(value, Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

#[derive(Default)]
pub(crate) struct Histogram {
    /// The last bucket has no upper bound.
    buckets: [Counter; BUCKET_BOUNDS.len() + 1],
    total_microseconds: Counter,
}

impl Histogram {
    pub fn record(&self, duration: Duration) {
        let microseconds = duration.as_micros() as u64;
        self.buckets[BUCKET_BOUNDS.partition_point(|&bound| bound < microseconds)].add(1);
        self.total_microseconds.add(microseconds);
    }
}

/// What one node has done since it started.
#[derive(Default)]
pub(crate) struct Metrics {
    pub accepted_pushes: Counter,
    pub conflicted_pushes: Counter,
    pub version_refused_pushes: Counter,
    /// The work that the pipeline has counted in its merges, also in discarded ones.
    pub merge_work: Counter,
    /// The reads outside the page cache that those merges have made or been refused.
    pub merge_disk_reads: Counter,
    pub rehearsal_disk_reads: Counter,
    /// The rehearsals that exceeded their budget.
    pub expensive_rehearsals: Counter,
    /// The rounds that ran on the thread of their only push.
    pub direct_rounds: Counter,
    pub deferred_pushes: Counter,
    pub prepared_pushes: Counter,
    pub long_preparations: Counter,
    /// The builds that had no run to propagate.
    pub full_builds: Counter,
    /// The chunks that proposals have carried.
    pub carried_chunks: Counter,
    /// The syncs of the store that the pipeline has waited for.
    pub pipeline_syncs: Counter,
    /// The bytes of the store that were loaded into the page cache ahead of their use.
    pub preloaded_bytes: Counter,
    pub pulls: Counter,
    pub unauthorized_requests: Counter,
    pub unavailable_requests: Counter,
    pub received_bytes: Counter,
    pub sent_bytes: Counter,
    pub repaired_chunks: Counter,
    pub completed_scrubs: Counter,
    pub written_roots: Counter,
    /// The commits that were replayed or undone for those roots.
    pub root_distance: Counter,
    /// The chunks that the running scrub has read, and that the last complete one read.
    pub scrub_progress: Counter,
    pub last_scrub_size: Counter,
    pub push_duration: Histogram,
    pub merge_duration: Histogram,
    pub round_duration: Histogram,
    pub commit_duration: Histogram,
    pub propagation_duration: Histogram,
    pub rehearsal_delay: Histogram,
    pub rehearsal_duration: Histogram,
    pub preparation_duration: Histogram,
    pub apply_duration: Histogram,
    pub checkpoint_duration: Histogram,
    pub garbage_collection_duration: Histogram,
}

/// A `/metrics` response under construction.
#[derive(Default)]
pub(crate) struct Exposition(pub String);

impl Exposition {
    pub fn add_gauge(&mut self, name: &str, help: &str, value: impl Display) {
        self.add_header(name, "gauge", help);
        self.add_sample(name, "", value);
    }

    pub fn add_header(&mut self, name: &str, kind: &str, help: &str) {
        // Writing to a string cannot fail.
        let _ = write!(self.0, "# HELP anabranch_{name} {help}\n# TYPE anabranch_{name} {kind}\n");
    }

    pub fn add_sample(&mut self, name: &str, suffix: &str, value: impl Display) {
        let _ = writeln!(self.0, "anabranch_{name}{suffix} {value}");
    }

    fn add_histogram(&mut self, name: &str, help: &str, histogram: &Histogram) {
        self.add_header(name, "histogram", help);
        let bounds = BUCKET_BOUNDS.iter().map(|&bound| (bound as f64 / 1e6).to_string());
        let mut count = 0;
        for (bound, bucket) in bounds.chain(["+Inf".to_owned()]).zip(&histogram.buckets) {
            count += bucket.get();
            self.add_sample(name, &format!("_bucket{{le=\"{bound}\"}}"), count);
        }
        self.add_sample(name, "_sum", histogram.total_microseconds.get() as f64 / 1e6);
        self.add_sample(name, "_count", count);
    }

    pub fn add_metrics(&mut self, metrics: &Metrics) {
        self.add_header("pushes_total", "counter", "Pushes by status.");
        for (status, counter) in [
            ("accepted", &metrics.accepted_pushes),
            ("conflict", &metrics.conflicted_pushes),
            ("schema_version", &metrics.version_refused_pushes),
        ] {
            self.add_sample("pushes_total", &format!("{{verdict=\"{status}\"}}"), counter.get());
        }
        for (name, help, counter) in [
            ("merge_work_total", "Work of the merge thread, in rows.", &metrics.merge_work),
            ("merge_disk_reads_total", "Disk reads that rounds needed.", &metrics.merge_disk_reads),
            (
                "rehearsal_disk_reads_total",
                "Disk reads that rehearsals waited for.",
                &metrics.rehearsal_disk_reads,
            ),
            (
                "expensive_rehearsals_total",
                "Rehearsals that exceeded their budget.",
                &metrics.expensive_rehearsals,
            ),
            (
                "deferred_pushes_total",
                "Pushes that left the merge thread.",
                &metrics.deferred_pushes,
            ),
            (
                "prepared_pushes_total",
                "Pushes merged after a preparation.",
                &metrics.prepared_pushes,
            ),
            (
                "long_preparations_total",
                "Preparations without a budget.",
                &metrics.long_preparations,
            ),
            ("full_builds_total", "Builds that ran a whole migration.", &metrics.full_builds),
            ("carried_chunks_total", "Chunks sent in Raft entries.", &metrics.carried_chunks),
            ("direct_rounds_total", "Rounds on the thread of their push.", &metrics.direct_rounds),
            ("merge_syncs_total", "Disk syncs of the merge thread.", &metrics.pipeline_syncs),
            (
                "preloaded_bytes_total",
                "Bytes loaded into the page cache.",
                &metrics.preloaded_bytes,
            ),
            ("pulls_total", "Pulls served.", &metrics.pulls),
            ("unauthorized_total", "Refused tokens.", &metrics.unauthorized_requests),
            ("unavailable_total", "Requests to be retried.", &metrics.unavailable_requests),
            ("received_bytes_total", "Bytes of client requests.", &metrics.received_bytes),
            ("sent_bytes_total", "Bytes of responses to clients.", &metrics.sent_bytes),
            ("repaired_chunks_total", "Chunks restored from peers.", &metrics.repaired_chunks),
            ("scrubs_total", "Complete scrubs of the store.", &metrics.completed_scrubs),
            ("written_roots_total", "Roots written for lazy clones.", &metrics.written_roots),
            ("root_commits_total", "Commits replayed or undone for them.", &metrics.root_distance),
        ] {
            self.add_header(name, "counter", help);
            self.add_sample(name, "", counter.get());
        }
        for (name, help, histogram) in [
            ("push_seconds", "Time from a push to its status.", &metrics.push_duration),
            ("merge_seconds", "Time to merge one batch.", &metrics.merge_duration),
            ("round_seconds", "Time to run and propose a round.", &metrics.round_duration),
            ("commit_seconds", "Time from a proposal to its commit.", &metrics.commit_duration),
            (
                "propagation_seconds",
                "Time to bring a build up to the head.",
                &metrics.propagation_duration,
            ),
            ("rehearsal_delay_seconds", "Time until a rehearsal starts.", &metrics.rehearsal_delay),
            ("rehearsal_seconds", "Time to rehearse a push.", &metrics.rehearsal_duration),
            (
                "preparation_seconds",
                "Time of one pass of a preparation.",
                &metrics.preparation_duration,
            ),
            ("apply_seconds", "Time to replay one command.", &metrics.apply_duration),
            ("checkpoint_seconds", "Time to write a checkpoint.", &metrics.checkpoint_duration),
            ("gc_seconds", "Time to collect garbage.", &metrics.garbage_collection_duration),
        ] {
            self.add_histogram(name, help, histogram);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn histogram_buckets_are_cumulative_and_inclusive() {
        let metrics = Metrics::default();
        for microseconds in [1_000, 1_001, 60_000_000] {
            metrics.push_duration.record(Duration::from_micros(microseconds));
        }
        let mut exposition = Exposition::default();
        exposition.add_metrics(&metrics);
        for expected in [
            "anabranch_push_seconds_bucket{le=\"0.0005\"} 0",
            "anabranch_push_seconds_bucket{le=\"0.001\"} 1",
            "anabranch_push_seconds_bucket{le=\"30\"} 2",
            "anabranch_push_seconds_bucket{le=\"+Inf\"} 3",
            "anabranch_push_seconds_sum 60.002001",
        ] {
            assert!(exposition.0.lines().any(|line| line == expected), "{expected}");
        }
    }
}
