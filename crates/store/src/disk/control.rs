//! The control file: the store's format version, two hints, and store-wide locks.
//!
//! Locks are byte ranges far beyond the end of the file. A [`WriteGuard`] is a shared lock on the
//! byte of the current epoch. To wait for the guards that exist now, without blocking new ones, a
//! collector changes the epoch and tests all other bytes until they are free.
//!
//! Linux scans all locks of a file for each lock operation, and every running command has a guard.
//! So the guards of one handle share a lock, and the locks that waiters poll have their own
//! file. See `journal/decisions/waiting-for-a-mirror.md`.

use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;

use crate::envelope::{self, Magic, read_u64};
use crate::error::{ignore_kind, ignore_not_found};
use crate::file_system::{check_identity, create_file_atomically, open_existing};
use crate::{File, FileSystem, IoResultExt, Lock, LockMode, OpenMode, Result, StoreError};

const FILE_NAME: &str = "control";
/// An empty file that is only ever locked.
pub const POLLED_LOCK_FILE_NAME: &str = "coordination";

/// A record in a sector of its own, which is overwritten in place and never synced.
struct Field {
    magic: Magic,
    offset: u64,
}

const EPOCH: Field = Field { magic: *b"ABep", offset: 0 };
const THRESHOLD: Field = Field { magic: *b"ABth", offset: 512 };

/// Held for the whole of a garbage collection.
pub const COLLECTOR_LOCK: Range<u64> = 0..1;
/// Held while a collector needs to learn of every reference that is written.
pub const BARRIER_LOCK: Range<u64> = 1..2;
const GUARD_LOCKS: Range<u64> = 1 << 60..2 << 60;
const NAMED_LOCKS: Range<u64> = 2 << 60..3 << 60;

/// Keeps garbage collection from removing the chunks that its holder reads, puts or relies on,
/// until the holder has published a root that reaches them.
#[must_use = "the guard ends when it is dropped"]
pub struct WriteGuard {
    _lock: Arc<Lock>,
}

/// The size of a store above which garbage collection is due.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Threshold {
    pub byte_count: u64,
    pub segment_count: u64,
    /// The size of the store when the threshold was set.
    pub base_byte_count: u64,
}

pub struct ControlFile {
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
    /// Never holds a lock, so that its tests see the locks of this process too.
    file: Arc<dyn File>,
    /// The same for polled locks, once one has been tested.
    polled_lock_file: OnceLock<Arc<dyn File>>,
    /// The epoch and the lock of the newest guard.
    last_guard: Mutex<(u64, Weak<Lock>)>,
}

impl ControlFile {
    /// Durably creates the file, unless it exists.
    pub fn create(file_system: &dyn FileSystem, directory: &Path) -> Result<()> {
        let path = directory.join(FILE_NAME);
        if file_system.exists(&path).with_path("stat", &path)? {
            return Ok(());
        }
        let lock_path = directory.join(POLLED_LOCK_FILE_NAME);
        file_system.open(&lock_path, OpenMode::OpenOrCreate).with_path("create", &lock_path)?;
        let result = create_file_atomically(file_system, &path, &[(0, &encode_initial_fields())]);
        ignore_kind(ErrorKind::AlreadyExists, result).map(drop).with_path("create", &path)
    }

    /// Durably gives the file its initial contents. It keeps its inode, and thereby its locks.
    pub fn reset(file_system: &dyn FileSystem, directory: &Path) -> Result<()> {
        let path = directory.join(FILE_NAME);
        let file = file_system.open(&path, OpenMode::ReadWrite).with_path("open", &path)?;
        file.write_all_at(&encode_initial_fields(), 0).with_path("write", &path)?;
        file.sync_data().with_path("sync", &path)
    }

