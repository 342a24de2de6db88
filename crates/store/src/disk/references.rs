//! References: named roots that any process may overwrite.
//!
//! A reference is one sector, overwritten in place without a sync. After a power loss it is stale
//! or absent, but never dangling: its chunks are synced before it is written, and a collector syncs
//! it before removing the chunks of its earlier values.

use std::path::{Path, PathBuf};
use std::time::Duration;

use super::control::BARRIER_LOCK;
use super::file_name::{decode_name, encode_name};
use super::{DiskStore, REFERENCES_DIRECTORY, RETAINED_DIRECTORY};
use crate::envelope::{self, Magic};
use crate::error::ignore_not_found;
use crate::lock::wait_until;
use crate::{ChunkHash, ChunkStore, IoResultExt, OpenMode, Result, StoreError};

const MAGIC: Magic = *b"ABrf";

/// How long a reference must fail its checksum before a concurrent write is ruled out.
const TORN_READ_TIMEOUT: Duration = Duration::from_millis(20);

impl DiskStore {
    /// Returns the value of a reference, or `None` if it is absent or damaged. The chunks that it
    /// reaches stay readable through this view, whatever is collected later.
    pub fn read_reference(&self, name: &str) -> Result<Option<ChunkHash>> {
        let _guard = self.begin_write()?;
        let hash = self.peek_reference(name)?;
        self.refresh()?;
        Ok(hash)
    }

    /// A cheaper [`DiskStore::read_reference`] for detecting a change. It keeps no chunk readable.
    pub fn peek_reference(&self, name: &str) -> Result<Option<ChunkHash>> {
        ignore_damage(self.read_reference_file(&self.get_reference_path(name)?))
    }

    /// Syncs this handle and sets a reference. Of concurrent writers, the last one wins.
    pub fn write_reference(&self, name: &str, hash: &ChunkHash) -> Result<()> {
        let path = self.get_reference_path(name)?;
        let file_system = &self.shared.file_system;
        let _guard = self.begin_write()?;
        self.sync()?;
        self.retain_during_scan(&[*hash])?;
        let file = ignore_not_found(file_system.open(&path, OpenMode::ReadWrite));
        let file = match file.with_path("write", &path)? {
            Some(file) => file,
            None => {
                self.advance_generation()?;
                file_system.open(&path, OpenMode::OpenOrCreate).with_path("write", &path)?
            }
        };
        // A copy that has replaced the store lacks the chunks that this handle has put.
        self.shared.control.check_identity()?;
        file.write_all_at(&envelope::encode(MAGIC, &hash.0), 0).with_path("write", &path)
    }

    /// Adds `roots` to those of a collector that is scanning. The caller holds a write guard.
    pub(super) fn retain_during_scan(&self, roots: &[ChunkHash]) -> Result<()> {
        if self.shared.control.is_locked(BARRIER_LOCK)? {
            for root in roots {
                let marker = self.directory().join(RETAINED_DIRECTORY).join(root.to_string());
                let file = self.shared.file_system.open(&marker, OpenMode::OpenOrCreate);
                file.with_path("create", &marker)?;
            }
        }
        Ok(())
    }

    /// Removes a reference if it exists. A power loss may restore it.
    pub fn delete_reference(&self, name: &str) -> Result<()> {
        self.remove_file(&self.get_reference_path(name)?)
    }

    /// Returns the references whose name starts with `prefix`, ordered by name, with the guarantee
    /// of [`DiskStore::read_reference`].
    pub fn list_references(&self, prefix: &str) -> Result<Vec<(String, ChunkHash)>> {
        let _guard = self.begin_write()?;
        let mut references = Vec::new();
        for (name, path) in self.list_reference_files()? {
            if name.starts_with(prefix) {
                references.extend(
                    ignore_damage(self.read_reference_file(&path))?.map(|hash| (name, hash)),
                );
            }
        }
        references.sort_unstable();
        self.refresh()?;
        Ok(references)
    }

    /// Ensures that no reference can return to a value older than its current one.
    pub(super) fn sync_references(&self) -> Result<()> {
        let file_system = &self.shared.file_system;
        for (_, path) in self.list_reference_files()? {
            // An earlier sync may have failed and left the page clean but unwritten. If this write
            // undoes a concurrent one, the reference is merely stale.
            let value = ignore_damage(self.read_reference_file(&path))?;
            let record = value.map_or(Vec::new(), |hash| envelope::encode(MAGIC, &hash.0));
            let result = file_system
                .open(&path, OpenMode::ReadWrite)
                .and_then(|file| file.write_all_at(&record, 0).and_then(|()| file.sync_data()));
            ignore_not_found(result).with_path("sync", &path)?;
        }
        self.sync_subdirectory(REFERENCES_DIRECTORY)
    }

    pub(super) fn list_reference_files(&self) -> Result<Vec<(String, PathBuf)>> {
        let files = self.list_subdirectory(REFERENCES_DIRECTORY)?.into_iter();
        Ok(files.filter_map(|(file_name, path)| Some((decode_name(&file_name)?, path))).collect())
    }

    pub(super) fn read_reference_file(&self, path: &Path) -> Result<Option<ChunkHash>> {
        let mut hash = None;
        let is_intact = wait_until(TORN_READ_TIMEOUT, || {
            let bytes = ignore_not_found(self.shared.file_system.read_file(path));
            let bytes = bytes.with_path("read", path)?.unwrap_or_default();
            hash = envelope::decode(MAGIC, &bytes, path)?.and_then(|body| body.try_into().ok());
            // A crash between creating and writing the file leaves it empty or zeroed.
            Ok::<_, StoreError>(hash.is_some() || bytes.iter().all(|byte| *byte == 0))
        })?;
        if !is_intact {
            let reason = "the reference fails its checksum".into();
            return Err(StoreError::CorruptFile { path: path.to_owned(), reason });
        }
        Ok(hash.map(ChunkHash))
    }

    fn get_reference_path(&self, name: &str) -> Result<PathBuf> {
        Ok(self.directory().join(REFERENCES_DIRECTORY).join(encode_name(name)?))
    }
}

/// A reference is a hint, so a damaged one is as good as an absent one.
fn ignore_damage(result: Result<Option<ChunkHash>>) -> Result<Option<ChunkHash>> {
    match result {
        Err(StoreError::CorruptFile { .. }) => Ok(None),
        result => result,
    }
}
