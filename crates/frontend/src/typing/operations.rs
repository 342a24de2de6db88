//! The types of operators.

use anabranch_table::ColumnType;

use super::conversions::{
    Comparison, convert_compared, convert_condition, create_bit, unify_alternatives,
};
use super::postgresql::{infer_field_arithmetic, translate_operation};
use super::{Inference, ValueType, select_operands, unite_types};
use crate::{Expression, ExpressionKind, Operator, Result};

/// Returns the typed node for `operator`, whose `operands` it converts as necessary.
pub(crate) fn create_operation(
    inference: &mut Inference,
    mut operator: Operator,
    mut operands: Vec<Expression>,
) -> Result<Expression> {
    use Operator::*;
    if let Some(node) = translate_operation(inference, &mut operator, &mut operands)? {
        return Ok(node);
    }
    // SQLite reads `x IS TRUE` as a truth test only if no column is named `true`.
    if let (Is | IsNot, [tested, keyword]) = (operator, &mut operands[..])
        && let ExpressionKind::Boolean(is_true) = keyword.skip_collations().kind
    {
        *tested = create_operation(inference, Not, vec![std::mem::take(tested)])?;
        *keyword = create_bit(!is_true);
    }
    let mut expect_operands = |column_type, result_type| {
        operands.iter().for_each(|operand| inference.expect_type(operand, column_type));
        result_type
    };
    let value_type = match operator {
        Like | CaseInsensitiveLike | Glob | Regexp | PosixRegexp => {
            expect_operands(ColumnType::Text, ValueType::TRUTH)
        }
        Concatenate => return create_concatenation(inference, operands),
        BitAnd | BitOr | BitNot | ShiftLeft | ShiftRight => {
            expect_operands(ColumnType::Integer, ValueType::INTEGER)
        }
        And | Or | Not => {
            operands.iter_mut().try_for_each(|operand| convert_condition(inference, operand))?;
            ValueType::TRUTH
        }
        Equal | NotEqual | Is | IsNot | InList | InQuery => {
            convert_compared(inference, operands.iter_mut().collect(), Comparison::Equality)?;
            ValueType::TRUTH
        }
        Less | LessOrEqual | Greater | GreaterOrEqual | Between => {
            convert_compared(inference, operands.iter_mut().collect(), Comparison::Order)?;
            ValueType::TRUTH
        }
        Add | Subtract | Multiply | Divide | Remainder | Negate => {
            infer_arithmetic(inference, operator, &operands)?
        }
        Case { has_base } => infer_case(inference, &mut operands, has_base)?,
        Cast(column_type) => {
            if matches!(column_type, ColumnType::Text | ColumnType::Blob) {
                operands.iter().for_each(|operand| inference.record_text_use(operand));
            }
            column_type.into()
        }
        Normalize(column_type) => unite_types(&operands) | column_type.into(),
        Plus | MergedColumn => unite_types(&operands),
        ExtractJson => ValueType::TEXT,
        ExtractValue | Row => ValueType::UNKNOWN,
    };
    Ok(Expression::new(ExpressionKind::Operation(operator), operands, value_type))
}

/// Returns the node for SQLite's `||`.
pub(super) fn create_concatenation(
    inference: &mut Inference,
    operands: Vec<Expression>,
) -> Result<Expression> {
    let column_type = infer_concatenated_type(inference, &operands)?;
    operands.iter().for_each(|operand| inference.suggest_type(operand, column_type));
    operands.iter().for_each(|operand| inference.record_text_use(operand));
    Ok(Expression::new(ExpressionKind::Operation(Operator::Concatenate), operands, ValueType::TEXT))
}

/// Returns the type of a parameter among the `operands` of `||`. Beside a BLOB, PostgreSQL reads
/// `\x00` as one byte, and SQLite as four.
fn infer_concatenated_type(inference: &Inference, operands: &[Expression]) -> Result<ColumnType> {
    if !operands.iter().any(has_blob_operand) {
        return Ok(ColumnType::Text);
    }
    if let Some(text) =
        operands.iter().filter_map(Expression::get_text).find(|it| it.contains('\\'))
    {
        inference.refuse_new_text(format!(
            "cannot concatenate the text '{text:.40}' with a BLOB; write X'...' or cast it with ::bytea"
        ))?;
    }
    for index in operands
        .iter()
        .flat_map(|it| inference.find_parameters(it))
        .filter(|it| it.1.value_type.contains(ValueType::DYNAMIC))
        .map(|it| it.0)
    {
        if inference.parameters[index].inferred_type == Some(ColumnType::Text) {
            inference.refuse_new_text(format!("parameter {} is used as text and concatenated with a BLOB; write X'...' for its alternatives, or cast it", index + 1))?;
        }
    }
    Ok(ColumnType::Blob)
}

/// Returns whether `expression` can be a BLOB, or is a concatenation with one.
fn has_blob_operand(expression: &Expression) -> bool {
    expression.value_type & (ValueType::BLOB | ValueType::DYNAMIC) == ValueType::BLOB
        || (expression.kind == ExpressionKind::Operation(Operator::Concatenate)
            && expression.operands.iter().any(has_blob_operand))
}

pub(super) fn is_arithmetic(operator: Operator) -> bool {
    use Operator::*;
    matches!(operator, Add | Subtract | Multiply | Divide | Remainder | Negate | Plus)
}

fn infer_arithmetic(
    inference: &mut Inference,
    operator: Operator,
    operands: &[Expression],
) -> Result<ValueType> {
    inference.check_arithmetic(unite_types(operands))?;
    let list_types = || operands.iter().map(|operand| operand.value_type.to_number());
    for (operand, other_type) in operands.iter().zip(list_types().rev()) {
        if let Some(column_type) = other_type.predict_column_type() {
            inference.expect_type(operand, column_type);
        }
    }
    let all_types: ValueType = list_types().collect();
    Ok(if list_types().any(|operand_type| operand_type == ValueType::REAL) {
        ValueType::REAL
    } else if list_types().any(|operand_type| operand_type.is_only(ValueType::ANY_REAL)) {
        infer_field_arithmetic(operator, all_types & ValueType::ANY_REAL)?
    } else {
        all_types
    })
}

/// Returns whether the operand `index` of a `CASE` or of `iif` is a result and not a condition.
pub(super) fn is_case_result(index: usize, operand_count: usize, has_base: bool) -> bool {
    index > 0 && index % 2 != usize::from(has_base) || index + 1 == operand_count
}

pub(super) fn infer_case(
    inference: &mut Inference,
    operands: &mut [Expression],
    has_base: bool,
) -> Result<ValueType> {
    let operand_count = operands.len();
    let is_result = |index| is_case_result(index, operand_count, has_base);
    let conditions = select_operands(operands, |index| !is_result(index));
    if has_base {
        convert_compared(inference, conditions, Comparison::Equality)?;
    } else {
        conditions.into_iter().try_for_each(|condition| convert_condition(inference, condition))?;
    }
    unify_alternatives(inference, select_operands(operands, is_result))
}
