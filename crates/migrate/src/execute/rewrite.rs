//! Executes the steps that keep each row under its key. They need no sort.

use std::collections::BTreeMap;

use anabranch_table::{Key, Value};
use anabranch_tree::bulk::{Job, Stage, StageOutput, TaskOutput};
use anabranch_tree::{Edit, Tree};
use bytes::Bytes;

use super::evaluator::Evaluator;
use super::row_builder::Entry;
use super::{Failures, Previous, StepExecutor, StepResult};
use crate::Result;
use crate::run::StepState;
use crate::step::{Cell, Producer, Rewrite};

/// Pending changes of a tree. `None` deletes the key.
#[derive(Default)]
pub(super) struct Edits(BTreeMap<Bytes, Option<Bytes>>);

impl Edits {
    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.0.insert(Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice));
    }

    pub fn apply(self, executor: &StepExecutor<'_>, tree: &Tree) -> Result<Tree> {
        let edits: Vec<Edit> = self.0.into_iter().map(|(key, value)| Edit { key, value }).collect();
        Ok(tree.apply(executor.nodes, &edits)?)
    }
}

impl StepExecutor<'_> {
    pub(super) fn create_evaluator<'b>(&'b self, producer: &'b Producer) -> Result<Evaluator<'b>> {
        let mut evaluator = Evaluator::new(self.context, &self.input, producer, &self.step.table)?;
        evaluator.accept_cells_of(self.accepted_input);
        Ok(evaluator)
    }

    /// Evaluates all origins of `producer` as one stage, and passes each row to `write`.
    pub(super) fn run_producer(
        &self,
        job: &mut Job,
        stage: &Stage,
        producer: &Producer,
        write: impl Fn(&mut TaskOutput, &mut Vec<u8>, &[u8], Entry<'_>) -> Result<()> + Sync,
    ) -> Result<StageOutput<Failures>> {
        let run_task = |entries: Option<&mut anabranch_tree::LayeredCursor>,
                        output: &mut TaskOutput| {
            let (mut evaluator, mut buffer) = (self.create_evaluator(producer)?, Vec::new());
            let sink =
                &mut |origin: &[u8], entry: Entry<'_>| write(output, &mut buffer, origin, entry);
            match entries {
                Some(entries) => evaluator.evaluate_range(entries, sink)?,
                None => evaluator.evaluate_all(sink)?,
            }
            Ok(evaluator.finish())
        };
        match producer.origin.get_table().filter(|_| producer.is_batchable()) {
            Some(source) => {
                job.scan_tree(stage, &self.input.get_rows_tree(source), |entries, output| {
                    run_task(Some(entries), output)
                })
            }
            None => {
                let row_counts = producer
                    .references
                    .iter()
                    .map(|reference| self.input.get_rows_tree(reference.table).len());
                job.run_tasks(stage, 1, row_counts.max().unwrap_or(0), |_, output| {
                    run_task(None, output)
                })
            }
        }
    }

    pub(super) fn verify_rows(&self, producer: &Producer) -> StepResult<StepState> {
        let stage = Stage::new(&self.step.description);
        self.run_job(&Tree::default(), |job| {
            Failures::check(self.run_producer(job, &stage, producer, |_, _, _, _| Ok(()))?.results)
        })?;
        Ok(StepState::default())
    }

    pub(super) fn propagate_row_verification(
        &self,
        producer: &Producer,
        previous: &Previous<'_>,
    ) -> StepResult<Option<StepState>> {
        let Some(changes) = self.list_changes(previous)? else { return Ok(None) };
        let Some(affected_keys) = self.find_affected_origins(producer, &changes)? else {
            return Ok(None);
        };
        let mut evaluator = self.create_evaluator(producer)?;
        evaluator.evaluate_origins(&affected_keys, &mut |_, _| Ok(()))?;
        Failures::check([evaluator.finish()]).map(|()| Some(StepState::default()))
    }

    pub(super) fn run_rewrite(&self, rewrite: &Rewrite) -> StepResult<StepState> {
        let mut rows = Tree::default();
        if rewrite.is_filtered || !rewrite.deletes {
            let base = if rewrite.is_filtered { self.get_input_rows() } else { Tree::default() };
            let stage = Stage::new(&self.step.description).with_base_tree(&base);
            let write =
                |output: &mut TaskOutput, _: &mut Vec<u8>, _: &[u8], (key, value): Entry<'_>| {
                    Ok(output.append_edit(0, key, (!rewrite.deletes).then_some(value))?)
                };
            rows = self.run_job(&Tree::default(), |job| {
                let mut output = self.run_producer(job, &stage, &rewrite.producer, write)?;
                Failures::check(output.results).map(|()| output.trees.swap_remove(0))
            })?;
        }
        Ok(StepState { trees: Some(self.attach_indexes(rows, None)?), ..StepState::default() })
    }

    pub(super) fn propagate_rewrite(
        &self,
        rewrite: &Rewrite,
        previous: &Previous<'_>,
    ) -> StepResult<Option<StepState>> {
        let Rewrite { producer, deletes, .. } = rewrite;
        let Some(changes) = self.list_changes(previous)? else { return Ok(None) };
        let Some(affected_keys) = self.find_affected_origins(producer, &changes)? else {
            return Ok(None);
        };
        let (input_rows, previous_rows) = (self.get_input_rows(), previous.get_output().rows);
        let (mut evaluator, mut edits) = (self.create_evaluator(producer)?, Edits::default());

        // An unmatched row passes through.
        for key in &affected_keys {
            edits.set(key, input_rows.get(self.nodes, key)?.as_deref());
        }
        evaluator.evaluate_origins(&affected_keys, &mut |_, (key, value)| {
            edits.set(key, (!deletes).then_some(value));
            Ok(())
        })?;
        // For the other changed rows the query would return what it returned before.
        for key in changes[&self.step.table.id]
            .iter()
            .map(|change| &change.key)
            .filter(|key| !affected_keys.contains(key))
        {
            let (Some(value), Some(previous_value)) =
                (input_rows.get(self.nodes, key)?, previous_rows.get(self.nodes, key)?)
            else {
                continue;
            };
            let mut results = self.recover_results(producer, key, &previous_value)?;
            evaluator.produce_row(
                key,
                Some((key, &value)),
                Some(&mut results),
                &mut |_, (key, produced)| {
                    edits.set(key, Some(if *deletes { &value } else { produced }));
                    Ok(())
                },
            )?;
        }

        let failures = evaluator.finish();
        if !failures.is_empty() && !producer.is_batchable() {
            return Ok(None);
        }
        Failures::check([failures])?;
        let trees = self.attach_indexes(edits.apply(self, &previous_rows)?, Some(previous))?;
        Ok(Some(StepState { trees: Some(trees), ..StepState::default() }))
    }

    /// Returns the query results that the stored output row was built from.
    fn recover_results(&self, producer: &Producer, key: &Key, value: &[u8]) -> Result<Vec<Value>> {
        let result_count = producer.query.as_ref().map_or(0, |query| query.printed.columns.len());
        let mut results = vec![Value::Null; result_count];
        for (cell, value) in producer.cells.iter().zip(self.step.table.decode_row(key, value)?) {
            if let Cell::Result(index) = cell {
                results[*index] = value;
            }
        }
        Ok(results)
    }
}
