//! `watch`: one JSON line for each commit that the remote acknowledges.

use std::io::Write;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_client::{JsonRow, RowDifference, WatchOptions, WatchStart, WatchedCommit};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::Serialize;

use crate::context::Context;
use crate::error::Result;
use crate::output::{Output, write_json};
use crate::quantity::format_time;
use crate::signals::exit_on_signal;

const RETRY_DELAY: Duration = Duration::from_millis(200);
/// How often an idle watcher checks whether anything still reads its output.
const READER_CHECK_INTERVAL: Duration = Duration::from_secs(1);

const EXAMPLES: &str = "\
Examples:
  anabranch watch                                  # the commits that this clone lacks, and all later ones
  anabranch watch --table issues --since now
  anabranch watch --since \"$(cat cursor.txt)\"      # continue after the line with that cursor";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The remote [default: origin, or else the first one that was added]
    remote: Option<String>,
    /// List only the commits that write or change this table
    #[arg(short, long)]
    table: Option<String>,
    /// Start after the line with this cursor, or at `start` or `now` [default: the clone's commits]
    #[arg(long, value_name = "CURSOR")]
    since: Option<String>,
    /// Exit after this many lines
    #[arg(short = 'n', long, value_name = "N")]
    max_count: Option<u64>,
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let start = arguments.since.as_deref().map_or(Ok(WatchStart::Clone), str::parse)?;
    let (remote, table) = (arguments.remote.as_deref(), arguments.table.as_deref());
    let repository = context.open_repository()?;
    let output_lock = Arc::new(Mutex::new(()));
    exit_on_signal(Arc::clone(&output_lock))?;
    let mut watcher = repository.watch(WatchOptions { remote, table, start })?;
    let outlasts_outages = repository.get_options().retry_timeout.is_none();
    let mut printer = LinePrinter { output: &mut context.output, outlasts_outages };
    // A reader never gets the start of a line whose end could not be downloaded.
    printer.output.get_raw_stdout().set_withholding(true);
    for remaining_count in (0..arguments.max_count.unwrap_or(u64::MAX)).rev() {
        let commit = loop {
            match printer.retry(|| watcher.wait_for_commit(READER_CHECK_INTERVAL))? {
                Some(commit) => break commit,
                None if is_stdout_closed() => return Ok(()),
                None => {}
            }
        };
        let is_long = !commit.changes.is_received();
        if is_long {
            printer.release_lines(&output_lock)?;
        }
        if let Err(error) = printer.print_commit(commit) {
            printer.output.get_raw_stdout().discard();
            return Err(error);
        }
        if is_long || remaining_count == 0 || !watcher.has_received_commit() {
            printer.release_lines(&output_lock)?;
        }
    }
    Ok(())
}

fn is_stdout_closed() -> bool {
    let stdout = std::io::stdout();
    let mut descriptors = [PollFd::new(&stdout, PollFlags::empty())];
    poll(&mut descriptors, Some(&Timespec::default())).is_ok_and(|event_count| event_count > 0)
}

#[derive(Serialize)]
struct JsonChange<'a> {
    table: &'a str,
    key: JsonRow<'a>,
    kind: &'static str,
    before: Option<JsonRow<'a>>,
    after: Option<JsonRow<'a>>,
    schema_version: u32,
}

impl<'a> From<&'a RowDifference> for JsonChange<'a> {
    fn from(row: &'a RowDifference) -> Self {
        Self {
            table: &row.table,
            key: JsonRow(&row.key),
            kind: row.get_kind(),
            before: row.before.as_ref().map(JsonRow),
            after: row.after.as_ref().map(JsonRow),
            schema_version: row.schema_version.0,
        }
    }
}

struct LinePrinter<'a> {
    output: &'a mut Output,
    /// Whether to keep trying while the remote is unavailable.
    outlasts_outages: bool,
}

impl LinePrinter<'_> {
    fn retry<T>(&self, mut read: impl FnMut() -> anabranch_client::Result<T>) -> Result<T> {
        let mut has_warned = false;
        loop {
            match read() {
                Err(error)
                    if error.get_code() == ErrorCode::Unavailable && self.outlasts_outages =>
                {
                    if !std::mem::replace(&mut has_warned, true) {
                        self.output.print_warning(&format!("{error}; trying again"));
                    }
                    std::thread::sleep(RETRY_DELAY);
                }
                result => return Ok(result?),
            }
        }
    }

    fn release_lines(&mut self, output_lock: &Mutex<()>) -> Result<()> {
        let _guard = output_lock.lock();
        self.output.flush()
    }

    fn print_commit(&mut self, commit: WatchedCommit) -> Result<()> {
        let WatchedCommit { info, cursor, remote_schema_version, mut changes } = commit;
        let mut start = Vec::new();
        let fields = serde_json::json!({
            "cursor": cursor.to_string(),
            "id": info.id.to_string(),
            "message": info.message,
            "author": info.author,
            "time": format_time(info.time),
            "schema_version": info.schema_version,
            "remote_schema_version": remote_schema_version,
            "part": info.is_part,
            "changes": [],
        });
        write_json(&mut start, &fields)?;
        let (start, end) = start.split_at(start.len() - "]}".len());
        self.output.get_raw_stdout().write_all(start)?;
        let mut separator = "";
        while let Some(change) = self.retry(|| changes.next().transpose())? {
            let stdout = self.output.get_raw_stdout();
            stdout.write_all(std::mem::replace(&mut separator, ",").as_bytes())?;
            write_json(stdout, &JsonChange::from(&change))?;
        }
        let stdout = self.output.get_raw_stdout();
        stdout.write_all(end)?;
        Ok(stdout.write_all(b"\n")?)
    }
}
