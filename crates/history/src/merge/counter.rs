//! The arithmetic of `MERGE SUM`. Sums have 128 bits, so only a result can overflow.

use anabranch_table::{ColumnId, RowId, Value};

use super::cell::{ColumnReference, DecodedWrite};
use super::key_writes::KeyWrites;
use super::row::RowMerger;
use crate::stamp::find_heads;
use crate::{Result, RowWrite, WriteKind};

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
    let repeats_increments = |kind: WriteKind| kind.is_resolution() || kind == WriteKind::KeyUpdate;
    if inserts.len() > 1 && inserts.iter().any(|insert| repeats_increments(insert.write.kind)) {
        return None;
    }
    let is_move_to_free_key =
        |write: &RowWrite| write.kind == WriteKind::KeyUpdate && write.observed_base.is_none();
    if base.is_some() && inserts.iter().any(|insert| is_move_to_free_key(&insert.write)) {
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

/// Returns whether a newest insert among `writes` is concurrent with an insert of `row` at an older
/// version, and one of the two is a key update. Their values of the counter `column` then conflict.
pub(super) fn has_key_update_across_versions(
    rows: &RowMerger,
    row: &RowId,
    writes: &[DecodedWrite],
    column: ColumnId,
) -> Result<bool> {
    let resets = find_heads(writes.iter().filter(|write| !write.is_update()), |write| &write.stamp);
    let prefix = resets.iter().map(|it| it.stamp.ancestors.get_prefix()).max().unwrap_or(0);
    let older = KeyWrites::read_older(rows, row, prefix)?;
    let is_concurrent = |old: &DecodedWrite| {
        !resets.iter().any(|it| it.stamp.includes(&old.stamp) || old.stamp.includes(&it.stamp))
    };
    for (version, old) in older.find_heads(|write| !write.is_update()) {
        let has_key_update = resets.iter().any(|new| {
            !new.is_delete() && [old.write.kind, new.write.kind].contains(&WriteKind::KeyUpdate)
        });
        if has_key_update && !old.is_delete() && is_concurrent(old) {
            // Only the migrations after `version` must copy the column.
            let (writes, versions) = (rows.get_writes(), *version..=*version);
            let since = KeyWrites::read(writes, row, versions, rows.version, prefix)?;
            if since.copied_columns.contains(&column) {
                return Ok(true);
            }
        }
    }
    Ok(false)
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
