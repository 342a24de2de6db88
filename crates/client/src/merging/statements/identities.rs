//! Refuses statements whose writes would reach other rows, parents or values than they were shown.
//!
//! Their commit descends from both sides, and so supersedes what any author had meant. A reference that
//! the statements did not assign must therefore pass the guard before that commit is made.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_base::ErrorCode;
use anabranch_history::resolve::{AssignedCell, ConflictedMerge, ExpectedParent, Resolution};
use anabranch_history::{Changeset, Conflict, ConflictKind, RowDelta, RowWrite, WriteTarget};
use anabranch_sql::RowSource;
use anabranch_table::{ColumnId, ForeignKeyAction, RowChange, RowId, Snapshot, Value};
use itertools::Itertools;

use super::SIDE_HINT;
use super::decisions::StatementRuns;
use crate::{Error, Result};

const REFERENCE_HINT: &str = "also assign that reference in the statements, or choose a side with \
    `anabranch resolve --ours|--theirs`, and edit the rows once the merge is complete";

/// Compares what the statements were shown with the rows to which their writes apply.
pub(super) struct IdentityCheck<'a> {
    pub runs: &'a StatementRuns<'a>,
    /// The conflicts of the rows on which the statements ran.
    pub conflicts: &'a [Conflict],
    /// The merge after the choices that the statements imply.
    pub merge: &'a ConflictedMerge<'a>,
    /// The resolution before and after those choices.
    pub resolutions: [&'a Resolution; 2],
    /// The rows of `merge`.
    pub chosen: &'a Snapshot,
    /// `chosen` with `changesets`.
    pub edited: &'a Snapshot,
    pub changesets: &'a [Changeset],
}

