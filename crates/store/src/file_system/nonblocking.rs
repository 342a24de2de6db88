//! Reads that fail instead of waiting for the disk.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

thread_local! {
    static IS_NONBLOCKING: Cell<bool> = const { Cell::new(false) };
}

/// Runs `read`, in which this thread's reads of bytes outside the page cache fail with
/// [`io::ErrorKind::WouldBlock`]. A file system that cannot tell reads as usual.
pub fn read_without_blocking<T>(read: impl FnOnce() -> T) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            IS_NONBLOCKING.set(self.0);
        }
    }
    let _restore = Restore(IS_NONBLOCKING.replace(true));
    read()
}

/// Returns whether this thread is inside [`read_without_blocking`], and so must not risk a page fault.
pub(crate) fn is_nonblocking() -> bool {
    IS_NONBLOCKING.get()
}

/// Like [`FileExt::read_at`], but observes [`read_without_blocking`].
pub(super) fn read_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
    #[cfg(target_os = "linux")]
    if is_nonblocking() {
        use rustix::io::{Errno, ReadWriteFlags, preadv2};
        match preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) {
            Err(Errno::OPNOTSUPP | Errno::NOSYS | Errno::INVAL | Errno::PERM) => {}
            result => return Ok(result?),
        }
    }
    file.read_at(buffer, offset)
}
