//! Follows a row back through the key updates that one side of a merge has made.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{Key, Row, RowId, SchemaVersion};
use itertools::Itertools;

use super::choice::Choice;
use super::sides::{Cells, SideWrite, Sides};
use super::{ConflictedMerge, Side};
use crate::history::get_table;
use crate::merge::{WriteReader, index_commits, visit_entries};
use crate::timeline::TimelineReader;
use crate::{
    AmendmentKind, Branch, CommitId, Conflict, ConflictKind, Entry, HistoryError, LogTimeline,
    Result, RowDelta, TableWrites, WriteKind,
};

/// The key that a commit gave a row of one version, by the row's former key.
pub(super) type NewKeys = BTreeMap<(CommitId, SchemaVersion, RowId), Key>;

impl ConflictedMerge<'_> {
    /// Returns those of `former_keys` from which a side has moved one of `rows`. All are of `version`.
    /// If a commit does not record which key a row had, the row counts for one of those that it vacated.
    pub fn select_former_keys<'k>(
        &self,
        version: SchemaVersion,
        former_keys: &[&'k RowId],
        rows: &[&RowId],
    ) -> Result<BTreeSet<&'k RowId>> {
        let (reader, entry) =
            index_commits(self.history, self.branch, self.timeline, self.request)?;
        let (sides, mut selected) = (Sides::new(self, &reader, &entry), BTreeSet::new());
        for side in [Side::Ours, Side::Theirs] {
            let list_writes = |version, row: &RowId| {
                sides.list_writes(side, version, &Cells { row: row.clone(), columns: None })
            };
            let mut departures = Vec::new();
            for &key in former_keys {
                let writes = list_writes(version, key)?.into_iter();
                departures.extend(writes.filter(|it| it.kind.is_key_update()).map(|it| (key, it)));
            }
            for &row in rows {
                let (mut writes, mut arrivals) = (list_writes(version, row)?, Vec::new());
                while let Some(arrival) = find_arrival(writes, arrivals.last()) {
                    writes = match &arrival.original_key {
                        Some(key) => {
                            let row = RowId { table: arrival.row.table, key: key.clone() };
                            list_writes(arrival.version, &row)?
                        }
                        None => Vec::new(),
                    };
                    arrivals.push(arrival);
                }
                // Undoing a key update moves the row from its new key back to the former one.
                let mut returns = list_writes(version, row)?;
                returns.retain(|it| {
                    (it.kind, it.undo) == (WriteKind::FormerKey, AmendmentKind::Restore)
                });
                let found = departures.iter().find(|(key, departure)| {
                    !selected.contains(key)
                        && (arrivals.iter().any(|it| may_be_pair(departure, it))
                            || returns.iter().any(|it| may_be_pair(it, departure)))
                });
                selected.extend(found.map(|(key, _)| *key));
            }
        }
        Ok(selected)
    }

    /// Returns the first of `rows` under whose key the other side has inserted a row that we never had,
    /// and whether a key update has brought our row there.
    pub fn find_their_new_row<'k>(
        &self,
        version: SchemaVersion,
        rows: &[&'k RowId],
    ) -> Result<Option<(&'k RowId, bool)>> {
        Choice::run(self, version, Side::Ours, |choice| {
            for &row in rows {
                if choice.find_new_row(version, row)?.is_some() {
                    let cells = Cells { row: row.clone(), columns: None };
                    let writes = choice.sides.list_writes(Side::Ours, version, &cells)?;
                    return Ok(Some((row, find_arrival(writes, None).is_some())));
                }
            }
            Ok(None)
        })
    }

    /// Returns the one row that the migrations of `branch` have made of `row` of `version`, if it has another
    /// key or table.
    pub fn find_converted_row(
        &self,
        branch: &Branch,
        version: SchemaVersion,
        row: &RowId,
    ) -> Result<Option<RowId>> {
        let (history, mut converted) = (self.history, row.clone());
        for version in (version.0 + 1..=branch.get_version().0).map(SchemaVersion) {
            let record = history.get_record(branch, version)?;
            if !record.lineage_map.is_identity(converted.table) {
                let Some((plan, run)) = history.find_current_run(branch, version)? else {
                    return Ok(None);
                };
                let mut targets = plan.find_targets(history.get_nodes(), run, &converted)?;
                targets.retain(|it| record.schema.get_table(it.table).is_some());
                let Ok(target) = targets.into_iter().exactly_one() else { return Ok(None) };
                converted = target;
            }
        }
        Ok(Some(converted).filter(|it| it != row))
    }
}

