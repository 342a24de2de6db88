//! Arithmetic on times and intervals, `date_part` and `date_trunc`.

use anabranch_frontend::{
    INTERVAL_AGGREGATE_FUNCTION, INTERVAL_KEY_FUNCTION, INTERVAL_PART_FUNCTION,
    TIME_ARITHMETIC_FUNCTION,
};
use anabranch_table::{ColumnType, Value};
use jiff::civil::{DateTime, date, datetime};
use jiff::{SignedDuration, Span};
use rusqlite::functions::Context as Call;

use super::{Body, get_argument};
use crate::extended::{DAY_MICROSECONDS, SECOND_MICROSECONDS};
use crate::{Interval, SqlError};

const EPOCH: DateTime = datetime(1970, 1, 1, 0, 0, 0, 0);
const MINUTE_MICROSECONDS: i64 = 60 * SECOND_MICROSECONDS;
const HOUR_MICROSECONDS: i64 = 60 * MINUTE_MICROSECONDS;

pub(super) const FUNCTIONS: [(&str, i32, Body); 6] = [
    (TIME_ARITHMETIC_FUNCTION, 3, compute_arithmetic),
    (INTERVAL_KEY_FUNCTION, 1, |_, value| {
        Ok(Value::Blob((parse_interval(&value)?.get_length() ^ i128::MIN).to_be_bytes().into()))
    }),
    (INTERVAL_AGGREGATE_FUNCTION, 2, aggregate_intervals),
    (INTERVAL_PART_FUNCTION, 2, |call, field| apply_to_field(call, field, extract_interval_field)),
    ("date_part", 2, |call, field| apply_to_field(call, field, extract_time_field)),
    ("date_trunc", 2, |call, field| apply_to_field(call, field, truncate_time)),
];

fn parse_interval(value: &Value) -> Result<Interval, SqlError> {
    Interval::parse(&value.to_string())
}

fn parse_time(value: &Value) -> Result<i64, SqlError> {
    Ok(anabranch_table::parse_timestamp(&value.to_string(), None)?)
}

/// Every TIMESTAMP is within the range of a [`DateTime`].
fn to_civil(time: i64) -> DateTime {
    EPOCH.saturating_add(SignedDuration::from_micros(time))
}

fn from_civil(time: DateTime) -> i64 {
    time.duration_since(EPOCH).as_micros() as i64
}

/// Adds the months first. A day that the new month lacks becomes its last one.
fn add_interval(time: i64, interval: Interval) -> Option<Value> {
    let shifted = to_civil(time).checked_add(Span::new().try_months(interval.months).ok()?).ok()?;
    let rest = i64::from(interval.days)
        .checked_mul(DAY_MICROSECONDS)?
        .checked_add(interval.microseconds)?;
    ColumnType::Timestamp.coerce(Value::Timestamp(from_civil(shifted).checked_add(rest)?)).ok()
}

fn compute_arithmetic(call: &Call<'_>, left: Value) -> Result<Value, SqlError> {
    let (right, operation) = (get_argument(call, 1)?, call.get_raw(2).as_str().unwrap_or_default());
    if right.is_null() {
        return Ok(Value::Null);
    }
    let get_addend = || -> Result<_, SqlError> {
        let interval = parse_interval(&right)?;
        Ok(if operation.contains('-') { interval.checked_neg() } else { Some(interval) })
    };
    let format = |interval: Option<Interval>| interval.map(|it| Value::Text(it.to_string()));
    let result = match operation {
        "time - time" => {
            format(Interval::from_difference(parse_time(&left)? - parse_time(&right)?))
        }
        "time + interval" | "time - interval" => {
            let time = parse_time(&left)?;
            get_addend()?.and_then(|interval| add_interval(time, interval))
        }
        "interval + interval" | "interval - interval" => {
            let interval = parse_interval(&left)?;
            format(get_addend()?.and_then(|addend| interval.checked_add(addend)))
        }
        _ => {
            let Value::Real(number) = ColumnType::Real.coerce(right.clone())? else {
                return Ok(Value::Null);
            };
            let scale = |part| if operation.contains('/') { part / number } else { part * number };
            format(parse_interval(&left)?.checked_scale(scale))
        }
    };
    result.ok_or_else(|| {
        SqlError::Evaluation(format!(
            "the result of {operation} is out of range for {left} and {right}"
        ))
    })
}

