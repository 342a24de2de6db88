//! Restores what the remote also has, and rebuilds the clone's own work on it.

use std::collections::HashSet;
use std::sync::Arc;

use anabranch_history::{Branch, Commit, Parent};
use anabranch_mirror::{Mirror, MissingHistory, RunCache, remove_mirrors};
use anabranch_table::SchemaVersion;
use anabranch_tree::Direction;

use super::verify::verify_stores;
use crate::commit_factory::CommitFactory;
use crate::connections::ConnectionCache;
use crate::merging::{MergeSource, Merging};
use crate::revisions::merge_selection;
use crate::storage::{
    BranchState, CloneLock, CloneState, CloneStorage, Stores, Update, WorkingSet, Workspace,
    has_shared_chunks, is_data_loss, register_complete_clone,
};
use crate::{ConflictPolicy, Result, VerifyReport};

/// Implements [`crate::Repository::repair`].
pub(crate) fn repair_clone(
    storage: &CloneStorage,
    connections: &ConnectionCache,
) -> Result<VerifyReport> {
    let lock = CloneLock::acquire(storage)?;
    let verify = || verify_stores(&lock.stores, storage.get_state_file());
    let report = match verify() {
        Err(error) if is_data_loss(error.get_code()) => {
            remove_caches(&lock.stores)?;
            rebuild_branches(storage, connections, &lock)?;
            VerifyReport { is_repaired: true, ..verify()? }
        }
        result => result?,
    };
    // This rewrites chunks that a running collection is about to remove.
    has_shared_chunks(&lock.stores, &lock.load_state()?)?;
    register_complete_clone(storage, &lock).map(|()| report)
}

/// Removes the shared store's mirrors and migration results.
fn remove_caches(stores: &Stores) -> Result<()> {
    remove_mirrors(&stores.mirror_store, |_| true)?;
    Ok(RunCache::release_through(&stores.mirror_store, SchemaVersion(u32::MAX))?)
}

/// Removes them if any lacks a chunk. This reads the whole store.
pub(crate) fn remove_damaged_caches(stores: &Stores) -> Result<()> {
    let fingerprint = stores.shared.find_unverified_fingerprint()?;
    if !stores.shared.verify(&[], None)?.is_intact() {
        remove_caches(stores)?;
    }
    Ok(fingerprint.map_or(Ok(()), |it| stores.shared.write_verified_fingerprint(it))?)
}

/// Downloads the remote's states that the clone's branches continue, and rebuilds its work on them.
pub(super) fn rebuild_branches(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    lock: &Arc<CloneLock>,
) -> Result<()> {
    let (stores, saved_state) = (lock.stores.get_current_view(), lock.load_state()?);
    let mut state = CloneState { stopped_merge: None, ..saved_state.clone() };
    let mirror = restore_published(connections, &stores, &saved_state, &mut state.branch)?;
    let workspace = Workspace::load(stores, state)?;
    let mut update = Update::new(storage, Arc::clone(lock), saved_state, workspace);
    rebuild_on(connections, &mut update, &mirror)?;
    update.store_objects()?;
    let mut current = Workspace::clone(&update);
    let mut branches = current.read_saved_branches()?;
    for branch in branches.0.values_mut() {
        let mirror = restore_published(connections, &current.stores, &current.state, branch)?;
        update.set_stored_branch(
            branch.clone(),
            current.stores.get_nodes().get_object(&branch.head)?,
        );
        *update.edit_working_set() = WorkingSet::default();
        rebuild_on(connections, &mut update, &mirror)?;
        update.store_objects()?;
        *branch = update.state.branch.clone();
    }
    current.write_saved_branches(&branches)?;
    *update = current;
    update.save()
}

/// Restores the remote's state that `branch` continues. A branch with nothing of its own
/// becomes that state.
fn restore_published(
    connections: &ConnectionCache,
    stores: &Stores,
    state: &CloneState,
    branch: &mut BranchState,
) -> Result<Mirror> {
    let mirror = restore_entry(connections, stores, state, branch, MissingHistory::default())?;
    if branch.pins.contains(&branch.head) {
        branch.head = mirror.hash;
    }
    branch.pins = vec![mirror.hash];
    Ok(mirror)
}

