//! Finds the writes to child rows that must be undone together with a write to their parent, although
//! no foreign key conflict would name them.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{
    ColumnId, DuplicateRule, ForeignKey, ForeignKeyAction, MergeRule, Row, RowId, SchemaVersion,
    Snapshot, TableId, TableSchema, Value,
};
use itertools::iproduct;

use super::cascades::{evaluate_default, is_writing};
use super::choice::Choice;
use super::sides::{Cells, SideWrite};
use super::uncaused_actions::compute_assigned_value;
use super::{ConflictedMerge, Resolution, Side};
use crate::history::get_table;
use crate::merge::WriteStatus;
use crate::stamp::find_heads;
use crate::{AmendmentKind, Branch, HistoryError, Result, RowDelta, WriteKind};

/// The rows of one table that refer to one parent.
struct Children<'a> {
    key: &'a ForeignKey,
    /// The referenced values.
    values: Vec<Value>,
    rows: Vec<RowId>,
}

impl Choice<'_> {
    /// Returns the tables that a foreign key refers to, at the version of the conflicts or later.
    pub fn list_referenced_tables(&self) -> Result<BTreeSet<TableId>> {
        let ConflictedMerge { history, merged, incoming_branch, .. } = *self.merge;
        let mut tables = BTreeSet::new();
        for branch in [merged].into_iter().chain(incoming_branch) {
            for version in (self.version.0..=branch.get_version().0).map(SchemaVersion) {
                let schema = history.get_schema(branch, version)?;
                let keys = schema.tables.values().flat_map(|table| &table.foreign_keys);
                tables.extend(keys.map(|key| key.parent_table));
            }
        }
        Ok(tables)
    }

    /// Returns the loser's writes that refer to a value which the `replaced` write gave its row, if
    /// the winner has another row with that value. They would refer to that row instead.
    pub fn list_redirected_children(&self, replaced: &SideWrite) -> Result<Vec<SideWrite>> {
        let (nodes, loser) = (self.merge.history.get_nodes(), self.winner.to_opposite());
        if replaced.undo != AmendmentKind::Retract || matches!(replaced.delta, RowDelta::Delete(_))
        {
            return Ok(Vec::new());
        }
        let version = self.sides.find_last_version(replaced.version, &replaced.row)?;
        let (Some(losing), Some(winning)) =
            (self.find_side_rows(loser, version)?, self.find_side_rows(self.winner, version)?)
        else {
            return Ok(Vec::new());
        };
        let Some(parent_table) = winning.schema.get_table(replaced.row.table) else {
            return Ok(Vec::new());
        };
        if self.has_equal_insert(replaced, version)? {
            return Ok(Vec::new());
        }
        let (_, _, _, column) = replaced.to_part();
        let is_redirected = |key: &ForeignKey, values: &[Value]| {
            let columns = &key.parent_columns;
            if column.is_some_and(|id| !columns.contains(&id))
                || !parent_table.is_unique_key(columns)
            {
                return Ok(false);
            }
            let holder = winning.find_keys(nodes, parent_table, columns, values, 1)?.pop();
            // The row of an undone key update keeps its UNIQUE values, and their children.
            let holder = holder.filter(|key| replaced.original_key.as_ref() != Some(key));
            Ok(holder.is_some_and(|key| column.is_none() || key != replaced.row.key))
        };
        let mut redirected = Vec::new();
        for children in self.list_children(&losing, &replaced.row, is_redirected)? {
            for row in children.rows {
                let winning_table = winning.schema.get_table(row.table);
                if let Some(table) = winning_table
                    && let Some(child) = winning.get_row(nodes, row.table, &row.key)?
                    && select_values(table, &children.key.columns, &child) == children.values
                {
                    continue;
                }
                let cells = Cells { row, columns: Some(children.key.columns.clone()) };
                let mut writes = self.sides.list_writes(loser, losing.schema.version, &cells)?;
                writes.retain(|write| {
                    write.undo == AmendmentKind::Retract && write.stamp.includes(&replaced.stamp)
                });
                writes.sort_by_key(|write| write.stamp.position);
                let heads = find_heads(writes.iter(), |write| &write.stamp);
                let positions = Vec::from_iter(heads.iter().map(|write| write.stamp.position));
                writes.retain(|write| positions.contains(&write.stamp.position));
                redirected.extend(writes);
            }
        }
        Ok(redirected)
    }

    /// Returns whether `losing` is an insert, and the winner's newest insert of that row up to `version`
    /// has equal cells in all columns without a rule. Both sides have then inserted one row, unless
    /// the table keeps identical rows.
    pub fn has_equal_insert(&self, losing: &SideWrite, version: SchemaVersion) -> Result<bool> {
        let decode_cells = |write: &SideWrite| -> Result<Option<BTreeMap<ColumnId, Value>>> {
            let RowDelta::Insert(row) = &write.delta else { return Ok(None) };
            let schema = self.merge.history.get_schema(self.merge.merged, write.version)?;
            let table = get_table(&schema, write.row.table)?;
            if table.content_key.as_ref().is_some_and(|it| it.on_duplicate == DuplicateRule::Keep) {
                return Ok(None);
            }
            let cells = table.columns.iter().zip(table.decode_row(&write.row.key, row)?);
            let cells = cells.filter(|(column, _)| column.merge_rule.is_none());
            Ok(Some(cells.map(|(column, value)| (column.id, value)).collect()))
        };
        let Some(losing_cells) = decode_cells(losing)? else { return Ok(false) };
        let cells = Cells { row: losing.row.clone(), columns: None };
        let writes = self.sides.list_writes(self.winner, version, &cells)?;
        let replacements = writes.iter().filter(|it| !it.is_update() && it.row == losing.row);
        let newest = replacements.max_by_key(|it| (it.version, it.stamp.position));
        let newest = newest.filter(|it| it.undo == AmendmentKind::Retract);
        Ok(newest.map(decode_cells).transpose()?.flatten().is_some_and(|cells| {
            cells.iter().all(|(id, value)| losing_cells.get(id).is_none_or(|it| it == value))
        }))
    }

    /// Returns whether `resolution` has written `child`, and it no longer refers to `parent`.
    pub fn has_new_parent(
        &self,
        resolution: &Resolution,
        child: &RowId,
        parent: &RowId,
    ) -> Result<bool> {
        if !resolution.writes.contains(self.version, child) {
            return Ok(false);
        }
        let (nodes, merged) = (self.merge.history.get_nodes(), &self.merged_rows);
        let get_row = |id: &RowId| merged.get_row(nodes, id.table, &id.key);
        let (Some(child_row), Some(parent_row)) = (get_row(child)?, get_row(parent)?) else {
            return Ok(false);
        };
        let parent_table = get_table(&merged.schema, parent.table)?;
        let table = get_table(&merged.schema, child.table)?;
        Ok(table.foreign_keys.iter().filter(|key| key.parent_table == parent.table).all(|key| {
            select_values(table, &key.columns, &child_row)
                != select_values(parent_table, &key.parent_columns, &parent_row)
        }))
    }

    /// Returns the error for a choice that would attach the row of `child` to another parent.
    pub fn refuse_redirection(&self, child: &SideWrite) -> Result<HistoryError> {
        let schema = self.merge.history.get_schema(self.merge.merged, child.version)?;
        let table = get_table(&schema, child.row.table)?;
        Ok(HistoryError::RefusedChoice(format!(
            "row {} of {} refers to a row of the losing side, and would refer to another row instead",
            table.format_key(&child.row.key),
            table.name
        )))
    }

    /// Returns the writes to the winner's children of the row of `restored` that the loser retracted
    /// together with that insert, or in favor of that delete.
    pub fn list_restored_children(&self, restored: &SideWrite) -> Result<Vec<SideWrite>> {
        if restored.undo == AmendmentKind::Retract && restored.is_removal() {
            return self.list_defeated_children(restored);
        }
        let (RowDelta::Insert(_), AmendmentKind::Restore, Some(parent)) =
            (&restored.delta, restored.undo, &restored.amended)
        else {
            return Ok(Vec::new());
        };
        let version = self.sides.find_last_version(restored.version, &restored.row)?;
        let Some(winning) = self.find_side_rows(self.winner, version)? else {
            return Ok(Vec::new());
        };
        let is_dependent = |write: &SideWrite| {
            let retractions = write.amended.iter().flat_map(|it| it.list_retractions());
            write.undo == AmendmentKind::Restore
                && retractions.into_iter().any(|retraction| {
                    parent.get_status_in_view(|it| retraction.includes(it))
                        == WriteStatus::Retracted
                })
        };
        let mut dependents = Vec::new();
        for children in self.list_children(&winning, &restored.row, |_, _| Ok(true))? {
            for row in children.rows {
                let cells = Cells { row, columns: None };
                let writes = self.list_losing_and_pulled_writes(winning.schema.version, &cells)?;
                dependents.extend(self.remove_reverted(writes.into_iter().filter(is_dependent))?);
            }
        }
        Ok(dependents)
    }

    /// Returns `writes`, which are to one row, without the reverted ones and those that need a reverted insert.
    fn remove_reverted(
        &self,
        writes: impl IntoIterator<Item = SideWrite>,
    ) -> Result<Vec<SideWrite>> {
        let mut remaining = Vec::new();
        for write in writes {
            match self.is_retracted_twice(&write)? {
                false => remaining.push(write),
                true if write.is_update() => {}
                true => return Ok(Vec::new()),
            }
        }
        Ok(remaining)
    }

    /// Returns what the loser's resolutions did to the winner's references that conflicted with `delete`.
    fn list_defeated_children(&self, delete: &SideWrite) -> Result<Vec<SideWrite>> {
        let version = self.sides.find_last_version(delete.version, &delete.row)?;
        let mut parents = BTreeSet::from([(version, delete.row.clone())]);
        if version < self.merge.merged.get_version() {
            parents.extend(self.list_migrated_parents(delete)?);
        }
        let mut defeated = Vec::new();
        for (version, parent) in parents {
            defeated.extend(self.list_defeated_references(delete, version, parent)?);
        }
        Ok(defeated)
    }

    /// Like [`Self::list_defeated_children`], for one `parent` of `version` that `delete` removes.
    fn list_defeated_references(
        &self,
        delete: &SideWrite,
        version: SchemaVersion,
        parent: RowId,
    ) -> Result<Vec<SideWrite>> {
        let Some(winning) = self.find_side_rows(self.winner, version)? else {
            return Ok(Vec::new());
        };
        let (loser, mut defeated) = (self.winner.to_opposite(), Vec::new());
        for Children { key, rows, .. } in self.list_children(&winning, &parent, |_, _| Ok(true))? {
            let Some(first) = rows.first() else { continue };
            let table = get_table(&winning.schema, first.table)?;
            let is_reference = |write: &SideWrite| match write.to_part().3 {
                Some(column) => key.columns.contains(&column),
                None => matches!(write.delta, RowDelta::Insert(_)),
            };
            for row in rows {
                let cells = Cells { row, columns: None };
                let mut writes =
                    self.list_losing_and_pulled_writes(winning.schema.version, &cells)?;
                let has_defeated_insert = (writes.iter())
                    .any(|it| !it.is_update() && is_reference(it) && it.is_defeated_by(delete));
                // A resolution keeps a child by applying the foreign key action that the delete missed.
                let is_action = |write: &SideWrite| {
                    (write.kind, write.undo) == (WriteKind::Resolution, AmendmentKind::Retract)
                        && write.stamp.descends_from(&delete.stamp)
                        && is_delete_action(table, key, &write.delta)
                };
                let is_reassigned =
                    writes.iter().any(|it| it.is_own && is_reference(it) && !is_action(it));
                if is_reassigned {
                    continue;
                }
                writes.retain(|write| match is_reference(write) {
                    true => write.is_defeated_by(delete) || is_action(write),
                    false => has_defeated_insert && write.is_defeated_by(delete),
                });
                let mut are_dependent = writes.iter().map(|it| self.needs_retracted_write(it));
                if !are_dependent.try_fold(false, |any, it| it.map(|it| any || it))? {
                    defeated.extend(self.remove_reverted(writes)?);
                }
            }
        }
        let parent = Cells { row: parent, columns: None };
        if !defeated.is_empty()
            && delete.deletes_other_row(&self.sides.list_writes(loser, version, &parent)?)
        {
            defeated.clear();
        }
        Ok(defeated)
    }

    /// Fails if the winner's row `parent` would return without a child, because no write that can be
    /// undone has deleted that child or changed its reference.
    pub fn check_retired_actions(&self, parent: &RowId) -> Result<()> {
        let winning = self.find_side_rows(self.winner, self.version)?;
        let Some(winning) = winning.filter(|it| it.schema.version == self.version) else {
            return Ok(());
        };
        if self.merge.find_side_row(self.winner.to_opposite(), self.version, parent)? != Some(None)
        {
            return Ok(());
        }
        let has_action = |key: &ForeignKey, _: &_| Ok(is_writing(key.on_delete));
        for Children { key, values, rows } in self.list_children(&winning, parent, has_action)? {
            for row in rows {
                let (table, merged) =
                    (get_table(&winning.schema, row.table)?, self.get_merged_row(&row)?);
                let cells = Cells { row, columns: merged.as_ref().map(|_| key.columns.clone()) };
                let list_writes = |side| self.sides.list_all_writes(side, self.version, &cells);
                let assigned = key.columns.iter().map(|&id| compute_assigned_value(table, key, id));
                let is_changed = match list_writes(self.winner.to_opposite())?
                    .iter()
                    .min_by_key(|it| it.stamp.position)
                {
                    // Another row has taken the key of the deleted child.
                    Some(first) => {
                        first.is_own
                            && matches!(first.delta, RowDelta::Insert(_))
                            && merged
                                .is_some_and(|it| select_values(table, &key.columns, &it) != values)
                            && self.has_winning_base_row(&cells.row)?
                    }
                    None => merged
                        .map(|it| select_values(table, &key.columns, &it))
                        .is_none_or(|it| it != values && Some(it) == assigned.collect()),
                };
                if is_changed && list_writes(self.winner)?.is_empty() {
                    let parent_table = get_table(&winning.schema, parent.table)?;
                    return Err(HistoryError::RefusedChoice(format!(
                        "the delete of row {} of {} can no longer be undone, so that row would return without \
                         its children, such as row {} of {}",
                        parent_table.format_key(&parent.key),
                        parent_table.name,
                        table.format_key(&cells.row.key),
                        table.name
                    )));
                }
            }
        }
        Ok(())
    }

    /// Fails if the winner's `row` would return although a migration has counted its delete, which cannot
    /// be undone, in a `MERGE SUM` column of its parent.
    pub fn check_retired_counts(&self, row: &RowId) -> Result<()> {
        let (ConflictedMerge { history, merged, .. }, schema) =
            (*self.merge, &self.merged_rows.schema);
        let Some(Some(cells)) = self.merge.find_side_row(self.winner, self.version, row)? else {
            return Ok(());
        };
        let has_version = |it: &Branch| it.get_version() >= self.version;
        if !self.merge.get_side_branch(self.winner).is_some_and(has_version)
            || !self.has_winning_base_row(row)?
            || history.get_base_row(merged, self.version, row)?.is_some()
        {
            return Ok(());
        }
        let table = get_table(schema, row.table)?;
        for key in &table.foreign_keys {
            let (parent, values) =
                (get_table(schema, key.parent_table)?, select_values(table, &key.columns, &cells));
            // Without its parent, the row has a foreign key conflict next.
            if values.iter().any(Value::is_null)
                || self
                    .merged_rows
                    .find_keys(history.get_nodes(), parent, &key.parent_columns, &values, 1)?
                    .is_empty()
            {
                continue;
            }
            let counters = parent.columns.iter().filter(|it| it.merge_rule == Some(MergeRule::Sum));
            for (counter, version) in iproduct!(counters, (2..=self.version.0).map(SchemaVersion)) {
                if history
                    .get_record(merged, version)?
                    .lineage_map
                    .is_computed(parent.id, counter.id)
                    && history.get_plan(merged, version)?.get_data_flow().is_looked_up(table.id)
                {
                    return Err(HistoryError::RefusedChoice(format!(
                        "the delete of row {} of {} can no longer be undone, and migration {version} has \
                         computed {}.{} without it, so that row must be inserted and counted again",
                        table.format_key(&row.key),
                        table.name,
                        parent.name,
                        counter.name
                    )));
                }
            }
        }
        Ok(())
    }

    fn has_winning_base_row(&self, row: &RowId) -> Result<bool> {
        let Some(branch) = self.merge.get_side_branch(self.winner) else { return Ok(false) };
        Ok(self.merge.history.get_base_row(branch, self.version, row)?.is_some())
    }

    /// Returns the rows of `side` at `version` or at its own older version, if they are held.
    pub fn find_side_rows(&self, side: Side, version: SchemaVersion) -> Result<Option<Snapshot>> {
        let branch = self.merge.get_side_branch(side);
        let Some(branch) = branch.filter(|it| version >= it.get_oldest_held_version()) else {
            return Ok(None);
        };
        self.merge.history.get_head_at(branch, version.min(branch.get_version())).map(Some)
    }

    /// Returns the children of `parent` in `rows`, through the references that `is_selected` accepts.
    fn list_children<'a>(
        &self,
        rows: &'a Snapshot,
        parent: &RowId,
        is_selected: impl Fn(&ForeignKey, &[Value]) -> Result<bool>,
    ) -> Result<Vec<Children<'a>>> {
        let (nodes, mut found) = (self.merge.history.get_nodes(), Vec::new());
        for (table, key) in rows.schema.list_references_to(parent.table) {
            let Some(row) = rows.get_row(nodes, parent.table, &parent.key)? else { break };
            let values =
                select_values(get_table(&rows.schema, parent.table)?, &key.parent_columns, &row);
            if values.iter().any(Value::is_null) || !is_selected(key, &values)? {
                continue;
            }
            let keys = rows.find_keys(nodes, table, &key.columns, &values, usize::MAX)?;
            let children = keys.into_iter().map(|key| RowId { table: table.id, key });
            let rows = children.filter(|child| child != parent).collect();
            found.push(Children { key, values, rows });
        }
        Ok(found)
    }
}

/// Returns whether `delta`, which has one cell, writes what the `ON DELETE` action of `key` would.
fn is_delete_action(table: &TableSchema, key: &ForeignKey, delta: &RowDelta) -> bool {
    let RowDelta::Update(cells) = delta else { return false };
    match (key.on_delete, table.get_column_index(cells[0].column)) {
        (ForeignKeyAction::SetNull, _) => cells[0].after.is_null(),
        (ForeignKeyAction::SetDefault, Some(index)) => {
            evaluate_default(table, index).as_ref() == Some(&cells[0].after)
        }
        _ => false,
    }
}

/// Returns the cells of `row` in those of `columns` that `table` has.
fn select_values(table: &TableSchema, columns: &[ColumnId], row: &Row) -> Vec<Value> {
    columns.iter().filter_map(|&id| Some(row[table.get_column_index(id)?].clone())).collect()
}
