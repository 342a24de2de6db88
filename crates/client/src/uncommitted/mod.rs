//! Decides which uncommitted changes are edited rows and which are stashed commits.
//!
//! Edited rows record only their net change, so they are the default. A change is stashed if that
//! would lose a part of its meaning.

mod cancellation;
mod plain_edits;

pub(crate) use cancellation::{cancel_undone_writes, drop_retracted_commits};
pub(crate) use plain_edits::{are_plain_edits, count_stashed_commits};

use anabranch_history::{Commit, CommitKind};

use crate::Result;
use crate::commit_factory::CommitFactory;
use crate::storage::Workspace;

/// The message of the last stashed commit that a clone had when it was detected as a possible copy.
const INHERITED_MESSAGE: &str = "Inherited changes";

/// Makes the edited rows of `workspace` a stashed commit.
pub(crate) fn stash_edits(factory: &CommitFactory, workspace: &mut Workspace) -> Result<()> {
    let content = factory.describe_commit(workspace.get_head(), CommitKind::Stashed, "");
    workspace
        .record_commit(content)?
        .map_or(Ok(()), |commit| stash_recorded_edits(workspace, commit))
}

/// Like [`stash_edits`], and marks all stashed commits as inherited: another copy of the clone may commit them too.
pub(crate) fn stash_as_inherited(factory: &CommitFactory, workspace: &mut Workspace) -> Result<()> {
    let content =
        factory.describe_commit(workspace.get_head(), CommitKind::Stashed, INHERITED_MESSAGE);
    stash_recorded_edits(workspace, workspace.create_commit(content)?)
}

/// Returns the number of the first of the stashed `commits` that are inherited.
pub(crate) fn count_inherited_commits(commits: &[Commit]) -> usize {
    let is_marked = |it: &Commit| it.kind == CommitKind::Stashed && it.message == INHERITED_MESSAGE;
    commits.iter().rposition(is_marked).map_or(0, |index| index + 1)
}

/// Stashes `commit`, which records the edited rows of `workspace`.
fn stash_recorded_edits(workspace: &mut Workspace, commit: Commit) -> Result<()> {
    let (history, rows) = (workspace.get_history(), workspace.get_snapshot()?);
    let branch = history.append_commit(workspace.get_clean_branch(), commit.clone(), &rows)?;
    workspace.stash_commit(commit, branch);
    workspace.set_synced_rows(&rows)
}