impl Choice<'_> {
    /// Indexes the key updates of `side` whose commits record which keys belong together.
    pub fn index_new_keys(&self, side: Side) -> Result<NewKeys> {
        let (nodes, mut new_keys, mut bulk_writes) =
            (self.merge.history.get_nodes(), NewKeys::new(), Vec::new());
        let mut add_entry = |entry: &Entry| {
            for commit in entry.commits.iter().map(|accepted| &accepted.commit) {
                for changeset in &commit.changesets {
                    for (RowId { table, key }, write) in changeset.list_row_writes() {
                        let former = write.original_key.clone().map(|key| RowId { table, key });
                        new_keys
                            .extend(former.map(|it| ((commit.id(), changeset.version, it), key)));
                    }
                    for (table, writes) in &changeset.tables {
                        if let TableWrites::Bulk(write) = writes {
                            bulk_writes.push((
                                commit.id(),
                                changeset.version,
                                *table,
                                write.clone(),
                            ));
                        }
                    }
                }
            }
        };
        let position = self.sides.get_first_position(side);
        visit_entries(nodes, self.merge.branch, position, &mut add_entry)?;
        add_entry(self.incoming);
        for (id, version, table, write) in bulk_writes {
            for entry in write.list_key_updates(nodes) {
                if let (new_key, Some(key)) = entry? {
                    new_keys.insert((id, version, RowId { table, key }), new_key);
                }
            }
        }
        Ok(new_keys)
    }

    /// Fails if `ours` would retract the insert of a row among `undone` although its key is free,
    /// because our row has moved from there.
    pub fn check_vacated_keys(&self, undone: &[SideWrite]) -> Result<()> {
        for write in undone.iter().filter(|it| self.winner == Side::Ours && is_own_insert(it)) {
            let (row, version) =
                (&write.row, self.sides.find_last_version(write.version, &write.row)?);
            let cells = Cells { row: row.clone(), columns: None };
            let winning = self.sides.list_writes(self.winner, version, &cells)?;
            let newest = winning.iter().max_by_key(|it| (it.version, it.stamp.position));
            if newest.is_some_and(|it| it.is_departure() && it.is_removal())
                && self.find_new_row(write.version, row)?.is_some_and(|it| it.stamp == write.stamp)
            {
                let schema = self.merge.history.get_schema(self.merge.merged, write.version)?;
                let table = get_table(&schema, row.table)?;
                return Err(HistoryError::RefusedChoice(format!(
                    "that would delete the other side's new row {} of {}, although our row has moved to another key",
                    table.format_key(&row.key),
                    table.name
                )));
            }
        }
        Ok(())
    }

    /// Like [`Self::check_vacated_keys`], if our row has moved after a migration converted its key. The
    /// inserts that lose one of `conflicts` then have no further conflict with that key update.
    pub fn check_converted_keys(&self, conflicts: &[Conflict]) -> Result<()> {
        let (history, branch) = (self.merge.history, self.merge.get_side_branch(self.winner));
        let Some(branch) =
            branch.filter(|it| self.winner == Side::Ours && it.get_version() > self.version)
        else {
            return Ok(());
        };
        let timeline = LogTimeline::default();
        let reader = TimelineReader::new(history, branch, &timeline);
        let writes = WriteReader { history, branch, reader: &reader };
        for conflict in conflicts.iter().filter(|it| it.kind == ConflictKind::Cell) {
            let row = &conflict.rows[0];
            let winning = self.list_conflicting_writes(self.winner, conflict)?;
            if let Some(insert) = winning.iter().find(|it| is_own_insert(it))
                && has_left_converted_key(writes, insert.stamp.id, self.version, row)?
                && self.find_new_row(self.version, row)?.is_some()
            {
                let table = get_table(&self.merged_rows.schema, row.table)?;
                return Err(HistoryError::RefusedChoice(format!(
                    "that would delete the other side's new row {} of {}, although our row has moved to \
                     another key after a migration; if the other side wins, our row must be inserted again",
                    table.format_key(&row.key),
                    table.name
                )));
            }
        }
        Ok(())
    }

    /// Returns the insert of the loser's row under the key of `row`, if it differs from all rows that the
    /// winner can have had there.
    fn find_new_row(&self, version: SchemaVersion, row: &RowId) -> Result<Option<SideWrite>> {
        let (version, cells) = (
            self.sides.find_last_version(version, row)?,
            Cells { row: row.clone(), columns: None },
        );
        let list_replacements = |side| -> Result<Vec<SideWrite>> {
            let mut writes = self.sides.list_writes(side, version, &cells)?;
            writes.retain(|write| !write.is_update() && write.row == *row);
            writes.sort_by_key(|write| (write.version, write.stamp.position));
            Ok(writes)
        };
        let mut losing = list_replacements(self.winner.to_opposite())?;
        let Some(insert) = losing.pop().filter(is_own_insert) else { return Ok(None) };
        let common_row = losing.first().filter(|write| write.is_removal());
        for other in list_replacements(self.winner)?.iter().chain(common_row) {
            if !self.are_different_inserts(&insert, other)? {
                return Ok(None);
            }
        }
        Ok(Some(insert))
    }

    /// Returns the loser's row of `conflict`, if that was inserted after a moved row had left its key and
    /// conflicts only because the move is retracted. `losing` are the loser's writes to it.
    pub fn find_independent_row(
        &self,
        conflict: &Conflict,
        losing: &[SideWrite],
    ) -> Result<Option<Row>> {
        let is_insert = |it: &&SideWrite| it.is_own && matches!(it.delta, RowDelta::Insert(_));
        let insert = losing.iter().filter(is_insert).find(|it| it.kind == WriteKind::Edit);
        let Some(insert) = insert.filter(|_| conflict.kind == ConflictKind::Existence) else {
            return Ok(None);
        };
        let (loser, cells) =
            (self.winner.to_opposite(), Cells { row: conflict.rows[0].clone(), columns: None });
        let is_retracted_move = |it: &SideWrite| {
            it.kind == WriteKind::KeyUpdate
                && it.is_own_and_retracted()
                && insert.stamp.descends_from(&it.stamp)
        };
        let writes = self.sides.list_all_writes(loser, self.version, &cells)?;
        if !writes.iter().filter(is_insert).any(is_retracted_move)
            || !self.list_conflicting_writes(self.winner, conflict)?.is_empty()
            || self.merge.find_side_row(self.winner, self.version, &cells.row)? != Some(None)
        {
            return Ok(None);
        }
        Ok(self.merge.find_side_row(loser, self.version, &cells.row)?.flatten())
    }
}

