//! Pins: state files whose references are roots, and which are only ever copied, moved and mounted
//! together with the store. Any other state file takes a [`Lease`](super::Lease).
//!
//! A pin holds the state file's path relative to the store, and is dead once that path is gone.
//!
//! Format version 1 pinned every state file, by a hard link or else by its absolute path. Such a
//! pin stays until its clone is opened. A version 1 collector fails on any newer pin before it
//! removes anything.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use super::control::BARRIER_LOCK;
use super::file_name::{decode_name, encode_name};
use super::{DiskStore, PINS_DIRECTORY};
use crate::envelope::{self, Magic};
use crate::error::ignore_not_found;
use crate::{ChunkHash, FileMetadata, IoResultExt, Lock, Result, StateFile, StoreError};

const PATH_MAGIC: Magic = *b"ABpp";
const PATH_VERSION: u32 = 2;
const PATH_EXTENSION: &str = "path";
/// A pin without a path, which stops the collectors that know no leases. It is never modified.
pub(super) const SENTINEL_FILE: &str = "sentinel.path";
const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(10);

/// A registered pin.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pin {
    /// The ID that it was registered with.
    pub id: String,
    /// Whether its state file may still exist. Garbage collection removes dead pins.
    pub is_alive: bool,
}

/// One file in the pin directory. Format version 1 can have several for one ID.
pub(super) struct PinFile {
    id: String,
    pub path: PathBuf,
    pub target: PinTarget,
}

#[derive(PartialEq)]
pub(super) enum PinTarget {
    /// The state is read through this path.
    Visible(PathBuf),
    /// The absolute path does not lead to the pinned clone, but may in another mount namespace.
    Unknown,
    Deleted,
}

impl DiskStore {
    /// Durably makes the references of `state_file`, present and future, roots of this store. The
    /// file must stay at the same path relative to the store.
    pub fn register_pin(&self, id: &str, state_file: &StateFile) -> Result<()> {
        let _guard = self.begin_write()?;
        let busy = || StoreError::Busy(format!("another process is changing pin {id:?}"));
        let _lock = self.lock_pin(id, REGISTRATION_TIMEOUT)?.ok_or_else(busy)?;
        let (path, record) = (self.get_pin_path(id)?, self.encode_pin(state_file)?);
        // A running collector reads the pins one by one, and would miss chunks that move here from another.
        if self.shared.control.is_locked(BARRIER_LOCK)? {
            self.retain_during_scan(&state_file.read_roots()?)?;
        }
        let file_system = &self.shared.file_system;
        if file_system.read_file(&path).is_ok_and(|existing| existing == record) {
            return self.sync_subdirectory(PINS_DIRECTORY);
        }
        file_system.write_file_atomically(&path, &record).with_path("write", &path)
    }

    /// Removes a pin if it exists. A power loss may restore it.
    pub fn unregister_pin(&self, id: &str) -> Result<()> {
        let files = self.list_subdirectory(PINS_DIRECTORY)?;
        let mut matching =
            files.iter().filter(|(name, _)| parse_pin_id(name).as_deref() == Some(id));
        matching.try_for_each(|(_, path)| self.remove_file(path))
    }

    /// Returns all pins, ordered by ID.
    pub fn list_pins(&self) -> Result<Vec<Pin>> {
        let mut pins = BTreeMap::new();
        for file in self.list_pin_files()? {
            *pins.entry(file.id).or_default() |= file.target != PinTarget::Deleted;
        }
        Ok(pins.into_iter().map(|(id, is_alive)| Pin { id, is_alive }).collect())
    }

    /// Returns the payload of each pinned state file that can be read.
    pub fn read_pinned_payloads(&self) -> Result<Vec<Vec<u8>>> {
        let read_payload =
            |pin: &PinFile| Some(self.open_pinned_file(pin).ok()??.read().ok()?.contents.payload);
        Ok(self.list_pin_files()?.iter().filter_map(read_payload).collect())
    }

    /// Returns whether `state_file` has a pin of format version 1.
    pub fn has_version_1_pin(&self, state_file: &StateFile) -> Result<bool> {
        Ok(!self.list_version_1_pins(state_file)?.is_empty())
    }

