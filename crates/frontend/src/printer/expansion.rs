//! Estimates what a query becomes when SQLite merges its subqueries, views and common tables.
//!
//! SQLite replaces each use of their columns with a copy of the expression behind it, and checks none
//! of its limits on the result. A short chain can so become exponentially large, or so deep that SQLite
//! overflows the stack. In such a statement, the printer keeps SQLite from merging the large parts.

use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use crate::limits::run_with_stack;
use crate::{
    Arm, ColumnReference, Expression, ExpressionKind, Join, NodeId, Operator, Query, Source,
};

/// The number of nodes that merging may add to a statement.
const MAX_ADDED_NODE_COUNT: usize = 250_000;
/// The depth of a merged expression, and the number of arms of a merged compound query.
const MAX_MERGED_DEPTH: usize = 2000;
/// In a statement that exceeds those, a query is merged only if no result has more nodes than this.
const MAX_MERGED_NODE_COUNT: usize = 32;
/// Likewise for its number of arms.
const MAX_MERGED_ARM_COUNT: usize = 4;
/// SQLite stops multiplying the arms of joined compound queries at about this number.
const MAX_JOINED_ARM_COUNT: usize = 500;
/// A statement with no more levels of recursion than this runs on any thread's own stack.
const MAX_SHALLOW_DEPTH: usize = 100;

/// How SQLite must be given a query.
pub(super) struct Expansion {
    /// The addresses of the queries that SQLite must not merge into their users.
    separate_queries: HashSet<*const Query>,
    /// Whether SQLite can recurse deeply for it.
    pub is_deep: bool,
    /// Whether it has a pattern that is no short literal.
    pub has_long_pattern: bool,
}

impl Expansion {
    pub fn new(query: &Query) -> Self {
        let mut estimator = Estimator::default();
        estimator.measure_query(query);
        if estimator.added_node_count > MAX_ADDED_NODE_COUNT
            || estimator.max_depth > MAX_MERGED_DEPTH
        {
            estimator = Estimator { should_separate: true, ..Estimator::default() };
            estimator.measure_query(query);
        }
        let is_deep = estimator.should_separate
            || estimator.max_depth + estimator.max_nesting_depth > MAX_SHALLOW_DEPTH
            || estimator.shared_queries.len() > MAX_SHALLOW_DEPTH;
        let Estimator { separate_queries, has_long_pattern, .. } = estimator;
        Self { separate_queries, is_deep, has_long_pattern }
    }

    pub fn is_separate(&self, query: &Query) -> bool {
        self.separate_queries.contains(&std::ptr::from_ref(query))
    }
}

/// The size of a merged expression.
#[derive(Clone, Copy)]
struct Size {
    node_count: usize,
    depth: usize,
}

impl Size {
    const LEAF: Self = Self { node_count: 1, depth: 1 };
    const EMPTY: Self = Self { node_count: 0, depth: 0 };

    /// Adds an expression beside this one.
    fn add(&mut self, other: Self) {
        self.node_count = self.node_count.saturating_add(other.node_count);
        self.depth = self.depth.max(other.depth);
    }
}

/// What a query contributes to a SELECT into which it is merged.
struct QuerySize {
    /// For each result column, the size of its largest expression in any arm.
    columns: Vec<Size>,
    arm_count: usize,
    /// All its expressions.
    total: Size,
}

#[derive(Default)]
struct Estimator {
    should_separate: bool,
    separate_queries: HashSet<*const Query>,
    /// The views and common tables, each with the nodes that merging adds to it.
    shared_queries: HashMap<*const Query, (Rc<QuerySize>, usize)>,
    /// The items whose queries can be merged.
    items: HashMap<NodeId, Rc<QuerySize>>,
    added_node_count: usize,
    max_depth: usize,
    /// The number of expressions and queries that enclose the current one, and its maximum.
    nesting_depth: usize,
    max_nesting_depth: usize,
    has_long_pattern: bool,
}

impl Estimator {
    fn enter_node<T>(&mut self, measure: impl FnOnce(&mut Self) -> T) -> T {
        self.nesting_depth += 1;
        self.max_nesting_depth = self.max_nesting_depth.max(self.nesting_depth);
        let result = run_with_stack(self.nesting_depth, || measure(self));
        self.nesting_depth -= 1;
        result
    }

    fn add_nodes(&mut self, node_count: usize) {
        self.added_node_count = self.added_node_count.saturating_add(node_count);
    }

    fn measure_query(&mut self, query: &Query) -> QuerySize {
        let columns = vec![Size::EMPTY; query.get_column_count()];
        let mut size = QuerySize { columns, arm_count: 0, total: Size::EMPTY };
        self.enter_node(|this| {
            query.arms.iter().for_each(|arm| this.measure_arm(arm, &mut size));
            for expression in query.list_ordering_expressions() {
                size.total.add(this.measure_expression(expression));
            }
        });
        self.max_depth = self.max_depth.max(size.arm_count).max(size.total.depth);
        size
    }

