//! Proves that the rows which the work writes or refers to are the same rows in the current branch.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anabranch_history::{AmendmentKind, CommitId, RowDelta};
use anabranch_table::{
    ColumnId, ForeignKey, Key, RowChange, RowId, SchemaVersion, Snapshot, TableId, TableSchema,
    Value,
};
use itertools::Itertools;

use super::originals::{RemainingWork, UnseenLog};
use super::{RenumberedBranch, select_cells};
use crate::Result;
use crate::upgrade::reassigned_keys::is_replacing_row;

/// The keys, in tables of the current branch, that must still identify the rows which the source had.
/// Each has the columns that the work writes in that row.
pub(super) type ExpectedKeys = BTreeMap<TableId, BTreeMap<Key, Vec<ColumnId>>>;

impl RenumberedBranch<'_> {
    /// Fails unless each reference that `changes` write in the source's `table` leads to the same parent
    /// in `edited`. Adds the parents that the work has not inserted to `expected`.
    pub(super) fn check_parents(
        &self,
        (log, work): (&UnseenLog, &RemainingWork),
        (table, changes): (&TableSchema, &[RowChange]),
        edited: &Snapshot,
        expected: &mut ExpectedKeys,
    ) -> Result<()> {
        let (nodes, rows) = (self.history.get_nodes(), self.history.get_head(self.source)?);
        for reference in &table.foreign_keys {
            let indexes = table.get_column_indexes(&reference.columns).collect_vec();
            let parent = rows.schema.require_table(reference.parent_table)?;
            let mut keys = BTreeSet::new();
            for change in changes {
                let [before, after] = [&change.before, &change.after]
                    .map(|row| row.as_ref().map(|row| select_cells(row, &indexes)));
                if let Some(values) = after.as_ref().filter(|_| before != after)
                    && !values.iter().any(Value::is_null)
                {
                    keys.extend(rows.find_keys(
                        nodes,
                        parent,
                        &reference.parent_columns,
                        values,
                        1,
                    )?);
                }
            }
            // Without the log, only equal cells show that a key has kept its row.
            let compares_all_cells = !log.is_complete || !self.has_common_parents(reference)?;
            for key in keys {
                let row = RowId { table: parent.id, key };
                if self.get_earlier_row(work, &row)?.is_none() {
                    continue;
                }
                let (target, is_same) = match compares_all_cells {
                    true => self.compare_all_cells(parent, &row, [&rows, edited])?,
                    false => (row.table, self.is_same_parent(reference, &row, [&rows, edited])?),
                };
                if !is_same {
                    return Err(self.create_row_error(parent, &row.key, "has changed since"));
                }
                expected.entry(target).or_default().entry(row.key).or_default();
            }
        }
        Ok(())
    }

    /// Returns whether the source's migration leaves the keys and referenced cells of the parents of
    /// `reference` as they are in the last common version.
    fn has_common_parents(&self, reference: &ForeignKey) -> Result<bool> {
        let plan = self.history.get_plan(self.source, self.source.get_version())?;
        let (id, lineage_map) = (reference.parent_table, plan.lineage_map());
        let is_common = |column: &ColumnId| {
            plan.previous_schema().get_table(id).is_some_and(|it| it.get_column(*column).is_some())
                && !lineage_map.is_computed(id, *column)
        };
        let is_identity = !plan.is_refused() && lineage_map.is_identity(id);
        Ok(is_identity && reference.parent_columns.iter().all(is_common))
    }

    /// Returns the counterpart of `table` in `edited`, and whether it has `row` with the cells of `rows`.
    fn compare_all_cells(
        &self,
        table: &TableSchema,
        row: &RowId,
        [rows, edited]: [&Snapshot; 2],
    ) -> Result<(TableId, bool)> {
        let nodes = self.history.get_nodes();
        let (target, indexes) = self.map_table(table, &edited.schema)?;
        let current = edited.get_row(nodes, target.id, &row.key)?;
        let cells = current.map(|current| select_cells(&current, &indexes));
        Ok((target.id, cells == rows.get_row(nodes, table.id, &row.key)?))
    }

    /// Returns whether each migration of the current branch has left `row`, a parent of `reference` in a
    /// common table, under its key, and it has the same referenced cells in `rows` and `edited`.
    fn is_same_parent(
        &self,
        reference: &ForeignKey,
        row: &RowId,
        [rows, edited]: [&Snapshot; 2],
    ) -> Result<bool> {
        let (columns, last) = (&reference.parent_columns, self.source.get_version());
        let name = &rows.schema.require_table(row.table)?.name;
        let renumbered = self.history.get_schema(self.head, self.version)?;
        if renumbered.find_table(name).is_none_or(|it| it.id != row.table) {
            return Ok(false);
        }
        for version in (last.0..=self.head.get_version().0).map(SchemaVersion) {
            let plan = self.history.get_plan(self.head, version)?;
            let is_copied = |column: &ColumnId| {
                let table = plan.schema().get_table(row.table);
                table.is_some_and(|it| it.get_column(*column).is_some())
                    && !plan.lineage_map().is_computed(row.table, *column)
            };
            let sources = self.history.list_sources(self.head, version, row)?;
            let is_unmoved = sources.iter().map(|it| &it.row).eq([row]);
            if plan.is_refused() || !is_unmoved || !columns.iter().all(is_copied) {
                return Ok(false);
            }
        }
        let read_cells = |side: &Snapshot| -> Result<_> {
            let table = side.schema.require_table(row.table)?;
            let indexes = table.get_column_indexes(columns).collect_vec();
            let found = side.get_row(self.history.get_nodes(), row.table, &row.key)?;
            Ok(found.map(|found| select_cells(&found, &indexes)))
        };
        Ok(read_cells(rows)? == read_cells(edited)?)
    }

    /// Fails if a commit that the source lacks, other than `copy_ids`, has inserted, deleted or moved a row
    /// with one of the `expected` keys, or has updated one of its written cells. Equal values can hide both.
    pub(super) fn check_expected_keys(
        &self,
        log: &UnseenLog,
        copy_ids: &HashSet<CommitId>,
        expected: &ExpectedKeys,
    ) -> Result<()> {
        self.visit_unseen_commits(log, |commit| {
            let amendments =
                commit.amendments.iter().filter(|it| it.kind != AmendmentKind::Confirm);
            let changesets = commit.changesets.iter().chain(amendments.map(|it| &it.writes));
            for changeset in changesets.filter(|_| !copy_ids.contains(&commit.id())) {
                for (id, writes) in &changeset.tables {
                    let Some(keys) = expected.get(id) else { continue };
                    let schema = self.history.get_schema(self.head, changeset.version)?;
                    let table = schema.require_table(*id)?;
                    for write in writes.list_writes(self.history.get_nodes(), table) {
                        let write = write?;
                        let Some(columns) = keys.get(&write.key) else { continue };
                        let has_common_cell = matches!(&write.delta, RowDelta::Update(cells)
                            if cells.iter().any(|cell| columns.contains(&cell.column)));
                        if has_common_cell || is_replacing_row(&write) {
                            return Err(self.create_row_error(
                                table,
                                &write.key,
                                "has changed since",
                            ));
                        }
                    }
                }
            }
            Ok(())
        })
    }
}
