//! The SQL functions that are added to or withheld from SQLite's.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anabranch_frontend::{
    CAST_FUNCTION, CHARGE_FUNCTION, CLOCK_FUNCTION, EXEMPT_FUNCTION, NORMALIZE_FUNCTION,
    PACK_FUNCTION, SPELLING_FUNCTION,
};
use anabranch_table::{TableId, Value};
use regex::bytes::Regex;
use rusqlite::functions::{Context as Call, FunctionFlags};
use rusqlite::types::ValueRef as RawValue;

use super::conversions::{cast_value, normalize_value, pack_row};
use super::date_functions::{DATE_FUNCTIONS, DateEvaluator, get_text};
use super::exact_sum::register_exact_sum;
use super::types::{FunctionResult, convert_value};
use super::{Context, Mode, Scope};
use crate::metered::charge_call;
use crate::{ExternalFunction, SqlError};

/// The function `(table ID)` that returns the number of rows in constant time.
pub(crate) const ROW_COUNT_FUNCTION: &str = "anabranch_row_count";

/// The functions whose result depends only on their arguments, in lower case and sorted.
///
/// The date functions fail at run time if an argument refers to the clock or the time zone. Aggregate
/// and window functions are listed even if they depend on the order of their input.
#[rustfmt::skip]
pub const DETERMINISTIC_FUNCTIONS: &[&str] = &[
    "->", "->>", "abs", "anabranch_cast", "anabranch_check_cast", "anabranch_convert", "anabranch_fold_case",
    "anabranch_format", "anabranch_interval_key", "anabranch_interval_part", "anabranch_json_contains",
    "anabranch_json_field", "anabranch_json_has_keys", "anabranch_json_key", "anabranch_json_merge",
    "anabranch_json_nullif", "anabranch_json_path", "anabranch_json_text", "anabranch_json_type",
    "anabranch_posix_match", "anabranch_time_arithmetic", "anabranch_to_json",
    "avg", "char", "coalesce", "concat", "concat_ws", "count",
    "cume_dist", "date", "date_part", "date_trunc",
    "datetime", "dense_rank", "first_value", "format", "glob", "greatest", "group_concat",
    "hex", "if", "ifnull", "iif", "instr", "json", "json_array", "json_array_length", "json_extract",
    "json_group_array", "json_group_object", "json_insert", "json_object", "json_patch", "json_quote",
    "json_remove", "json_replace", "json_set", "json_type", "json_valid", "julianday", "lag",
    "last_value", "lead", "least", "length", "like", "lower", "ltrim", "max", "min", "nth_value", "ntile",
    "nullif", "octet_length", "percent_rank", "printf", "quote", "rank", "regexp", "replace", "round",
    "row_number", "rtrim", "sign", "strftime", "string_agg", "substr", "substring", "sum", "time",
    "timediff", "total", "trim", "typeof", "unhex", "unicode", "unixepoch", "upper", "zeroblob",
];

/// SQLite functions that reach outside the database, or report on writes that SQLite never makes.
const WITHHELD_FUNCTIONS: [&str; 6] = [
    "changes",
    "fts3_tokenizer",
    "last_insert_rowid",
    "load_extension",
    "sqlite_log",
    "total_changes",
];

/// Returns an error unless a statement in `mode` may call the function `name`.
pub(super) fn check_function(name: &str, mode: Mode) -> Result<(), SqlError> {
    if WITHHELD_FUNCTIONS.contains(&name) || name == SPELLING_FUNCTION {
        Err(SqlError::Unsupported(format!("the function {name}")))
    } else if mode == Mode::Deterministic && DETERMINISTIC_FUNCTIONS.binary_search(&name).is_err() {
        Err(SqlError::Nondeterministic(format!("the function {name}")))
    } else {
        Ok(())
    }
}

/// Registers functions on one connection, keeping the type of their errors.
pub(super) struct FunctionRegistry<'a> {
    pub(super) connection: &'a rusqlite::Connection,
    pub(super) context: &'a Context,
}

