//! `reset`: moves the current branch back.

use anabranch_client::ResetMode;

use super::status::print_json_status;
use crate::context::Context;
use crate::error::Result;

const EXAMPLES: &str = "\
Examples:
  anabranch reset --hard                # discard the uncommitted changes
  anabranch reset HEAD~1                # undo the last commit and keep its changes
  anabranch reset --hard origin/main    # discard everything that is not pushed";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The commit or branch to move to
    #[arg(default_value = "HEAD")]
    revision: String,
    /// Discard the uncommitted changes and those of the removed commits
    #[arg(long)]
    hard: bool,
    /// Keep the rows, with the changes of the removed commits uncommitted (the default)
    #[arg(long, alias = "mixed", conflicts_with = "hard")]
    soft: bool,
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let (repository, output) = (context.open_repository()?, &mut context.output);
    let mode = if arguments.hard { ResetMode::Hard } else { ResetMode::KeepChanges };
    repository.reset(&arguments.revision, mode)?;
    let status = repository.get_status_without_root()?;
    print_json_status(&repository, output)?;
    let changes = if status.is_dirty { ", with uncommitted changes" } else { "" };
    output.print_line(format_args!("Reset {} to {}{changes}", status.branch, arguments.revision))
}
