//! A segment is one file: a header sector, a hash index of fixed size, and appended records.
//!
//! Index and records share a file so that one `fdatasync` makes both durable, and nothing needs
//! recovery after a crash. The file name gives the size of the index, so a reader never reads the
//! header. Only the holder of the segment's lock appends.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;

use super::index::{BUCKET_LENGTH, Bucket, IndexKey, MAX_DATA_OFFSET, SLOTS_PER_BUCKET, Slot};
use super::record::Record;
use super::sync_flags::SyncFlags;
use crate::envelope::{self, Magic};
use crate::error::ignore_not_found;
use crate::file_system::{is_nonblocking, open_existing};
use crate::{ChunkHash, File, FileSystem, IoResultExt, Lock, LockMode, Mapping, OpenMode, Result};

const MAGIC: Magic = *b"ABsg";

/// The alignment of the first record and of direct writes.
pub const PAGE_LENGTH: u64 = crate::PAGE_SIZE as u64;

/// The data capacity that each bucket adds.
const BYTES_PER_BUCKET: u64 = 64 << 10;
/// With the header, the smallest index fills four pages.
const MIN_BUCKET_COUNT: u64 = 31;
const MAX_BUCKET_COUNT: u64 = MAX_DATA_OFFSET / BYTES_PER_BUCKET;

/// The number of probes after which the index is mapped. Until then `pread` is cheaper than the
/// page faults of a mapping (see `journal/decisions/store-layout.md`).
const PROBES_BEFORE_MAPPING: u32 = 1024;

/// The number of bucket writes after which they go through the mapping until the next sync. Each
/// page faults again after a sync, which costs more than one `pwrite`.
const WRITES_BEFORE_MAPPING: u32 = 2048;

/// The state in a segment's header. A segment never returns to `Open`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SegmentState {
    /// Any process may append.
    Open = 1,
    /// Only the bulk writer or the job that created the segment may append, while it holds the lock.
    Sealed = 2,
    /// A sync failed, so a record that is readable may not be on disk.
    Failed = 3,
}

/// The name of a segment file. Newer segments have greater names, and no name is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentName {
    pub sequence: u64,
    nonce: u64,
    bucket_count: u64,
}

impl SegmentName {
    /// Returns the name of a segment that holds about `capacity` bytes of records.
    pub fn new(sequence: u64, nonce: u64, capacity: u64) -> Self {
        let bucket_count = (capacity / BYTES_PER_BUCKET).clamp(MIN_BUCKET_COUNT, MAX_BUCKET_COUNT);
        Self { sequence, nonce, bucket_count }
    }

    pub fn parse(text: &str) -> Option<Self> {
        let mut fields = text.split('-').map(|field| u64::from_str_radix(field, 16).ok());
        let name = Self {
            sequence: fields.next()??,
            nonce: fields.next()??,
            bucket_count: fields.next()??,
        };
        let is_valid =
            (1..=MAX_BUCKET_COUNT).contains(&name.bucket_count) && name.to_string() == text;
        is_valid.then_some(name)
    }
}

impl std::fmt::Display for SegmentName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:08x}-{:016x}-{:04x}", self.sequence, self.nonce, self.bucket_count)
    }
}

/// A slot that may hold a requested chunk.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub bucket_index: usize,
    pub slot_index: usize,
    pub slot: Slot,
}

/// An open segment file. It stays readable after garbage collection removes its name.
pub struct Segment {
    pub name: SegmentName,
    pub path: PathBuf,
    pub file: Arc<dyn File>,
    /// Set after a failed sync, in case the header cannot be updated either.
    has_failed: AtomicBool,
    /// Set with `has_failed` if the cause is that the file has left the store.
    is_unlinked: AtomicBool,
    sync_flags: SyncFlags,
    /// Orders the syncs of threads, because the kernel reports a failure to only one of them.
    sync_mutex: Mutex<()>,
    probe_count: AtomicU32,
    /// The writes of buckets by this process since its last sync.
    unsynced_write_count: AtomicU32,
    mapping: OnceLock<Option<Mapping>>,
    is_reserved_for_stores: OnceLock<bool>,
}

