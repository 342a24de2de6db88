//! Resolves one SELECT, and the `ORDER BY` terms that refer to it.

use std::collections::BTreeMap;

use super::context::{Context, Size};
use super::environment::{Environment, ResultColumn, Results, Scope};
use super::expression::{parse_integer, resolve_condition, resolve_expression};
use super::from_clause::FromClause;
use crate::limits::{MAX_LIST_LENGTH, check_limit};
use crate::syntax::{self, ExpressionKind as Syntax};
use crate::typing::{collate_json_values, convert_json_key};
use crate::{
    CAST_FUNCTION, Expression, ExpressionKind, NodeId, Operator, Output, Result, Select, SortTerm,
    StatementError, ValueType,
};

/// The `ORDER BY` of a query, whose arms resolve its terms in turn.
pub(super) struct SortKeys<'s> {
    terms: &'s [SortTerm<syntax::Expression<'s>>],
    /// In a compound query, a term must match a result column of one of the arms.
    is_compound: bool,
    keys: Vec<Option<Expression>>,
    /// Why a term was invalid in an arm, by its index. Another arm may still match it.
    errors: BTreeMap<usize, StatementError>,
}

impl<'s> SortKeys<'s> {
    pub fn new(terms: &'s [SortTerm<syntax::Expression<'s>>], is_compound: bool) -> Self {
        Self { terms, is_compound, keys: vec![None; terms.len()], errors: BTreeMap::new() }
    }

    /// Resolves the remaining terms in `scope`, as far as that is possible.
    pub fn resolve_terms(&mut self, context: &mut Context<'_>, scope: &Scope<'_>) -> Result<()> {
        for (term_index, key) in self.keys.iter_mut().enumerate() {
            let term = &self.terms[term_index].expression;
            if !self.is_compound {
                *key = Some(resolve_term(context, scope, term, Clause::OrderBy)?);
            } else if let (None, Some(results)) = (&key, scope.results) {
                let index = match find_result(context, results, term, Clause::OrderBy)? {
                    None => match find_equal_result(context, scope, results, term.skip_modifiers())
                    {
                        Err(error @ StatementError::Limit(_)) => return Err(error),
                        Err(error @ StatementError::Invalid(_)) => {
                            self.errors.insert(term_index, error);
                            None
                        }
                        index => index.unwrap_or_default(),
                    },
                    index => index,
                };
                let kind = index.map(ExpressionKind::Position);
                let position =
                    kind.map(|kind| Expression::new(kind, Vec::new(), ValueType::UNKNOWN));
                *key = position.map(|position| copy_collation(term, position));
            }
        }
        Ok(())
    }

    pub fn into_terms(mut self) -> Result<Vec<SortTerm<Expression>>> {
        let create_term = |(index, (term, key)): (usize, (&SortTerm<_>, Option<_>))| {
            let message =
                || format!("ORDER BY term {} does not match any result column", index + 1);
            let take_error =
                || self.errors.remove(&index).unwrap_or_else(|| StatementError::Invalid(message()));
            Ok(term.with_expression(key.ok_or_else(take_error)?))
        };
        self.terms.iter().zip(self.keys).enumerate().map(create_term).collect()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Clause {
    GroupBy,
    OrderBy,
}

pub(super) fn resolve_select(
    context: &mut Context<'_>,
    outer: Environment<'_>,
    syntax: &syntax::Select<'_>,
    sort_keys: &mut SortKeys<'_>,
) -> Result<Box<Select>> {
    let FromClause { bindings, joins } = FromClause::resolve_items(context, outer, &syntax.from)?;
    let mut scope = Scope { windows: &syntax.windows, ..Scope::new(&bindings, outer) };
    (scope.allows_aggregate, scope.allows_window) = (true, true);
    let results = resolve_results(context, &scope, &syntax.results)?;
    let mut select = Box::new(Select::new(Vec::new(), Vec::new()));
    (select.id, select.is_distinct) = (results.select, syntax.is_distinct);
    select.is_aggregate = bindings.aggregate_count.get() > 0 || !syntax.group_by.is_empty();

    (scope.results, scope.allows_aggregate, scope.allows_window) = (Some(&results), false, false);
    select.from = joins.resolve_conditions(context, scope.get_environment(), &syntax.from)?;
    select.filter = resolve_condition(context, scope.get_environment(), syntax.filter.as_ref())?;
    for term in &syntax.group_by {
        select.group_by.push(resolve_term(context, &scope, term, Clause::GroupBy)?);
    }

    scope.allows_aggregate = select.is_aggregate;
    select.having = resolve_condition(context, scope.get_environment(), syntax.having.as_ref())?;
    scope.allows_window = true;
    sort_keys.resolve_terms(context, &scope)?;
    // PostgreSQL expands the arrays after it has aggregated the rows.
    if let Some(syntax::Source::Arrays { is_from_results: true, .. }) =
        syntax.from.last().map(|it| &it.source)
        && (select.is_aggregate || bindings.window_count.get() > 0)
    {
        return Err(StatementError::Unsupported(
            "unnest() beside an aggregate or a window function".into(),
        ));
    }
    select.has_alias_references = results.is_referenced.get();
    select.results = results.into_outputs();
    for output in select.results.iter_mut().filter(|_| syntax.is_distinct) {
        context.inference.record_sort_key(&output.expression);
        collate_json_values(&context.inference, vec![&mut output.expression])?;
    }
    Ok(select)
}

/// Resolves the result columns of a SELECT or of `RETURNING`.
pub(super) fn resolve_results(
    context: &mut Context<'_>,
    scope: &Scope<'_>,
    outputs: &[syntax::Output<'_>],
) -> Result<Results> {
    let (bindings, mut columns) = (scope.bindings, Vec::new());
    for output in outputs {
        match output {
            syntax::Output::Star(table) => {
                expand_star(context, scope, table.as_ref(), &mut columns)?
            }
            syntax::Output::Expression { expression, alias, text } => {
                let earlier_counts = (bindings.aggregate_count.get(), bindings.window_count.get());
                let start = context.budget.start_measurement();
                let resolved = resolve_expression(context, scope.get_environment(), expression)?;
                let size = context.budget.finish_measurement(start);
                let name = match alias {
                    Some(alias) => alias.to_string(),
                    None => {
                        find_implicit_name(scope, expression, &resolved).unwrap_or((*text).into())
                    }
                };
                columns.push(ResultColumn {
                    output: Output { name, expression: resolved },
                    has_alias: alias.is_some(),
                    is_from_star: false,
                    has_aggregate: bindings.aggregate_count.get() > earlier_counts.0,
                    has_window: bindings.window_count.get() > earlier_counts.1,
                    size,
                });
            }
        }
        check_limit("number of result columns", columns.len(), MAX_LIST_LENGTH)?;
    }
    Ok(Results { select: NodeId::allocate(), columns, is_referenced: false.into() })
}

fn expand_star(
    context: &mut Context<'_>,
    scope: &Scope<'_>,
    table: Option<&(syntax::Name<'_>, usize)>,
    columns: &mut Vec<ResultColumn>,
) -> Result<()> {
    let outputs = match table {
        Some((table, offset)) => {
            let outputs = scope.bindings.expand_table_star(table)?;
            context.occurrences.record_qualifier(*offset, &outputs[0].expression);
            outputs
        }
        None => scope.bindings.expand_star()?,
    };
    context.budget.add_subtree(Size::from_node_count(outputs.len()))?;
    columns.extend(outputs.into_iter().map(|output| ResultColumn {
        output,
        has_alias: true,
        is_from_star: true,
        has_aggregate: false,
        has_window: false,
        size: Size::EXPRESSION,
    }));
    Ok(())
}

/// Returns the name of a result column without an alias, if it is a column or a strict cast.
fn find_implicit_name(
    scope: &Scope<'_>,
    syntax: &syntax::Expression<'_>,
    resolved: &Expression,
) -> Option<String> {
    match &syntax.skip_modifiers().kind {
        Syntax::Column(column) => {
            let declared =
                scope.bindings.find_column(column.table.as_deref(), &column.name).ok()?;
            Some(declared.map_or_else(|| column.name.to_string(), |declared| declared.name))
        }
        Syntax::Call(call) if call.name == CAST_FUNCTION => {
            Some(resolved.value_type.get_column_type()?.as_str().to_ascii_lowercase())
        }
        _ => None,
    }
}

/// Resolves a term of `GROUP BY` or `ORDER BY`.
fn resolve_term(
    context: &mut Context<'_>,
    scope: &Scope<'_>,
    term: &syntax::Expression<'_>,
    clause: Clause,
) -> Result<Expression> {
    let mut key = if let Some(results) = scope.results
        && let Some(index) = find_result(context, results, term, clause)?
    {
        copy_collation(term, scope.read_result(&mut context.budget, results, index)?)
    } else {
        resolve_expression(context, scope.get_environment(), term)?
    };
    context.inference.record_sort_key(&key);
    convert_json_key(&context.inference, &mut key, clause == Clause::OrderBy)?;
    Ok(key)
}

/// Returns the index of the result column that the whole `term` denotes by number. In `ORDER BY` it
/// can also be an alias, which there hides a column.
fn find_result(
    context: &mut Context<'_>,
    results: &Results,
    term: &syntax::Expression<'_>,
    clause: Clause,
) -> Result<Option<usize>> {
    let (term, column_count) = (term.skip_modifiers(), results.columns.len());
    if let (Syntax::Column(column), Clause::OrderBy) = (&term.kind, clause) {
        let index = results.find_alias(&column.name).filter(|_| column.table.is_none());
        if let Some(result) = index.map(|index| &results.columns[index])
            && result.is_from_star
        {
            context.occurrences.record_column(column, &result.output.expression);
        }
        return Ok(index);
    }
    match get_ordinal(term) {
        Some(number) if number < 1 || number as usize > column_count => {
            let clause = if clause == Clause::OrderBy { "ORDER BY" } else { "GROUP BY" };
            let message = format!("{clause} {number} is not between 1 and {column_count}");
            Err(StatementError::Invalid(message))
        }
        number => Ok(number.map(|number| number as usize - 1)),
    }
}

/// Returns the value of a 32-bit integer literal with any signs.
fn get_ordinal(term: &syntax::Expression<'_>) -> Option<i32> {
    match term.kind {
        Syntax::Number(text) => parse_integer(text).filter(|value| *value >= 0)?.try_into().ok(),
        Syntax::Operation(Operator::Plus) => get_ordinal(&term.operands[0]),
        Syntax::Operation(Operator::Negate) => get_ordinal(&term.operands[0]).map(|value| -value),
        _ => None,
    }
}

/// Returns the index of the result column that is the same expression as `term`.
fn find_equal_result(
    context: &mut Context<'_>,
    scope: &Scope<'_>,
    results: &Results,
    term: &syntax::Expression<'_>,
) -> Result<Option<usize>> {
    // No two subqueries are equal, and a failure inside one could leave `context` inconsistent.
    if has_subquery(term) {
        return Ok(None);
    }
    let scope = Scope { outer: Environment::default(), ..*scope };
    let key = resolve_expression(context, scope.get_environment(), term)?;
    Ok(results.columns.iter().position(|column| *column.output.expression.skip_collations() == key))
}

fn has_subquery(expression: &syntax::Expression<'_>) -> bool {
    matches!(expression.kind, Syntax::Subquery(..)) || expression.operands.iter().any(has_subquery)
}

/// Returns `key` with the outermost collation of `term`.
fn copy_collation(term: &syntax::Expression<'_>, key: Expression) -> Expression {
    let Syntax::Collate(name) = &term.kind else { return key };
    let value_type = key.value_type;
    Expression::new(ExpressionKind::Collate((**name).into()), vec![key], value_type)
}
