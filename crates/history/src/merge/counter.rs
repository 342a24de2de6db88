//! The arithmetic of `MERGE SUM`. Sums have 128 bits, so only a result can overflow.

use anabranch_table::{ColumnId, RowId, Value};

use super::cell::{Candidate, ColumnReference, DecodedWrite};
use super::row::RowMerger;
use crate::Result;
use crate::stamp::find_heads;

/// Returns `current + after - before`, or `None` unless all are integers and the result is one.
pub fn add_difference(current: &Value, before: &Value, after: &Value) -> Option<Value> {
    match (current, before, after) {
        (Value::Integer(current), Value::Integer(before), Value::Integer(after)) => {
            convert_sum(i128::from(*current) + i128::from(*after) - i128::from(*before))
        }
        _ => None,
    }
}

/// Adds the increments of `writes` to `value`. Returns `None` if the sum overflows.
pub(crate) fn add_increments(
    value: &Value,
    writes: &[DecodedWrite],
    column: ColumnId,
) -> Option<Value> {
    let increments: i128 = writes.iter().map(|write| get_increment(write, column)).sum();
    convert_sum(to_integer(Some(value)) + increments)
}

/// Merges a `MERGE SUM` cell. An insert or a delete resets the increments that it descends from.
/// `older_inserts`, if given, count instead of the change of `base`. Returns `None` for a conflict.
pub(crate) fn merge_counter(
    writes: &[DecodedWrite],
    at: ColumnReference,
    base: Option<&Value>,
    older_inserts: Option<Vec<Value>>,
) -> Option<Value> {
    let resets = find_heads(writes.iter().filter(|write| !write.is_update()), |write| &write.stamp);
    let inserts: Vec<_> = resets.iter().filter(|reset| !reset.is_delete()).collect();
    // A resolving insert repeats earlier increments.
    if inserts.len() > 1 && inserts.iter().any(|insert| insert.write.kind.is_resolution()) {
        return None;
    }
    let inserted: i128 =
        inserts.iter().map(|insert| to_integer(insert.get_written_value(at))).sum();
    let is_reset =
        |write: &&DecodedWrite| resets.iter().any(|reset| reset.stamp.descends_from(&write.stamp));
    let live_writes = writes.iter().filter(|write| !is_reset(write));
    let increments: i128 = live_writes.map(|write| get_increment(write, at.column.id)).sum();
    let base_changes =
        resets.iter().map(|reset| to_integer(base) - to_integer(reset.get_observed_value(at)));
    let base_change = match older_inserts {
        Some(values) => Some(values.iter().map(|value| to_integer(Some(value))).sum()),
        None => base_changes.min_by_key(|change| (change.abs(), *change)),
    };
    let sum = base_change.unwrap_or(to_integer(base)) + inserted + increments;
    convert_sum(sum)
}

/// If a reinsert is among the newest of `writes` to set the counter `at`, returns the values of the
/// older inserts that are concurrent with them, which only an earlier release has accepted. The rest of
/// the change of its base cell concerns the deleted row, and must not change the new one.
pub(super) fn find_concurrent_counters(
    rows: &RowMerger,
    row: &RowId,
    writes: &[DecodedWrite],
    at: ColumnReference,
) -> Result<Option<Vec<Value>>> {
    let resets = find_heads(writes.iter().filter(|it| !it.is_update()), |it| &it.stamp);
    if !resets.iter().any(|it| it.is_replacing_base_row()) {
        return Ok(None);
    }
    let prefix = resets.iter().map(|it| it.stamp.ancestors.get_prefix()).min().unwrap_or(0);
    let mut candidates = rows.list_inherited(row, at.column.id, prefix)?.candidates;
    candidates.retain(|candidate| !resets.iter().any(|it| candidate.is_seen_by(it)));
    let is_concurrent =
        |candidate: &Candidate| !resets.iter().any(|it| candidate.descends_from(it));
    let values =
        candidates.into_iter().map(|it| (!it.is_update && is_concurrent(&it)).then_some(it.value));
    Ok(values.collect())
}

fn get_increment(write: &DecodedWrite, column: ColumnId) -> i128 {
    let cell = write.find_cell_change(column);
    cell.map_or(0, |cell| to_integer(Some(&cell.after)) - to_integer(Some(&cell.before)))
}

fn to_integer(value: Option<&Value>) -> i128 {
    match value {
        Some(Value::Integer(integer)) => i128::from(*integer),
        _ => 0,
    }
}

fn convert_sum(sum: i128) -> Option<Value> {
    i64::try_from(sum).ok().map(Value::Integer)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_result_of_a_difference_can_overflow() {
        let [min, zero, max] = [i64::MIN, 0, i64::MAX].map(Value::Integer);
        assert_eq!(add_difference(&min, &min, &max), Some(max.clone()));
        assert_eq!(add_difference(&zero, &min, &max), None);
        assert_eq!(add_difference(&zero, &Value::Null, &max), None);
    }
}
