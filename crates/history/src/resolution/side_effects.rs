//! Finds the writes that a resolution undoes although no conflict names them.
//!
//! A choice undoes whatever it needs to make the merge succeed. A user expects that for the named rows,
//! for the rows that exchanged keys with them, for their new children, and for the parents and children
//! that a foreign key action connects with them. Anything else needs the user's consent.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{
    ColumnId, ForeignKey, MergeRule, Row, RowId, SchemaVersion, Snapshot, TableId, TableSchema,
    Value,
};
use itertools::Itertools;

use super::reused_keys::find_parent_key;
use super::sides::{Cells, Sides};
use super::{ConflictedMerge, Resolution, Side};
use crate::history::get_table;
use crate::merge::{DecodedWrite, WriteReader, visit_entries};
use crate::stamp::Stamp;
use crate::timeline::WriteFilter;
use crate::{
    AmendmentKind, Branch, CellChange, Commit, CommitId, Conflict, ConflictKind, Result, RowDelta,
    TableWrites, WriteKind,
};

/// A write of which the resolution retracts or restores some part.
struct UndoneWrite {
    version: SchemaVersion,
    kind: AmendmentKind,
    target: DecodedWrite,
}

impl UndoneWrite {
    fn is_retracted_insert(&self) -> bool {
        (self.kind, self.target.write.kind) == (AmendmentKind::Retract, WriteKind::Edit)
            && self.target.get_inserted_row().is_some()
    }
}

/// For each row, the rows whose writes may be undone if its own may.
type Dependents = BTreeMap<RowId, Vec<RowId>>;

pub(super) struct SideEffectSearch<'a> {
    pub merge: &'a ConflictedMerge<'a>,
    pub sides: &'a Sides<'a>,
    pub resolution: &'a Resolution,
}

