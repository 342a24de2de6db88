//! The `sum` of migrations, whose result does not depend on the order of integer inputs.
//!
//! SQLite's fails once a partial sum overflows, so one query plan can fail where another succeeds. This
//! one fails only if the total overflows. Wherever SQLite's has a result, the two have the same bits.

use std::ffi::c_int;

use rusqlite::ffi::{self, sqlite3_context, sqlite3_value};

/// SQLite adds an integer of this magnitude to a floating-point sum in two parts.
const MIN_SPLIT_MAGNITUDE: u64 = 1 << 52;

/// The state of one aggregate. SQLite allocates it as zero bytes, with an alignment of 8.
#[derive(Clone, Copy, Default)]
struct Accumulator {
    count: i64,
    integer_sum: i128,
    /// Whether an input was not an integer.
    has_real: bool,
    /// Whether `real_sum` and `real_error` are maintained, which SQLite starts at the first overflow too.
    is_approximate: bool,
    real_sum: f64,
    real_error: f64,
}

#[derive(Clone, Copy)]
enum Term {
    Integer(i64),
    Real(f64),
}

impl Accumulator {
    /// Adds `term`, or subtracts it if `sign` is -1.
    fn add_term(&mut self, term: Term, sign: i8) {
        let previous = self.integer_sum;
        self.count += i64::from(sign);
        match term {
            Term::Integer(value) => self.integer_sum += i128::from(value) * i128::from(sign),
            Term::Real(_) => self.has_real = true,
        }
        let is_exact = !self.has_real && i64::try_from(self.integer_sum).is_ok();
        if is_exact && (!self.is_approximate || sign < 0) {
            self.is_approximate = false;
            return;
        }
        if !std::mem::replace(&mut self.is_approximate, true) {
            (self.real_sum, self.real_error) = split_integer(previous as i64);
        }
        match term {
            Term::Real(value) => self.add_real(value * f64::from(sign)),
            Term::Integer(i64::MIN) if sign < 0 => {
                [i64::MAX, 1].into_iter().for_each(|part| self.add_integer(part));
            }
            Term::Integer(value) => self.add_integer(value * i64::from(sign)),
        }
    }

    fn add_integer(&mut self, value: i64) {
        let (high, low) = split_integer(value);
        self.add_real(high);
        if value.unsigned_abs() >= MIN_SPLIT_MAGNITUDE {
            self.add_real(low);
        }
    }

    /// One step of the Kahan-Babuska-Neumaier summation.
    fn add_real(&mut self, value: f64) {
        let (previous, sum) = (self.real_sum, self.real_sum + value);
        self.real_error += match previous.abs() > value.abs() {
            true => (previous - sum) + value,
            false => (value - sum) + previous,
        };
        self.real_sum = sum;
    }
}

fn split_integer(value: i64) -> (f64, f64) {
    let low = if value.unsigned_abs() >= MIN_SPLIT_MAGNITUDE { value % 16384 } else { 0 };
    ((value - low) as f64, low as f64)
}

/// Replaces the aggregate and window function `sum` of `connection`.
pub(super) fn register_exact_sum(connection: &rusqlite::Connection) -> rusqlite::Result<()> {
    // SAFETY: The handle is open, the name is terminated, and the callbacks use no user data.
    let code = unsafe {
        ffi::sqlite3_create_window_function(
            connection.handle(),
            c"sum".as_ptr(),
            1,
            ffi::SQLITE_UTF8 | ffi::SQLITE_DETERMINISTIC | ffi::SQLITE_INNOCUOUS,
            std::ptr::null_mut(),
            Some(add_argument::<1>),
            Some(return_sum),
            Some(return_sum),
            Some(add_argument::<-1>),
            None,
        )
    };
    match code {
        ffi::SQLITE_OK => Ok(()),
        _ => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)),
    }
}

unsafe extern "C" fn add_argument<const SIGN: i8>(
    context: *mut sqlite3_context,
    _argument_count: c_int,
    arguments: *mut *mut sqlite3_value,
) {
    // SAFETY: SQLite passes a valid context and one argument. The state has the size of an
    // `Accumulator`, for which zero bytes are a valid value, and is accessed without alignment.
    unsafe {
        let term = match ffi::sqlite3_value_numeric_type(*arguments) {
            ffi::SQLITE_NULL => return,
            ffi::SQLITE_INTEGER => Term::Integer(ffi::sqlite3_value_int64(*arguments)),
            _ => Term::Real(ffi::sqlite3_value_double(*arguments)),
        };
        let state = ffi::sqlite3_aggregate_context(context, size_of::<Accumulator>() as c_int);
        let state = state.cast::<Accumulator>();
        if state.is_null() {
            return ffi::sqlite3_result_error_nomem(context);
        }
        let mut accumulator = state.read_unaligned();
        accumulator.add_term(term, SIGN);
        state.write_unaligned(accumulator);
    }
}

unsafe extern "C" fn return_sum(context: *mut sqlite3_context) {
    // SAFETY: As in `add_argument`. A size of 0 returns null if no row has allocated the state.
    unsafe {
        let state = ffi::sqlite3_aggregate_context(context, 0).cast::<Accumulator>();
        let sum = if state.is_null() { Accumulator::default() } else { state.read_unaligned() };
        match i64::try_from(sum.integer_sum) {
            _ if sum.count == 0 => ffi::sqlite3_result_null(context),
            _ if sum.has_real && sum.real_error.is_finite() => {
                ffi::sqlite3_result_double(context, sum.real_sum + sum.real_error);
            }
            _ if sum.has_real => ffi::sqlite3_result_double(context, sum.real_sum),
            Ok(total) => ffi::sqlite3_result_int64(context, total),
            Err(_) => ffi::sqlite3_result_error(context, c"integer overflow".as_ptr(), -1),
        }
    }
}

#[cfg(test)]
mod tests {
    use rusqlite::Connection;
    use rusqlite::types::Value;

    #[test]
    fn sum_has_the_bits_of_sqlite_and_fails_only_if_the_total_overflows() {
        let (builtin, exact) =
            (Connection::open_in_memory().unwrap(), Connection::open_in_memory().unwrap());
        super::register_exact_sum(&exact).unwrap();
        let [max, min] = [i64::MAX, i64::MIN].map(|value| value.to_string());
        let terms = [&max[..], &min, "1", "-5", "NULL", "0.1", "-1e308", "'7'", "'x'"];
        for combination in 0..terms.len().pow(4) {
            let values =
                [0, 1, 2, 3].map(|it| terms[combination / terms.len().pow(it) % terms.len()]);
            let rows = values.iter().enumerate().map(|(i, it)| format!("({i}, {it})"));
            let rows = rows.collect::<Vec<_>>().join(", ");
            for window in ["", "OVER (ORDER BY column1 ROWS 1 PRECEDING)"] {
                let sql = format!("SELECT sum(column2) {window} FROM (VALUES {rows})");
                let [expected, actual] = [&builtin, &exact].map(|connection| {
                    let mut statement = connection.prepare(&sql).unwrap();
                    let results = statement.query_map([], |row| row.get::<_, Value>(0)).unwrap();
                    results.collect::<Result<Vec<_>, _>>().ok()
                });
                if expected.is_some() {
                    assert_eq!(actual, expected, "{sql}");
                } else if window.is_empty() {
                    let integers =
                        values.iter().filter_map(|it| it.trim_matches('\'').parse().ok());
                    let total = i64::try_from(integers.map(|it: i128| it).sum::<i128>()).ok();
                    assert_eq!(actual, total.map(|it| vec![Value::Integer(it)]), "{sql}");
                }
            }
        }
    }
}
