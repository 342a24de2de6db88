//! The implicit conversions in comparisons, among alternative values and in conditions.

use anabranch_table::{ColumnType, Value};

use super::parameters::{can_yield_operand, list_result_values};
use super::postgresql::{
    check_compared_casts, check_json_condition, compare_json_values, convert_extracted_values,
    format_alternative_dates, refuse_extended, unify_extended, unify_time_literals,
};
use super::{Inference, ValueType, unite_types};
use crate::{
    CAST_FUNCTION, Expression, ExpressionKind, Operator, Result, Select, Source, StatementError,
    SubqueryKind, TIME_BOUND_CAST, TIME_SEPARATOR_CAST, is_invalid_time, is_time_bound,
    normalize_text,
};

/// What values are compared for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Comparison {
    Equality,
    Order,
    /// One of them is the result, as in `max(a, b)`.
    Selection,
}

/// Makes the first of `operands` comparable with each of the others. An operand may be a row value
/// or a query, whose columns are compared by position.
pub(super) fn convert_compared(
    inference: &mut Inference,
    mut operands: Vec<&mut Expression>,
    comparison: Comparison,
) -> Result<()> {
    let column_count = get_column_count(operands[0]);
    let mut column_counts = operands.iter().map(|operand| get_column_count(operand));
    if let Some(other_count) = column_counts.find(|count| *count != column_count) {
        return Err(StatementError::Invalid(format!(
            "row value misused: one side of a comparison has {column_count} values, and the other has {other_count}"
        )));
    }
    let is_blob = |it: &&mut Expression| {
        it.value_type & (ValueType::BLOB | ValueType::DYNAMIC) == ValueType::BLOB
    };
    if column_count == 1 && operands.iter().any(is_blob) {
        let find_escape = |it| find_literal(it, &|text| text.contains('\\'));
        operands
            .iter()
            .find_map(|it| find_escape(it))
            .map_or(Ok(()), |it| refuse_bytea_literal(inference, it))?;
    }
    // A conversion inside a query would change its DISTINCT or ORDER BY, so it gets an outer SELECT.
    for operand in &mut operands {
        if is_row_query(operand)
            && let ExpressionKind::Subquery(_, query) = &mut operand.kind
        {
            let select = Select::from_subquery(std::mem::take(query));
            inference.record_item(&select.from[0].item);
            **query = select.into();
        }
    }
    for index in 0..column_count {
        let values = operands.iter_mut().filter_map(|operand| get_column(operand, index));
        convert_compared_values(inference, &mut values.collect::<Vec<_>>(), comparison)?;
    }
    operands.into_iter().filter(|operand| is_row_query(operand)).for_each(remove_unused_select);
    Ok(())
}

fn get_column_count(operand: &Expression) -> usize {
    match &operand.kind {
        ExpressionKind::Operation(Operator::Row) => operand.operands.len(),
        ExpressionKind::Subquery(kind, query) if *kind != SubqueryKind::Exists => {
            query.get_column_count()
        }
        _ => 1,
    }
}

/// Returns whether `operand` is a query that does not yield one value.
fn is_row_query(operand: &Expression) -> bool {
    matches!(operand.kind, ExpressionKind::Subquery(kind, _)
        if kind == SubqueryKind::Set || get_column_count(operand) > 1)
}

fn get_column(operand: &mut Expression, index: usize) -> Option<&mut Expression> {
    if !is_row_query(operand) && operand.kind != ExpressionKind::Operation(Operator::Row) {
        return Some(operand);
    }
    match &mut operand.kind {
        ExpressionKind::Subquery(_, query) => {
            Some(&mut query.get_select_mut()?.results[index].expression)
        }
        _ => operand.operands.get_mut(index),
    }
}

/// Undoes [`Select::from_subquery`] unless a column was converted.
fn remove_unused_select(operand: &mut Expression) {
    if let ExpressionKind::Subquery(_, query) = &mut operand.kind
        && let Some(select) = query.get_select_mut()
        && select.results.iter().all(|result| result.expression.operands.is_empty())
        && let Source::Subquery(inner) = select.from.remove(0).item.source
    {
        *query = inner;
    }
}

