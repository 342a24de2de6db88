//! `pull`: merges the remote's commits into the clone.

use super::merge::ConflictHandling;
use super::sync::print_report;
use crate::context::Context;
use crate::error::Result;
use crate::quantity::format_count;

const EXAMPLES: &str = "\
Examples:
  anabranch pull
  anabranch pull --on-conflict ours";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The remote [default: origin, or else the first one that was added]
    remote: Option<String>,
    #[command(flatten)]
    conflicts: ConflictHandling,
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let policy = arguments.conflicts.get_policy();
    let report = context.open_repository()?.pull(arguments.remote.as_deref(), policy)?;
    let summary = format!("Pulled {}", format_count(report.pulled_commit_count, "commit"));
    print_report(&report, &summary, &mut context.output)
}
