//! Takes commits that a branch can never accept out of a merge, so that their descendants still are.
//!
//! Such a commit writes to a retired version, or to an input of an irreproducible migration, or amends such a commit, or is
//! reverted by one. A graft replaces it, so no other commit changes its ID. That happens only while another
//! branch keeps the commit itself.

use std::collections::{HashMap, HashSet};

use anabranch_history::{
    AmendmentKind, Branch, Commit, CommitId, CommitKind, HistoryError, LogTimeline, Parent,
};

use super::repeated::list_unrepeated_commits;
use crate::commit_factory::CommitFactory;
use crate::pending::list_pending_commits;
use crate::revisions::keep_on_new_branch;
use crate::storage::{BranchState, Update, Workspace};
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
    if commits.iter().all(|commit| history.require_deliverable(target, commit).is_ok()) {
        return Ok(Vec::new());
    }
    let missing =
        history.list_missing_and_repeated_commits(target, &LogTimeline::default(), commits)?;
    let missing = Vec::from_iter(missing.into_iter().map(|(commit, _)| commit));
    let missing_ids: HashSet<_> = missing.iter().map(Commit::id).collect();
    // For each undeliverable commit, one that the target refuses by itself.
    let mut causes = HashMap::<CommitId, &Commit>::new();
    for commit in &missing {
        match history.require_deliverable(target, commit) {
            Err(HistoryError::RetiredVersion(_) | HistoryError::IrreproducibleMigration { .. }) => {
                causes.insert(commit.id(), commit);
            }
            result => result?,
        }
    }
    let mut previous_count = 0;
    while std::mem::replace(&mut previous_count, causes.len()) != causes.len() {
        // Retracting a moved row would leave the insert that the undeliverable move has retracted.
        for commit in &missing {
            if let Some(&cause) = commit.amendments.iter().find_map(|it| causes.get(&it.target)) {
                causes.entry(commit.id()).or_insert(cause);
            }
        }
        // A commit without its revert would bring the reverted writes back. Without a resolution, the
        // conflict returns instead.
        let is_revert = |it: &&Commit| {
            !it.is_resolution()
                && !it.is_resolution_part()
                && it.message != Commit::RESOLUTION_MESSAGE
        };
        // The reverts that have restored writes, by the commit of those writes.
        let mut restoring_ids = HashMap::<CommitId, Vec<CommitId>>::new();
        for revert in missing.iter().filter(is_revert) {
            for amendment in revert.amendments.iter().filter(|it| it.kind == AmendmentKind::Restore)
            {
                restoring_ids.entry(amendment.target).or_default().push(revert.id());
            }
            let Some(&cause) = causes.get(&revert.id()) else { continue };
            for amendment in revert.amendments.iter().filter(|it| it.kind == AmendmentKind::Retract)
            {
                let restoring = restoring_ids.get(&amendment.target).into_iter().flatten();
                for &id in restoring.chain(missing_ids.get(&amendment.target)) {
                    causes.entry(id).or_insert(cause);
                }
            }
        }
    }
    let add_reason = |commit: &Commit| {
        let reason = history.require_deliverable(target, causes.get(&commit.id())?).err()?;
        Some((commit.clone(), reason))
    };
    Ok(missing.iter().filter_map(add_reason).collect())
}

/// If the clone has work that `mirror` can never accept and that no branch keeps yet, copies the
/// current branch and fails with an error that names the copy. The next merge leaves that work out.
/// `unacknowledged` are the commits that the remote may lack.
pub(crate) fn keep_undeliverable_commits(
    update: &mut Update,
    mirror: &Branch,
    unacknowledged: &[Commit],
) -> Result<()> {
    let (head, state) = (update.get_head(), &update.state.branch);
    let mut commits = unacknowledged.iter().chain(update.get_working_set().get_stashed_commits());
    if commits.all(|commit| update.get_history().require_deliverable(mirror, commit).is_ok()) {
        return Ok(());
    }
    let pending =
        list_pending_commits(update.stores.get_nodes(), head, state, state.progress.common_index)?;
    let stashed = update.get_working_set().get_stashed_commits().iter().cloned();
    let commits: Vec<_> = pending.into_iter().map(|it| it.commit).chain(stashed).collect();
    let kept = read_keeping_branches(update)?;
    let mut undeliverable = list_undeliverable_commits(update, mirror, &commits)?;
    undeliverable.retain(|(commit, cause)| !is_reported(&kept, commit, cause));
    let stashed = update.get_working_set().get_stashed_commits();
    let has_stashed_loss = undeliverable.iter().any(|(commit, _)| stashed.contains(commit));
    let mut result = require_none_undeliverable(undeliverable, &commits);
    if let Err(Error::SchemaVersion(VersionError::Undeliverable { branch, commits, .. })) =
        &mut result
    {
        // The edited rows stay uncommitted, so a commit of them would apply twice. Stashed commits
        // have the same IDs on both branches.
        let mut kept = Workspace::clone(update);
        kept.edit_working_set().tables.clear();
        *branch = keep_on_new_branch(
            &CommitFactory::new(update.storage.get_options()),
            update,
            kept,
            branch,
        )?;
        // The copy's last commit has the changes that were uncommitted.
        if has_stashed_loss && let Some(copy) = update.read_saved_branches()?.0.get(branch) {
            commits.extend(copy.tips.iter().map(Parent::get_id));
        }
    }
    result
}

