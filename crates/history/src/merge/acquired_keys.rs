//! Tells whether a row has its key only because of an older-version write that an author lacked.
//!
//! That author then meant another row by the key. No entry records this as a redirect if the key was
//! free in between, or if the write preceded the upgrade.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use anabranch_table::{
    ColumnId, Key, KeyDeriver, Row, RowId, SchemaVersion, TableSchema, Value, has_ordinal_of,
};

use super::cell::{ColumnReference, DecodedWrite};
use super::window::scan_window;
use super::writes::WriteReader;
use crate::Result;
use crate::base_view::LineageView;
use crate::history::get_table;
use crate::stamp::Stamp;
use crate::timeline::TimelineReader;

/// Follows rows back through the migrations, for the author of one write.
#[derive(Clone, Copy)]
pub(super) struct KeyAcquisition<'a> {
    pub writes: WriteReader<'a>,
    pub author: &'a DecodedWrite,
    pub retired_rows: &'a RetiredRows,
}

/// The rows that the commits from one position on wrote at each retired version, read on demand.
pub(super) struct RetiredRows {
    first_position: u64,
    rows: RefCell<BTreeMap<SchemaVersion, Rc<BTreeSet<RowId>>>>,
}

impl RetiredRows {
    pub fn new(first_position: u64) -> Self {
        Self { first_position, rows: RefCell::default() }
    }

    fn list_rows(
        &self,
        reader: &TimelineReader,
        version: SchemaVersion,
    ) -> Result<Rc<BTreeSet<RowId>>> {
        if let Some(rows) = self.rows.borrow().get(&version) {
            return Ok(Rc::clone(rows));
        }
        let window = scan_window(reader, version, self.first_position)?;
        let mut rows = BTreeSet::from_iter(window.rows);
        for (table, write) in window.bulk_writes {
            for difference in write.before.diff(reader.nodes, &write.after) {
                let key = Key(difference?.key);
                reader.budget.reserve(size_of::<RowId>() + key.len())?;
                rows.insert(RowId { table, key });
            }
        }
        Ok(Rc::clone(self.rows.borrow_mut().entry(version).or_insert(Rc::new(rows))))
    }
}

