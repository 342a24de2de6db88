//! Detects that another program has replaced or overwritten the files of a store.
//!
//! A restore in place leaves newer files beside older ones, so a reference or a lease can then name
//! chunks that are gone. It also changes the inode or the change time of the polled lock file, which
//! stores of every release have, and which nothing else modifies.
//!
//! A tool that skips unchanged files leaves that file as it is. But each new reference renames the
//! generation file, so a restore from before that reference adds a second one.
//!
//! A copy into a new directory is complete, and every start of a container makes one. It is told
//! from a restore, so that it is not read in full. See `journal/decisions/leases.md`.

use std::io::ErrorKind;
use std::path::PathBuf;

use anabranch_base::{compute_hash, decode, encode, format_hash};
use serde::{Deserialize, Serialize};

use super::control::POLLED_LOCK_FILE_NAME;
use super::pins::{SENTINEL_FILE, encode_sentinel};
use super::{DiskStore, PINS_DIRECTORY, REFERENCES_DIRECTORY};
use crate::error::{ignore_kind, ignore_not_found};
use crate::file_system::create_file_atomically;
use crate::{FileIdentity, FileMetadata, IoResultExt, OpenMode, Result};

/// Starts the name of a file with a [`Verification`]. The rest is a hash of the contents, so a
/// restore adds such a file instead of replacing one.
const VERIFICATION_PREFIX: &str = "verified-";

/// Starts the name of the generation file, which is empty.
const GENERATION_PREFIX: &str = "generation-";

/// Where the references were known to be complete.
#[derive(Serialize, Deserialize)]
struct Verification {
    fingerprint: StoreFingerprint,
    /// `tar` gives the files that it overwrites new inodes, but keeps the directories.
    segments_directory: FileIdentity,
}

/// Changes when another program replaces or overwrites the files of a store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreFingerprint {
    identity: FileIdentity,
    change_time: i64,
}

impl StoreFingerprint {
    /// Returns whether the store is the same as when it had the fingerprint `old`.
    pub(super) fn matches(&self, old: &Self) -> bool {
        self.identity.has_same_inode(&old.identity) && self.change_time == old.change_time
    }
}

impl DiskStore {
    /// Returns the fingerprint, unless a user has removed its file.
    pub fn read_fingerprint(&self) -> Result<Option<StoreFingerprint>> {
        let metadata = self.get_optional_metadata(&self.directory().join(POLLED_LOCK_FILE_NAME))?;
        Ok(metadata.map(|FileMetadata { identity, change_time, .. }| StoreFingerprint {
            identity,
            change_time,
        }))
    }

    /// Returns the fingerprint if the store may have been overwritten since its references were last
    /// verified.
    pub fn find_unverified_fingerprint(&self) -> Result<Option<StoreFingerprint>> {
        // The sentinel is created after the first verification is written.
        let has_sentinel = self.get_optional_metadata(&self.get_sentinel_path())?.is_some();
        let Some(fingerprint) = self.read_fingerprint()? else { return Ok(None) };
        let current = self.create_verification(fingerprint)?;
        let is_verified = match &self.read_verifications()?[..] {
            _ if self.list_files_with_prefix(GENERATION_PREFIX)?.len() > 1 => false,
            [] => !has_sentinel,
            all if all.iter().any(|old| fingerprint.matches(&old.fingerprint)) => true,
            [old] => {
                !fingerprint.identity.has_same_inode(&old.fingerprint.identity)
                    && !current.segments_directory.has_same_inode(&old.segments_directory)
            }
            _ => false,
        };
        Ok((!is_verified).then_some(fingerprint))
    }

