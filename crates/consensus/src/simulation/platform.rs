//! The simulated replacement of `crate::platform`.
//!
//! Work that would block a thread runs at once, after a random delay. Outside a simulation, as in
//! the tests of the log, tasks run on the current tokio runtime without delays.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use openraft::AsyncRuntime;
use openraft::impls::TokioRuntime;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::{Notify, oneshot};
use tokio::task::JoinError;

use super::executor;
pub(crate) use super::network::Connection as MultiplexedConnection;
use crate::storage::WriterStep;

pub(crate) fn draw_random(range: Range<u64>) -> u64 {
    executor::with_random(|random| random.random_range(range))
}

/// Returns the duration of a transfer or of a disk operation: usually short, and rarely long.
pub(super) fn draw_latency() -> Duration {
    let limit = match draw_random(0..1000) {
        0 => 400,
        1..30 => 40,
        _ => 3,
    };
    Duration::from_millis(draw_random(0..limit))
}

async fn simulate_latency() {
    if executor::is_running() {
        tokio::time::sleep(draw_latency()).await;
    }
}

fn spawn_task<F: Future<Output: Send> + Send + 'static>(future: F) -> oneshot::Receiver<F::Output> {
    if executor::is_running() {
        return executor::spawn_task(executor::get_current_process(), future);
    }
    let (sender, receiver) = oneshot::channel();
    tokio::spawn(async { _ = sender.send(future.await) });
    receiver
}

pub(crate) fn spawn_blocking<T: Send + 'static>(
    task: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = Result<T, JoinError>> {
    let result = spawn_task(async {
        simulate_latency().await;
        task()
    });
    async { Ok(result.await.expect("the task ended before its process")) }
}

pub(crate) struct ThreadHandle<T>(T);

impl<T> ThreadHandle<T> {
    pub fn join(self) -> thread::Result<T> {
        Ok(self.0)
    }
}

pub(crate) fn spawn_thread<T>(_: &str, task: impl FnOnce() -> T) -> io::Result<ThreadHandle<T>> {
    Ok(ThreadHandle(task()))
}

#[derive(Clone)]
pub(crate) struct WriterThread {
    /// `None` after the last step.
    step_function: Arc<Mutex<Option<StepFunction>>>,
    wakeup: Arc<Notify>,
}

type StepFunction = Box<dyn FnMut() -> WriterStep + Send>;

impl WriterThread {
    pub fn start(run_step: impl FnMut() -> WriterStep + Send + 'static) -> io::Result<Self> {
        let step_function = Arc::new(Mutex::new(Some(Box::new(run_step) as StepFunction)));
        let thread = Self { step_function, wakeup: Arc::default() };
        let handle = thread.clone();
        spawn_task(async move {
            loop {
                simulate_latency().await;
                match thread.run_step() {
                    WriterStep::Continue => {}
                    WriterStep::WaitForWork => thread.wakeup.notified().await,
                    WriterStep::RetryAfter(delay) => tokio::time::sleep(delay).await,
                    WriterStep::Exit => return,
                }
            }
        });
        Ok(handle)
    }

    pub fn wake(&self) {
        self.wakeup.notify_one();
    }

    pub fn join(&self) {
        while !matches!(self.run_step(), WriterStep::Exit) {}
        self.wake();
    }

    fn run_step(&self) -> WriterStep {
        let mut step_function = self.step_function.lock();
        let step = step_function.as_mut().map_or(WriterStep::Exit, |run_step| run_step());
        step_function.take_if(|_| matches!(step, WriterStep::Exit));
        step
    }
}

/// openraft's tokio runtime, with simulated tasks and random numbers.
#[derive(Debug)]
pub(crate) struct RaftRuntime(TokioRuntime);

impl AsyncRuntime for RaftRuntime {
    type JoinError = oneshot::error::RecvError;
    type JoinHandle<T: Send + 'static> = oneshot::Receiver<T>;
    type Sleep = tokio::time::Sleep;
    type Instant = <TokioRuntime as AsyncRuntime>::Instant;
    type TimeoutError = tokio::time::error::Elapsed;
    type Timeout<R, T: Future<Output = R> + Send> = tokio::time::Timeout<T>;
    type ThreadLocalRng = SmallRng;
    type Mpsc = <TokioRuntime as AsyncRuntime>::Mpsc;
    type Watch = <TokioRuntime as AsyncRuntime>::Watch;
    type Oneshot = <TokioRuntime as AsyncRuntime>::Oneshot;
    type Mutex<T: Send + 'static> = <TokioRuntime as AsyncRuntime>::Mutex<T>;

    fn spawn<T>(future: T) -> Self::JoinHandle<T::Output>
    where
        T: Future + Send + 'static,
        T::Output: Send + 'static,
    {
        spawn_task(future)
    }

    fn sleep(duration: Duration) -> Self::Sleep {
        TokioRuntime::sleep(duration)
    }

    fn sleep_until(deadline: Self::Instant) -> Self::Sleep {
        TokioRuntime::sleep_until(deadline)
    }

    fn timeout<R, F: Future<Output = R> + Send>(limit: Duration, future: F) -> Self::Timeout<R, F> {
        TokioRuntime::timeout(limit, future)
    }

    fn timeout_at<R, F: Future<Output = R> + Send>(
        deadline: Self::Instant,
        future: F,
    ) -> Self::Timeout<R, F> {
        TokioRuntime::timeout_at(deadline, future)
    }

    fn is_panic(_: &Self::JoinError) -> bool {
        false
    }

    fn thread_rng() -> SmallRng {
        executor::with_random(SmallRng::from_rng)
    }

    fn new(thread_count: usize) -> Self {
        Self(TokioRuntime::new(thread_count))
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, future: F) -> T {
        self.0.block_on(future)
    }
}
