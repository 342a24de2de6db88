//! `push`: sends commits, and with `--upgrade` migrations, to the remote.

use std::time::Duration;

use anabranch_client::{PushOptions, UpgradeMode};

use super::sync::print_report;
use crate::context::Context;
use crate::error::Result;
use crate::quantity::{format_count, parse_duration};

const EXAMPLES: &str = "\
Examples:
  anabranch push
  anabranch push --upgrade              # build the next version everywhere, then switch
  anabranch push --upgrade --wait 5m    # switch after 5 minutes even if a store is still building
  anabranch push --upgrade --stage      # build it without switching";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The remote [default: origin, or else the first one that was added]
    remote: Option<String>,
    /// Publish this clone's migrations and wait until the remote has switched (admin)
    #[arg(long)]
    upgrade: bool,
    /// Have the remote build the next version without switching to it
    #[arg(long, requires = "upgrade")]
    stage: bool,
    /// Wait at most this long for the stores that are building the version; 0s does not wait [default: 30m]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, requires = "upgrade", conflicts_with = "stage")]
    wait: Option<Duration>,
    /// Push again the commits that the remote lost in a restore from a backup
    #[arg(long)]
    recover: bool,
}

impl Arguments {
    pub fn is_ordinary(&self) -> bool {
        !self.upgrade && !self.recover
    }
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let report = context.open_repository()?.push(PushOptions {
        remote: arguments.remote.as_deref(),
        upgrade: match (arguments.upgrade, arguments.stage) {
            (false, _) => UpgradeMode::Refuse,
            (true, false) => UpgradeMode::Switch,
            (true, true) => UpgradeMode::Stage,
        },
        store_timeout: arguments.wait,
        recovers_lost_commits: arguments.recover,
    })?;
    let summary = format!("Pushed {}", format_count(report.acknowledged_commits.len(), "commit"));
    print_report(&report, &summary, &mut context.output)
}
