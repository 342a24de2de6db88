//! Defines when a row that leaves its table loses values, although some trace of it remains.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::Value;

use super::Oracle;
use super::consequence::{VersionedRow, Versions};
use super::migration::run_migration;
use super::schema::{ColumnNumber, RowName, Schema, TableNumber};
use super::step::{Expression, Step};

type Columns = BTreeSet<ColumnNumber>;

/// What one row has of an original row.
#[derive(Clone, Default)]
struct Trace {
    /// Pairs of a column of this row and the original column that it holds.
    copied: BTreeSet<(ColumnNumber, ColumnNumber)>,
    /// The other original columns that the statements which made this row have read.
    read: Columns,
    is_original: bool,
}

type Traces<Name> = BTreeMap<Name, Trace>;

fn add_trace<Name: Ord>(traces: &mut Traces<Name>, name: Name, trace: Trace) {
    let total = traces.entry(name).or_default();
    total.copied.extend(trace.copied);
    total.read.extend(trace.read);
    total.is_original |= trace.is_original;
}

fn list_columns<'a>(traces: impl Iterator<Item = &'a Trace>) -> Columns {
    let list_own =
        |it: &'a Trace| it.copied.iter().map(|pair| pair.1).chain(it.read.iter().copied());
    traces.flat_map(list_own).collect()
}

impl Trace {
    fn from_table(schema: &Schema, table: TableNumber) -> Self {
        let copied = schema[&table].columns.keys().map(|&column| (column, column)).collect();
        Self { copied, read: Columns::new(), is_original: true }
    }

    /// Returns what this row of the table `own` still has after `step` on `table`.
    fn pass_in_place(&self, own: TableNumber, table: TableNumber, step: &Step) -> Self {
        let mut trace = self.clone();
        match *step {
            Step::DropColumn(column) if own == table => trace.copied.retain(|it| it.0 != column),
            Step::Update(column, ..)
                if own == table && list_reads(step, table, own).contains(&column) =>
            {
                trace.read.extend(self.copied.iter().filter(|it| it.0 == column).map(|it| it.1))
            }
            _ => {}
        }
        trace
    }

    /// Returns what a row of `table` has that `step` makes of this row of the table `own`.
    fn pass_to_other_row(
        &self,
        schema: &Schema,
        own: TableNumber,
        table: TableNumber,
        step: &Step,
    ) -> Self {
        let (mut trace, reads) = (Self::default(), list_reads(step, table, own));
        let mut copies = Vec::new();
        if let Step::Insert { source, selections, .. } = step
            && *source == own
        {
            for selection in selections {
                for (target, expression) in schema[&table].columns.keys().zip(selection) {
                    if let Expression::Column(column) = expression {
                        copies.push((*target, *column));
                    }
                }
            }
        }
        for &(column, original) in &self.copied {
            let targets = Vec::from_iter(copies.iter().filter(|it| it.1 == column));
            trace.copied.extend(targets.iter().map(|it| (it.0, original)));
            trace.read.extend((targets.is_empty() && reads.contains(&column)).then_some(original));
        }
        if schema[&own].columns.keys().all(|column| reads.contains(column)) {
            trace.read.extend(&self.read);
        }
        trace
    }
}

/// Returns the columns of the table `own` that `step` on `table` reads.
fn list_reads(step: &Step, table: TableNumber, own: TableNumber) -> Columns {
    let (source, mut reads) = match *step {
        Step::InsertCounts { source, column } => (source, vec![(source, column)]),
        Step::Insert { source, .. } => (source, Vec::new()),
        _ => (table, Vec::new()),
    };
    for expression in step.list_expressions() {
        reads.extend(expression.list_read_columns(source));
        match expression {
            Expression::Lookup { other, .. } => reads.push((other, 0)),
            Expression::Count { .. } | Expression::Maximum { .. } => reads.push((source, 0)),
            _ => {}
        }
    }
    reads.into_iter().filter(|it| it.0 == own).map(|it| it.1).collect()
}

