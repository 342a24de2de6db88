//! An exclusive, atomic change of a clone.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anabranch_base::ErrorCode;
use anabranch_store::{StoreError, WriteGuard};
use anabranch_table::{ChainHash, SchemaVersion};

use super::collection::{acquire_write_lock, release_version, remove_collected_segments};
use super::push_mark::encode_annotation;
use super::{
    CloneLock, CloneState, CloneStorage, MissingChunkPolicy, Stores, Workspace, register_clone,
};
use crate::sql::mark_copied_tables;
use crate::{Error, Result};

/// Applies `edit`, which must change no root, to the clone's state. It needs none of its chunks.
pub(crate) fn edit_configuration(
    storage: &CloneStorage,
    edit: impl FnOnce(&mut CloneState) -> Result<()>,
) -> Result<()> {
    let lock = CloneLock::acquire(storage)?;
    let old_state = lock.load_state()?;
    let mut state = old_state.clone();
    edit(&mut state)?;
    save_state(storage, &lock, &lock.stores, &old_state, &mut state)
}

/// Like [`CloneLock::write_state`], for a change that a user has asked for.
fn save_state(
    storage: &CloneStorage,
    lock: &CloneLock,
    stores: &Stores,
    old_state: &CloneState,
    state: &mut CloneState,
) -> Result<()> {
    let (own_store, old_stored) = (lock.stores.get_own_store(), lock.get_stored_state());
    // A collection that starts later waits for the lock's write guard before it tags the state.
    let may_have_tag = state != old_state && own_store.is_collecting_garbage().unwrap_or(false);
    if state != old_state && !may_have_tag {
        remove_collected_segments(lock);
    }
    match lock.write_state(stores, old_state, state) {
        Err(StoreError::InDoubt(cause)) => return Err(Error::from(*cause).into_in_doubt()),
        result => result?,
    }
    if may_have_tag {
        // After a failure, the segments stay until the next collection.
        own_store.advance_collection_tag(&old_stored, &lock.get_stored_state()).ok();
    }
    storage.get_cache().write_count.fetch_add((state != old_state).into(), Ordering::Relaxed);
    Ok(())
}

/// A workspace that no other process can change. Dropping it discards what was not saved.
pub(crate) struct Update {
    pub storage: CloneStorage,
    workspace: Workspace,
    saved_state: CloneState,
    /// The schema version of `saved_state`, and its chain hash.
    saved_version: (SchemaVersion, ChainHash),
    /// The oldest schema version that the clone used at the start.
    oldest_version: SchemaVersion,
    /// Whether a save has allowed a push, whose outcome is lost if a later save fails.
    may_have_pushed: bool,
    /// Whether this update makes the running claim, and so must not wait for it.
    pub is_claiming: bool,
    /// `None` if [`Update::run_unlocked`] could not take the lock again.
    lock: Option<Arc<CloneLock>>,
    /// Guards from before `lock` was taken, whose chunks the workspace may refer to.
    earlier_guards: Vec<WriteGuard>,
}

impl Update {
    /// Waits for the clone's lock, for at most the configured timeout.
    pub fn begin(storage: &CloneStorage) -> Result<Self> {
        Self::begin_with_lock(storage, acquire_write_lock(storage, || CloneLock::acquire(storage))?)
    }

    /// Starts a change of the clone's state under `lock`.
    pub fn begin_with_lock(storage: &CloneStorage, lock: Arc<CloneLock>) -> Result<Self> {
        let mut update = Self::load(storage, lock)?;
        // Any change can end the doubt.
        update.state.record_unreported_pushes();
        Ok(update)
    }

    fn load(storage: &CloneStorage, lock: Arc<CloneLock>) -> Result<Self> {
        let stored = register_clone(storage, &lock, MissingChunkPolicy::Download)?;
        let workspace = Workspace::clone(&*storage.get_cache().load_workspace(stored)?);
        Ok(Self::new(storage, lock, workspace.state.clone(), workspace))
    }

    /// Starts a change from `saved_state`, the clone's state under `lock`, to `workspace`.
    pub fn new(
        storage: &CloneStorage,
        lock: Arc<CloneLock>,
        saved_state: CloneState,
        workspace: Workspace,
    ) -> Self {
        let oldest_version = get_oldest_version(&workspace);
        Self {
            storage: storage.clone(),
            oldest_version,
            saved_version: get_current_version(&workspace),
            workspace,
            saved_state,
            may_have_pushed: false,
            is_claiming: false,
            lock: Some(lock),
            earlier_guards: Vec::new(),
        }
    }

    /// Makes the workspace the clone's durable state. Without a change, this writes nothing.
    pub fn save(&mut self) -> Result<()> {
        let result = self.write_workspace();
        result.map_err(|error| self.convert_error(error))?;
        self.may_have_pushed |= self.saved_state.has_push_in_doubt();
        Ok(())
    }

