//! Finds the commits that mean no more than the rows that they change.

use std::collections::HashSet;

use anabranch_history::{
    Branch, Changeset, Commit, CommitKind, History, RowDelta, TableWrites, WriteTarget,
};
use anabranch_table::{ColumnId, MergeRule, Row, RowId, SchemaVersion, Snapshot, TableSchema};

use super::count_inherited_commits;
use crate::Result;

/// Updated cells, and with `None` the inserted and deleted rows.
type WrittenParts = HashSet<(RowId, Option<ColumnId>)>;

/// Returns whether `commits`, merged into `head`, mean no more than the rows that they change.
pub(crate) fn are_plain_edits(
    history: &History,
    head: &Branch,
    commits: &[Commit],
) -> Result<bool> {
    Ok(count_stashed_commits(history, head, commits)? == 0)
}

/// Returns the length of the shortest prefix of `commits` after which all are plain edits.
pub(crate) fn count_stashed_commits(
    history: &History,
    head: &Branch,
    commits: &[Commit],
) -> Result<usize> {
    let rows = history.get_head(head)?;
    let (mut count, mut written) = (0, WrittenParts::new());
    for (index, commit) in commits.iter().enumerate() {
        let is_plain = commit.kind == CommitKind::Stashed
            && commit.amendments.is_empty()
            && commit.accepted_consequences.is_empty()
            && !has_migrated_write(history, head, commit)?
            && !has_absorbed_write(history, &rows, commit, &written)?;
        for (row, write) in commit.changesets.iter().flat_map(Changeset::list_row_writes) {
            written
                .extend(write.delta.list_amendable_parts().into_iter().map(|it| (row.clone(), it)));
        }
        if !is_plain {
            count = index + 1;
        } else if index > count && has_action_on_inserted_row(history, (head, &rows), commit)? {
            count = index;
        }
    }
    // A net change would lack the delete of an inherited insert, which another copy of the clone may commit.
    Ok(count.max(count_inherited_commits(commits)))
}

/// Returns whether `commit` deletes one of `rows` with an action on a row that they lack. A net change would
/// not have the state to which that row returns if the delete loses a conflict.
fn has_action_on_inserted_row(
    history: &History,
    (head, rows): (&Branch, &Snapshot),
    commit: &Commit,
) -> Result<bool> {
    let (nodes, [changeset]) = (history.get_nodes(), &commit.changesets[..]) else {
        return Ok(false);
    };
    for operation in history.list_operations(head, commit)? {
        let (mut has_delete, mut has_inserted_row, mut has_key_change) = (false, false, false);
        for WriteTarget { row: RowId { table, key }, .. } in &operation.targets {
            let writes = changeset.tables.iter().find(|(id, _)| id == table);
            let Some(((_, writes), schema)) = writes.zip(rows.schema.get_table(*table)) else {
                continue;
            };
            let is_committed = rows.get_rows_tree(*table).contains_key(nodes, key)?;
            match writes.find_delta(nodes, schema, key)? {
                Some(RowDelta::Insert(_)) => has_key_change = true,
                Some(RowDelta::Delete(_)) if is_committed => has_delete = true,
                _ => has_inserted_row |= !is_committed,
            }
        }
        if has_delete && has_inserted_row && !has_key_change {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether a later migration of `head` reads or changes a table that `commit` writes.
fn has_migrated_write(history: &History, head: &Branch, commit: &Commit) -> Result<bool> {
    for changeset in commit.list_affected_changesets() {
        for version in changeset.version.0 + 1..=head.get_version().0 {
            let plan = history.get_plan(head, SchemaVersion(version))?;
            if !changeset.tables.iter().all(|(table, _)| plan.preserves_rows(*table)) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Returns whether another commit in `rows` can hide a write of `commit`, as an equal write or a greater
/// `MAX` value does. That write then changes no row, but must outlast a revert of the other commit.
fn has_absorbed_write(
    history: &History,
    rows: &Snapshot,
    commit: &Commit,
    written: &WrittenParts,
) -> Result<bool> {
    for (id, writes) in commit.changesets.iter().flat_map(|changeset| &changeset.tables) {
        let Some(table) = rows.schema.get_table(*id) else { continue };
        if let TableWrites::Bulk(write) = writes
            && let before = write.before.clone().into()
            && rows.get_rows_tree(*id).has_equal_entries(history.get_nodes(), &before)?
        {
            continue;
        }
        for delta in writes.list_deltas(history.get_nodes(), table) {
            let (key, delta) = delta?;
            let is_written =
                |part| written.contains(&(RowId { table: *id, key: key.clone() }, part));
            let current = rows.get_row(history.get_nodes(), *id, &key)?;
            let absorbed = list_absorbed_parts(table, current.as_ref(), &delta);
            if absorbed.into_iter().any(|part| !is_written(part) && !is_written(None)) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Returns the parts of `delta` that the `current` row can hide.
fn list_absorbed_parts(
    table: &TableSchema,
    current: Option<&Row>,
    delta: &RowDelta,
) -> Vec<Option<ColumnId>> {
    match (delta, current) {
        (RowDelta::Delete(_), None) | (RowDelta::Insert(_), Some(_)) => vec![None],
        (RowDelta::Update(cells), Some(current)) => {
            let absorbed = cells.iter().filter(|cell| {
                table.get_column_index(cell.column).is_some_and(|index| {
                    match table.columns[index].merge_rule {
                        None => current[index] == cell.after,
                        Some(MergeRule::Sum) => false,
                        Some(_) => current[index] != cell.before,
                    }
                })
            });
            absorbed.map(|cell| Some(cell.column)).collect()
        }
        _ => Vec::new(),
    }
}