    /// Records that no reference lacked a chunk after the store had `fingerprint`.
    pub fn write_verified_fingerprint(&self, fingerprint: StoreFingerprint) -> Result<()> {
        let (file_system, bytes) =
            (&self.shared.file_system, encode(&self.create_verification(fingerprint)?));
        let name = format!("{VERIFICATION_PREFIX}{:.16}", format_hash(&compute_hash(&bytes)));
        let path = self.directory().join(name);
        let generations = self.list_files_with_prefix(GENERATION_PREFIX)?;
        if generations.len() == 1
            && file_system.read_file(&path).is_ok_and(|existing| existing == bytes)
        {
            return Ok(());
        }
        // A power loss must not restore a reference that was removed as incomplete.
        self.sync_subdirectory(REFERENCES_DIRECTORY)?;
        match &generations[..] {
            [] => {
                // Concurrent first users of the store create the same file.
                let first = self.get_generation_path(0);
                file_system.open(&first, OpenMode::OpenOrCreate).with_path("create", &first)?;
            }
            [_] => {}
            [_, others @ ..] => {
                others.iter().try_for_each(|other| self.remove_file(other))?;
                self.advance_generation()?;
            }
        }
        file_system.write_file_atomically(&path, &bytes).with_path("write", &path)?;
        let paths = self.list_files_with_prefix(VERIFICATION_PREFIX)?;
        paths.iter().filter(|other| **other != path).try_for_each(|other| self.remove_file(other))
    }

    /// Durably creates the fingerprint's file unless it exists, and records a new or copied store as
    /// verified.
    pub fn create_fingerprint(&self) -> Result<Option<StoreFingerprint>> {
        let is_new = self.read_fingerprint()?.is_none();
        // An overlay mount changes the attributes of a file when it is first opened for writing.
        let path = self.directory().join(POLLED_LOCK_FILE_NAME);
        self.shared.file_system.open(&path, OpenMode::OpenOrCreate).with_path("open", &path)?;
        if is_new {
            self.sync_subdirectory("")?;
        }
        let fingerprint = self.read_fingerprint()?;
        if let (Some(fingerprint), None) = (fingerprint, self.find_unverified_fingerprint()?) {
            self.write_verified_fingerprint(fingerprint)?;
        }
        Ok(fingerprint)
    }

    /// Gives the generation file a name that no earlier copy of the store has, if there is one.
    pub(super) fn advance_generation(&self) -> Result<()> {
        let Some(old) = self.list_files_with_prefix(GENERATION_PREFIX)?.pop() else {
            return Ok(());
        };
        let file_system = &self.shared.file_system;
        let new = self.get_generation_path(file_system.generate_nonce());
        // Another process may just have renamed it.
        ignore_not_found(file_system.rename(&old, &new)).map(drop).with_path("rename", &old)
    }

    fn get_generation_path(&self, generation: u64) -> PathBuf {
        self.directory().join(format!("{GENERATION_PREFIX}{generation:016x}"))
    }

    /// Durably creates the sentinel unless it exists.
    pub(super) fn create_sentinel(&self) -> Result<()> {
        let file_system = &*self.shared.file_system;
        let path = self.get_sentinel_path();
        if self.get_optional_metadata(&path)?.is_none() {
            let result = create_file_atomically(file_system, &path, &[(0, &encode_sentinel())]);
            ignore_kind(ErrorKind::AlreadyExists, result).with_path("create", &path)?;
        }
        self.sync_subdirectory(PINS_DIRECTORY)
    }

    fn create_verification(&self, fingerprint: StoreFingerprint) -> Result<Verification> {
        let path = &self.view.directory;
        let metadata = self.shared.file_system.get_metadata(path).with_path("stat", path)?;
        Ok(Verification { fingerprint, segments_directory: metadata.identity })
    }

    /// Returns the verifications that are intact.
    fn read_verifications(&self) -> Result<Vec<Verification>> {
        let mut verifications = Vec::new();
        for path in self.list_files_with_prefix(VERIFICATION_PREFIX)? {
            let bytes = ignore_not_found(self.shared.file_system.read_file(&path));
            let bytes = bytes.with_path("read", &path)?.unwrap_or_default();
            verifications.extend(decode::<Verification>("verification", &bytes).ok());
        }
        Ok(verifications)
    }

    fn list_files_with_prefix(&self, prefix: &str) -> Result<Vec<PathBuf>> {
        let mut files = self.list_subdirectory("")?;
        // Any other file is still being written, or belongs to the user of the directory.
        let is_suffix =
            |it: &str| it.len() == 16 && it.bytes().all(|byte| byte.is_ascii_hexdigit());
        files.retain(|(name, _)| name.strip_prefix(prefix).is_some_and(is_suffix));
        Ok(files.into_iter().map(|(_, path)| path).collect())
    }

    fn get_sentinel_path(&self) -> PathBuf {
        self.directory().join(PINS_DIRECTORY).join(SENTINEL_FILE)
    }
}