impl Segment {
    fn new(
        file_system: &dyn FileSystem,
        name: SegmentName,
        path: PathBuf,
        file: Arc<dyn File>,
    ) -> Arc<Self> {
        let (has_failed, probe_count, unsynced_write_count, mapping) = Default::default();
        Arc::new(Self {
            name,
            path,
            sync_flags: SyncFlags::new(file_system, file.clone()),
            sync_mutex: Mutex::default(),
            file,
            has_failed,
            is_unlinked: AtomicBool::new(false),
            probe_count,
            unsynced_write_count,
            mapping,
            is_reserved_for_stores: OnceLock::new(),
        })
    }

    /// Opens a segment, or returns `None` if it has been removed.
    pub fn open(
        file_system: &dyn FileSystem,
        directory: &Path,
        name: SegmentName,
    ) -> Result<Option<Arc<Self>>> {
        let path = directory.join(name.to_string());
        let file = ignore_not_found(open_existing(file_system, &path)).with_path("open", &path)?;
        Ok(file.map(|file| Self::new(file_system, name, path, file)))
    }

    /// Creates and locks a segment. Returns `None` if a collector took the empty file first.
    pub fn create(
        file_system: &dyn FileSystem,
        directory: &Path,
        name: SegmentName,
        state: SegmentState,
    ) -> Result<Option<(Arc<Self>, Lock)>> {
        let path = directory.join(name.to_string());
        let file = file_system.open(&path, OpenMode::CreateNew).with_path("create", &path)?;
        let segment = Self::new(file_system, name, path, file);
        let Some(lock) = segment.try_lock()? else { return Ok(None) };
        let initialize = || {
            if segment.file.get_metadata()?.link_count == 0 {
                return Ok(false);
            }
            // A reserved index cannot fail an append halfway, or fault a mapping, on a full disk.
            segment.file.allocate(0..segment.get_data_start())?;
            // The header comes last: whoever finds it may rely on the directory entry.
            file_system.sync_directory(directory)?;
            segment.write_state(state).map(|()| true)
        };
        let result = initialize();
        if result.is_err() {
            // If this fails too, the next garbage collection removes the file.
            let _ = file_system.remove_file(&segment.path);
        }
        Ok(result.with_path("create", &segment.path)?.then_some((segment, lock)))
    }

    /// Takes the right to append, unless another open file has it.
    pub fn try_lock(&self) -> Result<Option<Lock>> {
        Lock::acquire(self.file.clone(), 0..1, LockMode::Exclusive, Duration::ZERO)
            .with_path("lock", &self.path)
    }

    /// Returns whether another open file has the right to append.
    pub fn is_locked(&self) -> Result<bool> {
        self.file.is_locked(0..1).with_path("test the lock of", &self.path)
    }

    /// Returns the state, or `None` if the header is unwritten or damaged.
    pub fn read_state(&self) -> Result<Option<SegmentState>> {
        if self.has_failed.load(Ordering::Relaxed) {
            return Ok(Some(SegmentState::Failed));
        }
        self.read_stored_state()
    }

    /// Returns whether the segment is open, or would be without [`Segment::fail_if_unlinked`].
    pub fn is_open_unless_unlinked(&self) -> Result<bool> {
        let state = match self.is_unlinked.load(Ordering::Relaxed) {
            true => self.read_stored_state()?,
            false => self.read_state()?,
        };
        Ok(state == Some(SegmentState::Open))
    }

    fn read_stored_state(&self) -> Result<Option<SegmentState>> {
        let mut header = [0; envelope::HEADER_LENGTH + 1];
        self.file.read_at(&mut header, 0).with_path("read", &self.path)?;
        let body = envelope::decode(MAGIC, &header, &self.path)?;
        let states = [SegmentState::Open, SegmentState::Sealed, SegmentState::Failed];
        Ok(states.into_iter().find(|state| body == Some(&[*state as u8])))
    }

    pub fn write_state(&self, state: SegmentState) -> io::Result<()> {
        self.file.write_all_at(&envelope::encode(MAGIC, &[state as u8]), 0)
    }

    /// Returns whether a record that is readable now may stay unwritten after a successful
    /// [`Segment::sync`]. That is so after a failed sync, and during one whose result is unknown.
    pub fn may_have_unwritten_records(&self) -> Result<bool> {
        Ok(self.sync_flags.is_any_set().with_path("read", &self.path)?
            || self.has_failed.load(Ordering::Relaxed))
    }

