//! Chooses the trees that may serve one table reference. SQLite chooses the join order from the costs.

use std::ffi::c_int;

use anabranch_table::Value;
use anabranch_tree::Direction;
use rusqlite::vtab::{IndexConstraintOp, IndexInfo};

use super::estimate::Estimator;
use super::key_ranges::{Operand, convert_operand};
use super::plan::{Operator, ROW_LOOKUP_COST, Route, ScanPlan, Term, compute_cost};
use super::table::{StoredTable, TreeLayout};
use crate::SqlError;
use crate::metered::with_failing_allocations;
use crate::sqlite::Mode;

/// The assumed length of an IN list.
const IN_LIST_LENGTH: f64 = 4.0;
/// The largest fraction of rows that an equality with an unknown operand is assumed to match. Queries
/// ask for the rare values of a skewed column, such as open issues, so an index must beat a full scan.
const MAX_UNKNOWN_SELECTIVITY: f64 = 0.05;
/// The assumed fraction of rows that pass one bound.
const BOUND_SELECTIVITY: f64 = 0.25;
/// The assumed fraction of rows that pass an equality which no tree serves.
const RESIDUAL_SELECTIVITY: f64 = 0.1;
/// Applied to a plan that can build a join index, so that SQLite passes it the join's operands. It is
/// mild because a join order that uses stored indexes must still win.
const JOIN_INDEX_DISCOUNT: f64 = 0.5;

/// A usable condition that SQLite offers.
pub(super) struct Constraint {
    /// The position in SQLite's list.
    position: usize,
    pub(super) term: Term,
    /// The operand, if it is a literal.
    pub(super) literal: Option<Value>,
}

/// One way to read the table.
struct Candidate<'a> {
    layout_index: usize,
    layout: &'a TreeLayout,
    equalities: Vec<&'a Constraint>,
    bounds: Vec<&'a Constraint>,
    /// The direction that yields the requested order, if one does.
    order: Option<Direction>,
    is_covering: bool,
}

struct Estimate {
    row_count: f64,
    cost: f64,
}

/// Returns the cheapest plan, and reports its operands, order and cost through `info`.
pub(super) fn choose_plan(table: &StoredTable, info: &mut IndexInfo) -> Result<ScanPlan, SqlError> {
    let constraints = collect_constraints(table, info)?;
    let mut ranked = rank_candidates(table, &constraints, info)?.into_iter();
    let (best, mut estimate) = ranked.next().expect("the primary tree is a candidate");
    let is_ordered = best.order.is_some();
    let mut residuals: Vec<_> =
        constraints.iter().filter(|constraint| !best.covers_constraint(constraint)).collect();
    for residual in &residuals {
        estimate.row_count *= if residual.term.operator.is_equality() {
            RESIDUAL_SELECTIVITY
        } else {
            2.0 * BOUND_SELECTIVITY
        };
    }
    residuals.retain(|residual| residual.term.operator.is_hashable());
    // A join index returns rows in primary key order.
    let allows_join_index =
        !residuals.is_empty() && !best.is_unique() && (!is_ordered || best.layout_index == 0);
    // A deterministic plan must not depend on the rows, and a unique one cannot be improved.
    let has_alternatives = table.definition.mode == Mode::Interactive && !best.is_unique();
    let alternatives: Vec<_> = ranked
        .map(|(candidate, _)| candidate)
        .filter(|candidate| {
            has_alternatives
                && candidate.has_search_terms()
                && !best.covers_candidate(candidate)
                && (!is_ordered || candidate.order.is_some())
        })
        .collect();

    let mut used = if allows_join_index { residuals } else { Vec::new() };
    let routes = std::iter::once(best)
        .chain(alternatives)
        .map(|candidate| candidate.into_route(&mut used))
        .collect();
    // IS NULL takes an argument too. Only that tells SQLite that the plan relies on a condition, so
    // that it rejects one from the ON clause of a later LEFT JOIN.
    for (constraint, argument_number) in used.iter().zip(1..) {
        info.constraint_usage(constraint.position).set_argv_index(argument_number);
        if constraint.term.operator == Operator::In {
            info.set_in_constraint(constraint.position, true)?;
        }
    }
    info.set_order_by_consumed(is_ordered);
    info.set_estimated_cost(
        estimate.cost * if allows_join_index { JOIN_INDEX_DISCOUNT } else { 1.0 },
    );
    info.set_estimated_rows(estimate.row_count.ceil() as i64);
    Ok(ScanPlan {
        terms: used.iter().map(|constraint| constraint.term).collect(),
        routes,
        order: list_order_terms(info).filter(|_| is_ordered).collect(),
        allows_join_index,
        used_columns: list_used_columns(table, info)
            .map(|index| table.definition.schema.columns[index].id)
            .collect(),
    })
}

/// Returns the indexes of the columns that SQLite may use. Its last bit stands for all further ones.
fn list_used_columns(table: &StoredTable, info: &IndexInfo) -> impl Iterator<Item = usize> {
    let is_used = |column: &usize| info.col_used() & (1 << (column + 1).min(63)) != 0;
    (0..table.definition.schema.columns.len()).filter(is_used)
}