/// Returns the remote's state at the last published entry of `branch`.
fn restore_entry(
    connections: &ConnectionCache,
    stores: &Stores,
    state: &CloneState,
    branch: &BranchState,
    missing: MissingHistory,
) -> Result<Mirror> {
    if branch.published.index > 0 {
        let mirrors = connections.open_origin_mirrors(stores, state, branch)?;
        return Ok(mirrors.load_state(branch.published, branch.published_version, missing)?);
    }
    Ok(Mirror::write(&stores.mirror_store, &Branch::default())?)
}

/// Merges the clone's own work into `mirror` again, without its stored migration results.
fn rebuild_on(connections: &ConnectionCache, update: &mut Update, mirror: &Mirror) -> Result<()> {
    let mut head = update.get_head().clone();
    head.release_versions_below(head.get_version());
    let state = &update.state.branch;
    let mut own_commits = list_commits_after(update, &head, state.published.index)?;
    own_commits.extend_from_slice(update.get_working_set().get_stashed_commits());
    update.set_head(head);
    for (index, commit) in own_commits.iter().enumerate() {
        if !commit.list_trees().is_empty() {
            rebuild_parent_state(connections, update, commit, &own_commits[..index])?;
        }
    }
    let source = MergeSource::from_mirror(mirror.hash);
    Merging::new(update, connections, source).run(ConflictPolicy::Stop).map(drop)
}

/// The trees of a bulk `commit` share chunks with the rows that its author saw. Trees depend
/// only on their rows, so computing that state again restores those chunks.
fn rebuild_parent_state(
    connections: &ConnectionCache,
    update: &mut Update,
    commit: &Commit,
    earlier_commits: &[Commit],
) -> Result<()> {
    let entries = commit.parents.iter().filter_map(|parent| match parent {
        Parent::Entry(entry) => Some(*entry),
        Parent::Commit(_) => None,
    });
    let entry = entries.max_by_key(|entry| entry.index).unwrap_or_default();
    let (stores, state, head) = (&update.stores, &update.state, update.get_head());
    // Ancestors that have been pushed since are in the remote's entries after `entry`.
    let missing =
        MissingHistory { first_index: Some(entry.index + 1), ..MissingHistory::default() };
    let published = restore_entry(connections, stores, state, &state.branch, missing)?;
    let candidates = list_commits_after(update, &published.branch, entry.index)?;
    let ancestors = select_ancestors(commit, [&candidates[..], earlier_commits].concat());

    let published_version = head.get_version_at(entry.index);
    let start = BranchState { published: entry, published_version, ..state.branch.clone() };
    let mut missing = MissingHistory::default();
    let pins = loop {
        let mirror = restore_entry(connections, stores, state, &start, missing)?;
        let version = commit.schema_version;
        match merge_selection(
            &CommitFactory::new(connections.get_options()),
            update,
            &mirror.branch,
            head,
            &ancestors,
            version,
        ) {
            Ok((branch, pins)) => {
                stores.get_nodes().put_object(&branch, &[])?;
                break pins.into_iter().chain([mirror.hash, published.hash]);
            }
            Err(error) => error.record_missing_history(&mut missing)?,
        }
    };
    update.add_pins(pins)
}

fn list_commits_after(workspace: &Workspace, branch: &Branch, index: u64) -> Result<Vec<Commit>> {
    let mut commits = Vec::new();
    let (nodes, indexes) = (workspace.stores.get_nodes(), index + 1..=u64::MAX);
    for entry in branch.read_entries(nodes, indexes, Direction::Forward)? {
        commits.extend(entry?.commits.into_iter().map(|accepted| accepted.commit));
    }
    Ok(commits)
}

/// Returns the `candidates`, given ancestors first, that `commit` descends from.
fn select_ancestors(commit: &Commit, candidates: Vec<Commit>) -> Vec<Commit> {
    let mut ids: HashSet<_> = commit.parents.iter().map(Parent::get_id).collect();
    let mut ancestors = Vec::new();
    for candidate in candidates.into_iter().rev() {
        if ids.contains(&candidate.id()) {
            ids.extend(candidate.parents.iter().map(Parent::get_id));
            ancestors.push(candidate);
        }
    }
    ancestors.reverse();
    ancestors
}
