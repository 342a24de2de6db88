//! The operators and comparisons of the type JSON, which are those of `jsonb`.
//!
//! SQLite has `->` and `->>` too. They keep its meaning on TEXT and with a path such as `'$.a'`. On a
//! JSON column, `->>` yields SQLite's value unless it is used as text, which PostgreSQL requires.

use anabranch_table::ColumnType;

use super::spelling::{convert_compound_results, convert_nullif_arguments, list_alternatives};
use super::{TextRole, apply_function};
use crate::resolver::list_column_values;
use crate::typing::parameters::can_yield_operand;
use crate::typing::{Inference, ValueType};
use crate::{
    Arm, Call, CompoundOperator, Expression, ExpressionKind, FORMAT_FUNCTION, JSON_COLLATION,
    JSON_FIELD_FUNCTION, JSON_KEY_FUNCTION, JSON_MERGE_FUNCTION, JSON_NULLIF_FUNCTION,
    JSON_TEXT_FUNCTION, JSONB_CAST, Operator, Query, Result, StatementError, SubqueryKind,
};

const CAST_MARKERS: ValueType = ValueType::JSON_CAST.union(ValueType::JSONB_CAST);

fn is_json(value: &Expression) -> bool {
    value.value_type.is_only(ValueType::JSON)
}

/// Returns whether `value` is the text that `->>` yields in PostgreSQL, and not SQLite's value.
fn is_extracted_text(value: &Expression) -> bool {
    value.value_type.contains(ValueType::EXTRACTED | ValueType::TEXT)
        && !value.value_type.contains(ValueType::BLOB)
}

fn is_parameter(value: &Expression) -> bool {
    matches!(value.kind, ExpressionKind::Parameter(_))
}

fn is_document(text: &str) -> bool {
    ColumnType::Json.parse_text(text).is_ok()
}

/// Returns whether `text` is a JSON number or boolean.
pub(super) fn is_scalar(text: &str) -> bool {
    matches!(text, "true" | "false")
        || text.starts_with(|it: char| it == '-' || it.is_ascii_digit()) && is_document(text)
}

pub(super) fn is_text(value: &Expression) -> bool {
    value.value_type.is_only(ValueType::PLAIN_TEXT)
        || is_parameter(value) && value.value_type.contains(ValueType::TEXT)
}

/// Returns whether `value` is text, NULL or a result of `->` or `->>`.
pub(super) fn can_be_text(value: &Expression) -> bool {
    is_text(value) || value.value_type.contains(ValueType::EXTRACTED) || value.value_type.is_empty()
}

/// Returns whether `values` can all be text, and one of them is text. Unless `is_ordering`, it suffices that
/// one can yield a parameter that is text.
fn has_only_text(values: &[&mut Expression], is_ordering: bool) -> bool {
    let alternatives = Vec::from_iter(values.iter().flat_map(|value| list_alternatives(value)));
    values.iter().any(|it| is_text(it)) && values.iter().all(|it| can_be_text(it))
        || !is_ordering
            && alternatives.iter().any(|it| is_parameter(it))
            && alternatives.into_iter().all(can_be_text)
}

/// See [`super::translate_operation`].
pub(super) fn translate_json_operation(
    inference: &mut Inference,
    operator: Operator,
    operands: &mut Vec<Expression>,
) -> Result<Option<Expression>> {
    use Operator::*;
    let is_mergeable = |value: &Expression| {
        is_json(value) || is_parameter(value) || value.get_text().is_some_and(is_document)
    };
    match (operator, &operands[..]) {
        (ExtractJson | ExtractValue, [document, key])
            if is_json(document) && !is_path(document, key) =>
        {
            return Ok(Some(create_extraction(operator, std::mem::take(operands))));
        }
        (Concatenate, both) if both.iter().any(is_json) && both.iter().all(is_mergeable) => {
            both.iter().for_each(|operand| inference.expect_type(operand, ColumnType::Json));
            let (arguments, value_type) =
                (std::mem::take(operands), ValueType::JSON | CAST_MARKERS);
            return Ok(Some(Expression::from_call(JSON_MERGE_FUNCTION, arguments, value_type)));
        }
        (Subtract, [document, _]) if is_json(document) => {
            return Err(StatementError::Invalid(
                "the operator - is not supported on JSON; write json_remove(), or cast it to a number".into(),
            ));
        }
        (Like | CaseInsensitiveLike | PosixRegexp | Concatenate | Cast(ColumnType::Text), _) => {
            operands.iter_mut().for_each(use_extracted_text);
        }
        _ => {}
    }
    Ok(None)
}

