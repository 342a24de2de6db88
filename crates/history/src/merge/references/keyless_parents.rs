//! Tells whether an insert into a table without a primary key continues the row that had its UNIQUE value.
//!
//! `REPLACE` and reloads give a row a new hidden key, so the value has to identify it. The rules are those
//! of a primary key: a delete and an insert are one row if one commit makes both, or if they are equal.
//! The timeline has no lookup by value, so this reads the writes of the unseen log entries.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use anabranch_base::{HASH_LENGTH, compute_hash, encode};
use anabranch_table::{Key, Row, RowId, SchemaVersion, TableSchema, Value};

use super::ReferenceCheck;
use super::reinserts::may_differ;
use crate::history::get_table;
use crate::merge::amended::{AmendedWrite, WriteStatus, list_amended_writes};
use crate::merge::cell::DecodedWrite;
use crate::merge::key_writes::{KeyWrites, VersionedWrite};
use crate::merge::visit_entries;
use crate::stamp::Stamp;
use crate::timeline::WriteFilter;
use crate::{AmendmentKind, Entry, Result, RowDelta, TableWrites, WriteKind};

/// The number of listed writes, and that of bulk changes, above which [`FormerHolders`] lacks the older ones.
const MAX_FORMER_HOLDER_COUNT: usize = 1 << 17;

/// The parents that have lost a referenced value by a delete or an update.
#[derive(Default)]
struct FormerHolders {
    /// The positions of those writes in ascending order, with their keys, by the digest of the value.
    by_digest: BTreeMap<[u8; HASH_LENGTH], Vec<(u64, Key)>>,
    listed_write_count: usize,
    bulk_change_count: usize,
    /// The rows whose insert or delete a commit retracts, by the digest of the value.
    retracted_rows: BTreeMap<[u8; HASH_LENGTH], BTreeSet<(SchemaVersion, Key)>>,
    retracted_write_count: usize,
}

/// A part of the history in which a row lacked the referenced value that it has now.
struct ValueGap {
    /// The commit that took the value from the row, unless the row had never had it.
    start: Option<Stamp>,
    /// The first commit that a child's author needs in order to mean this row.
    end: Stamp,
}

/// A retracted insert or delete of a row with the referenced value.
struct RetractedWrite {
    write: AmendedWrite,
    is_delete: bool,
    /// Whether the row that has the value now does not continue the written one.
    is_other_row: bool,
}

/// How a row came to have its referenced value.
#[derive(Default)]
struct ValueHistory {
    gaps: Vec<ValueGap>,
    /// The row's first insert, if that is known and continues no live delete.
    first_insert: Option<VersionedWrite>,
    /// The retracted writes to the rows that `first_insert` may have displaced, in position order.
    retracted_writes: Vec<RetractedWrite>,
}

impl ValueHistory {
    /// Returns whether another row had the value with only the commits that `has_met` accepts.
    fn has_other_holder(&self, has_met: &dyn Fn(&Stamp) -> bool) -> bool {
        let mut writes = (self.retracted_writes.iter())
            .filter(|it| !it.write.list_retractions().into_iter().any(has_met));
        let holder = (writes.clone().rfind(|it| !it.is_delete && has_met(&it.write.target)))
            .or_else(|| writes.find(|it| it.is_delete && !has_met(&it.write.target)));
        self.gaps.iter().any(|gap| gap.start.as_ref().is_none_or(has_met) && !has_met(&gap.end))
            || (self.first_insert.as_ref().is_some_and(|it| !has_met(&it.1.stamp))
                && holder.is_some_and(|it| it.is_other_row))
    }
}

/// What one check has read about the parents without a primary key. None of it depends on a child.
#[derive(Default)]
pub(super) struct KeylessParents {
    holders: Option<Rc<FormerHolders>>,
    /// By the position and the key of an insert.
    histories: BTreeMap<(u64, Key), ValueHistory>,
}

fn compute_digest(values: &[Value]) -> [u8; HASH_LENGTH] {
    compute_hash(&encode(values))
}

