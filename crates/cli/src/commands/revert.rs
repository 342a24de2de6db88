//! `revert`: undoes a commit with a new one.

use anabranch_client::RevertReport;
use serde_json::json;

use super::commit::describe_commit;
use super::resolve::print_writes;
use crate::context::Context;
use crate::error::Result;

const EXAMPLES: &str = "\
Examples:
  anabranch revert HEAD
  anabranch revert 3f2a9c 81b0d4";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The commits to undo
    #[arg(value_name = "REVISION", required = true)]
    revisions: Vec<String>,
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let revisions = Vec::from_iter(arguments.revisions.iter().map(String::as_str));
    let RevertReport { commit, writes } = context.open_repository()?.revert_commits(&revisions)?;
    context
        .output
        .print_json(writes.add_to_json(json!({ "commit": commit.map(|id| id.to_string()) })))?;
    context.output.print_line(describe_commit(commit))?;
    print_writes(&writes, &mut context.output)
}
