//! Names the originals of a commit that has the net change of several others, so that it applies once.

use std::collections::BTreeSet;

use anabranch_base::{Hasher, encode};
use anabranch_history::{Commit, CommitContent, CommitId, ReplacedCommit};

use crate::Result;
use crate::storage::Workspace;

/// Returns the ID of `commit`, followed by those of the commits and edits whose writes it has taken over.
pub(super) fn list_original_ids(commit: &Commit) -> impl Iterator<Item = CommitId> {
    let replaced = commit.replaced_commits.iter().filter(|it| it.writes_digest.is_some());
    std::iter::once(commit.id()).chain(replaced.map(|it| it.id))
}

/// Returns the `replaced_commits` of a commit with the net change of `ids`. Two such commits repeat each
/// other if they share one ID. They do so exactly only if all their IDs and their writes are equal.
pub(super) fn describe_net_change(ids: BTreeSet<CommitId>) -> Vec<ReplacedCommit> {
    if ids.is_empty() {
        return Vec::new();
    }
    let hash = Hasher::with_domain("net change").update(&encode(&ids)).finalize();
    // No commit's writes have this digest, so one shared ID never makes a repetition exact.
    let writes_digest = Some(std::array::from_fn(|index| hash[index]));
    let originals = ids.into_iter().map(|id| ReplacedCommit { id, writes_digest });
    originals.chain([ReplacedCommit::for_uncommitted_changes(CommitId(hash))]).collect()
}

/// Commits the working set of `workspace` as the net change of `ids`, unless it is clean. `content` has all
/// but parents and writes.
pub(super) fn commit_net_change(
    workspace: &mut Workspace,
    content: CommitContent,
    ids: BTreeSet<CommitId>,
) -> Result<Option<CommitId>> {
    let _permit = workspace.stores.permit_rebuilds();
    let Some(recorded) = workspace.record_commit(content)? else { return Ok(None) };
    let replaced_commits = describe_net_change(ids);
    let commit = Commit::new(CommitContent { replaced_commits, ..CommitContent::clone(&recorded) });
    let id = commit.id();
    workspace.append_commit(commit).map(|()| Some(id))
}
