//! Encodes the rows of one result as protocol messages.
//!
//! PostgreSQL's columns have one type each and SQLite's do not. A type that the client has not yet
//! received is therefore checked against the first rows. A later value that does not fit its column
//! is an error, never a wrong value.

use std::io::Write;
use std::sync::Arc;

use anabranch_sql::{ResultColumn, RowSink, SqlError, TokenKind, tokenize};
use anabranch_table::{AsValueRef, ColumnType, Row, Value};
use itertools::{Itertools, izip};
use parking_lot::Mutex;
use pgwire::messages::data::{FieldDescription, MESSAGE_TYPE_BYTE_DATA_ROW, RowDescription};

use crate::command::Command;
use crate::error::{Result, WireError, sqlstate};
use crate::extended_types::{CHAR_OID, ExtendedWireType, OID_ARRAY_OID};
use crate::transport::write_message;
use crate::values::{Format, WireType, convert_value, encode_value};

/// The bounds of the rows that are held back to choose the types.
const MAX_SAMPLE_ROW_COUNT: usize = 1000;
const MAX_SAMPLE_BYTES: usize = 1 << 20;

/// How the client expects a result.
#[derive(Clone, Default)]
pub(crate) struct ResultShape {
    /// The columns as they were described before the statement ran, if they were.
    pub columns: Vec<ResultColumn>,
    /// The format of each column. An omitted one is text.
    pub formats: Vec<Format>,
    /// Whether a `RowDescription` must precede the rows.
    pub should_describe: bool,
    /// The text of the statement.
    pub text: Arc<str>,
    /// Receives the columns of each description.
    pub described_columns: Arc<Mutex<Vec<ResultColumn>>>,
}

impl ResultShape {
    /// Returns the shape of a result of `command` that has `columns`, all in the text format.
    pub fn new(command: Option<&Command>, columns: Vec<ResultColumn>) -> Self {
        let statement = command.and_then(Command::get_statement);
        let text = statement.map_or("", |statement| statement.text()).into();
        Self { columns, text, ..Self::default() }
    }

    pub fn create_description(&self) -> RowDescription {
        self.described_columns.lock().clone_from(&self.columns);
        let describe = |(column, format): (&ResultColumn, Format)| {
            let wire_type = WireType::from_column_type(get_result_type(column));
            let name = simplify_column_name(&column.name, &self.text).to_owned();
            let (oid, length) = match find_extended_type(column) {
                Some(extended_type) => (extended_type.get_oid(), -1),
                None if is_constraint_code(column, &self.text) => (CHAR_OID, 1),
                None => (wire_type.oid, wire_type.length),
            };
            FieldDescription::new(name, 0, 0, oid, length, -1, format as i16)
        };
        RowDescription::new(self.columns.iter().zip(self.list_formats()).map(describe).collect())
    }

    fn list_formats(&self) -> impl Iterator<Item = Format> {
        self.formats.iter().copied().chain(std::iter::repeat(Format::Text))
    }
}

fn find_extended_type(column: &ResultColumn) -> Option<ExtendedWireType> {
    // asyncpg looks up each array type except `oid[]` and `text[]`. That query has this column, which is NULL.
    if column.name == "attrtypoids" && column.extended_type.is_some() {
        return ExtendedWireType::find_by_oid(OID_ARRAY_OID);
    }
    column.extended_type.map(ExtendedWireType::from_type)
}

/// Returns whether the query `text` selects `column` from a column of `pg_constraint` of the type `"char"`.
/// That type is encoded like TEXT, but Prisma accepts no other for them.
fn is_constraint_code(column: &ResultColumn, text: &str) -> bool {
    const CODE_COLUMNS: [&str; 3] = ["contype", "confdeltype", "confupdtype"];
    if column.column_type != Some(ColumnType::Text) || !text.contains("pg_constraint") {
        return false;
    }
    let tokens = tokenize(text).unwrap_or_default();
    CODE_COLUMNS.contains(&column.name.as_str())
        || tokens.windows(3).any(|it| {
            it[0].is_any_keyword(&CODE_COLUMNS)
                && it[1].is_keyword("AS")
                && it[2].text == column.name
        })
}

fn get_result_type(column: &ResultColumn) -> ColumnType {
    column.column_type.unwrap_or(ColumnType::Text)
}

/// Names a function call after its function, as PostgreSQL does: `count`, not `count(*)`. A name
/// is that of a call if `text` has the call, and no quoted name that looks like it.
fn simplify_column_name<'a>(name: &'a str, text: &str) -> &'a str {
    let is_word = |text: &str| {
        !text.is_empty() && text.chars().all(|letter| letter.is_alphanumeric() || letter == '_')
    };
    let call =
        name.split_once('(').filter(|(function, rest)| is_word(function) && rest.ends_with(')'));
    let is_written_as_call = || {
        let tokens = tokenize(text).unwrap_or_default();
        let mut words = tokens.iter().filter(|token| token.kind == TokenKind::Word);
        words.any(|word| text[word.offset..].starts_with(name))
            && tokens.iter().all(|token| token.get_identifier().is_none_or(|it| it != name))
    };
    let call = call.filter(|_| is_one_call(name) && is_written_as_call());
    call.map_or(name, |(function, _)| function)
}

