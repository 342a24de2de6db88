//! Finds the synced rows that a migrating branch has in common with the branches that migrated before it.
//!
//! A statement that fills a local table from synced ones runs once on each clone. A second branch may
//! therefore add only what follows from its own commits. The rows that it lacks are no deletes.

use std::collections::HashSet;

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, Commit, EntryReference, LogTimeline};
use anabranch_migrate::{MigrationRun, Plan};
use anabranch_table::{SchemaVersion, Snapshot};
use itertools::Itertools;

use crate::commit_factory::CommitFactory;
use crate::pending::list_pending_commits;
use crate::revisions::merge_selection;
use crate::storage::{BranchState, Workspace};
use crate::{Options, Result};

/// A branch with its state.
type Side<'a> = (&'a Branch, &'a BranchState);

/// Moves `run`, the run of `plan` on the current branch, to the commits that any other branch with the
/// schema of `plan` has too. Returns `run` itself if the clone cannot compute that state, and `None` if
/// there is no such branch, so that the new result supersedes the earlier one.
pub(super) fn compute_common_run(
    workspace: &Workspace,
    plan: &Plan,
    run: &MigrationRun,
) -> Result<Option<MigrationRun>> {
    let (history, schema) = (workspace.get_history(), plan.schema());
    let (head, version) = (workspace.get_head(), plan.previous_schema().version);
    let mut others: Vec<(Branch, BranchState)> = Vec::new();
    // The branch of an aborted attempt has copies of commits, which are no concurrent writes.
    for (name, state) in workspace.read_saved_branches()?.0 {
        let branch: Branch = history.get_nodes().get_object(&state.head)?;
        if branch.has_version(schema.version, schema.chain_hash)
            && !name.starts_with("aborted-migration-")
        {
            others.push((branch, state));
        }
    }
    if others.is_empty() {
        return Ok(None);
    }
    let (current, heads) =
        ((head, &workspace.state.branch), others.iter().map(|it| &it.0).collect_vec());
    let build = |side: Side, others: &[&Branch]| {
        ignore_unavailable(build_ancestor(workspace, side, others, heads[0], version))
    };
    let mut ancestor = build(current, &heads)?;
    if ancestor.is_none() {
        // The current branch lacks the log back to the oldest of them.
        for (branch, state) in &others {
            let found = match build(current, &[branch])? {
                None => build((branch, state), &[head])?,
                found => found,
            };
            ancestor = ancestor.into_iter().chain(found).max_by_key(Branch::get_commit_count);
        }
    }
    let Some(ancestor) = ancestor else { return Ok(Some(run.clone())) };
    let rows: Snapshot = history.get_head(&ancestor)?;
    let common = plan.propagate(history.get_context(), run, &rows).map_err(Into::into);
    Ok(ignore_unavailable(common)?.or_else(|| Some(run.clone())))
}

/// Returns the index of the last entry of `branch` up to `version` that `is_shared` accepts, and the
/// commits of those versions that follow it.
fn list_later_commits(
    workspace: &Workspace,
    (branch, state): Side,
    version: SchemaVersion,
    is_shared: impl Fn(&EntryReference) -> Result<bool>,
) -> Result<(u64, Vec<Commit>)> {
    let (nodes, mut entry) = (workspace.stores.get_nodes(), branch.get_tip());
    while branch.get_version_at(entry.index) > version || !is_shared(&entry)? {
        entry = branch.get_entry(nodes, entry.index)?.previous;
    }
    let pending = list_pending_commits(nodes, branch, state, entry.index)?;
    let commits = pending.into_iter().map(|pending| pending.commit);
    Ok((entry.index, commits.filter(|commit| commit.schema_version <= version).collect()))
}

/// Returns `branch` without the commits that all `others` lack, at `version` of the chain of `migrated`.
fn build_ancestor(
    workspace: &Workspace,
    (branch, state): Side,
    others: &[&Branch],
    migrated: &Branch,
    version: SchemaVersion,
) -> Result<Branch> {
    let (history, nodes) = (workspace.get_history(), workspace.stores.get_nodes());
    let is_shared = |entry: &EntryReference| {
        let has_entry = |other: &&Branch| -> Result<bool> {
            // A published entry that precedes the held log of `other` counts as one of that log.
            Ok(match entry.index + 1 < other.find_first_held_index(nodes)? {
                true => entry.index <= state.published.index,
                false => other.contains_entry(nodes, entry)?,
            })
        };
        others.iter().map(has_entry).fold_ok(true, |all, it| all && it)
    };
    let (index, mut commits) = list_later_commits(workspace, (branch, state), version, is_shared)?;
    let mut shared_ids = HashSet::new();
    for other in others {
        let missing = history.list_missing_commits(other, &LogTimeline::default(), &commits);
        if let Some(missing) = ignore_unavailable(missing.map_err(Into::into))? {
            let missing: HashSet<_> = missing.iter().map(Commit::id).collect();
            shared_ids.extend(commits.iter().map(Commit::id).filter(|id| !missing.contains(id)));
        }
    }
    commits.retain(|commit| shared_ids.contains(&commit.id()));
    let (start, options) = (history.rewind(branch, index)?, Options::default());
    let factory = CommitFactory::new(&options.into());
    Ok(merge_selection(&factory, workspace, &start, migrated, &commits, version)?.0)
}

/// Returns `None` if `result` failed for lack of history, or because the state has no valid rows.
pub(super) fn ignore_unavailable<T>(result: Result<T>) -> Result<Option<T>> {
    use ErrorCode::{Cancelled, Corrupt, DiskFull, Io};
    match result {
        Err(error) if !matches!(error.get_code(), Cancelled | Corrupt | DiskFull | Io) => Ok(None),
        result => result.map(Some),
    }
}
