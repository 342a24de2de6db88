//! Leases: the roots of state files that are copied, moved and mounted apart from the store.
//!
//! A lease is a file in the store with a copy of the roots, so a collector needs no access to the
//! state file, and nothing that is done to the store changes it. Invariants:
//!
//! - In the boot that wrote it, a lease has the roots of every state that its holder can have now
//!   or after a power loss. It is extended before each write of the state and reduced afterwards.
//! - Those updates are never synced. A lease from an earlier boot may thus lack roots, and
//!   [`collection`] does not rely on it.
//! - A lease is removed before any chunk that it covers. A holder that finds its roots in its lease
//!   knows that the store has their chunks; any other must check them.
//!
//! See `journal/decisions/leases.md`.

mod collection;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anabranch_base::{compute_hash, decode, encode, format_hash};
pub use collection::DEFAULT_LEASE_TIMEOUT;
pub(super) use collection::{LeaseCollector, Roots};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{DiskStore, StoreFingerprint};
use crate::envelope::{self, Magic};
use crate::error::ignore_not_found;
use crate::{ChunkHash, FileIdentity, IoResultExt, OpenMode, Result, StateFile};

const LEASES_DIRECTORY: &str = "leases";
const LEASE_MAGIC: Magic = *b"ABls";
/// An empty file beside the state file. The link count of its hard link in the store tells whether
/// the holder still exists, wherever it was moved.
const LIVENESS_FILE: &str = "liveness";
/// The age at which a lease that is in use is written again.
const RENEWAL_INTERVAL: Duration = Duration::from_mins(10);

#[derive(Default, Serialize, Deserialize)]
struct LeaseRecord {
    /// The boot and the store in which the lease was acquired.
    boot_id: Option<u64>,
    store_fingerprint: Option<StoreFingerprint>,
    /// Since the Unix epoch.
    renewal_time: Duration,
    /// The bytes of the state file's absolute path, in the mount namespace of its last writer.
    state_path: Vec<u8>,
    state_identity: FileIdentity,
    roots: Vec<ChunkHash>,
    payload: Vec<u8>,
}

impl LeaseRecord {
    /// Returns whether neither a power loss nor a restore of the store can have dropped an update.
    fn is_complete(&self, boot_id: Option<u64>, fingerprint: Option<StoreFingerprint>) -> bool {
        self.boot_id == boot_id && self.matches_store(fingerprint)
    }

    fn matches_store(&self, fingerprint: Option<StoreFingerprint>) -> bool {
        self.store_fingerprint.zip(fingerprint).is_some_and(|(old, new)| new.matches(&old))
    }
}

/// What a holder must do before it relies on its roots, in ascending order of effort.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LeaseStatus {
    /// Nothing.
    Valid,
    /// Call [`Lease::renew`].
    RenewalDue,
    /// Call [`Lease::acquire`]. The lease has the roots, but is from another boot.
    Inherited,
    /// Check the chunks first, because no lease has all the roots.
    Absent,
    /// Check the chunks first, because the store's files may have been overwritten by older ones.
    StoreOverwritten,
}

/// The lease of one state file in one store. Its methods that write need the state file's lock and
/// a write guard, both taken before the last [`Lease::check`].
#[derive(Clone, Copy)]
pub struct Lease<'a> {
    store: &'a DiskStore,
    state_file: &'a StateFile,
}

impl<'a> Lease<'a> {
    /// Names the lease, without any I/O. A copy of `state_file` has another one.
    pub fn new(store: &'a DiskStore, state_file: &'a StateFile) -> Self {
        Self { store, state_file }
    }

    /// Returns whether the lease has kept the chunks of `roots`. `store_fingerprint` is the result
    /// of [`DiskStore::read_fingerprint`].
    pub fn check(
        self,
        roots: &[ChunkHash],
        store_fingerprint: Option<StoreFingerprint>,
    ) -> Result<LeaseStatus> {
        let Some(record) = self.read()? else { return Ok(LeaseStatus::Absent) };
        let file_system = &self.store.shared.file_system;
        Ok(if !record.matches_store(store_fingerprint) {
            LeaseStatus::StoreOverwritten
        } else if !roots.iter().all(|root| record.roots.contains(root)) {
            LeaseStatus::Absent
        } else if record.boot_id != file_system.get_boot_id() {
            LeaseStatus::Inherited
        } else if file_system.get_time().abs_diff(record.renewal_time) >= RENEWAL_INTERVAL {
            LeaseStatus::RenewalDue
        } else {
            LeaseStatus::Valid
        })
    }

    /// Durably makes `roots`, whose chunks are durable, the roots of the lease. The state file must
    /// be durable. Other users of the store read `payload` through [`DiskStore::read_lease_payloads`].
    pub fn acquire(self, roots: &[ChunkHash], payload: &[u8]) -> Result<()> {
        let (file_system, path) = (&self.store.shared.file_system, self.get_path());
        let store_fingerprint = self.store.create_fingerprint()?;
        self.store.create_sentinel()?;
        create_leases_directory(self.store)?;
        // A dead link of an earlier holder must not count for this one.
        remove_auxiliary_files(self.store, &path)?;
        let mut record = LeaseRecord {
            boot_id: file_system.get_boot_id(),
            store_fingerprint,
            roots: roots.to_vec(),
            payload: payload.to_vec(),
            ..LeaseRecord::default()
        };
        let bytes = self.encode_renewed(&mut record)?;
        file_system.write_file_atomically(&path, &bytes).with_path("write", &path)?;
        // Without the link, as across mounts, a deleted holder's lease only lasts until it expires.
        self.link_liveness_file().ok();
        Ok(())
    }

