//! The write path for large volumes.
//!
//! Threads compress in parallel and fill a shared batch. The thread that completes a batch indexes
//! it while the others fill the next, and while the previous one is written with direct I/O. The
//! page cache thus holds no backlog that another process's `fdatasync` would have to wait for.

use std::sync::Arc;

use parking_lot::Mutex;

use super::DiskStore;
use super::record::{Record, sum_lengths};
use super::segment::{Segment, SegmentState};
use super::segment_writer::SegmentWriter;
use crate::{Chunk, ChunkHash, ChunkStore, IoResultExt, OpenMode, Result, StoreError};

/// The volume of one write.
pub const BATCH_BYTES: u64 = 4 << 20;
/// The capacity of a bulk writer's first segment, whose final volume is unknown.
const FIRST_SEGMENT_CAPACITY: u64 = 64 << 20;

/// Writes to segments of its own, which no other writer appends to.
pub struct ExclusiveWriter {
    store: DiskStore,
    is_direct: bool,
    next_capacity: u64,
    max_capacity: u64,
    writer: Option<SegmentWriter>,
}

impl ExclusiveWriter {
    pub fn new(store: DiskStore, first_capacity: u64, is_direct: bool) -> Self {
        Self {
            store,
            is_direct,
            next_capacity: first_capacity,
            max_capacity: u64::MAX,
            writer: None,
        }
    }

    /// Returns this writer with a limit on the capacity of each segment.
    pub fn with_max_capacity(mut self, max_capacity: u64) -> Self {
        self.max_capacity = max_capacity;
        self
    }

    pub fn append(&mut self, mut records: &[Record]) -> Result<()> {
        while !records.is_empty() {
            let writer = match self.writer.take() {
                Some(writer) => writer,
                None => self.create_segment_writer()?,
            };
            records = &records[self.writer.insert(writer).append(records, None)?.len()..];
            if !records.is_empty() {
                self.sync()?;
                self.writer = None;
            }
        }
        Ok(())
    }

    fn create_segment_writer(&mut self) -> Result<SegmentWriter> {
        let (segment, lock) = self
            .store
            .create_segment(self.next_capacity.min(self.max_capacity), SegmentState::Sealed)?;
        self.next_capacity = segment.get_capacity() * 8;
        let open = || self.store.shared.file_system.open(&segment.path, OpenMode::Direct);
        let direct_file = self.is_direct.then(open).transpose().with_path("open", &segment.path)?;
        SegmentWriter::new(segment, lock, direct_file)
    }

    /// Makes the appended records visible to readers.
    pub fn write_index(&mut self) -> Result<()> {
        self.writer.as_mut().map_or(Ok(()), SegmentWriter::write_index)
    }

    /// Makes the appended records visible and durable.
    pub fn sync(&mut self) -> Result<()> {
        self.write_index()?;
        self.sync_records()
    }

    /// Flushes the appended records without publishing them.
    pub fn sync_records(&self) -> Result<()> {
        self.get_segment().map_or(Ok(()), |segment| sync_segment(&self.store, segment))
    }

    /// Returns the only segment that may hold unsynced records.
    fn get_segment(&self) -> Option<&Arc<Segment>> {
        self.writer.as_ref().map(|writer| &writer.segment)
    }
}

impl Drop for ExclusiveWriter {
    /// Returns the space of the records that no reader can find, so that failed work leaves no full disk.
    fn drop(&mut self) {
        if let Some(writer) = self.writer.take() {
            writer.discard_unpublished_records();
        }
    }
}

/// Syncs `segment`, and fails if a copy has replaced its file in `store`.
fn sync_segment(store: &DiskStore, segment: &Segment) -> Result<()> {
    segment.sync()?;
    match segment.is_replaced(&*store.shared.file_system)? {
        true => Err(StoreError::StaleHandle(segment.path.clone())),
        false => Ok(()),
    }
}

