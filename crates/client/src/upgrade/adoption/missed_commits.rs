//! Computes the rows that a lazy clone would have if it could pull its retired version.

use anabranch_base::ErrorCode;
use anabranch_history::{CommitKind, HistoryError};
use anabranch_mirror::{MissingHistory, RemoteLog};
use anabranch_table::Snapshot;

use crate::commit::merge_commits;
use crate::commit_factory::CommitFactory;
use crate::pending::list_pending_commits;
use crate::storage::Workspace;
use crate::{Error, Result};

/// The number of entries that are fetched and applied together.
const PAGE_ENTRY_COUNT: u64 = 256;

/// Returns the synced rows of `workspace` with the remote's entries up to `last_index`, none of which may be an
/// upgrade. If its work conflicts with those, a pull would change nothing, so the result is its present rows.
/// Returns `None` if it lacks history that the merge needs. The caller holds write guards.
pub(super) fn merge_missed_commits(
    factory: &CommitFactory,
    workspace: &Workspace,
    remote_log: &RemoteLog,
    last_index: u64,
) -> Result<Option<Snapshot>> {
    let (history, head, state) =
        (workspace.get_history(), workspace.get_head(), &workspace.state.branch);
    if state.published_version != workspace.get_version() {
        return Ok(None);
    }
    let merge = || -> Result<_> {
        let mut pulled = history.rewind(head, state.published.index)?;
        while pulled.get_tip().index < last_index {
            let index = pulled.get_tip().index;
            let entries =
                remote_log.fetch_entries(index + 1, last_index.min(index + PAGE_ENTRY_COUNT))?;
            pulled = history.apply_and_write_entries(&pulled, &entries)?;
        }
        let nodes = history.get_nodes();
        let pending = list_pending_commits(nodes, head, state, state.progress.common_index)?;
        let mut commits = Vec::from_iter(pending.into_iter().map(|it| it.commit));
        commits.extend_from_slice(workspace.get_working_set().get_stashed_commits());
        let content = factory.describe_commit(head, CommitKind::Stashed, "");
        commits.extend(workspace.record_commit(content)?);
        merge_commits(factory, history, &pulled, &commits, &[])
    };
    match merge() {
        Ok(Ok(merged)) => Ok(Some(history.get_head(&merged)?)),
        Ok(Err(_)) | Err(Error::History(HistoryError::RepeatedCommit { .. })) => {
            workspace.get_snapshot().map(Some)
        }
        Err(error) if error.get_code() == ErrorCode::SchemaVersion => Ok(None),
        Err(error) => error.record_missing_history(&mut MissingHistory::default()).map(|()| None),
    }
}
