//! Runs the files of SQLite's sqllogictest corpus.
//!
//! No record is skipped except by its own `skipif` or `onlyif`.

use std::path::Path;
use std::sync::{Arc, Mutex};

use anabranch_sql::{Statement, StatementKind};
use anabranch_table::Value;
use sqllogictest::{DB, DBOutput, DefaultColumnType, QueryExpect, Record, Runner};

use crate::support::Database;

/// The corpus omits this header from files that rely on it.
const HEADER: &str = "control resultmode valuewise\n\nhash-threshold 8\n\n";

struct Adapter {
    database: Database,
    /// The column types of the running record, which determine how values are printed.
    types: Arc<Mutex<Vec<DefaultColumnType>>>,
}

impl DB for Adapter {
    type Error = std::io::Error;
    type ColumnType = DefaultColumnType;

    fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, Self::Error> {
        let statement = Statement::parse(sql).map_err(Self::Error::other)?;
        if statement.kind() == &StatementKind::Ddl {
            return self
                .database
                .migrate(sql)
                .map(|()| DBOutput::StatementComplete(0))
                .map_err(Self::Error::other);
        }
        let (outcome, result) = self.database.try_execute(sql, &[]).map_err(Self::Error::other)?;
        if result.columns.is_empty() {
            return Ok(DBOutput::StatementComplete(outcome.changed_row_count));
        }
        let types = self.types.lock().unwrap().clone();
        let rows = result
            .rows
            .iter()
            .map(|row| row.iter().zip(&types).map(format_value).collect())
            .collect();
        Ok(DBOutput::Rows { rows, types })
    }

    fn engine_name(&self) -> &str {
        "sqlite"
    }
}

fn format_value((value, column_type): (&Value, &DefaultColumnType)) -> String {
    match (value, column_type) {
        (Value::Null, _) => "NULL".into(),
        (Value::Real(real), DefaultColumnType::Integer) => (*real as i64).to_string(),
        (Value::Text(text), DefaultColumnType::Integer) => {
            text.parse::<i64>().unwrap_or(0).to_string()
        }
        (Value::Real(real), DefaultColumnType::FloatingPoint) => format!("{real:.3}"),
        (Value::Integer(integer), DefaultColumnType::FloatingPoint) => format!("{integer}.000"),
        (Value::Text(text), _) if text.is_empty() => "(empty)".into(),
        _ => value.to_string(),
    }
}

/// Returns the number of statement and query records.
fn run_file(path: &Path) -> usize {
    // The parser does not accept a comment after a condition.
    let strip_comment = |line| {
        if str::starts_with(line, "skipif") || line.starts_with("onlyif") {
            line.split('#').next().unwrap()
        } else {
            line
        }
    };
    let text = std::fs::read_to_string(path).unwrap();
    let script =
        HEADER.to_owned() + &text.lines().map(strip_comment).collect::<Vec<_>>().join("\n") + "\n";
    // The parser would apply the condition of a `halt` to the record after it.
    let script = ["mssql", "oracle"]
        .iter()
        .fold(script, |script, engine| script.replace(&format!("onlyif {engine}\nhalt"), "\n"));
    let types = Arc::new(Mutex::new(Vec::new()));
    let mut runner =
        Runner::new(|| async { Ok(Adapter { database: Database::new(""), types: types.clone() }) });
    let mut record_count = 0;
    for record in sqllogictest::parse_with_name(&script, path.to_str().unwrap()).unwrap() {
        match &record {
            Record::Halt { .. } => break,
            Record::Query { expected: QueryExpect::Results { types: expected, .. }, .. } => {
                types.lock().unwrap().clone_from(expected)
            }
            _ => {}
        }
        record_count +=
            usize::from(matches!(record, Record::Statement { .. } | Record::Query { .. }));
        runner.run(record).unwrap_or_else(|error| panic!("{error}"));
    }
    record_count
}

#[test]
#[ignore = "needs the data sets in the directory ANABRANCH_TEST_DATA"]
fn data_set_corpus_passes() {
    let entries = std::fs::read_dir(anabranch_manual::get_data_set_path("sqllogictest")).unwrap();
    let mut entries = entries.peekable();
    assert!(entries.peek().is_some(), "the corpus has no file");
    std::thread::scope(|scope| {
        for path in entries.map(|entry| entry.unwrap().path()) {
            scope.spawn(move || println!("{}: {} records", path.display(), run_file(&path)));
        }
    });
}
