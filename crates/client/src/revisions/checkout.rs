//! Computes the state that a revision names.
//!
//! The log is rewound to the last entry that the state contains whole, and the state's remaining
//! commits are merged on top. No trees are kept for old commits.

use anabranch_base::ErrorCode;
use anabranch_history::{
    AcceptedCommit, Branch, Commit, CommitId, CommitKind, Entry, EntryReference, MergeRequest,
    SeparationOptions,
};
use anabranch_mirror::{MissingHistory, VersionRange, find_upgrades};
use anabranch_store::ChunkHash;
use anabranch_table::{SchemaVersion, Snapshot};

use super::diff::{is_merge_commit, list_commit_parts};
use super::entries::EntryReader;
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

/// A set of commits that is closed under ancestry: all up to `entry`, and `commits`.
#[derive(Default)]
struct Selection {
    entry: EntryReference,
    /// With their positions, in order.
    commits: Vec<(u64, Commit)>,
    /// The roots of their bulk trees, each with the index of its entry.
    bulk_roots: Vec<(u64, ChunkHash)>,
    version: SchemaVersion,
    /// Whether it leaves out a commit that amends writes of the same entry. That commit may have
    /// moved or reverted one of two rows with one content key.
    omits_amendments: bool,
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
}

/// Resolves revisions in one workspace. It fetches the history that the clone does not hold.
pub(crate) struct RevisionReader<'a> {
    workspace: &'a Workspace,
    connections: &'a ConnectionCache,
    factory: CommitFactory,
    separates_rows: bool,
}

impl<'a> RevisionReader<'a> {
    pub fn new(workspace: &'a Workspace, connections: &'a ConnectionCache) -> Self {
        let factory = CommitFactory::new(connections.get_options());
        Self { workspace, connections, factory, separates_rows: true }
    }

