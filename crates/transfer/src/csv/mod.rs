//! Finds the header of a CSV file, and maps its records to cells.

mod syntax;

use std::cmp::Reverse;
use std::collections::HashMap;
use std::io::Read;

use anabranch_table::{ColumnType, Value};
pub(crate) use syntax::write_field;
use syntax::{Dialect, Field, RecordReader};

use crate::blocks::BlockReader;
use crate::collector::{PartialRow, RowCollector};
use crate::columns::{Columns, quote_text};
use crate::import::RecordParser;
use crate::{Result, RowError};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header must be among this many records at the start of the file.
const MAX_HEADER_POSITION: usize = 32;

/// Where the values under one header field go.
#[derive(Clone, Copy, PartialEq)]
enum Target {
    Column(usize),
    Ignored,
    /// The header field is blank, so the values must be too.
    Unnamed,
}

pub(crate) struct CsvParser<'a> {
    columns: Columns<'a>,
    dialect: Dialect,
    targets: Vec<Target>,
    /// Whether a record of empty fields is a row. If the table cannot hold one, it is
    /// spreadsheet padding.
    accepts_empty_row: bool,
}

impl<'a> CsvParser<'a> {
    /// Consumes `blocks` up to the end of the header: of the first records under each delimiter,
    /// the one that names the most columns and is no row below an earlier header.
    pub fn read_header(
        columns: Columns<'a>,
        blocks: &mut BlockReader<impl Read>,
        notices: &mut Vec<String>,
    ) -> Result<Self, RowError> {
        let start = blocks.peek_lines();
        let text = start.decode_text()?;
        let (dialect, position) = locate_header(&columns, text).ok_or_else(|| {
            let message = format!("expected a header with the columns {}", columns.list_names());
            RowError::from_syntax(message).with_line(1).with_hint(
                "start the file with a line of column names; pass --delimiter if it is unusual",
            )
        })?;
        let mut reader = RecordReader::new(dialect, text, 1);
        for _ in 0..position {
            let (offset, line) = (reader.offset, reader.line);
            reader.read_record();
            if !reader.fields.iter().all(Field::is_blank) {
                let title = quote_text(text[offset..reader.offset].trim_end());
                notices.push(format!("skipped line {line} above the header: {title}"));
            }
        }
        let line = reader.line;
        reader.read_record();
        let targets = resolve_header(&columns, &reader.fields, notices);
        let targets = targets.map_err(|error| error.with_line(line))?;
        blocks.consume(reader.offset);
        let accepts_empty_field = |target: &Target| match *target {
            Target::Column(index) => {
                let column = &columns.table.columns[index];
                let has_empty_value =
                    matches!(column.column_type, ColumnType::Text | ColumnType::Blob);
                column.is_nullable
                    || columns.table.is_content_key(index)
                    || has_empty_value && columns.options.null_text.is_some()
            }
            Target::Ignored | Target::Unnamed => true,
        };
        let table = columns.table;
        let is_generated = |index: usize| {
            table.get_hidden_key_index() == Some(index)
                || table.is_content_key(index)
                || table.columns[index].default.is_some()
                    && !targets.contains(&Target::Column(index))
        };
        // The empty record of one field is a blank line, which only the export of a table with one column has.
        let is_blank_line = targets.len() == 1;
        let exports_blank_lines =
            table.get_hidden_key_index().is_some() && table.list_visible_columns().count() == 1;
        let accepts_empty_row = (!is_blank_line || exports_blank_lines)
            && table.get_column_indexes(&table.primary_key).all(is_generated)
            && targets.iter().all(accepts_empty_field);
        Ok(Self { columns, dialect, targets, accepts_empty_row })
    }

