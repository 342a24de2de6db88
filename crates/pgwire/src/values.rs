//! PostgreSQL's types, and the text and binary formats of their values.

use std::borrow::Cow;
use std::io::Write;

use anabranch_sql::SqlError;
use anabranch_table::{
    AsValueRef, ColumnType, Value, format_timestamp, parse_local_timestamp, parse_timestamp,
};

use crate::error::{Result, WireError, sqlstate};
use crate::extended_types::OID_ARRAY_OID;
use crate::numeric::{format_binary_numeric, parse_nearest_real};

/// 2000-01-01, from which PostgreSQL counts, in microseconds since the Unix epoch.
const POSTGRESQL_EPOCH: i64 = 946_684_800_000_000;
const DAY_MICROSECONDS: i64 = 86_400_000_000;
pub(crate) const NUMERIC_OID: u32 = 1700;
pub(crate) const DATE_OID: u32 = 1082;
pub(crate) const LOCAL_TIME_OID: u32 = 1114;
const JSONB_OID: u32 = 3802;
/// The byte before the text of a binary `jsonb`.
const JSONB_VERSION: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Format {
    Text,
    Binary,
}

impl Format {
    /// Returns the format of each of `count` values. No code means text, and one applies to all.
    pub fn expand_codes(codes: &[i16], count: usize) -> Result<Vec<Self>> {
        if codes.len() > 1 && codes.len() != count || codes.iter().any(|code| code & !1 != 0) {
            let message = format!("the format codes {codes:?} do not fit {count} value(s)");
            return Err(WireError::new(sqlstate::PROTOCOL_VIOLATION, message));
        }
        let is_binary = |index| codes.get(index).or(codes.first()) == Some(&1);
        Ok((0..count)
            .map(|index| if is_binary(index) { Self::Binary } else { Self::Text })
            .collect())
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct WireType {
    pub oid: u32,
    /// The OID of an array of this type.
    pub array_oid: u32,
    /// The name in `pg_type`.
    pub name: &'static str,
    /// The name in SQL.
    pub sql_name: &'static str,
    /// The length of a binary value, or -1 if it varies.
    pub length: i16,
    pub column_type: ColumnType,
}

/// The types of parameters. Results have the first type that is listed for their column type.
pub(crate) const WIRE_TYPES: [WireType; 19] = {
    use ColumnType::*;
    const fn define(
        oid: u32,
        array_oid: u32,
        name: &'static str,
        sql_name: &'static str,
        length: i16,
        column_type: ColumnType,
    ) -> WireType {
        WireType { oid, array_oid, name, sql_name, length, column_type }
    }
    [
        define(20, 1016, "int8", "bigint", 8, Integer),
        define(701, 1022, "float8", "double precision", 8, Real),
        define(25, 1009, "text", "text", -1, Text),
        define(17, 1001, "bytea", "bytea", -1, Blob),
        define(16, 1000, "bool", "boolean", 1, Boolean),
        define(1184, 1185, "timestamptz", "timestamp with time zone", 8, Timestamp),
        define(JSONB_OID, 3807, "jsonb", "jsonb", -1, Json),
        define(2950, 2951, "uuid", "uuid", 16, Uuid),
        define(21, 1005, "int2", "smallint", 2, Integer),
        define(23, 1007, "int4", "integer", 4, Integer),
        define(26, OID_ARRAY_OID, "oid", "oid", 4, Integer),
        define(700, 1021, "float4", "real", 4, Real),
        define(NUMERIC_OID, 1231, "numeric", "numeric", -1, Real),
        define(19, 1003, "name", "name", -1, Text),
        define(1042, 1014, "bpchar", "character", -1, Text),
        define(1043, 1015, "varchar", "character varying", -1, Text),
        define(DATE_OID, 1182, "date", "date", 4, Timestamp),
        define(LOCAL_TIME_OID, 1115, "timestamp", "timestamp without time zone", 8, Timestamp),
        define(114, 199, "json", "json", -1, Json),
    ]
};

impl WireType {
    pub fn find_by_oid(oid: u32) -> Option<Self> {
        WIRE_TYPES.into_iter().find(|wire_type| wire_type.oid == oid)
    }

    pub fn from_column_type(column_type: ColumnType) -> Self {
        let found = WIRE_TYPES.into_iter().find(|wire_type| wire_type.column_type == column_type);
        found.expect("WIRE_TYPES covers every column type")
    }

    /// Decodes a parameter that is not NULL. A `numeric` stays text, which keeps all its digits.
    pub fn decode_value(self, bytes: &[u8], format: Format) -> Result<Value> {
        if format == Format::Text {
            return self.parse_text(decode_text(bytes)?);
        }
        let create_error = || {
            let message = format!("{} bytes are not a binary {}", bytes.len(), self.sql_name);
            WireError::new(sqlstate::INVALID_BINARY_REPRESENTATION, message)
        };
        let value = match (self.oid, self.column_type) {
            (NUMERIC_OID, _) => {
                return Ok(format_binary_numeric(bytes).ok_or_else(create_error)?.into());
            }
            (JSONB_OID, _) => {
                decode_text(bytes.strip_prefix(&[JSONB_VERSION]).ok_or_else(create_error)?)?.into()
            }
            (_, ColumnType::Text | ColumnType::Json) => decode_text(bytes)?.into(),
            (_, ColumnType::Blob) => bytes.to_vec().into(),
            _ => self.decode_fixed_length(bytes).ok_or_else(create_error)?,
        };
        Ok(self.column_type.coerce(value).map_err(SqlError::from)?)
    }

    fn decode_fixed_length(self, bytes: &[u8]) -> Option<Value> {
        if usize::try_from(self.length) != Ok(bytes.len()) {
            return None;
        }
        let sign = if self.name == "oid" { 0 } else { -i64::from(bytes[0] >> 7) };
        let integer = bytes.iter().fold(sign, |integer, &byte| integer << 8 | i64::from(byte));
        Some(match (self.column_type, bytes.len()) {
            (ColumnType::Uuid, _) => Value::Uuid(bytes.try_into().ok()?),
            (ColumnType::Boolean, _) => Value::Boolean(integer != 0),
            (ColumnType::Real, 4) => Value::Real(f32::from_bits(integer as u32).into()),
            (ColumnType::Real, _) => Value::Real(f64::from_bits(integer.cast_unsigned())),
            (ColumnType::Timestamp, length) => {
                let unit = if length == 4 { DAY_MICROSECONDS } else { 1 };
                Value::Timestamp(integer.checked_mul(unit)?.checked_add(POSTGRESQL_EPOCH)?)
            }
            _ => Value::Integer(integer),
        })
    }

    fn parse_text(self, text: &str) -> Result<Value> {
        let result = match (self.column_type, text.strip_prefix("\\x")) {
            (ColumnType::Blob, Some(digits)) => ColumnType::Blob.parse_text(digits),
            (ColumnType::Blob, None) if text.contains('\\') => {
                return Err(SqlError::Unsupported("the escape format of bytea".into()).into());
            }
            (ColumnType::Blob, None) => Ok(text.as_bytes().to_vec().into()),
            _ if self.oid == NUMERIC_OID => parse_nearest_real(text).map(|_| text.trim().into()),
            _ if let ("float4", Ok(real)) = (self.name, text.trim().parse::<f32>()) => {
                ColumnType::Real.coerce(Value::Real(real.into()))
            }
            // These two types have no time zone, and PostgreSQL ignores an offset in their text.
            _ if matches!(self.name, "date" | "timestamp") => {
                parse_local_timestamp(text).and_then(|time| {
                    let unit = if self.name == "date" { DAY_MICROSECONDS } else { 1 };
                    ColumnType::Timestamp.coerce(Value::Timestamp(time - time.rem_euclid(unit)))
                })
            }
            (column_type, _) => column_type.parse_text(text),
        };
        Ok(result.map_err(SqlError::from)?)
    }
}

/// Returns whether `bytes` are a date with an offset other than zero and no time, as JDBC's `setDate`
/// sends it. PostgreSQL reads it as that day for a `date`, and as its local start for a `timestamptz`.
pub(crate) fn is_date_with_offset(bytes: &[u8]) -> bool {
    let text = str::from_utf8(bytes).unwrap_or_default();
    let date = text.rsplit_once(['+', '-']).map(|(date, _)| date);
    date.is_some_and(|date| date.ends_with(' ') && !date.contains(':'))
        && parse_local_timestamp(text).ok() != parse_timestamp(text, None).ok()
}

fn decode_text(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).map_err(|error| {
        let message = format!("a parameter is not UTF-8: {error}");
        WireError::new(sqlstate::CHARACTER_NOT_IN_REPERTOIRE, message)
    })
}

/// Returns `value` as a value of `column_type`, or `None` if that would change it.
pub(crate) fn convert_value(value: &Value, column_type: ColumnType) -> Option<Cow<'_, Value>> {
    Some(match (value, column_type) {
        _ if value.get_type().is_none_or(|actual| actual == column_type) => Cow::Borrowed(value),
        (Value::Blob(bytes), ColumnType::Text) => {
            Cow::Owned(format!("\\x{}", hex::encode(bytes)).into())
        }
        (_, ColumnType::Text) => Cow::Owned(value.to_string().into()),
        (Value::Text(_), ColumnType::Integer | ColumnType::Real | ColumnType::Boolean) => {
            return None;
        }
        _ => Cow::Owned(column_type.coerce(value.clone()).ok()?),
    })
}

