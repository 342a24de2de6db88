//! The state of a branch: its log, its migration chain, and the trees of the versions it holds.
//!
//! For each version `v`, `base(v)` is the migration of `head(v - 1)`, and `head(v)` is `base(v)`
//! merged with the commits written at `v`. The held versions are consecutive. The remote holds all
//! live ones; a clone usually holds one, and only the recent end of the log.

use std::collections::BTreeMap;

use anabranch_base::{DecodeError, HASH_LENGTH, Record, compute_hash, decode, encode};
use anabranch_migrate::{Lineage, MigrationRun, Plan};
use anabranch_table::{CanonicalTables, ChainHash, SchemaVersion, TableId, TableTrees};
use anabranch_tree::{LayeredTree, NodeStore, Tree, VisitTrees, persist_trees};
use serde::{Deserialize, Serialize};

use crate::memory::MAX_UNPERSISTED_SIZE;
use crate::{EntryReference, HistoryError, Result};

/// Identifies one schema version of a branch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionInfo {
    /// The hash of the migration chain up to the version.
    pub chain_hash: ChainHash,
    /// The index of the entry that created the version.
    pub entry_index: u64,
    /// No commit below this position writes to the version.
    pub first_position: u64,
}

/// The trees of one schema version.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct VersionState {
    pub head: BTreeMap<TableId, TableTrees>,
    /// The non-empty primary trees of the migration's output.
    pub base: BTreeMap<TableId, LayeredTree>,
    /// The migration's state for some earlier head of the previous version. It is a cache that
    /// propagation brings up to date; present only while the previous version is held, and unless
    /// the migration is irreproducible.
    pub run: Option<MigrationRun>,
}

impl VersionState {
    pub fn get_head_tree(&self, table: TableId) -> LayeredTree {
        self.head.get(&table).map(|trees| trees.rows.clone()).unwrap_or_default()
    }

    pub fn get_base_tree(&self, table: TableId) -> LayeredTree {
        self.base.get(&table).cloned().unwrap_or_default()
    }
}

/// Returns the non-empty primary trees of `tables`.
pub(crate) fn collect_rows_trees(tables: &CanonicalTables) -> BTreeMap<TableId, LayeredTree> {
    let trees = tables.iter().filter(|(_, trees)| !trees.rows.is_empty());
    trees.map(|(&table, trees)| (table, trees.rows.clone().into())).collect()
}

/// Returns the lineage of `run` as a branch holds it.
pub(crate) fn collect_lineage_trees(run: &MigrationRun) -> Lineage<LayeredTree> {
    run.get_lineage().iter().map(|(&step, tree)| (step, tree.clone().into())).collect()
}

/// Returns whether two bases or two lineages have the same trees, whatever their layers.
pub(crate) fn has_equal_trees<K: PartialEq>(
    nodes: &NodeStore,
    left: &BTreeMap<K, LayeredTree>,
    right: &BTreeMap<K, LayeredTree>,
) -> Result<bool> {
    if left.keys().ne(right.keys()) {
        return Ok(false);
    }
    for (left, right) in left.values().zip(right.values()) {
        if !left.has_equal_entries(nodes, right)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns the canonical trees of `lineage`. Large results are written at once.
pub(crate) fn compact_lineage(
    nodes: &NodeStore,
    lineage: &Lineage<LayeredTree>,
) -> Result<Lineage> {
    let nodes = nodes.with_write_through();
    lineage.iter().map(|(&step, tree)| Ok((step, tree.compact(&nodes)?))).collect()
}

/// Returns a value that has the encoding of the canonical trees of `trees`, without building those.
fn compute_roots<'a, K: Ord + Serialize>(
    nodes: &NodeStore,
    trees: &'a BTreeMap<K, LayeredTree>,
) -> Result<impl Serialize + use<'a, K>> {
    let compute_root = |(key, tree): (&'a K, &LayeredTree)| {
        Ok((key, tree.compute_root_hash(nodes)?.map(|hash| (hash, tree.len()))))
    };
    trees.iter().map(compute_root).collect::<Result<BTreeMap<_, _>>>()
}

