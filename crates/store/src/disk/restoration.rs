//! Restores the files of segments that another program has deleted while this process has them open.

use std::path::PathBuf;

use super::DiskStore;
use super::index::{SLOTS_PER_BUCKET, Slot};
use super::segment::Segment;
use crate::{File, IoResultExt, OpenMode, Result, StoreError};

/// The copy of a segment until it is complete. The inventory's lock protects it.
const TEMPORARY_FILE_NAME: &str = "restored-segment";
const COPY_BUFFER_BYTES: usize = 1 << 20;

impl DiskStore {
    /// Durably writes each segment again that this view has open and that was deleted other than by
    /// garbage collection. Returns the number of their records. A segment that a job has locked is skipped.
    ///
    /// The inventory reports the loss until the file is back, so no collection or update of it succeeds earlier.
    pub fn restore_deleted_segments(&self) -> Result<u64> {
        let mut record_count = 0;
        let names: Vec<_> = self.view.get_segments()?.iter().map(|segment| segment.name).collect();
        for name in names {
            let _lock = self.lock_inventory()?;
            let segment = self.view.get_segments()?.iter().find(|it| it.name == name).cloned();
            let Some(segment) = segment else { continue };
            if self.get_optional_metadata(&segment.path)?.is_none()
                && (self.is_in_inventory(name)? || segment.is_open_unless_unlinked()?)
                && !segment.is_locked()?
            {
                self.seal_deleted_segment(&segment)?;
                self.write_segment_copy(&segment)?;
                let restored = Segment::open(&*self.shared.file_system, &self.view.directory, name);
                // Closing the original frees its space for the next copy.
                restored?.into_iter().for_each(|restored| self.view.replace_segment(restored));
                record_count += count_records(&segment)?;
            }
        }
        Ok(record_count)
    }

    /// Durably gives the path of `segment` a copy of its open file. The caller holds the inventory's lock.
    fn write_segment_copy(&self, segment: &Segment) -> Result<()> {
        let (file_system, temporary) = (&self.shared.file_system, self.get_temporary_path());
        self.remove_incomplete_copy()?;
        let write_copy = || {
            copy_file(&*segment.file, &*file_system.open(&temporary, OpenMode::CreateNew)?)?;
            file_system.rename(&temporary, &segment.path)?;
            file_system.sync_directory(&self.view.directory)
        };
        write_copy().with_path("restore", &segment.path).inspect_err(|_: &StoreError| {
            // The first error is the one to report.
            let _ = self.remove_incomplete_copy();
        })
    }

    /// Removes what an interrupted restoration has left. The caller holds the inventory's lock.
    pub(super) fn remove_incomplete_copy(&self) -> Result<()> {
        self.remove_file(&self.get_temporary_path())
    }

    fn get_temporary_path(&self) -> PathBuf {
        self.directory().join(TEMPORARY_FILE_NAME)
    }
}

fn copy_file(source: &dyn File, destination: &dyn File) -> std::io::Result<()> {
    let (mut buffer, mut offset) = (vec![0; COPY_BUFFER_BYTES], 0);
    loop {
        let length = source.read_at(&mut buffer, offset)?;
        if length == 0 {
            return destination.sync_data();
        }
        destination.write_all_at(&buffer[..length], offset)?;
        destination.start_writeback(offset..offset + length as u64);
        offset += length as u64;
    }
}

fn count_records(segment: &Segment) -> Result<u64> {
    let count_slots = |bucket_index| {
        let bucket = segment.read_bucket(bucket_index)?;
        Ok((0..SLOTS_PER_BUCKET).filter(|&index| Slot::read(&bucket, index).0 != 0).count() as u64)
    };
    (0..segment.get_bucket_count()).map(count_slots).sum()
}
