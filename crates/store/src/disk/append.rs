//! The ordinary write path, and the bookkeeping behind `sync`.
//!
//! A writer locks an open segment only for the duration of one put. If every open segment stays
//! locked, it creates another, so a paused process blocks nobody. A put does not look for copies in
//! other segments: it thereby never depends on a segment that garbage collection may remove, and it
//! repairs a damaged copy. Garbage collection removes the duplicates.

use std::collections::HashSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;

use super::DiskStore;
use super::index::{IndexKey, MAX_DATA_OFFSET, Slot};
use super::job::LockedSegment;
use super::record::{Record, copy_records, sum_lengths};
use super::segment::{Segment, SegmentName, SegmentState};
use super::segment_writer::SegmentWriter;
use super::view::sum_segment_lengths;
use crate::lock::wait_until;
use crate::{IoResultExt, Result, StoreError};

/// How long a put tries locked segments before it creates one.
const SEGMENT_LOCK_TIMEOUT: Duration = Duration::from_millis(2);

/// The fewest bytes that repay taking the segment's lock twice.
const LARGE_PUT_LENGTH: u64 = 128 << 10;

/// A new segment can take at most this fraction of the store's size, or the next number of bytes.
const MAX_CAPACITY_DIVISOR: u64 = 4;
const SMALL_STORE_MAX_CAPACITY: u64 = 128 << 20;

/// The write state that all views of one opened store share.
#[derive(Default)]
pub struct AppendState {
    /// The segment of the last put, which only views keep open. The mutex also excludes threads,
    /// which share kernel locks.
    last_segment: Mutex<Weak<Segment>>,
    unsynced: Mutex<Vec<UnsyncedRecords>>,
    /// Held during a sync, so that a second caller cannot return before the first one's flush.
    sync_mutex: Mutex<()>,
}

/// Records of one segment that the next sync must make durable.
struct UnsyncedRecords {
    segment: Arc<Segment>,
    slots: Vec<Slot>,
}

impl DiskStore {
    pub(super) fn append_records(&self, mut records: &[Record]) -> Result<()> {
        let written = if self.is_large_and_new(records)? {
            self.write_reserved_range(records)?
        } else {
            None
        };
        let mut last_segment = self.shared.append.last_segment.lock();
        while !records.is_empty() {
            let (segment, lock) =
                self.lock_open_segment(last_segment.upgrade(), sum_lengths(records))?;
            let mut writer = SegmentWriter::new(segment.clone(), lock, None)?;
            // If the segment has been sealed or locked meanwhile, its range stays unreferenced.
            let written_start = written.filter(|(name, _)| *name == segment.name);
            let slots = writer.append(records, written_start.map(|(_, start)| start))?;
            writer.write_index()?;
            records = &records[slots.len()..];
            self.add_unsynced(&segment, &slots);
            if records.is_empty() {
                *last_segment = Arc::downgrade(&segment);
            } else if self.is_job_handle() {
                *last_segment = Weak::new();
            } else {
                segment.write_state(SegmentState::Sealed).with_path("seal", &segment.path)?;
            }
        }
        Ok(())
    }

    /// Returns whether `records` should take a reserved range, in which duplicates take space too.
    fn is_large_and_new(&self, records: &[Record]) -> Result<bool> {
        let length = sum_lengths(records);
        if length < LARGE_PUT_LENGTH {
            return Ok(false);
        }
        // A put that is the only one before its sync has no other thread to overlap with.
        let last_segment = self.shared.append.last_segment.lock().upgrade();
        let Some(segment) = last_segment.filter(|segment| segment.has_unsynced_writes()) else {
            return Ok(false);
        };
        let (mut hashes, mut candidates) = (HashSet::with_capacity(records.len()), Vec::new());
        let mut duplicate_length = 0;
        for record in records {
            candidates.clear();
            segment.find_candidates(IndexKey::new(&record.hash()), &mut candidates)?;
            if !hashes.insert(record.hash()) || !candidates.is_empty() {
                duplicate_length += record.bytes().len() as u64;
            }
        }
        Ok(duplicate_length < length / 8)
    }