/// Returns whether `key` is a path of SQLite. Beside a cast, `'$ref'` is a key.
fn is_path(document: &Expression, key: &Expression) -> bool {
    let is_cast = document.value_type.contains(ValueType::JSON_CAST);
    let path = key.get_text().and_then(|text| text.strip_prefix('$'));
    path.is_some_and(|path| !is_cast || path.starts_with(['.', '[']))
}

/// Returns the node for `->` or `->>` whose `operands` are a JSON value and a key or an index.
fn create_extraction(operator: Operator, operands: Vec<Expression>) -> Expression {
    let markers = operands[0].value_type & CAST_MARKERS;
    let json_type = ValueType::JSON | ValueType::EXTRACTED | markers;
    let key = operands[1].get_text().unwrap_or_default();
    if markers.is_empty() && !key.contains(['"', '\\']) {
        let value_type = match operator {
            Operator::ExtractJson => json_type,
            _ => ValueType::UNKNOWN | ValueType::EXTRACTED,
        };
        return Expression::new(ExpressionKind::Operation(operator), operands, value_type);
    }
    let mut node = Expression::from_call(JSON_FIELD_FUNCTION, operands, json_type);
    if operator == Operator::ExtractValue {
        unquote_json(&mut node);
    }
    node
}

/// Gives `value` the spelling of `jsonb` if it comes from a cast to that type.
fn format_jsonb(value: &mut Expression) {
    let value_type = value.value_type;
    if is_json(value) && value_type.contains(ValueType::JSONB_CAST) {
        apply_function(value, FORMAT_FUNCTION, [Expression::from_text(JSONB_CAST)], value_type);
    }
}

/// Turns `value`, a result of `->`, into that of PostgreSQL's `->>`.
pub(super) fn unquote_json(value: &mut Expression) {
    format_jsonb(value);
    apply_function(value, JSON_TEXT_FUNCTION, [], ValueType::TEXT | ValueType::EXTRACTED);
}

/// Makes each `->>` on a JSON column that `value` can yield return text, as in PostgreSQL.
pub(super) fn use_extracted_text(value: &mut Expression) {
    if !value.value_type.contains(ValueType::EXTRACTED | ValueType::BLOB) {
        return;
    }
    match &mut value.kind {
        ExpressionKind::Operation(Operator::ExtractValue) => {
            value.kind = ExpressionKind::Operation(Operator::ExtractJson);
            value.value_type = ValueType::JSON;
            return unquote_json(value);
        }
        ExpressionKind::Subquery(SubqueryKind::Scalar, query) => {
            list_plain_results(query).for_each(use_extracted_text);
            value.value_type = query.get_column_type(0);
            return;
        }
        // The greatest number is not the greatest text.
        ExpressionKind::Call(call) if matches!(call.name.as_str(), "max" | "min") => return,
        _ => {}
    }
    if matches!(value.kind, ExpressionKind::Alias { .. }) {
        return;
    }
    let indexes = (0..value.operands.len()).filter(|&index| can_yield_operand(value, index));
    let indexes: Vec<_> = indexes.collect();
    let is_number =
        |index: &usize| value.operands[*index].value_type.is_only(ValueType::ANY_NUMBER);
    if !indexes.is_empty() && !indexes.iter().any(is_number) {
        indexes.iter().for_each(|&index| use_extracted_text(&mut value.operands[index]));
        value.value_type = indexes.iter().map(|&index| value.operands[index].value_type).collect();
    }
}

