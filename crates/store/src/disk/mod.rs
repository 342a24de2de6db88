//! The durable chunk store: a directory that any number of processes use at once.
//!
//! Invariants:
//!
//! - Records are never modified. A segment is only appended to, or removed as a whole.
//! - A chunk is durable before a reference, a pin or a lease refers to it.
//! - No state needs recovery: after a crash, opening does the same constant work as ever.
//! - Reads and puts never wait for another process, and every lock dies with its process.

mod append;
mod bulk;
mod control;
mod file_name;
mod fingerprint;
mod gc;
mod index;
mod inventory;
mod job;
mod kind;
mod lease;
mod pins;
mod record;
mod references;
mod restoration;
mod scrub;
mod segment;
mod segment_writer;
mod sync_flags;
mod tracking;
mod verify;
mod view;

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use append::AppendState;
use bulk::BulkWriter;
use control::ControlFile;
pub use control::WriteGuard;
pub use fingerprint::StoreFingerprint;
pub use gc::{GcOptions, GcReport};
pub use inventory::InventoryStatus;
use job::LockedSegment;
pub use job::StoreJob;
pub use kind::StoreKind;
pub use lease::{DEFAULT_LEASE_TIMEOUT, Lease, LeaseStatus};
use parking_lot::Mutex;
pub use pins::Pin;
use record::Record;
pub use scrub::read_chunk_from_disk;
use segment::{Segment, SegmentState};
use tracking::SegmentTracker;
pub use verify::VerifyReport;
use view::{View, sum_segment_lengths};

use crate::error::{ignore_kind, ignore_not_found};
use crate::file_system::SharingFileSystem;
use crate::{Chunk, ChunkHash, ChunkStore, FileSystem, IoResultExt, Lock, Result, StoreError};

const SEGMENTS_DIRECTORY: &str = "segments";
const REFERENCES_DIRECTORY: &str = "references";
const PINS_DIRECTORY: &str = "pins";
/// Holds an empty file, named by its value, for each reference written during a root scan.
const RETAINED_DIRECTORY: &str = "retained";

/// A view of a store on disk. Clones share the view.
///
/// A view keeps every segment that it has seen open, so whatever was reachable when it was last
/// refreshed stays readable through it. A long-lived process calls
/// [`DiskStore::get_current_view`] from time to time to release the space of removed segments.
///
/// A writer follows this sequence, so that garbage collection sees its chunks:
///
/// 1. [`DiskStore::begin_write`];
/// 2. read a root, and put the chunks of its successor;
/// 3. [`ChunkStore::sync`], and publish the successor in a reference or a pinned state file;
/// 4. drop the guard.
///
/// A guard delays every collection, so a write of unlimited duration is a [`StoreJob`] instead.
///
/// Writing a pinned state file releases the chunks that only its previous state reached. A later
/// write must not refer to them again, even under the same guard, unless it puts them or
/// `contains_chunk` confirms them. To allow a rollback, keep the old roots in the state.
#[derive(Clone)]
pub struct DiskStore {
    shared: Arc<SharedState>,
    view: Arc<View>,
}

/// What all views of one opened store have in common.
struct SharedState {
    file_system: Arc<dyn FileSystem>,
    directory: PathBuf,
    control: ControlFile,
    append: AppendState,
    /// The segments that the handle's [`StoreJob`] has created, while it runs.
    job_segments: Mutex<Option<Vec<LockedSegment>>>,
    tracker: SegmentTracker,
}

/// The disk space of a store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The total length of the segments in bytes.
    pub total_bytes: u64,
    /// The number of segments.
    pub segment_count: usize,
}

impl DiskStore {
    /// Opens the store in `directory`, after durably creating it if it does not exist. A new store
    /// is private, unless `directory` exists, is writable for its group and has the set-group-ID bit.
    pub fn create(file_system: Arc<dyn FileSystem>, directory: &Path) -> Result<Self> {
        let file_system = share_directory(file_system, directory);
        let create_directories = || {
            file_system.create_directory_all(directory)?;
            for name in
                [SEGMENTS_DIRECTORY, REFERENCES_DIRECTORY, PINS_DIRECTORY, RETAINED_DIRECTORY]
            {
                ignore_kind(
                    ErrorKind::AlreadyExists,
                    file_system.create_directory(&directory.join(name)),
                )?;
            }
            file_system.sync_directory(directory)
        };
        create_directories().with_path("create", directory)?;
        ControlFile::create(&*file_system, directory)?;
        Self::open_shared(file_system, directory, SegmentTracker::default())
    }

    /// Like [`DiskStore::create`] for a `directory` that is known to have held a store. It also
    /// rewrites a damaged control file, which holds nothing that cannot be recomputed.
    pub fn open_for_repair(file_system: Arc<dyn FileSystem>, directory: &Path) -> Result<Self> {
        match Self::create(file_system.clone(), directory) {
            Err(StoreError::CorruptFile { .. }) => {
                ControlFile::reset(&*file_system, directory)?;
                let store = Self::open(file_system, directory)?;
                // Damage is rarely confined to one file.
                store.remove_inventory().map(|()| store)
            }
            result => result,
        }
    }