    /// Makes the writes since the segment was opened durable, or marks the segment as failed.
    pub fn sync(&self) -> Result<()> {
        let _sync_guard = self.sync_mutex.lock();
        self.unsynced_write_count.store(0, Ordering::Relaxed);
        // A file that is open only for reading takes no flag, and has no write of this process.
        let flag = self.sync_flags.set_flag().ok();
        if let Some(None) = flag {
            let _ = self.write_state(SegmentState::Failed);
        }
        let mut result = self.file.sync_data();
        if result.is_err() {
            self.has_failed.store(true, Ordering::Relaxed);
            let _ = self.write_state(SegmentState::Failed);
        } else if self.has_failed.load(Ordering::Relaxed) {
            result = Err(io::Error::other("an earlier sync of the file has failed"));
        }
        if let (Some(Some(flag)), Ok(())) = (flag, &result) {
            flag.clear();
        }
        result.with_path("sync", &self.path)
    }

    /// Returns whether the path leads to another file than the open one, as after a move to another
    /// file system.
    pub fn is_replaced(&self, file_system: &dyn FileSystem) -> Result<bool> {
        Ok(self.compare_identity(file_system)? == Some(false))
    }

    /// Marks the segment as failed for this process if its file has left the store other than by
    /// garbage collection, which seals it first. Returns whether it has.
    pub fn fail_if_unlinked(&self, file_system: &dyn FileSystem) -> Result<bool> {
        let is_unlinked = match self.compare_identity(file_system)? {
            Some(is_same) => !is_same,
            None => self.read_state()? == Some(SegmentState::Open),
        };
        self.is_unlinked.fetch_or(is_unlinked, Ordering::Relaxed);
        self.has_failed.fetch_or(is_unlinked, Ordering::Relaxed);
        Ok(is_unlinked)
    }

    /// Returns whether the path leads to the open file, or `None` if it leads to no file.
    fn compare_identity(&self, file_system: &dyn FileSystem) -> Result<Option<bool>> {
        let identity = self.file.get_metadata().with_path("stat", &self.path)?.identity;
        let current = file_system.find_metadata(&self.path).with_path("stat", &self.path)?;
        Ok(current.map(|current| current.identity == identity))
    }

    /// Writes `record`, which `slot` points to, again, so that the next sync covers it.
    pub fn rewrite_record(&self, slot: Slot, record: &Record) -> Result<()> {
        let offset = self.get_data_start() + slot.get_data_offset();
        self.file.write_all_at(record.bytes(), offset).with_path("write", &self.path)
    }

    /// Returns whether this process has appended since its last sync.
    pub fn has_unsynced_writes(&self) -> bool {
        self.unsynced_write_count.load(Ordering::Relaxed) > 0
    }

    pub fn get_length(&self) -> Result<u64> {
        Ok(self.file.get_metadata().with_path("stat", &self.path)?.length)
    }

    pub fn get_bucket_count(&self) -> usize {
        self.name.bucket_count as usize
    }

    /// Returns the exclusive upper bound of a record's data offset.
    pub fn get_capacity(&self) -> u64 {
        self.name.bucket_count * BYTES_PER_BUCKET
    }

    /// Returns the file offset that data offsets are relative to.
    pub fn get_data_start(&self) -> u64 {
        get_bucket_offset(self.get_bucket_count()).next_multiple_of(PAGE_LENGTH)
    }

    pub fn read_bucket(&self, bucket_index: usize) -> Result<Bucket> {
        let mut bucket = [0; BUCKET_LENGTH];
        if let Some(mapping) = self.get_mapping().filter(|_| !is_nonblocking()) {
            let word_indexes = get_first_word(bucket_index)..;
            for (bytes, index) in bucket.as_chunks_mut().0.iter_mut().zip(word_indexes) {
                *bytes = mapping.load_word(index).to_ne_bytes();
            }
        } else {
            let offset = get_bucket_offset(bucket_index);
            self.file.read_at(&mut bucket, offset).with_path("read", &self.path)?;
        }
        Ok(bucket)
    }

