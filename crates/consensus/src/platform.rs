//! The sources of nondeterminism other than the clock and the disk: threads, tasks, random numbers
//! and connections.
//!
//! Unit tests replace this module with `simulation::platform`. So that a simulation replays exactly,
//! other modules read the time only from `tokio::time` and make every `select!` biased.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle, Thread};
use std::time::Instant;

pub(crate) use anabranch_transport::MultiplexedConnection;
pub(crate) use openraft::impls::TokioRuntime as RaftRuntime;
use parking_lot::Mutex;
pub(crate) use tokio::task::spawn_blocking;

use crate::storage::WriterStep;

pub(crate) type ThreadHandle<T> = JoinHandle<T>;

pub(crate) fn draw_random(range: Range<u64>) -> u64 {
    rand::random_range(range)
}

pub(crate) fn spawn_thread<T: Send + 'static>(
    name: &str,
    task: impl FnOnce() -> T + Send + 'static,
) -> io::Result<ThreadHandle<T>> {
    thread::Builder::new().name(name.into()).spawn(task)
}

/// The thread that runs the steps of a log's writer.
pub(crate) struct WriterThread {
    thread: Thread,
    handle: Mutex<Option<JoinHandle<()>>>,
    is_joining: Arc<AtomicBool>,
}

impl WriterThread {
    pub fn start(mut run_step: impl FnMut() -> WriterStep + Send + 'static) -> io::Result<Self> {
        let is_joining = Arc::new(AtomicBool::new(false));
        let is_interrupted = is_joining.clone();
        let handle = spawn_thread("raft-log", move || {
            loop {
                match run_step() {
                    WriterStep::Continue => {}
                    WriterStep::WaitForWork => thread::park(),
                    WriterStep::RetryAfter(delay) => {
                        // Submissions also unpark the thread, and must not shorten the delay.
                        let start_time = Instant::now();
                        while let Some(remaining) = delay.checked_sub(start_time.elapsed())
                            && !is_interrupted.load(Ordering::SeqCst)
                        {
                            thread::park_timeout(remaining);
                        }
                    }
                    WriterStep::Exit => return,
                }
            }
        })?;
        Ok(Self { thread: handle.thread().clone(), handle: Mutex::new(Some(handle)), is_joining })
    }

    /// Ends the current or the next [`WriterStep::WaitForWork`].
    pub fn wake(&self) {
        self.thread.unpark();
    }

    /// Skips all delays, and blocks until a step returns [`WriterStep::Exit`].
    pub fn join(&self) {
        self.is_joining.store(true, Ordering::SeqCst);
        self.wake();
        self.handle.lock().take().map(JoinHandle::join);
    }
}
