//! The leader's single writer.
//!
//! One thread takes all waiting jobs, runs them on the speculative head, proposes their commands as
//! one Raft entry, and goes on without waiting for its commit. Invariants:
//!
//! - The head is the applied state at the start of a leadership plus that leadership's proposals,
//!   of which the consensus module applies a gapless prefix.
//! - A job's result, a refusal too, is released only when its own round is committed. A round
//!   without commands is proposed all the same, so every result is linearizable.

mod preparation;
mod push;
mod throttle;

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anabranch_base::{ErrorCode, Record};
use anabranch_consensus::{BusyPoller, Leadership};
use anabranch_history::Upgrade;
use anabranch_protocol::Failure;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use self::push::PushJob;
pub(crate) use self::push::PushRequest;
pub(crate) use self::throttle::is_checkpoint_behind;
use crate::context::Context;
use crate::error::{Result, ServerError};
use crate::state::{Command, Proposal, State, UpgradeId};

/// The most uncommitted rounds. Jobs that arrive beyond it join the next round, which makes fewer
/// and larger entries under load.
const MAX_PENDING_ROUND_COUNT: usize = 3;
const MAX_ROUND_JOB_COUNT: usize = 512;
/// The decoded size of the pushes at which a round is full.
const MAX_ROUND_BYTES: usize = 16 << 20;
/// The commits of a longer proposal are freed on another thread.
const LARGE_PROPOSAL_LENGTH: usize = 32 << 10;
/// The most late commits in uncommitted rounds. Each passes through the migrations, so a burst
/// would otherwise make a round, and the ordinary pushes in it, arbitrarily slow.
const MAX_PENDING_LATE_COMMIT_COUNT: usize = 256;
/// How long a caller waits for its round. The job may still take effect afterwards.
const RESULT_TIMEOUT: Duration = Duration::from_secs(15);

pub(crate) struct Pipeline {
    jobs: mpsc::Sender<Job>,
    /// Locked for the whole of each round.
    head: Mutex<Option<Head>>,
    push_permits: Arc<Semaphore>,
    max_pending_push_count: usize,
    late_commit_permits: Semaphore,
    /// Polls the runtime that serves clients.
    poller: BusyPoller,
    preparations: preparation::PreparationLimits,
    /// Set while checkpoints lag so far behind that further pushes would exhaust the memory.
    pub is_memory_exhausted: AtomicBool,
}

/// The receiving end of a [`Pipeline`].
pub(crate) struct JobQueue(mpsc::Receiver<Job>);

#[derive(Clone)]
struct Head {
    leadership: Leadership,
    state: Arc<State>,
    staged: HashMap<UpgradeId, Upgrade>,
}

enum Job {
    Push(Box<PushJob>),
    Change(Change),
    Stop,
}

/// Runs with the round, or with the reason why there is none.
type Change = Box<dyn FnOnce(Result<&mut Round, &Failure>) + Send>;
/// Releases a job's result, given the outcome of its round.
type Completion = Box<dyn FnOnce(&Result<(), Failure>) + Send>;
type Reply<T> = oneshot::Sender<Result<T, Failure>>;

/// The changes that will be proposed together.
pub(crate) struct Round<'a> {
    pub context: &'a Context,
    /// The speculative head with `commands` applied.
    pub state: State,
    /// The built upgrades, propagated to `state`. A push must not make one of them fail.
    pub staged: HashMap<UpgradeId, Upgrade>,
    commands: Vec<Command>,
    completions: Vec<Completion>,
}

impl Round<'_> {
    /// Applies `command` as a follower will.
    pub fn execute(&mut self, command: Command) -> Result<()> {
        let get_run = |id, _: &_, _: &_| self.context.builds.wait_for_run(id, None);
        let mut state = self.state.clone();
        state.apply_command(&self.context.storage.history, &command, &get_run)?;
        self.state = state;
        self.commands.push(command);
        Ok(())
    }

    /// Adds `command`, whose effect the caller has applied to `state`.
    pub fn add_applied(&mut self, command: Command) {
        self.commands.push(command);
    }

    /// Sends `result` once the round is committed.
    fn add_result<T: Send + 'static>(&mut self, reply: Reply<T>, result: Result<T, Failure>) {
        self.completions.push(Box::new(|outcome| drop(reply.send(outcome.clone().and(result)))));
    }
}

