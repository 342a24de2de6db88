//! Records the reads of a DML statement that no scan makes, and finds the cells that the statement
//! changes after an earlier statement of its transaction has read them.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, Key, KeyRange, Row, RowId, TableId, TableSchema, Value};

use crate::sqlite::Context;
use crate::{RangeSet, ReadColumns, ReadLog, ReadSet};

pub(super) struct ReadTracker<'a> {
    context: &'a Context,
    /// `None` if the transaction does not record its reads.
    earlier_reads: Option<&'a ReadSet>,
    /// What was read of each row that the statement has matched.
    pub(super) log: ReadLog,
    written_keys: BTreeMap<TableId, RangeSet>,
}

impl<'a> ReadTracker<'a> {
    pub(super) fn new(context: &'a Context, earlier_reads: Option<&'a ReadSet>) -> Self {
        Self { context, earlier_reads, log: ReadLog::default(), written_keys: BTreeMap::new() }
    }

    /// Ends a statement that succeeded, and returns [`Self::log`].
    pub(super) fn finish_statement(self) -> ReadLog {
        for (table, keys) in self.written_keys {
            self.context.record_reads(table, |reads| reads.written_keys = keys);
        }
        self.log
    }

    /// Records a read of `columns` in the row `key` of `table`.
    pub(super) fn record_row<'c>(
        &self,
        table: TableId,
        key: &Key,
        columns: impl IntoIterator<Item = &'c ColumnId>,
    ) {
        self.context
            .record_reads(table, |reads| reads.record_row(key, columns.into_iter().copied()));
    }

    /// Records a search for the rows of `table` whose `columns` hold `values`.
    pub(super) fn record_lookup(&self, table: TableId, columns: &[ColumnId], values: &[Value]) {
        self.context.record_reads(table, |reads| reads.record_lookup(columns, values));
    }

    /// Records that an update of the row `key` assigned the columns with `indexes` their own values.
    pub(super) fn record_unchanged_cells(
        &self,
        table: &TableSchema,
        key: &Key,
        indexes: impl Iterator<Item = usize>,
    ) {
        let mut columns = indexes.map(|index| table.columns[index].id).peekable();
        if self.earlier_reads.is_some() && columns.peek().is_some() {
            self.record_assignment(table.id, key, columns.collect());
        }
    }

    fn record_assignment(&self, table: TableId, key: &Key, columns: BTreeSet<ColumnId>) {
        if self.earlier_reads.is_some_and(|reads| reads.assigned_cells.is_some())
            && let Some(reads) = &mut self.context.lock().scope.read_set
        {
            let cells = reads.assigned_cells.get_or_insert_default();
            cells.entry(RowId { table, key: key.clone() }).or_default().extend(&columns);
        }
        self.context.record_reads(table, |reads| reads.record_assignment(key, columns));
    }

    /// Records that an update from `before` to `after` moves a row to `new_key`.
    pub(super) fn record_key_update(
        &mut self,
        table: &TableSchema,
        new_key: &Key,
        before: &Row,
        after: &Row,
    ) {
        let is_changed = |id: &ColumnId| table.has_changed_cells(&[*id], Some(before), Some(after));
        let assignment = table.primary_key.iter().copied().filter(is_changed).collect();
        self.log.record_read(table.id, new_key, &ReadColumns { assignment, ..Default::default() });
    }

    /// Logs one of [`ReadColumns::PSEUDOCOLUMNS`] for the row `key`.
    pub(super) fn record_pseudocolumn(&mut self, table: TableId, key: &Key, column: ColumnId) {
        let read = ReadColumns { assignment: [column].into(), ..Default::default() };
        self.log.record_read(table, key, &read);
    }

    /// Records that the row `key` changes from `before` to `after`.
    pub(super) fn record_write(
        &mut self,
        table: &TableSchema,
        key: &Key,
        before: Option<&Row>,
        after: Option<&Row>,
    ) {
        let Some(earlier_reads) = self.earlier_reads else { return };
        let earlier_reads = earlier_reads.tables.get(&table.id);
        // A scan that would have returned an inserted row has read its absence.
        let mut columns = match (earlier_reads, before.or(after)) {
            (Some(reads), Some(row)) => reads.find_read_columns(table, key, row),
            _ => Default::default(),
        };
        // The write can move the row out of the range in which it was read.
        if !columns.is_empty() {
            self.record_row(table.id, key, &columns);
        }
        let written_keys = self.written_keys.entry(table.id).or_default();
        let is_written = || {
            written_keys.contains_key(key)
                || earlier_reads.is_some_and(|it| it.written_keys.contains_key(key))
        };
        let is_reinsert = before.is_none() && is_written();
        written_keys.add_range(KeyRange::from_encoded_prefix(key));
        if is_reinsert {
            // A delete and an insert of one key commit only the cells in which they differ.
            let columns = table.columns.iter().map(|column| column.id);
            self.record_assignment(table.id, key, columns.collect());
        }
        // Equal content from two clones is one row, even if both looked for it first.
        if before.is_none() && table.content_key.is_some() {
            let sources = table.content_key.iter().flat_map(|key| &key.source_columns);
            sources.for_each(|column| _ = columns.remove(column));
        }
        columns.retain(|&id| after.is_some() && table.has_changed_cells(&[id], before, after));
        let read = ReadColumns { assignment: columns, ..ReadColumns::default() };
        self.log.record_read(table.id, key, &read);
    }
}
