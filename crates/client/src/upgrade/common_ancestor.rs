//! Finds the synced rows that a migrating branch has in common with the branches that migrated before it.
//!
//! A statement that fills a local table from synced ones runs once on each clone. A second branch may
//! therefore add only what follows from its own commits. The rows that it lacks are no deletes.

use std::collections::HashSet;

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, Commit, LogTimeline};
use anabranch_migrate::{MigrationRun, Plan};
use anabranch_table::{SchemaVersion, Snapshot};

use crate::commit_factory::CommitFactory;
use crate::pending::list_pending_commits;
use crate::revisions::merge_selection;
use crate::storage::{BranchState, Workspace};
use crate::{Options, Result};

/// A branch with its state.
type Side<'a> = (&'a Branch, &'a BranchState);

/// Moves `run`, the run of `plan` on the current branch, to the commits that another branch with the
/// schema of `plan` has too. Returns `None` if there is no such branch, and `run` itself if the
/// clone cannot compute that state.
pub(super) fn compute_common_run(
    workspace: &Workspace,
    plan: &Plan,
    run: &MigrationRun,
) -> Result<Option<MigrationRun>> {
    let (history, schema) = (workspace.get_history(), plan.schema());
    let (current, mut has_other) = ((workspace.get_head(), &workspace.state.branch), false);
    let mut newest: Option<Branch> = None;
    for state in workspace.read_saved_branches()?.0.values() {
        let branch: Branch = history.get_nodes().get_object(&state.head)?;
        if !branch.has_version(schema.version, schema.chain_hash) {
            continue;
        }
        has_other = true;
        let (other, version) = ((&branch, state), plan.previous_schema().version);
        let find = |sides| ignore_unavailable(build_ancestor(workspace, sides, &branch, version));
        let ancestor = match find([current, other])? {
            None => find([other, current])?,
            found => found,
        };
        newest = newest.into_iter().chain(ancestor).max_by_key(Branch::get_commit_count);
    }
    let Some(ancestor) = newest else { return Ok(has_other.then(|| run.clone())) };
    let rows: Snapshot = history.get_head(&ancestor)?;
    let common = plan.propagate(history.get_context(), run, &rows).map_err(Into::into);
    Ok(ignore_unavailable(common)?.or_else(|| Some(run.clone())))
}

/// Returns `branch` without the commits that `other` lacks, at `version` of the chain of `migrated`.
fn build_ancestor(
    workspace: &Workspace,
    [(branch, state), (other, _)]: [Side; 2],
    migrated: &Branch,
    version: SchemaVersion,
) -> Result<Branch> {
    let (history, nodes) = (workspace.get_history(), workspace.stores.get_nodes());
    // A published entry that precedes the held log of `other` counts as one of that log.
    let unheld_end_index = other.find_first_held_index(nodes)?.saturating_sub(1);
    let mut entry = branch.get_tip();
    while branch.get_version_at(entry.index) > version
        || match entry.index < unheld_end_index {
            true => entry.index > state.published.index,
            false => !other.contains_entry(nodes, &entry)?,
        }
    {
        entry = branch.get_entry(nodes, entry.index)?.previous;
    }
    let pending = list_pending_commits(nodes, branch, state, entry.index)?;
    let mut commits: Vec<_> = pending.into_iter().map(|pending| pending.commit).collect();
    commits.retain(|commit| commit.schema_version <= version);
    let missing = history.list_missing_commits(other, &LogTimeline::default(), &commits);
    match ignore_unavailable(missing.map_err(Into::into))? {
        Some(missing) => {
            let missing: HashSet<_> = missing.iter().map(Commit::id).collect();
            commits.retain(|commit| !missing.contains(&commit.id()));
        }
        None => commits.clear(),
    }
    let (start, options) = (history.rewind(branch, entry.index)?, Options::default());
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
