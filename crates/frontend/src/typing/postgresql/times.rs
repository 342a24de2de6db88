//! Intervals, and PostgreSQL's functions of times. The time zone is UTC.

use anabranch_table::ColumnType;

use super::apply_function;
use super::extended::{convert_extended, create_extended_error};
use crate::typing::conversions::is_untyped;
use crate::typing::{Inference, ValueType, create_call};
use crate::{
    CAST_FUNCTION, CLOCK_FUNCTION, Call, Expression, INTERVAL_AGGREGATE_FUNCTION,
    INTERVAL_KEY_FUNCTION, Operator, Result, StatementError, TIME_ARITHMETIC_FUNCTION,
};

pub(crate) const INTERVAL_TYPE: &str = "INTERVAL";

/// The parser's call for `extract(field FROM value)`. Unlike `date_part`, it is a `numeric` in PostgreSQL.
pub(crate) const EXTRACT_FUNCTION: &str = "extract";

const TIME_TYPES: ValueType = ValueType::TIMESTAMP.union(ValueType::DATE_TEXT);

/// Makes `value`, an interval, compare by its length.
pub(super) fn apply_interval_key(value: &mut Expression) {
    apply_function(value, INTERVAL_KEY_FUNCTION, [], ValueType::BLOB);
}

/// Casts `value` to a TIMESTAMP, unless it is one.
fn convert_time(inference: &mut Inference, value: &mut Expression) -> Result<()> {
    if !value.value_type.is_timestamp() {
        let arguments =
            vec![std::mem::take(value), Expression::from_text(ColumnType::Timestamp.as_str())];
        let call = Call { name: CAST_FUNCTION.into(), ..Call::default() };
        *value = create_call(inference, call.into(), arguments)?;
    }
    Ok(())
}

/// Returns the node for arithmetic on a time or an interval, if PostgreSQL has that operation. A literal or a
/// parameter takes the type that it would take there.
pub(super) fn translate_time_arithmetic(
    inference: &mut Inference,
    operator: Operator,
    operands: &mut Vec<Expression>,
) -> Result<Option<Expression>> {
    use Operator::{Add, Divide, Multiply, Negate, Subtract};
    let is_interval = |value: &Expression| value.value_type == ValueType::INTERVAL;
    let is_time = |value: &Expression| value.value_type.is_only(TIME_TYPES);
    if !matches!(operator, Add | Subtract | Multiply | Divide | Negate)
        || !operands.iter().any(|it| is_interval(it) || it.value_type.is_timestamp())
    {
        return Ok(None);
    }
    let is_open = |value: &Expression| is_untyped(value) || value.value_type.is_empty();
    // The time comes first in a sum, and the interval in a product.
    if let [left, right] = &mut operands[..]
        && (operator == Add && is_time(right) || operator == Multiply && is_interval(right))
    {
        std::mem::swap(left, right);
    }
    let (operation, value_type) = match (operator, &mut operands[..]) {
        (Negate, [value]) if is_interval(value) => {
            operands.push(Expression::from_text("0"));
            operands.reverse();
            ("interval - interval", ValueType::INTERVAL)
        }
        (Subtract, [left, right])
            if [&*left, right].iter().all(|it| is_time(it) || is_open(it)) =>
        {
            let is_date =
                |it: &Expression| it.value_type.is_only(ValueType::DATE | ValueType::DATE_TEXT);
            if [&*left, right].iter().all(|it| is_date(it) || is_open(it)) {
                let subject = "the difference of two dates, unlike that of two timestamps,";
                return Err(StatementError::Unsupported(subject.into()));
            }
            convert_time(inference, left)?;
            convert_time(inference, right)?;
            ("time - time", ValueType::INTERVAL)
        }
        (Add | Subtract, [left, right])
            if is_time(left) && (is_interval(right) || is_open(right)) =>
        {
            convert_time(inference, left)?;
            convert_interval(inference, right)?;
            (
                if operator == Add { "time + interval" } else { "time - interval" },
                left.value_type | ValueType::LOCAL_TIME,
            )
        }
        (Add | Subtract, both) if both.iter().all(|it| is_interval(it) || is_open(it)) => {
            both.iter_mut().try_for_each(|value| convert_interval(inference, value))?;
            (
                if operator == Add { "interval + interval" } else { "interval - interval" },
                ValueType::INTERVAL,
            )
        }
        (Multiply | Divide, [left, right])
            if is_interval(left)
                && (right.value_type.is_only(ValueType::ANY_NUMBER) || is_open(right)) =>
        {
            inference.expect_type(right, ColumnType::Real);
            (
                if operator == Multiply { "interval * number" } else { "interval / number" },
                ValueType::INTERVAL,
            )
        }
        _ => return Ok(None),
    };
    operands.push(Expression::from_text(operation));
    Ok(Some(Expression::from_call(TIME_ARITHMETIC_FUNCTION, std::mem::take(operands), value_type)))
}

