//! A file outside the data directory that bounds what the node has promised.
//!
//! It is updated after each sync of the log and before the acknowledgement, but is itself not
//! synced. It is therefore trusted only during the boot that wrote it, when the page cache holds
//! the last update. A persistent witness is also trusted after a shutdown that synced it.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anabranch_base::{DecodeError, Record, compute_hash, decode, encode};
use anabranch_store::{File, FileSystem, OpenMode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::image::{LogImage, Position};
use crate::error::WithPath;
use crate::types::{LogId, NodeId};
use crate::{Config, LogError, WitnessLocation};

pub(crate) const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// The file holds a CRC-32 of the record, the record's length in one byte, and the record.
const FILE_LENGTH: usize = 256;
const HEADER_LENGTH: usize = 5;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct WitnessRecord {
    node_id: NodeId,
    position: Option<Position>,
    boot_id: Option<[u8; 32]>,
    is_closed: bool,
    // Version 1 ends here.
    /// The hash of the cluster ID and the data directory's path.
    owner_hash: Option<[u8; 32]>,
    committed: Option<LogId>,
    // Version 2 ends here.
    incarnation: u64,
    /// Like `owner_hash`, for the path without symbolic links and `..`.
    canonical_owner_hash: Option<[u8; 32]>,
}

impl WitnessRecord {
    fn read_from(file: &dyn File) -> Option<Self> {
        let mut bytes = [0; FILE_LENGTH];
        file.read_exact_at(&mut bytes, 0).ok()?;
        let record = bytes[HEADER_LENGTH..].get(..bytes[4].into())?;
        let is_valid = bytes[..4] == crc32fast::hash(record).to_le_bytes();
        is_valid.then(|| Self::from_record(record).ok())?
    }

    /// Either path identifies the owner: a symbolic link may since point to a restored directory.
    fn has_owner(&self, owner_hashes: [Option<[u8; 32]>; 2]) -> bool {
        let stored_hashes = [self.owner_hash, self.canonical_owner_hash];
        stored_hashes.iter().any(|hash| hash.is_some() && owner_hashes.contains(hash))
    }
}

/// Returns the `owner_hash` and the `canonical_owner_hash` of a node.
fn compute_owner_hashes(cluster_id: &str, data_directory: &Path) -> [Option<[u8; 32]>; 2] {
    let canonical_directory = data_directory.canonicalize().ok();
    [Some(data_directory), canonical_directory.as_deref()].map(|directory| {
        Some(compute_hash(&encode(&(cluster_id, directory?.as_os_str().as_encoded_bytes()))))
    })
}

/// Returns whether the node of `cluster_id` in `data_directory` wrote the witness at `path`, or `None`
/// if there is no intact record that names its owner.
pub fn is_witness_owner(
    file_system: &dyn FileSystem,
    path: &Path,
    cluster_id: &str,
    data_directory: &Path,
) -> Option<bool> {
    let file = file_system.open(path, OpenMode::Read).ok()?;
    let record = WitnessRecord::read_from(&*file).filter(|record| record.owner_hash.is_some())?;
    Some(record.has_owner(compute_owner_hashes(cluster_id, data_directory)))
}

impl Record for WitnessRecord {
    const NAME: &'static str = "witness";
    const FORMAT_VERSION: u8 = 3;

    fn decode_older_version(version: u8, body: &[u8]) -> Result<Self, DecodeError> {
        let ((node_id, position, boot_id, is_closed), owner_hash, committed) = match version {
            1 => (decode(Self::NAME, body)?, None, None),
            _ => decode(Self::NAME, body)?,
        };
        Ok(Self {
            node_id,
            position,
            boot_id,
            is_closed,
            owner_hash,
            committed,
            incarnation: 0,
            canonical_owner_hash: None,
        })
    }
}

#[derive(Clone, Copy)]
pub(super) struct WitnessedState {
    /// `None` while the node does not know what it has promised.
    pub promised_position: Option<Position>,
    pub committed: Option<LogId>,
    pub incarnation: u64,
}

/// What a witness proves about a log.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum LogAge {
    /// The log holds every promise of its incarnation.
    Current,
    /// The log was rolled back, and lacks this committed entry.
    RolledBack(LogId),
    Unknown,
}

/// The witness's directory entry, which another thread can remove while the log's writer is blocked.
pub(super) struct WitnessLink {
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
    /// It is locked while the entry is removed or created.
    removal_count: Mutex<u64>,
}

