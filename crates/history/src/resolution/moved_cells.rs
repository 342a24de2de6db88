//! Separates an update of a primary key from the other cells that its commit wrote to the row.
//!
//! Both are stored as one insert of the new key, which can only be retracted whole. Where just one of
//! them loses, the resolution writes the restored references or is refused.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, MergeRule, RowId, SchemaVersion, Value};
use itertools::Itertools;

use super::cascades::has_action;
use super::choice::Choice;
use super::sides::{Cells, SideWrite};
use super::{ConflictedMerge, Resolution, Side};
use crate::changeset::get_column_index;
use crate::history::get_table;
use crate::merge::{WriteReader, list_amended_writes};
use crate::timeline::WriteFilter;
use crate::{AmendmentKind, CellChange, HistoryError, Result, RowDelta};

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

    /// Fails if `ours` would retract a key update among `undone` whose commit changed other cells of the
    /// row, because no conflict names those. A cell that the winner has written does not count.
    pub fn check_cells_of_key_updates(&self, undone: &[SideWrite]) -> Result<()> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        let key_updates = undone.iter().filter(|it| {
            self.winner == Side::Ours
                && it.is_own
                && it.undo == AmendmentKind::Retract
                && it.kind.is_key_update()
        });
        let undone_tables: BTreeSet<_> = undone.iter().map(|write| write.row.table).collect();
        // The cells of each row before and after a commit, by its key before that commit.
        let mut rows = BTreeMap::<_, [BTreeMap<ColumnId, Value>; 2]>::new();
        for SideWrite { version, row, stamp, delta, original_key, .. } in key_updates {
            let schema = history.get_schema(merged, *version)?;
            let table = get_table(&schema, row.table)?;
            let states =
                [(Some(&row.key), &delta.clone().invert()), (original_key.as_ref(), delta)];
            for (index, (key, delta)) in states.into_iter().enumerate() {
                let Some(key) = key.cloned() else { continue };
                let cells = &mut rows
                    .entry((stamp.id, *version, RowId { table: row.table, key }))
                    .or_default()[index];
                match delta {
                    RowDelta::Insert(encoded) => cells.extend(
                        table
                            .columns
                            .iter()
                            .map(|it| it.id)
                            .zip(table.decode_row(&row.key, encoded)?),
                    ),
                    RowDelta::Update(changes) => {
                        cells.extend(changes.iter().map(|it| (it.column, it.after.clone())))
                    }
                    RowDelta::Delete(_) => {}
                }
            }
        }
        for ((_, version, row), [before, after]) in rows {
            let schema = history.get_schema(merged, version)?;
            let table = get_table(&schema, row.table)?;
            // The foreign key actions of the undone writes are undone too.
            let keys = table
                .foreign_keys
                .iter()
                .filter(|it| has_action(it) && undone_tables.contains(&it.parent_table));
            let excluded: BTreeSet<_> =
                keys.flat_map(|it| &it.columns).chain(&table.primary_key).collect();
            let mut changed = Vec::from_iter(table.columns.iter().filter(|it| {
                !excluded.contains(&it.id)
                    && before
                        .get(&it.id)
                        .zip(after.get(&it.id))
                        .is_some_and(|(old, new)| old != new)
            }));
            if changed.is_empty() {
                continue;
            }
            let last_version = self.sides.find_last_version(version, &row)?;
            let cells = Cells { row: row.clone(), columns: None };
            let winning = self.sides.list_writes(self.winner, last_version, &cells)?;
            changed.retain(|column| {
                column.merge_rule == Some(MergeRule::Sum)
                    || winning.iter().all(|it| it.to_part().3 != Some(column.id))
            });
            if !changed.is_empty()
                && winning.iter().all(SideWrite::is_update)
                && self.merge.find_side_row(self.winner, version, &row)?.flatten().is_some()
            {
                return Err(HistoryError::RefusedChoice(format!(
                    "the commit that changed the key of row {} of {} would also lose its writes to {}",
                    table.format_key(&row.key),
                    table.name,
                    changed.iter().map(|column| &column.name).join(", ")
                )));
            }
        }
        Ok(())
    }
}
