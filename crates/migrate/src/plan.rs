//! A compiled migration, and the operations that take all its steps in order.

mod local_steps;

use std::collections::BTreeSet;
use std::sync::Arc;

use anabranch_base::{HASH_LENGTH, Hasher};
use anabranch_table::{
    CanonicalTables, ChainHash, Column, RootHash, RowId, Schema, Snapshot, TableId,
};
use anabranch_tree::{BulkContext, NodeStore};

pub use self::local_steps::{LocalOutput, SyncedInput};
use crate::compile::{Omission, compile_migration};
use crate::execute::{Failures, Previous, StepError, StepExecutor};
use crate::lineage::LineageEntry;
use crate::rules::Rules;
use crate::run::{RunState, StepState, get_rows_tree};
use crate::step::{Operation, Regroup, Step, Validation};
use crate::{
    DataFlow, Lineage, LineageMap, MigrateError, MigrationFile, MigrationRun, Passage, Result,
    RowFailure,
};

/// The number of rows whose keys the message of one failure lists.
const LISTED_ROW_COUNT: usize = 10;

/// A migration compiled against the schema that precedes it.
#[derive(Clone)]
pub struct Plan {
    previous_schema: Arc<Schema>,
    schema: Arc<Schema>,
    steps: Arc<[Step]>,
    lineage_map: LineageMap,
    hash: [u8; HASH_LENGTH],
    is_refused: bool,
    omission: Option<Omission>,
}

/// One pass of a migration over the rows of a table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StepDescription {
    /// The file name and line of the statement.
    pub location: String,
    /// What the step does, such as `rekey events`.
    pub description: String,
    /// The tables in which a late change makes the step run again in full.
    pub recomputed_for: Vec<String>,
}

/// A row that `ON DUPLICATE COLLAPSE` dropped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DroppedRow {
    /// The row of the input, unless the migration itself inserted it.
    pub row: Option<RowId>,
    /// The table, the key of the row and the key of the survivor.
    pub message: String,
}

impl std::fmt::Debug for Plan {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("Plan")
            .field("version", &self.schema.version)
            .field("steps", &self.describe_steps())
            .finish()
    }
}

impl std::fmt::Display for StepDescription {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}: {}", self.location, self.description)?;
        match &self.recomputed_for[..] {
            [] => Ok(()),
            tables => write!(
                formatter,
                " (recomputed in full after a late change to {})",
                tables.join(" or ")
            ),
        }
    }
}

impl Plan {
    /// Compiles `file`, which must create the version after `previous`. No rows are read.
    pub fn compile(previous: &Arc<Schema>, file: &MigrationFile) -> Result<Self> {
        file.check_size()?;
        Self::compile_with_rules(previous, file, Rules::for_new_migration())
    }

    /// Like [`Plan::compile`], for a migration that an earlier release may have applied already. It
    /// accepts what that release accepted, as far as possible; see [`Plan::is_refused`].
    pub fn compile_applied(previous: &Arc<Schema>, file: &MigrationFile) -> Result<Self> {
        Self::compile_with_rules(previous, file, Rules::for_applied_migration())
    }

    fn compile_with_rules(
        previous: &Arc<Schema>,
        file: &MigrationFile,
        rules: Rules,
    ) -> Result<Self> {
        let compilation = compile_migration(previous, file, rules)?;
        let mut hasher = Hasher::with_domain("anabranch migration plan 3");
        hasher.update(&compilation.schema.chain_hash.0);
        for step in &compilation.steps {
            hasher
                .update(&step.input_schema.chain_hash.0)
                .update(step.description.to_ascii_lowercase().as_bytes());
        }
        Ok(Self {
            previous_schema: previous.clone(),
            schema: compilation.schema,
            steps: compilation.steps.into(),
            lineage_map: compilation.lineage_map,
            hash: hasher.finalize(),
            is_refused: compilation.is_refused,
            omission: compilation.omission,
        })
    }

    /// Returns the refused plan of an applied migration from `previous` to `schema`, for which
    /// [`Plan::compile_applied`] fails with `cause`. Every table counts as its input.
    pub fn from_stored_schema(
        previous: Arc<Schema>,
        schema: Arc<Schema>,
        cause: &MigrateError,
    ) -> Self {
        let tables = previous.tables.keys().copied().collect();
        Self {
            lineage_map: LineageMap::new(&previous, &schema, Vec::new()),
            previous_schema: previous,
            schema,
            steps: Arc::default(),
            hash: Default::default(),
            is_refused: true,
            omission: Some(Omission { tables, ..Omission::new(cause, 0) }),
        }
    }

