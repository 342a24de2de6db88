//! Finds the commits that a remote or another branch has. A copy of one would apply twice.
//!
//! A branch shows that a remote has a pending commit by its push progress, or by an entry header that
//! names the commit. Neither follows a commit that is selected or merged without the rest of its
//! branch, and a push updates only one branch. The clone therefore records such commits by ID before
//! that evidence is lost.

use std::collections::{BTreeSet, HashSet};

use anabranch_base::Record;
use anabranch_history::{Branch, Commit, CommitId, Parent};
use anabranch_mirror::list_branch_mirrors;
use anabranch_store::ChunkHash;
use anabranch_tree::{Direction, LayeredTree, NodeStore, VisitTrees};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::storage::{BranchState, Workspace};

/// Pending commits of local branches that a remote has, or may have.
#[derive(Default, Serialize, Deserialize)]
struct PushedCommits(BTreeSet<CommitId>);

impl Record for PushedCommits {
    const NAME: &'static str = "pushed commits";
    const FORMAT_VERSION: u8 = 1;
}

impl VisitTrees for PushedCommits {
    fn visit_trees(&self, _visit: &mut dyn FnMut(&LayeredTree)) {}
}

impl PushedCommits {
    fn read(workspace: &Workspace) -> Result<Self> {
        let Some(hash) = workspace.state.delivery.pushed_commits else {
            return Ok(Self::default());
        };
        Ok(workspace.stores.get_nodes().get_object(&hash)?)
    }

    fn write(&self, workspace: &mut Workspace) -> Result<()> {
        let put_object = || workspace.stores.get_nodes().put_object(self, &[]);
        workspace.state.delivery.pushed_commits =
            (!self.0.is_empty()).then(put_object).transpose()?;
        Ok(())
    }
}

/// What some branches show about their pending commits.
#[derive(Default)]
struct PushEvidence {
    pushed_ids: HashSet<CommitId>,
    /// The commits that one of the branches has without their entry or its header.
    headerless_ids: HashSet<CommitId>,
}

impl PushEvidence {
    fn from_saved_branches(workspace: &Workspace) -> Result<Self> {
        let (nodes, mut evidence) = (workspace.stores.get_nodes(), Self::default());
        for state in workspace.read_saved_branches()?.0.values() {
            evidence.add_branch(nodes, &nodes.get_object(&state.head)?, state)?;
        }
        Ok(evidence)
    }

    /// Commits in doubt count as pushed, because only the branch that sent them can settle them.
    fn add_branch(
        &mut self,
        nodes: &NodeStore,
        branch: &Branch,
        state: &BranchState,
    ) -> Result<()> {
        let (mut header_parent_ids, mut is_sent) = (HashSet::new(), false);
        let indexes = state.progress.common_index + 1..=u64::MAX;
        for entry in branch.read_entries(nodes, indexes, Direction::Backward)? {
            let entry = entry?;
            for (offset, accepted) in entry.commits.iter().enumerate().rev() {
                let (commit, id) = (&accepted.commit, accepted.commit.id());
                is_sent |= state.progress.ends_push_in_doubt(id)
                    || entry.first_position + (offset as u64) < state.progress.pushed_position;
                let has_entry =
                    header_parent_ids.remove(&id) || entry.get_index() <= state.published.index;
                if commit.is_header() {
                    header_parent_ids.extend(commit.parents.iter().map(Parent::get_id));
                } else if !has_entry {
                    self.headerless_ids.insert(id);
                }
                self.pushed_ids.extend((is_sent || has_entry || commit.is_header()).then_some(id));
            }
        }
        Ok(())
    }
}

/// Records which commits of the clone's branches a remote has. `other` is a further branch, which the
/// clone is about to take commits from, or whose `other_state` it discards.
pub(crate) fn record_pushed_commits(
    workspace: &mut Workspace,
    other: &Branch,
    other_state: &BranchState,
) -> Result<()> {
    let nodes = workspace.stores.get_nodes();
    let mut evidence = PushEvidence::from_saved_branches(workspace)?;
    evidence.add_branch(nodes, workspace.get_clean_branch(), &workspace.state.branch)?;
    evidence.add_branch(nodes, other, other_state)?;
    let mut pushed = PushedCommits::read(workspace)?;
    // The source of a stopped merge has commits that no branch has yet.
    if workspace.state.stopped_merge.is_none() {
        pushed.0.retain(|id| evidence.headerless_ids.contains(id));
    }
    pushed.0.extend(evidence.headerless_ids.intersection(&evidence.pushed_ids));
    workspace.state.delivery.disjoint_branches = None;
    pushed.write(workspace)
}

