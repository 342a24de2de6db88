//! Frees the space of removed segments.
//!
//! The process that closes a removed file last waits while the kernel frees all of it, and so does
//! every sync on a file system that discards blocks. The collector therefore outlasts the other
//! users of a segment, and then truncates it in small steps.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::GcOptions;
use crate::disk::segment::Segment;
use crate::disk::{DiskStore, SEGMENTS_DIRECTORY};
use crate::lock::wait_until;
use crate::{IoResultExt, Result};

const STEP_BYTES: u64 = 4 << 20;
/// Freeing occupies the disk for about as long as copying this fraction of the bytes.
const COST_DIVISOR: u64 = 8;
const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// The segments that a collection has removed, and whose space is still allocated. Each has the volume of
/// its records that were copied.
pub(super) struct RemovedSegments {
    /// Those that [`GcOptions::release_views`] has not received.
    unreleased: Vec<(Arc<Segment>, u64)>,
    released: Vec<(Arc<Segment>, u64)>,
    /// The earliest time at which it may receive any.
    pub release_time: Instant,
}

impl RemovedSegments {
    pub fn new() -> Self {
        Self { unreleased: Vec::new(), released: Vec::new(), release_time: Instant::now() }
    }

    pub fn push(&mut self, segment: Arc<Segment>, copied_bytes: u64) {
        self.unreleased.push((segment, copied_bytes));
    }

    fn is_empty(&self) -> bool {
        self.unreleased.is_empty() && self.released.is_empty()
    }

    /// Returns the volume of the records that take disk space twice.
    pub fn count_duplicate_bytes(&self) -> u64 {
        self.unreleased.iter().chain(&self.released).map(|(_, copied_bytes)| copied_bytes).sum()
    }

    /// Calls [`GcOptions::release_views`] if that is due. Returns whether it has received all segments.
    fn try_release(&mut self, options: &GcOptions<'_>) -> bool {
        if !self.unreleased.is_empty() && Instant::now() >= self.release_time {
            let paths: Vec<_> = self.unreleased.iter().map(|(it, _)| it.path.clone()).collect();
            options.release_views.inspect(|release_views| release_views(&paths));
            self.released.append(&mut self.unreleased);
        }
        self.unreleased.is_empty()
    }
}

impl DiskStore {
    /// Frees and drops each of the `removed` segments that no other view has open.
    pub(super) fn free_unused_segments(
        &self,
        removed: &mut RemovedSegments,
        options: &GcOptions<'_>,
    ) -> Result<()> {
        removed.try_release(options);
        for (segment, copied_bytes) in std::mem::take(&mut removed.released) {
            let metadata = segment.file.get_metadata().with_path("stat", &segment.path)?;
            if metadata.link_count > 0 {
                // It is also a segment of a linked copy.
                continue;
            }
            match segment.file.is_open_elsewhere() {
                Some(true) => removed.released.push((segment, copied_bytes)),
                Some(false) => self.truncate_records(&segment, metadata.length, options)?,
                None => {}
            }
        }
        options.check_cancellation()
    }

    /// Frees the `removed` segments until none is left, or fewer than `duplicate_limit` bytes take space twice.
    /// Returns false if that is not so `timeout` after their release.
    pub(super) fn wait_for_freed_segments(
        &self,
        removed: &mut RemovedSegments,
        duplicate_limit: u64,
        timeout: Duration,
        options: &GcOptions<'_>,
    ) -> Result<bool> {
        let is_freed = |removed: &RemovedSegments| {
            removed.is_empty() || removed.count_duplicate_bytes() < duplicate_limit
        };
        if is_freed(removed) {
            return Ok(true);
        }
        while !removed.try_release(options) {
            options.check_cancellation()?;
            std::thread::sleep(CANCELLATION_CHECK_INTERVAL);
        }
        wait_until(timeout, || {
            self.free_unused_segments(removed, options).map(|()| is_freed(removed))
        })
    }

    /// Keeps the index, which may be mapped.
    fn truncate_records(
        &self,
        segment: &Segment,
        old_length: u64,
        options: &GcOptions<'_>,
    ) -> Result<()> {
        // A power loss must not restore the name of a truncated segment.
        self.sync_subdirectory(SEGMENTS_DIRECTORY)?;
        let (start, mut length) = (Instant::now(), old_length);
        while length > segment.get_data_start() {
            length = length.saturating_sub(STEP_BYTES).max(segment.get_data_start());
            segment.file.set_length(length).with_path("truncate", &segment.path)?;
            options.limit_rate(start, (old_length - length) / COST_DIVISOR)?;
        }
        Ok(())
    }
}
