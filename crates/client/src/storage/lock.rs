//! The lock of a clone's writers, and the writes of the state file that it permits.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anabranch_base::{ErrorCode, Record};
use anabranch_store::{Lease, Lock, RetainedBuffers, State, StoreError, WriteGuard};
use parking_lot::Mutex;

use super::cache::{Fingerprints, load_state};
use super::identity::require_own_files;
use super::lease_payload::{encode_lease_payload, may_differ_in_upstreams};
use super::pin_check::find_unpinned_chunk;
use super::push_mark::decode_state;
use super::registration::get_leased_version;
use super::{CloneState, CloneStorage, Stores};
use crate::{Error, Result};

/// The lock of the clone's own store that a claim holds while it has released the clone's lock.
const CLAIM_LOCK: &str = "claim";

/// Excludes the other writers of a clone, and holds the write guards of its stores.
pub(crate) struct CloneLock {
    pub stores: Stores,
    pub(super) fingerprints: Fingerprints,
    storage: CloneStorage,
    /// The newest state. Only this lock's holder can change it.
    stored: Mutex<Arc<State>>,
    /// Whether a written state has new chunks in a store.
    has_grown_stores: AtomicBool,
    /// The handle's number of failed fetches when the lock was taken.
    fetch_failure_count: u64,
    /// A transaction that started on an older state may refer to the chunks in these.
    _buffers: RetainedBuffers,
    _lock: Lock,
    _guards: Vec<WriteGuard>,
}

impl CloneLock {
    /// Waits for the lock and for a running claim, for at most the configured timeout.
    pub fn acquire(storage: &CloneStorage) -> Result<Arc<Self>> {
        Self::acquire_unless(storage, || Ok(()))
    }

    /// Like [`Self::acquire`], but stops waiting once `check_cancellation` fails.
    pub fn acquire_unless(
        storage: &CloneStorage,
        check_cancellation: impl Fn() -> Result<()>,
    ) -> Result<Arc<Self>> {
        Self::wait_for_lock(storage, true, check_cancellation)
    }

    /// Like [`Self::acquire_unless`], for the running claim itself or a change that need not follow it.
    pub fn acquire_despite_claim(
        storage: &CloneStorage,
        check_cancellation: impl Fn() -> Result<()>,
    ) -> Result<Arc<Self>> {
        Self::wait_for_lock(storage, false, check_cancellation)
    }

    /// Takes the lock that marks the claim in the clone's state as running, so that writers wait for it.
    pub fn lock_claims(stores: &Stores, timeout: Duration) -> Result<Option<Lock>> {
        Ok(stores.get_own_store().lock_with_timeout(CLAIM_LOCK, timeout)?)
    }

    /// Returns whether a claim has released this lock and still waits for the remote.
    pub fn is_claim_running(&self) -> Result<bool> {
        // A repair must be able to lock a clone whose state cannot be decoded.
        let state = decode_state(&self.get_stored_state());
        Ok(state.is_ok_and(|state| state.delivery.claim_in_doubt.is_some())
            && Self::lock_claims(&self.stores, Duration::ZERO)?.is_none())
    }

    fn wait_for_lock(
        storage: &CloneStorage,
        follows_claim: bool,
        check_cancellation: impl Fn() -> Result<()>,
    ) -> Result<Arc<Self>> {
        const CHECK_INTERVAL: Duration = Duration::from_millis(100);
        let (timeout, start_time) = (storage.get_options().lock_timeout, std::time::Instant::now());
        loop {
            let remaining = timeout.saturating_sub(start_time.elapsed());
            let interval = remaining.min(CHECK_INTERVAL);
            if let Some(lock) = Self::try_acquire(storage, interval)? {
                if !follows_claim || !lock.is_claim_running()? {
                    return Ok(lock);
                }
                drop(lock);
                Self::lock_claims(&storage.get_stores(), interval)?;
            }
            if remaining <= CHECK_INTERVAL {
                let message =
                    format!("another process has been writing to this clone for {timeout:?}");
                return Err(Error::refuse(ErrorCode::Unavailable, message));
            }
            check_cancellation()?;
        }
    }

