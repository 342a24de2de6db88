//! The recorded history: what each clone was asked to do, when, and what it answered.
//!
//! Records are JSON Lines. Each is written when its command ends, so a failed run keeps them.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::files::list_files;
use crate::workload::edit::Edit;

/// How a command ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Success,
    /// A non-zero exit status with a JSON error object.
    Error {
        status: i32,
        code: String,
        message: String,
    },
    /// Killed by the driver as an injected fault, or by a power loss of its host.
    Killed,
    /// Killed by the driver after the command's timeout.
    TimedOut,
    /// A crash, or output that breaks the command line contract.
    Malformed(String),
}

impl Outcome {
    pub fn from_error(status: i32, code: &str) -> Self {
        Self::Error { status, code: code.to_owned(), message: String::new() }
    }

    pub fn is_success(&self) -> bool {
        *self == Self::Success
    }

    fn has_error(&self, expected_status: i32, expected_code: &str) -> bool {
        matches!(self, Self::Error { status, code, .. }
            if *status == expected_status && code == expected_code)
    }

    pub fn is_conflict(&self) -> bool {
        self.has_error(3, "conflict")
    }

    pub fn is_version_refusal(&self) -> bool {
        self.has_error(4, "schema_version")
    }

    /// Whether a fault may have stopped the command, before or after it took effect.
    pub fn is_indeterminate(&self) -> bool {
        matches!(self, Self::Killed | Self::TimedOut) || self.is_transient_error()
    }

    /// Whether a lazy clone could not fetch data.
    pub fn is_cache_miss(&self) -> bool {
        self.has_error(5, "not_cached")
    }

    pub fn is_transient_error(&self) -> bool {
        self.has_error(5, "unavailable")
            || self.is_cache_miss()
            || self.has_error(1, "disk_full")
            || self.has_error(6, "in_doubt")
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SyncOutput {
    pub acknowledged_commits: Vec<String>,
    pub pulled_commit_count: u64,
    pub resolved_conflict_count: u64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub outcome_ids: Vec<String>,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timing: Option<anabranch_base::Timing>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MigrateOutput {
    pub applied: Vec<u32>,
    pub resumed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub schema_version: u32,
    pub root_hash: String,
    pub dirty: bool,
    pub unpushed_commit_count: u64,
    pub conflict_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogEntry {
    pub id: String,
    pub message: String,
}

/// The result of the read query: which commits one snapshot holds, and counts that they imply.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observation {
    pub event_count: i64,
    pub comment_count: i64,
    pub commit_count: i64,
    pub contested_issue: u64,
    /// The rank in the contested cell of that issue, or 0 if the cell has its generated text.
    pub contested_rank: i64,
    /// The newest visible commit of each agent. Shorter than the agent count if rows are missing.
    pub sequences: Vec<u32>,
}

impl Observation {
    pub fn parse(text: &str) -> Option<Self> {
        let mut fields = text.split_ascii_whitespace();
        let mut parse_count = || fields.next()?.parse::<i64>().ok();
        let (event_count, comment_count) = (parse_count()?, parse_count()?);
        let commit_count = parse_count()?;
        let (contested_issue, contested_rank) = (parse_count()? as u64, parse_count()?);
        let parse_pair = |field: &str| {
            let (agent, sequence) = field.split_once(':')?;
            Some((agent.parse().ok()?, sequence.parse().ok()?))
        };
        let mut pairs = fields.map(parse_pair).collect::<Option<Vec<(u32, u32)>>>()?;
        pairs.sort_unstable();
        let sequences = pairs.into_iter().map(|(_, sequence)| sequence).collect();
        Some(Self {
            event_count,
            comment_count,
            commit_count,
            contested_issue,
            contested_rank,
            sequences,
        })
    }
}

/// Why a sync ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SyncCause {
    /// Due at this time, from which its latency counts.
    Scheduled(u64),
    /// Like `Scheduled`, for a time at which the clone was upgrading.
    DuringUpgrade(u64),
    /// To deliver work after an upgrade or at the end of the run.
    Delivery,
}

/// A command and its parsed output. Outputs are `None` unless the command succeeded.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Commit(Edit),
    Claim(Edit),
    Sync {
        cause: SyncCause,
        output: Option<SyncOutput>,
    },
    Migrate {
        is_rerun: bool,
        output: Option<MigrateOutput>,
    },
    /// `status` is of the same state. It is absent for a read that overlaps a migration, and in a
    /// measured run.
    Read {
        observation: Option<Observation>,
        status: Option<Status>,
    },
    /// `push --upgrade`, which advances the remote to the record's `schema_version`.
    Switch,
    /// `status` after every host has delivered its work and this clone has pulled it.
    FinalStatus(Status),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// The agent's index. Clones that never commit have indexes from the agent count upward.
    pub clone: u32,
    /// The clone's schema version when the command started.
    pub schema_version: u32,
    /// Invocation and completion times, in microseconds since the Unix epoch.
    pub start: u64,
    pub end: u64,
    pub outcome: Outcome,
    pub operation: Operation,
}

impl Record {
    /// Whether the command sends the clone's pending commits to the remote.
    pub fn is_push(&self) -> bool {
        matches!(self.operation, Operation::Sync { .. } | Operation::Claim(_))
    }

