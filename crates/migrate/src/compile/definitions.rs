//! Compiles CREATE and DROP, and the definitions of columns and constraints.

use anabranch_frontend::{Catalog, resolve_query};
use anabranch_sql::describe_views;
use anabranch_table::{
    Check, ContentKey, ForeignKey, MergeRule, Schema, TableId, TableSchema, View,
};

use super::{Compiler, find_column, find_column_ids};
use crate::ddl::{
    ColumnDefinition, Constraint, ConstraintKind, ContentKeyDefinition, ForeignKeyDefinition,
    IndexDefinition, ObjectKind, TableDefinition,
};
use crate::{MigrateError, Result};

impl Compiler {
    pub(super) fn create_table(&mut self, definition: TableDefinition) -> Result<()> {
        let TableDefinition { name, if_not_exists, is_local, columns, constraints } = definition;
        if self.schema.find_table(&name).is_some() || self.schema.find_view(&name).is_some() {
            return if if_not_exists {
                Ok(())
            } else {
                Err(MigrateError::invalid(format!("table {name} already exists")))
            };
        }
        let table = self.schema.add_table(&name);
        table.is_local = is_local;
        columns.into_iter().for_each(|column| add_column(table, column));
        let (keys, mut constraints): (Vec<_>, Vec<_>) =
            constraints.into_iter().partition(|constraint| {
                matches!(
                    constraint.kind,
                    ConstraintKind::PrimaryKey(_) | ConstraintKind::ContentKey(_)
                )
            });
        for key in keys {
            match key.kind {
                ConstraintKind::PrimaryKey(columns) if table.primary_key.is_empty() => {
                    table.set_primary_key(find_column_ids(table, &columns)?)
                }
                ConstraintKind::ContentKey(key) if table.content_key.is_none() => {
                    table.content_key = Some(resolve_content_key(table, &key)?)
                }
                _ => {
                    return Err(MigrateError::invalid(format!(
                        "table {name} has more than one primary key or content key"
                    )));
                }
            }
        }
        match &table.content_key {
            _ if !table.primary_key.is_empty() => {}
            Some(key) => table.set_primary_key(vec![key.column]),
            None => table.add_hidden_key(),
        }
        let id = table.id;
        self.empty_tables.insert(id);
        self.stored.constant_tables.insert(id);
        self.schema.validate()?;

        let table = self.get_table(id)?;
        (0..table.columns.len()).try_for_each(|index| self.validate_default(&table, index))?;
        constraints
            .sort_by_key(|constraint| matches!(constraint.kind, ConstraintKind::ForeignKey(_)));
        constraints.into_iter().try_for_each(|constraint| self.add_constraint(id, constraint))
    }

    /// Adds a UNIQUE, CHECK or foreign key constraint, and the steps that verify it.
    pub(super) fn add_constraint(
        &mut self,
        id: TableId,
        Constraint { name, kind }: Constraint,
    ) -> Result<()> {
        let table = self.get_table(id)?;
        match kind {
            ConstraintKind::PrimaryKey(columns) => return self.set_primary_key(id, &columns),
            ConstraintKind::ContentKey(key) => return self.rekey_table(id, &key),
            ConstraintKind::Unique(columns) => {
                let name =
                    name.unwrap_or_else(|| self.generate_constraint_name(&table, &columns, "key"));
                self.schema.get_table_mut(id)?.add_index(
                    &name,
                    find_column_ids(&table, &columns)?,
                    true,
                );
            }
            ConstraintKind::Check(expression) => {
                let columns = table.get_column_names(&self.validate_check(&table, &expression)?);
                let columns = if columns.len() == 1 { &columns[..] } else { &[] };
                let name =
                    name.unwrap_or_else(|| self.generate_constraint_name(&table, columns, "check"));
                self.schema.get_table_mut(id)?.checks.push(Check { name, expression });
                return self.verify_rows(id);
            }
            ConstraintKind::ForeignKey(ForeignKeyDefinition {
                columns,
                parent,
                parent_columns,
                on_delete,
                on_update,
            }) => {
                let parent = self.find_table(&parent)?;
                let foreign_key = ForeignKey {
                    name: name
                        .unwrap_or_else(|| self.generate_constraint_name(&table, &columns, "fkey")),
                    columns: find_column_ids(&table, &columns)?,
                    parent_table: parent.id,
                    parent_columns: match parent_columns {
                        Some(names) => find_column_ids(&parent, &names)?,
                        None if parent.get_hidden_key_index().is_none() => {
                            parent.primary_key.clone()
                        }
                        None => {
                            return Err(MigrateError::invalid(format!(
                                "table {} has no primary key to refer to",
                                parent.name
                            )));
                        }
                    },
                    on_delete,
                    on_update,
                };
                self.schema.get_table_mut(id)?.foreign_keys.push(foreign_key);
            }
        }
        self.unverified_tables.insert(id);
        Ok(())
    }

