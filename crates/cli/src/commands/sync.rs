//! `sync`: pushes, then pulls. The other commands that exchange commits share its report.

use anabranch_client::{SettledScript, SyncReport};
use itertools::Itertools;

use super::merge::ConflictHandling;
use super::migrate::print_migration_summary;
use super::resolve::print_writes;
use super::sql::print_result_tables;
use crate::context::Context;
use crate::error::Result;
use crate::output::Output;
use crate::quantity::format_count;

const EXAMPLES: &str = "\
Examples:
  anabranch sync
  anabranch sync --on-conflict theirs --json
  anabranch sync --migrate";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The remote [default: origin, or else the first one that was added]
    remote: Option<String>,
    /// First apply the migrations that the remote has published
    #[arg(long)]
    migrate: bool,
    #[command(flatten)]
    conflicts: ConflictHandling,
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let policy = arguments.conflicts.get_policy();
    let (repository, remote) = (context.open_repository()?, arguments.remote.as_deref());
    let output = &mut context.output;
    if !arguments.migrate {
        return print_sync_report(&repository.sync(remote, policy)?, output);
    }
    let (migration, report) = repository.migrate_and_sync(remote, policy)?;
    if output.is_json() {
        let mut object = report.to_json();
        object["migration"] = migration.to_json();
        return output.print_json(object);
    }
    if !migration.applied.is_empty() {
        print_migration_summary(&migration, output)?;
    }
    print_sync_report(&report, output)
}

pub fn print_sync_report(report: &SyncReport, output: &mut Output) -> Result<()> {
    let pushed = format_count(report.acknowledged_commits.len(), "commit");
    let pulled = format_count(report.pulled_commit_count, "commit");
    print_report(report, &format!("Pushed {pushed}, pulled {pulled}"), output)
}

pub fn print_report(report: &SyncReport, summary: &str, output: &mut Output) -> Result<()> {
    output.print_json(report.to_json())?;
    output.print_line(summary)?;
    for script in report.settled_scripts.iter().filter(|_| !output.is_json()).collect_vec() {
        print_settled_script(script, output)?;
    }
    if report.resolved_conflict_count > 0 {
        let conflicts = format_count(report.resolved_conflict_count, "conflict");
        output.print_line(format_args!("Resolved {conflicts}"))?;
    }
    print_writes(&report.writes, output)?;
    for row in &report.dropped_rows {
        output.print_line(format_args!("ON DUPLICATE COLLAPSE dropped a late row: {row}"))?;
    }
    for version in &report.upgraded_versions {
        output.print_line(format_args!("The remote switched to schema version {version}"))?;
    }
    if let Some(version) = report.staged_version {
        output.print_line(format_args!("The remote has staged schema version {version}"))?;
        output.print_hint("run `anabranch push --upgrade` to switch to it")?;
    }
    if let Some(branch) = &report.recovery_branch {
        output.print_line(format_args!(
            "This clone's log does not reach back to the backup; the branch {branch:?} keeps all of its rows"
        ))?;
        output.print_hint(
            "run `anabranch push --recover` in an older clone for the earlier commits",
        )?;
    }
    if report.has_uncommitted_changes {
        output.print_line("Uncommitted changes were kept and not pushed")?;
    }
    Ok(())
}

fn print_settled_script(script: &SettledScript, output: &mut Output) -> Result<()> {
    let outcome = match (&script.error, script.commit) {
        (Some((code, message)), _) => format!("failed with {code}: {message}"),
        (None, Some(id)) => format!("was committed as {id:.12}"),
        (None, None) => "changed no row".to_owned(),
    };
    output.print_line(format_args!("The script {:?} {outcome}", script.message))?;
    print_result_tables(output, &script.results)
}
