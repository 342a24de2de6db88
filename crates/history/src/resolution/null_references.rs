//! Applies `ON DELETE SET NULL` to children that the delete of their parent did not see, where the
//! alternative is to lose the whole child or to undo a delete that conflicts with nothing.

use anabranch_table::{ColumnId, ForeignKey, ForeignKeyAction, RowId, TableSchema, Value};

use super::choice::Choice;
use super::sides::{Cells, SideWrite};
use super::{ConflictedMerge, Resolution, Side};
use crate::history::get_table;
use crate::{Conflict, Result, RowDelta};

/// The children of a deleted parent whose references become NULL.
pub(super) struct NullReferences {
    pub parent: RowId,
    columns: Vec<ColumnId>,
    children: Vec<RowId>,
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
        let columns = self.find_nullable_reference(conflict, parent, removals)?;
        let Some(columns) = columns.filter(|_| self.winner == Side::Ours) else { return Ok(None) };
        let is_child_insert =
            |it: &mut SideWrite| !it.is_update() && conflict.rows.contains(&it.row);
        let children: Vec<_> = losing.extract_if(.., is_child_insert).map(|it| it.row).collect();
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
        let Some(columns) = self.find_nullable_reference(conflict, parent, removals)? else {
            return Ok(None);
        };
        let children = conflict.rows[..conflict.rows.len() - 1].to_vec();
        for row in &children {
            let cells = Cells { row: row.clone(), columns: Some(columns.clone()) };
            let losing =
                self.sides.list_all_writes(self.winner.to_opposite(), self.version, &cells)?;
            let is_undone_delete = |it: &SideWrite| {
                matches!(it.delta, RowDelta::Delete(_))
                    && it.is_own_and_retracted()
                    && it.amended.is_none()
            };
            if !losing.iter().any(is_undone_delete)
                || !self.sides.list_writes(self.winner, self.version, &cells)?.is_empty()
            {
                return Ok(None);
            }
        }
        Ok(Some(NullReferences { parent: parent.clone(), columns, children }))
    }

    /// Returns the referring columns of `conflict`, if `removals` delete `parent` and that sets them to NULL.
    fn find_nullable_reference(
        &self,
        conflict: &Conflict,
        parent: &RowId,
        removals: &[SideWrite],
    ) -> Result<Option<Vec<ColumnId>>> {
        let is_delete = |it: &SideWrite| {
            it.is_removal() && matches!(it.delta, RowDelta::Delete(_)) && !it.kind.is_key_update()
        };
        let table = get_table(&self.merged_rows.schema, conflict.rows[0].table)?;
        let key = table.foreign_keys.iter().find(|key| {
            key.parent_table == parent.table
                && table.get_column_names(&key.columns) == conflict.columns
                && sets_null_on_delete(table, key)
        });
        Ok(key.filter(|_| removals.iter().any(is_delete)).map(|key| key.columns.clone()))
    }

    /// Adds the writes of `references` to `resolution`.
    pub fn write_nulls(
        &self,
        resolution: &mut Resolution,
        references: &NullReferences,
    ) -> Result<()> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        for child in &references.children {
            let row = self.merged_rows.get_row(history.get_nodes(), child.table, &child.key)?;
            let Some(mut row) = row else { continue };
            let table = get_table(&self.merged_rows.schema, child.table)?;
            let indexes = Vec::from_iter(table.get_column_indexes(&references.columns));
            indexes.iter().for_each(|&index| row[index] = Value::Null);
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
