//! Creates the remote branch for a push, from an entry that gives it the rows which it inherited.

use std::collections::BTreeMap;

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, Commit, CommitContent, EntryReference, Parent};
use anabranch_mirror::RemoteLog;
use anabranch_protocol::{DEFAULT_BRANCH, SyncReply, SyncRequest};
use anabranch_tree::{Direction, TraversalStore};

use super::Attachment;
use super::branch_identity::{create_unlinked_error, find_lost_id, is_unidentified};
use crate::pending::list_pending_commits;
use crate::remote::RemoteBranch;
use crate::storage::{BranchState, Stores};
use crate::sync::grafts::{
    find_backup_end, find_held_common_entry, find_last_absent_index, list_outside_parents,
};
use crate::{Error, Result};

/// Creates the branch of `remote`, and its database if that is new or lost, for the local branch `head` that
/// `state` describes. Returns the status of the new branch.
pub(super) fn create_remote_branch(
    remote: &mut RemoteBranch,
    stores: &Stores,
    state: &BranchState,
    head: &Branch,
    attachment: Attachment,
) -> Result<SyncReply> {
    require_allowed_authors(remote, stores, state, head)?;
    let (client, name) = (remote.client.clone(), remote.get_name().to_owned());
    match remote.database_id {
        None if client.get_database_status().is_err() => drop(client.create_database()?),
        Some(id)
            if attachment == Attachment::Recover
                && (client.get_database_status())
                    .is_err_and(|error| error.get_code() == ErrorCode::NotFound) =>
        {
            client.recover_database(id)?;
        }
        _ => {}
    }
    if name == DEFAULT_BRANCH {
        return remote.request_status(stores);
    }
    let id = find_lost_id(state, &remote.upstream);
    let fork = |source: &str, entry| {
        let result = client.create_branch_with_id(&name, source, entry, id);
        result.map_err(|error| explain_failed_fork(error.into(), &name, source))
    };
    let upstream = state.upstream.as_ref().filter(|it| it.remote == remote.upstream.remote);
    let source = upstream.map(|it| it.branch.as_str()).filter(|source| *source != name);
    if let Some(source) = source.filter(|_| state.progress.common_index == state.published.index) {
        match fork(source, state.published) {
            Err(error)
                if error.get_code() == ErrorCode::NotFound
                    || (error.get_code() == ErrorCode::HistoryMismatch
                        && attachment == Attachment::Recover) => {}
            result => return result.and_then(|()| remote.request_status(stores)),
        }
    }
    // The push fills an empty branch if the clone can get the whole log from another remote.
    if (upstream.is_none() && attachment != Attachment::Recover)
        || should_start_empty(remote, stores, head)?
    {
        fork(DEFAULT_BRANCH, EntryReference::default())?;
    } else {
        let (source, entry) = find_fork_point(remote, stores, state, head, source)?;
        fork(&source, entry)?;
    }
    remote.request_status(stores)
}

/// Fails if the token may not push the local commits of `head`, so that a refused push creates nothing.
///
/// The remote checks the authors of a request first. It then refuses these requests in any case,
/// because they name no clone.
fn require_allowed_authors(
    remote: &RemoteBranch,
    stores: &Stores,
    state: &BranchState,
    head: &Branch,
) -> Result<()> {
    let (nodes, mut last_commits) = (stores.get_nodes(), BTreeMap::new());
    for entry in
        head.read_entries(nodes, state.published.index + 1..=u64::MAX, Direction::Forward)?
    {
        let commits = entry?.commits.into_iter().map(|accepted| accepted.commit);
        last_commits.extend(commits.filter(|it| it.is_visible()).map(|it| (it.author.clone(), it)));
    }
    let find_refusal = |commits: Vec<Commit>| {
        let request = SyncRequest { commits, ..SyncRequest::default() };
        let chunks = TraversalStore::new(nodes);
        let result = remote.client.sync_with_attempts(remote.get_name(), request, &chunks);
        result.err().filter(|error| error.get_code() == ErrorCode::Unauthorized)
    };
    let create_stub = |author: &String| {
        Commit::new(CommitContent { author: author.clone(), ..CommitContent::default() })
    };
    // The commits themselves are sent only for a restricted token, which may push those that the database has.
    if last_commits.is_empty()
        || find_refusal(last_commits.keys().map(create_stub).collect()).is_none()
    {
        return Ok(());
    }
    find_refusal(last_commits.into_values().collect()).map_or(Ok(()), |error| Err(error.into()))
}

