//! Lets writes go ahead of a claim that waits for an unresponsive remote.
//!
//! Writers follow a running claim, because they must read the rows that it writes. DML that gives the same
//! result before and after the claim need not wait. It runs on trial, and any doubt discards that run.

use std::time::Duration;

use anabranch_history::{Changeset, CommitKind};
use anabranch_sql::{ReadSet, ResultColumn, RowSink, SqlError, Statement, StatementKind};
use anabranch_table::Value;

use super::concurrent_changes::ConcurrentChanges;
use super::transaction::OpenTransaction;
use super::{CommitMode, Connection};
use crate::Result;
use crate::commit::merge_commits;
use crate::commit_factory::CommitFactory;
use crate::storage::{CloneLock, Update, Workspace, acquire_write_lock};

/// A claim that ends within this time of its start is never overtaken, which would cost it a pull.
const MIN_CLAIM_AGE: Duration = Duration::from_millis(250);

/// Fails a trial that has a result, which could not be taken back.
struct RefusingSink;

impl RowSink for RefusingSink {
    fn begin(&mut self, _: &[ResultColumn]) -> Result<(), SqlError> {
        Err(SqlError::Invalid("a statement that overtakes a claim cannot return rows".into()))
    }

    fn push_row(&mut self, _: &[Value]) -> Result<(), SqlError> {
        self.begin(&[])
    }
}

impl Connection {
    /// Begins a transaction for `statements`, and returns the result of `run`, which must run them in it and
    /// leave it open. `run` can be called twice. Only with `needs_reads` does the transaction record its reads.
    pub(super) fn begin_and_run<T>(
        &mut self,
        statements: &[Statement],
        (is_exclusive, needs_reads): (bool, bool),
        sink: &mut dyn RowSink,
        run: impl Fn(&mut Self, OpenTransaction, &mut dyn RowSink) -> Result<T>,
    ) -> Result<Result<T>> {
        if self.get_commit_mode() == CommitMode::Claim {
            let transaction = self.begin_script(is_exclusive)?;
            return Ok(run(self, transaction, sink));
        }
        let is_dml = |statement: &Statement| matches!(statement.kind(), StatementKind::Dml(_));
        let mut transaction =
            if is_exclusive && self.require_writable().is_ok() && statements.iter().all(is_dml) {
                let (update, is_claim_running) = self.lock_beside_claim()?;
                let transaction = self.begin_script(false)?.with_update(update);
                if is_claim_running {
                    let trial = run(self, transaction, &mut RefusingSink);
                    if trial.is_ok() && self.is_independent_of_claim().unwrap_or(false) {
                        return Ok(trial);
                    }
                    self.end_transaction(false)?;
                    self.begin(true)?
                } else {
                    transaction
                }
            } else {
                self.begin_script(is_exclusive)?
            };
        transaction.rows.read_set.take_if(|_| !needs_reads);
        Ok(run(self, transaction, sink))
    }

    /// Takes the clone's lock, and returns whether a claim is running. That has [`MIN_CLAIM_AGE`] then.
    fn lock_beside_claim(&self) -> Result<(Update, bool)> {
        let (interrupt, storage) = (self.get_interrupt_handle(), &self.storage);
        let begin_update = || -> Result<_> {
            let acquire = || CloneLock::acquire_despite_claim(storage, || Ok(interrupt.check()?));
            let lock = acquire_write_lock(storage, acquire)?;
            let is_claim_running = lock.is_claim_running()?;
            Ok((Update::begin_with_lock(storage, lock)?, is_claim_running))
        };
        let (update, is_claim_running) = begin_update()?;
        if is_claim_running && let Some(claim) = update.read_claim()? {
            let age = CommitFactory::new(storage.get_options())
                .get_time()
                .saturating_sub(claim.commit.time);
            let age = Duration::from_micros(age.try_into().unwrap_or(0));
            if age < MIN_CLAIM_AGE {
                drop(update);
                CloneLock::lock_claims(&storage.get_stores(), MIN_CLAIM_AGE - age)?;
                return begin_update();
            }
        }
        Ok((update, is_claim_running))
    }

    fn is_independent_of_claim(&mut self) -> Result<bool> {
        let Some(transaction) = &mut self.transaction else { return Ok(false) };
        transaction.rows.collect_fork_reads();
        let Some(reads) = transaction.rows.read_set.clone() else { return Ok(false) };
        let workspace = transaction.change_workspace(|workspace| Ok(workspace.clone()))?;
        commutes_with_claim(&CommitFactory::new(self.storage.get_options()), workspace, &reads)
    }
}

/// Returns whether the claim of `workspace` merges with its rows, and changes none that `reads` covers.
fn commutes_with_claim(
    factory: &CommitFactory,
    mut workspace: Workspace,
    reads: &ReadSet,
) -> Result<bool> {
    let Some(claim) = workspace.read_claim()? else { return Ok(false) };
    let commits = Vec::from_iter(claim.list_commits().cloned());
    let mut writes =
        commits.iter().flat_map(|it| &it.changesets).flat_map(Changeset::list_row_writes);
    let writes_same_row = writes.any(|(row, _)| {
        reads.tables.get(&row.table).is_some_and(|it| it.written_keys.contains_key(&row.key))
    });
    if writes_same_row || workspace.has_claim_with_local_writes()? {
        return Ok(false);
    }
    workspace.commit(factory.describe_commit(workspace.get_head(), CommitKind::Regular, ""))?;
    let (history, head) = (workspace.get_history(), workspace.get_head());
    let Ok(merged) = merge_commits(factory, history, head, &commits, &[])? else {
        return Ok(false);
    };
    let (before, after) = (history.get_head(head)?, history.get_head(&merged)?);
    Ok(ConcurrentChanges::find(history.get_nodes(), before, &after, reads)?.is_none())
}
