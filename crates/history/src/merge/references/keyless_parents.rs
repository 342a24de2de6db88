//! Tells whether an insert into a table without a primary key continues the row that had its UNIQUE value.
//!
//! `REPLACE` and reloads give a row a new hidden key, so the value has to identify it. The rules are those
//! of a primary key: a delete and an insert are one row if one commit makes both, or if they are equal.
//! The timeline has no lookup by value, so this reads the writes of the unseen log entries.

use std::collections::BTreeMap;
use std::rc::Rc;

use anabranch_base::{HASH_LENGTH, compute_hash, encode};
use anabranch_table::{Key, Row, RowId, SchemaVersion, TableSchema, Value};

use super::ReferenceCheck;
use super::reinserts::may_differ;
use crate::merge::cell::DecodedWrite;
use crate::merge::key_writes::{KeyWrites, VersionedWrite};
use crate::merge::visit_entries;
use crate::stamp::Stamp;
use crate::{Entry, Result, RowDelta, TableWrites, WriteKind};

/// The number of listed writes, and that of bulk changes, above which [`FormerHolders`] lacks the older ones.
const MAX_FORMER_HOLDER_COUNT: usize = 1 << 17;

/// The parents that have lost a referenced value by a delete or an update.
#[derive(Default)]
struct FormerHolders {
    /// The positions of those writes in ascending order, with their keys, by the digest of the value.
    by_digest: BTreeMap<[u8; HASH_LENGTH], Vec<(u64, Key)>>,
    listed_write_count: usize,
    bulk_change_count: usize,
}

/// A part of the history in which a row lacked the referenced value that it has now.
struct ValueGap {
    /// The commit that took the value from the row, unless the row had never had it.
    start: Option<Stamp>,
    /// The first commit that a child's author needs in order to mean this row.
    end: Stamp,
}

/// What one check has read about the parents without a primary key. None of it depends on a child.
#[derive(Default)]
pub(super) struct KeylessParents {
    holders: Option<Rc<FormerHolders>>,
    /// By the position and the key of an insert.
    gaps: BTreeMap<(u64, Key), Vec<ValueGap>>,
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
        if !self.keyless_parents.borrow().gaps.contains_key(&cache_key) {
            let gaps = self.list_value_gaps(version, insert)?;
            self.keyless_parents.borrow_mut().gaps.insert(cache_key.clone(), gaps);
        }
        let gaps = &self.keyless_parents.borrow().gaps[&cache_key];
        Ok(gaps.iter().any(|gap| gap.start.as_ref().is_none_or(has_met) && !has_met(&gap.end)))
    }

    /// Follows the row of `insert` back through the deletes and inserts that continue it.
    fn list_value_gaps(
        &self,
        version: SchemaVersion,
        insert: &DecodedWrite,
    ) -> Result<Vec<ValueGap>> {
        let (mut gaps, mut current) = (Vec::new(), (version, insert.clone()));
        let Some(values) = self.select_written_values(version, insert)? else { return Ok(gaps) };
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
                break;
            }
            match first_write.filter(|(_, it)| !it.is_delete() && !it.write.kind.is_legacy()) {
                Some(insert) => current = insert,
                None => break,
            }
        }
        Ok(gaps)
    }

    /// Returns whether `release` deletes the row that `insert` then inserts again.
    fn is_continued_by(&self, release: &VersionedWrite, insert: &VersionedWrite) -> Result<bool> {
        if !release.1.is_delete() || release.1.stamp.id == insert.1.stamp.id {
            return Ok(release.1.is_delete());
        }
        let mut rows = [
            self.list_plain_cells(release.0, &release.1)?,
            self.list_plain_cells(insert.0, &insert.1)?,
        ];
        for cells in &mut rows {
            cells.retain(|(column, _)| !self.parent.primary_key.contains(column));
        }
        Ok(!may_differ(&rows[0], &rows[1])
            || self.are_parts_of_one_commit(&release.1.stamp, &insert.1.stamp)?)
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
                result = self.add_former_holders(entry, &mut holders);
            }
        };
        add_entry(self.check.entry);
        let reader = self.check.rows.reader;
        visit_entries(reader.nodes, reader.branch, self.first_position, add_entry)?;
        result?;
        holders.by_digest.values_mut().for_each(|writes| writes.sort());
        Ok(Rc::clone(self.keyless_parents.borrow_mut().holders.insert(Rc::new(holders))))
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
