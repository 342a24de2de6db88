//! Foreign key actions, and the check at the end of a statement.
//!
//! Actions run in rounds, one foreign key at a time. A child belongs to the parent that it referred to
//! before the statement, so shifting the parents 1 and 2 to 2 and 3 moves each child once, on however
//! many paths the change reaches it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_table::{
    ChildEffect, ChildValue, ForeignKey, Key, ParentEvent, Row, RowId, Schema, Snapshot, TableId,
    TableSchema, Value, find_violations,
};

use super::plan::DmlPlan;
use super::row_origins::{OriginId, RowOrigins, TrackedCell, find_revisited_tables, has_action};
use super::row_writer::{RowWriter, assign_cells};
use crate::limits::MAX_CASCADE_UPDATE_ROUNDS;
use crate::metered::{charge_lookups, get_row_limit};
use crate::violation::create_restrict_violation;
use crate::{ConflictPolicy, LinkedCells, ReadLog, RowSource, SqlError};

/// The number of changed rows that are checked at once.
const CHECK_BATCH_SIZE: usize = 4096;

/// A change of the referenced cells of a parent row.
struct ParentChange {
    /// The primary key before the change.
    key: Key,
    /// Where the row was before the statement.
    source: RowSource,
    /// The cells before the statement.
    original: Vec<Value>,
    /// `None` if the row was deleted.
    after: Option<Vec<Value>>,
}

impl ParentChange {
    fn get_effect(&self, foreign_key: &ForeignKey) -> ChildEffect {
        let event = if self.after.is_some() { ParentEvent::Update } else { ParentEvent::Delete };
        foreign_key.get_effect(event)
    }

    /// Returns whether the action applies to a row that has the referring `cells`.
    fn is_parent_of(&self, foreign_key: &ForeignKey, cells: &[TrackedCell<'_>]) -> bool {
        let is_still_referring = |(index, cell): (usize, &TrackedCell<'_>)| {
            let is_following = || self.after.as_ref().is_some_and(|it| it[index] == *cell.current);
            match self.get_effect(foreign_key) {
                _ if *cell.original != self.original[index] || cell.current.is_null() => false,
                _ if cell.current == cell.original => true,
                ChildEffect::Reject => false,
                ChildEffect::Assign(ChildValue::Parent) => !cell.is_assigned || is_following(),
                _ => !cell.is_assigned,
            }
        };
        // A row that another foreign key has moved with this parent needs no action.
        let current_cells = cells.iter().map(|cell| cell.current);
        let has_followed = self.after.as_ref().is_some_and(|after| current_cells.eq(after));
        !has_followed && cells.iter().enumerate().all(is_still_referring)
    }
}

/// What the writes so far mean for foreign keys.
pub(super) struct ReferenceTracker {
    /// The changes whose action has not run, by child table and position of the foreign key in it, and
    /// then by the parent's original cells.
    pending: BTreeMap<(TableId, usize), BTreeMap<Key, ParentChange>>,
    /// The tables in which a referring or referenced cell changed.
    unchecked_tables: BTreeSet<TableId>,
    pub(super) origins: RowOrigins,
    /// The statement's table, unless the statement cannot both update rows and cause actions.
    target: Option<TableId>,
    /// The result of [`find_revisited_tables`], from its first use.
    revisited_tables: Option<BTreeSet<TableId>>,
    /// Whether the statement itself has changed the referring cells of a tracked row.
    has_assigned_references: bool,
    is_running_actions: bool,
}

impl ReferenceTracker {
    pub(super) fn new(schema: &Schema, plan: &DmlPlan) -> Self {
        let is_assigned = |(_, key): (_, &ForeignKey)| {
            let mut indexes = plan.table.get_column_indexes(&key.parent_columns);
            indexes.any(|index| plan.assigned_columns.contains(&index))
        };
        let can_cause_actions = plan.verb != crate::DmlVerb::Update
            || plan.conflict_policy == ConflictPolicy::Replace
            || schema.list_references_to(plan.table.id).any(is_assigned);
        Self {
            pending: BTreeMap::new(),
            unchecked_tables: BTreeSet::new(),
            origins: RowOrigins::default(),
            target: can_cause_actions.then_some(plan.table.id),
            revisited_tables: None,
            has_assigned_references: false,
            is_running_actions: false,
        }
    }

    pub(super) fn record_insert(&mut self, table: &TableSchema) {
        if !table.foreign_keys.is_empty() {
            self.unchecked_tables.insert(table.id);
        }
    }

