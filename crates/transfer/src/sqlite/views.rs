//! Compares the rows of an imported view with those that it returns in SQLite.

use std::hash::{DefaultHasher, Hash, Hasher};

use anabranch_sql::{
    Engine, ResultColumn, RowSink, SqlError, Transaction, parse_statements, quote_identifier,
};
use anabranch_table::{ColumnType, Value};
use anabranch_tree::NodeStore;
use rusqlite::Connection;

use super::types::read_value;
use crate::Result;

/// SQLite calls the progress handler after each this many instructions.
const INSTRUCTIONS_PER_STEP: i32 = 1000;
/// A view may take this many steps, plus one for each imported row. Some never end.
const BASE_STEP_COUNT: u64 = 10_000;

/// A digest of a multiset of rows.
#[derive(Default, PartialEq)]
struct RowDigest {
    row_count: u64,
    hash_sum: u64,
}

impl RowDigest {
    fn add_row(&mut self, row: impl IntoIterator<Item = Value>) {
        let mut hasher = DefaultHasher::new();
        for value in row {
            let value =
                if let Value::Boolean(it) = value { Value::Integer(it.into()) } else { value };
            value.to_sql_literal().hash(&mut hasher);
        }
        self.row_count += 1;
        self.hash_sum = self.hash_sum.wrapping_add(hasher.finish());
    }
}

#[derive(Default)]
struct ImportedRows {
    column_types: Vec<Option<ColumnType>>,
    digest: RowDigest,
}

impl RowSink for ImportedRows {
    fn begin(&mut self, columns: &[ResultColumn]) -> Result<(), SqlError> {
        self.column_types = columns.iter().map(|column| column.column_type).collect();
        Ok(())
    }

    fn push_row(&mut self, row: &[Value]) -> Result<(), SqlError> {
        self.digest.add_row(row.iter().cloned());
        Ok(())
    }
}

/// Returns a notice unless `view` has the same rows in `source` and in `transaction`. Another
/// spelling of a time or of a UUID is the same value.
pub(super) fn compare_view(
    source: &mut Connection,
    nodes: &NodeStore,
    transaction: &Transaction,
    view: &str,
    imported_row_count: u64,
) -> Option<String> {
    let query = format!("SELECT * FROM {}", quote_identifier(view));
    let mut compare = || -> Result<_> {
        // This first run shows that the view ends.
        digest_source_rows(source, &query, &[], imported_row_count)?;
        let (mut engine, mut imported) = (Engine::new(nodes.clone()), ImportedRows::default());
        engine.execute(
            &mut transaction.clone(),
            &parse_statements(&query)?[0],
            &[],
            &mut imported,
        )?;
        let expected =
            digest_source_rows(source, &query, &imported.column_types, imported_row_count)?;
        Ok((expected, imported.digest))
    };
    match compare() {
        Ok((expected, actual)) if expected == actual => None,
        Ok((expected, actual)) => Some(format!(
            "view {view} returns other values than in SQLite, in {} rows instead of {}",
            actual.row_count, expected.row_count
        )),
        Err(error) => Some(format!("view {view} could not be compared with SQLite's: {error}")),
    }
}

fn digest_source_rows(
    source: &mut Connection,
    query: &str,
    column_types: &[Option<ColumnType>],
    imported_row_count: u64,
) -> Result<RowDigest> {
    let mut steps = 0..BASE_STEP_COUNT + imported_row_count;
    source.progress_handler(INSTRUCTIONS_PER_STEP, Some(move || steps.next().is_none()))?;
    let digest_rows = || {
        let (mut statement, mut digest) = (source.prepare(query)?, RowDigest::default());
        let column_count = statement.column_count();
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            digest.add_row((0..column_count).map(|index| {
                let value = read_value(row.get_ref_unwrap(index));
                match column_types.get(index) {
                    Some(Some(column_type @ (ColumnType::Timestamp | ColumnType::Uuid))) => {
                        column_type.coerce(value.clone()).unwrap_or(value)
                    }
                    _ => value,
                }
            }));
        }
        Ok(digest)
    };
    let digest = digest_rows();
    source.progress_handler(0, None::<fn() -> bool>)?;
    digest
}
