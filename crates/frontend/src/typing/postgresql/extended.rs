//! Keeps arrays and intervals, which SQLite holds as PostgreSQL's text of them, from being used as that text.

use anabranch_table::ColumnType;

use super::times::{INTERVAL_TYPE, apply_interval_key, translate_time_arithmetic};
use super::{apply_function, arrays};
use crate::typing::conversions::is_untyped;
use crate::typing::{Inference, ValueType, unite_types};
use crate::{
    ARRAY_SUFFIX, CONVERT_FUNCTION, Expression, ExpressionKind, Operator, Result, StatementError,
};

pub(super) fn is_extended(value: &Expression) -> bool {
    value.value_type.intersects(ValueType::EXTENDED)
}

/// Returns the error for `subject`, which is applied to `value_type`.
pub(super) fn create_extended_error(subject: &str, value_type: ValueType) -> StatementError {
    let noun = if value_type.contains(ValueType::INTERVAL) { "an interval" } else { "an array" };
    StatementError::Unsupported(format!("{subject} {noun}"))
}

/// Fails if one of `values` is an array or an interval, for which `subject` is not translated.
pub(in crate::typing) fn refuse_extended<'e>(
    subject: &str,
    values: impl IntoIterator<Item = &'e Expression>,
) -> Result<()> {
    match unite_types(values) {
        found if found.intersects(ValueType::EXTENDED) => {
            Err(create_extended_error(subject, found))
        }
        _ => Ok(()),
    }
}

/// Fails if `array` is held with other elements than its text has in PostgreSQL.
pub(super) fn refuse_zoneless_elements(array: &Expression) -> Result<()> {
    if !array.value_type.intersects(ValueType::ZONELESS_ELEMENTS) {
        return Ok(());
    }
    let message = "the text of an array of dates or of times without a zone is not supported; cast its elements with ::text";
    Err(StatementError::Invalid(message.into()))
}

/// Casts `value` to `target`, which is [`INTERVAL_TYPE`] or the name of a type with [`ARRAY_SUFFIX`].
pub(super) fn convert_extended(
    inference: &mut Inference,
    value: &mut Expression,
    target: &str,
) -> Result<()> {
    let element_name = target.strip_suffix(ARRAY_SUFFIX).unwrap_or_default();
    let element_type = ColumnType::from_sql_name(element_name);
    let value_type = element_type.map_or(ValueType::INTERVAL, |it| {
        ValueType::from_cast_target(element_name, it).to_array(it)
    });
    if element_type == Some(ColumnType::Text) {
        refuse_zoneless_elements(value)?;
    }
    super::json::use_extracted_text(value);
    let sources = if element_type.is_some() { ValueType::ANY_ARRAY } else { ValueType::INTERVAL };
    if !value.value_type.is_empty() && !value.value_type.intersects(sources | ValueType::TEXT) {
        return Err(StatementError::Invalid(format!("only text can be cast to {target}")));
    }
    if value.value_type.contains(ValueType::VECTOR) {
        return Err(StatementError::Unsupported("a cast of a vector of the catalog".into()));
    }
    if let ExpressionKind::Parameter(index) = value.kind {
        let parameter = &mut inference.parameters[index];
        parameter.inferred_type.get_or_insert(ColumnType::Text);
        parameter.extended_type.get_or_insert(value_type);
    }
    apply_function(value, CONVERT_FUNCTION, [Expression::from_text(target)], value_type);
    Ok(())
}

/// Gives the literals and parameters among alternative `values` the type of the arrays or intervals.
pub(in crate::typing) fn unify_extended(
    inference: &mut Inference,
    values: &mut [&mut Expression],
) -> Result<()> {
    let Some(value_type) = values.iter().find(|value| is_extended(value)).map(|it| it.value_type)
    else {
        return Ok(());
    };
    let target = arrays::find_array_target(value_type).unwrap_or(INTERVAL_TYPE.into());
    for value in
        values.iter_mut().filter(|it| !it.value_type.is_empty() && it.value_type != value_type)
    {
        if !is_untyped(value) {
            return Err(create_extended_error("a value of another type beside", value_type));
        }
        convert_extended(inference, value, &target)?;
    }
    Ok(())
}

/// See [`super::translate_operation`].
pub(super) fn translate_extended_operation(
    inference: &mut Inference,
    operator: Operator,
    operands: &mut Vec<Expression>,
) -> Result<Option<Expression>> {
    use Operator::*;
    if let Some(node) = translate_time_arithmetic(inference, operator, operands)? {
        return Ok(Some(node));
    }
    let value_type = unite_types(&*operands);
    match operator {
        _ if !value_type.intersects(ValueType::EXTENDED) => {}
        Case { has_base: false } | Cast(ColumnType::Text) => {}
        Is | IsNot if operands[1].kind == ExpressionKind::Null => {}
        Concatenate if !value_type.intersects(ValueType::ANY_ARRAY) => {}
        Equal | NotEqual | Is | IsNot | InList | Less | LessOrEqual | Greater | GreaterOrEqual
        | Between
            if value_type.contains(ValueType::INTERVAL) =>
        {
            unify_extended(inference, &mut Vec::from_iter(operands.iter_mut()))?;
            operands.iter_mut().for_each(apply_interval_key);
        }
        _ => return Err(create_extended_error("this operator on", value_type)),
    }
    Ok(None)
}
