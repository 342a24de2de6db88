//! Column types, and the lossless conversions into them.

use std::fmt;

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::real_text::format_real_as_text;
use crate::timestamp::TIMESTAMP_RANGE;
use crate::value::get_canonical_bits;
use crate::{AsValueRef, Result, TableError, Value, ValueRef, parse_timestamp};

/// The type of a column. The variant order is part of the format: append only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ColumnType {
    /// Holds [`Value::Integer`].
    Integer,
    /// Holds [`Value::Real`].
    Real,
    /// Holds [`Value::Text`].
    Text,
    /// Holds [`Value::Blob`].
    Blob,
    /// Holds [`Value::Boolean`].
    Boolean,
    /// Holds [`Value::Timestamp`].
    Timestamp,
    /// Holds [`Value::Json`].
    Json,
    /// Holds [`Value::Uuid`].
    Uuid,
}

/// 2^63, the first REAL above every INTEGER.
const INTEGER_BOUND: f64 = -(i64::MIN as f64);

impl ColumnType {
    /// Returns the type that an SQL type name such as `VARCHAR(40)` or `double precision` denotes.
    pub fn from_sql_name(name: &str) -> Option<Self> {
        let (before_size, remainder) = name.split_once('(').unwrap_or((name, ")"));
        let (_, after_size) = remainder.split_once(')')?;
        let words = before_size.split_whitespace().chain(after_size.split_whitespace());
        Some(match words.collect::<Vec<_>>().join(" ").to_ascii_uppercase().as_str() {
            "INTEGER" | "INT" | "BIGINT" | "SMALLINT" | "TINYINT" | "MEDIUMINT" | "INT2"
            | "INT4" | "INT8" | "UNSIGNED BIG INT" => Self::Integer,
            "REAL" | "FLOAT" | "DOUBLE" | "DOUBLE PRECISION" | "FLOAT4" | "FLOAT8" | "NUMERIC"
            | "DECIMAL" => Self::Real,
            "TEXT" | "VARCHAR" | "CHAR" | "CHARACTER" | "CHARACTER VARYING" | "NCHAR" | "CLOB"
            | "VARYING CHARACTER" | "NVARCHAR" | "STRING" | "TINYTEXT" | "MEDIUMTEXT"
            | "LONGTEXT" => Self::Text,
            "BLOB" | "BYTEA" | "BINARY" | "VARBINARY" | "TINYBLOB" | "MEDIUMBLOB" | "LONGBLOB" => {
                Self::Blob
            }
            "BOOLEAN" | "BOOL" => Self::Boolean,
            "TIMESTAMP" | "TIMESTAMPTZ" | "DATETIME" | "DATE" => Self::Timestamp,
            "TIMESTAMP WITH TIME ZONE" | "TIMESTAMP WITHOUT TIME ZONE" => Self::Timestamp,
            "JSON" | "JSONB" => Self::Json,
            "UUID" => Self::Uuid,
            _ => return None,
        })
    }

