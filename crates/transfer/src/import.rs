//! Imports a text file: threads take turns reading a block, and parse their blocks in parallel.
//!
//! Blocks are handed out in order and a thread finishes the block that it holds, so the rows and
//! the reported errors do not depend on the number of threads.

use std::io::Read;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anabranch_sql::{SqlError, Transaction};
use anabranch_table::{Snapshot, TableSchema};
use anabranch_tree::BulkContext;
use parking_lot::Mutex;

use crate::blocks::BlockReader;
use crate::collector::{CollectedRows, Load, RowCollector, load_rows};
use crate::columns::Columns;
use crate::csv::CsvParser;
use crate::json_lines::JsonLinesParser;
use crate::{Format, ImportOptions, Result, TransferError};

/// The result of an import into one table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ImportReport {
    /// The name of the table.
    pub table: String,
    /// The number of inserted rows.
    pub row_count: u64,
    /// What the import skipped, such as a title above the header. Show these to the user.
    pub notices: Vec<String>,
}

/// Reads the records of one text format.
pub(crate) trait RecordParser: Sync {
    /// Returns the offset after the last whole record of `bytes`, which start with a record.
    fn find_last_record_end(&self, bytes: &[u8]) -> Option<usize>;

    /// Passes the records of `text`, which starts on `first_line`, to `collector`.
    fn parse_records(
        &self,
        text: &str,
        first_line: u64,
        collector: &mut RowCollector<'_>,
    ) -> Result<()>;
}

pub(crate) fn find_table(snapshot: &Snapshot, name: &str) -> Result<Arc<TableSchema>> {
    let table = snapshot.schema.find_table(name).cloned();
    table.ok_or_else(|| SqlError::UnknownTable(name.to_owned()).into())
}

/// Inserts the rows of `input` into the table named `table_name`.
///
/// Omitted columns take their defaults, and every constraint is enforced. A content key is derived
/// unless the file supplies it. On an error `transaction` is unchanged. Input below 1 MiB is
/// imported on the calling thread.
pub fn import_rows(
    context: &BulkContext,
    transaction: &mut Transaction,
    table_name: &str,
    input: impl Read + Send,
    options: &ImportOptions,
) -> Result<ImportReport> {
    if let Some(delimiter @ (b'"' | b'\r' | b'\n' | 0x80..)) = options.delimiter {
        let message = format!("the byte {delimiter:#04x} cannot be a delimiter");
        return Err(TransferError::InvalidOption(message));
    }
    let table = find_table(&transaction.snapshot, table_name)?;
    let (columns, mut blocks) = (Columns::new(&table, options), BlockReader::open(input)?);
    let mut notices = Vec::new();
    let parser: Box<dyn RecordParser> = match options.format {
        Format::JsonLines => Box::new(JsonLinesParser { columns }),
        Format::Csv | Format::Tsv => {
            let parser = CsvParser::read_header(columns, &mut blocks, &mut notices);
            Box::new(parser.map_err(|error| TransferError::RowsRejected {
                table: table.name.clone(),
                unit: "line",
                errors: vec![error],
            })?)
        }
    };
    let is_small = blocks.is_at_end();
    let row_count = load_rows(context, transaction, &table, "line", |load| {
        let (blocks, should_stop) = (Mutex::new(blocks), AtomicBool::new(false));
        let run_worker = || {
            let result = collect_blocks(load, &*parser, &blocks, &should_stop);
            should_stop.store(true, Ordering::Relaxed);
            result
        };
        if is_small {
            return Ok(vec![run_worker()?]);
        }
        context.get_priority().run_thread(|| {
            std::thread::scope(|scope| {
                // If the system refuses a thread, the others take its blocks.
                let spawn_worker =
                    |_| std::thread::Builder::new().spawn_scoped(scope, run_worker).ok();
                let threads: Vec<_> =
                    (1..context.get_thread_count()).map_while(spawn_worker).collect();
                let joined = threads.into_iter().map(|thread| {
                    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
                });
                std::iter::once(run_worker()).chain(joined).collect()
            })
        })
    })?;
    Ok(ImportReport { table: table.name.clone(), row_count, notices })
}

fn collect_blocks(
    load: &Load<'_>,
    parser: &dyn RecordParser,
    blocks: &Mutex<BlockReader<impl Read>>,
    should_stop: &AtomicBool,
) -> Result<CollectedRows> {
    let mut collector = load.create_collector()?;
    while !collector.has_enough_errors() && !should_stop.load(Ordering::Relaxed) {
        let block = blocks.lock().read_block(|bytes| parser.find_last_record_end(bytes))?;
        match block {
            None => break,
            Some(Err(error)) => collector.add_error(error),
            Some(Ok(block)) => match block.decode_text() {
                Ok(text) => parser.parse_records(text, block.first_line, &mut collector)?,
                Err(error) => collector.add_error(error),
            },
        }
    }
    if collector.has_enough_errors() {
        should_stop.store(true, Ordering::Relaxed);
    }
    collector.finish()
}