    /// Opens an existing store in constant time and without a lock.
    pub fn open(file_system: Arc<dyn FileSystem>, directory: &Path) -> Result<Self> {
        Self::open_shared(
            share_directory(file_system, directory),
            directory,
            SegmentTracker::default(),
        )
    }

    fn open_shared(
        file_system: Arc<dyn FileSystem>,
        directory: &Path,
        tracker: SegmentTracker,
    ) -> Result<Self> {
        let control = ControlFile::open(file_system.clone(), directory)?;
        let view = Arc::new(View::new(file_system.clone(), directory.join(SEGMENTS_DIRECTORY)));
        let (directory, (append, job_segments)) = (directory.to_owned(), Default::default());
        let shared = SharedState { file_system, directory, control, append, job_segments, tracker };
        Ok(Self { shared: Arc::new(shared), view })
    }

    /// Returns the directory that the store was opened with.
    pub fn directory(&self) -> &Path {
        &self.shared.directory
    }

    /// Returns the file system through which files in the store's directory must be created, so
    /// that all users of the store can use them.
    pub fn get_file_system(&self) -> &Arc<dyn FileSystem> {
        &self.shared.file_system
    }

    /// Returns a new view without the segments that have been removed. A sync of either view also
    /// covers the puts of the other.
    pub fn get_current_view(&self) -> Self {
        Self { shared: self.shared.clone(), view: Arc::new(self.view.fork()) }
    }

    /// Like [`DiskStore::get_current_view`], but leaves out only the removed segments at `paths`.
    pub fn get_view_without(&self, paths: &[PathBuf]) -> Self {
        Self { shared: self.shared.clone(), view: Arc::new(self.view.fork_without(paths)) }
    }

    /// Returns a separate handle, which keeps no segment open until it is used.
    pub fn reopen(&self) -> Result<Self> {
        Self::open_shared(
            self.shared.file_system.clone(),
            self.directory(),
            self.shared.tracker.clone(),
        )
    }

    /// Returns whether the directory no longer has the files that this handle has open, as after a move
    /// to another file system.
    pub fn is_stale(&self) -> Result<bool> {
        match self.shared.control.check_identity() {
            Err(StoreError::StaleHandle(_)) => Ok(true),
            result => result.and_then(|()| self.view.has_replaced_segment()),
        }
    }

    /// Returns whether a copy has replaced the directory of segments, whose later records this handle
    /// then cannot read. Unlike [`DiskStore::is_stale`], it examines at most two segments.
    pub fn has_moved_segments(&self) -> Result<bool> {
        self.view.has_moved_segments()
    }

    /// Adds new segments to this view. To keep a snapshot that a state file names readable, read
    /// the file and then refresh, both under one [`WriteGuard`].
    pub fn refresh(&self) -> Result<()> {
        self.view.refresh().map(drop)
    }

    /// Starts a write, without blocking. Garbage collection waits until the guard is dropped.
    pub fn begin_write(&self) -> Result<WriteGuard> {
        self.shared.control.begin_write()
    }

    /// Takes the exclusive lock `name`, or returns `None` if any process or thread holds it.
    pub fn try_lock(&self, name: &str) -> Result<Option<Lock>> {
        self.lock_with_timeout(name, Duration::ZERO)
    }

    /// Takes the exclusive lock `name`, or returns `None` if it is still held after `timeout`.
    pub fn lock_with_timeout(&self, name: &str, timeout: Duration) -> Result<Option<Lock>> {
        self.shared.control.lock_name(name, timeout)
    }

    /// Like [`DiskStore::try_lock`], in a separate namespace that thousands of processes can poll.
    /// These locks are only for avoiding duplicate work, because a user can remove their file.
    pub fn try_polled_lock(&self, name: &str) -> Result<Option<Lock>> {
        self.shared.control.try_polled_lock(name)
    }

    /// Returns whether any process or thread holds the polled lock `name`.
    pub fn is_polled_lock_held(&self, name: &str) -> Result<bool> {
        self.shared.control.is_polled_lock_held(name)
    }

    /// Like [`ChunkStore::find_chunk`], but takes little more than `max_length` bytes of memory. A
    /// chunk that is about as long, or longer, is not found.
    pub fn find_short_chunk(&self, hash: &ChunkHash, max_length: usize) -> Option<Chunk> {
        let record = self.view.find_short_record(hash, max_length as u64)?;
        (record.get_chunk_length() <= max_length).then(|| record.into_chunk().ok())?
    }

    /// Returns the current disk usage.
    pub fn get_usage(&self) -> Result<Usage> {
        let segments = self.view.refresh()?;
        Ok(Usage { total_bytes: sum_segment_lengths(&segments)?, segment_count: segments.len() })
    }

