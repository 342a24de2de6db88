//! The casts whose result in PostgreSQL differs from what a column of their type would store.

use anabranch_table::{ColumnType, Value, parse_timestamp};

use super::extended::refuse_zoneless_elements;
use super::json::use_extracted_text;
use super::spelling::require_extracted_text;
use super::{TextRole, apply_function};
use crate::dialect::TRANSLATED_CASTS;
use crate::typing::{Inference, ValueType, unite_types};
use crate::{
    CAST_FUNCTION, CHARACTER_CAST, CHECK_CAST_FUNCTION, DATE_CAST, Expression, ExpressionKind,
    FLOAT4_CAST, FORMAT_FUNCTION, JSONB_CAST, LOCAL_TIME_CAST, Operator, Result, StatementError,
    find_cast_difference,
};

const DAY_MICROSECONDS: i64 = 86_400_000_000;

/// Prepares the `arguments` of a strict cast to `column_type`, which start with the value and the
/// name of the target. Returns the type of its result.
pub(in crate::typing) fn translate_cast(
    inference: &mut Inference,
    arguments: &mut [Expression],
    column_type: ColumnType,
) -> Result<ValueType> {
    let [value, target_name, ..] = arguments else { return Ok(column_type.into()) };
    let target = target_name.get_text().unwrap_or_default().to_owned();
    if inference.role == TextRole::Untranslated {
        if TRANSLATED_CASTS.contains(&&*target) {
            *target_name = Expression::from_text(column_type.as_str());
        }
        return Ok(column_type.into());
    }
    let value_type = ValueType::from_cast_target(&target, column_type);
    let is_local_time = [LOCAL_TIME_CAST, DATE_CAST].contains(&&*target);
    if let ExpressionKind::Parameter(index) = value.kind {
        let parameter = &mut inference.parameters[index];
        parameter.local_time_cast_count += usize::from(is_local_time);
        parameter.has_integer_cast |= column_type == ColumnType::Integer;
    }
    if column_type == ColumnType::Json {
        require_extracted_text(inference, value)?;
    }
    let is_text = value.value_type.contains(ValueType::TEXT);
    let is_checked = match column_type {
        ColumnType::Json if target == JSONB_CAST => {
            return Ok(value_type | ValueType::JSON_CAST | ValueType::JSONB_CAST);
        }
        ColumnType::Json => return Ok(value_type | ValueType::JSON_CAST),
        ColumnType::Text if target == CHARACTER_CAST => true,
        ColumnType::Text => return format_text(value).map(|()| value_type),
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
    Ok(value_type)
}

/// Gives `value`, the operand of `::text`, PostgreSQL's spelling.
fn format_text(value: &mut Expression) -> Result<()> {
    refuse_zoneless_elements(value)?;
    use_extracted_text(value);
    let source = match value.value_type {
        source if source.contains(ValueType::JSONB_CAST) => JSONB_CAST,
        ValueType::DATE => DATE_CAST,
        ValueType::LOCAL_TIME => LOCAL_TIME_CAST,
        ValueType::TIMESTAMP => ColumnType::Timestamp.as_str(),
        source if source - ValueType::DECIMAL == ValueType::REAL => ColumnType::Real.as_str(),
        source if source - ValueType::INTEGER == ValueType::WHOLE_FIELD => {
            ColumnType::Real.as_str()
        }
        source if source.intersects(ValueType::ANY_FIELD) => {
            let message = "the text of a fraction that extract() yields is not supported; cast it with ::bigint or ::float8::text";
            return Err(StatementError::Invalid(message.into()));
        }
        _ => return Ok(()),
    };
    apply_function(value, FORMAT_FUNCTION, [Expression::from_text(source)], ValueType::TEXT);
    Ok(())
}

/// Gives `value`, which SQLite converts to text, PostgreSQL's spelling if only PostgreSQL has its type.
pub(super) fn format_implicit_text(value: &mut Expression) -> Result<()> {
    if ["date_part", "greatest", "least"].iter().any(|name| is_call(value, name))
        || value.value_type == ValueType::DATE
        || value.value_type.intersects(ValueType::ANY_FIELD | ValueType::ZONELESS_ELEMENTS)
    {
        format_text(value)?;
    }
    Ok(())
}

/// Makes the integers among alternative `values` REAL if another one is, so that the result divides as one.
pub(super) fn promote_integers(values: &mut [Expression]) {
    let types = values.iter().map(|value| value.value_type);
    let real_type: ValueType = types.filter(|it| it.is_only(ValueType::ANY_REAL)).collect();
    let value_type = if real_type == ValueType::DECIMAL { ValueType::REAL } else { real_type };
    for value in values.iter_mut().filter(|it| it.value_type == ValueType::INTEGER) {
        if !value_type.is_empty() {
            let kind = ExpressionKind::Operation(Operator::Cast(ColumnType::Real));
            *value = Expression::new(kind, vec![std::mem::take(value)], value_type);
        }
    }
}

/// Gives the normalized literals among alternative `values` the kind of time of the others. A normalized
/// `current_date` is a date.
pub(in crate::typing) fn unify_time_literals(values: &mut [&mut Expression]) -> Result<()> {
    let normalization = ExpressionKind::Operation(Operator::Normalize(ColumnType::Timestamp));
    for value in values.iter_mut().filter(|it| it.kind == normalization) {
        if ["current_date", "date"].iter().any(|name| is_call(&value.operands[0], name)) {
            value.value_type = ValueType::DATE;
        }
    }
    let time_type = unite_types(values.iter().map(|it| &**it).filter(|it| it.get_text().is_none()));
    for value in values.iter_mut().filter(|it| it.value_type.is_timestamp()) {
        let Some(text) = value.get_text().filter(|_| time_type.is_timestamp()) else { continue };
        if time_type == ValueType::DATE && has_time_of_day(text) {
            let message =
                format!("'{text:.40}' is no date; omit its time, or cast it with ::timestamptz");
            return Err(StatementError::Invalid(message));
        }
        value.value_type = time_type;
    }
    Ok(())
}

fn is_call(value: &Expression, name: &str) -> bool {
    matches!(&value.kind, ExpressionKind::Call(call) if call.name == name)
}

fn has_time_of_day(text: &str) -> bool {
    parse_timestamp(text, None).is_ok_and(|it| it % DAY_MICROSECONDS != 0)
}

/// Returns the name of the type if `value` is a call of [`CAST_FUNCTION`].
fn get_cast_target(value: &Expression) -> Option<&str> {
    value.operands.get(1).filter(|_| is_call(value, CAST_FUNCTION))?.get_text()
}

/// Refuses an untyped `right` to which PostgreSQL would give the type of `left`, with another result.
pub(in crate::typing) fn check_compared_casts(
    inference: &mut Inference,
    left: &Expression,
    right: &Expression,
) -> Result<()> {
    let target = get_cast_target(left).filter(|_| inference.role != TextRole::Untranslated);
    if let (ValueType::DATE, ExpressionKind::Parameter(index)) = (left.value_type, &right.kind) {
        inference.parameters[*index].date_cast_count += 1;
    }
    let Some(text) = right.get_text() else { return Ok(()) };
    let is_bytea = left.value_type == ValueType::BLOB
        && (target.is_some() || inference.role == TextRole::WireStatement);
    let description = match left.value_type {
        ValueType::DATE if has_time_of_day(text) => {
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
