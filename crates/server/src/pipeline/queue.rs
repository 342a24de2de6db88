//! The queue of jobs, from the tasks that serve requests to the thread that runs rounds.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::time::Duration;

use anabranch_consensus::{BusyPollGuard, BusyPoller};
use anabranch_protocol::Failure;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::push::{PushJob, PushOutcome, PushRequest, Rehearsal};
use super::round::{Reply, Round};
use super::runner::RoundRunner;
use crate::cluster_handle::ClusterHandle;
use crate::error::{Result, ServerError};
use crate::scripts::{JobOutcome, ScriptJob};
use crate::task::catch_panic;

const MAX_ROUND_JOB_COUNT: usize = 512;
/// The decoded size of the pushes at which a round is full.
const MAX_ROUND_BYTES: usize = 16 << 20;
/// How long a caller waits for its round. The job may still take effect afterwards.
const RESULT_TIMEOUT: Duration = Duration::from_secs(15);

/// The sending end of the queue.
pub(crate) struct Pipeline {
    /// `None` ends the queue.
    jobs: mpsc::Sender<Option<Job>>,
    /// The number of jobs that are in the queue, or in the round of the pipeline's thread.
    queued_count: Arc<AtomicUsize>,
    runner: OnceLock<Weak<RoundRunner>>,
    job_permits: Arc<Semaphore>,
    max_pending_count: usize,
    cluster: Arc<ClusterHandle>,
    /// Polls the runtime that serves clients.
    poller: BusyPoller,
}

/// The receiving end of a [`Pipeline`].
pub(crate) struct JobQueue {
    jobs: mpsc::Receiver<Option<Job>>,
    queued_count: Arc<AtomicUsize>,
    is_stopped: bool,
}

/// The result of a job that the pipeline has.
pub(crate) struct PendingResult<T> {
    result: oneshot::Receiver<Result<T, Failure>>,
    _polling: [Option<BusyPollGuard>; 2],
}

impl<T> PendingResult<T> {
    pub async fn wait_for_result(self) -> Result<T> {
        wait_for_result(self.result).await
    }
}

pub(super) enum Job {
    Push(Box<PushJob>),
    Scripts(Box<ScriptJob>),
    Change(Change),
}

/// Runs with the round, or with the reason why there is none.
type Change = Box<dyn FnOnce(Result<&mut Round, &Failure>) + Send>;

impl Pipeline {
    pub fn new(cluster: Arc<ClusterHandle>, max_pending_count: usize) -> (Self, JobQueue) {
        let (sender, receiver) = mpsc::channel();
        let pipeline = Self {
            jobs: sender,
            queued_count: Arc::default(),
            runner: OnceLock::new(),
            job_permits: Arc::new(Semaphore::new(max_pending_count)),
            max_pending_count,
            cluster,
            poller: BusyPoller::new(Handle::current()),
        };
        let queued_count = Arc::clone(&pipeline.queued_count);
        (pipeline, JobQueue { jobs: receiver, queued_count, is_stopped: false })
    }

    /// Lets pushes run their rounds themselves, as long as `runner` exists.
    pub fn set_runner(&self, runner: &Arc<RoundRunner>) {
        self.runner.get_or_init(|| Arc::downgrade(runner));
    }

