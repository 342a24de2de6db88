//! Removes the chunks that no clone needs. Writers start it when it is due; it blocks no read or write.

use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_mirror::{
    RunCache, compact_mirrors, remove_mirrors, remove_retired_versions, remove_superseded_mirrors,
    remove_unused_mirrors,
};
use anabranch_store::{ChunkStore, GcOptions, Pin};

use crate::storage::{
    CloneStorage, MissingChunkPolicy, PIN_ID, Stores, find_store_upstreams, list_clone_versions,
    require_own_files, require_shareable_store, require_sole_owner, try_register_clone,
};
use crate::{Error, Result};

/// The rate at which an automatic collection copies, which leaves a quarter of a cloud disk to syncs.
const AUTOMATIC_BYTES_PER_SECOND: u64 = 90 << 20;
/// How long an automatic collection waits for commands and fetch daemons to close removed segments.
const AUTOMATIC_READER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long it waits for them before it leaves the remaining copies to a later collection.
const AUTOMATIC_BLOCKED_COPY_TIMEOUT: Duration = Duration::from_secs(30);

/// What a garbage collection did, or would do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GarbageReport {
    /// The size of the clone's stores before.
    pub bytes_before: u64,
    /// Their size afterwards.
    pub bytes_after: u64,
}

/// Implements [`crate::Repository::collect_garbage`].
pub(crate) fn collect_garbage(storage: &CloneStorage, is_dry_run: bool) -> Result<GarbageReport> {
    let options = GcOptions {
        dry_run: is_dry_run,
        is_exhaustive: true,
        // The last write may have started an automatic collection.
        collector_timeout: storage.get_options().lock_timeout,
        ..GcOptions::default()
    };
    collect_stores(storage, options, Trigger::Request)
}

/// Why a collection runs.
#[derive(Clone, Copy, PartialEq)]
enum Trigger {
    Request,
    Growth,
    /// Like `Growth`, in a process that outlives its command. The user may then be copying or restoring the
    /// clone, so no segment of its own store is removed and no reference there gets new chunks.
    GrowthAfterExit,
}

/// Implements [`crate::Repository::collect_due_garbage`].
pub(crate) fn collect_due_garbage(
    storage: &CloneStorage,
    is_detached: bool,
) -> Result<GarbageReport> {
    let max_bytes_per_second = Some(AUTOMATIC_BYTES_PER_SECOND);
    let options = GcOptions {
        max_bytes_per_second,
        reader_timeout: AUTOMATIC_READER_TIMEOUT,
        blocked_copy_timeout: Some(AUTOMATIC_BLOCKED_COPY_TIMEOUT),
        ..GcOptions::default()
    };
    let trigger = if is_detached { Trigger::GrowthAfterExit } else { Trigger::Growth };
    collect_stores(storage, options, trigger)
}

fn collect_stores(
    storage: &CloneStorage,
    options: GcOptions,
    trigger: Trigger,
) -> Result<GarbageReport> {
    // An earlier release may have created this clone on a store that cannot be shared.
    let directory = storage.get_stores().shared.directory().to_owned();
    require_shareable_store(&storage.get_options().file_system, &directory)?;
    require_own_files(&*storage.get_options().file_system, storage.get_state_file())?;
    try_register_clone(storage, MissingChunkPolicy::Postpone)?;
    // The handles are temporary, because a view would keep the removed segments open.
    let (stores, lease_timeout) = (storage.get_stores(), storage.get_options().lease_timeout);
    require_visible_owner(&stores)?;
    require_sole_owner(&stores)?;
    if !options.dry_run {
        let stores = stores.reopen(storage.get_options())?;
        release_unused_caches(storage, &stores, lease_timeout)?;
        if trigger != Trigger::GrowthAfterExit || stores.private.is_some() {
            match compact_mirrors(&stores.mirror_store) {
                // The collection may free the space that the next compaction needs.
                Err(error) if error.get_code() == ErrorCode::DiskFull => {}
                result => result?,
            }
        }
    }
    let read_roots = || storage.get_state_file().read_roots();
    let mut report = GarbageReport::default();
    // The store inside the clone is the first.
    for (index, store) in stores.list_stores().enumerate() {
        let defers_removal = trigger == Trigger::GrowthAfterExit && index == 0;
        // A fetch daemon can start a collection without any write to this clone.
        if trigger != Trigger::Request && !store.reopen()?.should_collect_garbage()?
            || defers_removal && store.has_deferred_removal()?
        {
            continue;
        }
        let is_private = !std::ptr::eq(store, &*stores.shared);
        let lower_layer = is_private.then_some(&*stores.shared as &dyn ChunkStore);
        let options = GcOptions {
            extra_roots: Some(&read_roots),
            lower_layer,
            lease_timeout,
            deferral_owner: defers_removal.then(|| storage.get_state_file()),
            ..options
        };
        let collected = store.collect_garbage(&options)?;
        report.bytes_before += collected.bytes_before;
        report.bytes_after += collected.bytes_after;
    }
    Ok(report)
}

/// Fails if the shared store is the own store of a clone whose pin does not resolve. That clone
/// reaches the store through a symbolic link or a mount, and has no other copy of its work.
fn require_visible_owner(stores: &Stores) -> Result<()> {
    let is_unresolved = |pin: &Pin| pin.id == PIN_ID && !pin.is_alive;
    if stores.private.is_none() || !stores.shared.list_pins()?.iter().any(is_unresolved) {
        return Ok(());
    }
    let directory = stores.shared.directory().display();
    Err(Error::refuse_with_hint(
        ErrorCode::Usage,
        format!(
            "{directory} was moved or copied out of a clone whose unpushed work it may hold, and \
             that clone is not visible from here"
        ),
        format!(
            "run `anabranch gc` in that clone; if no clone has this store as `.anabranch/store` any \
             more, remove {directory}/pins/{PIN_ID}.path and repeat the command"
        ),
    ))
}

/// Drops the mirrors and the migration results of branches and versions that no clone of the store uses.
fn release_unused_caches(
    storage: &CloneStorage,
    stores: &Stores,
    lease_timeout: Duration,
) -> Result<()> {
    remove_superseded_mirrors(&stores.mirror_store)?;
    if let Some(upstreams) = find_store_upstreams(storage, stores, lease_timeout)? {
        remove_unused_mirrors(&stores.mirror_store, &upstreams, lease_timeout)?;
    }
    let versions = list_clone_versions(stores, lease_timeout)?;
    let Some(&oldest) = versions.first() else { return Ok(()) };
    remove_retired_versions(&stores.mirror_store, &versions)?;
    remove_mirrors(&stores.mirror_store, |range| range.oldest < oldest)?;
    Ok(RunCache::release_through(&stores.mirror_store, oldest)?)
}
