//! Keeps a clone of one database from merging with another that has none of its history.

use std::collections::HashSet;

use anabranch_base::ErrorCode;
use anabranch_history::{CommitId, Entry};
use anabranch_protocol::DEFAULT_BRANCH;

use super::entries::EntryReader;
use crate::connections::ConnectionCache;
use crate::storage::{Upstream, Workspace};
use crate::{Error, Result};

/// Fails if the current branch has an upstream in another database than that of `other`, and both
/// have commits but none in common. Unless the databases are equal, it reads the branch's whole log.
pub(crate) fn require_related_database(
    workspace: &Workspace,
    connections: &ConnectionCache,
    other: &Upstream,
) -> Result<()> {
    let (state, head) = (&workspace.state, workspace.get_head());
    let upstream = state.branch.upstream.as_ref().filter(|it| it.remote != other.remote);
    let Some(upstream) = upstream.filter(|_| head.get_commit_count() > 0) else { return Ok(()) };
    let remote = connections.get_anonymous_branch(&workspace.stores, state, other.clone())?;
    let status = match remote.client.get_database_status() {
        Err(error) if error.get_code() == ErrorCode::NotFound => return Ok(()),
        status => status?,
    };
    let own_id = state.remotes.get(&upstream.remote).and_then(|config| config.database_id);
    if own_id == Some(status.id) || status.branches.iter().all(|it| it.commit_count == 0) {
        return Ok(());
    }
    let mut own_ids = HashSet::new();
    for entry in EntryReader::new(connections, workspace, head, &state.branch)? {
        own_ids.extend(list_ids(&entry?));
    }
    let mut branches = status.branches;
    branches.sort_by_key(|it| (it.name != other.branch, it.name != DEFAULT_BRANCH));
    for branch in branches {
        let mut index = 1;
        while index <= branch.tip.index {
            let entries = remote.client.get_entries(&branch.name, index..=branch.tip.index)?;
            if entries.iter().flat_map(list_ids).any(|id| own_ids.contains(&id)) {
                return Ok(());
            }
            index += entries.len() as u64;
        }
    }
    Err(Error::refuse_with_hint(
        ErrorCode::HistoryMismatch,
        format!(
            "the remote {:?} has another database, which shares no commit with this branch of {:?}",
            other.remote, upstream.remote
        ),
        "check the URLs with `anabranch remote list`; to copy rows between databases, use \
         `anabranch export` and `anabranch import`",
    ))
}

/// Returns the IDs of `entry` and its commits. Another log has the entry as a commit with that ID.
fn list_ids(entry: &Entry) -> impl Iterator<Item = CommitId> {
    entry.commits.iter().map(|it| it.commit.id()).chain([entry.compute_reference().id])
}
