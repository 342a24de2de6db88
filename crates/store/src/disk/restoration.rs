//! Restores the files of segments that another program has deleted while this process has them open.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::PathBuf;

use super::DiskStore;
use super::index::{SLOTS_PER_BUCKET, Slot};
use super::segment::{Segment, SegmentName};
use crate::error::ignore_kind;
use crate::{File, IoResultExt, OpenMode, Result, StoreError};

/// The copy of a segment until it is complete. The inventory's lock protects it.
const TEMPORARY_FILE_NAME: &str = "restored-segment";
const COPY_BUFFER_BYTES: usize = 1 << 20;

impl DiskStore {
    /// Durably writes each segment again that is tracked or open in this view, and that was deleted other than by
    /// garbage collection. Returns the number of their records. A segment that a writer has locked is skipped, and
    /// the failure of one does not stop the others.
    ///
    /// The inventory reports the loss until the file is back, so no collection or update of it succeeds earlier.
    pub fn restore_deleted_segments(&self) -> Result<u64> {
        let names: BTreeSet<_> = match self.is_tracked() {
            true => self.list_deleted_segments()?.iter().map(|it| it.segment.name).collect(),
            false => self.view.get_segments()?.iter().map(|segment| segment.name).collect(),
        };
        let results: Vec<_> = names.into_iter().map(|name| self.restore_segment(name)).collect();
        results.into_iter().sum()
    }

    /// Returns the number of restored records, which is 0 unless the segment `name` is lost and unlocked.
    fn restore_segment(&self, name: SegmentName) -> Result<u64> {
        let _lock = self.lock_inventory()?;
        let tracked = self.list_tracked_segments().into_iter().find(|it| it.name == name);
        // A view that was first used after the deletion of the directory cannot be listed.
        let viewed = self.view.get_segments().unwrap_or_default();
        let segment = match viewed.iter().find(|it| it.name == name) {
            // Only the view's descriptor tells this handle's puts that the segment is gone.
            Some(segment) if segment.is_open_unless_unlinked()? => Some(segment.clone()),
            Some(segment) if tracked.is_none() && self.is_in_inventory(name)? => {
                Some(segment.clone())
            }
            _ => tracked,
        };
        drop(viewed);
        let Some(segment) = segment else { return Ok(0) };
        if self.get_optional_metadata(&segment.path)?.is_some() || segment.is_locked()? {
            return Ok(0);
        }
        self.seal_deleted_segment(&segment)?;
        self.write_segment_copy(&segment)?;
        // Closing the original frees its space for the next copy.
        let restored = Segment::open(&*self.shared.file_system, &self.view.directory, name)?;
        restored.into_iter().for_each(|restored| self.view.replace_segment(restored));
        self.track_segment(name)?;
        count_records(&segment)
    }

    /// Durably gives the path of `segment` a copy of its open file. The caller holds the inventory's lock.
    fn write_segment_copy(&self, segment: &Segment) -> Result<()> {
        let (file_system, temporary) = (&self.shared.file_system, self.get_temporary_path());
        self.remove_incomplete_copy()?;
        let length = segment.get_length()?;
        let write_copy = || {
            // A copy that cannot fit would only take the last free space from other writers.
            if file_system.get_free_bytes(self.directory()).is_some_and(|free| free < length) {
                return Err(ErrorKind::StorageFull.into());
            }
            copy_file(&*segment.file, &*file_system.open(&temporary, OpenMode::CreateNew)?)?;
            ignore_kind(
                ErrorKind::AlreadyExists,
                file_system.create_directory(&self.view.directory),
            )?;
            file_system.rename(&temporary, &segment.path)?;
            file_system.sync_directory(&self.view.directory)?;
            file_system.sync_directory(self.directory())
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
