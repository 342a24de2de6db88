//! Runs the steps that write local tables. Each clone runs them once, on the synced rows that it has.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_table::{CanonicalTables, ColumnId, Snapshot, TableId, TableSchema, TableTrees};
use anabranch_tree::BulkContext;

use super::{Plan, apply_state, select_tables};
use crate::execute::StepExecutor;
use crate::run::StepState;
use crate::step::{Cell, Operation, Producer, Regroup, Rewrite, Step, Validation};
use crate::{Lineage, MigrateError, MigrationRun, Result};

/// The synced rows that the local steps of a migration read.
#[derive(Clone, Default)]
pub enum SyncedInput {
    /// Every synced table is empty.
    #[default]
    Empty,
    /// The rows as they were at each step of this run.
    Run(MigrationRun),
    /// The rows of a later version, for a migration whose previous version is retired. A table is
    /// empty for a step that reads a column which has been dropped or assigned since.
    LaterVersion {
        /// The migrations after this one, up to the version of `rows`.
        plans: Vec<Arc<Plan>>,
        /// The rows of that version.
        rows: Snapshot,
    },
}

/// The local tables after a migration.
#[derive(Default)]
pub struct LocalOutput {
    /// The trees of the tables that have rows.
    pub tables: BTreeMap<TableId, TableTrees>,
    /// Why the tables may lack rows, for each statement that is affected.
    pub omissions: BTreeSet<String>,
}

/// What a new clone leaves out, because a local step rejects its rows.
#[derive(Default)]
struct Exclusions {
    /// The indexes of data statements that do not run.
    statements: BTreeSet<usize>,
    /// The tables that are emptied before the schema statement with this index.
    tables: BTreeMap<usize, BTreeSet<TableId>>,
}

/// The error of the step with an index.
type StepFailure = (usize, MigrateError);

impl Plan {
    /// Returns whether a step reads or writes the rows of a local table.
    pub fn has_local_steps(&self) -> bool {
        self.steps.iter().any(|step| step.is_local)
    }

    /// Returns whether the result of a local step depends on the rows of a synced table.
    pub fn has_local_steps_on_synced_rows(&self) -> bool {
        self.steps.iter().any(|step| step.is_local && !step.list_synced_inputs().is_empty())
    }

    /// Returns whether a synced table gets inserted rows after a local step has read it, in this migration or in
    /// `later_plans`. [`SyncedInput::LaterVersion`] cannot tell those rows from the earlier ones.
    pub fn has_inserts_after_local_reads(&self, later_plans: &[Arc<Plan>]) -> bool {
        self.steps.iter().enumerate().filter(|(_, step)| step.is_local).any(|(index, step)| {
            let inputs = step.list_synced_inputs();
            let later_steps = later_plans.iter().flat_map(|plan| plan.steps.iter());
            self.steps[index..].iter().chain(later_steps).any(|later| {
                matches!(later.operation, Operation::Regroup(Regroup { is_insert: true, .. }))
                    && inputs.iter().any(|table| table.id == later.table.id)
            })
        })
    }

    /// Returns whether any step, local or not, reads the rows of `table`.
    pub fn reads_table(&self, table: TableId) -> bool {
        self.steps.iter().flat_map(Step::list_read_tables).any(|id| id == table)
    }

    /// Returns the local tables after the migration, given those before it.
    pub fn migrate_local_tables(
        &self,
        context: &BulkContext,
        input: &SyncedInput,
        local: &BTreeMap<TableId, TableTrees>,
    ) -> Result<LocalOutput> {
        let tables = self.compact_local_tables(context, local)?;
        self.run_local_steps(context, input, self.steps.len(), &Exclusions::default(), tables)
            .map_err(|(_, error)| error)
    }

