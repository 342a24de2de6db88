//! Finds the rows that resolve conflicts between two parts of a history that a restore has separated.
//!
//! The authors of the newer part had the older one, so no write of either has lost. If the newer part
//! wins, the result of both parts in that order is written again, and supersedes them. While the older
//! part is lost, the rows of the newer part also supply what its commits depend on.

use std::cmp::Reverse;

use anabranch_table::{Column, MergeRule, Row, RowId, SchemaVersion, TableSchema};
use itertools::Itertools;

use super::sides::Sides;
use super::{ConflictedMerge, Side};
use crate::changeset::get_column_index;
use crate::history::get_table;
use crate::merge::{DecodedWrite, LostAncestors, add_difference};
use crate::stamp::Stamp;
use crate::{Assignment, Conflict, ConflictKind, HistoryError, Result, RowDelta, WriteKind};

impl ConflictedMerge<'_> {
    /// Returns the rows as the lost history had them, for those of `conflicts` in which the writes of
    /// `winner` succeed the loser's in that history.
    pub fn list_recovered_rows(
        &self,
        conflicts: &[Conflict],
        winner: Side,
    ) -> Result<Vec<Assignment>> {
        let Some(version) = conflicts.first().map(|it| it.version) else { return Ok(Vec::new()) };
        Sides::run_with_window(self, true, |sides| {
            if sides.writes.reader.recovery_grafts.is_empty() {
                return Ok(Vec::new());
            }
            let recovery = Recovery { sides, version, winner };
            let conflicts = conflicts.iter().filter(|it| it.consequences.is_empty());
            let found = conflicts.map(|it| Ok((it.kind, recovery.list_assignments(it)?)));
            let mut found = found.collect::<Result<Vec<_>>>()?;
            // A write of a parent accepts every reference, also one from after the restore.
            if found.iter().any(|(kind, rows)| *kind == ConflictKind::ReusedKey && rows.is_empty())
            {
                found.retain(|(kind, _)| *kind != ConflictKind::ReusedKey);
            }
            Ok(found.into_iter().flat_map(|(_, assignments)| assignments).collect())
        })
    }
}

struct Recovery<'a> {
    sides: &'a Sides<'a>,
    version: SchemaVersion,
    winner: Side,
}

