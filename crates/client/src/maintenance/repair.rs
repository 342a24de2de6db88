//! Restores what the remote also has, and rebuilds the clone's own work on it.
//!
//! Each branch is restored by itself. One whose state no remote serves any more keeps its own commits
//! and its schema, so that it can still be listed, pushed, merged or deleted. Every repair tries it again.

use std::collections::HashSet;
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::Branch;
use anabranch_mirror::{RunCache, discard_mirrors};
use anabranch_store::{ChunkHash, ChunkStore};
use anabranch_table::SchemaVersion;

use super::rebuild::rebuild_on;
use super::sources::{Base, SourceFinder, is_permanent};
use super::verify::verify_stores;
use crate::connections::ConnectionCache;
use crate::storage::{
    BranchState, CloneLock, CloneState, CloneStorage, Stores, Update, Workspace, has_shared_chunks,
    is_data_loss, register_complete_clone,
};
use crate::{Error, Result, VerifyReport};

/// How often a repair starts again because another process has published a damaged mirror.
const MAX_RETRY_COUNT: u32 = 3;

/// Implements [`crate::Repository::repair`].
pub(crate) fn repair_clone(
    storage: &CloneStorage,
    connections: &ConnectionCache,
) -> Result<VerifyReport> {
    let lock = CloneLock::acquire(storage)?;
    if lock.load_state()?.mode.is_lazy {
        return super::lazy_verification::repair_lazy_clone(storage, connections, &lock);
    }
    let verify = || verify_stores(&lock.stores, storage.get_state_file());
    let result = match verify() {
        Err(error) if is_data_loss(error.get_code()) => {
            remove_caches(&lock.stores)?;
            let head = lock.load_state()?.branch.head;
            if let Ok(head) = lock.stores.get_nodes().get_object(&head) {
                lock.stores.mirror_store.warn_of_wrong_rows(&head);
            }
            let mut retry_count = 0;
            loop {
                let attempt =
                    rebuild_branches(storage, connections, &lock).map(|it| (it, verify()));
                // All references were removed, so a damaged one is the work of another writer.
                if !matches!(attempt, Ok((_, Ok(_))))
                    && retry_count < MAX_RETRY_COUNT
                    && !lock.stores.shared.verify(&[], None)?.is_intact()
                {
                    retry_count += 1;
                    remove_caches(&lock.stores)?;
                    continue;
                }
                break match attempt? {
                    (Some(failure), Err(error)) if is_data_loss(error.get_code()) => Err(failure),
                    (_, report) => Ok(VerifyReport { is_repaired: true, ..report? }),
                };
            }
        }
        result => Ok(result?),
    };
    replace_damaged_copies(&lock.stores, &lock.load_state()?)?;
    // This rewrites chunks that a running collection is about to remove.
    has_shared_chunks(&lock.stores, &lock.load_state()?)?;
    register_complete_clone(storage, &lock).and(result)
}

/// Replaces the shared store's damaged copies of chunks that the private store has. Reads do not need
/// those copies, but the collector of the shared store does.
fn replace_damaged_copies(stores: &Stores, state: &CloneState) -> Result<()> {
    let stores = stores.get_current_view();
    let Some(private) = &stores.private else { return Ok(()) };
    let (mut pending, mut visited) = (state.list_roots(), HashSet::new());
    while let Some(hash) = pending.pop() {
        let shared_code = stores.shared.get_chunk(&hash).err().map(|error| error.get_code());
        if visited.insert(hash)
            && (shared_code.is_some() || private.get_chunk(&hash).is_ok())
            && let Ok(chunk) = stores.chunks.get_chunk(&hash)
        {
            pending.extend(chunk.references());
            if shared_code == Some(ErrorCode::Corrupt) {
                stores.shared.put_chunks(&[chunk])?;
            }
        }
    }
    Ok(stores.shared.sync()?)
}