    /// Durably removes those pins, through which overwriting the store overwrites `state_file`. It
    /// must have a newer pin or a lease.
    pub fn remove_version_1_pins(&self, state_file: &StateFile) -> Result<()> {
        let paths = self.list_version_1_pins(state_file)?;
        if paths.is_empty() {
            return Ok(());
        }
        let _guard = self.begin_write()?;
        // A running collector may have looked for the replacement before it existed.
        self.retain_during_scan(&state_file.read_roots()?)?;
        paths.iter().try_for_each(|path| self.remove_file(path))?;
        self.sync_subdirectory(PINS_DIRECTORY)
    }

    fn list_version_1_pins(&self, state_file: &StateFile) -> Result<Vec<PathBuf>> {
        let is_state_file = |path: &Path| {
            let metadata = self.shared.file_system.get_metadata(path);
            metadata.is_ok_and(|metadata| metadata.identity == state_file.get_identity())
        };
        let holds_absolute_path = |path: &Path| matches!(self.read_pin_record(path), Ok(Some((1, target))) if is_state_file(&target));
        let paths = self.list_subdirectory(PINS_DIRECTORY)?.into_iter().map(|(_, path)| path);
        let is_own_pin = |path: &PathBuf| {
            is_state_file(path) || holds_absolute_path(path) && is_pinned_clone(path, state_file)
        };
        Ok(paths.filter(is_own_pin).collect())
    }

    /// Returns the references of a pin, including those that a power loss can restore.
    pub(super) fn read_pinned_roots(&self, pin: &PinFile) -> Result<Vec<ChunkHash>> {
        self.open_pinned_file(pin)?.map_or(Ok(Vec::new()), |state_file| state_file.read_roots())
    }