    /// Returns this plan as a refused one, with the different `schema` that its database stores.
    pub fn with_stored_schema(&self, schema: Arc<Schema>) -> Self {
        Self { schema, is_refused: true, ..self.clone() }
    }

    /// Returns whether the result of this applied migration can differ between clones, or a part of
    /// it no longer compiles, so that it must not be recomputed.
    pub fn is_refused(&self) -> bool {
        self.is_refused
    }

    /// Returns which tables and columns the result depends on.
    pub fn get_data_flow(&self) -> DataFlow<'_> {
        DataFlow {
            previous_schema: &self.previous_schema,
            schema: &self.schema,
            steps: &self.steps,
            omission: self.omission.as_ref(),
        }
    }

    /// Returns whether this plan computed `run`, and not the compiler of another release.
    pub fn is_current(&self, run: &MigrationRun) -> bool {
        self.check_run(run).is_ok()
    }

    /// The schema of the output.
    pub fn schema(&self) -> &Arc<Schema> {
        &self.schema
    }

    /// The schema of the input.
    pub fn previous_schema(&self) -> &Arc<Schema> {
        &self.previous_schema
    }

    /// The interpreter of this migration's lineage.
    pub fn lineage_map(&self) -> &LineageMap {
        &self.lineage_map
    }

    /// Returns whether the migration alters `table` or can change its rows.
    pub fn changes_table(&self, table: TableId) -> bool {
        self.schema.get_table(table) != self.previous_schema.get_table(table)
            || self.steps.iter().any(|step| step.table.id == table)
    }

    /// Returns whether each row of `table` keeps its key and the values of all its columns.
    pub fn keeps_cells(&self, table: TableId) -> bool {
        let tables = self.previous_schema.get_table(table).zip(self.schema.get_table(table));
        let is_writing = |step: &Step| {
            step.table.id == table
                && matches!(step.operation, Operation::Rewrite(_) | Operation::Regroup(_))
        };
        !self.steps.iter().any(is_writing)
            && tables.is_some_and(|(old, new)| {
                let is_kept = |column: &Column| {
                    new.get_column(column.id).is_some_and(|it| it.column_type == column.column_type)
                };
                (&old.primary_key, &old.content_key) == (&new.primary_key, &new.content_key)
                    && old.columns.iter().all(is_kept)
            })
    }

    /// Returns whether a write to `table` means the same before and after the migration: nothing
    /// reads or writes its rows, and its columns keep their types and merge rules.
    pub fn preserves_rows(&self, table: TableId) -> bool {
        let (Some(old), Some(new)) =
            (self.previous_schema.get_table(table), self.schema.get_table(table))
        else {
            return false;
        };
        let is_kept = |column: &Column| {
            new.get_column(column.id).is_some_and(|it| {
                (it.column_type, it.merge_rule) == (column.column_type, column.merge_rule)
            })
        };
        !self.is_refused
            && !self.get_data_flow().is_input(table)
            && self.lineage_map.is_identity(table)
            && (old.is_local, &old.content_key) == (new.is_local, &new.content_key)
            && old.columns.iter().all(is_kept)
    }

    /// Returns the steps in order. A migration that changes only the catalog has none.
    pub fn describe_steps(&self) -> Vec<StepDescription> {
        let describe = |step: &Step| {
            let references = step.list_producers().iter().flat_map(|producer| &producer.references);
            let tables = references.filter(|reference| !reference.is_traceable() && !step.is_local);
            let names: BTreeSet<_> = tables
                .map(|reference| step.input_schema.tables[&reference.table].name.clone())
                .collect();
            StepDescription {
                location: step.location.clone(),
                description: step.description.clone(),
                recomputed_for: Vec::from_iter(names),
            }
        };
        self.steps.iter().map(describe).collect()
    }

    /// Returns the number of rows of `input` in the tables that the migration's steps read or write.
    pub fn count_input_rows(&self, input: &Snapshot) -> u64 {
        let is_used = |table: TableId| {
            self.get_data_flow().is_input(table)
                || self.steps.iter().any(|step| step.table.id == table)
        };
        let tables = input.tables.iter().filter(|(table, _)| is_used(**table));
        tables.map(|(_, trees)| trees.rows.len()).sum()
    }

    /// Returns whether some small changes cannot be propagated at a cost that follows their size.
    pub fn needs_recomputation(&self) -> bool {
        self.describe_steps().iter().any(|step| !step.recomputed_for.is_empty())
    }

    /// Applies the migration to the non-local tables of `input`. Large steps run in parallel, and
    /// resume from the checkpoints of `context`.
    pub fn run(&self, context: &BulkContext, input: &Snapshot) -> Result<MigrationRun> {
        self.require_complete()?;
        self.execute(context, None, input)
    }

    /// Like [`Plan::run`], but skips the parts of an applied migration that no longer compile, and
    /// the steps that fail without them. The result serves only [`Plan::migrate_local_tables`].
    pub fn run_for_local_tables(
        &self,
        context: &BulkContext,
        input: &Snapshot,
    ) -> Result<MigrationRun> {
        self.execute(context, None, input)
    }

    fn require_complete(&self) -> Result<()> {
        let Some(Omission { cause, .. }) = &self.omission else { return Ok(()) };
        Err(MigrateError::Uncompilable { version: self.schema.version, cause: cause.clone() })
    }

    /// Returns the canonical trees of the non-local tables of `input`, and its root hash.
    fn compact_input(
        &self,
        context: &BulkContext,
        input: &Snapshot,
    ) -> Result<(CanonicalTables, RootHash)> {
        check_chain_hash("input", self.previous_schema.chain_hash, input.schema.chain_hash)?;
        let tables = select_tables(&input.compact(context.nodes())?, &self.previous_schema, false);
        let compacted = Snapshot::from_canonical(input.schema.clone(), &tables);
        Ok((tables, compacted.compute_root_hash(context.nodes())?))
    }

    /// Moves the `run` of an earlier release to `input` without executing a step. Fails if they
    /// differ in a table that the migration reads or rewrites.
    fn bypass_steps(
        &self,
        context: &BulkContext,
        run: &MigrationRun,
        input: &Snapshot,
    ) -> Result<MigrationRun> {
        let (mut state, mut output) = (RunState::clone(&run.0), run.get_output(self));
        let (tables, input_root) = self.compact_input(context, input)?;
        for table in input.schema.tables.values().filter(|table| !table.is_local) {
            let [old_rows, rows] = [&state.input, &tables].map(|it| get_rows_tree(it, table.id));
            if rows != old_rows {
                if self.get_data_flow().is_input(table.id) {
                    self.require_complete()?;
                }
                output.replace_rows(context, table.id, rows)?;
                // The trees of the output are persisted through the steps.
                let trees = output.tables.get(&table.id).map(|it| it.compact(context.nodes()));
                state.steps.push(StepState { trees: trees.transpose()?, ..StepState::default() });
            }
        }
        Ok(MigrationRun(Arc::new(RunState {
            input_root,
            input: tables,
            output: select_tables(&output.compact(context.nodes())?, &self.schema, false),
            ..state
        })))
    }

    /// Returns what [`Plan::run`] would return for `input`, by moving `run` there from its own input.
    ///
    /// A small difference is propagated in memory on the calling thread. A step whose input differs
    /// greatly, or whose dependence on the changed rows is unknown, runs again.
    pub fn propagate(
        &self,
        context: &BulkContext,
        run: &MigrationRun,
        input: &Snapshot,
    ) -> Result<MigrationRun> {
        check_chain_hash("run", self.schema.chain_hash, run.0.chain_hash)?;
        match self.omission {
            Some(_) => self.bypass_steps(context, run, input),
            None => self.execute(context, self.check_run(run).ok(), input),
        }
    }

    /// Like [`Plan::propagate`], but a run of another release is not computed again: only the rows
    /// that differ in `input` are. The result is then outdated too, and its caller must verify it.
    pub fn propagate_outdated(
        &self,
        context: &BulkContext,
        run: &MigrationRun,
        input: &Snapshot,
    ) -> Result<MigrationRun> {
        check_chain_hash("run", self.schema.chain_hash, run.0.chain_hash)?;
        if !self.is_current(run) && run.0.input_root == input.compute_root_hash(context.nodes())? {
            return Ok(run.clone());
        }
        if self.is_current(run) || self.omission.is_some() || run.0.steps.len() != self.steps.len()
        {
            return self.propagate(context, run, input);
        }
        let state = Arc::unwrap_or_clone(self.execute(context, Some(&run.0), input)?.0);
        Ok(MigrationRun(Arc::new(RunState { plan_hash: run.0.plan_hash, ..state })))
    }

    /// Returns the state of `run` if this plan's steps produced it.
    pub(crate) fn check_run<'a>(&self, run: &'a MigrationRun) -> Result<&'a RunState> {
        check_chain_hash("run", self.schema.chain_hash, run.0.chain_hash)?;
        if run.0.plan_hash != self.hash || run.0.steps.len() != self.steps.len() {
            return Err(MigrateError::OutdatedRun(self.schema.version));
        }
        Ok(&run.0)
    }

    fn execute(
        &self,
        context: &BulkContext,
        previous: Option<&RunState>,
        input: &Snapshot,
    ) -> Result<MigrationRun> {
        anabranch_sql::require_pinned_sqlite()?;
        let (synced_input, input_root) = self.compact_input(context, input)?;
        let mut tables = synced_input.clone();
        let mut previous_tables =
            previous.map(|previous| previous.input.clone()).unwrap_or_default();
        let (mut states, mut lineage) = (Vec::new(), Lineage::new());
        for (index, step) in self.steps.iter().enumerate() {
            if step.is_local {
                states.push(StepState::default());
                continue;
            }
            let executor = StepExecutor::new(context, step, &tables, &states);
            let result = match previous {
                Some(previous) => executor.propagate(&Previous::new(
                    step,
                    &previous_tables,
                    &previous.steps[..=index],
                )),
                None => match executor.run() {
                    Err(StepError::Rejected(_)) if self.omission.is_some() => {
                        Ok(StepState::default())
                    }
                    result => result,
                },
            };
            let state = result
                .map_err(|error| self.convert_error(context.nodes(), step, &lineage, error))?;
            if let Operation::Regroup(Regroup { is_traced: true, .. }) = step.operation
                && !state.lineage.is_empty()
            {
                lineage.insert(step.transition_count as u32, state.lineage.clone());
            }
            apply_state(&mut tables, step, &state);
            previous.iter().for_each(|previous| {
                apply_state(&mut previous_tables, step, &previous.steps[index])
            });
            states.push(state);
        }
        Ok(MigrationRun(Arc::new(RunState {
            chain_hash: self.schema.chain_hash,
            plan_hash: self.hash,
            input_root,
            input: synced_input,
            steps: states,
            output: select_tables(&tables, &self.schema, false),
            lineage,
        })))
    }

    /// Returns whether this plan rejects rows that the one of [`Plan::compile_applied`] converts.
    /// Where both succeed, their runs are equal.
    pub fn has_strict_conversions(&self) -> bool {
        self.steps.iter().any(Step::has_strict_conversions)
    }

    /// Returns whether a type change accepts text that the plan of [`Plan::compile`] would reject.
    pub fn has_lenient_conversions(&self) -> bool {
        let mut producers = self.steps.iter().flat_map(Step::list_producers);
        producers.any(|producer| producer.validation == Validation::AcceptLostDigits)
    }

    /// Returns the paths that the input rows took in `run`.
    pub fn get_passage<'a>(
        &'a self,
        context: &'a BulkContext,
        run: &'a MigrationRun,
    ) -> Result<Passage<'a>> {
        let (data_flow, run) = (self.get_data_flow(), self.check_run(run)?);
        Ok(Passage { context, data_flow, run, group_keys: Vec::new() })
    }

    /// See [`Passage::find_targets`].
    pub fn find_targets(
        &self,
        nodes: &NodeStore,
        run: &MigrationRun,
        source: &RowId,
    ) -> Result<Vec<RowId>> {
        self.get_passage(&BulkContext::new(nodes), run)?.find_targets(source)
    }

    /// Returns at most `limit` rows that `ON DUPLICATE COLLAPSE` dropped in `run`, and not in
    /// `earlier_run`. Giving the run that was propagated to `run` lists the late drops.
    pub fn list_dropped_rows(
        &self,
        nodes: &NodeStore,
        run: &MigrationRun,
        earlier_run: Option<&MigrationRun>,
        limit: usize,
    ) -> Result<Vec<DroppedRow>> {
        let (run, earlier_run) =
            (self.check_run(run)?, earlier_run.and_then(|run| self.check_run(run).ok()));
        let mut dropped_rows = Vec::new();
        for (index, (step, state)) in self.steps.iter().zip(&run.steps).enumerate() {
            let earlier =
                earlier_run.map(|run| run.steps[index].dropped_rows.clone()).unwrap_or_default();
            let additions = earlier
                .diff(nodes, &state.dropped_rows)
                .filter(|difference| !difference.as_ref().is_ok_and(|it| it.after.is_none()));
            for difference in additions.take(limit - dropped_rows.len()) {
                let entry =
                    LineageEntry::decode(step.table.primary_key.len(), &difference?.key, &[])?;
                let row = RowId { table: step.table.id, key: entry.origin };
                let survivor = step.table.format_key(&entry.target);
                let message = format!(
                    "{} was collapsed into the row {survivor}",
                    format_row(&step.input_schema, &row)
                );
                let sources = self.lineage_map.trace_rows(
                    nodes,
                    &run.lineage,
                    step.transition_count,
                    vec![row],
                )?;
                dropped_rows.push(DroppedRow { row: sources.into_iter().next(), message });
            }
        }
        Ok(dropped_rows)
    }

    fn convert_error(
        &self,
        nodes: &NodeStore,
        step: &Step,
        lineage: &Lineage,
        error: StepError,
    ) -> MigrateError {
        match error {
            StepError::Rejected(failures) => {
                self.reject_rows(nodes, step, lineage, failures).unwrap_or_else(|error| error)
            }
            StepError::Other(error) => error,
        }
    }

    /// Returns the error for `failures`, whose rows are those of the input of `step`.
    fn reject_rows(
        &self,
        nodes: &NodeStore,
        step: &Step,
        lineage: &Lineage,
        failures: Failures,
    ) -> Result<MigrateError> {
        let (mut failures, total_count) = failures.into_sorted();
        for RowFailure { message, rows, .. } in &mut failures {
            let mut schema = &step.input_schema;
            if !step.is_local {
                *rows = self.lineage_map.trace_rows(
                    nodes,
                    lineage,
                    step.transition_count,
                    std::mem::take(rows),
                )?;
                schema = &self.previous_schema;
            }
            let mut names: Vec<_> =
                rows.iter().take(LISTED_ROW_COUNT).map(|row| format_row(schema, row)).collect();
            names.extend((rows.len() > LISTED_ROW_COUNT).then(|| "...".to_owned()));
            let separator = if names.is_empty() { "" } else { "; rows: " };
            *message = format!("{}: {message}{separator}{}", step.location, names.join(", "));
        }
        Ok(MigrateError::RowsRejected { failures, total_count })
    }
}

fn check_chain_hash(subject: &'static str, expected: ChainHash, actual: ChainHash) -> Result<()> {
    if expected == actual {
        Ok(())
    } else {
        Err(MigrateError::ChainMismatch { subject, expected, actual })
    }
}

pub(crate) fn apply_state(tables: &mut CanonicalTables, step: &Step, state: &StepState) {
    tables.extend(state.trees.clone().map(|trees| (step.table.id, trees)));
}

/// Returns the non-empty trees of the local or of the other tables of `schema`.
fn select_tables(tables: &CanonicalTables, schema: &Schema, is_local: bool) -> CanonicalTables {
    let selected = tables.iter().filter_map(|(&id, trees)| {
        let table = schema
            .get_table(id)
            .filter(|table| table.is_local == is_local && !trees.rows.is_empty())?;
        let mut trees = trees.clone();
        trees.indexes.retain(|&index, _| table.indexes.iter().any(|other| other.id == index));
        Some((id, trees))
    });
    selected.collect()
}

fn format_row(schema: &Schema, row: &RowId) -> String {
    match schema.get_table(row.table) {
        Some(table) => format!("{} ({})", table.name, table.format_key(&row.key)),
        None => row.key.to_string(),
    }
}
