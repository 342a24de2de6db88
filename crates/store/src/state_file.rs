//! A small durable record that is replaced with one `fdatasync` and read without a lock.
//!
//! Generation `g` is written to slot `g % 2`, so a torn write leaves generation `g - 1` intact.
//! Each slot holds two copies in different pages, so damage to one loses nothing. After the sync,
//! the writer stores `g` in a marker, which serves two purposes:
//!
//! - A reader that finds only older generations reports corruption instead of rolling back.
//! - A writer that finds a generation newer than the marker makes it durable before it overwrites
//!   the other slot, because its author may have been killed before the sync.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::envelope::{self, Magic};
use crate::error::ignore_not_found;
use crate::file_system::{check_identity, create_file_atomically, open_existing};
use crate::{
    ChunkHash, File, FileIdentity, FileMetadata, FileSystem, IoResultExt, Lock, LockMode, OpenMode,
    Result, StoreError,
};

/// The maximum length of a state's payload plus 32 bytes for each reference.
pub const MAX_STATE_LENGTH: usize = 32 << 10;

const STATE_MAGIC: Magic = *b"ABst";
const MARKER_MAGIC: Magic = *b"ABsm";
const PAGE_LENGTH: usize = 4096;
const COPY_CAPACITY: usize = MAX_STATE_LENGTH + PAGE_LENGTH;

/// The contents of a [`StateFile`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// Starts at 1 and increases by one with each write.
    pub generation: u64,
    /// The chunks that the file keeps alive in each store where it has a pin.
    pub references: Vec<ChunkHash>,
    /// Bytes that this crate does not interpret.
    pub payload: Vec<u8>,
    #[serde(skip)]
    checksum: u64,
}

/// An open state file. Writers must exclude each other, usually with [`StateFile::lock`].
#[derive(Clone)]
pub struct StateFile {
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
    file: Arc<dyn File>,
    /// The attributes when the file was opened.
    metadata: FileMetadata,
}

impl StateFile {
    /// Atomically and durably creates the file with generation 1. Fails if `path` exists.
    pub fn create(
        file_system: Arc<dyn FileSystem>,
        path: &Path,
        references: &[ChunkHash],
        payload: &[u8],
    ) -> Result<Self> {
        let record = encode_state(1, references, payload)?;
        let marker = encode_marker(1);
        // Writing the unused slot allocates its pages, so that a full disk admits small updates.
        let mut extents = vec![(0, &marker[..])];
        extents.extend(get_copy_offsets(1).map(|offset| (offset, &record[..])));
        extents.extend(get_copy_offsets(2).map(|offset| (offset, &[0; PAGE_LENGTH][..])));
        create_file_atomically(&*file_system, path, &extents).with_path("create", path)?;
        Self::open(file_system, path)
    }

    /// Opens an existing file without reading it.
    pub fn open(file_system: Arc<dyn FileSystem>, path: &Path) -> Result<Self> {
        let file = ignore_not_found(open_existing(&*file_system, path)).with_path("open", path)?;
        let file = file.ok_or_else(|| StoreError::NotFound(path.to_owned()))?;
        let metadata = file.get_metadata().with_path("stat", path)?;
        Ok(Self { file_system, path: path.to_owned(), file, metadata })
    }

    /// Returns the path that the file was opened with.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns the identity of the inode, which a move preserves and a copy does not.
    pub fn get_identity(&self) -> FileIdentity {
        self.metadata.identity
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
        Ok(self.read_with_marker()?.0)
    }

    /// Returns true only if `state`, which [`StateFile::read`] returned, is still the newest. Fails if
    /// another program has removed or replaced the file.
    pub fn is_current(&self, state: &State) -> Result<bool> {
        check_identity(&*self.file_system, &self.path, self.get_identity())?;
        // The next write changes the other slot first. After a restore, a generation can recur.
        let previous = state.generation.wrapping_sub(1);
        Ok(self.peek_copy(previous)?.1 == Some(previous)
            && self.peek_copy(state.generation)?.0 == state.checksum)
    }

    /// Returns the checksum and the generation that the first copy in a slot claims, unverified.
    fn peek_copy(&self, generation: u64) -> Result<(u64, Option<u64>)> {
        let mut bytes = [0; envelope::HEADER_LENGTH + 10];
        self.file
            .read_at(&mut bytes, get_copy_offsets(generation)[0])
            .with_path("read", &self.path)?;
        let generation = anabranch_base::decode_prefix("state", &bytes[envelope::HEADER_LENGTH..]);
        Ok((envelope::read_u64(&bytes, 0), generation.ok()))
    }

    /// Durably replaces the state and returns its generation. The chunks of `references` must
    /// already be durable. After [`StoreError::InDoubt`], either the old or the new state is current,
    /// and a power loss can change which. After any other error, the old one is.
    pub fn write(&self, references: &[ChunkHash], payload: &[u8]) -> Result<u64> {
        let (current, durable_generation) = self.read_with_marker()?;
        let generation = current.generation + 1;
        let record = encode_state(generation, references, payload)?;
        if durable_generation < current.generation {
            self.rewrite(&current)?;
        }
        self.publish(generation, &record).map(|()| generation).map_err(|error| {
            // A failed sync can drop pages that have reached the disk, so a read then proves nothing.
            let is_unchanged = matches!(error, StoreError::Io { operation: "write", .. })
                && self.read().is_ok_and(|state| state == current);
            if is_unchanged { error } else { StoreError::InDoubt(error.into()) }
        })
    }