    /// Like [`Plan::migrate_local_tables`], for a new clone, whose rows nobody can correct. A data
    /// statement that fails is skipped. A table that a schema statement rejects is emptied, with the
    /// tables that refer to it.
    pub fn initialize_local_tables(
        &self,
        context: &BulkContext,
        input: &SyncedInput,
        local: &BTreeMap<TableId, TableTrees>,
    ) -> Result<LocalOutput> {
        let tables = self.compact_local_tables(context, local)?;
        let (mut exclusions, mut omissions) = (Exclusions::default(), BTreeSet::new());
        loop {
            match self.run_local_steps(
                context,
                input,
                self.steps.len(),
                &exclusions,
                tables.clone(),
            ) {
                Ok(mut output) => {
                    output.omissions.append(&mut omissions);
                    return Ok(output);
                }
                Err((index, MigrateError::RowsRejected { failures, total_count })) => {
                    if !self.exclude_step(&self.steps[index], &mut exclusions) {
                        return Err(MigrateError::RowsRejected { failures, total_count });
                    }
                    omissions.extend(failures.into_iter().take(1).map(|it| it.message));
                }
                Err((_, error)) => return Err(error),
            }
        }
    }

    /// Fails if a local step rejects the synced rows of `run` on a clone without local rows. Stops at
    /// the first step that reads an earlier local table, whose rows could make it succeed.
    pub fn verify_local_steps(&self, context: &BulkContext, run: &MigrationRun) -> Result<()> {
        let reads_local_rows = |step: &Step| {
            let references = step.list_producers().iter().flat_map(|it| &it.references);
            let others = step.list_read_tables().filter(|&id| id != step.table.id);
            let mut tables = others.chain(references.map(|reference| reference.table));
            tables.any(|id| self.previous_schema.get_table(id).is_some_and(|it| it.is_local))
        };
        let step_count = self.steps.iter().take_while(|step| !reads_local_rows(step)).count();
        let (input, exclusions) = (SyncedInput::Run(run.clone()), Exclusions::default());
        self.run_local_steps(context, &input, step_count, &exclusions, CanonicalTables::default())
            .map(drop)
            .map_err(|(_, error)| error)
    }

    /// Returns whether the rows of `table` after the migration still have their keys and their earlier
    /// cells, apart from deleted rows and inserted constants.
    pub fn keeps_surviving_cells(&self, table: TableId) -> bool {
        let inserts_derived_rows = |step: &Step| {
            step.table.id == table
                && step.is_insert()
                && step.list_producers().iter().any(|producer| !producer.references.is_empty())
        };
        !self.steps.iter().any(inserts_derived_rows)
            && self.previous_schema.get_table(table).is_some_and(|old| {
                self.keeps_columns(0, old, &old.columns.iter().map(|column| column.id).collect())
            })
    }

    /// Returns the local tables that have the rows of the local `table` after the migration: `table`
    /// itself, or those that were filled from it if it was dropped.
    pub fn list_successor_tables(&self, table: TableId) -> BTreeSet<TableId> {
        let mut tables = BTreeSet::from([table]);
        for step in self.steps.iter().filter(|_| self.schema.get_table(table).is_none()) {
            if step.is_insert() && step.list_read_tables().any(|id| tables.contains(&id)) {
                tables.insert(step.table.id);
            }
        }
        tables.retain(|&id| self.schema.get_table(id).is_some());
        tables
    }

    /// Returns whether the steps from `first_step` on leave the keys of `table` and its `columns` alone.
    fn keeps_columns(
        &self,
        first_step: usize,
        table: &TableSchema,
        columns: &BTreeSet<ColumnId>,
    ) -> bool {
        let is_assigning = |step: &Step| match &step.operation {
            _ if step.table.id != table.id => false,
            Operation::Rewrite(it) => it.assigned_columns.iter().any(|id| columns.contains(id)),
            Operation::Regroup(Regroup { is_insert, .. }) => !is_insert,
            _ => false,
        };
        let get_type = |table: &TableSchema, id| table.get_column(id).map(|it| it.column_type);
        !self.steps[first_step..].iter().any(is_assigning)
            && self.omission.as_ref().is_none_or(|omission| !omission.tables.contains(&table.id))
            && self.schema.get_table(table.id).is_some_and(|new| {
                new.primary_key == table.primary_key
                    && columns.iter().all(|&id| get_type(new, id) == get_type(table, id))
            })
    }