    /// Adds `arm` to `size`.
    fn measure_arm(&mut self, arm: &Arm, size: &mut QuerySize) {
        let (mut total, mut clauses, mut arm_count) = (Size::EMPTY, Vec::new(), 1);
        let mut add_result = |this: &mut Self, index: usize, expression| {
            let result = this.measure_expression(expression);
            let Size { node_count, depth } = &mut size.columns[index];
            (*node_count, *depth) = (result.node_count.max(*node_count), result.depth.max(*depth));
            total.add(result);
        };
        match arm {
            Arm::Select(select) => {
                arm_count = self.add_joins(&select.from, &mut clauses);
                clauses.extend(select.filter.iter().chain(&select.group_by).chain(&select.having));
                let results = select.results.iter().map(|result| &result.expression);
                results.enumerate().for_each(|(index, value)| add_result(self, index, value));
            }
            Arm::Values(rows) => {
                let values = rows.iter().flat_map(|row| row.iter().enumerate());
                values.for_each(|(index, value)| add_result(self, index, value));
            }
        }
        clauses.into_iter().for_each(|clause| total.add(self.measure_expression(clause)));
        // SQLite copies the SELECT for each arm of a compound item.
        self.add_nodes(total.node_count.saturating_mul(arm_count - 1));
        size.arm_count = size.arm_count.saturating_add(arm_count);
        size.total.add(total);
    }

    /// Measures the items of `joins`, adds their expressions to `clauses`, and returns the number of
    /// arms that merging them makes of their SELECT.
    fn add_joins<'q>(&mut self, joins: &'q [Join], clauses: &mut Vec<&'q Expression>) -> usize {
        let mut arm_count = 1_usize;
        for Join { item, condition, .. } in joins {
            clauses.extend(condition);
            let item_arm_count = match &item.source {
                Source::Function { arguments, .. } => {
                    clauses.extend(arguments);
                    1
                }
                Source::Joins(joins) => self.enter_node(|this| this.add_joins(joins, clauses)),
                source => {
                    source.get_query().map_or(1, |query| self.add_item(item.id, source, query))
                }
            };
            let limit = MAX_JOINED_ARM_COUNT.max(arm_count).max(item_arm_count);
            arm_count = arm_count.saturating_mul(item_arm_count).min(limit);
        }
        arm_count
    }

    /// Measures `query`, which is that of `source`, and returns the number of its merged arms.
    fn add_item(&mut self, item: NodeId, source: &Source, query: &Query) -> usize {
        let address = std::ptr::from_ref(query);
        let size = if let Some((size, added_count)) = self.shared_queries.get(&address).cloned() {
            self.add_nodes(added_count);
            size
        } else {
            let earlier_count = self.added_node_count;
            let size = Rc::new(self.measure_query(query));
            if !matches!(source, Source::Subquery(_)) {
                let added_count = self.added_node_count - earlier_count;
                self.shared_queries.insert(address, (Rc::clone(&size), added_count));
            }
            size
        };
        let is_materialized = matches!(source, Source::CommonTable(table)
            if table.is_recursive || table.is_materialized == Some(true));
        if is_materialized || matches!(query.arms[..], [Arm::Values(_)]) {
            return 1;
        }
        let is_large = size.arm_count > MAX_MERGED_ARM_COUNT
            || size.columns.iter().any(|column| column.node_count > MAX_MERGED_NODE_COUNT);
        if self.should_separate && is_large {
            self.separate_queries.insert(address);
            return 1;
        }
        self.items.insert(item, Rc::clone(&size));
        size.arm_count
    }

    fn measure_expression(&mut self, expression: &Expression) -> Size {
        let (operands, mut size) = (&expression.operands, Size::EMPTY);
        let pattern = match &expression.kind {
            ExpressionKind::Column(ColumnReference { item, index }) => {
                let size = self.items.get(item).and_then(|query| query.columns.get(*index));
                let size = size.copied().unwrap_or(Size::LEAF);
                self.add_nodes(size.node_count - 1);
                return size;
            }
            ExpressionKind::Subquery(_, query) => {
                size = self.measure_query(query).total;
                None
            }
            ExpressionKind::Operation(Operator::Like | Operator::Glob) => operands.get(1),
            ExpressionKind::Call(call) if matches!(&*call.name, "like" | "glob") => {
                operands.first()
            }
            _ => None,
        };
        // SQLite recurses once for each wildcard of a pattern.
        self.has_long_pattern |= pattern
            .is_some_and(|it| it.get_text().is_none_or(|text| text.len() > MAX_SHALLOW_DEPTH));
        self.enter_node(|this| {
            expression.list_children().for_each(|child| size.add(this.measure_expression(child)));
        });
        Size { node_count: size.node_count.saturating_add(1), depth: size.depth + 1 }
    }
}
