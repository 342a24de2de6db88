//! Copies the live records out of mostly dead segments, and removes those segments.
//!
//! A segment is removed only when its live records are durable elsewhere, and no power loss can
//! restore a root that reaches its dead ones. Segments are removed in several steps, emptiest
//! first, so that the store shrinks during the collection and a full disk regains space. A
//! segment whose live records do not fit on the disk is kept.

use std::time::Instant;

use super::free::RemovedSegments;
use super::mark::SegmentMarks;
use super::{
    GROWTH_DIVISOR, GcOptions, GcReport, READ_WINDOW_BYTES, SMALL_STORE_GROWTH_BYTES, load_window,
};
use crate::Result;
use crate::disk::bulk::{BATCH_BYTES, ExclusiveWriter};
use crate::disk::segment::SegmentName;
use crate::disk::{DiskStore, PINS_DIRECTORY};

/// A segment with a smaller share of live bytes is rewritten.
const MIN_LIVE_PERCENT: u64 = 70;
/// The same while the store would keep more garbage than the disk has spare space.
const LOW_SPACE_MIN_LIVE_PERCENT: u64 = 90;
/// A segment is *small* if it holds less than this fraction of the live bytes, within the next two limits.
const SMALL_SEGMENT_DIVISOR: u64 = 32;
const MIN_SMALL_SEGMENT_BYTES: u64 = 1 << 20;
const MAX_SMALL_SEGMENT_BYTES: u64 = 128 << 20;
/// All small segments but this many are merged, and so is each one below the next fraction of that size.
const MAX_SMALL_SEGMENT_COUNT: usize = 12;
const TINY_SEGMENT_DIVISOR: u64 = 4;
/// Unless the disk has this multiple of a segment's live bytes, of which other writers need their share,
/// its copy waits for the space of the segments that are already removed.
const SPACE_FACTOR: u64 = 3;
/// The index fills at about 60% of its slots, which reserves this much capacity for each record.
const CAPACITY_PER_RECORD: u64 = 2048;
/// The copies are flushed in parts of this size, for which another process's sync may have to wait.
const FLUSH_BYTES: u64 = 1 << 20;

/// Returns the condemned segments that are worth rewriting, in ascending order of their share of live bytes.
/// The disk has `spare_bytes`.
pub fn select_victims<'a>(
    marks: &'a [SegmentMarks],
    condemned: &[SegmentName],
    is_exhaustive: bool,
    mut spare_bytes: u64,
) -> Vec<&'a SegmentMarks> {
    let live_bytes: u64 = marks.iter().map(|marks| marks.live_bytes).sum();
    let small_bytes = (live_bytes / SMALL_SEGMENT_DIVISOR).min(MAX_SMALL_SEGMENT_BYTES);
    let mut candidates: Vec<_> =
        marks.iter().filter(|marks| condemned.contains(&marks.segment.name)).collect();
    candidates.sort_by_key(|marks| (marks.compute_live_percent(), marks.live_bytes));
    let mut dead_bytes: u64 = candidates.iter().map(|marks| marks.count_dead_bytes()).sum();
    let (mut victims, mut small) = (Vec::new(), Vec::new());
    for marks in candidates {
        let min_live_percent =
            if dead_bytes > spare_bytes { LOW_SPACE_MIN_LIVE_PERCENT } else { MIN_LIVE_PERCENT };
        if is_exhaustive || marks.compute_live_percent() <= min_live_percent || marks.is_unreliable
        {
            victims.push(marks);
            dead_bytes -= marks.count_dead_bytes();
            spare_bytes = spare_bytes.saturating_add(marks.count_dead_bytes());
        } else if marks.live_bytes < small_bytes.max(MIN_SMALL_SEGMENT_BYTES) {
            small.push(marks);
        }
    }
    // Merging frees no space, and mixes old chunks with young ones that would die together.
    small.sort_by_key(|marks| marks.live_bytes);
    let tiny_bytes = (small_bytes / TINY_SEGMENT_DIVISOR).max(MIN_SMALL_SEGMENT_BYTES);
    let tiny_count = small.partition_point(|marks| marks.live_bytes < tiny_bytes);
    small.truncate(tiny_count.max(small.len().saturating_sub(MAX_SMALL_SEGMENT_COUNT)));
    if small.len() > 1 || victims.iter().any(|victim| victim.live_count > 0) {
        victims.append(&mut small);
    }
    victims
}