/// Removes from `losing` the writes to rows that had moved away before a new row took their key. Only the
/// new row violates a constraint. The writes to an `absent_parent` are kept.
pub(super) fn remove_earlier_rows(losing: &mut Vec<SideWrite>, absent_parent: Option<&RowId>) {
    let inserts = losing.iter().filter(|it| is_own_insert(it) && Some(&it.row) != absent_parent);
    let inserts = inserts.into_group_map_by(|write| &write.row);
    let mut departures = BTreeMap::<_, Vec<_>>::new();
    for write in losing.iter().filter(|it| it.is_departure() && it.is_removal()) {
        if inserts
            .get(&write.row)
            .into_iter()
            .flatten()
            .any(|it| it.stamp.descends_from(&write.stamp))
        {
            departures.entry(write.row.clone()).or_default().push(write.stamp.clone());
        }
    }
    losing.retain(|write| {
        !departures.get(&write.row).into_iter().flatten().any(|it| it.includes(&write.stamp))
    });
}

/// Returns whether a migration of the branch of `writes` converts the key of `row` of `version`, which the
/// commit `insert` made, and a key update has then left the converted key free.
fn has_left_converted_key(
    writes: WriteReader,
    insert: CommitId,
    version: SchemaVersion,
    row: &RowId,
) -> Result<bool> {
    let WriteReader { history, branch, reader } = writes;
    let (nodes, mut row, mut is_converted) = (history.get_nodes(), row.clone(), false);
    for version in (version.0 + 1..=branch.get_version().0).map(SchemaVersion) {
        let record = history.get_record(branch, version)?;
        if !record.lineage_map.is_identity(row.table) {
            let Some((plan, run)) = history.find_current_run(branch, version)? else { break };
            let mut targets = plan.find_targets(nodes, run, &row)?;
            targets.retain(|it| record.schema.get_table(it.table).is_some());
            let Ok(target) = targets.into_iter().exactly_one() else { break };
            (row, is_converted) = (target, true);
        }
        let Some(table) = record.schema.get_table(row.table) else { break };
        if is_converted
            && history.get_head_at(branch, version)?.get_row(nodes, row.table, &row.key)?.is_none()
        {
            let Some(insert) = reader.find_commit_near(&insert, u64::MAX)? else { break };
            let (live, _) =
                writes.list_live_with_newest_values(version, table, &row.key, insert.position)?;
            return Ok(live.last().is_some_and(|it| it.is_former_key()));
        }
    }
    Ok(false)
}

fn is_own_insert(write: &SideWrite) -> bool {
    write.is_own
        && matches!(
            (write.kind, write.undo, &write.delta),
            (WriteKind::Edit | WriteKind::LegacyEdit, AmendmentKind::Retract, RowDelta::Insert(_))
        )
}

/// Returns the write of the key update that brought the row of `writes` to its key before `next`.
fn find_arrival(mut writes: Vec<SideWrite>, next: Option<&SideWrite>) -> Option<SideWrite> {
    writes.retain(|it| {
        (!it.is_update() || it.kind == WriteKind::FormerKey)
            && next.is_none_or(|next| next.stamp.descends_from(&it.stamp))
    });
    let newest = writes.into_iter().max_by_key(|it| (it.version, it.stamp.position));
    newest.filter(|it| it.kind.is_key_update() && !matches!(it.delta, RowDelta::Delete(_)))
}

fn may_be_pair(departure: &SideWrite, arrival: &SideWrite) -> bool {
    (departure.stamp.id, departure.version, departure.row.table)
        == (arrival.stamp.id, arrival.version, arrival.row.table)
        && arrival.original_key.as_ref().is_none_or(|key| *key == departure.row.key)
}
