//! Executes one step, in bulk or by propagating a change of its input.
//!
//! Both paths evaluate rows with the same [`Evaluator`] and resolve collisions with the same
//! [`GroupResolver`](group::GroupResolver). They differ only in which origins they evaluate.
//! Propagation relies on the previous run having succeeded: every failure of the new input then
//! involves a changed row, so it finds the same failures as a bulk run.

mod attribution;
mod changes;
mod evaluator;
mod failures;
mod group;
mod indexes;
mod key_map;
mod passage;
mod regroup;
mod resource_usage;
mod rewrite;
mod row_builder;
mod temporary_space;
mod unconfirmed_rows;

use anabranch_base::Hasher;
use anabranch_table::{CanonicalTables, Snapshot, TableError, TableTrees};
use anabranch_tree::bulk::Job;
use anabranch_tree::{BulkContext, NodeStore, Tree, TreeError};
pub use attribution::SourceSets;
pub(crate) use failures::Failures;
pub(crate) use regroup::GroupKeys;

use crate::MigrateError;
use crate::run::{StepState, get_rows_tree};
use crate::step::{Operation, Step};

pub(crate) enum StepError {
    Rejected(Failures),
    Other(MigrateError),
}

impl From<MigrateError> for StepError {
    fn from(error: MigrateError) -> Self {
        Self::Other(error)
    }
}

impl From<TreeError> for StepError {
    fn from(error: TreeError) -> Self {
        Self::Other(error.into())
    }
}

impl From<TableError> for StepError {
    fn from(error: TableError) -> Self {
        Self::Other(error.into())
    }
}

type StepResult<T> = Result<T, StepError>;

/// A step and its input.
pub(crate) struct StepExecutor<'a> {
    context: &'a BulkContext,
    nodes: &'a NodeStore,
    step: &'a Step,
    tables: &'a CanonicalTables,
    /// `tables`, in the form that queries read.
    input: Snapshot,
    /// The states of at least the steps before this one.
    states: &'a [StepState],
    /// The input of a run that is being propagated. A strict conversion accepts the cells that it has too.
    accepted_input: Option<&'a Snapshot>,
}

/// The input and the result of the same step in the run that is being propagated.
pub(crate) struct Previous<'a> {
    tables: &'a CanonicalTables,
    /// `tables`, in the form that queries read.
    input: Snapshot,
    state: &'a StepState,
    states: &'a [StepState],
}

impl<'a> Previous<'a> {
    /// `states` ends with the state of `step`.
    pub fn new(step: &Step, tables: &'a CanonicalTables, states: &'a [StepState]) -> Self {
        let input = Snapshot::from_canonical(step.input_schema.clone(), tables);
        Self { tables, input, state: &states[states.len() - 1], states }
    }

    fn get_output(&self) -> TableTrees<Tree> {
        self.state.trees.clone().unwrap_or_default()
    }
}

impl<'a> StepExecutor<'a> {
    pub fn new(
        context: &'a BulkContext,
        step: &'a Step,
        tables: &'a CanonicalTables,
        states: &'a [StepState],
    ) -> Self {
        let input = Snapshot::from_canonical(step.input_schema.clone(), tables);
        Self { context, nodes: context.nodes(), step, tables, input, states, accepted_input: None }
    }

    /// Computes the step from its input alone.
    pub fn run(&self) -> StepResult<StepState> {
        if self.context.has_fetch_limit() && !self.step.is_local {
            let tables = std::collections::BTreeSet::from_iter(self.step.list_read_tables());
            let row_count = tables.into_iter().map(|it| get_rows_tree(self.tables, it).len()).sum();
            if row_count > crate::error::MAX_FETCHED_ROW_COUNT {
                let step = self.step.description.clone();
                return Err(MigrateError::TooManyFetchedRows { step, row_count }.into());
            }
        }
        match &self.step.operation {
            Operation::BuildIndexes(indexes) => self.build_indexes(indexes, None),
            Operation::VerifyKeys => self.verify_keys(),
            Operation::VerifyRows(producer) => self.verify_rows(producer),
            Operation::Rewrite(rewrite) => self.run_rewrite(rewrite),
            Operation::Regroup(regroup) => self.run_regroup(regroup),
            Operation::MapKeys { rekey_step } => self.map_keys(&self.states[*rekey_step].lineage),
        }
    }

    /// Returns the result of [`Self::run`], using `previous` to avoid most of the work.
    pub fn propagate(&self, previous: &Previous<'_>) -> StepResult<StepState> {
        if self.accepted_input.is_none() && self.step.has_strict_conversions() {
            let (input, accepted_input) = (self.input.clone(), Some(&previous.input));
            return StepExecutor { input, accepted_input, ..*self }.propagate(previous);
        }
        let is_unchanged =
            |table| get_rows_tree(self.tables, table) == get_rows_tree(previous.tables, table);
        let state = match &self.step.operation {
            &Operation::MapKeys { rekey_step } => self.propagate_key_map(previous, rekey_step)?,
            _ if self.step.list_read_tables().all(is_unchanged) => Some(previous.state.clone()),
            Operation::BuildIndexes(indexes) => Some(self.build_indexes(indexes, Some(previous))?),
            Operation::VerifyKeys => self.propagate_key_verification(previous)?,
            Operation::VerifyRows(producer) => {
                self.propagate_row_verification(producer, previous)?
            }
            Operation::Rewrite(rewrite) => self.propagate_rewrite(rewrite, previous)?,
            Operation::Regroup(regroup) => self.propagate_regroup(regroup, previous)?,
        };
        state.map_or_else(|| self.run(), Ok)
    }

    /// The rows of the step's table before the step.
    fn get_input_rows(&self) -> Tree {
        get_rows_tree(self.tables, self.step.table.id)
    }

    /// Runs `body` as a job that is identified by the step, its input and `extra_input`.
    fn run_job<T>(
        &self,
        extra_input: &Tree,
        body: impl FnMut(&mut Job) -> StepResult<T>,
    ) -> StepResult<T> {
        let mut hasher = Hasher::with_domain("anabranch migration step 4");
        hasher
            .update(&self.step.input_schema.chain_hash.0)
            .update(self.step.description.to_ascii_lowercase().as_bytes());
        // The checkpoints of the lenient step hold rows that this one would reject.
        if self.step.has_strict_conversions() {
            hasher.update(b"strict");
        }
        if let Some(accepted) = self.accepted_input {
            let root = accepted.compute_root_hash(self.nodes)?;
            hasher.update(&root.0);
        }
        for tree in self
            .step
            .list_read_tables()
            .map(|table| get_rows_tree(self.tables, table))
            .chain([extra_input.clone()])
        {
            hasher.update(&tree.root_hash().unwrap_or_default().0);
        }
        self.context.run_job(hasher.finalize(), body)
    }
}
