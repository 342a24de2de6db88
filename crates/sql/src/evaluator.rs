//! Deterministic expressions over one row, without access to any table.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_frontend::{
    Expression, ExpressionKind, Operator, Select, ValueType, resolve_constant, resolve_stored_check,
};
use anabranch_table::{ColumnId, Key, Row, RowChange, TableId, TableSchema, Value, Violation};

use crate::SqlError;
use crate::sqlite::{Connection, ConnectionOptions, Mode, Query};
use crate::violation::create_check_violation;

/// Opens a connection that has no stored tables.
fn open_connection() -> Result<Connection, SqlError> {
    Connection::open(&Arc::default(), Mode::Deterministic, &ConnectionOptions::default())
}

/// Returns the query that yields 1 if `expression` is false for the bound row of `table`.
fn compile_negation(
    connection: &Connection,
    table: &Arc<TableSchema>,
    expression: &str,
) -> Result<Query, SqlError> {
    let mut query = resolve_stored_check(table, expression)?;
    for result in query.get_select_mut().into_iter().flat_map(|select| &mut select.results) {
        let operands = vec![std::mem::take(&mut result.expression)];
        let kind = ExpressionKind::Operation(Operator::Not);
        result.expression = Expression::new(kind, operands, ValueType::TRUTH);
    }
    connection.compile(query)
}

/// Returns the value of a deterministic expression that reads no column.
pub fn evaluate_constant(expression: &str) -> Result<Value, SqlError> {
    evaluate_query(resolve_constant(expression)?)
}

/// As [`evaluate_constant`], for an expression that is resolved.
pub fn evaluate_expression(expression: Expression) -> Result<Value, SqlError> {
    evaluate_query(Select::new(vec![expression.into()], Vec::new()).into())
}

fn evaluate_query(query: anabranch_frontend::Query) -> Result<Value, SqlError> {
    let connection = open_connection()?;
    let query = connection.compile(query)?;
    Ok(connection
        .evaluate(&query, &[], Row::new())?
        .and_then(|mut row| row.pop())
        .unwrap_or_default())
}

/// The compiled CHECK constraints of a table. Use one evaluator per thread.
pub struct CheckEvaluator {
    table: Arc<TableSchema>,
    /// Absent if the table has no constraint.
    connection: Option<Connection>,
    /// One for each constraint, so that an error in one does not hide the others.
    queries: Vec<Query>,
}

impl CheckEvaluator {
    /// Compiles the constraints of `table`. Without any, this opens no connection.
    pub fn new(table: &TableSchema) -> Result<Self, SqlError> {
        let mut evaluator =
            Self { table: Arc::new(table.clone()), connection: None, queries: Vec::new() };
        if !table.checks.is_empty() {
            let connection = evaluator.connection.insert(open_connection()?);
            connection.define_bound_rows(&evaluator.table)?;
            for check in &table.checks {
                evaluator.queries.push(compile_negation(
                    connection,
                    &evaluator.table,
                    &check.expression,
                )?);
            }
        }
        Ok(evaluator)
    }

    /// Returns the constraints that `row` violates. One whose expression fails on `row` is violated.
    pub fn find_violations(&self, key: &Key, row: &[Value]) -> Result<Vec<Violation>, SqlError> {
        let mut violations = Vec::new();
        let Some(connection) = &self.connection else { return Ok(violations) };
        for (check, query) in self.table.checks.iter().zip(&self.queries) {
            let cause = match connection.evaluate(query, &[], row.to_vec()) {
                Ok(Some(values)) if values == [Value::Integer(1)] => None,
                Ok(_) => continue,
                Err(error @ SqlError::Sqlite { .. }) => return Err(error),
                Err(error) => Some(error),
            };
            let columns = query.info.reads.values().flatten().copied().collect();
            violations.push(create_check_violation(&self.table, check, columns, key, cause));
        }
        Ok(violations)
    }

