//! Moves the rows of local tables between schema versions.
//!
//! The branches of one schema share their local tables. A branch that reaches a schema which
//! another branch already has therefore adds its changes to those tables instead of replacing them.

use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::{BULK_ROW_COUNT, Branch, History, HistoryError, merge_rows};
use anabranch_migrate::{MigrateError, MigrationRun, Plan};
use anabranch_table::{
    DuplicateRule, Row, RowChange, Schema, SchemaVersion, Snapshot, TableSchema, diff_rows,
};
use anabranch_tree::NodeStore;
use itertools::Itertools;

use crate::storage::{LocalTables, Workspace};
use crate::{Error, Result};

/// Applies `plan` to the local tables of `workspace`, which is still at the previous version.
pub(super) fn migrate_local_tables(
    workspace: &mut Workspace,
    plan: &Plan,
    run: &MigrationRun,
) -> Result<()> {
    let history = workspace.get_history().clone();
    let migrate = |tables: &_| Ok(plan.migrate_local_tables(history.get_context(), run, tables)?);
    move_local_tables(workspace, plan.previous_schema(), plan.schema(), &migrate)
}

/// Like [`migrate_local_tables`], from the version of `input` up to that of `published`, whose synced
/// rows are copied. The migrations are computed only if a local step of one of them reads synced rows.
pub(super) fn adopt_local_tables(
    workspace: &mut Workspace,
    mut input: Snapshot,
    published: &Branch,
) -> Result<()> {
    let history = workspace.get_history().clone();
    let versions = (input.schema.version.0 + 1..=published.get_version().0).map(SchemaVersion);
    let plans: Vec<_> = versions.clone().map(|it| history.get_plan(published, it)).try_collect()?;
    for (index, version) in versions.enumerate() {
        let (previous, schema) = (input.schema.clone(), history.get_schema(published, version)?);
        if plans[index..].iter().any(|plan| plan.has_local_steps_on_synced_rows()) {
            let plan = &plans[index];
            let run = plan.run_for_local_tables(history.get_context(), &input)?;
            migrate_local_tables(workspace, plan, &run)?;
            input = run.get_output(plan);
            continue;
        }
        let migrate = |tables: &_| apply_local_steps(&history, &plans[index], None, tables);
        move_local_tables(workspace, &previous, &schema, &migrate)?;
        input = Snapshot::new(schema);
    }
    Ok(())
}

/// Returns `tables` after `plan`. `run` is needed only if a local step reads synced rows.
fn apply_local_steps(
    history: &History,
    plan: &Plan,
    run: Option<&MigrationRun>,
    tables: &LocalTables,
) -> Result<LocalTables> {
    if plan.has_local_steps() {
        return Ok(plan.migrate_local_tables(history.get_context(), run, tables)?);
    }
    let mut copied = Snapshot::new(plan.schema().clone());
    for (&id, trees) in tables.iter().filter(|(id, _)| plan.schema().get_table(**id).is_some()) {
        copied.replace_rows(history.get_context(), id, trees.rows.compact(history.get_nodes())?)?;
    }
    Ok(copied.tables)
}

/// Returns the run that the local steps of `plan` read, if any. Its input is the previous version of
/// `branch`, which `fetch_version` downloads unless it is held. A retired version counts as empty.
fn compute_local_input(
    history: &History,
    branch: &Branch,
    plan: &Plan,
    fetch_version: &dyn Fn(SchemaVersion) -> Result<Branch>,
) -> Result<Option<MigrationRun>> {
    if !plan.has_local_steps_on_synced_rows() {
        return Ok(None);
    }
    let empty = Snapshot::new(plan.previous_schema().clone());
    let version = empty.schema.version;
    let input = match history.get_head_at(branch, version) {
        _ if version.0 == 0 => empty,
        Err(HistoryError::VersionNotHeld(_)) => match fetch_version(version) {
            Err(error) if error.get_code() == ErrorCode::SchemaVersion => empty,
            fetched => history.get_head(&fetched?)?,
        },
        Err(error) if error.get_code() == ErrorCode::SchemaVersion => empty,
        held => held?,
    };
    Ok(Some(plan.run_for_local_tables(history.get_context(), &input)?))
}

/// Returns the local tables of a new clone of `branch`, after the local steps of all its migrations.
pub(crate) fn create_local_tables(
    history: &History,
    branch: &Branch,
    fetch_version: &dyn Fn(SchemaVersion) -> Result<Branch>,
) -> Result<LocalTables> {
    let mut first_version = branch.get_version().0 + 1;
    while has_local_table(&*history.get_schema(branch, SchemaVersion(first_version - 1))?) {
        first_version -= 1;
    }
    let mut tables = LocalTables::new();
    for version in (first_version..=branch.get_version().0).map(SchemaVersion) {
        let plan = history.get_plan(branch, version)?;
        // Nobody can correct the rows of a clone that does not exist, so they must not prevent it.
        let is_rejected = |result: &Result<_>| {
            matches!(result, Err(Error::Migrate(MigrateError::RowsRejected { .. })))
        };
        let mut result = compute_local_input(history, branch, &plan, fetch_version)
            .and_then(|run| apply_local_steps(history, &plan, run.as_ref(), &tables));
        if is_rejected(&result) {
            result = apply_local_steps(history, &plan, None, &tables);
        }
        tables = if is_rejected(&result) { LocalTables::new() } else { result? };
    }
    Ok(tables)
}