    /// Overwrites consecutive buckets. The caller holds the segment's lock. Unless `is_rewrite`, the
    /// slots that have not changed may be skipped.
    pub fn write_buckets(
        &self,
        first_index: usize,
        buckets: &[u8],
        is_rewrite: bool,
    ) -> Result<()> {
        let write_count = self.unsynced_write_count.fetch_add(1, Ordering::Relaxed);
        let reserve = || self.file.reserve_for_stores(self.get_data_start());
        let should_map = !is_rewrite
            && write_count >= WRITES_BEFORE_MAPPING
            && *self.is_reserved_for_stores.get_or_init(reserve);
        let mapping = should_map.then(|| self.get_mapping()).flatten();
        let Some(words) = mapping.and_then(Mapping::as_writable_words) else {
            let offset = get_bucket_offset(first_index);
            return self.file.write_all_at(buckets, offset).with_path("write", &self.path);
        };
        for (bytes, word) in buckets.as_chunks().0.iter().zip(&words[get_first_word(first_index)..])
        {
            let value = u64::from_ne_bytes(*bytes);
            if word.load(Ordering::Relaxed) != value {
                word.store(value, Ordering::Release);
            }
        }
        Ok(())
    }

    /// Appends to `candidates` the slots that match `key`, and damaged slots that might.
    pub fn find_candidates(&self, key: IndexKey, candidates: &mut Vec<Candidate>) -> Result<()> {
        let bucket_index = key.get_bucket_index(self.get_bucket_count());
        let visit =
            |slot_index, slot| candidates.push(Candidate { bucket_index, slot_index, slot });
        if let Some(Some(mapping)) = self.mapping.get().filter(|_| !is_nonblocking()) {
            let first_word = get_first_word(bucket_index);
            key.probe(|index| Slot(u64::from_le(mapping.load_word(first_word + index))), visit);
        } else {
            let bucket = self.read_bucket(bucket_index)?;
            key.probe(|index| Slot::read(&bucket, index), visit);
        }
        Ok(())
    }

    /// Counts an access to the index, and returns the mapping once there have been enough.
    fn get_mapping(&self) -> Option<&Mapping> {
        if self.mapping.get().is_none()
            && self.probe_count.fetch_add(1, Ordering::Relaxed) < PROBES_BEFORE_MAPPING
        {
            return None;
        }
        self.mapping.get_or_init(|| self.file.map_prefix(self.get_data_start() as usize)).as_ref()
    }

    /// Returns the record that `slot` points to, or `None` if either is not intact.
    pub fn read_record(&self, slot: Slot) -> Result<Option<Record>> {
        if !slot.is_intact() {
            return Ok(None);
        }
        let mut bytes = vec![0; slot.get_max_length() as usize];
        let offset = self.get_data_start() + slot.get_data_offset();
        let length = self.file.read_at(&mut bytes, offset).with_path("read", &self.path)?;
        bytes.truncate(length);
        Ok(Record::parse(bytes, slot.has_references()))
    }

    /// Returns the record of `hash` if `slot` points to it, and `None` if it points to another. A record
    /// in an unreadable sector is corrupt, so that a good copy replaces it.
    pub fn read_matching_record(&self, slot: Slot, hash: &ChunkHash) -> Result<Option<Record>> {
        let record = self.read_record(slot).map_err(|error| match error.is_device_error() {
            true => crate::StoreError::Corrupt { hash: *hash, reason: error.to_string() },
            false => error,
        });
        match record? {
            Some(record) => Ok((record.hash() == *hash).then_some(record)),
            None => {
                let part = if slot.is_intact() { "record" } else { "index slot" };
                let reason = format!("its {part} in {} fails its checksum", self.path.display());
                Err(crate::StoreError::Corrupt { hash: *hash, reason })
            }
        }
    }
}

/// Returns the position of a bucket among the words of the mapping.
fn get_first_word(bucket_index: usize) -> usize {
    (bucket_index + 1) * SLOTS_PER_BUCKET
}

/// Returns the file offset of a bucket. The header occupies the first sector.
pub fn get_bucket_offset(bucket_index: usize) -> u64 {
    ((bucket_index + 1) * BUCKET_LENGTH) as u64
}
