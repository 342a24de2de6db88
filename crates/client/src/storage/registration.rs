//! Registers a clone with its store after it was created, copied, moved, restored or upgraded, or
//! after the same happened to the store.
//!
//! A registered clone has its own ID, and a store that holds and keeps its chunks. Every write
//! first ensures that under the clone's lock. Each step below can be repeated, and the state records
//! the clone's location last, so a registration can be killed at any point.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_base::{ErrorCode, Record};
use anabranch_store::{
    ChunkStore, CopyOptions, Lease, LeaseStatus, State, StateFile, copy_missing_chunks,
};
use anabranch_table::SchemaVersion;

use super::cache::Fingerprints;
use super::identity::{relocate_clone, require_own_files};
use super::inherited_changes::stash_inherited_edits;
use super::lease_payload::encode_lease_payload;
use super::push_mark::{mark_all_in_doubt, restore_lost_mark};
use super::store_owners::mark_copied_link;
use super::{CloneLock, CloneState, CloneStorage, Fingerprint, SavedBranches, Stores};
use crate::Result;

/// The ID of a clone's pin in a store of its own, which other clones can name as their shared store.
pub(crate) const PIN_ID: &str = "clone";

/// How often a reader that waits for the clone's lock tests whether the holder has registered.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What a registration does if the shared store may lack chunks of the clone.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum MissingChunkPolicy {
    Download,
    /// Leaves the clone unregistered.
    Postpone,
}

/// Registers the clone if necessary, and returns its state.
pub(crate) fn register_clone(
    storage: &CloneStorage,
    lock: &Arc<CloneLock>,
    policy: MissingChunkPolicy,
) -> Result<Arc<State>> {
    let (stores, state_file) = (&lock.stores, storage.get_state_file());
    let stored = lock.get_stored_state();
    let status = check_registration(stores, state_file, &stored, &lock.fingerprints)?;
    match status {
        LeaseStatus::Valid => return Ok(stored),
        LeaseStatus::RenewalDue => {
            return Ok(Lease::new(&stores.shared, state_file).renew().map(|()| stored)?);
        }
        // Restoring a clone in place also overwrites a store that is inside it.
        LeaseStatus::Inherited if stores.shared.find_unverified_fingerprint()?.is_none() => {}
        LeaseStatus::Inherited | LeaseStatus::Absent | LeaseStatus::StoreOverwritten => {
            let state = lock.load_state()?;
            // If the clone is where it was, then it is the store that has changed.
            if status == LeaseStatus::Absent && state.location.matches(&lock.fingerprints.clone)
                || stores.shared.find_unverified_fingerprint()?.is_some()
            {
                if policy == MissingChunkPolicy::Postpone {
                    return Ok(stored);
                }
                storage.get_maintenance().remove_damaged_caches(stores)?;
            }
            match (has_shared_chunks(stores, &state)?, policy) {
                (true, _) => {}
                (false, MissingChunkPolicy::Download) => {
                    storage.get_maintenance().rebuild_branches(storage, lock)?
                }
                (false, MissingChunkPolicy::Postpone) => return Ok(stored),
            }
        }
    }
    register_complete_clone(storage, lock)?;
    Ok(lock.get_stored_state())
}

/// Registers a clone whose chunks are known to be in its stores.
pub(crate) fn register_complete_clone(storage: &CloneStorage, lock: &CloneLock) -> Result<()> {
    let (stores, state_file) = (&lock.stores, storage.get_state_file());
    state_file.make_durable(&lock.get_stored_state())?;
    let (old_state, fingerprint) =
        (lock.load_state()?, Fingerprint::create(&*stores.file_system, state_file)?);
    match &stores.private {
        Some(private) => {
            // This identifies a private store that is moved out of its clone.
            private.register_pin(PIN_ID, state_file)?;
            Lease::new(&stores.shared, state_file).acquire(
                &old_state.list_shared_roots(),
                &encode_lease_payload(stores.get_nodes(), &old_state),
            )?;
        }
        None => {
            stores.shared.create_fingerprint()?;
            stores.shared.register_pin(PIN_ID, state_file)?;
        }
    }
    if old_state.location.was_copied_to(&fingerprint) {
        mark_copied_link(stores)?;
    }
    stores.shared.remove_version_1_pins(state_file)?;
    storage.get_cache().forget_fingerprints();
    let mut state = old_state.clone();
    restore_lost_mark(stores.get_nodes(), state_file, &mut state)?;
    if state.location.may_be_copied_to(&fingerprint) {
        mark_all_in_doubt(stores.get_nodes(), &mut state)?;
        match stash_inherited_edits(storage, stores, &state) {
            // `reset --hard` must still be able to discard damaged edits.
            Err(error) if is_data_loss(error.get_code()) => {}
            result => state = result?,
        }
    }
    let saved = state.saved_branches.map(|(object, _)| stores.get_nodes().get_object(&object));
    let has_push_in_doubt = state.has_push_in_doubt()
        || state.delivery.list_unsettled_upstreams().next().is_some()
        || saved.transpose()?.is_some_and(|SavedBranches(branches)| {
            branches.values().any(|it| it.progress.has_commits_in_doubt())
        });
    relocate_clone(&mut state, fingerprint, has_push_in_doubt, &*stores.file_system);
    Ok(lock.write_state(stores, &old_state, &mut state)?)
}

