//! Finds the changed rows of a step's input, and the origins whose rows they can affect.
//!
//! Each function returns `None` where running the step in bulk is necessary or cheaper.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, Key, Row, RowChange, TableId, TableSchema, Value};

use super::evaluator::list_origin_rows;
use super::{Previous, StepExecutor};
use crate::Result;
use crate::analysis::Reference;
use crate::step::{Origin, Producer};

/// Up to this many rows are always propagated.
const MIN_ROW_LIMIT: u64 = 4096;
/// Propagating a row costs about as much as migrating this many in a parallel bulk run.
const BULK_SPEEDUP: u64 = 16;
/// The memory that propagation is assumed to need for one row and its edits.
const BYTES_PER_ROW: u64 = 4096;

pub(super) type Changes = BTreeMap<TableId, Vec<RowChange>>;

impl StepExecutor<'_> {
    /// Returns the most rows that are worth propagating.
    pub(super) fn get_row_limit(&self) -> usize {
        let row_count = self
            .step
            .list_read_tables()
            .map(|table| self.input.get_rows_tree(table).len())
            .max()
            .unwrap_or(0);
        (row_count / BULK_SPEEDUP)
            .min(self.context.get_memory_limit() as u64 / BYTES_PER_ROW)
            .max(MIN_ROW_LIMIT) as usize
    }

    /// Returns the changes of each table that the step reads.
    pub(super) fn list_changes(&self, previous: &Previous<'_>) -> Result<Option<Changes>> {
        let (mut changes, limit) = (Changes::new(), self.get_row_limit());
        for table in self.step.list_read_tables().collect::<BTreeSet<_>>() {
            let schema = self.input.schema.require_table(table)?;
            let differences = previous.input.diff_table(self.nodes, schema, &self.input);
            let table_changes: Vec<RowChange> =
                differences.take(limit + 1).collect::<Result<_, _>>()?;
            if table_changes.len() > limit {
                return Ok(None);
            }
            changes.insert(table, table_changes);
        }
        Ok(Some(changes))
    }

    /// Returns the origins for which `producer` may yield other rows after `changes`.
    pub(super) fn find_affected_origins(
        &self,
        producer: &Producer,
        changes: &Changes,
    ) -> Result<Option<BTreeSet<Key>>> {
        let Some(origins) = self.find_linked_origins(producer, changes)? else { return Ok(None) };
        let mut remaining_count = self.get_row_limit();
        for origin in origins.iter().filter(|_| matches!(producer.origin, Origin::Partition(..))) {
            let rows = list_origin_rows(
                self.context,
                &self.input,
                producer.origin,
                origin,
                remaining_count + 1,
            )?;
            let Some(count) = remaining_count.checked_sub(rows.len()) else { return Ok(None) };
            remaining_count = count;
        }
        Ok(Some(origins))
    }

    /// Like [`Self::find_affected_origins`], however many rows those origins have.
    pub(super) fn find_linked_origins(
        &self,
        producer: &Producer,
        changes: &Changes,
    ) -> Result<Option<BTreeSet<Key>>> {
        let mut origins = BTreeSet::new();
        for reference in &producer.references {
            let table = self.input.schema.require_table(reference.table)?;
            let read_columns = Vec::from_iter(reference.read_columns.iter().copied());
            let relevant = changes[&reference.table]
                .iter()
                .filter(|change| change.affects_columns(table, &read_columns));
            let rows: Vec<Row> = relevant
                .flat_map(|change| [&change.before, &change.after])
                .flatten()
                .cloned()
                .collect();
            if rows.is_empty() {
                continue;
            }
            let Some((source, rows)) = self.follow_links(&producer.references, reference, rows)?
            else {
                return Ok(None);
            };
            origins.extend(rows.iter().map(|row| match producer.origin {
                Origin::Partition(_, column) => {
                    Key::from_values(source.select_cells(&[column], row))
                }
                _ => source.encode_key(row),
            }));
        }
        Ok(Some(origins))
    }

    /// Returns the source table, and its rows that the links connect to `rows` of `reference`.
    ///
    /// Only the new input is searched. If a chain of rows existed only in the old one, then the
    /// changed row that is nearest to the source has the same chain above it in both.
    fn follow_links<'r>(
        &self,
        references: &'r [Reference],
        mut reference: &'r Reference,
        mut rows: Vec<Row>,
    ) -> Result<Option<(&TableSchema, Vec<Row>)>> {
        let limit = self.get_row_limit();
        let mut table = self.input.schema.require_table(reference.table)?;
        while let Some(link) = &reference.link {
            reference = &references[link.parent];
            let parent = self.input.schema.require_table(reference.table)?;
            let parent_columns: Vec<ColumnId> =
                link.conditions.iter().map(|condition| condition.parent_column).collect();
            let select_values = |row: &Row| -> Option<Vec<Value>> {
                let values = link.conditions.iter().map(|condition| match condition.column {
                    Some(column) => Some(row[table.get_column_index(column)?].clone())
                        .filter(|value| !value.is_null()),
                    None => Some(Value::Null),
                });
                values.collect()
            };
            let mut parent_rows = Vec::new();
            for values in rows.iter().filter_map(select_values).collect::<BTreeSet<_>>() {
                let keys = self.input.find_keys(
                    self.nodes,
                    parent,
                    &parent_columns,
                    &values,
                    limit + 1,
                )?;
                if parent_rows.len() + keys.len() > limit {
                    return Ok(None);
                }
                for key in keys {
                    parent_rows.extend(self.input.get_row(self.nodes, parent.id, &key)?);
                }
            }
            (table, rows) = (parent, parent_rows);
        }
        Ok(reference.is_source.then_some((table, rows)))
    }
}
