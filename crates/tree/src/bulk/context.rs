//! The resources of bulk jobs, and how they are divided among threads and tasks.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anabranch_store::{BulkPriority, DiskStore, FileSystem};

use super::segment::MAX_BLOCK_SIZE;
use crate::budget::WorkBudget;
use crate::error::{Result, TreeError};
use crate::node_store::NodeStore;
use crate::parallel::get_core_count;

const DEFAULT_MEMORY_LIMIT: usize = 1 << 30;
const DEFAULT_RECORDS_PER_TASK: u64 = 4096;

/// Fewer threads run if each would get less memory than this.
const MIN_MEMORY_PER_THREAD: usize = 32 << 20;

/// With 32 threads, a kill loses at most an eighth of one stage. More tasks would mean more and
/// shorter runs, and more nodes rewritten between parts.
const MAX_TASK_COUNT: u64 = 256;

/// A stage with fewer tasks' worth of records than this runs as one task, without files.
const MIN_TASK_COUNT: u64 = 4;

/// The disk space that a job with a reserve leaves to other writers.
const MIN_RESERVE_BYTES: u64 = 64 << 20;
/// The estimate of what a running task still writes for each of its records.
const RESERVE_BYTES_PER_RECORD: u64 = 256;
const MAX_RESERVE_RECORD_COUNT: u64 = 8 << 20;

/// The state of the running stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress<'a> {
    /// The name of the stage.
    pub phase: &'a str,
    /// The estimated number of records in finished tasks, including those of an earlier attempt.
    pub done: u64,
    /// The number of records in the stage.
    pub total: u64,
}