    /// Returns an unused name of the form that PostgreSQL generates, such as `issues_title_key`.
    fn generate_constraint_name(
        &self,
        table: &TableSchema,
        columns: &[String],
        suffix: &str,
    ) -> String {
        let parts = [&table.name].into_iter().chain(columns).map(String::as_str).chain([suffix]);
        let stem = parts.collect::<Vec<_>>().join("_");
        let is_unused = |name: &String| {
            self.schema.find_index(name).is_none()
                && !table.list_constraint_names().any(|used| used.eq_ignore_ascii_case(name))
        };
        let numbered = (1..).map(|number| format!("{stem}{number}"));
        [stem.clone()]
            .into_iter()
            .chain(numbered)
            .find(is_unused)
            .expect("the candidates are unbounded")
    }

    pub(super) fn create_index(&mut self, definition: IndexDefinition) -> Result<()> {
        let IndexDefinition { name, if_not_exists, table, columns, is_unique } = definition;
        if if_not_exists && self.schema.find_index(&name).is_some() {
            return Ok(());
        }
        let table = self.find_table(&table)?;
        self.schema.get_table_mut(table.id)?.add_index(
            &name,
            find_column_ids(&table, &columns)?,
            is_unique,
        );
        self.unverified_tables.extend(is_unique.then_some(table.id));
        Ok(())
    }

    pub(super) fn create_view(&mut self, view: View, if_not_exists: bool, replaces: bool) {
        if replaces {
            self.schema.views.retain(|other| !other.name.eq_ignore_ascii_case(&view.name));
        }
        if !if_not_exists || self.schema.find_view(&view.name).is_none() {
            self.created_views.insert(view.name.clone());
            self.schema.views.push(view);
        }
    }

    /// Fails if the migration leaves a view that cannot be queried. Between statements a view may
    /// be invalid, so that a table under it can be rebuilt.
    /// One that could not be queried before, as may be true of a view from 0.1.0, blocks nothing.
    pub(super) fn validate_views(&mut self, previous: &Schema) -> Result<()> {
        let is_unchanged = |(id, table)| self.schema.tables.get(id) == Some(table);
        let is_extension = previous.tables.iter().all(is_unchanged)
            && self.schema.views.starts_with(&previous.views);
        let first_index = if is_extension { previous.views.len() } else { 0 };
        let views = self.schema.views[first_index..].to_vec();
        let results = describe_views(&self.freeze_schema(), &views);
        let was_invalid = |view: &View| {
            !self.created_views.contains(&view.name)
                && describe_views(&previous.clone().into(), std::slice::from_ref(view))[0].is_err()
        };
        let catalog = Catalog {
            is_new_text: true,
            role: self.get_definition_role(),
            ..Catalog::new(&self.schema)
        };
        for (view, result) in views.iter().zip(results) {
            // Once it is stored, a view is exempt from some refusals.
            let result = result.and_then(|columns| {
                if self.rules.is_new && self.created_views.contains(&view.name) {
                    resolve_query(&catalog, &view.query)?;
                }
                Ok(columns)
            });
            if let Err(error) = result
                && !was_invalid(view)
            {
                let message = format!("view {} is invalid after the migration: {error}", view.name);
                return Err(MigrateError::invalid(message));
            }
        }
        Ok(())
    }

    pub(super) fn drop_object(
        &mut self,
        kind: ObjectKind,
        name: &str,
        if_exists: bool,
    ) -> Result<()> {
        let schema = &mut self.schema;
        match kind {
            ObjectKind::Table if let Some(table) = schema.find_table(name).cloned() => {
                schema.tables.remove(&table.id);
                self.detach_foreign_keys(&table)?;
                if let Some((child, key)) = self.schema.list_references_to(table.id).next() {
                    let message = format!(
                        "cannot drop table {name}: foreign key {} of table {} refers to it",
                        key.name, child.name
                    );
                    return Err(MigrateError::invalid(message));
                }
            }
            ObjectKind::Index
                if let Some((table, index)) =
                    schema.find_index(name).map(|(table, index)| (table.id, index.id)) =>
            {
                schema.get_table_mut(table)?.indexes.retain(|other| other.id != index);
            }
            ObjectKind::View if schema.find_view(name).is_some() => {
                schema.views.retain(|view| !view.name.eq_ignore_ascii_case(name))
            }
            _ if if_exists => {}
            _ => {
                return Err(MigrateError::invalid(format!(
                    "no such {}: {name}",
                    format!("{kind:?}").to_lowercase()
                )));
            }
        }
        Ok(())
    }
}

pub(super) fn add_column(table: &mut TableSchema, definition: ColumnDefinition) {
    let ColumnDefinition { name, column_type, is_nullable, default, merge_rule } = definition;
    let column = table.add_column(&name, column_type);
    column.is_nullable = is_nullable && merge_rule != Some(MergeRule::Sum);
    (column.default, column.merge_rule) = (default, merge_rule);
}

pub(super) fn resolve_content_key(
    table: &TableSchema,
    definition: &ContentKeyDefinition,
) -> Result<ContentKey> {
    let find_id = |name: &String| find_column(table, name).map(|index| table.columns[index].id);
    let column = find_id(&definition.column)?;
    let others = table.columns.iter().map(|other| other.id).filter(|&other| other != column);
    let source_columns = definition
        .sources
        .as_ref()
        .map_or(Ok(others.collect()), |names| find_column_ids(table, names))?;
    let ordered_by = definition.ordered_by.as_ref().map(find_id).transpose()?;
    Ok(ContentKey { column, source_columns, ordered_by, on_duplicate: definition.on_duplicate })
}
