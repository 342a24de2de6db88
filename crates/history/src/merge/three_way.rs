//! Merges two changes of a row that no commit describes, as in a local table.
//!
//! Each side counts as one concurrent write without a time, like a value that a migration computed.

use anabranch_table::{MergeRule, Row, TableSchema, Value};

use super::cell::select_untimed_value;
use super::counter::add_difference;

/// Returns the merge of the rows that two `sides` made of `base`, or `None` for a conflict. The result
/// is not validated.
pub fn merge_rows(
    table: &TableSchema,
    base: Option<&Row>,
    sides: [Option<&Row>; 2],
) -> Option<Option<Row>> {
    match sides {
        [unchanged, row] | [row, unchanged] if unchanged == base => Some(row.cloned()),
        [None, None] => Some(None),
        [Some(left), Some(right)] => {
            let cells = table.columns.iter().enumerate().map(|(index, column)| {
                let base_cell = base.map(|row| &row[index]);
                merge_cells(column.merge_rule, base_cell, [&left[index], &right[index]])
            });
            cells.collect::<Option<_>>().map(Some)
        }
        _ => None,
    }
}

/// Like [`merge_rows`], for one cell. Without a `base`, both sides inserted its row.
pub(crate) fn merge_cells(
    rule: Option<MergeRule>,
    base: Option<&Value>,
    sides: [&Value; 2],
) -> Option<Value> {
    match sides {
        [unchanged, value] | [value, unchanged] if Some(unchanged) == base => Some(value.clone()),
        [left, right] if rule == Some(MergeRule::Sum) => {
            add_difference(left, base.unwrap_or(&Value::Integer(0)), right)
        }
        _ => select_untimed_value(sides, rule),
    }
}
