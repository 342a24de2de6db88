//! `show`: a commit with the rows that it wrote.

use anabranch_base::ErrorCode;

use super::diff::DifferenceFormat;
use super::log::{convert_commit, print_commit};
use crate::context::Context;
use crate::error::{CommandError, Result};

const EXAMPLES: &str = "\
Examples:
  anabranch show
  anabranch show 3f2a9c --stat";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The commit, or a branch for its last commit
    #[arg(default_value = "HEAD")]
    revision: String,
    #[command(flatten)]
    format: DifferenceFormat,
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let (repository, output) = (context.open_repository()?, &mut context.output);
    let commit = repository.describe_commit(&arguments.revision)?;
    print_commit(&commit, output)?;
    output.print_line("")?;
    let mut is_moved = false;
    let mut fields = convert_commit(&commit);
    fields["commit_id"] = commit.commit_id.to_string().into();
    arguments.format.print_differences(output, fields, |visit| {
        // An ID names only the commits of local branches.
        let shown = match repository.show(&commit.commit_id.to_string(), visit) {
            Err(error) if error.get_code() == ErrorCode::NotFound => {
                repository.show(&arguments.revision, visit)?
            }
            result => result?,
        };
        is_moved = shown.commit_id != commit.commit_id;
        Ok(())
    })?;
    if is_moved {
        let message = format!("{} moved while it was read; repeat the command", arguments.revision);
        return Err(CommandError::new(ErrorCode::Conflict, message));
    }
    Ok(())
}
