//! Applies a foreign key action to children that the write to their parent did not see, where the
//! alternative is to lose the whole child or to undo a delete that conflicts with nothing. For the same
//! reason, a restored child takes the parent that a newer version has given it.

use anabranch_table::{ColumnId, ForeignKey, ForeignKeyAction, RowId, TableSchema, Value};

use super::cascades::is_writing;
use super::choice::Choice;
use super::sides::{Cells, SideWrite};
use super::{ConflictedMerge, Resolution, Side};
use crate::changeset::get_column_index;
use crate::history::get_table;
use crate::merge::visit_entries;
use crate::{
    Conflict, ConflictKind, Entry, HistoryError, Result, RowDelta, TableWrites, WriteKind,
};

/// Up to this many replacements of one table, no update is marked as one only because the others are.
const MAX_EXACT_REPLACEMENT_COUNT: usize = 1000;

/// The writes of the foreign key actions that a write to `parent` has missed.
pub(super) struct NullReferences {
    pub parent: RowId,
    pub children: Vec<ChildWrite>,
    /// Whether the loser has deleted `parent`, so that a later round can restore it.
    pub is_parent_restorable: bool,
}

/// A row, and the new values of its reference. Without them, the row is deleted.
pub(super) type ChildWrite = (RowId, Option<Vec<(ColumnId, Value)>>);