    /// Returns `None` if the lock is still held after `timeout`.
    pub fn try_acquire(storage: &CloneStorage, timeout: Duration) -> Result<Option<Arc<Self>>> {
        let Some(lock) = storage.get_state_file().lock(timeout)? else { return Ok(None) };
        require_own_files(&*storage.get_options().file_system, storage.get_state_file())?;
        let fingerprints = storage.get_cache().revalidate(storage.get_options())?;
        let stores = storage.get_stores();
        Ok(Some(Arc::new(Self {
            _guards: stores.begin_write()?,
            _buffers: stores.chunks.get_siblings().retain_buffers(),
            stored: storage.get_cache().read_state()?.into(),
            storage: storage.clone(),
            has_grown_stores: false.into(),
            fetch_failure_count: storage
                .get_cache()
                .get_any_source()
                .get_failures()
                .get_failure_count(),
            stores,
            fingerprints,
            _lock: lock,
        })))
    }

    pub(super) fn get_stored_state(&self) -> Arc<State> {
        Arc::clone(&self.stored.lock())
    }

    /// Returns the clone's state, whose chunks are then readable through `self.stores`.
    pub fn load_state(&self) -> Result<CloneState> {
        load_state(&self.stores, &self.get_stored_state())
    }

    pub(super) fn has_grown_stores(&self) -> bool {
        self.has_grown_stores.load(Ordering::Relaxed)
    }

    /// Fails if a fetch has failed, on which a new state could depend.
    pub(super) fn require_fetches(&self, old_state: &CloneState) -> Result<(), StoreError> {
        let failures = self.storage.get_cache().get_any_source().get_failures();
        // The new state could refer to chunks that the operation has left on the remote.
        if !old_state.mode.is_lazy && failures.has_operation() {
            let message =
                "`fetch --complete` has made this a full clone meanwhile; repeat the command";
            return Err(StoreError::External {
                code: ErrorCode::Cancelled,
                message: message.into(),
            });
        }
        failures.require_no_failure(self.fetch_failure_count)
    }

    /// Gives the clone's state the unsynced `annotation`.
    pub(super) fn annotate_state(&self, annotation: &[u8]) -> Result<(), StoreError> {
        let mut stored = self.stored.lock();
        let annotated = self.storage.get_state_file().annotate(&stored, annotation)?;
        *stored = self.storage.get_cache().set_state(annotated);
        Ok(())
    }

    /// Durably replaces `old_state`, whose inline chunks have been loaded, by `state` and its chunks.
    pub(super) fn write_state(
        &self,
        stores: &Stores,
        old_state: &CloneState,
        state: &mut CloneState,
    ) -> Result<(), StoreError> {
        self.require_fetches(old_state)?;
        let (state_file, mut stored) = (self.storage.get_state_file(), self.stored.lock());
        // A mark that has outlasted its request is synced, because a failed writeback could undo it.
        if state == old_state && !has_unsynced_mark(&stored, state) {
            // A process that was killed before its sync may have made the same change.
            return state_file.make_durable(&stored);
        }
        state.ancestry.generation = old_state.ancestry.generation + 1;
        let [old_lease, lease] =
            [old_state, state].map(|state| (state.list_shared_roots(), get_leased_version(state)));
        let is_lease_current = lease == old_lease && !may_differ_in_upstreams(old_state, state);
        let lease_payload = (stores.private.is_some() && !is_lease_current)
            .then(|| encode_lease_payload(stores.get_nodes(), state));
        let annotation = state.delivery.get_initial_annotation();
        let written =
            stores.chunks.write_state(&state.list_roots(), &state.to_record(), |contents| {
                let write = || state_file.replace_annotated(&stored, contents, annotation);
                match &lease_payload {
                    None => write(),
                    Some(payload) => {
                        Lease::new(&stores.shared, state_file).update(&lease.0, payload, write)
                    }
                }
            })?;
        if let Some(report_chunk) = &self.storage.get_options().unpinned_chunk_callback {
            find_unpinned_chunk(stores, state, &written).into_iter().for_each(&**report_chunk);
        }
        // A state without inline chunks may have spilled them.
        let has_grown = lease != old_lease || written.inline_chunks.get_length() == 0;
        self.has_grown_stores.fetch_or(has_grown, Ordering::Relaxed);
        *stored = self.storage.get_cache().set_state(written);
        Ok(())
    }
}

fn has_unsynced_mark(stored: &State, state: &CloneState) -> bool {
    state.delivery.permits_annotation()
        && stored.annotation != state.delivery.get_initial_annotation()
}
