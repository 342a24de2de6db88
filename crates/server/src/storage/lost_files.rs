//! The response of a running node to a deleted or truncated file of its store.

use anabranch_store::InventoryStatus;

use super::damage::RequestCount;
use super::store::Storage;
use crate::error::Result;

impl Storage {
    /// Requests a scrub if the store has lost a file, and restores the files that the node still has
    /// open. The result is `Absent` if that leaves a loss for the scrub to repair, and never `Incomplete`.
    pub fn repair_lost_files(&self) -> Result<InventoryStatus> {
        let (_lock, damage) = (self.file_repair_mutex.lock(), &self.repairer.damage);
        loop {
            let status = self.get_disk().check_inventory()?;
            let InventoryStatus::Incomplete(path) = status else {
                // An earlier attempt may have found no space, or a segment that a writer had locked.
                if self.require_free_space().is_ok()
                    && let Err(error) = self.restore_segments()
                {
                    tracing::debug!(%error, "a deleted file of the store still cannot be restored");
                }
                return Ok(status);
            };
            tracing::error!(?path, "the store is damaged: a file was deleted or truncated");
            damage.request_scrub();
            if !self.restore_deleted_files() {
                damage.report_lost_file(
                    self.get_disk().are_listed_records_readable().unwrap_or(false),
                );
                self.get_disk().remove_inventory()?;
                return Ok(InventoryStatus::Absent);
            }
        }
    }

    /// Lists the store's files as complete, unless one was lost since the start of the scrub that has served
    /// `request_count` requests.
    pub fn create_inventory_after_scrub(&self, request_count: RequestCount) -> Result<()> {
        let _lock = self.file_repair_mutex.lock();
        if !self.repairer.damage.has_lost_file_after(request_count) {
            self.get_disk().create_inventory()?;
        }
        Ok(())
    }

    /// Restores the deleted files before the process closes what may be their only copy.
    pub fn restore_files_before_exit(&self) {
        let _lock = self.file_repair_mutex.lock();
        self.restore_deleted_files();
    }

    /// Returns whether it has restored a file, and failed for none.
    fn restore_deleted_files(&self) -> bool {
        match self.restore_segments() {
            Ok(chunk_count) => chunk_count > 0,
            Err(error) => {
                tracing::error!(%error, "cannot restore a deleted file of the store");
                false
            }
        }
    }

    /// Returns the number of restored chunks.
    fn restore_segments(&self) -> Result<u64> {
        let chunk_count = self.get_disk().restore_deleted_segments()?;
        self.repairer.metrics.repaired_chunks.add(chunk_count);
        Ok(chunk_count)
    }
}
