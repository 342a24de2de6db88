//! Computes what a foreign key action would have written to a child that it did not see.

use std::collections::BTreeSet;

use anabranch_table::{
    ColumnId, ForeignKey, ForeignKeyAction, Row, RowId, SchemaVersion, TableSchema, Value,
};
use itertools::Itertools;

use super::Side;
use super::cascades::evaluate_default;
use super::choice::Choice;
use super::key_updates::find_key_updates;
use super::null_references::ChildWrite;
use super::sides::{Cells, SideWrite};
use crate::history::get_table;
use crate::merge::visit_entries;
use crate::stamp::Stamp;
use crate::{Commit, Result, RowDelta, RowWrite, TableWrites, WriteKind};

impl Choice<'_> {
    pub fn get_merged_row(&self, row: &RowId) -> Result<Option<Row>> {
        Ok(self.merged_rows.get_row(self.merge.history.get_nodes(), row.table, &row.key)?)
    }

    /// Returns whether one of `writes`, which are incoming, updates a reference that has an `ON DELETE` action, and
    /// its commit has a write that runs that action.
    pub fn has_possible_action(&self, writes: &[SideWrite]) -> Result<bool> {
        let history = self.merge.history;
        for write in writes {
            let (version, _, row, Some(column)) = write.to_part() else { continue };
            let index = write.stamp.position.checked_sub(self.incoming.first_position);
            let Some(accepted) = index.and_then(|it| self.incoming.commits.get(it as usize)) else {
                continue;
            };
            let schema = history.get_schema(self.merge.merged, version)?;
            let changesets = accepted.commit.changesets.iter().filter(|it| it.version == version);
            let keys = get_table(&schema, row.table)?.foreign_keys.iter();
            let mut keys = keys.filter(|key| key.columns.contains(&column));
            let tables = changesets.flat_map(|changeset| &changeset.tables);
            let is_null =
                matches!(&write.delta, RowDelta::Update(cells) if cells[0].after.is_null());
            if keys.any(|key| {
                let mut parents = tables.clone().filter(|(table, _)| *table == key.parent_table);
                parents.any(|(_, writes)| may_cause_update(key, writes, is_null))
            }) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the cells that `action` gives the reference `key` of `table`, if they are valid.
    /// `parent` is the updated parent, or `None` after its delete.
    pub fn compute_action(
        &self,
        table: &TableSchema,
        key: &ForeignKey,
        action: ForeignKeyAction,
        parent: Option<&Row>,
    ) -> Result<Option<Vec<(ColumnId, Value)>>> {
        let parent_table = get_table(&self.merged_rows.schema, key.parent_table)?;
        let indexes = table.get_column_indexes(&key.columns).collect_vec();
        let values: Option<Vec<Value>> = match action {
            ForeignKeyAction::NoAction | ForeignKeyAction::Restrict => None,
            ForeignKeyAction::SetNull => Some(vec![Value::Null; indexes.len()]),
            ForeignKeyAction::SetDefault => {
                indexes.iter().map(|&index| evaluate_default(table, index)).collect()
            }
            ForeignKeyAction::Cascade => parent.map(|row| {
                parent_table
                    .get_column_indexes(&key.parent_columns)
                    .map(|it| row[it].clone())
                    .collect()
            }),
        };
        let is_assignable = |(&index, value): (&usize, &Value)| match table.is_key_column(index) {
            true => action == ForeignKeyAction::Cascade && !value.is_null(),
            false => table.columns[index].is_nullable || !value.is_null(),
        };
        let Some(values) = values.filter(|it| indexes.iter().zip(it).all(is_assignable)) else {
            return Ok(None);
        };
        let (nodes, columns) = (self.merge.history.get_nodes(), &key.parent_columns);
        let is_valid = values.iter().any(Value::is_null)
            || !self.merged_rows.find_keys(nodes, parent_table, columns, &values, 1)?.is_empty();
        Ok(is_valid.then(|| key.columns.iter().copied().zip(values).collect()))
    }

    /// Adds to `writes` what the delete of the parent that `key` refers to does to `child`, a row of
    /// `table`, and to its descendants. Returns `false` if an action is impossible, or would delete a
    /// row that the winner has written.
    pub fn add_delete_actions<'a>(
        &'a self,
        table: &'a TableSchema,
        key: &'a ForeignKey,
        child: &RowId,
        writes: &mut Vec<ChildWrite>,
    ) -> Result<bool> {
        let (nodes, rows) = (self.merge.history.get_nodes(), &self.merged_rows);
        let (mut pending, mut deleted) = (vec![(table, key, child.clone())], BTreeSet::new());
        while let Some((table, key, child)) = pending.pop() {
            if key.on_delete != ForeignKeyAction::Cascade {
                let Some(cells) = self.compute_action(table, key, key.on_delete, None)? else {
                    return Ok(false);
                };
                writes.push((child, Some(cells)));
                continue;
            }
            let cells = Cells { row: child.clone(), columns: None };
            let version = self.sides.find_last_version(self.version, &child)?;
            if !self.sides.list_writes(self.winner, version, &cells)?.is_empty() {
                return Ok(false);
            }
            let row = self.get_merged_row(&child)?;
            let Some(row) = row.filter(|_| deleted.insert(child.clone())) else { continue };
            for (next_table, next_key) in rows.schema.list_references_to(table.id) {
                let indexes = table.get_column_indexes(&next_key.parent_columns);
                let values = indexes.map(|index| row[index].clone()).collect_vec();
                if !values.iter().any(Value::is_null) {
                    let keys =
                        rows.find_keys(nodes, next_table, &next_key.columns, &values, usize::MAX)?;
                    let children = keys.into_iter().map(|key| RowId { table: next_table.id, key });
                    pending.extend(children.map(|child| (&**next_table, next_key, child)));
                }
            }
            writes.push((child, None));
        }
        Ok(true)
    }

    /// Returns whether the winner's row with the `values` that `key` refers to still exists at `version`,
    /// although the loser may have updated those values.
    pub fn has_updated_parent(
        &self,
        version: SchemaVersion,
        key: &ForeignKey,
        values: &[Value],
    ) -> Result<bool> {
        let Some(rows) = self.find_side_rows(self.winner, version)? else { return Ok(false) };
        let table = rows.schema.get_table(key.parent_table);
        let Some(table) =
            table.filter(|it| key.parent_columns.iter().all(|&id| it.get_column(id).is_some()))
        else {
            return Ok(false);
        };
        let nodes = self.merge.history.get_nodes();
        let Some(key) = rows.find_keys(nodes, table, &key.parent_columns, values, 1)?.pop() else {
            return Ok(false);
        };
        let parent = RowId { table: table.id, key };
        Ok(self.find_current_row(self.winner.to_opposite(), version, &parent)?.is_some())
    }

    /// Returns the merged row that `row` of `version` is after the key updates of `side`.
    pub fn find_current_row(
        &self,
        side: Side,
        version: SchemaVersion,
        row: &RowId,
    ) -> Result<Option<Row>> {
        let (history, mut row, mut last) = (self.merge.history, row.clone(), None::<Stamp>);
        loop {
            let cells = Cells { row: row.clone(), columns: None };
            let mut removals = self.sides.list_writes(side, version, &cells)?;
            removals.retain(|it| {
                (it.is_removal() || it.kind == WriteKind::FormerKey)
                    && last.as_ref().is_none_or(|last| it.stamp.descends_from(last))
            });
            let Some(removal) = removals.into_iter().min_by_key(|it| it.stamp.position) else {
                let rows = history.get_head_at(self.merge.merged, version)?;
                return Ok(rows.get_row(history.get_nodes(), row.table, &row.key)?);
            };
            if !removal.is_own || removal.row != row || !removal.kind.is_key_update() {
                return Ok(None);
            }
            let is_removing = |commit: &&Commit| commit.id() == removal.stamp.id;
            let mut commit = self.merge.request.commits.iter().find(is_removing).cloned();
            visit_entries(
                history.get_nodes(),
                self.merge.branch,
                removal.stamp.position,
                |entry| {
                    let mut commits = entry.commits.iter().map(|accepted| &accepted.commit);
                    commit = commit.take().or_else(|| commits.find(is_removing).cloned());
                },
            )?;
            let changesets = commit.iter().flat_map(|commit| &commit.changesets);
            let mut tables =
                changesets.filter(|it| it.version == removal.version).flat_map(|it| &it.tables);
            let Some((_, writes)) = tables.find(|(id, _)| *id == row.table) else {
                return Ok(None);
            };
            let schema = history.get_schema(self.merge.merged, removal.version)?;
            let table = get_table(&schema, row.table)?;
            let pairs =
                find_key_updates(history.get_nodes(), table, writes, |it| table.encode_key(it))?;
            let Some((_, key)) = pairs.into_iter().find(|(old_key, _)| *old_key == row.key) else {
                return Ok(None);
            };
            (row.key, last) = (key, Some(removal.stamp));
        }
    }
}

/// Returns whether a delete among `writes` to the parent table of `key` may have updated a reference, to
/// NULL if `is_null`.
fn may_cause_update(key: &ForeignKey, writes: &TableWrites, is_null: bool) -> bool {
    let is_delete = |write: &RowWrite| {
        (matches!(write.delta, RowDelta::Delete(_)) && !write.kind.is_key_update())
            || write.is_replacement()
    };
    (key.on_delete == ForeignKeyAction::SetDefault
        || (key.on_delete == ForeignKeyAction::SetNull && is_null))
        && !matches!(writes, TableWrites::Rows(writes) if !writes.iter().any(is_delete))
}
