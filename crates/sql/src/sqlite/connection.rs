//! One in-memory SQLite connection for one schema.
//!
//! SQLite runs only queries that the front end printed, in which views are expanded. Tables are
//! eponymous virtual tables, so opening costs almost nothing per table.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use anabranch_frontend::{
    self as frontend, Catalog, Column, PrintedQuery, Resolved, Select, ValueType, ViewCache,
    find_reads, print_query, print_query_with, resolve_default, resolve_statement,
};
use anabranch_table::{AsValueRef, Row, Schema, TableId, TableSchema, Value};
use rusqlite::config::DbConfig;
use rusqlite::limits::Limit;
use rusqlite::{CachedStatement, OpenFlags, ffi};

use super::conversions::unpack_row;
use super::functions::{FunctionRegistry, check_function};
use super::postgresql::COMPUTED_TABLES;
use super::row_table::{register_bound_rows, register_external_table};
use super::types::{apply_type, convert_value};
use super::{Context, Mode, Scope, SqliteValue};
use crate::limits::{MAX_COMPUTED_VALUE_BYTES, run_with_large_stack};
use crate::metered;
use crate::optimizer::replace_row_count;
use crate::scan::register_stored_table;
use crate::{ExtendedType, ExternalFunction, ExternalTable, QueryInfo, ResultColumn, SqlError};

/// The bounds of the query cache, which is emptied when it exceeds one.
const MAX_CACHED_QUERY_COUNT: usize = 256;
const MAX_CACHED_SQL_BYTES: usize = 1 << 20;
/// The number of SQLite instructions between two checks of the [`QueryLimits`](crate::QueryLimits).
const INSTRUCTIONS_PER_CHECK: u16 = 1000;
/// The length of a pattern of `LIKE` or `GLOB` that any thread's stack suffices for.
const MAX_SHORT_PATTERN_BYTES: i32 = 500;

/// What a connection offers besides the tables and views of its schema.
#[derive(Clone, Default)]
pub(crate) struct ConnectionOptions {
    /// The table whose selected rows appear as [`crate::SOURCE_TABLE`].
    pub(crate) source_table: Option<TableId>,
    pub(crate) tables: Vec<Arc<ExternalTable>>,
    pub(crate) functions: Vec<ExternalFunction>,
}

/// A query that SQLite has accepted.
#[derive(Debug)]
pub(crate) struct Query {
    /// Its text is also the key of SQLite's statement cache.
    pub(crate) printed: PrintedQuery,
    pub(crate) info: QueryInfo,
}

impl Query {
    /// Replaces `values` with the result columns of `row`.
    fn read_row(&self, row: &rusqlite::Row<'_>, values: &mut Row) -> Result<(), SqlError> {
        let columns = &self.info.columns;
        let mut packed_columns = &self.printed.packed_columns[..];
        values.clear();
        values.reserve(columns.len());
        let mut index = 0;
        while let Some(column) = columns.get(values.len()) {
            let raw = row.get_ref(index)?;
            match packed_columns {
                [(packed_index, column_count), later @ ..] if *packed_index == index => {
                    for value in unpack_row(raw, *column_count)? {
                        values.push(apply_type(value, columns[values.len()].column_type)?);
                    }
                    packed_columns = later;
                }
                _ => values.push(convert_value(raw, column.column_type)?),
            }
            index += 1;
        }
        Ok(())
    }
}

#[derive(Default)]
struct Definitions {
    /// The texts that were prepared since the cache was emptied, and their total length.
    queries: HashSet<String>,
    query_bytes: usize,
    /// The tables whose bound rows are registered.
    bound_tables: BTreeSet<TableId>,
    /// By table and column index.
    defaults: BTreeMap<(TableId, usize), Arc<Query>>,
}

pub(crate) struct Connection {
    sqlite: rusqlite::Connection,
    context: Context,
    schema: Arc<Schema>,
    mode: Mode,
    source_table: Option<TableId>,
    external_tables: Vec<Arc<ExternalTable>>,
    definitions: RefCell<Definitions>,
    view_cache: ViewCache,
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
        if metered::is_metered() {
            metered::register_metered_functions(&sqlite)?;
            // The allocator counts what sorts and temporary tables keep in memory.
            sqlite.execute_batch("PRAGMA temp_store = MEMORY")?;
        }
        options
            .functions
            .iter()
            .try_for_each(|function| registry.register_external_function(function))?;
        options
            .tables
            .iter()
            .try_for_each(|table| register_external_table(&sqlite, &context, table))?;
        for table in COMPUTED_TABLES.iter() {
            register_external_table(&sqlite, &context, table)?;
        }
        for table in schema.tables.values() {
            register_stored_table(&sqlite, &context, table, mode, false)?;
        }
        if let Some(table) = options.source_table {
            register_stored_table(&sqlite, &context, schema.require_table(table)?, mode, true)?;
        }
        Ok(Self {
            sqlite,
            context,
            schema: schema.clone(),
            mode,
            source_table: options.source_table,
            external_tables: options.tables.clone(),
            definitions: RefCell::default(),
            view_cache: ViewCache::default(),
        })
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

