//! The rule on inserts that have moved to another ordinal of their content key.
//!
//! A move retracts the insert and adds a [`WriteKind::Copy`]. Two retractions count once, so the status
//! of the insert does not show that it has moved twice, or that a revert has missed its copy.

use anabranch_table::{RowId, TableSchema};

use super::key_check::KeyCheck;
use super::violation::{Rule, Violation, Witness};
use crate::merge::cell::DecodedWrite;
use crate::merge::row::RowMerger;
use crate::stamp::Stamp;
use crate::{Result, WriteKind};

impl RowMerger<'_> {
    /// Returns the insert that `write` is a copy of, or else `write`. Its author chose the row's parents.
    pub(super) fn find_moved_insert(
        &self,
        table: &TableSchema,
        write: DecodedWrite,
    ) -> Result<DecodedWrite> {
        let (WriteKind::Copy(identity), Some(key)) = (write.write.kind, &write.write.original_key)
        else {
            return Ok(write);
        };
        let (row, position) = (RowId { table: table.id, key: key.clone() }, write.stamp.position);
        let history = self.get_writes().read_key(self.version, &row, position)?;
        let mut inserts = history.writes.iter().filter(|it| it.stamp.position < position);
        match inserts.rfind(|insert| insert.get_copy_identity(&row) == identity) {
            Some(insert) => self.find_moved_insert(table, insert.clone()),
            None => Ok(write),
        }
    }
}

impl KeyCheck<'_> {
    /// Rule 6: a move conflicts with each concurrent amendment of its insert.
    pub(super) fn check_moves(&mut self) -> Result<()> {
        for insert in self.retracted_key_writes.clone() {
            let Some(amended) = insert.amended.filter(|_| self.table.content_key.is_some()) else {
                continue;
            };
            let retractions = amended.list_retractions();
            if retractions.len() < 2 {
                continue;
            }
            let identity = insert.write.get_copy_identity(&self.key.row);
            let position = amended.target.position + 1;
            let copies = self.rows.reader.list_copies(self.key.version, &identity, position)?;
            for (stamp, _) in
                copies.iter().filter(|it| amended.list_commits().any(|by| *by == it.0))
            {
                let Some(other) = retractions.iter().find(|it| !it.includes(stamp)) else {
                    continue;
                };
                if self.has_effective_copy(&copies, stamp)? {
                    let witnesses = [stamp, other].map(Witness::from_commit);
                    self.report(Violation::new(Rule::DisputedKey, witnesses))?;
                }
            }
        }
        Ok(())
    }

    /// Returns whether the copy that `moving_commit` made is in effect, or a later copy of that copy.
    fn has_effective_copy(&self, copies: &[(Stamp, RowId)], moving_commit: &Stamp) -> Result<bool> {
        for (stamp, row) in copies.iter().filter(|(stamp, _)| stamp.includes(moving_commit)) {
            let writes =
                self.rows.list_writes(self.key.version, self.table, &row.key, stamp.position)?;
            if writes.first().is_some_and(|write| write.stamp == *stamp) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
