//! Records the reads of a DML statement that no scan makes, and finds the cells that the statement
//! changes after an earlier statement of its transaction has read them.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;

use anabranch_table::{
    ColumnId, IndexId, Key, KeyRange, Row, RowId, Schema, Snapshot, TableId, TableSchema, Value,
    ValueRef, Violation,
};
use anabranch_tree::NodeStore;

use super::computed_keys::is_reference;
use crate::evaluator::list_check_columns;
use crate::sqlite::Context;
use crate::{
    RangeSet, ReadColumns, ReadLog, ReadSet, Scan, SqlError, TableReads, Transaction, UnchangedRows,
};

/// The keys that a statement has written. If it fails, the merge has no write to check, although
/// those rows have led to the failure. So the keys that remain at the drop count as read.
struct WrittenKeys {
    context: Context,
    schema: Arc<Schema>,
    tables: BTreeMap<TableId, RangeSet>,
}

impl Drop for WrittenKeys {
    fn drop(&mut self) {
        for (id, keys) in take(&mut self.tables) {
            if let Some(table) = self.schema.get_table(id) {
                self.context.record_reads(id, |reads| reads.record_row_versions(table, keys));
            }
        }
    }
}

pub(super) struct ReadTracker<'a> {
    context: &'a Context,
    nodes: &'a NodeStore,
    /// As it was before the statement.
    transaction: &'a Transaction,
    /// `None` if the transaction does not record its reads.
    earlier_reads: Option<&'a ReadSet>,
    /// What earlier statements have read of the rows that this one has removed from their keys, under
    /// which it can insert rows again.
    removed_rows: BTreeMap<TableId, TableReads>,
    /// What was read of each row that the statement has matched.
    pub(super) log: ReadLog,
    written_keys: WrittenKeys,
    /// The additions to [`Transaction::unchanged_rows`].
    unchanged_rows: Vec<RowId>,
}

impl<'a> ReadTracker<'a> {
    pub(super) fn new(
        context: &'a Context,
        nodes: &'a NodeStore,
        transaction: &'a Transaction,
    ) -> Self {
        Self {
            context,
            nodes,
            transaction,
            earlier_reads: transaction.read_set.as_ref(),
            removed_rows: BTreeMap::new(),
            log: ReadLog::default(),
            written_keys: WrittenKeys {
                context: context.clone(),
                schema: transaction.snapshot.schema.clone(),
                tables: BTreeMap::new(),
            },
            unchanged_rows: Vec::new(),
        }
    }

    /// Ends a statement that succeeded, and returns [`Self::log`] and [`Self::unchanged_rows`].
    pub(super) fn finish_statement(mut self) -> (ReadLog, Vec<RowId>) {
        for (table, keys) in take(&mut self.written_keys.tables) {
            self.context.record_reads(table, |reads| reads.written_keys = keys);
        }
        (self.log, self.unchanged_rows)
    }

    /// Records that the update of the row `key` has failed. Any of its cells can have caused that.
    pub(super) fn record_failed_update(&self, table: &TableSchema, key: &Key) {
        if let Some(reads) = &mut self.context.lock().scope.read_set {
            reads.record_row_versions(table, key);
        }
    }

    /// Records the searches that have found `violation` in `end`, the rows after the statement.
    pub(super) fn record_violation(
        &self,
        end: &Snapshot,
        violation: &Violation,
    ) -> Result<(), SqlError> {
        for RowId { table, key } in &violation.rows {
            let row = end.get_row(self.nodes, *table, key)?;
            let table = end.schema.require_table(*table)?;
            if let Some(reads) = &mut self.context.lock().scope.read_set {
                reads.record_constraint_checks(&end.schema, table, key, (None, row.as_ref()));
            }
        }
        Ok(())
    }

