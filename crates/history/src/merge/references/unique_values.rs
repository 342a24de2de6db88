//! Finds references to a UNIQUE value that belonged to another row for their authors.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use anabranch_table::{ColumnId, Key, Row, RowId, SchemaVersion, TableSchema, Value};
use itertools::Itertools;

use super::ReferenceCheck;
use crate::history::get_table;
use crate::merge::amended::{AmendedWrite, list_amended_writes, remove_retracted};
use crate::merge::cell::{ColumnReference, DecodedWrite};
use crate::stamp::Stamp;
use crate::timeline::WriteFilter;
use crate::{Result, TableWrites, WriteKind};

/// The number of writes above which [`FormerWrites`] is cleared.
const MAX_CACHED_WRITE_COUNT: usize = 1 << 17;

/// The writes to the keys that parents have left. A row can return to one key many times.
#[derive(Default)]
pub(super) struct FormerWrites {
    by_key: BTreeMap<Key, Rc<[ValueWrites]>>,
    write_count: usize,
}

/// How a row got a referenced value, as far as the writes to one key tell.
#[derive(PartialEq)]
enum ValueOrigin {
    Retained,
    Acquired,
    /// The commit at that position moved the row, with the value, from that key.
    FormerKey(Key, u64),
}

/// The writes of one version to the referenced columns of one row, retracted or not.
pub(super) struct ValueWrites {
    version: SchemaVersion,
    writes: Vec<DecodedWrite>,
    amended: Vec<AmendedWrite>,
}

impl ValueWrites {
    /// Returns the commits of the writes, and of their newest amendments.
    fn list_stamps(&self) -> impl Iterator<Item = &Stamp> {
        let amendments = self.amended.iter().filter_map(AmendedWrite::get_newest_amendment);
        self.writes.iter().map(|write| &write.stamp).chain(amendments)
    }
}

