//! A sequence of stages that share spill files and a checkpoint.
//!
//! A stage is identified by the job's ID and its position in the job. A resumed job makes the same
//! calls as the first attempt, and recorded tasks return their results without running.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anabranch_base::HASH_LENGTH;
use anabranch_store::WriteGuard;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::BulkContext;
use super::checkpoint::{Checkpoint, StepId, remove_checkpoint};
use super::directory::SpillDirectory;
use super::merge::SortedRecords;
use super::output::{StreamWriter, TaskOutput};
use super::sample::choose_ranges;
use super::segment::Segment;
use super::sort_buffer::SortBuffer;
use super::stage::{Stage, StageOutput, StageRun};
use super::stream::RecordStream;
use super::writers::ChunkWriters;
use crate::error::{Result, TreeError};
use crate::layered::{LayeredCursor, LayeredTree};
use crate::node_store::persist_trees;
use crate::parallel::run_in_parallel;
use crate::tree::{KeyRange, Tree};

/// A running bulk job. Dropping it removes the spill files that no checkpoint needs.
pub struct Job {
    context: BulkContext,
    id: StepId,
    stage_count: u64,
    writer_count: AtomicU64,
    temporary_directory: Arc<SpillDirectory>,
    /// Whether the first large stage should open a checkpoint.
    should_open_checkpoint: bool,
    checkpoint: Option<(Checkpoint, Arc<SpillDirectory>)>,
}

/// The choices of a reduce that depend on the memory limit, recorded so that a resumed job with
/// another limit makes the same ones.
#[derive(Serialize, Deserialize)]
struct ReducePlan {
    ranges: Vec<KeyRange>,
    max_run_count: usize,
}

/// What a stage holds while it runs.
struct StageResources {
    id: StepId,
    is_small: bool,
    writers: ChunkWriters,
    /// Keeps garbage collection from missing chunks that are written but not yet pinned.
    _guard: Option<WriteGuard>,
}

impl BulkContext {
    /// Runs `body` as a job. With checkpoints, it resumes any earlier attempt with the same
    /// `job_id`, and a finished job returns its results again at once. The ID must therefore be a
    /// hash of everything that the results depend on.
    ///
    /// `body` runs a second time, from nothing, if a spill file turns out to be damaged.
    pub fn run_job<T, E: From<TreeError>>(
        &self,
        job_id: [u8; HASH_LENGTH],
        mut body: impl FnMut(&mut Job) -> Result<T, E>,
    ) -> Result<T, E> {
        let mut is_retry = false;
        loop {
            let mut job =
                Job { id: StepId(job_id), should_open_checkpoint: true, ..self.start_job() };
            let result = body(&mut job);
            let mut is_damaged = job.temporary_directory.is_damaged();
            if let Some((checkpoint, directory)) = &job.checkpoint {
                is_damaged |= directory.is_damaged();
                if result.is_ok() {
                    checkpoint.remove_spill_files()?;
                } else if is_damaged {
                    remove_checkpoint(&checkpoint.directory, &checkpoint.store)?;
                }
            }
            if result.is_ok() || !is_damaged || std::mem::replace(&mut is_retry, true) {
                return result;
            }
        }
    }

    /// Returns a job that records no checkpoints, for input that cannot be read again.
    pub fn start_job(&self) -> Job {
        let directory =
            SpillDirectory::new_temporary(self.scratch.clone(), self.get_segment_memory());
        Job {
            context: self.clone(),
            id: StepId::default(),
            stage_count: 0,
            writer_count: AtomicU64::new(0),
            temporary_directory: Arc::new(directory),
            should_open_checkpoint: false,
            checkpoint: None,
        }
    }
}

impl Job {
    /// The context that started this job.
    pub fn context(&self) -> &BulkContext {
        &self.context
    }

    /// Returns a writer of `stream_count` streams, for records that arrive outside a stage. Each
    /// writer takes the memory of one of the context's threads.
    pub fn create_stream_writer(&self, stream_count: usize) -> StreamWriter {
        let name = format!("writer-{}", self.writer_count.fetch_add(1, Ordering::Relaxed));
        let buffers = (0..stream_count).map(|_| SortBuffer::default()).collect();
        let memory_limit = self.context.get_sort_memory(false);
        StreamWriter::new(&self.context, &self.temporary_directory, name, buffers, memory_limit)
    }

    /// Runs `run_task` for each index below `task_count`. The tasks' results are recorded in the
    /// checkpoint, so they should be small.
    ///
    /// `record_count` estimates the size of the input. [`BulkContext::get_task_count`] gives a
    /// suitable `task_count` for it. If tasks fail, the error of the lowest index is returned.
    pub fn run_tasks<R, E>(
        &mut self,
        stage: &Stage,
        task_count: usize,
        record_count: u64,
        run_task: impl Fn(usize, &mut TaskOutput) -> Result<R, E> + Sync,
    ) -> Result<StageOutput<R>, E>
    where
        R: Serialize + DeserializeOwned + Send,
        E: From<TreeError> + Send,
    {
        let ranges = vec![KeyRange::default(); task_count];
        let resources = self.start_stage(stage, self.context.get_task_count(record_count))?;
        self.describe_run(&resources, stage, record_count, &ranges).execute(run_task)
    }

