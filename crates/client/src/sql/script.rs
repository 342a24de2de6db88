//! Runs several statements as one transaction, and commits or claims their changes with it.

use anabranch_base::ErrorCode;
use anabranch_history::CommitId;
use anabranch_sql::{RowSink, Statement, StatementKind, parse_statements};
use anabranch_table::Value;
use itertools::Itertools;

use super::connection::is_write;
use super::parameters::require_used_parameters;
use super::procedures::Call;
use super::transaction::OpenTransaction;
use super::{Connection, has_side_effects};
use crate::commit::commit_workspace;
use crate::commit_factory::CommitFactory;
use crate::sync::pull_without_report;
use crate::{Error, Result, SyncReport};

/// The savepoint that a `ROLLBACK` inside a script returns to. No identifier can spell it.
const SCRIPT_SAVEPOINT: &str = "\0script";

/// How often a script runs again after the remote has found its claim stale.
const MAX_CLAIM_RERUN_COUNT: u32 = 8;

/// What to do with a script's changes.
#[derive(Clone, Copy, Debug, Default)]
pub struct ScriptOptions<'a> {
    /// Commits the working set with this message, atomically with the script.
    pub commit_message: Option<&'a str>,
    /// Makes the commit a claim: the remote acknowledges it, or it is discarded whole. It is lost
    /// if another commit took a row that it matched. If only its other reads are stale, the clone
    /// pulls and the script runs again. The working set must be clean.
    pub is_claim: bool,
    /// Makes the remote's leader run the script on its newest rows, within a small budget of work, and
    /// commit it. The clone must be clean and at the remote's version. It pushes its commits first,
    /// and pulls the new one. A wrong `expected_row_count` has the code `RowCountMismatch`.
    pub is_on_remote: bool,
    /// Discards everything unless the first statement that writes changes this many rows.
    pub expected_row_count: Option<u64>,
    /// The values of `$1`, `$2` and so on, in every statement.
    pub parameters: &'a [Value],
    /// Parses each text among `parameters` as the type that its statement implies, as for the
    /// arguments of a command.
    pub infers_parameter_types: bool,
}

/// What a script did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScriptReport {
    /// The number of rows that its statements inserted, updated or deleted.
    pub changed_row_count: u64,
    /// The commit, if one was asked for and there was something to commit.
    pub commit: Option<CommitId>,
    /// The push of a claim, or the exchange of a script that the remote ran.
    pub push: Option<SyncReport>,
    /// How often the script ran again because its claim was stale.
    pub rerun_count: u32,
    /// The branch on which it ended, for [`crate::Repository::sync_script`]. A claim has none.
    pub branch_name: Option<String>,
}

impl Connection {
    /// Runs the statements of `script` as one transaction: if one fails, none has any effect.
    /// `sink` receives each result. Adjacent DDL statements become one migration.
    pub fn execute_script(
        &mut self,
        script: &str,
        options: ScriptOptions,
        sink: &mut dyn RowSink,
    ) -> Result<ScriptReport> {
        let _call = (options.is_claim || options.is_on_remote).then(|| self.storage.begin_call());
        self.check_fetches(|connection| connection.parse_and_run_script(script, options, sink))
    }

    fn parse_and_run_script(
        &mut self,
        script: &str,
        options: ScriptOptions,
        sink: &mut dyn RowSink,
    ) -> Result<ScriptReport> {
        let statements = parse_statements(script)?;
        if self.transaction.is_some() {
            return Err(Error::refuse(
                ErrorCode::Usage,
                "a script cannot run inside an open transaction",
            ));
        }
        require_finished_transactions(&statements)?;
        require_used_parameters(&statements, options.parameters)?;
        self.get_interrupt_handle().begin_statement()?;
        if options.is_on_remote {
            let Some(message) = options.commit_message.filter(|_| !options.is_claim) else {
                let message = "a script for the remote needs a commit message, and is no claim";
                return Err(Error::refuse(ErrorCode::Usage, message));
            };
            let mut report = self.run_on_remote(&statements, message, &options, sink)?;
            report.push.iter_mut().for_each(|push| push.deliver_with_script(&self.storage));
            return Ok(report);
        }
        if options.is_claim && options.commit_message.is_none() {
            return Err(Error::refuse(ErrorCode::Usage, "a claim needs a commit message"));
        }
        if options.is_claim && statements.iter().any(|statement| Call::find(statement).is_some()) {
            let message = "a claim cannot call a version control function";
            return Err(Error::refuse(ErrorCode::Usage, message));
        }
        if options.commit_message.is_some() {
            self.require_writable()?;
        }
        if let Some(message) = options.commit_message.filter(|_| options.is_claim) {
            return self.execute_claim(&statements, message, &options, sink);
        }
        let run = |connection: &mut Self, transaction, sink: &mut dyn RowSink| {
            connection.run_script(transaction, &statements, &options, sink)
        };
        let is_exclusive =
            options.commit_message.is_some() || statements.iter().any(has_side_effects);
        let needs_reads = statements.iter().skip(1).any(is_write);
        let row_counts = self.begin_and_run(&statements, (is_exclusive, needs_reads), sink, run)?;
        let result = row_counts.and_then(|row_counts| {
            let commit = self.commit_script(options.commit_message)?;
            Ok(ScriptReport {
                changed_row_count: row_counts.iter().sum(),
                commit,
                branch_name: (self.transaction.as_ref())
                    .map(|it| it.get_workspace().state.branch_name.clone()),
                ..ScriptReport::default()
            })
        });
        let result = result.map_err(|error| self.explain_failure(error));
        self.end_transaction(result.is_ok()).and(result)
    }