impl WitnessLink {
    pub fn remove_file(&self) -> io::Result<()> {
        let mut removal_count = self.removal_count.lock();
        *removal_count += 1;
        // No sync is needed: a file that returns after a power loss is of another boot.
        match self.file_system.remove_file(&self.path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }
}

pub(super) struct RollbackDetector {
    link: Arc<WitnessLink>,
    /// The number of removals of `link` before `file` was created.
    restored_removal_count: u64,
    file: Arc<dyn File>,
    is_persistent: bool,
    /// The last record that this run wrote.
    record: WitnessRecord,
}

impl RollbackDetector {
    pub fn open(config: &Config, node_id: NodeId) -> Result<Option<Self>, LogError> {
        let Some(location) = &config.witness else { return Ok(None) };
        let (file_system, path) = (&config.file_system, location.get_path());
        let file = file_system.open(path, OpenMode::OpenOrCreate).with_path(path)?;
        let mut text = [0; 64];
        let boot_id = file_system
            .open(Path::new(BOOT_ID_PATH), OpenMode::Read)
            .and_then(|file| file.read_at(&mut text, 0))
            .ok()
            .map(|length| compute_hash(&text[..length]));
        let [owner_hash, canonical_owner_hash] =
            compute_owner_hashes(&config.cluster_id, &config.data_directory);
        let record = WitnessRecord {
            node_id,
            position: None,
            boot_id,
            is_closed: false,
            owner_hash,
            committed: None,
            incarnation: 0,
            canonical_owner_hash,
        };
        let is_persistent = matches!(location, WitnessLocation::Persistent(_));
        let link = Arc::new(WitnessLink {
            file_system: file_system.clone(),
            path: path.to_owned(),
            removal_count: Mutex::new(0),
        });
        Ok(Some(Self { link, restored_removal_count: 0, file, is_persistent, record }))
    }

    pub fn get_link(&self) -> Arc<WitnessLink> {
        self.link.clone()
    }

    pub fn get_removal_count(&self) -> u64 {
        *self.link.removal_count.lock()
    }

    /// Creates the file again if it was removed exactly `removal_count` times. All records that were
    /// submitted before those removals must be durable.
    pub fn restore_file(&mut self, removal_count: u64) -> Result<(), LogError> {
        if removal_count == self.restored_removal_count {
            return Ok(());
        }
        let current_count = self.link.removal_count.lock();
        if *current_count != removal_count {
            return Ok(());
        }
        // An absent witness is safe, and the next batch tries again.
        let Ok(file) = self.link.file_system.open(&self.link.path, OpenMode::OpenOrCreate) else {
            return Ok(());
        };
        drop(current_count);
        self.file = file;
        self.write_record(self.record)?;
        self.restored_removal_count = removal_count;
        Ok(())
    }

    /// Compares the file, as the previous run left it, with the log `image`.
    pub fn determine_log_age(&self, image: &LogImage) -> LogAge {
        let (own, position) = (&self.record, image.get_position());
        let is_absent = |log_id| image.get_summary().lacks_entry(Some(log_id));
        let is_valid = |stored: &WitnessRecord| {
            (stored.is_closed || (own.boot_id.is_some() && stored.boot_id == own.boot_id))
                && (stored.owner_hash.is_none()
                    || stored.has_owner([own.owner_hash, own.canonical_owner_hash]))
        };
        let Some(stored) = WitnessRecord::read_from(&*self.file).filter(is_valid) else {
            return LogAge::Unknown;
        };
        let has_same_id = stored.node_id == own.node_id;
        // A log of another incarnation was written on another host, and may be an old copy.
        if has_same_id
            && stored.incarnation == image.metadata.get_own_incarnation()
            && stored.position.is_some_and(|bound| position.merge(bound) == position)
        {
            return LogAge::Current;
        }
        // A node takes a new ID only after an entry has assigned it.
        let next_log_id = position.last_log_id.map(|id| LogId::new(id.leader_id, id.index + 1));
        match stored.committed.max(next_log_id.filter(|_| !has_same_id)) {
            Some(log_id) if is_absent(log_id) && stored.owner_hash.is_some() => {
                LogAge::RolledBack(log_id)
            }
            _ => LogAge::Unknown,
        }
    }

    pub fn write_state(&mut self, state: WitnessedState) -> Result<(), LogError> {
        let WitnessedState { promised_position: position, committed, incarnation } = state;
        let last = &self.record;
        if (position, committed, incarnation) == (last.position, last.committed, last.incarnation) {
            return Ok(());
        }
        self.write_record(WitnessRecord { position, committed, incarnation, ..self.record })
    }

    /// Writes and syncs the file at the start or the end of a run.
    pub fn write_durably(
        &mut self,
        state: WitnessedState,
        is_closed: bool,
    ) -> Result<(), LogError> {
        let WitnessedState { promised_position: position, committed, incarnation } = state;
        let is_closed = is_closed && self.is_persistent;
        self.write_record(WitnessRecord {
            position,
            committed,
            is_closed,
            incarnation,
            ..self.record
        })?;
        self.file.sync_data().with_path(&self.link.path)
    }

    fn write_record(&mut self, record: WitnessRecord) -> Result<(), LogError> {
        let encoded = record.to_record();
        assert!(HEADER_LENGTH + encoded.len() <= FILE_LENGTH, "{} bytes", encoded.len());
        let checksum = crc32fast::hash(&encoded).to_le_bytes();
        let mut bytes = [&checksum[..], &[encoded.len() as u8], &encoded].concat();
        bytes.resize(FILE_LENGTH, 0);
        self.file.write_all_at(&bytes, 0).with_path(&self.link.path)?;
        self.record = record;
        Ok(())
    }
}
