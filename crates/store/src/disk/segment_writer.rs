//! Appends to one locked segment.
//!
//! Records are written before the slots that point to them, so a running reader never follows a
//! slot to an incomplete record. A writer that is killed leaves only bytes that no slot refers to.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashSet};
use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;

use super::index::{BUCKET_LENGTH, Bucket, IndexKey, Slot};
use super::record::{RECORD_ALIGNMENT, Record, copy_records};
use super::segment::{PAGE_LENGTH, Segment};
use crate::{File, IoResultExt, Lock, Result, get_aligned_pages};

/// A writer that must be dropped after any error.
pub struct SegmentWriter {
    pub segment: Arc<Segment>,
    /// A second descriptor that bypasses the page cache.
    direct_file: Option<Arc<dyn File>>,
    file_length: u64,
    /// No slot in the file refers to a byte beyond this length.
    published_length: u64,
    /// The buckets that have slots which are not in the file yet.
    changed_buckets: BTreeMap<usize, Box<Bucket>>,
    /// Whether the records and slots that the segment had must be written again to rely on them.
    rewrites_copies: bool,
    buffer: Vec<u8>,
    /// The direct write in progress, which returns its buffer.
    running_write: Option<JoinHandle<io::Result<Vec<u8>>>>,
    _lock: Arc<Lock>,
}

impl SegmentWriter {
    pub fn new(
        segment: Arc<Segment>,
        lock: Arc<Lock>,
        direct_file: Option<Arc<dyn File>>,
    ) -> Result<Self> {
        let file_length = segment.get_length()?.max(segment.get_data_start());
        let (changed_buckets, buffer, running_write) = Default::default();
        Ok(Self {
            rewrites_copies: segment.may_have_unwritten_records()?,
            segment,
            direct_file,
            file_length,
            published_length: file_length,
            changed_buckets,
            buffer,
            running_write,
            _lock: lock,
        })
    }

    /// Extends the file by `length` bytes and returns their offset, or `None` if they would exceed
    /// the segment's capacity.
    pub fn reserve_range(self, length: u64) -> Result<Option<u64>> {
        let (segment, start) = (&self.segment, self.file_length.next_multiple_of(RECORD_ALIGNMENT));
        let end = start + length;
        if end > segment.get_data_start() + segment.get_capacity() {
            return Ok(None);
        }
        // Returns the space of a partial allocation.
        let truncate = |_: &_| drop(segment.file.set_length(self.file_length));
        segment
            .file
            .allocate(start..end)
            .inspect_err(truncate)
            .with_path("write", &segment.path)?;
        Ok(Some(start))
    }

