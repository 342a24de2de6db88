//! `import`: inserts the rows of a file into the working set, or takes over an SQLite database.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anabranch_client::{DateOrder, Format, ImportOptions, Progress, ProgressCallback, Repository};
use itertools::Itertools;
use serde_json::json;

use super::export::FileFormat;
use super::migrate::ResourceLimits;
use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::output::Output;
use crate::quantity::format_count;

const EXAMPLES: &str = "\
Examples:
  anabranch import issues issues.csv
  anabranch import events events.jsonl
  gunzip < events.csv.gz | anabranch import events - --format csv --null '\\N'
  anabranch import --sqlite tracker.db

An import is all or nothing. Its rows are uncommitted changes until `anabranch commit`.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The table, which must exist
    #[arg(required_unless_present = "sqlite")]
    table: Option<String>,
    /// The file, or - for stdin
    #[arg(required_unless_present = "sqlite")]
    file: Option<PathBuf>,
    #[command(flatten)]
    syntax: Syntax,
    /// Import a whole SQLite database into an empty clone, with its schema as migration 1
    #[arg(long, value_name = "FILE", conflicts_with_all = ["table", "file", "Syntax"])]
    sqlite: Option<PathBuf>,
    #[command(flatten)]
    limits: ResourceLimits,
}

#[derive(clap::Args)]
struct Syntax {
    /// The format [default: by the file's extension]
    #[arg(long)]
    format: Option<FileFormat>,
    /// The spelling of NULL, such as \N. With it, an empty field of a text column is empty text
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    null: Option<String>,
    /// The CSV delimiter [default: the comma, semicolon, tab or bar of the header]
    #[arg(long, value_name = "CHARACTER", value_parser = parse_delimiter)]
    delimiter: Option<u8>,
    /// How to read a date such as 01/02/2026 [default: refuse it]
    #[arg(long, value_name = "ORDER")]
    date_order: Option<DateOrderName>,
    /// Read 12,5 as a number
    #[arg(long)]
    decimal_comma: bool,
    /// Skip the fields that match no column
    #[arg(long)]
    ignore_unknown_columns: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum DateOrderName {
    #[value(alias = "dmy")]
    DayFirst,
    #[value(alias = "mdy")]
    MonthFirst,
}

fn parse_delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        [delimiter] => Ok(*delimiter),
        b"\\t" | b"tab" => Ok(b'\t'),
        _ => Err("expected one ASCII character, or `tab`"),
    }
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let repository = arguments.limits.open_repository(context)?;
    let output = &mut context.output;
    let (Some(table), Some(path)) = (arguments.table, arguments.file) else {
        return import_sqlite(&repository, &arguments.sqlite.unwrap_or_default(), output);
    };
    let options = arguments.syntax.into_options(&path)?;
    let input =
        open_input(&path, &repository.get_metadata_directory(), output.create_progress_callback())?;
    let report = repository.import_rows(&table, input, &options)?;
    output.print_json(json!({
        "table": report.table,
        "row_count": report.row_count,
        "notices": report.notices,
    }))?;
    print_notices(&report.notices, output)?;
    output.print_line(describe_import(&report))
}

impl Syntax {
    fn into_options(self, path: &Path) -> Result<ImportOptions> {
        let format = self.format.map(Format::from).or_else(|| Format::from_path(path));
        Ok(ImportOptions {
            format: format.ok_or_else(|| FileFormat::create_unknown_error(path))?,
            null_text: self.null,
            delimiter: self.delimiter,
            date_order: self.date_order.map(|order| match order {
                DateOrderName::DayFirst => DateOrder::DayFirst,
                DateOrderName::MonthFirst => DateOrder::MonthFirst,
            }),
            has_decimal_comma: self.decimal_comma,
            ignores_unknown_columns: self.ignore_unknown_columns,
        })
    }
}

fn print_notices(notices: &[String], output: &mut Output) -> Result<()> {
    notices.iter().try_for_each(|notice| output.print_line(format_args!("Note: {notice}")))
}

fn describe_import(report: &anabranch_client::ImportReport) -> String {
    format!("Imported {} into {}", format_count(report.row_count, "row"), report.table)
}

fn import_sqlite(repository: &Repository, path: &Path, output: &mut Output) -> Result<()> {
    File::open(path).map_err(|error| CommandError::from_file_error("open", path, &error))?;
    let report = repository.import_sqlite(path)?;
    let tables =
        report.tables.iter().map(|t| json!({ "table": t.table, "row_count": t.row_count }));
    output.print_json(json!({
        "tables": tables.collect_vec(),
        "migration": report.migration.text,
        "notices": report.notices,
    }))?;
    print_notices(&report.notices, output)?;
    report.tables.iter().try_for_each(|table| output.print_line(describe_import(table)))?;
    output.print_hint("run `anabranch commit -m MESSAGE` to commit the rows")
}

fn open_input(
    path: &Path,
    temporary_directory: &Path,
    callback: Option<ProgressCallback>,
) -> Result<ProgressReader> {
    use std::os::fd::AsFd;
    let file = match path.to_str() {
        // Unlike opening `/dev/stdin`, this also works if stdin is a socket.
        Some("-" | "/dev/stdin") => io::stdin().as_fd().try_clone_to_owned().map(File::from),
        _ => File::open(path),
    };
    let file = file.map_err(|error| CommandError::from_file_error("open", path, &error))?;
    let metadata = file.metadata()?;
    let progress = Progress { phase: "reading".into(), done: 0, total: metadata.len() };
    let mut input = ProgressReader { file, progress, callback };
    // The import locks the clone, so it must not wait for a producer, which may need that lock.
    if !metadata.is_file() {
        input.file = copy_to_temporary_file(&mut input, temporary_directory).map_err(|error| {
            CommandError::from_file_error("make a temporary copy of", path, &error)
        })?;
        input.progress =
            Progress { phase: "importing".into(), done: 0, total: input.progress.done };
    }
    Ok(input)
}

fn copy_to_temporary_file(mut input: impl Read, directory: &Path) -> io::Result<File> {
    let mut copy = tempfile::tempfile_in(directory)?;
    io::copy(&mut input, &mut copy)?;
    io::Seek::rewind(&mut copy)?;
    Ok(copy)
}

struct ProgressReader {
    file: File,
    progress: Progress,
    callback: Option<ProgressCallback>,
}

impl Read for ProgressReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.file.read(buffer)?;
        self.progress.done += length as u64;
        self.callback.iter().for_each(|callback| callback(&self.progress));
        Ok(length)
    }
}
