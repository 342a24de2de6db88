//! The schema and the recorded history of the feature workload.
//!
//! Each commit inserts its name into `writes`, so a read lists its commits, and those determine
//! every other cell that it returns.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub const MIGRATIONS: [(&str, &str); 2] = [
    (
        "0001_create.sql",
        "CREATE TABLE writes (name TEXT PRIMARY KEY, is_increment BOOLEAN NOT NULL);
         CREATE TABLE rules (
           id INTEGER PRIMARY KEY, total INTEGER NOT NULL MERGE SUM, minimum INTEGER MERGE MIN,
           maximum INTEGER MERGE MAX, latest INTEGER MERGE LATEST);
         CREATE TABLE counters (id INTEGER PRIMARY KEY, counter INTEGER NOT NULL);
         CREATE TABLE labels (id INTEGER PRIMARY KEY, label TEXT);
         CREATE TABLE tickets (id INTEGER PRIMARY KEY, owner TEXT NOT NULL);
         CREATE TABLE imports (
           name TEXT, number INTEGER, payload TEXT NOT NULL, PRIMARY KEY (name, number));
         INSERT INTO rules (id, total) VALUES (1, 0);
         INSERT INTO counters VALUES (1, 0);
         INSERT INTO labels VALUES (1, NULL);",
    ),
    (
        "0002_rekey.sql",
        "ALTER TABLE writes REKEY id FROM (name);
         ALTER TABLE imports REKEY id FROM (name, number);",
    ),
];

/// Its single cell is a `Snapshot` in JSON.
pub const READ_QUERY: &str = "
    SELECT json_object(
      'names', json((SELECT json_group_array(name) FROM writes)),
      'label', (SELECT label FROM labels),
      'counter', (SELECT counter FROM counters),
      'tickets', json((SELECT json_group_object(owner, id) FROM tickets)),
      'imported_row_count', (SELECT count(*) FROM imports),
      'total', total, 'minimum', minimum, 'maximum', maximum, 'latest', latest) AS snapshot
    FROM rules";

/// Above 10,000 rows, a commit is pushed as trees.
pub const IMPORT_ROW_COUNT: u64 = 10_500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum WriteKind {
    /// Writes only cells with a MERGE rule, as every other kind also does.
    Plain,
    /// Increments a cell without a rule. A conflict is resolved by counting the increments.
    Increment,
    /// Sets a cell without a rule. A conflict is resolved by choosing a side.
    Label,
    Claim {
        ticket: u64,
    },
    Import,
}

/// One commit, or one attempt to claim.
#[derive(Clone, Debug, Serialize)]
pub struct Write {
    /// Also the commit message.
    pub name: String,
    pub kind: WriteKind,
    /// Added to `total`, and assigned to the other columns of `rules`.
    pub value: u64,
    /// The writes that its clone had.
    pub ancestors: BTreeSet<String>,
    /// Before this time, the write is not on the branch `main` of any clone.
    pub merge_time: u64,
    /// When the remote had certainly acknowledged it on `main`.
    pub acknowledgement_time: Option<u64>,
    /// Whether the clone was told that this claim failed, or lacked it after the next sync.
    pub is_discarded: bool,
}

impl Write {
    pub fn format_sql(&self) -> String {
        let Self { name, value, .. } = self;
        let first_statement = match self.kind {
            WriteKind::Plain | WriteKind::Import => String::new(),
            WriteKind::Increment => "UPDATE counters SET counter = counter + 1;".to_owned(),
            WriteKind::Label => format!("UPDATE labels SET label = '{name}';"),
            WriteKind::Claim { ticket } => {
                format!("INSERT OR IGNORE INTO tickets VALUES ({ticket}, '{name}');")
            }
        };
        format!(
            "{first_statement} INSERT INTO writes (name, is_increment) VALUES ('{name}', {}); \
             UPDATE rules SET total = total + {value}, minimum = {value}, maximum = {value}, \
             latest = {value}",
            self.kind == WriteKind::Increment
        )
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Snapshot {
    pub names: BTreeSet<String>,
    pub label: Option<String>,
    pub counter: u64,
    /// The ticket of each claim.
    pub tickets: BTreeMap<String, u64>,
    pub imported_row_count: u64,
    pub total: u64,
    pub minimum: Option<u64>,
    pub maximum: Option<u64>,
    pub latest: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Read {
    pub clone: String,
    /// The start of the clone's last successful pull of `main`, or 0.
    pub pull_time: u64,
    pub end: u64,
    /// The writes that the clone had committed, merged or read on this branch.
    pub required_names: BTreeSet<String>,
    /// The label that a resolution chose just before this read.
    pub resolved_label: Option<ResolvedLabel>,
    pub schema_version: u32,
    pub root_hash: String,
    pub snapshot: Snapshot,
}

#[derive(Clone, Debug, Serialize)]
pub struct ResolvedLabel {
    pub name: String,
    /// The schema version of the conflict, if `--theirs` resolved it.
    pub theirs_version: Option<u64>,
}

/// The fields are in the order in which `MERGE LATEST` compares commits.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LoggedCommit {
    /// RFC 3339 in UTC, with a fixed width.
    pub time: String,
    pub id: String,
    pub message: String,
    pub schema_version: u64,
}

#[derive(Default, Serialize)]
pub struct History {
    pub writes: Vec<Write>,
    pub reads: Vec<Read>,
    /// The log of a fresh clone after the run.
    pub log: Vec<LoggedCommit>,
}
