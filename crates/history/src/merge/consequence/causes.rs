//! Finds the writes that affect other rows, by migrating the rows without some of the writes.
//!
//! The dependencies of a query would blame too much: after `NOT IN (SELECT min(id) ... GROUP BY x)`
//! every row of the table can affect every other, and `theirs` would discard all of their writes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use anabranch_migrate::MigrateError;
use anabranch_table::{Key, RowId, SchemaVersion, TableId};
use anabranch_tree::{Edit, LayeredTree, persist_trees};
use bytes::Bytes;
use itertools::Itertools;

use super::bystanders::Bystanders;
use super::writes::LateWrites;
use super::{Causes, ConsequenceCheck, VersionedRow};
use crate::group_testing::{Findings, TrialOutcome, test_groups};
use crate::memory::list_batches;
use crate::{Branch, Result};

/// Builds states between `before` and `after`. They have the heads of the older versions and all
/// bases up to the checked version, and are never stored.
#[derive(Clone, Copy)]
pub(super) struct CauseFinder<'a>(pub ConsequenceCheck<'a>);

impl CauseFinder<'_> {
    /// Returns `after` with only the deletes among `writes`, whose effects are no conflict. If a
    /// migration fails on those rows, it omits the deletes too.
    pub fn build_baseline(self, writes: &LateWrites) -> Result<Branch> {
        let ConsequenceCheck { before, after, .. } = self.0;
        let select_existing = |row: Result<VersionedRow>| {
            let row = row?;
            Ok(self.0.create_tracer(after).read_head_value(&row)?.map(|_| row))
        };
        let list_rows = || writes.list_changed_rows().map(select_existing).flatten_ok();
        self.copy_rows(after, before, list_rows)?.map_or_else(|| self.revert_writes(writes), Ok)
    }

    /// Returns `after` without any of `writes`, or `before` if a migration fails on those rows.
    pub fn revert_writes(self, writes: &LateWrites) -> Result<Branch> {
        let ConsequenceCheck { before, after, .. } = self.0;
        let reverted = self.copy_rows(after, before, || writes.list_changed_rows())?;
        Ok(reverted.unwrap_or_else(|| before.clone()))
    }

    /// Returns the writes that have rows of `affected` as their consequences. `select_affected` returns
    /// those that the step from one state to another affects.
    pub fn find_causes(
        self,
        baseline: Branch,
        writes: &LateWrites,
        affected: &BTreeSet<VersionedRow>,
        select_affected: impl Fn(&Branch, &Branch) -> Result<BTreeSet<VersionedRow>>,
    ) -> Result<Causes> {
        let rows: BTreeSet<_> = writes.list_changed_rows().try_collect()?;
        let rows = Vec::from_iter(rows);
        let Findings { causes, rejected } = test_groups(baseline, rows.clone(), |state, group| {
            let next = self.copy_rows(state, self.0.after, || group.iter().cloned().map(Ok))?;
            let Some(next) = next else { return Ok(TrialOutcome::Rejected) };
            let found = select_affected(state, &next)?;
            Ok(if found.is_empty() {
                TrialOutcome::Kept(next)
            } else {
                TrialOutcome::Effect(found)
            })
        })?;
        if !causes.is_empty() {
            return Ok(Causes::from_iter(causes));
        }
        let rows = if rejected.is_empty() { rows } else { rejected };
        // These writes cannot be told apart. The first one lists the rows for all.
        let limits = [usize::MAX].into_iter().chain(std::iter::repeat(1));
        let consequences = limits.map(|limit| affected.iter().take(limit).cloned().collect());
        Ok(rows.into_iter().zip(consequences).collect())
    }

    /// Returns those of `rows` that are affected by the step from `before` to `after`.
    pub fn select_affected(
        self,
        before: &Branch,
        after: &Branch,
        rows: &BTreeSet<VersionedRow>,
    ) -> Result<BTreeSet<VersionedRow>> {
        let bystanders = Bystanders(ConsequenceCheck { before, after, ..self.0 });
        let (mut selected, mut visited) = (BTreeSet::new(), BTreeSet::new());
        bystanders.visit_candidates(&mut |row| {
            // `rows` names a source instead if the merge has also removed another copy of it.
            let mut pending = vec![row];
            while let Some(row) = pending.pop() {
                if row.0 > before.get_oldest_held_version() {
                    let sources = self.0.create_tracer(before).list_sources(&row)?;
                    let sources =
                        sources.into_iter().map(|it| (SchemaVersion(row.0.0 - 1), it.row));
                    pending.extend(sources.filter(|source| visited.insert(source.clone())));
                }
                if rows.contains(&row) && bystanders.is_affected(&row)? {
                    selected.insert(row);
                }
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(selected)
    }

    /// Returns `start` with the rows of `list_rows` as `source` has them, migrated to the checked
    /// version, or `None` if a migration fails.
    fn copy_rows<I: Iterator<Item = Result<VersionedRow>>>(
        self,
        start: &Branch,
        source: &Branch,
        list_rows: impl Fn() -> I,
    ) -> Result<Option<Branch>> {
        let (history, mut state) = (self.0.history, start.clone());
        for version in (start.get_oldest_held_version().0..self.0.version.0).map(SchemaVersion) {
            self.follow_base(&mut state, start, source, version)?;
            let read_value = |row: Result<VersionedRow>| {
                let row = row?;
                Ok((row.1.clone(), self.0.create_tracer(source).read_head_value(&row)?))
            };
            let rows = list_rows().filter_ok(|row| row.0 == version);
            self.edit_head(&mut state, version, rows.map(read_value))?;

            let next = SchemaVersion(version.0 + 1);
            let Some(run) = start.get_run(next) else {
                state.bypass_migration(self.0.history.get_nodes(), start, next)?;
                continue;
            };
            let plan = history.get_plan(start, next)?;
            match plan.propagate(
                &history.create_limited_context(),
                run,
                &history.get_head_at(&state, version)?,
            ) {
                Err(MigrateError::RowsRejected { .. }) => return Ok(None),
                run => state.set_run(&plan, run?)?,
            }
        }
        Ok(Some(state))
    }

    /// Applies to the head of `version` the changes of its base since `start`. A base row that
    /// equals that of `source` takes the head row of `source`, which has the version's own writes.
    fn follow_base(
        self,
        state: &mut Branch,
        start: &Branch,
        source: &Branch,
        version: SchemaVersion,
    ) -> Result<()> {
        let (nodes, source) = (self.0.history.get_nodes(), source.get_state(version)?);
        for &table in self.0.history.get_schema(start, version)?.tables.keys() {
            let old_rows = start.get_state(version)?.get_base_tree(table);
            let rows = state.get_state(version)?.get_base_tree(table);
            let edits = old_rows.diff(nodes, &rows).map(|difference| {
                let difference = difference?;
                let (key, mut value) = (Key(difference.key), difference.after);
                if value == source.get_base_tree(table).get(nodes, &key)? {
                    value = source.get_head_tree(table).get(nodes, &key)?;
                }
                Ok((RowId { table, key }, value))
            });
            self.edit_head(state, version, edits)?;
        }
        Ok(())
    }

    /// Gives rows of the head of `version` new encoded values, in bounded memory.
    fn edit_head(
        self,
        state: &mut Branch,
        version: SchemaVersion,
        edits: impl Iterator<Item = Result<(RowId, Option<Bytes>)>>,
    ) -> Result<()> {
        let (history, nodes) = (self.0.history, self.0.history.get_nodes());
        let mut head = history.get_head_at(state, version)?;
        let mut trees = BTreeMap::<TableId, LayeredTree>::new();
        let get_size = |(_, value): &(_, Option<Bytes>)| value.as_ref().map_or(0, Bytes::len);
        for (batch_index, batch) in list_batches(edits, get_size).enumerate() {
            let batch = BTreeMap::from_iter(batch?);
            for (table, rows) in &batch.into_iter().chunk_by(|(row, _)| row.table) {
                let edits = rows.map(|(row, value)| Edit { key: row.key.0, value }).collect_vec();
                let tree = trees.entry(table).or_insert_with(|| head.get_rows_tree(table));
                *tree = tree.apply(nodes, &edits)?;
                if batch_index > 0 {
                    persist_trees(nodes, [&*tree])?;
                    *tree = tree.to_stored();
                }
            }
        }
        for (table, rows) in trees {
            head.replace_rows(history.get_context(), table, rows.compact(nodes)?)?;
        }
        state.get_state_mut(version)?.head = head.tables;
        Ok(())
    }
}
