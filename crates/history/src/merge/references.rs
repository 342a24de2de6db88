//! Finds references whose key belongs to another row than their authors had under it.
//!
//! A foreign key check finds a reference to a key that has become free. It cannot find one to a key
//! that another row has taken, through key updates, their undoing, the move of a content key, the
//! resolution of a conflict between inserts, an insert after a delete, or the reuse of a UNIQUE value.

mod keyless_parents;
mod reinserts;
mod replaced_inserts;
mod unique_values;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{
    ColumnId, ForeignKey, Key, Row, RowId, SchemaVersion, TableId, TableSchema, Value,
};
use itertools::Itertools;

use self::keyless_parents::KeylessParents;
use self::reinserts::{Reinsert, may_differ};
use self::replaced_inserts::ReplacedInsert;
use self::unique_values::{FormerWrites, ValueWrites};
use super::amended::{AmendedWrite, WriteStatus};
use super::cell::{ColumnReference, DecodedWrite};
use super::consequence::is_same_key;
use super::key_writes::KeyWrites;
use super::row::RowMerger;
use super::write_check::WriteCheck;
use crate::compute_copy_identity;
use crate::history::get_table;
use crate::stamp::{Stamp, find_heads};
use crate::timeline::{SkippedCopies, WriteFilter};
use crate::{AmendmentKind, Conflict, ConflictKind, Result, TableWrites};

/// The number of parents whose changes are kept for their further children.
const MAX_CACHED_PARENT_COUNT: usize = 4096;

/// What may have changed which row has one key.
#[derive(Default)]
struct KeyChanges {
    /// The commits with a live write that moved a row from the key.
    key_updates: Vec<Stamp>,
    /// The commits with a live insert that moved a row to the key.
    moved_inserts: Vec<Stamp>,
    /// The writes that moved a row from the key and are amended, or moved one to it and are restored.
    amended_key_updates: Vec<AmendedWrite>,
    /// The amended inserts of a content key, with their versions.
    amended_inserts: Vec<(SchemaVersion, AmendedWrite)>,
    /// The resolutions that wrote the whole row. The children of both sides refer to that row.
    resolutions: Vec<Stamp>,
    replaced_inserts: Vec<ReplacedInsert>,
    /// The inserts that are retracted together with the delete of the different row that has the key again.
    undone_reinserts: Vec<AmendedWrite>,
    /// The writes to a referenced UNIQUE value. The fields above, but for the last, concern only primary keys.
    value_writes: Vec<ValueWrites>,
    reinserts: Vec<Reinsert>,
}

impl KeyChanges {
    fn is_empty(&self) -> bool {
        self.key_updates.is_empty()
            && self.moved_inserts.is_empty()
            && self.amended_key_updates.is_empty()
            && self.amended_inserts.is_empty()
            && self.replaced_inserts.is_empty()
            && self.undone_reinserts.is_empty()
            && self.value_writes.is_empty()
            && self.reinserts.is_empty()
    }
}

/// Checks one foreign key.
struct ReferenceCheck<'a> {
    check: &'a WriteCheck<'a>,
    child: &'a TableSchema,
    parent: &'a TableSchema,
    reference: &'a ForeignKey,
    /// The incoming commits descend from all commits below this position, and amend none of them.
    first_position: u64,
    /// If given, the rows to check instead of those that the incoming commits affect.
    unchecked_rows: Option<&'a [RowId]>,
    /// Whether to check [`KeyChanges::reinserts`] instead of the other changes.
    checks_reinserts: bool,
    former_writes: RefCell<FormerWrites>,
    keyless_parents: RefCell<KeylessParents>,
}