impl IdentityCheck<'_> {
    /// Fails unless each row that the statements write or refer to is the one that they were shown, and
    /// each reference that they did not assign keeps its parent. `written_rows` are their keys.
    pub fn run(&self, mut written_rows: BTreeSet<RowId>) -> Result<()> {
        let mut expected = self.list_action_parents()?;
        for (reference, is_written) in self.list_affected_references()? {
            let parent = self.find_source(&reference.parent)?;
            written_rows.extend(parent.clone().filter(|_| is_written));
            let Some(child) = self.find_source(&reference.child)? else { continue };
            if self.is_assigned(&child, &reference)? {
                continue;
            }
            match parent {
                Some(parent) => expected.push(ExpectedParent { child, parent, ..reference }),
                None if self.has_missing_parent(&child, &reference.parent) => {}
                None => return Err(self.refuse_reference(&child)?),
            }
        }
        self.check_rows(&written_rows)?;
        match self.merge.find_unproved_reference(self.chosen.schema.version, &expected)? {
            Some(reference) => Err(self.refuse_reference(&reference.child)?),
            None => Ok(()),
        }
    }

    /// Fails if one of the shown `rows` has lost its key to another row, or has moved although it is absent.
    fn check_rows(&self, rows: &BTreeSet<RowId>) -> Result<()> {
        let version = self.chosen.schema.version;
        let key_conflicts = self
            .conflicts
            .iter()
            .filter(|it| it.kind.is_write_conflict() && !it.is_between_cells());
        let conflicting_keys = BTreeSet::from_iter(key_conflicts.filter_map(|it| it.rows.first()));
        let ([earlier, later], mut unproved) = (self.resolutions, Vec::new());
        for row in rows {
            let is_replaced = match (self.runs.has_row(row)?, self.has_chosen_row(row)?) {
                (false, _) => false,
                (true, false) => self.runs.moved_rows.contains_key(row),
                (true, true) if conflicting_keys.contains(row) => {
                    unproved.push(row);
                    false
                }
                (true, true) => {
                    !earlier.has_equal_discards(later, &WriteTarget::from_key(version, row.clone()))
                }
            };
            if is_replaced {
                return Err(self.refuse_row(row)?);
            }
        }
        match self.merge.find_replaced_row(version, &unproved)? {
            Some(row) => Err(self.refuse_row(row)?),
            None => Ok(()),
        }
    }

    /// Returns the references of the edited rows that are written or whose parent is, each with whether
    /// the reference itself is written. Fails if a written one leads to no row or to several.
    fn list_affected_references(&self) -> Result<BTreeMap<ExpectedParent, bool>> {
        let (nodes, schema) = (self.merge.history.get_nodes(), &self.edited.schema);
        let mut references = BTreeMap::new();
        for (id, writes) in self.changesets.iter().flat_map(|it| &it.tables) {
            let table = schema.require_table(*id)?;
            if table.foreign_keys.is_empty() && schema.list_references_to(*id).next().is_none() {
                continue;
            }
            for write in writes.list_writes(nodes, table) {
                let write = write?;
                let Some(cells) = self.edited.get_row(nodes, *id, &write.key)? else { continue };
                let row = RowId { table: *id, key: write.key.clone() };
                for (foreign_key_index, key) in table.foreign_keys.iter().enumerate() {
                    let values = table.select_non_null_cells(&key.columns, &cells);
                    let Some(values) = values.filter(|_| has_column(&write, &key.columns)) else {
                        continue;
                    };
                    let parents = schema.require_table(key.parent_table)?;
                    let holders =
                        self.edited.find_keys(nodes, parents, &key.parent_columns, &values, 2)?;
                    match holders.into_iter().at_most_one() {
                        Ok(None) => return Err(self.refuse_absent_parent(&row)?),
                        Ok(Some(key)) => {
                            let (child, parent) = (row.clone(), RowId { table: parents.id, key });
                            references
                                .insert(ExpectedParent { child, foreign_key_index, parent }, true);
                        }
                        Err(_) => return Err(self.refuse_duplicate_parents(&row)?),
                    }
                }
                for (children, key) in schema.list_references_to(*id) {
                    let values = table.select_non_null_cells(&key.parent_columns, &cells);
                    let values = values.filter(|_| has_column(&write, &key.parent_columns));
                    let index = children.foreign_keys.iter().position(|it| it == key);
                    let Some((values, foreign_key_index)) = values.zip(index) else { continue };
                    for key in
                        self.edited.find_keys(nodes, children, &key.columns, &values, usize::MAX)?
                    {
                        let (child, parent) = (RowId { table: children.id, key }, row.clone());
                        let reference = ExpectedParent { child, foreign_key_index, parent };
                        references.entry(reference).or_insert(false);
                    }
                }
            }
        }
        Ok(references)
    }

    /// Returns the references that a foreign key action has changed or deleted, with the action's parent.
    fn list_action_parents(&self) -> Result<Vec<ExpectedParent>> {
        let (start, mut references) = (&self.runs.start, Vec::new());
        for (parent, child) in &self.runs.actions {
            let keys = start.schema.require_table(child.table)?.foreign_keys.iter().enumerate();
            for (foreign_key_index, key) in keys.filter(|it| it.1.parent_table == parent.table) {
                let value = self.read_values(start, parent, &key.parent_columns)?;
                let result = self.runs.moved_rows.get(child).unwrap_or(child);
                if value.is_some()
                    && self.read_values(start, child, &key.columns)? == value
                    && self.read_values(&self.runs.result.snapshot, result, &key.columns)? != value
                    && !self.runs.has_unchanged_assignment(child, &key.columns)
                    && self.read_values(self.chosen, child, &key.columns)? == value
                {
                    let (child, parent) = (child.clone(), parent.clone());
                    references.push(ExpectedParent { child, foreign_key_index, parent });
                }
            }
        }
        Ok(references)
    }

    /// Returns whether a statement or an action has assigned `reference`, whose child was shown as `shown`.
    fn is_assigned(&self, shown: &RowId, reference: &ExpectedParent) -> Result<bool> {
        let (runs, ExpectedParent { child, foreign_key_index, .. }) = (self.runs, reference);
        let key = &runs.start.schema.require_table(child.table)?.foreign_keys[*foreign_key_index];
        let values = self.read_values(&runs.start, shown, &key.columns)?;
        if values != self.read_values(&runs.result.snapshot, child, &key.columns)?
            || runs.has_unchanged_assignment(shown, &key.columns)
        {
            return Ok(true);
        }
        // A statement has undone an action. That must be one of `key`, and not of another foreign key.
        let parents = runs.action_parents.get(shown).into_iter().flatten();
        for parent in parents.filter(|it| it.table == key.parent_table) {
            let (result, columns) = (&runs.result.snapshot, &key.parent_columns);
            let moved = runs.moved_rows.get(parent).unwrap_or(parent);
            let is_kept = moved != parent
                || (self.find_source(parent)?.as_ref() == Some(parent)
                    && self.read_values(result, parent, &[])?.is_some());
            let action = if is_kept { key.on_update } else { key.on_delete };
            if !matches!(action, ForeignKeyAction::NoAction | ForeignKeyAction::Restrict)
                && self.read_values(&runs.start, parent, columns)? == values
                && (!is_kept || self.read_values(result, moved, columns)? != values)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether a listed conflict says that `child` lacks a parent, which the new row `parent` supplies.
    fn has_missing_parent(&self, child: &RowId, parent: &RowId) -> bool {
        let mut conflicts = self.conflicts.iter().filter(|it| it.kind == ConflictKind::ForeignKey);
        conflicts.any(|it| it.rows.contains(child) || it.rows.last() == Some(parent))
    }

    /// Returns the key that the edited `row` has in the chosen rows, unless the statements have created it.
    fn find_source(&self, row: &RowId) -> Result<Option<RowId>> {
        let (runs, nodes) = (self.runs, self.merge.history.get_nodes());
        let get_row = |rows: &Snapshot| rows.get_row(nodes, row.table, &row.key);
        let source = match runs.result.reads.operations.find_source(nodes, row)? {
            RowSource::Key(key) if key == row.key || runs.is_moved_in(row)? => {
                RowId { table: row.table, key }
            }
            // An insert updates a row that a choice has restored, and an identical reinsert is no write.
            _ if !runs.has_row(row)? || get_row(&runs.start)? == get_row(self.edited)? => {
                row.clone()
            }
            _ => return Ok(None),
        };
        Ok(self.has_chosen_row(&source)?.then_some(source))
    }

    fn has_chosen_row(&self, row: &RowId) -> Result<bool> {
        let nodes = self.merge.history.get_nodes();
        Ok(self.chosen.get_rows_tree(row.table).contains_key(nodes, &row.key)?)
    }

    fn read_values(
        &self,
        rows: &Snapshot,
        row: &RowId,
        columns: &[ColumnId],
    ) -> Result<Option<Vec<Value>>> {
        let cells = rows.get_row(self.merge.history.get_nodes(), row.table, &row.key)?;
        Ok(super::cascades::select_values(rows.schema.require_table(row.table)?, columns, cells))
    }

    fn refuse_row(&self, row: &RowId) -> Result<Error> {
        let message = format!(
            "the statements write or refer to {}, but a choice takes that key from the row that they were shown",
            self.runs.format_row(row)?
        );
        Ok(Error::refuse_with_hint(ErrorCode::Usage, message, SIDE_HINT))
    }

    fn refuse_reference(&self, child: &RowId) -> Result<Error> {
        let message = format!(
            "the statements would give {} another parent than its author meant",
            self.runs.format_row(child)?
        );
        Ok(Error::refuse_with_hint(ErrorCode::Usage, message, REFERENCE_HINT))
    }

    fn refuse_absent_parent(&self, child: &RowId) -> Result<Error> {
        let message = format!(
            "the statements write {}, whose parent is absent from the merged rows",
            self.runs.format_row(child)?
        );
        Ok(Error::refuse_with_hint(ErrorCode::Usage, message, REFERENCE_HINT))
    }

    fn refuse_duplicate_parents(&self, child: &RowId) -> Result<Error> {
        let message = format!(
            "the statements write a reference of {} whose value several rows have",
            self.runs.format_row(child)?
        );
        let hint = "resolve the `unique` conflict of those rows first, or in the same statements";
        Ok(Error::refuse_with_hint(ErrorCode::Usage, message, hint))
    }
}

/// Returns whether `write` gives a value to one of `columns`, or another row to its key.
fn has_column(write: &RowWrite, columns: &[ColumnId]) -> bool {
    write.is_structural()
        || matches!(&write.delta, RowDelta::Update(cells) if cells.iter().any(|it| columns.contains(&it.column)))
}

impl StatementRuns<'_> {
    /// Fails if a write of a newer schema version would change a value that the statements assign, without
    /// a conflict. `conflicting_cells` are the indexes of the cells that are written even if they are unchanged.
    /// `update_time` is the time of the statements' commit, unless a choice changes the rows underneath them.
    pub fn check_newer_writes(
        &self,
        changes: &BTreeMap<RowId, RowChange>,
        conflicting_cells: &BTreeMap<RowId, Vec<usize>>,
        update_time: Option<i64>,
    ) -> Result<()> {
        let (schema, mut cells) = (&self.start.schema, Vec::new());
        if schema.version >= self.merge.merged.get_version() {
            return Ok(());
        }
        let unchanged = self.result.read_set.iter().flat_map(|it| &it.assigned_cells).flatten();
        for row in changes.keys().chain(unchanged.map(|it| it.0)).unique() {
            let (table, read) =
                (schema.require_table(row.table)?, self.result.reads.get_read_columns(row));
            // An insert assigns every cell, and can update a row that its choice restores.
            let change = changes.get(row).and_then(|it| Some((&it.before, it.after.as_ref()?)));
            for (index, column) in table.columns.iter().enumerate() {
                let is_changed = change.is_some_and(|(old, new)| {
                    old.as_ref().is_none_or(|old| old[index] != new[index])
                });
                let is_written =
                    is_changed || conflicting_cells.get(row).is_some_and(|it| it.contains(&index));
                let is_read = read.assignment.contains(&column.id);
                if is_written || (!is_read && self.has_unchanged_assignment(row, &[column.id])) {
                    let update = change.filter(|it| is_changed && it.0.is_some());
                    let update = update.map(|it| &it.1[index]).zip(update_time);
                    cells.push(AssignedCell {
                        row,
                        column: column.id,
                        is_written,
                        is_read,
                        update,
                    });
                }
            }
        }
        let Some(AssignedCell { row, column, .. }) =
            self.merge.find_cell_with_newer_write(schema.version, &cells)?
        else {
            return Ok(());
        };
        let message = format!(
            "the statements assign {} of {} at schema version {}, but a newer version has written that cell",
            schema.require_table(row.table)?.get_column_names(&[*column]).concat(),
            self.format_row(row)?,
            schema.version
        );
        let hint = "leave that assignment out or choose a side, and make it with `anabranch sql` once the \
            merge is complete";
        Err(Error::refuse_with_hint(ErrorCode::Usage, message, hint))
    }

    /// Returns whether the statements were shown a row with the key of `row`.
    fn has_row(&self, row: &RowId) -> Result<bool> {
        let nodes = self.merge.history.get_nodes();
        Ok(self.start.get_rows_tree(row.table).contains_key(nodes, &row.key)?)
    }

    fn format_row(&self, row: &RowId) -> Result<String> {
        let table = self.start.schema.require_table(row.table)?;
        Ok(format!("row {} of {}", table.format_key(&row.key), table.name))
    }
}

/// Fails if a choice in `merge` has changed what an earlier statement built on. A row that one of
/// `conflicts` names is left to the choice for that conflict.
pub(in crate::merging) fn check_earlier_statements(
    merge: &ConflictedMerge,
    conflicts: &[Conflict],
) -> Result<()> {
    let open_rows = BTreeSet::from_iter(conflicts.iter().flat_map(|it| &it.rows));
    let is_open = |version, row: &RowId| {
        conflicts.first().is_some_and(|it| it.version < version) || open_rows.contains(row)
    };
    let rows = merge.list_invalidated_rows()?;
    let Some((version, row)) = rows.iter().find(|(version, row)| !is_open(*version, row)) else {
        return Ok(());
    };
    let schema = merge.history.get_schema(merge.merged, *version)?;
    let table = schema.require_table(row.table)?;
    let message = format!(
        "this step would change row {} of {}, which earlier statements of this merge have written as it was",
        table.format_key(&row.key),
        table.name
    );
    let hint = "choose the other side; or run `anabranch merge --abort`, repeat the merge or the sync, \
        choose this side first, and edit the rows once the merge is complete";
    Err(Error::refuse_with_hint(ErrorCode::Conflict, message, hint))
}
