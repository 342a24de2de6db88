//! Finds what an update reads apart from the counters that it increments.
//!
//! `SET n = n + 1` on a `MERGE SUM` column adds 1 whatever `n` is, so it does not depend on `n`.
//! Claims that increment one counter therefore do not make each other stale.

use anabranch_frontend::{
    ColumnReads, Expression, ExpressionKind, Operator, Output, Query, SubqueryKind, find_reads,
};
use anabranch_table::{MergeRule, TableSchema};

/// Returns the columns that `query` depends on. Its last results are the new values of
/// `assigned_columns` in a row of `table`, which is its first FROM item.
pub(super) fn find_reads_without_increments(
    table: &TableSchema,
    query: &Query,
    assigned_columns: &[usize],
) -> ColumnReads {
    let is_counter = |index: usize| table.columns[index].merge_rule == Some(MergeRule::Sum);
    if !assigned_columns.iter().copied().any(is_counter) {
        return find_reads(query);
    }
    let mut query = query.clone();
    // One result can assign several columns, and then the results do not line up with them.
    let is_row_assignment = |it: &Output| {
        matches!(it.expression.kind, ExpressionKind::Subquery(SubqueryKind::Assignment, _))
    };
    if let Some(select) =
        query.get_select_mut().filter(|it| !it.results.iter().any(is_row_assignment))
    {
        for (result, &index) in select.results.iter_mut().rev().zip(assigned_columns.iter().rev()) {
            if is_counter(index) {
                remove_summand(&mut result.expression, &select.from[0].item.read_column(index));
            }
        }
    }
    find_reads(&query)
}

/// Replaces the first positive summand of `sum` that equals `summand` with NULL, if there is one.
fn remove_summand(sum: &mut Expression, summand: &Expression) -> bool {
    if sum == summand {
        *sum = Expression::default();
        return true;
    }
    let positive_count = match sum.kind {
        ExpressionKind::Operation(Operator::Add) => 2,
        ExpressionKind::Operation(Operator::Subtract) => 1,
        _ => 0,
    };
    sum.operands.iter_mut().take(positive_count).any(|operand| remove_summand(operand, summand))
}
