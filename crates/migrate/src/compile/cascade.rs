//! Compiles the [`ChildEffect`] of each foreign key to an UPDATE or DELETE of the child table.
//!
//! Foreign keys hold before each statement, so after a deletion the rows to cascade to are exactly
//! those without a parent. An update first records old and new parent keys in a temporary table.

use std::sync::Arc;

use anabranch_frontend::{KEY_COLUMN, TextRole, quote_identifier};
use anabranch_table::{
    ChildEffect, ChildValue, ColumnId, ColumnType, ForeignKey, ParentEvent, TableId, TableSchema,
};

use super::Compiler;
use super::update::RowEdit;
use super::update_cascade::{MAP_ALIAS, UpdateCascade};
use crate::step::{Cell, CollisionRule, Producer, Validation};
use crate::{MigrateError, Result};

impl Compiler {
    /// Returns the foreign keys that refer to `parent` from tables that may have rows.
    pub(super) fn list_children(&self, parent: TableId) -> Vec<(TableId, ForeignKey)> {
        let references = self.schema.list_references_to(parent);
        let references = references.filter(|(child, _)| {
            !self.empty_tables.contains(&child.id) && !self.empty_tables.contains(&parent)
        });
        references.map(|(child, key)| (child.id, key.clone())).collect()
    }

    pub(super) fn delete_with_cascades(&mut self, edit: &RowEdit) -> Result<()> {
        self.delete_rows(edit)?;
        let parent = self.get_table(edit.table)?;
        self.check_cascade_dialect(&parent)?;
        self.reject_restricted_children(&parent)?;
        let is_recursive = |(child, key): &(TableId, ForeignKey)| {
            *child == parent.id && key.get_effect(ParentEvent::Delete) == ChildEffect::Delete
        };
        let (recursive_keys, other_keys): (Vec<_>, Vec<_>) =
            self.list_children(parent.id).into_iter().partition(is_recursive);
        if !recursive_keys.is_empty() {
            let keys = recursive_keys.iter().map(|(_, key)| key).collect();
            let clauses =
                format!("WHERE {}", format_descendant_condition(&parent, keys, self.get_role()));
            self.delete_rows(&self.create_deletion(&parent, &clauses)?)?;
            self.reject_restricted_children(&parent)?;
        }
        for (child, key) in other_keys {
            let child = self.get_table(child)?;
            let clauses = format!(
                "WHERE {}",
                format_orphan_condition(&child, &parent, &key, self.get_role())
            );
            self.apply_effect(&child, &key, ParentEvent::Delete, &clauses, "")?;
        }
        Ok(())
    }

    /// Fails if a new file of dialect 2 would search for the children of `parent` by the value of a JSON key.
    fn check_cascade_dialect(&self, parent: &TableSchema) -> Result<()> {
        let children = self.list_children(parent.id);
        let has_json_key = children.iter().any(|(_, key)| {
            let mut indexes = parent.get_column_indexes(&key.parent_columns);
            key.get_effect(ParentEvent::Delete) != ChildEffect::Verify
                && indexes.any(|index| parent.columns[index].column_type == ColumnType::Json)
        });
        match has_json_key && self.rules.is_new && self.get_role() == TextRole::Definition {
            true => Err(MigrateError::MissingDialect),
            false => Ok(()),
        }
    }

    /// Fails for the rows that refer to a deleted row of `parent` under `ON DELETE RESTRICT`, before
    /// an action of that deletion can remove them. A child that another branch of the statement's
    /// cascades reaches may still be deleted by it, so it is only verified at the end.
    fn reject_restricted_children(&mut self, parent: &TableSchema) -> Result<()> {
        let get_effect = |key: &ForeignKey| key.get_effect(ParentEvent::Delete);
        let mut children = self.list_children(parent.id);
        let has_action = |(_, key): &(TableId, ForeignKey)| {
            matches!(get_effect(key), ChildEffect::Delete | ChildEffect::Assign(_))
        };
        if !children.iter().any(has_action) {
            return Ok(());
        }
        let mut reached = Vec::from_iter(self.active_cascades.first().map(|it| it.1.parent_table));
        let mut next = 0;
        while let Some(&table) = reached.get(next) {
            next += 1;
            for (child, key) in self.list_children(table) {
                if get_effect(&key) == ChildEffect::Delete
                    && child != parent.id
                    && !reached.contains(&child)
                {
                    reached.push(child);
                }
            }
        }
        children
            .retain(|(id, key)| get_effect(key) == ChildEffect::Reject && !reached.contains(id));
        for (child, key) in children {
            let child = self.get_table(child)?;
            let message = format!(
                "foreign key {} of {} has ON DELETE RESTRICT, and its row of {} is deleted",
                key.name, child.name, parent.name
            );
            let condition = format_orphan_condition(&child, parent, &key, self.get_role());
            self.reject_rows(&child, &condition, message)?;
        }
        Ok(())
    }

