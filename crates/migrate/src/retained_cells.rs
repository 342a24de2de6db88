//! Tracks which cells of one row the rows that migrations make of it still represent.

use std::collections::BTreeSet;

use anabranch_table::{ColumnId, TableId, TableSchema};

use crate::step::{Cell, Origin, Producer, Step};

/// What one row retains of an *original* row of the same or an earlier version.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RetainedCells {
    /// Pairs of a column of this row and the original column that it holds.
    copied: BTreeSet<(ColumnId, ColumnId)>,
    /// The other original columns that the statements which produced this row have read.
    read: BTreeSet<ColumnId>,
    /// Whether this row is the original itself, in its table or in a rebuilt one of that name.
    pub is_original: bool,
}

impl RetainedCells {
    /// Returns the cells of an original row of `table`.
    pub fn from_table(table: &TableSchema) -> Self {
        let copied = table.columns.iter().map(|column| (column.id, column.id)).collect();
        Self { copied, read: BTreeSet::new(), is_original: true }
    }

    /// Returns the retained columns of the original, some perhaps more than once.
    pub fn list_columns(&self) -> impl Iterator<Item = ColumnId> {
        self.copied.iter().map(|(_, original)| *original).chain(self.read.iter().copied())
    }

    /// Adds what the same row retains by another path.
    pub fn add_cells(&mut self, other: Self) {
        self.copied.extend(other.copied);
        self.read.extend(other.read);
        self.is_original |= other.is_original;
    }

    /// Removes the copies in columns that `table`, the table of this row, no longer has.
    pub(crate) fn remove_dropped_columns(&mut self, table: &TableSchema) {
        self.copied.retain(|(column, _)| table.get_column_index(*column).is_some());
    }

    /// Returns what a row retains that `producer` of `step` makes of this row of `table`. With
    /// `is_source`, this row is its origin; otherwise it is only among the rows that it reads.
    pub(crate) fn pass_producer(
        &self,
        step: &Step,
        producer: &Producer,
        table: TableId,
        is_source: bool,
    ) -> Self {
        let is_insert = step.is_insert();
        let source = &step.input_schema.tables[&table];
        let mut copies = BTreeSet::new();
        if is_source && producer.origin == Origin::Row(table) {
            for (cell, target) in producer.cells.iter().zip(&step.table.columns) {
                if let Cell::Source(index) = cell {
                    copies.insert((target.id, source.columns[*index].id));
                }
            }
        }
        let references = producer.references.iter().filter(|it| it.table == table);
        let read_columns: BTreeSet<_> =
            references.flat_map(|it| it.read_columns.iter().copied()).collect();
        let is_copied = |column: ColumnId| copies.iter().any(|(_, source)| *source == column);

        let mut result = match is_source && !is_insert {
            true => self.clone(),
            false => Self { is_original: self.is_original && is_insert, ..Self::default() },
        };
        for &(column, original) in &self.copied {
            let targets = copies.iter().filter(|(_, source)| *source == column);
            result.copied.extend(targets.map(|(target, _)| (*target, original)));
            if read_columns.contains(&column) && !is_copied(column) {
                result.read.insert(original);
            }
        }
        // Any column of this row may hold what was computed from `read`.
        let mut columns = source.list_visible_columns().map(|(_, column)| column.id);
        if columns.all(|column| is_copied(column) || read_columns.contains(&column)) {
            result.read.extend(&self.read);
        }
        result
    }
}
