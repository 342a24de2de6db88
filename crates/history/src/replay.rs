//! Applies or undoes the recorded effects of entries. Nothing is merged here.
//!
//! The deltas of many entries are collected first, so that each tree is edited once.

use std::collections::BTreeMap;

use anabranch_base::format_hash;
use anabranch_migrate::MigrationRun;
use anabranch_table::{Key, RowChange, SchemaVersion, TableId, TableSchema};
use anabranch_tree::{
    Change, DeltaScope, Direction, Edit, LayeredTree, NodeStore, Tree, map_batch,
};
use bytes::Bytes;
use itertools::Itertools;
use parking_lot::Mutex;

use crate::changeset::read_row;
use crate::effect::{TreeEffect, VersionEffect};
use crate::history::get_table;
use crate::log::PARALLEL_ENTRY_COUNT;
use crate::log_records::remove_records;
use crate::memory::drain_and_map;
use crate::{Branch, Entry, EntryKind, History, HistoryError, Result, RowDelta};

/// Fewer rows than this are read on the calling thread.
const PARALLEL_ROW_COUNT: usize = 64;

/// The net effect of consecutive entries on one tree.
struct PendingEffect<'a, T> {
    /// Replaces the tree before `changes` apply.
    replacement: Option<Tree>,
    /// In the order of application.
    changes: Vec<(&'a Key, &'a T)>,
}

impl<T> Default for PendingEffect<'_, T> {
    fn default() -> Self {
        Self { replacement: None, changes: Vec::new() }
    }
}

impl<'a, T> PendingEffect<'a, T> {
    fn replace(&mut self, before: &Tree, after: &Tree, direction: Direction) {
        let tree = if direction == Direction::Forward { after } else { before };
        *self = Self { replacement: Some(tree.clone()), changes: Vec::new() };
    }

    fn add(&mut self, effect: &'a TreeEffect<T>, direction: Direction) {
        match effect {
            TreeEffect::Keys(changes) => {
                self.changes.extend(changes.iter().map(|(key, c)| (key, c)))
            }
            TreeEffect::Replace { before, after } => self.replace(before, after, direction),
        }
    }

    /// Returns the changes ordered by key, and those of one key in the order of application.
    fn sort_changes(&self) -> Vec<(&'a Key, &'a T)> {
        self.changes.iter().copied().sorted_by_key(|(key, _)| *key).collect()
    }
}

impl PendingEffect<'_, RowDelta> {
    /// Removes the changes of as many rows as fit in memory, and returns their net changes to `rows`.
    fn take_row_changes(
        &mut self,
        nodes: &NodeStore,
        table: &TableSchema,
        rows: &LayeredTree,
        direction: Direction,
    ) -> Result<Vec<RowChange>> {
        let compute_change = |deltas: &&[(&Key, &RowDelta)]| -> Result<RowChange> {
            let (key, first_delta) = deltas[0];
            let before = match (first_delta, direction) {
                (RowDelta::Update(_), _) => read_row(nodes, table, rows, key)?,
                (RowDelta::Delete(row), Direction::Forward)
                | (RowDelta::Insert(row), Direction::Backward) => Some(table.decode_row(key, row)?),
                _ => None,
            };
            let after =
                deltas.iter().try_fold(before.clone(), |row, (_, delta)| match direction {
                    Direction::Forward => delta.apply(table, key, row),
                    Direction::Backward => (*delta).clone().invert().apply(table, key, row),
                })?;
            Ok(RowChange { key: key.clone(), before, after })
        };
        let deltas = self.sort_changes();
        rows.get_canonical_layer().start_key_reads(nodes, deltas.iter().map(|(key, _)| &key.0))?;
        let mut groups = deltas.chunk_by(|left, right| left.0 == right.0).collect_vec();
        let mut changes = drain_and_map(
            &mut groups,
            nodes.scale_edit_count(PARALLEL_ROW_COUNT),
            compute_change,
            RowChange::get_size,
        )?;
        self.changes = groups.concat();
        changes.retain(|change| change.before != change.after);
        Ok(changes)
    }
}

