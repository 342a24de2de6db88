//! Passes the changes of one version's head through the next migration into that version's base.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};

use anabranch_migrate::{MigrationRun, Plan};
use anabranch_table::{Key, RowId, SchemaVersion};
use anabranch_tree::{LayeredTree, Tree, map_batch};
use bytes::Bytes;

use super::OrConflicts;
use crate::branch::{VersionState, collect_lineage_trees, collect_rows_trees};
use crate::effect::{BaseEffect, LineageEffect, Relocations, TreeEffect};
use crate::record::{compact_pair, list_differences, list_row_changes};
use crate::timeline::TimelineReader;
use crate::{Branch, History, Result, RowDelta};

/// Relocations list at most this many times the rows of the largest write that is not a bulk write,
/// apart from one target for each source. So do the changed rows that a merge traces.
const RELOCATION_FACTOR: usize = 10;
/// The number of traced rows that share one evaluation of a migration's queries.
const PREFETCHED_SOURCE_COUNT: usize = 10_000;

/// The rows that must be evaluated again because of what happened at older versions.
///
/// A row whose base value is unchanged can be among them: the writes that its cells inherit, or
/// the place of its origin, may have changed.
#[derive(Debug, Default)]
pub(super) struct RebasedRows {
    /// For a merged version, every row that was evaluated. For a later one, the rows to evaluate.
    rows: BTreeMap<SchemaVersion, BTreeSet<RowId>>,
    /// An older version changed too many rows to list, so every written row of a related table is evaluated.
    pub is_unbounded: bool,
    /// The entry has a change of rows or of a lineage as two trees, and lists no relocations from there on.
    has_bulk_effect: bool,
    /// The rows whose targets in a version have changed, each with that version.
    moved_sources: Vec<(SchemaVersion, RowId)>,
}

/// What a merge has rebased at the newest version. With it, a later merge of the same commits tells which
/// of the rows that were written in between are rebased too.
#[derive(Debug)]
pub(super) struct RebaseSummary {
    version: SchemaVersion,
    rebased: RebasedRows,
    /// The merge had the commits below this position.
    end_position: u64,
}

impl RebaseSummary {
    pub fn new(rebased: &mut RebasedRows, version: SchemaVersion, end_position: u64) -> Self {
        let moved_sources = std::mem::take(&mut rebased.moved_sources);
        let rebased = RebasedRows { moved_sources, ..rebased.select_version(version) };
        Self { version, rebased, end_position }
    }

    /// Returns those of `written` that a merge into the branch of `reader` rebases. They must be rows of
    /// related tables.
    pub fn select_rows<'a>(
        &self,
        reader: &TimelineReader,
        written: impl Iterator<Item = &'a RowId>,
    ) -> Result<RebasedRows> {
        let Self { version, ref rebased, end_position } = *self;
        let listed = rebased.rows.get(&version);
        let (mut rows, others): (BTreeSet<_>, BTreeSet<_>) = written
            .cloned()
            .partition(|row| rebased.is_unbounded || listed.is_some_and(|it| it.contains(row)));
        for (source_version, source) in rebased.moved_sources.iter().filter(|_| !others.is_empty())
        {
            let observers = reader.list_observers(*source_version, source, end_position)?;
            rows.extend(observers.into_iter().map(|it| it.1).filter(|row| others.contains(row)));
        }
        Ok(RebasedRows { rows: [(version, rows)].into(), ..RebasedRows::default() })
    }
}

impl RebasedRows {
    pub fn set_rows(&mut self, version: SchemaVersion, rows: BTreeSet<RowId>) {
        self.rows.insert(version, rows);
    }

    pub fn take_rows(&mut self, version: SchemaVersion) -> BTreeSet<RowId> {
        self.rows.remove(&version).unwrap_or_default()
    }

    /// Returns a copy without the rows of other versions than `version`.
    pub fn select_version(&self, version: SchemaVersion) -> Self {
        let rows =
            self.rows.get_key_value(&version).map(|(&version, rows)| (version, rows.clone()));
        Self {
            rows: rows.into_iter().collect(),
            is_unbounded: self.is_unbounded,
            ..Self::default()
        }
    }

    /// Returns whether the entry lists every change so far, which bounds the number of rows.
    pub fn is_listed(&self) -> bool {
        !self.is_unbounded && !self.has_bulk_effect
    }

