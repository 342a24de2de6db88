//! An exclusive, atomic change of a clone.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_store::{ChunkStore, Lock, StoreError, WriteGuard};
use anabranch_table::SchemaVersion;

use super::cache::Fingerprints;
use super::registration::write_state;
use super::{CloneState, MissingChunkPolicy, Stores, Workspace, register_clone};
use crate::{Error, Repository, Result};

/// Excludes the other writers of a clone, and holds the write guards of its stores.
pub(crate) struct CloneLock {
    pub stores: Stores,
    pub(super) fingerprints: Fingerprints,
    _lock: Lock,
    _guards: Vec<WriteGuard>,
}

impl CloneLock {
    /// Waits for the lock, for at most the configured timeout.
    pub fn acquire(repository: &Repository) -> Result<Arc<Self>> {
        let timeout = repository.get_options().lock_timeout;
        Self::try_acquire(repository, timeout)?.ok_or_else(|| {
            let message = format!("another process has been writing to this clone for {timeout:?}");
            Error::refuse(ErrorCode::Unavailable, message)
        })
    }

    /// Returns `None` if the lock is still held after `timeout`.
    pub fn try_acquire(repository: &Repository, timeout: Duration) -> Result<Option<Arc<Self>>> {
        let Some(lock) = repository.get_state_file().lock(timeout)? else { return Ok(None) };
        let fingerprints = repository.get_cache().revalidate(repository.get_options())?;
        let stores = repository.get_stores();
        Ok(Some(Arc::new(Self {
            _guards: stores.begin_write()?,
            stores,
            fingerprints,
            _lock: lock,
        })))
    }
}

/// Applies `edit`, which must change no root, to the clone's state. It needs none of its chunks.
pub(crate) fn edit_configuration(
    repository: &Repository,
    edit: impl FnOnce(&mut CloneState) -> Result<()>,
) -> Result<()> {
    let lock = CloneLock::acquire(repository)?;
    let old_state = repository.read_state()?;
    let mut state = old_state.clone();
    edit(&mut state)?;
    save_state(repository, &lock.stores, &old_state, &mut state)
}

/// Like [`write_state`], for a change that a user has asked for.
fn save_state(
    repository: &Repository,
    stores: &Stores,
    old_state: &CloneState,
    state: &mut CloneState,
) -> Result<()> {
    match write_state(stores, repository.get_state_file(), old_state, state) {
        Err(StoreError::InDoubt(cause)) => return Err(Error::from(*cause).into_in_doubt()),
        result => result?,
    }
    repository.get_cache().has_written.fetch_or(state != old_state, Ordering::Relaxed);
    Ok(())
}

/// A workspace that no other process can change. Dropping it discards what was not saved.
pub(crate) struct Update {
    pub repository: Repository,
    workspace: Workspace,
    saved_state: CloneState,
    /// The oldest schema version that the clone used at the start.
    oldest_version: SchemaVersion,
    /// Whether a save has allowed a push, whose outcome is lost if a later save fails.
    may_have_pushed: bool,
    lock: Arc<CloneLock>,
}

impl Update {
    /// Waits for the clone's lock, for at most the configured timeout.
    pub fn begin(repository: &Repository) -> Result<Self> {
        let lock = CloneLock::acquire(repository)?;
        let stored = register_clone(repository, &lock, MissingChunkPolicy::Download)?;
        let workspace = Workspace::clone(&*repository.get_cache().load_workspace(stored)?);
        Ok(Self::new(repository, lock, workspace.state.clone(), workspace))
    }

    /// Starts a change from `saved_state`, the clone's state under `lock`, to `workspace`.
    pub fn new(
        repository: &Repository,
        lock: Arc<CloneLock>,
        saved_state: CloneState,
        workspace: Workspace,
    ) -> Self {
        let oldest_version = get_oldest_version(&workspace);
        Self {
            repository: repository.clone(),
            oldest_version,
            workspace,
            saved_state,
            may_have_pushed: false,
            lock,
        }
    }

    /// Makes the workspace the clone's durable state. Without a change, this writes nothing.
    pub fn save(&mut self) -> Result<()> {
        let result = self.write_workspace();
        result.map_err(|error| if self.may_have_pushed { error.into_in_doubt() } else { error })?;
        self.may_have_pushed |= self.saved_state.has_push_in_doubt();
        Ok(())
    }

    fn write_workspace(&mut self) -> Result<()> {
        self.workspace.store_objects()?;
        let Workspace { stores, state, .. } = &mut self.workspace;
        // The workspace may have been replaced by a copy from before the last save.
        state.ancestry.generation = self.saved_state.ancestry.generation;
        if *state != self.saved_state {
            stores.get_own_store().sync()?;
        }
        save_state(&self.repository, stores, &self.saved_state, state)?;
        self.saved_state = state.clone();
        Ok(())
    }

    /// Saves, releases the lock, and starts garbage collection if it is due.
    pub fn finish(mut self) -> Result<()> {
        self.save()?;
        let Self { repository, workspace, oldest_version, lock, .. } = self;
        drop(lock);
        if get_oldest_version(&workspace) > oldest_version {
            repository.release_version(&workspace.stores, oldest_version);
        }
        repository.collect_garbage_if_due(&workspace.stores);
        Ok(())
    }
}

fn get_oldest_version(workspace: &Workspace) -> SchemaVersion {
    workspace.get_head().get_oldest_held_version().min(workspace.state.branch.published_version)
}

impl Deref for Update {
    type Target = Workspace;

    fn deref(&self) -> &Workspace {
        &self.workspace
    }
}

impl DerefMut for Update {
    fn deref_mut(&mut self) -> &mut Workspace {
        &mut self.workspace
    }
}
