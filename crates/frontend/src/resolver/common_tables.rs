//! Resolves common table expressions and views where they are used.
//!
//! As in SQLite, an unused common table is never checked, and a used one sees the queries that
//! enclose its use. It is resolved only once unless it refers to one of them.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use anabranch_table::View;

use super::bindings::make_names_unique;
use super::context::{Context, Definition, Size};
use super::create_query_error;
use super::environment::Environment;
use super::query::{resolve_first_arm, resolve_query};
use crate::parser::parse_statement;
use crate::syntax::{self, Statement};
use crate::{Column, CommonTable, NodeId, Query, Result, Source, StatementError, get_stored_role};

/// The common tables of one `WITH` clause, each of which can refer to all of them.
pub(super) struct WithClause<'e> {
    /// By name, in lower case.
    tables: HashMap<String, (&'e syntax::CommonTable<'e>, RefCell<State>)>,
    outer: Environment<'e>,
    /// The names of those whose rows have random values.
    random_tables: RefCell<HashSet<String>>,
    /// Whether further uses are in queries that compute the tables again for each written row.
    pub is_recomputed: Cell<bool>,
}

#[derive(Clone)]
enum State {
    Unresolved,
    /// Its query is being resolved, and may not refer to it.
    Resolving,
    /// A use stands for this definition, which inside a recursive query is its current row.
    Resolved(Definition),
}

impl<'e> WithClause<'e> {
    pub fn new(definitions: &'e [syntax::CommonTable<'e>], outer: Environment<'e>) -> Result<Self> {
        let mut tables = HashMap::new();
        for table in definitions {
            let entry = (table, RefCell::new(State::Unresolved));
            if tables.insert(table.name.to_ascii_lowercase(), entry).is_some() {
                let message = format!("duplicate WITH table name: {}", table.name);
                return Err(StatementError::Invalid(message));
            }
        }
        Ok(Self { tables, outer, random_tables: RefCell::default(), is_recomputed: false.into() })
    }

    pub fn get_environment(&self) -> Environment<'_> {
        if self.tables.is_empty() {
            self.outer
        } else {
            Environment { with: Some(self), ..self.outer }
        }
    }
}

/// Resolves a use of the common table `name`, which is in lower case, if one is visible.
pub(super) fn resolve_common_table(
    context: &mut Context<'_>,
    environment: Environment<'_>,
    name: &str,
) -> Result<Option<Definition>> {
    let mut clauses = std::iter::successors(environment.with, |clause| clause.outer.with);
    let found = clauses.find_map(|clause| Some((clause, clause.tables.get(name)?)));
    let Some((clause, (table, state))) = found else { return Ok(None) };
    let earlier_count = context.random_use_count;
    let definition = resolve_use(context, environment, clause, table, state)?;
    if context.random_use_count > earlier_count || clause.random_tables.borrow().contains(name) {
        if clause.is_recomputed.get() {
            return Err(StatementError::Invalid(format!(
                "RETURNING and ON CONFLICT cannot read the common table {}, whose random values would be computed again; read the written column or that of `excluded`",
                table.name
            )));
        }
        clause.random_tables.borrow_mut().insert(name.to_owned());
        context.random_use_count += 1;
    }
    Ok(Some(definition))
}

fn resolve_use(
    context: &mut Context<'_>,
    environment: Environment<'_>,
    clause: &WithClause<'_>,
    table: &syntax::CommonTable<'_>,
    state: &RefCell<State>,
) -> Result<Definition> {
    match &*state.borrow() {
        State::Unresolved => {}
        State::Resolving => {
            return Err(StatementError::Invalid(format!("circular reference: {}", table.name)));
        }
        State::Resolved(definition) => {
            return context.budget.add_subtree(definition.size).map(|()| definition.clone());
        }
    }
    state.replace(State::Resolving);
    let earlier_counts = environment.list_reference_counts();
    let environment = Environment { with: Some(clause), ..environment };
    let result = resolve_definition(context, environment, table, state);
    let is_shared = earlier_counts == environment.list_reference_counts();
    let shared = result.as_ref().ok().filter(|_| is_shared);
    state.replace(shared.cloned().map_or(State::Unresolved, State::Resolved));
    result
}

