//! The check that precedes a node's first vote.

use anabranch_store::{ChunkHash, ChunkStore, InventoryStatus, StoreError};

use crate::builds::Builds;
use crate::error::Result;
use crate::metrics::Metrics;
use crate::storage::{Storage, scrub_chunks};
use crate::task::StopSignal;

/// The node serves nothing meanwhile, so the repair may occupy the disk.
const THREAD_COUNT: usize = 16;

/// Restores the chunks under `roots` from the peers, unless the inventory shows that the store has
/// all its files.
pub(super) fn repair_lost_files(
    storage: &Storage,
    builds: &Builds,
    metrics: &Metrics,
    stop_signal: &StopSignal,
    roots: &[ChunkHash],
) -> Result<()> {
    let disk = storage.get_disk();
    // A store that was rolled back apart from the log has a complete inventory.
    let has_roots = || roots.iter().all(|root| disk.get_chunk(root).is_ok());
    match disk.check_inventory()? {
        InventoryStatus::Complete if has_roots() => return Ok(()),
        InventoryStatus::Absent => {}
        status => {
            tracing::error!(?status, "the store is damaged, and is repaired before the node votes");
            builds.remove_files_except(&[]);
            storage.roots.discard_all();
            disk.remove_inventory()?;
        }
    }
    let pace = |chunk_count| {
        metrics.scrub_progress.set(chunk_count);
        if stop_signal.is_set() { Err(StoreError::Cancelled) } else { Ok(()) }
    };
    for hash in scrub_chunks(storage, roots, THREAD_COUNT, &pace)? {
        storage.repairer.damage.add_lost_chunk(hash);
    }
    // A node must also start on a full disk. Its next scrub tries again.
    drop(disk.create_inventory());
    Ok(())
}