    /// Applies the limits of the thread's budget, if it has one, until the result is dropped.
    pub(crate) fn enter_budget(&self) -> Result<Option<impl Drop>, SqlError> {
        if !metered::is_metered() {
            return Ok(None);
        }
        self.sqlite.set_limit(Limit::SQLITE_LIMIT_LENGTH, metered::MAX_VALUE_BYTES as i32)?;
        Ok(Some(metered::watch_connection(&self.sqlite)))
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

    /// Lets queries read the row of `table` that is given to [`Self::evaluate`].
    pub(crate) fn define_bound_rows(&self, table: &Arc<TableSchema>) -> Result<(), SqlError> {
        if self.definitions.borrow_mut().bound_tables.insert(table.id) {
            register_bound_rows(&self.sqlite, &self.context, table)?;
        }
        Ok(())
    }

    /// Resolves the statement `text` against the tables of this connection.
    pub(crate) fn resolve_statement(
        &self,
        text: &str,
        role: frontend::TextRole,
        parameter_types: &[ValueType],
    ) -> Result<Resolved, SqlError> {
        let find_table = |name: &str| {
            let mut tables = self.external_tables.iter();
            Some(tables.rfind(|table| table.name.eq_ignore_ascii_case(name))?.list_columns())
        };
        let (schema, source_table) = (&*self.schema, self.source_table);
        let mut catalog = Catalog {
            source_table,
            find_external_table: Some(&find_table),
            view_cache: Some(&self.view_cache),
            is_new_text: true,
            role,
            ..Catalog::new(schema)
        };
        if metered::is_metered() {
            catalog.max_expanded_node_count = metered::MAX_EXPANDED_NODE_COUNT;
        }
        Ok(resolve_statement(&catalog, text, parameter_types)?)
    }

    /// Prints and prepares `query`.
    pub(crate) fn compile(&self, query: frontend::Query) -> Result<Query, SqlError> {
        let printed = match self.mode {
            Mode::Interactive => print_query_with(&query, &replace_row_count),
            Mode::Deterministic => print_query(&query),
        };
        let reads = find_reads(&query);
        // SQLite's tree of a large statement can reuse the memory.
        drop(query);
        let mut compiled = self.compile_printed(printed)?;
        compiled.info.reads = reads;
        Ok(compiled)
    }

    /// Prepares `printed` and checks its functions. The result lists no reads.
    pub(crate) fn compile_printed(&self, printed: PrintedQuery) -> Result<Query, SqlError> {
        self.context.lock().planned_table_count = printed.tables.len();
        run_on_stack(printed.is_deep, || self.prepare(&printed.sql).map(drop))?;
        printed.functions.iter().try_for_each(|name| check_function(name, self.mode))?;
        let mut definitions = self.definitions.borrow_mut();
        if definitions.queries.insert(printed.sql.clone()) {
            definitions.query_bytes += printed.sql.len();
        }
        let columns = printed.columns.iter().map(|column| ResultColumn {
            name: column.name.clone(),
            column_type: column.value_type.get_column_type(),
            extended_type: ExtendedType::from_value_type(column.value_type),
        });
        Ok(Query {
            info: QueryInfo { columns: columns.collect(), ..QueryInfo::default() },
            printed,
        })
    }

    /// Returns the query that yields the default of a column.
    pub(crate) fn compile_default(
        &self,
        table: &TableSchema,
        column_index: usize,
    ) -> Result<Arc<Query>, SqlError> {
        let key = (table.id, column_index);
        if let Some(query) = self.definitions.borrow().defaults.get(&key) {
            return Ok(query.clone());
        }
        let select = Select::new(vec![resolve_default(table, column_index)?.into()], Vec::new());
        let query = Arc::new(self.compile(select.into())?);
        self.definitions.borrow_mut().defaults.insert(key, query.clone());
        Ok(query)
    }

    /// Returns the query that yields the plan of `query`.
    pub(crate) fn explain_query(&self, query: &Query) -> Result<Query, SqlError> {
        let columns = ["id", "parent", "notused", "detail"].map(|name| Column {
            name: name.into(),
            value_type: if name == "detail" { ValueType::TEXT } else { ValueType::INTEGER },
            is_hidden: false,
        });
        let sql = format!("EXPLAIN QUERY PLAN {}", query.printed.sql);
        let is_deep = query.printed.is_deep;
        let printed =
            PrintedQuery { sql, columns: columns.into(), is_deep, ..PrintedQuery::default() };
        let mut explanation = self.compile_printed(printed)?;
        explanation.info.reads.clone_from(&query.info.reads);
        Ok(explanation)
    }

    /// Runs `query` and passes each row to `visit`, which may take the values.
    pub(crate) fn run(
        &self,
        query: &Query,
        parameters: &[Value],
        visit: impl FnMut(&mut Row) -> Result<ControlFlow<()>, SqlError>,
    ) -> Result<(), SqlError> {
        let PrintedQuery { is_deep, has_long_pattern, .. } = query.printed;
        run_on_stack(is_deep || has_long_pattern, || self.visit_rows(query, parameters, visit))
    }

    fn visit_rows(
        &self,
        query: &Query,
        parameters: &[Value],
        mut visit: impl FnMut(&mut Row) -> Result<ControlFlow<()>, SqlError>,
    ) -> Result<(), SqlError> {
        let mut statement = self.prepare(&query.printed.sql)?;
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
            query.read_row(row, &mut values)?;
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
        let mut keep_row = |values: &mut Row| {
            result = Some(std::mem::take(values));
            Ok(ControlFlow::Break(()))
        };
        // Mapping a large stack takes longer than most expressions, so short patterns do without one.
        if query.printed.has_long_pattern && !query.printed.is_deep {
            const LIMIT: Limit = Limit::SQLITE_LIMIT_LIKE_PATTERN_LENGTH;
            let limit = self.sqlite.set_limit(LIMIT, MAX_SHORT_PATTERN_BYTES)?;
            let outcome = self.visit_rows(query, parameters, &mut keep_row);
            self.sqlite.set_limit(LIMIT, limit)?;
            if !matches!(&outcome, Err(SqlError::Evaluation(it)) if it.contains("pattern too complex"))
            {
                return outcome.map(|()| result);
            }
        }
        self.run(query, parameters, keep_row)?;
        Ok(result)
    }

    fn take_error(&self) -> Option<SqlError> {
        self.context.lock().error.take()
    }

    fn prepare(&self, sql: &str) -> Result<CachedStatement<'_>, SqlError> {
        let convert_error =
            |error| self.take_error().unwrap_or_else(|| SqlError::from_prepare_error(error));
        metered::with_failing_allocations(true, || self.sqlite.prepare_cached(sql))
            .map_err(convert_error)
    }
}

