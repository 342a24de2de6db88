//! Merges a push once on another thread, which may wait for the disk.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Instant;

use anabranch_history::{HistoryError, Preparation, PushResult};
use anabranch_tree::WorkBudget;
use tokio::sync::OwnedSemaphorePermit;

use super::Preparer;
use crate::clock::get_wall_time;
use crate::error::Result;
use crate::pipeline::{PendingResult, PushOutcome, PushRequest, Rehearsal, get_basis};
use crate::task::{catch_panic, run_blocking};

/// A push with more work than this, reads included, is too expensive for the pipeline.
const MAX_REHEARSED_WORK: u64 = 6 << 10;
/// A push that polls its reads this often counts as cold, and one that polls less counts in proportion. Unlike
/// the elapsed time, that count does not grow when the rehearsals themselves use up the processors.
const COLD_POLL_COUNT: u64 = 12;

impl Preparer {
    /// Returns `request` to the pipeline after a rehearsal, or to the caller if it is expensive.
    pub(super) async fn rehearse_push(
        self: &Arc<Self>,
        request: PushRequest,
        permit: OwnedSemaphorePermit,
    ) -> Result<ControlFlow<PushOutcome, PendingResult<PushOutcome>>> {
        self.run_rehearsal(request, |preparer, request, rehearsal| {
            Ok(match rehearsal {
                Some(_) => {
                    ControlFlow::Continue(preparer.pipeline.start_push(request, rehearsal, permit)?)
                }
                None => ControlFlow::Break(PushOutcome::Deferred(request.into(), permit)),
            })
        })
        .await
    }

    /// Rehearses `request`, and calls `finish` on the same thread.
    pub(super) async fn run_rehearsal<T: Send + 'static>(
        self: &Arc<Self>,
        request: PushRequest,
        finish: impl FnOnce(&Self, PushRequest, Option<Rehearsal>) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let arrival_time = Instant::now();
        let thread_permit = self.limits.rehearsals.clone().acquire_owned().await;
        run_blocking(self, move |preparer| {
            let (metrics, start_time) = (&preparer.merger.metrics, Instant::now());
            // A lone push is not merged twice, and a blocking read ends sooner than the next poll.
            let is_alone = preparer.pipeline.get_pending_count() <= 1;
            let poll_count = if is_alone { 0 } else { COLD_POLL_COUNT };
            let budget = Arc::new(WorkBudget::new(MAX_REHEARSED_WORK).with_read_polls(poll_count));
            let rehearsal = catch_panic(|| preparer.merge_into_head(&request, &budget))?;
            drop(thread_permit);
            preparer.cold_pushes.record_fraction(match budget.get_disk_read_count() {
                0 => budget.get_poll_count() as f64 / COLD_POLL_COUNT as f64,
                _ => 1.0,
            });
            metrics.rehearsal_disk_reads.add(budget.get_disk_read_count());
            metrics.expensive_rehearsals.add(rehearsal.is_none().into());
            metrics.rehearsal_delay.record(start_time - arrival_time);
            metrics.rehearsal_duration.record(start_time.elapsed());
            finish(preparer, request, rehearsal)
        })
        .await
    }

    /// Returns `None` if `request` is expensive. The speculative head is used because the staged run is on
    /// it, and because the result is adopted if that head does not move.
    ///
    /// This needs no write guard: the result is used only if the head is still the state that it
    /// started from, and has then only that state's chunks and new ones.
    fn merge_into_head(
        &self,
        request: &PushRequest,
        budget: &Arc<WorkBudget>,
    ) -> Result<Option<Rehearsal>> {
        let (state, mut staged) =
            self.states.find_head().unwrap_or_else(|| (self.states.get_applied(), <_>::default()));
        // The pipeline refuses such a push unmerged, or else defers it.
        let Ok(None) = request.find_refusal(&state, &self.storage.history, &self.backlog) else {
            return Ok(Some(Rehearsal { work: 0, result: None }));
        };
        let (log, basis) = (state.get_log(&request.path)?, get_basis(&state, &request.path)?);
        let staged = basis.1.and_then(|id| staged.remove(&id));
        let history =
            self.storage.history.with_nodes(&self.storage.get_nodes().with_budget(budget));
        let time = get_wall_time().as_micros() as i64;
        let preparation =
            history.rehearse_push((&log.branch, &log.index), &request.push, staged.as_ref(), time);
        let result = match preparation {
            _ if budget.is_exceeded() => return Ok(None),
            Preparation::Decided(PushResult::Failed(HistoryError::ExpensiveCheck)) => {
                return Ok(None);
            }
            Preparation::Ready(prepared) if !prepared.list_trees().is_empty() => return Ok(None),
            Preparation::Ready(prepared) => Some((prepared.into(), basis)),
            Preparation::Decided(_) | Preparation::Divided(_) => None,
        };
        Ok(Some(Rehearsal { work: budget.get_work(), result }))
    }
}
