//! Selects the rows that an `ON UPDATE` action changes.
//!
//! Two foreign keys of one table can share a column, such as a tenant's ID. The first action then
//! gives that column a new value, which the second must not take for an old one.

use std::sync::Arc;

use anabranch_frontend::quote_identifier;
use anabranch_table::{ChildEffect, ChildValue, ForeignKey, ParentEvent, TableSchema};

use super::Compiler;
use super::cascade::{join_terms, list_qualified_columns};
use crate::Result;

/// The name by which an `ON UPDATE` action reads the old and new keys.
pub(super) const MAP_ALIAS: &str = "anabranch_map";
/// The same for an earlier action of the statement.
const EARLIER_ALIAS: &str = "anabranch_earlier";

/// The `ON UPDATE` action of `key`, with the old and new keys of its parents in `map`.
#[derive(Clone)]
pub(super) struct UpdateCascade {
    pub child: Arc<TableSchema>,
    pub key: ForeignKey,
    pub map: Arc<TableSchema>,
}

impl UpdateCascade {
    /// Returns the clauses that join each child whose parent's key changed with its map entry.
    pub fn format_map_join(&self) -> String {
        let matches = format_comparisons(MAP_ALIAS, "old", "=", &self.list_columns(), " AND ");
        let changes = format_change(MAP_ALIAS, 0..self.key.columns.len());
        format!("FROM {} AS {MAP_ALIAS} WHERE {matches} AND ({changes})", self.map.name)
    }

    fn list_columns(&self) -> Vec<String> {
        list_qualified_columns(&quote_identifier(&self.child.name), &self.child, &self.key.columns)
    }
}

impl Compiler {
    /// Returns the terms of a WHERE clause that omit the rows whose columns of `cascade` an earlier
    /// action has changed. Adds steps that fail unless those rows already refer to their parents.
    pub(super) fn exclude_moved_rows(&mut self, cascade: &UpdateCascade) -> Result<String> {
        let UpdateCascade { child, key, map } = cascade;
        let mut terms = String::new();
        for earlier in self.finished_cascades.clone() {
            let find_position = |column| earlier.key.columns.iter().position(|it| it == column);
            let positions: Vec<_> = key.columns.iter().map(find_position).collect();
            // The successive actions of one key follow the successive updates of its parents.
            if earlier.child.id != child.id
                || earlier.key == *key
                || earlier.key.get_effect(ParentEvent::Update)
                    != ChildEffect::Assign(ChildValue::Parent)
                || positions.iter().all(Option::is_none)
            {
                continue;
            }
            let earlier_map = format!("{} AS {EARLIER_ALIAS}", earlier.map.name);
            let is_moved = format!(
                "{} AND ({})",
                format_comparisons(EARLIER_ALIAS, "new", "=", &earlier.list_columns(), " AND "),
                format_change(EARLIER_ALIAS, positions.iter().flatten().copied())
            );
            terms += &format!(" AND NOT EXISTS (SELECT 1 FROM {earlier_map} WHERE {is_moved})");

            let columns = cascade.list_columns();
            let old_values = positions.iter().zip(&columns).map(|(position, column)| {
                position.map_or(column.clone(), |it| format!("{EARLIER_ALIAS}.old_{it}"))
            });
            let condition = format!(
                "EXISTS (SELECT 1 FROM {earlier_map}, {} AS {MAP_ALIAS} \
                 WHERE {is_moved} AND {} AND ({}) AND ({}))",
                map.name,
                format_comparisons(MAP_ALIAS, "old", "=", &Vec::from_iter(old_values), " AND "),
                format_change(MAP_ALIAS, 0..columns.len()),
                format_comparisons(MAP_ALIAS, "new", "IS NOT", &columns, " OR ")
            );
            let message = format!(
                "the ON UPDATE actions of foreign keys {} and {} change a row of {} differently; \
                 update one referenced column in each statement",
                earlier.key.name, key.name, child.name
            );
            self.reject_rows(child, &condition, message)?;
        }
        Ok(terms)
    }
}

/// Compares the columns of the map `alias` whose names start with `prefix` with the SQL `values`.
pub(super) fn format_comparisons(
    alias: &str,
    prefix: &str,
    operator: &str,
    values: &[String],
    separator: &str,
) -> String {
    let format_term = |(index, value)| format!("{alias}.{prefix}_{index} {operator} {value}");
    join_terms(values.iter().enumerate().map(format_term), separator)
}

/// Returns the condition that an entry of the map `alias` changes a column at one of `positions`.
fn format_change(alias: &str, positions: impl Iterator<Item = usize>) -> String {
    join_terms(positions.map(|it| format!("{alias}.old_{it} IS NOT {alias}.new_{it}")), " OR ")
}
