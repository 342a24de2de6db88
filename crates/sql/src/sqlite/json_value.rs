//! JSON documents with the order, the text and the concatenation of PostgreSQL's `jsonb`.

use std::collections::BTreeMap;
use std::fmt::{Display, Formatter, Result as FormatResult};

use serde_json::value::RawValue;

/// SQLite's JSON functions take a deeper document as malformed too.
const MAX_DEPTH: usize = 1000;
/// `jsonb` refuses a number with a greater exponent.
const MAX_EXPONENT: i64 = 131_072;

/// The first byte of the sort key of text that [`JsonValue::parse`] refuses.
pub(super) const MALFORMED_TAG: u8 = u8::MAX;

/// A document in which each key has its last value.
pub(super) enum JsonValue {
    Null,
    String(String),
    Number(Decimal),
    Boolean(bool),
    Array(Vec<JsonValue>),
    /// By the length and then the bytes of the key, as `jsonb` stores them.
    Object(BTreeMap<(usize, String), JsonValue>),
}

/// The number `0.digits * 10^exponent`, with its trailing zeros and without leading ones.
pub(super) struct Decimal {
    is_negative: bool,
    digits: String,
    exponent: i64,
}

impl JsonValue {
    /// Returns `None` if `text` is malformed.
    pub(super) fn parse(text: &str) -> Option<Self> {
        Self::parse_nested(serde_json::from_str(text).ok()?, 0)
    }

    fn parse_nested(raw: &RawValue, depth: usize) -> Option<Self> {
        let (text, parse_child) = (raw.get(), |child| Self::parse_nested(child, depth + 1));
        Some(match text.as_bytes().first().filter(|_| depth <= MAX_DEPTH)? {
            b'n' => Self::Null,
            first @ (b't' | b'f') => Self::Boolean(*first == b't'),
            b'"' => Self::String(serde_json::from_str(text).ok()?),
            b'[' => {
                let mut elements = Vec::new();
                for element in serde_json::from_str::<Vec<&RawValue>>(text).ok()? {
                    elements.push(parse_child(element)?);
                }
                Self::Array(elements)
            }
            b'{' => {
                let mut members = BTreeMap::new();
                for (key, value) in
                    serde_json::from_str::<BTreeMap<String, &RawValue>>(text).ok()?
                {
                    members.insert((key.len(), key), parse_child(value)?);
                }
                Self::Object(members)
            }
            _ => Self::Number(Decimal::parse(text)?),
        })
    }

    /// Implements `||`.
    pub(super) fn concatenate(self, other: Self) -> Self {
        let into_elements = |value| match value {
            Self::Array(elements) => elements,
            scalar => vec![scalar],
        };
        match (self, other) {
            (Self::Object(left), Self::Object(right)) => {
                Self::Object(left.into_iter().chain(right).collect())
            }
            (left, right) => {
                Self::Array([left, right].into_iter().flat_map(into_elements).collect())
            }
        }
    }

    /// Implements `jsonb_typeof`.
    pub(super) fn get_type_name(&self) -> &'static str {
        match self {
            Self::Null => "null",
            Self::String(_) => "string",
            Self::Number(_) => "number",
            Self::Boolean(_) => "boolean",
            Self::Array(_) => "array",
            Self::Object(_) => "object",
        }
    }

    /// Takes one step of `#>`. A negative index counts from the end.
    pub(super) fn into_child(self, key: String) -> Option<Self> {
        match self {
            Self::Object(mut members) => members.remove(&(key.len(), key)),
            Self::Array(elements) => {
                let index: i64 = key.trim_start().parse().ok()?;
                let index = if index < 0 { index + elements.len() as i64 } else { index };
                elements.into_iter().nth(index.try_into().ok()?)
            }
            _ => None,
        }
    }

    /// Implements `?`.
    pub(super) fn has_key(&self, key: String) -> bool {
        match self {
            Self::Object(members) => members.contains_key(&(key.len(), key)),
            _ => self.contains_document(&Self::String(key)),
        }
    }

    /// Implements `@>`. Only at the top level does an array contain a scalar.
    pub(super) fn contains_document(&self, part: &Self) -> bool {
        match (self, part) {
            (_, Self::Array(_) | Self::Object(_)) => self.contains(part),
            (Self::Array(elements), _) => elements.iter().any(|element| element.contains(part)),
            _ => self.contains(part),
        }
    }

    fn contains(&self, part: &Self) -> bool {
        match (self, part) {
            (Self::Object(members), Self::Object(parts)) => {
                parts.iter().all(|(key, part)| members.get(key).is_some_and(|it| it.contains(part)))
            }
            (Self::Array(elements), Self::Array(parts)) => {
                parts.iter().all(|part| elements.iter().any(|element| element.contains(part)))
            }
            (Self::Array(_) | Self::Object(_), _) | (_, Self::Array(_) | Self::Object(_)) => false,
            _ => {
                let (mut left, mut right) = (Vec::new(), Vec::new());
                self.append_sort_key(&mut left);
                part.append_sort_key(&mut right);
                left == right
            }
        }
    }

    fn append_sort_key(&self, key: &mut Vec<u8>) {
        match self {
            Self::Null => key.push(1),
            Self::String(text) => append_string_key(text, key),
            Self::Number(number) => number.append_sort_key(key),
            Self::Boolean(boolean) => key.extend([6, u8::from(*boolean)]),
            Self::Array(elements) => {
                key.push(7);
                key.extend((elements.len() as u64).to_be_bytes());
                elements.iter().for_each(|element| element.append_sort_key(key));
            }
            Self::Object(members) => {
                key.push(8);
                key.extend((members.len() as u64).to_be_bytes());
                for ((_, name), value) in members {
                    append_string_key(name, key);
                    value.append_sort_key(key);
                }
            }
        }
    }
}

