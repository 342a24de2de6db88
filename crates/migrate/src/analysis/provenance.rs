//! Traces the values of a query's result to the table columns that they are computed from.

use std::collections::BTreeSet;

use anabranch_frontend::ValueType;
use anabranch_table::ColumnId;

use super::closure::Prover;
use super::term::{Term, TermKind};

/// What a value is computed from. The conditions that select its row do not count.
#[derive(Clone, Debug, Default)]
pub(crate) struct Provenance {
    /// Each column, with the index of its table reference.
    pub columns: BTreeSet<(usize, ColumnId)>,
    /// It has passed through `GROUP BY`, `DISTINCT` or `UNION`, and belongs to no single row.
    pub is_grouped: bool,
    pub expansion: Expansion,
}

/// How a value differs among the rows that a query generates from one row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Expansion {
    #[default]
    None,
    /// It comes from an element, as a table-valued function or a recursion yields them.
    Element,
    /// It may come from the position of an element, which other elements can shift.
    Position,
}

impl Provenance {
    pub fn add_inputs(&mut self, other: &Self) {
        self.columns.extend(&other.columns);
        self.is_grouped |= other.is_grouped;
        self.expansion = self.expansion.max(other.expansion);
    }
}

impl Prover<'_> {
    /// Returns the provenance of `term`, an output of this SELECT.
    pub fn trace_provenance(self, term: &Term) -> Provenance {
        let is_grouped = self.core.grouping.is_some() || self.core.is_distinct;
        let mut provenance = Provenance { is_grouped, ..Provenance::default() };
        for subterm in term.list_subterms() {
            let expansion = match subterm.kind {
                TermKind::Column(column) | TermKind::Subquery(column) => {
                    let (item, input) =
                        (&self.items[column.item], &self.get_column(column).provenance);
                    provenance.add_inputs(input);
                    let is_number = subterm.value_type.intersects(ValueType::ANY_NUMBER);
                    let is_iterated = item.is_recursion && term.get_column().is_none();
                    let is_counter =
                        is_iterated && term.value_type.intersects(ValueType::ANY_NUMBER);
                    let is_series = subterm.get_column().is_some()
                        && !(item.relation.has_input_rows || item.is_recursion)
                        && input.expansion == Expansion::None;
                    match is_number && (is_counter || is_series) {
                        true => Expansion::Position,
                        false if is_iterated => Expansion::Element,
                        false => Expansion::None,
                    }
                }
                TermKind::Window(_) | TermKind::Aggregate(_) if self.has_elements() => {
                    Expansion::Position
                }
                _ => Expansion::None,
            };
            provenance.expansion = provenance.expansion.max(expansion);
        }
        provenance
    }

    /// Returns whether the FROM clause can generate several rows from one row.
    fn has_elements(self) -> bool {
        let items = self.core.items.iter().map(|&item| &self.items[item]);
        items
            .flat_map(|it| &it.relation.columns)
            .any(|it| it.provenance.expansion != Expansion::None)
    }
}
