//! Runs a [`DmlPlan`]: one write for each row of its query.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use anabranch_table::{HiddenKeyGenerator, Key, KeyDeriver, MergeRule, Row, Value};
use anabranch_tree::BulkContext;

use super::computed_keys::{KeyOrigin, has_read_counter};
use super::plan::{DmlPlan, UpsertUpdate};
use super::row_writer::{RowWriter, UniqueConflict, assign_cells};
use crate::sqlite::Connection;
use crate::violation::create_unique_violation;
use crate::{
    ConflictPolicy, DmlVerb, InterruptHandle, Outcome, ReadColumns, ReadLog, RowSink, SqlError,
    Transaction,
};

/// The number of deleted parents at which their actions run without waiting for the statement's end.
const MAX_PENDING_DELETE_COUNT: usize = 100_000;

/// Runs `plan` on `transaction`, whose rows change only on success.
pub(crate) fn execute_dml(
    connection: &Connection,
    context: &BulkContext,
    interrupt: &InterruptHandle,
    transaction: &mut Transaction,
    plan: &DmlPlan,
    parameters: &[Value],
    sink: &mut dyn RowSink,
) -> Result<Outcome, SqlError> {
    if let Some(returning) = &plan.returning {
        sink.begin(&returning.info.columns)?;
    }
    let mut has_stored_chunks = false;
    let has_computed_keys = match plan.keys.origin {
        KeyOrigin::Identity => false,
        KeyOrigin::Client => {
            transaction.read_set.as_ref().is_some_and(|reads| {
                has_read_counter(connection.schema(), &plan.table, reads, &transaction.reads)
            }) || transaction.numbering.is_numbered(&plan.table)
        }
        KeyOrigin::Sequence => true,
    };
    let mut executor = Executor {
        has_computed_keys,
        sequence_marks: ReadLog::default(),
        plan,
        parameters,
        sink,
        writer: RowWriter::new(
            connection,
            context,
            interrupt,
            plan,
            transaction,
            &mut has_stored_chunks,
        ),
        deriver: plan
            .table
            .content_key
            .as_ref()
            .map(|content_key| KeyDeriver::new(&plan.table, content_key)),
        hidden_keys: transaction.hidden_keys.clone(),
        changed_row_count: 0,
    };
    let result = connection.run(&plan.selection, parameters, |values| {
        interrupt.check()?;
        match plan.verb {
            DmlVerb::Insert => executor.insert_row(values)?,
            DmlVerb::Update | DmlVerb::Delete => executor.change_row(values)?,
        }
        Ok(ControlFlow::Continue(()))
    });
    let Executor { writer, hidden_keys, changed_row_count, sequence_marks, .. } = executor;
    let result = result.and_then(|()| writer.finish(&transaction.snapshot));
    transaction.has_stored_chunks |= has_stored_chunks;
    let (snapshot, reads, unchanged_rows) = result?;
    transaction.apply_edits(context.nodes(), snapshot, &reads)?;
    transaction.hidden_keys = hidden_keys;
    transaction.sequences.record_statement(plan, &sequence_marks, &mut transaction.reads);
    if let Some(all) = &mut transaction.unchanged_rows {
        all.rows.extend(unchanged_rows);
    }
    Ok(Outcome { changed_row_count })
}

struct Executor<'a> {
    plan: &'a DmlPlan,
    parameters: &'a [Value],
    sink: &'a mut dyn RowSink,
    writer: RowWriter<'a>,
    deriver: Option<KeyDeriver>,
    hidden_keys: HiddenKeyGenerator,
    has_computed_keys: bool,
    /// The inserts that are computed if the transaction advances a sequence of their keys.
    sequence_marks: ReadLog,
    changed_row_count: u64,
}

