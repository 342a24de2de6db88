//! An SQL connection with the implicit transactions of DB-API 2.0.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;

use anabranch_client::{
    self as client, Error, Result, ResultSet, ScriptOptions, Statement, TransactionStatus,
    VersionError, has_side_effects,
};
use anabranch_sql::{InterruptHandle, SqlError, StatementKind, parse_statements};
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::PyList;

use crate::blocking::{Delivery, lock_interruptibly, poll_signals, run_inline, run_on_thread};
use crate::values::{Parameters, convert_parameters, convert_row};

const MAX_CACHED_STATEMENT_COUNT: usize = 256;
const MAX_CACHED_TEXT_LENGTH: usize = 16 << 10;

#[pyclass(frozen, module = "anabranch._native")]
pub struct Connection {
    repository: client::Repository,
    /// An interrupted call keeps this alive, so that the next connection shares it and can wait for that call.
    shared_repository: Arc<Py<PyAny>>,
    session: Arc<Mutex<client::Connection>>,
    interrupt: InterruptHandle,
    /// By text, each with its number of parameters.
    statements: Mutex<HashMap<String, (Arc<Statement>, usize)>>,
}

#[pyclass(frozen, get_all, module = "anabranch._native")]
pub struct QueryResult {
    /// The name and the type of each column.
    columns: Vec<(String, Option<String>)>,
    rows: Py<PyList>,
    /// `None` for a statement that is not DML.
    changed_row_count: Option<u64>,
    commit_id: Option<String>,
}

impl QueryResult {
    fn new(
        python: Python,
        result: ResultSet,
        changed_row_count: Option<u64>,
        commit_id: Option<String>,
    ) -> PyResult<Self> {
        let rows = PyList::empty(python);
        result.rows.into_iter().try_for_each(|row| rows.append(convert_row(python, &row)?))?;
        let columns = result.columns.into_iter();
        let columns =
            columns.map(|it| (it.name, it.column_type.map(|it| it.to_string()))).collect();
        Ok(Self { columns, rows: rows.unbind(), changed_row_count, commit_id })
    }
}

impl Connection {
    pub fn new(repository: client::Repository, shared_repository: Py<PyAny>) -> Result<Self> {
        let session = repository.connect_sql()?;
        let interrupt = session.get_interrupt_handle();
        interrupt.set_poll(poll_signals);
        let (session, shared_repository) =
            (Arc::new(Mutex::new(session)), shared_repository.into());
        Ok(Self { repository, shared_repository, session, interrupt, statements: Mutex::default() })
    }

    /// Runs a call that may wait for the network. A signal cancels its running statement.
    fn run_on_thread<T: Send + 'static>(
        &self,
        python: Python,
        call: impl FnOnce(&mut client::Connection) -> Result<T> + Send + 'static,
    ) -> PyResult<Delivery<T>> {
        let (repository, session) = (self.repository.clone(), Arc::clone(&self.session));
        let shared_repository = Arc::clone(&self.shared_repository);
        let run = move || {
            let _shared_repository = shared_repository;
            let mut session = session.lock();
            Ok(Delivery::new(&repository, call(&mut session)))
        };
        run_on_thread(python, run).inspect_err(|_| {
            if self.session.is_locked() {
                self.interrupt.interrupt();
            }
        })
    }

    /// Fails if the statement does not use all values of one of `parameter_rows`.
    fn parse_statement(&self, sql: &str, parameter_rows: &[Parameters]) -> Result<Arc<Statement>> {
        let mut statements = self.statements.lock();
        let (statement, expected) = match statements.get(sql) {
            Some(cached) => cached.clone(),
            None => {
                let statement = Arc::new(Statement::parse(sql)?);
                let parsed = (Arc::clone(&statement), statement.count_parameters());
                if statements.len() >= MAX_CACHED_STATEMENT_COUNT {
                    statements.clear();
                }
                if sql.len() <= MAX_CACHED_TEXT_LENGTH {
                    statements.insert(sql.to_owned(), parsed.clone());
                }
                parsed
            }
        };
        match parameter_rows.iter().map(|row| row.values.len()).find(|actual| *actual > expected) {
            Some(actual) => Err(SqlError::ParameterCount { expected, actual }.into()),
            None => Ok(statement),
        }
    }
}

#[pymethods]
impl Connection {
    /// Runs `sql` once for each element of `parameter_rows`, and returns the rows of all runs.
    fn execute(
        &self,
        python: Python,
        sql: &str,
        parameter_rows: Vec<Vec<Bound<PyAny>>>,
        autocommit: bool,
    ) -> PyResult<QueryResult> {
        let rows = parameter_rows.iter().map(|row| convert_parameters(row));
        let rows = rows.collect::<PyResult<Vec<_>>>()?;
        let mut call = None;
        let output = run_inline(python, || {
            let statement = self.parse_statement(sql, &rows);
            let mut session = lock_interruptibly(&self.session)?;
            let statement = statement.inspect_err(|_| session.fail_transaction())?;
            if has_side_effects(&statement) && !is_write(&statement) {
                call = Some(statement);
                return Ok(Delivery::new(&self.repository, Ok(Default::default())));
            }
            let result = execute_statement(&mut session, &statement, &rows, autocommit);
            Ok(Delivery::new(&self.repository, result))
        })?;
        // A version control function may use the remote.
        let delivery = match call {
            None => output,
            Some(statement) => self.run_on_thread(python, move |session| {
                execute_statement(session, &statement, &rows, autocommit)
            })?,
        };
        delivery
            .finish(python, |(result, row_count)| QueryResult::new(python, result, row_count, None))
    }

