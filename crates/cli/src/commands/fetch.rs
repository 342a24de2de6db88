//! `fetch`: updates the store and leaves what the clone reads unchanged.

use serde_json::json;

use super::sync::print_report;
use crate::context::Context;
use crate::daemon::start_manual_daemon;
use crate::error::Result;
use crate::quantity::format_size;
use crate::signals::register_stop_flag;

const EXAMPLES: &str = "\
Examples:
  anabranch fetch
  anabranch -C agent-1 fetch --follow    # as a service, in place of the automatic daemon";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The remote [default: origin, or else the first one that was added]
    remote: Option<String>,
    /// Apply commits as they arrive, until SIGTERM or SIGINT. This speeds up each sync on the store
    #[arg(long)]
    follow: bool,
    /// Download all data of a lazy clone, which makes it a full one
    #[arg(long, conflicts_with_all = ["follow", "remote"])]
    complete: bool,
}

impl Arguments {
    pub fn is_daemon(&self) -> bool {
        self.follow
    }
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let remote = arguments.remote.as_deref();
    let repository = context.open_repository()?;
    if arguments.follow {
        let should_stop = register_stop_flag()?;
        start_manual_daemon(&repository)?;
        repository.follow(remote, &should_stop)?;
        return context.output.print_json(json!({}));
    }
    let report =
        if arguments.complete { repository.fetch_complete()? } else { repository.fetch(remote)? };
    let summary = format!("Fetched {}", format_size(report.bytes_received));
    print_report(&report, &summary, &mut context.output)
}
