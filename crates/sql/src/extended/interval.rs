//! PostgreSQL's `interval`: its text and its arithmetic. Migrations use it, so no result may change.

use std::fmt::{Display, Formatter, Result as FormatResult};

use crate::SqlError;

pub(crate) const SECOND_MICROSECONDS: i64 = 1_000_000;
pub(crate) const DAY_MICROSECONDS: i64 = 86_400 * SECOND_MICROSECONDS;
/// The length of a month wherever an interval is compared or has a fraction of one.
const MONTH_DAYS: i32 = 30;

/// A length of time. Months are separate because their lengths differ.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Interval {
    /// The whole months.
    pub months: i32,
    /// The whole days.
    pub days: i32,
    /// The rest, which can exceed a day.
    pub microseconds: i64,
}

#[derive(Clone, Copy)]
enum Unit {
    Years(i32),
    Month,
    Days(i32),
    Microseconds(i64),
}

const HOUR: Unit = Unit::Microseconds(3600 * SECOND_MICROSECONDS);
const MINUTE: Unit = Unit::Microseconds(60 * SECOND_MICROSECONDS);
const SECOND: Unit = Unit::Microseconds(SECOND_MICROSECONDS);

const UNITS: [(&str, Unit); 12] = [
    ("century centuries", Unit::Years(100)),
    ("decade decades", Unit::Years(10)),
    ("y yr yrs year years", Unit::Years(1)),
    ("mon mons month months", Unit::Month),
    ("w week weeks", Unit::Days(7)),
    ("d day days", Unit::Days(1)),
    ("h hr hrs hour hours", HOUR),
    ("m min mins minute minutes", MINUTE),
    ("s sec secs second seconds", SECOND),
    ("ms msec msecs millisecond milliseconds", Unit::Microseconds(1000)),
    ("us usec usecs microsecond microseconds", Unit::Microseconds(1)),
    ("millennium millennia", Unit::Years(1000)),
];

impl Interval {
    /// Parses a text such as `1 day 02:00:00`, `90 minutes ago` or `P1DT2H`.
    pub fn parse(text: &str) -> Result<Self, SqlError> {
        let lowercase = text.trim().to_ascii_lowercase();
        let interval = match lowercase.strip_prefix('p') {
            Some(designated) => parse_iso_format(designated),
            None => parse_words(lowercase.strip_prefix('@').unwrap_or(&lowercase)),
        };
        interval.ok_or_else(|| {
            SqlError::Evaluation(format!(
                "'{text:.40}' is not an interval such as '1 day 2 hours', or is out of range"
            ))
        })
    }

    /// Returns `microseconds` as whole days and a rest, which is how two times differ.
    pub(crate) fn from_difference(microseconds: i64) -> Option<Self> {
        let days = (microseconds / DAY_MICROSECONDS).try_into().ok()?;
        Some(Self { months: 0, days, microseconds: microseconds % DAY_MICROSECONDS })
    }

    /// Returns the number of microseconds by which intervals compare.
    pub(crate) fn get_length(self) -> i128 {
        let days = i128::from(self.months) * i128::from(MONTH_DAYS) + i128::from(self.days);
        days * i128::from(DAY_MICROSECONDS) + i128::from(self.microseconds)
    }

    pub(crate) fn checked_add(self, other: Self) -> Option<Self> {
        Some(Self {
            months: self.months.checked_add(other.months)?,
            days: self.days.checked_add(other.days)?,
            microseconds: self.microseconds.checked_add(other.microseconds)?,
        })
    }

    pub(crate) fn checked_neg(self) -> Option<Self> {
        Some(Self {
            months: self.months.checked_neg()?,
            days: self.days.checked_neg()?,
            microseconds: self.microseconds.checked_neg()?,
        })
    }

    /// Applies `scale` to each part. A fraction of a month becomes days, and one of a day becomes time.
    pub(crate) fn checked_scale(self, scale: impl Fn(f64) -> f64) -> Option<Self> {
        let round = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        let month_days = round(months.fract() * f64::from(MONTH_DAYS));
        let seconds = round((days.fract() + month_days.fract()) * 86_400.0);
        let all_days = days.trunc() + month_days.trunc() + (seconds / 86_400.0).trunc();
        Some(Self {
            months: round_to_integer(months.trunc())?.try_into().ok()?,
            days: round_to_integer(all_days)?.try_into().ok()?,
            microseconds: round_to_integer(
                scale(self.microseconds as f64) + seconds % 86_400.0 * 1e6,
            )?,
        })
    }

    /// Returns `number`, a decimal with an optional sign, of `unit`.
    fn from_quantity(number: &str, unit: Unit) -> Option<Self> {
        let unsigned = number.strip_prefix(['+', '-']).unwrap_or(number);
        let (whole, fraction) = unsigned.split_at(unsigned.find('.').unwrap_or(unsigned.len()));
        if unsigned.parse::<f64>().is_err()
            || !unsigned.bytes().all(|it| it.is_ascii_digit() || it == b'.')
        {
            return None;
        }
        let (whole, fraction): (i64, f64) =
            (format!("0{whole}").parse().ok()?, format!("0{fraction}").parse().ok()?);
        let from_days = |whole: i64, fractional: f64| {
            let days = whole.checked_add(fractional as i64)?.try_into().ok()?;
            let microseconds = round_to_integer(fractional.fract() * DAY_MICROSECONDS as f64)?;
            Some(Self { months: 0, days, microseconds })
        };
        let quantity = match unit {
            Unit::Years(count) => {
                let rest = round_to_integer(fraction * f64::from(count * 12))?;
                let months = whole.checked_mul((count * 12).into())?.checked_add(rest)?;
                Self { months: months.try_into().ok()?, ..Self::default() }
            }
            Unit::Month => Self {
                months: whole.try_into().ok()?,
                ..from_days(0, fraction * f64::from(MONTH_DAYS))?
            },
            Unit::Days(count) => {
                from_days(whole.checked_mul(count.into())?, fraction * f64::from(count))?
            }
            Unit::Microseconds(count) => {
                let rest = round_to_integer(fraction * count as f64)?;
                Self {
                    microseconds: whole.checked_mul(count)?.checked_add(rest)?,
                    ..Self::default()
                }
            }
        };
        if number.starts_with('-') { quantity.checked_neg() } else { Some(quantity) }
    }
}

