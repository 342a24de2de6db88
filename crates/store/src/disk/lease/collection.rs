//! What a collector keeps for the leases of a store, and when it ends one.
//!
//! A lease ends once its holder is known to be deleted. If the holder is neither known to exist nor
//! to be deleted, it ends after a timeout. If its roots are unknown, a *hold* keeps every segment
//! that existed when a collector first noticed that.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anabranch_base::encode;
use serde::{Deserialize, Serialize};

use super::{
    LEASE_MAGIC, LEASES_DIRECTORY, LeaseRecord, create_leases_directory, get_lease_path,
    get_link_path, list_files, read_record, select_auxiliary_files,
};
use crate::disk::DiskStore;
use crate::disk::pins::PinTarget;
use crate::envelope::{self, Magic};
use crate::error::ignore_not_found;
use crate::file_system::get_parent;
use crate::{ChunkHash, IoResultExt, OpenMode, Result, StateFile};

/// How long an unused lease lasts if its holder cannot be found.
pub const DEFAULT_LEASE_TIMEOUT: Duration = Duration::from_hours(7 * 24);
/// The upper bound of that timeout while the free space is under half the size of the store.
const LOW_SPACE_LEASE_TIMEOUT: Duration = Duration::from_hours(1);

const HOLD_MAGIC: Magic = *b"ABhd";

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Hold {
    /// The hold ends when the lease is written.
    lease_checksum: u64,
    /// Segments with a lower sequence number are kept.
    end_sequence: u64,
    start_time: Duration,
}

/// What a collection must keep.
#[derive(Default)]
pub struct Roots {
    pub hashes: Vec<ChunkHash>,
    /// No segment with a lower sequence number may be removed.
    pub end_sequence: u64,
}

/// A lease, or a pin of format version 1 whose clone is not visible.
struct InspectedLease {
    path: PathBuf,
    roots: Vec<ChunkHash>,
    /// `None` if it may be outdated.
    payload: Option<Vec<u8>>,
    /// Present if `roots` may be outdated.
    hold: Option<Hold>,
    has_ended: bool,
}

impl DiskStore {
    /// Returns the payload of each lease that a collection with `timeout` keeps, or `None` for a
    /// payload that may be outdated.
    pub fn read_lease_payloads(&self, timeout: Duration) -> Result<Vec<Option<Vec<u8>>>> {
        let leases = LeaseCollector::new(self, timeout)?.inspect_leases()?.into_iter();
        Ok(leases.filter(|lease| !lease.has_ended).map(|lease| lease.payload).collect())
    }
}

pub struct LeaseCollector<'a> {
    store: &'a DiskStore,
    timeout: Duration,
}

impl<'a> LeaseCollector<'a> {
    pub fn new(store: &'a DiskStore, mut timeout: Duration) -> Result<Self> {
        let free_bytes = store.shared.file_system.get_free_bytes(store.directory());
        if free_bytes.unwrap_or(u64::MAX) < store.get_usage()?.total_bytes / 2 {
            timeout = timeout.min(LOW_SPACE_LEASE_TIMEOUT);
        }
        Ok(Self { store, timeout })
    }

    /// Removes the leases that have ended, unless `is_dry_run`, and returns their number. This must
    /// precede the root scan, which then waits for each holder that has still seen its lease.
    pub fn remove_ended_leases(&self, is_dry_run: bool) -> Result<usize> {
        let mut leases = self.inspect_leases()?;
        leases.retain(|lease| lease.has_ended);
        let files = list_files(self.store)?;
        for InspectedLease { path, .. } in leases.iter().filter(|_| !is_dry_run) {
            let mut paths = select_auxiliary_files(&files, path).chain([path]);
            paths.try_for_each(|path| self.store.remove_file(path))?;
        }
        Ok(leases.len())
    }

    /// Ensures that no power loss restores a removed lease.
    pub fn sync_removals(&self) -> Result<()> {
        let directory = self.store.directory().join(LEASES_DIRECTORY);
        let result = ignore_not_found(self.store.shared.file_system.sync_directory(&directory));
        result.map(drop).with_path("sync", &directory)
    }

    /// Adds what the leases keep to `roots`.
    pub fn add_roots(&self, roots: &mut Roots, is_dry_run: bool) -> Result<()> {
        for lease in self.inspect_leases()? {
            if is_dry_run && lease.has_ended {
                continue;
            }
            roots.hashes.extend(lease.roots);
            let Some(hold) = lease.hold else { continue };
            roots.end_sequence = roots.end_sequence.max(hold.end_sequence);
            if !is_dry_run {
                // If the hold is lost, the next collector creates one that covers more segments.
                self.write_hold(&lease.path, &hold).ok();
            }
        }
        Ok(())
    }