impl History {
    /// Appends `entries`, none of which is an upgrade, and applies them to the held versions. The
    /// chunks of [`Entry::list_trees`] must be present. Every changed version is verified.
    pub fn apply_entries(&self, branch: &Branch, entries: &[Entry]) -> Result<Branch> {
        let branch = self.apply_unverified_entries(branch, entries)?;
        for &version in branch.versions.keys() {
            self.verify_last_base(&branch, entries, version)?;
            self.verify_last_root(&branch, entries, version)?;
        }
        Ok(branch)
    }

    /// Like [`History::apply_and_write_entries`], but the changes of the log, of the lineage, and of the
    /// newest head and base become deltas of `scope`. They are unverified until [`History::compact_branch`].
    pub fn defer_entries(
        &self,
        branch: &Branch,
        entries: &[Entry],
        scope: DeltaScope,
    ) -> Result<Branch> {
        // A retirement releases lineage, without which no base hash can be computed.
        if entries.iter().any(|entry| entry.get_retired_version().is_some()) {
            self.verify_deferred_bases(branch, branch)?;
        }
        let nodes = self.get_nodes().with_write_through().with_deferred_edits(scope);
        let mut branch = self.with_nodes(&nodes).apply_unverified_entries(branch, entries)?;
        // An older head is the input of a migration, which reads canonical trees.
        for version in
            (branch.get_oldest_held_version().0..branch.get_version().0).map(SchemaVersion)
        {
            branch.compact_head(&nodes, version)?;
            branch.compact_base(&nodes, version)?;
            self.verify_last_root(&branch, entries, version)?;
        }
        for &version in branch.versions.keys().filter(|&&it| !branch.has_base_deltas(it)) {
            self.verify_last_base(&branch, entries, version)?;
        }
        Ok(branch)
    }

    /// Like [`History::apply_entries`], but verifies only the hash chain.
    fn apply_unverified_entries(&self, branch: &Branch, entries: &[Entry]) -> Result<Branch> {
        if let Some(entry) = entries.iter().find(|entry| !entry.upgrades.is_empty()) {
            let message = format!("log entry {} is an upgrade", entry.get_index());
            return Err(HistoryError::Inconsistent(message));
        }
        let mut branch = branch.clone();
        branch.append_entries(self.get_nodes(), entries)?;
        if let Some(version) = entries.iter().filter_map(Entry::get_retired_version).max() {
            if version >= branch.get_version() {
                let message = format!("version {version} is not an old version");
                return Err(HistoryError::Inconsistent(message));
            }
            branch.retire(version);
        }
        self.apply_effects(&mut branch, entries.iter(), Direction::Forward)?;
        Ok(branch)
    }

    /// Like [`History::apply_entries`], for a caller that persists the result under the write guard
    /// that it holds now. See [`NodeStore::with_write_through`].
    pub fn apply_and_write_entries(&self, branch: &Branch, entries: &[Entry]) -> Result<Branch> {
        let context = self.get_context().clone().with_nodes(&self.get_nodes().with_write_through());
        self.with_context(context).apply_entries(branch, entries)
    }

    /// Appends the upgrade `entry`. `run` is a run of its migration on any input; the new version
    /// is computed from it and verified against the entry. The rows of a run that an earlier release
    /// computed are kept, since the entry may be that release's too.
    pub fn apply_upgrade(
        &self,
        branch: &Branch,
        entry: &Entry,
        run: &MigrationRun,
    ) -> Result<Branch> {
        let ([file], [effect], []) = (&entry.upgrades[..], &entry.effects[..], &entry.commits[..])
        else {
            let message =
                format!("log entry {} is not an upgrade by one version", entry.get_index());
            return Err(HistoryError::Inconsistent(message));
        };
        let input = self.get_head(branch)?;
        let mut branch = branch.clone();
        let plan = self.extend_chain(&mut branch, file)?;
        branch.append_entries(self.get_nodes(), std::slice::from_ref(entry))?;
        let run = plan.propagate_outdated(self.get_context(), run, &input)?;
        self.install_version(&mut branch, &plan, run);
        self.verify_root(&branch, entry, effect)?;
        self.verify_base(&branch, entry, effect)?;
        Ok(branch)
    }

    /// Appends an entry that retires `version`, which must be older than the branch's newest.
    pub fn retire_version(
        &self,
        branch: &Branch,
        version: SchemaVersion,
        time: i64,
    ) -> Result<(Branch, Entry)> {
        let entry = Entry { kind: EntryKind::Retirement(version), ..Entry::new(branch, time) };
        Ok((self.apply_entries(branch, std::slice::from_ref(&entry))?, entry))
    }

