//! `migrate`: applies, prepares, checks and undoes migrations.

mod check;
mod status;

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anabranch_client::{
    BulkPriority, CommitId, Error as ClientError, MigrateReport, MigrationFile, MigrationSource,
    Options, Repository, SchemaVersion, read_migration_directory,
};
use itertools::Itertools;
use serde_json::json;

use crate::context::Context;
use crate::error::Result;
use crate::output::Output;
use crate::quantity::{format_count, parse_size, parse_version};

const EXAMPLES: &str = "\
Examples:
  anabranch migrate                                  # apply what the remote has published
  anabranch migrate check --from migrations --run    # rehearse new files
  anabranch migrate --from migrations --to 2
  anabranch migrate --prepare

To resume an interrupted migration, repeat the command.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES, args_conflicts_with_subcommands = true)]
pub struct Arguments {
    /// Apply the NNNN_name.sql files in this directory [default: those of the remote]
    #[arg(long, value_name = "DIRECTORY")]
    from: Option<PathBuf>,
    /// Apply the migrations of this branch, such as origin/main
    #[arg(long, value_name = "BRANCH", conflicts_with = "from")]
    from_branch: Option<String>,
    /// Stop at this version [default: the newest]
    #[arg(long, value_name = "N", value_parser = parse_version)]
    to: Option<SchemaVersion>,
    /// Build the next version, published or staged, without switching to it
    #[arg(long, conflicts_with = "to")]
    prepare: bool,
    #[command(flatten)]
    limits: ResourceLimits,
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Check that files are deterministic and agree with the remote, without applying them
    Check(check::Arguments),
    /// Show the applied migrations and the progress of an unfinished one
    Status,
    /// Undo an unfinished or unpublished migration. Work written on it is kept on a branch
    Abort,
}

#[derive(clap::Args)]
pub struct ResourceLimits {
    /// The memory to use for sorting and caching, such as 512MiB or 2G
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    memory_limit: Option<usize>,
    /// The number of threads [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// The share of the disk and the cores [default: low for a migration, otherwise normal]
    #[arg(long)]
    priority: Option<PriorityName>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum PriorityName {
    /// Keep the commits and syncs of other clones fast
    Low,
    /// Finish in about half the time
    Normal,
}

impl Arguments {
    /// Returns whether the command applies the remote's migrations, which the store has usually built.
    pub fn is_ordinary(&self) -> bool {
        let ResourceLimits { memory_limit, threads, priority } = &self.limits;
        let has_limits = memory_limit.is_some() || threads.is_some() || priority.is_some();
        let has_source = self.from.is_some() || self.from_branch.is_some();
        !(has_limits || has_source || self.prepare || self.action.is_some())
    }
}

impl ResourceLimits {
    pub fn open_repository(&self, context: &Context) -> Result<Repository> {
        context.open_repository_with(Options {
            memory_limit: self.memory_limit,
            thread_count: self.threads.map(usize::from),
            priority: self.priority.map(|priority| match priority {
                PriorityName::Low => BulkPriority::Low,
                PriorityName::Normal => BulkPriority::Normal,
            }),
            ..context.create_options()?
        })
    }
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    match arguments.action {
        Some(Action::Check(arguments)) => return check::run(arguments, context),
        Some(Action::Status) => return status::run(context),
        Some(Action::Abort) => return abort_migration(context),
        None => {}
    }
    let (repository, output) = (arguments.limits.open_repository(context)?, &mut context.output);
    let files = arguments.from.as_deref().map(read_files).transpose()?;
    let source = match (&files, &arguments.from_branch) {
        (Some(files), _) => MigrationSource::Files(files),
        (None, Some(branch)) => MigrationSource::Branch(branch),
        (None, None) => MigrationSource::Remote,
    };
    if arguments.prepare {
        let version = repository.prepare_migration(source)?;
        output.print_json(json!({ "applied": [], "resumed": false, "prepared": version }))?;
        let describe = |version| format!("Prepared schema version {version}");
        return output.print_line(version.map_or("No version to prepare".into(), describe));
    }
    let report = repository.migrate(source, arguments.to)?;
    let mut object = report.to_json();
    object["bytes_received"] = repository.get_bytes_received().into();
    output.print_json(object)?;
    print_migration_summary(&report, output)
}

pub fn print_migration_summary(report: &MigrateReport, output: &mut Output) -> Result<()> {
    let summary = match report.is_resumed {
        _ if report.applied.is_empty() => "Already at",
        true => "Resumed and migrated to",
        false => "Migrated to",
    };
    output.print_line(format_args!("{summary} schema version {}", report.schema_version))?;
    print_dropped_rows(report.dropped_row_count, &report.dropped_rows, output)
}

fn read_files(directory: &Path) -> Result<Vec<MigrationFile>> {
    Ok(read_migration_directory(directory).map_err(ClientError::from)?)
}

fn print_dropped_rows(row_count: u64, descriptions: &[String], output: &mut Output) -> Result<()> {
    if row_count > 0 {
        let rows = format_count(row_count, "duplicate row");
        output.print_line(format_args!("  ON DUPLICATE COLLAPSE dropped {rows}:"))?;
    }
    descriptions.iter().try_for_each(|row| output.print_line(format_args!("    {row}")))?;
    match row_count.saturating_sub(descriptions.len() as u64) {
        0 => Ok(()),
        remaining_count => output.print_line(format_args!("    and {remaining_count} more")),
    }
}

fn abort_migration(context: &mut Context) -> Result<()> {
    let (report, output) = (context.open_repository()?.abort_migration()?, &mut context.output);
    let convert_ids = |ids: &[CommitId]| ids.iter().map(ToString::to_string).collect_vec();
    output.print_json(json!({
        "aborted_version": report.aborted_version,
        "kept_branch": report.kept_branch,
        "replayed_commits": convert_ids(&report.replayed_commits),
        "skipped_commits": convert_ids(&report.skipped_commits),
        "skipped_uncommitted_changes": report.has_skipped_changes,
    }))?;
    output.print_line(format_args!("Undid the migration to version {}", report.aborted_version))?;
    let Some(branch) = report.kept_branch else { return Ok(()) };
    output.print_line(format_args!("The work written on it is kept on the branch {branch}"))?;
    output.print_line(format_args!(
        "Replayed {}",
        format_count(report.replayed_commits.len(), "commit")
    ))?;
    for id in report.skipped_commits {
        output.print_line(format_args!("The commit {id:.12} does not fit the older schema"))?;
    }
    if report.has_skipped_changes {
        output
            .print_line("The uncommitted changes do not fit; they are that branch's last commit")?;
    }
    Ok(())
}
