//! Measures what the queries of one task consume, and enforces the [`EvaluationLimits`] of a node.
//!
//! The measurements differ between machines, so exceeding a limit is an error of one attempt. It is
//! never a result of the migration.

use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_sql::SqlError;
use anabranch_tree::bulk::EvaluationLimits;
use anabranch_tree::{BulkContext, LayeredTree};

use crate::Result;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The size of an input row counts as this many bytes, plus the second number for each of its bytes.
const INPUT_WEIGHTS: (u64, u64) = (16 << 10, 32);
/// The processor time that a task gets for each byte of [`compute_input_allowance`].
const NANOSECONDS_PER_BYTE: u64 = 5;
/// The unit of the times in `/proc`, which is the same on every Linux system.
const CLOCK_TICK: Duration = Duration::from_millis(10);

/// Returns the bytes that a query may produce on top of a fixed limit, because it reads `inputs`.
pub(super) fn compute_input_allowance(
    context: &BulkContext,
    inputs: &[LayeredTree],
) -> Result<u64> {
    let mut allowance = 0;
    for rows in inputs {
        let mut entries = rows.scan(context.nodes());
        while let Some((key, value)) = entries.next()? {
            context.check_cancellation()?;
            allowance += INPUT_WEIGHTS.0 + INPUT_WEIGHTS.1 * (key.len() + value.len()) as u64;
        }
    }
    Ok(allowance)
}

/// The consumption of one task.
pub(super) struct ResourceUsage {
    context: BulkContext,
    /// The name of the table that the task writes.
    table_name: String,
    inputs: Vec<LayeredTree>,
    /// The allowance for `inputs`. They are scanned only if their row count does not justify the usage.
    allowance: Option<u64>,
    /// The counters of the running query's thread at the last check.
    counters: Option<ThreadCounters>,
    last_check_time: Instant,
    cpu_time: Duration,
    written_bytes: u64,
    pub result_bytes: u64,
    /// Set once the query must stop.
    pub error: Option<SqlError>,
    is_reported: bool,
}

#[derive(Clone, Copy)]
struct ThreadCounters {
    /// `None` without `/proc`. The elapsed time then counts.
    cpu_time: Option<Duration>,
    written_bytes: u64,
}

impl ResourceUsage {
    pub fn new(context: &BulkContext, table_name: &str, inputs: Vec<LayeredTree>) -> Self {
        Self {
            context: context.clone(),
            table_name: table_name.to_owned(),
            inputs,
            allowance: None,
            counters: None,
            last_check_time: Instant::now(),
            cpu_time: Duration::ZERO,
            written_bytes: 0,
            result_bytes: 0,
            error: None,
            is_reported: false,
        }
    }

    /// Starts a query, which may run on another thread than the last one.
    pub fn start_query(&mut self) {
        self.counters = None;
    }

    /// Returns whether the running query must stop. Only its thread may call this.
    pub fn is_exhausted(&mut self) -> bool {
        let elapsed = self.last_check_time.elapsed();
        if elapsed < CHECK_INTERVAL || self.is_reported {
            return self.error.is_some();
        }
        let counters = ThreadCounters::read();
        let previous = self.counters.replace(counters);
        // The first interval of a query has no earlier counters. It counts with its nominal length.
        self.cpu_time += match previous.map(|it| it.cpu_time.zip(counters.cpu_time)) {
            None => CHECK_INTERVAL,
            Some(times) => times.map_or(elapsed, |(before, after)| after.saturating_sub(before)),
        };
        self.written_bytes +=
            previous.map_or(0, |it| counters.written_bytes.saturating_sub(it.written_bytes));
        if let Some(limits) = self.context.get_evaluation_limits().cloned()
            && let Some(message) = self.find_excess(&limits)
        {
            self.is_reported = true;
            match &limits.report_excess {
                Some(report_excess) => report_excess(message),
                None => self.error = Some(SqlError::Sqlite { code: ErrorCode::Limit, message }),
            }
        }
        self.last_check_time = Instant::now();
        self.error.is_some()
    }

    fn find_excess(&mut self, limits: &EvaluationLimits) -> Option<String> {
        let row_count: u64 = self.inputs.iter().map(LayeredTree::len).sum();
        let allowance = self.allowance.unwrap_or(row_count * INPUT_WEIGHTS.0);
        let max_cpu_time =
            limits.cpu_time.saturating_add(Duration::from_nanos(allowance * NANOSECONDS_PER_BYTE));
        let max_bytes = limits.output_bytes.saturating_add(allowance);
        let (amount, key) = if self.cpu_time > max_cpu_time {
            (format!("{} s of processor time", max_cpu_time.as_secs()), "query_cpu_seconds")
        } else if self.written_bytes.max(self.result_bytes) > max_bytes {
            (
                format!("{} MiB for its results or temporary files", max_bytes >> 20),
                "query_output_mib",
            )
        } else {
            return None;
        };
        if self.allowance.is_none() {
            // An unreadable input fails the query itself.
            let scanned = compute_input_allowance(&self.context, &self.inputs);
            self.allowance = Some(scanned.unwrap_or(allowance));
            self.counters = Some(ThreadCounters::read());
            return self.find_excess(limits);
        }
        Some(format!(
            "a migration's query for the table {} needs more than {amount} on the remote; reduce the \
             rows that it combines, or raise limits.{key} on the nodes",
            self.table_name
        ))
    }
}

impl ThreadCounters {
    fn read() -> Self {
        let read_file = |name| std::fs::read_to_string(format!("/proc/thread-self/{name}")).ok();
        // The user and system times are the 12th and 13th fields after the command name.
        let cpu_time = read_file("stat").and_then(|text| {
            let fields = text.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
            Some(CLOCK_TICK * fields.map(|it| it.parse::<u32>().ok()).sum::<Option<u32>>()?)
        });
        let written_bytes = read_file("io").and_then(|text| {
            text.lines().find_map(|line| line.strip_prefix("wchar: ")?.parse().ok())
        });
        Self { cpu_time, written_bytes: written_bytes.unwrap_or(0) }
    }
}