    /// Reserves a range of an open segment and writes `records` there without holding any lock, so
    /// that threads wait for each other only to index them. Returns the segment and the range's
    /// start, or `None` if the range would exceed its capacity. See `journal/decisions/large-pulls.md`.
    fn write_reserved_range(&self, records: &[Record]) -> Result<Option<(SegmentName, u64)>> {
        let mut bytes = vec![0; records.iter().map(Record::get_padded_length).sum()];
        copy_records(records, &mut bytes);
        let length = bytes.len() as u64;
        let mut last_segment = self.shared.append.last_segment.lock();
        let (segment, lock) = self.lock_open_segment(last_segment.upgrade(), length)?;
        let start = SegmentWriter::new(segment.clone(), lock, None)?.reserve_range(length)?;
        *last_segment = Arc::downgrade(&segment);
        drop(last_segment);
        let Some(start) = start else { return Ok(None) };
        // Allocates the page cache, which the write would do under the inode's lock.
        segment.file.prefetch(start..start + length);
        segment.file.write_all_at(&bytes, start).with_path("write", &segment.path)?;
        segment.file.start_writeback(start..start + length);
        Ok(Some((segment.name, start)))
    }

    fn lock_open_segment(
        &self,
        last_segment: Option<Arc<Segment>>,
        required_bytes: u64,
    ) -> Result<LockedSegment> {
        if self.is_job_handle() {
            return self.lock_job_segment(last_segment, required_bytes);
        }
        let is_open = |segment: &Segment| {
            Ok::<_, StoreError>(segment.read_state()? == Some(SegmentState::Open))
        };
        let try_segment = |segment: &Arc<Segment>| match segment.try_lock()? {
            Some(lock) if is_open(segment)? => Ok(Some((segment.clone(), Arc::new(lock)))),
            _ => Ok::<_, StoreError>(None),
        };
        if let Some(segment) = &last_segment
            && let Some(locked) = try_segment(segment)?
        {
            self.view.get_segments()?;
            self.view.add_segments(std::slice::from_ref(segment));
            return Ok(locked);
        }
        let mut locked = None;
        wait_until(SEGMENT_LOCK_TIMEOUT, || {
            let mut is_any_open = false;
            for segment in self.view.refresh()?.iter() {
                if locked.is_none() && is_open(segment)? {
                    is_any_open = true;
                    locked = try_segment(segment)?;
                }
            }
            Ok::<_, StoreError>(locked.is_some() || !is_any_open)
        })?;
        if let Some(locked) = locked {
            return Ok(locked);
        }
        // Geometric growth keeps the number of segments, and so of probes, logarithmic.
        let store_bytes = sum_segment_lengths(&self.view.refresh()?)?;
        self.create_segment((store_bytes / 2).max(required_bytes * 2), SegmentState::Open)
    }

    /// Returns the segment for the next put of this handle's job.
    fn lock_job_segment(
        &self,
        last_segment: Option<Arc<Segment>>,
        required_bytes: u64,
    ) -> Result<LockedSegment> {
        if let Some(segment) = last_segment
            && let Some(locked) = self.find_job_segment(&segment)?
        {
            return Ok(locked);
        }
        let segments = self.shared.job_segments.lock().clone().unwrap_or_default();
        let job_bytes = segments.iter().map(|(it, _)| it.get_length()).sum::<Result<u64>>()?;
        self.create_segment(job_bytes.max(required_bytes * 2), SegmentState::Sealed)
    }

    /// Creates and locks a segment for about `capacity` bytes of records, or less if that is a large part of
    /// the store. A collection needs free space for the live records of a whole segment.
    pub(super) fn create_segment(
        &self,
        capacity: u64,
        state: SegmentState,
    ) -> Result<LockedSegment> {
        let file_system = &*self.shared.file_system;
        loop {
            let segments = self.view.refresh()?;
            let sequence =
                segments.first().map_or(0, |newest| newest.name.sequence.saturating_add(1));
            let capacity = capacity.min(compute_max_capacity(sum_segment_lengths(&segments)?));
            let name = SegmentName::new(sequence, file_system.generate_nonce(), capacity);
            if let Some((segment, lock)) =
                Segment::create(file_system, &self.view.directory, name, state)?
                && self.track_segment(name)?
            {
                self.view.add_segments(std::slice::from_ref(&segment));
                let locked = (segment, Arc::new(lock));
                self.shared.job_segments.lock().iter_mut().for_each(|it| it.push(locked.clone()));
                return Ok(locked);
            }
        }
    }

