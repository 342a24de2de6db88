//! Ties the lifetime of a worker to that of its client.

use std::io::{self, PipeReader, PipeWriter};
use std::os::fd::AsRawFd;

use rustix::fs::{OFlags, fcntl_setfl};

/// The `libc` crate lacks this command on most targets.
const F_SETSIG: libc::c_int = 10;

/// Until this is dropped, the kernel sends SIGKILL to this process when the pipe's write end closes.
///
/// That needs no running thread here, so it also ends a paused process. The signal is pending
/// before the parent of a killed client learns of its exit.
pub struct KillPipe(PipeReader);

impl KillPipe {
    /// Creates the pipe. `send_writer` must give a copy of the write end to the client, or fail.
    pub fn create(send_writer: impl FnOnce(&PipeWriter) -> io::Result<()>) -> io::Result<Self> {
        let (reader, writer) = io::pipe()?;
        // After an error, this is dropped before `writer`.
        let pipe = Self(reader);
        let owner = std::process::id().cast_signed();
        for (command, argument) in [(libc::F_SETOWN, owner), (F_SETSIG, libc::SIGKILL)] {
            // SAFETY: the descriptor is open, and both commands take an integer.
            if unsafe { libc::fcntl(pipe.0.as_raw_fd(), command, argument) } != 0 {
                return Err(io::Error::last_os_error());
            }
        }
        fcntl_setfl(&pipe.0, OFlags::ASYNC)?;
        send_writer(&writer)?;
        Ok(pipe)
    }
}

impl Drop for KillPipe {
    fn drop(&mut self) {
        // Closing is not enough while a starting child process has a copy of the descriptor.
        fcntl_setfl(&self.0, OFlags::empty()).ok();
    }
}
