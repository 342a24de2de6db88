//! Resolves the conflicts between two parts of a history that a restore has separated.
//!
//! The authors of the newer part had the older one. If they win, the result of both parts in that
//! order is written again, and supersedes them. A retraction would also undo what
//! else those writes did, such as removing a row's former key. While the older part is lost, the
//! rows of the newer part also supply what its commits depend on.

use std::cmp::Reverse;

use anabranch_table::{Column, MergeRule, Row, RowId, SchemaVersion, TableSchema};
use itertools::Itertools;

use super::choice::Choice;
use super::sides::{Cells, SideWrite};
use super::{ConflictedMerge, Resolution, Side};
use crate::changeset::get_column_index;
use crate::history::get_table;
use crate::merge::{DecodedWrite, LostAncestors, WriteReader, add_difference};
use crate::stamp::Stamp;
use crate::{AmendmentKind, Conflict, ConflictKind, HistoryError, Result, RowDelta, WriteKind};

/// The result of a row's writes in the order of the lost history.
struct ReplayedRow {
    cells: Option<Row>,
    /// Whether one of the writes is an insert or a delete. Otherwise they have updated the base row.
    has_reset: bool,
}

impl Choice<'_> {
    /// Writes the rows of `conflict` as the lost history had them, if the winner's writes succeed the
    /// loser's in it. Returns whether that changed `resolution`. `accepts_references` is the result of
    /// [`Self::precedes_all_references`].
    pub fn write_recovered_rows(
        &self,
        resolution: &mut Resolution,
        conflict: &Conflict,
        accepts_references: bool,
    ) -> Result<bool> {
        if self.sides.get_reader().recovery_grafts.is_empty() || !conflict.consequences.is_empty() {
            return Ok(false);
        }
        let side = self.merge.incoming_side;
        let is_reset = |write: &SideWrite| write.is_own && !write.is_update();
        let mut is_whole_row = conflict.kind != ConflictKind::Cell
            || self.winner != side
            || self.list_side_writes(side, &conflict.rows)?.iter().any(is_reset);
        if !is_whole_row && !self.must_write_cells(conflict)? {
            return Ok(false);
        }
        let mut rows = match self.list_incoming_rows(conflict) {
            // The general rule can decide between cells without the older row.
            Err(HistoryError::RefusedChoice(_)) if !is_whole_row => Vec::new(),
            rows => rows?,
        };
        if rows.is_empty() && self.opposes_only_earlier_recovery(conflict)? {
            rows = self.find_incoming_rows(conflict)?.unwrap_or_default();
        }
        if let ([row], ConflictKind::Cell | ConflictKind::Existence) =
            (&conflict.rows[..], conflict.kind)
            && rows.is_empty()
            && self.winner != self.merge.incoming_side
            && let Some(ReplayedRow { cells, has_reset }) = self.replay_row(row)?
        {
            rows.push(cells);
            is_whole_row = has_reset;
        }
        if rows.is_empty() && self.lacks_lost_reinsert(conflict)? {
            rows = self.list_side_rows(self.winner, conflict)?;
        }
        if rows.is_empty() && accepts_references && conflict.kind == ConflictKind::ReusedKey {
            // A write of the parent accepts the reference, whose author had that row.
            let (ConflictedMerge { history, merged, .. }, parent) =
                (*self.merge, &conflict.rows[1]);
            let cells = self.merged_rows.get_row(history.get_nodes(), parent.table, &parent.key)?;
            resolution.writes.set_row(
                history,
                merged,
                self.version,
                parent,
                cells.as_ref(),
                None,
            )?;
            return Ok(true);
        }
        // The other cells may still lack the writes of another part.
        let mut indexes = None;
        if conflict.kind == ConflictKind::Cell && !is_whole_row {
            let table = get_table(&self.merged_rows.schema, conflict.rows[0].table)?;
            let names = conflict.columns.iter();
            indexes = Some(names.filter_map(|it| table.find_column_index(it)).collect_vec());
        }
        let (ConflictedMerge { history, merged, .. }, mut is_changed) = (*self.merge, false);
        for (row, chosen) in conflict.rows.iter().zip(rows) {
            let current = self.merged_rows.get_row(history.get_nodes(), row.table, &row.key)?;
            // A write of the parent accepts the references that its author had.
            if conflict.kind.is_write_conflict()
                || conflict.kind == ConflictKind::ReusedKey
                || chosen != current
            {
                let writes = &mut resolution.writes;
                writes.set_row(
                    history,
                    merged,
                    self.version,
                    row,
                    chosen.as_ref(),
                    indexes.as_deref(),
                )?;
                is_changed = true;
            }
        }
        Ok(is_changed)
    }

    /// Returns whether retracting the loser's writes would undo a key update, or let a rule take the
    /// value beneath them. Otherwise a retraction is better, since later edits do not conflict with it.
    fn must_write_cells(&self, conflict: &Conflict) -> Result<bool> {
        let table = get_table(&self.merged_rows.schema, conflict.rows[0].table)?;
        let has_rule = table
            .columns
            .iter()
            .any(|it| it.merge_rule.is_some() && conflict.columns.contains(&it.name));
        let losing = self.list_side_writes(self.winner.to_opposite(), &conflict.rows)?;
        Ok(losing
            .iter()
            .any(|it| it.kind.is_key_update() || (has_rule && it.version < self.version)))
    }

    /// Returns the rows of `conflict` as `side` has them, or none if it does not hold their version.
    fn list_side_rows(&self, side: Side, conflict: &Conflict) -> Result<Vec<Option<Row>>> {
        let rows =
            conflict.rows.iter().map(|row| self.merge.find_side_row(side, self.version, row));
        Ok(rows.collect::<Result<Option<_>>>()?.unwrap_or_default())
    }

    /// Returns whether the incoming side made `write`, and an entry of the lost log had it.
    fn is_published(&self, write: &SideWrite) -> bool {
        let mut commits = self.incoming.commits.iter().enumerate();
        write.is_own
            && commits.rfind(|(_, it)| it.commit.is_header()).is_some_and(|(offset, header)| {
                header
                    .get_stamp(self.incoming.first_position + offset as u64)
                    .descends_from(&write.stamp)
            })
    }

    fn list_side_writes(&self, side: Side, rows: &[RowId]) -> Result<Vec<SideWrite>> {
        let mut writes = Vec::new();
        for row in rows {
            let cells = Cells { row: row.clone(), columns: None };
            writes.extend(self.sides.list_writes(side, self.version, &cells)?);
        }
        Ok(writes)
    }

    /// Returns the rows of `conflict` as the branch of the incoming commits has them, if those follow
    /// lost commits and the log has only older writes to the rows. Otherwise it returns none. If the
    /// log has no write to them at all, it has nothing to win with, so either winner gets those rows.
    fn list_incoming_rows(&self, conflict: &Conflict) -> Result<Vec<Option<Row>>> {
        let (grafts, version) = (&self.sides.get_reader().recovery_grafts, self.version);
        let (side, is_winner) = (self.merge.incoming_side, self.winner == self.merge.incoming_side);
        let concerns_whole_rows = match conflict.kind {
            ConflictKind::Cell
            | ConflictKind::Existence
            | ConflictKind::Unique
            | ConflictKind::ForeignKey => true,
            ConflictKind::ReusedKey => is_winner,
            _ => false,
        };
        let mut stamps = self.incoming.list_stamped_commits().map(|(stamp, _)| stamp);
        let lost = stamps.find_map(|stamp| LostAncestors::find(grafts, &stamp, WriteKind::Edit));
        let Some(lost) = lost.filter(|_| concerns_whole_rows) else { return Ok(Vec::new()) };
        let opposing = self.list_side_writes(side.to_opposite(), &conflict.rows)?;
        let is_successor = match is_winner {
            // The resolutions of earlier recoveries repeat those writes.
            true => opposing.iter().all(|write| {
                lost.may_contain(&write.stamp)
                    || (write.kind == WriteKind::Resolution && lost.precedes(&write.stamp))
            }),
            false => opposing.is_empty() && !lost.are_recovered(),
        };
        if self.merge.incoming_branch.is_none() || !is_successor {
            return Ok(Vec::new());
        }
        match self.find_incoming_rows(conflict)? {
            None if is_winner => Err(HistoryError::RefusedChoice(format!(
                "the rows of schema version {version} depend on commits that a restore lost, which \
                 `anabranch push --recover` in an older clone delivers: {}",
                conflict.message
            ))),
            rows => Ok(rows.unwrap_or_default()),
        }
    }

    /// Returns the rows of `conflict` as the incoming side has them, or `None` if it neither holds
    /// their version nor can derive them.
    fn find_incoming_rows(&self, conflict: &Conflict) -> Result<Option<Vec<Option<Row>>>> {
        let side = self.merge.incoming_side;
        let find_row = |row| match self.merge.find_side_row(side, self.version, row)? {
            None => self.derive_older_row(row),
            cells => Ok(cells),
        };
        conflict.rows.iter().map(find_row).collect()
    }

    /// Returns whether the incoming writes of `conflict` were lost, and the log has only retracted their
    /// ancestors in the recovery of those. That choice was made for lack of the incoming writes.
    fn opposes_only_earlier_recovery(&self, conflict: &Conflict) -> Result<bool> {
        let (reader, side) = (self.sides.get_reader(), self.merge.incoming_side);
        if self.winner == side || !conflict.kind.is_write_conflict() {
            return Ok(false);
        }
        let incoming = self.list_side_writes(side, &conflict.rows)?;
        let mut has_retraction = false;
        for write in self.list_side_writes(self.winner, &conflict.rows)? {
            if write.is_own || write.undo != AmendmentKind::Restore {
                return Ok(false);
            }
            for retraction in write.amended.iter().flat_map(|it| it.list_retractions()) {
                let lost =
                    LostAncestors::find(&reader.recovery_grafts, retraction, WriteKind::Resolution);
                if !lost.is_some_and(|lost| {
                    incoming.iter().all(|it| self.is_published(it) && lost.may_contain(&it.stamp))
                }) || reader.has_pulled(retraction, &write.stamp)?
                {
                    return Ok(false);
                }
                has_retraction = true;
            }
        }
        Ok(has_retraction && !incoming.is_empty())
    }

    /// Returns whether the incoming part has deleted a row of `conflict` that the log's newer part still
    /// had. A commit between them, which is still lost, has then inserted it again. Retracting the
    /// delete would also undo its foreign key actions.
    fn lacks_lost_reinsert(&self, conflict: &Conflict) -> Result<bool> {
        let (grafts, side) = (&self.sides.get_reader().recovery_grafts, self.merge.incoming_side);
        if self.winner == side
            || !matches!(conflict.kind, ConflictKind::Existence | ConflictKind::ForeignKey)
        {
            return Ok(false);
        }
        let incoming = self.list_side_writes(side, &conflict.rows)?;
        let Some(delete) = incoming.last().filter(|it| it.is_removal() && self.is_published(it))
        else {
            return Ok(false);
        };
        let opposing = self.list_side_writes(self.winner, &conflict.rows)?;
        let follows_delete = |write: &SideWrite, kind| {
            let lost = LostAncestors::find(grafts, &write.stamp, kind);
            write.is_own
                && lost.is_some_and(|it| !it.are_recovered() && it.may_contain(&delete.stamp))
        };
        // When the reinsert arrives, `replay_row` finds the delete only under the same key.
        let ConflictedMerge { history, merged, .. } = *self.merge;
        for version in (delete.version.0 + 1..=self.version.0).map(SchemaVersion) {
            if !history.get_record(merged, version)?.lineage_map.is_identity(delete.row.table) {
                return Ok(false);
            }
        }
        // The resolution of the newer part's recovery has pulled the grafts, but only repeats that part.
        Ok(incoming.iter().all(|it| (it.version, &it.row) == (delete.version, &delete.row))
            && opposing.iter().any(|write| follows_delete(write, WriteKind::Edit))
            && opposing.iter().all(|write| follows_delete(write, write.kind)))
    }

    /// Returns whether [`Self::precedes_reference`] holds for every reused key among `conflicts`. Any other
    /// reference can retract key updates, and a written parent would then duplicate or replace a row.
    pub fn precedes_all_references(&self, conflicts: &[Conflict]) -> Result<bool> {
        if self.sides.get_reader().recovery_grafts.is_empty() {
            return Ok(false);
        }
        for conflict in conflicts.iter().filter(|it| it.kind == ConflictKind::ReusedKey) {
            if !self.precedes_reference(conflict)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns whether `conflict` is between the log's reference to a key, and incoming writes to that
    /// key which the author of the reference had before the loss.
    fn precedes_reference(&self, conflict: &Conflict) -> Result<bool> {
        let (grafts, side) = (&self.sides.get_reader().recovery_grafts, self.merge.incoming_side);
        if (conflict.kind, conflict.rows.len()) != (ConflictKind::ReusedKey, 2)
            || self.winner == side
        {
            return Ok(false);
        }
        let incoming = self.list_side_writes(side, &conflict.rows)?;
        let references = self.list_side_writes(self.winner, &conflict.rows[..1])?;
        let follows_incoming = |write: &SideWrite| {
            let lost = LostAncestors::find(grafts, &write.stamp, WriteKind::Edit);
            write.is_own
                && lost.is_some_and(|lost| incoming.iter().all(|it| lost.may_contain(&it.stamp)))
        };
        Ok(!incoming.is_empty()
            && incoming.iter().all(|write| self.is_published(write))
            && !references.is_empty()
            && references.iter().all(follows_incoming))
    }

    /// Returns the result of the incoming writes to `row` followed by those of the log, if the former
    /// are the older part. Returns `None` if the row has other writes, or if its start is unknown.
    fn replay_row(&self, row: &RowId) -> Result<Option<ReplayedRow>> {
        let ConflictedMerge { history, branch, merged, resolving_commit, .. } = *self.merge;
        let (reader, table) =
            (self.sides.get_reader(), get_table(&self.merged_rows.schema, row.table)?);
        let prefixes = self.incoming.commits.iter().map(|it| it.ancestors.get_prefix());
        let position = prefixes.min().unwrap_or(0);
        let (mut writes, _) = WriteReader { history, branch: merged, reader }.list_live(
            self.version,
            table,
            &row.key,
            position,
            |_| true,
        )?;
        writes.retain(|write| Some(write.stamp.id) != resolving_commit);
        let find_lost = |write: &DecodedWrite| {
            LostAncestors::find(&reader.recovery_grafts, &write.stamp, write.write.kind)
        };
        let is_logged = |write: &DecodedWrite| write.stamp.position < branch.end_position;
        let lost = writes.iter().filter(|it| is_logged(it)).filter_map(find_lost);
        let lost = Vec::from_iter(lost.unique_by(LostAncestors::list_graft_positions));
        let count_successors =
            |stamp: &Stamp| lost.iter().filter(|it| it.may_contain(stamp)).count();
        let may_be_lost = |stamp: &Stamp| count_successors(stamp) > 0;
        let losing = self.list_side_writes(self.winner.to_opposite(), std::slice::from_ref(row))?;
        let (mut older, newer): (Vec<_>, Vec<_>) =
            writes.iter().partition(|write| may_be_lost(&write.stamp));
        // The log can have several parts, in the order of their recovery.
        older.sort_by_cached_key(|write| Reverse(count_successors(&write.stamp)));
        let last_reset = newer.iter().rposition(|write| !write.is_update());
        let is_explained = |write: &&DecodedWrite| {
            lost.iter().any(|it| it.precedes(&write.stamp))
                || last_reset.is_some_and(|index| {
                    is_logged(newer[index]) && newer[index].stamp.descends_from(&write.stamp)
                })
        };
        if !losing.iter().any(|write| may_be_lost(&write.stamp)) || !newer.iter().all(is_explained)
        {
            return Ok(None);
        }
        let is_resolving_insert = |it: &&DecodedWrite| {
            it.write.kind == WriteKind::Resolution && it.get_inserted_row().is_some()
        };
        let older_resets = match newer.iter().any(is_resolving_insert) {
            true => self.list_older_resets(row, position)?,
            false => Vec::new(),
        };
        // The result of an earlier replay would hide the writes that have been recovered since.
        let mut writes: Vec<&DecodedWrite> = Vec::new();
        for write in [older, newer].concat() {
            if write.write.kind == WriteKind::Resolution && !write.is_update() {
                let ancestors = writes.iter().filter(|it| write.stamp.descends_from(&it.stamp));
                let ancestors = ancestors.copied().collect_vec();
                // So would the row that has substituted for a lost insert after a delete.
                let find_reset = |writes: &[&DecodedWrite], is_ancestor_only: bool| {
                    let older = (older_resets.iter())
                        .filter(|it| !is_ancestor_only || write.stamp.descends_from(&it.stamp));
                    let reset = older.chain(writes.iter().copied()).rfind(|it| !it.is_update());
                    reset.filter(|it| may_be_lost(&it.stamp)).map(|it| it.is_delete())
                };
                if (find_reset(&ancestors, true), find_reset(&writes, false))
                    == (Some(true), Some(false))
                {
                    continue;
                }
                if ancestors.iter().any(|it| may_be_lost(&it.stamp))
                    && let Some(replayed) = self.apply_writes(row, position, &ancestors)?
                    && replayed.cells.as_ref() == write.get_inserted_row()
                {
                    continue;
                }
            }
            writes.push(write);
        }
        self.apply_writes(row, position, &writes)
    }

    /// Returns the inserts and deletes of `row` from `position` on at the older live versions, back to
    /// the last migration that changed its key. They are ordered by version and position.
    fn list_older_resets(&self, row: &RowId, position: u64) -> Result<Vec<DecodedWrite>> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        let reader = WriteReader { history, branch: merged, reader: self.sides.get_reader() };
        let mut resets = Vec::new();
        let versions = merged.get_first_live_version().0.max(1)..self.version.0;
        for version in versions.rev().map(SchemaVersion) {
            let schema = history.get_schema(merged, version)?;
            let next = history.get_record(merged, SchemaVersion(version.0 + 1))?;
            let table = schema.get_table(row.table);
            let Some(table) = table.filter(|_| next.lineage_map.is_identity(row.table)) else {
                break;
            };
            let next_position = merged.get_first_position(SchemaVersion(version.0 + 1));
            if next_position.max(merged.late_end_position) <= position {
                break;
            }
            merged.require_held_unless_retired(version)?;
            let (writes, _) = reader.list_live(version, table, &row.key, position, |_| true)?;
            resets.splice(..0, writes.into_iter().filter(|write| !write.is_update()));
        }
        Ok(resets)
    }

    /// Returns the result of `writes`, which are those to `row` from `position` on.
    fn apply_writes(
        &self,
        row: &RowId,
        position: u64,
        writes: &[&DecodedWrite],
    ) -> Result<Option<ReplayedRow>> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        let table = get_table(&self.merged_rows.schema, row.table)?;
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
        Ok(Some(ReplayedRow { cells, has_reset: start > 0 }))
    }

    /// Returns `row` at the version of the conflicts, which the incoming branch does not hold, from
    /// that branch's oldest base. Returns `None` unless the migrations between them copy the row.
    fn derive_older_row(&self, row: &RowId) -> Result<Option<Option<Row>>> {
        let ConflictedMerge { history, incoming_branch, .. } = *self.merge;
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
            if version > self.version {
                derived = self.undo_writes(version, table, row, derived)?;
            }
        }
        let table = get_table(&self.merged_rows.schema, row.table)?;
        Ok(derived.iter().all(|cells| table.validate_row(cells).is_ok()).then_some(derived))
    }

    /// Returns `cells` of `row` without the writes that the incoming side made at `version`.
    fn undo_writes(
        &self,
        version: SchemaVersion,
        table: &TableSchema,
        row: &RowId,
        mut cells: Option<Row>,
    ) -> Result<Option<Row>> {
        let selection = Cells { row: row.clone(), columns: None };
        let writes = self.sides.list_writes(self.merge.incoming_side, version, &selection)?;
        for write in writes.into_iter().rev().filter(|it| it.version == version && it.is_own) {
            match (write.delta.invert(), &mut cells) {
                (delta @ RowDelta::Update(_), Some(cells)) => apply_update(table, &delta, cells)?,
                (RowDelta::Update(_), None) => {}
                (delta, _) => cells = delta.apply(table, &row.key, None)?,
            }
        }
        Ok(cells)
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
