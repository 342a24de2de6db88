//! Runs blocking calls without the GIL, so that Ctrl-C still interrupts them.
//!
//! Only Python's main thread runs signal handlers, and only when it is asked to. A statement asks from
//! its own progress checks. A call that may wait for the network has none, so it runs on another thread.

use std::cell::{Cell, RefCell};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anabranch_client::{Error, ErrorCode, Receipt, Repository, Result};
use parking_lot::{Mutex, MutexGuard};
use pyo3::prelude::*;

use crate::errors::{convert_error, report_warnings};

const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// That of a main thread, because SQLite recurses over expressions.
const STACK_BYTES: usize = 8 << 20;

thread_local! {
    /// Set while this thread is in [`run_inline`] and is not running signal handlers.
    static NEXT_CHECK_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
    static IS_IN_HANDLER: Cell<bool> = const { Cell::new(false) };
    /// The exception that a signal handler has raised during the current call.
    static SIGNAL_ERROR: RefCell<Option<PyErr>> = const { RefCell::new(None) };
}

/// Runs the pending signal handlers from time to time, and returns whether one has raised an exception.
pub fn poll_signals() -> bool {
    if NEXT_CHECK_TIME.get().is_none_or(|time| Instant::now() < time) {
        return false;
    }
    let was_in_handler = IS_IN_HANDLER.replace(true);
    let result = Python::attach(|python| python.check_signals());
    IS_IN_HANDLER.set(was_in_handler);
    let is_interrupted = result.is_err();
    NEXT_CHECK_TIME.set((!is_interrupted).then(|| Instant::now() + SIGNAL_CHECK_INTERVAL));
    SIGNAL_ERROR.set(result.err());
    is_interrupted
}

/// Runs `call` on this thread. It must call [`poll_signals`] while it works or waits.
pub fn run_inline<T: Send>(python: Python, call: impl FnOnce() -> Result<T> + Send) -> PyResult<T> {
    NEXT_CHECK_TIME.set(Some(Instant::now() + SIGNAL_CHECK_INTERVAL));
    let result = python.detach(call);
    NEXT_CHECK_TIME.set(None);
    if let Some(error) = SIGNAL_ERROR.take() {
        return Err(error);
    }
    report_warnings(python)?;
    result.map_err(|error| convert_error(python, &error))
}

/// Runs `call` on a new thread. If a signal handler raises an exception, `call` continues there, and its
/// result is dropped.
pub fn run_on_thread<T: Send + 'static>(
    python: Python,
    call: impl FnOnce() -> Result<T> + Send + 'static,
) -> PyResult<T> {
    let (sender, receiver) = mpsc::channel();
    let builder = std::thread::Builder::new().name("anabranch".into()).stack_size(STACK_BYTES);
    builder.spawn(move || drop(sender.send(call())))?;
    run_inline(python, move || {
        loop {
            match receiver.recv_timeout(SIGNAL_CHECK_INTERVAL) {
                Ok(result) => return result,
                Err(RecvTimeoutError::Timeout) if poll_signals() => {
                    return Err(create_cancellation());
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => {
                    return Err(Error::refuse(ErrorCode::Internal, "the call panicked"));
                }
            }
        }
    })
}

/// The result of a call and the receipt for the outcomes in it. If a signal drops it, the next sync reports
/// those again.
pub struct Delivery<T>(Result<T>, Receipt);

impl<T> Delivery<T> {
    /// `result` is that of the last call of `repository` or of its connection.
    pub fn new(repository: &Repository, result: Result<T>) -> Self {
        let receipt = repository.take_receipt(result.is_ok());
        Self(result, receipt)
    }

    /// Returns the value that `convert` makes of the result, or raises its error.
    pub fn finish<U>(self, python: Python, convert: impl FnOnce(T) -> PyResult<U>) -> PyResult<U> {
        let result = match self.0 {
            Ok(value) => Ok(convert(value)?),
            Err(error) => Err(convert_error(python, &error)),
        };
        self.1.confirm();
        result
    }
}

/// Waits for `mutex`, which another thread or an interrupted call may hold.
pub fn lock_interruptibly<T>(mutex: &Mutex<T>) -> Result<MutexGuard<'_, T>> {
    loop {
        match mutex.try_lock_for(SIGNAL_CHECK_INTERVAL) {
            Some(guard) => return Ok(guard),
            None if IS_IN_HANDLER.get() => {
                let message = "a signal handler cannot use the connection whose call it interrupts";
                return Err(Error::refuse(ErrorCode::Usage, message));
            }
            None if poll_signals() => return Err(create_cancellation()),
            None => {}
        }
    }
}

fn create_cancellation() -> Error {
    Error::refuse(ErrorCode::Cancelled, "a signal interrupted the call")
}
