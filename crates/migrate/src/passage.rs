//! Tells what became of an input row in a run, so that a late commit loses no row unnoticed.
//!
//! A *copy* of a row is a row that the lineage traces to it. A *derived* row is computed from it in
//! any other way, as a group, a `DISTINCT` result or a row that looks it up is.

use std::collections::{BTreeMap, BTreeSet};
use std::slice::from_ref;

use anabranch_table::{CanonicalTables, Key, RowId, TableId};
use anabranch_tree::BulkContext;
use itertools::Itertools;

use crate::analysis::Reference;
use crate::execute::{GroupKeys, Previous, StepExecutor};
use crate::plan::apply_state;
use crate::run::{RunState, StepState};
use crate::step::{Cell, Operation, Origin, Producer, Regroup, Rewrite, Step};
use crate::{DataFlow, Result, RetainedCells, SourceSets};

/// [`Passage::prefetch_targets`] follows at most this many rows through a step.
const MAX_PREFETCHED_ROW_COUNT: usize = 200_000;

/// One run of a migration, as the path that each input row takes.
pub struct Passage<'a> {
    pub(crate) context: &'a BulkContext,
    pub(crate) data_flow: DataFlow<'a>,
    pub(crate) run: &'a RunState,
    /// For each of the first steps, what [`Self::prefetch_targets`] has evaluated.
    pub(crate) group_keys: Vec<GroupKeys>,
}

/// Which rows a trace follows.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Scope {
    /// Every row that has the source among its sources in the lineage.
    Lineage,
    /// Copies that have the source's values.
    Copies,
    /// Copies, and the groups that are derived from all columns of the source.
    WholeRows,
    /// Copies and all derived rows.
    DerivedRows,
}

struct Trace {
    rows: Vec<RowId>,
    /// Whether a `DELETE` with a condition removed one of the followed rows.
    is_filtered: bool,
}

