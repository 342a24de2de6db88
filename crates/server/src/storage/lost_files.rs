//! The response of a running node to a deleted or truncated file of its store.

use anabranch_store::InventoryStatus;

use super::store::Storage;
use crate::error::Result;

impl Storage {
    /// Requests a scrub if the store has lost a file, and restores the files that the node still has
    /// open. The result is `Absent` if that leaves a loss for the scrub to repair, and never `Incomplete`.
    pub fn repair_lost_files(&self) -> Result<InventoryStatus> {
        let (_lock, damage) = (self.file_repair_mutex.lock(), &self.repairer.damage);
        loop {
            let status = self.get_disk().check_inventory()?;
            let InventoryStatus::Incomplete(path) = status else { return Ok(status) };
            tracing::error!(?path, "the store is damaged: a file was deleted or truncated");
            damage.request_scrub();
            if !self.restore_deleted_files() {
                damage.report_lost_file();
                self.get_disk().remove_inventory()?;
                return Ok(InventoryStatus::Absent);
            }
        }
    }

    /// Restores the deleted files before the process closes what may be their only copy.
    pub fn restore_files_before_exit(&self) {
        let _lock = self.file_repair_mutex.lock();
        if matches!(self.get_disk().check_inventory(), Ok(InventoryStatus::Incomplete(_))) {
            self.restore_deleted_files();
        }
    }

    /// Returns whether it has restored a file, and failed for none.
    fn restore_deleted_files(&self) -> bool {
        match self.get_disk().restore_deleted_segments() {
            Ok(chunk_count) => {
                self.repairer.metrics.repaired_chunks.add(chunk_count);
                chunk_count > 0
            }
            Err(error) => {
                tracing::error!(%error, "cannot restore a deleted file of the store");
                false
            }
        }
    }
}