/// Appends `value`, which is not NULL, in the format of its type.
pub(crate) fn encode_value(value: &Value, format: Format, output: &mut Vec<u8>) {
    match (value, format) {
        (Value::Json(text), Format::Binary) => {
            output.extend([JSONB_VERSION].iter().chain(text.as_bytes()))
        }
        (Value::Text(text) | Value::Json(text), _) => output.extend(text.as_bytes()),
        (Value::Integer(integer), Format::Binary) => output.extend(integer.to_be_bytes()),
        (Value::Real(real), Format::Binary) => output.extend(real.to_be_bytes()),
        (Value::Blob(bytes), Format::Binary) => output.extend(bytes),
        (Value::Boolean(boolean), Format::Binary) => output.push((*boolean).into()),
        (Value::Uuid(uuid), Format::Binary) => output.extend(uuid),
        (Value::Timestamp(time), Format::Binary) => {
            output.extend(time.saturating_sub(POSTGRESQL_EPOCH).to_be_bytes())
        }
        (Value::Real(real), Format::Text) if real.is_infinite() => {
            output.extend(if *real < 0.0 { "-Infinity" } else { "Infinity" }.as_bytes())
        }
        (Value::Blob(bytes), Format::Text) => {
            output.extend(b"\\x");
            output.extend(hex::encode(bytes).as_bytes());
        }
        (Value::Boolean(boolean), Format::Text) => output.push(if *boolean { b't' } else { b'f' }),
        (Value::Timestamp(time), Format::Text) => {
            let [mut text @ .., _zone] = format_timestamp(*time);
            text["0000-00-00".len()] = b' ';
            output.extend(text);
            output.extend(b"+00");
        }
        _ => write!(output, "{}", value.as_value_ref()).expect("writing to a Vec succeeds"),
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn arbitrary_parameters_fail_or_survive_a_round_trip() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..200_000 {
            let wire_type = WIRE_TYPES.choose(&mut random).unwrap();
            let format = *[Format::Text, Format::Binary].choose(&mut random).unwrap();
            let length = *[0, 1, 2, 4, 8, 10, 16].choose(&mut random).unwrap();
            let alphabet = b"\0\0\0\x01\x40\x7f\x80\xff\\xtf019-.e";
            let bytes: Vec<_> =
                (0..length).map(|_| *alphabet.choose(&mut random).unwrap()).collect();
            let Ok(value) = wire_type.decode_value(&bytes, format) else { continue };
            for format in [Format::Text, Format::Binary] {
                let mut encoded = Vec::new();
                encode_value(&value, format, &mut encoded);
                let result_type = WireType::from_column_type(value.get_type().unwrap());
                assert_eq!(result_type.decode_value(&encoded, format).unwrap(), value);
            }
        }
    }
}
