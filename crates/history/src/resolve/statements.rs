//! Finds what would change the meaning of a user's statements in a resolution. Their commits descend from
//! both sides, so the guard takes them to have accepted every write.

use std::collections::{BTreeMap, BTreeSet, btree_map};

use anabranch_table::{ColumnId, MergeRule, RowId, SchemaVersion, TableId, Value};
use itertools::{Itertools, iproduct};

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

/// A cell that statements have assigned.
pub struct AssignedCell<'a> {
    /// The row.
    pub row: &'a RowId,
    /// The column.
    pub column: ColumnId,
    /// Whether the assignment is recorded as a write. That of the cell's present value may not be.
    pub is_written: bool,
    /// Whether the assigned value was computed from the cell.
    pub is_read: bool,
    /// The new value and the commit's time, if the assignment is certain to be recorded as that update.
    pub update: Option<(&'a Value, i64)>,
}

impl AssignedCell<'_> {
    /// Returns whether a newer write to a column with `rule` could override the cell without a conflict.
    fn may_be_overridden(&self, rule: Option<MergeRule>) -> bool {
        match rule {
            Some(MergeRule::Sum) => !self.is_read,
            rule => rule.is_some() || !self.is_written,
        }
    }

    /// Returns whether `rule` prefers the assigned value to that of `write`, whose `column` is a plain copy.
    fn wins_over(&self, write: &DecodedWrite, column: ColumnId, rule: Option<MergeRule>) -> bool {
        let Some(((value, time), other)) = self.update.zip(write.find_cell_change(column)) else {
            return false;
        };
        match rule {
            Some(MergeRule::Latest) => time > write.stamp.time,
            Some(MergeRule::Max | MergeRule::Min) if value.is_null() => false,
            Some(MergeRule::Max) => *value >= other.after,
            Some(MergeRule::Min) => *value <= other.after,
            _ => false,
        }
    }
}

/// Some columns of one version, with their merge rules.
type ColumnRules = BTreeMap<(TableId, ColumnId), Option<MergeRule>>;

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

    /// Returns the first of `cells` of `version` that a write in effect at a newer version could override.
    /// That write can be to any cell that the migrations derive from the assigned one.
    pub fn find_cell_with_newer_write<'c, 'r>(
        &self,
        version: SchemaVersion,
        cells: &'c [AssignedCell<'r>],
    ) -> Result<Option<&'c AssignedCell<'r>>> {
        if cells.is_empty() || version >= self.merged.get_version() {
            return Ok(None);
        }
        Sides::run(self, |sides| {
            let mut derived_columns = BTreeMap::new();
            for cell in cells {
                let source = (cell.row.table, cell.column);
                let derived = match derived_columns.entry(source) {
                    btree_map::Entry::Occupied(entry) => entry.into_mut(),
                    btree_map::Entry::Vacant(entry) => {
                        entry.insert(self.list_derived_columns(version, source)?)
                    }
                };
                if !derived.values().flatten().any(|(_, &rule)| cell.may_be_overridden(rule)) {
                    continue;
                }
                let (mut rows, mut is_copied) = (vec![cell.row.clone()], true);
                for (&version, columns) in derived.iter() {
                    let lineage_map = &self.history.get_record(self.merged, version)?.lineage_map;
                    let copied = lineage_map.find_copied_column(source.0, source.1, source.0);
                    is_copied &= copied == Some(source.1);
                    rows = self.list_migrated_rows(version, rows)?;
                    let first_position = self.merged.get_first_position(version);
                    for (row, (&(table, column), &rule)) in iproduct!(&rows, columns) {
                        if row.table != table || !cell.may_be_overridden(rule) {
                            continue;
                        }
                        let target =
                            WriteTarget::from_key(version, row.clone()).with_column(Some(column));
                        let history = sides.writes.read_target(&target, first_position)?;
                        let is_copy = is_copied && (table, column) == source;
                        let mut writes = history.list_effective(|_| true).into_iter();
                        if writes.any(|write| !(is_copy && cell.wins_over(write, column, rule))) {
                            return Ok(Some(cell));
                        }
                    }
                }
            }
            Ok(None)
        })
    }

    /// Returns, for each version after `version`, the columns that are copied or computed from `source`.
    fn list_derived_columns(
        &self,
        version: SchemaVersion,
        source: (TableId, ColumnId),
    ) -> Result<BTreeMap<SchemaVersion, ColumnRules>> {
        let (mut inputs, mut by_version) = (ColumnRules::from([(source, None)]), BTreeMap::new());
        for version in (version.0 + 1..=self.merged.get_version().0).map(SchemaVersion) {
            let (plan, mut outputs) =
                (self.history.get_plan(self.merged, version)?, ColumnRules::new());
            for table in plan.schema().tables.values() {
                for column in &table.columns {
                    let traced = plan.get_data_flow().trace_column(table.id, column.id);
                    if traced.iter().any(|it| inputs.contains_key(it)) {
                        outputs.insert((table.id, column.id), column.merge_rule);
                    }
                }
            }
            by_version.insert(version, outputs.clone());
            inputs = outputs;
        }
        Ok(by_version)
    }

    /// Returns the rows that the migration to `version` makes of `rows`, on either side.
    fn list_migrated_rows(&self, version: SchemaVersion, rows: Vec<RowId>) -> Result<Vec<RowId>> {
        let (history, mut migrated) = (self.history, Vec::new());
        let record = history.get_record(self.merged, version)?;
        for row in rows {
            if record.lineage_map.is_identity(row.table) {
                migrated.extend(record.schema.get_table(row.table).map(|_| row));
                continue;
            }
            for branch in [self.merged, self.branch].into_iter().chain(self.incoming_branch) {
                if let Some((plan, run)) = history.find_current_run(branch, version)? {
                    let passage = plan.get_passage(history.get_context(), run)?;
                    migrated.extend(passage.find_targets(&row)?);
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
