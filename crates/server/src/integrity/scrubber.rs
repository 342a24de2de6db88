//! Scrubs a running node's state, at a bounded rate.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_history::WriteIndex;
use anabranch_protocol::LeaseId;
use anabranch_store::{ChunkHash, ChunkStore, DiskStore, InventoryStatus, StoreError};
use parking_lot::Mutex;

use super::inspection::{InspectedStore, MAX_BATCH_LENGTH, find_damaged_chunk};
use crate::cluster_handle::ClusterHandle;
use crate::error::Result;
use crate::metrics::Metrics;
use crate::state_store::StateStore;
use crate::storage::{LeasePurpose, Storage, scrub_chunks};
use crate::task::{StopSignal, run_blocking};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The pause between the end of one routine scrub and the start of the next.
const SCRUB_INTERVAL: Duration = Duration::from_secs(3600);
/// How many times faster a scrub reads after a sign of damage.
const REQUESTED_RATE_FACTOR: u32 = 10;
/// The same while a routine scrub lists its next batch, during which it keeps a state from collection.
const LISTING_RATE_FACTOR: u32 = 50;

pub(crate) struct Scrubber {
    pub cluster: Arc<ClusterHandle>,
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
    pub metrics: Arc<Metrics>,
    pub stop_signal: StopSignal,
    pub chunks_per_second: NonZeroU32,
}

impl Scrubber {
    /// Runs until the runtime stops.
    pub async fn scrub_repeatedly(self: Arc<Self>) {
        let mut due_time = Instant::now();
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let damage = &self.storage.repairer.damage;
            if damage.is_scrub_requested()
                || Instant::now() >= due_time && self.cluster.is_serving()
            {
                match run_blocking(&self, Self::scrub_store).await {
                    Ok(()) => due_time = Instant::now() + SCRUB_INTERVAL,
                    Err(error) if error.get_code() == ErrorCode::Cancelled => {}
                    Err(error) => tracing::warn!(%error, "cannot scrub the store"),
                }
            }
        }
    }

    fn scrub_store(&self) -> Result<()> {
        let (storage, damage) = (&self.storage, &self.storage.repairer.damage);
        // Only a scrub that starts after the loss of a file shows that the loss is repaired.
        let lacks_inventory = storage.repair_lost_files()? == InventoryStatus::Absent;
        let (request_count, is_requested) =
            (damage.get_request_count(), damage.is_scrub_requested());
        let initial_state = self.states.get_applied();
        if initial_state.generation == 0 {
            // The state is not loaded yet, so its roots are unknown.
            return Err(StoreError::Cancelled.into());
        }
        let generation = initial_state.generation;
        drop(initial_state);
        let lost_chunks = match is_requested {
            true => self.repair_state()?,
            false => self.inspect_state().map(|()| BTreeSet::new())?,
        };
        // A file that was lost meanwhile may have held chunks that this scrub had already read.
        storage.repair_lost_files()?;
        let (disk, node) = (storage.get_disk(), self.cluster.get_node()?);
        let (_guard, state) = (disk.begin_write()?, self.states.get_applied());
        if state.generation != generation {
            return Err(StoreError::Cancelled.into());
        }
        // The last checkpoint may need damaged chunks that the state no longer does. If the state has
        // not changed since, there is no new one, and this writes the same objects again.
        let status = node.get_status();
        if status.applied_index == status.checkpoint_index {
            drop(state.persist(storage.get_nodes(), &mut Default::default()));
            disk.sync()?;
        } else if is_requested {
            node.request_checkpoint();
        }
        if lacks_inventory && is_requested {
            storage.create_inventory_after_scrub(request_count)?;
        }
        if !lost_chunks.is_empty() {
            let (chunk_count, first) = (lost_chunks.len(), lost_chunks.first());
            tracing::error!(
                chunk_count,
                ?first,
                "the store is damaged, and no peer has these chunks"
            );
        }
        damage.record_scrub(request_count, lost_chunks);
        if self.states.get_applied().generation != generation {
            damage.recheck_lost_chunks();
        }
        let chunk_count = self.metrics.scrub_progress.get();
        tracing::info!(chunk_count, "scrubbed the store");
        self.metrics.last_scrub_size.set(chunk_count);
        self.metrics.completed_scrubs.add(1);
        Ok(())
    }

    /// Repairs the current state and the dependencies of the log, and returns the chunks that no peer has.
    fn repair_state(&self) -> Result<BTreeSet<ChunkHash>> {
        let list_roots = || {
            let mut roots = self.storage.persist_state_trees(&self.states.get_applied())?;
            roots.extend(self.cluster.list_retained_roots()?.dependencies);
            Ok(roots)
        };
        let lost_chunks = self.run_paced_scrub(&list_roots)?;
        match !lost_chunks.is_empty() && self.rebuild_damaged_indexes()? {
            true => self.run_paced_scrub(&list_roots),
            false => Ok(lost_chunks),
        }
    }

    /// Runs a routine scrub. If that finds damage, it requests a repair and fails as cancelled.
    fn inspect_state(&self) -> Result<()> {
        let inspection = Inspection { pacer: Pacer::new(self), lease: Cell::default() };
        let Some(hash) = find_damaged_chunk(&inspection, MAX_BATCH_LENGTH)? else { return Ok(()) };
        tracing::warn!(%hash, "a scrub has found a damaged chunk");
        self.storage.repairer.damage.request_scrub();
        Err(StoreError::Cancelled.into())
    }

    /// Repairs the result of `list_roots` at the rate of a requested scrub.
    fn run_paced_scrub(
        &self,
        list_roots: &dyn Fn() -> Result<Vec<ChunkHash>>,
    ) -> Result<BTreeSet<ChunkHash>> {
        let pacer = Pacer::new(self);
        self.run_with_lease(list_roots, |roots, lease| {
            let pace = |chunk_count| {
                self.metrics.scrub_progress.set(chunk_count);
                pacer.wait_for_read(REQUESTED_RATE_FACTOR, Some(lease))
            };
            scrub_chunks(&self.storage, roots, 1, &pace)
        })
    }

    /// Calls `work` with the result of `list_roots`, and with the lease that keeps those roots meanwhile.
    fn run_with_lease<T>(
        &self,
        list_roots: &dyn Fn() -> Result<Vec<ChunkHash>>,
        work: impl FnOnce(&[ChunkHash], LeaseId) -> Result<T>,
    ) -> Result<T> {
        let guard = self.storage.get_disk().begin_write()?;
        let roots = list_roots()?;
        let lease = self.storage.leases.grant(LeasePurpose::Scrub, roots.clone());
        drop(guard);
        let result = work(&roots, lease);
        self.storage.leases.release(lease);
        result
    }

    /// Rebuilds each write index that lacks a chunk, and returns whether there was one.
    fn rebuild_damaged_indexes(&self) -> Result<bool> {
        let (storage, mut has_rebuilt) = (&self.storage, false);
        let ids: Vec<_> = self.states.get_applied().list_logs().map(|log| log.id).collect();
        for id in ids {
            let find_log =
                || self.states.get_applied().list_logs().find(|log| log.id == id).cloned();
            let list_roots = || {
                find_log()
                    .map_or(Ok(Vec::new()), |log| storage.persist_trees(log.index.get_stored()))
            };
            if self.run_paced_scrub(&list_roots)?.is_empty() {
                continue;
            }
            let _guard = storage.get_disk().begin_write()?;
            let Some(log) = find_log() else { continue };
            match WriteIndex::rebuild(storage.get_nodes(), &log.branch) {
                Ok(index) => {
                    tracing::warn!("rebuilt a damaged write index");
                    self.states.amend_log(id, &|log| log.index.adopt_flushed(&index));
                    has_rebuilt = true;
                }
                Err(error) => tracing::error!(%error, "cannot rebuild a damaged write index"),
            }
        }
        Ok(has_rebuilt)
    }
}

