//! `verify`: checks the clone's data, and repairs it from the remote.

use anabranch_client::Repository;
use serde_json::json;

use crate::context::Context;
use crate::error::Result;
use crate::quantity::{format_count, format_size};

const EXAMPLES: &str = "\
Examples:
  anabranch verify
  anabranch verify --repair";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Download damaged or missing data again
    #[arg(long)]
    repair: bool,
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let report = match arguments.repair {
        true => Repository::open_for_repair(context.get_directory(), context.create_options()?)?
            .repair()?,
        false => context.open_repository()?.verify()?,
    };
    let output = &mut context.output;
    output.print_json(json!({
        "root_hash": report.root_hash.to_string(),
        "row_count": report.row_count,
        "chunk_count": report.chunk_count,
        "verified_bytes": report.byte_count,
        "repaired": report.is_repaired,
    }))?;
    if report.is_repaired {
        output.print_line("Restored damaged or missing data")?;
    }
    let (rows, size) = (format_count(report.row_count, "row"), format_size(report.byte_count));
    output.print_line(format_args!("Verified {rows} and {size} of stored data"))?;
    if report.is_partial {
        output.print_line("This clone is lazy, so the rows of the remote were not checked")?;
    }
    Ok(())
}
