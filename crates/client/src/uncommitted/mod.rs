//! Decides which uncommitted changes are edited rows and which are carried commits.
//!
//! Edited rows record only their net change, so they are the default. A change is carried if that
//! would lose a part of its meaning.

mod cancellation;
mod counter_reset;
mod plain_edits;

pub(crate) use cancellation::{cancel_undone_writes, drop_retracted_commits};
pub(crate) use counter_reset::{CounterResets, carry_earlier_deletes};
pub(crate) use plain_edits::{are_plain_edits, count_carried_commits};

use anabranch_history::CommitKind;

use crate::Result;
use crate::commit_factory::CommitFactory;
use crate::storage::Workspace;

/// Makes the edited rows of `workspace` a carried commit.
pub(crate) fn carry_edits(factory: &CommitFactory, workspace: &mut Workspace) -> Result<()> {
    let content = factory.describe_commit(workspace.get_head(), CommitKind::Carried, "");
    let Some(commit) = workspace.record_commit(content)? else { return Ok(()) };
    let (history, rows) = (workspace.get_history(), workspace.get_snapshot()?);
    let branch = history.append_commit(workspace.get_clean_branch(), commit.clone(), &rows)?;
    workspace.carry(commit, branch);
    workspace.set_synced_rows(&rows)
}
