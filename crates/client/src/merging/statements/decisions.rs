//! Finds the conflicts that a user's statements decide.
//!
//! A statement can choose the very value that the merged row shows. It then changes nothing, but gives
//! the same result when it starts from the other side's row. The statements therefore run on both.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anabranch_base::ErrorCode;
use anabranch_history::resolve::ConflictedMerge;
use anabranch_history::{Conflict, ConflictKind, Side, WriteTarget};
use anabranch_sql::{RowSource, Transaction};
use anabranch_table::{ColumnId, MergeRule, Row, RowChange, RowId, Snapshot, TableSchema};
use itertools::{Itertools, izip};

use super::require_side;
use crate::{Error, Result};

/// What the statements do about one conflict.
pub(super) enum Decision {
    /// They write a row whose key is in conflict, after this side has won.
    Choose(Side),
    /// They write the cells at `indexes` of the first row. `is_complete` tells whether those are all.
    Assign { indexes: Vec<usize>, is_complete: bool },
    /// They change a row that violates a constraint, and in it the `MERGE SUM` cells `counters`.
    Correct { counters: Vec<WriteTarget> },
}

/// The runs of the statements on the merged rows, and on those of the side that they do not show.
pub(super) struct StatementRuns<'a> {
    pub merge: &'a ConflictedMerge<'a>,
    /// The merged rows.
    pub start: Snapshot,
    /// The run on `start`.
    pub result: Transaction,
    /// The rows that `result` has given another key, by their former keys.
    pub moved_rows: BTreeMap<RowId, RowId>,
    /// The parent and the child of each foreign key action in `result`, by their keys in `start`.
    pub actions: Vec<(RowId, RowId)>,
    /// The parents of `actions`, by the child.
    pub action_parents: HashMap<RowId, Vec<RowId>>,
    other: Snapshot,
    /// `None` if the statements fail on `other`.
    other_result: Option<Snapshot>,
}

/// One row before and after each run.
struct RowStates {
    before: Option<Row>,
    after: Option<Row>,
    other_before: Option<Row>,
    other_after: Option<Option<Row>>,
}

impl<'a> StatementRuns<'a> {
    /// Calls `run_statements` for the version of `conflicts`, which are those of `merge`.
    pub fn run(
        merge: &'a ConflictedMerge<'a>,
        conflicts: &[Conflict],
        run_statements: impl Fn(&Snapshot) -> Result<Transaction>,
    ) -> Result<Self> {
        let nodes = merge.history.get_nodes();
        let start = merge.history.get_head_at(merge.merged, conflicts[0].version)?;
        let (result, other) =
            (run_statements(&start)?, build_other_side(merge, conflicts, &start)?);
        let (operations, mut moved_rows) = (&result.reads.operations, BTreeMap::new());
        for entry in operations.list_sources(nodes) {
            if let (row, RowSource::Key(key)) = entry?
                && key != row.key
                && start.get_rows_tree(row.table).contains_key(nodes, &key)?
                && result.snapshot.get_rows_tree(row.table).contains_key(nodes, &row.key)?
            {
                moved_rows.insert(RowId { table: row.table, key }, row);
            }
        }
        let actions =
            operations.list_links(nodes).map_ok(|[cause, action]| (cause.row, action.row));
        let actions: Vec<_> = actions.try_collect()?;
        let action_parents = actions.iter().map(|it| (it.1.clone(), it.0.clone())).into_group_map();
        let other_result = run_statements(&other).ok().map(|it| it.snapshot);
        Ok(Self { merge, start, result, moved_rows, actions, action_parents, other, other_result })
    }

    /// Returns the rows that the statements have changed.
    pub fn list_changes(&self) -> Result<BTreeMap<RowId, RowChange>> {
        let (nodes, mut changes) = (self.merge.history.get_nodes(), BTreeMap::new());
        for table in self.start.schema.tables.values().filter(|table| !table.is_local) {
            for change in self.start.diff_table(nodes, table, &self.result.snapshot) {
                let change = change?;
                changes.insert(RowId { table: table.id, key: change.key.clone() }, change);
            }
        }
        Ok(changes)
    }