    /// Returns the SQL name.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Integer => "INTEGER",
            Self::Real => "REAL",
            Self::Text => "TEXT",
            Self::Blob => "BLOB",
            Self::Boolean => "BOOLEAN",
            Self::Timestamp => "TIMESTAMP",
            Self::Json => "JSON",
            Self::Uuid => "UUID",
        }
    }

    /// Converts `value` to the canonical value of this type, if that loses nothing. NULL is kept.
    pub fn coerce(self, value: Value) -> Result<Value> {
        let converted = match (self, value) {
            (_, value @ Value::Null)
            | (Self::Text, value @ Value::Text(_))
            | (Self::Blob, value @ Value::Blob(_)) => return Ok(value),
            (Self::Text, Value::Json(text)) => return Ok(Value::Text(text)),
            (Self::Json, Value::Text(text) | Value::Json(text)) => {
                self.parse_borrowed(&text)?;
                return Ok(Value::Json(text));
            }
            (_, value) => self.convert(value.as_value_ref()).ok_or(value),
        };
        converted.or_else(|value| match &value {
            Value::Text(text) if self != Self::Blob => self.parse_text(text),
            _ => Err(self.create_error(value.as_value_ref())),
        })
    }

    /// Converts a value that is not text.
    fn convert(self, value: ValueRef<'_>) -> Option<Value> {
        Some(match (self, value) {
            (_, ValueRef::Text(_) | ValueRef::Json(_)) => return None,
            (_, ValueRef::Real(real)) if real.is_nan() => return None,
            (_, ValueRef::Timestamp(time)) if !TIMESTAMP_RANGE.contains(&time) => return None,
            (Self::Real, ValueRef::Real(real)) => f64::from_bits(get_canonical_bits(real)).into(),
            _ if value.get_type() == Some(self) => value.to_value(),
            (Self::Json, ValueRef::Real(real)) if real.is_infinite() => return None,
            // Adding zero turns negative zero into zero, which it equals in SQL.
            (Self::Json, ValueRef::Real(real)) => {
                Value::Json(ValueRef::Real(real + 0.0).to_string())
            }
            (Self::Json, ValueRef::Integer(_) | ValueRef::Boolean(_)) => {
                Value::Json(value.to_string())
            }
            (_, ValueRef::Boolean(boolean)) => self.convert(ValueRef::Integer(boolean.into()))?,
            (Self::Real, ValueRef::Integer(integer)) => {
                let real = integer as f64;
                (real < INTEGER_BOUND && real as i64 == integer).then_some(Value::Real(real))?
            }
            (Self::Integer | Self::Boolean, ValueRef::Real(real)) => {
                // A result just below the smallest INTEGER is rounded to -2^63.
                let is_exact = real.fract() == 0.0 && real.abs() < INTEGER_BOUND;
                self.convert(is_exact.then_some(ValueRef::Integer(real as i64))?)?
            }
            (Self::Boolean, ValueRef::Integer(integer @ (0 | 1))) => Value::Boolean(integer == 1),
            (Self::Uuid, ValueRef::Blob(bytes)) => Value::Uuid(bytes.try_into().ok()?),
            (Self::Text, ValueRef::Blob(_)) => return None,
            (Self::Text, ValueRef::Real(real)) => Value::Text(format_real_as_text(real)),
            (Self::Text, _) => Value::Text(value.to_string()),
            _ => return None,
        })
    }

    /// Parses the output spelling of a value of this type, and its usual variants. A BLOB is
    /// hexadecimal. Whitespace around the value is ignored, except in TEXT and JSON.
    pub fn parse_text(self, text: &str) -> Result<Value> {
        if self != Self::Blob {
            return Ok(self.parse_borrowed(text)?.to_value());
        }
        let digits = text.trim();
        let digits = digits.strip_prefix("\\x").or(digits.strip_prefix("0x")).unwrap_or(digits);
        hex::decode(digits).map(Value::Blob).map_err(|_| self.create_error(ValueRef::Text(text)))
    }

    /// Returns whether `text` is a number of this type that would lose a plus sign, a leading zero or
    /// a digit, as a telephone number, a postal code or a long decimal would.
    pub fn loses_digits(self, text: &str) -> bool {
        let text = text.trim();
        let is_rounded = match self.parse_borrowed(text) {
            Ok(ValueRef::Integer(_)) => false,
            Ok(ValueRef::Real(real)) if real.is_finite() => {
                !has_digits(real, &list_significant_digits(text))
            }
            _ => return false,
        };
        let magnitude = text.strip_prefix('-').unwrap_or(text).as_bytes();
        is_rounded || matches!(magnitude, [b'+', ..] | [b'0', b'0'..=b'9', ..])
    }

    /// [`Self::parse_text`] for the types that need no allocation, which is all but BLOB.
    fn parse_borrowed(self, text: &str) -> Result<ValueRef<'_>> {
        let value = match self {
            Self::Integer => parse_integer(text.trim()).map(ValueRef::Integer),
            Self::Real => match parse_real(text.trim()) {
                Some(real) => Some(ValueRef::Real(check_real(real, text.trim())?)),
                None => None,
            },
            Self::Text => Some(ValueRef::Text(text)),
            Self::Blob => None,
            Self::Boolean => parse_boolean(text.trim()).map(ValueRef::Boolean),
            Self::Timestamp => Some(ValueRef::Timestamp(parse_timestamp(text, None)?)),
            Self::Json => is_json(text).then_some(ValueRef::Json(text)),
            Self::Uuid => parse_uuid(text.trim()).map(ValueRef::Uuid),
        };
        value.ok_or_else(|| self.create_error(ValueRef::Text(text)))
    }

    /// Fails unless `value` is NULL or a canonical value of exactly this type.
    pub fn validate_value(self, value: ValueRef<'_>) -> Result<()> {
        let is_canonical = match value {
            ValueRef::Null => return Ok(()),
            ValueRef::Real(real) => !real.is_nan() && real.to_bits() == get_canonical_bits(real),
            ValueRef::Timestamp(time) => TIMESTAMP_RANGE.contains(&time),
            ValueRef::Json(text) => is_json(text),
            _ => true,
        };
        if is_canonical && value.get_type() == Some(self) {
            return Ok(());
        }
        Err(self.create_error(value))
    }

    #[cold]
    fn create_error(self, value: ValueRef<'_>) -> TableError {
        let reason = match self {
            Self::Integer => "expected a whole number of at most 64 bits, without separators",
            Self::Real => "expected a number that a 64-bit float can hold, such as 1234.5",
            Self::Text => "expected text",
            Self::Blob => "expected bytes, written as hexadecimal (X'00ff' in SQL)",
            Self::Boolean => "expected true, false, 1 or 0",
            Self::Timestamp => {
                "expected a date in the years 0 to 9999, such as 2026-02-28 13:45:00"
            }
            Self::Json => "expected a well-formed JSON document",
            Self::Uuid => "expected 32 hexadecimal digits, with or without hyphens",
        };
        TableError::InvalidValue {
            value: value.to_abbreviated_literal(),
            column_type: self,
            reason,
        }
    }
}

