//! Buffered stdout that can withhold any amount of output in bounded memory.

use std::fs::File;
use std::io::{self, Seek, Write};

const BUFFER_SIZE: usize = 256 << 10;

/// Output that has not been delivered can be discarded. When the buffer is full, it goes to
/// stdout, or to an unnamed temporary file while the spool is withholding.
#[derive(Default)]
pub struct Spool {
    buffer: Vec<u8>,
    /// Withheld output, which precedes `buffer`.
    overflow: Option<File>,
    is_withholding: bool,
    is_partly_delivered: bool,
    last_error: Option<io::ErrorKind>,
}

impl Spool {
    pub fn set_withholding(&mut self, is_withholding: bool) {
        self.is_withholding = is_withholding;
    }

    /// Returns whether a write has found that the reader closed the pipe.
    pub fn is_closed(&self) -> bool {
        self.last_error == Some(io::ErrorKind::BrokenPipe)
    }

    /// Returns whether a write to stdout or to the temporary file has failed.
    pub fn has_failed(&self) -> bool {
        self.last_error.is_some()
    }

    /// Returns whether some of the output since the last [`Spool::release`] has reached stdout.
    pub fn is_partly_delivered(&self) -> bool {
        self.is_partly_delivered
    }

    /// Drops the output that has not reached stdout.
    pub fn discard(&mut self) {
        self.buffer.clear();
        self.overflow = None;
    }

    /// Ends CSV or JSON output with an unterminated string, which makes its reader fail.
    pub fn mark_incomplete(&mut self) -> io::Result<()> {
        self.write_all(b"\n\"incomplete output: the command failed\n")
    }

    /// Writes all output to stdout.
    pub fn release(&mut self) -> io::Result<()> {
        self.deliver().inspect(|()| self.is_partly_delivered = false)
    }

    fn deliver(&mut self) -> io::Result<()> {
        self.is_partly_delivered = true;
        let mut stdout = io::stdout().lock();
        let copied = self.overflow.take().map_or(Ok(0), |mut file| {
            file.rewind()?;
            io::copy(&mut file, &mut stdout)
        });
        let result =
            copied.and_then(|_| stdout.write_all(&self.buffer)).and_then(|()| stdout.flush());
        self.buffer.clear();
        result.map_err(|error| {
            self.last_error = Some(error.kind());
            io::Error::new(error.kind(), format!("cannot write to stdout: {error}"))
        })
    }

    fn write_overflow(&mut self) -> io::Result<()> {
        let file = match &mut self.overflow {
            Some(file) => file,
            None => self.overflow.insert(tempfile::tempfile()?),
        };
        file.write_all(&self.buffer).inspect(|()| self.buffer.clear())
    }
}

impl Write for Spool {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() >= BUFFER_SIZE && self.is_withholding {
            self.write_overflow().map_err(|error| {
                self.last_error = Some(error.kind());
                let directory = std::env::temp_dir();
                let message =
                    format!("cannot buffer the output in {}: {error}", directory.display());
                io::Error::new(error.kind(), message)
            })?;
        } else if self.buffer.len() >= BUFFER_SIZE {
            self.deliver()?;
        }
        Ok(bytes.len())
    }

    /// Does nothing, because only [`Spool::release`] may end the withholding of output.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