impl Executor<'_> {
    fn insert_row(&mut self, values: &mut Row) -> Result<(), SqlError> {
        let DmlPlan { table, assigned_columns, reads, .. } = self.plan;
        let policy = self.plan.conflict_policy;
        let mut row = vec![Value::Null; table.columns.len()];
        assign_cells(table, &mut row, assigned_columns, values.drain(..))?;
        if let Some(index) = table.get_hidden_key_index() {
            row[index] = Value::Uuid(self.hidden_keys.generate_uuid());
        }
        if !self.writer.check_not_null(table, &mut row, policy)? {
            return Ok(());
        }
        if let Some(deriver) = &mut self.deriver {
            self.writer.assign_content_key(table, deriver, &mut row)?;
        }
        let mut key = table.encode_key(&row);
        if !self.writer.check_row(table, &key, &row, policy)? {
            return Ok(());
        }
        let conflicts = self.writer.find_conflicts(table, &key, &row, None)?;
        let replaces_row = conflicts.iter().any(|conflict| conflict.holder == key);
        if let Some(first) = conflicts.first() {
            self.writer.record_unique_searches(table, &key, &row);
            if let Some((update, conflict)) = find_upsert(self.plan, &conflicts) {
                return update
                    .map_or(Ok(()), |update| self.upsert_row(update, &conflict.holder, row));
            }
            match policy {
                ConflictPolicy::Abort => {
                    return Err(
                        create_unique_violation(table, first.columns, &row, &first.holder).into()
                    );
                }
                ConflictPolicy::Ignore => return Ok(()),
                ConflictPolicy::Replace => {
                    // An identical row keeps its hidden key, so that replacing it is no write.
                    if let Some(index) = table.get_hidden_key_index()
                        && let Some(holder) =
                            self.writer.get_matched_row(table.id, &first.holder)?
                        && (0..row.len()).all(|it| it == index || row[it] == holder[it])
                    {
                        (key, row) = (first.holder.clone(), holder);
                    }
                    self.writer.delete_holders(table, &conflicts)?;
                    self.writer.run_actions()?;
                }
            }
        }
        self.report_row(&key, &row, reads)?;
        self.mark_computed_key(&key, &row);
        self.writer.insert_row(table, key, row, replaces_row)
    }

    /// Logs whether `key`, the key of the inserted `row`, comes from a sequence.
    fn mark_computed_key(&mut self, key: &Key, row: &Row) {
        let (DmlPlan { table, keys, .. }, reads) = (self.plan, &mut self.writer.reads);
        if keys.is_matched_by_values(row) {
            return;
        }
        if self.has_computed_keys
            || (keys.origin == KeyOrigin::Client
                && reads.has_searched_greatest_key(table, key, row))
        {
            reads.log.record_computed_key(table.id, key);
        } else if !keys.sequences.is_empty() {
            self.sequence_marks.record_computed_key(table.id, key);
        }
    }

    /// Updates the row `key`, which holds a unique key of `excluded`.
    fn upsert_row(
        &mut self,
        update: &UpsertUpdate,
        key: &Key,
        excluded: Row,
    ) -> Result<(), SqlError> {
        let table = &self.plan.table;
        let Some(before) = self.writer.buffer.get_row(table.id, key)? else { return Ok(()) };
        let read_columns = self.plan.read_columns.get(&table.id).into_iter().flatten();
        self.writer.reads.record_row(table.id, key, read_columns);
        let bound_row = before.iter().cloned().chain(excluded).collect();
        let Some(values) =
            self.writer.connection.evaluate(&update.query, self.parameters, bound_row)?
        else {
            return Ok(());
        };
        let after = self.compute_updated_row(key, &before, &update.assigned_columns, values)?;
        let mut reads = self.plan.reads.clone();
        reads.merge(&update.reads);
        self.update_row(key, before, after, ConflictPolicy::Abort, &reads)?;
        // The next row of the statement must see this one and its consequences.
        self.writer.run_actions()
    }

    /// Updates or deletes the row whose key is the first of `values`.
    fn change_row(&mut self, values: &mut Row) -> Result<(), SqlError> {
        let DmlPlan { table, assigned_columns, reads, .. } = self.plan;
        let mut values = values.drain(..);
        let Some(Value::Blob(key)) = values.next() else { return Ok(()) };
        let key = Key(key.into());
        let Some(before) = self.writer.get_matched_row(table.id, &key)? else { return Ok(()) };
        if self.plan.verb == DmlVerb::Update {
            let after = self.compute_updated_row(&key, &before, assigned_columns, values)?;
            return self.update_row(&key, before, after, self.plan.conflict_policy, reads);
        }
        self.report_row(&key, &before, reads)?;
        self.writer.delete_row(table, key, before)?;
        let references = &mut self.writer.references;
        if references.get_pending_count() >= MAX_PENDING_DELETE_COUNT
            && references.allows_early_actions(self.writer.connection.schema(), table.id)
        {
            self.writer.run_actions()?;
        }
        Ok(())
    }

    /// Returns the row `before`, whose key is `key`, with `values` assigned to `columns`.
    fn compute_updated_row(
        &self,
        key: &Key,
        before: &Row,
        columns: &[usize],
        values: impl IntoIterator<Item = Value>,
    ) -> Result<Row, SqlError> {
        let mut after = before.clone();
        assign_cells(&self.plan.table, &mut after, columns, values)
            .inspect_err(|_| self.writer.reads.record_failed_update(&self.plan.table, key))?;
        let unchanged = columns.iter().copied().filter(|&index| before[index] == after[index]);
        self.writer.reads.record_unchanged_cells(&self.plan.table, key, unchanged);
        // No scan reads a counter that is assigned without being named.
        let DmlPlan { table, read_columns, .. } = self.plan;
        for column in columns.iter().map(|&index| &table.columns[index]) {
            if column.merge_rule == Some(MergeRule::Sum)
                && read_columns.get(&table.id).is_some_and(|read| read.contains(&column.id))
            {
                self.writer.reads.record_row(table.id, key, [&column.id]);
            }
        }
        Ok(after)
    }

    fn update_row(
        &mut self,
        key: &Key,
        before: Row,
        after: Row,
        policy: ConflictPolicy,
        reads: &ReadColumns,
    ) -> Result<(), SqlError> {
        let table = &self.plan.table;
        let is_moved = table.has_changed_cells(&table.primary_key, Some(&before), Some(&after));
        let Some(row) = self.writer.update_row(table, key.clone(), before, after, policy)? else {
            return Ok(());
        };
        if !is_moved {
            return self.report_row(key, &row, reads);
        }
        self.writer.reads.log.record_read(table.id, key, reads);
        self.report_row(&table.encode_key(&row), &row, reads)
    }

    /// Counts a changed row, logs its reads and evaluates RETURNING on it.
    fn report_row(&mut self, key: &Key, row: &Row, reads: &ReadColumns) -> Result<(), SqlError> {
        self.changed_row_count += 1;
        let table = self.plan.table.id;
        self.writer.reads.log.record_read(table, key, reads);
        let Some(returning) = &self.plan.returning else { return Ok(()) };
        self.writer.reads.record_row(
            table,
            key,
            returning.info.reads.get(&table).into_iter().flatten(),
        );
        if let Some(values) =
            self.writer.connection.evaluate(returning, self.parameters, row.clone())?
        {
            self.sink.push_row(&values)?;
        }
        Ok(())
    }
}

/// Returns the update of the first ON CONFLICT clause that matches one of `conflicts`, with that conflict.
fn find_upsert<'p, 'c>(
    plan: &'p DmlPlan,
    conflicts: &'c [UniqueConflict<'c>],
) -> Option<(Option<&'p UpsertUpdate>, &'c UniqueConflict<'c>)> {
    plan.upserts.iter().find_map(|upsert| {
        let is_match = |conflict: &&UniqueConflict<'_>| {
            upsert.target.as_ref().is_none_or(|target| {
                *target == conflict.columns.iter().copied().collect::<BTreeSet<_>>()
            })
        };
        Some((upsert.update.as_ref(), conflicts.iter().find(is_match)?))
    })
}
