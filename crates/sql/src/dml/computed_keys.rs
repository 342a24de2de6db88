//! Decides whether an INSERT takes its key from a sequence, so that an equal concurrent insert is another row.

use anabranch_frontend::{
    self as frontend, Arm, CompoundOperator, ConflictPolicy, Expression, ExpressionKind, Operator,
    Upsert,
};
use anabranch_table::{ColumnId, ColumnType, Schema, TableSchema};

use crate::{ReadLog, ReadSet};

/// What the text of an INSERT tells about its keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum KeyOrigin {
    /// The key identifies the row: the statement is idempotent, or the key is derived from content or parents.
    #[default]
    Identity,
    /// The client may have computed the key from an earlier statement.
    Client,
    /// The statement computes the key from a counter or from other keys.
    Sequence,
}

/// Classifies an INSERT into `table` whose `selection` yields the columns with the indexes `assigned_columns`.
pub(super) fn find_key_origin(
    schema: &Schema,
    table: &TableSchema,
    (selection, assigned_columns): (&frontend::Query, &[usize]),
    (policy, upserts): (ConflictPolicy, &[Upsert]),
) -> KeyOrigin {
    let is_own_key =
        |index: usize| table.is_key_column(index) && !is_reference(table, table.columns[index].id);
    let (results, other_results): (Vec<_>, Vec<_>) =
        (0..assigned_columns.len()).partition(|&it| is_own_key(assigned_columns[it]));
    // This includes `DO NOTHING`, which assigns no column.
    let assigns_only_rule_columns = |upsert: &Upsert| {
        upsert.assigned_columns.iter().all(|&index| table.columns[index].merge_rule.is_some())
    };
    let is_guarded = frontend::find_reads(selection).contains_key(&table.id)
        && !frontend::find_value_reads(selection).contains_key(&table.id)
        && can_test_absence(selection);
    if results.is_empty()
        || table.is_local
        || table.content_key.is_some()
        || policy == ConflictPolicy::Ignore
        || upserts.iter().any(assigns_only_rule_columns)
        || is_guarded
    {
        return KeyOrigin::Identity;
    }
    let reads = frontend::find_result_reads(selection, &results);
    // One row for each distinct value is a backfill, in which that value identifies the row.
    let is_grouped = has_distinct_rows(selection);
    // A staging table has no key, or has the target's, and it supplies further cells of each row.
    let copied_columns = frontend::find_result_reads(selection, &other_results).columns;
    let is_staged = |source: &TableSchema, column: ColumnId| {
        (source.get_hidden_key_index().is_some() || source.primary_key.contains(&column))
            && source.get_column(column).is_some_and(|it| it.merge_rule.is_none())
            && copied_columns.get(&source.id).is_some_and(|it| it.iter().any(|&id| id != column))
    };
    let is_sequence = |source: &TableSchema, column: ColumnId| {
        let is_copy = is_grouped || is_staged(source, column);
        is_integer(source, column)
            && (source.id == table.id
                || (!is_copy && (source.is_local || is_counter(source, column))))
    };
    let has_sequence = reads.columns.iter().any(|(&source, columns)| {
        schema.get_table(source).is_some_and(|it| columns.iter().any(|&id| is_sequence(it, id)))
    });
    if has_sequence || reads.has_ungrouped_aggregate {
        KeyOrigin::Sequence
    } else if upserts.is_empty() && policy == ConflictPolicy::Abort {
        KeyOrigin::Client
    } else {
        KeyOrigin::Identity
    }
}

/// Returns whether `query` has `EXCEPT`, or a condition with `NOT`, `IS` or `= 0`. Without one, what it reads of
/// the target table, such as a parent or a quota, does not make an INSERT idempotent.
fn can_test_absence(query: &frontend::Query) -> bool {
    let has_test = |arm: &Arm| {
        let Arm::Select(select) = arm else { return false };
        let mut sources = select.from.iter().filter_map(|join| join.item.source.get_query());
        select.filter.iter().chain(&select.having).any(has_negation)
            || sources.any(can_test_absence)
    };
    query.operators.contains(&CompoundOperator::Except) || query.arms.iter().any(has_test)
}

fn has_negation(condition: &Expression) -> bool {
    let is_zero =
        |it: &Expression| matches!(&it.kind, ExpressionKind::Number(text) if &**text == "0");
    match condition.kind {
        ExpressionKind::Operation(Operator::Not | Operator::Is) => true,
        ExpressionKind::Operation(Operator::Equal) if condition.operands.iter().any(is_zero) => {
            true
        }
        _ => condition.operands.iter().any(has_negation),
    }
}

/// Returns whether `query` yields one row for each distinct value, or for each value that is missing elsewhere.
fn has_distinct_rows(query: &frontend::Query) -> bool {
    let Some(select) = query.get_select() else {
        return query.operators.last() == Some(&CompoundOperator::Except);
    };
    let has_only_columns =
        select.results.iter().all(|it| matches!(it.expression.kind, ExpressionKind::Column(_)));
    let source = match &select.from[..] {
        [join] if has_only_columns => join.item.source.get_query(),
        _ => None,
    };
    select.is_distinct || !select.group_by.is_empty() || source.is_some_and(has_distinct_rows)
}

/// Returns whether a transaction with `reads` and `log` has given its client a number for a key of `table`: a
/// counter that it has incremented or, for an integer key, also one that is local or has a merge rule.
pub(super) fn has_read_counter(
    schema: &Schema,
    table: &TableSchema,
    reads: &ReadSet,
    log: &ReadLog,
) -> bool {
    let has_integer_key =
        table.primary_key.iter().any(|&id| is_integer(table, id) && !is_reference(table, id));
    reads.returned_columns.iter().any(|&(source, id)| {
        let Some(source) = schema.get_table(source).filter(|it| is_counter(it, id)) else {
            return false;
        };
        let has_rule = source.get_column(id).is_some_and(|it| it.merge_rule.is_some());
        let is_incremented = || log.get_table_columns(source.id).assignment.contains(&id);
        (has_integer_key && (has_rule || source.is_local)) || is_incremented()
    })
}

/// Returns whether `column` is an integer that identifies no row.
fn is_counter(table: &TableSchema, column: ColumnId) -> bool {
    is_integer(table, column)
        && !table.primary_key.contains(&column)
        && !is_reference(table, column)
        && !table.indexes.iter().any(|index| index.is_unique && index.columns.contains(&column))
}

fn is_integer(table: &TableSchema, column: ColumnId) -> bool {
    table.get_column(column).is_some_and(|it| it.column_type == ColumnType::Integer)
}

pub(super) fn is_reference(table: &TableSchema, column: ColumnId) -> bool {
    table.foreign_keys.iter().any(|key| key.columns.contains(&column))
}
