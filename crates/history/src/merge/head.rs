//! Merges all affected rows of one version into its head.
//!
//! Listed rows are evaluated and applied as one batch for each tree. Rows that are known only as
//! the difference between two trees are streamed in bounded memory.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{Key, RowChange, RowId, Snapshot, TableId, TableSchema};
use anabranch_tree::{LayeredTree, Tree, map_batch, persist_trees};
use itertools::{Either, Itertools};

use super::constraints::{find_change_conflicts, find_difference_conflicts};
use super::pool::{drop_in_background, run_both};
use super::rebase::RebasedRows;
use super::row::RowMerger;
use super::window::{BulkWrites, Window, scan_long_window, scan_selected_tables};
use super::{OrConflicts, PARALLEL_ROW_COUNT};
use crate::base_view::BaseView;
use crate::changeset::{edit_rows, read_row};
use crate::effect::{BaseEffect, ImpliedDeltas, TreeEffect, list_implied_deltas, list_overrides};
use crate::history::get_table;
use crate::memory::{drain_and_map, list_batches};
use crate::record::{compact_pair, list_row_changes};
use crate::{BulkWrite, Conflict, Entry, Result, RowDelta, TableWrites};

/// The head changes of one version, as an entry records them.
pub(super) type HeadEffects = BTreeMap<TableId, TreeEffect<Option<RowDelta>>>;

/// The result of an earlier merge of the same commits.
pub(super) struct PreparedHead {
    pub head: Snapshot,
    pub effects: HeadEffects,
    /// The rows that other commits have written since.
    pub written_rows: Vec<RowId>,
}

struct KnownEffects<'a> {
    /// For each table whose changed rows are all known.
    overrides: BTreeMap<TableId, Vec<(Key, Option<RowDelta>)>>,
    /// For the other tables.
    implied: ImpliedDeltas<'a>,
}

/// The rows of one table to evaluate.
#[derive(Default)]
struct TableWork {
    /// Sorted and distinct once the work is planned. Each is given with whether its row is rebased.
    keys: Vec<(Key, bool)>,
    /// Every key that differs within one of these pairs of trees is evaluated too.
    differences: Vec<(LayeredTree, LayeredTree)>,
    /// A tree that is already the result for every row that is not evaluated.
    adopted_rows: Option<LayeredTree>,
    /// Whether the rows of `keys` may be too large to hold at once.
    has_bulk_base: bool,
}

impl TableWork {
    fn add_difference(&mut self, before: Tree, after: impl Into<LayeredTree>) {
        self.differences.push((before.into(), after.into()));
    }

    fn add_bulk_write(&mut self, write: &BulkWrite) {
        self.add_difference(write.before.clone(), write.after.clone());
        for keys in write.list_key_trees() {
            self.add_difference(Tree::default(), keys.clone());
        }
    }

    fn is_streamed(&self) -> bool {
        self.has_bulk_base || !self.differences.is_empty() || self.adopted_rows.is_some()
    }
}

/// Merges one version.
pub(super) struct HeadMerger<'a> {
    pub rows: RowMerger<'a>,
    pub entry: &'a Entry,
    pub base: Option<&'a BaseEffect>,
    pub keeps_conflicted_rows: bool,
    pub max_conflict_count: usize,
}