/// Converts the results of `->>` among compared `values` if they meet only text. Fails if one of them
/// meets a value that it can never equal.
pub(in crate::typing) fn convert_extracted_values(
    inference: &mut Inference,
    values: &mut [&mut Expression],
    is_ordering: bool,
) -> Result<()> {
    let is_extracted = |value: &Expression| value.value_type.contains(ValueType::EXTRACTED);
    if !values.iter().any(|value| is_extracted(value)) {
        return Ok(());
    }
    if has_only_text(values, is_ordering) {
        for value in values.iter_mut() {
            use_extracted_text(value);
            // The author of `x ->> 'n' > $1` may mean a number.
            for index in inference.find_parameters(value).into_keys() {
                inference.parameters[index].has_number_comparison |= is_ordering;
            }
        }
    }
    for (left, right) in values[1..].iter().flat_map(|it| [(&values[0], it), (it, &values[0])]) {
        let is_number = right.value_type.is_only(ValueType::ANY_NUMBER);
        let message = if !is_extracted(left) {
            continue;
        } else if is_number && (is_json(left) || is_extracted_text(left)) {
            "cannot compare the result of -> or ->> with a number or a boolean; cast it, as in (x ->> 'key')::int".into()
        } else if let Some(text) = right.get_text().filter(|text| is_scalar(text))
            && left.value_type.contains(ValueType::BLOB)
        {
            format!(
                "cannot compare the text '{text:.40}' with this result of ->>, which is a number for a JSON number or boolean; \
                 compare x -> 'key' with a JSON literal, or write x ->> '$.key' for SQLite's meaning"
            )
        } else {
            continue;
        };
        return Err(StatementError::Invalid(message));
    }
    Ok(())
}

/// Refuses the text `true` from `->>` as a condition, which SQLite would take as false.
pub(in crate::typing) fn check_json_condition(condition: &Expression) -> Result<()> {
    if !is_extracted_text(condition) {
        return Ok(());
    }
    Err(StatementError::Invalid("the result of ->> is text here; cast it with ::boolean".into()))
}

/// Makes `values` compare as `jsonb` if one of them is JSON. Returns whether it did.
pub(in crate::typing) fn compare_json_values(
    inference: &Inference,
    values: &mut [&mut Expression],
    is_ordering: bool,
) -> Result<bool> {
    let is_null = |value: &&mut Expression| value.value_type.is_empty();
    if inference.role == TextRole::Untranslated
        || !values.iter().any(|value| is_json(value))
        || values[1..].iter().all(is_null)
    {
        return Ok(false);
    }
    let is_computed = values.iter().any(|it| it.value_type.intersects(ValueType::MARKERS));
    if is_ordering && !is_computed {
        return check_text_order(inference).map(|()| false);
    }
    for value in values {
        apply_function(value, JSON_KEY_FUNCTION, [], ValueType::BLOB);
    }
    Ok(true)
}

/// Without a cast or `->`, JSON columns have the order of their text, in statements as in migrations. That
/// is refused to a PostgreSQL client, which expects the order of `jsonb`.
fn check_text_order(inference: &Inference) -> Result<()> {
    if inference.role != TextRole::WireStatement {
        return Ok(());
    }
    Err(StatementError::Invalid(
        "the order of a JSON column is ambiguous; cast it with ::jsonb or CAST(x AS TEXT)".into(),
    ))
}

/// Returns whether values of `value_type` are to be sorted, or else grouped, as `jsonb`.
fn is_compared_as_json(
    inference: &Inference,
    value_type: ValueType,
    is_ordering: bool,
) -> Result<bool> {
    // Equal arrays have equal texts, but equal intervals do not.
    if value_type.intersects(if is_ordering { ValueType::EXTENDED } else { ValueType::INTERVAL }) {
        return Err(super::extended::create_extended_error(
            "DISTINCT or a compound query on",
            value_type,
        ));
    }
    let is_json = value_type.is_only(ValueType::JSON);
    if is_json && is_ordering && !value_type.intersects(ValueType::MARKERS) {
        return check_text_order(inference).map(|()| false);
    }
    Ok(is_json && inference.role.is_translated())
}

/// Makes `key`, by which rows are sorted or grouped, compare as `jsonb` if it is JSON, or as an interval.
pub(crate) fn convert_json_key(
    inference: &Inference,
    key: &mut Expression,
    is_ordering: bool,
) -> Result<()> {
    if key.value_type == ValueType::INTERVAL {
        super::times::apply_interval_key(key);
    } else if is_ordering {
        super::refuse_extended("sorting by", [&*key])?;
    }
    if !matches!(key.kind, ExpressionKind::Collate(_))
        && is_compared_as_json(inference, key.value_type, is_ordering)?
    {
        apply_function(key, JSON_KEY_FUNCTION, [], ValueType::BLOB);
    }
    Ok(())
}

/// As [`convert_json_key`], for the `values` of a result column by which rows are deduplicated. A
/// collation keeps their text. It is used only here, because SQLite passes it to enclosing expressions.
pub(crate) fn collate_json_values(
    inference: &Inference,
    values: Vec<&mut Expression>,
) -> Result<()> {
    if is_compared_as_json(inference, values.iter().map(|value| value.value_type).collect(), false)?
    {
        for value in values {
            require_comparable(value);
            add_collation(value);
        }
    }
    Ok(())
}

