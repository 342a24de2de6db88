//! The read-only tables and table-valued functions that describe a clone.
//!
//! They read the state that the statement's transaction sees, its own changes included, and never
//! take the clone's lock. Long results are computed row by row.

use std::sync::Arc;

use anabranch_sql::{Engine, ExternalTable, ReadLog, ReadSet, SqlError, UsedColumns};
use anabranch_table::ColumnType::{self, Boolean, Integer, Json, Text, Timestamp};
use anabranch_table::{Row, SchemaVersion, Snapshot, Value};
use itertools::Itertools;
use parking_lot::Mutex;
use serde_json::json;

use super::json::{JsonRow, convert_json};
use super::procedures::convert_to_text;
use crate::connections::ConnectionCache;
use crate::merging::list_conflicts;
use crate::remote::list_remotes;
use crate::revisions::{ReadView, list_branches};
use crate::status::{Status, build_status, get_status};
use crate::storage::Workspace;
use crate::upgrade::get_migration_status;
use crate::{Error, NamedRow, Result, RowDifference, revisions};

type Columns = &'static [(&'static str, ColumnType)];
type Rows = Box<dyn Iterator<Item = Result<Row>>>;

struct SystemTable {
    name: &'static str,
    columns: &'static [Columns],
    parameters: &'static [&'static str],
    read: fn(&ReadView, &[Option<String>]) -> Result<Rows>,
}

const STATUS_TABLE: &str = "anabranch_status";
/// The column of [`STATUS_TABLE`] that is computed only for statements that read it.
const ROOT_HASH_COLUMN_INDEX: usize = 4;
/// The index of `commit_count` in [`STATUS_TABLE`] and in `anabranch_branches`.
const STATUS_COUNT_COLUMN_INDEX: usize = 7;
const BRANCH_COUNT_COLUMN_INDEX: usize = 3;

const COMMIT_COLUMNS: Columns =
    &[("commit_id", Text), ("author", Text), ("time", Timestamp), ("message", Text)];

const DIFFERENCE_COLUMNS: Columns = &[
    ("schema_version", Integer),
    ("table_name", Text),
    ("key", Json),
    ("kind", Text),
    ("before", Json),
    ("after", Json),
];

#[rustfmt::skip]
const SYSTEM_TABLES: [SystemTable; 8] = [
    SystemTable {
        name: STATUS_TABLE,
        columns: &[&[
            ("name", Text), ("branch", Text), ("schema_version", Integer), ("schema_hash", Text),
            ("root_hash", Text), ("dirty", Boolean), ("changed_tables", Json),
            ("commit_count", Integer), ("unpushed_commit_count", Integer),
            ("conflict_count", Integer), ("remote_schema_version", Integer),
        ]],
        parameters: &[],
        read: read_status,
    },
    SystemTable {
        name: "anabranch_log",
        columns: &[&[
            ("id", Text), ("author", Text), ("time", Timestamp), ("message", Text),
            ("schema_version", Integer), ("parents", Json), ("pushed", Boolean),
            ("claim", Boolean), ("token_id", Integer),
        ]],
        parameters: &["revision"],
        read: read_log,
    },
    SystemTable {
        name: "anabranch_diff",
        columns: &[DIFFERENCE_COLUMNS],
        parameters: &["of_table", "from_revision", "to_revision"],
        read: read_diff,
    },
    SystemTable {
        name: "anabranch_history",
        columns: &[COMMIT_COLUMNS, DIFFERENCE_COLUMNS],
        parameters: &["of_table", "key1", "key2", "key3", "key4", "key5", "key6", "key7", "key8"],
        read: read_row_history,
    },
    SystemTable {
        name: "anabranch_conflicts",
        columns: &[&[
            ("schema_version", Integer), ("table_name", Text), ("key", Json), ("kind", Text),
            ("columns", Json), ("ours", Json), ("theirs", Json), ("message", Text),
        ]],
        parameters: &[],
        read: read_conflicts,
    },
    SystemTable {
        name: "anabranch_migrations",
        columns: &[&[
            ("version", Integer), ("name", Text), ("hash", Text), ("published", Boolean),
            ("sql", Text),
        ]],
        parameters: &[],
        read: read_migrations,
    },
    SystemTable {
        name: "anabranch_branches",
        columns: &[&[
            ("name", Text), ("current", Boolean), ("schema_version", Integer),
            ("commit_count", Integer), ("unpushed_commit_count", Integer),
        ]],
        parameters: &[],
        read: read_branches,
    },
    SystemTable {
        name: "anabranch_remotes",
        columns: &[&[("name", Text), ("url", Text)]],
        parameters: &[],
        read: read_remotes,
    },
];