    /// Records the deletion of `row`, which is stored under `key`.
    pub(super) fn record_delete(
        &mut self,
        schema: &Schema,
        table: &TableSchema,
        (key, source): (&Key, &RowSource),
        row: &Row,
    ) {
        let id = self.origins.remove_key(table.id, key);
        self.record_parent_change(schema, table, (id, source), row, None);
    }

    /// Records that the row `before` leaves `key` to become `after`. If it is tracked, the caller passes
    /// the result to [`RowOrigins::set_key`] when it stores `after`.
    pub(super) fn record_update(
        &mut self,
        schema: &Schema,
        table: &TableSchema,
        (key, source): (&Key, &RowSource),
        before: &Row,
        after: &Row,
    ) -> Option<OriginId> {
        let id = self.origins.remove_key(table.id, key);
        let is_changed = |columns| table.has_changed_cells(columns, Some(before), Some(after));
        let has_changed_reference = table.foreign_keys.iter().any(|key| is_changed(&key.columns));
        if has_changed_reference {
            self.unchecked_tables.insert(table.id);
        }
        self.record_parent_change(schema, table, (id, source), before, Some(after));
        let target = self.target?;
        let references = schema.list_references_to(table.id).filter(|(_, key)| has_action(key));
        let mut columns: Vec<_> =
            references.flat_map(|(_, key)| &key.parent_columns).copied().collect();
        let has_changed_parent = table.has_changed_cells(&columns, Some(before), Some(after));
        if id.is_none() && !has_changed_reference && !has_changed_parent {
            return None;
        }
        let revisited_tables =
            self.revisited_tables.get_or_insert_with(|| find_revisited_tables(schema, target));
        // `UPDATE OR REPLACE` can delete a parent that it has updated.
        let can_be_replaced = has_changed_parent && !self.is_running_actions;
        if id.is_none() && !can_be_replaced && !revisited_tables.contains(&table.id) {
            return None;
        }
        let is_assigned = !self.is_running_actions;
        self.has_assigned_references |= is_assigned && has_changed_reference;
        columns.extend(table.foreign_keys.iter().flat_map(|key| &key.columns));
        Some(self.origins.record_update(id, table, &columns, (before, after), is_assigned))
    }

    /// Queues the actions of the change of the row `id` from `before` to `after`.
    fn record_parent_change(
        &mut self,
        schema: &Schema,
        table: &TableSchema,
        (id, source): (Option<OriginId>, &RowSource),
        before: &Row,
        after: Option<&Row>,
    ) {
        for (child, foreign_key) in schema.list_references_to(table.id) {
            let columns = &foreign_key.parent_columns;
            if !table.has_changed_cells(columns, Some(before), after) {
                continue;
            }
            let cells = self.origins.list_cells(id, table, columns, before);
            if cells.iter().any(|cell| cell.original.is_null()) {
                continue;
            }
            self.unchecked_tables.insert(table.id);
            let copy_cells =
                |row| table.select_cells(columns, row).map(|cell| cell.to_value()).collect();
            let change = ParentChange {
                key: table.encode_key(before),
                source: source.clone(),
                original: cells.iter().map(|cell| cell.original.clone()).collect(),
                after: after.map(|row| copy_cells(row)),
            };
            if change.get_effect(foreign_key) == ChildEffect::Verify {
                continue;
            }
            let position = child.foreign_keys.iter().position(|key| std::ptr::eq(key, foreign_key));
            let changes = self.pending.entry((child.id, position.unwrap_or_default())).or_default();
            let reference = Key::from_values(&change.original);
            // Only `ON UPDATE CASCADE` keeps the children with their parent for a further change.
            let is_attached = |earlier: &ParentChange| {
                earlier.get_effect(foreign_key) == ChildEffect::Assign(ChildValue::Parent)
            };
            if changes.get(&reference).is_none_or(is_attached) {
                changes.insert(reference, change);
            }
        }
    }

    /// Returns whether a DELETE has the same result if it runs actions before it has deleted all its
    /// rows. An early action could change a row that is yet to come, or remove a child that restricts it.
    pub(super) fn allows_early_actions(&mut self, schema: &Schema, table: TableId) -> bool {
        let revisited_tables =
            self.revisited_tables.get_or_insert_with(|| find_revisited_tables(schema, table));
        let is_restricting =
            |key: &ForeignKey| key.get_effect(ParentEvent::Delete) == ChildEffect::Reject;
        let mut revisited = revisited_tables.iter().filter_map(|id| schema.get_table(*id));
        !revisited_tables.contains(&table)
            && !revisited.any(|child| child.foreign_keys.iter().any(is_restricting))
    }