    fn inspect_leases(&self) -> Result<Vec<InspectedLease>> {
        let (files, pins) = (list_files(self.store)?, self.store.list_pin_files()?);
        let pins = pins.iter().filter(|pin| pin.target == PinTarget::Unknown).map(|pin| &pin.path);
        let leases = files.iter().filter(|path| path.extension().is_none());
        leases.chain(pins).map(|path| self.inspect_lease(path, &files)).collect()
    }

    fn inspect_lease(&self, path: &Path, files: &[PathBuf]) -> Result<InspectedLease> {
        let (store, file_system) = (self.store, &self.store.shared.file_system);
        let (record, checksum) = read_record::<LeaseRecord>(store, LEASE_MAGIC, path)?;
        let visible_roots = record.as_ref().and_then(|record| self.read_visible_roots(record));
        let record = record.unwrap_or_default();
        let is_complete = record.is_complete(file_system.get_boot_id(), store.read_fingerprint()?);
        let hold = match is_complete || visible_roots.is_some() {
            true => None,
            false => Some(self.find_or_create_hold(path, checksum)?),
        };
        // Counting from the start of a hold leaves out the time for which the host was off.
        let last_use = hold.map_or(record.renewal_time, |hold| hold.start_time);
        let is_expired = file_system.get_time().saturating_sub(last_use) >= self.timeout;
        Ok(InspectedLease {
            path: path.to_owned(),
            has_ended: visible_roots.is_none()
                && self.is_holder_deleted(path, files)?.unwrap_or(is_expired),
            roots: [record.roots, visible_roots.unwrap_or_default()].concat(),
            payload: is_complete.then_some(record.payload),
            hold,
        })
    }

    /// Returns the roots of the holder's state file, if this process can find and read it.
    fn read_visible_roots(&self, record: &LeaseRecord) -> Option<Vec<ChunkHash>> {
        let file_system = &self.store.shared.file_system;
        let path = Path::new(OsStr::from_bytes(&record.state_path));
        let identity = file_system.get_metadata(path).ok()?.identity;
        // A file with another device number is either the holder after a mount, or a snapshot of it.
        // Either takes a lease of its own before it changes.
        let is_holder = identity == record.state_identity
            || identity.has_same_inode(&record.state_identity)
                && !file_system.exists(&get_lease_path(self.store, identity)).ok()?;
        let state_file = is_holder.then(|| StateFile::open(file_system.clone(), path))?;
        state_file.ok()?.read_roots().ok()
    }

    /// Returns `None` if the lease has no link to its holder's liveness file.
    fn is_holder_deleted(&self, lease_path: &Path, files: &[PathBuf]) -> Result<Option<bool>> {
        for path in select_auxiliary_files(files, lease_path) {
            if let Some(metadata) = self.store.get_optional_metadata(path)?
                && *path == get_link_path(lease_path, metadata.identity)
            {
                return Ok(Some(metadata.link_count == 1));
            }
        }
        Ok(None)
    }

    fn find_or_create_hold(&self, lease_path: &Path, lease_checksum: u64) -> Result<Hold> {
        let (hold, _) =
            read_record::<Hold>(self.store, HOLD_MAGIC, &self.get_hold_path(lease_path))?;
        if let Some(hold) = hold.filter(|hold| hold.lease_checksum == lease_checksum) {
            return Ok(hold);
        }
        let segments = self.store.view.refresh()?;
        let end_sequence =
            segments.first().map_or(0, |newest| newest.name.sequence.saturating_add(1));
        Ok(Hold {
            lease_checksum,
            end_sequence,
            start_time: self.store.shared.file_system.get_time(),
        })
    }

    fn write_hold(&self, lease_path: &Path, hold: &Hold) -> Result<()> {
        let (path, file_system) = (self.get_hold_path(lease_path), &self.store.shared.file_system);
        if !file_system.exists(get_parent(&path)).with_path("stat", &path)? {
            create_leases_directory(self.store)?;
        }
        let (file, bytes) = (
            file_system.open(&path, OpenMode::OpenOrCreate),
            envelope::encode(HOLD_MAGIC, &encode(hold)),
        );
        file.and_then(|file| file.write_all_at(&bytes, 0)).with_path("write", &path)
    }

    fn get_hold_path(&self, lease_path: &Path) -> PathBuf {
        let directory = self.store.directory().join(LEASES_DIRECTORY);
        directory.join(lease_path.file_name().unwrap_or_default()).with_extension("hold")
    }
}
