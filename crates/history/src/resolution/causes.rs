//! Finds the changes that a migration turned into a conflict through a lookup, an aggregate or a
//! collapse of duplicates.
//!
//! The lineage traces only copied rows. So the changes are passed through the migration in groups.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_migrate::{MigrationRun, Plan};
use anabranch_table::{RowChange, RowId, SchemaVersion, Snapshot};
use itertools::Itertools;

use super::ConflictedMerge;
use super::sides::Cells;
use crate::group_testing::{Findings, TrialOutcome, test_groups};
use crate::history::get_table;
use crate::{Branch, History, HistoryError, Result, RowDelta};

/// An insert, a delete or one cell of an update.
type Change = (Cells, RowDelta);

/// Compares two states of a branch, which differ by the commits of one side.
pub(super) struct CauseSearch<'a> {
    pub merge: &'a ConflictedMerge<'a>,
    pub before: &'a Branch,
    pub after: &'a Branch,
    /// Whether a change also affects a row by changing only which sources collapse into it.
    pub compares_sources: bool,
}

impl CauseSearch<'_> {
    /// Returns the changed cells of the version before `version` that affect `targets` in its base.
    /// Without targets, returns those that make its migration fail.
    pub fn find_causes(&self, version: SchemaVersion, targets: &[Cells]) -> Result<Vec<Cells>> {
        let (history, previous) = (self.merge.history, SchemaVersion(version.0 - 1));
        let Some(trial) = self.start_trial(self.before, version)? else {
            return Ok(Vec::new());
        };
        let Some(changed) = self.find_rows(self.after, previous)? else { return Ok(Vec::new()) };
        let targets = targets.iter().map(|cells| (&cells.row, cells)).into_group_map();
        let targets = BTreeMap::from_iter(targets);
        let changes = list_changes(history, &trial.input, &changed)?;
        let Findings { causes, rejected } = test_groups(trial, changes, |trial, group| {
            Ok(match trial.apply_changes(history, group)? {
                Some(next)
                    if trial.differs_in(history, &next, &targets)?
                        || (self.compares_sources
                            && trial.differs_in_sources(
                                history,
                                &next,
                                targets.keys().copied(),
                            )?) =>
                {
                    TrialOutcome::Effect(())
                }
                Some(next) => TrialOutcome::Kept(next),
                None => TrialOutcome::Rejected,
            })
        })?;
        let causes = causes.into_iter().map(|(change, ())| change).collect();
        let changes = if targets.is_empty() { rejected } else { causes };
        Ok(changes.into_iter().map(|(cells, _)| cells).collect())
    }

    /// Returns the rows of `branch` at `version`, migrating them if the branch is older.
    fn find_rows(&self, branch: &Branch, version: SchemaVersion) -> Result<Option<Snapshot>> {
        match version <= branch.get_version() {
            true => self.merge.history.get_head_at(branch, version).map(Some),
            false => Ok(self.start_trial(branch, version)?.map(|trial| trial.get_output())),
        }
    }

    /// Returns `None` if the migration to `version` is unknown or fails on the rows of `branch`.
    fn start_trial(&self, branch: &Branch, version: SchemaVersion) -> Result<Option<Trial>> {
        let ConflictedMerge { history, request, merged, .. } = *self.merge;
        let previous = SchemaVersion(version.0 - 1);
        let mut upgrades = request.upgrades.iter().chain(request.staged);
        let (plan, run) = match upgrades.find(|upgrade| upgrade.file.version == version) {
            Some(upgrade) => (history.compile_plan(merged, &upgrade.file)?, &upgrade.run),
            None if version > merged.get_version() => return Ok(None),
            None if merged.list_irreproducible_versions().contains(&version) => return Ok(None),
            None => {
                let run = merged.get_run(version).ok_or(HistoryError::VersionNotHeld(previous))?;
                (history.get_plan(merged, version)?, run)
            }
        };
        let Some(input) = self.find_rows(branch, previous)? else { return Ok(None) };
        Ok(history.propagate(&plan, run, &input)?.ok().map(|run| Trial { plan, input, run }))
    }
}

/// A successful run of a migration.
struct Trial {
    plan: Arc<Plan>,
    input: Snapshot,
    run: MigrationRun,
}

impl Trial {
    fn get_output(&self) -> Snapshot {
        self.run.get_output(&self.plan)
    }

    /// Returns the run with the sorted `changes` applied, or `None` if they make it fail.
    fn apply_changes(&self, history: &History, changes: &[Change]) -> Result<Option<Self>> {
        let (nodes, mut input) = (history.get_nodes(), self.input.clone());
        let mut tables: BTreeMap<_, Vec<RowChange>> = BTreeMap::new();
        for row_changes in changes.chunk_by(|left, right| left.0.row == right.0.row) {
            let RowId { table, key } = row_changes[0].0.row.clone();
            let (schema, before) =
                (get_table(&input.schema, table)?, input.get_row(nodes, table, &key)?);
            let mut deltas = row_changes.iter().map(|(_, delta)| delta);
            let after = deltas.try_fold(before.clone(), |row, it| it.apply(schema, &key, row))?;
            tables.entry(table).or_default().push(RowChange { key, before, after });
        }
        input.apply_changes(nodes, &Vec::from_iter(tables))?;
        let run = history.propagate(&self.plan, &self.run, &input)?;
        Ok(run.ok().map(|run| Self { plan: Arc::clone(&self.plan), input, run }))
    }

    /// Returns whether the output of `other` differs from this one in one of `targets`.
    fn differs_in(
        &self,
        history: &History,
        other: &Self,
        targets: &BTreeMap<&RowId, Vec<&Cells>>,
    ) -> Result<bool> {
        let is_target = |(changed, _): &Change| {
            targets.get(&changed.row).into_iter().flatten().any(|target| {
                let columns = target.columns.as_ref().zip(changed.columns.as_ref());
                columns.is_none_or(|(target, changed)| changed.iter().any(|it| target.contains(it)))
            })
        };
        Ok(list_changes(history, &self.get_output(), &other.get_output())?.iter().any(is_target))
    }

    /// Returns whether one of `targets` inherits the writes of other rows in `other`.
    fn differs_in_sources<'a>(
        &self,
        history: &History,
        other: &Self,
        targets: impl Iterator<Item = &'a RowId>,
    ) -> Result<bool> {
        let (nodes, lineage_map) = (history.get_nodes(), self.plan.lineage_map());
        for target in targets {
            let get_sources =
                |trial: &Self| lineage_map.get_sources(nodes, trial.run.get_lineage(), target);
            if get_sources(self)? != get_sources(other)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Returns the differences of the synced tables, with those of one table in key order.
fn list_changes(history: &History, before: &Snapshot, after: &Snapshot) -> Result<Vec<Change>> {
    let mut changes = Vec::new();
    for table in before.schema.tables.values().filter(|table| !table.is_local) {
        for change in before.diff_table(history.get_nodes(), table, after) {
            let RowChange { key, before, after } = change?;
            let delta = RowDelta::compute(table, before.as_ref(), after.as_ref());
            for (column, delta) in delta.iter().flat_map(RowDelta::split) {
                let row = RowId { table: table.id, key: key.clone() };
                changes.push((Cells { row, columns: column.map(|column| vec![column]) }, delta));
            }
        }
    }
    Ok(changes)
}