impl ReferenceCheck<'_> {
    /// Returns whether `insert` of `version` gives its referenced value to another row than had it with
    /// only the commits that `has_met` accepts. That is never so if the parent has a primary key.
    pub(super) fn is_other_keyless_row(
        &self,
        version: SchemaVersion,
        insert: &DecodedWrite,
        has_met: &dyn Fn(&Stamp) -> bool,
    ) -> Result<bool> {
        if self.parent.get_hidden_key_index().is_none() || insert.write.kind != WriteKind::Edit {
            return Ok(false);
        }
        let cache_key = (insert.stamp.position, insert.write.key.clone());
        if !self.keyless_parents.borrow().histories.contains_key(&cache_key) {
            let history = self.read_value_history(version, insert)?;
            self.keyless_parents.borrow_mut().histories.insert(cache_key.clone(), history);
        }
        Ok(self.keyless_parents.borrow().histories[&cache_key].has_other_holder(has_met))
    }

    /// Follows the row of `insert` back through the deletes and inserts that continue it.
    fn read_value_history(
        &self,
        version: SchemaVersion,
        insert: &DecodedWrite,
    ) -> Result<ValueHistory> {
        let (mut gaps, mut current) = (Vec::new(), (version, insert.clone()));
        let Some(values) = self.select_written_values(version, insert)? else {
            return Ok(ValueHistory::default());
        };
        while let Some(mut writes) = self.find_former_holder(version, &values, &current.1.stamp)?
            && let Some(release) = writes.pop()
        {
            if !self.is_continued_by(&release, &current)? {
                gaps.push(ValueGap { start: None, end: release.1.stamp });
                break;
            }
            // The updates of that row are undone, the newest first.
            let (mut cells, mut arrival, mut first_write) = (values.clone(), None, None);
            for (version, write) in writes.into_iter().rev() {
                if !write.is_update() {
                    first_write = Some((version, write));
                    break;
                }
                for (cell, &column) in cells.iter_mut().zip(&self.reference.parent_columns) {
                    if let Some(change) = write.find_cell_change(column) {
                        *cell = change.before.clone();
                    }
                }
                if cells != values {
                    arrival.get_or_insert(write.stamp);
                } else if let Some(end) = arrival.take() {
                    gaps.push(ValueGap { start: Some(write.stamp), end });
                }
            }
            if let Some(end) = arrival {
                gaps.push(ValueGap { start: None, end });
                return Ok(ValueHistory { gaps, ..ValueHistory::default() });
            }
            match first_write.filter(|(_, it)| !it.is_delete() && !it.write.kind.is_legacy()) {
                Some(insert) => current = insert,
                None => return Ok(ValueHistory { gaps, ..ValueHistory::default() }),
            }
        }
        let retracted_writes = match current.1.write.kind {
            WriteKind::Edit => self.list_retracted_writes(&values, &current)?,
            _ => Vec::new(),
        };
        Ok(ValueHistory { gaps, first_insert: Some(current), retracted_writes })
    }

    /// Returns the retracted inserts of `values`, and their retracted deletes that `insert` includes.
    fn list_retracted_writes(
        &self,
        values: &[Value],
        insert: &VersionedWrite,
    ) -> Result<Vec<RetractedWrite>> {
        let (rows, holders, mut found) = (self.check.rows, self.load_former_holders()?, Vec::new());
        for (version, key) in
            holders.retracted_rows.get(&compute_digest(values)).into_iter().flatten()
        {
            let schema = rows.history.get_schema(rows.branch, *version)?;
            let table = get_table(&schema, self.parent.id)?;
            for write in
                list_amended_writes(rows.reader, *version, table, key, self.first_position)?
            {
                if write.column.is_some() || write.get_status() != WriteStatus::Retracted {
                    continue;
                }
                let filter = WriteFilter {
                    includes_overwrites: false,
                    is_included: &|position, _| position == write.target.position,
                    ..WriteFilter::from_position(write.target.position)
                };
                let target = rows.get_writes().select_all(*version, table, key, filter)?.pop();
                let Some(target) = target else { continue };
                let is_delete = target.is_delete();
                if target.write.kind != WriteKind::Edit
                    || (is_delete && !insert.1.stamp.includes(&target.stamp))
                    || self.select_written_values(*version, &target)?.as_deref() != Some(values)
                {
                    continue;
                }
                let is_other_row = match is_delete {
                    true => !self.is_continued_by(&(*version, target), insert)?,
                    false => self.may_rows_differ(&(*version, target), insert)?,
                };
                found.push(RetractedWrite { write, is_delete, is_other_row });
            }
        }
        found.sort_by_key(|it| it.write.target.position);
        Ok(found)
    }

    /// Returns whether `release` deletes the row that `insert` then inserts again.
    fn is_continued_by(&self, release: &VersionedWrite, insert: &VersionedWrite) -> Result<bool> {
        if !release.1.is_delete() || release.1.stamp.id == insert.1.stamp.id {
            return Ok(release.1.is_delete());
        }
        Ok(!self.may_rows_differ(release, insert)?
            || self.are_parts_of_one_commit(&release.1.stamp, &insert.1.stamp)?)
    }

    /// Like [`may_differ`] for the rows that two writes insert or delete, without their hidden keys.
    fn may_rows_differ(&self, left: &VersionedWrite, right: &VersionedWrite) -> Result<bool> {
        let mut rows =
            [self.list_plain_cells(left.0, &left.1)?, self.list_plain_cells(right.0, &right.1)?];
        for cells in &mut rows {
            cells.retain(|(column, _)| !self.parent.primary_key.contains(column));
        }
        Ok(may_differ(&rows[0], &rows[1]))
    }

    /// Finds the last row that lost `values` in the commit `insert` of `version` or in an ancestor. Returns
    /// its writes in position order, up to the one that took the values.
    fn find_former_holder(
        &self,
        version: SchemaVersion,
        values: &[Value],
        insert: &Stamp,
    ) -> Result<Option<Vec<VersionedWrite>>> {
        let holders = self.load_former_holders()?;
        let holders = holders.by_digest.get(&compute_digest(values)).map_or(&[][..], Vec::as_slice);
        let end_index = holders.partition_point(|(position, _)| *position <= insert.position);
        for (position, key) in holders[..end_index].iter().rev() {
            let read_writes =
                |first_position| self.read_ancestor_writes(version, key, first_position, insert);
            let mut writes = read_writes(self.first_position)?;
            let Some(index) = writes.iter().rposition(|it| it.1.stamp.position == *position) else {
                continue;
            };
            let release = writes.remove(index);
            let (stamp, is_delete) = (&release.1.stamp, release.1.is_delete());
            let is_repeated = |(_, other): &VersionedWrite| {
                other.stamp.position < *position
                    && !stamp.includes(&other.stamp)
                    && (other.is_delete()
                        || (!is_delete
                            && self
                                .reference
                                .parent_columns
                                .iter()
                                .any(|&id| other.is_writing(id))))
            };
            // A concurrent commit can have taken the values first, and given them to another row.
            if release.1.write.kind.is_legacy()
                || (*position != insert.position
                    && read_writes(stamp.ancestors.get_prefix())?.iter().any(is_repeated))
            {
                continue;
            }
            writes.retain(|(_, write)| stamp.descends_from(&write.stamp));
            writes.push(release);
            return Ok(Some(writes));
        }
        Ok(None)
    }

    /// Returns the live writes to `key` from `first_position` on that `commit` of `version` includes, in
    /// position order.
    fn read_ancestor_writes(
        &self,
        version: SchemaVersion,
        key: &Key,
        first_position: u64,
        commit: &Stamp,
    ) -> Result<Vec<VersionedWrite>> {
        let (row, versions) =
            (RowId { table: self.parent.id, key: key.clone() }, SchemaVersion(1)..=version);
        let all =
            KeyWrites::read(self.check.rows.get_writes(), &row, versions, version, first_position)?;
        let mut writes = Vec::new();
        for version in (1..=version.0).map(SchemaVersion) {
            let included = all.list_writes_at(version).filter(|it| commit.includes(&it.stamp));
            writes.extend(included.map(|write| (version, write.clone())));
        }
        writes.sort_by_key(|(_, write)| write.stamp.position);
        Ok(writes)
    }

    /// Returns the referenced values of the row that `write` inserts or deletes at `version`.
    fn select_written_values(
        &self,
        version: SchemaVersion,
        write: &DecodedWrite,
    ) -> Result<Option<Vec<Value>>> {
        let schema = self.check.rows.history.get_schema(self.check.rows.branch, version)?;
        let row = write.get_inserted_row().or(write.get_deleted_row());
        Ok(schema
            .get_table(self.parent.id)
            .zip(row)
            .and_then(|(table, row)| self.select_values(table, row)))
    }

    /// Returns the referenced values of `row`, unless `table`, a version of the parent, lacks a column.
    fn select_values(&self, table: &TableSchema, row: &Row) -> Option<Vec<Value>> {
        let columns = self.reference.parent_columns.iter();
        columns.map(|&column| Some(row[table.get_column_index(column)?].clone())).collect()
    }

    fn load_former_holders(&self) -> Result<Rc<FormerHolders>> {
        if let Some(holders) = &self.keyless_parents.borrow().holders {
            return Ok(Rc::clone(holders));
        }
        let (mut holders, mut result) = (FormerHolders::default(), Ok(()));
        let mut add_entry = |entry: &Entry| {
            if result.is_ok() && holders.listed_write_count < MAX_FORMER_HOLDER_COUNT {
                result = self
                    .add_former_holders(entry, &mut holders)
                    .and_then(|()| self.add_retracted_rows(entry, &mut holders));
            }
        };
        add_entry(self.check.entry);
        let reader = self.check.rows.reader;
        visit_entries(reader.nodes, reader.branch, self.first_position, add_entry)?;
        result?;
        holders.by_digest.values_mut().for_each(|writes| writes.sort());
        Ok(Rc::clone(self.keyless_parents.borrow_mut().holders.insert(Rc::new(holders))))
    }

    /// Adds the inserts and deletes that `entry` retracts to `holders`.
    fn add_retracted_rows(&self, entry: &Entry, holders: &mut FormerHolders) -> Result<()> {
        let rows = self.check.rows;
        let amendments = entry.commits.iter().flat_map(|it| &it.commit.amendments);
        let changesets =
            amendments.filter(|it| it.kind == AmendmentKind::Retract).map(|it| &it.writes);
        for changeset in changesets.filter(|it| it.version <= rows.version) {
            let found = changeset.tables.iter().find(|(id, _)| *id == self.parent.id);
            let Some((_, writes)) = found else { continue };
            let schema = rows.history.get_schema(rows.branch, changeset.version)?;
            let Some(table) = schema.get_table(self.parent.id) else { continue };
            let remaining_count = MAX_FORMER_HOLDER_COUNT - holders.retracted_write_count;
            let mut add_row = |key: &Key, row: Option<Row>| {
                holders.retracted_write_count += 1;
                if let Some(values) = row.and_then(|row| self.select_values(table, &row)) {
                    let keys = holders.retracted_rows.entry(compute_digest(&values)).or_default();
                    keys.insert((changeset.version, key.clone()));
                }
            };
            match writes {
                TableWrites::Rows(writes) => {
                    for write in writes.iter().take(remaining_count) {
                        if let RowDelta::Insert(row) | RowDelta::Delete(row) = &write.delta {
                            add_row(&write.key, Some(table.decode_row(&write.key, row)?));
                        }
                    }
                }
                TableWrites::Bulk(write) => {
                    for change in write.diff_rows(rows.reader.nodes, table).take(remaining_count) {
                        let change = change?;
                        add_row(&change.key, change.before.xor(change.after));
                    }
                }
            }
        }
        Ok(())
    }

    /// Adds the writes of `entry` to `holders`. An update counts only if it is listed and the reference has
    /// one column.
    fn add_former_holders(&self, entry: &Entry, holders: &mut FormerHolders) -> Result<()> {
        let rows = self.check.rows;
        let mut add_holder = |values: &[Value], position, key: &Key| {
            holders
                .by_digest
                .entry(compute_digest(values))
                .or_default()
                .push((position, key.clone()));
        };
        let commits = (entry.first_position..).zip(&entry.commits);
        let changesets = commits
            .flat_map(|(position, it)| it.commit.changesets.iter().map(move |it| (position, it)));
        for (position, changeset) in changesets.filter(|it| it.1.version <= rows.version) {
            let found = changeset.tables.iter().find(|(id, _)| *id == self.parent.id);
            let Some((_, writes)) = found else { continue };
            let schema = rows.history.get_schema(rows.branch, changeset.version)?;
            let Some(table) = schema.get_table(self.parent.id) else { continue };
            let writes = match writes {
                TableWrites::Rows(writes) => writes,
                TableWrites::Bulk(write) => {
                    let remaining_count = MAX_FORMER_HOLDER_COUNT - holders.bulk_change_count;
                    for change in write.diff_rows(rows.reader.nodes, table).take(remaining_count) {
                        let change = change?;
                        holders.bulk_change_count += 1;
                        if let (Some(row), None) = (&change.before, &change.after)
                            && let Some(values) = self.select_values(table, row)
                        {
                            add_holder(&values, position, &change.key);
                        }
                    }
                    continue;
                }
            };
            for write in writes {
                let values = match &write.delta {
                    RowDelta::Insert(_) => None,
                    RowDelta::Delete(row) => {
                        self.select_values(table, &table.decode_row(&write.key, row)?)
                    }
                    RowDelta::Update(cells) => (cells.iter())
                        .find(|it| {
                            self.reference.parent_columns == [it.column] && it.before != it.after
                        })
                        .map(|cell| vec![cell.before.clone()]),
                };
                if let Some(values) = values {
                    add_holder(&values, position, &write.key);
                    holders.listed_write_count += 1;
                }
            }
        }
        Ok(())
    }
}
