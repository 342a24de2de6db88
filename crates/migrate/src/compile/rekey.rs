//! Compiles REKEY, SET PRIMARY KEY and type changes, and rewrites the columns that refer to the
//! changed values.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_frontend::{quote_identifier, resolve_check};
use anabranch_table::{ColumnId, ColumnType, DuplicateRule, Schema, TableId, TableSchema, Value};

use super::definitions::resolve_content_key;
use super::update::{RowEdit, create_rekey};
use super::{Compiler, find_column_ids, list_copying_cells};
use crate::ddl::ContentKeyDefinition;
use crate::step::{Cell, CollisionRule, Operation, Producer, Validation};
use crate::{MigrateError, Result};

/// Columns by their table.
type ColumnSet = BTreeMap<TableId, Vec<ColumnId>>;

impl Compiler {
    pub(super) fn set_primary_key(&mut self, id: TableId, names: &[String]) -> Result<()> {
        let (input_table, input) = (self.get_table(id)?, self.freeze_schema());
        let primary_key = find_column_ids(&input_table, names)?;
        let table = self.schema.get_table_mut(id)?;
        table.content_key = None;
        if primary_key == table.primary_key {
            return Ok(());
        }
        table.columns.retain(|column| !column.is_hidden);
        table.set_primary_key(primary_key);
        let table = self.get_table(id)?;
        let producer = Producer::from_cells(id, list_copying_cells(&input_table, &table));
        let operation = create_rekey(&input_table, &table, producer, CollisionRule::Fail);
        self.push_step(
            format!("set the primary key of {} to ({})", table.name, names.join(", ")),
            input,
            table,
            operation,
        );
        Ok(())
    }

    pub(super) fn rekey_table(
        &mut self,
        id: TableId,
        definition: &ContentKeyDefinition,
    ) -> Result<()> {
        let (input_table, input) = (self.get_table(id)?, self.freeze_schema());
        let table = self.schema.get_table_mut(id)?;
        table.content_key = None;
        table.columns.retain(|column| !column.is_hidden);
        if table.find_column_index(&definition.column).is_none() {
            table.add_column(&definition.column, ColumnType::Uuid);
        }
        let content_key = resolve_content_key(table, definition)?;
        let key_column = content_key.column;
        let key_index = table.get_column_index(key_column).expect("the key column was resolved");
        let column = &mut table.columns[key_index];
        let old_type = std::mem::replace(&mut column.column_type, ColumnType::Uuid);
        (column.default, column.absent_value) = (None, Value::Null);
        table.set_primary_key(vec![key_column]);
        table.content_key = Some(content_key.clone());

        let table = self.get_table(id)?;
        let mut cells = list_copying_cells(&input_table, &table);
        cells[key_index] = Cell::Constant(Value::Null);
        let mut validation = Validation::Skip;
        for check in &table.checks {
            if self.validate_check(&table, &check.expression)?.contains(&key_column) {
                validation = Validation::Reject;
            }
        }
        let on_collision = match content_key.on_duplicate {
            DuplicateRule::Fail => CollisionRule::Fail,
            DuplicateRule::Collapse => CollisionRule::Collapse,
            DuplicateRule::Keep => CollisionRule::Keep,
        };
        let producer = Producer {
            content_key: Some(content_key),
            validation,
            ..Producer::from_cells(id, cells)
        };
        let mut operation = create_rekey(&input_table, &table, producer, on_collision);
        let referring_columns = list_referring_columns(&input, id, key_column);
        if let Operation::Regroup(regroup) = &mut operation {
            // The map of the keys is the inverse of the lineage, which must then be complete.
            regroup.omits_unmoved &= referring_columns.is_empty();
        }
        let rekey_step = self.steps.len();
        self.push_step(format!("rekey {}", table.name), input.clone(), table.clone(), operation);

        self.stale_content_keys.remove(&id);
        // A dropped row may have been a parent through a unique key, and the key may have been a child.
        if on_collision == CollisionRule::Collapse {
            self.verify_unique_key_children(&table);
        }
        self.unverified_tables.extend(
            table.foreign_keys.iter().any(|key| key.columns.contains(&key_column)).then_some(id),
        );
        if referring_columns.is_empty() {
            return Ok(());
        }
        if input_table.primary_key != [key_column] {
            let message = format!(
                "cannot rekey {}.{}: foreign keys refer to it, and it is not the whole primary key",
                table.name, definition.column
            );
            return Err(MigrateError::invalid(message));
        }
        let map = self.create_value_map(&table, &[old_type], &[ColumnType::Uuid]);
        if self.steps.len() > rekey_step {
            let input = self.freeze_schema();
            self.push_step(
                format!("map the old keys of {} to the new ones", table.name),
                input,
                map.clone(),
                Operation::MapKeys { rekey_step },
            );
        }
        // Children of collapsed parents can collide in a key that contains the reference.
        let on_collision = if on_collision == CollisionRule::Collapse {
            on_collision
        } else {
            CollisionRule::Fail
        };
        self.rewrite_references(referring_columns, Some(&map), ColumnType::Uuid, on_collision)?;
        // No key can be derived from the new value of a self-reference.
        self.stale_content_keys.remove(&id);
        Ok(())
    }