    fn commit_script(&mut self, message: Option<&str>) -> Result<Option<CommitId>> {
        let (Some(message), Some(transaction)) = (message, &mut self.transaction) else {
            return Ok(None);
        };
        transaction.change_workspace(|workspace| {
            commit_workspace(&CommitFactory::new(self.storage.get_options()), workspace, message)
        })
    }

    /// Runs `statements` as a claim, and again on the remote's current rows while it is only stale.
    fn execute_claim(
        &mut self,
        statements: &[Statement],
        message: &str,
        options: &ScriptOptions,
        sink: &mut dyn RowSink,
    ) -> Result<ScriptReport> {
        let (mut first_row_counts, mut rerun_count) = (None, 0);
        loop {
            let mut transaction = self.begin_script(true)?;
            transaction.is_claim_script = true;
            transaction.require_claimable(&self.connections)?;
            let row_counts = self.run_script(transaction, statements, options, sink);
            let result = row_counts.and_then(|row_counts| {
                require_same_row_counts(
                    first_row_counts.get_or_insert(row_counts.clone()),
                    &row_counts,
                )?;
                let (commit, push) = self.commit_as_claim(message)?;
                Ok(ScriptReport {
                    changed_row_count: row_counts.iter().sum(),
                    commit,
                    push: Some(push),
                    rerun_count,
                    branch_name: None,
                })
            });
            self.end_transaction(false)?;
            if !matches!(result, Err(Error::ClaimStale(_))) || rerun_count == MAX_CLAIM_RERUN_COUNT
            {
                return result;
            }
            rerun_count += 1;
            sink.discard_results();
            pull_without_report(&self.storage, &self.connections, None)?;
        }
    }

    /// Runs `statements` in `transaction`, which stays open. Returns the number of rows that each
    /// statement changed, except for DDL. It is 0 for those that the script rolled back.
    fn run_script(
        &mut self,
        transaction: OpenTransaction,
        statements: &[Statement],
        options: &ScriptOptions,
        sink: &mut dyn RowSink,
    ) -> Result<Vec<u64>> {
        // Each statement of any other script is traced by itself, with its own parameters.
        let is_plain = |it: &Statement| {
            matches!(it.kind(), StatementKind::Query | StatementKind::Dml(_))
                && Call::find(it).is_none()
        };
        let _scope = (options.parameters.is_empty() && statements.iter().all(is_plain))
            .then(|| super::tracing::begin_tracing(transaction.get_workspace(), statements, &[]));
        self.transaction.insert(transaction).add_savepoint(SCRIPT_SAVEPOINT);
        let is_ddl = |statement: &Statement| *statement.kind() == StatementKind::Ddl;
        // Each savepoint has the number of `row_counts` that precede it.
        let (mut row_counts, mut savepoints) = (Vec::new(), vec![(SCRIPT_SAVEPOINT, 0)]);
        let (mut is_read_only, mut expected_index) = (false, None);
        for group in statements.chunk_by(|left, right| is_ddl(left) && is_ddl(right)) {
            let statement = &group[0];
            if is_read_only && has_side_effects(statement) {
                return Err(Error::ReadOnlyTransaction);
            }
            require_current_savepoint(statement.kind(), &savepoints)?;
            match (statement.kind(), &mut self.transaction) {
                (StatementKind::Ddl, _) => {
                    self.commit_settings.record_write(statement)?;
                    self.run_ddl(&group.iter().map(Statement::text).join(";\n"))?
                }
                (StatementKind::Begin { .. } | StatementKind::Commit, Some(transaction)) => {
                    transaction.add_savepoint(SCRIPT_SAVEPOINT)
                }
                (StatementKind::Rollback, Some(transaction)) => {
                    transaction.roll_back_to(SCRIPT_SAVEPOINT)?
                }
                _ => {
                    let parameters = self.bind_parameters(statement, options)?;
                    let row_count =
                        self.run_statement(statement, &parameters, sink)?.changed_row_count;
                    if is_write(statement) && expected_index.is_none() {
                        expected_index = Some(row_counts.len());
                        require_row_count(options, row_count)?;
                    }
                    row_counts.push(row_count);
                }
            }
            match statement.kind() {
                StatementKind::Begin { is_read_only: has_mode, .. } => is_read_only |= has_mode,
                StatementKind::Commit | StatementKind::Rollback => is_read_only = false,
                _ => {}
            }
            track_savepoints(statement.kind(), &mut savepoints, &mut row_counts);
        }
        require_row_count(options, expected_index.map_or(0, |index| row_counts[index]))?;
        Ok(row_counts)
    }
}