    pub fn open(file_system: Arc<dyn FileSystem>, directory: &Path) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        let file =
            ignore_not_found(open_existing(&*file_system, &path)).with_path("open", &path)?;
        let file = file.ok_or_else(|| StoreError::NotFound(directory.to_owned()))?;
        let (polled_lock_file, last_guard) = Default::default();
        let control = Self { file_system, path, file, polled_lock_file, last_guard };
        // Either intact field proves the format version.
        if control.read_field::<1>(&EPOCH)?.is_none()
            && control.read_field::<3>(&THRESHOLD)?.is_none()
        {
            let reason = "it is not the control file of a store".into();
            return Err(StoreError::CorruptFile { path: control.path, reason });
        }
        Ok(control)
    }

    /// Fails if the path no longer leads to the open file, as after a restore from a copy.
    pub fn check_identity(&self) -> Result<()> {
        let identity = self.file.get_metadata().with_path("stat", &self.path)?.identity;
        check_identity(&*self.file_system, &self.path, identity)
    }

    fn read_field<const N: usize>(&self, field: &Field) -> Result<Option<[u64; N]>> {
        let mut sector = [0; 512];
        self.file.read_at(&mut sector, field.offset).with_path("read", &self.path)?;
        let body =
            envelope::decode(field.magic, &sector, &self.path)?.filter(|body| body.len() == N * 8);
        Ok(body.map(|body| std::array::from_fn(|index| read_u64(body, index * 8))))
    }

    fn write_field<const N: usize>(&self, field: &Field, values: [u64; N]) -> Result<()> {
        let record = envelope::encode(field.magic, values.map(u64::to_le_bytes).as_flattened());
        self.file.write_all_at(&record, field.offset).with_path("write", &self.path)
    }

    pub fn read_threshold(&self) -> Result<Threshold> {
        let [byte_count, segment_count, base_byte_count] =
            self.read_field(&THRESHOLD)?.unwrap_or_default();
        Ok(Threshold { byte_count, segment_count, base_byte_count })
    }

    pub fn write_threshold(&self, threshold: Threshold) -> Result<()> {
        let Threshold { byte_count, segment_count, base_byte_count } = threshold;
        self.write_field(&THRESHOLD, [byte_count, segment_count, base_byte_count])
    }

    pub fn begin_write(&self) -> Result<WriteGuard> {
        // A stale or unreadable epoch is safe: collectors wait for all epochs but their own.
        let [epoch] = self.read_field(&EPOCH)?.unwrap_or_default();
        let (last_epoch, last_lock) = self.last_guard.lock().clone();
        if let Some(lock) = last_lock.upgrade().filter(|_| last_epoch == epoch) {
            return Ok(WriteGuard { _lock: lock });
        }
        let lock = self.lock(select_byte(GUARD_LOCKS, epoch), LockMode::Shared, Duration::ZERO)?;
        let busy =
            || StoreError::Busy(format!("another program has locked {}", self.path.display()));
        let lock = Arc::new(lock.ok_or_else(busy)?);
        *self.last_guard.lock() = (epoch, Arc::downgrade(&lock));
        Ok(WriteGuard { _lock: lock })
    }

    /// Starts a new epoch, and returns a test for whether all earlier guards have ended.
    pub fn advance_epoch(&self) -> Result<impl Fn() -> Result<bool>> {
        let epoch = self.file_system.generate_nonce() % (1 << 59) + 1;
        self.write_field(&EPOCH, [epoch])?;
        let current = select_byte(GUARD_LOCKS, epoch);
        Ok(move || {
            Ok(!self.is_locked(GUARD_LOCKS.start..current.start)?
                && !self.is_locked(current.end..GUARD_LOCKS.end)?)
        })
    }

    pub fn lock_name(&self, name: &str, timeout: Duration) -> Result<Option<Lock>> {
        self.lock(select_named_byte(name), LockMode::Exclusive, timeout)
    }

    pub fn try_polled_lock(&self, name: &str) -> Result<Option<Lock>> {
        let (path, range) =
            (self.path.with_file_name(POLLED_LOCK_FILE_NAME), select_named_byte(name));
        let file = self.file_system.open(&path, OpenMode::OpenOrCreate);
        file.and_then(|file| Lock::acquire(file, range, LockMode::Exclusive, Duration::ZERO))
            .with_path("lock", &path)
    }

    pub fn is_polled_lock_held(&self, name: &str) -> Result<bool> {
        let path = self.path.with_file_name(POLLED_LOCK_FILE_NAME);
        let file = match self.polled_lock_file.get() {
            Some(file) => file,
            None => {
                let file = ignore_not_found(open_existing(&*self.file_system, &path));
                let Some(file) = file.with_path("open", &path)? else { return Ok(false) };
                self.polled_lock_file.get_or_init(|| file)
            }
        };
        file.is_locked(select_named_byte(name)).with_path("test a lock of", &path)
    }

    pub fn lock(
        &self,
        range: Range<u64>,
        mode: LockMode,
        timeout: Duration,
    ) -> Result<Option<Lock>> {
        let open_mode = if mode == LockMode::Shared { OpenMode::Read } else { OpenMode::ReadWrite };
        let file = self.file_system.open(&self.path, open_mode);
        file.and_then(|file| Lock::acquire(file, range, mode, timeout))
            .with_path("lock", &self.path)
    }

    pub fn is_locked(&self, range: Range<u64>) -> Result<bool> {
        self.file.is_locked(range).with_path("test a lock of", &self.path)
    }
}

fn encode_initial_fields() -> Vec<u8> {
    let mut bytes = envelope::encode(EPOCH.magic, &[0; 8]);
    bytes.resize(THRESHOLD.offset as usize, 0);
    bytes.extend(envelope::encode(THRESHOLD.magic, &[0; 24]));
    bytes
}

fn select_named_byte(name: &str) -> Range<u64> {
    select_byte(NAMED_LOCKS, read_u64(&anabranch_base::compute_hash(name.as_bytes()), 0))
}

fn select_byte(range: Range<u64>, selector: u64) -> Range<u64> {
    let offset = range.start + selector % (range.end - range.start);
    offset..offset + 1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SimulatedFileSystem;

    #[test]
    fn grace_period_waits_for_every_earlier_guard_of_a_handle_and_for_no_later_one() {
        let (file_system, directory) = (SimulatedFileSystem::new(0).to_shared(), Path::new("/"));
        ControlFile::create(&*file_system, directory).unwrap();
        let control = ControlFile::open(file_system, directory).unwrap();
        let [first, second] = [(); 2].map(|()| control.begin_write().unwrap());
        let have_guards_ended = control.advance_epoch().unwrap();
        let _later = control.begin_write().unwrap();
        drop(first);
        assert!(!have_guards_ended().unwrap());
        drop(second);
        assert!(have_guards_ended().unwrap());
    }
}