impl Oracle {
    /// Returns whether the last migration takes `row` out of its table, and then lacks a value that a
    /// late commit wrote, if `is_written`, or values that it had kept, although the row has not moved.
    pub(super) fn is_losing_cells(
        &self,
        before: &Versions,
        after: &Versions,
        row: &VersionedRow,
        is_written: bool,
    ) -> bool {
        let Some([inputs, outputs]) = self.trace_row(after, row) else { return false };
        if inputs.iter().all(|input| outputs.iter().any(|output| output.0 == input.0)) {
            return false;
        }
        let has_original = |traces: &Traces<RowName>| traces.values().any(|it| it.is_original);
        let traced = self.trace_cells(after, row, false).filter(|it| !has_original(&it[1]));
        let Some([inputs, outputs]) = traced else { return false };
        let (key, cells) =
            (&self.schemas[row.0 as usize][&row.1.0].key, &after.heads[&row.0][&row.1]);
        let mut lost = &list_columns(inputs.values()) - &list_columns(outputs.values());
        let retainable = self.list_retainable_columns(row, after.heads.len());
        lost.retain(|column| retainable.contains(column) && cells[column] != Value::Null);
        let old_cells = before.heads[&row.0].get(&row.1);
        let is_changed = |column: &ColumnNumber| {
            !key.contains(column) && old_cells.is_none_or(|old| old[column] != cells[column])
        };
        if is_written && lost.iter().any(is_changed) {
            return true;
        }

        let Some([_, old_outputs]) = self.trace_cells(before, row, true) else { return false };
        let lost = &lost & &list_columns(old_outputs.values());
        let gained = outputs.iter().filter(|(row, _)| old_outputs.keys().all(|old| old.0 != row.0));
        let moved = list_columns(gained.map(|(_, trace)| trace));
        let is_moved = (!moved.is_empty() && lost.iter().all(|column| key.contains(column)))
            || moved.iter().filter(|column| !key.contains(column)).count() > lost.len();
        !is_moved && (!lost.is_empty() || (has_original(&inputs) && has_original(&old_outputs)))
    }

    /// Returns the traces of `row` directly before and after the last migration, or `None` if a commit
    /// has deleted a row that has one. A row that stays in its table has no computed ones, except in the
    /// last migration with `includes_computed`.
    fn trace_cells(
        &self,
        versions: &Versions,
        (first, row): &VersionedRow,
        includes_computed: bool,
    ) -> Option<[Traces<RowName>; 2]> {
        let original = Trace::from_table(&self.schemas[*first as usize], row.0);
        let mut traces = [Traces::new(), [(row.clone(), original)].into()];
        for (&version, head) in versions.heads.range(*first..) {
            traces = [std::mem::take(&mut traces[1]), Traces::new()];
            for (row, trace) in traces[0].clone() {
                head.get(&row)?;
                let pass = |it| self.pass_migration(versions, &(version, row.clone()), &trace, it);
                let mut passed =
                    pass(includes_computed && version as usize == versions.heads.len());
                if passed.keys().all(|it| it.0 != row.0) {
                    passed = pass(true);
                }
                passed.into_iter().for_each(|(row, trace)| add_trace(&mut traces[1], row, trace));
            }
        }
        Some(traces)
    }

    fn pass_migration(
        &self,
        versions: &Versions,
        (version, row): &VersionedRow,
        trace: &Trace,
        includes_computed: bool,
    ) -> Traces<RowName> {
        let mut state =
            run_migration(&[], &self.schemas[*version as usize], &versions.heads[version]).unwrap();
        let mut traces = Traces::from([(row.clone(), trace.clone())]);
        for (table, step) in &self.migrations[*version as usize] {
            let (next, mut next_traces) =
                (state.trace_step(*table, step, &state.rows), Traces::new());
            for (row, trace) in &traces {
                let passed = || trace.pass_to_other_row(&state.schema, row.0, *table, step);
                for target in next.list_targets(row) {
                    let is_copy = target.0 != row.0;
                    let trace =
                        if is_copy { passed() } else { trace.pass_in_place(row.0, *table, step) };
                    add_trace(&mut next_traces, target, trace);
                }
                if includes_computed {
                    for target in state.list_computed_rows(*table, step, row) {
                        add_trace(&mut next_traces, target, passed());
                    }
                }
            }
            (state, traces) = (next, next_traces);
        }
        traces
    }

    /// Returns the columns of the table of `row` that the migrations up to the one after `last` retain
    /// for some row. They drop the others on purpose.
    fn list_retainable_columns(&self, (first, row): &VersionedRow, last: usize) -> Columns {
        let mut state =
            run_migration(&[], &self.schemas[*first as usize], &Default::default()).unwrap();
        let mut traces = Traces::from([(row.0, Trace::from_table(&state.schema, row.0))]);
        for (table, step) in self.migrations[*first as usize..=last].iter().flatten() {
            for (own, trace) in std::mem::take(&mut traces) {
                if own != *table
                    && matches!(
                        step,
                        Step::Update(..) | Step::Insert { .. } | Step::InsertCounts { .. }
                    )
                {
                    add_trace(
                        &mut traces,
                        *table,
                        trace.pass_to_other_row(&state.schema, own, *table, step),
                    );
                }
                add_trace(&mut traces, own, trace.pass_in_place(own, *table, step));
            }
            drop(state.apply_step(*table, step));
            traces.retain(|table, _| state.schema.contains_key(table));
        }
        list_columns(traces.values())
    }
}
