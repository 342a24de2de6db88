//! The commits of a local branch that its upstream's log, as far as it was pulled, does not have.

mod batches;
mod claim;

pub(crate) use anabranch_history::find_tips;
use anabranch_history::{Branch, Commit, Entry, EntryKind, Parent};
use anabranch_table::SchemaVersion;
use anabranch_tree::{Direction, NodeStore};
use itertools::Itertools;

pub(crate) use self::batches::{
    MAX_BATCH_SIZE, RequestSize, count_batch_commits, estimate_decoded_size,
};
pub(crate) use self::claim::Claim;
use crate::Result;
use crate::storage::BranchState;

/// A commit to deliver or to merge into another log.
#[derive(Clone)]
pub(crate) struct PendingCommit {
    pub commit: Commit,
    /// Delivering this commit and the earlier ones delivers every position below this one.
    pub end_position: u64,
}

/// A batch of a [`PendingLog`] ends with the entry at which it has this many commits, or this encoded size.
const MAX_MERGED_COMMIT_COUNT: usize = 1000;
const MAX_MERGED_SIZE: usize = 4 << 20;

/// The size of the cache through which a log is streamed.
const STREAM_CACHE_SIZE: usize = 1 << 20;

/// Returns a handle for reading a long log once, which would fill the cache of `nodes`.
pub(crate) fn create_stream_nodes(nodes: &NodeStore) -> NodeStore {
    nodes.with_separate_cache(STREAM_CACHE_SIZE)
}

/// The commits that [`list_pending_commits`] returns, for a caller that does not hold them all.
#[derive(Clone, Copy)]
pub(crate) struct PendingLog<'a> {
    pub nodes: &'a NodeStore,
    pub branch: &'a Branch,
    pub state: &'a BranchState,
    pub index: u64,
}

impl PendingLog<'_> {
    pub fn list_commits(self) -> Result<Vec<PendingCommit>> {
        list_pending_commits(self.nodes, self.branch, self.state, self.index)
    }

    /// Returns the commits in batches of whole entries.
    pub fn read_batches(self) -> Result<impl Iterator<Item = Result<Vec<PendingCommit>>>> {
        let entries = read_pending_entries(self.nodes, self.branch, self.state, self.index)?;
        Ok(entries.batching(|entries| {
            let (mut batch, mut size) = (Vec::new(), 0);
            while batch.len() < MAX_MERGED_COMMIT_COUNT && size < MAX_MERGED_SIZE {
                let commits = match entries.next() {
                    Some(Ok(commits)) => commits,
                    None => break,
                    error => return error,
                };
                size += commits.iter().map(|it| it.commit.as_bytes().len()).sum::<usize>();
                batch.extend(commits);
            }
            (!batch.is_empty()).then_some(Ok(batch))
        }))
    }
}

/// Returns the commits of `branch` after the entry with `index`, ancestors first. An entry that a
/// remote wrote is included as a header, because later commits name it as a parent.
pub(crate) fn list_pending_commits(
    nodes: &NodeStore,
    branch: &Branch,
    state: &BranchState,
    index: u64,
) -> Result<Vec<PendingCommit>> {
    read_pending_entries(nodes, branch, state, index)?.flatten_ok().collect()
}

/// Like [`list_pending_commits`], one entry at a time.
fn read_pending_entries<'a>(
    nodes: &NodeStore,
    branch: &'a Branch,
    state: &'a BranchState,
    index: u64,
) -> Result<impl Iterator<Item = Result<Vec<PendingCommit>>> + use<'a>> {
    let entries = branch.read_entries(nodes, index + 1..=u64::MAX, Direction::Forward)?;
    let log_version = branch.get_version_at(state.published.index);
    let mut copied_upgrades = Vec::new();
    for (version, info) in (1..).map(SchemaVersion).zip(branch.get_chain()) {
        if (index + 1..=state.published.index).contains(&info.entry_index)
            && branch.get_entry(nodes, info.entry_index)?.kind == EntryKind::CopiedUpgrade
        {
            copied_upgrades.push((info.entry_index, version));
        }
    }
    Ok(entries.map(move |entry| {
        let entry = entry?;
        branch.require_trees(&entry)?;
        let commits = entry.commits.iter().map(|accepted| accepted.commit.clone());
        let commits = commits.zip(entry.first_position + 1..);
        let commits = commits.map(|(commit, end_position)| PendingCommit { commit, end_position });
        let mut pending = Vec::from_iter(commits);
        if entry.get_index() <= state.published.index {
            copied_upgrades.retain(|&(upgrade_index, _)| upgrade_index > entry.get_index());
            let mut late_versions = list_repeated_checks(branch, state, &entry, index);
            late_versions.extend(copied_upgrades.iter().map(|&(_, version)| version));
            pending.push(PendingCommit {
                commit: entry.to_header(log_version, late_versions),
                end_position: entry.get_end_position(),
            });
        }
        Ok(pending)
    }))
}