/// Fails if the current branch can never accept some of `commits`, which belong to the branch
/// `source`, and [`keep_undeliverable_source`] has not copied that branch yet.
pub(crate) fn require_deliverable_source(
    workspace: &Workspace,
    source: &BranchState,
    commits: &[Commit],
) -> Result<()> {
    let mut undeliverable = list_undeliverable_commits(workspace, workspace.get_head(), commits)?;
    let published_end = commits.iter().position(|commit| commit.id() == source.published.id);
    if let (Some((first, cause)), Some(upstream)) = (undeliverable.first(), &source.upstream)
        && !source.tips.is_empty()
        && has_pulled_further(source, &workspace.state.branch)
        && commits[..published_end.unwrap_or(0)].iter().any(|commit| commit.id() == first.id())
    {
        let name = format!("{}/{}", upstream.remote, upstream.branch);
        let message = format!("commit {:.12} can be merged only from {name}: {cause}", first.id());
        let hint = format!("run `anabranch merge {name}`, then repeat the command");
        return Err(Error::refuse_with_hint(cause.get_code(), message, hint));
    }
    if undeliverable.is_empty() {
        return Ok(());
    }
    let mut copies = workspace.read_saved_branches()?.0;
    copies.retain(|_, state| state.list_parents() == source.list_parents());
    undeliverable.retain(|(_, cause)| !copies.keys().any(|name| covers_cause(name, cause)));
    require_none_undeliverable(undeliverable, commits)
}

/// Returns whether `source` has every remote entry that `state` has, and later ones of its upstream.
pub(crate) fn has_pulled_further(source: &BranchState, state: &BranchState) -> bool {
    source.upstream == state.upstream
        && source.published.index > state.published.index
        && [source, state].iter().all(|it| it.progress.common_index == it.published.index)
}

/// Copies the branch `source` if `error` is that of [`require_deliverable_source`].
pub(crate) fn keep_undeliverable_source(
    workspace: &mut Workspace,
    source: &BranchState,
    error: &mut Error,
) -> Result<()> {
    if let Error::SchemaVersion(VersionError::Undeliverable { branch, .. }) = error {
        *branch = workspace.add_branch(branch, source.clone())?;
    }
    Ok(())
}

/// Fails if there are `undeliverable` ones among `commits`. The error has the prefix of the name of
/// the branch that the caller must create for them.
fn require_none_undeliverable(
    undeliverable: Vec<(Commit, HistoryError)>,
    commits: &[Commit],
) -> Result<()> {
    let (branch, cause) = match undeliverable.first().map(|(_, cause)| cause) {
        Some(cause @ HistoryError::RetiredVersion(first)) => {
            let versions = undeliverable.iter().filter_map(|(_, cause)| match cause {
                HistoryError::RetiredVersion(version) => Some(version),
                _ => None,
            });
            (format!("{RETIRED_PREFIX}{}", versions.max().unwrap_or(first)), cause.to_string())
        }
        Some(cause @ HistoryError::IrreproducibleMigration { version, .. }) => {
            (format!("{IRREPRODUCIBLE_PREFIX}{version}"), cause.to_string())
        }
        _ => return Ok(()),
    };
    let ids: HashSet<_> = undeliverable.iter().map(|(commit, _)| commit.id()).collect();
    // Stashed changes are shown as a part of the commit that descends from them.
    let stashed = undeliverable.iter().filter(|(commit, _)| !commit.is_visible());
    let stashed: Vec<_> = stashed.map(|(commit, _)| commit.to_parent()).collect();
    let is_listed = |commit: &&Commit| {
        commit.is_visible()
            && (ids.contains(&commit.id()) || stashed.iter().any(|it| commit.parents.contains(it)))
    };
    let commits = commits.iter().filter(is_listed).map(Commit::id).collect();
    Err(VersionError::Undeliverable { commits, cause, branch }.into())
}

