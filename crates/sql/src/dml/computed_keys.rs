//! Decides whether an INSERT takes its key from a sequence, so that an equal concurrent insert is another row.
//!
//! Two equal inserts are one row only if the second transaction, run after the first, would have reached the
//! first one's row. A key that depends on something which its own transaction advances never does, whatever the
//! form of the statement. The form decides only about the other keys.

use std::collections::BTreeSet;

use anabranch_frontend::{
    self as frontend, Arm, CompoundOperator, ConflictPolicy, Expression, ExpressionKind, Operator,
    Upsert,
};
use anabranch_table::{ColumnId, ColumnType, Row, Schema, TableId, TableSchema};

use super::sequence_log::Sequence;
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

/// The evidence on the keys of one INSERT.
#[derive(Debug, Default)]
pub(super) struct KeyAnalysis {
    pub origin: KeyOrigin,
    /// The sequences from which the statement computes the key. If its transaction advances one, the insert is
    /// computed, whatever `origin` is.
    pub sequences: BTreeSet<Sequence>,
    /// The column indexes of each `UNIQUE` constraint by which a second run would find the row and keep it.
    matched_keys: Vec<Vec<usize>>,
}

impl KeyAnalysis {
    /// Analyzes an INSERT into `table` whose `selection` yields the columns with the indexes `assigned_columns`.
    pub fn new(
        schema: &Schema,
        table: &TableSchema,
        (selection, assigned_columns): (&frontend::Query, &[usize]),
        (policy, upserts): (ConflictPolicy, &[Upsert]),
    ) -> Self {
        let insert = Insert { schema, table, selection, assigned_columns };
        let own_key = table.primary_key.iter().filter(|&&id| !is_reference(table, id));
        let results = insert.list_results(&Vec::from_iter(own_key.copied()));
        if results.is_empty() || table.is_local || table.content_key.is_some() {
            return Self::default();
        }
        let has_rule = |index: usize| table.columns[index].merge_rule.is_some();
        // Whether a row that has the same values in `columns` stays, apart from its cells with a merge rule.
        let keeps_holder = |columns: &[ColumnId]| {
            let columns = BTreeSet::from_iter(columns.iter().copied());
            match upserts.iter().find(|it| it.target.as_ref().is_none_or(|it| *it == columns)) {
                Some(upsert) => upsert.assigned_columns.iter().copied().all(has_rule),
                None => policy == ConflictPolicy::Ignore,
            }
        };
        let unique_keys = table.indexes.iter().filter(|it| it.is_unique).map(|it| &it.columns);
        let matched_keys = unique_keys
            .filter(|it| {
                keeps_holder(it) && insert.list_sequences(&insert.list_results(it)).is_empty()
            })
            .map(|columns| Vec::from_iter(table.get_column_indexes(columns)))
            .filter(|indexes| !indexes.iter().copied().any(has_rule));
        let origin = if keeps_holder(&table.primary_key) || insert.is_guarded() {
            KeyOrigin::Identity
        } else if insert.has_numbered_key(&results) {
            KeyOrigin::Sequence
        } else {
            KeyOrigin::Client
        };
        let sequences = insert.list_sequences(&results);
        Self { origin, sequences, matched_keys: matched_keys.collect() }
    }

    /// Returns whether values other than its primary key identify the inserted `row`. NULL matches no row.
    pub fn is_matched_by_values(&self, row: &Row) -> bool {
        self.matched_keys.iter().any(|indexes| indexes.iter().all(|&index| !row[index].is_null()))
    }
}

struct Insert<'a> {
    schema: &'a Schema,
    table: &'a TableSchema,
    selection: &'a frontend::Query,
    assigned_columns: &'a [usize],
}

