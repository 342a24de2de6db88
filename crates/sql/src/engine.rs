//! Runs users' queries and DML statements.

use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use anabranch_frontend::{ValueType, quote_identifier};
use anabranch_table::{ColumnType, Schema, Snapshot, TableSchema, Value, View};
use anabranch_tree::{BulkContext, NodeStore};

use crate::dml::execute_dml;
use crate::session::{PlanAction, Session};
use crate::sqlite::{ConnectionOptions, Scope};
use crate::{
    Description, ExternalFunction, ExternalTable, Outcome, QueryLimits, ReadSet, ResultColumn,
    RowSink, SqlError, Statement, Transaction,
};

/// Cancels the statement that an [`Engine`] is running, from any thread.
#[derive(Clone, Debug, Default)]
pub struct InterruptHandle {
    is_interrupted: Arc<AtomicBool>,
    /// Whether later statements are interrupted too.
    is_persistent: Arc<AtomicBool>,
    poll: Arc<OnceLock<fn() -> bool>>,
}

impl InterruptHandle {
    /// Makes the running statement fail with [`SqlError::Cancelled`]. It does not affect later ones.
    pub fn interrupt(&self) {
        self.is_interrupted.store(true, Ordering::Relaxed);
    }

    /// Like [`Self::interrupt`], but later statements fail too until [`Self::resume`].
    pub fn interrupt_until_resumed(&self) {
        self.is_persistent.store(true, Ordering::SeqCst);
        self.is_interrupted.store(true, Ordering::SeqCst);
    }

    /// Makes a running statement call `poll` often, and interrupts it once that returns true. It is for
    /// a cause that only the statement's own thread can see. Only the first call has an effect.
    pub fn set_poll(&self, poll: fn() -> bool) {
        self.poll.get_or_init(|| poll);
    }

    /// Lets statements run again after [`Self::interrupt_until_resumed`].
    pub fn resume(&self) {
        self.is_persistent.store(false, Ordering::SeqCst);
    }

    /// Forgets an interrupt that was meant for an earlier statement, or fails if it is for all.
    pub fn begin_statement(&self) -> Result<(), SqlError> {
        self.is_interrupted.store(false, Ordering::SeqCst);
        if self.is_persistent.load(Ordering::SeqCst) { Err(SqlError::Cancelled) } else { Ok(()) }
    }

    /// Fails if the running statement has been interrupted.
    pub fn check(&self) -> Result<(), SqlError> {
        if self.is_interrupted() { Err(SqlError::Cancelled) } else { Ok(()) }
    }

    fn is_interrupted(&self) -> bool {
        if self.poll.get().is_some_and(|poll| poll()) {
            self.interrupt();
        }
        self.is_interrupted.load(Ordering::Relaxed)
    }
}

/// Runs statements on any snapshot, one at a time, and caches their plans.
pub struct Engine {
    context: BulkContext,
    options: ConnectionOptions,
    interrupt: InterruptHandle,
    limits: QueryLimits,
    /// Opened by the first statement, and replaced when the schema changes.
    session: Option<Session>,
}

impl Engine {
    /// Returns an engine that reads trees from `nodes`. A large DML statement also writes to it.
    pub fn new(nodes: NodeStore) -> Self {
        let interrupt = InterruptHandle::default();
        let handle = interrupt.clone();
        let limits = QueryLimits {
            is_cancelled: Some(Arc::new(move || handle.is_interrupted())),
            ..QueryLimits::default()
        };
        let context = BulkContext::new(&nodes).with_cancellation(interrupt.is_interrupted.clone());
        Self { context, options: ConnectionOptions::default(), interrupt, limits, session: None }
    }

    /// Replaces the node store with that of `context`, under which a large DML statement also sorts
    /// its index entries. Without a scratch directory in `context`, that sort stays in memory.
    /// Cached plans stay valid.
    pub fn set_bulk_context(&mut self, context: BulkContext) {
        self.context = context.with_cancellation(self.interrupt.is_interrupted.clone());
    }

    /// Returns the handle that cancels this engine's statements.
    pub fn get_interrupt_handle(&self) -> InterruptHandle {
        self.interrupt.clone()
    }

    /// Makes `table` visible to later statements.
    pub fn register_table(&mut self, table: ExternalTable) {
        self.options.tables.push(Arc::new(table));
        self.session = None;
    }

    /// Makes `function` visible to later statements.
    pub fn register_function(&mut self, function: ExternalFunction) {
        self.options.functions.push(function);
        self.session = None;
    }

