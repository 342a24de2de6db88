//! A result whose messages the client has yet to receive. Its memory is bounded.
//!
//! The engine pushes rows and cannot pause, so a query that is read in parts runs on a thread of its
//! own and writes to a pipe, which blocks it. Any other command has finished, and its rows are in a
//! temporary file.

use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::thread::{self, JoinHandle};

use anabranch_client::Connection;
use anabranch_sql::{InterruptHandle, Statement};
use anabranch_table::Value;
use pgwire::messages::data::MESSAGE_TYPE_BYTE_DATA_ROW;
use tempfile::SpooledTempFile;

use crate::error::{Result, WireError, sqlstate};
use crate::results::{ResultShape, ResultWriter};
use crate::server::STACK_BYTES;
use crate::transport::{HEADER_BYTES, get_message_length};

/// A larger spool moves from memory to a file.
const MAX_SPOOL_MEMORY_BYTES: usize = 1 << 20;

pub(super) type Spool = BufWriter<SpooledTempFile>;

pub(super) fn create_spool() -> Spool {
    BufWriter::new(SpooledTempFile::new(MAX_SPOOL_MEMORY_BYTES))
}

fn rewind_spool(spool: Spool) -> io::Result<SpooledTempFile> {
    let mut file = spool.into_inner().map_err(io::IntoInnerError::into_error)?;
    file.rewind().map(|()| file)
}

pub(super) struct SuspendedResult {
    /// Dropped before `source`, so that a blocked worker's write fails.
    messages: BufReader<Box<dyn Read>>,
    source: Source,
}

enum Source {
    Spool { row_count: u64 },
    Worker(Worker),
}

/// A running query. Dropping it ends the query.
struct Worker {
    thread: Option<JoinHandle<Result<()>>>,
    interrupt: InterruptHandle,
}

impl Drop for Worker {
    fn drop(&mut self) {
        let Some(thread) = self.thread.take() else { return };
        // An interrupt is lost if the statement has not yet started.
        while !thread.is_finished() {
            self.interrupt.interrupt();
            thread::sleep(std::time::Duration::from_micros(100));
        }
    }
}

impl SuspendedResult {
    /// `row_count` is that of the command's tag.
    pub fn from_spool(spool: Spool, row_count: u64) -> Result<Self> {
        let file = rewind_spool(spool)?;
        Ok(Self { messages: BufReader::new(Box::new(file)), source: Source::Spool { row_count } })
    }

    pub fn start_query(
        mut connection: Connection,
        query: Statement,
        parameters: Vec<Value>,
        shape: ResultShape,
    ) -> Result<Self> {
        let (reader, mut output) = io::pipe()?;
        let interrupt = connection.get_interrupt_handle();
        // Rows are not buffered: the next one may take long, and the client may need no more.
        let thread = thread::Builder::new().stack_size(STACK_BYTES).spawn(move || {
            let can_invalidate_rows = connection.can_invalidate_rows();
            let run_query = |output: &mut dyn Write| -> Result<()> {
                let mut writer = ResultWriter::new(output, shape);
                connection.execute(&query, &parameters, &mut writer)?;
                writer.finish().map(drop)
            };
            if !can_invalidate_rows {
                return run_query(&mut output);
            }
            // A client that stops at its row limit would never receive the error.
            let mut spool = create_spool();
            run_query(&mut spool)?;
            io::copy(&mut rewind_spool(spool)?, &mut output)?;
            Ok(())
        })?;
        let source = Source::Worker(Worker { thread: Some(thread), interrupt });
        Ok(Self { messages: BufReader::new(Box::new(reader)), source })
    }

    pub fn get_interrupt_handle(&self) -> Option<InterruptHandle> {
        match &self.source {
            Source::Worker(worker) => Some(worker.interrupt.clone()),
            Source::Spool { .. } => None,
        }
    }

    /// Copies messages until `row_limit` rows or the end, and returns the number of rows.
    pub fn copy_rows(&mut self, output: &mut dyn Write, row_limit: Option<u64>) -> Result<u64> {
        let mut row_count = 0;
        while Some(row_count) != row_limit && !self.messages.fill_buf()?.is_empty() {
            let mut header = [0; HEADER_BYTES];
            self.messages.read_exact(&mut header)?;
            output.write_all(&header)?;
            let body_length = get_message_length(&header) - HEADER_BYTES;
            io::copy(&mut (&mut self.messages).take(body_length as u64), output)?;
            row_count += u64::from(header[0] == MESSAGE_TYPE_BYTE_DATA_ROW);
        }
        Ok(row_count)
    }

    /// Returns the error that ended the messages, or else the row count for the command's tag.
    /// The last [`SuspendedResult::copy_rows`] reached the end and returned `copied_row_count`.
    pub fn finish(self, copied_row_count: u64) -> Result<u64> {
        let mut worker = match self.source {
            Source::Spool { row_count } => return Ok(row_count),
            Source::Worker(worker) => worker,
        };
        let create_error =
            |_| WireError::new(sqlstate::INTERNAL_ERROR, "the query's thread panicked");
        let result = worker.thread.take().map_or(Ok(Ok(())), JoinHandle::join);
        result.map_err(create_error)?.map(|()| copied_row_count)
    }
}
