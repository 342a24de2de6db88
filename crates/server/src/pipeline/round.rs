//! The changes that are proposed together.

use anabranch_history::{History, Upgrade};
use anabranch_protocol::{BranchPath, Failure};
use tokio::sync::oneshot;

use crate::error::Result;
use crate::state::{Command, State};
use crate::state_store::StagedUpgrades;

/// Releases a job's result, given the outcome of its round.
pub(super) type Completion = Box<dyn FnOnce(&Result<(), Failure>) + Send>;
pub(crate) type Reply<T> = oneshot::Sender<Result<T, Failure>>;

pub(crate) struct Round<'a> {
    pub history: &'a History,
    /// The speculative head with `commands` applied.
    pub state: State,
    pub staged: StagedUpgrades,
    pub(super) commands: Vec<Command>,
    pub(super) completions: Vec<Completion>,
    /// Dropped once the speculative head has the round's changes, or the round has been discarded.
    pub guards: Vec<Box<dyn Send>>,
}

/// The state of a round, to which it can return.
pub(crate) struct RoundMark {
    state: State,
    staged: StagedUpgrades,
    command_count: usize,
}

impl Round<'_> {
    /// Returns the upgrade that the pushes to `path` are checked against.
    pub fn find_staged(&self, path: &BranchPath) -> Option<&Upgrade> {
        self.staged.get(&self.state.find_active_upgrade(path)?.id)
    }

    pub fn create_mark(&self) -> RoundMark {
        let (state, staged) = (self.state.clone(), self.staged.clone());
        RoundMark { state, staged, command_count: self.commands.len() }
    }

    /// Removes the commands since `mark`. No result may have been added for them.
    pub fn roll_back(&mut self, mark: RoundMark) {
        (self.state, self.staged) = (mark.state, mark.staged);
        self.commands.truncate(mark.command_count);
    }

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
    pub fn add_result<T: Send + 'static>(&mut self, reply: Reply<T>, result: Result<T, Failure>) {
        self.completions.push(Box::new(|outcome| drop(reply.send(outcome.clone().and(result)))));
    }
}
