//! Removes the chunks that no clone needs. Writers start it when it is due; it blocks nobody.

use std::sync::atomic::Ordering;
use std::time::Duration;

use anabranch_base::{Record, decode};
use anabranch_store::{ChunkStore, GcOptions};
use anabranch_table::SchemaVersion;

use crate::storage::{
    CloneState, MissingChunkPolicy, Stores, get_leased_version, try_register_clone,
};
use crate::sync::list_mirrors;
use crate::upgrade::RunCache;
use crate::{GarbageCollector, Repository, Result};

/// The rate at which an automatic collection copies, which leaves the disk to syncs.
const AUTOMATIC_BYTES_PER_SECOND: u64 = 100 << 20;
/// How long an automatic collection waits for commands and followers to close removed segments.
const AUTOMATIC_READER_TIMEOUT: Duration = Duration::from_secs(3);

/// What a garbage collection did, or would do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GarbageReport {
    /// The size of the clone's stores before.
    pub bytes_before: u64,
    /// Their size afterwards.
    pub bytes_after: u64,
}

impl Repository {
    /// Compacts the clone's stores as far as possible. With `is_dry_run`, only estimates the result.
    pub fn collect_garbage(&self, is_dry_run: bool) -> Result<GarbageReport> {
        let options = GcOptions {
            dry_run: is_dry_run,
            is_exhaustive: true,
            // The last write may have started an automatic collection.
            collector_timeout: self.get_options().lock_timeout,
            ..GcOptions::default()
        };
        self.collect_stores(options, false)
    }

    /// Collects, at a limited rate, those of the clone's stores that have enough garbage.
    pub fn collect_due_garbage(&self) -> Result<GarbageReport> {
        let max_bytes_per_second = Some(AUTOMATIC_BYTES_PER_SECOND);
        let options = GcOptions {
            max_bytes_per_second,
            reader_timeout: AUTOMATIC_READER_TIMEOUT,
            ..GcOptions::default()
        };
        self.collect_stores(options, true)
    }

    fn collect_stores(&self, options: GcOptions, is_automatic: bool) -> Result<GarbageReport> {
        try_register_clone(self, MissingChunkPolicy::Postpone)?;
        // The handles are temporary, because a view would keep the removed segments open.
        let (stores, lease_timeout) = (self.get_stores(), self.get_options().lease_timeout);
        if !options.dry_run {
            release_unused_caches(
                &Stores { shared: stores.shared.reopen()?.into(), ..stores.clone() },
                lease_timeout,
            )?;
        }
        let read_roots = || self.get_state_file().read_roots();
        let mut report = GarbageReport::default();
        for store in stores.list_stores() {
            if is_automatic && !store.reopen()?.should_collect_garbage()? {
                continue;
            }
            let is_private = !std::ptr::eq(store, &*stores.shared);
            let lower_layer = is_private.then_some(&*stores.shared as &dyn ChunkStore);
            let options =
                GcOptions { extra_roots: Some(&read_roots), lower_layer, lease_timeout, ..options };
            let collected = store.collect_garbage(&options)?;
            report.bytes_before += collected.bytes_before;
            report.bytes_after += collected.bytes_after;
        }
        Ok(report)
    }

    /// Makes a collection due if no clone of the store is still on `version`. The live size then
    /// shrinks by up to a copy of the database, although the store does not grow.
    pub(crate) fn release_version(&self, stores: &Stores, version: SchemaVersion) {
        let oldest = find_oldest_version(stores, self.get_options().lease_timeout);
        if oldest.is_ok_and(|oldest| oldest > Some(version)) {
            stores.shared.request_garbage_collection().ok();
        }
    }

    /// The caller holds no write guard. A failure here only postpones the collection, so it is not
    /// an error of the write that has already succeeded.
    pub(crate) fn collect_garbage_if_due(&self, stores: &Stores) {
        let collector = &self.get_options().garbage_collector;
        if matches!(collector, GarbageCollector::Manual) {
            return;
        }
        let is_due =
            stores.list_stores().any(|store| store.should_collect_garbage().unwrap_or(false));
        match collector {
            GarbageCollector::External(start) if is_due => start(self.get_directory()),
            GarbageCollector::Thread
                if is_due && !self.get_garbage_collection_flag().swap(true, Ordering::AcqRel) =>
            {
                let repository = self.clone();
                std::thread::spawn(move || {
                    repository.collect_due_garbage().ok();
                    repository.get_garbage_collection_flag().store(false, Ordering::Release);
                });
            }
            _ => {}
        }
    }
}

/// Returns the oldest version of a remote that a clone of the store continues.
fn find_oldest_version(stores: &Stores, lease_timeout: Duration) -> Result<Option<SchemaVersion>> {
    let states = stores.shared.read_pinned_payloads()?.into_iter();
    let states = states.filter_map(|payload| CloneState::from_record(&payload).ok());
    let payloads = stores.shared.read_lease_payloads(lease_timeout)?.into_iter().flatten();
    let leased_versions = payloads.filter_map(|payload| decode("lease payload", &payload).ok());
    Ok(states.map(|state| get_leased_version(&state)).chain(leased_versions).flatten().min())
}

/// Drops the mirrors and the migration results of versions that every clone of the store has left.
fn release_unused_caches(stores: &Stores, lease_timeout: Duration) -> Result<()> {
    let Some(oldest) = find_oldest_version(stores, lease_timeout)? else { return Ok(()) };
    for (name, range) in list_mirrors(stores)? {
        if range.oldest < oldest {
            stores.shared.delete_reference(&name)?;
        }
    }
    RunCache::release_through(stores, oldest)
}
