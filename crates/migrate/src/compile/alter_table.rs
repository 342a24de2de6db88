//! Compiles the alterations of a table that keep its keys.

use anabranch_frontend::SchemaObject;
use anabranch_frontend::quote_identifier;
use anabranch_table::{DuplicateRule, MergeRule, TableId};

use super::definitions::add_column;
use super::rename::rename_object;
use super::{Compiler, find_column, list_copying_cells};
use crate::ddl::{Alteration, ColumnChange, ColumnDefinition, Constraint, ConstraintKind};
use crate::step::{Operation, Producer, Rewrite, Validation};
use crate::{MigrateError, Result};

impl Compiler {
    pub(super) fn alter_table(&mut self, id: TableId, alteration: Alteration) -> Result<()> {
        let table = self.get_table(id)?;
        let has_column = |name: &str| table.find_column_index(name).is_some();
        match alteration {
            Alteration::AddColumn { column, if_not_exists: true, .. }
                if has_column(&column.name) =>
            {
                Ok(())
            }
            Alteration::AddColumn { column, constraints, .. } => {
                self.append_column(id, column, constraints)
            }
            Alteration::DropColumn { column, if_exists: true } if !has_column(&column) => Ok(()),
            Alteration::DropColumn { column, .. } => {
                self.drop_column(id, find_column(&table, &column)?)
            }
            Alteration::RenameColumn { column, new_name } => {
                self.rename(id, Some(find_column(&table, &column)?), new_name)
            }
            Alteration::RenameTable(new_name) => self.rename(id, None, new_name),
            Alteration::AddConstraint(constraint) => self.add_constraint(id, constraint),
            Alteration::DropConstraint { name, if_exists } => {
                self.drop_constraint(id, &name, if_exists)
            }
            Alteration::SetPrimaryKey(columns) => self.set_primary_key(id, &columns),
            Alteration::Rekey(definition) => self.rekey_table(id, &definition),
            Alteration::AlterColumn { column, change } => {
                self.alter_column(id, find_column(&table, &column)?, change)
            }
        }
    }

    /// Renames the table `table`, or its column at `column_index`.
    fn rename(
        &mut self,
        table: TableId,
        column_index: Option<usize>,
        new_name: String,
    ) -> Result<()> {
        let object = SchemaObject { table, column_index };
        self.schema = rename_object(&self.schema, object, &new_name, &self.rules)?;
        Ok(())
    }

    /// Adds a step that fails if a row breaks NOT NULL or a CHECK constraint of the table.
    pub(super) fn verify_rows(&mut self, id: TableId) -> Result<()> {
        let (table, input) = (self.get_table(id)?, self.freeze_schema());
        let mut producer = Producer::from_cells(id, list_copying_cells(&table, &table));
        producer.add_source_reads(table.columns.iter().map(|column| column.id));
        self.push_step(
            format!("verify the rows of {}", table.name),
            input,
            table,
            Operation::VerifyRows(producer),
        );
        Ok(())
    }

    /// Stored rows read the default as the absent value, so none is rewritten.
    fn append_column(
        &mut self,
        id: TableId,
        definition: ColumnDefinition,
        constraints: Vec<Constraint>,
    ) -> Result<()> {
        add_column(self.schema.get_table_mut(id)?, definition);
        self.schema.validate()?;
        let table = self.get_table(id)?;
        let index = table.columns.len() - 1;
        let absent_value = self.evaluate_absent_value(&table, index)?;
        let is_null = absent_value.is_null();
        self.schema.get_table_mut(id)?.columns[index].absent_value = absent_value;
        if is_null && !table.columns[index].is_nullable {
            self.verify_rows(id)?;
        }
        for constraint in constraints {
            if let ConstraintKind::PrimaryKey(_) = constraint.kind {
                return Err(MigrateError::invalid(
                    "cannot add a PRIMARY KEY column; fill it, then use SET PRIMARY KEY".into(),
                ));
            }
            self.add_constraint(id, constraint)?;
        }
        // NULL is unique and refers to nothing.
        self.unverified_tables.retain(|_| !is_null);
        Ok(())
    }

