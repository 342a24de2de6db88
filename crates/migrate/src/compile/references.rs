//! Rejects the rows whose references a map of one column's old and new values cannot convert, and
//! the files that leave content keys derived from the old values.

use std::sync::Arc;

use anabranch_frontend::quote_identifier;
use anabranch_table::{ColumnId, DuplicateRule, ForeignKey, TableSchema};

use super::Compiler;
use super::cascade::list_qualified_columns;
use super::update::RowEdit;
use super::update_cascade::format_comparisons;
use crate::step::{Cell, CollisionRule, Producer};
use crate::{MigrateError, Result};

impl Compiler {
    /// Rejects each child whose parent gets another value from `conversion` than `map` gives the
    /// child. In a composite key, one old value occurs in several parents.
    pub(super) fn reject_ambiguous_references(
        &mut self,
        conversion: &RowEdit,
        column: ColumnId,
        map: &TableSchema,
    ) -> Result<()> {
        let parent = self.get_table(conversion.table)?;
        for (child, key) in self.list_children(parent.id) {
            let position = key.parent_columns.iter().position(|&other| other == column);
            let Some(position) = position.filter(|_| key.columns.len() > 1) else { continue };
            let indexes: Vec<_> = parent.get_column_indexes(&key.parent_columns).collect();
            let types: Vec<_> = indexes.iter().map(|&it| parent.columns[it].column_type).collect();
            let cells = indexes.into_iter().map(Cell::Source).chain([Cell::Result(0)]).collect();
            let producer = Producer { cells, ..self.compile_selection(conversion)? };
            let row_map = self.create_value_map(&parent, &types, &[map.columns[1].column_type]);
            self.fill_value_map(&row_map, &parent, producer, CollisionRule::Fail)?;

            let child = self.get_table(child)?;
            let cells =
                list_qualified_columns(&quote_identifier(&child.name), &child, &key.columns);
            let (map, row_map) = (&map.name, &row_map.name);
            let condition = format!(
                "EXISTS (SELECT 1 FROM {row_map}, {map} WHERE {} AND {map}.old_0 = {} \
                 AND {map}.new_0 IS NOT {row_map}.new_0)",
                format_comparisons(row_map, "old", "=", &cells, " AND "),
                cells[position]
            );
            let message = format!(
                "USING gives one old value of {}.{} several new ones, so foreign key {} of {} cannot \
                 follow it; add a column of the new type to both tables and fill it with UPDATE",
                parent.name,
                parent.get_column_names(&[column]).concat(),
                key.name,
                child.name
            );
            self.reject_rows(&child, &condition, message)?;
        }
        Ok(())
    }

    /// Rejects each row of `table` whose value in `column` is absent from `map`. A row needs no
    /// parent if another column of the foreign key is NULL.
    pub(super) fn reject_unmapped_references(
        &mut self,
        table: &Arc<TableSchema>,
        column: ColumnId,
        map: &TableSchema,
    ) -> Result<()> {
        let is_optional = |key: &&ForeignKey| {
            let mut columns = table.get_column_indexes(&key.columns).map(|it| &table.columns[it]);
            key.columns.contains(&column) && columns.any(|it| it.id != column && it.is_nullable)
        };
        let Some(key) = table.foreign_keys.iter().find(is_optional) else { return Ok(()) };
        let cell =
            list_qualified_columns(&quote_identifier(&table.name), table, &[column]).concat();
        let map = &map.name;
        let condition = format!(
            "{cell} IS NOT NULL AND NOT EXISTS (SELECT 1 FROM {map} WHERE {map}.old_0 = {cell})"
        );
        let message = format!(
            "no parent of foreign key {} has the value of {}.{}, so its new value is unknown; insert \
             such a parent, or drop the foreign key and convert both columns",
            key.name,
            table.name,
            table.get_column_names(&[column]).concat()
        );
        self.reject_rows(table, &condition, message)
    }

    /// Records that `conversion` changes what the content keys of `table` were derived from. Under
    /// KEEP that is harmless, because every insert is a row.
    pub(super) fn record_stale_content_key(&mut self, table: &TableSchema, conversion: &RowEdit) {
        if let Some(key) = &table.content_key
            && key.on_duplicate != DuplicateRule::Keep
            && conversion.assigns_any(&key.source_columns)
            && !self.empty_tables.contains(&table.id)
        {
            self.stale_content_keys.insert(table.id);
        }
    }

    /// Fails if a later insert would derive another key than an equal, existing row has.
    pub(super) fn require_current_content_keys(&self) -> Result<()> {
        for table in self.stale_content_keys.iter().filter_map(|&id| self.schema.get_table(id)) {
            let Some(key) = &table.content_key else { continue };
            let format_names = |columns: &[ColumnId]| {
                let names = table.get_column_names(columns);
                names.iter().map(|name| quote_identifier(name)).collect::<Vec<_>>().join(", ")
            };
            let order = key.ordered_by.map(|it| format!(" ORDERED BY {}", format_names(&[it])));
            let is_collapsing = key.on_duplicate == DuplicateRule::Collapse;
            return Err(MigrateError::invalid(format!(
                "the migration converts a column that the content key of {} is derived from, so equal \
                 rows would get different keys; add `ALTER TABLE {} REKEY {} FROM ({}){}{}` at its end",
                table.name,
                quote_identifier(&table.name),
                format_names(&[key.column]),
                format_names(&key.source_columns),
                order.unwrap_or_default(),
                if is_collapsing { " ON DUPLICATE COLLAPSE" } else { "" }
            )));
        }
        Ok(())
    }
}