    /// Returns `branch` as it was at the entry with `index`. The branch must hold the later entries
    /// and the version that was the newest then.
    ///
    /// The result is verified unless this history defers edits. The root hash would then cost as much
    /// as all deltas of the branch, so a caller that needs the check calls [`History::verify_head`].
    pub fn rewind(&self, branch: &Branch, index: u64) -> Result<Branch> {
        if index == 0 {
            return Ok(Branch::default());
        }
        let nodes = self.get_nodes();
        let mut rewound = branch.clone();
        let version = branch.get_version_at(index);
        let first_removed = SchemaVersion(version.0 + 1);
        rewound.chain.truncate(version.0 as usize);
        rewound.versions.split_off(&first_removed);
        rewound.lineage.split_off(&first_removed);
        rewound.bulk_trees.split_off(&(index + 1));
        rewound.get_state(rewound.get_version())?;
        let removed_records = (first_removed.0..=branch.get_version().0).map(|version| Edit {
            key: Bytes::copy_from_slice(&version.to_be_bytes()),
            value: None,
        });
        rewound.version_records =
            rewound.version_records.apply(nodes, &removed_records.collect_vec())?;

        for batch in branch.read_entry_batches(nodes, index + 1..=u64::MAX, Direction::Backward)? {
            let batch = batch?;
            batch.iter().try_for_each(|entry| branch.require_trees(entry))?;
            if rewound.tip != branch.tip {
                rewound.spill_trees(nodes)?;
            }
            self.apply_effects(&mut rewound, batch.iter(), Direction::Backward)?;
            for entry in &batch {
                (rewound.tip, rewound.end_position) = (entry.previous, entry.first_position);
                rewound.visible_commit_count -= entry.count_visible_commits();
            }
            rewound.log = remove_records(nodes, &rewound.log, rewound.tip.index + 1..=u64::MAX)?;
        }
        rewound.late_end_position = rewound.late_end_position.min(rewound.end_position);
        rewound.bulk_end_position = rewound.bulk_end_position.min(rewound.end_position);
        if nodes.get_delta_scope().is_none() && rewound.holds_entry(nodes, rewound.tip.index)? {
            let entry = rewound.get_entry(nodes, rewound.tip.index)?;
            if let Some(effect) = entry.get_effect(rewound.get_version()) {
                self.verify_root(&rewound, &entry, effect)?;
            }
        }
        Ok(rewound)
    }