/// Like [`register_clone`], for a reader. It waits for the lock only if chunks may be missing, and
/// continues if it cannot write, as on a full or read-only disk.
pub(crate) fn try_register_clone(
    storage: &CloneStorage,
    policy: MissingChunkPolicy,
) -> Result<Arc<State>> {
    let (options, start_time) = (storage.get_options(), Instant::now());
    loop {
        let fingerprints = storage.get_cache().revalidate(options)?;
        let stored = storage.get_cache().read_state()?;
        let status = check_registration(
            &storage.get_stores(),
            storage.get_state_file(),
            &stored,
            &fingerprints,
        )?;
        if status == LeaseStatus::Valid
            || require_own_files(&*options.file_system, storage.get_state_file()).is_err()
        {
            return Ok(stored);
        }
        let must_wait =
            status >= LeaseStatus::Absent && start_time.elapsed() < options.lock_timeout;
        let timeout = if must_wait { POLL_INTERVAL } else { Duration::ZERO };
        let register = |lock| register_clone(storage, &lock, policy);
        match CloneLock::try_acquire(storage, timeout)
            .and_then(|lock| lock.map(register).transpose())
        {
            Ok(Some(registered)) => return Ok(registered),
            Ok(None) if must_wait => {}
            Err(error) if !matches!(error.get_code(), ErrorCode::Io | ErrorCode::DiskFull) => {
                return Err(error);
            }
            _ => return storage.get_cache().read_state(),
        }
    }
}

/// Returns what the registration of the clone with the state `stored` lacks.
fn check_registration(
    stores: &Stores,
    state_file: &StateFile,
    stored: &State,
    fingerprints: &Fingerprints,
) -> Result<LeaseStatus> {
    let state = CloneState::from_record(&stored.payload)?;
    let mut status = match stores.private {
        Some(_) => Lease::new(&stores.shared, state_file)
            .check(&state.list_shared_roots(), fingerprints.store)?,
        None => LeaseStatus::Valid,
    };
    // A process of release 0.1.0 can link the state file again during the first registration.
    if !state.location.matches(&fingerprints.clone)
        || state_file.had_other_links() && stores.shared.has_version_1_pin(state_file)?
    {
        status = status.max(LeaseStatus::Inherited);
    }
    Ok(status)
}

/// Returns the version of a remote that the clone continues, which its lease records.
pub(super) fn get_leased_version(state: &CloneState) -> Option<SchemaVersion> {
    state.branch.upstream.as_ref().map(|_| state.branch.published_version)
}

/// Returns whether the shared store has every chunk that `state` needs there. They then stay for as
/// long as the caller holds its write guards. Subtrees of the store's references are not read.
pub(crate) fn has_shared_chunks(stores: &Stores, state: &CloneState) -> Result<bool> {
    if stores.private.is_none() {
        return Ok(true);
    }
    let references = stores.shared.list_references("")?;
    let complete_roots: Vec<_> = references.into_iter().map(|(_, hash)| hash).collect();
    let options = CopyOptions { complete_roots: &complete_roots, ..CopyOptions::default() };
    let (source, roots) = (stores.get_nodes().get_chunk_store(), state.list_shared_roots());
    match copy_missing_chunks(source, &*stores.shared as &dyn ChunkStore, &roots, &options) {
        Err(error) if is_data_loss(error.get_code()) => Ok(false),
        result => Ok(result.map(|_| true)?),
    }
}

pub(crate) fn is_data_loss(code: ErrorCode) -> bool {
    matches!(code, ErrorCode::Corrupt | ErrorCode::Missing)
}
