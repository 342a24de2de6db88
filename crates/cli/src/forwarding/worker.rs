//! The fetch daemon's worker processes.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anabranch_base::get_variable;
use anabranch_client::{Options, Repository};
use anabranch_forwarding::{
    AUTHOR_VARIABLE, Channel, DAEMON_TOKEN_VARIABLE, Event, KillPipe, Listener, Privileges,
    Process, Request, TOKEN_VARIABLE, WORKER_COUNT, is_enabled, list_addresses, wait_for_events,
};
use clap::Parser;
use rustix::event::{PollFd, PollFlags};
use rustix::net::SocketAddrUnix;

use super::OWN_EXECUTABLE;
use super::client_cache::{ClientCache, IDLE_TIMEOUT};
use crate::arguments::CommandLine;
use crate::context::Context;
use crate::error::Result;
use crate::signals::register_stop_flag;

const RESTART_DELAY: Duration = Duration::from_millis(200);
/// How long a worker waits for the request of a client that has reserved it.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// How often an idle worker checks its stop flag, its connection and, if it has none, the addresses.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A worker that a command has left larger than this is replaced.
const MAX_RESIDENT_SIZE: u64 = 128 << 20;
/// The exit status of a Rust program that panics.
const PANIC_STATUS: u8 = 101;

/// Keeps workers running for the store of the clone in `directory`, until this process exits.
/// Commands do not need them, so a failure to start one is not reported.
pub fn start_workers(directory: &Path, remote: Option<&str>) {
    let Some(executable) = std::env::current_exe().ok().filter(|_| is_enabled()) else { return };
    for _ in 0..WORKER_COUNT {
        let mut command = Command::new(&executable);
        command.arg("-C").arg(directory).args(["fetch", "--worker", "--"]).args(remote);
        command.env_remove(AUTHOR_VARIABLE).env_remove(TOKEN_VARIABLE);
        command.env(DAEMON_TOKEN_VARIABLE, get_variable(TOKEN_VARIABLE).unwrap_or_default());
        // Ctrl-C and Ctrl-Z in the daemon's terminal must not reach the clients' commands.
        command.process_group(0).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        std::thread::Builder::new().spawn(move || supervise_worker(command)).ok();
    }
}

/// Restarts the worker unless it reports an error, which its replacement would also have.
fn supervise_worker(mut command: Command) -> io::Result<()> {
    loop {
        let mut child = command.spawn()?;
        // An idle worker exits when this closes.
        let _stdin = child.stdin.take();
        if child.wait()?.code().is_some_and(|code| code != 0) {
            return Ok(());
        }
        std::thread::sleep(RESTART_DELAY);
    }
}

/// Runs forwarded commands until the daemon exits or this process should be replaced.
pub fn run_worker(context: &Context, remote: Option<&str>) -> Result<()> {
    let worker = Worker::new(&Repository::find_store_directory(context.get_directory())?)?;
    let (should_stop, stdin) = (register_stop_flag()?, io::stdin());
    let (mut listener, mut next_ping_time) = (None, Instant::now());
    while !should_stop.load(Ordering::Relaxed) {
        if Instant::now() >= next_ping_time {
            listener = None;
            // The next command that needs the remote reports its failure.
            worker.ping_remote(context, remote).ok();
            // The random part keeps the workers from being busy at the same time.
            next_ping_time = Instant::now() + IDLE_TIMEOUT.mul_f64(rand::random_range(0.5..0.9));
        }
        listener = listener.or_else(|| worker.bind_listener());
        let files = [Some(stdin.as_fd()), listener.as_ref().map(AsFd::as_fd)].into_iter().flatten();
        let mut files: Vec<_> =
            files.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN)).collect();
        if !wait_for_events(&mut files, POLL_INTERVAL) {
            continue;
        } else if !files[0].revents().is_empty() {
            break;
        }
        let Some(Ok(channel)) = listener.take().map(Listener::accept) else { continue };
        let status = worker.serve_client(&channel).ok();
        install_files(&worker.own_files)?;
        // The client's next command must find this worker, whose caches are the warmest.
        listener = worker.bind_listener();
        if let Some(status) = status {
            channel.send(&Event::Exited { status }, &[]).ok();
        }
        drop(channel);
        // After a failed write, stdout's buffer has bytes that the next client must not receive.
        io::stdout().flush()?;
        let resident_size = Process::get_current().read_resident_size();
        if status == Some(PANIC_STATUS) || resident_size > Some(MAX_RESIDENT_SIZE) {
            break;
        }
    }
    Ok(())
}

struct Worker {
    addresses: Vec<SocketAddrUnix>,
    privileges: Privileges,
    /// The argument of [`install_files`] between commands.
    own_files: [OwnedFd; 3],
    clients: ClientCache,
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
        })
    }

    /// Takes the first free address. Clients try them in the same order.
    fn bind_listener(&self) -> Option<Listener> {
        self.addresses.iter().find_map(|address| Listener::bind(address).ok())
    }

    /// Keeps a connection to the last known leader open, for commands with the daemon's credentials.
    fn ping_remote(&self, context: &Context, remote: Option<&str>) -> Result<()> {
        let client_factory = Some(self.clients.create_factory(get_variable(DAEMON_TOKEN_VARIABLE)));
        let options = Options { client_factory, ..context.create_options()? };
        let repository = Repository::open(context.get_directory(), options)?;
        repository.get_remote_client(remote)?.get_database_status()?;
        Ok(())
    }

    /// Returns the exit status of the client's command. After an error, the command has not started.
    fn serve_client(&self, channel: &Channel) -> io::Result<u8> {
        if Process::authenticate_peer(channel)?.read_privileges()? != self.privileges {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let _kill_pipe = KillPipe::create(|writer| channel.send(&Event::Ready, &[writer.as_fd()]))?;
        let (Request { arguments, author, token }, files) = channel.receive(REQUEST_TIMEOUT)?;
        let command_line = CommandLine::try_parse_from(arguments).map_err(io::Error::other)?;
        command_line.command.classify_for_forwarding().ok_or(io::ErrorKind::Unsupported)?;
        install_files(&files)?;
        let mut context = Context::new(&command_line);
        (context.author, context.client_factory) =
            (author, Some(self.clients.create_factory(token)));
        channel.send(&Event::Started, &[])?;
        let run_command = move || {
            let result = command_line.command.run(&mut context);
            channel.send(&Event::Executed, &[]).ok();
            context.finish(result)
        };
        Ok(catch_unwind(AssertUnwindSafe(run_command)).unwrap_or(PANIC_STATUS))
    }
}

fn install_files([stdout, stderr, current_directory]: &[OwnedFd; 3]) -> io::Result<()> {
    rustix::stdio::dup2_stdout(stdout)?;
    rustix::stdio::dup2_stderr(stderr)?;
    Ok(rustix::process::fchdir(current_directory)?)
}
