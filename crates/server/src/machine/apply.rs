//! Advances the applied state.
//!
//! The leader has computed the result of each of its proposals already and only publishes it. Every
//! other node replays the commands and verifies the root hashes that their entries record.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use rayon::ThreadPool;

use crate::backlog::CheckpointBacklog;
use crate::builds::Builds;
use crate::error::Result;
use crate::metrics::Metrics;
use crate::state::{Command, Proposal, State, replay_command};
use crate::state_store::{ApplyGuard, StateStore};
use crate::storage::Storage;

/// A shorter batch of proposals is applied on the calling thread, which saves two thread switches.
const POOLED_PAYLOAD_LENGTH: usize = 8 << 10;

pub(crate) struct ProposalApplier {
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
    pub builds: Arc<Builds>,
    pub backlog: Arc<CheckpointBacklog>,
    pub merge_threads: Arc<ThreadPool>,
    pub metrics: Arc<Metrics>,
}

impl ProposalApplier {
    /// Publishes the result of a small proposal of this node, unless that would block.
    pub(super) fn try_apply_proposal(&self, payload: &[u8]) -> bool {
        Proposal::decode_id(payload).is_ok_and(|id| self.states.try_publish_proposed(id))
    }

    /// Applies a non-empty prefix of `proposals` and returns its length.
    pub(super) fn apply_proposals(&self, proposals: &[(u64, &Bytes)]) -> Result<usize> {
        debug_assert!(proposals.is_sorted_by(|left, right| left.0 < right.0));
        let id = Proposal::decode_id(proposals[0].1)?;
        let mut guard = self.states.lock_applied();
        if let Some(state) = guard.take_proposed(id) {
            self.publish_state(&mut guard, state);
            return Ok(1);
        }
        guard.discard_proposed();
        let start_time = Instant::now();
        let mut state = State::clone(&self.states.get_applied());
        let byte_count: usize = proposals.iter().map(|(_, payload)| payload.len()).sum();
        let is_pooled = byte_count >= POOLED_PAYLOAD_LENGTH;
        if self.backlog.should_spill(&state, is_pooled) {
            self.merge_threads.install(|| self.storage.spill_state(&mut state))?;
        }
        let mut replay = || self.replay_proposals(&mut state, proposals);
        let proposal_count = if is_pooled { self.merge_threads.install(replay) } else { replay() }?;
        self.publish_state(&mut guard, Arc::new(state));
        self.metrics.apply_duration.record(start_time.elapsed());
        Ok(proposal_count)
    }

    /// Replaces the applied state by `state` of a checkpoint, which may be older.
    pub(super) fn replace_state(&self, mut state: State) {
        let mut guard = self.states.lock_applied();
        guard.discard_proposed();
        state.generation = self.states.get_applied().generation + 1;
        self.publish_state(&mut guard, Arc::new(state));
    }

    fn publish_state(&self, guard: &mut ApplyGuard, state: Arc<State>) {
        let has_new_upgrades = guard.publish_state(state);
        if has_new_upgrades {
            self.builds.follow_state(&self.states.get_applied());
        }
    }

    /// Replays the batchable proposals that start `proposals`, or else the first one alone, and
    /// returns their number.
    fn replay_proposals(&self, state: &mut State, proposals: &[(u64, &Bytes)]) -> Result<usize> {
        let (mut commands, mut proposal_count, mut is_batchable) = (Vec::new(), 0, true);
        for (_, payload) in proposals {
            let proposal = Proposal::decode(payload)?;
            is_batchable &= proposal.commands.iter().all(Command::is_batchable);
            if !is_batchable && proposal_count > 0 {
                break;
            }
            proposal.commands.into_iter().for_each(|command| command.append_to(&mut commands));
            proposal_count += 1;
        }
        for command in &commands {
            let get_run =
                |id, branch: &_, entry: &_| self.builds.wait_for_switch_run(id, branch, entry);
            replay_command(state, &self.storage.history, command, &get_run)?;
        }
        Ok(proposal_count)
    }
}
