//! Finds the keys and cells in which the losing side has caused a conflict, without merging again.
//!
//! The merge names them for a conflict of writes. For a constraint they follow from its rows and
//! columns, along each row's *path*: its key, and the keys of its sources at older versions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use anabranch_table::{ColumnId, ForeignKeyAction, RowId, SchemaVersion, Snapshot};
use itertools::Itertools;

use super::ConflictedMerge;
use super::choice::Choice;
use super::restore::has_long_chain;
use super::sides::Sides;
use crate::base_view::LineageView;
use crate::history::get_table;
use crate::stamp::Stamp;
use crate::{Branch, Conflict, ConflictKind, Origin, Result, WriteTarget};

/// The keys and cells that a conflict names.
#[derive(Default)]
pub(super) struct Causes {
    /// Those that the losing side must give up.
    pub losing: Vec<WriteTarget>,
    /// All of them, whichever side has written them.
    pub targets: Vec<WriteTarget>,
    /// See [`super::restore::Discard::first_position`].
    pub first_position: u64,
    /// If `losing` has taken a parent from its children, the `ON DELETE` action of their foreign key.
    pub parent_action: Option<ForeignKeyAction>,
    /// The long superseded cells of older versions that a migration reads. They lose too if that changes a row.
    pub superseded_inputs: Vec<WriteTarget>,
}

