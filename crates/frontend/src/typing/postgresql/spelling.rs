//! Gives values PostgreSQL's text in the positions at which a text of dialect 2 keeps SQLite's value.
//!
//! Published migrations and stored views must keep their results, so the conversions depend on
//! [`super::TextRole::spells_values`] and [`super::TextRole::spells_dates`]. A new view spells only dates, and is
//! refused where it would have to spell another value.

use anabranch_table::ColumnType;

use super::apply_function;
use super::casts::format_implicit_text;
use super::json::{can_be_text, is_scalar, is_text, use_extracted_text};
use crate::resolver::list_column_values;
use crate::typing::parameters::{can_yield_operand, list_result_values};
use crate::typing::{Inference, ValueType};
use crate::{
    Arm, CHECK_CAST_FUNCTION, EXTRACTED_TEXT_CAST, Expression, ExpressionKind, Operator, Query,
    Result, StatementError, SubqueryKind,
};

/// Returns whether `value` can be SQLite's value of `->>` on a JSON column, which is 1 for `true`.
fn is_extracted_value(value: &Expression) -> bool {
    value.value_type.contains(ValueType::EXTRACTED | ValueType::BLOB)
}

/// Returns the expressions of which `value` yields one, as far as [`use_extracted_text`] reaches them.
pub(super) fn list_alternatives(value: &Expression) -> Vec<&Expression> {
    let operands: Vec<_> = match &value.kind {
        ExpressionKind::Subquery(SubqueryKind::Scalar, query) if query.arms.len() == 1 => {
            list_result_values(query, 0).collect()
        }
        ExpressionKind::Call(call) if matches!(call.name.as_str(), "max" | "min") => Vec::new(),
        ExpressionKind::Alias { .. } => Vec::new(),
        _ => (0..value.operands.len())
            .filter(|&index| can_yield_operand(value, index))
            .map(|index| &value.operands[index])
            .collect(),
    };
    match operands.is_empty() {
        true => vec![value],
        false => operands.into_iter().flat_map(list_alternatives).collect(),
    }
}

/// Returns whether `value` can yield a `nullif` whose second argument is a number, which equals no text.
fn has_numeric_nullif(value: &Expression) -> bool {
    let is_numeric_nullif = matches!(&value.kind, ExpressionKind::Call(call) if call.name == "nullif")
        && value.operands.last().is_some_and(|it| it.value_type.is_only(ValueType::ANY_NUMBER));
    is_numeric_nullif
        || (value.operands.iter().enumerate())
            .any(|(index, operand)| can_yield_operand(value, index) && has_numeric_nullif(operand))
}

/// Makes each `->>` that `value` can yield return text. Where that is impossible, as for a column of a
/// subquery, `value` fails for the numbers that do not determine their spelling in the document.
pub(super) fn require_extracted_text(inference: &Inference, value: &mut Expression) -> Result<()> {
    if !is_extracted_value(value) {
        return Ok(());
    }
    if !inference.role.spells_values() {
        return inference.refuse_new_text(
            "this result of ->> is a number for a JSON number or boolean; write (x ->> 'key')::text".into(),
        );
    }
    if !has_numeric_nullif(value) {
        use_extracted_text(value);
    }
    if is_extracted_value(value) {
        let target = Expression::from_text(EXTRACTED_TEXT_CAST);
        apply_function(value, CHECK_CAST_FUNCTION, [target], ValueType::UNKNOWN);
        let kind = ExpressionKind::Operation(Operator::Cast(ColumnType::Text));
        *value = Expression::new(kind, vec![std::mem::take(value)], ValueType::TEXT);
    }
    Ok(())
}

/// Converts `value`, which is stored in a column of `column_type`, and infers its parameters from that.
pub(crate) fn convert_stored_value(
    inference: &mut Inference,
    value: &mut Expression,
    column_type: ColumnType,
) -> Result<()> {
    inference.expect_type(value, column_type);
    match column_type {
        ColumnType::Text if inference.role.spells_dates() && has_only_dates(value) => {
            format_stored_dates(value)?;
            require_extracted_text(inference, value)
        }
        ColumnType::Text | ColumnType::Json => require_extracted_text(inference, value),
        _ => Ok(()),
    }
}

/// Returns whether `value` is text that was normalized because it is an alternative to a time.
fn is_normalized_text(value: &Expression) -> bool {
    value.kind == ExpressionKind::Operation(Operator::Normalize(ColumnType::Timestamp))
        && value.value_type.contains(ValueType::TEXT)
}

/// Returns whether `value` can yield a date, and no other time apart from normalized text.
fn has_only_dates(value: &Expression) -> bool {
    fn get_time_type(value: &Expression) -> ValueType {
        let operands = value.operands.iter().enumerate();
        let mut alternatives =
            operands.filter(|(index, _)| can_yield_operand(value, *index)).peekable();
        match alternatives.peek() {
            Some(_) => alternatives.map(|(_, operand)| get_time_type(operand)).collect(),
            None if is_normalized_text(value) => ValueType::empty(),
            None => value.value_type & ValueType::TIMESTAMP,
        }
    }
    value.value_type == ValueType::DATE || get_time_type(value) == ValueType::DATE
}

