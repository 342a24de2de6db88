//! Runs the tasks of one stage, records them in the checkpoint and joins their outputs.

use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::checkpoint::{Checkpoint, StepId, is_data_loss};
use super::context::{BulkContext, Progress};
use super::directory::SpillDirectory;
use super::output::{StreamWriter, TaskOutput};
use super::sort_buffer::SortBuffer;
use super::stream::RecordStream;
use super::writers::ChunkWriters;
use crate::builder::TreeBuilder;
use crate::error::{Result, TreeError};
use crate::node_store::{NodeStore, persist_trees};
use crate::parallel::run_in_parallel;
use crate::tree::{KeyRange, Tree};

/// The checkpoint is committed at most this many times during a stage, because each sync stalls
/// the writers and writes the whole index of their segments again.
const COMMITS_PER_STAGE: usize = 16;

/// Consumed input is released this many times during a stage.
const RELEASES_PER_STAGE: usize = 8;

/// The name and the outputs of a stage.
#[derive(Clone, Debug)]
pub struct Stage {
    pub(super) phase: String,
    pub(super) base_trees: Vec<Tree>,
    pub(super) stream_count: usize,
}

impl Stage {
    /// Returns a stage without outputs. `phase` names it in progress reports.
    pub fn new(phase: impl Into<String>) -> Self {
        Self { phase: phase.into(), base_trees: Vec::new(), stream_count: 0 }
    }

    /// Adds `count` output trees.
    pub fn with_trees(mut self, count: usize) -> Self {
        self.base_trees.resize(self.base_trees.len() + count, Tree::default());
        self
    }

    /// Adds an output tree that starts with the entries of `base`. The tasks must have key ranges,
    /// as in a scan or a reduce, and each may edit only the keys in its range.
    pub fn with_base_tree(mut self, base: &Tree) -> Self {
        self.base_trees.push(base.clone());
        self
    }

    /// Adds `count` output streams.
    pub fn with_streams(self, count: usize) -> Self {
        Self { stream_count: self.stream_count + count, ..self }
    }
}

/// What a stage produced.
#[derive(Serialize, Deserialize)]
pub struct StageOutput<R> {
    /// The output trees. Those of a small stage are in memory and not persisted.
    pub trees: Vec<Tree>,
    /// The output streams.
    pub streams: Vec<RecordStream>,
    /// The return value of each task.
    pub results: Vec<R>,
}

/// One execution of a stage.
pub(super) struct StageRun<'a> {
    pub context: &'a BulkContext,
    pub directory: &'a Arc<SpillDirectory>,
    pub checkpoint: Option<&'a Checkpoint>,
    pub writers: &'a ChunkWriters,
    pub is_small: bool,
    pub id: StepId,
    pub stage: &'a Stage,
    pub record_count: u64,
    /// The key range of each task, for editing base trees.
    pub ranges: &'a [KeyRange],
    pub sort_memory: usize,
    /// Frees the input that only the tasks before the given index needed.
    pub release_input: &'a (dyn Fn(usize) + Sync),
}

/// The state that the tasks of a stage share.
struct Schedule {
    is_finished: Vec<bool>,
    /// Whether a thread is committing, and so will also commit tasks that finish meanwhile.
    is_committing: bool,
    uncommitted_task_count: usize,
    /// Whether a thread is releasing input.
    is_releasing: bool,
    released_task_count: usize,
    free_buffers: Vec<Vec<SortBuffer>>,
}

