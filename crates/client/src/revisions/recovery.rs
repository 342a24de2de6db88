//! Guards for local branches that may have the only copy of what a restore of the remote has lost.

use std::collections::HashSet;

use anabranch_base::ErrorCode;
use anabranch_history::Branch;
use anabranch_tree::{Direction, NodeStore};

use super::RECOVERY_BRANCH;
use crate::announcement::create_short_timeout_connections;
use crate::storage::{BranchState, Update, Workspace};
use crate::{Error, Result};

pub(super) fn is_recovery_branch(name: &str) -> bool {
    let suffix = name.strip_prefix(RECOVERY_BRANCH);
    suffix.is_some_and(|it| it.trim_start_matches('-').chars().all(|c| c.is_ascii_digit()))
}

/// Returns whether a recovery branch has the published entries of the current branch.
pub(crate) fn has_recovery_branch(workspace: &Workspace) -> Result<bool> {
    let (branches, published) =
        (workspace.read_saved_branches()?.0, workspace.state.branch.published);
    Ok(branches
        .iter()
        .any(|(name, state)| is_recovery_branch(name) && state.published == published))
}

/// Fails if the branch `name` with `state`, from which a merge has taken no commit, is a recovery branch
/// with other rows. Its log does not have the commits that wrote its oldest rows.
pub(crate) fn require_complete_merge(
    workspace: &Workspace,
    name: &str,
    state: &BranchState,
) -> Result<()> {
    if !is_recovery_branch(name) {
        return Ok(());
    }
    let history = workspace.get_history();
    let source: Branch = history.get_nodes().get_object(&state.head)?;
    if history.compute_root_hash(&source)? == history.compute_root_hash(workspace.get_head())? {
        return Ok(());
    }
    Err(Error::refuse_with_hint(
        ErrorCode::Usage,
        format!(
            "the branch {name:?} has no commit to merge, but may have rows that a restore lost"
        ),
        format!(
            "run `anabranch push --recover` in an older clone; otherwise compare the rows with \
             `anabranch diff {name}`, and copy them with `anabranch export` and `anabranch import`"
        ),
    ))
}

/// Fails if the branch `name` with `state` has commits that every other branch lacks, and its upstream
/// no longer has an entry that it had acknowledged, or does not tell whether it has.
pub(super) fn require_no_lost_commits(
    update: &Update,
    name: &str,
    state: &BranchState,
) -> Result<()> {
    let nodes = update.stores.get_nodes();
    let branch: Branch = nodes.get_object(&state.head)?;
    if state.upstream.is_none() || has_all_held_commits(nodes, update.get_head(), &branch)? {
        return Ok(());
    }
    for (other_name, other) in &update.read_saved_branches()?.0 {
        let has_commits = || has_all_held_commits(nodes, &nodes.get_object(&other.head)?, &branch);
        // A branch that cannot be read keeps nothing.
        if other_name != name && has_commits().unwrap_or(false) {
            return Ok(());
        }
    }
    let is_recovery_unfinished = state.progress.common_index < state.published.index
        && state.progress.pushed_position < branch.get_end_position();
    match if is_recovery_unfinished { Ok(true) } else { is_upstream_entry_lost(update, state) } {
        Ok(false) => return Ok(()),
        Err(error) if error.get_code() != ErrorCode::NotFound => {
            return Err(Error::refuse_with_hint(
                error.get_code(),
                format!(
                    "the branch {name:?} is not merged, and the remote did not confirm that it \
                     still has its commits: {error}"
                ),
                format!(
                    "repeat the command when the remote answers, or run `anabranch branch -D \
                     {name}` to delete the branch without asking"
                ),
            ));
        }
        _ => {}
    }
    Err(Error::refuse_with_hint(
        ErrorCode::Usage,
        format!("the branch {name:?} has unmerged commits that the remote no longer has"),
        format!(
            "run `anabranch pull` if they were merged there; otherwise run `anabranch push --recover` \
             on that branch, or `anabranch merge {name}`, or `anabranch branch -D {name}` to discard them"
        ),
    ))
}

/// Returns whether the entries that `head` holds have the users' commits that `branch` holds.
fn has_all_held_commits(nodes: &NodeStore, head: &Branch, branch: &Branch) -> Result<bool> {
    let (mut ids, mut first_index) = (HashSet::new(), head.find_first_held_index(nodes)?);
    let indexes = branch.find_first_held_index(nodes)?..=u64::MAX;
    for entry in branch.read_entries(nodes, indexes, Direction::Backward)? {
        let entry = entry?;
        if entry.get_index() >= first_index
            && head.contains_entry(nodes, &entry.compute_reference())?
        {
            first_index = entry.get_index() + 1;
            break;
        }
        let visible = entry.commits.iter().filter(|it| it.commit.is_visible());
        ids.extend(visible.map(|it| it.commit.id()));
    }
    for entry in head.read_entries(nodes, first_index..=u64::MAX, Direction::Backward)? {
        if ids.is_empty() {
            break;
        }
        for accepted in &entry?.commits {
            ids.remove(&accepted.commit.id());
        }
    }
    Ok(ids.is_empty())
}

fn is_upstream_entry_lost(update: &Update, state: &BranchState) -> Result<bool> {
    let Some((upstream, entry)) = state.upstream.as_ref().zip(state.get_last_upstream_entry())
    else {
        return Ok(false);
    };
    let connections = create_short_timeout_connections(&update.storage);
    let mut remote = connections.get_remote_branch(update, Some(&upstream.remote))?;
    remote.upstream = upstream.clone();
    let status = remote.client.get_database_status()?;
    if remote.database_id.is_some_and(|id| id != status.id) {
        return Ok(true);
    }
    let branch = status.branches.iter().find(|branch| branch.name == upstream.branch);
    Ok(branch.is_none_or(|branch| branch.tip.index < entry.index)
        || remote.to_log().fetch_entry_reference(entry.index)? != entry)
}
