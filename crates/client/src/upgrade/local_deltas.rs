//! Applies the changes of a local table to other rows. Such a table has no commits to merge.

use anabranch_base::ErrorCode;
use anabranch_history::{RowDelta, add_difference};
use anabranch_table::{Key, MergeRule, Row, RowChange, Snapshot, TableSchema, Value, diff_rows};
use anabranch_tree::{NodeStore, Tree};
use itertools::Itertools;

use crate::{Error, Result};

/// The number of deltas that are applied to a tree together.
const BATCH_ROW_COUNT: usize = 16_384;

/// Returns the key and the delta of each row that differs from `before` to `after`, in key order.
pub(super) fn compute_row_deltas<'a>(
    nodes: &NodeStore,
    table: &'a TableSchema,
    before: &Tree,
    after: &Tree,
) -> impl Iterator<Item = Result<(Key, RowDelta)>> + use<'a> {
    let changes = diff_rows(nodes, table, before, after).map(|change| Ok(change?));
    changes.filter_map_ok(|change| {
        let delta = RowDelta::compute(table, change.before.as_ref(), change.after.as_ref())?;
        Some((change.key, delta))
    })
}

/// Applies sorted `deltas`. Fails with a conflict where a row is neither as the delta found it nor
/// as it left it, or where an updated row is invalid. UNIQUE, CHECK and foreign keys are not checked.
pub(super) fn apply_deltas(
    nodes: &NodeStore,
    snapshot: &mut Snapshot,
    table: &TableSchema,
    deltas: impl Iterator<Item = Result<(Key, RowDelta)>>,
) -> Result<()> {
    for batch in &deltas.chunks(BATCH_ROW_COUNT) {
        let mut changes = Vec::new();
        for item in batch {
            let (key, delta) = item?;
            let before = snapshot.get_row(nodes, table.id, &key)?;
            let after = apply_delta(table, &key, &delta, before.clone())?.ok_or_else(|| {
                let message =
                    format!("row {} of {} has changed since", table.format_key(&key), table.name);
                Error::refuse(ErrorCode::Conflict, message)
            })?;
            changes.push(RowChange { key, before, after });
        }
        changes.retain(|change| change.before != change.after);
        snapshot.apply_changes(nodes, &[(table.id, changes)])?;
    }
    Ok(())
}

/// Returns the new row, or `None` if `delta` does not fit `row`.
fn apply_delta(
    table: &TableSchema,
    key: &Key,
    delta: &RowDelta,
    row: Option<Row>,
) -> Result<Option<Option<Row>>> {
    let (cells, mut row) = match (delta, row) {
        (RowDelta::Update(cells), Some(row)) => (cells, row),
        (RowDelta::Update(_), None) => return Ok(None),
        (RowDelta::Insert(encoded) | RowDelta::Delete(encoded), row) => {
            let named = table.decode_row(key, encoded)?;
            let fits = row.is_none_or(|row| row == named);
            return Ok(fits.then(|| matches!(delta, RowDelta::Insert(_)).then_some(named)));
        }
    };
    for cell in cells {
        let Some(index) = table.get_column_index(cell.column) else { return Ok(None) };
        let value = match (table.columns[index].merge_rule, &row[index], &cell.before, &cell.after)
        {
            (
                Some(MergeRule::Sum),
                value,
                before @ Value::Integer(_),
                after @ Value::Integer(_),
            ) => add_difference(value, before, after),
            (_, value, before, after) if value == before || value == after => Some(after.clone()),
            (Some(_), _, _, after) => Some(after.clone()),
            _ => None,
        };
        let Some(value) = value else { return Ok(None) };
        row[index] = value;
    }
    Ok(table.validate_row(&row).is_ok().then_some(Some(row)))
}
