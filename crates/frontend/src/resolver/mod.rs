//! Turns a syntax tree into a resolved tree.
//!
//! The rules for names are those of `resolve.c` and `select.c` in SQLite. Each function takes the
//! [`Context`] of the whole statement and the [`Environment`] of names at its position.

mod bindings;
mod catalog;
mod common_tables;
mod context;
mod dml;
mod environment;
mod expression;
mod from_clause;
mod occurrences;
mod query;
mod select;
mod window;

use std::collections::BTreeSet;
use std::sync::Arc;

use anabranch_table::{Schema, TableSchema};
pub use catalog::Catalog;
pub use common_tables::ViewCache;
use context::Context;
use environment::{Environment, Scope};
use from_clause::FromClause;
pub use occurrences::SchemaObject;
pub(crate) use query::list_column_values;

use crate::parser::{parse_expression, parse_statement};
use crate::syntax::Statement;
use crate::typing::{convert_condition, convert_json_results};
use crate::{
    Expression, Item, Mutation, Parameter, Query, Result, Select, StatementError, TableRows,
    ValueType, get_stored_role,
};

/// A query or a DML statement with its meaning.
#[derive(Clone, Debug)]
pub struct Resolved {
    /// What the statement does.
    pub action: Action,
    /// Whether the statement follows `EXPLAIN`.
    pub is_explain: bool,
    /// One element for each parameter number up to the largest.
    pub parameters: Vec<Parameter>,
}

/// What a statement does.
#[derive(Clone, Debug)]
pub enum Action {
    /// It returns rows.
    Query(Query),
    /// It writes rows.
    Mutation(Box<Mutation>),
}

/// Resolves a query or a DML statement. A parameter that `parameter_types` omits has the type
/// [`ValueType::UNKNOWN`].
pub fn resolve_statement(
    catalog: &Catalog<'_>,
    text: &str,
    parameter_types: &[ValueType],
) -> Result<Resolved> {
    let parsed = parse_statement(text)?;
    let mut context = Context::new(catalog, &parsed, parameter_types);
    let (statement, is_explain) = parsed.tree;
    let mut action = match statement {
        Statement::Query(query) => {
            Action::Query(query::resolve_query(&mut context, Environment::default(), &query)?)
        }
        Statement::Dml(dml) => Action::Mutation(dml::resolve_dml(&mut context, &dml)?.into()),
    };
    let result = match &mut action {
        Action::Query(query) => Some(query),
        Action::Mutation(mutation) => mutation.returning.as_mut(),
    };
    result.into_iter().for_each(|query| convert_json_results(&context.inference, query));
    Ok(Resolved { action, is_explain, parameters: context.inference.parameters })
}

/// Resolves a statement that must be a query.
pub fn resolve_query(catalog: &Catalog<'_>, text: &str) -> Result<Query> {
    match resolve_statement(catalog, text, &[])? {
        Resolved { action: Action::Query(query), is_explain: false, .. } => Ok(query),
        _ => Err(create_query_error(text)),
    }
}

/// As [`resolve_query`], and also returns the byte offsets of the names that denote `object`.
pub fn find_occurrences(
    catalog: &Catalog<'_>,
    text: &str,
    object: SchemaObject,
) -> Result<(Query, BTreeSet<usize>)> {
    let parsed = parse_statement(text)?;
    let (Statement::Query(query), false) = &parsed.tree else {
        return Err(create_query_error(text));
    };
    let mut context = Context::new(catalog, &parsed, &[]);
    context.occurrences.object = Some(object);
    let query = query::resolve_query(&mut context, Environment::default(), query)?;
    Ok((query, context.occurrences.offsets))
}

fn create_query_error(text: &str) -> StatementError {
    StatementError::Syntax(format!("expected a query, found {text:.40}"))
}

/// Returns the query that yields the condition `text` for the [`TableRows::Bound`] row of `table`.
/// Subqueries, parameters, aggregates and window functions are refused.
pub fn resolve_check(table: &Arc<TableSchema>, text: &str) -> Result<Query> {
    resolve_isolated(Some(table), text, Strictness::Typed).map(Query::from)
}

/// As [`resolve_check`], with the refusals of [`Catalog::is_new_text`].
pub fn resolve_new_check(table: &Arc<TableSchema>, text: &str) -> Result<Query> {
    resolve_isolated(Some(table), text, Strictness::NewText).map(Query::from)
}

/// As [`resolve_check`], but an operation on the wrong types has SQLite's result. A schema can have
/// a constraint that would be refused today, and its table must stay writable.
pub fn resolve_stored_check(table: &Arc<TableSchema>, text: &str) -> Result<Query> {
    resolve_isolated(Some(table), text, Strictness::Lenient).map(Query::from)
}

/// As [`resolve_check`], for an expression that reads no row.
pub fn resolve_constant(text: &str) -> Result<Query> {
    resolve_isolated(None, text, Strictness::Typed).map(Query::from)
}

/// Returns the value of `DEFAULT` for a column. That of a content key is NULL, which derives it.
pub fn resolve_default(table: &TableSchema, column_index: usize) -> Result<Expression> {
    match &table.columns[column_index].default {
        Some(text) if !table.is_content_key(column_index) => {
            Ok(resolve_isolated(None, text, Strictness::Lenient)?.results.remove(0).expression)
        }
        _ => Ok(Expression::default()),
    }
}

/// Which refusals apply to a constraint or a default.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Strictness {
    Lenient,
    Typed,
    NewText,
}

fn resolve_isolated(
    table: Option<&Arc<TableSchema>>,
    text: &str,
    strictness: Strictness,
) -> Result<Select> {
    let parsed = parse_expression(text)?;
    if parsed.has_query || parsed.parameter_count > 0 {
        let construct = if parsed.has_query { "subquery" } else { "parameter" };
        return Err(StatementError::Unsupported(format!("the {construct} in ({text})")));
    }
    let schema = Schema::default();
    let catalog = Catalog { role: get_stored_role(text), ..Catalog::new(&schema) };
    let mut context = Context::new(&catalog, &parsed, &[]);
    context.inference.is_lenient = strictness == Strictness::Lenient;
    context.inference.is_new_text = strictness == Strictness::NewText;
    let item = table.map(|table| Item::from_table(table, TableRows::Bound));
    let from = item.map(FromClause::from_item).unwrap_or_default();
    let scope = Scope::new(&from.bindings, Environment::default());
    let mut value =
        expression::resolve_expression(&mut context, scope.get_environment(), &parsed.tree)?;
    if table.is_some() {
        convert_condition(&mut context.inference, &mut value)?;
    }
    Ok(Select::new(vec![value.into()], from.joins.into_unconditional()))
}
