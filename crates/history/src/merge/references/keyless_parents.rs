//! Tells whether an insert into a table without a primary key continues the row that had its UNIQUE value.
//!
//! `REPLACE` and reloads give a row a new hidden key, so the value has to identify it. The rules are those
//! of a primary key: a delete and an insert are one row if one commit makes both, or if they are equal.
//! The timeline has no lookup by value, so this reads the listed writes of the unseen log entries.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_base::{HASH_LENGTH, compute_hash, encode};
use anabranch_table::{Key, Row, RowId, SchemaVersion, TableSchema, Value};

use super::ReferenceCheck;
use super::reinserts::may_differ;
use crate::merge::cell::DecodedWrite;
use crate::merge::key_writes::KeyWrites;
use crate::merge::visit_entries;
use crate::stamp::Stamp;
use crate::{Entry, Result, RowDelta, TableWrites, WriteKind};

/// The number of writes above which [`FormerHolders`] lacks the older ones.
const MAX_FORMER_HOLDER_COUNT: usize = 1 << 17;

/// The keys of the parents that have lost a referenced value by a delete or an update, by its digest.
pub(super) type FormerHolders = BTreeMap<[u8; HASH_LENGTH], Vec<Key>>;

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
        let Some(values) = self.select_written_values(version, insert)? else { return Ok(false) };
        let is_unseen = |write: &&DecodedWrite| {
            !has_met(&write.stamp)
                && insert.stamp.includes(&write.stamp)
                && !write.write.kind.is_legacy()
        };
        let (mut inserts, mut deletes) = (vec![(version, insert.clone())], Vec::new());
        for key in self.list_former_holders(&values)? {
            let (rows, row) = (self.check.rows, RowId { table: self.parent.id, key });
            let versions = SchemaVersion(1)..=version;
            let writes =
                KeyWrites::read(rows.get_writes(), &row, versions, version, self.first_position)?;
            let mut has_other_value = false;
            for version in (1..=version.0).map(SchemaVersion) {
                for write in writes.list_writes_at(version).filter(is_unseen) {
                    if let ([column], [value]) = (&self.reference.parent_columns[..], &values[..])
                        && let Some(change) = write.find_cell_change(*column)
                    {
                        has_other_value = change.after != *value;
                    } else if self.select_written_values(version, write)?.as_ref() == Some(&values)
                    {
                        let list = if write.is_delete() { &mut deletes } else { &mut inserts };
                        list.push((version, write.clone()));
                    }
                }
            }
            if has_other_value {
                return Ok(true);
            }
        }
        inserts.sort_by_key(|(_, write)| write.stamp.position);
        for (delete_version, delete) in &deletes {
            let index = inserts.partition_point(|it| it.1.stamp.position < delete.stamp.position);
            let next = inserts[index..].iter().find(|it| it.1.stamp.includes(&delete.stamp));
            let Some((version, next)) = next.filter(|it| it.1.stamp.id != delete.stamp.id) else {
                continue;
            };
            let mut rows = [
                self.list_plain_cells(*delete_version, delete)?,
                self.list_plain_cells(*version, next)?,
            ];
            for cells in &mut rows {
                cells.retain(|(column, _)| !self.parent.primary_key.contains(column));
            }
            if may_differ(&rows[0], &rows[1])
                && !self.are_parts_of_one_commit(&delete.stamp, &next.stamp)?
            {
                return Ok(true);
            }
        }
        Ok(false)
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

    fn list_former_holders(&self, values: &[Value]) -> Result<BTreeSet<Key>> {
        let mut cache = self.former_holders.borrow_mut();
        if cache.is_none() {
            *cache = Some(self.index_former_holders()?);
        }
        let keys = cache.as_ref().and_then(|holders| holders.get(&compute_digest(values)));
        Ok(keys.into_iter().flatten().cloned().collect())
    }

    fn index_former_holders(&self) -> Result<FormerHolders> {
        let (mut holders, mut holder_count, mut result) = (FormerHolders::new(), 0, Ok(()));
        let mut add_entry = |entry: &Entry| {
            if result.is_ok() && holder_count < MAX_FORMER_HOLDER_COUNT {
                result =
                    self.add_former_holders(entry, &mut holders).map(|count| holder_count += count);
            }
        };
        add_entry(self.check.entry);
        let reader = self.check.rows.reader;
        visit_entries(reader.nodes, reader.branch, self.first_position, add_entry)?;
        result.map(|()| holders)
    }

    /// Adds the writes of `entry` to `holders`, and returns their number. An update counts only if the
    /// reference has one column.
    fn add_former_holders(&self, entry: &Entry, holders: &mut FormerHolders) -> Result<usize> {
        let (rows, mut holder_count) = (self.check.rows, 0);
        let changesets = entry.commits.iter().flat_map(|accepted| &accepted.commit.changesets);
        for changeset in changesets.filter(|it| it.version <= rows.version) {
            let found = changeset.tables.iter().find(|(id, _)| *id == self.parent.id);
            let Some((_, TableWrites::Rows(writes))) = found else { continue };
            let schema = rows.history.get_schema(rows.branch, changeset.version)?;
            let Some(table) = schema.get_table(self.parent.id) else { continue };
            for write in writes {
                let values = match &write.delta {
                    RowDelta::Insert(_) => None,
                    RowDelta::Delete(row) => {
                        self.select_values(table, &table.decode_row(&write.key, row)?)
                    }
                    RowDelta::Update(cells) => (cells.iter())
                        .find(|cell| self.reference.parent_columns == [cell.column])
                        .map(|cell| vec![cell.before.clone()]),
                };
                if let Some(values) = values {
                    holders.entry(compute_digest(&values)).or_default().push(write.key.clone());
                    holder_count += 1;
                }
            }
        }
        Ok(holder_count)
    }
}
