//! One consistent state of a clone in memory: its current branch and its uncommitted changes.

use std::collections::BTreeMap;

use anabranch_base::{DecodeError, Record, decode};
use anabranch_history::{Branch, Commit, CommitContent, History, Parent, ReplacedCommit};
use anabranch_mirror::{CachedRun, RunCache};
use anabranch_sql::ReadLog;
use anabranch_store::{ChunkHash, WriteGuard};
use anabranch_table::{ChainHash, SchemaVersion, Snapshot, TableId, TableTrees};
use anabranch_tree::{LayeredTree, VisitTrees};
use serde::{Deserialize, Serialize};

use super::{CloneState, SavedBranches, Stores};
use crate::Result;

/// More pins than this are folded into one chunk, which keeps the state file small.
const MAX_PIN_COUNT: usize = 16;

/// Uncommitted changes that are kept as commits. The module `uncommitted` decides which they are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StashedChanges {
    /// Oldest first. Their kind is `CommitKind::Stashed`, unless another branch has them too.
    pub commits: Vec<Commit>,
    /// The head with `commits` merged.
    pub branch: Branch,
}

/// Everything that is not committed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WorkingSet {
    pub stashed: Option<StashedChanges>,
    /// The synced tables that differ from the head, or from the head of `stashed`.
    pub tables: BTreeMap<TableId, TableTrees>,
    /// What the statements that changed `tables` read.
    pub reads: ReadLog,
    /// The rows of local tables, for each schema that a branch of the clone has.
    pub local_tables: BTreeMap<ChainHash, LocalTables>,
    /// The local tables that the last migration from the first schema to the second produced. They
    /// are the merge base when another branch runs that migration. If the first schema is the newer
    /// one, a switch copied them from it. If both are equal, they are the last migration's input.
    pub local_bases: BTreeMap<[ChainHash; 2], LocalTables>,
    /// The removed commits whose writes are in `tables`, and the ID of those edits themselves.
    pub replaced_commits: Vec<ReplacedCommit>,
}

/// The trees of the non-empty local tables of one schema.
pub(crate) type LocalTables = BTreeMap<TableId, TableTrees>;

impl WorkingSet {
    pub fn is_dirty(&self) -> bool {
        self.stashed.is_some() || !self.tables.is_empty()
    }

    /// Discards the changes to synced tables.
    pub fn clear(&mut self) {
        let Self { local_tables, local_bases, .. } = std::mem::take(self);
        *self = Self { local_tables, local_bases, ..Self::default() };
    }

    pub fn get_stashed_commits(&self) -> &[Commit] {
        self.stashed.as_ref().map_or(&[], |stashed| &stashed.commits)
    }
}

impl Record for WorkingSet {
    const NAME: &'static str = "working set";
    const FORMAT_VERSION: u8 = 3;

    fn decode_older_version(version: u8, body: &[u8]) -> Result<Self, DecodeError> {
        #[derive(Deserialize)]
        struct Reads(#[serde(deserialize_with = "ReadLog::deserialize_version_1")] ReadLog);

        #[derive(Deserialize)]
        struct MarkedReads(#[serde(deserialize_with = "ReadLog::deserialize_version_2")] ReadLog);

        if version == 2 {
            let (stashed, tables, MarkedReads(reads), local_tables, local_bases, replaced_commits) =
                decode(Self::NAME, body)?;
            let older = Self { replaced_commits, ..Self::default() };
            return Ok(Self { stashed, tables, reads, local_tables, local_bases, ..older });
        }
        let (stashed, tables, Reads(reads), local_tables, local_bases) = decode(Self::NAME, body)?;
        Ok(Self { stashed, tables, reads, local_tables, local_bases, ..Self::default() })
    }
}

impl VisitTrees for WorkingSet {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        self.stashed.iter().for_each(|stashed| stashed.branch.visit_trees(visit));
        self.reads.operations.visit_trees(visit);
        let local_tables =
            self.local_tables.values().chain(self.local_bases.values()).flat_map(BTreeMap::values);
        self.tables.values().chain(local_tables).for_each(|trees| trees.visit_trees(visit));
    }
}

/// A state of the clone. Changing it changes nothing on disk until an `Update` saves it.
#[derive(Clone)]
pub(crate) struct Workspace {
    pub stores: Stores,
    pub state: CloneState,
    head: Branch,
    working_set: WorkingSet,
    /// Whether `state.branch.head` is out of date.
    is_head_changed: bool,
    /// Whether `state.working_set` is out of date.
    is_working_set_changed: bool,
}

impl Workspace {
    pub fn load(stores: Stores, state: CloneState) -> Result<Self> {
        let nodes = stores.get_nodes();
        let head = nodes.get_object(&state.branch.head)?;
        let working_set = state.working_set.map(|hash| nodes.get_object(&hash)).transpose()?;
        let mut working_set: WorkingSet = working_set.unwrap_or_default();
        working_set.derive_edits_id(&state);
        working_set.reads.convert_pseudocolumns(nodes, working_set.tables.keys().copied())?;
        let mut workspace = Self {
            stores,
            state,
            head,
            working_set,
            is_head_changed: false,
            is_working_set_changed: false,
        };
        workspace.infer_first_remote();
        workspace.register_roots()?;
        Ok(workspace)
    }

