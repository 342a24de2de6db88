//! Drives the product: loads the data, runs agents and the rollout, and records every answer.

pub mod agent;
pub mod cost;
pub mod host;
pub mod load;
mod recorded_clone;
pub mod resume;
mod rollout;

use std::path::PathBuf;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use self::resume::Resumption;
use crate::time::SECOND;
use crate::workload::Workload;

/// A read returns one number for each agent. This bounds those numbers over a whole run.
const READ_VALUE_BUDGET: f64 = 20e6;
/// Reads a second, over the whole fleet, above which they would distort the measured load.
const MAXIMUM_READ_RATE: f64 = 25.0;
/// A read counts about one row for each commit of the run. This bounds those rows a second.
const MAX_COUNTED_ROW_RATE: f64 = 500e3;

/// What a host and its agent processes need to run their share of a workload.
#[derive(Clone, Serialize, Deserialize)]
pub struct HostConfig {
    pub workload: Workload,
    pub database_url: String,
    pub host_index: u32,
    pub host_count: u32,
    /// Holds clones and stores.
    pub work_directory: PathBuf,
    /// Holds records, logs and the report.
    pub output_directory: PathBuf,
    /// Agent processes on this host; 0 runs agents as threads of the driver.
    pub process_count: u32,
    /// Whether further shared stores are hard-link copies of the first.
    pub links_stores: bool,
    /// Whether syncs run with `--timing`, which earlier releases lack.
    pub has_timing: bool,
    /// A store of which the first shared store is a hard-link copy.
    pub seed_store: Option<PathBuf>,
    /// Whether to compare a killed and resumed migration with a clean one during the run.
    pub interrupts_migration: bool,
    /// Whether the run checks without measuring. Each read then runs `verify` for its root hash,
    /// and may delay a sync.
    pub verifies_reads: bool,
    /// The probability that an agent's command is killed or paused.
    pub interruption_probability: f64,
    /// The timeout of a sync, commit or read.
    pub command_timeout: u64,
    /// The time after the end of the schedule within which every clone must have converged.
    pub convergence_timeout: u64,
    /// Whether commands are also recorded before they start, for `fleet resume`.
    pub is_resumable: bool,
    /// Present if the host continues after a power loss.
    pub resumption: Option<Resumption>,
}

impl HostConfig {
    /// Returns the configuration of a single host with one process for each agent.
    pub fn new(workload: Workload, database_url: String, directories: &RunDirectories) -> Self {
        Self {
            process_count: workload.get_agent_count(),
            workload,
            database_url,
            host_index: 0,
            host_count: 1,
            work_directory: directories.work.path().to_owned(),
            output_directory: directories.output.clone(),
            links_stores: false,
            has_timing: false,
            seed_store: None,
            interrupts_migration: false,
            verifies_reads: false,
            interruption_probability: 0.0,
            command_timeout: 120 * SECOND,
            convergence_timeout: 3600 * SECOND,
            is_resumable: false,
            resumption: None,
        }
    }

    /// Returns the agents of this host. All clones of a store are on one host.
    fn list_agents(&self) -> Vec<u32> {
        let is_local = |agent: &u32| {
            !self.workload.is_simulated(*agent)
                && self.workload.get_store_index(*agent) % self.host_count == self.host_index
        };
        (0..self.workload.get_agent_count()).filter(is_local).collect()
    }

    pub fn get_clone_directory(&self, clone: u32) -> PathBuf {
        self.work_directory.join(format!("clones/clone-{clone}"))
    }

    /// Returns the shared store that `agent` uses, if any.
    pub fn get_store_directory(&self, agent: u32) -> Option<PathBuf> {
        let is_shared = self.workload.has_shared_stores() || !self.workload.is_measured(agent);
        let index = self.workload.get_store_index(agent);
        (is_shared && !self.workload.is_lazy(agent))
            .then(|| self.work_directory.join(format!("stores/store-{index}")))
    }

