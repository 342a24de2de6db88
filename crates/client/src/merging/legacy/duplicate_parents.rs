//! Keeps the foreign key actions of a resolution away from the children of other rows.
//!
//! In a `unique` conflict several rows have one value, so an action of one reaches the children of all.

use std::collections::BTreeMap;

use anabranch_base::ErrorCode;
use anabranch_history::resolve::ConflictedMerge;
use anabranch_history::{Conflict, ConflictKind, Side};
use anabranch_sql::{ReadColumns, ReadLog, RowOrigin};
use anabranch_table::{ColumnId, ForeignKeyAction, Row, RowId, Snapshot, TableSchema, Value};
use itertools::Itertools;

use crate::{Error, Result};

/// The rows whose primary keys statements have updated, by their former keys.
pub(in crate::merging) type MovedRows = BTreeMap<RowId, RowId>;

/// Returns the rows that have another primary key after the statements with the log `reads`.
pub(in crate::merging) fn index_moved_rows(reads: &ReadLog) -> MovedRows {
    let find_move = |row: RowId| match reads.get_origin(&row)? {
        RowOrigin::Key(key) => Some((RowId { table: row.table, key: key.clone() }, row)),
        RowOrigin::Inserted => None,
    };
    reads.list_tracked_keys().into_iter().filter_map(find_move).collect()
}

/// Fails if the statements that turned `merged` into `edited` took a duplicate value from one row, and
/// its action has changed the child of another. `reads` is their log, and `moved_rows` its key updates.
pub(in crate::merging) fn check_children_of_duplicates(
    merge: &ConflictedMerge,
    conflict: &Conflict,
    [merged, edited]: [&Snapshot; 2],
    reads: &ReadLog,
    moved_rows: &MovedRows,
) -> Result<()> {
    let (ConflictKind::Unique, Some(first)) = (conflict.kind, conflict.rows.first()) else {
        return Ok(());
    };
    let (nodes, table) = (merge.history.get_nodes(), merged.schema.require_table(first.table)?);
    let get_row = |rows: &Snapshot, id: &RowId| rows.get_row(nodes, id.table, &id.key);
    let get_edited_row = |id: &RowId| match moved_rows.get(id) {
        Some(moved) => get_row(edited, moved),
        // Another row has taken the key of a deleted one.
        None if matches!(reads.get_origin(id), Some(RowOrigin::Key(_))) => Ok(None),
        None => get_row(edited, id),
    };
    for (child_table, key) in merged.schema.list_references_to(table.id) {
        let get_value = |row| select_values(table, &key.parent_columns, row);
        let get_reference = |row| select_values(child_table, &key.columns, row);
        let duplicate = get_value(get_row(merged, first)?);
        let Some(values) = duplicate.as_ref().filter(|it| !it.iter().any(Value::is_null)) else {
            continue;
        };
        // Such a child gets another key when it follows its parent, and is not traced.
        let has_key_column = key.columns.iter().any(|id| child_table.primary_key.contains(id));
        let (mut holders, mut is_released) = (Vec::new(), false);
        for id in &conflict.rows {
            if get_value(get_row(merged, id)?) == duplicate {
                let value = get_value(get_edited_row(id)?);
                is_released |= value != duplicate;
                let keeps_children = value == duplicate
                    || (value.is_some()
                        && key.on_update == ForeignKeyAction::Cascade
                        && !has_key_column);
                holders.extend(keeps_children.then_some((id, value)));
            }
        }
        if !is_released {
            continue;
        }
        for child_key in merged.find_keys(nodes, child_table, &key.columns, values, usize::MAX)? {
            let child = RowId { table: child_table.id, key: child_key };
            let current = moved_rows.get(&child).filter(|_| !has_key_column).unwrap_or(&child);
            let read = reads.get_read_columns(current);
            let reference = get_reference(get_row(edited, current)?);
            let has_action = |action| [key.on_delete, key.on_update].contains(&action);
            let may_be_action = match &reference {
                None if read.has_former_key() => {
                    // A child that moved and was then deleted has the mark under its last key.
                    let last = reads.get_read_columns(moved_rows.get(&child).unwrap_or(&child));
                    (has_key_column && key.on_update == ForeignKeyAction::Cascade)
                        || (key.on_delete == ForeignKeyAction::Cascade
                            && last.assignment.contains(&ReadColumns::CASCADED_CHILD))
                }
                None => {
                    key.on_delete == ForeignKeyAction::Cascade
                        && read.assignment.contains(&ReadColumns::CASCADED_CHILD)
                }
                Some(cells) => {
                    holders.iter().any(|(_, value)| *value == reference)
                        || (has_action(ForeignKeyAction::SetNull)
                            && cells.iter().all(Value::is_null))
                        || (has_action(ForeignKeyAction::SetDefault) && read.filter.is_empty())
                }
            };
            if !may_be_action || reference == duplicate {
                continue;
            }
            for (side, (holder, value)) in
                [Side::Ours, Side::Theirs].into_iter().cartesian_product(&holders)
            {
                let find_row =
                    |id| merge.find_side_row(side, conflict.version, id).map(Option::flatten);
                if *value != reference
                    && get_value(find_row(holder)?) == duplicate
                    && get_reference(find_row(&child)?) == duplicate
                {
                    let message = format!(
                        "the statements cascade to row {} of {}, whose parent is the other row {}: {}",
                        child_table.format_key(&child.key),
                        child_table.name,
                        table.format_key(&holder.key),
                        conflict.message
                    );
                    let hint = "UPDATE the duplicate value first, then set that reference back with an UPDATE, \
                        and DELETE only after that; or choose a side";
                    return Err(Error::refuse_with_hint(ErrorCode::Usage, message, hint));
                }
            }
        }
    }
    Ok(())
}

fn select_values(
    table: &TableSchema,
    columns: &[ColumnId],
    row: Option<Row>,
) -> Option<Vec<Value>> {
    row.map(|row| table.get_column_indexes(columns).map(|index| row[index].clone()).collect())
}