/// Refuses a script with a `BEGIN` that has no end, as one has whose producer has died.
fn require_finished_transactions(statements: &[Statement]) -> Result<()> {
    let create_error = |message| {
        Error::refuse_with_hint(ErrorCode::Sql, message, "end it with COMMIT or ROLLBACK")
    };
    let mut is_open = false;
    for statement in statements {
        match statement.kind() {
            StatementKind::Begin { .. } if is_open => {
                return Err(create_error("the script has a BEGIN inside an earlier transaction"));
            }
            StatementKind::Begin { .. } => is_open = true,
            StatementKind::Commit | StatementKind::Rollback => is_open = false,
            _ => {}
        }
    }
    if is_open {
        return Err(create_error("the script ends inside a transaction, so it may be incomplete"));
    }
    Ok(())
}

/// Fails if a statement of `kind` names a savepoint from before the script's last `BEGIN` or `COMMIT`.
fn require_current_savepoint(kind: &StatementKind, savepoints: &[(&str, usize)]) -> Result<()> {
    let (StatementKind::Release(name) | StatementKind::RollbackTo(name)) = kind else {
        return Ok(());
    };
    let mut current = savepoints.iter().rev().take_while(|(other, _)| *other != SCRIPT_SAVEPOINT);
    if current.any(|(other, _)| other.eq_ignore_ascii_case(name)) {
        return Ok(());
    }
    Err(Error::refuse(
        ErrorCode::Sql,
        format!("there is no savepoint {name:?} in this transaction"),
    ))
}

/// Follows a statement of `kind` that has succeeded, and clears the `row_counts` that it undid.
fn track_savepoints<'a>(
    kind: &'a StatementKind,
    savepoints: &mut Vec<(&'a str, usize)>,
    row_counts: &mut [u64],
) {
    let name = match kind {
        StatementKind::Savepoint(name)
        | StatementKind::Release(name)
        | StatementKind::RollbackTo(name) => name,
        _ => SCRIPT_SAVEPOINT,
    };
    let find_index = || savepoints.iter().rposition(|(other, _)| other.eq_ignore_ascii_case(name));
    match kind {
        StatementKind::Begin { .. } | StatementKind::Commit | StatementKind::Savepoint(_) => {
            savepoints.push((name, row_counts.len()))
        }
        StatementKind::Release(_) if let Some(index) = find_index() => savepoints.truncate(index),
        StatementKind::Rollback | StatementKind::RollbackTo(_)
            if let Some(index) = find_index() =>
        {
            row_counts[savepoints[index].1..].fill(0);
            savepoints.truncate(index + 1);
        }
        _ => {}
    }
}

fn require_same_row_counts(first_run: &[u64], rerun: &[u64]) -> Result<()> {
    match first_run.iter().zip(rerun).find(|(expected, actual)| expected != actual) {
        Some((expected, actual)) => Err(Error::ClaimLost(format!(
            "a statement matched {expected} row(s) in the clone, but matches {actual} after a pull"
        ))),
        None => Ok(()),
    }
}

fn require_row_count(options: &ScriptOptions, actual: u64) -> Result<()> {
    let Some(expected) = options.expected_row_count.filter(|expected| *expected != actual) else {
        return Ok(());
    };
    let cause = format!("the first statement changed {actual} row(s), not {expected}");
    Err(match options.is_claim {
        true => Error::ClaimLost(cause),
        false => Error::refuse(ErrorCode::Conflict, format!("the script was rolled back: {cause}")),
    })
}
