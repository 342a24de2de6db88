//! Runs several statements as one transaction, and commits or claims their changes with it.

use anabranch_base::ErrorCode;
use anabranch_history::CommitId;
use anabranch_sql::{RowSink, Statement, StatementKind, parse_statements};
use itertools::Itertools;

use super::connection::is_write;
use super::procedures::Call;
use super::{Connection, has_side_effects};
use crate::{Error, Result, SyncReport};

/// The savepoint that a `ROLLBACK` inside a script returns to. No identifier can spell it.
const SCRIPT_SAVEPOINT: &str = "\0script";

/// What to do with a script's changes.
#[derive(Clone, Copy, Debug, Default)]
pub struct ScriptOptions<'a> {
    /// Commits the working set with this message, atomically with the script.
    pub commit_message: Option<&'a str>,
    /// Makes the commit a claim: the remote acknowledges it, or it is discarded whole. The remote
    /// refuses it if an unseen commit inserted the same key, or wrote a column that its WHERE
    /// clause read in a row that it changes. The working set must be clean.
    pub is_claim: bool,
    /// Discards everything unless the first statement that writes changes this many rows.
    pub expected_row_count: Option<u64>,
}

/// What a script did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScriptReport {
    /// The number of rows that its statements inserted, updated or deleted.
    pub changed_row_count: u64,
    /// The commit, if one was asked for and there was something to commit.
    pub commit: Option<CommitId>,
    /// The push of a claim.
    pub push: Option<SyncReport>,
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
        let statements = parse_statements(script)?;
        if self.transaction.is_some() {
            return Err(Error::refuse(
                ErrorCode::Usage,
                "a script cannot run inside an open transaction",
            ));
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
        let mut transaction = self
            .begin(options.commit_message.is_some() || statements.iter().any(has_side_effects))?;
        if options.is_claim {
            let workspace = transaction.get_workspace();
            workspace.require_no_claim("make a claim")?;
            self.repository.connect(workspace, None)?;
            workspace.require_clean("a claim")?;
        }
        if !options.is_claim && !statements.iter().skip(1).any(is_write) {
            transaction.rows.read_set = None;
        }
        transaction.add_savepoint(SCRIPT_SAVEPOINT);
        self.transaction = Some(transaction);
        let result = self
            .run_script(&statements, options, sink)
            .and_then(|report| self.finish_script(report, options));
        self.end_transaction(result.is_ok()).and(result)
    }

    fn run_script(
        &mut self,
        statements: &[Statement],
        options: ScriptOptions,
        sink: &mut dyn RowSink,
    ) -> Result<ScriptReport> {
        let is_ddl = |statement: &Statement| *statement.kind() == StatementKind::Ddl;
        let (mut changed_row_count, mut kept_row_count) = (0, 0);
        let mut expected_row_count = options.expected_row_count;
        for group in statements.chunk_by(|left, right| is_ddl(left) && is_ddl(right)) {
            let statement = &group[0];
            match (statement.kind(), &mut self.transaction) {
                (StatementKind::Ddl, _) => {
                    self.run_ddl(&group.iter().map(Statement::text).join(";\n"))?
                }
                (StatementKind::Begin { .. } | StatementKind::Commit, Some(transaction)) => {
                    transaction.add_savepoint(SCRIPT_SAVEPOINT);
                    kept_row_count = changed_row_count;
                }
                (StatementKind::Rollback, Some(transaction)) => {
                    transaction.roll_back_to(SCRIPT_SAVEPOINT)?;
                    changed_row_count = kept_row_count;
                }
                _ => {
                    let row_count = self.run_statement(statement, &[], sink)?.changed_row_count;
                    changed_row_count += row_count;
                    if is_write(statement) {
                        require_row_count(expected_row_count.take(), row_count)?;
                    }
                }
            }
        }
        require_row_count(expected_row_count, 0)?;
        Ok(ScriptReport { changed_row_count, ..ScriptReport::default() })
    }

    fn finish_script(
        &mut self,
        mut report: ScriptReport,
        options: ScriptOptions,
    ) -> Result<ScriptReport> {
        let Some(message) = options.commit_message else { return Ok(report) };
        if !options.is_claim {
            if let Some(transaction) = &mut self.transaction {
                report.commit = transaction.change_workspace(|workspace| {
                    self.repository.commit_workspace(workspace, message)
                })?;
            }
        } else if let Some(transaction) = self.transaction.take() {
            let (update, edited) = transaction.into_parts()?;
            let push = update.push_as_claim(edited, message)?;
            (report.commit, report.push) = (push.acknowledged_commits.last().copied(), Some(push));
        }
        Ok(report)
    }
}

fn require_row_count(expected: Option<u64>, actual: u64) -> Result<()> {
    match expected.filter(|expected| *expected != actual) {
        Some(expected) => Err(Error::ClaimLost(format!(
            "the first statement changed {actual} row(s), not {expected}"
        ))),
        None => Ok(()),
    }
}
