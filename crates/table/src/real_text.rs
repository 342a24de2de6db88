//! The text that a REAL becomes in a TEXT column.

use std::ffi::{CStr, c_int};

/// Returns `real` as SQLite spells it, so that the stored text equals `CAST(real AS TEXT)`.
///
/// SQLite's seventeenth digit is not always the correctly rounded one, so only its own formatter
/// gives the same text for every value.
pub(crate) fn format_real_as_text(real: f64) -> String {
    let mut buffer = [0_u8; 32];
    let (capacity, output) = (buffer.len() as c_int, buffer.as_mut_ptr().cast());
    // SAFETY: The format takes one `double`, and the function writes at most `capacity` bytes. At
    // this precision it allocates nothing, so SQLite need not be initialized.
    unsafe { rusqlite::ffi::sqlite3_snprintf(capacity, output, c"%!.17g".as_ptr(), real) };
    CStr::from_bytes_until_nul(&buffer).unwrap_or_default().to_string_lossy().into_owned()
}
