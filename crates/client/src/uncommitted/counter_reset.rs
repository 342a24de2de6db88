//! Keeps an uncommitted delete apart from a later insert of its key that changes a `MERGE SUM` cell.
//!
//! Their net change would be an increment by the difference, which still counts after the
//! increments of the deleted row are retracted.

use std::collections::BTreeSet;
use std::ops::Range;

use anabranch_history::{BULK_ROW_COUNT, Commit, History, RowDelta};
use anabranch_sql::{ReadColumns, ReadLog};
use anabranch_table::{
    Column, Key, MergeRule, Row, RowChange, RowId, Snapshot, TableId, TableSchema,
};
use itertools::{Itertools, izip};

use super::stash_edits;
use crate::Result;
use crate::commit_factory::CommitFactory;
use crate::sql::find_first_violation;
use crate::storage::Workspace;

/// The rows that one transaction has deleted and inserted again with another counter.
#[derive(Default)]
pub(crate) struct CounterResets {
    /// The tables from which a statement has deleted rows.
    shrunk_tables: BTreeSet<TableId>,
    /// In the order of their inserts.
    rows: Vec<RowId>,
    /// The number of `rows` that the transaction's workspace already has.
    applied_count: usize,
}

impl CounterResets {
    /// Returns the indexes of the rows that are not applied yet.
    pub fn get_range(&self) -> Range<usize> {
        self.applied_count..self.rows.len()
    }

    /// Returns to the state in which [`Self::get_range`] returned `range`.
    pub fn roll_back_to(&mut self, range: &Range<usize>) {
        self.rows.truncate(range.end);
        self.applied_count = range.start;
    }

    pub fn mark_applied(&mut self) {
        self.applied_count = self.rows.len();
    }

    /// Records a statement that changed `before` to `after`, in a transaction that began at `start`.
    pub fn record_statement(
        &mut self,
        start: &Workspace,
        before: &Snapshot,
        after: &Snapshot,
    ) -> Result<()> {
        for id in before.tables.keys().merge(after.tables.keys()).dedup() {
            let [old_count, new_count] = [before, after].map(|it| it.get_rows_tree(*id).len());
            if new_count < old_count {
                self.shrunk_tables.insert(*id);
            } else if new_count > old_count && self.shrunk_tables.contains(id) {
                self.rows.extend(list_reset_rows(start, *id, before, after)?);
            }
        }
        Ok(())
    }

    /// Stashes the edits of `workspace`, which include the transaction's, with the rows still deleted.
    pub fn stash_deletes(&self, factory: &CommitFactory, workspace: &mut Workspace) -> Result<()> {
        if self.get_range().is_empty() {
            return Ok(());
        }
        let (nodes, edited) = (workspace.stores.get_nodes().clone(), workspace.get_snapshot()?);
        let mut deleted = edited.clone();
        let rows = self.rows[self.get_range()].iter().sorted().dedup().collect_vec();
        let tables = rows.chunk_by(|left, right| left.table == right.table);
        for batch in tables.flat_map(|rows| rows.chunks(BULK_ROW_COUNT)) {
            let mut changes = Vec::new();
            for RowId { table, key } in batch {
                if let before @ Some(_) = edited.get_row(&nodes, *table, key)? {
                    changes.push(RowChange { key: key.clone(), before, after: None });
                }
            }
            deleted.apply_changes(&nodes, &[(batch[0].table, changes)])?;
        }
        // The first commit takes the key updates, which the second must not repeat.
        let (all_reads, mut reads) = (&workspace.get_working_set().reads, ReadLog::default());
        for row in rows {
            let mut columns = all_reads.get_read_columns(row);
            columns.assignment.remove(&ReadColumns::FORMER_KEY);
            reads.record_read(row.table, &row.key, &columns);
        }
        workspace.set_synced_rows(&deleted)?;
        stash_edits(factory, workspace)?;
        workspace.set_snapshot(&edited, &reads)?;
        // A pull merges the stashed commits without the edits, so they must leave no child without its parent.
        if find_first_violation(&nodes, &edited, &deleted)?.is_some() {
            stash_edits(factory, workspace)?;
        }
        Ok(())
    }
}

/// Makes the edits of `workspace` a stashed commit if `edited` resets a counter that they deleted.
pub(crate) fn stash_earlier_deletes(
    factory: &CommitFactory,
    workspace: &mut Workspace,
    edited: &Snapshot,
) -> Result<()> {
    let before = workspace.get_snapshot()?;
    for &id in workspace.get_working_set().tables.keys() {
        if !list_reset_rows(workspace, id, &before, edited)?.is_empty() {
            return stash_edits(factory, workspace);
        }
    }
    Ok(())
}

/// Returns the rows that `after` has, `before` lacks, and the clean branch has with another counter.
fn list_reset_rows(
    workspace: &Workspace,
    id: TableId,
    before: &Snapshot,
    after: &Snapshot,
) -> Result<Vec<RowId>> {
    let Some(table) = find_counter_table(after, id) else { return Ok(Vec::new()) };
    let history = workspace.get_history();
    let (clean, mut rows) = (history.get_head(workspace.get_clean_branch())?, Vec::new());
    for change in before.diff_table(history.get_nodes(), table, after) {
        if let RowChange { key, before: None, after: Some(row) } = change?
            && has_different_counter(history, &clean, table, &key, &row)?
        {
            rows.push(RowId { table: id, key });
        }
    }
    Ok(rows)
}

/// Returns whether `commit`, whose tables no migration has changed since, inserts one of `rows` again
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
