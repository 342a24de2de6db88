//! Divides a transaction's edits before each statement whose `ON DELETE` action reaches an uncommitted row.
//!
//! The net change has no write with the earlier state of that row, so the row could not return if the delete lost
//! a conflict. The edits before such a statement are therefore stashed.

use anabranch_sql::{OperationLog, ReadLog, RowSource, Transaction};
use anabranch_table::{RowId, Snapshot};

use crate::Result;
use crate::commit_factory::CommitFactory;
use crate::storage::Workspace;
use crate::uncommitted::{cancel_undone_writes, stash_edits};

/// No edits are divided beyond this number of stashed commits, because each names all earlier ones as parents.
const MAX_STASHED_COUNT: usize = 64;

/// The states of one transaction that become stashed commits.
#[derive(Clone, Default)]
pub(super) struct EditParts {
    finished: Vec<FinishedPart>,
    /// The operations since the last of `finished`, or since the start of the transaction.
    current: OperationLog,
}

/// The edits before a statement that divides them.
#[derive(Clone)]
struct FinishedPart {
    rows: Snapshot,
    /// The operations since the end of the previous part.
    operations: OperationLog,
    /// The rows after the dividing statement.
    rows_after_delete: Snapshot,
}

impl EditParts {
    /// Must precede each statement that writes.
    pub fn begin_statement(&mut self, transaction: &mut Transaction) {
        transaction.last_operations = None;
        if self.finished.is_empty() {
            self.current = transaction.reads.operations.clone();
        }
    }

    /// Must follow each statement that writes, with the rows `before` it. `start` is the transaction's workspace.
    pub fn finish_statement(
        &mut self,
        start: &Workspace,
        before: &Snapshot,
        transaction: &mut Transaction,
    ) -> Result<()> {
        let Some(operations) = transaction.last_operations.take() else { return Ok(()) };
        let stashed_count = start.get_working_set().get_stashed_commits().len();
        if stashed_count + self.finished.len() < MAX_STASHED_COUNT
            && self.has_action_on_uncommitted_row(start, before, &operations)?
        {
            self.finished.push(FinishedPart {
                rows: before.clone(),
                operations: std::mem::replace(&mut self.current, operations),
                rows_after_delete: transaction.snapshot.clone(),
            });
        } else if let Some(last) = self.finished.last() {
            let snapshots = [&last.rows, before, &transaction.snapshot];
            transaction.has_stored_chunks |=
                self.current.append_log(start.stores.get_nodes(), &operations, snapshots)?;
        }
        Ok(())
    }

    /// Gives `workspace`, from which `transaction` has started, the transaction's rows.
    pub fn apply_edits(
        &self,
        factory: &CommitFactory,
        workspace: &mut Workspace,
        transaction: &Transaction,
    ) -> Result<()> {
        let mut previous = workspace.get_snapshot()?;
        if self.finished.is_empty() {
            workspace.set_snapshot(&transaction.snapshot, &transaction.reads)?;
            return cancel_undone_writes(factory, workspace, &previous);
        }
        let mut reads: ReadLog = transaction.reads.clone();
        for part in &self.finished {
            reads.operations = part.operations.clone();
            workspace.set_snapshot(&part.rows, &reads)?;
            cancel_undone_writes(factory, workspace, &previous)?;
            stash_edits(factory, workspace)?;
            // The dividing statement must not retract the inserts of the children that it deletes.
            previous = part.rows_after_delete.clone();
        }
        reads.operations = self.current.clone();
        workspace.set_snapshot(&transaction.snapshot, &reads)?;
        cancel_undone_writes(factory, workspace, &previous)
    }

    /// Returns whether `operations`, which start at the rows `before`, delete a committed row of `workspace`, and
    /// whether one of their actions reaches a synced row that is not committed.
    fn has_action_on_uncommitted_row(
        &self,
        workspace: &Workspace,
        before: &Snapshot,
        operations: &OperationLog,
    ) -> Result<bool> {
        let nodes = workspace.stores.get_nodes();
        let mut links = operations.list_links(nodes).peekable();
        if links.peek().is_none() {
            return Ok(false);
        }
        let committed = workspace.get_history().get_head(workspace.get_head())?;
        // Only a table with a change can have an uncommitted row, so most large deletes need no lookup.
        let changed_tables = committed.list_changed_tables(nodes, before)?;
        if changed_tables.is_empty() {
            return Ok(false);
        }
        let is_committed = |row: &RowId| -> Result<bool> {
            if changed_tables.iter().all(|table| table.id != row.table) {
                return Ok(true);
            }
            let (finished, mut row) =
                (self.finished.iter().rev().map(|it| &it.operations), row.clone());
            let earlier = &workspace.get_working_set().reads.operations;
            for log in [&self.current].into_iter().chain(finished).chain([earlier]) {
                match log.find_source(nodes, &row)? {
                    RowSource::Key(key) => row.key = key,
                    RowSource::Inserted | RowSource::Unknown => return Ok(false),
                }
            }
            Ok(committed.get_rows_tree(row.table).contains_key(nodes, &row.key)?)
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
