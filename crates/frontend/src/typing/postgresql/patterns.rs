//! `LIKE` from a PostgreSQL client, `ILIKE` and `~`.

use anabranch_table::ColumnType;

use super::{TextRole, apply_function};
use crate::typing::Inference;
use crate::{Expression, FOLD_CASE_FUNCTION, Operator, POSIX_MATCH_FUNCTION, Result, ValueType};

/// See [`super::translate_operation`].
pub(super) fn translate_pattern_match(
    inference: &mut Inference,
    operator: &mut Operator,
    operands: &mut Vec<Expression>,
) -> Result<Option<Expression>> {
    let mut has_default_escape = inference.role == TextRole::WireStatement;
    match *operator {
        Operator::PosixRegexp if inference.role.is_translated() && operands.len() == 2 => {
            operands.iter().for_each(|operand| inference.expect_type(operand, ColumnType::Text));
            let arguments = operands.drain(..).rev().collect();
            let call = Expression::from_call(POSIX_MATCH_FUNCTION, arguments, ValueType::TRUTH);
            return Ok(Some(call));
        }
        Operator::PosixRegexp => {
            *operator = Operator::Regexp;
            return Ok(None);
        }
        Operator::CaseInsensitiveLike => {
            (*operator, has_default_escape) = (Operator::Like, inference.role.is_translated());
            fold_case(inference, operands);
        }
        Operator::Like => {}
        _ => return Ok(None),
    }
    if has_default_escape && operands.len() == 2 {
        operands.push(Expression::from_text("\\"));
    }
    Ok(None)
}

/// Makes SQLite's `LIKE`, which ignores ASCII case, ignore the case of all letters in `operands`.
fn fold_case(inference: &mut Inference, operands: &mut [Expression]) {
    if inference.role.is_translated() && !operands[1].get_text().is_some_and(str::is_ascii) {
        for operand in &mut operands[..2] {
            inference.expect_type(operand, ColumnType::Text);
            apply_function(operand, FOLD_CASE_FUNCTION, [], ValueType::TEXT);
        }
    }
}
