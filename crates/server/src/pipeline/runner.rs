//! Runs rounds and proposes them.
//!
//! The pipeline's thread does, except that a push which finds the pipeline idle runs its round on its
//! own thread. Waking a thread of an idle virtual machine takes longer than a merge.

use std::sync::Arc;
use std::time::Instant;

use anabranch_base::Record;
use anabranch_consensus::Leadership;
use anabranch_protocol::Failure;
use parking_lot::Mutex;
use rayon::ThreadPool;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::merge::PushMerger;
use super::push::PushJob;
use super::queue::{Job, JobQueue};
use super::round::Round;
use crate::builds::Builds;
use crate::cluster_handle::{ClusterHandle, Node};
use crate::error::Result;
use crate::scripts::ScriptRunner;
use crate::state::{Command, Proposal, replay_command};
use crate::state_store::{HeadGuard, ProposedState, StateStore};
use crate::storage::Storage;
use crate::upgrade::stage_built_upgrades;

/// The most uncommitted rounds. Jobs that arrive beyond it join the next round, which makes fewer
/// and larger entries under load.
pub(crate) const MAX_PENDING_ROUND_COUNT: usize = 8;
/// A longer proposal, and the state that it replaces, are freed where no heartbeat or round waits.
const LARGE_PROPOSAL_LENGTH: usize = 32 << 10;

pub(crate) struct RoundRunner {
    /// Has [`MAX_PENDING_ROUND_COUNT`] permits.
    pub round_permits: Arc<Semaphore>,
    pub merger: Arc<PushMerger>,
    pub scripts: Mutex<ScriptRunner>,
    pub cluster: Arc<ClusterHandle>,
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
    pub merge_threads: Arc<ThreadPool>,
    pub builds: Arc<Builds>,
    pub runtime: Handle,
}

impl RoundRunner {
    /// Runs rounds on the calling thread until the queue ends.
    pub fn run_rounds(self: Arc<Self>, mut queue: JobQueue) {
        let acquire_permit = || Arc::clone(&self.round_permits).acquire_owned();
        while let Ok(permit) = self.runtime.block_on(acquire_permit())
            && let Some(jobs) = queue.take_jobs()
        {
            let job_count = jobs.len();
            match (self.cluster.get_node(), self.cluster.get_leadership()) {
                (Ok(node), Ok(leadership)) => self.run_round(
                    &node,
                    leadership,
                    self.states.lock_head(leadership),
                    jobs,
                    permit,
                ),
                (Err(error), _) | (_, Err(error)) => {
                    let failure = Failure::from(error);
                    jobs.into_iter().for_each(|job| job.send_failure(&failure));
                }
            }
            queue.finish_jobs(job_count);
        }
    }

    /// Runs a round of `push` alone on the calling thread. Returns `push` if that would have to wait,
    /// or would be the first round of a leadership, which has no budget.
    pub(super) fn try_run_round(&self, push: Box<PushJob>) -> Option<Box<PushJob>> {
        if let (Ok(node), Ok(leadership)) = (self.cluster.get_node(), self.cluster.get_leadership())
            && let Ok(permit) = Arc::clone(&self.round_permits).try_acquire_owned()
            && let Some(head) = self.states.try_lock_used_head(leadership)
        {
            self.merger.metrics.direct_rounds.add(1);
            self.run_round(&node, leadership, head, vec![Job::Push(push)], permit);
            return None;
        }
        Some(push)
    }

    /// Loads the nodes for `push` on the calling thread, unless its rehearsal has. This never waits for the disk.
    pub(super) fn preload_push(&self, PushJob { request, rehearsal, .. }: &PushJob) {
        let state = self.states.get_applied();
        if let (None, Ok(log)) = (rehearsal, state.get_log(&request.path)) {
            self.storage.history.preload_push(&log.branch, &request.push);
        }
    }

