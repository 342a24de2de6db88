//! Resolves expressions.

use super::context::{Context, Size};
use super::environment::Environment;
use super::query::resolve_query;
use super::window::resolve_window;
use crate::limits::LITERAL_BYTES_PER_NODE;
use crate::syntax::{self, ExpressionKind as Syntax};
use crate::typing::{convert_condition, create_call, create_operation, is_aggregate};
use crate::{
    CAST_FUNCTION, Call, Expression, ExpressionKind, Result, SortTerm, StatementError,
    SubqueryKind, ValueType,
};

pub(super) fn resolve_expression(
    context: &mut Context<'_>,
    environment: Environment<'_>,
    expression: &syntax::Expression<'_>,
) -> Result<Expression> {
    let size = match &expression.kind {
        Syntax::Call(call) if call.name.eq_ignore_ascii_case(CAST_FUNCTION) => Size::STRICT_CAST,
        _ => Size::EXPRESSION,
    };
    context.enter_node(size, |context| match &expression.kind {
        Syntax::Call(call) => resolve_call(context, environment, call, &expression.operands),
        Syntax::Subquery(kind, query) => resolve_subquery(context, environment, *kind, query),
        kind => resolve_expressions(context, environment, &expression.operands)
            .and_then(|operands| create_node(context, environment, kind, operands)),
    })
}

