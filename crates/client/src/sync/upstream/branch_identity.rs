//! Keeps a recovery from merging a lost branch into another one that has its name in the backup.

use std::collections::HashSet;

use anabranch_base::ErrorCode;
use anabranch_history::Parent;
use anabranch_mirror::RemoteLog;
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

/// Decides by the logs if the lost branch has no ID. Fails if both branches have entries of their own,
/// but the last common one, at `common_index`, may be inherited from another branch.
pub(super) fn require_own_commits(exchange: &mut Exchange, common_index: u64) -> Result<()> {
    let (log, state) = (exchange.remote.to_log(), &exchange.update.state.branch);
    let name = &log.branch_name;
    if name == DEFAULT_BRANCH || state.upstream.as_ref() != Some(&exchange.remote.upstream) {
        return Ok(());
    }
    let branches = log.client.get_database_status()?.branches;
    let find_branch = |name: &str| branches.iter().find(|branch| branch.name == name);
    let is_shared = |other: &str, index: u64| -> Result<bool> {
        let other_log = RemoteLog { branch_name: other.to_owned(), ..log.clone() };
        Ok(find_branch(other).is_some_and(|branch| index <= branch.tip.index)
            && log.fetch_entry_reference(index)? == other_log.fetch_entry_reference(index)?)
    };
    let is_inherited = |index| is_shared(DEFAULT_BRANCH, index);
    let mut indexes = find_branch(name).into_iter().flat_map(|it| &it.resumption_indexes).copied();
    // The index before the end of the backup is the start of its branch, or an earlier restore.
    let (backup_end, start_index) = (indexes.next_back(), indexes.next_back());
    let Some(backup_end) = backup_end.filter(|index| *index > common_index) else { return Ok(()) };
    // The lost branch has received the later pulled entries only as copies from this clone.
    let last_native_index = state.progress.common_index;
    let mut has_source = is_inherited(common_index)?
        || (last_native_index < common_index && Some(common_index) <= start_index);
    for other in branches.iter().filter(|it| it.name != *name && Some(common_index) <= start_index)
    {
        has_source = has_source || is_shared(&other.name, common_index)?;
    }
    if !has_source || is_inherited(backup_end)? {
        return Ok(());
    }
    let nodes = exchange.update.stores.get_nodes();
    let acknowledging_entry = state.progress.get_acknowledging_entry();
    let inherited_index =
        match last_native_index < state.published.index && acknowledging_entry.is_some() {
            true => state.published.index,
            false => common_index,
        };
    let lost_entry = match inherited_index < state.published.index {
        true => exchange.update.get_head().find_entry_reference(nodes, common_index + 1)?,
        // The clone has pulled no entry of the branch.
        false => acknowledging_entry,
    };
    let Some(lost_entry) = lost_entry else { return Ok(()) };
    // After an earlier restore, another clone can have recovered that entry, or only the commits.
    let mut lost = vec![Parent::Entry(lost_entry)];
    // Both branches can have inherited commits that the clone has pushed but not pulled. Their source
    // can be a deleted branch.
    let mut inherited_ids = HashSet::new();
    if let Some(last_index) = start_index.filter(|index| *index > common_index) {
        let mut index = common_index + 1;
        while index <= last_index {
            for entry in log.client.get_entries(name, index..=last_index)? {
                inherited_ids.extend(entry.commits.iter().map(|accepted| accepted.commit.id()));
                index += 1;
            }
        }
    }
    let indexes = inherited_index + 1..=u64::MAX;
    for entry in exchange.update.get_head().read_entries(nodes, indexes, Direction::Forward)? {
        let commits = entry?.commits;
        // A header follows commits that were copied from another log, which any branch can have.
        let copied_count =
            commits.iter().rposition(|it| it.commit.is_header()).map_or(0, |it| it + 1);
        if let Some(accepted) =
            commits[copied_count..].iter().find(|it| !inherited_ids.contains(&it.commit.id()))
        {
            lost.push(accepted.commit.to_parent());
            break;
        }
    }
    match exchange.remote.settle_commits(&lost)?.is_empty() {
        true => Err(create_error(
            name,
            "may be another branch of that name: it shares only older commits with this one",
        )),
        false => Ok(()),
    }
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
