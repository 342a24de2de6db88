//! Describes the result of one SELECT for the query or the statement that uses it.

use anabranch_table::ColumnId;

use super::closure::Prover;
use super::term::{ItemColumn, Relation, RelationColumn, Term, TermKind, UniqueKey};
use super::{Shape, Variation};

impl Prover<'_> {
    /// Returns the result as an enclosing query sees it, given the variation of each output.
    pub fn describe_result(self, variations: Vec<Variation>) -> Relation {
        let Self { items, core, .. } = self;
        let is_row_wise = core.grouping.is_none()
            && !core.has_window()
            && !core.is_distinct
            && !core.has_right_join;
        let inputs = core.items.iter().filter(|&&item| items[item].relation.has_input_rows);
        // A recursion can also reach its next row through a subquery.
        let joins_input_rows = inputs.clone().any(|&item| !items[item].is_recursion)
            || core.outputs.iter().zip(&variations).any(|(term, variation)| {
                variation.depends_on_other_rows
                    && term
                        .list_subterms()
                        .iter()
                        .any(|it| matches!(it.kind, TermKind::Subquery(_)))
            });
        let describe_column = |(term, mut variation): (&Term, Variation)| {
            let column = term.get_column().filter(|column| core.items.contains(&column.item));
            // A depth or a path accumulates over all the rows that a recursion has visited.
            variation.depends_on_other_rows |= joins_input_rows
                && column.is_none()
                && term.list_columns().any(|column| items[column.item].is_recursion);
            RelationColumn {
                value_type: term.value_type,
                is_non_null: column.is_some_and(|it| {
                    self.get_column(it).is_non_null && !items[it.item].is_nullable
                }),
                has_collation: term.has_collation,
                origin: column.filter(|_| is_row_wise).and_then(|it| self.get_column(it).origin),
                variation,
                provenance: self.trace_provenance(term),
                ..RelationColumn::default()
            }
        };
        Relation {
            columns: core.outputs.iter().zip(variations).map(describe_column).collect(),
            keys: self.list_keys(),
            has_input_rows: inputs.count() > 0,
        }
    }

    /// Returns those unique keys that are empty, the grouping, a key of an item or all outputs.
    fn list_keys(self) -> Vec<UniqueKey> {
        let Self { items, core, .. } = self;
        let mut candidates = vec![Vec::new()];
        let find_term = |term: &Term| core.outputs.iter().position(|output| output == term);
        candidates
            .extend(core.grouping.as_ref().and_then(|terms| terms.iter().map(find_term).collect()));
        for &item in &core.items {
            let find_column = |&index: &usize| {
                let column = Some(ItemColumn { item, index });
                core.outputs.iter().position(|output| output.get_column() == column)
            };
            let find_key = |key: &UniqueKey| -> Option<Vec<_>> {
                key.columns.iter().map(find_column).collect()
            };
            candidates.extend(items[item].relation.keys.iter().filter_map(find_key));
        }
        candidates.retain(|indexes| {
            let terms: Vec<_> = indexes.iter().map(|&index| core.outputs[index].clone()).collect();
            self.fix_terms(&terms).identifies_row()
        });
        candidates.extend(core.is_distinct.then(|| (0..core.outputs.len()).collect()));
        candidates.into_iter().map(UniqueKey::new).collect()
    }

    /// Returns how the result derives from the first table, if this SELECT is the whole query.
    pub fn find_shape(self) -> Option<Shape> {
        let core = self.core;
        let table = core.first_table.filter(|_| !core.has_window())?;
        let partition_terms = match (&core.grouping, core.is_distinct) {
            (None, false) => return Some(Shape::PerRow(table)),
            (None, true) => &core.outputs,
            (Some(grouping), false) => grouping,
            (Some(_), true) => return None,
        };
        let column = partition_terms.iter().find_map(|term| self.find_first_table_column(term))?;
        Some(Shape::PerPartition(table, column))
    }

    /// Returns the column of the first table that `term` is.
    pub fn find_first_table_column(self, term: &Term) -> Option<ColumnId> {
        self.core.first_table?;
        let column = term.get_column().filter(|column| column.item == self.core.items[0])?;
        Some(self.get_column(column).origin?.1)
    }
}
