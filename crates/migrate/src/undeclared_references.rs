//! Finds the columns that seem to refer to the keys which a `REKEY` replaces, without a foreign key.

use anabranch_table::{Column, ColumnType, Key, Snapshot, TableSchema, diff_rows};
use anabranch_tree::{LayeredTree, NodeStore};
use serde::Serialize;

use crate::plan::apply_state;
use crate::step::{Operation, Step};
use crate::{MigrationRun, Plan, Result};

/// The number of values of one column that are looked up.
const SAMPLE_SIZE: u64 = 1000;

/// A column of the output that still holds keys which a `REKEY` has replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct UndeclaredReference {
    /// The column's table.
    pub table: String,
    /// The column.
    pub column: String,
    /// The rekeyed table.
    pub parent_table: String,
    /// Its key column.
    pub parent_column: String,
    /// The number of the column's first values other than NULL that were looked up.
    pub sampled_count: u64,
    /// The number of those that are old keys.
    pub matching_count: u64,
}

/// A table before its `REKEY`, whose primary key is the one column that is replaced.
struct OldKeys<'a> {
    table: &'a TableSchema,
    column: &'a Column,
    rows: LayeredTree,
}

impl Plan {
    /// Returns the columns without a foreign key whose values match the keys that `run` has replaced.
    pub fn find_undeclared_references(
        &self,
        nodes: &NodeStore,
        run: &MigrationRun,
    ) -> Result<Vec<UndeclaredReference>> {
        let (output, state) = (run.get_output(self), self.check_run(run)?);
        let (mut tables, mut references) = (state.input.clone(), Vec::new());
        for (step, step_state) in self.get_data_flow().steps.iter().zip(&state.steps) {
            if let Some((table, column)) = find_replaced_key(step) {
                let input = Snapshot::from_canonical(step.input_schema.clone(), &tables);
                let keys = OldKeys { table, column, rows: input.get_rows_tree(table.id) };
                for child in output.schema.tables.values() {
                    references.extend(keys.sample_columns(
                        nodes,
                        child,
                        &output.get_rows_tree(child.id),
                    )?);
                }
            }
            apply_state(&mut tables, step, step_state);
        }
        Ok(references)
    }
}

fn find_replaced_key(step: &Step) -> Option<(&TableSchema, &Column)> {
    let Operation::Regroup(regroup) = &step.operation else { return None };
    let key = regroup.producers.first()?.content_key.as_ref().filter(|_| !regroup.is_insert)?;
    let table =
        step.input_schema.get_table(step.table.id).filter(|it| it.primary_key == [key.column])?;
    Some((table, table.get_column(key.column)?))
}

impl OldKeys<'_> {
    fn is_candidate(&self, child: &TableSchema, column: &Column) -> bool {
        let is_declared = child.foreign_keys.iter().any(|key| key.columns.contains(&column.id));
        // Such a column is the table's own ID, whose values can equal the keys by chance.
        let is_own_key = child.primary_key == [column.id] && column.name == self.column.name;
        let has_key_type =
            [self.column.column_type, ColumnType::Text].contains(&column.column_type);
        has_key_type && !is_declared && !is_own_key && !column.is_hidden
    }

    fn sample_columns(
        &self,
        nodes: &NodeStore,
        child: &TableSchema,
        rows: &LayeredTree,
    ) -> Result<Vec<UndeclaredReference>> {
        let columns =
            child.columns.iter().enumerate().filter(|(_, it)| self.is_candidate(child, it));
        let create_sample = |(index, column): (usize, &Column)| {
            let reference = UndeclaredReference {
                table: child.name.clone(),
                column: column.name.clone(),
                parent_table: self.table.name.clone(),
                parent_column: self.column.name.clone(),
                sampled_count: 0,
                matching_count: 0,
            };
            (index, reference)
        };
        let (mut samples, empty) =
            (Vec::from_iter(columns.map(create_sample)), LayeredTree::default());
        for change in diff_rows(nodes, child, &empty, rows) {
            if samples.iter().all(|(_, sample)| sample.sampled_count == SAMPLE_SIZE) {
                break;
            }
            let Some(cells) = change?.after else { continue };
            for (index, sample) in &mut samples {
                if sample.sampled_count < SAMPLE_SIZE && !cells[*index].is_null() {
                    sample.sampled_count += 1;
                    let Ok(value) = self.column.column_type.coerce(cells[*index].clone()) else {
                        continue;
                    };
                    sample.matching_count +=
                        u64::from(self.rows.contains_key(nodes, &Key::from_values([&value]))?);
                }
            }
        }
        // Some values of almost any column of small numbers are integer keys.
        let divisor =
            if self.column.column_type == ColumnType::Integer { 2 } else { SAMPLE_SIZE + 1 };
        let samples = samples.into_iter().map(|(_, sample)| sample);
        Ok(samples.filter(|it| it.matching_count > it.sampled_count / divisor).collect())
    }
}