fn convert_interval(inference: &mut Inference, value: &mut Expression) -> Result<()> {
    match value.value_type {
        ValueType::INTERVAL => Ok(()),
        _ => convert_extended(inference, value, INTERVAL_TYPE),
    }
}

/// Returns the type that `extract` has for `field`.
fn get_field_type(field: &Expression) -> ValueType {
    match field.get_text().unwrap_or_default().to_ascii_lowercase().trim_end_matches('s') {
        "epoch" | "millisecond" | "second" => ValueType::FRACTIONAL_FIELD,
        _ => ValueType::WHOLE_FIELD,
    }
}

/// Returns the type of `operator`, for which `value_type` is the union of the operands' REAL kinds.
pub(in crate::typing) fn infer_field_arithmetic(
    operator: Operator,
    value_type: ValueType,
) -> Result<ValueType> {
    let has_fraction =
        value_type.intersects(ValueType::ANY_FIELD) && value_type != ValueType::WHOLE_FIELD;
    match operator {
        // SQLite would make the operands integers.
        Operator::Remainder if has_fraction => Err(StatementError::Invalid(
            "% on a fraction that extract() yields is not supported; cast it with ::bigint".into(),
        )),
        Operator::Divide if value_type == ValueType::WHOLE_FIELD => Ok(ValueType::FRACTIONAL_FIELD),
        _ => Ok(value_type),
    }
}

/// See [`super::translate_call`].
pub(super) fn translate_time_call(
    inference: &mut Inference,
    call: &mut Box<Call>,
    arguments: &mut Vec<Expression>,
) -> Result<Option<Expression>> {
    let get_now = || Expression::from_call("now", Vec::new(), ValueType::TIMESTAMP);
    let (name, value_type) = match (call.name.as_str(), &mut arguments[..]) {
        ("transaction_timestamp", []) => return Ok(Some(get_now())),
        // The clock has whole milliseconds, so it can precede the start of the transaction.
        ("statement_timestamp", []) => {
            let clock = Expression::from_call(
                CLOCK_FUNCTION,
                vec![Expression::from_text("now")],
                ValueType::TIMESTAMP,
            );
            *arguments = vec![get_now(), clock];
            ("max", ValueType::TIMESTAMP)
        }
        ("timezone", [zone, time]) => {
            let is_utc = |name: &str| {
                ["UTC", "Etc/UTC", "GMT"].iter().any(|it| name.eq_ignore_ascii_case(it))
            };
            if !zone.get_text().is_some_and(is_utc) {
                return Err(StatementError::Unsupported(
                    "a time zone other than the literal 'UTC'".into(),
                ));
            }
            convert_time(inference, time)?;
            time.value_type = match time.value_type {
                ValueType::LOCAL_TIME => ValueType::TIMESTAMP,
                _ => ValueType::LOCAL_TIME,
            };
            return Ok(arguments.pop());
        }
        (name @ ("date_part" | EXTRACT_FUNCTION), [field, value]) => {
            inference.expect_type(field, ColumnType::Text);
            let value_type =
                if name == EXTRACT_FUNCTION { get_field_type(field) } else { ValueType::REAL };
            if value.value_type == ValueType::INTERVAL {
                (crate::INTERVAL_PART_FUNCTION, value_type)
            } else {
                convert_time(inference, value).map(|()| ("date_part", value_type))?
            }
        }
        ("date_trunc", [field, time]) => {
            inference.expect_type(field, ColumnType::Text);
            convert_time(inference, time)?;
            let is_local = time.value_type == ValueType::LOCAL_TIME;
            ("date_trunc", if is_local { ValueType::LOCAL_TIME } else { ValueType::TIMESTAMP })
        }
        (name @ ("avg" | "max" | "min" | "sum"), [value])
            if value.value_type == ValueType::INTERVAL =>
        {
            if call.is_distinct {
                return Err(create_extended_error("DISTINCT on", ValueType::INTERVAL));
            }
            let name = Expression::from_text(name);
            *arguments = vec![super::join_rows(call, arguments.remove(0)), name];
            (INTERVAL_AGGREGATE_FUNCTION, ValueType::INTERVAL)
        }
        _ => return Ok(None),
    };
    Ok(Some(Expression::from_call(name, std::mem::take(arguments), value_type)))
}
