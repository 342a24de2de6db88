//! Maps the operands of a scan to key ranges.
//!
//! SQLite passes operands before it applies affinity, and does not say which affinity the comparison
//! has. The ranges cover every row that matches under any of them.

use std::ops::Bound;

use anabranch_table::{
    AsValueRef, ColumnType, KeyRange, TableSchema, Value, ValueRef, append_key_cell,
};
use rusqlite::fallible_streaming_iterator::FallibleStreamingIterator;
use rusqlite::types::ValueRef as RawValue;
use rusqlite::vtab::Filters;

use super::plan::{Operator, Term};
use crate::SqlError;

/// The number of ranges beyond which a further IN list is left for SQLite to test.
const MAX_RANGE_PRODUCT: usize = 10_000;
/// Integers up to this magnitude are exact as a REAL.
const MAX_EXACT_REAL: u64 = 1 << 53;
/// A number of microseconds above the magnitude of every timestamp.
const TIMESTAMP_BOUND: i64 = 1 << 58;

/// Where an operand lies among the values of a column type.
#[derive(Debug, PartialEq)]
pub(super) enum Operand {
    /// It compares as this value, which may be NULL.
    Exact(Value),
    /// It equals no value, and none lies between it and this one.
    Adjacent(Value),
    /// It equals no value.
    Unequal,
    /// It may equal several texts: under numeric affinity, 5 equals both '05' and '5.0'.
    Number(f64),
    /// It may equal any value.
    Unknown,
}

pub(super) fn convert_operand(raw: RawValue<'_>, column_type: ColumnType) -> Operand {
    use ColumnType as Type;
    match (raw, column_type) {
        (RawValue::Null, _) => Operand::Exact(Value::Null),
        (RawValue::Blob(bytes), Type::Blob) => Operand::Exact(Value::Blob(bytes.to_vec())),
        (RawValue::Blob(_), _) | (_, Type::Blob) => Operand::Unequal,
        (RawValue::Text(bytes), _) => {
            str::from_utf8(bytes).map_or(Operand::Unknown, |text| convert_text(text, column_type))
        }
        (RawValue::Integer(integer), Type::Integer) => Operand::Exact(Value::Integer(integer)),
        (RawValue::Integer(integer), Type::Real) if integer.unsigned_abs() <= MAX_EXACT_REAL => {
            Operand::Exact(Value::Real(integer as f64))
        }
        (RawValue::Integer(bit @ (0 | 1)), Type::Boolean) => {
            Operand::Exact(Value::Boolean(bit == 1))
        }
        (RawValue::Integer(_), Type::Boolean) => Operand::Unequal,
        // Adding zero turns negative zero into zero.
        (RawValue::Real(real), Type::Real) => Operand::Exact(Value::Real(real + 0.0)),
        (RawValue::Real(real), Type::Integer) => column_type
            .coerce(Value::Real(real))
            .map_or(Operand::Adjacent(Value::Integer(real as i64)), Operand::Exact),
        (RawValue::Integer(integer), Type::Text | Type::Json) => Operand::Number(integer as f64),
        (RawValue::Real(real), Type::Text | Type::Json) => Operand::Number(real),
        _ => Operand::Unknown,
    }
}

fn convert_text(text: &str, column_type: ColumnType) -> Operand {
    match column_type {
        ColumnType::Text => Operand::Exact(Value::Text(text.to_owned())),
        ColumnType::Json => Operand::Exact(Value::Json(text.to_owned())),
        ColumnType::Timestamp => {
            let get_value = |ordinal| Value::Timestamp(ordinal as i64 - TIMESTAMP_BOUND);
            locate_text(text, column_type, 2 * TIMESTAMP_BOUND as u128, get_value)
        }
        ColumnType::Uuid => {
            locate_text(text, column_type, u128::MAX, |ordinal| Value::Uuid(ordinal.to_be_bytes()))
        }
        _ => match text.parse() {
            Ok(integer) => convert_operand(RawValue::Integer(integer), column_type),
            // Only SQLite knows exactly which number such a text denotes.
            Err(_) if text.bytes().any(|byte| byte.is_ascii_digit()) => Operand::Unknown,
            Err(_) => Operand::Unequal,
        },
    }
}

/// Locates `text` among the values `get_value(0..=last_ordinal)`, whose spellings never descend.
/// A prefix such as `'2026-03'` is no value, but it is a usable bound.
fn locate_text(
    text: &str,
    column_type: ColumnType,
    last_ordinal: u128,
    get_value: impl Fn(u128) -> Value,
) -> Operand {
    let parsed = column_type.parse_text(text).ok();
    if let Some(value) = parsed.filter(|value| value.to_string() == text) {
        return Operand::Exact(value);
    }
    let (mut low, mut high) = (0, last_ordinal);
    while low < high {
        let middle = low.midpoint(high);
        if get_value(middle).to_string().as_str() < text { low = middle + 1 } else { high = middle }
    }
    Operand::Adjacent(get_value(low))
}