/// Returns the trees that are worth reading, by ascending cost with the cost of sorting included.
fn rank_candidates<'a>(
    table: &'a StoredTable,
    constraints: &'a [Constraint],
    info: &IndexInfo,
) -> Result<Vec<(Candidate<'a>, Estimate)>, SqlError> {
    let has_order = info.num_of_order_by() > 0;
    // Without ORDER BY, users expect key order. Only `count(*)` may scan a whole index instead.
    let has_columns = info.col_used() > 1;
    let candidates: Vec<_> = (0..table.layouts.len())
        .map(|index| Candidate::new(table, index, constraints, info))
        .filter(|candidate| {
            candidate.layout_index == 0
                || candidate.has_search_terms()
                || candidate.order.is_some()
                || !has_columns
        })
        .collect();
    let has_order_tradeoff = candidates
        .iter()
        .any(|candidate| candidate.order.is_some() && !candidate.equalities.is_empty())
        && candidates
            .iter()
            .any(|candidate| candidate.order.is_none() && !candidate.equalities.is_empty());
    let estimator = Estimator::new(
        &table.definition,
        has_order_tradeoff,
        candidates.iter().any(Candidate::is_unique),
    );
    let mut ranked = Vec::new();
    for candidate in candidates {
        let estimate = candidate.estimate(&estimator)?;
        ranked.push((candidate, estimate));
    }
    // A sort costs more than a row lookup, because an ordered scan also stops early under LIMIT.
    let get_total_cost = |(candidate, estimate): &(Candidate<'_>, Estimate)| {
        let sorted_count =
            if has_order && candidate.order.is_none() { estimate.row_count } else { 0.0 };
        estimate.cost + sorted_count * (ROW_LOOKUP_COST + estimate.row_count.log2() / 4.0)
    };
    ranked.sort_by(|left, right| get_total_cost(left).total_cmp(&get_total_cost(right)));
    Ok(ranked)
}

/// Returns the index of the table column that SQLite numbers `column`, or `None` for the key column.
fn get_column_index(column: c_int) -> Option<usize> {
    usize::try_from(column - 1).ok()
}

/// Returns the usable constraints in order of preference.
fn collect_constraints(table: &StoredTable, info: &IndexInfo) -> Result<Vec<Constraint>, SqlError> {
    use IndexConstraintOp as Op;
    let mut constraints = Vec::new();
    for (position, constraint) in
        info.constraints().enumerate().filter(|(_, constraint)| constraint.is_usable())
    {
        let operator = match constraint.operator() {
            Op::SQLITE_INDEX_CONSTRAINT_EQ if info.is_in_constraint(position)? => Operator::In,
            Op::SQLITE_INDEX_CONSTRAINT_EQ => Operator::Equal,
            Op::SQLITE_INDEX_CONSTRAINT_IS => Operator::Is,
            Op::SQLITE_INDEX_CONSTRAINT_MATCH => Operator::Spells,
            Op::SQLITE_INDEX_CONSTRAINT_ISNULL => Operator::IsNull,
            Op::SQLITE_INDEX_CONSTRAINT_ISNOTNULL => Operator::IsNotNull,
            Op::SQLITE_INDEX_CONSTRAINT_GT => Operator::Greater,
            Op::SQLITE_INDEX_CONSTRAINT_GE => Operator::GreaterOrEqual,
            Op::SQLITE_INDEX_CONSTRAINT_LT => Operator::Less,
            Op::SQLITE_INDEX_CONSTRAINT_LE => Operator::LessOrEqual,
            _ => continue,
        };
        let Some(column) = get_column_index(constraint.column()) else { continue };
        let column_type = table.definition.schema.columns[column].column_type;
        // Keys are ordered bytewise.
        if operator.has_operand() && !info.collation(position)?.eq_ignore_ascii_case("BINARY") {
            continue;
        }
        let literal = match (
            operator,
            with_failing_allocations(false, || info.rhs_value(position))?
                .map(|raw| convert_operand(raw, column_type)),
        ) {
            (Operator::IsNull, _) => Some(Value::Null),
            (_, Some(Operand::Exact(value))) => Some(value),
            _ => None,
        };
        constraints.push(Constraint { position, term: Term { column, operator }, literal });
    }
    constraints.sort_by_key(|constraint| constraint.term.operator);
    Ok(constraints)
}