impl Recovery<'_> {
    fn list_assignments(&self, conflict: &Conflict) -> Result<Vec<Assignment>> {
        let (merge, version) = (self.sides.merge, self.version);
        let head = merge.history.get_head_at(merge.merged, version)?;
        let takes_incoming_rows = self.takes_incoming_rows(conflict)?;
        if !takes_incoming_rows && self.winner == merge.incoming_side {
            return Ok(Vec::new());
        }
        let lost = self.list_lost_ancestors(conflict)?;
        let (mut assignments, mut substitutes) = (Vec::new(), Vec::new());
        for row in &conflict.rows {
            let current = head.get_row(merge.history.get_nodes(), row.table, &row.key)?;
            let (_, losing) = self.partition_writes(row)?;
            let is_lost = |it: &&DecodedWrite| lost.iter().any(|lost| lost.may_contain(&it.stamp));
            let older = losing.iter().filter(is_lost).collect_vec();
            let replayed = match takes_incoming_rows {
                true => Some((self.find_incoming_row(conflict, row)?, true)),
                false if older.is_empty() => continue,
                false => self.replay_row(row, &lost)?,
            };
            let create_assignment = |cells, column_indexes, is_provisional| Assignment {
                row: row.clone(),
                cells,
                column_indexes,
                is_provisional,
            };
            // A write of a parent accepts the references that its author had.
            let is_accepting =
                conflict.kind.is_write_conflict() || conflict.kind == ConflictKind::ReusedKey;
            if let Some((cells, is_whole_row)) =
                replayed.filter(|it| is_accepting || it.0 != current)
            {
                // The other cells may still lack the writes of another part.
                let table = get_table(&head.schema, row.table)?;
                let indexes = conflict.columns.iter().filter_map(|it| table.find_column_index(it));
                let is_about_cells = conflict.kind == ConflictKind::Cell && !is_whole_row;
                assignments.push(create_assignment(
                    cells,
                    is_about_cells.then(|| indexes.collect()),
                    false,
                ));
            } else if !takes_incoming_rows
                && conflict.kind != ConflictKind::Cell
                && lost.iter().any(|it| !it.are_recovered())
                && older.iter().all(|write| self.is_published(&write.stamp))
                && let Some(cells) = merge.find_side_row(self.winner, version, row)?
            {
                // A part between the two is still lost, and builds on the older writes.
                substitutes.push(create_assignment(cells, None, true));
            }
        }
        Ok(if assignments.is_empty() { substitutes } else { assignments })
    }

    /// Returns the lost commits that the log's writes to the rows of `conflict` follow.
    fn list_lost_ancestors(&self, conflict: &Conflict) -> Result<Vec<LostAncestors<'_>>> {
        let mut lost = Vec::new();
        for row in &conflict.rows {
            let (writes, _) = self.partition_writes(row)?;
            lost.extend(writes.iter().filter_map(|it| self.find_lost(&it.stamp, it.write.kind)));
        }
        Ok(Vec::from_iter(lost.into_iter().unique_by(LostAncestors::list_graft_positions)))
    }

    /// Returns whether an entry of the lost log had the incoming commit `stamp`.
    fn is_published(&self, stamp: &Stamp) -> bool {
        let mut commits = self.sides.incoming.commits.iter().enumerate();
        commits.rfind(|(_, it)| it.commit.is_header()).is_some_and(|(offset, header)| {
            header
                .get_stamp(self.sides.incoming.first_position + offset as u64)
                .descends_from(stamp)
        })
    }

    fn find_lost(&self, stamp: &Stamp, kind: WriteKind) -> Option<LostAncestors<'_>> {
        LostAncestors::find(&self.sides.writes.reader.recovery_grafts, stamp, kind)
    }

    /// Returns the writes in effect to `row` of `version` that an incoming commit may lack.
    fn list_writes(&self, version: SchemaVersion, row: &RowId) -> Result<Vec<DecodedWrite>> {
        let schema = self.sides.merge.history.get_schema(self.sides.merge.merged, version)?;
        let Some(table) = schema.get_table(row.table) else { return Ok(Vec::new()) };
        let (mut writes, _) = self.sides.writes.list_live(
            version,
            table,
            &row.key,
            self.sides.first_position,
            |_| true,
        )?;
        writes.retain(|write| !self.sides.is_resolving(&write.stamp));
        Ok(writes)
    }

    /// Like [`Self::list_writes`], at the version of the conflicts and at the older ones that have `row`
    /// under the same key. The first list has the writes of the log, and the second the incoming ones.
    fn partition_writes(&self, row: &RowId) -> Result<(Vec<DecodedWrite>, Vec<DecodedWrite>)> {
        let ConflictedMerge { history, branch, merged, .. } = *self.sides.merge;
        let (mut version, mut writes) = (self.version, self.list_writes(self.version, row)?);
        while history.get_record(merged, version)?.lineage_map.is_identity(row.table) {
            version = SchemaVersion(version.0 - 1);
            if !self.sides.is_amendable(version) || version.0 == 0 {
                break;
            }
            writes.extend(self.list_writes(version, row)?);
        }
        Ok(writes.into_iter().partition(|write| write.stamp.position < branch.end_position))
    }

    /// Returns whether the incoming commits follow lost ones, and the log has only older writes to the
    /// rows of `conflict`. If the log has none, it has nothing to win with, so either winner takes them.
    fn takes_incoming_rows(&self, conflict: &Conflict) -> Result<bool> {
        let side = self.sides.merge.incoming_side;
        let mut stamps = self.sides.incoming.list_stamped_commits().map(|(stamp, _)| stamp);
        let Some(lost) = stamps.find_map(|stamp| self.find_lost(&stamp, WriteKind::Edit)) else {
            return Ok(false);
        };
        // The resolutions of earlier recoveries repeat the older writes.
        let is_older = |write: &DecodedWrite| {
            lost.may_contain(&write.stamp)
                || (write.write.kind.is_resolution() && lost.precedes(&write.stamp))
        };
        let mut takes_rows = self.winner == side || !lost.are_recovered();
        for row in &conflict.rows {
            let (mut opposing, _) = self.partition_writes(row)?;
            opposing.retain(|write| self.sides.find_side(&write.stamp).is_some());
            takes_rows &= opposing.iter().all(|write| self.winner == side && is_older(write));
        }
        Ok(takes_rows && conflict.kind != ConflictKind::Migration)
    }

    /// Returns the result of the incoming writes to `row` followed by those of the log, if the former are
    /// the older part, and whether one of them is an insert or a delete. Returns `None` if the row has
    /// other writes, or if its start is unknown.
    fn replay_row(
        &self,
        row: &RowId,
        lost: &[LostAncestors],
    ) -> Result<Option<(Option<Row>, bool)>> {
        let ConflictedMerge { history, branch, merged, .. } = *self.sides.merge;
        let schema = history.get_schema(merged, self.version)?;
        let table = get_table(&schema, row.table)?;
        let (position, mut writes) =
            (self.sides.first_position, self.list_writes(self.version, row)?);
        writes.retain(|write| !write.is_provisional());
        let is_logged = |write: &DecodedWrite| write.stamp.position < branch.end_position;
        let count_successors =
            |stamp: &Stamp| lost.iter().filter(|it| it.may_contain(stamp)).count();
        let may_be_lost = |stamp: &Stamp| count_successors(stamp) > 0;
        let (mut older, newer): (Vec<_>, Vec<_>) =
            writes.iter().partition(|write| may_be_lost(&write.stamp));
        // The log can have several parts, in the order of their recovery.
        older.sort_by_cached_key(|write| Reverse(count_successors(&write.stamp)));
        let last_reset = newer.iter().rfind(|write| !write.is_update());
        let is_explained = |write: &&DecodedWrite| {
            lost.iter().any(|it| it.precedes(&write.stamp))
                || last_reset
                    .is_some_and(|it| is_logged(it) && it.stamp.descends_from(&write.stamp))
        };
        if !newer.iter().all(is_explained) {
            return Ok(None);
        }
        // The result of an earlier replay would hide the writes that have been recovered since.
        let mut ordered: Vec<&DecodedWrite> = Vec::new();
        for write in [older, newer].concat() {
            let ancestors = ordered.iter().filter(|it| write.stamp.descends_from(&it.stamp));
            let ancestors = ancestors.copied().collect_vec();
            let is_replay = write.write.kind == WriteKind::Resolution
                && !write.is_update()
                && ancestors.iter().any(|it| may_be_lost(&it.stamp))
                && self
                    .apply_writes(table, row, position, &ancestors)?
                    .is_some_and(|(cells, _)| cells.as_ref() == write.get_inserted_row());
            ordered.extend((!is_replay).then_some(write));
        }
        self.apply_writes(table, row, position, &ordered)
    }

    /// Returns the result of `writes`, which are those to `row` from `position` on, and whether one of them
    /// is an insert or a delete.
    fn apply_writes(
        &self,
        table: &TableSchema,
        row: &RowId,
        position: u64,
        writes: &[&DecodedWrite],
    ) -> Result<Option<(Option<Row>, bool)>> {
        let ConflictedMerge { history, merged, .. } = *self.sides.merge;
        let (start, mut cells) = match writes.iter().rposition(|write| !write.is_update()) {
            Some(index) => (index + 1, writes[index].get_inserted_row().cloned()),
            None if position <= merged.get_first_position(self.version) => {
                (0, history.get_base_row(merged, self.version, row)?)
            }
            None => return Ok(None),
        };
        for write in &writes[start..] {
            let Some(cells) = &mut cells else { return Ok(None) };
            apply_update(table, &write.write.delta, cells)?;
        }
        Ok(Some((cells, start > 0)))
    }

    /// Returns `row` of `conflict` as the incoming side has it.
    fn find_incoming_row(&self, conflict: &Conflict, row: &RowId) -> Result<Option<Row>> {
        let (merge, version) = (self.sides.merge, self.version);
        let found = match merge.find_side_row(merge.incoming_side, version, row)? {
            None => self.derive_older_row(row)?,
            found => found,
        };
        found.ok_or_else(|| {
            HistoryError::RefusedChoice(format!(
                "the rows of schema version {version} depend on commits that a restore lost, which \
                 `anabranch push --recover` in an older clone delivers: {}",
                conflict.message
            ))
        })
    }

    /// Returns `row` at the version of the conflicts, which the incoming branch does not hold, from
    /// that branch's oldest base. Returns `None` unless the migrations between them copy the row.
    fn derive_older_row(&self, row: &RowId) -> Result<Option<Option<Row>>> {
        let ConflictedMerge { history, incoming_branch, incoming_side, .. } = *self.sides.merge;
        let Some(branch) = incoming_branch else { return Ok(None) };
        let held_version = branch.get_oldest_held_version();
        if history.get_schema(branch, held_version)?.get_table(row.table).is_none() {
            return Ok(None);
        }
        let mut derived = history.get_base_row(branch, held_version, row)?;
        for version in (self.version.0..held_version.0).rev().map(SchemaVersion) {
            let plan = history.get_plan(branch, SchemaVersion(version.0 + 1))?;
            let schema = history.get_schema(branch, version)?;
            let (table, newer) =
                (get_table(&schema, row.table)?, get_table(plan.schema(), row.table)?);
            let is_derivable = |column: &Column| match newer.get_column(column.id) {
                Some(_) => !plan.lineage_map().is_computed(table.id, column.id),
                None => !plan.get_data_flow().is_reading_column(table.id, column.id),
            };
            if !plan.lineage_map().is_identity(table.id)
                || !table.columns.iter().all(is_derivable)
                || (derived.is_none() && plan.get_data_flow().can_drop_rows())
            {
                return Ok(None);
            }
            derived = derived.map(|cells| {
                let get_cell = |column: &Column| match newer.get_column_index(column.id) {
                    Some(index) => cells[index].clone(),
                    None => column.absent_value.clone(),
                };
                table.columns.iter().map(get_cell).collect()
            });
            if version == self.version {
                return Ok(derived
                    .iter()
                    .all(|it| table.validate_row(it).is_ok())
                    .then_some(derived));
            }
            let writes = self.list_writes(version, row)?;
            for write in writes.iter().rev() {
                match (write.write.delta.clone().invert(), &mut derived) {
                    _ if self.sides.find_side(&write.stamp) != Some(incoming_side) => {}
                    (delta @ RowDelta::Update(_), Some(cells)) => {
                        apply_update(table, &delta, cells)?
                    }
                    (RowDelta::Update(_), None) => {}
                    (delta, _) => derived = delta.apply(table, &row.key, None)?,
                }
            }
        }
        Ok(None)
    }
}

/// Changes `cells` as the update `delta` does: a counter by its difference, and the others to its values.
fn apply_update(table: &TableSchema, delta: &RowDelta, cells: &mut Row) -> Result<()> {
    let RowDelta::Update(changes) = delta else { return Ok(()) };
    for change in changes {
        let index = get_column_index(table, change.column)?;
        let is_counter = table.columns[index].merge_rule == Some(MergeRule::Sum);
        let sum = add_difference(&cells[index], &change.before, &change.after);
        cells[index] = sum.filter(|_| is_counter).unwrap_or_else(|| change.after.clone());
    }
    Ok(())
}
