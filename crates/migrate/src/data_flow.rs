//! What the steps of a migration can do with the rows of synced tables, whatever those rows are.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, Schema, TableId};

use crate::RetainedCells;
use crate::analysis::Expansion;
use crate::compile::Omission;
use crate::identity::RowIdentity;
use crate::step::{Cell, CollisionRule, Operation, Origin, Producer, Regroup, Rewrite, Step};

/// The dependencies between the tables before and after a migration.
#[derive(Clone, Copy)]
pub struct DataFlow<'a> {
    pub(crate) previous_schema: &'a Schema,
    pub(crate) schema: &'a Schema,
    pub(crate) steps: &'a [Step],
    pub(crate) omission: Option<&'a Omission>,
}

/// The columns of a table whose primary key may come from the position of an element in a list.
pub struct PositionalKey {
    /// The indexes of the columns that hold the position, and that the key has or is derived from.
    pub positions: Vec<usize>,
    /// The indexes of the columns that are computed from the element or its position.
    pub elements: Vec<usize>,
}

impl<'a> DataFlow<'a> {
    /// Returns the steps that store rows. The others only build indexes or verify constraints.
    pub(crate) fn list_writing_steps(self) -> impl Iterator<Item = &'a Step> {
        self.steps.iter().filter(|step| {
            !step.is_local
                && matches!(
                    step.operation,
                    Operation::Rewrite(_) | Operation::Regroup(_) | Operation::MapKeys { .. }
                )
        })
    }

    /// Returns, for each step, the tables that it reads or writes.
    pub fn list_linked_tables(self) -> impl Iterator<Item = Vec<TableId>> {
        let steps = self.steps.iter().filter(|step| !step.is_local).map(move |step| {
            let mapped_table = match step.operation {
                Operation::MapKeys { rekey_step } => Some(self.steps[rekey_step].table.id),
                _ => None,
            };
            step.list_read_tables().chain(mapped_table).collect()
        });
        let all_tables =
            move || self.previous_schema.tables.keys().chain(self.schema.tables.keys());
        steps.chain(self.omission.map(move |_| all_tables().copied().collect()))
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

    /// Returns whether a step reads rows of `table` other than the one that it rewrites or copies.
    pub fn is_looked_up(self, table: TableId) -> bool {
        let producers = self.list_writing_steps().flat_map(Step::list_producers);
        producers.flat_map(|it| &it.references).any(|it| it.table == table && !it.is_source)
    }

    /// Adds to `tables` those whose output can change if the input rows of `tables` do.
    pub fn add_dependent_tables(self, tables: &mut BTreeSet<TableId>) {
        self.add_tables_of_steps(tables, |_| false);
        tables.retain(|&table| self.schema.get_table(table).is_some());
    }

    /// Like [`Self::add_dependent_tables`], and also adds those that depend on `column` of `table`.
    pub fn add_column_dependents(
        self,
        table: TableId,
        column: ColumnId,
        tables: &mut BTreeSet<TableId>,
    ) {
        self.add_tables_of_steps(tables, |step| is_step_reading_column(step, table, column));
        tables.retain(|&table| self.schema.get_table(table).is_some());
    }

    /// Returns `table` and the tables that depend on it, including those that the migration drops.
    pub(crate) fn list_dependents(self, table: TableId) -> BTreeSet<TableId> {
        let mut tables = BTreeSet::from([table]);
        self.add_tables_of_steps(&mut tables, |_| false);
        tables
    }

    /// Adds the tables of the steps that read `tables` or satisfy `is_affected`.
    fn add_tables_of_steps(
        self,
        tables: &mut BTreeSet<TableId>,
        is_affected: impl Fn(&Step) -> bool,
    ) {
        for step in self.list_writing_steps() {
            let reading_step = match step.operation {
                Operation::MapKeys { rekey_step } => &self.steps[rekey_step],
                _ => step,
            };
            if is_affected(step)
                || reading_step.list_read_tables().any(|table| tables.contains(&table))
            {
                tables.insert(step.table.id);
            }
        }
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

    /// Returns whether a step inserts, deletes or rekeys rows of `table`.
    pub fn can_change_keys(self, table: TableId) -> bool {
        self.list_writing_steps()
            .any(|step| step.table.id == table && (step.is_insert() || step.operation.frees_keys()))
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

    /// Returns whether an `INSERT` adds rows to `table` that have no source in the lineage.
    pub fn has_sourceless_insert(self, table: TableId) -> bool {
        let steps = self.list_writing_steps().filter(|it| it.is_insert() && it.table.id == table);
        steps.flat_map(Step::list_producers).any(|it| !matches!(it.origin, Origin::Row(_)))
    }

    /// Returns the tables that can get copies of the rows of the input `table` which the lineage does
    /// not trace to them.
    pub fn list_untraced_targets(self, table: TableId) -> BTreeSet<TableId> {
        let (mut tables, mut targets) = (BTreeSet::from([table]), BTreeSet::new());
        for step in self.list_writing_steps().filter(|step| step.is_insert()) {
            for producer in step.list_producers() {
                let source = producer.origin.get_table();
                if source.is_some_and(|source| targets.contains(&source))
                    || !RowIdentity::new(step, producer).tables.is_disjoint(&tables)
                {
                    targets.insert(step.table.id);
                }
            }
            if step.list_read_tables().any(|table| tables.contains(&table)) {
                tables.insert(step.table.id);
            }
        }
        targets
    }

    /// Returns the columns whose values can decide which rows an input row becomes. An update of
    /// other columns changes only the cells of those rows.
    pub fn list_selecting_columns(self) -> BTreeSet<(TableId, ColumnId)> {
        let mut selecting = BTreeSet::new();
        for step in Vec::from_iter(self.list_writing_steps()).into_iter().rev() {
            let is_selecting = |column| selecting.contains(&(step.table.id, column));
            let can_select = match &step.operation {
                Operation::Rewrite(it) => {
                    it.deletes || it.assigned_columns.iter().copied().any(is_selecting)
                }
                _ => true,
            };
            let producers = step.list_producers().iter().filter(|_| can_select);
            let found = producers.flat_map(|it| list_selecting_inputs(step, it, is_selecting));
            selecting.extend(Vec::from_iter(found));
        }
        selecting
    }

    /// Returns the input columns from which `column` of the output `table` is copied or computed.
    pub fn trace_column(self, table: TableId, column: ColumnId) -> BTreeSet<(TableId, ColumnId)> {
        let mut columns = BTreeSet::from([(table, column)]);
        for step in Vec::from_iter(self.list_writing_steps()).into_iter().rev() {
            let mut inputs = Vec::new();
            for producer in step.list_producers() {
                for (cell, column) in producer.cells.iter().zip(&step.table.columns) {
                    if columns.contains(&(step.table.id, column.id)) {
                        let found = producer.get_provenance(step, cell).columns.into_iter();
                        inputs.extend(found.map(|it| (producer.references[it.0].table, it.1)));
                    }
                }
            }
            columns.extend(inputs);
        }
        columns.retain(|&(table, column)| {
            self.previous_schema.get_table(table).is_some_and(|it| it.get_column(column).is_some())
        });
        columns
    }

    /// Describes the primary key of the output `table`, if it may come from a position in a list.
    pub fn find_positional_key(self, table: TableId) -> Option<PositionalKey> {
        let mut expansions = BTreeMap::<_, Expansion>::new();
        for step in self.list_writing_steps() {
            for producer in step.list_producers() {
                let cells = producer.cells.iter().zip(&step.table.columns);
                for (cell, column) in cells.filter(|(cell, _)| !producer.is_aggregated(cell)) {
                    let provenance = producer.get_provenance(step, cell);
                    let inputs = provenance.columns.iter().map(|&(reference, column)| {
                        let reference = &producer.references[reference];
                        // A table of numbers is joined by no equality.
                        let is_series = matches!(producer.origin, Origin::Row(_))
                            && !reference.is_traceable()
                            && reference.lookup_columns.is_empty()
                            && reference.read_columns.len() == 1;
                        let stored = expansions.get(&(reference.table, column)).copied();
                        if is_series { Expansion::Position } else { stored.unwrap_or_default() }
                    });
                    let expansion = inputs.fold(provenance.expansion, Expansion::max);
                    let stored = expansions.entry((step.table.id, column.id)).or_default();
                    *stored = expansion.max(*stored);
                }
            }
        }
        let output = self.schema.get_table(table)?;
        let get_expansion = |index: usize| {
            expansions.get(&(table, output.columns[index].id)).copied().unwrap_or_default()
        };
        let key = output.content_key.as_ref().map_or(&output.primary_key, |it| &it.source_columns);
        let positions = output.get_column_indexes(key);
        let positions: Vec<_> =
            positions.filter(|&index| get_expansion(index) == Expansion::Position).collect();
        let elements = (0..output.columns.len()).filter(|&it| get_expansion(it) != Expansion::None);
        (!positions.is_empty()).then(|| PositionalKey { positions, elements: elements.collect() })
    }

    /// Returns whether anything but `column` of `table` itself can depend on that column's values.
    pub fn is_reading_column(self, table: TableId, column: ColumnId) -> bool {
        self.is_omitted(table)
            || self.list_writing_steps().any(|step| is_step_reading_column(step, table, column))
    }
}

/// Returns the columns that decide which rows `producer` yields, their keys, and their cells in the
/// columns that `is_selecting` accepts.
pub(crate) fn list_selecting_inputs(
    step: &Step,
    producer: &Producer,
    is_selecting: impl Fn(ColumnId) -> bool,
) -> Vec<(TableId, ColumnId)> {
    // The survivor of a collision, and a row's ordinal, depend on all of its cells.
    let compares_cells =
        matches!(&step.operation, Operation::Regroup(it) if it.on_collision != CollisionRule::Fail);
    let mut found = Vec::new();
    for reference in &producer.references {
        found.extend(reference.selecting_columns.iter().map(|&it| (reference.table, it)));
    }
    for (cell, column) in producer.cells.iter().zip(&step.table.columns) {
        if compares_cells
            || step.table.primary_key.contains(&column.id)
            || producer.content_key.iter().any(|it| it.source_columns.contains(&column.id))
            || is_selecting(column.id)
        {
            let inputs = producer.get_provenance(step, cell).columns.into_iter();
            found.extend(inputs.map(|(index, id)| (producer.references[index].table, id)));
        }
    }
    found
}

fn is_step_reading_column(step: &Step, table: TableId, column: ColumnId) -> bool {
    step.list_producers().iter().any(|producer| {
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
    })
}
