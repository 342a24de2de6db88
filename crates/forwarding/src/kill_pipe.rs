//! Ties the lifetime of a worker to that of its client.
//!
//! The kernel sends SIGKILL to the worker when the pipe's write end closes while its read end is open
//! and armed, even if that is still in the worker's socket. That needs no running thread, so it also
//! ends a paused worker. The signal is pending before the parent of a killed client learns of its exit.

use std::io::{self, PipeWriter};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use rustix::fs::{OFlags, fcntl_setfl};

use crate::Process;

/// The `libc` crate lacks this command on most targets.
const F_SETSIG: libc::c_int = 10;

/// A descriptor of the read end. Dropping it disarms the pipe for both processes.
pub struct KillGuard(OwnedFd);

impl From<OwnedFd> for KillGuard {
    fn from(reader: OwnedFd) -> Self {
        Self(reader)
    }
}

impl Drop for KillGuard {
    fn drop(&mut self) {
        fcntl_setfl(&self.0, OFlags::empty()).ok();
    }
}

/// The client's side. Dropping it leaves the worker alive, because `guard` is dropped first.
pub(crate) struct KillPipe {
    guard: KillGuard,
    writer: PipeWriter,
}

impl KillPipe {
    /// Returns an armed pipe, whose read end the caller sends to `worker`.
    pub fn create(worker: Process) -> io::Result<Self> {
        let (reader, writer) = io::pipe()?;
        let pipe = Self { guard: KillGuard(reader.into()), writer };
        for (command, argument) in [(libc::F_SETOWN, worker.get_id()), (F_SETSIG, libc::SIGKILL)] {
            // SAFETY: the descriptor is open, and both commands take an integer.
            if unsafe { libc::fcntl(pipe.as_fd().as_raw_fd(), command, argument) } != 0 {
                return Err(io::Error::last_os_error());
            }
        }
        fcntl_setfl(&pipe, OFlags::ASYNC)?;
        Ok(pipe)
    }

    /// Kills the worker, unless it has ended the command.
    pub fn kill_process(self) {
        drop(self.writer);
    }
}

impl AsFd for KillPipe {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.guard.0.as_fd()
    }
}
