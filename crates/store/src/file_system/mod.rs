//! The operations that durable state is built from.
//!
//! A write is durable after [`File::sync_data`], and a directory entry after
//! [`FileSystem::sync_directory`]. Until then a power loss may drop either, in any order. A write
//! may tear only at the boundaries of 512-byte sectors.

mod mapping;
mod nonblocking;
mod os;
mod pacing;
mod rate_control;
mod sharing;
mod simulated;

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

pub use mapping::Mapping;
pub(crate) use nonblocking::is_nonblocking;
pub use nonblocking::read_without_blocking;
pub use os::OsFileSystem;
pub use pacing::{BulkPriority, enable_paced_writeback};
use serde::{Deserialize, Serialize};
pub(crate) use sharing::SharingFileSystem;
pub use sharing::open_with_owner;
pub use simulated::SimulatedFileSystem;

use crate::error::{IoResultExt, StoreError, ignore_kind, ignore_not_found};

/// The alignment that [`OpenMode::Direct`] requires.
pub const PAGE_SIZE: usize = 4096;

/// How [`FileSystem::open`] treats the path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// Opens an existing file for reading.
    Read,
    /// Opens an existing file for reading and writing.
    ReadWrite,
    /// Creates a file for reading and writing, and fails if it exists.
    CreateNew,
    /// Opens a file for reading and writing, and creates it if it is absent.
    OpenOrCreate,
    /// Like `ReadWrite`, but bypasses the page cache where the file system can. The address,
    /// offset and length of every transfer must be a multiple of [`PAGE_SIZE`].
    Direct,
}

/// Whether a lock excludes all other locks or only exclusive ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockMode {
    /// Compatible with other shared locks.
    Shared,
    /// Incompatible with any other lock. The file must be open for writing.
    Exclusive,
}

/// Identifies a file across renames and hard links. A copy has another identity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileIdentity {
    /// The device number, which may change when the file system is mounted again.
    pub device: u64,
    /// The inode number.
    pub inode: u64,
    /// When the inode was created, in nanoseconds since the Unix epoch, if the file system tells.
    pub birth_time: Option<i64>,
}

impl FileIdentity {
    /// Compares all but the device numbers, and so holds across mounts.
    pub fn has_same_inode(&self, other: &Self) -> bool {
        self.inode == other.inode
            && self.birth_time.zip(other.birth_time).is_none_or(|(own, other)| own == other)
    }
}

/// The attributes of a file or directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileMetadata {
    /// The length in bytes.
    pub length: u64,
    /// The identity of the inode.
    pub identity: FileIdentity,
    /// The number of directory entries that name the inode.
    pub link_count: u64,
    /// Whether the inode is a directory.
    pub is_directory: bool,
    /// When the contents last changed, in nanoseconds since the Unix epoch. A program can set it.
    pub modification_time: i64,
    /// When the contents or an attribute last changed. No program can set it.
    pub change_time: i64,
    /// The owner, group and mode.
    pub permissions: Permissions,
}

/// Who may use a file or directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Permissions {
    /// The owner.
    pub user_id: u32,
    /// The group.
    pub group_id: u32,
    /// The bits that `chmod` sets.
    pub mode: u32,
}

/// An open file. It stays usable after its path is renamed or removed.
pub trait File: Send + Sync {
    /// Reads until `buffer` is full or the file ends, and returns the number of bytes read.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;

    /// Writes all of `bytes`. After an error, any prefix may have been written.
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;

    /// Makes the contents and the length durable, whichever process wrote them. After an error,
    /// earlier writes may never become durable unless they are written again.
    fn sync_data(&self) -> io::Result<()>;

    /// Makes reads through this descriptor load only the pages that they need.
    fn disable_readahead(&self) {}

    /// Starts to load `range` into the page cache.
    fn prefetch(&self, _range: Range<u64>) {}

    /// Returns how many pages of `range` are neither cached nor being read, if the kernel tells.
    fn count_uncached_pages(&self, _range: Range<u64>) -> Option<u64> {
        None
    }

    /// Like [`File::prefetch`], but never waits and loads nothing around `range`. It has no effect on a
    /// bulk thread, whose reads are paced.
    fn start_short_read(&self, _range: Range<u64>) {}

    /// Starts to write `range` to the disk, which shortens the next sync. It makes nothing durable,
    /// and leaves errors for that sync to report.
    fn start_writeback(&self, _range: Range<u64>) {}

    /// Truncates the file or extends it with zeros.
    fn set_length(&self, length: u64) -> io::Result<()>;

