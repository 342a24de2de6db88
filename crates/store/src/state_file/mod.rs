//! A small durable record that is replaced with one `fdatasync` and read without a lock.
//!
//! Generation `g` is written to slot `g % 2`, so a torn write leaves generation `g - 1` intact.
//! Each slot holds two copies in different pages, so damage to one loses nothing. After the sync,
//! the writer stores `g` in a marker, which serves two purposes:
//!
//! - A reader that finds only older generations reports corruption instead of rolling back.
//! - A writer that finds a generation newer than the marker makes it durable before it overwrites
//!   the other slot, because its author may have been killed before the sync.
//!
//! The marker also holds the state's annotation, which is never synced for its own sake.

mod slot;

use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anabranch_base::{decode, encode};

use self::slot::{FORMAT_VERSION, Slot, SlotRecord, arrange_copies, get_middle_offset};
use crate::envelope::{self, Magic};
use crate::error::ignore_not_found;
use crate::file_system::{check_identity, create_file_atomically, open_existing};
use crate::{
    ChunkHash, File, FileIdentity, FileMetadata, FileSystem, IoResultExt, Lock, LockMode, OpenMode,
    PAGE_SIZE, PackedChunks, Result, StoreError,
};

/// The maximum length of a state's payload and inline chunks plus 32 bytes for each reference.
pub const MAX_STATE_LENGTH: usize = 32 << 10;

/// The maximum length of an annotation.
pub const MAX_ANNOTATION_LENGTH: usize = 448;

const MARKER_MAGIC: Magic = *b"ABsm";
/// One sector, so that no write of the marker tears.
const MARKER_CAPACITY: usize = 512;

/// The durable part of a [`State`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StateContents {
    /// The chunks that the file keeps alive in each store where it has a pin.
    pub references: Vec<ChunkHash>,
    /// Bytes that this crate does not interpret.
    pub payload: Vec<u8>,
    /// Chunks that no store needs to have. No collector reads them, so `references` must include
    /// each stored chunk that they refer to.
    pub inline_chunks: PackedChunks,
}

impl StateContents {
    /// Returns contents without inline chunks.
    pub fn new(references: &[ChunkHash], payload: &[u8]) -> Self {
        Self { references: references.to_vec(), payload: payload.to_vec(), ..Self::default() }
    }

    /// Returns the length that [`MAX_STATE_LENGTH`] limits.
    pub fn get_length(&self) -> usize {
        size_of_val(&self.references[..]) + self.payload.len() + self.inline_chunks.get_length()
    }

    fn encode_record(&self, generation: u64, format_version: u32) -> Result<Vec<u8>> {
        StoreError::check_length("state", self.get_length(), MAX_STATE_LENGTH)?;
        let Self { references, payload, inline_chunks } = self;
        let body = match format_version {
            1 => encode(&(generation, references, payload)),
            _ => encode(&(generation, references, payload, inline_chunks)),
        };
        Ok(slot::encode_record(format_version, &body))
    }
}

/// One generation of a [`StateFile`].
#[derive(Clone, Debug)]
pub struct State {
    /// Starts at 1 and increases by one with each write.
    pub generation: u64,
    /// What was written.
    pub contents: StateContents,
    /// The last value that [`StateFile::annotate`] gave this generation, unless a power loss
    /// restored an earlier one.
    pub annotation: Vec<u8>,
    checksum: u64,
    format_version: u32,
    /// The marker when the state was read.
    marker: Marker,
    /// The length of the longest successor that needs no more disk space.
    successor_capacity: usize,
}

impl State {
    /// Returns whether both have the same generation and contents. Their annotations may differ.
    pub fn has_same_record(&self, other: &Self) -> bool {
        self.get_record_id() == other.get_record_id()
    }

    /// Returns the generation and the checksum of the contents.
    pub(crate) fn get_record_id(&self) -> (u64, u64) {
        (self.generation, self.checksum)
    }

    fn is_durable(&self) -> bool {
        self.marker.generation == self.generation
    }

    fn decode(record: SlotRecord, marker: &Marker) -> Option<Self> {
        let SlotRecord { generation, format_version, checksum, body } = record;
        let (_, references, payload, inline_chunks): (u64, _, _, _) = match format_version {
            // The record ends before the inline chunks, and an empty list of them is one zero byte.
            1 => decode("state", &[&body[..], &[0]].concat()).ok()?,
            _ => decode("state", &body).ok()?,
        };
        let is_annotated = (marker.generation, marker.checksum) == (generation, checksum);
        Some(Self {
            generation,
            contents: StateContents { references, payload, inline_chunks },
            annotation: if is_annotated { marker.annotation.clone() } else { Vec::new() },
            checksum,
            format_version,
            marker: marker.clone(),
            successor_capacity: 0,
        })
    }
}

