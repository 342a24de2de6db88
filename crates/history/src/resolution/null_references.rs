//! Applies `ON DELETE SET NULL` to children that the delete of their parent did not see, where the
//! alternative is to lose the whole child or to undo a delete that conflicts with nothing. For the same
//! reason, a restored child takes the parent that a newer version has given it.

use anabranch_table::{ColumnId, ForeignKey, ForeignKeyAction, RowId, TableSchema, Value};

use super::choice::Choice;
use super::sides::{Cells, SideWrite};
use super::{ConflictedMerge, Resolution, Side};
use crate::history::get_table;
use crate::{Conflict, Result, RowDelta};

/// The children of a deleted parent whose references are replaced, by default with NULL.
pub(super) struct NullReferences {
    pub parent: RowId,
    columns: Vec<ColumnId>,
    children: Vec<(RowId, Option<Vec<Value>>)>,
}

impl Choice<'_> {
    /// Takes the inserts out of `losing`, the writes that gave children to the `parent` of `conflict`,
    /// if the winner's `removals` have deleted it. `theirs` only undoes writes, so it keeps them there.
    pub fn take_inserted_children(
        &self,
        conflict: &Conflict,
        parent: &RowId,
        removals: &[SideWrite],
        losing: &mut Vec<SideWrite>,
    ) -> Result<Option<NullReferences>> {
        let reference = self.find_reference(conflict, parent, removals)?;
        let reference = reference.filter(|(table, key)| sets_null_on_delete(table, key));
        let columns = reference.map(|(_, key)| key.columns.clone());
        let Some(columns) = columns.filter(|_| self.winner == Side::Ours) else { return Ok(None) };
        let is_child_insert =
            |it: &mut SideWrite| !it.is_update() && conflict.rows.contains(&it.row);
        let children: Vec<_> =
            losing.extract_if(.., is_child_insert).map(|it| (it.row, None)).collect();
        let parent = parent.clone();
        Ok((!children.is_empty()).then_some(NullReferences { parent, columns, children }))
    }

    /// Returns the children of `conflict` if the loser's `removals` have deleted their `parent`, and
    /// they refer to it only because the resolution has restored them.
    pub fn select_restored_children(
        &self,
        conflict: &Conflict,
        parent: &RowId,
        removals: &[SideWrite],
    ) -> Result<Option<NullReferences>> {
        let Some((table, key)) = self.find_reference(conflict, parent, removals)? else {
            return Ok(None);
        };
        let mut children = Vec::new();
        for row in &conflict.rows[..conflict.rows.len() - 1] {
            let cells = Cells { row: row.clone(), columns: Some(key.columns.clone()) };
            let losing =
                self.sides.list_all_writes(self.winner.to_opposite(), self.version, &cells)?;
            let is_undone = |it: &SideWrite| {
                !matches!(it.delta, RowDelta::Insert(_))
                    && it.is_own_and_retracted()
                    && it.amended.is_none()
            };
            if !losing.iter().any(is_undone)
                || !self.sides.list_writes(self.winner, self.version, &cells)?.is_empty()
            {
                return Ok(None);
            }
            let values = self.find_newer_reference(key, row)?;
            if values.is_none() && !sets_null_on_delete(table, key) {
                return Ok(None);
            }
            children.push((row.clone(), values));
        }
        Ok(Some(NullReferences { parent: parent.clone(), columns: key.columns.clone(), children }))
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

    /// Returns the foreign key of `conflict` and its table, if `removals` delete `parent`.
    fn find_reference(
        &self,
        conflict: &Conflict,
        parent: &RowId,
        removals: &[SideWrite],
    ) -> Result<Option<(&TableSchema, &ForeignKey)>> {
        let is_delete = |it: &SideWrite| {
            it.is_removal() && matches!(it.delta, RowDelta::Delete(_)) && !it.kind.is_key_update()
        };
        let table: &TableSchema = get_table(&self.merged_rows.schema, conflict.rows[0].table)?;
        let key = table.foreign_keys.iter().find(|key| {
            key.parent_table == parent.table
                && table.get_column_names(&key.columns) == conflict.columns
        });
        Ok(key.filter(|_| removals.iter().any(is_delete)).map(|key| (table, key)))
    }

    /// Adds the writes of `references` to `resolution`.
    pub fn write_nulls(
        &self,
        resolution: &mut Resolution,
        references: &NullReferences,
    ) -> Result<()> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        for (child, values) in &references.children {
            let row = self.merged_rows.get_row(history.get_nodes(), child.table, &child.key)?;
            let Some(mut row) = row else { continue };
            let table = get_table(&self.merged_rows.schema, child.table)?;
            let indexes = Vec::from_iter(table.get_column_indexes(&references.columns));
            let mut values = values.iter().flatten().cloned();
            indexes.iter().for_each(|&index| row[index] = values.next().unwrap_or(Value::Null));
            let writes = &mut resolution.writes;
            writes.set_row(history, merged, self.version, child, Some(&row), Some(&indexes))?;
        }
        Ok(())
    }
}

/// Returns whether a row of `table` can outlive the parent that `key` refers to.
pub(super) fn sets_null_on_delete(table: &TableSchema, key: &ForeignKey) -> bool {
    let is_nullable =
        |index: usize| table.columns[index].is_nullable && !table.is_key_column(index);
    key.on_delete == ForeignKeyAction::SetNull
        && table.get_column_indexes(&key.columns).all(is_nullable)
}
