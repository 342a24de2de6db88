//! Moves the rows of local tables between schema versions.
//!
//! The branches of one schema share their local tables. A branch that reaches a schema which
//! another branch already has therefore adds its changes to those tables instead of replacing them.

use std::cell::Cell;
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::{BULK_ROW_COUNT, Branch, History, HistoryError, merge_rows};
use anabranch_migrate::{LocalOutput, MigrateError, MigrationRun, Plan, SyncedInput};
use anabranch_mirror::{MirrorStore, RunCache};
use anabranch_table::{
    DuplicateRule, Row, RowChange, Schema, SchemaVersion, Snapshot, TableSchema, diff_rows,
};
use anabranch_tree::NodeStore;
use itertools::Itertools;

use super::common_ancestor::compute_common_run;
use crate::storage::{LocalTables, Stores, Workspace};
use crate::{Error, Result, Warning};

/// Applies `plan` to the local tables of `workspace`, which is still at the previous version.
pub(super) fn migrate_local_tables(
    workspace: &mut Workspace,
    plan: &Plan,
    run: &MigrationRun,
) -> Result<()> {
    let history = workspace.get_history().clone();
    let migrate_with = |run: &MigrationRun, tables: &_| -> Result<LocalTables> {
        let input = SyncedInput::Run(run.clone());
        Ok(plan.migrate_local_tables(history.get_context(), &input, tables)?.tables)
    };
    let mut base = None;
    if plan.has_local_steps_on_synced_rows()
        && let Some(input) = find_earlier_input(workspace, plan)
    {
        base = match (migrate_with(run, &input), compute_common_run(workspace, plan, run)?) {
            (Err(Error::Migrate(MigrateError::RowsRejected { .. })), _) => None,
            (own, None) => keep_edited_rows(workspace, plan, own?).map(|()| None)?,
            (own, Some(common_run)) => {
                let own = own?;
                let common = match migrate_with(&common_run, &input) {
                    Err(Error::Migrate(MigrateError::RowsRejected { .. })) => own.clone(),
                    common => common?,
                };
                Some(omit_derived_conflicts(workspace, plan, common, own)?)
            }
        };
    }
    let migrate = |tables: &_| migrate_with(run, tables);
    move_local_tables(workspace, plan.previous_schema(), plan.schema(), &migrate, base)
}

/// Returns the local tables before `plan` that those after it already account for, if they are known.
fn find_earlier_input(workspace: &Workspace, plan: &Plan) -> Option<LocalTables> {
    let (old, new) = (plan.previous_schema().chain_hash, plan.schema().chain_hash);
    let bases = &workspace.get_working_set().local_bases;
    let is_recorded = bases.contains_key(&[old, new]);
    match bases.get(&if is_recorded { [old, old] } else { [new, old] }) {
        Some(tables) => Some(tables.clone()),
        None if is_recorded && has_local_table(plan.previous_schema()) => None,
        None => (is_recorded || workspace.get_working_set().local_tables.contains_key(&new))
            .then(LocalTables::new),
    }
}

/// Prepares the replacement of an aborted attempt's result by `own`, which `plan` derives from the same
/// local tables. Where that would conflict with a later edit, the base takes the new row, so the edit stays.
fn keep_edited_rows(workspace: &mut Workspace, plan: &Plan, own: LocalTables) -> Result<()> {
    let (schema, working_set) = (plan.schema(), workspace.get_working_set());
    let schemas = [plan.previous_schema().chain_hash, schema.chain_hash];
    let Some(earlier) = working_set.local_bases.get(&schemas) else { return Ok(()) };
    let existing = working_set.local_tables.get(&schema.chain_hash).cloned().unwrap_or_default();
    let [earlier, own, existing] =
        [earlier.clone(), own, existing].map(|tables| Snapshot { schema: schema.clone(), tables });
    let (nodes, mut base) = (workspace.stores.get_nodes(), earlier.clone());
    for table in schema.tables.values().filter(|table| table.is_local) {
        for batch in &earlier.diff_table(nodes, table, &own).chunks(BULK_ROW_COUNT) {
            let mut changes = Vec::new();
            for change in batch {
                let change = change?;
                let (before, current) =
                    (change.before.as_ref(), existing.get_row(nodes, table.id, &change.key)?);
                let sides = [change.after.as_ref(), current.as_ref()];
                if merge_rows(table, before, sides).is_none()
                    || has_indistinct_writes(table, before, sides)
                {
                    changes.push(change);
                }
            }
            base.apply_changes(nodes, &[(table.id, changes)])?;
        }
    }
    workspace.edit_working_set().local_bases.insert(schemas, base.tables);
    Ok(())
}