impl fmt::Display for ColumnType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

/// Accepts a fraction of one or two zeros, as spreadsheets and data frames write integers. Three
/// zeros could be a thousands group. An exponent is refused, because it marks rounded digits.
fn parse_integer(text: &str) -> Option<i64> {
    text.strip_suffix(".0").or(text.strip_suffix(".00")).unwrap_or(text).parse().ok()
}

fn parse_real(text: &str) -> Option<f64> {
    let real: f64 = text.parse().ok()?;
    (!real.is_nan()).then(|| f64::from_bits(get_canonical_bits(real)))
}

/// Fails if `real` is another number than `text`, beyond the rounding of a fraction. An integer may
/// be an identifier, so it must keep its digits. SQLite spells infinity with the exponent 999.
fn check_real(real: f64, text: &str) -> Result<f64> {
    const MAX_EXACT_INTEGER: f64 = ((1u64 << f64::MANTISSA_DIGITS) - 1) as f64;
    let digits = text.trim_start_matches(['+', '-', '0']);
    let reason = if real == 0.0 || real.is_infinite() {
        let is_infinity = real != 0.0 && ["e999", "e+999"].iter().any(|it| text.ends_with(it));
        (!is_infinity && !list_significant_digits(text).is_empty())
            .then_some("it is outside the range of a 64-bit float")
    } else {
        // Programs print a large REAL either exactly or as its shortest digits followed by zeros.
        let is_rounded = real.abs() > MAX_EXACT_INTEGER
            && digits.bytes().all(|byte| byte.is_ascii_digit())
            && ![format!("{:.0}", real.abs()), real.abs().to_string()].contains(&digits.to_owned());
        is_rounded.then_some("it would be rounded; declare the column as INTEGER or TEXT")
    };
    let Some(reason) = reason else { return Ok(real) };
    let value = ValueRef::Text(text).to_abbreviated_literal();
    Err(TableError::InvalidValue { value, column_type: ColumnType::Real, reason })
}

/// Returns the digits of a number's mantissa, without leading and trailing zeros.
fn list_significant_digits(text: &str) -> String {
    let mantissa = text.split(['e', 'E']).next().unwrap_or_default();
    mantissa.replace(|it: char| !it.is_ascii_digit(), "").trim_matches('0').to_owned()
}

/// Returns whether printing `real` at the precision of the significant `digits` gives them back.
fn has_digits(real: f64, digits: &str) -> bool {
    /// No exact value of a float has more significant digits.
    const MAX_DIGIT_COUNT: usize = 767;
    let precision = digits.len().clamp(1, MAX_DIGIT_COUNT) - 1;
    [format!("{real:e}"), format!("{real:.precision$e}")]
        .iter()
        .any(|printed| list_significant_digits(printed) == digits)
}

fn parse_boolean(text: &str) -> Option<bool> {
    let is_any_of = |words: [&str; 6]| words.iter().any(|word| text.eq_ignore_ascii_case(word));
    if is_any_of(["true", "1", "t", "yes", "y", "on"]) {
        return Some(true);
    }
    is_any_of(["false", "0", "f", "no", "n", "off"]).then_some(false)
}

fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    let text = text.strip_prefix('{').and_then(|text| text.strip_suffix('}')).unwrap_or(text);
    let text = text.as_bytes();
    let mut uuid = [0; 16];
    if text.len() == 36 && [8, 13, 18, 23].iter().all(|&offset| text[offset] == b'-') {
        for (digits, bytes) in [(0, 0..4), (9, 4..6), (14, 6..8), (19, 8..10), (24, 10..16)] {
            hex::decode_to_slice(&text[digits..digits + 2 * bytes.len()], &mut uuid[bytes]).ok()?;
        }
    } else {
        hex::decode_to_slice(text, &mut uuid).ok()?;
    }
    Some(uuid)
}

fn is_json(text: &str) -> bool {
    serde_json::from_str::<IgnoredAny>(text).is_ok()
}
