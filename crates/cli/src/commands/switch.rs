//! `switch`: changes the current branch.

use super::status::print_json_status;
use crate::context::Context;
use crate::error::Result;

const EXAMPLES: &str = "\
Examples:
  anabranch switch -c triage
  anabranch switch -c before-triage HEAD~3
  anabranch switch main";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The branch. If only the remote has it, a local one is created
    branch: String,
    /// Where the new branch starts [default: HEAD]
    #[arg(requires = "create")]
    revision: Option<String>,
    /// Create the branch first
    #[arg(short, long)]
    create: bool,
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let repository = context.open_repository()?;
    if arguments.create {
        repository.create_branch(&arguments.branch, arguments.revision.as_deref(), true)?;
    } else {
        repository.switch_branch(&arguments.branch)?;
    }
    print_json_status(&repository, &mut context.output)?;
    context.output.print_line(format_args!("Switched to the branch {}", arguments.branch))
}