/// Adds the system tables to `engine`. The caller keeps `workspace` at the start of the running
/// transaction. If `is_working_set`, a statement's snapshot is an edit of that workspace.
pub(super) fn register_system_tables(
    engine: &mut Engine,
    connections: &ConnectionCache,
    workspace: &Arc<Mutex<Arc<Workspace>>>,
    revision: Option<&Arc<Workspace>>,
) {
    for SystemTable { name, columns, parameters, read } in SYSTEM_TABLES {
        let (connections, workspace) = (connections.clone(), Arc::clone(workspace));
        let revision = revision.cloned();
        let start_scan = move |snapshot: &Snapshot, arguments: &[Value], used: UsedColumns| {
            let omits_root = name == STATUS_TABLE && !used.contains(ROOT_HASH_COLUMN_INDEX);
            let read = if omits_root { read_status_without_root } else { read };
            let arguments = arguments.iter().map(convert_to_text).collect_vec();
            let describes_head = matches!(
                (name, &arguments[..]),
                (STATUS_TABLE | "anabranch_history", _) | ("anabranch_log", [None])
            );
            let mut workspace = match &revision {
                Some(revision) if describes_head => Arc::clone(revision),
                _ => Arc::clone(&workspace.lock()),
            };
            let nodes = workspace.stores.get_nodes();
            if revision.is_none()
                && !snapshot.has_equal_tables(nodes, &workspace.get_snapshot()?)?
            {
                Arc::make_mut(&mut workspace).set_snapshot(snapshot, &ReadLog::default())?;
            }
            read(&ReadView { workspace, connections: connections.clone() }, &arguments)
        };
        let columns = columns.iter().copied().flatten();
        engine.register_table(ExternalTable {
            extended_columns: Vec::new(),
            name: name.to_owned(),
            columns: columns.map(|&(name, column_type)| (name.to_owned(), column_type)).collect(),
            parameters: parameters.iter().map(|&name| name.to_owned()).collect(),
            read: Arc::new(move |snapshot, arguments, used_columns| {
                let rows = start_scan(snapshot, arguments, used_columns).map_err(wrap_error)?;
                Ok(Box::new(rows.map(|row| row.map_err(wrap_error))))
            }),
            list_reads: match name {
                STATUS_TABLE => Some(list_status_reads),
                "anabranch_branches" => Some(list_branch_reads),
                "anabranch_log" => Some(list_log_reads),
                "anabranch_diff" => Some(list_diff_reads),
                "anabranch_history" => Some(list_history_reads),
                _ => None,
            },
        });
    }
}

/// Returns whether `used` has `before` or `after`, if [`DIFFERENCE_COLUMNS`] start at `first_index`.
fn uses_cells(used: UsedColumns, first_index: usize) -> bool {
    let end_index = first_index + DIFFERENCE_COLUMNS.len();
    (end_index - 2..end_index).any(|index| used.contains(index))
}

/// Returns a dependency on every write to a synced table.
fn list_synced_reads(rows: &Snapshot) -> ReadSet {
    let mut reads = ReadSet::default();
    let tables = rows.schema.tables.values().filter(|table| !table.is_local);
    tables.for_each(|table| reads.record_row_versions(table, &[]));
    reads
}

fn list_log_reads(rows: &Snapshot, _: &[Value], _: UsedColumns) -> ReadSet {
    let mut reads = list_synced_reads(rows);
    reads.has_read_log = true;
    reads
}

fn list_status_reads(rows: &Snapshot, arguments: &[Value], used: UsedColumns) -> ReadSet {
    if used.contains(STATUS_COUNT_COLUMN_INDEX) {
        list_log_reads(rows, arguments, used)
    } else if used.contains(ROOT_HASH_COLUMN_INDEX) {
        list_synced_reads(rows)
    } else {
        ReadSet::default()
    }
}

fn list_branch_reads(rows: &Snapshot, arguments: &[Value], used: UsedColumns) -> ReadSet {
    match used.contains(BRANCH_COUNT_COLUMN_INDEX) {
        true => list_log_reads(rows, arguments, used),
        false => ReadSet::default(),
    }
}

fn list_diff_reads(rows: &Snapshot, arguments: &[Value], used: UsedColumns) -> ReadSet {
    // Each commit moves `HEAD~1`, whichever tables it writes.
    let mut revisions = arguments[1..].iter().filter_map(convert_to_text);
    let mut reads = match revisions.any(|revision| revision.contains(['~', '^'])) {
        true => list_log_reads(rows, arguments, used),
        false => ReadSet::default(),
    };
    let tables = match convert_to_text(&arguments[0]) {
        Some(name) => Vec::from_iter(rows.schema.find_table(&name)),
        None => rows.schema.tables.values().filter(|table| !table.is_local).collect(),
    };
    for table in tables {
        match uses_cells(used, 0) {
            true => reads.record_whole_rows(table, &[]),
            false => reads.record_row_versions(table, &[]),
        }
    }
    reads
}

fn list_history_reads(rows: &Snapshot, arguments: &[Value], used: UsedColumns) -> ReadSet {
    let mut reads = ReadSet::default();
    if let [name, key @ ..] = &arguments.iter().map_while(convert_to_text).collect_vec()[..]
        && let Some(table) = rows.schema.find_table(name)
        && let Ok(key) = table.parse_key(key)
    {
        match uses_cells(used, COMMIT_COLUMNS.len()) {
            true => reads.record_whole_rows(table, &key),
            false => reads.record_row_versions(table, &key),
        }
    }
    reads
}