    fn compact_local_tables(
        &self,
        context: &BulkContext,
        local: &BTreeMap<TableId, TableTrees>,
    ) -> Result<CanonicalTables> {
        let local = Snapshot { schema: self.previous_schema.clone(), tables: local.clone() };
        Ok(select_tables(&local.compact(context.nodes())?, &self.previous_schema, true))
    }

    /// Adds to `exclusions` what keeps `step` from failing. Returns whether that changed them.
    fn exclude_step(&self, step: &Step, exclusions: &mut Exclusions) -> bool {
        if step.statement.is_mutation {
            return exclusions.statements.insert(step.statement.index);
        }
        let emptied = exclusions.tables.entry(step.statement.index).or_default();
        let mut pending: Vec<_> = [step.table.id].into();
        if emptied.contains(&step.table.id) {
            pending.extend(step.list_read_tables());
        }
        let table_count = emptied.len();
        while let Some(table) = pending.pop() {
            let schemas = [&self.previous_schema, &self.schema].into_iter();
            let schemas = schemas.chain(self.steps.iter().map(|step| &step.input_schema));
            if emptied.insert(table) {
                let references = schemas.flat_map(|schema| schema.list_references_to(table));
                pending.extend(references.map(|(child, _)| child.id));
            }
        }
        emptied.len() > table_count
    }

    /// Applies the first `step_count` steps to `tables`. The results of synced ones come from `input`.
    fn run_local_steps(
        &self,
        context: &BulkContext,
        input: &SyncedInput,
        step_count: usize,
        exclusions: &Exclusions,
        mut tables: CanonicalTables,
    ) -> Result<LocalOutput, StepFailure> {
        let (mut states, mut lineage) =
            (vec![StepState::default(); self.steps.len()], Lineage::new());
        let step_count = if self.has_local_steps() { step_count } else { 0 };
        if let (SyncedInput::Run(run), 1..) = (input, step_count) {
            let run = self.check_run(run).map_err(|error| (0, error))?;
            tables.extend(run.input.clone());
            (states, lineage) = (run.steps.clone(), run.lineage.clone());
        }
        let mut omissions = BTreeSet::new();
        for (index, step) in self.steps[..step_count].iter().enumerate() {
            if let Some(emptied) = exclusions.tables.get(&step.statement.index) {
                tables.retain(|table, _| !emptied.contains(table));
            }
            // Later statements may use the hidden indexes of a skipped one.
            let is_index = matches!(step.operation, Operation::BuildIndexes(_));
            let is_skipped = !is_index && exclusions.statements.contains(&step.statement.index);
            if step.is_local && !is_skipped {
                if let (SyncedInput::LaterVersion { plans, rows }, false) = (input, is_index) {
                    self.project_inputs(context, index, plans, rows, &mut tables, &mut omissions)
                        .map_err(|error| (index, error))?;
                }
                let result = StepExecutor::new(context, step, &tables, &states).run();
                states[index] = result.map_err(|error| {
                    (index, self.convert_error(context.nodes(), step, &lineage, error))
                })?;
                if matches!(input, SyncedInput::LaterVersion { .. }) {
                    step.list_synced_inputs().iter().for_each(|it| drop(tables.remove(&it.id)));
                }
            }
            apply_state(&mut tables, step, &states[index]);
        }
        let migrated = select_tables(&tables, &self.schema, true);
        let tables = Snapshot::from_canonical(self.schema.clone(), &migrated).tables;
        Ok(LocalOutput { tables, omissions })
    }

