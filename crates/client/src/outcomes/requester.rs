//! Who awaits an outcome, and the locks that keep others from reporting it.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock, Weak};

use anabranch_store::Lock;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::running_calls::RunningCall;
use super::{OutcomeId, Receipt};
use crate::storage::{CloneState, CloneStorage, Stores};
use crate::{Error, Result};

/// The most locks of undelivered records that a session keeps between calls. Each needs a file descriptor.
const MAX_RETAINED_LOCK_COUNT: usize = 64;

/// The requesters that may receive a record once its lock is free. Append only.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Owner {
    /// An earlier release has recorded the request.
    Unknown,
    /// Any handle that is no session.
    Command,
    /// A session of this name that began after the call that made the request.
    Session(String),
}

/// The identity and the owner of an outcome. It is stored with a request before that is sent.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Ticket {
    pub id: OutcomeId,
    /// The number of tickets that the clone had issued before this one.
    pub(super) sequence: u64,
    owner: Owner,
}

impl Ticket {
    /// Returns the ticket of the script `index` of a request, or of a claim, that an earlier release has
    /// recorded. `seed` is a random number of that record.
    pub fn from_older_record(seed: u64, index: usize) -> Self {
        let id = OutcomeId(seed.wrapping_add(index as u64));
        Self { id, sequence: id.0, owner: Owner::Unknown }
    }
}

type RetainedLocks = BTreeMap<(u64, OutcomeId), Option<Lock>>;

/// The reader of the reports of a handle.
pub(crate) struct Requester {
    owner: Owner,
    /// The clone's number of tickets when the session began.
    first_sequence: u64,
    /// The calls of sessions with its name that were running then. They can issue later tickets.
    pub(super) earlier_calls: Vec<Arc<RunningCall>>,
    pub(super) running_call: Mutex<Option<Arc<RunningCall>>>,
    /// Whether one of its syncs has waited for the earlier requesters.
    pub(super) has_waited: AtomicBool,
    /// Whether the caller confirms each delivery with a [`Receipt`].
    pub(super) defers_receipts: bool,
    /// The locks of a session's undelivered records, by sequence and ID. `None` unless it is an open session.
    retained_locks: Mutex<Option<RetainedLocks>>,
    /// The records that were returned since the last receipt, and whether an error had each.
    returned: Mutex<Vec<(Reservation, bool)>>,
}

impl Requester {
    pub fn create_for_commands(defers_receipts: bool) -> Self {
        Self {
            owner: Owner::Command,
            first_sequence: 0,
            earlier_calls: Vec::new(),
            running_call: Mutex::default(),
            has_waited: AtomicBool::new(false),
            defers_receipts,
            retained_locks: Mutex::default(),
            returned: Mutex::default(),
        }
    }

    pub fn create_session(name: &str, storage: &CloneStorage) -> Result<Self> {
        // A call that ends before this list is made has already saved its ticket.
        let earlier_calls = storage.get_running_calls().list_calls(name);
        Ok(Self {
            owner: Owner::Session(name.into()),
            first_sequence: storage.read_state()?.delivery.ticket_count,
            earlier_calls,
            retained_locks: Mutex::new(Some(BTreeMap::new())),
            ..Self::create_for_commands(true)
        })
    }

    /// Implements [`crate::Repository::close_session`].
    pub fn close_session(&self) {
        self.retained_locks.lock().take();
    }

    pub(super) fn get_session_name(&self) -> Option<&str> {
        if let Owner::Session(name) = &self.owner { Some(name) } else { None }
    }

    pub fn is_session(&self) -> bool {
        self.owner != Owner::Command
    }

    /// Returns whether this requester receives the record of `ticket` once its lock is free.
    pub(super) fn can_inherit(&self, ticket: &Ticket) -> bool {
        ticket.owner == Owner::Unknown
            || ticket.owner == self.owner
                && (!self.is_session() || ticket.sequence < self.first_sequence)
            || self.earlier_calls.iter().any(|call| call.has_outcome(ticket.id))
    }
}

/// The right to report one outcome. Dropping it before its delivery leaves the record to a later report.
#[derive(Clone)]
pub struct Reservation(Arc<ReservationState>);

struct ReservationState {
    id: OutcomeId,
    owner: Owner,
    /// Known once the outcome has a ticket.
    sequence: OnceLock<u64>,
    /// `None` after the delivery. The inner value is `None` if another name has the lock's byte.
    lock: Mutex<Option<Option<Lock>>>,
    requester: Weak<Requester>,
}