/// Returns `common`, the tables that `plan` derives from the common ancestor, with the rows of `own`
/// wherever an earlier branch derived other rows too, or the row has been deleted since. The earlier result
/// or the delete then stands.
fn omit_derived_conflicts(
    workspace: &Workspace,
    plan: &Plan,
    common: LocalTables,
    own: LocalTables,
) -> Result<LocalTables> {
    let (nodes, schema, working_set) =
        (workspace.stores.get_nodes(), plan.schema(), workspace.get_working_set());
    let earlier = (working_set.local_bases)
        .get(&[plan.previous_schema().chain_hash, schema.chain_hash])
        .or(working_set.local_tables.get(&schema.chain_hash));
    let existing = working_set.local_tables.get(&schema.chain_hash).cloned().unwrap_or_default();
    let [common, own, earlier, existing] =
        [common, own, earlier.cloned().unwrap_or_default(), existing]
            .map(|tables| Snapshot { schema: schema.clone(), tables });
    let mut base = common.clone();
    for table in schema.tables.values().filter(|table| table.is_local) {
        for batch in &common.diff_table(nodes, table, &own).chunks(BULK_ROW_COUNT) {
            let mut changes = Vec::new();
            for change in batch {
                let change = change?;
                let is_deleted = change.before.is_some()
                    && existing.get_row(nodes, table.id, &change.key)?.is_none();
                if is_deleted || earlier.get_row(nodes, table.id, &change.key)? != change.before {
                    changes.push(change);
                }
            }
            base.apply_changes(nodes, &[(table.id, changes)])?;
        }
    }
    Ok(base.tables)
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
        let migrate = |tables: &_| {
            Ok(apply_local_steps(&history, &plans[index], &SyncedInput::Empty, tables)?.tables)
        };
        move_local_tables(workspace, &previous, &schema, &migrate, None)?;
        input = Snapshot::new(schema);
    }
    Ok(())
}

/// Like [`adopt_local_tables`], but each migration reads the head of `published`. Returns `false` if that lacks
/// values which a statement reads. The caller must then discard `workspace`.
pub(super) fn adopt_local_tables_from_later_version(
    workspace: &mut Workspace,
    published: &Branch,
) -> Result<bool> {
    let history = workspace.get_history().clone();
    let versions = (workspace.get_version().0 + 1..=published.get_version().0).map(SchemaVersion);
    let plans: Vec<_> = versions.map(|it| history.get_plan(published, it)).try_collect()?;
    let (rows, is_complete) = (history.get_head(published)?, Cell::new(true));
    for (index, plan) in plans.iter().enumerate() {
        if plan.has_inserts_after_local_reads(&plans[index + 1..]) {
            return Ok(false);
        }
        let input =
            SyncedInput::LaterVersion { plans: plans[index + 1..].to_vec(), rows: rows.clone() };
        let migrate = |tables: &_| {
            let output = apply_local_steps(&history, plan, &input, tables)?;
            is_complete.set(is_complete.get() && output.omissions.is_empty());
            Ok(output.tables)
        };
        move_local_tables(workspace, plan.previous_schema(), plan.schema(), &migrate, None)?;
    }
    Ok(is_complete.get())
}

/// Returns `tables` after `plan`.
pub(super) fn apply_local_steps(
    history: &History,
    plan: &Plan,
    input: &SyncedInput,
    tables: &LocalTables,
) -> Result<LocalOutput> {
    if plan.has_local_steps() {
        return Ok(plan.migrate_local_tables(history.get_context(), input, tables)?);
    }
    let mut copied = Snapshot::new(plan.schema().clone());
    for (&id, trees) in tables.iter().filter(|(id, _)| plan.schema().get_table(**id).is_some()) {
        copied.replace_rows(history.get_context(), id, trees.rows.compact(history.get_nodes())?)?;
    }
    Ok(LocalOutput { tables: copied.tables, ..LocalOutput::default() })
}

/// The synced rows of a branch at each of its versions.
pub(crate) struct BranchVersions<'a> {
    pub history: &'a History,
    pub branch: &'a Branch,
    /// Supplies the remote's run of a migration that is too large for a lazy clone.
    pub mirror_store: &'a MirrorStore,
    /// Downloads a version that `branch` does not hold.
    pub fetch_version: &'a dyn Fn(SchemaVersion) -> Result<Branch>,
}