impl Passage<'_> {
    /// Returns the rows of the output that have `source` among their sources, in order. There are
    /// none if `source` is not in the input or is filtered out.
    pub fn find_targets(&self, source: &RowId) -> Result<Vec<RowId>> {
        Ok(self.trace_row(from_ref(source), Scope::Lineage)?.rows)
    }

    /// Evaluates together the queries that [`Self::find_targets`] would run for each of `sources`. One such
    /// query can read a whole table, however few rows it selects. This replaces the results of an earlier call.
    pub fn prefetch_targets(&mut self, sources: &[RowId]) -> Result<()> {
        self.group_keys.clear();
        let has_query = |step: &Step| {
            matches!(step.operation, Operation::Regroup(Regroup { is_traced: true, .. }))
                && step.list_producers().iter().any(|producer| producer.query.is_some())
        };
        let steps = self.data_flow.steps;
        let Some(last_index) = steps.iter().rposition(has_query).filter(|_| sources.len() > 1)
        else {
            return Ok(());
        };
        let (mut tables, mut rows) =
            (self.run.input.clone(), BTreeSet::from_iter(sources.to_vec()));
        for (step, state) in steps[..=last_index].iter().zip(&self.run.steps) {
            let mut keys = GroupKeys::new();
            if let Operation::Regroup(regroup @ Regroup { is_traced: true, .. }) = &step.operation
                && !step.is_local
            {
                let executor = StepExecutor::new(self.context, step, &tables, &[]);
                let found = executor.find_group_keys(regroup, &rows, MAX_PREFETCHED_ROW_COUNT)?;
                let Some(found) = found else { break };
                keys = found;
                rows = executor.follow_groups(regroup, state, rows, [])?;
                for key in BTreeSet::from_iter(keys.values().flatten()) {
                    rows.extend(executor.follow_groups(
                        regroup,
                        state,
                        [].into(),
                        [key.clone()],
                    )?);
                    if rows.len() > MAX_PREFETCHED_ROW_COUNT {
                        break;
                    }
                }
            }
            self.group_keys.push(keys);
            if !step.is_local {
                apply_state(&mut tables, step, state);
            }
        }
        Ok(())
    }

    /// Returns the keys of the groups that `rows` join in the step with `index`, if all are prefetched.
    fn get_group_keys(&self, index: usize, rows: &BTreeSet<RowId>) -> Option<BTreeSet<Key>> {
        let keys = self.group_keys.get(index)?;
        let lists: Option<Vec<_>> = rows.iter().map(|row| keys.get(row)).collect();
        Some(lists?.into_iter().flatten().cloned().collect())
    }

    /// Returns the rows of the output that represent `sources`, one row or identical ones: its copies, or else its derived
    /// rows. There are none if the migration drops it. A row that was merely counted or looked up
    /// before a `DELETE` selected it is dropped.
    pub fn find_successors(&self, sources: &[RowId]) -> Result<Vec<RowId>> {
        let copies = self.trace_row(sources, Scope::Copies)?;
        if !copies.rows.is_empty() {
            return Ok(copies.rows);
        }
        let scope = if copies.is_filtered { Scope::WholeRows } else { Scope::DerivedRows };
        Ok(self.trace_row(sources, scope)?.rows)
    }

    /// Returns the copies of `source` and all rows that are derived from it.
    pub fn find_derived_rows(&self, source: &RowId) -> Result<Vec<RowId>> {
        Ok(self.trace_row(from_ref(source), Scope::DerivedRows)?.rows)
    }

    /// Returns the rows of the output that an `INSERT` makes of some of `sources` and of no other
    /// rows, where the lineage does not record that. Each comes with those sources.
    /// With `old`, the rows that a changed lookup or rank makes of other rows have unknown sources.
    pub fn find_untraced_copies(
        &self,
        sources: &[RowId],
        old: Option<&Passage>,
    ) -> Result<BTreeMap<RowId, SourceSets>> {
        let mut tables = self.run.input.clone();
        let mut old = old.map(|old| (old.run.input.clone(), &old.run.steps));
        let create_sets = |row: &RowId| (row.clone(), SourceSets::from([[row.clone()].into()]));
        let mut traced: BTreeMap<_, _> = sources.iter().map(create_sets).collect();
        let mut untraced = BTreeMap::<_, SourceSets>::new();
        self.remove_absent(&tables, &mut traced)?;
        for (index, (step, state)) in self.data_flow.steps.iter().zip(&self.run.steps).enumerate() {
            if step.is_local {
                continue;
            }
            if let Operation::Regroup(regroup) = &step.operation {
                let executor = StepExecutor::new(self.context, step, &tables, &[]);
                let mut inserted = Vec::new();
                for producer in regroup.producers.iter().filter(|_| regroup.is_insert) {
                    let rows = BTreeSet::from_iter(traced.keys().chain(untraced.keys()));
                    let mut copies = executor.attribute_rows(producer, state, rows)?;
                    if let Some((old_tables, old_states)) = &old {
                        let old = (old_tables, &old_states[index]);
                        let mut rows =
                            executor.list_rows_with_other_source(producer, state, old)?;
                        rows.extend(executor.list_reselected_rows(producer, state, old_tables)?);
                        copies.extend(rows.into_iter().map(|row| (row, SourceSets::new())));
                    }
                    for (copy, sets) in copies {
                        inserted.push((copy, substitute_sources(sets, [&traced, &untraced])));
                    }
                }
                for rows in [&mut traced, &mut untraced].into_iter().filter(|_| regroup.is_traced) {
                    let is_read = |row: &RowId| step.list_read_tables().any(|it| it == row.table);
                    for (row, sets) in Vec::from_iter(rows.extract_if(.., |row, _| is_read(row))) {
                        for copy in executor.follow_surviving_rows(regroup, state, [row].into())? {
                            rows.entry(copy).or_default().extend(sets.iter().cloned());
                        }
                    }
                }
                for (copy, sets) in inserted {
                    untraced.entry(copy).or_default().extend(sets);
                }
            }
            apply_state(&mut tables, step, state);
            if let Some((old_tables, old_states)) = &mut old {
                apply_state(old_tables, step, &old_states[index]);
            }
            if step.operation.frees_keys() {
                self.remove_absent(&tables, &mut traced)?;
                self.remove_absent(&tables, &mut untraced)?;
            }
        }
        untraced.retain(|row, _| self.run.output.contains_key(&row.table));
        Ok(untraced)
    }

    /// Returns the output rows of `old` and of this run that are not confirmed to be copies of the same input
    /// rows in both, or `None` if they are more than `max_count`. The input `rows` may be other rows than before.
    pub fn list_unconfirmed_rows(
        &self,
        old: &Passage,
        mut rows: BTreeSet<RowId>,
        max_count: usize,
    ) -> Result<Option<BTreeSet<RowId>>> {
        let (mut tables, mut old_tables) = (self.run.input.clone(), old.run.input.clone());
        let steps = self.data_flow.steps.iter().zip(&self.run.steps).enumerate();
        for (index, (step, state)) in steps.filter(|(_, (step, _))| !step.is_local) {
            let old_state = &old.run.steps[index];
            if let Operation::Regroup(regroup) = &step.operation {
                let previous = Previous::new(step, &old_tables, &old.run.steps[..=index]);
                let mut found = BTreeSet::new();
                let add_key = &mut |key: &[u8]| {
                    if found.len() <= max_count {
                        found.insert(RowId { table: step.table.id, key: Key::from_slice(key) });
                    }
                };
                StepExecutor::new(self.context, step, &tables, &[]).visit_unconfirmed_rows(
                    regroup,
                    (&previous, state),
                    &rows,
                    add_key,
                )?;
                if regroup.is_traced && !rows.is_empty() {
                    // The other row under an unconfirmed key can get another key in this step.
                    let executor = StepExecutor::new(self.context, step, &tables, &[]);
                    found.extend(executor.follow_rows(regroup, state, rows.clone())?);
                    let executor = StepExecutor::new(self.context, step, &old_tables, &[]);
                    rows = executor.follow_rows(regroup, old_state, rows)?;
                }
                rows.extend(found);
                if rows.len() > max_count {
                    return Ok(None);
                }
            }
            apply_state(&mut tables, step, state);
            apply_state(&mut old_tables, step, old_state);
        }
        let mut existing = self.select_existing(&old.run.output, rows.clone())?;
        existing.extend(self.select_existing(&self.run.output, rows)?);
        Ok(Some(existing))
    }

    /// Returns the rows that are made of `sources`, one row or identical ones, each with what it retains
    /// of their `cells`. Derived rows are omitted if a source stays in its table, unless `includes_derived`.
    pub fn trace_cells(
        &self,
        sources: &[RowId],
        cells: &RetainedCells,
        includes_derived: bool,
    ) -> Result<BTreeMap<RowId, RetainedCells>> {
        let own_table = self.data_flow.find_successor_table(sources[0].table);
        let mut tables = self.run.input.clone();
        let mut rows = BTreeMap::from_iter(sources.iter().map(|row| (row.clone(), cells.clone())));
        self.remove_absent(&tables, &mut rows)?;
        for (step, state) in self.data_flow.steps.iter().zip(&self.run.steps) {
            if step.is_local || rows.is_empty() {
                continue;
            }
            let executor = StepExecutor::new(self.context, step, &tables, &[]);
            let mut next = BTreeMap::<_, RetainedCells>::new();
            // Each of several identical rows leads to the copies of all, so they pass together.
            for ((table, cells), group) in &rows.iter().chunk_by(|(row, cells)| (row.table, *cells))
            {
                let group = group.map(|(row, _)| row.clone()).collect();
                for (target, cells) in
                    pass_step(&executor, step, state, (table, &group), cells, includes_derived)?
                {
                    next.entry(target).or_default().add_cells(cells);
                }
            }
            rows = next;
            apply_state(&mut tables, step, state);
            self.remove_absent(&tables, &mut rows)?;
        }
        if !includes_derived && !rows.keys().any(|row| Some(row.table) == own_table) {
            return self.trace_cells(sources, cells, true);
        }
        rows.retain(|row, cells| {
            cells.is_original &= Some(row.table) == own_table;
            let table = self.data_flow.schema.get_table(row.table);
            table.map(|table| cells.remove_dropped_columns(table)).is_some()
        });
        Ok(rows)
    }

    fn remove_absent<T>(
        &self,
        tables: &CanonicalTables,
        rows: &mut BTreeMap<RowId, T>,
    ) -> Result<()> {
        let existing = self.select_existing(tables, rows.keys().cloned().collect())?;
        rows.retain(|row, _| existing.contains(row));
        Ok(())
    }

    fn trace_row(&self, sources: &[RowId], scope: Scope) -> Result<Trace> {
        let (mut tables, mut is_filtered) = (self.run.input.clone(), false);
        let mut rows = self.select_existing(&tables, sources.iter().cloned().collect())?;
        for (index, (step, state)) in self.data_flow.steps.iter().zip(&self.run.steps).enumerate() {
            if step.is_local || rows.is_empty() {
                continue;
            }
            let create_executor = || StepExecutor::new(self.context, step, &tables, &[]);
            let mut derived_rows = match scope {
                Scope::Lineage | Scope::Copies => BTreeSet::new(),
                _ => derive_rows(&create_executor(), step, &rows, scope)?,
            };
            if let Operation::Regroup(regroup @ Regroup { is_traced: true, .. }) = &step.operation {
                if !derived_rows.is_empty() {
                    // A row that lost a collision is not represented by the row that won it.
                    let targets = create_executor().follow_rows(regroup, state, rows.clone())?;
                    derived_rows.retain(|row| !targets.contains(row));
                }
                rows = match (scope, self.get_group_keys(index, &rows)) {
                    (Scope::Lineage, Some(keys)) => {
                        create_executor().follow_groups(regroup, state, rows, keys)?
                    }
                    (Scope::Lineage, None) => {
                        create_executor().follow_rows(regroup, state, rows)?
                    }
                    _ => create_executor().follow_surviving_rows(regroup, state, rows)?,
                };
            }
            rows.extend(derived_rows);
            apply_state(&mut tables, step, state);
            if rows.iter().any(|row| row.table == step.table.id) {
                let row_count = rows.len();
                rows = self.select_existing(&tables, rows)?;
                is_filtered |= rows.len() < row_count
                    && matches!(
                        step.operation,
                        Operation::Rewrite(Rewrite { deletes: true, is_filtered: true, .. })
                    );
            }
        }
        rows.retain(|row| self.run.output.contains_key(&row.table));
        Ok(Trace { rows: Vec::from_iter(rows), is_filtered })
    }

    fn select_existing(
        &self,
        tables: &CanonicalTables,
        rows: BTreeSet<RowId>,
    ) -> Result<BTreeSet<RowId>> {
        let mut existing = BTreeSet::new();
        for row in rows {
            if let Some(trees) = tables.get(&row.table)
                && trees.rows.contains_key(self.context.nodes(), &row.key)?
            {
                existing.insert(row);
            }
        }
        Ok(existing)
    }
}