    /// Divides `tree` into key ranges and runs `run_task` with a cursor over each.
    pub fn scan_tree<R, E>(
        &mut self,
        stage: &Stage,
        tree: &(impl Clone + Into<LayeredTree>),
        run_task: impl Fn(&mut LayeredCursor, &mut TaskOutput) -> Result<R, E> + Sync,
    ) -> Result<StageOutput<R>, E>
    where
        R: Serialize + DeserializeOwned + Send,
        E: From<TreeError> + Send,
    {
        let tree: LayeredTree = tree.clone().into();
        let task_count = self.context.get_task_count(tree.len());
        let resources = self.start_stage(stage, task_count)?;
        let nodes = self.context.nodes();
        let ranges = tree.split_ranges(nodes, task_count)?;
        self.describe_run(&resources, stage, tree.len(), &ranges)
            .execute(|index, output| run_task(&mut tree.scan_range(nodes, &ranges[index]), output))
    }

    /// Sorts `stream`, divides it into key ranges and runs `run_task` on each. All records with
    /// one key reach the same task, ordered by value.
    pub fn reduce<R, E>(
        &mut self,
        stage: &Stage,
        stream: RecordStream,
        run_task: impl Fn(&mut SortedRecords<'_>, &mut TaskOutput) -> Result<R, E> + Sync,
    ) -> Result<StageOutput<R>, E>
    where
        R: Serialize + DeserializeOwned + Send,
        E: From<TreeError> + Send,
    {
        self.reduce_groups(stage, stream, <[u8]>::len, run_task)
    }

    /// Like [`Job::reduce`], but all records of a group reach the same task. A key's group is its
    /// first `get_prefix_length(key)` bytes, and no group may be a prefix of another.
    pub fn reduce_groups<R, E>(
        &mut self,
        stage: &Stage,
        stream: RecordStream,
        get_prefix_length: impl Fn(&[u8]) -> usize,
        run_task: impl Fn(&mut SortedRecords<'_>, &mut TaskOutput) -> Result<R, E> + Sync,
    ) -> Result<StageOutput<R>, E>
    where
        R: Serialize + DeserializeOwned + Send,
        E: From<TreeError> + Send,
    {
        let record_count = stream.get_record_count();
        let task_count = self.context.get_task_count(record_count);
        let is_durable = stream.segments.iter().any(Segment::is_durable);
        // A stage that releases recorded spill files must itself be recorded.
        let resources =
            self.start_stage(stage, if is_durable { task_count.max(2) } else { task_count })?;
        let mut runs = stream.into_runs();
        let plan = self.choose_plan(&resources, || ReducePlan {
            ranges: choose_ranges(
                runs.iter().flatten().map(Segment::sample),
                task_count,
                get_prefix_length,
            ),
            max_run_count: self.context.get_max_run_count(),
        })?;
        while runs.len() > plan.max_run_count && self.context.scratch.is_some() {
            let previous_run_count = runs.len();
            let merged_count = plan.max_run_count.min(runs.len() - plan.max_run_count + 1);
            let inputs: Vec<_> = runs.drain(..merged_count).collect();
            runs.extend(self.merge_runs(&resources, stage, &plan.ranges, &inputs)?);
            // Segments that hold one repeated key cannot be chained into fewer runs.
            if runs.len() >= previous_run_count {
                break;
            }
        }
        let run = self.describe_run(&resources, stage, record_count, &plan.ranges);
        self.reduce_runs(run, &runs, run_task)
    }

    /// Returns `base` with the records of `stream` inserted. Their keys must be distinct.
    pub fn build_tree(&mut self, phase: &str, base: &Tree, stream: RecordStream) -> Result<Tree> {
        let stage = Stage::new(phase).with_base_tree(base);
        let mut output = self.reduce(&stage, stream, |records, output| {
            while let Some((key, value)) = records.next()? {
                output.append(0, key, value)?;
            }
            Ok::<_, TreeError>(())
        })?;
        Ok(output.trees.swap_remove(0))
    }

    /// `task_count` is the number of tasks that the size of the input calls for.
    fn start_stage(&mut self, stage: &Stage, task_count: usize) -> Result<StageResources> {
        self.stage_count += 1;
        let id = self.id.derive((self.stage_count, &stage.base_trees, stage.stream_count));
        let nodes = self.context.nodes();
        if task_count == 1 {
            return Ok(StageResources {
                id,
                is_small: true,
                writers: ChunkWriters::from_context(&self.context),
                _guard: None,
            });
        }
        self.context.require_stage_work(task_count)?;
        if std::mem::take(&mut self.should_open_checkpoint) {
            self.checkpoint = Checkpoint::open(&self.context, &self.id)?.map(|checkpoint| {
                let directory = SpillDirectory::new_durable(checkpoint.directory.clone());
                (checkpoint, Arc::new(directory))
            });
        }
        let mut guard = None;
        if let Some((checkpoint, _)) = &self.checkpoint {
            checkpoint.discard_uncommitted();
            if !checkpoint.store.is_job_handle() {
                guard = Some(checkpoint.store.begin_write()?);
            }
        }
        persist_trees(nodes, &stage.base_trees)?;
        if self.checkpoint.is_some() && stage.base_trees.iter().any(|base| !base.is_empty()) {
            nodes.get_chunk_store().sync()?;
        }
        let writers = ChunkWriters::create(&self.context, task_count)?;
        Ok(StageResources { id, is_small: false, writers, _guard: guard })
    }

    fn get_checkpoint(
        &self,
        resources: &StageResources,
    ) -> Option<&(Checkpoint, Arc<SpillDirectory>)> {
        self.checkpoint.as_ref().filter(|_| !resources.is_small)
    }

    fn describe_run<'a>(
        &'a self,
        resources: &'a StageResources,
        stage: &'a Stage,
        record_count: u64,
        ranges: &'a [KeyRange],
    ) -> StageRun<'a> {
        let checkpoint = self.get_checkpoint(resources);
        StageRun {
            context: &self.context,
            directory: checkpoint.map_or(&self.temporary_directory, |(_, directory)| directory),
            checkpoint: checkpoint.map(|(checkpoint, _)| checkpoint),
            writers: &resources.writers,
            is_small: resources.is_small,
            id: resources.id.derive(ranges),
            stage,
            record_count,
            ranges,
            sort_memory: self.context.get_sort_memory(false),
            release_input: &|_| {},
        }
    }

