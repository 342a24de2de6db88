//! Divides the net change of one row among the commits of an entry.
//!
//! A commit keeps its own write wherever that is what happened on the branch. The rest of the net
//! change goes to the last commit that can have caused it.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, Key, MergeRule, Row, TableSchema, Value};
use itertools::Itertools;

use crate::changeset::get_column_index;
use crate::{CellChange, Result, RowDelta};

/// A write or an amendment that concerns the row.
#[derive(Clone)]
pub(super) struct RowCause<'a> {
    pub offset: usize,
    pub delta: Cow<'a, RowDelta>,
    /// False for an amendment and for a write at an older version, whose values say nothing about the row.
    pub is_direct: bool,
    /// Whether the author had seen all earlier entries.
    pub has_seen_log: bool,
}

/// Returns at most one delta for each commit. `causes` are ordered by offset.
pub(super) fn divide_row_change(
    table: &TableSchema,
    key: &Key,
    causes: &[RowCause],
    net_delta: Option<RowDelta>,
    default_offset: usize,
) -> Result<Vec<(usize, RowDelta)>> {
    let has_only_updates = causes.iter().all(|cause| get_cells(&cause.delta).is_some());
    if let Some(net_cells) = net_delta.as_ref().map_or(Some(&[][..]), get_cells)
        && has_only_updates
    {
        return Ok(divide_update(table, causes, net_cells, default_offset));
    }
    if causes.len() > 1
        && causes.iter().all(|cause| cause.is_direct)
        && let Some(parts) = replay_writes(table, key, causes, net_delta.as_ref())?
    {
        return Ok(parts);
    }
    let offset = causes.last().map_or(default_offset, |cause| cause.offset);
    Ok(Vec::from_iter(net_delta.map(|delta| (offset, delta))))
}

fn get_cells(delta: &RowDelta) -> Option<&[CellChange]> {
    if let RowDelta::Update(cells) = delta { Some(cells) } else { None }
}

/// Returns each commit's own change, if `causes` follow from each other and add up to `net_delta`.
fn replay_writes(
    table: &TableSchema,
    key: &Key,
    causes: &[RowCause],
    net_delta: Option<&RowDelta>,
) -> Result<Option<Vec<(usize, RowDelta)>>> {
    // Only an insert or a delete has a whole row. The updates before it are undone on that row.
    let Some(count) = causes.iter().position(|it| get_cells(&it.delta).is_none()) else {
        return Ok(None);
    };
    if count > 0 && matches!(*causes[count].delta, RowDelta::Insert(_)) {
        return Ok(None);
    }
    let undo =
        |row, cause: &RowCause| RowDelta::clone(&cause.delta).invert().apply(table, key, row);
    let first_row = causes[..=count].iter().rev().try_fold(None, undo)?;
    let (mut row, mut parts) = (first_row.clone(), Vec::new());
    for causes in causes.chunk_by(|left, right| left.offset == right.offset) {
        let before = row.clone();
        for cause in causes {
            if !starts_from(table, &cause.delta, row.as_ref())? {
                return Ok(None);
            }
            row = cause.delta.apply(table, key, row)?;
        }
        let delta = RowDelta::compute(table, before.as_ref(), row.as_ref());
        parts.extend(delta.map(|delta| (causes[0].offset, delta)));
    }
    let total = RowDelta::compute(table, first_row.as_ref(), row.as_ref());
    Ok((total.as_ref() == net_delta).then_some(parts))
}

fn starts_from(table: &TableSchema, delta: &RowDelta, row: Option<&Row>) -> Result<bool> {
    Ok(match (delta, row) {
        (RowDelta::Insert(_), None) => true,
        (RowDelta::Delete(deleted), Some(row)) => *deleted == table.encode_row(row),
        (RowDelta::Update(cells), Some(row)) => {
            let compare =
                |it: &CellChange| Ok(row[get_column_index(table, it.column)?] == it.before);
            cells.iter().map(compare).collect::<Result<Vec<_>>>()?.into_iter().all(|it| it)
        }
        _ => false,
    })
}

fn divide_update(
    table: &TableSchema,
    causes: &[RowCause],
    net_cells: &[CellChange],
    default_offset: usize,
) -> Vec<(usize, RowDelta)> {
    let written_cells = causes.iter().flat_map(|it| get_cells(&it.delta).unwrap_or_default());
    let columns: BTreeSet<ColumnId> = written_cells.chain(net_cells).map(|it| it.column).collect();
    let last_indirect = causes.iter().rfind(|cause| !cause.is_direct);
    let default_offset = last_indirect.map_or(default_offset, |cause| cause.offset);
    let mut parts = BTreeMap::<usize, Vec<CellChange>>::new();
    for column in table.columns.iter().filter(|column| columns.contains(&column.id)) {
        let is_in_column = |cell: &&CellChange| cell.column == column.id;
        let writes = (causes.iter())
            .filter_map(|it| Some((it, get_cells(&it.delta)?.iter().find(is_in_column)?)))
            .collect_vec();
        let (mut value, steps) = match net_cells.iter().find(is_in_column) {
            Some(net) => {
                (net.before.clone(), list_steps(&writes, net, column.merge_rule, default_offset))
            }
            // A merge rule accepts writes whose author saw another value than the branch had.
            None if last_indirect.is_none()
                && (column.merge_rule.is_none() || writes.iter().all(|it| it.0.has_seen_log))
                && writes.iter().circular_tuple_windows().all(|(a, b)| a.1.after == b.1.before) =>
            {
                let steps = writes.iter().map(|(cause, cell)| (cause.offset, cell.after.clone()));
                (writes[0].1.before.clone(), steps.collect())
            }
            None => continue,
        };
        for (offset, after) in steps {
            let before = std::mem::replace(&mut value, after.clone());
            if before != after {
                parts.entry(offset).or_default().push(CellChange {
                    column: column.id,
                    before,
                    after,
                });
            }
        }
    }
    parts.into_iter().map(|(offset, cells)| (offset, RowDelta::Update(cells))).collect()
}

/// Returns the value of a cell after each commit that may change it. The last one is `net.after`.
fn list_steps(
    writes: &[(&RowCause, &CellChange)],
    net: &CellChange,
    rule: Option<MergeRule>,
    default_offset: usize,
) -> BTreeMap<usize, Value> {
    let (mut steps, mut value) = (BTreeMap::new(), net.before.clone());
    for (cause, cell) in writes.iter().filter(|(cause, _)| cause.is_direct) {
        value = match (rule, &value, &cell.before, &cell.after) {
            (
                Some(MergeRule::Sum),
                Value::Integer(sum),
                Value::Integer(old),
                Value::Integer(new),
            ) => Value::Integer(sum.wrapping_add(new.wrapping_sub(*old))),
            _ if cell.before == value || cell.after == net.after => cell.after.clone(),
            _ => continue,
        };
        steps.insert(cause.offset, value.clone());
    }
    if value != net.after {
        let last_indirect = writes.iter().rfind(|(cause, _)| !cause.is_direct);
        let offset = last_indirect.or(writes.last()).map_or(default_offset, |it| it.0.offset);
        let offset = steps.keys().copied().fold(offset, usize::max);
        steps.insert(offset, net.after.clone());
    }
    steps
}