/// Returns the rows that `rows` of `table` are or become after `step`, with what each retains of their `cells`.
fn pass_step(
    executor: &StepExecutor,
    step: &Step,
    state: &StepState,
    (table, rows): (TableId, &BTreeSet<RowId>),
    cells: &RetainedCells,
    includes_derived: bool,
) -> Result<Vec<(RowId, RetainedCells)>> {
    let (copies, is_insert) = match &step.operation {
        Operation::Regroup(regroup @ Regroup { is_traced: true, is_insert, .. }) => {
            (executor.follow_surviving_rows(regroup, state, rows.clone())?, *is_insert)
        }
        Operation::Regroup(_) | Operation::Rewrite(Rewrite { deletes: false, .. }) => {
            (rows.clone(), matches!(step.operation, Operation::Regroup(_)))
        }
        _ => return Ok(rows.iter().map(|row| (row.clone(), cells.clone())).collect()),
    };
    let mut results = Vec::new();
    for copy in copies {
        if rows.contains(&copy) && (is_insert || table != step.table.id) {
            results.push((copy, cells.clone()));
            continue;
        }
        for producer in step.list_producers().iter().filter(|it| it.origin == Origin::Row(table)) {
            results.push((copy.clone(), cells.pass_producer(step, producer, table, true)));
        }
    }
    for producer in step.list_producers().iter().filter(|_| includes_derived) {
        if producer.has_untraced_reference(table) {
            let derived = cells.pass_producer(step, producer, table, false);
            for row in rows {
                let rows = match is_insert {
                    true => executor.probe_surviving_rows(producer, state, row)?,
                    false => executor.probe_producer(producer, row)?,
                };
                results.extend(rows.into_iter().map(|row| (row, derived.clone())));
            }
        }
    }
    Ok(results)
}

