//! Finds the cells that a migration leaves unchanged in one state, and overwrites in another.

use std::ops::ControlFlow;

use anabranch_migrate::Plan;
use anabranch_table::{
    Column, ColumnId, Key, MergeRule, Row, RowId, SchemaVersion, TableSchema, Value,
};
use itertools::Itertools;

use super::{ConsequenceCheck, VersionedRow};
use crate::changeset::read_row;
use crate::history::get_table;
use crate::{Branch, Result};

/// Receives a row of the version before the migration, and the name of its overwritten column.
pub(super) type CellVisitor<'a> = &'a mut dyn FnMut(VersionedRow, &str) -> Result<ControlFlow<()>>;

/// Compares the bases of `before` and `after`.
#[derive(Clone, Copy)]
pub(super) struct OverwrittenCells<'a> {
    pub check: ConsequenceCheck<'a>,
    /// The oldest version of the late writes. A later migration has added the columns that it lacks.
    pub oldest_version: SchemaVersion,
}

impl OverwrittenCells<'_> {
    /// Visits each row with such a cell, at a cost that follows the difference of the bases.
    pub fn visit_rows(self, visit: CellVisitor) -> Result<()> {
        let ConsequenceCheck { history, before, after, version } = self.check;
        let plan = history.get_plan(after, version)?;
        for (&id, old_rows) in
            before.get_state(version)?.base.iter().filter(|it| !plan.keeps_cells(*it.0))
        {
            let (output, rows) =
                (get_table(plan.schema(), id)?, after.get_state(version)?.get_base_tree(id));
            for input in plan.previous_schema().tables.values() {
                let columns = list_continued_columns(&plan, input, output);
                for difference in
                    old_rows.diff(history.get_nodes(), &rows).take_while(|_| !columns.is_empty())
                {
                    let difference = difference?;
                    if difference.before.is_none() || difference.after.is_none() {
                        continue;
                    }
                    let row = RowId { table: id, key: Key(difference.key) };
                    if let Some(source) = self.find_source(input, &row)?
                        && let Some(column) = self.find_overwritten_column(
                            [input, output],
                            [&source, &row],
                            &columns,
                        )?
                        && visit((SchemaVersion(version.0 - 1), source), column)?.is_break()
                    {
                        return Ok(());
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns the row of `input` that the base row `row` continues in both states. Without lineage,
    /// as after a rebuild through a window function, that is the row with its key.
    fn find_source(self, input: &TableSchema, row: &RowId) -> Result<Option<RowId>> {
        let ConsequenceCheck { before, after, version, .. } = self.check;
        let list_sources = |branch| -> Result<Vec<RowId>> {
            let sources = self.check.create_tracer(branch).list_sources(&(version, row.clone()))?;
            Ok(sources.into_iter().map(|source| source.row).collect())
        };
        let sources = list_sources(before)?;
        if sources != list_sources(after)? {
            return Ok(None);
        }
        Ok(match &sources[..] {
            [] => Some(RowId { table: input.id, key: row.key.clone() }),
            [source] if source.table == input.id => Some(source.clone()),
            _ => None,
        })
    }

    /// Returns the name in `input` of a cell that `source` has in both states, and `row` only in `before`.
    fn find_overwritten_column<'t>(
        self,
        [input, output]: [&'t TableSchema; 2],
        [source, row]: [&RowId; 2],
        columns: &[(usize, usize)],
    ) -> Result<Option<&'t str>> {
        let ConsequenceCheck { history, before, after, version } = self.check;
        let read_cells = |branch: &Branch| -> Result<_> {
            let rows = branch.get_state(SchemaVersion(version.0 - 1))?.get_head_tree(input.id);
            let cells = read_row(history.get_nodes(), input, &rows, &source.key)?;
            Ok(cells.zip(history.get_base_row(branch, version, row)?))
        };
        let Some(((old_input, old_output), (new_input, new_output))) =
            read_cells(before)?.zip(read_cells(after)?)
        else {
            return Ok(None);
        };
        for &(input_index, index) in columns {
            let column = &output.columns[index];
            let (input_column, value) = (&input.columns[input_index], &old_input[input_index]);
            if old_output[index] != new_output[index]
                && *value == new_input[input_index]
                && column.merge_rule != Some(MergeRule::Sum)
                && column.column_type.coerce(value.clone()).is_ok_and(|it| it == old_output[index])
                && !self.is_unset(input, input_column, value)?
                && !self.has_same_parent(output, column.id, [&old_output, &new_output])?
            {
                return Ok(Some(&input_column.name));
            }
        }
        Ok(None)
    }

    /// Returns whether `column` is part of a reference that leads to the same parent in `rows`, which
    /// are those of `before` and `after`. Only the key of that parent has then changed.
    fn has_same_parent(
        self,
        table: &TableSchema,
        column: ColumnId,
        rows: [&Row; 2],
    ) -> Result<bool> {
        let ConsequenceCheck { history, before, after, version } = self.check;
        let schema = history.get_schema(after, version)?;
        for foreign_key in table.foreign_keys.iter().filter(|it| it.columns.contains(&column)) {
            let parent = get_table(&schema, foreign_key.parent_table)?;
            let find_child_column = |id| {
                let index = foreign_key.parent_columns.iter().position(|it| it == id)?;
                Some(foreign_key.columns[index])
            };
            let columns: Option<Vec<_>> =
                parent.primary_key.iter().map(find_child_column).collect();
            let Some(columns) = columns.filter(|it| it.contains(&column)) else { continue };
            let list_sources = |branch, cells: &Row| -> Result<Vec<RowId>> {
                let key = Key::from_values(table.select_cells(&columns, cells));
                let row = (version, RowId { table: parent.id, key });
                let sources = self.check.create_tracer(branch).list_sources(&row)?;
                Ok(sources.into_iter().map(|source| source.row).collect())
            };
            let sources = list_sources(before, rows[0])?;
            if !sources.is_empty() && sources == list_sources(after, rows[1])? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether `value` is NULL, or the default of a column that a migration after the late writes
    /// has added. Replacing it loses nothing.
    fn is_unset(self, table: &TableSchema, column: &Column, value: &Value) -> Result<bool> {
        if value.is_null() || *value != column.absent_value {
            return Ok(value.is_null());
        }
        let schema = self.check.history.get_schema(self.check.after, self.oldest_version)?;
        Ok(schema.get_table(table.id).is_none_or(|table| table.get_column(column.id).is_none()))
    }
}

/// Returns the index of each column of `input`, paired with that of a column of `output` that continues it.
/// A column that its table loses is continued by those that are computed from it.
fn list_continued_columns(
    plan: &Plan,
    input: &TableSchema,
    output: &TableSchema,
) -> Vec<(usize, usize)> {
    let data_flow = plan.get_data_flow();
    let successor =
        data_flow.find_successor_table(input.id).and_then(|it| plan.schema().get_table(it));
    let is_computed_from = |target: ColumnId, source: ColumnId| {
        data_flow.trace_column(output.id, target).contains(&(input.id, source))
    };
    let is_successor = successor.is_some_and(|table| table.id == output.id);
    let mut keys = output.primary_key.iter().cartesian_product(&input.primary_key);
    if !is_successor && !keys.any(|(&target, &source)| is_computed_from(target, source)) {
        return Vec::new();
    }
    let mut pairs = Vec::new();
    for (index, column) in input.columns.iter().enumerate() {
        let kept_index = successor.and_then(|table| {
            let by_id = table.get_column_index(column.id).filter(|_| table.id == input.id);
            by_id.or_else(|| table.find_visible_column_index(&column.name))
        });
        match kept_index {
            Some(target) => pairs.extend(is_successor.then_some((index, target))),
            None if input.is_key_column(index) => {}
            None => {
                let targets =
                    output.columns.iter().positions(|it| is_computed_from(it.id, column.id));
                pairs.extend(targets.map(|target| (index, target)));
            }
        }
    }
    pairs
}
