//! `export`: writes the rows of a table to stdout or to a file.

use std::fs::{File, Permissions};
use std::io::{IsTerminal, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anabranch_client::Format;
use serde_json::json;

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::output::{EscapingWriter, Output};
use crate::quantity::format_count;

const EXAMPLES: &str = "\
Examples:
  anabranch export issues issues.csv
  anabranch export events --format jsonl | gzip > events.jsonl.gz
  anabranch export issues --as-of HEAD~10";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The table
    table: String,
    /// The file, which is replaced once the export is complete [default: stdout]
    file: Option<PathBuf>,
    /// The format [default: by the file's extension, or csv on stdout]
    #[arg(long)]
    format: Option<FileFormat>,
    /// Export the rows of this commit or branch instead of the working set
    #[arg(long, value_name = "REVISION")]
    as_of: Option<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum FileFormat {
    Csv,
    Tsv,
    #[value(aliases = ["ndjson", "json"])]
    Jsonl,
}

impl FileFormat {
    pub fn create_unknown_error(path: &Path) -> CommandError {
        CommandError::create_usage(format!("the name {path:?} does not tell the file's format"))
            .with_hint("pass `--format csv`, `--format tsv` or `--format jsonl`")
    }
}

impl From<FileFormat> for Format {
    fn from(format: FileFormat) -> Self {
        match format {
            FileFormat::Csv => Self::Csv,
            FileFormat::Tsv => Self::Tsv,
            FileFormat::Jsonl => Self::JsonLines,
        }
    }
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let Arguments { table, file, format, as_of } = arguments;
    let path = file.filter(|path| !matches!(path.to_str(), Some("-" | "/dev/stdout")));
    if path.is_none() && context.output.is_json() {
        return Err(CommandError::create_usage("with --json, stdout cannot also hold the rows")
            .with_hint("name a FILE, or pass `--format jsonl` instead of `--json`"));
    }
    let format = match (format, &path) {
        (Some(format), _) => format.into(),
        (None, None) => Format::Csv,
        (None, Some(path)) => {
            Format::from_path(path).ok_or_else(|| FileFormat::create_unknown_error(path))?
        }
    };
    let (repository, output) = (context.open_repository()?, &mut context.output);
    let export = |writer: &mut dyn Write| {
        Ok(repository.export_rows(&table, as_of.as_deref(), writer, format)?)
    };
    let Some(path) = path else { return write_stdout(output, export) };
    let row_count = write_file(&path, export)?;
    output.print_json(
        json!({ "table": table, "row_count": row_count, "file": path.to_string_lossy() }),
    )?;
    output.print_line(format_args!(
        "Exported {} to {}",
        format_count(row_count, "row"),
        path.display()
    ))
}

fn write_stdout(
    output: &mut Output,
    write: impl FnOnce(&mut dyn Write) -> Result<u64>,
) -> Result<()> {
    let stdout = output.get_raw_stdout();
    let result = match std::io::stdout().is_terminal() {
        true => write(&mut EscapingWriter::new(&mut *stdout)),
        false => write(stdout),
    };
    if result.is_err() && stdout.is_partly_delivered() {
        stdout.mark_incomplete()?;
    } else if result.is_err() {
        stdout.discard();
    }
    result.map(drop)
}

/// Replaces the regular file at `path` atomically and durably. A pipe or a device is written to.
fn write_file(path: &Path, write: impl FnOnce(&mut dyn Write) -> Result<u64>) -> Result<u64> {
    let convert_error = |error| CommandError::from_file_error("write", path, &error);
    let existing = std::fs::metadata(path).ok();
    if existing.as_ref().is_some_and(|metadata| !metadata.is_file()) {
        return write(&mut File::options().write(true).open(path).map_err(convert_error)?);
    }
    // A symbolic link keeps pointing to the file.
    let target =
        path.canonicalize().or_else(|_| std::path::absolute(path)).map_err(convert_error)?;
    let directory = target.parent().unwrap_or(&target);
    let directory_file = File::open(directory).map_err(convert_error)?;
    let permissions =
        existing.map_or(Permissions::from_mode(0o600), |metadata| metadata.permissions());
    let mut builder = tempfile::Builder::new();
    builder.prefix(".anabranch-export-").permissions(permissions);
    let mut file =
        builder.tempfile_in(directory).map_err(|error| convert_error(error.kind().into()))?;
    let row_count = write(&mut file)?;
    file.as_file().sync_all().map_err(convert_error)?;
    file.persist(&target).map_err(|error| convert_error(error.error))?;
    directory_file.sync_all().map_err(convert_error)?;
    Ok(row_count)
}
