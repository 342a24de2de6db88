//! Takes commits out of a merge whose writes its target has in another commit.
//!
//! That happens if one copy of a clone rewrites a commit and another pushes the original. A graft
//! replaces the commit that comes second. Unless both have the same writes, the merge first fails
//! once, and a branch keeps that commit. The graft descends from the other commit only if that has no
//! write and no ancestor that the descendants of the replaced one have not seen.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};

use anabranch_base::ErrorCode;
use anabranch_history::{
    Branch, Commit, CommitContent, CommitId, HistoryError, LogTimeline, Parent,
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
    let missing = history.list_missing_and_repeated_commits(target, timeline, commits)?;
    if missing.iter().all(|(_, repetition)| repetition.is_none()) {
        // Collecting in place would keep the far larger allocation of the accepted commits.
        return Ok(missing.iter().map(|(commit, _)| commit.clone()).collect());
    }
    // An amendment of a graft has no effect, so a commit that is reverted must be reported too.
    let amendments = missing.iter().flat_map(|(commit, _)| &commit.amendments);
    let amended_ids: HashSet<_> = amendments.map(|amendment| amendment.target).collect();
    let (mut substituted, mut others, mut first_different) = (Vec::new(), HashMap::new(), None);
    for (commit, repetition) in &missing {
        let is_amended = amended_ids.contains(&commit.id());
        substituted.push(match repetition {
            None => commit.clone(),
            Some(it) if it.is_equivalent && !is_amended => create_exact_graft(commit, it.other),
            Some(it) => {
                let other = match others.entry(it.other) {
                    Entry::Occupied(entry) => entry.into_mut(),
                    Entry::Vacant(entry) => {
                        entry.insert(it.read_other(history.get_nodes(), target, &missing)?)
                    }
                };
                if is_amended || !(it.is_exact || are_inherited_edits_included(commit, other)) {
                    first_different.get_or_insert((commit.id(), it.other));
                }
                commit.to_concurrent_graft(other)
            }
        });
    }
    if let Some((commit, other)) = first_different
        && !workspace.read_saved_branches()?.0.contains_key(&format_branch_name(commit))
    {
        return Err(HistoryError::RepeatedCommit { commit, other }.into());
    }
    Ok(history.list_missing_commits(target, timeline, &substituted)?)
}

/// Returns a graft of `commit` whose descendants supersede `other` and all its ancestors.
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
