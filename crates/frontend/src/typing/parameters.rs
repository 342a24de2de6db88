//! Finds the parameters whose values an expression can yield unchanged, also through subqueries.

use std::collections::BTreeMap;

use super::{Inference, functions, operations};
use crate::{
    Arm, ColumnReference, Expression, ExpressionKind, Item, Join, NodeId, Operator, Query, Source,
    SubqueryKind, ValueType,
};

/// A parameter that an expression can yield.
#[derive(Clone, Copy)]
pub(super) struct ParameterSource {
    pub value_type: ValueType,
    /// Whether it comes from a subquery or a common table.
    pub is_indirect: bool,
}

/// By the index of the parameter.
pub(super) type ParameterSources = BTreeMap<usize, ParameterSource>;

/// A result column of a query in a FROM clause.
#[derive(Clone)]
pub(super) struct QueryColumn {
    parameters: ParameterSources,
    has_affinity: bool,
}

/// Returns whether each arm of `query` has a table's column or a cast as its result `index`.
fn has_affinity(query: &Query, index: usize) -> bool {
    query.arms.iter().all(|arm| {
        let Arm::Select(select) = arm else { return false };
        match select.results[index].expression.kind {
            ExpressionKind::Operation(Operator::Cast(_)) => true,
            ExpressionKind::Column(column) => select.from.iter().any(|Join { item, .. }| {
                let is_table = matches!(item.source, Source::Table(..));
                item.id == column.item
                    && item.source.get_query().map_or(is_table, |it| has_affinity(it, column.index))
            }),
            _ => false,
        }
    })
}

/// Returns whether `expression` can yield its operand `index` unchanged.
pub(super) fn can_yield_operand(expression: &Expression, index: usize) -> bool {
    let operand_count = expression.operands.len();
    match &expression.kind {
        ExpressionKind::Collate(_)
        | ExpressionKind::Alias { .. }
        | ExpressionKind::Operation(Operator::MergedColumn) => true,
        ExpressionKind::Operation(Operator::Case { has_base }) => {
            operations::is_case_result(index, operand_count, *has_base)
        }
        ExpressionKind::Call(call) => functions::can_return(&call.name, index, operand_count),
        _ => false,
    }
}

/// Returns the expression for the result column `index` in each arm and row of `query`.
pub(super) fn list_result_values(query: &Query, index: usize) -> impl Iterator<Item = &Expression> {
    query.arms.iter().flat_map(move |arm| match arm {
        Arm::Select(select) => vec![&select.results[index].expression],
        Arm::Values(rows) => rows.iter().map(|row| &row[index]).collect(),
    })
}

impl Inference {
    /// Must follow the creation of each item that has a query, or is the row of a recursion.
    pub fn record_item(&mut self, item: &Item) {
        if let Some(query) = item.source.get_query() {
            self.record_query(item.id, query);
        } else if let Source::Recursion(table) = &item.source
            && let Some(columns) = self.query_parameters.get(table).cloned()
        {
            self.query_parameters.insert(item.id, columns);
        }
    }

    /// Records that the item or the common table `id` has the rows of `query`.
    pub fn record_query(&mut self, id: NodeId, query: &Query) {
        self.record_computed_columns(id, query);
        if !self.parameters.is_empty() {
            let indexes = 0..query.get_column_count();
            let columns = indexes.map(|index| QueryColumn {
                parameters: self.find_result_parameters(query, index),
                has_affinity: has_affinity(query, index),
            });
            self.query_parameters.insert(id, columns.collect());
        }
    }

    /// Returns whether `expression` is known to have an affinity, which converts the text beside it.
    pub(super) fn has_affinity(&self, expression: &Expression) -> bool {
        let ExpressionKind::Column(column) = expression.kind else { return false };
        let columns = self.query_parameters.get(&column.item);
        columns.is_none_or(|columns| columns.get(column.index).is_some_and(|it| it.has_affinity))
    }

    pub(super) fn find_parameters(&self, expression: &Expression) -> ParameterSources {
        match &expression.kind {
            _ if self.parameters.is_empty() => ParameterSources::new(),
            ExpressionKind::Parameter(index) => [(
                *index,
                ParameterSource { value_type: expression.value_type, is_indirect: false },
            )]
            .into(),
            ExpressionKind::Column(ColumnReference { item, index }) => {
                let columns = self.query_parameters.get(item);
                columns
                    .and_then(|columns| Some(columns.get(*index)?.parameters.clone()))
                    .unwrap_or_default()
            }
            ExpressionKind::Subquery(SubqueryKind::Scalar | SubqueryKind::Set, query) => {
                self.find_result_parameters(query, 0)
            }
            kind => {
                let is_plus = *kind == ExpressionKind::Operation(Operator::Plus);
                (expression.operands.iter().enumerate())
                    .filter(|(index, _)| is_plus || can_yield_operand(expression, *index))
                    .flat_map(|(_, operand)| self.find_parameters(operand))
                    .collect()
            }
        }
    }

    fn find_result_parameters(&self, query: &Query, index: usize) -> ParameterSources {
        let values = list_result_values(query, index);
        let sources = values.flat_map(|value| self.find_parameters(value));
        sources.map(|(index, it)| (index, ParameterSource { is_indirect: true, ..it })).collect()
    }
}