#[derive(Default)]
struct Batch {
    records: Vec<Record>,
    byte_count: u64,
}

/// What a bulk writer does after it has written its batch.
#[derive(Clone, Copy)]
enum Flush {
    Records,
    Index,
}

/// The first error replaces the writer, because it has lost records that were accepted.
type Output = Result<ExclusiveWriter, (anabranch_base::ErrorCode, String)>;

fn get_writer(output: &mut Output) -> Result<&mut ExclusiveWriter> {
    output
        .as_mut()
        .map_err(|(code, message)| StoreError::External { code: *code, message: message.clone() })
}

fn record_failure(output: &mut Output, result: Result<()>) -> Result<()> {
    result.inspect_err(|error| *output = Err((error.get_code(), error.to_string())))
}

pub struct BulkWriter {
    store: DiskStore,
    batch: Mutex<Batch>,
    output: Mutex<Output>,
    /// Orders syncs, because the kernel reports a failure to only one of them.
    sync_mutex: Mutex<()>,
}

impl BulkWriter {
    pub fn new(store: DiskStore) -> Self {
        let output =
            Mutex::new(Ok(ExclusiveWriter::new(store.clone(), FIRST_SEGMENT_CAPACITY, true)));
        Self { store, batch: Mutex::default(), output, sync_mutex: Mutex::default() }
    }

    fn flush(&self, mut batch: parking_lot::MutexGuard<'_, Batch>, flush: Flush) -> Result<()> {
        // Taking the output before releasing the batch orders the writes and bounds the memory.
        let mut output = self.output.lock();
        let Batch { records, byte_count } = std::mem::take(&mut *batch);
        drop(batch);
        let writer = get_writer(&mut output)?;
        let result = if writer.writer.is_none() && byte_count < BATCH_BYTES {
            self.store.append_records(&records)
        } else {
            writer.append(&records)
        };
        let result = result.and_then(|()| match flush {
            Flush::Records => Ok(()),
            Flush::Index => writer.write_index(),
        });
        let result = record_failure(&mut output, result);
        // Freeing the records need not delay the next batch.
        drop(output);
        result
    }
}

impl ChunkStore for BulkWriter {
    fn get_chunk(&self, hash: &ChunkHash) -> Result<Chunk> {
        if let Some(chunk) = self.store.find_chunk(hash) {
            return Ok(chunk);
        }
        self.flush(self.batch.lock(), Flush::Index)?;
        self.store.get_chunk(hash)
    }

    fn find_chunk(&self, hash: &ChunkHash) -> Option<Chunk> {
        self.store.find_chunk(hash)
    }

    fn contains_chunk(&self, hash: &ChunkHash) -> Result<bool> {
        self.flush(self.batch.lock(), Flush::Index)?;
        self.store.contains_chunk(hash)
    }

    fn put_chunks(&self, chunks: &[Chunk]) -> Result<()> {
        let records = Record::encode_all(chunks)?;
        let mut batch = self.batch.lock();
        batch.byte_count += sum_lengths(&records);
        batch.records.extend(records);
        if batch.byte_count < BATCH_BYTES { Ok(()) } else { self.flush(batch, Flush::Records) }
    }

    fn sync(&self) -> Result<()> {
        let _sync_guard = self.sync_mutex.lock();
        self.flush(self.batch.lock(), Flush::Index)?;
        // Puts continue meanwhile. One that fills the segment syncs it, and records any failure.
        let segment = get_writer(&mut self.output.lock())?.get_segment().cloned();
        let result = segment.map_or(Ok(()), |segment| sync_segment(&self.store, &segment));
        let mut output = self.output.lock();
        record_failure(&mut output, result)?;
        get_writer(&mut output)?;
        drop(output);
        self.store.sync()
    }

    fn create_bulk_writer(&self) -> Result<Arc<dyn ChunkStore>> {
        self.flush(self.batch.lock(), Flush::Index)?;
        self.store.create_bulk_writer()
    }
}
