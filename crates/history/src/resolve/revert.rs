//! Finds the amendments that revert a commit.
//!
//! They invert the commit whole, so a bulk write stays a pair of trees. A write that is no longer in
//! effect is then left out, and one that a later write has overwritten refuses the revert. The merge of
//! the result finds the writes of other keys and versions that depend on the commit.
//!
//! A choice restores only the end of a long series of updates. A revert restores the earlier one that it uncovers.
//!
//! A choice for uncommitted changes is a part of their commit, and the commit's parents have the losing writes in
//! effect. The revert therefore inverts that choice too, except where another commit has made the same decision.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anabranch_table::{ColumnId, Key, RowChange, RowId, SchemaVersion, TableSchema};
use anabranch_tree::{Edit, persist_trees};

use super::WriteReport;
use super::restore::{
    MAX_RESTORED_CHAIN_LENGTH, Restore, RestoredWrite, is_unrestored, list_amendments,
};
use crate::changeset::{edit_rows, read_row};
use crate::history::get_table;
use crate::merge::{DecodedWrite, TargetHistory, WriteReader, visit_entries};
use crate::operation::is_automatic_operation;
use crate::stamp::Stamp;
use crate::timeline::TimelineReader;
use crate::{
    Amendment, AmendmentKind, Branch, BulkWrite, Changeset, Commit, CommitId, CommitKind, Conflict,
    ConflictKind, History, Result, RowDelta, RowWrite, TableWrites, Timeline, WriteId, WriteKind,
    WriteTarget,
};

impl Commit {
    /// Returns whether the commit decides conflicts, as far as its content tells. The revert of any
    /// other resolution is refused because its conflicts return.
    pub fn is_resolution(&self) -> bool {
        let mut writes = self.changesets.iter().flat_map(Changeset::list_row_writes);
        self.has_confirmation()
            || !self.accepted_consequences.is_empty()
            || writes
                .any(|(_, it)| it.kind.is_resolution() || matches!(it.kind, WriteKind::Copy(_)))
    }

    fn has_confirmation(&self) -> bool {
        self.amendments.iter().any(|amendment| amendment.kind == AmendmentKind::Confirm)
    }
}

impl History {
    /// Returns the amendments with which a commit that descends from all of `branch` undoes `parts`:
    /// users' commits, each after its stashed changes. The report has the skipped writes, and those
    /// that change because a choice for the stashed changes is undone.
    pub fn create_revert(
        &self,
        branch: &Branch,
        timeline: &dyn Timeline,
        parts: &[Commit],
    ) -> Result<Result<(Vec<Amendment>, WriteReport), Conflict>> {
        if let Some(commit) = parts.last().filter(|commit| commit.is_resolution()) {
            let message = "it resolves a conflict, which would return".to_owned();
            return Ok(Err(create_conflict(commit.schema_version, None, message)));
        }
        let (choices, edits): (Vec<_>, Vec<_>) =
            parts.iter().partition(|it| it.has_confirmation() || it.moves_rows());
        let reader = TimelineReader::new(self, branch, timeline);
        let mut reverter = Reverter {
            writes: WriteReader { history: self, branch, reader: &reader },
            part_ids: edits.iter().map(|part| part.id()).collect(),
            choices: choices.iter().map(|&part| (part.id(), part)).collect(),
            inverted: HashSet::new(),
            stashed_positions: HashMap::new(),
            copies: Vec::new(),
            restores: BTreeMap::new(),
            skipped: Vec::new(),
            conflict: None,
        };
        let mut amendments = reverter.invert_parts(&edits)?;
        reverter.part_ids.extend(reverter.choices.keys());
        let undone = reverter.invert_parts(&choices)?;
        let Reverter { copies, restores, skipped, conflict, .. } = reverter;
        if let Some(conflict) = conflict {
            return Ok(Err(conflict));
        }
        let mut report = WriteReport { skipped, ..WriteReport::default() };
        for amendment in &undone {
            self.add_amended_writes(branch, amendment, &mut report)?;
        }
        amendments.extend(undone.into_iter().chain(copies).chain(list_amendments(&restores)));
        Ok(Ok((amendments, report)))
    }

