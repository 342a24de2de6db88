//! Types each expression from its operands, and converts the operands that need it.
//!
//! SQLite knows no TIMESTAMP, UUID or BOOLEAN. They compare, sort and group correctly because of one
//! invariant: an expression of such a type always yields the canonical form. Text is therefore
//! normalized wherever it meets one, in a comparison or as an alternative value.

mod conversions;
mod functions;
mod operations;
mod value_type;

use anabranch_table::ColumnType;
pub(crate) use conversions::{convert_condition, unify_alternatives};
pub(crate) use functions::{create_call, is_aggregate};
pub(crate) use operations::create_operation;
pub use value_type::ValueType;

use crate::{Expression, ExpressionKind, Operator, Result, StatementError};

/// What a statement implies about one of its parameters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Parameter {
    /// The type that its first informative use calls for.
    pub inferred_type: Option<ColumnType>,
    /// Whether it is compared with something, so that a number and its text give different results.
    pub is_compared: bool,
    /// Whether its type can change the resolved tree. That of a whole assigned value cannot.
    pub affects_tree: bool,
}

/// What typing has learned about a statement, and how strict it is.
pub(crate) struct Inference {
    pub parameters: Vec<Parameter>,
    /// Whether an operation on the wrong types has SQLite's result, instead of being refused.
    pub is_lenient: bool,
}

impl Inference {
    /// Records that `expression` should have `column_type`, for the parameters that decide its type.
    pub fn expect_type(&mut self, expression: &Expression, column_type: ColumnType) {
        if let ExpressionKind::Parameter(index) = expression.kind {
            self.parameters[index].inferred_type.get_or_insert(column_type);
        }
        if self.parameters.is_empty() || !expression.value_type.contains(ValueType::DYNAMIC) {
            return;
        }
        let operand_count = expression.operands.len();
        let passes_type = |index: usize| match &expression.kind {
            ExpressionKind::Collate(_) | ExpressionKind::Alias { .. } => true,
            ExpressionKind::Operation(Operator::Case { has_base }) => {
                operations::is_case_result(index, operand_count, *has_base)
            }
            ExpressionKind::Operation(operator) => {
                operations::is_arithmetic(*operator)
                    && matches!(column_type, ColumnType::Integer | ColumnType::Real)
            }
            ExpressionKind::Call(call) => functions::can_return(&call.name, index, operand_count),
            _ => false,
        };
        for (index, operand) in expression.operands.iter().enumerate() {
            if passes_type(index) {
                self.expect_type(operand, column_type);
            }
        }
    }

    /// Fails with `error` unless typing is lenient.
    fn refuse_types(&self, error: StatementError) -> Result<()> {
        if self.is_lenient { Ok(()) } else { Err(error) }
    }

    /// Refuses arithmetic on a TIMESTAMP, for which SQLite would take the year alone.
    fn check_arithmetic(&self, operand_types: ValueType) -> Result<()> {
        if !operand_types.contains(ValueType::TIMESTAMP) {
            return Ok(());
        }
        let subject = "arithmetic on a TIMESTAMP other than with datetime() or unixepoch()";
        self.refuse_types(StatementError::Unsupported(subject.into()))
    }
}

/// Returns the union of the types of `expressions`.
fn unite_types<'e>(expressions: impl IntoIterator<Item = &'e Expression>) -> ValueType {
    expressions.into_iter().map(|expression| expression.value_type).collect()
}

/// Returns the operands whose index satisfies `filter`.
fn select_operands(
    operands: &mut [Expression],
    filter: impl Fn(usize) -> bool,
) -> Vec<&mut Expression> {
    let selected = operands.iter_mut().enumerate().filter(|(index, _)| filter(*index));
    selected.map(|(_, operand)| operand).collect()
}