impl Drop for ReservationState {
    fn drop(&mut self) {
        if let (Some(lock), Some(&sequence)) = (self.lock.get_mut().take(), self.sequence.get())
            && let Some(requester) = self.requester.upgrade()
            && let Some(locks) = &mut *requester.retained_locks.lock()
        {
            locks.insert((sequence, self.id), lock);
            if locks.len() > MAX_RETAINED_LOCK_COUNT {
                locks.pop_first();
            }
        }
    }
}

impl Reservation {
    fn new(requester: &Arc<Requester>, id: OutcomeId, lock: Option<Lock>) -> Self {
        Self(Arc::new(ReservationState {
            id,
            owner: requester.owner.clone(),
            sequence: OnceLock::new(),
            lock: Mutex::new(Some(lock)),
            requester: Arc::downgrade(requester),
        }))
    }

    /// Returns the ID of the outcome.
    pub fn get_id(&self) -> OutcomeId {
        self.0.id
    }

    pub(super) fn get_sequence(&self) -> Option<u64> {
        self.0.sequence.get().copied()
    }

    /// Returns the ticket to store with `state`.
    pub(crate) fn issue_ticket(&self, state: &mut CloneState) -> Ticket {
        let ticket_count = &mut state.delivery.ticket_count;
        let sequence = *self.0.sequence.get_or_init(|| *ticket_count);
        *ticket_count = (*ticket_count).max(sequence + 1);
        Ticket { id: self.0.id, sequence, owner: self.0.owner.clone() }
    }

    pub(super) fn release_lock(&self) {
        self.0.lock.lock().take();
    }

    /// Adds the ID of the outcome to `error`, if that is in doubt.
    pub(crate) fn add_id_to(&self, error: Error) -> Error {
        let Error::InDoubt(cause) = error else { return error };
        let is_in_session = self.0.owner != Owner::Command;
        Error::Unsettled { id: self.0.id, is_in_session, cause }.into_in_doubt()
    }
}

impl PartialEq for Reservation {
    fn eq(&self, other: &Self) -> bool {
        self.0.id == other.0.id
    }
}

impl Eq for Reservation {}

impl fmt::Debug for Reservation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Reservation({})", self.0.id)
    }
}

pub(super) fn try_lock_outcome(stores: &Stores, id: OutcomeId) -> Result<Option<Lock>> {
    Ok(stores.get_own_store().try_lock(&format!("outcome-{id}"))?)
}

impl CloneStorage {
    /// Reserves the outcome of a new request for this handle.
    pub(crate) fn reserve_outcome(&self) -> Result<Reservation> {
        // An unused part of the file of receipts reads as zero.
        let id = OutcomeId(self.get_options().file_system.generate_nonce().max(1));
        if let Some(call) = &*self.get_requester().running_call.lock() {
            call.add_outcome(id);
        }
        Ok(Reservation::new(self.get_requester(), id, try_lock_outcome(&self.get_stores(), id)?))
    }

    /// Reserves the record of `ticket`, if this handle is to report it and no running call does.
    pub(super) fn try_reserve_record(&self, ticket: &Ticket) -> Result<Option<Reservation>> {
        let requester = self.get_requester();
        let key = (ticket.sequence, ticket.id);
        let mut lock = requester.retained_locks.lock().as_mut().and_then(|it| it.remove(&key));
        if lock.is_none() && requester.can_inherit(ticket) {
            lock = try_lock_outcome(&self.get_stores(), ticket.id)?.map(Some);
        }
        let reservation = lock.map(|lock| Reservation::new(requester, ticket.id, lock));
        Ok(reservation.inspect(|it| _ = it.0.sequence.set(ticket.sequence)))
    }

    /// Records that a call returns the outcomes of `reservations`, in an error if `is_in_error`.
    pub(crate) fn deliver_outcomes(&self, reservations: Vec<Reservation>, is_in_error: bool) {
        let requester = self.get_requester();
        if requester.defers_receipts {
            requester.returned.lock().extend(reservations.into_iter().map(|it| (it, is_in_error)));
        } else {
            Receipt::new(self, reservations).confirm();
        }
    }

    /// Implements [`crate::Repository::take_receipt`].
    pub(crate) fn take_receipt(&self, includes_results: bool) -> Receipt {
        let returned = std::mem::take(&mut *self.get_requester().returned.lock());
        let included = returned.into_iter().filter(|it| includes_results || it.1);
        Receipt::new(self, included.map(|(reservation, _)| reservation).collect())
    }
}
