//! Lets a session receive the outcome of an earlier one whose client has stopped waiting.
//!
//! A server notices that a client has left only when its statement ends. The client's next connection can
//! sync before that, and would then find no outcome although the write takes effect. The same holds for a
//! command, because the daemon's worker that runs a killed one keeps its locks until it has exited.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;

use super::receipts::ReceiptTable;
use super::requester::try_lock_outcome;
use crate::storage::Update;
use crate::{Error, Result};

/// How long an earlier session may take to close after its request has ended. One that is in use stays open.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// What the earlier sessions do with the outcomes that this one could inherit from them.
#[derive(Clone, Copy)]
enum Activity {
    Finished,
    HoldsOutcome,
    RunsRequest,
}

/// Precedes a sync, and waits only in the first one of a session or a command. It releases the clone's lock meanwhile.
pub(crate) fn wait_for_earlier_sessions(mut update: Update) -> Result<Update> {
    let storage = update.storage.clone();
    let requester = storage.get_requester();
    if !requester.defers_receipts || requester.has_waited.load(Ordering::Relaxed) {
        return Ok(update);
    }
    let (start_time, timeout) = (Instant::now(), storage.get_options().lock_timeout);
    let (ticket_count, mut close_deadline) = (update.state.delivery.ticket_count, None);
    loop {
        // The sync reports a record that cannot be read.
        match find_activity(&update, ticket_count).unwrap_or(Activity::Finished) {
            Activity::RunsRequest if start_time.elapsed() >= timeout => {
                let message = format!("an earlier client has run a write for {timeout:?}");
                return Err(Error::refuse(ErrorCode::Unavailable, message));
            }
            Activity::RunsRequest => {}
            Activity::HoldsOutcome
                if Instant::now()
                    < *close_deadline.get_or_insert(Instant::now() + CLOSE_TIMEOUT) => {}
            _ => {
                requester.has_waited.store(true, Ordering::Relaxed);
                return Ok(update);
            }
        }
        drop(update);
        std::thread::sleep(POLL_INTERVAL);
        update = Update::begin(&storage)?;
    }
}

/// `ticket_count` is that of the sync's start. A command does not wait for later ones, which may never cease.
fn find_activity(update: &Update, ticket_count: u64) -> Result<Activity> {
    let requester = update.storage.get_requester();
    if requester.earlier_calls.iter().any(|call| !call.has_ended()) {
        return Ok(Activity::RunsRequest);
    }
    // A running claim has already delayed `update`.
    let claimed = update.read_claim()?.map(|claim| claim.ticket);
    let others = update.list_settled_tickets()?.chain(claimed).map(|ticket| (ticket, false));
    let mut tickets = Vec::from_iter(update.list_script_tickets()?.into_iter().chain(others));
    tickets.retain(|(ticket, _)| {
        requester.can_inherit(ticket) && (requester.is_session() || ticket.sequence < ticket_count)
    });
    if tickets.iter().any(|(_, is_running)| *is_running) {
        return Ok(Activity::RunsRequest);
    }
    for (ticket, _) in tickets {
        if try_lock_outcome(&update.stores, ticket.id)?.is_none()
            && !ReceiptTable::read(&update.storage)?.contains(&ticket)
        {
            return Ok(Activity::HoldsOutcome);
        }
    }
    Ok(Activity::Finished)
}
