//! What printed SQL requires of the SQLite connection that runs it.

use anabranch_table::{
    ColumnType, TableSchema, Value, format_timestamp, parse_local_timestamp, parse_timestamp,
};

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
/// The names of the types that only a translated text tells from REAL, TEXT, JSON and TIMESTAMP.
pub const FLOAT4_CAST: &str = "FLOAT4";
/// See [`FLOAT4_CAST`].
pub const CHARACTER_CAST: &str = "CHARACTER";
/// See [`FLOAT4_CAST`].
pub const JSONB_CAST: &str = "JSONB";
/// See [`FLOAT4_CAST`].
pub const LOCAL_TIME_CAST: &str = "TIMESTAMP WITHOUT TIME ZONE";
/// The target of a cast that yields a TIMESTAMP, or unchanged text for which [`is_time_bound`] holds.
pub const TIME_BOUND_CAST: &str = "TIME BOUND";
/// The target of a cast that respells a time whose offset has no minutes, which SQLite's date functions
/// cannot read. It leaves any other value as it is.
pub const TIME_ARGUMENT_CAST: &str = "TIME ARGUMENT";
/// The target of a cast that respells text for which [`is_invalid_time`] holds, so that it sorts among
/// the times of its day. It leaves any other value as it is.
pub const TIME_SEPARATOR_CAST: &str = "TIME SEPARATOR";
/// The target for which [`CHECK_CAST_FUNCTION`] fails if SQLite's value of `->>` does not determine its text.
pub(crate) const EXTRACTED_TEXT_CAST: &str = "EXTRACTED TEXT";
/// The function `(value)` that replaces `'now'` by the time at which the statement first did so.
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

/// The function `(value, target type)` that returns the value, or fails with [`find_cast_difference`].
pub const CHECK_CAST_FUNCTION: &str = "anabranch_check_cast";
/// The function `(value, type of the value)` that returns PostgreSQL's text of the value.
pub const FORMAT_FUNCTION: &str = "anabranch_format";
/// The function `(text)` that converts all letters to lower case.
pub const FOLD_CASE_FUNCTION: &str = "anabranch_fold_case";
/// As `regexp`, but it fails if the result depends on whether `.` matches a line break.
pub const POSIX_MATCH_FUNCTION: &str = "anabranch_posix_match";
/// The function `(value)` that returns a blob which compares as the value does as `jsonb`.
pub const JSON_KEY_FUNCTION: &str = "anabranch_json_key";
/// The collation that compares as [`JSON_KEY_FUNCTION`] does.
pub const JSON_COLLATION: &str = "anabranch_json";
/// As `nullif`, with the comparison of [`JSON_KEY_FUNCTION`].
pub const JSON_NULLIF_FUNCTION: &str = "anabranch_json_nullif";
/// The function `(document)` that unquotes a JSON string, and returns NULL for `null`.
pub const JSON_TEXT_FUNCTION: &str = "anabranch_json_text";
/// The function `(document, key or index)` that implements PostgreSQL's `->`, where a key is never a path.
pub const JSON_FIELD_FUNCTION: &str = "anabranch_json_field";
/// The function `(document, document)` that implements `||` of `jsonb`.
pub const JSON_MERGE_FUNCTION: &str = "anabranch_json_merge";

