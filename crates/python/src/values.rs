//! SQL values as Python's.

use anabranch_client::{Error, ErrorCode, Value};
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBool, PyBytes, PyDelta, PyFloat, PyInt, PyString, PyTuple};

use crate::errors::convert_error;

const MODULE_NAME: &str = "anabranch._values";
const MICROSECONDS_PER_SECOND: i64 = 1_000_000;
const SECONDS_PER_DAY: i64 = 86_400;
/// The start of the year 1, which is the earliest `datetime`.
const MIN_MICROSECONDS: i64 = -62_135_596_800 * MICROSECONDS_PER_SECOND;

/// The parameters of one run of a statement.
#[derive(Default)]
pub struct Parameters {
    pub values: Vec<Value>,
    /// The indexes of the timestamps that stand for dates.
    pub date_indexes: Vec<usize>,
}

pub fn convert_parameters(objects: &[Bound<PyAny>]) -> PyResult<Parameters> {
    let mut parameters = Parameters::default();
    for (index, object) in objects.iter().enumerate() {
        let mut is_date = false;
        parameters.values.push(convert_parameter(object, &mut is_date)?);
        parameters.date_indexes.extend(is_date.then_some(index));
    }
    Ok(parameters)
}

fn convert_parameter(object: &Bound<PyAny>, is_date: &mut bool) -> PyResult<Value> {
    static ADAPT: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let python = object.py();
    let create_error = |code, message: String| convert_error(python, &Error::refuse(code, message));
    if object.is_none() {
        Ok(Value::Null)
    } else if let Ok(text) = object.cast::<PyString>() {
        let create_error = |error| {
            create_error(ErrorCode::InvalidInput, format!("a parameter is not text: {error}"))
        };
        text.extract().map(Value::Text).map_err(create_error)
    } else if let Ok(boolean) = object.cast::<PyBool>() {
        Ok(Value::Boolean(boolean.is_true()))
    } else if let Ok(integer) = object.cast::<PyInt>() {
        let create_error = |_| {
            create_error(ErrorCode::InvalidInput, "an integer parameter exceeds 64 bits".into())
        };
        integer.extract().map(Value::Integer).map_err(create_error)
    } else if let Ok(real) = object.cast::<PyFloat>() {
        Ok(Value::Real(real.value()))
    } else if let Ok(bytes) = object.cast::<PyBytes>() {
        Ok(Value::Blob(bytes.as_bytes().to_vec()))
    } else {
        let adapted = ADAPT.import(python, MODULE_NAME, "adapt_parameter")?.call1((object,))?;
        let (type_name, value): (String, Bound<PyAny>) = adapted.extract()?;
        *is_date = type_name == "date";
        match &*type_name {
            "date" | "timestamp" => value.extract().map(Value::Timestamp),
            "uuid" => Ok(Value::Uuid(value.extract()?)),
            "json" => value.extract().map(Value::Json),
            _ => convert_parameter(&value, is_date),
        }
    }
}

pub fn convert_value<'py>(python: Python<'py>, value: &Value) -> PyResult<Bound<'py, PyAny>> {
    static EPOCH: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    static UUID: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    match value {
        Value::Null => Ok(python.None().into_bound(python)),
        Value::Integer(integer) => integer.into_bound_py_any(python),
        Value::Real(real) => real.into_bound_py_any(python),
        Value::Text(text) | Value::Json(text) => text.into_bound_py_any(python),
        Value::Blob(bytes) => Ok(PyBytes::new(python, bytes).into_any()),
        Value::Boolean(boolean) => boolean.into_bound_py_any(python),
        Value::Timestamp(..MIN_MICROSECONDS) => value.to_string().into_bound_py_any(python),
        Value::Timestamp(time) => {
            let seconds = time.div_euclid(MICROSECONDS_PER_SECOND);
            let [days, seconds, microseconds] = [
                seconds.div_euclid(SECONDS_PER_DAY),
                seconds.rem_euclid(SECONDS_PER_DAY),
                time.rem_euclid(MICROSECONDS_PER_SECOND),
            ]
            .map(|number| number as i32);
            let offset = PyDelta::new(python, days, seconds, microseconds, false)?;
            EPOCH.import(python, MODULE_NAME, "EPOCH")?.add(offset)
        }
        Value::Uuid(bytes) => {
            UUID.import(python, "uuid", "UUID")?.call1((python.None(), PyBytes::new(python, bytes)))
        }
    }
}

pub fn convert_row<'py>(python: Python<'py>, row: &[Value]) -> PyResult<Bound<'py, PyTuple>> {
    let cells = row.iter().map(|value| convert_value(python, value));
    PyTuple::new(python, cells.collect::<PyResult<Vec<_>>>()?)
}
