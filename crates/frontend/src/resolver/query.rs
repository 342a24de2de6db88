//! Resolves a query: its common tables, its arms and its limit.

use anabranch_table::ColumnType;

use super::common_tables::WithClause;
use super::context::{Context, Size};
use super::environment::{Environment, Scope};
use super::expression::{resolve_expression, resolve_expressions};
use super::select::{SortKeys, resolve_select};
use crate::limits::{MAX_LIST_LENGTH, check_limit};
use crate::typing::{
    check_set_operands, collate_json_values, convert_group_keys, convert_json_position,
    convert_set_operands, unify_alternatives,
};
use crate::{Arm, CompoundOperator, Expression, Query, Result, StatementError, syntax};

pub(super) fn resolve_query(
    context: &mut Context<'_>,
    outer: Environment<'_>,
    syntax: &syntax::Query<'_>,
) -> Result<Query> {
    resolve_arms(context, outer, syntax, true)
}

/// Resolves a query whose values are stored. Unless it compares them, each is converted to its
/// stored column alone, so that its meaning does not depend on the other arms.
pub(super) fn resolve_stored_query(
    context: &mut Context<'_>,
    outer: Environment<'_>,
    syntax: &syntax::Query<'_>,
) -> Result<Query> {
    let compares_values = !syntax.ordering.terms.is_empty()
        || syntax.operators.iter().any(|operator| *operator != CompoundOperator::UnionAll);
    resolve_arms(context, outer, syntax, compares_values)
}

fn resolve_arms(
    context: &mut Context<'_>,
    outer: Environment<'_>,
    syntax: &syntax::Query<'_>,
    unifies_types: bool,
) -> Result<Query> {
    let with = WithClause::new(&syntax.with, outer)?;
    let mut sort_keys = SortKeys::new(&syntax.ordering.terms, syntax.arms.len() > 1);
    let mut query = Query { operators: syntax.operators.clone(), ..Query::default() };
    context.enter_node(Size::QUERY, |context| {
        for arm in &syntax.arms {
            query.arms.push(resolve_arm(context, with.get_environment(), arm, &mut sort_keys)?);
        }
        if query.get_select().is_none() {
            check_column_counts(&query)?;
            let compares_rows = syntax.operators.iter().any(|it| *it != CompoundOperator::UnionAll);
            for index in (0..query.get_column_count()).filter(|_| unifies_types) {
                if compares_rows {
                    convert_set_operands(
                        &context.inference,
                        list_column_values(&mut query, index),
                    )?;
                }
                unify_alternatives(&mut context.inference, list_column_values(&mut query, index))?;
                if compares_rows {
                    check_set_operands(
                        &mut context.inference,
                        &list_column_values(&mut query, index),
                    )?;
                    collate_json_values(&context.inference, list_column_values(&mut query, index))?;
                }
            }
            convert_group_keys(&context.inference, &mut query)?;
        }
        query.order_by = sort_keys.into_terms()?;
        context.inference.record_compound_sort_keys(&query);
        convert_json_position(&context.inference, &mut query)?;
        resolve_limit(context, with.get_environment(), &syntax.ordering, &mut query)?;
        Ok(query)
    })
}

/// Resolves the first arm of `syntax` as a query of its own.
pub(super) fn resolve_first_arm(
    context: &mut Context<'_>,
    outer: Environment<'_>,
    syntax: &syntax::Query<'_>,
) -> Result<Query> {
    let (with, mut sort_keys) = (WithClause::new(&syntax.with, outer)?, SortKeys::new(&[], false));
    context.enter_node(Size::QUERY, |context| {
        let arm = resolve_arm(context, with.get_environment(), &syntax.arms[0], &mut sort_keys)?;
        Ok(arm.into())
    })
}

fn resolve_arm(
    context: &mut Context<'_>,
    outer: Environment<'_>,
    arm: &syntax::Arm<'_>,
    sort_keys: &mut SortKeys<'_>,
) -> Result<Arm> {
    match arm {
        syntax::Arm::Select(select) => {
            resolve_select(context, outer, select, sort_keys).map(Arm::Select)
        }
        syntax::Arm::Values(rows) => {
            let bindings = Default::default();
            let scope = Scope::new(&bindings, outer);
            let resolve_row =
                |row: &Vec<_>| resolve_expressions(context, scope.get_environment(), row);
            rows.iter().map(resolve_row).collect::<Result<_>>().map(Arm::Values)
        }
    }
}

/// Returns the expression for the result column `index` in each arm and row of `query`.
pub(crate) fn list_column_values(query: &mut Query, index: usize) -> Vec<&mut Expression> {
    let mut values = Vec::new();
    for arm in &mut query.arms {
        match arm {
            Arm::Select(select) => values.push(&mut select.results[index].expression),
            Arm::Values(rows) => values.extend(rows.iter_mut().map(|row| &mut row[index])),
        }
    }
    values
}

/// Checks that all arms and rows have the same number of columns.
fn check_column_counts(query: &Query) -> Result<()> {
    let expected = query.get_column_count();
    check_limit("number of result columns", expected, MAX_LIST_LENGTH)?;
    let row_lengths = query.arms.iter().flat_map(|arm| match arm {
        Arm::Select(_) => [].iter().map(Vec::len),
        Arm::Values(rows) => rows.iter().map(Vec::len),
    });
    let mut column_counts = query.arms.iter().map(Arm::get_column_count).chain(row_lengths);
    if let Some(actual) = column_counts.find(|count| *count != expected) {
        return Err(StatementError::Invalid(format!(
            "the first SELECT or row of a query has {expected} columns, but a later one has {actual}"
        )));
    }
    Ok(())
}

/// Resolves `LIMIT` and `OFFSET` into `query`. They cannot refer to any column.
pub(super) fn resolve_limit(
    context: &mut Context<'_>,
    environment: Environment<'_>,
    ordering: &syntax::Ordering<'_>,
    query: &mut Query,
) -> Result<()> {
    let environment = Environment { scope: None, ..environment };
    let counts = [(&ordering.limit, &mut query.limit), (&ordering.offset, &mut query.offset)];
    for (syntax, count) in counts {
        if let Some(syntax) = syntax {
            let count = count.insert(resolve_expression(context, environment, syntax)?.into());
            context.inference.expect_type(count, ColumnType::Integer);
        }
    }
    Ok(())
}