/// Removes the shared store's mirrors and migration results.
fn remove_caches(stores: &Stores) -> Result<()> {
    discard_mirrors(&stores.mirror_store)?;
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
/// Returns the error that names a branch which could not be restored, if there is one.
pub(super) fn rebuild_branches(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    lock: &Arc<CloneLock>,
) -> Result<Option<Error>> {
    let (stores, state) = (lock.stores.get_current_view(), lock.load_state()?);
    let (mut update, failure) = restore_branches(storage, connections, lock, &stores, &state)?;
    let failure = failure.map(|failure| failure.explain(&update));
    update.save().map(|()| failure)
}

/// The first branch whose rows no remote can restore. The current branch precedes the others.
pub(super) struct BranchFailure {
    pub branch_name: String,
    pub cause: Error,
}

impl BranchFailure {
    /// Returns the error for a clone that is saved as `workspace`, without the branch's rows.
    pub fn explain(&self, workspace: &Workspace) -> Error {
        match self.branch_name == workspace.state.branch_name {
            true => explain_current_branch(workspace, &self.cause),
            false => explain_saved_branch(&self.branch_name, &self.cause),
        }
    }
}

/// Like [`rebuild_branches`], but returns the unsaved change to `state`, whose chunks `stores` has.
pub(super) fn restore_branches(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    lock: &Arc<CloneLock>,
    stores: &Stores,
    state: &CloneState,
) -> Result<(Update, Option<BranchFailure>)> {
    let finder = SourceFinder { connections, stores, state };
    let restorer = BranchRestorer { storage, lock, finder };
    let (mut update, cause) = restorer.restore_branch(state.clone())?;
    let mut failure =
        cause.map(|cause| BranchFailure { branch_name: state.branch_name.clone(), cause });
    let mut branches = update.read_saved_branches()?;
    for (name, branch) in &mut branches.0 {
        let (branch_name, working_set) = (name.clone(), None);
        let own_state =
            CloneState { branch_name, branch: branch.clone(), working_set, ..state.clone() };
        let cause = match restorer.restore_branch(own_state) {
            Ok((update, cause)) => {
                *branch = update.state.branch.clone();
                cause
            }
            Err(error) if is_permanent(&error) => Some(error),
            Err(error) => return Err(error),
        };
        failure = failure.or(cause.map(|cause| BranchFailure { branch_name: name.clone(), cause }));
    }
    update.write_saved_branches(&branches)?;
    Ok((update, failure))
}

struct BranchRestorer<'a> {
    storage: &'a CloneStorage,
    lock: &'a Arc<CloneLock>,
    finder: SourceFinder<'a>,
}

impl BranchRestorer<'_> {
    /// Returns the unsaved change to `state` with its current branch restored, or else with what
    /// remains of that branch and the cause.
    fn restore_branch(&self, state: CloneState) -> Result<(Update, Option<Error>)> {
        let state = CloneState { stopped_merge: None, ..state };
        let head = self.read_head(&state.branch)?;
        let result = self
            .finder
            .find_published(&state.branch)
            .and_then(|base| self.rebuild_branch(&state, head.as_ref(), &base));
        let result = result.or_else(|error| match &head {
            Some(head) if is_permanent(&error) => {
                match self.finder.find_upgraded(&state.branch, head)? {
                    Some(base) => self.rebuild_branch(&state, Some(head), &base),
                    None => Err(error),
                }
            }
            _ => Err(error),
        });
        match result {
            Err(cause) if is_permanent(&cause) => match self.keep_own_work(state, head) {
                Ok(update) => Ok((update, Some(cause))),
                Err(error) => Err(if is_permanent(&error) { cause } else { error }),
            },
            result => Ok((result?, None)),
        }
    }

    /// Returns the head of `branch`, or `None` if that was a state of the remote and is lost.
    fn read_head(&self, branch: &BranchState) -> Result<Option<Branch>> {
        match self.finder.stores.get_nodes().get_object::<Branch>(&branch.head) {
            Err(error) if is_data_loss(error.get_code()) && branch.pins.contains(&branch.head) => {
                Ok(None)
            }
            head => Ok(Some(head?).filter(|head| !head.is_placeholder())),
        }
    }

    fn begin_update(&self, state: CloneState) -> Result<Update> {
        let workspace = Workspace::load(self.finder.stores.clone(), state)?;
        Ok(Update::new(self.storage, Arc::clone(self.lock), self.lock.load_state()?, workspace))
    }

    fn rebuild_branch(
        &self,
        state: &CloneState,
        head: Option<&Branch>,
        base: &Base,
    ) -> Result<Update> {
        let mut state = state.clone();
        if head.is_none() {
            state.branch.head = base.mirror.hash;
        }
        let mut update = self.begin_update(state)?;
        let base = self.finder.continue_own_log(&update, base)?;
        rebuild_on(&self.finder, &mut update, &base)?;
        update.store_objects().map(|()| update)
    }

    /// Makes the commits and the schema of the current branch of `state` independent of lost chunks.
    fn keep_own_work(&self, mut state: CloneState, head: Option<Branch>) -> Result<Update> {
        let (stores, branch) = (self.finder.stores, &mut state.branch);
        let (nodes, progress) = (stores.get_nodes(), &branch.progress);
        let mut head = match head {
            Some(head) => head,
            None => Branch::create_placeholder(
                nodes,
                &self.finder.fetch_any_state(branch)?,
                (branch.published, branch.published_version),
                (progress.pushed_position, progress.pushed_commit_count),
            )?,
        };
        if !head.has_intact_log(nodes) {
            head.release_entries_through(nodes, branch.published.index)?;
        }
        if !head.has_intact_version_records(nodes) {
            head.restore_version_records(nodes, &self.finder.fetch_any_state(branch)?)?;
        }
        branch.head = nodes.put_object(&head, &[])?;
        // A lost pin keeps nothing, and would make every registration need the remote.
        let mut roots = vec![branch.head];
        roots.extend(branch.pins.iter().chain(&state.working_set));
        branch.pins = vec![stores.put_pins(&list_remaining_shared_roots(stores, roots)?)?];
        self.begin_update(state)
    }
}