/// Returns bytes that compare as `text` does as `jsonb`. Malformed text follows all documents.
pub(super) fn compute_sort_key(text: &str) -> Vec<u8> {
    let mut key = Vec::new();
    match JsonValue::parse(text) {
        // In PostgreSQL an empty array at the top level precedes all scalars.
        Some(JsonValue::Array(elements)) if elements.is_empty() => key.push(0),
        Some(value) => value.append_sort_key(&mut key),
        None => key.extend([MALFORMED_TAG].iter().chain(text.as_bytes())),
    }
    key
}

/// No byte of UTF-8 is 255, so adding 1 frees 0 as the terminator.
fn append_string_key(text: &str, key: &mut Vec<u8>) {
    key.push(2);
    key.extend(text.bytes().map(|byte| byte + 1).chain([0]));
}

impl Decimal {
    /// `text` must be a JSON number.
    fn parse(text: &str) -> Option<Self> {
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let exponent =
            exponent.parse().ok().filter(|it| (-MAX_EXPONENT..MAX_EXPONENT).contains(it))?;
        let unsigned = mantissa.trim_start_matches('-');
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let digits = format!("{whole}{fraction}").trim_start_matches('0').to_owned();
        Some(Self {
            is_negative: text.starts_with('-') && !digits.is_empty(),
            exponent: digits.len() as i64 - fraction.len() as i64 + exponent,
            digits,
        })
    }

    fn append_sort_key(&self, key: &mut Vec<u8>) {
        if self.digits.is_empty() {
            return key.push(4);
        }
        let exponent = (self.exponent ^ i64::MIN).to_be_bytes();
        let magnitude = exponent.into_iter().chain(self.digits.trim_end_matches('0').bytes());
        let (tag, mask) = if self.is_negative { (3, u8::MAX) } else { (5, 0) };
        key.push(tag);
        key.extend(magnitude.chain([0]).map(|byte| byte ^ mask));
    }
}

impl Display for Decimal {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> FormatResult {
        let (sign, digits) = (if self.is_negative { "-" } else { "" }, &self.digits);
        let zeros = |count: i64| "0".repeat(count.max(0) as usize);
        let (whole, fraction) = digits.split_at(digits.len().min(self.exponent.max(0) as usize));
        let whole = match whole {
            "" => "0".to_owned(),
            _ => whole.to_owned() + &zeros(self.exponent - digits.len() as i64),
        };
        let fraction = zeros(-self.exponent) + fraction;
        write!(formatter, "{sign}{whole}{}{fraction}", if fraction.is_empty() { "" } else { "." })
    }
}

impl Display for JsonValue {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> FormatResult {
        let get_separator = |index| if index == 0 { "" } else { ", " };
        let quote = |text: &str| serde_json::Value::from(text);
        match self {
            Self::Null => formatter.write_str("null"),
            Self::String(text) => quote(text).fmt(formatter),
            Self::Number(number) => number.fmt(formatter),
            Self::Boolean(boolean) => boolean.fmt(formatter),
            Self::Array(elements) => {
                formatter.write_str("[")?;
                for (index, element) in elements.iter().enumerate() {
                    write!(formatter, "{}{element}", get_separator(index))?;
                }
                formatter.write_str("]")
            }
            Self::Object(members) => {
                formatter.write_str("{")?;
                for (index, ((_, name), value)) in members.iter().enumerate() {
                    write!(formatter, "{}{}: {value}", get_separator(index), quote(name))?;
                }
                formatter.write_str("}")
            }
        }
    }
}
