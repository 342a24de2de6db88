//! Using another remote than the one that a branch last exchanged commits with.
//!
//! A branch tracks one upstream at a time. What it has sent to a former one can still arrive, so
//! that remote's record names the branch until the request is fenced.

use anabranch_base::ErrorCode;
use anabranch_history::EntryReference;

use super::exchange::{Exchange, StepResult};
use super::upstream::{Attachment, attach_upstream};
use crate::Result;
use crate::connections::ConnectionCache;
use crate::remote::create_identity;
use crate::revisions::{record_pushed_commits, require_related_database};
use crate::storage::{BranchState, CloneState, Update, Upstream, Workspace};

/// The branch before an operation gave it an upstream on a remote other than the default.
pub(super) struct FormerBranch {
    state: BranchState,
    tip: EntryReference,
}

/// Like [`attach_upstream`], after checking that the branch may use the remote of `exchange`.
pub(super) fn select_upstream(exchange: &mut Exchange, attachment: Attachment) -> StepResult<bool> {
    let (target, old) = (exchange.remote.upstream.clone(), exchange.update.state.branch.clone());
    let is_default = target.remote == exchange.update.state.get_default_remote();
    if !is_default {
        // A claim is made on the default remote, and only that one can decide it.
        exchange.update.require_no_claim(&format!("use the remote {:?}", target.remote))?;
    }
    if old.upstream.as_ref().is_none_or(|upstream| upstream.remote == target.remote) {
        return attach_upstream(exchange, attachment);
    }
    let (workspace, connections) = (Workspace::clone(exchange.update), exchange.connections);
    exchange.call_remote(|_, _| require_related_database(&workspace, connections, &target))?;
    let is_empty = attach_upstream(exchange, attachment)?;
    record_unsettled_push(&mut exchange.update.state, &old);
    let tip = exchange.update.get_head().get_tip();
    exchange.former_branch = (!is_default).then_some(FormerBranch { state: old, tip });
    Ok(is_empty)
}

/// Gives the branch its former upstream again, unless it has pulled from `used` or lost commits.
pub(super) fn restore_upstream(
    workspace: &mut Workspace,
    used: &Upstream,
    former: FormerBranch,
) -> Result<()> {
    let (head, state) = (workspace.get_head().clone(), workspace.state.branch.clone());
    if workspace.state.branch_name != used.branch
        || state.upstream.as_ref() != Some(used)
        || state.published != former.state.published
        || workspace.state.stopped_merge.is_some()
        || !head.contains_entry(workspace.stores.get_nodes(), &former.tip).unwrap_or(false)
    {
        return Ok(());
    }
    record_pushed_commits(workspace, &head, &state)?;
    record_unsettled_push(&mut workspace.state, &state);
    let BranchState { upstream, progress, .. } = former.state;
    if let Some(upstream) = upstream.as_ref().filter(|_| progress.has_commits_in_doubt())
        && let Some(config) = workspace.state.remotes.get_mut(&upstream.remote)
    {
        config.unsettled_branches.remove(&upstream.branch);
    }
    (workspace.state.branch.upstream, workspace.state.branch.progress) = (upstream, progress);
    Ok(())
}

/// Moves the doubt of `branch`, whose progress is about to be discarded, to its upstream's record.
pub(crate) fn record_unsettled_push(state: &mut CloneState, branch: &BranchState) {
    if let Some(upstream) =
        branch.upstream.as_ref().filter(|_| branch.progress.has_commits_in_doubt())
        && let Some(config) = state.remotes.get_mut(&upstream.remote)
    {
        config.unsettled_branches.insert(upstream.branch.clone());
    }
}

impl Update {
    /// Makes sure that no former upstream accepts an unanswered push of the branch `name` any more.
    pub(crate) fn fence_unsettled_pushes(
        &mut self,
        connections: &ConnectionCache,
        name: &str,
    ) -> Result<()> {
        for remote_name in Vec::from_iter(self.state.remotes.keys().cloned()) {
            if !self.state.remotes[&remote_name].unsettled_branches.contains(name) {
                continue;
            }
            let upstream = Upstream { remote: remote_name.clone(), branch: name.to_owned() };
            let mut remote =
                connections.get_anonymous_branch(&self.stores, &self.state, upstream)?;
            remote.identity = Some(create_identity(self, &remote_name)?);
            match remote.settle_commits(&[]) {
                Err(error) if error.get_code() != ErrorCode::NotFound => return Err(error),
                _ => remote.record_contact(self),
            }
            self.state
                .remotes
                .entry(remote_name)
                .and_modify(|it| _ = it.unsettled_branches.remove(name));
        }
        Ok(())
    }
}