    pub fn has_resolved_conflict(&self) -> bool {
        self.get_resolved_conflict_count() > 0
    }

    /// Returns the number of conflicts that a sync reports as resolved, in its output or its error.
    pub fn get_resolved_conflict_count(&self) -> u64 {
        match (&self.operation, &self.outcome) {
            (Operation::Sync { output: Some(output), .. }, _) => output.resolved_conflict_count,
            (Operation::Sync { .. }, Outcome::Error { message, .. }) => {
                let report = message.rsplit_once("the policy resolved ");
                report.and_then(|(_, text)| text.split(' ').next()?.parse().ok()).unwrap_or(0)
            }
            _ => 0,
        }
    }
}

/// The extension of the files of completed commands.
const RECORD_EXTENSION: &str = "jsonl";
/// The extension of the files that hold the record of each command as if it were killed, written
/// before the command starts.
const INTENT_EXTENSION: &str = "intents";

/// Appends records to one file. Threads may share it, because each record is one write.
pub struct Recorder {
    records: File,
    intents: Option<File>,
}

impl Recorder {
    pub fn open(directory: &Path, name: &str, has_intents: bool) -> Result<Self> {
        let open = |extension| {
            let path = directory.join(name).with_extension(extension);
            let file = File::options().create(true).append(true).open(&path);
            file.with_context(|| format!("opening {}", path.display()))
        };
        let intents = has_intents.then(|| open(INTENT_EXTENSION)).transpose()?;
        Ok(Self { records: open(RECORD_EXTENSION)?, intents })
    }

    pub fn append_record(&self, record: &Record) -> Result<()> {
        append_line(&self.records, record)
    }

    pub fn append_intent(&self, create_record: impl FnOnce() -> Record) -> Result<()> {
        self.intents.as_ref().map_or(Ok(()), |file| append_line(file, &create_record()))
    }
}

fn append_line(mut file: &File, record: &Record) -> Result<()> {
    let mut line = serde_json::to_vec(record)?;
    line.push(b'\n');
    Ok(file.write_all(&line)?)
}

/// Reads every record in `directories`, ordered by invocation time.
pub fn read_records(directories: &[PathBuf]) -> Result<Vec<Record>> {
    read_lines(directories, RECORD_EXTENSION)
}

/// Reads every intent in `directories`, ordered by invocation time.
pub fn read_intents(directories: &[PathBuf]) -> Result<Vec<Record>> {
    read_lines(directories, INTENT_EXTENSION)
}

fn read_lines(directories: &[PathBuf], extension: &str) -> Result<Vec<Record>> {
    let mut records: Vec<Record> = Vec::new();
    for path in list_files(directories, extension)? {
        for (index, line) in BufReader::new(File::open(&path)?).lines().enumerate() {
            let record = serde_json::from_str(&line?);
            records.push(record.with_context(|| format!("{}:{}", path.display(), index + 1))?);
        }
    }
    records.sort_by_key(|record| record.start);
    Ok(records)
}