impl Choice<'_> {
    /// Returns the causes of `conflict`, which `rows` have.
    pub fn find_causes(&self, conflict: &Conflict, rows: &Snapshot) -> Result<Causes> {
        match conflict.kind {
            // Only as many writes lose as the constraint requires.
            ConflictKind::Check => Ok(Causes::default()),
            _ if !conflict.causes.is_empty() => self.select_named_causes(conflict, rows),
            ConflictKind::Unique => self.find_unique_causes(conflict, rows),
            ConflictKind::ForeignKey => self.find_reference_causes(conflict, rows),
            _ => Ok(Causes::default()),
        }
    }

    /// The first cause with losing writes loses. If that is a cell, the row's other conflicting cells
    /// would follow one by one, so they lose with it. So do the cells of older versions that they
    /// continue, whose losing values would otherwise return. Increments do not hide each other.
    fn select_named_causes(&self, conflict: &Conflict, rows: &Snapshot) -> Result<Causes> {
        let (mut losing, mut superseded_inputs) = (Vec::<WriteTarget>::new(), Vec::new());
        // The writes that precede a discarded one lose only if no other can.
        let (first_position, mut candidates) =
            (self.find_first_discarded(&conflict.causes)?, Vec::new());
        for target in conflict.causes.iter().filter(|it| self.sides.is_amendable(it.version)) {
            let history = self.sides.read_target(target)?;
            let stamps =
                self.resolution.list_losing(self.sides, self.get_loser(), target, &history);
            candidates.extend(stamps.last().map(|it| (it.position < first_position, target)));
        }
        for (_, target) in candidates.into_iter().sorted_by_key(|it| it.0) {
            let has_cells = losing.first().is_some_and(|it| it.column.and(target.column).is_some());
            let is_selected = match conflict.kind {
                _ if !has_cells => losing.is_empty(),
                ConflictKind::Cell if target.version < conflict.version => {
                    let is_sum = self.sides.read_target(target)?.is_sum();
                    let is_superseded = !is_sum && self.is_long_superseded(target, &losing)?;
                    if is_superseded && self.is_migration_input(target)? {
                        superseded_inputs.push(target.clone());
                    }
                    !is_sum && !is_superseded
                }
                kind => matches!(kind, ConflictKind::Cell | ConflictKind::Existence),
            };
            losing.extend(is_selected.then(|| target.clone()));
        }
        let mut causes = Causes {
            losing,
            targets: conflict.causes.clone(),
            first_position,
            parent_action: None,
            superseded_inputs,
        };
        if let (ConflictKind::ForeignKey | ConflictKind::ReusedKey, [child, ..]) =
            (conflict.kind, &conflict.rows[..])
        {
            // A child that a choice has restored has no write among the causes.
            let columns = list_named_columns(conflict, rows)?;
            let (cells, keys) = self.list_path_targets(conflict.version, child, Some(&columns))?;
            let is_parent =
                |target: &WriteTarget| !cells.contains(target) && !keys.contains(target);
            causes.parent_action =
                causes.losing.iter().any(is_parent).then_some(ForeignKeyAction::NoAction);
            causes
                .targets
                .extend(keys.into_iter().filter(|key| self.resolution.restores.contains_key(key)));
        }
        Ok(causes)
    }

    /// Returns whether the cell `older` can keep its writes, because the losing side has only amended them
    /// once more and a long chain of the winner's updates of a cell in `losing` supersedes them. Otherwise the
    /// guard reports `older` in the next round.
    fn is_long_superseded(&self, older: &WriteTarget, losing: &[WriteTarget]) -> Result<bool> {
        let history = self.sides.read_target(older)?;
        let is_losing = |stamp: &Stamp| self.sides.find_side(stamp) == Some(self.get_loser());
        let mut amended = history.list_amended();
        if history.list_writes().any(|write| is_losing(&write.stamp))
            || amended.any(|it| it.list_commits().any(is_losing) && !it.is_at_amendment_limit())
        {
            return Ok(false);
        }
        for target in losing {
            if has_long_chain(self.sides, self.winner, target)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether a later migration can derive anything but the same column from the cell `older`.
    fn is_migration_input(&self, older: &WriteTarget) -> Result<bool> {
        let ConflictedMerge { history, merged, .. } = *self.sides.merge;
        for version in older.version.0 + 1..=merged.get_version().0 {
            let plan = history.get_plan(merged, SchemaVersion(version))?;
            let flow = plan.get_data_flow();
            if older.column.is_none_or(|column| flow.is_reading_column(older.row.table, column)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the position of the first write to one of `targets` that has lost, or 0.
    fn find_first_discarded(&self, targets: &[WriteTarget]) -> Result<u64> {
        let mut positions = Vec::new();
        for target in targets {
            let Some(restore) = self.resolution.restores.get(target) else { continue };
            let history = self.sides.read_target(target)?;
            let stamps = self.sides.list_exclusive(self.get_loser(), &history).into_iter();
            positions.extend(stamps.filter(|it| restore.is_discarded(it)).map(|it| it.position));
        }
        Ok(positions.into_iter().min().unwrap_or(0))
    }

    /// One row keeps the value: a row that the losing side has not given it, or else the one that it
    /// inserted with it.
    fn find_unique_causes(&self, conflict: &Conflict, rows: &Snapshot) -> Result<Causes> {
        let mut causes = Causes::default();
        let columns = list_named_columns(conflict, rows)?;
        for row in &conflict.rows {
            self.add_cell_causes(conflict.version, row, &columns, &mut causes)?;
        }
        if causes.losing.len() == conflict.rows.len() {
            causes.losing.sort_by_key(|target| target.column.is_none());
            causes.losing.pop();
        }
        for target in &causes.losing {
            // Trials find the increments that must lose.
            if self.sides.read_target(target)?.is_sum() {
                return Ok(Causes { losing: Vec::new(), ..causes });
            }
        }
        Ok(causes)
    }

    /// The references lose if the losing side has written all of them. Otherwise the parent returns.
    fn find_reference_causes(&self, conflict: &Conflict, rows: &Snapshot) -> Result<Causes> {
        let (nodes, version) = (self.sides.merge.history.get_nodes(), conflict.version);
        let columns = list_named_columns(conflict, rows)?;
        let (mut children, mut parents) = (&conflict.rows[..], BTreeSet::new());
        if let [others @ .., last] = children
            && rows.get_row(nodes, last.table, &last.key)?.is_none()
        {
            children = others;
        }
        let Some(child) = children.first() else { return Ok(Causes::default()) };
        let Some(cells) = rows.get_row(nodes, child.table, &child.key)? else {
            return Ok(Causes::default());
        };
        let table = get_table(&rows.schema, child.table)?;
        for key in table.foreign_keys.iter().filter(|key| key.columns == columns) {
            let parent = get_table(&rows.schema, key.parent_table)?;
            let values =
                table.get_column_indexes(&columns).map(|it| cells[it].clone()).collect_vec();
            let is_named_parent = |row: &&RowId| row.table == parent.id;
            let named = conflict.rows[children.len()..].iter().filter(is_named_parent);
            parents.extend(named.map(|row| (row.clone(), &key.parent_columns)));
            // The merged rows cannot tell which row has lost a referenced UNIQUE value.
            for side_rows in self.list_side_rows(version)? {
                let keys = side_rows.find_keys(nodes, parent, &key.parent_columns, &values, 1)?;
                let found = keys.into_iter().map(|key| RowId { table: parent.id, key });
                parents.extend(found.map(|row| (row, &key.parent_columns)));
            }
        }
        // A row that has lost the value still exists, so the violation lists it like a child.
        let is_child = |row: &&RowId| -> bool {
            row.table == child.table && (*row == child || parents.iter().all(|it| it.0 != **row))
        };
        let (mut causes, mut parent_causes) = (Causes::default(), Causes::default());
        let children = children.iter().filter(is_child).collect_vec();
        for row in &children {
            self.add_cell_causes(version, row, &columns, &mut causes)?;
        }
        for (row, columns) in &parents {
            let (cells, keys) = self.list_path_targets(version, row, Some(columns))?;
            self.add_first_cause(keys.into_iter().chain(cells), &mut parent_causes)?;
        }
        if causes.losing.len() < children.len() && !parent_causes.losing.is_empty() {
            causes.losing = parent_causes.losing;
            let key = table.foreign_keys.iter().find(|key| key.columns == columns);
            causes.parent_action = key.map(|key| key.on_delete);
        }
        causes.targets.extend(parent_causes.targets);
        Ok(causes)
    }

    fn list_side_rows(&self, version: SchemaVersion) -> Result<Vec<Snapshot>> {
        let merge = self.sides.merge;
        let sides = [merge.branch].into_iter().chain(merge.incoming_branch);
        let sides =
            sides.filter(|it| (it.get_oldest_held_version()..=it.get_version()).contains(&version));
        sides.map(|branch| merge.history.get_head_at(branch, version)).collect()
    }

    /// Adds the targets that give `columns` of `row` their values: its cells, and then its keys.
    fn add_cell_causes(
        &self,
        version: SchemaVersion,
        row: &RowId,
        columns: &[ColumnId],
        causes: &mut Causes,
    ) -> Result<()> {
        let (cells, keys) = self.list_path_targets(version, row, Some(columns))?;
        self.add_first_cause(cells.into_iter().chain(keys), causes)
    }

    /// Adds `targets` to `causes`, where the first with losing writes loses.
    fn add_first_cause(
        &self,
        targets: impl Iterator<Item = WriteTarget>,
        causes: &mut Causes,
    ) -> Result<()> {
        let losing_count = causes.losing.len();
        for target in targets {
            if causes.losing.len() == losing_count && self.has_losing(&target)? {
                causes.losing.push(target.clone());
            }
            causes.targets.push(target);
        }
        Ok(())
    }

    /// Like [`Sides::list_path_targets`], for the versions whose writes can be discarded.
    pub fn list_path_targets(
        &self,
        version: SchemaVersion,
        row: &RowId,
        columns: Option<&[ColumnId]>,
    ) -> Result<(Vec<WriteTarget>, Vec<WriteTarget>)> {
        self.sides.list_path_targets(
            self.sides.get_oldest_amendable_version()..=version,
            row,
            columns,
        )
    }
}

impl Sides<'_> {
    /// Returns the cells and the keys on the path of `row` that one side has written, newest version
    /// first. With `columns`, the cells are only those from which they are copied.
    pub fn list_path_targets(
        &self,
        versions: RangeInclusive<SchemaVersion>,
        row: &RowId,
        columns: Option<&[ColumnId]>,
    ) -> Result<(Vec<WriteTarget>, Vec<WriteTarget>)> {
        let merge = self.merge;
        let (mut cells, mut keys, mut origins) = (Vec::new(), Vec::new(), Vec::new());
        let (mut version, mut pending) =
            (*versions.end(), vec![(row.clone(), columns.map(Vec::from))]);
        while versions.contains(&version) && !pending.is_empty() {
            let mut sources = BTreeSet::new();
            for (row, columns) in pending {
                let history = self.read_key(version, &row)?;
                let key = WriteTarget::from_key(version, row.clone());
                let mut written = history.list_updated_columns();
                written.retain(|column| columns.as_ref().is_none_or(|it| it.contains(column)));
                cells.extend(written.into_iter().map(|column| key.with_column(Some(column))));
                keys.extend(history.writes.iter().any(|it| it.is_structural()).then_some(key));
                let bases = history.writes.iter().filter_map(|it| it.write.observed_base.as_ref());
                origins.extend(bases.flat_map(|base| &base.origins).dedup().cloned());

                // The row can have had another source for one side than it has in the merge.
                let branches =
                    [merge.merged, merge.branch].into_iter().chain(merge.incoming_branch);
                for branch in branches.filter(|branch| version <= branch.get_version()) {
                    for source in
                        LineageView::new(merge.history, branch).list_sources(version, &row)?
                    {
                        let inputs = self.map_added_columns(
                            branch,
                            version,
                            [&source.row, &row],
                            columns.as_deref(),
                        )?;
                        // A column that a migration computes in place usually depends on its old value.
                        let find_column = |&column: &ColumnId| {
                            let copy = source.copied_columns.iter().find(|it| it.0 == column);
                            copy.map(|it| it.1).or(inputs.get(&column).copied()).or((source
                                .row
                                .table
                                == row.table)
                                .then_some(column))
                        };
                        let columns = columns.as_ref().map(|it| it.iter().filter_map(find_column));
                        sources.insert((source.row.clone(), columns.map(Vec::from_iter)));
                    }
                }
                let observed =
                    origins.iter().filter(|it| it.version == version && it.target == row);
                for Origin { source, .. } in observed {
                    let map = &merge.history.get_record(merge.merged, version)?.lineage_map;
                    let find_column = |&id: &_| map.find_copied_column(row.table, id, source.table);
                    let columns = columns.as_ref().map(|it| it.iter().filter_map(find_column));
                    sources.insert((source.clone(), columns.map(Vec::from_iter)));
                }
            }
            (version, pending) = (SchemaVersion(version.0 - 1), Vec::from_iter(sources));
        }
        Ok((cells.into_iter().unique().collect(), keys.into_iter().unique().collect()))
    }

    /// Returns, for those of `columns` that the migration to `version` adds to the table of `row` and fills
    /// from one column of its `source`, that column.
    fn map_added_columns(
        &self,
        branch: &Branch,
        version: SchemaVersion,
        [source, row]: [&RowId; 2],
        columns: Option<&[ColumnId]>,
    ) -> Result<BTreeMap<ColumnId, ColumnId>> {
        let (history, mut inputs) = (self.merge.history, BTreeMap::new());
        let Some(columns) = columns.filter(|_| source.table == row.table) else {
            return Ok(inputs);
        };
        let older = history.get_schema(branch, SchemaVersion(version.0 - 1))?;
        let table = get_table(&older, row.table)?;
        for &column in columns.iter().filter(|id| table.get_column(**id).is_none()) {
            let plan = history.get_plan(branch, version)?;
            let flow = plan.get_data_flow();
            if let Ok((id, input)) = flow.trace_column(row.table, column).into_iter().exactly_one()
                && id == row.table
                && !flow.is_looked_up(id)
            {
                inputs.insert(column, input);
            }
        }
        Ok(inputs)
    }
}

/// Returns the columns that `conflict` names in the table of its first row.
pub(super) fn list_named_columns(conflict: &Conflict, rows: &Snapshot) -> Result<Vec<ColumnId>> {
    let Some(row) = conflict.rows.first() else { return Ok(Vec::new()) };
    let table = get_table(&rows.schema, row.table)?;
    let find_column = |name: &String| table.columns.iter().find(|column| column.name == *name);
    Ok(conflict.columns.iter().filter_map(find_column).map(|column| column.id).collect())
}
