//! The casts whose result in PostgreSQL differs from what a column of their type would store.

use anabranch_table::{ColumnType, Value, parse_timestamp};

use super::json::use_extracted_text;
use super::{TextRole, apply_function};
use crate::dialect::TRANSLATED_CASTS;
use crate::typing::{Inference, ValueType};
use crate::{
    CAST_FUNCTION, CHARACTER_CAST, CHECK_CAST_FUNCTION, DATE_CAST, Expression, ExpressionKind,
    FLOAT4_CAST, FORMAT_FUNCTION, JSONB_CAST, LOCAL_TIME_CAST, Operator, Result, StatementError,
    find_cast_difference,
};

const DAY_MICROSECONDS: i64 = 86_400_000_000;

/// Prepares the `arguments` of a strict cast to `column_type`, which start with the value and the
/// name of the target. Returns the markers of its result.
pub(in crate::typing) fn translate_cast(
    inference: &mut Inference,
    arguments: &mut [Expression],
    column_type: ColumnType,
) -> Result<ValueType> {
    let [value, target_name, ..] = arguments else { return Ok(ValueType::empty()) };
    let target = target_name.get_text().unwrap_or_default().to_owned();
    if inference.role == TextRole::Untranslated {
        if TRANSLATED_CASTS.contains(&&*target) {
            *target_name = Expression::from_text(column_type.as_str());
        }
        return Ok(ValueType::empty());
    }
    let is_local_time = [LOCAL_TIME_CAST, DATE_CAST].contains(&&*target);
    if let ExpressionKind::Parameter(index) = value.kind {
        let parameter = &mut inference.parameters[index];
        parameter.local_time_cast_count += usize::from(is_local_time);
        parameter.has_integer_cast |= column_type == ColumnType::Integer;
    }
    let is_text = value.value_type.contains(ValueType::TEXT);
    let is_checked = match column_type {
        ColumnType::Json if target == JSONB_CAST => {
            return Ok(ValueType::JSON_CAST | ValueType::JSONB_CAST);
        }
        ColumnType::Json => return Ok(ValueType::JSON_CAST),
        ColumnType::Text if target == CHARACTER_CAST => true,
        ColumnType::Text => {
            format_text(value);
            return Ok(ValueType::empty());
        }
        ColumnType::Blob => is_text,
        // Except to a PostgreSQL client, TIMESTAMP is the name of the column type, which has a zone.
        _ if is_local_time => {
            is_text
                && (target == DATE_CAST && value.get_text().is_some()
                    || inference.role == TextRole::WireStatement)
        }
        _ => target == FLOAT4_CAST,
    };
    let literal = match &value.kind {
        ExpressionKind::Text(text) | ExpressionKind::Number(text) => Some(Value::from(&**text)),
        _ => None,
    };
    match literal.filter(|_| is_checked).map(|literal| find_cast_difference(&literal, &target)) {
        Some(Some(message)) => return Err(StatementError::Invalid(message)),
        None if is_checked => {
            let value_type = value.value_type;
            apply_function(value, CHECK_CAST_FUNCTION, [Expression::from_text(target)], value_type);
        }
        _ => {}
    }
    Ok(ValueType::empty())
}

/// Gives `value`, the operand of `::text`, PostgreSQL's spelling.
fn format_text(value: &mut Expression) {
    use_extracted_text(value);
    let source = match value.value_type {
        source if source.contains(ValueType::JSONB_CAST) => JSONB_CAST,
        ValueType::TIMESTAMP if get_cast_target(value) == Some(DATE_CAST) => DATE_CAST,
        ValueType::TIMESTAMP if get_cast_target(value) == Some(LOCAL_TIME_CAST) => LOCAL_TIME_CAST,
        ValueType::TIMESTAMP => ColumnType::Timestamp.as_str(),
        ValueType::REAL => ColumnType::Real.as_str(),
        _ => return,
    };
    apply_function(value, FORMAT_FUNCTION, [Expression::from_text(source)], ValueType::TEXT);
}

/// Returns the name of the type if `value` is a call of [`CAST_FUNCTION`].
pub(super) fn get_cast_target(value: &Expression) -> Option<&str> {
    let is_cast = matches!(&value.kind, ExpressionKind::Call(call) if call.name == CAST_FUNCTION);
    value.operands.get(1).filter(|_| is_cast)?.get_text()
}

/// Refuses an untyped `right` to which PostgreSQL would give the type of `left`, with another result.
pub(in crate::typing) fn check_compared_casts(
    inference: &mut Inference,
    left: &Expression,
    right: &Expression,
) -> Result<()> {
    let target = get_cast_target(left).filter(|_| inference.role != TextRole::Untranslated);
    if let (Some(DATE_CAST), ExpressionKind::Parameter(index)) = (target, &right.kind) {
        inference.parameters[*index].date_cast_count += 1;
    }
    let Some(text) = right.get_text() else { return Ok(()) };
    let has_time_of_day = || parse_timestamp(text, None).is_ok_and(|it| it % DAY_MICROSECONDS != 0);
    let is_bytea = left.value_type == ValueType::BLOB
        && (target.is_some() || inference.role == TextRole::WireStatement);
    let description = match target {
        Some(DATE_CAST) if has_time_of_day() => {
            "a date; omit its time, or cast it with ::timestamptz"
        }
        _ if is_bytea => "a BLOB; write X'...' or cast it with ::bytea",
        _ => return Ok(()),
    };
    Err(StatementError::Invalid(format!("cannot compare the text '{text:.40}' with {description}")))
}

/// Returns the concatenation of `operands` as a BLOB, if one of them is cast to `bytea`.
pub(super) fn translate_bytea_concatenation(
    inference: &mut Inference,
    operands: &mut Vec<Expression>,
) -> Result<Option<Expression>> {
    if !inference.role.is_translated() || !operands.iter().any(is_bytea) {
        return Ok(None);
    }
    let text =
        crate::typing::operations::create_concatenation(inference, std::mem::take(operands))?;
    let kind = ExpressionKind::Operation(Operator::Cast(ColumnType::Blob));
    Ok(Some(Expression::new(kind, vec![text], ValueType::BLOB)))
}

/// Returns whether `value` is a cast to `bytea`, or a result of [`translate_bytea_concatenation`].
fn is_bytea(value: &Expression) -> bool {
    match (&value.kind, &value.operands[..]) {
        (ExpressionKind::Operation(Operator::Cast(ColumnType::Blob)), [text]) => {
            text.kind == ExpressionKind::Operation(Operator::Concatenate)
                && text.operands.iter().any(is_bytea)
        }
        _ => get_cast_target(value) == Some(ColumnType::Blob.as_str()),
    }
}