impl Pipeline {
    pub fn new(max_pending_push_count: usize) -> (Self, JobQueue) {
        let (jobs, queue) = mpsc::channel();
        let pipeline = Self {
            jobs,
            head: Mutex::default(),
            poller: BusyPoller::new(Handle::current()),
            push_permits: Arc::new(Semaphore::new(max_pending_push_count)),
            max_pending_push_count,
            late_commit_permits: Semaphore::new(MAX_PENDING_LATE_COMMIT_COUNT),
            preparations: preparation::PreparationLimits::default(),
            is_memory_exhausted: AtomicBool::new(false),
        };
        (pipeline, JobQueue(queue))
    }

    /// Runs `change` on the speculative head, and returns its result once that is committed.
    ///
    /// Every push waits for `change`, so it must be short. If it fails, it must not have edited
    /// the round.
    pub async fn submit_change<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Round) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let permit = self.admit_job()?;
        let (reply, result) = oneshot::channel();
        let job = Job::Change(Box::new(move |round| match round {
            Ok(round) => {
                let result = catch_panic(|| change(round)).map_err(Failure::from);
                round.add_result(reply, result);
                drop(permit);
            }
            Err(failure) => drop(reply.send(Err(failure.clone()))),
        }));
        self.queue_job(job)?;
        wait_for_result(result).await
    }

    fn admit_job(&self) -> Result<OwnedSemaphorePermit> {
        Arc::clone(&self.push_permits).try_acquire_owned().map_err(|_| {
            Failure::Overloaded(format!("{} pushes are pending", self.max_pending_push_count))
                .into()
        })
    }

    fn admit_push(&self) -> Result<OwnedSemaphorePermit> {
        self.require_free_memory().and_then(|()| self.admit_job())
    }

    fn require_free_memory(&self) -> Result<()> {
        if self.is_memory_exhausted.load(Ordering::Relaxed) {
            return Err(ServerError::create_unavailable("the leader's checkpoint is overdue"));
        }
        Ok(())
    }

    fn queue_job(&self, job: Job) -> Result<()> {
        self.jobs.send(job).map_err(|_| ServerError::create_unavailable("the node is stopping"))
    }

    pub fn get_pending_count(&self) -> u64 {
        (self.max_pending_push_count - self.push_permits.available_permits()) as u64
    }

    pub fn amend_head(&self, amend: &dyn Fn(&mut State)) {
        if let Some(head) = &mut *self.head.lock() {
            amend(Arc::make_mut(&mut head.state));
        }
    }

    /// Returns the speculative head and its staged upgrades, between two rounds.
    pub fn get_head(&self) -> Option<(Arc<State>, Vec<Upgrade>)> {
        let head = self.head.lock().clone()?;
        Some((head.state, head.staged.into_values().collect()))
    }

    /// Returns the run that pushes are checked against for the upgrade with `id`.
    pub fn find_staged(&self, id: UpgradeId) -> Option<Upgrade> {
        self.head.lock().as_ref()?.staged.get(&id).cloned()
    }

    /// Frees the speculative head of a leadership that has ended, unless a round is running.
    pub fn release_stale_head(&self, context: &Context) {
        if let Some(mut head) = self.head.try_lock() {
            head.take_if(|head| context.cluster.get_leadership().ok() != Some(head.leadership));
        }
    }

    /// Makes [`JobQueue::run_rounds`] return after the jobs that are already queued.
    pub fn stop(&self) {
        drop(self.jobs.send(Job::Stop));
    }
}

impl JobQueue {
    /// Runs rounds on the calling thread until [`Pipeline::stop`].
    pub fn run_rounds(self, context: &Arc<Context>, runtime: &Handle) {
        let round_permits = Arc::new(Semaphore::new(MAX_PENDING_ROUND_COUNT));
        while let Ok(permit) = runtime.block_on(Arc::clone(&round_permits).acquire_owned())
            && let Some(jobs) = self.take_jobs()
        {
            if let Some((commit, completions)) = run_round(context, jobs) {
                let context = Arc::clone(context);
                runtime.spawn(async move {
                    let outcome = commit.await;
                    drop(permit);
                    completions.into_iter().for_each(|complete| complete(&outcome));
                    context.replica.notify_watchers();
                });
            }
        }
    }