fn wrap_error(error: Error) -> SqlError {
    SqlError::External { code: error.get_code(), cause: Box::new(error) }
}

fn convert_count(count: u64) -> Value {
    Value::Integer(count.cast_signed())
}

fn convert_version(version: SchemaVersion) -> Value {
    Value::Integer(version.0.into())
}

fn convert_row(row: Option<&NamedRow>) -> Value {
    convert_json(json!(row.map(JsonRow)))
}

fn convert_difference(difference: &RowDifference) -> Row {
    vec![
        convert_version(difference.schema_version),
        difference.table.as_str().into(),
        convert_row(Some(&difference.key)),
        difference.get_kind().into(),
        convert_row(difference.before.as_ref()),
        convert_row(difference.after.as_ref()),
    ]
}

fn list_rows<T: 'static>(items: Vec<T>, convert: impl Fn(T) -> Row + 'static) -> Result<Rows> {
    Ok(Box::new(items.into_iter().map(convert).map(Ok)))
}

fn read_status(view: &ReadView, _: &[Option<String>]) -> Result<Rows> {
    let status = get_status(&view.workspace)?;
    convert_status(status.root_hash.to_string().into(), status)
}

fn read_status_without_root(view: &ReadView, _: &[Option<String>]) -> Result<Rows> {
    convert_status(Value::Null, build_status(&view.workspace, ())?)
}

fn convert_status<H: 'static>(root_hash: Value, status: Status<H>) -> Result<Rows> {
    list_rows(vec![status], move |status| {
        vec![
            status.name.into(),
            status.branch.into(),
            convert_version(status.schema_version),
            status.schema_hash.to_string().into(),
            root_hash.clone(),
            status.is_dirty.into(),
            convert_json(json!(status.changed_tables)),
            convert_count(status.commit_count),
            convert_count(status.unpushed_commit_count),
            convert_count(status.conflict_count as u64),
            status.remote_schema_version.map(convert_version).into(),
        ]
    })
}

fn read_log(view: &ReadView, arguments: &[Option<String>]) -> Result<Rows> {
    Ok(Box::new(revisions::read_log(view, arguments[0].as_deref())?.map_ok(|commit| {
        vec![
            commit.id.to_string().into(),
            commit.author.into(),
            Value::Timestamp(commit.time),
            commit.message.into(),
            convert_version(commit.schema_version),
            convert_json(commit.parents.iter().map(ToString::to_string).collect()),
            commit.is_pushed.into(),
            commit.is_claim.into(),
            commit.token_id.map(convert_count).into(),
        ]
    })))
}

fn read_diff(view: &ReadView, arguments: &[Option<String>]) -> Result<Rows> {
    let [table, from, to] = [0, 1, 2].map(|index| arguments[index].as_deref());
    let differences = revisions::read_diff(view, from, to, table)?;
    Ok(Box::new(differences.map_ok(|difference| convert_difference(&difference))))
}

fn read_row_history(view: &ReadView, arguments: &[Option<String>]) -> Result<Rows> {
    let arguments = arguments.iter().map_while(Option::as_deref).collect_vec();
    let [table, key @ ..] = &arguments[..] else {
        let message = "anabranch_history(table, key...) needs a table and a primary key";
        return Err(SqlError::Invalid(message.into()).into());
    };
    Ok(Box::new(revisions::read_row_history(view, None, table, key)?.map_ok(|revision| {
        let commit = revision.commit;
        let (id, time) = (commit.id.to_string(), Value::Timestamp(commit.time));
        let header = vec![id.into(), commit.author.into(), time, commit.message.into()];
        [header, convert_difference(&revision.difference)].concat()
    })))
}

fn read_conflicts(view: &ReadView, _: &[Option<String>]) -> Result<Rows> {
    list_rows(list_conflicts(&view.workspace)?, |conflict| {
        vec![
            convert_version(conflict.schema_version),
            conflict.table.into(),
            convert_row(Some(&conflict.key)),
            conflict.kind.as_str().into(),
            convert_json(json!(conflict.columns)),
            convert_row(conflict.ours.as_ref()),
            convert_row(conflict.theirs.as_ref()),
            conflict.message.into(),
        ]
    })
}

fn read_migrations(view: &ReadView, _: &[Option<String>]) -> Result<Rows> {
    let status = get_migration_status(&view.workspace)?;
    list_rows(status.applied, move |(file, chain_hash)| {
        vec![
            convert_version(file.version),
            file.name.into(),
            chain_hash.to_string().into(),
            (file.version <= status.published_version).into(),
            file.text.into(),
        ]
    })
}

fn read_branches(view: &ReadView, _: &[Option<String>]) -> Result<Rows> {
    list_rows(list_branches(&view.workspace)?, |branch| {
        vec![
            branch.name.into(),
            branch.is_current.into(),
            convert_version(branch.schema_version),
            convert_count(branch.commit_count),
            convert_count(branch.unpushed_commit_count),
        ]
    })
}

fn read_remotes(view: &ReadView, _: &[Option<String>]) -> Result<Rows> {
    list_rows(list_remotes(&view.workspace.state), |(name, url)| vec![name.into(), url.into()])
}
