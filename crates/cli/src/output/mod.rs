//! Everything that a command prints.
//!
//! A command describes its result twice, as JSON and as text, and [`Output`] keeps the form that
//! was requested. Two invariants hold for every command:
//!
//! - With `--json`, nothing reaches stdout before the command has ended, so stdout is either the
//!   complete result or the error, and always one object.
//! - Text is escaped as it is written and styles are passed beside it, so no stored value, name or
//!   message can reach a terminal as a control code.

mod escape;
mod json;
mod progress;
mod row;
mod spool;
mod table;

use std::cell::Cell;
use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_base::get_variable;
use anabranch_client::{ProgressCallback, WarningCallback};
use anstyle::{AnsiColor, Style};
use serde::Serialize;
use serde_json::json;

pub use self::escape::{EscapingWriter, escape_text};
pub use self::json::{JsonArray, write_json};
use self::progress::ProgressDisplay;
pub use self::row::{convert_row, format_cells, serialize_row};
pub use self::spool::Spool;
pub use self::table::TableWriter;
use crate::error::{CommandError, Result};

pub const PLAIN: Style = Style::new();
pub const BOLD: Style = Style::new().bold();
pub const DIMMED: Style = Style::new().dimmed();
pub const RED: Style = AnsiColor::Red.on_default();
pub const GREEN: Style = AnsiColor::Green.on_default();
pub const YELLOW: Style = AnsiColor::Yellow.on_default();
pub const CYAN: Style = AnsiColor::Cyan.on_default();

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum ColorChoice {
    Auto,
    Always,
    Never,
}

impl ColorChoice {
    fn is_enabled_for(self, stream: &impl IsTerminal) -> bool {
        let is_supported = || get_variable("NO_COLOR").is_none() && !is_terminal_dumb();
        self == Self::Always || (self == Self::Auto && stream.is_terminal() && is_supported())
    }
}

fn is_terminal_dumb() -> bool {
    get_variable("TERM").is_some_and(|name| name == "dumb")
}

pub struct Output {
    is_json: bool,
    color: ColorChoice,
    has_color: bool,
    stdout: Spool,
    /// While this is set, text goes here, and then to stderr.
    stderr_buffer: Option<Vec<u8>>,
    has_stderr_failed: Cell<bool>,
    progress: Option<Arc<ProgressDisplay>>,
}

impl Output {
    pub fn new(is_json: bool, color: ColorChoice) -> Self {
        let mut stdout = Spool::default();
        stdout.set_withholding(is_json);
        let shows_progress = io::stderr().is_terminal() && !is_terminal_dumb();
        Self {
            is_json,
            color,
            has_color: !is_json && color.is_enabled_for(&io::stdout()),
            stdout,
            stderr_buffer: None,
            has_stderr_failed: Cell::new(false),
            progress: shows_progress.then(Arc::default),
        }
    }

    pub fn is_json(&self) -> bool {
        self.is_json
    }

    /// Returns stdout for data in a format of its own. Nothing written to it is escaped.
    pub fn get_raw_stdout(&mut self) -> &mut Spool {
        &mut self.stdout
    }

    /// Returns the callback that draws progress bars, if stderr is a terminal.
    pub fn create_progress_callback(&self) -> Option<ProgressCallback> {
        let display = Arc::clone(self.progress.as_ref()?);
        Some(Arc::new(move |progress| display.update(progress)))
    }

    /// Returns the callback that prints warnings on stderr, also if JSON was requested.
    pub fn create_warning_callback(&self) -> WarningCallback {
        let (color, progress) = (self.color, self.progress.clone());
        let previous = std::sync::Mutex::new(None);
        Arc::new(move |warning| {
            // One command can copy a version for several mirrors.
            let last = previous.lock().ok().and_then(|mut last| last.replace(warning.clone()));
            // A follower reports each outage once.
            if last.as_ref() == Some(warning)
                && !matches!(warning, anabranch_client::Warning::PullFailed(_))
            {
                return;
            }
            progress.iter().for_each(|display| display.clear());
            print_diagnostic(color, YELLOW, "warning", &warning.to_string());
        })
    }

    /// Prints the result of the command, if JSON was requested.
    pub fn print_json(&mut self, value: impl Serialize) -> Result<()> {
        if self.is_json {
            write_json(&mut self.stdout, &value)?;
            self.stdout.write_all(b"\n")?;
        }
        Ok(())
    }

    /// Prints the result `{"NAME": [ELEMENTS]}` without holding the elements in memory.
    pub fn print_json_list(
        &mut self,
        name: &str,
        elements: impl IntoIterator<Item = Result<serde_json::Value>>,
    ) -> Result<()> {
        write!(self.stdout, "{{\"{name}\":")?;
        let mut array = JsonArray::default();
        for element in elements {
            array.push(&mut self.stdout, &element?)?;
        }
        array.finish(&mut self.stdout)?;
        Ok(self.stdout.write_all(b"}\n")?)
    }

    /// Ends a JSON result, whose first field the caller has written, with the object `fields`.
    pub fn print_remaining_fields(&mut self, fields: &serde_json::Value) -> Result<()> {
        for (name, value) in fields.as_object().into_iter().flatten() {
            write!(self.stdout, ",\"{name}\":")?;
            write_json(&mut self.stdout, value)?;
        }
        Ok(self.stdout.write_all(b"}\n")?)
    }

