//! Tells the rows that an `INSERT` copies from those that it only looks up, counts or filters by.

use std::collections::BTreeSet;

use anabranch_table::{ColumnId, Schema, TableId, TableSchema};

use crate::analysis::Provenance;
use crate::step::{Cell, Origin, Producer, Step};

/// What makes a produced row the copy of one input row, and not of another.
pub(crate) struct RowIdentity {
    /// The tables whose rows supply the key, apart from a source that the lineage traces.
    pub tables: BTreeSet<TableId>,
    /// The indexes of the references whose rows supply the key, with such a source.
    pub references: BTreeSet<usize>,
    /// Whether the key has a plain copy of the primary key of one such row, so that it admits only one source.
    pub has_source_in_key: bool,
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
    /// The indexes of the cells that the key is derived from.
    pub key_cells: Vec<usize>,
    /// The indexes of the cells whose source rows tell one copy from another.
    pub identifying_cells: Vec<usize>,
    /// The tables of those rows.
    pub identifying_tables: BTreeSet<TableId>,
}

impl RowIdentity {
    pub fn new(step: &Step, producer: &Producer) -> Self {
        Self::from_schemas(&step.input_schema, &step.table, producer)
    }

    /// Like [`Self::new`], for a producer that reads `input` and inserts into `table`.
    pub fn from_schemas(input: &Schema, table: &TableSchema, producer: &Producer) -> Self {
        let trace_cell = |index: usize| producer.trace_cell(input, &producer.cells[index]);
        let columns =
            producer.content_key.as_ref().map_or(&table.primary_key, |it| &it.source_columns);
        let (key_cells, mut key) =
            (Vec::from_iter(table.get_column_indexes(columns)), Provenance::default());
        for &index in &key_cells {
            key.add_inputs(&trace_cell(index));
        }
        let mut references: BTreeSet<_> = key.columns.iter().map(|column| column.0).collect();
        let get_table = |index: usize| producer.references[index].table;
        let get_primary_key = |index| &input.tables[&get_table(index)].primary_key;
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
            !table.is_key_column(index)
                && !producer.is_aggregated(cell)
                && trace_cell(index).columns.iter().any(|it| references.contains(&it.0))
        };
        let own_cells: Vec<_> = (0..producer.cells.len()).filter(is_own).collect();
        let is_recursive = producer.query.as_ref().is_some_and(|query| query.is_recursive);
        let is_copied = |&index: &usize| {
            let provenance = trace_cell(index);
            !provenance.has_unlisted_inputs
                && provenance.columns.iter().all(|it| references.contains(&it.0))
                && !is_recursive
        };
        let copied_cells: Vec<_> = own_cells.iter().copied().filter(is_copied).collect();
        let is_identified = references.iter().all(|&index| has_primary_key(index));
        let is_ambiguous = copied_cells.is_empty() && !is_identified && !is_recursive;
        let key_columns = key.columns.iter().map(|it| (get_table(it.0), it.1)).collect();
        let tables: BTreeSet<_> =
            references.iter().copied().filter(|&it| !is_traced(it)).map(get_table).collect();

        let (mut identifying_cells, mut identifying_tables) = (key_cells.clone(), tables.clone());
        if key.is_grouped || key.columns.is_empty() {
            identifying_cells.extend(0..producer.cells.len());
        }
        // If the key comes from a joined row that supplies no other cell, the copy is of the ranked row.
        let is_ranked = |index: usize| {
            let mut columns = producer.references[index].ranking_columns.iter();
            columns.any(|&column| !key.columns.contains(&(index, column)))
        };
        let list_ranked_references = |index: usize| {
            trace_cell(index).columns.into_iter().map(|it| it.0).filter(|&it| is_ranked(it))
        };
        if !references.iter().any(|&index| is_ranked(index)) && copied_cells.is_empty() {
            for index in 0..producer.cells.len() {
                for reference in list_ranked_references(index) {
                    identifying_cells.push(index);
                    identifying_tables.insert(get_table(reference));
                }
            }
        }
        Self {
            tables,
            has_source_in_key: is_identified && !key.is_computed && references.len() == 1,
            references,
            key_columns,
            is_grouped: key.is_grouped,
            own_cells,
            copied_cells,
            is_ambiguous,
            key_cells,
            identifying_cells,
            identifying_tables,
        }
    }

    /// Returns whether `producer` makes copies without lineage. A group that copies nothing but its key
    /// is identified by that key, and is no copy.
    pub fn has_untraced_copies(&self, producer: &Producer) -> bool {
        let is_group = self.is_grouped && self.own_cells.is_empty();
        !self.tables.is_empty() && (!is_group || producer.is_ranking())
    }
}

impl Producer {
    /// Returns whether the query has a window or a `LIMIT` with an order, or compares rows of one table.
    pub(crate) fn is_ranking(&self) -> bool {
        self.references.iter().any(|reference| !reference.ranking_columns.is_empty())
    }

    /// Returns what `cell`, one of its cells, is computed from.
    pub(crate) fn get_provenance(&self, step: &Step, cell: &Cell) -> Provenance {
        self.trace_cell(&step.input_schema, cell)
    }

    fn trace_cell(&self, input: &Schema, cell: &Cell) -> Provenance {
        match (cell, &self.query) {
            (Cell::Result(index), Some(query)) => query.provenances[*index].clone(),
            (Cell::Source(index), _) => {
                let sources = self.references.iter().enumerate().filter(|it| it.1.is_source);
                let columns = sources.map(|(reference, source)| {
                    (reference, input.tables[&source.table].columns[*index].id)
                });
                Provenance { columns: columns.collect(), ..Provenance::default() }
            }
            _ => Provenance::default(),
        }
    }
}
