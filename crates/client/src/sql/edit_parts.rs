//! Stores the [`DividedEdits`] of a transaction in a workspace.

use anabranch_sql::{DividedEdits, EditStart, ReadLog, Transaction};
use anabranch_table::Snapshot;

use crate::commit_factory::CommitFactory;
use crate::storage::Workspace;
use crate::uncommitted::{cancel_undone_writes, stash_edits};
use crate::{Error, Result};

/// The states of one transaction that become stashed commits.
#[derive(Clone, Default)]
pub(super) struct EditParts(DividedEdits);

impl EditParts {
    pub fn is_divided(&self) -> bool {
        !self.0.finished.is_empty()
    }

    /// Must precede each statement that writes.
    pub fn begin_statement(&mut self, transaction: &mut Transaction) {
        self.0.begin_statement(transaction);
    }

    /// Must follow each statement that writes, with the rows `before` it. `start` is the transaction's workspace.
    pub fn finish_statement(
        &mut self,
        start: &Workspace,
        before: &Snapshot,
        transaction: &mut Transaction,
    ) -> Result<()> {
        if transaction.last_operations.as_ref().is_none_or(|it| it.is_empty()) && !self.is_divided()
        {
            return Ok(());
        }
        let (nodes, working_set) = (start.stores.get_nodes(), start.get_working_set());
        let start = EditStart {
            committed: &start.get_history().get_head(start.get_head())?,
            operations: &working_set.reads.operations,
            stashed_count: working_set.get_stashed_commits().len(),
        };
        Ok(self.0.finish_statement(nodes, &start, before, transaction)?)
    }

    /// Returns these parts with `rebase` applied to each state. If that fails for a concurrent write, which the
    /// transaction's net change need not meet, the edits stay undivided.
    pub fn rebase_rows(&self, rebase: impl Fn(&Snapshot) -> Result<Snapshot>) -> Result<Self> {
        let mut rebased = self.clone();
        for part in &mut rebased.0.finished {
            for rows in [&mut part.rows, &mut part.rows_after_delete] {
                *rows = match rebase(rows) {
                    Err(Error::Serialization(_)) => return Ok(Self::default()),
                    result => result?,
                };
            }
        }
        Ok(rebased)
    }

    /// Gives `workspace`, from which `transaction` has started, the transaction's rows.
    pub fn apply_edits(
        &self,
        factory: &CommitFactory,
        workspace: &mut Workspace,
        transaction: &Transaction,
    ) -> Result<()> {
        let mut previous = workspace.get_snapshot()?;
        if self.0.finished.is_empty() {
            workspace.set_snapshot(&transaction.snapshot, &transaction.reads)?;
            return cancel_undone_writes(factory, workspace, &previous);
        }
        let mut reads: ReadLog = transaction.reads.clone();
        for part in &self.0.finished {
            reads.operations = part.operations.clone();
            workspace.set_snapshot(&part.rows, &reads)?;
            cancel_undone_writes(factory, workspace, &previous)?;
            stash_edits(factory, workspace)?;
            // The dividing statement must not retract the inserts of the children that it deletes.
            previous = part.rows_after_delete.clone();
        }
        reads.operations = self.0.current.clone();
        workspace.set_snapshot(&transaction.snapshot, &reads)?;
        cancel_undone_writes(factory, workspace, &previous)
    }
}
