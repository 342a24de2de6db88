//! Shared memory mappings of files.
//!
//! An access that needs disk space raises SIGBUS if there is none, so that space is reserved first.
//! A file can have holes although its creator allocated it, because copying tools punch them.

use std::fs::File;
use std::sync::atomic::{AtomicU64, Ordering};

use memmap2::{MmapOptions, MmapRaw};

/// A mapping of the start of a file, as words of native byte order. It reflects later writes by any
/// process.
pub struct Mapping {
    memory: MmapRaw,
    is_writable: bool,
}

impl Mapping {
    pub(super) fn create(file: &File, length: usize) -> Option<Self> {
        if file.metadata().ok()?.len() < length as u64 || !reserve_for_loads(file, length as u64) {
            return None;
        }
        let mut options = MmapOptions::new();
        let writable = options.len(length).map_raw(file);
        let is_writable = writable.is_ok();
        let memory = writable.or_else(|_| options.map_raw_read_only(file)).ok()?;
        Some(Self { memory, is_writable })
    }

    /// Returns the word at `index`, which must be in bounds.
    #[inline]
    pub fn load_word(&self, index: usize) -> u64 {
        // SAFETY: this is a relaxed load.
        (unsafe { self.as_words() })[index].load(Ordering::Relaxed)
    }

    /// Returns the words, unless the file is only open for reading. A store is a write to the file,
    /// and needs [`File::reserve_for_stores`](super::File::reserve_for_stores).
    pub fn as_writable_words(&self) -> Option<&[AtomicU64]> {
        // SAFETY: the memory is writable.
        self.is_writable.then(|| unsafe { self.as_words() })
    }

    /// # Safety
    ///
    /// Relaxed loads are the only atomic operations that are permitted on read-only memory.
    unsafe fn as_words(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is page-aligned and lives as long as `self`, and atomic words tolerate
        // concurrent writes.
        unsafe { std::slice::from_raw_parts(self.memory.as_ptr().cast(), self.memory.len() / 8) }
    }
}

#[cfg(target_os = "linux")]
fn get_file_system_magic(file: &File) -> Option<u32> {
    rustix::fs::fstatfs(file).ok().map(|status| status.f_type as u32)
}

/// On tmpfs, even a load from a hole allocates a page.
#[cfg(target_os = "linux")]
fn reserve_for_loads(file: &File, length: u64) -> bool {
    use std::os::unix::fs::MetadataExt;

    const TMPFS_MAGIC: u32 = 0x0102_1994;
    const OVERLAYFS_MAGIC: u32 = 0x794c_7630;
    let may_need_space = match get_file_system_magic(file) {
        Some(TMPFS_MAGIC) | None => true,
        // It does not tell whether the file's layer is a tmpfs.
        Some(OVERLAYFS_MAGIC) => !file.metadata().is_ok_and(|it| it.blocks() * 512 >= it.len()),
        Some(_) => false,
    };
    !may_need_space
        || rustix::fs::fallocate(file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, length).is_ok()
}

#[cfg(target_os = "linux")]
pub(super) fn reserve_for_stores(file: &File, length: u64) -> bool {
    use rustix::fs::{FallocateFlags, fallocate};

    /// Btrfs, ZFS and bcachefs need new space for every overwrite.
    const COPY_ON_WRITE_MAGICS: [u32; 3] = [0x9123_683e, 0x2fc1_2fc1, 0xca45_1a4e];
    if get_file_system_magic(file).is_none_or(|magic| COPY_ON_WRITE_MAGICS.contains(&magic)) {
        return false;
    }
    // On XFS, a copy can share the file's blocks.
    match fallocate(file, FallocateFlags::KEEP_SIZE | FallocateFlags::UNSHARE_RANGE, 0, length) {
        Err(rustix::io::Errno::OPNOTSUPP) => fallocate(file, FallocateFlags::KEEP_SIZE, 0, length),
        result => result,
    }
    .is_ok()
}

#[cfg(not(target_os = "linux"))]
fn reserve_for_loads(_file: &File, _length: u64) -> bool {
    true
}

#[cfg(not(target_os = "linux"))]
pub(super) fn reserve_for_stores(_file: &File, _length: u64) -> bool {
    false
}
