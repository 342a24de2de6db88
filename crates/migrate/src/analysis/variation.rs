//! Refuses the uses of rows whose order is open, and traces how the remaining values can vary.

use std::ops::BitOrAssign;

use anabranch_frontend::{JSON_KEY_FUNCTION, Operator, ValueType};

use super::Usage;
use super::closure::{Closure, Prover, is_collated_text, mixes_numbers};
use super::functions::FunctionKind;
use super::term::{Item, RowFunction, Term, TermKind};
use crate::Result;

pub(crate) const TIE_HINT: &str = "give all compared values one type, as in coalesce(x, 0.0), \
    CAST(x AS INTEGER) or CAST(x AS TEXT)";
pub(crate) const TIE_CAUSE: &str = "an integer and a real such as 0 and 0.0 can tie in min(), max(), DISTINCT, \
    GROUP BY, ORDER BY or UNION, and the result shows which of them the query plan found first";
pub(super) const COLLATION_CAUSE: &str = "COLLATE outside a comparison or ORDER BY makes different \
    values tie, and an arbitrary one would be used";
pub(super) const COLLATION_HINT: &str = "use lower() or trim() instead";
pub(super) const JSON_TIE_CAUSE: &str = "DISTINCT, GROUP BY and UNION compare JSON by value, and would keep \
    an arbitrary one of its spellings";
pub(super) const JSON_TIE_HINT: &str =
    "write CAST(x AS TEXT) to compare the texts, or select min(x) with GROUP BY x";
const ORDER_HINT: &str =
    "give the function an ORDER BY that ends with its argument or the primary key";

/// What a value depends on besides the cells that it is computed from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Variation {
    /// The query plan decides whether it is an integer or the equal real. That is harmless as long
    /// as it is only compared, or stored in a numeric column.
    pub is_tied: bool,
    /// Adding a row can change it, as with a rank or an aggregate. A row that is looked up by a
    /// unique key does not count as another row.
    pub depends_on_other_rows: bool,
}

impl BitOrAssign for Variation {
    fn bitor_assign(&mut self, other: Self) {
        self.is_tied |= other.is_tied;
        self.depends_on_other_rows |= other.depends_on_other_rows;
    }
}