    /// An older format has no record of the first remote, so that of the default branch counts as it.
    fn infer_first_remote(&mut self) {
        let remotes = &self.state.remotes;
        if remotes.len() > 1
            && remotes.values().all(|config| !config.is_first)
            && let Ok(branches) = self.read_saved_branches()
            && let branch = branches.0.get(anabranch_protocol::DEFAULT_BRANCH)
            && let Some(upstream) = branch.unwrap_or(&self.state.branch).upstream.clone()
        {
            self.state.remotes.entry(upstream.remote).and_modify(|config| config.is_first = true);
        }
    }

    pub fn get_history(&self) -> &History {
        &self.stores.history
    }

    /// Returns the current branch with all of its commits.
    pub fn get_head(&self) -> &Branch {
        &self.head
    }

    pub fn get_version(&self) -> SchemaVersion {
        self.head.get_version()
    }

    pub fn set_head(&mut self, head: Branch) {
        (self.head, self.is_head_changed) = (head, true);
    }

    /// Makes `branch` the current branch's state. `head` is the object that it names.
    pub fn set_stored_branch(&mut self, branch: super::BranchState, head: Branch) {
        (self.state.branch, self.head, self.is_head_changed) = (branch, head, false);
    }

    pub fn get_working_set(&self) -> &WorkingSet {
        &self.working_set
    }

    pub fn edit_working_set(&mut self) -> &mut WorkingSet {
        self.is_working_set_changed = true;
        &mut self.working_set
    }

    /// Returns the branch that the working set's tables differ from.
    pub fn get_clean_branch(&self) -> &Branch {
        self.working_set.stashed.as_ref().map_or(&self.head, |stashed| &stashed.branch)
    }

    /// Returns the rows that SQL sees: the commits, the uncommitted changes and the local tables.
    pub fn get_snapshot(&self) -> Result<Snapshot> {
        let mut snapshot = self.get_history().get_head(self.get_clean_branch())?;
        let local_tables = self.working_set.local_tables.get(&snapshot.schema.chain_hash);
        for (&table, trees) in
            self.working_set.tables.iter().chain(local_tables.into_iter().flatten())
        {
            snapshot.set_table_trees(table, trees.clone());
        }
        Ok(snapshot)
    }

    /// Returns false if a repair has left the branch without its rows, and it has no uncommitted changes.
    pub fn has_rows_or_changes(&self) -> bool {
        !self.head.is_placeholder() || self.working_set.is_dirty()
    }

    /// Makes `edited` the rows that SQL sees. `reads` describes the statements that edited them.
    pub fn set_snapshot(&mut self, edited: &Snapshot, reads: &ReadLog) -> Result<()> {
        let needs_previous_rows = !self.working_set.reads.operations.is_empty();
        let previous = needs_previous_rows.then(|| self.get_snapshot()).transpose()?;
        let clean = self.get_history().get_head(self.get_clean_branch())?;
        self.set_changed_tables(&clean, edited)?;
        let local_tables = edited.tables.iter().filter(|(table, _)| {
            edited.schema.get_table(**table).is_some_and(|table| table.is_local)
        });
        self.set_local_tables(
            edited.schema.chain_hash,
            local_tables.map(|(&table, trees)| (table, trees.clone())).collect(),
        );
        if !self.working_set.tables.is_empty() {
            let snapshots = [&clean, previous.as_ref().unwrap_or(&clean), edited];
            self.working_set.reads.append_log(self.stores.get_nodes(), reads, snapshots)?;
        }
        Ok(())
    }

