//! Resolves conflicts with a change of key or a delete that cannot be undone.
//!
//! Its cause is at a retired version, is undeliverable, or is an earlier choice in the same merge.
//! The winner's writes then follow the row. Writing the row back under its old key would separate it
//! from its lineage: a concurrent delete would miss it, and a retraction could duplicate it.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{MergeRule, Row, RowId, SchemaVersion, Snapshot};
use itertools::Itertools;

use super::choice::Choice;
use super::sides::{Cells, SideWrite, Sides};
use super::successors::Successors;
use super::{AmendedPart, ConflictedMerge, Resolution, ResolvingWrites, Side};
use crate::base_view::LineageView;
use crate::changeset::get_column_index;
use crate::history::get_table;
use crate::merge::{AmendedWrite, WriteReader, WriteStatus, list_amended_writes, merge_cells};
use crate::timeline::SkippedCopies;
use crate::{
    AmendmentKind, CellChange, CommitId, Conflict, ConflictKind, HistoryError, Result, RowDelta,
    WriteKind, add_difference,
};

pub(super) struct PermanentMoves<'a> {
    merge: &'a ConflictedMerge<'a>,
    sides: &'a Sides<'a>,
    /// The rows at the version of the conflicts.
    merged_rows: &'a Snapshot,
    winner: Side,
    successors: Successors<'a>,
    /// The updates of that version which earlier rounds restored. They belong to neither side.
    restored_updates: BTreeMap<RowId, Vec<(AmendedPart, RowDelta)>>,
    /// The versions and the commits of the writes to each row that earlier rounds retracted or restored.
    undone_writes: BTreeMap<RowId, BTreeSet<(SchemaVersion, CommitId)>>,
    /// The rows among them with a retracted insert.
    retracted_inserts: BTreeSet<RowId>,
}

impl<'a> PermanentMoves<'a> {
    pub fn new(
        merge: &'a ConflictedMerge,
        sides: &'a Sides,
        merged_rows: &'a Snapshot,
        winner: Side,
        resolution: &Resolution,
    ) -> Self {
        let mut restored_updates: BTreeMap<_, Vec<_>> = BTreeMap::new();
        let mut undone_writes: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
        let mut retracted_inserts = BTreeSet::new();
        for (part @ (version, id, row, column), (kind, delta)) in &resolution.amendments {
            if let (AmendmentKind::Retract, RowDelta::Insert(_)) = (kind, delta) {
                retracted_inserts.insert(row.clone());
            }
            if *kind != AmendmentKind::Confirm {
                undone_writes.entry(row.clone()).or_default().insert((*version, *id));
            }
            if (*version, *kind) == (merged_rows.schema.version, AmendmentKind::Restore)
                && column.is_some()
            {
                restored_updates
                    .entry(row.clone())
                    .or_default()
                    .push((part.clone(), delta.clone()));
            }
        }
        let successors = Successors::new(merge, merged_rows.schema.version, winner);
        Self {
            merge,
            sides,
            merged_rows,
            winner,
            successors,
            restored_updates,
            undone_writes,
            retracted_inserts,
        }
    }

    /// Fails if an earlier choice has retracted an insert of `row`, or has undone or restored a key update
    /// from or to it. The winner's row would return under two keys, or with a reference to another parent.
    fn check_earlier_choices(&self, row: &RowId) -> Result<()> {
        let (ConflictedMerge { history, merged, branch, .. }, reader) =
            (*self.merge, self.sides.get_reader());
        let undone = self.undone_writes.get(row).into_iter().flatten();
        for &(version, id) in undone.filter(|it| it.0 <= self.merged_rows.schema.version) {
            let schema = history.get_schema(merged, version)?;
            let table = get_table(&schema, row.table)?;
            let amended =
                list_amended_writes(reader, version, table, &row.key, branch.end_position)?;
            let is_undone = |write: &AmendedWrite| {
                write.has_moved_row()
                    || (write.column.is_none() && self.retracted_inserts.contains(row))
            };
            if amended.iter().any(|write| write.target.id == id && is_undone(write)) {
                return Err(HistoryError::RefusedChoice(format!(
                    "an earlier choice of the other side has removed row {} of {}, or changed its primary key",
                    table.format_key(&row.key),
                    table.name
                )));
            }
        }
        Ok(())
    }

