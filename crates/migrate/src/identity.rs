//! Tells the rows that an `INSERT` copies from those that it only looks up, counts or filters by.

use std::collections::BTreeSet;

use anabranch_table::{ColumnId, TableId};

use crate::analysis::Provenance;
use crate::step::{Cell, Origin, Producer, Step};

/// What makes a produced row the copy of one input row, and not of another.
pub(crate) struct RowIdentity {
    /// The tables whose rows supply the key, apart from a source that the lineage traces.
    pub tables: BTreeSet<TableId>,
    /// The indexes of the references whose rows supply the key, with such a source.
    pub references: BTreeSet<usize>,
    /// Whether the key is computed from the primary keys of those rows.
    pub is_identified: bool,
    /// The columns that the key is computed from.
    pub key_columns: BTreeSet<(TableId, ColumnId)>,
    /// Whether the key is that of a group.
    pub is_grouped: bool,
    /// The indexes of the non-key cells that come from those rows, and are not aggregates.
    pub own_cells: Vec<usize>,
    /// Those of `own_cells` that no lookup can change.
    pub copied_cells: Vec<usize>,
    /// Whether only `own_cells` that also read a lookup tell two candidates for one key apart.
    pub is_ambiguous: bool,
    /// The indexes of the cells that a ranking takes from one of several rows, if neither the
    /// [source keys](crate::step::SourceKeyQuery) nor other copied cells tell from which.
    pub ranked_cells: Vec<usize>,
}

impl RowIdentity {
    pub fn new(step: &Step, producer: &Producer) -> Self {
        let columns =
            producer.content_key.as_ref().map_or(&step.table.primary_key, |it| &it.source_columns);
        let mut key = Provenance::default();
        for index in step.table.get_column_indexes(columns) {
            key.add_inputs(&producer.get_provenance(step, &producer.cells[index]));
        }
        let mut references: BTreeSet<_> = key.columns.iter().map(|column| column.0).collect();
        let get_table = |index: usize| producer.references[index].table;
        let get_primary_key = |index| &step.input_schema.tables[&get_table(index)].primary_key;
        let has_primary_key = |index| {
            get_primary_key(index).iter().all(|&column| key.columns.contains(&(index, column)))
        };
        let is_traced = |index: usize| {
            matches!(producer.origin, Origin::Row(_)) && producer.references[index].is_source
        };
        // A row that an identified source looks up by its primary key only qualifies that source.
        if references.iter().any(|&index| is_traced(index) && has_primary_key(index)) {
            references.retain(|&index| {
                let lookup_columns = &producer.references[index].lookup_columns;
                is_traced(index)
                    || has_primary_key(index)
                    || !get_primary_key(index).iter().all(|it| lookup_columns.contains(it))
            });
        }
        let tables: BTreeSet<_> = references.iter().copied().map(get_table).collect();
        // A constant key belongs to any row, and a group's key to a member that is joined to it.
        references.extend((0..producer.references.len()).filter(|&index| {
            tables.is_empty() || (key.is_grouped && tables.contains(&get_table(index)))
        }));

        let is_own = |&index: &usize| {
            let cell = &producer.cells[index];
            !step.table.is_key_column(index)
                && !producer.is_aggregated(cell)
                && producer
                    .get_provenance(step, cell)
                    .columns
                    .iter()
                    .any(|it| references.contains(&it.0))
        };
        let own_cells: Vec<_> = (0..producer.cells.len()).filter(is_own).collect();
        let is_recursive = producer.query.as_ref().is_some_and(|query| query.is_recursive);
        let is_copied = |&index: &usize| {
            let provenance = producer.get_provenance(step, &producer.cells[index]);
            !provenance.has_unlisted_inputs
                && provenance.columns.iter().all(|it| references.contains(&it.0))
                && !is_recursive
        };
        let copied_cells: Vec<_> = own_cells.iter().copied().filter(is_copied).collect();
        let is_identified = references.iter().all(|&index| has_primary_key(index));
        let is_ambiguous = copied_cells.is_empty() && !is_identified && !is_recursive;
        let mut ranked_cells = list_ranked_cells(step, producer, &key);
        if copied_cells.iter().any(|index| !ranked_cells.contains(index)) {
            ranked_cells.clear();
        }
        let key_columns = key.columns.iter().map(|it| (get_table(it.0), it.1)).collect();
        let tables =
            references.iter().copied().filter(|&it| !is_traced(it)).map(get_table).collect();
        Self {
            tables,
            references,
            is_identified,
            key_columns,
            is_grouped: key.is_grouped,
            own_cells,
            copied_cells,
            is_ambiguous,
            ranked_cells,
        }
    }
}

/// Returns the indexes of the non-key cells that come from a row which is ranked by other columns than
/// those of `key`, unless a ranked row has a source key.
fn list_ranked_cells(step: &Step, producer: &Producer, key: &Provenance) -> Vec<usize> {
    let source_keys = producer.query.as_ref().and_then(|query| query.source_keys.as_ref());
    let is_ranked = |index: usize| {
        let reference = &producer.references[index];
        reference.ranking_columns.iter().any(|&column| !key.columns.contains(&(index, column)))
    };
    let has_source_key = |index: usize| {
        source_keys.is_some_and(|it| it.tables.contains(&producer.references[index].table))
    };
    if (0..producer.references.len()).any(|index| is_ranked(index) && has_source_key(index)) {
        return Vec::new();
    }
    let is_ranked_cell = |&index: &usize| {
        let cell = &producer.cells[index];
        !step.table.is_key_column(index)
            && producer.get_provenance(step, cell).columns.iter().any(|it| is_ranked(it.0))
    };
    (0..producer.cells.len()).filter(is_ranked_cell).collect()
}

impl Producer {
    /// Returns what `cell`, one of its cells, is computed from.
    pub(crate) fn get_provenance(&self, step: &Step, cell: &Cell) -> Provenance {
        match (cell, &self.query) {
            (Cell::Result(index), Some(query)) => query.provenances[*index].clone(),
            (Cell::Source(index), _) => {
                let sources = self.references.iter().enumerate().filter(|it| it.1.is_source);
                let columns = sources.map(|(reference, source)| {
                    (reference, step.input_schema.tables[&source.table].columns[*index].id)
                });
                Provenance { columns: columns.collect(), ..Provenance::default() }
            }
            _ => Provenance::default(),
        }
    }
}