impl SegmentMarks {
    fn count_data_bytes(&self) -> u64 {
        self.total_bytes.saturating_sub(self.segment.get_data_start())
    }

    fn count_dead_bytes(&self) -> u64 {
        self.count_data_bytes().saturating_sub(self.live_bytes)
    }

    /// Rounds up, so that only a segment without a live record has 0.
    fn compute_live_percent(&self) -> u64 {
        (self.live_bytes * 100).div_ceil(self.count_data_bytes().max(1))
    }
}

impl DiskStore {
    /// Returns the victims whose live records are copied, if their removal is deferred. The marking has known
    /// that the segments with `deleted_names` have no path.
    pub(super) fn compact_segments<'a>(
        &self,
        marks: &[SegmentMarks],
        victims: &[&'a SegmentMarks],
        deleted_names: &[SegmentName],
        options: &GcOptions<'_>,
        report: &mut GcReport,
        removed: &mut RemovedSegments,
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
        // It bounds the copies that wait for readers, and each segment that a later collection must copy.
        let copy_limit = (report.live_bytes / GROWTH_DIVISOR).max(SMALL_STORE_GROWTH_BYTES);
        // Buffered writes keep recently used chunks in the page cache.
        let writer =
            ExclusiveWriter::new(self.clone(), victims.iter().map(get_capacity).sum(), false)
                .with_max_capacity(copy_limit);
        let mut copier = Copier {
            writer,
            options,
            batch_start: Instant::now(),
            copied_bytes: 0,
            synced_bytes: 0,
        };
        let mut copied = Vec::new();
        // A collection that defers the removal has one batch, which is as large as the disk allows.
        let batch_bytes =
            options.deferral_owner.map_or(BATCH_BYTES, |_| self.get_available_bytes() / 2);
        let duplicate_limit = options.blocked_copy_timeout.map_or(u64::MAX, |_| copy_limit);
        let needs_space =
            |victim: &&SegmentMarks| victim.live_bytes * SPACE_FACTOR > self.get_available_bytes();
        for (index, victim) in victims.iter().enumerate() {
            let limit = if needs_space(victim) { 0 } else { duplicate_limit };
            let timeout = options.blocked_copy_timeout.unwrap_or(options.reader_timeout);
            if victim.live_count > 0
                && !self.wait_for_freed_segments(removed, limit, timeout, options)?
                && options.blocked_copy_timeout.is_some()
            {
                break;
            }
            // The margin covers the new index and the error of the estimate.
            let required_bytes = victim.live_bytes + victim.live_bytes / 8;
            if required_bytes <= self.get_available_bytes() && copier.copy_live_records(victim)? {
                copied.push(*victim);
            }
            let copied_bytes: u64 = copied.iter().map(|victim| victim.live_bytes).sum();
            if options.deferral_owner.is_some() {
                if copied_bytes >= batch_bytes.max(1) && index + 1 < victims.len() {
                    self.request_garbage_collection()?;
                    break;
                }
            } else if copied_bytes == 0
                || copied_bytes >= batch_bytes
                || victims.get(index + 1).is_none_or(needs_space)
            {
                copier.writer.sync()?;
                // A segment that was deleted since the marking may hold the copy that replaces a victim's.
                self.require_no_other_deletion(deleted_names)?;
                let names: Vec<_> = copied.iter().map(|victim| victim.segment.name).collect();
                let inventory_lock = self.remove_from_inventory(&names)?;
                report.removed_segment_count += copied.len();
                for victim in copied.drain(..) {
                    self.remove_segment(victim.segment.name)?;
                    report.removed_bytes += victim.total_bytes;
                    removed.push(victim.segment.clone(), victim.live_bytes);
                }
                drop(inventory_lock);
                self.free_unused_segments(removed, options)?;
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
