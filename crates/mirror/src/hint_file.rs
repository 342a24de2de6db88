//! Small files in a store's directory whose loss costs only time or a warning.
//!
//! They are never synced, and an error or a wrong checksum reads as an absent file.

use std::path::PathBuf;

use anabranch_base::{HASH_LENGTH, compute_hash, decode_prefix, encode};
use anabranch_store::{FileSystem, OpenMode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::MirrorStore;

pub(crate) struct HintFile<'a> {
    file_system: &'a dyn FileSystem,
    path: PathBuf,
}

impl<'a> HintFile<'a> {
    pub fn new(store: &'a MirrorStore, name: &str) -> Self {
        let path = store.chunks.directory().join(name);
        Self { file_system: &**store.chunks.get_file_system(), path }
    }

    pub fn read<T: Serialize + DeserializeOwned>(&self) -> Option<T> {
        let bytes = self.file_system.read_file(&self.path).ok()?;
        let (value, hash): (T, [u8; HASH_LENGTH]) = decode_prefix("hint", &bytes).ok()?;
        (compute_hash(&encode(&value)) == hash).then_some(value)
    }

    pub fn remove(&self) {
        self.file_system.remove_file(&self.path).ok();
    }

    /// Stores `value`, unless the file has it already.
    pub fn write(&self, value: &impl Serialize) {
        let bytes = encode(&(value, compute_hash(&encode(value))));
        let Ok(file) = self.file_system.open(&self.path, OpenMode::OpenOrCreate) else { return };
        let mut stored = vec![0; bytes.len()];
        if !file.read_at(&mut stored, 0).is_ok_and(|length| stored[..length] == bytes) {
            file.write_all_at(&bytes, 0).ok();
        }
    }
}
