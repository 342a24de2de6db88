//! Detects that another program has replaced or overwritten the files of a store.
//!
//! A restore in place leaves newer files beside older ones, so a reference or a lease can then name
//! chunks that are gone. It also changes the attributes of the sentinel, which nothing else modifies.

use std::io::ErrorKind;
use std::path::PathBuf;

use anabranch_base::{decode, encode};
use serde::{Deserialize, Serialize};

use super::pins::{SENTINEL_FILE, encode_sentinel};
use super::{DiskStore, PINS_DIRECTORY, REFERENCES_DIRECTORY};
use crate::error::{ignore_kind, ignore_not_found};
use crate::file_system::create_file_atomically;
use crate::{FileIdentity, FileMetadata, IoResultExt, Result};

/// Holds the last fingerprint under which the references were known to be complete.
const VERIFIED_FILE: &str = "fingerprint";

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

    pub(super) fn is_overwrite_of(&self, old: &Self) -> bool {
        self.identity.has_same_inode(&old.identity) && self.change_time != old.change_time
    }
}

impl DiskStore {
    /// Returns the fingerprint, which a store has from its first lease on.
    pub fn read_fingerprint(&self) -> Result<Option<StoreFingerprint>> {
        let metadata = self.get_optional_metadata(&self.get_sentinel_path())?;
        Ok(metadata.map(|FileMetadata { identity, change_time, .. }| StoreFingerprint {
            identity,
            change_time,
        }))
    }

    /// Returns the fingerprint if the store may have been overwritten since its references were last
    /// verified.
    pub fn find_unverified_fingerprint(&self) -> Result<Option<StoreFingerprint>> {
        let path = self.directory().join(VERIFIED_FILE);
        let bytes =
            ignore_not_found(self.shared.file_system.read_file(&path)).with_path("read", &path)?;
        let verified = bytes.and_then(|bytes| decode(VERIFIED_FILE, &bytes).ok());
        let is_unverified =
            |current: &StoreFingerprint| verified.is_none_or(|old| current.is_overwrite_of(&old));
        Ok(self.read_fingerprint()?.filter(is_unverified))
    }

    /// Records that no reference lacked a chunk after the store had `fingerprint`.
    pub fn write_verified_fingerprint(&self, fingerprint: StoreFingerprint) -> Result<()> {
        let path = self.directory().join(VERIFIED_FILE);
        let (file_system, bytes) = (&self.shared.file_system, encode(&fingerprint));
        if file_system.read_file(&path).is_ok_and(|existing| existing == bytes) {
            return Ok(());
        }
        // A power loss must not restore a reference that was removed as incomplete.
        self.sync_subdirectory(REFERENCES_DIRECTORY)?;
        file_system.write_file_atomically(&path, &bytes).with_path("write", &path)
    }

    /// Durably creates the sentinel unless it exists, and records a new or copied store as verified.
    pub(super) fn create_fingerprint(&self) -> Result<Option<StoreFingerprint>> {
        let is_verified = self.find_unverified_fingerprint()?.is_none();
        if self.read_fingerprint()?.is_none() {
            let (path, record) = (self.get_sentinel_path(), encode_sentinel());
            let result = create_file_atomically(&*self.shared.file_system, &path, &[(0, &record)]);
            ignore_kind(ErrorKind::AlreadyExists, result).with_path("create", &path)?;
        }
        self.sync_subdirectory(PINS_DIRECTORY)?;
        let fingerprint = self.read_fingerprint()?;
        if let Some(fingerprint) = fingerprint.filter(|_| is_verified) {
            self.write_verified_fingerprint(fingerprint)?;
        }
        Ok(fingerprint)
    }

    fn get_sentinel_path(&self) -> PathBuf {
        self.directory().join(PINS_DIRECTORY).join(SENTINEL_FILE)
    }
}