    /// Returns whether the newest state is known to be durable. It is not while a write is in
    /// progress, or after its writer was killed or failed to sync.
    pub fn is_durable(&self) -> Result<bool> {
        let (state, durable_generation) = self.read_with_marker()?;
        Ok(durable_generation == state.generation)
    }

    /// Makes the newest state durable. A writer that finds its change already made calls this
    /// before it reports success.
    pub fn make_durable(&self) -> Result<()> {
        let (state, durable_generation) = self.read_with_marker()?;
        if durable_generation < state.generation { self.rewrite(&state) } else { Ok(()) }
    }

    /// A sync alone is not enough: a failed sync leaves pages clean but unwritten.
    fn rewrite(&self, state: &State) -> Result<()> {
        let record = encode_state(state.generation, &state.references, &state.payload)?;
        self.publish(state.generation, &record)
    }

    fn publish(&self, generation: u64, record: &[u8]) -> Result<()> {
        self.write_slot(generation, record).with_path("write", &self.path)?;
        self.file.sync_data().with_path("sync", &self.path)?;
        // The state is durable, and a stale marker only costs the next writer a second sync.
        let _ = self.file.write_all_at(&encode_marker(generation), 0);
        Ok(())
    }

    /// Returns the references of the newest state, and of any older one that a power loss can
    /// restore. Only a writer could rule that out, because after a failed sync it takes a rewrite.
    pub fn read_roots(&self) -> Result<Vec<ChunkHash>> {
        let (state, durable_generation) = self.read_with_marker()?;
        let mut roots = state.references;
        if durable_generation < state.generation {
            let previous = self.read_slot(state.generation - 1)?;
            roots.extend(previous.into_iter().flat_map(|previous| previous.references));
        }
        Ok(roots)
    }

    fn write_slot(&self, generation: u64, record: &[u8]) -> io::Result<()> {
        let offsets = get_copy_offsets(generation);
        if record.len() > PAGE_LENGTH {
            // A full disk must fail the write before its first copy becomes visible.
            for offset in offsets {
                self.file.allocate(offset..offset + record.len() as u64)?;
            }
        }
        offsets.into_iter().try_for_each(|offset| self.file.write_all_at(record, offset))
    }

    /// Returns the newest state and the generation in the marker.
    fn read_with_marker(&self) -> Result<(State, u64)> {
        let mut durable_generation = self.read_marker()?;
        loop {
            // The marked generation, and the successor that a writer may have added since.
            let successor = self.read_slot(durable_generation.wrapping_add(1))?;
            let marked = self.read_slot(durable_generation)?;
            let newest = successor.into_iter().chain(marked).max_by_key(|state| state.generation);
            if let Some(state) = newest.filter(|state| state.generation >= durable_generation) {
                return Ok((state, durable_generation));
            }
            // A concurrent writer can invalidate the marked slot only after it moves the marker.
            let previous_generation =
                std::mem::replace(&mut durable_generation, self.read_marker()?);
            if durable_generation == previous_generation {
                let reason = format!("no intact state of generation {durable_generation} or later");
                return Err(StoreError::CorruptFile { path: self.path.clone(), reason });
            }
        }
    }

    /// Returns the generation in the marker, or 0 if the marker is not intact.
    fn read_marker(&self) -> Result<u64> {
        let body = self.read_record(MARKER_MAGIC, 0)?;
        Ok(body.and_then(|(_, body)| body.try_into().ok()).map_or(0, u64::from_le_bytes))
    }

    /// Returns the newest intact copy in the slot of `generation`.
    fn read_slot(&self, generation: u64) -> Result<Option<State>> {
        let mut copies = Vec::new();
        for offset in get_copy_offsets(generation) {
            copies.extend(self.read_copy(offset)?);
        }
        Ok(copies.into_iter().max_by_key(|state| state.generation))
    }

    fn read_copy(&self, offset: u64) -> Result<Option<State>> {
        let body = self.read_record(STATE_MAGIC, offset)?;
        Ok(body.and_then(|(checksum, body)| {
            Some(State { checksum, ..anabranch_base::decode("state", &body).ok()? })
        }))
    }

    /// Returns the checksum and the body of an intact record.
    fn read_record(&self, magic: Magic, offset: u64) -> Result<Option<(u64, Vec<u8>)>> {
        let mut bytes = vec![0; PAGE_LENGTH];
        self.file.read_at(&mut bytes, offset).with_path("read", &self.path)?;
        let length = envelope::get_declared_length(&bytes).unwrap_or(0).min(COPY_CAPACITY);
        if length > PAGE_LENGTH {
            bytes.resize(length, 0);
            self.file.read_at(&mut bytes, offset).with_path("read", &self.path)?;
        }
        let body = envelope::decode(magic, &bytes, &self.path)?;
        Ok(body.map(|body| (envelope::read_u64(&bytes, 0), body.to_vec())))
    }
}

fn get_copy_offsets(generation: u64) -> [u64; 2] {
    [0, 1].map(|copy| PAGE_LENGTH as u64 + (generation % 2 * 2 + copy) * COPY_CAPACITY as u64)
}

fn encode_marker(generation: u64) -> Vec<u8> {
    envelope::encode(MARKER_MAGIC, &generation.to_le_bytes())
}

fn encode_state(generation: u64, references: &[ChunkHash], payload: &[u8]) -> Result<Vec<u8>> {
    StoreError::check_length("state", size_of_val(references) + payload.len(), MAX_STATE_LENGTH)?;
    Ok(envelope::encode(STATE_MAGIC, &anabranch_base::encode(&(generation, references, payload))))
}