    /// See [`estimate_check_cost`].
    fn estimate_cost(&self, row: &[Value]) -> u64 {
        let get_length =
            |column: &ColumnId| match self.table.get_column_index(*column).map(|index| &row[index])
            {
                Some(Value::Text(text)) => text.len() as u64,
                Some(Value::Blob(bytes)) => bytes.len() as u64,
                _ => 0,
            };
        let checks = self.table.checks.iter().zip(&self.queries);
        let checks = checks.filter(|(check, _)| may_search_text(&check.expression));
        checks
            .map(|(_, query)| query.info.reads.values().flatten().map(get_length).sum::<u64>())
            .fold(0, |cost, length| cost.saturating_add(length.saturating_pow(2)))
    }
}

/// Returns whether `expression` may call a function whose time is the product of two lengths.
fn may_search_text(expression: &str) -> bool {
    const NAMES: [&str; 9] =
        ["like", "ilike", "glob", "instr", "replace", "trim", "ltrim", "rtrim", "unhex"];
    let mut words = expression.split(|it: char| !it.is_alphanumeric() && it != '_');
    words.any(|word| NAMES.iter().any(|name| word.eq_ignore_ascii_case(name)))
}

/// Returns the columns that each CHECK constraint of `table` reads.
pub(crate) fn list_check_columns(table: &TableSchema) -> Result<Vec<Vec<ColumnId>>, SqlError> {
    if table.checks.is_empty() {
        return Ok(Vec::new());
    }
    use_evaluator(table, |evaluator| {
        let list_columns = |query: &Query| query.info.reads.values().flatten().copied().collect();
        Ok(evaluator.queries.iter().map(list_columns).collect())
    })
}

/// Returns the approximate number of bytes that [`find_check_violations`] compares in the worst case,
/// for the constraints whose time grows faster than the rows.
pub fn estimate_check_cost(table: &TableSchema, changes: &[RowChange]) -> Result<u64, SqlError> {
    if !table.checks.iter().any(|check| may_search_text(&check.expression)) {
        return Ok(0);
    }
    use_evaluator(table, |evaluator| {
        let rows = changes.iter().filter_map(|change| change.after.as_ref());
        Ok(rows.map(|row| evaluator.estimate_cost(row)).fold(0, u64::saturating_add))
    })
}

/// Returns the CHECK violations of the rows that `changes` write.
pub fn find_check_violations(
    table: &TableSchema,
    changes: &[RowChange],
) -> Result<Vec<Violation>, SqlError> {
    let mut violations = Vec::new();
    for change in changes {
        if let Some(row) = &change.after {
            violations.extend(find_row_violations(table, &change.key, row)?);
        }
    }
    Ok(violations)
}

/// Returns the CHECK violations of one row, through an evaluator that the thread keeps.
pub(crate) fn find_row_violations(
    table: &TableSchema,
    key: &Key,
    row: &[Value],
) -> Result<Vec<Violation>, SqlError> {
    if table.checks.is_empty() {
        return Ok(Vec::new());
    }
    use_evaluator(table, |evaluator| evaluator.find_violations(key, row))
}

/// Calls `operation` with the thread's evaluator of `table`.
fn use_evaluator<T>(
    table: &TableSchema,
    operation: impl FnOnce(&CheckEvaluator) -> Result<T, SqlError>,
) -> Result<T, SqlError> {
    /// Enough for the live versions of one table.
    const MAX_VERSION_COUNT: usize = 8;
    thread_local! {
        static EVALUATORS: RefCell<BTreeMap<TableId, Vec<CheckEvaluator>>> = const { RefCell::new(BTreeMap::new()) };
    }
    EVALUATORS.with_borrow_mut(|evaluators| {
        let versions = evaluators.entry(table.id).or_default();
        if let Some(evaluator) = versions.iter().rfind(|evaluator| *evaluator.table == *table) {
            return operation(evaluator);
        }
        if versions.len() == MAX_VERSION_COUNT {
            versions.remove(0);
        }
        operation(versions.push_mut(CheckEvaluator::new(table)?))
    })
}
