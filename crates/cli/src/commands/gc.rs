//! `gc`: collects garbage, on request or in a process that a write has started.

use std::io::{Read, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{ChildStdout, Command, Stdio};
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::json;

use crate::context::Context;
use crate::error::Result;
use crate::quantity::{format_size, parse_duration};

const EXAMPLES: &str = "\
Examples:
  anabranch gc --dry-run
  anabranch gc
  anabranch gc --lease-timeout 1h

Commands that write start a collection in the background when one is due.";

/// A tenth of the share of other processes. With less, garbage outgrows the collector on a busy host.
const NICE_VALUE: i32 = 10;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Estimate the result and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Collect only if it is due, at a low priority and a limited rate
    #[arg(long, conflicts_with = "dry_run")]
    auto: bool,
    /// Print an empty line as soon as the clone's directory no longer changes
    #[arg(long, hide = true, requires = "auto")]
    notify: bool,
    /// Free the shared data of clones that cannot be found and were unused for this long [default: 7d]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    lease_timeout: Option<Duration>,
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    if arguments.auto {
        // The collection is correct at any priority.
        rustix::process::setpriority_process(None, NICE_VALUE).ok();
    }
    let mut options = context.create_options()?;
    options.lease_timeout = arguments.lease_timeout.unwrap_or(options.lease_timeout);
    let (repository, output) = (context.open_repository_with(options)?, &mut context.output);
    if arguments.notify {
        let notify = || drop(std::io::stdout().write_all(b"\n"));
        let result = repository.collect_due_garbage_and_notify(&notify);
        notify();
        return Ok(result.map(drop)?);
    }
    let report = match arguments.auto {
        true => repository.collect_due_garbage()?,
        false => repository.collect_garbage(arguments.dry_run)?,
    };
    output.print_json(json!({
        "bytes_before": report.bytes_before,
        "bytes_after": report.bytes_after,
        "dry_run": arguments.dry_run,
    }))?;
    let verb = if arguments.dry_run { "Would free" } else { "Freed" };
    let freed = format_size(report.bytes_before.saturating_sub(report.bytes_after));
    output.print_line(format_args!("{verb} {freed} of {}", format_size(report.bytes_before)))
}

/// The collections that one command has started.
#[derive(Default)]
pub struct BackgroundCollections {
    /// For each, the pipe on which it reports that it no longer changes the clone's directory.
    pipes: Mutex<Vec<ChildStdout>>,
}

impl BackgroundCollections {
    /// Starts `gc --auto` for the clone in `directory`. The process has its own process group and none
    /// of this one's streams, so neither Ctrl-C nor a reader of a pipe sees it. If it cannot start,
    /// the next write tries again.
    pub fn spawn_collector(&self, directory: &Path) {
        let Ok(executable) = std::env::current_exe() else { return };
        let mut command = Command::new(executable);
        command.arg("-C").arg(directory).args(["gc", "--auto", "--notify"]);
        command.current_dir("/").process_group(0);
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null());
        if let Ok(mut child) = command.spawn() {
            let mut pipes = self.pipes.lock();
            // A long-lived command must accumulate neither descriptors nor zombie processes.
            pipes.retain(|pipe| rustix::io::ioctl_fionread(pipe).is_ok_and(|length| length == 0));
            pipes.extend(child.stdout.take());
            std::thread::Builder::new().spawn(move || child.wait()).ok();
        }
    }

    /// Waits until no collection changes the clone's directory, so that a copy made afterwards is whole.
    /// The caller must hold no write guard.
    pub fn wait_for_stable_clone(&self) {
        let pipes = std::mem::take(&mut *self.pipes.lock());
        for mut pipe in pipes {
            // The pipe also ends if the collector is killed.
            pipe.read_exact(&mut [0]).ok();
        }
    }
}