    /// Returns those of `conflicts` whose rows or cells the statements write.
    pub fn list_decisions<'c>(
        &self,
        conflicts: &'c [Conflict],
    ) -> Result<Vec<(&'c Conflict, Decision)>> {
        self.check_actions(conflicts)?;
        let children = BTreeSet::from_iter(self.actions.iter().map(|(_, child)| child));
        let mut decisions = Vec::new();
        for conflict in conflicts.iter().filter(|conflict| !conflict.rows.is_empty()) {
            let has_action = children.contains(&conflict.rows[0]);
            let decision = match conflict.kind {
                _ if conflict.is_between_cells() => self.decide_cells(conflict, has_action)?,
                ConflictKind::Cell | ConflictKind::Existence => {
                    self.decide_key(&conflict.rows[0])?
                }
                ConflictKind::Moved | ConflictKind::UntracedMove => {
                    if self.decide_key(&conflict.rows[0])?.is_some()
                        || self.changes_any_row(&conflict.rows)?
                    {
                        return Err(require_side(conflict));
                    }
                    None
                }
                _ => self.decide_constraint(conflict)?,
            };
            decisions.extend(decision.map(|decision| (conflict, decision)));
        }
        Ok(decisions)
    }

    /// Returns whether the statements have given another row the key of `row`.
    pub fn is_moved_in(&self, row: &RowId) -> Result<bool> {
        let source =
            self.result.reads.operations.find_source(self.merge.history.get_nodes(), row)?;
        let RowSource::Key(key) = source else { return Ok(false) };
        Ok(self.moved_rows.get(&RowId { table: row.table, key }) == Some(row))
    }

    /// `has_action` tells whether a foreign key action has reached the row of `conflict`.
    fn decide_cells(&self, conflict: &Conflict, has_action: bool) -> Result<Option<Decision>> {
        let (row, table) = (&conflict.rows[0], self.get_table(conflict)?);
        let RowStates { before, after, other_before, other_after } = self.read_row(row)?;
        if after.is_none()
            && matches!(other_after, Some(Some(_)))
            && has_action
            && !self.moved_rows.contains_key(row)
        {
            return Err(refuse_cascade(conflict));
        }
        let is_written = |&index: &usize| {
            let get_cell = |row: &Option<Row>| row.as_ref().map(|row| row[index].clone());
            let result = get_cell(&after);
            // The sides can have equal values, as after two increments.
            result != get_cell(&before)
                || match result == get_cell(&other_before) {
                    true => self.has_unchanged_assignment(row, &[table.columns[index].id]),
                    false => other_after.as_ref().map(get_cell) == Some(result),
                }
        };
        let (indexes, unwritten): (Vec<_>, Vec<_>) =
            list_column_indexes(conflict, table).into_iter().partition(is_written);
        if indexes.is_empty() {
            return Ok(None);
        }
        // No write supersedes an increment.
        if indexes.iter().any(|&index| table.columns[index].merge_rule == Some(MergeRule::Sum)) {
            if !unwritten.is_empty() {
                return Err(refuse_partial_write(conflict, table, &unwritten));
            }
            return Ok(Some(Decision::Choose(self.get_shown_side())));
        }
        Ok(Some(Decision::Assign { indexes, is_complete: unwritten.is_empty() }))
    }

    /// A write chooses the side whose row is shown, or the only side with one. A delete chooses the side
    /// without one.
    fn decide_key(&self, row: &RowId) -> Result<Option<Decision>> {
        let RowStates { before, after, other_before, other_after } = self.read_row(row)?;
        if after == before
            && !self.has_unchanged_assignment(row, &[])
            && (after == other_before || other_after.as_ref() != Some(&after))
        {
            return Ok(None);
        }
        let keeps_row =
            self.moved_rows.contains_key(row) || (after.is_some() && !self.is_moved_in(row)?);
        let is_other_chosen = before.is_some() != keeps_row && other_before.is_some() == keeps_row;
        let side = self.get_shown_side();
        Ok(Some(Decision::Choose(if is_other_chosen { side.to_opposite() } else { side })))
    }

    fn decide_constraint(&self, conflict: &Conflict) -> Result<Option<Decision>> {
        let (child, table) = (&conflict.rows[0], self.get_table(conflict)?);
        let indexes = list_column_indexes(conflict, table);
        let column_ids = indexes.iter().map(|&index| table.columns[index].id).collect_vec();
        // Assigning such a reference, even its present value, chooses the row that has the key.
        if conflict.kind == ConflictKind::ReusedKey
            && self.has_unchanged_assignment(child, &column_ids)
        {
            return Ok(Some(Decision::Assign { indexes, is_complete: true }));
        }
        // The children refer to the removed parent, and a new row under its key would be another one.
        if let (ConflictKind::ForeignKey, [_, .., parent]) = (conflict.kind, &conflict.rows[..])
            && let RowStates { before: None, after: Some(_), .. } = self.read_row(parent)?
            && !self.is_moved_in(parent)?
        {
            for side in [Side::Ours, Side::Theirs] {
                if self.merge.find_side_row(side, conflict.version, parent)?.flatten().is_some() {
                    return Ok(Some(Decision::Choose(side)));
                }
            }
        }
        let mut counters = Vec::new();
        for row in &conflict.rows {
            let RowStates { before: Some(before), after: Some(after), .. } = self.read_row(row)?
            else {
                continue;
            };
            let key = WriteTarget::from_key(conflict.version, row.clone());
            let columns =
                izip!(&self.start.schema.require_table(row.table)?.columns, before, after);
            let changed =
                columns.filter(|it| it.0.merge_rule == Some(MergeRule::Sum) && it.1 != it.2);
            counters.extend(changed.map(|(column, ..)| key.with_column(Some(column.id))));
        }
        Ok(self.changes_any_row(&conflict.rows)?.then_some(Decision::Correct { counters }))
    }

    pub fn get_shown_side(&self) -> Side {
        self.merge.incoming_side.to_opposite()
    }

    fn get_table(&self, conflict: &Conflict) -> Result<&TableSchema> {
        Ok(self.start.schema.require_table(conflict.rows[0].table)?)
    }

    fn read_row(&self, row: &RowId) -> Result<RowStates> {
        let nodes = self.merge.history.get_nodes();
        let get_row = |rows: &Snapshot| rows.get_row(nodes, row.table, &row.key);
        Ok(RowStates {
            before: get_row(&self.start)?,
            after: get_row(&self.result.snapshot)?,
            other_before: get_row(&self.other)?,
            other_after: self.other_result.as_ref().map(get_row).transpose()?,
        })
    }

    fn changes_any_row(&self, rows: &[RowId]) -> Result<bool> {
        let states = rows.iter().map(|row| self.read_row(row));
        states.process_results(|mut states| states.any(|it| it.before != it.after))
    }

    /// Returns whether the statements assigned a cell of `row` the value that it had. Unless `columns`
    /// is empty, the cell must be in one of them.
    pub fn has_unchanged_assignment(&self, row: &RowId, columns: &[ColumnId]) -> bool {
        let cells = self.result.read_set.as_ref().and_then(|it| it.assigned_cells.as_ref());
        let assigned = cells.and_then(|cells| cells.get(row));
        assigned.is_some_and(|it| columns.is_empty() || columns.iter().any(|id| it.contains(id)))
    }
}

