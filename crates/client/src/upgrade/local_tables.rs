//! Carries the rows of local tables between schema versions.
//!
//! The branches of one schema share their local tables. A branch that reaches a schema which
//! another branch already has therefore adds its changes to those tables instead of replacing them.

use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_migrate::{MigrationRun, Plan};
use anabranch_table::{ChainHash, Schema, Snapshot};
use anabranch_tree::NodeStore;

use super::local_deltas::{apply_deltas, compute_row_deltas};
use crate::storage::{LocalTables, Workspace};
use crate::{Error, Result};

/// Applies `plan` to the local tables of `workspace`, which is still at the previous version.
pub(super) fn migrate_local_tables(
    workspace: &mut Workspace,
    plan: &Plan,
    run: &MigrationRun,
) -> Result<()> {
    let history = workspace.get_history().clone();
    let migrate = |tables: &_| plan.migrate_local_tables(history.get_context(), run, tables);
    let migrated = migrate(&workspace.get_local_tables())?;
    let schemas = get_chain_hashes(plan);
    let working_set = workspace.edit_working_set();
    let existing = working_set.local_tables.get(&schemas[1]).cloned();
    let merged = match (working_set.local_bases.remove(&schemas), existing) {
        (None, None) => migrated.clone(),
        (base, existing) => {
            // Without a base, the older tables have started empty since the newer ones were made.
            let base = base.map_or_else(|| migrate(&LocalTables::new()), Ok)?;
            let sides = [base, migrated.clone(), existing.unwrap_or_default()];
            merge_tables(history.get_nodes(), plan.schema(), sides)?
        }
    };
    record_base(workspace, plan, migrated);
    workspace.set_local_tables(schemas[1], merged);
    Ok(())
}

fn get_chain_hashes(plan: &Plan) -> [ChainHash; 2] {
    [plan.previous_schema().chain_hash, plan.schema().chain_hash]
}

/// An empty `base` differs from a missing one, unless the schema has no local table.
fn record_base(workspace: &mut Workspace, plan: &Plan, base: LocalTables) {
    if plan.schema().tables.values().any(|table| table.is_local) {
        workspace.edit_working_set().local_bases.insert(get_chain_hashes(plan), base);
    }
}

/// Applies the difference from `base` to `changed` to `existing`.
fn merge_tables(
    nodes: &NodeStore,
    schema: &Arc<Schema>,
    sides: [LocalTables; 3],
) -> Result<LocalTables> {
    let [base, changed, existing] = sides.map(|tables| Snapshot { schema: schema.clone(), tables });
    let create_error = |cause: String| {
        Error::refuse_with_hint(
            ErrorCode::Conflict,
            format!("the local tables conflict with those of version {}: {cause}", schema.version),
            "undo that change here or on a branch of that version, and repeat the command",
        )
    };
    let mut merged = existing.clone();
    for table in schema.tables.values().filter(|table| table.is_local) {
        let [before, after] = [&base, &changed].map(|side| side.get_rows_tree(table.id));
        let deltas = compute_row_deltas(nodes, table, &before, &after);
        match apply_deltas(nodes, &mut merged, table, deltas) {
            Err(error) if error.get_code() == ErrorCode::Conflict => {
                return Err(create_error(error.to_string()));
            }
            result => result?,
        }
    }
    match crate::sql::find_first_violation(nodes, &existing, &merged)? {
        Some(violation) => Err(create_error(violation.to_string())),
        None => Ok(merged.tables),
    }
}

/// Prepares the return of `workspace` from the version of `plan`. The tables that the migration
/// changed get back their older rows. The writes to all others are merged into the older version,
/// unless one of them conflicts there. Returns whether any writes remain only at the newer version.
pub(super) fn restore_local_tables(workspace: &mut Workspace, plan: &Plan) -> Result<bool> {
    let schemas = get_chain_hashes(plan);
    let partition_tables = |tables: LocalTables| -> (LocalTables, LocalTables) {
        tables.into_iter().partition(|(id, _)| plan.changes_table(*id))
    };
    let working_set = workspace.get_working_set();
    let older = working_set.local_tables.get(&schemas[0]).cloned().unwrap_or_default();
    let (mut base, unmigrated_base) =
        partition_tables(working_set.local_bases.get(&schemas).cloned().unwrap_or_default());
    let (migrated, unmigrated) =
        partition_tables(working_set.local_tables.get(&schemas[1]).cloned().unwrap_or_default());
    let sides = [unmigrated_base, unmigrated.clone(), older];
    let merged = match merge_tables(workspace.stores.get_nodes(), plan.previous_schema(), sides) {
        Err(error) if error.get_code() == ErrorCode::Conflict => return Ok(true),
        result => result?,
    };
    base.extend(unmigrated);
    record_base(workspace, plan, base);
    workspace.set_local_tables(schemas[0], merged);
    Ok(!migrated.is_empty())
}
