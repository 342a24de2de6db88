//! Resolves conflicts with the rows that SQL statements write.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_base::ErrorCode;
use anabranch_history::{CellChange, Conflict, ConflictKind, Side};
use anabranch_sql::{ReadColumns, ReadLog, ReadSet, RowOrigin, Transaction};
use anabranch_table::{
    ColumnId, DuplicateRule, MergeRule, Row, RowChange, RowId, Snapshot, TableSchema, Value,
};
use itertools::Itertools;

use super::duplicate_parents::{check_children_of_duplicates, index_moved_rows};
use crate::merging::Merging;
use crate::merging::stop::Stop;
use crate::{Error, Result};

fn is_counter(table: &TableSchema, index: usize) -> bool {
    table.columns[index].merge_rule == Some(MergeRule::Sum)
}

/// Returns `current + after - before`, or `None` unless all are integers and the result is one.
fn add_difference(current: &Value, before: &Value, after: &Value) -> Option<Value> {
    let [&Value::Integer(current), &Value::Integer(before), &Value::Integer(after)] =
        [current, before, after]
    else {
        return None;
    };
    current.checked_add(after.checked_sub(before)?).map(Value::Integer)
}

/// Returns `row` with the differences of `cells` subtracted, except for those that overflow.
fn subtract_increments(table: &TableSchema, mut row: Row, cells: &[CellChange]) -> Row {
    for CellChange { column, before, after } in cells {
        if let Some(index) = table.get_column_index(*column)
            && let Some(sum) = add_difference(&row[index], after, before)
        {
            row[index] = sum;
        }
    }
    row
}

fn list_columns(conflict: &Conflict, table: &TableSchema) -> Vec<usize> {
    conflict.columns.iter().filter_map(|name| table.find_column_index(name)).collect()
}

fn list_differing_columns(left: &Row, right: &Row) -> Vec<usize> {
    (0..left.len()).filter(|&index| left[index] != right[index]).collect()
}

/// Returns whether the statements assigned a cell of `row` the value that it had. Unless `columns`
/// is empty, the cell must be in one of them.
fn has_unchanged_assignment(read_set: &ReadSet, row: &RowId, columns: &[ColumnId]) -> bool {
    let assigned = read_set.assigned_cells.as_ref().and_then(|cells| cells.get(row));
    assigned.is_some_and(|it| columns.is_empty() || columns.iter().any(|id| it.contains(id)))
}

/// Returns the error for a write to another row that has the former key of the untraced move
/// `conflict`. That write would supersede the conflicting one.
fn refuse_write_to_former_key(stop: &Stop, conflict: &Conflict) -> Error {
    let message = format!(
        "the statements write another row under the key of a conflict: {}",
        conflict.message
    );
    let option = if stop.incoming_side == Side::Ours { "--theirs" } else { "--ours" };
    let hint = format!(
        "run `anabranch resolve {option} TABLE KEY...` for that conflict, and then repeat its write"
    );
    Error::refuse_with_hint(ErrorCode::Usage, message, hint)
}

/// Returns the error for statements that write a conflicting counter, and not the `unwritten` cells of
/// its conflict. Only a write of the whole row resolves that of a counter.
fn refuse_partial_write(conflict: &Conflict, table: &TableSchema, unwritten: &[usize]) -> Error {
    let names = unwritten.iter().map(|&index| &table.columns[index].name).join(", ");
    let message = format!(
        "the statements write a MERGE SUM cell of a conflict, but not {names}: {}",
        conflict.message
    );
    let hint = format!("also assign {names} in the statements");
    Error::refuse_with_hint(ErrorCode::Usage, message, hint)
}

/// Returns the error for a cascade that reaches the row of `conflict` through only one side's reference.
fn refuse_cascade(conflict: &Conflict) -> Error {
    let message = format!(
        "the statements cascade to a row that has another parent on one side: {}",
        conflict.message
    );
    let hint =
        "begin the statements with an UPDATE of that reference, or with a DELETE of that row";
    Error::refuse_with_hint(ErrorCode::Usage, message, hint)
}

