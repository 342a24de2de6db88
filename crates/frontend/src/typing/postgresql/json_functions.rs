//! PostgreSQL's functions that build and search JSON values.

use anabranch_table::ColumnType;

use super::extended::convert_extended;
use super::json::{unquote_json, use_extracted_text};
use super::{apply_function, arrays, enclose_text, join_rows, join_values};
use crate::typing::conversions::is_untyped;
use crate::typing::{Inference, ValueType};
use crate::{
    Call, Expression, ExpressionKind, JSON_CONTAINS_FUNCTION, JSON_HAS_KEYS_FUNCTION,
    JSON_PATH_FUNCTION, JSON_SUBSCRIPT_FUNCTION, JSON_TYPE_FUNCTION, Operator, Result,
    StatementError, TO_JSON_FUNCTION,
};

/// The parser's calls for the operators that have these spellings.
pub(crate) const JSON_OPERATORS: [&str; 6] = ["#>", "#>>", "@>", "? |", "? &", "?"];

const BUILDING_FUNCTIONS: &str = "json_agg json_build_array json_build_object jsonb_agg jsonb_build_array \
    jsonb_build_object row_to_json to_json to_jsonb";
const EXTRACTED_TYPE: ValueType = ValueType::JSON
    .union(ValueType::EXTRACTED)
    .union(ValueType::JSON_CAST)
    .union(ValueType::JSONB_CAST);

/// Returns the text of `value` as a JSON value, which is `null` for NULL.
fn format_json(inference: &mut Inference, mut value: Expression) -> Expression {
    inference.record_element(&value);
    if is_untyped(&value) {
        inference.suggest_type(&value, ColumnType::Text);
    }
    let type_name = arrays::find_array_target(value.value_type)
        .unwrap_or_else(|| value.value_type.get_cast_target().unwrap_or_default().into());
    apply_function(
        &mut value,
        TO_JSON_FUNCTION,
        [Expression::from_text(type_name)],
        ValueType::TEXT,
    );
    value
}

fn require_json(inference: &mut Inference, value: &Expression, subject: &str) -> Result<()> {
    if is_untyped(value) || value.value_type.is_empty() || value.value_type.is_only(ValueType::JSON)
    {
        inference.expect_type(value, ColumnType::Json);
        return Ok(());
    }
    Err(StatementError::Invalid(format!(
        "{subject} is supported only on JSON; cast the operand with ::jsonb"
    )))
}

/// Returns the node for `document[key]`, whose `operands` those are.
pub(super) fn create_json_subscript(operands: Vec<Expression>) -> Result<Expression> {
    super::extended::refuse_extended("a subscript that is", &operands)?;
    Ok(Expression::from_call(JSON_SUBSCRIPT_FUNCTION, operands, EXTRACTED_TYPE))
}

/// See [`super::translate_call`].
pub(super) fn translate_json_function(
    inference: &mut Inference,
    call: &mut Box<Call>,
    arguments: &mut Vec<Expression>,
) -> Result<Option<Expression>> {
    let is_builder = BUILDING_FUNCTIONS.split(' ').any(|name| name == call.name);
    for value in arguments.iter_mut().filter(|_| is_builder) {
        use_extracted_text(value);
        if value.value_type.contains(ValueType::EXTRACTED | ValueType::BLOB) {
            let message = "this result of ->> can be a number or text; write x::jsonb ->> 'key' for text, or -> for JSON";
            return Err(StatementError::Invalid(message.into()));
        }
    }
    let mut value_type = ValueType::JSON | ValueType::JSON_CAST;
    value_type.set(ValueType::JSONB_CAST, call.name.contains("jsonb"));
    let format_arguments = |inference: &mut Inference, arguments: &mut Vec<Expression>| -> Vec<_> {
        arguments.drain(..).map(|value| format_json(inference, value)).collect()
    };
    let text_array = arrays::format_array_type(ColumnType::Text);
    let node = match (call.name.as_str(), &mut arguments[..]) {
        ("json_build_array" | "jsonb_build_array", _) => {
            enclose_text("[", join_values(format_arguments(inference, arguments)), "]", value_type)
        }
        ("json_build_object" | "jsonb_build_object", values) if values.len() % 2 == 0 => {
            let (mut members, mut values) = (Vec::new(), arguments.drain(..));
            while let Some((mut key, value)) = values.next().zip(values.next()) {
                inference.expect_type(&key, ColumnType::Text);
                super::casts::format_implicit_text(&mut key)?;
                apply_function(
                    &mut key,
                    TO_JSON_FUNCTION,
                    [Expression::from_text(crate::JSON_KEY_TYPE)],
                    ValueType::TEXT,
                );
                let kind = ExpressionKind::Operation(Operator::Concatenate);
                members.push(Expression::new(
                    kind,
                    vec![key, format_json(inference, value)],
                    ValueType::TEXT,
                ));
            }
            enclose_text("{", join_values(members), "}", value_type)
        }
        ("json_agg" | "jsonb_agg", [value]) => {
            if call.is_distinct
                && (call.order_by.is_empty() || value.value_type.contains(ValueType::JSON))
            {
                return Err(StatementError::Unsupported(format!(
                    "{}(DISTINCT ...) of JSON or without ORDER BY",
                    call.name
                )));
            }
            let element = format_arguments(inference, arguments).remove(0);
            enclose_text("[", join_rows(call, element), "]", value_type)
        }
        ("to_json" | "to_jsonb" | "row_to_json", [_]) => {
            let mut node = format_arguments(inference, arguments).remove(0);
            // A third argument keeps NULL.
            node.operands.push(Expression::default());
            Expression { value_type, ..node }
        }
        (name @ ("json_typeof" | "jsonb_typeof"), [value]) => {
            require_json(inference, value, name)?;
            Expression::from_call(JSON_TYPE_FUNCTION, std::mem::take(arguments), ValueType::TEXT)
        }
        (name @ ("#>" | "#>>"), [document, path]) => {
            require_json(inference, document, name)?;
            convert_extended(inference, path, &text_array)?;
            let mut node = Expression::from_call(
                JSON_PATH_FUNCTION,
                std::mem::take(arguments),
                EXTRACTED_TYPE,
            );
            if name == "#>>" {
                unquote_json(&mut node);
            }
            node
        }
        (name @ "@>", both) => {
            both.iter().try_for_each(|value| require_json(inference, value, name))?;
            Expression::from_call(
                JSON_CONTAINS_FUNCTION,
                std::mem::take(arguments),
                ValueType::TRUTH,
            )
        }
        (name @ ("?" | "? |" | "? &"), [document, keys]) => {
            require_json(inference, document, name)?;
            match name {
                "?" => inference.expect_type(keys, ColumnType::Text),
                _ => convert_extended(inference, keys, &text_array)?,
            }
            arguments.push(Expression::from_text(name));
            Expression::from_call(
                JSON_HAS_KEYS_FUNCTION,
                std::mem::take(arguments),
                ValueType::TRUTH,
            )
        }
        _ => return Ok(None),
    };
    Ok(Some(node))
}
