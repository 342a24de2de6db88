//! The functions to which PostgreSQL's syntax is translated. Migrations call some, whose results must never change.

mod arrays;
mod json;
mod lowercase;
mod times;

use std::cmp::Ordering;
use std::collections::HashMap;

use anabranch_frontend::{
    CHECK_CAST_FUNCTION, DATE_CAST, FOLD_CASE_FUNCTION, FORMAT_ELEMENT_FUNCTION, FORMAT_FUNCTION,
    JSON_COLLATION, JSON_FIELD_FUNCTION, JSON_KEY_FUNCTION, JSON_MERGE_FUNCTION,
    JSON_NULLIF_FUNCTION, JSON_TEXT_FUNCTION, JSONB_CAST, LOCAL_TIME_CAST, POSIX_MATCH_FUNCTION,
    TO_JSON_FUNCTION, find_cast_difference,
};
use anabranch_table::{ColumnType, Value};
use regex::bytes::{Regex, RegexBuilder};
use rusqlite::functions::Context as Call;
use serde_json::value::RawValue;

pub(super) use self::arrays::COMPUTED_TABLES;
use super::functions::FunctionRegistry;
use super::json_value::{JsonValue, MALFORMED_TAG, compute_sort_key};
use super::types::convert_value;
use crate::SqlError;
use crate::extended::{format_real, format_time};

type Body = fn(&Call<'_>, Value) -> Result<Value, SqlError>;

/// Each with its argument count. The body also gets the first argument, which is not NULL.
const FUNCTIONS: [(&str, i32, Body); 9] = [
    (CHECK_CAST_FUNCTION, 2, check_cast),
    (FORMAT_FUNCTION, 2, format_value),
    (FOLD_CASE_FUNCTION, 1, |_, value| Ok(fold_case(value))),
    (POSIX_MATCH_FUNCTION, 2, match_posix_pattern),
    (JSON_KEY_FUNCTION, 1, |_, value| compute_checked_key(&value).map(Value::Blob)),
    (JSON_NULLIF_FUNCTION, 2, nullify_equal_json),
    (JSON_TEXT_FUNCTION, 1, |_, value| unquote_json(value)),
    (JSON_FIELD_FUNCTION, 2, extract_json_field),
    (JSON_MERGE_FUNCTION, 2, merge_json),
];

impl FunctionRegistry<'_> {
    pub(super) fn register_postgresql_functions(&self) -> rusqlite::Result<()> {
        let tables: [&[_]; 4] =
            [&FUNCTIONS, &arrays::FUNCTIONS, &json::FUNCTIONS, &times::FUNCTIONS];
        for &(name, argument_count, body) in tables.into_iter().flatten() {
            self.register(name, argument_count, true, move |call, _| {
                match get_argument(call, 0)? {
                    Value::Null => Ok(Value::Null),
                    first => body(call, first),
                }
            })?;
        }
        self.register(FORMAT_ELEMENT_FUNCTION, 2, true, |call, _| {
            arrays::format_typed_element(call)
        })?;
        for argument_count in [2, 3] {
            self.register(TO_JSON_FUNCTION, argument_count, true, |call, _| {
                json::convert_to_json(call)
            })?;
        }
        for (name, order) in [("greatest", Ordering::Greater), ("least", Ordering::Less)] {
            self.register(name, -1, true, move |call, _| select_extremum(call, order))?;
        }
        self.connection.create_collation(JSON_COLLATION, |left, right| {
            compute_sort_key(left).cmp(&compute_sort_key(right))
        })
    }
}

fn get_argument(call: &Call<'_>, index: usize) -> Result<Value, SqlError> {
    convert_value(call.get_raw(index), None)
}

/// Returns the argument that has `order` to all others. Unlike `max` and `min`, it ignores NULL.
fn select_extremum(call: &Call<'_>, order: Ordering) -> Result<Value, SqlError> {
    let mut extremum = Value::Null;
    for index in 0..call.len() {
        let value = get_argument(call, index)?;
        let comparison = match (&value, &extremum) {
            (Value::Null, _) => continue,
            (_, Value::Null) => Some(order),
            (Value::Integer(left), Value::Integer(right)) => left.partial_cmp(right),
            (Value::Integer(left), Value::Real(right)) => (*left as f64).partial_cmp(right),
            (Value::Real(left), Value::Integer(right)) => left.partial_cmp(&(*right as f64)),
            (Value::Real(left), Value::Real(right)) => left.partial_cmp(right),
            (Value::Text(left), Value::Text(right)) => left.partial_cmp(right),
            (Value::Blob(left), Value::Blob(right)) => left.partial_cmp(right),
            _ => {
                let [left, right] = [&value, &extremum].map(Value::to_sql_literal);
                return Err(SqlError::Evaluation(format!(
                    "cannot compare {left:.40} with {right:.40}; cast them to one type"
                )));
            }
        };
        if comparison == Some(order) {
            extremum = value;
        }
    }
    Ok(extremum)
}