    /// Like [`Workspace::set_snapshot`], but leaves the local tables as they are.
    pub fn set_synced_rows(&mut self, edited: &Snapshot) -> Result<()> {
        let clean = self.get_history().get_head(self.get_clean_branch())?;
        self.set_changed_tables(&clean, edited)
    }

    fn set_changed_tables(&mut self, clean: &Snapshot, edited: &Snapshot) -> Result<()> {
        let changed = edited.list_changed_tables(self.stores.get_nodes(), clean)?;
        let working_set = self.edit_working_set();
        working_set.tables =
            changed.iter().map(|table| (table.id, edited.get_table_trees(table.id))).collect();
        if working_set.tables.is_empty() {
            (working_set.reads, working_set.replaced_commits) = Default::default();
        }
        Ok(())
    }

    /// Returns the local tables at the current branch's version.
    pub fn get_local_tables(&self) -> LocalTables {
        self.working_set.local_tables.get(&self.head.get_chain_hash()).cloned().unwrap_or_default()
    }

    /// Returns whether [`Workspace::get_local_tables`] has exactly the rows of `tables`.
    pub fn has_local_tables(&self, tables: LocalTables) -> Result<bool> {
        let [current, expected] = [self.get_local_tables(), tables]
            .map(|tables| Snapshot { tables, ..Snapshot::default() });
        Ok(current.has_equal_tables(self.stores.get_nodes(), &expected)?)
    }

    /// Drops the local tables of schemas that no branch has. Those of the versions before an
    /// unpublished migration stay, because `migrate abort` returns to them. So do those between two
    /// branches' versions, which the older branch's changes must still be merged through.
    pub fn release_unused_local_tables(&mut self) -> Result<()> {
        let published_version = self.state.branch.published_version;
        let chain =
            self.head.get_chain().iter().skip(published_version.0.saturating_sub(1) as usize);
        let mut used: Vec<_> = chain.map(|info| info.chain_hash).collect();
        let WorkingSet { local_tables, local_bases, .. } = &self.working_set;
        if local_tables.keys().chain(local_bases.keys().flatten()).all(|hash| used.contains(hash)) {
            return Ok(());
        }
        Self::add_branch_schemas(&self.list_heads()?, &mut used);
        let WorkingSet { local_tables, local_bases, .. } = self.edit_working_set();
        local_tables.retain(|chain_hash, _| used.contains(chain_hash));
        // The input of a migration no longer counts as migrated once its output is dropped.
        let sources = local_bases.keys().filter(|[_, target]| !used.contains(target));
        let sources: Vec<_> = sources.map(|[source, _]| [*source; 2]).collect();
        local_bases.retain(|schemas, _| {
            schemas.iter().all(|hash| used.contains(hash)) && !sources.contains(schemas)
        });
        Ok(())
    }

    /// Adds to `schemas` those of `heads`, and those that lie between one of `schemas` and a head.
    pub fn add_branch_schemas(heads: &[Branch], schemas: &mut Vec<ChainHash>) {
        schemas.extend(heads.iter().map(Branch::get_chain_hash));
        for head in heads {
            let chain = head.get_chain().iter().map(|info| info.chain_hash);
            let later: Vec<_> = chain.skip_while(|hash| !schemas.contains(hash)).collect();
            schemas.extend(later);
        }
    }

    /// Returns the heads of all branches, the current one first.
    pub fn list_heads(&self) -> Result<Vec<Branch>> {
        let mut heads = vec![self.head.clone()];
        for branch in self.read_saved_branches()?.0.values() {
            heads.push(self.stores.get_nodes().get_object(&branch.head)?);
        }
        Ok(heads)
    }

    pub fn set_local_tables(&mut self, chain_hash: ChainHash, tables: LocalTables) {
        let local_tables = &mut self.edit_working_set().local_tables;
        match tables.is_empty() {
            true => local_tables.remove(&chain_hash),
            false => local_tables.insert(chain_hash, tables),
        };
    }

    /// Adds `commit` to the stashed changes. `branch` is the clean branch with `commit` merged.
    pub fn stash_commit(&mut self, commit: Commit, branch: Branch) {
        let commits = [self.working_set.get_stashed_commits(), &[commit]].concat();
        self.set_stashed_commits(commits, branch);
    }

