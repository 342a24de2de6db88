//! Checks the records of a run, and the remote's final state, against each promise.
//!
//! No check uses product code: expectations come from the records, the generator and SQLite.

mod commands;
mod conflicts;
mod history;
mod reads;
mod replay;
#[cfg(test)]
mod tests;
pub mod verdict;

use std::fs;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use self::conflicts::ContestedCells;
use self::history::History;
use self::replay::Replay;
use self::verdict::{Promise, Verdict};
use crate::dataset::Dataset;
use crate::dataset::row::{Row, read_csv};
use crate::dataset::schema::Table;
use crate::driver::host::HostSummary;
use crate::files::list_files;
use crate::process::Process;
use crate::product::{BULK_TIMEOUT, Product};
use crate::record::{LogEntry, Record, Status, read_records};
use crate::simulation::record::SimulationRecords;
use crate::time::check_interrupt;
use crate::workload::Workload;
use crate::workload::edit::Edit;
use crate::workload::edit::count_window_events;

/// What a fresh clone reports after the run.
pub struct FinalState {
    status: Status,
    log: Vec<LogEntry>,
}

/// Everything that the hosts of one run wrote.
pub struct RunRecords {
    /// In order of host index; never empty.
    pub hosts: Vec<HostSummary>,
    pub records: Vec<Record>,
    /// Why the simulated clones did not finish, if they did not.
    simulation_error: Option<String>,
}

impl RunRecords {
    pub fn read(directories: &[PathBuf]) -> Result<Self> {
        let mut hosts: Vec<HostSummary> = Vec::new();
        for path in list_files(directories, "summary")? {
            let summary = serde_json::from_slice(&fs::read(&path)?);
            hosts.push(summary.with_context(|| format!("parsing {}", path.display()))?);
        }
        hosts.sort_by_key(|host| host.host_index);
        let first = hosts.first().context("the directories contain no host-N.summary file")?;
        let indexes: Vec<u32> = hosts.iter().map(|host| host.host_index).collect();
        let is_complete = indexes.iter().copied().eq(0..first.host_count);
        ensure!(is_complete, "found hosts {indexes:?}, expected {} hosts", first.host_count);
        for host in &hosts {
            let is_same_run =
                host.workload == first.workload && host.start_time == first.start_time;
            ensure!(
                is_same_run,
                "hosts 0 and {} differ in workload or start time",
                host.host_index
            );
        }
        let (mut records, mut simulation_error) = (read_records(directories)?, None);
        if first.workload.simulated_clone_count > 0 {
            let simulation = SimulationRecords::read(directories)?;
            ensure!(
                simulation.workload == first.workload && simulation.start_time == first.start_time,
                "host 0 and the simulated clones differ in workload or start time"
            );
            simulation.append_records(&mut records);
            records.sort_by_key(|record| record.start);
            simulation_error = simulation.error;
        }
        Ok(Self { hosts, records, simulation_error })
    }
}

/// Where the checker gets the remote's final state.
pub struct FinalClone<'a> {
    pub product: &'a Product,
    pub database_url: &'a str,
    /// The directory to clone into.
    pub directory: PathBuf,
    /// An existing store, to save the disk space of a further copy. Without one, the clone gets
    /// every chunk from the remote and is also checked with `verify`.
    pub store: Option<&'a Path>,
}

impl FinalClone<'_> {
    fn fetch_state(&self) -> Result<(Product, FinalState)> {
        #[derive(Deserialize)]
        struct Log {
            commits: Vec<LogEntry>,
        }
        let clone = self.product.create_clone(self.database_url, &self.directory, self.store)?;
        let status = clone.query_json(&["status"], BULK_TIMEOUT)?;
        let log: Log = clone.query_json(&["log"], BULK_TIMEOUT)?;
        Ok((clone, FinalState { status, log: log.commits }))
    }
}

