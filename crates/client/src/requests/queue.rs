//! Combines the scripts of the threads that share a handle, so that they share one request, its two
//! syncs of the state file, and its pull.
//!
//! A thread that finds no request running makes one for all waiting scripts. It then passes that role
//! to the first thread that has arrived meanwhile.

use std::collections::VecDeque;
use std::sync::mpsc;

use anabranch_base::ErrorCode;
use anabranch_protocol::MAX_SCRIPT_COUNT;
use anabranch_sql::Script;
use parking_lot::Mutex;

use super::{FinishedScript, ScriptList, ScriptTarget};
use crate::{Error, Result};

/// The size of the scripts at which a request is full.
const MAX_REQUEST_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct ScriptQueue(Mutex<State>);

#[derive(Default)]
struct State {
    waiters: VecDeque<Waiter>,
    is_running: bool,
}

struct Waiter {
    target: ScriptTarget,
    script: (Script, String),
    byte_count: usize,
    signal: mpsc::Sender<Signal>,
}

enum Signal {
    /// The thread makes the next request.
    Run,
    Finished(Box<Result<FinishedScript>>),
}

/// Passes on the right to make a request when it is dropped, also during a panic.
struct RunningRequest<'a>(&'a ScriptQueue);

impl Drop for RunningRequest<'_> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        let next = state.waiters.front();
        state.is_running = next.is_some_and(|next| next.signal.send(Signal::Run).is_ok());
    }
}

impl ScriptQueue {
    /// Returns the result of `script`, which this or another thread passes to its `make_request`.
    pub fn run_script(
        &self,
        target: ScriptTarget,
        script: (Script, String),
        make_request: impl Fn(&ScriptTarget, ScriptList) -> Result<Vec<Result<FinishedScript>>>,
    ) -> Result<FinishedScript> {
        let (byte_count, (signal, signals)) =
            (script.0.check_size()? + script.1.len(), mpsc::channel());
        let mut state = self.0.lock();
        state.waiters.push_back(Waiter { target: target.clone(), script, byte_count, signal });
        let mut is_runner = !std::mem::replace(&mut state.is_running, true);
        drop(state);
        loop {
            if is_runner {
                self.run_request(&target, &make_request);
            }
            match signals.recv() {
                Ok(Signal::Run) => is_runner = true,
                Ok(Signal::Finished(result)) => return *result,
                Err(_) => {
                    let message = "the thread that made the request has panicked";
                    return Err(Error::refuse(ErrorCode::Internal, message).into_in_doubt());
                }
            }
        }
    }

    /// Makes the request of the first waiter, which is for `target`.
    fn run_request(
        &self,
        target: &ScriptTarget,
        make_request: impl Fn(&ScriptTarget, ScriptList) -> Result<Vec<Result<FinishedScript>>>,
    ) {
        let _running = RunningRequest(self);
        let (mut scripts, mut signals, mut byte_count) = (Vec::new(), Vec::new(), 0);
        let mut state = self.0.lock();
        while scripts.len() < MAX_SCRIPT_COUNT
            && byte_count < MAX_REQUEST_BYTES
            && let Some(waiter) = state.waiters.pop_front_if(|waiter| waiter.target == *target)
        {
            byte_count += waiter.byte_count;
            scripts.push(waiter.script);
            signals.push(waiter.signal);
        }
        drop(state);
        let results = make_request(target, scripts).unwrap_or_else(|error| {
            let copies = Vec::from_iter(signals.iter().skip(1).map(|_| Err(copy_error(&error))));
            [Err(error)].into_iter().chain(copies).collect()
        });
        for (signal, result) in signals.into_iter().zip(results) {
            signal.send(Signal::Finished(result.into())).ok();
        }
    }
}

/// Returns an error with the class, the message and the hint of `error`.
fn copy_error(error: &Error) -> Error {
    match error {
        Error::InDoubt(cause) => copy_error(cause).into_in_doubt(),
        _ => {
            let (code, message, hint) = (error.get_code(), error.to_string(), error.get_hint());
            Error::Refused { code, message, hint }
        }
    }
}