    pub(super) fn open_pinned_file(&self, pin: &PinFile) -> Result<Option<StateFile>> {
        let PinTarget::Visible(path) = &pin.target else { return Ok(None) };
        match StateFile::open(self.shared.file_system.clone(), path) {
            Err(StoreError::NotFound(_)) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Removes the dead pins and returns their number.
    pub(super) fn remove_dead_pins(&self) -> Result<usize> {
        let (mut removed_count, is_dead) = (0, |pin: &&PinFile| pin.target == PinTarget::Deleted);
        for pin in self.list_pin_files()?.iter().filter(is_dead) {
            // Under the lock, no registration can replace the file between the test and its removal.
            let Some(_lock) = self.lock_pin(&pin.id, Duration::ZERO)? else { continue };
            if self.list_pin_files()?.iter().filter(is_dead).any(|other| other.path == pin.path) {
                self.remove_file(&pin.path)?;
                removed_count += 1;
            }
        }
        Ok(removed_count)
    }

    pub(super) fn list_pin_files(&self) -> Result<Vec<PinFile>> {
        let (mut pins, mut links) = (Vec::new(), Vec::new());
        for (name, path) in self.list_subdirectory(PINS_DIRECTORY)? {
            let is_pin = !name.ends_with(".tmp") && name != SENTINEL_FILE;
            let Some(id) = parse_pin_id(&name).filter(|_| is_pin) else { continue };
            // A directory belongs to the user of the store's directory.
            let metadata = self.get_optional_metadata(&path)?;
            let Some(metadata) = metadata.filter(|it| !it.is_directory) else { continue };
            if path.extension() == Some(PATH_EXTENSION.as_ref()) {
                pins.push(PinFile { id, target: self.resolve_path_pin(&path)?, path });
            } else {
                links.push((id, path, metadata));
            }
        }
        // For each inode: its links in this directory, and its links anywhere.
        let mut link_counts = HashMap::<_, (u64, u64)>::new();
        for (_, _, metadata) in &links {
            let (own_count, total_count) = link_counts.entry(metadata.identity).or_default();
            (*own_count, *total_count) = (*own_count + 1, metadata.link_count.max(*total_count));
        }
        pins.extend(links.into_iter().filter_map(|(id, path, metadata)| {
            let (own_count, total_count) = link_counts[&metadata.identity];
            let target = match total_count > own_count {
                true => PinTarget::Visible(path.clone()),
                false if self.is_state_file(&path) => PinTarget::Deleted,
                // The file belongs to the user of the directory, or is a damaged pin that keeps nothing.
                false => return None,
            };
            Some(PinFile { id, target, path })
        }));
        Ok(pins)
    }

    fn is_state_file(&self, path: &Path) -> bool {
        StateFile::open(self.shared.file_system.clone(), path).is_ok_and(|file| file.read().is_ok())
    }

    fn resolve_path_pin(&self, path: &Path) -> Result<PinTarget> {
        let Some((version, target)) = self.read_pin_record(path)? else {
            return Ok(PinTarget::Deleted);
        };
        if version == 1 && parse_clone_id(path).is_some() {
            let state_file = StateFile::open(self.shared.file_system.clone(), &target);
            let is_visible = state_file.is_ok_and(|state_file| is_pinned_clone(path, &state_file));
            return Ok(if is_visible { PinTarget::Visible(target) } else { PinTarget::Unknown });
        }
        // The two differ if the store was opened through a symbolic link.
        let physical_path = self.resolve_directory()?.join(target);
        for candidate in [normalize_lexically(&physical_path), physical_path] {
            if self.get_optional_metadata(&candidate)?.is_some() {
                return Ok(PinTarget::Visible(candidate));
            }
        }
        Ok(PinTarget::Deleted)
    }

    /// Returns the format version and the path in a path pin, unless there is none at `path`.
    fn read_pin_record(&self, path: &Path) -> Result<Option<(u32, PathBuf)>> {
        if path.extension() != Some(PATH_EXTENSION.as_ref()) {
            return Ok(None);
        }
        let bytes = ignore_not_found(self.shared.file_system.read_file(path));
        let Some(bytes) = bytes.with_path("read", path)? else { return Ok(None) };
        match envelope::decode_versions(PATH_MAGIC, PATH_VERSION, &bytes, path)? {
            Some((version, body)) => Ok(Some((version, OsStr::from_bytes(body).into()))),
            None => {
                let reason = "the pin fails its checksum".into();
                Err(StoreError::CorruptFile { path: path.to_owned(), reason })
            }
        }
    }

    fn encode_pin(&self, state_file: &StateFile) -> Result<Vec<u8>> {
        let target =
            std::path::absolute(state_file.path()).with_path("resolve", state_file.path())?;
        let relative_path = get_relative_path(&self.resolve_directory()?, &target);
        Ok(envelope::encode_version(PATH_MAGIC, PATH_VERSION, relative_path.as_os_str().as_bytes()))
    }

    fn resolve_directory(&self) -> Result<PathBuf> {
        std::path::absolute(self.directory()).with_path("resolve", self.directory())
    }

    fn get_pin_path(&self, id: &str) -> Result<PathBuf> {
        let path = self.directory().join(PINS_DIRECTORY).join(encode_name(id)?);
        Ok(path.with_extension(PATH_EXTENSION))
    }

    fn lock_pin(&self, id: &str, timeout: Duration) -> Result<Option<Lock>> {
        self.lock_with_timeout(&format!("\0pin {id}"), timeout)
    }

    pub(super) fn get_optional_metadata(&self, path: &Path) -> Result<Option<FileMetadata>> {
        self.shared.file_system.find_metadata(path).with_path("stat", path)
    }
}

pub(super) fn encode_sentinel() -> Vec<u8> {
    envelope::encode_version(PATH_MAGIC, PATH_VERSION, &[])
}

/// Returns the path from `directory` to `target`, or `target` if there is no lexical one.
fn get_relative_path(directory: &Path, target: &Path) -> PathBuf {
    let mut prefix = PathBuf::new();
    for ancestor in directory.ancestors() {
        match target.strip_prefix(ancestor) {
            Ok(suffix) => return prefix.join(suffix),
            Err(_) if ancestor.ends_with(Component::ParentDir) => break,
            Err(_) => prefix.push(Component::ParentDir),
        }
    }
    target.to_owned()
}

fn normalize_lexically(path: &Path) -> PathBuf {
    let mut normalized = PathBuf::new();
    for component in path.components() {
        match component {
            Component::ParentDir => _ = normalized.pop(),
            _ => normalized.push(component),
        }
    }
    normalized
}

fn parse_pin_id(file_name: &str) -> Option<String> {
    decode_name(file_name.split('.').next()?)
}

/// Returns the clone ID after which format version 1 named the pin at `path`.
fn parse_clone_id(path: &Path) -> Option<[u8; 32]> {
    Some(path.file_stem()?.to_str()?.parse::<ChunkHash>().ok()?.0)
}

/// Returns whether the version 1 pin at `path` belongs to the clone with `state_file`, whose
/// payload starts with a version byte and the clone's ID.
fn is_pinned_clone(path: &Path, state_file: &StateFile) -> bool {
    let (Some(id), Ok(state)) = (parse_clone_id(path), state_file.read()) else { return false };
    state.payload.get(1..).is_some_and(|fields| fields.starts_with(&id))
}
