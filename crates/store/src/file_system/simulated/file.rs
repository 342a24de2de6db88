//! An open file of a simulated process.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::atomic::Ordering;

use rand::RngExt;

use super::SimulatedFileSystem;
use super::inode::{HeldLock, InodeRef, SECTOR_LENGTH, copy_prefix};
use crate::{File, FileMetadata, LockMode, OpenMode};

pub struct SimulatedFile {
    pub process: SimulatedFileSystem,
    pub inode: InodeRef,
    pub id: u64,
    pub mode: OpenMode,
}

impl SimulatedFile {
    fn check_writable(&self) -> io::Result<()> {
        if self.mode == OpenMode::Read { Err(ErrorKind::PermissionDenied.into()) } else { Ok(()) }
    }

    fn change_length(&self, get_length: impl FnOnce(usize) -> usize) -> io::Result<()> {
        self.check_writable()?;
        let disk = self.process.begin_mutation()?;
        let old_length = self.inode.lock().contents.current.len();
        let length = get_length(old_length);
        if length > disk.get_max_length(old_length) {
            return Err(ErrorKind::StorageFull.into());
        }
        self.inode.lock().contents.set_length(length);
        Ok(())
    }

    /// Returns whether a lock of another open file excludes `mode` within `range`.
    fn has_conflict(&self, disk: &super::Disk, range: &Range<u64>, mode: LockMode) -> bool {
        self.inode.lock().locks.iter().any(|lock| {
            lock.file_id != self.id
                && disk.live_processes.contains(&lock.process_id)
                && overlaps(&lock.range, range)
                && (mode == LockMode::Exclusive || lock.mode == LockMode::Exclusive)
        })
    }
}

fn overlaps(first: &Range<u64>, second: &Range<u64>) -> bool {
    first.start < second.end && second.start < first.end
}

impl File for SimulatedFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let _disk = self.process.begin_operation()?;
        let inode = self.inode.lock();
        self.process.count_read(&inode);
        Ok(copy_prefix(buffer, inode.contents.current.get(offset as usize..).unwrap_or_default()))
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.check_writable()?;
        let offset = offset as usize;
        if self.mode == OpenMode::Direct
            && !(offset | bytes.len() | bytes.as_ptr().addr()).is_multiple_of(4096)
        {
            return Err(ErrorKind::InvalidInput.into());
        }
        let mut disk = self.process.begin_operation()?;
        let mut end = offset + bytes.len();
        let mut result = self.process.count_mutation(&mut disk);
        if result.is_err() {
            end = disk.random.random_range(offset..=end) / SECTOR_LENGTH * SECTOR_LENGTH;
        }
        let old_length = self.inode.lock().contents.current.len();
        let max_length = if end > old_length { disk.get_max_length(old_length) } else { end };
        if end > max_length {
            (end, result) = (max_length, Err(ErrorKind::StorageFull.into()));
        }
        if end > offset {
            self.inode.lock().contents.write(&bytes[..end - offset], offset);
        }
        result
    }

    fn sync_data(&self) -> io::Result<()> {
        let disk = self.process.begin_mutation()?;
        self.process.process.sync_count.fetch_add(1, Ordering::Relaxed);
        let contents = &mut self.inode.lock().contents;
        if self.process.process.is_next_sync_failing.swap(false, Ordering::Relaxed) {
            contents.forget_unsynced_writes();
            return Err(ErrorKind::StorageFull.into());
        }
        if !disk.is_sync_ignored {
            contents.sync();
        }
        Ok(())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.change_length(|_| length as usize)
    }

    fn allocate(&self, range: Range<u64>) -> io::Result<()> {
        self.change_length(|length| length.max(range.end as usize))
    }

    fn get_metadata(&self) -> io::Result<FileMetadata> {
        let _disk = self.process.begin_operation()?;
        Ok(super::get_inode_metadata(&self.inode))
    }

    fn get_mount_id(&self) -> Option<u64> {
        Some(self.process.disk.lock().mount_id)
    }

    fn try_lock(&self, range: Range<u64>, mode: LockMode) -> io::Result<bool> {
        if mode == LockMode::Exclusive {
            self.check_writable()?;
        }
        let disk = self.process.begin_operation()?;
        let is_free = !self.has_conflict(&disk, &range, mode);
        if is_free {
            let lock =
                HeldLock { process_id: self.process.process.id, file_id: self.id, range, mode };
            self.inode.lock().locks.push(lock);
        }
        Ok(is_free)
    }

    fn unlock(&self, range: Range<u64>) -> io::Result<()> {
        let _disk = self.process.begin_operation()?;
        self.inode
            .lock()
            .locks
            .retain(|lock| lock.file_id != self.id || !overlaps(&lock.range, &range));
        Ok(())
    }

    fn is_locked(&self, range: Range<u64>) -> io::Result<bool> {
        let disk = self.process.begin_operation()?;
        Ok(self.has_conflict(&disk, &range, LockMode::Exclusive))
    }

    fn is_open_elsewhere(&self) -> Option<bool> {
        let (disk, inode) = (self.process.begin_operation().ok()?, self.inode.lock());
        let mut others = inode.open_files.iter().filter(|(file_id, _)| **file_id != self.id);
        Some(others.any(|(_, process_id)| disk.live_processes.contains(process_id)))
    }
}

impl Drop for SimulatedFile {
    fn drop(&mut self) {
        let mut inode = self.inode.lock();
        inode.locks.retain(|lock| lock.file_id != self.id);
        inode.open_files.remove(&self.id);
    }
}