impl WriteCheck<'_> {
    /// Returns the [`ConflictKind::ReusedKey`] conflicts that the incoming commits take part in. If an
    /// earlier merge has checked those commits, `unchecked_rows` are the rows written since.
    pub fn find_reused_key_conflicts(
        &self,
        unchecked_rows: Option<&[RowId]>,
    ) -> Result<Vec<Conflict>> {
        let (reader, schema, mut conflicts) = (self.rows.reader, &self.head.schema, Vec::new());
        if schema.tables.values().all(|table| table.foreign_keys.is_empty()) {
            return Ok(conflicts);
        }
        let (first_position, skipped) = self.find_unseen_commits()?;
        let incoming_tables =
            reader.list_key_change_tables(self.entry.first_position, &SkippedCopies::None)?;
        let key_change_tables = reader.list_key_change_tables(first_position, &skipped)?;
        for &table in &key_change_tables {
            let Some(parent) = schema.get_table(table) else { continue };
            for (child, reference) in schema.list_references_to(table) {
                if is_same_key(&reference.parent_columns, &parent.primary_key) {
                    let check = ReferenceCheck {
                        check: self,
                        child,
                        parent,
                        reference,
                        first_position,
                        unchecked_rows: None,
                        checks_reinserts: false,
                        former_writes: RefCell::default(),
                        keyless_parents: RefCell::default(),
                    };
                    check.check_incoming_children(&mut conflicts)?;
                    if incoming_tables.contains(&table) {
                        check.check_incoming_parents(&mut conflicts)?;
                    }
                }
            }
        }
        let has_concurrent_commits = (self.entry.list_stamped_commits())
            .any(|(stamp, _)| stamp.ancestors.get_prefix() < stamp.position);
        let has_unseen_commits =
            has_concurrent_commits || first_position < self.entry.first_position;
        // In one series of plain commits on the tip, every author had all earlier writes.
        let stamps = self.entry.list_stamped_commits().map(|(stamp, _)| stamp);
        let is_serial = first_position == self.entry.first_position
            && stamps.tuple_windows().all(|(earlier, later)| later.descends_from(&earlier))
            && self.entry.commits.iter().all(|it| it.commit.amendments.is_empty());
        let last_positions = self.list_last_positions();
        for child in schema.tables.values().filter(|_| has_unseen_commits) {
            for reference in &child.foreign_keys {
                let Some(parent) = schema.get_table(reference.parent_table) else { continue };
                let is_primary = is_same_key(&reference.parent_columns, &parent.primary_key);
                if !is_primary && !parent.is_unique_key(&reference.parent_columns) {
                    continue;
                }
                let last = last_positions.get(&child.id).max(last_positions.get(&parent.id));
                let may_have_reinserts = match last.filter(|_| !is_serial) {
                    Some(&last) => {
                        (reader.find_first_delete(parent.id, first_position, &skipped)?)
                            .is_some_and(|position| position < last)
                    }
                    None => false,
                };
                // The first loop has found those of a primary key.
                let may_have_undone_reinserts =
                    !is_primary && key_change_tables.contains(&parent.id);
                let passes = [
                    (has_concurrent_commits && !is_primary).then_some(false),
                    (may_have_reinserts || may_have_undone_reinserts).then_some(true),
                ];
                for checks_reinserts in passes.into_iter().flatten() {
                    let check = ReferenceCheck {
                        check: self,
                        child,
                        parent,
                        reference,
                        first_position,
                        unchecked_rows,
                        checks_reinserts,
                        former_writes: RefCell::default(),
                        keyless_parents: RefCell::default(),
                    };
                    check.check_incoming_children(&mut conflicts)?;
                    check.check_incoming_parents(&mut conflicts)?;
                }
            }
        }
        let get_identity = |it: &Conflict| (it.rows.clone(), it.columns.clone());
        Ok(conflicts.into_iter().unique_by(get_identity).collect())
    }

    /// Returns, for each table, the position of the last incoming commit that writes or amends its rows.
    fn list_last_positions(&self) -> BTreeMap<TableId, u64> {
        let mut positions = BTreeMap::new();
        for (stamp, commit) in self.entry.list_stamped_commits() {
            let tables = commit.list_affected_changesets().flat_map(|it| &it.tables);
            positions.extend(tables.map(|(table, _)| (*table, stamp.position)));
        }
        positions
    }

    /// Returns [`ReferenceCheck::first_position`], and later commits for which the same holds.
    fn find_unseen_commits(&self) -> Result<(u64, SkippedCopies)> {
        let reader = self.rows.reader;
        let commits = self.entry.commits.iter();
        let writers = commits.filter(|it| it.commit.list_affected_changesets().next().is_some());
        let prefixes = writers.clone().map(|it| it.ancestors.get_prefix());
        let mut position = prefixes.fold(self.entry.first_position, u64::min);
        let mut skipped = reader.find_seen_copies(writers.clone().map(|it| &it.ancestors))?;
        for amendment in writers.flat_map(|it| &it.commit.amendments) {
            if let Some(target) = reader.find_commit_near(&amendment.target, u64::MAX)? {
                skipped = SkippedCopies::None;
                position = position.min(match amendment.kind {
                    AmendmentKind::Restore => target.ancestors.get_prefix(),
                    AmendmentKind::Retract | AmendmentKind::Confirm => target.position,
                });
            }
        }
        Ok((position, skipped))
    }

    /// Visits the keys of `table` that the incoming commits write or amend, up to the checked version.
    fn visit_affected_keys(
        &self,
        table: TableId,
        mut visit: impl FnMut(&Key) -> Result<()>,
    ) -> Result<()> {
        let commits = self.entry.commits.iter();
        let changesets = commits.flat_map(|accepted| accepted.commit.list_affected_changesets());
        let tables =
            changesets.filter(|it| it.version <= self.rows.version).flat_map(|it| &it.tables);
        let mut listed = BTreeSet::new();
        for (_, writes) in tables.filter(|(id, _)| *id == table) {
            match writes {
                TableWrites::Rows(writes) => listed.extend(writes.iter().map(|write| &write.key)),
                TableWrites::Bulk(write) => {
                    for difference in write.before.diff(self.rows.reader.nodes, &write.after) {
                        visit(&Key(difference?.key))?;
                    }
                    for entry in write.list_key_updates(self.rows.reader.nodes) {
                        visit(&entry?.0)?;
                    }
                }
            }
        }
        // A late commit names a row by its key before the migrations.
        let RowMerger { history, branch, reader, version, .. } = *self.rows;
        if let Some(previous) = reader.branch.versions.get(&version)
            && history.get_record(branch, version)?.traced_tables.contains(&table)
        {
            let base = branch.get_state(version)?.get_base_tree(table);
            for difference in previous.get_base_tree(table).diff(reader.nodes, &base) {
                visit(&Key(difference?.key))?;
            }
        }
        listed.into_iter().try_for_each(visit)
    }
}