impl HeadMerger<'_> {
    /// Returns the new head and its effects, and replaces this version's rows in `rebased` by the
    /// rows that were evaluated.
    pub fn merge(
        &self,
        rebased: &mut RebasedRows,
        prepared: Option<PreparedHead>,
    ) -> Result<(Snapshot, OrConflicts<HeadEffects>)> {
        let RowMerger { history, branch, version, .. } = self.rows;
        let nodes = history.get_nodes();
        let current = history.get_head_at(branch, version)?;
        let written_rows = prepared.as_ref().map(|it| &it.written_rows[..]);
        let mut work = self.plan_work(&current, rebased, written_rows)?;
        for TableWork { keys, .. } in work.values_mut() {
            // Among equal keys a rebased one is first, and the first is kept.
            keys.sort_unstable_by(|left, right| (&left.0, right.1).cmp(&(&right.0, left.1)));
            keys.dedup_by(|left, right| left.0 == right.0);
        }
        let (prepared_head, prepared_effects) = prepared.map(|it| (it.head, it.effects)).unzip();
        let start = prepared_head.unwrap_or_else(|| current.clone());

        let row_count = work.values().map(|work| work.keys.len()).sum();
        for (&table_id, work) in work.iter().filter(|_| row_count < PARALLEL_ROW_COUNT) {
            let (rows, keys) = (current.get_rows_tree(table_id), work.keys.iter());
            rows.get_canonical_layer().start_key_reads(nodes, keys.map(|(key, _)| &key.0))?;
        }
        let is_unbounded = rebased.is_unbounded;
        let merge_table = |&(&table_id, work): &(&TableId, &TableWork)| -> Result<_> {
            let base =
                BaseView::new(history, branch, version, get_table(&current.schema, table_id)?)?;
            let current_rows = current.get_rows_tree(table_id);
            let start_rows =
                work.adopted_rows.clone().unwrap_or_else(|| start.get_rows_tree(table_id));
            let table = TableMerger {
                rows: &self.rows,
                base,
                current_rows,
                start_rows,
                max_conflict_count: self.max_conflict_count,
            };
            let mut conflicts = Vec::new();
            let merged = if work.is_streamed() {
                Either::Right((table_id, table.merge_stream(work, is_unbounded, &mut conflicts)?))
            } else {
                Either::Left((table_id, table.merge_keys(&work.keys, &mut conflicts)?))
            };
            Ok((merged, conflicts))
        };
        let tables = work.iter().collect_vec();
        let merged: Result<(Vec<_>, Vec<_>)> =
            map_batch(&tables, row_count, PARALLEL_ROW_COUNT, merge_table);
        let (merged, conflicts) = merged?;
        let (listed, streamed): (Vec<_>, Vec<_>) = merged.into_iter().partition_map(|it| it);
        let mut conflicts = conflicts.concat();
        if !conflicts.is_empty() && !self.keeps_conflicted_rows {
            return Ok((current, Err(conflicts)));
        }
        let mut head = start.clone();
        let (applied, known_effects) = run_both(
            || head.apply_changes(nodes, &listed),
            || match prepared_effects {
                Some(effects) => self.update_effects([&current, &start], effects, &work, &listed),
                None => self.list_known_effects(&current, &listed),
            },
        );
        applied?;
        for (table_id, rows) in &streamed {
            head.replace_rows(history.get_context(), *table_id, rows.clone())?;
        }
        if conflicts.is_empty() {
            let check_table = |(table_id, changes): &(TableId, Vec<RowChange>)| {
                find_change_conflicts(history, &head, *table_id, changes)
            };
            let found: Result<Vec<_>> =
                map_batch(&listed, row_count, PARALLEL_ROW_COUNT, check_table);
            conflicts = found?.concat();
            for (table_id, _) in &streamed {
                conflicts.extend(find_difference_conflicts(
                    history,
                    &start,
                    &head,
                    *table_id,
                    self.max_conflict_count,
                )?);
            }
            let get_identity =
                |c: &Conflict| (c.kind, c.rows.iter().cloned().collect::<BTreeSet<_>>());
            conflicts =
                conflicts.into_iter().unique_by(|c| (get_identity(c), c.columns.clone())).collect();
        }
        if !conflicts.is_empty() {
            return Ok((head, Err(conflicts)));
        }

        if version < branch.get_version() {
            let rows = self.list_merged_rows(work, rebased)?;
            rebased.set_rows(version, rows);
        }
        drop_in_background(listed);
        let effects = self.compute_effects(&current, &head, known_effects?)?;
        Ok((head, Ok(effects)))
    }

    /// Returns the rows that `work` has evaluated or adopted. They are complete unless `rebased` is unbounded.
    fn list_merged_rows(
        &self,
        mut work: BTreeMap<TableId, TableWork>,
        rebased: &mut RebasedRows,
    ) -> Result<BTreeSet<RowId>> {
        if work.values().any(|work| work.adopted_rows.is_some()) {
            let mut incoming = Window::default();
            incoming.add_entry(self.entry, self.rows.version);
            for (table, write) in incoming.bulk_writes {
                work.entry(table).or_default().add_bulk_write(&write);
            }
        }
        let mut rows = BTreeSet::new();
        for (table, work) in work {
            rows.extend(work.keys.into_iter().map(|(key, _)| RowId { table, key }));
            for (before, after) in &work.differences {
                let keys = rebased.list_bulk_keys(self.rows.history, before, after, rows.len())?;
                rows.extend(keys.into_iter().map(|key| RowId { table, key }));
            }
        }
        Ok(rows)
    }

    fn plan_work(
        &self,
        current: &Snapshot,
        rebased: &mut RebasedRows,
        written_rows: Option<&[RowId]>,
    ) -> Result<BTreeMap<TableId, TableWork>> {
        let RowMerger { history, branch, reader, version, .. } = self.rows;
        let mut work: BTreeMap<TableId, TableWork> = BTreeMap::new();
        let mut add_rows = |rows: Vec<RowId>, is_rebased: bool| {
            for RowId { table, key } in rows {
                work.entry(table).or_default().keys.push((key, is_rebased));
            }
        };
        add_rows(Vec::from_iter(rebased.take_rows(version)), self.base.is_some());
        if let Some(rows) = written_rows {
            add_rows(rows.to_vec(), false);
            return Ok(work);
        }
        let mut incoming = Window::default();
        incoming.add_entry(self.entry, version);
        add_rows(incoming.rows, rebased.is_unbounded);

        let mut differences = Vec::new();
        if rebased.is_unbounded {
            let first_position = branch.get_first_position(version);
            let commits = self.entry.commits.iter().map(|accepted| &accepted.commit);
            let related = history.list_related_tables(branch, commits)?;
            let is_related = |table| related.contains(&table);
            let (written, key_trees) =
                scan_selected_tables(history, reader, version, first_position, is_related)?;
            add_rows(written.rows, true);
            for (table, keys) in key_trees {
                work.entry(table).or_default().add_difference(Tree::default(), keys);
            }
            differences.extend(written.bulk_writes);
        } else if let Some((first_position, bulk_writes)) = self.find_adoptable_writes()? {
            // The last author's tree is the result, except for rows that others have written.
            let (unseen, mut key_trees) =
                scan_long_window(history, reader, version, first_position)?;
            let has_bulk_amendment = incoming.bulk_writes.len() > bulk_writes.len();
            if !unseen.has_older_writes && unseen.bulk_writes.is_empty() && !has_bulk_amendment {
                let is_adopted =
                    |row: &RowId| bulk_writes.iter().any(|(table, _)| *table == row.table);
                add_rows(unseen.rows.into_iter().filter(is_adopted).collect(), false);
                for (table, write) in bulk_writes {
                    let work = work.entry(table).or_default();
                    let earlier = work.adopted_rows.replace(write.after.into());
                    let earlier = earlier.unwrap_or_else(|| current.get_rows_tree(table));
                    work.add_difference(write.before, earlier);
                    if let Some(keys) = key_trees.remove(&table) {
                        work.add_difference(Tree::default(), keys);
                    }
                }
                return Ok(work);
            }
        }
        for (table, write) in differences.into_iter().chain(incoming.bulk_writes) {
            work.entry(table).or_default().add_bulk_write(&write);
        }
        for (table, effect) in self.base.iter().flat_map(|base| &base.tables) {
            if let TreeEffect::Replace { before, after } = effect {
                let work = work.entry(*table).or_default();
                work.has_bulk_base = true;
                if rebased.is_unbounded {
                    work.add_difference(before.clone(), after.clone());
                }
            }
        }
        Ok(work)
    }

    /// If the author of each incoming bulk write saw the current base and the table's earlier ones,
    /// returns those writes and the first position that one of their authors did not see.
    fn find_adoptable_writes(&self) -> Result<Option<(u64, BulkWrites)>> {
        let state = self.rows.branch.get_state(self.rows.version)?;
        let mut first_position = u64::MAX;
        let (mut bulk_writes, mut last_writers) = (Vec::new(), BTreeMap::new());
        for (stamp, commit) in self.entry.list_stamped_commits() {
            let changesets = commit.changesets.iter();
            let changesets = changesets.filter(|changeset| changeset.version == self.rows.version);
            for (table, writes) in changesets.flat_map(|changeset| &changeset.tables) {
                if let TableWrites::Bulk(write) = writes {
                    let earlier = last_writers.insert(*table, stamp.clone());
                    if earlier.is_some_and(|earlier| !stamp.descends_from(&earlier)) {
                        return Ok(None);
                    }
                    first_position = first_position.min(stamp.ancestors.get_prefix());
                    bulk_writes.push((*table, write.clone()));
                }
            }
        }
        let mut is_adoptable = self.base.is_none() && !bulk_writes.is_empty();
        for (table, write) in &bulk_writes {
            let (base, observed) = (state.get_base_tree(*table), write.base.clone().into());
            is_adoptable =
                is_adoptable && base.has_equal_entries(self.rows.reader.nodes, &observed)?;
        }
        Ok(is_adoptable.then_some((first_position, bulk_writes)))
    }

    /// Does the part of [`Self::compute_effects`] that does not need the new trees.
    fn list_known_effects(
        &self,
        current: &Snapshot,
        known_changes: &[(TableId, Vec<RowChange>)],
    ) -> Result<KnownEffects<'_>> {
        let mut implied = list_implied_deltas(self.rows.version, &self.entry.commits, self.base);
        let mut overrides = BTreeMap::new();
        for (table_id, changes) in known_changes {
            let (table, deltas) =
                (get_table(&current.schema, *table_id)?, implied.remove(table_id));
            overrides.insert(*table_id, list_overrides(table, changes, deltas.unwrap_or_default()));
        }
        Ok(KnownEffects { overrides, implied })
    }

    /// Like [`Self::list_known_effects`], from the `effects` of the merge that produced `start`. They still hold
    /// for every row outside `work`, whose `changes` to `start` give the new head.
    fn update_effects(
        &self,
        [current, start]: [&Snapshot; 2],
        mut effects: HeadEffects,
        work: &BTreeMap<TableId, TableWork>,
        changes: &[(TableId, Vec<RowChange>)],
    ) -> Result<KnownEffects<'_>> {
        let mut known = self.list_known_effects(current, &[])?;
        for table in current.schema.tables.values() {
            let mut overrides = match effects.remove(&table.id) {
                Some(TreeEffect::Replace { .. }) => continue,
                Some(TreeEffect::Keys(overrides)) => overrides,
                None => Vec::new(),
            };
            let keys = work.get(&table.id).map_or(&[][..], |work| &work.keys);
            let changes = changes.iter().find(|it| it.0 == table.id).map_or(&[][..], |it| &it.1);
            let read_row =
                |head: &Snapshot, key| head.get_row(self.rows.reader.nodes, table.id, key);
            let mut head_changes = Vec::new();
            for (key, _) in keys {
                let after = match changes.binary_search_by(|change| change.key.cmp(key)) {
                    Ok(index) => changes[index].after.clone(),
                    Err(_) => read_row(start, key)?,
                };
                let change = RowChange { key: key.clone(), before: read_row(current, key)?, after };
                head_changes.extend((change.before != change.after).then_some(change));
            }
            let implied = known.implied.remove(&table.id).unwrap_or_default();
            let implied = keys.iter().filter_map(|(key, _)| Some((key, *implied.get(key)?)));
            overrides.retain(|(key, _)| keys.binary_search_by(|it| it.0.cmp(key)).is_err());
            overrides.extend(list_overrides(table, &head_changes, implied.collect()));
            overrides.sort_by(|left, right| left.0.cmp(&right.0));
            known.overrides.insert(table.id, overrides);
        }
        Ok(known)
    }

    fn compute_effects(
        &self,
        current: &Snapshot,
        head: &Snapshot,
        mut known: KnownEffects,
    ) -> Result<HeadEffects> {
        let mut effects = HeadEffects::new();
        for table in head.schema.tables.values() {
            let (before, after) = (current.get_rows_tree(table.id), head.get_rows_tree(table.id));
            let implied = known.implied.remove(&table.id).unwrap_or_default();
            let overrides = match known.overrides.remove(&table.id) {
                Some(overrides) => Some(overrides),
                None => list_row_changes(self.rows.history, table, &before, &after)?
                    .map(|changes| list_overrides(table, &changes, implied)),
            };
            let effect = match overrides {
                Some(overrides) if overrides.is_empty() => continue,
                Some(overrides) => TreeEffect::Keys(overrides),
                None => {
                    let [before, after] = compact_pair(self.rows.history, &before, &after)?;
                    TreeEffect::Replace { before, after }
                }
            };
            effects.insert(table.id, effect);
        }
        Ok(effects)
    }
}