    /// Drops the column together with the indexes and constraints of its table that involve it.
    fn drop_column(&mut self, id: TableId, index: usize) -> Result<()> {
        let (input_table, input) = (self.get_table(id)?, self.freeze_schema());
        let column = input_table.columns[index].id;
        let is_needed = |key: &anabranch_table::ContentKey| {
            key.ordered_by == Some(column)
                || key.on_duplicate != DuplicateRule::Keep && key.source_columns.contains(&column)
        };
        let reference =
            input.list_references_to(id).find(|(_, key)| key.parent_columns.contains(&column));
        let dependent = if input_table.is_key_column(index) {
            Some("the primary key".to_owned())
        } else if input_table.content_key.as_ref().is_some_and(is_needed) {
            Some("the content key".to_owned())
        } else {
            reference
                .map(|(child, key)| format!("foreign key {} of table {}", key.name, child.name))
        };
        if let Some(dependent) = dependent {
            let name = &input_table.columns[index].name;
            return Err(MigrateError::invalid(format!(
                "cannot drop column {}.{name}: {dependent} needs it",
                input_table.name
            )));
        }
        let mut checks = Vec::new();
        for check in &input_table.checks {
            if !self.validate_check(&input_table, &check.expression)?.contains(&column) {
                checks.push(check.clone());
            }
        }

        let table = self.schema.get_table_mut(id)?;
        let name = table.columns.remove(index).name;
        table.checks = checks;
        table.indexes.retain(|index| !index.columns.contains(&column));
        table.foreign_keys.retain(|key| !key.columns.contains(&column));
        table
            .content_key
            .iter_mut()
            .for_each(|key| key.source_columns.retain(|&source| source != column));
        let producer = Producer {
            validation: Validation::Skip,
            ..Producer::from_cells(id, list_copying_cells(&input_table, table))
        };
        let description = format!("remove column {name} from the rows of {}", table.name);
        let rewrite =
            Rewrite { producer, assigned_columns: Vec::new(), deletes: false, is_filtered: false };
        self.push_step(description, input, self.get_table(id)?, Operation::Rewrite(rewrite));
        Ok(())
    }

    fn drop_constraint(&mut self, id: TableId, name: &str, if_exists: bool) -> Result<()> {
        let table = self.schema.get_table_mut(id)?;
        let count_constraints = |table: &anabranch_table::TableSchema| {
            table.checks.len() + table.foreign_keys.len() + table.indexes.len()
        };
        let constraint_count = count_constraints(table);
        table.checks.retain(|check| !check.name.eq_ignore_ascii_case(name));
        table.foreign_keys.retain(|key| !key.name.eq_ignore_ascii_case(name));
        table.indexes.retain(|index| !index.is_unique || !index.name.eq_ignore_ascii_case(name));
        if count_constraints(table) < constraint_count || if_exists {
            return Ok(());
        }
        let unique_names =
            table.indexes.iter().filter(|index| index.is_unique).map(|index| index.name.as_str());
        let names =
            table.list_constraint_names().chain(unique_names).collect::<Vec<_>>().join(", ");
        Err(MigrateError::invalid(format!(
            "table {} has no constraint named {name}; its constraints are [{names}]",
            table.name
        )))
    }

    fn alter_column(&mut self, id: TableId, index: usize, change: ColumnChange) -> Result<()> {
        let column = &mut self.schema.get_table_mut(id)?.columns[index];
        let was_nullable = column.is_nullable;
        match change {
            ColumnChange::Type { column_type, using } => {
                let table_name = quote_identifier(&self.get_table(id)?.name);
                let sql = format!("{table_name} {}", using.as_deref().unwrap_or_default());
                let convert = |it: &mut Self| it.change_column_type(id, index, column_type, using);
                return match self.compile_or_omit(&sql, convert)? {
                    Some(()) => Ok(()),
                    None => self.change_column_type(id, index, column_type, None),
                };
            }
            ColumnChange::Default(default) => {
                column.default = default;
                return self.validate_default(&*self.get_table(id)?, index);
            }
            ColumnChange::Nullable(is_nullable) => column.is_nullable = is_nullable,
            ColumnChange::Merge(rule) => {
                column.merge_rule = rule;
                column.is_nullable &= rule != Some(MergeRule::Sum);
            }
        }
        if was_nullable && !column.is_nullable { self.verify_rows(id) } else { Ok(()) }
    }
}
