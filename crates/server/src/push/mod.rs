//! Decides when and on which path a push enters the pipeline.
//!
//! An ordinary push enters at once, and a large one first waits for checkpoints (`throttle`). If the
//! pipeline defers a push, or the recent ones have waited long for the disk, another thread merges it once
//! (`rehearsal`), which loads its chunks and measures its work. A cheap push then goes to the pipeline.
//! An expensive one waits in a queue of its branch (`queues`) for a `preparation`, as does every late one.
//! A push becomes a late one if the pipeline finds that its resolution writes to an older version.
//!
//! The lock order is a log's `preparation_locks` or `script_lock`, then its `switch_lock`.

mod preparation;
mod queues;
mod rehearsal;
mod share;
mod throttle;

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_history::LateResolution;
use anabranch_protocol::{DEFAULT_BRANCH, Failure, PushStatus, ScriptStatus};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

pub(crate) use self::preparation::Preparer;
use self::queues::PreparationQueues;
use self::throttle::throttle_push;
use crate::error::Result;
use crate::pacing::PushPacer;
use crate::pipeline::{PushOutcome, PushRequest};
use crate::scripts::{ScriptCall, process_scripts};
use crate::state::{BranchLog, State};

/// A push with more rows would nearly always exceed the budget of the pipeline.
const MAX_PIPELINE_ROW_COUNT: usize = 64;
/// A push that the pipeline defers after this many rehearsals is prepared.
const MAX_REHEARSAL_COUNT: usize = 2;
/// From this share of cold pushes on, most batches of a busy leader would be deferred.
const HIGH_COLD_FRACTION: f64 = 0.125;
/// The time after which a late or held push that found no slot is sent again.
const LATE_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct PushScheduler {
    preparer: Arc<Preparer>,
    queues: Arc<PreparationQueues>,
    pacer: Arc<PushPacer>,
    /// Late pushes wait longest, so they get only half of the slots that all databases share.
    late_permits: Semaphore,
    /// The pushes and scripts that wait for their branch's `switch_lock` get a quarter.
    held_permits: Semaphore,
}

impl PushScheduler {
    pub fn new(preparer: Preparer, pacer: Arc<PushPacer>) -> Self {
        let preparer = Arc::new(preparer);
        let queues = Arc::new(PreparationQueues::new(Arc::clone(&preparer)));
        let slot_count = preparer.pipeline.get_max_pending_count();
        let [late_permits, held_permits] = [2, 4].map(|it| Semaphore::new(slot_count.div_ceil(it)));
        Self { preparer, queues, pacer, late_permits, held_permits }
    }

    /// Like [`Self::process_push`], for scripts.
    pub async fn process_scripts(&self, state: &State, call: ScriptCall) -> Result<ScriptStatus> {
        self.preparer.cluster.get_leadership()?;
        let _held_permit = self.acquire_slot_if_held(state.get_log(&call.path)?)?;
        process_scripts(&self.preparer, state, call).await
    }

    /// Returns the status of a push, once the head that it rests on is committed. `state` is any
    /// committed state.
    pub async fn process_push(
        &self,
        state: &State,
        mut request: PushRequest,
    ) -> Result<PushStatus> {
        let Preparer { cluster, backlog, pipeline, .. } = &*self.preparer;
        cluster.get_leadership()?;
        throttle_push(cluster, backlog, request.reservation.decoded_size).await?;
        backlog.require_free_memory()?;
        let permit = pipeline.admit_job()?;
        let log = state.get_log(&request.path)?;
        // Versions only advance, so any committed state proves that a client is too old.
        if request.clone.version < log.branch.get_version() {
            return Ok(PushStatus::VersionMismatch);
        }
        let is_late = request.push.is_late(&log.branch);
        let _late_permit = is_late.then(|| acquire_slot(&self.late_permits)).transpose()?;
        // The version of such a resolution can be retired on the default branch, into which others are merged.
        if request.push.policy.is_some() && request.path.branch == DEFAULT_BRANCH {
            request.push.late_resolution =
                if is_late { LateResolution::Allowed } else { LateResolution::Deferred };
        }
        let is_large = request.push.count_rows() > MAX_PIPELINE_ROW_COUNT;
        let _held_permit =
            if is_large && !is_late { self.acquire_slot_if_held(log)? } else { None };
        let outcome = if is_large {
            PushOutcome::Deferred(request.into(), permit)
        } else if !is_late {
            self.merge_in_pipeline(log, request, permit).await?
        } else if self.are_pushes_cold() {
            // A preparation would make most of these reads one after the other, while its queue waits.
            let request = self.preparer.run_rehearsal(request, |_, request, _| Ok(request)).await?;
            PushOutcome::Deferred(request.into(), permit)
        } else {
            PushOutcome::Deferred(request.into(), permit)
        };
        match outcome {
            PushOutcome::Decided(status) => Ok(status),
            PushOutcome::Deferred(mut request, permit) => {
                let has_become_late = !is_late && request.push.is_late(&log.branch);
                let _late_permit =
                    has_become_late.then(|| acquire_slot(&self.late_permits)).transpose()?;
                // A push stays in its queue, which then lacks the locks of a late commit.
                if request.push.late_resolution == LateResolution::Deferred {
                    request.push.late_resolution = LateResolution::Refused;
                }
                self.queues.process_push(*request, &log.branch, permit).await
            }
        }
    }

    /// Returns one of `held_permits` if a new request for `log` would wait for its `switch_lock`.
    fn acquire_slot_if_held(
        &self,
        log: &BranchLog,
    ) -> Result<Option<SemaphorePermit<'_>>, Failure> {
        log.switch_lock.try_read().is_err().then(|| acquire_slot(&self.held_permits)).transpose()
    }

    fn are_pushes_cold(&self) -> bool {
        self.preparer.cold_pushes.get_fraction() >= HIGH_COLD_FRACTION
    }

    /// Returns the push if it needs a preparation.
    async fn merge_in_pipeline(
        &self,
        log: &BranchLog,
        request: PushRequest,
        permit: OwnedSemaphorePermit,
    ) -> Result<PushOutcome> {
        let _switch_lock = match log.switch_lock.try_read() {
            Ok(lock) => lock,
            Err(_) => {
                let _permit = acquire_slot(&self.held_permits)?;
                log.switch_lock.read().await
            }
        };
        // A held push is no sign of overload.
        let _paced = self.pacer.admit_push(Instant::now())?;
        let Preparer { pipeline, cold_pushes, .. } = &*self.preparer;
        let mut outcome = if self.are_pushes_cold() {
            PushOutcome::Deferred(request.into(), permit)
        } else {
            let outcome = pipeline.start_push(request, None, permit)?.wait_for_result().await?;
            // The rehearsal may not notice, because the kernel starts a read that it refuses to wait for.
            cold_pushes.record_push(matches!(outcome, PushOutcome::Deferred(..)));
            outcome
        };
        for _ in 0..MAX_REHEARSAL_COUNT {
            let PushOutcome::Deferred(request, permit) = outcome else { break };
            if request.push.is_late(&log.branch) {
                return Ok(PushOutcome::Deferred(request, permit));
            }
            outcome = match self.preparer.rehearse_push(*request, permit).await? {
                ControlFlow::Continue(pending) => pending.wait_for_result().await?,
                ControlFlow::Break(deferred) => return Ok(deferred),
            };
        }
        Ok(outcome)
    }
}

fn acquire_slot(permits: &Semaphore) -> Result<SemaphorePermit<'_>, Failure> {
    permits.try_acquire().map_err(|_| Failure::Busy { retry_delay: LATE_RETRY_DELAY })
}
