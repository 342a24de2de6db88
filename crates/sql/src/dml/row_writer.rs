//! Writes single rows and enforces the constraints that concern one table.
//!
//! The buffer never holds two rows with one unique key. An updated row whose new key is taken leaves
//! the table and waits, so `SET id = id + 1` succeeds in any row order, as standard SQL requires.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use anabranch_table::{
    ColumnId, DuplicateRule, Key, KeyDeriver, Row, RowId, Snapshot, TableId, TableSchema, Value,
    Violation, add_ordinal, encode_content_key, has_ordinal_of,
};
use anabranch_tree::BulkContext;

use super::foreign_keys::ReferenceTracker;
use super::plan::DmlPlan;
use super::read_tracker::ReadTracker;
use super::row_origins::OriginId;
use super::write_buffer::WriteBuffer;
use crate::evaluator::find_row_violations;
use crate::sqlite::Connection;
use crate::violation::{create_not_null_violation, create_unique_violation};
use crate::{
    ConflictPolicy, InterruptHandle, OperationLog, OperationRecorder, RowSource, SqlError,
    Transaction,
};

/// The smallest number of waiting rows at which they are tried again.
const MIN_RETRY_COUNT: usize = 1024;

/// A stored row that holds one of the unique keys of a row to be written.
pub(super) struct UniqueConflict<'t> {
    pub(super) columns: &'t [ColumnId],
    pub(super) holder: Key,
}

/// The identity of a row that an update is about to write.
struct UpdatedRow {
    /// `None` if no foreign key action tracks the row.
    id: Option<OriginId>,
    /// Whether the update changes its primary key.
    is_moved: bool,
    /// Where the row was before the statement.
    source: RowSource,
}

pub(super) struct RowWriter<'a> {
    pub(super) connection: &'a Connection,
    pub(super) interrupt: &'a InterruptHandle,
    pub(super) buffer: WriteBuffer<'a>,
    pub(super) references: ReferenceTracker,
    pub(super) reads: ReadTracker<'a>,
    pub(super) operations: OperationRecorder<'a>,
    /// The rows before the statement.
    start: &'a Snapshot,
    /// Updated rows that are out of their table until their unique keys are free.
    waiting_rows: Vec<(Arc<TableSchema>, Row, UpdatedRow)>,
    retry_count: usize,
    /// The rows that `UPDATE OR REPLACE` has deleted, which the statement must not update afterwards.
    replaced_rows: BTreeSet<(TableId, Key)>,
    /// The last ordinal given to each content that has several identical rows.
    ordinals: HashMap<[u8; 16], u64>,
}

impl<'a> RowWriter<'a> {
    pub(super) fn new(
        connection: &'a Connection,
        context: &'a BulkContext,
        interrupt: &'a InterruptHandle,
        plan: &DmlPlan,
        transaction: &'a Transaction,
        has_stored_chunks: &'a mut bool,
    ) -> Self {
        Self {
            connection,
            interrupt,
            buffer: WriteBuffer::new(context, transaction.snapshot.clone(), has_stored_chunks),
            references: ReferenceTracker::new(connection.schema(), plan),
            reads: ReadTracker::new(connection.get_context(), context.nodes(), transaction),
            operations: OperationRecorder::new(context.nodes(), &OperationLog::default()),
            start: &transaction.snapshot,
            waiting_rows: Vec::new(),
            retry_count: MIN_RETRY_COUNT,
            replaced_rows: BTreeSet::new(),
            ordinals: HashMap::new(),
        }
    }

    /// Returns a row that the statement's query matched, unless the statement has deleted it since.
    pub(super) fn get_matched_row(
        &self,
        table: TableId,
        key: &Key,
    ) -> Result<Option<Row>, SqlError> {
        if self.replaced_rows.contains(&(table, key.clone())) {
            Ok(None)
        } else {
            self.buffer.get_row(table, key)
        }
    }

    pub(super) fn evaluate_default(
        &self,
        table: &TableSchema,
        column_index: usize,
    ) -> Result<Value, SqlError> {
        let query = self.connection.compile_default(table, column_index)?;
        let row = self.connection.evaluate(&query, &[], Row::new())?;
        let value = row.and_then(|mut row| row.pop()).unwrap_or_default();
        Ok(table.coerce_cell(column_index, value)?)
    }