fn convert_compared_values(
    inference: &mut Inference,
    values: &mut [&mut Expression],
    comparison: Comparison,
) -> Result<()> {
    refuse_extended(
        "this comparison of",
        values
            .iter()
            .map(|value| &**value)
            .filter(|_| values[1..].iter().any(|it| !it.value_type.is_empty())),
    )?;
    if comparison != Comparison::Selection {
        convert_extracted_values(inference, values, comparison == Comparison::Order)?;
    }
    let (subject, others) = (&*values[0], &values[1..]);
    let mut target = None;
    for other in others {
        for (left, right) in [(subject, &**other), (&**other, subject)] {
            check_compared_pair(inference, left, right)?;
            target = target.or(find_text_target(inference, left, right));
        }
    }
    if comparison != Comparison::Selection
        && target.is_none()
        && compare_json_values(inference, values, comparison == Comparison::Order)?
    {
        return Ok(());
    }
    // A parameter that is no time fails, as a literal does.
    if values.iter().any(|value| value.value_type.is_timestamp()) {
        for value in values.iter_mut().filter(|value| is_parameter(value) && is_untyped(value)) {
            let arguments = vec![std::mem::take(*value), Expression::from_text(TIME_BOUND_CAST)];
            **value = Expression::from_call(CAST_FUNCTION, arguments, ValueType::TIMESTAMP);
        }
    }
    if target == Some(ColumnType::Timestamp) {
        convert_invalid_times(inference, values, comparison)?;
    }
    match target {
        Some(target) => values.iter_mut().for_each(|value| normalize_value(value, target)),
        None => convert_compared_booleans(inference, values)?,
    }
    Ok(())
}

/// The canonical spelling has a `T`, which follows a space. Text such as `2026-03-01 24:00:00`, which
/// cannot be normalized, would therefore precede every time of its day.
fn convert_invalid_times(
    inference: &Inference,
    values: &mut [&mut Expression],
    comparison: Comparison,
) -> Result<()> {
    let has_text = |value: &&mut Expression| value.value_type.contains(ValueType::TEXT);
    let meets_text = has_text(&values[0]) && values[1..].iter().any(has_text);
    let has_parameter = values.iter().any(|value| depends_on_parameter(inference, value));
    if !meets_text
        && !has_parameter
        && let Some(text) = values.iter().find_map(|value| find_invalid_time(value))
    {
        inference.refuse_new_text(format!(
            "cannot compare '{text:.40}' with a TIMESTAMP; write a time such as '2026-02-28 23:59:59.999999'"
        ))?;
    }
    // Such text equals no time in any spelling, and text that is returned must keep its own.
    let is_ordered = match comparison {
        Comparison::Equality => false,
        Comparison::Order => true,
        Comparison::Selection => has_parameter && !meets_text,
    };
    if !is_ordered || !(inference.has_translated_times || inference.role.is_translated()) {
        return Ok(());
    }
    for value in values.iter_mut().filter(|value| has_text(value)) {
        if value.get_text().is_none_or(is_invalid_time) {
            let value_type = value.value_type;
            let arguments =
                vec![std::mem::take(*value), Expression::from_text(TIME_SEPARATOR_CAST)];
            **value = Expression::from_call(CAST_FUNCTION, arguments, value_type);
        }
    }
    Ok(())
}

/// Returns whether `value` can yield a parameter, or is computed from an operand that can.
fn depends_on_parameter(inference: &Inference, value: &Expression) -> bool {
    !inference.parameters.is_empty()
        && (!inference.find_parameters(value).is_empty()
            || value.operands.iter().any(|operand| depends_on_parameter(inference, operand)))
}

/// Returns a literal that is an invalid time and that `value` can yield, or one with the hour 24
/// from which `value` is computed.
fn find_invalid_time(value: &Expression) -> Option<&str> {
    let get_text_with_hour_24 = |index: usize| {
        let starts_with_hour = !value.operands[..index].last().is_some_and(ends_with_colon);
        (value.operands[index].get_text())
            .filter(|text| text.contains(" 24:00") || starts_with_hour && text.starts_with("24:00"))
    };
    let is_formatted = match &value.kind {
        ExpressionKind::Call(call) => {
            matches!(call.name.as_str(), "concat" | "concat_ws" | "format" | "printf" | "strftime")
        }
        kind => *kind == ExpressionKind::Operation(Operator::Concatenate),
    };
    find_literal(value, &is_invalid_time).or_else(|| {
        (0..value.operands.len()).find_map(get_text_with_hour_24).filter(|_| is_formatted)
    })
}

/// Returns whether `value` is a literal that ends with a colon, or a concatenation that ends with one.
fn ends_with_colon(value: &Expression) -> bool {
    match value.kind {
        ExpressionKind::Operation(Operator::Concatenate) => {
            value.operands.last().is_some_and(ends_with_colon)
        }
        _ => value.get_text().is_some_and(|text| text.ends_with(':')),
    }
}

