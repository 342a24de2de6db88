//! Finds the parent of a foreign key conflict that names none.
//!
//! The merged rows cannot tell which row held a referenced UNIQUE value before the branch deleted
//! or changed it. The incoming side still has that row.

use anabranch_table::RowId;
use itertools::Itertools;

use super::ConflictedMerge;
use crate::history::get_table;
use crate::{Conflict, ConflictKind, Result};

/// Returns `conflict` with the parent as its last row, if the incoming side has that parent.
pub(super) fn add_parent_row(merge: &ConflictedMerge, conflict: &Conflict) -> Result<Conflict> {
    let (history, version, mut conflict) = (merge.history, conflict.version, conflict.clone());
    let Some(incoming) = merge.incoming_branch.filter(|branch| {
        conflict.kind == ConflictKind::ForeignKey
            && (branch.get_oldest_held_version()..=branch.get_version()).contains(&version)
    }) else {
        return Ok(conflict);
    };
    let (nodes, child) = (history.get_nodes(), conflict.rows[0].clone());
    let merged_rows = history.get_head_at(merge.merged, version)?;
    let Some(row) = merged_rows.get_row(nodes, child.table, &child.key)? else {
        return Ok(conflict);
    };
    let rows = history.get_head_at(incoming, version)?;
    let table = get_table(&rows.schema, child.table)?;
    for key in &table.foreign_keys {
        if table.get_column_names(&key.columns) != conflict.columns {
            continue;
        }
        let parent_table = get_table(&rows.schema, key.parent_table)?;
        let values = table.get_column_indexes(&key.columns).map(|it| row[it].clone()).collect_vec();
        if !merged_rows.find_keys(nodes, parent_table, &key.parent_columns, &values, 1)?.is_empty()
        {
            continue;
        }
        for key in rows.find_keys(nodes, parent_table, &key.parent_columns, &values, 1)? {
            let parent = RowId { table: parent_table.id, key };
            if !conflict.rows.contains(&parent) {
                conflict.rows.push(parent);
            }
        }
    }
    Ok(conflict)
}