impl KeyAcquisition<'_> {
    /// Returns a commit that the author lacked and that gave the base row `row` of `version` its key.
    /// `key_inputs` are the columns of `row` that a later migration derives a key from.
    pub fn find_cause(
        self,
        version: SchemaVersion,
        row: &RowId,
        key_inputs: Option<&[ColumnId]>,
    ) -> Result<Option<Stamp>> {
        let WriteReader { history, branch, .. } = self.writes;
        let record = history.get_record(branch, version)?;
        if !record.traced_tables.contains(&row.table) && key_inputs.is_none() {
            return Ok(None);
        }
        let (lineage_map, table) = (&record.lineage_map, get_table(&record.schema, row.table)?);
        let mut cause = None;
        if version <= branch.first_live_version && !lineage_map.is_identity(row.table) {
            cause = self.find_retired_cause(version, row)?;
        }
        for source in LineageView::new(history, branch).list_sources(version, row)? {
            let find_columns = |columns: &[ColumnId]| {
                lineage_map.find_source_columns(row.table, columns, source.row.table)
            };
            let mut inputs = key_inputs.map(|it| find_columns(it).unwrap_or_default());
            if !lineage_map.is_identity(row.table) {
                let own = find_columns(&table.primary_key)
                    .or_else(|| find_columns(&table.content_key.as_ref()?.source_columns));
                inputs.get_or_insert_default().extend(own.into_iter().flatten());
            }
            let (previous, inputs) = (SchemaVersion(version.0 - 1), inputs.as_deref());
            cause = match inputs {
                Some(inputs) => self.find_unseen_change(previous, &source.row, inputs)?,
                None => None,
            };
            if cause.is_none() {
                cause = self.find_cause(previous, &source.row, inputs)?;
            }
            // The author had another of the rows that were collapsed into this one.
            if cause.is_none() {
                return Ok(None);
            }
        }
        if cause.is_some() {
            let position = branch.get_first_position(version);
            let (writes, _) =
                self.writes.list_live(version, table, &row.key, position, |_| true)?;
            // The author may have had the same content from an insert at this version.
            if writes.iter().any(|it| self.has_seen(it) && it.get_inserted_row().is_some()) {
                return Ok(None);
            }
        }
        Ok(cause)
    }

    /// Like [`Self::find_cause`], without the lineage of `version`: any row may be the source whose
    /// written cells equal those that the key of `row` is derived from.
    fn find_retired_cause(self, version: SchemaVersion, row: &RowId) -> Result<Option<Stamp>> {
        let WriteReader { history, branch, reader } = self.writes;
        let (record, previous) =
            (history.get_record(branch, version)?, SchemaVersion(version.0 - 1));
        let table = get_table(&record.schema, row.table)?;
        let rows = self.retired_rows.list_rows(reader, previous)?;
        if rows.is_empty() {
            return Ok(None);
        }
        branch.require_held_unless_retired(version)?;
        let is_held = branch.versions.contains_key(&version);
        let cells = match is_held {
            true => history.get_base_row(branch, version, row)?,
            false => self.find_retired_content(table, row)?,
        };
        if cells.is_none() && is_held {
            return Ok(None);
        }
        let (schema, own_key) =
            (history.get_schema(branch, previous)?, table.decode_key(&row.key)?);
        for source in rows.iter() {
            let find_inputs = |columns: &[ColumnId]| {
                record.lineage_map.find_source_columns(row.table, columns, source.table)
            };
            let is_key_copied = find_inputs(&table.primary_key).is_some_and(|it| !it.is_empty());
            let content_key = table.content_key.as_ref().filter(|_| !is_key_copied);
            let columns = content_key.map_or(&table.primary_key, |it| &it.source_columns);
            let Some(inputs) = find_inputs(columns).filter(|it| !it.is_empty()) else { continue };
            let source_table = get_table(&schema, source.table)?;
            let prefix = self.author.stamp.ancestors.get_prefix();
            let (writes, _) =
                self.writes.list_live(previous, source_table, &source.key, prefix, |_| true)?;
            let key = source_table.decode_key(&source.key)?;
            let find_written_value = |column: ColumnId| {
                let column = *find_inputs(&[column])?.first()?;
                let index = source_table.get_column_index(column)?;
                let at = ColumnReference { column: &source_table.columns[index], index };
                match source_table.primary_key.iter().position(|&it| it == column) {
                    Some(position) => Some(&key[position]),
                    None => writes.iter().rev().find_map(|write| write.get_written_value(at)),
                }
            };
            let has_value = |(&column, expected): (&ColumnId, &Value)| {
                find_written_value(column).is_none_or(|value| value == expected)
            };
            let may_be_source = match (content_key, &cells) {
                (None, _) => columns.iter().zip(&own_key).all(has_value),
                (Some(_), Some(cells)) => {
                    let values = table.get_column_indexes(columns).map(|index| &cells[index]);
                    columns.iter().zip(values).all(has_value)
                }
                (Some(content_key), None) => {
                    let written = table.columns.iter().map(|it| find_written_value(it.id).cloned());
                    let written = Vec::from_iter(written.map(Option::unwrap_or_default));
                    let uuid = KeyDeriver::new(table, content_key).derive_uuid(&written, 0);
                    columns.iter().any(|&it| find_written_value(it).is_none())
                        || has_ordinal_of(&row.key, uuid)
                }
            };
            if writes.last().is_some_and(|last| !last.is_delete())
                && may_be_source
                && let Some(cause) = self.find_unseen_change(previous, source, &inputs)?
            {
                return Ok(Some(cause));
            }
        }
        Ok(None)
    }

    /// Returns the cells that the content key of `row` of the retired `table` was derived from, if the
    /// oldest held base still has them.
    fn find_retired_content(self, table: &TableSchema, row: &RowId) -> Result<Option<Row>> {
        let WriteReader { history, branch, .. } = self.writes;
        let version = branch.get_oldest_held_version();
        let schema = history.get_schema(branch, version)?;
        let Some((key, held)) = table.content_key.as_ref().zip(schema.get_table(row.table)) else {
            return Ok(None);
        };
        let Some(cells) = history.get_base_row(branch, version, row)? else { return Ok(None) };
        let indexes = table.columns.iter().map(|column| held.get_column_index(column.id));
        let cells: Row =
            indexes.map(|index| index.map_or(Value::Null, |it| cells[it].clone())).collect();
        let uuid = KeyDeriver::new(table, key).derive_uuid(&cells, 0);
        Ok(has_ordinal_of(&row.key, uuid).then_some(cells))
    }

    fn has_seen(self, write: &DecodedWrite) -> bool {
        self.author.stamp.includes(&write.stamp)
    }

    /// Returns a commit because of which the author lacked `row`, or had other values in `columns`.
    fn find_unseen_change(
        self,
        version: SchemaVersion,
        row: &RowId,
        columns: &[ColumnId],
    ) -> Result<Option<Stamp>> {
        let schema = self.writes.history.get_schema(self.writes.branch, version)?;
        let (table, prefix) =
            (get_table(&schema, row.table)?, self.author.stamp.ancestors.get_prefix());
        let (writes, amended) =
            self.writes.list_live(version, table, &row.key, prefix, |_| true)?;
        let mut stale = amended.iter().filter(|it| it.is_stale_for(self.author));
        if let Some(write) =
            stale.find(|it| it.column.is_none_or(|column| columns.contains(&column)))
        {
            return Ok(write.get_newest_amendment().cloned());
        }
        if let Some(first) = writes.first().filter(|it| it.get_inserted_row().is_some())
            && !writes.iter().any(|it| self.has_seen(it))
        {
            return Ok(Some(first.stamp.clone()));
        }
        for &column in columns {
            // The migration may have added the column.
            let Some(index) = table.get_column_index(column) else { continue };
            let at = ColumnReference { column: &table.columns[index], index };
            let mut cell_writes = writes.iter().filter(|it| it.is_writing(column));
            let Some((first, last)) =
                cell_writes.clone().next().zip(cell_writes.clone().next_back())
            else {
                continue;
            };
            let seen_value = match cell_writes.rfind(|it| self.has_seen(it)) {
                Some(seen) => seen.get_written_value(at),
                None => (first.find_cell_change(column).map(|cell| &cell.before))
                    .or(first.get_deleted_row().map(|cells| &cells[index])),
            };
            if !self.has_seen(last) && seen_value != last.get_written_value(at) {
                return Ok(Some(last.stamp.clone()));
            }
        }
        Ok(None)
    }
}
