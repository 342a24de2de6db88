//! SQLite's date functions, restricted to the calls that have one result on every clone.
//!
//! Besides the clock and the time zone, the C compiler can matter. On Arm it contracts `a * b + c` to
//! one instruction that rounds once, and a crate cannot set the flags of its dependencies. In SQLite
//! only the date functions have such expressions. See `journal/decisions/floating-point-contraction.md`.

use std::sync::{Mutex, PoisonError};

use anabranch_table::Value;
use rusqlite::functions::Context as Call;
use rusqlite::types::ValueRef as RawValue;

use super::types::convert_value;
use crate::SqlError;

/// Each date function, with the index of its last time value argument.
pub(super) const DATE_FUNCTIONS: [(&str, usize); 7] = [
    ("date", 0),
    ("time", 0),
    ("datetime", 0),
    ("julianday", 0),
    ("unixepoch", 0),
    ("strftime", 1),
    ("timediff", 1),
];

/// The milliseconds in a second, minute, hour, day, month and year, as modifiers count them.
const UNIT_MILLISECONDS: [f64; 6] = [1e3, 6e4, 3.6e6, 8.64e7, 2.592e9, 3.1536e10];
/// SQLite reads the fraction of a second without rounding if it has at most this many digits.
const MAX_FRACTION_DIGIT_COUNT: usize = 15;

/// Evaluates calls on a connection of its own, because registering a name hides SQLite's function.
#[derive(Default)]
pub(super) struct DateEvaluator(Mutex<Option<rusqlite::Connection>>);

impl DateEvaluator {
    pub(super) fn evaluate_call(
        &self,
        name: &str,
        last_time_index: usize,
        call: &Call<'_>,
    ) -> Result<Value, SqlError> {
        check_date_arguments(name, last_time_index, call)?;
        let mut slot = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let connection = match &mut *slot {
            Some(connection) => connection,
            None => slot.insert(rusqlite::Connection::open_in_memory()?),
        };
        let mut arguments: Vec<_> = (0..call.len()).map(|index| call.get_raw(index)).collect();
        if arguments.iter().any(|argument| is_rounding_tie(*argument)) {
            return Err(SqlError::Nondeterministic(format!(
                "{name}() with a time that is within a rounding error of half a millisecond"
            )));
        }
        if let [time, modifier, ..] = &mut arguments[last_time_index..] {
            *time = round_unix_time(connection, *time, get_text(*modifier))?;
        }
        let sql = format!("SELECT {name}(?{})", ", ?".repeat(arguments.len() - 1));
        let mut statement =
            connection.prepare_cached(&sql).map_err(SqlError::from_prepare_error)?;
        let arguments = rusqlite::params_from_iter(arguments);
        statement.query_row(arguments, |row| Ok(convert_value(row.get_ref(0)?, None)))?
    }
}

/// Returns the text that SQLite reads from `argument`, which ends at its first NUL.
pub(super) fn get_text(argument: RawValue<'_>) -> &str {
    let (RawValue::Text(bytes) | RawValue::Blob(bytes)) = argument else { return "" };
    str::from_utf8(bytes.split(|byte| *byte == 0).next().unwrap_or_default()).unwrap_or_default()
}

/// Refuses the arguments that refer to the clock or the time zone.
fn check_date_arguments(
    name: &str,
    last_time_index: usize,
    call: &Call<'_>,
) -> Result<(), SqlError> {
    if call.len() <= last_time_index {
        return Err(SqlError::Nondeterministic(format!("{name}() without a time value")));
    }
    for index in 0..call.len() {
        let text = get_text(call.get_raw(index));
        let words: &[&str] = if index <= last_time_index {
            &["now", "subsec", "subsecond"]
        } else {
            &["localtime", "utc"]
        };
        if let Some(word) = words.iter().find(|word| text.eq_ignore_ascii_case(word)) {
            return Err(SqlError::Nondeterministic(format!("{name}() with the argument '{word}'")));
        }
    }
    Ok(())
}

/// If `modifier` makes `time` a Unix time, rounds it to milliseconds as SQLite does without
/// contraction. Every build then converts it alike, because it is far from any tie.
fn round_unix_time<'a>(
    connection: &rusqlite::Connection,
    time: RawValue<'a>,
    modifier: &str,
) -> Result<RawValue<'a>, SqlError> {
    /// The Unix epoch as a Julian day number, in milliseconds.
    const EPOCH_MILLISECONDS: f64 = 210_866_760_000_000.0;
    let is_automatic = modifier.eq_ignore_ascii_case("auto");
    let seconds: f64 = match time {
        _ if !is_automatic && !modifier.eq_ignore_ascii_case("unixepoch") => return Ok(time),
        RawValue::Real(seconds) => seconds,
        _ if get_text(time)
            .trim()
            .parse()
            .is_ok_and(|seconds: f64| seconds.fract().abs() > 0.0) =>
        {
            let mut statement = connection.prepare_cached("SELECT CAST(? AS REAL)")?;
            statement.query_row([time], |row| row.get(0))?
        }
        _ => return Ok(time),
    };
    let milliseconds = seconds * 1000.0 + EPOCH_MILLISECONDS;
    let rounded = ((milliseconds + 0.5).trunc() - EPOCH_MILLISECONDS) / 1000.0;
    // `auto` takes a number in this range as a Julian day number.
    let is_day_number = |number: f64| is_automatic && (0.0..5_373_484.5).contains(&number);
    let is_unix_time = milliseconds >= 0.0 && !is_day_number(seconds) && !is_day_number(rounded);
    Ok(if is_unix_time { RawValue::Real(rounded) } else { time })
}

/// Returns whether contraction could change the millisecond to which SQLite rounds `argument`.
///
/// `(int)(a * b + 0.5)` depends on it only if the product is just below one half. The product can
/// also be off at any other half, if `a` is a fraction with more digits than a double holds.
fn is_rounding_tie(argument: RawValue<'_>) -> bool {
    let text = get_text(argument).trim_start();
    let parse_number = |text: &str| text.parse::<f64>().unwrap_or_default().abs();
    let number = match (argument, text.split_once('.')) {
        (RawValue::Real(number), _) => number,
        (_, Some((before, after))) if before.contains(':') => {
            let digit_count = after.bytes().take_while(u8::is_ascii_digit).count();
            return digit_count > MAX_FRACTION_DIGIT_COUNT && {
                let fraction = parse_number(&text[before.len()..][..=digit_count]);
                ((fraction * 1000.0).fract() - 0.5).abs() < 1e-9
            };
        }
        _ => parse_number(text.split_ascii_whitespace().next().unwrap_or_default()),
    };
    let fraction = number.fract();
    (0.0..1e-3).contains(&fraction)
        && UNIT_MILLISECONDS
            .iter()
            .any(|unit| (-1e-15..0.0).contains(&fraction.mul_add(*unit, -0.5)))
}
