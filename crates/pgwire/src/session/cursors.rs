//! `DECLARE`, `FETCH` and `CLOSE`. A cursor only moves forward, and has the text format.

use anabranch_client::TransactionStatus;
use anabranch_sql::{SqlError, Statement};
use anabranch_table::Value;

use super::Session;
use super::suspended::SuspendedResult;
use crate::command::{Command, CursorCommand};
use crate::error::{Result, WireError, sqlstate};
use crate::results::ResultShape;
use crate::values::Format;

/// A cursor owns a thread.
const MAX_CURSOR_COUNT: usize = 64;

pub(super) struct Cursor {
    pub shape: ResultShape,
    /// `None` after the last row.
    rows: Option<SuspendedResult>,
    lifetime: Lifetime,
}

#[derive(PartialEq, Eq)]
enum Lifetime {
    Transaction,
    /// It has `WITH HOLD`, and its transaction is still open.
    UntilRollback,
    Session,
}

fn create_unknown_cursor_error(name: &str) -> WireError {
    WireError::new(sqlstate::INVALID_CURSOR_NAME, format!("cursor {name:?} does not exist"))
}

impl Session<'_> {
    /// Runs `command` and returns its tag. `shape` tells how the client expects the rows.
    pub(super) fn run_cursor_command(
        &mut self,
        command: &CursorCommand,
        parameters: &[Value],
        shape: &ResultShape,
    ) -> Result<String> {
        self.executor.require_no_failure()?;
        let mut row_count = 0;
        match command {
            CursorCommand::Declare { name, query, is_held } => {
                self.declare_cursor(name, query, *is_held, parameters)?
            }
            CursorCommand::Fetch { name, row_limit } => {
                row_count = self.fetch_rows(name, *row_limit, shape)?
            }
            CursorCommand::Close(name) => {
                drop(self.cursors.remove(name).ok_or_else(|| create_unknown_cursor_error(name))?)
            }
        }
        Ok(command.format_tag(row_count))
    }

    pub(super) fn find_cursor(&self, name: &str) -> Result<&Cursor> {
        self.cursors.get(name).ok_or_else(|| create_unknown_cursor_error(name))
    }

    /// Closes the cursors that do not outlive a transaction which `has_committed` or not.
    pub(super) fn close_transaction_cursors(&mut self, has_committed: bool) {
        self.cursors.retain(|_, cursor| {
            if has_committed && cursor.lifetime == Lifetime::UntilRollback {
                cursor.lifetime = Lifetime::Session;
            }
            cursor.lifetime == Lifetime::Session
        });
    }

    fn declare_cursor(
        &mut self,
        name: &str,
        query: &Statement,
        is_held: bool,
        parameters: &[Value],
    ) -> Result<()> {
        if self.cursors.contains_key(name) {
            return Err(WireError::new(
                sqlstate::DUPLICATE_CURSOR,
                format!("cursor {name:?} already exists"),
            ));
        }
        if self.cursors.len() == MAX_CURSOR_COUNT {
            return Err(SqlError::Limit(format!(
                "the connection already has {MAX_CURSOR_COUNT} cursors"
            ))
            .into());
        }
        let lifetime = match (self.executor.connection.get_transaction_status(), is_held) {
            (TransactionStatus::Idle, true) => Lifetime::Session,
            (TransactionStatus::Idle, false) => {
                return Err(SqlError::Invalid(
                    "a cursor without WITH HOLD needs a transaction".into(),
                )
                .into());
            }
            (_, true) => Lifetime::UntilRollback,
            (_, false) => Lifetime::Transaction,
        };
        let types: Vec<_> = parameters.iter().map(Value::get_type).collect();
        let columns = self.executor.connection.describe(query, &types)?.columns;
        let command = Command::Sql(query.clone());
        let shape = ResultShape::new(Some(&command), columns);
        let rows =
            self.start_limited_command(&command, parameters.to_vec(), shape.clone(), None)?;
        self.cursors.insert(name.to_owned(), Cursor { shape, rows: Some(rows), lifetime });
        Ok(())
    }

    fn fetch_rows(
        &mut self,
        name: &str,
        row_limit: Option<u64>,
        shape: &ResultShape,
    ) -> Result<u64> {
        if shape.formats.contains(&Format::Binary) {
            return Err(SqlError::Unsupported("FETCH in the binary format".into()).into());
        }
        // A cursor whose rows fail is closed.
        let mut cursor =
            self.cursors.remove(name).ok_or_else(|| create_unknown_cursor_error(name))?;
        if shape.should_describe {
            self.transport.send(&cursor.shape.create_description())?;
        }
        let mut row_count = 0;
        if let Some(mut rows) = cursor.rows.take() {
            row_count = self.copy_rows(&mut rows, row_limit)?;
            match Some(row_count) == row_limit {
                true => cursor.rows = Some(rows),
                false => drop(rows.finish(row_count)?),
            }
        }
        self.cursors.insert(name.to_owned(), cursor);
        Ok(row_count)
    }
}