    /// Sets whether a state gets the separating commits that its rows need. Otherwise the caller
    /// must add them.
    pub fn with_separation(self, separates_rows: bool) -> Self {
        Self { separates_rows, ..self }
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
                found => self.check_out_commit(found?)?,
            },
        };
        if skipped_count == 0 {
            return Ok(checkout);
        }
        let found = self.find_recent_commit(checkout, skipped_count - 1, revision)?;
        let FoundCommit { source, entry, offset, older_entries } = found;
        let selection = select_earlier_commits(&source.branch, entry, offset, older_entries)?;
        self.build_selection(&source, selection)
    }

    fn check_out_commit(&self, found: FoundCommit) -> Result<Checkout> {
        let FoundCommit { source, entry, offset, older_entries } = found;
        let selection = select_ancestors(&source.branch, entry, offset, older_entries)?;
        self.build_selection(&source, selection)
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
        let other_names = self.workspace.read_saved_branches()?.0.into_keys();
        for name in [self.workspace.state.branch_name.clone()].into_iter().chain(other_names) {
            let Some(source) = self.check_out_branch(&name)? else { continue };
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
        let _guards = self.workspace.stores.begin_write()?;
        let (name, skipped_count) = parse_revision(revision)?;
        let checkout = match self.check_out_branch(name)? {
            Some(checkout) => checkout,
            None if skipped_count == 0 => return self.find_commit_by_id(name),
            None => self.check_out(name)?,
        };
        self.find_recent_commit(checkout, skipped_count, revision)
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
                let upstream = Upstream { remote: remote.to_owned(), branch: branch.to_owned() };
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
                let range =
                    mirrors.get_catalog().find_newest_version()?.map(VersionRange::from_version);
                let (state, saved) =
                    (&self.workspace.state, self.workspace.read_saved_branches()?.0);
                let current = Some(&state.branch).filter(|_| state.branch_name == upstream.branch);
                let last_index = (current.or(saved.get(&upstream.branch)))
                    .filter(|branch| branch.upstream.as_ref() == Some(&upstream))
                    .and_then(|branch| Some(branch.get_last_upstream_entry()?.index));
                range
                    .map(|range| mirrors.get_catalog().read_mirror(range))
                    .transpose()?
                    .flatten()
                    .filter(|mirror| Some(mirror.branch.get_tip().index) >= last_index)
                    .ok_or(error)?
            }
            version => {
                let version = version?;
                remote.open_mirrors(stores)?.fetch_version(version)?
            }
        };
        let state = BranchState::from_published(&mirror.branch, mirror.hash, Some(upstream));
        Ok(Checkout { branch: mirror.branch, state })
    }

    /// Returns the commit that has `skipped_count` users' commits after it in the log of `source`.
    fn find_recent_commit(
        &self,
        source: Checkout,
        skipped_count: u64,
        revision: &str,
    ) -> Result<FoundCommit> {
        let mut remaining_count = skipped_count;
        let is_selected = |commit: &Commit| {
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
        let is_match =
            |commit: &Commit| commit.is_visible() && commit.id().to_string().starts_with(&prefix);
        let other_names = self.workspace.read_saved_branches()?.0.into_keys();
        for name in [self.workspace.state.branch_name.clone()].into_iter().chain(other_names) {
            let Some(source) = self.check_out_branch(&name)? else { continue };
            let Some(found) = self.search_log(source, is_match)? else { continue };
            if prefix.len() < UNIQUE_PREFIX_LENGTH {
                let branch = &found.source.branch;
                let first_index =
                    branch.find_first_held_index(self.workspace.stores.get_nodes())?;
                let indexes = first_index..=found.entry.get_index();
                for entry in branch.read_entries(
                    self.workspace.stores.get_nodes(),
                    indexes,
                    anabranch_tree::Direction::Backward,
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

    fn build_selection(&self, source: &Checkout, mut selection: Selection) -> Result<Checkout> {
        let (history, mut state) = (self.workspace.get_history(), source.state.clone());
        if selection.entry.index < state.published.index {
            state.published = selection.entry;
            state.published_version = source.branch.get_version_at(selection.entry.index);
            state.progress.common_index = state.progress.common_index.min(selection.entry.index);
        }
        let mut missing = MissingHistory::default();
        let mut start = history.rewind(&source.branch, selection.entry.index).map_err(Error::from);
        let (start, branch) = loop {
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
            for entry in source.branch.read_entries(
                history.get_nodes(),
                indexes,
                anabranch_tree::Direction::Backward,
            )? {
                let entry = entry?;
                selection.prepend(&entry, |_, _| true);
            }
            let Workspace { stores, state: clone_state, .. } = self.workspace;
            let mut remote = self.connections.find_published_branch(stores, clone_state, &state)?;
            let mirrors = remote.open_mirrors(stores)?;
            let mirror = mirrors.load_state(state.published, state.published_version, missing)?;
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
) -> Result<(anabranch_tree::NodeStore, Snapshot)> {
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
    let (upgrades, pins) = find_upgrades(
        &workspace.stores.mirror_store,
        workspace.get_history(),
        start,
        source,
        version,
    )?;
    let history = workspace.get_history().allow_repetitions();
    let (upgrades, time) = (&upgrades[..], factory.get_time());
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

impl Selection {
    /// Selects all commits up to `entry`.
    fn new(entry: &Entry, version: SchemaVersion) -> Self {
        Self {
            entry: entry.compute_reference(),
            commits: Vec::new(),
            bulk_roots: Vec::new(),
            version,
            omits_amendments: false,
        }
    }

    /// Moves the selection's entry before `entry`, and adds the commits that `is_selected` accepts.
    fn prepend(&mut self, entry: &Entry, is_selected: impl Fn(u64, &AcceptedCommit) -> bool) {
        let commits = (entry.first_position..).zip(&entry.commits);
        self.omits_amendments |= commits.clone().any(|(position, accepted)| {
            !accepted.commit.amendments.is_empty() && !is_selected(position, accepted)
        });
        let selected = commits.filter(|(position, accepted)| is_selected(*position, accepted));
        let trees = selected.clone().flat_map(|(_, accepted)| accepted.commit.list_trees());
        self.bulk_roots
            .extend(trees.filter_map(|tree| Some((entry.get_index(), tree.root_hash()?))));
        self.commits
            .splice(..0, selected.map(|(position, accepted)| (position, accepted.commit.clone())));
        self.entry = entry.previous;
    }
}

/// Selects a commit of `entry` and its ancestors.
fn select_ancestors(
    branch: &Branch,
    entry: Entry,
    offset: usize,
    older_entries: EntryReader,
) -> Result<Selection> {
    let (target, position) = (entry.commits[offset].clone(), entry.first_position + offset as u64);
    let prefix = target.ancestors.get_prefix();
    let prefix = if prefix == position { position + 1 } else { prefix };
    let version = target.commit.schema_version;
    let mut selection = Selection::new(&entry, version);
    let mut entries = [Ok(entry)].into_iter().chain(older_entries);
    let mut end_position = u64::MAX;
    while (end_position > prefix || branch.get_version_at(selection.entry.index) > version)
        && let Some(entry) = entries.next().transpose()?
    {
        if entry.get_end_position() <= prefix && branch.get_version_at(entry.get_index()) <= version
        {
            break;
        }
        selection.prepend(&entry, |other_position, other| {
            other_position == position || target.descends_from(other, other_position)
        });
        end_position = entry.first_position;
    }
    Ok(selection)
}

/// Selects what the log has before a commit of `entry`, without its stashed changes.
fn select_earlier_commits(
    branch: &Branch,
    entry: Entry,
    offset: usize,
    older_entries: EntryReader,
) -> Result<Selection> {
    let version = branch.get_version_at(entry.get_index());
    let mut selection = Selection::new(&entry, version);
    let commit = entry.commits[offset].commit.clone();
    let mut end_position = entry.first_position + offset as u64;
    let mut entries = [Ok(entry)].into_iter().chain(older_entries);
    // Stashed changes lie directly before their commit, perhaps with upgrade entries in between.
    let has_commit_parent = commit.parents.len() > 1;
    let mut skipped_entries = Vec::new();
    while let Some(entry) = entries.next().transpose()? {
        let earlier = (entry.first_position..end_position).zip(&entry.commits).collect::<Vec<_>>();
        let is_stashed = |(_, accepted): &&(u64, &AcceptedCommit)| {
            accepted.commit.kind == CommitKind::Stashed
                && commit.parents.contains(&accepted.commit.to_parent())
        };
        let stashed_count = earlier.iter().rev().take_while(is_stashed).count();
        let is_exhausted = stashed_count == earlier.len();
        end_position -= stashed_count as u64;
        let is_cut = entry.get_end_position() > end_position;
        skipped_entries.push(entry);
        if is_cut {
            for entry in skipped_entries.drain(..) {
                selection.prepend(&entry, |position, _| position < end_position);
            }
        }
        if !is_exhausted || !has_commit_parent {
            break;
        }
    }
    Ok(selection)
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
