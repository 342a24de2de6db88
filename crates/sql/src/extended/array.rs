//! The text of an array of one dimension, and of its elements.

use std::fmt::{Display, Formatter, Result as FormatResult};

use anabranch_frontend::{DATE_CAST, LOCAL_TIME_CAST, find_cast_difference};
use anabranch_table::{ColumnType, Value, parse_local_timestamp};
use itertools::Itertools;

use super::DAY_MICROSECONDS;
use crate::SqlError;

/// An array whose elements are in their text form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Array {
    /// The elements, each of which can be NULL.
    pub elements: Vec<Option<String>>,
    /// The subscript of the first element.
    pub first_subscript: i64,
}

impl Array {
    /// Returns the array of `values`.
    pub fn from_values(values: impl IntoIterator<Item = Value>) -> Self {
        let elements = values.into_iter().map(|value| format_text(&value)).collect();
        Self { elements, first_subscript: 1 }
    }

    /// Parses a text such as `{a,"b c",NULL}`.
    pub fn parse(text: &str) -> Result<Self, SqlError> {
        let create_error = || {
            SqlError::Evaluation(format!(
                "'{text:.40}' is not an array of one dimension, such as '{{a,b}}'"
            ))
        };
        let (first_subscript, literal) = match text.trim().strip_prefix("[0:") {
            Some(rest) => (0, rest.split_once("]=").ok_or_else(create_error)?.1),
            None => (1, text.trim()),
        };
        let elements = parse_elements(literal).ok_or_else(create_error)?;
        Ok(Self { elements, first_subscript })
    }

    /// As [`Self::parse`], for a value whose type is known to be an array or a vector.
    pub(crate) fn parse_typed(text: &str) -> Result<Self, SqlError> {
        if text.starts_with(['{', '[']) {
            return Self::parse(text);
        }
        let elements = text.split_whitespace().map(|element| Some(element.to_owned())).collect();
        Ok(Self { elements, first_subscript: 0 })
    }

    /// Returns the elements as values of the type `type_name`.
    pub fn parse_values(&self, type_name: &str) -> Result<Vec<Value>, SqlError> {
        self.elements.iter().map(|element| parse_element(element.as_deref(), type_name)).collect()
    }
}

impl Display for Array {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> FormatResult {
        if self.first_subscript == 0 && !self.elements.is_empty() {
            write!(formatter, "[0:{}]=", self.elements.len() - 1)?;
        }
        let elements = self.elements.iter().map(|element| quote_element(element.as_deref()));
        write!(formatter, "{{{}}}", elements.format(","))
    }
}

fn parse_elements(literal: &str) -> Option<Vec<Option<String>>> {
    let (inner, mut elements) =
        (literal.strip_prefix('{')?.strip_suffix('}')?.trim_ascii_start(), Vec::new());
    let mut characters = inner.chars().peekable();
    while !inner.is_empty() {
        while characters.next_if(char::is_ascii_whitespace).is_some() {}
        let is_quoted = characters.next_if_eq(&'"').is_some();
        // Trailing whitespace counts only up to the last escape.
        let (mut element, mut escaped_length) = (String::new(), 0);
        while let Some(character) =
            characters.next_if(|&it| is_quoted || it != ',').or(is_quoted.then_some('\0'))
        {
            match character {
                '\\' => {
                    element.push(characters.next()?);
                    escaped_length = element.len();
                }
                '"' if is_quoted => break,
                '\0' => return None,
                '"' | '{' | '}' if !is_quoted => return None,
                other => element.push(other),
            }
        }
        if !is_quoted {
            element.truncate(
                Some(element.trim_ascii_end().len().max(escaped_length)).filter(|it| *it > 0)?,
            );
        }
        let is_null = !is_quoted && escaped_length == 0 && element.eq_ignore_ascii_case("NULL");
        elements.push((!is_null).then_some(element));
        match characters.find(|it| !it.is_ascii_whitespace()) {
            None => break,
            Some(',') => {}
            Some(_) => return None,
        }
    }
    Some(elements)
}

fn quote_element(element: Option<&str>) -> String {
    let is_special = |it: char| it.is_ascii_whitespace() || "{},\"\\\x0b".contains(it);
    match element {
        None => "NULL".into(),
        Some(text)
            if text.is_empty()
                || text.eq_ignore_ascii_case("NULL")
                || text.contains(is_special) =>
        {
            format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
        }
        Some(text) => text.into(),
    }
}

/// Returns `value` as it stands between the commas of an array.
pub(crate) fn format_element(value: &Value) -> String {
    quote_element(format_text(value).as_deref())
}

fn format_text(value: &Value) -> Option<String> {
    Some(match value {
        Value::Null => return None,
        Value::Boolean(boolean) => if *boolean { "t" } else { "f" }.into(),
        Value::Real(real) => format_real(*real),
        Value::Blob(bytes) => format!("\\x{}", hex::encode(bytes)),
        Value::Timestamp(_) => format_time(&value.to_string()) + "+00",
        other => other.to_string(),
    })
}

/// Returns the `canonical` spelling of a TIMESTAMP as that of a `timestamp`, which has no zone.
pub(crate) fn format_time(canonical: &str) -> String {
    canonical.trim_end_matches('Z').trim_end_matches('0').trim_end_matches('.').replace('T', " ")
}

/// Returns the shortest text that denotes `real`, with an exponent where a `float8` has one.
pub(crate) fn format_real(real: f64) -> String {
    let scientific = format!("{real:e}");
    match scientific.split_once('e').and_then(|it| Some((it.0, it.1.parse::<i32>().ok()?))) {
        None => scientific.replace("inf", "Infinity"),
        Some((_, -4..15)) => real.to_string(),
        Some((mantissa, exponent)) => format!("{mantissa}e{exponent:+03}"),
    }
}

/// Returns the value of the type `type_name` that `element` spells.
pub(crate) fn parse_element(element: Option<&str>, type_name: &str) -> Result<Value, SqlError> {
    let column_type = ColumnType::from_sql_name(type_name).ok_or_else(|| {
        SqlError::Evaluation(format!("an array cannot have the type {type_name:?}"))
    })?;
    let Some(text) = element else { return Ok(Value::Null) };
    Ok(match type_name {
        DATE_CAST => Value::Timestamp(
            parse_local_timestamp(text).map(|it| it - it.rem_euclid(DAY_MICROSECONDS))?,
        ),
        LOCAL_TIME_CAST => Value::Timestamp(parse_local_timestamp(text)?),
        _ if let Some(message) = find_cast_difference(&text.into(), type_name) => {
            return Err(SqlError::Evaluation(message));
        }
        _ if column_type == ColumnType::Blob && !text.starts_with("\\x") => {
            Value::Blob(text.into())
        }
        _ => column_type.parse_text(text)?,
    })
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn arbitrary_text_fails_or_survives_a_round_trip() {
        let (mut random, mut accepted_count) = (StdRng::seed_from_u64(1), 0);
        for _ in 0..50_000 {
            let fragments = ["a", "é", " ", ",", "\"", "\\", "NULL", "{", "}"];
            let inner: String = (0..random.random_range(0..7))
                .map(|_| *fragments.choose(&mut random).unwrap())
                .collect();
            let Ok(array) = Array::parse(&format!("{{{inner}}}")) else { continue };
            assert_eq!(Array::parse(&array.to_string()).unwrap(), array, "{inner}");
            accepted_count += 1;
        }
        assert!(accepted_count > 10_000, "{accepted_count}");
    }
}
