//! One host's share of a run: its stores, clones, fetch daemons and agents.
//!
//! Hosts share only the database and a start time. Host 0 also runs the rollout.

use std::collections::HashSet;
use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

use anabranch_store::{DiskStore, OsFileSystem};
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::agent::AgentGroup;
use super::cost::HostCost;
use super::recorded_clone::RecordedClone;
use super::{HostConfig, Progress, Task, join_thread, run_concurrently};
use crate::dataset::schema::FINAL_VERSION;
use crate::disk_peaks::{DiskPeak, measure_disk_peaks};
use crate::files::{measure_disk_use, visit_files};
use crate::process::Process;
use crate::product::{Product, find_repair_warning, get_first_cell};
use crate::record::{Recorder, SyncCause};
use crate::time::{
    MILLISECOND, SECOND, check_interrupt, convert_to_seconds, get_time, retry_until,
};
use crate::workload::Workload;
use crate::workload::edit::EditBuilder;

/// The sequence number of a host's last commit, above any that a schedule reaches.
pub const COMPLETION_SEQUENCE: u32 = 1_000_000_000;
/// If a host's clones have more rows together, `verify` ends the run in one clone of each store.
const MAX_VERIFIED_ROW_COUNT: u64 = 25_000_000;
const RETRY_INTERVAL: u64 = 200 * MILLISECOND;

/// What the checker needs from a host, besides its records.
#[derive(Serialize, Deserialize)]
pub struct HostSummary {
    pub workload: Workload,
    pub host_index: u32,
    pub host_count: u32,
    pub start_time: u64,
    /// Why the host did not finish, if it did not.
    pub error: Option<String>,
    /// The evidence that one of its stores has computed wrong rows.
    pub replay_error: Option<String>,
    /// The cost before the rollout, if there was such a period, and during it.
    pub steady_cost: Option<HostCost>,
    pub rollout_cost: Option<HostCost>,
    /// Disk use of stores and clones, counting each hard-linked file once.
    pub initial_disk_bytes: u64,
    pub final_disk_bytes: u64,
    /// Those of the shared stores. The administrator's clone uses the first one of host 0.
    pub store_peaks: Vec<DiskPeak>,
}

pub struct Host {
    pub config: HostConfig,
    pub(super) product: Product,
    pub(super) progress: Progress,
    pub(super) recorder: Recorder,
    agents: Vec<u32>,
    /// The first agent of each store.
    store_agents: Vec<u32>,
    pub(super) initial_disk_bytes: u64,
    /// Held while faults are injected, which can outlast the workload. The host's last commit must
    /// succeed, so it waits for this lock.
    pub fault_lock: Mutex<()>,
}

impl Host {
    /// Creates the host's stores and clones.
    pub fn create(config: HostConfig, product: Product, progress: Progress) -> Result<Self> {
        let mut host = Self::open(config, product, progress)?;
        host.create_clones()?;
        host.initial_disk_bytes = host.measure_disk_use()?;
        Ok(host)
    }

    /// Returns the host without creating its stores and clones.
    pub(super) fn open(config: HostConfig, product: Product, progress: Progress) -> Result<Self> {
        let (index, count) = (config.host_index, config.host_count);
        ensure!(index < count, "--host-index {index} must be below --host-count {count}");
        let store_count = config.workload.get_store_count();
        ensure!(count <= store_count, "--host-count {count} exceeds the {store_count} stores");
        config.workload.profile.write_migrations(&config.get_migration_directory())?;
        for name in ["clones", "stores"] {
            fs::create_dir_all(config.work_directory.join(name))?;
        }
        let product =
            if config.workload.has_fetch_daemons { product } else { product.without_daemon() };
        let agents = config.list_agents();
        let mut seen_stores = HashSet::new();
        let mut store_agents = agents.clone();
        store_agents.retain(|&agent| seen_stores.insert(config.workload.get_store_index(agent)));
        let name = format!("host-{index}");
        let recorder = Recorder::open(&config.output_directory, &name, config.is_resumable)?;
        Ok(Self {
            config,
            product,
            progress,
            recorder,
            agents,
            store_agents,
            initial_disk_bytes: 0,
            fault_lock: Mutex::default(),
        })
    }

    fn create_clones(&self) -> Result<()> {
        let config = &self.config;
        let create_clone = |index: u32, store: Option<&Path>| {
            let directory = config.get_clone_directory(index);
            match config.workload.is_lazy(index) {
                true => self.product.create_lazy_clone(&config.database_url, &directory),
                false => self.product.create_clone(&config.database_url, &directory, store),
            }
            .map(drop)
        };
        let create_agent_clone =
            |&agent: &u32| create_clone(agent, config.get_store_directory(agent).as_deref());
        let (first_agent, further_agents) = self.store_agents.split_first().context("no agents")?;
        let first_store = config.get_store_directory(*first_agent);
        if let (Some(source), Some(destination)) = (&config.seed_store, &first_store) {
            copy_store(source, destination)?;
        }
        let start = get_time();
        create_agent_clone(first_agent)?;
        let seconds = convert_to_seconds(get_time() - start);
        self.progress.print_message(format_args!("Created the first clone in {seconds:.2} s"));
        for agent in further_agents {
            if let (true, Some(source), Some(destination)) =
                (config.links_stores, &first_store, config.get_store_directory(*agent))
            {
                copy_store(source, &destination)?;
            }
            create_agent_clone(agent)?;
        }
        let other_agents = self.agents.par_iter().filter(|it| !self.store_agents.contains(it));
        other_agents.try_for_each(create_agent_clone)?;
        if config.host_index == 0 {
            create_clone(self.get_admin_index(), first_store.as_deref())?;
        }
        if config.interrupts_migration {
            create_clone(self.get_admin_index() + 1, None)?;
        }
        let (clone_count, store_count) = (self.agents.len(), self.store_agents.len());
        self.progress
            .print_message(format_args!("Created {clone_count} clones on {store_count} stores"));
        Ok(())
    }

