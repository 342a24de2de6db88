//! Derives the local tables of an older version that the clone has never had from those of the next.
//!
//! No migration runs backwards. A table that a migration wrote therefore gets the rows that a new clone
//! of the older version has, plus the clone's own writes. If those cannot be converted, the switch fails.

use anabranch_base::ErrorCode;
use anabranch_history::BULK_ROW_COUNT;
use anabranch_migrate::{MigrateError, Plan};
use anabranch_table::{Row, RowChange, Snapshot, TableSchema};
use anabranch_tree::NodeStore;
use itertools::Itertools;

use super::local_tables::{BranchVersions, apply_local_steps};
use crate::storage::LocalTables;
use crate::{Error, Result};

/// Returns the local tables before `plan`, a migration of `versions`, given `tables` after it.
pub(super) fn derive_older_tables(
    versions: &BranchVersions,
    plan: &Plan,
    tables: LocalTables,
) -> Result<LocalTables> {
    let nodes = versions.history.get_nodes();
    let current = Snapshot { schema: plan.schema().clone(), tables };
    let local_tables = || plan.previous_schema().tables.values().filter(|table| table.is_local);
    let empty = Snapshot::new(plan.previous_schema().clone());
    let (mut older, mut initial) = (empty.clone(), Snapshot::new(plan.schema().clone()));
    if local_tables().any(|table| !plan.keeps_cells(table.id)) {
        for snapshot in [&mut older, &mut initial] {
            snapshot.tables = versions.create_local_tables(snapshot.schema.version)?.tables;
            snapshot.tables.retain(|&table, _| !plan.keeps_cells(table));
        }
    }
    let mut converts_writes = false;
    for table in local_tables() {
        let (mut is_written, mut has_rows) = (false, false);
        for successor in plan.list_successor_tables(table.id) {
            is_written |= !current.has_equal_rows(nodes, successor, &initial)?;
            has_rows |= !current.get_rows_tree(successor).is_empty();
        }
        if !is_written {
            continue;
        } else if plan.keeps_cells(table.id) || plan.keeps_surviving_cells(table.id) {
            converts_writes |= !plan.keeps_cells(table.id);
            copy_writes(nodes, table, [&initial, &current], &mut older)?;
        } else if has_rows {
            let cause = format!("its migration rewrites the table {}", table.name);
            return Err(create_refusal(&older, &cause));
        } else {
            older.tables.remove(&table.id);
        }
    }
    if let Some(violation) = crate::sql::find_first_violation(nodes, &empty, &older)? {
        return Err(create_refusal(&older, &violation.to_string()));
    }
    // These rows are the merge base when a branch of the older version migrates, so they must pass.
    if converts_writes {
        let input = versions.compute_input(plan)?;
        match apply_local_steps(versions.history, plan, &input, &older.tables) {
            Err(Error::Migrate(MigrateError::RowsRejected { failures, .. })) => {
                let cause = failures.first().map_or("", |failure| &failure.message);
                return Err(create_refusal(&older, cause));
            }
            result => drop(result?),
        }
    }
    Ok(older.tables)
}

/// Applies the difference from `initial` to `current` to the table `old` of `older`, without the added
/// columns. The rows that only the migration inserted stay absent.
fn copy_writes(
    nodes: &NodeStore,
    old: &TableSchema,
    [initial, current]: [&Snapshot; 2],
    older: &mut Snapshot,
) -> Result<()> {
    let new = current.schema.require_table(old.id)?;
    let columns = old.columns.iter().map(|column| column.id).collect_vec();
    let project_row =
        |row: Row| -> Row { new.get_column_indexes(&columns).map(|it| row[it].clone()).collect() };
    let [before, after] = [initial, current].map(|side| side.get_rows_tree(old.id));
    for batch in &anabranch_table::diff_rows(nodes, new, &before, &after).chunks(BULK_ROW_COUNT) {
        let mut changes = Vec::new();
        for change in batch {
            let RowChange { key, before, after } = change?;
            let (existing, after) = (older.get_row(nodes, old.id, &key)?, after.map(project_row));
            if before.is_some() && existing.is_none() || existing == after {
                continue;
            }
            if let Some(Err(error)) = after.as_ref().map(|row| old.validate_row(row)) {
                let cause = format!("row {} of {}: {error}", old.format_key(&key), old.name);
                return Err(create_refusal(older, &cause));
            }
            changes.push(RowChange { key, before: existing, after });
        }
        older.apply_changes(nodes, &[(old.id, changes)])?;
    }
    Ok(())
}

fn create_refusal(older: &Snapshot, cause: &str) -> Error {
    let version = older.schema.version.0;
    Error::refuse_with_hint(
        ErrorCode::SchemaVersion,
        format!(
            "the local rows of schema version {} cannot be converted to version {version}: {cause}",
            version + 1
        ),
        "use another clone for that branch (`anabranch clone URL DIRECTORY --branch NAME`), or export \
         and delete the rows of that local table, and repeat the command",
    )
}
