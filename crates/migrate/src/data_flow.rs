//! What the steps of a migration can do with the rows of synced tables, whatever those rows are.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, Schema, TableId};

use crate::RetainedCells;
use crate::compile::Omission;
use crate::step::{Cell, CollisionRule, Operation, Origin, Producer, Regroup, Rewrite, Step};

/// The dependencies between the tables before and after a migration.
#[derive(Clone, Copy)]
pub struct DataFlow<'a> {
    pub(crate) previous_schema: &'a Schema,
    pub(crate) schema: &'a Schema,
    pub(crate) steps: &'a [Step],
    pub(crate) omission: Option<&'a Omission>,
}

impl<'a> DataFlow<'a> {
    /// Returns the steps that store rows. The others only build indexes or verify constraints.
    fn list_writing_steps(self) -> impl Iterator<Item = &'a Step> {
        self.steps.iter().filter(|step| {
            !step.is_local
                && matches!(
                    step.operation,
                    Operation::Rewrite(_) | Operation::Regroup(_) | Operation::MapKeys { .. }
                )
        })
    }

    fn is_omitted(self, table: TableId) -> bool {
        self.omission.is_some_and(|omission| omission.tables.contains(&table))
    }

    /// Returns whether the migration drops `table`, rewrites it or computes anything from it. The
    /// primary tree of every other table is the same before and after.
    pub fn is_input(self, table: TableId) -> bool {
        self.schema.get_table(table).is_none()
            || self.is_omitted(table)
            || self.list_writing_steps().flat_map(Step::list_read_tables).any(|id| id == table)
    }

    /// Adds to `tables` those whose output can change if the input rows of `tables` do.
    pub fn add_dependent_tables(self, tables: &mut BTreeSet<TableId>) {
        for step in self.list_writing_steps() {
            let reading_step = match step.operation {
                Operation::MapKeys { rekey_step } => &self.steps[rekey_step],
                _ => step,
            };
            if reading_step.list_read_tables().any(|table| tables.contains(&table)) {
                tables.insert(step.table.id);
            }
        }
        tables.retain(|&table| self.schema.get_table(table).is_some());
    }

    /// Returns whether an input row can be left without a copy.
    pub fn can_drop_rows(self) -> bool {
        let is_dropping = |step: &Step| {
            matches!(
                step.operation,
                Operation::Rewrite(Rewrite { deletes: true, .. })
                    | Operation::Regroup(Regroup { on_collision: CollisionRule::Replace, .. })
            )
        };
        self.previous_schema.tables.keys().any(|&table| self.schema.get_table(table).is_none())
            || self.list_writing_steps().any(is_dropping)
    }

    /// Returns the output table that succeeds the input `table`: itself, or a new one of its name.
    pub fn find_successor_table(self, table: TableId) -> Option<TableId> {
        let find_by_name = || self.schema.find_table(&self.previous_schema.get_table(table)?.name);
        self.schema.get_table(table).or_else(find_by_name).map(|table| table.id)
    }

    /// Returns what the output tables retain of a row that no condition excludes, given what the
    /// input `tables` retain. The migration drops every other column of that row on purpose.
    pub fn trace_cells(
        self,
        mut tables: BTreeMap<TableId, RetainedCells>,
    ) -> BTreeMap<TableId, RetainedCells> {
        for step in self.list_writing_steps() {
            if let Operation::Rewrite(Rewrite { deletes: true, is_filtered, .. }) = step.operation {
                tables.retain(|&table, _| is_filtered || table != step.table.id);
                continue;
            }
            let mut produced = RetainedCells::default();
            for producer in step.list_producers() {
                for reference in &producer.references {
                    let (table, is_source) = (reference.table, reference.is_source);
                    if let Some(cells) = tables.get(&table) {
                        produced.add_cells(cells.pass_producer(step, producer, table, is_source));
                    }
                }
            }
            tables.entry(step.table.id).or_default().add_cells(produced);
        }
        tables.retain(|&table, cells| {
            self.schema.get_table(table).map(|it| cells.remove_dropped_columns(it)).is_some()
        });
        tables
    }

    /// Returns whether a query, such as one with a window function, inserts rows that are not
    /// groups and that the lineage cannot trace to the rows that it reads.
    pub fn has_untraced_copies(self) -> bool {
        let mut producers = self.list_writing_steps().flat_map(Step::list_producers);
        producers.any(|it| it.origin == Origin::Whole && !it.references.is_empty())
    }

    /// Returns whether an `INSERT` can make rows of the rows of the input `table`, or of their copies,
    /// that the lineage does not trace to them.
    pub fn has_untraced_insert_from(self, table: TableId) -> bool {
        let mut tables = BTreeSet::from([table]);
        self.list_writing_steps().filter(|step| step.is_insert()).any(|step| {
            let producers = step.list_producers();
            let is_untraced =
                |it: &Producer| tables.iter().any(|&table| it.has_untraced_reference(table));
            let is_untraced = producers.iter().any(is_untraced);
            if step.list_read_tables().any(|table| tables.contains(&table)) {
                tables.insert(step.table.id);
            }
            is_untraced
        })
    }

    /// Returns whether a primary key of the output `table` may come from a position in a JSON array.
    pub fn is_keyed_by_position(self, table: TableId) -> bool {
        let mut positions = BTreeSet::new();
        for step in self.list_writing_steps() {
            for producer in step.list_producers() {
                let source = producer.origin.get_table().map(|it| &step.input_schema.tables[&it]);
                for (cell, column) in producer.cells.iter().zip(&step.table.columns) {
                    let is_position = match (cell, source, &producer.query) {
                        (Cell::Source(index), Some(source), _) => {
                            positions.contains(&(source.id, source.columns[*index].id))
                        }
                        (Cell::Result(index), _, Some(query)) => {
                            query.variations[*index].is_position
                        }
                        _ => false,
                    };
                    positions.extend(is_position.then_some((step.table.id, column.id)));
                }
            }
        }
        self.schema.get_table(table).is_some_and(|output| {
            let inputs = output.content_key.iter().flat_map(|key| &key.source_columns);
            output
                .primary_key
                .iter()
                .chain(inputs)
                .any(|&column| positions.contains(&(table, column)))
        })
    }

    /// Returns whether anything but `column` of `table` itself can depend on that column's values.
    pub fn is_reading_column(self, table: TableId, column: ColumnId) -> bool {
        let is_reading = |step: &Step, producer: &Producer| {
            let mut references = producer.references.iter().filter(|it| it.table == table);
            if producer.query.is_some() && references.any(|it| it.read_columns.contains(&column)) {
                return true;
            }
            let source = step.input_schema.get_table(table);
            let index = source.and_then(|source| source.get_column_index(column));
            let Some(index) = index.filter(|_| producer.origin == Origin::Row(table)) else {
                return false;
            };
            let mut cells = producer.cells.iter().zip(&step.table.columns);
            let is_copied = cells.any(|(cell, target)| {
                *cell == Cell::Source(index) && (step.table.id, target.id) != (table, column)
            });
            let is_in_key = step.table.primary_key.contains(&column)
                || producer.content_key.as_ref().is_some_and(|key| {
                    key.source_columns.contains(&column) || key.ordered_by == Some(column)
                });
            is_copied || (step.table.id == table && is_in_key)
        };
        self.is_omitted(table)
            || self
                .list_writing_steps()
                .any(|step| step.list_producers().iter().any(|producer| is_reading(step, producer)))
    }
}
