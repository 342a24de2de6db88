//! The file system of a Unix host. Locks are open file description locks.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{
    DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown,
};
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::UNIX_EPOCH;

use anabranch_base::{WaitCause, record_wait};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use xxhash_rust::xxh3::xxh3_64;

use super::pacing::Direction;
use super::{
    BulkPriority, File, FileIdentity, FileMetadata, FileSystem, LockMode, Mapping, OpenMode,
    Permissions,
};

/// The file system of the operating system.
#[derive(Clone, Copy, Debug, Default)]
pub struct OsFileSystem;

impl FileSystem for OsFileSystem {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let mut options = fs::OpenOptions::new();
        options
            .mode(0o600)
            .read(true)
            .write(mode != OpenMode::Read)
            .create(mode == OpenMode::OpenOrCreate)
            .create_new(mode == OpenMode::CreateNew);
        #[cfg(target_os = "linux")]
        if mode == OpenMode::Direct {
            // A file system without direct I/O refuses the flag.
            if let Ok(file) = options.clone().custom_flags(libc::O_DIRECT).open(path) {
                return Ok(Arc::new(OsFile { file, is_direct: true }));
            }
        }
        Ok(Arc::new(OsFile { file: options.open(path)?, is_direct: false }))
    }

    fn get_metadata(&self, path: &Path) -> io::Result<FileMetadata> {
        fs::metadata(path).map(convert_metadata)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        fs::DirBuilder::new().mode(0o700).create(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(path)? {
            names.extend(entry?.file_name().into_string());
        }
        names.sort_unstable();
        Ok(names)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let directory = fs::File::open(path)?;
        record_wait(WaitCause::DiskSync, || directory.sync_all())
    }

    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()> {
        fs::rename(source, destination)
    }

    fn publish_with_permissions(
        &self,
        source: &Path,
        destination: &Path,
        permissions: Permissions,
    ) -> io::Result<()> {
        let Permissions { user_id, group_id, mode } = permissions;
        let file = fs::File::options().read(true).custom_flags(libc::O_NOFOLLOW).open(source)?;
        // Only root may change the owner, and only a member may choose the group.
        let _ = fchown(&file, Some(user_id), Some(group_id))
            .or_else(|_| fchown(&file, None, Some(group_id)));
        file.set_permissions(fs::Permissions::from_mode(mode))?;
        match renameat_with(CWD, source, CWD, destination, RenameFlags::NOREPLACE) {
            // The file system lacks the flag. A plain rename replaces only an empty directory.
            Err(Errno::INVAL) if source.is_dir() => fs::rename(source, destination),
            Err(Errno::INVAL) => {
                fs::hard_link(source, destination).and_then(|()| fs::remove_file(source))
            }
            result => Ok(result?),
        }
    }

    fn create_hard_link(&self, source: &Path, destination: &Path) -> io::Result<()> {
        fs::hard_link(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let get_length = || fs::symlink_metadata(path).map_or(0, |metadata| metadata.len());
        BulkPriority::run_freeing(get_length, || fs::remove_file(path))
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        fs::remove_dir(path)
    }

    fn generate_nonce(&self) -> u64 {
        RandomState::new().hash_one(std::process::id())
    }

    fn get_free_bytes(&self, path: &Path) -> Option<u64> {
        // A file system without a size limit reports zero blocks.
        let status = rustix::fs::statvfs(path).ok().filter(|status| status.f_blocks > 0)?;
        Some(status.f_bavail.saturating_mul(status.f_frsize))
    }

    fn get_boot_id(&self) -> Option<u64> {
        static BOOT_ID: OnceLock<Option<u64>> = OnceLock::new();
        *BOOT_ID.get_or_init(|| read_host_id("/proc/sys/kernel/random/boot_id"))
    }

    fn get_machine_id(&self) -> Option<u64> {
        read_host_id("/etc/machine-id")
    }

    fn get_user_id(&self) -> Option<u32> {
        Some(rustix::process::geteuid().as_raw())
    }
}

/// Returns a hash of the 128-bit hexadecimal ID in the file at `path`.
fn read_host_id(path: &str) -> Option<u64> {
    let mut text = [0; 64];
    let length = fs::File::open(path).ok()?.read_at(&mut text, 0).ok()?;
    (length >= 32).then(|| xxh3_64(text[..length].trim_ascii()))
}

fn convert_metadata(metadata: fs::Metadata) -> FileMetadata {
    let join_time = |seconds: i64, nanoseconds| {
        seconds.saturating_mul(1_000_000_000).saturating_add(nanoseconds)
    };
    let birth_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let birth_time = birth_time.map(|time| time.as_nanos() as i64);
    FileMetadata {
        length: metadata.len(),
        identity: FileIdentity { device: metadata.dev(), inode: metadata.ino(), birth_time },
        link_count: metadata.nlink(),
        is_directory: metadata.is_dir(),
        permissions: Permissions {
            user_id: metadata.uid(),
            group_id: metadata.gid(),
            mode: metadata.mode() & 0o7777,
        },
        modification_time: join_time(metadata.mtime(), metadata.mtime_nsec()),
        change_time: join_time(metadata.ctime(), metadata.ctime_nsec()),
    }
}

struct OsFile {
    file: fs::File,
    is_direct: bool,
}

impl OsFile {
    /// Runs a lock `command` and returns the lock type that the kernel left in its argument.
    fn control_lock(&self, command: i32, lock_type: i16, range: Range<u64>) -> io::Result<i16> {
        // SAFETY: `flock` is a C struct of integers, for which zero is valid.
        let mut lock: libc::flock = unsafe { std::mem::zeroed() };
        lock.l_type = lock_type;
        lock.l_whence = libc::SEEK_SET as _;
        lock.l_start = range.start as _;
        lock.l_len = (range.end - range.start) as _;
        // SAFETY: the descriptor is open, and the lock commands take a pointer to a `flock`.
        match unsafe { libc::fcntl(self.file.as_raw_fd(), command, &raw mut lock) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(lock.l_type),
        }
    }
}

impl File for OsFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let priority = BulkPriority::get_current();
        if let Some(priority) = priority.filter(|_| !self.is_direct) {
            priority.prepare_read(&self.file, offset..offset.saturating_add(buffer.len() as u64));
        }
        let mut length = 0;
        while length < buffer.len() {
            let (remainder, offset) = (&mut buffer[length..], offset + length as u64);
            let result = match priority.filter(|_| self.is_direct) {
                None => super::nonblocking::read_at(&self.file, remainder, offset),
                Some(priority) => {
                    let length = remainder.len().min(priority.get_max_transfer_length());
                    let read = || self.file.read_at(&mut remainder[..length], offset);
                    priority.run_transfer(Direction::Read, length, read)
                }
            };
            match result {
                Ok(0) => break,
                Ok(read_length) => length += read_length,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(length)
    }

    fn write_all_at(&self, bytes: &[u8], mut offset: u64) -> io::Result<()> {
        let Some(priority) = self.is_direct.then(BulkPriority::get_current).flatten() else {
            return self.file.write_all_at(bytes, offset);
        };
        for part in bytes.chunks(priority.get_max_transfer_length()) {
            let write = || self.file.write_all_at(part, offset);
            priority.run_transfer(Direction::Write, part.len(), write)?;
            offset += part.len() as u64;
        }
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        super::pacing::prepare_sync(&self.file);
        record_wait(WaitCause::DiskSync, || self.file.sync_data())
    }

    #[cfg(target_os = "linux")]
    fn disable_readahead(&self) {
        let _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::Random);
    }

    fn prefetch(&self, range: Range<u64>) {
        match BulkPriority::get_current().filter(|&priority| priority != BulkPriority::Normal) {
            Some(priority) => priority.load_range(&self.file, range),
            None => super::pacing::start_read(&self.file, &range),
        }
    }

    #[cfg(target_os = "linux")]
    fn start_short_read(&self, range: Range<u64>) {
        if BulkPriority::get_current().is_none() && !range.is_empty() {
            let (offset, length) = (range.start as _, (range.end - range.start) as _);
            // SAFETY: the descriptor is open, and the call takes no pointers.
            unsafe {
                libc::posix_fadvise(
                    self.file.as_raw_fd(),
                    offset,
                    length,
                    libc::POSIX_FADV_WILLNEED,
                )
            };
        }
    }

    fn count_uncached_pages(&self, range: Range<u64>) -> Option<u64> {
        super::pacing::count_uncached_pages(&self.file, &range)
    }

    fn start_writeback(&self, range: Range<u64>) {
        super::pacing::start_writeback(&self.file, range);
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let get_excess = || self.file.metadata().map_or(0, |old| old.len().saturating_sub(length));
        BulkPriority::run_freeing(get_excess, || self.file.set_len(length))
    }

    #[cfg(target_os = "linux")]
    fn allocate(&self, range: Range<u64>) -> io::Result<()> {
        let (offset, length) = (range.start as _, (range.end - range.start) as _);
        loop {
            // SAFETY: the descriptor is open, and the call takes no pointers.
            match unsafe { libc::posix_fallocate(self.file.as_raw_fd(), offset, length) } {
                0 => return Ok(()),
                libc::EINTR => {}
                libc::EOPNOTSUPP => return extend_file(&self.file, range.end),
                code => return Err(io::Error::from_raw_os_error(code)),
            }
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn allocate(&self, range: Range<u64>) -> io::Result<()> {
        extend_file(&self.file, range.end)
    }

    fn get_metadata(&self) -> io::Result<FileMetadata> {
        self.file.metadata().map(convert_metadata)
    }

    #[cfg(target_os = "linux")]
    fn get_mount_id(&self) -> Option<u64> {
        use rustix::fs::{AtFlags, StatxFlags, statx};
        // `STATX_MNT_ID_UNIQUE` of Linux 6.8. An older kernel only has an ID that it reuses.
        const UNIQUE_ID: StatxFlags = StatxFlags::from_bits_retain(0x4000);
        let status = statx(&self.file, "", AtFlags::EMPTY_PATH, UNIQUE_ID).ok()?;
        let ids = [OsFileSystem.get_boot_id()?, status.stx_mnt_id].map(u64::to_le_bytes);
        (status.stx_mask & UNIQUE_ID.bits() != 0).then(|| xxh3_64(ids.as_flattened()))
    }

    fn try_lock(&self, range: Range<u64>, mode: LockMode) -> io::Result<bool> {
        let lock_type = if mode == LockMode::Shared { libc::F_RDLCK } else { libc::F_WRLCK };
        match self.control_lock(libc::F_OFD_SETLK, lock_type as _, range) {
            Ok(_) => Ok(true),
            Err(error) if matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::EACCES)) => {
                Ok(false)
            }
            Err(error) => Err(error),
        }
    }

    fn unlock(&self, range: Range<u64>) -> io::Result<()> {
        self.control_lock(libc::F_OFD_SETLK, libc::F_UNLCK as _, range).map(drop)
    }

    fn is_locked(&self, range: Range<u64>) -> io::Result<bool> {
        Ok(self.control_lock(libc::F_OFD_GETLK, libc::F_WRLCK as _, range)? != libc::F_UNLCK as _)
    }

    /// The kernel grants a write lease only on a file without other open descriptions.
    #[cfg(target_os = "linux")]
    fn is_open_elsewhere(&self) -> Option<bool> {
        /// The `libc` crate lacks this command on most targets.
        const F_SETSIG: libc::c_int = 10;
        // SAFETY: the descriptor is open, and these commands take an integer.
        let run_command = |command, argument: libc::c_int| unsafe {
            libc::fcntl(self.file.as_raw_fd(), command, argument) == 0
        };
        // An open during the lease sends a signal. Unlike SIGIO, SIGURG is ignored by default.
        if run_command(F_SETSIG, libc::SIGURG) && run_command(libc::F_SETLEASE, libc::F_WRLCK) {
            run_command(libc::F_SETLEASE, libc::F_UNLCK);
            return Some(false);
        }
        (io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock).then_some(true)
    }

    fn map_prefix(&self, length: usize) -> Option<Mapping> {
        Mapping::create(&self.file, length)
    }

    fn reserve_for_stores(&self, length: u64) -> bool {
        super::mapping::reserve_for_stores(&self.file, length)
    }
}

/// The fallback for a file system that cannot reserve space.
fn extend_file(file: &fs::File, length: u64) -> io::Result<()> {
    if file.metadata()?.len() < length { file.set_len(length) } else { Ok(()) }
}