    pub fn list_rows(&self) -> impl Iterator<Item = &RowId> {
        self.rows.values().flatten()
    }

    /// Returns the keys of a difference that the entry does not list. If they are too many to trace beside
    /// `listed_count` others, this returns none and sets [`Self::is_unbounded`].
    pub fn list_bulk_keys(
        &mut self,
        history: &History,
        before: &LayeredTree,
        after: &LayeredTree,
        listed_count: usize,
    ) -> Result<Vec<Key>> {
        let max_count = history.bulk_row_count.saturating_mul(RELOCATION_FACTOR);
        let max_count = max_count.saturating_sub(listed_count);
        self.has_bulk_effect = true;
        self.is_unbounded |= before.len().abs_diff(after.len()) > max_count as u64;
        if self.is_unbounded {
            return Ok(Vec::new());
        }
        let mut keys = Vec::new();
        for difference in before.diff(history.get_nodes(), after).take(max_count.saturating_add(1))
        {
            // A copy does not keep its tree node in memory.
            keys.push(Key(Bytes::copy_from_slice(&difference?.key)));
        }
        self.is_unbounded = keys.len() > max_count;
        Ok(if self.is_unbounded { Vec::new() } else { keys })
    }

    fn add_row(&mut self, version: SchemaVersion, row: RowId) {
        self.rows.entry(version).or_default().insert(row);
    }
}

/// What a merge has done to one row of the version before a migration.
struct TracedSource {
    /// Its targets, if the relocations must list them.
    targets: Option<Vec<RowId>>,
    /// The rows that depend on it, each with its version.
    rebased_rows: Vec<(SchemaVersion, RowId)>,
    /// Whether its targets have changed, or it has none.
    is_moved: bool,
}

/// Brings the base of one version in line with the head of the version before it.
pub(super) struct Rebaser<'a> {
    pub history: &'a History,
    pub reader: &'a TimelineReader<'a>,
    pub version: SchemaVersion,
}

impl History {
    /// Adds the state of the new `version` to `branch`, from the run on the previous head.
    pub(crate) fn install_version(&self, branch: &mut Branch, plan: &Plan, run: MigrationRun) {
        let (head, version) = (run.get_output(plan).tables, plan.schema().version);
        branch.set_lineage(version, collect_lineage_trees(&run));
        let base = collect_rows_trees(run.get_output_tables());
        branch.versions.insert(version, VersionState { head, base, run: Some(run) });
    }
}

