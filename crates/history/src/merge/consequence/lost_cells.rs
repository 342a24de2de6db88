//! Finds the rows that a migration removes although it keeps some trace of them.
//!
//! A count or a copy of one cell is a successor of a row, but does not replace it. A row that leaves
//! its table is therefore judged by the cells that its successors retain.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_migrate::RetainedCells;
use anabranch_table::{ColumnId, RowId, SchemaVersion, TableId, TableSchema, Value};

use super::successors::Successors;
use super::{ConsequenceCheck, VersionedRow};
use crate::changeset::read_row;
use crate::history::get_table;
use crate::{Branch, Result};

/// The rows of one version that represent an older row.
type Representatives = BTreeMap<RowId, RetainedCells>;

#[derive(Clone, Copy)]
pub(super) struct LostCells<'a>(pub ConsequenceCheck<'a>);

impl LostCells<'_> {
    /// Returns whether the checked migration loses a cell of `row` that a late commit wrote, if
    /// `is_written`, or else loses cells that it had kept, without moving the row to another table.
    /// `successors` are those after the merge.
    pub fn is_losing(
        self,
        row: &VersionedRow,
        successors: &Successors,
        is_written: bool,
    ) -> Result<bool> {
        let ConsequenceCheck { history, before, after, .. } = self.0;
        let has_output = |table| successors.outputs.iter().any(|output| output.table == table);
        if successors.inputs.iter().all(|input| has_output(input.table)) {
            return Ok(false);
        }
        let schema = history.get_schema(after, row.0)?;
        let table = get_table(&schema, row.1.table)?;
        let read_cells = |branch: &Branch| {
            let rows = branch.get_state(row.0)?.get_head_tree(table.id);
            read_row(history.get_nodes(), table, &rows, &row.1.key)
        };
        let Some(([inputs, outputs], cells)) =
            self.trace_cells(after, row, table, false)?.zip(read_cells(after)?)
        else {
            return Ok(false);
        };
        if has_original(&outputs) {
            return Ok(false);
        }
        let mut lost = &list_columns(inputs.values()) - &list_columns(outputs.values());
        lost = &lost & &self.list_retainable_columns(row.0, table)?;
        let (old_cells, mut written) = (read_cells(before)?, BTreeSet::new());
        for (index, column) in table.columns.iter().enumerate() {
            if is_empty_value(&cells[index]) {
                lost.remove(&column.id);
            }
            let is_changed = old_cells.as_ref().is_none_or(|old| old[index] != cells[index]);
            written.extend((is_changed && !table.is_key_column(index)).then_some(column.id));
        }
        if is_written && !lost.is_disjoint(&written) {
            return Ok(true);
        }

        if lost.is_empty() && !has_original(&inputs) {
            return Ok(false);
        }
        let Some([_, old_outputs]) = self.trace_cells(before, row, table, true)? else {
            return Ok(false);
        };
        lost = &lost & &list_columns(old_outputs.values());
        if lost.is_empty() && !(has_original(&inputs) && has_original(&old_outputs)) {
            return Ok(false);
        }
        let old_tables: BTreeSet<_> = old_outputs.keys().map(|row| row.table).collect();
        let gained = outputs.iter().filter(|(row, _)| !old_tables.contains(&row.table));
        let mut moved = list_columns(gained.map(|(_, cells)| cells));
        let is_key = |column: &ColumnId| table.primary_key.contains(column);
        if !moved.is_empty() && lost.iter().all(is_key) {
            return Ok(false);
        }
        // A tombstone or a log record takes few of the cells, and a move takes most.
        moved.retain(|column| !is_key(column));
        Ok(moved.len() <= lost.len())
    }

    /// Returns the representatives of `row` directly before and after the checked migration, or
    /// `None` if a commit has deleted one. `includes_derived` applies to the checked migration.
    fn trace_cells(
        self,
        branch: &Branch,
        row: &VersionedRow,
        table: &TableSchema,
        includes_derived: bool,
    ) -> Result<Option<[Representatives; 2]>> {
        let (history, tracer) = (self.0.history, self.0.create_tracer(branch));
        let mut inputs = Representatives::new();
        let mut outputs =
            Representatives::from([(row.1.clone(), RetainedCells::from_table(table))]);
        for version in (row.0.0 + 1..=self.0.version.0).map(SchemaVersion) {
            inputs = std::mem::take(&mut outputs);
            let previous = SchemaVersion(version.0 - 1);
            let Some(groups) = tracer.group_identical_rows(previous, inputs.keys())? else {
                return Ok(None);
            };
            for group in groups.iter().flat_map(|it| it.chunk_by(|a, b| inputs[a] == inputs[b])) {
                let cells = &inputs[&group[0]];
                let Some(run) = branch.get_run(version) else {
                    outputs.extend(group.iter().map(|input| (input.clone(), cells.clone())));
                    continue;
                };
                let plan = history.get_plan(branch, version)?;
                let passage = plan.get_passage(history.get_context(), run)?;
                let includes_derived = includes_derived && version == self.0.version;
                for (output, cells) in passage.trace_cells(group, cells, includes_derived)? {
                    outputs.entry(output).or_default().add_cells(cells);
                }
            }
        }
        Ok(Some([inputs, outputs]))
    }

    /// Returns the columns of `table` of `version` that the migrations up to the checked one retain
    /// for some row. The others are dropped columns.
    fn list_retainable_columns(
        self,
        version: SchemaVersion,
        table: &TableSchema,
    ) -> Result<BTreeSet<ColumnId>> {
        let mut tables =
            BTreeMap::<TableId, _>::from([(table.id, RetainedCells::from_table(table))]);
        for version in (version.0 + 1..=self.0.version.0).map(SchemaVersion) {
            if self.0.after.get_run(version).is_some() {
                tables = self
                    .0
                    .history
                    .get_plan(self.0.after, version)?
                    .get_data_flow()
                    .trace_cells(tables);
            }
        }
        Ok(list_columns(tables.values()))
    }
}

fn has_original(rows: &Representatives) -> bool {
    rows.values().any(|cells| cells.is_original)
}

fn list_columns<'a>(rows: impl Iterator<Item = &'a RetainedCells>) -> BTreeSet<ColumnId> {
    rows.flat_map(RetainedCells::list_columns).collect()
}

/// Returns whether `value` is represented by the absence of rows, as an empty list of tags is.
fn is_empty_value(value: &Value) -> bool {
    match value {
        Value::Text(text) | Value::Json(text) => matches!(&**text, "" | "[]" | "{}"),
        value => value.is_null(),
    }
}