    /// With `message`, the script is a claim or, with `is_on_remote`, runs on the leader.
    fn execute_script(
        &self,
        python: Python,
        script: String,
        parameters: Vec<Bound<PyAny>>,
        message: Option<String>,
        expected_row_count: Option<u64>,
        is_on_remote: bool,
    ) -> PyResult<QueryResult> {
        let parameters = convert_parameters(&parameters)?;
        let delivery = self.run_on_thread(python, move |session| {
            let options = ScriptOptions {
                commit_message: message.as_deref(),
                is_claim: message.is_some() && !is_on_remote,
                is_on_remote,
                expected_row_count,
                parameters: &parameters.values,
                ..ScriptOptions::default()
            };
            let script = cast_script_dates(script, &parameters.date_indexes)?;
            let mut result = ResultSet::default();
            let report = session.execute_script(&script, options, &mut result)?;
            Ok((result, report))
        })?;
        delivery.finish(python, |(result, report)| {
            let commit_id = report.commit.map(|id| id.to_string());
            QueryResult::new(python, result, Some(report.changed_row_count), commit_id)
        })
    }

    /// Rolls back, unless an interrupted call still uses the session.
    fn discard_transaction(&self, python: Python) -> PyResult<()> {
        run_inline(python, || match self.session.try_lock() {
            Some(mut session) if is_in_transaction(&session) => {
                session.query("ROLLBACK", &[]).map(drop)
            }
            _ => Ok(()),
        })
    }

    fn is_in_transaction(&self, python: Python) -> PyResult<bool> {
        run_inline(python, || Ok(is_in_transaction(&*lock_interruptibly(&self.session)?)))
    }

    fn get_schema_version(&self, python: Python) -> PyResult<u32> {
        run_inline(python, || Ok(lock_interruptibly(&self.session)?.get_schema_version().0))
    }

    /// Moves the connection to the clone's schema version.
    fn adopt_schema_version(&self, python: Python) -> PyResult<()> {
        run_inline(python, || {
            let mut session = lock_interruptibly(&self.session)?;
            let mut version = session.get_schema_version();
            while let Err(error) = session.set_schema_version(version) {
                let Error::SchemaVersion(VersionError::Unexpected { local, .. }) = error else {
                    return Err(error);
                };
                version = local;
            }
            Ok(())
        })
    }
}

/// Returns `script` with a cast for each parameter whose index is in `date_indexes`.
fn cast_script_dates(script: String, date_indexes: &[usize]) -> Result<String> {
    if date_indexes.is_empty() {
        return Ok(script);
    }
    let cast = |statement: &Statement| {
        Ok(format!("{};\n", statement.cast_date_parameters(date_indexes)?.text()))
    };
    parse_statements(&script)?.iter().map(cast).collect()
}

fn is_write(statement: &Statement) -> bool {
    matches!(statement.kind(), StatementKind::Dml(_) | StatementKind::Ddl)
}

fn is_in_transaction(session: &client::Connection) -> bool {
    session.get_transaction_status() != TransactionStatus::Idle
}

/// A write or a locking query outside a transaction begins one, which its own failure ends again. With `autocommit`, so
/// does its success.
fn execute_statement(
    session: &mut client::Connection,
    statement: &Statement,
    parameter_rows: &[Parameters],
    autocommit: bool,
) -> Result<(ResultSet, Option<u64>)> {
    let begins = (is_write(statement) || statement.locks_rows())
        && !is_in_transaction(session)
        && (!autocommit || parameter_rows.len() > 1);
    // Under the clone's lock, a statement needs no file lock of its own.
    let is_exclusive = begins && parameter_rows.len() > 1;
    if is_exclusive {
        session.begin_exclusive_transaction()?;
    } else if begins {
        session.query("BEGIN", &[])?;
    }
    let mut result = ResultSet::default();
    let (mut typed, mut date_indexes) = (Cow::Borrowed(statement), Vec::new());
    let execute = |row: &Parameters| {
        if row.date_indexes != date_indexes {
            date_indexes.clone_from(&row.date_indexes);
            let cast = statement.cast_date_parameters(&date_indexes);
            typed = Cow::Owned(cast.inspect_err(|_| session.fail_transaction())?);
        }
        let mut part = ResultSet::default();
        let outcome = session.execute(&typed, &row.values, &mut part)?;
        result.columns = part.columns;
        result.rows.append(&mut part.rows);
        Ok(outcome.changed_row_count)
    };
    let changed_row_count: Result<u64> = parameter_rows.iter().map(execute).sum();
    match &changed_row_count {
        Err(_) if begins => drop(session.query("ROLLBACK", &[])?),
        Ok(_) if begins && autocommit => drop(session.query("COMMIT", &[])?),
        Ok(_) if is_exclusive => session.release_lock()?,
        _ => {}
    }
    let is_dml = matches!(statement.kind(), StatementKind::Dml(_));
    Ok((result, Some(changed_row_count?).filter(|_| is_dml)))
}
