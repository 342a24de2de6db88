//! The functions of arrays, and the tables whose rows are computed from their argument.

use std::sync::{Arc, LazyLock};

use anabranch_frontend::{
    ARRAY_ELEMENT_FUNCTION, ARRAY_SUBSCRIPTS_FUNCTION, ARRAY_SUFFIX, ARRAYS_TABLE,
    CONVERT_FUNCTION, MAX_COMPUTED_COLUMN_COUNT, ORDINALITY_COLUMN, PACKED_ROWS_TABLE,
    format_computed_column,
};
use anabranch_table::{ColumnType, Row, Value};
use itertools::Itertools;
use rusqlite::functions::Context as Call;
use rusqlite::types::ValueRef as RawValue;

use super::{Body, get_argument};
use crate::extended::{format_element, parse_element};
use crate::limits::MAX_COMPUTED_VALUE_BYTES;
use crate::metered::charge_read_row;
use crate::sqlite::conversions::unpack_row;
use crate::{Array, ExternalRows, ExternalTable, Interval, SqlError};

pub(super) const FUNCTIONS: [(&str, i32, Body); 6] = [
    (CONVERT_FUNCTION, 2, convert_text),
    (ARRAY_ELEMENT_FUNCTION, 3, get_element),
    (ARRAY_SUBSCRIPTS_FUNCTION, 2, |call, array| {
        let Array { elements, first_subscript } = parse_dimension(call, &array)?;
        Ok(Array::from_values((first_subscript..).take(elements.len()).map(Value::Integer))
            .to_string()
            .into())
    }),
    ("array_length", 2, |call, array| {
        Ok(Some(parse_dimension(call, &array)?.elements.len() as i64).filter(|it| *it > 0).into())
    }),
    ("array_to_string", 2, |call, array| {
        let (array, separator) = (parse_array(&array)?, get_argument(call, 1)?);
        if array.elements.len().saturating_mul(separator.estimate_size()) > MAX_COMPUTED_VALUE_BYTES
        {
            return Err(SqlError::Limit(format!(
                "array_to_string() would exceed {MAX_COMPUTED_VALUE_BYTES} bytes"
            )));
        }
        Ok((!separator.is_null())
            .then(|| array.elements.iter().flatten().join(&separator.to_string()))
            .into())
    }),
    ("cardinality", 1, |_, array| Ok(Value::Integer(parse_array(&array)?.elements.len() as i64))),
];

/// [`ARRAYS_TABLE`] and [`PACKED_ROWS_TABLE`].
pub(in crate::sqlite) static COMPUTED_TABLES: LazyLock<[Arc<ExternalTable>; 2]> =
    LazyLock::new(|| {
        [define_table(ARRAYS_TABLE, zip_arrays), define_table(PACKED_ROWS_TABLE, unpack_rows)]
    });

pub(super) fn parse_array(value: &Value) -> Result<Array, SqlError> {
    match value {
        Value::Null => Ok(Array::from_values([])),
        _ => Array::parse_typed(&value.to_string()),
    }
}

/// Returns `array`, or no elements unless the second argument names its one dimension.
fn parse_dimension(call: &Call<'_>, array: &Value) -> Result<Array, SqlError> {
    parse_array(if call.get_raw(1) == RawValue::Integer(1) { array } else { &Value::Null })
}

fn convert_text(call: &Call<'_>, value: Value) -> Result<Value, SqlError> {
    let text = value.to_string();
    let Some(type_name) = call.get_raw(1).as_str().unwrap_or_default().strip_suffix(ARRAY_SUFFIX)
    else {
        return Ok(Interval::parse(&text)?.to_string().into());
    };
    let array = Array::parse(&text)?;
    Ok(Array {
        first_subscript: array.first_subscript,
        ..Array::from_values(array.parse_values(type_name)?)
    }
    .to_string()
    .into())
}

/// Implements [`anabranch_frontend::FORMAT_ELEMENT_FUNCTION`].
pub(super) fn format_typed_element(call: &Call<'_>) -> Result<Value, SqlError> {
    let column_type = ColumnType::from_sql_name(call.get_raw(1).as_str().unwrap_or_default());
    Ok(format_element(&column_type.unwrap_or(ColumnType::Text).coerce(get_argument(call, 0)?)?)
        .into())
}

fn get_element(call: &Call<'_>, array: Value) -> Result<Value, SqlError> {
    let Value::Integer(subscript) = ColumnType::Integer.coerce(get_argument(call, 1)?)? else {
        return Ok(Value::Null);
    };
    let Array { elements, first_subscript } = parse_array(&array)?;
    let index = usize::try_from(subscript.saturating_sub(first_subscript)).ok();
    let element = index.and_then(|index| elements.get(index)?.as_deref());
    parse_element(element, call.get_raw(2).as_str().unwrap_or_default())
}

/// Returns the table whose first columns have the rows that `list_rows` computes from its argument.
fn define_table(
    name: &str,
    list_rows: fn(&Value) -> Result<Vec<Row>, SqlError>,
) -> Arc<ExternalTable> {
    // A BLOB column has no affinity.
    let values = (0..MAX_COMPUTED_COLUMN_COUNT)
        .map(|index| (format_computed_column(index), ColumnType::Blob));
    let read = Arc::new(move |_: &_, arguments: &[Value], _| {
        charge_read_row(arguments[0].estimate_size())?;
        let rows = list_rows(&arguments[0])?.into_iter().zip(1..).map(|(mut row, number)| {
            charge_read_row(0)?;
            row.resize(MAX_COMPUTED_COLUMN_COUNT, Value::Null);
            row.push(Value::Integer(number));
            Ok(row)
        });
        Ok(Box::new(rows) as ExternalRows)
    });
    Arc::new(ExternalTable {
        name: name.into(),
        columns: values.chain([(ORDINALITY_COLUMN.into(), ColumnType::Integer)]).collect(),
        extended_columns: Vec::new(),
        parameters: vec!["argument".into()],
        read,
        list_reads: None,
    })
}

/// A shorter array continues with NULL.
fn zip_arrays(argument: &Value) -> Result<Vec<Row>, SqlError> {
    let Value::Blob(packed) = argument else { return Ok(Vec::new()) };
    let mut rows: Vec<Row> = Vec::new();
    for (index, (array, type_name)) in
        unpack_row(RawValue::Blob(packed), 0)?.iter().tuples().enumerate()
    {
        let values = parse_array(array)?.parse_values(&type_name.to_string())?;
        rows.resize(rows.len().max(values.len()), Row::new());
        for (row, value) in rows.iter_mut().zip(values) {
            row.resize(index, Value::Null);
            row.push(value);
        }
    }
    Ok(rows)
}

fn unpack_rows(argument: &Value) -> Result<Vec<Row>, SqlError> {
    let Value::Text(list) = argument else { return Ok(Vec::new()) };
    let unpack = |digits| unpack_row(RawValue::Blob(&hex::decode(digits).unwrap_or_default()), 0);
    list.split(',').map(unpack).collect()
}
