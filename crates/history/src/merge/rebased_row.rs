//! Merges a change underneath an updated row without reading all of the row's writes.
//!
//! The current row is the merge of those writes with the previous base, so only the cells that the
//! incoming commits affect are evaluated. The result is that of the full evaluation. Inserted,
//! deleted, bulk-written and rekeyed rows, and all conflicts, are left to the full evaluation.

use anabranch_table::{MergeRule, Row, RowId, TableSchema, Value};

use super::cell::{CellHeads, ColumnReference, DecodedWrite};
use super::counter::{add_difference, add_increments};
use super::row::RowMerger;
use crate::Result;
use crate::changeset::read_row;
use crate::timeline::{SkippedCopies, WriteFilter};

/// The number of positions in which the last write to a cell is sought first.
const MIN_WINDOW_LENGTH: u64 = 16;

impl RowMerger<'_> {
    /// Returns `current` with the new `base` row and the `incoming` writes of this version merged,
    /// or `None` if that needs the full evaluation.
    pub(super) fn merge_rebased_row(
        &self,
        table: &TableSchema,
        row_id: &RowId,
        current: &Row,
        base: &Row,
        incoming: &[DecodedWrite],
    ) -> Result<Option<Row>> {
        let Some(previous_base) = self.find_previous_base(table, row_id)? else { return Ok(None) };
        let filter = WriteFilter::from_position(self.branch.get_first_position(self.version));
        let filter = WriteFilter { includes_overwrites: false, ..filter };
        // An overwrite can outlive the retraction of the write that preceded it.
        let initial_writes =
            self.get_writes().select_all(self.version, table, &row_id.key, filter)?;
        // The guard compares an update of a reference with the older ones, even if the base is unchanged.
        let is_reference_update = |write: &DecodedWrite| {
            table.foreign_keys.iter().flat_map(|key| &key.columns).any(|&it| write.is_writing(it))
        };
        if initial_writes.iter().any(|it| it.is_bulk || !it.is_update() || is_reference_update(it))
            || initial_writes.iter().chain(incoming).any(DecodedWrite::is_structural)
        {
            return Ok(None);
        }
        let mut row = current.clone();
        for (index, column) in table.columns.iter().enumerate() {
            let is_writing = |write: &DecodedWrite| write.is_writing(column.id);
            let is_unchanged =
                base[index] == previous_base[index] && !incoming.iter().any(is_writing);
            let end_position = self.reader.branch.end_position;
            let merged = if row[index] == previous_base[index]
                && !initial_writes.iter().chain(incoming).any(is_writing)
            {
                Some(base[index].clone())
            } else if column.merge_rule == Some(MergeRule::Sum) {
                add_difference(&row[index], &previous_base[index], &base[index])
                    .and_then(|value| add_increments(&value, incoming, column.id))
            } else if is_unchanged
                && self.list_inherited(row_id, column.id, end_position)?.is_empty()
            {
                continue;
            } else {
                self.merge_cell(table, row_id, ColumnReference { column, index }, &base[index])?
            };
            let Some(merged) = merged else { return Ok(None) };
            row[index] = merged;
        }
        Ok(table.validate_row(&row).is_ok().then_some(row))
    }

    /// Returns whether the base cell at `index` was `value` before this merge too, and can stem from a
    /// write that a retirement has released. The merge with that write cannot be repeated.
    pub(super) fn keeps_retired_base(
        &self,
        table: &TableSchema,
        row: &RowId,
        index: usize,
        value: &Value,
    ) -> Result<bool> {
        let Some(previous) = self.reader.branch.versions.get(&self.version) else {
            return Ok(false);
        };
        let rows = previous.get_base_tree(table.id);
        Ok(self.get_lineage().has_retired_lineage(row)?
            && read_row(self.reader.nodes, table, &rows, &row.key)?
                .is_some_and(|it| it[index] == *value))
    }

    /// Returns the base row before this merge, if the row has one key in all versions and the merge
    /// neither adds it to a base nor removes it from one.
    fn find_previous_base(&self, table: &TableSchema, row: &RowId) -> Result<Option<Row>> {
        let (nodes, previous_versions) = (self.reader.nodes, &self.reader.branch.versions);
        let Some(previous) = previous_versions.get(&self.version) else { return Ok(None) };
        if self.history.get_record(self.branch, self.version)?.traced_tables.contains(&table.id) {
            return Ok(None);
        }
        for (&version, previous) in previous_versions.range(..self.version) {
            let before = previous.get_base_tree(table.id);
            let after = self.branch.get_state(version)?.get_base_tree(table.id);
            if before.contains_key(nodes, &row.key)? != after.contains_key(nodes, &row.key)? {
                return Ok(None);
            }
        }
        read_row(nodes, table, &previous.get_base_tree(table.id), &row.key)
    }

    /// Merges one cell, from ever longer ends of the log until its heads supersede all that precedes
    /// them. Returns `None` for a conflict.
    fn merge_cell(
        &self,
        table: &TableSchema,
        row: &RowId,
        at: ColumnReference,
        base: &Value,
    ) -> Result<Option<Value>> {
        let end_position = self.reader.branch.end_position;
        let version_position = self.branch.get_first_position(self.version);
        let mut first_position = end_position.saturating_sub(MIN_WINDOW_LENGTH);
        loop {
            first_position = first_position.max(version_position);
            let (writes, _) = self.get_writes().list_live_with_newest_values(
                self.version,
                table,
                &row.key,
                first_position,
            )?;
            let heads = CellHeads::find(&writes, at);
            let seen_prefix = heads.get_seen_prefix();
            if first_position <= seen_prefix.max(version_position) {
                let inherited = self.list_inherited(row, at.column.id, seen_prefix)?;
                return Ok(heads.merge(Some(base), inherited));
            }
            let window_length = end_position - first_position;
            first_position = first_position.saturating_sub(window_length).max(seen_prefix);
        }
    }
}

/// Returns whether an incoming commit may delete the key of `row` at an older version, directly or by
/// restoring a delete.
pub(super) fn may_delete_older_row(rows: &RowMerger, row: &RowId) -> Result<bool> {
    let (reader, position) = (rows.reader, rows.reader.branch.end_position);
    let skipped = &SkippedCopies::None;
    for &version in rows.branch.versions.keys().filter(|&&version| version < rows.version) {
        if reader.may_have_delete(version, row, position, skipped)?
            || reader.may_have_amendment(version, row, position)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}
