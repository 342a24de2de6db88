//! The plan for one table reference.

use std::collections::BTreeSet;

use anabranch_table::ColumnId;
use anabranch_tree::Direction;

use super::table::StoredTable;

/// Costs, in units of reading one index entry.
const PRIMARY_ROW_COST: f64 = 1.1;
pub(super) const ROW_LOOKUP_COST: f64 = 4.0;

/// A comparison that a scan can use. Earlier variants are preferred for a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Operator {
    Equal,
    Is,
    IsNull,
    /// The cell is any spelling of the operand. Only a join index can find those.
    Spells,
    /// The operand is a whole list, so the scan can return its matches in key order.
    In,
    Greater,
    GreaterOrEqual,
    IsNotNull,
    Less,
    LessOrEqual,
}

impl Operator {
    pub(super) fn has_operand(self) -> bool {
        !matches!(self, Self::IsNull | Self::IsNotNull)
    }

    pub(super) fn is_equality(self) -> bool {
        self <= Self::In
    }

    /// Returns whether a join index can serve it.
    pub(super) fn is_hashable(self) -> bool {
        matches!(self, Self::Equal | Self::Is | Self::Spells)
    }

    pub(super) fn is_upper_bound(self) -> bool {
        self >= Self::Less
    }

    pub(super) fn is_lower_bound(self) -> bool {
        !self.is_equality() && !self.is_upper_bound()
    }

    fn as_str(self) -> &'static str {
        match self {
            Self::Equal => "= ?",
            Self::Is => "IS ?",
            Self::IsNull => "IS NULL",
            Self::Spells => "MATCH ?",
            Self::In => "IN (?)",
            Self::Greater => "> ?",
            Self::GreaterOrEqual => ">= ?",
            Self::IsNotNull => "IS NOT NULL",
            Self::Less => "< ?",
            Self::LessOrEqual => "<= ?",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Term {
    pub(super) column: usize,
    pub(super) operator: Operator,
}

/// How one table reference is read.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct ScanPlan {
    /// The conditions whose operands SQLite passes, in this order.
    pub(super) terms: Vec<Term>,
    /// Each of these yields the same matching rows, in the order that SQLite expects if any. The
    /// first has the lowest estimate; the cursor decides once it knows the operands.
    pub(super) routes: Vec<Route>,
    /// The order that SQLite relies on, if any. `None` is the encoded primary key.
    pub(super) order: Vec<(Option<usize>, Direction)>,
    /// Whether a repeated scan may switch to a [`JoinIndex`](super::join_index::JoinIndex).
    pub(super) allows_join_index: bool,
    /// The columns that the statement may use through this table reference.
    pub(super) used_columns: BTreeSet<ColumnId>,
}

/// A way to find the rows through one tree.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Route {
    /// The position of the tree in [`StoredTable::layouts`], where 0 is the primary tree.
    pub(super) layout: usize,
    /// Positions in [`ScanPlan::terms`]: equalities on the leading cells of the key, then bounds on
    /// the next cell.
    pub(super) terms: Vec<usize>,
    pub(super) direction: Direction,
    /// Whether the tree holds every column that the query uses.
    pub(super) is_covering: bool,
}

/// Returns the cost of reading `row_count` rows in `seek_count` ranges of the tree `layout`.
pub(super) fn compute_cost(
    layout: usize,
    is_covering: bool,
    table_row_count: f64,
    seek_count: f64,
    row_count: f64,
) -> f64 {
    let row_cost = match (layout, is_covering) {
        (0, _) => PRIMARY_ROW_COST,
        (_, true) => 1.0,
        (_, false) => ROW_LOOKUP_COST,
    };
    seek_count * table_row_count.max(1.0).log2() / 2.0 + row_count * row_cost
}

impl ScanPlan {
    /// Returns the text that `EXPLAIN QUERY PLAN` shows.
    pub(super) fn describe(&self, table: &StoredTable) -> String {
        let routes: Vec<_> =
            self.routes.iter().map(|route| self.describe_route(route, table)).collect();
        routes.join(" or ")
    }

    fn describe_route(&self, route: &Route, table: &StoredTable) -> String {
        let verb = if route.terms.is_empty() { "scan" } else { "search" };
        let mut text = match &table.layouts[route.layout].index {
            Some(index) if route.is_covering => format!("{verb} covering index {}", index.name),
            Some(index) => format!("{verb} index {}", index.name),
            None => format!("{verb} primary key"),
        };
        let describe_term = |&position: &usize| {
            let Term { column, operator } = self.terms[position];
            format!("{} {}", table.definition.schema.columns[column].name, operator.as_str())
        };
        if !route.terms.is_empty() {
            text += &format!(
                " ({})",
                route.terms.iter().map(describe_term).collect::<Vec<_>>().join(" AND ")
            );
        }
        if route.direction == Direction::Backward {
            text += " descending";
        }
        text
    }
}
