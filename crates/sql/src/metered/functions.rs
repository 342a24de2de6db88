//! Charges the calls of functions, of which SQLite counts each as one instruction.

use std::cell::RefCell;
use std::sync::{Arc, Mutex, PoisonError};

use anabranch_frontend::{JSON_CONTAINS_FUNCTION, JSON_HAS_KEYS_FUNCTION, POSIX_MATCH_FUNCTION};
use regex::bytes::RegexBuilder;
use rusqlite::functions::{Context as Call, FunctionFlags};
use rusqlite::types::{Assign, ToSql, ValueRef as RawValue};

use super::budget::{charge_bytes, charge_work, is_metered};
use crate::SqlError;

/// SQLite's functions whose time can grow with the product of the lengths of their first two
/// arguments, each with its argument count.
const QUADRATIC_FUNCTIONS: [(&str, i32); 11] = [
    ("glob", 2),
    ("instr", 2),
    ("json_patch", 2),
    ("jsonb_patch", 2),
    ("like", 2),
    ("like", 3),
    ("ltrim", 2),
    ("replace", 3),
    ("rtrim", 2),
    ("trim", 2),
    ("unhex", 2),
];
const CALL_UNIT_COUNT: u64 = 32;
const BYTE_PAIRS_PER_UNIT: u64 = 16;
/// The subtype by which SQLite's functions tell JSON from text.
const JSON_SUBTYPE: u32 = b'J' as u32;

/// The sizes, in bytes, to which the size of a compiled regular expression is rounded up.
const REGEX_SIZES: [u64; 5] = [4 << 10, 16 << 10, 64 << 10, 256 << 10, 1 << 20];
/// Matching one byte costs one unit for each part of the compiled expression with this size.
const REGEX_BYTES_PER_UNIT: u64 = 256;

thread_local! {
    /// The last pattern that was charged, and its compiled size.
    static LAST_REGEX: RefCell<(Vec<u8>, u64)> = const { RefCell::new((Vec::new(), REGEX_SIZES[0])) };
}

fn get_bytes<'a>(call: &'a Call<'_>, index: usize) -> &'a [u8] {
    match call.get_raw(index) {
        RawValue::Text(bytes) | RawValue::Blob(bytes) => bytes,
        _ => &[],
    }
}

/// Charges a call of the function `name` that is written in Rust.
#[inline]
pub(crate) fn charge_call(name: &str, call: &Call<'_>) -> Result<(), SqlError> {
    if !is_metered() {
        return Ok(());
    }
    let byte_count = (0..call.len()).map(|index| get_bytes(call, index).len()).sum::<usize>();
    charge_work(CALL_UNIT_COUNT + byte_count as u64)?;
    if [JSON_CONTAINS_FUNCTION, JSON_HAS_KEYS_FUNCTION, "array_to_string"].contains(&name) {
        return charge_work(get_bytes(call, 0).len() as u64 * get_bytes(call, 1).len() as u64 / 2);
    }
    if !["regexp", POSIX_MATCH_FUNCTION].contains(&name) {
        return Ok(());
    }
    let size = charge_regex(get_bytes(call, 0))?;
    charge_work(get_bytes(call, 1).len() as u64 * (size / REGEX_BYTES_PER_UNIT))
}

/// Charges the compilation of `pattern`, and returns its compiled size.
fn charge_regex(pattern: &[u8]) -> Result<u64, SqlError> {
    LAST_REGEX.with_borrow_mut(|(last_pattern, last_size)| {
        if last_pattern == pattern {
            return Ok(*last_size);
        }
        let text = String::from_utf8_lossy(pattern);
        for size in REGEX_SIZES {
            // The parser builds a set of ranges for each class, whatever the limit on the size.
            charge_work(size / 2 + 500 * pattern.len() as u64)?;
            let result = RegexBuilder::new(&text).size_limit(size as usize).build();
            if !matches!(result, Err(regex::Error::CompiledTooBig(_))) {
                (*last_pattern, *last_size) = (pattern.to_vec(), size);
                return Ok(size);
            }
        }
        charge_work(u64::MAX).map(|()| 0)
    })
}

/// A value of SQLite, whose text need not be UTF-8.
enum OwnedValue {
    Text(Vec<u8>),
    Blob(Vec<u8>),
    Other(RawValue<'static>),
}

impl From<RawValue<'_>> for OwnedValue {
    fn from(value: RawValue<'_>) -> Self {
        match value {
            RawValue::Text(bytes) => Self::Text(bytes.to_vec()),
            RawValue::Blob(bytes) => Self::Blob(bytes.to_vec()),
            RawValue::Integer(integer) => Self::Other(RawValue::Integer(integer)),
            RawValue::Real(real) => Self::Other(RawValue::Real(real)),
            RawValue::Null => Self::Other(RawValue::Null),
        }
    }
}

impl ToSql for OwnedValue {
    fn to_sql(&self, target: Assign) -> rusqlite::Result<()> {
        match self {
            Self::Text(bytes) => RawValue::Text(bytes).to_sql(target),
            Self::Blob(bytes) => RawValue::Blob(bytes).to_sql(target),
            Self::Other(value) => value.to_sql(target),
        }
    }
}

/// Replaces each of [`QUADRATIC_FUNCTIONS`] by one that charges its worst case, and then calls it on a
/// connection of its own, because registering a name hides SQLite's function.
pub(crate) fn register_metered_functions(sqlite: &rusqlite::Connection) -> rusqlite::Result<()> {
    let inner = rusqlite::Connection::open_in_memory()?;
    inner.set_limit(rusqlite::limits::Limit::SQLITE_LIMIT_LENGTH, super::MAX_VALUE_BYTES as i32)?;
    let inner = Arc::new(Mutex::new(inner));
    let flags = FunctionFlags::SQLITE_UTF8
        | FunctionFlags::SQLITE_DETERMINISTIC
        | FunctionFlags::SQLITE_RESULT_SUBTYPE;
    for (name, argument_count) in QUADRATIC_FUNCTIONS {
        let inner = Arc::clone(&inner);
        let sql = format!("SELECT {name}(?{})", ", ?".repeat(argument_count as usize - 1));
        sqlite.create_scalar_function(name, argument_count, flags, move |call| {
            let [left, right] = [0, 1].map(|index| get_bytes(call, index).len());
            charge_work(CALL_UNIT_COUNT + left as u64 * right as u64 / BYTE_PAIRS_PER_UNIT)
                .and(charge_bytes(left + right))
                .map_err(|error| rusqlite::Error::UserFunctionError(error.into()))?;
            let inner = inner.lock().unwrap_or_else(PoisonError::into_inner);
            let arguments = rusqlite::params_from_iter((0..call.len()).map(|it| call.get_raw(it)));
            let read_value = |row: &rusqlite::Row<'_>| row.get_ref(0).map(OwnedValue::from);
            let value = inner.prepare_cached(&sql)?.query_row(arguments, read_value)?;
            Ok((value, (name == "json_patch").then_some(JSON_SUBTYPE)))
        })?;
    }
    Ok(())
}
