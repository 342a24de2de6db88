//! The fetch daemon's worker processes.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anabranch_client::DaemonTarget;
use anabranch_forwarding::{
    Channel, Event, KillGuard, Listener, Privileges, Process, Request, list_addresses,
    wait_for_events,
};
use anabranch_protocol::ClientOptions;
use clap::{CommandFactory, FromArgMatches};
use rustix::event::{PollFd, PollFlags};
use rustix::mm::{Advice, madvise};
use rustix::net::SocketAddrUnix;

use super::OWN_EXECUTABLE;
use super::client_cache::ClientCache;
use crate::arguments::CommandLine;
use crate::context::Context;
use crate::daemon::announce_forwarded_use;
use crate::error::Result;
use crate::signals::register_stop_flag;

/// How long a worker waits for the request of a client that has reserved it.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// How often an idle worker checks its stop flag and, if it has none, the addresses.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The mean time between two checks for closed connections.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const PRELOAD_INTERVAL: Duration = Duration::from_secs(30);
/// A worker that a command has left with more private memory than this is replaced.
const MAX_RESIDENT_SIZE: u64 = 128 << 20;
/// The exit status of a Rust program that panics.
const PANIC_STATUS: u8 = 101;

/// Runs forwarded commands until the daemon, whose channel is stdin, exits or this process should be
/// replaced.
pub fn run_worker(store_directory: &Path, preloads_code: bool, context: &Context) -> Result<()> {
    let mut worker = Worker::new(store_directory)?;
    let (should_stop, stdin) = (register_stop_flag()?, io::stdin());
    let daemon_channel = Channel::from(stdin.as_fd().try_clone_to_owned()?);
    let (clients, options) = (worker.clients.clone(), context.create_client_options());
    std::thread::Builder::new()
        .spawn(move || prepare_for_commands(&daemon_channel, &clients, &options, preloads_code))?;
    let mut listener = None;
    while !should_stop.load(Ordering::Relaxed) {
        listener = listener.or_else(|| worker.bind_listener());
        let mut files = vec![PollFd::new(&stdin, PollFlags::RDHUP)];
        files.extend(listener.as_ref().map(|it| PollFd::new(it, PollFlags::IN)));
        if !wait_for_events(&mut files, POLL_INTERVAL) {
            continue;
        } else if !files[0].revents().is_empty() {
            break;
        }
        let Some(Ok(channel)) = listener.take().map(Listener::accept) else { continue };
        let outcome = worker.serve_client(&channel).ok();
        let [stdout, stderr, own_directory] = &worker.own_files;
        install_streams(stdout, stderr)?;
        // The client's next command must find this worker, whose caches are the warmest.
        listener = worker.bind_listener();
        let status = outcome.as_ref().map(|outcome| outcome.status);
        if let Some(status) = status {
            channel.send(&Event::Exited { status }, &[]).ok();
        }
        drop(channel);
        if let Some(Outcome { target: Some(target), token, .. }) = outcome {
            // The paths of the credentials may be relative to the client's directory.
            announce_forwarded_use(&target, token);
        }
        rustix::process::fchdir(own_directory).map_err(io::Error::from)?;
        // After a failed write, stdout's buffer has bytes that the next client must not receive.
        io::stdout().flush()?;
        let resident_size = Process::get_current().read_resident_size();
        if status == Some(PANIC_STATUS) || resident_size > Some(MAX_RESIDENT_SIZE) {
            break;
        }
    }
    Ok(())
}

/// Connects to the remotes that the daemon names. The next command that needs one reports its failure.
fn prepare_for_commands(
    daemon_channel: &Channel,
    clients: &ClientCache,
    options: &ClientOptions,
    preloads_code: bool,
) {
    let mut next_preload_time = preloads_code.then(Instant::now);
    loop {
        // The random part spreads the handshakes of all hosts after a failover.
        match daemon_channel.receive(CHECK_INTERVAL.mul_f64(rand::random_range(0.5..1.5))) {
            Ok((remote, [])) => _ = clients.ping_remote(remote, options),
            Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                clients.replace_closed_connections();
                if next_preload_time.is_some_and(|time| Instant::now() >= time) {
                    next_preload_time = Some(Instant::now() + PRELOAD_INTERVAL);
                    preload_code();
                }
            }
            Err(_) => return,
        }
    }
}

