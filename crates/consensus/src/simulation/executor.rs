//! Runs the tasks of all simulated processes on one thread, in an order that the seed chooses.
//!
//! tokio supplies only the clock, which jumps to the next timer whenever no task is ready. The set
//! of ready tasks is sorted, because tokio's watch channel wakes its receivers in a random order.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::oneshot;
use tokio::time::Instant;

/// More polls than this without an advance of the clock are a busy loop.
const MAX_POLL_COUNT_PER_INSTANT: usize = 200_000;
const MAX_SIMULATED_TIME: Duration = Duration::from_secs(300);

pub type ProcessId = u64;
type TaskId = u64;

/// The process of the schedule and of the network, which is never killed.
pub const ENVIRONMENT: ProcessId = 0;

thread_local! {
    static EXECUTOR: RefCell<Option<Executor>> = const { RefCell::new(None) };
}

struct Executor {
    tasks: BTreeMap<TaskId, Task>,
    ready: Arc<Mutex<ReadyTasks>>,
    paused_processes: BTreeSet<ProcessId>,
    current_process: ProcessId,
    last_id: u64,
    random: SmallRng,
    trace: DefaultHasher,
    start_time: Instant,
}

struct Task {
    process: ProcessId,
    /// `None` while the task is being polled.
    future: Option<LocalBoxFuture<'static, ()>>,
    waker: Waker,
}

#[derive(Default)]
struct ReadyTasks {
    sorted_ids: Vec<TaskId>,
    /// Present while the executor is idle.
    executor_waker: Option<Waker>,
}

struct TaskWaker {
    id: TaskId,
    ready: Arc<Mutex<ReadyTasks>>,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        let mut ready = self.ready.lock();
        if let Err(index) = ready.sorted_ids.binary_search(&self.id) {
            ready.sorted_ids.insert(index, self.id);
        }
        ready.executor_waker.take().into_iter().for_each(Waker::wake);
    }
}

fn with_executor<T>(access: impl FnOnce(&mut Executor) -> T) -> T {
    EXECUTOR.with_borrow_mut(|executor| access(executor.as_mut().expect("no simulation runs")))
}

/// Runs `main` to its end. Returns its result and a hash of everything that happened.
pub fn run_simulation<T: 'static>(seed: u64, main: impl Future<Output = T> + 'static) -> (T, u64) {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build().unwrap();
    let _runtime_guard = runtime.enter();
    EXECUTOR.set(Some(Executor {
        tasks: BTreeMap::new(),
        ready: Arc::default(),
        paused_processes: BTreeSet::new(),
        current_process: ENVIRONMENT,
        last_id: ENVIRONMENT,
        random: SmallRng::seed_from_u64(seed),
        trace: DefaultHasher::new(),
        start_time: Instant::now(),
    }));
    let _executor_guard = ExecutorGuard;
    let mut result = spawn_task(ENVIRONMENT, main);
    let result = runtime.block_on(tokio::task::unconstrained(poll_fn(|context| {
        poll_ready_tasks(context.waker());
        result.poll_unpin(context)
    })));
    (result.unwrap(), with_executor(|executor| executor.trace.finish()))
}

/// Drops all tasks, also after a panic.
struct ExecutorGuard;

impl Drop for ExecutorGuard {
    fn drop(&mut self) {
        drop(with_executor(|executor| std::mem::take(&mut executor.tasks)));
        drop(EXECUTOR.take());
    }
}

fn poll_ready_tasks(executor_waker: &Waker) {
    let time = get_elapsed_time();
    assert!(time < MAX_SIMULATED_TIME, "liveness: the simulation did not end");
    record_event(time);
    for _ in 0..MAX_POLL_COUNT_PER_INSTANT {
        let next = with_executor(|executor| executor.take_ready_task(executor_waker));
        let Some((id, mut future, waker)) = next else { return };
        match future.poll_unpin(&mut Context::from_waker(&waker)) {
            Poll::Ready(()) => drop(with_executor(|executor| executor.tasks.remove(&id))),
            Poll::Pending => with_executor(|executor| {
                executor.tasks.get_mut(&id).expect("a task killed itself").future = Some(future);
            }),
        }
    }
    panic!("the clock did not advance in {MAX_POLL_COUNT_PER_INSTANT} polls");
}

impl Executor {
    fn take_ready_task(
        &mut self,
        executor_waker: &Waker,
    ) -> Option<(TaskId, LocalBoxFuture<'static, ()>, Waker)> {
        let mut ready = self.ready.lock();
        while !ready.sorted_ids.is_empty() {
            let index = self.random.random_range(0..ready.sorted_ids.len());
            let id = ready.sorted_ids.remove(index);
            if let Some(task) = self.tasks.get_mut(&id)
                && !self.paused_processes.contains(&task.process)
            {
                self.current_process = task.process;
                id.hash(&mut self.trace);
                return Some((id, task.future.take()?, task.waker.clone()));
            }
        }
        ready.executor_waker = Some(executor_waker.clone());
        None
    }
}

pub fn is_running() -> bool {
    EXECUTOR.with_borrow(Option::is_some)
}

/// Returns a number that no process, task or boot has.
pub fn allocate_id() -> u64 {
    with_executor(|executor| {
        executor.last_id += 1;
        executor.last_id
    })
}

pub fn get_current_process() -> ProcessId {
    with_executor(|executor| executor.current_process)
}

pub fn get_elapsed_time() -> Duration {
    with_executor(|executor| executor.start_time.elapsed())
}

pub fn with_random<T>(draw: impl FnOnce(&mut SmallRng) -> T) -> T {
    with_executor(|executor| draw(&mut executor.random))
}

/// Adds `event` to the hash that [`run_simulation`] returns.
pub fn record_event(event: impl Hash) {
    with_executor(|executor| event.hash(&mut executor.trace));
}

/// Starts a task of `process`. The receiver fails if the process is killed first.
pub fn spawn_task<F: Future + 'static>(
    process: ProcessId,
    future: F,
) -> oneshot::Receiver<F::Output> {
    let (sender, receiver) = oneshot::channel();
    let future = Some(future.map(|output| _ = sender.send(output)).boxed_local());
    let id = allocate_id();
    with_executor(|executor| {
        let waker = Waker::from(Arc::new(TaskWaker { id, ready: executor.ready.clone() }));
        waker.wake_by_ref();
        executor.tasks.insert(id, Task { process, future, waker });
    });
    receiver
}

pub fn kill_process(process: ProcessId) {
    let is_owned = |_: &TaskId, task: &mut Task| task.process == process;
    drop(with_executor(|executor| executor.tasks.extract_if(.., is_owned).collect::<Vec<_>>()));
}

pub fn pause_process(process: ProcessId) {
    with_executor(|executor| executor.paused_processes.insert(process));
}

pub fn resume_process(process: ProcessId) {
    with_executor(|executor| {
        if executor.paused_processes.remove(&process) {
            let tasks = executor.tasks.values().filter(|task| task.process == process);
            tasks.for_each(|task| task.waker.wake_by_ref());
        }
    });
}