impl Prover<'_> {
    /// Checks the SELECT, and returns the variation of each output. With a `selection`, only some
    /// rows are used, so the order must determine the outputs; `selection` is the cause to report.
    pub fn check_select(self, usage: Usage, selection: Option<&str>) -> Result<Vec<Variation>> {
        let core = self.core;
        let outputs = if usage == Usage::Existence { &[] } else { &core.outputs[..] };
        let order = if selection.is_some() { &core.order[..] } else { &[] };
        let group = self.fix_group();
        if let Some(group) = &group {
            let mut terms = core.having.iter().chain(outputs).chain(order);
            terms.try_for_each(|term| self.check_grouped(group, term))?;
        }
        let mut variations: Vec<_> =
            core.outputs.iter().map(|term| self.trace_term(term)).collect::<Result<_>>()?;
        let arguments = core.items.iter().filter_map(|&item| self.items[item].arguments.as_ref());
        let clauses = [&core.conditions, &core.order].into_iter().chain(&core.grouping);
        let filter = self.trace_terms(clauses.chain(arguments).flatten().chain(&core.having))?;

        // Each of these keeps an arbitrary one of the rows that agree on its terms.
        let distinct = core.is_distinct.then(|| self.fix_terms(&core.outputs));
        let ordered = selection.map(|_| self.fix_terms(order));
        if let (Some(cause), Some(ordered)) = (selection, &ordered)
            && !(ordered.determines(outputs) && distinct.iter().all(|it| it.determines(order)))
        {
            let hint = "match on a unique key of the same type, use an aggregate, or end ORDER BY \
                with the primary key";
            self.rules.refuse(cause, hint)?;
        }
        let merged = distinct.iter().chain(&ordered).filter(|closure| !closure.identifies_row());
        for closure in group.iter().chain(merged) {
            for (term, variation) in outputs.iter().zip(&mut variations) {
                variation.is_tied |= self.check_tie(closure, term)?;
            }
        }

        // A join can turn a rank into a constant, such as the next number of a series.
        let is_constant = |item: &Item| !item.relation.has_input_rows && item.arguments.is_none();
        for (term, variation) in outputs.iter().zip(&mut variations) {
            variation.depends_on_other_rows |= filter.depends_on_other_rows
                && term.list_columns().any(|column| is_constant(&self.items[column.item]));
        }
        let fixed_terms = match usage {
            Usage::Result | Usage::Item => return Ok(variations),
            Usage::Scalar | Usage::Existence => &[],
            Usage::Membership => outputs,
            Usage::OnePerSource => &outputs[outputs.len() - 1..],
        };
        let matched = self.fix_terms(fixed_terms);
        if usage == Usage::OnePerSource
            && !matched.identifies_row()
            && !matched.are_identical(outputs)
        {
            let cause = "UPDATE ... FROM may match several rows for one target row, of which an \
                arbitrary one would be used";
            self.rules.refuse(
                cause,
                "join on a unique key of the same type, or aggregate in a subquery",
            )?;
        }
        let is_search = filter.depends_on_other_rows || !matched.identifies_input_rows();
        variations.iter_mut().for_each(|variation| variation.depends_on_other_rows |= is_search);
        Ok(variations)
    }

    /// Refuses `term` unless it has one value in a group.
    fn check_grouped(self, group: &Closure<'_>, term: &Term) -> Result<()> {
        match group.find_bare_column(term) {
            Some(column)
                if self.get_column(column).value_type.is_only(ValueType::JSON)
                    && self.groups_by_json() =>
            {
                self.rules.refuse(JSON_TIE_CAUSE, JSON_TIE_HINT)
            }
            Some(column) => {
                let cause = format!(
                    "the bare column {} in an aggregate query takes its value from an arbitrary row",
                    self.get_column(column).name
                );
                self.rules.refuse(cause, "add it to GROUP BY, or use min() or max()")
            }
            None if group.is_equal(term) => Ok(()),
            None => self.rules.refuse(TIE_CAUSE, TIE_HINT),
        }
    }

    fn groups_by_json(self) -> bool {
        let mut terms = self.core.grouping.iter().flatten();
        terms.any(|it| matches!(&it.kind, TermKind::Function(name) if &**name == JSON_KEY_FUNCTION))
    }

    /// Returns whether `term` is tied if it is taken from an arbitrary one of the rows of `closure`.
    fn check_tie(self, closure: &Closure<'_>, term: &Term) -> Result<bool> {
        let is_tied = !closure.is_identical(term);
        if is_tied && is_collated_text(term) {
            self.rules.refuse(COLLATION_CAUSE, COLLATION_HINT)?;
        }
        Ok(is_tied)
    }

    fn trace_terms<'t>(self, terms: impl IntoIterator<Item = &'t Term>) -> Result<Variation> {
        let mut variation = Variation::default();
        for term in terms {
            variation |= self.trace_term(term)?;
        }
        Ok(variation)
    }

    /// Returns the variation of `term`, after checking every function and tie inside it.
    pub fn trace_term(self, term: &Term) -> Result<Variation> {
        if let TermKind::Column(column) | TermKind::Subquery(column) = term.kind {
            return Ok(self.get_column(column).variation);
        }
        let mut variation = self.trace_terms(&term.operands)?;
        if variation.is_tied && !self.preserves_equality(term) {
            self.rules.refuse(TIE_CAUSE, TIE_HINT)?;
        }
        match &term.kind {
            TermKind::Aggregate(function) => {
                variation |= self.check_aggregate(function, &term.operands)?
            }
            TermKind::Window(function) => {
                variation |= self.check_window(function, &term.operands)?
            }
            TermKind::Operation(Operator::Row) => return Ok(variation),
            _ => {}
        }
        variation.is_tied &= mixes_numbers(term.value_type - ValueType::DYNAMIC, self.rules);
        Ok(variation)
    }

    #[inline(never)]
    fn check_aggregate(self, function: &RowFunction, operands: &[Term]) -> Result<Variation> {
        let (arguments, clauses) = operands.split_at(function.argument_count);
        let order = &clauses[..function.directions.len()];
        let grouping = self.core.grouping.as_deref().unwrap_or_default();
        if let Some(cause) = find_order_dependence(function, arguments) {
            if function.is_distinct && !order.iter().all(|term| arguments.contains(term)) {
                let cause = format!(
                    "{}(DISTINCT ...) ordered by other columns depends on which duplicate is kept",
                    function.name
                );
                self.rules.refuse(cause, "order by the argument")?;
            }
            let fixed_terms = [grouping, order].concat();
            let ordered = self.fix_terms(&fixed_terms);
            if !ordered.are_equal(arguments) {
                self.rules.refuse(cause, ORDER_HINT)?;
            } else if function.kind != FunctionKind::Sum && !ordered.are_identical(arguments) {
                self.rules.refuse(TIE_CAUSE, TIE_HINT)?;
            }
        }
        let mut variation = Variation {
            depends_on_other_rows: !self.fix_terms(grouping).identifies_input_rows(),
            ..Variation::default()
        };
        let keeps_one = function.kind == FunctionKind::Extremum
            || function.kind == FunctionKind::Sum && function.is_distinct;
        if let ([argument], true) = (arguments, keeps_one) {
            let fixed_terms = [grouping, arguments].concat();
            variation.is_tied = self.check_tie(&self.fix_terms(&fixed_terms), argument)?;
        }
        Ok(variation)
    }

    #[inline(never)]
    fn check_window(self, function: &RowFunction, operands: &[Term]) -> Result<Variation> {
        let RowFunction { name, kind, partition_count, .. } = function;
        let (arguments, clauses) = operands.split_at(function.argument_count);
        let partition = self.fix_terms(&clauses[..*partition_count]);
        let mut variation = Variation {
            depends_on_other_rows: !partition.identifies_input_rows(),
            ..Variation::default()
        };
        if self.fix_terms(&clauses[..partition_count + function.directions.len()]).identifies_row()
        {
            return Ok(variation);
        }
        if let Some(cause) = find_order_dependence(function, arguments) {
            self.rules.refuse(cause, ORDER_HINT)?;
        } else if function.has_row_frame && *kind != FunctionKind::Rank {
            let cause = format!(
                "a ROWS frame for {name}() depends on row order, and its ORDER BY is not total"
            );
            self.rules.refuse(cause, ORDER_HINT)?;
        } else if let (FunctionKind::Extremum, [argument]) = (kind, arguments) {
            variation.is_tied = self.check_tie(&self.fix_terms(arguments), argument)?;
        }
        Ok(variation)
    }
}

/// Returns why `function` needs its rows in a total order, if it does.
fn find_order_dependence(function: &RowFunction, arguments: &[Term]) -> Option<String> {
    let name = &function.name;
    let is_integer = |term: &Term| ValueType::ANY_INTEGER.contains(term.value_type);
    match function.kind {
        FunctionKind::Sum if !arguments.iter().all(is_integer) => Some(format!(
            "{name}() of values that may be floating-point rounds differently in each row order"
        )),
        FunctionKind::Concatenation | FunctionKind::Position => {
            Some(format!("{name}() depends on row order, and its ORDER BY is absent or not total"))
        }
        _ => None,
    }
}
