//! Plain SQLite, as the reference for what a statement means.
//!
//! Queries read the main database and statements write a copy of it, because the manual promises
//! that subqueries see the rows as they were before the statement.

use anabranch_table::{Row, Value};
use rusqlite::Connection;
use rusqlite::types::ValueRef;

use super::generator::join_list;

/// The name of the attached database that statements write.
pub const WRITTEN_DATABASE: &str = "written";

/// The sorted rows of each of several tables or queries, with the values that SQLite would hold.
#[derive(Clone, Debug, PartialEq)]
pub struct Contents(Vec<Vec<String>>);

impl Contents {
    pub fn new(results: impl IntoIterator<Item = Vec<Row>>) -> Self {
        let format_value = |value: &Value| match value {
            Value::Boolean(boolean) => u8::from(*boolean).to_string(),
            // Adding zero turns negative zero into zero.
            Value::Real(real) => format!("{:?}", real + 0.0),
            _ => value.to_sql_literal(),
        };
        let format_rows = |rows: Vec<Row>| {
            let mut lines: Vec<_> =
                rows.iter().map(|row| join_list(row.iter().map(format_value))).collect();
            lines.sort();
            lines
        };
        Self(results.into_iter().map(format_rows).collect())
    }

    /// Returns the rows that occur more often here than in `other`.
    pub fn subtract(&self, other: &Self) -> Vec<String> {
        let mut rows = self.0.concat();
        for row in other.0.iter().flatten() {
            rows.iter().position(|candidate| candidate == row).map(|index| rows.remove(index));
        }
        rows
    }
}

pub struct Reference {
    connection: Connection,
    table_names: Vec<String>,
}

impl Reference {
    /// Returns a database with the schema `ddl`, whose tables `table_names` hold `contents`.
    pub fn new(ddl: &str, table_names: Vec<String>, contents: &Contents) -> Self {
        let mut script = format!("ATTACH ':memory:' AS {WRITTEN_DATABASE}; {ddl}");
        for table in ddl.lines().filter_map(|line| line.strip_prefix("CREATE TABLE ")) {
            script += &format!("CREATE TABLE {WRITTEN_DATABASE}.{table}");
        }
        script += "PRAGMA automatic_index = OFF; PRAGMA foreign_keys = OFF;";
        for (name, rows) in table_names.iter().zip(&contents.0) {
            // Scans then visit the rows in descending order, which exposes order dependence.
            for row in rows.iter().rev() {
                script += &format!("INSERT INTO main.{name} VALUES ({row});");
            }
            script += &format!("INSERT INTO {WRITTEN_DATABASE}.{name} SELECT * FROM main.{name};");
        }
        let connection = Connection::open_in_memory().unwrap();
        connection.execute_batch(&(script + "PRAGMA foreign_keys = ON")).unwrap();
        Self { connection, table_names }
    }

    pub fn run_query(&self, sql: &str) -> rusqlite::Result<Vec<Row>> {
        let mut statement = self.connection.prepare_cached(sql)?;
        let (column_count, mut rows, mut result) =
            (statement.column_count(), statement.raw_query(), Vec::new());
        while let Some(row) = rows.next()? {
            let values = (0..column_count).map(|index| match row.get_ref_unwrap(index) {
                ValueRef::Null => Value::Null,
                ValueRef::Integer(integer) => Value::Integer(integer),
                ValueRef::Real(real) => Value::Real(real),
                ValueRef::Text(text) => Value::Text(String::from_utf8_lossy(text).into()),
                ValueRef::Blob(bytes) => Value::Blob(bytes.into()),
            });
            result.push(values.collect());
        }
        Ok(result)
    }

    /// Returns the tables after the statement `sql`, and rolls it back.
    pub fn run_statement(&self, sql: &str) -> rusqlite::Result<Contents> {
        let transaction = self.connection.unchecked_transaction()?;
        transaction.execute(sql, [])?;
        let read_table = |name| self.run_query(&format!("SELECT * FROM {WRITTEN_DATABASE}.{name}"));
        let tables: Result<Vec<_>, _> = self.table_names.iter().map(read_table).collect();
        tables.map(Contents::new)
    }
}