/// Evaluates rows of one table.
struct TableMerger<'a> {
    rows: &'a RowMerger<'a>,
    base: BaseView<'a>,
    /// The table's rows before the merge.
    current_rows: LayeredTree,
    /// The tree that the results are applied to.
    start_rows: LayeredTree,
    max_conflict_count: usize,
}

impl TableMerger<'_> {
    /// Returns the changes to `start_rows` at `keys`, each given with whether it is rebased.
    fn merge_keys(
        &self,
        keys: &[(Key, bool)],
        conflicts: &mut Vec<Conflict>,
    ) -> Result<Vec<RowChange>> {
        let rows = self.current_rows.get_canonical_layer();
        rows.fetch_keys(self.rows.reader.nodes, keys.iter().map(|(key, _)| &key.0))?;
        let merge_key = |(key, is_rebased): &(Key, bool)| {
            let outcome = self.merge_key(key, *is_rebased)?;
            self.rows.reader.budget.reserve(outcome.0.get_size()).map(|()| outcome)
        };
        let outcomes: Result<Vec<_>> = map_batch(keys, keys.len(), PARALLEL_ROW_COUNT, merge_key);
        Ok(self.collect_changes(outcomes?, conflicts))
    }

    fn collect_changes(
        &self,
        outcomes: Vec<(RowChange, Option<Conflict>)>,
        conflicts: &mut Vec<Conflict>,
    ) -> Vec<RowChange> {
        let mut changes = Vec::with_capacity(outcomes.len());
        for (change, conflict) in outcomes {
            conflicts.extend(conflict.filter(|_| conflicts.len() < self.max_conflict_count));
            if change.before != change.after {
                changes.push(change);
            }
        }
        changes
    }

    fn merge_key(&self, key: &Key, is_rebased: bool) -> Result<(RowChange, Option<Conflict>)> {
        let table: &TableSchema = self.base.table;
        let get_row = |tree: &LayeredTree| read_row(self.rows.reader.nodes, table, tree, key);
        let current = get_row(&self.current_rows)?;
        let outcome = self.rows.merge_row(&self.base, key, current.as_ref(), is_rebased)?;
        let before = match self.start_rows.is_identical(&self.current_rows) {
            true => current,
            false => get_row(&self.start_rows)?,
        };
        Ok((RowChange { key: key.clone(), before, after: outcome.row }, outcome.conflict))
    }

    /// Returns the merged primary tree.
    fn merge_stream(
        &self,
        work: &TableWork,
        is_rebased: bool,
        conflicts: &mut Vec<Conflict>,
    ) -> Result<Tree> {
        let nodes = self.rows.reader.nodes;
        type Keys<'a> = Box<dyn Iterator<Item = Result<(Key, bool)>> + 'a>;
        let listed: Keys = Box::new(work.keys.iter().cloned().map(Ok));
        let differing = work.differences.iter().map(|(before, after)| -> Keys {
            Box::new(before.diff(nodes, after).map(move |item| Ok((Key(item?.key), is_rebased))))
        });
        let keys = differing.chain([listed]).kmerge_by(|left, right| match (left, right) {
            (Ok(left), Ok(right)) => (&left.0, right.1) < (&right.0, left.1),
            _ => left.is_err(),
        });
        // Among equal keys a rebased one is first, and the first is kept.
        let keys =
            keys.dedup_by(|left, right| matches!((left, right), (Ok(a), Ok(b)) if a.0 == b.0));
        let mut rows = self.start_rows.compact(&nodes.with_write_through())?;
        let merge_key = |(key, is_rebased): &(Key, bool)| self.merge_key(key, *is_rebased);
        for batch in list_batches(keys, |(key, _)| key.len()) {
            let mut batch = batch?;
            while !batch.is_empty() {
                let get_size = |(change, _): &(RowChange, _)| change.get_size();
                let outcomes = drain_and_map(&mut batch, PARALLEL_ROW_COUNT, merge_key, get_size)?;
                let changes = self.collect_changes(outcomes, conflicts);
                rows = edit_rows(nodes, self.base.table, &rows, changes)?;
                persist_trees(nodes, [&rows])?;
                rows = rows.to_stored();
            }
        }
        Ok(rows)
    }
}