    /// Writes the longest prefix of `records` that fits, and returns the slot of each. A record of
    /// which the segment has an intact copy takes no further space. Readers find the records after
    /// [`SegmentWriter::write_index`]. `written_start` is the offset of a reserved range that
    /// already holds all of `records`.
    pub fn append(&mut self, records: &[Record], written_start: Option<u64>) -> Result<Vec<Slot>> {
        let segment = &*self.segment;
        let alignment = if self.direct_file.is_some() { PAGE_LENGTH } else { RECORD_ALIGNMENT };
        let start = written_start.unwrap_or(self.file_length.next_multiple_of(alignment));
        let mut data_offset = start - segment.get_data_start();
        let mut slots = Vec::with_capacity(records.len());
        let mut new_records: Vec<&Record> = Vec::with_capacity(records.len());
        let mut new_hashes = HashSet::with_capacity(records.len());
        for record in records {
            let hash = record.hash();
            let key = IndexKey::new(&hash);
            let bucket_index = key.get_bucket_index(segment.get_bucket_count());
            let bucket = match self.changed_buckets.entry(bucket_index) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(segment.read_bucket(bucket_index)?.into()),
            };
            let is_repeat = !new_hashes.insert(hash);
            let mut copy = None;
            let empty_index = key.probe(
                |index| Slot::read(bucket, index),
                |_, slot| {
                    if is_repeat {
                        copy = Some((slot, None));
                    } else if let Ok(Some(stored)) = segment.read_matching_record(slot, &hash) {
                        copy = Some((slot, Some(stored)));
                    }
                },
            );
            match (copy, empty_index) {
                (Some((slot, stored)), _) => {
                    if let Some(stored) = stored.filter(|_| self.rewrites_copies) {
                        segment.rewrite_record(slot, &stored)?;
                    }
                    slots.push(slot);
                    data_offset += written_start.map_or(0, |_| record.get_padded_length() as u64);
                }
                (None, Some(index)) if data_offset < segment.get_capacity() => {
                    let slot = Slot::new(record, data_offset);
                    slot.write(bucket, index);
                    slots.push(slot);
                    new_records.push(record);
                    data_offset += record.get_padded_length() as u64;
                }
                _ => break,
            }
        }
        if !new_records.is_empty() && written_start.is_none() {
            let length =
                (segment.get_data_start() + data_offset).next_multiple_of(alignment) - start;
            self.write_records(&new_records, start, length as usize)
                .with_path("write", &self.segment.path)?;
        }
        Ok(slots)
    }

    /// Writes `records`, padded to `length` bytes, at the file offset `start`.
    fn write_records(&mut self, records: &[&Record], start: u64, length: usize) -> io::Result<()> {
        copy_records(records.iter().copied(), get_aligned_pages(&mut self.buffer, length));
        let old_length = std::mem::replace(&mut self.file_length, start + length as u64);
        let file = self.direct_file.clone().unwrap_or_else(|| self.segment.file.clone());
        let mut buffer = std::mem::take(&mut self.buffer);
        let write = move || {
            let bytes = &get_aligned_pages(&mut buffer, length)[..length];
            file.write_all_at(bytes, start).map(|()| buffer).inspect_err(|_| {
                // Returns the space of a partial write, which no slot refers to.
                let _ = file.set_length(old_length);
            })
        };
        if self.direct_file.is_some() {
            // The disk works on this batch while the next one is indexed.
            self.wait_for_write()?;
            self.running_write = Some(std::thread::Builder::new().spawn(write)?);
        } else {
            self.buffer = write()?;
        }
        Ok(())
    }

    fn wait_for_write(&mut self) -> io::Result<()> {
        if let Some(thread) = self.running_write.take() {
            self.buffer =
                thread.join().map_err(|_| io::Error::other("the writing thread panicked"))??;
        }
        Ok(())
    }

    /// Removes the records appended since the last [`SegmentWriter::write_index`]. If that fails,
    /// they are garbage. No other writer may have used the segment.
    pub fn discard_unpublished_records(mut self) {
        if self.wait_for_write().is_ok() && self.published_length < self.file_length {
            let _ = self.segment.file.set_length(self.published_length);
        }
    }

    /// Publishes the slots of all appended records, with one write for each run of buckets.
    pub fn write_index(&mut self) -> Result<()> {
        self.wait_for_write().with_path("write", &self.segment.path)?;
        self.published_length = self.file_length;
        let mut buckets = std::mem::take(&mut self.changed_buckets).into_iter().peekable();
        while let Some((first_index, bucket)) = buckets.next() {
            self.buffer.clear();
            self.buffer.extend_from_slice(&*bucket);
            while let Some((_, bucket)) = buckets
                .next_if(|(index, _)| *index == first_index + self.buffer.len() / BUCKET_LENGTH)
            {
                self.buffer.extend_from_slice(&*bucket);
            }
            self.segment.write_buckets(first_index, &self.buffer, self.rewrites_copies)?;
        }
        Ok(())
    }
}

impl Drop for SegmentWriter {
    fn drop(&mut self) {
        // No write may outlive the lock. Its records have no slots yet, so its result is irrelevant.
        let _ = self.wait_for_write();
    }
}
