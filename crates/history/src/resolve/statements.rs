//! Finds what would change the meaning of a user's statements in a resolution. Their commits descend from
//! both sides, so the guard takes them to have accepted every write.

use std::collections::BTreeSet;

use anabranch_table::{ColumnId, RowId, SchemaVersion};
use itertools::Itertools;

use super::sides::Sides;
use super::{ConflictedMerge, Resolution};
use crate::history::get_table;
use crate::merge::DecodedWrite;
use crate::{AmendmentKind, Result, WriteTarget};

/// A reference in the merged rows, and the row that statements have treated as its parent.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ExpectedParent {
    /// The referring row.
    pub child: RowId,
    /// The index of the reference among the foreign keys of the child's table.
    pub foreign_key_index: usize,
    /// The parent, which need not have the referenced values.
    pub parent: RowId,
}

impl Resolution {
    /// Returns whether this resolution and `other` discard the same commits' writes to `target`.
    pub fn has_equal_discards(&self, other: &Self, target: &WriteTarget) -> bool {
        let [left, right] = [self, other]
            .map(|it| it.restores.get(target).map_or(&[][..], |it| &it.discarded_commits));
        left == right
    }
}

impl ConflictedMerge<'_> {
    /// Returns the rows in which a write of [`Self::parts`] is in effect, although a later choice has changed
    /// the status of a write that it builds on.
    pub fn list_invalidated_rows(&self) -> Result<Vec<(SchemaVersion, RowId)>> {
        let (nodes, mut amended_rows) = (self.history.get_nodes(), BTreeSet::new());
        let is_resolving = |id| self.parts.contains(&id) || Some(id) == self.resolving_commit;
        let commits = self.request.commits.iter().filter(|it| is_resolving(it.id()));
        let later = commits.skip_while(|it| it.changesets.is_empty()).skip(1);
        let amendments = later.flat_map(|commit| &commit.amendments);
        for amendment in amendments.filter(|it| it.kind != AmendmentKind::Confirm) {
            let version = amendment.writes.version;
            let schema = self.history.get_schema(self.merged, version)?;
            for &(table, ref writes) in &amendment.writes.tables {
                for delta in writes.list_deltas(nodes, get_table(&schema, table)?) {
                    amended_rows.insert((version, RowId { table, key: delta?.0 }));
                }
            }
        }
        if amended_rows.is_empty() {
            return Ok(Vec::new());
        }
        Sides::run(self, |sides| {
            let mut invalidated = Vec::new();
            for (version, row) in amended_rows {
                if sides.has_invalidated_write(&WriteTarget::from_key(version, row.clone()))? {
                    invalidated.push((version, row));
                }
            }
            Ok(invalidated)
        })
    }

    /// Returns the first of `cells` of `version` that a write of a newer version is in effect on.
    pub fn find_cell_with_newer_write<'c>(
        &self,
        version: SchemaVersion,
        cells: &'c [(RowId, ColumnId)],
    ) -> Result<Option<&'c (RowId, ColumnId)>> {
        let newer_versions = (version.0 + 1..=self.merged.get_version().0).map(SchemaVersion);
        if cells.is_empty() || version >= self.merged.get_version() {
            return Ok(None);
        }
        Sides::run(self, |sides| {
            for cell @ (row, column) in cells {
                let mut rows = vec![row.clone()];
                for version in newer_versions.clone() {
                    rows = self.list_migrated_rows(version, rows)?;
                    let first_position = self.merged.get_first_position(version);
                    for row in &rows {
                        let key = WriteTarget::from_key(version, row.clone());
                        let target = key.with_column(Some(*column));
                        let history = sides.writes.read_target(&target, first_position)?;
                        if !history.list_effective(|_| true).is_empty() {
                            return Ok(Some(cell));
                        }
                    }
                }
            }
            Ok(None)
        })
    }

    /// Returns the keys that the migration to `version` gives `rows` in their tables, on either side.
    fn list_migrated_rows(&self, version: SchemaVersion, rows: Vec<RowId>) -> Result<Vec<RowId>> {
        let (history, mut migrated) = (self.history, Vec::new());
        let (schema, record) =
            (history.get_schema(self.merged, version)?, history.get_record(self.merged, version)?);
        for row in rows.into_iter().filter(|row| schema.get_table(row.table).is_some()) {
            if record.lineage_map.is_identity(row.table) {
                migrated.push(row);
                continue;
            }
            for branch in [self.merged, self.branch].into_iter().chain(self.incoming_branch) {
                if let Some((plan, run)) = history.find_current_run(branch, version)? {
                    let passage = plan.get_passage(history.get_context(), run)?;
                    let targets = passage.find_targets(&row)?.into_iter();
                    migrated.extend(targets.filter(|target| target.table == row.table));
                }
            }
        }
        Ok(migrated.into_iter().unique().collect())
    }
}

impl Sides<'_> {
    /// Every write builds on the writes to its `key`. A key change also copies each cell, and the
    /// assignment of a counter is stored as its difference from the earlier increments.
    fn has_invalidated_write(&self, key: &WriteTarget) -> Result<bool> {
        let history = self.read_key(key.version, &key.row)?;
        let has_changed = |column, author: &DecodedWrite| -> Result<bool> {
            let target = self.read_target(&key.with_column(column))?;
            let mut earlier =
                target.list_writes().filter(|it| author.stamp.descends_from(&it.stamp));
            Ok(earlier.any(|write| {
                target.is_effective(write, |it| author.stamp.includes(it))
                    != target.is_effective(write, |_| true)
            }))
        };
        for write in history.writes.iter().filter(|it| self.is_part(&it.stamp)) {
            for column in write.list_target_columns() {
                let target = self.read_target(&key.with_column(column))?;
                if !target.is_effective(write, |_| true) {
                    continue;
                }
                let is_increment = |id| write.write.relative_columns.contains(&id);
                let mut inputs = match write.is_former_key() {
                    true => history.list_updated_columns(),
                    false => Vec::new(),
                };
                inputs.extend(column.filter(|&id| target.is_sum() && !is_increment(id)));
                for input in inputs.into_iter().map(Some).chain([None]) {
                    if has_changed(input, write)? {
                        return Ok(true);
                    }
                }
            }
        }
        Ok(false)
    }
}