impl FunctionRegistry<'_> {
    /// Registers `body`. If `is_constant`, SQLite evaluates it once for constant arguments.
    pub(super) fn register(
        &self,
        name: &str,
        argument_count: i32,
        is_constant: bool,
        body: impl Fn(&Call<'_>, &Context) -> Result<Value, SqlError> + Send + 'static,
    ) -> rusqlite::Result<()> {
        let mut flags = FunctionFlags::SQLITE_UTF8;
        flags.set(FunctionFlags::SQLITE_DETERMINISTIC, is_constant);
        let (context, owned_name) = (self.context.clone(), name.to_owned());
        self.connection.create_scalar_function(name, argument_count, flags, move |call| {
            let result = charge_call(&owned_name, call).and_then(|()| body(call, &context));
            result.map(FunctionResult).map_err(|error| context.store_error(error))
        })
    }

    pub(super) fn register_builtin_functions(&self, mode: Mode) -> rusqlite::Result<()> {
        self.register("regexp", 2, true, |call, _| match_regexp(call))?;
        for argument_count in [2, 3] {
            self.register(CAST_FUNCTION, argument_count, true, |call, _| cast_value(call))?;
        }
        self.register(NORMALIZE_FUNCTION, 2, true, |call, _| normalize_value(call))?;
        self.register(PACK_FUNCTION, -1, true, |call, _| pack_row(call))?;
        self.register(SPELLING_FUNCTION, 2, true, |_, _| Ok(Value::Boolean(true)))?;
        for name in ["now", "current_timestamp"] {
            self.register(name, 0, true, |_, context| {
                Ok(Value::Timestamp(context.lock().scope.start_time))
            })?;
        }
        self.register(CLOCK_FUNCTION, 1, true, |call, context| {
            if !get_text(call.get_raw(0)).eq_ignore_ascii_case("now") {
                return convert_value(call.get_raw(0), None);
            }
            // SQLite's clock also has whole milliseconds.
            let read_clock = || UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64 * 1000;
            Ok(Value::Timestamp(*context.lock().scope.clock_time.get_or_insert_with(read_clock)))
        })?;
        self.register(ROW_COUNT_FUNCTION, 1, true, |call, context| {
            let table =
                TableId(call.get(0).map_err(|error| SqlError::Evaluation(error.to_string()))?);
            context.record_reads(table, |reads| reads.record_lookup(&[], &[]));
            let row_count = context.lock().scope.get_data()?.1.get_rows_tree(table).len();
            Ok(Value::Integer(row_count as i64))
        })?;
        self.register_postgresql_functions()?;
        if mode == Mode::Deterministic {
            register_exact_sum(self.connection)?;
            for (name, is_first_row) in [(EXEMPT_FUNCTION, true), (CHARGE_FUNCTION, false)] {
                self.register(name, -1, false, move |call, context| {
                    meter_row(call, context, is_first_row)
                })?;
            }
            let evaluator = Arc::new(DateEvaluator::default());
            for (name, last_time_index) in DATE_FUNCTIONS {
                let evaluator = evaluator.clone();
                self.register(name, -1, true, move |call, _| {
                    evaluator.evaluate_call(name, last_time_index, call)
                })?;
            }
        }
        Ok(())
    }

    pub(super) fn register_external_function(
        &self,
        function: &ExternalFunction,
    ) -> rusqlite::Result<()> {
        let body = function.body.clone();
        let argument_count = function.argument_count.map_or(-1, i32::from);
        self.register(&function.name, argument_count, false, move |call, context| {
            let arguments = (0..call.len()).map(|index| convert_value(call.get_raw(index), None));
            let (_, snapshot) = context.lock().scope.get_data()?.clone();
            body(&snapshot, &arguments.collect::<Result<Vec<_>, _>>()?)
        })
    }
}

/// Implements [`CHARGE_FUNCTION`], or [`EXEMPT_FUNCTION`] if `is_first_row`.
fn meter_row(call: &Call<'_>, context: &Context, is_first_row: bool) -> Result<Value, SqlError> {
    let get_length = |index| match call.get_raw(index) {
        RawValue::Text(bytes) | RawValue::Blob(bytes) => bytes.len() as u64,
        _ => 0,
    };
    let byte_count: u64 = (0..call.len()).map(get_length).sum();
    let Scope { limits, exempt_row_bytes, .. } = &mut context.lock().scope;
    // The call, its arguments and its result column do not count against the instruction limit.
    limits.instruction_limit.iter_mut().for_each(|limit| *limit += call.len() as u64 + 3);
    if is_first_row {
        *exempt_row_bytes = byte_count.max(*exempt_row_bytes);
    }
    limits.consume_recursion_bytes(byte_count.saturating_sub(*exempt_row_bytes))?;
    Ok(Value::Integer(0))
}

/// Implements `subject REGEXP pattern`, which SQLite calls as `regexp(pattern, subject)`.
fn match_regexp(call: &Call<'_>) -> Result<Value, SqlError> {
    let (pattern, subject) = (call.get_raw(0), call.get_raw(1));
    if pattern == RawValue::Null || subject == RawValue::Null {
        return Ok(Value::Null);
    }
    let regex = match call.get_aux::<Regex>(0)? {
        Some(regex) => regex,
        None => {
            let regex = Regex::new(&convert_value(pattern, None)?.to_string());
            call.set_aux(0, regex.map_err(|error| SqlError::Evaluation(error.to_string()))?)?
        }
    };
    Ok(Value::Boolean(match subject {
        RawValue::Text(bytes) | RawValue::Blob(bytes) => regex.is_match(bytes),
        number => regex.is_match(convert_value(number, None)?.to_string().as_bytes()),
    }))
}

#[cfg(test)]
mod tests {
    #[test]
    fn allowlist_is_sorted_for_binary_search() {
        assert!(super::DETERMINISTIC_FUNCTIONS.is_sorted());
    }
}