    /// Enforces NOT NULL on every cell but a derived key. Returns false if `policy` skips the row.
    pub(super) fn check_not_null(
        &self,
        table: &TableSchema,
        row: &mut Row,
        policy: ConflictPolicy,
    ) -> Result<bool, SqlError> {
        for (index, column) in table.columns.iter().enumerate() {
            if column.is_nullable || !row[index].is_null() || table.is_content_key(index) {
                continue;
            }
            if policy == ConflictPolicy::Replace {
                row[index] = self.evaluate_default(table, index)?;
            }
            if row[index].is_null() {
                return reject_row(create_not_null_violation(table, index), policy);
            }
        }
        Ok(true)
    }

    /// Enforces size limits and CHECK. Returns false if `policy` skips the row.
    pub(super) fn check_row(
        &self,
        table: &TableSchema,
        key: &Key,
        row: &Row,
        policy: ConflictPolicy,
    ) -> Result<bool, SqlError> {
        table.validate_row(row)?;
        find_row_violations(table, key, row)?
            .into_iter()
            .next()
            .map_or(Ok(true), |violation| reject_row(violation, policy))
    }

    /// Sets the content key of a new row: that of the row which it duplicates, or else the smallest
    /// free ordinal. A supplied key may also have a smaller ordinal, with whose holder it conflicts.
    pub(super) fn assign_content_key(
        &mut self,
        table: &TableSchema,
        deriver: &mut KeyDeriver,
        row: &mut Row,
    ) -> Result<(), SqlError> {
        let Some((content_key, index)) =
            table.content_key.as_ref().zip(table.get_content_key_index())
        else {
            return Ok(());
        };
        let first_uuid = deriver.derive_uuid(row, 0);
        let get_value = |ordinal| Value::Uuid(add_ordinal(first_uuid, ordinal));
        let mut ordinal;
        if content_key.on_duplicate == DuplicateRule::Keep {
            ordinal = self.ordinals.get(&first_uuid).copied().unwrap_or(0);
            while self.buffer.contains_row(table.id, &encode_content_key(first_uuid, ordinal))? {
                ordinal += 1;
            }
            if ordinal > 1 {
                self.ordinals.insert(first_uuid, ordinal);
            }
        } else {
            let holders = self.buffer.list_ordinal_rows(table, first_uuid)?;
            holders
                .keys()
                .for_each(|key| self.reads.record_row(table.id, key, &content_key.source_columns));
            let mut equal = holders.values().filter(|it| deriver.derive_uuid(it, 0) == first_uuid);
            if let Some(holder) = equal.next()
                && (row[index].is_null() || has_ordinal_of(&table.encode_key(row), first_uuid))
            {
                row[index] = holder[index].clone();
                return Ok(());
            }
            let is_consecutive =
                |(key, ordinal): &(&Key, u64)| **key == encode_content_key(first_uuid, *ordinal);
            ordinal = holders.keys().zip(0..).take_while(is_consecutive).count() as u64;
        }
        if row[index].is_null() {
            row[index] = get_value(ordinal);
        } else if !(0..=ordinal).rev().any(|ordinal| get_value(ordinal) == row[index]) {
            return Err(create_content_key_error(table, index, &get_value(ordinal), &row[index]));
        }
        Ok(())
    }