impl ReferenceCheck<'_> {
    /// Reads the writes to the referenced columns of the parent with `key`, back to the last migration
    /// that did not copy them. Newer versions are first, and those without writes are left out.
    pub(super) fn read_value_writes(&self, key: &Key) -> Result<Vec<ValueWrites>> {
        self.read_value_writes_from(key, self.first_position)
    }

    fn read_value_writes_from(&self, key: &Key, first_position: u64) -> Result<Vec<ValueWrites>> {
        let (rows, columns) = (self.check.rows, &self.reference.parent_columns);
        let (row, mut found) = (RowId { table: self.parent.id, key: key.clone() }, Vec::new());
        for version in (1..=rows.version.0).rev().map(SchemaVersion) {
            let record = rows.history.get_record(rows.branch, version)?;
            let Some(table) = record.schema.get_table(row.table) else { break };
            let mut amended =
                list_amended_writes(rows.reader, version, table, key, first_position)?;
            amended.retain(|write| columns.iter().any(|&id| write.is_writing(id)));
            let positions = amended.iter().map(|write| write.target.position);
            let filter = WriteFilter::from_position(positions.fold(first_position, u64::min));
            let mut writes = rows.get_writes().select_all(version, table, key, filter)?;
            writes.retain(|it| !it.is_provisional() && columns.iter().any(|&id| it.is_writing(id)));
            if !writes.is_empty() {
                found.push(ValueWrites { version, writes, amended });
            }
            let sources = rows.get_lineage().list_sources(version, &row)?;
            let is_copied = sources
                .iter()
                .all(|it| columns.iter().all(|&id| it.copied_columns.contains(&(id, id))));
            if !record.lineage_map.is_identity(row.table) || !is_copied {
                // An author can have had the value through an older write, which cannot be followed.
                let end_position =
                    rows.branch.get_first_position(version).max(rows.older_write_end_position);
                if first_position < end_position
                    && !found.is_empty()
                    && self.has_source_writes(version, &row, first_position)?
                    && !self.has_other_base_value(version, table, &row)?
                {
                    found.clear();
                }
                break;
            }
        }
        Ok(found)
    }

    /// Returns whether the migration to `version` gives the parent `row` of `table` another referenced
    /// value than the merged row has, which no older write can then have given to it.
    fn has_other_base_value(
        &self,
        version: SchemaVersion,
        table: &TableSchema,
        row: &RowId,
    ) -> Result<bool> {
        let (rows, columns) = (self.check.rows, &self.reference.parent_columns);
        if version < rows.branch.first_live_version {
            return Ok(false);
        }
        let merged = self.check.head.get_row(rows.reader.nodes, row.table, &row.key)?;
        let Some(merged) = merged else { return Ok(false) };
        let Some(base) = rows.history.get_base_row(rows.branch, version, row)? else {
            return Ok(false);
        };
        let mut indexes =
            table.get_column_indexes(columns).zip(self.parent.get_column_indexes(columns));
        Ok(indexes.any(|(base_index, index)| base[base_index] != merged[index]))
    }

    /// Returns whether a row that became `row` of `version` may have a write or an amendment at
    /// `first_position` or later.
    fn has_source_writes(
        &self,
        version: SchemaVersion,
        row: &RowId,
        first_position: u64,
    ) -> Result<bool> {
        let rows = self.check.rows;
        let sources = rows.get_lineage().list_sources(version, row)?;
        let [source] = &sources[..] else { return Ok(!sources.is_empty()) };
        let (previous, key) = (SchemaVersion(version.0 - 1), &source.row.key);
        let schema = rows.history.get_schema(rows.branch, previous)?;
        let Some(table) = schema.get_table(source.row.table) else { return Ok(false) };
        let (writes, amended) =
            rows.get_writes().list_live_with_newest_values(previous, table, key, first_position)?;
        Ok(!writes.is_empty()
            || !amended.is_empty()
            || self.has_source_writes(previous, &source.row, first_position)?)
    }

    /// Returns whether the merged parent with `key` lacked its referenced value for `author`.
    /// `amended` are the amended writes to the reference, and `is_restored` tells whether an incoming
    /// commit amends one.
    pub(super) fn has_acquired_value(
        &self,
        key: &Key,
        versions: &[ValueWrites],
        author: &Stamp,
        amended: &[&AmendedWrite],
        is_restored: bool,
    ) -> Result<bool> {
        let Self { check, parent, .. } = *self;
        // A commit that had the reference has decided on it, unless that decision was undone.
        let has_reference = |stamp: &Stamp| {
            stamp.includes(author)
                && !amended.iter().any(|write| write.is_stale_in_view(|it| stamp.includes(it)))
        };
        let choices = self.list_choices(versions, author)?;
        let has_met = |stamp: &Stamp| {
            author.includes(stamp) || (has_reference(stamp) && !choices.contains(&stamp.position))
        };
        let is_unchecked = |stamp: &Stamp| {
            !has_met(stamp)
                && (is_restored
                    || stamp.position.max(author.position) >= check.entry.first_position)
                && !check.are_acknowledged(stamp, author)
        };
        if !versions.iter().flat_map(ValueWrites::list_stamps).any(is_unchecked) {
            return Ok(false);
        }
        let Some(merged) = check.head.get_row(check.rows.reader.nodes, parent.id, key)? else {
            return Ok(false);
        };
        if self.has_value_in_view(&merged, versions, &has_met)? {
            return Ok(false);
        }
        // The author can have had an earlier write of the value, which those of `versions` did not have.
        let writes = versions.iter().flat_map(|it| &it.writes);
        let prefix = writes.map(|write| write.stamp.ancestors.get_prefix()).min();
        if let Some(prefix) = prefix.filter(|&prefix| prefix < self.first_position)
            && self.has_value_in_view(
                &merged,
                &self.read_value_writes_from(key, prefix)?,
                &has_met,
            )?
        {
            return Ok(false);
        }
        Ok(!self.is_released_by_resolution(&merged, author)?)
    }

    /// Returns the positions of the resolutions in `versions` that only repeat a referenced value which
    /// was written concurrently with `author`. They choose a side of a cell, and decide on no child.
    fn list_choices(&self, versions: &[ValueWrites], author: &Stamp) -> Result<BTreeSet<u64>> {
        let (rows, mut concurrent, mut positions) =
            (self.check.rows, BTreeSet::new(), BTreeSet::new());
        if !versions
            .iter()
            .flat_map(|it| &it.writes)
            .any(|it| it.write.kind == WriteKind::Resolution)
        {
            return Ok(positions);
        }
        for ValueWrites { version, writes, .. } in versions.iter().rev() {
            let schema = rows.history.get_schema(rows.branch, *version)?;
            let table = get_table(&schema, self.parent.id)?;
            let columns =
                self.reference.parent_columns.iter().filter_map(|&id| find_column(table, id));
            for (write, at) in
                writes.iter().filter(|it| !author.includes(&it.stamp)).cartesian_product(columns)
            {
                let Some(value) = write.get_written_value(at) else { continue };
                if !write.stamp.includes(author) {
                    concurrent.insert((at.column.id, value));
                } else if write.write.kind == WriteKind::Resolution
                    && concurrent.contains(&(at.column.id, value))
                {
                    positions.insert(write.stamp.position);
                }
            }
        }
        Ok(positions)
    }

    /// Returns whether the `merged` parent, whose writes are `versions`, has its referenced value with
    /// only the commits that `has_met` accepts.
    fn has_value_in_view(
        &self,
        merged: &Row,
        versions: &[ValueWrites],
        has_met: &dyn Fn(&Stamp) -> bool,
    ) -> Result<bool> {
        for index in self.parent.get_column_indexes(&self.reference.parent_columns) {
            let cell = (self.parent.columns[index].id, &merged[index]);
            let mut origin = self.find_value_origin(cell, versions, has_met, u64::MAX)?;
            while let ValueOrigin::FormerKey(key, position) = origin {
                origin = self.find_value_origin(
                    cell,
                    &self.read_former_writes(key)?,
                    has_met,
                    position,
                )?;
            }
            if origin == ValueOrigin::Acquired {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Like [`Self::read_value_writes`], through the cache of former keys.
    fn read_former_writes(&self, key: Key) -> Result<Rc<[ValueWrites]>> {
        let mut cache = self.former_writes.borrow_mut();
        if let Some(versions) = cache.by_key.get(&key) {
            return Ok(Rc::clone(versions));
        }
        if cache.write_count > MAX_CACHED_WRITE_COUNT {
            *cache = FormerWrites::default();
        }
        let versions: Rc<[_]> = self.read_value_writes(&key)?.into();
        cache.write_count += 1 + versions.iter().map(|it| it.writes.len()).sum::<usize>();
        cache.by_key.insert(key, Rc::clone(&versions));
        Ok(versions)
    }

    /// Returns how the row with the writes `versions` got `value` in the column `id`, given only the
    /// commits that `has_met` accepts. Key updates from `end_position` on are not followed.
    fn find_value_origin(
        &self,
        (id, value): (ColumnId, &Value),
        versions: &[ValueWrites],
        has_met: &dyn Fn(&Stamp) -> bool,
        end_position: u64,
    ) -> Result<ValueOrigin> {
        let Self { check, parent, .. } = *self;
        let (value, mut had_value) = (Some(value), true);
        for ValueWrites { version, writes, amended } in versions {
            let schema = check.rows.history.get_schema(check.rows.branch, *version)?;
            let Some(at) = find_column(get_table(&schema, parent.id)?, id) else { break };
            let earlier = &writes[..writes.partition_point(|it| it.stamp.position < end_position)];
            // The author's parent can have come from another key. A hidden key identifies no row.
            if let Some(arrival) = earlier.iter().rfind(|write| {
                let is_reinserted = parent.get_hidden_key_index().is_some() && !write.is_update();
                !has_met(&write.stamp)
                    && (write.write.kind.is_key_update() || is_reinserted)
                    && write.get_written_value(at) == value
            }) {
                return Ok(match &arrival.write.original_key {
                    Some(key) => ValueOrigin::FormerKey(key.clone(), arrival.stamp.position),
                    None if self.is_other_keyless_row(*version, arrival, has_met)? => {
                        ValueOrigin::Acquired
                    }
                    None => ValueOrigin::Retained,
                });
            }
            let mut seen = writes.iter().filter(|it| has_met(&it.stamp)).cloned().collect_vec();
            remove_retracted(&mut seen, amended, has_met);
            if let Some(last) = seen.iter().rfind(|write| write.is_writing(id)) {
                had_value = last.get_written_value(at) == value;
                break;
            }
            if let Some(first) = writes.iter().find(|write| write.is_writing(id)) {
                had_value = match first.get_inserted_row() {
                    // Any other insert can repeat an existing row, or be its move by release 0.1.0.
                    Some(row) => {
                        first.write.kind != WriteKind::Edit && Some(&row[at.index]) == value
                    }
                    None => get_previous_value(first, at) == value,
                };
            }
        }
        Ok(if had_value { ValueOrigin::Retained } else { ValueOrigin::Acquired })
    }

    /// Returns whether an incoming resolution that had `author` took the referenced value of `holder`
    /// from a row. Its user has left that row's children to `holder`.
    fn is_released_by_resolution(&self, holder: &Row, author: &Stamp) -> Result<bool> {
        let Self { check, parent, reference, .. } = *self;
        let commits = check.entry.list_stamped_commits().filter(|it| it.0.includes(author));
        let changesets = commits
            .flat_map(|(stamp, it)| it.changesets.iter().map(move |it| (stamp.position, it)));
        for (position, changeset) in changesets {
            let Some((_, TableWrites::Rows(writes))) =
                changeset.tables.iter().find(|(id, _)| *id == parent.id)
            else {
                continue;
            };
            let schema = check.rows.history.get_schema(check.rows.branch, changeset.version)?;
            let table = get_table(&schema, parent.id)?;
            for write in writes.iter().filter(|write| write.kind == WriteKind::Resolution) {
                let write = DecodedWrite::new(table, author.clone(), write.clone(), false)?;
                let indexes = parent.get_column_indexes(&reference.parent_columns);
                let mut matches = indexes.filter_map(|index| {
                    let at = find_column(table, parent.columns[index].id)?;
                    Some(*get_previous_value(&write, at)? == holder[index])
                });
                if matches.all_equal_value() == Ok(true)
                    && !self
                        .list_choices(&self.read_value_writes(&write.write.key)?, author)?
                        .contains(&position)
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

fn find_column(table: &TableSchema, id: ColumnId) -> Option<ColumnReference<'_>> {
    table.get_column_index(id).map(|index| ColumnReference { column: &table.columns[index], index })
}

/// Returns the cell that `write` has updated or deleted.
fn get_previous_value<'a>(write: &'a DecodedWrite, at: ColumnReference) -> Option<&'a Value> {
    let updated = write.find_cell_change(at.column.id).map(|cell| &cell.before);
    updated.or_else(|| write.get_deleted_row().map(|row| &row[at.index]))
}