/// Replaces the rows of a step's input in `sets` by their own `sources`.
fn substitute_sources(sets: SourceSets, sources: [&BTreeMap<RowId, SourceSets>; 2]) -> SourceSets {
    let mut substituted = SourceSets::new();
    for set in sets {
        let earlier = set.iter().flat_map(|row| sources.map(|it| it.get(row))).flatten().flatten();
        match set.len() {
            1 => substituted.extend(earlier.cloned()),
            _ => _ = substituted.insert(earlier.flatten().cloned().collect()),
        }
    }
    substituted
}

impl Step {
    pub(crate) fn is_insert(&self) -> bool {
        matches!(self.operation, Operation::Regroup(Regroup { is_insert: true, .. }))
    }
}

impl Producer {
    /// Returns whether `cell`, one of its cells, can combine the values of several rows.
    pub(crate) fn is_aggregated(&self, cell: &Cell) -> bool {
        matches!((cell, &self.query), (Cell::Result(index), Some(query)) if query.variations[*index].depends_on_other_rows)
    }

    /// Returns whether a row of `table` can affect a produced row that is not its copy.
    pub(crate) fn has_untraced_reference(&self, table: TableId) -> bool {
        let is_traced = |it: &Reference| it.is_source && self.origin == Origin::Row(table);
        self.references.iter().any(|it| it.table == table && !is_traced(it))
    }
}

/// Returns the rows that `step` computes from one of `rows`.
fn derive_rows(
    executor: &StepExecutor,
    step: &Step,
    rows: &BTreeSet<RowId>,
    scope: Scope,
) -> Result<BTreeSet<RowId>> {
    let mut derived_rows = BTreeSet::new();
    if !matches!(
        step.operation,
        Operation::Regroup(_) | Operation::Rewrite(Rewrite { deletes: false, .. })
    ) {
        return Ok(derived_rows);
    }
    let is_in_scope = |origin: Origin, reference: &Reference| {
        let mut columns = step.input_schema.tables[&reference.table].list_visible_columns();
        scope == Scope::DerivedRows
            || (!matches!(origin, Origin::Row(_))
                && columns.all(|(_, column)| reference.read_columns.contains(&column.id)))
    };
    for producer in step.list_producers() {
        for row in rows {
            let mut references = producer.references.iter().filter(|it| it.table == row.table);
            if references.any(|reference| is_in_scope(producer.origin, reference)) {
                derived_rows.extend(executor.probe_producer(producer, row)?);
            }
        }
    }
    Ok(derived_rows)
}
