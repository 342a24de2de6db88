//! Measures one bulk command, and what it does to the commits of another clone.

use std::fmt::{self, Display};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use rustix::process::Signal;
use serde::Serialize;

use crate::driver::join_thread;
use crate::process::Process;
use crate::product::{BULK_TIMEOUT, Product};
use crate::report::Distribution;
use crate::time::{MILLISECOND, convert_to_seconds, get_time, sleep_for, sleep_until};

const SAMPLE_INTERVAL: u64 = 5 * MILLISECOND;
const COMMIT_INTERVAL: u64 = 50 * MILLISECOND;

/// The resources of one process, as of the last sample from `/proc` before it ended.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Usage {
    pub wall_seconds: f64,
    pub cpu_seconds: f64,
    pub peak_resident_mib: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    /// The bytes of all read and write calls. Unlike times, it does not depend on other load.
    pub transferred_bytes: u64,
}

impl Usage {
    /// Runs a command that must succeed, unless it is killed after transferring `max_bytes`.
    pub fn measure_command(
        product: &Product,
        arguments: &[&str],
        max_bytes: Option<u64>,
    ) -> Result<Self> {
        let (start, mut usage) = (get_time(), Self::default());
        let mut process = Process::spawn_piped(&mut product.create_command(arguments))?;
        let mut is_killed = false;
        while process.is_running() {
            usage.sample_process(&process);
            if max_bytes.is_some_and(|limit| usage.transferred_bytes >= limit) {
                process.send_signal(Signal::KILL);
                is_killed = true;
            }
            sleep_for(SAMPLE_INTERVAL)?;
        }
        usage.wall_seconds = convert_to_seconds(get_time() - start);
        let output = process.collect_output(&[])?;
        ensure!(
            is_killed || output.status.success(),
            "`anabranch {}` ended with {}: {}",
            arguments.join(" "),
            output.status,
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(usage)
    }

    /// A process that is exiting lacks some fields, which then keep their values.
    pub fn sample_process(&mut self, process: &Process) {
        let process = process.get_directory();
        let [peak_kib] = process.read_numbers("status", ["VmHWM:"]);
        let [read_bytes, written_bytes, input_bytes, output_bytes] =
            process.read_numbers("io", ["read_bytes:", "write_bytes:", "rchar:", "wchar:"]);
        self.cpu_seconds = process.read_cpu_seconds().unwrap_or(self.cpu_seconds);
        self.peak_resident_mib = self.peak_resident_mib.max(peak_kib >> 10);
        self.read_bytes = self.read_bytes.max(read_bytes);
        self.transferred_bytes = self.transferred_bytes.max(input_bytes + output_bytes);
        self.written_bytes = self.written_bytes.max(written_bytes);
    }
}

impl Display for Usage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { wall_seconds, cpu_seconds, peak_resident_mib, .. } = self;
        let [read, written] = [self.read_bytes, self.written_bytes].map(|bytes| bytes as f64 / 1e9);
        write!(
            formatter,
            "{wall_seconds:.1} s, {cpu_seconds:.0} CPU-s, {peak_resident_mib} MiB resident, \
             {read:.1} GB read, {written:.1} GB written"
        )
    }
}

/// Returns the result of `run`, and the latency of one-shot commits to `clone` meanwhile. A commit
/// that is delayed by the previous one is timed from when it was due.
pub fn measure_commit_latency<T>(
    clone: &Product,
    run: impl FnOnce() -> Result<T>,
) -> Result<(T, Distribution)> {
    const SQL: &str = "UPDATE agents SET commit_count = commit_count + 1";
    let is_finished = AtomicBool::new(false);
    let run_commits = || -> Result<Distribution> {
        let (mut due_time, mut durations) = (get_time(), Vec::new());
        while !is_finished.load(Ordering::Relaxed) {
            sleep_until(due_time)?;
            let arguments = ["sql", SQL, "--commit", "Count"];
            clone.query_json::<serde_json::Value>(&arguments, BULK_TIMEOUT)?;
            durations.push(get_time() - due_time);
            due_time += COMMIT_INTERVAL;
        }
        Ok(Distribution::new(durations))
    };
    std::thread::scope(|scope| {
        let committer = scope.spawn(run_commits);
        let result = run();
        is_finished.store(true, Ordering::Relaxed);
        Ok((result?, join_thread(committer)?))
    })
}
