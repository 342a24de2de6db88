//! Imports a whole SQLite database: its schema as migration 1, then its rows.
//!
//! The file is opened read-only and read in one transaction, so the schema and the rows agree even
//! while another process writes to it. No cell of an ordinary table is dropped. Every definition
//! that is dropped or changed has a notice.

mod columns;
mod schema;
mod types;
mod views;

use std::path::Path;
use std::sync::Arc;

use anabranch_migrate::MigrationFile;
use anabranch_sql::{SqlError, Transaction, quote_identifier};
use anabranch_table::{Schema, TableSchema, find_table_violations};
use anabranch_tree::{BulkContext, NodeStore};
use rusqlite::{Connection, OpenFlags};

use crate::collector::load_rows;
use crate::import::find_table;
use crate::{ImportReport, Result};

/// An SQLite database whose schema has been translated.
///
/// Apply [`Self::get_migration`] to an empty database, then call [`Self::import_rows`].
pub struct SqliteDatabase {
    connection: Connection,
    translation: schema::Translation,
}

impl SqliteDatabase {
    /// Opens the file at `path` and translates its schema. This reads every row once, to choose
    /// column types that hold all the values.
    pub fn open(path: &Path) -> Result<Self> {
        // SQLite's own message for an absent file does not give the cause.
        std::fs::metadata(path)?;
        let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        connection.execute_batch("PRAGMA trusted_schema = OFF; BEGIN")?;
        require_whole_pages(&connection, path)?;
        let translation = schema::translate_schema(&connection)?;
        Ok(Self { connection, translation })
    }

    /// Returns migration 1. The notices are comments at its top.
    pub fn get_migration(&self) -> &MigrationFile {
        &self.translation.migration
    }

    /// Returns a sentence for each definition that was dropped or changed.
    pub fn get_notices(&self) -> &[String] {
        &self.translation.notices
    }

    /// Inserts the rows of every table. On an error `transaction` is unchanged.
    pub fn import_rows(
        &self,
        context: &BulkContext,
        transaction: &mut Transaction,
    ) -> Result<Vec<ImportReport>> {
        // Tables can refer to each other, so foreign keys are checked once all of them are loaded.
        let mut loading = transaction.clone();
        let mut unreferenced = Schema::clone(&transaction.snapshot.schema);
        unreferenced
            .tables
            .values_mut()
            .for_each(|table| Arc::make_mut(table).foreign_keys.clear());
        loading.snapshot.schema = Arc::new(unreferenced);
        let mut reports = Vec::new();
        for name in &self.translation.table_names {
            let table = find_table(&loading.snapshot, name)?;
            let row_count = self.import_table(context, &mut loading, &table)?;
            reports.push(ImportReport { table: name.clone(), row_count, notices: Vec::new() });
        }
        loading.snapshot.schema = transaction.snapshot.schema.clone();
        for table in loading.snapshot.schema.tables.values().filter(|t| !t.foreign_keys.is_empty())
        {
            if let Some(violation) =
                find_table_violations(context, &loading.snapshot, table.id, 1)?.pop()
            {
                return Err(SqlError::Constraint(Box::new(violation)).into());
            }
        }
        *transaction = loading;
        Ok(reports)
    }

    /// Returns a notice for each view whose rows in `transaction` are not those in the file.
    pub fn compare_views(
        &mut self,
        nodes: &NodeStore,
        transaction: &Transaction,
        reports: &[ImportReport],
    ) -> Vec<String> {
        let row_count = reports.iter().map(|report| report.row_count).sum();
        let compare = |name: &String| {
            views::compare_view(&mut self.connection, nodes, transaction, name, row_count)
        };
        self.translation.view_names.iter().filter_map(compare).collect()
    }

    fn import_table(
        &self,
        context: &BulkContext,
        transaction: &mut Transaction,
        table: &TableSchema,
    ) -> Result<u64> {
        let visible: Vec<_> = table.list_visible_columns().collect();
        // The migration can spell a name differently.
        let mut names = self.connection.prepare("SELECT name FROM pragma_table_xinfo(?)")?;
        let names = names.query_map([&table.name], |row| row.get(0))?;
        let names = names.collect::<Result<Vec<String>, _>>()?;
        let query = format_scan(&table.name, names.iter().map(String::as_str));
        let mut statement = self.connection.prepare(&query)?;
        let mut rows = statement.query([])?;
        load_rows(context, transaction, table, "row", |load| {
            let (mut collector, mut row_number) = (load.create_collector()?, 0);
            while !collector.has_enough_errors()
                && let Some(row) = rows.next()?
            {
                row_number += 1;
                collector.add_record(row_number, |cells| {
                    for (position, &(index, column)) in visible.iter().enumerate() {
                        let value =
                            types::convert_value(row.get_ref_unwrap(position), column.column_type);
                        cells[index] =
                            Some(value.map_err(|cause| table.create_cell_error(index, cause))?);
                    }
                    Ok(())
                })?;
            }
            Ok(vec![collector.finish()?])
        })
    }
}

/// Fails if the file at `path` ends inside one of its pages, whose rest SQLite would read as zeros.
fn require_whole_pages(connection: &Connection, path: &Path) -> Result<()> {
    const SIZE: &str = "SELECT page_size, page_count FROM pragma_page_size, pragma_page_count";
    let (page_size, page_count): (u32, u32) =
        connection.query_row(SIZE, [], |row| row.try_into())?;
    let (actual, expected) =
        (std::fs::metadata(path)?.len(), u64::from(page_size) * u64::from(page_count));
    // Whole pages can be absent because they are in the write-ahead log. SQLite checks those.
    if actual < expected && actual % u64::from(page_size) != 0 {
        let message = format!("the file is truncated: it has {actual} bytes of {expected}");
        let code = rusqlite::ffi::Error::new(rusqlite::ffi::SQLITE_CORRUPT);
        return Err(rusqlite::Error::SqliteFailure(code, Some(message)).into());
    }
    Ok(())
}

fn format_name_list<'a>(names: impl IntoIterator<Item = &'a str>) -> String {
    names.into_iter().map(quote_identifier).collect::<Vec<_>>().join(", ")
}

/// Returns a query for `columns` of every row of `table`, in storage order.
fn format_scan<'a>(table: &str, columns: impl IntoIterator<Item = &'a str>) -> String {
    format!("SELECT {} FROM {} NOT INDEXED", format_name_list(columns), quote_identifier(table))
}