impl Merging<'_> {
    /// Records the writes of `sql` and returns the number of conflicts that they concern.
    pub(super) fn record_legacy_sql(&mut self, stop: &Stop, sql: &str) -> Result<usize> {
        let (history, version) = (self.update.get_history(), stop.conflicts[0].version);
        let nodes = history.get_nodes();
        let merged = history.get_head_at(&stop.conflicted, version)?;
        let Transaction { snapshot: edited, reads, read_set, .. } =
            self.run_statements(&merged, sql)?;
        let moved_rows = index_moved_rows(&reads);
        for conflict in &stop.conflicts {
            check_children_of_duplicates(
                &stop.to_merge(history),
                conflict,
                [&merged, &edited],
                &reads,
                &moved_rows,
            )?;
        }
        let read_set = read_set.unwrap_or_default();
        let mut changes: BTreeMap<RowId, RowChange> = BTreeMap::new();
        for table in merged.schema.tables.values().filter(|table| !table.is_local) {
            for change in merged.diff_table(nodes, table, &edited) {
                let change = change?;
                changes.insert(RowId { table: table.id, key: change.key.clone() }, change);
            }
        }
        // A statement can choose the very value that the merged row shows. It then changes nothing,
        // but gives the same result when it starts from the other side's row.
        let other = self.build_other_side(stop, &merged)?;
        let (edited_other, other_read_set) = match self.run_statements(&other, sql) {
            Ok(it) => (Some(it.snapshot), it.read_set.unwrap_or_default()),
            Err(_) => Default::default(),
        };
        let mut columns: BTreeMap<RowId, Option<Vec<usize>>> = BTreeMap::new();
        for (row, RowChange { before, after, .. }) in &changes {
            columns.insert(
                row.clone(),
                before.as_ref().zip(after.as_ref()).map(|(a, b)| list_differing_columns(a, b)),
            );
        }
        let (mut resolved_count, mut rejected_deletes) = (0, BTreeMap::new());
        let mut violations = Vec::new();
        let subjects = BTreeSet::from_iter(stop.conflicts.iter().filter_map(|it| it.rows.first()));
        let vacated_keys = self.list_resolved_former_keys(stop, &changes, &reads)?;
        for conflict in &stop.conflicts {
            let is_changed = conflict.rows.iter().any(|row| changes.contains_key(row));
            let is_write_conflict = conflict.kind.is_write_conflict();
            let Some(row) = conflict.rows.first().filter(|_| is_write_conflict) else {
                // Assigning such a reference, even its present value, chooses the row that has the key.
                let mut is_assigned = false;
                if let (ConflictKind::ReusedKey, Some(child)) =
                    (conflict.kind, conflict.rows.first())
                {
                    let table = merged.schema.require_table(child.table)?;
                    let indexes = list_columns(conflict, table);
                    let ids = Vec::from_iter(indexes.iter().map(|&index| table.columns[index].id));
                    is_assigned = has_unchanged_assignment(&read_set, child, &ids);
                    if is_assigned {
                        match columns.entry(child.clone()).or_insert(Some(Vec::new())) {
                            Some(written) if !indexes.iter().all(|&it| table.is_key_column(it)) => {
                                written.extend(indexes)
                            }
                            written => *written = None,
                        }
                    }
                }
                violations.extend((is_changed || is_assigned).then_some(conflict));
                continue;
            };
            let table = merged.schema.require_table(row.table)?;
            let mut conflicting = list_columns(conflict, table);
            if conflict.kind == ConflictKind::Cell {
                let get_row = |rows: &Snapshot| rows.get_row(nodes, row.table, &row.key);
                let (before, after) = (get_row(&merged)?, get_row(&edited)?);
                let other_before = get_row(&other)?;
                let other_after = edited_other.as_ref().map(get_row).transpose()?;
                if after.is_none()
                    && matches!(other_after, Some(Some(_)))
                    && reads.get_read_columns(row).assignment.contains(&ReadColumns::CASCADED_CHILD)
                {
                    return Err(refuse_cascade(conflict));
                }
                let is_written = |&index: &usize| {
                    let get_cell = |row: &Option<Row>| row.as_ref().map(|row| row[index].clone());
                    let result = get_cell(&after);
                    // The sides can have equal values, as after two increments.
                    result != get_cell(&before)
                        || match result == get_cell(&other_before) {
                            true => {
                                has_unchanged_assignment(&read_set, row, &[table.columns[index].id])
                            }
                            false => other_after.as_ref().map(get_cell) == Some(result),
                        }
                };
                let unwritten;
                (conflicting, unwritten) =
                    conflicting.into_iter().partition::<Vec<_>, _>(is_written);
                if conflicting.is_empty() {
                    continue;
                }
                let has_counter = conflicting.iter().any(|&index| is_counter(table, index));
                if has_counter && !unwritten.is_empty() {
                    return Err(refuse_partial_write(conflict, table, &unwritten));
                }
                resolved_count += usize::from(unwritten.is_empty());
                match columns.entry(row.clone()).or_insert(Some(Vec::new())) {
                    Some(written) if !has_counter => written.extend(conflicting),
                    written => *written = None,
                }
                continue;
            }
            let read_cells = |rows: &Snapshot| -> Result<Option<Row>> {
                let found = rows.get_row(nodes, row.table, &row.key)?;
                Ok(found
                    .map(|found| conflicting.iter().map(|&index| found[index].clone()).collect()))
            };
            let result = read_cells(&edited)?;
            let (merged_cells, other_cells) = (read_cells(&merged)?, read_cells(&other)?);
            let column_ids = Vec::from_iter(conflicting.iter().map(|&it| table.columns[it].id));
            let is_assigned = |row| has_unchanged_assignment(&read_set, row, &column_ids);
            let is_written = match conflict.kind {
                // The new key is unknown, and in `merged` another row can have the former one.
                ConflictKind::UntracedMove => {
                    let get_row = |rows: &Snapshot| rows.get_row(nodes, row.table, &row.key);
                    // Neither side has a deleted row, so a delete in its table counts as the
                    // repeated one only if there is no other conflict that it could address.
                    let repeats_delete = other_cells.is_none()
                        && stop.conflicts.len() == 1
                        && changes
                            .iter()
                            .any(|(id, it)| id.table == row.table && it.after.is_none());
                    if repeats_delete
                        || has_unchanged_assignment(&other_read_set, row, &[])
                        || get_row(edited_other.as_ref().unwrap_or(&other))? != get_row(&other)?
                    {
                        true
                    } else if is_changed {
                        return Err(refuse_write_to_former_key(stop, conflict));
                    } else {
                        continue;
                    }
                }
                // A write to a moved row that has a conflict of its own resolves only that one.
                _ => (conflict.rows.iter())
                    .filter(|&it| it == row || !subjects.contains(it))
                    .any(|it| changes.contains_key(it) || is_assigned(it)),
            };
            if is_written
                || vacated_keys.contains(row)
                || (result != other_cells
                    && edited_other.as_ref().map(read_cells).transpose()?.as_ref() == Some(&result))
            {
                if conflict.kind == ConflictKind::Moved
                    && merged_cells.is_some()
                    && result.is_some()
                {
                    self.require_single_key(stop, conflict, &edited)?;
                }
                resolved_count += 1;
                let written = columns.entry(row.clone()).or_insert(Some(Vec::new()));
                let keeps_row = conflict.kind == ConflictKind::Existence
                    && result.is_some()
                    && version <= stop.start.get_version();
                match written {
                    // Writing the whole row again would supersede concurrent writes to its cells.
                    Some(_) if keeps_row => drop(rejected_deletes.insert(row, conflict.clone())),
                    _ => *written = None,
                }
            }
        }
        if columns.is_empty() {
            return Err(Error::refuse(
                ErrorCode::Usage,
                "the statements write none of the conflicting rows",
            ));
        }
        let conflicts: Vec<_> = rejected_deletes.values().cloned().collect();
        self.resolutions[stop.stage]
            .keep_written_rows(&stop.to_legacy_merge(history), &conflicts)?;
        let mut revealed = self.resolutions[stop.stage]
            .list_revealed_updates(&stop.to_legacy_merge(history), &conflicts)?;
        // An assignment replaces the updates that the rejected delete had hidden.
        for (row, cells) in &mut revealed {
            let table = merged.schema.require_table(row.table)?;
            let Some(Some(written)) = columns.get_mut(row) else { continue };
            cells.retain(|cell| {
                let Some(index) = table.get_column_index(cell.column) else { return false };
                if !written.contains(&index)
                    && has_unchanged_assignment(&read_set, row, &[cell.column])
                {
                    written.push(index);
                }
                // A value that is computed from the counter, such as an increment, keeps them.
                written.contains(&index)
                    && is_counter(table, index)
                    && !reads.get_read_columns(row).assignment.contains(&cell.column)
            });
        }
        let resolution = &mut self.resolutions[stop.stage];
        let named_rows = BTreeSet::from_iter(stop.conflicts.iter().flat_map(|it| &it.rows));
        columns.keys().for_each(|row| resolution.record_assigned_row(version, row));
        let mut has_increment = false;
        for (row, columns) in columns.iter().filter(|(_, it)| it.as_deref() != Some(&[])) {
            let (table, increments) =
                (merged.schema.require_table(row.table)?, revealed.remove(row).unwrap_or_default());
            let chosen = edited.get_row(nodes, row.table, &row.key)?;
            let chosen = chosen.map(|it| subtract_increments(table, it, &increments));
            let branch =
                if rejected_deletes.contains_key(row) { &stop.start } else { &stop.conflicted };
            let writes = &mut resolution.writes;
            writes.set_row(history, branch, version, row, chosen.as_ref(), columns.as_deref())?;
            let read = reads.get_read_columns(row);
            writes.record_reads(version, table, row, &read.filter | &read.assignment);
            if table.content_key.as_ref().is_some_and(|it| it.on_duplicate == DuplicateRule::Keep)
                && changes.get(row).is_some_and(|change| change.before.is_none())
                && !named_rows.contains(row)
            {
                writes.mark_new_row(version, row);
            }
            has_increment |= columns.iter().flatten().any(|&index| is_counter(table, index));
        }
        if has_increment {
            let is_resolved = |it: &&Conflict| it.rows.iter().any(|row| columns.contains_key(row));
            let resolved = Vec::from_iter(stop.conflicts.iter().filter(is_resolved).cloned());
            resolution.confirm_conflicting_writes(&stop.to_legacy_merge(history), &resolved)?;
        }
        let marked = changes.keys().filter(|row| reads.get_read_columns(row).has_former_key());
        let listed = merged.schema.tables.keys().flat_map(|&table| {
            reads
                .list_former_keys(table)
                .into_iter()
                .map(move |key| RowId { table, key: key.clone() })
        });
        for row in marked.cloned().chain(listed) {
            resolution.writes.record_key_update(history, &stop.conflicted, version, &row)?;
        }
        violations.iter().for_each(|conflict| resolution.record_decided_rows(conflict));
        Ok(resolved_count + violations.len())
    }

    /// Returns the conflicting keys that neither side has any more and whose conflicts `changes` resolve.
    /// A key update has moved such a row, so statements can delete it only under its new key.
    fn list_resolved_former_keys<'a>(
        &self,
        stop: &'a Stop,
        changes: &BTreeMap<RowId, RowChange>,
        reads: &ReadLog,
    ) -> Result<BTreeSet<&'a RowId>> {
        let (merge, version) =
            (stop.to_legacy_merge(self.update.get_history()), stop.conflicts[0].version);
        let mut keys = Vec::new();
        let conflicts = stop.conflicts.iter().filter(|it| it.kind == ConflictKind::Existence);
        for row in conflicts.filter_map(|conflict| conflict.rows.first()) {
            let is_absent =
                |side| Ok::<_, Error>(merge.find_side_row(side, version, row)? == Some(None));
            keys.extend((is_absent(Side::Ours)? && is_absent(Side::Theirs)?).then_some(row));
        }
        if keys.is_empty() {
            return Ok(BTreeSet::new());
        }
        let vacated = changes.iter().filter(|(_, change)| change.after.is_none()).map(|it| it.0);
        // A row that the statements move to yet another key still exists.
        let moved: BTreeSet<_> = changes
            .keys()
            .filter_map(|row| match reads.get_origin(row)? {
                RowOrigin::Key(key) => Some(RowId { table: row.table, key: key.clone() }),
                RowOrigin::Inserted => None,
            })
            .collect();
        let deleted = Vec::from_iter(vacated.filter(|row| !moved.contains(row)));
        Ok(merge.select_former_keys(version, &keys, &deleted)?)
    }

    /// Fails if `edited`, which has the row of the `moved` conflict under its former key, also has it
    /// under a new one.
    fn require_single_key(&self, stop: &Stop, moved: &Conflict, edited: &Snapshot) -> Result<()> {
        let (history, former) = (self.update.get_history(), &moved.rows[0]);
        // Another row can have taken the former key.
        if history.get_base_row(&stop.conflicted, moved.version, former)?.is_some() {
            return Ok(());
        }
        for row in moved.rows[1..].iter().filter(|row| row.table == former.table) {
            if edited.get_row(history.get_nodes(), row.table, &row.key)?.is_some() {
                let message = format!(
                    "the statements keep a row under its old and its new key: {}",
                    moved.message
                );
                let hint = "add a DELETE of one of the two keys that `anabranch conflicts` lists";
                return Err(Error::refuse_with_hint(ErrorCode::Usage, message, hint));
            }
        }
        Ok(())
    }

    /// Returns `merged` with each row of a write conflict as the side has it that `merged` does not show.
    fn build_other_side(&self, stop: &Stop, merged: &Snapshot) -> Result<Snapshot> {
        let (history, version) = (self.update.get_history(), merged.schema.version);
        let merge = stop.to_legacy_merge(history);
        let mut other = merged.clone();
        let write_conflicts =
            stop.conflicts.iter().filter(|conflict| conflict.kind.is_write_conflict());
        for (kind, row) in write_conflicts.filter_map(|it| Some((it.kind, it.rows.first()?))) {
            let before = other.get_row(history.get_nodes(), row.table, &row.key)?;
            let mut after = merge.find_side_row(stop.incoming_side, version, row)?.flatten();
            if after.is_none() && kind == ConflictKind::Cell {
                // That side has the row under another key, or lacks it. Its value is in the base.
                after = history.get_base_row(&stop.conflicted, version, row)?.or(before.clone());
            }
            let change = RowChange { key: row.key.clone(), before, after };
            other.apply_changes(history.get_nodes(), &[(row.table, [change])])?;
        }
        Ok(other)
    }
}