    /// Lists the writes of `amendment` in `report`.
    fn add_amended_writes(
        &self,
        branch: &Branch,
        Amendment { target: commit, kind, writes }: &Amendment,
        WriteReport { discarded, kept, .. }: &mut WriteReport,
    ) -> Result<()> {
        let (version, ids) =
            (writes.version, if *kind == AmendmentKind::Retract { discarded } else { kept });
        let schema = self.get_schema(branch, version)?;
        for (table, writes) in &writes.tables {
            for write in writes.list_writes(self.get_nodes(), get_table(&schema, *table)?) {
                let targets = write?.list_targets(version, *table);
                ids.extend(targets.map(|target| WriteId { commit: *commit, target }));
            }
        }
        Ok(())
    }
}

/// Returns the amendments that undo every write and amendment of `commit`.
fn invert_commit(commit: &Commit) -> impl Iterator<Item = Amendment> {
    let retract = |writes| Amendment::new(commit.id(), AmendmentKind::Retract, writes);
    let invert = |amendment: &Amendment| {
        let kind = match amendment.kind {
            AmendmentKind::Retract => AmendmentKind::Restore,
            AmendmentKind::Restore => AmendmentKind::Retract,
            AmendmentKind::Confirm => return None,
        };
        Some(Amendment { kind, ..amendment.clone() })
    };
    commit.changesets.iter().map(retract).chain(commit.amendments.iter().filter_map(invert))
}

/// Returns whether the author of `commit` had `write` in effect.
fn had_in_effect(history: &TargetHistory, commit: &Stamp, write: &DecodedWrite) -> bool {
    commit.descends_from(&write.stamp) && history.is_effective(write, |it| commit.descends_from(it))
}

/// Returns the updates, newest first, by which the cell's value derives from `write`. Each one's author had the
/// next in effect. The result is empty if the value does not derive from `write`.
fn list_superseding_updates<'h>(
    history: &'h TargetHistory,
    write: &DecodedWrite,
) -> Vec<&'h DecodedWrite> {
    let mut updates = Vec::<&DecodedWrite>::new();
    for earlier in history.list_writes().rev() {
        let is_next = match updates.last() {
            Some(later) => had_in_effect(history, &later.stamp, earlier),
            None => history.is_effective(earlier, |_| true),
        };
        if is_next && earlier.stamp == write.stamp {
            return updates;
        }
        updates.extend(is_next.then_some(earlier));
    }
    Vec::new()
}

fn create_conflict(version: SchemaVersion, row: Option<RowId>, message: String) -> Conflict {
    let (columns, consequences, causes) = Default::default();
    let (kind, rows) = (ConflictKind::Undone, Vec::from_iter(row));
    Conflict { version, kind, rows, columns, message, consequences, causes }
}

struct Reverter<'a> {
    writes: WriteReader<'a>,
    /// The parts that have been inverted so far, or are being inverted.
    part_ids: HashSet<CommitId>,
    /// The parts in which a pull has chosen a side for the stashed changes, or has moved their rows.
    choices: HashMap<CommitId, &'a Commit>,
    /// The writes of other commits that the revert amends, if there are `choices`. Several parts can name one.
    inverted: HashSet<WriteId>,
    /// Whether the commit at each visited position is a part of a user's commit.
    stashed_positions: HashMap<u64, bool>,
    /// The retractions of the copies of inserts that have moved to other content keys.
    copies: Vec<Amendment>,
    /// The updates that the reverted ones had superseded, and that no choice has restored with them.
    restores: BTreeMap<WriteTarget, Restore>,
    skipped: Vec<WriteId>,
    /// The first reason to refuse the revert.
    conflict: Option<Conflict>,
}

/// The writes of the commit `target` to one table, whose status the reverted commit `part` has set.
struct RevertedWrites<'a> {
    part: &'a Stamp,
    target: &'a Stamp,
    /// What the revert does to them.
    kind: AmendmentKind,
    version: SchemaVersion,
    table: &'a TableSchema,
}

impl RevertedWrites<'_> {
    /// Returns a position below which no commit has overwritten or amended these writes.
    fn get_first_position(&self) -> u64 {
        match self.part == self.target {
            true => self.target.position,
            false => self.target.position.min(self.part.ancestors.get_prefix()),
        }
    }
}