/// Infers the type of `left` from `right`, and refuses a TIMESTAMP `left` if `right` is no time.
fn check_compared_pair(
    inference: &mut Inference,
    left: &Expression,
    right: &Expression,
) -> Result<()> {
    record_comparison(inference, left, right);
    inference.check_compared_literal(left, right)?;
    check_compared_casts(inference, left, right)?;
    if left.value_type == ValueType::BLOB
        && let Some(text) = find_literal(right, &|text| text.contains('\\'))
    {
        refuse_bytea_literal(inference, text)?;
    }
    let is_number = |value_type: ValueType| value_type.is_only(ValueType::ANY_NUMBER);
    if left.value_type.is_timestamp()
        && let Some(text) = right.get_text().filter(|text| !is_time_bound(text))
    {
        return inference.refuse_types(StatementError::Invalid(format!(
            "cannot compare '{text:.40}' with a TIMESTAMP; write now() or a time such as '2026-02-28 13:45:00+02:00'"
        )));
    }
    let description = match right.value_type {
        _ if !left.value_type.intersects(ValueType::TIMESTAMP) => return Ok(()),
        // `coalesce(deleted_at, 0) = 0` compares two numbers where it matters.
        _ if left.value_type.intersects(ValueType::ANY_NUMBER) => return Ok(()),
        ValueType::DATE_PART => "the result of a date function that does not start with a year",
        other if is_number(other) => "a number",
        _ if inference.find_parameters(right).values().any(|it| is_number(it.value_type)) => {
            "a number"
        }
        _ => return Ok(()),
    };
    inference.refuse_types(StatementError::Invalid(format!(
        "cannot compare a TIMESTAMP with {description}; apply the same function to both sides, such as unixepoch()"
    )))
}

fn refuse_bytea_literal(inference: &Inference, text: &str) -> Result<()> {
    inference.refuse_new_text(format!(
        "cannot compare the text '{text:.40}' with a BLOB; write X'...' or cast it with ::bytea"
    ))
}

/// Records what a comparison with `right` implies about the parameters that `left` can yield.
fn record_comparison(inference: &mut Inference, left: &Expression, right: &Expression) {
    let column_type = right.value_type.predict_column_type();
    match column_type {
        // Any spelling differs from a literal such as '', and a date function's result compares as a time.
        Some(ColumnType::Text)
            if right.get_text().is_some() || right.value_type == ValueType::DATE_TEXT =>
        {
            for index in inference.find_parameters(left).into_keys() {
                let parameter = &mut inference.parameters[index];
                parameter.inferred_type.get_or_insert(ColumnType::Text);
                parameter.has_literal_comparison |=
                    right.get_text().is_some_and(|it| !it.is_empty());
            }
        }
        Some(column_type) => inference.require_type(left, column_type),
        None => {}
    }
    if right.value_type.intersects(ValueType::TIMESTAMP | ValueType::DATE_TEXT) {
        inference.record_time_use(left);
    }
    let has_affinity = inference.has_affinity(right);
    let is_number = matches!(column_type, Some(ColumnType::Integer | ColumnType::Real));
    let is_normalized = matches!(column_type, Some(ColumnType::Timestamp | ColumnType::Uuid));
    for index in inference.find_parameters(left).into_keys() {
        let parameter = &mut inference.parameters[index];
        parameter.is_compared |= !right.value_type.is_empty() && !is_normalized;
        parameter.has_number_comparison |= is_number && !has_affinity;
    }
}

/// Returns a string literal that satisfies `filter`, and that `value` is or yields as an alternative.
fn find_literal<'v>(value: &'v Expression, filter: &impl Fn(&str) -> bool) -> Option<&'v str> {
    if let ExpressionKind::Subquery(SubqueryKind::Scalar | SubqueryKind::Set, query) = &value.kind {
        return list_result_values(query, 0).find_map(|value| find_literal(value, filter));
    }
    let operands = value.operands.iter().enumerate();
    let mut alternatives = operands.filter(|(index, _)| can_yield_operand(value, *index));
    let own = value.get_text().filter(|text| filter(text));
    own.or_else(|| alternatives.find_map(|(_, operand)| find_literal(operand, filter)))
}

