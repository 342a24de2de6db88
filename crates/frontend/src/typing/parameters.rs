//! Finds the parameters whose values an expression can yield unchanged, also through subqueries.

use std::collections::BTreeMap;

use super::{Inference, functions, operations};
use crate::{
    Arm, ColumnReference, Expression, ExpressionKind, Item, NodeId, Operator, Query, Source,
    SubqueryKind, ValueType,
};

/// The type of each parameter that an expression can yield, by its index.
pub(super) type ParameterSources = BTreeMap<usize, ValueType>;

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
        if !self.parameters.is_empty() {
            let indexes = 0..query.get_column_count();
            let columns = indexes.map(|index| self.find_result_parameters(query, index)).collect();
            self.query_parameters.insert(id, columns);
        }
    }

    pub(super) fn find_parameters(&self, expression: &Expression) -> ParameterSources {
        match &expression.kind {
            _ if self.parameters.is_empty() => ParameterSources::new(),
            ExpressionKind::Parameter(index) => [(*index, expression.value_type)].into(),
            ExpressionKind::Column(ColumnReference { item, index }) => {
                let columns = self.query_parameters.get(item);
                columns.and_then(|columns| columns.get(*index)).cloned().unwrap_or_default()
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
        let values = query.arms.iter().flat_map(|arm| match arm {
            Arm::Select(select) => vec![&select.results[index].expression],
            Arm::Values(rows) => rows.iter().map(|row| &row[index]).collect(),
        });
        values.flat_map(|value| self.find_parameters(value)).collect()
    }
}
