//! What printed SQL requires of the SQLite connection that runs it.

use anabranch_table::{ColumnType, TableSchema, Value, format_timestamp, parse_timestamp};

use crate::TableRows;

/// The hidden BLOB column of every table that holds the encoded primary key.
pub const KEY_COLUMN: &str = "anabranch_key";
/// The table of the [`TableRows::Source`] rows.
pub const SOURCE_TABLE: &str = "anabranch_source";

/// The function `(value, target type[, type of the value])` that converts a value or fails. Stored
/// views and constraints may call it by this name.
pub const CAST_FUNCTION: &str = "anabranch_cast";
/// The target of a cast that yields the TIMESTAMP at the start of the day.
pub const DATE_CAST: &str = "DATE";
/// The target of a cast that yields a REAL, and fails if that would round an integer.
pub const NUMERIC_CAST: &str = "NUMERIC";
/// The target of a cast that yields a TIMESTAMP, or unchanged text for which [`is_time_bound`] holds.
pub const TIME_BOUND_CAST: &str = "TIME BOUND";
/// The target of a cast that respells a time whose offset has no minutes, which SQLite's date functions
/// cannot read. It leaves any other value as it is.
pub const TIME_ARGUMENT_CAST: &str = "TIME ARGUMENT";
/// The target of a cast that replaces the space after the date by the `T` of the canonical spelling, in
/// text for which [`is_invalid_time`] holds. It leaves any other value as it is.
pub const TIME_SEPARATOR_CAST: &str = "TIME SEPARATOR";
/// The function `()` that returns the time at which the statement first called it, as text.
pub const CLOCK_FUNCTION: &str = "anabranch_clock";
/// The function `(value, type)` that implements [`Operator::Normalize`](crate::Operator::Normalize).
pub const NORMALIZE_FUNCTION: &str = "anabranch_normalize";
/// The function of `text_column MATCH value`, which is always true. The table of `text_column` may
/// omit the rows in which it is no spelling of `value`, a TIMESTAMP or a UUID.
pub const SPELLING_FUNCTION: &str = "match";
/// The function that encodes its arguments as one blob, because a subquery yields only one value.
pub const PACK_FUNCTION: &str = "anabranch_pack";
/// The function of the values of a row with which a recursion starts. It returns 0, and exempts rows of
/// their length from [`CHARGE_FUNCTION`].
pub const EXEMPT_FUNCTION: &str = "anabranch_exempt";
/// The function of any values that returns 0, and charges their length to the running query.
pub const CHARGE_FUNCTION: &str = "anabranch_charge";

/// Returns the name under which printed SQL reads `rows` of `table`.
pub fn get_table_name(table: &TableSchema, rows: TableRows) -> String {
    match rows {
        TableRows::All => table.name.clone(),
        TableRows::Source => SOURCE_TABLE.into(),
        TableRows::Bound => format!("anabranch_row_{}", table.id),
        TableRows::Excluded => format!("anabranch_excluded_{}", table.id),
    }
}

/// Returns the value of `column_type` that `text` spells, or else `text`. Comparing a function of
/// each operand is transitive, and lets a prefix such as `'2026-03'` bound a range of timestamps.
pub fn normalize_text(text: &str, column_type: ColumnType) -> Value {
    column_type.parse_text(text).unwrap_or_else(|_| Value::Text(text.to_owned()))
}

/// Returns whether `text` is a time, or a prefix of a canonical spelling such as `2026-03`.
pub fn is_time_bound(text: &str) -> bool {
    let canonical = format_timestamp(0);
    let has_shape = |(byte, expected): (u8, u8)| {
        byte == expected || byte.is_ascii_digit() && expected.is_ascii_digit()
    };
    text.len() <= canonical.len() && text.bytes().zip(canonical).all(has_shape)
        || parse_timestamp(text, None).is_ok()
}

/// Returns whether `text` is a date, a space and no valid time of day, such as `2026-03-01 24:00:00`.
pub fn is_invalid_time(text: &str) -> bool {
    let has_time_shape = |time: &str| {
        let time = time.trim_end_matches(" UTC").trim_end_matches(" GMT");
        time.contains(':') && time.chars().all(|it| it.is_ascii_digit() || ":.+-Z".contains(it))
    };
    text.split_once(' ')
        .is_some_and(|(date, time)| date.len() == 10 && is_time_bound(date) && has_time_shape(time))
        && !is_time_bound(text)
}
