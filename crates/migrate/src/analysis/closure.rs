//! Functional dependencies among the terms of one SELECT.
//!
//! Every check on row order is one question: do these terms determine those? An `ORDER BY` that
//! determines the result columns makes ties indistinguishable, a `GROUP BY` that determines a
//! column makes its bare use harmless, and so on.
//!
//! Rows agree on a term if SQLite calls its values equal. That is weaker than being identical: 0
//! equals 0.0, and under a collation 'a' equals 'A'.

use std::collections::BTreeSet;

use anabranch_frontend::{Operator, ValueType};
use anabranch_table::ColumnType;

use super::functions::{FunctionKind, ignores_number_type};
use super::term::{Core, Item, ItemColumn, RelationColumn, Term, TermKind, UniqueKey};
use crate::rules::Rules;

/// Answers questions about one SELECT whose expressions have all been analyzed.
#[derive(Clone, Copy)]
pub(super) struct Prover<'a> {
    pub items: &'a [Item],
    pub core: &'a Core,
    pub rules: &'a Rules,
}

/// Returns whether values of `value_type` can be an integer and a real that are equal.
pub(super) fn mixes_numbers(value_type: ValueType, rules: &Rules) -> bool {
    value_type.intersects(ValueType::ANY_INTEGER)
        && value_type.intersects(ValueType::ANY_REAL)
        && (rules.is_new || !value_type.contains(ValueType::DYNAMIC))
}

/// Returns whether different texts of `term` can be equal.
pub(super) fn is_collated_text(term: &Term) -> bool {
    term.has_collation && term.value_type.intersects(ValueType::ANY_TEXT)
}

impl<'a> Prover<'a> {
    pub fn get_column(self, column: ItemColumn) -> &'a RelationColumn {
        &self.items[column.item].relation.columns[column.index]
    }

    /// Returns what the rows agree on if they agree on `fixed_terms`.
    pub fn fix_terms(self, fixed_terms: &'a [Term]) -> Closure<'a> {
        let mut closure = Closure {
            prover: self,
            fixed_terms,
            columns: fixed_terms.iter().filter_map(Term::get_column).collect(),
            items: BTreeSet::new(),
            functions: BTreeSet::new(),
            is_group: false,
        };
        loop {
            let size = closure.count_facts();
            for equality in &self.core.equalities {
                if closure.are_identical(&equality.inputs) {
                    closure.columns.insert(equality.column);
                }
            }
            for &item in &self.core.items {
                if let Some(arguments) = &self.items[item].arguments {
                    if !closure.are_identical(arguments) {
                        continue;
                    }
                    closure.functions.insert(item);
                }
                if closure.contains_key(item) {
                    closure.items.insert(item);
                }
            }
            if size == closure.count_facts() {
                return closure;
            }
        }
    }

    /// Returns what the rows of one group agree on, if this is an aggregate query.
    pub fn fix_group(self) -> Option<Closure<'a>> {
        Some(Closure { is_group: true, ..self.fix_terms(self.core.grouping.as_ref()?) })
    }

    /// Returns whether `term` has equal values for operands that are equal but not identical.
    pub fn preserves_equality(self, term: &Term) -> bool {
        use Operator::*;
        let is_real = term.value_type.is_only(ValueType::ANY_REAL);
        // TEXT affinity turns 0 and 0.0 into different texts.
        let compares_numbers =
            || !term.operands.iter().any(|operand| operand.has_affinity(ValueType::ANY_TEXT));
        match &term.kind {
            _ if term.operands.iter().any(is_collated_text) => false,
            TermKind::Operation(operator) => match operator {
                Like | Glob | Regexp | Concatenate | ExtractJson | ExtractValue => false,
                Cast(target) => matches!(target, ColumnType::Integer | ColumnType::Real),
                Divide => is_real,
                // The results differ only beyond 2^53.
                Add | Subtract | Multiply => is_real || !self.rules.is_new,
                Case { has_base: true } => compares_numbers(),
                _ => !operator.is_comparison() || compares_numbers(),
            },
            TermKind::Function(name) => ignores_number_type(name, term.value_type),
            TermKind::Aggregate(function) | TermKind::Window(function) => {
                function.kind != FunctionKind::Concatenation
            }
            TermKind::Subquery(_) => false,
            _ => true,
        }
    }
}