impl<'a> Candidate<'a> {
    fn new(
        table: &'a StoredTable,
        layout_index: usize,
        constraints: &'a [Constraint],
        info: &IndexInfo,
    ) -> Self {
        let layout = &table.layouts[layout_index];
        let mut equalities: Vec<&Constraint> = Vec::new();
        let mut bounds = Vec::new();
        for &column in &layout.columns {
            // SQLite passes each operand once, so a repeated column ends the usable prefix.
            if equalities.iter().any(|equality| equality.term.column == column) {
                break;
            }
            let find = |is_match: fn(Operator) -> bool| {
                constraints.iter().find(|constraint| {
                    constraint.term.column == column && is_match(constraint.term.operator)
                })
            };
            let Some(equality) = find(|it| it.is_equality() && it != Operator::Spells) else {
                bounds.extend(
                    find(Operator::is_lower_bound)
                        .into_iter()
                        .chain(find(Operator::is_upper_bound)),
                );
                break;
            };
            equalities.push(equality);
        }
        let mut used_columns = list_used_columns(table, info);
        let is_covering =
            layout.index.is_none() || used_columns.all(|column| layout.columns.contains(&column));
        let order = match_order(layout, &equalities, info);
        Self { layout_index, layout, equalities, bounds, order, is_covering }
    }

    fn has_search_terms(&self) -> bool {
        !self.equalities.is_empty()
            || self.bounds.iter().any(|bound| bound.term.operator.has_operand())
    }

    /// Returns whether the estimate of this candidate already accounts for `constraint`.
    fn covers_constraint(&self, constraint: &Constraint) -> bool {
        self.equalities.iter().any(|equality| equality.term.column == constraint.term.column)
            || self.bounds.iter().any(|bound| bound.position == constraint.position)
    }

    /// Returns whether `other` uses no further constraint, and so cannot find fewer rows.
    fn covers_candidate(&self, other: &Self) -> bool {
        other
            .equalities
            .iter()
            .chain(&other.bounds)
            .all(|constraint| self.covers_constraint(constraint))
    }

    /// Returns the route whose terms are positions in `used`, to which it adds those that are new.
    fn into_route(self, used: &mut Vec<&'a Constraint>) -> Route {
        let find_position = |constraint: &'a Constraint| {
            used.iter().position(|known| known.position == constraint.position).unwrap_or_else(
                || {
                    used.push(constraint);
                    used.len() - 1
                },
            )
        };
        let terms = self.equalities.into_iter().chain(self.bounds).map(find_position).collect();
        Route {
            layout: self.layout_index,
            terms,
            direction: self.order.unwrap_or_default(),
            is_covering: self.is_covering,
        }
    }

    /// Returns whether each seek finds at most one row.
    fn has_whole_key(&self) -> bool {
        let key = self.equalities.get(..self.layout.unique_length);
        key.is_some_and(|key| key.iter().all(|equality| equality.term.operator != Operator::IsNull))
    }

    fn get_list_count(&self) -> i32 {
        self.equalities.iter().filter(|equality| equality.term.operator == Operator::In).count()
            as i32
    }

    fn is_unique(&self) -> bool {
        self.has_whole_key() && self.get_list_count() == 0
    }

    fn estimate(&self, estimator: &Estimator) -> Result<Estimate, SqlError> {
        let table_row_count = estimator.get_row_count();
        let seek_count = IN_LIST_LENGTH.powi(self.get_list_count());
        let group_size = if self.has_whole_key() {
            1.0
        } else {
            estimator.estimate_group_size(self.layout, &self.equalities)?
        };
        let bound_count =
            self.bounds.iter().filter(|bound| bound.term.operator.has_operand()).count();
        let mut row_count = seek_count * group_size;
        if self.equalities.iter().any(|equality| equality.literal.is_none()) {
            row_count = row_count.min(table_row_count * MAX_UNKNOWN_SELECTIVITY);
        }
        row_count *= BOUND_SELECTIVITY.powi(bound_count as i32);
        let cost = compute_cost(
            self.layout_index,
            self.is_covering,
            table_row_count,
            seek_count,
            row_count,
        );
        Ok(Estimate { row_count: row_count.max(1.0), cost })
    }
}

fn list_order_terms(info: &IndexInfo) -> impl Iterator<Item = (Option<usize>, Direction)> {
    info.order_bys().map(|term| {
        let direction =
            if term.is_order_by_desc() { Direction::Backward } else { Direction::Forward };
        (get_column_index(term.column()), direction)
    })
}

/// Returns the direction in which `layout` yields the requested order, if there is one.
fn match_order(
    layout: &TreeLayout,
    equalities: &[&Constraint],
    info: &IndexInfo,
) -> Option<Direction> {
    // The columns that cannot reorder the remaining terms: constants, and earlier terms.
    let constants = equalities.iter().filter(|equality| equality.term.operator != Operator::In);
    let mut settled: Vec<usize> = constants.map(|equality| equality.term.column).collect();
    let mut direction = None;
    for (column, requested) in list_order_terms(info) {
        let Some(&next) = layout.columns.iter().find(|column| !settled.contains(column)) else {
            break;
        };
        match column {
            Some(column) if settled.contains(&column) => continue,
            Some(column) if column == next => settled.push(column),
            None if layout.index.is_none() => settled.clone_from(&layout.columns),
            _ => return None,
        }

        if *direction.get_or_insert(requested) != requested {
            return None;
        }
    }
    (info.num_of_order_by() > 0).then(|| direction.unwrap_or_default())
}