    /// Adds to `tables` the synced tables that the step with `index` reads, in its input schema. They
    /// come from `rows`, the version after `plans`.
    fn project_inputs(
        &self,
        context: &BulkContext,
        index: usize,
        plans: &[Arc<Plan>],
        rows: &Snapshot,
        tables: &mut CanonicalTables,
        omissions: &mut BTreeSet<String>,
    ) -> Result<()> {
        let step = &self.steps[index];
        let later_plans = || [(self, index)].into_iter().chain(plans.iter().map(|it| (&**it, 0)));
        for table in step.list_synced_inputs() {
            let columns = step.list_read_columns(table);
            let is_kept =
                later_plans().all(|(plan, first)| plan.keeps_columns(first, table, &columns));
            let is_deleting =
                |step: &Step| step.table.id == table.id && step.operation.frees_keys();
            let mut later_steps = later_plans().flat_map(|(plan, first)| &plan.steps[first..]);
            if !is_kept || later_steps.any(is_deleting) {
                omissions.insert(format!(
                    "{}: the statement reads {} as of the retired schema version {}, and no live \
                     version has all of those values",
                    step.location, table.name, self.previous_schema.version
                ));
            }
            if is_kept {
                let projection = create_projection(step, table, &columns, rows)?;
                let trees = rows.get_table_trees(table.id).compact(context.nodes())?;
                let source = CanonicalTables::from([(table.id, trees)]);
                let state = StepExecutor::new(context, &projection, &source, &[]).run().map_err(
                    |error| {
                        self.convert_error(context.nodes(), &projection, &Lineage::new(), error)
                    },
                )?;
                apply_state(tables, &projection, &state);
            }
        }
        Ok(())
    }
}

impl Step {
    /// Returns the synced tables that the result depends on.
    fn list_synced_inputs(&self) -> Vec<&Arc<TableSchema>> {
        let ids: BTreeSet<_> = self.list_read_tables().collect();
        let tables = ids.into_iter().filter_map(|id| self.input_schema.get_table(id));
        tables.filter(|table| !table.is_local).collect()
    }

    /// Returns the key columns of `table`, and its columns that the result depends on.
    fn list_read_columns(&self, table: &TableSchema) -> BTreeSet<ColumnId> {
        let mut columns = BTreeSet::from_iter(table.primary_key.iter().copied());
        for producer in self.list_producers() {
            for reference in producer.references.iter().filter(|it| it.table == table.id) {
                columns.extend(&reference.read_columns);
            }
            for cell in &producer.cells {
                if let (Cell::Source(index), true) =
                    (cell, producer.origin.get_table() == Some(table.id))
                {
                    columns.insert(table.columns[*index].id);
                }
            }
        }
        columns
    }
}

/// Returns a step that gives `table`, an input of `step`, its `columns` from `rows`. The others are NULL.
fn create_projection(
    step: &Step,
    table: &Arc<TableSchema>,
    columns: &BTreeSet<ColumnId>,
    rows: &Snapshot,
) -> Result<Step> {
    let source = rows.schema.require_table(table.id)?;
    let cells = table.columns.iter().map(|column| {
        let index = source.get_column_index(column.id).filter(|_| columns.contains(&column.id));
        index.map_or(Cell::Constant(Default::default()), Cell::Source)
    });
    let producer = Producer {
        validation: Validation::Skip,
        ..Producer::from_cells(table.id, cells.collect())
    };
    let assigned_columns = table.columns.iter().map(|column| column.id).collect();
    Ok(Step {
        location: step.location.clone(),
        statement: step.statement,
        // The description identifies the step's checkpoints.
        description: format!("read {} for schema {}", table.name, step.input_schema.chain_hash),
        input_schema: rows.schema.clone(),
        table: table.clone(),
        is_local: true,
        transition_count: 0,
        operation: Operation::Rewrite(Rewrite {
            producer,
            assigned_columns,
            deletes: false,
            is_filtered: false,
        }),
    })
}
