//! Separates an update of a primary key from the other cells that its commit wrote to the row.
//!
//! Both are stored as one insert of the new key, which can only be retracted whole. Where just one of
//! them loses, the resolution writes the restored references or is refused.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, MergeRule, Row, RowId, SchemaVersion, TableSchema, Value};
use itertools::Itertools;

use super::cascades::has_action;
use super::choice::Choice;
use super::former_keys::NewKeys;
use super::sides::{Cells, SideWrite};
use super::{AmendedPart, ConflictedMerge, Resolution, Side};
use crate::changeset::get_column_index;
use crate::history::get_table;
use crate::merge::{KeyWrites, WriteReader, list_amended_writes};
use crate::stamp::Stamp;
use crate::timeline::WriteFilter;
use crate::{AmendmentKind, CellChange, HistoryError, Result, RowDelta};

/// Changes of some cells of one row.
pub(super) type CellUpdate = (SchemaVersion, RowId, Vec<CellChange>);

/// The version, the commit and the value of the newest write to some cells of one row.
type NewestValues = BTreeMap<ColumnId, (SchemaVersion, Stamp, Value)>;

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
    /// row, because no conflict names those. A cell in which a write of the winner prevails does not count.
    pub fn check_cells_of_key_updates(&self, undone: &[SideWrite]) -> Result<()> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        let key_updates = undone.iter().filter(|it| {
            self.winner == Side::Ours && it.is_own && it.undo == AmendmentKind::Retract
        });
        let undone_tables: BTreeSet<_> = undone.iter().map(|write| write.row.table).collect();
        let undone_parts =
            LazyCell::new(|| BTreeSet::from_iter(undone.iter().map(SideWrite::to_part)));
        let mut new_keys = None;
        for arrival in key_updates.unique_by(|it| (it.stamp.position, it.version, &it.row)) {
            let Some(row) = arrival.get_original_row() else { continue };
            let schema = history.get_schema(merged, arrival.version)?;
            let table = get_table(&schema, row.table)?;
            // The foreign key actions of the undone writes are undone too.
            let keys = table
                .foreign_keys
                .iter()
                .filter(|it| has_action(it) && undone_tables.contains(&it.parent_table));
            let excluded: BTreeSet<_> = keys.flat_map(|it| &it.columns).collect();
            let mut changes =
                self.list_moved_changes(self.winner.to_opposite(), arrival, [&row, &arrival.row])?;
            changes.retain(|change| !excluded.contains(&change.column));
            if changes.is_empty() || self.is_rejected_row(arrival, &row, &undone_parts)? {
                continue;
            }
            let Some(winning) = self.list_winning_changes(arrival.version, &row, &mut new_keys)?
            else {
                continue;
            };
            let mut names = Vec::new();
            for CellChange { column: id, after, .. } in &changes {
                let column = &table.columns[get_column_index(table, *id)?];
                let is_ordered = matches!(column.merge_rule, Some(MergeRule::Max | MergeRule::Min));
                if let Some((version, stamp, value)) = winning.get(id)
                    && is_prevailing(column.merge_rule, (stamp, value), (&arrival.stamp, after))
                    && (!is_ordered || self.is_copied(&row, *id, [*version, arrival.version])?)
                {
                    continue;
                }
                names.push(&column.name);
            }
            if !names.is_empty() {
                return Err(HistoryError::RefusedChoice(format!(
                    "the commit that changed the key of row {} of {} would also lose its writes to {}",
                    table.format_key(&row.key),
                    table.name,
                    names.iter().join(", ")
                )));
            }
        }
        Ok(())
    }

    /// Returns whether the loser had inserted the `row` that `arrival` moves, and that insert loses too.
    fn is_rejected_row(
        &self,
        arrival: &SideWrite,
        row: &RowId,
        undone: &BTreeSet<AmendedPart>,
    ) -> Result<bool> {
        let cells = Cells { row: row.clone(), columns: None };
        let mut writes =
            self.sides.list_all_writes(self.winner.to_opposite(), arrival.version, &cells)?;
        writes.retain(|it| !it.is_update() && arrival.stamp.descends_from(&it.stamp));
        Ok(writes.iter().max_by_key(|it| it.stamp.position).is_some_and(|newest| {
            matches!(newest.delta, RowDelta::Insert(_))
                && (newest.is_own_and_retracted() || undone.contains(&newest.to_part()))
        }))
    }

    /// Returns whether the migrations between two `versions` leave `column` of `row` as it is.
    fn is_copied(
        &self,
        row: &RowId,
        column: ColumnId,
        mut versions: [SchemaVersion; 2],
    ) -> Result<bool> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        let reader = WriteReader { history, branch: merged, reader: self.sides.get_reader() };
        versions.sort();
        let [oldest, newest] = versions;
        let writes = KeyWrites::read(reader, row, oldest..=newest, newest, merged.end_position)?;
        Ok(writes.copied_columns.contains(&column))
    }

    /// Returns the winner's newest value of each cell that it has changed in `row` of `version`, also
    /// under the keys that it gave the row. Returns `None` if the row is removed or cannot be followed.
    fn list_winning_changes(
        &self,
        mut version: SchemaVersion,
        row: &RowId,
        new_keys: &mut Option<NewKeys>,
    ) -> Result<Option<NewestValues>> {
        let (mut row, mut arrival, mut values) = (row.clone(), None::<Stamp>, BTreeMap::new());
        loop {
            let last_version = self.sides.find_last_version(version, &row)?;
            let cells = Cells { row: row.clone(), columns: None };
            let mut writes = self.sides.list_writes(self.winner, last_version, &cells)?;
            writes.retain(|it| arrival.as_ref().is_none_or(|stamp| it.stamp.descends_from(stamp)));
            writes.sort_by_key(|write| (write.version, write.stamp.position));
            let mut add_changes = |version, stamp: &Stamp, changes: Vec<CellChange>| {
                values.extend(
                    changes.into_iter().map(|it| (it.column, (version, stamp.clone(), it.after))),
                )
            };
            let mut departure = None;
            for write in writes {
                match write.delta {
                    RowDelta::Update(changes) if !write.is_departure() => {
                        add_changes(write.version, &write.stamp, changes)
                    }
                    _ => {
                        departure = Some(write);
                        break;
                    }
                }
            }
            let Some(departure) = departure else {
                // Unless the loser has inserted the row, a write that both sides have has removed it.
                let losing = self.sides.list_writes(self.winner.to_opposite(), version, &cells)?;
                let first = losing.iter().min_by_key(|it| it.stamp.position);
                let is_new = first.is_some_and(|it| matches!(it.delta, RowDelta::Insert(_)));
                let found = self.merge.find_side_row(self.winner, version, &row)?;
                return Ok(found.filter(|row| row.is_some() || is_new).map(|_| values));
            };
            if !departure.is_departure() {
                return Ok(None);
            }
            let new_keys = match new_keys {
                Some(new_keys) => new_keys,
                None => new_keys.insert(self.index_new_keys(self.winner)?),
            };
            let former = (departure.stamp.id, departure.version, departure.row.clone());
            let Some(key) = new_keys.get(&former) else { return Ok(None) };
            row = RowId { table: departure.row.table, key: key.clone() };
            let changes =
                self.list_moved_changes(self.winner, &departure, [&departure.row, &row])?;
            add_changes(departure.version, &departure.stamp, changes);
            (version, arrival) = (departure.version, Some(departure.stamp));
        }
    }

    /// Returns what the commit of `write` changed outside the primary key of the row that it moved from
    /// `old_row` to `new_row`.
    fn list_moved_changes(
        &self,
        side: Side,
        write: &SideWrite,
        [old_row, new_row]: [&RowId; 2],
    ) -> Result<Vec<CellChange>> {
        let schema = self.merge.history.get_schema(self.merge.merged, write.version)?;
        let table = get_table(&schema, old_row.table)?;
        let [before, _] = self.read_committed_cells(side, write, table, old_row)?;
        let [_, mut after] = self.read_committed_cells(side, write, table, new_row)?;
        let changes = before.into_iter().filter_map(|(column, before)| {
            Some(CellChange { column, before, after: after.remove(&column)? })
        });
        Ok(changes
            .filter(|it| it.before != it.after && !table.primary_key.contains(&it.column))
            .collect())
    }

    /// Returns the known cells under the key of `row` before and after the commit of `write`. An update
    /// omits the cells in which two rows are equal, so those come from the later state of `side`.
    fn read_committed_cells(
        &self,
        side: Side,
        SideWrite { version, stamp, .. }: &SideWrite,
        table: &TableSchema,
        row: &RowId,
    ) -> Result<[BTreeMap<ColumnId, Value>; 2]> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        let list_cells = |cells: Row| table.columns.iter().map(|it| it.id).zip(cells).collect_vec();
        let list_written_cells = |delta: RowDelta| -> Result<Vec<_>> {
            Ok(match delta {
                RowDelta::Insert(encoded) => list_cells(table.decode_row(&row.key, &encoded)?),
                RowDelta::Update(cells) => {
                    cells.into_iter().map(|it| (it.column, it.after)).collect()
                }
                RowDelta::Delete(_) => Vec::new(),
            })
        };
        let current = match self.merge.find_side_row(side, *version, row)? {
            Some(current) => current,
            // Only a version without conflicts can be absent, and its merged rows have the side's writes.
            None => history.get_head_at(merged, *version)?.get_row(
                history.get_nodes(),
                row.table,
                &row.key,
            )?,
        };
        let mut before = BTreeMap::from_iter(current.into_iter().flat_map(list_cells));
        let mut after = before.clone();
        let cells = Cells { row: row.clone(), columns: None };
        for write in self.sides.list_all_writes(side, *version, &cells)?.into_iter().rev() {
            if write.version != *version || !write.is_own || !write.stamp.includes(stamp) {
                continue;
            }
            let previous = list_written_cells(write.delta.clone().invert())?;
            if write.stamp.id == stamp.id {
                after.extend(list_written_cells(write.delta)?);
            } else if write.amended.is_none() {
                after.extend(previous.iter().cloned());
            } else {
                continue;
            }
            before.extend(previous);
        }
        Ok([before, after])
    }
}

/// Returns whether the winner's write to a cell with `rule` makes the loser's concurrent one redundant.
fn is_prevailing(
    rule: Option<MergeRule>,
    (winning_stamp, winning): (&Stamp, &Value),
    (losing_stamp, losing): (&Stamp, &Value),
) -> bool {
    match rule {
        None => true,
        Some(MergeRule::Sum) => false,
        Some(MergeRule::Max) => losing.is_null() || (!winning.is_null() && winning >= losing),
        Some(MergeRule::Min) => losing.is_null() || (!winning.is_null() && winning <= losing),
        Some(MergeRule::Latest) => {
            winning == losing
                || (winning_stamp.time, winning_stamp.id) > (losing_stamp.time, losing_stamp.id)
        }
    }
}