/// An immutable state of a branch. Cloning is cheap. The default is the empty database.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Branch {
    pub(crate) tip: EntryReference,
    /// The position of the next commit.
    pub(crate) end_position: u64,
    /// No commit at this position or a later one has a bulk write.
    pub(crate) bulk_end_position: u64,
    /// No commit at this position or a later one writes to a version older than the newest.
    pub(crate) late_end_position: u64,
    pub(crate) visible_commit_count: u64,
    /// Encoded entries by big-endian index, consecutive up to `tip`.
    pub(crate) log: LayeredTree,
    /// Element `n` describes version `n + 1`.
    pub(crate) chain: Vec<VersionInfo>,
    /// An encoded `VersionRecord` by big-endian version number.
    pub(crate) version_records: Tree,
    /// Versions below this one are retired.
    pub(crate) first_live_version: SchemaVersion,
    pub(crate) versions: BTreeMap<SchemaVersion, VersionState>,
    /// The non-empty reverse lookups of each migration whose input version is live, up to the
    /// newest held version.
    pub(crate) lineage: BTreeMap<SchemaVersion, Lineage<LayeredTree>>,
    /// The trees that entries name, by entry index, listed so that garbage collection keeps them.
    pub(crate) bulk_trees: BTreeMap<u64, Vec<Tree>>,
}

impl Default for Branch {
    fn default() -> Self {
        Self {
            tip: EntryReference::default(),
            end_position: 0,
            bulk_end_position: 0,
            late_end_position: 0,
            visible_commit_count: 0,
            log: LayeredTree::default(),
            chain: Vec::new(),
            version_records: Tree::default(),
            first_live_version: SchemaVersion(0),
            versions: BTreeMap::from([(SchemaVersion(0), VersionState::default())]),
            lineage: BTreeMap::new(),
            bulk_trees: BTreeMap::new(),
        }
    }
}

impl Branch {
    /// Returns the last entry.
    pub fn get_tip(&self) -> EntryReference {
        self.tip
    }

    /// Returns the position that the next commit takes.
    pub fn get_end_position(&self) -> u64 {
        self.end_position
    }

    /// Returns a number that grows with each upgrade and each entry that names trees. The replay of those
    /// can cost as much as the size of their tables.
    pub fn get_bulk_generation(&self) -> u64 {
        self.bulk_end_position + self.chain.len() as u64
    }

    /// Returns the number of rows of the newest version.
    pub fn count_rows(&self) -> u64 {
        let newest = self.versions.get(&self.get_version());
        newest.iter().flat_map(|state| state.head.values()).map(|trees| trees.rows.len()).sum()
    }

    /// Returns the newest schema version.
    pub fn get_version(&self) -> SchemaVersion {
        SchemaVersion(self.chain.len() as u32)
    }

    /// Returns the description of each version from 1 to the newest.
    pub fn get_chain(&self) -> &[VersionInfo] {
        &self.chain
    }

    /// Returns the description of `version`, or `None` if it is newer than the branch.
    pub fn get_version_info(&self, version: SchemaVersion) -> Option<VersionInfo> {
        match version.0.checked_sub(1) {
            None => Some(VersionInfo::default()),
            Some(index) => self.chain.get(index as usize).copied(),
        }
    }

    /// Returns whether the branch has `version`, and its chain up to there has `chain_hash`.
    pub fn has_version(&self, version: SchemaVersion, chain_hash: ChainHash) -> bool {
        self.get_version_info(version).is_some_and(|info| info.chain_hash == chain_hash)
    }

    /// Returns the version that was the newest after the entry with `index`.
    pub fn get_version_at(&self, index: u64) -> SchemaVersion {
        SchemaVersion(self.chain.partition_point(|info| info.entry_index <= index) as u32)
    }

    /// Returns the index of the last entry at which `version` or an older one was the newest.
    pub fn get_version_end(&self, version: SchemaVersion) -> u64 {
        self.chain.get(version.0 as usize).map_or(self.tip.index, |next| next.entry_index - 1)
    }

    /// Returns the tree of the held entries.
    pub fn get_log_tree(&self) -> &LayeredTree {
        &self.log
    }

    /// Returns the tree of the migration and the schema of each version.
    pub fn get_version_records(&self) -> &Tree {
        &self.version_records
    }

    /// Returns the hash of the whole migration chain.
    pub fn get_chain_hash(&self) -> ChainHash {
        self.chain.last().map(|info| info.chain_hash).unwrap_or_default()
    }

    /// Returns the oldest version that is not retired.
    pub fn get_first_live_version(&self) -> SchemaVersion {
        self.first_live_version
    }

    /// Returns the number of users' commits in the whole log.
    pub fn get_commit_count(&self) -> u64 {
        self.visible_commit_count
    }

    /// Returns the oldest version whose trees this value holds.
    pub fn get_oldest_held_version(&self) -> SchemaVersion {
        self.versions.keys().next().copied().unwrap_or(self.get_version())
    }

    /// Returns the run of the migration that creates `version`, if its input version is held.
    pub fn get_run(&self, version: SchemaVersion) -> Option<&MigrationRun> {
        self.versions.get(&version)?.run.as_ref()
    }