    /// Reserves disk space for `range`, extending the file with zeros if necessary.
    fn allocate(&self, range: Range<u64>) -> io::Result<()>;

    /// Returns the current attributes.
    fn get_metadata(&self) -> io::Result<FileMetadata>;

    /// Returns an ID of the file's mount that no other mount or boot has, if the system tells. While it
    /// stays the same, no crash has dropped the file's unsynced writes.
    fn get_mount_id(&self) -> Option<u64> {
        None
    }

    /// Takes an advisory lock on `range` unless another open file holds a conflicting one, even in
    /// this process. The lock ends when the file is closed or its process dies. The range may lie
    /// beyond the end of the file, up to `i64::MAX`.
    fn try_lock(&self, range: Range<u64>, mode: LockMode) -> io::Result<bool>;

    /// Releases this file's locks within `range`.
    fn unlock(&self, range: Range<u64>) -> io::Result<()>;

    /// Returns whether another open file holds any lock within `range`, without taking one.
    fn is_locked(&self, range: Range<u64>) -> io::Result<bool>;

    /// Returns whether this or another process has opened the file through another descriptor, or
    /// `None` if the file system does not tell.
    fn is_open_elsewhere(&self) -> Option<bool> {
        None
    }

    /// Maps the first `length` bytes, which must never be truncated. Returns `None` if the file is
    /// shorter, cannot be mapped, or needs disk space for loads that cannot be reserved.
    fn map_prefix(&self, _length: usize) -> Option<Mapping> {
        None
    }

    /// Returns whether a full disk can no longer fault stores to the first `length` mapped bytes.
    fn reserve_for_stores(&self, _length: u64) -> bool {
        false
    }

    /// Fills `buffer`, and fails with `UnexpectedEof` if the file ends first.
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if self.read_at(buffer, offset)? < buffer.len() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(())
    }
}

/// A hierarchy of files, as one process sees it. New files and directories are private to its user.
pub trait FileSystem: Send + Sync {
    /// Opens a file.
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>>;

    /// Returns the attributes of a file or directory.
    fn get_metadata(&self, path: &Path) -> io::Result<FileMetadata>;

    /// Creates a directory whose parent exists.
    fn create_directory(&self, path: &Path) -> io::Result<()>;

    /// Returns the sorted names in a directory. Names that are not UTF-8 are omitted.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;

    /// Makes the entries of a directory durable.
    fn sync_directory(&self, path: &Path) -> io::Result<()>;

    /// Atomically moves a file or directory, replacing a file at `destination`.
    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()>;

    /// Gives `source` the mode of `permissions`, and their owner and group as far as the user may.
    /// Then moves it to `destination`, and fails if that exists.
    fn publish_with_permissions(
        &self,
        _source: &Path,
        _destination: &Path,
        _permissions: Permissions,
    ) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Gives the file at `source` a second name, and fails if `destination` exists.
    fn create_hard_link(&self, source: &Path, destination: &Path) -> io::Result<()>;

    /// Removes one name of a file.
    fn remove_file(&self, path: &Path) -> io::Result<()>;

    /// Removes an empty directory.
    fn remove_directory(&self, path: &Path) -> io::Result<()>;

    /// Returns a number that makes a file name unique. A simulation derives it from its seed.
    fn generate_nonce(&self) -> u64;

    /// Returns the bytes that can still be written on the disk of `path`, if they are known.
    fn get_free_bytes(&self, path: &Path) -> Option<u64>;

    /// Returns the time since the Unix epoch.
    fn get_time(&self) -> Duration {
        UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    /// Returns a number that changes when the page cache is lost, if the host has one.
    fn get_boot_id(&self) -> Option<u64>;

    /// Returns a number that identifies the installation of the host, if it has one.
    fn get_machine_id(&self) -> Option<u64>;

    /// Returns the owner of new files, or `None` if files have no permissions.
    fn get_user_id(&self) -> Option<u32> {
        None
    }

    /// Returns the attributes of a file or directory, or `None` if it is absent.
    fn find_metadata(&self, path: &Path) -> io::Result<Option<FileMetadata>> {
        ignore_not_found(self.get_metadata(path))
    }

    /// Returns whether `path` names a file or directory.
    fn exists(&self, path: &Path) -> io::Result<bool> {
        Ok(self.find_metadata(path)?.is_some())
    }

    /// Returns the contents of a file.
    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        let file = self.open(path, OpenMode::Read)?;
        let mut bytes = vec![0; file.get_metadata()?.length as usize];
        let length = file.read_at(&mut bytes, 0)?;
        bytes.truncate(length);
        Ok(bytes)
    }