    pub(super) fn get_pending_count(&self) -> usize {
        self.pending.values().map(BTreeMap::len).sum()
    }
}

impl RowWriter<'_> {
    /// Runs the pending actions and those that they cause.
    pub(super) fn run_actions(&mut self) -> Result<(), SqlError> {
        self.finish_updates()?;
        let schema = self.connection.schema();
        let mut update_round_count = 0;
        self.references.is_running_actions = true;
        self.check_restrictions()?;
        while let Some(((child, position), changes)) = self.references.pending.pop_first() {
            // Deletions always end, but nothing else bounds the updates of foreign keys in a cycle.
            update_round_count += usize::from(changes.values().any(|it| it.after.is_some()));
            if update_round_count > MAX_CASCADE_UPDATE_ROUNDS {
                return Err(SqlError::Limit(format!(
                    "ON UPDATE actions did not end after {MAX_CASCADE_UPDATE_ROUNDS} rounds"
                )));
            }
            let child = schema.require_table(child)?;
            self.run_round(child, position, &changes)?;
            if self.references.has_assigned_references {
                self.run_round_for_assigned_cells(child, position, &changes)?;
            }
        }
        let references = &mut self.references;
        (references.is_running_actions, references.has_assigned_references) = (false, false);
        references.origins = RowOrigins::default();
        Ok(())
    }

    /// Enforces `RESTRICT` for the statement's own changes, before an action can remove a child.
    fn check_restrictions(&mut self) -> Result<(), SqlError> {
        for ((child, position), mut changes) in std::mem::take(&mut self.references.pending) {
            let table = self.connection.schema().require_table(child)?;
            let is_restricted = |_: &Key, change: &mut ParentChange| {
                change.get_effect(&table.foreign_keys[position]) == ChildEffect::Reject
            };
            let restricted: BTreeMap<_, _> = changes.extract_if(.., is_restricted).collect();
            if !restricted.is_empty() {
                self.run_round(table, position, &restricted)?;
            }
            if !changes.is_empty() {
                self.references.pending.insert((child, position), changes);
            }
        }
        Ok(())
    }

    /// Applies `changes` to the rows that referred to those parents through the key at `position`.
    fn run_round(
        &mut self,
        child: &Arc<TableSchema>,
        position: usize,
        changes: &BTreeMap<Key, ParentChange>,
    ) -> Result<(), SqlError> {
        let (foreign_key, nodes) = (&child.foreign_keys[position], self.buffer.nodes);
        let (start, columns) = (self.buffer.flush_table(child.id)?.clone(), &foreign_key.columns);
        for (reference, change) in changes {
            self.reads.record_lookup(child.id, columns, &change.original);
            let mut keys =
                start.find_keys(nodes, child, columns, &change.original, get_row_limit())?;
            charge_lookups(keys.len())?;
            let origins = &self.references.origins;
            let ids = origins.list_changed_children(child.id, position, reference);
            keys.extend(ids.into_iter().filter_map(|id| origins.get_key(id).cloned()));
            for key in keys {
                self.interrupt.check()?;
                let Some(row) = self.buffer.get_row(child.id, &key)? else { continue };
                let origins = &self.references.origins;
                let cells =
                    origins.list_cells(origins.find_id(child.id, &key), child, columns, &row);
                if change.is_parent_of(foreign_key, &cells) {
                    self.run_action(child, foreign_key, key, row, change)?;
                }
            }
        }
        self.finish_updates()
    }

