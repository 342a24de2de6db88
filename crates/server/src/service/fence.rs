//! Keeps a delayed attempt of a change from acting after its command has ended.
//!
//! Handlers reach the pipeline only through [`FencedChange`], which checks the fence and records
//! the change in the round that executes it.

use std::sync::Arc;

use anabranch_protocol::{BranchPath, Change, Failure, Fence};

use crate::error::{Result, ServerError};
use crate::pipeline::{Pipeline, Round};
use crate::state::{ChangeOutcome, ChangeRecord, Command, State, Subject};

/// One attempt of a [`Change`].
#[derive(Clone)]
pub(super) struct FencedChange {
    pipeline: Arc<Pipeline>,
    fence: Fence,
    subject: Subject,
    deleted_branch: Option<BranchPath>,
}

pub(super) fn create_fence(state: &State, deleted_branch: Option<&BranchPath>) -> Fence {
    let log = deleted_branch.and_then(|path| state.get_log(path).ok());
    Fence {
        id: rand::random(),
        change_count: state.changes.get_total_count(),
        deleted_tip: log.map(|log| log.branch.get_tip()),
    }
}

impl FencedChange {
    pub fn new(pipeline: &Arc<Pipeline>, fence: Fence, change: &Change) -> Self {
        Self {
            pipeline: Arc::clone(pipeline),
            fence,
            subject: Subject::from_change(change),
            deleted_branch: change.get_deleted_branch().cloned(),
        }
    }

    /// Fails with [`Failure::Superseded`] if this attempt must not act on `state`.
    pub fn require_current(&self, state: &State) -> Result<()> {
        let current = create_fence(state, self.deleted_branch.as_ref());
        if state.changes.is_current(&self.fence, &self.subject)
            && self.fence.deleted_tip.is_none_or(|tip| Some(tip) == current.deleted_tip)
        {
            return Ok(());
        }
        Err(Failure::Superseded(current).into())
    }

    /// Like [`Pipeline::submit_change`], unless the fence is superseded.
    pub async fn submit_change<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Round) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.submit_with_outcome(ChangeOutcome::Applied, change).await
    }

    /// Supersedes earlier fences, for a change that the caller then makes outside the state. The
    /// caller keeps other changes of the same subject from starting until it has finished.
    pub async fn start_external_change(&self) -> Result<()> {
        self.submit_with_outcome(ChangeOutcome::Started, |_| Ok(())).await
    }

    async fn submit_with_outcome<T: Send + 'static>(
        &self,
        outcome: ChangeOutcome,
        change: impl FnOnce(&mut Round) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let attempt = self.clone();
        let run_change = move |round: &mut Round| {
            attempt.require_current(&round.state)?;
            let value = change(round)?;
            attempt.record_outcome(round, outcome).map(|()| value)
        };
        self.pipeline.submit_change(run_change).await
    }

    /// Makes `error` the outcome of all attempts with this fence, if it would end the call. If
    /// another attempt has been applied, this instead returns a state that includes it.
    pub async fn settle_failure(&self, error: ServerError) -> Result<State> {
        let (attempt, failure) = (self.clone(), Failure::from(error));
        if !matches!(failure, Failure::Refused { .. } | Failure::Superseded(_)) {
            return Err(failure.into());
        }
        let settle = move |round: &mut Round| {
            if round.state.changes.is_applied(&attempt.fence) {
                return Ok(Ok(round.state.clone()));
            }
            // The client replaces a superseded fence, and then receives any refusal again.
            attempt.require_current(&round.state)?;
            attempt.record_outcome(round, ChangeOutcome::Refused).map(|()| Err(failure.into()))
        };
        self.pipeline.submit_change(settle).await?
    }

    fn record_outcome(&self, round: &mut Round, outcome: ChangeOutcome) -> Result<()> {
        let record = ChangeRecord { fence_id: self.fence.id, subject: self.subject, outcome };
        round.execute_command(Command::RecordChange(record))
    }
}
