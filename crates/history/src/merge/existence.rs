//! Decides whether older versions agree with a row's newest writes on whether the row exists.
//!
//! Writes decide, as they do within one version: a change of the base row can be one that the authors
//! may ignore, and an unchanged one can hide two writes. Values decide only where no write to the row
//! explains them, that is where a migration computes a cell or filters the row.

use anabranch_table::{Row, RowId, TableSchema};

use super::amended::AmendedWrite;
use super::cell::{Candidate, ColumnReference, DecodedWrite, Inherited};
use super::key_writes::KeyWrites;
use super::reinsert::remove_updates_of_deleted_row;
use super::row::RowMerger;
use crate::Result;
use crate::stamp::Stamp;

/// The newest writes to one row at one version, which all delete it or all keep it.
pub(super) struct RowHeads<'a> {
    pub rows: &'a RowMerger<'a>,
    pub table: &'a TableSchema,
    pub row: &'a RowId,
    pub heads: &'a [&'a DecodedWrite],
    pub base_row: Option<&'a Row>,
    /// Whether one of `heads` had `base_row` underneath it.
    pub is_base_seen: bool,
}

impl RowHeads<'_> {
    /// Returns whether an older version conflicts with the heads. Those before `start_position` are
    /// known to agree with its amendments.
    pub fn has_conflict_with_base(&self, start_position: u64) -> Result<bool> {
        let evaluated = self.heads.iter().filter(|head| head.stamp.position >= start_position);
        let prefixes = evaluated.clone().map(|head| head.stamp.ancestors.get_prefix());
        let older = KeyWrites::read_older(self.rows, self.row, prefixes.min().unwrap_or(0))?;
        if older.amended.iter().any(|it| evaluated.clone().any(|w| it.has_existence_conflict(w))) {
            return Ok(true);
        }
        let older_heads = older.find_heads(|_| true).into_iter().map(|(_, write)| write);
        // A resolution at an older version can descend from a head, and then only its values count.
        let mut unseen = older_heads.filter(|it| {
            !self
                .heads
                .iter()
                .any(|head| head.stamp.includes(&it.stamp) || it.stamp.includes(&head.stamp))
        });
        if !self.heads[0].is_delete() {
            return Ok(unseen.any(|write| write.is_counted_delete())
                || (self.base_row.is_none() && !self.is_base_seen));
        }
        // Release 0.1.0 compared only the base rows.
        let is_legacy = !self.heads.iter().any(|head| head.is_counted_delete());
        if self.base_row.is_none() || (is_legacy && self.is_base_seen) {
            return Ok(false);
        }
        Ok(unseen.any(|write| !write.is_delete())
            || self.has_unseen_inherited_write(&[])?
            || !self.is_base_explained()?)
    }

    /// Returns whether a cell of the base row inherits a write that none of the heads saw. If the row
    /// has `reinserts`, only an update counts.
    pub fn has_unseen_inherited_write(&self, reinserts: &[&DecodedWrite]) -> Result<bool> {
        let seen_prefix = self.list_prefixes().max().unwrap_or(0);
        for (index, column) in self.table.columns.iter().enumerate() {
            let at = ColumnReference { column, index };
            let base = self.base_row.map(|row| &row[index]);
            let is_unseen = |it: &Candidate| {
                !self.heads.iter().any(|head| {
                    it.is_seen_by(head)
                        || (it.descends_from(head) && head.get_observed_value(at) == base)
                })
            };
            let mut inherited =
                self.rows.list_inherited(self.row, column.id, seen_prefix)?.candidates;
            if reinserts.iter().any(|it| it.get_observed_value(at) == base) {
                remove_updates_of_deleted_row(
                    self.rows,
                    self.table,
                    self.row,
                    reinserts,
                    &mut inherited,
                )?;
            }
            if inherited.iter().filter(|it| it.is_update || reinserts.is_empty()).any(is_unseen) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether, for each cell of the base row, one of the heads saw its value, or missed a
    /// write or an amendment that the cell inherits.
    pub fn is_base_explained(&self) -> Result<bool> {
        let Self { rows, table, row, heads, .. } = *self;
        let Some(base_row) = self.base_row.filter(|_| !self.is_base_seen) else { return Ok(true) };
        let first_position = self.list_prefixes().min().unwrap_or(0);
        let is_missed = |stamp: &Stamp| !heads.iter().all(|head| head.stamp.includes(stamp));
        let is_stale = |write: &&AmendedWrite| heads.iter().any(|head| write.is_stale_for(head));
        let older = KeyWrites::read_older(rows, row, first_position)?;
        // A missed insert or delete explains the cells that the migration added, too.
        let mut is_replaced = older.list_writes().any(|it| !it.is_update() && is_missed(&it.stamp))
            || older.amended.iter().filter(is_stale).any(|it| it.column.is_none());
        let mut is_explained = heads.iter().any(|head| head.write.observed_base.is_some());
        for (index, column) in table.columns.iter().enumerate() {
            let at = ColumnReference { column, index };
            let is_observed =
                |it: &&DecodedWrite| it.get_observed_value(at) == Some(&base_row[index]);
            let Inherited { mut candidates, amended } =
                rows.list_inherited(row, column.id, first_position)?;
            candidates.retain(|it| it.stamp.as_ref().is_some_and(is_missed));
            is_replaced |= candidates.iter().any(|it| !it.is_update)
                || amended.iter().filter(is_stale).any(|it| it.column.is_none());
            is_explained &= table.is_key_column(index)
                || heads.iter().any(is_observed)
                || !candidates.is_empty()
                || amended.iter().any(|it| is_stale(&it));
        }
        Ok(is_replaced || is_explained)
    }

    fn list_prefixes(&self) -> impl Iterator<Item = u64> {
        self.heads.iter().map(|head| head.stamp.ancestors.get_prefix())
    }
}