type ProgressCallback = dyn Fn(Progress<'_>) + Send + Sync;

/// What the queries of one task may consume, before an allowance for the size of their input.
#[derive(Clone)]
pub struct EvaluationLimits {
    /// The processor time.
    pub cpu_time: Duration,
    /// The bytes of results, and those of temporary files.
    pub output_bytes: u64,
    /// If set, it receives the message of an exceeded limit, and the task continues until it is cancelled.
    pub report_excess: Option<Arc<dyn Fn(String) + Send + Sync>>,
}

/// The directory that holds one subdirectory for each job that spills.
#[derive(Clone)]
pub(super) struct Scratch {
    pub file_system: Arc<dyn FileSystem>,
    pub path: PathBuf,
}

/// The store, limits and callbacks of bulk jobs. Creating or cloning one does no I/O.
#[derive(Clone)]
pub struct BulkContext {
    nodes: NodeStore,
    pub(super) scratch: Option<Scratch>,
    pub(super) checkpoint_store: Option<DiskStore>,
    /// A directory on the disk that jobs must not fill.
    reserve_directory: Option<PathBuf>,
    min_reserve_bytes: u64,
    priority: Option<BulkPriority>,
    thread_count: Option<usize>,
    memory_limit: usize,
    records_per_task: u64,
    progress_callback: Option<Arc<ProgressCallback>>,
    cancellation_flag: Option<Arc<AtomicBool>>,
    evaluation_limits: Option<EvaluationLimits>,
    /// The limit of [`Self::with_work_limit`].
    row_budget: Option<Arc<WorkBudget>>,
    has_fetch_limit: bool,
}

impl BulkContext {
    /// Returns a context with all cores, a memory limit of 1 GiB, and no scratch directory.
    pub fn new(nodes: &NodeStore) -> Self {
        Self {
            nodes: nodes.clone(),
            scratch: None,
            checkpoint_store: None,
            reserve_directory: None,
            min_reserve_bytes: 0,
            priority: None,
            thread_count: None,
            memory_limit: DEFAULT_MEMORY_LIMIT,
            records_per_task: DEFAULT_RECORDS_PER_TASK,
            progress_callback: None,
            cancellation_flag: None,
            evaluation_limits: None,
            row_budget: None,
            has_fetch_limit: true,
        }
    }

    /// Replaces the node store.
    pub fn with_nodes(self, nodes: &NodeStore) -> Self {
        Self { nodes: nodes.clone(), ..self }
    }

    /// Spills to `path`, which is created when needed and may be shared by processes. Without a
    /// scratch directory, streams stay in memory whatever the memory limit.
    pub fn with_scratch_directory(
        self,
        file_system: Arc<dyn FileSystem>,
        path: impl Into<PathBuf>,
    ) -> Self {
        Self { scratch: Some(Scratch { file_system, path: path.into() }), ..self }
    }

    /// Makes [`BulkContext::run_job`] resumable, if there is a scratch directory. `store` is the
    /// store that the node store writes to. Checkpoints pin their chunks in it until
    /// [`BulkContext::clear_checkpoints`].
    pub fn with_checkpoints(self, store: &DiskStore) -> Self {
        Self { checkpoint_store: Some(store.clone()), ..self }.with_space_reserve(store)
    }

    /// Makes a large stage fail while the disk of `store` still has room for other writers.
    pub fn with_space_reserve(self, store: &DiskStore) -> Self {
        Self { reserve_directory: Some(store.directory().to_owned()), ..self }
    }

    /// Raises the room that [`BulkContext::with_space_reserve`] leaves to at least `min_reserve_bytes`.
    pub fn with_min_reserve(self, min_reserve_bytes: u64) -> Self {
        Self { min_reserve_bytes, ..self }
    }

    /// Sets the largest number of threads. Fewer run if the memory limit is below 32 MiB each.
    pub fn with_thread_count(self, thread_count: usize) -> Self {
        Self { thread_count: Some(thread_count), ..self }
    }

    /// Sets the bytes that one job may use for buffers. The node cache is not included.
    pub fn with_memory_limit(self, memory_limit: usize) -> Self {
        Self { memory_limit, ..self }
    }

    /// Sets the fewest records in a task (4,096 by default). Tests lower it to get many tasks,
    /// spill files and checkpoints from a small input.
    pub fn with_records_per_task(self, records_per_task: u64) -> Self {
        Self { records_per_task: records_per_task.max(1), ..self }
    }

    /// Sets the priority of the threads that run large stages.
    pub fn with_priority(self, priority: BulkPriority) -> Self {
        Self { priority: Some(priority), ..self }
    }

    /// Like [`BulkContext::with_priority`], unless a priority has been set.
    pub fn with_default_priority(self, priority: BulkPriority) -> Self {
        Self { priority: self.priority.or(Some(priority)), ..self }
    }

    /// Calls `callback`, from any thread, when a stage starts and when a task finishes.
    pub fn with_progress(self, callback: impl Fn(Progress<'_>) + Send + Sync + 'static) -> Self {
        Self { progress_callback: Some(Arc::new(callback)), ..self }
    }

    /// Makes jobs fail with [`TreeError::Cancelled`] once `flag` is true.
    pub fn with_cancellation(self, flag: Arc<AtomicBool>) -> Self {
        Self { cancellation_flag: Some(flag), ..self }
    }

    /// Sets the limits that tasks which run queries observe. By default there are none.
    pub fn with_evaluation_limits(self, evaluation_limits: Option<EvaluationLimits>) -> Self {
        Self { evaluation_limits, ..self }
    }

    /// Returns the limits of [`BulkContext::with_evaluation_limits`].
    pub fn get_evaluation_limits(&self) -> Option<&EvaluationLimits> {
        self.evaluation_limits.as_ref()
    }

    /// Lets a job read tables of any size through a node store that fetches their chunks.
    pub fn without_fetch_limit(self) -> Self {
        Self { has_fetch_limit: false, ..self }
    }

    /// Returns whether the node store fetches chunks, and a job must therefore refuse a large input.
    pub fn has_fetch_limit(&self) -> bool {
        self.has_fetch_limit && self.nodes.get_fetcher().is_some()
    }

    /// Makes [`Self::add_work`] fail once this context and its clones have counted `row_count` rows.
    pub fn with_work_limit(self, row_count: u32) -> Self {
        Self { row_budget: Some(Arc::new(WorkBudget::new(row_count.into()))), ..self }
    }

    /// Counts work that takes as long as processing `row_count` rows. Fails with
    /// [`TreeError::Cancelled`] if that exceeds the limit, or the budget of the node store.
    pub fn add_work(&self, row_count: u32) -> Result<()> {
        self.nodes.add_work(row_count.into())?;
        self.row_budget.as_ref().map_or(Ok(()), |budget| budget.add_work(row_count.into()))
    }

    /// Fails unless the budget allows a stage of `task_count` tasks, which creates threads and files.
    pub(super) fn require_stage_work(&self, task_count: usize) -> Result<()> {
        self.nodes.require_work(task_count as u64 * self.records_per_task)
    }

    /// The node store that jobs read and write.
    pub fn nodes(&self) -> &NodeStore {
        &self.nodes
    }

    /// Returns the priority of the threads that do bulk work.
    pub fn get_priority(&self) -> BulkPriority {
        self.priority.unwrap_or_default()
    }

    /// Returns the bytes that one job may use for buffers.
    pub fn get_memory_limit(&self) -> usize {
        self.memory_limit
    }

    /// Returns an error if the cancellation flag is set.
    #[inline]
    pub fn check_cancellation(&self) -> Result<()> {
        match &self.cancellation_flag {
            Some(flag) if flag.load(Ordering::Relaxed) => Err(TreeError::Cancelled),
            _ => Ok(()),
        }
    }

    /// Fails unless the disk can take the output of `running_record_count` records and other
    /// processes' commits. A job with checkpoints keeps its files after a failure, so a disk that
    /// it fills would stay full.
    pub(super) fn check_free_space(&self, running_record_count: u64) -> Result<()> {
        let (Some(scratch), Some(directory)) = (&self.scratch, &self.reserve_directory) else {
            return Ok(());
        };
        let reserve_bytes = MIN_RESERVE_BYTES.max(self.min_reserve_bytes)
            + running_record_count.min(MAX_RESERVE_RECORD_COUNT) * RESERVE_BYTES_PER_RECORD;
        match scratch.file_system.get_free_bytes(directory) {
            Some(free_bytes) if free_bytes < reserve_bytes => {
                let path = directory.clone();
                Err(TreeError::LowDiskSpace { path, free_bytes, reserve_bytes })
            }
            _ => Ok(()),
        }
    }

    /// Passes `progress` to the progress callback.
    pub fn report_progress(&self, progress: Progress<'_>) {
        if let Some(callback) = &self.progress_callback {
            callback(progress);
        }
    }

    /// Returns the number of threads that a large stage uses.
    pub fn get_thread_count(&self) -> usize {
        let thread_count = self.thread_count.unwrap_or_else(get_core_count);
        thread_count.min(self.memory_limit / MIN_MEMORY_PER_THREAD).max(1)
    }

    /// Returns the number of tasks to divide `record_count` records into. It depends on neither
    /// threads nor memory, so a job can resume with other limits.
    pub fn get_task_count(&self, record_count: u64) -> usize {
        match record_count / self.records_per_task {
            ..MIN_TASK_COUNT => 1,
            task_count => task_count.min(MAX_TASK_COUNT) as usize,
        }
    }

    /// Returns `percent` of one thread's memory. What the shares below leave is for I/O buffers,
    /// block indexes, unwritten nodes and what the allocator retains from the previous stage.
    fn get_thread_memory(&self, percent: usize) -> usize {
        self.memory_limit / self.get_thread_count() / 100 * percent
    }

    /// Returns the bytes that one task may use to sort the records that it emits.
    pub(super) fn get_sort_memory(&self, is_merging: bool) -> usize {
        self.get_thread_memory(if is_merging { 25 } else { 45 })
    }

    /// Returns the bytes that one task reads ahead from the runs that it merges. It holds at least
    /// one block of each run.
    pub(super) fn get_merge_memory(&self) -> usize {
        self.get_thread_memory(25)
    }

    /// Returns the bytes of segments that a job without checkpoints keeps instead of spilling.
    pub(super) fn get_segment_memory(&self) -> usize {
        self.memory_limit / 10
    }

    /// Returns the largest number of runs that one task merges.
    pub(super) fn get_max_run_count(&self) -> usize {
        (self.get_thread_memory(40) / MAX_BLOCK_SIZE).max(4)
    }
}
