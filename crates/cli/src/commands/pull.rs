//! `pull`: merges the remote's commits into the clone.

use std::time::Duration;

use super::merge::ConflictHandling;
use super::sync::print_report;
use crate::context::Context;
use crate::error::Result;
use crate::quantity::{format_count, parse_duration};

const EXAMPLES: &str = "\
Examples:
  anabranch pull
  anabranch pull --on-conflict ours
  anabranch pull --wait 30s";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The remote [default: origin, or else the first one that was added]
    remote: Option<String>,
    #[command(flatten)]
    conflicts: ConflictHandling,
    /// If there is no new commit, wait this long for one
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    wait: Option<Duration>,
}

impl Arguments {
    pub fn is_waiting(&self) -> bool {
        self.wait.is_some()
    }
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let policy = arguments.conflicts.get_policy();
    let (repository, remote) = (context.open_repository()?, arguments.remote.as_deref());
    let report = match arguments.wait {
        Some(timeout) => repository.pull_with_wait(remote, policy, timeout)?,
        None => repository.pull(remote, policy)?,
    };
    let summary = format!("Pulled {}", format_count(report.pulled_commit_count, "commit"));
    print_report(&report, &summary, &mut context.output)
}