impl SideEffectSearch<'_> {
    /// Returns a conflict for each side effect, with the side whose write is undone.
    pub fn list_side_effects(&self) -> Result<Vec<(Conflict, Side)>> {
        let named_rows = &self.resolution.scope.named_rows;
        let mut undone = self.read_undone_writes(|row| !named_rows.contains_key(row))?;
        let mut effects = Vec::new();
        for (row, writes) in &undone {
            for write in writes {
                effects.extend(self.describe_loss(row, write)?);
            }
        }
        if !effects.is_empty() {
            undone.extend(self.read_undone_writes(|row| named_rows.contains_key(row))?);
            let expected_rows = self.list_expected_rows(&undone)?;
            effects.retain(|(Conflict { rows, .. }, _)| {
                !expected_rows.contains(&rows[0])
                    || (rows.len() == 1 && is_displaced(&undone[&rows[0]]))
            });
        }
        let mut updated_counters = None;
        for ((version, _, row, _), amendment) in &self.resolution.amendments {
            if matches!(amendment, (AmendmentKind::Retract, RowDelta::Insert(_)))
                && !self.resolution.scope.accepted_rows.contains(row)
                && *version < self.merge.merged.get_version()
            {
                let counters = match &mut updated_counters {
                    Some(counters) => counters,
                    empty => empty.insert(self.list_updated_counters()?),
                };
                effects.extend(self.describe_repeated_subtraction(*version, row, counters)?);
            }
        }
        for ((version, id, row, _), amendment) in &self.resolution.amendments {
            if let (AmendmentKind::Restore, RowDelta::Update(changes)) = amendment
                && !named_rows.contains_key(row)
            {
                for change in changes {
                    effects.extend(self.describe_obsolete_value(*version, *id, row, change)?);
                }
            }
        }
        Ok(effects)
    }

    /// Returns a conflict if restoring `change` of the commit `id` gives a cell a value that neither side
    /// has, because a later update of the cell, which one side still has, stays retracted.
    fn describe_obsolete_value(
        &self,
        version: SchemaVersion,
        id: CommitId,
        row: &RowId,
        change: &CellChange,
    ) -> Result<Option<(Conflict, Side)>> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        let version = self.sides.find_last_version(version, row)?;
        if version < merged.get_oldest_held_version() {
            return Ok(None);
        }
        let rows = history.get_head_at(merged, version)?;
        let table = get_table(&rows.schema, row.table)?;
        let Some(index) = table.columns.iter().position(|it| it.id == change.column) else {
            return Ok(None);
        };
        let merged_row = rows.get_row(history.get_nodes(), row.table, &row.key)?;
        if table.columns[index].merge_rule.is_some()
            || merged_row.is_none_or(|it| it[index] != change.after)
        {
            return Ok(None);
        }
        let mut side_values = Vec::new();
        for side in [Side::Ours, Side::Theirs] {
            match self.merge.find_side_row(side, version, row)?.flatten() {
                Some(it) if it[index] != change.after => {
                    side_values.push((side, it[index].clone()))
                }
                _ => return Ok(None),
            }
        }
        let Some(restored) = self.sides.get_reader().find_commit_near(&id, u64::MAX)? else {
            return Ok(None);
        };
        let cells = Cells { row: row.clone(), columns: Some(vec![change.column]) };
        for (side, value) in side_values {
            let writes = self.sides.list_writes(side.to_opposite(), version, &cells)?;
            if writes.iter().any(|write| {
                write.undo == AmendmentKind::Restore
                    && write.stamp.position > restored.position
                    && matches!(&write.delta, RowDelta::Update(cells) if cells[0].after == value)
            }) {
                let (owner, option) =
                    if side == Side::Ours { ("our", "--theirs") } else { ("their", "--ours") };
                let message = format!(
                    "row {} of {} would also lose {owner} update of {} through the choices so far, which {option} accepts; --sql can assign the column instead",
                    table.format_key(&row.key),
                    table.name,
                    table.columns[index].name
                );
                return Ok(Some((create_conflict(version, vec![row.clone()], message), side)));
            }
        }
        Ok(None)
    }

    /// Returns the `MERGE SUM` columns that each side may have updated.
    fn list_updated_counters(&self) -> Result<Vec<(Side, TableId, ColumnId)>> {
        let ConflictedMerge { history, branch, merged, request, incoming_side, .. } = *self.merge;
        // The updated columns of the branch's side and of the incoming one. `None` stands for a bulk write.
        let mut updates = [BTreeSet::new(), BTreeSet::new()];
        let mut add_commit = |index: usize, commit: &Commit| {
            for changeset in &commit.changesets {
                let bulk =
                    changeset.tables.iter().filter(|it| matches!(it.1, TableWrites::Bulk(_)));
                updates[index].extend(bulk.map(|(table, _)| (changeset.version, *table, None)));
                for (row, write) in changeset.list_row_writes() {
                    let columns = write.delta.list_amendable_parts().into_iter().flatten();
                    updates[index]
                        .extend(columns.map(|it| (changeset.version, row.table, Some(it))));
                }
            }
        };
        let sides = [incoming_side.to_opposite(), incoming_side];
        visit_entries(
            history.get_nodes(),
            branch,
            self.sides.get_first_position(sides[0]),
            |entry| {
                let commits = entry.list_stamped_commits();
                commits
                    .filter(|it| self.sides.find_side(&it.0).is_some())
                    .for_each(|it| add_commit(0, it.1));
            },
        )?;
        request.commits.iter().for_each(|commit| add_commit(1, commit));
        let mut updated = Vec::new();
        for (side, updates) in sides.into_iter().zip(updates) {
            for (version, table, column) in updates {
                let schema = history.get_schema(merged, version)?;
                let counters = get_table(&schema, table)?
                    .columns
                    .iter()
                    .filter(|it| it.merge_rule == Some(MergeRule::Sum));
                updated.extend(
                    counters
                        .filter(|it| column.is_none_or(|id| id == it.id))
                        .map(|it| (side, table, it.id)),
                );
            }
        }
        Ok(updated)
    }

    /// Returns a conflict if a migration counts `row`, whose insert at `version` is retracted, and a side has
    /// deleted it since. That side may have decremented the count, and the retraction lowers it again.
    fn describe_repeated_subtraction(
        &self,
        version: SchemaVersion,
        row: &RowId,
        updated_counters: &[(Side, TableId, ColumnId)],
    ) -> Result<Option<(Conflict, Side)>> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        let last_version = self.sides.find_last_version(version, row)?;
        for next in (version.0 + 1..=last_version.0).map(SchemaVersion) {
            let (plan, mut tables) = (history.get_plan(merged, next)?, BTreeSet::from([row.table]));
            let previous = history.get_schema(merged, SchemaVersion(next.0 - 1))?;
            let data_flow = plan.get_data_flow();
            data_flow.add_dependent_tables(&mut tables);
            tables.retain(|&table| table != row.table || data_flow.is_looked_up(table));
            for side in [Side::Ours, Side::Theirs] {
                let mut computed = updated_counters.iter().filter(|&&(writer, table, column)| {
                    let sources = plan.lineage_map().trace_columns([(table, column)].into());
                    writer == side
                        && tables.contains(&table)
                        && sources
                            .into_iter()
                            .flatten()
                            .all(|it| previous.get_table(it.0).is_none())
                });
                let Some(counting) = computed.find_map(|it| plan.schema().get_table(it.1)) else {
                    continue;
                };
                let cells = Cells { row: row.clone(), columns: None };
                let writes = self.sides.list_all_writes(side, last_version, &cells)?;
                if writes.iter().any(|it| it.version == version && it.is_own_and_retracted())
                    && writes
                        .iter()
                        .any(|it| it.version >= next && it.is_removal() && !it.kind.is_key_update())
                {
                    let table = get_table(plan.schema(), row.table)?;
                    let message = format!(
                        "row {} of {} was deleted after migration {} had read it, so the choices so far may subtract it from a MERGE SUM column of {} again, which {} accepts",
                        table.format_key(&row.key),
                        table.name,
                        next.0,
                        counting.name,
                        if side == Side::Ours { "--theirs" } else { "--ours" }
                    );
                    return Ok(Some((create_conflict(version, vec![row.clone()], message), side)));
                }
            }
        }
        Ok(None)
    }

    fn read_undone_writes(
        &self,
        is_selected: impl Fn(&RowId) -> bool,
    ) -> Result<BTreeMap<&RowId, Vec<UndoneWrite>>> {
        let (ConflictedMerge { history, merged, .. }, reader) =
            (*self.merge, self.sides.get_reader());
        let (mut targets, mut positions) = (BTreeMap::<_, BTreeMap<_, _>>::new(), BTreeMap::new());
        for ((version, id, row, _), (kind, _)) in &self.resolution.amendments {
            if *kind == AmendmentKind::Confirm || !is_selected(row) {
                continue;
            }
            if !positions.contains_key(id) {
                positions.insert(id, reader.find_commit_near(id, u64::MAX)?.map(|it| it.position));
            }
            let target = positions[id].map(|position| (position, *kind));
            targets.entry((row, *version)).or_default().extend(target);
        }
        let mut undone = BTreeMap::<_, Vec<_>>::new();
        for ((row, version), kinds) in targets {
            let Some(&first_position) = kinds.keys().next() else { continue };
            let schema = history.get_schema(merged, version)?;
            let filter = WriteFilter {
                is_included: &|position, _| kinds.contains_key(&position),
                ..WriteFilter::from_position(first_position)
            };
            let (writes, table) =
                (WriteReader { history, branch: merged, reader }, get_table(&schema, row.table)?);
            for target in writes.select_all(version, table, &row.key, filter)? {
                let kind = kinds[&target.stamp.position];
                undone.entry(row).or_default().push(UndoneWrite { version, kind, target });
            }
        }
        Ok(undone)
    }

    /// Returns a conflict if `write` is a side's insert, direct delete or key update, and has lost its effect.
    fn describe_loss(&self, row: &RowId, write: &UndoneWrite) -> Result<Option<(Conflict, Side)>> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        let UndoneWrite { version, kind, ref target } = *write;
        let (AmendmentKind::Retract, Some(side)) = (kind, self.sides.find_side(&target.stamp))
        else {
            return Ok(None);
        };
        let schema = history.get_schema(merged, version)?;
        let (table, mut rows) = (get_table(&schema, row.table)?, vec![row.clone()]);
        let has_row = || -> Result<bool> {
            let version = self.sides.find_last_version(version, row)?;
            let side_version =
                self.merge.get_side_branch(side).map_or(version, Branch::get_version);
            Ok(self.merge.find_side_row(side, version.min(side_version), row)?.flatten().is_some())
        };
        let description = match (target.write.kind, &target.write.delta, &target.write.original_key)
        {
            (_, _, Some(key)) if has_row()? => {
                rows.push(RowId { table: row.table, key: key.clone() });
                format!("key update from {}", table.format_key(key))
            }
            (WriteKind::Edit, RowDelta::Insert(_), _) if has_row()? => "insert".to_owned(),
            (WriteKind::Edit, RowDelta::Delete(_), _)
                if !target.write.is_cascaded() && !has_row()? =>
            {
                "delete".to_owned()
            }
            _ => return Ok(None),
        };
        // The resolution has written the whole row again.
        if self.resolution.writes.contains(version, row)
            && !self.resolution.writes.is_updated(version, row)
        {
            return Ok(None);
        }
        let (owner, option) =
            if side == Side::Ours { ("our", "--theirs") } else { ("their", "--ours") };
        let message = format!(
            "row {} of {} would also lose {owner} {description} through the choices so far, which {option} accepts",
            table.format_key(&row.key),
            table.name
        );
        Ok(Some((create_conflict(version, rows, message), side)))
    }

    /// Returns the named rows and those that depend on them.
    fn list_expected_rows(
        &self,
        undone: &BTreeMap<&RowId, Vec<UndoneWrite>>,
    ) -> Result<BTreeSet<RowId>> {
        let (scope, mut dependents) = (&self.resolution.scope, Dependents::new());
        let mut pending = Vec::from_iter(scope.named_rows.keys().cloned());
        let mut snapshots = BTreeMap::new();
        for (&row, writes) in undone {
            for write @ UndoneWrite { version, target, .. } in writes {
                if !snapshots.contains_key(version) {
                    snapshots.insert(*version, self.merge.list_snapshots(*version)?);
                }
                self.add_parents(&mut dependents, undone, &snapshots[version], row, write)?;
                match &target.write.original_key {
                    Some(key) => connect_rows(
                        &mut dependents,
                        row,
                        &RowId { table: row.table, key: key.clone() },
                    ),
                    // The commit may not record which row has moved here.
                    None if target.write.kind.is_key_update() && !target.is_delete() => {
                        pending.push(row.clone())
                    }
                    None => {}
                }
                for origin in target.write.observed_base.iter().flat_map(|base| &base.origins) {
                    connect_rows(&mut dependents, &origin.source, &origin.target);
                }
            }
        }
        let undone_rows =
            undone.iter().flat_map(|(&row, all)| all.iter().map(move |it| (row, &it.version)));
        let rows = undone_rows.chain(&scope.named_rows).chain(&scope.violating_rows);
        let mut traced = BTreeSet::from_iter(rows.map(|(row, version)| (*version, row.clone())));
        for version in snapshots.into_keys() {
            traced.extend(dependents.keys().map(|row| (version, row.clone())));
        }
        self.add_lineage(&mut dependents, traced)?;
        pending
            .extend(scope.violating_rows.keys().filter(|row| !is_moved_back(undone, row)).cloned());
        let mut expected_rows = BTreeSet::new();
        while let Some(row) = pending.pop() {
            pending.extend(dependents.remove(&row).into_iter().flatten());
            expected_rows.insert(row);
        }
        Ok(expected_rows)
    }

    /// Connects each of `pending` with the rows of older versions that it was migrated from.
    fn add_lineage(
        &self,
        dependents: &mut Dependents,
        mut pending: BTreeSet<(SchemaVersion, RowId)>,
    ) -> Result<()> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        while let Some((version, row)) =
            pending.pop_last().filter(|it| it.0 > merged.first_live_version)
        {
            if history.get_schema(merged, version)?.get_table(row.table).is_none() {
                continue;
            }
            let (cells, mut sources) = (Cells { row, columns: None }, Vec::new());
            self.sides.add_sources(version, &cells, &[], &mut sources)?;
            for Cells { row, .. } in sources {
                connect_rows(dependents, &cells.row, &row);
                pending.insert((SchemaVersion(version.0 - 1), row));
            }
        }
        Ok(())
    }

    /// Adds the dependencies between `row` and the parents that `write` gave it or took from it.
    fn add_parents(
        &self,
        dependents: &mut Dependents,
        undone: &BTreeMap<&RowId, Vec<UndoneWrite>>,
        snapshots: &[Snapshot],
        row: &RowId,
        UndoneWrite { target, .. }: &UndoneWrite,
    ) -> Result<()> {
        let table = get_table(&snapshots[0].schema, row.table)?;
        let is_key_update = target.write.kind.is_key_update();
        for key in &table.foreign_keys {
            let is_in_key = key.columns.iter().any(|column| table.primary_key.contains(column));
            if !is_key_update && !key.columns.iter().any(|&it| target.is_writing(it)) {
                continue;
            }
            for parent in self.list_parents(snapshots, table, key, target)? {
                let parent_writes = undone.get(&parent).map_or(&[][..], Vec::as_slice);
                let is_same_commit = parent_writes.iter().any(|it| it.target.stamp == target.stamp);
                let is_dependent = match target.write.delta {
                    _ if is_key_update => is_in_key,
                    RowDelta::Insert(_) => !precedes_all(&target.stamp, parent_writes),
                    RowDelta::Delete(_) => is_same_commit,
                    RowDelta::Update(_) => false,
                };
                if is_same_commit {
                    dependents.entry(row.clone()).or_default().push(parent.clone());
                }
                if is_dependent {
                    dependents.entry(parent).or_default().push(row.clone());
                }
            }
        }
        Ok(())
    }

    /// Returns the rows that the reference `key` of `table` leads to before and after `write`.
    fn list_parents(
        &self,
        snapshots: &[Snapshot],
        table: &TableSchema,
        key: &ForeignKey,
        write: &DecodedWrite,
    ) -> Result<BTreeSet<RowId>> {
        let (nodes, row_key, delta) =
            (self.merge.history.get_nodes(), &write.write.key, &write.write.delta);
        let parent = get_table(&snapshots[0].schema, key.parent_table)?;
        let mut states: Vec<Row> =
            Vec::from_iter(write.get_inserted_row().or(write.get_deleted_row()).cloned());
        // An update omits the unchanged cells of its row.
        for rows in snapshots {
            if states.is_empty()
                && let Some(row) = rows.get_row(nodes, table.id, row_key)?
            {
                states.extend(delta.apply(table, row_key, Some(row.clone()))?);
                states.extend(delta.clone().invert().apply(table, row_key, Some(row))?);
            }
        }
        // A row that returns has the references that the winner gave it.
        if write.is_delete() {
            states.extend(snapshots[0].get_row(nodes, table.id, row_key)?);
        }
        let mut parent_keys = Vec::new();
        for state in states {
            let values =
                table.get_column_indexes(&key.columns).map(|it| state[it].clone()).collect_vec();
            if values.iter().any(Value::is_null) {
                continue;
            } else if let Some(parent_key) = find_parent_key(table, key, parent, &state) {
                parent_keys.push(parent_key);
                continue;
            }
            for rows in snapshots {
                parent_keys.extend(rows.find_keys(
                    nodes,
                    parent,
                    &key.parent_columns,
                    &values,
                    1,
                )?);
            }
        }
        Ok(parent_keys.into_iter().map(|key| RowId { table: parent.id, key }).collect())
    }
}

