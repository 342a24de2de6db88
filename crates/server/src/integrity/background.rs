//! One scrub of a running node's state, at a bounded rate.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anabranch_history::WriteIndex;
use anabranch_store::{ChunkHash, ChunkStore, InventoryStatus, StoreError};
use parking_lot::Mutex;

use super::scrub::scrub_chunks;
use crate::context::Context;
use crate::error::Result;
use crate::replica::list_retained_roots;
use crate::storage::LeasePurpose;

/// How many times faster a scrub reads after a sign of damage.
const REQUESTED_RATE_FACTOR: u32 = 10;

pub(super) fn scrub_store(context: &Context) -> Result<()> {
    let (storage, damage) = (&context.storage, &context.storage.repairer.damage);
    let (request_count, is_requested) = (damage.get_request_count(), damage.is_scrub_requested());
    // Only a scrub that starts after the loss of a file shows that the loss is repaired.
    let lacks_inventory = storage.get_disk().check_inventory()? == InventoryStatus::Absent;
    let initial_state = context.replica.get_state();
    if initial_state.generation == 0 {
        // The state is not loaded yet, so its roots are unknown.
        return Err(StoreError::Cancelled.into());
    }
    let list_roots = || {
        let mut roots = storage.persist_state_trees(&context.replica.get_state())?;
        // A routine scrub would take a dependency that is still being copied for a lost one.
        if is_requested {
            roots.extend(list_retained_roots(&context.cluster)?.dependencies);
        }
        Ok(roots)
    };
    let generation = initial_state.generation;
    drop(initial_state);
    let mut lost_chunks = run_paced_scrub(context, is_requested, &list_roots)?;
    if !lost_chunks.is_empty() && rebuild_damaged_indexes(context)? {
        lost_chunks = run_paced_scrub(context, true, &list_roots)?;
    }
    let (disk, node) = (storage.get_disk(), context.cluster.get_node()?);
    let (_guard, state) = (disk.begin_write()?, context.replica.get_state());
    if state.generation != generation {
        return Err(StoreError::Cancelled.into());
    }
    // The last checkpoint may need damaged chunks that the state no longer does. If the state has
    // not changed since, there is no new one, and this writes the same objects again.
    let status = node.get_status();
    if status.applied_index == status.checkpoint_index {
        drop(state.persist(storage.get_nodes(), &mut Vec::new()));
        disk.sync()?;
    } else if is_requested {
        node.request_checkpoint();
    }
    if lacks_inventory && is_requested {
        disk.create_inventory()?;
    }
    if !lost_chunks.is_empty() {
        let (chunk_count, first) = (lost_chunks.len(), lost_chunks.first());
        tracing::error!(chunk_count, ?first, "the store is damaged, and no peer has these chunks");
    }
    damage.record_scrub(request_count, lost_chunks);
    if context.replica.get_state().generation != generation {
        damage.recheck_lost_chunks();
    }
    let chunk_count = context.metrics.scrub_progress.get();
    tracing::info!(chunk_count, "scrubbed the store");
    context.metrics.last_scrub_size.set(chunk_count);
    context.metrics.completed_scrubs.add(1);
    Ok(())
}

/// Scrubs the result of `list_roots` at the configured rate. A request ends a routine scrub.
fn run_paced_scrub(
    context: &Context,
    is_requested: bool,
    list_roots: &dyn Fn() -> Result<Vec<ChunkHash>>,
) -> Result<BTreeSet<ChunkHash>> {
    let storage = &context.storage;
    let guard = storage.get_disk().begin_write()?;
    let roots = list_roots()?;
    let lease = storage.leases.grant(LeasePurpose::Scrub, roots.clone());
    drop(guard);
    let factor = if is_requested { REQUESTED_RATE_FACTOR } else { 1 };
    let interval =
        Duration::from_secs(1) / context.config.limits.scrub_chunks_per_second.get() / factor;
    let due_time = Mutex::new(Instant::now());
    let pace = |chunk_count| {
        context.metrics.scrub_progress.set(chunk_count);
        let (mut due_time, now) = (due_time.lock(), Instant::now());
        // Time that a slow disk has cost is not made up for by a burst.
        *due_time = now.max(*due_time + interval);
        std::thread::sleep(*due_time - now);
        let is_superseded = !is_requested && storage.repairer.damage.is_scrub_requested();
        let is_stopping = context.is_stopping.load(Ordering::Relaxed);
        if is_superseded || is_stopping || !storage.leases.renew(lease) {
            return Err(StoreError::Cancelled);
        }
        Ok(())
    };
    let result = scrub_chunks(storage, &roots, 1, &pace);
    storage.leases.release(lease);
    result
}

/// Rebuilds each write index that lacks a chunk, and returns whether there was one.
fn rebuild_damaged_indexes(context: &Context) -> Result<bool> {
    let (storage, mut has_rebuilt) = (&context.storage, false);
    let ids: Vec<_> = context.replica.get_state().list_logs().map(|log| log.id).collect();
    for id in ids {
        let find_log = || context.replica.get_state().list_logs().find(|log| log.id == id).cloned();
        let list_roots = || {
            find_log().map_or(Ok(Vec::new()), |log| storage.persist_trees(log.index.get_stored()))
        };
        if run_paced_scrub(context, true, &list_roots)?.is_empty() {
            continue;
        }
        let _guard = storage.get_disk().begin_write()?;
        let Some(log) = find_log() else { continue };
        match WriteIndex::rebuild(storage.get_nodes(), &log.branch) {
            Ok(index) => {
                tracing::warn!("rebuilt a damaged write index");
                context.amend_log(id, &|log| log.index.adopt_flushed(&index));
                has_rebuilt = true;
            }
            Err(error) => tracing::error!(%error, "cannot rebuild a damaged write index"),
        }
    }
    Ok(has_rebuilt)
}
