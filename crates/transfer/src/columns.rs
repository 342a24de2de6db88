//! Matches the names in a file with the columns of a table, and parses text into their types.

use std::collections::HashMap;

use anabranch_table::{ColumnType, DateOrder, TableSchema, Value, ValueRef, parse_timestamp};

use crate::{ImportOptions, RowError};

/// The columns of the target table, with the options that say how to read their values.
pub(crate) struct Columns<'a> {
    pub table: &'a TableSchema,
    pub options: &'a ImportOptions,
    /// Maps each normalized name to its column, or to `None` if several columns share it.
    normalized_names: HashMap<String, Option<usize>>,
}

/// Keeps only letters and digits, in lowercase, so that `Created At` matches `created_at`.
fn normalize_name(name: &str) -> String {
    name.chars()
        .filter(|character| character.is_alphanumeric())
        .flat_map(char::to_lowercase)
        .collect()
}

/// Returns `text` as a quoted, abbreviated literal for a message.
pub(crate) fn quote_text(text: &str) -> String {
    ValueRef::Text(text).to_abbreviated_literal()
}

impl<'a> Columns<'a> {
    pub fn new(table: &'a TableSchema, options: &'a ImportOptions) -> Self {
        let mut normalized_names = HashMap::new();
        for (index, column) in table.list_visible_columns() {
            let entry = normalized_names.entry(normalize_name(&column.name));
            entry.and_modify(|index| *index = None).or_insert(Some(index));
        }
        normalized_names.remove("");
        Self { table, options, normalized_names }
    }

    /// Returns the position of the visible column that `name` denotes.
    pub fn find_column(&self, name: &str) -> Option<usize> {
        let index = self.table.find_visible_column_index(name);
        index.or_else(|| *self.normalized_names.get(&normalize_name(name))?)
    }

    /// Like [`Self::find_column`], but an unknown name is an error unless the options ignore it.
    pub fn resolve_name(&self, name: &str) -> Result<Option<usize>, RowError> {
        let index = self.find_column(name);
        if index.is_some() || self.options.ignores_unknown_columns {
            return Ok(index);
        }
        let message =
            format!("{} is not one of the columns {}", quote_text(name), self.list_names());
        Err(RowError::from_syntax(message).with_hint("rename it, or pass --ignore-unknown-columns"))
    }

    /// Returns the names of the visible columns, for a message.
    pub fn list_names(&self) -> String {
        let visible = self.table.list_visible_columns();
        visible.map(|(_, column)| column.name.as_str()).collect::<Vec<_>>().join(", ")
    }

    pub fn create_repeat_error(&self, column_index: usize) -> RowError {
        RowError::from_syntax(format!(
            "column {} is given twice",
            self.table.columns[column_index].name
        ))
    }

    /// Returns whether `text` is the spelling of NULL that the options give.
    pub fn is_null_text(&self, text: &str) -> bool {
        self.options.null_text.as_deref() == Some(text)
    }

    /// Parses `text` for the column at `column_index`. Blank text is NULL in a type that has no
    /// blank value.
    pub fn parse_cell(&self, column_index: usize, text: &str) -> Result<Value, RowError> {
        let column_type = self.table.columns[column_index].column_type;
        let value = match column_type {
            ColumnType::Text | ColumnType::Blob => column_type.parse_text(text),
            _ if text.trim().is_empty() || self.is_null_text(text.trim()) => Ok(Value::Null),
            ColumnType::Timestamp => {
                parse_timestamp(text, self.options.date_order).map(Value::Timestamp)
            }
            ColumnType::Integer | ColumnType::Real if self.options.has_decimal_comma => {
                if text.contains('.') {
                    let message = format!(
                        "{} has a point, but the decimal mark is a comma",
                        quote_text(text)
                    );
                    return Err(RowError::from_syntax(message).with_hint(SEPARATOR_HINT));
                }
                column_type.parse_text(&text.replace(',', "."))
            }
            _ => column_type.parse_text(text),
        };
        value.map_err(|cause| RowError {
            hint: self.find_hint(column_type, text),
            ..self.table.create_cell_error(column_index, cause).into()
        })
    }

    fn find_hint(&self, column_type: ColumnType, text: &str) -> Option<&'static str> {
        let is_date = |order| parse_timestamp(text, Some(order)).is_ok();
        match column_type {
            _ if !text.contains(|character: char| character.is_numeric()) && text.len() < 8 => {
                Some("if this text stands for a missing value, pass it as --null TEXT")
            }
            ColumnType::Timestamp
                if is_date(DateOrder::DayFirst) || is_date(DateOrder::MonthFirst) =>
            {
                Some("choose --date-order day-first or --date-order month-first")
            }
            ColumnType::Real if text.contains(',') && !self.options.has_decimal_comma => Some(
                "pass --decimal-comma if the comma is the decimal mark, and remove thousands separators",
            ),
            ColumnType::Integer | ColumnType::Real if text.contains([',', '\'', '\u{a0}']) => {
                Some(SEPARATOR_HINT)
            }
            _ => None,
        }
    }
}

/// The most fields in one record. It is the width of a spreadsheet.
pub(crate) const MAX_FIELD_COUNT: usize = 16_384;

pub(crate) fn create_field_count_error() -> RowError {
    RowError::from_syntax(format!("the record has more than {MAX_FIELD_COUNT} fields"))
}

const SEPARATOR_HINT: &str = "remove thousands separators";