    pub(super) fn open_clone(&self, index: u32, version: u32) -> RecordedClone<'_> {
        RecordedClone::new(&self.config, &self.product, &self.recorder, index, version)
    }

    /// Returns a start time that leaves the agent processes time to start.
    pub fn choose_start_time(&self) -> u64 {
        let process_count = self.agents.len().min(self.config.process_count as usize) as u64;
        get_time() + 300 * MILLISECOND + process_count * 10 * MILLISECOND
    }

    /// Runs the workload from `start_time` until every clone has converged, and writes the
    /// summary. A failure of the run is recorded there, for the checker to report.
    pub fn run_workload(&self, start_time: u64) -> Result<HostSummary> {
        if self.config.is_resumable {
            self.save_state(start_time)?;
        }
        let mut daemons = self.start_daemons()?;
        let stores = self.list_measured_store_agents().filter(|_| !self.config.verifies_reads);
        let stores = Vec::from_iter(stores.filter_map(|it| self.config.get_store_directory(it)));
        let ((result, costs), store_peaks) = measure_disk_peaks(&stores, || {
            std::thread::scope(|scope| {
                let monitor = scope.spawn(|| self.measure_costs(start_time));
                (self.run_tasks(start_time), join_thread(monitor))
            })
        })?;
        let [steady_cost, rollout_cost] = costs?;
        let result = result.and_then(|()| {
            let exit_count = daemons.iter_mut().map(Process::is_running).filter(|is| !is).count();
            ensure!(exit_count == 0, "{exit_count} `fetch --follow` processes exited early");
            Ok(())
        });
        let result = result.and_then(|()| self.converge_clones(start_time));
        let result = result.and_then(|()| self.check_daemon_logs());
        check_interrupt()?;
        drop(daemons);
        let summary = HostSummary {
            workload: self.config.workload.clone(),
            host_index: self.config.host_index,
            host_count: self.config.host_count,
            start_time,
            error: result.err().map(|error| format!("{error:#}")),
            replay_error: self.find_mismatch_record()?,
            steady_cost,
            rollout_cost,
            initial_disk_bytes: self.initial_disk_bytes,
            final_disk_bytes: self.measure_disk_use()?,
            store_peaks,
        };
        let name = format!("host-{}.summary", summary.host_index);
        fs::write(self.config.output_directory.join(name), serde_json::to_vec(&summary)?)?;
        Ok(summary)
    }

    /// Returns the costs before and during the rollout. Only a measured run has them.
    fn measure_costs(&self, start_time: u64) -> Result<[Option<HostCost>; 2]> {
        let HostConfig { workload, work_directory, verifies_reads, .. } = &self.config;
        let end_time = start_time + workload.get_duration();
        let rollout_time = end_time - workload.get_rollout_duration();
        let measure = |period: Range<u64>| {
            let is_measured = !verifies_reads && period.start.max(get_time()) < period.end;
            is_measured
                .then(|| HostCost::measure(&self.product.binary, work_directory, period))
                .transpose()
        };
        Ok([measure(start_time..rollout_time)?, measure(rollout_time..end_time)?])
    }

    fn list_measured_store_agents(&self) -> impl Iterator<Item = u32> {
        let (workload, agents) = (&self.config.workload, self.store_agents.iter().copied());
        agents.filter(|&agent| workload.is_measured(agent) && !workload.is_lazy(agent))
    }

    fn get_daemon_log_path(&self, agent: u32) -> PathBuf {
        self.config.output_directory.join(format!("daemon-{agent}.log"))
    }

    fn check_daemon_logs(&self) -> Result<()> {
        for agent in self.list_measured_store_agents() {
            let log = match self.config.workload.starts_fetch_daemons {
                true => fs::read(self.get_daemon_log_path(agent))?,
                false => {
                    let (product, arguments) =
                        (self.open_clone(agent, 1).product, ["daemon", "status"]);
                    let status = product.run_command(&arguments, 60 * SECOND, None)?.json;
                    serde_json::to_vec_pretty(&status["messages"])?
                }
            };
            let warning = find_repair_warning(&log);
            ensure!(warning.is_none(), "the fetch daemon of agent {agent} printed {warning:?}");
        }
        Ok(())
    }

    /// A store that finds its tail wrong repairs itself, and its daemon's warning can vanish. The file stays.
    fn find_mismatch_record(&self) -> Result<Option<String>> {
        let mut message = None;
        for name in ["clones", "stores"] {
            visit_files(&self.config.work_directory.join(name), &mut |path, _| {
                if path.file_name().is_some_and(|it| it.to_string_lossy().contains("mismatch")) {
                    message = Some(format!("{} records a wrong tail", path.display()));
                }
            })?;
        }
        Ok(message)
    }

    fn start_daemons(&self) -> Result<Vec<Process>> {
        let start_daemon = |agent| {
            let log = File::create(self.get_daemon_log_path(agent))?;
            let mut command =
                self.open_clone(agent, 1).product.create_command(&["fetch", "--follow"]);
            Process::spawn(command.stdout(Stdio::null()).stderr(log))
        };
        let agents = self.list_measured_store_agents();
        agents.filter(|_| self.config.workload.starts_fetch_daemons).map(start_daemon).collect()
    }

    fn run_tasks(&self, start_time: u64) -> Result<()> {
        let mut tasks: Vec<Task> = Vec::new();
        if self.config.host_index == 0 {
            tasks.push(Box::new(move || self.run_rollout(start_time)));
        }
        if self.config.interrupts_migration {
            tasks.push(Box::new(move || self.interrupt_migration(start_time)));
        }
        for agent in self.list_measured_store_agents().filter(|_| self.config.workload.is_staged) {
            tasks.push(Box::new(move || self.prepare_versions(start_time, agent)));
        }
        let group_count = (self.config.process_count as usize).clamp(1, self.agents.len());
        for index in 0..group_count {
            let group = AgentGroup {
                config: self.config.clone(),
                binary: self.product.binary.clone(),
                start_time,
                agents: self.agents.iter().copied().skip(index).step_by(group_count).collect(),
            };
            tasks.push(match self.config.process_count {
                0 => Box::new(move || group.run_agents(&self.product)),
                _ => Box::new(move || self.run_agent_process(&group)),
            });
        }
        run_concurrently(tasks)
    }

    fn run_agent_process(&self, group: &AgentGroup) -> Result<()> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("agents").arg(serde_json::to_string(group)?);
        command.envs(self.product.environment.iter().cloned()).stderr(Stdio::piped());
        let output = Process::spawn(&mut command)?.with_graceful_stop().collect_output(&[])?;
        let stderr = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "an agent process failed: {}", stderr.trim());
        Ok(())
    }

    /// Waits until all hosts have delivered their work, then syncs every clone once more. The
    /// barrier is in the database: each host commits a flag and polls for those of the others.
    fn converge_clones(&self, start_time: u64) -> Result<()> {
        self.progress.print_message("All agents have delivered their commits; syncing once more");
        let (workload, deadline) = (&self.config.workload, self.config.get_deadline(start_time));
        let sync_clone = |clone: &RecordedClone| {
            let outcome = clone.run_sync(SyncCause::Delivery, None)?;
            ensure!(outcome.is_success(), "the last sync of clone {}: {outcome:?}", clone.index);
            Ok(())
        };
        let (clone, dataset) =
            (self.open_clone(self.agents[0], FINAL_VERSION), workload.create_dataset());
        let id = (clone.index, COMPLETION_SEQUENCE);
        let builder =
            EditBuilder::new(workload, &dataset, id, FINAL_VERSION, workload.get_duration());
        drop(self.fault_lock.lock());
        let outcome = clone.commit_edit(builder.build_host_completion(), None)?;
        ensure!(outcome.is_success(), "the host's last commit failed: {outcome:?}");
        // Each simulator counts as one more host.
        let simulator_count = workload.simulator_count.min(workload.simulated_clone_count);
        let host_count = self.config.host_count + simulator_count;
        retry_until(deadline, RETRY_INTERVAL, || {
            sync_clone(&clone)?;
            let query = ["sql", "SELECT sum(finished_count) AS host_count FROM agents"];
            let json = clone.product.query_json(&query, 60 * SECOND)?;
            let is_finished = get_first_cell(&json).is_some_and(|cell| cell == host_count);
            ensure!(is_finished, "not all of {host_count} hosts have finished: {json}");
            Ok(())
        })?;
        self.agents.par_iter().try_for_each(|&agent| {
            let clone = self.open_clone(agent, FINAL_VERSION);
            retry_until(deadline, RETRY_INTERVAL, || sync_clone(&clone))?;
            let verified_row_count = workload.row_count * self.agents.len() as u64;
            clone.record_final_status(
                verified_row_count <= MAX_VERIFIED_ROW_COUNT
                    || self.store_agents.contains(&agent)
                    || self.config.resumption.is_some(),
            )
        })
    }

    fn measure_disk_use(&self) -> Result<u64> {
        let measure = |name| measure_disk_use(&self.config.work_directory.join(name));
        Ok(measure("clones")? + measure("stores")?)
    }
}

/// Copies a store with hard links. This is the only use of product code outside the binary.
fn copy_store(source: &Path, destination: &Path) -> Result<()> {
    DiskStore::open(Arc::new(OsFileSystem), source)?.link_copy(destination)?;
    Ok(())
}