    /// Returns the other rows that hold a unique key of `row`, whose primary key is `key`.
    /// `before` is the stored version of `row`, if it has one.
    pub(super) fn find_conflicts<'t>(
        &self,
        table: &'t TableSchema,
        key: &Key,
        row: &Row,
        before: Option<&Row>,
    ) -> Result<Vec<UniqueConflict<'t>>, SqlError> {
        let is_changed = |columns| table.has_changed_cells(columns, before, Some(row));
        let mut conflicts = Vec::new();
        if is_changed(&table.primary_key) && self.buffer.contains_row(table.id, key)? {
            conflicts.push(UniqueConflict { columns: &table.primary_key, holder: key.clone() });
        }
        for index in
            table.indexes.iter().filter(|index| index.is_unique && is_changed(&index.columns))
        {
            let holder = self.buffer.find_unique_holder(table, index, row)?;
            conflicts
                .extend(holder.map(|holder| UniqueConflict { columns: &index.columns, holder }));
        }
        for UniqueConflict { columns, holder } in &conflicts {
            self.reads.record_row(table.id, holder, *columns);
        }
        Ok(conflicts)
    }

    /// Records the searches for all unique keys of `row`, whose primary key is `key`. If the row is not
    /// inserted, the keys that no row held have decided what happens instead.
    pub(super) fn record_unique_searches(&self, table: &TableSchema, key: &Key, row: &Row) {
        self.reads.record_row(table.id, key, []);
        for index in table.indexes.iter().filter(|index| index.is_unique) {
            if let Some(cells) = table.select_non_null_cells(&index.columns, row) {
                self.reads.record_index_search(table.id, index.id, cells);
            }
        }
    }

    fn write_row(
        &mut self,
        table: &TableSchema,
        key: Key,
        before: Option<Row>,
        after: Option<Row>,
    ) -> Result<(), SqlError> {
        self.reads.record_write(table, &key, before.as_ref(), after.as_ref())?;
        self.buffer.write_row(table, key, before, after)
    }

    /// Writes `after`, which is an updated row.
    fn write_updated_row(
        &mut self,
        table: &TableSchema,
        key: Key,
        before: Option<Row>,
        after: Row,
        UpdatedRow { id, is_moved, source }: UpdatedRow,
    ) -> Result<(), SqlError> {
        if is_moved {
            self.operations.record_source(&RowId { table: table.id, key: key.clone() }, &source)?;
        }
        if let Some(id) = id {
            self.references.origins.set_key(id, table.id, &key);
        }
        self.write_row(table, key, before, Some(after))
    }

    /// Returns where the row `key` of `table` was before the statement.
    pub(super) fn find_source(&self, table: TableId, key: &Key) -> Result<RowSource, SqlError> {
        self.operations.find_source(&RowId { table, key: key.clone() })
    }

    /// Writes a new row that has passed all checks. If it `replaces_row` under the same primary key,
    /// it counts as an update of that row.
    pub(super) fn insert_row(
        &mut self,
        table: &TableSchema,
        key: Key,
        row: Row,
        replaces_row: bool,
    ) -> Result<(), SqlError> {
        if !replaces_row {
            self.operations.record_insert(table.id, &key, self.start)?;
        }
        self.references.record_insert(table);
        self.write_row(table, key, None, Some(row))
    }

    pub(super) fn delete_row(
        &mut self,
        table: &TableSchema,
        key: Key,
        row: Row,
    ) -> Result<(), SqlError> {
        if self.is_referenced(table) {
            let row = RowId { table: table.id, key: key.clone() };
            self.reads.log.deleted_parents.record_delete(&row);
        }
        self.remove_row(table, key, row)
    }

    fn is_referenced(&self, table: &TableSchema) -> bool {
        self.connection.schema().list_references_to(table.id).next().is_some()
    }

    fn remove_row(&mut self, table: &TableSchema, key: Key, row: Row) -> Result<(), SqlError> {
        self.operations.record_release(table.id);
        let source = self.find_source(table.id, &key)?;
        self.references.record_delete(self.connection.schema(), table, (&key, &source), &row);
        self.write_row(table, key, Some(row), None)
    }

    /// Deletes the holders of `conflicts`.
    pub(super) fn delete_holders(
        &mut self,
        table: &TableSchema,
        conflicts: &[UniqueConflict<'_>],
    ) -> Result<(), SqlError> {
        for conflict in conflicts {
            if let Some(row) = self.buffer.get_row(table.id, &conflict.holder)? {
                match conflict.columns == table.primary_key {
                    true => self.remove_row(table, conflict.holder.clone(), row)?,
                    false => self.delete_row(table, conflict.holder.clone(), row)?,
                }
            }
        }
        Ok(())
    }

    /// Replaces the row `before`, stored under `key`, with `after`. Returns the written row, or `None`
    /// if `policy` skips it.
    pub(super) fn update_row(
        &mut self,
        table: &Arc<TableSchema>,
        key: Key,
        before: Row,
        mut after: Row,
        policy: ConflictPolicy,
    ) -> Result<Option<Row>, SqlError> {
        if let Some(index) =
            table.get_content_key_index().filter(|&index| before[index] != after[index])
        {
            return Err(create_content_key_error(table, index, &before[index], &after[index]));
        }
        let record_failure = |_: &SqlError| self.reads.record_failed_update(table, &key);
        if !self.check_not_null(table, &mut after, policy).inspect_err(record_failure)? {
            return Ok(None);
        }
        let is_moved = table.has_changed_cells(&table.primary_key, Some(&before), Some(&after));
        let new_key = if is_moved { table.encode_key(&after) } else { key.clone() };
        // If a constraint skips this row or deletes another, its cells in this row have decided that.
        if !self.check_row(table, &new_key, &after, policy).inspect_err(record_failure)? {
            let violations = find_row_violations(table, &new_key, &after)?;
            let names = Vec::from_iter(violations.iter().flat_map(|it| &it.columns));
            let columns = table.columns.iter().filter(|column| names.contains(&&column.name));
            self.reads.record_row(table.id, &key, columns.map(|column| &column.id));
            return Ok(None);
        }
        let conflicts = self.find_conflicts(table, &new_key, &after, Some(&before))?;
        if policy != ConflictPolicy::Abort && !conflicts.is_empty() {
            self.reads.record_row(table.id, &key, conflicts.iter().flat_map(|it| it.columns));
        }
        match policy {
            ConflictPolicy::Ignore if !conflicts.is_empty() => return Ok(None),
            ConflictPolicy::Replace => {
                self.replaced_rows
                    .extend(conflicts.iter().map(|conflict| (table.id, conflict.holder.clone())));
                self.delete_holders(table, &conflicts)?;
            }
            _ => {}
        }
        let (schema, source) = (self.connection.schema(), self.find_source(table.id, &key)?);
        let is_changed = |columns| table.has_changed_cells(columns, Some(&before), Some(&after));
        if schema.list_references_to(table.id).any(|(_, key)| is_changed(&key.parent_columns)) {
            self.operations.record_release(table.id);
        }
        let id = self.references.record_update(schema, table, (&key, &source), &before, &after);
        let updated = UpdatedRow { id, is_moved, source };
        if is_moved {
            self.reads.record_key_update(table, &key, &new_key, &before, &after);
        }
        if policy == ConflictPolicy::Abort && !conflicts.is_empty() {
            self.write_row(table, key, Some(before), None)?;
            self.waiting_rows.push((table.clone(), after.clone(), updated));
            if self.waiting_rows.len() >= self.retry_count {
                self.retry_waiting_rows()?;
            }
        } else if is_moved {
            self.write_row(table, key, Some(before), None)?;
            self.write_updated_row(table, new_key, None, after.clone(), updated)?;
        } else {
            self.write_updated_row(table, key, Some(before), after.clone(), updated)?;
        }
        Ok(Some(after))
    }

    /// Writes the waiting rows whose keys are free. Returns the violation of the first that is not.
    fn retry_waiting_rows(&mut self) -> Result<Option<Violation>, SqlError> {
        let mut violation = None;
        for (table, row, updated) in std::mem::take(&mut self.waiting_rows) {
            let key = table.encode_key(&row);
            if let Some(conflict) = self.find_conflicts(&table, &key, &row, None)?.pop() {
                violation.get_or_insert_with(|| {
                    create_unique_violation(&table, conflict.columns, &row, &conflict.holder)
                });
                self.waiting_rows.push((table, row, updated));
            } else {
                self.write_updated_row(&table, key, None, row, updated)?;
            }
        }
        // Doubling keeps the total number of retries linear.
        self.retry_count = MIN_RETRY_COUNT.max(2 * self.waiting_rows.len());
        Ok(violation)
    }

    /// Ends a set of simultaneous updates: every row must now have its own unique keys.
    pub(super) fn finish_updates(&mut self) -> Result<(), SqlError> {
        self.retry_waiting_rows()?.map_or(Ok(()), |violation| Err(violation.into()))
    }
}

/// Converts each of `values` to the type of its element of `columns`, and stores it in `row`.
pub(super) fn assign_cells(
    table: &TableSchema,
    row: &mut Row,
    columns: &[usize],
    values: impl IntoIterator<Item = Value>,
) -> Result<(), SqlError> {
    for (&index, value) in columns.iter().zip(values) {
        row[index] = table.coerce_cell(index, value)?;
    }
    Ok(())
}

fn reject_row(violation: Violation, policy: ConflictPolicy) -> Result<bool, SqlError> {
    if policy == ConflictPolicy::Ignore { Ok(false) } else { Err(violation.into()) }
}

fn create_content_key_error(
    table: &TableSchema,
    column_index: usize,
    expected: &Value,
    actual: &Value,
) -> SqlError {
    SqlError::ContentKey {
        table: table.name.clone(),
        column: table.columns[column_index].name.clone(),
        expected: expected.to_sql_literal(),
        actual: actual.to_sql_literal(),
    }
}
