//! Finds the keys that depend on other rows, as those from `row_number()` do.
//!
//! A late commit would renumber such keys, and newer commits would then refer to the wrong rows. A
//! value can reach a key through several statements, so it is followed from step to step.

use anabranch_table::{ColumnId, Schema, TableId};

use crate::analysis::StoredValues;
use crate::rules::Rules;
use crate::step::{Cell, Operation, Producer, Step};

pub(super) const KEY_HINT: &str = "derive the key from the row's own content, as in `CREATE TABLE \
    users (id UUID, name TEXT, CONTENT KEY id FROM (name))` or `ALTER TABLE users REKEY id FROM (name)`";

/// Records in `stored` what `step` writes.
pub(super) fn record_step(stored: &mut StoredValues, step: &Step) {
    let keeps_cells = match &step.operation {
        Operation::Rewrite(rewrite) => rewrite.is_filtered || rewrite.deletes,
        Operation::Regroup(regroup) => regroup.is_insert || regroup.producers[0].keeps_unmatched,
        _ => return,
    };
    let (table, producers) = (&step.table, step.list_producers());
    let mut references = producers.iter().flat_map(|producer| &producer.references);
    if references.any(|reference| !stored.constant_tables.contains(&reference.table)) {
        stored.constant_tables.remove(&table.id);
    }
    let columns: Vec<_> = producers
        .iter()
        .flat_map(|producer| list_dependent_columns(stored, step, producer))
        .collect();
    stored.dependent_columns.retain(|&(other, _)| keeps_cells || other != table.id);
    stored.dependent_columns.extend(columns.into_iter().map(|column| (table.id, column)));
}

fn list_dependent_columns(
    stored: &StoredValues,
    step: &Step,
    producer: &Producer,
) -> Vec<ColumnId> {
    let source = producer.origin.get_table().map(|table| &step.input_schema.tables[&table]);
    let is_dependent = |cell: &Cell| match (cell, source, &producer.query) {
        (Cell::Source(index), Some(source), _) => {
            stored.dependent_columns.contains(&(source.id, source.columns[*index].id))
        }
        (Cell::Result(index), _, Some(query)) => query.variations[*index].depends_on_other_rows,
        _ => false,
    };
    let cells = step.table.columns.iter().zip(&producer.cells);
    let mut columns: Vec<_> =
        cells.filter(|(_, cell)| is_dependent(cell)).map(|(it, _)| it.id).collect();
    if let Some(key) = &producer.content_key
        && key.source_columns.iter().chain(&key.ordered_by).any(|column| columns.contains(column))
    {
        columns.push(key.column);
    }
    columns
}

/// Returns the name of the column if it identifies rows of a synced table: in the primary key, or
/// for a foreign key. A hidden key does not count, because nothing can refer to it.
///
/// A content key never passes to a row with other content, so an applied migration may keep one.
pub(super) fn find_key_name(
    schema: &Schema,
    table: TableId,
    column: ColumnId,
    rules: &Rules,
) -> Option<String> {
    let table = schema.get_table(table).filter(|table| !table.is_local)?;
    let (index, definition) = table.list_visible_columns().find(|(_, it)| it.id == column)?;
    let is_referenced =
        schema.list_references_to(table.id).any(|(_, key)| key.parent_columns.contains(&column));
    let is_key = table.is_key_column(index) || is_referenced;
    (is_key && (rules.is_new || !table.is_content_key(index)))
        .then(|| format!("{}.{}", table.name, definition.name))
}
