//! The changes that are proposed together.

use std::panic::{AssertUnwindSafe, catch_unwind};

use anabranch_base::ErrorCode;
use anabranch_history::History;
use anabranch_protocol::Failure;
use tokio::sync::oneshot;

use crate::error::{Result, ServerError};
use crate::state::{Command, State};
use crate::state_store::StagedUpgrades;

/// Releases a job's result, given the outcome of its round.
pub(super) type Completion = Box<dyn FnOnce(&Result<(), Failure>) + Send>;
pub(super) type Reply<T> = oneshot::Sender<Result<T, Failure>>;

pub(crate) struct Round<'a> {
    pub history: &'a History,
    /// The speculative head with `commands` applied.
    pub state: State,
    pub staged: StagedUpgrades,
    pub(super) commands: Vec<Command>,
    pub(super) completions: Vec<Completion>,
}

impl Round<'_> {
    /// Applies `command`, which must not be a switch, as a follower will.
    pub fn execute_command(&mut self, command: Command) -> Result<()> {
        let get_run = |_, _: &_, _: &_| unreachable!("the leader merges a switch itself");
        let mut state = self.state.clone();
        state.apply_command(self.history, &command, &get_run)?;
        self.state = state;
        self.commands.push(command);
        Ok(())
    }

    /// Adds `command`, whose effect the caller has applied to `state`.
    pub fn add_applied(&mut self, command: Command) {
        self.commands.push(command);
    }

    /// Sends `result` once the round is committed.
    pub(super) fn add_result<T: Send + 'static>(
        &mut self,
        reply: Reply<T>,
        result: Result<T, Failure>,
    ) {
        self.completions.push(Box::new(|outcome| drop(reply.send(outcome.clone().and(result)))));
    }
}

/// Turns a panic into an error, so that one request cannot stop the thread that all depend on.
pub(super) fn catch_panic<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| {
        Err(ServerError::refuse(ErrorCode::Internal, "the leader failed; its log has the cause"))
    })
}
