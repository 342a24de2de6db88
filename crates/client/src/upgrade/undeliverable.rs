//! Takes commits that a branch can never accept out of a merge, so that their descendants still are.
//!
//! Such a commit writes to a retired version, or to an input of an irreproducible migration. A graft
//! replaces it, so no other commit changes its ID. That happens only while another branch keeps the
//! commit itself.

use std::collections::HashSet;

use anabranch_history::{
    Branch, Commit, CommitContent, CommitId, CommitKind, HistoryError, LogTimeline,
};

use crate::storage::{Update, Workspace};
use crate::sync::list_pending_commits;
use crate::{Error, Result, VersionError};

const RETIRED_PREFIX: &str = "retired-version-";
const IRREPRODUCIBLE_PREFIX: &str = "before-migration-";

/// Returns those of `commits` that `target` lacks and can never accept, each with the reason.
pub(crate) fn list_undeliverable_commits(
    workspace: &Workspace,
    target: &Branch,
    commits: &[Commit],
) -> Result<Vec<(Commit, HistoryError)>> {
    let history = workspace.get_history();
    let mut undeliverable = Vec::new();
    if commits.iter().all(|commit| history.require_deliverable(target, commit).is_ok()) {
        return Ok(undeliverable);
    }
    for commit in history.list_missing_commits(target, &LogTimeline::default(), commits)? {
        match history.require_deliverable(target, &commit) {
            Err(
                cause @ (HistoryError::RetiredVersion(_)
                | HistoryError::IrreproducibleMigration { .. }),
            ) => undeliverable.push((commit, cause)),
            result => result?,
        }
    }
    Ok(undeliverable)
}

/// If the clone has work that `mirror` can never accept and that no branch keeps yet, copies the
/// current branch and fails with an error that names the copy. The next merge leaves that work out.
pub(crate) fn keep_undeliverable_commits(update: &mut Update, mirror: &Branch) -> Result<()> {
    let (head, state) = (update.get_head(), &update.state.branch);
    if head.get_oldest_held_version() >= mirror.get_first_live_version()
        && mirror.list_irreproducible_versions().next().is_none()
    {
        return Ok(());
    }
    let pending =
        list_pending_commits(update.stores.get_nodes(), head, state, state.progress.common_index)?;
    let carried = update.get_working_set().get_carried_commits().iter().cloned();
    let commits: Vec<_> = pending.into_iter().map(|it| it.commit).chain(carried).collect();
    let kept_ids = list_kept_commit_ids(update)?;
    let mut undeliverable = list_undeliverable_commits(update, mirror, &commits)?;
    undeliverable.retain(|(commit, _)| !kept_ids.contains(&commit.id()));
    let prefix = match undeliverable.first() {
        Some((_, HistoryError::RetiredVersion(version))) => format!("{RETIRED_PREFIX}{version}"),
        Some((_, HistoryError::IrreproducibleMigration { version, .. })) => {
            format!("{IRREPRODUCIBLE_PREFIX}{version}")
        }
        _ => return Ok(()),
    };
    let branch = update.repository.clone().keep_on_new_branch(update, &prefix)?;
    let commits = list_saved_commits(update, |name| name == branch)?;
    require_none_undeliverable(undeliverable, &commits, &branch)
}

/// Fails with the error that tells how to recover the `undeliverable` ones among the `commits` of
/// `branch`, if there are any.
pub(crate) fn require_none_undeliverable(
    undeliverable: Vec<(Commit, HistoryError)>,
    commits: &[Commit],
    branch: &str,
) -> Result<()> {
    let ids: HashSet<_> = undeliverable.iter().map(|(commit, _)| commit.id()).collect();
    // Carried changes are shown as a part of the commit that descends from them.
    let carried = undeliverable.iter().filter(|(commit, _)| !commit.is_visible());
    let carried: Vec<_> = carried.map(|(commit, _)| commit.to_parent()).collect();
    let Some((_, cause)) = undeliverable.into_iter().next() else { return Ok(()) };
    let is_listed = |commit: &&Commit| {
        commit.is_visible()
            && (ids.contains(&commit.id()) || carried.iter().any(|it| commit.parents.contains(it)))
    };
    let commits = commits.iter().filter(is_listed).map(Commit::id).collect();
    let (cause, branch) = (cause.to_string(), branch.to_owned());
    Err(VersionError::Undeliverable { commits, cause, branch }.into())
}

/// Returns those of `commits` that `target` lacks, with a graft for each undeliverable one. Unless
/// `are_kept`, it fails if [`keep_undeliverable_commits`] has not put such a commit on a branch.
pub(crate) fn list_deliverable_commits(
    workspace: &Workspace,
    target: &Branch,
    timeline: &LogTimeline,
    commits: &[Commit],
    are_kept: bool,
) -> Result<Vec<Commit>> {
    let history = workspace.get_history();
    let undeliverable = list_undeliverable_commits(workspace, target, commits)?;
    if undeliverable.is_empty() {
        return Ok(history.list_missing_commits(target, timeline, commits)?);
    }
    let (kept_ids, mut ids) = (list_kept_commit_ids(workspace)?, HashSet::new());
    for (commit, cause) in undeliverable {
        if !are_kept && !kept_ids.contains(&commit.id()) {
            let hint = "run `anabranch sync`, which moves the affected commits to a branch";
            return Err(Error::refuse_with_hint(cause.get_code(), cause.to_string(), hint));
        }
        ids.insert(commit.id());
    }
    let substitute = |commit: &Commit| match ids.contains(&commit.id()) {
        false => commit.clone(),
        true => Commit::new(CommitContent {
            kind: CommitKind::Graft { missing: commit.id() },
            parents: commit.parents.clone(),
            ..CommitContent::default()
        }),
    };
    let commits: Vec<_> = commits.iter().map(substitute).collect();
    Ok(history.list_missing_commits(target, timeline, &commits)?)
}

fn list_kept_commit_ids(workspace: &Workspace) -> Result<HashSet<CommitId>> {
    let is_keeping =
        |name: &str| name.starts_with(RETIRED_PREFIX) || name.starts_with(IRREPRODUCIBLE_PREFIX);
    Ok(list_saved_commits(workspace, is_keeping)?.iter().map(Commit::id).collect())
}

/// Returns the unpublished commits of the other branches whose names `is_selected` accepts.
fn list_saved_commits(
    workspace: &Workspace,
    is_selected: impl Fn(&str) -> bool,
) -> Result<Vec<Commit>> {
    let (nodes, mut commits) = (workspace.stores.get_nodes(), Vec::new());
    for (_, state) in workspace.read_saved_branches()?.0.iter().filter(|it| is_selected(it.0)) {
        let branch = nodes.get_object(&state.head)?;
        let pending = list_pending_commits(nodes, &branch, state, state.progress.common_index)?;
        commits.extend(pending.into_iter().map(|pending| pending.commit));
    }
    Ok(commits)
}
