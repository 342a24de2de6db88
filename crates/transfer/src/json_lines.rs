//! JSON Lines: one object on each line, whose keys name columns.
//!
//! Values are read as raw text, so integers keep all 64 bits and JSON cells keep their spelling.
//! A string always holds the text form of its cell, also in a JSON column.

use std::borrow::Cow;
use std::fmt;
use std::io::{self, Write};

use anabranch_table::{Value, ValueRef};
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::blocks::find_last_line_end;
use crate::collector::{PartialRow, RowCollector};
use crate::columns::{Columns, MAX_FIELD_COUNT, create_field_count_error, quote_text};
use crate::import::RecordParser;
use crate::{Result, RowError};

pub(crate) struct JsonLinesParser<'a> {
    pub columns: Columns<'a>,
}

/// Appends the raw key and value of each member of an object to a list.
struct MemberVisitor<'a, 'de>(&'a mut Vec<(&'de RawValue, &'de RawValue)>);

impl<'de> Visitor<'de> for MemberVisitor<'_, 'de> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        while let Some(member) = members.next_entry()? {
            self.0.extend(Some(member).filter(|_| self.0.len() <= MAX_FIELD_COUNT));
        }
        Ok(())
    }
}

fn create_syntax_error(error: serde_json::Error) -> RowError {
    // The parser sees one line at a time, so its line number is always 1.
    let message = error.to_string().replace(" at line 1 column ", " at byte ");
    RowError::from_syntax(format!("invalid JSON: {message}"))
}

/// Returns the content of `raw` if it is a string.
fn read_string(raw: &RawValue) -> Result<Option<Cow<'_, str>>, RowError> {
    let content = raw.get().strip_prefix('"').and_then(|text| text.strip_suffix('"'));
    match content {
        Some(content) if content.contains('\\') => {
            Ok(Some(serde_json::from_str::<String>(raw.get()).map_err(create_syntax_error)?.into()))
        }
        _ => Ok(content.map(Cow::Borrowed)),
    }
}

impl JsonLinesParser<'_> {
    fn parse_object<'de>(
        &self,
        line: &'de str,
        members: &mut Vec<(&'de RawValue, &'de RawValue)>,
        cells: &mut PartialRow,
    ) -> Result<(), RowError> {
        const HINT: &str = "write one whole object on each line; jq -c '.[]' converts a JSON array";
        if !line.starts_with('{') {
            let message = format!("expected a JSON object, but found {}", quote_text(line));
            return Err(RowError::from_syntax(message).with_hint(HINT));
        }
        members.clear();
        let mut parser = serde_json::Deserializer::from_str(line);
        let parsed = parser.deserialize_map(MemberVisitor(members)).and_then(|()| parser.end());
        parsed.map_err(|error| RowError {
            hint: error.is_eof().then_some(HINT),
            ..create_syntax_error(error)
        })?;
        if members.len() > MAX_FIELD_COUNT {
            return Err(create_field_count_error());
        }
        for (key, value) in members {
            let name = read_string(key)?.unwrap_or_default();
            if let Some(index) = self.columns.resolve_name(&name)?
                && cells[index].replace(self.parse_value(index, value)?).is_some()
            {
                return Err(self.columns.create_repeat_error(index));
            }
        }
        Ok(())
    }

    fn parse_value(&self, column_index: usize, raw: &RawValue) -> Result<Value, RowError> {
        match read_string(raw)? {
            Some(text) if self.columns.is_null_text(&text) => Ok(Value::Null),
            Some(text) => self.columns.parse_cell(column_index, &text),
            None if raw.get() == "null" => Ok(Value::Null),
            None => {
                let table = self.columns.table;
                let value = table.columns[column_index].column_type.coerce(raw.get().into());
                Ok(value.map_err(|cause| table.create_cell_error(column_index, cause))?)
            }
        }
    }
}

impl RecordParser for JsonLinesParser<'_> {
    fn find_last_record_end(&self, bytes: &[u8]) -> Option<usize> {
        find_last_line_end(bytes)
    }

    fn parse_records(
        &self,
        text: &str,
        first_line: u64,
        collector: &mut RowCollector<'_>,
    ) -> Result<()> {
        let mut members = Vec::new();
        for (number, line) in (first_line..).zip(text.lines().flat_map(|line| line.split('\r'))) {
            let line = line.trim();
            if collector.has_enough_errors() {
                break;
            } else if !line.is_empty() {
                collector
                    .add_record(number, |cells| self.parse_object(line, &mut members, cells))?;
            }
        }
        Ok(())
    }
}

/// Writes a cell as a JSON value that [`JsonLinesParser`] reads back exactly.
pub(crate) fn write_value(output: &mut impl Write, value: ValueRef<'_>) -> io::Result<()> {
    let can_embed = |text: &str| {
        text.starts_with(['{', '[']) && text.ends_with(['}', ']']) && !text.contains(['\n', '\r'])
    };
    match value {
        ValueRef::Null => output.write_all(b"null"),
        ValueRef::Json(text) if can_embed(text) => output.write_all(text.as_bytes()),
        ValueRef::Text(text) | ValueRef::Json(text) => Ok(serde_json::to_writer(output, text)?),
        ValueRef::Integer(_) | ValueRef::Boolean(_) => write!(output, "{value}"),
        ValueRef::Real(real) if real.is_finite() => write!(output, "{value}"),
        _ => write!(output, "\"{value}\""),
    }
}
