//! Finds the text that a published type change converts, although a new one would refuse it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use anabranch_table::{RowChange, RowId, Snapshot, Value};
use anabranch_tree::BulkContext;

use crate::plan::apply_state;
use crate::run::RunState;
use crate::step::{Cell, Step, Validation};
use crate::{MigrationRun, Plan, Result};

/// Text that loses a sign, a leading zero or a digit as a number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LostDigits {
    /// The rows of the input that have the text, or that the row with the text is a copy of. It is empty
    /// only if the output has the table of `converted_row`.
    pub sources: Vec<RowId>,
    /// The row with the text, with the key that it has at the conversion.
    pub converted_row: RowId,
    /// The name of the column.
    pub column: String,
    /// The text as an SQL literal.
    pub literal: String,
}

impl Plan {
    /// Visits the text that loses digits in `run`, and that its cell does not have in `earlier_run`. The
    /// cost follows the difference of the runs.
    pub fn visit_lost_digits<E: From<crate::MigrateError>>(
        &self,
        context: &BulkContext,
        [earlier_run, run]: [&MigrationRun; 2],
        visit: &mut dyn FnMut(LostDigits) -> Result<ControlFlow<()>, E>,
    ) -> Result<(), E> {
        let steps = self.get_data_flow().steps;
        let Some(last_index) = steps.iter().rposition(is_converting_text) else { return Ok(()) };
        let runs = [self.check_run(earlier_run)?, self.check_run(run)?];
        let mut tables = runs.map(|run| run.input.clone());
        for (index, step) in steps[..=last_index].iter().enumerate() {
            if is_converting_text(step) {
                let [old, new] = tables
                    .each_ref()
                    .map(|it| Snapshot::from_canonical(step.input_schema.clone(), it));
                let table = &step.input_schema.tables[&step.table.id];
                let mut changed_inputs = None;
                for change in old.diff_table(context.nodes(), table, &new) {
                    let change = change.map_err(crate::MigrateError::from)?;
                    let Some(cells) = &change.after else { continue };
                    let Some((column, text)) =
                        find_lost_digits(step, change.before.as_deref(), cells)
                    else {
                        continue;
                    };
                    let converted_row = RowId { table: table.id, key: change.key };
                    let mut sources = self.lineage_map().trace_rows(
                        context.nodes(),
                        &runs[1].lineage,
                        step.transition_count,
                        vec![converted_row.clone()],
                    )?;
                    if sources.is_empty() && self.schema().get_table(table.id).is_none() {
                        let inputs = match &mut changed_inputs {
                            Some(inputs) => inputs,
                            None => changed_inputs
                                .insert(self.list_changed_inputs(context, runs, step)?),
                        };
                        // Unless a row has the text, any of them may have caused it.
                        let rows =
                            inputs.remove(&Some(text.to_owned())).or_else(|| inputs.remove(&None));
                        inputs.insert(Some(text.to_owned()), Vec::new());
                        sources = rows.unwrap_or_default();
                        if sources.is_empty() {
                            continue;
                        }
                    }
                    let literal = anabranch_table::ValueRef::Text(text).to_abbreviated_literal();
                    let column = column.to_owned();
                    if visit(LostDigits { sources, converted_row, column, literal })?.is_break() {
                        return Ok(());
                    }
                }
            }
            for (tables, run) in tables.iter_mut().zip(runs) {
                apply_state(tables, step, &run.steps[index]);
            }
        }
        Ok(())
    }

    /// Returns the input rows that differ between `runs` and can affect the table of `step`. Each is listed
    /// under `None`, and under each text that it has in the second run.
    fn list_changed_inputs(
        &self,
        context: &BulkContext,
        runs: [&RunState; 2],
        step: &Step,
    ) -> Result<BTreeMap<Option<String>, Vec<RowId>>> {
        let schema = self.previous_schema();
        let [old, new] = runs.map(|run| Snapshot::from_canonical(schema.clone(), &run.input));
        let is_input = |id| self.get_data_flow().list_dependents(id).contains(&step.table.id);
        let mut rows = BTreeMap::<_, Vec<_>>::new();
        for table in schema.tables.values().filter(|table| is_input(table.id)) {
            for change in old.diff_table(context.nodes(), table, &new) {
                let RowChange { key, after, .. } = change?;
                let texts = after.into_iter().flatten().filter_map(|cell| match cell {
                    Value::Text(text) => Some(Some(text.to_string())),
                    _ => None,
                });
                for text in texts.chain([None]) {
                    rows.entry(text).or_default().push(RowId { table: table.id, key: key.clone() });
                }
            }
        }
        Ok(rows)
    }
}

fn is_converting_text(step: &Step) -> bool {
    let mut validations = step.list_producers().iter().map(|producer| &producer.validation);
    !step.is_local && validations.any(|it| *it == Validation::AcceptLostDigits)
}

/// Returns the column and the text of a cell that `step` converts with a loss, unless `old_cells` has it.
fn find_lost_digits<'a>(
    step: &'a Step,
    old_cells: Option<&[Value]>,
    cells: &'a [Value],
) -> Option<(&'a str, &'a str)> {
    let mut columns = step.list_producers()[0].cells.iter().zip(&step.table.columns);
    columns.find_map(|(cell, column)| {
        let Cell::Source(index) = *cell else { return None };
        let Value::Text(text) = &cells[index] else { return None };
        let is_new = old_cells.is_none_or(|old| old[index] != cells[index]);
        (is_new && column.column_type.loses_digits(text)).then_some((&*column.name, &**text))
    })
}
