//! Gives this process's command to a worker and waits for its exit status.
//!
//! This may run before `main`, so it must not depend on the Rust runtime's setup.

use std::ffi::{OsStr, OsString};
use std::io::{self, IsTerminal};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anabranch_base::get_variable;
use rustix::fs::{Mode, OFlags};
use rustix::process::{Resource, getrlimit};

use crate::channel::{Channel, Event, Request};
use crate::identity::{Process, list_addresses};
use crate::kill_pipe::KillPipe;
use crate::{AUTHOR_VARIABLE, LOST_WORKER_VARIABLE, TOKEN_VARIABLE, is_enabled};

/// The commands that workers may run. A worker parses the arguments, and refuses what it must not run.
const COMMAND_NAMES: [&str; 7] = ["commit", "migrate", "pull", "push", "sql", "status", "sync"];
/// Names a file that the worker opens itself.
const CREDENTIALS_VARIABLE: &str = "ANABRANCH_CREDENTIALS";
/// The most symbolic links that Linux follows in one path.
const MAX_LINK_COUNT: usize = 40;
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A worker is killed if it is paused, or has not started the command, in this many consecutive checks.
const MAX_STALLED_CHECK_COUNT: u32 = 10;

/// What has become of a command that was offered to the workers.
#[derive(Clone, Copy)]
pub enum Outcome {
    /// No worker has started the command or still can, so the caller must run it.
    NotStarted,
    /// A worker has run the command, with this exit status.
    Exited(u8),
    /// The worker has died during the command.
    Lost(Loss),
}

/// How far a lost worker had come.
#[derive(Clone, Copy, PartialEq)]
pub enum Loss {
    /// The clone's durable state is the same as before the command.
    BeforeWrite,
    /// The command may have changed the clone.
    AfterWrite,
    /// The command's result may have reached stdout.
    DuringOutput,
}

impl Loss {
    /// Returns the value of [`LOST_WORKER_VARIABLE`] for this loss.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::BeforeWrite => "unchanged",
            Self::AfterWrite => "started",
            Self::DuringOutput => "executed",
        }
    }
}

/// Returns whether this process's environment and streams allow forwarding.
pub fn can_forward() -> bool {
    is_enabled()
        // A worker is outside the terminal's job control.
        && !io::stdout().is_terminal()
        && !io::stderr().is_terminal()
        // A worker's limit would count the time of all of its commands.
        && getrlimit(Resource::Cpu).current.is_none()
        && !std::env::var_os(CREDENTIALS_VARIABLE).is_some_and(|it| is_process_specific(it.into()))
}

/// Returns whether `path` may name another file in a worker, as `/dev/stdin` and `/dev/fd/3` do.
fn is_process_specific(path: PathBuf) -> bool {
    let follow_link = |path: &PathBuf| Some(path.parent()?.join(path.read_link().ok()?));
    std::iter::successors(Some(path), follow_link).take(MAX_LINK_COUNT).any(|path| {
        let directory = path.parent().and_then(|parent| parent.canonicalize().ok());
        directory.is_some_and(|it| it.starts_with("/proc") || it == Path::new("/dev"))
    })
}

/// Offers this process's command to the workers of its store that run `executable`. `inspect_clone`
/// returns the store of the clone in a directory, and the generation of the clone's state.
pub fn forward_command(
    executable: &Path,
    inspect_clone: impl Fn(&Path) -> Option<(PathBuf, u64)>,
) -> Outcome {
    if let Some(name) = get_variable(LOST_WORKER_VARIABLE) {
        let loss =
            [Loss::BeforeWrite, Loss::AfterWrite].into_iter().find(|it| it.get_name() == name);
        return Outcome::Lost(loss.unwrap_or(Loss::DuringOutput));
    }
    let arguments: Vec<_> = std::env::args_os().collect();
    // The next file that is opened would take the number of a closed stream.
    let has_streams = || [io::stdout().as_fd(), io::stderr().as_fd()].map(rustix::io::fcntl_getfd);
    if let Some(directory) = find_clone_directory(&arguments)
        && can_forward()
        && has_streams().iter().all(Result::is_ok)
        && let Some(clone) = inspect_clone(&directory)
        && let Ok(addresses) = list_addresses(executable, &clone.0)
        && let Some(channel) = addresses.iter().find_map(|address| Channel::connect(address).ok())
        && let Ok(command) = ForwardedCommand::send(channel, arguments)
    {
        return match command.wait_for_last_event() {
            None => Outcome::NotStarted,
            Some(Event::Started) if inspect_clone(&directory) == Some(clone) => {
                Outcome::Lost(Loss::BeforeWrite)
            }
            Some(Event::Started) => Outcome::Lost(Loss::AfterWrite),
            Some(Event::Executed) => Outcome::Lost(Loss::DuringOutput),
            Some(Event::Exited { status }) => Outcome::Exited(status),
        };
    }
    Outcome::NotStarted
}

