//! Decides when a garbage collection starts, and who runs it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anabranch_base::{Record, decode, decode_prefix, encode};
use anabranch_protocol::CloneId;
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
            && let Ok(state) = lock.load_state()
        {
            remove_collected_segments(&lock, &state);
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

/// Returns what [`remove_collected_segments`] must know of the state before a collection.
/// The nonce distinguishes it from the tag in a backup, which can have the same ID and generation.
pub(crate) fn encode_deferral_tag(storage: &CloneStorage) -> Result<Vec<u8>> {
    let state = storage.read_state()?;
    let nonce = storage.get_options().file_system.generate_nonce();
    Ok(encode(&(state.id, state.ancestry.generation, nonce)))
}

/// Removes the segments that a background collection has left in the clone's own store, if the saved `state`
/// descends from the one that it marked. A restored state is older, or has a new ID. After a failure they stay.
pub(super) fn remove_collected_segments(lock: &CloneLock, state: &CloneState) {
    let is_descendant = |tag: &[u8]| {
        decode::<(CloneId, u64, u64)>("deferral tag", tag).is_ok_and(|(id, generation, _)| {
            id == state.id
                && generation <= state.ancestry.generation
                && state.location.matches(&lock.fingerprints.clone)
        })
    };
    lock.stores.get_own_store().remove_deferred_segments(is_descendant).ok();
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
    let Ok(state) = lock.load_state() else { return Ok(lock) };
    remove_collected_segments(&lock, &state);
    // The space stays allocated while the views of the cache or the lock have those segments open.
    storage.get_cache().close_removed_segments();
    drop(lock);
    acquire()
}

/// Makes a collection due if no clone of the store is still on `version`. The live size then
/// shrinks by up to a copy of the database, although the store does not grow.
pub(super) fn release_version(stores: &Stores, version: SchemaVersion, lease_timeout: Duration) {
    if find_oldest_version(stores, lease_timeout).is_ok_and(|oldest| oldest > Some(version)) {
        stores.shared.request_garbage_collection().ok();
    }
}

/// Returns the oldest version of a remote that a clone of the store continues.
pub(crate) fn find_oldest_version(
    stores: &Stores,
    lease_timeout: Duration,
) -> Result<Option<SchemaVersion>> {
    let states = stores.shared.read_pinned_payloads()?.into_iter();
    let states = states.filter_map(|payload| CloneState::from_record(&payload).ok());
    let payloads = stores.shared.read_lease_payloads(lease_timeout)?.into_iter().flatten();
    let leased_versions =
        payloads.filter_map(|payload| decode_prefix("lease payload", &payload).ok());
    Ok(states.map(|state| get_leased_version(&state)).chain(leased_versions).flatten().min())
}
