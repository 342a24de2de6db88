//! `diff`: the rows and cells that differ between two states.

use std::collections::BTreeMap;
use std::io::Write;

use anabranch_client::{Error as ClientError, NamedRow, RowDifference};
use itertools::Itertools;
use serde_json::json;

use crate::context::Context;
use crate::error::Result;
use crate::output::{
    BOLD, GREEN, JsonArray, Output, PLAIN, RED, YELLOW, convert_row, format_cells,
};

const EXAMPLES: &str = "\
Examples:
  anabranch diff                    # the uncommitted changes
  anabranch diff HEAD~3 HEAD --table issues
  anabranch diff origin/main..main --stat
  anabranch diff main...origin/triage-7    # only that branch's changes";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The old state, FROM..TO, or FROM...TO for the changes of TO since it left FROM [default: HEAD]
    from: Option<String>,
    /// The new state [default: the working set]
    to: Option<String>,
    /// Compare only this table
    #[arg(short, long)]
    table: Option<String>,
    #[command(flatten)]
    format: DifferenceFormat,
}

#[derive(clap::Args)]
pub struct DifferenceFormat {
    /// Print only the number of changed rows of each table
    #[arg(long)]
    stat: bool,
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let repository = context.open_repository()?;
    let (from, to) = (arguments.from.as_deref(), arguments.to.as_deref());
    let get_range_end = |revision| Some(if str::is_empty(revision) { "HEAD" } else { revision });
    let merge_base;
    let (from, to) = match from.and_then(|range| range.split_once("..")) {
        Some((from, end)) if let (Some(end), None) = (end.strip_prefix('.'), to) => {
            merge_base = format!("{}...", get_range_end(from).unwrap_or_default());
            (Some(&*merge_base), get_range_end(end))
        }
        Some((from, end)) if to.is_none() => (get_range_end(from), get_range_end(end)),
        _ => (from, to),
    };
    arguments.format.print_differences(&mut context.output, json!({}), |visit| {
        repository.diff(from, to, arguments.table.as_deref(), visit)
    })
}

#[derive(Default)]
struct TableStatistics {
    inserted_count: u64,
    updated_count: u64,
    deleted_count: u64,
}

type Visitor<'a> = &'a mut dyn FnMut(RowDifference) -> anabranch_client::Result<()>;

impl DifferenceFormat {
    /// Prints the differences that `list` passes to its visitor. The JSON result also has `fields`.
    pub fn print_differences(
        &self,
        output: &mut Output,
        mut fields: serde_json::Value,
        list: impl FnOnce(Visitor) -> anabranch_client::Result<()>,
    ) -> Result<()> {
        let mut tables = BTreeMap::<String, TableStatistics>::new();
        let mut changes = JsonArray::default();
        let mut print_row = |row: RowDifference, output: &mut Output| -> Result<()> {
            let statistics = tables.entry(row.table.clone()).or_default();
            let count = match (&row.before, &row.after) {
                (None, _) => &mut statistics.inserted_count,
                (_, None) => &mut statistics.deleted_count,
                _ => &mut statistics.updated_count,
            };
            *count += 1;
            match (self.stat, output.is_json()) {
                (true, _) => Ok(()),
                (false, true) => {
                    Ok(changes.push(output.get_raw_stdout(), &convert_difference(&row))?)
                }
                (false, false) => print_difference(&row, output),
            }
        };
        let lists_json = output.is_json() && !self.stat;
        if lists_json {
            output.get_raw_stdout().write_all(b"{\"changes\":")?;
        }
        list(&mut |row| {
            print_row(row, output).map_err(|error| ClientError::refuse(error.code, error.message))
        })?;
        let convert_table = |(table, statistics): (&String, &TableStatistics)| {
            json!({
                "table": table,
                "inserted_row_count": statistics.inserted_count,
                "updated_row_count": statistics.updated_count,
                "deleted_row_count": statistics.deleted_count,
            })
        };
        fields["tables"] = tables.iter().map(convert_table).collect();
        if lists_json {
            changes.finish(output.get_raw_stdout())?;
            return output.print_remaining_fields(&fields);
        }
        output.print_json(fields)?;
        tables.iter().filter(|_| self.stat).try_for_each(|(table, statistics)| {
            output.print_spans(&[
                (BOLD, table),
                (GREEN, &format!(" +{}", statistics.inserted_count)),
                (YELLOW, &format!(" ~{}", statistics.updated_count)),
                (RED, &format!(" -{}", statistics.deleted_count)),
            ])
        })
    }
}

pub fn print_difference(row: &RowDifference, output: &mut Output) -> Result<()> {
    let name = format!("{} ({})", row.table, format_cells(&row.key));
    let (style, sign, cells) = match (&row.before, &row.after) {
        (Some(before), Some(after)) => return print_update(&name, before, after, output),
        (None, cells) => (GREEN, '+', cells),
        (cells, None) => (RED, '-', cells),
    };
    let cells = cells.iter().flatten().filter(|cell| !row.key.contains(cell)).collect_vec();
    let separator = if cells.is_empty() { "" } else { ": " };
    output.print_spans(&[(style, &format!("{sign} {name}{separator}{}", format_cells(cells)))])
}

fn print_update(
    name: &str,
    before: &NamedRow,
    after: &NamedRow,
    output: &mut Output,
) -> Result<()> {
    output.print_spans(&[(YELLOW, &format!("~ {name}"))])?;
    before.iter().try_for_each(|(column, old_value)| {
        let new_cell = after.iter().find(|(name, _)| name == column);
        let new_value = new_cell.map_or("(undone)".to_owned(), |(_, value)| value.to_sql_literal());
        output.print_spans(&[
            (PLAIN, &format!("    {column}: ")),
            (RED, &old_value.to_sql_literal()),
            (PLAIN, " -> "),
            (GREEN, &new_value),
        ])
    })
}

pub fn convert_difference(row: &RowDifference) -> serde_json::Value {
    json!({
        "table": row.table,
        "key": convert_row(&row.key),
        "kind": row.get_kind(),
        "before": row.before.as_ref().map(convert_row),
        "after": row.after.as_ref().map(convert_row),
        "schema_version": row.schema_version,
    })
}
