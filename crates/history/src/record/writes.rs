//! Turns the net changes of each table into writes with their metadata.

use std::collections::BTreeMap;

use anabranch_sql::{OperationRecorder, ReadColumns, ReadLog, RowSource};
use anabranch_table::{
    ColumnId, ForeignKey, Key, Row, RowChange, RowId, SchemaVersion, Snapshot, TableId, TableSchema,
};
use anabranch_tree::{LayeredTree, persist_trees};
use itertools::{EitherOrBoth, Itertools};

use super::operations::compute_metadata;
use super::{ListBudget, list_row_changes, record_bulk_write};
use crate::base_view::BaseView;
use crate::history::get_table;
use crate::operation::link_possible_actions;
use crate::{
    Branch, BulkRowMetadata, BulkWrite, Changeset, History, ObservedParent, Result, RowDelta,
    RowWrite, TableWrites, WriteKind,
};

/// Implements [`History::record_changeset`].
pub(super) fn record_changeset(
    history: &History,
    branch: &Branch,
    edited: &Snapshot,
    reads: &ReadLog,
) -> Result<Option<Changeset>> {
    if !reads.operations.is_inexact {
        return record_writes(history, branch, edited, reads);
    }
    let mut reads = reads.clone();
    mark_new_keys(history, &history.get_head_at(branch, edited.schema.version)?, &mut reads)?;
    let Some(changeset) = record_writes(history, branch, edited, &reads)? else { return Ok(None) };
    link_possible_actions(history, &edited.schema, &changeset, &mut reads.operations)?;
    record_writes(history, branch, edited, &reads)
}

/// Makes the new keys of rows parts of their key changes. The log of working set version 1 marks only the
/// former key, and has the changed key columns as read under the new one. `reads` starts at `head`.
fn mark_new_keys(history: &History, head: &Snapshot, reads: &mut ReadLog) -> Result<()> {
    let (nodes, log) = (history.get_nodes(), &reads.operations);
    let mut marked_tables = log.unknown_tables.clone();
    for entry in log.list_sources(nodes) {
        let (row, source) = entry?;
        marked_tables.extend((source == RowSource::Unknown).then_some(row.table));
    }
    let mut recorder = OperationRecorder::new(nodes, log);
    for row in reads.list_rows().filter(|row| marked_tables.contains(&row.table)) {
        let Some(table) = head.schema.get_table(row.table) else { continue };
        let (read, rows) = (reads.get_read_columns(&row), head.get_rows_tree(row.table));
        if table.primary_key.iter().any(|column| read.assignment.contains(column))
            && let RowSource::Key(source) = log.find_source(nodes, &row)?
            && !rows.contains_key(nodes, &source)?
        {
            recorder.record_source(&row, &RowSource::Unknown)?;
        }
    }
    reads.operations = recorder.finish()?;
    Ok(())
}

fn record_writes(
    history: &History,
    branch: &Branch,
    edited: &Snapshot,
    reads: &ReadLog,
) -> Result<Option<Changeset>> {
    let version = edited.schema.version;
    let head = history.get_head_at(branch, version)?;
    let metadata = compute_metadata(history, [&head, edited], &reads.operations)?;
    let recorder = WriteRecorder { history, branch, version, head, edited, reads, metadata };
    let (mut tables, mut budget) = (Vec::new(), ListBudget::new(edited.schema.tables.len()));
    for table in edited.schema.tables.values().filter(|table| !table.is_local) {
        if !recorder.metadata.contains_key(&table.id)
            && recorder.head.has_equal_rows(history.get_nodes(), table.id, edited)?
        {
            continue;
        }
        let base = BaseView::new(history, branch, version, table)?;
        let writes = match recorder.list_writes(&base)?.filter(|writes| budget.try_add(writes)) {
            Some(writes) => TableWrites::Rows(writes),
            None => TableWrites::Bulk(recorder.record_bulk_write(&base)?),
        };
        tables.push((table.id, writes));
    }
    tables.sort_by_key(|(table, _)| *table);
    Ok((!tables.is_empty()).then_some(Changeset { version, tables }))
}

struct WriteRecorder<'a> {
    history: &'a History,
    branch: &'a Branch,
    version: SchemaVersion,
    head: Snapshot,
    edited: &'a Snapshot,
    reads: &'a ReadLog,
    /// The result of [`compute_metadata`].
    metadata: BTreeMap<TableId, LayeredTree>,
}

