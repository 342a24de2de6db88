//! One in-memory SQLite connection for one schema.
//!
//! SQLite only ever runs read-only statements. Tables are eponymous virtual tables and views are
//! created on first mention, so opening costs almost nothing per table.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::ControlFlow;
use std::sync::{Arc, Once};

use anabranch_table::{AsValueRef, Row, Schema, TableId, Value, View};
use rusqlite::config::DbConfig;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::limits::Limit;
use rusqlite::{CachedStatement, OpenFlags, ffi};

use super::context::Observations;
use super::functions::{FunctionRegistry, check_function};
use super::row_table::{register_bound_row, register_external_table};
use super::types::{convert_value, parse_declared_type, register_collations};
use super::{BoundRow, Context, Mode, Scope, SqliteValue};
use crate::inference::TypeResolver;
use crate::limits::MAX_COMPUTED_VALUE_BYTES;
use crate::optimizer::rewrite_query;
use crate::scan::{SOURCE_TABLE, register_stored_table};
use crate::{
    ExternalFunction, ExternalTable, QueryInfo, ResultColumn, SqlError, Token, quote_identifier,
    tokenize, translate_dialect,
};

/// The bounds of the query cache, which is emptied when it exceeds one.
const MAX_CACHED_QUERY_COUNT: usize = 256;
const MAX_CACHED_SQL_BYTES: usize = 1 << 20;
/// The number of SQLite instructions between two checks of the [`QueryLimits`](crate::QueryLimits).
const INSTRUCTIONS_PER_CHECK: u16 = 1000;

/// What a connection offers besides the tables and views of its schema.
#[derive(Clone, Default)]
pub(crate) struct ConnectionOptions {
    /// The table whose selected rows appear as [`SOURCE_TABLE`].
    pub(crate) source_table: Option<TableId>,
    pub(crate) tables: Vec<Arc<ExternalTable>>,
    pub(crate) functions: Vec<ExternalFunction>,
}

/// A query that SQLite has accepted.
#[derive(Debug)]
pub(crate) struct Query {
    /// The text that SQLite prepares, which is also the key of its statement cache.
    pub(crate) sql: String,
    pub(crate) info: QueryInfo,
}

#[derive(Default)]
struct Definitions {
    /// By the text given to [`Connection::compile`].
    queries: HashMap<String, Arc<Query>>,
    query_bytes: usize,
    views: BTreeSet<String>,
    /// The table behind each name that is not in the schema.
    table_aliases: BTreeMap<String, TableId>,
}

pub(crate) struct Connection {
    sqlite: rusqlite::Connection,
    context: Context,
    schema: Arc<Schema>,
    mode: Mode,
    definitions: RefCell<Definitions>,
}

/// Clears the [`Scope`] of a connection when it is dropped.
pub(crate) struct ScopeGuard(Context);

impl Drop for ScopeGuard {
    fn drop(&mut self) {
        self.0.lock().scope = Scope::default();
    }
}

impl Connection {
    pub(crate) fn open(
        schema: &Arc<Schema>,
        mode: Mode,
        options: &ConnectionOptions,
    ) -> Result<Self, SqlError> {
        let context = Context::default();
        let sqlite = open_sqlite(&context)?;
        let registry = FunctionRegistry { connection: &sqlite, context: &context };
        registry.register_builtin_functions(mode)?;
        options
            .functions
            .iter()
            .try_for_each(|function| registry.register_external_function(function))?;
        options
            .tables
            .iter()
            .try_for_each(|table| register_external_table(&sqlite, &context, table))?;
        for table in schema.tables.values() {
            register_stored_table(&sqlite, &context, table, mode, false)?;
        }
        let mut definitions = Definitions::default();
        if let Some(table) = options.source_table {
            register_stored_table(&sqlite, &context, schema.require_table(table)?, mode, true)?;
            definitions.table_aliases.insert(SOURCE_TABLE.into(), table);
        }
        Ok(Self { sqlite, context, schema: schema.clone(), mode, definitions: definitions.into() })
    }

    pub(crate) fn schema(&self) -> &Arc<Schema> {
        &self.schema
    }

    pub(crate) fn get_context(&self) -> &Context {
        &self.context
    }

    pub(crate) fn has_schema(&self, schema: &Arc<Schema>) -> bool {
        Arc::ptr_eq(&self.schema, schema)
            || self.schema.chain_hash == schema.chain_hash && self.schema == *schema
    }

    /// Sets the inputs of the queries that are compiled and run while the guard lives.
    pub(crate) fn enter_scope(&self, scope: Scope) -> ScopeGuard {
        let mut state = self.context.lock();
        (state.scope, state.error) = (scope, None);
        ScopeGuard(self.context.clone())
    }

    pub(crate) fn is_cache_full(&self) -> bool {
        let definitions = self.definitions.borrow();
        definitions.queries.len() > MAX_CACHED_QUERY_COUNT
            || definitions.query_bytes > MAX_CACHED_SQL_BYTES
    }

