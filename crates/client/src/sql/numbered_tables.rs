//! The files that name the tables for whose greatest key a query of the clone has asked, and the copies of those tables.
//!
//! Each is empty and is never removed, so a query creates it without the clone's lock. It is not synced, because
//! a power loss also ends the client that has the query's result.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::PathBuf;

use anabranch_migrate::Plan;
use anabranch_sql::{NumberedTables, SqlError};
use anabranch_store::{IoResultExt, OpenMode, open_with_owner};
use anabranch_table::{SchemaVersion, TableId};

use crate::Result;
use crate::storage::{CloneStorage, Workspace};

const MARKER_PREFIX: &str = "numbered-";

/// The markers of a clone, for a transaction that began at `version`.
pub(super) struct TableMarkers {
    pub storage: CloneStorage,
    pub version: SchemaVersion,
}

fn get_marker_path(storage: &CloneStorage, table: TableId) -> PathBuf {
    storage.get_state_file().path().with_file_name(format!("{MARKER_PREFIX}{}", table.0))
}

/// Returns whether the marker of `table` was absent and has been created.
fn create_marker(storage: &CloneStorage, table: TableId) -> Result<bool> {
    let (file_system, path) =
        (&*storage.get_options().file_system, get_marker_path(storage, table));
    let state_path = storage.get_state_file().path();
    match open_with_owner(file_system, &path, OpenMode::CreateNew, state_path) {
        // A process that may not write the clone cannot insert a row either.
        Err(error)
            if matches!(
                error.kind(),
                ErrorKind::AlreadyExists
                    | ErrorKind::PermissionDenied
                    | ErrorKind::ReadOnlyFilesystem
            ) || file_system.exists(&path).unwrap_or(false) =>
        {
            Ok(false)
        }
        result => Ok(result.map(|_| true).with_path("create", &path)?),
    }
}

impl NumberedTables for TableMarkers {
    fn contains_table(&self, table: TableId) -> bool {
        let path = get_marker_path(&self.storage, table);
        self.storage.get_options().file_system.exists(&path).unwrap_or(true)
    }

    fn record_table(&self, table: TableId) -> Result<bool, SqlError> {
        let record = || {
            let is_created = create_marker(&self.storage, table)?;
            if is_created {
                // The clone can have migrated since the transaction began.
                mark_copied_tables(&self.storage, &*self.storage.load_workspace()?, self.version)?;
            }
            Ok(is_created)
        };
        record().map_err(|error: crate::Error| SqlError::External {
            code: error.get_code(),
            cause: format!("a query for the greatest key of a table must be recorded: {error}")
                .into(),
        })
    }
}

/// Marks the tables that take over the keys of a marked one in the migrations of `workspace` after `version`.
pub(crate) fn mark_copied_tables(
    storage: &CloneStorage,
    workspace: &Workspace,
    version: SchemaVersion,
) -> Result<()> {
    let head = workspace.get_head();
    if head.get_version() <= version {
        return Ok(());
    }
    let directory = storage.get_state_file().path().with_file_name("");
    let names = storage.get_options().file_system.list_directory(&directory);
    let parse_name = |name: &String| name.strip_prefix(MARKER_PREFIX)?.parse().ok().map(TableId);
    let mut tables: BTreeSet<_> =
        names.with_path("list", &directory)?.iter().filter_map(parse_name).collect();
    if tables.is_empty() {
        return Ok(());
    }
    for next_version in (version.0 + 1..=head.get_version().0).map(SchemaVersion) {
        let plan = workspace.get_history().get_plan(head, next_version)?;
        for copy in Vec::from_iter(tables.iter().flat_map(|&table| list_copies(&plan, table))) {
            if tables.insert(copy) {
                create_marker(storage, copy)?;
            }
        }
    }
    Ok(())
}

/// Returns the tables that have the name of `source` after `plan`, or whose keys can come from its keys.
fn list_copies(plan: &Plan, source: TableId) -> BTreeSet<TableId> {
    let Some(old) = plan.previous_schema().get_table(source) else { return BTreeSet::new() };
    // A table without a primary key can carry the numbers to a later migration in any column.
    let is_number =
        |column| old.get_hidden_key_index().is_some() || old.primary_key.last() == Some(&column);
    let mut tables = BTreeSet::from([source]);
    plan.get_data_flow().add_dependent_tables(&mut tables);
    tables.retain(|&id| {
        let Some(table) = plan.schema().get_table(id) else { return false };
        let key = Vec::from_iter(table.primary_key.last().copied());
        let columns = plan.lineage_map().find_source_columns(id, &key, source);
        table.get_hidden_key_index().is_some()
            || columns.is_none_or(|columns| columns.into_iter().any(is_number))
    });
    tables.extend(plan.schema().find_table(&old.name).map(|table| table.id));
    tables
}