/// Limits the rate of the reads of one scrub.
struct Pacer<'a> {
    scrubber: &'a Scrubber,
    due_time: Mutex<Instant>,
}

impl<'a> Pacer<'a> {
    fn new(scrubber: &'a Scrubber) -> Self {
        Self { scrubber, due_time: Mutex::new(Instant::now()) }
    }

    /// Sleeps until `rate_factor` times the configured rate allows a read, and renews `lease`. It fails if
    /// the node is stopping or the lease has ended.
    fn wait_for_read(&self, rate_factor: u32, lease: Option<LeaseId>) -> Result<(), StoreError> {
        let Scrubber { storage, stop_signal, chunks_per_second, .. } = self.scrubber;
        let interval = Duration::from_secs(1) / chunks_per_second.get() / rate_factor;
        let (mut due_time, now) = (self.due_time.lock(), Instant::now());
        // Time that a slow disk has cost is not made up for by a burst.
        *due_time = now.max(*due_time + interval);
        std::thread::sleep(*due_time - now);
        if stop_signal.is_set() || lease.is_some_and(|lease| !storage.leases.renew(lease)) {
            return Err(StoreError::Cancelled);
        }
        Ok(())
    }
}

/// One routine scrub, which a request for a scrub ends.
struct Inspection<'a> {
    pacer: Pacer<'a>,
    /// The lease of the last listing.
    lease: Cell<Option<LeaseId>>,
}

impl Inspection<'_> {
    fn wait_for_read(&self, rate_factor: u32, lease: Option<LeaseId>) -> Result<()> {
        self.pacer.wait_for_read(rate_factor, lease)?;
        match self.pacer.scrubber.storage.repairer.damage.is_scrub_requested() {
            true => Err(StoreError::Cancelled.into()),
            false => Ok(()),
        }
    }
}

impl InspectedStore for Inspection<'_> {
    fn get_disk(&self) -> DiskStore {
        self.pacer.scrubber.storage.get_disk()
    }

    fn lease_roots<T>(&self, visit: impl FnOnce(&[ChunkHash]) -> Result<T>) -> Result<T> {
        let scrubber = self.pacer.scrubber;
        // A dependency of the log may still be being copied, and would be taken for a lost one.
        let list_roots = || scrubber.storage.persist_state_trees(&scrubber.states.get_applied());
        scrubber.run_with_lease(&list_roots, |roots, lease| {
            self.lease.set(Some(lease));
            visit(roots)
        })
    }

    fn pace_listing(&self) -> Result<()> {
        self.wait_for_read(LISTING_RATE_FACTOR, self.lease.get())
    }

    fn pace_read(&self, chunk_count: u64) -> Result<()> {
        self.pacer.scrubber.metrics.scrub_progress.set(chunk_count);
        self.wait_for_read(1, None)
    }
}
