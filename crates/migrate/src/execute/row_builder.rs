//! Assembles, validates and encodes the rows of a producer.
//!
//! A row that is only copied is never allocated: its cells are borrowed from the stored bytes.

use anabranch_sql::CheckEvaluator;
use anabranch_table::{
    AsValueRef, Cells, DuplicateRule, Key, KeyDeriver, RowReader, Snapshot, TableError,
    TableSchema, Value, ValueRef,
};
use anabranch_tree::NodeStore;

use crate::Result;
use crate::step::{Cell, Origin, Producer, Validation};

/// The key and the value of a stored row.
pub(super) type Entry<'a> = (&'a [u8], &'a [u8]);

pub(super) enum BuiltRow<'a> {
    Valid(Entry<'a>),
    Omitted,
    Rejected(Rejection),
}

pub(super) struct Rejection {
    pub message: String,
    pub columns: Vec<String>,
    /// Whether NOT NULL or CHECK is violated, which `INSERT OR IGNORE` tolerates.
    is_ignorable: bool,
}

impl Rejection {
    fn new(message: String, columns: Vec<String>) -> Self {
        Self { message, columns, is_ignorable: false }
    }
}

pub(super) struct RowBuilder<'a> {
    producer: &'a Producer,
    table: &'a TableSchema,
    reader: Option<RowReader>,
    /// The derivation of the key, and the index of the key column.
    deriver: Option<(KeyDeriver, usize)>,
    checks: Option<CheckEvaluator>,
    /// For each column, the converted source cell if the source column has another type.
    conversions: Vec<Option<Value>>,
    /// Whether the non-key cells are those of the source, so that its bytes are the encoding.
    keeps_encoding: bool,
    /// Rows whose cells a strict conversion does not check again.
    pub accepted_input: Option<(&'a NodeStore, &'a Snapshot)>,
    key: Vec<u8>,
    value: Vec<u8>,
}

impl<'a> RowBuilder<'a> {
    pub fn new(
        producer: &'a Producer,
        source: Option<&TableSchema>,
        table: &'a TableSchema,
    ) -> Result<Self> {
        let create_conversion =
            |(cell, column): (&Cell, &anabranch_table::Column)| match (cell, source) {
                (Cell::Source(index), Some(source)) => (source.columns[*index].column_type
                    != column.column_type)
                    .then_some(Value::Null),
                _ => None,
            };
        let is_validated = producer.validation != Validation::Skip && !producer.cells.is_empty();
        let keeps_encoding = !is_validated
            && source
                .is_some_and(|source| list_value_columns(source).eq(list_value_columns(table)));
        let deriver = producer.content_key.as_ref().and_then(|key| {
            Some((KeyDeriver::new(table, key), table.get_column_index(key.column)?))
        });
        Ok(Self {
            producer,
            table,
            reader: source.map(RowReader::new),
            deriver,
            checks: (is_validated && !table.checks.is_empty())
                .then(|| CheckEvaluator::new(table))
                .transpose()?,
            conversions: producer.cells.iter().zip(&table.columns).map(create_conversion).collect(),
            keeps_encoding,
            accepted_input: None,
            key: Vec::new(),
            value: Vec::new(),
        })
    }

