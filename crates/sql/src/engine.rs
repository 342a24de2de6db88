//! Runs users' queries and DML statements.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anabranch_table::{ColumnType, Schema, Snapshot, TableId, Value, View};
use anabranch_tree::{BulkContext, NodeStore};

use crate::description::TypePredictor;
use crate::dml::{DmlPlan, execute_dml};
use crate::scan::get_size_class;
use crate::sqlite::{Connection, ConnectionOptions, Mode, Query, Scope};
use crate::syntax::{
    align_select_list, find_explained_statement, quote_identifier, remove_alias,
    translate_statement,
};
use crate::{
    Description, Dml, ExternalFunction, ExternalTable, Outcome, QueryLimits, ReadSet, ResultColumn,
    RowSink, SqlError, Statement, StatementKind, Transaction, tokenize,
};

/// The number of plans above which the cache is emptied.
const MAX_CACHED_PLAN_COUNT: usize = 256;

/// Cancels the statement that an [`Engine`] is running, from any thread.
#[derive(Clone, Debug, Default)]
pub struct InterruptHandle(Arc<AtomicBool>);

impl InterruptHandle {
    /// Makes the running statement fail with [`SqlError::Cancelled`]. It does not affect later ones.
    pub fn interrupt(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    pub(crate) fn check(&self) -> Result<(), SqlError> {
        if self.is_interrupted() { Err(SqlError::Cancelled) } else { Ok(()) }
    }

    fn is_interrupted(&self) -> bool {
        self.0.load(Ordering::Relaxed)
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

struct Session {
    connection: Connection,
    /// By the text of the statement.
    plans: HashMap<String, Arc<Plan>>,
}

struct Plan {
    /// The statement in SQLite's dialect.
    sql: String,
    parameter_count: usize,
    action: PlanAction,
    /// The size class that each table had when SQLite chose the plan.
    size_classes: Vec<(TableId, u32)>,
}

enum PlanAction {
    Query(Arc<Query>),
    Dml(Box<DmlPlan>),
}

impl PlanAction {
    /// Returns the query that reads the tables.
    fn get_query(&self) -> &Query {
        match self {
            Self::Query(query) => query,
            Self::Dml(plan) => &plan.selection,
        }
    }
}

impl Engine {
    /// Returns an engine that reads trees from `nodes`. A large DML statement also writes to it.
    pub fn new(nodes: NodeStore) -> Self {
        let interrupt = InterruptHandle::default();
        let handle = interrupt.clone();
        let limits = QueryLimits {
            instruction_limit: None,
            is_cancelled: Some(Arc::new(move || handle.is_interrupted())),
        };
        let context = BulkContext::new(&nodes).with_cancellation(interrupt.0.clone());
        Self { context, options: ConnectionOptions::default(), interrupt, limits, session: None }
    }

    /// Replaces the node store with that of `context`, under which a large DML statement also sorts
    /// its index entries. Without a scratch directory in `context`, that sort stays in memory.
    /// Cached plans stay valid.
    pub fn set_bulk_context(&mut self, context: BulkContext) {
        self.context = context.with_cancellation(self.interrupt.0.clone());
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
        self.interrupt.0.store(false, Ordering::Relaxed);
        let mut scope = self.create_scope(&transaction.snapshot, transaction.get_start_time());
        scope.read_set = transaction.read_set.is_some().then(ReadSet::default);
        let session = open_session(&mut self.session, &self.options, &transaction.snapshot)?;
        let _scope = session.connection.enter_scope(scope);
        let plan = session.get_plan(&transaction.snapshot, statement)?;
        if parameters.len() < plan.parameter_count {
            return Err(SqlError::ParameterCount {
                expected: plan.parameter_count,
                actual: parameters.len(),
            });
        }
        let result = match &plan.action {
            PlanAction::Query(query) => {
                sink.begin(&query.info.columns)?;
                session
                    .connection
                    .run(query, parameters, |row| sink.push_row(row).map(ControlFlow::Continue))
                    .map(|()| Outcome::default())
            }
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
        let statement_reads = session.connection.get_context().lock().scope.read_set.take();
        if let Some((read_set, added)) = transaction.read_set.as_mut().zip(statement_reads) {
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
        let session = open_session(&mut self.session, &self.options, snapshot)?;
        let _scope = session.connection.enter_scope(scope);
        session.describe(snapshot, statement, declared_types)
    }

    fn create_scope(&self, snapshot: &Snapshot, start_time: i64) -> Scope {
        let data = Some((self.context.nodes().clone(), snapshot.clone()));
        Scope { data, source_rows: None, limits: self.limits.clone(), start_time, read_set: None }
    }
}

/// Returns the columns of each of `views` under `schema`, or the reason why it cannot be queried.
pub fn describe_views(
    schema: &Arc<Schema>,
    views: &[View],
) -> Vec<Result<Vec<ResultColumn>, SqlError>> {
    let (snapshot, mut session) = (Snapshot::new(schema.clone()), None);
    let describe = |view: &View| {
        let query = Statement::parse(&format!("SELECT * FROM {}", quote_identifier(&view.name)))?;
        let session = open_session(&mut session, &ConnectionOptions::default(), &snapshot)?;
        Ok(session.describe(&snapshot, &query, &[])?.columns)
    };
    views.iter().map(describe).collect()
}

fn open_session<'a>(
    session: &'a mut Option<Session>,
    options: &ConnectionOptions,
    snapshot: &Snapshot,
) -> Result<&'a mut Session, SqlError> {
    session.take_if(|session| !session.connection.has_schema(&snapshot.schema));
    Ok(match session {
        Some(session) => session,
        None => {
            let connection = Connection::open(&snapshot.schema, Mode::Interactive, options)?;
            session.insert(Session { connection, plans: HashMap::new() })
        }
    })
}

impl Session {
    fn describe(
        &mut self,
        snapshot: &Snapshot,
        statement: &Statement,
        declared_types: &[Option<ColumnType>],
    ) -> Result<Description, SqlError> {
        let plan = self.get_plan(snapshot, statement)?;
        let tokens = tokenize(&plan.sql)?;
        let mut parameter_types = vec![None; plan.parameter_count];
        let mut columns: Vec<_> = match &plan.action {
            PlanAction::Query(query) => query.info.columns.clone(),
            PlanAction::Dml(plan) => {
                plan.infer_parameter_types(&mut parameter_types)?;
                plan.returning.iter().flat_map(|query| query.info.columns.clone()).collect()
            }
        };
        let resolver = self.connection.create_resolver(&tokens);
        resolver.infer_parameter_types(&tokens, &mut parameter_types);
        for (inferred, declared) in parameter_types.iter_mut().zip(declared_types) {
            *inferred = declared.or(*inferred);
        }
        let predictor = TypePredictor { resolver: &resolver, parameter_types: &parameter_types };
        for (item, index) in align_select_list(&tokens, columns.len()) {
            let column_type = &mut columns[index].column_type;
            *column_type = column_type.or_else(|| predictor.predict_type(remove_alias(item), 0));
        }
        Ok(Description { parameter_types, columns })
    }

    fn get_plan(
        &mut self,
        snapshot: &Snapshot,
        statement: &Statement,
    ) -> Result<Arc<Plan>, SqlError> {
        let get_class =
            |table: TableId| (table, get_size_class(snapshot.get_rows_tree(table).len()));
        let cached = self.plans.get(statement.text());
        if let Some(plan) =
            cached.filter(|plan| plan.size_classes.iter().all(|class| get_class(class.0) == *class))
        {
            return Ok(plan.clone());
        }
        if cached.is_some()
            || self.plans.len() > MAX_CACHED_PLAN_COUNT
            || self.connection.is_cache_full()
        {
            self.plans.clear();
            self.connection.clear_cache();
        }
        let translation = translate_statement(statement.text())?;
        if translation.sql.contains(['+', '-']) {
            let tokens = tokenize(&translation.sql)?;
            self.connection.create_resolver(&tokens).check_arithmetic(&tokens)?;
        }
        let action = self.compile_action(statement, &translation.sql)?;
        let query = action.get_query();
        let size_classes = query.info.reads.keys().copied().map(get_class).collect();
        let plan = Arc::new(Plan {
            sql: translation.sql,
            parameter_count: translation.parameter_count,
            action,
            size_classes,
        });
        self.plans.insert(statement.text().to_owned(), plan.clone());
        Ok(plan)
    }

    /// Compiles `statement`, whose translation is `sql`.
    fn compile_action(&self, statement: &Statement, sql: &str) -> Result<PlanAction, SqlError> {
        Ok(match statement.kind() {
            // Plain EXPLAIN also shows the plan, because SQLite's bytecode names none of the trees.
            StatementKind::Query if let Some(explained) = find_explained_statement(sql)? => {
                let action = self.compile_action(&explained, explained.text())?;
                PlanAction::Query(
                    self.connection
                        .compile(&format!("EXPLAIN QUERY PLAN {}", action.get_query().sql))?,
                )
            }
            StatementKind::Query => PlanAction::Query(self.connection.compile(sql)?),
            StatementKind::Dml(_) => {
                PlanAction::Dml(DmlPlan::compile(&self.connection, Dml::parse(sql)?)?.into())
            }
            _ => {
                return Err(SqlError::Invalid(format!(
                    "{sql:.40} is not a query or a DML statement"
                )));
            }
        })
    }
}