    /// Applies `changes` to the rows that the statement has pointed at a key which no parent has any
    /// longer, as in `SET id = 5, parent = 1 WHERE id = 1`.
    fn run_round_for_assigned_cells(
        &mut self,
        child: &Arc<TableSchema>,
        position: usize,
        changes: &BTreeMap<Key, ParentChange>,
    ) -> Result<(), SqlError> {
        let (foreign_key, nodes) = (&child.foreign_keys[position], self.buffer.nodes);
        let ForeignKey { columns, parent_table, parent_columns, .. } = foreign_key;
        let parent = self.connection.schema().require_table(*parent_table)?;
        self.buffer.flush_table(parent.id)?;
        let start = self.buffer.flush_table(child.id)?.clone();
        for change in changes.values() {
            if !start.find_keys(nodes, parent, parent_columns, &change.original, 1)?.is_empty() {
                continue;
            }
            let keys = start.find_keys(nodes, child, columns, &change.original, get_row_limit())?;
            charge_lookups(keys.len())?;
            for key in keys {
                self.interrupt.check()?;
                let Some(row) = self.buffer.get_row(child.id, &key)? else { continue };
                let origins = &self.references.origins;
                let cells =
                    origins.list_cells(origins.find_id(child.id, &key), child, columns, &row);
                if cells.iter().any(|cell| cell.is_assigned) {
                    self.run_action(child, foreign_key, key, row, change)?;
                }
            }
        }
        self.finish_updates()
    }

    /// Applies the action of `foreign_key` for `change` to `before`, the row `key` of `child`.
    fn run_action(
        &mut self,
        child: &Arc<TableSchema>,
        foreign_key: &ForeignKey,
        key: Key,
        before: Row,
        change: &ParentChange,
    ) -> Result<(), SqlError> {
        let columns: Vec<_> = child.get_column_indexes(&foreign_key.columns).collect();
        self.record_link(child, foreign_key, &key, change)?;
        let values = match change.get_effect(foreign_key) {
            ChildEffect::Verify => return Ok(()),
            ChildEffect::Reject => {
                return Err(create_restrict_violation(child, foreign_key, &key).into());
            }
            ChildEffect::Delete => return self.delete_row(child, key, before),
            ChildEffect::Assign(ChildValue::Parent) => {
                compute_cascaded_cells(child, &columns, &key, &before, change)?
            }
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

    /// Records that `change` causes an action on the row `key` of `child`.
    fn record_link(
        &mut self,
        child: &TableSchema,
        foreign_key: &ForeignKey,
        key: &Key,
        change: &ParentChange,
    ) -> Result<(), SqlError> {
        let parent = RowId { table: foreign_key.parent_table, key: change.key.clone() };
        let columns = change.after.as_ref().map(|_| foreign_key.parent_columns.clone());
        let cause =
            LinkedCells::new(parent, columns.unwrap_or_default()).trace(change.source.clone());
        let row = RowId { table: child.id, key: key.clone() };
        let source = self.operations.find_source(&row)?;
        let action =
            LinkedCells { is_action: true, ..LinkedCells::new(row, foreign_key.columns.clone()) }
                .trace(source);
        match cause.zip(action) {
            Some((cause, action)) => self.operations.record_link(&cause, &action),
            None => Ok(()),
        }
    }

    /// Runs the remaining actions, checks the foreign keys of everything that changed since `start`,
    /// and returns the resulting snapshot, the reads of the matched rows, and the unchanged rows.
    pub(super) fn finish(
        mut self,
        start: &Snapshot,
    ) -> Result<(Snapshot, ReadLog, Vec<RowId>), SqlError> {
        self.run_actions()?;
        let nodes = self.buffer.nodes;
        *self.buffer.has_stored_chunks |= self.operations.has_stored_chunks();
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
                    self.reads.record_violation(&end, &violation)?;
                    return Err(violation.into());
                }
            }
        }
        let (mut log, unchanged_rows) = self.reads.finish_statement();
        log.operations = self.operations.finish()?;
        Ok((end, log, unchanged_rows))
    }
}

/// Returns the cells in `columns` with which `row`, the row `key` of `child`, follows `change`.
fn compute_cascaded_cells(
    child: &TableSchema,
    columns: &[usize],
    key: &Key,
    row: &Row,
    change: &ParentChange,
) -> Result<Vec<Value>, SqlError> {
    let parent_cells = change.original.iter().zip(change.after.iter().flatten());
    let compute_cell = |(&index, (original, after)): (&usize, (&Value, &Value))| {
        let current = &row[index];
        if original == after {
            // Another foreign key may have changed the cell before it changes that of the parent.
            Ok(current.clone())
        } else if current == original || current == after || after.is_null() {
            Ok(after.clone())
        } else {
            Err(SqlError::Invalid(format!(
                "foreign key actions assign both {} and {} to {}.{} in row {}",
                current.to_sql_literal(),
                after.to_sql_literal(),
                child.name,
                child.columns[index].name,
                child.format_key(key)
            )))
        }
    };
    columns.iter().zip(parent_cells).map(compute_cell).collect()
}