    /// Repeats the winner's updates and deletes of `row` on the one of `targets` that it has become,
    /// and returns the writes to undo. Changes nothing if that row or a written column is unknown.
    pub fn follow_move(
        &mut self,
        resolution: &mut Resolution,
        row: &RowId,
        targets: &[RowId],
    ) -> Result<Vec<SideWrite>> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        let Resolution { writes: resolving, amendments, .. } = resolution;
        let (schema, version) = (&self.merged_rows.schema, self.merged_rows.schema.version);
        let Some(target) = self.successors.find_row(row, targets)? else { return Ok(Vec::new()) };
        let repeated = self.list_repeated_updates(row, target)?;
        let list_writes = |side, row: &RowId| {
            let cells = Cells { row: row.clone(), columns: None };
            self.sides.list_decisive_writes(side, version, &cells, false)
        };
        let mut retract_restored_updates = || {
            for (part, delta) in self.restored_updates.get(row).into_iter().flatten() {
                amendments.insert(part.clone(), (AmendmentKind::Retract, delta.clone()));
            }
        };
        let mut writes = list_writes(self.winner, row)?;
        writes.retain(|it| it.version == version && it.undo == AmendmentKind::Retract);
        if writes.last().is_some_and(|write| matches!(write.delta, RowDelta::Insert(_))) {
            // The winner has replaced its row by a new one, which has no lineage to keep.
            self.write_winning_row(resolving, row)?;
            return self.write_winning_row(resolving, target).map(|()| Vec::new());
        }
        if writes.iter().any(SideWrite::is_removal) {
            resolving.overwrite_row(history, merged, version, target, None, None)?;
            // Without the delete, they would conflict with the move again.
            retract_restored_updates();
            return Ok(writes);
        }
        let winning_row = self.merge.find_side_row(self.winner, version, row)?.flatten();
        let restored = self.restored_updates.get(row).filter(|_| winning_row.is_some());
        if writes.is_empty() && restored.is_none() && !resolving.contains(version, row) {
            return Ok(writes);
        }
        let current = self.merged_rows.get_row(history.get_nodes(), target.table, &target.key)?;
        let Some(mut chosen) = current else {
            // The updates follow in the next round, once the row is back.
            return list_writes(self.winner.to_opposite(), target);
        };
        let (table, target_table) =
            (get_table(schema, row.table)?, get_table(schema, target.table)?);
        let pending = restored.into_iter().flatten().filter(|(part, _)| !repeated.contains(part));
        // These are not in commit order, so the winner's row supplies the last values.
        let mut deltas = pending.map(|(_, it)| (it, winning_row.as_ref())).collect_vec();
        let earlier = resolving.find_delta(version, row);
        deltas.extend(writes.iter().map(|write| &write.delta).chain(earlier).map(|it| (it, None)));
        let mut indexes = Vec::new();
        for (delta, values) in deltas {
            let RowDelta::Update(cells) = delta else { continue };
            for CellChange { column, before, after } in cells {
                let old_index = get_column_index(table, *column)?;
                let Some(index) = self.successors.find_column(table, old_index, target_table)?
                else {
                    return Ok(Vec::new());
                };
                let is_counter = table.columns[old_index].merge_rule == Some(MergeRule::Sum);
                let sum = add_difference(&chosen[index], before, after).filter(|_| is_counter);
                chosen[index] =
                    sum.unwrap_or_else(|| values.map_or(after, |row| &row[old_index]).clone());
                indexes.push(index);
            }
        }
        resolving.take_update(version, row);
        if restored.is_some() {
            retract_restored_updates();
        }
        if !indexes.is_empty() {
            resolving.overwrite_row(
                history,
                merged,
                version,
                target,
                Some(&chosen),
                Some(&indexes),
            )?;
        }
        Ok(writes)
    }

    /// Returns those restored updates of `row` that a resolution of the losing side has already
    /// repeated on `target`.
    fn list_repeated_updates(&self, row: &RowId, target: &RowId) -> Result<BTreeSet<AmendedPart>> {
        if !self.restored_updates.contains_key(row) {
            return Ok(BTreeSet::new());
        }
        let (schema, loser) = (&self.merged_rows.schema, self.winner.to_opposite());
        let (version, table) = (schema.version, get_table(schema, row.table)?);
        let cells = Cells { row: target.clone(), columns: None };
        let writes = self.sides.list_writes(loser, version, &cells)?;
        let copies = writes.iter().filter(|write| write.is_own && write.kind.is_resolution());
        let copying_ids: BTreeSet<_> = copies.map(|write| write.stamp.id).collect();
        let (reader, first_position) =
            (self.sides.get_reader(), self.sides.get_first_position(loser));
        let mut amended = list_amended_writes(reader, version, table, &row.key, first_position)?;
        amended.retain(|write| {
            write.get_status_in_view(|it| copying_ids.contains(&it.id)) == WriteStatus::Retracted
        });
        Ok(amended.iter().map(|it| (version, it.target.id, row.clone(), it.column)).collect())
    }

    /// Writes the whole `row` as the winner has it, if the winner's rows are held and its parents are not replaced.
    pub fn write_winning_row(&self, resolving: &mut ResolvingWrites, row: &RowId) -> Result<()> {
        self.check_earlier_choices(row)?;
        let ConflictedMerge { history, merged, .. } = *self.merge;
        let version = self.merged_rows.schema.version;
        match self.merge.find_side_row(self.winner, version, row)? {
            Some(Some(cells)) if self.has_replaced_parent(row, &cells)? => Ok(()),
            Some(chosen) => {
                resolving.overwrite_row(history, merged, version, row, chosen.as_ref(), None)
            }
            None => Ok(()),
        }
    }

    /// Returns whether the loser deleted a parent of `cells`, the winner's `row`, at a retired version,
    /// and the migrated rows have another one under its key.
    fn has_replaced_parent(&self, row: &RowId, cells: &Row) -> Result<bool> {
        let (ConflictedMerge { history, merged, .. }, rows) = (*self.merge, self.merged_rows);
        let (version, table) = (rows.schema.version, get_table(&rows.schema, row.table)?);
        let winning = self.merge.get_side_branch(self.winner);
        let Some(winning) =
            winning.filter(|it| it.get_version() >= version && merged.first_live_version.0 > 1)
        else {
            return Ok(false);
        };
        let writes = WriteReader { history, branch: merged, reader: self.sides.get_reader() };
        let position = self.sides.get_first_position(self.winner.to_opposite());
        for reference in &table.foreign_keys {
            let values = table
                .get_column_indexes(&reference.columns)
                .map(|it| cells[it].clone())
                .collect_vec();
            if values.iter().any(|value| value.is_null()) {
                continue;
            }
            let (parent_table, columns) =
                (get_table(&rows.schema, reference.parent_table)?, &reference.parent_columns);
            for key in rows.find_keys(history.get_nodes(), parent_table, columns, &values, 1)? {
                let parent = RowId { table: parent_table.id, key };
                if history.get_base_row(winning, version, &parent)?
                    == history.get_base_row(merged, version, &parent)?
                {
                    continue;
                }
                for older in (1..version.0).rev().map(SchemaVersion) {
                    let (schema, next) =
                        (history.get_schema(merged, older)?, SchemaVersion(older.0 + 1));
                    let keeps_keys =
                        history.get_record(merged, next)?.lineage_map.is_identity(parent.table);
                    let Some(old_table) = schema.get_table(parent.table).filter(|_| keeps_keys)
                    else {
                        // The parent's former key is unknown, so any delete in its table counts.
                        let (reader, skipped) = (writes.reader, &SkippedCopies::None);
                        if (schema.get_table(parent.table).is_none()
                            && history
                                .get_record(merged, next)?
                                .traced_tables
                                .contains(&parent.table))
                            || reader.find_first_delete(parent.table, position, skipped)?.is_some()
                        {
                            return Ok(true);
                        }
                        break;
                    };
                    let (live, _) =
                        writes.list_live(older, old_table, &parent.key, position, |_| true)?;
                    if live
                        .iter()
                        .any(|it| it.is_delete() || it.write.kind == WriteKind::Replacement)
                    {
                        return Ok(true);
                    }
                }
            }
        }
        Ok(false)
    }

    /// Returns whether the merged rows may have the winner's migrated `row` under another key, which
    /// the lineage of a retired version would tell. Writing `row` again would then duplicate it.
    pub fn may_have_untraced_move(&self, row: &RowId) -> Result<bool> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        let (version, lineage) =
            (self.merged_rows.schema.version, LineageView::new(history, merged));
        // The log has no relocation for an undeliverable write. Only a merge that holds the older
        // version finds that move.
        for previous in 1..version.0 {
            if lineage.is_traced(SchemaVersion(previous + 1), row)? {
                merged.require_held_unless_retired(SchemaVersion(previous))?;
            }
        }
        let is_untraced = lineage.has_retired_lineage(row)?
            || merged.list_irreproducible_versions().next().is_some();
        let winning = self.merge.get_side_branch(self.winner).filter(|_| is_untraced);
        let Some(Ok(winning)) = winning.map(|branch| branch.get_state(version)) else {
            return Ok(false);
        };
        let [old_base, base] =
            [winning, merged.get_state(version)?].map(|it| it.get_base_tree(row.table));
        let nodes = history.get_nodes();
        if !old_base.contains_key(nodes, &row.key)? || base.contains_key(nodes, &row.key)? {
            return Ok(false);
        }
        let differences = old_base.diff(nodes, &base);
        Ok(differences.process_results(|mut all| all.any(|it| it.before.is_none()))?)
    }
}

