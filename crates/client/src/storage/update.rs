//! An exclusive, atomic change of a clone.

use std::ops::{Deref, DerefMut};

use anabranch_base::{ErrorCode, Record};
use anabranch_store::{ChunkStore, Lock, WriteGuard};
use anabranch_table::SchemaVersion;

use super::{CloneState, Workspace};
use crate::{Error, Repository, Result};

/// A workspace that no other process can change. Dropping it discards what was not saved.
pub(crate) struct Update {
    pub repository: Repository,
    workspace: Workspace,
    saved_state: CloneState,
    /// The oldest schema version that the clone used at the start.
    oldest_version: SchemaVersion,
    _lock: Lock,
    _guards: Vec<WriteGuard>,
}

impl Update {
    /// Waits for the clone's lock, for at most the configured timeout.
    pub fn begin(repository: &Repository) -> Result<Self> {
        Self::begin_with(repository, || Ok(Workspace::clone(&*repository.load_workspace()?)))
    }

    /// Like [`Update::begin`], with the workspace that `load` returns once the lock is held.
    pub fn begin_with(
        repository: &Repository,
        load: impl FnOnce() -> Result<Workspace>,
    ) -> Result<Self> {
        let timeout = repository.get_options().lock_timeout;
        let lock = repository.get_state_file().lock(timeout)?.ok_or_else(|| {
            let message = format!("another process has been writing to this clone for {timeout:?}");
            Error::refuse(ErrorCode::Unavailable, message)
        })?;
        let guards = repository.get_stores().begin_write()?;
        let (workspace, saved_state) = (load()?, repository.read_state()?);
        Ok(Self {
            repository: repository.clone(),
            oldest_version: get_oldest_version(&workspace),
            workspace,
            saved_state,
            _lock: lock,
            _guards: guards,
        })
    }

    /// Makes the workspace the clone's durable state. Without a change, this writes nothing.
    pub fn save(&mut self) -> Result<()> {
        self.workspace.store_objects()?;
        if self.workspace.state == self.saved_state {
            // A process that was killed before its sync may have made the same change.
            return Ok(self.repository.get_state_file().make_durable()?);
        }
        self.workspace.stores.get_own_store().sync()?;
        let state = &mut self.workspace.state;
        state.ancestry.generation = self.saved_state.ancestry.generation + 1;
        self.repository.get_state_file().write(&state.list_roots(), &state.to_record())?;
        self.saved_state = state.clone();
        Ok(())
    }

    /// Saves, releases the lock, and starts garbage collection if it is due.
    pub fn finish(mut self) -> Result<()> {
        self.save()?;
        let Self { repository, workspace, oldest_version, _lock: lock, _guards: guards, .. } = self;
        drop((lock, guards));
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
