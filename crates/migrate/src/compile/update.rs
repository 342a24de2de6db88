//! Compiles UPDATE and DELETE, whether a statement or a cascade asks for them.

use std::sync::Arc;

use anabranch_frontend::{ConflictPolicy, Mutation, Select, quote_identifier};
use anabranch_table::{ColumnId, ColumnType, TableId, TableSchema, Value};

use super::selection::select_from_source;
use super::{Compiler, list_copying_cells};
use crate::analysis::Usage;
use crate::step::{Cell, CollisionRule, Operation, Origin, Producer, Regroup, Rewrite, Validation};
use crate::{MigrateError, Result};

/// An UPDATE or a DELETE.
pub(super) struct RowEdit {
    pub table: TableId,
    /// Yields the assigned values and the key of each matched row. `None` matches every row.
    pub select: Option<Select>,
    /// The query that determines what the assigned values depend on, if `select` also omits rows
    /// that already have those values.
    pub variation_select: Option<Select>,
    /// Each assigned column once, with its value.
    pub assignments: Vec<(ColumnId, Cell)>,
    /// The type that the assigned columns have afterwards, if it changes.
    pub new_type: Option<ColumnType>,
}

impl RowEdit {
    pub fn from_mutation(mutation: Mutation) -> Result<Self> {
        let Mutation { table, conflict_policy, selection, assigned_columns, .. } = mutation;
        if conflict_policy != ConflictPolicy::Abort {
            return Err(MigrateError::nondeterministic(
                "with UPDATE OR IGNORE and UPDATE OR REPLACE, row order decides which of two \
                 colliding rows wins",
                "exclude or delete the colliding rows explicitly",
            ));
        }
        let mut assignments = Vec::new();
        for (result_index, &column_index) in assigned_columns.iter().enumerate() {
            let column = table.columns[column_index].id;
            assignments.retain(|(earlier, _)| *earlier != column);
            assignments.push((column, Cell::Result(result_index)));
        }
        let select = Some(select_from_source(selection)?)
            .filter(|select| select.filter.is_some() || !assignments.is_empty());
        Ok(Self { table: table.id, select, variation_select: None, assignments, new_type: None })
    }

    pub fn get_assigned_cell(&self, column: ColumnId) -> Option<&Cell> {
        self.assignments.iter().find(|(assigned, _)| *assigned == column).map(|(_, cell)| cell)
    }

    pub fn assigns_any(&self, columns: &[ColumnId]) -> bool {
        self.assignments.iter().any(|(column, _)| columns.contains(column))
    }

    fn is_filtered(&self) -> bool {
        self.select.as_ref().is_some_and(|select| select.filter.is_some() || select.from.len() > 1)
    }
}

impl Compiler {
    pub(super) fn compile_update(&mut self, update: Mutation) -> Result<()> {
        let table = &update.table;
        if let Some(&index) = update.assigned_columns.iter().find(|&&it| table.is_content_key(it)) {
            return Err(MigrateError::invalid(format!(
                "cannot assign the content key {}.{}; use REKEY",
                table.name, table.columns[index].name
            )));
        }
        self.update_with_cascades(&RowEdit::from_mutation(update)?)
    }

    /// Returns the UPDATE of `table` that assigns the SQL `values` to `columns`. `clauses` follow.
    pub(super) fn create_update(
        &self,
        table: &TableSchema,
        columns: &[ColumnId],
        values: &[String],
        clauses: &str,
    ) -> Result<RowEdit> {
        let names = table.get_column_names(columns);
        let assignments = names.iter().zip(values);
        let assignments: Vec<_> = assignments
            .map(|(name, value)| format!("{} = ({value})", quote_identifier(name)))
            .collect();
        let (name, assignments) = (quote_identifier(&table.name), assignments.join(", "));
        RowEdit::from_mutation(
            self.resolve_mutation(&format!("UPDATE {name} SET {assignments} {clauses}"))?,
        )
    }

    /// Returns a producer without cells for the rows that `edit` matches.
    pub(super) fn compile_selection(&mut self, edit: &RowEdit) -> Result<Producer> {
        let Some(select) = edit.select.clone() else {
            return Ok(Producer::from_cells(edit.table, Vec::new()));
        };
        let table = self.get_table(edit.table)?;
        let (origin, usage) = (Origin::Row(table.id), Usage::OnePerSource);
        let mut producer = self.compile_producer(&table, origin, usage, &select.into())?;
        if let (Some(select), Some(query)) = (edit.variation_select.clone(), &mut producer.query) {
            let analysis = self.analyze_query(&select.into(), usage)?;
            query.variations = analysis.columns.iter().map(|column| column.variation).collect();
        }
        Ok(producer)
    }

    /// Returns the DELETE from `table` with the SQL `clauses`.
    pub(super) fn create_deletion(&self, table: &TableSchema, clauses: &str) -> Result<RowEdit> {
        let sql = format!("DELETE FROM {} {clauses}", quote_identifier(&table.name));
        RowEdit::from_mutation(self.resolve_mutation(&sql)?)
    }