    /// Applies the effects of `entries`, given in `direction`, to what `branch` holds.
    fn apply_effects<'a>(
        &self,
        branch: &mut Branch,
        entries: impl Iterator<Item = &'a Entry> + Clone,
        direction: Direction,
    ) -> Result<()> {
        let versions =
            entries.clone().flat_map(|entry| &entry.effects).map(|effect| effect.version);
        for version in versions.sorted().dedup().take_while({
            let newest = branch.get_version();
            move |&version| version <= newest
        }) {
            let effects =
                entries.clone().filter_map(|entry| Some((entry, entry.get_effect(version)?)));
            let effects = effects.collect_vec();
            if version > branch.first_live_version {
                self.apply_lineage_effects(branch, version, &effects, direction)?;
            }
            if branch.versions.contains_key(&version) {
                self.apply_row_effects(branch, version, &effects, direction)?;
            }
        }
        Ok(())
    }

    pub(crate) fn apply_row_effects(
        &self,
        branch: &mut Branch,
        version: SchemaVersion,
        effects: &[(&Entry, &VersionEffect)],
        direction: Direction,
    ) -> Result<()> {
        let mut head_effects: BTreeMap<TableId, PendingEffect<RowDelta>> = BTreeMap::new();
        let mut base_effects: BTreeMap<TableId, PendingEffect<RowDelta>> = BTreeMap::new();
        let deltas: Vec<_> =
            map_batch(effects, effects.len(), PARALLEL_ENTRY_COUNT, |(entry, effect)| {
                effect.list_head_deltas(&entry.commits).collect_vec()
            });
        for ((_, effect), deltas) in effects.iter().zip(deltas) {
            for (table, key, delta) in deltas {
                head_effects.entry(table).or_default().changes.push((key, delta));
            }
            for (table, effect) in &effect.head {
                if let TreeEffect::Replace { before, after } = effect {
                    head_effects.entry(*table).or_default().replace(before, after, direction);
                }
            }
            for (table, effect) in effect.base.iter().flat_map(|base| &base.tables) {
                base_effects.entry(*table).or_default().add(effect, direction);
            }
        }

        let nodes = self.get_nodes();
        let mut head = self.get_head_at(branch, version)?;
        for (table_id, effect) in &mut head_effects {
            if let Some(rows) = effect.replacement.take() {
                head.replace_rows(self.get_context(), *table_id, rows)?;
            }
        }
        let row_count = head_effects.values().map(|effect| effect.changes.len()).sum();
        let parallel_row_count = nodes.scale_edit_count(PARALLEL_ROW_COUNT);
        let mut head_effects = head_effects.into_iter().map(Mutex::new).collect_vec();
        loop {
            let head_changes: Result<Vec<_>> =
                map_batch(&head_effects, row_count, parallel_row_count, |effect| {
                    let (id, effect) = &mut *effect.lock();
                    let (table, rows) = (get_table(&head.schema, *id)?, head.get_rows_tree(*id));
                    Ok((*id, effect.take_row_changes(nodes, table, &rows, direction)?))
                });
            let head_changes = head_changes?;
            #[cfg(feature = "injected-faults")]
            let head_changes = crate::injected_fault::drop_update(nodes, head_changes);
            head.apply_changes(nodes, &head_changes)?;
            if row_count >= parallel_row_count && nodes.get_delta_scope().is_some() {
                // Freeing the rows would take a noticeable part of a large pull.
                rayon::spawn(|| drop(head_changes));
            }
            branch.get_state_mut(version)?.head = head.tables;
            head_effects.retain_mut(|effect| !effect.get_mut().1.changes.is_empty());
            if head_effects.is_empty() {
                break;
            }
            branch.spill_trees(nodes)?;
            head = self.get_head_at(branch, version)?;
        }
        for (table_id, mut effect) in base_effects {
            let table = get_table(&head.schema, table_id)?;
            let replacement = effect.replacement.take().map(|rows| (table_id, rows.into()));
            branch.get_state_mut(version)?.base.extend(replacement);
            loop {
                let rows = branch.get_state_mut(version)?.base.entry(table_id).or_default();
                let changes = effect.take_row_changes(nodes, table, rows, direction)?;
                let changes = changes.into_iter().map(|RowChange { key, before, after }| Change {
                    edit: Edit { key: key.0, value: after.map(|row| table.encode_row(&row)) },
                    existed: before.is_some(),
                });
                *rows = rows.apply_changes(nodes, &changes.collect_vec())?;
                if effect.changes.is_empty() {
                    break;
                }
                branch.spill_trees(nodes)?;
            }
        }
        branch.get_state_mut(version)?.base.retain(|_, rows| !rows.is_empty());
        Ok(())
    }

    fn apply_lineage_effects(
        &self,
        branch: &mut Branch,
        version: SchemaVersion,
        effects: &[(&Entry, &VersionEffect)],
        direction: Direction,
    ) -> Result<()> {
        let mut step_effects: BTreeMap<u32, PendingEffect<_>> = BTreeMap::new();
        let bases = effects.iter().filter_map(|(_, effect)| effect.base.as_ref());
        for (step, effect) in bases.flat_map(|base| &base.lineage) {
            step_effects.entry(*step).or_default().add(effect, direction);
        }
        let mut lineage = branch.lineage.get(&version).cloned().unwrap_or_default();
        for (step, mut effect) in step_effects {
            let replacement = effect.replacement.take().map(LayeredTree::from);
            let tree = replacement.or(lineage.remove(&step)).unwrap_or_default();
            let changes = effect.sort_changes();
            let last_changes =
                changes.chunk_by(|left, right| left.0 == right.0).filter_map(<[_]>::last);
            let edits = last_changes.map(|(key, (before, after))| Edit {
                key: key.0.clone(),
                value: if direction == Direction::Forward { after.clone() } else { before.clone() },
            });
            let (nodes, edits) = (self.get_nodes(), edits.collect_vec());
            tree.get_canonical_layer().start_key_reads(nodes, edits.iter().map(|it| &it.key))?;
            lineage.insert(step, tree.apply(nodes, &edits)?);
        }
        branch.set_lineage(version, lineage);
        Ok(())
    }

    /// Computes the root hash of the newest version from its rows, and the hash of each base that has
    /// deltas. Compares each with that of the last held entry that changed it.
    pub fn verify_head(&self, branch: &Branch) -> Result<()> {
        self.verify_newest_root(branch)?;
        self.verify_deferred_bases(branch, branch)
    }

    /// Verifies the head of the newest version against the last held entry that changed it.
    pub(crate) fn verify_newest_root(&self, branch: &Branch) -> Result<()> {
        let version = branch.get_version();
        let entry = self.find_last_entry(branch, |entry| entry.get_effect(version).is_some())?;
        self.verify_last_root(branch, entry.as_slice(), version)
    }

    /// Verifies those bases of `branch` that have deltas in `layered`, which has the same rows.
    pub(crate) fn verify_deferred_bases(&self, branch: &Branch, layered: &Branch) -> Result<()> {
        for &version in branch.versions.keys() {
            if version > branch.first_live_version && layered.has_base_deltas(version) {
                let entry =
                    self.find_last_entry(branch, |it| find_base_effect(it, version).is_some())?;
                self.verify_last_base(branch, entry.as_slice(), version)?;
            }
        }
        Ok(())
    }

    fn find_last_entry(
        &self,
        branch: &Branch,
        is_match: impl Fn(&Entry) -> bool,
    ) -> Result<Option<Entry>> {
        let nodes = self.get_nodes();
        let indexes = branch.find_first_held_index(nodes)?..=branch.tip.index;
        let mut entries = branch.read_entries(nodes, indexes, Direction::Backward)?;
        entries.find(|entry| entry.as_ref().map_or(true, &is_match)).transpose()
    }

    /// Verifies the base of `version` against the last of `entries` that changed it, if any did.
    fn verify_last_base(
        &self,
        branch: &Branch,
        entries: &[Entry],
        version: SchemaVersion,
    ) -> Result<()> {
        let last = entries.iter().rev().find_map(|it| Some((it, find_base_effect(it, version)?)));
        // A base hash covers lineage, which is released once the previous version is retired.
        let last = last.filter(|_| version > branch.first_live_version);
        last.map_or(Ok(()), |(entry, effect)| self.verify_base(branch, entry, effect))
    }

    fn verify_base(&self, branch: &Branch, entry: &Entry, effect: &VersionEffect) -> Result<()> {
        let expected = effect.base.as_ref().map(|base| base.hash).unwrap_or_default();
        let actual = branch.compute_base_hash(self.get_nodes(), effect.version)?;
        verify_hash("base hash", entry, effect, &expected, &actual)
    }

    /// Verifies `version` against the last of `entries` that changed it, if any did.
    fn verify_last_root(
        &self,
        branch: &Branch,
        entries: &[Entry],
        version: SchemaVersion,
    ) -> Result<()> {
        let last = entries.iter().rev().find_map(|it| Some((it, it.get_effect(version)?)));
        last.map_or(Ok(()), |(entry, effect)| self.verify_root(branch, entry, effect))
    }

    /// Every entry of a remote has a root hash. A clone's own entry may lack one.
    pub(crate) fn verify_root(
        &self,
        branch: &Branch,
        entry: &Entry,
        effect: &VersionEffect,
    ) -> Result<()> {
        let Some(expected) = effect.root_hash else { return Ok(()) };
        let actual =
            self.get_head_at(branch, effect.version)?.compute_root_hash(self.get_nodes())?;
        verify_hash("root hash", entry, effect, &expected.0, &actual.0)
    }
}

/// Returns the effect of `entry` on `version`, if it has a base hash.
fn find_base_effect(entry: &Entry, version: SchemaVersion) -> Option<&VersionEffect> {
    entry.get_effect(version).filter(|effect| effect.base.is_some())
}

fn verify_hash(
    subject: &'static str,
    entry: &Entry,
    effect: &VersionEffect,
    expected: &[u8; anabranch_base::HASH_LENGTH],
    actual: &[u8; anabranch_base::HASH_LENGTH],
) -> Result<()> {
    if expected == actual {
        return Ok(());
    }
    let (version, index) = (effect.version, entry.get_index());
    let (expected, actual) = (format_hash(expected), format_hash(actual));
    Err(HistoryError::HashMismatch { subject, version, index, expected, actual })
}