/// Returns whether nothing but `FILTER` and `OVER` clauses follows the first call in `expression`.
fn is_one_call(expression: &str) -> bool {
    let mut depth = 0;
    tokenize(expression).unwrap_or_default().iter().skip(1).all(|token| {
        let is_allowed =
            depth > 0 || token.is_symbol("(") || token.is_any_keyword(&["FILTER", "OVER"]);
        depth += i32::from(token.is_symbol("(")) - i32::from(token.is_symbol(")"));
        is_allowed
    })
}

/// A sink that writes `RowDescription` and `DataRow` messages.
pub(crate) struct ResultWriter<'a> {
    output: &'a mut dyn Write,
    shape: ResultShape,
    /// The first rows, while the description is still to be written.
    sample: Option<Vec<Row>>,
    sample_bytes: usize,
    row_count: u64,
    message: Vec<u8>,
}

impl<'a> ResultWriter<'a> {
    pub fn new(output: &'a mut dyn Write, shape: ResultShape) -> Self {
        Self { output, shape, sample: None, sample_bytes: 0, row_count: 0, message: Vec::new() }
    }

    /// Writes the rows that were held back, and returns the number of all rows.
    pub fn finish(mut self) -> Result<u64> {
        self.write_sample().map(|()| self.row_count)
    }

    fn write_sample(&mut self) -> Result<()> {
        let Some(rows) = self.sample.take() else { return Ok(()) };
        for (index, column) in self.shape.columns.iter_mut().enumerate() {
            let values = rows.iter().map(|row| &row[index]);
            let fits = |column_type: &ColumnType| {
                values.clone().all(|value| convert_value(value, *column_type).is_some())
            };
            let types = values.clone().filter_map(Value::get_type).sorted().dedup().collect_vec();
            let observed_type = match types[..] {
                [only] => Some(only),
                [ColumnType::Integer, ColumnType::Real] => Some(ColumnType::Real),
                _ => None,
            };
            column.column_type = column.column_type.filter(fits).or(observed_type.filter(fits));
        }
        write_message(self.output, &self.shape.create_description())?;
        rows.iter().try_for_each(|row| self.write_row(row))
    }

    fn write_row(&mut self, row: &[Value]) -> Result<()> {
        let message = &mut self.message;
        message.clear();
        message.extend([MESSAGE_TYPE_BYTE_DATA_ROW, 0, 0, 0, 0]);
        message.extend((row.len() as u16).to_be_bytes());
        for (value, column, format) in izip!(row, &self.shape.columns, self.shape.list_formats()) {
            let length_offset = message.len();
            message.extend((-1_i32).to_be_bytes());
            if !value.is_null() {
                let converted = convert_value(value, get_result_type(column));
                let converted = converted.ok_or_else(|| create_type_error(value, column))?;
                match find_extended_type(column).filter(|_| format == Format::Binary) {
                    Some(extended_type) => {
                        extended_type.encode_binary(&converted.to_string(), message)?
                    }
                    None => encode_value(&converted, format, message),
                }
                write_length(message, length_offset, length_offset + size_of::<i32>())?;
            }
        }
        write_length(message, 1, 1)?;
        self.row_count += 1;
        Ok(self.output.write_all(message)?)
    }
}

/// Stores the length of `message[start..]` at `offset`.
fn write_length(message: &mut [u8], offset: usize, start: usize) -> Result<()> {
    let length = i32::try_from(message.len() - start).map_err(|_| {
        WireError::new(sqlstate::PROGRAM_LIMIT_EXCEEDED, "a result row is longer than 2 GiB")
    })?;
    message[offset..][..size_of::<i32>()].copy_from_slice(&length.to_be_bytes());
    Ok(())
}

fn create_type_error(value: &Value, column: &ResultColumn) -> WireError {
    let (literal, expected) =
        (value.as_value_ref().to_abbreviated_literal(), get_result_type(column));
    let message =
        format!("result column {} has type {expected}, but yields {literal}", column.name);
    WireError::new(sqlstate::DATATYPE_MISMATCH, message)
        .with_hint("cast the expression to one type")
}

impl RowSink for ResultWriter<'_> {
    fn begin(&mut self, columns: &[ResultColumn]) -> Result<(), SqlError> {
        let is_as_described = columns.len() == self.shape.columns.len()
            && columns.iter().zip(&self.shape.columns).all(|(actual, described)| {
                actual.name == described.name
                    && actual.extended_type == described.extended_type
                    && actual.column_type.is_none_or(|known| Some(known) == described.column_type)
            });
        if !self.shape.should_describe && !is_as_described {
            let message = "cached plan must not change result type";
            let error = WireError::new(sqlstate::FEATURE_NOT_SUPPORTED, message);
            return Err(error.with_hint("prepare the statement again").into_sql_error());
        }
        if !is_as_described {
            self.shape.columns = columns.to_vec();
        }
        self.sample = self.shape.should_describe.then(Vec::new);
        Ok(())
    }

    fn push_row(&mut self, row: &[Value]) -> Result<(), SqlError> {
        let Some(sample) = &mut self.sample else {
            return self.write_row(row).map_err(WireError::into_sql_error);
        };
        sample.push(row.to_vec());
        self.sample_bytes += row.iter().map(Value::estimate_size).sum::<usize>();
        if sample.len() < MAX_SAMPLE_ROW_COUNT && self.sample_bytes < MAX_SAMPLE_BYTES {
            return Ok(());
        }
        self.write_sample().map_err(WireError::into_sql_error)
    }
}
