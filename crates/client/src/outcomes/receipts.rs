//! The file that names the delivered records.
//!
//! It is a table of IDs, indexed by the sequence of their tickets, so its writers need no lock. It is never
//! synced. A receipt that is lost, torn or overwritten matches no ID, and only causes a second report.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use anabranch_store::{IoResultExt, OpenMode, open_with_owner};

use super::{OutcomeId, Reservation, Ticket};
use crate::Result;
use crate::storage::{CloneStorage, Update, Workspace};

const RECEIPT_FILE: &str = "receipts";
/// More than the scripts that can be running at once.
const SLOT_COUNT: u64 = 1024;
const SLOT_LENGTH: u64 = size_of::<u64>() as u64;

fn get_offset(sequence: u64) -> u64 {
    sequence % SLOT_COUNT * SLOT_LENGTH
}

/// Outcomes that calls have returned and that are on the way to their reader. If this is dropped, a later
/// sync reports them again.
#[must_use = "the outcomes are reported again unless the receipt is confirmed"]
pub struct Receipt {
    storage: CloneStorage,
    reservations: Vec<Reservation>,
}

impl Receipt {
    pub(crate) fn new(storage: &CloneStorage, reservations: Vec<Reservation>) -> Self {
        Self { storage: storage.clone(), reservations }
    }

    /// Returns whether there is no outcome to confirm.
    pub fn is_empty(&self) -> bool {
        self.reservations.is_empty()
    }

    /// Records that the reader has the outcomes. If that cannot be written, they are reported again.
    pub fn confirm(self) {
        let get_slot = |it: &Reservation| Some((it.get_sequence()?, it.get_id()));
        let slots = Vec::from_iter(self.reservations.iter().filter_map(get_slot));
        if !slots.is_empty() && write_slots(&self.storage, slots).is_ok() {
            self.reservations.iter().for_each(Reservation::release_lock);
        }
    }

    /// Like [`Self::confirm`], for a reader that can turn out not to have read the outcomes. Returns `None`
    /// if the clone's state cannot be read.
    pub fn confirm_revocably(self) -> Option<RevocableReceipt> {
        let ids = self.reservations.iter().map(Reservation::get_id).collect();
        let (storage, workspace) = (self.storage.clone(), self.storage.load_workspace());
        self.confirm();
        Some(RevocableReceipt { storage, workspace: workspace.ok()?, ids })
    }
}

/// A confirmed [`Receipt`] whose outcomes can be returned to the clone. Dropping it makes their delivery final.
pub struct RevocableReceipt {
    storage: CloneStorage,
    /// A state that has their records, which any later one can lack.
    workspace: Arc<Workspace>,
    ids: Vec<OutcomeId>,
}

impl RevocableReceipt {
    /// Makes a later sync report the outcomes, with the same IDs. It takes the clone's lock.
    pub fn revoke(self) -> Result<()> {
        let records = self.workspace.find_records(&self.ids)?;
        let mut update = Update::begin(&self.storage)?;
        let receipts = ReceiptTable::read(&self.storage)?;
        let tickets = records.iter().map(|(ticket, _)| ticket).filter(|it| receipts.contains(it));
        write_slots(&self.storage, tickets.map(|ticket| (ticket.sequence, OutcomeId::default())))
            .with_path("write", &get_receipt_path(&self.storage))?;
        update.record_outcomes(records)?;
        update.finish()
    }
}

fn get_receipt_path(storage: &CloneStorage) -> PathBuf {
    storage.get_state_file().path().with_file_name(RECEIPT_FILE)
}

/// Writes each ID of `slots` to the slot of its sequence.
fn write_slots(
    storage: &CloneStorage,
    slots: impl IntoIterator<Item = (u64, OutcomeId)>,
) -> io::Result<()> {
    let (file_system, path) = (&*storage.get_options().file_system, get_receipt_path(storage));
    let state_path = storage.get_state_file().path();
    let file = open_with_owner(file_system, &path, OpenMode::OpenOrCreate, state_path)?;
    slots
        .into_iter()
        .try_for_each(|(sequence, id)| file.write_all_at(&id.0.to_le_bytes(), get_offset(sequence)))
}

/// The contents of the file at one time.
pub(super) struct ReceiptTable(Vec<u8>);

impl ReceiptTable {
    pub fn read(storage: &CloneStorage) -> Result<Self> {
        let path = get_receipt_path(storage);
        let mut bytes = vec![0; (SLOT_COUNT * SLOT_LENGTH) as usize];
        match storage.get_options().file_system.open(&path, OpenMode::Read) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            file => _ = file.and_then(|it| it.read_at(&mut bytes, 0)).with_path("read", &path)?,
        }
        Ok(Self(bytes))
    }

    pub fn contains(&self, ticket: &Ticket) -> bool {
        self.0[get_offset(ticket.sequence) as usize..].starts_with(&ticket.id.0.to_le_bytes())
    }
}
