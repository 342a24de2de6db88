//! Copies the live records out of mostly dead segments, and removes those segments.
//!
//! A segment is removed only when its live records are durable elsewhere, and no power loss can
//! restore a root that reaches its dead ones. Segments are removed in several steps, emptiest
//! first, so that the store shrinks during the collection and a full disk regains space. A
//! segment whose live records do not fit on the disk is kept.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::mark::SegmentMarks;
use super::{GcOptions, GcReport, READ_WINDOW_BYTES, load_window};
use crate::Result;
use crate::disk::bulk::{BATCH_BYTES, ExclusiveWriter};
use crate::disk::segment::{Segment, SegmentName};
use crate::disk::{DiskStore, PINS_DIRECTORY};

/// A segment with a smaller share of live bytes is rewritten.
const MIN_LIVE_PERCENT: u64 = 70;
/// Segments that each hold less than this fraction of the live bytes are merged.
const SMALL_SEGMENT_DIVISOR: u64 = 32;
/// The index fills at about 60% of its slots, which reserves this much capacity for each record.
const CAPACITY_PER_RECORD: u64 = 2048;
/// The copies are flushed in parts of this size, for which another process's sync may have to wait.
const FLUSH_BYTES: u64 = 1 << 20;

/// Returns the condemned segments that are worth rewriting, in ascending order of live bytes.
pub fn select_victims<'a>(
    marks: &'a [SegmentMarks],
    condemned: &[SegmentName],
    is_exhaustive: bool,
) -> Vec<&'a SegmentMarks> {
    let live_bytes: u64 = marks.iter().map(|marks| marks.live_bytes).sum();
    let (mut victims, mut small) = (Vec::new(), Vec::new());
    for marks in marks.iter().filter(|marks| condemned.contains(&marks.segment.name)) {
        let data_bytes = marks.total_bytes.saturating_sub(marks.segment.get_data_start());
        if is_exhaustive
            || marks.live_bytes * 100 <= data_bytes * MIN_LIVE_PERCENT
            || marks.is_unreliable
        {
            victims.push(marks);
        } else if marks.live_bytes < (live_bytes / SMALL_SEGMENT_DIVISOR).clamp(1 << 20, 128 << 20)
        {
            small.push(marks);
        }
    }
    if small.len() > 1 || victims.iter().any(|victim| victim.live_count > 0) {
        victims.append(&mut small);
    }
    victims.sort_by_key(|victim| victim.live_bytes);
    victims
}

impl DiskStore {
    /// Returns the victims whose live records are copied, if their removal is deferred.
    pub(super) fn compact_segments<'a>(
        &self,
        marks: &[SegmentMarks],
        victims: &[&'a SegmentMarks],
        options: &GcOptions<'_>,
        report: &mut GcReport,
        removed: &mut Vec<Arc<Segment>>,
    ) -> Result<Vec<&'a SegmentMarks>> {
        self.sync_references()?;
        self.sync_subdirectory(PINS_DIRECTORY)?;
        // The marked copy of a chunk may be unsynced while a victim holds the durable one.
        marks
            .iter()
            .filter(|marks| marks.live_count > 0)
            .try_for_each(|marks| marks.segment.sync())?;

        let get_capacity = |victim: &&SegmentMarks| {
            (victim.live_bytes * 9 / 8).max(victim.live_count * CAPACITY_PER_RECORD)
        };
        // Buffered writes keep recently used chunks in the page cache.
        let writer =
            ExclusiveWriter::new(self.clone(), victims.iter().map(get_capacity).sum(), false);
        let mut copier = Copier {
            writer,
            options,
            batch_start: Instant::now(),
            copied_bytes: 0,
            synced_bytes: 0,
        };
        let mut copied = Vec::new();
        // A collection that defers the removal has one batch, which is as large as the disk allows.
        let available = self.shared.file_system.get_free_bytes(self.directory());
        let batch_bytes =
            options.deferral_owner.map_or(BATCH_BYTES, |_| available.unwrap_or(u64::MAX) / 2);
        for (index, victim) in victims.iter().enumerate() {
            // The margin covers the new index and the error of the estimate.
            let required_bytes = victim.live_bytes + victim.live_bytes / 8;
            let available = self.shared.file_system.get_free_bytes(self.directory());
            if required_bytes <= available.unwrap_or(u64::MAX)
                && copier.copy_live_records(victim)?
            {
                copied.push(*victim);
            }
            let copied_bytes: u64 = copied.iter().map(|victim| victim.live_bytes).sum();
            let is_last = index + 1 == victims.len();
            if options.deferral_owner.is_some() {
                if copied_bytes >= batch_bytes.max(1) && !is_last {
                    self.request_garbage_collection()?;
                    break;
                }
            } else if copied_bytes == 0 || copied_bytes >= batch_bytes || is_last {
                copier.writer.sync()?;
                let names: Vec<_> = copied.iter().map(|victim| victim.segment.name).collect();
                let inventory_lock = self.remove_from_inventory(&names)?;
                report.removed_segment_count += copied.len();
                for victim in copied.drain(..) {
                    self.remove_file(&victim.segment.path)?;
                    report.removed_bytes += victim.total_bytes;
                    removed.push(victim.segment.clone());
                }
                drop(inventory_lock);
                self.free_segments(removed, Duration::ZERO, options)?;
            }
        }
        if !copied.is_empty() {
            copier.writer.sync()?;
        }
        report.copied_bytes = copier.copied_bytes;
        Ok(copied)
    }
}

struct Copier<'a> {
    writer: ExclusiveWriter,
    options: &'a GcOptions<'a>,
    batch_start: Instant,
    copied_bytes: u64,
    synced_bytes: u64,
}

impl Copier<'_> {
    /// Returns false if a live record is damaged. The segment is then kept, so that reading the
    /// chunk still reports corruption and not absence.
    fn copy_live_records(&mut self, victim: &SegmentMarks) -> Result<bool> {
        let mut batch = Vec::new();
        let (mut is_intact, mut window_end) = (true, 0);
        for slot in victim.list_live_slots()? {
            let offset = victim.segment.get_data_start() + slot.get_data_offset();
            if offset + slot.get_max_length() > window_end {
                load_window(&victim.segment, offset);
                window_end = offset + READ_WINDOW_BYTES;
            }
            let Some(record) = victim.segment.read_record(slot)? else {
                is_intact = false;
                continue;
            };
            self.copied_bytes += record.bytes().len() as u64;
            batch.push(record);
            if self.copied_bytes - self.synced_bytes >= FLUSH_BYTES {
                self.writer.append(&std::mem::take(&mut batch))?;
                self.finish_batch()?;
            }
        }
        self.writer.append(&batch)?;
        Ok(is_intact)
    }

    /// Flushes the batch, so that no backlog delays the syncs of others, and keeps to the rate.
    fn finish_batch(&mut self) -> Result<()> {
        self.writer.sync_records()?;
        self.options.limit_rate(self.batch_start, self.copied_bytes - self.synced_bytes)?;
        (self.batch_start, self.synced_bytes) = (Instant::now(), self.copied_bytes);
        Ok(())
    }
}
