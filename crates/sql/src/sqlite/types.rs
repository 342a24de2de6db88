//! How column types appear in SQLite.
//!
//! BOOLEAN is 0 or 1. TIMESTAMP, UUID and JSON are text with TEXT affinity. The canonical spellings
//! of timestamps and of UUIDs are ordered bytewise as their values are.

use anabranch_table::{AsValueRef, ColumnType, Value, ValueRef, format_timestamp, format_uuid};
use rusqlite::types::{Assign, ToSql, ValueRef as RawValue};

use crate::{SqlError, quote_identifier};

const TIMESTAMP_SHAPE: &[u8; 27] = b"0000-00-00T00:00:00.000000Z";
const UUID_LENGTH: usize = 36;

/// A value that can be bound or returned to SQLite without allocation.
pub(crate) struct SqliteValue<'a>(pub(crate) ValueRef<'a>);

impl ToSql for SqliteValue<'_> {
    fn to_sql(&self, target: Assign) -> rusqlite::Result<()> {
        match self.0 {
            ValueRef::Null => RawValue::Null.to_sql(target),
            ValueRef::Integer(integer) => RawValue::Integer(integer).to_sql(target),
            ValueRef::Boolean(boolean) => RawValue::Integer(boolean.into()).to_sql(target),
            ValueRef::Real(real) => RawValue::Real(real).to_sql(target),
            ValueRef::Text(text) | ValueRef::Json(text) => text.to_sql(target),
            ValueRef::Blob(bytes) => RawValue::Blob(bytes).to_sql(target),
            ValueRef::Timestamp(time) => RawValue::Text(&format_timestamp(time)).to_sql(target),
            ValueRef::Uuid(uuid) => RawValue::Text(&format_uuid(&uuid)).to_sql(target),
        }
    }
}

/// An owned value that a function returns.
pub(crate) struct FunctionResult(pub(crate) Value);

impl ToSql for FunctionResult {
    fn to_sql(&self, target: Assign) -> rusqlite::Result<()> {
        SqliteValue(self.0.as_value_ref()).to_sql(target)
    }
}

/// Converts a value from SQLite. It takes `column_type` if it is that type's canonical form.
pub(crate) fn convert_value(
    raw: RawValue<'_>,
    column_type: Option<ColumnType>,
) -> Result<Value, SqlError> {
    Ok(match raw {
        RawValue::Null => Value::Null,
        RawValue::Integer(bit @ (0 | 1)) if column_type == Some(ColumnType::Boolean) => {
            Value::Boolean(bit == 1)
        }
        RawValue::Integer(integer) => Value::Integer(integer),
        RawValue::Real(real) => Value::Real(real),
        RawValue::Blob(bytes) => Value::Blob(bytes.to_vec()),
        RawValue::Text(bytes) => {
            let text = str::from_utf8(bytes).map_err(|error| {
                SqlError::Evaluation(format!("a text value is not UTF-8: {error}"))
            })?;
            let is_canonical = |column_type: &ColumnType| match column_type {
                ColumnType::Timestamp => has_timestamp_shape(bytes),
                ColumnType::Uuid => has_uuid_shape(bytes),
                other => *other == ColumnType::Json,
            };
            let typed = column_type
                .filter(is_canonical)
                .and_then(|column_type| column_type.parse_text(text).ok());
            typed.unwrap_or_else(|| Value::Text(text.to_owned()))
        }
    })
}

/// Converts `value`, which [`convert_value`] returned without a type, as if it had `column_type`.
pub(super) fn apply_type(value: Value, column_type: Option<ColumnType>) -> Result<Value, SqlError> {
    match &value {
        Value::Integer(integer) => convert_value(RawValue::Integer(*integer), column_type),
        Value::Text(text) => convert_value(RawValue::Text(text.as_bytes()), column_type),
        _ => Ok(value),
    }
}

/// Returns the column definition for a virtual table.
pub(crate) fn declare_column(name: &str, column_type: ColumnType, is_hidden: bool) -> String {
    let affinity = match column_type {
        ColumnType::Boolean => ColumnType::Integer,
        ColumnType::Timestamp | ColumnType::Json | ColumnType::Uuid => ColumnType::Text,
        other => other,
    };
    let hidden = if is_hidden { " HIDDEN" } else { "" };
    format!("{} {affinity}{hidden}", quote_identifier(name))
}

fn has_timestamp_shape(bytes: &[u8]) -> bool {
    // Folding without short circuits lets the compiler compare all bytes at once.
    bytes.len() == TIMESTAMP_SHAPE.len()
        && bytes.iter().zip(TIMESTAMP_SHAPE).fold(true, |is_match, (byte, expected)| {
            is_match & (byte.wrapping_sub(*expected) <= if *expected == b'0' { 9 } else { 0 })
        })
}

fn has_uuid_shape(bytes: &[u8]) -> bool {
    bytes.len() == UUID_LENGTH
        && [8, 13, 18, 23].iter().all(|&index| bytes[index] == b'-')
        && bytes.iter().fold(true, |is_match, byte| {
            is_match & matches!(byte, b'0'..=b'9' | b'a'..=b'f' | b'-')
        })
}