/// The call that a PostgreSQL client's `ARRAY[...]` is respelled as.
pub const ARRAY_CONSTRUCTOR: &str = "anabranch_array";
/// The name in `value::NAME(subscript)`, which a PostgreSQL client's `value[subscript]` is respelled as.
pub const SUBSCRIPT_FUNCTION: &str = "anabranch_subscript";
/// What follows the name of the element type in that of an array type.
pub const ARRAY_SUFFIX: &str = "[]";
/// The function `(text, type)` that returns the canonical text of an interval or an array.
pub const CONVERT_FUNCTION: &str = "anabranch_convert";
/// The function `(value, type)` that returns the text of the value inside an array, also for NULL.
pub const FORMAT_ELEMENT_FUNCTION: &str = "anabranch_format_element";
/// The function `(array, subscript, element type)`.
pub const ARRAY_ELEMENT_FUNCTION: &str = "anabranch_array_element";
/// The function `(array, dimension)` that returns the array of the subscripts.
pub const ARRAY_SUBSCRIPTS_FUNCTION: &str = "anabranch_array_subscripts";
/// The table of the elements of some arrays. Its argument [packs](PACK_FUNCTION) each with its element type.
pub const ARRAYS_TABLE: &str = "anabranch_arrays";
/// The table whose argument lists [packed](PACK_FUNCTION) rows in hexadecimal, with commas between them.
pub const PACKED_ROWS_TABLE: &str = "anabranch_packed_rows";
/// The number of the [value columns](format_computed_column) of those two tables.
pub const MAX_COMPUTED_COLUMN_COUNT: usize = 100;
/// Their last column, which numbers the rows from 1.
pub const ORDINALITY_COLUMN: &str = "ordinality";
/// The function `(left, right, operation)`, where the operation is a text such as `time + interval`.
pub const TIME_ARITHMETIC_FUNCTION: &str = "anabranch_time_arithmetic";
/// The function `(interval)` that returns a blob which compares as the interval does.
pub const INTERVAL_KEY_FUNCTION: &str = "anabranch_interval_key";
/// As `date_part`, for an interval.
pub const INTERVAL_PART_FUNCTION: &str = "anabranch_interval_part";
/// The function `(intervals with commas between them, name of an aggregate)`.
pub const INTERVAL_AGGREGATE_FUNCTION: &str = "anabranch_interval_aggregate";
/// The function `(value, type)` that returns the value as JSON. NULL is `null` unless there is a third argument.
pub const TO_JSON_FUNCTION: &str = "anabranch_to_json";
/// The type for which [`TO_JSON_FUNCTION`] returns the key of a member, with its colon.
pub const JSON_KEY_TYPE: &str = "KEY";
/// The function `(document)` that implements `jsonb_typeof`.
pub const JSON_TYPE_FUNCTION: &str = "anabranch_json_type";
/// The function `(document, array of keys)` that implements `#>`.
pub const JSON_PATH_FUNCTION: &str = "anabranch_json_path";
/// The function `(document, key)`, which is [`JSON_PATH_FUNCTION`] for one key.
pub const JSON_SUBSCRIPT_FUNCTION: &str = "anabranch_json_subscript";
/// The function `(document, document)` that implements `@>`.
pub const JSON_CONTAINS_FUNCTION: &str = "anabranch_json_contains";
/// The function `(document, key or keys, operator)` that implements `?`, `? |` and `? &`.
pub const JSON_HAS_KEYS_FUNCTION: &str = "anabranch_json_has_keys";

/// Returns the name of the value column `index` of [`ARRAYS_TABLE`] and [`PACKED_ROWS_TABLE`].
pub fn format_computed_column(index: usize) -> String {
    format!("value{index}")
}

/// Returns an error message if PostgreSQL's cast of `value` to the type `target` has another result.
pub fn find_cast_difference(value: &Value, target: &str) -> Option<String> {
    let problem = match (value, target) {
        (Value::Integer(0 | 1) | Value::Real(_), EXTRACTED_TEXT_CAST) => {
            return Some(format!(
                "the result {value} of ->> has lost its spelling in the document; cast it where it is extracted, as in (x ->> 'key')::text"
            ));
        }
        (Value::Text(text), "BLOB") if text.contains('\\') && !text.starts_with("\\x") => {
            "the escape format of bytea is not supported; write X'...' or CAST(x AS BLOB)"
        }
        (Value::Text(text), LOCAL_TIME_CAST | DATE_CAST)
            if parse_local_timestamp(text).ok() != parse_timestamp(text, None).ok() =>
        {
            "that type has no time zone; remove the offset, or cast it with ::timestamptz first"
        }
        (_, CHARACTER_CAST) if value.to_string().chars().count() > 1 => {
            "that type holds one character; write ::text"
        }
        (_, FLOAT4_CAST)
            if let Ok(Value::Real(real)) = ColumnType::Real.coerce(value.clone())
                && f64::from(real as f32) != real =>
        {
            "32-bit floats are not supported; write ::float8"
        }
        _ => return None,
    };
    Some(format!("cannot cast {:.60} to {target}: {problem}", value.to_sql_literal()))
}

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
