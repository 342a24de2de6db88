//! The check that precedes a node's first vote.

use std::sync::atomic::Ordering;

use anabranch_store::{ChunkHash, ChunkStore, InventoryStatus, StoreError};

use super::scrub::scrub_chunks;
use crate::context::Context;
use crate::error::Result;
use crate::replica::list_retained_roots;

/// The node serves nothing meanwhile, so the repair may occupy the disk.
const THREAD_COUNT: usize = 16;

/// Restores from the peers what the checkpoint at `root` and the Raft log need, unless the
/// inventory shows that the store has all its files.
pub(crate) fn repair_lost_files(context: &Context, root: Option<ChunkHash>) -> Result<()> {
    let (storage, disk) = (&context.storage, context.storage.get_disk());
    let mut roots = list_retained_roots(&context.cluster)?.dependencies;
    roots.extend(root);
    // A store that was rolled back apart from the log has a complete inventory.
    let has_roots = || roots.iter().all(|root| disk.get_chunk(root).is_ok());
    match disk.check_inventory()? {
        InventoryStatus::Complete if has_roots() => return Ok(()),
        InventoryStatus::Absent => {}
        status => {
            tracing::error!(?status, "the store is damaged, and is repaired before the node votes");
            context.builds.remove_files_except(&[]);
            disk.remove_inventory()?;
        }
    }
    let pace = |chunk_count| {
        context.metrics.scrub_progress.set(chunk_count);
        if context.is_stopping.load(Ordering::Relaxed) {
            Err(StoreError::Cancelled)
        } else {
            Ok(())
        }
    };
    for hash in scrub_chunks(storage, &roots, THREAD_COUNT, &pace)? {
        storage.repairer.damage.add_lost_chunk(hash);
    }
    // A node must also start on a full disk. Its next scrub tries again.
    drop(disk.create_inventory());
    Ok(())
}