    /// Discards all plans. A [`Query`] stays valid and is planned again when it runs.
    pub(crate) fn clear_cache(&self) {
        self.sqlite.flush_prepared_statement_cache();
        let mut definitions = self.definitions.borrow_mut();
        definitions.queries.clear();
        definitions.query_bytes = 0;
    }

    /// Returns the `FROM` item that reads the row given to [`Self::evaluate`] under `alias`.
    pub(crate) fn define_bound_row(
        &self,
        bound_row: BoundRow,
        alias: &str,
    ) -> Result<String, SqlError> {
        let name = bound_row.get_table_name();
        if self
            .definitions
            .borrow_mut()
            .table_aliases
            .insert(name.clone(), bound_row.table)
            .is_none()
        {
            register_bound_row(
                &self.sqlite,
                &self.context,
                bound_row,
                self.schema.require_table(bound_row.table)?,
            )?;
        }
        Ok(format!("{name} AS {}", quote_identifier(alias)))
    }

    /// Prepares and analyzes `sql`, which is one query in SQLite's dialect.
    pub(crate) fn compile(&self, sql: &str) -> Result<Arc<Query>, SqlError> {
        if let Some(query) = self.definitions.borrow().queries.get(sql) {
            return Ok(query.clone());
        }
        let tokens = tokenize(sql)?;
        self.define_views(&tokens)?;
        let resolver = self.create_resolver(&tokens);
        let rewritten = rewrite_query(sql, &tokens, &resolver, self.mode);
        let (statement, observations) = self.prepare_observed(&rewritten)?;
        let columns = statement.columns().map(|column| ResultColumn {
            name: column.name().to_owned(),
            column_type: column.decl_type().and_then(parse_declared_type),
        });
        let mut info = self.resolve_observations(observations)?;
        info.columns = columns.collect();
        resolver.complete_columns(sql, &tokens, &mut info.columns);
        let query = Arc::new(Query { sql: rewritten, info });
        let mut definitions = self.definitions.borrow_mut();
        definitions.query_bytes += sql.len();
        definitions.queries.insert(sql.to_owned(), query.clone());
        Ok(query)
    }