pub fn check_run(
    run: &RunRecords,
    final_clone: &FinalClone,
    clock_tolerance: u64,
) -> Result<Verdict> {
    check_interrupt()?;
    let mut verdict = Verdict::default();
    for host in &run.hosts {
        verdict.add_result(Promise::Liveness, host.error.as_ref());
        verdict.add_result(Promise::CorrectReplay, host.replay_error.as_ref());
    }
    verdict.add_result(Promise::Liveness, run.simulation_error.as_ref());
    let workload = &run.hosts[0].workload;
    let (dataset, agent_count) = (workload.create_dataset(), workload.get_agent_count());
    match final_clone.fetch_state() {
        Ok((clone, state)) => {
            let history = History::new(&run.records, &state.log, agent_count, clock_tolerance);
            check_history(&history, &state, workload, &mut verdict);
            check_final_rows(&history, &dataset, &clone, &mut verdict)?;
            if final_clone.store.is_none() {
                verdict.add_result(Promise::FinalRows, clone.execute_command(&["verify"]).err());
            }
        }
        // Only the log settles interrupted commits, so reads cannot be judged without it.
        Err(error) => {
            verdict.add_result(Promise::Liveness, Some(error));
            let history = History::new(&run.records, &[], agent_count, clock_tolerance);
            commands::check_outcomes(&history, &mut verdict);
        }
    }
    check_interrupt()?;
    Ok(verdict)
}

fn check_history(
    history: &History,
    state: &FinalState,
    workload: &Workload,
    verdict: &mut Verdict,
) {
    commands::check_outcomes(history, verdict);
    commands::check_cache_misses(history, workload, verdict);
    commands::check_log(history, state, verdict);
    let clone_count = history.agents.len() - workload.simulated_clone_count as usize;
    commands::check_final_statuses(history, state, clone_count, verdict);
    let cells = ContestedCells::new(history);
    cells.check_reports(history, verdict);
    reads::check_reads(history, &cells, count_window_events(&workload.create_dataset()), verdict);
}

fn replay_history<'a>(history: &History, dataset: &'a Dataset) -> Result<Replay<'a>> {
    let commits = history.iter_commits().filter(|commit| commit.is_applied());
    let edits: Vec<_> = commits.map(|commit| (commit.record.schema_version, commit.edit)).collect();
    Replay::run(dataset, &edits)
}

fn check_final_rows(
    history: &History,
    dataset: &Dataset,
    clone: &Product,
    verdict: &mut Verdict,
) -> Result<()> {
    let replay = replay_history(history, dataset)?;
    for table in Table::ALL {
        let result = replay.compare_table(table, &|visit| export_table(clone, table, visit));
        verdict.add_result(Promise::FinalRows, result.err());
    }
    Ok(())
}

/// Fails unless the rekeyed events of `clone` are exactly those of `dataset`.
pub fn check_generated_events(clone: &Product, dataset: &Dataset) -> Result<()> {
    let table = Table::Events;
    Replay::run(dataset, &[])?.compare_table(table, &|visit| export_table(clone, table, visit))
}

/// Fails unless `clone` has exactly the rows that `edits` give, each at its schema version.
pub fn check_edits(clone: &Product, dataset: &Dataset, edits: &[(u32, &Edit)]) -> Result<()> {
    let replay = Replay::run(dataset, edits)?;
    let compare = |table| replay.compare_table(table, &|visit| export_table(clone, table, visit));
    Table::ALL.into_iter().try_for_each(compare)
}

/// Streams the rows of `table` from `export`, without the header and the content key.
fn export_table(clone: &Product, table: Table, visit: &mut dyn FnMut(&Row)) -> Result<()> {
    let mut command = clone.create_command(&["export", table.get_name(), "--format", "csv"]);
    let mut process = Process::spawn(command.stdout(Stdio::piped()))?;
    let stdout = process.child.stdout.take().context("`export` has no stdout")?;
    let mut is_header = true;
    read_csv(BufReader::with_capacity(1 << 20, stdout), |row| {
        if table.has_content_key() {
            row.remove_first_cell();
        }
        if !std::mem::take(&mut is_header) {
            visit(row);
        }
    })?;
    let status = process.wait_for_exit()?;
    ensure!(status.success(), "exporting {} ended with {status}", table.get_name());
    Ok(())
}