impl Rebaser<'_> {
    fn get_previous_version(&self) -> SchemaVersion {
        SchemaVersion(self.version.0 - 1)
    }

    fn propagate(
        &self,
        branch: &mut Branch,
        run: &MigrationRun,
    ) -> Result<OrConflicts<MigrationRun>> {
        branch.compact_head(self.reader.nodes, self.get_previous_version())?;
        let input = self.history.get_head_at(branch, self.get_previous_version())?;
        self.history.propagate(&*self.history.get_plan(branch, self.version)?, run, &input)
    }

    /// Creates the version, which has no writes yet.
    pub fn create_version(
        &self,
        branch: &mut Branch,
        run: &MigrationRun,
    ) -> Result<OrConflicts<BaseEffect>> {
        let run = match self.propagate(branch, run)? {
            Ok(run) => run,
            Err(conflicts) => return Ok(Err(conflicts)),
        };
        self.history.install_version(branch, &*self.history.get_plan(branch, self.version)?, run);
        Ok(Ok(BaseEffect::from_new_version(
            branch.compute_base_hash(self.reader.nodes, self.version)?,
        )))
    }

    /// Updates the base, the lineage and the run, and adds the affected rows to `rebased`.
    pub fn rebase(
        &self,
        branch: &mut Branch,
        rebased: &mut RebasedRows,
    ) -> Result<OrConflicts<BaseEffect>> {
        let version = self.version;
        let old_state = branch.get_state(version)?.clone();
        let Some(old_run) = &old_state.run else { return self.bypass(branch, rebased).map(Ok) };
        let run = match self.propagate(branch, old_run)? {
            Ok(run) => run,
            Err(conflicts) => return Ok(Err(conflicts)),
        };
        let plan = self.history.get_plan(branch, version)?;
        branch.set_run(&plan, run.clone())?;
        let (mut effect, changed_rows) = self.diff_base(branch, &old_state, rebased)?;
        let (old_lineage, lineage) = (old_run.get_lineage(), run.get_lineage());
        for step in old_lineage.keys().chain(lineage.keys()).collect::<BTreeSet<_>>() {
            let before = old_lineage.get(step).cloned().unwrap_or_default();
            let after = lineage.get(step).cloned().unwrap_or_default();
            if before != after {
                effect.lineage.insert(*step, self.compute_lineage_effect(before, after)?);
            }
        }
        for effect in effect.lineage.values() {
            if let TreeEffect::Replace { before, after } = effect {
                rebased.list_bulk_keys(
                    self.history,
                    &before.clone().into(),
                    &after.clone().into(),
                    0,
                )?;
            }
        }
        if !rebased.is_unbounded {
            let relocations = self.trace_rows(&plan, old_run, &run, &changed_rows, rebased)?;
            rebased.is_unbounded = relocations.is_none();
            effect.relocations = relocations.filter(|_| !rebased.has_bulk_effect);
        }
        changed_rows.into_iter().for_each(|row| rebased.add_row(version, row));
        Ok(Ok(effect))
    }

    /// Like [`Self::rebase`], for an irreproducible migration whose inputs have not changed.
    fn bypass(&self, branch: &mut Branch, rebased: &mut RebasedRows) -> Result<BaseEffect> {
        let (version, unmerged) = (self.version, self.reader.branch);
        branch.bypass_migration(self.reader.nodes, unmerged, version)?;
        let (mut effect, changed_rows) =
            self.diff_base(branch, unmerged.get_state(version)?, rebased)?;
        let mut rows = rebased.take_rows(self.get_previous_version());
        rows.extend(changed_rows);
        let (state, mut relocations) = (branch.get_state(version)?, Vec::new());
        for row in rows {
            if !state.get_base_tree(row.table).contains_key(self.reader.nodes, &row.key)? {
                relocations.push((row.clone(), Vec::new()));
            }
            rebased.add_row(version, row);
        }
        effect.relocations = rebased.is_listed().then_some(relocations);
        Ok(effect)
    }

    /// Returns the effect on the base tables since `old_state`, and the changed rows. Those are complete
    /// unless `rebased` is unbounded.
    fn diff_base(
        &self,
        branch: &Branch,
        old_state: &VersionState,
        rebased: &mut RebasedRows,
    ) -> Result<(BaseEffect, Vec<RowId>)> {
        let (state, hash) = (
            branch.get_state(self.version)?,
            branch.compute_base_hash(self.reader.nodes, self.version)?,
        );
        let (mut effect, mut changed_rows) =
            (BaseEffect { hash, ..BaseEffect::default() }, Vec::new());
        for table in self.history.get_schema(branch, self.version)?.tables.values() {
            let (before, after) =
                (old_state.get_base_tree(table.id), state.get_base_tree(table.id));
            if before.has_equal_entries(self.reader.nodes, &after)? {
                continue;
            }
            let Some(changes) = list_row_changes(self.history, table, &before, &after)? else {
                let keys =
                    rebased.list_bulk_keys(self.history, &before, &after, changed_rows.len())?;
                changed_rows.extend(keys.into_iter().map(|key| RowId { table: table.id, key }));
                let [before, after] = compact_pair(self.history, &before, &after)?;
                effect.tables.insert(table.id, TreeEffect::Replace { before, after });
                continue;
            };
            let mut deltas = Vec::with_capacity(changes.len());
            for change in changes {
                changed_rows.push(RowId { table: table.id, key: change.key.clone() });
                let delta = RowDelta::compute(table, change.before.as_ref(), change.after.as_ref());
                deltas.extend(delta.map(|delta| (change.key, delta)));
            }
            effect.tables.insert(table.id, TreeEffect::Keys(deltas));
        }
        Ok((effect, changed_rows))
    }

    fn compute_lineage_effect(&self, before: Tree, after: Tree) -> Result<LineageEffect> {
        let differences =
            list_differences(self.history, &before.clone().into(), &after.clone().into())?;
        let Some(differences) = differences else {
            return Ok(TreeEffect::Replace { before, after });
        };
        let changes = differences.into_iter().map(|it| (Key(it.key), (it.before, it.after)));
        Ok(TreeEffect::Keys(changes.collect()))
    }

    /// Adds to `rebased` the rows that depend on the affected rows of the previous version, and
    /// returns the relocations of the latter, or `None` if they are too many to list.
    fn trace_rows(
        &self,
        plan: &Plan,
        old_run: &MigrationRun,
        run: &MigrationRun,
        changed_rows: &[RowId],
        rebased: &mut RebasedRows,
    ) -> Result<Option<Relocations>> {
        let (reader, version, lineage_map) = (self.reader, self.version, plan.lineage_map());
        let (old_lineage, lineage) = (old_run.get_lineage(), run.get_lineage());
        let context = self.history.get_context();
        // Each of several identical rows is traced to all of them.
        let max_count = self.history.bulk_row_count.saturating_mul(RELOCATION_FACTOR);
        let further_count = AtomicUsize::new(0);
        let count_further_rows = |row_count: usize| -> Result<bool> {
            let count = row_count.saturating_sub(1);
            context.add_work(count as u32)?;
            Ok(count > 0 && further_count.fetch_add(count, Ordering::Relaxed) + count >= max_count)
        };
        // A lookup or an aggregate can change the targets of a row that nobody wrote.
        let mut sources = rebased.take_rows(self.get_previous_version());
        sources.extend(lineage_map.list_remapped_sources(reader.nodes, old_lineage, lineage)?);
        for row in changed_rows {
            let distinct_lineages = if lineage_map.is_identity(row.table) { 1 } else { 2 };
            for lineage in &[lineage, old_lineage][..distinct_lineages] {
                let row_sources = lineage_map.get_sources(reader.nodes, lineage, row)?;
                if count_further_rows(row_sources.len())? {
                    return Ok(None);
                }
                sources.extend(row_sources.into_iter().map(|source| source.row));
            }
        }

        let (output, first_position) =
            (run.get_output(plan), reader.branch.get_first_position(version));
        let mut relocations = Vec::new();
        let mut passages = [plan.get_passage(context, old_run)?, plan.get_passage(context, run)?];
        sources.retain(|it| {
            !lineage_map.is_identity(it.table) || output.schema.get_table(it.table).is_some()
        });
        for batch in Vec::from_iter(sources).chunks(PREFETCHED_SOURCE_COUNT) {
            let moving = batch.iter().filter(|source| !lineage_map.is_identity(source.table));
            let moving = Vec::from_iter(moving.cloned());
            passages.iter_mut().try_for_each(|passage| passage.prefetch_targets(&moving))?;
            let trace_source = |source: &RowId| -> Result<Option<TracedSource>> {
                if lineage_map.is_identity(source.table) {
                    let rows = output.get_rows_tree(source.table);
                    let targets = (!rows.contains_key(reader.nodes, &source.key)?).then(Vec::new);
                    let rebased_rows = vec![(version, source.clone())];
                    return Ok(Some(TracedSource { targets, rebased_rows, is_moved: false }));
                }
                let old_targets = passages[0].find_targets(source)?;
                let targets = passages[1].find_targets(source)?;
                if count_further_rows(targets.len().max(old_targets.len()))? {
                    return Ok(None);
                }
                let is_moved = old_targets != targets || targets.is_empty();
                let rows = old_targets.into_iter().chain(targets.iter().cloned());
                let mut rebased_rows = Vec::from_iter(rows.map(|row| (version, row)));
                if is_moved {
                    rebased_rows.extend(reader.list_observers(version, source, first_position)?);
                }
                Ok(Some(TracedSource { targets: Some(targets), rebased_rows, is_moved }))
            };
            // Only the rows that can move repay the threads of a pool, and none repay starting one.
            let traces: Result<Option<Vec<_>>> =
                map_batch(batch, moving.len(), usize::MAX, trace_source);
            let Some(traces) = traces? else { return Ok(None) };
            for (source, trace) in batch.iter().zip(traces) {
                trace
                    .rebased_rows
                    .into_iter()
                    .for_each(|(version, row)| rebased.add_row(version, row));
                rebased.moved_sources.extend(trace.is_moved.then(|| (version, source.clone())));
                relocations.extend(trace.targets.map(|targets| (source.clone(), targets)));
            }
        }
        Ok(Some(relocations))
    }
}