impl Deref for State {
    type Target = StateContents;

    fn deref(&self) -> &StateContents {
        &self.contents
    }
}

/// Names the newest state that is known to be durable. A marker that is not intact is the default.
#[derive(Clone, Debug, Default, PartialEq)]
struct Marker {
    generation: u64,
    /// The checksum of that state's record. Format version 1 has none.
    checksum: u64,
    annotation: Vec<u8>,
}

impl Marker {
    fn new(generation: u64, record: &[u8]) -> Self {
        Self { generation, checksum: envelope::read_u64(record, 0), annotation: Vec::new() }
    }

    fn encode(&self) -> Vec<u8> {
        let body = encode(&(self.generation, self.checksum, &self.annotation));
        envelope::encode_version(MARKER_MAGIC, FORMAT_VERSION, &body)
    }

    fn decode(format_version: u32, body: &[u8]) -> Option<Self> {
        let (generation, checksum, annotation) = match format_version {
            1 => (u64::from_le_bytes(body.try_into().ok()?), 0, Vec::new()),
            _ => decode("state marker", body).ok()?,
        };
        Some(Self { generation, checksum, annotation })
    }
}

/// An open state file. Writers must exclude each other, usually with [`StateFile::lock`].
#[derive(Clone)]
pub struct StateFile {
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
    file: Arc<dyn File>,
    /// The attributes when the file was opened.
    metadata: FileMetadata,
    mount_id: OnceLock<Option<u64>>,
}

impl StateFile {
    /// Atomically and durably creates the file with generation 1. Fails if `path` exists.
    pub fn create(
        file_system: Arc<dyn FileSystem>,
        path: &Path,
        references: &[ChunkHash],
        payload: &[u8],
    ) -> Result<Self> {
        let record = StateContents::new(references, payload).encode_record(1, FORMAT_VERSION)?;
        // The zeros allocate the first page of each copy, so that a full disk admits small updates.
        let extents = [
            (0, Marker::new(1, &record).encode()),
            arrange_copies(get_middle_offset(2), &[0; PAGE_SIZE]),
            arrange_copies(get_middle_offset(1), &[0; PAGE_SIZE]),
            arrange_copies(get_middle_offset(1), &record),
        ];
        let extents = extents.each_ref().map(|(offset, bytes)| (*offset, &bytes[..]));
        create_file_atomically(&*file_system, path, &extents).with_path("create", path)?;
        Self::open(file_system, path)
    }

    /// Opens an existing file without reading it.
    pub fn open(file_system: Arc<dyn FileSystem>, path: &Path) -> Result<Self> {
        let file = ignore_not_found(open_existing(&*file_system, path)).with_path("open", path)?;
        let file = file.ok_or_else(|| StoreError::NotFound(path.to_owned()))?;
        let metadata = file.get_metadata().with_path("stat", path)?;
        Ok(Self { file_system, path: path.to_owned(), file, metadata, mount_id: OnceLock::new() })
    }

    /// Returns the path that the file was opened with.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns the identity of the inode, which a move preserves and a copy does not.
    pub fn get_identity(&self) -> FileIdentity {
        self.metadata.identity
    }

    /// See [`File::get_mount_id`].
    pub fn get_mount_id(&self) -> Option<u64> {
        *self.mount_id.get_or_init(|| self.file.get_mount_id())
    }

    /// Returns whether the file had a second name when it was opened.
    pub fn had_other_links(&self) -> bool {
        self.metadata.link_count > 1
    }

    /// Takes the exclusive lock, or returns `None` if it is still held after `timeout`. The lock
    /// also excludes other threads that use this handle.
    pub fn lock(&self, timeout: Duration) -> Result<Option<Lock>> {
        let file = self.file_system.open(&self.path, OpenMode::ReadWrite);
        let lock = file.and_then(|file| Lock::acquire(file, 0..1, LockMode::Exclusive, timeout));
        // The previous holder may have removed the file.
        check_identity(&*self.file_system, &self.path, self.get_identity())?;
        lock.with_path("lock", &self.path)
    }