    /// Marks the tables that refer to `parent` by another key than the primary one, after a step
    /// that keeps only one of the rows with a primary key.
    pub(super) fn verify_unique_key_children(&mut self, parent: &TableSchema) {
        let children = self.schema.list_references_to(parent.id);
        let children = children.filter(|(_, key)| key.parent_columns != parent.primary_key);
        self.unverified_tables.extend(children.map(|(child, _)| child.id));
    }

    /// Compiles the effect of `event` on the rows of `child` that the SQL `clauses` select, but
    /// for those that the further terms `exclusions` omit because they already have the effect.
    fn apply_effect(
        &mut self,
        child: &TableSchema,
        key: &ForeignKey,
        event: ParentEvent,
        clauses: &str,
        exclusions: &str,
    ) -> Result<()> {
        let cascade = (child.id, key.clone());
        if self.active_cascades.contains(&cascade) {
            let feature = format!("a cycle of cascades through foreign key {}", key.name);
            return Err(MigrateError::unsupported(&feature));
        }
        self.active_cascades.push(cascade);
        match key.get_effect(event) {
            // No other row takes the key of a deleted one, so its children fail the verification.
            ChildEffect::Verify | ChildEffect::Reject => {
                self.unverified_tables.insert(child.id);
            }
            ChildEffect::Delete => {
                self.delete_with_cascades(&self.create_deletion(child, clauses)?)?
            }
            ChildEffect::Assign(value) => {
                let format_value = |(position, column_index)| {
                    Ok(match value {
                        ChildValue::Parent => format!("{MAP_ALIAS}.new_{position}"),
                        ChildValue::Null => "NULL".into(),
                        ChildValue::Default => {
                            self.evaluate_default(child, column_index)?.to_sql_literal()
                        }
                    })
                };
                let values = child.get_column_indexes(&key.columns).enumerate().map(format_value);
                let values = values.collect::<Result<Vec<_>>>()?;
                let mut edit = self.create_update(child, &key.columns, &values, clauses)?;
                if !exclusions.is_empty() {
                    let clauses = format!("{clauses}{exclusions}");
                    let narrowed = self.create_update(child, &key.columns, &values, &clauses)?;
                    edit = RowEdit { variation_select: edit.select, ..narrowed };
                }
                self.update_with_cascades(&edit)?;
            }
        }
        self.active_cascades.pop();
        Ok(())
    }

    pub(super) fn update_with_cascades(&mut self, edit: &RowEdit) -> Result<()> {
        let table = self.get_table(edit.table)?;
        let mut children = self.list_children(table.id);
        children.retain(|(_, key)| edit.assigns_any(&key.parent_columns));
        let mut cascades = Vec::new();
        for (child, key) in children {
            if !self.check_update_effect(edit, child, &key)? {
                self.unverified_tables.insert(child);
                continue;
            }
            let indexes: Vec<usize> = table.get_column_indexes(&key.parent_columns).collect();
            let new_cells = key.parent_columns.iter().zip(&indexes).map(|(&column, &index)| {
                edit.get_assigned_cell(column).cloned().unwrap_or(Cell::Source(index))
            });
            let cells = indexes.iter().copied().map(Cell::Source).chain(new_cells).collect();
            let types: Vec<ColumnType> =
                indexes.iter().map(|&index| table.columns[index].column_type).collect();
            let producer = Producer { cells, ..self.compile_selection(edit)? };
            let map = self.create_value_map(&table, &types, &types);
            self.fill_value_map(&map, &table, producer, CollisionRule::Fail)?;
            cascades.push((child, key, map));
        }
        self.update_rows(edit, CollisionRule::Fail)?;
        for (child, key, map) in cascades {
            let cascade = UpdateCascade { child: self.get_table(child)?, key, map };
            let (clauses, exclusions) =
                (cascade.format_map_join(), self.exclude_moved_rows(&cascade)?);
            self.finished_cascades.push(cascade.clone());
            let UpdateCascade { child, key, .. } = &cascade;
            self.apply_effect(child, key, ParentEvent::Update, &clauses, &exclusions)?;
        }
        Ok(())
    }

    /// Returns whether steps apply the `ON UPDATE` action of `key` after `edit`. Otherwise the key
    /// is only verified, which a new migration accepts only for `NO ACTION`.
    fn check_update_effect(
        &self,
        edit: &RowEdit,
        child: TableId,
        key: &ForeignKey,
    ) -> Result<bool> {
        let (feature, hint) = match key.get_effect(ParentEvent::Update) {
            ChildEffect::Verify => return Ok(false),
            ChildEffect::Reject => (
                "assigning a column that has ON UPDATE RESTRICT in",
                "declare the foreign key with ON UPDATE NO ACTION or CASCADE first",
            ),
            _ if child == edit.table && edit.assigns_any(&key.columns) => (
                "assigning both sides of",
                "assign the referenced columns alone; the ON UPDATE action changes the others",
            ),
            _ => return Ok(true),
        };
        let feature = format!("{feature} foreign key {}", key.name);
        if self.rules.is_new { Err(MigrateError::Unsupported { feature, hint }) } else { Ok(false) }
    }