impl Reverter<'_> {
    /// Returns the amendments that undo what is in effect of `parts`.
    fn invert_parts(&mut self, parts: &[&Commit]) -> Result<Vec<Amendment>> {
        let mut amendments = Vec::new();
        for part in parts {
            let id = part.id();
            let Some(stamp) = self.writes.reader.find_commit_near(&id, u64::MAX)? else { continue };
            for mut amendment in invert_commit(part) {
                // The only writes of a choice are copies, which are retracted in place of their inserts.
                let is_edit = amendment.target == id && !self.choices.contains_key(&id);
                if is_edit || !self.part_ids.contains(&amendment.target) {
                    self.remove_ineffective_writes(&stamp, &mut amendment)?;
                    amendments.extend((!amendment.writes.tables.is_empty()).then_some(amendment));
                }
            }
        }
        Ok(amendments)
    }

    /// Returns whether the revert leaves the status that the choice `part` has given the write `original`, whose
    /// amendment is `write`. It does so for a move to another content key, and for another commit's equal decision.
    fn keeps_decision(
        &self,
        RevertedWrites { part, kind, .. }: &RevertedWrites,
        write: &RowWrite,
        (history, original, column): (&TargetHistory, &DecodedWrite, Option<ColumnId>),
    ) -> bool {
        let Some(choice) = self.choices.get(&part.id) else { return false };
        let is_move = match &write.metadata {
            Some(metadata) => {
                metadata.get_operation_index(column).is_some_and(is_automatic_operation)
            }
            None => choice.moves_rows(),
        };
        let mut amendments =
            history.find_amended(original).into_iter().flat_map(|it| it.get_amendments());
        is_move
            || amendments.any(|(stamp, other)| {
                (*other == AmendmentKind::Retract) == (*kind == AmendmentKind::Restore)
                    && !part.includes(stamp)
                    && !self.part_ids.contains(&stamp.id)
            })
    }

    /// Returns whether only stashed parts of other commits have retracted `write`, so that it would return with
    /// their revert.
    fn is_retracted_by_stashed_parts(
        &mut self,
        history: &TargetHistory,
        write: &DecodedWrite,
    ) -> Result<bool> {
        let retractions = history.find_amended(write).map(|it| it.list_retractions());
        for stamp in retractions.iter().flatten() {
            if self.part_ids.contains(&stamp.id) || self.choices.contains_key(&stamp.id) {
                return Ok(false);
            }
            let is_stashed = match self.stashed_positions.entry(stamp.position) {
                Entry::Occupied(entry) => *entry.get(),
                Entry::Vacant(entry) => {
                    let WriteReader { branch, reader, .. } = self.writes;
                    let commit = branch.get_commit_at(reader.nodes, stamp.position)?;
                    *entry
                        .insert(commit.kind == CommitKind::Stashed && !commit.is_resolution_part())
                }
            };
            if !is_stashed {
                return Ok(false);
            }
        }
        Ok(retractions.is_some())
    }

    /// Removes the writes from `amendment` whose status is no longer the one that `part` gave them.
    fn remove_ineffective_writes(&mut self, part: &Stamp, amendment: &mut Amendment) -> Result<()> {
        let WriteReader { history, branch, reader } = self.writes;
        let Amendment { target, kind, writes: Changeset { version, tables } } = amendment;
        let Some(target) = reader.find_commit_near(target, part.position)? else { return Ok(()) };
        let schema = history.get_schema(branch, *version)?;
        for (table, writes) in tables.iter_mut() {
            let table = get_table(&schema, *table)?;
            let reverted =
                RevertedWrites { part, target: &target, kind: *kind, version: *version, table };
            match writes {
                TableWrites::Rows(writes) => {
                    for write in std::mem::take(writes) {
                        writes.extend(self.select_effective_write(&reverted, write)?);
                    }
                }
                TableWrites::Bulk(write) => self.edit_bulk_write(&reverted, write)?,
            }
        }
        tables.retain(|(_, writes)| match writes {
            TableWrites::Rows(writes) => !writes.is_empty(),
            TableWrites::Bulk(it) => {
                it.before.root_hash() != it.after.root_hash() || it.has_listed_keys()
            }
        });
        Ok(())
    }

    /// Applies [`Self::select_effective_write`] to the keys that other commits have written or amended.
    fn edit_bulk_write(&mut self, reverted: &RevertedWrites, bulk: &mut BulkWrite) -> Result<()> {
        let (nodes, table) = (self.writes.reader.nodes, reverted.table);
        let mut others = Vec::new();
        visit_entries(nodes, self.writes.branch, reverted.get_first_position(), |entry| {
            for (stamp, commit) in entry.list_stamped_commits() {
                if !reverted.target.includes(&stamp) && stamp.id != reverted.part.id {
                    let changesets = commit.list_affected_changesets();
                    let tables = changesets
                        .filter(|it| it.version == reverted.version)
                        .flat_map(|it| &it.tables);
                    others.extend(tables.filter(|it| it.0 == table.id).map(|it| it.1.clone()));
                }
            }
        })?;
        let keys = others.iter().flat_map(|writes| writes.list_deltas(nodes, table));
        let mut keys = keys.map(|item| Ok(item?.0)).collect::<Result<BTreeSet<Key>>>()?;
        if self.choices.get(&reverted.part.id).is_some_and(|it| it.moves_rows()) {
            for change in bulk.diff_rows(nodes, table) {
                keys.insert(change?.key);
            }
        }
        let (mut changes, mut entries) = (Vec::new(), Vec::new());
        for key in keys {
            let Some(write) = bulk.find_row_write(nodes, table, &key)? else { continue };
            let before = read_row(nodes, table, &bulk.before, &key)?;
            let (after, entry) = match self.select_effective_write(reverted, write.clone())? {
                Some(selected) if selected == write => continue,
                Some(RowWrite { delta, .. }) => {
                    let mut entry = bulk.find_metadata(nodes, &key)?;
                    if let Some(entry) = &mut entry {
                        entry.rewritten_columns =
                            delta.select_written_columns(&entry.rewritten_columns);
                    }
                    (delta.apply(table, &key, before)?, entry)
                }
                None => (before, None),
            };
            entries.push(Edit { key: key.0.clone(), value: entry.map(|it| it.to_bytes()) });
            changes.push(RowChange { key, before: None, after });
        }
        bulk.after = edit_rows(nodes, table, &bulk.after, changes)?;
        let keys = bulk.metadata.as_mut().unwrap_or(&mut bulk.key_updates);
        *keys = keys.apply(nodes, &entries)?;
        Ok(persist_trees(nodes, [&bulk.after].into_iter().chain(bulk.list_key_trees()))?)
    }

    /// Returns the part of `write` that the revert amends.
    fn select_effective_write(
        &mut self,
        reverted: &RevertedWrites,
        mut write: RowWrite,
    ) -> Result<Option<RowWrite>> {
        let RevertedWrites { part, target: commit, kind, version, table } = *reverted;
        let row = RowId { table: table.id, key: write.key.clone() };
        let key = self.writes.read_key(version, &row, reverted.get_first_position())?;
        let mut columns = Vec::new();
        for target in write.list_targets(version, table.id) {
            let history = key.select_target(table, target.column);
            let Some(original) = history.list_writes().find(|it| it.stamp == *commit) else {
                continue;
            };
            // Whether the write has the status that the revert takes from it.
            let has_status = |has_seen: &dyn Fn(&Stamp) -> bool| {
                history.is_effective(original, has_seen) == (kind == AmendmentKind::Retract)
            };
            let is_part = |stamp: &Stamp| self.part_ids.contains(&stamp.id);
            if has_status(&|it| part.descends_from(it) && !is_part(it))
                || !has_status(&|it| part.includes(it) || is_part(it))
                || self.keeps_decision(reverted, &write, (&history, original, target.column))
            {
                continue;
            }
            let column = target.column.and_then(|id| table.get_column(id));
            let is_in_long_series = part == commit
                && column.is_some_and(|column| column.merge_rule.is_none())
                && history.list_writes().nth(MAX_RESTORED_CHAIN_LENGTH - 1).is_some();
            // An unrestored update returns with the revert of the later ones, so it counts as overwritten.
            let overwriting = (is_in_long_series && is_unrestored(&history, original))
                .then(|| list_superseding_updates(&history, original))
                .and_then(|writes| writes.into_iter().find(|it| !is_part(&it.stamp)));
            if !has_status(&|_| true) && overwriting.is_none() {
                if self.choices.contains_key(&part.id) || self.retract_copy(original, &target)? {
                    continue;
                }
                if part == commit
                    && version >= self.writes.branch.get_first_live_version()
                    && self.is_retracted_by_stashed_parts(&history, original)?
                {
                    columns.push(target.column);
                }
                self.skipped.push(WriteId { commit: commit.id, target });
                continue;
            }
            if part != commit
                && !self.choices.is_empty()
                && !self.inverted.insert(WriteId { commit: commit.id, target: target.clone() })
            {
                continue;
            }
            // An amendment decides all writes of its target, so any change since then overwrites it.
            let is_later = |write: &&DecodedWrite| {
                let is_effective = history.is_effective(write, |_| true);
                match part == commit {
                    true => {
                        is_effective && write.stamp.descends_from(part) && !is_part(&write.stamp)
                    }
                    false => {
                        is_effective
                            != history.is_effective(write, |it| part.includes(it) || is_part(it))
                    }
                }
            };
            if column.is_none_or(|column| column.merge_rule.is_none())
                && let Some(later) = overwriting.or_else(|| history.list_writes().rfind(is_later))
            {
                let subject = column.map_or("the key", |column| &column.name);
                let message = format!(
                    "commit {:.12} has since written {subject} of row {} of {}",
                    later.stamp.id,
                    table.format_key(&row.key),
                    table.name
                );
                self.conflict.get_or_insert(create_conflict(version, Some(row.clone()), message));
            }
            columns.push(target.column);
            if is_in_long_series && self.conflict.is_none() {
                self.restore_previous_update(target, commit.clone())?;
            }
        }
        if let (false, RowDelta::Update(cells)) = (columns.contains(&None), &mut write.delta) {
            cells.retain(|cell| columns.contains(&Some(cell.column)));
        }
        if let Some(metadata) = &mut write.metadata {
            metadata.parents.clear();
            metadata
                .operation_indexes
                .retain(|(column, _)| column.is_none() || columns.contains(column));
        }
        Ok((!columns.is_empty()).then_some(write))
    }

    /// Restores the newest update of `target` that the author of the reverted `commit` had, apart from the other
    /// reverted ones, if a choice has left it discarded.
    fn restore_previous_update(&mut self, target: WriteTarget, mut commit: Stamp) -> Result<()> {
        loop {
            // The author of `commit` has not seen the retraction of that update.
            let position = commit.position.min(commit.ancestors.get_prefix());
            let history = self.writes.read_target(&target, position)?;
            let previous = history.list_writes().rfind(|it| had_in_effect(&history, &commit, it));
            let Some(previous) = previous.filter(|it| is_unrestored(&history, it)) else {
                return Ok(());
            };
            if !self.part_ids.contains(&previous.stamp.id) {
                let writes = vec![RestoredWrite::new(previous, &target, AmendmentKind::Restore)];
                self.restores.insert(target, Restore { writes, ..Restore::default() });
                return Ok(());
            }
            commit = previous.stamp.clone();
        }
    }

    /// If `insert` has moved to another content key, retracts its copy there and returns `true`.
    fn retract_copy(&mut self, insert: &DecodedWrite, target: &WriteTarget) -> Result<bool> {
        if target.column.is_some() || insert.get_inserted_row().is_none() {
            return Ok(false);
        }
        let (version, position) = (target.version, insert.stamp.position);
        let identity = insert.get_copy_identity(&target.row);
        let copy_count = self.copies.len();
        for (stamp, row) in self.writes.reader.list_copies(version, &identity, position)? {
            let key = WriteTarget::from_key(version, row.clone());
            let history = self.writes.read_target(&key, stamp.position)?;
            let effective = history.list_effective(|_| true);
            let is_copy = |it: &&DecodedWrite| {
                it.stamp == stamp && it.write.kind == WriteKind::Copy(identity)
            };
            let Some(copy) = effective.iter().copied().find(is_copy) else { continue };
            if let Some(later) = effective.iter().find(|it| it.stamp.descends_from(&stamp)) {
                let message =
                    format!("commit {:.12} has since written its moved row", later.stamp.id);
                self.conflict.get_or_insert(create_conflict(version, Some(key.row), message));
            }
            // The revert is a user's write, and no part of the automatic operation that made the copy.
            let write = RowWrite { metadata: Some(Default::default()), ..copy.write.clone() };
            let writes = Changeset::from_rows(version, &BTreeMap::from([(row, write)]));
            self.copies.push(Amendment::new(stamp.id, AmendmentKind::Retract, &writes));
        }
        Ok(self.copies.len() > copy_count)
    }
}
