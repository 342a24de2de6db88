//! Compares what two states of a branch do with the rows that both have.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use anabranch_table::{Key, RowId, SchemaVersion, Value};
use itertools::Itertools;

use super::lost_cells::LostCells;
use super::successors::Successors;
use super::{ConsequenceCheck, VersionedRow};
use crate::Result;
use crate::history::get_table;

type RowVisitor<'a> = &'a mut dyn FnMut(VersionedRow) -> Result<ControlFlow<()>>;

/// Finds the rows that the checked migration keeps in `before`, and removes or rekeys in `after`.
#[derive(Clone, Copy)]
pub(super) struct Bystanders<'a>(pub ConsequenceCheck<'a>);

impl Bystanders<'_> {
    /// Visits a superset of the affected rows, at a cost that follows the difference of the bases.
    pub fn visit_candidates(self, visit: RowVisitor) -> Result<()> {
        let ConsequenceCheck { history, before, after, version } = self.0;
        let (Some(old_run), Some(run)) = (before.get_run(version), after.get_run(version)) else {
            return Ok(());
        };
        let (nodes, plan) = (history.get_nodes(), history.get_plan(after, version)?);
        let (data_flow, lineage_map) = (plan.get_data_flow(), plan.lineage_map());
        let (mut derived_rows, mut replaced_rows) = (None, None);
        for (&table, old_rows) in &before.get_state(version)?.base {
            // A row that takes the key of another one shows as an update.
            let includes_updates = data_flow.can_drop_rows()
                && (!lineage_map.is_identity(table) || data_flow.has_untraced_copies());
            for difference in old_rows.diff(nodes, &after.get_state(version)?.get_base_tree(table))
            {
                let difference = difference?;
                let is_removed = difference.after.is_none();
                if !is_removed && (difference.before.is_none() || !includes_updates) {
                    continue;
                }
                let row = (version, RowId { table, key: Key(difference.key) });
                let mut candidates = self.list_surviving_sources(&row)?;
                let is_untraced = data_flow.has_untraced_copies()
                    && self.0.create_tracer(before).list_sources(&row)?.is_empty();
                if is_untraced && !is_removed {
                    let replaced_rows = match &replaced_rows {
                        Some(rows) => rows,
                        None => replaced_rows.insert(self.list_replaced_copies()?),
                    };
                    candidates.extend(replaced_rows.contains(&row.1).then_some(row));
                } else if is_untraced {
                    let derived_rows = match &derived_rows {
                        Some(rows) => rows,
                        None => derived_rows.insert(self.list_rows_derived_from_changes()?),
                    };
                    candidates.extend((!derived_rows.contains(&row)).then_some(row));
                }
                for candidate in candidates {
                    if visit(candidate)?.is_break() {
                        return Ok(());
                    }
                }
            }
        }
        // A row can leave a group of collapsed rows without changing the group's survivor.
        for row in
            lineage_map.stream_regrouped_sources(nodes, old_run.get_lineage(), run.get_lineage())
        {
            for candidate in self.list_survivors((SchemaVersion(version.0 - 1), row?))? {
                if visit(candidate)?.is_break() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Traces a base row of `before` back to the newest rows that `after` still has.
    fn list_surviving_sources(self, row: &VersionedRow) -> Result<Vec<VersionedRow>> {
        let mut survivors = Vec::new();
        for source in self.0.create_tracer(self.0.before).list_exact_sources(row)? {
            survivors.extend(self.list_survivors(source)?);
        }
        Ok(survivors)
    }

    /// Returns `row` if `after` has it, and its surviving sources unless a commit deleted it.
    pub fn list_survivors(self, row: VersionedRow) -> Result<Vec<VersionedRow>> {
        let after = self.0.create_tracer(self.0.after);
        match after.read_head_value(&row)? {
            Some(_) => Ok(vec![row]),
            None if after.is_in_base(&row)? => Ok(Vec::new()),
            None => self.list_surviving_sources(&row),
        }
    }

    /// Returns the removed base rows that were computed from a changed row of the previous version.
    fn list_rows_derived_from_changes(self) -> Result<BTreeSet<VersionedRow>> {
        let ConsequenceCheck { history, before, after, version } = self.0;
        let (plan, mut derived_rows) = (history.get_plan(before, version)?, BTreeSet::new());
        let Some(run) = before.get_run(version) else { return Ok(derived_rows) };
        let (passage, previous) =
            (plan.get_passage(history.get_context(), run)?, SchemaVersion(version.0 - 1));
        for (&table, trees) in &before.get_state(previous)?.head {
            let rows = after.get_state(previous)?.get_head_tree(table);
            for difference in trees.rows.diff(history.get_nodes(), &rows) {
                for row in passage.find_derived_rows(&RowId { table, key: Key(difference?.key) })? {
                    let row = (version, row);
                    if !self.0.create_tracer(after).is_in_base(&row)? {
                        derived_rows.insert(row);
                    }
                }
            }
        }
        Ok(derived_rows)
    }

    /// Returns the base rows without lineage that were copies of an unchanged row, and are now copies
    /// of a changed one.
    fn list_replaced_copies(self) -> Result<BTreeSet<RowId>> {
        let mut rows = BTreeSet::new();
        self.0.visit_untraced_copies(&BTreeSet::new(), |copy| {
            rows.extend(copy.old_sources.is_none().then_some(copy.row));
            Ok(())
        })?;
        Ok(rows)
    }

    /// Returns the successors of `row` in `before` and in `after`, if it had any in `before`.
    fn trace_both(self, row: &VersionedRow) -> Result<Option<(Successors, Successors)>> {
        let trace_row = |branch| self.0.create_tracer(branch).trace_row(row);
        let Some(old) = trace_row(self.0.before)?.filter(|old| !old.outputs.is_empty()) else {
            return Ok(None);
        };
        Ok(trace_row(self.0.after)?.map(|new| (old, new)))
    }

    /// Returns whether this migration is the first after which `row` has none of its former keys,
    /// in any table, or loses cells that it had kept.
    pub fn is_affected(self, row: &VersionedRow) -> Result<bool> {
        let keeps_key = |old: &BTreeSet<RowId>, new: &BTreeSet<RowId>| {
            let old_keys: BTreeSet<_> = old.iter().map(|row| &row.key).collect();
            new.iter().any(|row| old_keys.contains(&row.key))
        };
        if row.0 == self.0.version {
            // Such a row has no lineage, and is a candidate only if it was removed or replaced.
            let read_row = |branch| self.0.history.get_base_row(branch, row.0, &row.1);
            let old_row = read_row(self.0.before)?;
            return Ok(old_row.is_some() && old_row != read_row(self.0.after)?);
        }
        let Some((old, new)) = self.trace_both(row)? else { return Ok(false) };
        Ok(new.is_dropped()
            || (keeps_key(&old.inputs, &new.inputs) && !keeps_key(&old.outputs, &new.outputs))
            || LostCells(self.0).is_losing(row, &new, false)?)
    }

    /// Returns whether the affected `row` is only renumbered, or only follows a row that it refers to.
    pub fn is_harmless_move(self, row: &VersionedRow) -> Result<bool> {
        let Some(successors) = self.trace_both(row)?.filter(|(_, new)| !new.outputs.is_empty())
        else {
            return Ok(false);
        };
        if row.0 == self.0.version || LostCells(self.0).is_losing(row, &successors.1, false)? {
            return Ok(false);
        }
        if self.has_ordinal(&successors)? {
            return Ok(true);
        }
        self.has_moved_parent(row)
    }

    /// Returns whether a parent of `row` has moved. A parent that an earlier migration moved has one key
    /// in both states only before that migration, so the sources of `row` are examined too.
    fn has_moved_parent(self, row: &VersionedRow) -> Result<bool> {
        for parent in self.list_parents(row)? {
            if let Some(successors) = self.trace_both(&(row.0, parent))?
                && (successors.0.outputs != successors.1.outputs
                    || self.has_ordinal(&successors)?)
            {
                return Ok(true);
            }
        }
        if row.0
            > self.0.after.get_oldest_held_version().max(self.0.before.get_oldest_held_version())
        {
            for source in self.0.create_tracer(self.0.after).list_exact_sources(row)? {
                if self.has_moved_parent(&source)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns whether the migration numbers the row among identical ones, in either state.
    fn has_ordinal(self, (old, new): &(Successors, Successors)) -> Result<bool> {
        for (branch, successors) in [(self.0.before, old), (self.0.after, new)] {
            for output in &successors.outputs {
                let row = (self.0.version, output.clone());
                let sources = self.0.create_tracer(branch).list_sources(&row)?;
                if sources.iter().any(|source| source.is_one_of_identical) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns the rows that `row` may refer to: through a foreign key or, since many schemas
    /// declare none, by having their whole primary key in one cell.
    fn list_parents(self, (version, row): &VersionedRow) -> Result<Vec<RowId>> {
        let head = self.0.history.get_head_at(self.0.after, *version)?;
        let (nodes, table) = (self.0.history.get_nodes(), get_table(&head.schema, row.table)?);
        let Some(cells) = head.get_row(nodes, row.table, &row.key)? else { return Ok(Vec::new()) };
        let mut parents = Vec::new();
        for key in &table.foreign_keys {
            let indexes = table.get_column_indexes(&key.columns);
            let values = indexes.map(|index| cells[index].clone()).collect_vec();
            if !values.iter().any(Value::is_null) {
                let parent = get_table(&head.schema, key.parent_table)?;
                let keys = head.find_keys(nodes, parent, &key.parent_columns, &values, 1)?;
                parents.extend(keys.into_iter().map(|key| RowId { table: parent.id, key }));
            }
        }
        for parent in head.schema.tables.values() {
            let Ok(index) = parent.get_column_indexes(&parent.primary_key).exactly_one() else {
                continue;
            };
            for (column, value) in table.columns.iter().zip(&cells) {
                if column.column_type == parent.columns[index].column_type && !value.is_null() {
                    parents.push(RowId { table: parent.id, key: Key::from_values([value]) });
                }
            }
        }
        parents.retain(|parent| parent != row);
        Ok(parents)
    }
}
