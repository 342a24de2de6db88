//! What the later steps of a migration do to the keys of the rows that one step inserts.

use anabranch_table::{ColumnId, TableSchema};

use crate::DataFlow;
use crate::step::{Cell, CollisionRule, Operation, Producer, Step};

/// The keys that the rows of one producer, or their copies, have in one output table.
pub(crate) struct FinalKey {
    /// The columns from which those keys are derived, and which have the inserted values in the output.
    /// There are none if a row from elsewhere can take a key although the inserted row is unchanged.
    pub columns: Vec<ColumnId>,
    /// Whether a later step can decide which row has a key.
    pub is_reassigned: bool,
    /// Whether a later step gives ordinals to identical rows.
    pub has_ordinals: bool,
}

impl FinalKey {
    /// `producer` belongs to the insert at `index` of `steps`, which are the writing steps of `data_flow`.
    pub fn new(
        data_flow: DataFlow,
        output: &TableSchema,
        steps: &[&Step],
        index: usize,
        producer: &Producer,
    ) -> Self {
        let (insert, later) = (steps[index], &steps[index + 1..]);
        let has_ordinals = later.iter().any(|step| {
            matches!(&step.operation, Operation::Regroup(it) if it.on_collision == CollisionRule::Keep)
                && data_flow.list_dependents(insert.table.id).contains(&step.table.id)
                && (step.table.id == output.id || insert.table.id != output.id)
                && !(step.is_insert() && step.table.id == insert.table.id)
        });
        let unknown = Self { columns: Vec::new(), is_reassigned: true, has_ordinals };
        if insert.table.id != output.id {
            return unknown;
        }
        let (mut columns, mut assigned) = (list_key_columns(insert, producer), Vec::new());
        let (mut is_reassigned, mut has_freed_keys) = (false, false);
        for step in later.iter().filter(|step| step.table.id == output.id) {
            match &step.operation {
                Operation::Rewrite(rewrite) => {
                    assigned.extend(&rewrite.assigned_columns);
                    has_freed_keys |= rewrite.deletes;
                }
                Operation::Regroup(regroup) if regroup.is_insert => {
                    if has_freed_keys || regroup.on_collision == CollisionRule::Replace {
                        return unknown;
                    }
                }
                Operation::Regroup(regroup) => {
                    let [rekey] = &regroup.producers[..] else { return unknown };
                    assigned.extend(list_computed_columns(step, rekey));
                    (columns, is_reassigned) = (list_key_columns(step, rekey), true);
                }
                _ => return unknown,
            }
        }
        // The rows of another insert, or of the input, compete for the ordinals.
        let inserts = steps.iter().filter(|it| it.is_insert() && it.table.id == output.id);
        if has_ordinals
            && (inserts.flat_map(|it| it.list_producers()).count() > 1
                || data_flow.previous_schema.get_table(output.id).is_some())
        {
            return unknown;
        }
        let is_retained = |id: &&ColumnId| {
            let pair = insert.table.get_column(**id).zip(output.get_column(**id));
            !assigned.contains(*id) && pair.is_some_and(|(a, b)| a.column_type == b.column_type)
        };
        let columns = columns.iter().filter(is_retained).copied().collect();
        Self { columns, is_reassigned, has_ordinals }
    }
}

/// Returns the columns from which `producer` derives its keys.
pub(crate) fn list_key_columns<'a>(step: &'a Step, producer: &'a Producer) -> &'a [ColumnId] {
    producer.content_key.as_ref().map_or(&step.table.primary_key, |it| &it.source_columns)
}

/// Returns the columns whose values `rekey`, which replaces the rows of the table of `step`, may change.
fn list_computed_columns(step: &Step, rekey: &Producer) -> Vec<ColumnId> {
    let input = step.input_schema.get_table(step.table.id);
    let computed = rekey.cells.iter().zip(&step.table.columns).filter(|(cell, column)| {
        let index = input.and_then(|table| table.get_column_index(column.id));
        index.is_none_or(|index| **cell != Cell::Source(index))
    });
    computed.map(|(_, column)| column.id).collect()
}
