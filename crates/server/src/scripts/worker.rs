//! The threads that run scripts, so that a round can stop waiting for one.
//!
//! The budget bounds a script's work, but not its waits for a disk. A round therefore waits for each
//! script only for a short time. The script then runs on by itself, which warms the caches or finds
//! that it exceeds the budget, and its result is discarded.

use std::collections::BTreeSet;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, Commit, CommitContent, CommitSeries, History};
use anabranch_protocol::{ScriptOutcome, ScriptRequest};
use anabranch_sql::{ReadSet, ScriptEngine, ScriptFailure, SqlError, Transaction};
use anabranch_table::TableId;
use anabranch_tree::DeltaScope;
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use crate::clock::get_wall_time;
use crate::error::{Result, ServerError};
use crate::task::{SQL_STACK_BYTES, catch_panic};

/// All but one of them run scripts that a round has stopped waiting for.
const MAX_WORKER_COUNT: usize = 4;

/// The end of a script that its round did not wait for: its index and its failure, if it exceeded a limit.
pub(crate) type Overrun = Option<(usize, ScriptFailure)>;

/// One script of a request.
pub(super) struct Task {
    pub request: Arc<ScriptRequest>,
    pub token_id: u64,
    pub index: usize,
    pub timeout: Duration,
    /// The outcome, if it is known without running the script.
    pub failure: Option<ScriptFailure>,
}

/// The outcome of a task with its commit, which follows its stashed parts, or an error of this node.
pub(super) type TaskResult = Result<(ScriptOutcome, Vec<Commit>)>;

/// The results of the next tasks of a batch.
pub(super) struct BatchResults {
    pub results: Vec<TaskResult>,
    /// Whether the batch has no further results.
    pub is_last: bool,
    /// Present if the task after the last result is still running.
    pub overrun: Option<oneshot::Receiver<Overrun>>,
}

/// A batch that a worker runs. Dropping it ends the batch after its current task.
pub(super) struct RunningBatch(Arc<Batch>);

impl RunningBatch {
    /// Returns the new results, once the batch has ended or `interval` has passed.
    pub fn take_results(&self, interval: Duration) -> BatchResults {
        let (end_time, mut progress) = (Instant::now() + interval, self.0.progress.lock());
        while let Some(time) = progress.deadline.map(|deadline| deadline.min(end_time))
            && Instant::now() < time
        {
            self.0.finished.wait_until(&mut progress, time);
        }
        let is_overrun = progress.deadline.is_some_and(|deadline| deadline <= Instant::now());
        let (sender, overrun) = is_overrun.then(oneshot::channel).unzip();
        progress.overrun = sender;
        let is_last = is_overrun || progress.deadline.is_none();
        BatchResults { results: std::mem::take(&mut progress.results), is_last, overrun }
    }
}

impl Drop for RunningBatch {
    fn drop(&mut self) {
        self.0.progress.lock().overrun.get_or_insert_with(|| oneshot::channel().0);
    }
}

struct Batch {
    branch: Branch,
    tasks: Vec<Task>,
    /// No task but the first starts after this time.
    last_start_time: Instant,
    progress: Mutex<Progress>,
    finished: Condvar,
}

struct Progress {
    results: Vec<TaskResult>,
    /// When the round stops waiting for the current task, or `None` after the last one.
    deadline: Option<Instant>,
    /// Set when the round has stopped waiting.
    overrun: Option<oneshot::Sender<Overrun>>,
}

pub(super) struct WorkerPool {
    history: History,
    /// The workers without a batch. The last one has the most recent plans.
    idle: Arc<Mutex<Vec<usize>>>,
    senders: Vec<mpsc::Sender<Arc<Batch>>>,
}

impl WorkerPool {
    pub fn new(history: &History) -> Self {
        let nodes = history.get_nodes().with_deferred_edits(DeltaScope::Private);
        Self { history: history.with_nodes(&nodes), idle: Arc::default(), senders: Vec::new() }
    }