impl Insert<'_> {
    /// Returns the indexes of the selection's results that are assigned to `columns`.
    fn list_results(&self, columns: &[ColumnId]) -> Vec<usize> {
        let get_column = |result: usize| self.table.columns[self.assigned_columns[result]].id;
        (0..self.assigned_columns.len()).filter(|&it| columns.contains(&get_column(it))).collect()
    }

    /// Returns the stored columns in `reads`, each with its table.
    fn list_columns(
        &self,
        reads: &frontend::ColumnReads,
    ) -> impl Iterator<Item = (&TableSchema, ColumnId)> {
        let tables = reads.iter().filter_map(|(&id, it)| Some((&**self.schema.get_table(id)?, it)));
        tables.flat_map(|(source, columns)| columns.iter().map(move |&id| (source, id)))
    }

    /// Returns the sequences whose advance can change the `results`.
    fn list_sequences(&self, results: &[usize]) -> BTreeSet<Sequence> {
        let reads = frontend::find_result_reads(self.selection, results);
        let counters = self.list_columns(&reads.columns).filter(|it| is_counter(it.0, it.1));
        let mut sequences =
            BTreeSet::from_iter(counters.map(|(source, id)| Sequence::Counter(source.id, id)));
        if reads.depends_on_row_set {
            sequences.extend(frontend::find_reads(self.selection).into_keys().map(Sequence::Rows));
        } else if reads.has_ungrouped_aggregate {
            let local = self.list_columns(&reads.columns).filter(|(source, _)| source.is_local);
            sequences.extend(local.map(|(source, _)| Sequence::Rows(source.id)));
        }
        sequences
    }

    /// Returns whether the key, which is in `results`, is a number that identifies no source row or group.
    fn has_numbered_key(&self, results: &[usize]) -> bool {
        let reads = frontend::find_result_reads(self.selection, results);
        let others = (0..self.assigned_columns.len()).filter(|it| !results.contains(it));
        let copied = frontend::find_result_reads(self.selection, &Vec::from_iter(others)).columns;
        let grouped = find_grouping_reads(self.selection);
        let is_sequence = |(source, column): (&TableSchema, ColumnId)| {
            let has_rule = source.get_column(column).is_some_and(|it| it.merge_rule.is_some());
            // One row for each group is a backfill. A cell with a rule identifies only a group of its value.
            let is_grouped = grouped.as_ref().is_some_and(|reads| {
                !has_rule || reads.get(&source.id).is_some_and(|it| it.contains(&column))
            });
            // A staging table has no key, or has the target's, and it supplies further cells of each row.
            let is_staged = !has_rule
                && (source.get_hidden_key_index().is_some()
                    || source.primary_key.contains(&column))
                && copied.get(&source.id).is_some_and(|it| it.iter().any(|&id| id != column));
            is_integer(source, column)
                && (source.id == self.table.id
                    || (!is_grouped
                        && !is_staged
                        && (source.is_local || is_counter(source, column))))
        };
        reads.has_ungrouped_aggregate
            || reads.has_derived_aggregate
            || self.list_columns(&reads.columns).any(is_sequence)
    }

    /// Returns whether the selection requires the absence of rows in the target table, and takes no value from it.
    fn is_guarded(&self) -> bool {
        !frontend::find_value_reads(self.selection).contains_key(&self.table.id)
            && tests_absence(self.selection, self.table.id)
    }
}

/// Returns whether `query` reads `table` after `EXCEPT`, or in an operand of `NOT`, `IS` or `= 0`. Other reads,
/// such as those of a parent or a quota, do not make an INSERT idempotent.
fn tests_absence(query: &frontend::Query, table: TableId) -> bool {
    let has_test = |arm: &Arm| {
        let Arm::Select(select) = arm else { return false };
        let mut negations = Vec::new();
        select.filter.iter().chain(&select.having).for_each(|it| add_negations(it, &mut negations));
        let mut sources = select.from.iter().filter_map(|join| join.item.source.get_query());
        frontend::find_expression_reads(query, negations).contains_key(&table)
            || sources.any(|source| tests_absence(source, table))
    };
    (query.operators.contains(&CompoundOperator::Except)
        && frontend::find_reads(query).contains_key(&table))
        || query.arms.iter().any(has_test)
}

fn add_negations<'q>(condition: &'q Expression, negations: &mut Vec<&'q Expression>) {
    let is_zero =
        |it: &Expression| matches!(&it.kind, ExpressionKind::Number(text) if &**text == "0");
    match condition.kind {
        ExpressionKind::Operation(Operator::Not | Operator::Is) => negations.push(condition),
        ExpressionKind::Operation(Operator::Equal) if condition.operands.iter().any(is_zero) => {
            negations.push(condition)
        }
        _ => condition.operands.iter().for_each(|operand| add_negations(operand, negations)),
    }
}

/// If `query` yields one row for each distinct value, or for each value that is missing elsewhere, returns the
/// columns of that value.
fn find_grouping_reads(query: &frontend::Query) -> Option<frontend::ColumnReads> {
    let Some(select) = query.get_select() else {
        let is_difference = query.operators.last() == Some(&CompoundOperator::Except);
        return is_difference.then(|| frontend::find_value_reads(query));
    };
    if !select.group_by.is_empty() {
        return Some(frontend::find_expression_reads(query, &select.group_by));
    }
    if select.is_distinct {
        return Some(frontend::find_value_reads(query));
    }
    let has_only_columns =
        select.results.iter().all(|it| matches!(it.expression.kind, ExpressionKind::Column(_)));
    match &select.from[..] {
        [join] if has_only_columns => find_grouping_reads(join.item.source.get_query()?),
        _ => None,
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
pub(super) fn is_counter(table: &TableSchema, column: ColumnId) -> bool {
    is_integer(table, column)
        && !table.primary_key.contains(&column)
        && !is_reference(table, column)
        && !table.indexes.iter().any(|index| index.is_unique && index.columns.contains(&column))
}

pub(crate) fn is_integer(table: &TableSchema, column: ColumnId) -> bool {
    table.get_column(column).is_some_and(|it| it.column_type == ColumnType::Integer)
}

pub(crate) fn is_reference(table: &TableSchema, column: ColumnId) -> bool {
    table.foreign_keys.iter().any(|key| key.columns.contains(&column))
}
