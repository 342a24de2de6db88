//! Separates an update of a primary key from the other cells that its commit wrote to the row.
//!
//! Both are stored as one insert of the new key, which can only be retracted whole. Where just one of
//! them loses, the resolution writes the other cells.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, MergeRule, RowId, SchemaVersion};

use super::cascades::has_action;
use super::choice::Choice;
use super::sides::{Cells, SideWrite};
use super::{ConflictedMerge, Resolution, Side};
use crate::changeset::get_column_index;
use crate::history::get_table;
use crate::merge::{WriteReader, list_amended_writes};
use crate::timeline::WriteFilter;
use crate::{AmendmentKind, CellChange, HistoryError, Result, RowDelta, WriteKind};

/// Changes of some cells of one row.
pub(super) type CellUpdate = (SchemaVersion, RowId, Vec<CellChange>);

impl Choice<'_> {
    /// Writes those of `updates` whose rows are not `undone` and still have the previous values.
    pub fn restore_references(
        &self,
        resolution: &mut Resolution,
        undone: &[SideWrite],
        updates: Vec<CellUpdate>,
    ) -> Result<()> {
        let (ConflictedMerge { history, merged, .. }, loser) =
            (*self.merge, self.winner.to_opposite());
        let undone_rows: BTreeSet<_> = undone.iter().map(|write| &write.row).collect();
        for (version, id, cells) in updates.into_iter().filter(|it| !undone_rows.contains(&it.1)) {
            let columns = Some(cells.iter().map(|cell| cell.column).collect());
            let last_version = self.sides.find_last_version(version, &id)?;
            let later =
                self.sides.list_writes(loser, last_version, &Cells { row: id.clone(), columns })?;
            let rows = history.get_head_at(merged, version)?;
            let Some(mut row) = rows.get_row(history.get_nodes(), id.table, &id.key)? else {
                continue;
            };
            let (table, mut indexes) = (get_table(&rows.schema, id.table)?, Vec::new());
            let mut is_replaced = later.iter().any(SideWrite::is_update);
            for cell in cells {
                let index = get_column_index(table, cell.column)?;
                is_replaced |= std::mem::replace(&mut row[index], cell.after) != cell.before;
                indexes.push(index);
            }
            if !is_replaced {
                resolution.writes.set_row(
                    history,
                    merged,
                    version,
                    &id,
                    Some(&row),
                    Some(&indexes),
                )?;
            }
        }
        Ok(())
    }

    /// Fails if the winner has `row` under a key from which `resolution` has moved it, by undoing or
    /// restoring a key update. Writing it there again would duplicate it. So it does for a child that
    /// `resolution` has deleted, whose references would be written again for whichever rows have them.
    pub fn check_decided_key(&self, resolution: &Resolution, row: &RowId) -> Result<()> {
        let (ConflictedMerge { history, merged, .. }, reader) =
            (*self.merge, self.sides.get_reader());
        if self.merge.find_side_row(self.winner, self.version, row)?.flatten().is_none() {
            return Ok(());
        }
        let writes = WriteReader { history, branch: merged, reader };
        for version in (1..=self.version.0).rev().map(SchemaVersion) {
            let record = history.get_record(merged, version)?;
            let Some(table) = record.schema.get_table(row.table) else { break };
            for write in
                list_amended_writes(reader, version, table, &row.key, self.incoming.first_position)?
            {
                let part = (version, write.target.id, row.clone(), None);
                let filter = WriteFilter {
                    is_included: &|position, _| position == write.target.position,
                    ..WriteFilter::from_position(write.target.position)
                };
                if resolution.amendments.get(&part).is_some_and(|it| it.0 != AmendmentKind::Confirm)
                    && (writes.select_all(version, table, &row.key, filter)?.iter())
                        .any(|it| it.write.kind.is_key_update() || !table.foreign_keys.is_empty())
                {
                    return Err(HistoryError::RefusedChoice(format!(
                        "an earlier choice has deleted row {} of {} or given it another key",
                        table.format_key(&row.key),
                        table.name
                    )));
                }
            }
            if !record.lineage_map.is_identity(row.table) {
                break;
            }
        }
        Ok(())
    }

    /// Where `ours` retracts a key update among `undone`, writes the other cells that it changed to the
    /// row under its former key. A cell that the winner has written keeps the winner's value.
    pub fn keep_cells_of_key_updates(
        &self,
        resolution: &mut Resolution,
        undone: &[SideWrite],
    ) -> Result<()> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        let key_updates = undone.iter().filter(|it| {
            self.winner == Side::Ours
                && it.is_own
                && it.undo == AmendmentKind::Retract
                && it.kind.is_key_update()
        });
        let deletes = key_updates.clone().filter(|it| it.kind == WriteKind::FormerKey);
        let deletes: BTreeMap<_, _> =
            deletes.map(|it| ((it.stamp.id, it.row.clone()), &it.delta)).collect();
        let undone_tables: BTreeSet<_> = undone.iter().map(|write| write.row.table).collect();
        for insert @ SideWrite { version, delta, original_key, .. } in key_updates {
            let (RowDelta::Insert(after), Some(key)) = (delta, original_key) else { continue };
            let row = RowId { table: insert.row.table, key: key.clone() };
            let Some(RowDelta::Delete(before)) = deletes.get(&(insert.stamp.id, row.clone()))
            else {
                continue;
            };
            let schema = history.get_schema(merged, *version)?;
            let table = get_table(&schema, row.table)?;
            let (before, after) = (table.decode_row(key, before)?, table.decode_row(key, after)?);
            let Some(RowDelta::Update(mut cells)) =
                RowDelta::compute(table, Some(&before), Some(&after))
            else {
                continue;
            };
            let last_version = self.sides.find_last_version(*version, &row)?;
            let winning = self.sides.list_writes(
                self.winner,
                last_version,
                &Cells { row: row.clone(), columns: None },
            )?;
            if !winning.iter().all(SideWrite::is_update)
                || self.merge.find_side_row(self.winner, *version, &row)?.flatten().is_none()
            {
                continue;
            }
            // The foreign key actions of the undone writes are undone too.
            let keys = table.foreign_keys.iter();
            let keys = keys.filter(|it| has_action(it) && undone_tables.contains(&it.parent_table));
            let referenced =
                schema.list_references_to(table.id).flat_map(|(_, it)| &it.parent_columns);
            let mut excluded: BTreeSet<ColumnId> =
                keys.flat_map(|it| &it.columns).chain(referenced).copied().collect();
            let is_counter =
                |id| table.get_column(id).is_some_and(|it| it.merge_rule == Some(MergeRule::Sum));
            excluded.extend(
                winning.iter().filter_map(|it| it.to_part().3).filter(|&id| !is_counter(id)),
            );
            cells.retain(|cell| !excluded.contains(&cell.column));
            resolution.writes.add_update(history, merged, *version, &row, cells)?;
        }
        Ok(())
    }
}