    /// Adds a temporary table from `old_N` key columns to `new_N` columns, for values of `parent`.
    pub(super) fn create_value_map(
        &mut self,
        parent: &TableSchema,
        old_types: &[ColumnType],
        new_types: &[ColumnType],
    ) -> Arc<TableSchema> {
        let id = TableId(self.allocate_temporary_id());
        let mut map = TableSchema {
            id,
            name: format!("anabranch_map_{id}"),
            is_local: parent.is_local,
            ..TableSchema::default()
        };
        let key = old_types
            .iter()
            .enumerate()
            .map(|(index, &old_type)| map.add_column(&format!("old_{index}"), old_type).id)
            .collect();
        map.set_primary_key(key);
        for (index, &new_type) in new_types.iter().enumerate() {
            map.add_column(&format!("new_{index}"), new_type);
        }
        self.schema.tables.entry(id).or_insert(Arc::new(map)).clone()
    }

    pub(super) fn fill_value_map(
        &mut self,
        map: &Arc<TableSchema>,
        parent: &TableSchema,
        mut producer: Producer,
        on_collision: CollisionRule,
    ) -> Result<()> {
        let list_source_column = |cell: &Cell| {
            if let Cell::Source(index) = cell { Some(parent.columns[*index].id) } else { None }
        };
        producer.add_source_reads(
            producer.cells.iter().filter_map(list_source_column).collect::<Vec<_>>(),
        );
        producer.validation = Validation::IgnoreAll;
        let description = format!("map the old keys of {} to the new ones", parent.name);
        self.push_insert_step(description, map.clone(), vec![producer], on_collision)
    }
}

pub(super) fn join_terms(terms: impl Iterator<Item = String>, separator: &str) -> String {
    terms.collect::<Vec<_>>().join(separator)
}

pub(super) fn list_qualified_columns(
    qualifier: &str,
    table: &TableSchema,
    columns: &[ColumnId],
) -> Vec<String> {
    table
        .get_column_names(columns)
        .iter()
        .map(|name| format!("{qualifier}.{}", quote_identifier(name)))
        .collect()
}

/// Returns the condition that a row of `child` refers to the row `anabranch_parent`.
fn format_match(
    child: &TableSchema,
    parent: &TableSchema,
    key: &ForeignKey,
    role: TextRole,
) -> String {
    let columns = list_qualified_columns(&quote_identifier(&child.name), child, &key.columns);
    let parent_columns = list_qualified_columns("anabranch_parent", parent, &key.parent_columns);
    let types =
        child.get_column_indexes(&key.columns).map(|index| child.columns[index].column_type);
    let terms =
        parent_columns.iter().zip(&columns).zip(types).map(|((left, right), column_type)| {
            // Keys compare by their text, but from dialect 2 on, `=` compares JSON by its value. Published
            // migrations of dialect 2 must keep that result.
            match column_type == ColumnType::Json && role == TextRole::DataMigration {
                true => format!("CAST({left} AS TEXT) = CAST({right} AS TEXT)"),
                false => format!("{left} = {right}"),
            }
        });
    join_terms(terms, " AND ")
}

/// Returns the condition that a row of `child` refers to an absent row.
fn format_orphan_condition(
    child: &TableSchema,
    parent: &TableSchema,
    key: &ForeignKey,
    role: TextRole,
) -> String {
    let columns = list_qualified_columns(&quote_identifier(&child.name), child, &key.columns);
    let refers = join_terms(columns.iter().map(|column| format!("{column} IS NOT NULL")), " AND ");
    let parent_name = quote_identifier(&parent.name);
    format!(
        "{refers} AND NOT EXISTS (SELECT 1 FROM {parent_name} AS anabranch_parent WHERE {})",
        format_match(child, parent, key, role)
    )
}

/// Returns the condition that a row is an orphan, or descends from one, through any of `keys`.
fn format_descendant_condition(
    table: &TableSchema,
    keys: Vec<&ForeignKey>,
    role: TextRole,
) -> String {
    let name = quote_identifier(&table.name);
    let mut columns: Vec<ColumnId> =
        keys.iter().flat_map(|key| key.parent_columns.clone()).collect();
    columns.sort();
    columns.dedup();
    let select = format!(
        "SELECT {name}.{KEY_COLUMN}, {} FROM",
        list_qualified_columns(&name, table, &columns).join(", ")
    );
    let orphans =
        join_terms(keys.iter().map(|key| format_orphan_condition(table, table, key, role)), " OR ");
    let children = keys.iter().map(|key| {
        format!(
            "{select} anabranch_parent JOIN {name} ON {}",
            format_match(table, table, key, role)
        )
    });
    // The orphan condition has its own `anabranch_parent`, an alias, which hides the common table.
    format!(
        "{KEY_COLUMN} IN (WITH RECURSIVE anabranch_parent AS ({select} {name} WHERE {orphans} UNION {}) \
         SELECT {KEY_COLUMN} FROM anabranch_parent)",
        join_terms(children, " UNION ")
    )
}