    /// Adds a step that fails with `message` for each row of `table` that meets the SQL `condition`.
    pub(super) fn reject_rows(
        &mut self,
        table: &Arc<TableSchema>,
        condition: &str,
        message: String,
    ) -> Result<()> {
        let selection = self.create_deletion(table, &format!("WHERE {condition}"))?;
        let mut producer = self.compile_selection(&selection)?;
        producer.validation = Validation::RejectAll(message);
        let input = self.prepare_input(std::slice::from_mut(&mut producer), table.is_local)?;
        let description = format!("verify the references of {}", table.name);
        self.push_step(description, input, table.clone(), Operation::VerifyRows(producer));
        Ok(())
    }

    /// Adds the step that deletes rows, without regard to foreign keys.
    pub(super) fn delete_rows(&mut self, edit: &RowEdit) -> Result<()> {
        let table = self.get_table(edit.table)?;
        let mut producer = self.compile_selection(edit)?;
        let input = self.prepare_input(std::slice::from_mut(&mut producer), table.is_local)?;
        let is_filtered = edit.is_filtered();
        let rewrite =
            Rewrite { producer, assigned_columns: Vec::new(), deletes: true, is_filtered };
        let description = format!("delete from {}", table.name);
        self.push_step(description, input, table, Operation::Rewrite(rewrite));
        Ok(())
    }

    /// Adds the step that updates rows, without regard to the foreign keys that refer to them.
    /// `on_collision` applies if the primary key is assigned.
    pub(super) fn update_rows(
        &mut self,
        edit: &RowEdit,
        on_collision: CollisionRule,
    ) -> Result<()> {
        let (id, input_table) = (edit.table, self.get_table(edit.table)?);
        let mut producer = self.compile_selection(edit)?;
        let input =
            self.prepare_input(std::slice::from_mut(&mut producer), input_table.is_local)?;
        producer.cells = list_copying_cells(&input_table, &input_table);
        let (assigned_columns, cells): (Vec<_>, Vec<_>) = edit.assignments.iter().cloned().unzip();
        for (index, cell) in input_table.get_column_indexes(&assigned_columns).zip(cells) {
            producer.cells[index] = cell;
            if let Some(new_type) = edit.new_type {
                let column = &mut self.schema.get_table_mut(id)?.columns[index];
                if edit.select.is_none()
                    && column.column_type == ColumnType::Text
                    && matches!(new_type, ColumnType::Integer | ColumnType::Real)
                {
                    producer.validation = match self.rules.is_new {
                        true => Validation::RejectLostDigits,
                        false => Validation::AcceptLostDigits,
                    };
                }
                (column.column_type, column.absent_value) = (new_type, Value::Null);
            }
        }

        let table: Arc<TableSchema> = self.get_table(id)?;
        self.check_stored_ties(&table, &producer)?;
        let unique_keys =
            table.indexes.iter().filter(|index| index.is_unique).map(|index| &index.columns);
        if unique_keys
            .chain(table.foreign_keys.iter().map(|key| &key.columns))
            .any(|columns| edit.assigns_any(columns))
        {
            self.unverified_tables.insert(id);
        }
        let description = format!(
            "update {} ({})",
            table.name,
            table.get_column_names(&assigned_columns).join(", ")
        );
        let operation = if edit.assigns_any(&table.primary_key) {
            if on_collision == CollisionRule::Collapse {
                self.verify_unique_key_children(&table);
            }
            producer.keeps_unmatched = edit.is_filtered();
            create_rekey(&input_table, &table, producer, on_collision)
        } else {
            // An unmatched row keeps its assigned cells, and a conversion reads them.
            let is_filtered = edit.is_filtered();
            let reads_assigned = is_filtered || edit.select.is_none();
            producer.add_source_reads(assigned_columns.iter().copied().filter(|_| reads_assigned));
            Operation::Rewrite(Rewrite { producer, assigned_columns, deletes: false, is_filtered })
        };
        self.push_step(description, input, table, operation);
        Ok(())
    }
}

/// Returns the operation that replaces the rows of `input` by those of `producer`.
pub(super) fn create_rekey(
    input: &TableSchema,
    output: &TableSchema,
    mut producer: Producer,
    on_collision: CollisionRule,
) -> Operation {
    let list_key_types = |table: &TableSchema| -> Vec<ColumnType> {
        table
            .get_column_indexes(&table.primary_key)
            .map(|index| table.columns[index].column_type)
            .collect()
    };
    producer.add_source_reads(input.columns.iter().map(|column| column.id));
    let omits_unmoved = list_key_types(input) == list_key_types(output);
    Operation::Regroup(Regroup {
        producers: vec![producer],
        is_insert: false,
        on_collision,
        omits_unmoved,
        is_traced: false,
    })
}
