//! `migrate check`: reports on migration files without applying them.

use std::path::PathBuf;

use anabranch_client::{CheckedMigration, RowCountChange, UndeclaredReference};
use itertools::Itertools;
use serde_json::json;

use super::{ResourceLimits, print_dropped_rows, read_files};
use crate::context::Context;
use crate::error::Result;
use crate::output::{BOLD, Output, PLAIN, YELLOW};
use crate::quantity::format_size;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of the NNNN_name.sql files
    #[arg(long, value_name = "DIRECTORY")]
    from: PathBuf,
    /// Also run them on this clone's rows, report time, disk, row counts and duplicates, and
    /// discard the result
    #[arg(long)]
    run: bool,
    #[command(flatten)]
    limits: ResourceLimits,
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let (repository, output) = (arguments.limits.open_repository(context)?, &mut context.output);
    let migrations = repository.check_migrations(&read_files(&arguments.from)?, arguments.run)?;
    output.print_json(
        json!({ "migrations": migrations.iter().map(convert_migration).collect_vec() }),
    )?;
    migrations.iter().try_for_each(|migration| print_migration(migration, output))?;
    output.print_line(match migrations.len() {
        0 => "The files agree with the applied migrations, and none is new",
        _ => "The check passed; nothing was applied",
    })
}

fn print_migration(migration: &CheckedMigration, output: &mut Output) -> Result<()> {
    let publication = match migration.is_on_remote {
        Some(true) => ", as on the remote",
        Some(false) => ", not on the remote",
        None => "",
    };
    let title = format!("Version {} ({})", migration.version, migration.name);
    output.print_spans(&[(BOLD, &title), (PLAIN, publication)])?;
    for step in &migration.steps {
        output.print_line(format_args!("  {}: {}", step.location, step.description))?;
        if !step.recomputed_for.is_empty() {
            let tables = step.recomputed_for.join(", ");
            let warning = format!("    runs again in full after each late change to {tables}");
            output.print_spans(&[(YELLOW, &warning)])?;
        }
    }
    if let (Some(duration), Some(disk_bytes)) = (migration.duration, migration.disk_bytes) {
        let (seconds, size) = (duration.as_secs_f64(), format_size(disk_bytes));
        output.print_line(format_args!("  Took {seconds:.2} s and {size} of disk space"))?;
    }
    for RowCountChange { table, before, after } in &migration.row_count_changes {
        output
            .print_line(format_args!("  The row count of {table} goes from {before} to {after}"))?;
    }
    for reference in &migration.undeclared_references {
        let UndeclaredReference {
            table,
            column,
            parent_table,
            parent_column,
            sampled_count,
            matching_count,
        } = reference;
        let warning = format!(
            "  {table}.{column} has no foreign key, so it keeps the old keys of {parent_table}.{parent_column}: \
             {matching_count} of {sampled_count} sampled values match. If it refers to them, add the foreign key before the REKEY"
        );
        output.print_spans(&[(YELLOW, &warning)])?;
    }
    print_dropped_rows(migration.dropped_row_count, &migration.dropped_rows, output)
}

fn convert_migration(migration: &CheckedMigration) -> serde_json::Value {
    let steps = migration.steps.iter().map(|step| {
        json!({
            "location": step.location,
            "description": step.description,
            "recomputed_for": step.recomputed_for,
        })
    });
    json!({
        "version": migration.version,
        "name": migration.name,
        "schema_hash": migration.chain_hash.to_string(),
        "on_remote": migration.is_on_remote,
        "steps": steps.collect_vec(),
        "duration_seconds": migration.duration.map(|duration| duration.as_secs_f64()),
        "disk_bytes": migration.disk_bytes,
        "row_count_changes": migration.row_count_changes,
        "dropped_row_count": migration.dropped_row_count,
        "dropped_rows": migration.dropped_rows,
        "undeclared_references": migration.undeclared_references,
    })
}