/// Returns `merged` with the row of each write conflict as the side has it that `merged` does not show.
fn build_other_side(
    merge: &ConflictedMerge,
    conflicts: &[Conflict],
    merged: &Snapshot,
) -> Result<Snapshot> {
    let (history, version, mut other) = (merge.history, merged.schema.version, merged.clone());
    let write_conflicts = conflicts.iter().filter(|conflict| conflict.kind.is_write_conflict());
    for (kind, row) in write_conflicts.filter_map(|it| Some((it.kind, it.rows.first()?))) {
        let before = other.get_row(history.get_nodes(), row.table, &row.key)?;
        let mut after = merge.find_side_row(merge.incoming_side, version, row)?.flatten();
        if after.is_none() && kind == ConflictKind::Cell {
            // That side has the row under another key, or lacks it. Its value is in the base.
            after = history.get_base_row(merge.merged, version, row)?.or(before.clone());
        }
        let change = RowChange { key: row.key.clone(), before, after };
        other.apply_changes(history.get_nodes(), &[(row.table, [change])])?;
    }
    Ok(other)
}

fn list_column_indexes(conflict: &Conflict, table: &TableSchema) -> Vec<usize> {
    conflict.columns.iter().filter_map(|name| table.find_column_index(name)).collect()
}

/// Returns the error for statements that write a conflicting counter, and not the `unwritten` cells of
/// its conflict. The choice of a side would decide those too.
fn refuse_partial_write(conflict: &Conflict, table: &TableSchema, unwritten: &[usize]) -> Error {
    let names = unwritten.iter().map(|&index| &table.columns[index].name).join(", ");
    let message = format!(
        "the statements write a MERGE SUM cell of a conflict, but not {names}: {}",
        conflict.message
    );
    let hint = format!("also assign {names} in the statements");
    Error::refuse_with_hint(ErrorCode::Usage, message, hint)
}

/// Returns the error for a cascade that reaches the row of `conflict` through only one side's reference.
fn refuse_cascade(conflict: &Conflict) -> Error {
    let message = format!(
        "the statements cascade to a row that has another parent on one side: {}",
        conflict.message
    );
    let hint =
        "begin the statements with an UPDATE of that reference, or with a DELETE of that row";
    Error::refuse_with_hint(ErrorCode::Usage, message, hint)
}
