//! Row count estimates. Trees count their entries, so no statistics are stored or go stale.

use anabranch_table::{KeyRange, TableTrees, Value, decode_key_cells};
use anabranch_tree::{LayeredTree, NodeStore};

use super::planner::Constraint;
use super::table::{Definition, TreeLayout};
use crate::SqlError;
use crate::sqlite::Mode;

/// Smaller tables are planned as if they had this many rows, so they still use their indexes.
const MIN_ROW_COUNT: u64 = 1000;
/// The size of every table in a deterministic plan.
const DETERMINISTIC_ROW_COUNT: u64 = 1_000_000;
/// The assumed fraction of NULL cells in a column.
const NULL_SELECTIVITY: f64 = 0.1;

/// Returns a number that changes when a table has grown or shrunk enough to plan it again.
pub(crate) fn get_size_class(row_count: u64) -> u32 {
    row_count.max(MIN_ROW_COUNT).ilog2() / 2
}

pub(super) struct Estimator {
    row_count: u64,
    /// Present if the trees are probed.
    trees: Option<(NodeStore, TableTrees)>,
}

impl Estimator {
    /// `has_order_tradeoff` tells that one index yields the requested order and another may find fewer
    /// rows, and `has_unique_plan` that one finds a single row.
    ///
    /// A probe reads nodes that the query may not need, so trees are probed only when the estimate
    /// decides something: that trade-off, or a join order.
    pub(super) fn new(table: &Definition, has_order_tradeoff: bool, has_unique_plan: bool) -> Self {
        let state = table.context.lock();
        let Some((nodes, snapshot)) =
            state.scope.data.as_ref().filter(|_| table.mode == Mode::Interactive)
        else {
            return Self { row_count: DETERMINISTIC_ROW_COUNT, trees: None };
        };
        let row_count = snapshot.get_rows_tree(table.schema.id).len();
        let is_decisive = has_order_tradeoff || state.planned_table_count > 1;
        let should_probe = row_count > MIN_ROW_COUNT && is_decisive && !has_unique_plan;
        let trees = snapshot.tables.get(&table.schema.id).filter(|_| should_probe);
        Self {
            row_count: row_count.max(MIN_ROW_COUNT),
            trees: trees.map(|trees| (nodes.clone(), trees.clone())),
        }
    }

    pub(super) fn get_row_count(&self) -> f64 {
        self.row_count as f64
    }

    /// Returns the number of entries that match one value of each of `equalities`.
    pub(super) fn estimate_group_size(
        &self,
        layout: &TreeLayout,
        equalities: &[&Constraint],
    ) -> Result<f64, SqlError> {
        let Some((nodes, trees)) = self.trees.as_ref().filter(|_| !equalities.is_empty()) else {
            let narrow = |size: f64, equality: &&Constraint| match equality.literal {
                Some(Value::Null) => size * NULL_SELECTIVITY,
                _ => size.sqrt(),
            };
            return Ok(equalities.iter().fold(self.get_row_count(), narrow));
        };
        let tree = layout.get_tree(trees);
        let literals: Vec<_> =
            equalities.iter().map_while(|equality| equality.literal.clone()).collect();
        let (mut start, end) = get_rank_range(nodes, &tree, &literals)?;
        if literals.len() < equalities.len() {
            // The group of the median entry stands for the unknown operands, which are not NULL.
            (_, start) = get_rank_range(nodes, &tree, &[&literals[..], &[Value::Null]].concat())?;
            if let Some(median) =
                tree.get_key_at(nodes, start.midpoint(end))?.filter(|_| start < end)
            {
                let mut cells = decode_key_cells(&median)?;
                cells.truncate(equalities.len());
                let (start, end) = get_rank_range(nodes, &tree, &cells)?;
                return Ok(end.saturating_sub(start).max(1) as f64);
            }
        }
        Ok(end.saturating_sub(start).max(1) as f64)
    }
}

/// Returns the ranks of the first entry that starts with `prefix`, and of the first after those.
fn get_rank_range(
    nodes: &NodeStore,
    tree: &LayeredTree,
    prefix: &[Value],
) -> Result<(u64, u64), SqlError> {
    if prefix.is_empty() {
        return Ok((0, tree.len()));
    }
    let range = KeyRange::from_prefix(prefix);
    Ok((tree.get_rank(nodes, &range.start)?, tree.get_rank(nodes, &range.end)?))
}
