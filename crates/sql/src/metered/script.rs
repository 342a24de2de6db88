//! A script as a client sends it, and its result. These types are a part of the protocol.

use anabranch_base::ErrorCode;
use anabranch_frontend::TextRole;
use anabranch_table::{Value, Violation};
use anabranch_tree::NodeStore;
use serde::{Deserialize, Serialize};

use super::budget::{charge_instructions, charge_work, run_with_budget};
use crate::{
    DividedEdits, EditStart, Engine, OperationLog, ResultColumn, ResultSet, RowSink, SqlError,
    Statement, StatementKind, Transaction,
};

/// The total length of a script's statements.
const MAX_TEXT_BYTES: usize = 32 << 10;
/// The total size of its parameters.
const MAX_PARAMETER_BYTES: usize = 512 << 10;
/// The total size of its results, which the remote keeps for a repeated request.
const MAX_RESULT_BYTES: usize = 64 << 10;
/// The number of characters that a failure keeps of its message, which can quote any value.
const MAX_MESSAGE_LENGTH: usize = 2000;
const STATEMENT_UNIT_COUNT: u64 = 500;

/// One statement of a [`Script`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScriptStatement {
    text: String,
    is_wire_statement: bool,
    parameters: Vec<Value>,
}

impl ScriptStatement {
    /// Fails unless `statement` is a query or a DML statement.
    pub fn new(statement: &Statement, parameters: Vec<Value>) -> Result<Self, SqlError> {
        let text = statement.text().to_owned();
        if !matches!(statement.kind(), StatementKind::Query | StatementKind::Dml(_)) {
            return Err(SqlError::Unsupported(format!("{text:.40} in a script for the remote")));
        }
        let is_wire_statement = statement.get_role() == TextRole::WireStatement;
        Ok(Self { text, is_wire_statement, parameters })
    }

    fn parse(&self) -> Result<Statement, SqlError> {
        let statement = Statement::parse(&self.text)?;
        Ok(if self.is_wire_statement { statement.into_wire_statement() } else { statement })
    }
}

/// Statements that run as one transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Script {
    /// The statements, in order.
    pub statements: Vec<ScriptStatement>,
    /// The script fails unless its first statement that writes changes this many rows.
    pub expected_row_count: Option<u64>,
}

impl Script {
    /// Returns the size of its texts and parameters in bytes, or fails if one exceeds its limit.
    pub fn check_size(&self) -> Result<usize, SqlError> {
        let text_bytes = self.statements.iter().map(|statement| statement.text.len()).sum();
        let parameters = self.statements.iter().flat_map(|statement| &statement.parameters);
        let parameter_bytes = parameters.map(Value::estimate_size).sum();
        check_size("statements", text_bytes, MAX_TEXT_BYTES)?;
        check_size("parameters", parameter_bytes, MAX_PARAMETER_BYTES)?;
        Ok(text_bytes + parameter_bytes)
    }
}

fn check_size(subject: &str, byte_count: usize, limit: usize) -> Result<(), SqlError> {
    if byte_count <= limit {
        return Ok(());
    }
    Err(SqlError::Limit(format!("the {subject} of a script for the remote exceed {limit} bytes")))
}

/// What a [`Script`] has returned.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScriptOutput {
    /// The result of each statement that has one.
    pub results: Vec<ResultSet>,
    /// The number of rows that its statements inserted, updated or deleted.
    pub changed_row_count: u64,
}

/// Keeps all results of a script, up to [`MAX_RESULT_BYTES`].
#[derive(Default)]
struct ResultCollector {
    results: Vec<ResultSet>,
    byte_count: usize,
}

impl ResultCollector {
    fn add_bytes(&mut self, byte_count: usize) -> Result<(), SqlError> {
        self.byte_count += byte_count;
        check_size("results", self.byte_count, MAX_RESULT_BYTES)
    }
}

impl RowSink for ResultCollector {
    fn begin(&mut self, columns: &[ResultColumn]) -> Result<(), SqlError> {
        self.add_bytes(columns.iter().map(|it| size_of::<ResultColumn>() + it.name.len()).sum())?;
        self.results.push(ResultSet { columns: columns.to_vec(), rows: Vec::new() });
        Ok(())
    }

    fn push_row(&mut self, row: &[Value]) -> Result<(), SqlError> {
        self.add_bytes(row.iter().map(Value::estimate_size).sum())?;
        self.results.last_mut().map_or(Ok(()), |result| result.push_row(row))
    }
}

/// The [`SqlError`] of a script, with the details that a client distinguishes. Append only.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScriptFailure {
    /// The class and the message of any error that has no variant below.
    Other(ErrorCode, String),
    /// [`SqlError::Constraint`], without its rows.
    Constraint(Box<Violation>),
    /// [`SqlError::Syntax`].
    Syntax(String),
    /// [`SqlError::UnknownTable`].
    UnknownTable(String),
    /// [`SqlError::UnknownColumn`].
    UnknownColumn(String),
    /// [`SqlError::Evaluation`].
    Evaluation(String),
}

impl ScriptFailure {
    /// Returns a [`Self::Other`].
    pub fn new(code: ErrorCode, message: impl std::fmt::Display) -> Self {
        Self::Other(code, truncate_message(message.to_string()))
    }
}

