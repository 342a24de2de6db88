//! Merges a deferred push once on another thread, which may wait for the disk.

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

impl Preparer {
    /// Returns `request` to the pipeline after a rehearsal, or to the caller if it is expensive.
    pub(super) async fn rehearse_push(
        self: &Arc<Self>,
        request: PushRequest,
        permit: OwnedSemaphorePermit,
    ) -> Result<ControlFlow<PushOutcome, PendingResult<PushOutcome>>> {
        let (start_time, thread_permit) =
            (Instant::now(), self.limits.short.clone().acquire_owned().await);
        run_blocking(self, move |preparer| {
            let rehearsal = catch_panic(|| preparer.run_rehearsal(&request))?;
            drop(thread_permit);
            preparer.merger.metrics.rehearsal_duration.record(start_time.elapsed());
            Ok(match rehearsal {
                Some(_) => {
                    ControlFlow::Continue(preparer.pipeline.start_push(request, rehearsal, permit)?)
                }
                None => ControlFlow::Break(PushOutcome::Deferred(request.into(), permit)),
            })
        })
        .await
    }

    /// This needs no write guard: the result is used only if the head is still the state that it
    /// started from, and has then only that state's chunks and new ones.
    fn run_rehearsal(&self, request: &PushRequest) -> Result<Option<Rehearsal>> {
        let (state, budget) =
            (self.states.get_applied(), Arc::new(WorkBudget::new(MAX_REHEARSED_WORK)));
        let (log, basis) = (state.get_log(&request.path)?, get_basis(&state, &request.path)?);
        let staged = basis.1.and_then(|id| self.states.find_staged(id));
        let history =
            self.storage.history.with_nodes(&self.storage.get_nodes().with_budget(&budget));
        let time = get_wall_time().as_micros() as i64;
        let preparation =
            history.rehearse_push((&log.branch, &log.index), &request.push, staged.as_ref(), time);
        let result = match preparation {
            _ if budget.is_exceeded() => return Ok(None),
            Preparation::Decided(PushResult::Failed(HistoryError::ExpensiveCheck)) => {
                return Ok(None);
            }
            Preparation::Ready(prepared) if !prepared.list_trees().is_empty() => return Ok(None),
            Preparation::Ready(prepared) => Some((prepared, basis)),
            Preparation::Decided(_) | Preparation::Divided(_) => None,
        };
        Ok(Some(Rehearsal { work: budget.get_work(), result }))
    }
}