    /// Returns the newest state, which is at least as new as the last completed write.
    pub fn read(&self) -> Result<State> {
        let mut marker = self.read_marker()?;
        loop {
            let newest = self.find_newest_state(&marker)?;
            // A marker that was read during its write sets no lower bound.
            if let Some(state) = newest.filter(|state| state.generation >= marker.generation)
                && (marker.generation > 0 || self.read_marker()?.generation <= state.generation)
            {
                return Ok(state);
            }
            // A concurrent writer can invalidate the marked slot only after it moves the marker.
            let generation = std::mem::replace(&mut marker, self.read_marker()?).generation;
            if marker.generation == generation {
                let reason = format!("no intact state of generation {generation} or later");
                return Err(StoreError::CorruptFile { path: self.path.clone(), reason });
            }
        }
    }

    /// Returns true only if [`StateFile::read`] would return `state` again. Fails if another program
    /// has removed or replaced the file.
    pub fn is_current(&self, state: &State) -> Result<bool> {
        check_identity(&*self.file_system, &self.path, self.get_identity())?;
        let successor = self.get_slot(state.generation.wrapping_add(1));
        // After a restore, a generation can recur with another checksum.
        Ok(state.format_version == FORMAT_VERSION
            && successor.read_prefixes()?.precede(state.generation)
            && self.read_marker()? == state.marker
            && (state.marker.checksum == state.checksum
                || self.get_slot(state.generation).read_prefixes()?.get_checksum()
                    == state.checksum))
    }

    /// Like [`StateFile::replace`], for a caller that has not read the state and has no inline
    /// chunks. Returns the new generation.
    pub fn write(&self, references: &[ChunkHash], payload: &[u8]) -> Result<u64> {
        Ok(self.replace(&self.read()?, StateContents::new(references, payload))?.generation)
    }

    /// Durably replaces `current`, the newest state, and returns its successor. The stored chunks
    /// that `contents` refers to must already be durable. After [`StoreError::InDoubt`], either state
    /// is current, and a power loss can change which. After any other error, the old one is.
    pub fn replace(&self, current: &State, contents: StateContents) -> Result<State> {
        self.replace_annotated(current, contents, &[])
    }

    /// Like [`StateFile::replace`], and the successor has `annotation` once it is durable.
    pub fn replace_annotated(
        &self,
        current: &State,
        contents: StateContents,
        annotation: &[u8],
    ) -> Result<State> {
        StoreError::check_length("state annotation", annotation.len(), MAX_ANNOTATION_LENGTH)?;
        let generation = current.generation + 1;
        let record = contents.encode_record(generation, FORMAT_VERSION)?;
        self.make_durable(current)?;
        let marker = Marker { annotation: annotation.to_vec(), ..Marker::new(generation, &record) };
        if let Err(error) = self.publish(&record, &marker, current.successor_capacity) {
            if !current.annotation.is_empty() {
                // A failed sync lets the kernel drop the page of the marker without writing it.
                let annotation = current.annotation.clone();
                let State { generation, checksum, .. } = *current;
                self.write_marker(&Marker { generation, checksum, annotation }).ok();
            }
            // A failed sync can drop pages that have reached the disk, so a read then proves nothing.
            let is_unchanged = matches!(error, StoreError::Io { operation: "write", .. })
                && self.read().is_ok_and(|state| state.generation == current.generation);
            return Err(if is_unchanged { error } else { StoreError::InDoubt(error.into()) });
        }
        let successor_capacity = match current.format_version {
            FORMAT_VERSION => current.contents.get_length().max(1).next_multiple_of(PAGE_SIZE),
            _ => 0,
        };
        Ok(State {
            generation,
            contents,
            annotation: annotation.to_vec(),
            checksum: marker.checksum,
            format_version: FORMAT_VERSION,
            marker,
            successor_capacity,
        })
    }

    /// Sets the annotation of `current`, the newest state, and returns the result. Every process
    /// reads it until the next generation, but it is not synced, so a power loss can undo it.
    pub fn annotate(&self, current: &State, annotation: &[u8]) -> Result<State> {
        StoreError::check_length("state annotation", annotation.len(), MAX_ANNOTATION_LENGTH)?;
        self.make_durable(current)?;
        let state = current.clone();
        let State { generation, checksum, .. } = state;
        let marker = Marker { generation, checksum, annotation: annotation.to_vec() };
        self.write_marker(&marker)?;
        Ok(State { annotation: annotation.to_vec(), marker, ..state })
    }

