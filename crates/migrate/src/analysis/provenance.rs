//! Traces the values of a query's result to the table columns that they are computed from.

use std::collections::BTreeSet;

use anabranch_frontend::{Operator, ValueType};
use anabranch_table::ColumnId;
use itertools::{Itertools, iproduct};

use super::closure::Prover;
use super::query::Analyzer;
use super::term::{Core, RelationColumn, Term, TermKind};

/// What a value is computed from. The conditions that select its row do not count.
#[derive(Clone, Debug, Default)]
pub(crate) struct Provenance {
    /// Each column, with the index of its table reference.
    pub columns: BTreeSet<(usize, ColumnId)>,
    /// It has passed through `GROUP BY`, `DISTINCT` or `UNION`, and belongs to no single row.
    pub is_grouped: bool,
    /// It is the result of an expression, and no plain copy of a column.
    pub is_computed: bool,
    /// It can also depend on whether other rows exist, as `EXISTS` does.
    pub has_unlisted_inputs: bool,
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
        self.is_computed |= other.is_computed;
        self.has_unlisted_inputs |= other.has_unlisted_inputs;
        self.expansion = self.expansion.max(other.expansion);
    }
}

impl Analyzer<'_> {
    /// Records the [selecting columns](super::Reference::selecting_columns) of one SELECT.
    pub fn add_selecting_terms(&mut self, core: &Core) {
        let arguments = core.items.iter().flat_map(|&it| &self.items[it].arguments).flatten();
        let outputs = core.outputs.iter().flat_map(Term::list_subterms).filter(|term| {
            core.is_distinct || matches!(term.kind, TermKind::Window(_) | TermKind::Aggregate(_))
        });
        let clauses = core.conditions.iter().chain(core.grouping.iter().flatten());
        let terms = clauses.chain(&core.having).chain(&core.order).chain(arguments).chain(outputs);
        self.add_selecting_columns(&self.list_read_columns(terms));
        let outputs = core.outputs.iter().flat_map(Term::list_subterms);
        self.add_ranking_terms(outputs.filter(|term| matches!(term.kind, TermKind::Window(_))));
        let conditions = core.conditions.iter().chain(&core.having).flat_map(Term::list_subterms);
        let comparisons = Vec::from_iter(conditions.filter(|term| self.is_comparing_rows(term)));
        self.add_ranking_terms(comparisons.into_iter());
    }

    /// Returns whether `term` compares rows of one table, other than by the equality of columns.
    fn is_comparing_rows(&self, term: &Term) -> bool {
        let is_plain = |operand: &Term| {
            operand.get_column().is_some_and(|it| !self.get_column(it).provenance.is_computed)
        };
        match term.kind {
            TermKind::Operation(Operator::And | Operator::Or | Operator::Not) => false,
            TermKind::Operation(
                Operator::Equal | Operator::NotEqual | Operator::Is | Operator::IsNot,
            ) if term.operands.iter().all(is_plain) => false,
            TermKind::Operation(_) => {
                let operands = term.operands.iter().map(|it| self.list_references(it));
                let get_table = |&index: &usize| self.references[index].table;
                operands.unique().collect_vec().into_iter().tuple_combinations().any(
                    |(left, right)| {
                        iproduct!(&left, &right)
                            .any(|(a, b)| a != b && get_table(a) == get_table(b))
                    },
                )
            }
            _ => false,
        }
    }

    /// Returns the indexes of the references whose columns `term` is computed from.
    fn list_references(&self, term: &Term) -> BTreeSet<usize> {
        let columns = self.list_read_columns([term].into_iter());
        columns.iter().flat_map(|it| &it.provenance.columns).map(|it| it.0).collect()
    }

    /// Records the [ranking columns](super::Reference::ranking_columns) that `terms` read.
    pub fn add_ranking_terms<'t>(&mut self, terms: impl Iterator<Item = &'t Term>) {
        for (reference, column) in
            self.list_read_columns(terms).into_iter().flat_map(|it| it.provenance.columns)
        {
            self.references[reference].ranking_columns.insert(column);
        }
    }

    fn list_read_columns<'t>(&self, terms: impl Iterator<Item = &'t Term>) -> Vec<RelationColumn> {
        let columns = terms.flat_map(Term::list_subterms).filter_map(|term| match term.kind {
            TermKind::Column(it) | TermKind::Subquery(it) => Some(self.get_column(it).clone()),
            _ => None,
        });
        columns.collect()
    }

    /// Records that the values of `columns` can decide which rows are selected.
    pub fn add_selecting_columns(&mut self, columns: &[RelationColumn]) {
        for &(reference, column) in columns.iter().flat_map(|it| &it.provenance.columns) {
            self.references[reference].selecting_columns.insert(column);
        }
    }
}

impl Prover<'_> {
    /// Returns the provenance of `term`, an output of this SELECT.
    pub fn trace_provenance(self, term: &Term) -> Provenance {
        let is_grouped = self.core.grouping.is_some() || self.core.is_distinct;
        let mut provenance = Provenance {
            is_grouped,
            is_computed: term.get_column().is_none(),
            ..Provenance::default()
        };
        for subterm in term.list_subterms() {
            provenance.has_unlisted_inputs |= match subterm.kind {
                TermKind::Column(column) => self.get_column(column).provenance.columns.is_empty(),
                TermKind::Subquery(_) | TermKind::Window(_) | TermKind::Aggregate(_) => true,
                _ => false,
            };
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
