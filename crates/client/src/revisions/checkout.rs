//! Computes the state that a revision names.
//!
//! The log is rewound to the last entry that the state contains whole, and the state's remaining
//! commits are merged on top. No trees are kept for old commits.

use std::cell::RefCell;
use std::collections::BTreeSet;

use anabranch_base::ErrorCode;
use anabranch_history::{
    AcceptedCommit, Branch, Commit, CommitId, Entry, EntryReference, MergeRequest,
    SeparationOptions, Upgrade,
};
use anabranch_mirror::{Downloader, Mirror, Mirrors, MissingHistory, VersionRange, find_upgrades};
use anabranch_store::ChunkHash;
use anabranch_table::{SchemaVersion, Snapshot, TableId};
use anabranch_tree::{Direction, NodeStore};

use super::diff::{is_merge_commit, list_commit_parts};
use super::entries::{EntryReader, read_held_entries};
use super::selection::{Selection, select_ancestors, select_earlier_commits, select_state};
use super::state_id::StateId;
use super::unknown_tables::{graft_irreproducible_commits, list_unknown_tables};
use super::unretracted_originals::UnretractedOriginals;
use super::{ReadView, record_pushed_commits};
use crate::commit::run_merge;
use crate::commit_factory::CommitFactory;
use crate::connections::ConnectionCache;
use crate::pending::{find_tips, list_pending_commits};
use crate::storage::{BranchState, Upstream, Workspace};
use crate::{Error, Result};

/// A shorter prefix of a commit ID is not accepted.
const MIN_PREFIX_LENGTH: usize = 4;

/// A prefix this long is taken as unique. A shorter one is compared with every held commit.
const UNIQUE_PREFIX_LENGTH: usize = 12;

/// A state of a branch in memory.
#[derive(Clone)]
pub(crate) struct Checkout {
    pub branch: Branch,
    /// Describes `branch`. Its `head` is valid after [`Checkout::store`].
    pub state: BranchState,
}

impl Checkout {
    /// Writes the branch object, without a sync, and records which of its commits are pushed.
    pub fn store(&mut self, workspace: &mut Workspace) -> Result<()> {
        self.state.head = workspace.stores.get_nodes().put_object(&self.branch, &[])?;
        if self.branch.get_tip() != self.state.published {
            record_pushed_commits(workspace, &self.branch, &self.state)?;
        }
        Ok(())
    }
}

/// A commit found in a log, with the reader positioned at the entry before its own.
pub(super) struct FoundCommit {
    pub source: Checkout,
    pub entry: Entry,
    pub offset: usize,
    pub older_entries: EntryReader,
}

impl FoundCommit {
    pub fn get_commit(&self) -> &Commit {
        &self.entry.commits[self.offset].commit
    }

    /// Returns the ID of the whole source, whose newest listed commit this is.
    fn compute_source_id(&self, nodes: &NodeStore) -> Result<CommitId> {
        let (Checkout { branch, state }, id) = (&self.source, self.get_commit().id());
        Ok(if self.is_source_seen(nodes)? { id } else { StateId::from_branch(branch, state, id).0 })
    }

