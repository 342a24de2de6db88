//! Keeps the foreign key actions of a resolution away from the children of other rows.
//!
//! In a `unique` conflict several rows have one value, so an action of one reaches the children of all. The
//! same holds for a key under which the sides have different rows.

use std::collections::BTreeMap;

use anabranch_base::ErrorCode;
use anabranch_history::{Conflict, ConflictKind, Side};
use anabranch_table::{ColumnId, Row, RowId, TableSchema, Value};

use super::decisions::StatementRuns;
use crate::merging::choice::is_cell_conflict;
use crate::{Error, Result};

impl StatementRuns<'_> {
    /// Fails if an action of a row with a duplicate value has changed a child that means another row.
    pub fn check_children_of_duplicates(&self, conflicts: &[Conflict]) -> Result<()> {
        let duplicates =
            conflicts.iter().filter(|it| it.kind == ConflictKind::Unique || is_key_conflict(it));
        let duplicates = duplicates.flat_map(|it| it.rows.iter().map(move |row| (row, it)));
        let duplicates = BTreeMap::from_iter(duplicates);
        for (parent, child) in &self.actions {
            if let Some(conflict) = duplicates.get(parent)
                && self.changes_child_of_other_row(conflict, parent, child)?
            {
                let table = self.start.schema.require_table(child.table)?;
                let message = format!(
                    "the statements cascade to row {} of {}, whose parent is the other row: {}",
                    table.format_key(&child.key),
                    table.name,
                    conflict.message
                );
                let hint = "UPDATE the parent first, then set that reference back with an \
                    UPDATE, and DELETE only after that; or choose a side";
                return Err(Error::refuse_with_hint(ErrorCode::Usage, message, hint));
            }
        }
        Ok(())
    }

    /// Returns whether the statements have changed a reference of `child` that means another row than the
    /// one that they saw as `parent`.
    fn changes_child_of_other_row(
        &self,
        conflict: &Conflict,
        parent: &RowId,
        child: &RowId,
    ) -> Result<bool> {
        let (nodes, schema) = (self.merge.history.get_nodes(), &self.start.schema);
        let (parents, children) =
            (schema.require_table(parent.table)?, schema.require_table(child.table)?);
        let moved_child = self.moved_rows.get(child).unwrap_or(child);
        for key in children.foreign_keys.iter().filter(|key| key.parent_table == parent.table) {
            let get_value = |row| select_values(parents, &key.parent_columns, row);
            let get_reference = |row| select_values(children, &key.columns, row);
            let duplicate = get_value(self.start.get_row(nodes, parent.table, &parent.key)?);
            let result = self.result.snapshot.get_row(nodes, child.table, &moved_child.key)?;
            let reference = get_reference(result);
            if get_reference(self.start.get_row(nodes, child.table, &child.key)?) != duplicate
                || reference == duplicate
            {
                continue;
            }
            let find_row = |side, row| {
                self.merge.find_side_row(side, conflict.version, row).map(Option::flatten)
            };
            for side in [Side::Ours, Side::Theirs] {
                let is_other_row = match conflict.kind {
                    ConflictKind::Unique => get_value(find_row(side, parent)?) != duplicate,
                    // A delete of the key removes both rows, and so the children of both.
                    _ => {
                        side == self.merge.incoming_side
                            && self
                                .result
                                .snapshot
                                .get_row(
                                    nodes,
                                    parent.table,
                                    &self.moved_rows.get(parent).unwrap_or(parent).key,
                                )?
                                .is_some()
                            && get_reference(find_row(side.to_opposite(), child)?) != duplicate
                            && find_row(side, parent)?.is_some()
                    }
                };
                if is_other_row && get_reference(find_row(side, child)?) == duplicate {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

fn is_key_conflict(conflict: &Conflict) -> bool {
    matches!(conflict.kind, ConflictKind::Cell | ConflictKind::Existence)
        && !is_cell_conflict(conflict)
}

fn select_values(
    table: &TableSchema,
    columns: &[ColumnId],
    row: Option<Row>,
) -> Option<Vec<Value>> {
    row.map(|row| table.get_column_indexes(columns).map(|index| row[index].clone()).collect())
}