/// Makes `value`, which [has only dates](has_only_dates), yield them without a time, and text as it is.
fn format_stored_dates(value: &mut Expression) -> Result<()> {
    if value.value_type == ValueType::DATE {
        return format_implicit_text(value);
    }
    if is_normalized_text(value) {
        *value = value.operands.remove(0);
    }
    if !value.value_type.intersects(ValueType::TIMESTAMP) {
        return Ok(());
    }
    let indexes = (0..value.operands.len()).filter(|&index| can_yield_operand(value, index));
    let indexes: Vec<_> = indexes.collect();
    // These calls select by the normalized values.
    let is_selection = matches!(&value.kind, ExpressionKind::Call(call)
        if matches!(call.name.as_str(), "greatest" | "least" | "max" | "min" | "nullif"));
    if is_selection || indexes.is_empty() {
        return Err(StatementError::Invalid(
            "this value can be a date or text, and its TEXT column would get a time; cast each alternative with ::date, or each with ::text".into(),
        ));
    }
    indexes.iter().try_for_each(|&index| format_stored_dates(&mut value.operands[index]))?;
    value.value_type = indexes.iter().map(|&index| value.operands[index].value_type).collect();
    Ok(())
}

/// Makes the dates among alternative `values` text if another one is, because the result then has no type `date`.
pub(in crate::typing) fn format_alternative_dates(
    inference: &Inference,
    values: &mut [&mut Expression],
) -> Result<()> {
    let is_plain_text = |value: &&mut Expression| {
        value.value_type & (ValueType::TEXT | ValueType::TIMESTAMP) == ValueType::TEXT
    };
    if !inference.role.spells_dates() || !values.iter().any(is_plain_text) {
        return Ok(());
    }
    let mut dates = values.iter_mut().filter(|value| value.value_type == ValueType::DATE);
    dates.try_for_each(|value| format_implicit_text(value))
}

/// Converts the `values` of one result column of a compound query that compares its rows.
pub(crate) fn convert_set_operands(
    inference: &Inference,
    values: Vec<&mut Expression>,
) -> Result<()> {
    let alternatives = Vec::from_iter(values.iter().flat_map(|value| list_alternatives(value)));
    if !alternatives.iter().any(|it| is_text(it)) || !alternatives.into_iter().all(can_be_text) {
        return Ok(());
    }
    values.into_iter().try_for_each(|value| require_extracted_text(inference, value))
}

/// Makes each `GROUP BY` term of `query` text whose result column has become text. Otherwise `true` and `1`
/// would form one group, whose text is that of an arbitrary row.
pub(crate) fn convert_group_keys(inference: &Inference, query: &mut Query) -> Result<()> {
    for arm in query.arms.iter_mut().filter(|_| inference.role.spells_values()) {
        let Arm::Select(select) = arm else { continue };
        for key in select.group_by.iter_mut().filter(|key| is_extracted_value(key)) {
            if let ExpressionKind::Alias { select: id, index } = key.kind
                && id == select.id
            {
                let result = &select.results[index].expression;
                (key.value_type, key.operands) = (result.value_type, vec![result.clone()]);
                continue;
            }
            let mut text = key.clone();
            require_extracted_text(inference, &mut text)?;
            if select.results.iter().any(|result| result.expression == text) {
                *key = text;
            }
        }
    }
    Ok(())
}

/// Converts the arguments of `nullif(value, other)`.
pub(super) fn convert_nullif_arguments(
    inference: &Inference,
    value: &mut Expression,
    other: &mut Expression,
) -> Result<()> {
    // No number or boolean has that spelling, so `nullif(x ->> 'n', '') > 9` can still compare numbers.
    if other.get_text().is_some_and(|text| !is_scalar(text)) {
        return Ok(());
    }
    // Otherwise a use of the result as text would convert only the first argument.
    if is_extracted_value(value) && is_extracted_value(other) {
        return [value, other].into_iter().try_for_each(|it| require_extracted_text(inference, it));
    }
    convert_set_operands(inference, vec![value, other])
}

/// Makes each result column of `query` text whose arms all yield text or `->>`.
pub(super) fn convert_compound_results(query: &mut Query) {
    let is_convertible = |value: &&mut Expression| {
        !has_numeric_nullif(value)
            && list_alternatives(value).into_iter().all(|it| {
                it.kind == ExpressionKind::Operation(Operator::ExtractValue)
                    || it.value_type.is_empty()
                    || is_text(it)
            })
    };
    for index in 0..query.get_column_count() {
        let values = list_column_values(query, index);
        if values.iter().all(is_convertible) {
            values.into_iter().for_each(use_extracted_text);
        }
    }
}
