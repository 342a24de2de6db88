//! The file that names the delivered records.
//!
//! It is a table of IDs, indexed by the sequence of their tickets, so its writers need no lock. It is never
//! synced. A receipt that is lost, torn or overwritten matches no ID, and only causes a second report.

use std::io;

use anabranch_store::{IoResultExt, OpenMode, open_with_owner};

use super::{Reservation, Ticket};
use crate::Result;
use crate::storage::CloneStorage;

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
        let is_recorded = |reservation: &Reservation| reservation.get_sequence().is_some();
        if self.reservations.iter().any(is_recorded) && self.write_ids().is_ok() {
            self.reservations.iter().for_each(Reservation::release_lock);
        }
    }

    fn write_ids(&self) -> io::Result<()> {
        let state_path = self.storage.get_state_file().path();
        let (file_system, path) =
            (&*self.storage.get_options().file_system, state_path.with_file_name(RECEIPT_FILE));
        let file = open_with_owner(file_system, &path, OpenMode::OpenOrCreate, state_path)?;
        for reservation in &self.reservations {
            let Some(sequence) = reservation.get_sequence() else { continue };
            file.write_all_at(&reservation.get_id().0.to_le_bytes(), get_offset(sequence))?;
        }
        Ok(())
    }
}

/// The contents of the file at one time.
pub(super) struct ReceiptTable(Vec<u8>);

impl ReceiptTable {
    pub fn read(storage: &CloneStorage) -> Result<Self> {
        let path = storage.get_state_file().path().with_file_name(RECEIPT_FILE);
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
