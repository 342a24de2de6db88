//! Divides a transaction's edits before each statement whose `ON DELETE` action reaches an uncommitted row.
//!
//! The net change has no write with the earlier state of that row, so the row could not return if the delete lost
//! a conflict. The edits before such a statement therefore become a stashed commit.

use std::collections::BTreeSet;

use anabranch_table::{ColumnId, Row, RowChange, RowId, Snapshot};
use anabranch_tree::NodeStore;

use crate::{LinkedCells, OperationLog, RowSource, SqlError, Transaction};

/// No edits are divided beyond this number of stashed commits, because each names all earlier ones as parents.
const MAX_STASHED_COUNT: usize = 64;

/// The states of one transaction that become stashed commits.
#[derive(Clone, Default)]
pub struct DividedEdits {
    /// Oldest first.
    pub finished: Vec<FinishedPart>,
    /// The operations since the last of `finished`, or since the start of the transaction.
    pub current: OperationLog,
}

/// The edits before a statement that divides them.
#[derive(Clone)]
pub struct FinishedPart {
    /// The rows before the dividing statement.
    pub rows: Snapshot,
    /// The operations since the end of the previous part.
    pub operations: OperationLog,
    /// The rows after the dividing statement.
    pub rows_after_delete: Snapshot,
}

/// What precedes a transaction.
pub struct EditStart<'a> {
    /// The rows without any uncommitted change.
    pub committed: &'a Snapshot,
    /// The operations of the earlier transactions whose edits one commit will share with this one.
    pub operations: &'a OperationLog,
    /// The number of stashed commits that precede those edits.
    pub stashed_count: usize,
}

impl DividedEdits {
    /// Must precede each statement that writes.
    pub fn begin_statement(&mut self, transaction: &mut Transaction) {
        transaction.last_operations = None;
        if self.finished.is_empty() {
            self.current = transaction.reads.operations.clone();
        }
    }

    /// Must follow each statement that writes, with the rows `before` it.
    pub fn finish_statement(
        &mut self,
        nodes: &NodeStore,
        start: &EditStart,
        before: &Snapshot,
        transaction: &mut Transaction,
    ) -> Result<(), SqlError> {
        let Some(operations) = transaction.last_operations.take() else { return Ok(()) };
        if start.stashed_count + self.finished.len() < MAX_STASHED_COUNT
            && self.has_action_on_uncommitted_row(nodes, start, before, &operations)?
        {
            self.finished.push(FinishedPart {
                rows: before.clone(),
                operations: std::mem::replace(&mut self.current, operations),
                rows_after_delete: transaction.snapshot.clone(),
            });
        } else if let Some(last) = self.finished.last() {
            let snapshots = [&last.rows, before, &transaction.snapshot];
            transaction.has_stored_chunks |=
                self.current.append_log(nodes, &operations, snapshots)?;
        }
        Ok(())
    }

    /// Removes from the rows of the parts each update of a cell that has the same value in `start` and `end`,
    /// the rows before and after the transaction. Such a write would compete with concurrent ones.
    pub fn omit_undone_updates(
        &mut self,
        nodes: &NodeStore,
        start: &Snapshot,
        end: &Snapshot,
    ) -> Result<(), SqlError> {
        let undone = self.list_undone_cells(nodes, start, end)?;
        if undone.is_empty() {
            return Ok(());
        }
        for part in &mut self.finished {
            let mut changes = Vec::new();
            for table in start.list_changed_tables(nodes, &part.rows)? {
                let mut table_changes = Vec::new();
                for change in part.rows.diff_table(nodes, table, start) {
                    let RowChange { key, before, after } = change?;
                    let (Some(edited), Some(original)) = (before, after) else { continue };
                    let (row, mut restored) = (RowId { table: table.id, key }, edited.clone());
                    for (index, column) in table.columns.iter().enumerate() {
                        if undone.contains(&(row.clone(), column.id)) {
                            restored[index] = original[index].clone();
                        }
                    }
                    if restored != edited {
                        let (before, after) = (Some(edited), Some(restored));
                        table_changes.push(RowChange { key: row.key, before, after });
                    }
                }
                changes.push((table.id, table_changes));
            }
            part.rows.apply_changes(nodes, &changes)?;
        }
        Ok(())
    }