/// Checks the `values` of one result column of a compound query that compares its rows.
pub(crate) fn check_set_operands(
    inference: &mut Inference,
    values: &[&mut Expression],
) -> Result<()> {
    let known = values
        .iter()
        .map(|value| &**value)
        .filter(|value| !value.value_type.contains(ValueType::DYNAMIC));
    if let Some(column_type) = unite_types(known).predict_column_type() {
        values.iter().for_each(|value| inference.require_type(value, column_type));
    }
    for target in [ColumnType::Timestamp, ColumnType::Uuid, ColumnType::Boolean, ColumnType::Blob] {
        let is_spelled = |value: &&mut Expression| match target {
            ColumnType::Blob => value.get_text().is_some_and(|text| text.starts_with("\\x")),
            _ if is_untyped(value) || value.value_type.contains(target.into()) => false,
            // The values of JSON documents are 0 and 1 already.
            ColumnType::Boolean => value.value_type == ValueType::TEXT,
            _ => value.value_type.contains(ValueType::TEXT),
        };
        let is_typed = |value: &&mut Expression| {
            value.value_type.contains(target.into())
                && !value.value_type.contains(ValueType::DYNAMIC)
        };
        if values.iter().any(is_typed) && values.iter().any(is_spelled) {
            inference.refuse_new_text(format!(
                "UNION, INTERSECT and EXCEPT cannot compare values that can be a {target} or text; cast them to one type, as in x::{target} or CAST(x AS TEXT)"
            ))?;
        }
    }
    Ok(())
}

/// Returns the type, if SQLite holds it as text, in which `left` requires to be compared with `right`.
fn find_text_target(
    inference: &Inference,
    left: &Expression,
    right: &Expression,
) -> Option<ColumnType> {
    // Drivers bind a time in many spellings, of which `datetime()` has only one.
    let is_bound_time = left.value_type == ValueType::DATE_TEXT
        && inference
            .find_parameters(right)
            .values()
            .any(|it| it.value_type.contains(ValueType::TEXT));
    // Normalizing the column would rule out its index, and the parameter can be taken as text.
    let is_text_lookup = is_parameter(left)
        && right.value_type == ValueType::TEXT
        && matches!(right.kind, ExpressionKind::Column(_));
    if left.value_type.intersects(ValueType::TIMESTAMP) || is_bound_time {
        Some(ColumnType::Timestamp)
    } else {
        (left.value_type.contains(ValueType::UUID) && !is_text_lookup).then_some(ColumnType::Uuid)
    }
}

/// Converts the text that is compared with a BOOLEAN. Against a predicate or `TRUE`, which are also
/// SQLite's integers, only literals and parameters are converted.
fn convert_compared_booleans(
    inference: &mut Inference,
    values: &mut [&mut Expression],
) -> Result<()> {
    let (subject, others) = values.split_at_mut(1);
    let other_types = unite_types(others.iter().map(|other| &**other));
    let (boolean_type, texts) = match subject[0].value_type {
        subject_type if subject_type.intersects(ValueType::ANY_BOOLEAN) => (subject_type, others),
        _ if other_types.intersects(ValueType::ANY_BOOLEAN) => (other_types, subject),
        _ => return Ok(()),
    };
    let is_declared = boolean_type.contains(ValueType::BOOLEAN);
    let is_mixed = boolean_type.intersects(ValueType::ANY_TEXT);
    for value in texts {
        if let Some(text) = value.get_text().filter(|_| is_declared) {
            check_boolean_literal(inference, text, boolean_type)?;
        }
        if !is_mixed && (is_declared || is_untyped(value)) {
            normalize_value(value, ColumnType::Boolean);
        }
    }
    Ok(())
}

/// Refuses to compare the literal `text` with a value of `other_type` if that is a mistake or has
/// two readings.
fn check_boolean_literal(inference: &Inference, text: &str, other_type: ValueType) -> Result<()> {
    let description = match ColumnType::Boolean.parse_text(text) {
        Ok(_) if other_type.intersects(ValueType::ANY_TEXT) => {
            "a value that can be a BOOLEAN or text; cast it to one type"
        }
        Err(_) if other_type.is_only(ValueType::ANY_BOOLEAN) => "a BOOLEAN; write TRUE or FALSE",
        _ => return Ok(()),
    };
    let message = format!("cannot compare '{text:.40}' with {description}");
    inference.refuse_types(StatementError::Invalid(message))
}