    /// Runs a query or a DML statement. `parameters[0]` is the value of `$1`. On an error, the
    /// rows of `transaction` are unchanged.
    pub fn execute(
        &mut self,
        transaction: &mut Transaction,
        statement: &Statement,
        parameters: &[Value],
        sink: &mut dyn RowSink,
    ) -> Result<Outcome, SqlError> {
        self.interrupt.begin_statement()?;
        parameters.iter().try_for_each(validate_parameter)?;
        let scope = self.create_scope(&transaction.snapshot, transaction.get_start_time());
        let session = Session::open(&mut self.session, &self.options, &transaction.snapshot)?;
        let _scope = session.connection.enter_scope(scope);
        // An earlier statement that exceeded its budget has lowered the limits.
        drop(session.connection.enter_budget()?);
        let plan = session.get_plan(
            &transaction.snapshot,
            statement,
            parameters,
            ValueType::from_parameter,
        )?;
        plan.check_result_types()?;
        if parameters.len() < plan.parameters.len() {
            return Err(SqlError::ParameterCount {
                expected: plan.parameters.len(),
                actual: parameters.len(),
            });
        }
        if !transaction.has_local_rows {
            let schema = &transaction.snapshot.schema;
            let mut tables = plan.action.list_tables().filter_map(|id| schema.get_table(id));
            tables.try_for_each(|table| {
                if !transaction.unknown_tables.contains(&table.id) {
                    return require_synced_table(table);
                }
                Err(SqlError::Invalid(format!(
                    "the rows of {} at this revision depend on an irreproducible migration; read the branch itself instead",
                    table.name
                )))
            })?;
        }
        let _budget = session.connection.enter_budget()?;
        let mut fork_reads = None;
        match &plan.action {
            PlanAction::Query(query) => {
                transaction.numbering.record_tables(&query.info.numbered_tables)?
            }
            PlanAction::Dml(_) => transaction.collect_fork_reads(),
        }
        if transaction.read_set.is_some()
            || transaction.is_recording_fork
            || transaction.last_reads.is_some()
        {
            let scope = &mut session.connection.get_context().lock().scope;
            scope.read_set = Some(ReadSet::default());
            scope.read_columns = match &plan.action {
                PlanAction::Query(query) => query.info.reads.clone(),
                PlanAction::Dml(plan) => plan.read_columns.clone(),
            };
            if transaction.is_recording_fork {
                let reads = Arc::new(ReadSet::from_whole_tables(&scope.read_columns));
                transaction.lock_fork_reads().running.push(Arc::clone(fork_reads.insert(reads)));
            }
        }
        let result = match &plan.action {
            PlanAction::Query(query) => sink.begin(&query.info.columns).and_then(|()| {
                session
                    .connection
                    .run(query, parameters, |row| sink.push_row(row).map(ControlFlow::Continue))
                    .map(|()| Outcome::default())
            }),
            PlanAction::Dml(plan) => execute_dml(
                &session.connection,
                &self.context,
                &self.interrupt,
                transaction,
                plan,
                parameters,
                sink,
            ),
        };
        let mut statement_reads = session.connection.get_context().lock().scope.read_set.take();
        if let (PlanAction::Query(_), Some(reads)) = (&plan.action, &mut statement_reads) {
            reads.record_key_scans(&transaction.snapshot.schema);
        }
        let returning = match &plan.action {
            PlanAction::Query(query) => Some(query),
            PlanAction::Dml(plan) => plan.returning.as_ref(),
        };
        if let Some((query, reads)) = returning.zip(statement_reads.as_mut()) {
            reads.record_returned_columns(&query.info.reads);
        }
        if let Some(last_reads) = &mut transaction.last_reads {
            *last_reads = statement_reads.clone().unwrap_or_default();
        }
        if let Some(running) = fork_reads {
            let mut forks = transaction.lock_fork_reads();
            forks.running.retain(|reads| !Arc::ptr_eq(reads, &running));
            forks.finished.merge(statement_reads.unwrap_or_default());
        } else if let Some((read_set, added)) = transaction.read_set.as_mut().zip(statement_reads) {
            read_set.merge(added);
        }
        result
    }

    /// Checks a query or a DML statement against the schema of `snapshot`, without running it.
    /// `declared_types` has the types of the parameters that the caller knows.
    pub fn describe(
        &mut self,
        snapshot: &Snapshot,
        statement: &Statement,
        declared_types: &[Option<ColumnType>],
    ) -> Result<Description, SqlError> {
        let scope = self.create_scope(snapshot, 0);
        let session = Session::open(&mut self.session, &self.options, snapshot)?;
        let _scope = session.connection.enter_scope(scope);
        session.describe(snapshot, statement, declared_types)
    }

    fn create_scope(&self, snapshot: &Snapshot, start_time: i64) -> Scope {
        let data = Some((self.context.nodes().clone(), snapshot.clone()));
        Scope { data, limits: self.limits.clone(), start_time, ..Scope::default() }
    }
}

/// Fails if `table` is local. A revision lacks its rows, which must not read as none.
pub fn require_synced_table(table: &TableSchema) -> Result<(), SqlError> {
    if !table.is_local {
        return Ok(());
    }
    let owner = if crate::metered::is_metered() { "remote" } else { "revision" };
    Err(SqlError::Invalid(format!("{} is a local table, so no {owner} has its rows", table.name)))
}

/// Refuses a value that no column can hold, for which SQLite would get another one.
fn validate_parameter(value: &Value) -> Result<(), SqlError> {
    match value {
        Value::Real(_) => ColumnType::Real.coerce(value.clone())?,
        Value::Timestamp(_) => ColumnType::Timestamp.coerce(value.clone())?,
        _ => return Ok(()),
    };
    Ok(())
}

/// Returns the columns of each of `views` under `schema`, or the reason why it cannot be queried.
pub fn describe_views(
    schema: &Arc<Schema>,
    views: &[View],
) -> Vec<Result<Vec<ResultColumn>, SqlError>> {
    let (snapshot, mut session) = (Snapshot::new(schema.clone()), None);
    let describe = |view: &View| {
        let query = Statement::parse(&format!("SELECT * FROM {}", quote_identifier(&view.name)))?;
        let session = Session::open(&mut session, &ConnectionOptions::default(), &snapshot)?;
        Ok(session.describe(&snapshot, &query, &[])?.columns)
    };
    views.iter().map(describe).collect()
}