    /// Durably replaces or creates a file. A crash leaves the old or the new contents.
    fn write_file_atomically(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        write_through_temporary(self, path, &[(0, bytes)], |temporary| self.rename(temporary, path))
    }

    /// Durably creates a directory and its missing ancestors.
    fn create_directory_all(&self, path: &Path) -> io::Result<()> {
        let parent = get_parent(path);
        if parent != path && !self.exists(parent)? {
            self.create_directory_all(parent)?;
        } else if parent != path {
            // A killed process may have created `parent` without syncing the directory above it.
            ignore_kind(io::ErrorKind::PermissionDenied, self.sync_directory(get_parent(parent)))?;
        }
        ignore_kind(io::ErrorKind::AlreadyExists, self.create_directory(path))?;
        self.sync_directory(parent)
    }

    /// Removes a directory and its contents, not durably. An absent directory is not an error.
    fn remove_directory_all(&self, path: &Path) -> io::Result<()> {
        for name in ignore_not_found(self.list_directory(path))?.unwrap_or_default() {
            let child = path.join(name);
            // Unlinking first removes a symbolic link instead of following it.
            if let Err(error) = ignore_not_found(self.remove_file(&child)) {
                if !self.get_metadata(&child)?.is_directory {
                    return Err(error);
                }
                self.remove_directory_all(&child)?;
            }
        }
        ignore_not_found(self.remove_directory(path)).map(drop)
    }
}

/// Returns whole pages of `buffer`, aligned for direct I/O, that hold at least `length` bytes.
/// The buffer grows if necessary.
pub fn get_aligned_pages(buffer: &mut Vec<u8>, length: usize) -> &mut [u8] {
    let length = length.next_multiple_of(PAGE_SIZE);
    buffer.resize(buffer.len().max(length + PAGE_SIZE), 0);
    let start = buffer.as_ptr().addr().wrapping_neg() % PAGE_SIZE;
    &mut buffer[start..start + length]
}

/// Returns the directory that holds the entry for `path`.
pub(crate) fn get_parent(path: &Path) -> &Path {
    match path.parent() {
        Some(parent) if parent.as_os_str().is_empty() => Path::new("."),
        Some(parent) => parent,
        None => path,
    }
}

/// Opens a file for writing, or only for reading if writing is not permitted.
pub(crate) fn open_existing(
    file_system: &dyn FileSystem,
    path: &Path,
) -> io::Result<Arc<dyn File>> {
    file_system.open(path, OpenMode::ReadWrite).or_else(|error| match error.kind() {
        io::ErrorKind::PermissionDenied | io::ErrorKind::ReadOnlyFilesystem => {
            file_system.open(path, OpenMode::Read)
        }
        _ => Err(error),
    })
}

/// Fails if `path` no longer leads to the open file with `identity`.
pub(crate) fn check_identity(
    file_system: &dyn FileSystem,
    path: &Path,
    identity: FileIdentity,
) -> Result<(), StoreError> {
    match ignore_not_found(file_system.get_metadata(path)).with_path("stat", path)? {
        Some(current) if current.identity == identity => Ok(()),
        _ => Err(StoreError::StaleHandle(path.to_owned())),
    }
}

/// Durably creates a file from `(offset, bytes)` extents, and fails if it exists. A crash leaves
/// the whole file or none.
pub(crate) fn create_file_atomically(
    file_system: &dyn FileSystem,
    path: &Path,
    extents: &[(u64, &[u8])],
) -> io::Result<()> {
    write_through_temporary(file_system, path, extents, |temporary| {
        file_system.create_hard_link(temporary, path)?;
        file_system.remove_file(temporary)
    })
}

fn generate_temporary_path(file_system: &(impl FileSystem + ?Sized), path: &Path) -> PathBuf {
    path.with_added_extension(format!("{:016x}.tmp", file_system.generate_nonce()))
}

fn write_through_temporary<F: FileSystem + ?Sized>(
    file_system: &F,
    path: &Path,
    extents: &[(u64, &[u8])],
    publish: impl FnOnce(&Path) -> io::Result<()>,
) -> io::Result<()> {
    let temporary = generate_temporary_path(file_system, path);
    let file = file_system.open(&temporary, OpenMode::CreateNew)?;
    let result = extents
        .iter()
        .try_for_each(|(offset, bytes)| file.write_all_at(bytes, *offset))
        .and_then(|()| file.sync_data())
        .and_then(|()| publish(&temporary));
    if result.is_err() {
        // The first error is the one to report.
        let _ = file_system.remove_file(&temporary);
    }
    result.and_then(|()| file_system.sync_directory(get_parent(path)))
}
