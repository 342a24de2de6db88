//! Refuses the string literals that SQLite would compare by their spelling with a number or a time.

use super::parameters::list_result_values;
use super::{Inference, ValueType};
use crate::{Expression, ExpressionKind, NodeId, Operator, Query, Result, is_time_bound};

impl Inference {
    /// Fails if `right` is such a literal for `left`.
    pub(super) fn check_compared_literal(
        &self,
        left: &Expression,
        right: &Expression,
    ) -> Result<()> {
        let Some(text) = right.get_text() else { return Ok(()) };
        let description = if left.value_type.is_only(ValueType::INTEGER | ValueType::ANY_REAL)
            && text.trim().parse().is_ok_and(f64::is_finite)
            && self.is_computed(left)
        {
            "a computed number; write it without quotes"
        } else if left.value_type == ValueType::DATE_TEXT
            && text.get(10..).is_some_and(|time| time.contains(['T', 'Z', '+', '-']))
            && is_time_bound(text)
        {
            "the result of date() or datetime(); cast it with ::TIMESTAMP"
        } else {
            return Ok(());
        };
        self.refuse_new_text(format!("cannot compare the text '{text:.40}' with {description}"))
    }

    /// Records the computed columns of the item or the common table `id`, which has the rows of `query`.
    pub(super) fn record_computed_columns(&mut self, id: NodeId, query: &Query) {
        for index in 0..query.get_column_count() {
            if self.is_computed_result(query, index) {
                self.computed_columns.insert((id, index));
            }
        }
    }

    /// Returns whether `expression` is known to have no affinity, so that the text beside it stays text.
    fn is_computed(&self, expression: &Expression) -> bool {
        match &expression.kind {
            ExpressionKind::Operation(Operator::Cast(_) | Operator::MergedColumn) => false,
            ExpressionKind::Operation(_) | ExpressionKind::Call(_) => true,
            ExpressionKind::Alias { .. } | ExpressionKind::Collate(_) => {
                expression.operands.first().is_some_and(|operand| self.is_computed(operand))
            }
            ExpressionKind::Subquery(_, query) => self.is_computed_result(query, 0),
            ExpressionKind::Column(column) => {
                self.computed_columns.contains(&(column.item, column.index))
            }
            _ => false,
        }
    }

    fn is_computed_result(&self, query: &Query, index: usize) -> bool {
        let is_number = |value: &Expression| matches!(value.kind, ExpressionKind::Number(_));
        list_result_values(query, index).all(|value| is_number(value) || self.is_computed(value))
    }
}