    /// Replaces the held run of the migration that creates `version` by a run on any other input.
    /// `None` records that the migration is irreproducible, which no later call reverses.
    pub fn replace_run(&mut self, version: SchemaVersion, run: Option<MigrationRun>) {
        if let Some(state) = self.versions.get_mut(&version).filter(|state| state.run.is_some()) {
            state.run = run;
        }
    }

    /// Makes `run` the run of its version, and its output that version's base and lineage.
    pub(crate) fn set_run(&mut self, plan: &Plan, run: MigrationRun) -> Result<()> {
        let version = plan.schema().version;
        self.set_lineage(version, collect_lineage_trees(&run));
        let state = self.get_state_mut(version)?;
        (state.base, state.run) = (collect_rows_trees(run.get_output_tables()), Some(run));
        Ok(())
    }

    /// Releases the trees of the versions below `version`.
    pub fn release_versions_below(&mut self, version: SchemaVersion) {
        self.versions = self.versions.split_off(&version);
        if let Some(mut oldest) = self.versions.first_entry() {
            oldest.get_mut().run = None;
        }
    }

    /// Releases the whole log and the trees that it names.
    pub fn release_log(&mut self) {
        self.log = LayeredTree::default();
        self.bulk_trees.clear();
    }

    /// Returns the value without in-memory nodes. Its trees must have been persisted.
    pub fn to_stored(&self) -> Result<Self> {
        Ok(Self::from_record(&self.to_record())?)
    }

    /// Frees the nodes of the trees that have been written. An edit frees those of its own tree, but an
    /// old version or an idle branch would keep them forever.
    pub fn release_written_nodes(&mut self, nodes: &NodeStore) {
        let release = |tree: &mut LayeredTree| {
            if nodes.has_written_trees(tree) {
                *tree = tree.to_stored();
            }
        };
        release(&mut self.log);
        self.lineage.values_mut().flat_map(|lineage| lineage.values_mut()).for_each(release);
        for VersionState { head, base, run } in self.versions.values_mut() {
            for TableTrees { rows, indexes } in head.values_mut() {
                indexes.values_mut().chain([rows]).for_each(release);
            }
            base.values_mut().for_each(release);
            if let Some(run) = run.as_mut().filter(|run| nodes.has_written_trees(*run)) {
                *run = run.to_stored();
            }
        }
        let trees = self.bulk_trees.values_mut().flatten();
        for tree in trees.filter(|tree| nodes.has_written_trees(*tree)) {
            *tree = tree.to_stored();
        }
    }

    /// Returns the size of the tree nodes that are only in memory.
    pub(crate) fn get_unpersisted_bytes(&self) -> u64 {
        let mut byte_count = 0;
        self.visit_trees(&mut |tree| byte_count += tree.get_unpersisted_bytes());
        byte_count
    }

    /// Writes the tree nodes that are only in memory, without a sync, and frees them if they are many.
    pub fn spill_trees(&mut self, nodes: &NodeStore) -> Result<()> {
        self.spill_trees_above(nodes, MAX_UNPERSISTED_SIZE)
    }

    /// Like [`Self::spill_trees`], where the nodes are many from `max_size` bytes on.
    pub(crate) fn spill_trees_above(&mut self, nodes: &NodeStore, max_size: u64) -> Result<()> {
        if self.get_unpersisted_bytes() > max_size {
            let mut trees = Vec::new();
            self.visit_trees(&mut |tree| trees.push(tree.clone()));
            persist_trees(nodes, &trees)?;
            *self = self.to_stored()?;
        }
        Ok(())
    }

    /// Builds the canonical trees of the head of `version`. A migration needs them as its input, and
    /// would otherwise build them again for each propagation.
    pub(crate) fn compact_head(&mut self, nodes: &NodeStore, version: SchemaVersion) -> Result<()> {
        for trees in self.get_state_mut(version)?.head.values_mut() {
            *trees = trees.compact(nodes)?.into();
        }
        Ok(())
    }

    /// Builds the canonical trees of the base and the lineage of `version`.
    pub(crate) fn compact_base(&mut self, nodes: &NodeStore, version: SchemaVersion) -> Result<()> {
        let base = self.versions.get_mut(&version).into_iter().flat_map(|it| it.base.values_mut());
        let lineage = self.lineage.get_mut(&version).into_iter().flat_map(|it| it.values_mut());
        for tree in base.chain(lineage) {
            *tree = tree.compact(nodes)?.into();
        }
        Ok(())
    }

