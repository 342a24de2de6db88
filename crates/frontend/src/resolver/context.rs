//! What all parts of one statement share while it is resolved.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use anabranch_table::TableId;

use super::Catalog;
use super::occurrences::Occurrences;
use crate::limits::{MAX_EXPRESSION_DEPTH, MAX_NESTING_DEPTH, check_limit, run_with_stack};
use crate::parser::Parsed;
use crate::typing::Inference;
use crate::{Column, Result, Source, ValueType};

pub(super) struct Context<'c> {
    pub catalog: &'c Catalog<'c>,
    pub parameter_types: &'c [ValueType],
    pub inference: Inference,
    pub budget: Budget,
    pub occurrences: Occurrences,
    /// The columns of the tables that the statement has used, which all their items share.
    pub table_columns: BTreeMap<TableId, Arc<[Column]>>,
    /// The views that the statement has used, by name. One that is being resolved is `None`.
    pub views: HashMap<&'c str, Option<Definition>>,
    /// The calls of `random()` and `randomblob()` so far, and the uses of common tables that have one.
    pub random_use_count: usize,
}

impl<'c> Context<'c> {
    pub fn new<T>(
        catalog: &'c Catalog<'c>,
        parsed: &Parsed<T>,
        parameter_types: &'c [ValueType],
    ) -> Self {
        Self {
            catalog,
            parameter_types,
            inference: Inference::new(parsed.parameter_count, catalog),
            budget: Budget {
                written_node_count: parsed.size,
                max_added_count: catalog.max_expanded_node_count,
                ..Budget::default()
            },
            table_columns: BTreeMap::new(),
            views: HashMap::new(),
            random_use_count: 0,
            occurrences: Occurrences::default(),
        }
    }

    /// Runs `resolve` for the contents of a new node, whose own size is `node`.
    pub fn enter_node<T>(
        &mut self,
        node: Size,
        resolve: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.budget.add_subtree(node)?;
        let (parent, position) = (self.budget.position, &mut self.budget.position);
        position.expression_depth += node.expression_depth;
        position.query_depth += node.query_depth;
        let result = run_with_stack(parent.expression_depth + parent.query_depth, || resolve(self));
        self.budget.position = parent;
        result
    }
}

/// A resolved view or common table, which each of its uses refers to.
#[derive(Clone)]
pub(super) struct Definition {
    pub source: Source,
    pub columns: Arc<[Column]>,
    pub size: Size,
}

/// The extent of a subtree with everything that it shares or copies expanded.
#[derive(Clone, Copy, Default)]
pub(super) struct Size {
    node_count: usize,
    expression_depth: usize,
    query_depth: usize,
}

impl Size {
    pub const EXPRESSION: Self = Self { node_count: 1, expression_depth: 1, query_depth: 0 };
    /// A call inside SQLite's own cast.
    pub const STRICT_CAST: Self = Self { node_count: 2, expression_depth: 2, query_depth: 0 };
    pub const QUERY: Self = Self { node_count: 1, expression_depth: 0, query_depth: 1 };

    pub fn from_node_count(node_count: usize) -> Self {
        Self { node_count, ..Self::default() }
    }
}

/// Keeps the expanded tree within the limits, although a short text can expand exponentially.
#[derive(Default)]
pub(super) struct Budget {
    /// The number of nodes that the text accounts for.
    written_node_count: usize,
    /// The number of nodes that expansions may add.
    max_added_count: usize,
    /// The depths of the node that is being resolved.
    position: Size,
    /// The nodes so far, and the largest depths since the innermost measurement started.
    used: Size,
}

impl Budget {
    /// Accounts for a subtree of `size` at the current position.
    pub fn add_subtree(&mut self, size: Size) -> Result<()> {
        let Self { written_node_count, max_added_count, position, used } = self;
        let expression_depth = position.expression_depth + size.expression_depth;
        let query_depth = position.query_depth + size.query_depth;
        used.node_count += size.node_count;
        used.expression_depth = used.expression_depth.max(expression_depth);
        used.query_depth = used.query_depth.max(query_depth);
        check_limit("depth of an expression", expression_depth, MAX_EXPRESSION_DEPTH)?;
        check_limit("depth of nested queries", query_depth.saturating_sub(1), MAX_NESTING_DEPTH)?;
        check_limit(
            "number of expressions that views, common tables and aliases expand to",
            used.node_count.saturating_sub(*written_node_count),
            *max_added_count,
        )
    }

    /// Starts to measure a subtree, and returns the argument of [`Self::finish_measurement`].
    pub fn start_measurement(&mut self) -> Size {
        let reset = Size { node_count: self.used.node_count, ..self.position };
        std::mem::replace(&mut self.used, reset)
    }

    /// Returns the size of what was resolved at this position since `start`.
    pub fn finish_measurement(&mut self, start: Size) -> Size {
        let Self { position, used, .. } = self;
        let size = Size {
            node_count: used.node_count - start.node_count,
            expression_depth: used.expression_depth - position.expression_depth,
            query_depth: used.query_depth - position.query_depth,
        };
        used.expression_depth = used.expression_depth.max(start.expression_depth);
        used.query_depth = used.query_depth.max(start.query_depth);
        size
    }
}