    /// Returns whether the held entries show that the author saw all of the source.
    fn is_source_seen(&self, nodes: &NodeStore) -> Result<bool> {
        let (accepted, branch) = (&self.entry.commits[self.offset], &self.source.branch);
        if accepted.commit.schema_version != branch.get_version() {
            return Ok(false);
        }
        for entry in read_held_entries(nodes, branch, &self.source.state, branch.get_tip().index) {
            let entry = entry?;
            if !(entry.first_position..).zip(&entry.commits).all(|(position, other)| {
                other.commit.id() == accepted.commit.id() || accepted.descends_from(other, position)
            }) {
                break;
            }
            if entry.first_position <= accepted.ancestors.get_prefix() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Resolves revisions in one workspace. It fetches the history that the clone does not hold.
pub(crate) struct RevisionReader<'a> {
    workspace: &'a Workspace,
    connections: &'a ConnectionCache,
    factory: CommitFactory,
    separates_rows: bool,
    retains_log: bool,
    /// Present if a state may omit the commits that cannot pass an irreproducible migration.
    omitted_commits: Option<RefCell<Vec<Commit>>>,
}

impl<'a> RevisionReader<'a> {
    pub fn new(workspace: &'a Workspace, connections: &'a ConnectionCache) -> Self {
        let factory = CommitFactory::new(connections.get_options());
        Self {
            workspace,
            connections,
            factory,
            separates_rows: true,
            retains_log: false,
            omitted_commits: None,
        }
    }

    /// Makes a downloaded state continue the log of the current branch, which it is to replace.
    pub fn with_retained_log(self) -> Self {
        Self { retains_log: true, ..self }
    }

    fn retain_log(&self, mirrors: &Mirrors, mirror: Mirror) -> Result<Mirror> {
        if self.retains_log { self.workspace.continue_own_log(mirrors, mirror) } else { Ok(mirror) }
    }

    /// Sets whether a state gets the separating commits that its rows need. Otherwise the caller
    /// must add them.
    pub fn with_separation(self, separates_rows: bool) -> Self {
        Self { separates_rows, ..self }
    }

    /// Like [`Self::check_out`], for reading. Also returns the tables that have [no known rows](super::unknown_tables).
    pub fn check_out_known_tables(self, revision: &str) -> Result<(Checkout, BTreeSet<TableId>)> {
        let reader = Self { omitted_commits: Some(RefCell::default()), ..self };
        let checkout = reader.check_out(revision)?;
        let omitted = reader.omitted_commits.unwrap_or_default().into_inner();
        let tables =
            list_unknown_tables(reader.workspace.get_history(), &checkout.branch, &omitted)?;
        Ok((checkout, tables))
    }

    pub fn check_out(&self, revision: &str) -> Result<Checkout> {
        let _guards = self.workspace.stores.begin_write()?;
        let (name, skipped_count) = parse_revision(revision)?;
        let checkout = match self.check_out_branch(name)? {
            Some(checkout) => checkout,
            None => match self.find_commit_by_id(name) {
                Err(error) if error.get_code() == ErrorCode::NotFound => {
                    self.check_out_unlisted_parent(name)?.ok_or(error)?
                }
                Ok(found) if !has_id_prefix(found.get_commit().id(), name) => {
                    self.check_out_state(name, found.get_commit().id())?
                }
                found => self.check_out_commit(found?)?,
            },
        };
        if skipped_count == 0 {
            return Ok(checkout);
        }
        let mut originals = UnretractedOriginals::default();
        let skip_commit = |commit: &Commit| originals.skip_commit(commit);
        let found = self.find_recent_commit(checkout, skipped_count - 1, revision, skip_commit)?;
        if originals.have_copy_before(&found)? {
            // The log up to that commit has a write twice, which the author of the preceding commit had once.
            let found = self.find_recent_commit(found.source, skipped_count, revision, |_| {})?;
            return self.check_out_commit(found);
        }
        let FoundCommit { source, entry, offset, older_entries } = found;
        let selection = select_earlier_commits(&source.branch, entry, offset, older_entries)?;
        self.build_selection(&source, selection)
    }

    fn check_out_commit(&self, found: FoundCommit) -> Result<Checkout> {
        let FoundCommit { source, entry, offset, older_entries } = found;
        let selection = select_ancestors(&source.branch, entry, offset, older_entries)?;
        self.build_selection(&source, selection)
    }

    /// Returns the state whose ID is `digits` and whose newest listed commit is `newest_commit`.
    fn check_out_state(&self, digits: &str, newest_commit: CommitId) -> Result<Checkout> {
        let Ok(id) = digits.to_ascii_lowercase().parse() else {
            return Err(Error::refuse_with_hint(
                ErrorCode::Usage,
                format!(
                    "{digits} abbreviates the ID of a merged state, which only the whole ID names"
                ),
                "pass all 64 digits that `anabranch show` printed",
            ));
        };
        for source in self.list_local_checkouts()? {
            let source = source?;
            let entries =
                EntryReader::new(self.connections, self.workspace, &source.branch, &source.state)?;
            if let Some(state) = select_state(&source.branch, entries, StateId(id), newest_commit)?
            {
                return self.build_selection(&source, state);
            }
        }
        Err(Error::refuse_with_hint(
            ErrorCode::NotFound,
            format!("no branch has all commits and migrations of the state {id:.12}"),
            "run `anabranch pull` and `anabranch migrate` if another clone printed that ID",
        ))
    }

    /// Returns the state of each local branch, the current one first.
    fn list_local_checkouts(&self) -> Result<impl Iterator<Item = Result<Checkout>>> {
        let other_names = self.workspace.read_saved_branches()?.0.into_keys();
        let names = [self.workspace.state.branch_name.clone()].into_iter().chain(other_names);
        Ok(names.filter_map(|name| self.check_out_branch(&name).transpose()))
    }

    /// Returns the state of the log entry or the unlisted commit whose ID starts with `prefix`.
    fn check_out_unlisted_parent(&self, prefix: &str) -> Result<Option<Checkout>> {
        let prefix = prefix.to_ascii_lowercase();
        if prefix.len() < UNIQUE_PREFIX_LENGTH || !prefix.bytes().all(|it| it.is_ascii_hexdigit()) {
            return Ok(None);
        }
        let is_match = |id: CommitId| id.to_string().starts_with(&prefix);
        if is_match(EntryReference::default().id) {
            let source = self.check_out("HEAD")?;
            return self.build_selection(&source, Selection::default()).map(Some);
        }
        for source in self.list_local_checkouts()? {
            let source = source?;
            let mut older_entries =
                EntryReader::new(self.connections, self.workspace, &source.branch, &source.state)?;
            while let Some(entry) = older_entries.next().transpose()? {
                if is_match(entry.compute_reference().id) {
                    let version = source.branch.get_version_at(entry.get_index());
                    return self
                        .build_selection(&source, Selection::new(&entry, version))
                        .map(Some);
                }
                if let Some(offset) = entry.commits.iter().rposition(|it| is_match(it.commit.id()))
                {
                    return self
                        .check_out_commit(FoundCommit { source, entry, offset, older_entries })
                        .map(Some);
                }
            }
        }
        Ok(None)
    }

    /// Returns the last commit of `revision`.
    pub(super) fn find_commit(&self, revision: &str) -> Result<FoundCommit> {
        Ok(self.find_commit_and_id(revision)?.0)
    }

    /// Like [`Self::find_commit`], with the ID that names the rows of a branch or of a state ID.
    pub(super) fn find_commit_and_id(&self, revision: &str) -> Result<(FoundCommit, CommitId)> {
        let _guards = self.workspace.stores.begin_write()?;
        let (name, skipped_count) = parse_revision(revision)?;
        let checkout = match self.check_out_branch(name)? {
            Some(checkout) => checkout,
            None if skipped_count == 0 => {
                let found = self.find_commit_by_id(name)?;
                let id = name.to_ascii_lowercase().parse().unwrap_or(found.get_commit().id());
                return Ok((found, id));
            }
            None => self.check_out(name)?,
        };
        let found = self.find_recent_commit(checkout, skipped_count, revision, |_| {})?;
        let id = match skipped_count {
            0 => found.compute_source_id(self.workspace.stores.get_nodes())?,
            _ => found.get_commit().id(),
        };
        Ok((found, id))
    }

    /// Returns the oldest commit that `~N` or `^` leaves out of `revision`, if it is a merge commit.
    pub(super) fn find_skipped_merge(&self, revision: &str) -> Result<Option<Commit>> {
        let (name, skipped_count) = parse_revision(revision)?;
        let Some(index) = skipped_count.checked_sub(1) else { return Ok(None) };
        let found = self.find_commit(&format!("{name}~{index}"))?;
        let commit = found.get_commit().clone();
        let is_merge = is_merge_commit(std::slice::from_ref(&commit))
            && is_merge_commit(&list_commit_parts(self.connections, self.workspace, found)?);
        Ok(is_merge.then_some(commit))
    }

    fn check_out_branch(&self, name: &str) -> Result<Option<Checkout>> {
        if name.eq_ignore_ascii_case("HEAD") || name == self.workspace.state.branch_name {
            return Ok(Some(Checkout {
                branch: self.workspace.get_head().clone(),
                state: self.workspace.state.branch.clone(),
            }));
        }
        if let Some(state) = self.workspace.read_saved_branches()?.0.remove(name) {
            return Ok(Some(Checkout {
                branch: self.workspace.stores.get_nodes().get_object(&state.head)?,
                state,
            }));
        }
        match name
            .split_once('/')
            .filter(|(remote, _)| self.workspace.state.remotes.contains_key(*remote))
        {
            Some((remote, branch)) => {
                let upstream = Upstream::new(remote, branch);
                self.check_out_remote_branch(upstream).map(Some)
            }
            None => Ok(None),
        }
    }

    /// Returns the current state of a remote branch, or its last fetched one if the remote is down
    /// and the local branch of that name knows no later one.
    pub(super) fn check_out_remote_branch(&self, upstream: Upstream) -> Result<Checkout> {
        let mut remote = self.connections.get_anonymous_branch(
            &self.workspace.stores,
            &self.workspace.state,
            upstream.clone(),
        )?;
        let stores = &self.workspace.stores;
        let mirror = match remote.find_newest_version() {
            Err(error)
                if error.get_code() == ErrorCode::Unavailable && remote.database_id.is_some() =>
            {
                let mirrors = remote.open_mirrors(stores)?;
                mirrors.record_use();
                return self.check_out_last_fetch(&mirrors, upstream)?.ok_or(error);
            }
            version => {
                let version = version?;
                let mirrors = remote.open_mirrors(stores)?;
                mirrors.record_use();
                self.retain_log(&mirrors, mirrors.fetch_version(version)?)?
            }
        };
        let state = BranchState::from_published(&mirror.branch, mirror.hash, Some(remote.upstream));
        Ok(Checkout { branch: mirror.branch, state })
    }

    /// Returns the last state of `upstream` that this host has, unless the local branch of that name knows
    /// of a later one. A sync beside a fetch daemon can leave its last entries in the local branch alone.
    fn check_out_last_fetch(
        &self,
        mirrors: &Mirrors,
        upstream: Upstream,
    ) -> Result<Option<Checkout>> {
        let (state, catalog) = (&self.workspace.state, mirrors.get_catalog());
        let local = match state.branch_name == upstream.branch {
            true => Some(state.branch.clone()),
            false => self.workspace.read_saved_branches()?.0.remove(&upstream.branch),
        };
        let local = local.filter(|branch| branch.upstream.as_ref() == Some(&upstream));
        let last_entry = local.as_ref().and_then(BranchState::get_last_upstream_entry);
        let range = catalog.find_newest_version()?.map(VersionRange::from_version);
        let Some(mirror) = range.map(|it| catalog.read_mirror(it)).transpose()?.flatten() else {
            return Ok(None);
        };
        if last_entry.is_none_or(|entry| entry.index <= mirror.get_last_index()) {
            let state = BranchState::from_published(&mirror.branch, mirror.hash, Some(upstream));
            return Ok(Some(Checkout { branch: mirror.branch, state }));
        }
        let Some(local) = local.filter(|it| last_entry == Some(it.published)) else {
            return Ok(None);
        };
        let (entry, version) = (local.published, local.published_version);
        let branch = self.workspace.stores.get_nodes().get_object(&local.head)?;
        let selection = Selection { entry, version, ..Selection::default() };
        let Checkout { branch, state } =
            self.build_selection(&Checkout { branch, state: local }, selection)?;
        let published = BranchState::from_published(&branch, state.head, Some(upstream));
        Ok(Some(Checkout { branch, state: BranchState { pins: state.pins, ..published } }))
    }

    /// Returns the commit that has `skipped_count` users' commits after it in the log of `source`. Calls
    /// `visit` with each commit from the newest one down to that one.
    fn find_recent_commit(
        &self,
        source: Checkout,
        skipped_count: u64,
        revision: &str,
        mut visit: impl FnMut(&Commit),
    ) -> Result<FoundCommit> {
        let mut remaining_count = skipped_count;
        let is_selected = |commit: &Commit| {
            visit(commit);
            let is_last = remaining_count == 0;
            remaining_count = remaining_count.saturating_sub(u64::from(commit.is_visible()));
            commit.is_visible() && is_last
        };
        let commit_count = source.branch.get_commit_count();
        let found = match skipped_count < commit_count {
            true => self.search_log(source, is_selected)?,
            false => None,
        };
        let message = format!("{revision} does not exist: the branch has {commit_count} commit(s)");
        found.ok_or_else(|| Error::refuse(ErrorCode::NotFound, message))
    }

    /// Returns the commit whose ID starts with `prefix`, or the newest one of the state with that ID.
    fn find_commit_by_id(&self, prefix: &str) -> Result<FoundCommit> {
        let create_error = || {
            let message = format!("{prefix:?} is neither a branch nor a commit");
            Error::refuse_with_hint(
                ErrorCode::NotFound,
                message,
                "run `anabranch log` or `anabranch branch`",
            )
        };
        let prefix = prefix.to_ascii_lowercase();
        if prefix.len() < MIN_PREFIX_LENGTH || !prefix.bytes().all(|byte| byte.is_ascii_hexdigit())
        {
            return Err(create_error());
        }
        let prefixes =
            Vec::from_iter(StateId::get_commit_prefix(&prefix).into_iter().chain([prefix.clone()]));
        let is_match = |commit: &Commit| {
            commit.is_visible() && prefixes.iter().any(|it| has_id_prefix(commit.id(), it))
        };
        for source in self.list_local_checkouts()? {
            let source = source?;
            let Some(found) = self.search_log(source, is_match)? else { continue };
            if prefix.len() < UNIQUE_PREFIX_LENGTH {
                let branch = &found.source.branch;
                let first_index =
                    branch.find_first_held_index(self.workspace.stores.get_nodes())?;
                let indexes = first_index..=found.entry.get_index();
                for entry in branch.read_entries(
                    self.workspace.stores.get_nodes(),
                    indexes,
                    Direction::Backward,
                )? {
                    let is_other = |other: &AcceptedCommit| {
                        is_match(&other.commit) && other.commit != *found.get_commit()
                    };
                    if entry?.commits.iter().any(is_other) {
                        return Err(Error::refuse(
                            ErrorCode::Usage,
                            format!("several commits start with {prefix}"),
                        ));
                    }
                }
            }
            return Ok(found);
        }
        Err(create_error())
    }

    /// Returns the newest commit of `source` that `is_selected` accepts.
    fn search_log(
        &self,
        source: Checkout,
        mut is_selected: impl FnMut(&Commit) -> bool,
    ) -> Result<Option<FoundCommit>> {
        let mut older_entries =
            EntryReader::new(self.connections, self.workspace, &source.branch, &source.state)?;
        while let Some(entry) = older_entries.next().transpose()? {
            if let Some(offset) =
                entry.commits.iter().rposition(|accepted| is_selected(&accepted.commit))
            {
                return Ok(Some(FoundCommit { source, entry, offset, older_entries }));
            }
        }
        Ok(None)
    }

    /// Returns `checkout` migrated to the newest version of `newer`, whose chain continues its own.
    pub(super) fn upgrade_checkout(&self, checkout: Checkout, newer: &Branch) -> Result<Checkout> {
        crate::remote::require_common_chain(newer, checkout.branch.get_chain(), "the revision")?;
        let (branch, pins) = merge_selection(
            &self.factory,
            self.workspace,
            &checkout.branch,
            newer,
            &[],
            newer.get_version(),
        )?;
        let mut state = checkout.state;
        state.pins.extend(pins);
        Ok(Checkout { branch, state })
    }

    /// Returns the options for a merge into `start`, whose last published entry is that of `state`.
    fn create_separation_options(
        &self,
        start: &Branch,
        state: &BranchState,
    ) -> Result<SeparationOptions> {
        let nodes = self.workspace.stores.get_nodes();
        let pending = list_pending_commits(nodes, start, state, state.published.index)?;
        let tips = find_tips(&Vec::from_iter(pending.into_iter().map(|it| it.commit)));
        Ok(SeparationOptions::for_clone(BranchState { tips, ..state.clone() }.list_parents()))
    }

    /// Downloads the bulk trees of the published commits in `selection` that the clone lacks. If it has
    /// all of them, it does not contact the remote.
    fn download_bulk_trees(&self, source: &Checkout, selection: &Selection) -> Result<()> {
        let Workspace { stores, state: clone_state, .. } = self.workspace;
        if stores.get_lazy_source().is_some() {
            return Ok(());
        }
        let (chunks, mut roots) = (stores.get_nodes().get_chunk_store(), Vec::new());
        for (index, root) in &selection.bulk_roots {
            if *index <= source.state.published.index && !chunks.contains_chunk(root)? {
                roots.push(*root);
            }
        }
        if !roots.is_empty() {
            let remote = self.connections.get_origin_branch(stores, clone_state, &source.state)?;
            Downloader { store: &stores.mirror_store, remote: &remote.to_log() }
                .download_chunks(&roots, &[])?;
        }
        Ok(())
    }

    pub(super) fn build_selection(
        &self,
        source: &Checkout,
        mut selection: Selection,
    ) -> Result<Checkout> {
        self.download_bulk_trees(source, &selection)?;
        let (history, mut state) = (self.workspace.get_history(), source.state.clone());
        if selection.entry.index < state.published.index {
            state.published = selection.entry;
            state.published_version = source.branch.get_version_at(selection.entry.index);
            state.progress.common_index = state.progress.common_index.min(selection.entry.index);
        }
        let mut missing = MissingHistory::default();
        let mut start = history.rewind(&source.branch, selection.entry.index).map_err(Error::from);
        let (start, branch) = loop {
            if let (Some(omitted), Ok(start)) = (&self.omitted_commits, &start) {
                let commits = selection.commits.iter_mut().map(|(_, commit)| commit);
                omitted.borrow_mut().extend(graft_irreproducible_commits(history, start, commits));
            }
            let commits: Vec<_> =
                selection.commits.iter().map(|(_, commit)| commit.clone()).collect();
            let merged = start.and_then(|start| {
                let separation = (self.separates_rows && selection.omits_amendments)
                    .then(|| self.create_separation_options(&start, &state))
                    .transpose()?;
                let (branch, pins) = merge_and_separate_selection(
                    &self.factory,
                    self.workspace,
                    &start,
                    &source.branch,
                    &commits,
                    (separation.as_ref(), separation.is_none()),
                    selection.version,
                )?;
                state.pins.extend(pins);
                Ok((start, branch))
            });
            match merged {
                Ok(merged) => break merged,
                Err(error) => error.record_missing_history(&mut missing)?,
            }
            // The clone lacks older rows or entries, so the state is built from the remote's.
            let indexes = state.published.index + 1..=selection.entry.index;
            for entry in
                source.branch.read_entries(history.get_nodes(), indexes, Direction::Backward)?
            {
                let entry = entry?;
                selection.prepend(&entry, |_, _| true);
            }
            let Workspace { stores, state: clone_state, .. } = self.workspace;
            let mut remote = self.connections.find_published_branch(stores, clone_state, &state)?;
            let mirrors = remote.open_mirrors(stores)?;
            let mirror = mirrors.load_state(state.published, state.published_version, missing)?;
            let mirror = self.retain_log(&mirrors, mirror)?;
            state.pins.push(mirror.hash);
            start = Ok(mirror.branch);
        };
        // A pin must be complete in the shared store, which the trees of own commits are not.
        let pulled =
            selection.bulk_roots.iter().filter(|(index, _)| *index <= source.state.published.index);
        state.pins.extend(pulled.map(|(_, root)| root));
        if state.progress.pushed_position >= start.get_end_position() {
            let pushed = selection
                .commits
                .iter()
                .filter(|(position, _)| *position < source.state.progress.pushed_position);
            state.progress.pushed_position =
                start.get_end_position() + pushed.clone().count() as u64;
            state.progress.pushed_commit_count =
                start.get_commit_count() + pushed.filter(|(_, c)| c.is_visible()).count() as u64;
        }
        let pending =
            list_pending_commits(history.get_nodes(), &branch, &state, state.published.index)?;
        state.tips =
            find_tips(&pending.into_iter().map(|pending| pending.commit).collect::<Vec<_>>());
        Ok(Checkout { branch, state })
    }
}

/// Implements [`crate::Repository::read_snapshot`].
pub(crate) fn read_snapshot(
    view: &ReadView,
    revision: Option<&str>,
) -> Result<(NodeStore, Snapshot)> {
    let workspace = &view.workspace;
    let snapshot = match revision {
        Some(revision) => workspace
            .get_history()
            .get_head(&view.get_revision_reader().check_out(revision)?.branch)?,
        None => workspace.get_snapshot()?,
    };
    Ok((workspace.stores.get_nodes().clone(), snapshot))
}

/// Merges `commits` into `start` and migrates it to `version` of the chain of `source`. Also
/// returns the pins of the migration results that it used.
pub(crate) fn merge_selection(
    factory: &CommitFactory,
    workspace: &Workspace,
    start: &Branch,
    source: &Branch,
    commits: &[Commit],
    version: SchemaVersion,
) -> Result<(Branch, Vec<ChunkHash>)> {
    merge_and_separate_selection(factory, workspace, start, source, commits, (None, false), version)
}

/// Like [`merge_selection`], with the separating commits that `separation` asks for, and with
/// [`MergeRequest::skips_guard`].
fn merge_and_separate_selection(
    factory: &CommitFactory,
    workspace: &Workspace,
    start: &Branch,
    source: &Branch,
    commits: &[Commit],
    (separation, skips_guard): (Option<&SeparationOptions>, bool),
    version: SchemaVersion,
) -> Result<(Branch, Vec<ChunkHash>)> {
    let (store, history) = (&workspace.stores.mirror_store, workspace.get_history());
    let time = factory.get_time();
    let found = find_upgrades(store, history, start, source, version).map_err(Error::from);
    let (upgrades, pins) = match found {
        Err(error) if error.get_code() == ErrorCode::Constraint => {
            find_upgrades_after_commits(workspace, [start, source], commits, version, time)?
                .ok_or(error)?
        }
        found => found?,
    };
    let (history, upgrades) = (history.allow_repetitions(), &upgrades[..]);
    let request = MergeRequest {
        commits,
        upgrades,
        time,
        separation,
        skips_guard,
        ..MergeRequest::default()
    };
    let merged = run_merge(&history, start, request)?;
    let branch = merged.map_err(|conflict| {
        let message = format!(
            "the revision has no merged state, because a later commit resolves this: {}",
            conflict.message
        );
        Error::refuse_with_hint(ErrorCode::Conflict, message, "name a commit by its ID")
    })?;
    Ok((branch, pins))
}

/// Like [`find_upgrades`], but each migration runs on the rows with the older ones of `commits`, which can
/// correct what it rejects in `start`. Returns `None` if those commits conflict.
fn find_upgrades_after_commits(
    workspace: &Workspace,
    [start, source]: [&Branch; 2],
    commits: &[Commit],
    version: SchemaVersion,
    time: i64,
) -> Result<Option<(Vec<Upgrade>, Vec<ChunkHash>)>> {
    let (store, history) = (&workspace.stores.mirror_store, workspace.get_history());
    let (mut upgrades, mut pins) = (Vec::new(), Vec::new());
    for next in (start.get_version().0 + 1..=version.0).map(SchemaVersion) {
        let older = Vec::from_iter(commits.iter().filter(|it| it.schema_version < next).cloned());
        let request = MergeRequest {
            commits: &older,
            upgrades: &upgrades,
            time,
            skips_guard: true,
            ..MergeRequest::default()
        };
        let Ok(input) = run_merge(&history.allow_repetitions(), start, request)? else {
            return Ok(None);
        };
        let found = find_upgrades(store, history, &input, source, next)?;
        upgrades.extend(found.0);
        pins.extend(found.1);
    }
    Ok(Some((upgrades, pins)))
}

fn has_id_prefix(id: CommitId, prefix: &str) -> bool {
    id.to_string().get(..prefix.len()).is_some_and(|digits| digits.eq_ignore_ascii_case(prefix))
}

/// Splits `NAME~2^` into the name and the number of commits to leave out.
fn parse_revision(revision: &str) -> Result<(&str, u64)> {
    let (name, mut suffix) = revision.split_at(revision.find(['~', '^']).unwrap_or(revision.len()));
    let mut count: u64 = 0;
    while !suffix.is_empty() {
        let (step, rest) =
            suffix.split_at(suffix[1..].find(['~', '^']).map_or(suffix.len(), |index| index + 1));
        let step_count = match step {
            "~" | "^" => Some(1),
            _ => step.strip_prefix('~').and_then(|digits| digits.parse().ok()),
        };
        let create_error = || {
            Error::refuse(
                ErrorCode::Usage,
                format!("{revision:?} is not a revision: expected NAME, NAME~N or NAME^"),
            )
        };
        count = count.saturating_add(step_count.ok_or_else(create_error)?);
        suffix = rest;
    }
    Ok((name, count))
}