/// Records those of `commits`, which the current branch is about to send, that another branch has.
/// Returns the IDs that the record lacked.
pub(crate) fn record_sent_commits(
    workspace: &mut Workspace,
    commits: &[Commit],
) -> Result<Vec<CommitId>> {
    let saved_branches = workspace.state.saved_branches.map(|(object, _)| object);
    if commits.is_empty() || saved_branches == workspace.state.delivery.disjoint_branches {
        return Ok(Vec::new());
    }
    let saved_ids = PushEvidence::from_saved_branches(workspace)?.headerless_ids;
    let pending = workspace.list_unacknowledged_commits()?;
    let stashed = workspace.get_working_set().get_stashed_commits();
    let mut unpushed = pending.iter().map(AsRef::as_ref).chain(stashed);
    if unpushed.any(|commit| saved_ids.contains(&commit.id())) {
        let mut pushed = PushedCommits::read(workspace)?;
        let ids = commits.iter().map(Commit::id);
        let added_ids = ids.filter(|id| saved_ids.contains(id) && pushed.0.insert(*id)).collect();
        return pushed.write(workspace).map(|()| added_ids);
    }
    if workspace.state.stopped_merge.is_none() {
        workspace.state.delivery.disjoint_branches = saved_branches;
    }
    Ok(Vec::new())
}

/// Removes `ids`, a result of [`record_sent_commits`], after the remote has refused them.
pub(crate) fn forget_sent_commits(workspace: &mut Workspace, ids: &[CommitId]) -> Result<()> {
    if ids.is_empty() {
        return Ok(());
    }
    let mut pushed = PushedCommits::read(workspace)?;
    for id in ids {
        pushed.0.remove(id);
    }
    pushed.write(workspace)
}

/// Returns the IDs of those of the current branch's `commits` that a remote or another branch has.
/// The local branches named in `ignored_branches` do not count.
pub(crate) fn list_shared_commits(
    workspace: &Workspace,
    commits: &[Commit],
    ignored_branches: &[String],
) -> Result<HashSet<CommitId>> {
    let (nodes, mut evidence) = (workspace.stores.get_nodes(), PushEvidence::default());
    evidence.add_branch(nodes, workspace.get_clean_branch(), &workspace.state.branch)?;
    let ids: HashSet<_> = commits.iter().map(Commit::id).collect();
    let pushed_ids = evidence.pushed_ids.into_iter().chain(PushedCommits::read(workspace)?.0);
    let mut shared: HashSet<_> = pushed_ids.filter(|id| ids.contains(id)).collect();
    let indexes = commits.iter().flat_map(|it| &it.parents).filter_map(|parent| match parent {
        Parent::Entry(entry) => Some(entry.index),
        Parent::Commit(_) => None,
    });
    let Some(parent_index) = indexes.min() else { return Ok(shared) };
    // A local merge puts any number of entries into one, so a commit can lie below `parent_index`.
    let saved = workspace.read_saved_branches()?.0.into_iter();
    let saved = saved.filter(|(name, _)| !ignored_branches.contains(name));
    let saved = saved.map(|(_, state)| (state.head, parent_index.min(state.published.index)));
    let fetched = list_upstream_mirrors(workspace)?.into_iter().map(|hash| (hash, parent_index));
    for (hash, index) in saved.chain(fetched) {
        let branch: Branch = nodes.get_object(&hash)?;
        let indexes = (index + 1).max(branch.find_first_held_index(nodes)?)..=u64::MAX;
        for entry in branch.read_entries(nodes, indexes, Direction::Forward)? {
            shared.extend(
                entry?.commits.iter().map(|it| it.commit.id()).filter(|id| ids.contains(id)),
            );
        }
    }
    Ok(shared)
}

/// Only these show what a copy of the clone has pushed.
fn list_upstream_mirrors(workspace: &Workspace) -> Result<Vec<ChunkHash>> {
    let Some(upstream) = &workspace.state.branch.upstream else { return Ok(Vec::new()) };
    match workspace.state.remotes.get(&upstream.remote).and_then(|remote| remote.database_id) {
        Some(database_id) => {
            Ok(list_branch_mirrors(&workspace.stores.mirror_store, database_id, &upstream.branch)?)
        }
        None => Ok(Vec::new()),
    }
}
