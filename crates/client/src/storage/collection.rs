//! Decides when a garbage collection starts, and who runs it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anabranch_base::{Record, decode_prefix};
use anabranch_table::SchemaVersion;

use super::registration::get_leased_version;
use super::{CloneLock, CloneState, CloneStorage, Stores};
use crate::{GarbageCollector, Result};

pub(super) struct CollectionScheduler {
    collector: GarbageCollector,
    is_thread_running: Arc<AtomicBool>,
}

impl CollectionScheduler {
    pub fn new(collector: GarbageCollector) -> Self {
        Self { collector, is_thread_running: Arc::default() }
    }

    /// A failure here only postpones the collection, so it is not an error of the write that has
    /// already succeeded.
    pub fn start_if_due(&self, storage: &CloneStorage, stores: &Stores) {
        // A fetch grows the store without saving a state.
        if stores.get_own_store().has_deferred_removal().unwrap_or(false)
            && let Ok(Some(lock)) = CloneLock::try_acquire(storage, Duration::ZERO)
        {
            remove_collected_segments(&lock);
        }
        let is_due = || stores.take_due_maintenance();
        match &self.collector {
            GarbageCollector::External(start) if is_due() => start(storage.get_directory()),
            GarbageCollector::Thread
                if !self.is_thread_running.load(Ordering::Acquire)
                    && is_due()
                    && !self.is_thread_running.swap(true, Ordering::AcqRel) =>
            {
                let (storage, is_running) = (storage.clone(), Arc::clone(&self.is_thread_running));
                std::thread::spawn(move || {
                    storage.get_maintenance().collect_due_garbage(&storage).ok();
                    is_running.store(false, Ordering::Release);
                });
            }
            _ => {}
        }
    }
}

/// Removes the segments that a background collection has left in the clone's own store, if the saved state
/// descends from the one that it marked. After a failure they stay.
pub(super) fn remove_collected_segments(lock: &CloneLock) {
    lock.stores.get_own_store().remove_deferred_segments(&lock.get_stored_state()).ok();
}

/// Returns the lock that `acquire` takes, after freeing the space of the segments that a background collection
/// has left, because the write may need it.
pub(crate) fn acquire_write_lock(
    storage: &CloneStorage,
    acquire: impl Fn() -> Result<Arc<CloneLock>>,
) -> Result<Arc<CloneLock>> {
    let lock = acquire()?;
    if !lock.stores.get_own_store().has_deferred_removal().unwrap_or(false) {
        return Ok(lock);
    }
    remove_collected_segments(&lock);
    // The space stays allocated while the views of the cache or the lock have those segments open.
    storage.get_cache().close_removed_segments();
    drop(lock);
    acquire()
}

/// Makes a collection due if no clone of the store is still on `version`. The live size then
/// shrinks by up to a copy of the database, although the store does not grow.
pub(super) fn release_version(stores: &Stores, version: SchemaVersion, lease_timeout: Duration) {
    if list_clone_versions(stores, lease_timeout).is_ok_and(|it| it.first() > Some(&version)) {
        stores.shared.request_garbage_collection().ok();
    }
}

/// Returns the versions of remotes that the clones of the store continue.
pub(crate) fn list_clone_versions(
    stores: &Stores,
    lease_timeout: Duration,
) -> Result<BTreeSet<SchemaVersion>> {
    let states = stores.shared.read_pinned_payloads()?.into_iter();
    let states = states.filter_map(|payload| CloneState::from_record(&payload).ok());
    let payloads = stores.shared.read_lease_payloads(lease_timeout)?.into_iter().flatten();
    let leased_versions =
        payloads.filter_map(|payload| decode_prefix("lease payload", &payload).ok());
    Ok(states.map(|state| get_leased_version(&state)).chain(leased_versions).flatten().collect())
}
