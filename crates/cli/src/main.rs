//! The `anabranch` command: parses arguments, calls the libraries and prints their results.
//!
//! Agents run one process for each command, so nothing here starts a thread or a runtime, or reads
//! a file, unless the selected command needs it. See `journal/process-start.md`.

mod allocator;
mod arguments;
mod commands;
mod config;
mod context;
mod error;
mod output;
mod quantity;
mod signals;

use std::process::ExitCode;

use clap::Parser;

use crate::arguments::CommandLine;
use crate::context::Context;
use crate::output::{ColorChoice, Output};

fn main() -> ExitCode {
    match CommandLine::try_parse() {
        Ok(CommandLine { clone_directory, json, color, retry_timeout, command }) => {
            let mut context =
                Context::new(clone_directory, retry_timeout, Output::new(json, color));
            let result = command.run(&mut context);
            context.finish(result)
        }
        Err(error) if arguments::is_json_requested() => {
            let mut output = Output::new(true, ColorChoice::Never);
            let result = arguments::convert_parse_error(&error, &mut output);
            output.finish(result, false)
        }
        Err(error) => error.exit(),
    }
}