pub(super) fn resolve_expressions(
    context: &mut Context<'_>,
    environment: Environment<'_>,
    expressions: &[syntax::Expression<'_>],
) -> Result<Vec<Expression>> {
    let mut resolved = Vec::with_capacity(expressions.len());
    for expression in expressions {
        resolved.push(resolve_expression(context, environment, expression)?);
    }
    Ok(resolved)
}

/// Resolves an optional expression whose truth is tested.
pub(super) fn resolve_condition(
    context: &mut Context<'_>,
    environment: Environment<'_>,
    condition: Option<&syntax::Expression<'_>>,
) -> Result<Option<Expression>> {
    let Some(condition) = condition else { return Ok(None) };
    let mut condition = resolve_expression(context, environment, condition)?;
    convert_condition(&mut context.inference, &mut condition)?;
    Ok(Some(condition))
}

/// Resolves the `ORDER BY` of an aggregate or a window, in which a number is a constant.
pub(super) fn resolve_sort_terms(
    context: &mut Context<'_>,
    environment: Environment<'_>,
    terms: &[SortTerm<syntax::Expression<'_>>],
) -> Result<Vec<SortTerm<Expression>>> {
    let resolve_term = |term: &SortTerm<_>| {
        Ok(term.with_expression(resolve_expression(context, environment, &term.expression)?))
    };
    terms.iter().map(resolve_term).collect()
}

/// Returns the node of `kind`, which is neither a call nor a subquery.
fn create_node(
    context: &mut Context<'_>,
    environment: Environment<'_>,
    kind: &Syntax<'_>,
    operands: Vec<Expression>,
) -> Result<Expression> {
    let mut copy_literal = |text: &str| {
        let size = Size::from_node_count(text.len() / LITERAL_BYTES_PER_NODE);
        context.budget.add_subtree(size).map(|()| Box::from(text))
    };
    let (kind, value_type) = match kind {
        Syntax::Null => (ExpressionKind::Null, ValueType::empty()),
        Syntax::Number(text) => {
            (ExpressionKind::Number(copy_literal(text)?), get_number_type(text))
        }
        Syntax::Text(text) => (ExpressionKind::Text(copy_literal(text)?), ValueType::TEXT),
        Syntax::Blob(text) => (ExpressionKind::Blob(copy_literal(text)?), ValueType::BLOB),
        Syntax::Collate(name) => {
            (ExpressionKind::Collate(copy_literal(name)?), operands[0].value_type)
        }
        Syntax::Parameter(index) => {
            context.inference.parameters[*index].affects_tree = true;
            context.inference.parameters[*index].use_count += 1;
            let value_type = context.parameter_types.get(*index).unwrap_or(&ValueType::UNKNOWN);
            (ExpressionKind::Parameter(*index), *value_type)
        }
        Syntax::Column(name) => {
            let value = environment.resolve_column(&mut context.budget, name)?.expression;
            context.occurrences.record_column(name, &value);
            return Ok(value);
        }
        Syntax::Operation(operator) => {
            return create_operation(&mut context.inference, *operator, operands);
        }
        Syntax::Default | Syntax::Call(_) | Syntax::Subquery(..) => {
            let message = "DEFAULT must be a whole value in SET or in the VALUES of an INSERT";
            return Err(StatementError::Syntax(message.into()));
        }
    };
    Ok(Expression::new(kind, operands, value_type))
}

/// Returns the value of an integer literal, or `None` if SQLite reads `text` as a REAL.
pub(super) fn parse_integer(text: &str) -> Option<i64> {
    match text.as_bytes() {
        bytes if bytes.contains(&b'_') => parse_integer(&text.replace('_', "")),
        [b'0', b'x' | b'X', ..] => u64::from_str_radix(&text[2..], 16).ok().map(u64::cast_signed),
        _ => text.parse().ok(),
    }
}

fn get_number_type(text: &str) -> ValueType {
    match parse_integer(text) {
        Some(_) => ValueType::INTEGER,
        // After a minus sign, this is the smallest INTEGER.
        None if text.parse() == Ok(i64::MIN.unsigned_abs()) => ValueType::UNKNOWN_NUMBER,
        None => ValueType::DECIMAL,
    }
}

fn resolve_subquery(
    context: &mut Context<'_>,
    environment: Environment<'_>,
    kind: SubqueryKind,
    query: &syntax::Query<'_>,
) -> Result<Expression> {
    let query = resolve_query(context, environment, query)?;
    let value_type =
        if kind == SubqueryKind::Exists { ValueType::TRUTH } else { query.get_column_type(0) };
    Ok(Expression::new(ExpressionKind::Subquery(kind, query.into()), Vec::new(), value_type))
}

fn resolve_call(
    context: &mut Context<'_>,
    environment: Environment<'_>,
    syntax: &syntax::Call<'_>,
    arguments: &[syntax::Expression<'_>],
) -> Result<Expression> {
    let mut call = Box::<Call>::default();
    call.name = syntax.name.to_ascii_lowercase();
    call.is_distinct = syntax.is_distinct;
    context.random_use_count += usize::from(matches!(call.name.as_str(), "random" | "randomblob"));
    call.is_aggregate = syntax.window.is_none() && is_aggregate(&call.name, arguments.len());
    let earlier_counts = call.is_aggregate.then(|| environment.list_reference_counts());
    let arguments = match resolve_row_argument(context, environment, &call.name, arguments)? {
        Some(row) => vec![row],
        None => resolve_expressions(context, environment, arguments)?,
    };
    call.order_by = resolve_sort_terms(context, environment, &syntax.order_by)?;
    call.filter = resolve_condition(context, environment, syntax.filter.as_ref())?;
    if let Some(window) = &syntax.window {
        let scope = environment.scope.filter(|scope| scope.allows_window);
        let scope = scope.ok_or_else(|| create_misuse_error("window", &call.name))?;
        scope.bindings.window_count.update(|count| count + 1);
        call.window = Some(resolve_window(context, scope, window)?);
    }
    if let Some(earlier_counts) = earlier_counts {
        record_aggregate(environment, &earlier_counts, &call.name)?;
    }
    create_call(&mut context.inference, call, arguments)
}

/// Returns a JSON object if `arguments` are the name of a FROM item, and the function `name` accepts its row.
fn resolve_row_argument(
    context: &mut Context<'_>,
    environment: Environment<'_>,
    name: &str,
    arguments: &[syntax::Expression<'_>],
) -> Result<Option<Expression>> {
    let takes_row =
        matches!(name, "json_agg" | "jsonb_agg" | "row_to_json" | "to_json" | "to_jsonb");
    let columns = match (arguments, environment.scope) {
        ([syntax::Expression { kind: Syntax::Column(column), .. }], Some(scope))
            if takes_row && column.table.is_none() =>
        {
            scope.bindings.find_row(&column.name)?
        }
        _ => None,
    };
    let Some(columns) = columns else { return Ok(None) };
    context.budget.add_subtree(Size::from_node_count(2 * columns.len()))?;
    let members =
        columns.into_iter().flat_map(|it| [Expression::from_text(it.name), it.expression]);
    let call = Call { name: "json_build_object".into(), ..Call::default() };
    create_call(&mut context.inference, call.into(), members.collect()).map(Some)
}

/// Counts an aggregate for the SELECT whose rows it combines: the innermost one that its arguments
/// refer to, which may enclose the SELECT in which it is written.
fn record_aggregate(
    environment: Environment<'_>,
    earlier_counts: &[usize],
    name: &str,
) -> Result<()> {
    let mut scopes = environment.list_scopes().zip(earlier_counts);
    let referenced = scopes.find(|(scope, count)| scope.bindings.reference_count.get() > **count);
    let owner = referenced.map(|(scope, _)| scope).or(environment.scope);
    let owner = owner.filter(|scope| scope.allows_aggregate);
    let owner = owner.ok_or_else(|| create_misuse_error("aggregate", name))?;
    owner.bindings.aggregate_count.update(|count| count + 1);
    Ok(())
}

fn create_misuse_error(kind: &str, name: &str) -> StatementError {
    StatementError::Invalid(format!("misuse of {kind} function {name}()"))
}