    /// Waits for one job and returns it with those behind it, or `None` at a stop.
    fn take_jobs(&self) -> Option<Vec<Job>> {
        let (mut jobs, mut byte_count) = (Vec::new(), 0);
        for job in self.0.recv().into_iter().chain(self.0.try_iter()) {
            match &job {
                Job::Push(push) => byte_count += push.request.reservation.decoded_size,
                Job::Change(_) => {}
                Job::Stop => return None,
            }
            jobs.push(job);
            if jobs.len() == MAX_ROUND_JOB_COUNT || byte_count >= MAX_ROUND_BYTES {
                break;
            }
        }
        Some(jobs)
    }
}

async fn wait_for_result<T>(result: oneshot::Receiver<Result<T, Failure>>) -> Result<T> {
    match tokio::time::timeout(RESULT_TIMEOUT, result).await {
        Ok(Ok(result)) => Ok(result?),
        _ => Err(Failure::OutcomeUnknown("the leader did not commit in time".into()).into()),
    }
}

/// Runs and proposes `jobs`. Returns the pending commit, unless the jobs have been answered.
fn run_round(
    context: &Context,
    jobs: Vec<Job>,
) -> Option<(impl Future<Output = Result<(), Failure>> + use<>, Vec<Completion>)> {
    let mut head_slot = context.pipeline.head.lock();
    let leadership = match context.cluster.get_leadership() {
        Ok(leadership) => leadership,
        Err(error) => {
            let failure = Failure::from(error);
            jobs.into_iter().for_each(|job| job.refuse(&failure));
            return None;
        }
    };
    head_slot.take_if(|head| head.leadership != leadership);
    let head = head_slot.get_or_insert_with(|| Head {
        leadership,
        state: context.replica.discard_proposed(),
        staged: HashMap::new(),
    });

    let (state, staged) = (State::clone(&head.state), head.staged.clone());
    let mut round = Round { context, state, staged, commands: Vec::new(), completions: Vec::new() };
    let mut pushes = Vec::new();
    for job in jobs {
        match job {
            Job::Push(push) => pushes.push(*push),
            Job::Change(change) => change(Ok(&mut round)),
            Job::Stop => {}
        }
    }
    round.merge_pushes(pushes);

    let Round { state, mut staged, commands, completions, .. } = round;
    staged.retain(|id, _| state.list_active_upgrades().any(|(_, upgrade)| upgrade.id == *id));
    let state = Arc::new(state);
    match propose_round(context, leadership, &state, commands) {
        Ok(commit) => {
            *head = Head { leadership, state, staged };
            Some((commit, completions))
        }
        Err(error) => {
            let outcome = Err(error.into());
            completions.into_iter().for_each(|complete| complete(&outcome));
            None
        }
    }
}

fn propose_round(
    context: &Context,
    leadership: Leadership,
    state: &Arc<State>,
    commands: Vec<Command>,
) -> Result<impl Future<Output = Result<(), Failure>> + use<>> {
    let node = context.cluster.get_node()?;
    let proposal = Proposal { id: rand::random(), commands };
    let has_dependencies = !proposal.list_dependencies().is_empty();
    if has_dependencies {
        context.storage.sync_chunks()?;
    }
    context.replica.add_proposed(proposal.id, Arc::clone(state));
    let payload = proposal.to_record();
    let is_large = payload.len() >= LARGE_PROPOSAL_LENGTH;
    let commit = node.propose(leadership, payload.into(), has_dependencies);
    if is_large {
        context.merge_threads.spawn(|| drop(proposal));
    }
    Ok(async { commit.await.map(drop).map_err(|error| Failure::OutcomeUnknown(error.to_string())) })
}

impl Job {
    fn refuse(self, failure: &Failure) {
        match self {
            Self::Push(push) => drop(push.reply.send(Err(failure.clone()))),
            Self::Change(change) => change(Err(failure)),
            Self::Stop => {}
        }
    }
}

/// Turns a panic into an error, so that one request cannot stop the thread that all depend on.
fn catch_panic<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| {
        Err(ServerError::refuse(ErrorCode::Internal, "the leader failed; its log has the cause"))
    })
}
