//! Finds the writes that the `ON DELETE` actions of a delete made, so that they are undone with it.
//!
//! A commit does not record which statement wrote a row. Any write of the same commit that such an
//! action would have made is therefore taken as a part of the delete.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{
    ColumnId, ForeignKey, ForeignKeyAction, Row, RowId, SchemaVersion, Snapshot, TableId,
    TableSchema, Value,
};

use super::ConflictedMerge;
use super::sides::{Cells, SideWrite};
use crate::changeset::get_column_index;
use crate::history::get_table;
use crate::merge::visit_entries;
use crate::{AmendmentKind, Changeset, Commit, CommitId, History, Result, RowDelta};

/// Returns the cells that were written because of the deletes which `undone` retracts.
pub(super) fn list_cascaded_cells(
    merge: &ConflictedMerge,
    undone: &[SideWrite],
) -> Result<Vec<(CommitId, SchemaVersion, Cells)>> {
    let ConflictedMerge { history, branch, merged, request, .. } = *merge;
    let (mut deletes, mut first_position) = (BTreeMap::<_, Vec<_>>::new(), u64::MAX);
    for write in undone.iter().filter(|write| write.undo == AmendmentKind::Retract) {
        let RowDelta::Delete(encoded) = &write.delta else { continue };
        let schema = history.get_schema(merged, write.version)?;
        if schema.list_references_to(write.row.table).any(|(_, key)| has_action(key)) {
            let row = get_table(&schema, write.row.table)?.decode_row(&write.row.key, encoded)?;
            deletes
                .entry((write.stamp.id, write.version))
                .or_default()
                .push((write.row.clone(), row));
            first_position = first_position.min(write.stamp.position);
        }
    }
    let ids: BTreeSet<_> = deletes.keys().map(|(id, _)| *id).collect();
    let is_deleting = |commit: &&Commit| ids.contains(&commit.id());
    let mut commits: Vec<_> = request.commits.iter().filter(is_deleting).cloned().collect();
    visit_entries(history.get_nodes(), branch, first_position, |entry| {
        commits.extend(entry.commits.iter().map(|it| &it.commit).filter(is_deleting).cloned());
    })?;
    let mut cascaded = Vec::new();
    for commit in &commits {
        for changeset in &commit.changesets {
            let Some(parents) = deletes.remove(&(commit.id(), changeset.version)) else { continue };
            let rows = history.get_head_at(merged, changeset.version)?;
            let cells = follow_actions(history, &rows, changeset, parents)?;
            cascaded.extend(cells.into_iter().map(|cells| (commit.id(), changeset.version, cells)));
        }
    }
    Ok(cascaded)
}

fn has_action(key: &ForeignKey) -> bool {
    !matches!(key.on_delete, ForeignKeyAction::NoAction | ForeignKeyAction::Restrict)
}

fn select_values(table: &TableSchema, row: &Row, columns: &[ColumnId]) -> Result<Vec<Value>> {
    columns.iter().map(|&column| Ok(row[get_column_index(table, column)?].clone())).collect()
}

/// A parent table, its referenced columns and their values.
type Reference<'a> = (TableId, &'a [ColumnId], Vec<Value>);

/// The written cells of a child, and the child if it was deleted.
type ChildWrite = (Cells, Option<Row>);

/// Returns the writes of `changeset` that removed a reference as its `ON DELETE` action does.
fn index_child_writes<'a>(
    history: &History,
    merged: &'a Snapshot,
    changeset: &Changeset,
) -> Result<BTreeMap<Reference<'a>, Vec<ChildWrite>>> {
    let mut index: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for &(id, ref writes) in &changeset.tables {
        let table = get_table(&merged.schema, id)?;
        for foreign_key in table.foreign_keys.iter().filter(|key| has_action(key)) {
            let ForeignKey { columns, parent_table, parent_columns, on_delete, .. } = foreign_key;
            for item in writes.list_deltas(history.get_nodes(), table) {
                let (key, delta) = item?;
                let (values, columns, deleted) =
                    match (delta, *on_delete == ForeignKeyAction::Cascade) {
                        (RowDelta::Delete(encoded), true) => {
                            let row = table.decode_row(&key, &encoded)?;
                            (select_values(table, &row, columns)?, None, Some(row))
                        }
                        (RowDelta::Update(cells), false) => {
                            let cells = columns
                                .iter()
                                .filter_map(|id| cells.iter().find(|it| it.column == *id));
                            if *on_delete == ForeignKeyAction::SetNull
                                && cells.clone().any(|it| !it.after.is_null())
                            {
                                continue;
                            }
                            (
                                cells.map(|cell| cell.before.clone()).collect(),
                                Some(columns.clone()),
                                None,
                            )
                        }
                        _ => continue,
                    };
                let cells = Cells { row: RowId { table: id, key }, columns };
                index
                    .entry((*parent_table, &parent_columns[..], values))
                    .or_default()
                    .push((cells, deleted));
            }
        }
    }
    Ok(index)
}

/// Returns the writes of `changeset` that follow from its deletes of `parents`. A child returns only
/// once all of its parents have.
fn follow_actions(
    history: &History,
    merged: &Snapshot,
    changeset: &Changeset,
    mut parents: Vec<(RowId, Row)>,
) -> Result<BTreeSet<Cells>> {
    let (schema, mut index) = (&merged.schema, index_child_writes(history, merged, changeset)?);
    let (mut restored, mut cascaded) = (BTreeSet::<Reference>::new(), BTreeSet::new());
    while let Some((parent, row)) = parents.pop() {
        for (_, key) in schema.list_references_to(parent.table) {
            let values =
                select_values(get_table(schema, parent.table)?, &row, &key.parent_columns)?;
            let reference = (parent.table, &key.parent_columns[..], values);
            let children = index.remove(&reference).unwrap_or_default();
            restored.insert(reference);
            for (cells, deleted) in children {
                let (table, mut has_parents) = (get_table(schema, cells.row.table)?, true);
                for (child, key) in deleted
                    .iter()
                    .flat_map(|it| table.foreign_keys.iter().map(move |key| (it, key)))
                {
                    let (parent, values) = (
                        get_table(schema, key.parent_table)?,
                        select_values(table, child, &key.columns)?,
                    );
                    has_parents &= values.iter().any(Value::is_null)
                        || !merged
                            .find_keys(
                                history.get_nodes(),
                                parent,
                                &key.parent_columns,
                                &values,
                                1,
                            )?
                            .is_empty()
                        || restored.contains(&(parent.id, &key.parent_columns[..], values));
                }
                if has_parents && cascaded.insert(cells.clone()) {
                    parents.extend(deleted.map(|child| (cells.row, child)));
                }
            }
        }
    }
    Ok(cascaded)
}