/// All that has one value among the rows of a SELECT that agree on some terms.
pub(super) struct Closure<'a> {
    prover: Prover<'a>,
    fixed_terms: &'a [Term],
    columns: BTreeSet<ItemColumn>,
    /// The items of which the rows have the same row.
    items: BTreeSet<usize>,
    /// The table-valued functions that have the same arguments in all rows.
    functions: BTreeSet<usize>,
    /// Whether the rows are one group, so that each aggregate has one value.
    is_group: bool,
}

impl Closure<'_> {
    fn count_facts(&self) -> usize {
        self.columns.len() + self.items.len() + self.functions.len()
    }

    fn contains_key(&self, item: usize) -> bool {
        let Item { relation, is_nullable, match_inputs, .. } = &self.prover.items[item];
        let is_non_null = |&index: &usize| {
            let mut equalities = self.prover.core.equalities.iter();
            relation.columns[index].is_non_null
                || equalities.any(|equality| equality.column == ItemColumn { item, index })
        };
        let is_match_fixed =
            !is_nullable || match_inputs.as_ref().is_some_and(|inputs| self.are_identical(inputs));
        let is_fixed = |UniqueKey { columns, exempts_null }: &UniqueKey| {
            columns.iter().all(|&index| self.columns.contains(&ItemColumn { item, index }))
                && (!exempts_null || columns.iter().all(is_non_null))
                // The key must tell a row from the NULLs of an outer join.
                && (is_match_fixed || columns.iter().any(is_non_null))
        };
        relation.keys.iter().any(is_fixed)
    }

    /// Returns whether the fixed terms identify one row or, in an aggregate query, one group.
    pub fn identifies_row(&self) -> bool {
        match &self.prover.core.grouping {
            Some(grouping) => self.are_equal(grouping),
            None => self.items.len() == self.prover.core.items.len(),
        }
    }

    /// Returns whether the fixed terms identify one row of each item that has input rows.
    pub fn identifies_input_rows(&self) -> bool {
        let Prover { items, core, .. } = self.prover;
        core.items
            .iter()
            .all(|item| self.items.contains(item) || !items[*item].relation.has_input_rows)
    }

    /// Returns whether result rows that agree on the fixed terms agree on `outputs`.
    pub fn determines(&self, outputs: &[Term]) -> bool {
        self.identifies_row() || self.are_equal(outputs)
    }

    pub fn are_equal(&self, terms: &[Term]) -> bool {
        terms.iter().all(|term| self.is_equal(term))
    }

    pub fn are_identical(&self, terms: &[Term]) -> bool {
        terms.iter().all(|term| self.is_identical(term))
    }

    /// Returns whether all rows have the same row of the item of `column`.
    fn has_same_row(&self, column: ItemColumn) -> bool {
        self.items.contains(&column.item) || !self.prover.core.items.contains(&column.item)
    }

    /// Returns whether the values of `term` are equal in all rows.
    pub fn is_equal(&self, term: &Term) -> bool {
        self.fixed_terms.contains(term)
            || match &term.kind {
                TermKind::Column(column) => {
                    self.columns.contains(column) || self.has_same_row(*column)
                }
                TermKind::Aggregate(_) => self.is_group,
                TermKind::Window(_) if !self.is_group => false,
                _ if self.prover.preserves_equality(term) => self.are_equal(&term.operands),
                _ => self.are_identical(&term.operands),
            }
    }

    /// Returns whether no expression can distinguish the values of `term` in the rows.
    pub fn is_identical(&self, term: &Term) -> bool {
        if !mixes_numbers(term.value_type, self.prover.rules) && !is_collated_text(term) {
            return self.is_equal(term);
        }
        match &term.kind {
            TermKind::Column(column) => {
                // Every plan visits the elements of one JSON document in the same order.
                self.has_same_row(*column)
                    || self.columns.contains(column) && self.functions.contains(&column.item)
            }
            TermKind::Aggregate(_) => self.is_group,
            TermKind::Window(_) if !self.is_group => false,
            _ => self.are_identical(&term.operands),
        }
    }

    /// Returns a column of `term` that is outside every aggregate and is not determined.
    pub fn find_bare_column(&self, term: &Term) -> Option<ItemColumn> {
        match &term.kind {
            _ if self.is_equal(term) => None,
            TermKind::Column(column) => Some(*column),
            _ => term.operands.iter().find_map(|operand| self.find_bare_column(operand)),
        }
    }
}