    pub(super) fn change_column_type(
        &mut self,
        id: TableId,
        index: usize,
        new_type: ColumnType,
        using: Option<String>,
    ) -> Result<()> {
        let table = self.get_table(id)?;
        let (column, old_type) = (table.columns[index].id, table.columns[index].column_type);
        if old_type == new_type && using.is_none() {
            return Ok(());
        }
        if table.is_content_key(index) {
            return Err(MigrateError::invalid(format!(
                "cannot convert the content key of {}; use SET PRIMARY KEY first",
                table.name
            )));
        }
        let referring_columns = list_referring_columns(&self.schema, id, column);
        let needs_map = using.is_some() && !referring_columns.is_empty();
        let edit = self.create_conversion(&table, &[column], using.map(|it| vec![it]), new_type)?;
        let mut map = None;
        if needs_map {
            let cells = vec![Cell::Source(index), Cell::Result(0)];
            let producer = Producer { cells, ..self.compile_selection(&edit)? };
            let map = map.insert(self.create_value_map(&table, &[old_type], &[new_type]));
            self.fill_value_map(map, &table, producer, CollisionRule::Ignore)?;
            self.reject_ambiguous_references(&edit, column, map)?;
        }
        self.convert_columns(&edit, CollisionRule::Fail)?;
        self.rewrite_references(referring_columns, map.as_ref(), new_type, CollisionRule::Fail)
    }

    /// Converts `columns` to `new_type`, through `map` if there is one.
    fn rewrite_references(
        &mut self,
        columns: ColumnSet,
        map: Option<&Arc<TableSchema>>,
        new_type: ColumnType,
        on_collision: CollisionRule,
    ) -> Result<()> {
        for (id, columns) in columns {
            let table = self.get_table(id)?;
            if let Some(map) = map {
                for &column in &columns {
                    self.reject_unmapped_references(&table, column, map)?;
                }
            }
            let values = map.map(|map| {
                let (map, table_name) = (&map.name, quote_identifier(&table.name));
                let format_lookup = |name: &String| {
                    let old_value = format!("{table_name}.{}", quote_identifier(name));
                    format!("SELECT new_0 FROM {map} WHERE {map}.old_0 = {old_value}")
                };
                table.get_column_names(&columns).iter().map(format_lookup).collect()
            });
            let edit = self.create_conversion(&table, &columns, values, new_type)?;
            self.convert_columns(&edit, on_collision)?;
        }
        Ok(())
    }

    /// Returns the edit that gives `columns` the type `new_type` and the SQL `values`, or else
    /// their own values.
    fn create_conversion(
        &self,
        table: &TableSchema,
        columns: &[ColumnId],
        values: Option<Vec<String>>,
        new_type: ColumnType,
    ) -> Result<RowEdit> {
        let new_type = Some(new_type);
        if let Some(values) = values {
            return Ok(RowEdit { new_type, ..self.create_update(table, columns, &values, "")? });
        }
        let cells = table.get_column_indexes(columns).map(Cell::Source);
        let assignments = columns.iter().copied().zip(cells).collect();
        Ok(RowEdit { table: table.id, select: None, variation_select: None, assignments, new_type })
    }

    /// Applies the conversion `edit`. Defaults and CHECK constraints must fit the new type.
    fn convert_columns(&mut self, edit: &RowEdit, on_collision: CollisionRule) -> Result<()> {
        let previous = self.get_table(edit.table)?;
        self.record_stale_content_key(&previous, edit);
        self.update_rows(edit, on_collision)?;
        let table = self.get_table(edit.table)?;
        for check in table.checks.iter().filter(|_| self.rules.is_new) {
            if let Err(error) = resolve_check(&table, &check.expression)
                && resolve_check(&previous, &check.expression).is_ok()
            {
                let message = format!(
                    "drop constraint {} first, because it does not fit the new type: {error}",
                    check.name
                );
                return Err(MigrateError::invalid(message));
            }
        }
        let mut indexes = edit.assignments.iter().filter_map(|(id, _)| table.get_column_index(*id));
        indexes.try_for_each(|index| self.validate_default(&table, index))
    }
}

/// Returns the columns that refer to `column` of `table`, directly or through other foreign keys.
fn list_referring_columns(schema: &Schema, table: TableId, column: ColumnId) -> ColumnSet {
    let (mut found, mut next) = (vec![(table, column)], 0);
    while let Some(&(parent, parent_column)) = found.get(next) {
        next += 1;
        for (child, key) in schema.list_references_to(parent) {
            let position = key.parent_columns.iter().position(|&other| other == parent_column);
            let referring = position.map(|position| (child.id, key.columns[position]));
            found.extend(referring.filter(|referring| !found.contains(referring)));
        }
    }
    let mut columns = ColumnSet::new();
    found[1..].iter().for_each(|&(table, column)| columns.entry(table).or_default().push(column));
    columns
}