impl Choice<'_> {
    /// Returns their row with our updates, if a resolution among `losing` has written it again after a
    /// delete that cannot be undone. Undoing that write would expose their updates to the delete.
    pub fn update_restored_row(
        &self,
        conflict: &Conflict,
        losing: &[SideWrite],
    ) -> Result<Option<Row>> {
        let is_restoration = |write: &SideWrite| {
            write.kind == WriteKind::Resolution
                && write.undo == AmendmentKind::Retract
                && matches!(write.delta, RowDelta::Insert(_))
        };
        if (conflict.kind, self.winner) != (ConflictKind::Existence, Side::Ours)
            || !losing.iter().any(is_restoration)
            || !losing.iter().all(|write| write.is_update() || is_restoration(write))
        {
            return Ok(None);
        }
        let (id, mut updates) =
            (&conflict.rows[0], self.list_conflicting_writes(Side::Ours, conflict)?);
        let is_own_update =
            |it: &SideWrite| it.is_update() && it.is_own && it.version >= self.version;
        let row = self.merge.find_side_row(Side::Theirs, self.version, id)?.flatten();
        let Some(mut row) =
            row.filter(|_| !updates.is_empty() && updates.iter().all(is_own_update))
        else {
            return Ok(None);
        };
        updates.retain(|write| write.version == self.version);
        let table = get_table(&self.merged_rows.schema, id.table)?;
        for write in &updates {
            let RowDelta::Update(cells) = &write.delta else { continue };
            for CellChange { column, before, after } in cells {
                let index = get_column_index(table, *column)?;
                let merged = merge_cells(
                    table.columns[index].merge_rule,
                    Some(before),
                    [&row[index], after],
                );
                row[index] = merged.unwrap_or_else(|| after.clone());
            }
        }
        Ok(Some(row))
    }
}
