//! Follows a row back through the key updates that one side of a merge has made.

use std::collections::BTreeSet;

use anabranch_table::{Row, RowId, SchemaVersion};

use super::choice::Choice;
use super::sides::{Cells, SideWrite, Sides};
use super::{ConflictedMerge, Side};
use crate::merge::index_commits;
use crate::{AmendmentKind, Conflict, ConflictKind, Result, RowDelta, WriteKind};

impl ConflictedMerge<'_> {
    /// Returns those of `former_keys` from which a side has moved one of `rows`. All are of `version`.
    /// If a commit does not record which key a row had, the row counts for one of those that it vacated.
    pub fn select_former_keys<'k>(
        &self,
        version: SchemaVersion,
        former_keys: &[&'k RowId],
        rows: &[&RowId],
    ) -> Result<BTreeSet<&'k RowId>> {
        let (reader, entry) =
            index_commits(self.history, self.branch, self.timeline, self.request)?;
        let (sides, mut selected) = (Sides::new(self, &reader, &entry), BTreeSet::new());
        for side in [Side::Ours, Side::Theirs] {
            let list_writes = |version, row: &RowId| {
                sides.list_writes(side, version, &Cells { row: row.clone(), columns: None })
            };
            let mut departures = Vec::new();
            for &key in former_keys {
                let writes = list_writes(version, key)?.into_iter();
                departures.extend(writes.filter(|it| it.kind.is_key_update()).map(|it| (key, it)));
            }
            for &row in rows {
                let (mut writes, mut arrivals) = (list_writes(version, row)?, Vec::new());
                while let Some(arrival) = find_arrival(writes, arrivals.last()) {
                    writes = match &arrival.original_key {
                        Some(key) => {
                            let row = RowId { table: arrival.row.table, key: key.clone() };
                            list_writes(arrival.version, &row)?
                        }
                        None => Vec::new(),
                    };
                    arrivals.push(arrival);
                }
                // Undoing a key update moves the row from its new key back to the former one.
                let mut returns = list_writes(version, row)?;
                returns.retain(|it| {
                    (it.kind, it.undo) == (WriteKind::FormerKey, AmendmentKind::Restore)
                });
                let found = departures.iter().find(|(key, departure)| {
                    !selected.contains(key)
                        && (arrivals.iter().any(|it| may_be_pair(departure, it))
                            || returns.iter().any(|it| may_be_pair(it, departure)))
                });
                selected.extend(found.map(|(key, _)| *key));
            }
        }
        Ok(selected)
    }
}

impl Choice<'_> {
    /// Returns the loser's row of `conflict`, if that was inserted after a moved row had left its key and
    /// conflicts only because the move is retracted. `losing` are the loser's writes to it.
    pub fn find_independent_row(
        &self,
        conflict: &Conflict,
        losing: &[SideWrite],
    ) -> Result<Option<Row>> {
        let is_insert = |it: &&SideWrite| it.is_own && matches!(it.delta, RowDelta::Insert(_));
        let insert = losing.iter().filter(is_insert).find(|it| it.kind == WriteKind::Edit);
        let Some(insert) = insert.filter(|_| conflict.kind == ConflictKind::Existence) else {
            return Ok(None);
        };
        let (loser, cells) =
            (self.winner.to_opposite(), Cells { row: conflict.rows[0].clone(), columns: None });
        let is_retracted_move = |it: &SideWrite| {
            it.kind == WriteKind::KeyUpdate
                && it.is_own_and_retracted()
                && insert.stamp.descends_from(&it.stamp)
        };
        let writes = self.sides.list_all_writes(loser, self.version, &cells)?;
        if !writes.iter().filter(is_insert).any(is_retracted_move)
            || !self.list_conflicting_writes(self.winner, conflict)?.is_empty()
            || self.merge.find_side_row(self.winner, self.version, &cells.row)? != Some(None)
        {
            return Ok(None);
        }
        Ok(self.merge.find_side_row(loser, self.version, &cells.row)?.flatten())
    }
}

/// Returns the write of the key update that brought the row of `writes` to its key before `next`.
fn find_arrival(mut writes: Vec<SideWrite>, next: Option<&SideWrite>) -> Option<SideWrite> {
    writes.retain(|it| {
        (!it.is_update() || it.kind == WriteKind::FormerKey)
            && next.is_none_or(|next| next.stamp.descends_from(&it.stamp))
    });
    let newest = writes.into_iter().max_by_key(|it| (it.version, it.stamp.position));
    newest.filter(|it| it.kind.is_key_update() && !matches!(it.delta, RowDelta::Delete(_)))
}

fn may_be_pair(departure: &SideWrite, arrival: &SideWrite) -> bool {
    (departure.stamp.id, departure.version, departure.row.table)
        == (arrival.stamp.id, arrival.version, arrival.row.table)
        && arrival.original_key.as_ref().is_none_or(|key| *key == departure.row.key)
}