    fn is_padding(&self, fields: &[Field<'_>]) -> bool {
        let is_empty_row = self.accepts_empty_row && fields.len() == self.targets.len();
        !is_empty_row && fields.iter().all(|field| !field.is_quoted && field.is_blank())
    }

    fn parse_fields(&self, fields: &[Field<'_>], cells: &mut PartialRow) -> Result<(), RowError> {
        let named_count = self.targets.iter().rposition(|target| *target != Target::Unnamed);
        let get_target = |position| self.targets.get(position).copied().unwrap_or(Target::Unnamed);
        let is_surplus = |(position, field): (usize, &Field<'_>)| {
            get_target(position) == Target::Unnamed && !field.is_blank()
        };
        let (expected, actual) = (named_count.map_or(0, |last| last + 1), fields.len());
        if actual < expected {
            return Err(RowError::from_syntax(format!(
                "expected {expected} fields, but found {actual}"
            )));
        }
        if let Some(position) = fields.iter().enumerate().position(is_surplus) {
            let (number, text) = (position + 1, quote_text(&fields[position].text));
            return Err(RowError::from_syntax(format!(
                "field {number}, {text}, has no column name"
            ))
            .with_hint("enclose a value that contains the delimiter in quotes"));
        }
        for (field, target) in fields.iter().zip(&self.targets) {
            if let Target::Column(index) = *target {
                cells[index] = Some(self.parse_field(index, field)?);
            }
        }
        Ok(())
    }

    fn parse_field(&self, column_index: usize, field: &Field<'_>) -> Result<Value, RowError> {
        let null_text = self.columns.options.null_text.as_deref().unwrap_or_default();
        if !field.is_quoted && field.text == null_text {
            return Ok(Value::Null);
        }
        self.columns.parse_cell(column_index, &field.text)
    }
}

impl RecordParser for CsvParser<'_> {
    fn find_last_record_end(&self, bytes: &[u8]) -> Option<usize> {
        self.dialect.find_last_record_end(bytes)
    }

    fn parse_records(
        &self,
        text: &str,
        first_line: u64,
        collector: &mut RowCollector<'_>,
    ) -> Result<()> {
        let mut reader = RecordReader::new(self.dialect, text, first_line);
        while !collector.has_enough_errors()
            && let Some((line, syntax)) = reader.read_record()
        {
            if syntax.is_err() || !self.is_padding(&reader.fields) {
                let fields = &reader.fields;
                collector.add_record(line, |cells| {
                    syntax.and_then(|()| self.parse_fields(fields, cells))
                })?;
            }
        }
        Ok(())
    }
}

/// A record that names at least one column.
struct Header {
    line: u64,
    /// The number of records above it.
    position: usize,
    /// The number of fields that name a column.
    count: usize,
    is_unsplit: bool,
    /// Whether it has several fields, and each names a column.
    is_complete: bool,
    dialect: Dialect,
}

/// Returns the dialect of `text` and the number of records above its header.
fn locate_header(columns: &Columns<'_>, text: &str) -> Option<(Dialect, usize)> {
    let delimiters = match columns.options.delimiter {
        Some(delimiter) => vec![delimiter],
        None => [columns.options.format.get_delimiter()].into_iter().chain(DELIMITERS).collect(),
    };
    let (mut candidates, mut field_counts) = (Vec::new(), HashMap::new());
    for delimiter in delimiters {
        let mut reader = RecordReader::new(Dialect { delimiter, is_padded: false }, text, 1);
        for position in 0..MAX_HEADER_POSITION {
            let Some((line, syntax)) = reader.read_record() else { break };
            let fields = &reader.fields;
            // A row can end with surplus blank fields.
            let min_count = fields.iter().rposition(|it| !it.is_blank()).map_or(0, |last| last + 1);
            field_counts.insert((delimiter, line), min_count..=fields.len());
            let count = fields.iter().filter_map(|field| columns.find_column(&field.text)).count();
            if syntax.is_ok() && count > 0 {
                let mut later =
                    fields[1..].iter().filter(|field| !field.text.is_empty()).peekable();
                let is_padded = later.peek().is_some()
                    && later.all(|field| !field.is_quoted && field.text.starts_with(' '));
                // An inexact match ignores punctuation, so `Email;;` names a column under any delimiter.
                let is_unsplit = matches!(&fields[..], [field]
                    if columns.table.find_visible_column_index(&field.text).is_none());
                let is_complete = count > 1 && count == fields.len();
                let dialect = Dialect { delimiter, is_padded };
                candidates.push(Header { line, position, count, is_unsplit, is_complete, dialect });
            }
        }
    }
    let first = candidates.iter().min_by_key(|it| (it.line, Reverse(it.count), it.is_unsplit))?;
    // The first candidate may be a title. No line of its quoted fields is a header, though.
    let is_eligible = |header: &&Header| {
        let Some(counts) = field_counts.get(&(first.dialect.delimiter, header.line)) else {
            return false;
        };
        // A complete header yields only to another one, which would not be a valid row below it.
        header.line == first.line
            || !first.is_complete
            || header.is_complete && !counts.contains(&first.count)
    };
    let eligible = candidates.iter().filter(is_eligible);
    let best = eligible.min_by_key(|it| (Reverse(it.count), it.position, it.is_unsplit))?;
    Some((best.dialect, best.position))
}

fn resolve_header(
    columns: &Columns<'_>,
    fields: &[Field<'_>],
    notices: &mut Vec<String>,
) -> Result<Vec<Target>, RowError> {
    if fields.iter().any(|field| field.text.contains('\0')) {
        let message = "the header has NUL bytes, as a UTF-16 or UTF-32 file does".to_owned();
        return Err(RowError::from_syntax(message).with_hint("save the file as UTF-8"));
    }
    let mut targets = Vec::new();
    for field in fields {
        let is_unnamed = field.is_blank() && columns.find_column(&field.text).is_none();
        if is_unnamed && !columns.options.ignores_unknown_columns {
            targets.push(Target::Unnamed);
            continue;
        }
        targets.push(match columns.resolve_name(&field.text)? {
            Some(index) if targets.contains(&Target::Column(index)) => {
                return Err(columns.create_repeat_error(index));
            }
            Some(index) => Target::Column(index),
            None => {
                notices.push(format!("ignored the column {}", quote_text(&field.text)));
                Target::Ignored
            }
        });
    }
    for (index, column) in columns.table.list_visible_columns() {
        if columns.table.is_content_key(index) || targets.contains(&Target::Column(index)) {
            continue;
        }
        if !column.is_nullable && column.default.is_none() {
            let message = format!(
                "the header lacks column {}, which is NOT NULL and has no default",
                column.name
            );
            return Err(RowError::from_syntax(message));
        }
        notices.push(format!("the file has no column {}, so it takes its default", column.name));
    }
    Ok(targets)
}
