//! The functions that build and search JSON values.

use anabranch_frontend::{
    ARRAY_SUFFIX, DATE_CAST, JSON_CONTAINS_FUNCTION, JSON_HAS_KEYS_FUNCTION, JSON_KEY_TYPE,
    JSON_PATH_FUNCTION, JSON_SUBSCRIPT_FUNCTION, JSON_TYPE_FUNCTION, LOCAL_TIME_CAST,
};
use anabranch_table::{ColumnType, Value};
use itertools::Itertools;
use rusqlite::functions::Context as Call;

use super::arrays::parse_array;
use super::{Body, get_argument, parse_json};
use crate::SqlError;
use crate::extended::{format_real, format_time};

pub(super) const FUNCTIONS: [(&str, i32, Body); 5] = [
    (JSON_TYPE_FUNCTION, 1, |_, document| Ok(parse_json(&document)?.get_type_name().into())),
    (JSON_PATH_FUNCTION, 2, |call, document| match get_argument(call, 1)? {
        Value::Null => Ok(Value::Null),
        path => follow_path(&document, parse_array(&path)?.elements),
    }),
    (JSON_SUBSCRIPT_FUNCTION, 2, |call, document| {
        let key = get_argument(call, 1)?;
        follow_path(&document, vec![(!key.is_null()).then(|| key.to_string())])
    }),
    (JSON_CONTAINS_FUNCTION, 2, |call, document| match get_argument(call, 1)? {
        Value::Null => Ok(Value::Null),
        part => Ok(parse_json(&document)?.contains_document(&parse_json(&part)?).into()),
    }),
    (JSON_HAS_KEYS_FUNCTION, 3, find_keys),
];

fn follow_path(document: &Value, path: Vec<Option<String>>) -> Result<Value, SqlError> {
    let found =
        path.into_iter().try_fold(parse_json(document)?, |value, key| value.into_child(key?));
    Ok(found.map_or(Value::Null, |value| Value::Json(value.to_string())))
}

fn find_keys(call: &Call<'_>, document: Value) -> Result<Value, SqlError> {
    let (document, keys) = (parse_json(&document)?, get_argument(call, 1)?);
    let has_key = |key: String| document.has_key(key);
    Ok(match call.get_raw(2).as_str().unwrap_or_default() {
        _ if keys.is_null() => Value::Null,
        "? |" => parse_array(&keys)?.elements.into_iter().flatten().any(has_key).into(),
        "? &" => parse_array(&keys)?.elements.into_iter().flatten().all(has_key).into(),
        _ => has_key(keys.to_string()).into(),
    })
}

/// Implements [`anabranch_frontend::TO_JSON_FUNCTION`].
pub(super) fn convert_to_json(call: &Call<'_>) -> Result<Value, SqlError> {
    let (value, type_name) = (get_argument(call, 0)?, call.get_raw(1).as_str().unwrap_or_default());
    Ok(Value::Text(match (&value, type_name.strip_suffix(ARRAY_SUFFIX)) {
        (Value::Null, _) if call.len() > 2 => return Ok(Value::Null),
        (Value::Null, _) if type_name == JSON_KEY_TYPE => {
            return Err(SqlError::Evaluation("the key of a JSON object cannot be NULL".into()));
        }
        _ if type_name == JSON_KEY_TYPE => format_json(&value.to_string().into(), "") + ":",
        (Value::Text(_), Some(element_type)) => {
            let elements = parse_array(&value)?.parse_values(element_type)?;
            format!("[{}]", elements.iter().map(|it| format_json(it, element_type)).join(","))
        }
        _ => match ColumnType::from_sql_name(type_name).filter(|it| *it != ColumnType::Real) {
            Some(column_type) => format_json(&column_type.coerce(value)?, type_name),
            None => format_json(&value, type_name),
        },
    }))
}

/// Returns the JSON of `value`, which a cast to `type_name` yields.
fn format_json(value: &Value, type_name: &str) -> String {
    let text = match value {
        Value::Null => return "null".into(),
        Value::Boolean(boolean) => return boolean.to_string(),
        Value::Integer(_) | Value::Json(_) => return value.to_string(),
        Value::Real(real) if real.is_finite() => return format_real(*real),
        Value::Real(real) => format_real(*real),
        Value::Timestamp(_) => {
            let time = format_time(&value.to_string());
            match type_name {
                DATE_CAST => time.split(' ').next().unwrap_or_default().to_owned(),
                LOCAL_TIME_CAST => time.replace(' ', "T"),
                _ => time.replace(' ', "T") + "+00:00",
            }
        }
        Value::Blob(bytes) => format!("\\x{}", hex::encode(bytes)),
        Value::Text(_) | Value::Uuid(_) => value.to_string(),
    };
    serde_json::Value::from(text).to_string()
}