/// As [`convert_json_key`], for the `ORDER BY` of the compound `query`.
pub(crate) fn convert_json_position(inference: &Inference, query: &mut Query) -> Result<()> {
    for index in 0..query.order_by.len() {
        if let ExpressionKind::Position(column) = query.order_by[index].expression.kind
            && is_compared_as_json(inference, query.get_column_type(column), true)?
        {
            list_column_values(query, column).into_iter().for_each(require_comparable);
            add_collation(&mut query.order_by[index].expression);
        }
    }
    Ok(())
}

/// Makes `value` fail for a document that the collation, which cannot fail, would compare by its text.
fn require_comparable(value: &mut Expression) {
    if !matches!(value.kind, ExpressionKind::Collate(_)) {
        let value_type = value.value_type;
        apply_function(value, JSON_NULLIF_FUNCTION, [Expression::default()], value_type);
    }
}

fn add_collation(value: &mut Expression) {
    if !matches!(value.kind, ExpressionKind::Collate(_)) {
        let (kind, value_type) = (ExpressionKind::Collate(JSON_COLLATION.into()), value.value_type);
        *value = Expression::new(kind, vec![std::mem::take(value)], value_type);
    }
}

/// Gives a PostgreSQL client the results of `->>` among the result columns of `query` as text, and those
/// of `::jsonb` in its spelling.
pub(crate) fn convert_json_results(inference: &Inference, query: &mut Query) {
    if inference.role != TextRole::WireStatement {
        return;
    }
    convert_compound_results(query);
    for result in list_plain_results(query) {
        use_extracted_text(result);
        if !matches!(result.kind, ExpressionKind::Collate(_)) {
            format_jsonb(result);
        }
    }
}

/// Returns the result expressions of `query`, unless it compares the rows of several arms.
fn list_plain_results(query: &mut Query) -> impl Iterator<Item = &mut Expression> {
    let is_plain = query.arms.len() == 1
        || query.order_by.is_empty()
            && query.operators.iter().all(|it| *it == CompoundOperator::UnionAll);
    let selects = query.arms.iter_mut().filter_map(move |arm| match arm {
        Arm::Select(select) if is_plain => Some(select),
        _ => None,
    });
    selects.flat_map(|select| &mut select.results).map(|result| &mut result.expression)
}

/// Converts the JSON values among the `arguments` and clauses of `call`.
pub(in crate::typing) fn translate_json_call(
    inference: &mut Inference,
    call: &mut Call,
    arguments: &mut [Expression],
) -> Result<Option<ValueType>> {
    if inference.role == TextRole::Untranslated {
        return Ok(None);
    }
    for key in call.window.iter_mut().flat_map(|window| &mut window.partition_by) {
        convert_json_key(inference, key, false)?;
    }
    for term in
        call.window.iter_mut().flat_map(|window| &mut window.order_by).chain(&mut call.order_by)
    {
        convert_json_key(inference, &mut term.expression, true)?;
    }
    match (call.name.as_str(), arguments) {
        ("count", [value]) if call.is_distinct => convert_json_key(inference, value, false)?,
        ("nullif", [value, other]) if is_json(value) => {
            inference.expect_type(other, ColumnType::Json);
            call.name = JSON_NULLIF_FUNCTION.into();
            return Ok(Some(value.value_type));
        }
        ("nullif", [value, other]) => convert_nullif_arguments(inference, value, other)?,
        (
            "concat" | "concat_ws" | "length" | "lower" | "ltrim" | "replace" | "rtrim"
            | "string_agg" | "trim" | "upper",
            arguments,
        ) => arguments.iter_mut().for_each(use_extracted_text),
        ("substr" | "substring", [text, ..]) => use_extracted_text(text),
        ("json_array" | "json_group_array" | "json_group_object" | "json_object", values)
        | ("json_insert" | "json_replace" | "json_set", [_, values @ ..]) => {
            // SQLite nests only what its own JSON functions return.
            let is_cast = |value: &&mut Expression| {
                (value.value_type.contains(ValueType::JSON_CAST) || is_parameter(value))
                    && value.kind != ExpressionKind::Operation(Operator::ExtractJson)
            };
            for value in values.iter_mut().filter(|value| is_json(value)).filter(is_cast) {
                apply_function(value, "json", [], ValueType::JSON);
            }
        }
        _ => {}
    }
    Ok(None)
}
