//! Decides which uncommitted changes are edited rows and which are stashed commits.
//!
//! Edited rows record only their net change, so they are the default. A change is stashed if that
//! would lose a part of its meaning.

mod cancellation;
mod plain_edits;

pub(crate) use cancellation::{cancel_undone_writes, drop_retracted_commits};
pub(crate) use plain_edits::{are_plain_edits, count_stashed_commits};

use anabranch_history::CommitKind;

use crate::Result;
use crate::commit_factory::CommitFactory;
use crate::storage::Workspace;

/// Makes the edited rows of `workspace` a stashed commit.
pub(crate) fn stash_edits(factory: &CommitFactory, workspace: &mut Workspace) -> Result<()> {
    let content = factory.describe_commit(workspace.get_head(), CommitKind::Stashed, "");
    let Some(commit) = workspace.record_commit(content)? else { return Ok(()) };
    let (history, rows) = (workspace.get_history(), workspace.get_snapshot()?);
    let branch = history.append_commit(workspace.get_clean_branch(), commit.clone(), &rows)?;
    workspace.stash_commit(commit, branch);
    workspace.set_synced_rows(&rows)
}
