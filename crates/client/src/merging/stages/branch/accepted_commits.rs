//! Refuses a merge that would replace an acknowledged commit of the default branch by a graft, which
//! would hide that commit from every later merge.

use std::collections::HashSet;

use anabranch_history::{Branch, Commit, HistoryError, LogTimeline};
use anabranch_protocol::DEFAULT_BRANCH;

use super::{SourceLog, StageMerger, download_log};
use crate::merging::undeliverable::{has_pulled_further, list_undeliverable_commits};
use crate::revisions::RevisionReader;
use crate::storage::{BranchState, Workspace};
use crate::{Error, Result};

/// Fails if the remote's default branch has one of `commits`, which belong to `source`, that the
/// current branch can no longer merge.
pub(super) fn require_no_accepted_commit(
    merger: &StageMerger,
    source: &BranchState,
    commits: &[Commit],
) -> Result<()> {
    let workspace: &Workspace = merger.update;
    let (history, state) = (workspace.get_history(), &workspace.state.branch);
    // The merge of a later state of the upstream becomes a pull.
    let is_pull = source.tips.is_empty() && has_pulled_further(source, state);
    let Some(upstream) = state.upstream.as_ref().filter(|_| !is_pull) else { return Ok(()) };
    let undeliverable = list_undeliverable_commits(workspace, workspace.get_head(), commits)?;
    let (Some(first), Some(last)) = (undeliverable.first(), undeliverable.last()) else {
        return Ok(());
    };
    let name = format!("{}/{DEFAULT_BRANCH}", upstream.remote);
    let main = RevisionReader::new(workspace, merger.connections).check_out(&name)?;
    let extend_log = |branch: &Branch, index| download_log(merger, &main.state, branch, index);
    let (nodes, branch) = (history.get_nodes(), main.branch.clone());
    let mut log = SourceLog { nodes, branch, extend_log: &extend_log };
    // The later commits can have parents that only the current branch has.
    for (end, _) in [last, first] {
        let ancestors =
            commits.split_inclusive(|it| it.id() == end.id()).next().unwrap_or_default();
        let list_missing = |log: &Branch| {
            // `ancestors` can end before the retraction of a replaced commit.
            Ok(history.allow_repetitions().list_missing_commits(
                log,
                &LogTimeline::default(),
                ancestors,
            )?)
        };
        let missing = match log.read_log(list_missing) {
            Err(Error::History(HistoryError::UnknownParent { .. })) => continue,
            result => result?,
        };
        let mut accepted_ids: HashSet<_> = ancestors.iter().map(Commit::id).collect();
        missing.iter().for_each(|commit| _ = accepted_ids.remove(&commit.id()));
        let Some((commit, cause)) =
            undeliverable.iter().find(|it| accepted_ids.contains(&it.0.id()))
        else {
            break;
        };
        let hint = match source.tips.is_empty() && source.upstream == main.state.upstream {
            true => format!(
                "continue on a new branch: run `anabranch switch -c NAME {name}` and `anabranch merge {}`",
                workspace.state.branch_name
            ),
            false => format!("run `anabranch merge {name}`, then repeat the command"),
        };
        let message =
            format!("{name} has commit {:.12}, which this merge cannot take: {cause}", commit.id());
        return Err(Error::refuse_with_hint(cause.get_code(), message, hint));
    }
    Ok(())
}
