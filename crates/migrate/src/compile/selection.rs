//! Edits of resolved queries that expose how their results depend on single rows.

use std::collections::BTreeSet;
use std::mem;

use anabranch_frontend::{
    Expression, ExpressionKind, NodeId, Operator, Query, Select, Source, SubqueryKind, TableRows,
    ValueType,
};

use crate::{MigrateError, Result};

/// Makes the first table of `select` the source table, and appends its column `origin_index`.
pub(super) fn select_origin(select: &mut Select, origin_index: usize) {
    let item = &mut select.from[0].item;
    if let Source::Table(_, rows) = &mut item.source {
        *rows = TableRows::Source;
    }
    select.results.push(item.read_column(origin_index).into());
}

/// Turns the selection of an UPDATE or DELETE into a SELECT over the source table, which yields the
/// assigned values and then the key.
pub(super) fn select_from_source(mut selection: Query) -> Result<Select> {
    let has_limit = selection.limit.is_some();
    let matched = selection.get_select_mut().expect("an UPDATE or DELETE has one SELECT");
    let mut select = Select::new(matched.results.split_off(1), matched.from.clone());
    if !has_limit {
        select.filter = matched.filter.take();
    } else if select.from.len() == 1 {
        // The limit applies to the whole table, whichever source rows are evaluated.
        let key = matched.results[0].expression.clone();
        let keys = create_subquery(SubqueryKind::Set, selection);
        select.filter = Some(create_predicate(Operator::InQuery, vec![key, keys]));
    } else {
        return Err(MigrateError::unsupported("UPDATE with both FROM and LIMIT"));
    }
    let key_index = select.from[0].item.columns.len() - 1;
    select_origin(&mut select, key_index);
    Ok(select)
}

/// Rewrites `column [NOT] IN (SELECT ...)` to a correlated `EXISTS` wherever NULL and false have
/// the same effect. SQLite would evaluate the whole subquery even for one row.
///
/// `non_null_sets` are the subqueries that never yield NULL. Returns `None` if nothing is rewritten.
pub(super) fn correlate_subqueries(
    select: &Select,
    includes_results: bool,
    non_null_sets: &BTreeSet<NodeId>,
) -> Option<Select> {
    let (mut select, mut is_rewritten) = (select.clone(), false);
    for result in select.results.iter_mut().filter(|_| includes_results) {
        is_rewritten |= rewrite_expression(&mut result.expression, false, non_null_sets);
    }
    if let Some(filter) = &mut select.filter {
        is_rewritten |= rewrite_expression(filter, true, non_null_sets);
    }
    is_rewritten.then_some(select)
}

/// `is_condition` states that only the truth of `expression` matters.
fn rewrite_expression(
    expression: &mut Expression,
    is_condition: bool,
    non_null_sets: &BTreeSet<NodeId>,
) -> bool {
    let ExpressionKind::Operation(operator) = expression.kind else { return false };
    if is_condition && let Some(rewritten) = rewrite_membership(expression, non_null_sets) {
        *expression = rewritten;
        return true;
    }
    let (last_index, mut is_rewritten) = (expression.operands.len() - 1, false);
    for (index, operand) in expression.operands.iter_mut().enumerate() {
        is_rewritten |= match operator {
            Operator::And | Operator::Or if is_condition => {
                rewrite_expression(operand, true, non_null_sets)
            }
            Operator::Case { has_base: false } => {
                let follows_when = index % 2 == 0 && index < last_index;
                rewrite_expression(operand, is_condition || follows_when, non_null_sets)
            }
            _ => false,
        };
    }
    is_rewritten
}

#[inline(never)]
fn rewrite_membership(
    expression: &Expression,
    non_null_sets: &BTreeSet<NodeId>,
) -> Option<Expression> {
    let is_negated = expression.kind == ExpressionKind::Operation(Operator::Not);
    let membership = if is_negated { &expression.operands[0] } else { expression };
    let [column, set] = &membership.operands[..] else { return None };
    let (ExpressionKind::Column(_), ExpressionKind::Subquery(SubqueryKind::Set, query)) =
        (&column.kind, &set.kind)
    else {
        return None;
    };
    // The column of a compound query has different affinities in IN and in a FROM clause.
    let mut query = Query::clone(query);
    let has_limit = query.limit.is_some();
    let select = query.get_select_mut()?;
    select.is_distinct &= has_limit;
    // One NULL member would make NOT IN unknown for every row.
    if is_negated && !non_null_sets.contains(&select.id) {
        return None;
    }
    let mut members = Select::from_subquery(query);
    let member = mem::take(&mut members.results[0].expression);
    let create_exists = |operator, operand| {
        let filter = Some(create_predicate(operator, vec![column.clone(), operand]));
        create_subquery(SubqueryKind::Exists, Select { filter, ..members.clone() }.into())
    };
    let has_match = create_exists(Operator::Equal, member);
    if !is_negated {
        return Some(has_match);
    }
    // NULL is not in the empty set, and may be in any other.
    let is_unknown = create_exists(Operator::Is, Expression::default());
    let negations = [has_match, is_unknown].map(|it| create_predicate(Operator::Not, vec![it]));
    Some(create_predicate(Operator::And, negations.into()))
}

fn create_predicate(operator: Operator, operands: Vec<Expression>) -> Expression {
    Expression::new(ExpressionKind::Operation(operator), operands, ValueType::TRUTH)
}

fn create_subquery(kind: SubqueryKind, query: Query) -> Expression {
    let is_exists = kind == SubqueryKind::Exists;
    let value_type = if is_exists { ValueType::TRUTH } else { query.get_column_type(0) };
    Expression::new(ExpressionKind::Subquery(kind, query.into()), Vec::new(), value_type)
}