/// Returns those of `commits` that `target` lacks, with a graft for each undeliverable or repeated one. Unless
/// `are_kept`, it fails if [`keep_undeliverable_commits`] has not put such a commit on a branch.
pub(crate) fn list_deliverable_commits(
    workspace: &Workspace,
    target: &Branch,
    timeline: &LogTimeline,
    commits: &[Commit],
    are_kept: bool,
) -> Result<Vec<Commit>> {
    let undeliverable = list_undeliverable_commits(workspace, target, commits)?;
    if undeliverable.is_empty() {
        return list_unrepeated_commits(workspace, target, timeline, commits);
    }
    let (kept, mut ids) = (read_keeping_branches(workspace)?, HashSet::new());
    for (commit, cause) in undeliverable {
        if !are_kept && !is_reported(&kept, &commit, &cause) {
            let hint = "run `anabranch sync`, which moves the affected commits to a branch";
            return Err(Error::refuse_with_hint(cause.get_code(), cause.to_string(), hint));
        }
        ids.insert(commit.id());
    }
    let substitute = |commit: &Commit| match ids.contains(&commit.id()) {
        false => commit.clone(),
        true => commit.to_graft(),
    };
    let commits: Vec<_> = commits.iter().map(substitute).collect();
    list_unrepeated_commits(workspace, target, timeline, &commits)
}

/// Returns the names of the saved branches that keep undeliverable commits.
pub(crate) fn list_keeping_branches(workspace: &Workspace) -> Result<Vec<String>> {
    let names = workspace.read_saved_branches()?.0.into_keys();
    Ok(names.filter(|name| is_keeping_branch(name)).collect())
}

fn is_keeping_branch(name: &str) -> bool {
    name.starts_with(RETIRED_PREFIX) || name.starts_with(IRREPRODUCIBLE_PREFIX)
}

/// Returns whether the error that created the branch `name` listed its commits with `cause`. Such a
/// branch also has the commits that were still deliverable then.
fn covers_cause(name: &str, cause: &HistoryError) -> bool {
    let parse_version = |prefix| name.strip_prefix(prefix)?.split('-').next()?.parse::<u32>().ok();
    match cause {
        HistoryError::RetiredVersion(version) => parse_version(RETIRED_PREFIX) >= Some(version.0),
        HistoryError::IrreproducibleMigration { version, .. } => {
            parse_version(IRREPRODUCIBLE_PREFIX) == Some(version.0)
        }
        _ => false,
    }
}

fn is_reported(kept: &[KeepingBranch], commit: &Commit, cause: &HistoryError) -> bool {
    kept.iter().any(|it| covers_cause(&it.name, cause) && it.commits.contains_key(&commit.id()))
}

/// A branch that keeps undeliverable commits, with its unpublished commits.
struct KeepingBranch {
    name: String,
    commits: HashMap<CommitId, Commit>,
}

fn read_keeping_branches(workspace: &Workspace) -> Result<Vec<KeepingBranch>> {
    let (nodes, mut branches) = (workspace.stores.get_nodes(), Vec::new());
    for (name, state) in
        workspace.read_saved_branches()?.0.into_iter().filter(|it| is_keeping_branch(&it.0))
    {
        let branch = nodes.get_object(&state.head)?;
        let pending = list_pending_commits(nodes, &branch, &state, state.progress.common_index)?;
        let commits = pending.into_iter().map(|it| (it.commit.id(), it.commit)).collect();
        branches.push(KeepingBranch { name, commits });
    }
    Ok(branches)
}

/// Returns the stashed changes of `commit` that a branch keeps as undeliverable. The log of the
/// current branch has only their grafts.
pub(crate) fn list_kept_parts(workspace: &Workspace, commit: &Commit) -> Result<Vec<Commit>> {
    let kept = read_keeping_branches(workspace)?;
    let find_commit = |id| kept.iter().find_map(|branch| branch.commits.get(&id));
    let parents = commit.parents.iter().filter_map(|parent| find_commit(parent.get_id()));
    Ok(parents.filter(|parent| parent.kind == CommitKind::Stashed).cloned().collect())
}