/// Gives the untyped ones among `values`, of which an expression or a result column yields one,
/// the type of the others. Returns the type of the result. Text from a column is never changed.
pub(crate) fn unify_alternatives(
    inference: &mut Inference,
    mut values: Vec<&mut Expression>,
) -> Result<ValueType> {
    unify_extended(inference, &mut values)?;
    let get_union = |filter: fn(&Expression) -> bool| {
        unite_types(values.iter().map(|value| &**value).filter(|value| filter(value)))
    };
    let typed = get_union(|value| !is_untyped(value));
    let literals = if typed.is_empty() { get_union(|value| !is_parameter(value)) } else { typed };
    if let Some(column_type) = literals.predict_column_type() {
        values.iter().for_each(|value| inference.expect_type(value, column_type));
    }
    inference.infer_indirect_alternatives(&values);
    let target = (typed - ValueType::DATE_TEXT).get_column_type();
    let are_literals_valid = |column_type: ColumnType| {
        let mut texts = values.iter().filter_map(|value| value.get_text());
        typed.get_column_type().is_some() && texts.all(|text| column_type.parse_text(text).is_ok())
    };
    match target {
        Some(target @ (ColumnType::Timestamp | ColumnType::Uuid)) => {
            values.iter_mut().for_each(|value| normalize_value(value, target));
            unify_time_literals(&mut values)?;
        }
        Some(target @ ColumnType::Boolean) if are_literals_valid(target) => {
            values.iter_mut().for_each(|value| normalize_value(value, target));
        }
        Some(target @ ColumnType::Json) if are_literals_valid(target) => {
            let literals = values.iter_mut().filter(|value| value.get_text().is_some());
            literals.for_each(|literal| literal.value_type = ValueType::JSON);
        }
        _ => {}
    }
    format_alternative_dates(inference, &mut values)?;
    Ok(unite_types(values.iter().map(|value| &**value)))
}

/// Converts an expression whose truth is tested. SQLite would take the text `'true'` as false.
pub(crate) fn convert_condition(
    inference: &mut Inference,
    condition: &mut Expression,
) -> Result<()> {
    check_json_condition(condition)?;
    refuse_extended("a condition that is", [&*condition])?;
    inference.require_type(condition, ColumnType::Boolean);
    if is_untyped(condition) {
        normalize_value(condition, ColumnType::Boolean);
    }
    let is_true_word = |text: &str| {
        text.trim() != "1"
            && matches!(normalize_text(text, ColumnType::Boolean), Value::Boolean(true))
    };
    find_literal(condition, &is_true_word).map_or(Ok(()), |text| {
        inference.refuse_new_text(format!("'{text:.40}' is text in this condition; write TRUE"))
    })
}

/// Makes `value` yield the canonical form wherever it would yield a spelling of a `target`.
fn normalize_value(value: &mut Expression, target: ColumnType) {
    let spellings = match target {
        ColumnType::Timestamp => ValueType::TEXT | ValueType::DATE_TEXT,
        ColumnType::Uuid => ValueType::TEXT | ValueType::BLOB,
        _ => ValueType::TEXT,
    };
    if !value.value_type.intersects(spellings) {
        return;
    }
    *value = match value.get_text().map(|text| normalize_text(text, target)) {
        Some(Value::Text(_)) => return,
        Some(Value::Boolean(boolean)) => create_bit(boolean),
        Some(typed) => {
            Expression { value_type: target.into(), ..Expression::from_text(typed.to_string()) }
        }
        // A parameter that is no BOOLEAN fails, as a literal does.
        None if target == ColumnType::Boolean && is_parameter(value) => {
            let arguments = vec![std::mem::take(value), Expression::from_text(target.as_str())];
            Expression::from_call(CAST_FUNCTION, arguments, ValueType::TRUTH)
        }
        None => {
            let value_type =
                (value.value_type - (spellings & ValueType::DATE_TEXT)) | target.into();
            let kind = ExpressionKind::Operation(Operator::Normalize(target));
            Expression::new(kind, vec![std::mem::take(value)], value_type)
        }
    };
}

/// Returns the literal 0 or 1. Unlike `FALSE` and `TRUE`, it does not make `IS` a truth test.
pub(super) fn create_bit(is_set: bool) -> Expression {
    let kind = ExpressionKind::Number(if is_set { "1" } else { "0" }.into());
    Expression::new(kind, Vec::new(), ValueType::TRUTH)
}

fn is_parameter(value: &Expression) -> bool {
    matches!(value.kind, ExpressionKind::Parameter(_))
}

/// Returns whether `value` is text that takes its type from its context, as in PostgreSQL.
pub(super) fn is_untyped(value: &Expression) -> bool {
    (is_parameter(value) || value.get_text().is_some())
        && value.value_type.contains(ValueType::TEXT)
}
