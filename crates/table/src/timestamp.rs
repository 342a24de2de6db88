//! The text forms of timestamps.
//!
//! Output has one fixed-width form, so text order is time order. Input takes the usual spellings
//! and never guesses: a date such as `01/02/2026` needs a [`DateOrder`]. Parsing does not depend on
//! the locale, the clock or a time zone database, because migrations rely on it.

use std::ops::RangeInclusive;

use jiff::SignedDuration;
use jiff::civil::{Date, date};

use crate::{ColumnType, Result, TableError, ValueRef};

const SECOND: i64 = 1_000_000;
const MINUTE: i64 = 60 * SECOND;
const HOUR: i64 = 60 * MINUTE;
const DAY: i64 = 24 * HOUR;
const EPOCH: Date = date(1970, 1, 1);

/// The years 0 to 9999, in microseconds since the Unix epoch.
pub(crate) const TIMESTAMP_RANGE: RangeInclusive<i64> = -719_528 * DAY..=2_932_897 * DAY - 1;

const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];
const WEEKDAYS: [&str; 7] =
    ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];

const UNRECOGNIZED: &str = "expected a date with a four-digit year, such as 2026-02-28 13:45:00";

/// How to read a numeric date that ends with the year.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateOrder {
    /// `28/02/2026`.
    DayFirst,
    /// `02/28/2026`.
    MonthFirst,
}

/// Returns `YYYY-MM-DDTHH:MM:SS.ffffffZ` as ASCII. `microseconds` is clamped to the years 0 to 9999.
pub fn format_timestamp(microseconds: i64) -> [u8; 27] {
    let microseconds = microseconds.clamp(*TIMESTAMP_RANGE.start(), *TIMESTAMP_RANGE.end());
    let date = EPOCH.saturating_add(SignedDuration::from_hours(24 * microseconds.div_euclid(DAY)));
    let time = microseconds.rem_euclid(DAY);
    let mut text = *b"0000-00-00T00:00:00.000000Z";
    let mut write_digits = |range: std::ops::Range<usize>, number: i64| {
        let mut number = number as u32;
        for digit in text[range].iter_mut().rev() {
            *digit = b'0' + (number % 10) as u8;
            number /= 10;
        }
    };
    write_digits(0..4, date.year().into());
    write_digits(5..7, date.month().into());
    write_digits(8..10, date.day().into());
    write_digits(11..13, time / HOUR);
    write_digits(14..16, time % HOUR / MINUTE);
    write_digits(17..19, time % MINUTE / SECOND);
    write_digits(20..26, time % SECOND);
    text
}

/// Parses a date with an optional time and offset into microseconds since the Unix epoch.
///
/// Without an offset the time is UTC. Fractional digits after the sixth are truncated.
pub fn parse_timestamp(text: &str, date_order: Option<DateOrder>) -> Result<i64> {
    parse_with_offset(text, date_order).map(|(time, _)| time)
}

/// Like [`parse_timestamp`], but returns the date and time as they are written, whatever the offset.
pub fn parse_local_timestamp(text: &str) -> Result<i64> {
    parse_with_offset(text, None).map(|(time, offset)| time + offset)
}

/// Returns the time in UTC and the offset that `text` has.
fn parse_with_offset(text: &str, date_order: Option<DateOrder>) -> Result<(i64, i64)> {
    Scanner(text.trim().as_bytes()).read_timestamp(date_order).map_err(|reason| {
        let value = ValueRef::Text(text).to_abbreviated_literal();
        TableError::InvalidValue { value, column_type: ColumnType::Timestamp, reason }
    })
}

/// The input that remains.
#[derive(Clone, Copy)]
struct Scanner<'a>(&'a [u8]);

