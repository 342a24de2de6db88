//! `daemon`: inspects, starts and stops the fetch daemon of the clone's store.

use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_client::Repository;
use anabranch_forwarding::{Channel, DaemonAddress, DaemonRequest, DaemonStatus, Process};
use itertools::Itertools;
use serde_json::json;

use crate::context::Context;
use crate::daemon::{DaemonSettings, run_automatic_daemon};
use crate::error::{CommandError, Result};
use crate::forwarding::run_worker;

const EXAMPLES: &str = "\
Examples:
  anabranch daemon status
  anabranch daemon stop

A command starts the daemon of a shared store or a lazy clone, unless ANABRANCH_DAEMON is off.";

/// How long the daemon may take to answer or to exit.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show whether the daemon runs, which branches it follows, and its recent warnings and errors
    Status,
    /// Start the daemon or postpone its idle timeout, as other commands do, for a program that uses the library
    Start,
    /// Stop the daemon, such as before copying or unmounting the store. The next command starts another
    Stop,
    /// Be the daemon of a store. A command starts this process
    #[command(hide = true)]
    Run { store_directory: PathBuf },
    /// Run forwarded commands. The daemon starts these processes
    #[command(hide = true)]
    Worker {
        store_directory: PathBuf,
        /// Keep the executable in memory
        #[arg(long)]
        preload: bool,
    },
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    match arguments.action {
        Action::Status => print_status(context),
        Action::Start => start_daemon(context),
        Action::Stop => stop_daemon(context),
        Action::Run { store_directory } => run_automatic_daemon(&store_directory, context),
        Action::Worker { store_directory, preload } => {
            run_worker(&store_directory, preload, context)
        }
    }
}

fn print_status(context: &mut Context) -> Result<()> {
    let Some((channel, process)) = connect_to_daemon(context)? else {
        context.output.print_json(json!({ "is_running": false }))?;
        return context.output.print_line("No fetch daemon is running");
    };
    let reply = channel.send(&DaemonRequest::GetStatus, &[]);
    let (DaemonStatus { is_automatic, branches, messages }, []) =
        reply.and_then(|()| channel.receive(RESPONSE_TIMEOUT)).map_err(create_silence_error)?;
    let (output, process_id) = (&mut context.output, process.get_id());
    let describe_branch = |(url, name): &(String, String)| json!({ "url": url, "name": name });
    output.print_json(json!({
        "is_running": true,
        "process_id": process_id,
        "is_automatic": is_automatic,
        "branches": branches.iter().map(describe_branch).collect_vec(),
        "messages": messages,
    }))?;
    let origin = if is_automatic { "A command" } else { "`fetch --follow`" };
    output
        .print_line(format_args!("{origin} has started the fetch daemon, process {process_id}"))?;
    for (url, name) in &branches {
        output.print_line(format_args!("It follows {name:?} of {url}"))?;
    }
    messages.iter().try_for_each(|message| output.print_line(message))
}

fn start_daemon(context: &mut Context) -> Result<()> {
    let repository = context.open_repository()?;
    if DaemonSettings::load()?.announce_use(&repository, false).is_none() {
        let hint = "a daemon needs a shared store or a lazy clone, a remote branch with a token, \
                    and ANABRANCH_DAEMON unset or `on`";
        return Err(CommandError::create_usage("cannot start a fetch daemon").with_hint(hint));
    }
    print_status(context)
}

fn stop_daemon(context: &mut Context) -> Result<()> {
    let daemon = connect_to_daemon(context)?;
    if let Some((_, process)) = &daemon {
        let deadline = Instant::now() + RESPONSE_TIMEOUT;
        process.terminate()?;
        while process.is_running() {
            if Instant::now() >= deadline {
                return Err(create_silence_error(io::ErrorKind::TimedOut.into()));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
    context.output.print_json(json!({ "was_running": daemon.is_some() }))?;
    context.output.print_line(match daemon {
        Some(_) => "Stopped the fetch daemon",
        None => "No fetch daemon is running",
    })
}

fn connect_to_daemon(context: &Context) -> Result<Option<(Channel, Process)>> {
    let store_directory = Repository::find_store_directory(context.get_directory())?;
    let address = DaemonAddress::new(&store_directory)
        .map_err(|error| CommandError::from_file_error("examine", &store_directory, &error))?;
    let deadline = Instant::now() + RESPONSE_TIMEOUT;
    loop {
        match address.connect() {
            Ok((channel, process)) if is_daemon(process) => return Ok(Some((channel, process))),
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => return Ok(None),
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                return Err(create_silence_error(error));
            }
            // Until the daemon has taken over its socket, the peer is the command that started it.
            _ if Instant::now() < deadline => std::thread::sleep(POLL_INTERVAL),
            _ => return Err(create_silence_error(io::ErrorKind::TimedOut.into())),
        }
    }
}

fn is_daemon(process: Process) -> bool {
    let arguments = process.read_arguments();
    arguments.contains("\0daemon\0run\0")
        || arguments.contains("\0fetch\0") && arguments.contains("\0--follow\0")
}

fn create_silence_error(cause: io::Error) -> CommandError {
    CommandError::new(ErrorCode::Unavailable, format!("the fetch daemon does not respond: {cause}"))
}
