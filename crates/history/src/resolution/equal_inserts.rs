//! Resolves a cell conflict of a row that both sides have inserted with equal cells.
//!
//! The losing insert is concurrent with the winner's updates, so it is a conflicting write. Retracting
//! it would also discard what the loser wrote to the row's other cells.
//!
//! Different inserts need not lose either, if one side has moved its row to another key.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::Side;
use super::choice::{Choice, Decision};
use super::sides::{Cells, SideWrite};
use crate::history::get_table;
use crate::{Conflict, ConflictKind, Result, RowDelta, WriteKind};

impl Choice<'_> {
    /// Decides `conflict` if `losing` has an insert that must stand. Its later updates are undone
    /// first, and then the winner's values supersede the inserted ones.
    pub fn keep_equal_insert(
        &self,
        conflict: &Conflict,
        losing: &mut Vec<SideWrite>,
    ) -> Result<Option<Decision>> {
        let replacements = losing.iter().filter(|write| !write.is_update());
        let newest = replacements.max_by_key(|write| (write.version, write.stamp.position));
        let Some(insert) = newest.filter(|write| {
            conflict.kind == ConflictKind::Cell
                && write.is_own
                && write.row == conflict.rows[0]
                && matches!(write.kind, WriteKind::Edit | WriteKind::LegacyEdit)
        }) else {
            return Ok(None);
        };
        if self.has_counter(conflict)?
            || !self.has_equal_insert(insert, self.version)?
            || !self.has_writes_to_other_cells(conflict)?
        {
            return Ok(None);
        }
        let stamp = insert.stamp.clone();
        losing.retain(|write| write.is_update() && write.stamp.includes(&stamp));
        Ok(Some(match losing.is_empty() {
            true => Decision::Supersede,
            false => Decision::Undo(std::mem::take(losing)),
        }))
    }

    /// If the sides have inserted different rows with the key of `conflict`, and one has since given its
    /// row another key, keeps the row that remains. `theirs` only undoes writes, so it gets `None`.
    pub fn keep_insert_at_vacated_key(&self, conflict: &Conflict) -> Result<Option<Decision>> {
        let (ConflictKind::Cell | ConflictKind::Existence, Side::Ours, [row]) =
            (conflict.kind, self.winner, &conflict.rows[..])
        else {
            return Ok(None);
        };
        let table = get_table(&self.merged_rows.schema, row.table)?;
        let mut references = table.foreign_keys.iter().flat_map(|key| &key.columns);
        if table.content_key.is_some() || references.any(|id| table.primary_key.contains(id)) {
            return Ok(None);
        }
        let version = self.sides.find_last_version(self.version, row)?;
        let list_replacements = |side| -> Result<Vec<SideWrite>> {
            let writes = self.sides.list_writes(
                side,
                version,
                &Cells { row: row.clone(), columns: None },
            )?;
            let writes = writes.into_iter().filter(|it| !it.is_update() || it.kind.is_key_update());
            Ok(writes.sorted_by_key(|write| write.stamp.position).collect())
        };
        let is_insert = |it: &SideWrite| {
            it.is_own
                && it.row == *row
                && matches!((it.kind, &it.delta), (WriteKind::Edit, RowDelta::Insert(_)))
        };
        for side in [Side::Ours, Side::Theirs] {
            if let [other, removal] = &list_replacements(side.to_opposite())?[..]
                && (is_insert(other)
                    && removal.is_own
                    && removal.is_removal()
                    && removal.kind == WriteKind::FormerKey)
                && let [insert] = &list_replacements(side)?[..]
                && is_insert(insert)
                && self.are_different_inserts(insert, other)?
            {
                // Before the version of the key update, the two inserts are still one row.
                if conflict.kind == ConflictKind::Cell {
                    return Ok((!self.has_counter(conflict)?).then_some(Decision::Supersede));
                }
                return Ok(self
                    .merge
                    .find_side_row(side, self.version, row)?
                    .flatten()
                    .map(Decision::Reapply));
            }
        }
        Ok(None)
    }

    /// Returns whether the rows of two inserts, or undone deletes, differ in a column without a rule.
    pub fn are_different_inserts(&self, left: &SideWrite, right: &SideWrite) -> Result<bool> {
        let mut cells = BTreeMap::new();
        for write in [left, right] {
            let schema = self.merge.history.get_schema(self.merge.merged, write.version)?;
            let table = get_table(&schema, write.row.table)?;
            let (RowDelta::Insert(row) | RowDelta::Delete(row)) = &write.delta else { continue };
            let row = table.decode_row(&write.row.key, row)?;
            for (column, value) in
                table.columns.iter().zip(row).filter(|it| it.0.merge_rule.is_none())
            {
                if *cells.entry(column.id).or_insert_with(|| value.clone()) != value {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns whether the loser may have changed a cell of the row that `conflict` does not name.
    fn has_writes_to_other_cells(&self, conflict: &Conflict) -> Result<bool> {
        let (row, loser) = (&conflict.rows[0], self.winner.to_opposite());
        if self.merge.has_unmerged_writes && loser == self.merge.incoming_side {
            return Ok(true);
        }
        let table = get_table(&self.merged_rows.schema, row.table)?;
        let named = self.list_cells(conflict)?.swap_remove(0).columns.unwrap_or_default();
        let (version, cells) = (
            self.sides.find_last_version(self.version, row)?,
            Cells { row: row.clone(), columns: None },
        );
        let writes = self.sides.list_writes(loser, version, &cells)?;
        if writes.iter().filter_map(|write| write.to_part().3).any(|id| !named.contains(&id)) {
            return Ok(true);
        }
        // The insert itself can have a value that a rule has merged.
        let merged =
            self.merged_rows.get_row(self.merge.history.get_nodes(), row.table, &row.key)?;
        let winning = self.merge.find_side_row(self.winner, self.version, row)?.flatten();
        Ok(merged.zip(winning).is_some_and(|(merged, winning)| {
            let mut columns = table.columns.iter().enumerate();
            columns.any(|(index, it)| !named.contains(&it.id) && merged[index] != winning[index])
        }))
    }
}