    /// Starts the first of `tasks`, and those that can start before `last_start_time`, on the head of
    /// `branch`. It fails if every worker is busy.
    pub fn start_batch(
        &mut self,
        branch: &Branch,
        tasks: Vec<Task>,
        last_start_time: Instant,
    ) -> Result<RunningBatch> {
        let deadline = Some(Instant::now() + tasks.first().expect("a job has a task").timeout);
        let progress = Mutex::new(Progress { results: Vec::new(), deadline, overrun: None });
        let (branch, finished) = (branch.clone(), Condvar::new());
        let batch = Arc::new(Batch { branch, tasks, last_start_time, progress, finished });
        let index = self.take_worker()?;
        let sent = self.senders[index].send(Arc::clone(&batch));
        sent.map_err(|_| ServerError::create_unavailable("a thread for scripts has ended"))?;
        Ok(RunningBatch(batch))
    }

    fn take_worker(&mut self) -> Result<usize> {
        if let Some(index) = self.idle.lock().pop() {
            return Ok(index);
        }
        let index = self.senders.len();
        if index == MAX_WORKER_COUNT {
            return Err(ServerError::create_unavailable(
                "the leader is running other slow scripts",
            ));
        }
        let (sender, receiver) = mpsc::channel::<Arc<Batch>>();
        let (history, idle) = (self.history.clone(), Arc::clone(&self.idle));
        let run_batches = move || {
            let mut engine = ScriptEngine::new(history.get_nodes().clone());
            for batch in receiver {
                batch.run_tasks(&history, &mut engine, || idle.lock().push(index));
            }
        };
        let builder = std::thread::Builder::new().name("script".into()).stack_size(SQL_STACK_BYTES);
        builder.spawn(run_batches).map_err(|it| ServerError::create_unavailable(it.to_string()))?;
        self.senders.push(sender);
        Ok(index)
    }
}

impl Batch {
    /// Calls `set_idle` before it reports the end, so that the next batch gets the same plans.
    fn run_tasks(&self, history: &History, engine: &mut ScriptEngine, set_idle: impl FnOnce()) {
        let mut series = CommitSeries::new(history, self.branch.clone());
        for (position, task) in self.tasks.iter().enumerate() {
            let result = catch_panic(|| Ok(run_task(engine, &mut series, task, None)));
            let result = result.unwrap_or_else(|error| {
                *engine = ScriptEngine::new(history.get_nodes().clone());
                Err(error)
            });
            let (now, mut progress) = (Instant::now(), self.progress.lock());
            let result = result.or_else(convert_task_error);
            if let Some(sender) = progress.overrun.take() {
                set_idle();
                let failure = result.ok().and_then(|(outcome, _)| outcome.err());
                let failure =
                    failure.filter(|it| matches!(it, ScriptFailure::Other(ErrorCode::Limit, _)));
                return drop(sender.send(failure.map(|failure| (task.index, failure))));
            }
            let next = self.tasks.get(position + 1);
            let next = next.filter(|_| result.is_ok() && now < self.last_start_time);
            progress.results.push(result);
            let deadline = next.map(|next| now + next.timeout);
            // The round sleeps until the earlier deadline, which may be later than this one.
            if deadline < std::mem::replace(&mut progress.deadline, deadline) {
                self.finished.notify_one();
            }
            if deadline.is_none() {
                return set_idle();
            }
        }
    }
}

/// Makes `error` the outcome of its task, unless its cause lies in this node.
pub(super) fn convert_task_error(error: ServerError) -> TaskResult {
    match error.is_local() {
        true => Err(error),
        false => Ok((Err(ScriptFailure::new(error.get_code(), error)), Vec::new())),
    }
}