/// Maps the executable's pages, and keeps them in the page cache. Otherwise the first sync, conflict or
/// upgrade after a quiet period waits for page faults and disk reads.
fn preload_code() {
    unsafe extern "C" {
        /// The linker defines these at the start of the image and at the end of its code.
        static __executable_start: u8;
        static etext: u8;
    }
    let (start, end) = (&raw const __executable_start, &raw const etext);
    let length = end.addr() - start.addr();
    // SAFETY: this advice changes no contents, and fails for a range that is not readable.
    unsafe { madvise(start.cast_mut().cast(), length, Advice::LinuxPopulateRead) }.ok();
}

/// The end of a forwarded command.
struct Outcome {
    status: u8,
    target: Option<DaemonTarget>,
    /// The client's `ANABRANCH_TOKEN`.
    token: Option<String>,
}

struct Worker {
    addresses: Vec<SocketAddrUnix>,
    privileges: Privileges,
    /// The stdout, stderr and current directory between commands.
    own_files: [OwnedFd; 3],
    clients: ClientCache,
    /// Building it for each command would take a sixth of the CPU time of a sync.
    parser: clap::Command,
}

impl Worker {
    fn new(store_directory: &Path) -> io::Result<Self> {
        Ok(Self {
            addresses: list_addresses(OWN_EXECUTABLE.as_ref(), store_directory)?,
            privileges: Process::get_current().read_privileges()?,
            own_files: [
                io::stdout().as_fd().try_clone_to_owned()?,
                io::stderr().as_fd().try_clone_to_owned()?,
                File::open(".").or_else(|_| File::open("/"))?.into(),
            ],
            clients: ClientCache::default(),
            parser: CommandLine::command(),
        })
    }

    /// Takes the first free address. Clients try them in the same order.
    fn bind_listener(&self) -> Option<Listener> {
        self.addresses.iter().find_map(|address| Listener::bind(address).ok())
    }

    /// Runs the client's command. After an error, the command has not started.
    fn serve_client(&mut self, channel: &Channel) -> io::Result<Outcome> {
        // The client has connected, but is still preparing its request.
        let privileges = Process::authenticate_peer(channel).and_then(Process::read_privileges);
        let (Request { arguments, author, token }, [kill_pipe, stdout, stderr, directory]) =
            channel.receive(REQUEST_TIMEOUT)?;
        let _kill_guard = KillGuard::from(kill_pipe);
        if privileges? != self.privileges {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let command_line = self
            .parser
            .try_get_matches_from_mut(arguments)
            .and_then(|mut it| CommandLine::from_arg_matches_mut(&mut it))
            .map_err(io::Error::other)?;
        command_line.command.classify_for_forwarding().ok_or(io::ErrorKind::Unsupported)?;
        install_streams(&stdout, &stderr)?;
        rustix::process::fchdir(directory)?;
        let mut context = Context::new(&command_line);
        (context.author, context.client_factory) =
            (author, Some(self.clients.create_factory(token.clone())));
        channel.send(&Event::Started, &[])?;
        let run_command = move || {
            let result = command_line.command.run(&mut context);
            channel.send(&Event::Executed, &[]).ok();
            let status = context.finish(result);
            (status, context.get_first_repository().and_then(|it| it.get_daemon_target().ok()?))
        };
        let result = catch_unwind(AssertUnwindSafe(run_command));
        let (status, target) = result.unwrap_or((PANIC_STATUS, None));
        Ok(Outcome { status, target, token })
    }
}

fn install_streams(stdout: &OwnedFd, stderr: &OwnedFd) -> io::Result<()> {
    rustix::stdio::dup2_stdout(stdout)?;
    Ok(rustix::stdio::dup2_stderr(stderr)?)
}