fn aggregate_intervals(call: &Call<'_>, list: Value) -> Result<Value, SqlError> {
    let intervals =
        list.to_string().split(',').map(Interval::parse).collect::<Result<Vec<_>, _>>()?;
    let get_sum = || intervals.iter().try_fold(Interval::default(), |sum, it| sum.checked_add(*it));
    let result = match call.get_raw(1).as_str().unwrap_or_default() {
        "min" => intervals.iter().copied().min_by_key(|it| it.get_length()),
        "max" => intervals.iter().copied().max_by_key(|it| it.get_length()),
        "avg" => get_sum().and_then(|sum| sum.checked_scale(|part| part / intervals.len() as f64)),
        _ => get_sum(),
    };
    let result =
        result.ok_or_else(|| SqlError::Evaluation("a sum of intervals is out of range".into()))?;
    Ok(Value::Text(result.to_string()))
}

/// Calls `apply` with the singular of `field` and the second argument. It yields `None` for an unknown field.
fn apply_to_field(
    call: &Call<'_>,
    field: Value,
    apply: fn(&str, &Value) -> Result<Option<Value>, SqlError>,
) -> Result<Value, SqlError> {
    let name = field.to_string().to_ascii_lowercase();
    match get_argument(call, 1)? {
        Value::Null => Ok(Value::Null),
        value => apply(name.strip_suffix('s').unwrap_or(&name), &value)?
            .ok_or_else(|| SqlError::Unsupported(format!("the field '{name:.40}' of {value}"))),
    }
}

/// Returns a field of `microseconds` since midnight.
fn extract_clock_field(field: &str, microseconds: i64) -> Option<f64> {
    let in_minute = (microseconds % MINUTE_MICROSECONDS) as f64;
    Some(match field {
        "hour" => (microseconds / HOUR_MICROSECONDS) as f64,
        "minute" => (microseconds % HOUR_MICROSECONDS / MINUTE_MICROSECONDS) as f64,
        "second" => in_minute / 1e6,
        "millisecond" => in_minute / 1e3,
        "microsecond" => in_minute,
        _ => return None,
    })
}

fn extract_time_field(field: &str, value: &Value) -> Result<Option<Value>, SqlError> {
    let time = parse_time(value)?;
    let day = to_civil(time).date();
    let number: i16 = match field {
        "year" => day.year(),
        "isoyear" => day.iso_week_date().year(),
        "quarter" => ((day.month() + 2) / 3).into(),
        "month" => day.month().into(),
        "week" => day.iso_week_date().week().into(),
        "day" => day.day().into(),
        "doy" => day.day_of_year(),
        "dow" => day.weekday().to_sunday_zero_offset().into(),
        "isodow" => day.weekday().to_monday_one_offset().into(),
        "epoch" => return Ok(Some(Value::Real(time as f64 / 1e6))),
        _ => {
            return Ok(
                extract_clock_field(field, time.rem_euclid(DAY_MICROSECONDS)).map(Value::Real)
            );
        }
    };
    Ok(Some(Value::Real(number.into())))
}

fn extract_interval_field(field: &str, value: &Value) -> Result<Option<Value>, SqlError> {
    let Interval { months, days, microseconds } = parse_interval(value)?;
    let number = match field {
        "year" => Some((months / 12).into()),
        "month" => Some((months % 12).into()),
        "day" => Some(days.into()),
        "epoch" => {
            let all_days =
                f64::from(months / 12) * 365.25 + f64::from(months % 12 * 30) + f64::from(days);
            Some(all_days * 86_400.0 + microseconds as f64 / 1e6)
        }
        _ => extract_clock_field(field, microseconds),
    };
    Ok(number.map(Value::Real))
}

fn truncate_time(field: &str, value: &Value) -> Result<Option<Value>, SqlError> {
    let time = parse_time(value)?;
    let (day, truncate) = (to_civil(time).date(), |unit| time - time.rem_euclid(unit));
    let start_month = |month| from_civil(date(day.year(), month, 1).into());
    let truncated = match field {
        "year" => start_month(1),
        "quarter" => start_month((day.month() - 1) / 3 * 3 + 1),
        "month" => start_month(day.month()),
        "week" => {
            truncate(DAY_MICROSECONDS)
                - i64::from(day.weekday().to_monday_zero_offset()) * DAY_MICROSECONDS
        }
        "day" => truncate(DAY_MICROSECONDS),
        "hour" => truncate(HOUR_MICROSECONDS),
        "minute" => truncate(MINUTE_MICROSECONDS),
        "second" => truncate(SECOND_MICROSECONDS),
        "millisecond" => truncate(1000),
        "microsecond" => time,
        _ => return Ok(None),
    };
    Ok(Some(ColumnType::Timestamp.coerce(Value::Timestamp(truncated))?))
}