    /// Builds the row for the query result `results` and the row `source`. Without `results`, the
    /// columns that a query would compute keep their source values.
    pub fn build_row<'b>(
        &'b mut self,
        source: Option<Entry<'b>>,
        mut results: Option<&mut [Value]>,
    ) -> Result<BuiltRow<'b>> {
        let Self { producer, table, conversions, accepted_input, .. } = self;
        if let (Some((key, _)), []) = (source, &producer.cells[..]) {
            return Ok(match &producer.validation {
                Validation::RejectAll(message) => {
                    BuiltRow::Rejected(Rejection::new(message.clone(), Vec::new()))
                }
                _ => BuiltRow::Valid((key, &[])),
            });
        }
        let view = match (&mut self.reader, source) {
            (Some(reader), Some((key, value))) => Some(reader.read_row(key, value)?),
            _ => None,
        };
        let get_source_cell = |index| view.map_or(Ok(ValueRef::Null), |view| view.get_cell(index));
        for (index, (cell, conversion)) in
            producer.cells.iter().zip(conversions.iter_mut()).enumerate()
        {
            let (value, converted) = match (cell, conversion, &mut results) {
                (Cell::Source(source_index), Some(converted), _) => {
                    (get_source_cell(*source_index)?.to_value(), converted)
                }
                (Cell::Result(result_index), _, Some(results)) => {
                    (std::mem::take(&mut results[*result_index]), &mut results[*result_index])
                }
                _ => continue,
            };
            let column = &table.columns[index];
            let is_accepted = || -> Result<bool> {
                let (Some((nodes, input)), Origin::Row(id), Some((key, _)), Cell::Source(index)) =
                    (*accepted_input, producer.origin, source, cell)
                else {
                    return Ok(false);
                };
                let row = input.get_row(nodes, id, &Key::from_slice(key))?;
                Ok(row.is_some_and(|row| row[*index] == value))
            };
            if producer.validation == Validation::RejectLostDigits
                && let Value::Text(text) = &value
                && column.column_type.loses_digits(text)
                && !is_accepted()?
            {
                let message = format!(
                    "converting {} in {}.{} to {} loses a sign, a leading zero or a digit; to accept \
                     that, add USING with a CAST",
                    value.as_value_ref().to_abbreviated_literal(),
                    table.name,
                    column.name,
                    column.column_type
                );
                return Ok(reject_row(
                    producer,
                    Rejection::new(message, vec![column.name.clone()]),
                ));
            }
            match table.coerce_cell(index, value) {
                Ok(value) => *converted = value,
                Err(error) => return Ok(reject_row(producer, error.into())),
            }
        }
        let mut cells = Cells::with_capacity(producer.cells.len());
        for (index, (cell, conversion)) in producer.cells.iter().zip(conversions.iter()).enumerate()
        {
            cells.push(match (cell, conversion, &results) {
                (_, Some(value), _) | (Cell::Constant(value), ..) => value.as_value_ref(),
                (Cell::Source(source_index), ..) => get_source_cell(*source_index)?,
                (Cell::Result(result_index), _, Some(results)) => {
                    results[*result_index].as_value_ref()
                }
                (Cell::Result(_), _, None) => get_source_cell(index)?,
            });
        }

        if let Some((deriver, key_index)) = &mut self.deriver {
            let derived = ValueRef::Uuid(deriver.derive_uuid(&cells, 0));
            let supplied = std::mem::replace(&mut cells[*key_index], derived);
            if !supplied.is_null() && !is_derived_key(producer, supplied, derived) {
                let name = &table.columns[*key_index].name;
                let message = format!(
                    "content key {}.{name} must be {derived}, but the statement gives it {supplied}",
                    table.name
                );
                return Ok(reject_row(producer, Rejection::new(message, vec![name.clone()])));
            }
        }
        self.key.clear();
        table.append_key(&cells, &mut self.key);
        let rejection = match producer.validation {
            // Each index entry ends with the key, which may have become longer.
            Validation::Skip => table.validate_row_size(&cells).err().map(Rejection::from),
            _ => validate_row(table, self.checks.as_ref(), &self.key, &cells)?,
        };
        if let Some(rejection) = rejection {
            return Ok(reject_row(producer, rejection));
        }
        if let Some((_, value)) = source.filter(|_| self.keeps_encoding) {
            return Ok(BuiltRow::Valid((&self.key, value)));
        }
        self.value.clear();
        table.append_row(&cells, &mut self.value);
        Ok(BuiltRow::Valid((&self.key, &self.value)))
    }
}

fn list_value_columns(table: &TableSchema) -> impl Iterator<Item = anabranch_table::ColumnId> {
    table.columns.iter().map(|column| column.id).filter(|id| !table.primary_key.contains(id))
}

/// Under KEEP a supplied key may carry an ordinal. The row takes the smallest free one regardless.
fn is_derived_key(producer: &Producer, supplied: ValueRef<'_>, derived: ValueRef<'_>) -> bool {
    let (ValueRef::Uuid(supplied), ValueRef::Uuid(derived)) = (supplied, derived) else {
        return false;
    };
    let has_ordinals =
        producer.content_key.as_ref().is_some_and(|key| key.on_duplicate == DuplicateRule::Keep);
    let ordinal = u128::from_be_bytes(supplied).wrapping_sub(u128::from_be_bytes(derived));
    ordinal == 0 || has_ordinals && ordinal <= u32::MAX.into()
}

fn validate_row(
    table: &TableSchema,
    checks: Option<&CheckEvaluator>,
    key: &[u8],
    cells: &[ValueRef<'_>],
) -> Result<Option<Rejection>> {
    if let Err(error) = table.validate_row(cells) {
        return Ok(Some(error.into()));
    }
    let Some(checks) = checks else { return Ok(None) };
    let row: Vec<Value> = cells.iter().map(|cell| cell.to_value()).collect();
    let violation = checks.find_violations(&Key::from_slice(key), &row)?.into_iter().next();
    Ok(violation.map(|violation| Rejection {
        message: violation.message,
        columns: violation.columns,
        is_ignorable: true,
    }))
}

fn reject_row(producer: &Producer, rejection: Rejection) -> BuiltRow<'static> {
    match producer.validation {
        Validation::IgnoreAll => BuiltRow::Omitted,
        Validation::IgnoreConstraints if rejection.is_ignorable => BuiltRow::Omitted,
        _ => BuiltRow::Rejected(rejection),
    }
}

impl From<TableError> for Rejection {
    fn from(error: TableError) -> Self {
        let columns = match &error {
            TableError::InvalidCell { column, .. } | TableError::NotNull { column, .. } => {
                vec![column.clone()]
            }
            _ => Vec::new(),
        };
        Self {
            message: error.to_string(),
            columns,
            is_ignorable: matches!(error, TableError::NotNull { .. }),
        }
    }
}
