//! Errors and warnings as Python's.

use anabranch_base::decode;
use anabranch_client::{Error, ErrorCode, Warning};
use parking_lot::Mutex;
use pyo3::prelude::*;

const MODULE_NAME: &str = "anabranch._errors";

/// A warning can arise on any thread, so the next call that returns reports it.
static PENDING_WARNINGS: Mutex<Vec<String>> = Mutex::new(Vec::new());

/// Returns the name of each error code. Their encodings are consecutive numbers.
pub fn list_error_codes() -> Vec<&'static str> {
    let codes = (0..=u8::MAX).map_while(|number| decode::<ErrorCode>("error code", &[number]).ok());
    codes.map(ErrorCode::as_str).collect()
}

pub fn convert_error(python: Python, error: &Error) -> PyErr {
    let code = error.get_code();
    let is_in_doubt = code == ErrorCode::InDoubt || matches!(error, Error::InDoubt(_));
    let arguments = (code.as_str(), error.to_string(), error.get_hint(), is_in_doubt);
    let exception =
        python.import(MODULE_NAME).and_then(|it| it.call_method1("create_error", arguments));
    exception.map_or_else(|failure| failure, PyErr::from_value)
}

pub fn record_warning(warning: &Warning) {
    PENDING_WARNINGS.lock().push(warning.to_string());
}

pub fn report_warnings(python: Python) -> PyResult<()> {
    let messages = std::mem::take(&mut *PENDING_WARNINGS.lock());
    for message in messages {
        python.import(MODULE_NAME)?.call_method1("report_warning", (message,))?;
    }
    Ok(())
}