    /// Returns the cells that a part changes and that have the same value in `start` and `end`. The writes of
    /// a foreign key action and of its cause are listed all or none.
    fn list_undone_cells(
        &self,
        nodes: &NodeStore,
        start: &Snapshot,
        end: &Snapshot,
    ) -> Result<BTreeSet<(RowId, ColumnId)>, SqlError> {
        let mut undone = BTreeSet::new();
        for part in &self.finished {
            for table in start.list_changed_tables(nodes, &part.rows)? {
                for change in start.diff_table(nodes, table, &part.rows) {
                    let RowChange { key, before, after } = change?;
                    let (Some(original), Some(edited)) = (before, after) else { continue };
                    let row = RowId { table: table.id, key };
                    let Some(last) = self.find_surviving_row(nodes, &row, end)? else { continue };
                    for (index, column) in table.columns.iter().enumerate() {
                        if original[index] != edited[index] && original[index] == last[index] {
                            undone.insert((row.clone(), column.id));
                        }
                    }
                }
            }
        }
        let (mut linked, mut splits_operation) = (Vec::new(), false);
        for link in self.finished.iter().flat_map(|part| part.operations.list_links(nodes)) {
            let [cause, action] = link?.map(|LinkedCells { row, columns, .. }| {
                let cells = columns.into_iter().map(|column| (row.clone(), column));
                Vec::from_iter(cells.filter(|cell| undone.contains(cell)))
            });
            splits_operation |= cause.is_empty() != action.is_empty();
            linked.extend(cause.into_iter().chain(action));
        }
        for cell in linked.iter().filter(|_| splits_operation) {
            undone.remove(cell);
        }
        Ok(undone)
    }

    /// Returns the values of `row` in `end`, unless a part has deleted it or changed its key.
    fn find_surviving_row(
        &self,
        nodes: &NodeStore,
        row: &RowId,
        end: &Snapshot,
    ) -> Result<Option<Row>, SqlError> {
        let parts = self.finished.iter().map(|part| (&part.operations, &part.rows));
        for (operations, rows) in parts.chain([(&self.current, end)]) {
            if operations.find_source(nodes, row)? != RowSource::Key(row.key.clone())
                || !rows.get_rows_tree(row.table).contains_key(nodes, &row.key)?
            {
                return Ok(None);
            }
        }
        Ok(end.get_row(nodes, row.table, &row.key)?)
    }

    /// Returns whether `operations`, which start at the rows `before`, delete a committed row of `start`, and
    /// whether one of their actions reaches a synced row that is not committed.
    fn has_action_on_uncommitted_row(
        &self,
        nodes: &NodeStore,
        start: &EditStart,
        before: &Snapshot,
        operations: &OperationLog,
    ) -> Result<bool, SqlError> {
        let mut links = operations.list_links(nodes).peekable();
        if links.peek().is_none() {
            return Ok(false);
        }
        // Only a table with a change can have an uncommitted row, so most large deletes need no lookup.
        let changed_tables = start.committed.list_changed_tables(nodes, before)?;
        if changed_tables.is_empty() {
            return Ok(false);
        }
        let is_committed = |row: &RowId| -> Result<bool, SqlError> {
            if changed_tables.iter().all(|table| table.id != row.table) {
                return Ok(true);
            }
            let (finished, mut row) =
                (self.finished.iter().rev().map(|it| &it.operations), row.clone());
            for log in [&self.current].into_iter().chain(finished).chain([start.operations]) {
                match log.find_source(nodes, &row)? {
                    RowSource::Key(key) => row.key = key,
                    RowSource::Inserted | RowSource::Unknown => return Ok(false),
                }
            }
            Ok(start.committed.get_rows_tree(row.table).contains_key(nodes, &row.key)?)
        };
        let (mut has_committed_cause, mut has_uncommitted_child) = (false, false);
        for link in links {
            let [cause, action] = link?;
            if action.is_action && cause.columns.is_empty() {
                has_committed_cause = has_committed_cause || is_committed(&cause.row)?;
                has_uncommitted_child = has_uncommitted_child || !is_committed(&action.row)?;
                if has_committed_cause && has_uncommitted_child {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
