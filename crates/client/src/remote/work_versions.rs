//! The old schema versions that a clone still needs, which the remote does not retire unforced.

use std::collections::BTreeSet;

use anabranch_history::{Branch, EntryReference};
use anabranch_table::SchemaVersion;

use crate::Result;
use crate::storage::{BranchState, Workspace};

/// Returns the versions, other than its current one, at which `workspace` may hold undelivered work.
///
/// Every request has them, so no log is read: a branch holds the rows of each version that its
/// unpushed commits write to.
pub(crate) fn list_work_versions(workspace: &Workspace) -> Result<BTreeSet<SchemaVersion>> {
    let mut versions = BTreeSet::new();
    let mut add_versions = |oldest: SchemaVersion, branch: &Branch| {
        versions.extend((oldest.0.max(1)..=branch.get_version().0).map(SchemaVersion));
    };
    let has_unpushed = |branch: &Branch, state: &BranchState| {
        state.progress.pushed_position < branch.get_end_position()
    };
    let (head, state) = (workspace.get_head(), &workspace.state.branch);
    if has_unpushed(head, state) || workspace.get_working_set().is_dirty() {
        add_versions(head.get_oldest_held_version(), head);
    }
    // Only the previous version tells where rows have moved that the clone migrated by itself.
    for version in (state.published_version.0 + 1..=head.get_version().0).map(SchemaVersion) {
        if workspace.get_history().is_moving_rows(head, version)? {
            add_versions(SchemaVersion(version.0 - 1), head);
        }
    }
    for state in workspace.read_saved_branches()?.0.values().filter(|it| !it.tips.is_empty()) {
        let branch = workspace.stores.get_nodes().get_object(&state.head)?;
        if has_unpushed(&branch, state) {
            add_versions(branch.get_oldest_held_version(), &branch);
        }
    }
    versions.remove(&head.get_version());
    Ok(versions)
}

/// Returns the work versions that `remote` is told. A branch that has pulled from another remote does
/// not know which of its commits the default one lacks.
pub(super) fn list_reported_versions(
    workspace: &Workspace,
    remote: &str,
) -> Result<BTreeSet<SchemaVersion>> {
    let (state, mut versions) = (&workspace.state, list_work_versions(workspace)?);
    let has_other_remote =
        |branch: &BranchState| branch.upstream.as_ref().is_some_and(|it| it.remote != remote);
    if remote == state.get_default_remote()
        && state.remotes.len() > 1
        && (has_other_remote(&state.branch)
            || workspace.read_saved_branches()?.0.values().any(has_other_remote))
    {
        versions.extend((1..workspace.get_version().0).map(SchemaVersion));
    }
    Ok(versions)
}

/// Returns the branch of `remote` and the entry whose commits [`list_work_versions`] leaves out. Only
/// the remote can tell whether a restore has lost them.
pub(super) fn find_delivered_entry(
    workspace: &Workspace,
    remote: &str,
) -> Option<(String, EntryReference)> {
    let state = &workspace.state.branch;
    let upstream = state.upstream.as_ref().filter(|upstream| upstream.remote == remote)?;
    // The branch does not hold the versions of the pulled commits that a recovery pushes again.
    let is_recovering = state.progress.common_index < state.published.index
        && state.progress.pushed_position < workspace.get_head().get_end_position();
    let entry = if is_recovering { state.published } else { state.get_last_upstream_entry()? };
    Some((upstream.branch.clone(), entry))
}
