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
use crate::remote::{RemoteBranch, create_identity};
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
    upstream.iter().for_each(|it| workspace.state.delivery.reattach_progress(it, &progress));
    (workspace.state.branch.upstream, workspace.state.branch.progress) = (upstream, progress);
    Ok(())
}

/// Moves the doubt of `branch`, whose progress is about to be discarded, to its upstream's record.
pub(crate) fn record_unsettled_push(state: &mut CloneState, branch: &BranchState) {
    branch.upstream.iter().for_each(|it| state.delivery.detach_progress(it, &branch.progress));
}

impl Update {
    /// Makes the requests of [`Update::fence_unsettled_pushes`] without the clone's lock. `deleted`
    /// is the state of the branch `name`, if the caller is about to discard it.
    pub(crate) fn request_fences(
        &mut self,
        connections: &ConnectionCache,
        name: &str,
        deleted: Option<&BranchState>,
    ) -> Result<Vec<RemoteBranch>> {
        let mut workspace = Workspace::clone(self);
        deleted.inspect(|branch| record_unsettled_push(&mut workspace.state, branch));
        let mut remotes = list_unsettled_remotes(&workspace, connections, name)?;
        if !remotes.is_empty() {
            self.run_unlocked(|| remotes.iter_mut().try_for_each(fence_pushes))??;
        }
        Ok(remotes)
    }

    /// Makes sure that no former upstream accepts an unanswered push of the branch `name` any more.
    /// It calls only the remotes whose pushes `fences` do not cover.
    pub(crate) fn fence_unsettled_pushes(
        &mut self,
        connections: &ConnectionCache,
        name: &str,
        fences: &[RemoteBranch],
    ) -> Result<()> {
        for mut remote in list_unsettled_remotes(self, connections, name)? {
            let config = &self.state.remotes[&remote.upstream.remote];
            let covers_pushes = |fence: &&RemoteBranch| {
                let identities = fence.identity.as_ref().zip(remote.identity.as_ref());
                fence.upstream == remote.upstream
                    && fence.has_url_of(config)
                    && identities.is_some_and(|(fenced, current)| {
                        fenced.id == current.id && fenced.push_epoch > current.push_epoch
                    })
            };
            match fences.iter().find(covers_pushes) {
                Some(fence) => remote = fence.clone(),
                None => fence_pushes(&mut remote)?,
            }
            remote.record_contact(self);
            self.state.delivery.record_fence(&remote.upstream);
        }
        Ok(())
    }
}

/// Returns the former upstreams that may still receive a push of the branch `name`.
fn list_unsettled_remotes(
    workspace: &Workspace,
    connections: &ConnectionCache,
    name: &str,
) -> Result<Vec<RemoteBranch>> {
    let Workspace { stores, state, .. } = workspace;
    let open_branch = |upstream: Upstream| {
        let mut remote = connections.get_anonymous_branch(stores, state, upstream)?;
        remote.identity = Some(create_identity(workspace, &remote.upstream.remote)?);
        Ok(remote)
    };
    state
        .delivery
        .list_unsettled_upstreams()
        .filter(|it| it.branch == name)
        .map(open_branch)
        .collect()
}

fn fence_pushes(remote: &mut RemoteBranch) -> Result<()> {
    match remote.settle_commits(&[]) {
        Err(error) if error.get_code() != ErrorCode::NotFound => Err(error),
        _ => Ok(()),
    }
}
