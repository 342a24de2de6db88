//! Records in a segment's header which syncs have started and not succeeded.
//!
//! A failed `fdatasync` leaves its pages readable but unwritten, and the kernel reports that only to
//! the descriptors that were open then. A process that is killed before it acts on the error would
//! hide it from all later ones. So each sync sets a flag first, and clears it only after a success.
//! While no flag is set, a successful sync makes every record that was readable before it durable.
//!
//! A flag is one byte, which its owner keeps locked. It matters only while the page cache lasts, so
//! it is never synced for its own sake, and its value identifies the boot.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use crate::{File, FileSystem, Lock, LockMode};

/// The flags are the second half of the header sector.
const FLAGS_OFFSET: u64 = 256;
const FLAG_COUNT: usize = 256;

/// The flags of one open segment file.
pub struct SyncFlags {
    file: Arc<dyn File>,
    /// The value of a flag that was set in this boot. It is not 0.
    value: u8,
}

/// A flag that this process has set. Dropping it leaves it set, as the death of the process does.
pub struct SyncFlag<'a> {
    flags: &'a SyncFlags,
    offset: u64,
    _lock: Lock,
}

impl SyncFlags {
    pub fn new(file_system: &dyn FileSystem, file: Arc<dyn File>) -> Self {
        Self { file, value: (file_system.get_boot_id().unwrap_or(0) % 255) as u8 + 1 }
    }

    /// Returns whether a sync is running, or has ended without a success.
    pub fn is_any_set(&self) -> io::Result<bool> {
        Ok(self.read_flags()?.contains(&self.value))
    }

    /// Sets a free flag. Returns `None` if there is none, or if it meets one whose sync has ended
    /// without a success. The threads that share the file must exclude each other.
    pub fn set_flag(&self) -> io::Result<Option<SyncFlag<'_>>> {
        let flags = self.read_flags()?;
        let (set, free): (Vec<_>, Vec<_>) =
            (0..FLAG_COUNT).partition(|&index| flags[index] == self.value);
        for index in set {
            if let Some(_lock) = self.try_lock_flag(index)?
                && self.read_flags()?[index] == self.value
            {
                return Ok(None);
            }
        }
        for index in free {
            let Some(lock) = self.try_lock_flag(index)? else { continue };
            if self.read_flags()?[index] == self.value {
                break;
            }
            let offset = FLAGS_OFFSET + index as u64;
            self.file.write_all_at(&[self.value], offset)?;
            return Ok(Some(SyncFlag { flags: self, offset, _lock: lock }));
        }
        Ok(None)
    }

    fn read_flags(&self) -> io::Result<[u8; FLAG_COUNT]> {
        let mut flags = [0; FLAG_COUNT];
        self.file.read_at(&mut flags, FLAGS_OFFSET).map(|_| flags)
    }

    fn try_lock_flag(&self, index: usize) -> io::Result<Option<Lock>> {
        let offset = FLAGS_OFFSET + index as u64;
        Lock::acquire(self.file.clone(), offset..offset + 1, LockMode::Exclusive, Duration::ZERO)
    }
}

impl SyncFlag<'_> {
    /// Records that the sync has succeeded. If this fails, the segment only counts as failed.
    pub fn clear(self) {
        let _ = self.flags.file.write_all_at(&[0], self.offset);
    }
}
