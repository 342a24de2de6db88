//! Rule 5 for concurrent updates of one reference that have no cell conflict.
//!
//! Updates of different columns of one foreign key would lead to a parent that no author meant. Under a
//! merge rule, a foreign key action would overwrite an assignment, although it only follows the former parent.

use anabranch_table::{ColumnId, Row, TableSchema};

use super::path::PathWrite;
use crate::stamp::find_heads;

/// Returns whether concurrent updates of the referring `columns` of `table` can differ and still merge.
pub(super) fn can_merge_updates(table: &TableSchema, columns: &[ColumnId]) -> bool {
    let indexes =
        Vec::from_iter(table.get_column_indexes(columns).filter(|&it| !table.is_key_column(it)));
    indexes.len() > 1 || indexes.iter().any(|&index| table.columns[index].merge_rule.is_some())
}

/// Returns whether `updates`, those in effect on a reference of the merged `row` in position order,
/// conflict. `may_have_actions` states whether an update without a recorded operation can be an action.
pub(super) fn has_conflicting_updates(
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
