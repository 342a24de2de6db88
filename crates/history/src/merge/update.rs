//! Merges updates of `MERGE SUM`, `MAX` and `MIN` cells without reading the row's earlier writes.
//!
//! These are the cells that many clones write at once, so their rows have the longest windows. The
//! current value already summarizes the writes that an incoming update did not see. Each rule here
//! gives the result of the full evaluation, or declines.

use std::cmp::Ordering;

use anabranch_table::{MergeRule, Row, TableSchema, Value};

use super::cell::DecodedWrite;
use super::counter::add_difference;
use crate::{CellChange, RowDelta};

/// Returns `current` with the `incoming` writes merged, or `None` if that depends on earlier writes.
/// `base` is the row's base with its digest, which the merge has not changed.
pub(super) fn merge_updates(
    table: &TableSchema,
    current: &Row,
    base: Option<&(Row, [u8; 16])>,
    incoming: &[DecodedWrite],
) -> Option<Row> {
    let mut row = current.clone();
    for decoded @ DecodedWrite { stamp, write, is_bulk, .. } in incoming {
        let RowDelta::Update(cells) = &write.delta else { return None };
        let observed_digest = write.observed_base.as_ref().map(|base| &base.digest);
        if *is_bulk
            || write.kind.is_resolution()
            || decoded.is_structural()
            || observed_digest != base.map(|(_, digest)| digest)
        {
            return None;
        }
        for cell in cells {
            let index = table.get_column_index(cell.column)?;
            let base_cell = base.map(|(base_row, _)| &base_row[index]);
            row[index] = match table.columns[index].merge_rule? {
                MergeRule::Sum => add_difference(&row[index], &cell.before, &cell.after),
                // After a restore, `cell.before` can be from a lost commit and so prove nothing.
                MergeRule::Max | MergeRule::Min
                    if stamp.ancestors.get_prefix() == stamp.position =>
                {
                    Some(cell.after.clone())
                }
                MergeRule::Max => merge_extremum(&row[index], cell, base_cell, Ordering::Greater),
                MergeRule::Min => merge_extremum(&row[index], cell, base_cell, Ordering::Less),
                MergeRule::Latest => None,
            }?;
        }
    }
    table.validate_row(&row).is_ok().then_some(row)
}

/// A value wins against another if it compares as `winning_order`. For `MAX`: no candidate exceeds
/// `current`, so a written value that reaches it wins. A `current` that exceeds both the base and
/// what the author saw comes from a write that the author did not see, which stays a candidate.
fn merge_extremum(
    current: &Value,
    cell: &CellChange,
    base: Option<&Value>,
    winning_order: Ordering,
) -> Option<Value> {
    let is_superseded = |value: &Value| {
        *current != Value::Null && (*value == Value::Null || current.cmp(value) == winning_order)
    };
    if !is_superseded(&cell.after) {
        return Some(cell.after.clone());
    }
    (is_superseded(&cell.before) && base.is_none_or(is_superseded)).then(|| current.clone())
}