impl BranchVersions<'_> {
    /// Returns the rows of `version`, or `None` if it is retired.
    fn find_rows(&self, version: SchemaVersion) -> Result<Option<Snapshot>> {
        let rows = match self.history.get_head_at(self.branch, version) {
            _ if version.0 == 0 => {
                Ok(Snapshot::new(self.history.get_schema(self.branch, version)?))
            }
            Err(HistoryError::VersionNotHeld(_)) => {
                (self.fetch_version)(version).and_then(|it| Ok(self.history.get_head(&it)?))
            }
            held => held.map_err(Error::from),
        };
        match rows {
            Err(error) if error.get_code() == ErrorCode::SchemaVersion => Ok(None),
            rows => rows.map(Some),
        }
    }

    /// Returns what the local steps of `plan` read: its previous version, or else the first live one.
    pub(super) fn compute_input(&self, plan: &Plan) -> Result<SyncedInput> {
        if !plan.has_local_steps_on_synced_rows() {
            return Ok(SyncedInput::Empty);
        }
        if let Some(rows) = self.find_rows(plan.previous_schema().version)? {
            match plan.run_for_local_tables(self.history.get_context(), &rows) {
                // An earlier release may have published a migration that fails now.
                Err(MigrateError::RowsRejected { .. }) => {}
                Err(error)
                    if error.get_code() == ErrorCode::Limit
                        && self.mirror_store.lazy_source.is_some() =>
                {
                    let cache = RunCache::new(self.mirror_store, plan);
                    let published = cache.get_or_compute_run(self.history, &rows, &[])?.run;
                    let run = plan.propagate(self.history.get_context(), &published, &rows)?;
                    return Ok(SyncedInput::Run(run));
                }
                run => return Ok(SyncedInput::Run(run?)),
            }
        }
        let (mut plans, mut version) = (Vec::new(), plan.schema().version);
        loop {
            if let Some(rows) = self.find_rows(version)? {
                return Ok(SyncedInput::LaterVersion { plans, rows });
            }
            version = SchemaVersion(version.0 + 1);
            plans.push(self.history.get_plan(self.branch, version)?);
        }
    }

    /// Returns the local tables of a new clone of `version`, after the local steps of all its migrations.
    pub fn create_local_tables(&self, version: SchemaVersion) -> Result<LocalOutput> {
        let Self { history, branch, .. } = *self;
        let mut first_version = version.0 + 1;
        while has_local_table(&*history.get_schema(branch, SchemaVersion(first_version - 1))?) {
            first_version -= 1;
        }
        let mut output = LocalOutput::default();
        for version in (first_version..=version.0).map(SchemaVersion) {
            let plan = history.get_plan(branch, version)?;
            let (input, tables) = (self.compute_input(&plan)?, &output.tables);
            let next = match plan.has_local_steps() {
                true => plan.initialize_local_tables(history.get_context(), &input, tables)?,
                false => apply_local_steps(history, &plan, &input, tables)?,
            };
            output.tables = next.tables;
            output.omissions.extend(next.omissions);
        }
        Ok(output)
    }
}

/// Returns the tables of `output`, and reports its omissions as warnings.
pub(crate) fn report_omissions(stores: &Stores, output: LocalOutput) -> LocalTables {
    for warning in output.omissions.into_iter().map(Warning::IncompleteLocalTables) {
        stores.mirror_store.warnings.iter().for_each(|callback| callback(&warning));
    }
    output.tables
}

pub(super) fn has_local_table(schema: &Schema) -> bool {
    schema.tables.values().any(|table| table.is_local)
}

/// Like [`adopt_local_tables`], from `version`, but each migration reads the rows of `published`.
pub(super) fn adopt_local_tables_from_branch(
    workspace: &mut Workspace,
    version: SchemaVersion,
    published: &BranchVersions,
) -> Result<()> {
    let (history, stores) = (published.history, workspace.stores.clone());
    for version in (version.0 + 1..=published.branch.get_version().0).map(SchemaVersion) {
        let plan = history.get_plan(published.branch, version)?;
        let input = published.compute_input(&plan)?;
        let migrate = |tables: &_| {
            Ok(report_omissions(&stores, apply_local_steps(history, &plan, &input, tables)?))
        };
        move_local_tables(workspace, plan.previous_schema(), plan.schema(), &migrate, None)?;
    }
    Ok(())
}

/// Adds the result of `migrate` on the local tables of `previous` to those of `schema`. With
/// `common_base`, only its difference from those tables counts.
fn move_local_tables(
    workspace: &mut Workspace,
    previous: &Schema,
    schema: &Arc<Schema>,
    migrate: &dyn Fn(&LocalTables) -> Result<LocalTables>,
    common_base: Option<LocalTables>,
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
    let merge = |base, existing| merge_tables(&nodes, schema, [base, migrated.clone(), existing]);
    let (merged, output) = match (working_set.local_bases.remove(&schemas), existing, common_base) {
        (None, None, _) if copied.is_none() => (migrated.clone(), migrated.clone()),
        (earlier, existing, Some(base)) => {
            let existing = existing.unwrap_or_default();
            let output = match merge(base.clone(), earlier.unwrap_or_else(|| base.clone())) {
                Err(error) if error.get_code() == ErrorCode::Conflict => migrated.clone(),
                output => output?,
            };
            (merge(base, existing)?, output)
        }
        (base, existing, None) => {
            // Without a base, the older tables have started after the newer ones were made.
            let base = base.map_or_else(|| migrate(&copied.unwrap_or_default()), Ok)?;
            (merge(base, existing.unwrap_or_default())?, migrated.clone())
        }
    };
    record_base(workspace, previous, schema, output);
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
    // Deletes can have emptied the migrated tables.
    let has_migrated_rows = !migrated.is_empty() || !base.is_empty();
    // The newer tables already account for the restored writes, so the next migration must not add them.
    if let Some(input) = workspace.edit_working_set().local_bases.get_mut(&[schemas[0]; 2]) {
        input.retain(|id, _| plan.changes_table(*id));
        input.extend(unmigrated.clone());
    }
    base.extend(unmigrated);
    record_base(workspace, plan.previous_schema(), plan.schema(), base);
    workspace.set_local_tables(schemas[0], merged);
    Ok(has_migrated_rows)
}
