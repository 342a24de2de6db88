//! `gc`: collects garbage, on request or in a process that a write has started.

use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anabranch_base::{BackgroundRole, spawn_background_process};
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
    /// Leave the removal of the clone's own files to its next write
    #[arg(long, hide = true, requires = "auto")]
    detached: bool,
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
    let report = match arguments.auto {
        true if arguments.detached => repository.collect_due_garbage_beside_copies()?,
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

/// Starts `gc --auto` for the clone in `directory`. If it cannot start, the next write tries again.
pub fn spawn_collector(directory: &Path) {
    let Ok(executable) = std::env::current_exe() else { return };
    let mut command = Command::new(executable);
    command.arg("-C").arg(directory).args(["gc", "--auto", "--detached"]);
    command.current_dir("/");
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    if let Ok(mut child) = spawn_background_process(command, BackgroundRole::Helper) {
        // A long-lived command must not accumulate zombie processes.
        std::thread::Builder::new().spawn(move || child.wait()).ok();
    }
}
