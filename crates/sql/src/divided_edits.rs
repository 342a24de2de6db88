//! Divides a transaction's edits before each statement whose `ON DELETE` action reaches an uncommitted row.
//!
//! The net change has no write with the earlier state of that row, so the row could not return if the delete lost
//! a conflict. The edits before such a statement therefore become a stashed commit.

use anabranch_table::{RowId, Snapshot};
use anabranch_tree::NodeStore;

use crate::{OperationLog, RowSource, SqlError, Transaction};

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