/// Returns the clone's directory if `arguments` may be a command that workers run. Building the real
/// parser costs a quarter of the process's page faults.
fn find_clone_directory(arguments: &[OsString]) -> Option<PathBuf> {
    let mut options = arguments.iter().skip(1).take_while(|argument| *argument != "--");
    options.clone().find(|argument| COMMAND_NAMES.iter().any(|name| argument == name))?;
    let mut directory = OsStr::new(".");
    while let Some(option) = options.next() {
        directory = match option.as_bytes().strip_prefix(b"-C") {
            None => directory,
            Some([]) => options.next()?,
            Some([b'=', value @ ..] | value) => OsStr::from_bytes(value),
        };
    }
    Some(directory.into())
}

/// A command in the socket of a worker that serves only this process.
struct ForwardedCommand {
    channel: Channel,
    worker: Process,
    kill_pipe: KillPipe,
}

impl ForwardedCommand {
    /// Files in a paused worker's socket would keep their readers waiting, so the message also has the
    /// pipe that kills the worker when this process exits.
    fn send(channel: Channel, arguments: Vec<OsString>) -> io::Result<Self> {
        let worker = Process::authenticate_peer(&channel)?;
        let (author, token) = (get_variable(AUTHOR_VARIABLE), get_variable(TOKEN_VARIABLE));
        let directory = rustix::fs::open(".", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let (kill_pipe, stdout, stderr) = (KillPipe::create(worker)?, io::stdout(), io::stderr());
        let files = [kill_pipe.as_fd(), stdout.as_fd(), stderr.as_fd(), directory.as_fd()];
        channel.send(&Request { arguments, author, token }, &files)?;
        Ok(Self { channel, worker, kill_pipe })
    }

    /// Waits until the worker has closed the channel, or kills it if it stalls.
    fn wait_for_last_event(self) -> Option<Event> {
        let Self { channel, worker, kill_pipe } = self;
        let receive_events = || std::iter::from_fn(|| channel.receive(Duration::ZERO).ok());
        let (mut last_event, mut stalled_check_count) = (None, 0);
        while !channel.wait_until_closed(CHECK_INTERVAL) {
            last_event = receive_events().map(|(event, [])| event).last().or(last_event);
            stalled_check_count = match (last_event.is_some(), worker.is_paused()) {
                (true, false) => 0,
                (false, true) => MAX_STALLED_CHECK_COUNT,
                _ => stalled_check_count + 1,
            };
            if stalled_check_count == MAX_STALLED_CHECK_COUNT {
                kill_pipe.kill_process();
                // A worker that has not sent `Started` before the shutdown cannot start the command.
                last_event = last_event.or(channel.shut_down().err().map(|_| Event::Started));
                break;
            }
        }
        receive_events().map(|(event, [])| event).last().or(last_event)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_clone_directory_is_that_of_the_parser() {
        for (line, expected) in [
            ("anabranch sync", Some(".")),
            ("anabranch -C a sync", Some("a")),
            ("anabranch -Ca pull --json", Some("a")),
            ("anabranch -C a push -C=b", Some("b")),
            ("anabranch sync -- -C a", Some(".")),
            ("anabranch sync -C", None),
            ("sync log", None),
        ] {
            let arguments: Vec<_> = line.split(' ').map(OsString::from).collect();
            assert_eq!(find_clone_directory(&arguments), expected.map(PathBuf::from), "{line}");
        }
    }
}
