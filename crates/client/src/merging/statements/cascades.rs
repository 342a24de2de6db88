//! Keeps the foreign key actions of a resolution away from the children of other rows.
//!
//! A reference in the merged rows can mean another row than the one that it leads to. Several rows can
//! have its value, and the sides can have different rows under its key.

use std::collections::BTreeSet;

use anabranch_base::ErrorCode;
use anabranch_history::{Conflict, ConflictKind, Side};
use anabranch_table::{ColumnId, Row, RowId, TableSchema, Value};

use super::decisions::StatementRuns;
use crate::{Error, Result};

impl StatementRuns<'_> {
    /// Fails if an action has changed a child that may mean another row than the action's parent.
    pub fn check_actions(&self, conflicts: &[Conflict]) -> Result<()> {
        let reused_keys = conflicts.iter().filter(|it| it.kind == ConflictKind::ReusedKey);
        let redirected_children = BTreeSet::from_iter(reused_keys.map(|it| &it.rows[0]));
        for (parent, child) in &self.actions {
            if self.changes_child_of_other_row(
                parent,
                child,
                redirected_children.contains(child),
            )? {
                let table = self.start.schema.require_table(child.table)?;
                let message = format!(
                    "the statements cascade to row {} of {}, whose parent may be another row",
                    table.format_key(&child.key),
                    table.name,
                );
                let hint = "UPDATE the parent first, then set that reference back with an UPDATE, \
                    and DELETE only after that; or resolve the conflicts first";
                return Err(Error::refuse_with_hint(ErrorCode::Usage, message, hint));
            }
        }
        Ok(())
    }

    /// Returns whether the statements have changed a reference of `child` that may not mean the row which
    /// they saw as `parent`. `is_redirected` tells whether a conflict says so.
    fn changes_child_of_other_row(
        &self,
        parent: &RowId,
        child: &RowId,
        is_redirected: bool,
    ) -> Result<bool> {
        let (nodes, schema) = (self.merge.history.get_nodes(), &self.start.schema);
        let (parents, children) =
            (schema.require_table(parent.table)?, schema.require_table(child.table)?);
        let find_result = |row: &RowId| {
            let key = &self.moved_rows.get(row).unwrap_or(row).key;
            self.result.snapshot.get_row(nodes, row.table, key)
        };
        let find_side_row =
            |side, row| self.merge.find_side_row(side, schema.version, row).map(Option::flatten);
        let shown_parent = self.start.get_row(nodes, parent.table, &parent.key)?;
        for key in children.foreign_keys.iter().filter(|key| key.parent_table == parent.table) {
            let get_value = |row| select_values(parents, &key.parent_columns, row);
            let get_reference = |row| select_values(children, &key.columns, row);
            let value = get_value(shown_parent.clone());
            if get_reference(self.start.get_row(nodes, child.table, &child.key)?) != value
                || get_reference(find_result(child)?) == value
            {
                continue;
            }
            for side in [Side::Ours, Side::Theirs] {
                if get_reference(find_side_row(side, child)?) != value {
                    continue;
                }
                // A delete of the key removes the rows of both sides, and so all of their children.
                let side_parent = find_side_row(side, parent)?;
                let may_follow_other_row = side_parent != shown_parent
                    && find_result(parent)?.is_some()
                    && get_reference(find_side_row(side.to_opposite(), child)?) != value;
                if is_redirected || may_follow_other_row || get_value(side_parent) != value {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

pub(super) fn select_values(
    table: &TableSchema,
    columns: &[ColumnId],
    row: Option<Row>,
) -> Option<Vec<Value>> {
    row.map(|row| table.get_column_indexes(columns).map(|index| row[index].clone()).collect())
}
