//! The encoding of whole rows.
//!
//! A row is stored as its primary key and a value. The value holds the non-key cells in column
//! order. A cell that equals its column's absent value is marked absent, and trailing absent cells
//! are omitted, so each row has one encoding and appending a column changes no stored row.
//!
//! Encoders trust their rows: call [`TableSchema::validate_row`] first on rows from outside.

use bytes::Bytes;

use crate::cell::{self, ABSENT_HEADER, EncodedCell, MAX_CELL_OVERHEAD, create_row_error};
use crate::error::check_limit;
use crate::key::{create_key_error, get_max_key_cell_length, read_key_cell, split_key_cells};
use crate::limits::{MAX_INDEX_ENTRY_BYTES, MAX_KEY_BYTES, MAX_ROW_BYTES, MAX_VALUE_BYTES};
use crate::{
    AsValueRef, ColumnId, Index, Key, Result, Row, TableError, TableSchema, Value, ValueRef,
    append_key_cell,
};

impl TableSchema {
    /// Returns the cells of `row` in `columns`, which must be columns of this table.
    pub fn select_cells<'a>(
        &'a self,
        columns: &'a [ColumnId],
        row: &'a [impl AsValueRef],
    ) -> impl Iterator<Item = ValueRef<'a>> {
        self.get_column_indexes(columns).map(|index| row[index].as_value_ref())
    }

    /// Returns the cells of `row` in `columns`, unless one is NULL and so matches no other row.
    pub fn select_non_null_cells<'a>(
        &'a self,
        columns: &'a [ColumnId],
        row: &'a [Value],
    ) -> Option<Vec<ValueRef<'a>>> {
        self.select_cells(columns, row).map(|cell| (!cell.is_null()).then_some(cell)).collect()
    }

    /// Returns whether a row appears, disappears or changes one of `columns`.
    pub fn has_changed_cells(
        &self,
        columns: &[ColumnId],
        before: Option<&Row>,
        after: Option<&Row>,
    ) -> bool {
        match (before, after) {
            (Some(before), Some(after)) => {
                self.get_column_indexes(columns).any(|index| before[index] != after[index])
            }
            _ => before.is_some() || after.is_some(),
        }
    }

    /// Returns the primary key of `row`.
    pub fn encode_key(&self, row: &[impl AsValueRef]) -> Key {
        Key::from_values(self.select_cells(&self.primary_key, row))
    }

    /// Appends the primary key of `row` to `output`.
    pub fn append_key(&self, row: &[impl AsValueRef], output: &mut Vec<u8>) {
        self.select_cells(&self.primary_key, row).for_each(|value| append_key_cell(value, output));
    }

    /// Returns the encoding of the non-key cells of `row`.
    pub fn encode_row(&self, row: &[impl AsValueRef]) -> Bytes {
        let mut output = Vec::with_capacity(get_max_row_length(row));
        self.append_row(row, &mut output);
        output.into()
    }

    /// Appends the encoding of the non-key cells of `row` to `output`.
    pub fn append_row(&self, row: &[impl AsValueRef], output: &mut Vec<u8>) {
        let mut end = output.len();
        for (column, value) in self.columns.iter().zip(row) {
            let value = value.as_value_ref();
            if self.primary_key.contains(&column.id) {
                continue;
            } else if value == column.absent_value.as_value_ref() {
                output.push(ABSENT_HEADER);
            } else {
                cell::append_cell(value, output);
                end = output.len();
            }
        }
        output.truncate(end);
    }

    /// Returns the entry of `row`, whose primary key is `key`, in `index`.
    pub fn encode_index_entry(&self, index: &Index, row: &[impl AsValueRef], key: &[u8]) -> Bytes {
        let mut entry = Vec::with_capacity(key.len() + 32);
        self.select_cells(&index.columns, row).for_each(|value| append_key_cell(value, &mut entry));
        entry.extend_from_slice(key);
        entry.into()
    }

    /// Returns the values of the primary key columns, in key order.
    pub fn decode_key(&self, key: &[u8]) -> Result<Vec<Value>> {
        let mut values = Vec::with_capacity(self.primary_key.len());
        self.read_key(key, |_, value| values.push(value))?;
        Ok(values)
    }

    /// Passes the column index and the value of each cell of `key` to `visit`.
    fn read_key(&self, mut key: &[u8], mut visit: impl FnMut(usize, Value)) -> Result<()> {
        for index in self.get_column_indexes(&self.primary_key) {
            let value = read_key_cell(&mut key)?;
            if value.get_type() != Some(self.columns[index].column_type) {
                return Err(create_key_error("a cell does not have the type of its column"));
            }
            visit(index, value);
        }
        if key.is_empty() { Ok(()) } else { Err(create_key_error("too many cells")) }
    }

    /// Decodes a stored row. [`crate::RowReader`] does so without allocating.
    pub fn decode_row(&self, key: &[u8], mut value: &[u8]) -> Result<Row> {
        let mut row = Vec::with_capacity(self.columns.len());
        for column in &self.columns {
            row.push(if self.primary_key.contains(&column.id) {
                Value::Null
            } else {
                match cell::read_cell(&mut value)? {
                    EncodedCell::Absent => column.absent_value.clone(),
                    EncodedCell::Null => Value::Null,
                    EncodedCell::Payload(payload) => {
                        cell::decode_payload(column.column_type, payload)?.to_value()
                    }
                }
            });
        }
        self.read_key(key, |index, value| row[index] = value)?;
        if value.is_empty() { Ok(row) } else { Err(create_row_error("too many cells")) }
    }

    /// Decodes an untrusted row, and fails unless it is valid and the bytes are its one encoding.
    pub fn decode_untrusted_row(&self, key: &[u8], value: &[u8]) -> Result<Row> {
        let row = self.decode_row(key, value)?;
        self.validate_row(&row)?;
        if *self.encode_key(&row) != *key || self.encode_row(&row) != value {
            return Err(create_row_error("the encoding is not canonical"));
        }
        Ok(row)
    }

    /// Converts `value` to the type of the column at `column_index`. An error names the column.
    pub fn coerce_cell(&self, column_index: usize, value: Value) -> Result<Value> {
        let column_type = self.columns[column_index].column_type;
        column_type.coerce(value).map_err(|cause| self.create_cell_error(column_index, cause))
    }

    /// Returns `cause` with the name of the column at `column_index`.
    #[cold]
    pub fn create_cell_error(&self, column_index: usize, cause: TableError) -> TableError {
        let (table, column) = (self.name.clone(), self.columns[column_index].name.clone());
        TableError::InvalidCell { table, column, cause: Box::new(cause) }
    }

    /// Checks the width of `row`, its exact types, canonical values, NOT NULL and size limits.
    pub fn validate_row(&self, row: &[impl AsValueRef]) -> Result<()> {
        if row.len() != self.columns.len() {
            let (expected, actual) = (self.columns.len(), row.len());
            let subject = format!("table {}", self.name);
            return Err(TableError::ValueCount { subject, expected, actual });
        }
        for (index, value) in row.iter().enumerate() {
            self.validate_cell(index, value.as_value_ref())?;
        }
        self.validate_row_size(row)
    }

    /// Checks one cell as [`Self::validate_row`] does.
    #[inline]
    pub fn validate_cell(&self, column_index: usize, value: ValueRef<'_>) -> Result<()> {
        let column = &self.columns[column_index];
        if value.is_null() && (!column.is_nullable || self.is_key_column(column_index)) {
            let (table, column) = (self.name.clone(), column.name.clone());
            return Err(TableError::NotNull { table, column });
        }
        let get_subject = || "the length of the value in bytes".to_owned();
        check_limit(value.get_variable_length(), MAX_VALUE_BYTES, get_subject)
            .and_then(|()| column.column_type.validate_value(value))
            .map_err(|cause| self.create_cell_error(column_index, cause))
    }

    /// Encodes only what could exceed a limit.
    /// Fails if `row`, its key or one of its index entries exceeds its size limit.
    pub fn validate_row_size(&self, row: &[impl AsValueRef]) -> Result<()> {
        let get_max_length = |columns| -> usize {
            self.select_cells(columns, row).map(get_max_key_cell_length).sum()
        };
        let max_key_length = get_max_length(&self.primary_key);
        if max_key_length > MAX_KEY_BYTES {
            check_limit(self.encode_key(row).len(), MAX_KEY_BYTES, || {
                format!("the length in bytes of a primary key of table {}", self.name)
            })?;
        }
        for index in &self.indexes {
            if get_max_length(&index.columns) + max_key_length > MAX_INDEX_ENTRY_BYTES {
                index.validate_entry(&self.encode_index_entry(
                    index,
                    row,
                    &self.encode_key(row),
                ))?;
            }
        }
        if get_max_row_length(row) > MAX_ROW_BYTES {
            check_limit(self.encode_row(row).len(), MAX_ROW_BYTES, || {
                format!("the length in bytes of a row of table {}", self.name)
            })?;
        }
        Ok(())
    }

    /// Returns `key` for a message, as in `issue_id = 'bd-1', label = 'bug'`.
    pub fn format_key(&self, key: &Key) -> String {
        let Ok(values) = self.decode_key(key) else { return key.to_string() };
        let cells = self.get_column_indexes(&self.primary_key).zip(values).map(|(index, value)| {
            let literal = value.as_value_ref().to_abbreviated_literal();
            format!("{} = {literal}", self.columns[index].name)
        });
        cells.collect::<Vec<_>>().join(", ")
    }

    /// Parses a primary key from the output spelling of each of its values.
    pub fn parse_key(&self, texts: &[impl AsRef<str>]) -> Result<Key> {
        if texts.len() != self.primary_key.len() {
            let (expected, actual) = (self.primary_key.len(), texts.len());
            let subject = format!("the primary key of table {}", self.name);
            return Err(TableError::ValueCount { subject, expected, actual });
        }
        let values = self.get_column_indexes(&self.primary_key).zip(texts).map(|(index, text)| {
            let value = self.columns[index].column_type.parse_text(text.as_ref());
            value.map_err(|cause| self.create_cell_error(index, cause))
        });
        Ok(Key::from_values(values.collect::<Result<Vec<_>>>()?))
    }
}

impl Index {
    /// Returns the primary key at the end of an entry of this index.
    pub fn get_primary_key<'a>(&self, entry: &'a [u8]) -> Result<&'a [u8]> {
        Ok(split_key_cells(entry, self.columns.len())?.1)
    }

    pub(crate) fn validate_entry(&self, entry: &[u8]) -> Result<()> {
        check_limit(entry.len(), MAX_INDEX_ENTRY_BYTES, || {
            format!("the length in bytes of an entry of index {}", self.name)
        })
    }
}

fn get_max_row_length(row: &[impl AsValueRef]) -> usize {
    row.iter().map(|value| MAX_CELL_OVERHEAD + value.as_value_ref().get_variable_length()).sum()
}