pub(super) fn has_local_table(schema: &Schema) -> bool {
    schema.tables.values().any(|table| table.is_local)
}

/// Like [`adopt_local_tables`], from `version`, but each migration reads the rows of `published`.
pub(super) fn adopt_local_tables_from_branch(
    workspace: &mut Workspace,
    version: SchemaVersion,
    published: &Branch,
    fetch_version: &dyn Fn(SchemaVersion) -> Result<Branch>,
) -> Result<()> {
    let history = workspace.get_history().clone();
    for version in (version.0 + 1..=published.get_version().0).map(SchemaVersion) {
        let plan = history.get_plan(published, version)?;
        let run = compute_local_input(&history, published, &plan, fetch_version)?;
        let migrate = |tables: &_| apply_local_steps(&history, &plan, run.as_ref(), tables);
        move_local_tables(workspace, plan.previous_schema(), plan.schema(), &migrate)?;
    }
    Ok(())
}

/// Adds the result of `migrate` on the local tables of `previous` to those of `schema`.
fn move_local_tables(
    workspace: &mut Workspace,
    previous: &Schema,
    schema: &Arc<Schema>,
    migrate: &dyn Fn(&LocalTables) -> Result<LocalTables>,
) -> Result<()> {
    let (nodes, schemas) =
        (workspace.stores.get_nodes().clone(), [previous.chain_hash, schema.chain_hash]);
    let working_set = workspace.edit_working_set();
    let input = working_set.local_tables.get(&schemas[0]).cloned().unwrap_or_default();
    let migrated = migrate(&input)?;
    let existing = working_set.local_tables.get(&schemas[1]).cloned();
    let copied = working_set.local_bases.remove(&[schemas[1], schemas[0]]);
    if previous.tables.values().any(|table| table.is_local) {
        working_set.local_bases.insert([schemas[0]; 2], input);
    }
    let merged = match (working_set.local_bases.remove(&schemas), existing) {
        (None, None) if copied.is_none() => migrated.clone(),
        (base, existing) => {
            // Without a base, the older tables have started after the newer ones were made.
            let base = base.map_or_else(|| migrate(&copied.unwrap_or_default()), Ok)?;
            let sides = [base, migrated.clone(), existing.unwrap_or_default()];
            merge_tables(&nodes, schema, sides)?
        }
    };
    record_base(workspace, previous, schema, migrated);
    workspace.set_local_tables(schemas[1], merged);
    Ok(())
}

/// An empty `base` differs from a missing one, unless the schema has no local table.
fn record_base(workspace: &mut Workspace, previous: &Schema, schema: &Schema, base: LocalTables) {
    if schema.tables.values().any(|table| table.is_local) {
        workspace
            .edit_working_set()
            .local_bases
            .insert([previous.chain_hash, schema.chain_hash], base);
    }
}

/// Applies the difference from `base` to `changed` to `existing`.
pub(super) fn merge_tables(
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
        for batch in &diff_rows(nodes, table, &before, &after).chunks(BULK_ROW_COUNT) {
            let mut changes = Vec::new();
            for change in batch {
                let RowChange { key, before, after } = change?;
                let create_row_error = |reason: &str| {
                    create_error(format!(
                        "row {} of {} {reason}",
                        table.format_key(&key),
                        table.name
                    ))
                };
                let current = existing.get_row(nodes, table.id, &key)?;
                let sides = [after.as_ref(), current.as_ref()];
                let row = merge_rows(table, before.as_ref(), sides)
                    .filter(|_| !has_indistinct_writes(table, before.as_ref(), sides))
                    .ok_or_else(|| create_row_error("has changed since"))?;
                if let Some(Err(error)) = row.as_ref().map(|row| table.validate_row(row)) {
                    return Err(create_row_error(&format!("is invalid after the merge: {error}")));
                }
                if row != current {
                    changes.push(RowChange { key, before: current, after: row });
                }
            }
            merged.apply_changes(nodes, &[(table.id, changes)])?;
        }
    }
    match crate::sql::find_first_violation(nodes, &existing, &merged)? {
        Some(violation) => Err(create_error(violation.to_string())),
        None => Ok(merged.tables),
    }
}

/// Returns whether equal writes of both `sides` may have to count twice. Local writes record no
/// reads, so two increments look like one assignment, and two rows under KEEP like one insert.
fn has_indistinct_writes(
    table: &TableSchema,
    base: Option<&Row>,
    sides: [Option<&Row>; 2],
) -> bool {
    let [Some(left), Some(right)] = sides else { return false };
    let Some(base) = base else {
        return table
            .content_key
            .as_ref()
            .is_some_and(|key| key.on_duplicate == DuplicateRule::Keep);
    };
    let mut columns = table.columns.iter().enumerate();
    columns.any(|(index, column)| {
        column.merge_rule.is_none() && left[index] == right[index] && left[index] != base[index]
    })
}

/// Prepares the return of `workspace` from the version of `plan`. The tables that the migration
/// changed get back their older rows. The writes to all others are merged into the older version,
/// unless one of them conflicts there. Returns whether any writes remain only at the newer version.
pub(super) fn restore_local_tables(workspace: &mut Workspace, plan: &Plan) -> Result<bool> {
    let schemas = [plan.previous_schema().chain_hash, plan.schema().chain_hash];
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
    record_base(workspace, plan.previous_schema(), plan.schema(), base);
    workspace.set_local_tables(schemas[0], merged);
    Ok(!migrated.is_empty())
}