    /// Replaces the stashed changes. `branch` is the head with `commits` merged.
    pub fn set_stashed_commits(&mut self, commits: Vec<Commit>, branch: Branch) {
        self.edit_working_set().stashed =
            (!commits.is_empty()).then_some(StashedChanges { commits, branch });
    }

    /// Returns the parents of a commit of the working set.
    pub fn list_parents(&self) -> Vec<Parent> {
        let stashed = self.working_set.get_stashed_commits().iter();
        let mut parents = self.state.branch.list_parents();
        parents.extend(stashed.map(Commit::to_parent));
        parents
    }

    /// Returns the working set's tables as a commit, or `None` if they have no changes. `content`
    /// supplies the kind, the author, the time and the message.
    pub fn record_commit(&self, content: CommitContent) -> Result<Option<Commit>> {
        let (branch, reads) = (self.get_clean_branch(), &self.working_set.reads);
        let (history, edited) = (self.get_history(), self.get_snapshot()?);
        let changeset = history.record_changeset(branch, &edited, reads)?;
        Ok(changeset.map(|changeset| {
            let replaced_commits = self.working_set.list_originals(&edited.schema, &changeset);
            let (parents, changesets) = (self.list_parents(), vec![changeset]);
            Commit::new(CommitContent { parents, changesets, replaced_commits, ..content })
        }))
    }

    /// Returns the result in `cache`. If there is none, the branch's commits are the input.
    pub fn get_or_compute_run(&self, cache: &RunCache) -> Result<CachedRun> {
        let (history, pins) = (self.get_history(), &self.state.branch.pins);
        Ok(cache.get_or_compute_run(history, &history.get_head(&self.head)?, pins)?)
    }

    /// Does the bulk work of [`Self::get_or_compute_run`] after dropping `guards`, which have kept this state.
    pub fn prepare_result(&self, cache: &RunCache, guards: Vec<WriteGuard>) -> Result<()> {
        let (history, pins) = (self.get_history(), &self.state.branch.pins);
        Ok(cache.prepare_result(history, &history.get_head(&self.head)?, pins, guards)?)
    }

    pub fn read_saved_branches(&self) -> Result<SavedBranches> {
        let object = self.state.saved_branches.map(|(object, _)| object);
        Ok(object
            .map(|hash| self.stores.get_nodes().get_object(&hash))
            .transpose()?
            .unwrap_or_default())
    }

    pub fn write_saved_branches(&mut self, branches: &SavedBranches) -> Result<()> {
        if branches.0.is_empty() {
            self.state.saved_branches = None;
            return Ok(());
        }
        let heads: Vec<_> = branches.0.values().map(|branch| branch.head).collect();
        let pins: Vec<_> = branches.0.values().flat_map(|branch| branch.pins.clone()).collect();
        let object = self.stores.get_nodes().put_object(branches, &heads)?;
        self.state.saved_branches = Some((object, self.stores.put_pins(&pins)?));
        Ok(())
    }

    /// Adds roots in the shared store that the current branch depends on.
    pub fn add_pins(&mut self, pins: impl IntoIterator<Item = ChunkHash>) -> Result<()> {
        let current = &mut self.state.branch.pins;
        current.extend(pins);
        current.sort_unstable();
        current.dedup();
        if current.len() > MAX_PIN_COUNT {
            *current = vec![self.stores.put_pins(current)?];
        }
        Ok(())
    }

    /// Writes the head and the working set, without a sync, so that `state` names them.
    pub fn store_objects(&mut self) -> Result<()> {
        let nodes = self.stores.get_nodes();
        if self.is_head_changed {
            self.state.branch.head = nodes.put_object(&self.head, &[])?;
        }
        if self.is_working_set_changed {
            self.working_set
                .assign_edits_id(|| self.stores.file_system.generate_nonce().to_le_bytes());
            let is_empty = !self.working_set.is_dirty()
                && self.working_set.local_tables.is_empty()
                && self.working_set.local_bases.is_empty();
            self.state.working_set =
                if is_empty { None } else { Some(nodes.put_object(&self.working_set, &[])?) };
        }
        (self.is_head_changed, self.is_working_set_changed) = (false, false);
        Ok(())
    }
}