impl StageRun<'_> {
    /// Runs the tasks that no earlier attempt finished, and returns the joined output.
    pub fn execute<R, E>(
        &self,
        run_task: impl Fn(usize, &mut TaskOutput) -> Result<R, E> + Sync,
    ) -> Result<StageOutput<R>, E>
    where
        R: Serialize + DeserializeOwned + Send,
        E: From<TreeError> + Send,
    {
        let task_count = self.ranges.len();
        let find_recorded = |index| self.checkpoint?.take_result(&self.id.derive(("task", index)));
        let recorded: Vec<Option<StageOutput<R>>> = (0..task_count).map(find_recorded).collect();
        let schedule = Mutex::new(Schedule {
            is_finished: recorded.iter().map(Option::is_some).collect(),
            is_committing: false,
            uncommitted_task_count: 0,
            is_releasing: false,
            released_task_count: 0,
            free_buffers: Vec::new(),
        });
        self.report_progress(&schedule.lock());
        let recorded = Mutex::new(recorded);
        let run_all = || {
            run_in_parallel(self.get_thread_count(), task_count, |index| {
                let recorded_output = recorded.lock()[index].take();
                recorded_output.map_or_else(|| self.execute_task(index, &schedule, &run_task), Ok)
            })
        };
        let outputs = self.run_with_priority(run_all)?;
        drop(schedule);
        let output = self.join_outputs(outputs).inspect_err(|error| {
            if is_data_loss(error) {
                self.directory.mark_damaged();
            }
        })?;
        self.run_with_priority(|| (self.release_input)(task_count));
        Ok(output)
    }

    fn run_with_priority<T: Send>(&self, run: impl Fn() -> T + Sync) -> T {
        if self.is_small { run() } else { self.context.get_priority().run_thread(run) }
    }

    pub fn get_thread_count(&self) -> usize {
        if self.is_small { 1 } else { self.context.get_thread_count() }
    }

    fn execute_task<R: Serialize, E: From<TreeError>>(
        &self,
        index: usize,
        schedule: &Mutex<Schedule>,
        run_task: impl Fn(usize, &mut TaskOutput) -> Result<R, E>,
    ) -> Result<StageOutput<R>, E> {
        self.context.check_cancellation()?;
        if !self.is_small {
            let running_task_count = self.get_thread_count().min(self.ranges.len()) as u64;
            let records_per_task = self.record_count / self.ranges.len() as u64;
            self.context.check_free_space(running_task_count * records_per_task)?;
        }
        let create_buffers =
            || (0..self.stage.stream_count).map(|_| SortBuffer::default()).collect();
        let buffers = schedule.lock().free_buffers.pop().unwrap_or_else(create_buffers);
        let name = format!("{:.16}-{index}", self.id);
        let writer =
            StreamWriter::new(self.context, self.directory, name, buffers, self.sort_memory);
        let nodes = self.writers.get_nodes(index);
        let create_builder = |base: &Tree| {
            // A large stage has persisted its base trees, and must not write them again.
            let base = if self.is_small { base.clone() } else { base.to_stored() };
            let range =
                if base.is_empty() { KeyRange::default() } else { self.ranges[index].clone() };
            TreeBuilder::with_base(nodes, &base, range)
        };
        let builders = self.stage.base_trees.iter().map(create_builder).collect();
        let mut output = TaskOutput { writer, builders };
        let results = vec![run_task(index, &mut output)?];

        let (streams, buffers) = output.writer.into_parts()?;
        schedule.lock().free_buffers.push(buffers);
        let trees = output.builders.into_iter().map(TreeBuilder::finish).collect::<Result<_>>()?;
        let output =
            self.record_output(nodes, ("task", index), StageOutput { trees, streams, results })?;
        self.commit_task(index, schedule)?;
        Ok(output)
    }

    /// Writes the trees of a large stage and appends `output` to the checkpoint.
    fn record_output<R: Serialize>(
        &self,
        nodes: &NodeStore,
        step: impl Serialize,
        mut output: StageOutput<R>,
    ) -> Result<StageOutput<R>> {
        if !self.is_small {
            persist_trees(nodes, &output.trees)?;
            output.trees.iter_mut().for_each(|tree| *tree = tree.to_stored());
        }
        if let Some(checkpoint) = self.checkpoint {
            checkpoint.append(self.writers, self.id.derive(step), &output, &output.trees)?;
        }
        Ok(output)
    }

    /// Makes a finished task durable. One thread commits for all, so the others never wait.
    fn commit_task(&self, index: usize, schedule: &Mutex<Schedule>) -> Result<()> {
        let mut schedule = schedule.lock();
        schedule.is_finished[index] = true;
        schedule.uncommitted_task_count += 1;
        self.report_progress(&schedule);
        if std::mem::replace(&mut schedule.is_committing, true) {
            return Ok(());
        }
        let mut committed_count = 0;
        while schedule.uncommitted_task_count >= self.ranges.len().div_ceil(COMMITS_PER_STAGE) {
            schedule.uncommitted_task_count = 0;
            committed_count = schedule.is_finished.iter().take_while(|&&flag| flag).count();
            MutexGuard::unlocked(&mut schedule, || self.commit_checkpoint())?;
        }
        schedule.is_committing = false;
        // A release truncates hundreds of files, which must not delay the next commit.
        let release_interval = self.ranges.len().div_ceil(RELEASES_PER_STAGE);
        if committed_count >= schedule.released_task_count + release_interval
            && !std::mem::replace(&mut schedule.is_releasing, true)
        {
            schedule.released_task_count = committed_count;
            MutexGuard::unlocked(&mut schedule, || (self.release_input)(committed_count));
            schedule.is_releasing = false;
        }
        Ok(())
    }

    fn commit_checkpoint(&self) -> Result<()> {
        self.checkpoint.map_or(Ok(()), |checkpoint| checkpoint.commit(self.writers))
    }

    fn report_progress(&self, schedule: &Schedule) {
        let finished_count = schedule.is_finished.iter().filter(|&&flag| flag).count();
        let done = (u128::from(self.record_count) * finished_count as u128)
            .checked_div(self.ranges.len() as u128)
            .map_or(self.record_count, |done| done as u64);
        let (phase, total) = (&self.stage.phase, self.record_count);
        self.context.report_progress(Progress { phase, done, total });
    }

    fn join_outputs<R>(&self, outputs: Vec<StageOutput<R>>) -> Result<StageOutput<R>> {
        let mut streams = Vec::new();
        streams.resize_with(self.stage.stream_count, RecordStream::default);
        let (mut task_trees, mut results) = (Vec::new(), Vec::new());
        for output in outputs {
            streams.iter_mut().zip(output.streams).for_each(|(stream, part)| stream.append(part));
            results.extend(output.results);
            task_trees.push(output.trees);
        }
        Ok(StageOutput { trees: self.join_trees(&task_trees)?, streams, results })
    }

    fn join_trees(&self, task_trees: &[Vec<Tree>]) -> Result<Vec<Tree>> {
        let recorded = self.checkpoint.and_then(|checkpoint| {
            checkpoint.take_result::<StageOutput<()>>(&self.id.derive("trees"))
        });
        if let Some(recorded) = recorded {
            return Ok(recorded.trees);
        }
        let nodes = self.writers.get_nodes(0);
        let has_written_trees = !self.is_small && !self.stage.base_trees.is_empty();
        if has_written_trees {
            self.writers.sync()?;
            // Concatenation is serial, and would wait for the disk at both edges of every part.
            run_in_parallel(self.get_thread_count(), task_trees.len(), |index| {
                task_trees[index].iter().filter(|part| !part.is_empty()).try_for_each(|part| {
                    part.get_key_at(nodes, 0).and(part.get_key_at(nodes, part.len() - 1)).map(drop)
                })
            })?;
        }
        let concatenate_parts = |tree_index: usize| {
            let parts: Vec<_> = task_trees.iter().map(|trees| trees[tree_index].clone()).collect();
            Tree::concatenate(nodes, &parts)
        };
        let trees = run_in_parallel(
            self.get_thread_count(),
            self.stage.base_trees.len(),
            concatenate_parts,
        )?;
        let output = StageOutput::<()> { trees, streams: Vec::new(), results: Vec::new() };
        let output = self.record_output(nodes, "trees", output)?;
        self.commit_checkpoint()?;
        if has_written_trees && self.checkpoint.is_none() {
            self.writers.sync()?;
        }
        Ok(output.trees)
    }
}