impl<'a> Scanner<'a> {
    fn read_timestamp(mut self, date_order: Option<DateOrder>) -> Result<(i64, i64), &'static str> {
        let (year, month, day) = self.read_date(date_order)?;
        let date = Date::new(year as i16, month as i8, day as i8)
            .map_err(|_| "the calendar has no such day")?;
        let mut microseconds = date.duration_since(EPOCH).as_secs() * SECOND;
        let mut offset = 0;
        if !self.0.is_empty() {
            // JDBC sends a date as `2026-02-28 +02`.
            if !matches!(self.0, [b' ', b'+' | b'-', ..]) {
                self.skip_any_of(b"Tt, ");
                microseconds +=
                    self.read_time().ok_or("expected a time such as 13:45 or 13:45:00.5")?;
            }
            offset = self
                .read_offset()
                .filter(|_| self.0.is_empty())
                .ok_or("expected Z, UTC or an offset such as +02:00 at the end")?;
            microseconds -= offset;
        }
        let is_in_range = TIMESTAMP_RANGE.contains(&microseconds);
        is_in_range.then_some((microseconds, offset)).ok_or("the year in UTC is outside 0 to 9999")
    }

    /// Returns the year, month and day.
    fn read_date(&mut self, order: Option<DateOrder>) -> Result<(i64, i64, i64), &'static str> {
        if let Some(date) = self.try_read(Self::read_year_first_date) {
            return Ok(date);
        }
        if self.read_name(&WEEKDAYS).is_some() {
            self.skip_any_of(b"., ");
        }
        if let Some(date) = self.try_read(Self::read_named_month_date) {
            return Ok(date);
        }
        let (first, second, year) = self.read_year_last_date().ok_or(UNRECOGNIZED)?;
        match order {
            Some(DateOrder::DayFirst) => Ok((year, second, first)),
            Some(DateOrder::MonthFirst) => Ok((year, first, second)),
            None if first > 12 || first == second => Ok((year, second, first)),
            None if second > 12 => Ok((year, first, second)),
            None => Err("the order of day and month is ambiguous; write it as YYYY-MM-DD"),
        }
    }

    /// Reads `2026-02-28`, `2026/2/28` or `20260228`.
    fn read_year_first_date(&mut self) -> Option<(i64, i64, i64)> {
        let year = self.read_number(4, 4)?;
        let Some(separator) = self.read_any_of(b"-/.") else {
            return Some((year, self.read_number(2, 2)?, self.read_number(2, 2)?))
                .filter(|_| !self.0.first().is_some_and(u8::is_ascii_digit));
        };
        let month = self.read_number(1, 2)?;
        self.read_any_of(&[separator])?;
        Some((year, month, self.read_whole_number(1, 2)?))
    }

    /// Reads `28 Feb 2026`, `28-Feb-2026` or `February 28th, 2026`.
    fn read_named_month_date(&mut self) -> Option<(i64, i64, i64)> {
        const SEPARATORS: &[u8] = b"-/., ";
        let leading_month = self.read_name(&MONTHS);
        self.skip_any_of(if leading_month.is_some() { SEPARATORS } else { b"" });
        let day = self.read_whole_number(1, 2)?;
        self.read_keyword(&["st", "nd", "rd", "th"]);
        self.skip_any_of(SEPARATORS);
        let month = leading_month.or_else(|| self.read_name(&MONTHS))?;
        self.skip_any_of(SEPARATORS);
        Some((self.read_whole_number(4, 4)?, month as i64 + 1, day))
    }

    /// Reads `28/02/2026` or `2-28-2026`, and returns the numbers as they are written.
    fn read_year_last_date(&mut self) -> Option<(i64, i64, i64)> {
        let first = self.read_number(1, 2)?;
        let separator = self.read_any_of(b"-/.")?;
        let second = self.read_number(1, 2)?;
        self.read_any_of(&[separator])?;
        Some((first, second, self.read_whole_number(4, 4)?))
    }

    /// Reads `13:45`, `13:45:00.5`, `134500` or `1:45 PM`, as microseconds since midnight.
    fn read_time(&mut self) -> Option<i64> {
        let mut hour = self.read_number(1, 2)?;
        let has_colons = self.read_any_of(b":").is_some();
        let minute = self.read_number(2, 2)?;
        let second = match has_colons {
            true if self.read_any_of(b":").is_some() => Some(self.read_number(2, 2)?),
            true => None,
            false => self.read_number(2, 2),
        };
        let mut fraction = 0;
        if second.is_some() && self.read_any_of(b".,").is_some() {
            let length = self.0.len();
            fraction = self.read_number(1, 6)?;
            fraction *= 10_i64.pow((6 - (length - self.0.len())) as u32);
            self.skip_any_of(b"0123456789");
        }
        self.skip_any_of(b" ");
        if let Some(half) = self.read_keyword(&["am", "pm"]) {
            hour = (1..=12).contains(&hour).then_some(hour % 12 + 12 * half as i64)?;
        }
        let second = second.unwrap_or(0);
        (hour < 24 && minute < 60 && second < 60)
            .then_some(hour * HOUR + minute * MINUTE + second * SECOND + fraction)
    }

    /// Reads nothing, `Z`, `UTC`, `+02`, `+02:00`, `GMT+0200` or `-0500 EST`, as microseconds.
    fn read_offset(&mut self) -> Option<i64> {
        self.skip_any_of(b" ");
        self.read_keyword(&["z", "utc", "gmt"]);
        let Some(sign) = self.read_any_of(b"+-") else { return Some(0) };
        let hours = self.read_number(1, 2)?;
        let minutes = match self.read_any_of(b":") {
            Some(_) => self.read_number(2, 2)?,
            None => self.read_number(2, 2).unwrap_or(0),
        };
        // A zone abbreviation after the offset adds no information, but PostgreSQL's era does.
        if self.read_any_of(b" ").is_some() && self.0 != b"BC" {
            self.skip_any_of(b"ABCDEFGHIJKLMNOPQRSTUVWXYZ");
        }
        let offset = hours * HOUR + minutes * MINUTE;
        (hours < 24 && minutes < 60).then_some(if sign == b'-' { -offset } else { offset })
    }

    /// Runs `read`, and consumes input only if it succeeds.
    fn try_read<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let mut scanner = *self;
        read(&mut scanner).inspect(|_| *self = scanner)
    }

    #[inline]
    fn read_number(&mut self, min_length: usize, max_length: usize) -> Option<i64> {
        let length =
            self.0.iter().take(max_length).take_while(|byte| byte.is_ascii_digit()).count();
        if length < min_length {
            return None;
        }
        let digits = self.0.split_off(..length)?;
        Some(digits.iter().fold(0, |number, digit| number * 10 + i64::from(digit - b'0')))
    }

    /// Reads a number that no further digit follows.
    fn read_whole_number(&mut self, min_length: usize, max_length: usize) -> Option<i64> {
        let number = self.read_number(min_length, max_length)?;
        (!self.0.first().is_some_and(u8::is_ascii_digit)).then_some(number)
    }

    #[inline]
    fn read_any_of(&mut self, bytes: &[u8]) -> Option<u8> {
        let first = *self.0.first().filter(|first| bytes.iter().any(|byte| byte == *first))?;
        self.0 = &self.0[1..];
        Some(first)
    }

    #[inline]
    fn skip_any_of(&mut self, bytes: &[u8]) {
        while self.read_any_of(bytes).is_some() {}
    }

    /// Reads one of `keywords`, ignoring case, and returns its index.
    fn read_keyword(&mut self, keywords: &[&str]) -> Option<usize> {
        self.read_word(keywords, |word, keyword| word.eq_ignore_ascii_case(keyword))
    }

    /// Reads at least three leading letters of one of `names`, and returns its index.
    fn read_name(&mut self, names: &[&str]) -> Option<usize> {
        self.read_word(names, |word, name| {
            word.len() >= 3 && name.get(..word.len()).is_some_and(|n| word.eq_ignore_ascii_case(n))
        })
    }

    fn read_word(
        &mut self,
        words: &[&str],
        is_match: impl Fn(&[u8], &[u8]) -> bool,
    ) -> Option<usize> {
        let length = self.0.iter().take_while(|byte| byte.is_ascii_alphabetic()).count();
        let (word, remainder): (&'a [u8], _) = self.0.split_at(length);
        let index = words.iter().position(|candidate| is_match(word, candidate.as_bytes()))?;
        self.0 = remainder;
        Some(index)
    }
}