impl Choice<'_> {
    /// Takes the inserts out of `losing`, the writes that gave children to the `parent` of `conflict`,
    /// if the winner's `removals` have deleted it or changed its key. `theirs` only undoes writes, so it keeps them there.
    pub fn take_inserted_children(
        &self,
        conflict: &Conflict,
        parent: &RowId,
        removals: &[SideWrite],
        losing: &mut Vec<SideWrite>,
    ) -> Result<Option<NullReferences>> {
        let reference = self.find_foreign_key(conflict, parent)?;
        let Some((table, key)) = reference.filter(|_| self.winner == Side::Ours) else {
            return Ok(None);
        };
        let cells = if removals.iter().any(is_delete) {
            self.compute_action(table, key, key.on_delete, None)?
        } else if !self.has_losing_insert(parent)?
            && let Some(row) = self.find_current_row(self.winner, self.version, parent)?
        {
            self.compute_action(table, key, key.on_update, Some(&row))?
        } else {
            None
        };
        Ok(cells.and_then(|cells| take_inserts(conflict, parent, &cells, losing)))
    }

    /// Returns whether the loser has inserted a different row as `parent`. Its children mean that row.
    fn has_losing_insert(&self, parent: &RowId) -> Result<bool> {
        let cells = Cells { row: parent.clone(), columns: None };
        let mut losing =
            self.sides.list_all_writes(self.winner.to_opposite(), self.version, &cells)?;
        losing.retain(|write| write.is_own);
        let mut winning = self.sides.list_writes(self.winner, self.version, &cells)?;
        winning.retain(|write| !write.is_update() && !write.is_removal());
        let has_delete = losing.iter().any(|write| matches!(write.delta, RowDelta::Delete(_)));
        for insert in losing.iter().filter(|write| matches!(write.delta, RowDelta::Insert(_))) {
            // Without an insert of the winner's own, it has merged with one that both sides have.
            let mut is_same_row = winning.is_empty();
            for other in &winning {
                is_same_row |= !self.are_different_inserts(insert, other)?;
            }
            if has_delete || !is_same_row {
                return Ok(true);
            }
        }
        Ok(losing.iter().any(|write| write.is_update() && write.kind == WriteKind::FormerKey))
    }

    /// Like [`Self::take_inserted_children`], if the winner has updated the referenced UNIQUE value.
    pub fn follow_updated_value(
        &self,
        conflict: &Conflict,
        losing: &mut Vec<SideWrite>,
    ) -> Result<Option<NullReferences>> {
        if (conflict.kind, self.winner) == (ConflictKind::ForeignKey, Side::Ours)
            && let [_, .., parent] = &conflict.rows[..]
            && losing.iter().all(|write| write.row != *parent)
            && let Some((table, key)) = self.find_foreign_key(conflict, parent)?
            && let cells =
                (Cells { row: parent.clone(), columns: Some(key.parent_columns.clone()) })
            && let winning = self.sides.list_writes(self.winner, self.version, &cells)?
            && !winning.is_empty()
            && winning.iter().all(|it| {
                it.is_update() && matches!(it.kind, WriteKind::Edit | WriteKind::Replacement)
            })
            && let Some(row) = self.get_merged_row(parent)?
            && let Some(cells) = self.compute_action(table, key, key.on_update, Some(&row))?
        {
            if winning.iter().all(|it| it.kind == WriteKind::Edit) {
                return Ok(take_inserts(conflict, parent, &cells, losing));
            }
            let child = losing.iter().find(|it| !it.is_update() && conflict.rows.contains(&it.row));
            let Some(child) = child else { return Ok(None) };
            for write in winning.iter().filter(|it| it.kind == WriteKind::Replacement) {
                if self.is_exact_replacement(write)? {
                    return Ok(None);
                }
            }
            let parent_table = get_table(&self.merged_rows.schema, parent.table)?;
            return Err(HistoryError::RefusedChoice(format!(
                "that would delete the other side's new row {} of {}, and our commit replaces too many \
                 rows of {} to record whether its parent {} was only updated",
                table.format_key(&child.row.key),
                table.name,
                parent_table.name,
                parent_table.format_key(&parent.key)
            )));
        }
        Ok(None)
    }

    /// Returns whether the commit of `write` marks it as a replacement individually, and not only
    /// because it marks every update of that table.
    fn is_exact_replacement(&self, write: &SideWrite) -> Result<bool> {
        let mut is_exact = true;
        let mut check_entry = |entry: &Entry| {
            let commits = entry.list_stamped_commits().filter(|it| it.0.id == write.stamp.id);
            let changesets = commits.flat_map(|(_, commit)| &commit.changesets);
            let tables =
                changesets.filter(|it| it.version == write.version).flat_map(|it| &it.tables);
            for (_, writes) in tables.filter(|(id, _)| *id == write.row.table) {
                is_exact = matches!(writes, TableWrites::Rows(rows)
                    if rows.iter().filter(|it| it.is_replacement()).count() <= MAX_EXACT_REPLACEMENT_COUNT);
            }
        };
        let ConflictedMerge { history, branch, .. } = *self.merge;
        visit_entries(history.get_nodes(), branch, write.stamp.position, &mut check_entry)?;
        check_entry(self.incoming);
        Ok(is_exact)
    }

    /// Returns the children of `conflict` if the resolution has undone their deletes, and the loser has
    /// since updated the values that they refer to. Without an `ON UPDATE` action they follow too.
    pub fn follow_updated_parent(&self, conflict: &Conflict) -> Result<Option<NullReferences>> {
        let (ConflictKind::ForeignKey, [children @ .., parent]) =
            (conflict.kind, &conflict.rows[..])
        else {
            return Ok(None);
        };
        let reference = self.find_foreign_key(conflict, parent)?;
        let Some((table, key)) = reference.filter(|_| !children.is_empty()) else {
            return Ok(None);
        };
        let is_plain_delete =
            |it: &SideWrite| matches!(it.delta, RowDelta::Delete(_)) && !it.kind.is_key_update();
        for row in children {
            let cells = Cells { row: row.clone(), columns: Some(key.columns.clone()) };
            if !self.is_restored(&cells, is_plain_delete)?
                || !self.list_newer_updates(&cells)?.is_empty()
            {
                return Ok(None);
            }
        }
        let Some(row) = self.find_current_row(self.winner.to_opposite(), self.version, parent)?
        else {
            return Ok(None);
        };
        let action =
            if is_writing(key.on_update) { key.on_update } else { ForeignKeyAction::Cascade };
        Ok(self.compute_action(table, key, action, Some(&row))?.map(|cells| NullReferences {
            parent: parent.clone(),
            children: children.iter().map(|row| (row.clone(), Some(cells.clone()))).collect(),
            is_parent_restorable: false,
        }))
    }

    /// Returns whether `cells` have their values because the resolution has undone a write that
    /// `is_selected` accepts, and not because the winner has written them.
    fn is_restored(&self, cells: &Cells, is_selected: impl Fn(&SideWrite) -> bool) -> Result<bool> {
        let losing = self.sides.list_all_writes(self.winner.to_opposite(), self.version, cells)?;
        Ok(losing
            .iter()
            .any(|it| is_selected(it) && it.is_own_and_retracted() && it.amended.is_none())
            && self.sides.list_writes(self.winner, self.version, cells)?.is_empty())
    }

    /// Returns the children of `conflict` if the loser's `removals` have deleted their `parent`, and
    /// they refer to it only because the resolution has restored them.
    pub fn select_restored_children(
        &self,
        conflict: &Conflict,
        parent: &RowId,
        removals: &[SideWrite],
    ) -> Result<Option<NullReferences>> {
        let reference = self.find_foreign_key(conflict, parent)?;
        let Some((table, key)) = reference.filter(|_| removals.iter().any(is_delete)) else {
            return Ok(None);
        };
        // Such a child stays deleted anyway, unless its parent has another key at that version.
        let is_older_delete = |write: &SideWrite| {
            matches!(write.delta, RowDelta::Delete(_))
                && !write.kind.is_key_update()
                && removals.iter().all(|it| it.version > write.version)
        };
        let mut children = Vec::new();
        for row in &conflict.rows[..conflict.rows.len() - 1] {
            let cells = Cells { row: row.clone(), columns: Some(key.columns.clone()) };
            if !self.is_restored(&cells, |it| !matches!(it.delta, RowDelta::Insert(_)))? {
                return Ok(None);
            }
            if let Some(values) = self.find_newer_reference(key, row)? {
                children
                    .push((row.clone(), Some(key.columns.iter().copied().zip(values).collect())));
            } else if !(sets_null_on_delete(table, key)
                || self.is_restored(&cells, is_older_delete)?)
                || !self.add_delete_actions(table, key, row, &mut children)?
            {
                return Ok(None);
            }
        }
        Ok(Some(NullReferences { parent: parent.clone(), children, is_parent_restorable: true }))
    }

    /// Returns the winner's updates of `cells` at versions above that of the conflict, oldest first.
    pub fn list_newer_updates(&self, cells: &Cells) -> Result<Vec<SideWrite>> {
        let version = self.sides.find_last_version(self.version, &cells.row)?;
        let mut writes = self.sides.list_writes(self.winner, version, cells)?;
        writes.retain(|it| it.version > self.version && it.is_update() && it.is_own);
        writes.sort_by_key(|it| (it.version, it.stamp.position));
        Ok(writes)
    }

    /// Returns the values of `key` that the winner gives `child` at a newer version, if they are valid
    /// at the version of the conflict too.
    fn find_newer_reference(&self, key: &ForeignKey, child: &RowId) -> Result<Option<Vec<Value>>> {
        let (nodes, rows) = (self.merge.history.get_nodes(), &self.merged_rows);
        let table = get_table(&rows.schema, child.table)?;
        let Some(row) = rows.get_row(nodes, child.table, &child.key)? else { return Ok(None) };
        let cells = Cells { row: child.clone(), columns: Some(key.columns.clone()) };
        let (updates, mut values) = (self.list_newer_updates(&cells)?, Vec::new());
        for (&column, index) in key.columns.iter().zip(table.get_column_indexes(&key.columns)) {
            let written = updates.iter().rev().find_map(|update| match &update.delta {
                RowDelta::Update(cells) => cells.iter().find(|cell| cell.column == column),
                _ => None,
            });
            let value = written.map_or(&row[index], |cell| &cell.after);
            if value.is_null() && !table.columns[index].is_nullable {
                return Ok(None);
            }
            values.push(value.clone());
        }
        let parent = get_table(&rows.schema, key.parent_table)?;
        let is_valid = values.iter().all(Value::is_null)
            || !rows.find_keys(nodes, parent, &key.parent_columns, &values, 1)?.is_empty();
        Ok(is_valid.then_some(values))
    }

    /// Returns the foreign key of `conflict`, which refers to `parent`, and its table.
    fn find_foreign_key(
        &self,
        conflict: &Conflict,
        parent: &RowId,
    ) -> Result<Option<(&TableSchema, &ForeignKey)>> {
        let table: &TableSchema = get_table(&self.merged_rows.schema, conflict.rows[0].table)?;
        let key = table.foreign_keys.iter().find(|key| {
            key.parent_table == parent.table
                && table.get_column_names(&key.columns) == conflict.columns
        });
        Ok(key.map(|key| (table, key)))
    }

    /// Adds the writes of `references` to `resolution`.
    pub fn write_nulls(
        &self,
        resolution: &mut Resolution,
        references: &NullReferences,
    ) -> Result<()> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        let writes = &mut resolution.writes;
        for (child, cells) in &references.children {
            let Some(mut row) = self.get_merged_row(child)? else { continue };
            if matches!(writes.find_delta(self.version, child), Some(RowDelta::Delete(_))) {
                continue;
            }
            let (table, mut indexes) =
                (get_table(&self.merged_rows.schema, child.table)?, Vec::new());
            for (column, value) in cells.iter().flatten() {
                let index = get_column_index(table, *column)?;
                row[index] = value.clone();
                indexes.push(index);
            }
            let moved = RowId { table: table.id, key: table.encode_key(&row) };
            let chosen = (cells.is_some() && moved == *child).then_some(&row);
            writes.set_row(history, merged, self.version, child, chosen, Some(&indexes))?;
            if moved != *child && self.get_merged_row(&moved)?.is_none() {
                writes.set_row(history, merged, self.version, &moved, Some(&row), None)?;
                writes.mark_move(self.version, table, child, &moved);
            }
        }
        Ok(())
    }
}

fn is_delete(write: &SideWrite) -> bool {
    write.is_removal() && matches!(write.delta, RowDelta::Delete(_)) && !write.kind.is_key_update()
}

/// Takes the inserts of the children of `conflict` out of `losing`, and gives those rows `cells`.
fn take_inserts(
    conflict: &Conflict,
    parent: &RowId,
    cells: &[(ColumnId, Value)],
    losing: &mut Vec<SideWrite>,
) -> Option<NullReferences> {
    let is_child_insert = |it: &mut SideWrite| !it.is_update() && conflict.rows.contains(&it.row);
    let children: Vec<_> =
        losing.extract_if(.., is_child_insert).map(|it| (it.row, Some(cells.to_vec()))).collect();
    (!children.is_empty()).then(|| NullReferences {
        parent: parent.clone(),
        children,
        is_parent_restorable: false,
    })
}

/// Returns whether a row of `table` can outlive the parent that `key` refers to.
pub(super) fn sets_null_on_delete(table: &TableSchema, key: &ForeignKey) -> bool {
    let is_nullable =
        |index: usize| table.columns[index].is_nullable && !table.is_key_column(index);
    key.on_delete == ForeignKeyAction::SetNull
        && table.get_column_indexes(&key.columns).all(is_nullable)
}
