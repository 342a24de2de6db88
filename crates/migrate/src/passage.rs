//! Tells what became of an input row in a run, so that a late commit loses no row unnoticed.
//!
//! A *copy* of a row is a row that the lineage traces to it. A *derived* row is computed from it in
//! any other way, as a group, a `DISTINCT` result or a row that looks it up is.

use std::collections::BTreeSet;

use anabranch_table::{CanonicalTables, RowId};
use anabranch_tree::BulkContext;

use crate::Result;
use crate::analysis::Reference;
use crate::execute::StepExecutor;
use crate::plan::apply_state;
use crate::run::RunState;
use crate::step::{Operation, Origin, Regroup, Rewrite, Step};

/// One run of a migration, as the path that each input row takes.
pub struct Passage<'a> {
    pub(crate) context: &'a BulkContext,
    pub(crate) steps: &'a [Step],
    pub(crate) run: &'a RunState,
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
        Ok(self.trace_row(source, Scope::Lineage)?.rows)
    }

    /// Returns the rows of the output that represent `source`: its copies, or else its derived
    /// rows. There are none if the migration drops it. A row that was merely counted or looked up
    /// before a `DELETE` selected it is dropped.
    pub fn find_successors(&self, source: &RowId) -> Result<Vec<RowId>> {
        let copies = self.trace_row(source, Scope::Copies)?;
        if !copies.rows.is_empty() {
            return Ok(copies.rows);
        }
        let scope = if copies.is_filtered { Scope::WholeRows } else { Scope::DerivedRows };
        Ok(self.trace_row(source, scope)?.rows)
    }

    /// Returns the copies of `source` and all rows that are derived from it.
    pub fn find_derived_rows(&self, source: &RowId) -> Result<Vec<RowId>> {
        Ok(self.trace_row(source, Scope::DerivedRows)?.rows)
    }

    fn trace_row(&self, source: &RowId, scope: Scope) -> Result<Trace> {
        let (mut tables, mut is_filtered) = (self.run.input.clone(), false);
        let mut rows = self.select_existing(&tables, [source.clone()].into())?;
        for (step, state) in self.steps.iter().zip(&self.run.steps) {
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
                rows = match scope {
                    Scope::Lineage => create_executor().follow_rows(regroup, state, rows)?,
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