/// A term with its operand. Only an IN list has other than one operand.
pub(super) struct Condition {
    pub(super) term: Term,
    operands: Vec<Operand>,
}

impl Condition {
    /// Returns the sorted, distinct values that satisfy an equality, or `None` if any value may.
    pub(super) fn get_matching_values(&self) -> Option<Vec<ValueRef<'_>>> {
        if self.term.operator == Operator::Spells {
            return None;
        }
        let matches_null = matches!(self.term.operator, Operator::Is | Operator::IsNull);
        let mut values = Vec::new();
        for operand in &self.operands {
            match operand {
                Operand::Number(_) | Operand::Unknown => return None,
                Operand::Exact(value) if matches_null || !value.is_null() => {
                    values.push(value.as_value_ref())
                }
                _ => {}
            }
        }
        values.sort_unstable();
        values.dedup();
        Some(values)
    }

    /// Returns the operand of [`Operator::Spells`].
    pub(super) fn get_spelled_value(&self) -> Option<ValueRef<'_>> {
        match (self.term.operator, &self.operands[..]) {
            (Operator::Spells, [Operand::Exact(value)]) => Some(value.as_value_ref()),
            _ => None,
        }
    }

    /// Returns the operand of a single equality between a text column and a number.
    pub(super) fn get_equal_number(&self) -> Option<f64> {
        match (self.term.operator, &self.operands[..]) {
            (Operator::Equal | Operator::Is, [Operand::Number(number)]) => Some(*number),
            _ => None,
        }
    }

    fn get_bound(&self) -> Option<Bound<ValueRef<'_>>> {
        let is_strict =
            matches!(self.term.operator, Operator::Greater | Operator::Less | Operator::IsNotNull);
        match &self.operands[..] {
            [Operand::Exact(value)] if is_strict => Some(Bound::Excluded(value.as_value_ref())),
            [Operand::Exact(value) | Operand::Adjacent(value)] => {
                Some(Bound::Included(value.as_value_ref()))
            }
            _ => None,
        }
    }
}

/// Pairs each of `terms` with its operands from `arguments`.
pub(super) fn read_conditions(
    schema: &TableSchema,
    terms: &[Term],
    arguments: &Filters<'_>,
) -> Result<Vec<Condition>, SqlError> {
    let mut conditions = Vec::with_capacity(terms.len());
    let mut values = arguments.iter().enumerate();
    for &term in terms {
        let column_type = schema.columns[term.column].column_type;
        let mut operands = Vec::new();
        match values.next().filter(|_| term.operator.has_operand()) {
            Some((position, _)) if term.operator == Operator::In => {
                let mut list = arguments.in_values(position)?;
                while let Some(value) = list.next()? {
                    operands.push(convert_operand(value.get_raw(), column_type));
                }
            }
            Some((_, value)) => operands.push(convert_operand(value, column_type)),
            None => operands.push(Operand::Exact(Value::Null)),
        }
        conditions.push(Condition { term, operands });
    }
    Ok(conditions)
}

/// Returns ascending, disjoint ranges that cover `conditions`: equalities on the leading cells of a
/// key, then bounds on the next.
pub(super) fn build_key_ranges<'a>(
    conditions: impl Iterator<Item = &'a Condition>,
) -> Vec<KeyRange> {
    let mut prefixes = vec![Vec::new()];
    let (mut lower, mut upper) = (Bound::Unbounded, Bound::Unbounded);
    for condition in conditions {
        let operator = condition.term.operator;
        if operator.is_equality() {
            let is_affordable = |values: &Vec<_>| {
                prefixes.len().min(values.len()) <= 1
                    || prefixes.len() * values.len() <= MAX_RANGE_PRODUCT
            };
            let Some(values) = condition.get_matching_values().filter(is_affordable) else { break };
            let extend = |prefix: &Vec<u8>, value| {
                let mut extended = prefix.clone();
                append_key_cell(value, &mut extended);
                extended
            };
            prefixes = prefixes
                .iter()
                .flat_map(|prefix| values.iter().map(|value| extend(prefix, *value)))
                .collect();
        } else if operator.has_operand() && condition.operands == [Operand::Exact(Value::Null)] {
            return Vec::new();
        } else {
            if lower == Bound::Unbounded {
                lower = Bound::Excluded(ValueRef::Null);
            }
            if let Some(bound) = condition.get_bound() {
                *(if operator.is_upper_bound() { &mut upper } else { &mut lower }) = bound;
            }
        }
    }
    let suffix = KeyRange::from_bounds([ValueRef::Null; 0], lower, upper);
    let create_range = |prefix: Vec<u8>| KeyRange {
        start: [&prefix[..], &suffix.start].concat(),
        end: [&prefix[..], &suffix.end].concat(),
    };
    prefixes.into_iter().map(create_range).filter(|range| range.start < range.end).collect()
}
