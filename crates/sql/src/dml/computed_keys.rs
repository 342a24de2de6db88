//! Decides whether an INSERT takes its key from a sequence, so that an equal concurrent insert is another row.

use anabranch_frontend::{self as frontend, ConflictPolicy, Upsert};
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
    let results = (0..assigned_columns.len()).filter(|&it| is_own_key(assigned_columns[it]));
    let results = Vec::from_iter(results);
    let is_guarded = frontend::find_reads(selection).contains_key(&table.id)
        && !frontend::find_value_reads(selection).contains_key(&table.id);
    if results.is_empty()
        || table.is_local
        || table.content_key.is_some()
        || policy == ConflictPolicy::Ignore
        || upserts.iter().any(|upsert| upsert.update.is_none())
        || is_guarded
    {
        return KeyOrigin::Identity;
    }
    let reads = frontend::find_result_reads(selection, &results);
    // One row for each distinct value is a backfill, in which that value identifies the row.
    let is_grouped =
        selection.get_select().is_some_and(|it| it.is_distinct || !it.group_by.is_empty());
    let is_sequence = |source: &TableSchema, column: ColumnId| {
        is_integer(source, column)
            && (source.id == table.id
                || (!is_grouped && (source.is_local || is_counter(source, column))))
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
