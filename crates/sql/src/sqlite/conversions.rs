//! The functions through which printed SQL converts values.

use anabranch_frontend::{
    DATE_CAST, NUMERIC_CAST, TIME_ARGUMENT_CAST, TIME_BOUND_CAST, TIME_SEPARATOR_CAST,
    is_invalid_time, is_time_bound, normalize_text,
};
use anabranch_table::{ColumnType, Row, Value, parse_local_timestamp};
use rusqlite::functions::Context as Call;
use rusqlite::types::ValueRef as RawValue;

use super::types::convert_value;
use crate::SqlError;

const DAY_MICROSECONDS: i64 = 86_400_000_000;

/// Returns the type name that is argument `index`, or the empty string.
fn get_type_name<'c>(call: &'c Call<'_>, index: usize) -> &'c str {
    if index < call.len() { call.get_raw(index).as_str().unwrap_or_default() } else { "" }
}

/// Implements [`anabranch_frontend::CAST_FUNCTION`]. It converts as a column of the type would,
/// except where PostgreSQL's cast has another result.
pub(super) fn cast_value(call: &Call<'_>) -> Result<Value, SqlError> {
    let target = get_type_name(call, 1);
    if target == TIME_ARGUMENT_CAST {
        return Ok(respell_time_argument(convert_value(call.get_raw(0), None)?));
    }
    if target == TIME_SEPARATOR_CAST {
        return Ok(replace_time_separator(convert_value(call.get_raw(0), None)?));
    }
    if target == TIME_BOUND_CAST {
        return Ok(match convert_value(call.get_raw(0), None)? {
            Value::Text(text) if is_time_bound(&text) => {
                normalize_text(&text, ColumnType::Timestamp)
            }
            other => ColumnType::Timestamp.coerce(other)?,
        });
    }
    let column_type = ColumnType::from_sql_name(target)
        .ok_or_else(|| SqlError::Evaluation(format!("cannot cast to the type {target:?}")))?;
    let has_source = |source: ColumnType| get_type_name(call, 2) == source.as_str();
    Ok(match (convert_value(call.get_raw(0), None)?, column_type) {
        (Value::Real(real), ColumnType::Integer) => {
            let is_float = has_source(ColumnType::Real);
            let rounded = if is_float { real.round_ties_even() } else { real.round() };
            column_type.coerce(Value::Real(rounded))?
        }
        (Value::Integer(integer), ColumnType::Real) if target != NUMERIC_CAST => {
            Value::Real(integer as f64)
        }
        (Value::Text(text), ColumnType::Real)
            if target == NUMERIC_CAST
                && let Ok(integer) = text.trim().parse() =>
        {
            column_type.coerce(Value::Integer(integer))?
        }
        (Value::Integer(integer), ColumnType::Boolean) => Value::Boolean(integer != 0),
        (Value::Integer(bit), ColumnType::Text) if has_source(ColumnType::Boolean) => {
            Value::Text((bit != 0).to_string())
        }
        (Value::Text(text), ColumnType::Blob) if text.starts_with("\\x") => {
            column_type.parse_text(&text[2..])?
        }
        (Value::Text(text), ColumnType::Blob) => Value::Blob(text.into_bytes()),
        (value, _) => match column_type.coerce(value)? {
            Value::Timestamp(time) if target == DATE_CAST => {
                Value::Timestamp(time - time.rem_euclid(DAY_MICROSECONDS))
            }
            converted => converted,
        },
    })
}

/// Implements [`TIME_ARGUMENT_CAST`], for `2026-03-01 10:00+02`, `10:00+0200` and `2026-03-01 +02`.
fn respell_time_argument(value: Value) -> Value {
    let Value::Text(text) = &value else { return value };
    let Some((time, offset)) = text.rsplit_once(['+', '-']) else { return value };
    let converted = if time.contains(':') && !offset.contains(':') {
        ColumnType::Timestamp.parse_text(text)
    } else if time.ends_with(' ') && !time.contains(':') {
        parse_local_timestamp(text).map(Value::Timestamp)
    } else {
        return value;
    };
    converted.unwrap_or(value)
}

/// Implements [`TIME_SEPARATOR_CAST`].
fn replace_time_separator(value: Value) -> Value {
    match value {
        Value::Text(text) if is_invalid_time(&text) => {
            // The end of a day in any zone follows its last time, and precedes the next day.
            let last_time = text.replacen(" 24:00:00", " 23:59:59.999999", 1);
            Value::Text(match ColumnType::Timestamp.parse_text(&last_time) {
                Ok(time) => format!("{time}+"),
                Err(_) => text.replacen(' ', "T", 1),
            })
        }
        _ => value,
    }
}

/// Implements [`anabranch_frontend::NORMALIZE_FUNCTION`].
pub(super) fn normalize_value(call: &Call<'_>) -> Result<Value, SqlError> {
    let targets = [ColumnType::Timestamp, ColumnType::Uuid, ColumnType::Boolean];
    let target = targets.into_iter().find(|target| target.as_str() == get_type_name(call, 1));
    Ok(match (call.get_raw(0), target) {
        (RawValue::Text(bytes), Some(target)) if let Ok(text) = str::from_utf8(bytes) => {
            normalize_text(text, target)
        }
        (RawValue::Blob(bytes), Some(ColumnType::Uuid)) if let Ok(uuid) = bytes.try_into() => {
            Value::Uuid(uuid)
        }
        (other, _) => convert_value(other, None)?,
    })
}

/// Implements [`anabranch_frontend::PACK_FUNCTION`].
pub(super) fn pack_row(call: &Call<'_>) -> Result<Value, SqlError> {
    let values = (0..call.len()).map(|index| convert_value(call.get_raw(index), None));
    Ok(Value::Blob(anabranch_base::encode(&values.collect::<Result<Row, _>>()?)))
}

/// Returns the `column_count` values of a result of [`pack_row`], or NULLs if `packed` is NULL.
pub(super) fn unpack_row(packed: RawValue<'_>, column_count: usize) -> Result<Row, SqlError> {
    let RawValue::Blob(bytes) = packed else { return Ok(vec![Value::Null; column_count]) };
    anabranch_base::decode("packed row", bytes)
        .map_err(|error| SqlError::Evaluation(error.to_string()))
}