    /// Ends this process's appends to `segment`, whose file was deleted. The next sync writes the unsynced
    /// records of an open one again.
    pub(super) fn seal_deleted_segment(&self, segment: &Segment) -> Result<()> {
        // The threads of this process share the segment's lock, so only this mutex excludes their puts.
        let _last_segment = self.shared.append.last_segment.lock();
        if segment.is_open_unless_unlinked()? {
            segment.fail_if_unlinked(&*self.shared.file_system)?;
            segment.write_state(SegmentState::Sealed).with_path("seal", &segment.path)?;
        }
        Ok(())
    }

    pub(super) fn add_unsynced(&self, segment: &Arc<Segment>, slots: &[Slot]) {
        let mut unsynced = self.shared.append.unsynced.lock();
        match unsynced.iter_mut().find(|entry| entry.segment.name == segment.name) {
            Some(entry) => entry.slots.extend(slots),
            None => {
                unsynced.push(UnsyncedRecords { segment: segment.clone(), slots: slots.to_vec() })
            }
        }
    }

    pub(super) fn sync_records(&self) -> Result<()> {
        let _sync_guard = self.shared.append.sync_mutex.lock();
        loop {
            let mut entries = std::mem::take(&mut *self.shared.append.unsynced.lock());
            let mut has_rewritten = false;
            while let Some(entry) = entries.last() {
                match self.sync_or_rewrite(entry) {
                    Ok(is_rewritten) => has_rewritten |= is_rewritten,
                    Err(error) => {
                        entries
                            .iter()
                            .for_each(|entry| self.add_unsynced(&entry.segment, &entry.slots));
                        return Err(error);
                    }
                }
                entries.pop();
            }
            if !has_rewritten {
                return Ok(());
            }
        }
    }

    /// Returns whether a failed sync has lost chunks that were put through this store. Every later
    /// sync then fails, because it cannot tell which writer depends on them.
    pub fn has_lost_puts(&self) -> bool {
        // A sync that hangs must not block the caller.
        let Some(_sync_guard) = self.shared.append.sync_mutex.try_lock() else { return false };
        let unsynced = self.shared.append.unsynced.lock();
        let failed = unsynced.iter().filter(|it| has_failed(&it.segment));
        let entries: Vec<_> = failed.map(|it| (it.segment.clone(), it.slots.clone())).collect();
        drop(unsynced);
        entries.iter().any(|(segment, slots)| slots.iter().any(|slot| is_lost(segment, *slot)))
    }

    /// Lets syncs succeed again without those chunks. The caller has discarded every value that may
    /// refer to a chunk that no successful sync has covered.
    pub fn discard_lost_puts(&self) {
        let _sync_guard = self.shared.append.sync_mutex.lock();
        for UnsyncedRecords { segment, slots } in &mut *self.shared.append.unsynced.lock() {
            slots.retain(|slot| !is_lost(segment, *slot));
        }
    }

    /// Syncs a segment and returns false. After a failed sync a second one would succeed without
    /// writing anything, so this instead appends the records elsewhere and returns true. So it does
    /// if the segment's file is no longer in the store.
    fn sync_or_rewrite(
        &self,
        UnsyncedRecords { segment, slots }: &UnsyncedRecords,
    ) -> Result<bool> {
        if segment.read_state()? != Some(SegmentState::Failed) {
            segment.sync()?;
            if !segment.fail_if_unlinked(&*self.shared.file_system)? {
                return Ok(false);
            }
        }
        for slot in slots {
            let record = segment.read_record(*slot)?.ok_or_else(|| StoreError::CorruptFile {
                path: segment.path.clone(),
                reason: "a record was lost in a failed sync".into(),
            })?;
            self.append_records(&[record])?;
        }
        Ok(true)
    }
}

/// Returns the largest capacity of a new segment in a store of `store_bytes`.
pub(super) fn compute_max_capacity(store_bytes: u64) -> u64 {
    (store_bytes / MAX_CAPACITY_DIVISOR).clamp(SMALL_STORE_MAX_CAPACITY, MAX_DATA_OFFSET)
}

fn has_failed(segment: &Segment) -> bool {
    matches!(segment.read_state(), Ok(Some(SegmentState::Failed)))
}

/// Returns whether the record at `slot` can no longer be rewritten after a failed sync of `segment`.
fn is_lost(segment: &Segment, slot: Slot) -> bool {
    has_failed(segment)
        && segment.read_record(slot).map_or_else(|error| error.is_device_error(), |it| it.is_none())
}