/// After a retirement, the remote may refuse a fork or move it past commits that `head` lacks. An empty
/// branch avoids that, but needs the whole log, and every migration must be reproducible.
fn should_start_empty(remote: &RemoteBranch, stores: &Stores, head: &Branch) -> Result<bool> {
    let branches = remote.client.get_database_status()?.branches;
    let mut irreproducible = branches.iter().flat_map(|branch| &branch.irreproducible_versions);
    Ok(branches.iter().any(|branch| branch.first_live_version.0 > 1)
        && irreproducible.all(|&version| version > head.get_version())
        && find_last_absent_index(stores.get_nodes(), head)? == 0)
}

/// Returns a remote branch, and its entry on top of which the commits that `head` holds belong.
/// `source` is the branch from whose log `head` starts, if that is known.
fn find_fork_point(
    remote: &mut RemoteBranch,
    stores: &Stores,
    state: &BranchState,
    head: &Branch,
    source: Option<&str>,
) -> Result<(String, EntryReference)> {
    let (nodes, log) = (stores.get_nodes(), remote.to_log());
    let mut branches = remote.client.get_database_status()?.branches;
    // Another branch can have the name of the source by now.
    let is_other = |id| state.upstream.as_ref().is_some_and(|it| it.differs_from(id));
    let source =
        source.filter(|name| !branches.iter().any(|it| it.name == *name && is_other(it.id)));
    branches.sort_by_key(|it| (Some(it.name.as_str()) != source, it.name != DEFAULT_BRANCH));
    let get_log = |name: &str| RemoteLog { branch_name: name.to_owned(), ..log.clone() };
    for branch in &branches {
        let max_index = state.published.index.min(branch.tip.index);
        if let Some(entry) = find_held_common_entry(&get_log(&branch.name), nodes, head, max_index)?
        {
            return Ok((branch.name.clone(), entry));
        }
    }

    // The default branch always exists, so the first one is that or the source.
    let (branch, index) = (&branches[0], find_last_absent_index(nodes, head)?);
    let parents = list_outside_parents(&list_pending_commits(nodes, head, state, index)?);
    let mut other = remote.clone();
    other.upstream.branch.clone_from(&branch.name);
    // The remote has a graft for each parent that the first held entry lacks there.
    let first_entry =
        head.find_entry_reference(nodes, index + 1)?.filter(|it| it.index <= state.published.index);
    let present_ids =
        other.settle_commits(&[&parents, first_entry.map(Parent::Entry).as_slice()].concat())?;
    remote.identity = other.identity;
    let entry = if parents.iter().all(|it| present_ids.contains(&it.get_id()))
        || first_entry.is_some_and(|it| present_ids.contains(&it.id))
    {
        // Another clone has recovered the older history there, or has grafted it.
        branch.tip
    } else if Some(branch.name.as_str()) == source {
        if is_unidentified(state, &branch.name) {
            return Err(create_unlinked_error(&branch.name));
        }
        find_backup_end(&get_log(&branch.name), nodes, head, index.min(branch.tip.index))?
    } else {
        return Err(Error::refuse_with_hint(
            ErrorCode::HistoryMismatch,
            format!(
                "the remote has no branch {:?}, and this clone lacks the log up to entry {index}, \
                 which tells where that branch starts",
                remote.get_name()
            ),
            format!(
                "recover {DEFAULT_BRANCH} first, and this branch from a clone with a longer log; \
                 otherwise `anabranch export` its tables and `anabranch import` them on a new branch"
            ),
        ));
    };
    Ok((branch.name.clone(), entry))
}

/// Adds a hint to `error` if the branch `name` starts at a version that `source` has retired.
fn explain_failed_fork(error: Error, name: &str, source: &str) -> Error {
    if error.get_code() != ErrorCode::SchemaVersion {
        return error;
    }
    Error::refuse_with_hint(
        error.get_code(),
        format!("the remote cannot create the branch {name:?}: {error}"),
        format!(
            "commit, then run `anabranch switch {source}`, `anabranch migrate`, `anabranch sync` \
             and `anabranch merge {name}`"
        ),
    )
}