fn resolve_definition(
    context: &mut Context<'_>,
    environment: Environment<'_>,
    table: &syntax::CommonTable<'_>,
    state: &RefCell<State>,
) -> Result<Definition> {
    let (id, is_recursive) = (NodeId::allocate(), is_recursive(table));
    let name_columns = |query: &Query| name_columns(&table.name, &table.column_names, query);
    let mut assumed_columns = None;
    if is_recursive {
        let first_arm = resolve_first_arm(context, environment, &table.query)?;
        context.inference.record_query(id, &first_arm);
        assumed_columns = Some(name_columns(&first_arm)?);
    }
    // The later arms read their own results, so their types are found by iteration. The sets only grow.
    loop {
        if let Some(columns) = assumed_columns.clone() {
            let (source, size) = (Source::Recursion(id), Size::default());
            state.replace(State::Resolved(Definition { source, columns, size }));
        }
        let start = context.budget.start_measurement();
        let query = resolve_query(context, environment, &table.query)?;
        let size = context.budget.finish_measurement(start);
        let mut columns = name_columns(&query)?;
        if let Some(assumed_columns) = &mut assumed_columns {
            for (column, assumed) in Arc::make_mut(&mut columns).iter_mut().zip(&**assumed_columns)
            {
                column.value_type |= assumed.value_type;
            }
            if std::mem::replace(assumed_columns, columns.clone()) != columns {
                continue;
            }
        }
        let (name, is_materialized) = (table.name.to_string(), table.is_materialized);
        let table = CommonTable { id, name, is_materialized, is_recursive, query };
        return Ok(Definition { source: Source::CommonTable(table.into()), columns, size });
    }
}

/// Returns whether `table` is in the FROM clause of one of its own arms after the first.
fn is_recursive(table: &syntax::CommonTable<'_>) -> bool {
    let is_reference = |join: &syntax::Join<'_>| {
        matches!(&join.source, syntax::Source::Named { name, has_schema: false, .. }
            if name.eq_ignore_ascii_case(&table.name))
    };
    let mut later_arms = table.query.arms.iter().skip(1);
    later_arms.any(
        |arm| matches!(arm, syntax::Arm::Select(select) if select.from.iter().any(is_reference)),
    )
}

/// Resolved views by name, which all statements with one catalog can share.
#[derive(Default)]
pub struct ViewCache(RefCell<HashMap<String, Definition>>);

/// Resolves a use of `view`, whose query sees none of the names of the statement.
pub(super) fn resolve_view<'c>(context: &mut Context<'c>, view: &'c View) -> Result<Definition> {
    let cache = context.catalog.view_cache;
    let cached = cache.and_then(|cache| cache.0.borrow().get(&view.name).cloned());
    if let Some(entry) = cached.map(Some).or_else(|| context.views.get(&*view.name).cloned()) {
        let message = || format!("view {} is circularly defined", view.name);
        let definition = entry.ok_or_else(|| StatementError::Invalid(message()))?;
        return context.budget.add_subtree(definition.size).map(|()| definition);
    }
    let parsed = parse_statement(&view.query)?;
    let (Statement::Query(query), false) = &parsed.tree else {
        return Err(create_query_error(&view.query));
    };
    if parsed.parameter_count > 0 {
        return Err(StatementError::Unsupported(format!(
            "the parameter in the view {}",
            view.name
        )));
    }
    context.views.insert(&view.name, None);
    let start = context.budget.start_measurement();
    // The names in a view are not in the text of the statement.
    let occurrences = std::mem::take(&mut context.occurrences);
    let is_new_text = std::mem::take(&mut context.inference.is_new_text);
    let role = std::mem::replace(&mut context.inference.role, get_stored_role(&view.query));
    let query = resolve_query(context, Environment::default(), query)?;
    context.inference.role = role;
    (context.occurrences, context.inference.is_new_text) = (occurrences, is_new_text);
    let definition = Definition {
        size: context.budget.finish_measurement(start),
        columns: name_columns(&view.name, &view.column_names, &query)?,
        source: Source::View { name: view.name.clone(), query: query.into() },
    };
    context.views.insert(&view.name, Some(definition.clone()));
    if let Some(cache) = cache {
        cache.0.borrow_mut().insert(view.name.clone(), definition.clone());
    }
    Ok(definition)
}

/// Returns the columns of `table`, which is `query` with the column list `names`, if that has any.
fn name_columns(table: &str, names: &[impl AsRef<str>], query: &Query) -> Result<Arc<[Column]>> {
    let mut columns = query.list_columns();
    if !names.is_empty() && names.len() != columns.len() {
        let (value_count, name_count) = (columns.len(), names.len());
        let message = format!("table {table} has {value_count} values for {name_count} columns");
        return Err(StatementError::Invalid(message));
    }
    columns.iter_mut().zip(names).for_each(|(column, name)| column.name = name.as_ref().into());
    Ok(make_names_unique(columns))
}