impl WriteRecorder<'_> {
    fn get_rows_trees(&self, table: TableId) -> [LayeredTree; 2] {
        [&self.head, self.edited].map(|rows| rows.get_rows_tree(table))
    }

    /// Returns the writes to the table of `base`, or `None` if they are too many to list.
    fn list_writes(&self, base: &BaseView) -> Result<Option<Vec<RowWrite>>> {
        let (nodes, table) = (self.history.get_nodes(), base.table);
        let [before, after] = self.get_rows_trees(table.id);
        let entries = self.metadata.get(&table.id).cloned().unwrap_or_default();
        if entries.len() > self.history.bulk_row_count as u64 {
            return Ok(None);
        }
        let Some(changes) = list_row_changes(self.history, table, &before, &after)? else {
            return Ok(None);
        };
        base.rows
            .get_canonical_layer()
            .fetch_keys(nodes, changes.iter().map(|change| &change.key.0))?;
        let entries: Vec<_> = match entries.is_empty() {
            true => Vec::new(),
            false => entries.scan(nodes).into_entries().try_collect()?,
        };
        let (mut writes, mut unchanged_size) = (Vec::with_capacity(changes.len()), 0);
        for item in changes.into_iter().merge_join_by(entries, |it, (key, _)| it.key.0.cmp(key)) {
            let (change, entry) = match item {
                EitherOrBoth::Left(change) => (change, None),
                EitherOrBoth::Both(change, (_, entry)) => (change, Some(entry)),
                EitherOrBoth::Right((key, entry)) => {
                    let bytes = after.get(nodes, &key)?.unwrap_or_default();
                    unchanged_size += key.len() + bytes.len();
                    if unchanged_size > super::BULK_BYTE_COUNT {
                        return Ok(None);
                    }
                    let row = Some(table.decode_row(&key, &bytes)?);
                    (RowChange { key: Key(key), before: row.clone(), after: row }, Some(entry))
                }
            };
            let entry = entry.map(|bytes| BulkRowMetadata::from_bytes(&bytes)).transpose()?;
            writes.extend(self.record_write(base, change, entry.unwrap_or_default())?);
        }
        Ok((writes.len() <= self.history.bulk_row_count).then_some(writes))
    }

    fn record_write(
        &self,
        base: &BaseView,
        RowChange { key, before, after }: RowChange,
        entry: BulkRowMetadata,
    ) -> Result<Option<RowWrite>> {
        let table = base.table;
        let Some(mut write) = entry.create_write(table, &key, before.as_ref(), after.as_ref())
        else {
            return Ok(None);
        };
        let read = self.reads.get_read_columns(&RowId { table: table.id, key });
        write.relative_columns = write.select_relative_columns(table, &list_columns(table, &read));
        let mut parents = Vec::new();
        for (foreign_key_index, foreign_key) in (0..).zip(&table.foreign_keys) {
            if let Some(row) = after.as_ref().filter(|_| write.has_any_column(&foreign_key.columns))
            {
                parents.extend(self.observe_parent(table, foreign_key, foreign_key_index, row)?);
            }
        }
        write.metadata.get_or_insert_default().parents = parents;
        write.with_observed_base(base).map(Some)
    }

    /// Returns the parent that `row` refers to, unless its referring values tell all about it.
    fn observe_parent(
        &self,
        table: &TableSchema,
        ForeignKey { columns, parent_table, parent_columns, .. }: &ForeignKey,
        foreign_key_index: u32,
        row: &Row,
    ) -> Result<Option<ObservedParent>> {
        let (nodes, parent) =
            (self.history.get_nodes(), get_table(&self.head.schema, *parent_table)?);
        let is_key_referenced = parent_columns.len() == parent.primary_key.len()
            && parent_columns.iter().all(|column| parent.primary_key.contains(column));
        let record = self.history.get_record(self.branch, self.version)?;
        if is_key_referenced && !record.traced_tables.contains(parent_table) {
            return Ok(None);
        }
        let Some(values) = table.select_non_null_cells(columns, row) else { return Ok(None) };
        let Some(key) = self.edited.find_keys(nodes, parent, parent_columns, &values, 1)?.pop()
        else {
            return Ok(None);
        };
        let mut origins = Vec::new();
        if record.traced_tables.contains(parent_table) && self.has_same_row(parent.id, &key)? {
            let base = BaseView::new(self.history, self.branch, self.version, parent)?;
            origins = base.list_origins(&key)?;
        }
        let key = (!is_key_referenced).then_some(key);
        let is_needed = key.is_some() || !origins.is_empty();
        Ok(is_needed.then_some(ObservedParent { foreign_key_index, key, origins }))
    }

    /// Returns whether the edited row with `key` is the head's row with that key.
    fn has_same_row(&self, table: TableId, key: &Key) -> Result<bool> {
        Ok(self.is_edit(table, key)?
            && self.head.get_rows_tree(table).contains_key(self.history.get_nodes(), key)?)
    }

    /// Returns whether a write to `key` would be no part of a key change, and no reinsert.
    fn is_edit(&self, table: TableId, key: &Key) -> Result<bool> {
        let nodes = self.history.get_nodes();
        let entry = self.metadata.get(&table).map(|tree| tree.get(nodes, key)).transpose()?;
        let entry = entry.flatten().map(|bytes| BulkRowMetadata::from_bytes(&bytes)).transpose()?;
        Ok(entry.is_none_or(|entry| entry.kind == WriteKind::Edit))
    }

    /// Returns whether a net write to `table` can be a computed insert. The mark of one row applies to all
    /// inserts of a bulk write, so the reads of updates and key changes must not set it.
    fn may_have_computed_insert(&self, table: &TableSchema) -> Result<bool> {
        let (nodes, [before, after]) = (self.history.get_nodes(), self.get_rows_trees(table.id));
        let is_computed =
            |read| list_columns(table, &read).iter().any(|it| table.primary_key.contains(it));
        if is_computed(self.reads.get_common_columns(table.id)) {
            return Ok(true);
        }
        for row in self.reads.list_rows().filter(|row| row.table == table.id) {
            if is_computed(self.reads.get_read_columns(&row))
                && !before.contains_key(nodes, &row.key)?
                && after.contains_key(nodes, &row.key)?
                && self.is_edit(table.id, &row.key)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn record_bulk_write(&self, base: &BaseView) -> Result<BulkWrite> {
        let (nodes, table) = (self.history.get_nodes(), base.table);
        let [before, after] = self.get_rows_trees(table.id);
        let mut columns = list_columns(table, &self.reads.get_table_columns(table.id));
        if !self.may_have_computed_insert(table)? {
            columns.retain(|column| !table.primary_key.contains(column));
        }
        let entries = self.metadata.get(&table.id).cloned().unwrap_or_default();
        let metadata = entries.compact(&nodes.with_write_through())?;
        persist_trees(nodes, [&metadata])?;
        Ok(BulkWrite {
            metadata: Some(metadata),
            ..record_bulk_write(base, before, after, columns)?
        })
    }
}

impl RowWrite {
    /// Returns whether the write gives a value to one of `columns`.
    fn has_any_column(&self, columns: &[ColumnId]) -> bool {
        match &self.delta {
            RowDelta::Update(cells) if !self.is_structural() => {
                cells.iter().any(|cell| columns.contains(&cell.column))
            }
            delta => !matches!(delta, RowDelta::Delete(_)),
        }
    }
}

/// Returns the non-key columns of `table` among `read`, and the last key column if an insert with these reads
/// is computed: if its key came from a read, or if a cell without a merge rule was read.
fn list_columns(table: &TableSchema, read: &ReadColumns) -> Vec<ColumnId> {
    let is_cell =
        |id: &ColumnId| table.get_column(*id).is_some() && !table.primary_key.contains(id);
    let mut columns = read.filter.union(&read.assignment).copied().filter(is_cell).collect_vec();
    let has_no_rule =
        |id: &ColumnId| table.get_column(*id).is_some_and(|it| it.merge_rule.is_none());
    // The log has the key column itself if it was replayed from a commit.
    let is_key = |id: &ColumnId| *id == ReadColumns::COMPUTED_KEY || table.primary_key.contains(id);
    if columns.iter().any(has_no_rule) || read.assignment.iter().any(is_key) {
        columns.extend(table.primary_key.last());
    }
    columns
}
