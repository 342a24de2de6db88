//! Foreign key actions, and the check at the end of a statement.
//!
//! Actions run in rounds, one foreign key at a time. A round finds its child rows in the snapshot that
//! it starts from, so shifting the parents 1 and 2 to 2 and 3 moves each child once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_table::{
    ChildEffect, ChildValue, ForeignKey, Key, ParentEvent, Row, Schema, Snapshot, TableId,
    TableSchema, Value, find_violations,
};

use super::row_writer::{RowWriter, assign_cells};
use crate::limits::MAX_CASCADE_UPDATE_ROUNDS;
use crate::violation::create_restrict_violation;
use crate::{ConflictPolicy, ReadLog, SqlError};

/// The number of changed rows that are checked at once.
const CHECK_BATCH_SIZE: usize = 4096;

/// A change of the referenced cells of a parent row.
struct ParentChange {
    before: Vec<Value>,
    /// `None` if the row was deleted.
    after: Option<Vec<Value>>,
}

impl ParentChange {
    fn get_effect(&self, foreign_key: &ForeignKey) -> ChildEffect {
        let event = if self.after.is_some() { ParentEvent::Update } else { ParentEvent::Delete };
        foreign_key.get_effect(event)
    }
}

/// What the writes so far mean for foreign keys.
#[derive(Default)]
pub(super) struct ReferenceTracker {
    /// The changes whose action has not run, by child table and position of the foreign key in it.
    pending: BTreeMap<(TableId, usize), Vec<ParentChange>>,
    /// The tables in which a referring or referenced cell changed.
    unchecked_tables: BTreeSet<TableId>,
}

impl ReferenceTracker {
    pub(super) fn record_change(
        &mut self,
        schema: &Schema,
        table: &TableSchema,
        before: Option<&Row>,
        after: Option<&Row>,
    ) {
        if after.is_some()
            && table
                .foreign_keys
                .iter()
                .any(|key| table.has_changed_cells(&key.columns, before, after))
        {
            self.unchecked_tables.insert(table.id);
        }
        let Some(before) = before else { return };
        for (child, foreign_key) in schema.list_references_to(table.id) {
            let columns = &foreign_key.parent_columns;
            if !table.has_changed_cells(columns, Some(before), after)
                || table.select_non_null_cells(columns, before).is_none()
            {
                continue;
            }
            self.unchecked_tables.insert(table.id);
            let copy_cells =
                |row| table.select_cells(columns, row).map(|cell| cell.to_value()).collect();
            let change = ParentChange {
                before: copy_cells(before),
                after: after.map(|row| copy_cells(row)),
            };
            if change.get_effect(foreign_key) != ChildEffect::Verify
                && let Some(position) =
                    child.foreign_keys.iter().position(|key| std::ptr::eq(key, foreign_key))
            {
                self.pending.entry((child.id, position)).or_default().push(change);
            }
        }
    }

    pub(super) fn get_pending_count(&self) -> usize {
        self.pending.values().map(Vec::len).sum()
    }
}

impl RowWriter<'_> {
    /// Runs the pending actions and those that they cause.
    pub(super) fn run_actions(&mut self) -> Result<(), SqlError> {
        self.finish_updates()?;
        let schema = self.connection.schema();
        let mut update_round_count = 0;
        while let Some(((child, position), changes)) = self.references.pending.pop_first() {
            // Deletions always end, but foreign keys in a cycle can swap two keys for ever.
            update_round_count += usize::from(changes.iter().any(|change| change.after.is_some()));
            if update_round_count > MAX_CASCADE_UPDATE_ROUNDS {
                return Err(SqlError::Limit(format!(
                    "ON UPDATE actions did not end after {MAX_CASCADE_UPDATE_ROUNDS} rounds"
                )));
            }
            let child = schema.require_table(child)?;
            let foreign_key = &child.foreign_keys[position];
            let start = self.buffer.flush_table(child.id)?.clone();
            for change in &changes {
                self.reads.record_lookup(child.id, &foreign_key.columns, &change.before);
                for key in start.find_keys(
                    self.buffer.nodes,
                    child,
                    &foreign_key.columns,
                    &change.before,
                    usize::MAX,
                )? {
                    self.interrupt.check()?;
                    self.run_action(child, foreign_key, key, change)?;
                }
            }
            self.finish_updates()?;
        }
        Ok(())
    }

    /// Applies the action of `foreign_key` for `change` to the row `key` of `child`.
    fn run_action(
        &mut self,
        child: &Arc<TableSchema>,
        foreign_key: &ForeignKey,
        key: Key,
        change: &ParentChange,
    ) -> Result<(), SqlError> {
        let Some(before) = self.buffer.get_row(child.id, &key)? else { return Ok(()) };
        let columns: Vec<_> = child.get_column_indexes(&foreign_key.columns).collect();
        let values = match change.get_effect(foreign_key) {
            ChildEffect::Verify => return Ok(()),
            ChildEffect::Reject => {
                return Err(create_restrict_violation(child, foreign_key, &key).into());
            }
            ChildEffect::Delete => return self.delete_row(child, key, before),
            ChildEffect::Assign(ChildValue::Parent) => change.after.clone().unwrap_or_default(),
            ChildEffect::Assign(ChildValue::Null) => vec![Value::Null; columns.len()],
            ChildEffect::Assign(ChildValue::Default) => columns
                .iter()
                .map(|&index| self.evaluate_default(child, index))
                .collect::<Result<_, _>>()?,
        };
        let mut after = before.clone();
        assign_cells(child, &mut after, &columns, values)?;
        self.update_row(child, key, before, after, ConflictPolicy::Abort).map(drop)
    }

    /// Runs the remaining actions, checks the foreign keys of everything that changed since `start`,
    /// and returns the resulting snapshot and the reads of the matched rows.
    pub(super) fn finish(mut self, start: &Snapshot) -> Result<(Snapshot, ReadLog), SqlError> {
        self.run_actions()?;
        let nodes = self.buffer.nodes;
        let end = self.buffer.into_snapshot()?;
        for table in self.references.unchecked_tables {
            let schema = start.schema.require_table(table)?;
            let mut changes = start.diff_table(nodes, schema, &end).peekable();
            while changes.peek().is_some() {
                self.interrupt.check()?;
                let batch =
                    changes.by_ref().take(CHECK_BATCH_SIZE).collect::<Result<Vec<_>, _>>()?;
                if let Some(violation) =
                    find_violations(nodes, &end, table, &batch)?.into_iter().next()
                {
                    return Err(violation.into());
                }
            }
        }
        Ok((end, self.reads.finish_statement()))
    }
}