fn create_conflict(version: SchemaVersion, rows: Vec<RowId>, message: String) -> Conflict {
    let (kind, columns, consequences) = (ConflictKind::Undone, Vec::new(), Vec::new());
    Conflict { version, kind, rows, columns, message, consequences, causes: Vec::new() }
}

fn connect_rows(dependents: &mut Dependents, left: &RowId, right: &RowId) {
    if left != right {
        dependents.entry(left.clone()).or_default().push(right.clone());
        dependents.entry(right.clone()).or_default().push(left.clone());
    }
}

/// Returns whether `parent_writes` are only retractions of writes that descend from the commit `stamp`.
fn precedes_all(stamp: &Stamp, parent_writes: &[UndoneWrite]) -> bool {
    let is_later = |it: &UndoneWrite| {
        it.kind == AmendmentKind::Retract && it.target.stamp.descends_from(stamp)
    };
    !parent_writes.is_empty() && parent_writes.iter().all(is_later)
}

/// Returns whether `writes`, which are to one key, remove a new row because a restored key update takes its key.
fn is_displaced(writes: &[UndoneWrite]) -> bool {
    writes
        .iter()
        .any(|it| it.kind == AmendmentKind::Restore && it.target.write.original_key.is_some())
        && writes.iter().any(UndoneWrite::is_retracted_insert)
}

/// Returns whether `undone` moves a row back from or to the key of `row`, and does not retract its insert.
fn is_moved_back(undone: &BTreeMap<&RowId, Vec<UndoneWrite>>, row: &RowId) -> bool {
    let (mut row, mut end_position) = (row.clone(), u64::MAX);
    loop {
        let writes = undone.get(&row).into_iter().flatten().map(|write| &write.target);
        let arrivals = writes.filter(|it| {
            it.stamp.position < end_position
                && (it.get_inserted_row().is_some() || it.write.original_key.is_some())
        });
        let Some(arrival) = arrivals.max_by_key(|it| it.stamp.position) else {
            return undone.get(&row).into_iter().flatten().any(|it| it.target.is_former_key());
        };
        let Some(key) = &arrival.write.original_key else { return false };
        (row.key, end_position) = (key.clone(), arrival.stamp.position);
    }
}