    /// Returns whether a tree that the base hash of `version` covers has deltas.
    pub(crate) fn has_base_deltas(&self, version: SchemaVersion) -> bool {
        let base = self.versions.get(&version).into_iter().flat_map(|it| it.base.values());
        let lineage = self.lineage.get(&version).into_iter().flat_map(|it| it.values());
        base.chain(lineage).any(|tree| tree.as_canonical().is_none())
    }

    /// Returns the trees of all bases and lineages.
    pub(crate) fn list_base_trees(&self) -> impl Iterator<Item = &LayeredTree> {
        let bases = self.versions.values().flat_map(|state| state.base.values());
        bases.chain(self.lineage.values().flat_map(|lineage| lineage.values()))
    }

    /// Marks `version` and all older ones as retired and releases what only they needed.
    pub(crate) fn retire(&mut self, version: SchemaVersion) {
        self.first_live_version = self.first_live_version.max(SchemaVersion(version.0 + 1));
        self.release_versions_below(self.first_live_version);
        self.lineage.retain(|&version, _| version > self.first_live_version);
    }

    /// Retires the versions that `later`, a later state of the same log, has retired.
    pub fn adopt_retirements(&mut self, later: &Self) {
        if later.first_live_version > self.first_live_version {
            self.retire(SchemaVersion(later.first_live_version.0 - 1));
        }
    }

    pub(crate) fn get_state(&self, version: SchemaVersion) -> Result<&VersionState> {
        self.versions.get(&version).ok_or(match version < self.first_live_version {
            true => HistoryError::RetiredVersion(version),
            false => HistoryError::VersionNotHeld(version),
        })
    }

    /// Fails if `version` is live and older than the held ones, so that the caller fetches it.
    pub(crate) fn require_held_unless_retired(&self, version: SchemaVersion) -> Result<()> {
        match (self.first_live_version..self.get_oldest_held_version()).contains(&version) {
            true => Err(HistoryError::VersionNotHeld(version)),
            false => Ok(()),
        }
    }

    /// Returns a position below which no commit writes to `version`.
    pub(crate) fn get_first_position(&self, version: SchemaVersion) -> u64 {
        self.get_version_info(version).map_or(0, |info| info.first_position)
    }

    pub(crate) fn get_state_mut(&mut self, version: SchemaVersion) -> Result<&mut VersionState> {
        self.versions.get_mut(&version).ok_or(HistoryError::VersionNotHeld(version))
    }

    pub(crate) fn set_lineage(
        &mut self,
        version: SchemaVersion,
        mut lineage: Lineage<LayeredTree>,
    ) {
        lineage.retain(|_, tree| !tree.is_empty());
        if lineage.is_empty() {
            self.lineage.remove(&version);
        } else {
            self.lineage.insert(version, lineage);
        }
    }

    /// Returns the hash of everything that the migration to `version` outputs.
    pub(crate) fn compute_base_hash(
        &self,
        nodes: &NodeStore,
        version: SchemaVersion,
    ) -> Result<[u8; HASH_LENGTH]> {
        let base = compute_roots(nodes, &self.get_state(version)?.base)?;
        let lineage = self.lineage.get(&version).map(|it| compute_roots(nodes, it)).transpose()?;
        Ok(compute_hash(&encode(&(base, lineage))))
    }
}

impl Record for Branch {
    const NAME: &'static str = "branch";
    /// Version 2 allows deltas in bases and lineages. The encoding is otherwise that of version 1.
    const FORMAT_VERSION: u8 = 2;

    /// A branch without such deltas stays in version 1, so that it keeps its hash.
    fn to_record(&self) -> Vec<u8> {
        let has_version_1 = self.list_base_trees().all(|tree| tree.as_canonical().is_some());
        encode(&(if has_version_1 { 1 } else { Self::FORMAT_VERSION }, self))
    }

    fn decode_older_version(version: u8, body: &[u8]) -> Result<Self, DecodeError> {
        match version {
            1 => decode(Self::NAME, body),
            _ => Err(DecodeError::from_unsupported_version::<Self>(version)),
        }
    }
}

impl VisitTrees for Branch {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        self.log.visit_trees(visit);
        self.version_records.visit_trees(visit);
        for state in self.versions.values() {
            state.head.values().for_each(|trees| trees.visit_trees(visit));
            state.base.values().for_each(|tree| tree.visit_trees(visit));
            state.run.iter().for_each(|run| run.visit_trees(visit));
        }
        self.lineage
            .values()
            .flat_map(|lineage| lineage.values())
            .for_each(|tree| tree.visit_trees(visit));
        self.bulk_trees.values().flatten().for_each(|tree| tree.visit_trees(visit));
    }
}