    /// Returns a resolver over the tables that `tokens` mention.
    pub(crate) fn create_resolver(&self, tokens: &[Token<'_>]) -> TypeResolver<'_> {
        TypeResolver::new(&self.schema, tokens, &self.definitions.borrow().table_aliases)
    }

    /// Runs `query` and passes each row to `visit`, which may take the values.
    pub(crate) fn run(
        &self,
        query: &Query,
        parameters: &[Value],
        mut visit: impl FnMut(&mut Row) -> Result<ControlFlow<()>, SqlError>,
    ) -> Result<(), SqlError> {
        let mut statement = self.prepare(&query.sql)?;
        let expected = statement.parameter_count();
        let parameters = parameters
            .get(..expected)
            .ok_or(SqlError::ParameterCount { expected, actual: parameters.len() })?;
        for (index, value) in parameters.iter().enumerate() {
            statement.raw_bind_parameter(index + 1, SqliteValue(value.as_value_ref()))?;
        }
        let mut rows = statement.raw_query();
        let mut values = Row::new();
        while let Some(row) =
            rows.next().map_err(|error| self.take_error().unwrap_or_else(|| error.into()))?
        {
            values.clear();
            values.reserve(query.info.columns.len());
            for (index, column) in query.info.columns.iter().enumerate() {
                values.push(convert_value(row.get_ref(index)?, column.column_type)?);
            }
            if visit(&mut values)?.is_break() {
                break;
            }
        }
        Ok(())
    }

    /// Runs `query` with `row` as the bound row, and returns its first result.
    pub(crate) fn evaluate(
        &self,
        query: &Query,
        parameters: &[Value],
        row: Row,
    ) -> Result<Option<Row>, SqlError> {
        self.context.lock().bound_row = row;
        let mut result = None;
        self.run(query, parameters, |values| {
            result = Some(std::mem::take(values));
            Ok(ControlFlow::Break(()))
        })?;
        Ok(result)
    }

    fn take_error(&self) -> Option<SqlError> {
        self.context.lock().error.take()
    }

    fn prepare(&self, sql: &str) -> Result<CachedStatement<'_>, SqlError> {
        self.sqlite.prepare_cached(sql).map_err(|error| self.convert_prepare_error(error))
    }

    fn convert_prepare_error(&self, error: rusqlite::Error) -> SqlError {
        self.take_error().unwrap_or_else(|| SqlError::from_prepare_error(error))
    }

    /// Prepares `sql` and returns what SQLite reported meanwhile.
    fn prepare_observed(&self, sql: &str) -> Result<(CachedStatement<'_>, Observations), SqlError> {
        let observe = || {
            self.context.lock().observations = Observations::default();
            let statement = self.prepare(sql)?;
            Ok((statement, std::mem::take(&mut self.context.lock().observations)))
        };
        let (statement, observations) = observe()?;
        if observations.is_authorized {
            return Ok((statement, observations));
        }
        // The statement came from the cache, so SQLite reported nothing.
        statement.discard();
        observe()
    }

    /// Creates the views that `tokens` mention, and those that they mention in turn.
    fn define_views(&self, tokens: &[Token<'_>]) -> Result<(), SqlError> {
        for view in
            tokens.iter().filter_map(|token| self.schema.find_view(&token.get_identifier()?))
        {
            if !self.definitions.borrow_mut().views.insert(view.name.clone()) {
                continue;
            }
            let result = self.define_view(view);
            if result.is_err() {
                self.definitions.borrow_mut().views.remove(&view.name);
                return result;
            }
        }
        Ok(())
    }

    fn define_view(&self, view: &View) -> Result<(), SqlError> {
        let query = translate_dialect(&view.query)?;
        let tokens = tokenize(&query)?;
        self.define_views(&tokens)?;
        let query = rewrite_query(&query, &tokens, &self.create_resolver(&tokens), self.mode);
        let names: Vec<_> = view.column_names.iter().map(|name| quote_identifier(name)).collect();
        let names =
            if names.is_empty() { String::new() } else { format!("({})", names.join(", ")) };
        let sql = format!("CREATE VIEW {}{names} AS {query}", quote_identifier(&view.name));
        self.sqlite.execute(&sql, []).map(drop).map_err(|error| self.convert_prepare_error(error))
    }

    /// Checks the tables and functions that a statement uses, and maps names to IDs.
    fn resolve_observations(&self, observations: Observations) -> Result<QueryInfo, SqlError> {
        observations.functions.iter().try_for_each(|name| check_function(name, self.mode))?;
        let mut info = QueryInfo { functions: observations.functions, ..QueryInfo::default() };
        for (name, column_names) in observations.named_reads {
            let table = match self.definitions.borrow().table_aliases.get(&name) {
                Some(table) => self.schema.tables.get(table),
                None => self.schema.find_table(&name),
            };
            if let Some(table) = table {
                let indexes = column_names.iter().filter_map(|name| table.find_column_index(name));
                info.reads
                    .entry(table.id)
                    .or_default()
                    .extend(indexes.map(|index| table.columns[index].id));
            } else if name.starts_with("sqlite_") || name.starts_with("pragma_") {
                // These describe SQLite's own empty database, so their answers would be wrong.
                return Err(SqlError::UnknownTable(name));
            }
        }
        for (table, column) in observations.planned_reads {
            info.reads.entry(table).or_default().insert(column);
        }
        Ok(info)
    }
}

fn open_sqlite(context: &Context) -> rusqlite::Result<rusqlite::Connection> {
    static CONFIGURE: Once = Once::new();
    // Memory statistics take a global lock on every allocation, which serializes parallel migrations.
    // SAFETY: The option takes one `int`. If SQLite is already initialized, the call only fails.
    CONFIGURE.call_once(|| unsafe {
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0);
    });
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let mut sqlite = rusqlite::Connection::open_in_memory_with_flags(flags)?;
    // SAFETY: The handle is open, and a null list keeps no module.
    unsafe { ffi::sqlite3_drop_modules(sqlite.handle(), std::ptr::null_mut()) };
    sqlite.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DML, false)?;
    sqlite.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DDL, false)?;
    sqlite.set_limit(Limit::SQLITE_LIMIT_ATTACHED, 0)?;
    sqlite.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_COMPUTED_VALUE_BYTES as i32)?;
    sqlite.set_prepared_statement_cache_capacity(2 * MAX_CACHED_QUERY_COUNT);
    register_collations(&sqlite)?;
    let (authorizer_context, progress_context) = (context.clone(), context.clone());
    sqlite.authorizer(Some(move |request: AuthContext<'_>| {
        observe_action(&authorizer_context, request.action)
    }))?;
    sqlite.progress_handler(
        INSTRUCTIONS_PER_CHECK.into(),
        Some(move || should_stop(&progress_context)),
    )?;
    Ok(sqlite)
}

fn observe_action(context: &Context, action: AuthAction<'_>) -> Authorization {
    let observations = &mut context.lock().observations;
    observations.is_authorized = true;
    match action {
        AuthAction::Read { table_name, column_name } => {
            let columns =
                observations.named_reads.entry(table_name.to_ascii_lowercase()).or_default();
            columns.insert(column_name.to_owned());
        }
        AuthAction::Function { function_name } => {
            observations.functions.insert(function_name.to_ascii_lowercase());
        }
        AuthAction::Attach { .. } | AuthAction::Pragma { .. } => return Authorization::Deny,
        _ => {}
    }
    Authorization::Allow
}

fn should_stop(context: &Context) -> bool {
    let mut state = context.lock();
    let result = state.scope.limits.consume_instructions(INSTRUCTIONS_PER_CHECK.into());
    result.map_err(|error| state.error.get_or_insert(error)).is_err()
}