/// Runs `task` on the rows of `series`, and adds the tables that it reads to `read_tables`, if that is given.
pub(super) fn run_task(
    engine: &mut ScriptEngine,
    series: &mut CommitSeries,
    task: &Task,
    read_tables: Option<&mut BTreeSet<TableId>>,
) -> TaskResult {
    if let Some(failure) = &task.failure {
        return Ok((Err(failure.clone()), Vec::new()));
    }
    let (request, nonce) = (&task.request, rand::random::<u64>());
    let ((script, message), time) =
        (&request.scripts[task.index], get_wall_time().as_micros() as i64);
    let salt = [&request.id.clone.0[..], &nonce.to_le_bytes()].concat();
    let mut transaction = Transaction::with_start_time(series.get_rows()?, time, &salt);
    // A script of one statement has no `read_set`.
    transaction.last_reads = read_tables.is_some().then(ReadSet::default);
    let result = engine.run_script(&mut transaction, script);
    if let Some(tables) = read_tables {
        let reads = transaction.read_set.iter().chain(&transaction.last_reads);
        tables.extend(reads.flat_map(|it| it.tables.keys()));
    }
    let (output, parts) = match result {
        Ok(result) => result,
        Err(error) => return Ok((Err(convert_script_error(error)?), Vec::new())),
    };
    let (author, message) = (request.author.clone(), message.clone());
    let content = CommitContent { author, time, nonce, message, ..CommitContent::default() };
    let commits = series.add_commit(transaction.snapshot, (transaction.reads, parts), content)?;
    Ok((Ok((output, commits.last().map(Commit::id))), commits))
}

/// Fails if the cause of `error` lies in this node, so that it is not the script's outcome.
fn convert_script_error(error: SqlError) -> Result<ScriptFailure> {
    let converted = ServerError::refuse(error.get_code(), error.to_string());
    if converted.is_local() {
        return Err(ServerError::create_unavailable(error.to_string()));
    }
    Ok(error.into())
}

#[cfg(test)]
mod tests {
    use anabranch_protocol::{CloneId, RequestId};
    use anabranch_sql::{Script, ScriptStatement, Statement};
    use anabranch_store::MemoryStore;
    use anabranch_tree::{BulkContext, NodeStore};

    use super::*;

    const LONG_TIMEOUT: Duration = Duration::from_secs(600);

    fn create_task(sql: &str, timeout: Duration) -> Task {
        let statement = ScriptStatement::new(&Statement::parse(sql).unwrap(), Vec::new()).unwrap();
        let script = Script { statements: vec![statement], expected_row_count: None };
        let request = ScriptRequest {
            id: RequestId { clone: CloneId::default(), sequence: 0, nonce: 0 },
            last_entry: Default::default(),
            branch_id: None,
            is_repeated: false,
            version: Default::default(),
            chain_hash: Default::default(),
            author: String::new(),
            scripts: vec![(script, String::new())],
        };
        Task { request: request.into(), token_id: 1, index: 0, timeout, failure: None }
    }

    #[test]
    fn round_gets_the_results_before_a_slow_script_and_does_not_wait_for_it() {
        let nodes = NodeStore::new(Arc::new(MemoryStore::default()));
        let mut pool = WorkerPool::new(&History::new(BulkContext::new(&nodes)));
        let endless =
            "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT max(i) FROM n";
        let quick = || create_task("SELECT 1", LONG_TIMEOUT);
        let mut run_tasks = |tasks| {
            pool.start_batch(&Branch::default(), tasks, Instant::now() + LONG_TIMEOUT)
                .unwrap()
                .take_results(LONG_TIMEOUT)
        };
        // A round that is descheduled for the whole script finds it finished, which is correct too.
        let BatchResults { results, overrun, .. } = (0..100)
            .map(|_| run_tasks(vec![quick(), create_task(endless, Duration::ZERO), quick()]))
            .find(|batch| batch.overrun.is_some())
            .unwrap();
        assert!(matches!(&results[..], [Ok((Ok(_), commits))] if commits.is_empty()));
        assert_eq!(run_tasks(vec![quick(), quick()]).results.len(), 2);
        let failure = overrun.unwrap().blocking_recv().unwrap();
        assert!(matches!(failure, Some((0, ScriptFailure::Other(ErrorCode::Limit, _)))));
    }
}