    /// Prints `text` as one line, unless JSON was requested.
    pub fn print_line(&mut self, text: impl Display) -> Result<()> {
        self.print_spans(&[(PLAIN, &text.to_string())])
    }

    /// Prints one line of styled texts, unless JSON was requested.
    pub fn print_spans(&mut self, spans: &[(Style, &str)]) -> Result<()> {
        match &mut self.stderr_buffer {
            _ if self.is_json => {}
            Some(buffer) => write_spans(buffer, spans, false)?,
            None => write_spans(&mut self.stdout, spans, self.has_color)?,
        }
        Ok(())
    }

    /// Sends the text that `print` prints to stderr, for a format of stdout that has no room for it.
    pub fn print_on_stderr(&mut self, print: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        self.flush()?;
        self.stderr_buffer = Some(Vec::new());
        let (result, text) = (print(self), self.stderr_buffer.take().unwrap_or_default());
        if io::stderr().write_all(&text).is_err() {
            self.has_stderr_failed.set(true);
        }
        result
    }

    /// Returns whether a result, a report or an error may not have reached its reader.
    pub fn has_failed(&self) -> bool {
        self.stdout.has_failed() || self.has_stderr_failed.get()
    }

    /// Prints a table, unless JSON was requested.
    pub fn print_table<const N: usize>(
        &mut self,
        column_names: [&str; N],
        rows: impl IntoIterator<Item = [String; N]>,
    ) -> Result<()> {
        let mut table = TableWriter::new(column_names);
        rows.into_iter().try_for_each(|row| table.push_row(self, row.map(Into::into).into()))?;
        table.finish(self)
    }

    /// Prints advice on stderr, after all text so far, unless JSON was requested.
    pub fn print_hint(&mut self, hint: &str) -> Result<()> {
        if !self.is_json {
            self.flush()?;
            print_diagnostic(self.color, CYAN, "hint", hint);
        }
        Ok(())
    }

    /// Prints a warning on stderr, also if JSON was requested.
    pub fn print_warning(&self, text: &str) {
        self.clear_progress();
        print_diagnostic(self.color, YELLOW, "warning", text);
    }

    /// Prints `error` and its hint on stderr.
    pub fn print_error(&self, error: &CommandError) {
        self.clear_progress();
        if !print_diagnostic(self.color, RED, "error", &error.message) {
            self.has_stderr_failed.set(true);
        }
        if let Some(hint) = &error.hint {
            print_diagnostic(self.color, CYAN, "hint", hint);
        }
    }

    fn clear_progress(&self) {
        self.progress.iter().for_each(|display| display.clear());
    }

    /// Delivers everything printed so far.
    pub fn flush(&mut self) -> Result<()> {
        self.clear_progress();
        Ok(self.stdout.release()?)
    }

    /// Delivers the output or reports the error, and returns the exit status.
    pub fn finish(&mut self, result: Result<()>, has_written: bool) -> u8 {
        let Err(mut error) = result.and_then(|()| self.flush()) else { return 0 };
        // The reader has stopped reading. Commands print only after their changes are durable.
        if self.stdout.is_closed() {
            return 0;
        }
        if has_written && self.stdout.has_failed() {
            error = describe_lost_result(&error);
        }
        if self.is_json {
            self.stdout.discard();
        }
        let CommandError { code, message, hint } = &error;
        let hint = hint.as_deref().unwrap_or_default();
        let object =
            json!({ "error": { "code": code.as_str(), "message": message, "hint": hint } });
        if self.print_json(object).and_then(|()| self.flush()).is_err() || !self.is_json {
            self.print_error(&error);
        }
        code.get_exit_status()
    }
}

/// Returns the error for output that failed with `cause` after a write was applied.
pub fn describe_lost_result(cause: &CommandError) -> CommandError {
    let message = format!("the write was applied, but its result is lost: {}", cause.message);
    CommandError::new(ErrorCode::InDoubt, message)
        .with_hint("check `anabranch status` and the rows before you repeat the command")
}

/// Returns whether it was written. There is no other stream on which to report that stderr failed.
fn print_diagnostic(color: ColorChoice, style: Style, label: &str, text: &str) -> bool {
    let has_color = color.is_enabled_for(&io::stderr());
    let mut buffer = Vec::new();
    let mut prefix = &*format!("{label}: ");
    let result = text.lines().try_for_each(|line| {
        let spans = [(style.bold(), std::mem::take(&mut prefix)), (PLAIN, line)];
        write_spans(&mut buffer, &spans, has_color)
    });
    result.and_then(|()| io::stderr().write_all(&buffer)).is_ok()
}

fn write_spans(
    writer: &mut impl Write,
    spans: &[(Style, &str)],
    has_color: bool,
) -> io::Result<()> {
    for (style, text) in spans {
        match escape_text(text) {
            text if has_color => write!(writer, "{style}{text}{style:#}")?,
            text => writer.write_all(text.as_bytes())?,
        }
    }
    writer.write_all(b"\n")
}
