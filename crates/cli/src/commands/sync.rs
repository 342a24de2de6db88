//! `sync`: pushes, then pulls. The other commands that exchange commits share its report.

use anabranch_client::{SettledClaim, SettledScript, SyncReport};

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
    print_outcomes(report, output)?;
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

/// Prints the outcomes that the clone keeps until they are delivered, unless JSON was requested.
pub fn print_outcomes(report: &SyncReport, output: &mut Output) -> Result<()> {
    if output.is_json() {
        return Ok(());
    }
    report.settled_scripts.iter().try_for_each(|script| print_settled_script(script, output))?;
    report.settled_claims.iter().try_for_each(|claim| print_settled_claim(claim, output))?;
    if report.resolved_conflict_count > 0 {
        let conflicts = format_count(report.resolved_conflict_count, "conflict");
        output.print_line(format_args!("Resolved {conflicts}"))?;
    }
    print_writes(&report.writes, output)?;
    for row in &report.dropped_rows {
        output.print_line(format_args!("ON DUPLICATE COLLAPSE dropped a late row: {row}"))?;
    }
    Ok(())
}

fn print_settled_claim(claim: &SettledClaim, output: &mut Output) -> Result<()> {
    let outcome = match &claim.result {
        Ok(Some(id)) => format!("was acknowledged as {id:.12}"),
        Ok(None) => "matched no row".to_owned(),
        Err(loss) => format!("was discarded: {}", loss.reason),
    };
    output.print_line(format_args!("The claim {:?} {outcome} (ID {})", claim.message, claim.id))?;
    print_result_tables(output, claim.result_set.as_slice())
}

fn print_settled_script(script: &SettledScript, output: &mut Output) -> Result<()> {
    let outcome = match (&script.error, script.commit) {
        (Some((code, message)), _) => format!("failed with {code}: {message}"),
        (None, Some(id)) => format!("was committed as {id:.12}"),
        (None, None) => "changed no row".to_owned(),
    };
    output
        .print_line(format_args!("The script {:?} {outcome} (ID {})", script.message, script.id))?;
    print_result_tables(output, &script.results)
}
