//! Resolves a cell conflict of a row that both sides have inserted with equal cells.
//!
//! The losing insert is concurrent with the winner's updates, so it is a conflicting write. Retracting
//! it would also discard what the loser wrote to the row's other cells.

use std::collections::BTreeMap;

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
