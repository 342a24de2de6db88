//! Returns outcomes to the clone if their client has closed its socket without reading them.
//!
//! The protocol has no acknowledgement, but TCP resets a connection that is closed with unread data.
//! See `journal/decisions/unread-results.md`.

use std::time::{Duration, Instant};

use anabranch_client::{Receipt, RevocableReceipt};

use crate::registry::Peer;

/// How long after a response a reset counts as evidence. A proxy resets an idle connection later.
const RESET_WINDOW: Duration = Duration::from_secs(10);
/// How long a client may take to close its socket after `Terminate`.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// The outcomes that were sent since the client last showed that it is running.
pub(super) struct SentOutcomes<'a> {
    peer: &'a Peer,
    user: String,
    receipts: Vec<RevocableReceipt>,
    /// The number of bytes that had been received when the last one was sent.
    received_byte_count: u64,
    /// The end of [`RESET_WINDOW`], if outcomes have been announced.
    pub deadline: Option<Instant>,
}

impl<'a> SentOutcomes<'a> {
    pub fn new(peer: &'a Peer, user: String) -> Self {
        Self { peer, user, receipts: Vec::new(), received_byte_count: 0, deadline: None }
    }

    /// Must precede the write of outcomes to the socket, because their client can reconnect at once.
    pub fn announce_outcomes(&mut self) {
        self.peer.set_unread_outcome_owner(Some(&self.user));
        self.deadline.get_or_insert_with(|| Instant::now() + RESET_WINDOW);
    }

    /// Confirms `receipt`, whose outcomes have been written to the socket.
    pub fn add_receipt(&mut self, receipt: Receipt, received_byte_count: u64) {
        self.receipts.extend(receipt.confirm_revocably());
        self.received_byte_count = received_byte_count;
        self.deadline = Some(Instant::now() + RESET_WINDOW);
    }

    /// Records that a request has been received. The rest of a pipeline does not show that a response was read.
    pub fn record_request(&mut self, received_byte_count: u64) {
        if received_byte_count > self.received_byte_count {
            self.discard_receipts();
        }
    }

    /// Takes the outcomes as read.
    pub fn discard_receipts(&mut self) {
        if self.deadline.take().is_some() {
            self.receipts.clear();
            self.peer.set_unread_outcome_owner(None);
        }
    }

    /// Must follow the end of the session, which can hold the clone's lock, and precede any further write to the socket.
    pub fn revoke_if_unread(mut self) {
        if self.deadline.is_some_and(|deadline| Instant::now() < deadline)
            && self.peer.wait_for_reset(CLOSE_TIMEOUT)
        {
            // The client is gone, and there is nobody else to tell.
            self.receipts.drain(..).for_each(|receipt| drop(receipt.revoke()));
        }
        self.discard_receipts();
    }
}