    /// Returns the plan of an earlier attempt, or records the result of `create_plan`.
    fn choose_plan(
        &self,
        resources: &StageResources,
        create_plan: impl FnOnce() -> ReducePlan,
    ) -> Result<ReducePlan> {
        let Some((checkpoint, _)) = self.get_checkpoint(resources) else {
            return Ok(create_plan());
        };
        let step_id = resources.id.derive("plan");
        if let Some(plan) = checkpoint.take_result(&step_id) {
            return Ok(plan);
        }
        let plan = create_plan();
        checkpoint.append(&resources.writers, step_id, &plan, &[])?;
        Ok(plan)
    }

    /// Rewrites `runs` as fewer runs, because one task could not read them all at once.
    fn merge_runs(
        &self,
        resources: &StageResources,
        stage: &Stage,
        ranges: &[KeyRange],
        runs: &[Vec<Segment>],
    ) -> Result<Vec<Vec<Segment>>> {
        let stage = Stage::new(format!("{} (merging runs)", stage.phase)).with_streams(1);
        let record_count = runs.iter().flatten().map(Segment::record_count).sum();
        let run = self.describe_run(resources, &stage, record_count, ranges);
        let run = StageRun { id: run.id.derive(runs), ..run };
        let mut output = self.reduce_runs(run, runs, |records, output| {
            while let Some((key, value)) = records.next()? {
                output.emit(0, key, value)?;
            }
            Ok::<_, TreeError>(())
        })?;
        Ok(output.streams.swap_remove(0).into_runs())
    }

    fn reduce_runs<R, E>(
        &self,
        run: StageRun<'_>,
        runs: &[Vec<Segment>],
        run_task: impl Fn(&mut SortedRecords<'_>, &mut TaskOutput) -> Result<R, E> + Sync,
    ) -> Result<StageOutput<R>, E>
    where
        R: Serialize + DeserializeOwned + Send,
        E: From<TreeError> + Send,
    {
        let ranges = run.ranges;
        let find_directory = |segment: &Segment| match &self.checkpoint {
            Some((_, directory)) if segment.is_durable() => &**directory,
            _ => &*self.temporary_directory,
        };
        let segments: Vec<_> = runs.iter().flatten().collect();
        let final_thread_count = run.get_thread_count();
        let release_input = |task_count: usize| {
            let start = ranges.get(task_count).and_then(|range| range.start.as_ref());
            // During the stage the other threads are busy. At its end they would wait.
            let thread_count = if start.is_none() { final_thread_count } else { 1 };
            let Ok(_) = run_in_parallel(thread_count, segments.len(), |index| {
                segments[index].release_blocks(find_directory(segments[index]), start);
                Ok::<_, Infallible>(())
            });
        };
        let sort_memory = self.context.get_sort_memory(true);
        StageRun { sort_memory, release_input: &release_input, ..run }.execute(|index, output| {
            let mut records =
                SortedRecords::open(&self.context, &find_directory, runs, &ranges[index])?;
            run_task(&mut records, output)
        })
    }
}
