//! Keeps an uncommitted delete apart from a later insert of its key that changes a `MERGE SUM` cell.
//!
//! Their net change would be an increment by the difference, which still counts after the
//! increments of the deleted row are retracted.

use anabranch_history::{Commit, CommitKind, History, RowDelta};
use anabranch_table::{Column, Key, MergeRule, Row, Snapshot, TableId, TableSchema, diff_rows};
use itertools::izip;

use crate::storage::Workspace;
use crate::{Repository, Result};

/// Makes the edits of `workspace` a carried commit if `edited` resets a counter that they deleted.
pub(crate) fn carry_deletes(
    repository: &Repository,
    workspace: &mut Workspace,
    edited: &Snapshot,
) -> Result<()> {
    if !has_reset_in_edit(workspace, edited)? {
        return Ok(());
    }
    let content = repository.describe_commit(workspace.get_head(), CommitKind::Carried, "");
    let Some(commit) = workspace.record_commit(content)? else { return Ok(()) };
    let (history, rows) = (workspace.get_history(), workspace.get_snapshot()?);
    let branch = history.append_commit(workspace.get_clean_branch(), commit.clone(), &rows)?;
    workspace.carry(commit, branch);
    workspace.set_synced_rows(&rows)
}

fn has_reset_in_edit(workspace: &Workspace, edited: &Snapshot) -> Result<bool> {
    let (history, ids) = (workspace.get_history(), workspace.get_working_set().tables.keys());
    for table in ids.filter_map(|&id| find_counter_table(edited, id)) {
        let clean = history.get_head(workspace.get_clean_branch())?;
        let before = workspace.get_snapshot()?.get_rows_tree(table.id);
        for change in
            diff_rows(history.get_nodes(), table, &before, &edited.get_rows_tree(table.id))
        {
            let change = change?;
            if let (None, Some(row)) = (&change.before, &change.after)
                && has_different_counter(history, &clean, table, &change.key, row)?
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Returns whether `commit`, which writes only at the version of `rows`, inserts one of `rows` again
/// with a different counter.
pub(crate) fn has_reset_in_commit(
    history: &History,
    rows: &Snapshot,
    commit: &Commit,
) -> Result<bool> {
    for (id, writes) in commit.changesets.iter().flat_map(|changeset| &changeset.tables) {
        let Some(table) = find_counter_table(rows, *id) else { continue };
        for delta in writes.list_deltas(history.get_nodes(), table) {
            if let (key, RowDelta::Insert(row)) = delta?
                && has_different_counter(
                    history,
                    rows,
                    table,
                    &key,
                    &table.decode_row(&key, &row)?,
                )?
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn has_different_counter(
    history: &History,
    rows: &Snapshot,
    table: &TableSchema,
    key: &Key,
    inserted: &Row,
) -> Result<bool> {
    let Some(row) = rows.get_row(history.get_nodes(), table.id, key)? else { return Ok(false) };
    Ok(izip!(&table.columns, &row, inserted)
        .any(|(column, old, new)| is_counter(column) && old != new))
}

fn find_counter_table(rows: &Snapshot, id: TableId) -> Option<&TableSchema> {
    let table: &TableSchema = rows.schema.get_table(id)?;
    table.columns.iter().any(is_counter).then_some(table)
}

fn is_counter(column: &Column) -> bool {
    column.merge_rule == Some(MergeRule::Sum)
}