fn check_cast(call: &Call<'_>, value: Value) -> Result<Value, SqlError> {
    let difference = find_cast_difference(&value, call.get_raw(1).as_str().unwrap_or_default());
    difference.map_or(Ok(value), |message| Err(SqlError::Evaluation(message)))
}

fn format_value(call: &Call<'_>, value: Value) -> Result<Value, SqlError> {
    Ok(Value::Text(match (&value, call.get_raw(1).as_str().unwrap_or_default()) {
        (_, JSONB_CAST) => parse_json(&value)?.to_string(),
        (Value::Text(time), DATE_CAST) => time.split('T').next().unwrap_or_default().to_owned(),
        (Value::Text(time), source @ ("TIMESTAMP" | LOCAL_TIME_CAST)) => {
            format_time(time) + if source == LOCAL_TIME_CAST { "" } else { "+00" }
        }
        (Value::Real(real), _) => format_real(*real),
        _ => return Ok(value),
    }))
}

/// Each character stays one character, so that `_` in a pattern matches it.
fn fold_case(value: Value) -> Value {
    let Value::Text(text) = value else { return value };
    Value::Text(text.chars().map(lowercase::to_lowercase).collect())
}

fn match_posix_pattern(call: &Call<'_>, pattern: Value) -> Result<Value, SqlError> {
    let regexes = match call.get_aux::<[Regex; 2]>(0)? {
        Some(regexes) => regexes,
        None => {
            let compile = |matches_line_break| {
                let mut builder = RegexBuilder::new(&pattern.to_string());
                let regex = builder.dot_matches_new_line(matches_line_break).build();
                regex.map_err(|error| SqlError::Evaluation(error.to_string()))
            };
            call.set_aux(0, [compile(false)?, compile(true)?])?
        }
    };
    let subject = match get_argument(call, 1)? {
        Value::Null => return Ok(Value::Null),
        Value::Blob(bytes) => bytes,
        Value::Text(text) => text.into_bytes(),
        number => number.to_string().into_bytes(),
    };
    let is_match = regexes[0].is_match(&subject);
    if !is_match && subject.contains(&b'\n') && regexes[1].is_match(&subject) {
        return Err(SqlError::Evaluation(format!(
            "the pattern '{:.40}' matches only if . matches a line break; start it with (?s) to allow that, or write REGEXP",
            pattern.to_string()
        )));
    }
    Ok(Value::Boolean(is_match))
}

fn parse_json(value: &Value) -> Result<JsonValue, SqlError> {
    let text = value.to_string();
    JsonValue::parse(&text)
        .ok_or_else(|| SqlError::Evaluation(format!("'{text:.40}' is not a valid jsonb value")))
}

/// Fails for a document that `jsonb` cannot hold, whose key would be that of its text.
fn compute_checked_key(value: &Value) -> Result<Vec<u8>, SqlError> {
    let text = value.to_string();
    let key = compute_sort_key(&text);
    if key[0] == MALFORMED_TAG && ColumnType::Json.parse_text(&text).is_ok() {
        return Err(SqlError::Limit(format!(
            "cannot compare '{text:.40}' as jsonb: it has too many levels, too large an exponent or half of a surrogate pair; \
             compare CAST(x AS TEXT)"
        )));
    }
    Ok(key)
}

fn nullify_equal_json(call: &Call<'_>, value: Value) -> Result<Value, SqlError> {
    let other = get_argument(call, 1)?;
    let is_equal = compute_checked_key(&value)? == compute_checked_key(&other)?;
    Ok(if is_equal && !other.is_null() { Value::Null } else { value })
}

fn unquote_json(value: Value) -> Result<Value, SqlError> {
    Ok(match &value {
        Value::Text(text) if text == "null" => Value::Null,
        Value::Text(text) if text.starts_with('"') => match parse_json(&value)? {
            JsonValue::String(text) => Value::Text(text),
            _ => value,
        },
        _ => value,
    })
}

fn extract_json_field(call: &Call<'_>, document: Value) -> Result<Value, SqlError> {
    let text = document.to_string();
    let field = match get_argument(call, 1)? {
        Value::Text(key) if text.trim_start().starts_with('{') => {
            serde_json::from_str::<HashMap<String, &RawValue>>(&text).map(|mut it| it.remove(&key))
        }
        Value::Integer(index) if text.trim_start().starts_with('[') => {
            serde_json::from_str::<Vec<&RawValue>>(&text).map(|elements| {
                let index = if index < 0 { index + elements.len() as i64 } else { index };
                elements.get(usize::try_from(index).ok()?).copied()
            })
        }
        _ => Ok(None),
    };
    let field = field.map_err(|error| SqlError::Evaluation(format!("invalid JSON: {error}")))?;
    Ok(field.map_or(Value::Null, |field| Value::Json(field.get().to_owned())))
}

fn merge_json(call: &Call<'_>, left: Value) -> Result<Value, SqlError> {
    Ok(match get_argument(call, 1)? {
        Value::Null => Value::Null,
        right => Value::Json(parse_json(&left)?.concatenate(parse_json(&right)?).to_string()),
    })
}
