//! Gives this process's command to a worker and waits for its exit status.

use std::io::{self, IsTerminal};
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anabranch_base::get_variable;
use rustix::fs::{Mode, OFlags};
use rustix::net::SocketAddrUnix;

use crate::channel::{Channel, Event, Request};
use crate::identity::{Process, list_addresses};
use crate::{AUTHOR_VARIABLE, TOKEN_VARIABLE, is_enabled};

/// How long a client waits for an idle worker to answer.
const READY_TIMEOUT: Duration = Duration::from_millis(50);
const PAUSE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A worker that is paused in this many consecutive checks is killed.
const MAX_PAUSED_CHECK_COUNT: u32 = 5;

/// Returns whether this process's environment and streams allow forwarding.
pub fn can_forward() -> bool {
    // A worker is outside the terminal's job control.
    is_enabled() && !io::stdout().is_terminal() && !io::stderr().is_terminal()
}

/// Offers this process's command to the workers of the store that run `executable`, and returns the
/// last event. After [`Event::Ready`] no worker has started the command, and the caller must run it.
pub fn forward_command(
    executable: &Path,
    find_store_directory: impl FnOnce() -> Option<PathBuf>,
) -> Event {
    if can_forward()
        && let Some(store_directory) = find_store_directory()
        && let Ok(addresses) = list_addresses(executable, &store_directory)
        && let Some(worker) = reserve_any_worker(&addresses)
        && worker.send_request().is_ok()
    {
        return worker.wait_for_last_event();
    }
    Event::Ready
}

fn reserve_any_worker(addresses: &[SocketAddrUnix]) -> Option<ReservedWorker> {
    for address in addresses {
        match ReservedWorker::connect(address) {
            Ok(worker) => return Some(worker),
            Err(error) if error.kind() == io::ErrorKind::TimedOut => break,
            Err(_) => {}
        }
    }
    None
}

/// A worker that serves only this process.
struct ReservedWorker {
    channel: Channel,
    process: Process,
    /// Closing it kills the worker, unless the command has ended.
    kill_pipe: OwnedFd,
}

impl ReservedWorker {
    fn connect(address: &SocketAddrUnix) -> io::Result<Self> {
        let channel = Channel::connect(address)?;
        let process = Process::authenticate_peer(&channel)?;
        let (_, [kill_pipe]) = channel.receive::<Event, 1>(READY_TIMEOUT)?;
        Ok(Self { channel, process, kill_pipe })
    }

    /// Files in a paused worker's socket would keep their readers waiting, so they are sent only to
    /// a worker that this process can kill.
    fn send_request(&self) -> io::Result<()> {
        let request = Request {
            arguments: std::env::args_os().collect(),
            author: get_variable(AUTHOR_VARIABLE),
            token: get_variable(TOKEN_VARIABLE),
        };
        let directory = rustix::fs::open(".", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        self.channel
            .send(&request, &[io::stdout().as_fd(), io::stderr().as_fd(), directory.as_fd()])
    }

    /// Waits until the worker has closed the channel, or kills it if it stays paused.
    fn wait_for_last_event(self) -> Event {
        let mut paused_check_count = 0;
        while paused_check_count < MAX_PAUSED_CHECK_COUNT
            && !self.channel.wait_until_closed(PAUSE_CHECK_INTERVAL)
        {
            paused_check_count = if self.process.is_paused() { paused_check_count + 1 } else { 0 };
        }
        drop(self.kill_pipe);
        // A worker that has not sent `Started` before the shutdown cannot start the command.
        let initial = if self.channel.shut_down().is_ok() { Event::Ready } else { Event::Started };
        let events = std::iter::from_fn(|| self.channel.receive(Duration::ZERO).ok());
        events.last().map_or(initial, |(event, [])| event)
    }
}
