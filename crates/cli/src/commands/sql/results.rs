//! Prints the results of a script as they are computed.
//!
//! A script that fails leaves no output that looks complete. Output is withheld until the script has
//! succeeded, so that a slow or closed reader cannot affect a transaction. The exception is a long
//! result of a single query in text form: it is delivered as it is computed, and a failure leaves it
//! malformed.

use std::io::{IsTerminal, Write};

use anabranch_client::{ResultColumn, ResultSet, RowSink, Value, make_names_distinct};
use anabranch_sql::{SqlError, StatementKind, parse_statements};
use anabranch_transfer::write_csv_record;

use crate::error::{CommandError, Result};
use crate::output::{
    DIMMED, EscapingWriter, JsonArray, Output, RED, TableWriter, serialize_row, write_json,
};
use crate::quantity::format_count;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum ResultFormat {
    /// Every result as an aligned table
    Table,
    /// Every result as CSV with a header. NULL is an empty field and the empty text is ""
    Csv,
    /// The last result as an array of objects
    Json,
}

pub struct ResultPrinter<'a> {
    output: &'a mut Output,
    format: ResultFormat,
    /// The distinct names of the current result's columns, or `None` before the first result.
    column_names: Option<Vec<String>>,
    row_count: u64,
    table: Option<TableWriter>,
    array: JsonArray,
    escapes_csv: bool,
    text_buffer: String,
}

impl ResultPrinter<'_> {
    /// Runs `execute`, which passes the results of `script` to the printer. With `--json`, the
    /// caller completes the output with [`Output::print_remaining_fields`]. `has_further_effect` says
    /// that the command does more than run the script, which a closed pipe must not prevent.
    pub fn print_results<T>(
        output: &mut Output,
        format: ResultFormat,
        script: &str,
        has_further_effect: bool,
        execute: impl FnOnce(&mut ResultPrinter<'_>) -> anabranch_client::Result<T>,
    ) -> Result<T> {
        let should_withhold = output.is_json() || has_further_effect || !is_single_query(script);
        output.get_raw_stdout().set_withholding(should_withhold);
        let mut printer = ResultPrinter {
            format: if output.is_json() { ResultFormat::Json } else { format },
            output: &mut *output,
            column_names: None,
            row_count: 0,
            table: None,
            array: JsonArray::default(),
            escapes_csv: format == ResultFormat::Csv && std::io::stdout().is_terminal(),
            text_buffer: String::new(),
        };
        match execute(&mut printer) {
            Ok(report) => match printer.finish() {
                Ok(()) => Ok(report),
                Err(error) => {
                    output.get_raw_stdout().discard();
                    Err(error)
                }
            },
            Err(error) => {
                // The script's error is the one to report.
                printer.abandon().ok();
                Err(error.into())
            }
        }
    }

    fn begin_result(&mut self, columns: &[ResultColumn]) -> Result<()> {
        if self.format == ResultFormat::Json {
            self.output.get_raw_stdout().discard();
        } else if self.column_names.is_some() {
            self.finish_table()?;
            self.output.print_line("")?;
        }
        let names = || columns.iter().map(|column| column.name.as_str());
        let column_names = self.column_names.insert(make_names_distinct(names()));
        (self.row_count, self.array) = (0, JsonArray::default());
        match self.format {
            ResultFormat::Table => self.table = Some(TableWriter::new(names())),
            ResultFormat::Csv => self.write_csv(&names().map(Value::from).collect::<Vec<_>>())?,
            ResultFormat::Json if self.output.is_json() => {
                let stdout = self.output.get_raw_stdout();
                stdout.write_all(b"{\"columns\":")?;
                write_json(stdout, column_names)?;
                stdout.write_all(b",\"rows\":")?;
            }
            ResultFormat::Json => {}
        }
        Ok(())
    }

    fn write_row(&mut self, row: &[Value]) -> Result<()> {
        self.row_count += 1;
        match &mut self.table {
            Some(table) => table.push_row(self.output, row.iter().map(Into::into).collect()),
            None if self.format == ResultFormat::Csv => self.write_csv(row),
            None => {
                let object = serialize_row(self.column_names.as_deref().unwrap_or_default(), row);
                Ok(self.array.push(self.output.get_raw_stdout(), &object)?)
            }
        }
    }

    fn write_csv(&mut self, row: &[Value]) -> Result<()> {
        let (stdout, text_buffer) = (self.output.get_raw_stdout(), &mut self.text_buffer);
        Ok(match self.escapes_csv {
            true => write_csv_record(&mut EscapingWriter::new(stdout), row, b',', text_buffer),
            false => write_csv_record(stdout, row, b',', text_buffer),
        }?)
    }

    fn finish_table(&mut self) -> Result<()> {
        let Some(table) = self.table.take() else { return Ok(()) };
        table.finish(self.output)?;
        self.output.print_spans(&[(DIMMED, &format!("({})", format_count(self.row_count, "row")))])
    }

    fn finish(mut self) -> Result<()> {
        if self.format != ResultFormat::Json {
            return self.finish_table();
        }
        if self.column_names.is_none() {
            self.begin_result(&[])?;
        }
        let ending = if self.output.is_json() { "" } else { "\n" };
        let stdout = self.output.get_raw_stdout();
        self.array.finish(stdout)?;
        Ok(stdout.write_all(ending.as_bytes())?)
    }

    fn abandon(self) -> Result<()> {
        let stdout = self.output.get_raw_stdout();
        if !stdout.is_partly_delivered() {
            stdout.discard();
            return Ok(());
        }
        match self.format {
            ResultFormat::Table => self.output.print_spans(&[(RED, "(incomplete result)")]),
            ResultFormat::Csv | ResultFormat::Json => Ok(stdout.mark_incomplete()?),
        }
    }
}

impl RowSink for ResultPrinter<'_> {
    fn begin(&mut self, columns: &[ResultColumn]) -> Result<(), SqlError> {
        self.begin_result(columns).map_err(convert_output_error)
    }

    fn push_row(&mut self, row: &[Value]) -> Result<(), SqlError> {
        self.write_row(row).map_err(convert_output_error)
    }

    fn discard_results(&mut self) {
        (self.column_names, self.table) = (None, None);
        self.output.get_raw_stdout().discard();
    }
}

/// Prints `results` as tables.
pub fn print_result_tables(output: &mut Output, results: &[ResultSet]) -> Result<()> {
    ResultPrinter::print_results(output, ResultFormat::Table, "", true, |printer| {
        Ok(results.iter().try_for_each(|result| result.write_to(printer))?)
    })
}

fn convert_output_error(error: CommandError) -> SqlError {
    SqlError::External { code: error.code, cause: error.message.into() }
}

fn is_single_query(script: &str) -> bool {
    let statements = parse_statements(script).unwrap_or_default();
    matches!(&statements[..], [statement] if *statement.kind() == StatementKind::Query)
}