    /// Restarts the lease's timeout, without a sync.
    pub fn renew(self) -> Result<()> {
        self.read()?.map_or(Ok(()), |mut record| self.open_writer()?(&mut record))
    }

    /// Calls `write_state`, which durably makes `roots` those of the state file, and keeps the lease
    /// valid whatever its outcome. This syncs nothing.
    pub fn update<T>(
        self,
        roots: &[ChunkHash],
        payload: &[u8],
        write_state: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let mut record = match self.read()? {
            Some(record) => record,
            None => create_leases_directory(self.store).map(|()| LeaseRecord::default())?,
        };
        let write_record = self.open_writer()?;
        record.roots.retain(|root| !roots.contains(root));
        record.roots.extend(roots);
        write_record(&mut record)?;
        let result = write_state()?;
        (record.roots, record.payload) = (roots.to_vec(), payload.to_vec());
        // After a failure, the old roots only stay until the next update.
        write_record(&mut record).ok();
        Ok(result)
    }

    fn read(self) -> Result<Option<LeaseRecord>> {
        read_record(self.store, LEASE_MAGIC, &self.get_path()).map(|(record, _)| record)
    }

    /// Returns a function that overwrites the lease in place, which works on a full disk.
    fn open_writer(self) -> Result<impl Fn(&mut LeaseRecord) -> Result<()>> {
        let path = self.get_path();
        let file = self.store.shared.file_system.open(&path, OpenMode::OpenOrCreate);
        let file = file.with_path("open", &path)?;
        Ok(move |record: &mut LeaseRecord| {
            file.write_all_at(&self.encode_renewed(record)?, 0).with_path("write", &path)
        })
    }

    fn encode_renewed(self, record: &mut LeaseRecord) -> Result<Vec<u8>> {
        let state_path = self.state_file.path();
        let state_path = std::path::absolute(state_path).with_path("resolve", state_path)?;
        record.state_path = state_path.into_os_string().into_encoded_bytes();
        record.state_identity = self.state_file.get_identity();
        record.renewal_time = self.store.shared.file_system.get_time();
        Ok(envelope::encode(LEASE_MAGIC, &encode(record)))
    }

    /// Replacing the liveness file also ends the lease of a state file that was replaced.
    fn link_liveness_file(self) -> std::io::Result<()> {
        let file_system = &self.store.shared.file_system;
        let path = self.state_file.path().with_file_name(LIVENESS_FILE);
        ignore_not_found(file_system.remove_file(&path))?;
        let file = crate::open_with_owner(
            &**file_system,
            &path,
            OpenMode::CreateNew,
            self.state_file.path(),
        )?;
        let identity = file.get_metadata()?.identity;
        // If only the store's link survived a power loss, the holder would count as deleted.
        file_system.sync_directory(crate::file_system::get_parent(&path))?;
        file_system.create_hard_link(&path, &get_link_path(&self.get_path(), identity))
    }

    fn get_path(self) -> PathBuf {
        get_lease_path(self.store, self.state_file.get_identity())
    }
}

fn get_lease_path(store: &DiskStore, state_identity: FileIdentity) -> PathBuf {
    store.directory().join(LEASES_DIRECTORY).join(format_identity(state_identity))
}

/// The name holds the link's own identity, since a copy of the link has a link count of 1 too.
fn get_link_path(lease_path: &Path, identity: FileIdentity) -> PathBuf {
    lease_path.with_extension(format_identity(FileIdentity { device: 0, ..identity }) + ".link")
}

fn format_identity(identity: FileIdentity) -> String {
    format!("{:.32}", format_hash(&compute_hash(&encode(&identity))))
}

fn create_leases_directory(store: &DiskStore) -> Result<()> {
    let directory = store.directory().join(LEASES_DIRECTORY);
    store.shared.file_system.create_directory_all(&directory).with_path("create", &directory)
}

/// Returns the paths of the leases and their auxiliary files. Any other file in their directory
/// belongs to its user.
fn list_files(store: &DiskStore) -> Result<Vec<PathBuf>> {
    let is_identity = |it: &str| it.len() == 32 && it.bytes().all(|byte| byte.is_ascii_hexdigit());
    let directory = store.directory().join(LEASES_DIRECTORY);
    let names = ignore_not_found(store.shared.file_system.list_directory(&directory));
    Ok(names
        .with_path("list", &directory)?
        .iter()
        .flatten()
        .filter(|name| name.split('.').next().is_some_and(is_identity))
        .map(|name| directory.join(name))
        .collect())
}

/// Returns those of the sorted `paths` that belong to the lease at `lease_path`, except itself.
fn select_auxiliary_files<'a>(
    paths: &'a [PathBuf],
    lease_path: &Path,
) -> impl Iterator<Item = &'a PathBuf> {
    let start = paths.partition_point(|path| path.file_prefix() < lease_path.file_prefix());
    let group =
        paths[start..].iter().take_while(|path| path.file_prefix() == lease_path.file_prefix());
    group.filter(|path| path.extension().is_some())
}

fn remove_auxiliary_files(store: &DiskStore, lease_path: &Path) -> Result<()> {
    select_auxiliary_files(&list_files(store)?, lease_path)
        .try_for_each(|path| store.remove_file(path))
}

/// Returns the record in a file, unless it is absent or not intact, and the file's checksum.
fn read_record<T: DeserializeOwned>(
    store: &DiskStore,
    magic: Magic,
    path: &Path,
) -> Result<(Option<T>, u64)> {
    let bytes = ignore_not_found(store.shared.file_system.read_file(path));
    let bytes = bytes.with_path("read", path)?.unwrap_or_default();
    let record = envelope::decode(magic, &bytes, path)?.and_then(|body| decode("lease", body).ok());
    Ok((record, xxhash_rust::xxh3::xxh3_64(&bytes)))
}