    fn run_round(
        &self,
        node: &Node,
        leadership: Leadership,
        head: HeadGuard,
        jobs: Vec<Job>,
        permit: OwnedSemaphorePermit,
    ) {
        let start_time = Instant::now();
        let (history, (state, staged)) = (&self.storage.history, head.copy_head());
        let (commands, completions, guards) = Default::default();
        let mut round = Round { history, state, staged, commands, completions, guards };
        if round.state.recovery_count != leadership.get_recovery_count()
            && let Err(error) = mark_resumptions(&mut round, leadership.get_recovery_count())
        {
            let failure = Failure::from(error);
            return jobs.into_iter().for_each(|job| job.send_failure(&failure));
        }
        if head.is_new() {
            stage_built_upgrades(&self.builds, &mut round);
        }
        let (mut pushes, mut scripts) = (Vec::new(), Vec::new());
        for job in jobs {
            match job {
                Job::Push(push) => pushes.push(*push),
                Job::Scripts(job) => scripts.push(*job),
                Job::Change(change) => change(Ok(&mut round)),
            }
        }
        self.merger.merge_pushes(&mut round, pushes);
        self.scripts.lock().run_jobs(&self.merger, &mut round, scripts);
        // A round that has deferred all its jobs has nothing to confirm.
        if head.is_new() || !round.commands.is_empty() || !round.completions.is_empty() {
            round.completions.insert(0, Box::new(|_| drop(permit)));
            self.propose_round(node, leadership, head, round);
        }
        self.merger.metrics.round_duration.record(start_time.elapsed());
    }

    fn propose_round(
        &self,
        node: &Node,
        leadership: Leadership,
        mut head: HeadGuard,
        round: Round,
    ) {
        let Round { state, mut staged, commands, completions, guards, .. } = round;
        let complete_jobs =
            |outcome| completions.into_iter().for_each(|complete| complete(&outcome));
        let proposal = Proposal { id: rand::random(), commands };
        let dependencies = proposal.list_dependencies();
        let has_dependencies = !dependencies.is_empty();
        // The jobs have made their chunks durable, so this needs the disk only after a lease has expired.
        if !self.storage.are_roots_durable(&dependencies) {
            self.merger.metrics.pipeline_syncs.add(1);
            if let Err(error) = self.storage.sync_chunks() {
                return complete_jobs(Err(error.into()));
            }
        }
        staged.retain(|id, _| state.list_active_upgrades().any(|(_, upgrade)| upgrade.id == *id));
        let payload = proposal.to_record();
        let is_large = payload.len() >= LARGE_PROPOSAL_LENGTH;
        let is_small_change =
            !is_large && !has_dependencies && proposal.commands.iter().all(Command::is_batchable);
        let (proposal_id, state) = (proposal.id, Arc::new(state));
        head.add_proposal(ProposedState { proposal_id, state, is_small_change }, staged);
        drop(guards);
        let commit = node.propose(leadership, payload.into(), has_dependencies);
        let (metrics, start_time) = (Arc::clone(&self.merger.metrics), Instant::now());
        self.runtime.spawn(async move {
            let result = commit.await;
            metrics.commit_duration.record(start_time.elapsed());
            complete_jobs(
                result.map(drop).map_err(|error| Failure::OutcomeUnknown(error.to_string())),
            );
        });
        if is_large {
            self.merge_threads.spawn(|| drop(proposal));
        }
    }
}

/// Records where each log continues after a forced recovery, before anything is appended to it.
/// A suspended database gets that command in its backlog. After an error, `round` must be discarded.
fn mark_resumptions(round: &mut Round, recovery_count: u64) -> Result<()> {
    let names = round.state.databases.keys().chain(round.state.suspended.keys());
    let marks = Vec::from_iter(names.map(|it| Command::MarkResumption { database: it.clone() }));
    let get_run = |_, _: &_, _: &_| unreachable!("none of these commands is a switch");
    for command in marks.into_iter().chain([Command::SetRecoveryCount(recovery_count)]) {
        replay_command(&mut round.state, round.history, &command, &get_run)?;
        round.add_applied(command);
    }
    Ok(())
}