    /// Returns the file of each segment, newest first, without keeping it open.
    pub fn list_segment_files(&self) -> Result<Vec<std::sync::Weak<dyn crate::File>>> {
        Ok(self.view.refresh()?.iter().map(|segment| Arc::downgrade(&segment.file)).collect())
    }

    /// Creates a store at `destination` with the same chunks and references, but no pins. The two
    /// stores share their existing segments through hard links, and are independent afterwards.
    pub fn link_copy(&self, destination: &Path) -> Result<Self> {
        let file_system = &self.shared.file_system;
        let copy = Self::create(file_system.clone(), destination)?;
        let _collector_lock = self.lock_collector(Duration::ZERO)?;
        let references = self.list_references("")?;
        for segment in self.view.refresh()?.iter() {
            // Sharing a segment that is still being appended to is harmless: its lock is shared too.
            self.try_seal_segment(segment)?;
            segment.sync()?;
            let link = copy.view.directory.join(segment.name.to_string());
            ignore_not_found(file_system.create_hard_link(&segment.path, &link))
                .with_path("link", &segment.path)?;
        }
        copy.sync_subdirectory(SEGMENTS_DIRECTORY)?;
        references.iter().try_for_each(|(name, hash)| copy.write_reference(name, hash))?;
        copy.sync_references()?;
        copy.shared.control.write_threshold(self.shared.control.read_threshold()?)?;
        Ok(copy)
    }

    /// Returns whether the records of `segment` stay on disk for as long as the caller holds its
    /// write guard. A collector that starts later waits for that guard.
    fn is_segment_reliable(&self, segment: &Segment) -> Result<bool> {
        if segment.may_have_unwritten_records()? {
            return Ok(false);
        }
        if self.is_job_handle() {
            return Ok(self.find_job_segment(segment)?.is_some());
        }
        Ok(match segment.read_state()? {
            Some(SegmentState::Open) => true,
            Some(SegmentState::Sealed) => {
                !self.is_collecting_garbage()?
                    && self.get_optional_metadata(&segment.path)?.is_some()
            }
            Some(SegmentState::Failed) | None => false,
        })
    }

    /// Returns the name and path of each file in one of the store's directories.
    fn list_subdirectory(&self, name: &str) -> Result<Vec<(String, PathBuf)>> {
        let directory = self.directory().join(name);
        let names =
            self.shared.file_system.list_directory(&directory).with_path("list", &directory)?;
        Ok(names.into_iter().map(|name| (name.clone(), directory.join(name))).collect())
    }

    fn sync_subdirectory(&self, name: &str) -> Result<()> {
        let directory = self.directory().join(name);
        self.shared.file_system.sync_directory(&directory).with_path("sync", &directory)
    }

    /// Removes a file if it exists, but never the namesake in a copy that has replaced the store.
    fn remove_file(&self, path: &Path) -> Result<()> {
        self.shared.control.check_identity()?;
        ignore_not_found(self.shared.file_system.remove_file(path))
            .map(drop)
            .with_path("remove", path)
    }
}

fn share_directory(inner: Arc<dyn FileSystem>, directory: &Path) -> Arc<dyn FileSystem> {
    let (directory, template_name) = (directory.to_owned(), SEGMENTS_DIRECTORY);
    Arc::new(SharingFileSystem { inner, directory, template_name })
}

impl ChunkStore for DiskStore {
    fn get_chunk(&self, hash: &ChunkHash) -> Result<Chunk> {
        if let Some(record) = self.view.find_any_record(hash) {
            return record.into_chunk();
        }
        self.view
            .find_record_with_refresh(hash)?
            .ok_or(StoreError::Missing(*hash))?
            .record
            .into_chunk()
    }

    fn find_chunk(&self, hash: &ChunkHash) -> Option<Chunk> {
        self.view.find_any_record(hash)?.into_chunk().ok()
    }

    fn start_read(&self, hash: &ChunkHash) {
        self.view.start_read(hash);
    }

    /// True if an intact copy is readable. A copy that may disappear is first written again.
    fn contains_chunk(&self, hash: &ChunkHash) -> Result<bool> {
        let location = match self.view.find_record_with_refresh(hash) {
            Ok(Some(location)) => location,
            Ok(None) | Err(StoreError::Corrupt { .. }) => return Ok(false),
            Err(error) => return Err(error),
        };
        if self.is_segment_reliable(&location.segment)? {
            self.add_unsynced(&location.segment, &[location.slot]);
        } else {
            self.append_records(&[location.record])?;
        }
        Ok(true)
    }

    fn put_chunks(&self, chunks: &[Chunk]) -> Result<()> {
        self.append_records(&Record::encode_all(chunks)?)
    }

    fn sync(&self) -> Result<()> {
        self.sync_records()
    }

    fn create_bulk_writer(&self) -> Result<Arc<dyn ChunkStore>> {
        self.refresh()?;
        Ok(Arc::new(BulkWriter::new(self.clone())))
    }
}