/// Returns the migrations for which `entry` has late commits. A log that ends with the entry at `common_index`,
/// or has other entries after it, has accepted its own writes without knowing of these, so it checks them again.
fn list_repeated_checks(
    branch: &Branch,
    state: &BranchState,
    entry: &Entry,
    common_index: u64,
) -> Vec<SchemaVersion> {
    // A restore of the upstream has also lost the upgrades of such an entry.
    let is_lost = (1..entry.get_index()).contains(&state.progress.common_index);
    match (is_lost, common_index) {
        (true, _) => entry.list_late_versions(branch.get_version_at(entry.get_index())),
        // A log without a common entry is that of another remote, which gets a copy of the whole log.
        (false, 0) => Vec::new(),
        (false, _) => entry.list_late_versions(branch.get_version_at(entry.get_index() - 1)),
    }
}

/// Returns the commits of `head`, which `state` describes, that its upstream has not acknowledged.
pub(crate) fn list_unacknowledged_commits(
    nodes: &NodeStore,
    head: &Branch,
    state: &BranchState,
) -> Result<Vec<PendingCommit>> {
    read_unacknowledged_commits(nodes, head, state)?.collect()
}

/// Like [`list_unacknowledged_commits`], in the memory of one entry.
fn read_unacknowledged_commits<'a>(
    nodes: &NodeStore,
    head: &'a Branch,
    state: &'a BranchState,
) -> Result<impl Iterator<Item = Result<PendingCommit>> + use<'a>> {
    let index = find_last_acknowledged_index(nodes, head, state)?;
    let entries = index.map(|index| read_pending_entries(nodes, head, state, index)).transpose()?;
    let commits = entries.into_iter().flatten().flatten_ok();
    Ok(commits.filter_ok(|commit| !commit.is_acknowledged(state)))
}

/// Returns the index of the entry that the unacknowledged commits follow, unless there is none of those.
fn find_last_acknowledged_index(
    nodes: &NodeStore,
    head: &Branch,
    state: &BranchState,
) -> Result<Option<u64>> {
    if state.progress.common_index >= state.published.index
        && state.progress.pushed_position >= head.get_end_position()
    {
        return Ok(None);
    }
    // A clone that pushes without pulling has any number of acknowledged entries to skip.
    let mut index = head.get_tip().index;
    let entries =
        head.read_entries(nodes, state.published.index + 1..=index, Direction::Backward)?;
    for entry in entries {
        if entry?.get_end_position() <= state.progress.pushed_position {
            break;
        }
        index -= 1;
    }
    if state.progress.common_index < state.published.index {
        index = state.progress.common_index;
    }
    Ok(Some(index))
}

impl AsRef<Commit> for PendingCommit {
    fn as_ref(&self) -> &Commit {
        &self.commit
    }
}

impl PendingCommit {
    /// Returns whether the upstream of `state` is known to have the commit. A header shares its
    /// position with the commit before it, so one at the boundary counts as undelivered.
    pub fn is_acknowledged(&self, state: &BranchState) -> bool {
        match self.commit.to_parent() {
            Parent::Entry(entry)
                if entry.index > state.progress.common_index
                    && entry.index <= state.published.index =>
            {
                self.end_position < state.progress.pushed_position
            }
            _ => self.end_position <= state.progress.pushed_position,
        }
    }
}

impl crate::storage::Workspace {
    /// Returns the commits of the current branch that the upstream has not acknowledged.
    pub(crate) fn list_unacknowledged_commits(&self) -> Result<Vec<PendingCommit>> {
        list_unacknowledged_commits(self.stores.get_nodes(), self.get_head(), &self.state.branch)
    }

    /// Like [`Self::list_unacknowledged_commits`], in the memory of one entry.
    pub(crate) fn read_unacknowledged_commits(
        &self,
    ) -> Result<impl Iterator<Item = Result<PendingCommit>>> {
        let (nodes, head) = (self.stores.get_nodes(), self.get_head());
        match self.has_unacknowledged_commits() {
            true => {
                read_unacknowledged_commits(&create_stream_nodes(nodes), head, &self.state.branch)
            }
            false => read_unacknowledged_commits(nodes, head, &self.state.branch),
        }
    }

    /// Returns whether the current branch has such a commit, without reading its log.
    pub(crate) fn has_unacknowledged_commits(&self) -> bool {
        self.state.branch.progress.pushed_position < self.get_head().get_end_position()
    }

    /// Records that the upstream has `delivered`, the oldest of the unacknowledged commits.
    pub(crate) fn mark_acknowledged(&mut self, delivered: &[PendingCommit]) {
        for PendingCommit { commit, end_position } in delivered {
            self.state.branch.progress.mark_acknowledged(commit, *end_position);
        }
    }
}