impl ReferenceCheck<'_> {
    fn visit_unchecked_keys(
        &self,
        table: TableId,
        visit: impl FnMut(&Key) -> Result<()>,
    ) -> Result<()> {
        let Some(rows) = self.unchecked_rows else {
            return self.check.visit_affected_keys(table, visit);
        };
        rows.iter()
            .filter(|row| row.table == table)
            .map(|row| &row.key)
            .unique()
            .try_for_each(visit)
    }

    fn check_incoming_children(&self, conflicts: &mut Vec<Conflict>) -> Result<()> {
        let Self { check, child, parent, reference, .. } = *self;
        let nodes = check.rows.reader.nodes;
        let mut cache = BTreeMap::new();
        self.visit_unchecked_keys(child.id, |key| {
            let Some(row) = check.head.get_row(nodes, child.id, key)? else { return Ok(()) };
            let indexes = child.get_column_indexes(&reference.columns);
            let values = indexes.map(|index| row[index].clone()).collect_vec();
            if values.iter().any(Value::is_null) {
                return Ok(());
            }
            for parent_key in
                check.head.find_keys(nodes, parent, &reference.parent_columns, &values, 1)?
            {
                if !cache.contains_key(&parent_key) {
                    if cache.len() == MAX_CACHED_PARENT_COUNT {
                        cache.clear();
                    }
                    cache.insert(parent_key.clone(), self.read_changes(&parent_key)?);
                }
                self.check_child(key, &parent_key, &cache[&parent_key], conflicts)?;
            }
            Ok(())
        })
    }

    fn check_incoming_parents(&self, conflicts: &mut Vec<Conflict>) -> Result<()> {
        let Self { check, child, parent, reference, .. } = *self;
        let nodes = check.rows.reader.nodes;
        self.visit_unchecked_keys(parent.id, |parent_key| {
            let Some(row) = check.head.get_row(nodes, parent.id, parent_key)? else {
                return Ok(());
            };
            let changes = self.read_changes(parent_key)?;
            if changes.is_empty() {
                return Ok(());
            }
            let indexes = parent.get_column_indexes(&reference.parent_columns);
            let values = indexes.map(|index| row[index].clone()).collect_vec();
            if values.iter().any(Value::is_null) {
                return Ok(());
            }
            let keys =
                check.head.find_keys(nodes, child, &reference.columns, &values, usize::MAX)?;
            keys.iter().try_for_each(|key| self.check_child(key, parent_key, &changes, conflicts))
        })
    }

    /// Reads the changes of the parent's `key`, back to the last migration that changed keys.
    fn read_changes(&self, key: &Key) -> Result<KeyChanges> {
        let mut changes = KeyChanges::default();
        let is_primary = is_same_key(&self.reference.parent_columns, &self.parent.primary_key);
        if self.checks_reinserts {
            if !is_primary && self.has_amended_write(key)? {
                changes.undone_reinserts = self.read_primary_key_changes(key)?.undone_reinserts;
            }
            return Ok(KeyChanges { reinserts: self.list_reinserts(key)?, ..changes });
        }
        if !is_primary {
            return Ok(KeyChanges { value_writes: self.read_value_writes(key)?, ..changes });
        }
        self.read_primary_key_changes(key)
    }

    /// Returns whether a commit from [`Self::first_position`] on amends a write to the parent's `key`.
    fn has_amended_write(&self, key: &Key) -> Result<bool> {
        let (reader, table, position) =
            (self.check.rows.reader, self.parent.id, self.first_position);
        let skipped = &SkippedCopies::None;
        for version in (1..=self.check.rows.version.0).map(SchemaVersion) {
            if !reader.list_row_amendments(version, table, key, position, skipped)?.is_empty()
                || !reader.list_bulk_amendments(version, table, position, skipped)?.is_empty()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn read_primary_key_changes(&self, key: &Key) -> Result<KeyChanges> {
        let (rows, mut changes) = (self.check.rows, KeyChanges::default());
        let (mut has_decision, mut is_rewritten, mut retracted) = (false, false, Vec::new());
        for version in (1..=rows.version.0).rev().map(SchemaVersion) {
            let record = rows.history.get_record(rows.branch, version)?;
            let Some(table) = record.schema.get_table(self.parent.id) else { break };
            let (live, amended) =
                rows.get_writes().list_live(version, table, key, self.first_position, |_| true)?;
            has_decision |= amended.iter().any(|write| write.column.is_none())
                || live.iter().any(|write| write.write.kind.is_resolution());
            is_rewritten |= live
                .iter()
                .any(|it| it.get_inserted_row().is_some() && it.write.kind.is_resolution());
            for write in live {
                if write.is_former_key() {
                    changes.key_updates.push(write.stamp);
                } else if write.write.kind.is_key_update() && write.get_inserted_row().is_some() {
                    changes.moved_inserts.push(write.stamp);
                } else if write.write.kind.is_resolution() && write.get_inserted_row().is_some() {
                    changes.resolutions.extend((!write.is_provisional()).then_some(write.stamp));
                }
            }
            let position = amended.iter().map(|it| it.target.position).min().unwrap_or(u64::MAX);
            let filter = WriteFilter::from_position(position);
            let filter = WriteFilter { includes_overwrites: false, ..filter };
            let targets = rows.get_writes().select_all(version, table, key, filter)?;
            for write in amended {
                let Some(target) = targets.iter().find(|it| it.stamp.id == write.target.id) else {
                    continue;
                };
                // An equal key update has given the key to the same row.
                let mut equal_moves = targets.iter().filter(|it| {
                    it.write.original_key.is_some()
                        && it.write.original_key == target.write.original_key
                });
                let is_restored_move = target.write.is_moved_insert()
                    && write.get_status() == WriteStatus::Live
                    && equal_moves.all(|it| {
                        it.stamp.includes(&target.stamp) || target.stamp.includes(&it.stamp)
                    });
                if target.is_former_key() || is_restored_move {
                    changes.amended_key_updates.push(write);
                } else if table.content_key.is_some() && target.get_inserted_row().is_some() {
                    changes.amended_inserts.push((version, write));
                } else if !target.is_update()
                    && !target.write.kind.is_resolution()
                    && write.get_status() == WriteStatus::Retracted
                {
                    let cells = self.list_plain_cells(version, target)?.into_iter();
                    let cells = Vec::from_iter(cells.map(|(id, value)| (id, value.clone())));
                    retracted.push((target.is_delete(), cells, write));
                }
            }
            if !record.lineage_map.is_identity(table.id) {
                break;
            }
        }
        let (deletes, inserts): (Vec<_>, Vec<_>) = retracted.into_iter().partition(|it| it.0);
        for (_, cells, insert) in inserts.into_iter().filter(|_| !is_rewritten) {
            let mut earlier = deletes.iter().filter(|it| insert.target.descends_from(&it.2.target));
            if earlier.any(|(_, deleted, _)| may_differ(deleted, &cells)) {
                changes.undone_reinserts.push(insert);
            }
        }
        if has_decision {
            changes.replaced_inserts = self.list_replaced_inserts(key)?;
        }
        Ok(changes)
    }

    fn check_child(
        &self,
        key: &Key,
        parent_key: &Key,
        changes: &KeyChanges,
        conflicts: &mut Vec<Conflict>,
    ) -> Result<()> {
        let Self { check, child, parent, reference, .. } = *self;
        let row = RowId { table: child.id, key: key.clone() };
        if !changes.is_empty()
            && conflicts.len() < check.max_conflict_count
            && self.has_other_parent(&row, parent_key, changes)?
        {
            let columns = child.get_column_names(&reference.columns);
            let (name, formatted_key) = (&parent.name, parent.format_key(parent_key));
            let reason = match changes.value_writes.is_empty() {
                true => format!(
                    "refers to the key {formatted_key} of {name}, which now belongs to another row"
                ),
                false => format!(
                    "refers by {} to a value that has passed to row {formatted_key} of {name}",
                    columns.join(", ")
                ),
            };
            let rows = vec![row, RowId { table: parent.id, key: parent_key.clone() }];
            let kind = ConflictKind::ReusedKey;
            conflicts.push(check.rows.create_conflict(child, kind, rows, columns, &reason));
        }
        Ok(())
    }

    /// Returns whether the reference of the child `row` meant another row than has `parent_key` now.
    fn has_other_parent(
        &self,
        row: &RowId,
        parent_key: &Key,
        changes: &KeyChanges,
    ) -> Result<bool> {
        let (rows, columns) = (self.check.rows, &self.reference.columns);
        let versions = SchemaVersion(1)..=rows.version;
        let writes =
            KeyWrites::read(rows.get_writes(), row, versions, rows.version, self.first_position)?;
        let heads = writes.find_heads(|write| columns.iter().any(|&id| write.is_writing(id)));
        let mut authors = heads.iter().map(|(_, write)| &write.stamp).collect_vec();
        let migrated_authors = match authors.is_empty() || !writes.uncopied_updates.is_empty() {
            true => self.list_migrated_authors(rows.version, row, columns)?,
            false => Vec::new(),
        };
        if !migrated_authors.is_empty() {
            authors = migrated_authors.iter().collect();
        }
        let amended =
            writes.amended.iter().filter(|it| columns.iter().any(|&id| it.is_writing(id)));
        let amended = amended.collect_vec();
        for reinsert in &changes.reinserts {
            if self.has_deleted_parent(parent_key, reinsert, &authors, &amended)? {
                return Ok(true);
            }
        }
        // A key update could not cascade to a reference that has returned since.
        let is_missed = |update: &Stamp| {
            !authors.iter().any(|author| author.includes(update))
                && amended.iter().any(|it| it.is_stale_in_view(|stamp| update.includes(stamp)))
        };
        let is_resolved = |left: &Stamp, right: &Stamp| {
            changes.resolutions.iter().any(|it| it.includes(left) && it.includes(right))
        };
        if changes.key_updates.iter().any(|it| is_missed(it) && !is_resolved(it, it)) {
            return Ok(true);
        }
        let entry_position = self.check.entry.first_position;
        let is_restored = writes.amended.iter().any(|it| it.is_amended_since(entry_position));
        // Concurrent authors of one reference may have meant either row.
        let mut is_redirected = !authors.is_empty();
        for &author in &authors {
            let is_replaced = |insert: &ReplacedInsert| {
                let is_known = |it: &Stamp| author.includes(it) || it.includes(author);
                author.includes(&insert.loser)
                    && !author.includes(&insert.winner)
                    && !insert.decisions.iter().any(is_known)
                    // A remote of format version 2 has accepted such references.
                    && (insert.is_incoming || is_restored || author.position >= entry_position)
                    && !(insert.decisions.iter().chain([&insert.winner]))
                        .all(|it| self.check.are_acknowledged(it, author))
            };
            let is_undone = |insert: &AmendedWrite| {
                insert.is_stale_in_view(|it| author.includes(it))
                    && insert.get_newest_amendment().is_some_and(|it| {
                        (is_restored || it.position.max(author.position) >= entry_position)
                            && !self.check.are_acknowledged(it, author)
                    })
            };
            is_redirected &= changes.replaced_inserts.iter().any(is_replaced)
                || changes.undone_reinserts.iter().any(is_undone)
                || self.has_acquired_value(
                    parent_key,
                    &changes.value_writes,
                    author,
                    &amended,
                    is_restored,
                )?;
        }
        if is_redirected {
            return Ok(true);
        }
        for &author in &authors {
            let has_met = |stamp: &Stamp| author.includes(stamp) || stamp.includes(author);
            let is_concurrent = |it: &&Stamp| !has_met(it) && !is_resolved(it, author);
            let mut is_moved = changes.key_updates.iter().any(|it| is_concurrent(&it));
            for insert in changes.moved_inserts.iter().filter(is_concurrent) {
                // An earlier release has accepted such references.
                is_moved = is_moved
                    || !(self.check.are_acknowledged(insert, author)
                        || self.has_joined_insert(parent_key, insert, author)?);
            }
            if (is_moved && !self.has_returned(parent_key, author)?)
                || changes.amended_key_updates.iter().any(|write| {
                    write.is_stale_in_view(|it| author.includes(it) || is_resolved(it, author))
                })
            {
                return Ok(true);
            }
            for (version, insert) in &changes.amended_inserts {
                // Whoever moves or retracts the row decides on the children that it has by then.
                let is_known = |it: &Stamp| has_met(it) || self.check.are_acknowledged(it, author);
                if author.includes(&insert.target)
                    && insert.is_stale_in_view(is_known)
                    && (self.has_other_content(*version, parent_key, &insert.target, author)?
                        || self.has_left_key(*version, parent_key, &insert.target)?)
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns the commits with the newest writes to `columns` of the child `row` of `version`, also
    /// where a migration has converted those columns or changed the child's key.
    fn list_migrated_authors(
        &self,
        mut version: SchemaVersion,
        row: &RowId,
        columns: &[ColumnId],
    ) -> Result<Vec<Stamp>> {
        let (rows, mut stamps) = (self.check.rows, Vec::new());
        let mut pending = vec![(row.clone(), columns.to_vec())];
        while version.0 > 0 && !pending.is_empty() {
            let schema = rows.history.get_schema(rows.branch, version)?;
            for (row, columns) in std::mem::take(&mut pending) {
                let Some(table) = schema.get_table(row.table) else { continue };
                let (writes, _) = rows.get_writes().list_live(
                    version,
                    table,
                    &row.key,
                    self.first_position,
                    |_| true,
                )?;
                let is_author = |write: &DecodedWrite| {
                    !write.is_provisional() && columns.iter().any(|&id| write.is_writing(id))
                };
                stamps.extend(writes.into_iter().filter(is_author).map(|write| write.stamp));
                for source in rows.get_lineage().list_sources(version, &row)? {
                    let find_source_column = |&column: &ColumnId| {
                        let copy = source.copied_columns.iter().find(|it| it.0 == column);
                        copy.map(|it| it.1).or((source.row.table == row.table).then_some(column))
                    };
                    let columns = columns.iter().filter_map(find_source_column).collect_vec();
                    pending.extend((!columns.is_empty()).then_some((source.row, columns)));
                }
            }
            version = SchemaVersion(version.0 - 1);
        }
        stamps.sort_by_key(|stamp| stamp.position);
        stamps.dedup_by_key(|stamp| stamp.position);
        Ok(find_heads(stamps.iter(), |it| it).into_iter().cloned().collect())
    }

    /// Returns whether `author` had an insert of the parent's `key` that is concurrent with `insert`, so
    /// that the two are one row.
    fn has_joined_insert(&self, key: &Key, insert: &Stamp, author: &Stamp) -> Result<bool> {
        let (rows, row) = (self.check.rows, RowId { table: self.parent.id, key: key.clone() });
        let (versions, position) = (SchemaVersion(1)..=rows.version, insert.ancestors.get_prefix());
        let writes = KeyWrites::read(rows.get_writes(), &row, versions, rows.version, position)?;
        let mut inserts = writes.list_writes().filter(|it| it.get_inserted_row().is_some());
        Ok(inserts.any(|it| author.includes(&it.stamp) && !insert.includes(&it.stamp)))
    }

    /// Returns whether the commits that `author` did not see have taken the parent from `key` and
    /// brought the same row back.
    fn has_returned(&self, key: &Key, author: &Stamp) -> Result<bool> {
        let rows = self.check.rows;
        let mut row = RowId { table: self.parent.id, key: key.clone() };
        let mut later_move: Option<Stamp> = None;
        loop {
            let (versions, position) =
                (SchemaVersion(1)..=rows.version, author.ancestors.get_prefix());
            let writes =
                KeyWrites::read(rows.get_writes(), &row, versions, rows.version, position)?;
            let heads = writes.find_heads(|write| {
                (!write.is_update() || write.is_former_key())
                    && !author.includes(&write.stamp)
                    && later_move.as_ref().is_none_or(|it| it.descends_from(&write.stamp))
            });
            match heads[..] {
                [] => return Ok(later_move.is_some() && row.key == *key),
                [(_, write)] if let Some(original_key) = &write.write.original_key => {
                    (row.key, later_move) = (original_key.clone(), Some(write.stamp.clone()));
                }
                _ => return Ok(false),
            }
        }
    }

    /// Returns whether the row that `insert` made at `version` has been moved from the parent's `key`.
    fn has_left_key(&self, version: SchemaVersion, key: &Key, insert: &Stamp) -> Result<bool> {
        let row = RowId { table: self.parent.id, key: key.clone() };
        let identity = compute_copy_identity(&row, insert.id);
        let copies = self.check.rows.reader.list_copies(version, &identity, insert.position)?;
        Ok(copies.last().is_some_and(|(_, copy)| *copy != row))
    }

    /// Returns whether the row that `insert` made at `version` had, for `author`, other values in the
    /// source columns of its content key than the merged parent with `key`.
    fn has_other_content(
        &self,
        version: SchemaVersion,
        key: &Key,
        insert: &Stamp,
        author: &Stamp,
    ) -> Result<bool> {
        let rows = self.check.rows;
        let schema = rows.history.get_schema(rows.branch, version)?;
        let table = get_table(&schema, self.parent.id)?;
        let has_seen = |stamp: &Stamp| author.includes(stamp);
        let (mut seen, _) =
            rows.get_writes().list_live(version, table, key, insert.position, has_seen)?;
        seen.retain(|write: &DecodedWrite| has_seen(&write.stamp));
        let merged: Option<Row> = self.check.head.get_row(rows.reader.nodes, table.id, key)?;
        let sources =
            table.content_key.iter().flat_map(|it| table.get_column_indexes(&it.source_columns));
        Ok(sources.map(|index| ColumnReference { column: &table.columns[index], index }).any(
            |at| {
                let seen_value = seen.iter().rev().find_map(|write| write.get_written_value(at));
                let merged_cell = merged.as_ref().zip(self.parent.get_column_index(at.column.id));
                seen_value
                    .zip(merged_cell)
                    .is_some_and(|(value, (row, index))| *value != row[index])
            },
        ))
    }
}