    /// Records a search for the entries of `index` that start with `cells`.
    pub(super) fn record_index_search(&self, table: TableId, index: IndexId, cells: Vec<ValueRef>) {
        self.context.record_reads(table, |reads| {
            let mut scan = Scan { index: Some(index), ..Scan::default() };
            scan.keys.add_range(KeyRange::from_prefix(cells));
            reads.add_scan(scan);
        });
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

    /// Returns whether an earlier query can have computed `key`, the key of the new `row`, from the greatest one.
    pub(super) fn has_searched_greatest_key(
        &self,
        table: &TableSchema,
        key: &Key,
        row: &Row,
    ) -> bool {
        self.earlier_reads.is_some_and(|reads| reads.has_searched_greater_keys(table, key, row))
            && table.primary_key.last().is_some_and(|&column| !is_reference(table, column))
    }

    /// Records that an update from `before` to `after` moves the row `key` to `new_key`. What was read
    /// of the row moves with it.
    pub(super) fn record_key_update(
        &mut self,
        table: &TableSchema,
        key: &Key,
        new_key: &Key,
        before: &Row,
        after: &Row,
    ) {
        let row = RowId { table: table.id, key: key.clone() };
        let mut read = ReadColumns::default();
        let logs = self.transaction.list_read_logs().chain([&self.log]);
        logs.for_each(|log| read.merge(&log.get_read_columns(&row)));
        let is_changed = |id: &ColumnId| table.has_changed_cells(&[*id], Some(before), Some(after));
        let (changed, unchanged): (Vec<_>, Vec<_>) =
            self.find_read_columns(table, key, before).into_iter().partition(is_changed);
        read.assignment.extend(changed);
        // If the row is uncommitted, its net change is an insert under the new key.
        read.assignment.insert(ReadColumns::COMPUTED_KEY);
        self.log.record_read(table.id, new_key, &read);
        if !unchanged.is_empty() {
            self.record_row(table.id, new_key, &unchanged);
        }
    }

    /// Returns the columns that earlier statements have read in `row`, whose key is `key`.
    fn find_read_columns(&self, table: &TableSchema, key: &Key, row: &Row) -> BTreeSet<ColumnId> {
        let earlier_reads = self.earlier_reads.and_then(|reads| reads.tables.get(&table.id));
        let all_reads = earlier_reads.into_iter().chain(self.removed_rows.get(&table.id));
        let state = self.context.lock();
        all_reads
            .chain(state.scope.external_reads.tables.get(&table.id))
            .flat_map(|reads| reads.find_read_columns(table, key, row))
            .collect()
    }

    /// Records that the row `key` changes from `before` to `after`.
    pub(super) fn record_write(
        &mut self,
        table: &TableSchema,
        key: &Key,
        before: Option<&Row>,
        after: Option<&Row>,
    ) -> Result<(), SqlError> {
        let Some(earlier_reads) = self.earlier_reads else {
            let columns = after.map(|row| self.find_read_columns(table, key, row));
            self.log_changed_reads(table, key, (before, after), columns.unwrap_or_default());
            return Ok(());
        };
        let earlier_reads = earlier_reads.tables.get(&table.id);
        // A scan that would have returned an inserted row has read its absence.
        let mut columns =
            before.or(after).map(|row| self.find_read_columns(table, key, row)).unwrap_or_default();
        // The write can move the row out of the range in which it was read.
        if !columns.is_empty() {
            self.record_row(table.id, key, &columns);
            if after.is_none() {
                self.removed_rows.entry(table.id).or_default().record_row(key, columns.clone());
            }
        }
        let written_keys = self.written_keys.tables.entry(table.id).or_default();
        let is_written_by_statement = written_keys.contains_key(key);
        let is_written = is_written_by_statement
            || earlier_reads.is_some_and(|it| it.written_keys.contains_key(key));
        written_keys.add_range(KeyRange::from_encoded_prefix(key));
        if is_written {
            self.record_replaced_write(table, key, (before, after), is_written_by_statement)?;
        }
        if let Some(rows) = before.zip(after).filter(|_| !table.checks.is_empty())
            && let Some(reads) = &mut self.context.lock().scope.read_set
        {
            reads.record_changed_cells(table, key, rows);
        }
        if let Some(unchanged) = &self.transaction.unchanged_rows
            && unchanged.rows.len() + self.unchanged_rows.len() <= UnchangedRows::MAX_COUNT
            && after.is_some()
            && (before == after || is_written)
            && unchanged.start.get_row(self.nodes, table.id, key)?.as_ref() == after
        {
            self.unchanged_rows.push(RowId { table: table.id, key: key.clone() });
        }
        if before.is_none() && is_written {
            // A delete and an insert of one key commit only the cells in which they differ.
            let columns = table.columns.iter().map(|column| column.id);
            self.record_assignment(table.id, key, columns.collect());
        }
        if let (None, Some(row), Some(reads)) = (before, after, self.earlier_reads)
            && !is_written
            && reads.has_searched_greater_keys(table, key, row)
        {
            let ids = table.columns.iter().map(|column| column.id);
            columns.extend(ids.filter(|id| !table.primary_key.contains(id)));
        }
        self.log_changed_reads(table, key, (before, after), columns);
        Ok(())
    }

    /// Records what the constraints read for an earlier write of the transaction, whose result `before` is
    /// replaced by `after`. The merge checks only the last state of the row `key`.
    fn record_replaced_write(
        &self,
        table: &TableSchema,
        key: &Key,
        (before, after): (Option<&Row>, Option<&Row>),
        is_same_statement: bool,
    ) -> Result<(), SqlError> {
        let checks = list_check_columns(table)?;
        let Some(reads) = &mut self.context.lock().scope.read_set else { return Ok(()) };
        // A key that one statement removes and restores, as `REPLACE` does, keeps its children.
        let schema = &self.transaction.snapshot.schema;
        reads.record_constraint_searches(schema, table, (after, before), !is_same_statement);
        // A counter depends on its base only if a CHECK has accepted a value of it that is not the last.
        let columns = checks.into_iter().filter(|columns| {
            let mut all_reads = self.earlier_reads.into_iter().chain([&*reads]);
            table.has_changed_cells(columns, before, after)
                && all_reads.any(|it| it.has_changed_cells(table.id, key, columns))
        });
        let columns: BTreeSet<_> = columns.flatten().collect();
        // The insert of a row that is deleted again has found its key free.
        if !columns.is_empty() || after.is_none() {
            reads.tables.entry(table.id).or_default().record_assignment(key, columns);
        }
        Ok(())
    }

    /// Logs those of the read `columns` that the write of the row `key` changes.
    fn log_changed_reads(
        &mut self,
        table: &TableSchema,
        key: &Key,
        (before, after): (Option<&Row>, Option<&Row>),
        mut columns: BTreeSet<ColumnId>,
    ) {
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
