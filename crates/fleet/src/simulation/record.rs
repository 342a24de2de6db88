//! The records of simulated clones. They omit the SQL, which the checker generates again, so that
//! millions of them can be copied between machines.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::dataset::Dataset;
use crate::driver::host::COMPLETION_SEQUENCE;
use crate::files::list_files;
use crate::record::{Operation, Outcome, Record, SyncCause};
use crate::workload::Workload;
use crate::workload::edit::{Edit, EditBuilder};

const EXTENSION: &str = "simulation";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SyncStatus {
    Accepted,
    /// The remote is at another schema version.
    Refused,
    /// The remote was unavailable, and may have accepted the commits.
    Failed,
}

/// One sync. Times are offsets from the start of the run.
#[derive(Serialize, Deserialize)]
pub struct SimulatedSync {
    pub agent: u32,
    pub version: u32,
    /// The sequence number and the due time of the commit that directly preceded it, if any.
    pub commit: Option<(u32, u64)>,
    pub start: u64,
    pub end: u64,
    pub status: SyncStatus,
}

#[derive(Serialize, Deserialize)]
pub struct SimulationRecords {
    pub workload: Workload,
    pub start_time: u64,
    /// Why the simulation did not finish, if it did not.
    pub error: Option<String>,
    pub syncs: Vec<SimulatedSync>,
}

impl SimulationRecords {
    pub fn write(&self, directory: &Path, simulator_index: u32) -> Result<()> {
        let path = directory.join(format!("syncs-{simulator_index}.{EXTENSION}"));
        Ok(fs::write(path, postcard::to_vec(self)?)?)
    }

    /// Returns the records of all simulators together.
    pub fn read(directories: &[PathBuf]) -> Result<Self> {
        let read_file = |path: &PathBuf| -> Result<Self> {
            postcard::from_bytes(&fs::read(path)?)
                .with_context(|| format!("parsing {}", path.display()))
        };
        let paths = list_files(directories, EXTENSION)?;
        let (first_path, other_paths) =
            paths.split_first().context("the directories lack the output of `fleet simulate`")?;
        let mut records = read_file(first_path)?;
        let (count, expected) = (paths.len(), records.workload.simulator_count as usize);
        ensure!(count == expected, "found the output of {count} simulators, expected {expected}");
        for path in other_paths {
            let Self { workload, start_time, error, syncs } = read_file(path)?;
            let is_same_run = workload == records.workload && start_time == records.start_time;
            ensure!(is_same_run, "{} has another workload or start time", path.display());
            records.error = records.error.or(error);
            records.syncs.extend(syncs);
        }
        Ok(records)
    }

    /// Appends the records that command-line agents would have written.
    pub fn append_records(&self, records: &mut Vec<Record>) {
        let dataset = self.workload.create_dataset();
        for &SimulatedSync { agent, version, commit, start, end, status } in &self.syncs {
            let [start, end] = [start, end].map(|offset| self.start_time + offset);
            let mut append = |end, outcome, operation| {
                records.push(Record {
                    clone: agent,
                    schema_version: version,
                    start,
                    end,
                    outcome,
                    operation,
                });
            };
            let mut cause = SyncCause::Delivery;
            if let Some((sequence, offset)) = commit {
                let edit =
                    create_edit(&self.workload, &dataset, (agent, sequence), version, offset);
                append(start, Outcome::Success, Operation::Commit(edit));
                cause = SyncCause::Scheduled(self.start_time + offset);
            }
            let outcome = match status {
                SyncStatus::Accepted => Outcome::Success,
                SyncStatus::Refused => Outcome::from_error(4, "schema_version"),
                SyncStatus::Failed => Outcome::from_error(5, "unavailable"),
            };
            append(end, outcome, Operation::Sync { cause, output: None });
        }
    }
}

pub fn create_edit(
    workload: &Workload,
    dataset: &Dataset,
    (agent, sequence): (u32, u32),
    version: u32,
    offset: u64,
) -> Edit {
    let builder = EditBuilder::new(workload, dataset, (agent, sequence), version, offset);
    match sequence {
        COMPLETION_SEQUENCE => builder.build_host_completion(),
        _ => builder.build_ordinary(),
    }
}
