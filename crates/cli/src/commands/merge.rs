//! `merge`: brings another branch's commits into the current one.

use anabranch_client::{ConflictPolicy, Side};
use serde_json::json;

use super::resolve::print_writes;
use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::quantity::format_count;

const EXAMPLES: &str = "\
Examples:
  anabranch merge triage
  anabranch merge origin/triage --on-conflict theirs
  anabranch merge --abort";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The branch or commit to merge
    #[arg(required_unless_present = "abort")]
    revision: Option<String>,
    #[command(flatten)]
    conflicts: ConflictHandling,
    /// Forget the conflicts of a stopped merge, pull or sync, and the resolutions made so far
    #[arg(long, conflicts_with_all = ["revision", "on_conflict"])]
    abort: bool,
}

#[derive(clap::Args)]
pub struct ConflictHandling {
    /// What to do if rows conflict
    #[arg(long, value_name = "ACTION", default_value = "stop")]
    on_conflict: ConflictAction,
}

#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub enum ConflictAction {
    /// Leave the clone as it was and exit with status 3
    #[default]
    Stop,
    /// Keep this branch's side
    Ours,
    /// Take the other side
    Theirs,
}

impl ConflictHandling {
    pub fn get_policy(&self) -> ConflictPolicy {
        self.on_conflict.get_policy()
    }
}

impl ConflictAction {
    pub fn get_policy(self) -> ConflictPolicy {
        match self {
            ConflictAction::Stop => ConflictPolicy::Stop,
            ConflictAction::Ours => ConflictPolicy::Choose(Side::Ours),
            ConflictAction::Theirs => ConflictPolicy::Choose(Side::Theirs),
        }
    }
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let (repository, output) = (context.open_repository()?, &mut context.output);
    let Some(revision) = arguments.revision else {
        if !repository.abort_merge()? {
            return Err(CommandError::create_usage("there is no stopped merge to abort"));
        }
        output.print_json(json!({ "aborted": true }))?;
        return output.print_line("Aborted the merge");
    };
    let report = repository.merge(&revision, arguments.conflicts.get_policy())?;
    output.print_json(report.to_json())?;
    let commits = format_count(report.merged_commit_count, "commit");
    match report.commit {
        Some(id) => output.print_line(format_args!("Merged {commits} as {id:.12}"))?,
        None if report.merged_commit_count == 0 => output.print_line("Already up to date")?,
        None => output.print_line(format_args!("Merged {commits}"))?,
    }
    if report.resolved_conflict_count > 0 {
        let conflicts = format_count(report.resolved_conflict_count, "conflict");
        output.print_line(format_args!("Resolved {conflicts}"))?;
    }
    print_writes(&report.writes, output)
}