    /// Returns whether the newest state is known to be durable. It is not while a write is in
    /// progress, or after its writer was killed or failed to sync.
    pub fn is_durable(&self) -> Result<bool> {
        Ok(self.read()?.is_durable())
    }

    /// Makes `current`, the newest state, durable. A writer that finds its change already made calls
    /// this before it reports success. Like every write, it fails if another state has replaced `current`.
    pub fn make_durable(&self, current: &State) -> Result<()> {
        let marker = self.read_marker()?;
        // The lock should rule this out. Any write from `current` would erase a confirmed state.
        let has_other_checksum = marker.checksum != 0 && marker.checksum != current.checksum;
        if marker.generation > current.generation
            || (marker.generation == current.generation && has_other_checksum)
        {
            return Err(StoreError::StaleHandle(self.path.clone()));
        }
        if current.is_durable() || marker.generation == current.generation {
            return Ok(());
        }
        // A sync alone is not enough: a failed sync leaves pages clean but unwritten. The bytes stay
        // the same, so a torn write damages no intact copy.
        let record = current.contents.encode_record(current.generation, current.format_version)?;
        self.publish(&record, &Marker::new(current.generation, &record), 0)
    }

    /// Returns the references of the newest state, and of any older one that a power loss can
    /// restore. Only a writer could rule that out, because after a failed sync it takes a rewrite.
    pub fn read_roots(&self) -> Result<Vec<ChunkHash>> {
        let state = self.read()?;
        let mut roots = state.contents.references.clone();
        if !state.is_durable() {
            let slot = self.get_slot(state.generation - 1);
            let record = slot.read_record(&slot.read_prefixes()?)?;
            let previous = record.and_then(|record| State::decode(record, &state.marker));
            roots.extend(previous.into_iter().flat_map(|previous| previous.contents.references));
        }
        Ok(roots)
    }

    fn publish(&self, record: &[u8], marker: &Marker, allocated_length: usize) -> Result<()> {
        let slot = self.get_slot(marker.generation);
        slot.write_record(record, allocated_length).with_path("write", &self.path)?;
        self.file.sync_data().with_path("sync", &self.path)?;
        // The state is durable, and a stale marker only costs the next writer a second sync.
        self.write_marker(marker).ok();
        Ok(())
    }

    /// Returns the marked state, or the successor that a writer may have added since.
    fn find_newest_state(&self, marker: &Marker) -> Result<Option<State>> {
        let slots = [0, 1].map(|generation| self.get_slot(generation));
        let prefixes = [slots[0].read_prefixes()?, slots[1].read_prefixes()?];
        let marked_index = marker.generation as usize % 2;
        // The prefixes do not cover the backup copy of format version 1, whose marker has no checksum.
        let is_marked_newest =
            marker.checksum != 0 && prefixes[1 - marked_index].precede(marker.generation);
        // The successor is read first. If a writer has overwritten it, the marked state is gone too.
        let successor = match is_marked_newest {
            true => None,
            false => slots[1 - marked_index].read_record(&prefixes[1 - marked_index])?,
        };
        let marked = slots[marked_index].read_record(&prefixes[marked_index])?;
        let newest = marked.into_iter().chain(successor).max_by_key(|record| record.generation);
        Ok(newest.and_then(|record| State::decode(record, marker)).map(|mut state| {
            if state.format_version == FORMAT_VERSION {
                let successor_index = 1 - state.generation as usize % 2;
                state.successor_capacity = prefixes[successor_index].get_allocated_length();
            }
            state
        }))
    }

    fn get_slot(&self, generation: u64) -> Slot<'_> {
        Slot::new(&*self.file, &self.path, generation)
    }

    fn read_marker(&self) -> Result<Marker> {
        let mut bytes = [0; MARKER_CAPACITY];
        self.file.read_at(&mut bytes, 0).with_path("read", &self.path)?;
        let record = envelope::decode_versions(MARKER_MAGIC, FORMAT_VERSION, &bytes, &self.path)?;
        Ok(record.and_then(|(version, body)| Marker::decode(version, body)).unwrap_or_default())
    }

    fn write_marker(&self, marker: &Marker) -> Result<()> {
        self.file.write_all_at(&marker.encode(), 0).with_path("write", &self.path)
    }
}