fn truncate_message(message: String) -> String {
    format!("{message:.MAX_MESSAGE_LENGTH$}")
}

impl From<SqlError> for ScriptFailure {
    fn from(error: SqlError) -> Self {
        match error {
            SqlError::Constraint(violation) => {
                let message = truncate_message(violation.message);
                Self::Constraint(Violation { rows: Vec::new(), message, ..*violation }.into())
            }
            SqlError::Syntax(message) => Self::Syntax(truncate_message(message)),
            SqlError::UnknownTable(name) => Self::UnknownTable(truncate_message(name)),
            SqlError::UnknownColumn(name) => Self::UnknownColumn(truncate_message(name)),
            SqlError::Evaluation(message) => Self::Evaluation(truncate_message(message)),
            error => Self::new(error.get_code(), error),
        }
    }
}

impl From<ScriptFailure> for SqlError {
    fn from(failure: ScriptFailure) -> Self {
        match failure {
            ScriptFailure::Other(code, message) => Self::External { code, cause: message.into() },
            ScriptFailure::Constraint(violation) => Self::Constraint(violation),
            ScriptFailure::Syntax(message) => Self::Syntax(message),
            ScriptFailure::UnknownTable(name) => Self::UnknownTable(name),
            ScriptFailure::UnknownColumn(name) => Self::UnknownColumn(name),
            ScriptFailure::Evaluation(message) => Self::Evaluation(message),
        }
    }
}

/// Runs scripts one at a time, each within the budget, and caches their plans.
pub struct ScriptEngine {
    engine: Engine,
    nodes: NodeStore,
}

impl ScriptEngine {
    /// Returns an engine that reads trees from `nodes`.
    pub fn new(nodes: NodeStore) -> Self {
        Self { engine: Engine::new(nodes.clone()), nodes }
    }

    /// Runs `script`, which may use no local table. After an error, `transaction` must be discarded.
    /// Also returns the parts of the edits, for which the present rows of `transaction` count as committed.
    pub fn run_script(
        &mut self,
        transaction: &mut Transaction,
        script: &Script,
    ) -> Result<(ScriptOutput, DividedEdits), SqlError> {
        script.check_size()?;
        // The first statement meets no uncommitted row.
        let committed = (script.statements.len() > 1).then(|| transaction.snapshot.clone());
        let (mut parts, operations) = (DividedEdits::default(), &OperationLog::default());
        let start = committed.as_ref().map(|committed| EditStart {
            committed,
            operations,
            stashed_count: 0,
        });
        transaction.has_local_rows = false;
        transaction.read_set.take_if(|_| script.statements.len() == 1);
        let (mut collector, mut changed_row_count) = (ResultCollector::default(), 0);
        let mut expected_row_count = script.expected_row_count;
        run_with_budget(|| {
            for sent in &script.statements {
                charge_work(STATEMENT_UNIT_COUNT)?;
                let statement = sent.parse()?;
                let before = start.as_ref().map(|start| (start, transaction.snapshot.clone()));
                parts.begin_statement(transaction);
                let outcome = self.engine.execute(
                    transaction,
                    &statement,
                    &sent.parameters,
                    &mut collector,
                )?;
                if let Some((start, before)) = before {
                    parts.finish_statement(&self.nodes, start, &before, transaction)?;
                }
                changed_row_count += outcome.changed_row_count;
                if let StatementKind::Dml(_) = statement.kind() {
                    require_row_count(expected_row_count.take(), outcome.changed_row_count)?;
                }
                if script.statements.len() > 1 {
                    charge_instructions(0)?;
                }
            }
            require_row_count(expected_row_count, 0)
        })?;
        Ok((ScriptOutput { results: collector.results, changed_row_count }, parts))
    }

    /// Runs the statements of `script` only for what they read, as far as one budget allows. A statement
    /// that fails is skipped.
    pub fn trace_script(&mut self, transaction: &mut Transaction, script: &Script) {
        transaction.has_local_rows = false;
        let trace_statement = |sent: &ScriptStatement| {
            charge_work(STATEMENT_UNIT_COUNT)?;
            drop(self.engine.execute(
                transaction,
                &sent.parse()?,
                &sent.parameters,
                &mut DiscardingSink,
            ));
            charge_instructions(0)
        };
        let mut statements = script.statements.iter();
        drop(
            script
                .check_size()
                .and_then(|_| run_with_budget(|| statements.try_for_each(trace_statement))),
        );
    }
}

struct DiscardingSink;

impl RowSink for DiscardingSink {
    fn begin(&mut self, _: &[ResultColumn]) -> Result<(), SqlError> {
        Ok(())
    }

    fn push_row(&mut self, _: &[Value]) -> Result<(), SqlError> {
        Ok(())
    }
}

fn require_row_count(expected: Option<u64>, actual: u64) -> Result<(), SqlError> {
    let Some(expected) = expected.filter(|expected| *expected != actual) else { return Ok(()) };
    let message =
        format!("the first statement that writes changed {actual} row(s), not {expected}");
    Err(SqlError::External { code: ErrorCode::RowCountMismatch, cause: message.into() })
}
