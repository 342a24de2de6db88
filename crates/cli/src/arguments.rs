//! The options that every command accepts, and the JSON form of help and of usage errors.

use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use clap::error::ErrorKind;
use itertools::Itertools;
use serde_json::json;

use crate::commands::Command;
use crate::error::{CommandError, Result};
use crate::output::{ColorChoice, Output};
use crate::quantity::parse_duration;

const EXAMPLES: &str = "\
Examples:
  anabranch init tracker && cd tracker
  anabranch sql 'CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT)'
  anabranch sql \"INSERT INTO issues VALUES ('a-1', 'First')\" --commit 'Add an issue'
  anabranch log

Exit status:
  0 success, 1 failure, 2 usage, 3 conflict, 4 schema version, 5 unavailable (safe to retry),
  6 in doubt (the write may have taken effect)

Run `anabranch help COMMAND` for a command's options and examples.";

/// A versioned SQL database that is cloned, edited and synced like a code repository
#[derive(Parser)]
#[command(name = "anabranch", version, after_help = EXAMPLES, max_term_width = 100)]
pub struct CommandLine {
    /// Use the clone in this directory. Other paths stay relative to the current directory
    #[arg(short = 'C', global = true, value_name = "CLONE_DIRECTORY", help_heading = GLOBAL)]
    pub clone_directory: Option<PathBuf>,
    /// Print exactly one JSON object, also on failure
    #[arg(long, global = true, overrides_with = "json", help_heading = GLOBAL)]
    pub json: bool,
    /// Print where the time went to stderr, as one line of JSON
    #[arg(long, global = true, overrides_with = "timing", help_heading = GLOBAL)]
    pub timing: bool,
    /// When to use color
    #[arg(long, global = true, value_name = "WHEN", default_value = "auto", help_heading = GLOBAL)]
    pub color: ColorChoice,
    /// How long to retry while the remote is unavailable, such as 500ms or 2m
    #[arg(long, global = true, value_name = "DURATION", value_parser = parse_duration)]
    #[arg(env = "ANABRANCH_RETRY_TIMEOUT", hide_env_values = true, help_heading = GLOBAL)]
    pub retry_timeout: Option<Duration>,
    /// How long a node may send nothing before another one is tried
    #[arg(long, global = true, value_name = "DURATION", value_parser = parse_duration)]
    #[arg(env = "ANABRANCH_SILENCE_TIMEOUT", hide_env_values = true, help_heading = GLOBAL)]
    pub silence_timeout: Option<Duration>,
    #[command(subcommand)]
    pub command: Command,
}

const GLOBAL: &str = "Global options";

/// Returns whether a command line that did not parse has `--json` among its options.
pub fn is_json_requested() -> bool {
    std::env::args_os()
        .skip(1)
        .take_while(|argument| argument != "--")
        .any(|argument| argument == "--json")
}

/// Prints the help or the version as JSON, or returns the usage error that `error` describes.
pub fn convert_parse_error(error: &clap::Error, output: &mut Output) -> Result<()> {
    match error.kind() {
        ErrorKind::DisplayHelp => output.print_json(json!({ "help": error.to_string() })),
        ErrorKind::DisplayVersion => {
            output.print_json(json!({ "version": env!("CARGO_PKG_VERSION") }))
        }
        _ => Err(create_usage_error(error)),
    }
}

/// Returns the first paragraph of `error` as the message, and its suggestion as the hint.
pub fn create_usage_error(error: &clap::Error) -> CommandError {
    let text = error.to_string();
    let (message, details) = match error.kind() {
        ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand | ErrorKind::MissingSubcommand => {
            ("a subcommand is required", "")
        }
        _ => text.trim_start_matches("error: ").split_once("\n\n").unwrap_or((&text, "")),
    };
    let suggestion = details.lines().find_map(|line| line.trim().strip_prefix("tip: "));
    let hint = suggestion.unwrap_or("repeat the command with --help");
    CommandError::create_usage(message.split_whitespace().join(" ")).with_hint(hint)
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn definitions_are_consistent_and_every_command_has_examples() {
        CommandLine::command().debug_assert();
        let mut root = CommandLine::command();
        root.build();
        for command in root.get_subcommands().filter(|command| command.get_name() != "help") {
            let examples = command.get_after_help().map(ToString::to_string).unwrap_or_default();
            assert!(examples.starts_with("Examples:\n"), "{} has none", command.get_name());
        }
    }
}
