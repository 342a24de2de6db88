//! Finds the inserts in which the order of the new rows decides which of them survives.
//!
//! A transaction writes rows in order, so the first survives `IGNORE` and the last `REPLACE`. A
//! migration keeps the smallest. That is one of the valid results only if no order is stated.

use std::collections::BTreeMap;

use anabranch_frontend::{Arm, Expression, ExpressionKind, Mutation, Query};
use anabranch_sql::evaluate_expression;
use anabranch_table::{TableSchema, Value};

use crate::analysis::Analysis;
use crate::rules::Rules;

/// Returns whether `insert` states an order for different rows that may have the same key.
pub(super) fn has_ordered_collisions(
    insert: &Mutation,
    analysis: &Analysis,
    rules: &Rules,
) -> bool {
    let Mutation { table, selection, assigned_columns, .. } = insert;
    let key_columns = match &table.content_key {
        Some(key) => [&key.source_columns[..], key.ordered_by.as_slice()].concat(),
        None => table.primary_key.clone(),
    };
    let key_positions: Vec<usize> = (0..assigned_columns.len())
        .filter(|&position| key_columns.contains(&table.columns[assigned_columns[position]].id))
        .collect();
    if key_positions.len() == assigned_columns.len()
        || analysis.is_determined_by(&key_positions, rules)
    {
        return false;
    }
    if analysis.is_ordered {
        return true;
    }

    // Two rows of VALUES, or two arms, cannot collide if they have different constants in a key column.
    let rows = list_rows(selection);
    let constant_columns: Vec<Vec<Value>> = (key_positions.iter())
        .filter_map(|&position| {
            rows.iter()
                .map(|row| evaluate_cell(table, assigned_columns[position], row[position]))
                .collect()
        })
        .collect();
    let mut rows_by_key = BTreeMap::new();
    rows.iter().enumerate().any(|(index, row)| {
        let key: Vec<_> = constant_columns.iter().map(|values| &values[index]).collect();
        let mut cells = rows_by_key.entry(key).or_insert(row).iter().zip(row).zip(assigned_columns);
        cells.any(|((first, other), &column_index)| {
            let evaluate = |expression| evaluate_cell(table, column_index, expression);
            first != other && evaluate(first).is_none_or(|value| Some(value) != evaluate(other))
        })
    })
}

/// Returns the results of each SELECT and each row of VALUES among the arms of `query`.
pub(super) fn list_rows(query: &Query) -> Vec<Vec<&Expression>> {
    let mut rows = Vec::new();
    for arm in &query.arms {
        match arm {
            Arm::Select(select) => {
                rows.push(select.results.iter().map(|it| &it.expression).collect())
            }
            Arm::Values(values) => rows.extend(values.iter().map(Vec::from_iter)),
        }
    }
    rows
}

/// Returns the value that `expression` stores in the column `column_index`, if it is a constant.
fn evaluate_cell(
    table: &TableSchema,
    column_index: usize,
    expression: &Expression,
) -> Option<Value> {
    let value = match &expression.kind {
        ExpressionKind::Text(text) => Value::Text(text.to_string()),
        ExpressionKind::Number(text) if let Ok(integer) = text.parse() => Value::Integer(integer),
        _ if is_constant(expression) => evaluate_expression(expression.clone()).ok()?,
        _ => return None,
    };
    table.coerce_cell(column_index, value).ok()
}

fn is_constant(expression: &Expression) -> bool {
    match &expression.kind {
        ExpressionKind::Column(_) | ExpressionKind::Subquery(..) => false,
        ExpressionKind::Call(call) if call.is_aggregate || call.window.is_some() => false,
        _ => expression.operands.iter().all(is_constant),
    }
}
