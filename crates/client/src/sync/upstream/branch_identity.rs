//! Keeps a recovery from merging a lost branch into another one that has its name in the backup.

use std::collections::HashSet;

use anabranch_base::ErrorCode;
use anabranch_history::Parent;
use anabranch_protocol::{BranchId, DEFAULT_BRANCH};
use anabranch_tree::Direction;

use crate::storage::{BranchState, Upstream};
use crate::sync::exchange::Exchange;
use crate::{Error, Result};

/// Returns the ID that the remote branch `target` had when the branch with `state` last used it.
pub(super) fn find_lost_id(state: &BranchState, target: &Upstream) -> Option<BranchId> {
    state.upstream.as_ref().filter(|upstream| *upstream == target)?.branch_id
}

/// Fails if the remote's branch, which has `id`, is not the lost one. Returns whether the IDs show that.
pub(super) fn require_same_id(exchange: &Exchange, id: Option<BranchId>) -> Result<bool> {
    match find_lost_id(&exchange.update.state.branch, &exchange.remote.upstream) {
        lost_id @ Some(_) if lost_id != id => {
            Err(create_error(exchange.remote.get_name(), "is another branch of that name"))
        }
        lost_id => Ok(lost_id.is_some()),
    }
}

/// Returns whether `name` is the upstream of `state`, and another branch can have had its name unnoticed.
pub(super) fn is_unidentified(state: &BranchState, name: &str) -> bool {
    let is_match = |upstream: &Upstream| upstream.branch == name && upstream.branch_id.is_none();
    name != DEFAULT_BRANCH && state.upstream.as_ref().is_some_and(is_match)
}

/// Decides by the logs if the lost branch has no ID. Fails if the remote's branch, whose entries after
/// `common_index` end at `tip_index`, has lost some of the clone's, and has commits that the clone lacks.
///
/// Nothing tells whether those were written on the lost branch, because any commit can be inherited.
pub(super) fn require_no_other_commits(
    exchange: &mut Exchange,
    common_index: u64,
    tip_index: u64,
) -> Result<()> {
    let (state, name) = (&exchange.update.state.branch, exchange.remote.get_name().to_owned());
    if !is_unidentified(state, &name) || state.upstream.as_ref() != Some(&exchange.remote.upstream)
    {
        return Ok(());
    }
    if let Some(entry) = state.get_last_upstream_entry()
        && !exchange.remote.settle_commits(&[Parent::Entry(entry)])?.is_empty()
    {
        return Ok(());
    }
    let (nodes, mut own_ids) = (exchange.update.stores.get_nodes(), HashSet::new());
    let indexes = common_index + 1..=u64::MAX;
    for entry in exchange.update.get_head().read_entries(nodes, indexes, Direction::Forward)? {
        own_ids.extend(entry?.commits.iter().map(|accepted| accepted.commit.id()));
    }
    let mut index = common_index + 1;
    while index <= tip_index {
        for entry in exchange.remote.client.get_entries(&name, index..=tip_index)? {
            let mut commits = entry.commits.iter().map(|accepted| &accepted.commit);
            if commits.any(|it| it.is_visible() && !own_ids.contains(&it.id())) {
                let finding =
                    "may be another branch of that name: it has commits that this one lacks";
                return Err(create_error(&name, finding));
            }
            index += 1;
        }
    }
    Ok(())
}

/// The clone's log shares no entry with the remote's branch `name`, and the lost one has no ID.
pub(super) fn create_unlinked_error(name: &str) -> Error {
    Error::refuse_with_hint(
        ErrorCode::HistoryMismatch,
        format!(
            "the remote's branch {name:?} may be another branch of that name: an earlier release created \
             this one without an ID, and this clone's log does not reach back to the backup"
        ),
        "recover the branch first from a clone with a longer log; otherwise `anabranch export` its \
         tables and `anabranch import` them on a new branch",
    )
}

fn create_error(name: &str, finding: &str) -> Error {
    Error::refuse_with_hint(
        ErrorCode::Usage,
        format!("the remote's branch {name:?} {finding}"),
        format!(
            "run `anabranch switch -c NEW_NAME`, or discard the remote's branch with `anabranch remote \
             delete-branch {name}`; then repeat the command; if both branches belong together, \
             continue with `anabranch branch -D {name}`, `anabranch switch {name}` and `anabranch \
             merge NEW_NAME`"
        ),
    )
}
