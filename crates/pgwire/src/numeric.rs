//! Parameters of PostgreSQL's type `numeric`, which has more digits than an INTEGER or a REAL.

use anabranch_table::{ColumnType, TableError, Value};

/// Returns the text of a finite binary `numeric`, whose digits are in base 10,000.
pub(crate) fn format_binary_numeric(bytes: &[u8]) -> Option<String> {
    let (words, []) = bytes.as_chunks() else { return None };
    let words: Vec<_> = words.iter().copied().map(i16::from_be_bytes).collect();
    let [count, weight, sign @ (0 | 0x4000), scale @ (0..), digits @ ..] = &words[..] else {
        return None;
    };
    if usize::try_from(*count) != Ok(digits.len()) || digits.iter().any(|d| !(0..=9999).contains(d))
    {
        return None;
    }
    let format_digit = |index: i32| {
        let digit = usize::try_from(index).ok().and_then(|index| digits.get(index));
        format!("{:04}", digit.unwrap_or(&0))
    };
    let (point, scale) = (i32::from(*weight) + 1, *scale as usize);
    let whole: String = (0..point).map(format_digit).collect();
    let fraction: String = (point..).take(scale.div_ceil(4)).map(format_digit).collect();
    let (sign, separator) = (if *sign == 0 { "" } else { "-" }, if scale == 0 { "" } else { "." });
    Some(format!("{sign}{:0>1}{separator}{fraction:.scale$}", whole.trim_start_matches('0')))
}

/// Returns the significant digits of the decimal `text`, and the power of ten of the last one.
fn split_decimal(text: &str) -> Option<(String, i64)> {
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let mantissa = mantissa.trim_start_matches(['+', '-']);
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = [whole, fraction].concat();
    let zero_count = digits.len() - digits.trim_end_matches('0').len();
    let exponent =
        i64::from(exponent.parse::<i32>().ok()?) + zero_count as i64 - fraction.len() as i64;
    let digits = digits.trim_matches('0');
    Some((digits.to_owned(), if digits.is_empty() { 0 } else { exponent }))
}

/// Returns the REAL that is nearest to `text`, even if a column would refuse to round it.
pub(crate) fn parse_nearest_real(text: &str) -> Result<Value, TableError> {
    match text.trim().parse() {
        Ok(real) => ColumnType::Real.coerce(Value::Real(real)),
        Err(_) => ColumnType::Real.parse_text(text),
    }
}

/// Returns an INTEGER or a REAL with all the digits of `text`, or fails. A whole number is an
/// INTEGER, unless it `may_divide`: the division of two INTEGERs truncates.
pub(crate) fn parse_numeric(text: &str, may_divide: bool) -> Result<Value, TableError> {
    let real = match parse_nearest_real(text)? {
        Value::Real(real) => real,
        other => return Ok(other),
    };
    let decimal = split_decimal(text.trim());
    let integer = decimal.as_ref().filter(|_| !may_divide).and_then(|(digits, exponent)| {
        let zeros = "0".repeat(usize::try_from(*exponent).ok().filter(|count| *count < 19)?);
        format!("{}0{digits}{zeros}", if real < 0.0 { "-" } else { "" }).parse().ok()
    });
    match integer {
        Some(integer) => Ok(Value::Integer(integer)),
        None if real.is_finite() && decimal == split_decimal(&format!("{real:e}")) => {
            Ok(Value::Real(real))
        }
        None => Err(TableError::InvalidValue {
            value: Value::from(text).to_sql_literal().chars().take(60).collect(),
            column_type: ColumnType::Real,
            reason: "a numeric parameter must not lose digits; send it as float8 or as text",
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn binary_numeric_keeps_its_scale() {
        for (words, expected) in [
            (&[0_i16, 0, 0, 0][..], "0"),
            (&[1, 2, 0x4000, 0, 12], "-1200000000"),
            (&[2, 0, 0, 3, 3, 2500], "3.250"),
            (&[1, -2, 0, 6, 1200], "0.000012"),
        ] {
            let bytes: Vec<_> = words.iter().flat_map(|word| word.to_be_bytes()).collect();
            assert_eq!(format_binary_numeric(&bytes).unwrap(), expected);
        }
    }

    #[test]
    fn numeric_is_exact_or_refused() {
        for (text, may_divide, expected) in [
            ("9007199254740993.0", false, Some(Value::Integer(9_007_199_254_740_993))),
            ("9007199254740993.0", true, None),
            ("-1.20e3", false, Some(Value::Integer(-1200))),
            ("3", true, Some(Value::Real(3.0))),
            ("0.00", true, Some(Value::Real(0.0))),
            ("0.10", false, Some(Value::Real(0.1))),
            ("18446744073709551615", false, None),
            ("1e-400", false, None),
        ] {
            assert_eq!(parse_numeric(text, may_divide).ok(), expected, "{text}");
        }
    }
}