    /// Like [`Update::save`], after commits were marked as in doubt. If nothing else has changed, the
    /// marks may not be synced, and their loss then makes all unacknowledged commits in doubt.
    pub fn save_push_mark(&mut self) -> Result<()> {
        let has_changes = self.has_unsaved_changes()?;
        let annotation = encode_annotation(&self.saved_state, &self.workspace.state);
        let (Some(annotation), Some(lock), true) = (annotation, &self.lock, has_changes) else {
            return self.save();
        };
        let result =
            lock.require_fetches(&self.saved_state).and_then(|()| lock.annotate_state(&annotation));
        result.map_err(|error| self.convert_error(error.into()))?;
        self.storage.get_cache().write_count.fetch_add(1, Ordering::Relaxed);
        (self.saved_state, self.may_have_pushed) = (self.workspace.state.clone(), true);
        Ok(())
    }

    /// Runs `call` without the lock and the write guards, and continues from the state that the
    /// clone has afterwards. Unsaved changes are lost.
    pub fn run_unlocked<T>(&mut self, call: impl FnOnce() -> T) -> Result<T> {
        (self.lock, self.earlier_guards) = (None, Vec::new());
        let value = call();
        let Self { oldest_version, may_have_pushed, is_claiming, .. } = *self;
        let lock = match is_claiming {
            true => CloneLock::acquire_despite_claim(&self.storage, || Ok(())),
            false => CloneLock::acquire(&self.storage),
        };
        let resumed = lock.and_then(|lock| Self::load(&self.storage, lock));
        let resumed = resumed.map_err(|error| self.convert_error(error))?;
        *self = Self { oldest_version, may_have_pushed, is_claiming, ..resumed };
        Ok(value)
    }

    /// Continues from the clone's saved state.
    pub fn discard_unsaved_changes(&mut self) -> Result<()> {
        let cache = self.storage.get_cache();
        self.workspace = Workspace::clone(&*cache.load_workspace(cache.read_state()?)?);
        Ok(())
    }

    /// Holds `guards` for as long as the lock, so that their chunks stay until they are pinned.
    pub fn keep_guards(&mut self, guards: impl IntoIterator<Item = WriteGuard>) {
        self.earlier_guards.extend(guards);
    }

    /// Returns whether the workspace differs from the clone's saved state.
    pub fn has_unsaved_changes(&mut self) -> Result<bool> {
        self.workspace.store_objects().map_err(|error| self.convert_error(error))?;
        Ok(self.workspace.state != self.saved_state)
    }

    fn convert_error(&self, error: Error) -> Error {
        if self.may_have_pushed { error.into_in_doubt() } else { error }
    }

    fn write_workspace(&mut self) -> Result<()> {
        let Some(lock) = &self.lock else {
            return Err(Error::refuse(ErrorCode::Internal, "cannot save a clone without its lock"));
        };
        self.workspace.store_objects()?;
        self.workspace.require_applicable_claim(&self.saved_state)?;
        if self.workspace.state.mode.is_lazy {
            lock.require_fetches(&self.saved_state)?;
            // A repair replaces a state that cannot be loaded.
            let saved = self.storage.get_cache().load_workspace(lock.get_stored_state()).ok();
            self.workspace.retain_delivery_inputs(saved.as_deref())?;
        }
        // The workspace may have been replaced by a copy from before the last save.
        self.workspace.state.ancestry.generation = self.saved_state.ancestry.generation;
        if self.workspace.state != self.saved_state {
            // This never causes a write of its own, and a record that stays is skipped by its receipt.
            self.workspace.remove_delivered_outcomes(&self.storage).ok();
        }
        // Another chain of migrations shares the published ones.
        let (version, chain_hash) = self.saved_version;
        let common_version = match self.workspace.get_head().has_version(version, chain_hash) {
            true => version,
            false => version.min(self.saved_state.branch.published_version),
        };
        mark_copied_tables(&self.storage, &self.workspace, common_version)?;
        let Workspace { stores, state, .. } = &mut self.workspace;
        if *state != self.saved_state {
            let get_mount_id = || self.storage.get_state_file().get_mount_id();
            let mount_id =
                self.storage.get_options().defers_push_marks.then(get_mount_id).flatten();
            state.delivery.select_mark_storage(mount_id, get_mount_id);
        }
        save_state(&self.storage, lock, stores, &self.saved_state, state)?;
        self.saved_state = state.clone();
        self.saved_version = get_current_version(&self.workspace);
        // A query takes no lock, so it can have marked a table during the save.
        mark_copied_tables(&self.storage, &self.workspace, common_version).ok();
        Ok(())
    }

    /// Saves, releases the lock, and starts garbage collection if it is due. After a failure of
    /// [`Update::run_unlocked`] it does nothing.
    pub fn finish(mut self) -> Result<()> {
        if self.lock.is_none() {
            return Ok(());
        }
        self.save()?;
        let Self { storage, workspace, oldest_version, lock, earlier_guards, .. } = self;
        let has_grown_stores = lock.as_ref().is_some_and(|lock| lock.has_grown_stores());
        drop((lock, earlier_guards));
        let has_released_version = get_oldest_version(&workspace) > oldest_version;
        if has_released_version {
            release_version(&workspace.stores, oldest_version, storage.get_options().lease_timeout);
        }
        let has_request = workspace.stores.mirror_store.has_compaction_request();
        if has_grown_stores || has_released_version || has_request {
            storage.collect_garbage_if_due(&workspace.stores);
        }
        Ok(())
    }
}

fn get_current_version(workspace: &Workspace) -> (SchemaVersion, ChainHash) {
    (workspace.get_head().get_version(), workspace.get_head().get_chain_hash())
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
