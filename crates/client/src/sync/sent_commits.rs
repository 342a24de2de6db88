//! What a clone records about one push request, before it is sent and after its outcome.
//!
//! In between, other processes can do anything to the clone. Whatever discards a commit in doubt
//! first fences the request on the remote, so the remote never accepts a discarded commit.

use std::collections::HashSet;

use anabranch_history::{Branch, Commit, CommitId, EntryReference};

use crate::Result;
use crate::pending::{PendingCommit, list_unacknowledged_commits};
use crate::revisions::{forget_sent_commits, record_sent_commits};
use crate::storage::{PushProgress, PushTicket, Upstream, Workspace};

/// The commits of one request, which are marked as in doubt.
pub(super) struct SentCommits<'a> {
    batch: &'a [PendingCommit],
    branch_name: String,
    upstream: Option<Upstream>,
    ticket: PushTicket,
    /// The commits that this request added to the record of those that other branches have too.
    shared_ids: Vec<CommitId>,
}

impl<'a> SentCommits<'a> {
    /// Marks `batch`, the oldest unacknowledged commits, as in doubt. The caller saves that.
    pub fn mark_in_doubt(workspace: &mut Workspace, batch: &'a [PendingCommit]) -> Result<Self> {
        let commits: Vec<Commit> = batch.iter().map(|pending| pending.commit.clone()).collect();
        let state = &mut workspace.state;
        let ticket = state.delivery.begin_push(&mut state.branch.progress, &commits);
        Ok(Self {
            batch,
            branch_name: workspace.state.branch_name.clone(),
            upstream: workspace.state.branch.upstream.clone(),
            ticket,
            shared_ids: record_sent_commits(workspace, &commits)?,
        })
    }

    /// Records that the remote's log up to `entry` has the commits. With `is_branch_changed`, they
    /// may have other positions by now, or be acknowledged already.
    pub fn record_acceptance(
        self,
        workspace: &mut Workspace,
        entry: EntryReference,
        is_branch_changed: bool,
    ) -> Result<()> {
        if !is_branch_changed {
            workspace.state.branch.progress.set_acknowledging_entry(entry);
            workspace.mark_acknowledged(self.batch);
            return self.discard_stopped_pull(workspace);
        }
        let ids: HashSet<_> = self.batch.iter().map(|pending| pending.commit.id()).collect();
        self.edit_progress(workspace, |progress, unacknowledged| {
            for pending in unacknowledged.iter().take_while(|it| ids.contains(&it.commit.id())) {
                progress.mark_acknowledged(&pending.commit, pending.end_position);
                if progress.get_acknowledging_entry().is_none_or(|it| it.index < entry.index) {
                    progress.set_acknowledging_entry(entry);
                }
            }
        })?;
        self.discard_stopped_pull(workspace)
    }

    /// A pull that stopped before the remote accepted the commits has conflicts that no longer exist.
    fn discard_stopped_pull(&self, workspace: &mut Workspace) -> Result<()> {
        if !self.batch.is_empty()
            && workspace.state.branch_name == self.branch_name
            && workspace.read_stopped_merge()?.is_some_and(|stopped| stopped.is_pull())
        {
            workspace.state.stopped_merge = None;
        }
        Ok(())
    }

    /// Records that no attempt of the request can deliver the commits. They stay in doubt if
    /// another process has pushed since, because the same marks cover its request.
    pub fn record_refusal(self, workspace: &mut Workspace, is_branch_changed: bool) -> Result<()> {
        let delivery = &mut workspace.state.delivery;
        let last = self.batch.last().filter(|_| delivery.withdraw_push(&self.ticket));
        let (Some(last), earlier_progress) = (last, &self.ticket.earlier_progress) else {
            return Ok(());
        };
        forget_sent_commits(workspace, &self.shared_ids)?;
        if !is_branch_changed {
            workspace.state.branch.progress.copy_commits_in_doubt(earlier_progress);
            return Ok(());
        }
        self.edit_progress(workspace, |progress, unacknowledged| {
            if progress.ends_push_in_doubt(last.commit.id()) {
                let mut commits = unacknowledged.iter().map(|pending| &pending.commit);
                let earlier = commits.rfind(|it| earlier_progress.ends_push_in_doubt(it.id()));
                progress.mark_settled();
                progress.mark_in_doubt(earlier);
            }
        })
    }

    /// Calls `edit` with the progress and the unacknowledged commits of the branch that sent the
    /// request, if that still exists and has the same upstream.
    fn edit_progress(
        &self,
        workspace: &mut Workspace,
        edit: impl FnOnce(&mut PushProgress, &[PendingCommit]),
    ) -> Result<()> {
        if workspace.state.branch_name == self.branch_name {
            if workspace.state.branch.upstream == self.upstream {
                let unacknowledged = workspace.list_unacknowledged_commits()?;
                edit(&mut workspace.state.branch.progress, &unacknowledged);
            }
            return Ok(());
        }
        let (nodes, mut branches) =
            (workspace.stores.get_nodes(), workspace.read_saved_branches()?);
        let state = branches.0.get_mut(&self.branch_name);
        let Some(state) = state.filter(|it| it.upstream == self.upstream) else { return Ok(()) };
        let head: Branch = nodes.get_object(&state.head)?;
        let unacknowledged = list_unacknowledged_commits(nodes, &head, state)?;
        edit(&mut state.progress, &unacknowledged);
        workspace.write_saved_branches(&branches)
    }
}