fn round_to_integer(value: f64) -> Option<i64> {
    (value.abs() < i64::MAX as f64).then(|| value.round_ties_even() as i64)
}

fn split_prefix(text: &str, filter: impl Fn(char) -> bool) -> (&str, &str) {
    text.split_at(text.find(|character| !filter(character)).unwrap_or(text.len()))
}

fn split_number(text: &str) -> (&str, &str) {
    split_prefix(text, |it| it.is_ascii_digit() || "+-.:".contains(it))
}

fn parse_words(text: &str) -> Option<Interval> {
    let positive = text.strip_suffix(" ago");
    let (mut sum, mut rest) = (Interval::default(), positive.unwrap_or(text).trim_start());
    loop {
        let (number, suffix) = split_number(rest);
        let (word, suffix) = split_prefix(suffix.trim_start(), |it| it.is_ascii_alphabetic());
        rest = suffix.trim_start_matches([' ', ',']);
        let part = match UNITS.iter().find(|(names, _)| names.split(' ').any(|name| name == word)) {
            Some((_, unit)) => Interval::from_quantity(number, *unit)?,
            None if word.is_empty() && number.contains(':') => parse_time_of_day(number)?,
            None if word.is_empty() && rest.is_empty() => Interval::from_quantity(number, SECOND)?,
            None => return None,
        };
        sum = sum.checked_add(part)?;
        if rest.is_empty() {
            return if positive.is_some() { sum.checked_neg() } else { Some(sum) };
        }
    }
}

/// Parses `[-]hours:minutes[:seconds]`.
fn parse_time_of_day(text: &str) -> Option<Interval> {
    let fields: Vec<_> = text.strip_prefix(['+', '-']).unwrap_or(text).split(':').collect();
    let has_fraction = fields.iter().take(2).any(|field| field.contains('.'));
    if has_fraction || fields.len() > 3 || fields.iter().any(|field| field.starts_with(['+', '-']))
    {
        return None;
    }
    let mut parts = fields.iter().zip([HOUR, MINUTE, SECOND]);
    let sum = parts.try_fold(Interval::default(), |sum, (field, unit)| {
        sum.checked_add(Interval::from_quantity(field, unit)?)
    })?;
    if text.starts_with('-') { sum.checked_neg() } else { Some(sum) }
}

/// Parses what follows the `P` of ISO 8601, in lower case.
fn parse_iso_format(text: &str) -> Option<Interval> {
    let (date, time) = text.split_once('t').unwrap_or((text, ""));
    let date_units =
        [('y', Unit::Years(1)), ('m', Unit::Month), ('w', Unit::Days(7)), ('d', Unit::Days(1))];
    let mut sum = Interval::default();
    for (mut rest, units) in
        [(date, &date_units[..]), (time, &[('h', HOUR), ('m', MINUTE), ('s', SECOND)])]
    {
        while !rest.is_empty() {
            let (number, suffix) = split_number(rest);
            let (_, unit) = units.iter().find(|(letter, _)| suffix.starts_with(*letter))?;
            (sum, rest) = (sum.checked_add(Interval::from_quantity(number, *unit)?)?, &suffix[1..]);
        }
    }
    (!text.is_empty()).then_some(sum)
}

impl Display for Interval {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> FormatResult {
        let (mut parts, mut positive_sign) = (Vec::new(), "");
        for (count, unit) in
            [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")]
        {
            if count != 0 {
                let (sign, plural) =
                    (if count > 0 { positive_sign } else { "" }, if count == 1 { "" } else { "s" });
                parts.push(format!("{sign}{count} {unit}{plural}"));
                positive_sign = if count < 0 { "+" } else { "" };
            }
        }
        if self.microseconds != 0 || parts.is_empty() {
            let sign = if self.microseconds < 0 { "-" } else { positive_sign };
            let (seconds, fraction) = (
                self.microseconds.unsigned_abs() / 1_000_000,
                self.microseconds.unsigned_abs() % 1_000_000,
            );
            let fraction = format!(".{fraction:06}");
            let fraction = fraction.trim_end_matches('0').trim_end_matches('.');
            parts.push(format!(
                "{sign}{:02}:{:02}:{:02}{fraction}",
                seconds / 3600,
                seconds / 60 % 60,
                seconds % 60
            ));
        }
        formatter.write_str(&parts.join(" "))
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn arbitrary_text_fails_or_survives_a_round_trip() {
        let (mut random, mut accepted_count) = (StdRng::seed_from_u64(1), 0);
        let fragments = [
            "1",
            "-7",
            "99999999999",
            ".5",
            " ",
            ":",
            " years ",
            "mon",
            "d",
            "h",
            "P",
            "T",
            "é",
            " ago",
        ];
        for _ in 0..100_000 {
            let text: String = (0..random.random_range(0..7))
                .map(|_| *fragments.choose(&mut random).unwrap())
                .collect();
            let Ok(interval) = Interval::parse(&text) else { continue };
            assert_eq!(Interval::parse(&interval.to_string()).unwrap(), interval, "{text}");
            accepted_count += 1;
        }
        assert!(accepted_count > 3000, "{accepted_count}");
    }
}
