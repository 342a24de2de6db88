//! The `anabranch` command: parses arguments, calls the libraries and prints their results.
//!
//! Agents run one process for each command, so nothing here starts a thread or a runtime, or reads
//! a file, unless the selected command needs it. See `journal/decisions/process-start.md`.

mod allocator;
mod arguments;
mod commands;
mod config;
mod context;
mod daemon;
mod error;
mod forwarding;
mod output;
mod quantity;
mod signals;

use std::mem::ManuallyDrop;
use std::process::ExitCode;

use anabranch_forwarding::can_forward;
use clap::Parser;

use crate::arguments::CommandLine;
use crate::context::Context;
use crate::daemon::DaemonSettings;
use crate::output::{ColorChoice, Output};

fn main() -> ExitCode {
    match CommandLine::try_parse() {
        Ok(command_line) => run_command(command_line).into(),
        Err(error) if arguments::is_json_requested() => {
            let mut output = Output::new(true, ColorChoice::Never);
            let result = arguments::convert_parse_error(&error, &mut output);
            output.finish(result, false).into()
        }
        Err(error) => error.exit(),
    }
}

/// Runs the command here or in a worker of the fetch daemon, and returns its exit status.
fn run_command(command_line: CommandLine) -> u8 {
    // The process's exit releases the node cache faster than its destructors do.
    let mut context = ManuallyDrop::new(Context::new(&command_line));
    let settings = match DaemonSettings::load() {
        Ok(settings) => settings,
        Err(error) => return context.finish(Err(error)),
    };
    let idempotence = command_line.command.classify_for_forwarding();
    if let Some(status) =
        idempotence.and_then(|it| forwarding::finish_forwarded_command(it, &mut context))
    {
        return status;
    }
    signals::reset_child_signal();
    let starts_daemon = command_line.command.starts_daemon();
    let result = command_line.command.run(&mut context);
    let status = context.finish(result);
    if starts_daemon && let Some(repository) = context.get_first_repository() {
        settings.announce_use(repository, idempotence.is_some() && can_forward());
    }
    status
}