    /// Runs `change` on the speculative head, and returns its result once that is committed.
    ///
    /// Every push waits for `change`, so it must be short. If it fails, it must not have edited
    /// the round.
    pub async fn submit_change<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Round) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.submit_admitted_change(Some(self.admit_job()?), change).await
    }

    /// Like [`Self::submit_change`], but never refused as overloaded. The upgrade coordinator has no
    /// `permit`, because the pushes that hold them all may be waiting for it.
    pub async fn submit_admitted_change<T: Send + 'static>(
        &self,
        permit: Option<OwnedSemaphorePermit>,
        change: impl FnOnce(&mut Round) -> Result<T> + Send + 'static,
    ) -> Result<T> {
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

    /// Has `request` merged into the speculative head, on this thread if the pipeline is idle. A decided
    /// outcome is ready once that is committed. `permit` is a result of [`Self::admit_job`].
    pub fn start_push(
        &self,
        request: PushRequest,
        rehearsal: Option<Rehearsal>,
        permit: OwnedSemaphorePermit,
    ) -> Result<PendingResult<PushOutcome>> {
        // The threads that poll wake up during the merge.
        let (reply, pending) = self.create_polled_result();
        // Freeing a result takes a fifth of the time of a merge, so this thread does it outside the round.
        let _result = rehearsal.as_ref().and_then(|it| it.result.clone());
        let mut job = Some(Box::new(PushJob { request, rehearsal, reply, permit }));
        if let Some(runner) = self.runner.get().and_then(Weak::upgrade) {
            if self.queued_count.load(Ordering::Relaxed) == 0 {
                job = job.and_then(|job| runner.try_run_round(job));
            }
            job.iter().for_each(|job| runner.preload_push(job));
        }
        if let Some(mut job) = job {
            // The round that has made this push wait moves the head, so none can adopt the result.
            job.rehearsal.iter_mut().for_each(|rehearsal| rehearsal.result = None);
            self.queue_job(Job::Push(job))?;
        }
        Ok(pending)
    }

    /// Runs the result of `create_job` in one round, and returns its outcome once that is committed.
    pub async fn submit_scripts(
        &self,
        create_job: impl FnOnce(Reply<JobOutcome>) -> ScriptJob,
    ) -> Result<JobOutcome> {
        let (reply, pending) = self.create_polled_result();
        self.queue_job(Job::Scripts(create_job(reply).into()))?;
        pending.wait_for_result().await
    }

    fn create_polled_result<T>(&self) -> (Reply<T>, PendingResult<T>) {
        let (reply, result) = oneshot::channel();
        let raft_polling = self.cluster.get_node().ok().and_then(|node| node.start_polling());
        (reply, PendingResult { result, _polling: [raft_polling, self.poller.start_polling()] })
    }

    /// Reserves a slot of the queue, or fails with `overloaded`.
    pub fn admit_job(&self) -> Result<OwnedSemaphorePermit> {
        Arc::clone(&self.job_permits).try_acquire_owned().map_err(|_| {
            Failure::Overloaded(format!("{} pushes are pending", self.max_pending_count)).into()
        })
    }

    fn queue_job(&self, job: Job) -> Result<()> {
        self.queued_count.fetch_add(1, Ordering::Relaxed);
        let result = self.jobs.send(Some(job));
        result.map_err(|_| ServerError::create_unavailable("the node is stopping"))
    }

    pub fn get_max_pending_count(&self) -> usize {
        self.max_pending_count
    }

    pub fn get_pending_count(&self) -> u64 {
        (self.max_pending_count - self.job_permits.available_permits()) as u64
    }

    /// Ends the queue after the jobs that are already in it.
    pub fn stop(&self) {
        // This job never finishes, so no later push runs a round itself.
        self.queued_count.fetch_add(1, Ordering::Relaxed);
        drop(self.jobs.send(None));
    }
}

impl JobQueue {
    pub(super) fn finish_jobs(&self, job_count: usize) {
        self.queued_count.fetch_sub(job_count, Ordering::Relaxed);
    }

    /// Waits for one job and returns it with those behind it, or `None` at the end of the queue.
    pub(super) fn take_jobs(&mut self) -> Option<Vec<Job>> {
        if self.is_stopped {
            return None;
        }
        let (mut jobs, mut byte_count) = (Vec::new(), 0);
        for job in self.jobs.recv().into_iter().chain(self.jobs.try_iter()) {
            let Some(job) = job else {
                self.is_stopped = true;
                break;
            };
            if let Job::Push(push) = &job {
                byte_count += push.request.reservation.decoded_size;
            }
            jobs.push(job);
            if jobs.len() == MAX_ROUND_JOB_COUNT || byte_count >= MAX_ROUND_BYTES {
                break;
            }
        }
        Some(jobs).filter(|jobs| !jobs.is_empty())
    }
}

impl Job {
    pub fn send_failure(self, failure: &Failure) {
        match self {
            Self::Push(push) => drop(push.reply.send(Err(failure.clone()))),
            Self::Scripts(job) => drop(job.reply.send(Err(failure.clone()))),
            Self::Change(change) => change(Err(failure)),
        }
    }
}

async fn wait_for_result<T>(result: oneshot::Receiver<Result<T, Failure>>) -> Result<T> {
    let message = match tokio::time::timeout(RESULT_TIMEOUT, result).await {
        Ok(Ok(result)) => return Ok(result?),
        Ok(Err(_)) => "the leader stopped before it committed the request".to_owned(),
        Err(_) => format!("the leader did not commit the request in {RESULT_TIMEOUT:?}"),
    };
    Err(Failure::OutcomeUnknown(message).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn queue_ends_after_the_jobs_that_precede_the_stop() {
        let (pipeline, mut queue) = Pipeline::new(Arc::new(ClusterHandle::new(String::new())), 8);
        let queue_job = || pipeline.queue_job(Job::Change(Box::new(|_| ()))).unwrap();
        queue_job();
        queue_job();
        pipeline.stop();
        queue_job();
        assert_eq!(queue.take_jobs().map(|jobs| jobs.len()), Some(2));
        assert!(queue.take_jobs().is_none());
    }
}