/// Returns the topmost chunks that the shared store has at or below the `pending` ones.
fn list_remaining_shared_roots(
    stores: &Stores,
    mut pending: Vec<ChunkHash>,
) -> Result<Vec<ChunkHash>> {
    let (mut roots, mut visited) = (Vec::new(), HashSet::new());
    while let Some(hash) = pending.pop() {
        if !visited.insert(hash) {
            continue;
        }
        if stores.shared.contains_chunk(&hash)? {
            roots.push(hash);
            continue;
        }
        match stores.chunks.get_chunk(&hash) {
            Err(error) if is_data_loss(error.get_code()) => {}
            chunk => pending.extend(chunk?.references()),
        }
    }
    Ok(roots)
}

/// Replaces the hint of `error`, with which a repair has failed, if that asks for a repair.
pub(crate) fn explain_failed_repair(error: Error) -> Error {
    if !is_data_loss(error.get_code()) || matches!(error, Error::Refused { hint: Some(_), .. }) {
        return error;
    }
    Error::refuse_with_hint(
        error.get_code(),
        format!("the clone cannot be repaired: {error}"),
        "no remote has a clone's state file, unpushed work or local tables; restore its directory \
         from a backup, or keep it and run `anabranch clone` into another directory",
    )
}

fn explain_saved_branch(name: &str, cause: &Error) -> Error {
    Error::refuse_with_hint(
        ErrorCode::Missing,
        format!(
            "the rows of the branch {name:?} cannot be restored, but the other branches are usable: {cause}"
        ),
        format!(
            "if it has commits that you need, run `anabranch merge {name}` or print them with \
             `anabranch show COMMIT`; then run `anabranch branch -D {name}`"
        ),
    )
}

fn explain_current_branch(workspace: &Workspace, cause: &Error) -> Error {
    let name = &workspace.state.branch_name;
    let step = match cause.get_code() {
        ErrorCode::HistoryMismatch => "run `anabranch push --recover` and `anabranch sync`",
        ErrorCode::NotFound => "switch to another branch and merge this one",
        ErrorCode::SchemaVersion => {
            "run `anabranch migrate` and `anabranch sync`; if the migration needs those rows, print the \
             commits with `anabranch show`, and write them again in a new clone"
        }
        _ => "print the commits with `anabranch show`, and write them again in a new clone",
    };
    let discard = match workspace.get_working_set().is_dirty() {
        true => {
            "its uncommitted changes need those rows, so discard them with `anabranch reset --hard`; then "
        }
        false => "",
    };
    Error::refuse_with_hint(
        ErrorCode::Missing,
        format!(
            "the rows of the branch {name:?} cannot be restored, but its commits are kept: {cause}"
        ),
        format!("{discard}{step}"),
    )
}