    fn get_migration_directory(&self) -> PathBuf {
        self.work_directory.join("migrations")
    }

    fn get_deadline(&self, start_time: u64) -> u64 {
        start_time + self.workload.get_duration() + self.convergence_timeout
    }

    /// Returns the probability that a sync is followed by a checked read.
    fn get_read_probability(&self) -> f64 {
        let workload = &self.workload;
        let values_per_second = READ_VALUE_BUDGET / workload.duration_seconds as f64;
        let commit_rate = workload.get_sync_rate() + workload.get_background_rate();
        let read_rate = (values_per_second / f64::from(workload.get_agent_count()))
            .min(MAX_COUNTED_ROW_RATE / (commit_rate * workload.duration_seconds as f64));
        (read_rate.min(MAXIMUM_READ_RATE) / workload.get_sync_rate()).min(1.0)
    }
}

/// The directories of one run. The work directory is deleted when this is dropped.
pub struct RunDirectories {
    pub work: tempfile::TempDir,
    pub output: PathBuf,
}

impl Drop for RunDirectories {
    fn drop(&mut self) {
        crate::process::stop_daemons(self.work.path());
    }
}

#[derive(clap::Args, Default)]
pub struct DirectoryOptions {
    /// Parent of the run's directory for nodes, stores and clones [default: the system's
    /// temporary directory]
    #[arg(long, value_name = "DIRECTORY")]
    pub work_directory: Option<PathBuf>,
    /// Empty directory for records, logs, samples.csv and report.json [default: inside the run's
    /// directory]
    #[arg(long = "output", value_name = "DIRECTORY")]
    pub output_directory: Option<PathBuf>,
    /// Keep the run's directory instead of deleting it
    #[arg(long = "keep")]
    pub keeps_data: bool,
}

impl DirectoryOptions {
    pub fn create_directories(&self) -> anyhow::Result<RunDirectories> {
        let parent = self.work_directory.clone().unwrap_or_else(std::env::temp_dir);
        std::fs::create_dir_all(&parent)?;
        let mut builder = tempfile::Builder::new();
        let work = builder.prefix("fleet-").disable_cleanup(self.keeps_data).tempdir_in(parent)?;
        let output = self.output_directory.clone().unwrap_or_else(|| work.path().join("output"));
        std::fs::create_dir_all(&output)?;
        let is_empty = std::fs::read_dir(&output)?.next().is_none();
        anyhow::ensure!(is_empty, "output directory {} is not empty", output.display());
        if self.keeps_data {
            eprintln!("Keeping the run's data in {}", work.path().display());
        }
        Ok(RunDirectories { work, output })
    }
}

/// Prints progress with the elapsed time to stderr. The default value prints nothing.
#[derive(Clone, Copy, Default)]
pub struct Progress(Option<Instant>);

impl Progress {
    pub fn start() -> Self {
        Self(Some(Instant::now()))
    }

    pub fn print_message(&self, message: impl std::fmt::Display) {
        if let Some(start) = self.0 {
            eprintln!("[{:6.1} s] {message}", start.elapsed().as_secs_f64());
        }
    }
}

/// A unit of work for `run_concurrently`.
pub type Task<'a> = Box<dyn FnOnce() -> anyhow::Result<()> + Send + 'a>;

/// Runs each task on its own thread to its end, and returns the first task's error, if any.
pub fn run_concurrently<F>(tasks: impl IntoIterator<Item = F>) -> anyhow::Result<()>
where
    F: FnOnce() -> anyhow::Result<()> + Send,
{
    std::thread::scope(|scope| {
        let threads: Vec<_> = tasks.into_iter().map(|task| scope.spawn(task)).collect();
        threads.into_iter().try_for_each(join_thread)
    })
}

/// Returns the result of `thread`, or continues its panic.
pub fn join_thread<T>(thread: std::thread::ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
