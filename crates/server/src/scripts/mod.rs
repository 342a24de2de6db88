//! The scripts that the leader runs for its clients.
//!
//! After a round has merged its pushes, a `worker` runs the scripts of a branch one after the other on
//! the new head. `round` merges their commits at once, and records their outcomes in the same Raft entry.
//! A request that its round has not finished continues in a later one. See `journal/decisions/remote-scripts.md`.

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

pub(crate) use self::round::ScriptRunner;
use self::worker::Overrun;
use crate::admission::Reservation;
use crate::authorization::Authorization;
use crate::error::{Result, check_limit};
use crate::pipeline::{Pipeline, Reply};
use crate::state::State;

/// How long a round first waits for one script. That doubles after each overrun, up to the maximum.
const MIN_SCRIPT_TIMEOUT: Duration = Duration::from_millis(10);
/// Above the processor time that the budget of a script allows.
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
    pub reply: Reply<JobOutcome>,
    _permit: Arc<OwnedSemaphorePermit>,
}

/// What a round did with a job.
pub(crate) enum JobOutcome {
    Decided(ScriptStatus),
    /// Scripts remain. With a receiver, the round has stopped waiting for the first of them.
    Unfinished(Option<oneshot::Receiver<Overrun>>),
}

/// Returns the status of `call`, once that is committed. `state` is any committed state.
pub(crate) async fn process_scripts(
    pipeline: &Pipeline,
    state: &State,
    call: ScriptCall,
) -> Result<ScriptStatus> {
    let ScriptRequest { scripts, author, .. } = &*call.request;
    check_limit("scripts", scripts.len(), MAX_SCRIPT_COUNT)?;
    for text in scripts.iter().map(|(_, message)| message).chain([author]) {
        check_limit("bytes of a message or an author", text.len(), MAX_SCRIPT_MESSAGE_LENGTH)?;
    }
    let (log, permit) = (state.get_log(&call.path)?, Arc::new(pipeline.admit_job()?));
    let (call, start_time) = (Arc::new(call), Instant::now());
    let (mut timeout, mut known_failure, mut is_first_round) = (MIN_SCRIPT_TIMEOUT, None, true);
    while start_time.elapsed() < REQUEST_TIMEOUT {
        let switch_lock = log.switch_lock.read().await;
        let create_job = |reply| ScriptJob {
            call: Arc::clone(&call),
            timeout,
            known_failure: known_failure.clone(),
            reply,
            _permit: Arc::clone(&permit),
        };
        let overrun = match pipeline.submit_scripts(create_job).await {
            Ok(JobOutcome::Decided(status @ ScriptStatus::Finished(_))) => return Ok(status),
            Ok(JobOutcome::Decided(status)) if is_first_round => return Ok(status),
            Err(error) if is_first_round => return Err(error),
            // An earlier round may have run some scripts, which a refusal would deny.
            Ok(JobOutcome::Decided(_)) => break,
            Err(error) => return Err(Failure::OutcomeUnknown(error.to_string()).into()),
            Ok(JobOutcome::Unfinished(overrun)) => overrun,
        };
        drop(switch_lock);
        is_first_round = false;
        if let Some(overrun) = overrun {
            known_failure = overrun.await.ok().flatten().or(known_failure);
            timeout = MAX_SCRIPT_TIMEOUT.min(2 * timeout);
        }
    }
    Err(Failure::OutcomeUnknown("the leader has not finished the scripts".into()).into())
}
