//! Takes commits out of a merge whose writes its target has in another commit.
//!
//! That happens if one copy of a clone rewrites a commit and another pushes the original. A graft
//! replaces the commit that comes second. Unless both have the same writes, the merge first fails
//! once, and a branch keeps that commit.

use std::collections::HashSet;

use anabranch_base::ErrorCode;
use anabranch_history::{
    Branch, Commit, CommitContent, CommitId, CommitKind, HistoryError, LogTimeline, Parent,
};

use crate::storage::{BranchState, Workspace, are_inherited_edits_included};
use crate::{Error, Result};

fn format_branch_name(commit: CommitId) -> String {
    format!("repeated-{commit:.12}")
}

/// Returns those of `commits` that `target` lacks, with a graft for each repeated one.
pub(super) fn list_unrepeated_commits(
    workspace: &Workspace,
    target: &Branch,
    timeline: &LogTimeline,
    commits: &[Commit],
) -> Result<Vec<Commit>> {
    let history = workspace.get_history();
    let mut missing = history.list_missing_and_repeated_commits(target, timeline, commits)?;
    if missing.iter().all(|(_, repetition)| repetition.is_none()) {
        // Collecting in place would keep the far larger allocation of the accepted commits.
        return Ok(missing.iter().map(|(commit, _)| commit.clone()).collect());
    }
    // An amendment of a graft has no effect, so a commit that is reverted must be reported too.
    let amendments = missing.iter().flat_map(|(commit, _)| &commit.amendments);
    let amended_ids: HashSet<_> = amendments.map(|amendment| amendment.target).collect();
    for (commit, repetition) in &mut missing {
        if let Some(repetition) = repetition {
            repetition.is_exact = repetition.is_exact
                || are_inherited_edits_included(workspace, target, commit, repetition.other)?;
            repetition.is_exact &= !amended_ids.contains(&commit.id());
        }
    }
    let first_inexact = missing
        .iter()
        .find_map(|(it, repetition)| Some((it.id(), repetition.filter(|it| !it.is_exact)?.other)));
    if let Some((commit, other)) = first_inexact
        && !workspace.read_saved_branches()?.0.contains_key(&format_branch_name(commit))
    {
        return Err(HistoryError::RepeatedCommit { commit, other }.into());
    }
    let substituted = missing.into_iter().map(|(commit, repetition)| match repetition {
        None => commit,
        // The descendants of the commit have seen the writes of the other one.
        Some(repetition) if repetition.is_exact => create_exact_graft(&commit, repetition.other),
        Some(_) => Commit::new(CommitContent {
            kind: CommitKind::Graft { missing: commit.id() },
            parents: commit.parents.clone(),
            ..CommitContent::default()
        }),
    });
    Ok(history.list_missing_commits(target, timeline, &Vec::from_iter(substituted))?)
}

pub(super) fn create_exact_graft(commit: &Commit, other: CommitId) -> Commit {
    let mut graft = CommitContent::clone(&commit.to_graft());
    graft.parents.push(Parent::Commit(other));
    Commit::new(graft)
}

/// If `error` is that of [`list_unrepeated_commits`], copies the branch `source`, whose commits were
/// being merged, and returns an error that names the copy. The next merge leaves those commits out.
pub(crate) fn keep_repeated_commits(
    workspace: &mut Workspace,
    source: &BranchState,
    error: Error,
) -> Error {
    let Error::History(HistoryError::RepeatedCommit { commit, other }) = error else {
        return error;
    };
    if workspace.get_working_set().is_dirty() {
        let hint = "run `anabranch commit`, then repeat the command";
        return Error::refuse_with_hint(ErrorCode::Conflict, error.to_string(), hint);
    }
    match workspace.add_branch(&format_branch_name(commit), source.clone()) {
        Ok(name) => Error::refuse_with_hint(
            ErrorCode::Conflict,
            format!(
                "{error}; the repeating commits are kept on the branch {name:?}, and are not merged"
            ),
            format!(
                "repeat the command, which merges the other commits; then compare with `anabranch diff \
                 HEAD {name}` and `anabranch show {other:.12}`, write again what is missing, and run \
                 `anabranch branch -D {name}`"
            ),
        ),
        Err(error) => error,
    }
}
