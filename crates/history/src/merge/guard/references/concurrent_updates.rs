//! Rule 5 for concurrent updates of one reference that have no cell conflict.
//!
//! Updates of different columns of one foreign key would lead to a parent that no author meant. Under a
//! merge rule, a foreign key action would overwrite an assignment, although it only follows the former parent.

use anabranch_table::{ColumnId, Key, Row, TableSchema};
use itertools::Itertools;

use super::ReferenceCheck;
use crate::merge::guard::path::PathWrite;
use crate::stamp::find_heads;
use crate::{Conflict, ConflictKind, Result};

impl ReferenceCheck<'_> {
    pub(super) fn check_concurrent_updates(&mut self) -> Result<()> {
        let Self { check, keys, child, foreign_key, .. } = *self;
        if !can_merge_updates(child, &foreign_key.columns) {
            return Ok(());
        }
        let may_have_actions =
            self.table_changes.is_some_and(|it| it.has_deletes || it.has_key_changes_or_amendments);
        let mut check_child = |key: &Key| {
            let row = check.head.get_row(check.rows.reader.nodes, child.id, key)?;
            let Some(row) = row.filter(|_| self.conflicts.len() < self.max_conflict_count) else {
                return Ok(());
            };
            let cells = self.create_cells(child.id, key, &foreign_key.columns);
            let (mut updates, key_writes): (Vec<_>, Vec<_>) =
                (self.paths.list_writes(&cells)?.into_iter())
                    .filter(|it| it.is_effective(&|_| true))
                    .partition(|it| it.target.column.is_some());
            // Other updates belong to a former row of the key, or to the inputs of a converted key.
            updates.retain(|update| {
                update.target.column.is_some_and(|it| cells.columns.contains(&it))
                    && !key_writes.iter().any(|it| it.stamp.descends_from(&update.stamp))
            });
            updates.sort_by_key(|write| write.stamp.position);
            if !has_conflicting_updates(child, &row, &updates, may_have_actions)
                || !self.has_incoming_change(self.read_incoming().list_writes(&cells)?)
                || self.is_accepted(self.paths, &cells, &updates)?
            {
                return Ok(());
            }
            let columns = child.get_column_names(&cells.columns);
            let reason = format!("has concurrent writes to its reference ({})", columns.join(", "));
            let conflict = check.rows.create_conflict(
                child,
                ConflictKind::ReusedKey,
                vec![cells.row],
                columns,
                &reason,
            );
            let causes = updates.into_iter().rev().map(|write| write.target).unique().collect();
            self.conflicts.insert(key.clone(), Conflict { causes, ..conflict });
            Ok(())
        };
        keys.visit_updated(child, &foreign_key.columns, &mut check_child)?;
        keys.visit_logged(child, &foreign_key.columns, &mut check_child)?;
        keys.visit_migrated(child.id, &mut check_child)
    }
}

/// Returns whether concurrent updates of the referring `columns` of `table` can differ and still merge.
fn can_merge_updates(table: &TableSchema, columns: &[ColumnId]) -> bool {
    let indexes =
        Vec::from_iter(table.get_column_indexes(columns).filter(|&it| !table.is_key_column(it)));
    indexes.len() > 1 || indexes.iter().any(|&index| table.columns[index].merge_rule.is_some())
}

/// Returns whether `updates`, those in effect on a reference of the merged `row` in position order,
/// conflict. `may_have_actions` states whether an update without a recorded operation can be an action.
fn has_conflicting_updates(
    table: &TableSchema,
    row: &Row,
    updates: &[PathWrite],
    may_have_actions: bool,
) -> bool {
    let is_merged_value = |write: &PathWrite| {
        let index = write.target.column.and_then(|column| table.get_column_index(column));
        index.is_some_and(|index| write.value.as_ref() == Some(&row[index]))
    };
    let heads = find_heads(updates.iter(), |write| &write.stamp);
    let is_meant_by = |head: &&PathWrite| {
        let own = updates.iter().filter(|it| it.stamp == head.stamp);
        let is_action = own.clone().any(|it| it.is_linked.unwrap_or(may_have_actions));
        // A migration may have converted the values of an older version.
        let own = own.filter(|it| {
            is_merged_value(it)
                || !updates
                    .iter()
                    .any(|other| other.target.column == it.target.column && is_merged_value(other))
        });
        updates.iter().filter(|it| !head.stamp.includes(&it.stamp)).all(|unseen| {
            own.clone().any(|it| it.target.column == unseen.target.column)
                && (!is_action
                    || unseen.is_linked == Some(true)
                    || own.clone().any(|it| it.value == unseen.value))
        })
    };
    !heads.is_empty() && !heads.iter().any(is_meant_by)
}
