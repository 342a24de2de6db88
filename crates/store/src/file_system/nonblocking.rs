//! Reads that fail instead of waiting for the disk.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

/// The errors of a kernel, a file system or a sandbox without `RWF_NOWAIT`.
#[cfg(target_os = "linux")]
const REFUSALS: [i32; 4] = [libc::EOPNOTSUPP, libc::ENOSYS, libc::EINVAL, libc::EPERM];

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
        use std::os::fd::AsRawFd;
        let buffers = [io::IoSliceMut::new(buffer)];
        // This goes through the C library, so that `benchmarks/slow_reads.c` can delay it.
        // SAFETY: the descriptor is open, and `IoSliceMut` has the layout of `iovec`.
        let length = unsafe {
            let (file, buffers) = (libc::c_long::from(file.as_raw_fd()), buffers.as_ptr());
            let (low, high) = (offset as libc::c_ulong, (offset >> 32) as libc::c_ulong);
            let flags = libc::c_long::from(libc::RWF_NOWAIT);
            libc::syscall(libc::SYS_preadv2, file, buffers, 1 as libc::c_long, low, high, flags)
        };
        match usize::try_from(length).map_err(|_| io::Error::last_os_error()) {
            Err(error) if error.raw_os_error().is_some_and(|it| REFUSALS.contains(&it)) => {}
            result => return result,
        }
    }
    file.read_at(buffer, offset)
}
