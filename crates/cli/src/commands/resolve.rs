//! `resolve`: resolves conflicts, and completes the merge with the last one.

use anabranch_client::{Side, WriteListing};
use serde_json::json;

use crate::context::Context;
use crate::error::Result;
use crate::output::Output;
use crate::quantity::format_count;

const EXAMPLES: &str = "\
Examples:
  anabranch resolve --theirs
  anabranch resolve --ours issues a-1
  anabranch resolve --sql \"UPDATE issues SET title = 'Both' WHERE id = 'a-1'\"";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
#[command(group = clap::ArgGroup::new("resolution").required(true))]
pub struct Arguments {
    /// Keep this branch's side
    #[arg(long, group = "resolution")]
    ours: bool,
    /// Take the other side
    #[arg(long, group = "resolution")]
    theirs: bool,
    /// Write the rows with these statements, which run at the conflicts' schema version
    #[arg(long, group = "resolution", conflicts_with = "table", allow_hyphen_values = true)]
    sql: Option<String>,
    /// Resolve only this table's conflicts
    table: Option<String>,
    /// Resolve only these rows. Each row takes one value for each primary key column
    #[arg(value_name = "KEY", allow_negative_numbers = true)]
    keys: Vec<String>,
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let (repository, output) = (context.open_repository()?, &mut context.output);
    let side = if arguments.ours { Side::Ours } else { Side::Theirs };
    let report = match &arguments.sql {
        Some(sql) => repository.resolve_with_sql(sql)?,
        None => repository.resolve(side, arguments.table.as_deref(), &arguments.keys)?,
    };
    output.print_json(report.add_to_json(json!({
        "resolved_conflict_count": report.resolved_count,
        "conflict_count": report.remaining_count,
        "commit": report.commit.map(|id| id.to_string()),
    })))?;
    if report.has_discarded_choices {
        output.print_line(
            "Earlier choices were discarded, because the clone has changed, a renumbered row blocked them, or an earlier release made them",
        )?;
    }
    let resolved = format_count(report.resolved_count, "conflict");
    if report.remaining_count == 0 {
        output.print_line(format_args!("Resolved {resolved}; the merge is complete"))?;
        return print_writes(&report.writes, output);
    }
    output.print_line(format_args!("Resolved {resolved}; {} left", report.remaining_count))?;
    // The user has chosen for every listed conflict, so the others are new.
    if arguments.sql.is_none()
        && arguments.table.is_none()
        && let Some(conflict) = repository.list_conflicts()?.first()
    {
        output.print_line(format_args!("The first new conflict: {}", conflict.message))?;
    }
    output.print_hint(
        "run `anabranch conflicts` and resolve the rest; a pull or sync would restart the merge",
    )
}

/// Prints one line for each write that a resolution or a revert has decided on, and for each accepted loss.
pub fn print_writes(writes: &WriteListing, output: &mut Output) -> Result<()> {
    let lists =
        [("Discarded", &writes.discarded), ("Kept", &writes.kept), ("Skipped", &writes.skipped)];
    for (label, writes) in lists {
        writes.iter().try_for_each(|write| output.print_line(format_args!("{label} {write}")))?;
    }
    let mut losses = writes.accepted_losses.iter();
    losses.try_for_each(|loss| output.print_line(format_args!("Accepted {loss}")))
}
