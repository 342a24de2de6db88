//! The scripts that the leader runs for its clients.
//!
//! After a round has merged its pushes, a `worker` runs the scripts of a branch one after the other on
//! the new head. `round` merges their commits at once, and records their outcomes in the same Raft entry.
//! A request that its round has not finished continues in a later one, or in a `preparation` if it is expensive.
//! See `journal/decisions/remote-scripts.md`.

mod preparation;
mod round;
mod worker;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_protocol::{
    BranchPath, DatabaseId, Failure, MAX_SCRIPT_COUNT, MAX_SCRIPT_MESSAGE_LENGTH, ScriptRequest,
    ScriptStatus,
};
use anabranch_sql::{MAX_SCRIPT_PROCESSOR_TIME, ScriptFailure};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use self::preparation::{PreparedScript, prepare_and_submit};
pub(crate) use self::round::ScriptRunner;
use self::worker::Overrun;
use crate::admission::Reservation;
use crate::authorization::Authorization;
use crate::error::{Result, ServerError, check_limit};
use crate::pipeline::Reply;
use crate::push::Preparer;
use crate::state::State;

/// How long a round first waits for one script. That doubles after each overrun, up to the maximum.
const MIN_SCRIPT_TIMEOUT: Duration = Duration::from_millis(10);
/// Above the processor time that the budget of a script allows, unless its rows are large.
const MAX_SCRIPT_TIMEOUT: Duration = MAX_SCRIPT_PROCESSOR_TIME.saturating_mul(2);
/// How long a request may take in all its rounds. Its client then repeats it.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

/// A request as a client sent it.
pub(crate) struct ScriptCall {
    pub path: BranchPath,
    /// The database that the request has been checked against.
    pub database_id: DatabaseId,
    pub authorization: Authorization,
    pub request: Arc<ScriptRequest>,
    pub _reservation: Reservation,
}

/// A call in one round.
pub(crate) struct ScriptJob {
    call: Arc<ScriptCall>,
    /// How long the round waits for each of its scripts.
    timeout: Duration,
    /// The index of a script that has exceeded its budget after an overrun, and that failure.
    known_failure: Option<(usize, ScriptFailure)>,
    /// If present, the round adopts this result of the next script, and runs none.
    prepared: Option<PreparedScript>,
    pub reply: Reply<JobOutcome>,
    _permit: Arc<OwnedSemaphorePermit>,
}

impl ScriptJob {
    fn new(
        call: &Arc<ScriptCall>,
        reply: Reply<JobOutcome>,
        permit: &Arc<OwnedSemaphorePermit>,
    ) -> Self {
        let (call, _permit, timeout) = (Arc::clone(call), Arc::clone(permit), MIN_SCRIPT_TIMEOUT);
        Self { call, timeout, known_failure: None, prepared: None, reply, _permit }
    }
}

/// What a round did with a job.
pub(crate) enum JobOutcome {
    Decided(ScriptStatus),
    /// Scripts remain. With a receiver, the round has stopped waiting for the first of them.
    Unfinished(Option<oneshot::Receiver<Overrun>>),
    /// The first remaining script needs a preparation, or another one.
    Expensive,
}

/// Returns the status of `call`, once that is committed. `state` is any committed state.
pub(crate) async fn process_scripts(
    preparer: &Arc<Preparer>,
    state: &State,
    call: ScriptCall,
) -> Result<ScriptStatus> {
    let ScriptRequest { scripts, author, .. } = &*call.request;
    check_limit("scripts", scripts.len(), MAX_SCRIPT_COUNT)?;
    for text in scripts.iter().map(|(_, message)| message).chain([author]) {
        check_limit("bytes of a message or an author", text.len(), MAX_SCRIPT_MESSAGE_LENGTH)?;
    }
    let pipeline = &preparer.pipeline;
    let (log, permit) = (state.get_log(&call.path)?, Arc::new(pipeline.admit_job()?));
    let (call, start_time) = (Arc::new(call), Instant::now());
    let (mut timeout, mut known_failure, mut is_first_round) = (MIN_SCRIPT_TIMEOUT, None, true);
    let mut is_expensive = false;
    while let Some(remaining_time) = REQUEST_TIMEOUT.checked_sub(start_time.elapsed()) {
        let outcome = if std::mem::take(&mut is_expensive) {
            let lock = Arc::clone(&log.script_lock).lock_owned();
            let Ok(lock) = tokio::time::timeout(remaining_time, lock).await else { break };
            let submit = prepare_and_submit(preparer.clone(), call.clone(), permit.clone());
            // The task outlasts a client that stops waiting, whose repeated request finds the outcome.
            let task = tokio::spawn(async move { (submit.await, lock).0 });
            task.await.unwrap_or_else(|error| Err(ServerError::from(error)))
        } else {
            let _switch_lock = log.switch_lock.read().await;
            let create_job = |reply| ScriptJob {
                timeout,
                known_failure: known_failure.clone(),
                ..ScriptJob::new(&call, reply, &permit)
            };
            pipeline.submit_scripts(create_job).await
        };
        let overrun = match outcome {
            Ok(JobOutcome::Decided(status @ ScriptStatus::Finished(_))) => return Ok(status),
            Ok(JobOutcome::Decided(status)) if is_first_round => return Ok(status),
            Err(error) if is_first_round => return Err(error),
            // An earlier round may have run some scripts, which a refusal would deny.
            Ok(JobOutcome::Decided(_)) => break,
            Err(error) => return Err(Failure::OutcomeUnknown(error.to_string()).into()),
            Ok(JobOutcome::Unfinished(overrun)) => overrun,
            Ok(JobOutcome::Expensive) => {
                is_expensive = true;
                None
            }
        };
        is_first_round = false;
        if let Some(overrun) = overrun {
            let failure = overrun.await.ok().flatten();
            is_expensive = failure.is_none() && timeout == MAX_SCRIPT_TIMEOUT;
            known_failure = failure.or(known_failure);
            timeout = MAX_SCRIPT_TIMEOUT.min(2 * timeout);
        }
    }
    Err(Failure::OutcomeUnknown("the leader has not finished the scripts".into()).into())
}