/// Runs `body`, in which SQLite prepares or runs a query. SQLite never checks its stack, and what one
/// thread has accepted must not abort a process whose threads have less.
fn run_on_stack<T>(is_deep: bool, body: impl FnOnce() -> T) -> T {
    if is_deep { run_with_large_stack(body) } else { body() }
}

fn open_sqlite(context: &Context) -> rusqlite::Result<rusqlite::Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let mut sqlite = rusqlite::Connection::open_in_memory_with_flags(flags)?;
    // SAFETY: The handle is open, and a null list keeps no module.
    unsafe { ffi::sqlite3_drop_modules(sqlite.handle(), std::ptr::null_mut()) };
    sqlite.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DML, false)?;
    sqlite.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DDL, false)?;
    sqlite.set_limit(Limit::SQLITE_LIMIT_ATTACHED, 0)?;
    sqlite.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_COMPUTED_VALUE_BYTES as i32)?;
    sqlite.set_prepared_statement_cache_capacity(2 * MAX_CACHED_QUERY_COUNT);
    let progress_context = context.clone();
    sqlite.progress_handler(
        INSTRUCTIONS_PER_CHECK.into(),
        Some(move || should_stop(&progress_context)),
    )?;
    Ok(sqlite)
}

fn should_stop(context: &Context) -> bool {
    let mut state = context.lock();
    let result = state.scope.limits.consume_instructions(INSTRUCTIONS_PER_CHECK.into());
    let result = result.and(metered::charge_instructions(INSTRUCTIONS_PER_CHECK.into()));
    result.map_err(|error| state.error.get_or_insert(error)).is_err()
}
