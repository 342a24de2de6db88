//! The records of settled outcomes in a clone's state.

use anabranch_base::{ErrorCode, Record};
use anabranch_store::ChunkHash;
use anabranch_tree::{LayeredTree, VisitTrees};
use serde::{Deserialize, Serialize};

use super::receipts::ReceiptTable;
use super::requester::try_lock_outcome;
use super::{Outcome, ReportScope, Reservation, Ticket};
use crate::storage::{CloneStorage, Update, Workspace, is_data_loss};
use crate::{Error, Result, WriteListing};

/// The most records of a clone. Beyond it, the oldest one without a waiting requester is removed.
const MAX_RECORD_COUNT: usize = 1024;

/// The records, oldest first.
#[derive(Default, Serialize, Deserialize)]
struct Ledger(Vec<LedgerEntry>);

#[derive(Serialize, Deserialize)]
struct LedgerEntry {
    ticket: Ticket,
    scope: ReportScope,
    /// The `Outcome` object.
    object: ChunkHash,
}

impl Record for Ledger {
    const NAME: &'static str = "outcome ledger";
    const FORMAT_VERSION: u8 = 1;
}

impl VisitTrees for Ledger {
    fn visit_trees(&self, _visit: &mut dyn FnMut(&LayeredTree)) {}
}

impl Record for Outcome {
    const NAME: &'static str = "outcome";
    const FORMAT_VERSION: u8 = 1;
}

impl VisitTrees for Outcome {
    fn visit_trees(&self, _visit: &mut dyn FnMut(&LayeredTree)) {}
}

impl Workspace {
    fn read_ledger(&self) -> Result<Ledger> {
        let object = self.state.delivery.outcomes.map(|it| self.stores.get_nodes().get_object(&it));
        Ok(object.transpose()?.unwrap_or_default())
    }

    pub(super) fn list_settled_tickets(&self) -> Result<impl Iterator<Item = Ticket> + use<>> {
        Ok(self.read_ledger()?.0.into_iter().map(|entry| entry.ticket))
    }

    fn set_ledger(&mut self, ledger: &Ledger) -> Result<()> {
        let references = Vec::from_iter(ledger.0.iter().map(|entry| entry.object));
        let put_object = || self.stores.get_nodes().put_object(ledger, &references);
        self.state.delivery.outcomes = (!ledger.0.is_empty()).then(put_object).transpose()?;
        Ok(())
    }

    /// Adds or replaces the record of each ticket, without saving that.
    pub(crate) fn record_outcomes(
        &mut self,
        outcomes: impl IntoIterator<Item = (Ticket, Outcome)>,
    ) -> Result<()> {
        let mut ledger = self.read_ledger()?;
        for (ticket, outcome) in outcomes {
            let object = self.stores.get_nodes().put_object(&outcome, &[])?;
            ledger.0.retain(|entry| entry.ticket.id != ticket.id);
            if ledger.0.len() >= MAX_RECORD_COUNT {
                let is_unreserved = |entry: &LedgerEntry| {
                    matches!(try_lock_outcome(&self.stores, entry.ticket.id), Ok(Some(_)))
                };
                ledger.0.remove(ledger.0.iter().position(is_unreserved).unwrap_or(0));
            }
            ledger.0.push(LedgerEntry { ticket, scope: outcome.get_scope(), object });
        }
        self.set_ledger(&ledger)
    }

    /// Removes the records that have a receipt, without saving that.
    pub(crate) fn remove_delivered_outcomes(&mut self, storage: &CloneStorage) -> Result<()> {
        if self.state.delivery.outcomes.is_none() {
            return Ok(());
        }
        let (mut ledger, receipts) = (self.read_ledger()?, ReceiptTable::read(storage)?);
        match ledger.0.extract_if(.., |entry| receipts.contains(&entry.ticket)).count() {
            0 => Ok(()),
            _ => self.set_ledger(&ledger),
        }
    }
}

impl Update {
    /// Adds the record of `outcome` for this update's requester, without saving that.
    pub(crate) fn record_own_outcome(&mut self, outcome: Outcome) -> Result<Reservation> {
        let reservation = self.storage.reserve_outcome()?;
        let ticket = reservation.issue_ticket(&mut self.state);
        self.record_outcomes([(ticket, outcome)]).map(|()| reservation)
    }

    /// Like [`Self::record_own_outcome`], for a resolution, unless that has decided nothing.
    pub(crate) fn record_resolution(
        &mut self,
        conflict_count: usize,
        writes: WriteListing,
    ) -> Result<Option<Reservation>> {
        if conflict_count == 0 && writes == WriteListing::default() {
            return Ok(None);
        }
        self.record_own_outcome(Outcome::Resolution { conflict_count, writes }).map(Some)
    }

    /// Reserves and returns the records of `scope` that this update's requester is to receive.
    pub(super) fn reserve_records(
        &mut self,
        scope: ReportScope,
    ) -> Result<Vec<(Reservation, Outcome)>> {
        self.read_records(scope).map_err(|error| {
            if !is_data_loss(error.get_code()) {
                return error;
            }
            // No remote has these records, so they would fail every later sync.
            self.state.delivery.outcomes = None;
            Error::refuse_with_hint(
                ErrorCode::InDoubt,
                format!("the clone's records of undelivered outcomes are damaged: {error}"),
                "run `anabranch verify`, and check the rows of any claim or script in doubt",
            )
        })
    }

    fn read_records(&self, scope: ReportScope) -> Result<Vec<(Reservation, Outcome)>> {
        if scope == ReportScope::Nothing {
            return Ok(Vec::new());
        }
        let mut reserved = Vec::new();
        for entry in self.read_ledger()?.0.into_iter().filter(|entry| entry.scope <= scope) {
            reserved.extend(self.storage.try_reserve_record(&entry.ticket)?.map(|it| (it, entry)));
        }
        if reserved.is_empty() {
            return Ok(Vec::new());
        }
        // A requester writes its receipt before it releases the lock, so this read must follow the locking.
        let (receipts, mut records) = (ReceiptTable::read(&self.storage)?, Vec::new());
        for (reservation, entry) in reserved {
            match receipts.contains(&entry.ticket) {
                true => reservation.release_lock(),
                false => {
                    records.push((reservation, self.stores.get_nodes().get_object(&entry.object)?))
                }
            }
        }
        Ok(records)
    }
}
