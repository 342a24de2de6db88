//! Finds what an update reads apart from the counters that it increments.
//!
//! `SET n = n + 1` on a `MERGE SUM` column adds 1 whatever `n` is, so it does not depend on `n`.
//! Claims that increment one counter therefore do not make each other stale. Any other assignment
//! is stored as its difference from `n`, so it depends on `n` even if it does not name it.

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
    if let Some(select) = query.get_select_mut() {
        let (is_aligned, mut counters) =
            (!select.results.iter().any(is_row_assignment), Vec::new());
        let mut results = select.results.iter_mut().rev().filter(|_| is_aligned);
        for &index in assigned_columns.iter().rev() {
            let (result, expression) = (results.next(), select.from[0].item.read_column(index));
            if is_counter(index)
                && !result.is_some_and(|it| remove_summand(&mut it.expression, &expression))
            {
                counters.push(Output { name: String::new(), expression });
            }
        }
        select.results.extend(counters);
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
