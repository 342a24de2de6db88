//! Combines the scripts of the threads that share a handle, so that they share one request, its two
//! syncs of the state file, and its pull.
//!
//! Whenever a slot is free, the waiting scripts become a batch, whose first thread makes the request.

use std::collections::VecDeque;
use std::sync::mpsc;

use anabranch_base::ErrorCode;
use anabranch_protocol::MAX_SCRIPT_COUNT;
use anabranch_sql::Script;
use parking_lot::Mutex;

use super::{FinishedScript, SLOT_COUNT, ScriptBatch, ScriptTarget};
use crate::{Error, Reservation, Result};

/// The size of the scripts at which a request is full.
const MAX_REQUEST_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct ScriptQueue(Mutex<State>);

#[derive(Default)]
struct State {
    waiters: VecDeque<Waiter>,
    /// The number of scripts in the request of each slot, which is 0 if that is free.
    running_counts: [usize; SLOT_COUNT],
}

struct Waiter {
    target: ScriptTarget,
    script: (Script, String),
    reservation: Reservation,
    byte_count: usize,
    signal: mpsc::Sender<Signal>,
}

enum Signal {
    /// The thread makes this request, and sends the result of each script to its channel.
    Run(ScriptBatch, Vec<mpsc::Sender<Signal>>),
    Finished(Box<Result<FinishedScript>>),
}

impl State {
    fn start_batches(&mut self) {
        while let Some(slot) = self.running_counts.iter().position(|count| *count == 0)
            && let Some(target) = self.waiters.front().map(|waiter| waiter.target.clone())
        {
            // With equal shares, the leader runs one request while the clone pulls for another.
            let total_count = self.waiters.len() + self.running_counts.iter().sum::<usize>();
            let max_count = total_count.div_ceil(SLOT_COUNT).min(MAX_SCRIPT_COUNT);
            let (mut scripts, mut signals, mut byte_count) = (Vec::new(), Vec::new(), 0);
            let mut reservations = Vec::new();
            while scripts.len() < max_count
                && byte_count < MAX_REQUEST_BYTES
                && let Some(waiter) = self.waiters.pop_front_if(|waiter| waiter.target == target)
            {
                byte_count += waiter.byte_count;
                scripts.push(waiter.script);
                reservations.push(waiter.reservation);
                signals.push(waiter.signal);
            }
            self.running_counts[slot] = scripts.len();
            let (batch, runner) =
                (ScriptBatch { slot, target, scripts, reservations }, signals[0].clone());
            runner.send(Signal::Run(batch, signals)).expect("a waiter stays until its result");
        }
    }
}

/// Frees a slot when it is dropped, also during a panic.
struct SlotGuard<'a>(&'a ScriptQueue, usize);

impl Drop for SlotGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.running_counts[self.1] = 0;
        state.start_batches();
    }
}

impl ScriptQueue {
    /// Returns the result of `script`, which this or another thread passes to its `make_request`.
    pub fn run_script(
        &self,
        target: ScriptTarget,
        script: (Script, String),
        reservation: Reservation,
        make_request: impl Fn(ScriptBatch) -> Result<Vec<Result<FinishedScript>>>,
    ) -> Result<FinishedScript> {
        let (byte_count, (signal, inbox)) =
            (script.0.check_size()? + script.1.len(), mpsc::channel());
        let mut state = self.0.lock();
        state.waiters.push_back(Waiter { target, script, reservation, byte_count, signal });
        state.start_batches();
        drop(state);
        for signal in inbox {
            match signal {
                Signal::Run(batch, signals) => {
                    let _slot = SlotGuard(self, batch.slot);
                    send_results(signals, make_request(batch));
                }
                Signal::Finished(result) => return *result,
            }
        }
        let message = "the thread that made the request has panicked";
        Err(Error::refuse(ErrorCode::Internal, message).into_in_doubt())
    }
}

fn send_results(signals: Vec<mpsc::Sender<Signal>>, results: Result<Vec<Result<FinishedScript>>>) {
    let results = results.unwrap_or_else(|error| {
        let copies = Vec::from_iter(signals.iter().skip(1).map(|_| Err(copy_error(&error))));
        [Err(error)].into_iter().chain(copies).collect()
    });
    for (signal, result) in signals.into_iter().zip(results) {
        signal.send(Signal::Finished(result.into())).ok();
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
