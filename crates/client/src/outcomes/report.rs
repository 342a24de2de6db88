//! Moves outcomes from the ledger into a report, and from the report to its reader.

use itertools::Itertools;

use super::{Outcome, ReportScope, Reservation, SettledClaim};
use crate::storage::{CloneStorage, Update};
use crate::{Error, Result, SettledScript, SyncReport};

impl SyncReport {
    /// Adds the records of `scope` that earlier calls have left for the requester of `update`.
    pub(crate) fn add_records(&mut self, update: &mut Update, scope: ReportScope) -> Result<()> {
        for (reservation, outcome) in update.reserve_records(scope)? {
            let id = reservation.get_id();
            match outcome {
                Outcome::Resolution { conflict_count, writes } => {
                    self.add_resolution(conflict_count, writes);
                    self.resolution_reservations.push(reservation);
                    continue;
                }
                Outcome::DroppedRows(rows) => self.dropped_rows.extend(rows),
                Outcome::Claim { message, result, result_set } => {
                    self.acknowledged_commits.extend(result.iter().flatten());
                    self.settled_claims.push(SettledClaim { id, message, result, result_set });
                }
                Outcome::Script { message, outcome } => {
                    let script = SettledScript::new(id, message, outcome);
                    self.acknowledged_commits.extend(script.commit);
                    self.settled_scripts.push(script);
                }
            }
            self.other_reservations.push(reservation);
        }
        self.acknowledged_commits = self.acknowledged_commits.drain(..).unique().collect();
        self.dropped_rows = self.dropped_rows.drain(..).unique().collect();
        Ok(())
    }

    /// Removes the reservations of the outcomes in this report.
    fn take_reservations(&mut self) -> Vec<Reservation> {
        let all = self.resolution_reservations.drain(..).chain(self.other_reservations.drain(..));
        all.unique_by(Reservation::get_id).collect()
    }

    /// Records that a call returns this report.
    fn deliver_outcomes(&mut self, storage: &CloneStorage) {
        let reservations = self.take_reservations();
        self.outcome_ids.extend(reservations.iter().map(Reservation::get_id));
        storage.deliver_outcomes(reservations, false);
    }

    /// Records that a claim or a script returns this report of its push. The client of a session
    /// receives only rows, so the other outcomes stay for its next sync.
    pub(crate) fn deliver_with_script(&mut self, storage: &CloneStorage) {
        match storage.get_requester().is_session() {
            true => drop(self.take_reservations()),
            false => self.deliver_outcomes(storage),
        }
    }

    /// Returns the error for the newest of the settled claims, if that was discarded.
    fn take_claim_error(&mut self, storage: &CloneStorage) -> Option<Error> {
        let SettledClaim { id, message, result, .. } = self.settled_claims.last()?;
        let loss = result.as_ref().err()?;
        let reason = format!("{}; its message is {message:?} and its ID {id}", loss.reason);
        let reservations = self.other_reservations.extract_if(.., |it| it.get_id() == *id);
        storage.deliver_outcomes(reservations.collect(), true);
        Some(if loss.is_stale { Error::ClaimStale(reason) } else { Error::ClaimLost(reason) })
    }
}

/// Ends a sync, a push or a pull whose `result` has a reader. It fails if it reports a discarded claim.
/// The outcomes that an error does not name stay recorded.
pub(crate) fn deliver_report(
    storage: &CloneStorage,
    result: Result<SyncReport>,
) -> Result<SyncReport> {
    let mut result = result.and_then(|mut report| match report.take_claim_error(storage) {
        Some(error) => Err(report.add_resolution_to(error)),
        None => Ok(report),
    });
    match &mut result {
        Ok(report) => report.deliver_outcomes(storage),
        Err(Error::AfterResolution { outcome_ids, reservations, .. }) => {
            outcome_ids.extend(reservations.iter().map(Reservation::get_id).unique());
            storage.deliver_outcomes(std::mem::take(reservations), true)
        }
        Err(_) => {}
    }
    result
}
